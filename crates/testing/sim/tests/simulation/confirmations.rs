//! Replicas and learners whose acknowledgements do not reach the chain.

use std::time::Duration;

use basalt_protocol::{HeightMessage, Message, Request};
use basalt_sim::{FaultKind, Outage, Scenario};
use basalt_types::{PeerId, ShardId};

use crate::support::*;

const SHARD: ShardId = ShardId(0);
const WHOLE_RUN: Duration = Duration::from_secs(3600);

#[test]
fn shard_runs_and_keeps_its_replicas_while_their_disks_are_a_block_late() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 16, 4);
    scenario.parameters.repair_after_blocks = Some(64);
    let mut simulation = start_simulation(scenario)?;
    let replicas = list_replicas(&simulation, SHARD);
    let slow_disk = FaultKind::SlowDisk { latency: 2 * SECOND };
    simulation.inject_fault(slow_disk, replicas[1..].to_vec(), WHOLE_RUN);
    for record in finalize_blocks(&mut simulation, 130)? {
        assert_eq!(record.head.placement().get_learners(SHARD), []);
    }
    let chunk_count = list_chunks(get_latest_blocks(&simulation, 30), SHARD).len();
    assert!(chunk_count >= 20, "chunk_count {chunk_count}");
    Ok(())
}

#[test]
fn learner_whose_messages_are_always_late_replaces_a_stopped_replica() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 16, 4);
    scenario.parameters.repair_after_blocks = Some(40);
    let mut simulation = start_simulation(scenario)?;
    let stopped = list_replicas(&simulation, SHARD)[0];
    simulation.inject_fault(FaultKind::Outage(Outage::Kill), [stopped], WHOLE_RUN);
    simulation
        .run_until(60 * SECOND, |state| !state.head().placement().get_learners(SHARD).is_empty())?;
    let learner = PeerId::from(simulation.head().placement().get_learners(SHARD)[0]);
    simulation.set_interceptor(build_filter(move |from, _, message| {
        // Its own blocks would include its readiness and its acknowledgement.
        let is_statement = matches!(
            message,
            Message::ShardConfirmation { .. }
                | Message::AtHeight(
                    _,
                    HeightMessage::Acknowledgement { .. }
                        | HeightMessage::Readiness { .. }
                        | HeightMessage::Proposal { .. }
                )
        );
        Some(3 * SECOND * (from == learner && is_statement).into())
    }));
    simulation.run_until(55 * SECOND, |state| !list_replicas(state, SHARD).contains(&stopped))?;
    assert!(list_replicas(&simulation, SHARD).contains(&learner));
    Ok(())
}

#[test]
fn shard_runs_while_its_replicas_cannot_sync_their_other_shard() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 16, 8))?;
    let intact_replicas = list_replicas(&simulation, SHARD);
    let wiped = intact_replicas[1..].to_vec();
    simulation.inject_fault(FaultKind::Outage(Outage::Kill), wiped.clone(), 3 * SECOND);
    simulation.run_for(SECOND)?;
    wiped.iter().for_each(|&node| simulation.erase_disk(node));
    let filtered = wiped.clone();
    simulation.set_interceptor(build_filter(move |from, _, message| {
        let shard = match message {
            Message::Request(
                Request::SnapshotOffer { shard }
                | Request::SnapshotPart { shard, .. }
                | Request::ChunkHeaders { shard, .. }
                | Request::Chunks { shard, .. }
                | Request::Inventory { shard, .. },
            ) => *shard,
            _ => SHARD,
        };
        (shard == SHARD || !filtered.contains(&from)).then_some(Duration::ZERO)
    }));
    finalize_blocks(&mut simulation, 100)?;
    for node in wiped {
        let shards = &simulation.get_status(node).unwrap().shards;
        assert!(shards.iter().any(|status| status.height.is_none()), "node {node}: {shards:?}");
    }
    let chunk_count = list_chunks(get_latest_blocks(&simulation, 20), SHARD).len();
    assert!(chunk_count >= 18, "chunk_count {chunk_count}");
    Ok(())
}
