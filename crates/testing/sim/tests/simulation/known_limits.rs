//! Open defects. Each test ends with an assertion of the right behavior, which is expected to fail.

use std::time::Duration;

use basalt_protocol::Message;
use basalt_sim::{Fault, FaultKind, Outage, Scenario, Simulation, Violation, build_rotation};
use basalt_types::{
    Commit, FinalizedBlock, Height, PeerId, Round, ShardId, SigningPayload, ValidatorId, Vote,
    VoteKind,
};

use crate::last_copy::{count_releases, remove_replica};
use crate::support::*;

#[test]
#[should_panic(expected = "known issue")]
fn history_that_no_node_has_does_not_prevent_the_release_of_a_stopped_validator() {
    let (mut simulation, validator) = remove_replica(<[_]>::to_vec).unwrap();
    simulation.inject_lasting_fault(FaultKind::Outage(Outage::PowerLoss), vec![validator.into()]);
    simulation.run_for(SECOND).unwrap();
    simulation.set_interceptor(None);
    // A running validator is released within 160 s.
    simulation.run_for(320 * SECOND).unwrap();
    assert_eq!(count_releases(&simulation, validator), 7, "known issue");
}

/// Returns a valid block 2 that conflicts with the final one, signed with the genesis keys.
fn forge_second_block(simulation: &Simulation) -> FinalizedBlock {
    let (parent, original) =
        (&simulation.blocks()[0].head, &simulation.blocks()[1].finalized.block);
    let (proposer, timestamp_ms) = (original.header.proposer, original.header.timestamp_ms + 1);
    let block = parent.build_block(proposer, timestamp_ms, original.body.clone()).unwrap();
    let kind = VoteKind::Precommit(block.header.compute_hash());
    let payload = SigningPayload::Vote(Vote { height: Height(2), round: Round(0), kind });
    let precommits = simulation.sign_by_all(parent.spec().genesis_validators(), payload);
    FinalizedBlock { block: block.into(), commit: Commit { round: Round(0), precommits } }
}

/// Replaces the answers to the block requests of `target` by `blocks` if their sender is
/// validator 0, and drops the others.
fn replace_synced_blocks(simulation: &mut Simulation, target: PeerId, blocks: Vec<FinalizedBlock>) {
    simulation.set_interceptor(Some(Box::new(move |from, to, message| {
        if to != target || !matches!(message, Message::Blocks(_) | Message::Checkpoint { .. }) {
            return vec![(Duration::ZERO, message.clone())];
        }
        let is_sent = from == PeerId(0) && !blocks.is_empty();
        Vec::from_iter(is_sent.then(|| (Duration::ZERO, Message::Blocks(blocks.clone()))))
    })));
}

#[test]
#[should_panic(expected = "known issue")]
fn node_that_is_far_behind_keeps_no_block_that_retired_keys_have_forged() {
    let observer = PeerId(4);
    let mut scenario = Scenario::new(get_seed(), 4, 2);
    (scenario.observers, scenario.config.retention_blocks) = (vec![vec![ShardId(0)]], None);
    (0..4).for_each(|index| scenario.plan_change(vec![build_rotation(ValidatorId(index))]));
    let mut simulation = start_simulation(scenario).unwrap();
    simulation.finish_changes().unwrap();
    replace_synced_blocks(&mut simulation, observer, Vec::new());
    simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), [observer], SECOND);
    simulation.run_for(20 * SECOND).unwrap();

    let blocks = vec![simulation.blocks()[0].finalized.clone(), forge_second_block(&simulation)];
    replace_synced_blocks(&mut simulation, observer, blocks);
    match simulation.run_for(20 * SECOND) {
        Err(Violation::ConflictingBlock { node, height: Height(2), .. }) if node == observer => {}
        result => result.unwrap(),
    }
    simulation.set_interceptor(None);
    simulation.run_for(60 * SECOND).unwrap();
    let stored = simulation.copy_store(observer).blocks().get(&Height(2)).unwrap().unwrap();
    let expected = simulation.blocks()[1].head.hash();
    assert_eq!(stored.block.header.compute_hash(), expected, "known issue");
}

/// Returns how many of 40 heights need a second round, while the honest clocks are spread over 10 s.
/// If `is_lying`, validator 3 reports the highest time to validator 2, and the lowest to the others.
fn count_retried_heights(is_lying: bool) -> Result<usize, Violation> {
    let mut scenario = Scenario::new(get_seed(), 4, 2);
    for (node, offset_ms) in [(PeerId(0), -5000), (PeerId(2), 5000)] {
        let (kind, nodes) = (FaultKind::ClockSkew { offset_ms }, vec![node]);
        scenario.faults.push(Fault { start: Duration::ZERO, duration: 3600 * SECOND, nodes, kind });
    }
    let mut simulation = Simulation::new(scenario);
    simulation.set_interceptor(Some(Box::new(move |from, to, message| {
        let mut message = message.clone();
        if let (true, 3, Message::Pong { unix_ms, .. }) = (is_lying, from.0, &mut message) {
            *unix_ms = if to == PeerId(2) { u64::MAX } else { 0 };
        }
        vec![(Duration::ZERO, message)]
    })));
    finalize_blocks(&mut simulation, 10)?;
    let blocks = finalize_blocks(&mut simulation, 40)?;
    Ok(blocks.iter().filter(|record| record.finalized.commit.round > Round(0)).count())
}

#[test]
#[should_panic(expected = "known issue")]
fn false_clock_costs_no_round_while_honest_clocks_are_spread_over_ten_seconds() {
    assert_eq!(count_retried_heights(false), Ok(0));
    assert_eq!(count_retried_heights(true).unwrap(), 0, "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn release_by_an_earlier_version_outlasts_the_upgrade() {
    let (mut simulation, validator) = remove_replica(|_| Vec::new()).unwrap();
    simulation.run_until(160 * SECOND, |state| count_releases(state, validator) == 8).unwrap();
    simulation.run_for(SECOND).unwrap();
    // Release 0.3.0 stores no release, and its nodes send no report.
    let node = PeerId((validator.0 + 1) % 8);
    simulation.get_disk(node).corrupt_file("released-validators", Vec::clear).unwrap();
    simulation.set_interceptor(build_filter(|_, _, message| {
        (!matches!(message, Message::HistoryReports(_))).then_some(Duration::ZERO)
    }));
    simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), [node], SECOND);
    simulation.run_for(20 * SECOND).unwrap();
    assert!(simulation.get_retirements(node).unwrap().is_released(validator), "known issue");
}
