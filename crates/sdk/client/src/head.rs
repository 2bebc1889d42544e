//! The client's view of the latest finalized block.

use std::{
    ops::Range,
    sync::atomic::{AtomicBool, AtomicI64, Ordering},
    time::{Duration, UNIX_EPOCH},
};

use basalt_api::HeadQuery;
use basalt_types::Height;
use tokio::{
    sync::Mutex,
    time::{Instant, timeout_at},
};

use crate::{
    CallOptions, Client, ClientError, NodeClient, NodeError,
    client::{HEDGE_DELAY, build_call_options},
    deadline::apply_deadline,
    node_pool::{DEMOTION_DURATION, MAX_COMPARED_NODES},
    verification::check_min_height,
};

/// Number of nodes whose verified heads are compared, so that all but one may be stale.
const HEAD_CONFIRMATION_COUNT: usize = 3;
/// A head is overdue once it is this many block intervals and `CLOCK_TOLERANCE` old.
const MAX_HEAD_AGE_BLOCKS: u32 = 2;
const CLOCK_TOLERANCE: Duration = Duration::from_secs(1);
/// Validators make up for a smaller lag of the chain's time without a pause.
const MAX_TIME_STEP: Duration = Duration::from_secs(60);
/// The first blocks after a halt can have been proposed before it, and so have its time.
const TIME_CONFIRMATION_BLOCKS: u64 = 3;
/// Server-side wait for a height, in block intervals.
pub(crate) const HEAD_WAIT_BLOCKS: u32 = 3;
/// Maximum duration of a read barrier on a healthy network, in block intervals.
const BARRIER_BLOCKS: u32 = 2;
/// With longer blocks, a node queries a quorum after this time.
const MAX_BARRIER_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct HeadCache {
    /// The period of the last refresh. It is locked during one, so that concurrent calls share it.
    refreshed_at: Mutex<Option<Range<Instant>>>,
    has_passed_barrier: AtomicBool,
    /// The local time minus that of a current head.
    clock_lead_ms: AtomicI64,
}

/// Which nodes a refresh asks.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Refresh {
    /// None, if the last refresh was within `max_staleness`.
    Cached,
    /// Some nodes, for the heads that they have.
    Direct,
    /// Some nodes, for their heads after a read barrier.
    Barrier,
}

/// Returns the local Unix time.
pub(crate) fn get_local_time_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl Client {
    /// Returns the finalized height, asking three nodes unless it did so within `max_staleness`.
    /// One answer suffices if no other node gives a valid one. The first call uses a read barrier.
    pub async fn get_head_height(&self) -> Result<Height, ClientError> {
        self.read_head(Refresh::Cached).await
    }

    /// Like [`Self::get_head_height`], for a read that ends at the head and so must not use a cached
    /// one. A read that needs `height` gets a head below it only after a read barrier.
    pub(crate) async fn fetch_head_height(
        &self,
        height: Option<Height>,
    ) -> Result<Height, ClientError> {
        let has_passed_barrier = self.head_cache.has_passed_barrier.load(Ordering::SeqCst);
        let head_height = self.read_head(Refresh::Direct).await?;
        if has_passed_barrier && height > Some(head_height) {
            return self.read_head(Refresh::Barrier).await;
        }
        Ok(head_height)
    }

    async fn read_head(&self, refresh: Refresh) -> Result<Height, ClientError> {
        self.refresh_head(refresh, true).await?;
        self.check_saved_height().await?;
        Ok(self.get_verified_height())
    }

    /// Returns the timestamp of the head, from which to count a deadline. It fails while the chain
    /// is halted or resumes. [`Self::get_verified_timestamp_ms`] is as old as the client's last read.
    pub async fn get_chain_time_ms(&self) -> Result<u64, ClientError> {
        self.get_head_height().await?;
        self.wait_for_current_time().await?;
        Ok(self.get_verified_timestamp_ms())
    }

    /// Waits until the head's time is current. If new blocks remain overdue although the chain does
    /// not resume after a halt, it is the local clock that is ahead.
    pub(crate) async fn wait_for_current_time(&self) -> Result<(), ClientError> {
        let build_error = |cause: &str| {
            ClientError::from_several_nodes(NodeError::Undecided(format!(
                "the chain's time is {} s before the local time, and {cause}",
                self.measure_clock_lead_ms() / 1000
            )))
        };
        let wait_duration = self.get_block_interval() * TIME_CONFIRMATION_BLOCKS as u32;
        apply_deadline(self.options.read_timeout + wait_duration, async {
            let last_height =
                self.get_recent_height().await?.saturating_add(TIME_CONFIRMATION_BLOCKS);
            while self.is_head_overdue() && self.get_verified_height() < last_height {
                match self.wait_for_height(self.get_verified_height().next()).await {
                    Err(ClientError::Unavailable { last_error, .. })
                        if last_error.is_temporary() =>
                    {
                        return Err(build_error("no node has a later block"));
                    }
                    result => result?,
                };
            }
            if self.is_head_overdue() {
                // The node that has answered may be replaying old blocks.
                self.refresh_head(Refresh::Direct, false).await?;
                if self.is_chain_resuming().await {
                    return Err(build_error("the validators resume after a halt"));
                }
                self.head_cache.clock_lead_ms.store(self.measure_clock_lead_ms(), Ordering::SeqCst);
            }
            Ok(())
        })
        .await
    }

    /// Returns whether a node claims that the validators hold the chain's time. No proof shows that.
    async fn is_chain_resuming(&self) -> bool {
        let options = build_call_options(None, self.options.request_timeout, HEDGE_DELAY);
        let request = async |node: NodeClient| {
            Ok(matches!(node.check_readiness().await,
                Err(NodeError::Problem(problem)) if problem.detail.ends_with("resuming")))
        };
        let claims = self.pool.poll_nodes(MAX_COMPARED_NODES, options, &request).await;
        claims.is_ok_and(|claims| claims.contains(&true))
    }

    /// Returns whether the nodes claim that payments wait for the chain's time: a validator holds it, or
    /// each node's clock is over a minute past the verified head. Read the head first.
    pub async fn is_chain_time_behind(&self) -> bool {
        let head_time = UNIX_EPOCH + Duration::from_millis(self.get_verified_timestamp_ms());
        let options = build_call_options(None, self.options.request_timeout, HEDGE_DELAY);
        let request = async |node: NodeClient| node.get_clock_time().await;
        let times = self.pool.poll_nodes(MAX_COMPARED_NODES, options, &request).await;
        let min_time = times.into_iter().flatten().min();
        min_time.is_some_and(|time| time > head_time + MAX_TIME_STEP)
            || self.is_chain_resuming().await
    }

    fn measure_clock_lead_ms(&self) -> i64 {
        get_local_time_ms() as i64 - self.get_verified_timestamp_ms() as i64
    }

    /// Returns whether a chain that finalizes blocks has a later one than the verified head.
    fn is_head_overdue(&self) -> bool {
        let lead_ms = self.measure_clock_lead_ms();
        let min_lead_ms = self.head_cache.clock_lead_ms.fetch_min(lead_ms, Ordering::SeqCst);
        let max_age = self.get_block_interval() * MAX_HEAD_AGE_BLOCKS + CLOCK_TOLERANCE;
        lead_ms - min_lead_ms > max_age.as_millis() as i64
    }

    /// Continues from the `height` that an earlier process has verified. Reads fail below it. A height
    /// is valid only in the incarnation in which it was saved.
    pub fn with_saved_height(mut self, height: Height) -> Self {
        self.verifier.saved_height = height;
        self
    }

    /// Returns the height to save for [`Self::with_saved_height`].
    pub fn get_saved_height(&self) -> Height {
        self.verifier.saved_height.max(self.get_verified_height())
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
                "height {height} is below the saved height {saved_height}; name a node that is current, \
                 or delete genesis.height beside the genesis if the chain was restored"
            ))));
        }
        Ok(())
    }

    /// Like [`Self::get_head_height`], but never waits for a read barrier.
    pub async fn get_recent_height(&self) -> Result<Height, ClientError> {
        self.refresh_head(Refresh::Cached, false).await
    }

    /// Starts from the heads that three nodes have now, which saves the 1 to 2 blocks of the first
    /// read's barrier. Later reads may then miss a block that another client has already seen.
    pub async fn skip_read_barrier(&self) -> Result<(), ClientError> {
        self.get_recent_height().await?;
        self.head_cache.has_passed_barrier.store(true, Ordering::SeqCst);
        Ok(())
    }

    /// Waits until `height` is finalized, and returns the verified height.
    pub async fn wait_for_height(&self, height: Height) -> Result<Height, ClientError> {
        let height = height.max(self.verifier.saved_height);
        if self.get_verified_height() < height {
            let hedge_delay = self.get_block_interval() + HEDGE_DELAY;
            let options = build_call_options(None, self.options.transaction_timeout, hedge_delay);
            self.pool.wait_for_any(options, |node| self.fetch_head(node, Some(height))).await?;
        }
        Ok(self.get_verified_height())
    }

    async fn refresh_head(
        &self,
        refresh: Refresh,
        requires_barrier: bool,
    ) -> Result<Height, ClientError> {
        self.check_incarnation()?;
        let HeadCache { refreshed_at, has_passed_barrier, .. } = &self.head_cache;
        let called_at = Instant::now();
        let mut options = build_call_options(None, self.options.read_timeout, HEDGE_DELAY);
        let mut refreshed_at = timeout_at(options.deadline, refreshed_at.lock()).await.ok();
        let uses_barrier = refresh == Refresh::Barrier
            || (requires_barrier && !has_passed_barrier.load(Ordering::SeqCst));
        let is_fresh = |period: &Range<Instant>| match refresh {
            Refresh::Cached => called_at < period.end + self.options.max_staleness,
            _ => called_at < period.start,
        };
        if uses_barrier
            || !refreshed_at.as_ref().and_then(|last| last.as_ref()).is_some_and(is_fresh)
        {
            let started_at = Instant::now();
            // This also finds the silent nodes, which the requests for the head then avoid.
            apply_deadline(options.deadline - Instant::now(), self.renew_trust()).await?;
            let min_height = (!uses_barrier).then(|| self.verifier.get_min_height());
            options.hedge_delay +=
                if uses_barrier { self.get_barrier_duration() } else { Duration::ZERO };
            // A silent node would delay every refresh, so only an overdue head needs its answer.
            let node_count = self.pool.count_responsive_nodes(DEMOTION_DURATION);
            let first_count =
                node_count.clamp(HEAD_CONFIRMATION_COUNT - 1, HEAD_CONFIRMATION_COUNT);
            self.compare_heads(first_count, options, min_height).await?;
            let node_count = self.pool.count_responsive_nodes(started_at.elapsed());
            if self.is_head_overdue() && node_count > first_count {
                // Those nodes may be cut off. If the chain is halted, their answer remains valid.
                let options = CallOptions {
                    hedge_delay: HEDGE_DELAY,
                    deadline: options.deadline.min(Instant::now() + HEDGE_DELAY * 2),
                    ..options
                };
                let min_height = Some(self.verifier.get_min_height());
                let _ = self
                    .compare_heads(node_count.min(MAX_COMPARED_NODES), options, min_height)
                    .await;
                self.check_incarnation()?;
            }
            has_passed_barrier.fetch_or(uses_barrier, Ordering::SeqCst);
            if let Some(time) = &mut refreshed_at {
                **time = Some(started_at..Instant::now());
            }
        }
        Ok(self.get_verified_height())
    }

    /// Verifies the heads of `node_count` nodes, and makes later calls avoid those that are behind.
    async fn compare_heads(
        &self,
        node_count: usize,
        options: CallOptions,
        min_height: Option<Height>,
    ) -> Result<(), ClientError> {
        let request = |node| async move { Ok((node, self.fetch_head(node, min_height).await?)) };
        let heads = self.pool.call_several(node_count, options, request).await?;
        let expected_height = self.get_verified_height().saturating_sub(MAX_HEAD_AGE_BLOCKS.into());
        for (node, _) in heads.into_iter().filter(|&(_, height)| height < expected_height) {
            self.pool.demote_node(node);
        }
        Ok(())
    }

    pub(crate) async fn fetch_head(
        &self,
        node: &NodeClient,
        min_height: Option<Height>,
    ) -> Result<Height, NodeError> {
        let timeout_ms = Some(HEAD_WAIT_BLOCKS * self.spec.parameters().block_interval_ms);
        let head = node.get_head(HeadQuery { min_height, timeout_ms }).await?;
        if head.chain_id != *self.spec.chain_id() {
            let cause = format!("chain_id is {}, expected {}", head.chain_id, self.spec.chain_id());
            return Err(NodeError::InvalidResponse(cause));
        }
        self.verify_response(node, || self.verifier.proofs.verify_head(&head)).await?;
        check_min_height(head.height, min_height).map(|()| head.height)
    }
}
