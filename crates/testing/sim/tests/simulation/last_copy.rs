//! No honest node deletes or strands the last copy of some history.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use basalt_chain::Access;
use basalt_protocol::{HistoryKind, HistoryRecords, Message, Request};
use basalt_sim::{FaultKind, Outage, Scenario, Simulation, Violation};
use basalt_types::{AccountId, Edit, Height, PeerId, ShardId, ValidatorId};

use crate::support::*;

const SHARD: ShardId = ShardId(0);
const POWER_LOSS: FaultKind = FaultKind::Outage(Outage::PowerLoss);

fn build_scenario(validator_count: usize, shard_count: u16) -> Scenario {
    let mut scenario = Scenario::new(get_seed(), validator_count, shard_count);
    (scenario.config.retention_blocks, scenario.parameters.repair_after_blocks) = (None, Some(10));
    scenario
}

fn has_chunk(simulation: &Simulation, node: PeerId, height: u64) -> bool {
    let store = simulation.copy_store(node);
    store.open_shard(SHARD).unwrap().chunks().contains(&Height(height))
}

fn has_state(simulation: &Simulation, node: PeerId, height: Height) -> bool {
    let (store, spec) = (simulation.copy_store(node), simulation.head().spec());
    let state = store.open_shard(SHARD).unwrap().load_state(spec, height).unwrap();
    let head = &simulation.blocks()[height.0 as usize - 1].head;
    state.is_some_and(|state| state.summary() == head.ledger().shards()[SHARD.as_index()])
}

/// Stops the replica `node` until it has departed from [`SHARD`].
fn replace_replica(simulation: &mut Simulation, node: PeerId) -> TestResult {
    simulation.inject_fault(POWER_LOSS, [node], 30 * SECOND);
    simulation.run_for(31 * SECOND)?;
    assert!(!list_replicas(simulation, SHARD).contains(&node));
    Ok(())
}

#[test]
fn validator_that_gets_a_deleted_shard_back_backfills_all_of_it() -> TestResult {
    let mut scenario = build_scenario(8, 2);
    // The joiner gets stake, and no validator is removed.
    scenario.plan_replacement(ValidatorId(0));
    scenario.changes[1].edits.remove(0);
    let mut simulation = start_simulation(scenario)?;
    simulation.finish_changes()?;
    let genesis_replicas = list_replicas(&simulation, SHARD);
    // The only validator with room is the one that has departed last.
    for &node in &genesis_replicas[..3] {
        replace_replica(&mut simulation, node)?;
        finalize_blocks(&mut simulation, 80)?;
        assert!(!has_chunk(&simulation, node, 2), "node {node} keeps its files");
        let replicas = list_replicas(&simulation, SHARD);
        assert!(replicas.iter().all(|&node| has_chunk(&simulation, node, 2)), "{replicas:?}");
    }
    assert!(list_replicas(&simulation, SHARD).contains(&genesis_replicas[1]));
    Ok(())
}

#[test]
fn former_replica_keeps_its_files_if_every_replica_confirms_without_serving_them() -> TestResult {
    let mut simulation = start_simulation(build_scenario(16, 4))?;
    let former = list_replicas(&simulation, SHARD)[0];
    simulation.set_interceptor(Some(Box::new(move |_, to, message| {
        let is_dropped = to == former && matches!(message, Message::History { .. });
        Vec::from_iter((!is_dropped).then(|| (Duration::ZERO, message.clone())))
    })));
    replace_replica(&mut simulation, former)?;
    finalize_blocks(&mut simulation, 80)?;
    assert!(has_chunk(&simulation, former, 2));
    simulation.set_interceptor(None);
    finalize_blocks(&mut simulation, 34)?;
    assert!(!has_chunk(&simulation, former, 2));
    Ok(())
}

#[test]
fn older_snapshot_does_not_displace_the_one_from_which_a_shard_recovered() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 32, 8);
    scenario.config.retention_blocks = None;
    let mut simulation = start_simulation(scenario)?;
    let replicas = list_replicas(&simulation, SHARD);
    simulation.inject_fault(FaultKind::Backup, [replicas[0]], Duration::ZERO);
    let find_height = |state: &Simulation| {
        let cycle = state.head().state().snapshot_cycles().find_certified(SHARD);
        cycle.map(|cycle| cycle.snapshot_height()).filter(|&height| height > Height(8))
    };
    simulation.run_until(200 * SECOND, |state| find_height(state).is_some())?;
    let height = find_height(&simulation).unwrap().next();
    simulation.inject_fault(POWER_LOSS, replicas.clone(), SECOND);
    simulation.run_for(SECOND / 2)?;
    replicas.iter().for_each(|&node| simulation.erase_disk(node));
    // The endorsers must not supply the earlier chunks, or the replicas fill the gap.
    let holders = replicas.clone();
    simulation.set_interceptor(build_filter(move |from, _, message| {
        let is_earlier_chunk = match message {
            Message::History { shard, .. } => *shard == Some(SHARD),
            Message::Chunks(chunks) => chunks.iter().any(|chunk| chunk.header.height < height),
            _ => false,
        };
        (holders.contains(&from) || !is_earlier_chunk).then_some(Duration::ZERO)
    }));
    finalize_blocks(&mut simulation, 64)?;

    simulation.inject_fault(POWER_LOSS, [replicas[0]], SECOND);
    simulation.run_for(SECOND / 2)?;
    simulation.restore_backup(replicas[0]);
    finalize_blocks(&mut simulation, 50)?;
    for node in replicas {
        assert!(has_state(&simulation, node, Height(2)), "node {node}");
        assert!(has_state(&simulation, node, height), "node {node}");
        let status = simulation.get_history_status(node, HistoryKind::Snapshots, Some(SHARD));
        let last_heights = status.unwrap().gaps.iter().map(|gap| *gap.end());
        assert!(last_heights.eq([height.saturating_sub(2)]), "node {node}: {status:?}");
    }
    Ok(())
}

#[test]
fn new_archive_fetches_the_states_that_validators_retain() -> TestResult {
    let observer = PeerId(12);
    let scenario = Scenario { observers: vec![vec![SHARD]], ..Scenario::new(get_seed(), 12, 3) };
    let mut config = scenario.config.clone();
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 100)?;
    (config.archive, config.retention_blocks) = (true, None);
    simulation.set_config(config);
    simulation.inject_fault(FaultKind::Outage(Outage::OldDisk), [observer], SECOND);
    let height = simulation.head().height().saturating_sub(20);
    finalize_blocks(&mut simulation, 60)?;
    assert!(has_state(&simulation, observer, height));
    let status = simulation.get_history_status(observer, HistoryKind::Snapshots, Some(SHARD));
    assert!(matches!(&status.unwrap().gaps[..], [gap] if *gap.end() < height), "{status:?}");
    Ok(())
}

#[test]
fn archive_keeps_its_only_copy_through_read_errors() -> TestResult {
    let observer = PeerId(12);
    let scenario = Scenario { observers: vec![vec![SHARD]], ..Scenario::new(get_seed(), 12, 3) };
    let mut config = scenario.config.clone();
    let mut simulation = start_simulation(scenario)?;
    config.archive = true;
    simulation.set_config(config);
    simulation.inject_fault(POWER_LOSS, [observer], SECOND);
    finalize_blocks(&mut simulation, 100)?;
    assert!(!has_chunk(&simulation, list_replicas(&simulation, SHARD)[0], 2));
    let paths = ["blocks/0000000000.log", "shards/0/chunks/0000000000.log"];
    for (range, is_complete) in [(0..usize::MAX, false), (0..0, true)] {
        for path in paths.into_iter().chain(["shards/0/snapshots/000000000000.snapshot"]) {
            simulation.get_disk(observer).fail_reads(path, range.clone()).unwrap();
        }
        finalize_blocks(&mut simulation, 40)?;
        assert_eq!(simulation.is_history_reported_complete(observer), is_complete);
    }
    assert!(has_state(&simulation, observer, Height(2)));
    assert!(simulation.copy_store(observer).blocks().contains(&Height(1)));
    Ok(())
}

#[test]
fn credit_details_are_durable_before_their_segment_is_full() -> TestResult {
    let mut simulation = start_simulation(build_scenario(12, 3))?;
    // A segment has four records.
    finalize_blocks(&mut simulation, 4)?;
    for node in list_replicas(&simulation, SHARD) {
        simulation.get_disk(node).lose_power(node.0.into());
        let store = simulation.copy_store(node);
        assert!(store.get_shard(SHARD).unwrap().credit_details().contains(&Height(5)), "{node}");
    }
    Ok(())
}

#[test]
fn block_of_a_chunk_with_pending_credits_outlasts_the_retention() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 16, 4);
    scenario.workload.requests_per_second = 10;
    let mut simulation = start_simulation(scenario)?;
    // The shard is suspended, and its last replica keeps renewing the certified snapshot.
    let stopped = list_replicas(&simulation, SHARD)[..3].to_vec();
    simulation.inject_lasting_fault(POWER_LOSS, stopped.clone());
    let node = simulation.scenario().iter_nodes().find(|node| !stopped.contains(node)).unwrap();
    // The workload alone may have no credit in flight when the shard stops.
    let sources = list_replicas(&simulation, ShardId(1));
    let source = sources.into_iter().find(|node| !stopped.contains(node)).unwrap();
    for nonce in 0..170 {
        let transfer = build_transfer(&simulation, [AccountId(1), AccountId(0)], nonce, 1);
        simulation.submit_transaction(source, transfer);
        finalize_blocks(&mut simulation, 1)?;
    }
    let store = simulation.copy_store(node);
    let mut pending_chunks = Vec::from_iter(simulation.head().ledger().iter_pending_chunks());
    // The head's own batches are always pending, and its block is not on any disk yet.
    pending_chunks.retain(|&(height, _)| height < simulation.head().height());
    assert!(pending_chunks.iter().any(|&(height, _)| height < Height(80)));
    assert!(pending_chunks.iter().all(|(height, _)| store.blocks().contains(height)));
    Ok(())
}

#[test]
fn validator_starts_with_unreadable_files_and_fetches_their_records() -> TestResult {
    let mut simulation = start_simulation(build_scenario(12, 3))?;
    finalize_blocks(&mut simulation, 15)?;
    let node = list_replicas(&simulation, SHARD)[0];
    simulation.inject_fault(FaultKind::Outage(Outage::Kill), [node], SECOND);
    simulation.run_for(SECOND / 2)?;
    let disk = simulation.get_disk(node).clone();
    let patterns = [("shards/0/chunks", ".log"), ("blocks", ".log"), ("shards/0", ".snapshot")];
    for (prefix, suffix) in patterns.into_iter().chain([("votes", "")]) {
        let mut paths = disk.list_files().into_iter().map(|(path, _)| path);
        let path = paths.rfind(|path| path.starts_with(prefix) && path.ends_with(suffix));
        disk.fail_reads(&path.unwrap(), 100..usize::MAX).unwrap();
    }
    simulation.run_for(SECOND)?;
    simulation.run_until(30 * SECOND, |state| {
        is_current(state, node) && state.is_history_reported_complete(node)
    })
}

#[test]
fn unreadable_open_segment_hides_nothing_once_the_window_is_complete() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 12, 3))?;
    finalize_blocks(&mut simulation, 15)?;
    let node = list_replicas(&simulation, SHARD)[0];
    simulation.inject_fault(FaultKind::Outage(Outage::Kill), [node], SECOND);
    simulation.run_for(SECOND / 2)?;
    let disk = simulation.get_disk(node).clone();
    let mut paths = Vec::from_iter(disk.list_files().into_iter().map(|(path, _)| path));
    paths.retain(|path| path.starts_with("shards/0/chunks"));
    paths.iter().for_each(|path| disk.fail_reads(path, 0..usize::MAX).unwrap());
    let has_unreadable_records = |state: &Simulation| {
        let stored = state.get_store(node).unwrap().get_shard(SHARD).unwrap();
        stored.has_unreadable_records(Height(0)..=Height(u64::MAX))
    };
    simulation.set_interceptor(build_filter(move |_, to, message| {
        let is_history = matches!(message, Message::History { .. } | Message::Chunks(_));
        (to != node || !is_history).then_some(Duration::ZERO)
    }));
    simulation.run_for(10 * SECOND)?;
    assert!(has_unreadable_records(&simulation));
    simulation.set_interceptor(None);
    simulation.run_until(40 * SECOND, |state| !has_unreadable_records(state))
}

/// The transport drops an answer with details of over 10 MiB, which no rule bounds.
#[test]
fn credit_details_that_exceed_a_message_are_backfilled_by_batch() -> TestResult {
    let mut simulation = start_simulation(build_scenario(12, 3))?;
    finalize_blocks(&mut simulation, 70)?;
    let node = list_replicas(&simulation, SHARD)[0];
    simulation.set_interceptor(build_filter(move |from, _, message| {
        let is_dropped = match message {
            Message::History { records, .. } => matches!(records, HistoryRecords::CreditDetails(_)),
            // The source shards may have pruned their chunks.
            Message::Request(Request::Receipts(_)) => from == node,
            _ => false,
        };
        (!is_dropped).then_some(Duration::ZERO)
    }));
    simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), [node], Duration::ZERO);
    simulation.run_for(10 * SECOND)?;
    simulation.run_until(120 * SECOND, |state| state.is_history_reported_complete(node))?;
    assert_eq!(simulation.check_history(), Ok(()));
    Ok(())
}

#[test]
fn nodes_keep_the_checkpoint_that_leads_to_their_retention_window() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 4, 2);
    // The window starts before the certified snapshots, and at each pruning 5 heights above a checkpoint.
    scenario.config.retention_blocks = Some(163);
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 190)?;
    for _ in 0..20 {
        finalize_blocks(&mut simulation, 1)?;
        let (store, start) = (simulation.copy_store(PeerId(0)), simulation.head().height().0 - 163);
        let heights = Height(start - start % 8)..=Height(start);
        assert!(store.checkpoints().contains(heights.start()), "{heights:?}");
        assert_eq!(store.blocks().list_gaps(heights), []);
    }
    Ok(())
}

/// Returns the number of running nodes that have released `validator`.
fn count_releases(simulation: &Simulation, validator: ValidatorId) -> usize {
    let nodes = simulation.scenario().iter_nodes();
    let retirements = nodes.filter_map(|node| simulation.get_retirements(node));
    retirements.filter(|retirements| retirements.is_released(validator)).count()
}

/// Stops all backfills, wipes the nodes that `select_wiped` chooses given the replicas of [`SHARD`],
/// and removes the first replica. Returns it once the chain's own condition for its release holds.
fn remove_replica(
    select_wiped: impl Fn(&[PeerId]) -> Vec<PeerId>,
) -> Result<(Simulation, ValidatorId), Violation> {
    let mut simulation = start_simulation(build_scenario(8, 2))?;
    finalize_blocks(&mut simulation, 50)?;
    let replicas = list_replicas(&simulation, SHARD);
    simulation.set_interceptor(build_filter(|_, _, message| {
        (!matches!(message, Message::History { .. })).then_some(Duration::ZERO)
    }));
    for node in select_wiped(&replicas) {
        simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), [node], Duration::ZERO);
        simulation.run_for(12 * SECOND)?;
    }
    assert_eq!(list_replicas(&simulation, SHARD), replicas);
    let validator = ValidatorId(replicas[0].0);
    simulation.apply_change(vec![Edit::RemoveValidator { validator }])?;
    simulation.run_until(200 * SECOND, |state| {
        state.head().list_dependent_shards()[&validator].is_empty()
    })?;
    Ok((simulation, validator))
}

#[test]
fn removed_validator_is_released_only_once_the_others_have_its_history() -> TestResult {
    let (mut simulation, validator) = remove_replica(|replicas| {
        let others = (0..8).map(PeerId).filter(|&node| node != replicas[0]);
        others.collect()
    })?;
    finalize_blocks(&mut simulation, 30)?;
    assert_eq!(count_releases(&simulation, validator), 0);
    let mut replicas = simulation.head().placement().get_replicas(SHARD).to_vec();
    replicas.retain(|&id| id != validator);
    let dependencies = &simulation.get_retirements(replicas[0].into()).unwrap().0[&validator];
    assert_eq!(dependencies.unconfirmed_history[&Some(SHARD)], replicas);
    assert_eq!(dependencies.unconfirmed_history[&None].len(), 7);

    simulation.set_interceptor(None);
    simulation.run_until(60 * SECOND, |state| count_releases(state, validator) > 0)?;
    for &id in &replicas {
        assert!(has_state(&simulation, id.into(), Height(2)), "validator {id}");
    }
    let has_block = |&node: &PeerId| simulation.copy_store(node).blocks().contains(&Height(1));
    assert!(simulation.scenario().iter_nodes().filter(has_block).count() > 5);
    simulation.run_until(10 * SECOND, |state| count_releases(state, validator) == 8)?;

    // No report is needed after a restart.
    simulation.run_for(SECOND)?;
    simulation.inject_fault(POWER_LOSS, simulation.scenario().iter_nodes(), SECOND);
    simulation.run_for(SECOND * 11 / 10)?;
    assert_eq!(count_releases(&simulation, validator), 8);
    Ok(())
}

#[test]
fn history_that_no_node_has_does_not_prevent_a_release() -> TestResult {
    let (mut simulation, validator) = remove_replica(<[_]>::to_vec)?;
    // One node gets no report from a replica, and follows the releases of the others.
    let replica = list_replicas(&simulation, SHARD).into_iter().find(|node| node.0 != validator.0);
    let node = (0..8).map(PeerId).find(|&node| Some(node) != replica);
    simulation.set_interceptor(build_filter(move |from, to, message| {
        let is_report = matches!(message, Message::HistoryReports(_));
        (!is_report || (Some(from), Some(to)) != (replica, node)).then_some(Duration::ZERO)
    }));
    simulation.run_until(160 * SECOND, |state| count_releases(state, validator) == 8)?;
    let replicas = list_replicas(&simulation, SHARD);
    assert!(!replicas.into_iter().any(|node| has_chunk(&simulation, node, 2)));
    Ok(())
}

#[test]
fn retired_validator_is_asked_again_for_a_new_gap() -> TestResult {
    let (mut simulation, validator) = remove_replica(<[_]>::to_vec)?;
    // The replicas whose latest report says that the retired validator has nothing that they lack.
    let confirming = Arc::new(Mutex::new(BTreeSet::new()));
    let build_recorder = |drops_history: bool| {
        let confirming = confirming.clone();
        build_filter(move |from, _, message| match message {
            Message::HistoryReports(answer) => {
                let mut confirming = confirming.lock().unwrap();
                let report = answer.reports.get(&Some(SHARD));
                confirming.remove(&from);
                if report.is_some_and(|report| report.exhausted_sources.contains(&validator)) {
                    confirming.insert(from);
                }
                None
            }
            Message::History { .. } if drops_history => None,
            _ => Some(Duration::ZERO),
        })
    };
    let node = list_replicas(&simulation, SHARD).into_iter().find(|node| node.0 != validator.0);
    let (node, has_confirmed) = (node.unwrap(), |node| confirming.lock().unwrap().contains(&node));
    simulation.set_interceptor(build_recorder(false));
    simulation.run_until(160 * SECOND, |_| has_confirmed(node))?;
    simulation.set_interceptor(build_recorder(true));
    simulation.run_for(20 * SECOND)?;
    assert!(has_confirmed(node));

    let disk = simulation.get_disk(node).clone();
    let mut paths = Vec::from_iter(disk.list_files().into_iter().map(|(path, _)| path));
    paths.retain(|path| path.starts_with("shards/0/chunks/"));
    paths.iter().for_each(|path| disk.fail_reads(path, 0..usize::MAX).unwrap());
    simulation.run_until(120 * SECOND, |_| !has_confirmed(node))
}

fn get_access(simulation: &Simulation, node: PeerId, validator: ValidatorId) -> Access {
    simulation.get_retirements(node).unwrap().get_access(validator)
}

#[test]
fn stopped_validator_with_the_only_copy_loses_its_access_until_it_supplies_that_copy() -> TestResult
{
    let (mut simulation, validator) = remove_replica(|replicas| replicas[1..].to_vec())?;
    let (retired, last_height) = (PeerId::from(validator), simulation.head().height());
    simulation.inject_fault(POWER_LOSS, [retired], 330 * SECOND);
    simulation.run_for(SECOND)?;
    simulation.set_interceptor(None);
    // A running validator is released within 160 s.
    simulation.run_for(320 * SECOND)?;
    let replicas = list_replicas(&simulation, SHARD);
    let others = Vec::from_iter(simulation.scenario().iter_nodes().filter(|&node| node != retired));
    for &node in &others {
        let expected = if replicas.contains(&node) { Access::SupplyOnly } else { Access::Refused };
        assert_eq!(get_access(&simulation, node, validator), expected, "node {node}");
    }
    assert_eq!(count_releases(&simulation, validator), 0);

    // The restriction outlasts a restart, and lasts while the validator supplies nothing.
    simulation.inject_fault(POWER_LOSS, others.clone(), SECOND);
    simulation.set_interceptor(build_filter(|_, _, message| {
        (!matches!(message, Message::History { .. })).then_some(Duration::ZERO)
    }));
    simulation.run_for(30 * SECOND)?;
    assert!(simulation.get_status(retired).unwrap().height <= last_height);

    // The withheld credit details keep the handover open.
    simulation.set_interceptor(build_filter(|_, _, message| {
        let is_dropped = matches!(
            message,
            Message::History { records: HistoryRecords::CreditDetails(_), .. }
                | Message::Request(Request::AppliedReceipts { .. } | Request::Receipts(_))
        );
        (!is_dropped).then_some(Duration::ZERO)
    }));
    simulation.run_until(120 * SECOND, |state| {
        others.iter().all(|&node| get_access(state, node, validator) == Access::Full)
    })?;
    simulation.set_interceptor(None);
    simulation.run_until(200 * SECOND, |state| count_releases(state, validator) >= 7)?;
    for node in replicas.into_iter().filter(|&node| node != retired) {
        assert!(has_state(&simulation, node, Height(2)), "node {node}");
    }
    Ok(())
}

#[test]
fn release_by_an_earlier_version_outlasts_the_upgrade() -> TestResult {
    let (mut simulation, validator) = remove_replica(|_| Vec::new())?;
    simulation.set_interceptor(None);
    simulation.run_until(160 * SECOND, |state| count_releases(state, validator) == 8)?;
    simulation.run_for(SECOND)?;
    // Release 0.3.0 stores no release, and its nodes send no report.
    let node = PeerId((validator.0 + 1) % 8);
    simulation.get_disk(node).corrupt_file("released-validators", Vec::clear).unwrap();
    simulation.set_interceptor(build_filter(|_, _, message| {
        (!matches!(message, Message::HistoryReports(_))).then_some(Duration::ZERO)
    }));
    for _ in 0..2 {
        simulation.inject_fault(POWER_LOSS, [node], SECOND);
        simulation.run_for(20 * SECOND)?;
        assert_eq!(get_access(&simulation, node, validator), Access::Refused);
    }
    Ok(())
}

#[test]
fn restart_during_a_handover_does_not_restrict_the_retired_validator() -> TestResult {
    let (mut simulation, validator) = remove_replica(|replicas| replicas[1..].to_vec())?;
    let node = PeerId((validator.0 + 1) % 8);
    simulation.run_for(2 * SECOND)?;
    simulation.inject_fault(POWER_LOSS, [node], SECOND);
    simulation.run_for(10 * SECOND)?;
    assert_eq!(get_access(&simulation, node, validator), Access::Full);
    Ok(())
}

#[test]
fn only_source_of_history_supplies_it_at_the_full_rate() -> TestResult {
    let mut simulation = start_simulation(build_scenario(8, 2))?;
    finalize_blocks(&mut simulation, 600)?;
    let replicas = list_replicas(&simulation, SHARD);
    let (node, source) = (replicas[0], replicas[1]);
    simulation.set_interceptor(build_filter(move |from, _, message| {
        let is_dropped =
            from != source && matches!(message, Message::History { shard: Some(_), .. });
        (!is_dropped).then_some(Duration::ZERO)
    }));
    simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), [node], Duration::ZERO);
    simulation.run_for(SECOND)?;
    for _ in 0..60 {
        if !has_chunk(&simulation, node, 550) {
            simulation.run_for(SECOND)?;
        }
    }
    // These are 17 answers, and two further requests go to random peers and may time out.
    simulation.run_for(11 * SECOND)?;
    assert!(has_chunk(&simulation, node, 2));
    Ok(())
}

#[test]
fn removed_validator_is_not_released_while_its_only_copy_is_unreadable() -> TestResult {
    let (mut simulation, validator) = remove_replica(|replicas| replicas[1..].to_vec())?;
    let disk = simulation.get_disk(validator.into()).clone();
    let mut paths = Vec::from_iter(disk.list_files().into_iter().map(|(path, _)| path));
    paths.retain(|path| path.starts_with("shards/0/") && !path.ends_with(".pages"));
    paths.iter().for_each(|path| disk.fail_reads(path, 0..usize::MAX).unwrap());
    simulation.set_interceptor(None);
    finalize_blocks(&mut simulation, 120)?;
    assert_eq!(count_releases(&simulation, validator), 0);
    disk.list_files().iter().for_each(|(path, _)| disk.fail_reads(path, 0..0).unwrap());
    simulation.run_until(120 * SECOND, |state| count_releases(state, validator) > 0)?;
    let mut replicas = list_replicas(&simulation, SHARD).into_iter();
    assert!(replicas.all(|node| has_state(&simulation, node, Height(2))));
    Ok(())
}

#[test]
fn removed_validator_with_the_longest_retention_is_released_only_once_another_has_it() -> TestResult
{
    let mut scenario = build_scenario(8, 2);
    let mut config = scenario.config.clone();
    scenario.config.retention_blocks = Some(40);
    let mut simulation = start_simulation(scenario)?;
    let replicas = list_replicas(&simulation, SHARD);
    config.retention_blocks = None;
    simulation.set_config(config);
    simulation.inject_fault(POWER_LOSS, [replicas[0]], SECOND);
    finalize_blocks(&mut simulation, 100)?;
    assert!(!has_chunk(&simulation, replicas[1], 2));
    let validator = ValidatorId(replicas[0].0);
    simulation.apply_change(vec![Edit::RemoveValidator { validator }])?;
    // Its key loses the access to new blocks, and its history stays available.
    simulation.run_until(600 * SECOND, |state| {
        let retirements = state.get_retirements(replicas[1]);
        retirements.is_some_and(|one| one.get_access(validator) != Access::Full)
    })?;
    assert_eq!(get_access(&simulation, replicas[1], validator), Access::SupplyOnly);
    assert_eq!(count_releases(&simulation, validator), 0);

    simulation.inject_fault(POWER_LOSS, [replicas[1]], SECOND);
    simulation.run_until(400 * SECOND, |state| count_releases(state, validator) > 0)?;
    assert!(has_state(&simulation, replicas[1], Height(2)));
    assert!(simulation.copy_store(replicas[1]).blocks().contains(&Height(1)));
    Ok(())
}

#[test]
fn validator_that_is_down_during_its_removal_is_not_released_while_the_others_prune() -> TestResult
{
    let mut scenario = build_scenario(8, 2);
    scenario.config.retention_blocks = Some(40);
    let mut simulation = start_simulation(scenario)?;
    let replicas = list_replicas(&simulation, SHARD);
    finalize_blocks(&mut simulation, 100)?;
    simulation.inject_lasting_fault(POWER_LOSS, vec![replicas[0]]);
    let validator = ValidatorId(replicas[0].0);
    simulation.apply_change(vec![Edit::RemoveValidator { validator }])?;
    simulation.run_until(600 * SECOND, |state| {
        let retirements = state.get_retirements(replicas[1]);
        retirements.is_some_and(|one| one.get_access(validator) != Access::Full)
    })?;
    assert_eq!(count_releases(&simulation, validator), 0);
    Ok(())
}

#[test]
fn restricted_validator_is_gone_only_if_it_has_never_answered() -> TestResult {
    for has_answered in [false, true] {
        let (mut simulation, validator) = remove_replica(|replicas| replicas[1..].to_vec())?;
        let (retired, node) = (PeerId::from(validator), PeerId((validator.0 + 1) % 8));
        simulation.run_for(10 * SECOND)?;
        simulation.inject_lasting_fault(POWER_LOSS, vec![retired]);
        if !has_answered {
            // A node remembers answers only until its restart.
            simulation.inject_fault(POWER_LOSS, [node], SECOND);
        }
        simulation.set_interceptor(None);
        let is_gone =
            |state: &Simulation| state.get_retirements(node).unwrap().0[&validator].is_gone;
        simulation.run_for(250 * SECOND)?;
        assert!(!is_gone(&simulation));
        simulation.run_for(90 * SECOND)?;
        assert_ne!(get_access(&simulation, node, validator), Access::Full);
        assert_eq!(
            (is_gone(&simulation), count_releases(&simulation, validator)),
            (!has_answered, 0)
        );
    }
    Ok(())
}

/// Removes `validator` from a network that prunes, and returns whether `node` then counts it as gone.
fn is_gone_after_removal(
    simulation: &mut Simulation,
    node: PeerId,
    validator: ValidatorId,
) -> Result<bool, Violation> {
    simulation.apply_change(vec![Edit::RemoveValidator { validator }])?;
    simulation.run_until(600 * SECOND, |state| {
        let retirements = state.get_retirements(node);
        retirements.is_some_and(|one| one.get_access(validator) != Access::Full)
    })?;
    Ok(simulation.get_retirements(node).unwrap().0[&validator].is_gone)
}

#[test]
fn answers_before_its_removal_neither_release_a_validator_nor_keep_it_awaited() -> TestResult {
    let mut scenario = build_scenario(8, 2);
    scenario.config.retention_blocks = Some(1000);
    let mut simulation = start_simulation(scenario)?;
    let [earlier, stopped] = [0, 1].map(ValidatorId);
    simulation.apply_change(vec![Edit::RemoveValidator { validator: earlier }])?;
    simulation.run_until(300 * SECOND, |state| count_releases(state, earlier) > 0)?;
    simulation.inject_lasting_fault(POWER_LOSS, vec![stopped.into()]);
    assert!(is_gone_after_removal(&mut simulation, PeerId(2), stopped)?);
    assert_eq!(count_releases(&simulation, stopped), 0);
    Ok(())
}

#[test]
fn running_validator_that_states_no_retention_is_not_gone() -> TestResult {
    let mut scenario = build_scenario(8, 2);
    scenario.config.retention_blocks = Some(1000);
    let (mut simulation, validator) = (start_simulation(scenario)?, ValidatorId(0));
    // Release 0.5.0 lacks this message.
    simulation.set_interceptor(build_filter(move |from, _, message| {
        let is_dropped = from == validator.into() && matches!(message, Message::RetentionBlocks(_));
        (!is_dropped).then_some(Duration::ZERO)
    }));
    assert!(!is_gone_after_removal(&mut simulation, PeerId(2), validator)?);
    // Only its own node receives its retention, as a local message.
    assert!(simulation.get_retirements(validator.into()).unwrap().is_released(validator));
    assert_eq!(count_releases(&simulation, validator), 1);
    Ok(())
}

#[test]
#[should_panic(expected = "known issue")]
fn history_outlasts_the_disks_of_all_replicas_without_an_archive_or_a_backup() {
    let mut simulation = start_simulation(build_scenario(32, 8)).unwrap();
    finalize_blocks(&mut simulation, 120).unwrap();
    let replicas = list_replicas(&simulation, SHARD);
    simulation.inject_fault(POWER_LOSS, replicas.clone(), SECOND);
    simulation.run_for(SECOND / 2).unwrap();
    replicas.iter().for_each(|&node| simulation.erase_disk(node));
    finalize_blocks(&mut simulation, 40).unwrap();
    let has_first_chunks = replicas.iter().any(|&node| has_chunk(&simulation, node, 2));
    assert!(has_first_chunks, "known issue: the chunks below the certified snapshot are lost");
}

#[test]
#[should_panic(expected = "known issue")]
fn history_outlasts_replicas_that_all_discard_it_after_their_confirmations() {
    let mut simulation = start_simulation(build_scenario(32, 8)).unwrap();
    let former = list_replicas(&simulation, SHARD)[0];
    replace_replica(&mut simulation, former).unwrap();
    finalize_blocks(&mut simulation, 80).unwrap();
    let replicas = list_replicas(&simulation, SHARD);
    simulation.inject_fault(POWER_LOSS, replicas.clone(), SECOND);
    simulation.run_for(SECOND / 2).unwrap();
    replicas.iter().for_each(|&node| simulation.erase_disk(node));
    finalize_blocks(&mut simulation, 40).unwrap();
    let has_copy = replicas.into_iter().chain([former]).any(|node| has_chunk(&simulation, node, 2));
    assert!(has_copy, "known issue: the former replica has deleted the last copy");
}
