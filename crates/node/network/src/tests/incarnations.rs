use super::*;

fn build_restarted_config(mesh: &TestMesh, index: u8) -> NetworkConfig {
    let domain = SigningDomain::new(Hash([1; 32]), Hash([9; 32]));
    NetworkConfig { domain, ..mesh.build_config(index) }
}

#[rstest]
#[tokio::test]
async fn peers_of_different_incarnations_exchange_only_notices(
    #[values(Tcp, Quic)] transport: Transport,
    #[values(false, true)] is_observer: bool,
) {
    let mesh = TestMesh::new(if is_observer { 1 } else { 2 }, transport);
    let observers = Vec::from_iter(is_observer.then(|| derive_public_key(1)));
    let restarted =
        TestNode::start(&NetworkConfig { observers, ..build_restarted_config(&mesh, 0) });
    let missed = TestNode::start(&mesh.build_config(1));
    let missed_id = if is_observer { PeerId::FIRST_OBSERVER } else { PeerId(1) };
    restarted.network.set_restart_notice(vec![7; 300_000].into());
    missed.network.set_restart_notice(vec![8; 300_000].into());
    let expires_at = Instant::now() + TEST_TIMEOUT;
    missed.network.send_message(&[PeerId(0)], Priority::Consensus, vec![1].into(), expires_at);

    let received = run_with_timeout(missed.network.receive_restart_notice()).await;
    assert!(received == (PeerId(0), vec![7; 300_000]));
    let received = run_with_timeout(restarted.network.receive_restart_notice()).await;
    assert!(received == (missed_id, vec![8; 300_000]));
    assert_eq!(restarted.network.get_wire_version(missed_id), None);
    assert!(restarted.network.try_receive_message().is_none());
}

#[rstest]
#[tokio::test]
async fn peers_of_one_later_incarnation_connect(#[values(Tcp, Quic)] transport: Transport) {
    let mesh = TestMesh::new(2, transport);
    let nodes = [0, 1].map(|index| TestNode::start(&build_restarted_config(&mesh, index)));
    wait_until(|| nodes[0].network.is_connected(PeerId(1))).await;
}
