//! Responses that arrive slowly, and the HTTPS proxy.

use std::{convert::Infallible, time::Duration};

use axum::{Router, body::Body, http::Uri};
use basalt_client::{
    Client, ClientError, ClientOptions, NodeClient, NodeError, TransportOptions, build_http_client,
};
use futures::{StreamExt, stream};
use tokio::{io::AsyncReadExt, net::TcpListener, time::sleep};

use crate::mock_node::{Behavior::Honest, MockNetwork, RECIPIENT, start_server};

const TIMEOUT: Duration = Duration::from_secs(2);
const FRAGMENT_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the URL of a proxy that precedes each account by 50 fragments of `fragment_bytes` spaces.
async fn start_slow_proxy(node_url: String, fragment_bytes: usize) -> String {
    let http_client = build_http_client().unwrap();
    start_server(Router::new().fallback(async move |uri: Uri| {
        let response = http_client.get(format!("{node_url}{uri}")).send().await.unwrap();
        let fragment_count = if uri.path().contains("/accounts/") { 50 } else { 0 };
        let padding = stream::iter(0..fragment_count).then(move |_| async move {
            sleep(FRAGMENT_INTERVAL).await;
            vec![b' '; fragment_bytes]
        });
        let body = stream::iter([response.bytes().await.unwrap().to_vec()]);
        Body::from_stream(padding.chain(body).map(Ok::<_, Infallible>))
    }))
    .await
}

#[tokio::test]
async fn response_that_makes_progress_outlasts_the_timeouts_but_a_trickle_does_not() {
    let network = MockNetwork::new();
    let node_url = network.start_nodes(&[Honest]).await.remove(0);
    for (fragment_bytes, is_complete) in [(1024, true), (1, false)] {
        let url = start_slow_proxy(node_url.clone(), fragment_bytes).await;
        let options =
            ClientOptions { request_timeout: TIMEOUT, read_timeout: TIMEOUT, ..Default::default() };
        let spec = network.chain.lock().ledger.spec().clone();
        let client = Client::new(spec, [&url[..]], options).unwrap();
        let node = NodeClient::new(build_http_client().unwrap(), &url).with_timeout(TIMEOUT);
        let (verified, plain) = tokio::join!(
            client.get_account(RECIPIENT),
            node.get_account(RECIPIENT, Default::default())
        );
        if is_complete {
            assert_eq!(verified.unwrap().unwrap().balances, plain.unwrap().balances);
        } else {
            assert!(matches!(verified, Err(ClientError::Unavailable { .. })), "{verified:?}");
            assert_eq!(plain, Err(NodeError::Transport("operation timed out".to_owned())));
        }
    }
}

#[tokio::test]
async fn only_https_nodes_are_reached_through_the_proxy() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let https_proxy = Some(format!("http://{}", listener.local_addr().unwrap()));
    let http_client =
        TransportOptions { https_proxy, ..Default::default() }.build_http_client().unwrap();
    let url = start_server(Router::new().fallback(async || "")).await;
    NodeClient::new(http_client.clone(), &url).check_health().await.unwrap();

    let node = NodeClient::new(http_client, &url.replace("http", "https"));
    let expected = format!("CONNECT {} ", url.strip_prefix("http://").unwrap());
    let read_request = async {
        let mut bytes = vec![0; expected.len()];
        listener.accept().await.unwrap().0.read_exact(&mut bytes).await.unwrap();
        String::from_utf8(bytes).unwrap()
    };
    let (request, result) = tokio::join!(read_request, node.check_health());
    assert_eq!((request, result.is_err()), (expected, true));

    let https_proxy = Some("http://alice:secret@[".to_owned());
    let options = TransportOptions { https_proxy, ..Default::default() };
    let error = options.build_http_client().unwrap_err();
    assert!(!format!("{error} {options:?}").contains("secret"));
}
