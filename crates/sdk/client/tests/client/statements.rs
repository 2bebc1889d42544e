//! Statements, past balances and locks from a single node, before and after the records start.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use basalt_api::{Direction, ErrorCode, StatementEntry, StatementOrder, StatementQuery};
use basalt_client::{Client, ClientError, ClientOptions, ScanProgress};
use basalt_runtime::{TransactionRules, testing::TestConfig};
use basalt_types::{AccountId, Height, ProtocolVersion};
use basalt_verify::testing::{ModelEvent, TestChain};
use futures::TryStreamExt;

use crate::history_node::{Fault, HistoryNetwork};

const HEIGHT_COUNT: u64 = 40;
const ACCOUNT: AccountId = AccountId(4);
/// The records start with the genesis, in the middle of the chain, or never.
const FIRST_HEIGHTS: [Height; 3] = [Height(1), Height(20), Height(u64::MAX)];
const ORDERS: [StatementOrder; 2] = [StatementOrder::Ascending, StatementOrder::Descending];

fn create_network(first_height: Height) -> Arc<HistoryNetwork> {
    HistoryNetwork::new(TestChain::generate(1, first_height, HEIGHT_COUNT))
}

/// Returns the entries of all pages in ascending order.
async fn list_entries(
    client: &Client,
    account: AccountId,
    mut query: StatementQuery,
) -> Result<Vec<StatementEntry>, ClientError> {
    let mut entries = Vec::new();
    loop {
        let page = client.get_statement(account, query).await?;
        assert!(page.entries.len() <= query.get_limit() as usize);
        entries.extend(page.entries);
        query.cursor = page.next_cursor;
        if query.cursor.is_none() {
            break;
        }
    }
    assert!(entries.is_sorted_by(|left, right| query.precedes(left.cursor, right.cursor)));
    entries.sort_by_key(|entry| entry.cursor);
    Ok(entries)
}

/// Checks that `entries` are those of `account` from `low` through `high`, with their times and balances.
fn check_entries(
    chain: &TestChain,
    account: AccountId,
    [low, high]: [u64; 2],
    entries: &[StatementEntry],
) {
    let model = chain.list_events();
    let expected = model.iter().filter(|event| {
        event.account == account
            && event.get_change().is_some()
            && (low..=high).contains(&event.height.0)
    });
    let mut actual = Vec::from_iter(
        entries.iter().map(|one| (one.height, one.direction == Direction::Credit, one.id)),
    );
    actual.sort();
    assert_eq!(actual, Vec::from_iter(expected.map(|one| (one.height, one.is_credit, one.id))));
    let mut balances = chain.sum_balances(&model, account, Height(low - 1));
    for entry in entries {
        let balance = &mut balances.get_mut(&entry.currency).unwrap().0;
        match entry.direction {
            Direction::Credit => *balance += entry.amount.0,
            Direction::Debit => *balance -= entry.amount.0,
        }
        assert_eq!((entry.balance.0, entry.timestamp_ms), (*balance, Some(1000 * entry.height.0)));
        let transaction = &model.iter().find(|event| event.id == entry.id).unwrap().transaction;
        let leg = transaction.find_leg(entry.leg).unwrap();
        let parties = match entry.direction {
            Direction::Credit => (entry.counterparty, account),
            Direction::Debit => (account, entry.counterparty),
        };
        assert_eq!((parties, entry.amount), ((leg.from, leg.to), leg.amount));
    }
}

/// Returns an account that the chain opens, with the height of that.
fn find_last_opening(chain: &TestChain) -> (AccountId, Height) {
    let mut events = chain.list_events().into_iter().rev();
    let opening = events.find_map(|event| match event.outcome {
        basalt_types::Outcome::Opened(account) => Some((account, event.height)),
        _ => None,
    });
    opening.expect("the chain opens an account")
}

#[tokio::test]
async fn lists_each_entry_once_with_any_limit_and_order() {
    for first_height in FIRST_HEIGHTS {
        let network = create_network(first_height);
        let chain = network.get_chain();
        for fault in [Fault::None, Fault::LacksPastStates, Fault::RunsPreviousRelease] {
            for (order, limit) in ORDERS.into_iter().flat_map(|order| [(order, 3), (order, 100)]) {
                let client = network.create_client(&[fault]).await;
                let query =
                    StatementQuery { order: Some(order), limit: Some(limit), ..Default::default() };
                let entries = list_entries(&client, ACCOUNT, query).await.unwrap();
                assert!(entries.len() > 20);
                check_entries(&chain, ACCOUNT, [1, HEIGHT_COUNT], &entries);
            }
        }
    }
}

#[tokio::test]
async fn proves_the_heights_and_balances_of_a_period() {
    for first_height in FIRST_HEIGHTS {
        let network = create_network(first_height);
        let (chain, client) = (network.get_chain(), network.create_client(&[Fault::None]).await);
        let model = chain.list_events();
        // The block at height `h` has the time `1000 * h`.
        for (from_time_ms, until_time_ms, expected) in [
            (0, 500, (1, 0, false)),
            (0, 7000, (1, 6, false)),
            (12_001, 30_001, (13, 30, false)),
            (20_000, 20_001, (20, 20, false)),
            (25_100, 25_200, (26, 25, false)),
            (19_000, 40_000, (19, 39, false)),
            (19_000, 40_001, (19, 40, true)),
            (50_000, 60_000, (41, 40, true)),
        ] {
            let query = StatementQuery {
                from_time_ms: Some(from_time_ms),
                until_time_ms: Some(until_time_ms),
                balances: Some(true),
                limit: Some(1000),
                ..StatementQuery::default()
            };
            let page = client.get_statement(ACCOUNT, query).await.unwrap();
            let (low, high) = (page.from_height.0, page.to_height.0);
            assert_eq!((low, high, page.is_unfinished), expected, "{query:?}");
            check_entries(&chain, ACCOUNT, [low, high], &page.entries);
            let expected =
                [low - 1, high].map(|one| Some(chain.sum_balances(&model, ACCOUNT, Height(one))));
            assert_eq!([page.opening_balances, page.closing_balances], expected, "{query:?}");
        }
    }
}

#[tokio::test]
async fn a_lying_node_causes_an_error_alone_and_no_harm_beside_an_honest_one() {
    let faults =
        [Fault::OmitsEntries, Fault::ForgesCounterparties, Fault::ForgesTimes, Fault::DeniesChunks];
    for first_height in FIRST_HEIGHTS {
        let network = create_network(first_height);
        // A chain with records from the start needs no chunk.
        for fault in faults.into_iter().take(if first_height == Height(1) { 3 } else { 4 }) {
            for order in ORDERS.map(Some) {
                let query =
                    StatementQuery { order, from_time_ms: Some(3000), ..Default::default() };
                let client = network.create_client(&[fault, fault]).await;
                let error = list_entries(&client, ACCOUNT, query).await.unwrap_err().to_string();
                assert!(error.contains("invalid response"), "{first_height}, {fault:?}: {error}");
                let client = network.create_client(&[fault, Fault::None]).await;
                let entries = list_entries(&client, ACCOUNT, query).await.unwrap();
                check_entries(&network.get_chain(), ACCOUNT, [3, HEIGHT_COUNT], &entries);
            }
        }
    }
}

#[tokio::test]
async fn lists_the_retained_heights_and_then_reports_the_gap() {
    for first_height in [Height(20), Height(u64::MAX)] {
        let network = create_network(first_height);
        let (chain, fault) = (network.get_chain(), Fault::PrunedBelow(Height(11)));
        let client = network.create_client(&[fault]).await;
        let (order, limit) = (Some(StatementOrder::Descending), Some(1000));
        let query = StatementQuery { order, limit, ..StatementQuery::default() };
        let mut page = client.get_statement(ACCOUNT, query).await.unwrap();
        page.entries.reverse();
        check_entries(&chain, ACCOUNT, [11, HEIGHT_COUNT], &page.entries);
        for query in
            [StatementQuery { cursor: page.next_cursor, ..query }, StatementQuery::default()]
        {
            let error = client.get_statement(ACCOUNT, query).await.unwrap_err();
            assert_eq!(error.get_code(), Some(ErrorCode::NotRetained), "{error}");
        }
        let query = StatementQuery { from_height: Some(Height(11)), balances: Some(true), ..query };
        let entries = list_entries(&client, ACCOUNT, query).await.unwrap();
        check_entries(&chain, ACCOUNT, [11, HEIGHT_COUNT], &entries);
    }
}

#[tokio::test]
async fn a_node_cannot_move_the_start_of_a_period_by_calling_its_blocks_pruned() {
    for first_height in FIRST_HEIGHTS {
        let (network, fault) = (create_network(first_height), Fault::PrunedBelow(Height(11)));
        let query = StatementQuery { from_time_ms: Some(3000), ..Default::default() };
        let client = network.create_client(&[fault]).await;
        let error = client.get_statement(ACCOUNT, query).await.unwrap_err();
        assert_eq!(error.get_code(), Some(ErrorCode::NotRetained), "{first_height}: {error}");
        let client = network.create_client(&[fault, Fault::None]).await;
        let entries = list_entries(&client, ACCOUNT, query).await.unwrap();
        check_entries(&network.get_chain(), ACCOUNT, [3, HEIGHT_COUNT], &entries);
    }
}

#[tokio::test]
async fn needs_no_height_before_an_account_was_opened() {
    for first_height in FIRST_HEIGHTS {
        let network = create_network(first_height);
        let chain = network.get_chain();
        let (account, height) = find_last_opening(&chain);
        assert!(height > Height(12));
        let client = network.create_client(&[Fault::PrunedBelow(Height(6))]).await;
        for (order, from_time_ms) in
            ORDERS.into_iter().flat_map(|one| [(one, None), (one, Some(2000))])
        {
            let (order, balances) = (Some(order), Some(true));
            let query = StatementQuery { order, from_time_ms, balances, ..Default::default() };
            let entries = list_entries(&client, account, query).await.unwrap();
            check_entries(&chain, account, [1, HEIGHT_COUNT], &entries);
        }
        let error =
            client.get_statement(AccountId(3000), StatementQuery::default()).await.unwrap_err();
        assert_eq!(error.get_code(), Some(ErrorCode::AccountNotFound), "{error}");
    }
}

#[tokio::test]
async fn a_node_cannot_choose_the_period_of_a_new_account_by_calling_its_blocks_pruned() {
    for first_height in FIRST_HEIGHTS {
        let network = create_network(first_height);
        let chain = network.get_chain();
        let (account, opening_height) = find_last_opening(&chain);
        for first_retained in [Height(6), Height(11)] {
            assert!(opening_height > first_retained);
            let client = network.create_client(&[Fault::PrunedBelow(first_retained)]).await;
            for (from_time_ms, until_time_ms, expected) in [
                (None, Some(3000), [1, 0]),
                (Some(2000), Some(3000), [1, 0]),
                (Some(3000), None, [1, HEIGHT_COUNT]),
                (Some(3000), Some(39_000), [1, 38]),
            ] {
                let (balances, limit) = (Some(true), Some(1000));
                let query = StatementQuery { balances, limit, ..Default::default() };
                let query = StatementQuery { from_time_ms, until_time_ms, ..query };
                let page = client.get_statement(account, query).await.unwrap();
                let heights = [page.from_height.0, page.to_height.0];
                assert_eq!(heights, expected, "{first_height}, {first_retained}, {query:?}");
                check_entries(&chain, account, heights, &page.entries);
                let model = chain.list_events();
                let expected = [Height(0), page.to_height]
                    .map(|height| Some(chain.sum_balances(&model, account, height)));
                assert_eq!([page.opening_balances, page.closing_balances], expected, "{query:?}");
            }
        }
    }
}

#[tokio::test]
async fn proves_the_balances_at_every_height() {
    for first_height in FIRST_HEIGHTS {
        let network = create_network(first_height);
        let chain = network.get_chain();
        let (model, opening) = (chain.list_events(), find_last_opening(&chain));
        for fault in [Fault::None, Fault::LacksPastStates] {
            let client = network.create_client(&[fault]).await;
            for (account, opening_height) in [(ACCOUNT, Height(0)), opening] {
                for height in (0..=HEIGHT_COUNT).map(Height) {
                    let actual = client.get_account_at(account, height).await.unwrap();
                    let expected = (height >= opening_height)
                        .then(|| chain.sum_balances(&model, account, height));
                    assert_eq!(actual.map(|one| one.balances), expected, "{account} at {height}");
                }
            }
        }
    }
}

#[tokio::test]
async fn lists_the_locks_and_the_transactions_of_a_sender() {
    for first_height in FIRST_HEIGHTS {
        let network = create_network(first_height);
        let (chain, client) = (network.get_chain(), network.create_client(&[Fault::None]).await);
        for [low, high] in
            [[0, HEIGHT_COUNT], [5, 15], [15, 30], [25, 35]].map(|one| one.map(Height))
        {
            let mut expected = chain.list_events();
            expected.retain(|one| {
                let is_sent = one.account == ACCOUNT && one.transaction.from == ACCOUNT;
                is_sent && !one.is_credit && (low..=high).contains(&one.height)
            });
            expected.dedup_by_key(|event| event.id);
            let sent =
                client.stream_sent_transactions(ACCOUNT, low, high).try_concat().await.unwrap();
            assert_eq!(ModelEvent::from_events(&sent), expected);
            expected.retain(|event| event.transaction.is_lock(3));
            assert!(low > Height(0) || expected.len() > 1);
            let locks = client.list_locks(ACCOUNT, low, high).await.unwrap();
            assert_eq!(ModelEvent::from_events(&locks), expected);
            assert!([sent, locks].iter().all(|events| events.is_sorted_by_key(|one| one.cursor)));
        }
    }
}

#[tokio::test]
async fn a_later_scan_reads_the_cached_windows_instead_of_their_chunks() {
    let network = HistoryNetwork::new(TestChain::generate(1, Height(256), 260));
    let (directory, report_count) = (tempfile::tempdir().unwrap(), Arc::new(AtomicUsize::new(0)));
    let counter = report_count.clone();
    let options = ClientOptions {
        scan_cache_directory: Some(directory.path().join("scans")),
        scan_progress: Some(ScanProgress(Arc::new(move |_| {
            _ = counter.fetch_add(1, Ordering::SeqCst)
        }))),
        ..ClientOptions::default()
    };
    let mut results = Vec::new();
    for _ in 0..2 {
        let client = network.create_client_with(&[Fault::None], options.clone()).await;
        let locks = client.list_locks(ACCOUNT, Height(1), Height(260)).await.unwrap();
        results.push((locks, std::mem::take(&mut *network.chunk_heights.lock()).len()));
    }
    assert_eq!(results[0].0, results[1].0);
    assert!(report_count.load(Ordering::SeqCst) > 200);
    // Windows of fewer than 64 heights are not stored.
    assert!(
        results[0].1 > 200 && results[1].1 < 80,
        "{} and {} chunks",
        results[0].1,
        results[1].1
    );
}

#[tokio::test]
async fn a_page_ends_with_the_whole_of_a_height_above_the_maximum_limit() {
    for (transfer_count, expected) in [(1000, 10), (1001, 1001)] {
        let mut chain = TestChain::new(&TestConfig::default(), ProtocolVersion::V5);
        let transfers = (0..transfer_count)
            .map(|nonce| chain.ledger.sign_transfer(ACCOUNT, AccountId(8), 1, nonce));
        chain.include_chunks(&chain.ledger.build_all_chunks(&Vec::from_iter(transfers)));
        let client = HistoryNetwork::new(chain).create_client(&[Fault::None]).await;
        let query = StatementQuery { limit: Some(10), ..StatementQuery::default() };
        let page = client.get_statement(ACCOUNT, query).await.unwrap();
        assert_eq!((page.entries.len(), page.next_cursor.is_some()), (expected, expected == 10));
    }
}
