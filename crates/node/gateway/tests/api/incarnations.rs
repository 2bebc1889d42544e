//! Requests that name another incarnation than the node's.

use basalt_api::routes::{self, INCARNATION_HEADER};
use basalt_api::{ErrorCode, HeadResponse};
use basalt_types::{Hash, Height, ProtocolVersion};
use serde_json::Value;

use crate::{get_error_code, new_keys::start_version, send_request};

#[tokio::test]
async fn refuses_the_heights_of_another_incarnation_and_proves_the_restart() {
    let mut cluster = start_version(ProtocolVersion::V5);
    let old_spec = cluster.spec().clone();
    cluster.restart_chain();
    let (old_id, id) = (*old_spec.incarnation_id(), *cluster.spec().incarnation_id());
    let build_request = |path: &str| cluster.client.get(cluster.format_url(0, path));
    let name_id = |path, id: Hash| build_request(path).header(INCARNATION_HEADER, id.to_string());

    for request in [
        build_request("/v1/head?min_height=1"),
        build_request("/local/v1/head?min_height=1"),
        build_request("/v1/events?shard=0&from_height=2"),
        build_request("/v1/events?shard=0").header("last-event-id", "2-0"),
        build_request(&format!("/v1/head?incarnation={old_id}")),
        name_id("/v1/blocks/2", old_id),
        name_id(routes::EPOCHS, Hash([1; 32])),
    ] {
        let problem = send_request::<Value>(request).await.unwrap_err();
        assert_eq!(problem.code, ErrorCode::WrongIncarnation);
        assert_eq!(
            old_spec.verify_restart_notice(&problem.restart_notice.unwrap().0),
            Ok(Height(1))
        );
    }
    for request in [
        build_request("/v1/head"),
        build_request(&format!("/v1/head?incarnation={id}&min_height=2")),
        name_id("/v1/head?min_height=2", id),
    ] {
        assert_eq!(send_request::<HeadResponse>(request).await.unwrap().height, Height(2));
    }
    let result = send_request::<Value>(build_request("/v1/head?incarnation=7")).await;
    assert_eq!(get_error_code(result), ErrorCode::MalformedRequest);
    for path in ["/v1/head", "/v1/head?min_height=1", "/v1/status", "/unknown"] {
        let response = build_request(path).send().await.unwrap();
        assert_eq!(response.headers()[INCARNATION_HEADER], id.to_string(), "{path}");
    }
}
