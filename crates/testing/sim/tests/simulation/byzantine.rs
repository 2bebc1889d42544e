use basalt_sim::{
    AdversaryPlan, Behavior, Fault, FaultKind, Outage, Scenario, Simulation, Violation,
};
use basalt_types::ValidatorId;
use rayon::iter::{IntoParallelRefIterator, ParallelIterator};
use strum::VariantArray;

use crate::support::*;

/// At 12 seats the adversary holds a committee, its producer's turn and a receipt to inflate about
/// once in 700 blocks. A run ends at the first capture; the probability of none is about e^-11.
const CAPTURE_BLOCKS: u32 = 8000;

/// Validators 0 and 1 hold 33.3% of the stake.
fn build_scenario(behavior: Behavior) -> Scenario {
    let mut scenario = Scenario::new(get_seed(), 6, 4);
    scenario.stakes[0] -= 1;
    scenario.adversary = AdversaryPlan {
        validators: vec![ValidatorId(0), ValidatorId(1)],
        behaviors: vec![behavior],
        probability: 1.0,
        waits_for_capture: false,
        targets_smallest_committee: false,
        overstates_certificate_times: false,
    };
    scenario
}

fn start_capture_attempt(behavior: Behavior, seat_count: Option<u16>) -> Simulation {
    let mut scenario = Scenario { seat_count, ..build_scenario(behavior) };
    scenario.adversary.waits_for_capture = true;
    scenario.workload.requests_per_second = 8;
    Simulation::new(scenario)
}

#[test]
fn each_behavior_is_tolerated_just_below_a_third_of_stake() {
    Behavior::VARIANTS.par_iter().for_each(|&behavior| {
        let mut scenario = build_scenario(behavior);
        // An observer that loses its disk must ask for heads, blocks and snapshots.
        scenario.observers.push((0..4).map(basalt_types::ShardId).collect());
        let nodes = Vec::from_iter(scenario.iter_nodes().last());
        let kind = FaultKind::Outage(Outage::EmptyDisk);
        scenario.faults.push(Fault { start: 20 * SECOND, duration: 20 * SECOND, nodes, kind });
        let mut simulation = Simulation::new(scenario);
        assert_eq!(simulation.run_until_recovered(), Ok(()), "{behavior:?}");
        assert!(simulation.counters().get(behavior.into()) > 0, "{behavior:?} never occurred");
    });
}

#[test]
fn committee_members_ban_the_producer_of_each_invalid_chunk() -> TestResult {
    for behavior in [
        Behavior::Mint,
        Behavior::Overdraw,
        Behavior::ForgeSignature,
        Behavior::ForgeCoSignature,
        Behavior::ReplayReceipt,
        Behavior::RepeatPayment,
    ] {
        let mut simulation = Simulation::new(build_scenario(behavior));
        simulation.run_until(60 * SECOND, |state| state.counters().get(behavior.into()) > 0)?;
        simulation.run_for(SECOND)?;
        assert!(simulation.counters().get("node.peer_banned") >= 4, "{behavior:?}");
    }
    Ok(())
}

#[test]
fn committees_without_replacement_refuse_each_invalid_chunk() {
    let behaviors = [
        Behavior::Mint,
        Behavior::Overdraw,
        Behavior::ForgeSignature,
        Behavior::ReplayReceipt,
        Behavior::RepeatPayment,
    ];
    behaviors.par_iter().for_each(|&behavior| {
        let mut scenario = build_scenario(behavior);
        scenario.adversary.targets_smallest_committee = true;
        let mut simulation = Simulation::new(scenario);
        assert_eq!(simulation.run_for(120 * SECOND), Ok(()), "{behavior:?}");
        assert_eq!(simulation.run_until_recovered(), Ok(()), "{behavior:?}");
        assert!(simulation.counters().get(behavior.into()) > 0, "{behavior:?} never occurred");
        assert!(simulation.counters().get("node.peer_banned") > 0, "{behavior:?}");
    });
}

#[test]
fn twelve_seats_let_the_adversary_mint_and_the_checker_reports_it() {
    let result = start_capture_attempt(Behavior::Mint, Some(12)).run_for(CAPTURE_BLOCKS * SECOND);
    assert!(
        matches!(result, Err(Violation::Supply { actual, expected, .. }) if actual > expected),
        "{result:?}"
    );
}

#[test]
fn default_committees_stop_the_same_adversary() -> TestResult {
    let mut simulation = start_capture_attempt(Behavior::Mint, None);
    // At 12 seats, about 23 of these blocks would have a captured committee.
    for record in finalize_blocks(&mut simulation, 1500)? {
        let (spec, duties) = (record.head.spec(), record.head.duties());
        for committee in spec.iter_shards().flat_map(|shard| duties.iter_longest_committees(shard))
        {
            let mut prefixes = committee.iter_prefixes(|id| id.0 < 2);
            assert_eq!(
                prefixes.find(|prefix| prefix.has_quorum()),
                None,
                "height {}",
                duties.height()
            );
        }
    }
    assert_eq!(simulation.counters().get(Behavior::Mint.into()), 0);
    Ok(())
}

#[test]
fn replicas_report_an_overdraft_that_twelve_seats_certified() {
    let mut simulation = start_capture_attempt(Behavior::Overdraw, Some(12));
    let result = simulation.run_for(CAPTURE_BLOCKS * SECOND);
    assert!(matches!(result, Err(Violation::WrongOutcome { .. })), "{result:?}");
    let forged_height = simulation.head().height();
    let deadline = simulation.now() + 2 * SECOND;
    let mut result = simulation.run_for(2 * SECOND);
    // The model stops at the forged chunk, so it lacks that block's later chunks and same-block credits.
    let mut differing_shards = Vec::new();
    let shard_count = simulation.head().spec().shard_count();
    loop {
        let (shard, height) = match result {
            Err(Violation::WrongAccount { account, height, .. }) => {
                (account.get_shard(shard_count), height)
            }
            Err(
                Violation::WrongStateRoot { shard, height, .. }
                | Violation::WrongCreditDetails { shard, height, .. },
            ) => (shard, height),
            _ => break,
        };
        assert_eq!(height, forged_height);
        differing_shards.push(shard);
        result = simulation.run_for(deadline - simulation.now());
    }
    let Err(Violation::InvalidChunkReported { height, shard: forged_shard, .. }) = result else {
        panic!("{result:?}")
    };
    assert_eq!(height, forged_height);
    assert!(differing_shards.iter().all(|&shard| shard > forged_shard), "{differing_shards:?}");
}

#[test]
fn replicas_report_an_inflated_credit_that_twelve_seats_certified() {
    let mut simulation = start_capture_attempt(Behavior::Mint, Some(12));
    let result = simulation.run_for(CAPTURE_BLOCKS * SECOND);
    let Err(Violation::Supply { height: forged_height, .. }) = result else { panic!("{result:?}") };
    // The model reports the excess supply again at each block.
    let mut results = std::iter::repeat_with(|| simulation.run_for(2 * SECOND)).take(4);
    let result = results.find(|result| !matches!(result, Err(Violation::Supply { .. }))).unwrap();
    assert!(
        matches!(result, Err(Violation::InvalidChunkReported { height, .. }) if height == forged_height),
        "{result:?}"
    );
}

#[test]
fn one_proposer_cannot_take_duties_from_honest_validators() -> TestResult {
    let mut scenario = Scenario { region_count: 1, ..build_scenario(Behavior::FalseAbsence) };
    scenario.adversary.validators.truncate(1);
    scenario.stakes[0] = 2400;
    let mut simulation = start_simulation(scenario)?;
    for record in finalize_blocks(&mut simulation, 60)? {
        let absent = record
            .head
            .validators()
            .iter_validators()
            .find(|&id| !record.head.duties().is_present(id));
        assert_eq!(absent, None, "height {}", record.head.height());
    }
    assert!(simulation.counters().get(Behavior::FalseAbsence.into()) >= 10);
    Ok(())
}
