use std::sync::Arc;

use basalt_runtime::testing::derive_network_key;
use basalt_types::{PeerId, ShardId, ValidatorId};

use self::Output::*;
use super::fixture::{Step::*, *};
use crate::{
    Action, Event, HeightMessage, HeightStep, Lane, PartLayout, WitnessPart, encode_witness,
};

const SHARD: ShardId = ShardId(0);

#[derive(Debug, PartialEq)]
enum Output {
    Endorsed,
    Pulled,
    Banned(PeerId),
}

fn describe_action(action: &Action) -> Option<Output> {
    match action {
        Action::Report(Event::PeerBanned { peer, .. }) => Some(Banned(*peer)),
        Action::Report(Event::StepReached { step: HeightStep::EndorsementSent, .. }) => {
            Some(Endorsed)
        }
        _ => matches!(find_message(action)?, HeightMessage::PartRequest { .. }).then_some(Pulled),
    }
}

fn get_producer() -> ValidatorId {
    GENESIS.duties().get_chunk_producer(SHARD)
}

/// Returns a committee member, and parts of `witness` of which it needs any two.
fn start_member(witness: Vec<u8>) -> (TestNode, Vec<Arc<WitnessPart>>) {
    let recorded = RECORDING.iter().find_map(|(from, to, message)| match message {
        HeightMessage::WitnessPart { part, .. } if *from == get_producer() => {
            Some((*to, WitnessPart::clone(part).manifest))
        }
        _ => None,
    });
    let (member, mut manifest) = recorded.unwrap();
    manifest.layout = PartLayout { witness_bytes: witness.len() as u32, data_part_count: 2 };
    manifest.repair_delay_ms = 150;
    let mut node = TestNode::start_voting(member);
    // It may have endorsed its own chunk of another shard.
    node.actions.clear();
    (node, encode_witness(LEDGER.spec(), &derive_network_key(get_producer()), manifest, witness))
}

fn build_witness(shard: ShardId) -> Vec<u8> {
    LEDGER.build_chunk(shard, &[], usize::MAX).witness
}

fn receive_part(part: &Arc<WitnessPart>) -> Step {
    Receive(
        get_producer(),
        HeightMessage::WitnessPart { part: part.clone(), roles: Default::default() },
    )
}

#[test]
fn endorses_once_after_enough_parts_and_the_write() {
    let (mut node, parts) = start_member(build_witness(SHARD));
    node.check_steps(
        describe_action,
        [
            (receive_part(&parts[0]), vec![]),
            (receive_part(&parts[0]), vec![]),
            (Suspend(Some(Lane::EndorsementDisk)), vec![]),
            (receive_part(&parts[3]), vec![]),
            (Suspend(None), vec![Endorsed]),
            (receive_part(&parts[1]), vec![]),
        ],
    );
    assert_eq!(
        node.store.endorsed_chunks().list_keys(..).iter().filter(|key| key.0 == SHARD).count(),
        1
    );
}

#[test]
fn pulls_missing_parts_once() {
    let (mut node, parts) = start_member(build_witness(SHARD));
    node.check_steps(
        describe_action,
        [
            (receive_part(&parts[0]), vec![]),
            (AdvanceMs(149), vec![]),
            (AdvanceMs(1), vec![Pulled]),
            (AdvanceMs(400), vec![]),
        ],
    );
}

#[test]
fn ignores_parts_after_their_expiry() {
    for (delay_ms, expected) in [(2599, vec![Endorsed]), (2600, vec![])] {
        let (mut node, parts) = start_member(build_witness(SHARD));
        node.check_steps(
            describe_action,
            [
                (AdvanceMs(delay_ms), vec![]),
                (receive_part(&parts[0]), vec![]),
                (receive_part(&parts[1]), expected),
            ],
        );
    }
}

#[test]
fn bans_the_producer_of_a_malformed_witness_or_one_of_another_shard() {
    for witness in [vec![7; 200], build_witness(ShardId(1))] {
        let (mut node, parts) = start_member(witness);
        node.check_steps(
            describe_action,
            [
                (receive_part(&parts[0]), vec![]),
                (receive_part(&parts[1]), vec![Banned(get_producer().into())]),
            ],
        );
    }
}

#[test]
fn bans_the_sender_of_a_part_with_a_false_index() {
    let (mut node, parts) = start_member(build_witness(SHARD));
    let moved = Arc::new(WitnessPart { index: 1, ..WitnessPart::clone(&parts[0]) });
    node.check_steps(
        describe_action,
        [(receive_part(&moved), vec![Banned(get_producer().into())])],
    );
}

#[test]
fn keeps_the_wire_format_of_release_0_4_0_and_drops_its_credited_forms() {
    use basalt_types::encoding::{decode, encode};
    let (_, parts) = start_member(build_witness(SHARD));
    let mut bytes = encode(&parts[0].manifest);
    assert_eq!(bytes[..8], [1, 0, 0, 0, 0, 0, 0, 0]);
    for offset in [3, 4] {
        bytes[offset] ^= 1;
        assert!(decode::<crate::Manifest>(&bytes).is_err(), "offset {offset}");
        bytes[offset] ^= 1;
    }
    let header = Box::new(LEDGER.build_chunk(SHARD, &[], usize::MAX).chunk.header);
    let messages = [
        HeightMessage::PartRequest {
            payload_id: parts[0].manifest.get_payload_id(),
            indexes: Default::default(),
        },
        HeightMessage::ChunkAnnouncement { header, witness_bytes: 0 },
        HeightMessage::ProposalRequest { round: basalt_types::Round(0) },
    ];
    for (message, tag) in messages.into_iter().zip([3, 6, 17]) {
        assert_eq!(encode(&message)[0], tag);
        assert_eq!(decode(&encode(&message)), Ok(message));
    }
}
