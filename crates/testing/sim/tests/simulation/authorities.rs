//! Key sets, sequences and controllers, which the checker compares with its model at every block.

use std::time::Duration;

use basalt_sim::{Behavior, FaultKind, Outage, Scenario, Simulation};
use basalt_types::{
    AccountChange, AccountId, DeclineReason, Edit, Operation, Outcome, ShardId, Transaction,
    ValidatorId,
};

use crate::support::*;

const ACCOUNT: AccountId = AccountId(0);

fn build_scenario() -> Scenario {
    Scenario { recovery_delay_ms: Some(2000), ..Scenario::new(get_seed(), 7, 2) }
}

#[test]
fn account_changes_match_the_model_under_faults_and_a_byzantine_producer() -> TestResult {
    let mut scenario = build_scenario();
    (scenario.workload.requests_per_second, scenario.leg_payment_share) = (12, 0.3);
    scenario.adversary.validators = vec![ValidatorId(0), ValidatorId(1)];
    (scenario.adversary.behaviors, scenario.adversary.probability) =
        (vec![Behavior::ForgeSignature], 1.0);
    let nodes = Vec::from_iter(scenario.iter_nodes());
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 60)?;
    let replica = *list_replicas(&simulation, ShardId(0)).last().expect("a shard has replicas");
    simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), vec![replica], SECOND);
    finalize_blocks(&mut simulation, 30)?;
    simulation.inject_fault(
        FaultKind::LateChunks { max_delay: Duration::from_millis(1200) },
        nodes,
        30 * SECOND,
    );
    finalize_blocks(&mut simulation, 60)?;
    simulation.run_until_recovered()?;
    for name in [
        "frozen",
        "frozen_cosigner",
        "early_recovery",
        "recovered",
        "sequence",
        "several_signatures",
    ] {
        assert!(simulation.counters().get(&format!("authority.{name}")) > 0, "no {name}");
    }
    assert!(simulation.counters().get("byzantine.forge_signature") > 0);
    Ok(())
}

/// A run has few forged chunks, and each has one of three defects.
#[test]
fn includes_no_chunk_that_exceeds_an_authority() -> TestResult {
    for offset in 0..24 {
        let mut scenario = Scenario { seed: get_seed().wrapping_add(offset), ..build_scenario() };
        scenario.adversary.validators = vec![ValidatorId(0), ValidatorId(1)];
        (scenario.adversary.behaviors, scenario.adversary.probability) =
            (vec![Behavior::ForgeSignature], 1.0);
        finalize_blocks(&mut start_simulation(scenario)?, 6)?;
    }
    Ok(())
}

/// Submits `change` of [`ACCOUNT`], and returns its outcome unless it is refused.
fn execute_change(
    simulation: &mut Simulation,
    from: AccountId,
    change: &AccountChange,
) -> Option<Outcome> {
    let operation = Operation::ChangeAccount { account: ACCOUNT, change: change.clone() };
    let nonce = simulation.head().height().0;
    let transaction =
        Transaction { operation, ..build_transfer(simulation, [from, ACCOUNT], nonce, 1) };
    let replica = list_replicas(simulation, ShardId(0))[0];
    let hash = simulation.submit_transaction(replica, transaction);
    finalize_blocks(simulation, 4).expect("the guarantees hold");
    simulation.find_outcome(&hash).map(|(_, outcome)| outcome)
}

#[test]
fn new_controllers_keep_a_freeze_and_cancel_its_recovery_even_if_the_old_ones_return() -> TestResult
{
    let mut scenario = build_scenario();
    scenario.workload.requests_per_second = 0;
    let [first, second] =
        [0, 1].map(|term| scenario.build_controllers(term).expect("the delay is set"));
    for controllers in [second.clone(), first.clone()] {
        scenario.plan_change(vec![Edit::SetControllers { controllers }]);
    }
    let (first, second) = (first.accounts[0], second.accounts[0]);
    let keys =
        basalt_types::KeySet::from(basalt_sim::derive_network_key(ValidatorId(0)).get_public_key());
    let (request, completion) =
        (AccountChange::RequestRecovery(keys.clone()), AccountChange::CompleteRecovery(keys));
    let mut simulation = start_simulation(scenario)?;
    assert_eq!(execute_change(&mut simulation, second, &AccountChange::Freeze), None);
    for change in [&AccountChange::Freeze, &request] {
        assert_eq!(execute_change(&mut simulation, first, change), Some(Outcome::Applied));
    }

    let canceled = Some(Outcome::Declined(DeclineReason::RecoveryNotRequested));
    for (epoch, former, current) in [(1, first, second), (2, second, first)] {
        simulation.run_until(120 * SECOND, |state| state.head().validators().epoch() == epoch)?;
        finalize_blocks(&mut simulation, 2)?;
        assert_eq!(execute_change(&mut simulation, former, &completion), None);
        assert_eq!(execute_change(&mut simulation, current, &completion), canceled);
        assert_eq!(execute_change(&mut simulation, ACCOUNT, &AccountChange::Close), None);
    }
    assert_eq!(execute_change(&mut simulation, first, &request), Some(Outcome::Applied));
    finalize_blocks(&mut simulation, 8)?;
    assert_eq!(execute_change(&mut simulation, first, &completion), Some(Outcome::Applied));
    Ok(())
}
