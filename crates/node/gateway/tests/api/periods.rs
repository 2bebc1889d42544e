//! Statements of a range of heights or times, with opening and closing balances.

use basalt_api::{ErrorCode, StatementResponse, routes};
use basalt_runtime::testing::OPENING_BALANCE;

use crate::history::{ACCOUNT, get_statement, list_entries};
use crate::retention::{finalize_debits, get_gap, prune_replicas};
use crate::{Cluster, OBSERVER, get_error_code, start_gateways};

/// Heights 2 to 8 each debit their number. Their times are 2, 3, 4, 65, 66, 67 and 68 seconds.
fn start_gateways_with_halt() -> Cluster {
    let mut cluster = start_gateways();
    finalize_debits(&mut cluster, 2..=4);
    cluster.ledger.context.parent_timestamp_ms += 60_000;
    finalize_debits(&mut cluster, 5..=8);
    cluster
}

async fn assert_period(cluster: &Cluster, period: &str, [first, last]: [u64; 2]) {
    let get_balance = |height| OPENING_BALANCE.0 - (2..=height).sum::<u64>();
    for (node, order) in
        [(0, "ascending"), (0, "descending"), (OBSERVER, "ascending"), (OBSERVER, "descending")]
    {
        let query = format!("{period}&order={order}&limit=2&balances=true");
        let page = get_statement(cluster, node, &query).await.unwrap();
        assert_eq!([page.from_height.0, page.to_height.0], [first, last], "{query}");
        let balances = [page.opening_balances, page.closing_balances];
        let balances = balances.map(|balances| balances.unwrap()["USD"].0);
        assert_eq!(balances, [first - 1, last].map(get_balance), "{query}");
        let mut entries = list_entries(cluster, node, &query).await;
        if order == "descending" {
            entries.reverse();
        }
        assert!(entries.iter().map(|entry| entry.height.0).eq(first.max(2)..=last), "{query}");
    }
}

#[tokio::test]
async fn lists_a_period_between_its_opening_and_closing_balances() {
    let cluster = start_gateways_with_halt();
    for (period, expected) in [
        ("from_time_ms=0", [1, 8]),
        ("from_height=3&to_height=6", [3, 6]),
        ("to_height=99", [1, 8]),
        ("from_time_ms=3000&until_time_ms=66000", [3, 5]),
        ("from_time_ms=3001&until_time_ms=66001", [4, 6]),
        ("from_time_ms=9000&until_time_ms=60000", [5, 4]),
        ("until_time_ms=1000", [1, 0]),
        ("from_time_ms=68001&until_time_ms=18446744073709551615", [9, 8]),
    ] {
        assert_period(&cluster, period, expected).await;
    }
    for period in ["from_height=3&to_height=2", "from_time_ms=2&until_time_ms=1"] {
        let result = get_statement(&cluster, 0, period).await;
        assert_eq!(get_error_code(result), ErrorCode::MalformedRequest);
    }
}

#[tokio::test]
async fn refuses_a_period_that_starts_in_pruned_history() {
    let mut cluster = start_gateways_with_halt();
    finalize_debits(&mut cluster, 9..=44);
    prune_replicas(&cluster, 6);
    // Pruning keeps the two blocks before the retention window.
    for node in &cluster.nodes {
        node.store.blocks().prune(|height| height.0 > 4).unwrap();
    }
    assert_period(&cluster, "from_time_ms=67000&until_time_ms=70000", [7, 9]).await;
    for period in [
        "from_time_ms=66000",
        "from_height=6&order=descending&cursor=7-0",
        "from_height=6&balances=true&order=descending",
    ] {
        let (code, gap) = get_gap(get_statement(&cluster, 0, period).await.unwrap_err());
        assert_eq!((code, *gap.end()), (ErrorCode::NotRetained, 6), "{period}");
    }
}

#[tokio::test]
async fn marks_a_period_that_has_not_ended() {
    let cluster = start_gateways_with_halt();
    for (period, expected) in [
        ("balances=true", false),
        ("to_height=8", false),
        ("to_height=9", true),
        ("from_height=9", true),
        ("until_time_ms=68000", false),
        ("until_time_ms=68001", true),
        ("from_time_ms=68001", true),
        ("to_height=9&until_time_ms=68001", true),
        ("to_height=8&until_time_ms=68001", false),
        ("to_height=9&until_time_ms=68000", false),
    ] {
        let page = get_statement(&cluster, OBSERVER, period).await.unwrap();
        assert_eq!(page.is_unfinished, expected, "{period}");
    }
}

#[tokio::test]
async fn a_lagging_node_names_the_height_at_which_it_resolved_the_period() {
    let mut cluster = start_gateways_with_halt();
    cluster.nodes[OBSERVER].is_paused = true;
    finalize_debits(&mut cluster, 9..=12);
    let path = format!(
        "{}?min_height=8&from_height=9&to_height=10",
        routes::format_statement_path(ACCOUNT)
    );
    let page: StatementResponse = cluster.get_json(OBSERVER, &path).await.unwrap();
    assert_eq!((page.height.0, page.to_height.0, page.entries.len()), (8, 8, 0));
    assert!(page.is_unfinished);
}
