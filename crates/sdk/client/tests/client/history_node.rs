//! HTTP servers with scripted faults in front of a [`TestChain`].

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::{Json, Router, http::StatusCode, routing::get};
use basalt_api::*;
use basalt_client::{Client, ClientOptions};
use basalt_types::{AccountId, Height, ShardId, encoding::encode};
use basalt_verify::testing::TestChain;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::mock_node::start_server;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    None,
    /// Omits a record, or a chunk's transaction, wherever there is one.
    OmitsEntries,
    /// Changes the sender of each listed credit.
    ForgesCounterparties,
    /// Claims that blocks have no chunk at even heights.
    DeniesChunks,
    /// Moves each header of a range by a millisecond.
    ForgesTimes,
    /// Has no state but the latest.
    LacksPastStates,
    /// Also lacks the records of this height.
    LacksPastStatesAndRecord(Height),
    /// Like `LacksPastStatesAndRecord`, but an unavailable node may have that record.
    AwaitsRecord(Height),
    /// Lacks the blocks after this height, which every path from its head to an earlier one needs.
    HasGapAfter(Height),
    /// Ends the pages of each shard after a different number of heights.
    EndsPagesEarly,
    /// Has no block, chunk or state below this height.
    PrunedBelow(Height),
    /// Cannot reach a shard's replicas before this time.
    LacksReplicasUntil(Instant),
    /// Lacks the route for credit details, like release 0.4.0.
    RunsPreviousRelease,
}

pub struct HistoryNetwork {
    pub chain: Mutex<TestChain>,
    /// The height of every request for a chunk.
    pub chunk_heights: Mutex<Vec<Height>>,
    /// The `from_height` of every request for a shard's history.
    pub page_heights: Mutex<Vec<Height>>,
}

type Node = State<(Arc<HistoryNetwork>, Fault)>;
type Reply<T> = Result<T, (StatusCode, Json<Box<Problem>>)>;

impl HistoryNetwork {
    pub fn new(chain: TestChain) -> Arc<Self> {
        let (chunk_heights, page_heights) = Default::default();
        Arc::new(Self { chain: Mutex::new(chain), chunk_heights, page_heights })
    }

    pub fn get_chain(&self) -> TestChain {
        self.chain.lock().clone()
    }

    /// Starts one node for each of `faults`, and returns a client that prefers the first.
    pub async fn create_client(self: &Arc<Self>, faults: &[Fault]) -> Client {
        self.create_client_with(faults, ClientOptions::default()).await
    }

    pub async fn create_client_with(
        self: &Arc<Self>,
        faults: &[Fault],
        options: ClientOptions,
    ) -> Client {
        let mut api_urls = Vec::new();
        for &fault in faults {
            let router = Router::new()
                .route(routes::HEAD, get(get_head))
                .route(routes::ACCOUNT, get(get_account))
                .route(routes::BLOCK, get(get_block))
                .route(routes::HEADERS, get(list_headers))
                .route(routes::CHUNK, get(get_chunk))
                .route(routes::CHUNK_CREDITS, get(get_chunk_credits))
                .route(routes::ACCOUNT_HISTORY, get(get_account_history))
                .route(routes::LOCKS, get(get_locks))
                .route(routes::HEIGHTS, get(get_time))
                .route(routes::SHARD_HISTORY, get(get_shard_history));
            api_urls.push(start_server(router.with_state((self.clone(), fault))).await);
        }
        let spec = self.chain.lock().spec().clone_without_epochs();
        let options = ClientOptions { shuffle_endpoints: false, ..options };
        Client::new(spec.into(), api_urls.iter().map(String::as_str), options).unwrap()
    }
}

fn require(condition: bool, code: ErrorCode) -> Reply<()> {
    let status = StatusCode::from_u16(code.get_http_status()).unwrap();
    condition.then_some(()).ok_or_else(|| (status, Json(Problem::new(code, "mock").into())))
}

fn require_retained(fault: Fault, height: Height) -> Reply<()> {
    require(!matches!(fault, Fault::PrunedBelow(first) if height < first), ErrorCode::NotRetained)
}

async fn get_head(State((network, _)): Node, Query(query): Query<HeadQuery>) -> Json<HeadResponse> {
    while Some(network.chain.lock().height()) < query.min_height {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    Json(network.chain.lock().get_head())
}

async fn get_account(
    State((network, fault)): Node,
    Path(id): Path<AccountId>,
    Query(query): Query<AccountQuery>,
) -> Reply<Json<AccountResponse>> {
    let head = network.get_chain();
    let chain = head.clone_through(query.height.unwrap_or(head.height()));
    require_retained(fault, chain.height())?;
    let lacks_state = matches!(
        fault,
        Fault::LacksPastStates | Fault::LacksPastStatesAndRecord(_) | Fault::AwaitsRecord(_)
    );
    require(!lacks_state || query.height.is_none(), ErrorCode::NotRetained)?;
    chain.prove_account(id).map(Json).ok_or_else(|| {
        let proof = Some(Box::new(chain.prove_shard(chain.spec().get_shard(id))));
        let problem = Problem::new(ErrorCode::AccountNotFound, "mock").with_height(chain.height());
        (StatusCode::NOT_FOUND, Json(Problem { proof, ..problem }.into()))
    })
}

async fn get_block(State((network, fault)): Node, Path(height): Path<Height>) -> Reply<Vec<u8>> {
    require_retained(fault, height)?;
    Ok(encode(&network.chain.lock().get_block(height).finalized))
}

async fn list_headers(
    State((network, fault)): Node,
    Query(query): Query<HeaderRangeQuery>,
) -> Reply<Json<HeaderRangeResponse>> {
    require_retained(fault, query.from_height)?;
    let chain = network.get_chain();
    let headers = query.iter_heights().map(|height| {
        let mut header = chain.get_block(height).finalized.block.header.clone();
        header.timestamp_ms += u64::from(fault == Fault::ForgesTimes);
        Encoded(header)
    });
    Ok(Json(HeaderRangeResponse { headers: headers.collect() }))
}

async fn get_chunk(
    State((network, fault)): Node,
    Path((shard, height)): Path<(ShardId, Height)>,
) -> Reply<Vec<u8>> {
    network.chunk_heights.lock().push(height);
    require_retained(fault, height)?;
    let entry = network.chain.lock().get_block(height).chunks.get(&shard).cloned();
    let is_denied = fault == Fault::DeniesChunks && height.0.is_multiple_of(2);
    require(entry.is_some() && !is_denied, ErrorCode::ChunkOmitted)?;
    let (mut chunk, _) = entry.unwrap();
    if fault == Fault::OmitsEntries {
        // The chunk stays consistent, so only its successor's pointer exposes it.
        chunk.body.transactions.pop().zip(chunk.body.outcomes.pop());
        chunk.header.body_hash = chunk.body.compute_hash();
    }
    Ok(encode(&chunk))
}

async fn get_chunk_credits(
    State((network, fault)): Node,
    Path((shard, height)): Path<(ShardId, Height)>,
) -> Reply<Vec<u8>> {
    require(fault != Fault::RunsPreviousRelease, ErrorCode::RouteNotFound)?;
    let (_, mut details) = network.chain.lock().get_block(height).chunks[&shard].clone();
    for transfer in details.batches.iter_mut().flatten() {
        transfer.from.0 += 3 * u64::from(fault == Fault::ForgesCounterparties);
    }
    Ok(encode(&details))
}

async fn get_account_history(
    State((network, fault)): Node,
    Path(account): Path<AccountId>,
    Query(query): Query<AccountHistoryQuery>,
) -> Reply<Vec<u8>> {
    let mut chain = network.get_chain();
    if let Fault::HasGapAfter(height) = fault
        && query.from_height <= Some(height)
    {
        require(
            query.past_leaf == Some(true) && query.min_height <= Some(height),
            ErrorCode::NotRetained,
        )?;
        chain = chain.clone_through(height);
    }
    let mut proof = chain.prove_account_history(account, &query);
    let is_awaited = |record: &ProvedRecord| fault == Fault::AwaitsRecord(record.entry.height);
    require(!proof.records.iter().any(is_awaited), ErrorCode::HistoryUnavailable)?;
    proof.records.iter().try_for_each(|record| require_retained(fault, record.entry.height))?;
    let is_lost =
        |record: &ProvedRecord| fault == Fault::LacksPastStatesAndRecord(record.entry.height);
    require(!proof.records.iter().any(is_lost), ErrorCode::NotRetained)?;
    if fault == Fault::OmitsEntries && proof.records.len() > 2 {
        proof.records.remove(1);
    }
    let batches = proof.records.iter_mut().flat_map(|record| &mut record.evidence.details);
    for transfer in batches.flat_map(|batch| &mut batch.transfers) {
        if let (BatchTransfer::Listed(transfer), Fault::ForgesCounterparties) = (transfer, fault) {
            transfer.from.0 += 3;
        }
    }
    Ok(encode(&proof))
}

async fn get_locks(
    State((network, _)): Node,
    Path(account): Path<AccountId>,
    Query(query): Query<LockQuery>,
) -> Vec<u8> {
    encode(&network.get_chain().prove_locks(account, &query, 1))
}

async fn get_time(State((network, fault)): Node, Query(query): Query<TimeQuery>) -> Reply<Vec<u8>> {
    let mut proof = network.get_chain().prove_time(query.time_ms);
    require_retained(fault, proof.history.blocks[0].height)?;
    proof.history.blocks[0].timestamp_ms += u64::from(fault == Fault::ForgesTimes);
    Ok(encode(&proof))
}

async fn get_shard_history(
    State((network, fault)): Node,
    Path(shard): Path<ShardId>,
    Query(mut query): Query<ShardHistoryQuery>,
) -> Reply<Vec<u8>> {
    if fault == Fault::EndsPagesEarly {
        query.to_height =
            query.to_height.min(Some(query.from_height.saturating_add(shard.0.into())));
    }
    let is_outage = matches!(fault, Fault::LacksReplicasUntil(time) if Instant::now() < time);
    require(!is_outage, ErrorCode::ShardUnavailable)?;
    network.page_heights.lock().push(query.from_height);
    let mut proof = network.get_chain().prove_shard_history(shard, &query);
    if fault == Fault::OmitsEntries && !proof.chunks.is_empty() {
        proof.chunks.remove(0);
    }
    Ok(encode(&proof))
}
