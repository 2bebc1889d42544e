//! The limits of a node's API, and their fair sharing between clients.

mod batcher;
mod connections;
mod cpu;
mod lease;
mod peer_pool;
mod queue;
mod rate;
mod read_memory;
mod requester;

use std::time::Duration;

use basalt_api::{Disposition, ErrorCode, Problem};
use basalt_types::ShardId;
use tokio::sync::OwnedSemaphorePermit;

pub(crate) use batcher::{Batch, Batcher, Member};
pub(crate) use connections::{ConnectionLease, ConnectionPool};
pub(crate) use cpu::PollThrottle;
pub(crate) use lease::{Lease, LeasePool, compute_class_id, get_size_class};
use peer_pool::PeerPool;
pub(crate) use queue::Limit;
pub(crate) use rate::RateLimit;
pub(crate) use read_memory::{ReadMemory, run_in_memory_scope};
pub(crate) use requester::{ClientId, Requester};

use crate::metrics::Metrics;

/// Maximum time that a request waits for a permit.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(2);
const DOWNLOAD_QUEUE_TIMEOUT: Duration = Duration::from_secs(8);
/// The memory of request bodies, response bodies and reads together, and the part that reads can have.
/// The rest fits the largest request, and the largest proof.
const MEMORY_BYTES: usize = 192 << 20;
const MAX_READ_BYTES: usize = 128 << 20;
/// The least memory of a connection. A validator counts it in that budget, because it has little memory.
pub(crate) const CONNECTION_BYTES: usize = 19 << 10;

pub(crate) struct Limits {
    /// These three share [`MEMORY_BYTES`]. Requests have priority, so that no flood of reads evicts submissions.
    pub request_bytes: LeasePool,
    pub response_bytes: LeasePool,
    pub read_memory: ReadMemory,
    /// Each stream of a shard holds at most one page of events.
    pub shard_streams: LeasePool,
    pub expensive_polls: PollThrottle,
    /// Requests whose response can have megabytes, and whose size no block shows: snapshot parts and
    /// checkpoints.
    pub downloads: Limit,
    /// Encodings of chunks, and expansions of chunks or records into events.
    pub chunk_encodings: Limit,
    /// Chunks that are fetched from peers to verify their claims.
    remote_chunks: Limit,
    /// The share of `remote_chunks` for each shard, so that one slow replica cannot hold them all.
    shard_remote_chunks: Vec<Limit>,
    /// Requests that collect a page: statements and block ranges. A request first
    /// waits for its body and its heights, because the client chooses how long those take.
    pub listings: Limit,
    /// Reads of a page for an account stream.
    pub stream_pages: Limit,
    /// Reads of a page for shard streams.
    pub shard_pages: Limit,
    /// The allocator keeps the peak of each thread that has run such a job, up to about 20 MB.
    pub disk_reads: Limit,
    pub state_replays: Limit,
    /// Searches that ask many validators at once.
    pub block_searches: Limit,
    /// Checks of a change of the validator set.
    pub change_checks: Limit,
    pub incoming_queries: PeerPool,
    /// Queries that this validator passes from one observer to another.
    pub relayed_queries: PeerPool,
    pub outgoing_queries: Limit,
}

impl Limits {
    /// Must be called within the runtime that serves the API.
    pub fn new(metrics: &Metrics, shard_count: u16) -> Self {
        let get_counter = |name| metrics.get_eviction_counter(name);
        let memory = LeasePool::new(MEMORY_BYTES, MAX_READ_BYTES, get_counter("response_bytes"));
        let thread_count = tokio::runtime::Handle::current().metrics().num_workers();
        Self {
            request_bytes: memory.with_priority(get_counter("request_bytes")),
            response_bytes: memory.clone(),
            read_memory: ReadMemory::new(memory),
            shard_streams: LeasePool::new(512, 0, get_counter("streams")),
            expensive_polls: PollThrottle::new(thread_count),
            downloads: Limit::new("concurrent downloads", 8, DOWNLOAD_QUEUE_TIMEOUT),
            chunk_encodings: Limit::new("concurrent chunk encodings", 2, DOWNLOAD_QUEUE_TIMEOUT),
            remote_chunks: Limit::new("chunks from peers", 32, DOWNLOAD_QUEUE_TIMEOUT),
            shard_remote_chunks: (0..shard_count)
                .map(|_| Limit::new("chunks of one shard from peers", 8, DOWNLOAD_QUEUE_TIMEOUT))
                .collect(),
            listings: Limit::new("concurrent listings", 512, DOWNLOAD_QUEUE_TIMEOUT),
            stream_pages: Limit::new("concurrent reads for streams", 256, DOWNLOAD_QUEUE_TIMEOUT),
            shard_pages: Limit::new(
                "concurrent reads for shard streams",
                16,
                DOWNLOAD_QUEUE_TIMEOUT,
            ),
            disk_reads: Limit::new("concurrent disk reads", 4, QUEUE_TIMEOUT),
            state_replays: Limit::new("concurrent replay of a past state", 1, QUEUE_TIMEOUT),
            block_searches: Limit::new("concurrent search for a block", 1, QUEUE_TIMEOUT),
            change_checks: Limit::new("concurrent check of a change", 1, QUEUE_TIMEOUT),
            incoming_queries: PeerPool::new("queries from peers", 2048),
            relayed_queries: PeerPool::new("relayed queries", 512),
            outgoing_queries: Limit::new("queries to peers", 1024, QUEUE_TIMEOUT),
        }
    }

    /// Takes the permits to fetch one chunk of `shard` from a peer.
    pub async fn acquire_remote_chunk(
        &self,
        shard: ShardId,
    ) -> Result<[OwnedSemaphorePermit; 2], Problem> {
        let shard_permit = self.shard_remote_chunks[shard.as_index()].acquire().await?;
        Ok([shard_permit, self.remote_chunks.acquire().await?])
    }
}

/// Waits until the current requester is evicted, and returns the error to send to it.
pub(crate) async fn wait_for_eviction() -> Problem {
    Requester::get_current().eviction.cancelled().await;
    let detail = "the node is at its limit of connections, streams or memory, and this client has \
        the largest share";
    // An interrupted submission may already have reached a replica.
    Problem { disposition: Disposition::Unknown, ..Problem::new(ErrorCode::Overloaded, detail) }
}

/// Checks the length of the list `field` of a request.
pub(crate) fn check_item_count(
    field: &str,
    item_count: usize,
    max_count: usize,
) -> Result<(), Problem> {
    if item_count <= max_count {
        return Ok(());
    }
    let detail = format!("{field} has {item_count} items, the limit is {max_count}");
    Err(Problem::new(ErrorCode::RequestTooLarge, detail))
}

/// Logs `error`, which may name local paths, and returns a problem without its text.
pub(crate) fn report_internal_error(error: impl std::fmt::Display) -> Problem {
    tracing::error!(%error, "an API request failed");
    Problem::new(ErrorCode::Internal, "the node's log has the cause")
}

#[cfg(test)]
mod tests {
    use basalt_types::PeerId;
    use futures::FutureExt;

    use super::*;

    const STEP_BYTES: usize = 1 << 20;

    #[tokio::test]
    async fn connections_leave_reads_and_bodies_a_minimum() {
        let pool = Limits::new(&Metrics::default(), 1).response_bytes;
        let connections =
            Vec::from_iter((0..16_384).map(|_| pool.withhold_units(CONNECTION_BYTES)));
        assert_eq!(pool.get_max_pinned_count(), MAX_READ_BYTES / 4);
        let (requester, mut leases) = (Requester::new(ClientId::Internal), Vec::new());
        while !requester.eviction.is_cancelled() {
            leases.push(requester.clone().run_future(pool.acquire((), STEP_BYTES)).await);
        }
        assert_eq!((leases.len() - 1) * STEP_BYTES, MEMORY_BYTES - MAX_READ_BYTES / 4 * 3);
        drop(connections);
        assert_eq!(pool.get_max_pinned_count(), MAX_READ_BYTES);
    }

    #[tokio::test]
    async fn many_clients_with_small_bodies_evict_no_large_body_of_the_other_direction() {
        let limits = Limits::new(&Metrics::default(), 1);
        let (requests, responses) = (&limits.request_bytes, &limits.response_bytes);
        // The largest request beside the largest reads, and the largest proof.
        for (pool, byte_count, flooded_pool, pinned_bytes) in
            [(requests, 40 << 20, responses, MAX_READ_BYTES), (responses, 64 << 20, requests, 0)]
        {
            let (owner, mut leases) = (Requester::new(ClientId::Internal), Vec::new());
            let _pinned = pool.pin_units(pinned_bytes).await;
            let _lease = owner.clone().run_future(pool.acquire((), byte_count)).await;
            for peer in 0..500 {
                let requester = Requester::new(ClientId::Peer(PeerId(peer)));
                let lease = requester.clone().run_future(flooded_pool.acquire((), STEP_BYTES));
                let mut lease = Box::pin(lease.fuse());
                let ready_lease = (&mut lease).now_or_never();
                assert!(!owner.eviction.is_cancelled(), "byte_count={byte_count}, peer={peer}");
                leases.retain(|(other, _): &(Requester, _)| !other.eviction.is_cancelled());
                leases.push(match ready_lease {
                    Some(lease) => (requester, lease),
                    None => (requester, lease.await),
                });
            }
            assert_eq!(leases.len() * STEP_BYTES, MEMORY_BYTES - pinned_bytes - byte_count);
        }
    }

    #[tokio::test]
    async fn requests_responses_and_reads_share_one_budget() {
        let limits = Limits::new(&Metrics::default(), 1);
        let create_requester = |peer| Requester::new(ClientId::Peer(PeerId(peer)));
        let acquire_lease = |pool: &LeasePool| {
            let requester = create_requester(0);
            let lease = requester.clone().run_future(pool.acquire((), STEP_BYTES));
            Some((requester.eviction, lease.now_or_never()?))
        };
        let check_budget = async {
            let pools = [&limits.request_bytes, &limits.response_bytes].into_iter().cycle();
            let mut leases = Vec::from_iter(pools.map_while(acquire_lease));
            assert_eq!(leases.len() * STEP_BYTES, MEMORY_BYTES);
            let read = limits.read_memory.reserve_bytes(10 * STEP_BYTES);
            let mut read = Box::pin(create_requester(1).run_future(read));
            assert!((&mut read).now_or_never().is_none(), "evicted leases count until dropped");
            leases.retain(|(eviction, _)| !eviction.is_cancelled());
            assert_eq!(read.now_or_never(), Some(Ok(())));
            assert_eq!((leases.len() + 10) * STEP_BYTES, MEMORY_BYTES);
            assert!(acquire_lease(&limits.response_bytes).is_none(), "the read keeps its bytes");
        };
        tokio::task::coop::unconstrained(run_in_memory_scope(check_budget)).await;
    }
}
