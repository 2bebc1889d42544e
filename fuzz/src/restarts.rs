//! Restart notices, which peers of other incarnations and the API supply.

use std::sync::{Arc, LazyLock};

use basalt_chain::ChainHead;
use basalt_runtime::testing::derive_consensus_key;
use basalt_types::bls::ShareSigner;
use basalt_types::encoding::encode;
use basalt_types::{
    AggregateSignature, Bitmap, BlockBody, ChainSpec, Commit, FinalizedHeader, Hash, Height,
    Restart, RestartList, RestartNotice, Round, SignedRestart, SigningPayload, Vote, VoteKind,
};

use crate::round_trip::decode_canonical;
use crate::target::Seeds;
use crate::test_chain::{TestChain, build_genesis};

/// A verifier of the first incarnation, and the notice of a restart at height 0.
static FIXTURE: LazyLock<(Arc<ChainSpec>, RestartNotice)> = LazyLock::new(|| {
    let mut chain = TestChain::new(build_genesis(2, 3));
    let spec = chain.head.spec().clone();
    let restart = Restart {
        parent: *spec.chain_id(),
        height: Height(0),
        block_hash: *spec.chain_id(),
        epoch: 0,
        resume_height: Height(2),
        follows_fork: false,
        created_ms: 1,
        nonce: Hash([1; 32]),
    };
    let (validators, digest) = (spec.genesis_validators(), restart.compute_approval_digest());
    let shares =
        validators.iter_validators().map(|id| derive_consensus_key(id).sign_share(&digest));
    let approvals = AggregateSignature {
        signers: Bitmap::from_indexes(
            validators.validator_count(),
            0..validators.validator_count(),
        ),
        signature: validators.scheme().aggregate_shares(&Vec::from_iter(shares)).unwrap(),
    };
    let restarts = RestartList::from_iter([SignedRestart { restart, approvals }]);
    chain.head = ChainHead::from_genesis(spec.with_restarts(restarts).unwrap().into());

    let duties = chain.head.duties();
    let body = BlockBody { version: duties.get_block_version(), ..BlockBody::default() };
    let header = chain.propose_block(duties.get_base_proposer(), body).header;
    let kind = VoteKind::Precommit(header.compute_hash());
    let vote = Vote { height: header.height, round: Round(0), kind };
    let precommits = chain.sign_without(SigningPayload::Vote(vote), &[]);
    let head = FinalizedHeader { header, commit: Commit { round: vote.round, precommits } };
    (spec, chain.head.spec().build_restart_notice(&head).unwrap())
});

pub fn build_notice_seeds() -> Seeds {
    vec![encode(&FIXTURE.1)]
}

/// Checks that only the approved restart stops a verifier, or is accepted by one.
pub fn check_notice(input: &[u8]) -> Option<()> {
    let ((spec, original), notice) = (&*FIXTURE, decode_canonical::<RestartNotice>(input)?);
    if let Ok(accepted) = spec.accept_restarts(&notice.proof) {
        assert!(accepted.restarts().is_empty() || *accepted.restarts() == original.proof.restarts);
    }
    let result = spec.verify_restart_notice(&notice);
    assert_eq!(result.is_ok(), notice == *original);
    result.ok().map(drop)
}
