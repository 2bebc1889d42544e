use std::sync::Arc;

use basalt_runtime::testing::derive_network_key;
use basalt_types::*;

use super::fixture::*;
use super::safety::certify_block;
use crate::{Action, HeightMessage, Message, Proposal, Request, VotingState};

#[test]
fn prevotes_for_a_new_block_on_a_version_1_head_only_if_it_has_version_2() {
    let mut genesis = LEDGER.spec().genesis().clone();
    genesis.version = ProtocolVersion::V1;
    genesis.parameters = genesis.parameters.convert_to_version(genesis.version);
    let spec = Arc::new(ChainSpec::new(genesis).unwrap());
    for (version, expected) in
        [(ProtocolVersion::V1, false), (ProtocolVersion::V2, false), (ProtocolVersion::V3, true)]
    {
        let mut voter = TestNode::open_with_spec(ValidatorId(0), spec.clone());
        voter.node.recovery.voting_state = VotingState::Voting;
        let head = voter.node.head();
        let proposer = head.duties().get_base_proposer();
        // A prevote does not wait for the verification of the reveal.
        let body =
            BlockBody { version, seed_reveal: Some(BlsSignature([0; 48])), ..BlockBody::default() };
        let block = Arc::new(head.build_block(proposer, START_UNIX_MS, body).unwrap());
        let proposal = Arc::new(Proposal {
            round: Round(0),
            block,
            entry_certificate: None,
            earlier_prevotes: None,
        });
        let signature =
            derive_network_key(proposer).sign(&proposal.compute_digest(spec.signing_domain()));
        let message = HeightMessage::Proposal { proposal, signature, relay_role: None };
        voter.receive_message(proposer, Message::AtHeight(HEIGHT, message));
        let mut messages = voter.actions.iter().filter_map(find_message);
        assert_eq!(
            messages.any(|message| matches!(message, HeightMessage::Vote(_))),
            expected,
            "version {version}"
        );
    }
}

/// Returns the version of the first block that a peer gets for a request that avoids checkpoints.
/// Version 4 starts at height 4, and the server stores the blocks from `first_stored_height` on.
fn get_first_served_version(first_stored_height: u64) -> ProtocolVersion {
    let mut server = TestNode::open(ValidatorId(0));
    let mut head = server.node.head().clone();
    for height in 1..=5 {
        let mut finalized = certify_block(&head, START_UNIX_MS + 1000 * height);
        head = head.apply_block(&finalized.block).unwrap().into();
        let version = if height < 4 { ProtocolVersion::V3 } else { ProtocolVersion::V4 };
        let block = Arc::make_mut(&mut finalized.block);
        (block.header.version, block.body.version) = (version, version);
        if height >= first_stored_height {
            server.store.blocks().put(Height(height), &finalized).unwrap();
        }
        if height == 5 {
            server
                .store
                .checkpoints()
                .put(Height(height), &encoding::encode(head.state()))
                .unwrap();
            server.node.advance_head(finalized, head.clone());
        }
    }
    let request = Request::Blocks { first_height: HEIGHT, min_skipped_blocks: u64::MAX };
    server.receive_message(ValidatorId(1), Message::Request(request));
    let first = server.actions.iter().find_map(|action| match action {
        Action::Send { message: Message::Blocks(blocks), .. } => blocks.first(),
        Action::Send { message: Message::Checkpoint { block, .. }, .. } => Some(block),
        _ => None,
    });
    first.expect("the server answers").block.header.version
}

#[test]
fn serves_the_previous_release_its_next_block() {
    assert_eq!(get_first_served_version(1), ProtocolVersion::V3);
}

#[test]
#[should_panic(expected = "known issue")]
fn serves_the_previous_release_a_decodable_answer_after_pruning_its_next_block() {
    assert_eq!(get_first_served_version(2), ProtocolVersion::V3, "known issue");
}

/// An earlier release drops a whole message if it cannot decode one block.
#[test]
fn sends_the_blocks_of_each_protocol_version_in_a_message_of_their_own() {
    let mut server = TestNode::open(ValidatorId(0));
    let (old, new) = (ProtocolVersion::V3, ProtocolVersion::V4);
    for (timestamp_ms, version) in [(1000, old), (2000, old), (3000, new)] {
        let mut finalized = certify_block(server.node.head(), START_UNIX_MS + timestamp_ms);
        let head = server.node.head().apply_block(&finalized.block).unwrap();
        Arc::make_mut(&mut finalized.block).header.version = version;
        server.node.advance_head(finalized, head.into());
    }
    let request = Request::Blocks { first_height: HEIGHT, min_skipped_blocks: u64::MAX };
    server.receive_message(ValidatorId(1), Message::Request(request));
    let versions = server.actions.iter().filter_map(|action| match action {
        Action::Send { message: Message::Blocks(blocks), .. } => {
            Some(Vec::from_iter(blocks.iter().map(|one| one.block.header.version)))
        }
        _ => None,
    });
    assert_eq!(Vec::from_iter(versions), [vec![old, old], vec![new]]);
}
