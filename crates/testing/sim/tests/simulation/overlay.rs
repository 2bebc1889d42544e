//! The credit overlay. At every height, the model checks the counted credits and each decline.

use std::{cell::Cell, rc::Rc, time::Duration};

use basalt_protocol::{Message, Multicast, MulticastContent, Request};
use basalt_sim::{
    AdversaryPlan, Behavior, BlockRecord, FaultKind, Outage, Recipients, Scenario, Simulation,
    compute_same_block_share,
};
use basalt_types::{
    AccountId, DeclineReason, Edit, Outcome, PeerId, ProtocolVersion, ShardId, ValidatorId,
};

use crate::support::*;

/// The target for the time from a credit until its balance is readable.
const MAX_READ_WAIT: Duration = Duration::from_millis(150);

fn build_scenario(validator_count: usize) -> Scenario {
    let mut scenario = Scenario::new(get_seed(), validator_count, 4);
    scenario.workload.requests_per_second = 30;
    scenario
}

fn build_faulty_scenario(behaviors: &[Behavior], faulty_count: u16) -> Scenario {
    let adversary = AdversaryPlan {
        validators: (0..faulty_count).map(ValidatorId).collect(),
        behaviors: behaviors.to_vec(),
        probability: 1.0,
        ..AdversaryPlan::default()
    };
    Scenario { adversary, ..build_scenario(16) }
}

fn is_batch_message(message: &Message) -> bool {
    matches!(
        message,
        Message::Receipts(_)
            | Message::Multicast {
                multicast: Multicast { content: MulticastContent::Receipts(_), .. },
                ..
            }
    )
}

fn get_p99(sorted_waits: &[Duration]) -> Duration {
    sorted_waits[(sorted_waits.len() - 1) * 99 / 100]
}

/// Passes a balance through `hop_count` accounts of alternating shards. Each transfer is sent to all
/// replicas once the preceding one is credited, and needs its funds. Returns the blocks that it took.
fn forward_balance(
    simulation: &mut Simulation,
    hop_count: u64,
) -> Result<u64, basalt_sim::Violation> {
    let first_height = simulation.head().height();
    for number in 4..4 + hop_count {
        let accounts @ [from, to] = [number, number + 1].map(AccountId);
        let [amount, balance] = accounts.map(|id| simulation.get_balance(id, USD).0);
        let transfer = build_transfer(simulation, accounts, 0, amount);
        let hash = transfer.compute_hash(simulation.head().spec().chain_id());
        for replica in list_replicas(simulation, simulation.head().spec().get_shard(from)) {
            simulation.submit_transaction(replica, transfer.clone());
        }
        simulation.run_until(30 * SECOND, |state| state.find_outcome(&hash).is_some())?;
        assert_eq!(simulation.find_outcome(&hash).unwrap().1, Outcome::Applied, "from {from}");
        simulation
            .run_until(30 * SECOND, |state| state.get_balance(to, USD).0 == balance + amount)?;
    }
    Ok(simulation.head().height().count_blocks_since(first_height))
}

#[test]
fn a_chain_of_20_payments_takes_one_block_per_hop() -> TestResult {
    let mut scenario = build_scenario(8);
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 12)?;
    assert_eq!(forward_balance(&mut simulation, 20)?, 20);
    Ok(())
}

#[test]
fn every_replica_has_every_credit_at_its_block_and_requests_under_one_percent() -> TestResult {
    let mut simulation = start_simulation(build_scenario(32))?;
    finalize_blocks(&mut simulation, 3)?;
    let (mut message_count, request_count) = (0, Rc::new(Cell::new(0)));
    let shared_count = request_count.clone();
    simulation.set_interceptor(build_filter(move |_, _, message| {
        message_count += 1;
        if let Message::Request(Request::Receipts(_) | Request::AppliedReceipts { .. }) = message {
            shared_count.update(|count| count + 1);
        }
        Some(Duration::from_millis(message_count * 7 % 21))
    }));
    simulation.take_read_waits();
    let blocks = finalize_blocks(&mut simulation, 20)?;
    assert_eq!((count_chunks(blocks), compute_same_block_share(blocks)), (80, 1.0));
    // The replicas need about 1,900 copies of batches.
    assert!(request_count.get() < 19, "request_count={}", request_count.get());
    assert_eq!(simulation.take_read_waits().last(), Some(&Duration::ZERO));
    Ok(())
}

#[test]
fn withheld_batches_delay_no_credit_and_hardly_any_read() -> TestResult {
    let mut scenario = build_faulty_scenario(&[Behavior::WithholdBatches], 16);
    scenario.stakes = vec![1000; 100];
    scenario.observers.push(vec![ShardId(0), ShardId(1)]);
    let mut simulation = start_simulation(scenario)?;
    simulation.take_read_waits();
    let blocks = finalize_blocks(&mut simulation, 40)?;
    assert_eq!((count_chunks(blocks), compute_same_block_share(blocks)), (160, 1.0));
    assert!(simulation.counters().get(Behavior::WithholdBatches.into()) > 50);
    let waits = simulation.take_read_waits();
    assert!(get_p99(&waits) <= MAX_READ_WAIT, "{:?}", &waits[waits.len() - 20..]);
    simulation.run_until_recovered()
}

#[test]
fn an_omitted_chunk_delays_only_the_credits_of_its_own_shard() -> TestResult {
    let mut simulation = start_simulation(build_scenario(16))?;
    simulation.set_interceptor(drop_witnesses(|manifest| {
        (manifest.shard.0, manifest.height.0 % 3) == (1, 0)
    }));
    let blocks = finalize_blocks(&mut simulation, 21)?;
    assert!(list_chunks(blocks, ShardId(1)).len() <= 15);
    for BlockRecord { head, .. } in blocks {
        for entry in [0, 2, 3].into_iter().flat_map(|id| head.ledger().get_inbox(ShardId(id))) {
            assert_eq!(entry.credit_height, Some(entry.debit_height), "{entry:?}");
        }
    }
    Ok(())
}

#[test]
fn a_producer_that_withholds_its_chunks_costs_no_other_chunk() -> TestResult {
    let mut simulation = start_simulation(build_faulty_scenario(&[Behavior::WithholdChunks], 1))?;
    finalize_blocks(&mut simulation, 80)?;
    assert!(simulation.counters().get(Behavior::WithholdChunks.into()) > 0);
    for pair in simulation.blocks()[2..].windows(2) {
        let (head, body) = (&pair[0].head, &pair[1].finalized.block.body);
        for shard in head.spec().iter_shards().filter(|&shard| body.find_chunk(shard).is_none()) {
            assert_eq!(head.duties().get_chunk_producer(shard), ValidatorId(0));
        }
    }
    Ok(())
}

#[test]
fn a_proposer_that_omits_chunks_delays_no_credit_of_other_blocks() -> TestResult {
    let mut scenario = build_faulty_scenario(&[Behavior::OmitChunks], 1);
    scenario.stakes[0] = 5000;
    let mut simulation = start_simulation(scenario)?;
    let blocks = finalize_blocks(&mut simulation, 60)?;
    assert!(blocks.iter().filter(|record| record.chunks.is_empty()).count() >= 8);
    let pairs = blocks.windows(2).filter(|pair| count_chunks(&pair[..1]) == 4);
    assert_eq!(compute_same_block_share(&Vec::from_iter(pairs.map(|pair| pair[1].clone()))), 1.0);
    Ok(())
}

#[test]
fn credited_funds_are_spendable_despite_withheld_batches_and_late_chunks() -> TestResult {
    // A premature decline gets its producer banned, so it needs a run of its own.
    for behavior in [Behavior::DelayCertificates, Behavior::DeclinePrematurely] {
        let mut scenario = build_faulty_scenario(&[Behavior::WithholdBatches, behavior], 5);
        scenario.workload.requests_per_second = 0;
        let mut simulation = start_simulation(scenario)?;
        forward_balance(&mut simulation, 24)?;
        assert!(simulation.counters().get(behavior.into()) > 0, "{behavior:?}");
    }
    Ok(())
}

#[test]
fn each_credit_counts_once_under_load_with_withheld_batches_and_late_chunks() -> TestResult {
    let behaviors = [Behavior::WithholdBatches, Behavior::DelayCertificates];
    let mut simulation = start_simulation(build_faulty_scenario(&behaviors, 5))?;
    finalize_blocks(&mut simulation, 40)?;
    simulation.run_until_recovered()?;
    for name in ["late.after_withholding", "outcome.declined", "byzantine.withhold_batches"] {
        assert!(simulation.counters().get(name) > 0, "{name}");
    }
    Ok(())
}

#[test]
fn batches_of_conflicting_chunks_and_corrupt_batches_never_count() -> TestResult {
    for behavior in [Behavior::ConflictingChunks, Behavior::CorruptData] {
        let mut simulation = start_simulation(build_faulty_scenario(&[behavior], 4))?;
        finalize_blocks(&mut simulation, 20)?;
        simulation.run_until_recovered()?;
        assert!(simulation.counters().get(behavior.into()) > 0, "{behavior:?}");
    }
    Ok(())
}

#[test]
fn an_overdraft_waits_while_a_counted_batch_is_unavailable() -> TestResult {
    let mut scenario = build_scenario(32);
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_simulation(scenario)?;
    // An endorser would derive the batch from its own copy of the source chunk.
    let replicas = list_replicas(&simulation, ShardId(1));
    simulation.set_interceptor(build_filter(move |_, to, message| {
        let is_source = find_manifest(message).is_some_and(|manifest| manifest.shard == ShardId(0));
        (!(replicas.contains(&to) && (is_source || is_batch_message(message))))
            .then_some(Duration::ZERO)
    }));
    let submit_transfer = |simulation: &mut Simulation, accounts: [u64; 2], amount| {
        let [from, to] = accounts.map(AccountId);
        let replica = list_replicas(simulation, simulation.head().spec().get_shard(from))[0];
        simulation.submit_transaction(replica, build_transfer(simulation, [from, to], 0, amount))
    };
    let balance = simulation.get_balance(AccountId(5), USD).0;
    submit_transfer(&mut simulation, [4, 5], 10);
    simulation.run_until(15 * SECOND, |state| state.get_balance(AccountId(5), USD).0 > balance)?;
    let spending = submit_transfer(&mut simulation, [5, 6], balance + 10);
    let overdraft = submit_transfer(&mut simulation, [9, 6], 10 * balance);
    let funded = submit_transfer(&mut simulation, [13, 9], 1);
    finalize_blocks(&mut simulation, 2)?;
    let find_outcomes = |simulation: &Simulation| {
        [spending, overdraft, funded].map(|hash| Some(simulation.find_outcome(&hash)?.1))
    };
    assert_eq!(find_outcomes(&simulation), [None, None, Some(Outcome::Applied)]);
    simulation.set_interceptor(None);
    finalize_blocks(&mut simulation, 4)?;
    let declined = Outcome::Declined(DeclineReason::InsufficientFunds);
    assert_eq!(
        find_outcomes(&simulation),
        [Outcome::Applied, declined, Outcome::Applied].map(Some)
    );
    Ok(())
}

/// Shard 1 is omitted at every third height, and no replica gets a multicast.
#[test]
fn replicas_get_the_counted_batches_after_a_replay_and_after_a_snapshot() -> TestResult {
    check_catch_up(Recipients::Uniform)?;
    check_catch_up(Recipients::Shard(ShardId(0)))
}

fn check_catch_up(recipients: Recipients) -> TestResult {
    let mut scenario = build_scenario(16);
    scenario.workload.recipients = recipients;
    let mut simulation = start_simulation(scenario)?;
    let replicas = list_replicas(&simulation, ShardId(0));
    simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), [replicas[0]], 15 * SECOND);
    simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), [replicas[1]], 20 * SECOND);
    simulation.set_interceptor(build_filter(|_, _, message| {
        let is_omitted = find_manifest(message)
            .is_some_and(|manifest| (manifest.shard.0, manifest.height.0 % 3) == (1, 0));
        (!is_omitted && !matches!(message, Message::Multicast { .. })).then_some(Duration::ZERO)
    }));
    // The first of these chunks leave the retention of 32 blocks.
    finalize_blocks(&mut simulation, 60)?;
    simulation
        .run_until(10 * SECOND, |state| replicas.iter().all(|&node| is_current(state, node)))?;
    simulation.take_read_waits();
    finalize_blocks(&mut simulation, 10)?;
    assert!(simulation.take_read_waits().last() <= Some(&MAX_READ_WAIT));
    simulation.set_interceptor(None);
    simulation.run_until_recovered()
}

#[test]
fn nobody_waits_for_stopped_validators() -> TestResult {
    let mut simulation = start_simulation(Scenario { region_count: 1, ..build_scenario(20) })?;
    let stopped = [PeerId(3), PeerId(9)];
    simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), stopped, 60 * SECOND);
    finalize_blocks(&mut simulation, 10)?;
    let blocks = finalize_blocks(&mut simulation, 20)?;
    assert_eq!((count_chunks(blocks), compute_same_block_share(blocks)), (80, 1.0));
    let chunks = blocks.iter().flat_map(|record| &record.finalized.block.body.chunks);
    assert!(chunks.map(|chunk| chunk.certified_after_ms).max() < Some(100));
    Ok(())
}

#[test]
fn an_activation_under_load_counts_the_rest_of_partly_applied_batches() -> TestResult {
    // In about a third of the seeds, the last chunk of version 4 stops at the end of a batch.
    for seed in list_seeds(12) {
        if check_activation(seed)? {
            return Ok(());
        }
    }
    panic!("no batch was partly applied at an activation");
}

/// Shard 0's chunks are too small for the batches that it gets, so it applies them in segments.
/// Returns whether one was partly applied at the activation.
fn check_activation(seed: u64) -> Result<bool, basalt_sim::Violation> {
    let scenario = Scenario { seed, account_count: 4000, ..build_scenario(8) };
    let mut scenario = Scenario { genesis_version: ProtocolVersion::V4, ..scenario };
    scenario.config.max_chunk_bytes = 26_000;
    (scenario.workload.requests_per_second, scenario.workload.recipients) =
        (5, Recipients::Shard(ShardId(0)));
    scenario.plan_change(vec![Edit::ActivateVersion { version: 5, is_forced: false }]);
    let mut simulation = start_simulation(scenario)?;
    let mut next_index = 0;
    while simulation.head().rules().version == ProtocolVersion::V4 {
        let pending = simulation.head().state().epochs().pending();
        let first_height = pending.and_then(|pending| pending.find_first_height());
        if first_height.is_some_and(|height| height <= simulation.head().height().saturating_add(3))
        {
            for source in 1..4 {
                let replica = list_replicas(&simulation, ShardId(source as u16))[0];
                for index in next_index..next_index + 200 {
                    let accounts = [40 + source, 4 * (index * 3 + source) % 4000].map(AccountId);
                    let transfer = build_transfer(&simulation, accounts, 1000 + index, 1);
                    simulation.submit_transaction(replica, transfer);
                }
            }
            next_index += 200;
        }
        finalize_blocks(&mut simulation, 1)?;
    }
    let inbox = simulation.head().ledger().get_inbox(ShardId(0));
    let chunks = list_chunks(simulation.blocks(), ShardId(0));
    let has_partial_batch = chunks.last().unwrap().header.partial_batch.is_some();
    assert!(!inbox.is_empty());
    assert!(inbox.iter().all(|entry| entry.credit_height.is_none()));
    finalize_blocks(&mut simulation, 2)?;
    simulation.inject_fault(
        FaultKind::Outage(Outage::PowerLoss),
        simulation.scenario().iter_nodes(),
        SECOND,
    );
    simulation.run_until_recovered().map(|()| has_partial_batch)
}

#[test]
fn the_credit_window_of_a_shard_grows_with_its_credits() -> TestResult {
    // With fewer shards, the minimum relay allowance would permit a larger window at once.
    let mut scenario =
        Scenario { region_count: 1, account_count: 20_000, ..Scenario::new(get_seed(), 8, 40) };
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_simulation(scenario)?;
    let get_window = |blocks: &[BlockRecord]| {
        list_chunks(blocks, ShardId(0)).last().unwrap().header.credit_demands[0]
    };
    assert!(get_window(finalize_blocks(&mut simulation, 4)?) <= 4096);
    let replica = list_replicas(&simulation, ShardId(1))[0];
    for nonce in 0..3 {
        for index in 1..500 {
            let accounts = [40 * index + 1, 40 * index].map(AccountId);
            simulation.submit_transaction(replica, build_transfer(&simulation, accounts, nonce, 1));
        }
        finalize_blocks(&mut simulation, 1)?;
    }
    assert!(get_window(finalize_blocks(&mut simulation, 1)?) > 8000);
    Ok(())
}

/// Members would ban a producer whose witness exceeded the limit.
#[test]
fn full_chunks_stay_within_the_size_limit() -> TestResult {
    let mut scenario = Scenario { account_count: 64, ..Scenario::new(get_seed(), 4, 2) };
    scenario.workload.requests_per_second = 60;
    let parameters = &mut scenario.parameters;
    parameters.max_witness_bytes = 4096;
    (parameters.min_applied_credits, parameters.max_batch_credits) = (4, 1);
    let mut simulation = start_simulation(scenario)?;
    let chunks = list_chunks(finalize_blocks(&mut simulation, 30)?, ShardId(0));
    assert_eq!(chunks.len(), 30);
    assert!(chunks.iter().any(|chunk| chunk.witness_bytes > 4096 * 31 / 32));
    Ok(())
}
