//! Which connections a node accepts and keeps.

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::*;
use crate::{
    frame::{FrameKind, Header},
    listener::EXTRA_PENDING_HANDSHAKES,
};

fn start_first_validator() -> (TestMesh, TestNode) {
    let mesh = TestMesh::new(3, Tcp);
    let node = TestNode::start(&mesh.build_config(0));
    (mesh, node)
}

async fn get_dial_error(config: &NetworkConfig, claimed_index: u8) -> String {
    dial_raw_stream(config, claimed_index).await.unwrap_err().to_string()
}

#[tokio::test]
async fn rejects_dialer_with_unknown_key() {
    let (mesh, _node) = start_first_validator();
    assert_eq!(
        get_dial_error(&mesh.build_config(9), 9).await,
        "received fatal alert: AccessDenied"
    );
}

#[tokio::test]
async fn rejects_dialer_without_secret_of_claimed_key() {
    let (mesh, _node) = start_first_validator();
    assert_eq!(
        get_dial_error(&mesh.build_config(9), 1).await,
        "received fatal alert: DecryptError"
    );
}

#[tokio::test]
async fn rejects_dialer_of_another_chain() {
    let (mesh, _node) = start_first_validator();
    let config = NetworkConfig {
        domain: SigningDomain::from_chain_id(Hash([2; 32])),
        ..mesh.build_config(1)
    };
    assert_eq!(get_dial_error(&config, 1).await, "received fatal alert: NoApplicationProtocol");
}

#[tokio::test]
async fn rejects_listener_with_unexpected_key() {
    let (mesh, _node) = start_first_validator();
    let mut config = mesh.build_config(1);
    config.validators[0].public_key = derive_public_key(9);
    let expected = "invalid peer certificate: ApplicationVerificationFailure";
    assert_eq!(get_dial_error(&config, 1).await, expected);
    config.validators[2].public_key = derive_public_key(0);
    assert_eq!(get_dial_error(&config, 1).await, "reached peer 2, expected 0");
}

#[tokio::test]
async fn does_not_authenticate_to_a_listener_that_is_another_peer() {
    let mesh = TestMesh::new(3, Tcp);
    let [dialer, acceptor] =
        [1, 2].map(|index| build_authenticator(&mesh.build_config(index), index));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let outbound = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let inbound = listener.accept().await.unwrap().0;
    let dial_config = dialer.build_dial_config(&derive_public_key(0), 0);
    let (outbound, inbound) = tokio::join!(
        dialer.authenticate_outbound(outbound, dial_config, PeerId(0)),
        acceptor.authenticate_inbound(inbound)
    );
    assert_eq!(outbound.unwrap_err().to_string(), "reached peer 2, expected 0");
    assert!(inbound.is_err(), "the listener would replace its connection to the dialer");
}

#[tokio::test]
async fn starts_with_repeated_keys_and_attributes_them_to_the_validator() {
    let mesh = TestMesh::new(2, Tcp);
    let observers = [1, 9, 9, 0].map(derive_public_key).into();
    let node = TestNode::start(&NetworkConfig { observers, ..mesh.build_config(0) });
    for (index, expected_id) in [(1, 1), (9, 32_769)] {
        let peer = TestNode::start(&mesh.build_config(index));
        peer.send_message(0, Priority::Sync, "message");
        assert_eq!(node.receive_message().await, (expected_id, "message".into()));
    }
    assert_eq!(
        get_dial_error(&mesh.build_config(0), 0).await,
        "received fatal alert: AccessDenied"
    );
}

#[tokio::test]
async fn exchanges_messages_with_listed_observer() {
    let mesh = TestMesh::new(2, Tcp);
    let observers = vec![derive_public_key(8), derive_public_key(9)];
    let validator = TestNode::start(&NetworkConfig { observers, ..mesh.build_config(0) });
    let observer = TestNode::start(&mesh.build_config(9));
    observer.send_message(0, Priority::Sync, "subscribe");
    assert_eq!(validator.receive_message().await, (32_769, "subscribe".into()));
    validator.send_message(32_769, Priority::Consensus, "block");
    assert_eq!(observer.receive_message().await, (0, "block".into()));
}

#[tokio::test]
async fn disconnects_peer_after_oversized_or_malformed_frame() {
    let (mesh, node) = start_first_validator();
    let mut oversized = Header::new(Priority::Sync, FrameKind::Message, 0, &[]);
    oversized.message_bytes = MAX_MESSAGE_BYTES + 1;
    for header in [oversized.encode(), [0xff; 10]] {
        let mut stream = dial_raw_stream(&mesh.build_config(1), 1).await.unwrap();
        stream.write_all(&header).await.unwrap();
        assert!(run_with_timeout(stream.read_u8()).await.is_err());
    }
    assert_eq!(node.count_disconnections("malformed"), 2);
    assert_eq!(node.network.try_receive_message(), None);
}

#[tokio::test]
async fn replaces_stale_connection() {
    let (mesh, node) = start_first_validator();
    // Validator 0 is the secondary dialer for validator 1 and the primary for validator 2.
    for index in [1, 2] {
        let config = mesh.build_config(index);
        let _stale_stream = dial_raw_stream(&config, index).await.unwrap();
        let restarted = TestNode::start(&config);
        wait_until(|| restarted.network.is_connected(PeerId(0))).await;
        node.send_message(index.into(), Priority::Consensus, "vote");
        assert_eq!(restarted.receive_message().await, (0, "vote".into()));
    }
    assert_eq!(node.count_disconnections("replaced"), 2);
}

#[tokio::test]
async fn keeps_its_connection_however_late_an_abandoned_dial_closes() {
    // Validator 0 is the primary dialer for validator 2, whose part this test plays.
    let mesh = TestMesh::new(3, Tcp);
    let config = mesh.build_config(2);
    let listener = socket::bind_listener(config.listen_address.unwrap()).unwrap();
    let (node, authenticator) =
        (TestNode::start(&mesh.build_config(0)), build_authenticator(&config, 2));
    let inbound = listener.accept().await.unwrap().0;
    let (_, mut inbound) = authenticator.authenticate_inbound(inbound).await.unwrap();

    let stream = TcpStream::connect(&config.validators[0].addresses[0]).await.unwrap();
    let dial_config = authenticator.build_dial_config(&derive_public_key(0), 0);
    let connector = tokio_rustls::TlsConnector::from(dial_config.tls);
    let mut abandoned =
        connector.connect(dial_config.server_name.try_into().unwrap(), stream).await.unwrap();
    crate::tls::confirm_stream(&mut inbound).await.unwrap();

    assert!(run_with_timeout(abandoned.read_u8()).await.is_err(), "the node confirmed the dial");
    assert!(node.network.is_connected(PeerId(2)));
    assert_eq!(node.count_disconnections("replaced"), 0);
}

#[tokio::test]
async fn accepts_peer_while_idle_sockets_fill_handshake_limit() {
    let (mesh, node) = start_first_validator();
    let config = mesh.build_config(1);
    let mut idle_sockets = Vec::new();
    for _ in 0..config.validators.len() + EXTRA_PENDING_HANDSHAKES {
        idle_sockets.push(TcpStream::connect(&config.validators[0].addresses[0]).await.unwrap());
    }
    let _stream = dial_raw_stream(&config, 1).await.unwrap();
    assert!(node.network.is_connected(PeerId(1)));
    assert_eq!(node.network.mesh.metrics.handshake_failures.get(), 1);
    // A child process that another test is spawning holds the node's end open until its `exec`.
    wait_until(|| !socket::is_open_and_idle(&idle_sockets[0])).await;
    assert!(idle_sockets[1..].iter().all(socket::is_open_and_idle));
}

#[tokio::test]
async fn connects_only_if_the_version_ranges_overlap() {
    let (mesh, _node) = start_first_validator();
    let config = mesh.build_config(1);
    let (first, last) = crate::WIRE_VERSIONS.into_inner();
    let cases =
        [(1..=first - 1, false), (last + 1..=last + 2, false), (first - 1..=last + 1, true)];
    for (versions, expected) in cases {
        let result = dial_with_versions(&config, versions.clone()).await;
        assert_eq!(result.is_ok(), expected, "versions {versions:?}");
    }
}

/// Dials validator 0 as validator 1, and offers the wire `versions`.
async fn dial_with_versions(
    config: &NetworkConfig,
    versions: std::ops::RangeInclusive<u16>,
) -> io::Result<Box<TlsStream>> {
    let mut authenticator = build_authenticator(config, 1);
    let mut client = authenticator.connector.config().as_ref().clone();
    client.alpn_protocols = crate::tls::list_protocol_names(versions, config.domain.chain_id());
    authenticator.connector = std::sync::Arc::new(client).into();
    let stream = TcpStream::connect(&config.validators[0].addresses[0]).await.unwrap();
    let dial_config = authenticator.build_dial_config(&derive_public_key(0), 0);
    authenticator.authenticate_outbound(stream, dial_config, PeerId(0)).await
}

#[tokio::test]
async fn reports_the_wire_version_of_the_latest_connection() {
    let (mesh, node) = start_first_validator();
    assert_eq!(node.network.get_wire_version(PeerId(1)), None);
    for version in crate::WIRE_VERSIONS {
        let _stream = dial_with_versions(&mesh.build_config(1), version..=version).await.unwrap();
        wait_until(|| node.network.get_wire_version(PeerId(1)) == Some(version)).await;
    }
}

#[rstest]
#[tokio::test]
async fn both_ends_report_the_highest_wire_version(#[values(Tcp, Quic)] transport: Transport) {
    let (_mesh, [first, second]) = TestMesh::start_connected(transport).await;
    let versions = [(first, 1), (second, 0)]
        .each_ref()
        .map(|(node, peer)| node.network.get_wire_version(PeerId(*peer)));
    assert_eq!(versions, [Some(*crate::WIRE_VERSIONS.end()); 2]);
}

#[tokio::test]
async fn sends_a_large_message_only_to_a_peer_whose_wire_version_accepts_it() {
    let large_bytes = crate::network::OLD_MAX_MESSAGE_BYTES as usize + 1;
    for (version, first_bytes) in [(6, 1), (7, large_bytes)] {
        let mesh = TestMesh::new(3, Tcp);
        let config = NetworkConfig { max_message_bytes: u32::MAX, ..mesh.build_config(0) };
        let node = TestNode::start(&config);
        let mut stream =
            dial_with_versions(&mesh.build_config(1), version..=version).await.unwrap();
        wait_until(|| node.network.get_wire_version(PeerId(1)) == Some(version)).await;
        let payloads = [vec![0; large_bytes], vec![0]];
        payloads.into_iter().for_each(|payload| node.send_message(1, Priority::Sync, payload));
        let expected = Header::new(Priority::Sync, FrameKind::Message, 0, &vec![0; first_bytes]);
        let mut header = expected.encode();
        run_with_timeout(stream.read_exact(&mut header)).await.unwrap();
        assert_eq!(header, expected.encode(), "wire version {version}");
    }
}
