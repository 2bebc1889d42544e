//! The party on whose behalf the current task runs.

use std::cell::RefCell;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::atomic::{AtomicU64, Ordering};

use basalt_types::PeerId;
use tokio_util::sync::CancellationToken;

tokio::task_local! {
    static CURRENT: RefCell<Requester>;
}

/// The unit of fair sharing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum ClientId {
    Address(IpAddr),
    /// The hash of a token's subject.
    Subject(u64),
    Peer(PeerId),
    /// The node's own tasks.
    Internal,
}

impl From<IpAddr> for ClientId {
    /// An IPv6 client is a /64 network, because one host can use all of its addresses.
    fn from(address: IpAddr) -> Self {
        Self::Address(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

/// One HTTP connection, or one query of a peer.
#[derive(Clone)]
pub(crate) struct Requester {
    pub id: u64,
    pub client: ClientId,
    /// Identifies the route of its current request.
    pub route_id: u64,
    /// Whether its recent polls took much CPU time.
    pub is_expensive: bool,
    /// Cancelled when one of its leases is evicted. Its owner must then drop all of them.
    pub eviction: CancellationToken,
}

impl Requester {
    pub fn new(client: ClientId) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let id = NEXT_ID.fetch_add(1, Ordering::Relaxed);
        Self { id, client, route_id: 0, is_expensive: false, eviction: CancellationToken::new() }
    }

    pub fn get_current() -> Self {
        let current = CURRENT.try_with(|current| current.borrow().clone());
        current.unwrap_or_else(|_| Self::new(ClientId::Internal))
    }

    /// Does nothing outside [`Self::run_future`].
    pub fn update_current(update: impl FnOnce(&mut Self)) {
        let _ = CURRENT.try_with(|current| update(&mut current.borrow_mut()));
    }

    /// Makes `self` the current requester while `future` runs.
    pub fn run_future<F: Future>(self, future: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(RefCell::new(self), future)
    }
}
