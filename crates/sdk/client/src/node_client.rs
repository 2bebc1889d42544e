//! A typed client of one node: one method per endpoint, without retries or verification.

use std::{fmt, sync::Arc, time::Duration};

use basalt_api::{
    AccountFlagsRequest, AccountFlagsResponse, AccountHistoryProof, AccountHistoryQuery,
    AccountLeavesProof, AccountLeavesRequest, AccountQuery, AccountResponse, ArchiveListQuery,
    BatchRequest, BatchResponse, BlockRangeQuery, BlockRangeResponse, ChangeQuery, ChangeRequest,
    ChangeResponse, CheckpointListResponse, EpochListResponse, EpochQuery, EventsQuery, HeadQuery,
    HeadResponse, HeaderRangeQuery, HeaderRangeResponse, LockHistoryProof, LockQuery,
    NodeStatusResponse, PaymentKey, PaymentResponse, PaymentStatusQuery, PaymentStatusResponse,
    ReadQuery, ShardHistoryProof, ShardHistoryQuery, ShardListResponse, SnapshotListResponse,
    StatementQuery, StatementResponse, StatusResponse, SubmitRequest, TimeProof, TimeQuery,
    TransactionQuery, TransactionResponse, ValidatorListResponse,
    limits::{DEFAULT_WAIT_MS, MAX_WAIT_MS},
    routes::{self, BINARY_MEDIA_TYPE},
};
use basalt_types::{
    AccountId, ChainSpec, Chunk, CreditDetails, FinalizedBlock, Genesis, Hash, Height, ShardId,
    SignedTransaction, TransactionId, encoding,
};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use reqwest::{Method, RequestBuilder, header};

use crate::{
    AccessToken, NodeError, StreamEvent,
    events::EventDecoder,
    liveness::Liveness,
    restarts::RestartMonitor,
    transport::{fetch_binary, fetch_bytes, fetch_json, parse_json, redact_url, send_request},
};

const DEFAULT_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// A client of one node. Clones share the connection pool.
#[derive(Clone)]
pub struct NodeClient {
    http_client: reqwest::Client,
    /// The base URL with its credentials. It must not appear in any message.
    request_url: Arc<str>,
    api_url: Arc<str>,
    timeout: Duration,
    token: AccessToken,
    pub(crate) restarts: Option<Arc<RestartMonitor>>,
    pub(crate) liveness: Arc<Liveness>,
}

impl fmt::Debug for NodeClient {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "NodeClient({})", self.api_url)
    }
}

impl NodeClient {
    /// Creates a client of the node at `api_url`, such as `http://127.0.0.1:8000`.
    pub fn new(http_client: reqwest::Client, api_url: &str) -> Self {
        let request_url: Arc<str> = api_url.trim_end_matches('/').into();
        let api_url = redact_url(&request_url).into();
        Self {
            http_client,
            request_url,
            api_url,
            timeout: DEFAULT_REQUEST_TIMEOUT,
            token: AccessToken::from_environment(),
            restarts: None,
            liveness: Arc::default(),
        }
    }

    /// Names the incarnation of `spec` in every request. After a restart of the chain, a node refuses
    /// `min_height` without it.
    pub fn with_incarnation(self, spec: Arc<ChainSpec>) -> Self {
        Self { restarts: Some(RestartMonitor::new(spec).into()), ..self }
    }

    /// Sets the maximum silence within a request, 10 s by default. A query's server-side wait is added.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Replaces the default token, which is `BASALT_TOKEN`. Credentials in the URL take precedence.
    pub fn with_token(self, token: AccessToken) -> Self {
        Self { token, ..self }
    }

    /// The node's base URL, without credentials.
    pub fn api_url(&self) -> &str {
        &self.api_url
    }

    /// Submits one transaction.
    pub async fn submit_transaction(
        &self,
        body: &SubmitRequest,
        query: TransactionQuery,
    ) -> Result<TransactionResponse, NodeError> {
        let request = self.build_request(Method::POST, routes::TRANSACTIONS, get_wait_ms(query));
        fetch_json(request.query(&query).json(body)).await
    }

    /// Submits independent transactions in the binary encoding. Returns one result for each.
    pub async fn submit_batch(
        &self,
        chain_id: &Hash,
        transactions: &[SignedTransaction],
        query: ReadQuery,
    ) -> Result<BatchResponse, NodeError> {
        let response: BatchResponse =
            self.post_binary(routes::TRANSACTION_BATCH, query, &(chain_id, transactions)).await?;
        check_item_count(response.results.len(), transactions.len())?;
        Ok(response)
    }

    /// Like [`Self::submit_batch`] in JSON, which alone can have proofs of new keys.
    pub async fn submit_json_batch(
        &self,
        body: &BatchRequest,
        query: ReadQuery,
    ) -> Result<BatchResponse, NodeError> {
        let request = self.build_request(Method::POST, routes::TRANSACTION_BATCH, 0);
        let response: BatchResponse = fetch_binary(request.query(&query).json(body)).await?;
        check_item_count(response.results.len(), body.transactions.len())?;
        Ok(response)
    }

    /// Reads the status of one transaction.
    pub async fn get_transaction(
        &self,
        id: &TransactionId,
        query: TransactionQuery,
    ) -> Result<TransactionResponse, NodeError> {
        let path = routes::format_transaction_path(id);
        fetch_json(self.build_request(Method::GET, &path, get_wait_ms(query)).query(&query)).await
    }

    /// Reads one status for each of `ids`.
    pub async fn get_statuses(
        &self,
        ids: &[TransactionId],
        query: ReadQuery,
    ) -> Result<StatusResponse, NodeError> {
        let response: StatusResponse =
            self.post_binary(routes::TRANSACTION_STATUS, query, &ids).await?;
        check_item_count(response.statuses.len(), ids.len())?;
        Ok(response)
    }

    /// Looks up one payment by its sender and id.
    pub async fn get_payment(
        &self,
        key: PaymentKey,
        query: TransactionQuery,
    ) -> Result<PaymentResponse, NodeError> {
        let path = routes::format_payment_path(key);
        fetch_json(self.build_request(Method::GET, &path, get_wait_ms(query)).query(&query)).await
    }

    /// Reads one status for each of `keys`.
    pub async fn get_payment_statuses(
        &self,
        keys: &[PaymentKey],
        query: PaymentStatusQuery,
    ) -> Result<PaymentStatusResponse, NodeError> {
        let response: PaymentStatusResponse =
            self.post_binary(routes::PAYMENT_STATUS, query, &keys).await?;
        check_item_count(response.payments.len(), keys.len())?;
        Ok(response)
    }

    /// Asks which of `accounts` are frozen or closed.
    pub async fn get_account_flags(
        &self,
        accounts: &[AccountId],
        query: ReadQuery,
    ) -> Result<AccountFlagsResponse, NodeError> {
        let request = self.build_request(Method::POST, routes::ACCOUNT_FLAGS, 0).query(&query);
        fetch_json(request.json(&AccountFlagsRequest { accounts: accounts.to_vec() })).await
    }

    /// Reads the proved leaves of `accounts`, which are of one shard.
    pub async fn get_account_leaves(
        &self,
        accounts: &[AccountId],
        query: ReadQuery,
    ) -> Result<AccountLeavesProof, NodeError> {
        let request = self.build_request(Method::POST, routes::ACCOUNT_LEAVES, 0).query(&query);
        fetch_binary(request.json(&AccountLeavesRequest { accounts: accounts.to_vec() })).await
    }

    /// Reads an account.
    pub async fn get_account(
        &self,
        account: AccountId,
        query: AccountQuery,
    ) -> Result<AccountResponse, NodeError> {
        // A proof includes the shard's inbox, which grows with the number of shards.
        let request = self.build_get(&routes::format_account_path(account)).query(&query);
        parse_json(&fetch_bytes(request).await?)
    }

    /// Reads one page of an account's statement.
    pub async fn get_statement(
        &self,
        account: AccountId,
        query: StatementQuery,
    ) -> Result<StatementResponse, NodeError> {
        fetch_json(self.build_get(&routes::format_statement_path(account)).query(&query)).await
    }

    /// Reads the proof of one page of an account's history.
    pub async fn get_account_history(
        &self,
        account: AccountId,
        query: AccountHistoryQuery,
    ) -> Result<AccountHistoryProof, NodeError> {
        fetch_binary(self.build_get(&routes::format_account_history_path(account)).query(&query))
            .await
    }

    /// Reads the proof of one page of an account's payout locks.
    pub async fn get_locks(
        &self,
        account: AccountId,
        query: LockQuery,
    ) -> Result<LockHistoryProof, NodeError> {
        fetch_binary(self.build_get(&routes::format_locks_path(account)).query(&query)).await
    }

    /// Reads the proof of one page of a shard's events.
    pub async fn get_shard_history(
        &self,
        shard: ShardId,
        query: ShardHistoryQuery,
    ) -> Result<ShardHistoryProof, NodeError> {
        fetch_binary(self.build_get(&routes::format_shard_history_path(shard)).query(&query)).await
    }

    /// Reads the proof of the height of a time.
    pub async fn get_time(&self, query: TimeQuery) -> Result<TimeProof, NodeError> {
        fetch_binary(self.build_get(routes::HEIGHTS).query(&query)).await
    }

    /// Reads the transfers behind the credits that a finalized chunk applied.
    pub async fn get_chunk_credits(
        &self,
        shard: ShardId,
        height: Height,
    ) -> Result<CreditDetails, NodeError> {
        fetch_binary(self.build_get(&routes::format_chunk_credits_path(shard, height))).await
    }

    /// Opens an event stream. After an error, resume it from the cursor of the last event.
    pub async fn stream_events(
        &self,
        query: EventsQuery,
    ) -> Result<BoxStream<'static, Result<StreamEvent, NodeError>>, NodeError> {
        let response =
            send_request(self.start_request(Method::GET, routes::EVENTS).query(&query)).await?;
        let mut decoder = EventDecoder::new();
        let fragments = response.bytes_stream().map_err(NodeError::from);
        Ok(fragments
            .map_ok(move |bytes| stream::iter(decoder.decode_bytes(&bytes)))
            .try_flatten()
            .boxed())
    }

    /// Reads the latest finalized header, waiting for `query.min_height` if necessary.
    pub async fn get_head(&self, query: HeadQuery) -> Result<HeadResponse, NodeError> {
        let wait_ms = query.timeout_ms.unwrap_or(DEFAULT_WAIT_MS);
        fetch_json(self.build_request(Method::GET, routes::HEAD, wait_ms).query(&query)).await
    }

    /// Reads the summaries of consecutive blocks.
    pub async fn list_blocks(
        &self,
        query: BlockRangeQuery,
    ) -> Result<BlockRangeResponse, NodeError> {
        parse_json(&fetch_bytes(self.build_get(routes::BLOCKS).query(&query)).await?)
    }

    /// Reads consecutive headers, the highest first.
    pub async fn list_headers(
        &self,
        query: HeaderRangeQuery,
    ) -> Result<HeaderRangeResponse, NodeError> {
        fetch_json(self.build_get(routes::HEADERS).query(&query)).await
    }

    /// Reads a block with its commit.
    pub async fn get_block(&self, height: Height) -> Result<FinalizedBlock, NodeError> {
        fetch_binary(self.build_get(&routes::format_block_path(height))).await
    }

    /// Reads the overview of all shards.
    pub async fn list_shards(&self, query: ReadQuery) -> Result<ShardListResponse, NodeError> {
        fetch_json(self.build_get(routes::SHARDS).query(&query)).await
    }

    /// Reads the node's wall clock from the header `Date`.
    pub(crate) async fn get_clock_time(&self) -> Result<std::time::SystemTime, NodeError> {
        let response = send_request(self.build_get(routes::HEALTH)).await?;
        let date = response.headers().get("date").and_then(|value| value.to_str().ok());
        httpdate::parse_http_date(date.unwrap_or_default())
            .map_err(NodeError::from_invalid_response)
    }

    /// Reads a finalized chunk.
    pub async fn get_chunk(&self, shard: ShardId, height: Height) -> Result<Chunk, NodeError> {
        fetch_binary(self.build_get(&routes::format_chunk_path(shard, height))).await
    }

    /// Lists the retained snapshots of `shard`.
    pub async fn list_snapshots(&self, shard: ShardId) -> Result<SnapshotListResponse, NodeError> {
        let path = routes::format_snapshots_path(shard);
        let split_page = |page: SnapshotListResponse| (page.snapshots, page.next_to_height);
        let snapshots = self.fetch_archive_list(&path, split_page).await?;
        Ok(SnapshotListResponse { shard, snapshots, next_to_height: None })
    }

    /// Reads one part of a snapshot.
    pub async fn get_snapshot_part(
        &self,
        shard: ShardId,
        height: Height,
        index: u32,
    ) -> Result<Vec<u8>, NodeError> {
        fetch_bytes(self.build_get(&routes::format_snapshot_part_path(shard, height, index))).await
    }

    /// Lists the retained checkpoints.
    pub async fn list_checkpoints(&self) -> Result<CheckpointListResponse, NodeError> {
        let split_page = |page: CheckpointListResponse| (page.heights, page.next_to_height);
        let heights = self.fetch_archive_list(routes::CHECKPOINTS, split_page).await?;
        Ok(CheckpointListResponse { heights, next_to_height: None })
    }

    /// Returns the items of all pages in ascending order. The first page has the newest ones.
    async fn fetch_archive_list<P: serde::de::DeserializeOwned, T>(
        &self,
        path: &str,
        split_page: impl Fn(P) -> (Vec<T>, Option<Height>),
    ) -> Result<Vec<T>, NodeError> {
        /// Bounds the memory that a faulty node can take. It fits 68 years of default snapshots.
        const MAX_PAGE_COUNT: usize = 128;
        let (mut pages, mut query) =
            (Vec::new(), ArchiveListQuery { to_height: Some(Height(u64::MAX)) });
        while pages.len() < MAX_PAGE_COUNT {
            let (items, to_height) =
                split_page(fetch_json(self.build_get(path).query(&query)).await?);
            pages.push(items);
            if to_height.is_none() {
                return Ok(pages.into_iter().rev().flatten().collect());
            }
            query = ArchiveListQuery { to_height };
        }
        Err(NodeError::InvalidResponse(format!("the list has over {MAX_PAGE_COUNT} pages")))
    }

    /// Reads the encoded chain state after the block at `height`.
    pub async fn get_checkpoint(&self, height: Height) -> Result<Vec<u8>, NodeError> {
        fetch_bytes(self.build_get(&routes::format_checkpoint_path(height))).await
    }

    /// Reads the proofs of the epochs after `query.after`.
    pub async fn list_epochs(&self, query: EpochQuery) -> Result<EpochListResponse, NodeError> {
        parse_json(&fetch_bytes(self.build_get(routes::EPOCHS).query(&query)).await?)
    }

    /// Reads the current validators and the pending change.
    pub async fn list_validators(
        &self,
        query: ReadQuery,
    ) -> Result<ValidatorListResponse, NodeError> {
        parse_json(&fetch_bytes(self.build_get(routes::VALIDATORS).query(&query)).await?)
    }

    /// Reads the peer addresses that validators have announced.
    pub async fn list_addresses(&self) -> Result<basalt_api::AddressListResponse, NodeError> {
        fetch_json(self.build_get(routes::ADDRESSES)).await
    }

    /// Submits or checks a change of the validator set.
    pub async fn submit_change(
        &self,
        body: &ChangeRequest,
        query: impl Into<ChangeQuery>,
    ) -> Result<ChangeResponse, NodeError> {
        self.post_binary(routes::CHANGES, query.into(), body).await
    }

    /// Reads the genesis.
    pub async fn get_genesis(&self) -> Result<Genesis, NodeError> {
        parse_json(&fetch_bytes(self.build_get(routes::GENESIS)).await?)
    }

    /// Reads the node's diagnostics.
    pub async fn get_node_status(&self) -> Result<NodeStatusResponse, NodeError> {
        fetch_json(self.build_get(routes::NODE_STATUS)).await
    }

    /// Succeeds if the process serves requests.
    pub async fn check_health(&self) -> Result<(), NodeError> {
        fetch_bytes(self.build_get(routes::HEALTH)).await.map(drop)
    }

    /// Succeeds if the node has caught up with the chain.
    pub async fn check_readiness(&self) -> Result<(), NodeError> {
        fetch_bytes(self.build_get(routes::READINESS)).await.map(drop)
    }

    /// Reads the node's metrics in the Prometheus text format.
    pub async fn get_metrics(&self) -> Result<String, NodeError> {
        let body = fetch_bytes(self.build_get(routes::METRICS)).await?;
        String::from_utf8(body).map_err(NodeError::from_invalid_response)
    }

    fn build_request(&self, method: Method, path: &str, wait_ms: u32) -> RequestBuilder {
        let timeout = self.timeout + Duration::from_millis(wait_ms.min(MAX_WAIT_MS).into());
        self.start_request(method, path).timeout(timeout)
    }

    fn start_request(&self, method: Method, path: &str) -> RequestBuilder {
        let mut request = self.http_client.request(method, format!("{}{path}", self.request_url));
        if !self.request_url.contains('@') {
            request = self.token.add_header(request);
        }
        let Some(restarts) = &self.restarts else { return request };
        request.header(routes::INCARNATION_HEADER, restarts.spec.incarnation_id().to_string())
    }

    fn build_get(&self, path: &str) -> RequestBuilder {
        self.build_request(Method::GET, path, 0)
    }

    async fn post_binary<T: BorshDeserialize>(
        &self,
        path: &str,
        query: impl serde::Serialize,
        body: &impl BorshSerialize,
    ) -> Result<T, NodeError> {
        let request = self.build_request(Method::POST, path, 0).query(&query);
        let request = request.header(header::CONTENT_TYPE, BINARY_MEDIA_TYPE);
        fetch_binary(request.body(encoding::encode(body))).await
    }
}

fn get_wait_ms(query: TransactionQuery) -> u32 {
    query.wait.map_or(0, |_| query.timeout_ms.unwrap_or(DEFAULT_WAIT_MS))
}

fn check_item_count(item_count: usize, expected: usize) -> Result<(), NodeError> {
    if item_count == expected {
        return Ok(());
    }
    Err(NodeError::InvalidResponse(format!("item count is {item_count}, expected {expected}")))
}
