//! What a flood of one peer or one address achieves. Each bound follows from the elapsed time.

use tokio::io::AsyncWriteExt;

use super::*;
use crate::{
    frame::{FrameKind, Header},
    listener::EXTRA_PENDING_HANDSHAKES,
    rate_limit::{PEER_INPUT, Rate, SOURCE_FAILURES_PER_SECOND},
};

fn compute_max_count(rate: Rate, started_at: Instant) -> u32 {
    rate.burst_count + (f64::from(rate.per_second) * started_at.elapsed().as_secs_f64()) as u32
}

#[tokio::test]
async fn limits_the_valid_handshakes_of_one_peer() {
    let (mesh, started_at) = (TestMesh::new(3, Tcp), Instant::now());
    let _node = TestNode::start(&mesh.build_config(0));
    let (config, mut accepted_count) = (mesh.build_config(1), 0);
    for _ in 0..100 {
        accepted_count += u32::from(run_with_timeout(dial_raw_stream(&config, 1)).await.is_ok());
    }
    let rate = Rate { per_second: 2, burst_count: 20 };
    let expected = rate.burst_count..=compute_max_count(rate, started_at);
    assert!(expected.contains(&accepted_count), "accepted_count {accepted_count}");
    // Another peer with the same address is unaffected.
    run_with_timeout(dial_raw_stream(&mesh.build_config(2), 2)).await.unwrap();
}

#[tokio::test]
async fn refuses_an_address_with_many_failures_before_the_handshake() {
    let (mesh, started_at) = (TestMesh::new(3, Tcp), Instant::now());
    let node = TestNode::start(&mesh.build_config(0));
    let config = mesh.build_config(9);
    for _ in 0..600 {
        run_with_timeout(dial_raw_stream(&config, 9)).await.unwrap_err();
    }
    // The listener may admit the next dial before it has seen the end of the previous one.
    let burst_count = (config.validators.len() + EXTRA_PENDING_HANDSHAKES) as u32 + 2;
    let rate = Rate { per_second: SOURCE_FAILURES_PER_SECOND, burst_count };
    let failure_count = node.network.mesh.metrics.handshake_failures.get();
    assert!(
        failure_count <= compute_max_count(rate, started_at).into(),
        "{failure_count} failures"
    );

    let _peer = TestNode::start(&mesh.build_config(1));
    wait_until(|| node.network.is_connected(PeerId(1))).await;
}

#[tokio::test]
async fn delays_the_messages_of_a_flooding_tcp_peer_without_loss() {
    /// Exceeds the messages of one read, by which the limit may be overdrawn.
    const OVERDRAFT_COUNT: u32 = 30_000;
    let (mesh, started_at) = (TestMesh::new(3, Tcp), Instant::now());
    let node = TestNode::start(&mesh.build_config(0));
    let mut stream = dial_raw_stream(&mesh.build_config(1), 1).await.unwrap();
    let message_count = 4 * PEER_INPUT.burst_count;
    let header = Header::new(Priority::Consensus, FrameKind::Message, 0, &[]);
    let frames = header.encode().repeat(message_count as usize);
    let send_messages = async {
        stream.write_all(&frames).await.unwrap();
        stream.flush().await.unwrap();
    };
    let receive_messages = async {
        for _ in 0..message_count {
            node.network.receive_message().await;
        }
    };
    run_with_timeout(async { tokio::join!(send_messages, receive_messages) }).await;
    assert!(message_count <= compute_max_count(PEER_INPUT, started_at) + OVERDRAFT_COUNT);

    // A slow machine reads the flood below the rate, so an hour's overdraft forces a delayed read.
    let node_mesh = &node.network.mesh;
    node_mesh.peers[PeerId(1)].input_limit.lock().charge_units(3600 * PEER_INPUT.per_second);
    stream.write_all(&header.encode()).await.unwrap();
    stream.flush().await.unwrap();
    wait_until(|| node_mesh.metrics.limited_inputs.get() > 0).await;
}
