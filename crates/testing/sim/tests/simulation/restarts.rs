//! Restarts of the chain. The simulator fails a test as soon as a node of the latest incarnation
//! finalizes a replaced block, or an order is paid twice.

use std::time::Duration;

use basalt_protocol::{HaltCause, Message, SafetyMessage};
use basalt_sim::{
    BlockRecord, FaultKind, Outage, PlannedRestart, Scenario, Simulation, Violation, build_rotation,
};
use basalt_types::{AccountId, Feature, Height, PeerId, ProtocolVersion, ShardId, ValidatorId};

use crate::forged_history::{check_replay, forge_block};
use crate::support::*;

const MISSED_VALIDATOR: PeerId = PeerId(6);
const OBSERVER: PeerId = PeerId(7);

fn build_scenario() -> Scenario {
    Scenario { observers: vec![vec![ShardId(0)]], ..Scenario::new(get_seed(), 7, 2) }
}

fn start_chain(scenario: Scenario) -> Result<Simulation, Violation> {
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 20)?;
    Ok(simulation)
}

fn plan_restart(lost_block_count: u64) -> PlannedRestart {
    PlannedRestart { downtime: SECOND, lost_block_count, ..PlannedRestart::default() }
}

fn wait_for_height(simulation: &mut Simulation, height: Height) -> TestResult {
    simulation.run_until(90 * SECOND, |state| state.head().height() >= height)
}

/// Runs for `duration`, during which nodes may halt.
fn run_through_halts(simulation: &mut Simulation, duration: Duration) -> TestResult {
    let end = simulation.now() + duration;
    while simulation.now() < end {
        match simulation.run_for(end - simulation.now()) {
            Err(Violation::Halted { .. }) => {}
            result => result?,
        }
    }
    Ok(())
}

#[test]
fn restored_network_continues_with_an_empty_block_of_version_5() -> TestResult {
    let genesis_version = ProtocolVersion::V4;
    let mut simulation = start_chain(Scenario { genesis_version, ..build_scenario() })?;
    let height = simulation.head().height().saturating_sub(5);
    assert!(simulation.head().state().snapshot_cycles().find_certified(ShardId(0)).is_some());
    simulation.restart_chain(plan_restart(5))?;
    wait_for_height(&mut simulation, height.next())?;
    let first = &simulation.blocks()[height.0 as usize];
    assert!(first.head.rules().has(Feature::Restarts) && first.chunks.is_empty());
    assert!(first.head.state().snapshot_cycles().find_certified(ShardId(0)).is_none());
    assert!(first.head.find_duties(height.next()).is_none(), "a late chunk is includable");
    simulation.run_until_recovered()?;
    assert!(simulation.head().state().snapshot_cycles().find_certified(ShardId(0)).is_some());
    Ok(())
}

#[test]
fn orders_of_a_replaced_branch_pay_once_although_their_transactions_arrive_late() -> TestResult {
    let mut simulation = start_chain(build_scenario())?;
    simulation.restart_chain(plan_restart(10))?;
    simulation.run_until_recovered()?;
    for name in ["restart.delayed_transaction", "restart.repeated_order"] {
        assert!(simulation.counters().get(name) > 10, "{name}");
    }
    Ok(())
}

#[test]
fn executes_no_transfer_below_the_resume_height() -> TestResult {
    let mut simulation = start_chain(build_scenario())?;
    let height = simulation.head().height();
    simulation.restart_chain(PlannedRestart { restricted_block_count: 8, ..plan_restart(0) })?;
    for (nonce, (offset, expected)) in (1 << 20..).zip([(4, false), (12, true)]) {
        wait_for_height(&mut simulation, height.saturating_add(offset))?;
        let transfer = build_transfer(&simulation, [AccountId(0), AccountId(1)], nonce, 1);
        let replica = list_replicas(&simulation, ShardId(0))[0];
        let hash = simulation.submit_transaction(replica, transfer);
        finalize_blocks(&mut simulation, 4)?;
        assert_eq!(simulation.find_outcome(&hash).is_some(), expected, "offset {offset}");
    }
    Ok(())
}

/// Offers a transfer of shard 0 at each block, and returns the number of that shard's chunks above `height` before one executes.
fn count_paused_chunks(simulation: &mut Simulation, height: Height) -> Result<usize, Violation> {
    let is_used = |block: &BlockRecord| {
        let mut chunks = block.chunks.iter();
        chunks.any(|one| one.header.shard == ShardId(0) && !one.body.transactions.is_empty())
    };
    for nonce in 1 << 20..(1 << 20) + 40 {
        let blocks = &simulation.blocks()[height.0 as usize..];
        if let Some(index) = blocks.iter().position(is_used) {
            return Ok(list_chunks(&blocks[..index], ShardId(0)).len());
        }
        let transfer = build_transfer(simulation, [AccountId(4), AccountId(1)], nonce, 1);
        simulation.submit_transaction(list_replicas(simulation, ShardId(0))[0], transfer);
        finalize_blocks(simulation, 1)?;
    }
    panic!("shard 0 executes no transfer");
}

#[test]
fn shard_whose_replicas_start_after_the_resume_height_gets_its_whole_pause() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 16, 4);
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_chain(scenario)?;
    let (height, replicas) = (simulation.head().height(), list_replicas(&simulation, ShardId(0)));
    simulation.restart_chain(PlannedRestart { restricted_block_count: 8, ..plan_restart(0) })?;
    simulation.run_for(2 * SECOND)?;
    simulation.inject_fault(FaultKind::Outage(Outage::Kill), replicas, 40 * SECOND);
    wait_for_height(&mut simulation, height.saturating_add(11))?;
    assert!(list_chunks(&simulation.blocks()[height.0 as usize..], ShardId(0)).is_empty());
    simulation.run_until(90 * SECOND, |state| !state.head().ledger().is_stalled(ShardId(0)))?;
    let chunk_count = count_paused_chunks(&mut simulation, height)?;
    assert!(chunk_count >= 8, "{chunk_count} chunks");
    Ok(())
}

#[test]
fn pause_starts_again_once_the_validators_accept_transactions() -> TestResult {
    let mut scenario = Scenario { time_confirmation_start: Duration::MAX, ..build_scenario() };
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_chain(scenario)?;
    let (height, step_ms) =
        (simulation.head().height(), simulation.head().timestamp_ms() + 3_600_000);
    let plan =
        PlannedRestart { restricted_block_count: 8, downtime: 3600 * SECOND, ..plan_restart(0) };
    simulation.restart_chain(plan)?;
    simulation.run_until(4400 * SECOND, |state| state.head().timestamp_ms() > step_ms)?;
    let step_height = simulation.head().height();
    assert!(step_height > height.saturating_add(100), "the time steps at {step_height}");
    let chunk_count = count_paused_chunks(&mut simulation, step_height)?;
    assert!(chunk_count >= 8, "{chunk_count} chunks");
    Ok(())
}

#[test]
fn chain_that_a_third_of_stake_without_disks_has_stopped_continues_from_its_head() -> TestResult {
    let mut simulation = start_chain(build_scenario())?;
    let lost = [0, 1, 2].map(PeerId);
    simulation.inject_fault(FaultKind::Outage(Outage::Kill), lost, 2 * SECOND);
    simulation.run_for(SECOND)?;
    lost.into_iter().for_each(|node| simulation.erase_disk(node));
    simulation.run_for(10 * SECOND)?;
    let height = simulation.head().height();
    simulation.run_for(30 * SECOND)?;
    assert_eq!(simulation.head().height(), height);
    assert!(simulation.restart_chain(plan_restart(0))?.is_empty());
    simulation.run_until_recovered()
}

/// 0.4.0 told branches apart by their timestamps, which a wrong clock reverses.
#[test]
fn missed_nodes_halt_alone_and_stay_halted_whatever_the_time_of_their_blocks() -> TestResult {
    for offset_ms in [0, 86_400_000, -86_400_000] {
        let mut scenario = build_scenario();
        let (nodes, kind) = (scenario.iter_nodes().collect(), FaultKind::ClockSkew { offset_ms });
        scenario.faults.push(basalt_sim::Fault {
            start: 20 * SECOND,
            duration: 20 * SECOND,
            nodes,
            kind,
        });
        let mut simulation = start_simulation(scenario)?;
        simulation.run_for(40 * SECOND - simulation.now())?;
        let (height, missed) = (Height(15), [MISSED_VALIDATOR, OBSERVER]);
        let plan = plan_restart(simulation.head().height().count_blocks_since(height));
        let (missed_nodes, join_delay) = (missed.into(), 40 * SECOND);
        simulation.restart_chain(PlannedRestart { missed_nodes, join_delay, ..plan })?;
        let expected = [Some(HaltCause::ChainRestarted { height }); 2];
        simulation.run_for(25 * SECOND)?;
        assert_eq!(missed.map(|node| simulation.get_halt_cause(node)), expected);
        assert!(simulation.head().height() > height.saturating_add(5), "offset_ms {offset_ms}");

        let partition = FaultKind::Partition { blocks_inbound: true, blocks_outbound: true };
        simulation.inject_fault(partition, missed, 5 * SECOND);
        simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), missed, SECOND);
        simulation.run_for(2 * SECOND)?;
        assert_eq!(missed.map(|node| simulation.get_halt_cause(node)), expected);
        simulation.run_until_recovered()?;
    }
    Ok(())
}

#[test]
fn second_restart_from_an_older_backup_ends_the_first() -> TestResult {
    let mut simulation = start_chain(build_scenario())?;
    simulation.restart_chain(plan_restart(3))?;
    simulation.run_for(20 * SECOND)?;
    let plan = plan_restart(simulation.head().height().count_blocks_since(Height(10)));
    let (missed_nodes, join_delay) = (vec![OBSERVER], 30 * SECOND);
    simulation.restart_chain(PlannedRestart { missed_nodes, join_delay, ..plan })?;
    simulation.run_for(20 * SECOND)?;
    let expected = HaltCause::ChainRestarted { height: Height(10) };
    assert_eq!(simulation.get_halt_cause(OBSERVER), Some(expected));
    assert_eq!(simulation.head().spec().restarts().len(), 1);
    simulation.run_until_recovered()
}

#[test]
fn node_starts_on_an_old_disk_only_if_that_ends_at_or_below_the_restart() -> TestResult {
    for (lost_block_count, expected_refusals) in [(2, 0), (10, 1)] {
        let mut simulation = start_chain(build_scenario())?;
        simulation.inject_fault(FaultKind::Backup, [MISSED_VALIDATOR], Duration::ZERO);
        finalize_blocks(&mut simulation, 5)?;
        simulation.restart_chain(plan_restart(lost_block_count))?;
        simulation.run_for(20 * SECOND)?;
        simulation.inject_fault(FaultKind::Outage(Outage::OldDisk), [MISSED_VALIDATOR], SECOND);
        simulation.run_until_recovered()?;
        assert_eq!(simulation.counters().get("restart.disk_refused"), expected_refusals);
    }
    Ok(())
}

#[test]
fn restart_undoes_a_change_and_keeps_a_pending_one() -> TestResult {
    for blocks_before_epoch in [1, 2, 10, 50] {
        let mut scenario = build_scenario();
        scenario.plan_change(vec![build_rotation(ValidatorId(0))]);
        let mut simulation = start_simulation(scenario)?;
        simulation.finish_changes()?;
        finalize_blocks(&mut simulation, 3)?;
        let first_height = simulation.head().validators().first_height();
        let height = first_height.saturating_sub(blocks_before_epoch);
        let plan = plan_restart(simulation.head().height().count_blocks_since(height));
        let (missed_nodes, join_delay) = (vec![OBSERVER], 20 * SECOND);
        simulation.restart_chain(PlannedRestart { missed_nodes, join_delay, ..plan })?;
        simulation.run_until_recovered()?;
        assert_eq!(simulation.counters().get("restart.missed_node_halted"), 1);
        let is_kept = simulation.head().validators().first_height() == first_height;
        assert!(is_kept || blocks_before_epoch > 32, "{blocks_before_epoch}");
    }
    Ok(())
}

#[test]
fn restart_ends_a_fork_although_the_other_branch_has_valid_commits() -> TestResult {
    let mut scenario = build_scenario();
    scenario.config.retention_blocks = None;
    let mut simulation = start_chain(scenario)?;
    let (first, forged) =
        (simulation.blocks()[0].finalized.clone(), forge_block(&simulation, Height(2)).0);
    let heads = [&forged, &simulation.blocks()[1].finalized].map(|one| one.to_finalized_header());
    simulation.set_interceptor(Some(Box::new(move |from, _, message| {
        let mut messages = vec![message.clone()];
        if from == PeerId(0) {
            messages.push(Message::Safety(SafetyMessage::Conflict(heads.clone().into())));
        }
        messages.into_iter().map(|message| (Duration::ZERO, message)).collect()
    })));
    run_through_halts(&mut simulation, 5 * SECOND)?;
    let cause = simulation.get_halt_cause(PeerId(1));
    assert!(matches!(cause, Some(HaltCause::ConflictingCommits { .. })), "{cause:?}");

    simulation.restart_chain(PlannedRestart { follows_fork: true, ..plan_restart(0) })?;
    simulation.run_for(15 * SECOND)?;
    check_replay(simulation, OBSERVER, vec![Message::Blocks(vec![first, forged])]);
    Ok(())
}

#[test]
fn restored_network_keeps_its_holds_and_releases_none_below_the_resume_height() -> TestResult {
    let mut scenario = Scenario { hold_share: 1.0, ..build_scenario() };
    scenario.workload.requests_per_second = 12;
    let mut simulation = start_chain(scenario)?;
    let height = simulation.head().height().saturating_sub(5);
    simulation.restart_chain(PlannedRestart { restricted_block_count: 20, ..plan_restart(5) })?;
    wait_for_height(&mut simulation, height.saturating_add(19))?;
    finalize_blocks(&mut simulation, 5)?;
    let chunks = simulation.blocks()[height.0 as usize..].iter().flat_map(|block| &block.chunks);
    let mut transactions = chunks.flat_map(|chunk| &chunk.body.transactions);
    assert!(transactions.any(|signed| signed.signatures.as_slice().is_empty()), "no release");
    simulation.run_until_recovered()
}
