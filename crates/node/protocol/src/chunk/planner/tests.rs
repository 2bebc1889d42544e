use std::time::Duration;

use super::*;

const SHARD_COUNT: usize = 64;
const COPY_COUNT: usize = 53;
/// The witness size at 25,000 transfers/s.
const PEAK_BYTES: usize = 245_000;
const TIMEOUT_MS: u64 = 600;

/// The observations of one shard of the reference network.
struct Trace {
    observations: Vec<Observation>,
    limits: Limits,
}

impl Trace {
    fn new() -> Self {
        let limits = Limits {
            endorsement_timeout: Duration::from_millis(TIMEOUT_MS),
            round_trip: Duration::from_millis(150),
            max_lead_time: Duration::from_millis(400),
            available_lead_time: Duration::ZERO,
            max_chunk_bytes: 4 << 20,
            shard_count: SHARD_COUNT,
            copy_count: COPY_COUNT,
        };
        Self { observations: Vec::new(), limits }
    }

    fn from_steady_blocks(witness_bytes: usize, time_ms: u64) -> Self {
        let mut trace = Self::new();
        (0..OBSERVATION_COUNT)
            .for_each(|_| _ = trace.add_block(SHARD_COUNT, witness_bytes, time_ms));
        trace
    }

    fn compute_plan(&self) -> Plan {
        let first_index = self.observations.len().saturating_sub(OBSERVATION_COUNT);
        compute_plan(&self.observations[first_index..], &self.limits)
    }

    /// Adds a block of equal chunks. Unless it is empty, the shard's own is one of them.
    fn add_block(
        &mut self,
        included_count: usize,
        witness_bytes: usize,
        time_ms: u64,
    ) -> &mut Observation {
        let (plan, time) = (self.compute_plan(), Duration::from_millis(time_ms));
        let certify_chunks = |count| {
            (included_count > 0).then(|| Certified {
                work: Work::new(count * witness_bytes, plan.copy_count),
                time,
            })
        };
        self.observations.push_mut(Observation {
            plan,
            included_count,
            omitted_count: SHARD_COUNT - included_count,
            block: certify_chunks(included_count),
            chunk: certify_chunks(1),
            is_full: witness_bytes >= plan.byte_budget,
            has_credits: witness_bytes < plan.byte_budget,
            last_time: time,
            report: Some(ChunkReport {
                witness_bytes: witness_bytes as u32,
                ..ChunkReport::default()
            }),
        })
    }

    /// Adds full blocks of a network that takes `fixed_ms` plus a time per byte to certify them and
    /// 300 ms to vote. Returns the witness size of each, or 0 for an empty one.
    fn run_overload(
        &mut self,
        fixed_ms: u64,
        bytes_per_ms: usize,
        block_count: usize,
    ) -> Vec<usize> {
        Vec::from_iter((0..block_count).map(|_| {
            let Plan { byte_budget, lead_time, .. } = self.compute_plan();
            let latency_ms = fixed_ms + (byte_budget / bytes_per_ms) as u64;
            let time_ms = latency_ms.saturating_sub(lead_time.as_millis() as u64).min(TIMEOUT_MS);
            let included_share = usize::from(time_ms < TIMEOUT_MS);
            self.add_block(included_share * SHARD_COUNT, byte_budget, time_ms);
            self.limits.available_lead_time = Duration::from_millis(400.min(700 - time_ms));
            included_share * byte_budget
        }))
    }
}

fn set_majority_latency(observation: &mut Observation, latency_ms: u32) {
    observation.report.as_mut().unwrap().majority_latency_ms = Some(latency_ms);
}

/// Returns each block's number of chunks, their median size, and about their upper quartile time.
fn parse_blocks(csv: &str) -> impl Iterator<Item = (usize, usize, u64)> {
    csv.lines().skip(1).map(|row| {
        let fields = Vec::from_iter(row.split(',').map(|field| field.parse::<usize>().unwrap()));
        (fields[0], fields[1], (fields[2] + fields[3]) as u64 / 2)
    })
}

/// A fifth of the reference network became slow in row 10. The recorded chunks then shrank to 56 kB,
/// and were certified no sooner for it.
#[test]
fn recorded_stragglers_leave_most_of_the_budget() {
    let mut trace = Trace::new();
    for (row_index, (included_count, witness_bytes, time_ms)) in
        parse_blocks(include_str!("../../../fixtures/straggler-blocks.csv")).enumerate()
    {
        trace.limits.copy_count = if row_index > 10 { 70 } else { COPY_COUNT };
        trace.add_block(included_count, witness_bytes, time_ms);
        let byte_budget = trace.compute_plan().byte_budget;

        assert!(
            byte_budget > PEAK_BYTES * 9 / 10,
            "row_index {row_index}, byte_budget {byte_budget}"
        );
    }
}

/// The fixture has the blocks of the reference network in protocol version 1. Ten machines lost
/// power in row 20, and committees had twice the members from then on.
#[test]
fn recorded_power_loss_lowers_the_budget_only_once_certificates_are_late() {
    let mut trace = Trace::new();
    for (row_index, (included_count, witness_bytes, time_ms)) in
        parse_blocks(include_str!("../../../fixtures/power-loss-blocks.csv")).enumerate()
    {
        trace.limits.copy_count = if row_index > 20 { 2 * COPY_COUNT } else { COPY_COUNT };
        trace.add_block(included_count, witness_bytes, time_ms);
        let ratio = trace.compute_plan().byte_budget as f64 / PEAK_BYTES as f64;
        let expected = match time_ms {
            _ if row_index <= 20 => 1.5..f64::MAX,
            480.. => 0.4..1.0,
            _ => 0.4..2.0,
        };
        assert!(expected.contains(&ratio), "row_index {row_index}, ratio {ratio}");
    }
}

#[test]
fn idle_network_reaches_any_capacity_within_a_few_blocks_and_stays_there() {
    // The second network cannot carry a third of the initial budget.
    for (fixed_ms, bytes_per_ms, block_count) in
        [(10, 2500, 3), (180, 300, 5), (180, 1200, 3), (180, 4000, 3), (300, 1200, 3)]
    {
        let mut trace = Trace::from_steady_blocks(300, fixed_ms);
        trace.limits.available_lead_time = Duration::from_millis(400);
        trace.limits.round_trip = Duration::from_millis(150.min(fixed_ms - 10));
        let capacity = (700 - fixed_ms as usize) * bytes_per_ms;
        let sizes = trace.run_overload(fixed_ms, bytes_per_ms, 60);
        let is_near_capacity = |size: &usize| size.abs_diff(capacity) < capacity / 6;
        assert!(
            sizes[block_count..].iter().all(is_near_capacity),
            "capacity {capacity}, sizes {sizes:?}"
        );
    }
}

#[test]
fn budget_follows_a_capacity_that_halves_and_returns() {
    let mut trace = Trace::new();
    for bytes_per_ms in [2000, 1000, 2000] {
        let (sizes, capacity) = (trace.run_overload(180, bytes_per_ms, 20), 520 * bytes_per_ms);
        assert!(sizes[4..].iter().all(|size| size.abs_diff(capacity) < capacity / 10), "{sizes:?}");
    }
}

#[test]
fn overload_turns_lead_into_a_margin_without_smaller_chunks() {
    let mut trace = Trace::new();
    let sizes = trace.run_overload(180, 1000, 30);
    assert!(sizes[29].abs_diff(520_000) < 5000, "{sizes:?}");
    let last_time = trace.observations[29].last_time;
    assert!(last_time < Duration::from_millis(375), "last_time {last_time:?}");
}

#[test]
fn twice_the_copies_get_half_the_bytes() {
    let mut trace = Trace::from_steady_blocks(600_000, 468);
    trace.limits.copy_count *= 2;
    assert!(trace.compute_plan().byte_budget.abs_diff(300_000) < 1000);
}

#[test]
fn empty_block_lowers_the_budget_only_if_the_own_members_were_late() {
    for (majority_latency_ms, expected) in [(Some(200), 520_000..530_000), (None, 270_000..290_000)]
    {
        let mut trace = Trace::from_steady_blocks(PEAK_BYTES, 300);
        trace.add_block(0, PEAK_BYTES, 0).report.as_mut().unwrap().majority_latency_ms =
            majority_latency_ms;
        assert!(expected.contains(&trace.compute_plan().byte_budget), "{:?}", trace.compute_plan());
    }
}

#[test]
fn understated_times_do_not_multiply_the_budget() {
    let mut trace = Trace::from_steady_blocks(600_000, 468);
    set_majority_latency(trace.add_block(SHARD_COUNT, 600_000, 1), 400);
    assert!(trace.compute_plan().byte_budget < 700_000);
}

#[test]
fn late_idle_blocks_leave_the_initial_budget() {
    assert_eq!(
        Trace::from_steady_blocks(300, 590).compute_plan().byte_budget,
        Trace::new().compute_plan().byte_budget
    );
}

#[test]
fn shard_whose_producer_failed_gets_room_for_its_backlog_at_capacity() {
    let mut trace = Trace::from_steady_blocks(PEAK_BYTES, 468);
    let observation = trace.add_block(SHARD_COUNT - 1, PEAK_BYTES, 468);
    (observation.chunk, observation.report) = (None, None);
    assert!(trace.compute_plan().byte_budget > PEAK_BYTES * 19 / 10);
}

#[test]
fn hot_shard_passes_its_demand_in_its_second_full_chunk() {
    let mut trace = Trace::from_steady_blocks(PEAK_BYTES, 300);
    trace.limits.available_lead_time = Duration::from_millis(350);
    for _ in 0..2 {
        let Plan { byte_budget, lead_time, .. } = trace.compute_plan();
        let latency = Duration::from_millis(280 + byte_budget as u64 / 20_000);
        let chunk = Certified {
            work: Work::new(byte_budget, COPY_COUNT),
            time: latency.saturating_sub(lead_time),
        };
        let observation = trace.add_block(SHARD_COUNT, PEAK_BYTES, 300);
        (observation.chunk, observation.is_full) = (Some(chunk), true);
    }
    assert!(trace.compute_plan().byte_budget > 2_700_000, "{:?}", trace.compute_plan());
}

#[test]
fn hot_shard_that_waits_for_credits_keeps_its_lead_and_its_budget() {
    const HOT_BYTES: usize = 2_000_000;
    let mut trace = Trace::from_steady_blocks(PEAK_BYTES, 300);
    for block_index in 0..OBSERVATION_COUNT / 2 {
        let observation = trace.add_block(SHARD_COUNT, PEAK_BYTES, 300);
        observation.chunk.as_mut().unwrap().work = Work::new(HOT_BYTES, COPY_COUNT);
        trace.limits.available_lead_time = Duration::from_millis(300);
        let plan = trace.compute_plan();
        assert_eq!(plan.lead_time, Duration::from_millis(300), "block_index {block_index}");
    }
    trace.limits.available_lead_time = Duration::ZERO;
    assert!(trace.compute_plan().byte_budget > HOT_BYTES, "{:?}", trace.compute_plan());
}

#[test]
fn lead_falls_slowly_after_one_slow_block_and_is_restored_after_a_late_parent() {
    let mut trace = Trace::from_steady_blocks(PEAK_BYTES, 380);
    trace.limits.available_lead_time = Duration::from_millis(100);
    trace.add_block(SHARD_COUNT, PEAK_BYTES, 380).last_time = Duration::from_millis(480);
    assert_eq!(trace.compute_plan().lead_time, Duration::from_millis(100));
    trace.add_block(SHARD_COUNT, PEAK_BYTES, 280);
    trace.limits.available_lead_time = Duration::from_millis(400);
    let leads_ms = Vec::from_iter((0..12).map(|_| {
        let lead_ms = trace.compute_plan().lead_time.as_millis() as u64;
        trace.add_block(SHARD_COUNT, PEAK_BYTES, 380 - lead_ms);
        lead_ms
    }));
    assert!(leads_ms[0] > 110 && leads_ms[11] < 30, "{leads_ms:?}");
    assert!(leads_ms.windows(2).all(|pair| pair[0].abs_diff(pair[1]) <= 25), "{leads_ms:?}");
}

#[test]
fn slow_chunks_without_a_backlog_keep_the_common_send_time() {
    let mut trace = Trace::from_steady_blocks(PEAK_BYTES, 280);
    trace.limits.available_lead_time = Duration::from_millis(350);
    for _ in 0..3 {
        trace.add_block(SHARD_COUNT, PEAK_BYTES, 280).chunk.as_mut().unwrap().time =
            Duration::from_millis(400);
        assert_eq!(trace.compute_plan().lead_time, Duration::ZERO);
    }
}

#[test]
fn silent_share_outlasts_one_lucky_report_and_not_one_false_report() {
    // Each case has the silent percentages, the recorded and unreachable ones, and the expected result.
    for (silent_percents, [recorded, unreachable], expected) in [
        (&[0, 0, 0, 25][..], [0, 0], (25, true)),
        (&[0, 0, 100, 0], [0, 0], (0, true)),
        (&[20, 25, 22, 9], [0, 0], (20, true)),
        (&[0, 0, 0, 0], [30, 0], (0, false)),
        (&[0, 0, 0, 12], [20, 0], (12, false)),
        (&[0, 0, 0, 16], [20, 0], (16, true)),
        (&[0, 0, 0, 12], [10, 10], (2, true)),
        (&[0, 0, 0, 25], [33, 25], (0, false)),
    ] {
        let mut trace = Trace::new();
        for &percent in silent_percents {
            trace.add_block(SHARD_COUNT, PEAK_BYTES, 300).report.as_mut().unwrap().silent_percent =
                percent;
        }
        let losses = estimate_losses(
            &trace.observations,
            Share::from_percent(recorded),
            Share::from_percent(unreachable),
        );
        assert_eq!(
            (losses.silent_share.to_percent(), losses.confirms_records),
            expected,
            "{silent_percents:?}"
        );
    }
}
