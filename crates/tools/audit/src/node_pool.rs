//! Fetches each record through the SDK's node pool, with limits on concurrent requests.

use std::sync::Arc;
use std::time::Duration;

use basalt_api::{HeadQuery, HeadResponse};
use basalt_chain::ChainHead;
use basalt_client::{
    CallOptions, Endpoint, EpochTracker, NodeClient, NodeError, build_http_client,
};
use basalt_files::NetworkNode;
use basalt_types::{BlockHeader, ChainSpec, Hash, Height, ShardId};
use basalt_verify::ProofVerifier;
use futures::{StreamExt, stream};
use tokio::sync::{Mutex, Semaphore};
use tokio::time::Instant;

use crate::{AuditError, Record, Result};

/// Concurrent requests over all shards. At a round trip of 160 ms this gives 3,200 a second.
const MAX_TOTAL_SHARD_REQUESTS: usize = 512;
/// Concurrent requests for blocks, and for any one shard.
const MAX_ROUTE_REQUESTS: usize = 32;
/// Number of nodes that are asked at once for the head or for a listing.
const MAX_QUERIED_NODES: usize = 32;
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const HEAD_WAIT_MS: u32 = 2000;
/// After this time without a response, the request is also sent to the next node.
const HEDGE_DELAY: Duration = Duration::from_secs(3);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) type NodeResult<T> = std::result::Result<T, NodeError>;

/// Reports a response that failed verification.
pub(crate) fn reject_response(cause: impl ToString) -> NodeError {
    NodeError::InvalidResponse(cause.to_string())
}

/// Replaces the `shards` of each node that answers by those whose state it has now. A replica without
/// its state waits for it before it routes a request, which takes seconds for each record.
pub(crate) async fn update_shard_lists(nodes: &mut [NetworkNode]) -> Result<()> {
    let http_client = build_http_client().map_err(|error| AuditError::Client(error.into()))?;
    let updates = stream::iter(nodes).for_each_concurrent(MAX_TOTAL_SHARD_REQUESTS, async |node| {
        let client = NodeClient::new(http_client.clone(), &node.api_url);
        if let Ok(status) = client.with_timeout(STATUS_TIMEOUT).get_node_status().await {
            let shards = status.shards.iter().filter(|stored| stored.state_height.is_some());
            node.shards = shards.map(|stored| stored.shard).collect();
        }
    });
    updates.await;
    Ok(())
}

/// The nodes of one network, none of which is trusted.
pub struct NodePool {
    pub(crate) spec: Arc<ChainSpec>,
    epochs: EpochTracker,
    /// The result of [`Self::select_verifier`], with the epoch that was then the latest.
    proofs: Mutex<Option<(u32, Arc<ProofVerifier>)>>,
    nodes: basalt_client::NodePool,
    chain_permits: Semaphore,
    shard_permits: Vec<Semaphore>,
    retry_timeout: Duration,
}

impl NodePool {
    /// Creates a pool that retries a temporarily unavailable record for `retry_timeout`.
    pub fn new(
        spec: Arc<ChainSpec>,
        nodes: &[NetworkNode],
        retry_timeout: Duration,
    ) -> Result<Arc<Self>> {
        let build_endpoint = |node: &NetworkNode| Endpoint {
            api_url: node.api_url.clone(),
            shards: node.shards.clone(),
        };
        let nodes = basalt_client::NodePool::new(
            nodes.iter().map(build_endpoint).collect(),
            REQUEST_TIMEOUT,
        )
        .map_err(|error| AuditError::Client(error.into()))?
        .with_incarnation(spec.clone());
        let max_shard_requests = (MAX_TOTAL_SHARD_REQUESTS / usize::from(spec.shard_count()))
            .clamp(1, MAX_ROUTE_REQUESTS);
        let shard_permits =
            spec.iter_shards().map(|_| Semaphore::new(max_shard_requests)).collect();
        let chain_permits = Semaphore::new(MAX_ROUTE_REQUESTS);
        let (epochs, proofs) = (EpochTracker::new(spec.clone()), Mutex::default());
        Ok(Arc::new(Self {
            spec,
            epochs,
            proofs,
            nodes,
            chain_permits,
            shard_permits,
            retry_timeout,
        }))
    }

    /// Returns the node that the next request for `shard` goes to.
    pub(crate) fn get_preferred_node(&self, shard: ShardId) -> NodeClient {
        self.nodes.get_preferred_node(shard).clone()
    }

    async fn call_nodes<T, F: Future<Output = NodeResult<T>>>(
        &self,
        record: Record,
        response_count: usize,
        request: impl Fn(NodeClient) -> F,
    ) -> Result<Vec<T>> {
        let shard = match record {
            Record::Chunk(shard, _) | Record::Snapshot(shard, _) => Some(shard),
            Record::Head { .. } | Record::LatestHead | Record::Block(_) | Record::Checkpoint(_) => {
                None
            }
        };
        let permits =
            shard.map_or(&self.chain_permits, |shard| &self.shard_permits[shard.as_index()]);
        let _permit = permits.acquire().await;
        let deadline = Instant::now() + self.retry_timeout;
        let options =
            CallOptions { shard, hedge_delay: HEDGE_DELAY, deadline, cancels_at_deadline: false };
        let call = self.nodes.call_several(response_count, options, |node| request(node.clone()));
        call.await.map_err(|failures| AuditError::Unavailable {
            record,
            causes: failures.to_string(),
            is_retryable: failures.is_temporary(),
        })
    }

    /// Returns the first success of `request`, which must verify the response.
    pub(crate) async fn fetch_record<T, F: Future<Output = NodeResult<T>>>(
        &self,
        record: Record,
        request: impl Fn(NodeClient) -> F,
    ) -> Result<T> {
        Ok(self.call_nodes(record, 1, request).await?.remove(0))
    }

    /// Returns the unverified responses of several nodes that may have `record`: at least one.
    pub(crate) async fn query_several_nodes<T, F: Future<Output = NodeResult<T>>>(
        &self,
        record: Record,
        request: impl Fn(NodeClient) -> F,
    ) -> Result<Vec<T>> {
        self.call_nodes(record, MAX_QUERIED_NODES, |node| request(node.with_timeout(QUERY_TIMEOUT)))
            .await
    }

    /// Returns the highest finalized header of several nodes, once it reaches `min_height`.
    pub(crate) async fn fetch_head(&self, min_height: Height) -> Result<BlockHeader> {
        let head = self.query_highest_head(min_height).await?;
        self.verify_final_header(&head).await.map(|()| head)
    }

    /// Like [`Self::fetch_head`], but verifies only the header's commit.
    async fn query_highest_head(&self, min_height: Height) -> Result<BlockHeader> {
        // `min_height` avoids the read barrier, so that a halted chain can be audited too.
        let query = HeadQuery { min_height: Some(min_height), timeout_ms: Some(HEAD_WAIT_MS) };
        let request = |node: NodeClient| async move {
            match self.fetch_node_head(&node, query).await? {
                header if header.height >= min_height => Ok(header),
                header => Err(reject_response(format!("the head has height {}", header.height))),
            }
        };
        let headers = self.query_several_nodes(Record::Head { min_height }, request).await?;
        self.epochs.check_conflict().map_err(|error| AuditError::Client(error.into()))?;
        // Retired keys can sign a greater height, but no header of a later epoch.
        let head = headers.iter().max_by_key(|header| (header.epoch, header.height));
        Ok(head.expect("at least one node has responded").clone())
    }

    /// Returns the verifier that links the blocks of ended epochs. If no node has a block of the latest
    /// epoch, it links them to the header in that epoch's proof, because no descendant exists.
    async fn select_verifier(&self) -> Result<Arc<ProofVerifier>> {
        let get_epoch = || self.spec.get_latest_validators().epoch();
        let mut selected = self.proofs.lock().await;
        if let Some((_, proofs)) = selected.as_ref().filter(|(epoch, _)| *epoch == get_epoch()) {
            return Ok(proofs.clone());
        }
        let head_epoch = self.query_highest_head(Height(1)).await?.epoch;
        let (epoch, mut spec) = (get_epoch(), self.spec.clone());
        if head_epoch < epoch {
            let header = spec.list_epoch_proofs(epoch - 1, 1).remove(0).last_header.header;
            // The copy keeps this hash out of saved files. An earlier trusted hash takes precedence.
            spec = Arc::new(spec.clone_through_epoch(epoch));
            let _ = spec.add_trusted_hash(header.height, header.compute_hash());
        }
        Ok(selected.insert((epoch, Arc::new(ProofVerifier::new(spec)))).1.clone())
    }

    /// Checks that the block with `hash`, whose commit of `epoch` is verified, is final even if that
    /// epoch has ended or the chain has forked. Its ancestors then are too.
    async fn verify_finality(&self, epoch: u32, height: Height, hash: Hash) -> Result<()> {
        let is_current = epoch == self.spec.get_latest_validators().epoch();
        if height == Height(0) || (is_current && !self.spec.precedes_fork_end(height)) {
            return Ok(());
        }
        let proofs = &*self.select_verifier().await?;
        let fetch_descendant = |height| {
            self.fetch_record(Record::Block(height), move |node| async move {
                self.epochs.fetch_descendant(proofs, &node, height).await.map(drop)
            })
        };
        match proofs.link_height(height, fetch_descendant).await? {
            expected if expected == hash => Ok(()),
            expected => Err(AuditError::ForgedBlock { height, hash, expected }),
        }
    }

    /// Runs [`Self::verify_finality`] on `header`.
    pub(crate) async fn verify_final_header(&self, header: &BlockHeader) -> Result<()> {
        self.verify_finality(header.epoch, header.height, header.compute_hash()).await
    }

    /// Runs [`Self::verify_finality`] on the block of `head`.
    pub(crate) async fn verify_final_head(&self, head: &ChainHead) -> Result<()> {
        let (height, next) = (head.height(), head.validators());
        let epoch = next.epoch() - u32::from(next.first_height() > height);
        self.verify_finality(epoch, height, head.hash()).await
    }

    /// Returns the verified head of `node`, after comparing its epochs with the known ones.
    pub(crate) async fn fetch_node_head(
        &self,
        node: &NodeClient,
        query: HeadQuery,
    ) -> NodeResult<BlockHeader> {
        let HeadResponse { header, commit, .. } = node.get_head(query).await?;
        let verify_commit = || self.spec.verify_commit(&header.0, &commit.0);
        if verify_commit().is_err() {
            self.epochs.fetch_epochs(node).await?;
            verify_commit().map_err(reject_response)?;
        }
        Ok(header.0)
    }
}
