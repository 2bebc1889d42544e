use std::{cell::RefCell, rc::Rc, time::Duration};

use basalt_protocol::{HistoryKind, HistoryRecords, Message, Request};
use basalt_sim::{FaultKind, Outage, Scenario, Simulation, Violation};
use basalt_types::{Height, PeerId, ShardId};

use crate::support::*;

const SHARD: ShardId = ShardId(0);
const OBSERVER: PeerId = PeerId(12);

/// Returns a network with 30 blocks, whose nodes retain all history of a test.
fn start_network(is_archive: bool) -> Result<Simulation, Violation> {
    let mut scenario =
        Scenario { observers: vec![vec![SHARD]], ..Scenario::new(get_seed(), 12, 3) };
    (scenario.config.retention_blocks, scenario.config.archive) = (None, is_archive);
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 27)?;
    Ok(simulation)
}

/// Asserts that `node` has the genesis state and every record through height 30.
fn assert_early_history(simulation: &Simulation, node: PeerId) {
    let store = simulation.copy_store(node);
    let stored = store.get_shard(SHARD).unwrap();
    for height in (1..=30).map(Height) {
        assert!(store.blocks().get(&height).unwrap().is_some(), "node={node} height={height}");
        assert!(height.0 % 8 > 0 || store.checkpoints().contains(&height), "height={height}");
    }
    for included in list_chunks(&simulation.blocks()[..30], SHARD) {
        let height = included.header.height;
        assert_eq!(stored.chunks().get(&height).unwrap().unwrap().header, included.header);
        assert!(stored.credit_details().get(&height).unwrap().is_some(), "height={height}");
    }
    assert!(stored.load_state(simulation.head().spec(), Height(0)).unwrap().is_some());
}

#[test]
fn replacing_the_disk_of_each_replica_in_turn_loses_no_history() -> TestResult {
    let mut simulation = start_network(false)?;
    let replicas = list_replicas(&simulation, SHARD);
    for &node in &replicas {
        simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), [node], Duration::ZERO);
        simulation.run_for(15 * SECOND)?;
    }
    replicas.into_iter().for_each(|node| assert_early_history(&simulation, node));
    simulation.run_until_recovered()
}

#[test]
fn replica_with_an_empty_disk_reports_missing_history_until_it_has_all() -> TestResult {
    let mut simulation = start_network(false)?;
    for node in list_replicas(&simulation, SHARD).into_iter().take(2) {
        simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), [node], SECOND);
        simulation.run_until(SECOND, |state| state.get_status(node).is_none())?;
        simulation.run_until(60 * SECOND, |state| state.is_history_reported_complete(node))?;
        assert_early_history(&simulation, node);
    }
    Ok(())
}

#[test]
fn archive_backfills_what_it_skipped_while_the_replicas_were_unreachable() -> TestResult {
    let mut simulation = start_network(true)?;
    simulation.inject_fault(FaultKind::Outage(Outage::OldDisk), [OBSERVER], SECOND);
    simulation.set_interceptor(build_filter(|_, to, message| {
        (to != OBSERVER || !matches!(message, Message::Chunks(_))).then_some(Duration::ZERO)
    }));
    simulation
        .run_until(20 * SECOND, |state| state.counters().get("node.snapshot_installed") > 0)?;
    simulation.set_interceptor(None);
    simulation.run_until_recovered()?;
    assert_early_history(&simulation, OBSERVER);
    Ok(())
}

#[test]
fn running_archive_finds_and_repairs_corruption_of_each_kind_of_record() -> TestResult {
    let mut simulation = start_network(true)?;
    let logs = ["blocks", "shards/0/chunks", "shards/0/credits"];
    let paths = logs.map(|log| format!("{log}/0000000001.log"));
    for path in paths.iter().map(String::as_str).chain(["shards/0/snapshots/000000000000.snapshot"])
    {
        let overwrite_end = |bytes: &mut Vec<u8>| *bytes.last_chunk_mut().unwrap() = *b"junk";
        simulation.get_disk(OBSERVER).corrupt_file(path, overwrite_end).unwrap();
    }
    assert!(simulation.check_history().is_err_and(|reason| reason.starts_with("node 12 lacks")));
    simulation.run_until_recovered()?;
    assert_early_history(&simulation, OBSERVER);
    Ok(())
}

/// Changes each record so that it still decodes. `is_header` selects the part of a chunk.
fn falsify_records(records: &mut HistoryRecords, is_header: bool) {
    match records {
        HistoryRecords::Blocks(blocks) => {
            blocks.values_mut().for_each(|block| block.commit.round.0 += 1)
        }
        HistoryRecords::Checkpoints(states) => states.values_mut().for_each(|state| state.push(0)),
        HistoryRecords::Chunks(chunks) if is_header => {
            chunks.values_mut().for_each(|chunk| chunk.header.account_count += 1)
        }
        HistoryRecords::Chunks(chunks) => chunks
            .values_mut()
            .for_each(|chunk| chunk.body.outcomes.push(basalt_types::Outcome::Applied)),
        HistoryRecords::CreditDetails(details) => {
            details.values_mut().for_each(|details| details.batches.push(Vec::new()))
        }
        HistoryRecords::Snapshot(summary) => {
            summary.iter_mut().for_each(|summary| summary.account_count += 1)
        }
    }
}

#[test]
fn backfill_stores_no_falsified_record_and_limits_its_request_rate() -> TestResult {
    let mut simulation = start_network(false)?;
    finalize_blocks(&mut simulation, 30)?;
    let request_count = Rc::new(RefCell::new(0));
    // Every answer is false at first, and then one half of them.
    for false_period in [1, 2] {
        let (shared_count, mut answer_count) = (request_count.clone(), 0);
        simulation.set_interceptor(Some(Box::new(move |from, _, message| {
            let mut message = message.clone();
            if let Message::History { records, .. } = &mut message {
                answer_count += 1;
                if from.0 % false_period == 0 {
                    falsify_records(records, answer_count % 3 == 0);
                }
            }
            let is_request = matches!(message, Message::Request(Request::History(_)));
            *shared_count.borrow_mut() += u32::from(is_request && from == OBSERVER);
            vec![(Duration::ZERO, message)]
        })));
        if false_period == 1 {
            simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), [OBSERVER], SECOND);
            simulation.run_for(20 * SECOND)?;
            let store = simulation.copy_store(OBSERVER);
            assert!(store.blocks().get_first_key() > Some(Height(40)));
            assert!(store.get_shard(SHARD).unwrap().chunks().get_first_key() > Some(Height(40)));
            // Each of the two tasks makes 8 fast attempts, and then one a second.
            assert!((16..=2 * (8 + 20)).contains(&*request_count.borrow()), "{request_count:?}");
        }
    }
    simulation.run_for(20 * SECOND)?;
    simulation.set_interceptor(None);
    simulation.run_until_recovered()?;
    assert_early_history(&simulation, OBSERVER);
    Ok(())
}

#[test]
fn former_archive_prunes_nothing_after_a_start_without_the_setting() -> TestResult {
    let mut simulation = start_network(true)?;
    simulation.set_config(Scenario::new(get_seed(), 12, 3).config);
    simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), [OBSERVER], SECOND);
    finalize_blocks(&mut simulation, 50)?;
    assert_early_history(&simulation, OBSERVER);
    Ok(())
}

/// The requests for chunks alternate with those for the genesis state, and one kind fails forever.
#[test]
fn lost_history_does_not_keep_a_replica_from_what_only_an_observer_has() -> TestResult {
    for kind in [HistoryKind::Chunks, HistoryKind::Snapshots] {
        let mut simulation = start_network(true)?;
        finalize_blocks(&mut simulation, 130)?;
        let node = list_replicas(&simulation, SHARD)[0];
        simulation.set_interceptor(build_filter(move |_, to, message| match message {
            Message::Request(Request::History(request)) if request.shard.is_some() => {
                (to == OBSERVER && request.kind == kind).then_some(Duration::ZERO)
            }
            _ => Some(Duration::ZERO),
        }));
        simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), [node], SECOND);
        simulation.run_for(60 * SECOND)?;
        let store = simulation.copy_store(node);
        let stored = store.get_shard(SHARD).unwrap();
        let has_older_record = match kind {
            HistoryKind::Chunks => stored.chunks().contains(&Height(140)),
            _ => stored.snapshots().list_complete()[0].last_chunk.height == Height(0),
        };
        assert!(has_older_record, "{kind:?}");
    }
    Ok(())
}

#[test]
fn backfill_downloads_the_base_snapshot_before_the_later_ones() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 12, 3);
    (scenario.config.retention_blocks, scenario.config.archive) = (Some(8), true);
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 60)?;
    let node = list_replicas(&simulation, SHARD)[0];
    let requested_heights = Rc::new(RefCell::new(Vec::new()));
    let shared_heights = requested_heights.clone();
    simulation.set_interceptor(build_filter(move |from, _, message| {
        if let Message::Request(Request::SnapshotPart { shard: SHARD, height, .. }) = message
            && from == node
        {
            shared_heights.borrow_mut().push(height.0);
        }
        Some(Duration::ZERO)
    }));
    simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), [node], SECOND);
    simulation.run_until(60 * SECOND, |_| requested_heights.borrow().contains(&8))?;
    // The state is installed from a snapshot above height 48.
    let mut heights = requested_heights.take();
    heights.retain(|&height| height <= 48);
    heights.dedup();
    assert_eq!(heights, [0, 48, 40, 32, 24, 16, 8]);
    Ok(())
}

#[test]
fn replica_reports_chunks_that_no_peer_serves() -> TestResult {
    let mut simulation = start_network(false)?;
    assert_eq!(simulation.counters().get("node.history_unavailable"), 0);
    simulation.inject_fault(FaultKind::Outage(Outage::OldDisk), [OBSERVER], SECOND);
    simulation.set_interceptor(build_filter(|_, to, message| {
        let is_shard_data = matches!(message, Message::Chunks(_) | Message::SnapshotOffer { .. });
        (to != OBSERVER || !is_shard_data).then_some(Duration::ZERO)
    }));
    simulation.run_until(20 * SECOND, |state| state.counters().get("node.history_unavailable") > 0)
}

#[test]
fn backfill_stays_near_the_retention_window_although_peers_have_everything() -> TestResult {
    let mut simulation = start_network(true)?;
    finalize_blocks(&mut simulation, 130)?;
    let lowest_height = Rc::new(RefCell::new(Height(u64::MAX)));
    let shared_height = lowest_height.clone();
    simulation.set_interceptor(build_filter(move |_, _, message| {
        if let Message::History { records: HistoryRecords::Chunks(chunks), .. } = message {
            shared_height.replace_with(|lowest| chunks.keys().copied().fold(*lowest, Height::min));
        }
        Some(Duration::ZERO)
    }));
    let config = Scenario::new(get_seed(), 12, 3).config;
    let retention_blocks = config.retention_blocks.unwrap();
    simulation.set_config(config);
    simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), [OBSERVER], SECOND);
    simulation.run_for(20 * SECOND)?;
    let (store, head) = (simulation.copy_store(OBSERVER), simulation.head());
    let retention_start = head.height().saturating_sub(retention_blocks);
    let state = store.get_shard(SHARD).unwrap().load_state(head.spec(), retention_start);
    assert_eq!(state.unwrap().unwrap().summary().last_chunk.height, retention_start);
    assert!((20..160).contains(&lowest_height.borrow().0), "{lowest_height:?}");
    Ok(())
}

#[test]
fn validator_backfills_the_blocks_and_checkpoints_that_only_an_observer_serves() -> TestResult {
    let mut simulation = start_network(true)?;
    finalize_blocks(&mut simulation, 50)?;
    let node = list_replicas(&simulation, SHARD)[0];
    simulation.set_interceptor(build_filter(move |from, _, message| {
        let is_dropped =
            from != OBSERVER && matches!(message, Message::History { shard: None, .. });
        (!is_dropped).then_some(Duration::ZERO)
    }));
    simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), [node], SECOND);
    simulation.run_for(60 * SECOND)?;
    assert_early_history(&simulation, node);
    Ok(())
}
