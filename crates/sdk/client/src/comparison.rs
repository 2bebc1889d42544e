//! The comparison of a statement page with a second node's, for what [proofs](crate::statement) leave
//! open. Silence confirms nothing, so only a client with one node accepts a page from one node.

use std::time::Duration;

use basalt_api::{Cursor, ErrorCode, Problem, StatementOrder, StatementQuery, StatementResponse};
use basalt_types::{AccountId, ShardId};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use crate::{
    NodeClient, NodeError, NodePool,
    client::{HEDGE_DELAY, build_call_options},
};

/// Time in which another node may confirm more of a page than an empty part.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the part of `page` that another node of `pool` lists too within `timeout`, or all of it if
/// `pool` has no other. `page` is the answer of `node` to `query`, and its height must be finalized.
pub(crate) async fn confirm_page(
    pool: &NodePool,
    node: &NodeClient,
    (shard, account): (ShardId, AccountId),
    query: StatementQuery,
    page: StatementResponse,
    timeout: Duration,
) -> Result<StatementResponse, NodeError> {
    let Some(others) = pool.exclude_node(node) else { return Ok(page) };
    let query = build_comparable_query(query, &page);
    let (difference, empty_part) = (Mutex::new(None), Mutex::new(None));
    let empty_part_signal = Notify::new();
    let request = async |other: NodeClient| {
        // One pass suffices, so no error is temporary.
        let result = other.get_statement(account, query).await;
        let other_page = result.map_err(NodeError::from_invalid_response)?;
        match find_common_part(&page, &other_page, &query) {
            Some(part) if !part.entries.is_empty() => return Ok(part),
            Some(part) if page.next_cursor == other_page.next_cursor => return Ok(part),
            // One node could delay the listing with empty pages, so `other` sets the end only if no
            // node confirms more, and `node` never does.
            Some(part) => {
                if part.next_cursor != page.next_cursor {
                    *empty_part.lock() = Some(part);
                    empty_part_signal.notify_one();
                }
                return Err(NodeError::from_invalid_response("its page ends at another height"));
            }
            None => {}
        }
        let cause = format!("the statement differs from that of {}", other.api_url());
        Err(difference.lock().insert(NodeError::InvalidResponse(cause)).clone())
    };
    let end_time = Instant::now() + COMPARISON_TIMEOUT;
    let wait_for_empty_part = async {
        empty_part_signal.notified().await;
        sleep_until(end_time).await;
    };
    let options = build_call_options(Some(shard), timeout, HEDGE_DELAY);
    let mut cause = String::new();
    tokio::select! {
        result = others.call_any(options, |other| request(other.clone())) => match result {
            Ok(common_part) => return Ok(common_part),
            Err(failures) => cause = failures.to_string(),
        },
        () = wait_for_empty_part => {}
    }
    empty_part
        .into_inner()
        .ok_or_else(|| difference.into_inner().unwrap_or_else(|| build_unconfirmed_error(&cause)))
}

/// Returns the temporary error for a page that one node has listed, whatever the others claim.
pub(crate) fn build_unconfirmed_error(cause: &str) -> NodeError {
    let detail = format!("no second node has confirmed the statement: {cause}");
    NodeError::Problem(Problem::new(ErrorCode::HistoryUnavailable, detail))
}

pub(crate) fn is_height_boundary(cursor: Cursor) -> bool {
    matches!(cursor.index, 0 | u32::MAX)
}

/// Returns the query that makes another node state what `page` claims in answer to `query`.
fn build_comparable_query(query: StatementQuery, page: &StatementResponse) -> StatementQuery {
    // The other node may be ahead, so a period that continues after the head must end at the same
    // height. `page` can never extend the period of `query`.
    let has_end = query.to_height.is_some() || query.until_time_ms.is_some();
    let is_open = (page.is_unfinished || !has_end)
        && page.to_height >= page.height
        && query.from_height <= Some(page.height);
    let to_height = query.to_height.into_iter().chain(is_open.then_some(page.height)).min();
    StatementQuery { min_height: Some(page.height), to_height, ..query }
}

/// Returns `page` without the entries beyond the end of `other`, if the two agree up to there.
fn find_common_part(
    page: &StatementResponse,
    other: &StatementResponse,
    query: &StatementQuery,
) -> Option<StatementResponse> {
    let is_descending = query.order == Some(StatementOrder::Descending);
    let ends = page.next_cursor.into_iter().chain(other.next_cursor);
    let end = if is_descending { ends.max() } else { ends.min() };
    let list_entries = |page: &StatementResponse| {
        let entries = page.entries.iter().cloned();
        Vec::from_iter(
            entries.filter(|entry| end.is_none_or(|end| !query.precedes(end, entry.cursor))),
        )
    };
    // A period without blocks has bounds that depend on the node's height.
    let get_period = |page: &StatementResponse| {
        (page.from_height <= page.to_height).then_some((page.from_height, page.to_height))
    };
    let (mut entries, mut other_entries) = (list_entries(page), list_entries(other));
    // A node omits `timestamp_ms` if it lacks the block.
    for (left, right) in entries.iter_mut().zip(&mut other_entries) {
        left.timestamp_ms = left.timestamp_ms.or(right.timestamp_ms);
        right.timestamp_ms = right.timestamp_ms.or(left.timestamp_ms);
    }
    let is_equal = get_period(page) == get_period(other)
        && page.opening_balances == other.opening_balances
        && page.closing_balances == other.closing_balances
        && query.cursor.zip(end).is_none_or(|(start, end)| query.precedes(start, end))
        // A correct page ends at an entry or between two heights.
        && (!entries.is_empty() || end.is_none_or(is_height_boundary))
        && entries == other_entries;
    is_equal.then(|| StatementResponse { entries, next_cursor: end, ..page.clone() })
}

#[cfg(test)]
mod tests {
    use basalt_api::{Direction, StatementEntry};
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
    fn first_page_cannot_change_the_end_of_the_period() {
        for (to_height, until_time_ms, is_unfinished, expected) in [
            (Some(5), None, false, Some(5)),
            (Some(5), None, true, Some(5)),
            (Some(12), None, false, Some(12)),
            (Some(12), None, true, Some(9)),
            (None, Some(1), false, None),
            (None, Some(1), true, Some(9)),
            (None, None, false, Some(9)),
        ] {
            let to_height = to_height.map(Height);
            let query = StatementQuery { to_height, until_time_ms, ..Default::default() };
            let page = StatementResponse { is_unfinished, ..build_page(&[], false) };
            assert_eq!(build_comparable_query(query, &page).to_height, expected.map(Height));
        }
    }

    #[test]
    fn empty_page_must_end_between_two_heights() {
        let query =
            StatementQuery { order: Some(StatementOrder::Descending), ..Default::default() };
        let page = build_page(&[(5, 1)], false);
        for (end, is_valid) in [
            (Cursor { height: Height(6), index: 1000 }, false),
            (Cursor::from_height_start(Height(6)), true),
        ] {
            let empty = StatementResponse { next_cursor: Some(end), ..build_page(&[], false) };
            assert_eq!(find_common_part(&page, &empty, &query).is_some(), is_valid);
            assert_eq!(find_common_part(&empty, &page, &query).is_some(), is_valid);
        }
    }

    /// Returns the result of `confirm_page` for the first of `pages`, each of which a node serves.
    async fn confirm_first_page(pages: &[&StatementResponse]) -> Option<StatementResponse> {
        let mut api_urls = Vec::new();
        for &page in pages {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            api_urls.push(format!("http://{}", listener.local_addr().unwrap()));
            let response = axum::Json(page.clone());
            let router = axum::Router::new().fallback(move || std::future::ready(response.clone()));
            tokio::spawn(axum::serve(listener, router).into_future());
        }
        let endpoints = api_urls.iter().map(|api_url| api_url.as_str().into()).collect();
        let timeout = Duration::from_secs(60);
        let pool = NodePool::new(endpoints, timeout).unwrap();
        let node = NodeClient::new(reqwest::Client::new(), &api_urls[0]);
        let query =
            StatementQuery { order: Some(StatementOrder::Descending), ..Default::default() };
        confirm_page(&pool, &node, (ShardId(0), AccountId(1)), query, pages[0].clone(), timeout)
            .await
            .ok()
    }

    #[tokio::test]
    async fn empty_page_of_one_node_does_not_shorten_a_page() {
        let page = build_page(&[(5, 1)], false);
        let next_cursor = Some(Cursor::from_height_start(Height(6)));
        let empty = StatementResponse { next_cursor, ..build_page(&[], false) };
        assert_eq!(confirm_first_page(&[&empty, &page, &page]).await, None);
        assert_eq!(confirm_first_page(&[&page, &empty, &page]).await.as_ref(), Some(&page));
        // A correct node ends an empty page at the height where its history ends.
        assert_eq!(confirm_first_page(&[&page, &empty]).await.as_ref(), Some(&empty));
        assert_eq!(confirm_first_page(&[&empty, &empty]).await.as_ref(), Some(&empty));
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
