//! Committees that are drawn without replacement.

use basalt_chain::{ChainHead, FaultThreshold};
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
    genesis.committee_sizes = FaultThreshold::ONE_THIRD.derive_genesis_sizes(&genesis);
    (genesis, states)
}

#[test]
fn gives_no_member_more_seats_than_its_stake() {
    let mut chain = TestChain::new(build_uneven_genesis());
    let spec = chain.head.spec().clone();
    for _ in 0..200 {
        for shard in spec.iter_shards() {
            let committee = chain.head.duties().find_committee(shard, 9000).unwrap();
            assert_eq!(
                spec.genesis_validators()
                    .iter_validators()
                    .map(|id| committee.count_seats(id))
                    .sum::<u16>(),
                9000
            );
            for member in &committee.members {
                let stake = spec.genesis_validators().get_validator(member.validator).stake;
                let seat_stake =
                    u64::from(member.seat_count) * spec.genesis_validators().total_stake();
                assert!((1..=20_000 * stake).contains(&seat_stake), "{member:?}");
                assert!(!spec.genesis_placement().get_replicas(shard).contains(&member.validator));
            }
        }
        chain.append_block(ValidatorId(0), BlockBody::default());
    }
}

#[test]
fn has_no_risk_exactly_if_the_quorum_exceeds_the_faulty_stake() {
    let (mut genesis, _) = build_uneven_genesis();
    for (quorum, expected) in [(6666, false), (6667, true)] {
        genesis.committee_sizes = vec![CommitteeSize { quorum, ..SIZE }];
        assert_eq!(FaultThreshold::from_genesis(&genesis) == FaultThreshold::ONE_THIRD, expected);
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
        let (mut genesis, states) = build_genesis(16, replicas_per_shard);
        genesis.committee_sizes = FaultThreshold::ONE_THIRD.derive_genesis_sizes(&genesis);
        let head = TestChain::new((genesis, states)).head;
        let sizes = (MAX_INDEPENDENT_SEATS..=u16::MAX).filter_map(|seat_count| {
            head.duties().get_quorum_table(ShardId(0)).find_size(seat_count)
        });
        let seat_counts = (6667..=10_000).filter(|_| expected);
        assert!(sizes.eq(seat_counts.map(|seat_count| CommitteeSize { seat_count, ..SIZE })));
    }
}

/// Checks the longest committees of several thresholds, and the largest valid size.
fn assert_sizes_are_drawable(genesis: Genesis) {
    let derived = [1e-9, 0.01, 0.14, 0.25, 1.0 / 3.0]
        .map(|share| FaultThreshold::from_share(share).unwrap().derive_genesis_sizes(&genesis));
    let largest = vec![CommitteeSize::new(compute_max_seat_count(&genesis.validators))];
    // Decoding the keys of 16,384 validators would dominate the test.
    let scheme = std::sync::Arc::new(bls::BlsScheme::new(std::iter::empty()).unwrap());
    for committee_sizes in derived.into_iter().chain([largest]) {
        let genesis = Genesis { committee_sizes, ..genesis.clone() };
        let head = ChainHead::from_genesis(
            ChainSpec::with_scheme(genesis, scheme.clone()).unwrap().into(),
        );
        let spec = head.spec();
        for committee in
            spec.iter_shards().flat_map(|shard| head.duties().iter_longest_committees(shard))
        {
            let (size, members) = (committee.size, committee.members);
            assert_eq!(
                members.iter().map(|member| member.seat_count).sum::<u16>(),
                size.seat_count
            );
            for member in members.iter().filter(|_| size.get_draw() == SeatDraw::WithoutReplacement)
            {
                let stake =
                    u128::from(spec.genesis_validators().get_validator(member.validator).stake);
                let seat_stake = u128::from(member.seat_count)
                    * u128::from(spec.genesis_validators().total_stake());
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
