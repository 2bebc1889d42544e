//! The chunks of a fault's first blocks, and of those after its end.

use std::{cell::RefCell, collections::BTreeSet, rc::Rc, time::Duration};

use basalt_protocol::{HeightMessage, Message};
use basalt_sim::{BlockRecord, FaultKind, Outage, Scenario, Simulation, Violation};
use basalt_types::{PeerId, ValidatorId};

use crate::support::*;

const VALIDATOR_COUNT: u16 = 96;
const SHARD_COUNT: u16 = 8;

fn start_network() -> Result<Simulation, Violation> {
    let mut scenario = Scenario::new(get_seed(), VALIDATOR_COUNT.into(), SHARD_COUNT);
    (scenario.region_count, scenario.config.max_direct_bytes) = (4, 0);
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 4)?;
    Ok(simulation)
}

/// Returns the mean number of validators that get a witness of the next two blocks.
fn count_recipients(simulation: &mut Simulation) -> Result<usize, Violation> {
    let copies = Rc::new(RefCell::new(BTreeSet::new()));
    let recorded_copies = copies.clone();
    simulation.set_interceptor(build_filter(move |_, to, message| {
        if let Message::AtHeight(height, HeightMessage::WitnessPart { part, .. }) = message {
            recorded_copies.borrow_mut().insert((*height, part.manifest.shard, to));
        }
        Some(Duration::ZERO)
    }));
    finalize_blocks(simulation, 2)?;
    let copies = copies.take();
    let chunks = BTreeSet::from_iter(copies.iter().map(|&(height, shard, _)| (height, shard)));
    Ok(copies.len() / chunks.len())
}

#[test]
fn cut_region_costs_no_shard_two_blocks_in_a_row_and_leaves_no_long_committees() -> TestResult {
    // A new network adds its spare seats at height 5 or 6.
    let mut healthy = start_network()?;
    finalize_blocks(&mut healthy, 1)?;
    let healthy_count = count_recipients(&mut healthy)?;
    for (blocks_inbound, phase_ms) in [(true, 0), (false, 400)] {
        let mut simulation = start_network()?;
        finalize_blocks(&mut simulation, 2)?;
        for region_index in 0..4 {
            simulation.run_for(Duration::from_millis(phase_ms))?;
            let kind = FaultKind::Partition { blocks_inbound, blocks_outbound: true };
            let nodes = (region_index..VALIDATOR_COUNT).step_by(4).map(PeerId);
            simulation.inject_fault(kind, nodes, 8 * SECOND);
            let end_time = simulation.now() + 8 * SECOND;
            let blocks = finalize_blocks(&mut simulation, 7)?;
            if region_index == 0 {
                assert!(find_longest_gap(blocks) <= 1, "phase_ms {phase_ms}");
                let chunk_count = count_chunks(&blocks[3..]);
                assert_eq!(chunk_count, 4 * usize::from(SHARD_COUNT), "phase_ms {phase_ms}");
            }

            simulation.run_for(end_time.saturating_sub(simulation.now()))?;
            finalize_blocks(&mut simulation, 4)?;
            let later_count = count_recipients(&mut simulation)?;
            assert!(10 * later_count <= 11 * healthy_count, "{healthy_count}, then {later_count}");
            let final_count = count_recipients(&mut simulation)?;
            let max_count = if region_index == 0 { healthy_count } else { 11 * healthy_count / 10 };
            assert!(final_count <= max_count, "{healthy_count}, finally {final_count}");
        }
    }
    Ok(())
}

#[test]
fn validators_that_are_always_300_ms_late_hardly_relay_or_get_witnesses() -> TestResult {
    let mut simulation = start_network()?;
    let is_slow = |node: PeerId| node.0.is_multiple_of(9);
    let first_height = simulation.head().height().saturating_add(6);
    let slow_uses = Rc::new(RefCell::new(Vec::new()));
    let recorded_uses = slow_uses.clone();
    simulation.set_interceptor(build_filter(move |from, to, message| {
        if let Message::AtHeight(height, HeightMessage::WitnessPart { .. }) = message
            && *height >= first_height
        {
            recorded_uses.borrow_mut().push(is_slow(from) || is_slow(to));
        }
        Some(Duration::from_millis(300) * is_slow(from).into())
    }));
    let blocks = finalize_blocks(&mut simulation, 10)?;
    assert_eq!(count_chunks(&blocks[5..]), 5 * usize::from(SHARD_COUNT));
    // They would otherwise send or receive a fifth of the parts.
    let slow_uses = slow_uses.take();
    let slow_count = slow_uses.iter().filter(|&&is_slow| is_slow).count();
    assert!(50 * slow_count < slow_uses.len(), "{slow_count} of {}", slow_uses.len());
    Ok(())
}

/// A seventh of the validators return from a power loss, and need 30 s for all their connections.
#[test]
fn returning_validators_have_no_duties_until_they_are_connected() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), VALIDATOR_COUNT.into(), SHARD_COUNT);
    (scenario.region_count, scenario.config.max_direct_bytes) = (4, 0);
    scenario.hardware.reconnection_time = 30 * SECOND;
    let mut simulation = start_simulation(scenario)?;
    let returning = Vec::from_iter((0..VALIDATOR_COUNT).step_by(7).map(ValidatorId));
    simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), returning.clone(), 8 * SECOND);
    simulation.run_for(8 * SECOND)?;
    let count_present = |record: &BlockRecord| {
        returning.iter().filter(|&&id| record.head.duties().is_present(id)).count()
    };
    let first_index = simulation.blocks().len();
    simulation.run_for(16 * SECOND)?;
    let blocks = &simulation.blocks()[first_index..];
    let present_counts = Vec::from_iter(blocks.iter().map(count_present));
    println!("{} chunks in {} blocks, {present_counts:?}", count_chunks(blocks), blocks.len());
    assert!(blocks.len() >= 15 && present_counts.iter().all(|&count| count == 0));
    assert_eq!(find_longest_gap(blocks), 0);
    simulation.run_for(14 * SECOND)?;
    assert_eq!(count_present(&finalize_blocks(&mut simulation, 5)?[4]), returning.len());
    Ok(())
}
