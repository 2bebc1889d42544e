//! Requests and responses.

use tokio::task::JoinHandle;

use super::*;
use crate::{
    RequestError,
    frame::{FrameKind, Header},
    request::{MAX_PEER_REQUEST_BYTES, MIN_REQUEST_BYTES},
};

const SERVER: PeerId = PeerId(0);

fn spawn_request(
    client: &TestNode,
    payload: impl Into<Bytes>,
) -> JoinHandle<Result<Bytes, RequestError>> {
    let (network, payload) = (client.network.clone(), payload.into());
    tokio::spawn(async move {
        network.send_request(SERVER, Priority::Sync, payload, TEST_TIMEOUT).await
    })
}

#[rstest]
#[tokio::test]
async fn matches_responses_sent_in_reverse_order(#[values(Tcp, Quic)] transport: Transport) {
    let (_mesh, [server, client]) = TestMesh::start_connected(transport).await;
    let responses = ["first", "second"].map(|payload| (payload, spawn_request(&client, payload)));
    let first = run_with_timeout(server.network.receive_request()).await;
    let second = run_with_timeout(server.network.receive_request()).await;
    for request in [second, first] {
        let payload = request.payload.clone();
        request.send_response(payload);
    }
    for (expected, response) in responses {
        assert_eq!(response.await.unwrap(), Ok(expected.into()));
    }
}

#[rstest]
#[tokio::test]
async fn times_out_without_response(#[values(Tcp, Quic)] transport: Transport) {
    let (_mesh, [_server, client]) = TestMesh::start_connected(transport).await;
    let timeout = Duration::from_millis(20);
    let result = client.network.send_request(SERVER, Priority::Sync, Bytes::new(), timeout).await;
    assert_eq!(result, Err(RequestError::Timeout { peer: SERVER, timeout }));
}

#[rstest]
#[tokio::test]
async fn fails_requests_when_connection_ends(#[values(Tcp, Quic)] transport: Transport) {
    let (_mesh, [server, client]) = TestMesh::start_connected(transport).await;
    let response = spawn_request(&client, "query");
    let _request = run_with_timeout(server.network.receive_request()).await;
    server.driver.shut_down().await;
    assert_eq!(response.await.unwrap(), Err(RequestError::Disconnected { peer: SERVER }));
    let result = spawn_request(&client, "query").await.unwrap();
    assert_eq!(result, Err(RequestError::NotConnected { peer: SERVER }));
}

#[rstest]
#[tokio::test]
async fn refuses_oversized_request_and_response(#[values(Tcp, Quic)] transport: Transport) {
    let (_mesh, [server, client]) = TestMesh::start_connected(transport).await;
    let max_bytes = MAX_MESSAGE_BYTES as usize;
    let oversized = Bytes::from(vec![0; max_bytes + 1]);
    let expected = RequestError::Oversized { byte_count: max_bytes + 1, max_bytes };
    assert_eq!(spawn_request(&client, oversized.clone()).await.unwrap(), Err(expected));
    let response = spawn_request(&client, "query");
    run_with_timeout(server.network.receive_request()).await.send_response(oversized);
    assert_eq!(response.await.unwrap(), Err(RequestError::Refused { peer: SERVER }));
}

#[rstest]
#[tokio::test]
async fn refuses_only_the_peer_over_its_request_budget(#[values(Tcp, Quic)] transport: Transport) {
    let (_mesh, [server, flooder, client]) = TestMesh::start_connected(transport).await;
    let mut unanswered_requests = Vec::new();
    for _ in 0..MAX_PEER_REQUEST_BYTES / MIN_REQUEST_BYTES {
        spawn_request(&flooder, "query");
        unanswered_requests.push(run_with_timeout(server.network.receive_request()).await);
    }
    let result = spawn_request(&flooder, "query").await.unwrap();
    assert_eq!(result, Err(RequestError::Refused { peer: SERVER }));
    let response = spawn_request(&client, "query");
    run_with_timeout(server.network.receive_request()).await.send_response("answer".into());
    assert_eq!(response.await.unwrap(), Ok("answer".into()));
}

#[tokio::test]
async fn admits_request_while_other_peers_exhaust_the_shared_budget() {
    let config = TestMesh::new(20, Tcp).build_config(0);
    let (mesh, _) = crate::network::Mesh::new(&config).unwrap();
    let admit_request = |peer, payload: Bytes| {
        let header = Header::new(Priority::Sync, FrameKind::Request, 0, &payload);
        mesh.request_inbox.admit_request(PeerId(peer), header, payload);
    };
    for peer in 1..19 {
        (0..MAX_PEER_REQUEST_BYTES / MIN_REQUEST_BYTES)
            .for_each(|_| admit_request(peer, Bytes::new()));
    }
    admit_request(19, "query".into());
    let network = Network { mesh: mesh.clone() };
    while run_with_timeout(network.receive_request()).await.from != PeerId(19) {}
}

#[tokio::test]
async fn responds_below_the_priority_of_witnesses() {
    let (_mesh, [server, client]) = TestMesh::start_connected(Tcp).await;
    let request =
        client.network.send_request(SERVER, Priority::Consensus, Bytes::new(), TEST_TIMEOUT);
    let respond = async { server.network.receive_request().await.send_response("answer".into()) };
    assert_eq!(tokio::join!(request, respond).0, Ok("answer".into()));
    let mut registry = prometheus_client::registry::Registry::default();
    client.network.register_metrics(&mut registry);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
    assert!(text.contains("network_received_bytes_total{priority=\"transactions\"} 6"), "{text}");
}
