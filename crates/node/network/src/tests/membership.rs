//! Changes of the peers of a running mesh.

use std::collections::BTreeSet;

use super::*;

async fn connect_joiner_and_rotate_its_key(transport: Transport) {
    let mesh = TestMesh::new(2, transport);
    let mut validators = mesh.build_config(0).validators;
    let first = TestNode::start(&NetworkConfig {
        validators: validators[..1].into(),
        ..mesh.build_config(0)
    });
    let joiner = TestNode::start(&mesh.build_config(1));
    validators[1].address.clear();
    first.network.update_peers(&validators, &BTreeSet::new(), &[]).unwrap();
    joiner.send_message(0, Priority::Sync, "old key");
    assert_eq!(first.receive_message().await, (1, "old key".into()));

    validators[1].public_key = derive_public_key(7);
    first.network.update_peers(&validators, &BTreeSet::new(), &[]).unwrap();
    wait_until(|| {
        first.network.mesh.metrics.handshake_failures.get() > 0
            && first.count_disconnections("revoked") == 1
    })
    .await;
    wait_until(|| !joiner.network.is_connected(PeerId(0))).await;
    assert!(!first.network.is_connected(PeerId(1)));
    joiner.network.set_local_key(&[7; 32]).unwrap();
    joiner.send_message(0, Priority::Sync, "new key");
    assert_eq!(first.receive_message().await, (1, "new key".into()));

    first.network.update_peers(&validators, &[PeerId(1)].into(), &[]).unwrap();
    wait_until(|| first.count_disconnections("revoked") == 2).await;
}

#[tokio::test]
async fn connects_joiner_and_revokes_its_previous_key() {
    for transport in [Tcp, Transport::Quic] {
        connect_joiner_and_rotate_its_key(transport).await;
    }
}

#[tokio::test]
async fn observer_keeps_its_id_while_others_come_and_go() {
    let mesh = TestMesh::new(1, Tcp);
    let (config, [first_key, second_key]) = (mesh.build_config(0), [8, 9].map(derive_public_key));
    let validator = TestNode::start(&config);
    let allow_keys = |keys: &[_]| {
        validator.network.update_peers(&config.validators, &BTreeSet::new(), keys).unwrap()
    };
    let ids = allow_keys(&[first_key, second_key]);
    let _observers = [8, 9].map(|index| TestNode::start(&mesh.build_config(index)));
    wait_until(|| validator.network.count_connected_peers() == 2).await;
    assert_eq!(allow_keys(&[second_key]), ids[1..]);
    wait_until(|| !validator.network.is_connected(ids[0])).await;
    assert!(validator.network.is_connected(ids[1]));
}
