use basalt_types::{Bitmap, ShardId};

use self::Output::*;
use super::fixture::{Step::*, *};
use crate::{Action, HeightMessage, Message, PayloadId};

const SHARD: ShardId = ShardId(0);

#[derive(Debug, PartialEq)]
enum Output {
    Part,
    Body,
}

fn describe_action(action: &Action) -> Option<Output> {
    match action {
        Action::Send { message: Message::Multicast { .. }, .. } => Some(Body),
        _ => matches!(find_message(action)?, HeightMessage::WitnessPart { .. }).then_some(Part),
    }
}

fn start_producer() -> TestNode {
    TestNode::start_voting(GENESIS.duties().get_chunk_producer(SHARD))
}

#[test]
fn sends_the_body_once_as_soon_as_the_chunk_is_certified() {
    start_producer().check_steps(
        describe_action,
        [
            (AdvanceMs(100), vec![Part]),
            (Replay(|message| matches!(message, HeightMessage::Endorsement { .. })), vec![Body]),
            (AdvanceMs(1000), vec![]),
        ],
    );
}

#[test]
fn sends_the_body_of_an_uncertified_chunk_before_the_deadline() {
    start_producer()
        .check_steps(describe_action, [(AdvanceMs(449), vec![Part]), (AdvanceMs(1), vec![Body])]);
}

#[test]
fn serves_a_part_once_to_each_member() {
    let is_endorsement = |message: &HeightMessage| {
        matches!(message, HeightMessage::Endorsement { shard: SHARD, .. })
    };
    let member = RECORDING
        .iter()
        .find(|(_, to, message)| {
            *to == GENESIS.duties().get_chunk_producer(SHARD) && is_endorsement(message)
        })
        .unwrap()
        .0;
    let pull = || {
        Receive(
            member,
            HeightMessage::PartRequest {
                payload_id: PayloadId { shard: SHARD, is_backup: false, index: 0 },
                indexes: Bitmap::from_indexes(5, [4]),
            },
        )
    };
    start_producer().check_steps(
        describe_action,
        [(AdvanceMs(0), vec![Part]), (pull(), vec![Part]), (pull(), vec![])],
    );
}
