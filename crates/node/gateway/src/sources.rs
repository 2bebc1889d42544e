//! The nodes that could have a shard's history. `NotRetained` needs that answer from all of them.
//!
//! They are the shard's current and former replicas, its learners, and the allowed observers. A
//! released validator is none, because it can never connect again. Observers have no connections to
//! each other, so an observer asks the others through validators.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::{sync::Arc, time::Duration};

use basalt_chain::ChainHead;
use basalt_types::{PeerId, ShardId, ValidatorId};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::replica::{Audience, ObserverEntry, ObserverListQuery};
use crate::routing::{Route, SLOW_PEER_DURATION};
use crate::{Gateway, peer_ranking::Penalty};

/// Number of validators through which an observer asks. One honest one prevents a false `NotRetained`.
const RELAY_COUNT: usize = 3;
/// Time for which a relay's reply about observers is reused. It is shorter than a node's restart.
pub(crate) const RELAYED_REPLY_LIFETIME: Duration = Duration::from_secs(1);

/// A longer list of observers is invalid.
const MAX_LISTED_OBSERVERS: usize = 1024;

/// A node that can answer a query, and the way to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Source {
    /// This node.
    Local,
    /// A current replica, or an observer of this validator.
    Direct(PeerId),
    /// A former replica or a learner. It answers from its files, without waiting for later chunks.
    Stored(PeerId),
    /// An observer, by the id that `relay` has assigned to it.
    Relayed { relay: PeerId, observer: PeerId },
}

impl Source {
    pub fn get_relay(self) -> Option<PeerId> {
        if let Self::Relayed { relay, .. } = self { Some(relay) } else { None }
    }

    /// Returns the peer that receives the query.
    pub fn get_peer(self) -> Option<PeerId> {
        match self {
            Self::Local => None,
            Self::Direct(peer) | Self::Stored(peer) | Self::Relayed { relay: peer, .. } => {
                Some(peer)
            }
        }
    }
}

/// Some of the nodes that could have the data.
#[derive(Default)]
pub(crate) struct SourceList {
    /// In the order in which to ask them.
    pub reachable: Vec<Source>,
    pub unreachable_count: usize,
}

impl SourceList {
    pub fn append(&mut self, other: Self) {
        self.reachable.extend(other.reachable);
        self.unreachable_count += other.unreachable_count;
    }
}

/// The time that one search has waited for each relay. A relay can invent observers and delay their replies.
#[derive(Clone, Default)]
pub(crate) struct RelayDelays(BTreeMap<PeerId, Duration>);

impl RelayDelays {
    /// Adds `delay` to the relay of `source`, if it has one. Returns the relay once it has used up its
    /// time. The search must then count its other observers as unreachable.
    pub fn add_delay(
        &mut self,
        gateway: &Gateway,
        source: Source,
        delay: Duration,
    ) -> Option<PeerId> {
        let relay = source.get_relay()?;
        let total_delay = self.0.entry(relay).or_default();
        *total_delay += delay;
        (*total_delay > SLOW_PEER_DURATION).then(|| {
            gateway.peer_penalties.penalize_peer(relay, Penalty::Failed);
            relay
        })
    }
}

/// The validators that have left a shard or the network.
#[derive(Clone, Debug, Default)]
pub struct Departures {
    /// The validators that may still have history of a shard from which they have departed.
    pub former_replicas: BTreeMap<ShardId, Vec<ValidatorId>>,
    /// The removed validators that are released or gone.
    pub released_validators: BTreeSet<ValidatorId>,
}

impl Departures {
    pub(crate) fn from_head(head: &ChainHead, retirements: &basalt_chain::Retirements) -> Self {
        let get_entry = |shard| (shard, head.state().get_former_replicas(shard).to_vec());
        Self {
            former_replicas: head.spec().iter_shards().map(get_entry).collect(),
            released_validators: retirements.iter_absent().collect(),
        }
    }
}

type ObserverListKey = (PeerId, Option<ShardId>);

/// The latest list of observers from each relay, for each shard.
#[derive(Default)]
pub(crate) struct ObserverListCache(Mutex<HashMap<ObserverListKey, (Vec<ObserverEntry>, Instant)>>);

impl Gateway {
    /// Returns `validators` as sources, except for this node and the released ones.
    fn list_validator_sources(
        &self,
        mut validators: Vec<ValidatorId>,
        audience: Audience,
        build_source: fn(PeerId) -> Source,
    ) -> SourceList {
        let departures = self.departures.lock().clone();
        validators.retain(|validator| {
            Some(*validator) != self.validator
                && !departures.released_validators.contains(validator)
        });
        let peers = self.rank_peers(validators.iter().map(|&validator| validator.into()), audience);
        SourceList {
            unreachable_count: validators.len() - peers.len(),
            reachable: peers.into_iter().map(build_source).collect(),
        }
    }

    /// Returns the other current replicas of `shard`.
    pub(crate) fn list_replica_sources(&self, shard: ShardId, audience: Audience) -> SourceList {
        let replicas = self.replicas.get_placement().get_replicas(shard).to_vec();
        self.list_validator_sources(replicas, audience, Source::Direct)
    }

    /// Returns the former replicas and the learners of `shard`, which may include this node.
    pub(crate) fn list_former_sources(&self, shard: ShardId) -> SourceList {
        let placement = self.replicas.get_placement();
        let departures = self.departures.lock().clone();
        let former_replicas = departures.former_replicas.get(&shard).into_iter().flatten();
        let mut validators =
            BTreeSet::from_iter(former_replicas.chain(placement.get_learners(shard)).copied());
        validators.retain(|validator| !placement.get_replicas(shard).contains(validator));
        let validators = validators.into_iter().collect();
        let mut sources =
            self.list_validator_sources(validators, Audience::Archives, Source::Stored);
        if self.replicas.find_stored(shard).is_some() && self.replicas.get(&shard).is_none() {
            sources.reachable.insert(0, Source::Local);
        }
        sources
    }

    /// Returns every other validator that can have blocks.
    pub(crate) fn list_block_sources(&self) -> SourceList {
        let member_count = self.spec.get_latest_validators().members().len() as u16;
        let validators = (0..member_count).map(ValidatorId).collect();
        self.list_validator_sources(validators, Audience::Archives, Source::Direct)
    }

    /// Returns the other observers that may store `shard`, or all of them for `None`.
    pub(crate) async fn list_observer_sources(
        self: &Arc<Self>,
        shard: Option<ShardId>,
    ) -> SourceList {
        if self.validator.is_some() {
            let observers = self.backend.list_allowed_observers();
            let peers = self.rank_peers(observers.iter().copied(), Audience::Archives);
            return SourceList {
                unreachable_count: observers.len() - peers.len(),
                reachable: peers.into_iter().map(Source::Direct).collect(),
            };
        }
        let validators = self.spec.get_latest_validators();
        let mut relays =
            self.rank_peers(validators.iter_validators().map(PeerId::from), Audience::Archives);
        {
            let mut cache = self.observer_lists.0.lock();
            cache.retain(|_, (_, received_at)| received_at.elapsed() < RELAYED_REPLY_LIFETIME);
            relays.sort_by_key(|&relay| !cache.contains_key(&(relay, shard)));
        }
        relays.truncate(RELAY_COUNT);
        let mut sources =
            SourceList { unreachable_count: relays.is_empty().into(), ..SourceList::default() };
        let lists = relays.into_iter().map(|relay| self.list_relayed_sources(relay, shard));
        join_all(lists).await.into_iter().for_each(|list| sources.append(list));
        sources
    }

    async fn list_relayed_sources(
        self: &Arc<Self>,
        relay: PeerId,
        shard: Option<ShardId>,
    ) -> SourceList {
        let cached = self.observer_lists.0.lock().get(&(relay, shard)).cloned();
        let entries = match cached {
            Some((entries, _)) => entries,
            None => {
                let mut route = Route::new_to_source(self, ShardId(0), Source::Direct(relay));
                let mut entries = route.fetch_observer_list(ObserverListQuery(shard)).await;
                if entries.take_if(|entries| entries.len() > MAX_LISTED_OBSERVERS).is_some() {
                    route.reject_reply();
                }
                let Some(entries) = entries else {
                    return SourceList { reachable: Vec::new(), unreachable_count: 1 };
                };
                let value = (entries.clone(), Instant::now());
                self.observer_lists.0.lock().insert((relay, shard), value);
                entries
            }
        };
        let reachable = entries.iter().filter(|entry| entry.is_reachable);
        let reachable = Vec::from_iter(
            reachable.map(|entry| Source::Relayed { relay, observer: entry.observer }),
        );
        SourceList { unreachable_count: entries.len() - reachable.len(), reachable }
    }
}
