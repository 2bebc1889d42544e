//! The head from which a client answers, and the errors that are no answers.

use std::time::Duration;

use axum::{
    Json, Router,
    http::StatusCode,
    routing::{get, post},
};
use basalt_api::{ErrorCode, Problem, StatementQuery, routes};
use basalt_client::{
    AccessToken, Client, ClientError, ClientOptions, PaymentStatus, TransportOptions,
};
use basalt_runtime::testing::build_transfer;
use basalt_types::Height;
use basalt_verify::testing::TestChain;
use serde_json::json;

use crate::history_node::{Fault, HistoryNetwork};
use crate::mock_chain::MockChain;
use crate::mock_node::{Behavior::*, MockNetwork, RECIPIENT, SENDER, create_sender, start_server};

fn create_client(api_urls: &[String], options: ClientOptions) -> Client {
    let spec = MockChain::new().ledger.spec().clone_without_epochs();
    let options = ClientOptions { shuffle_endpoints: false, ..options };
    Client::new(spec.into(), api_urls.iter().map(String::as_str), options).unwrap()
}

/// Returns the routes of a node whose head remains at height 1.
fn create_halted_router() -> Router {
    Router::new().route(routes::HEAD, get(async || Json(MockChain::new().get_head())))
}

#[tokio::test]
async fn one_current_node_outweighs_any_stale_ones() {
    for stale_count in [2, 5] {
        let network = MockNetwork::new();
        let client =
            network.create_client(&[&vec![Stale; stale_count][..], &[Honest]].concat()).await;
        assert_eq!(client.get_head_height().await.unwrap(), Height(1));
        network.chain.lock().finalize_blocks(9);
        assert_eq!(
            client.get_head_height().await.unwrap(),
            Height(10),
            "stale_count={stale_count}"
        );
    }
}

#[tokio::test]
async fn time_advances_with_the_height_of_a_receipt() {
    let network = MockNetwork::new();
    let client = network.create_client(&[Honest]).await;
    client.execute_operation(&create_sender(), build_transfer(RECIPIENT, 7)).await.unwrap();
    let (height, time_ms) = (client.get_verified_height(), client.get_verified_timestamp_ms());
    assert_eq!(client.get_block(height).await.unwrap().header.timestamp_ms, time_ms);
}

#[tokio::test]
async fn statement_does_not_end_at_a_cached_head() {
    let chain = TestChain::generate(1, Height(1), 12);
    let network = HistoryNetwork::new(chain.clone_through(Height(9)));
    let options = ClientOptions { max_staleness: Duration::from_hours(1), ..Default::default() };
    let client = network.create_client_with(&[Fault::None], options).await;
    assert_eq!(client.get_head_height().await.unwrap(), Height(9));
    for (height, query) in [
        (10, StatementQuery { to_height: Some(Height(10)), ..Default::default() }),
        (11, StatementQuery { until_time_ms: Some(1 << 46), ..Default::default() }),
        (12, StatementQuery::default()),
    ] {
        *network.chain.lock() = chain.clone_through(Height(height));
        assert_eq!(client.get_statement(RECIPIENT, query).await.unwrap().to_height, Height(height));
    }
}

#[tokio::test]
async fn counts_no_deadline_from_the_head_of_a_halted_chain() {
    let head =
        get(async |axum::extract::Query(query): axum::extract::Query<basalt_api::HeadQuery>| {
            let response = Json(MockChain::new().get_head());
            if query.min_height > Some(Height(1)) {
                Err(StatusCode::BAD_GATEWAY)
            } else {
                Ok(response)
            }
        });
    let api_url = start_server(Router::new().route(routes::HEAD, head)).await;
    let client = create_client(&[api_url], ClientOptions::default());
    assert_eq!(client.get_head_height().await.unwrap(), Height(1));
    for error in [client.get_chain_time_ms().await.err(), client.create_payment_id().await.err()] {
        let message = error.unwrap().to_string();
        assert!(message.ends_with("no node has a later block"), "{message}");
    }
}

#[tokio::test]
async fn counts_no_deadline_while_the_validators_resume() {
    let problem =
        Problem::new(ErrorCode::NodeBehind, "the node is not ready; its phase is resuming");
    let readiness = get(async || (StatusCode::SERVICE_UNAVAILABLE, Json(problem)));
    let mut api_urls = MockNetwork::new().start_nodes(&[Honest]).await;
    assert!(create_client(&api_urls, ClientOptions::default()).get_chain_time_ms().await.is_ok());
    api_urls.push(start_server(Router::new().route(routes::READINESS, readiness)).await);
    let error = create_client(&api_urls, ClientOptions::default()).get_chain_time_ms().await;
    assert!(error.unwrap_err().to_string().ends_with("the validators resume after a halt"));
}

#[tokio::test]
async fn failure_is_temporary_if_that_of_any_node_is() {
    let mut api_urls = Vec::new();
    for status in [StatusCode::NOT_FOUND, StatusCode::BAD_GATEWAY] {
        api_urls.push(start_server(Router::new().fallback(async move || status)).await);
    }
    for (node_count, expected) in [(1, false), (2, true)] {
        let options = ClientOptions { read_timeout: Duration::from_secs(2), ..Default::default() };
        let error = create_client(&api_urls[..node_count], options).get_head_height().await;
        let Err(ClientError::Unavailable { last_error, .. }) = error else { panic!("{error:?}") };
        assert_eq!(last_error.is_temporary(), expected, "{last_error}");
    }
}

#[tokio::test]
async fn takes_a_closure_on_trust_only_outside_the_scope_of_its_own_token() {
    let flags = json!({"height": 1, "frozen": [], "closed": [RECIPIENT]});
    let forbidden = (StatusCode::FORBIDDEN, Json(Problem::new(ErrorCode::Forbidden, "mock")));
    let router = create_halted_router()
        .route(routes::ACCOUNT_FLAGS, post(async || Json(flags)))
        .route(routes::ACCOUNT, get(async || forbidden));
    let api_urls = [start_server(router).await];
    // The payloads are {"roles":["ledger"]} and {"accounts":[]}.
    for (token, expected) in [
        ("", None),
        ("e30.eyJyb2xlcyI6WyJsZWRnZXIiXX0.e30", None),
        ("e30.eyJhY2NvdW50cyI6W119.e30", Some(vec![RECIPIENT])),
    ] {
        let transport = TransportOptions { token: AccessToken::new(token), ..Default::default() };
        let client = create_client(&api_urls, ClientOptions { transport, ..Default::default() });
        assert_eq!(client.list_closed_accounts(&[RECIPIENT]).await.ok(), expected, "token={token}");
    }
}

#[tokio::test]
async fn no_read_answers_below_the_saved_height() {
    let network = MockNetwork::new();
    network.chain.lock().finalize_blocks(4);
    let create_client =
        async || network.create_client(&[Stale, Honest]).await.with_saved_height(Height(5));
    let account = create_client().await.get_recent_authority(RECIPIENT).await.unwrap();
    assert_eq!(account.unwrap().height, Height(5));
    assert_eq!(create_client().await.wait_for_height(Height(1)).await.unwrap(), Height(5));
}

#[tokio::test]
async fn credited_payment_does_not_become_debited() {
    let network = MockNetwork::new();
    let (client, id) =
        (network.create_client(&[WithholdsCredits]).await, network.create_payment_id(1));
    let receipt = client.execute_payment(&create_sender(), id, build_transfer(RECIPIENT, 7)).await;
    let expected = PaymentStatus::Executed(receipt.unwrap());
    assert_eq!(client.get_payment(SENDER, id).await.unwrap(), expected);
}
