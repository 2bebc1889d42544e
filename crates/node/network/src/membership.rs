//! Changes of the peers, their keys and their addresses while a mesh runs.
//!
//! An id keeps its entry and its task for the life of the mesh. A peer that is no longer allowed
//! loses only its key, without which it can neither connect nor be dialed.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Weak, atomic::Ordering};

use basalt_types::{PeerId, PublicKey};
use parking_lot::Mutex;
use tokio::{runtime::Handle, task::JoinSet};

use crate::dial::DialTarget;
use crate::network::Mesh;
use crate::peer::{Peer, PeerRegion, is_primary_dialer, run_peer};
use crate::{Network, NetworkError, ValidatorEndpoint};

/// What a mesh remembers between two updates of its peers.
#[derive(Default)]
pub(crate) struct Membership {
    /// The labels by region index. `None` is the index of all observers.
    regions: Vec<Option<String>>,
    /// The key of each observer id that was ever assigned.
    observers: Vec<PublicKey>,
    peers_by_key: HashMap<PublicKey, PeerId>,
    /// Where the tasks of new peers run, once the mesh has started.
    pub tasks: Option<(Handle, Weak<Mutex<JoinSet<()>>>)>,
}

impl Membership {
    pub fn new(validators: &[ValidatorEndpoint]) -> Self {
        let labels =
            BTreeSet::from_iter(validators.iter().map(|validator| validator.region.clone()));
        Self { regions: labels.into_iter().map(Some).chain([None]).collect(), ..Self::default() }
    }

    pub fn count_regions(&self) -> usize {
        self.regions.len()
    }
}

/// Returns the index of `value` in `values`, to which it is appended if it is new.
fn intern_value<T: PartialEq>(values: &mut Vec<T>, value: T) -> usize {
    values.iter().position(|known| *known == value).unwrap_or_else(|| {
        values.push(value);
        values.len() - 1
    })
}

impl Mesh {
    /// See [`Network::update_peers`].
    pub fn update_peers(
        self: &Arc<Self>,
        validators: &[ValidatorEndpoint],
        excluded: &BTreeSet<PeerId>,
        observers: &[PublicKey],
    ) -> Result<Vec<PeerId>, NetworkError> {
        let membership = &mut *self.membership.lock();
        let new_count = observers.iter().filter(|key| !membership.observers.contains(key)).count();
        crate::network::check_peer_count(
            validators.len() + membership.observers.len() + new_count,
        )?;
        let assign_id =
            |&key| PeerId::from_observer_index(intern_value(&mut membership.observers, key) as u16);
        let observer_ids = Vec::from_iter(observers.iter().map(assign_id));
        let validator_keys = (0..).map(PeerId).zip(validators).flat_map(|(id, endpoint)| {
            endpoint.pending_key.into_iter().chain([endpoint.public_key]).map(move |key| (key, id))
        });
        // A later entry wins, so a key that an observer and a validator have is the validator's.
        let mut peers_by_key: HashMap<_, _> =
            (observers.iter().copied().zip(observer_ids.iter().copied()))
                .chain(validator_keys)
                .filter(|(_, id)| !excluded.contains(id))
                .collect();
        peers_by_key.retain(|_, id| Some(*id) != self.local_id);

        let all_observer_ids =
            (0..membership.observers.len() as u16).map(PeerId::from_observer_index);
        let ids = Vec::from_iter((0..validators.len() as u16).map(PeerId).chain(all_observer_ids));
        let local = self.local_id.and_then(|id| Some((id, validators.get(id.as_index())?)));
        for &id in &ids {
            let endpoint = validators.get(id.as_index());
            if self.peers.get(id).is_none() {
                let label = endpoint.map(|endpoint| endpoint.region.clone());
                let region = PeerRegion {
                    index: intern_value(&mut membership.regions, label),
                    is_remote: endpoint
                        .zip(local)
                        .is_some_and(|(one, (_, local))| one.region != local.region),
                };
                self.add_peer(membership, Peer::new(id, region), ids.len());
            }
            let peer = &self.peers[id];
            peer.weight
                .store(endpoint.map_or(1, |endpoint| endpoint.stake.max(1)), Ordering::Relaxed);
            let is_primary = local.is_none_or(|(local_id, _)| is_primary_dialer(local_id, id));
            let mut targets = peer.dial_targets.lock();
            let previous_targets = std::mem::take(&mut *targets);
            let Some(endpoint) =
                endpoint.filter(|one| peers_by_key.get(&one.public_key) == Some(&id))
            else {
                continue;
            };
            targets.extend(endpoint.addresses.iter().map(|address| {
                let key = endpoint.public_key;
                let mut known = previous_targets.iter();
                let known = known.find(|one| one.address == *address && one.peer_key == key);
                known.cloned().unwrap_or_else(|| {
                    DialTarget::new(address.clone(), key, is_primary, peer.region.index).into()
                })
            }));
        }
        self.authenticator.set_peer_keys(peers_by_key.clone());
        for (key, id) in std::mem::replace(&mut membership.peers_by_key, peers_by_key) {
            if membership.peers_by_key.get(&key) != Some(&id) {
                self.peers[id].revoke_sessions();
            }
        }
        Ok(observer_ids)
    }

    fn add_peer(self: &Arc<Self>, membership: &Membership, peer: Peer, peer_count: usize) {
        let id = peer.id;
        self.inbound.lock().add_peer(id);
        self.reassembly_budget.lock().add_peer(id);
        self.request_inbox.add_peer(id, peer_count);
        self.peers.insert(peer);
        if let Some((runtime, tasks)) = &membership.tasks
            && let Some(tasks) = tasks.upgrade()
        {
            tasks.lock().spawn_on(run_peer(self.clone(), id), runtime);
        }
    }
}

impl Network {
    /// Replaces the peers, and closes the connections of each key that is no longer allowed.
    ///
    /// `validators` may only grow, and one without an address is not dialed. The `excluded` ones
    /// may not connect. A known validator keeps its region, which affects only pacing and repair
    /// packets. Returns the ids of `observers`, which never change for a key.
    pub fn update_peers(
        &self,
        validators: &[ValidatorEndpoint],
        excluded: &BTreeSet<PeerId>,
        observers: &[PublicKey],
    ) -> Result<Vec<PeerId>, NetworkError> {
        self.mesh.update_peers(validators, excluded, observers)
    }

    /// Lets later handshakes use the keys with `secret_seeds`, at least one, in descending order of
    /// preference. Established connections stay.
    pub fn set_local_keys(&self, secret_seeds: &[[u8; 32]]) -> Result<(), NetworkError> {
        Ok(self.mesh.authenticator.local_keys.replace_keys(secret_seeds)?)
    }
}
