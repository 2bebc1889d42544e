//! Real gateways, stores and HTTP servers around a ledger that the test advances block by block.

#[path = "clock.rs"]
pub mod clock;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use basalt_api::testing::{finalize_chunks, restart_spec};
use basalt_gateway::{Backend, Gateway, GatewaySetup, INDEX_WINDOW_HEIGHTS, NodeHealth};
use basalt_mempool::{AdmissionError, check_transactions};
use basalt_runtime::testing::{TestConfig, TestLedger};
use basalt_runtime::{BuiltChunk, LedgerState, ShardState, VerifiedBatch, VerifiedTransaction};
use basalt_store::{MemoryFileSystem, Store, StoreOptions};
use basalt_types::{
    ChainSpec, Chunk, CreditDetails, FinalizedBlock, Genesis, Height, PeerId, ProtocolVersion,
    ShardId, SignedTransaction, ValidatorId,
};
use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture},
};
use parking_lot::{Mutex, RwLock};
use tempfile::TempDir;

/// Rewrites or drops the replies of one peer.
pub type ReplyFault = Arc<dyn Fn(Vec<u8>) -> Option<Vec<u8>> + Send + Sync>;

#[derive(Default)]
pub struct Network {
    gateways: BTreeMap<usize, Weak<Gateway>>,
    pub mempool: Vec<Arc<VerifiedTransaction>>,
    /// Replaces the admission checks of every replica.
    pub admission_result: Option<Result<(), AdmissionError>>,
    /// Replaces the admission checks of single nodes, which then queue nothing.
    pub false_admissions: BTreeMap<usize, Result<(), AdmissionError>>,
    /// The observers that validators can query.
    pub allowed_observers: Vec<usize>,
    /// The number of times that each node has reconnected.
    pub reconnection_counts: BTreeMap<usize, u64>,
    /// The last protocol version of each node that runs an earlier release, or `None` if it has never connected.
    pub last_versions: BTreeMap<usize, Option<basalt_types::ProtocolVersion>>,
    pub barrier_height: Option<Height>,
    pub is_stalled: bool,
    pub barrier_count: usize,
    pub disconnected_nodes: BTreeSet<usize>,
    pub nodes_with_replaced_blocks: BTreeSet<usize>,
    pub reply_faults: BTreeMap<usize, ReplyFault>,
    /// These keep their connections, and answer nothing.
    pub suspended_nodes: BTreeSet<usize>,
    /// The time that single nodes take for each reply but that to a ping.
    pub reply_delays: BTreeMap<usize, std::time::Duration>,
    /// The time that single nodes take for the reply to a ping.
    pub ping_delays: BTreeMap<usize, std::time::Duration>,
    /// Peers answer no query while this is locked for writing.
    pub reply_lock: Arc<tokio::sync::RwLock<()>>,
    pub queried_nodes: Vec<usize>,
    /// Records the encoded queries, unless it is `None`.
    pub query_log: Option<Vec<Bytes>>,
}

pub struct TestBackend {
    node: usize,
    spec: Arc<ChainSpec>,
    network: Arc<Mutex<Network>>,
    state: RwLock<(Height, BTreeMap<ShardId, ShardState>)>,
}

impl TestBackend {
    /// Stops following all shards, as a former replica does.
    pub fn close_shards(&self) {
        self.state.write().1.clear();
    }
}

impl Backend for TestBackend {
    fn submit_transactions(
        &self,
        shard: ShardId,
        transactions: Vec<SignedTransaction>,
    ) -> BoxFuture<'_, Option<Vec<Result<(), AdmissionError>>>> {
        let false_admission = self.network.lock().false_admissions.get(&self.node).cloned();
        if let Some(result) = false_admission.or(self.network.lock().admission_result.clone()) {
            return std::future::ready(Some(vec![result; transactions.len()])).boxed();
        }
        let (height, states) = &*self.state.read();
        let results = check_transactions(&self.spec, &states[&shard], *height, transactions)
            .verify_signatures();
        let results = results
            .into_iter()
            .map(|result| result.map(|verified| self.network.lock().mempool.push(verified)));
        std::future::ready(Some(results.collect())).boxed()
    }

    fn submit_change(&self, _: basalt_types::SignedChange) {}

    fn list_address_records(&self) -> Vec<basalt_types::AddressRecord> {
        Vec::new()
    }

    fn wait_for_read_barrier(&self) -> BoxFuture<'_, Option<Height>> {
        let mut network = self.network.lock();
        network.barrier_count += 1;
        std::future::ready(network.barrier_height).boxed()
    }

    fn query_peer(&self, peer: PeerId, request: Bytes) -> BoxFuture<'_, Option<Bytes>> {
        let mut network = self.network.lock();
        // Any late reply causes pings, so their number depends on the machine's load.
        let is_ping = request.len() == 2;
        network.queried_nodes.extend((!is_ping).then_some(peer.as_index()));
        if let Some(query_log) = network.query_log.as_mut().filter(|_| !is_ping) {
            query_log.push(request.clone());
        }
        if network.suspended_nodes.contains(&peer.as_index()) {
            return std::future::pending().boxed();
        }
        let (gateway, fault) = (
            network.gateways[&peer.as_index()].upgrade(),
            network.reply_faults.get(&peer.as_index()).cloned(),
        );
        let gateway = gateway.filter(|_| !network.disconnected_nodes.contains(&peer.as_index()));
        let (reply_lock, sender) = (network.reply_lock.clone(), PeerId(self.node as u16));
        let delays = if is_ping { &network.ping_delays } else { &network.reply_delays };
        let delay = delays.get(&peer.as_index()).copied();
        Box::pin(async move {
            drop(reply_lock.read().await);
            OptionFuture::from(delay.map(tokio::time::sleep)).await;
            let reply = gateway?.answer_peer_query(sender, request).await;
            fault.map_or(Some(reply.clone()), |fault| fault(reply.to_vec()).map(Bytes::from))
        })
    }

    fn find_last_version(&self, peer: PeerId) -> Option<basalt_types::ProtocolVersion> {
        let version = self.network.lock().last_versions.get(&peer.as_index()).copied();
        version.unwrap_or(Some(basalt_types::ProtocolVersion::LATEST))
    }

    fn get_connection_id(&self, peer: PeerId) -> Option<u64> {
        let (network, node) = (self.network.lock(), peer.as_index());
        let validator_count = self.spec.genesis_validators().validator_count();
        // Observers have no connections to each other.
        let is_connected =
            !network.disconnected_nodes.contains(&node) && self.node.min(node) < validator_count;
        is_connected.then(|| network.reconnection_counts.get(&node).copied().unwrap_or_default())
    }

    fn list_allowed_observers(&self) -> Vec<PeerId> {
        self.network.lock().allowed_observers.iter().map(|&node| PeerId(node as u16)).collect()
    }

    fn read_shard_state(&self, shard: ShardId, reader: &mut dyn FnMut(Height, &ShardState)) {
        let (height, states) = &*self.state.read();
        states.get(&shard).inspect(|state| reader(*height, state));
    }

    fn get_health(&self) -> NodeHealth {
        let is_ready = self.state.read().0 > Height(0);
        let network = self.network.lock();
        NodeHealth { is_ready, is_stalled: network.is_stalled, ..NodeHealth::default() }
    }

    fn may_have_replaced_blocks(&self) -> bool {
        self.network.lock().nodes_with_replaced_blocks.contains(&self.node)
    }

    fn encode_metrics(&self) -> String {
        "# EOF\n".into()
    }
}

pub struct TestNode {
    pub url: String,
    pub store: Arc<Store>,
    pub gateway: Arc<Gateway>,
    /// A paused node applies no new blocks.
    pub is_paused: bool,
    pub stores_credit_details: bool,
    pub receives_batches: bool,
    /// Whether the gateway learns of each applied chunk, which it then indexes at once.
    pub reports_chunks: bool,
    pub backend: Arc<TestBackend>,
    pub index_directory: TempDir,
}

pub struct FinalizedHeight {
    pub block: FinalizedBlock,
    pub chunks: Vec<(Arc<Chunk>, CreditDetails)>,
    pub ledger: Arc<LedgerState>,
    /// The batches in the inboxes of `ledger`.
    pub batches: Vec<Arc<VerifiedBatch>>,
}

/// Node `v` is validator `v`, which stores shard `v % shard_count`. Observers follow. The first
/// replica of each shard is in the observers' region, so they ask it first.
pub struct Cluster {
    pub ledger: TestLedger,
    pub network: Arc<Mutex<Network>>,
    pub nodes: Vec<TestNode>,
    pub history: Vec<FinalizedHeight>,
    pub client: reqwest::Client,
    /// Returns the `index_window_heights` of a node.
    get_window_heights: fn(usize) -> u64,
}

impl Cluster {
    pub fn start(config: &TestConfig) -> Self {
        Self::start_with_genesis(config, |_| {})
    }

    pub fn start_with_genesis(config: &TestConfig, edit_genesis: impl Fn(&mut Genesis)) -> Self {
        Self::start_with_windows(config, edit_genesis, |_| INDEX_WINDOW_HEIGHTS.get())
    }

    pub fn start_with_windows(
        config: &TestConfig,
        edit_genesis: impl Fn(&mut Genesis),
        get_window_heights: fn(usize) -> u64,
    ) -> Self {
        let states: Vec<_> =
            (0..config.shard_count).map(|shard| config.build_state(ShardId(shard))).collect();
        let mut genesis = config.build_genesis(&states);
        genesis.validators[states.len()..]
            .iter_mut()
            .for_each(|validator| validator.region = "remote".into());
        genesis.version = ProtocolVersion::LATEST;
        edit_genesis(&mut genesis);
        Self::from_ledger(TestLedger::from_genesis(genesis, states), get_window_heights)
    }

    /// Starts the validators of `ledger`, which must be at height 0.
    pub fn from_ledger(ledger: TestLedger, get_window_heights: fn(usize) -> u64) -> Self {
        // The benchmarks, the fuzzer and the memory tests choose their own clocks.
        if env!("CARGO_CRATE_NAME") == "api" {
            clock::start_virtual_clock();
        }
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let mut cluster = Self {
            ledger,
            network: Arc::default(),
            nodes: Vec::new(),
            history: Vec::new(),
            client,
            get_window_heights,
        };
        for validator in cluster.spec().genesis_validators().iter_validators() {
            cluster.add_node(
                Some(validator),
                &cluster.spec().genesis_validators().get_validator(validator).shards.clone(),
            );
        }
        cluster
    }

    pub fn spec(&self) -> &Arc<ChainSpec> {
        self.ledger.spec()
    }

    /// Restarts the chain from its head with new nodes, which finalize the block without chunks.
    pub fn restart_chain(&mut self) {
        let (height, hash) = (self.ledger.ledger().height(), self.ledger.context.parent_hash);
        self.ledger.context.spec = restart_spec(self.spec(), height, hash, false).into();
        for node in std::mem::take(&mut self.nodes) {
            let validator =
                self.spec().genesis_validators().iter_validators().nth(self.nodes.len());
            let shards = Vec::from_iter(node.backend.state.read().1.keys().copied());
            self.add_node(validator, &shards);
        }
        self.include_chunks(&[]);
    }

    /// Starts a node with the current state and no history, as after a snapshot sync.
    pub fn add_node(&mut self, validator: Option<ValidatorId>, shards: &[ShardId]) -> usize {
        let (spec, index_directory) = (self.spec().clone(), TempDir::new().unwrap());
        let options = StoreOptions { max_segment_records: 2, ..StoreOptions::default() };
        let store = Arc::new(
            Store::open(Arc::new(MemoryFileSystem::new()), spec.chain_id(), shards, options)
                .unwrap(),
        );
        let states: BTreeMap<_, _> = shards
            .iter()
            .map(|&shard| (shard, self.ledger.states[shard.as_index()].clone()))
            .collect();
        for (&shard, state) in &states {
            store.get_shard(shard).unwrap().snapshots().write(&state.freeze()).unwrap();
        }
        let state = RwLock::new((self.ledger.ledger().height(), states));
        let backend = Arc::new(TestBackend {
            node: self.nodes.len(),
            spec: spec.clone(),
            network: self.network.clone(),
            state,
        });
        let setup = GatewaySetup {
            spec,
            backend: backend.clone(),
            store: store.clone(),
            index_directory: index_directory.path().into(),
            index_window_heights: (self.get_window_heights)(self.nodes.len()).try_into().unwrap(),
            validator,
            region: "local".into(),
        };
        let gateway = Gateway::start(setup).unwrap();
        if let Some(latest) = self.history.last() {
            latest.report_batches(&gateway, &store);
            gateway.report_block(latest.block.clone(), latest.ledger.clone());
        }
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(gateway.clone().serve(listener.try_into().unwrap(), Default::default()));
        self.network.lock().gateways.insert(self.nodes.len(), Arc::downgrade(&gateway));
        self.nodes.push(TestNode {
            url,
            store,
            gateway,
            is_paused: false,
            stores_credit_details: true,
            receives_batches: true,
            reports_chunks: true,
            backend,
            index_directory,
        });
        self.nodes.len() - 1
    }

    /// Gives a paused node the current state without the chunks between, as a snapshot sync does.
    pub fn skip_to_head(&mut self, node: usize) {
        self.nodes[node].is_paused = false;
        let (height, states) = &mut *self.nodes[node].backend.state.write();
        *height = self.ledger.ledger().height();
        for (shard, state) in states {
            *state = self.ledger.states[shard.as_index()].clone();
        }
    }

    /// Finalizes the block that activates `version`. It has no chunks.
    pub fn activate_version(&mut self, version: ProtocolVersion) {
        self.finalize_height(&[], Some(version));
    }

    /// Finalizes a block with `transactions` and the mempool, without chunks of `omitted_shards`.
    pub fn finalize_block(
        &mut self,
        transactions: &[Arc<VerifiedTransaction>],
        omitted_shards: &[ShardId],
    ) {
        let candidates = [transactions, &std::mem::take(&mut self.network.lock().mempool)].concat();
        let mut built_chunks = self.ledger.build_all_chunks(&candidates);
        built_chunks.retain(|built| !omitted_shards.contains(&built.chunk.header.shard));
        self.include_chunks(&built_chunks);
    }

    /// Finalizes a block with `built_chunks`, which may have been built at earlier heights.
    pub fn include_chunks(&mut self, built_chunks: &[BuiltChunk]) {
        self.finalize_height(built_chunks, None);
    }

    fn finalize_height(&mut self, built_chunks: &[BuiltChunk], version: Option<ProtocolVersion>) {
        let (parent_hash, mut pending_batches) =
            (self.ledger.context.parent_hash, self.ledger.batches.clone());
        let emitted = self.ledger.list_batches(built_chunks);
        pending_batches.extend(emitted.into_iter().map(|batch| (batch.batch().id, batch)));
        let chunks = self.ledger.include_chunks(built_chunks).into_iter().map(|chunk| {
            let batches = chunk
                .body
                .incoming
                .iter()
                .map(|batch| pending_batches[&batch.id].delivery().transfers.clone());
            let details = CreditDetails { batches: batches.collect() };
            (Arc::new(chunk), details)
        });
        let chunks: Vec<_> = chunks.collect();
        if let Some(version) = version {
            Arc::make_mut(&mut self.ledger.context.ledger).activate_version(version);
        }
        let (included, signer_count) = (
            chunks.iter().map(|(chunk, _)| &**chunk),
            self.spec().genesis_validators().validator_count(),
        );
        let block = finalize_chunks(&mut self.ledger, parent_hash, included, signer_count);
        self.network.lock().barrier_height = Some(block.block.header.height);
        let (ledger, batches) =
            (self.ledger.ledger().clone(), self.ledger.batches.values().cloned().collect());
        self.history.push(FinalizedHeight { block, chunks, ledger, batches });
        for node in self.nodes.iter().filter(|node| !node.is_paused) {
            let applied_count = node.backend.state.read().0.0 as usize;
            self.history[applied_count..].iter().for_each(|finalized| node.apply_height(finalized));
        }
    }
}

impl FinalizedHeight {
    /// Reports the batches of the shards in `store`.
    pub fn report_batches(&self, gateway: &Gateway, store: &Store) {
        let batches = self
            .batches
            .iter()
            .filter(|batch| store.get_shard(batch.batch().id.destination).is_some());
        batches.for_each(|batch| gateway.report_batch(batch.clone()));
    }
}

impl TestNode {
    fn apply_height(&self, finalized: &FinalizedHeight) {
        let (height, states) = &mut *self.backend.state.write();
        *height = finalized.block.block.header.height;
        self.store.blocks().put(*height, &finalized.block).unwrap();
        if self.receives_batches {
            finalized.report_batches(&self.gateway, &self.store);
        }
        self.gateway.report_block(finalized.block.clone(), finalized.ledger.clone());
        for (chunk, details) in &finalized.chunks {
            let Some(state) = states.get_mut(&chunk.header.shard) else { continue };
            let shard_store = self.store.get_shard(chunk.header.shard).unwrap();
            shard_store.chunks().put(*height, chunk).unwrap();
            if self.stores_credit_details {
                shard_store.credit_details().put(*height, details).unwrap();
            }
            let update = state.execute_certified(&self.backend.spec, chunk).unwrap();
            let transaction_hashes = update.transaction_hashes().into();
            state.commit(update);
            shard_store.stage_subtree_roots(chunk, state);
            if self.reports_chunks {
                self.gateway.report_chunk(chunk.clone(), transaction_hashes);
                self.gateway.flush_index();
            }
        }
    }
}
