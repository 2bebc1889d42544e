//! Faulty replicas cannot keep the honest ones of their shard from executing transfers.

use std::time::Duration;

use basalt_protocol::{HeightMessage, Message};
use basalt_sim::{Attack, FaultKind, Outage, Scenario, Simulation, Violation};
use basalt_types::{AccountId, PeerId, ProtocolVersion, ShardId, ValidatorId};
use rayon::prelude::*;

use crate::support::*;

const SHARD: ShardId = ShardId(0);
const SHARD_COUNT: u16 = 4;
const VALIDATOR_COUNT: u16 = 16;
const SUBMISSION_BLOCK_COUNT: u64 = 16;
const ATTACKS: [Attack; 5] = [
    Attack::WithheldChunks,
    Attack::WithheldCertificates,
    Attack::LateChunks,
    Attack::DisplacingChunks,
    Attack::SkippedRegions,
];

/// Starts a network in which each shard has one replica in the first region, unless that is the only one.
fn start_network(version: ProtocolVersion, region_count: usize) -> Result<Simulation, Violation> {
    let mut scenario = Scenario::new(get_seed(), VALIDATOR_COUNT.into(), SHARD_COUNT);
    (scenario.genesis_version, scenario.region_count) = (version, region_count);
    scenario.workload.requests_per_second = 0;
    let first_region = (0..VALIDATOR_COUNT).step_by(region_count).map(PeerId);
    scenario.mislabeled_validators = first_region.skip(SHARD_COUNT.into()).collect();
    start_simulation(scenario)
}

/// Returns the replicas of [`SHARD`], first the one that shares its region with the fewest others.
fn list_replicas_by_region(simulation: &Simulation) -> Vec<PeerId> {
    let (mut replicas, topology) = (list_replicas(simulation, SHARD), simulation.head().topology());
    let get_region = |node: &PeerId| topology.get_region_index(ValidatorId(node.0));
    let regions = Vec::from_iter(replicas.iter().map(get_region));
    replicas.sort_by_key(|node| regions.iter().filter(|&&other| other == get_region(node)).count());
    replicas
}

/// Submits a transfer to the `honest` replicas in turn at each block. Returns the most blocks that one took.
fn measure_delay(simulation: &mut Simulation, honest: &[PeerId]) -> Result<u64, Violation> {
    finalize_blocks(simulation, 8)?;
    let mut submissions = Vec::new();
    for (nonce, &node) in (0..SUBMISSION_BLOCK_COUNT).zip(honest.iter().cycle()) {
        let accounts = [AccountId(SHARD_COUNT.into()), AccountId(1)];
        let hash =
            simulation.submit_transaction(node, build_transfer(simulation, accounts, nonce, 1));
        submissions.push((simulation.head().height(), hash));
        finalize_blocks(simulation, 1)?;
    }
    finalize_blocks(simulation, 14)?;
    let delays = submissions.iter().map(|(start, hash)| {
        simulation.find_outcome(hash).map_or(u64::MAX, |(end, _)| end.count_blocks_since(*start))
    });
    Ok(delays.max().unwrap())
}

fn start_attack(simulation: &mut Simulation, nodes: &[PeerId], attack: Attack) {
    simulation
        .start_attacks(&Vec::from_iter(nodes.iter().map(|node| ValidatorId(node.0))), &[attack]);
}

/// Leaves the chunks of `faulty` producers with half of their endorsements, for which the next producer waits.
fn withhold_quorums(simulation: &mut Simulation, faulty: Vec<PeerId>) {
    let duties = simulation.head().duties().clone();
    simulation.set_interceptor(build_filter(move |from, _, message| {
        let Message::AtHeight(height, HeightMessage::Endorsement { shard, .. }) = message else {
            return Some(Duration::ZERO);
        };
        let is_faulty = faulty.contains(&duties.predict_chunk_producer(*shard, *height).into());
        (!is_faulty || from.0 % 2 == 0).then_some(Duration::ZERO)
    }));
}

#[test]
fn nobody_waits_for_a_faulty_replica_that_has_every_second_turn() -> TestResult {
    let mut simulation = start_network(ProtocolVersion::V5, 2)?;
    let replicas = list_replicas_by_region(&simulation);
    withhold_quorums(&mut simulation, vec![replicas[0]]);
    assert_eq!(find_longest_gap(finalize_blocks(&mut simulation, 20)?), 1);
    Ok(())
}

#[test]
fn one_faulty_replica_delays_transfers_by_a_few_blocks_in_any_regions() -> TestResult {
    let versions = [ProtocolVersion::V5, ProtocolVersion::V6];
    let networks =
        versions.into_iter().flat_map(|version| (1..=4).map(move |count| (version, count)));
    let cases = networks.flat_map(|network| ATTACKS.map(|attack| (network, attack)));
    Vec::from_iter(cases).into_par_iter().try_for_each(|((version, region_count), attack)| {
        let mut simulation = start_network(version, region_count)?;
        let replicas = list_replicas_by_region(&simulation);
        start_attack(&mut simulation, &replicas[..1], attack);
        let delay = measure_delay(&mut simulation, &replicas[1..])?;
        assert!(
            delay <= 7,
            "version {version}, {region_count} regions, {attack:?}: {delay} blocks"
        );
        Ok(())
    })
}

#[test]
fn slow_honest_replicas_keep_their_turns_beside_a_faulty_one() -> TestResult {
    ATTACKS.into_par_iter().try_for_each(|attack| {
        let mut simulation = start_network(ProtocolVersion::V6, 1)?;
        let replicas = list_replicas(&simulation, SHARD);
        let slow_disk = FaultKind::SlowDisk { latency: SECOND / 4 };
        simulation.inject_fault(slow_disk, replicas[1..].to_vec(), 3600 * SECOND);
        start_attack(&mut simulation, &replicas[..1], attack);
        let delay = measure_delay(&mut simulation, &replicas[1..])?;
        let is_present = |node: &PeerId| simulation.head().duties().is_present(ValidatorId(node.0));
        assert!(!replicas[1..].iter().any(is_present), "{attack:?}: a slow replica is not demoted");
        assert!(delay <= 7, "{attack:?}: {delay} blocks");
        Ok(())
    })
}

#[test]
fn one_faulty_replica_stalls_no_shard_while_almost_a_third_of_stake_is_stopped() -> TestResult {
    ATTACKS.into_par_iter().try_for_each(|attack| {
        let mut simulation = start_network(ProtocolVersion::V6, 2)?;
        let replicas = list_replicas_by_region(&simulation);
        let others = (1..SHARD_COUNT).map(|shard| list_replicas(&simulation, ShardId(shard))[0]);
        let stopped = Vec::from_iter(others.chain([replicas[3]]));
        simulation.inject_fault(FaultKind::Outage(Outage::Kill), stopped, 3600 * SECOND);
        start_attack(&mut simulation, &replicas[..1], attack);
        let delay = measure_delay(&mut simulation, &replicas[1..3])?;
        assert!(delay <= 7, "{attack:?}: {delay} blocks");
        Ok(())
    })
}

#[test]
fn any_two_of_four_replicas_cannot_displace_all_other_chunks() -> TestResult {
    let cases = Vec::from_iter((1..4).flat_map(|index| ATTACKS.map(|attack| (index, attack))));
    cases.into_par_iter().try_for_each(|(partner_index, attack)| {
        let mut simulation = start_network(ProtocolVersion::V6, 4)?;
        let mut replicas = list_replicas(&simulation, SHARD);
        replicas.swap(1, partner_index);
        start_attack(&mut simulation, &replicas[..2], attack);
        let delay = measure_delay(&mut simulation, &replicas[2..])?;
        assert!(delay <= 14, "{attack:?}, partner_index {partner_index}: {delay} blocks");
        Ok(())
    })
}

/// Starts a network in which three of the seven replicas of [`SHARD`] withhold their quorums, each in the
/// turn before an honest one. Also returns the honest replicas.
fn start_alternating_colluders() -> Result<(Simulation, [PeerId; 4]), Violation> {
    let mut scenario = Scenario { region_count: 1, ..Scenario::new(get_seed(), 28, SHARD_COUNT) };
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_simulation(scenario)?;
    let get_producer = |turn| {
        simulation.head().duties().predict_chunk_producer(SHARD, basalt_types::Height(turn)).into()
    };
    let (faulty, honest): ([PeerId; 3], [PeerId; 4]) =
        ([0, 2, 4].map(get_producer), [1, 3, 5, 6].map(get_producer));
    withhold_quorums(&mut simulation, faulty.into());
    Ok((simulation, honest))
}

#[test]
#[should_panic(expected = "known issue")]
fn three_of_seven_replicas_cancel_no_honest_turn() {
    let (mut simulation, _) = start_alternating_colluders().unwrap();
    let gap = find_longest_gap(finalize_blocks(&mut simulation, 60).unwrap());
    assert!(gap <= 2, "known issue: {gap} consecutive blocks lack a shard");
}

#[test]
fn three_of_seven_replicas_that_cancel_three_turns_leave_the_last_one_its_transfers() -> TestResult
{
    let (mut simulation, honest) = start_alternating_colluders()?;
    simulation.run_until(120 * SECOND, |state| {
        let blocks = state.blocks().iter().rev().take(7).collect::<Vec<_>>();
        blocks
            .iter()
            .map(|record| record.finalized.block.body.find_chunk(SHARD).is_some())
            .eq([true, false, false, false, false, false, false])
    })?;
    finalize_blocks(&mut simulation, 1)?;
    let transfer = build_transfer(&simulation, [AccountId(SHARD_COUNT.into()), AccountId(1)], 0, 1);
    let hash = simulation.submit_transaction(honest[3], transfer);
    finalize_blocks(&mut simulation, 6)?;
    assert!(simulation.find_outcome(&hash).is_some());
    Ok(())
}
