//! Permits that a peer can hold for as long as it chooses. A queue would be fair only among its waiters.

use std::sync::Arc;

use basalt_api::{ErrorCode, Problem};
use parking_lot::Mutex;

use super::Requester;
use super::lease::{Holder, LeaseKey, LeaseTable};

/// A peer may hold as many permits as it leaves free, so the next peer always finds some.
pub(crate) struct PeerPool {
    name: &'static str,
    capacity: usize,
    table: Arc<Mutex<LeaseTable>>,
}

pub(crate) struct PeerPermit(Arc<Mutex<LeaseTable>>, LeaseKey);

impl Drop for PeerPermit {
    fn drop(&mut self) {
        self.0.lock().remove_holder(self.1);
    }
}

impl PeerPool {
    pub fn new(name: &'static str, capacity: usize) -> Self {
        Self { name, capacity, table: Arc::default() }
    }

    pub fn try_acquire(&self) -> Result<PeerPermit, Problem> {
        let Requester { client, eviction, .. } = Requester::get_current();
        let mut table = self.table.lock();
        if table.unit_count + table.count_units(client, 0).0 >= self.capacity {
            let detail = format!("the peer has used its share of {} {}", self.capacity, self.name);
            return Err(Problem::new(ErrorCode::Overloaded, detail));
        }
        let key = table.insert_holder(client, 0, Holder { unit_count: 1, eviction });
        Ok(PeerPermit(self.table.clone(), key))
    }
}

#[cfg(test)]
mod tests {
    use basalt_types::PeerId;
    use futures::FutureExt;

    use super::*;
    use crate::concurrency::ClientId;

    #[test]
    fn each_peer_gets_half_of_the_free_permits() {
        let pool = PeerPool::new("queries", 64);
        let take_permits = |peer| {
            let permits = async { Vec::from_iter(std::iter::from_fn(|| pool.try_acquire().ok())) };
            Requester::new(ClientId::Peer(PeerId(peer))).run_future(permits).now_or_never().unwrap()
        };
        assert_eq!([0, 1, 2].map(take_permits).map(|permits| permits.len()), [32, 16, 8]);
        assert_eq!(take_permits(2).len(), 32);
    }
}
