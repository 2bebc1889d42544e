//! Quorum tables, checked against a floating-point model that shares no code with them.

use basalt_chain::{CommitteeRules, FaultThreshold, MAX_SEED_BIAS_LEVEL, QuorumTable};
use basalt_types::*;

use crate::fixture::build_genesis;

pub const BIAS_LEVELS: [u16; 6] = [0, 1, 5, 21, 100, MAX_SEED_BIAS_LEVEL];

pub fn build_rules(genesis: &Genesis) -> CommitteeRules {
    let spec = ChainSpec::new(genesis.clone()).unwrap();
    CommitteeRules::new(&spec, spec.get_validator_set(Height(1)).clone())
}

pub fn list_sizes(table: &QuorumTable) -> Vec<(u16, u16)> {
    let sizes = (0..=MAX_INDEPENDENT_SEATS).filter_map(|seat_count| table.find_size(seat_count));
    sizes.map(|size| (size.seat_count, size.quorum)).collect()
}

/// Returns the probability that the faulty seats reach the quorum of any prefix.
pub fn compute_capture_probability(table: &QuorumTable, faulty_share: f64) -> f64 {
    let (mut distribution, mut captured) = (vec![1.0], 0.0);
    for seat_count in 1..=list_sizes(table).last().unwrap().0 {
        let pairs = distribution.iter().chain(&[0.0]).zip([0.0].iter().chain(&distribution));
        distribution =
            pairs.map(|(same, fewer)| same * (1.0 - faulty_share) + fewer * faulty_share).collect();
        if let Some(CommitteeSize { quorum, .. }) = table.find_size(seat_count) {
            assert!(
                3 * quorum > 2 * seat_count && quorum <= seat_count,
                "{quorum} of {seat_count}"
            );
            captured += distribution.iter().skip(quorum.into()).sum::<f64>();
            distribution.truncate(quorum.into());
        }
    }
    captured
}

/// Returns the yearly risk of each of `BIAS_LEVELS` if the replicas of one shard are honest.
fn compute_yearly_risks(genesis: &Genesis, faulty_stake: f64) -> [f64; 6] {
    let (rules, shard_count) = (build_rules(genesis), genesis.shards.len() as f64);
    let eligible_share = if shard_count >= 8.0 { 1.0 - 1.0 / shard_count } else { 1.0 };
    let height_count = 365.25 * 86_400_000.0 / f64::from(genesis.parameters.block_interval_ms);
    BIAS_LEVELS.map(|level| {
        let table = rules.get_quorum_table(ProtocolVersion::V2, level);
        let probability = compute_capture_probability(&table, faulty_stake / eligible_share);
        probability * 18.0 * height_count * shard_count / 0.8125_f64.powi(level.into())
    })
}

fn build_version_1_genesis(sizes: &[(u16, u16)]) -> Genesis {
    let (mut genesis, _) = build_genesis(64, 2);
    genesis.version = ProtocolVersion::V1;
    genesis.parameters = genesis.parameters.convert_to_version(genesis.version);
    genesis.committee_sizes =
        sizes.iter().map(|&(seat_count, quorum)| CommitteeSize { seat_count, quorum }).collect();
    genesis
}

#[test]
fn all_prefixes_together_meet_the_yearly_bound_and_use_most_of_it() {
    for (shard_count, block_interval_ms) in [(64, 1000), (8, 10), (2, 60_000)] {
        let (mut genesis, _) = build_genesis(shard_count, 2);
        genesis.parameters.block_interval_ms = block_interval_ms;
        genesis.parameters.endorsement_timeout_ms = 5;
        for (faulty_stake, min_risk) in [(1.0 / 3.0, 5e-7), (0.2, 1e-7), (0.01, 0.0)] {
            let threshold = FaultThreshold::from_share(faulty_stake).unwrap();
            genesis.committee_sizes = threshold.derive_genesis_sizes(&genesis);
            let stated = FaultThreshold::from_genesis(&genesis);
            assert!(stated >= threshold, "{stated:?} is below {threshold:?}");
            let risks = compute_yearly_risks(&genesis, stated.to_share());
            assert!(
                risks.iter().all(|risk| (min_risk..=1e-6).contains(risk)),
                "{risks:?}, shard_count={shard_count}, faulty_stake={faulty_stake}"
            );
        }
    }
}

/// These values decide which blocks are valid, so they must never change.
#[test]
fn upgraded_reference_genesis_keeps_its_sizes_in_version_1_and_gets_fixed_tables() {
    let version_1_sizes = [(55, 49), (71, 59), (104, 78), (153, 103)];
    let genesis = build_version_1_genesis(&version_1_sizes);
    assert_eq!(FaultThreshold::from_genesis(&genesis), FaultThreshold::ONE_THIRD);
    let rules = build_rules(&genesis);
    assert_eq!(list_sizes(&rules.get_quorum_table(ProtocolVersion::V1, 0)), version_1_sizes);
    for (level, expected) in [
        (0, [(39, 39), (104, 80), (262, 175)]),
        (MAX_SEED_BIAS_LEVEL, [(90, 90), (104, 101), (643, 429)]),
    ] {
        let started_at = std::time::Instant::now();
        let table = rules.get_quorum_table(ProtocolVersion::V2, level);
        println!("level {level}: derived in {:?}", started_at.elapsed());
        let sizes = list_sizes(&table);
        assert_eq!(
            [sizes[0], sizes[104 - usize::from(sizes[0].0)], sizes[sizes.len() - 1]],
            expected
        );
    }
}

#[test]
fn upgraded_genesis_tolerates_the_stake_that_its_sizes_were_chosen_for() {
    for (sizes, faulty_stake) in [
        (&[(150, 101)][..], 1.0 / 3.0),
        (&[(48, 37), (72, 49)], 0.2),
        (&[(12, 9)], 0.009),
        (&[(3, 3)], 1e-6),
    ] {
        let genesis = build_version_1_genesis(sizes);
        let tolerated_stake = FaultThreshold::from_genesis(&genesis).to_share();
        assert!(
            (faulty_stake..faulty_stake + 0.02).contains(&tolerated_stake),
            "{tolerated_stake}"
        );
        let risks = compute_yearly_risks(&genesis, tolerated_stake);
        assert!(risks.iter().all(|&risk| risk <= 1e-6), "{risks:?}, sizes={sizes:?}");
    }
}

#[test]
fn single_size_is_the_only_length_and_grows_only_if_the_level_requires_it() {
    let (mut genesis, _) = build_genesis(4, 2);
    for (seat_count, must_grow) in
        [(1, false), (12, true), (160, true), (600, false), (12_000, false)]
    {
        genesis.committee_sizes = vec![CommitteeSize::new(seat_count)];
        let rules = build_rules(&genesis);
        let get_size = |level| {
            let table = rules.get_quorum_table(ProtocolVersion::V2, level);
            assert_eq!(table.round_up_size(0), table.round_up_size(u16::MAX));
            table.round_up_size(0)
        };
        assert_eq!(get_size(0), CommitteeSize::new(seat_count));
        assert_eq!(get_size(MAX_SEED_BIAS_LEVEL).seat_count > seat_count, must_grow);
    }
}
