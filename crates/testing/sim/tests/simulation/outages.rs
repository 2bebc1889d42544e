//! Faults in a network whose endorsements already take most of the timeout.

use std::time::Duration;

use basalt_chain::Duties;
use basalt_protocol::{HeightMessage, Message};
use basalt_sim::{FaultKind, Interceptor, Scenario, Simulation, Violation};
use basalt_types::{PeerId, ShardId, VoteKind};

use crate::support::*;

/// Drops the endorsements of the first `silent_count` validators, and delays the others.
fn delay_endorsements(silent_count: u16, delay_ms: u64) -> Option<Interceptor> {
    build_filter(move |from, _, message| match message {
        Message::AtHeight(_, HeightMessage::Endorsement { .. }) => {
            (from.0 >= silent_count).then_some(Duration::from_millis(delay_ms))
        }
        _ => Some(Duration::ZERO),
    })
}

/// Returns whether the next 8 blocks advance the chain time by exactly 8 s.
fn is_schedule_kept(simulation: &mut Simulation) -> Result<bool, Violation> {
    let start_ms = simulation.head().get_next_timestamp_ms();
    finalize_blocks(simulation, 8)?;
    Ok(simulation.head().get_next_timestamp_ms() - start_ms == 8000)
}

#[test]
fn silent_members_are_recognized_while_the_others_are_slow() -> TestResult {
    let mut scenario = Scenario { region_count: 1, ..Scenario::new(get_seed(), 48, 4) };
    // A chain behind its schedule has no lead either.
    scenario.config.max_lead_ms = 0;
    let mut simulation = start_simulation(scenario)?;
    simulation.set_interceptor(delay_endorsements(12, 350));
    let blocks = finalize_blocks(&mut simulation, 20)?;
    assert!(count_chunks(blocks) >= 72, "{} of 80 chunks", count_chunks(blocks));
    assert!(find_longest_gap(blocks) <= 1);
    assert_eq!(count_chunks(finalize_blocks(&mut simulation, 20)?), 4 * 20);
    Ok(())
}

/// A quarter of the validators miss one chunk of the last shard, which grows and is late.
#[test]
fn members_that_sign_other_chunks_of_a_block_are_not_replaced_after_one_miss() -> TestResult {
    let mut scenario = Scenario { region_count: 1, ..Scenario::new(get_seed(), 48, 12) };
    scenario.config.max_lead_ms = 0;
    let mut simulation = start_simulation(scenario)?;
    simulation.set_interceptor(delay_endorsements(0, 100));
    finalize_blocks(&mut simulation, 4)?;
    // A proposer's own certificate would not be dropped.
    let is_own =
        |duties: &Duties| duties.get_aggregators(ShardId(11)).contains(&duties.get_base_proposer());
    while is_own(simulation.head().following_duties()) {
        finalize_blocks(&mut simulation, 1)?;
    }
    let missed = (simulation.head().height().saturating_add(2), ShardId(11));
    simulation.set_interceptor(build_filter(move |from, _, message| match message {
        Message::AtHeight(height, HeightMessage::Endorsement { shard, .. }) => {
            (from.0 >= 12 || (*height, *shard) != missed).then_some(Duration::from_millis(100))
        }
        Message::AtHeight(height, HeightMessage::CertifiedChunk(chunk)) => {
            ((*height, chunk.header.shard) != missed).then_some(Duration::ZERO)
        }
        _ => Some(Duration::ZERO),
    }));
    let blocks = finalize_blocks(&mut simulation, 5)?;
    let late_index = blocks.iter().position(|record| record.finalized.block.body.has_late_chunk());
    let [earlier_count, later_count] = [0, late_index.unwrap() + 1].map(|index| {
        let chunks = blocks[index].finalized.block.body.chunks.iter();
        chunks.map(|chunk| usize::from(chunk.committee.seat_count())).sum::<usize>()
    });
    println!("{earlier_count} seats, then {later_count}");
    assert!(20 * later_count <= 21 * earlier_count, "{earlier_count} seats, then {later_count}");
    Ok(())
}

#[test]
fn network_with_early_certificates_makes_up_for_a_pause() -> TestResult {
    let mut simulation =
        start_simulation(Scenario { region_count: 1, ..Scenario::new(get_seed(), 7, 2) })?;
    simulation.inject_fault(FaultKind::Pause, (0..7).map(PeerId), 2 * SECOND);
    assert!(is_schedule_kept(&mut simulation)?);
    Ok(())
}

#[test]
fn only_a_network_with_early_certificates_makes_up_for_a_slow_commit() -> TestResult {
    for (delay_ms, expected) in [(0, true), (450, false)] {
        let mut simulation =
            start_simulation(Scenario { region_count: 1, ..Scenario::new(get_seed(), 7, 2) })?;
        let height = simulation.head().height().next();
        simulation.set_interceptor(build_filter(move |_, _, message| {
            Some(Duration::from_millis(match message {
                Message::AtHeight(_, HeightMessage::Endorsement { .. }) => delay_ms,
                Message::AtHeight(at, HeightMessage::Vote(signed))
                    if *at == height && matches!(signed.vote.kind, VoteKind::Precommit(_)) =>
                {
                    2500
                }
                _ => 0,
            }))
        }));
        assert_eq!(is_schedule_kept(&mut simulation)?, expected, "delay_ms={delay_ms}");
    }
    Ok(())
}

/// A recovery replaces the blocks that are on no disk, and a chunk of such a block would outlast it.
#[test]
fn replica_stores_no_chunk_before_its_block() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 7, 2))?;
    let (shard, latency) = (ShardId(0), SECOND / 2);
    let replica = list_replicas(&simulation, shard)[0];
    simulation.inject_fault(FaultKind::SlowDisk { latency }, [replica], 60 * SECOND);
    let mut chunk_heights = std::collections::BTreeSet::new();
    for _ in 0..200 {
        simulation.run_for(SECOND / 10)?;
        let store = simulation.copy_store(replica);
        let chunk_height = store.open_shard(shard).unwrap().chunks().get_last_key();
        assert!(chunk_height <= store.blocks().get_last_key(), "chunk_height {chunk_height:?}");
        chunk_heights.insert(chunk_height);
    }
    assert!(chunk_heights.len() >= 5, "{chunk_heights:?}");
    Ok(())
}

#[test]
fn replica_stores_no_record_or_snapshot_while_its_block_writes_lag() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 7, 2);
    scenario.config.snapshot_interval_blocks = std::num::NonZeroU64::new(2).unwrap();
    scenario.workload.requests_per_second = 10;
    let mut simulation = start_simulation(scenario)?;
    let (shard, latency) = (ShardId(0), 3 * SECOND);
    let replica = list_replicas(&simulation, shard)[0];
    simulation.inject_fault(FaultKind::SlowConsensusDisk { latency }, [replica], 30 * SECOND);
    let (mut snapshot_heights, mut max_lead_blocks) = (std::collections::BTreeSet::new(), 0);
    for _ in 0..300 {
        simulation.run_for(SECOND / 10)?;
        let store = simulation.copy_store(replica);
        let (stored, block_height) =
            (store.open_shard(shard).unwrap(), store.blocks().get_last_key());
        let chunk_height = stored.chunks().get_last_key();
        assert!(chunk_height <= block_height, "chunk_height {chunk_height:?}");
        let details_height = stored.credit_details().get_last_key();
        assert!(details_height <= block_height, "details_height {details_height:?}");
        // A restart from the snapshot would leave a gap at the height of an unwritten chunk.
        let snapshot_height = stored.snapshots().list_heights().pop();
        assert!(snapshot_height <= chunk_height, "snapshot_height {snapshot_height:?}");
        snapshot_heights.insert(snapshot_height);
        let view_height = simulation.get_status(replica).unwrap().shards[0].height.unwrap();
        max_lead_blocks =
            max_lead_blocks.max(view_height.count_blocks_since(block_height.unwrap()));
    }
    assert!(snapshot_heights.len() >= 3, "{snapshot_heights:?}");
    assert!(max_lead_blocks >= 3, "max_lead_blocks {max_lead_blocks}");
    simulation.run_until_recovered()
}

#[test]
fn holder_stores_no_slice_part_while_its_block_writes_lag() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 7, 2))?;
    let (holder, kind) = (PeerId(0), FaultKind::SlowConsensusDisk { latency: 30 * SECOND });
    simulation.inject_fault(kind, [holder], 120 * SECOND);
    let mut part_heights = std::collections::BTreeSet::new();
    // Holders are drawn, and the others certify some slices before this one has a part.
    while simulation.now() < 180 * SECOND || part_heights.len() < 3 {
        assert!(simulation.now() < 900 * SECOND, "{part_heights:?}");
        simulation.run_for(SECOND)?;
        let store = simulation.copy_store(holder);
        let block_height = store.blocks().get_last_key().unwrap();
        for (_, height, _) in store.slice_parts().list_keys(..) {
            assert!(height <= block_height, "part_height {height}, block_height {block_height}");
            part_heights.insert(height);
        }
    }
    simulation.run_until_recovered()
}

#[test]
fn replica_recovers_from_a_block_write_that_outlasts_its_limit_of_staged_chunks() -> TestResult {
    for outage in [None, Some(basalt_sim::Outage::PowerLoss)] {
        let mut simulation = start_simulation(Scenario::new(get_seed(), 7, 2))?;
        let replica = list_replicas(&simulation, ShardId(0))[0];
        let first_height = simulation.head().height();
        // The write that starts during the fault takes 50 to 150 s.
        let kind = FaultKind::SlowConsensusDisk { latency: 100 * SECOND };
        simulation.inject_fault(kind, [replica], 2 * SECOND);
        simulation.run_for(45 * SECOND)?;
        let view_height = simulation.get_status(replica).unwrap().shards[0].height.unwrap();
        let block_count = view_height.count_blocks_since(first_height);
        assert!((30..=36).contains(&block_count), "block_count {block_count}");
        match outage {
            Some(outage) => simulation.inject_fault(FaultKind::Outage(outage), [replica], SECOND),
            None => simulation.run_for(110 * SECOND)?,
        }
        simulation.run_until_recovered()?;
    }
    Ok(())
}

#[test]
fn shard_keeps_its_chunks_while_each_sync_of_its_replicas_is_slow() {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 16, 4)).unwrap();
    let (shard, latency) = (ShardId(0), Duration::from_millis(300));
    let replicas = list_replicas(&simulation, shard);
    simulation.inject_fault(FaultKind::SlowDisk { latency }, replicas, 3600 * SECOND);
    finalize_blocks(&mut simulation, 10).unwrap();
    let chunk_count = list_chunks(finalize_blocks(&mut simulation, 20).unwrap(), shard).len();
    assert!(chunk_count >= 18, "{chunk_count} of 20 blocks have the chunk");
}
