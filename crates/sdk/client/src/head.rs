//! The client's view of the latest finalized block.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering},
    time::Duration,
};

use basalt_api::HeadQuery;
use basalt_types::Height;
use tokio::{
    sync::Mutex,
    time::{Instant, timeout_at},
};

use crate::{
    Client, ClientError, NodeClient, NodeError,
    client::{HEDGE_DELAY, build_call_options},
    deadline::apply_deadline,
    node_pool::MAX_COMPARED_NODES,
    verification::check_min_height,
};

/// Number of nodes whose verified heads are compared, so that one of them may be stale.
const HEAD_CONFIRMATION_COUNT: usize = 2;
/// Server-side wait for a height, in block intervals.
pub(crate) const HEAD_WAIT_BLOCKS: u32 = 3;
/// Maximum duration of a read barrier on a healthy network, in block intervals.
const BARRIER_BLOCKS: u32 = 2;
/// With longer blocks, a node queries a quorum after this time.
const MAX_BARRIER_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct HeadCache {
    /// Locked during a refresh, so that concurrent calls share it.
    refreshed_at: Mutex<Option<Instant>>,
    has_passed_barrier: AtomicBool,
    saved_height: AtomicU64,
}

impl Client {
    /// Returns the finalized height, asking two nodes unless it did so within `max_staleness`.
    /// One answer suffices if no other node gives a valid one. The first call uses a read barrier.
    pub async fn get_head_height(&self) -> Result<Height, ClientError> {
        self.refresh_head(true).await?;
        self.check_saved_height().await?;
        Ok(self.get_verified_height())
    }

    /// Returns the timestamp of the head, from which to count a deadline. That of
    /// [`Self::get_verified_timestamp_ms`] is as old as the client's last read.
    pub async fn get_chain_time_ms(&self) -> Result<u64, ClientError> {
        self.get_head_height().await?;
        Ok(self.get_verified_timestamp_ms())
    }

    /// Continues from the `height` that an earlier process has verified. Reads fail below it. A height
    /// is valid only in the incarnation in which it was saved.
    pub fn with_saved_height(self, height: Height) -> Self {
        self.head_cache.saved_height.store(height.0, Ordering::SeqCst);
        self
    }

    /// Returns the height to save for [`Self::with_saved_height`].
    pub fn get_saved_height(&self) -> Height {
        Height(self.head_cache.saved_height.load(Ordering::SeqCst)).max(self.get_verified_height())
    }

    fn get_barrier_duration(&self) -> Duration {
        (self.get_block_interval() * BARRIER_BLOCKS).min(MAX_BARRIER_DURATION)
    }

    async fn check_saved_height(&self) -> Result<(), ClientError> {
        let saved_height = self.get_saved_height();
        if saved_height <= self.get_verified_height() {
            return Ok(());
        }
        let hedge_delay = HEDGE_DELAY + self.get_barrier_duration();
        let options = build_call_options(None, self.options.read_timeout, hedge_delay);
        let node_count = self.pool.get_node_count().min(MAX_COMPARED_NODES);
        let request = |node| self.fetch_head(node, None);
        self.pool.call_several(node_count, options, request).await?;
        let height = self.get_verified_height();
        if height < saved_height {
            return Err(ClientError::from_several_nodes(NodeError::InvalidResponse(format!(
                "height {height} is below the saved height {saved_height}; name a node that is current"
            ))));
        }
        Ok(())
    }

    /// Like [`Self::get_head_height`], but never waits for a read barrier.
    pub(crate) async fn get_recent_height(&self) -> Result<Height, ClientError> {
        self.refresh_head(false).await
    }

    /// Starts from the heads that two nodes have now, which saves the 1 to 2 blocks of the first
    /// read's barrier. Later reads may then miss a block that another client has already seen.
    pub async fn skip_read_barrier(&self) -> Result<(), ClientError> {
        self.get_recent_height().await?;
        self.head_cache.has_passed_barrier.store(true, Ordering::SeqCst);
        Ok(())
    }

    /// Waits until `height` is finalized, and returns the verified height.
    pub async fn wait_for_height(&self, height: Height) -> Result<Height, ClientError> {
        if self.get_verified_height() < height {
            let hedge_delay = self.get_block_interval() + HEDGE_DELAY;
            let options = build_call_options(None, self.options.transaction_timeout, hedge_delay);
            self.pool.wait_for_any(options, |node| self.fetch_head(node, Some(height))).await?;
        }
        Ok(self.get_verified_height())
    }

    async fn refresh_head(&self, requires_barrier: bool) -> Result<Height, ClientError> {
        self.check_incarnation()?;
        let HeadCache { refreshed_at, has_passed_barrier, .. } = &self.head_cache;
        let called_at = Instant::now();
        let mut options = build_call_options(None, self.options.read_timeout, HEDGE_DELAY);
        let mut refreshed_at = timeout_at(options.deadline, refreshed_at.lock()).await.ok();
        let uses_barrier = requires_barrier && !has_passed_barrier.load(Ordering::SeqCst);
        let is_fresh = |time: Instant| called_at < time + self.options.max_staleness;
        if uses_barrier || !refreshed_at.as_ref().is_some_and(|time| time.is_some_and(is_fresh)) {
            // This also finds the silent nodes, which the requests for the head then avoid.
            apply_deadline(options.deadline - Instant::now(), self.renew_trust()).await?;
            let min_height = (!uses_barrier).then(|| self.verifier.get_min_height());
            options.hedge_delay +=
                if uses_barrier { self.get_barrier_duration() } else { Duration::ZERO };
            let request = |node| self.fetch_head(node, min_height);
            self.pool.call_several(HEAD_CONFIRMATION_COUNT, options, request).await?;
            has_passed_barrier.fetch_or(uses_barrier, Ordering::SeqCst);
            if let Some(time) = &mut refreshed_at {
                **time = Some(Instant::now());
            }
        }
        Ok(self.get_verified_height())
    }

    pub(crate) async fn fetch_head(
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
        self.verify_response(node, || self.verifier.verify_head(&head)).await?;
        check_min_height(head.height, min_height)
    }
}
