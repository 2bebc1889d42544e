//! The committee of all validators.

use basalt_chain::{BlockError, FULL_COMMITTEE_SIZE, FaultThreshold};
use basalt_types::*;

use crate::fixture::{TestChain, build_genesis};

const SHARD: ShardId = ShardId(0);

/// Returns a chain of 64 validators with default committees.
fn build_chain(version: ProtocolVersion, compute_stake: fn(u64) -> u64) -> TestChain {
    let (mut genesis, states) = build_genesis(16, 4);
    for (validator, index) in genesis.validators.iter_mut().zip(1..) {
        validator.stake = compute_stake(index);
    }
    genesis.version = version;
    genesis.committee_sizes = FaultThreshold::ONE_THIRD.derive_genesis_sizes(&genesis);
    TestChain::new((genesis, states))
}

/// Validates a chunk that the first `signer_count` of the 64 validators have endorsed.
fn validate_certificate(chain: &TestChain, signer_count: usize) -> Result<(), BlockError> {
    let mut chunk = chain.certify_chunk(SHARD, 1);
    chunk.committee = FULL_COMMITTEE_SIZE.seat_count.into();
    chunk.endorsements.signers = Bitmap::from_indexes(64, 0..signer_count);
    chain.head.validate_chunk(&chunk).map(drop)
}

#[test]
fn fills_every_seat_within_one_seat_of_each_stake() {
    let chain = build_chain(ProtocolVersion::V4, |index| index * index);
    let committee = chain.head.duties().find_full_committee(SHARD).unwrap();
    let validators = chain.head.validators();
    assert_eq!(committee.members.iter().map(|member| member.seat_count).sum::<u16>(), 20_000);
    for id in validators.iter_validators() {
        let seat_stake = u64::from(committee.count_seats(id)) * validators.total_stake();
        let error = seat_stake.abs_diff(20_000 * validators.get_validator(id).stake);
        assert!(error < validators.total_stake(), "validator {id}");
    }
}

#[test]
fn requires_over_two_thirds_of_all_seats() {
    let chain = build_chain(ProtocolVersion::V4, |_| 1);
    let expected =
        BlockError::InsufficientSeats { shard: SHARD, endorsed_seats: 13_125, quorum: 13_334 };
    assert_eq!(validate_certificate(&chain, 42), Err(expected));
    assert_eq!(validate_certificate(&chain, 43), Ok(()));
}

#[test]
fn is_invalid_before_version_4_and_with_a_single_size() {
    for chain in [build_chain(ProtocolVersion::V3, |_| 1), TestChain::new(build_genesis(16, 4))] {
        let expected = BlockError::UnknownCommittee { shard: SHARD, id: 20_000.into() };
        assert_eq!(validate_certificate(&chain, 64), Err(expected));
    }
}
