//! Committees that skip a region, and the risk of all sequences of a shard together.

use basalt_chain::{BlockError, FaultThreshold, MAX_SEED_BIAS_LEVEL, Prefix};
use basalt_types::*;

use crate::fixture::{TestChain, build_genesis};
use crate::sizing::{BIAS_LEVELS, build_rules, compute_capture_probability, list_sizes};

const SHARD: ShardId = ShardId(0);

/// Returns a genesis with default committees and 4 validators for each shard. Their stakes are uneven,
/// and add up to about `region_percents` in the regions `0`, `1` and so on.
fn build_regional_genesis(
    shard_count: u16,
    region_percents: &[u64],
) -> (Genesis, Vec<basalt_runtime::ShardState>) {
    let (mut genesis, states) = build_genesis(shard_count, 4);
    let get_region = |index: usize| (index + index / 7) % region_percents.len();
    let get_weight = |index: usize| 1 + (index * index % 11) as u64;
    let indexes = 0..genesis.validators.len();
    for (index, validator) in genesis.validators.iter_mut().enumerate() {
        let region = get_region(index);
        let peers = indexes.clone().filter(|&other| get_region(other) == region);
        let region_weight: u64 = peers.map(get_weight).sum();
        validator.stake = 1_000_000 * region_percents[region] * get_weight(index) / region_weight;
        validator.region = region.to_string();
    }
    genesis.committee_sizes = FaultThreshold::ONE_THIRD.derive_genesis_sizes(&genesis);
    (genesis, states)
}

/// Returns the share of the stake that is neither a replica of `shard` nor in `region`.
fn compute_eligible_share(genesis: &Genesis, shard: ShardId, region: Option<&str>) -> f64 {
    let sum_stake = |is_selected: &dyn Fn(&GenesisValidator) -> bool| -> f64 {
        genesis.validators.iter().filter(|one| is_selected(one)).map(|one| one.stake as f64).sum()
    };
    let total_stake = sum_stake(&|_| true);
    let excludes_replicas = 8.0 * sum_stake(&|one| one.shards.contains(&shard)) <= total_stake;
    sum_stake(&|one| {
        !(excludes_replicas && one.shards.contains(&shard)) && region != Some(&one.region)
    }) / total_stake
}

#[test]
fn all_sequences_together_meet_the_yearly_bound_and_use_most_of_it() {
    for (shard_count, region_percents, expected_regions) in [
        (64, &[28, 26, 24, 22][..], &["0", "1", "2", "3"][..]),
        (9, &[33, 32, 23, 12], &["0", "1", "2"]),
        (16, &[13, 34, 53], &["0"]),
        (4, &[100], &[]),
    ] {
        let (genesis, _) = build_regional_genesis(shard_count, region_percents);
        let rules = build_rules(&genesis);
        let indexes = Vec::from_iter(rules.iter_skippable_regions(ProtocolVersion::V5));
        let names = Vec::from_iter(indexes.iter().flat_map(|&index| rules.find_region_name(index)));
        assert_eq!(names, expected_regions);
        let sequences = || [None].into_iter().chain(indexes.iter().copied().map(Some));
        for level in BIAS_LEVELS {
            let mut probability = 0.0;
            for shard in (0..shard_count).map(ShardId) {
                for region in sequences() {
                    let table =
                        rules.find_sequence_table(ProtocolVersion::V5, level, shard, region);
                    let name = region.and_then(|index| rules.find_region_name(index));
                    let faulty_share = 1.0 / 3.0 / compute_eligible_share(&genesis, shard, name);
                    probability += compute_capture_probability(&table.unwrap(), faulty_share);
                }
            }
            let height_count =
                365.25 * 86_400_000.0 / f64::from(genesis.parameters.block_interval_ms);
            let risk = probability * 11.0 * height_count / 0.8125_f64.powi(level.into());
            assert!((5e-7..=1e-6).contains(&risk), "{risk}, level={level}, {region_percents:?}");
        }
    }
}

/// These values decide which blocks are valid, so they must never change.
#[test]
fn tables_of_version_5_are_fixed() {
    let rules = build_rules(&build_regional_genesis(64, &[25; 4]).0);
    let actual =
        [(0, None), (0, Some(0)), (MAX_SEED_BIAS_LEVEL, None), (MAX_SEED_BIAS_LEVEL, Some(0))].map(
            |(level, region)| {
                let table = rules.find_sequence_table(ProtocolVersion::V5, level, SHARD, region);
                let sizes = list_sizes(&table.unwrap());
                [sizes[0], sizes[20], sizes[sizes.len() - 1]]
            },
        );
    let expected = [
        [(37, 37), (57, 52), (265, 177)],
        [(54, 54), (74, 70), (139, 115)],
        [(89, 89), (109, 104), (652, 435)],
        [(124, 124), (144, 141), (225, 201)],
    ];
    assert_eq!(actual, expected);
}

#[test]
fn regional_committee_has_the_plain_draws_outside_its_region() {
    let chain = TestChain::new(build_regional_genesis(16, &[28, 26, 24, 22]));
    let (duties, topology) = (chain.head.duties(), chain.head.topology());
    let longest = Vec::from_iter(duties.iter_longest_committees(SHARD));
    let regions = Vec::from_iter(longest.iter().map(|committee| committee.skipped_region));
    assert_eq!(regions, [None, None, Some(0), Some(1), Some(2), Some(3)]);
    for committee in &longest {
        for prefix in committee.iter_prefixes(|_| true) {
            let shortened = committee.take_prefix(&prefix);
            assert_eq!(duties.find_committee(SHARD, shortened.id()), Some(shortened));
        }
    }
    for (region_index, committee) in longest[2..].iter().enumerate() {
        let outside = (longest[0].iter_validators())
            .filter(|&id| topology.get_region_index(id) != region_index);
        assert!(committee.iter_validators().eq(outside.take(committee.members.len())));
    }
}

#[test]
fn regional_certificate_needs_its_own_quorum_and_signers() {
    let chain = TestChain::new(build_regional_genesis(16, &[28, 26, 24, 22]));
    let longest = chain.head.duties().iter_longest_committees(SHARD).last().unwrap();
    let shortest =
        longest.take_prefix(&longest.iter_prefixes(|_| true).find(Prefix::has_quorum).unwrap());
    let (header, member_count) = (chain.certify_chunk(SHARD, 1).header, shortest.members.len());
    let certify = |count| chain.certify_with_committee(header.clone(), &shortest, count);
    let validate = |chunk: IncludedChunk| chain.head.validate_chunk(&chunk);
    let claim = validate(certify(member_count)).unwrap();
    assert!(chain.head.validators().scheme().verify_claims(&[claim]));

    let quorum = shortest.size.quorum;
    let endorsed_seats = quorum - shortest.members[member_count - 1].seat_count;
    let expected = BlockError::InsufficientSeats { shard: SHARD, endorsed_seats, quorum };
    assert_eq!(validate(certify(member_count - 1)).map(drop), Err(expected));

    // The plain sequence permits this length, and the regional one does not.
    let id = CommitteeId::new(quorum - 1, shortest.skipped_region).unwrap();
    assert!(chain.head.duties().find_committee(SHARD, id.seat_count()).is_some());
    let result = validate(IncludedChunk { committee: id, ..certify(member_count) });
    assert_eq!(result.map(drop), Err(BlockError::UnknownCommittee { shard: SHARD, id }));
}

#[test]
fn only_version_5_without_a_single_size_skips_a_region_of_an_eighth_to_a_third() {
    let find_regions = |edit_genesis: fn(&mut Genesis)| {
        let (mut genesis, states) = build_regional_genesis(16, &[34, 33, 13, 12, 8]);
        edit_genesis(&mut genesis);
        let chain = TestChain::new((genesis, states));
        Vec::from_iter((0..MAX_SKIPPABLE_REGIONS).filter(|&index| {
            let id = CommitteeId::new(90, Some(index)).unwrap();
            chain.head.duties().find_committee(SHARD, id).is_some()
        }))
    };
    assert_eq!(find_regions(|_| {}), [1, 2]);
    assert_eq!(find_regions(|genesis| genesis.version = ProtocolVersion::V4), [0_u8; 0]);
    assert_eq!(find_regions(|one| one.committee_sizes = vec![CommitteeSize::new(90)]), [0_u8; 0]);
}
