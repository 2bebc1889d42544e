//! Validators that receive blocks but cannot send.

use std::{collections::BTreeSet, time::Duration};

use basalt_protocol::{HeightMessage, Message};
use basalt_sim::{FaultKind, Scenario, Simulation, Violation};
use basalt_types::{AccountId, PeerId};

use crate::support::*;

const VALIDATOR_COUNT: u16 = 16;
const SHARD_COUNT: u16 = 2;

/// Returns a network, and the nodes of its first region.
fn start_network() -> Result<(Simulation, Vec<PeerId>), Violation> {
    let mut scenario = Scenario::new(get_seed(), VALIDATOR_COUNT.into(), SHARD_COUNT);
    scenario.workload.requests_per_second = 0;
    let nodes = scenario.iter_nodes().filter(|&node| scenario.get_region_index(node) == 0);
    let nodes = nodes.collect();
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
fn region_that_cannot_send_refuses_transactions_until_it_can() -> TestResult {
    let (mut simulation, nodes) = start_network()?;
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
    let (mut simulation, nodes) = start_network()?;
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
fn halt_isolates_nobody() -> TestResult {
    let (mut simulation, nodes) = start_network()?;
    let others = (0..VALIDATOR_COUNT).map(PeerId).filter(|node| !nodes.contains(node));
    simulation.inject_fault(FaultKind::Pause, others, 20 * SECOND);
    assert_isolated(&mut simulation, &[], 15)?;
    assert!(submit_transfer(&mut simulation, &nodes, 0)?);
    Ok(())
}

#[test]
fn unsolicited_pongs_hide_no_isolation() -> TestResult {
    let (mut simulation, nodes) = start_network()?;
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
