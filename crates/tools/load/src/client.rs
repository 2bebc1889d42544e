//! The API requests of the load generator. Each one is recorded in the history, and each height in
//! a response raises the highest known height.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use basalt_api::{
    AccountQuery, AccountResponse, BatchResponse, ErrorCode, HeadQuery, HeadResponse,
    NodeStatusResponse, OperationJson, Problem, ReadQuery, StatusResponse,
};
use basalt_client::{NodeClient, NodeError, build_http_client};
use basalt_files::NetworkNode;
use basalt_types::{
    AccountId, Amount, ChainSpec, Chunk, ChunkHeader, FinalizedBlock, Height, Operation, ShardId,
    TransactionId,
};
use basalt_verify::{ProofError, ProofVerifier};
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::json;
use tokio::{sync::watch, time::Instant};

use crate::{
    history::{History, OperationFields, Reply, Request, TransferFields},
    transfer::SignedTransfer,
};

/// The logical client that sends a request.
#[derive(Clone, Copy)]
pub enum Caller {
    Shard(ShardId),
    Reader,
    Model,
    Monitor,
}

/// The sender, the recipient and the timeout of a request.
#[derive(Clone, Copy)]
pub struct Call {
    pub caller: Caller,
    /// Index in `network.json`.
    pub node: usize,
    pub timeout: Duration,
}

/// Returns the node's answer, if `error` is one.
pub fn get_problem(error: &NodeError) -> Option<&Problem> {
    if let NodeError::Problem(problem) = error { Some(problem) } else { None }
}

/// Returns whether `problem` describes the node, so that another replica may succeed at once.
pub fn is_node_failure(problem: &Problem) -> bool {
    problem.status >= 500 || problem.code == ErrorCode::ExpiryTooFar
}

pub struct Client {
    pub spec: Arc<ChainSpec>,
    verifier: ProofVerifier,
    nodes: Vec<NodeClient>,
    partition_index: u32,
    history: Option<History>,
    highest_height: watch::Sender<Height>,
    /// The timestamp of the newest head, and the time of its arrival.
    newest_timestamp: Mutex<(u64, Instant)>,
}

impl Client {
    pub fn new(
        spec: ChainSpec,
        entries: &[NetworkNode],
        partition_index: u32,
        history: Option<History>,
    ) -> Result<Self, NodeError> {
        let http_client = build_http_client()?;
        let spec = Arc::new(spec);
        let nodes = Vec::from_iter(entries.iter().map(|entry| {
            NodeClient::new(http_client.clone(), &entry.api_url).with_incarnation(spec.clone())
        }));
        let highest_height = watch::Sender::default();
        let newest_timestamp = Mutex::new((0, Instant::now()));
        Ok(Self {
            verifier: ProofVerifier::new(spec.clone()),
            spec,
            nodes,
            partition_index,
            history,
            highest_height,
            newest_timestamp,
        })
    }

    pub fn close_history(&self) -> std::io::Result<()> {
        self.history.as_ref().map_or(Ok(()), History::close_file)
    }

    /// Returns the greatest finalized height that any node has reported.
    pub fn get_highest_height(&self) -> Height {
        *self.highest_height.borrow()
    }

    /// Converts the future `time` to the clock of the block timestamps, within about one block.
    pub fn estimate_timestamp_ms(&self, time: Instant) -> u64 {
        let (timestamp_ms, received_at) = *self.newest_timestamp.lock();
        timestamp_ms + time.duration_since(received_at).as_millis() as u64
    }

    /// Waits until any node has reported `height` to another task.
    pub async fn wait_for_height(&self, height: Height) {
        let mut receiver = self.highest_height.subscribe();
        receiver.wait_for(|&highest| highest >= height).await.expect("self holds the sender");
    }

    pub async fn submit_transfers(
        &self,
        call: Call,
        min_height: Height,
        transfers: &[SignedTransfer],
    ) -> Result<BatchResponse, NodeError> {
        let describe_transfer = |SignedTransfer { id, signed, .. }: &_| TransferFields {
            id: *id,
            from: id.from,
            operation: match signed.transaction.operation {
                Operation::Transfer { to, currency, amount, .. } => {
                    let currency = self.spec.get_currency(currency);
                    let currency = &currency.expect("a schedule has known currencies").code;
                    OperationFields::Transfer { to, currency, amount }
                }
                ref other => {
                    OperationFields::Other(OperationJson::from_operation(&self.spec, other))
                }
            },
            payment_id: signed.transaction.replay_key.get_payment_id(),
            expiry_height: id.expiry_height,
        };
        let request =
            || Request::Submit { transfers: transfers.iter().map(describe_transfer).collect() };
        let signed: Vec<_> = transfers.iter().map(|transfer| transfer.signed.clone()).collect();
        let (node, min_height) = (self.get_node(call), Some(min_height));
        let response = node.submit_batch(self.spec.chain_id(), &signed, ReadQuery { min_height });
        let response = self.record_call(call, min_height, request, response, Clone::clone).await?;
        self.observe_height(response.height.unwrap_or_default());
        Ok(response)
    }

    pub async fn get_statuses(
        &self,
        call: Call,
        min_height: Height,
        ids: &[TransactionId],
    ) -> Result<StatusResponse, NodeError> {
        let (node, min_height) = (self.get_node(call), Some(min_height));
        let request = || Request::Status { ids };
        let response = node.get_statuses(ids, ReadQuery { min_height });
        let response = self.record_call(call, min_height, request, response, Clone::clone).await?;
        self.observe_height(response.height);
        Ok(response)
    }

    /// Returns the height of the answer and the available and the held amounts. An unopened account has none.
    pub async fn get_balances(
        &self,
        call: Call,
        min_height: Option<Height>,
        account: AccountId,
    ) -> Result<(Height, [BTreeMap<String, Amount>; 2]), NodeError> {
        let (node, request) = (self.get_node(call), || Request::Account { account });
        let response = node.get_account(account, AccountQuery { min_height, ..Default::default() });
        let result = self.record_call(call, min_height, request, response, Clone::clone).await;
        let (height, balances) = match result {
            Ok(AccountResponse { height, balances, held, .. }) => (height, [balances, held]),
            Err(error) => match get_problem(&error) {
                Some(&Problem {
                    code: ErrorCode::AccountNotFound, height: Some(height), ..
                }) => (height, Default::default()),
                _ => return Err(error),
            },
        };
        self.observe_height(height);
        Ok((height, balances))
    }

    /// Returns the height at which the node has proved the balances of `account`.
    pub async fn prove_balances(
        &self,
        call: Call,
        min_height: Height,
        account: AccountId,
    ) -> Result<Result<Height, ProofError>, NodeError> {
        let (node, min_height) = (self.get_node(call), Some(min_height));
        let query = AccountQuery { min_height, proof: Some(true), ..Default::default() };
        let (request, response) =
            (|| Request::Account { account }, node.get_account(account, query));
        let omit_proof =
            |response: &AccountResponse| AccountResponse { proof: None, ..response.clone() };
        let response = self.record_call(call, min_height, request, response, omit_proof).await?;
        self.observe_height(response.height);
        Ok(match self.verifier.verify_account(account, &response) {
            // The generator does not follow changes of the validator set.
            Err(ProofError::Commit(_) | ProofError::RetiredKeys { .. }) => Ok(response.height),
            result => result.map(|()| response.height),
        })
    }

    /// Returns the node's height once it reaches `min_height`. `wait` adds to the call's timeout.
    pub async fn get_head(
        &self,
        call: Call,
        min_height: Height,
        wait: Duration,
    ) -> Result<Height, NodeError> {
        let (node, min_height) = (self.get_node(call), Some(min_height));
        let query = HeadQuery { min_height, timeout_ms: Some(wait.as_millis() as u32) };
        let describe_head =
            |head: &HeadResponse| json!({ "height": head.height, "hash": head.hash });
        let (request, response) = (|| Request::Head {}, node.get_head(query));
        let head = self.record_call(call, min_height, request, response, describe_head).await?;
        self.observe_height(head.height);
        let mut newest_timestamp = self.newest_timestamp.lock();
        if head.timestamp_ms > newest_timestamp.0 {
            *newest_timestamp = (head.timestamp_ms, Instant::now());
        }
        Ok(head.height)
    }

    /// Reads a chunk, without recording it in the history.
    pub async fn get_chunk(&self, call: Call, header: &ChunkHeader) -> Result<Chunk, NodeError> {
        self.get_node(call).get_chunk(header.shard, header.height).await
    }

    pub async fn get_block(&self, call: Call, height: Height) -> Result<FinalizedBlock, NodeError> {
        let (node, request) = (self.get_node(call), || Request::Block { height });
        let describe_block = |FinalizedBlock { block, .. }: &_| {
            let shards: Vec<_> = block.body.chunks.iter().map(|chunk| chunk.header.shard).collect();
            json!({
                "height": block.header.height,
                "hash": block.header.compute_hash(),
                "parent_hash": block.header.parent_hash,
                "included_shards": shards,
            })
        };
        self.record_call(call, None, request, node.get_block(height), describe_block).await
    }

    /// Fails for a node of another chain, such as a later network on the same ports.
    pub async fn get_node_status(&self, call: Call) -> Result<NodeStatusResponse, NodeError> {
        let node = self.get_node(call);
        let (request, response) = (|| Request::NodeStatus {}, node.get_node_status());
        let status = self.record_call(call, None, request, response, Clone::clone).await?;
        if status.chain_id != *self.spec.chain_id() {
            return Err(NodeError::InvalidResponse(format!("chain_id is {}", status.chain_id)));
        }
        self.observe_height(status.head_height);
        Ok(status)
    }

    fn get_node(&self, call: Call) -> NodeClient {
        self.nodes[call.node].clone().with_timeout(call.timeout)
    }

    fn observe_height(&self, height: Height) {
        self.highest_height
            .send_if_modified(|highest| std::mem::replace(highest, height.max(*highest)) < height);
    }

    /// Awaits `response`. Calls the two `describe` functions only if there is a history.
    async fn record_call<'a, T, R: Serialize>(
        &self,
        call: Call,
        min_height: Option<Height>,
        describe_request: impl FnOnce() -> Request<'a>,
        response: impl Future<Output = Result<T, NodeError>>,
        describe_response: impl FnOnce(&T) -> R,
    ) -> Result<T, NodeError> {
        let Some(history) = &self.history else { return response.await };
        let partition = self.partition_index;
        let client = match call.caller {
            Caller::Shard(shard) => format!("{partition}/shard-{shard}"),
            Caller::Reader => format!("{partition}/reader"),
            Caller::Model => format!("{partition}/model"),
            Caller::Monitor => format!("{partition}/monitor"),
        };
        let request = history.record_request(client, call.node, min_height, describe_request());
        let result = response.await;
        request.record_reply(match &result {
            Ok(response) => Reply::Response(describe_response(response)),
            Err(NodeError::Problem(problem)) => Reply::Problem(problem),
            Err(error) => Reply::Error(error.to_string()),
        });
        result
    }
}
