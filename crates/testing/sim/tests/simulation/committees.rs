//! The length of committees, and who gets a witness.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use basalt_chain::MAX_SEED_BIAS_LEVEL;
use basalt_protocol::{HeightMessage, Message};
use basalt_sim::{FaultKind, Outage, Scenario, Simulation, Violation};
use basalt_types::{PeerId, ShardId, ValidatorId};

use crate::support::*;

/// Requires every chunk of `block_count` blocks, and returns the recipients of each witness.
/// Meanwhile, it drops the messages that `is_dropped` selects by sender and content.
fn list_recipients(
    simulation: &mut Simulation,
    block_count: u32,
    is_dropped: fn(PeerId, &HeightMessage) -> bool,
) -> Result<Vec<BTreeSet<PeerId>>, Violation> {
    let recipients = Rc::new(RefCell::new(BTreeMap::<_, BTreeSet<_>>::new()));
    let shared_recipients = recipients.clone();
    simulation.set_interceptor(build_filter(move |from, to, message| {
        let Message::AtHeight(height, message) = message else { return Some(Duration::ZERO) };
        if let HeightMessage::WitnessPart { part, .. } = message {
            shared_recipients
                .borrow_mut()
                .entry((*height, part.manifest.shard))
                .or_default()
                .insert(to);
        }
        (!is_dropped(from, message)).then_some(Duration::ZERO)
    }));
    let expected = usize::from(simulation.head().spec().shard_count()) * block_count as usize;
    assert_eq!(count_chunks(finalize_blocks(simulation, block_count)?), expected);
    Ok(recipients.take().into_values().collect())
}

fn drop_messages(simulation: &mut Simulation, is_dropped: fn(PeerId, &HeightMessage) -> bool) {
    simulation.set_interceptor(build_filter(move |from, _, message| {
        (!matches!(message, Message::AtHeight(_, message) if is_dropped(from, message)))
            .then_some(Duration::ZERO)
    }));
}

fn compute_mean_count(recipients: &[BTreeSet<PeerId>]) -> usize {
    recipients.iter().map(BTreeSet::len).sum::<usize>() / recipients.len()
}

#[test]
fn loss_of_a_tenth_of_stake_adds_few_copies_and_sends_it_none() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 330, 4);
    scenario.config.max_direct_bytes = 0;
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 2)?;
    let healthy_count = compute_mean_count(&list_recipients(&mut simulation, 3, |_, _| false)?);

    let stopped = BTreeSet::from_iter((0..33).map(PeerId));
    simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), stopped.clone(), 60 * SECOND);
    finalize_blocks(&mut simulation, 8)?;
    let recipients = list_recipients(&mut simulation, 5, |_, _| false)?;
    let degraded_count = compute_mean_count(&recipients);
    println!("{healthy_count} recipients, then {degraded_count}");
    assert!(healthy_count <= 66 && degraded_count <= 80);
    assert!(recipients.iter().all(|members| members.is_disjoint(&stopped)));
    Ok(())
}

/// Without a quarter of the stake, a prefix of the plain sequence has about 83 reachable members.
#[test]
fn lost_region_is_skipped_with_few_more_copies() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 324, 4);
    (scenario.config.max_direct_bytes, scenario.config.unloaded_spare_seat_percent) = (0, 0);
    let lost = BTreeSet::from_iter(
        scenario.iter_nodes().filter(|&node| scenario.get_region_index(node) == 0),
    );
    let mut simulation = start_simulation(scenario)?;
    let lost_index = simulation.head().topology().get_region_index(ValidatorId(0)) as u8;
    let fault = FaultKind::Partition { blocks_inbound: true, blocks_outbound: true };
    simulation.inject_fault(fault, lost.clone(), 60 * SECOND);
    finalize_blocks(&mut simulation, 4)?;
    let recipients = list_recipients(&mut simulation, 3, |_, _| false)?;
    let member_count = compute_mean_count(&recipients);
    assert!(member_count <= 66, "member_count {member_count}");
    assert!(recipients.iter().all(|members| members.is_disjoint(&lost)));
    let blocks = get_latest_blocks(&simulation, 3).iter();
    let mut chunks = blocks.flat_map(|record| &record.finalized.block.body.chunks);
    assert!(chunks.any(|chunk| chunk.committee.skipped_region() == Some(lost_index)));
    Ok(())
}

#[test]
fn validators_that_blocks_falsely_record_as_missing_get_witnesses_and_lengthen_no_prefix()
-> TestResult {
    let is_dropped: fn(PeerId, &HeightMessage) -> bool = |from, message| {
        if let HeightMessage::WitnessPart { part, .. } = message {
            assert_eq!(part.manifest.skipped_members.iter().count(), 0);
        }
        from.0 < 12 && matches!(message, HeightMessage::Acknowledgement { .. })
    };
    let mut simulation = start_simulation(Scenario::new(get_seed(), 48, 4))?;
    let healthy_count = compute_mean_count(&list_recipients(&mut simulation, 5, |_, _| false)?);
    drop_messages(&mut simulation, is_dropped);
    let records = finalize_blocks(&mut simulation, 5)?.iter();
    let proposers = Vec::from_iter(records.map(|record| record.finalized.block.header.proposer));
    // A proposer includes its own acknowledgement.
    let mut missing = (0..12).map(ValidatorId).filter(|id| !proposers.contains(id));
    assert_eq!(missing.find(|&id| simulation.head().duties().is_present(id)), None);
    let recipients = list_recipients(&mut simulation, 10, is_dropped)?;
    assert_eq!(compute_mean_count(&recipients), healthy_count);
    // They hold a quarter of the stake, so they get about a quarter of the copies.
    let missing_count = recipients.iter().flat_map(|members| members.range(..PeerId(12))).count();
    assert!(5 * missing_count > healthy_count * recipients.len(), "missing_count {missing_count}");
    assert!((0..12).all(|index| recipients.iter().any(|members| members.contains(&PeerId(index)))));
    Ok(())
}

#[test]
fn quarter_of_stake_that_withholds_only_endorsements_stalls_no_shard() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 48, 4))?;
    drop_messages(&mut simulation, |from, message| {
        from.0 < 12 && matches!(message, HeightMessage::Endorsement { .. })
    });
    let blocks = finalize_blocks(&mut simulation, 60)?;
    println!("{} of 240 chunks", count_chunks(blocks));
    assert!(count_chunks(blocks) >= 200);
    assert!(
        blocks
            .iter()
            .all(|record| (0..4).all(|shard| !record.head.ledger().is_stalled(ShardId(shard))))
    );
    Ok(())
}

/// A quorum is 43 of 128 validators, and a healthy first committee has 50. The first members of each
/// draw do not endorse, so no validator counts as silent.
#[test]
fn first_committees_of_a_small_network_follow_recent_certificates() -> TestResult {
    const SHARD_COUNT: u16 = 8;
    const BLOCK_COUNT: u32 = 8;
    let mut simulation = start_simulation(Scenario {
        region_count: 1,
        ..Scenario::new(get_seed(), 128, SHARD_COUNT)
    })?;
    let mut withheld = BTreeSet::new();
    let mut count_growths = || {
        let earlier_count = simulation.counters().get("node.committee_grown");
        for _ in 0..BLOCK_COUNT {
            let duties = simulation.head().following_duties().clone();
            for shard in (0..SHARD_COUNT).map(ShardId) {
                let committee = duties.draw_committee(shard, u16::MAX);
                let members = committee.iter_validators().take(if shard.0 < 2 { 16 } else { 8 });
                withheld.extend(members.map(|id| (duties.height(), shard, PeerId::from(id))));
            }
            let withheld = withheld.clone();
            simulation.set_interceptor(build_filter(move |from, _, message| match message {
                Message::AtHeight(height, HeightMessage::Endorsement { shard, .. })
                    if withheld.contains(&(*height, *shard, from)) =>
                {
                    None
                }
                _ => Some(Duration::ZERO),
            }));
            finalize_blocks(&mut simulation, 1)?;
        }
        Ok::<_, Violation>(simulation.counters().get("node.committee_grown") - earlier_count)
    };
    count_growths()?;
    // The two shards with the longest certificates grow at most twice, and the others need not grow.
    let growth_count = count_growths()?;
    assert!(growth_count <= u64::from(2 * 2 * BLOCK_COUNT), "growth_count {growth_count}");
    Ok(())
}

/// All endorsements are 300 ms late, as under load. Those of one region are later still, or lost.
#[test]
fn loaded_committee_waits_for_a_late_region_and_replaces_a_lost_one_in_time() -> TestResult {
    for (region_delay_ms, expects_growth) in [(Some(700), false), (None, true)] {
        let mut scenario = Scenario::new(get_seed(), 96, 2);
        scenario.config.max_direct_bytes = 0;
        let mut simulation = start_simulation(scenario)?;
        finalize_blocks(&mut simulation, 2)?;
        let earlier_count = simulation.counters().get("node.committee_grown");
        simulation.set_interceptor(build_filter(move |from, _, message| match message {
            Message::AtHeight(_, HeightMessage::Endorsement { .. }) => {
                let delay_ms = if from.0 % 4 == 0 { region_delay_ms } else { Some(300) };
                delay_ms.map(Duration::from_millis)
            }
            _ => Some(Duration::ZERO),
        }));
        let blocks = finalize_blocks(&mut simulation, 4)?;
        assert!(find_longest_gap(blocks) <= 2, "region_delay_ms {region_delay_ms:?}");
        let growth_count = simulation.counters().get("node.committee_grown") - earlier_count;
        assert_eq!(growth_count > 0, expects_growth, "growth_count {growth_count}");
    }
    Ok(())
}

#[test]
fn aggregators_certify_with_a_shorter_prefix_than_was_announced() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 100, 2);
    scenario.config.fixed_seat_count = Some(200);
    let mut simulation = start_simulation(scenario)?;
    let [shortest, announced] = [0, 200]
        .map(|seat_count| simulation.head().duties().draw_committee(ShardId(0), seat_count));
    let endorsed_seats: u16 = shortest.iter_validators().map(|id| announced.count_seats(id)).sum();
    assert!(endorsed_seats < announced.size.quorum);
    let endorsers = BTreeSet::from_iter(shortest.iter_validators().map(PeerId::from));
    simulation.set_interceptor(build_filter(move |from, _, message| {
        let is_endorsement =
            matches!(message, Message::AtHeight(_, HeightMessage::Endorsement { .. }));
        (!is_endorsement || endorsers.contains(&from)).then_some(Duration::ZERO)
    }));
    let chunks = list_chunks(finalize_blocks(&mut simulation, 1)?, ShardId(0));
    assert_eq!(chunks[0].committee.seat_count(), shortest.size.seat_count);
    Ok(())
}

#[test]
fn chain_includes_every_chunk_at_the_highest_bias_level() -> TestResult {
    let has_reveal: fn(PeerId, &HeightMessage) -> bool = |_, message| matches!(message, HeightMessage::Proposal { proposal, .. } if proposal.block.body.seed_reveal.is_some());
    let mut simulation = start_simulation(Scenario::new(get_seed(), 16, 2))?;
    // With a quarter of stake stopped, most producers use independent seats, whose quorums rise.
    simulation.inject_fault(FaultKind::Outage(Outage::Kill), (0..4).map(PeerId), 3600 * SECOND);
    drop_messages(&mut simulation, has_reveal);
    finalize_blocks(&mut simulation, 56)?;
    let manifests = collect_manifests(
        &mut simulation,
        20,
        |message| matches!(message, Message::AtHeight(_, HeightMessage::Proposal { proposal, .. }) if proposal.block.body.seed_reveal.is_some()),
    )?;
    assert!(manifests.iter().all(|manifest| manifest.committee.seat_count() >= 88));
    let independent_count =
        manifests.iter().filter(|manifest| manifest.committee.seat_count() < 700).count();
    assert!(5 * independent_count > 3 * manifests.len(), "independent_count {independent_count}");
    for record in get_latest_blocks(&simulation, 20) {
        let body = &record.finalized.block.body;
        assert_eq!((body.seed.unwrap().bias_level, body.chunks.len()), (MAX_SEED_BIAS_LEVEL, 2));
        assert!(body.chunks.iter().all(|chunk| chunk.committee.seat_count() >= 88));
    }
    Ok(())
}

#[test]
fn shard_keeps_its_chunks_while_a_third_of_stake_outside_it_is_stopped() -> TestResult {
    // In the first network the replicas have an eighth of the stake, so they have no drawn seats. The
    // second has only independent seats, of which each draw can lack a quorum by chance.
    for (validator_count, shard_count, block_count) in [(32, 8, 40), (330, 4, 10)] {
        let scenario = Scenario::new(get_seed(), validator_count, shard_count);
        let mut simulation = start_simulation(scenario)?;
        let replicas = list_replicas(&simulation, ShardId(0));
        let others = simulation.scenario().iter_nodes().filter(|node| !replicas.contains(node));
        let stopped = Vec::from_iter(others.take((validator_count - 1) / 3));
        simulation.inject_fault(FaultKind::Pause, stopped, 3600 * SECOND);
        finalize_blocks(&mut simulation, 10)?;
        let chunks = list_chunks(finalize_blocks(&mut simulation, block_count)?, ShardId(0));
        assert_eq!(chunks.len(), block_count as usize, "validator_count {validator_count}");
    }
    Ok(())
}

/// Returns how many of 60 blocks have a chunk of shard 0, while validators with 31.25% of stake are stopped.
/// Every quorum of all validators then needs one whose endorsements take `delay_ms`.
fn count_chunks_with_slow_endorser(delay_ms: u32) -> Result<usize, basalt_sim::Violation> {
    use basalt_protocol::{HeightMessage::Endorsement, Message::AtHeight};

    let delay_endorsements = |delay_ms: u32| {
        build_filter(move |from, _, message| match message {
            AtHeight(_, Endorsement { shard, .. }) if from.0 == 31 => {
                (shard.0 == 0).then_some(delay_ms * SECOND / 1000)
            }
            _ => Some(std::time::Duration::ZERO),
        })
    };
    let mut scenario = Scenario::new(get_seed(), 32, 8);
    // The replicas have at most an eighth of stake, and so no drawn seats.
    (scenario.stakes[30], scenario.stakes[31]) = (1200, 800);
    let mut simulation = start_simulation(scenario)?;
    let replicas = list_replicas(&simulation, ShardId(0));
    let others = simulation.scenario().iter_nodes().filter(|node| !replicas.contains(node));
    let stopped = Vec::from_iter(others.take(10));
    // It misses every certificate that does not need it, and so counts as silent.
    simulation.set_interceptor(delay_endorsements(900));
    finalize_blocks(&mut simulation, 40)?;
    simulation.set_interceptor(delay_endorsements(delay_ms));
    simulation.inject_fault(FaultKind::Pause, stopped, 3600 * SECOND);
    finalize_blocks(&mut simulation, 10)?;
    Ok(list_chunks(finalize_blocks(&mut simulation, 60)?, ShardId(0)).len())
}

#[test]
fn shard_keeps_its_chunks_without_a_third_of_stake_and_with_a_slow_endorser() -> TestResult {
    let chunk_count = count_chunks_with_slow_endorser(200)?;
    assert!(chunk_count >= 54, "chunk_count {chunk_count}");
    Ok(())
}

/// Each certificate that needs the slow validator is a block late, which costs the shard that block.
#[test]
#[should_panic(expected = "known issue")]
fn shard_keeps_its_chunks_without_a_third_of_stake_and_with_a_late_endorser() {
    let chunk_count = count_chunks_with_slow_endorser(700).unwrap();
    assert!(chunk_count >= 54, "known issue: chunk_count {chunk_count}");
}
