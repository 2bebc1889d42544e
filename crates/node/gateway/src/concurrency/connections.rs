//! The limit on connections.
//!
//! A connection is *new* until its first request names its client and route, and *established* from then
//! on. New connections use the free capacity and a reserve, and evict only each other. At the limit, one
//! becomes established only by evicting a connection of a client, or a class of its own client, that
//! holds at least two more. So a flood displaces only itself, and equal clients keep their connections.

use std::sync::Arc;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::lease::{Holder, LeaseKey, LeaseTable};
use super::{ClientId, Requester};

/// The reserve for new connections is an eighth of the capacity, up to this number.
const MAX_RESERVED_CONNECTIONS: usize = 1024;

#[derive(Default)]
struct Tables {
    new: LeaseTable,
    established: LeaseTable,
}

pub(crate) struct ConnectionPool {
    capacity: usize,
    tables: Mutex<Tables>,
    /// Also counts the evicted connections that are still open.
    sockets: Arc<Semaphore>,
    evictions: Counter,
}

impl ConnectionPool {
    pub fn new(capacity: usize, evictions: Counter) -> Arc<Self> {
        let sockets = Arc::new(Semaphore::new(capacity));
        Arc::new(Self { capacity, tables: Mutex::default(), sockets, evictions })
    }

    /// Adds a new connection. Waits only until those that it evicts are closed.
    pub async fn acquire(self: &Arc<Self>, requester: &Requester) -> ConnectionLease {
        let key = {
            let Tables { new, established } = &mut *self.tables.lock();
            new.evict_leases(self.capacity - established.unit_count - 1, &self.evictions);
            let holder = Holder { unit_count: 1, eviction: requester.eviction.clone() };
            new.insert_holder(requester.client, 0, holder)
        };
        let state = Mutex::new(LeaseState { key, is_established: false });
        let mut lease = ConnectionLease { pool: self.clone(), state, _permit: None };
        lease._permit = self.sockets.clone().acquire_owned().await.ok();
        lease
    }

    fn is_full(&self, established: &LeaseTable) -> bool {
        let reserved_count = self.capacity.div_ceil(8).min(MAX_RESERVED_CONNECTIONS);
        established.unit_count >= self.capacity - reserved_count
    }
}

/// Returns a connection whose eviction for one of `client` and `class_id` makes the shares more equal.
fn find_larger_holder(table: &LeaseTable, client: ClientId, class_id: u64) -> Option<LeaseKey> {
    let (client_count, class_count) = table.count_units(client, class_id);
    let largest = table.find_largest_client()?;
    if table.count_units(largest, class_id).0 > client_count + 1 {
        return table.select_eviction_target(largest);
    }
    let target = table.select_eviction_target(client)?;
    (table.count_units(client, target.class_id).1 > class_count + 1).then_some(target)
}

struct LeaseState {
    key: LeaseKey,
    is_established: bool,
}

/// One open connection.
pub(crate) struct ConnectionLease {
    pool: Arc<ConnectionPool>,
    state: Mutex<LeaseState>,
    _permit: Option<OwnedSemaphorePermit>,
}

impl ConnectionLease {
    /// Moves the connection to `client` and `class_id`. Returns false if it remains new.
    pub fn establish(&self, client: ClientId, class_id: u64, may_evict: bool) -> bool {
        if self.reassign(client, class_id) {
            return true;
        }
        let mut state = self.state.lock();
        let Tables { new, established } = &mut *self.pool.tables.lock();
        let mut target = None;
        if self.pool.is_full(established) {
            target = find_larger_holder(established, client, class_id).filter(|_| may_evict);
            if target.is_none() {
                return false;
            }
        }
        let Some(holder) = new.remove_holder(state.key) else { return false };
        target.into_iter().for_each(|key| established.evict_lease(key, &self.pool.evictions));
        let key = established.insert_holder(client, class_id, holder);
        *state = LeaseState { key, is_established: true };
        true
    }

    /// Moves an established connection to the end of a class. Returns false for a new one.
    pub fn reassign(&self, client: ClientId, class_id: u64) -> bool {
        let mut state = self.state.lock();
        if state.is_established {
            self.pool.tables.lock().established.move_holder(&mut state.key, client, class_id);
        }
        state.is_established
    }
}

impl Drop for ConnectionLease {
    fn drop(&mut self) {
        let (state, tables) = (self.state.get_mut(), &mut *self.pool.tables.lock());
        let table = if state.is_established { &mut tables.established } else { &mut tables.new };
        table.remove_holder(state.key);
    }
}
