//! The verification of statement pages against proved balances and timestamps.
//!
//! A page is completed to whole heights, and its entries must lead from the account's proved
//! balances at one end to those at the other. Only every chunk of its heights could also exclude
//! false entries that cancel, and false counterparties or references, so those are left to the
//! [comparison](crate::comparison). So is an end whose [proof](crate::statement_proofs) is missing.

use std::collections::{BTreeMap, BTreeSet};

use basalt_api::{
    Cursor, Direction, ErrorCode, StatementEntry, StatementOrder, StatementQuery,
    StatementResponse, describe_balances, limits::MAX_STATEMENT_ENTRIES,
};
use basalt_types::{AccountId, Amount, Height};
use basalt_verify::ProofError;
use parking_lot::Mutex;

use crate::client::{HEDGE_DELAY, build_call_options};
use crate::comparison::{build_unconfirmed_error, confirm_page, is_height_boundary};
use crate::deadline::apply_deadline;
use crate::statement_proofs::{PageProofs, ProofFailure};
use crate::{Client, ClientError, NodeClient, NodeError, NodePool, StatementSource};

type BalancesByCode = BTreeMap<String, Amount>;

/// Returns the highest height whose entries precede `boundary`, a position between two heights.
fn get_height_below(boundary: Cursor) -> Height {
    boundary.height.saturating_sub((boundary.index == 0).into())
}

/// Returns whether the ascending `entries` lead from `opening` to `closing`, as far as those are known.
fn connects_balances<'a>(
    opening: Option<BalancesByCode>,
    entries: impl Iterator<Item = &'a StatementEntry>,
    closing: Option<BalancesByCode>,
) -> bool {
    let mut balances = opening.unwrap_or_default();
    for entry in entries {
        let previous = match entry.direction {
            Direction::Debit => entry.balance.0.checked_add(entry.amount.0),
            Direction::Credit => entry.balance.0.checked_sub(entry.amount.0),
        };
        let known = balances.insert(entry.currency.clone(), entry.balance);
        if previous.is_none_or(|previous| known.is_some_and(|known| known.0 != previous))
            || entry.amount == Amount(0)
        {
            return false;
        }
    }
    closing.is_none_or(|closing| {
        balances.iter().all(|(code, amount)| closing.get(code) == Some(amount))
    })
}

impl Client {
    /// Returns one page of a statement, whose entries connect the proved balances at its ends. A
    /// second node must list the same. A client with only one node instead refuses the heights whose
    /// balances that node does not prove. To end with a whole height, a page can exceed 1,000 entries.
    pub async fn get_statement(
        &self,
        account: AccountId,
        query: StatementQuery,
    ) -> Result<StatementResponse, ClientError> {
        self.fetch_statement(self.into(), account, query).await
    }

    pub(crate) async fn fetch_statement(
        &self,
        StatementSource { pool, is_compared, .. }: StatementSource<'_>,
        account: AccountId,
        query: StatementQuery,
    ) -> Result<StatementResponse, ClientError> {
        let is_descending = query.order == Some(StatementOrder::Descending);
        // The positions before and after the entries of a height, in the order of the listing.
        let get_bounds = |height| {
            let (start, end) = (Cursor::from_height_start(height), Cursor::from_height_end(height));
            if is_descending { (end, start) } else { (start, end) }
        };
        let start = query.cursor.map(|cursor| match is_height_boundary(cursor) {
            true => cursor,
            false => get_bounds(cursor.height).0,
        });
        let whole_query = StatementQuery { cursor: start, ..query };
        let (node, mut page) = self.fetch_compared_page(pool, account, whole_query).await?;
        if let Some(Cursor { height, .. }) =
            page.next_cursor.filter(|end| !is_height_boundary(*end))
        {
            while let cursor @ Some(_) = page.next_cursor {
                let rest_query = StatementQuery {
                    from_height: Some(height),
                    to_height: Some(height),
                    cursor,
                    order: query.order,
                    limit: Some(MAX_STATEMENT_ENTRIES),
                    ..StatementQuery::default()
                };
                let (_, rest) = self.fetch_compared_page(pool, account, rest_query).await?;
                page.entries.extend(rest.entries);
                page.next_cursor = rest
                    .next_cursor
                    .filter(|end| end.height == height && !is_height_boundary(*end));
            }
            let last_height = if is_descending { page.from_height } else { page.to_height };
            page.next_cursor = (height != last_height).then_some(get_bounds(height).1);
        }
        let proofs = PageProofs { client: self, account, head_height: page.height, is_compared };
        let last_time_ms = query.from_time_ms.max(query.until_time_ms);
        let is_future_time = match last_time_ms {
            Some(time_ms) => proofs.check_time(page.height, time_ms, true).await,
            None => Ok(false),
        };
        let is_future_time =
            is_future_time.map_err(|failure| failure.into_error(node, page.from_height))?;
        page.is_unfinished = query.is_unfinished(page.height, is_future_time);
        let mut result = self.find_false_field(proofs, &whole_query, &page).await;
        // The entries above a gap remain readable, and the next page reports the gap.
        if let Err(ProofFailure::Gap { last_height, .. }) = result
            && is_descending
            && query.balances != Some(true)
            && last_height < start.map_or(page.to_height, get_height_below).min(page.to_height)
        {
            page.entries.retain(|entry| entry.height > last_height);
            page.next_cursor = Some(Cursor::from_height_start(last_height.next()));
            result = self.find_false_field(proofs, &whole_query, &page).await;
        }
        if let Some(field) = result.map_err(|failure| failure.into_error(node, page.from_height))? {
            pool.demote_node(node);
            let last_error = Box::new(ProofError::Mismatch { field }.into());
            return Err(ClientError::Unavailable { api_url: node.api_url().into(), last_error });
        }
        page.entries
            .retain(|entry| query.cursor.is_none_or(|cursor| query.precedes(cursor, entry.cursor)));
        // The next page reads the rest of the height again, which is cheap unless the height is large.
        let limit = query.get_limit() as usize;
        if (limit + 1..=MAX_STATEMENT_ENTRIES as usize).contains(&page.entries.len()) {
            page.entries.truncate(limit);
            page.next_cursor = page.entries.last().map(|entry| entry.cursor);
        }
        Ok(page)
    }

    /// Returns the node that listed the page, and the result of [`confirm_page`].
    async fn fetch_compared_page<'a>(
        &self,
        pool: &'a NodePool,
        account: AccountId,
        query: StatementQuery,
    ) -> Result<(&'a NodeClient, StatementResponse), ClientError> {
        let (shard, timeout) = (self.spec.get_shard(account), self.options.read_timeout);
        apply_deadline(timeout, async {
            let min_height = query.min_height.max(Some(self.get_head_height().await?));
            let query = StatementQuery { min_height, ..query };
            let options = build_call_options(Some(shard), timeout, HEDGE_DELAY);
            // The nodes that have listed the page, and have not pruned its heights since.
            let listing_urls = &Mutex::new(BTreeSet::new());
            let page = pool.call_any(options, |node| async move {
                let page = node.get_statement(account, query).await.inspect_err(|error| {
                    if error.get_code() == Some(ErrorCode::NotRetained) {
                        listing_urls.lock().remove(node.api_url());
                    }
                })?;
                self.confirm_height(node, page.height, min_height).await?;
                if query
                    .cursor
                    .zip(page.next_cursor)
                    .is_some_and(|(start, end)| !query.precedes(start, end))
                {
                    return Err(NodeError::from_invalid_response("next_cursor does not advance"));
                }
                listing_urls.lock().insert(node.api_url());
                Ok((node, confirm_page(pool, node, (shard, account), query, page, timeout).await?))
            });
            page.await.map_err(|failures| {
                let (cause, error) = (failures.to_string(), ClientError::from(failures));
                match listing_urls.lock().first() {
                    Some(&api_url) if error.get_code() == Some(ErrorCode::NotRetained) => {
                        let last_error = Box::new(build_unconfirmed_error(&cause));
                        ClientError::Unavailable { api_url: api_url.into(), last_error }
                    }
                    _ => error,
                }
            })
        })
        .await
    }

    /// Returns the name of a part of `page` that a proof contradicts. The page and `query` must start
    /// and end between two heights.
    async fn find_false_field(
        &self,
        proofs: PageProofs<'_>,
        query: &StatementQuery,
        page: &StatementResponse,
    ) -> Result<Option<&'static str>, ProofFailure> {
        let account = proofs.account;
        if page.account != account || !Self::check_period(proofs, query, page).await? {
            return Ok(Some("the statement's period"));
        }
        let (mut ends, mut entries) =
            ([query.cursor, page.next_cursor], Vec::from_iter(&page.entries));
        if query.order == Some(StatementOrder::Descending) {
            ends.reverse();
            entries.reverse();
        }
        let [low_end, high_end] = ends.map(|end| end.map(get_height_below));
        let opening_height = page.from_height.saturating_sub(1).min(page.to_height);
        let low = low_end.unwrap_or_default().max(opening_height);
        let high = high_end.unwrap_or(page.to_height).min(page.to_height);
        let is_within_page = |entry: &&StatementEntry| {
            entry.height == entry.cursor.height && low < entry.height && entry.height <= high
        };
        if !entries.iter().all(is_within_page)
            || !entries.is_sorted_by(|left, right| left.cursor < right.cursor)
        {
            return Ok(Some("the position of a statement entry"));
        }
        let mut heights = Vec::from_iter([low, high].into_iter().filter(|_| low < high));
        let has_balances = query.balances == Some(true);
        heights.extend([opening_height, page.to_height].into_iter().filter(|_| has_balances));
        // A node replays a state forward from the one that it has cached.
        let mut proved = BTreeMap::from_iter(heights.into_iter().map(|height| (height, None)));
        for (&height, balances) in &mut proved {
            let stored = proofs.find_balances(height).await?;
            *balances = stored
                .map(|stored| describe_balances(&self.spec, account, page.to_height, &stored));
        }
        let find_balances = |height| proved.get(&height).cloned().flatten();
        if low < high
            && !connects_balances(find_balances(low), entries.into_iter(), find_balances(high))
        {
            return Ok(Some("the sum of the statement's entries"));
        }
        let stated =
            [(opening_height, &page.opening_balances), (page.to_height, &page.closing_balances)];
        let is_false = stated.into_iter().any(|(height, stated)| {
            stated.is_some() != has_balances
                || (has_balances
                    && find_balances(height).is_some_and(|proved| Some(proved) != *stated))
        });
        Ok(is_false.then_some("an opening or closing balance"))
    }

    /// Returns whether `page` has the period that `query` selects at the height of `page`.
    async fn check_period(
        proofs: PageProofs<'_>,
        query: &StatementQuery,
        page: &StatementResponse,
    ) -> Result<bool, ProofFailure> {
        let (from_height, to_height) = (page.from_height, page.to_height);
        let min_height = query.from_height.unwrap_or_default().max(Height(1));
        let max_height = query.to_height.unwrap_or(page.height).min(page.height);
        if from_height < min_height
            || from_height > min_height.max(page.height.next())
            || to_height > max_height
            || (query.from_time_ms.is_none() && from_height != min_height)
            || (query.until_time_ms.is_none() && to_height != max_height)
            || (page.is_unfinished && to_height != page.height)
        {
            return Ok(false);
        }
        // Each claim is whether the block at a height precedes a time.
        let claims = [
            (from_height > min_height, from_height.saturating_sub(1), query.from_time_ms, true),
            (from_height <= page.height, from_height, query.from_time_ms, false),
            (to_height > Height(0), to_height, query.until_time_ms, true),
            (to_height < max_height, to_height.next(), query.until_time_ms, false),
        ];
        for (is_claimed, height, time_ms, is_earlier) in claims {
            let Some(time_ms) = time_ms.filter(|_| is_claimed) else { continue };
            if !proofs.check_time(height, time_ms, is_earlier).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
