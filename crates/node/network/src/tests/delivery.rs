//! Message delivery, ordering and reconnection.

use super::*;
use crate::frame::FRAGMENT_BYTES;

#[rstest]
#[tokio::test]
async fn delivers_messages_of_boundary_sizes_in_order(#[values(Tcp, Quic)] transport: Transport) {
    let (_mesh, [sender, receiver]) = TestMesh::start_connected(transport).await;
    let payloads = [0, 1, FRAGMENT_BYTES, FRAGMENT_BYTES + 1, MAX_MESSAGE_BYTES as usize]
        .map(|length| (0..length).map(|index| (index % 251) as u8).collect::<Bytes>());
    sender.send_message(1, Priority::Witness, vec![0; MAX_MESSAGE_BYTES as usize + 1]);
    payloads.iter().for_each(|payload| sender.send_message(1, Priority::Witness, payload.clone()));
    for payload in payloads {
        assert!(receiver.receive_message().await.1 == payload, "length {}", payload.len());
    }
}

#[rstest]
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn loses_no_multicast_when_all_peers_dial_at_once(#[values(Tcp, Quic)] transport: Transport) {
    let mesh = TestMesh::new(16, transport);
    let configs: Vec<_> = (0..16).map(|index| mesh.build_config(index)).collect();
    let nodes: Vec<_> = configs.iter().map(TestNode::start).collect();
    let recipients: Vec<_> = (0..16).map(PeerId).collect();
    let expires_at = Instant::now() + TEST_TIMEOUT;
    for node in &nodes {
        node.network.send_message(&recipients, Priority::Consensus, "vote".into(), expires_at);
    }
    for node in &nodes {
        let mut senders = Vec::new();
        for _ in &recipients {
            senders.push(PeerId(node.receive_message().await.0));
        }
        senders.sort();
        assert_eq!(senders, recipients);
    }
}

#[rstest]
#[tokio::test]
async fn delivers_vote_before_earlier_bulk_message(#[values(Tcp, Quic)] transport: Transport) {
    let (_mesh, [sender, receiver]) = TestMesh::start_connected(transport).await;
    sender.send_message(1, Priority::Sync, vec![0; MAX_MESSAGE_BYTES as usize]);
    sender.send_message(1, Priority::Consensus, "vote");
    assert_eq!(receiver.receive_message().await.1.len(), 4);
    assert_eq!(receiver.receive_message().await.1.len(), MAX_MESSAGE_BYTES as usize);
}

#[rstest]
#[tokio::test]
async fn delivers_only_unexpired_messages_after_restart(#[values(Tcp, Quic)] transport: Transport) {
    let (mesh, [sender, receiver]) = TestMesh::start_connected(transport).await;
    receiver.driver.shut_down().await;
    wait_until(|| !sender.network.is_connected(PeerId(1))).await;
    sender.network.send_message(&[PeerId(1)], Priority::Sync, "expired".into(), Instant::now());
    sender.send_message(1, Priority::Sync, "current");
    let receiver = TestNode::restart(&mesh.build_config(1)).await;
    assert_eq!(receiver.receive_message().await, (0, "current".into()));
}

#[rstest]
#[tokio::test]
async fn redials_until_validator_listens(#[values(Tcp, Quic)] transport: Transport) {
    let mesh = TestMesh::new(1, transport);
    let observer = TestNode::start(&mesh.build_config(9));
    observer.send_message(0, Priority::Sync, "subscribe");
    wait_until(|| observer.network.mesh.metrics.dials.get() >= 2).await;
    let observers = vec![derive_public_key(9)];
    let validator = TestNode::start(&NetworkConfig { observers, ..mesh.build_config(0) });
    assert_eq!(validator.receive_message().await, (32_768, "subscribe".into()));
}

#[rstest]
#[tokio::test]
async fn reads_other_peers_while_flooding_peer_is_paused(
    #[values(Tcp, Quic)] transport: Transport,
) {
    let (_mesh, [receiver, flooder, voter]) = TestMesh::start_connected(transport).await;
    (0..400).for_each(|_| flooder.send_message(0, Priority::Consensus, vec![0; 10_000]));
    let context = std::task::Context::from_waker(std::task::Waker::noop());
    let inbound = &receiver.network.mesh.inbound;
    wait_until(|| inbound.lock().poll_capacity(PeerId(1), &context).is_pending()).await;

    voter.send_message(0, Priority::Consensus, "vote");
    // The request follows the vote on one connection, so its arrival implies that of the vote.
    tokio::select! {
        _ = receiver.network.receive_request() => {}
        result = voter.network.send_request(PeerId(0), Priority::Sync, Bytes::new(), TEST_TIMEOUT) => {
            panic!("the request ended with {result:?} before it was received")
        }
    }
    let mut senders = Vec::new();
    for _ in 0..401 {
        senders.push(receiver.receive_message().await.0);
    }
    assert_eq!(senders[..3], [1, 2, 1]);
}

#[rstest]
#[tokio::test]
async fn counts_bytes_only_toward_other_regions(#[values(Tcp, Quic)] transport: Transport) {
    let mesh = TestMesh::new(3, transport);
    let nodes = [0, 1, 2].map(|index| {
        let mut config = mesh.build_config(index);
        config.validators[2].region = "remote".into();
        TestNode::start(&config)
    });
    for (recipient, expected_megabytes) in [(1, 0), (2, 4)] {
        nodes[0].send_message(recipient, Priority::Sync, vec![0; 4_000_000]);
        nodes[usize::from(recipient)].receive_message().await;
        // The handshakes and MTU probes add less than 2 MB.
        let megabytes = nodes[0].network.mesh.metrics.cross_region_bytes.get() / 1_000_000;
        assert!((expected_megabytes..expected_megabytes + 2).contains(&megabytes), "{megabytes}");
    }
}

#[tokio::test]
async fn loses_no_message_while_other_peers_exhaust_the_outbound_budget() {
    const STALLED_COUNT: u16 = 120;
    let mesh = TestMesh::new(2 + usize::from(STALLED_COUNT), Tcp);
    let [sender, receiver] = [0, 1].map(|index| TestNode::start(&mesh.build_config(index)));
    let payload = Bytes::from(vec![0; 1 << 20]);
    (2..2 + STALLED_COUNT)
        .for_each(|peer| sender.send_message(peer, Priority::Sync, payload.clone()));
    (0..10).for_each(|tag| sender.send_message(1, Priority::Sync, vec![tag; 58_000]));
    for tag in 0..10 {
        assert_eq!(receiver.receive_message().await.1[0], tag);
    }
}
