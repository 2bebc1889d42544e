//! Shards that lose replicas.

use std::{sync::Arc, time::Duration};

use basalt_protocol::{HeightMessage, Message, ProtocolConfig};
use basalt_sim::{
    AdversaryPlan, Behavior, BlockRecord, FaultKind, Interceptor, Outage, Scenario, Simulation,
    Violation, derive_network_key,
};
use basalt_store::{MemoryFileSystem, Store, StoreOptions};
use basalt_types::{Height, PeerId, Readiness, ShardId, ValidatorId};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use crate::support::*;

const SHARD: ShardId = ShardId(0);
const REPAIR_AFTER_BLOCKS: u32 = 10;

#[test]
fn shard_recovers_from_an_observer_after_all_replicas_lose_their_disks() -> TestResult {
    let mut scenario =
        Scenario { observers: vec![vec![SHARD]], ..Scenario::new(get_seed(), 16, 4) };
    scenario.config.retention_blocks = Some(1000);
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 12)?;
    let replicas = list_replicas(&simulation, SHARD);
    simulation.inject_fault(FaultKind::Outage(Outage::Kill), replicas.clone(), 5 * SECOND);
    simulation.run_for(SECOND)?;
    replicas.iter().for_each(|&node| simulation.erase_disk(node));
    simulation.run_until_recovered()?;
    for node in replicas {
        let store = simulation.copy_store(node);
        let stored = store.get_shard(SHARD).unwrap();
        assert!(stored.load_state(simulation.head().spec(), Height(5)).unwrap().is_some());
    }
    Ok(())
}

/// Each of 16 validators stores one of 4 shards.
fn build_scenario() -> Scenario {
    let mut scenario = Scenario::new(get_seed(), 16, 4);
    scenario.parameters.repair_after_blocks = Some(REPAIR_AFTER_BLOCKS.into());
    scenario
}

fn drop_snapshot_parts() -> Option<Interceptor> {
    build_filter(|_, _, message| {
        (!matches!(message, Message::SnapshotPart { .. })).then_some(Duration::ZERO)
    })
}

fn drop_shard_history() -> Option<Interceptor> {
    build_filter(|_, _, message| {
        let is_history = matches!(message, Message::History { shard: Some(_), .. });
        (!is_history).then_some(Duration::ZERO)
    })
}

fn has_first_chunk(simulation: &Simulation, node: PeerId) -> bool {
    simulation.copy_store(node).get_shard(SHARD).unwrap().chunks().contains(&Height(2))
}

fn wait_for_learner(simulation: &mut Simulation) -> Result<PeerId, Violation> {
    let find_learner =
        |state: &Simulation| state.head().placement().get_learners(SHARD).first().copied();
    simulation.run_until(60 * SECOND, |state| find_learner(state).is_some())?;
    Ok(find_learner(simulation).unwrap().into())
}

/// Runs until none of `nodes` is a replica of `SHARD`.
fn wait_for_departure(simulation: &mut Simulation, nodes: &[PeerId], timeout_s: u32) -> TestResult {
    simulation.run_until(timeout_s * SECOND, |state| {
        list_replicas(state, SHARD).iter().all(|replica| !nodes.contains(replica))
    })?;
    assert_eq!(list_replicas(simulation, SHARD).len(), 4);
    Ok(())
}

/// Keeps `nodes` stopped until the progress check has seen finality without them.
fn stop_nodes(simulation: &mut Simulation, nodes: &[PeerId]) {
    simulation.inject_lasting_fault(FaultKind::Outage(Outage::PowerLoss), nodes.to_vec());
}

#[test]
fn learner_replaces_a_stopped_replica_without_an_omitted_chunk() -> TestResult {
    let mut scenario = Scenario { account_count: 36_000, ..build_scenario() };
    scenario.config.retention_blocks = Some(16);
    let mut simulation = start_simulation(scenario)?;
    let stopped = list_replicas(&simulation, SHARD)[0];
    stop_nodes(&mut simulation, &[stopped]);
    let learner = wait_for_learner(&mut simulation)?;
    let blocks = finalize_blocks(&mut simulation, 16)?;
    assert_eq!(count_chunks(blocks), 4 * 16);
    let is_producer =
        |record: &BlockRecord| learner == record.head.duties().get_chunk_producer(SHARD).into();
    assert!(blocks.iter().any(is_producer));
    wait_for_departure(&mut simulation, &[stopped], 1)?;

    // The former replica closes the shard, and deletes it only after the retention window.
    simulation.run_until_recovered()?;
    assert_eq!(simulation.get_status(stopped).unwrap().shards, []);
    finalize_blocks(&mut simulation, 17)?;
    let store = simulation.copy_store(stopped);
    assert_eq!(store.get_shard(SHARD).unwrap().snapshots().list_complete(), []);
    Ok(())
}

/// A learner's chunk segments start at other heights than the block segments, and outlast them. Other
/// nodes confirm its `expired` from those chunks, which they verify against their blocks.
#[test]
fn pruning_keeps_the_blocks_of_chunks_that_outlast_the_retention_window() -> TestResult {
    let scenario = build_scenario();
    let policy =
        ProtocolConfig { retention_blocks: Some(16), ..scenario.config.clone() }.get_retention();
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 150)?;
    let (source, head) =
        (simulation.copy_store(list_replicas(&simulation, SHARD)[0]), simulation.head());
    let (height, chunks) =
        (head.height().saturating_sub(4), source.get_shard(SHARD).unwrap().chunks());
    let (block, chunk) =
        (source.blocks().get(&height).unwrap().unwrap(), chunks.get(&height).unwrap().unwrap());
    for has_chunk in [false, true] {
        let options = StoreOptions { max_segment_records: 4, ..StoreOptions::default() };
        let files = Arc::new(MemoryFileSystem::new());
        let store = Store::open(files, head.spec().chain_id(), &[SHARD], options).unwrap();
        for height in (1..=height.0).map(Height) {
            store.blocks().put(height, &block).unwrap();
            store.checkpoints().put(height, &Vec::new()).unwrap();
        }
        if has_chunk {
            store.get_shard(SHARD).unwrap().chunks().put(Height(6), &chunk).unwrap();
        }
        policy
            .prune_store(
                &store,
                head,
                None,
                &Default::default(),
                &Default::default(),
                &mut rand::rng(),
            )
            .unwrap();
        assert_eq!(
            [2, 6].map(|height| store.blocks().contains(&Height(height))),
            [false, has_chunk]
        );
    }
    Ok(())
}

#[test]
fn suspended_shard_resumes_from_its_last_replica_and_applies_its_credits_once() -> TestResult {
    let mut scenario = build_scenario();
    // The shard is suspended, and its last replica has pruned, before the repair starts.
    scenario.parameters.repair_after_blocks = Some(80);
    let mut simulation = start_simulation(scenario)?;
    let stopped = list_replicas(&simulation, SHARD)[..3].to_vec();
    stop_nodes(&mut simulation, &stopped);
    finalize_blocks(&mut simulation, 78)?;
    assert!(simulation.head().ledger().is_stalled(SHARD));
    wait_for_departure(&mut simulation, &stopped, 40)?;
    simulation.run_until_recovered()
}

#[test]
fn learners_take_over_a_shard_that_survives_only_on_an_observer() -> TestResult {
    let scenario = Scenario { observers: vec![vec![SHARD]], ..build_scenario() };
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 10)?;
    let stopped = list_replicas(&simulation, SHARD);
    stop_nodes(&mut simulation, &stopped);
    wait_for_departure(&mut simulation, &stopped, 70)?;
    simulation.run_until_recovered()
}

#[test]
fn learners_rebuild_a_shard_whose_replicas_never_return() -> TestResult {
    let parameters = build_scenario().parameters;
    let mut simulation =
        start_simulation(Scenario { parameters, ..Scenario::new(get_seed(), 32, 8) })?;
    simulation.run_until(600 * SECOND, |state| {
        state.head().state().snapshot_cycles().find_certified(SHARD).is_some()
    })?;
    let stopped = list_replicas(&simulation, SHARD);
    stop_nodes(&mut simulation, &stopped);
    wait_for_departure(&mut simulation, &stopped, 100)?;
    assert!(simulation.counters().get("node.recovery_started") > 0);
    simulation.run_until_recovered()
}

#[test]
fn move_survives_power_loss_of_every_node_at_each_height() {
    (0..7_u32).into_par_iter().for_each(|block_count| {
        let check_height = || {
            let mut simulation = start_simulation(build_scenario())?;
            let stopped = list_replicas(&simulation, SHARD)[0];
            stop_nodes(&mut simulation, &[stopped]);
            finalize_blocks(&mut simulation, REPAIR_AFTER_BLOCKS + block_count)?;
            simulation.run_for(SECOND / 7 * block_count)?;
            let nodes = simulation.scenario().iter_nodes();
            simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), nodes, SECOND);
            wait_for_departure(&mut simulation, &[stopped], 40)?;
            simulation.run_until_recovered()
        };
        assert_eq!(check_height(), Ok(()), "block_count {block_count}");
    });
}

#[test]
fn learner_that_cannot_sync_keeps_its_other_shard_and_confirms_nothing() -> TestResult {
    let mut simulation = start_simulation(build_scenario())?;
    let stopped = list_replicas(&simulation, SHARD)[..3].to_vec();
    stop_nodes(&mut simulation, &stopped);
    simulation.set_interceptor(drop_snapshot_parts());
    let learner = ValidatorId(wait_for_learner(&mut simulation)?.0);
    let head = simulation.head().clone();
    let durable_height = head.state().get_durable_height(head.spec(), SHARD);
    finalize_blocks(&mut simulation, 2 * REPAIR_AFTER_BLOCKS)?;
    assert_eq!(simulation.head().placement(), head.placement());
    assert_eq!(simulation.head().state().get_durable_height(head.spec(), SHARD), durable_height);
    assert!(simulation.head().duties().is_present(learner));
    simulation.set_interceptor(None);
    wait_for_departure(&mut simulation, &stopped, 50)?;
    simulation.run_until_recovered()
}

#[test]
fn departure_waits_while_the_remaining_replicas_are_killed_during_the_move() -> TestResult {
    let mut simulation = start_simulation(build_scenario())?;
    let replicas = list_replicas(&simulation, SHARD);
    let (leaving, killed) = (replicas[0], replicas[1..3].to_vec());
    simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), [leaving], 60 * SECOND);
    wait_for_learner(&mut simulation)?;
    stop_nodes(&mut simulation, &killed);
    // The killed replicas are not overdue yet, so the shard seems to have enough of them.
    finalize_blocks(&mut simulation, REPAIR_AFTER_BLOCKS - 2)?;
    let during_move = list_replicas(&simulation, SHARD);
    let keeps_replicas = replicas.iter().all(|replica| during_move.contains(replica));
    assert!(during_move.len() == 5 && keeps_replicas, "{during_move:?}");
    simulation.run_until(60 * SECOND, |state| !list_replicas(state, SHARD).contains(&leaving))?;
    let mut running = list_replicas(&simulation, SHARD);
    running.retain(|node| !killed.contains(node));
    assert!(running.len() >= 3, "{running:?}");
    wait_for_departure(&mut simulation, &killed, 60)?;
    simulation.run_until_recovered()
}

#[test]
fn former_replica_deletes_its_files_only_once_every_replica_keeps_its_history() -> TestResult {
    let mut scenario = build_scenario();
    scenario.config.retention_blocks = None;
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 8)?;
    let former = list_replicas(&simulation, SHARD)[0];
    // The successor gets the state but no history. All other replicas confirm.
    simulation.set_interceptor(drop_shard_history());
    simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), [former], 40 * SECOND);
    wait_for_departure(&mut simulation, &[former], 40)?;
    finalize_blocks(&mut simulation, 100)?;
    assert!(has_first_chunk(&simulation, former));

    simulation.set_interceptor(None);
    finalize_blocks(&mut simulation, 50)?;
    let store = simulation.copy_store(former);
    let stored = store.get_shard(SHARD).unwrap();
    assert_eq!(
        (stored.chunks().get_last_key(), stored.credit_details().get_last_key()),
        (None, None)
    );
    assert_eq!(stored.snapshots().list_complete(), []);
    let replicas = list_replicas(&simulation, SHARD);
    assert!(replicas.iter().all(|&node| has_first_chunk(&simulation, node)));
    simulation.run_until_recovered()
}

#[test]
fn former_replica_supplies_history_that_all_replicas_lack() -> TestResult {
    let mut scenario = build_scenario();
    scenario.config.retention_blocks = Some(1000);
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 8)?;
    let former = list_replicas(&simulation, SHARD)[0];
    simulation.inject_fault(FaultKind::Outage(Outage::PowerLoss), [former], 32 * SECOND);
    wait_for_departure(&mut simulation, &[former], 30)?;
    // Each replica in turn loses its disk, and gets back the state but no history.
    simulation.set_interceptor(drop_shard_history());
    for node in list_replicas(&simulation, SHARD) {
        simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), [node], Duration::ZERO);
        simulation.run_for(10 * SECOND)?;
    }
    let replicas = list_replicas(&simulation, SHARD);
    assert!(!replicas.iter().any(|&node| has_first_chunk(&simulation, node)));
    simulation.set_interceptor(None);
    simulation.run_for(30 * SECOND)?;
    assert!(replicas.iter().all(|&node| has_first_chunk(&simulation, node)));
    simulation.run_until_recovered()
}

/// Makes `faulty` Byzantine: their blocks lack the acknowledgements and readiness of all others,
/// and they serve false data.
fn start_censoring_network(faulty: Vec<PeerId>) -> Result<Simulation, Violation> {
    let mut scenario = build_scenario();
    // A third of stake proposes this many blocks in a row once in 3^16 heights.
    scenario.parameters.repair_after_blocks = Some(16);
    scenario.adversary = AdversaryPlan {
        validators: faulty.iter().map(|node| ValidatorId(node.0)).collect(),
        behaviors: vec![Behavior::FalseSyncData, Behavior::FalseSnapshotOffers],
        probability: 1.0,
        ..AdversaryPlan::default()
    };
    let mut simulation = start_simulation(scenario)?;
    simulation.set_interceptor(build_filter(move |from, to, message| {
        let is_statement = matches!(
            message,
            Message::AtHeight(
                _,
                HeightMessage::Acknowledgement { .. } | HeightMessage::Readiness { .. }
            )
        );
        (!is_statement || faulty.contains(&from) || !faulty.contains(&to)).then_some(Duration::ZERO)
    }));
    Ok(simulation)
}

#[test]
fn faulty_proposers_evict_no_honest_replica() -> TestResult {
    let mut simulation = start_censoring_network((0..5).map(PeerId).collect())?;
    let placement = simulation.head().placement().clone();
    let blocks = finalize_blocks(&mut simulation, 80)?;
    assert!(blocks.iter().any(|record| record.finalized.block.header.proposer.0 < 5));
    assert!(blocks.iter().all(|record| *record.head.placement() == placement));
    Ok(())
}

#[test]
fn faulty_proposers_and_sources_do_not_change_or_prevent_a_repair() -> TestResult {
    let mut learners = Vec::new();
    for faulty_count in [0, 4] {
        let replicas = list_replicas(&start_censoring_network(Vec::new())?, SHARD);
        let others = (0..16).map(PeerId).filter(|node| !replicas.contains(node));
        let faulty = [replicas[1]].into_iter().chain(others).take(faulty_count).collect();
        let mut simulation = start_censoring_network(faulty)?;
        stop_nodes(&mut simulation, &replicas[..1]);
        learners.push(wait_for_learner(&mut simulation)?);
        wait_for_departure(&mut simulation, &replicas[..1], 60)?;
        simulation.set_interceptor(None);
        simulation.run_until_recovered()?;
    }
    assert_eq!(learners[0], learners[1]);
    Ok(())
}

#[test]
fn learner_that_lies_about_its_readiness_causes_no_departure_and_is_replaced() -> TestResult {
    let mut simulation = start_simulation(build_scenario())?;
    let stopped = list_replicas(&simulation, SHARD)[0];
    stop_nodes(&mut simulation, &[stopped]);
    simulation.set_interceptor(drop_snapshot_parts());
    let find_learner = |state: &Simulation| {
        // A message to the sender itself would bypass the interceptor.
        let duties = state.head().following_duties();
        let learner = duties.placement().get_learners(SHARD).first().copied();
        learner.filter(|&id| ![id.into(), stopped].contains(&duties.get_base_proposer().into()))
    };
    simulation.run_until(40 * SECOND, |state| find_learner(state).is_some())?;
    let (liar, head) = (find_learner(&simulation).unwrap(), simulation.head().clone());
    let height = head.height().saturating_add(2);
    simulation.set_interceptor(Some(Box::new(move |from, to, message| {
        let mut messages = vec![(Duration::ZERO, message.clone())];
        match message {
            Message::SnapshotPart { shard: SHARD, .. } if to == liar.into() => messages.clear(),
            Message::AtHeight(at, HeightMessage::Acknowledgement { .. })
                if from == liar.into() && *at == height =>
            {
                let digest = Readiness::compute_digest(head.spec().signing_domain(), height, SHARD);
                let signature = derive_network_key(liar).sign(&digest);
                let readiness = HeightMessage::Readiness { shard: SHARD, signature };
                messages.push((Duration::ZERO, Message::AtHeight(height, readiness)));
            }
            _ => {}
        }
        messages
    })));
    finalize_blocks(&mut simulation, REPAIR_AFTER_BLOCKS)?;
    let replicas = list_replicas(&simulation, SHARD);
    assert!(replicas.contains(&liar.into()) && replicas.contains(&stopped));
    wait_for_departure(&mut simulation, &[stopped, liar.into()], 40)?;
    simulation.set_interceptor(None);
    simulation.run_until_recovered()
}

#[test]
fn learner_with_a_full_disk_stores_no_state_and_replaces_no_replica() -> TestResult {
    let mut simulation = start_simulation(build_scenario())?;
    let replicas = list_replicas(&simulation, SHARD);
    let others = Vec::from_iter((0..16).map(PeerId).filter(|node| !replicas.contains(node)));
    others.iter().for_each(|&node| simulation.set_disk_full(node, true));
    simulation.inject_lasting_fault(FaultKind::Outage(Outage::Kill), replicas[..1].to_vec());
    let learner = wait_for_learner(&mut simulation)?;
    finalize_blocks(&mut simulation, REPAIR_AFTER_BLOCKS - 2)?;
    let stored = simulation.get_store(learner).unwrap().get_shard(SHARD).unwrap();
    assert_eq!(stored.snapshots().list_heights(), []);
    assert_eq!(list_replicas(&simulation, SHARD), replicas);
    others.iter().for_each(|&node| simulation.set_disk_full(node, false));
    wait_for_departure(&mut simulation, &replicas[..1], 60)
}
