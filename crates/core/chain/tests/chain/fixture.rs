//! A chain with real signatures, advanced without consensus.

use std::sync::Arc;

use basalt_chain::{ChainHead, Committee};
use basalt_runtime::testing::{TestConfig, derive_consensus_key};
use basalt_runtime::{ShardState, build_chunk};
use basalt_types::bls::ShareSigner;
use basalt_types::*;

pub const COMMITTEE_SIZE: CommitteeSize = CommitteeSize { seat_count: 12, quorum: 9 };

/// A rotated key is derived from the validator's id plus this number.
pub const ROTATED_KEY_OFFSET: u16 = 1000;

pub fn build_genesis(shard_count: u16, replicas_per_shard: u16) -> (Genesis, Vec<ShardState>) {
    let config = TestConfig {
        shard_count,
        replicas_per_shard,
        accounts_per_shard: 2,
        ..TestConfig::default()
    };
    let states: Vec<_> = (0..shard_count).map(|shard| config.build_state(ShardId(shard))).collect();
    let mut genesis = config.build_genesis(&states);
    genesis.committee_sizes = vec![COMMITTEE_SIZE];
    for (index, validator) in genesis.validators.iter_mut().enumerate() {
        validator.region = (index / usize::from(shard_count) % 4).to_string();
    }
    (genesis, states)
}

pub struct TestChain {
    pub head: ChainHead,
    states: Vec<ShardState>,
}

impl TestChain {
    pub fn new((genesis, states): (Genesis, Vec<ShardState>)) -> Self {
        Self { head: ChainHead::from_genesis(Arc::new(ChainSpec::new(genesis).unwrap())), states }
    }

    pub fn sign_payload(&self, payload: SigningPayload, signers: &[ValidatorId]) -> BlsSignature {
        let digest = payload.compute_digest(self.head.spec().signing_domain());
        let sign_share = |&id: &ValidatorId| {
            let genesis_entry = self.head.spec().genesis().validators.get(id.as_index());
            let key = self.head.validators().get_validator(id).consensus_key;
            let is_rotated = genesis_entry.is_some_and(|entry| entry.consensus_key != key);
            derive_consensus_key(ValidatorId(id.0 + ROTATED_KEY_OFFSET * u16::from(is_rotated)))
                .sign_share(&digest)
        };
        let shares: Vec<_> = signers.iter().map(sign_share).collect();
        self.head.validators().scheme().aggregate_shares(&shares).unwrap()
    }

    /// Returns an empty chunk endorsed by the first `member_count` members.
    pub fn certify_chunk(&self, shard: ShardId, member_count: usize) -> IncludedChunk {
        let built = build_chunk(
            &self.head.get_chunk_context(),
            &self.states[shard.as_index()],
            &[],
            &[],
            1 << 20,
            false,
        );
        self.certify_header(built.unwrap().chunk.header, member_count)
    }

    pub fn certify_header(&self, header: ChunkHeader, member_count: usize) -> IncludedChunk {
        let committee = self.head.duties().draw_committee(header.shard, COMMITTEE_SIZE.seat_count);
        self.certify_with_committee(header, &committee, member_count)
    }

    pub fn certify_with_committee(
        &self,
        header: ChunkHeader,
        committee: &Committee,
        member_count: usize,
    ) -> IncludedChunk {
        let mut signers: Vec<_> = committee.iter_validators().take(member_count).collect();
        signers.sort();
        let signature = self.sign_payload(
            SigningPayload::Endorsement { chunk_hash: header.compute_hash() },
            &signers,
        );
        let endorsements =
            AggregateSignature { signers: committee.build_bitmap(&signers), signature };
        IncludedChunk {
            header,
            committee: committee.id(),
            endorsements,
            witness_bytes: 0,
            certified_after_ms: 0,
            dropped_credits: None,
            inbox: None,
        }
    }

    pub fn sign_without(
        &self,
        payload: SigningPayload,
        silent: &[ValidatorId],
    ) -> AggregateSignature {
        let validators = self.head.validators();
        let ids = Vec::from_iter(validators.iter_validators().filter(|id| !silent.contains(id)));
        let signers =
            Bitmap::from_indexes(validators.validator_count(), ids.iter().map(|id| id.as_index()));
        AggregateSignature { signers, signature: self.sign_payload(payload, &ids) }
    }

    pub fn acknowledge_without(&self, silent: &[ValidatorId]) -> Option<Acknowledgements> {
        let payload = SigningPayload::Acknowledgement { block_hash: self.head.hash() };
        let late = Bitmap::from_indexes(self.head.validators().validator_count(), []);
        Some(Acknowledgements { aggregate: self.sign_without(payload, silent), late })
    }

    pub fn propose_block(&self, proposer: ValidatorId, mut body: BlockBody) -> Block {
        if proposer == self.head.duties().get_base_proposer() {
            let payload = SigningPayload::SeedReveal { height: self.head.height().next() };
            body.seed_reveal = Some(self.sign_payload(payload, &[proposer]));
        }
        self.head.build_block(proposer, self.head.get_next_timestamp_ms(), body).unwrap()
    }

    pub fn append_block(&mut self, proposer: ValidatorId, body: BlockBody) -> Block {
        let block = self.propose_block(proposer, body);
        for included in &block.body.chunks {
            let chunk = Chunk { header: included.header.clone(), body: ChunkBody::default() };
            let state = &mut self.states[chunk.header.shard.as_index()];
            state.commit(state.execute_certified(self.head.spec(), &chunk).unwrap());
        }
        self.head.verify_signatures(&block).unwrap();
        self.head = self.head.apply_block(&block).unwrap();
        block
    }
}
