//! Statements from nodes that agree on false pages.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use axum::extract::{Path, Query, State};
use axum::{Json, Router, http::StatusCode, routing::get};
use basalt_api::*;
use basalt_client::{Client, ClientError, ClientOptions, StatementSource};
use basalt_runtime::testing::OPENING_BALANCE;
use basalt_types::{Amount, Height, encoding::encode};
use futures::future::join_all;
use parking_lot::Mutex;

use crate::mock_chain::MockChain;
use crate::mock_node::{MockNetwork, RECIPIENT, SENDER, start_server};

/// The debits of [`SENDER`] at heights 2 to 4. The head is at height 5.
const AMOUNTS: [&[u64]; 3] = [&[1], &[2, 3, 4], &[5]];

/// The chain after each height, and the true statement.
struct History {
    chains: Vec<MockChain>,
    entries: Vec<StatementEntry>,
    /// The height of each request for a state that a node has refused.
    refused_heights: Mutex<Vec<Option<Height>>>,
}

#[derive(Clone, Copy)]
struct NodeOptions {
    edit_page: fn(&mut StatementResponse),
    /// Replaces every state below `retention_start`.
    state_error: Option<ErrorCode>,
    retention_start: Height,
    first_block_height: Height,
    listing: Listing,
}

/// The answer of a node to a request for a statement.
#[derive(Clone, Copy)]
enum Listing {
    Page,
    Error(ErrorCode),
    Silence,
}

const HONEST: NodeOptions = NodeOptions {
    edit_page: |_| {},
    state_error: None,
    retention_start: Height(6),
    first_block_height: Height(1),
    listing: Listing::Page,
};
/// Has only the state of the head.
const PRUNED: NodeOptions =
    NodeOptions { state_error: Some(ErrorCode::NotRetained), retention_start: Height(5), ..HONEST };

type Node = State<(Arc<History>, NodeOptions)>;

fn build_history() -> Arc<History> {
    let (network, mut entries, mut balance) = (MockNetwork::new(), Vec::new(), OPENING_BALANCE);
    let mut chains = vec![network.chain.lock().clone()];
    for (height, amounts) in (2..).map(Height).zip(AMOUNTS.into_iter().chain([&[][..]])) {
        for (index, &amount) in (1..).zip(amounts) {
            let attempt = network.build_nonce_attempt(amount, amount);
            network.queue_attempt(&attempt);
            balance.0 -= amount;
            entries.push(StatementEntry {
                cursor: Cursor { height, index },
                height,
                timestamp_ms: None,
                id: attempt.transaction.compute_id(chains[0].ledger.spec().chain_id()),
                payment_id: None,
                direction: Direction::Debit,
                counterparty: RECIPIENT,
                currency: "USD".into(),
                amount: Amount(amount),
                reference: String::new(),
                balance,
            });
        }
        network.chain.lock().finalize_blocks(1);
        chains.push(network.chain.lock().clone());
    }
    Arc::new(History { chains, entries, refused_heights: Mutex::default() })
}

async fn get_account(
    State((history, options)): Node,
    Query(query): Query<AccountQuery>,
) -> Result<Json<AccountResponse>, (StatusCode, Json<Problem>)> {
    if let Some(code) = options.state_error.filter(|_| query.height < Some(options.retention_start))
    {
        history.refused_heights.lock().push(query.height);
        return Err((StatusCode::GONE, Json(Problem::new(code, "mock"))));
    }
    Ok(Json(history.chains[query.height.unwrap().0 as usize - 1].get_account(SENDER).unwrap()))
}

async fn get_block(
    State((history, options)): Node,
    Path(height): Path<u64>,
) -> Result<Vec<u8>, (StatusCode, Json<Problem>)> {
    if Height(height) < options.first_block_height {
        return Err((StatusCode::GONE, Json(Problem::new(ErrorCode::NotRetained, "mock"))));
    }
    Ok(encode(&history.chains[4].heights[height as usize - 1].block))
}

async fn get_statement(
    State((history, options)): Node,
    Query(query): Query<StatementQuery>,
) -> Result<Json<StatementResponse>, (StatusCode, Json<Problem>)> {
    match options.listing {
        Listing::Page => {}
        Listing::Error(code) => return Err((StatusCode::GONE, Json(Problem::new(code, "mock")))),
        Listing::Silence => std::future::pending().await,
    }
    // The block at height `h` has the time `1000 * h`.
    let to_height = query.until_time_ms.map(|time_ms| Height((time_ms - 1) / 1000));
    let to_height = query.to_height.into_iter().chain(to_height).fold(Height(5), Ord::min);
    let from_height = query.from_height.unwrap_or(Height(1));
    let mut entries = history.entries.clone();
    entries.retain(|entry| (from_height..=to_height).contains(&entry.height));
    let get_balances = |height: Height| -> Option<BTreeMap<_, _>> {
        let account = history.chains[height.0.max(1) as usize - 1].get_account(SENDER);
        query.balances.and(account).map(|account| account.balances)
    };
    let mut page = StatementResponse {
        account: SENDER,
        height: Height(5),
        from_height,
        to_height,
        is_unfinished: false,
        opening_balances: get_balances(from_height.saturating_sub(1)),
        closing_balances: get_balances(to_height),
        entries,
        next_cursor: None,
    };
    (options.edit_page)(&mut page);
    if query.order == Some(StatementOrder::Descending) {
        page.entries.reverse();
    }
    page.entries
        .retain(|entry| query.cursor.is_none_or(|start| query.precedes(start, entry.cursor)));
    if page.entries.len() > query.get_limit() as usize {
        page.entries.truncate(query.get_limit() as usize);
        page.next_cursor = page.entries.last().map(|entry| entry.cursor);
    }
    Ok(Json(page))
}

async fn create_client(history: &Arc<History>, nodes: &[NodeOptions]) -> Client {
    create_client_with_timeout(history, nodes, ClientOptions::default().read_timeout).await
}

async fn create_client_with_timeout(
    history: &Arc<History>,
    nodes: &[NodeOptions],
    read_timeout: Duration,
) -> Client {
    let mut api_urls = Vec::new();
    for &options in nodes {
        let head = Json(history.chains[4].get_head());
        let router = Router::new()
            .route(routes::HEAD, get(move || std::future::ready(head.clone())))
            .route(routes::ACCOUNT, get(get_account))
            .route(routes::BLOCK, get(get_block))
            .route(routes::STATEMENT, get(get_statement));
        api_urls.push(start_server(router.with_state((history.clone(), options))).await);
    }
    let spec = history.chains[0].ledger.spec().clone_without_epochs();
    let options =
        ClientOptions { shuffle_endpoints: false, read_timeout, ..ClientOptions::default() };
    Client::new(spec.into(), api_urls.iter().map(String::as_str), options).unwrap()
}

async fn list_entries(
    client: &Client,
    mut query: StatementQuery,
) -> Result<Vec<StatementEntry>, ClientError> {
    let mut entries = Vec::new();
    loop {
        let page = client.get_statement(SENDER, query).await?;
        assert!(page.entries.len() <= query.get_limit() as usize);
        entries.extend(page.entries);
        query.cursor = page.next_cursor;
        if query.cursor.is_none() {
            entries.sort_by_key(|entry| entry.cursor);
            return Ok(entries);
        }
    }
}

fn iter_queries() -> impl Iterator<Item = StatementQuery> {
    [StatementOrder::Ascending, StatementOrder::Descending].into_iter().flat_map(|order| {
        [1, 2, 100].map(|limit| StatementQuery {
            order: Some(order),
            limit: Some(limit),
            balances: Some(true),
            until_time_ms: Some(4500),
            ..StatementQuery::default()
        })
    })
}

#[tokio::test]
async fn lists_each_entry_once_with_any_limit() {
    let history = build_history();
    let pruned = NodeOptions { state_error: Some(ErrorCode::NotRetained), ..HONEST };
    for nodes in [&[HONEST][..], &[pruned, HONEST], &[PRUNED, PRUNED]] {
        let client = create_client(&history, nodes).await;
        for query in iter_queries() {
            assert_eq!(list_entries(&client, query).await.unwrap(), history.entries, "{query:?}");
        }
    }
}

#[tokio::test]
async fn refuses_a_false_page_on_which_two_nodes_agree() {
    let history = build_history();
    let edits: [fn(&mut StatementResponse); 6] = [
        |page| page.entries.retain(|entry| entry.amount.0 != 1),
        |page| page.entries.retain(|entry| entry.amount.0 != 3),
        |page| page.entries.retain(|entry| entry.amount.0 != 5),
        |page| page.entries.iter_mut().for_each(|entry| entry.balance.0 += 1),
        |page| page.closing_balances.iter_mut().for_each(BTreeMap::clear),
        |page| {
            page.to_height = page.to_height.min(Height(3));
            page.entries.retain(|entry| entry.height <= Height(3));
            page.closing_balances.iter_mut().flatten().for_each(|(code, amount)| {
                amount.0 = OPENING_BALANCE.0 - if code == "USD" { 10 } else { 0 }
            });
        },
    ];
    for (index, edit_page) in edits.into_iter().enumerate() {
        let liar = NodeOptions { edit_page, ..HONEST };
        for nodes in [&[liar][..], &[liar, liar]] {
            let client = create_client(&history, nodes).await;
            for query in iter_queries() {
                let error = list_entries(&client, query).await.unwrap_err().to_string();
                assert!(error.contains("differs from the proved value"), "index={index}: {error}");
            }
        }
    }
}

#[tokio::test]
async fn proves_whether_a_period_is_unfinished() {
    let history = build_history();
    let liar = NodeOptions { edit_page: |page| page.is_unfinished = true, ..HONEST };
    for nodes in [[liar, HONEST], [HONEST, liar]] {
        let client = create_client(&history, &nodes).await;
        for (to_height, until_time_ms, expected) in [
            (None, None, false),
            (Some(5), Some(5001), false),
            (Some(6), Some(5000), false),
            (Some(6), None, true),
            (None, Some(5001), true),
        ] {
            let to_height = to_height.map(Height);
            let query = StatementQuery { to_height, until_time_ms, ..StatementQuery::default() };
            let page = client.get_statement(SENDER, query).await.unwrap();
            assert_eq!(page.is_unfinished, expected, "{query:?}");
        }
    }
}

#[tokio::test]
async fn one_node_cannot_omit_the_time_of_an_entry() {
    let history = build_history();
    let edit_page = |page: &mut StatementResponse| page.entries[0].timestamp_ms = Some(2000);
    let correct = NodeOptions { edit_page, ..HONEST };
    for nodes in [[HONEST, correct], [correct, HONEST]] {
        let client = create_client(&history, &nodes).await;
        let page = client.get_statement(SENDER, StatementQuery::default()).await.unwrap();
        assert_eq!(page.entries[0].timestamp_ms, Some(2000));
    }
}

#[tokio::test]
async fn refuses_a_page_whose_proof_is_withheld() {
    let history = build_history();
    let edit_page = |page: &mut StatementResponse| page.entries.clear();
    let liar = NodeOptions { edit_page, state_error: Some(ErrorCode::NotRetained), ..HONEST };
    let unavailable = NodeOptions { state_error: Some(ErrorCode::HistoryUnavailable), ..liar };
    let retaining = NodeOptions { state_error: None, ..liar };
    // This node's page has another period, so it confirms nothing.
    let differing = NodeOptions { edit_page: |page| page.to_height = Height(4), ..unavailable };
    let overloaded = NodeOptions { state_error: Some(ErrorCode::Overloaded), ..liar };
    let check_nodes = async |nodes: &[NodeOptions]| {
        let client = create_client_with_timeout(&history, nodes, Duration::from_secs(4)).await;
        let error = client.get_statement(SENDER, StatementQuery::default()).await.unwrap_err();
        assert_eq!(error.get_code(), None);
    };
    // These nodes prove the head's state, whose proof is always required.
    let prove_head = |options| NodeOptions { retention_start: Height(5), ..options };
    let node_lists: [&[_]; 9] = [
        &[overloaded, overloaded].map(prove_head),
        &[liar, differing].map(prove_head),
        &[liar],
        &[unavailable],
        &[overloaded],
        &[liar, liar],
        &[liar, unavailable],
        &[liar, differing],
        &[liar, unavailable, retaining],
    ];
    join_all(node_lists.map(check_nodes)).await;
}

#[tokio::test]
async fn only_node_cannot_falsify_a_page_by_calling_past_states_pruned() {
    let history = build_history();
    let edits: [fn(&mut StatementResponse); 3] = [
        |page| page.entries.clear(),
        |page| page.entries.retain(|entry| entry.amount.0 != 1),
        |page| page.opening_balances.iter_mut().for_each(BTreeMap::clear),
    ];
    for edit_page in edits {
        let client = create_client(&history, &[NodeOptions { edit_page, ..PRUNED }]).await;
        for query in iter_queries().map(|query| StatementQuery { until_time_ms: None, ..query }) {
            let error = client.get_statement(SENDER, query).await.unwrap_err();
            let expected = HeightRange { first: Height(1), last: Height(5) };
            assert_eq!(error.get_missing_heights(), Some(expected), "{error}");
        }
    }
}

#[tokio::test]
async fn only_node_cannot_move_the_start_of_a_period_by_calling_a_block_pruned() {
    let history = build_history();
    let edit_page = |page: &mut StatementResponse| {
        page.from_height = Height(5);
        page.entries.clear();
    };
    let liar = NodeOptions { edit_page, first_block_height: Height(5), ..HONEST };
    let query = StatementQuery { from_time_ms: Some(3000), ..StatementQuery::default() };
    let error = create_client(&history, &[liar]).await.get_statement(SENDER, query).await;
    assert!(error.unwrap_err().to_string().contains("the only node gives no proof"));
}

#[tokio::test]
async fn only_node_lists_the_heights_that_it_proves_and_names_the_others() {
    let history = build_history();
    for code in [ErrorCode::NotRetained, ErrorCode::HistoryUnavailable] {
        let pruned = NodeOptions { state_error: Some(code), retention_start: Height(3), ..HONEST };
        let client = create_client(&history, &[pruned]).await;
        let order = Some(StatementOrder::Descending);
        let query = StatementQuery { order, ..StatementQuery::default() };
        let page = client.get_statement(SENDER, query).await.unwrap();
        assert_eq!(page.entries, history.entries[4..]);
        let next_query = StatementQuery { cursor: page.next_cursor, ..query };
        for query in [next_query, StatementQuery::default()] {
            let error = client.get_statement(SENDER, query).await.unwrap_err();
            assert!(error.to_string().contains("from_height 4 starts after them"), "{error}");
            let gap = HeightRange { first: Height(1), last: Height(3) };
            let expected = (Some(code), (code == ErrorCode::NotRetained).then_some(gap));
            assert_eq!((error.get_code(), error.get_missing_heights()), expected);
        }
        for query in iter_queries() {
            let query = StatementQuery { from_height: Some(Height(4)), ..query };
            assert_eq!(list_entries(&client, query).await.unwrap(), history.entries[4..]);
        }
        // A payout reads each replica alone, and counts the entries of all.
        let read_statement = async |source: StatementSource<'_>| {
            let page = source.get_statement(SENDER, StatementQuery::default()).await;
            page.map(|page| assert_eq!(page.entries, history.entries))
        };
        client.confirm_statement(SENDER, read_statement).await.unwrap();
    }
}

#[tokio::test]
async fn accepts_a_confirmed_page_whose_proof_only_an_unavailable_node_may_have() {
    let history = build_history();
    let pruned = NodeOptions { state_error: Some(ErrorCode::HistoryUnavailable), ..PRUNED };
    for node_count in [2, 3] {
        let client = create_client(&history, &vec![pruned; node_count]).await;
        let query = StatementQuery { from_height: Some(Height(2)), ..StatementQuery::default() };
        assert_eq!(list_entries(&client, query).await.unwrap(), history.entries);
        // Each node is asked once.
        let expected = vec![Some(Height(1)); node_count];
        assert_eq!(std::mem::take(&mut *history.refused_heights.lock()), expected);
    }
}

#[tokio::test]
async fn refuses_a_page_that_no_second_node_lists() {
    let history = build_history();
    let edit_page = |page: &mut StatementResponse| page.entries[0].reference = "false".into();
    let errors = [ErrorCode::ShardUnavailable, ErrorCode::NotRetained].map(Listing::Error);
    for listing in errors.into_iter().chain([Listing::Silence]) {
        let nodes = [NodeOptions { edit_page, ..HONEST }, NodeOptions { listing, ..HONEST }];
        let client = create_client_with_timeout(&history, &nodes, Duration::from_secs(6)).await;
        let result = client.get_statement(SENDER, StatementQuery::default()).await;
        assert!(matches!(result, Err(ClientError::Unavailable { .. })), "{result:?}");
    }
}

#[tokio::test]
async fn does_not_report_a_page_that_one_node_lists_as_pruned() {
    let history = build_history();
    let pruned = NodeOptions { listing: Listing::Error(ErrorCode::NotRetained), ..HONEST };
    for (nodes, expected) in [
        ([HONEST, pruned], ErrorCode::HistoryUnavailable),
        ([pruned, HONEST], ErrorCode::HistoryUnavailable),
        ([pruned, pruned], ErrorCode::NotRetained),
    ] {
        let client = create_client(&history, &nodes).await;
        let error = client.get_statement(SENDER, StatementQuery::default()).await.unwrap_err();
        assert_eq!(error.get_code(), Some(expected), "{error}");
        assert_eq!(error.to_string().contains("no second node"), expected.is_retryable());
    }
}

#[tokio::test]
async fn finds_a_second_node_behind_silent_ones() {
    let history = build_history();
    let silent = NodeOptions { listing: Listing::Silence, ..HONEST };
    let nodes = [HONEST, silent, silent, silent, HONEST];
    let client = create_client_with_timeout(&history, &nodes, Duration::from_secs(120)).await;
    assert_eq!(list_entries(&client, StatementQuery::default()).await.unwrap(), history.entries);
}
