//! Tests of the HTTP API over sockets, with routing between nodes.

mod access;
mod cluster;
mod coalitions;
mod divided_batches;
mod false_listings;
mod faulty_peers;
mod gaps;
mod history;
mod incarnations;
mod index_windows;
mod large_listings;
mod late_chunks;
mod limits;
mod listing_work;
mod new_keys;
mod past_payments;
mod past_reads;
mod payments;
mod periods;
mod pruned_blocks;
mod reads;
mod records;
mod repeats;
mod replaced_blocks;
mod requests;
mod retention;
mod retired_keys;
mod rotations;
mod routing;
mod same_block;
mod sequences;
mod slow_peers;
mod small_clients;
mod sources;
mod stream_timeouts;
mod submissions;
mod transactions;

use basalt_api::{ErrorCode, Problem, SubmitRequest, TransactionJson, TransactionResponse, routes};
use basalt_runtime::{VerifiedTransaction, testing::TestConfig};
use basalt_types::{Height, Parameters, ProtocolVersion, ShardId, TransactionId};
use serde::de::DeserializeOwned;

use cluster::Cluster;

const MAX_EXPIRY_BLOCKS: u32 = 8;
/// The node that stores no shard. Nodes 0, 2 and 4 store shard 0, which has the even accounts.
const OBSERVER: usize = 6;

/// The last version without records, and the first with them.
const VERSIONS: [ProtocolVersion; 2] = [ProtocolVersion::V4, ProtocolVersion::V5];

/// Starts 6 validators and an observer at height 1.
fn start_gateways() -> Cluster {
    start_gateways_at(ProtocolVersion::LATEST)
}

fn start_gateways_at(version: ProtocolVersion) -> Cluster {
    start_gateways_with_windows(version, |_| basalt_gateway::INDEX_WINDOW_HEIGHTS.get())
}

fn start_gateways_with_windows(
    version: ProtocolVersion,
    get_window_heights: fn(usize) -> u64,
) -> Cluster {
    let parameters = Parameters { max_expiry_blocks: MAX_EXPIRY_BLOCKS, ..Parameters::default() };
    let config =
        TestConfig { shard_count: 2, replicas_per_shard: 3, parameters, ..TestConfig::default() };
    let mut cluster = Cluster::start_with_windows(
        &config,
        |genesis| genesis.version = version,
        get_window_heights,
    );
    cluster.add_node(None, &[]);
    cluster.finalize_blocks(1);
    cluster
}

/// Sends `request` and checks the headers of an error response.
async fn send_request<T: DeserializeOwned>(request: reqwest::RequestBuilder) -> Result<T, Problem> {
    let response = request.send().await.unwrap();
    if response.status().is_success() {
        return Ok(response.json().await.unwrap());
    }
    let (status, headers) = (response.status(), response.headers().clone());
    let problem: Problem = response.json().await.unwrap();
    assert_eq!(headers["content-type"], routes::PROBLEM_MEDIA_TYPE);
    assert_eq!(headers.contains_key("retry-after"), problem.retryable);
    assert_eq!(status, problem.status);
    Err(problem)
}

fn get_error_code<T: std::fmt::Debug>(result: Result<T, Problem>) -> ErrorCode {
    result.unwrap_err().code
}

impl Cluster {
    fn finalize_blocks(&mut self, block_count: usize) {
        (0..block_count).for_each(|_| self.finalize_block(&[], &[]));
    }

    /// Makes `node` read the chunks of shard 0 at `heights`, which displace others from its caches.
    async fn read_chunks(&self, node: usize, heights: std::ops::RangeInclusive<u64>) {
        for height in heights.map(Height) {
            let url = self.format_url(node, &routes::format_chunk_credits_path(ShardId(0), height));
            self.client.get(url).send().await.unwrap().error_for_status().unwrap();
        }
    }

    /// Makes further requests name their incarnation, as those of an SDK do.
    fn use_sdk_headers(&mut self) {
        let mut headers = reqwest::header::HeaderMap::new();
        let value = self.spec().incarnation_id().to_string().parse().unwrap();
        headers.insert(routes::INCARNATION_HEADER, value);
        let builder = reqwest::Client::builder().no_proxy().default_headers(headers);
        self.client = builder.build().unwrap();
    }

    fn format_url(&self, node: usize, path: &str) -> String {
        format!("{}{path}", self.nodes[node].url)
    }

    async fn get_json<T: DeserializeOwned>(&self, node: usize, path: &str) -> Result<T, Problem> {
        send_request(self.client.get(self.format_url(node, path))).await
    }

    fn compute_id(&self, transaction: &VerifiedTransaction) -> TransactionId {
        transaction.signed.transaction.compute_id(self.spec().chain_id())
    }

    async fn get_transaction(
        &self,
        node: usize,
        transaction: &VerifiedTransaction,
        query: &str,
    ) -> Result<TransactionResponse, Problem> {
        let path = routes::format_transaction_path(&self.compute_id(transaction));
        self.get_json(node, &format!("{path}?{query}")).await
    }

    fn submit_transaction(
        &self,
        node: usize,
        transaction: &VerifiedTransaction,
        query: &str,
    ) -> impl Future<Output = Result<TransactionResponse, Problem>> + use<> {
        let transaction = TransactionJson::from_signed(self.spec(), &transaction.signed);
        let url = self.format_url(node, &format!("{}?{query}", routes::TRANSACTIONS));
        send_request(
            self.client
                .post(url)
                .json(&SubmitRequest { chain_id: *self.spec().chain_id(), transaction }),
        )
    }
}
