//! The API behind `deploy/nginx.conf`.

use basalt_api::{limits::MAX_BODY_BYTES, routes};
use reqwest::{Certificate, Client, StatusCode};

use crate::harness::{Network, NetworkOptions, Nginx, TIMEOUT, has_programs};

#[tokio::test]
async fn authenticates_clients_and_streams_events_through_nginx() {
    if !has_programs(Nginx::PROGRAMS) {
        return;
    }
    let options = NetworkOptions { validator_count: 4, ..NetworkOptions::default() };
    let network = Network::start(options).await;
    let nginx = Nginx::start(&network.ledger.file.nodes[0].api_url).await;
    let authority = Certificate::from_pem(&std::fs::read(&nginx.ca_certificate_path).unwrap());
    let client = Client::builder().no_proxy().tls_certs_only([authority.unwrap()]);
    let client = client.timeout(TIMEOUT).build().unwrap();
    let authenticated_url = nginx.format_authenticated_url();
    for (url, path, expected) in [
        (&nginx.url, routes::HEALTH, StatusCode::OK),
        (&nginx.url, routes::GENESIS, StatusCode::UNAUTHORIZED),
        (
            &authenticated_url.replace(Nginx::PASSWORD, "x"),
            routes::GENESIS,
            StatusCode::UNAUTHORIZED,
        ),
        (&authenticated_url, routes::GENESIS, StatusCode::OK),
    ] {
        let response = client.get(format!("{url}{path}")).send().await.unwrap();
        assert_eq!(response.status(), expected, "url={url} path={path}");
    }

    let request = client.post(format!("{authenticated_url}{}", routes::TRANSACTION_BATCH));
    let response = request.body(vec![0; MAX_BODY_BYTES + 1]).send().await.unwrap();
    assert_eq!(response.status(), StatusCode::PAYLOAD_TOO_LARGE);

    // A buffering proxy would deliver the first event together with dozens of later ones.
    let request = client.get(format!("{authenticated_url}/v1/events?shard=0&min_height=1"));
    let first_bytes = request.send().await.unwrap().chunk().await.unwrap().unwrap();
    assert!(first_bytes.starts_with(b"id: ") && first_bytes.len() < 2000, "{first_bytes:?}");
}
