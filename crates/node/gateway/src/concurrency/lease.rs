//! Resources that a client can hold for as long as it chooses: connections, streams and buffers.
//!
//! One client may use a whole pool. A full pool never refuses, because that would favor whoever
//! arrived first. It evicts a lease of the client that holds the most: the least recently renewed
//! one in that client's largest class. Classes separate the programs that share an address.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Arc;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

use super::{ClientId, Requester};

#[derive(Clone, Copy)]
struct LeaseKey {
    client: ClientId,
    class_id: u64,
    sequence_number: u64,
}

struct Holder {
    unit_count: usize,
    eviction: CancellationToken,
}

#[derive(Default)]
struct Class {
    unit_count: usize,
    /// By sequence number. Never empty.
    holders: BTreeMap<u64, Holder>,
}

/// The leases that have not been evicted.
#[derive(Default)]
struct LeaseTable {
    unit_count: usize,
    next_sequence_number: u64,
    clients: HashMap<ClientId, BTreeMap<u64, Class>>,
}

impl LeaseTable {
    fn insert_holder(&mut self, client: ClientId, class_id: u64, holder: Holder) -> LeaseKey {
        let sequence_number = self.next_sequence_number;
        self.next_sequence_number += 1;
        self.unit_count += holder.unit_count;
        let class = self.clients.entry(client).or_default().entry(class_id).or_default();
        class.unit_count += holder.unit_count;
        class.holders.insert(sequence_number, holder);
        LeaseKey { client, class_id, sequence_number }
    }

    fn remove_holder(&mut self, key: LeaseKey) -> Option<Holder> {
        let classes = self.clients.get_mut(&key.client)?;
        let class = classes.get_mut(&key.class_id)?;
        let holder = class.holders.remove(&key.sequence_number)?;
        self.unit_count -= holder.unit_count;
        class.unit_count -= holder.unit_count;
        if class.holders.is_empty() {
            classes.remove(&key.class_id);
        }
        if classes.is_empty() {
            self.clients.remove(&key.client);
        }
        Some(holder)
    }

    fn select_eviction_target(&self) -> Option<LeaseKey> {
        let candidates = self.clients.iter().flat_map(|(&client, classes)| {
            let client_total: usize = classes.values().map(|class| class.unit_count).sum();
            classes.iter().filter_map(move |(&class_id, class)| {
                let sequence_number = *class.holders.keys().next()?;
                let rank = (client_total, class.unit_count, Reverse(sequence_number));
                Some((rank, LeaseKey { client, class_id, sequence_number }))
            })
        });
        candidates.max_by_key(|(rank, _)| *rank).map(|(_, key)| key)
    }
}

pub(crate) fn compute_class_id(class: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(class)
}

/// Returns the class of a buffer. The sizes in one class differ by less than a factor of 4.
pub(crate) fn get_size_class(byte_count: usize) -> u32 {
    byte_count.max(1).ilog(4)
}

/// A number of units that requesters lease.
pub(crate) struct LeasePool {
    capacity: usize,
    table: Arc<Mutex<LeaseTable>>,
    /// Also counts the evicted leases that have not been dropped yet.
    semaphore: Arc<Semaphore>,
    evictions: Counter,
}

impl LeasePool {
    pub fn new(capacity: usize, evictions: Counter) -> Self {
        let semaphore = Arc::new(Semaphore::new(capacity));
        Self { capacity, table: Arc::default(), semaphore, evictions }
    }

    /// Leases `unit_count` units, or at most the whole pool, to the current requester. Waits only
    /// until the requesters that it evicts have dropped their leases.
    pub async fn acquire(&self, class: impl Hash, unit_count: usize) -> Lease {
        let unit_count = unit_count.min(self.capacity);
        let key = self.register_holder(compute_class_id(class), unit_count);
        let mut lease = Lease { table: self.table.clone(), key: Mutex::new(key), _permit: None };
        lease._permit = self.semaphore.clone().acquire_many_owned(unit_count as u32).await.ok();
        lease
    }

    fn register_holder(&self, class_id: u64, unit_count: usize) -> LeaseKey {
        let Requester { client, eviction, .. } = Requester::get_current();
        let mut table = self.table.lock();
        while table.unit_count + unit_count > self.capacity
            && let Some(target) =
                table.select_eviction_target().and_then(|key| table.remove_holder(key))
        {
            target.eviction.cancel();
            self.evictions.inc();
        }
        table.insert_holder(client, class_id, Holder { unit_count, eviction })
    }
}

/// Returns its units to the pool when it is dropped.
pub(crate) struct Lease {
    table: Arc<Mutex<LeaseTable>>,
    key: Mutex<LeaseKey>,
    _permit: Option<OwnedSemaphorePermit>,
}

impl Lease {
    /// Records progress, which makes this lease the last of its class to be evicted.
    pub fn renew(&self) {
        let LeaseKey { client, class_id, .. } = *self.key.lock();
        self.move_holder(client, class_id);
    }

    /// Renews the lease in another `class`, possibly of another `client`.
    pub fn reassign(&self, client: ClientId, class: impl Hash) {
        self.move_holder(client, compute_class_id(class));
    }

    fn move_holder(&self, client: ClientId, class_id: u64) {
        let (mut key, mut table) = (self.key.lock(), self.table.lock());
        if let Some(holder) = table.remove_holder(*key) {
            *key = table.insert_holder(client, class_id, holder);
        }
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.table.lock().remove_holder(*self.key.get_mut());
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
        let pool = LeasePool::new(holders.iter().map(|holder| holder.2).sum(), Counter::default());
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
        assert!(pool.table.lock().clients.is_empty());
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
