//! Holds, which the checker compares with its model at every block.

use std::time::Duration;

use basalt_runtime::testing::build_hold;
use basalt_sim::{Behavior, FaultKind, Outage, Scenario, Simulation, Violation};
use basalt_types::{
    AccountId, DeclineReason, Hash, OpenHold, Operation, Outcome, PaymentId, PeerId, Settlement,
    ShardId, Transaction, ValidatorId,
};

use crate::support::*;

const OWNER: AccountId = AccountId(2);
const SETTLER: AccountId = AccountId(4);

fn build_scenario(seed: u64) -> Scenario {
    let mut scenario = Scenario { hold_share: 1.0, ..Scenario::new(seed, 7, 2) };
    scenario.workload.requests_per_second = 12;
    scenario
}

fn assert_counted(simulation: &Simulation, names: &[&str]) {
    for name in names {
        assert!(simulation.counters().get(&format!("hold.{name}")) > 0, "no {name}");
    }
}

/// Submits `operation` to every replica of its shard.
fn submit_operation(
    simulation: &mut Simulation,
    from: AccountId,
    operation: Operation,
) -> (Transaction, Hash) {
    let replay_key = PaymentId::new(simulation.head().timestamp_ms(), [0; 10]).into();
    let expiry_height = simulation.head().height().saturating_add(100);
    let transaction = Transaction { from, replay_key, expiry_height, operation };
    let replicas = list_replicas(simulation, ShardId(0));
    let hashes = Vec::from_iter(
        replicas.into_iter().map(|node| simulation.submit_transaction(node, transaction.clone())),
    );
    (transaction, hashes[0])
}

/// Returns a network without other requests, and its only hold.
fn start_with_hold(lifetime_ms: u64) -> Result<(Simulation, OpenHold), Violation> {
    let mut scenario = Scenario::new(get_seed(), 7, 2);
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_simulation(scenario)?;
    let terms = build_hold(
        &[(OWNER.0, 3, USD.0, 100)],
        SETTLER,
        simulation.head().timestamp_ms() + lifetime_ms,
    );
    let (transaction, hash) = submit_operation(&mut simulation, OWNER, terms.clone().into());
    simulation.run_until(30 * SECOND, |state| state.find_outcome(&hash).is_some())?;
    assert_eq!(count_holds(&simulation), 1);
    let id = transaction.compute_id(simulation.head().spec().chain_id());
    Ok((simulation, OpenHold { id, terms }))
}

fn count_holds(simulation: &Simulation) -> u32 {
    simulation.head().ledger().shards()[0].hold_count
}

#[test]
fn holds_match_the_model_under_faults_and_byzantine_producers() -> TestResult {
    let mut scenario = build_scenario(get_seed());
    scenario.adversary.validators = vec![ValidatorId(0), ValidatorId(1)];
    (scenario.adversary.behaviors, scenario.adversary.probability) =
        (vec![Behavior::Overdraw, Behavior::DelayCertificates, Behavior::WithholdBatches], 0.5);
    let nodes = Vec::from_iter(scenario.iter_nodes());
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 30)?;
    let replica = *list_replicas(&simulation, ShardId(0)).last().expect("a shard has replicas");
    simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), vec![replica], SECOND);
    finalize_blocks(&mut simulation, 20)?;
    simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), vec![PeerId(3)], 5 * SECOND);
    simulation.inject_fault(
        FaultKind::LateChunks { max_delay: Duration::from_millis(1200) },
        nodes,
        20 * SECOND,
    );
    finalize_blocks(&mut simulation, 30)?;
    simulation.run_until_recovered()?;
    assert_counted(
        &simulation,
        &[
            "settled_in_full",
            "settled_in_part",
            "voided",
            "released",
            "not_found",
            "late_settlement",
        ],
    );
    Ok(())
}

#[test]
fn holds_match_the_model_through_freezes_and_recoveries() -> TestResult {
    let mut simulation =
        start_simulation(Scenario { recovery_delay_ms: Some(2000), ..build_scenario(get_seed()) })?;
    finalize_blocks(&mut simulation, 150)?;
    simulation.run_until_recovered()?;
    assert_counted(&simulation, &["frozen_debtor", "voided_by_controller", "released"]);
    Ok(())
}

/// A run has few forged chunks, and each has one of four defects.
#[test]
fn includes_no_chunk_that_misuses_a_hold() -> TestResult {
    for offset in 0..24 {
        let mut scenario = build_scenario(get_seed().wrapping_add(offset));
        scenario.adversary.validators = vec![ValidatorId(0), ValidatorId(1)];
        (scenario.adversary.behaviors, scenario.adversary.probability) =
            (vec![Behavior::Overdraw], 0.4);
        finalize_blocks(&mut start_simulation(scenario)?, 24)?;
    }
    Ok(())
}

#[test]
fn an_idle_shard_releases_a_hold_within_10_blocks_of_its_expiry() -> TestResult {
    let (mut simulation, hold) = start_with_hold(15_000)?;
    simulation
        .run_until(30 * SECOND, |state| state.head().timestamp_ms() > hold.terms.expires_at_ms)?;
    assert_eq!(count_holds(&simulation), 1);
    finalize_blocks(&mut simulation, 10)?;
    assert_eq!(count_holds(&simulation), 0);
    Ok(())
}

#[test]
fn no_block_after_a_halt_settles_an_expired_hold() -> TestResult {
    let (mut simulation, hold) = start_with_hold(15_000)?;
    let expires_at_ms = hold.terms.expires_at_ms;
    // The settlement reaches every replica, and no block has it before the halt.
    simulation.set_interceptor(drop_witnesses(|manifest| manifest.shard == ShardId(0)));
    let (_, hash) = submit_operation(&mut simulation, SETTLER, Settlement::full(hold).into());
    finalize_blocks(&mut simulation, 1)?;
    simulation.set_interceptor(None);
    let nodes = Vec::from_iter(simulation.scenario().iter_nodes());
    simulation.inject_fault(FaultKind::Pause, nodes, 30 * SECOND);
    simulation.run_until(120 * SECOND, |state| {
        state.find_outcome(&hash).is_some() && count_holds(state) == 0
    })?;
    let (height, outcome) = simulation.find_outcome(&hash).unwrap();
    let is_late = simulation.blocks()[height.0 as usize - 1].finalized.block.header.timestamp_ms
        > expires_at_ms;
    assert_eq!(
        outcome,
        if is_late { Outcome::Declined(DeclineReason::HoldExpired) } else { Outcome::Applied }
    );
    Ok(())
}
