use std::sync::Arc;

use basalt_runtime::testing::derive_network_key;
use basalt_types::*;

use super::fixture::*;
use crate::{HeightMessage, Message, Proposal, VotingState};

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
            derive_network_key(proposer).sign(&proposal.compute_digest(spec.chain_id()));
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
