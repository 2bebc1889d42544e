//! Validators and regions whose messages are lost.

use std::{collections::BTreeSet, time::Duration};

use basalt_protocol::{HeightMessage, Message};
use basalt_sim::{FaultKind, Scenario, Simulation, Violation};
use basalt_types::{AccountId, PeerId};

use crate::support::*;

const VALIDATOR_COUNT: u16 = 16;
const SHARD_COUNT: u16 = 2;

/// Returns a network, and every fourth node. With four regions, those are the first region.
fn start_network(region_count: usize) -> Result<(Simulation, Vec<PeerId>), Violation> {
    let mut scenario = Scenario::new(get_seed(), VALIDATOR_COUNT.into(), SHARD_COUNT);
    scenario.workload.requests_per_second = 0;
    scenario.region_count = region_count;
    let nodes = scenario.iter_nodes().step_by(4).collect();
    Ok((start_simulation(scenario)?, nodes))
}

fn list_isolated(simulation: &Simulation) -> Vec<PeerId> {
    let is_isolated = |&node: &PeerId| simulation.get_status(node).unwrap().is_isolated;
    simulation.scenario().iter_nodes().filter(is_isolated).collect()
}

/// Runs for `second_count` seconds, and requires that exactly `expected` are isolated throughout.
fn assert_isolated(
    simulation: &mut Simulation,
    expected: &[PeerId],
    second_count: u32,
) -> TestResult {
    for _ in 0..50 * second_count {
        simulation.run_for(SECOND / 50)?;
        assert_eq!(list_isolated(simulation), expected, "at {:?}", simulation.now());
    }
    Ok(())
}

/// Submits a transfer with `nonce` to the first replica among `nodes`, and returns whether it accepts.
fn submit_transfer(
    simulation: &mut Simulation,
    nodes: &[PeerId],
    nonce: u64,
) -> Result<bool, Violation> {
    let find_shard = |&node| Some((node, simulation.get_status(node)?.shards.first()?.shard));
    let (node, shard) = nodes.iter().find_map(find_shard).expect("each region has a replica");
    let accounts = [4, 5].map(|index| AccountId::from_leaf_index(shard, index, SHARD_COUNT));
    let hash = simulation.submit_transaction(node, build_transfer(simulation, accounts, nonce, 1));
    simulation.run_for(SECOND / 10)?;
    Ok(simulation.is_accepted(&hash))
}

#[test]
fn cut_region_refuses_transactions_within_a_second() -> TestResult {
    for blocks_inbound in [false, true] {
        let (mut simulation, nodes) = start_network(4)?;
        let kind = FaultKind::Partition { blocks_inbound, blocks_outbound: true };
        simulation.inject_fault(kind, nodes.clone(), 5 * SECOND);
        simulation.run_for(SECOND)?;
        assert_isolated(&mut simulation, &nodes, 3)?;
        assert!(!submit_transfer(&mut simulation, &nodes, 0)?);
        simulation.run_for(2 * SECOND)?;
        assert_isolated(&mut simulation, &[], 1)?;
    }
    Ok(())
}

#[test]
fn region_or_part_of_one_that_cannot_send_refuses_transactions_until_it_can() -> TestResult {
    [1, 4].into_iter().try_for_each(check_outbound_cut)
}

fn check_outbound_cut(region_count: usize) -> TestResult {
    let (mut simulation, nodes) = start_network(region_count)?;
    let kind = FaultKind::Partition { blocks_inbound: false, blocks_outbound: true };
    simulation.inject_fault(kind, nodes.clone(), 20 * SECOND);
    let end = simulation.now() + 20 * SECOND;
    // The first block may have acknowledgements from before the fault.
    finalize_blocks(&mut simulation, 2)?;
    simulation.run_for(SECOND)?;
    assert_isolated(&mut simulation, &nodes, 2)?;
    assert!(!submit_transfer(&mut simulation, &nodes, 0)?);

    // A real transport then closes its connections.
    simulation.inject_fault(ISOLATION, nodes.clone(), end - simulation.now());
    assert_isolated(&mut simulation, &nodes, 5)?;

    simulation.run_for(end - simulation.now() + 3 * SECOND)?;
    assert_isolated(&mut simulation, &[], 3)?;
    assert!(submit_transfer(&mut simulation, &nodes, 1)?);
    Ok(())
}

#[test]
fn omitted_acknowledgements_and_ignored_pings_isolate_nobody() -> TestResult {
    [1, 4].into_iter().try_for_each(check_ignored_pings)
}

fn check_ignored_pings(region_count: usize) -> TestResult {
    let (mut simulation, nodes) = start_network(region_count)?;
    let targets = nodes.clone();
    // Every proposer omits the targets, and only one signer answers them.
    simulation.set_interceptor(build_filter(move |from, to, message| {
        let is_dropped = match message {
            Message::AtHeight(_, HeightMessage::Acknowledgement { .. }) => true,
            Message::Ping { .. } => to != PeerId(VALIDATOR_COUNT - 1),
            _ => false,
        };
        (!is_dropped || !targets.contains(&from)).then_some(Duration::ZERO)
    }));
    assert_isolated(&mut simulation, &[], 15)?;
    assert!(submit_transfer(&mut simulation, &nodes, 0)?);
    Ok(())
}

#[test]
fn halt_without_a_quorum_of_silent_regions_isolates_nobody() -> TestResult {
    for (region_count, paused_indexes) in [(1, 1..4), (4, 2..4)] {
        let (mut simulation, nodes) = start_network(region_count)?;
        let paused = (0..VALIDATOR_COUNT).filter(|id| paused_indexes.contains(&(id % 4)));
        simulation.inject_fault(FaultKind::Pause, paused.map(PeerId), 20 * SECOND);
        assert_isolated(&mut simulation, &[], 15)?;
        assert!(submit_transfer(&mut simulation, &nodes, 0)?);
    }
    Ok(())
}

#[test]
fn unsolicited_pongs_hide_no_isolation() -> TestResult {
    let (mut simulation, nodes) = start_network(4)?;
    // Each validator of the second region repeats its first pong to each target for 40 s.
    let (scenario, targets) = (simulation.scenario().clone(), nodes.clone());
    let mut links = BTreeSet::new();
    simulation.set_interceptor(Some(Box::new(move |from, to, message| {
        let is_repeated = matches!(message, Message::Pong { .. })
            && scenario.get_region_index(from) == 1
            && targets.contains(&to)
            && links.insert((from, to));
        let copy_count = if is_repeated { 200 } else { 1 };
        Vec::from_iter((0..copy_count).map(|index| (index * SECOND / 5, message.clone())))
    })));
    finalize_blocks(&mut simulation, VALIDATOR_COUNT.into())?;
    let kind = FaultKind::Partition { blocks_inbound: false, blocks_outbound: true };
    simulation.inject_fault(kind, nodes.clone(), 20 * SECOND);
    finalize_blocks(&mut simulation, 2)?;
    simulation.run_for(SECOND)?;
    assert_isolated(&mut simulation, &nodes, 2)
}

#[test]
fn region_is_silent_within_a_second_of_a_cut_in_any_direction_and_only_until_its_end() -> TestResult
{
    for (blocks_inbound, blocks_outbound) in [(true, true), (true, false), (false, true)] {
        let (mut simulation, nodes) = start_network(4)?;
        let assert_silent = |simulation: &Simulation, expected: &[PeerId]| {
            for node in simulation.scenario().iter_nodes().filter(|node| !nodes.contains(node)) {
                let silent = &simulation.get_status(node).unwrap().silent_validators;
                let silent = Vec::from_iter(silent.iter().map(|index| PeerId(index as u16)));
                assert_eq!(silent, expected, "node {node} at {:?}", simulation.now());
            }
        };
        assert_silent(&simulation, &[]);
        let kind = FaultKind::Partition { blocks_inbound, blocks_outbound };
        simulation.inject_fault(kind, nodes.clone(), 5 * SECOND);
        for _ in 0..4 {
            simulation.run_for(SECOND)?;
            assert_silent(&simulation, &nodes);
        }
        simulation.run_for(2 * SECOND)?;
        assert_silent(&simulation, &[]);
    }
    Ok(())
}
