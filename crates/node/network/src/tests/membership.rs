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
    validators[1].addresses.clear();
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
    joiner.network.set_local_keys(&[[7; 32]]).unwrap();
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

/// Starts validator 0, which never dials, and validator 1. Each gets the `edit` of its configuration.
fn start_listener_and_dialer(
    transport: Transport,
    edit: impl Fn(u8, &mut NetworkConfig),
) -> (TestMesh, [TestNode; 2]) {
    let mesh = TestMesh::new(2, transport);
    let nodes = [0, 1].map(|index| {
        let mut config = mesh.build_config(index);
        config.validators[1].addresses.clear();
        edit(index, &mut config);
        TestNode::start(&config)
    });
    (mesh, nodes)
}

async fn assert_delivery([listener, dialer]: &[TestNode; 2]) {
    dialer.send_message(0, Priority::Sync, "message");
    assert_eq!(listener.receive_message().await, (1, "message".into()));
}

#[rstest]
#[tokio::test]
async fn connects_if_each_end_holds_any_accepted_key(#[values(Tcp, Quic)] transport: Transport) {
    let (_mesh, nodes) = start_listener_and_dialer(transport, |_, _| {});
    nodes[0].network.set_local_keys(&[[10; 32], [11; 32], [0; 32]]).unwrap();
    nodes[1].network.set_local_keys(&[[12; 32], [13; 32], [1; 32]]).unwrap();
    assert_delivery(&nodes).await;
    assert_eq!(nodes[1].network.mesh.metrics.handshake_failures.get(), 2);
}

#[rstest]
#[tokio::test]
async fn accepts_the_pending_keys_of_both_ends(#[values(Tcp, Quic)] transport: Transport) {
    let (_mesh, nodes) = start_listener_and_dialer(transport, |index, config| {
        config.secret_seed = [10 + index; 32];
        for (validator, key_index) in config.validators.iter_mut().zip(10..) {
            validator.pending_key = Some(derive_public_key(key_index));
        }
    });
    assert_delivery(&nodes).await;
}

#[rstest]
#[tokio::test]
async fn dials_the_next_address_after_a_failure(#[values(Tcp, Quic)] transport: Transport) {
    // Nothing listens on the first address, and the second belongs to another chain.
    let other_mesh = TestMesh::new(2, transport);
    let other_config = NetworkConfig {
        domain: SigningDomain::from_chain_id(Hash([2; 32])),
        ..other_mesh.build_config(1)
    };
    let _other_node = TestNode::start(&other_config);
    let (_mesh, nodes) = start_listener_and_dialer(transport, |_, config| {
        let addresses = other_config.validators.iter().map(|one| one.addresses[0].clone());
        config.validators[0].addresses.splice(..0, addresses);
    });
    assert_delivery(&nodes).await;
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
