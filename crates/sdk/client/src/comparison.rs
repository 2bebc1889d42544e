//! The comparison of a statement page with a second node's, because statements have no proof.

use std::time::Duration;

use basalt_api::{Cursor, StatementEntry, StatementOrder, StatementQuery, StatementResponse};
use basalt_types::{AccountId, ShardId};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    NodeClient, NodeError, NodePool,
    client::{HEDGE_DELAY, build_call_options},
};

/// A page rests on one node if no other answers within this time.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the part of `page` that another node of `pool` lists too, or all of it if none answers.
/// `page` is the answer of `node` to `query`, and its height must be finalized.
pub(crate) async fn confirm_page(
    pool: &NodePool,
    node: &NodeClient,
    (shard, account): (ShardId, AccountId),
    query: StatementQuery,
    page: StatementResponse,
) -> Result<StatementResponse, NodeError> {
    let Some(others) = pool.exclude_node(node) else { return Ok(page) };
    // The other node may be ahead, so a period that reaches the head must end at the same height.
    let is_open = page.to_height >= page.height && query.from_height <= Some(page.height);
    let to_height = if is_open { Some(page.height) } else { query.to_height };
    let query = StatementQuery { min_height: Some(page.height), to_height, ..query };
    let difference = Mutex::new(None);
    let request = async |other: NodeClient| {
        // One pass suffices, so no error is temporary.
        let result = other.get_statement(account, query).await;
        let other_page = result.map_err(NodeError::from_invalid_response)?;
        find_common_part(&page, &other_page, &query).ok_or_else(|| {
            let cause = format!("the statement differs from that of {}", other.api_url());
            difference.lock().insert(NodeError::InvalidResponse(cause)).clone()
        })
    };
    let started_at = Instant::now();
    let options = build_call_options(Some(shard), COMPARISON_TIMEOUT, HEDGE_DELAY);
    let is_cut_short = options.deadline < started_at + COMPARISON_TIMEOUT;
    match others.call_any(options, |other| request(other.clone())).await {
        Ok(common_part) => Ok(common_part),
        // The end of the caller's time does not show that the other nodes are silent.
        Err(_) if is_cut_short && options.deadline <= Instant::now() => {
            Err(NodeError::Transport("the deadline of the call passed".into()))
        }
        Err(_) => difference.into_inner().map_or(Ok(page), Err),
    }
}

/// Returns `page` without the entries beyond the end of `other`, if the two agree up to there.
fn find_common_part(
    page: &StatementResponse,
    other: &StatementResponse,
    query: &StatementQuery,
) -> Option<StatementResponse> {
    let is_descending = query.order == Some(StatementOrder::Descending);
    let precedes = |left: Cursor, right| if is_descending { left > right } else { left < right };
    let ends = page.next_cursor.into_iter().chain(other.next_cursor);
    let end = if is_descending { ends.max() } else { ends.min() };
    let list_entries = |page: &StatementResponse| {
        let entries = page.entries.iter().cloned();
        Vec::from_iter(entries.filter(|entry| end.is_none_or(|end| !precedes(end, entry.cursor))))
    };
    // A period without blocks has bounds that depend on the node's height.
    let get_period = |page: &StatementResponse| {
        (page.from_height <= page.to_height).then_some((page.from_height, page.to_height))
    };
    let (entries, other_entries) = (list_entries(page), list_entries(other));
    let is_equal_entry = |(left, right): (&StatementEntry, &StatementEntry)| {
        let timestamp_ms = left.timestamp_ms.and(right.timestamp_ms.or(left.timestamp_ms));
        *left == StatementEntry { timestamp_ms, ..right.clone() }
    };
    let is_equal = get_period(page) == get_period(other)
        && (page.is_unfinished || !other.is_unfinished)
        && page.opening_balances == other.opening_balances
        && page.closing_balances == other.closing_balances
        && query.cursor.zip(end).is_none_or(|(start, end)| precedes(start, end))
        && entries.len() == other_entries.len()
        && entries.iter().zip(&other_entries).all(is_equal_entry);
    is_equal.then(|| StatementResponse { entries, next_cursor: end, ..page.clone() })
}

#[cfg(test)]
mod tests {
    use basalt_api::Direction;
    use basalt_types::{Amount, Hash, Height, TransactionId};

    use super::*;

    /// Returns a descending page with one entry for each height and amount.
    fn build_page(entries: &[(u64, u64)], has_next_page: bool) -> StatementResponse {
        let account = AccountId(1);
        let entries = Vec::from_iter(entries.iter().map(|&(height, amount)| StatementEntry {
            cursor: Cursor { height: Height(height), index: 1 },
            height: Height(height),
            timestamp_ms: None,
            id: TransactionId { expiry_height: Height(9), from: account, hash: Hash::default() },
            payment_id: None,
            direction: Direction::Credit,
            counterparty: account,
            currency: "USD".into(),
            amount: Amount(amount),
            reference: String::new(),
            balance: Amount(0),
        }));
        StatementResponse {
            account,
            height: Height(9),
            from_height: Height(1),
            to_height: Height(9),
            is_unfinished: false,
            opening_balances: None,
            closing_balances: None,
            next_cursor: entries.last().filter(|_| has_next_page).map(|entry| entry.cursor),
            entries,
        }
    }

    #[test]
    fn keeps_only_what_both_pages_list() {
        let query =
            StatementQuery { order: Some(StatementOrder::Descending), ..Default::default() };
        let page = build_page(&[(5, 1), (4, 2)], false);
        let shorter = build_page(&[(5, 1)], true);
        assert_eq!(find_common_part(&page, &page, &query).as_ref(), Some(&page));
        assert_eq!(find_common_part(&page, &shorter, &query), Some(shorter));
        for other in [
            build_page(&[(5, 1)], false),
            build_page(&[(5, 1), (4, 900)], false),
            build_page(&[(5, 1), (4, 2), (3, 900)], false),
            StatementResponse { to_height: Height(8), ..page.clone() },
            StatementResponse { closing_balances: Some(Default::default()), ..page.clone() },
        ] {
            assert_eq!(find_common_part(&page, &other, &query), None, "{other:?}");
            assert_eq!(find_common_part(&other, &page, &query), None, "{other:?}");
        }
    }
}
