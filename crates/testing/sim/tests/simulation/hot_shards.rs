//! One shard with far more transfers than the others.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use basalt_protocol::{HeightMessage, Manifest, Message, PayloadFormat};
use basalt_sim::{Scenario, Simulation, Violation};
use basalt_types::{AccountId, Height, ShardId};

use crate::support::*;

const SHARD: ShardId = ShardId(0);
const STEPS_PER_SECOND: u64 = 10;

fn build_scenario(validator_count: usize, shard_count: u16, leaf_count: u64) -> Scenario {
    let mut scenario = Scenario::new(get_seed(), validator_count, shard_count);
    (scenario.account_count, scenario.has_distinct_accounts) =
        (leaf_count * u64::from(shard_count), true);
    (scenario.config.max_direct_bytes, scenario.workload.requests_per_second) = (0, 0);
    scenario
}

/// Submits `rate` transfers a second from `sender_count` accounts of [`SHARD`] to scattered ones.
fn run_load(
    simulation: &mut Simulation,
    sender_count: u64,
    rate: u64,
    second_count: u64,
) -> Result<(), Violation> {
    let shard_count = u64::from(simulation.scenario().shard_count);
    let leaf_count = simulation.scenario().account_count / shard_count;
    let replica = list_replicas(simulation, SHARD)[0];
    for index in 0..rate * second_count {
        let leaf_indexes = [index * 7919 % sender_count, index * 104_729 % leaf_count];
        let accounts = leaf_indexes.map(|leaf_index| AccountId(leaf_index * shard_count));
        let transfer = build_transfer(simulation, accounts, index / sender_count, 1);
        simulation.submit_transaction(replica, transfer);
        if (index + 1).is_multiple_of(rate / STEPS_PER_SECOND) {
            simulation.run_for(SECOND / STEPS_PER_SECOND as u32)?;
        }
    }
    Ok(())
}

/// Collects the parts of [`SHARD`] and all refusals, and delays its endorsements.
fn record_messages(
    simulation: &mut Simulation,
    endorsement_delay: Duration,
) -> Rc<RefCell<Vec<Message>>> {
    let messages = Rc::new(RefCell::new(Vec::new()));
    let shared = messages.clone();
    simulation.set_interceptor(build_filter(move |_, _, message| {
        let is_recorded = match message {
            Message::AtHeight(_, HeightMessage::Endorsement { shard: SHARD, .. }) => {
                return Some(endorsement_delay);
            }
            Message::AtHeight(_, HeightMessage::RelayRefusal { .. }) => true,
            _ => find_manifest(message).is_some_and(|manifest| manifest.shard == SHARD),
        };
        shared.borrow_mut().extend(is_recorded.then(|| message.clone()));
        Some(Duration::ZERO)
    }));
    messages
}

/// Returns the size of each witness that has a delta, and that of the delta.
fn list_delta_sizes(messages: &[Message]) -> BTreeSet<(Height, u32, u32)> {
    let sizes = messages.iter().filter_map(find_manifest).filter_map(|manifest| {
        let Manifest { height, format: PayloadFormat::Delta(header), layout, .. } = manifest else {
            return None;
        };
        Some((height, header.witness_bytes, layout.witness_bytes))
    });
    sizes.collect()
}

#[test]
fn relays_forward_the_delta_of_a_chunk_that_fills_its_allowance() -> TestResult {
    let mut scenario = Scenario { region_count: 1, ..build_scenario(4, 40, 4000) };
    scenario.config.part_bytes = 2000;
    let mut simulation = start_simulation(scenario)?;
    let messages = record_messages(&mut simulation, Duration::ZERO);
    // A delta would copy the key that all simulated senders share.
    run_load(&mut simulation, 1, 2000, 2)?;
    let sizes = list_delta_sizes(&messages.borrow());
    assert!(sizes.iter().any(|&(_, witness_bytes, _)| witness_bytes > 100_000), "{sizes:?}");
    let is_refusal =
        |one: &Message| matches!(one, Message::AtHeight(_, HeightMessage::RelayRefusal { .. }));
    assert!(!messages.borrow().iter().any(is_refusal), "{sizes:?}");
    Ok(())
}

#[test]
fn late_chunks_that_take_all_transfers_have_no_competitor() -> TestResult {
    let mut scenario = build_scenario(32, 4, 1000);
    scenario.config.max_lead_ms = 0;
    let mut simulation = start_simulation(scenario)?;
    let messages = record_messages(&mut simulation, Duration::from_millis(700));
    run_load(&mut simulation, 1000, 10, 24)?;
    let sent = Vec::from_iter(messages.take().iter().filter_map(find_manifest));
    finalize_blocks(&mut simulation, 3)?;
    let chunks = list_chunks(simulation.blocks(), SHARD);
    assert!(chunks.iter().rev().take(10).all(|chunk| chunk.header.delay_blocks == 1));
    for Manifest { height, .. } in sent.iter().filter(|one| !one.get_payload_id().is_segment()) {
        let is_included = chunks.iter().any(|one| one.header.get_execution_height() == *height);
        assert!(is_included, "no block has the chunk of height {height}");
    }
    Ok(())
}

#[test]
fn segments_carry_most_of_a_witness_that_needs_six_of_them() -> TestResult {
    const MAX_WITNESS_BYTES: u32 = 100_000;
    let mut scenario = build_scenario(16, 2, 4000);
    (scenario.parameters.min_applied_credits, scenario.parameters.max_batch_credits) = (32, 16);
    (scenario.parameters.max_witness_bytes, scenario.config.part_bytes) = (MAX_WITNESS_BYTES, 2400);
    let mut simulation = start_simulation(scenario)?;
    let messages = record_messages(&mut simulation, Duration::ZERO);
    run_load(&mut simulation, 4000, 160, 10)?;
    let sizes = list_delta_sizes(&messages.borrow());
    let (witness_bytes, delta_bytes) =
        sizes.iter().skip(3).fold((0, 0), |sums, one| (sums.0 + one.1, sums.1 + one.2));
    assert!(witness_bytes > 3 * MAX_WITNESS_BYTES && 2 * delta_bytes < witness_bytes, "{sizes:?}");
    Ok(())
}

#[test]
fn segments_do_not_wait_for_the_previous_certificate() -> TestResult {
    const UNCERTIFIED_HEIGHT: Height = Height(10);
    let mut scenario = build_scenario(32, 8, 4000);
    scenario.config.part_bytes = 640;
    let mut simulation = start_simulation(scenario)?;
    let (is_sent, mut is_proposed) = (Rc::new(Cell::new(false)), false);
    let shared = is_sent.clone();
    simulation.set_interceptor(build_filter(move |_, _, message| {
        match message {
            Message::AtHeight(
                UNCERTIFIED_HEIGHT,
                HeightMessage::Endorsement { shard: SHARD, .. },
            ) => {
                return None;
            }
            Message::AtHeight(UNCERTIFIED_HEIGHT, HeightMessage::Proposal { .. }) => {
                is_proposed = true
            }
            _ => {}
        }
        let is_next = find_manifest(message).is_some_and(|one| one.height > UNCERTIFIED_HEIGHT);
        shared.set(shared.get() || is_next && !is_proposed);
        Some(Duration::ZERO)
    }));
    run_load(&mut simulation, 4000, 100, 9)?;
    assert!(is_sent.get());
    Ok(())
}
