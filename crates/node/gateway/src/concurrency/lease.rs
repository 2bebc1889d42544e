//! Resources that a client can hold for as long as it chooses, such as streams and buffers.
//!
//! One client may use a whole pool. A full pool never refuses, because that would favor whoever
//! arrived first. It evicts a lease of the client that holds the most: the least recently renewed
//! one in that client's largest class. Classes separate the programs that share an address.
//!
//! Work that the node finishes by itself can *pin* units of the same pool, which are never evicted.
//! *Priority* leases lose units only while they hold over twice as many as the others, and vice versa.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use prometheus_client::metrics::counter::Counter;
use smallvec::SmallVec;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

use super::{ClientId, Requester};

#[derive(Clone, Copy)]
pub(super) struct LeaseKey {
    pub client: ClientId,
    pub class_id: u64,
    sequence_number: u64,
}

pub(super) struct Holder {
    pub unit_count: usize,
    pub eviction: CancellationToken,
}

#[derive(Default)]
struct Class {
    unit_count: usize,
    /// By sequence number. Never empty.
    holders: BTreeMap<u64, Holder>,
}

#[derive(Default)]
struct Client {
    unit_count: usize,
    /// With their ids. Never empty.
    classes: SmallVec<[(u64, Class); 1]>,
}

impl Client {
    fn add_to_class(&mut self, key: LeaseKey, holder: Holder) {
        let classes = &mut self.classes;
        let index = classes.iter().position(|&(id, _)| id == key.class_id).unwrap_or_else(|| {
            classes.push((key.class_id, Class::default()));
            classes.len() - 1
        });
        classes[index].1.unit_count += holder.unit_count;
        classes[index].1.holders.insert(key.sequence_number, holder);
    }

    fn remove_from_class(&mut self, key: LeaseKey) -> Option<Holder> {
        let (_, class) = self.classes.iter_mut().find(|(id, _)| *id == key.class_id)?;
        let holder = class.holders.remove(&key.sequence_number)?;
        class.unit_count -= holder.unit_count;
        self.classes.retain(|(_, class)| !class.holders.is_empty());
        Some(holder)
    }
}

/// The leases that have not been evicted.
#[derive(Default)]
pub(super) struct LeaseTable {
    pub unit_count: usize,
    last_sequence_number: u64,
    clients: HashMap<ClientId, Client>,
    /// Each client with its `unit_count`.
    ranking: BTreeSet<(usize, ClientId)>,
}

impl LeaseTable {
    pub fn insert_holder(&mut self, client: ClientId, class_id: u64, holder: Holder) -> LeaseKey {
        self.unit_count += holder.unit_count;
        let state = self.clients.entry(client).or_default();
        self.ranking.remove(&(state.unit_count, client));
        state.unit_count += holder.unit_count;
        self.ranking.insert((state.unit_count, client));
        self.last_sequence_number += 1;
        let key = LeaseKey { client, class_id, sequence_number: self.last_sequence_number };
        state.add_to_class(key, holder);
        key
    }

    pub fn remove_holder(&mut self, key: LeaseKey) -> Option<Holder> {
        let state = self.clients.get_mut(&key.client)?;
        let holder = state.remove_from_class(key)?;
        self.unit_count -= holder.unit_count;
        self.ranking.remove(&(state.unit_count, key.client));
        state.unit_count -= holder.unit_count;
        if state.classes.is_empty() {
            self.clients.remove(&key.client);
        } else {
            self.ranking.insert((state.unit_count, key.client));
        }
        Some(holder)
    }

    /// Makes the lease of `key` the last of the class `class_id` of `client`, unless it is evicted.
    pub fn move_holder(&mut self, key: &mut LeaseKey, client: ClientId, class_id: u64) {
        if key.client != client {
            if let Some(holder) = self.remove_holder(*key) {
                *key = self.insert_holder(client, class_id, holder);
            }
        } else if let Some(state) = self.clients.get_mut(&client)
            && let Some(holder) = state.remove_from_class(*key)
        {
            self.last_sequence_number += 1;
            *key = LeaseKey { client, class_id, sequence_number: self.last_sequence_number };
            state.add_to_class(*key, holder);
        }
    }

    /// Returns the units of `client`, and those of its class `class_id`.
    pub fn count_units(&self, client: ClientId, class_id: u64) -> (usize, usize) {
        self.clients.get(&client).map_or((0, 0), |Client { unit_count, classes }| {
            let class = classes.iter().find(|(id, _)| *id == class_id);
            (*unit_count, class.map_or(0, |(_, class)| class.unit_count))
        })
    }

    pub fn find_largest_client(&self) -> Option<ClientId> {
        self.ranking.last().map(|&(_, client)| client)
    }

    /// Returns the least recently renewed lease in the largest class of `client`.
    pub fn select_eviction_target(&self, client: ClientId) -> Option<LeaseKey> {
        let candidates = self.clients.get(&client)?.classes.iter().filter_map(|(id, class)| {
            Some((class.unit_count, Reverse(*class.holders.keys().next()?), *id))
        });
        let (_, Reverse(sequence_number), class_id) = candidates.max()?;
        Some(LeaseKey { client, class_id, sequence_number })
    }

    /// Evicts leases of the largest clients until at most `max_unit_count` units remain.
    pub fn evict_leases(&mut self, max_unit_count: usize, evictions: &Counter) {
        while self.unit_count > max_unit_count
            && let Some(client) = self.find_largest_client()
            && let Some(key) = self.select_eviction_target(client)
        {
            self.evict_lease(key, evictions);
        }
    }

    pub fn evict_lease(&mut self, key: LeaseKey, evictions: &Counter) {
        if let Some(holder) = self.remove_holder(key) {
            holder.eviction.cancel();
            evictions.inc();
        }
    }
}

pub(crate) fn compute_class_id(class: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(class)
}

/// Returns the class of a buffer. The sizes in one class differ by less than a factor of 4.
pub(crate) fn get_size_class(byte_count: usize) -> u32 {
    byte_count.max(1).ilog(4)
}

/// The ratio of the units that a full pool leaves to priority leases and to the others.
const PRIORITY_WEIGHT: usize = 2;

#[derive(Default)]
struct PoolState {
    /// The ordinary leases and the priority ones, each with the counter of their evictions.
    tables: [(LeaseTable, Counter); 2],
    /// The units of the pool that no lease can have.
    pinned_count: usize,
    /// The units that holders outside the pool use.
    withheld_count: usize,
}

impl PoolState {
    fn get_table(&mut self, has_priority: bool) -> &mut LeaseTable {
        &mut self.tables[usize::from(has_priority)].0
    }
}

/// A number of units that requesters lease. Clones share them.
#[derive(Clone)]
pub(crate) struct LeasePool {
    capacity: usize,
    max_pinned_count: usize,
    state: Arc<Mutex<PoolState>>,
    /// Also counts the evicted leases that have not been dropped yet.
    semaphore: Arc<Semaphore>,
    has_priority: bool,
}

impl LeasePool {
    /// The callers of [`Self::pin_units`] must together stay within `max_pinned_count`.
    pub fn new(capacity: usize, max_pinned_count: usize, evictions: Counter) -> Self {
        let semaphore = Arc::new(Semaphore::new(capacity));
        let state = Arc::<Mutex<PoolState>>::default();
        state.lock().tables[0].1 = evictions;
        Self { capacity, max_pinned_count, state, semaphore, has_priority: false }
    }

    /// Returns a clone whose leases have priority. `evictions` counts those that are evicted.
    pub fn with_priority(&self, evictions: Counter) -> Self {
        self.state.lock().tables[1].1 = evictions;
        Self { has_priority: true, ..self.clone() }
    }

    /// Returns the limit on pinned units, less the withheld ones.
    pub(super) fn get_max_pinned_count(&self) -> usize {
        self.max_pinned_count - self.count_withheld_units(&self.state.lock())
    }

    /// Lowers the limits by `unit_count` without a wait, but that on pinned units by at most three quarters.
    pub fn withhold_units(&self, unit_count: usize) -> WithheldUnits {
        self.state.lock().withheld_count += unit_count;
        drop(self.evict_for_units(0));
        WithheldUnits { state: self.state.clone(), unit_count }
    }

    fn count_withheld_units(&self, state: &PoolState) -> usize {
        state.withheld_count.min(self.max_pinned_count / 4 * 3)
    }

    /// Leases `unit_count` units, or at most all that cannot be pinned, to the current requester. Waits
    /// only until the requesters that it evicts have dropped their leases.
    pub async fn acquire(&self, class: impl Hash, unit_count: usize) -> Lease {
        let unit_count = unit_count.min(self.capacity - self.max_pinned_count);
        let key = self.register_holder(compute_class_id(class), unit_count);
        let (state, has_priority) = (self.state.clone(), self.has_priority);
        let mut lease = Lease { state, has_priority, key: Mutex::new(key), _permit: None };
        lease._permit = self.wait_for_units(unit_count).await;
        lease
    }

    /// Takes `unit_count` units from the leases. Waits only until the evicted ones are dropped.
    pub(super) async fn pin_units(&self, unit_count: usize) -> PinnedUnits {
        let mut pinned = PinnedUnits { state: self.state.clone(), unit_count, permit: None };
        self.state.lock().pinned_count += unit_count;
        drop(self.evict_for_units(0));
        pinned.permit = self.wait_for_units(unit_count).await;
        pinned
    }

    /// Returns whether over a sixth of the units are taken.
    pub fn is_busy(&self) -> bool {
        self.semaphore.available_permits() < self.capacity - self.capacity / 6
    }

    async fn wait_for_units(&self, unit_count: usize) -> Option<OwnedSemaphorePermit> {
        self.semaphore.clone().acquire_many_owned(unit_count as u32).await.ok()
    }

    fn evict_for_units(&self, unit_count: usize) -> MutexGuard<'_, PoolState> {
        let mut state = self.state.lock();
        let taken_count = state.pinned_count + self.count_withheld_units(&state);
        // Units that were pinned under a higher limit do not reduce the leases' own part.
        let max_unit_count = self.capacity - taken_count.min(self.max_pinned_count);
        loop {
            let mut counts = state.tables.each_ref().map(|(table, _)| table.unit_count);
            let has_leases = counts.map(|count| count > 0);
            counts[usize::from(self.has_priority)] += unit_count;
            if counts[0] + counts[1] <= max_unit_count {
                return state;
            }
            let evicts_priority =
                !has_leases[0] || (has_leases[1] && counts[1] > PRIORITY_WEIGHT * counts[0]);
            let (table, evictions) = &mut state.tables[usize::from(evicts_priority)];
            table.evict_leases(table.unit_count - 1, evictions);
        }
    }

    fn register_holder(&self, class_id: u64, unit_count: usize) -> LeaseKey {
        let Requester { client, eviction, .. } = Requester::get_current();
        let holder = Holder { unit_count, eviction };
        let mut state = self.evict_for_units(unit_count);
        state.get_table(self.has_priority).insert_holder(client, class_id, holder)
    }
}

/// Restores the limits when it is dropped.
pub(crate) struct WithheldUnits {
    state: Arc<Mutex<PoolState>>,
    unit_count: usize,
}

impl Drop for WithheldUnits {
    fn drop(&mut self) {
        self.state.lock().withheld_count -= self.unit_count;
    }
}

/// Returns its units to the pool when it is dropped.
pub(super) struct PinnedUnits {
    state: Arc<Mutex<PoolState>>,
    unit_count: usize,
    permit: Option<OwnedSemaphorePermit>,
}

impl PinnedUnits {
    /// Returns all but `unit_count` units.
    pub fn shrink_to(&mut self, unit_count: usize) {
        let excess_count = self.unit_count - unit_count;
        self.state.lock().pinned_count -= excess_count;
        self.unit_count = unit_count;
        drop(self.permit.as_mut().and_then(|permit| permit.split(excess_count)));
    }
}

impl Drop for PinnedUnits {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

/// Returns its units to the pool when it is dropped.
pub(crate) struct Lease {
    state: Arc<Mutex<PoolState>>,
    has_priority: bool,
    key: Mutex<LeaseKey>,
    _permit: Option<OwnedSemaphorePermit>,
}

impl Lease {
    /// Records progress, which makes this lease the last of its class to be evicted.
    pub fn renew(&self) {
        let key = &mut *self.key.lock();
        self.state.lock().get_table(self.has_priority).move_holder(key, key.client, key.class_id);
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.state.lock().get_table(self.has_priority).remove_holder(*self.key.get_mut());
    }
}

#[cfg(test)]
mod tests {
    use basalt_types::PeerId;
    use futures::FutureExt;

    use super::*;

    /// Fills a pool with `holders` (client, class, unit count), renews those at `renewed_indexes`,
    /// and returns the indexes of those that a new lease of `unit_count` evicts.
    fn list_evicted(
        holders: &[(u16, &str, usize)],
        renewed_indexes: &[usize],
        unit_count: usize,
    ) -> Vec<usize> {
        let pool =
            LeasePool::new(holders.iter().map(|holder| holder.2).sum(), 0, Counter::default());
        let mut leases = Vec::from_iter(holders.iter().map(|&(peer, class, unit_count)| {
            let requester = Requester::new(ClientId::Peer(PeerId(peer)));
            let lease = requester.clone().run_future(pool.acquire(class, unit_count));
            (requester.eviction, lease.now_or_never().unwrap())
        }));
        renewed_indexes.iter().for_each(|&index| leases[index].1.renew());
        let mut acquisition = pool.acquire("new", unit_count).boxed();
        assert!((&mut acquisition).now_or_never().is_none(), "evicted leases count until dropped");
        let evicted = (0..leases.len()).filter(|&index| leases[index].0.is_cancelled()).collect();
        leases.retain(|(eviction, _)| !eviction.is_cancelled());
        assert!(acquisition.now_or_never().is_some());
        drop(leases);
        assert!(pool.state.lock().get_table(false).clients.is_empty());
        evicted
    }

    #[test]
    fn evicts_from_the_largest_class_of_the_largest_client() {
        let holders = [(0, "a", 4), (1, "a", 2), (1, "b", 1), (1, "b", 2)];
        assert_eq!(list_evicted(&holders, &[], 1), [2]);
    }

    #[test]
    fn evicts_the_least_recently_renewed_leases_until_the_new_one_fits() {
        assert_eq!(list_evicted(&[(0, "a", 2); 4], &[0], 3), [1, 2]);
    }
}
