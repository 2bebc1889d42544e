//! One shard with far more transfers than the others.

use std::cell::RefCell;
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

/// Submits `rate` transfers a second between scattered accounts of [`SHARD`].
fn run_load(simulation: &mut Simulation, rate: u64, second_count: u64) -> Result<(), Violation> {
    let shard_count = u64::from(simulation.scenario().shard_count);
    let leaf_count = simulation.scenario().account_count / shard_count;
    let replica = list_replicas(simulation, SHARD)[0];
    for index in 0..rate * second_count {
        let accounts =
            [7919, 104_729].map(|step| AccountId(index * step % leaf_count * shard_count));
        let transfer = build_transfer(simulation, accounts, index / leaf_count, 1);
        simulation.submit_transaction(replica, transfer);
        if (index + 1).is_multiple_of(rate / STEPS_PER_SECOND) {
            simulation.run_for(SECOND / STEPS_PER_SECOND as u32)?;
        }
    }
    Ok(())
}

/// Collects the messages of [`SHARD`] about its chunks, and delays its endorsements.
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
            Message::AtHeight(_, HeightMessage::ChunkProgress { shard, .. }) => *shard == SHARD,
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
    run_load(&mut simulation, 2000, 2)?;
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
    run_load(&mut simulation, 10, 24)?;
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
    run_load(&mut simulation, 160, 10)?;
    let sizes = list_delta_sizes(&messages.borrow());
    let (witness_bytes, delta_bytes) =
        sizes.iter().skip(3).fold((0, 0), |sums, one| (sums.0 + one.1, sums.1 + one.2));
    assert!(witness_bytes > 3 * MAX_WITNESS_BYTES && 3 * delta_bytes < witness_bytes, "{sizes:?}");
    Ok(())
}

#[test]
fn segments_precede_the_previous_certificate_only_after_early_ones() -> TestResult {
    for (endorsement_delay_ms, expected) in [(200, true), (900, false)] {
        let mut scenario = build_scenario(32, 4, 4000);
        scenario.config.part_bytes = 640;
        let mut simulation = start_simulation(scenario)?;
        let messages =
            record_messages(&mut simulation, Duration::from_millis(endorsement_delay_ms));
        run_load(&mut simulation, 100, 10)?;
        let (mut reported_height, mut early_heights) = (Height(0), BTreeSet::new());
        for message in messages.take() {
            match (find_manifest(&message), message) {
                (Some(manifest), _) if manifest.get_payload_id().is_segment() => {
                    let is_early =
                        manifest.height.0 > 8 && manifest.height.0 == reported_height.0 + 2;
                    let chunks = list_chunks(simulation.blocks(), SHARD);
                    // A late chunk has no successor at the next height.
                    let has_predecessor = chunks
                        .iter()
                        .any(|one| one.header.get_execution_height().next() == manifest.height);
                    early_heights.extend((is_early && has_predecessor).then_some(manifest.height));
                }
                (None, Message::AtHeight(height, _)) => {
                    reported_height = reported_height.max(height)
                }
                _ => {}
            }
        }
        assert_eq!(
            !early_heights.is_empty(),
            expected,
            "endorsement_delay_ms {endorsement_delay_ms}"
        );
    }
    Ok(())
}
