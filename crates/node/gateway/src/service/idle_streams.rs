//! Account streams without new events. One page of a shard shows which of its streams must read.

use std::{collections::HashSet, sync::Arc, time::Duration};

use basalt_types::{AccountId, Height, ShardId};

use super::wait::CLEANUP_INTERVAL;
use crate::concurrency::{Batch, Batcher, Member};
use crate::{Gateway, chain_view::BlockView};

/// Fewer streams read their accounts, which costs less than the whole chunk of a busy shard.
const MIN_SHARING_STREAMS: usize = 16;
/// The `height` events that all idle streams together send for each block.
const TARGET_REPORTS_PER_BLOCK: usize = 4096;
/// An idle stream sends a `height` event at least this often, whatever that target.
const MAX_UNREPORTED_SECONDS: u64 = 15;

/// What a stream learns about the heights from its cursor on.
pub(crate) enum IdleResult {
    /// The account has no event through this height.
    Complete(Height),
    /// The account has no event below this height, from which the stream must read.
    ReadFrom(Height),
}

/// The streams of one shard that are complete below `from_height`.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct StreamBatch {
    pub shard: ShardId,
    pub from_height: Height,
}

impl StreamBatch {
    /// Returns the last height of the next page, and the accounts with an event in it.
    async fn list_active_accounts(
        self,
        gateway: &Arc<Gateway>,
        view: Arc<BlockView>,
    ) -> Result<(Height, HashSet<AccountId>), basalt_api::Problem> {
        if self.from_height > view.get_chunk_height(self.shard) {
            return Ok((view.height(), HashSet::new()));
        }
        let page = Box::pin(gateway.read_shard_page(self.shard, self.from_height, view)).await?;
        let events = page.events.iter().filter(|event| event.cursor.height >= self.from_height);
        Ok((page.to_height, events.map(|event| event.account).collect()))
    }
}

impl Batch for StreamBatch {
    type Item = AccountId;
    type Output = IdleResult;

    const MIN_INTERVAL: Duration = Duration::from_millis(200);

    fn get_batcher(gateway: &Gateway) -> &Batcher<Self> {
        &gateway.stream_batches
    }

    async fn wait_for_start(self, gateway: &Gateway) -> bool {
        gateway.chain.wait_for_head(self.from_height, CLEANUP_INTERVAL).await.is_ok()
    }

    async fn process_members(self, gateway: Arc<Gateway>, members: Vec<Member<Self>>) {
        let Self { shard, from_height } = self;
        let Some(view) = gateway.chain.get_head().map(|head| head.view) else { return };
        let has_records =
            gateway.find_first_record_height().is_some_and(|first| first <= from_height);
        let page = match members.len() >= MIN_SHARING_STREAMS && has_records {
            true => match self.list_active_accounts(&gateway, view).await {
                // Separate reads would multiply the load on a shard that is already failing.
                Err(problem) if problem.retryable => return gateway.add_members(self, members),
                result => result.ok(),
            },
            false => None,
        };
        let Some((to_height, active_accounts)) = page else {
            let results = members.into_iter().map(|(_, sender)| sender);
            return results.for_each(|sender| _ = sender.send(IdleResult::ReadFrom(from_height)));
        };
        let period = (gateway.count_account_streams().div_ceil(TARGET_REPORTS_PER_BLOCK) as u64)
            .clamp(1, gateway.get_max_unreported_blocks());
        let mut idle_members = Vec::new();
        for (account, sender) in members {
            // The accounts report at different heights.
            let offset = account.get_leaf_index(gateway.spec.shard_count()) % period;
            if active_accounts.contains(&account) {
                _ = sender.send(IdleResult::ReadFrom(from_height));
            } else if (to_height.0 + offset) / period > (from_height.0 - 1 + offset) / period {
                _ = sender.send(IdleResult::Complete(to_height));
            } else {
                idle_members.push((account, sender));
            }
        }
        gateway.add_members(Self { shard, from_height: to_height.next() }, idle_members);
    }
}

impl Gateway {
    /// Each account stream holds a clone of the token.
    fn count_account_streams(&self) -> usize {
        Arc::strong_count(&self.account_stream_token) - 1
    }

    pub(super) fn has_many_account_streams(&self) -> bool {
        self.count_account_streams() >= MIN_SHARING_STREAMS
    }

    pub(super) fn get_max_unreported_blocks(&self) -> u64 {
        (MAX_UNREPORTED_SECONDS * 1000 / u64::from(self.spec.parameters().block_interval_ms)).max(1)
    }
}
