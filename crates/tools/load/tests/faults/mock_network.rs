//! HTTP servers that share one [`MockLedger`], with faults that real nodes cannot be made to show.

use std::{collections::HashMap, path::Path as FilePath, sync::Arc, time::Duration};

use axum::{
    Extension, Json, Router,
    body::Bytes,
    extract::{Path, Query, Request, State},
    middleware::{Next, from_fn_with_state},
    response::Response,
    routing::{get, post},
};
use basalt_api::*;
use basalt_files::{NETWORK_FILE_VERSION, NetworkFile, NetworkNode, TestAccounts, write_json};
use basalt_runtime::testing::{TestConfig, build_transfer};
use basalt_types::{
    encoding::{decode, encode},
    *,
};
use parking_lot::Mutex;
use tokio::{net::TcpListener, sync::watch, time::sleep};

use crate::mock_ledger::MockLedger;

const ACCOUNTS: TestAccounts = TestAccounts { seed: 1, account_count: 200 };
const BLOCK_INTERVAL: Duration = Duration::from_millis(200);
const SLOW_RESPONSE_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Never responds.
    Silent,
    Slow,
    /// Accepts transfers and drops them, and never reports a new head.
    Partitioned,
    /// Refuses every transfer retryably.
    Congested,
    /// Answers reads without `min_height` at height 0.
    StaleReads,
}

pub struct MockNetwork {
    spec: ChainSpec,
    head: watch::Sender<Height>,
    pub ledger: Mutex<MockLedger>,
    /// Keyed by node index. A fault starts once any node has accepted a transfer.
    pub faults: Mutex<HashMap<usize, Fault>>,
}

type Network = State<Arc<MockNetwork>>;
type NodeFault = Extension<Option<Fault>>;

impl MockNetwork {
    /// Starts 4 shards with 3 replicas each, and writes `network.json` to `directory`. Node `n`
    /// stores shard `n % 4`.
    pub async fn start(directory: &FilePath) -> Arc<Self> {
        let config = TestConfig { replicas_per_shard: 3, ..TestConfig::default() };
        let states = (0..config.shard_count).map(|shard| config.build_state(ShardId(shard)));
        let spec = ChainSpec::new(config.build_genesis(&states.collect::<Vec<_>>())).unwrap();
        let (head, ledger, faults) = Default::default();
        let network = Arc::new(Self { spec, head, ledger, faults });
        let mut nodes = Vec::new();
        for (index, validator) in network.spec.genesis().validators.iter().enumerate() {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let api_url = format!("http://{}", listener.local_addr().unwrap());
            nodes.push(NetworkNode {
                api_url,
                shards: validator.shards.clone(),
                ..Default::default()
            });
            let router = Router::new()
                .route(routes::NODE_STATUS, get(get_node_status))
                .route(routes::HEAD, get(get_head))
                .route(routes::BLOCK, get(get_block))
                .route(routes::CHUNK, get(get_chunk))
                .route(routes::ACCOUNT, get(get_account))
                .route(routes::TRANSACTION_BATCH, post(submit_batch))
                .route(routes::TRANSACTION_STATUS, post(get_statuses))
                .layer(from_fn_with_state((network.clone(), index), apply_fault))
                .with_state(network.clone());
            tokio::spawn(axum::serve(listener, router).into_future());
        }
        let file = NetworkFile {
            version: NETWORK_FILE_VERSION,
            chain_id: *network.spec.chain_id(),
            genesis: directory.join("genesis.json"),
            test_accounts: Some(ACCOUNTS),
            nodes,
        };
        write_json(&file.genesis, network.spec.genesis()).unwrap();
        file.write(&directory.join("network.json")).unwrap();
        tokio::spawn(network.clone().finalize_blocks());
        network
    }

    async fn finalize_blocks(self: Arc<Self>) {
        let mut ticks = tokio::time::interval(BLOCK_INTERVAL);
        loop {
            ticks.tick().await;
            let mut ledger = self.ledger.lock();
            ledger.finalize_block(self.spec.shard_count());
            self.head.send_replace(ledger.height);
        }
    }
}

async fn apply_fault(
    State((network, index)): State<(Arc<MockNetwork>, usize)>,
    mut request: Request,
    next: Next,
) -> Response {
    let has_started = !network.ledger.lock().statuses.is_empty();
    let fault = network.faults.lock().get(&index).copied().filter(|_| has_started);
    request.extensions_mut().insert(fault);
    match fault {
        Some(Fault::Silent) => std::future::pending().await,
        Some(Fault::Slow) => sleep(SLOW_RESPONSE_DELAY).await,
        _ => {}
    }
    next.run(request).await
}

/// Builds a block with a chunk of each shard that is not stalled, empty above `last_busy_height`.
fn build_block(network: &MockNetwork, height: Height) -> FinalizedBlock {
    fn build_zero_value<T: borsh::BorshDeserialize>() -> T {
        T::deserialize_reader(&mut std::io::repeat(0)).unwrap()
    }
    let header = BlockHeader {
        version: basalt_types::GENESIS_VERSION,
        epoch: 0,
        height,
        parent_hash: build_zero_value(),
        timestamp_ms: network.ledger.lock().busy_age_ms,
        proposer: build_zero_value(),
        body_hash: build_zero_value(),
        shards_root: build_zero_value(),
        chain_state_hash: build_zero_value(),
        skip_hash: build_zero_value(),
        history_root: build_zero_value(),
    };
    // A version-1 chunk header starts with its height, and 0 would introduce a version number.
    let mut chunk_bytes = std::io::Read::chain(&[1][..], std::io::repeat(0));
    let chunk: IncludedChunk =
        borsh::BorshDeserialize::deserialize_reader(&mut chunk_bytes).unwrap();
    let is_stalled = height < network.ledger.lock().resumption_height;
    let is_busy = height <= network.ledger.lock().last_busy_height;
    let chunks = network.spec.iter_shards().skip(is_stalled.into()).map(|shard| {
        let mut chunk = chunk.clone();
        chunk.header.shard = shard;
        chunk.header.transaction_count = is_busy.into();
        chunk
    });
    let body = BlockBody { chunks: chunks.collect(), ..BlockBody::default() };
    FinalizedBlock { block: Arc::new(Block { header, body }), commit: build_zero_value() }
}

async fn get_node_status(State(network): Network) -> Json<NodeStatusResponse> {
    Json(NodeStatusResponse {
        epoch: 0,
        history: Vec::new(),
        version: String::new(),
        chain_id: *network.spec.chain_id(),
        role: NodeRole::Observer,
        validator: None,
        region: String::new(),
        is_ready: true,
        phase: String::new(),
        connected_peer_count: 0,
        unreachable_validators: None,
        has_probed_validators: false,
        head_height: *network.head.borrow(),
        first_block_height: None,
        shards: Vec::new(),
    })
}

async fn get_head(
    State(network): Network,
    Extension(fault): NodeFault,
    Query(query): Query<HeadQuery>,
) -> Json<HeadResponse> {
    let is_reached =
        |&height: &_| Some(height) >= query.min_height && fault != Some(Fault::Partitioned);
    let height = *network.head.subscribe().wait_for(is_reached).await.unwrap();
    let FinalizedHeader { header, commit } = build_block(&network, height).to_finalized_header();
    let (chain_id, hash) = (*network.spec.chain_id(), header.compute_hash());
    let (header, commit) = (Encoded(header), Encoded(commit));
    Json(HeadResponse { chain_id, height, hash, timestamp_ms: 0, header, commit })
}

async fn get_block(State(network): Network, Path(height): Path<Height>) -> Vec<u8> {
    encode(&build_block(&network, height))
}

/// Returns a chunk with one payment whose id has the time 0.
async fn get_chunk(State(network): Network, Path((_, height)): Path<(u16, Height)>) -> Vec<u8> {
    let transaction = Transaction {
        from: AccountId(1),
        replay_key: PaymentId::new(0, [0; 10]).into(),
        expiry_height: height,
        operation: build_transfer(AccountId(0), 1),
    };
    let signed = transaction.sign(network.spec.signing_domain(), &SecretKey::from_seed(&[1; 32]));
    let header = build_block(&network, height).block.body.chunks[0].header.clone();
    encode(&Chunk { header, body: ChunkBody { transactions: vec![signed], ..Default::default() } })
}

async fn get_account(
    State(network): Network,
    Extension(fault): NodeFault,
    Path(id): Path<AccountId>,
    Query(query): Query<AccountQuery>,
) -> Json<AccountResponse> {
    let mut ledger = network.ledger.lock();
    let is_stale = fault == Some(Fault::StaleReads) && query.min_height.is_none();
    Json(AccountResponse {
        id,
        height: if is_stale { Height(0) } else { ledger.height },
        shard: network.spec.get_shard(id),
        public_key: PublicKey([0; 32]),
        balances: [("USD".to_owned(), Amount(*ledger.get_balance(id)))].into(),
        held: Default::default(),
        holds: Vec::new(),
        next_nonce: Nonce(0),
        nonce_floor: Nonce(0),
        keys: None,
        sequence: 0,
        key_generation: 0,
        is_frozen: false,
        is_closed: false,
        recovery: None,
        proof: None,
    })
}

async fn submit_batch(
    State(network): Network,
    Extension(fault): NodeFault,
    body: Bytes,
) -> Vec<u8> {
    let BinaryBatch { chain_id, transactions } = decode(&body).unwrap();
    let results = transactions.iter().map(|SignedTransaction { transaction, .. }| {
        let id = transaction.compute_id(&chain_id);
        if fault == Some(Fault::Congested) {
            let error = Some(Problem::new(ErrorCode::Congested, ""));
            return BatchItem { id, status: TransactionState::Refused.into(), error };
        }
        if fault != Some(Fault::Partitioned) {
            network.ledger.lock().submit_transfer(id, transaction);
        }
        BatchItem { id, status: TransactionState::Accepted.into(), error: None }
    });
    encode(&BatchResponse { height: None, results: results.collect() })
}

async fn get_statuses(State(network): Network, body: Bytes) -> Vec<u8> {
    let StatusRequest { ids } = decode(&body).unwrap();
    let ledger = network.ledger.lock();
    let pending = TransactionState::Pending.into();
    let statuses = ids.iter().map(|id| ledger.statuses.get(id).copied().unwrap_or(pending));
    encode(&StatusResponse { height: ledger.height, statuses: statuses.collect() })
}
