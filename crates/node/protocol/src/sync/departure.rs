//! The files of a shard that a validator no longer follows.
//!
//! They may hold the only copy of some history. They therefore stay until they have left the
//! retention window, or until every current replica has confirmed that it keeps the same history.

use std::collections::{BTreeMap, BTreeSet};

use basalt_chain::ChainHead;
use basalt_store::{ShardStore, Store, StoreError};
use basalt_types::{Height, ShardId, ValidatorId};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Message, ProtocolConfig, Request, context::Context};

/// The history of a shard that a former replica stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryCopy {
    /// The shard.
    pub shard: ShardId,
    /// The lowest height of a chunk or a snapshot within the retention window.
    pub first_height: Height,
    /// The highest one.
    pub last_height: Height,
    /// The former replica's retention.
    pub retention_blocks: u64,
}

impl HistoryCopy {
    /// Returns `None` if `stored` has neither a chunk nor a snapshot.
    fn find(stored: &ShardStore, retention_start: Height, config: &ProtocolConfig) -> Option<Self> {
        let summaries = stored.snapshots().list_complete();
        let heights = (summaries.iter().map(|summary| summary.last_chunk.height))
            .chain(stored.chunks().get_first_key())
            .chain(stored.chunks().get_last_key());
        Some(Self {
            shard: stored.shard(),
            first_height: heights.clone().min()?.max(retention_start),
            last_height: heights.max()?,
            retention_blocks: config.get_retention_blocks(),
        })
    }

    /// Returns whether `store` has every chunk, credit detail and state of these heights.
    pub(crate) fn is_stored_in(self, store: &Store) -> Result<bool, StoreError> {
        let Some(stored) = store.get_shard(self.shard) else { return Ok(false) };
        let summaries = stored.snapshots().list_complete();
        let mut heights = summaries.iter().map(|summary| summary.last_chunk.height);
        let Some(base_height) = heights.rfind(|&height| height <= self.first_height) else {
            return Ok(false);
        };
        let first_height = self.first_height.max(Height(1));
        if first_height > self.last_height {
            return Ok(true);
        }
        let chunk_heights = base_height.next().min(first_height)..=self.last_height;
        Ok(stored.find_chunk_gaps(chunk_heights)?.is_some_and(|gaps| gaps.is_empty())
            && stored.list_credit_detail_gaps(first_height..=self.last_height).is_empty())
    }
}

/// The latest question about each shard, with the replicas that have confirmed it.
#[derive(Default)]
pub(crate) struct Confirmations(BTreeMap<ShardId, (HistoryCopy, BTreeSet<ValidatorId>)>);

impl Confirmations {
    /// Asks the current replicas whether they keep each of `copies`.
    pub fn request(context: &mut Context, copies: Vec<HistoryCopy>) -> Self {
        for &copy in &copies {
            let replicas = context.chain.head.placement().get_replicas(copy.shard).to_vec();
            context.send(replicas, Message::Request(Request::HistoryCopy(copy)));
        }
        Self(copies.into_iter().map(|copy| (copy.shard, (copy, BTreeSet::new()))).collect())
    }

    pub fn handle_confirmation(&mut self, from: ValidatorId, copy: HistoryCopy) {
        if let Some((_, replicas)) = self.0.get_mut(&copy.shard).filter(|entry| entry.0 == copy) {
            replicas.insert(from);
        }
    }

    /// Returns whether the shard has all its replicas, each of them keeps `copy`, and its later state
    /// is recoverable without them. One honest replica then suffices, and a liar only delays the deletion.
    fn is_redundant(&self, head: &ChainHead, copy: HistoryCopy) -> bool {
        let (shard, state) = (copy.shard, head.state());
        let Some((confirmed, replicas)) = self.0.get(&shard) else { return false };
        let certified = state.snapshot_cycles().find_certified(shard);
        confirmed.first_height <= copy.first_height
            && confirmed.last_height == copy.last_height
            && head.placement().get_replicas(shard).iter().all(|id| replicas.contains(id))
            && state.count_missing_replicas(head.spec(), shard) == 0
            && certified.is_some_and(|cycle| cycle.snapshot_height() >= copy.last_height)
    }
}

/// Deletes the data of the closed shard `stored` if the shard has moved on without it, and all of it
/// precedes `retention_start` or is redundant. Otherwise returns what stays.
pub(super) fn release_shard(
    stored: &ShardStore,
    head: &ChainHead,
    config: &ProtocolConfig,
    retention_start: Height,
    confirmations: &Confirmations,
) -> Result<Option<HistoryCopy>, StoreError> {
    let (shard, ledger) = (stored.shard(), head.ledger());
    let Some(copy) = HistoryCopy::find(stored, retention_start, config) else { return Ok(None) };
    let last_height = copy.last_height;
    if ledger.is_stalled(shard)
        || last_height >= head.state().get_durable_height(head.spec(), shard)
        || (ledger.iter_pending_chunks())
            .any(|(height, source)| source == shard && height <= last_height)
        || (last_height >= retention_start && !confirmations.is_redundant(head, copy))
    {
        return Ok(Some(copy));
    }
    // The chunks go last, so that a later call finishes an interrupted deletion.
    stored.subtree_roots().clear()?;
    stored.credit_details().clear()?;
    for summary in stored.snapshots().list_complete() {
        stored.snapshots().remove(summary.last_chunk.height)?;
    }
    stored.chunks().clear().map(|()| None)
}
