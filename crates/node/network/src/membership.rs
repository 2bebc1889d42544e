//! Changes of the peers, their keys and their addresses while a mesh runs.
//!
//! An id keeps its entry and its task for the life of the mesh. A peer that is no longer allowed
//! loses only its key, without which it can neither connect nor be dialed.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Weak, atomic::Ordering};

use basalt_types::{PeerId, PublicKey, SecretKey};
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
    allowed_keys: HashMap<PeerId, PublicKey>,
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
        let validator_keys = (0..).map(PeerId).zip(validators.iter().map(|one| one.public_key));
        let allowed_keys: HashMap<_, _> =
            (observer_ids.iter().copied().zip(observers.iter().copied()))
                .chain(validator_keys)
                .filter(|(id, _)| !excluded.contains(id) && Some(*id) != self.local_id)
                .collect();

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
            let address = endpoint.map(|endpoint| &endpoint.address);
            let address =
                address.filter(|address| !address.is_empty() && allowed_keys.contains_key(&id));
            let mut target = peer.dial_target.lock();
            if target.as_ref().map(|target| &target.address) != address {
                let is_primary = local.is_none_or(|(local_id, _)| is_primary_dialer(local_id, id));
                *target = address.map(|address| {
                    DialTarget::new(address.clone(), is_primary, peer.region.index).into()
                });
            }
        }
        // A validator's id is the lower one, and wins if an observer has the same key.
        let mut peers_by_key = HashMap::new();
        for &id in ids.iter().rev() {
            peers_by_key.extend(allowed_keys.get(&id).map(|&key| (key, id)));
        }
        self.authenticator.set_peer_keys(peers_by_key);
        for (id, key) in std::mem::replace(&mut membership.allowed_keys, allowed_keys) {
            if membership.allowed_keys.get(&id) != Some(&key) {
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
    /// `validators` may only grow, and one with an empty address is not dialed. The `excluded` ones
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

    /// Makes later handshakes use the key with `secret_seed`. Established connections stay.
    pub fn set_local_key(&self, secret_seed: &[u8; 32]) -> Result<(), NetworkError> {
        let public_key = SecretKey::from_seed(secret_seed).get_public_key();
        Ok(self.mesh.authenticator.set_local_key(secret_seed, public_key)?)
    }
}
