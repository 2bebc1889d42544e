//! Answers from the local data of one stored shard. Each [`Query`] runs on the node that received
//! the HTTP request, or on a peer.

mod account;
mod account_flags;
mod account_leaves;
mod archive;
mod batches;
mod checkpoints;
mod coverage;
mod dispatch;
mod events;
mod missing_history;
mod outcomes;
mod past_payments;
mod payment_set;
mod records;
mod relay;
mod snapshot_account;
mod statement;
mod submit;
mod table;

use std::sync::{Arc, OnceLock};
use std::{collections::VecDeque, io, num::NonZeroUsize, time::Duration};

use basalt_api::{ErrorCode, Problem};
use basalt_history::{RecordTables, ShardIndex, compute_transaction_hashes};
use basalt_ledger::{ChunkRecords, RecordError};
use basalt_runtime::ShardState;
use basalt_store::{DiskFileSystem, ShardStore, Store};
use basalt_trie::Trie;
use basalt_types::{ChainSpec, Chunk, CreditDetails, Hash, Height, ShardId};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

pub(crate) use account::{AccountQuery, PastStateCache};
pub(crate) use account_flags::AccountFlagsQuery;
pub(crate) use account_leaves::{AccountLeavesQuery, MAX_ACCOUNT_BYTES};
pub(crate) use archive::{
    BlockQuery, BlockReply, ChunkQuery, CreditDetailsPageQuery, CreditDetailsQuery, MAX_PAGE_BYTES,
    SnapshotListQuery, SnapshotPageQuery, SnapshotPartQuery, SnapshotRangeQuery,
    find_missing_blocks, has_unreadable_blocks, read_block,
};
pub(crate) use batches::BatchesQuery;
pub(crate) use checkpoints::{
    CheckpointLeavesQuery, CheckpointSummariesQuery, read_checkpoint_leaves,
};
pub(crate) use dispatch::{address_request, encode_ping, encode_query};
pub(crate) use events::{ChunkEvent, EventsQuery, MAX_PAGE_EVENTS, get_resume_height};
pub(crate) use outcomes::{OutcomesQuery, OutcomesReply, PaymentOutcomesQuery, ProvedChunk};
pub(crate) use past_payments::{AnyPastPaymentSetQuery, PastPaymentSetQuery};
pub(crate) use payment_set::PaymentSetQuery;
pub(crate) use records::{RecordsQuery, Traversal, count_items, iter_credits};
pub(crate) use relay::{ObserverEntry, ObserverListQuery};
pub(crate) use snapshot_account::{SnapshotAccountQuery, SnapshotAccountReply};
pub(crate) use statement::StatementQuery;
pub(crate) use submit::{Admission, MAX_ADMISSION_LAG_BLOCKS, SubmitQuery};
use table::Assignment;
pub(crate) use table::ReplicaTable;

use crate::concurrency::report_internal_error;
use crate::decoded_size::DecodedSize;
use crate::{Backend, Gateway, batch_cache::BatchCache, sized_cache::SizedCache};

/// Time that a replica waits for a chunk that is finalized and not yet applied.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(1000);
const STATE_POLL_INTERVAL: Duration = Duration::from_millis(10);
const DEFAULT_QUERY_TIMEOUT: Duration = Duration::from_millis(2000);
/// Timeout of a query that reads many chunks or transfers megabytes.
const BULK_QUERY_TIMEOUT: Duration = Duration::from_secs(8);
const MAX_QUEUED_CHUNKS: usize = 32;
const CACHED_CHUNK_COUNT: NonZeroUsize = NonZeroUsize::new(6).unwrap();
const MAX_CACHED_CHUNK_BYTES: usize = 16 << 20;
/// The reservation for a page of records, events or a snapshot, until its size is known.
const EXPECTED_PAGE_BYTES: usize = 512 << 10;
/// The hash, the nodes of the tries and the items of records that a transaction or a credit adds.
const DERIVED_ITEM_BYTES: usize = 192;

/// Identifies the type of a query on the wire.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum QueryKind {
    Submit,
    Outcomes,
    Account,
    Statement,
    Events,
    Block,
    Chunk,
    SnapshotList,
    SnapshotPart,
    CreditDetails,
    PaymentOutcomes,
    PaymentSet,
    PastPaymentSet,
    Ping,
    /// Precedes a query to a former replica or a learner.
    Stored,
    /// Precedes an observer's id and a query to it.
    Relayed,
    ObserverList,
    CreditDetailsPage,
    SnapshotPage,
    SnapshotRange,
    CheckpointSummaries,
    MissingHistory,
    AnyPastPaymentSet,
    /// This and the following kinds are sent only from protocol version 5 on.
    Batches,
    Records,
    CheckpointLeaves,
    SnapshotAccount,
    AccountFlags,
    /// Sent only from protocol version 6 on.
    AccountLeaves,
}

/// The nodes that a query goes to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Audience {
    /// The shard's replicas.
    Replicas,
    /// The shard's replicas, the congested ones last.
    Mempools,
    /// The shard's replicas, then every other node that could have its history.
    Archives,
}

/// A request to a replica. A peer may have sent it, so its fields are untrusted.
pub(crate) trait Query: Clone + Send + Sync + BorshSerialize + BorshDeserialize {
    const KIND: QueryKind;
    type Reply: Send + BorshSerialize + BorshDeserialize;

    /// Returns the time after which the next replica is asked.
    fn get_timeout(&self) -> Duration {
        DEFAULT_QUERY_TIMEOUT
    }

    /// Returns the number of items of a query that a transfer's latency includes. The first other node
    /// that is asked then gets a short timeout.
    fn count_urgent_items(&self) -> Option<usize> {
        None
    }

    /// Returns the memory to reserve before the query, if its reply can be large.
    fn get_expected_bytes(&self) -> Option<usize> {
        None
    }

    /// Returns the memory of such a reply, and of what its reader derives from it without a reservation.
    fn count_reply_bytes(_reply: &Self::Reply) -> usize {
        0
    }

    /// Returns the height whose history the answer starts with, if it is known.
    fn find_first_height(&self) -> Option<Height> {
        None
    }

    fn get_audience(&self) -> Audience {
        Audience::Archives
    }

    fn answer(
        self,
        gateway: &Gateway,
        replica: &Arc<Replica>,
    ) -> impl Future<Output = Result<Self::Reply, Problem>> + Send;
}

/// A finalized chunk with the values that queries derive from it.
pub(crate) struct CachedChunk {
    pub chunk: Arc<Chunk>,
    transaction_hashes: OnceLock<Arc<[Hash]>>,
    outcomes_trie: OnceLock<Trie>,
    records: OnceLock<Result<ChunkRecords, RecordError>>,
    pub credit_details: OnceLock<CreditDetails>,
    /// The verified start of `credit_details` during its download. It outlasts a cancelled request.
    pub downloaded_details: tokio::sync::Mutex<CreditDetails>,
}

impl CachedChunk {
    pub fn new(chunk: Arc<Chunk>, transaction_hashes: OnceLock<Arc<[Hash]>>) -> Arc<Self> {
        Arc::new(Self {
            chunk,
            transaction_hashes,
            outcomes_trie: OnceLock::new(),
            records: OnceLock::new(),
            credit_details: OnceLock::new(),
            downloaded_details: Default::default(),
        })
    }

    /// Returns the memory of the chunk and its loaded details, once its other values are derived.
    pub fn count_bytes(&self) -> usize {
        let body = &self.chunk.body;
        let credit_count: usize = body.incoming.iter().map(|batch| batch.credits.len()).sum();
        self.chunk.count_heap_bytes()
            + self.credit_details.get().map_or(0, CreditDetails::count_heap_bytes)
            + (body.transactions.len() + body.records.len() + credit_count) * DERIVED_ITEM_BYTES
    }

    pub fn get_transaction_hashes(&self, chain_id: &Hash) -> &[Hash] {
        self.transaction_hashes.get_or_init(|| compute_transaction_hashes(&self.chunk, chain_id))
    }

    fn get_outcomes_trie(&self, chain_id: &Hash) -> &Trie {
        self.outcomes_trie.get_or_init(|| {
            let outcomes =
                self.chunk.body.outcomes.iter().zip(self.get_transaction_hashes(chain_id));
            Trie::from_leaves(
                outcomes.map(|(outcome, hash)| outcome.compute_leaf_hash(hash)).collect(),
            )
        })
    }
}

type QueuedChunk = (Arc<Chunk>, Arc<[Hash]>);

/// The local data of one stored shard.
pub(crate) struct Replica {
    pub shard: ShardId,
    pub index: Arc<ShardIndex>,
    pub record_tables: RecordTables,
    /// The chunks that wait for the index, oldest first, with the hashes of their transactions.
    queued_chunks: Mutex<VecDeque<QueuedChunk>>,
    /// Held while a chunk moves from the queue to the index, which needs them in order.
    append_lock: Mutex<()>,
    /// Height of the latest chunk that the index has passed.
    indexed_height: watch::Sender<Height>,
    /// The node no longer backfills the credit details below this height.
    pub retention_start: Mutex<Height>,
    assignment: Arc<Assignment>,
    spec: Arc<ChainSpec>,
    backend: Arc<dyn Backend>,
    store: Arc<Store>,
    batches: Arc<BatchCache>,
    chunk_cache: Mutex<SizedCache<Height, Arc<CachedChunk>>>,
}

impl Replica {
    fn open(table: &ReplicaTable, shard: ShardId) -> io::Result<Self> {
        let last_height =
            table.store.get_shard(shard).and_then(|store| store.chunks().get_last_key());
        let last_height = last_height.unwrap_or_default();
        let file_system = Arc::new(DiskFileSystem::new(&table.index_directory));
        let index = ShardIndex::open(
            table.spec.clone(),
            shard,
            file_system.clone(),
            last_height,
            table.index_window_heights,
        )?;
        Ok(Self {
            shard,
            index: Arc::new(index),
            record_tables: RecordTables::open(table.spec.clone(), shard, file_system, last_height)?,
            queued_chunks: Mutex::default(),
            append_lock: Mutex::default(),
            indexed_height: watch::Sender::new(last_height),
            retention_start: Mutex::default(),
            assignment: table.assignment.clone(),
            spec: table.spec.clone(),
            backend: table.backend.clone(),
            store: table.store.clone(),
            batches: table.batches.clone(),
            chunk_cache: Mutex::new(SizedCache::new(CACHED_CHUNK_COUNT, MAX_CACHED_CHUNK_BYTES)),
        })
    }

    /// Queues a finalized chunk for the index. A full queue drops its oldest chunk, because the
    /// index rebuilds from the store only what precedes its latest chunk.
    pub fn enqueue_chunk(&self, chunk: Arc<Chunk>, transaction_hashes: Arc<[Hash]>) {
        let mut queue = self.queued_chunks.lock();
        if queue.len() == MAX_QUEUED_CHUNKS {
            tracing::debug!("the index queue is full, so a chunk will be indexed from the store");
            queue.pop_front();
        }
        queue.push_back((chunk, transaction_hashes));
    }

    /// Indexes the oldest queued chunk, and returns whether there was one.
    fn append_queued_chunk(&self) -> bool {
        let _guard = self.append_lock.lock();
        let Some((chunk, transaction_hashes)) = self.queued_chunks.lock().pop_front() else {
            return false;
        };
        self.cache_chunk(CachedChunk::new(chunk.clone(), transaction_hashes.clone().into()));
        self.index.append_chunk(&chunk, &transaction_hashes);
        self.indexed_height.send_modify(|height| *height = chunk.header.height.max(*height));
        self.index.seal_full_segment();
        true
    }

    /// Returns false on a former replica or a learner, which answers only from what it has stored.
    fn is_current(&self) -> bool {
        self.assignment.is_replica(self.shard)
    }

    /// Returns once the index has passed the chunk at `chunk_height`, if this is a current replica.
    pub async fn wait_for_index(&self, chunk_height: Height) -> Result<(), Problem> {
        if !self.is_current() {
            return Ok(());
        }
        let mut receiver = self.indexed_height.subscribe();
        let result = timeout(CATCH_UP_TIMEOUT, receiver.wait_for(|&height| height >= chunk_height));
        result.await.map(drop).map_err(|_| self.build_behind_problem(chunk_height))
    }

    /// Returns the finalized height of the local state.
    pub fn get_state_height(&self) -> Option<Height> {
        let mut state_height = None;
        self.backend.read_shard_state(self.shard, &mut |height, _| state_height = Some(height));
        state_height
    }

    /// Calls `reader` once the state includes the chunk at `chunk_height`.
    async fn read_state<T>(
        &self,
        chunk_height: Height,
        reader: impl Fn(&ShardState) -> T,
    ) -> Result<T, Problem> {
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        let mut indexed_height = self.indexed_height.subscribe();
        loop {
            let mut value = None;
            self.backend.read_shard_state(self.shard, &mut |_, state| {
                value = (state.summary().last_chunk.height >= chunk_height).then(|| reader(state));
            });
            match value {
                Some(value) => return Ok(value),
                None if Instant::now() >= deadline => {
                    return Err(self.build_behind_problem(chunk_height));
                }
                // The state also advances through snapshot sync, which reports no chunk.
                None => _ = timeout(STATE_POLL_INTERVAL, indexed_height.changed()).await,
            }
        }
    }

    pub fn get_store(&self) -> &ShardStore {
        self.store.get_shard(self.shard).expect("a replica exists only for a stored shard")
    }

    /// Returns the finalized chunk at `height`. May read a file.
    fn load_chunk(&self, height: Height) -> Result<Arc<CachedChunk>, Problem> {
        if let Some(cached) = self.chunk_cache.lock().find_value(&height) {
            return Ok(cached);
        }
        let revision = self.index.get_revision();
        let chunk = self.get_store().chunks().get(&height).map_err(report_internal_error)?;
        let chunk = chunk.ok_or_else(|| self.build_history_problem(height, revision))?;
        let cached = CachedChunk::new(Arc::new(chunk), OnceLock::new());
        self.cache_chunk(cached.clone());
        Ok(cached)
    }

    fn cache_chunk(&self, cached: Arc<CachedChunk>) {
        let (height, byte_count) = (cached.chunk.header.height, cached.count_bytes());
        let _evicted = self.chunk_cache.lock().insert_value(height, cached, byte_count);
    }

    fn build_behind_problem(&self, height: Height) -> Problem {
        let detail = format!("the replica of shard {} has not reached height {height}", self.shard);
        Problem::new(ErrorCode::NodeBehind, detail)
    }
}
