//! Authentication and failure handling that QUIC implements separately from TCP.

use super::*;
use crate::{
    tls::is_rejection,
    transport::{Dialed, Reached, Session},
};

/// Dials validator 0 from a node that runs only its QUIC driver.
async fn dial_raw_connection(config: NetworkConfig) -> io::Result<(Session, Network)> {
    let address = config.validators[0].addresses[0].parse().unwrap();
    let (network, _) = Network::start(&NetworkConfig { listen_address: None, ..config }).unwrap();
    let dial_config = network.mesh.authenticator.build_dial_config(&derive_public_key(0), 0);
    let dialed = Reached::probe_address(&network.mesh, address, &<_>::default())
        .await?
        .connect(dial_config, &<_>::default())
        .await?;
    assert!(matches!(dialed, Dialed::Quic(_)));
    Ok((dialed.authenticate(&network.mesh, PeerId(0)).await?, network))
}

#[tokio::test]
async fn sends_one_packet_per_dial_to_dead_peer() {
    let mesh = TestMesh::new(1, Quic);
    let node = TestNode::start(&mesh.build_config(0));
    let dead_peer = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let result = Reached::probe_address(
        &node.network.mesh,
        dead_peer.local_addr().unwrap(),
        &<_>::default(),
    )
    .await;
    assert_eq!(result.err().map(|error| error.kind()), Some(io::ErrorKind::TimedOut));
    dead_peer.set_nonblocking(true).unwrap();
    assert_eq!(std::iter::from_fn(|| dead_peer.recv(&mut [0; 2000]).ok()).count(), 1);
}

#[tokio::test]
async fn rejects_unknown_key_other_chain_and_unexpected_listener() {
    let mesh = TestMesh::new(3, Quic);
    let node = TestNode::start(&mesh.build_config(0));
    let other_chain = NetworkConfig {
        domain: SigningDomain::from_chain_id(Hash([2; 32])),
        ..mesh.build_config(1)
    };
    let mut unknown_listener = mesh.build_config(1);
    unknown_listener.validators[0].public_key = derive_public_key(9);
    let mut other_listener = unknown_listener.clone();
    other_listener.validators[2].public_key = derive_public_key(0);
    for config in [mesh.build_config(9), other_chain, unknown_listener, other_listener] {
        let error = dial_raw_connection(config).await.map(drop).unwrap_err();
        assert!(is_rejection(&error), "{error:?}");
        assert_eq!(node.network.count_connected_peers(), 0);
    }
}

#[tokio::test]
async fn disconnects_peer_after_malformed_frame() {
    let mesh = TestMesh::new(2, Quic);
    let node = TestNode::start(&mesh.build_config(0));
    let config = NetworkConfig { max_message_bytes: u32::MAX, ..mesh.build_config(1) };
    let (session, sender) = dial_raw_connection(config).await.unwrap();
    let oversized = vec![0; MAX_MESSAGE_BYTES as usize + 1].into();
    sender.send_message(&[PeerId(0)], Priority::Sync, oversized, Instant::now() + TEST_TIMEOUT);
    run_with_timeout(session.exchange_messages(&sender.mesh, &sender.mesh.peers[PeerId(0)])).await;
    assert_eq!(node.count_disconnections("malformed"), 1);
}

#[tokio::test]
async fn replaces_stale_connection() {
    let mesh = TestMesh::new(2, Quic);
    let node = TestNode::start(&mesh.build_config(0));
    let _stale_connection = dial_raw_connection(mesh.build_config(1)).await.unwrap();
    let restarted = TestNode::start(&mesh.build_config(1));
    restarted.send_message(0, Priority::Consensus, "vote");
    assert_eq!(node.receive_message().await, (1, "vote".into()));
    assert_eq!(node.count_disconnections("replaced"), 1);
}

#[tokio::test]
async fn disconnects_peer_that_stops_acknowledging() {
    let mesh = TestMesh::new(2, Quic);
    let (node, config) = (TestNode::start(&mesh.build_config(0)), mesh.build_config(1));
    // A current-thread runtime drives its connections only within `block_on`.
    let dial = tokio::task::spawn_blocking(|| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        (runtime.block_on(dial_raw_connection(config)).unwrap(), runtime)
    });
    let (_connection, runtime) = dial.await.unwrap();
    node.send_message(1, Priority::Consensus, "vote");
    wait_until(|| !node.network.is_connected(PeerId(1))).await;
    assert_eq!(node.count_disconnections("timeout"), 1);
    runtime.shutdown_background();
}

#[tokio::test]
async fn connects_validators_with_different_transports() {
    let mesh = TestMesh::new(2, Quic);
    let sender = TestNode::start(&mesh.build_config(0));
    let receiver = TestNode::start(&NetworkConfig { transport: Tcp, ..mesh.build_config(1) });
    sender.send_message(1, Priority::Consensus, "vote");
    assert_eq!(receiver.receive_message().await, (0, "vote".into()));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn dials_loopback_over_tcp_and_accepts_quic_in_auto_mode() {
    let mesh = TestMesh::new(2, Transport::Auto);
    let config = NetworkConfig { transport: Quic, ..mesh.build_config(1) };
    let node = TestNode::start(&mesh.build_config(0));
    let address = config.validators[0].addresses[0].parse().unwrap();
    let reached = Reached::probe_address(&node.network.mesh, address, &<_>::default()).await;
    assert!(matches!(reached, Ok(Reached::Tcp(_))));
    let _connection = dial_raw_connection(config).await.unwrap();
    assert!(node.network.is_connected(PeerId(1)));
}
