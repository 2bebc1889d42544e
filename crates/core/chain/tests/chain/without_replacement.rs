//! Committees that are drawn without replacement.

use basalt_chain::{CommitteeProfile, sizing::*};
use basalt_runtime::ShardState;
use basalt_types::*;

use crate::fixture::{TestChain, build_genesis};

const SIZE: CommitteeSize = CommitteeSize { seat_count: 9000, quorum: 6667 };

/// 64 validators, of which the first is worth no seat.
fn build_uneven_genesis() -> (Genesis, Vec<ShardState>) {
    let (mut genesis, states) = build_genesis(16, 4);
    for (validator, index) in genesis.validators.iter_mut().zip(1..) {
        validator.stake = index * index;
    }
    genesis.committee_sizes = vec![CommitteeSize::new(77), SIZE];
    (genesis, states)
}

#[test]
fn gives_no_member_more_seats_than_its_stake_and_matches_the_profile() {
    let mut chain = TestChain::new(build_uneven_genesis());
    let spec = chain.head.spec().clone();
    let mut member_counts = [0, 0];
    for _ in 0..200 {
        for shard in spec.iter_shards() {
            let [independent, committee] =
                [77, 9000].map(|seats| chain.head.duties().find_committee(shard, seats).unwrap());
            assert_eq!(
                spec.iter_validators().map(|id| committee.count_seats(id)).sum::<u16>(),
                9000
            );
            for member in &committee.members {
                let stake = spec.get_validator(member.validator).stake;
                let seat_stake = u64::from(member.seat_count) * spec.total_stake();
                assert!((1..=20_000 * stake).contains(&seat_stake), "{member:?}");
                assert!(!spec.get_replicas(shard).contains(&member.validator));
            }
            member_counts[0] += independent.members.len();
            member_counts[1] += committee.members.len();
        }
        chain.append_block(ValidatorId(0), BlockBody::default());
    }
    for (&size, member_count) in spec.genesis().committee_sizes.iter().zip(member_counts) {
        let expected = CommitteeProfile::new(spec.genesis(), size).member_count;
        let mean = member_count as f64 / 3200.0;
        assert!((0.93..1.07).contains(&(mean / expected)), "mean {mean}, expected {expected}");
    }
}

#[test]
fn has_no_risk_exactly_if_the_quorum_exceeds_the_faulty_stake() {
    let (mut genesis, _) = build_uneven_genesis();
    for (quorum, expected) in [(6666, 1.0), (6667, 0.0)] {
        genesis.committee_sizes = vec![CommitteeSize { quorum, ..SIZE }];
        assert_eq!(compute_yearly_risk(&genesis, 1.0 / 3.0), expected);
    }
}

#[test]
fn rejects_more_seats_than_the_non_replicas_are_sure_to_hold() {
    // Each of 64 equal validators holds 312 seats.
    let (mut genesis, _) = build_genesis(16, 4);
    genesis.committee_sizes = vec![CommitteeSize { seat_count: 17_468, quorum: 12_000 }];
    assert_eq!(genesis.validate(), Ok(()));
    genesis.committee_sizes[0].seat_count += 1;
    let expected = GenesisError::OutOfRange {
        field: "seat_count",
        value: 17_469,
        minimum: 1,
        maximum: 17_468,
    };
    assert_eq!(genesis.validate(), Err(expected));
}

#[test]
fn is_derived_for_64_validators_but_not_for_512() {
    for (replicas_per_shard, expected) in [(4, true), (32, false)] {
        let sizes = derive_committee_sizes(&build_genesis(16, replicas_per_shard).0, 1.0 / 3.0);
        assert_eq!(sizes.unwrap().contains(&SIZE), expected);
    }
}

/// Checks the derived sizes and the largest permitted size for the stakes of `genesis`.
fn assert_sizes_are_drawable(mut genesis: Genesis) {
    for faulty_stake in [1e-9, 0.01, 0.14, 0.25, 1.0 / 3.0] {
        genesis.committee_sizes = derive_committee_sizes(&genesis, faulty_stake).unwrap();
        assert_eq!(genesis.validate(), Ok(()), "faulty_stake={faulty_stake}");
    }
    genesis.committee_sizes.push(CommitteeSize::new(genesis.compute_max_seat_count()));
    let head = TestChain::new((genesis, Vec::new())).head;
    let spec = head.spec();
    for size in &spec.genesis().committee_sizes {
        for shard in spec.iter_shards() {
            let members = &head.duties().find_committee(shard, size.seat_count).unwrap().members;
            assert_eq!(
                members.iter().map(|member| member.seat_count).sum::<u16>(),
                size.seat_count
            );
            for member in members.iter().filter(|_| size.get_draw() == SeatDraw::WithoutReplacement)
            {
                let stake = u128::from(spec.get_validator(member.validator).stake);
                let seat_stake = u128::from(member.seat_count) * u128::from(spec.total_stake());
                assert!(seat_stake <= 20_000 * stake, "{member:?}");
            }
        }
    }
}

#[test]
fn derives_valid_and_drawable_sizes_for_extreme_stakes() {
    let distributions: [fn(u64) -> u64; 5] = [
        |_| 1,
        |index| if index == 0 { (1 << 53) - (1 << 14) } else { 1 },
        |index| 1 << 51_u64.saturating_sub(index),
        |index| 1_000_000 / (index + 1),
        // Among 16,384 validators, those without a seat hold 40% of the stake.
        |index| if index < 20 { 1227 } else { 1 },
    ];
    for (shard_count, replicas_per_shard) in [(2, 2), (8, 2), (8, 2048)] {
        let (mut genesis, _) = build_genesis(shard_count, replicas_per_shard);
        for compute_stake in distributions {
            for (validator, index) in genesis.validators.iter_mut().zip(0..) {
                validator.stake = compute_stake(index);
            }
            assert_sizes_are_drawable(genesis.clone());
        }
    }
}
