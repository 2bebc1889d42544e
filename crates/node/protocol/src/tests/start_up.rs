//! The messages of a starting validator in a large network.

use std::time::Duration;

use basalt_runtime::testing::{TestConfig, TestLedger};
use basalt_types::{Height, ValidatorId};

use super::fixture::TestNode;
use crate::{Action, HeadReply, Message, VotingState};

/// Returns the numbers of recipients of head queries and of safety checks, and the query's nonce.
fn take_recipient_counts(node: &mut TestNode) -> ([usize; 2], u64) {
    let (mut counts, mut query_nonce) = ([0; 2], 0);
    for action in node.actions.drain(..) {
        match action {
            Action::Send { recipients, message: Message::HeadQuery { nonce }, .. } => {
                counts[0] += recipients.len();
                query_nonce = nonce;
            }
            Action::Send { recipients, message: Message::Safety(_), .. } => {
                counts[1] += recipients.len();
            }
            _ => {}
        }
    }
    (counts, query_nonce)
}

#[test]
fn repeats_queries_to_a_sample_that_grows_with_the_voting_validators() {
    let config = TestConfig { shard_count: 2, replicas_per_shard: 50, ..TestConfig::default() };
    let ledger = TestLedger::new(&config);
    let mut node = TestNode::open_with_ledger(ValidatorId(0), ledger.spec().clone(), &ledger);
    let (counts, nonce) = take_recipient_counts(&mut node);
    assert_eq!(counts, [99, 99]);
    node.advance_time(Duration::from_millis(500));
    assert_eq!(take_recipient_counts(&mut node).0, [32, 33]);
    for id in (1..=10).map(ValidatorId) {
        let voting_state = VotingState::Voting;
        let reply = HeadReply {
            nonce,
            height: Height(0),
            voting_state,
            allows_observers: false,
            has_precommit: false,
            latest_vote: None,
        };
        node.receive_message(id, Message::HeadReply(reply));
    }
    node.advance_time(Duration::from_millis(750));
    assert_eq!(take_recipient_counts(&mut node).0[0], 62);
}
