//! Credits in the block of their debit. The model checks every balance at every height.

use std::{cell::Cell, rc::Rc, time::Duration};

use basalt_protocol::{HeightMessage, Message, Request};
use basalt_sim::{
    AdversaryPlan, Behavior, BlockRecord, FaultKind, Outage, Recipients, Scenario, Violation,
    compute_same_block_share,
};
use basalt_types::{AccountId, Outcome, PeerId, ShardId, ValidatorId};

use crate::support::*;

fn build_scenario(validator_count: usize) -> Scenario {
    let mut scenario = Scenario::new(get_seed(), validator_count, 4);
    scenario.workload.requests_per_second = 30;
    scenario
}

fn build_faulty_scenario(behavior: Behavior, faulty_count: u16) -> Scenario {
    let validators = (0..faulty_count).map(ValidatorId).collect();
    let adversary = AdversaryPlan {
        validators,
        behaviors: vec![behavior],
        probability: 1.0,
        ..AdversaryPlan::default()
    };
    Scenario { adversary, ..build_scenario(16) }
}

fn count_fallback_blocks(blocks: &[BlockRecord]) -> usize {
    let bodies = blocks.iter().map(|record| &record.finalized.block.body);
    bodies.filter(|body| body.chunks.iter().any(|chunk| chunk.dropped_credits.is_some())).count()
}

fn find_offer(message: &Message) -> Option<(ShardId, bool)> {
    match message {
        Message::AtHeight(_, HeightMessage::BatchOffer { offer, is_repeat }) => {
            Some((offer.root.source, *is_repeat))
        }
        _ => None,
    }
}

#[test]
fn a_chain_of_20_payments_takes_one_block_per_hop() -> TestResult {
    let mut scenario = build_scenario(8);
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 12)?;
    for number in 4..24 {
        let accounts @ [from, to] = [number, number + 1].map(AccountId);
        let [amount, balance] = accounts.map(|id| simulation.get_balance(id, USD).0);
        let replica = list_replicas(&simulation, simulation.head().spec().get_shard(from))[0];
        let hash = simulation
            .submit_transaction(replica, build_transfer(&simulation, accounts, 0, amount));
        let height = finalize_blocks(&mut simulation, 1)?[0].head.height();
        assert_eq!(simulation.find_outcome(&hash), Some((height, Outcome::Applied)), "from {from}");
        assert_eq!(simulation.get_balance(to, USD).0, balance + amount);
    }
    Ok(())
}

#[test]
fn every_credit_lands_in_its_block_despite_jitter() -> TestResult {
    for min_pipelined_bytes in [0, usize::MAX] {
        let mut scenario = build_scenario(16);
        scenario.config.min_pipelined_bytes = min_pipelined_bytes;
        let mut simulation = start_simulation(scenario)?;
        finalize_blocks(&mut simulation, 3)?;
        let (mut message_count, request_count) = (0, Rc::new(Cell::new(0)));
        let shared_count = request_count.clone();
        simulation.set_interceptor(build_filter(move |_, _, message| {
            message_count += 1;
            // The holders of slices request snapshot parts whatever the credits do.
            if let Message::Request(request) = message
                && !matches!(request, Request::SnapshotPart { .. })
            {
                shared_count.update(|count| count + 1);
            }
            Some(Duration::from_millis(message_count * 7 % 21))
        }));
        let blocks = finalize_blocks(&mut simulation, 20)?;
        assert_eq!((count_chunks(blocks), compute_same_block_share(blocks)), (80, 1.0));
        // Without the producers' copies, 240 replicas would each request the details of a chunk.
        let request_count = request_count.get();
        assert!(request_count < 120, "request_count={request_count}");
    }
    Ok(())
}

#[test]
fn a_repeat_replaces_a_lost_offer_and_a_silent_source_costs_no_chunk() -> TestResult {
    let mut simulation = start_simulation(build_scenario(16))?;
    simulation.set_interceptor(build_filter(|from, to, message| {
        let is_remote = from.0 % 4 != to.0 % 4;
        let is_lost = |(source, is_repeat): (ShardId, bool)| {
            source == ShardId(0) || (is_remote && !is_repeat)
        };
        (!find_offer(message).is_some_and(is_lost)).then_some(Duration::ZERO)
    }));
    finalize_blocks(&mut simulation, 2)?;
    let blocks = finalize_blocks(&mut simulation, 20)?;
    assert_eq!((count_chunks(blocks), count_fallback_blocks(blocks)), (80, 0));
    let mut delayed = Vec::from_iter(
        blocks
            .iter()
            .flat_map(|record| record.head.ledger().iter_pending_chunks())
            .map(|(_, source)| source),
    );
    delayed.dedup();
    assert_eq!(delayed, [ShardId(0)]);
    Ok(())
}

#[test]
fn a_faulty_source_causes_a_few_fallbacks_and_is_then_skipped() -> TestResult {
    for behavior in [Behavior::WithholdChunks, Behavior::EquivocateOffers, Behavior::InventOffers] {
        let mut simulation = start_simulation(build_faulty_scenario(behavior, 1))?;
        finalize_blocks(&mut simulation, 40)?;
        let fallback_count = count_fallback_blocks(simulation.blocks());
        assert!((1..=5).contains(&fallback_count), "{behavior:?}: {fallback_count}");
        assert_eq!(count_fallback_blocks(finalize_blocks(&mut simulation, 40)?), 0, "{behavior:?}");
        for pair in simulation.blocks()[2..].windows(2) {
            let shards = pair[0].head.spec().iter_shards();
            let omitted =
                shards.filter(|&shard| pair[1].finalized.block.body.find_chunk(shard).is_none());
            for shard in omitted {
                assert_eq!(pair[0].head.duties().get_chunk_producer(shard), ValidatorId(0));
            }
        }
    }
    Ok(())
}

#[test]
fn a_proposer_that_omits_chunks_gets_no_producer_skipped() -> TestResult {
    let mut scenario = build_faulty_scenario(Behavior::OmitChunks, 1);
    scenario.stakes[0] = 5000;
    let mut simulation = start_simulation(scenario)?;
    let blocks = finalize_blocks(&mut simulation, 60)?;
    assert!(blocks.iter().filter(|record| record.chunks.is_empty()).count() >= 8);
    let pairs = blocks.windows(2).filter(|pair| count_chunks(&pair[..1]) == 4);
    assert_eq!(compute_same_block_share(&Vec::from_iter(pairs.map(|pair| pair[1].clone()))), 1.0);
    Ok(())
}

#[test]
fn nobody_waits_for_stopped_validators() -> TestResult {
    let mut simulation = start_simulation(Scenario { region_count: 1, ..build_scenario(20) })?;
    simulation.inject_fault(
        FaultKind::Outage(Outage::PowerLoss),
        [PeerId(3), PeerId(9)],
        60 * SECOND,
    );
    finalize_blocks(&mut simulation, 10)?;
    let blocks = finalize_blocks(&mut simulation, 20)?;
    assert_eq!((count_chunks(blocks), compute_same_block_share(blocks)), (80, 1.0));
    let chunks = blocks.iter().flat_map(|record| &record.finalized.block.body.chunks);
    assert!(chunks.map(|chunk| chunk.certified_after_ms).max() < Some(100));
    Ok(())
}

/// Shard 1 is omitted at every third height, so chunks that it pays fall back. Shard 0's replicas
/// get no body from their producers, and must fetch the fallback forms that endorsers derive.
#[test]
fn replicas_catch_up_across_fallbacks_by_replay_and_by_snapshot() -> TestResult {
    // With uniform recipients, about one seed in thirty has no fallback in the replicas' shard.
    check_catch_up(Recipients::Uniform)?;
    assert!(check_catch_up(Recipients::Shard(ShardId(0)))?, "no chunk of shard 0 fell back");
    Ok(())
}

/// Returns whether a chunk of the stopped replicas' shard fell back in the first 15 blocks.
fn check_catch_up(recipients: Recipients) -> Result<bool, Violation> {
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
    let blocks = finalize_blocks(&mut simulation, 15)?;
    assert!(count_fallback_blocks(blocks) > 0, "{recipients:?}");
    let chunks = list_chunks(blocks, ShardId(0));
    let has_fallback = chunks.iter().any(|chunk| chunk.dropped_credits.is_some());
    assert!(chunks.iter().any(|chunk| chunk.header.same_block_credits.is_some()));
    // The first of these chunks leave the retention of 32 blocks.
    finalize_blocks(&mut simulation, 45)?;
    simulation
        .run_until(10 * SECOND, |state| replicas.iter().all(|&node| is_current(state, node)))?;
    simulation.set_interceptor(None);
    simulation.run_until_recovered().map(|()| has_fallback)
}

/// The inbox stays empty, so only the credits that blocks have sent can raise the relay allowance.
#[test]
fn the_credit_window_of_a_shard_grows_with_its_same_block_credits() -> TestResult {
    let mut scenario =
        Scenario { region_count: 1, account_count: 4000, ..Scenario::new(get_seed(), 8, 8) };
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_simulation(scenario)?;
    let get_window = |blocks: &[BlockRecord]| {
        list_chunks(blocks, ShardId(0)).last().unwrap().header.credit_demands[0]
    };
    assert!(get_window(finalize_blocks(&mut simulation, 4)?) <= 4096);
    let replica = list_replicas(&simulation, ShardId(1))[0];
    for nonce in 0..3 {
        for index in 1..500 {
            let accounts = [8 * index + 1, 8 * index].map(AccountId);
            simulation.submit_transaction(replica, build_transfer(&simulation, accounts, nonce, 1));
        }
        finalize_blocks(&mut simulation, 1)?;
    }
    assert!(get_window(finalize_blocks(&mut simulation, 1)?) > 8000);
    Ok(())
}

/// Members would ban a producer whose credit witness took the chunk over the limit.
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
