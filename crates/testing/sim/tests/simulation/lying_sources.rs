//! Peers that lie about what they store, or serve it as slowly as the timeouts allow, delay a node
//! about as much as their crash would.

use std::{cell::Cell, rc::Rc, time::Duration};

use basalt_protocol::{HistoryRecords, Message};
use basalt_sim::{FaultKind, Interceptor, Outage, Scenario, Simulation, Violation};
use basalt_types::{Height, PeerId, ShardId};

use crate::support::*;

const SHARD: ShardId = ShardId(0);
/// The delay of an answer that still precedes the timeout of a snapshot part.
const PART_DELAY: Duration = Duration::from_millis(1300);

/// Lets `rewrite` change what `liars` send to `target`. It returns the delay, or `None` to drop it.
fn rewrite_answers(
    liars: Vec<PeerId>,
    target: PeerId,
    mut rewrite: impl FnMut(&mut Message) -> Option<Duration> + 'static,
) -> Option<Interceptor> {
    Some(Box::new(move |from, to, message| {
        let mut message = message.clone();
        let is_lie = liars.contains(&from) && to == target;
        let delay = if is_lie { rewrite(&mut message) } else { Some(Duration::ZERO) };
        Vec::from_iter(delay.map(|delay| (delay, message)))
    }))
}

/// Runs `measure` with liars and with silent peers, and compares the two times.
fn assert_delay_of_crash(
    max_extra_time: Duration,
    measure: impl Fn(bool) -> Result<Duration, Violation>,
) -> TestResult {
    let (lying_time, silent_time) = (measure(true)?, measure(false)?);
    println!("lying_time {lying_time:?}, silent_time {silent_time:?}");
    assert!(lying_time <= silent_time + max_extra_time);
    Ok(())
}

/// Wipes the disk of `node`, and returns the time from its restart until `is_met` holds.
fn measure_restart(
    simulation: &mut Simulation,
    node: PeerId,
    is_met: impl Fn(&Simulation) -> bool,
) -> Result<Duration, Violation> {
    simulation.inject_fault(FaultKind::Outage(Outage::EmptyDisk), [node], SECOND);
    simulation.run_for(SECOND)?;
    let started_at = simulation.now();
    simulation.run_until(200 * SECOND, is_met)?;
    Ok(simulation.now() - started_at)
}

/// Returns a replica of [`SHARD`], and another one that is the nearest to it.
fn find_neighbor_replicas(simulation: &Simulation) -> (PeerId, PeerId) {
    let replicas = list_replicas(simulation, SHARD);
    let get_region = |node| simulation.scenario().get_region_index(node);
    let pairs = replicas.iter().flat_map(|&one| replicas.iter().map(move |&other| (one, other)));
    let mut pairs = pairs.filter(|(one, other)| one != other);
    pairs.find(|&(one, other)| get_region(one) == get_region(other)).unwrap()
}

/// Each of the two regions has two replicas of [`SHARD`].
fn build_scenario() -> Scenario {
    let mut scenario = Scenario { region_count: 2, ..Scenario::new(get_seed(), 8, 2) };
    scenario.config.retention_blocks = None;
    scenario.workload.requests_per_second = 0;
    scenario
}

#[test]
fn neighbors_that_claim_a_far_head_and_serve_single_blocks_do_not_hold_a_sync() -> TestResult {
    const TARGET: PeerId = PeerId(0);
    assert_delay_of_crash(2 * SECOND, |is_lying| {
        let mut scenario = Scenario { region_count: 4, stakes: vec![1000; 12], ..build_scenario() };
        scenario.config.archive = true;
        let mut simulation = start_simulation(scenario)?;
        finalize_blocks(&mut simulation, 60)?;
        let liars = vec![PeerId(4), PeerId(8)];
        simulation.set_interceptor(rewrite_answers(liars, TARGET, move |message| {
            match message {
                Message::HeadReply(reply) => reply.height = Height(u64::MAX),
                Message::Head(height) => *height = Height(u64::MAX),
                Message::Blocks(blocks) => {
                    blocks.truncate(1);
                    return is_lying.then_some(Duration::from_millis(350));
                }
                _ => {}
            }
            is_lying.then_some(Duration::ZERO)
        }));
        measure_restart(&mut simulation, TARGET, |state| {
            state.get_status(TARGET).is_some_and(|status| status.height >= Height(60))
        })
    })
}

#[test]
fn nearest_replica_that_serves_single_records_does_not_hold_a_backfill() -> TestResult {
    assert_delay_of_crash(5 * SECOND, |is_lying| {
        let mut simulation = start_simulation(build_scenario())?;
        finalize_blocks(&mut simulation, 90)?;
        let (target, liar) = find_neighbor_replicas(&simulation);
        simulation.set_interceptor(rewrite_answers(vec![liar], target, move |message| {
            let Message::History { records, .. } = message else { return Some(Duration::ZERO) };
            if let HistoryRecords::Chunks(chunks) = records {
                *chunks = chunks.pop_last().into_iter().collect();
            }
            is_lying.then_some(Duration::from_millis(900))
        }));
        measure_restart(&mut simulation, target, |state| state.is_history_reported_complete(target))
    })
}

/// Returns the time in which a wiped replica gets a snapshot of 74 parts. Its nearest replica answers
/// with `PART_DELAY` or not at all. With `has_newer_offer`, the others offer an older snapshot.
fn measure_download(is_lying: bool, has_newer_offer: bool) -> Result<Duration, Violation> {
    let mut simulation = start_simulation(Scenario { account_count: 600_000, ..build_scenario() })?;
    let (target, liar) = find_neighbor_replicas(&simulation);
    let find_snapshot = |state: &Simulation| {
        state.copy_store(liar).get_shard(SHARD).unwrap().snapshots().list_complete().pop()
    };
    let older_summary = find_snapshot(&simulation).unwrap();
    finalize_blocks(&mut simulation, 10)?;
    assert_ne!(find_snapshot(&simulation), Some(older_summary));
    let slow_part_count = Rc::new(Cell::new(0));
    let shared_count = slow_part_count.clone();
    simulation.set_interceptor(Some(Box::new(move |from, to, message| {
        let (mut message, mut delay) = (message.clone(), Duration::ZERO);
        match &mut message {
            _ if to != target => {}
            _ if from == liar && !is_lying => return Vec::new(),
            Message::SnapshotPart { shard: SHARD, .. } if from == liar => {
                shared_count.update(|count| count + 1);
                delay = PART_DELAY;
            }
            Message::SnapshotOffer { summary, .. } if from != liar && has_newer_offer => {
                *summary = older_summary
            }
            _ => {}
        }
        vec![(delay, message)]
    })));
    let time = measure_restart(&mut simulation, target, |state| {
        state.counters().get("node.snapshot_installed") > 0
    });
    assert_eq!(slow_part_count.get() > 0, is_lying);
    time
}

#[test]
fn nearest_replica_that_serves_parts_just_in_time_does_not_hold_a_download() -> TestResult {
    assert_delay_of_crash(2 * SECOND, |is_lying| measure_download(is_lying, false))
}

#[test]
fn slow_download_of_the_newest_snapshot_yields_to_another_offer() -> TestResult {
    assert_delay_of_crash(8 * SECOND, |is_lying| measure_download(is_lying, true))
}

#[test]
fn nearest_replica_that_serves_single_chunks_does_not_hold_a_replay() -> TestResult {
    assert_delay_of_crash(5 * SECOND, |is_lying| {
        let mut scenario = build_scenario();
        scenario.config.archive = true;
        let mut simulation = start_simulation(scenario)?;
        let (target, liar) = find_neighbor_replicas(&simulation);
        simulation.inject_fault(ISOLATION, [target], 70 * SECOND);
        simulation.run_for(70 * SECOND)?;
        simulation.set_interceptor(rewrite_answers(vec![liar], target, move |message| {
            match message {
                Message::Chunks(chunks) => chunks.truncate(1),
                Message::ChunkHeaders(headers) => headers.truncate(1),
                _ => return Some(Duration::ZERO),
            }
            is_lying.then_some(Duration::from_millis(200))
        }));
        let started_at = simulation.now();
        simulation.run_until(200 * SECOND, |state| is_current(state, target))?;
        Ok(simulation.now() - started_at)
    })
}

#[test]
fn replicas_that_serve_parts_just_in_time_do_not_delay_a_certified_snapshot() -> TestResult {
    let measure_certification = |delay| {
        let mut simulation =
            Simulation::new(Scenario { account_count: 130_000, ..build_scenario() });
        simulation.set_interceptor(build_filter(move |_, _, message| {
            Some(if matches!(message, Message::SnapshotPart { .. }) {
                delay
            } else {
                Duration::ZERO
            })
        }));
        simulation.run_until(300 * SECOND, |state| {
            state.head().state().snapshot_cycles().find_certified(SHARD).is_some()
        })?;
        Ok(simulation.now())
    };
    // The snapshot has 16 parts, and the times between them are random.
    assert_delay_of_crash(10 * SECOND, |is_lying| {
        measure_certification(if is_lying { PART_DELAY } else { Duration::ZERO })
    })
}
