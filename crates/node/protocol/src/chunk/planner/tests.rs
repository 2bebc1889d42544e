//! One test for each rule of the planner.

use super::*;
use crate::Now;

/// With the default configuration, a chunk has between 109 and 27,962 operations of the initial size.
const MAX_OPERATIONS: usize = 27_962;
const MIN_OPERATIONS: usize = 109;
/// A chunk that leaves its budget unused counts as at least this many operations.
const SMALL_OPERATIONS: usize = 874;

struct TestPlanner {
    planner: Planner,
    config: ProtocolConfig,
    idle_ms: u64,
    now: Duration,
}

/// Returns a block in which every shard has a timely chunk of `size`, with a load latency of `latency_ms`.
fn build_block(size: usize, latency_ms: u64) -> Observation {
    Observation {
        operation_count: Some(size),
        mean_operation_count: size,
        reported_latency: Some(Duration::from_millis(latency_ms)),
        ..Observation::default()
    }
}

fn build_omission(age_blocks: u64) -> Observation {
    Observation { age_blocks, ..Observation::default() }
}

fn build_certificates(delay_ms: u64) -> Observation {
    Observation { certificate_delay: Some(Duration::from_millis(delay_ms)), ..build_block(10, 1) }
}

impl TestPlanner {
    /// Heights start as soon as their parents are final, so chunks have no lead.
    fn new() -> Self {
        let config = ProtocolConfig::default();
        Self { planner: Planner::new(&config), config, idle_ms: 0, now: Duration::ZERO }
    }

    fn with_idle_time() -> Self {
        Self { idle_ms: 900, ..Self::new() }
    }

    fn observe_block(&mut self, observation: Observation) -> Plan {
        let timers = Timers::new(Now { monotonic: self.now, unix_ms: 0 }, 1000);
        let idle_time = Duration::from_millis(self.idle_ms);
        self.planner.update_plan(&timers, &self.config, observation, idle_time);
        self.planner.plan()
    }

    /// Compares the budget in operations after each observation with the expected one.
    #[track_caller]
    fn check_budgets(&mut self, steps: &[(Observation, usize)]) {
        for (index, &(observation, expected)) in steps.iter().enumerate() {
            let byte_budget = self.observe_block(observation).byte_budget;
            let actual = (byte_budget as f64 / INITIAL_OPERATION_BYTES).round() as usize;
            assert_eq!(actual, expected, "step {index}");
        }
    }

    /// Sends full chunks through a network whose certificates take `fixed_ms` plus the time of their
    /// bytes. Requires sizes within a tenth of the capacity, except for the first `settling_count`.
    #[track_caller]
    fn check_convergence(&mut self, fixed_ms: usize, bytes_per_ms: usize, settling_count: usize) {
        let capacity = (CERTIFICATE_TARGET_MS as usize - fixed_ms) * bytes_per_ms;
        let send_chunk = |_| {
            // The relay allowance limits the first chunk, and the growth of later ones.
            let latest_size = self.planner.budget.get_latest_size();
            let max_size = 1400.max(4 * latest_size);
            let size = max_size.min(self.planner.plan().byte_budget / 300);
            let delay_ms = (fixed_ms + size * 300 / bytes_per_ms) as u64;
            let age_blocks = (delay_ms + 400) / 1000;
            self.observe_block(Observation { age_blocks, ..build_block(size, delay_ms) });
            size * 300
        };
        let sizes = Vec::from_iter((0..60).map(send_chunk));
        assert!(
            sizes[settling_count..].iter().all(|size| size.abs_diff(capacity) < capacity / 10),
            "capacity {capacity}, sizes {sizes:?}"
        );
    }

    #[track_caller]
    fn check_leads(&mut self, steps: &[(Observation, u64)]) {
        for (index, &(observation, expected_ms)) in steps.iter().enumerate() {
            let lead_ms = self.observe_block(observation).lead_time.as_secs_f64() * 1000.0;
            assert_eq!(lead_ms.round() as u64, expected_ms, "step {index}");
        }
    }
}

#[test]
fn budget_starts_at_the_maximum_and_then_is_the_size_that_would_meet_the_target() {
    assert_eq!(TestPlanner::new().planner.plan().byte_budget, 8 << 20);
    TestPlanner::new().check_budgets(&[
        (build_block(2000, 500), 5000),
        (build_block(5000, 1000), 6250),
        (build_block(6250, 1562), 5002),
        (build_block(5000, 10), MAX_OPERATIONS),
    ]);
}

#[test]
fn slow_small_chunk_raises_the_budget_only_by_its_own_size() {
    TestPlanner::new().check_budgets(&[
        (build_block(0, 1250), SMALL_OPERATIONS),
        (build_block(100, 1000), SMALL_OPERATIONS),
        (build_block(800, 1000), 1000),
    ]);
}

#[test]
fn idle_shard_has_room_for_a_step_even_after_a_late_chunk() {
    TestPlanner::new().check_budgets(&[
        (build_block(0, 1250), SMALL_OPERATIONS),
        (build_block(0, 250), 5 * SMALL_OPERATIONS - 1),
    ]);
}

#[test]
fn one_chunk_lowers_the_budget_by_a_bounded_factor_from_the_largest_recent_one() {
    TestPlanner::new().check_budgets(&[
        (build_block(4000, 1000), 5000),
        (build_block(0, 60_000), 2800),
        (build_block(2800, 500), 7000),
    ]);
}

#[test]
fn budget_rises_slowly_or_to_a_recent_size_while_other_shards_miss_blocks() {
    let build_loaded = |size| Observation { is_loaded: true, ..build_block(size, 125) };
    TestPlanner::new().check_budgets(&[
        (build_block(4000, 5000), 2800),
        (build_loaded(2800), 4000),
        (build_loaded(4000), 5000),
        (Observation { mean_operation_count: 9000, ..build_loaded(5000) }, 9000),
    ]);
}

#[test]
fn chunk_of_a_late_producer_leaves_the_budget_unchanged() {
    let slow = Observation { is_producer_late: true, ..build_block(2000, 2500) };
    TestPlanner::new().check_budgets(&[(build_block(2000, 500), 5000), (slow, 5000)]);
}

#[test]
fn queueing_time_counts_more_if_more_shards_build_next() {
    let build_wave = |builder_ratio| Observation { builder_ratio, ..build_block(2000, 500) };
    TestPlanner::new().check_budgets(&[(build_wave(0.5), 5000), (build_wave(3.0), 2451)]);
}

#[test]
fn chunk_without_a_report_doubles_the_budget_only_if_it_is_timely() {
    let build_unreported =
        |age_blocks| Observation { reported_latency: None, age_blocks, ..build_block(2000, 0) };
    TestPlanner::new().check_budgets(&[(build_unreported(0), 4000), (build_unreported(1), 2000)]);
}

#[test]
fn budget_halves_while_no_block_includes_a_chunk_and_recovers_quickly() {
    TestPlanner::new().check_budgets(&[
        (build_block(1000, 250), 5000),
        (build_omission(2), 5000),
        (build_omission(3), 1000),
        (build_omission(4), 500),
        (build_omission(5), 250),
        (build_omission(6), 125),
        (build_omission(7), MIN_OPERATIONS),
        (build_block(MIN_OPERATIONS, 125), 1092),
    ]);
}

#[test]
fn halt_limits_the_budget_to_a_multiple_of_the_largest_recent_chunk() {
    for (size, interval_ms, expected) in
        [(1000, 5000, 5000), (1000, 5001, 1500), (0, 5001, SMALL_OPERATIONS)]
    {
        let mut test = TestPlanner::new();
        test.observe_block(build_block(size, 250));
        test.now += Duration::from_millis(interval_ms);
        test.check_budgets(&[(build_omission(1), expected)]);
    }
}

#[test]
fn omission_of_a_timely_certificate_does_not_lower_the_budget() {
    let omission = Observation { has_timely_certificate: true, ..build_omission(3) };
    TestPlanner::new().check_budgets(&[(build_block(1000, 250), 5000), (omission, 5000)]);
}

#[test]
fn ratio_includes_the_lead_of_the_next_chunk() {
    let block = Observation { age_blocks: 1, ..build_block(1000, 1000) };
    TestPlanner::with_idle_time().check_budgets(&[(block, 1750)]);
}

#[test]
fn budget_reaches_any_capacity_within_a_few_chunks_and_stays_there() {
    for (fixed_ms, bytes_per_ms, settling_count) in
        [(10, 2500, 3), (180, 300, 5), (180, 1200, 3), (180, 4000, 3), (300, 1200, 3)]
    {
        TestPlanner::new().check_convergence(fixed_ms, bytes_per_ms, settling_count);
    }
}

#[test]
fn budget_follows_a_capacity_that_halves_and_returns() {
    let mut test = TestPlanner::new();
    for bytes_per_ms in [2000, 1000, 2000] {
        test.check_convergence(180, bytes_per_ms, 4);
    }
}

#[test]
fn own_chunk_converts_the_budget_to_bytes() {
    let mut test = TestPlanner::new();
    test.planner.record_own_chunk(MIN_SAMPLE_OPERATIONS, 100 * MIN_SAMPLE_OPERATIONS);
    test.planner.record_own_chunk(1, 5000);
    assert_eq!(test.observe_block(build_block(5000, 2500)).byte_budget, 350_000);
}

/// Returns the bytes of an operation after chunks for which blocks report each of `operation_sizes`.
fn measure_operation_bytes(operation_sizes: &[u32]) -> usize {
    let mut test = TestPlanner::new();
    for operation_bytes in operation_sizes {
        let reported_bytes = Some(1000 * operation_bytes);
        test.observe_block(Observation { reported_bytes, ..build_block(1000, 300) });
    }
    let plan = test.observe_block(Observation { age_blocks: 1, ..Observation::default() });
    (plan.expected_bytes - EMPTY_WITNESS_BYTES) / 1000
}

#[test]
fn two_reported_sizes_replace_the_own_one_within_a_bounded_factor() {
    let cases: [(&[u32], usize); 6] = [
        (&[200, 180], 200),
        (&[400, 450], 400),
        (&[200, 180, 170], 180),
        (&[200, 400], 300),
        (&[1, 1], 150),
        (&[9000, 9000], 600),
    ];
    for (operation_sizes, expected) in cases {
        assert_eq!(measure_operation_bytes(operation_sizes), expected, "{operation_sizes:?}");
    }
}

#[test]
fn one_false_reported_size_selects_one_of_the_true_ones() {
    let cases: [&[u32]; 4] = [&[1], &[9000], &[250, 1], &[250, 9000]];
    assert_eq!(cases.map(measure_operation_bytes), [300, 300, 250, 300]);
}

#[test]
fn only_late_shard_of_a_fast_network_returns_to_the_one_block_cycle_until_another_is_late() {
    let build_fast_block =
        |size, delay_ms| Observation { is_network_fast: true, ..build_block(size, delay_ms) };
    TestPlanner::new().check_budgets(&[
        (build_fast_block(1000, 500), 2500),
        (Observation { age_blocks: 1, ..build_fast_block(1000, 700) }, 700),
        (build_fast_block(700, 525), 560),
        (build_block(560, 500), 1400),
    ]);
}

#[test]
fn shard_that_was_late_once_regains_its_budget_if_other_chunks_are_slower() {
    let block = Observation { is_network_fast: true, ..build_block(1000, 500) };
    TestPlanner::new().check_budgets(&[
        (Observation { age_blocks: 1, ..block }, 840),
        (Observation { later_certificate_delay: Some(Duration::from_millis(420)), ..block }, 706),
        (Observation { later_certificate_delay: Some(Duration::from_millis(421)), ..block }, 1764),
        (block, 2500),
    ]);
}

#[test]
fn lead_moves_until_certificates_arrive_early_in_their_height() {
    TestPlanner::with_idle_time().check_leads(&[
        (build_certificates(250), 200),
        (build_certificates(450), 300),
        (build_certificates(100), 297),
        (build_certificates(60), 257),
    ]);
}

#[test]
fn lead_after_late_chunks_returns_within_three_blocks() {
    let late = build_certificates(600);
    let early = build_certificates(0);
    TestPlanner::with_idle_time().check_leads(&[
        (late, 375),
        (late, 500),
        (early, 400),
        (early, 300),
        (early, 200),
    ]);
}

#[test]
fn omitted_or_late_shard_takes_the_whole_lead() {
    TestPlanner::with_idle_time().check_leads(&[
        (build_omission(1), 500),
        (Observation { age_blocks: 1, ..build_certificates(100) }, 500),
        (build_certificates(100), 200),
    ]);
}

#[test]
fn hot_shard_takes_the_lead_that_its_certificates_need() {
    let build_hot_block =
        |size| Observation { mean_operation_count: 100, ..build_block(size, 500) };
    TestPlanner::with_idle_time()
        .check_leads(&[(build_hot_block(200), 200), (build_hot_block(201), 250)]);
}

#[test]
fn hot_lead_damps_latencies_that_alternate() {
    let build_hot_block =
        |latency_ms| Observation { mean_operation_count: 0, ..build_block(100, latency_ms) };
    let steps = [(600, 350), (750, 410), (450, 326), (750, 396), (450, 317)];
    TestPlanner::with_idle_time()
        .check_leads(&steps.map(|(latency_ms, lead_ms)| (build_hot_block(latency_ms), lead_ms)));
}

#[test]
fn hot_lead_is_between_the_common_lead_and_the_maximum() {
    for (latency_ms, expected_ms) in [(1, 200), (2000, 500)] {
        let block = Observation { mean_operation_count: 0, ..build_block(100, latency_ms) };
        TestPlanner::with_idle_time().check_leads(&[(block, expected_ms)]);
    }
}

/// Returns a loaded block in which each shard has a late chunk, and this one `factor` times the mean.
fn build_uneven_block(factor: f64) -> Observation {
    let block = build_block((1000.0 * factor) as usize, 1600);
    let certified_after = Duration::from_millis(1500);
    Observation {
        mean_operation_count: 1000,
        age_blocks: 1,
        is_loaded: true,
        certified_after,
        ..block
    }
}

#[test]
fn shard_with_over_twice_the_mean_stays_hot_in_the_blocks_between_its_chunks() {
    let (mut test, omission) =
        (TestPlanner::new(), Observation { is_loaded: true, ..build_omission(1) });
    for (factor, expected) in [(1.9, false), (2.5, true), (1.5, true), (1.2, false)] {
        let plans = Vec::from_iter(
            (0..20)
                .flat_map(|_| [build_uneven_block(factor), omission])
                .map(|one| test.observe_block(one)),
        );
        for plan in &plans[38..] {
            assert_eq!(
                (!plan.is_congested, plan.max_closing_bytes.is_some()),
                (expected, expected),
                "factor {factor}"
            );
        }
    }
}

#[test]
fn budget_of_a_hot_shard_grows_while_its_certificates_meet_the_target() {
    for (factor, certified_after_ms, expected) in
        [(4.0, 1250, 5000), (4.0, 1251, 3125), (1.0, 1250, 700)]
    {
        let certified_after = Duration::from_millis(certified_after_ms);
        let block = Observation { certified_after, ..build_uneven_block(factor) };
        TestPlanner::new().check_budgets(&[(block, expected)]);
    }
}

#[test]
fn segments_start_early_only_on_a_hot_shard_whose_block_has_early_certificates() {
    for (factor, own_ms, common_ms, expected) in
        [(4.0, 400, 400, true), (4.0, 401, 400, false), (4.0, 400, 401, false), (1.0, 0, 0, false)]
    {
        let [certified_after, common] = [own_ms, common_ms].map(Duration::from_millis);
        let block = Observation {
            certified_after,
            certificate_delay: Some(common),
            ..build_uneven_block(factor)
        };
        assert_eq!(TestPlanner::new().observe_block(block).starts_segments_early, expected);
    }
}

#[test]
fn hot_shard_may_close_a_whole_chunk_of_a_small_configured_size() {
    let mut test = TestPlanner::new();
    test.config.max_chunk_bytes = 150_000;
    let plan = test.observe_block(build_uneven_block(4.0));
    assert!(plan.max_closing_bytes >= Some(plan.byte_budget), "{plan:?}");
}

#[test]
fn few_operations_in_an_idle_network_are_not_hot() {
    let block = Observation { mean_operation_count: 0, ..build_block(MIN_SAMPLE_OPERATIONS, 500) };
    TestPlanner::with_idle_time().check_leads(&[(block, 200)]);
}

#[test]
fn lead_does_not_start_before_the_parent_is_final() {
    let block = Observation { age_blocks: 1, ..build_block(3332, 1) };
    TestPlanner { idle_ms: 300, ..TestPlanner::new() }.check_leads(&[(block, 300)]);
}

#[test]
fn repair_delay_grows_with_the_queueing_time_up_to_a_bound() {
    let delays = [240, 540, 2500]
        .map(|delay_ms| TestPlanner::new().observe_block(build_block(10, delay_ms)).repair_delay);
    assert_eq!(delays.map(|delay| delay.as_millis()), [30, 130, 446]);
}

#[test]
fn repair_delay_grows_with_unexpected_parts_by_at_most_100_ms() {
    let repair_delay = Duration::from_millis(30);
    let plan = Plan { expected_bytes: 100_000, repair_delay, ..Plan::default() };
    for (payload_bytes, expected_ms) in
        [(1, 30), (100_000, 30), (160_000, 55), (340_000, 130), (4_000_000, 130)]
    {
        assert_eq!(plan.get_repair_delay(payload_bytes, 60_000).as_millis(), expected_ms);
    }
}
