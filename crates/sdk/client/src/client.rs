//! Verified reads with failover and monotonic heights.

use std::{sync::Arc, time::Duration};

use basalt_api::{
    AccountQuery, AccountResponse, ErrorCode, HeadQuery, ReadQuery, ShardListResponse,
    StatementQuery, StatementResponse,
};
use basalt_types::{AccountId, Block, ChainSpec, Chunk, ChunkHeader, Height, ShardId};
use futures::{StreamExt, stream};
use tokio::{sync::Mutex, time::Instant};

use crate::{
    ClientError, Endpoint, NodeClient, NodeError,
    node_pool::NodePool,
    verification::{Verifier, check_min_height},
};

/// Number of nodes whose verified heads are compared, so that one of them may be stale.
const HEAD_CONFIRMATION_COUNT: usize = 2;
/// Server-side wait for a height, in block intervals.
const HEAD_WAIT_BLOCKS: u32 = 3;

/// Timeouts and limits of a [`Client`].
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// Timeout of one HTTP request, in addition to its server-side wait.
    pub request_timeout: Duration,
    /// A read starts no retry after this time.
    pub read_timeout: Duration,
    /// A transaction starts no retry after this time, and a batch stops after this time without
    /// progress. It should exceed `expiry_blocks` block intervals, after which outcomes are final.
    pub transaction_timeout: Duration,
    /// Reads reflect every block that two nodes had finalized this long ago.
    pub max_staleness: Duration,
    /// Maximum lifetime of a signature. It is capped at half of the chain's `max_expiry_blocks`.
    pub expiry_blocks: u32,
    /// Whether to spread clients over the nodes. Otherwise earlier endpoints are preferred.
    pub shuffle_endpoints: bool,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            request_timeout: Duration::from_secs(5),
            read_timeout: Duration::from_secs(15),
            transaction_timeout: Duration::from_secs(120),
            max_staleness: Duration::from_secs(1),
            expiry_blocks: 48,
            shuffle_endpoints: true,
        }
    }
}

/// A client of a network that trusts no single node. Share one instance between tasks.
pub struct Client {
    pub(crate) spec: Arc<ChainSpec>,
    pub(crate) options: ClientOptions,
    pub(crate) pool: NodePool,
    pub(crate) verifier: Verifier,
    head_refreshed_at: Mutex<Option<Instant>>,
}

impl Client {
    /// Creates a client without sending a request. `spec` must come from a trusted genesis file.
    pub fn new(
        spec: Arc<ChainSpec>,
        endpoints: impl IntoIterator<Item = impl Into<Endpoint>>,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        let pool = NodePool::new(endpoints.into_iter().map(Into::into).collect(), &options)?;
        let verifier = Verifier::new(spec.clone());
        Ok(Self { spec, options, pool, verifier, head_refreshed_at: Mutex::default() })
    }

    /// The chain's genesis and derived tables.
    pub fn spec(&self) -> &ChainSpec {
        &self.spec
    }

    /// Returns the greatest height whose commit this client has verified, or 0.
    pub fn get_verified_height(&self) -> Height {
        self.verifier.get_height()
    }

    /// Returns the finalized height, asking two nodes unless it did so within `max_staleness`.
    /// One answer suffices if no other node gives a valid one.
    pub async fn get_head_height(&self) -> Result<Height, ClientError> {
        let called_at = Instant::now();
        let deadline = called_at + self.options.read_timeout;
        let mut refreshed_at = self.head_refreshed_at.lock().await;
        while refreshed_at.is_none_or(|time| time + self.options.max_staleness <= called_at) {
            match self.refresh_head(self.verifier.get_min_height(), deadline).await {
                Ok(()) => *refreshed_at = Some(Instant::now()),
                Err(error) if Instant::now() >= deadline => return Err(error),
                Err(_) => tokio::time::sleep(self.get_block_interval()).await,
            }
        }
        Ok(self.get_verified_height())
    }

    /// Starts from the heads that two nodes have now, which saves the 1 to 2 blocks of the first
    /// read's barrier. Later reads may then miss a block that another client has already seen.
    pub async fn skip_read_barrier(&self) -> Result<(), ClientError> {
        let min_height = self.get_verified_height().max(Height(1));
        self.refresh_head(Some(min_height), Instant::now() + self.options.request_timeout).await?;
        *self.head_refreshed_at.lock().await = Some(Instant::now());
        Ok(())
    }

    /// Waits until `height` is finalized, and returns the verified height.
    pub async fn wait_for_height(&self, height: Height) -> Result<Height, ClientError> {
        if self.get_verified_height() < height {
            let request = |node| self.fetch_head(node, Some(height));
            self.pool.call_any(None, self.options.transaction_timeout, request).await?;
        }
        Ok(self.get_verified_height())
    }

    /// Returns the proved state of `account`, or `None` if it is proved not to exist.
    pub async fn get_account(
        &self,
        account: AccountId,
    ) -> Result<Option<AccountResponse>, ClientError> {
        self.get_head_height().await?;
        self.call_any(Some(self.spec.get_shard(account)), |node| self.fetch_account(node, account))
            .await
    }

    /// Returns the proved number of accounts in `shard`. An account exists exactly if its leaf
    /// index is below this number.
    pub async fn get_account_count(&self, shard: ShardId) -> Result<u32, ClientError> {
        // Every shard has a first account, and its proof includes the shard's summary.
        let first_account = AccountId::from_leaf_index(shard, 0, self.spec.shard_count());
        let proof = self.get_account(first_account).await?.and_then(|account| account.proof);
        Ok(proof.map_or(0, |proof| proof.shard.summary.0.account_count))
    }

    /// Returns the verified block at `height`, which must be finalized and retained.
    pub async fn get_block(&self, height: Height) -> Result<Arc<Block>, ClientError> {
        self.call_any(None, |node| async move {
            self.verifier.verify_block(node.get_block(height).await?, height)
        })
        .await
    }

    /// Returns the verified chunk of `header`, which must come from a verified block.
    pub async fn get_chunk(&self, header: &ChunkHeader) -> Result<Chunk, ClientError> {
        self.call_any(Some(header.shard), |node| async move {
            let chunk = node.get_chunk(header.shard, header.height).await?;
            if chunk.header != *header || chunk.body.compute_hash() != header.body_hash {
                return Err(NodeError::from_invalid_response("the chunk does not match its block"));
            }
            Ok(chunk)
        })
        .await
    }

    /// Returns one page of a statement. Statements have no proof: this is one node's answer.
    pub async fn get_statement(
        &self,
        account: AccountId,
        query: StatementQuery,
    ) -> Result<StatementResponse, ClientError> {
        let min_height = query.min_height.max(Some(self.get_head_height().await?));
        self.call_any(Some(self.spec.get_shard(account)), |node| async move {
            let page = node.get_statement(account, StatementQuery { min_height, ..query }).await?;
            self.confirm_height(node, page.height, min_height).await?;
            Ok(page)
        })
        .await
    }

    /// Returns the overview of all shards. It has no proof: this is one node's answer.
    pub async fn list_shards(&self) -> Result<ShardListResponse, ClientError> {
        let min_height = Some(self.get_head_height().await?);
        self.call_any(None, |node| async move {
            let response = node.list_shards(ReadQuery { min_height }).await?;
            self.confirm_height(node, response.height, min_height).await?;
            Ok(response)
        })
        .await
    }

    pub(crate) fn get_block_interval(&self) -> Duration {
        Duration::from_millis(self.spec.parameters().block_interval_ms.into())
    }

    pub(crate) async fn call_any<'a, T, F: Future<Output = Result<T, NodeError>>>(
        &'a self,
        shard: Option<ShardId>,
        request: impl Fn(&'a NodeClient) -> F,
    ) -> Result<T, ClientError> {
        self.pool.call_any(shard, self.options.read_timeout, request).await
    }

    async fn refresh_head(
        &self,
        min_height: Option<Height>,
        deadline: Instant,
    ) -> Result<(), ClientError> {
        let indexes = self.pool.rank_nodes();
        let mut last_failure = (indexes[0], NodeError::Transport("read_timeout passed".to_owned()));
        // The additional request hides the latency of one unresponsive node.
        let results = stream::iter(indexes)
            .map(|index| async move {
                (index, self.fetch_head(self.pool.get_node(index), min_height).await)
            })
            .buffer_unordered(HEAD_CONFIRMATION_COUNT + 1);
        let mut results = std::pin::pin!(results.take_until(tokio::time::sleep_until(deadline)));
        let mut confirmation_count = 0;
        while confirmation_count < HEAD_CONFIRMATION_COUNT
            && let Some((index, result)) = results.next().await
        {
            match result {
                Ok(()) => confirmation_count += 1,
                Err(error) => {
                    self.pool.demote_node(index, Some(&error));
                    last_failure = (index, error);
                }
            }
        }
        if confirmation_count > 0 {
            return Ok(());
        }
        let api_url = self.pool.get_node(last_failure.0).api_url().to_owned();
        Err(ClientError::Unavailable { api_url, last_error: last_failure.1.into() })
    }

    async fn fetch_head(
        &self,
        node: &NodeClient,
        min_height: Option<Height>,
    ) -> Result<(), NodeError> {
        let timeout_ms = Some(HEAD_WAIT_BLOCKS * self.spec.parameters().block_interval_ms);
        let head = node.get_head(HeadQuery { min_height, timeout_ms }).await?;
        if head.chain_id != *self.spec.chain_id() {
            let cause = format!("chain_id is {}, expected {}", head.chain_id, self.spec.chain_id());
            return Err(NodeError::InvalidResponse(cause));
        }
        self.verifier.verify_head(&head)?;
        check_min_height(head.height, min_height)
    }

    /// Checks that `height`, which `node` reported without a proof, is finalized and not stale.
    async fn confirm_height(
        &self,
        node: &NodeClient,
        height: Height,
        min_height: Option<Height>,
    ) -> Result<(), NodeError> {
        if height > self.get_verified_height() {
            self.fetch_head(node, Some(height)).await?;
        }
        check_min_height(height, min_height)
    }

    async fn fetch_account(
        &self,
        node: &NodeClient,
        account: AccountId,
    ) -> Result<Option<AccountResponse>, NodeError> {
        let min_height = self.verifier.get_min_height();
        let query = AccountQuery { min_height, height: None, proof: Some(true) };
        match node.get_account(account, query).await {
            Ok(response) => {
                self.verifier.verify_account(&response, account)?;
                check_min_height(response.height, min_height).map(|()| Some(response))
            }
            Err(NodeError::Problem(problem)) if problem.code == ErrorCode::AccountNotFound => {
                self.verifier.verify_unopened_account(&problem, account)?;
                check_min_height(problem.height.unwrap_or_default(), min_height).map(|()| None)
            }
            Err(error) => Err(error),
        }
    }
}
