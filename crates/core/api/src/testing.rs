//! Finalized blocks for the tests of API servers and clients. Commits are valid; certificates are not.

use std::sync::Arc;

use basalt_runtime::testing::{TestLedger, derive_consensus_key, derive_network_key};
use basalt_runtime::{HistoryFrontier, build_chunks_trie, build_shards_trie};
use basalt_types::bls::ShareSigner;
use basalt_types::{
    AggregateSignature, Bitmap, Block, BlockBody, BlockHeader, BlockHistory, BlsSecretKey,
    BlsSignature, ChainSpec, Chunk, Commit, Feature, FinalizedBlock, Hash, Height, IncludedChunk,
    Restart, Round, Seed, SignedRestart, SigningPayload, ValidatorId, ValidatorKeys, Vote,
    VoteKind,
};

const LATER_KEY_OFFSET: u16 = 100;

/// Builds the block of `chunks`, which `ledger` has just included, and makes it the parent of the
/// next chunks. The first `signer_count` validators sign it.
pub fn finalize_chunks<'a>(
    ledger: &mut TestLedger,
    parent_hash: Hash,
    chunks: impl IntoIterator<Item = &'a Chunk>,
    signer_count: usize,
) -> FinalizedBlock {
    let chunks = chunks.into_iter().map(|chunk| IncludedChunk {
        header: chunk.header.clone(),
        committee: 4.into(),
        endorsements: AggregateSignature {
            signers: Bitmap::from_indexes(4, 0..3),
            signature: BlsSignature([0; 48]),
        },
        witness_bytes: 700,
        certified_after_ms: 250,
        dropped_credits: None,
        inbox: ledger.ledger().find_inbox_summary(chunk.header.shard),
    });
    let seed = Some(Seed { hash: parent_hash, bias_level: 0 });
    // An older genesis stands for a chain that has been upgraded since.
    let version = ledger.ledger().rules().version.max(basalt_types::ProtocolVersion::V4);
    let height = ledger.ledger().height();
    let mut body = BlockBody { version, chunks: chunks.collect(), seed, ..BlockBody::default() };
    let mut history_root = Hash::default();
    if version.has(Feature::AccountRecords) {
        let (shard_count, timestamp_ms) =
            (ledger.spec().shard_count(), ledger.context.parent_timestamp_ms);
        let history = ledger.history.get_or_insert(HistoryFrontier::new(height));
        body.history_peaks = history.peaks().to_vec();
        let chunks_root = build_chunks_trie(shard_count, &body).root();
        history.push_leaf(BlockHistory { height, timestamp_ms, chunks_root }.compute_hash());
        history_root = history.compute_root();
    }
    let header = BlockHeader {
        version: body.version,
        epoch: ledger.spec().get_validator_set(height).epoch(),
        height,
        parent_hash,
        timestamp_ms: ledger.context.parent_timestamp_ms,
        proposer: ValidatorId(0),
        body_hash: body.compute_hash(),
        shards_root: build_shards_trie(&ledger.ledger().list_shard_leaves()).root(),
        chain_state_hash: Hash::default(),
        skip_hash: Hash::default(),
        history_root,
    };
    ledger.context.parent_hash = header.compute_hash();
    let commit = sign_commit(ledger.spec(), &header, signer_count);
    FinalizedBlock { block: Arc::new(Block { header, body }), commit }
}

/// Returns the keys that a change gives to `validator`.
pub fn derive_later_keys(validator: ValidatorId) -> ValidatorKeys {
    let key = derive_later_key(validator);
    ValidatorKeys {
        consensus_key: key.get_public_key(),
        possession_proof: key.prove_possession(),
        network_key: derive_network_key(ValidatorId(validator.0 + LATER_KEY_OFFSET))
            .get_public_key(),
    }
}

fn derive_later_key(validator: ValidatorId) -> BlsSecretKey {
    derive_consensus_key(ValidatorId(validator.0 + LATER_KEY_OFFSET))
}

/// Returns the commit of the first `signer_count` validators of the epoch of `header`'s height.
pub fn sign_commit(spec: &ChainSpec, header: &BlockHeader, signer_count: usize) -> Commit {
    let (height, round) = (header.height, Round(0));
    let vote = Vote { height, round, kind: VoteKind::Precommit(header.compute_hash()) };
    let digest = SigningPayload::Vote(vote).compute_digest(spec.get_signing_domain(vote.height));
    Commit { round, precommits: sign_digest(spec, height, digest, signer_count) }
}

/// Returns `spec` after a restart from the block with `block_hash` at `height`, which all validators
/// approve.
pub fn restart_spec(
    spec: &ChainSpec,
    height: Height,
    block_hash: Hash,
    follows_fork: bool,
) -> ChainSpec {
    let restart = Restart {
        parent: *spec.get_signing_domain(height).incarnation_id(),
        height,
        block_hash,
        epoch: spec.get_validator_set(height.next()).epoch(),
        resume_height: height.saturating_add(2),
        follows_fork,
        created_ms: spec.restarts().last().map_or(1, |last| last.restart.created_ms + 1),
        nonce: Hash::default(),
    };
    let approvals = sign_digest(spec, height.next(), restart.compute_approval_digest(), usize::MAX);
    let proof = spec.build_restart_proof(SignedRestart { restart, approvals });
    spec.accept_restarts(&proof).expect("the restart is valid")
}

fn sign_digest(
    spec: &ChainSpec,
    height: Height,
    digest: Hash,
    signer_count: usize,
) -> AggregateSignature {
    let validators = spec.get_validator_set(height);
    let ids = validators.iter_validators().take(signer_count);
    let derive_key = |id: ValidatorId| match spec.genesis().validators.get(id.as_index()) {
        Some(entry) if entry.consensus_key == validators.get_validator(id).consensus_key => {
            derive_consensus_key(id)
        }
        _ => derive_later_key(id),
    };
    let shares = Vec::from_iter(ids.clone().map(|id| derive_key(id).sign_share(&digest)));
    let signers = Bitmap::from_indexes(validators.validator_count(), ids.map(|id| id.as_index()));
    let signature =
        spec.genesis_validators().scheme().aggregate_shares(&shares).expect("the shares are valid");
    AggregateSignature { signers, signature }
}
