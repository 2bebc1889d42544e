//! Statements from nodes that agree on false pages.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use axum::extract::{Path, Query, State};
use axum::{Json, Router, http::StatusCode, routing::get};
use basalt_api::*;
use basalt_client::{Client, ClientError, ClientOptions};
use basalt_runtime::testing::OPENING_BALANCE;
use basalt_types::{Amount, Height, encoding::encode};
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
    /// Replaces every past state.
    state_error: Option<ErrorCode>,
    listing: Listing,
}

/// The answer of a node to a request for a statement.
#[derive(Clone, Copy)]
enum Listing {
    Page,
    Error(ErrorCode),
    Silence,
}

const HONEST: NodeOptions =
    NodeOptions { edit_page: |_| {}, state_error: None, listing: Listing::Page };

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
    if let Some(code) = options.state_error {
        history.refused_heights.lock().push(query.height);
        return Err((StatusCode::GONE, Json(Problem::new(code, "mock"))));
    }
    Ok(Json(history.chains[query.height.unwrap().0 as usize - 1].get_account(SENDER).unwrap()))
}

async fn get_block(State((history, _)): Node, Path(height): Path<usize>) -> Vec<u8> {
    encode(&history.chains[4].heights[height - 1].block)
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
    for nodes in [&[HONEST][..], &[pruned, HONEST], &[pruned]] {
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
async fn refuses_a_page_whose_proof_is_withheld() {
    let history = build_history();
    let edit_page = |page: &mut StatementResponse| page.entries.clear();
    let liar = NodeOptions { edit_page, state_error: Some(ErrorCode::NotRetained), ..HONEST };
    let unavailable = NodeOptions { state_error: Some(ErrorCode::HistoryUnavailable), ..liar };
    let retaining = NodeOptions { state_error: None, ..liar };
    // This node's page has another period, so it confirms nothing.
    let differing = NodeOptions { edit_page: |page| page.to_height = Height(4), ..unavailable };
    let overloaded = NodeOptions { state_error: Some(ErrorCode::Overloaded), ..liar };
    for nodes in [&[overloaded][..], &[liar, differing], &[liar, unavailable, retaining]] {
        let client = create_client_with_timeout(&history, nodes, Duration::from_secs(4)).await;
        let error = client.get_statement(SENDER, StatementQuery::default()).await.unwrap_err();
        assert_eq!(error.get_code(), None);
    }
}

#[tokio::test]
async fn accepts_a_confirmed_page_whose_proof_only_an_unavailable_node_may_have() {
    let history = build_history();
    let pruned = NodeOptions { state_error: Some(ErrorCode::HistoryUnavailable), ..HONEST };
    for node_count in [1, 2] {
        let client = create_client(&history, &vec![pruned; node_count]).await;
        let query = StatementQuery { from_height: Some(Height(2)), ..StatementQuery::default() };
        assert_eq!(list_entries(&client, query).await.unwrap(), history.entries);
        // Each node is asked once for each end.
        let expected = [1, 5].map(|height| vec![Some(Height(height)); node_count]).concat();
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
