//! Verified reads with failover and monotonic heights.

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

use basalt_api::{ReadQuery, ShardListResponse};
use basalt_types::{Block, ChainSpec, Chunk, ChunkHeader, Hash, Height, ShardId};
use basalt_verify::check_chunk;
use rand::seq::SliceRandom;

use crate::{
    CallOptions, ClientError, Endpoint, EpochTracker, NodeClient, NodeError, NodePool,
    ScanProgress, TransportOptions,
    accounts::KnownInboxes,
    deadline::{apply_deadline, compute_deadline},
    head::HeadCache,
    past_accounts::ScannedBalances,
    sender::KeyChecks,
    verification::{Verifier, check_min_height},
};

const DEFAULT_TRANSACTION_TIMEOUT: Duration = Duration::from_secs(120);

/// After this time without a response to a read, the next node is asked too.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(500);

/// Timeouts and limits of a [`Client`]. No timeout counts the time in which a response arrives at
/// 2 KiB/s or more.
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// Maximum silence within one HTTP request, in addition to its server-side wait.
    pub request_timeout: Duration,
    /// Total time of a read, with all its requests and retries.
    pub read_timeout: Duration,
    /// Total time of a transaction, with all its attempts. A batch stops after this time without
    /// progress. It should exceed `expiry_blocks` block intervals, after which outcomes are final.
    /// The default of 120 s becomes 120 block intervals if those are longer, so that a refusal can end.
    pub transaction_timeout: Duration,
    /// Reads reflect every block that one of three nodes had finalized this long ago.
    pub max_staleness: Duration,
    /// Maximum lifetime of a signature. It is capped at half of the chain's `max_expiry_blocks`, or 4.
    pub expiry_blocks: u32,
    /// Whether to spread clients over the nodes. Otherwise earlier endpoints are preferred.
    pub shuffle_endpoints: bool,
    /// The access token, certificates and the proxy.
    pub transport: TransportOptions,
    /// Keeps what scans of the chunks before protocol version 5 have proved. Its files are trusted.
    pub scan_cache_directory: Option<PathBuf>,
    /// Reports the progress of such scans.
    pub scan_progress: Option<ScanProgress>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            request_timeout: Duration::from_secs(5),
            read_timeout: Duration::from_secs(15),
            transaction_timeout: DEFAULT_TRANSACTION_TIMEOUT,
            max_staleness: Duration::from_secs(1),
            expiry_blocks: 48,
            shuffle_endpoints: true,
            transport: TransportOptions::default(),
            scan_cache_directory: None,
            scan_progress: None,
        }
    }
}

/// A client of a network that trusts no single node. Share one instance between tasks.
pub struct Client {
    pub(crate) spec: Arc<ChainSpec>,
    pub(crate) options: ClientOptions,
    pub(crate) pool: NodePool,
    pub(crate) verifier: Verifier,
    pub(crate) epochs: EpochTracker,
    /// Locked during an update, so that concurrent calls share it.
    pub(crate) epochs_updated_at: tokio::sync::Mutex<Option<SystemTime>>,
    pub(crate) head_cache: HeadCache,
    pub(crate) key_checks: KeyChecks,
    pub(crate) first_record_height: tokio::sync::OnceCell<Height>,
    pub(crate) inboxes: KnownInboxes,
    /// The time that the last page of history took to arrive.
    pub(crate) page_duration: parking_lot::Mutex<Duration>,
    pub(crate) scanned_balances: ScannedBalances,
}

impl Client {
    /// Creates a client without sending a request. `spec` must come from a trusted genesis file.
    /// The client adds the epochs that it learns to it.
    pub fn new(
        spec: Arc<ChainSpec>,
        endpoints: impl IntoIterator<Item = impl Into<Endpoint>>,
        mut options: ClientOptions,
    ) -> Result<Self, ClientError> {
        if options.transaction_timeout == DEFAULT_TRANSACTION_TIMEOUT {
            options.transaction_timeout *= spec.parameters().block_interval_ms.max(1000);
            options.transaction_timeout /= 1000;
        }
        let mut endpoints: Vec<Endpoint> = endpoints.into_iter().map(Into::into).collect();
        if options.shuffle_endpoints {
            endpoints.shuffle(&mut rand::rng());
        }
        let pool = NodePool::with_transport(endpoints, options.request_timeout, &options.transport)
            .map_err(|error| ClientError::Configuration(error.to_string()))?
            .with_incarnation(spec.clone());
        let verifier = Verifier::new(spec.clone());
        Ok(Self {
            epochs: EpochTracker::new(spec.clone()),
            epochs_updated_at: Default::default(),
            spec,
            options,
            pool,
            verifier,
            head_cache: HeadCache::default(),
            key_checks: KeyChecks::default(),
            first_record_height: Default::default(),
            inboxes: Default::default(),
            page_duration: Default::default(),
            scanned_balances: Default::default(),
        })
    }

    /// Returns the total time of a transaction.
    pub fn get_transaction_timeout(&self) -> Duration {
        self.options.transaction_timeout
    }

    /// The chain's genesis and derived tables.
    pub fn spec(&self) -> &ChainSpec {
        &self.spec
    }

    /// Returns the greatest height whose commit this client has verified, or 0.
    pub fn get_verified_height(&self) -> Height {
        self.verifier.get_height()
    }

    /// Returns the height and hash of the highest block that this client has verified.
    pub fn get_verified_block(&self) -> Option<(Height, Hash)> {
        self.verifier.proofs.get_highest_block()
    }

    /// Returns the chain's time: the timestamp of the block at [`Self::get_verified_height`], or 0.
    pub fn get_verified_timestamp_ms(&self) -> u64 {
        self.verifier.get_timestamp_ms()
    }

    /// Returns the verified block at `height`, which must be finalized and retained.
    pub async fn get_block(&self, height: Height) -> Result<Arc<Block>, ClientError> {
        self.call_any(None, |node| self.fetch_block(node, height)).await
    }

    pub(crate) async fn fetch_block(
        &self,
        node: &NodeClient,
        height: Height,
    ) -> Result<Arc<Block>, NodeError> {
        let finalized = node.get_block(height).await?;
        self.verify_response(node, || self.verifier.verify_block(&finalized, height)).await
    }

    /// Returns the verified chunk of `header`, which must come from a verified block.
    pub async fn get_chunk(&self, header: &ChunkHeader) -> Result<Chunk, ClientError> {
        self.call_any(Some(header.shard), |node| async move {
            let chunk = node.get_chunk(header.shard, header.height).await?;
            check_chunk(header.compute_pointer(), &chunk)?;
            Ok(chunk)
        })
        .await
    }

    /// Returns the overview of all shards. It has no proof: this is one node's answer.
    pub async fn list_shards(&self) -> Result<ShardListResponse, ClientError> {
        self.read_at_head(None, |node, height| async move {
            let min_height = Some(height);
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
        let options = build_call_options(shard, self.options.read_timeout, HEDGE_DELAY);
        Ok(self.pool.call_any(options, request).await?)
    }

    /// Reads the head and passes its height to `request`, both within one `read_timeout`.
    pub(crate) async fn read_at_head<'a, T, F: Future<Output = Result<T, NodeError>>>(
        &'a self,
        shard: Option<ShardId>,
        request: impl Fn(&'a NodeClient, Height) -> F,
    ) -> Result<T, ClientError> {
        apply_deadline(self.options.read_timeout, async {
            let height = self.get_head_height().await?;
            self.call_any(shard, |node| request(node, height)).await
        })
        .await
    }

    /// Checks that `height`, which `node` reported without a proof, is finalized and not stale.
    pub(crate) async fn confirm_height(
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
}

pub(crate) fn build_call_options(
    shard: Option<ShardId>,
    timeout: Duration,
    hedge_delay: Duration,
) -> CallOptions {
    CallOptions {
        shard,
        hedge_delay,
        deadline: compute_deadline(timeout),
        cancels_at_deadline: true,
    }
}
