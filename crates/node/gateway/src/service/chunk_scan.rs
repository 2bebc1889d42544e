//! Listings of the heights before version 5, which have no records. Unless this node has indexed
//! them itself, only every chunk of a range proves its events, and only a past state its balances.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use basalt_api::{ErrorCode, Problem, StatementOrder};
use basalt_runtime::Balances;
use basalt_types::{AccountId, Height, ShardId, ShardSummary};
use basalt_verify::{AccountEvent, check_leaf};
use futures::{StreamExt, stream};
use tokio::time::Instant;

use super::account::describe_current_state_error;
use super::{gaps::describe_gap, remote_chunks::MAX_CONCURRENT_CHUNKS_PER_REQUEST};
use crate::concurrency::run_in_memory_scope;
use crate::decoded_size::count_event_bytes;
use crate::replica::{AccountQuery, Query};
use crate::routing::{Route, SLOW_PEER_DURATION};
use crate::{Gateway, chain_view::BlockView};

/// A scan has up to this many heights, of which those beyond `MIN_SCANNED_HEIGHTS` must arrive
/// within `TARGET_SCAN_DURATION`.
const MAX_SCANNED_HEIGHTS: usize = 1024;
const MIN_SCANNED_HEIGHTS: usize = 128;
const TARGET_SCAN_DURATION: Duration = Duration::from_secs(1);

/// All events of a shard or an account at some heights.
pub(super) struct ScannedRange {
    pub heights: RangeInclusive<Height>,
    /// In ascending order, with their times.
    pub events: Vec<AccountEvent>,
}

impl Gateway {
    /// Returns the answer of this node's own replica of `shard`, if it is current and has one.
    pub(super) async fn query_local_replica<Q: Query>(
        &self,
        shard: ShardId,
        query: Q,
    ) -> Option<Q::Reply> {
        let (replica, expected_bytes) = (self.replicas.get(&shard)?, query.get_expected_bytes());
        let load = || query.clone().answer(self, replica);
        let memory = &self.limits.read_memory;
        memory.load_value(expected_bytes.unwrap_or(0), load, Q::count_reply_bytes).await.ok()
    }

    /// Scans `heights`, which must not be empty, in `order`. It stops after the height that reaches
    /// `max_event_count`, or before an unavailable one.
    pub(super) async fn scan_chunks(
        self: &Arc<Self>,
        (shard, account): (ShardId, Option<AccountId>),
        heights: RangeInclusive<Height>,
        order: StatementOrder,
        max_event_count: usize,
    ) -> Result<ScannedRange, Problem> {
        let (low, high) = heights.clone().into_inner();
        let first_height = match account {
            Some(account) => self.skip_unopened_heights(account, low..=high.next()).await,
            None => low,
        };
        let all_heights = (first_height.0..=high.0).map(Height);
        let scanned_heights: Vec<_> = match order {
            StatementOrder::Ascending => all_heights.take(MAX_SCANNED_HEIGHTS).collect(),
            StatementOrder::Descending => all_heights.rev().take(MAX_SCANNED_HEIGHTS).collect(),
        };
        let scans =
            scanned_heights.iter().map(|&height| self.list_height_events(shard, account, height));
        let mut scans =
            stream::iter(Vec::from_iter(scans)).buffered(MAX_CONCURRENT_CHUNKS_PER_REQUEST);
        let (mut events, mut height_count, started_at) = (Vec::new(), 0, Instant::now());
        while let Some(result) = scans.next().await {
            match result {
                Ok(height_events) => events.extend(height_events),
                Err(problem) if height_count == 0 => {
                    return Err(describe_gap(problem, shard, (heights, order), high));
                }
                Err(_) => break,
            }
            height_count += 1;
            let is_long = height_count >= MIN_SCANNED_HEIGHTS;
            if events.len() >= max_event_count
                || started_at.elapsed()
                    > if is_long { TARGET_SCAN_DURATION } else { SLOW_PEER_DURATION }
            {
                break;
            }
        }
        events.sort_by_key(|event| event.cursor);
        let heights = match (order, scanned_heights[..height_count].last()) {
            (StatementOrder::Ascending, Some(&end)) => low..=end,
            (StatementOrder::Descending, Some(&end)) if end > first_height => end..=high,
            _ => heights,
        };
        Ok(ScannedRange { heights, events })
    }

    async fn list_height_events(
        self: &Arc<Self>,
        shard: ShardId,
        account: Option<AccountId>,
        height: Height,
    ) -> Result<Vec<AccountEvent>, Problem> {
        let block = self.load_block(height).await?.block;
        let leaf_index =
            account.map_or(0, |account| account.get_leaf_index(self.spec.shard_count()));
        if block
            .body
            .find_chunk(shard)
            .is_none_or(|chunk| leaf_index >= chunk.header.account_count.into())
        {
            return Ok(Vec::new());
        }
        let route = Route::new_for_scan(self, shard);
        let list_events = || {
            run_in_memory_scope(async {
                let cached = self.fetch_event_chunk(&route, height, account).await?;
                Ok(cached.list_events(&self.spec, account))
            })
        };
        let count_bytes = |events: &Vec<_>| count_event_bytes(events);
        let mut events = self.limits.read_memory.load_value(0, list_events, count_bytes).await?;
        events.iter_mut().for_each(|event| event.timestamp_ms = Some(block.header.timestamp_ms));
        Ok(events)
    }

    /// Returns the first of `heights`, or a later one before which `account` is proved not to exist.
    async fn skip_unopened_heights(
        self: &Arc<Self>,
        account: AccountId,
        heights: RangeInclusive<Height>,
    ) -> Height {
        let (mut first_height, mut high) = heights.into_inner();
        let genesis = &self.spec.genesis().shards[self.spec.get_shard(account).as_index()];
        if account.get_leaf_index(self.spec.shard_count()) < genesis.account_count.into() {
            return first_height;
        }
        let (mut low, mut middle) = (first_height, first_height);
        while low < high {
            let view = Box::pin(self.load_view(middle)).await;
            match view.map(|view| self.check_account_exists(account, &view).is_ok()) {
                Ok(true) => high = middle,
                Ok(false) => (low, first_height) = (middle.next(), middle.next()),
                // A missing block is probably pruned, so the search continues above it.
                Err(_) => low = middle.next(),
            }
            middle = Height(low.0.midpoint(high.0));
        }
        first_height
    }

    /// Sets the balance of each debit and credit in `range`, from the state at either of its ends.
    pub(super) async fn add_scanned_balances(
        self: &Arc<Self>,
        account: AccountId,
        range: &mut ScannedRange,
        head: &BlockView,
    ) -> Result<(), Problem> {
        let add_change = |balances: &mut Balances, currency, change: i64| {
            // A partial sum can wrap.
            let add_amount = |balance: u64| Some(balance.wrapping_add_signed(change));
            balances.update_balance(&self.spec, account, currency, add_amount)
        };
        let changes =
            Vec::from_iter(range.events.iter().filter_map(AccountEvent::get_balance_change));
        if changes.is_empty() {
            return Ok(());
        }
        let mut balances = match self.fetch_leaf_balances(account, *range.heights.end(), head).await
        {
            Ok(mut balances) => {
                for (currency, change) in changes {
                    add_change(&mut balances, currency, change.wrapping_neg());
                }
                balances
            }
            Err(problem) => {
                let result = self.fetch_leaf_balances(
                    account,
                    range.heights.start().saturating_sub(1),
                    head,
                );
                result.await.map_err(|cause| if problem.retryable { problem } else { cause })?
            }
        };
        for event in &mut range.events {
            let change = event.get_balance_change();
            event.balance =
                change.and_then(|(currency, change)| add_change(&mut balances, currency, change));
        }
        Ok(())
    }

    /// Returns the proved balances in the leaf of `account` after `height`, which is not above `head`.
    pub(super) async fn fetch_leaf_balances(
        self: &Arc<Self>,
        account: AccountId,
        height: Height,
        head: &BlockView,
    ) -> Result<Balances, Problem> {
        let shard = self.spec.get_shard(account);
        let fetch_balances = async {
            let summary = match height {
                // The block of a stalled shard's last chunk may be pruned.
                _ if head.get_chunk_height(shard) <= height => head.summaries[shard.as_index()],
                Height(0) => {
                    ShardSummary::from_genesis(&self.spec.genesis().shards[shard.as_index()])
                }
                _ => self.load_view(height).await?.summaries[shard.as_index()],
            };
            if account.get_leaf_index(self.spec.shard_count()) >= summary.account_count.into() {
                return Ok(Balances::default());
            }
            let query = AccountQuery { id: account, summary, accepts_later_state: false };
            let reply = Route::new(self, shard).fetch_valid_reply(&query, |reply| {
                check_leaf(&self.spec, &summary, account, &reply.proof).is_ok()
            });
            Ok(reply.await?.proof.account.balances)
        };
        let problem: Problem = match Box::pin(fetch_balances).await {
            Ok(balances) => return Ok(balances),
            Err(problem) => problem,
        };
        if head.get_chunk_height(shard) <= height {
            return Err(describe_current_state_error(shard, problem));
        }
        // An account has no balance before its opening, which a later block can show.
        if matches!(problem.code, ErrorCode::NotRetained | ErrorCode::HistoryUnavailable)
            && self.skip_unopened_heights(account, height..=head.height()).await > height
        {
            return Ok(Balances::default());
        }
        Err(Problem { missing_heights: None, ..problem })
    }
}
