//! The address records of a network in which some nodes lack their route.

use axum::{Json, Router, http::StatusCode};
use basalt_api::{AddressListResponse, ErrorCode, Problem};
use basalt_client::{Client, ClientOptions};
use basalt_types::{AddressRecord, ValidatorId};

use crate::mock_chain::MockChain;
use crate::mock_node::{RECIPIENT, SENDER, start_server};

async fn start_outdated_node() -> String {
    let response = (StatusCode::NOT_FOUND, Json(Problem::new(ErrorCode::RouteNotFound, "mock")));
    start_server(Router::new().fallback(move || async move { response })).await
}

async fn list_records(api_urls: &[String]) -> Vec<AddressRecord> {
    let spec = MockChain::new().ledger.spec().clone_without_epochs();
    let options = ClientOptions { shuffle_endpoints: false, ..Default::default() };
    let client = Client::new(spec.into(), api_urls.iter().map(String::as_str), options).unwrap();
    client.list_address_records().await.unwrap()
}

#[tokio::test]
async fn lists_no_records_if_the_available_nodes_lack_the_route() {
    let mut api_urls = vec![start_outdated_node().await];
    assert_eq!(list_records(&api_urls).await, []);
    let unavailable = start_server(Router::new().fallback(StatusCode::BAD_GATEWAY)).await;
    api_urls.extend([unavailable.clone(), unavailable]);
    assert_eq!(list_records(&api_urls).await, []);
}

#[tokio::test]
async fn lists_the_records_of_upgraded_nodes_after_nodes_that_lack_the_route() {
    let record = AddressRecord {
        validator: ValidatorId(0),
        sequence: 1,
        address: "127.0.0.1:1".into(),
        signature: MockChain::new()
            .ledger
            .sign_transfer(SENDER, RECIPIENT, 1, 0)
            .signed
            .signatures
            .find_single()
            .unwrap(),
    };
    let response = Json(AddressListResponse { records: vec![record.clone()] });
    let upgraded = start_server(Router::new().fallback(move || async move { response })).await;
    let api_urls = [vec![start_outdated_node().await; 3], vec![upgraded; 4]].concat();
    assert_eq!(list_records(&api_urls).await, vec![record; 3]);
}
