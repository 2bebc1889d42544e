use std::sync::Arc;

use basalt_runtime::testing::derive_network_key;
use basalt_types::*;

use super::fixture::*;
use super::safety::{certify_block, find_halt_cause, sign_commit};
use crate::{Action, HaltCause, HeightMessage, Message, Proposal, Request, VotingState};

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
/// Version 4 starts at height 4.
fn get_first_served_version() -> ProtocolVersion {
    let mut server = TestNode::open(ValidatorId(0));
    let mut head = server.node.head().clone();
    for height in 1..=5 {
        let mut finalized = certify_block(&head, START_UNIX_MS + 1000 * height);
        head = head.apply_block(&finalized.block).unwrap().into();
        let version = if height < 4 { ProtocolVersion::V3 } else { ProtocolVersion::V4 };
        let block = Arc::make_mut(&mut finalized.block);
        (block.header.version, block.body.version) = (version, version);
        server.store.blocks().put(Height(height), &finalized).unwrap();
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
    assert_eq!(get_first_served_version(), ProtocolVersion::V3);
}

#[test]
fn asks_for_a_newer_release_once_it_has_the_proof_of_the_activation_although_it_lacks_the_blocks() {
    let latest = u16::from(ProtocolVersion::LATEST);
    for (version, expected) in [(latest, false), (latest + 1, true)] {
        let edits = vec![Edit::ActivateVersion { version, is_forced: true }];
        let change = Change { epoch: 1, expiry_height: Height(100), edits };
        let (state_hash, spec) = (Hash::default(), LEDGER.spec().clone_without_epochs());
        let header = BlockHeader {
            height: Height(100),
            chain_state_hash: EpochProof::compute_commitment(&state_hash, &change),
            ..certify_block(&GENESIS, 1000).block.header.clone()
        };
        let last_header = FinalizedHeader { commit: sign_commit(&spec, &header), header };
        let mut node = TestNode::open_with_spec(ValidatorId(0), spec.into());
        node.node.context.request_epoch_proofs(PeerId(1));
        let proofs = vec![EpochProof { last_header, state_hash, change }];
        node.receive_message(ValidatorId(1), Message::EpochProofs(proofs));
        let cause = HaltCause::OutdatedRelease { min_version: version };
        assert_eq!(find_halt_cause(&node), expected.then_some(cause));
    }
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
