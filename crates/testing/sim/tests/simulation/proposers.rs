//! Stopped and slow proposers cost neither time nor chunks.

use std::{collections::BTreeSet, time::Duration};

use basalt_protocol::{HeightMessage, Message};
use basalt_sim::{FaultKind, Outage, Scenario, Simulation, Violation};
use basalt_types::{PeerId, Round, ShardId, ValidatorId};

use crate::support::*;

const VALIDATOR_COUNT: u16 = 40;
const SHARD_COUNT: u16 = 4;
const BLOCK_COUNT: usize = 60;
const HEALTHY_NODE: PeerId = PeerId(VALIDATOR_COUNT - 1);
const WHOLE_RUN: Duration = Duration::from_secs(3600);

/// Checks that, some blocks after `inject_fault`, each height starts on schedule and is final
/// before the next one starts, although some need a later round.
fn check_schedule(inject_fault: impl FnOnce(&mut Simulation)) -> TestResult {
    let mut simulation =
        start_simulation(Scenario::new(get_seed(), VALIDATOR_COUNT.into(), SHARD_COUNT))?;
    inject_fault(&mut simulation);
    finalize_blocks(&mut simulation, 15)?;
    let (mut starts, mut max_latency, mut last_round) = (Vec::new(), Duration::ZERO, Round(0));
    let mut chunk_count = 0;
    for _ in 0..BLOCK_COUNT {
        let height = simulation.head().height();
        simulation
            .run_until(SECOND, |state| state.get_status(HEALTHY_NODE).unwrap().height == height)?;
        let start = simulation.get_height_start(HEALTHY_NODE).unwrap();
        let record = &finalize_blocks(&mut simulation, 1)?[0];
        chunk_count += record.chunks.len();
        starts.push(start);
        max_latency = max_latency.max(record.finalized_at - start);
        last_round = last_round.max(record.finalized.commit.round);
    }
    let elapsed = starts[BLOCK_COUNT - 1] - starts[0];
    println!(
        "{chunk_count} chunks, max_latency {max_latency:.0?}, last_round {last_round}, elapsed {elapsed:.3?}"
    );
    // A committee may draw too many of the faulty validators.
    assert!(100 * chunk_count >= 97 * BLOCK_COUNT * usize::from(SHARD_COUNT));
    assert!(max_latency < SECOND && last_round > Round(0));
    assert!(elapsed.abs_diff((BLOCK_COUNT as u32 - 1) * SECOND) < SECOND / 10);
    Ok(())
}

#[test]
fn stopped_proposers_and_collectors_cost_no_time() -> TestResult {
    check_schedule(|simulation| {
        simulation.inject_fault(FaultKind::Outage(Outage::Kill), (0..8).map(PeerId), WHOLE_RUN)
    })
}

#[test]
fn proposers_of_an_unreachable_region_cost_no_time() -> TestResult {
    check_schedule(|simulation| {
        simulation.inject_fault(ISOLATION, (0..VALIDATOR_COUNT).step_by(4).map(PeerId), WHOLE_RUN)
    })
}

#[test]
fn proposers_of_a_region_that_only_sends_or_only_receives_cost_no_time() -> TestResult {
    [false, true].into_iter().try_for_each(|can_send| {
        check_schedule(|simulation| {
            simulation.set_interceptor(build_filter(move |from, to, _| {
                let (cut, other) = if can_send { (to, from) } else { (from, to) };
                (cut.0 % 4 != 0 || other.0 % 4 == 0).then_some(Duration::ZERO)
            }))
        })
    })
}

#[test]
fn proposers_behind_slow_links_cost_no_time() -> TestResult {
    check_schedule(|simulation| {
        simulation.set_interceptor(build_filter(|from, to, _| {
            Some(Duration::from_millis(if from.0 < 8 || to.0 < 8 { 300 } else { 0 }))
        }))
    })
}

/// The asymmetric delay also moves their network time, and so their deadline, forward by 150 ms.
#[test]
fn proposers_whose_messages_leave_300_ms_late_are_skipped() -> TestResult {
    let mut simulation =
        start_simulation(Scenario::new(get_seed(), VALIDATOR_COUNT.into(), SHARD_COUNT))?;
    simulation.set_interceptor(build_filter(|from, _, _| {
        Some(Duration::from_millis(if from.0 < 8 { 300 } else { 0 }))
    }));
    finalize_blocks(&mut simulation, 5)?;
    let blocks = finalize_blocks(&mut simulation, 50)?;
    let slow_blocks = blocks.iter().filter(|record| record.finalized.block.header.proposer.0 < 8);
    assert_eq!(slow_blocks.count(), 0);
    Ok(())
}

#[test]
fn proposers_with_slow_disks_cost_no_time() -> TestResult {
    check_schedule(|simulation| {
        simulation.inject_fault(
            FaultKind::SlowDisk { latency: SECOND },
            (0..8).map(PeerId),
            WHOLE_RUN,
        )
    })
}

#[test]
fn proposer_that_missed_the_certificates_gets_them_again_before_its_deadline() -> TestResult {
    let mut simulation =
        start_simulation(Scenario { region_count: 1, ..Scenario::new(get_seed(), 13, 4) })?;
    let mut sent = BTreeSet::new();
    simulation.set_interceptor(build_filter(move |from, to, message| match message {
        Message::AtHeight(height, HeightMessage::CertifiedChunk(chunk))
            if sent.insert((from, to, *height, chunk.header.shard)) =>
        {
            None
        }
        _ => Some(Duration::ZERO),
    }));
    assert_eq!(count_chunks(finalize_blocks(&mut simulation, 10)?), 4 * 10);
    Ok(())
}

#[test]
fn uniformly_slow_network_skips_no_proposer() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), 13, 2))?;
    simulation.set_interceptor(build_filter(|_, _, _| Some(SECOND / 5)));
    finalize_blocks(&mut simulation, 5)?;
    for record in finalize_blocks(&mut simulation, 30)? {
        assert_eq!(record.finalized.commit.round, Round(0), "height {}", record.head.height());
    }
    Ok(())
}

#[test]
fn three_stopped_proposers_in_a_row_are_skipped_together() -> TestResult {
    let mut simulation =
        start_simulation(Scenario::new(get_seed(), VALIDATOR_COUNT.into(), SHARD_COUNT))?;
    finalize_blocks(&mut simulation, 8)?;
    let duties = simulation.head().following_duties().clone();
    let [stopped @ .., proposer] = [0, 1, 2, 3].map(|round| duties.get_proposer(Round(round)));
    simulation.inject_fault(FaultKind::Outage(Outage::Kill), stopped, WHOLE_RUN);
    simulation.run_until(3 * SECOND, |state| {
        state.get_status(proposer.into()).unwrap().height.next() == duties.height()
    })?;
    let start = simulation.get_height_start(proposer.into()).unwrap();
    let record = &finalize_blocks(&mut simulation, 1)?[0];
    assert_eq!(record.finalized.commit.round, Round(3));
    assert!(record.finalized_at - start < SECOND, "{:?}", record.finalized_at - start);
    Ok(())
}

/// Runs until the proposer of the next height's first round has answered the voters' pings, and
/// injects `kind` into the first `faulty_count` proposers. Returns how long that height takes.
fn measure_sudden_fault(kind: FaultKind, faulty_count: u32) -> Result<Duration, Violation> {
    let mut simulation =
        start_simulation(Scenario::new(get_seed(), VALIDATOR_COUNT.into(), SHARD_COUNT))?;
    finalize_blocks(&mut simulation, 8)?;
    let duties = simulation.head().duties().clone();
    let faulty = (0..faulty_count).map(|round| duties.get_proposer(Round(round)));
    let proposer = PeerId::from(duties.get_proposer(Round(faulty_count)));
    simulation.run_until(SECOND, |state| {
        state.get_status(proposer).unwrap().height.next() == duties.height()
    })?;
    let start = simulation.get_height_start(proposer).unwrap();
    simulation.run_for(start - SECOND / 4 - simulation.now())?;
    simulation.inject_fault(kind, faulty, WHOLE_RUN);
    let record = &finalize_blocks(&mut simulation, 1)?[0];
    assert_eq!(record.finalized.commit.round, Round(faulty_count));
    Ok(record.finalized_at - start)
}

#[test]
fn proposers_that_stop_just_before_their_height_do_not_delay_the_next_one() -> TestResult {
    for faulty_count in [1, 3] {
        let latency = measure_sudden_fault(FaultKind::Pause, faulty_count)?;
        println!("faulty_count {faulty_count}: {latency:?}");
        assert!(latency < SECOND);
    }
    Ok(())
}

#[test]
fn block_does_not_wait_for_a_shard_whose_producer_and_backup_have_stopped() -> TestResult {
    let scenario = Scenario::new(get_seed(), VALIDATOR_COUNT.into(), SHARD_COUNT);
    let mut simulation = start_simulation(Scenario { region_count: 1, ..scenario })?;
    finalize_blocks(&mut simulation, 8)?;
    let (duties, shard) = (simulation.head().following_duties().clone(), ShardId(0));
    let stopped = [false, true].map(|is_backup| duties.select_producer(shard, is_backup));
    simulation.inject_fault(FaultKind::Pause, stopped, WHOLE_RUN);
    let node = (0..VALIDATOR_COUNT).map(ValidatorId).find(|id| !stopped.contains(id)).unwrap();
    simulation.run_until(3 * SECOND, |state| {
        state.get_status(node.into()).unwrap().height.next() == duties.height()
    })?;
    let start = simulation.get_height_start(node.into()).unwrap();
    let record = &finalize_blocks(&mut simulation, 1)?[0];
    assert!(record.finalized.block.body.find_chunk(shard).is_none());
    assert!(record.finalized_at - start < SECOND / 2, "{:?}", record.finalized_at - start);
    Ok(())
}
