//! Malformed requests and limits.

use basalt_api::ErrorCode::{
    MalformedRequest, MethodNotAllowed, NotRetained, RequestTooLarge, RouteNotFound, ShardNotFound,
    UnsupportedMediaType, WrongChain,
};
use basalt_api::limits::{MAX_BATCH_TRANSACTIONS, MAX_BODY_BYTES, MAX_STATUS_IDS};
use basalt_api::routes::{self, BINARY_MEDIA_TYPE};
use basalt_api::{BinaryBatch, ErrorCode, StatusRequest};
use basalt_types::{AccountId, Hash, encoding::encode};
use serde_json::Value;

use crate::{get_error_code, send_request, start_gateways};

#[tokio::test]
async fn answers_each_malformed_url_with_problem_details() {
    let cluster = start_gateways();
    let cases = [
        ("/v2/head", RouteNotFound),
        ("/v1/transactions", MethodNotAllowed),
        ("/v1/transactions/00", MalformedRequest),
        ("/v1/accounts/BP94-1", MalformedRequest),
        ("/v1/accounts/%ff", MalformedRequest),
        ("/v1/accounts/BP95-1?minheight=1", MalformedRequest),
        ("/v1/accounts/BP95-1?height=1&min_height=2", MalformedRequest),
        ("/v1/accounts/BP95-1/statement?cursor=1", MalformedRequest),
        ("/v1/blocks/-1", MalformedRequest),
        ("/v1/blocks/0", NotRetained),
        ("/v1/events", MalformedRequest),
        ("/v1/events?shard=2", ShardNotFound),
        ("/v1/shards/2/chunks/1", ShardNotFound),
        ("/v1/shards/1/snapshots/0/parts/1", NotRetained),
    ];
    for (path, expected_code) in cases {
        assert_eq!(
            get_error_code(cluster.get_json::<Value>(0, path).await),
            expected_code,
            "path={path}"
        );
    }
}

#[tokio::test]
async fn enforces_the_format_and_the_limits_of_bodies() {
    let cluster = start_gateways();
    let (chain_id, transfer) = (
        *cluster.spec().chain_id(),
        cluster.ledger.sign_transfer(AccountId(2), AccountId(3), 0, 0),
    );
    let encode_batch = |chain_id, count| {
        encode(&BinaryBatch { chain_id, transactions: vec![transfer.signed.clone(); count] })
    };
    let encode_ids =
        |count| encode(&StatusRequest { ids: vec![cluster.compute_id(&transfer); count] });
    let (batch, status) = (routes::TRANSACTION_BATCH, routes::TRANSACTION_STATUS);
    let cases = [
        (batch, "text/plain", b"{}".to_vec(), Some(UnsupportedMediaType)),
        (batch, "application/json", b"{".to_vec(), Some(MalformedRequest)),
        (batch, BINARY_MEDIA_TYPE, vec![0xff; MAX_BODY_BYTES], Some(MalformedRequest)),
        (batch, BINARY_MEDIA_TYPE, vec![0xff; MAX_BODY_BYTES + 1], Some(RequestTooLarge)),
        (batch, BINARY_MEDIA_TYPE, encode_batch(Hash::default(), 1), Some(WrongChain)),
        (batch, BINARY_MEDIA_TYPE, encode_batch(chain_id, MAX_BATCH_TRANSACTIONS), None),
        (
            batch,
            BINARY_MEDIA_TYPE,
            encode_batch(chain_id, MAX_BATCH_TRANSACTIONS + 1),
            Some(RequestTooLarge),
        ),
        (status, "Application/JSON; charset=utf-8", br#"{"ids":[]}"#.to_vec(), None),
        (status, BINARY_MEDIA_TYPE, encode_ids(MAX_STATUS_IDS), None),
        (status, BINARY_MEDIA_TYPE, encode_ids(MAX_STATUS_IDS + 1), Some(RequestTooLarge)),
    ];
    for (index, (path, content_type, body, expected_code)) in cases.into_iter().enumerate() {
        let request = cluster
            .client
            .post(cluster.format_url(0, path))
            .header("content-type", content_type)
            .body(body);
        assert_eq!(
            send_request::<Value>(request).await.err().map(|problem| problem.code),
            expected_code,
            "index={index}"
        );
    }
}

#[tokio::test]
async fn documents_binary_bodies_and_every_error_code() {
    let manual =
        std::fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/api.md"))
            .unwrap();
    let description: Value = start_gateways().get_json(0, routes::OPENAPI).await.unwrap();
    for (path, item) in description["paths"].as_object().unwrap() {
        if let Some(operation) = item.get("post") {
            let get_binary_schema =
                |body: &Value| body["content"][routes::BINARY_MEDIA_TYPE]["schema"]["$ref"].clone();
            assert_eq!(get_binary_schema(&operation["requestBody"]), "#/components/schemas/Binary");
            let has_binary_response = get_binary_schema(&operation["responses"]["200"]).is_string();
            assert_eq!(has_binary_response, path != routes::TRANSACTIONS, "path={path}");
        }
    }
    assert_eq!(description["components"]["schemas"]["Binary"]["format"], "binary");
    for code in ErrorCode::ALL {
        let disposition = serde_json::to_value(code.get_disposition()).unwrap();
        let retryable = if code.is_retryable() { "yes" } else { "no" };
        let prefix = format!("| `{}` | {retryable} |", disposition.as_str().unwrap());
        let entry = format!("`{code}` ({})", code.get_http_status());
        let is_listed = manual.lines().any(|row| row.starts_with(&prefix) && row.contains(&entry));
        assert!(is_listed, "docs/api.md lacks {entry} in the row {prefix}");
    }
}
