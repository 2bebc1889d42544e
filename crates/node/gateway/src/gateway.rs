//! The gateway's shared state and its interface to the node.

use std::{collections::BTreeMap, io, path::PathBuf, sync::Arc};

use basalt_api::{ErrorCode, Problem, StoredHistory};
use basalt_chain::{ChainHead, CommitteeRules};
use basalt_runtime::{LedgerState, VerifiedBatch};
use basalt_store::Store;
use basalt_types::{
    Bitmap, ChainSpec, Chunk, FinalizedBlock, Hash, Height, Placement, ShardId, ValidatorId,
};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::Backend;
use crate::barrier::ReadBarrier;
use crate::chain_view::ChainView;
use crate::concurrency::{Batcher, Limits, RateLimit};
use crate::indexer::Indexer;
use crate::metrics::Metrics;
use crate::peer_ranking::PeerPenalties;
use crate::replica::{PastStateCache, ReplicaTable};
use crate::service::{BlockCache, StatusBatch, StreamBatch, SubmissionBatch};
use crate::sources::{Departures, ObserverListCache};
use crate::validator_probe::ValidatorProbe;
use crate::{silent_peers::SilentPeers, source_gaps::SourceGaps};

/// The arguments of [`Gateway::start`].
pub struct GatewaySetup {
    /// The chain.
    pub spec: Arc<ChainSpec>,
    /// The node's services.
    pub backend: Arc<dyn Backend>,
    /// The node's store. The gateway only reads it, and answers locally for its shards.
    pub store: Arc<Store>,
    /// Holds the history index, which the gateway rebuilds from `store` if it is lost.
    pub index_directory: PathBuf,
    /// The heights that one page of an account may span. A node uses [`crate::INDEX_WINDOW_HEIGHTS`].
    pub index_window_heights: std::num::NonZeroU64,
    /// The node's id, unless it is an observer.
    pub validator: Option<ValidatorId>,
    /// Replicas in this region are asked first.
    pub region: String,
}

/// The HTTP API of one node.
pub struct Gateway {
    pub(crate) spec: Arc<ChainSpec>,
    pub(crate) backend: Arc<dyn Backend>,
    pub(crate) store: Arc<Store>,
    pub(crate) validator: Option<ValidatorId>,
    pub(crate) region: String,
    pub(crate) chain: ChainView,
    /// The rules of the epochs that requests have read lately, by epoch.
    committee_rules: Mutex<BTreeMap<u32, Arc<CommitteeRules>>>,
    pub(crate) barriers: Batcher<ReadBarrier>,
    pub(crate) submission_batches: Batcher<SubmissionBatch>,
    pub(crate) status_batches: Batcher<StatusBatch>,
    pub(crate) stream_batches: Batcher<StreamBatch>,
    pub(crate) account_stream_token: Arc<()>,
    /// Limits the reads of senders that precede routed submissions.
    pub(crate) sender_checks: Mutex<RateLimit>,
    pub(crate) replicas: Arc<ReplicaTable>,
    pub(crate) block_cache: BlockCache,
    pub(crate) past_state: Arc<PastStateCache>,
    pub(crate) peer_penalties: PeerPenalties,
    pub(crate) silent_peers: SilentPeers,
    pub(crate) source_gaps: SourceGaps,
    pub(crate) is_isolated: watch::Sender<bool>,
    /// The validators that do not answer the protocol's probes.
    pub(crate) silent_validators: Mutex<Bitmap>,
    pub(crate) departures: Mutex<Arc<Departures>>,
    pub(crate) observer_lists: ObserverListCache,
    pub(crate) validator_probe: Mutex<ValidatorProbe>,
    /// The latest report for each shard and kind of record.
    pub(crate) history: Mutex<BTreeMap<(Option<ShardId>, String), StoredHistory>>,
    pub(crate) chain_head: Mutex<Option<Arc<ChainHead>>>,
    pub(crate) retirements: Mutex<Arc<basalt_chain::Retirements>>,
    pub(crate) limits: Limits,
    pub(crate) metrics: Metrics,
    pub(crate) shutdown: CancellationToken,
    indexer: Indexer,
}

impl Gateway {
    /// Opens the history index and starts its threads. Missing parts of the index are rebuilt in
    /// the background. Must be called within a tokio runtime.
    pub fn start(setup: GatewaySetup) -> io::Result<Arc<Self>> {
        let replicas = Arc::new(ReplicaTable::open(&setup)?);
        let GatewaySetup { spec, backend, store, validator, region, .. } = setup;
        let metrics = Metrics::default();
        Ok(Arc::new(Self {
            indexer: Indexer::start(&replicas, &backend)?,
            barriers: Batcher::default(),
            submission_batches: Batcher::default(),
            status_batches: Batcher::default(),
            stream_batches: Batcher::default(),
            account_stream_token: Arc::default(),
            sender_checks: Mutex::default(),
            chain: ChainView::default(),
            committee_rules: Mutex::default(),
            block_cache: BlockCache::new(spec.clone()),
            past_state: PastStateCache::start(),
            peer_penalties: PeerPenalties::default(),
            silent_peers: SilentPeers::default(),
            source_gaps: SourceGaps::default(),
            is_isolated: watch::Sender::default(),
            silent_validators: Mutex::default(),
            departures: Mutex::default(),
            observer_lists: ObserverListCache::default(),
            validator_probe: Mutex::default(),
            history: Mutex::default(),
            chain_head: Mutex::default(),
            retirements: Mutex::default(),
            limits: Limits::new(&metrics, spec.shard_count()),
            metrics,
            shutdown: CancellationToken::new(),
            spec,
            backend,
            store,
            validator,
            region,
            replicas,
        }))
    }

    /// Adds the API's metrics to `registry`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.metrics.register(registry);
    }

    /// Reports a finalized block with the ledger state after it. Does not block.
    pub fn report_block(&self, block: FinalizedBlock, ledger: Arc<LedgerState>) {
        self.replicas.batches.remove_applied(&ledger);
        self.chain.advance_head(block, ledger);
    }

    /// Reports whether the node is cut off, and which validators do not answer it. Does not block.
    pub fn report_reachability(&self, is_isolated: bool, silent_validators: Bitmap) {
        self.is_isolated
            .send_if_modified(|known| std::mem::replace(known, is_isolated) != is_isolated);
        *self.silent_validators.lock() = silent_validators;
    }

    /// Reports a batch in the inbox of a stored shard. Does not block.
    pub fn report_batch(&self, batch: Arc<VerifiedBatch>) {
        self.replicas.batches.insert_batch(batch);
    }

    /// Reports the placement of the height after the next reported block.
    pub fn report_placement(&self, placement: Arc<Placement>) {
        self.replicas.set_placement(placement);
    }

    /// Reports the chain state after the next reported block. Does not block.
    pub fn report_chain_head(&self, head: Arc<ChainHead>) {
        self.report_departures(Departures::from_head(&head, &self.retirements.lock()));
        *self.chain_head.lock() = Some(head);
    }

    /// Reports the part of the chain state that selects the nodes to ask for history.
    pub fn report_departures(&self, departures: Departures) {
        *self.departures.lock() = Arc::new(departures);
    }

    /// Reports what the network still needs from the retired validators. Does not block.
    pub fn report_retirements(&self, retirements: Arc<basalt_chain::Retirements>) {
        *self.retirements.lock() = retirements;
    }

    /// Returns the rules by which the committees of `height` were drawn.
    pub(crate) fn get_committee_rules(&self, height: Height) -> Arc<CommitteeRules> {
        const MAX_CACHED_EPOCHS: usize = 8;
        let validators = self.spec.get_validator_set(height);
        let mut cache = self.committee_rules.lock();
        if cache.len() > MAX_CACHED_EPOCHS {
            cache.pop_first();
        }
        let entry = cache.entry(validators.epoch());
        entry.or_insert_with(|| CommitteeRules::new(&self.spec, validators).into()).clone()
    }

    /// Reports a finalized chunk that is already in the store. Does not block.
    pub fn report_chunk(&self, chunk: Arc<Chunk>, transaction_hashes: Arc<[Hash]>) {
        if let Some(replica) = self.replicas.find_stored(chunk.header.shard) {
            replica.enqueue_chunk(chunk, transaction_hashes);
            self.indexer.request_append();
        }
    }

    /// Blocks until the history index has passed every reported chunk.
    pub fn flush_index(&self) {
        self.replicas.append_queued_chunks();
    }

    /// Reports what the store holds of one kind of record.
    pub fn report_history(&self, history: StoredHistory) {
        if history.kind == "credit_details"
            && let Some(replica) = history.shard.and_then(|shard| self.replicas.find_stored(shard))
        {
            *replica.retention_start.lock() = history.from_height;
        }
        self.history.lock().insert((history.shard, history.kind.clone()), history);
    }

    /// Reports that the node no longer follows `shard`.
    pub fn report_closed_shard(&self, shard: ShardId) {
        self.history.lock().retain(|(key, _), _| *key != Some(shard));
    }

    /// Fails with `code` if the node's blocks may be those of a replaced branch. Their commits are
    /// valid, so no client or peer could detect that.
    pub(crate) fn check_branch(&self, code: ErrorCode) -> Result<(), Problem> {
        if !self.backend.may_have_replaced_blocks() {
            return Ok(());
        }
        let detail = "the node has halted on a fork, or the validators have not yet confirmed its \
            blocks; use another node";
        Err(Problem::new(code, detail))
    }

    /// Ends event streams and makes [`Self::serve`] return.
    pub fn stop(&self) {
        self.shutdown.cancel();
    }
}
