//! The time from a node's commit until it has every counted batch, and so can answer a balance read.

use std::time::Duration;

use basalt_protocol::Message;
use basalt_sim::{Attack, LoadCase, LoadGenerator, Scenario, Violation};
use basalt_types::ShardId;

use crate::support::*;

const MAX_READ_WAIT: Duration = Duration::from_millis(150);
const MEASURED_SECONDS: u32 = 10;

/// Returns the p99 of the read waits on the scaled reference network, after `start_fault`.
fn measure_p99(
    seed: u64,
    start_fault: impl Fn(&mut LoadGenerator, Duration),
) -> Result<Duration, Violation> {
    let mut generator = LoadGenerator::start(Scenario::from_reference_hosts(seed, 12), 25_000.0)?;
    generator.run_for(2)?;
    start_fault(&mut generator, MEASURED_SECONDS * SECOND);
    let waits = generator.run_for(MEASURED_SECONDS)?.read_waits;
    Ok(waits[(waits.len() - 1) * 99 / 100])
}

fn start_withholding(generator: &mut LoadGenerator, duration: Duration) {
    generator.start_coalition(33, &[Attack::WithheldBatches], duration);
}

#[test]
fn a_third_of_stake_that_withholds_batches_hardly_delays_reads() -> TestResult {
    let p99 = measure_p99(get_seed(), start_withholding)?;
    assert!(p99 <= MAX_READ_WAIT, "p99={p99:?}");
    Ok(())
}

#[test]
fn a_saturated_host_gets_its_batches_in_time() -> TestResult {
    let p99 = measure_p99(get_seed(), |generator, duration| {
        LoadCase::Stragglers.start_fault(generator, duration)
    })?;
    assert!(p99 <= MAX_READ_WAIT, "p99={p99:?}");
    Ok(())
}

/// Only multicasts reach the replica in time, as if it were seconds behind in verifying blocks.
#[test]
fn a_replica_that_lags_has_the_batches_of_each_block_at_its_commit() -> TestResult {
    let mut scenario = Scenario::new(get_seed(), 32, 4);
    scenario.workload.requests_per_second = 30;
    let mut simulation = start_simulation(scenario)?;
    let replica = list_replicas(&simulation, ShardId(0))[0];
    simulation.set_interceptor(build_filter(move |_, to, message| {
        let is_delayed = to == replica && !matches!(message, Message::Multicast { .. });
        Some(5 * SECOND * u32::from(is_delayed))
    }));
    // Until the others skip its turns, the replica is also a forwarder that forwards nothing.
    finalize_blocks(&mut simulation, 20)?;
    simulation.take_read_waits();
    finalize_blocks(&mut simulation, 20)?;
    let height = simulation.get_status(replica).unwrap().height;
    assert!((3..15).contains(&simulation.head().height().count_blocks_since(height)), "{height}");
    let waits = simulation.take_read_waits();
    assert!(waits.last() <= Some(&MAX_READ_WAIT), "{:?}", &waits[waits.len() - 20..]);
    Ok(())
}
