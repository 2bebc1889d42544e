//! Payments with several legs under faults, Byzantine producers and congestion.

use basalt_runtime::testing::build_payment;
use basalt_sim::{AdversaryPlan, Behavior, FaultKind, Outage, Recipients, Scenario, Simulation};
use basalt_types::{
    AccountId, DeclineReason, Operation, Outcome, PaymentId, PeerId, ShardId, Transaction,
    ValidatorId,
};

use crate::support::{
    SECOND, TestResult, USD, drop_witnesses, finalize_blocks, get_seed, list_replicas,
    start_simulation,
};

fn build_transaction(simulation: &Simulation, from: u64, operation: Operation) -> Transaction {
    let replay_key = PaymentId::new(simulation.head().timestamp_ms(), [0; 10]).into();
    let expiry_height = simulation.head().height().saturating_add(100);
    Transaction { from: AccountId(from), replay_key, expiry_height, operation }
}

#[test]
fn payments_apply_wholly_or_not_at_all_under_crashes_and_byzantine_producers() -> TestResult {
    let behaviors =
        vec![Behavior::ForgeCoSignature, Behavior::DelayCertificates, Behavior::WithholdBatches];
    let validators = (0..3).map(ValidatorId).collect();
    let adversary =
        AdversaryPlan { validators, behaviors, probability: 0.5, ..AdversaryPlan::default() };
    let mut scenario =
        Scenario { adversary, leg_payment_share: 1.0, ..Scenario::new(get_seed(), 13, 4) };
    scenario.workload.requests_per_second = 8;
    let mut simulation = start_simulation(scenario)?;
    for node in (3..7).map(PeerId) {
        simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), vec![node], 5 * SECOND);
        finalize_blocks(&mut simulation, 10)?;
    }
    simulation.run_until_recovered()?;
    for name in ["outcome.cosigned_applied", "outcome.leg_declined", "outcome.deadline_passed"] {
        assert!(simulation.counters().get(name) > 0, "{name}");
    }
    Ok(())
}

#[test]
fn no_block_after_a_halt_applies_an_expired_quote() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 7, 2);
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_simulation(scenario)?;
    let deadline_ms = simulation.head().timestamp_ms() + 10_000;
    let operation = build_payment(&[(2, 4, 0, 100), (4, 3, 0, 90)], Some(deadline_ms));
    let transaction = build_transaction(&simulation, 2, operation);
    // The payment reaches every replica, and no block has it before the halt.
    simulation.set_interceptor(drop_witnesses(|manifest| manifest.shard == ShardId(0)));
    let replicas = list_replicas(&simulation, ShardId(0));
    let hashes = Vec::from_iter(
        replicas.iter().map(|&node| simulation.submit_transaction(node, transaction.clone())),
    );
    finalize_blocks(&mut simulation, 1)?;
    simulation.set_interceptor(None);
    let nodes = Vec::from_iter(simulation.scenario().iter_nodes());
    simulation.inject_fault(FaultKind::Pause, nodes, 30 * SECOND);
    simulation.run_until(120 * SECOND, |state| state.find_outcome(&hashes[0]).is_some())?;
    let (height, outcome) = simulation.find_outcome(&hashes[0]).unwrap();
    let header = &simulation.blocks()[height.0 as usize - 1].finalized.block.header;
    let declined = Outcome::Declined(DeclineReason::DeadlinePassed);
    assert_eq!(
        outcome,
        if header.timestamp_ms > deadline_ms { declined } else { Outcome::Applied }
    );
    Ok(())
}

#[test]
fn payment_with_the_most_credits_reaches_a_destination_that_all_shards_flood() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 8, 8);
    scenario.account_count = 8 * 64;
    (scenario.parameters.min_applied_credits, scenario.parameters.max_batch_credits) = (32, 32);
    scenario.workload.requests_per_second = 20;
    scenario.workload.max_batch_length = 12;
    scenario.workload.recipients = Recipients::Shard(ShardId(1));
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 4)?;
    let legs = Vec::from_iter((0..8).map(|index| (80, 1 + 8 * index, USD.0, 1)));
    let hash = loop {
        let transaction = build_transaction(&simulation, 80, build_payment(&legs, None));
        let hash =
            simulation.submit_transaction(list_replicas(&simulation, ShardId(0))[0], transaction);
        finalize_blocks(&mut simulation, 1)?;
        if simulation.is_accepted(&hash) {
            break hash;
        }
    };
    simulation.run_until(30 * SECOND, |state| state.find_outcome(&hash).is_some())?;
    assert_eq!(simulation.find_outcome(&hash).map(|(_, outcome)| outcome), Some(Outcome::Applied));
    Ok(())
}
