//! The proof of a page that another node has listed, against this node's finalized headers.
//!
//! A chunk proves all events of its height. So a page of a shard's stream, and a short page of an
//! account's stream, is proved complete by every chunk of its heights. Other pages can span millions
//! of heights. They need only the chunks that they list, which must lead from the account's proved
//! balances at one end to those at the other. That leaves two cases to the
//! [comparison](super::cross_check): an omitted height whose balance changes cancel those of other
//! omitted ones, and an end whose past state no available node retains. A page that the comparison does not
//! confirm is cut to a few heights, and proved by every chunk of those.

use std::collections::{BTreeMap, BTreeSet};
use std::{num::NonZeroUsize, ops::RangeInclusive, sync::Arc, time::Duration};

use basalt_api::{Cursor, ErrorCode, Problem, StatementOrder};
use basalt_runtime::Balances;
use basalt_types::{AccountId, Amount, CurrencyId, Height, MAX_CURRENCY_COUNT, ShardSummary};
use futures::{StreamExt, stream};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::blocks::find_chunk_header;
use super::cross_check::build_unconfirmed_problem;
use super::remote_chunks::MAX_CONCURRENT_CHUNKS_PER_REQUEST;
use crate::Gateway;
use crate::replica::{AccountQuery, ChunkEvent, StatementQuery};
use crate::routing::{Route, SLOW_PEER_DURATION, build_unavailable_problem};

/// Maximum number of heights of a page that is proved by all its chunks.
const MAX_SCANNED_HEIGHTS: u64 = 128;
/// An unconfirmed page has up to this many heights, of which those beyond `MAX_SCANNED_HEIGHTS` must
/// arrive within `UNCONFIRMED_SCAN_DURATION`.
const MAX_UNCONFIRMED_HEIGHTS: u64 = 1024;
const UNCONFIRMED_SCAN_DURATION: Duration = Duration::from_secs(1);
/// Consecutive pages share an end.
const CACHED_BALANCE_COUNT: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

/// Returns the lowest position above `cursor`.
pub(super) fn get_next_cursor(cursor: Cursor) -> Cursor {
    let next = cursor.index.checked_add(1).map(|index| Cursor { index, ..cursor });
    next.unwrap_or(Cursor::from_height_start(cursor.height.saturating_add(1)))
}

/// Returns the highest position below `cursor`.
pub(super) fn get_previous_cursor(cursor: Cursor) -> Cursor {
    let previous = cursor.index.checked_sub(1).map(|index| Cursor { index, ..cursor });
    previous.unwrap_or(Cursor::from_height_end(cursor.height.saturating_sub(1)))
}

/// The claim that `items` are all events of `account`, or of the shard, at `cursors`.
pub(super) struct Listing<'a> {
    pub account: Option<AccountId>,
    pub cursors: RangeInclusive<Cursor>,
    /// Present for a statement, which has only debits and credits. A stream is ascending.
    pub statement_order: Option<StatementOrder>,
    /// In the order of the listing, and within `cursors`. A statement has the resulting balances.
    pub items: Vec<(&'a ChunkEvent, Option<Amount>)>,
    /// The shard's latest chunk at the time of the request. Every replica has the states from there on.
    pub current_height: Height,
    /// Whether the comparison has failed, so that only every chunk can prove the listing.
    pub is_unconfirmed: bool,
}

/// The verified start of a [`Listing`].
pub(super) struct VerifiedListing {
    pub item_count: usize,
    /// The end of the last verified height, if further heights follow.
    pub early_end: Option<Cursor>,
    /// Whether no event can be missing, and no balance false.
    pub is_complete: bool,
}

/// The sum of balance changes for each currency. A partial sum can wrap.
type BalanceChanges = BTreeMap<CurrencyId, u64>;

fn add_change(changes: &mut BalanceChanges, currency: CurrencyId, change: u64) -> u64 {
    let sum = changes.entry(currency).or_default();
    *sum = sum.wrapping_add(change);
    *sum
}

/// What one chunk does to the balances of a listing's account.
#[derive(Default)]
struct ChunkChanges {
    item_count: usize,
    totals: BalanceChanges,
    /// For each entry, the balance before the chunk that follows from the entry's stated balance.
    opening_balances: Vec<(CurrencyId, u64)>,
}

pub(super) struct ProvedBalances(Mutex<LruCache<(AccountId, Height), Balances>>);

impl Default for ProvedBalances {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(CACHED_BALANCE_COUNT)))
    }
}

impl Gateway {
    /// Verifies `listing`, the latest reply of `route`, up to the first height whose block or chunk
    /// is unavailable or slow. If that leaves none, or if the listing is false, it records the failure instead.
    pub(super) async fn verify_listing(
        self: &Arc<Self>,
        route: &mut Route<'_>,
        listing: Listing<'_>,
    ) -> Option<VerifiedListing> {
        if route.is_local() {
            let item_count = listing.items.len();
            return Some(VerifiedListing { item_count, early_end: None, is_complete: true });
        }
        let result = Box::pin(self.check_listing(&route.repeat_source(), &listing)).await;
        // A confirmed page would not need the missing block or chunk.
        route.record_verification(result.map_err(|problem| match problem.code {
            ErrorCode::NotRetained if listing.is_unconfirmed => {
                build_unconfirmed_problem(route.shard)
            }
            _ => problem,
        }))
    }

    /// Verifies that the account of `query` has `balances` after `height`, like [`Self::verify_listing`]. Returns
    /// whether they are proved, which needs an available node with that state.
    pub(super) async fn verify_balances(
        self: &Arc<Self>,
        route: &mut Route<'_>,
        query: &StatementQuery,
        height: Height,
        balances: &Balances,
    ) -> Option<bool> {
        let result = self.find_proved_balances(query.account, height, query.min_chunk_height);
        let result = Box::pin(result).await;
        route.record_verification(result.map(|proved| {
            proved.as_ref().is_none_or(|proved| proved == balances).then_some(proved.is_some())
        }))
    }

    /// Returns `None` if `listing` is false. The source of `route` must supply the chunks.
    async fn check_listing(
        self: &Arc<Self>,
        route: &Route<'_>,
        listing: &Listing<'_>,
    ) -> Result<Option<VerifiedListing>, Problem> {
        // No event has the lowest or the highest index of a height.
        let (first, last) = (*listing.cursors.start(), *listing.cursors.end());
        let mut first_height = get_next_cursor(first).height.max(Height(1));
        let mut last_height = get_previous_cursor(last).height;
        if let Some(account) = listing.account.filter(|_| listing.is_unconfirmed) {
            first_height = self.skip_unopened_heights(account, first_height..=last_height).await;
            if listing.items.iter().any(|(event, _)| event.cursor.height < first_height) {
                return Ok(None);
            }
        }
        let span = last_height.count_blocks_since(first_height);
        let is_descending = listing.statement_order == Some(StatementOrder::Descending);
        let is_scan = listing.account.is_none()
            || listing.is_unconfirmed
            || (listing.statement_order.is_none() && span < MAX_SCANNED_HEIGHTS);
        let max_height_count =
            if listing.is_unconfirmed { MAX_UNCONFIRMED_HEIGHTS } else { MAX_SCANNED_HEIGHTS };
        let mut heights = BTreeSet::new();
        if is_scan {
            let all_heights = (first_height.0..=last_height.0).map(Height);
            match is_descending {
                true => heights.extend(all_heights.rev().take(max_height_count as usize)),
                false => heights.extend(all_heights.take(max_height_count as usize)),
            }
        } else {
            heights.extend(listing.items.iter().map(|(event, _)| event.cursor.height));
            // The balances also include the events of these heights that are on other pages.
            heights.extend((first.index > 1).then_some(first.height));
            heights.extend((last.index < u32::MAX).then_some(last.height));
            heights.retain(|height| (first_height..=last_height).contains(height));
        }
        let mut heights = Vec::from_iter(heights);
        if is_descending {
            heights.reverse();
        }

        let mut is_cut = is_scan && span >= max_height_count;
        let height_count = heights.len();
        let checks = heights.into_iter().map(|height| self.check_chunk(route, listing, height));
        let mut results =
            stream::iter(Vec::from_iter(checks)).buffered(MAX_CONCURRENT_CHUNKS_PER_REQUEST);
        let (mut chunks, mut end_height) = (BTreeMap::new(), None);
        let started_at = Instant::now();
        while let Some(result) = results.next().await {
            match result {
                Ok(Some((height, changes))) => {
                    chunks.insert(height, changes);
                    end_height = Some(height);
                    let is_slow = started_at.elapsed() > SLOW_PEER_DURATION;
                    let is_long_scan = is_scan
                        && chunks.len() >= MAX_SCANNED_HEIGHTS as usize
                        && started_at.elapsed() > UNCONFIRMED_SCAN_DURATION;
                    if (is_slow || is_long_scan) && chunks.len() < height_count {
                        if is_slow {
                            route.penalize_source();
                        }
                        is_cut = true;
                        break;
                    }
                }
                Ok(None) => return Ok(None),
                Err(problem) if chunks.is_empty() => return Err(problem),
                Err(_) => {
                    is_cut = true;
                    break;
                }
            }
        }
        drop(results);
        let early_end = end_height.filter(|_| is_cut).map(|height| {
            if is_descending {
                first_height = height;
                Cursor::from_height_start(height)
            } else {
                last_height = height;
                Cursor::from_height_end(height)
            }
        });
        let item_count = chunks.values().map(|chunk| chunk.item_count).sum();
        let is_valid = is_cut || item_count == listing.items.len();
        let mut is_complete = is_scan;
        // Chunks prove a stream, but not the balances of a statement.
        let needs_balances = !is_scan || listing.statement_order.is_some();
        if let Some(account) =
            listing.account.filter(|_| needs_balances && first_height <= last_height)
        {
            let heights = first_height..=last_height;
            match self.check_balances(account, heights, listing.current_height, chunks).await? {
                Some(has_proved_end) => is_complete &= has_proved_end,
                None => return Ok(None),
            }
        }
        Ok(is_valid.then_some(VerifiedListing { item_count, early_end, is_complete }))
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

    /// Returns `None` unless `listing` has exactly the events at `height` that are within its cursors.
    async fn check_chunk(
        self: &Arc<Self>,
        route: &Route<'_>,
        listing: &Listing<'_>,
        height: Height,
    ) -> Result<Option<(Height, ChunkChanges)>, Problem> {
        let items = listing.items.iter().filter(|(event, _)| event.cursor.height == height);
        let mut items = Vec::from_iter(items);
        items.sort_by_key(|(event, _)| event.cursor);
        let mut changes = ChunkChanges { item_count: items.len(), ..ChunkChanges::default() };
        let leaf_index =
            listing.account.map_or(0, |account| account.get_leaf_index(self.spec.shard_count()));
        let block = self.load_block(height).await?.block;
        let header = find_chunk_header(&block, route.shard);
        if !header.is_ok_and(|header| leaf_index < header.account_count.into()) {
            return Ok(items.is_empty().then_some((height, changes)));
        }
        let cached = self.fetch_event_chunk(route, height, listing.account).await?;
        let (mut unmatched, mut is_valid) = (items.into_iter(), true);
        cached.visit_events(&self.spec, listing.account, &mut |cursor, build_event| {
            if listing.account.is_none() && !listing.cursors.contains(&cursor) {
                return;
            }
            let event = build_event();
            let sum = event.get_balance_change().map(|(currency, change)| {
                (currency, add_change(&mut changes.totals, currency, change.cast_unsigned()))
            });
            if listing.cursors.contains(&cursor)
                && (sum.is_some() || listing.statement_order.is_none())
            {
                let item = unmatched.next().filter(|(listed, _)| **listed == event);
                is_valid &= item.is_some();
                if let Some(((currency, sum), balance)) = sum.zip(item.and_then(|item| item.1)) {
                    changes.opening_balances.push((currency, balance.0.wrapping_sub(sum)));
                }
            }
        });
        Ok((is_valid && unmatched.next().is_none()).then_some((height, changes)))
    }

    /// Returns `None` unless `chunks` agree with the proved balances of `account` at both ends of
    /// `heights`, and otherwise whether any end has a proof.
    async fn check_balances(
        self: &Arc<Self>,
        account: AccountId,
        heights: RangeInclusive<Height>,
        current_height: Height,
        chunks: BTreeMap<Height, ChunkChanges>,
    ) -> Result<Option<bool>, Problem> {
        // Each stated or proved balance implies the one before `heights`, and all must imply the same.
        let (mut totals, mut implied_balances) = (BalanceChanges::new(), BTreeSet::new());
        let mut imply_balance = |totals: &BalanceChanges, currency, balance: u64| {
            let total = totals.get(&currency).copied().unwrap_or(0);
            implied_balances.insert((currency, balance.wrapping_sub(total)));
        };
        for chunk in chunks.into_values() {
            for (currency, balance) in chunk.opening_balances {
                imply_balance(&totals, currency, balance);
            }
            for (currency, change) in chunk.totals {
                add_change(&mut totals, currency, change);
            }
        }
        // A replica replays a state forward from the one that it has cached.
        let ends =
            [(heights.start().saturating_sub(1), BalanceChanges::new()), (*heights.end(), totals)];
        let mut has_proved_end = false;
        for (height, totals) in ends {
            let Some(balances) = self.find_proved_balances(account, height, current_height).await?
            else {
                continue;
            };
            has_proved_end = true;
            for (currency, balance) in
                balances.iter_unmasked(&self.spec, account, MAX_CURRENCY_COUNT)
            {
                imply_balance(&totals, currency, balance.0);
            }
        }
        Ok(implied_balances
            .iter()
            .map(|(currency, _)| currency)
            .is_sorted_by(|left, right| left < right)
            .then_some(has_proved_end))
    }

    /// Returns the proved balances of `account` after `height`, unless that is below `current_height`
    /// and no available node retains its state.
    async fn find_proved_balances(
        self: &Arc<Self>,
        account: AccountId,
        height: Height,
        current_height: Height,
    ) -> Result<Option<Balances>, Problem> {
        let cache = &self.block_cache.proved_balances.0;
        if let Some(balances) = cache.lock().get(&(account, height)) {
            return Ok(Some(balances.clone()));
        }
        match self.fetch_balances(account, height).await {
            Ok(balances) => {
                cache.lock().put((account, height), balances.clone());
                Ok(Some(balances))
            }
            Err(Problem {
                code: ErrorCode::NotRetained | ErrorCode::HistoryUnavailable, ..
            }) => {
                if height >= current_height {
                    return Err(build_unavailable_problem(self.spec.get_shard(account)));
                }
                // An account has no balance before its opening, which a later block can show.
                let head_height = self.chain.get_head().map_or(height, |head| head.view.height());
                let first_height = self.skip_unopened_heights(account, height..=head_height).await;
                Ok((first_height > height).then(Balances::default))
            }
            Err(problem) => Err(Problem { missing_heights: None, ..problem }),
        }
    }

    async fn fetch_balances(
        self: &Arc<Self>,
        id: AccountId,
        height: Height,
    ) -> Result<Balances, Problem> {
        let (shard, shard_count) = (self.spec.get_shard(id), self.spec.shard_count());
        let latest = self.chain.get_head().map(|head| head.view.summaries[shard.as_index()]);
        let summary = match (height, latest) {
            // The block of a stalled shard's last chunk may be pruned.
            (_, Some(latest)) if latest.last_chunk.height == height => latest,
            (Height(0), _) => {
                ShardSummary::from_genesis(&self.spec.genesis().shards[shard.as_index()])
            }
            _ => self.load_view(height).await?.summaries[shard.as_index()],
        };
        if id.get_leaf_index(shard_count) >= summary.account_count.into() {
            return Ok(Balances::default());
        }
        let query = AccountQuery { id, summary, accepts_later_state: false };
        let reply = Route::new(self, shard).fetch_valid_reply(&query, |reply| {
            reply.proof.verify(id, shard_count, &summary).is_ok()
        });
        Ok(reply.await?.proof.account.balances)
    }
}
