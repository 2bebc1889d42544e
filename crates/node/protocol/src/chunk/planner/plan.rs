//! The pure functions from observations to a plan.
//!
//! The model is `latency = fixed time + work / throughput`. The plan gives a chunk its share of the
//! work that fits between its send time and a target time for its certificate. Unreachable and
//! silent members change who gets the chunk; load changes only its size and its lead.

use std::time::Duration;

use super::observation::{
    INITIAL_DIVISOR, LEAD_TARGET_TIME, Limits, MIN_DIVISOR, MIN_REPAIR_TIME, Observation,
    TARGET_TIME,
};
use super::throughput::{
    Sample, compute_throughput_floor, estimate_throughput, iter_shard_samples,
};
use super::units::{Share, Throughput, Work};

/// Factors of the distance to `LEAD_TARGET_TIME`. A lead that is too long costs much less.
const LEAD_INCREASE_GAIN: f64 = 2.0;
const LEAD_DECREASE_GAIN: f64 = 0.25;
/// Removes a lead that is no longer needed, and the differences between the leads of nodes.
const LEAD_DECAY_PER_BLOCK: f64 = 0.15;
/// Credits may delay a certificate until this share of the endorsement timeout. It is above
/// `TARGET_TIME` because their number varies, and the next chunk would have to carry them anyway.
const CREDIT_TARGET_TIME: f64 = 0.85;
/// Full chunks aim at most this share of the endorsement timeout before `TARGET_TIME`.
const MAX_MARGIN_TIME: f64 = 0.2;
/// A shard that demands this multiple of the mean work is hot. A full chunk counts twice.
const HOT_SHARE_FACTOR: f64 = 3.0;

/// The size and timing of one chunk.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Plan {
    pub byte_budget: usize,
    /// How long before the start of the height the chunk is sent.
    pub lead_time: Duration,
    /// The same for all shards without a limit of their own.
    pub(super) common_lead_time: Duration,
    /// That lead if every parent became final in time.
    target_lead_time: Duration,
    pub(super) copy_count: usize,
    /// What all shards together may send.
    network_work: Work,
    pub(super) throughput_floor: Throughput,
    /// The repair delays of an empty chunk and of a full one.
    repair_delays: [Duration; 2],
    /// The size of both witnesses together, and the time that it adds to a latency.
    credited_byte_budget: usize,
    credited_window: Duration,
}

impl Plan {
    /// Returns the budget of a credit witness that follows `transfer_bytes`, and leaves `delay`
    /// after the planned send time.
    pub fn compute_credit_budget(&self, transfer_bytes: usize, delay: Duration) -> usize {
        let elapsed_bytes =
            self.credited_byte_budget as f64 * delay.div_duration_f64(self.credited_window);
        self.credited_byte_budget.saturating_sub(transfer_bytes.max(elapsed_bytes as usize))
    }

    /// Returns how long members wait for the next part before they pull. It grows with the expected
    /// queues, because a pull of a part that is only queued adds load.
    pub fn compute_repair_delay(&self, witness_bytes: usize) -> Duration {
        let [empty_delay, full_delay] = self.repair_delays;
        empty_delay
            .max(full_delay.mul_f64(1.0_f64.min(witness_bytes as f64 / self.byte_budget as f64)))
    }
}

/// Returns the shard's share of the network's work: at least that of the mean chunk, and twice as
/// much after an omission.
fn compute_work_share(observations: &[Observation], limits: &Limits) -> Share {
    let compute_ratio = |observation: &Observation| {
        let mean_work = observation.block?.work * (observation.included_count as f64).recip();
        Some((observation.chunk?.work / mean_work.max(limits.get_min_work())).0)
    };
    let ratio = observations.iter().rev().find_map(compute_ratio).unwrap_or(1.0).max(1.0);
    let Some(latest) = observations.last().filter(|latest| latest.block.is_some()) else {
        return Share(ratio / limits.shard_count as f64);
    };
    let weight = if latest.chunk.is_some() { ratio } else { 2.0 * ratio };
    Share(1.0_f64.min(weight / (latest.included_count + 2 * latest.omitted_count) as f64))
}

/// Validators are idle from a block's finality until the next height starts. Chunks that would be
/// late use that time before they have to shrink. The lead follows from blocks alone, because a
/// block's times mean nothing unless most shards had the same one.
fn choose_lead_time(observations: &[Observation], limits: &Limits) -> Duration {
    let Some(latest) = observations.last() else { return Duration::ZERO };
    let is_complete = latest.omitted_count == 0 && latest.included_count > 0;
    // Full chunks need the lead to grow, even while they are certified sooner than predicted.
    let unused_share = Share(1.0).saturating_sub(
        latest.block.map_or(Work(0), |block| block.work) / latest.plan.network_work,
    );
    let unused_time = limits.compute_window(latest.plan.common_lead_time).mul_f64(unused_share.0);
    let predicted_time = limits.convert_time(TARGET_TIME).saturating_sub(unused_time);
    let last_time = if is_complete { latest.last_time } else { Duration::MAX };
    let last_time = last_time.clamp(predicted_time, limits.endorsement_timeout);
    let target_time = limits.convert_time(LEAD_TARGET_TIME);
    let increase = last_time.saturating_sub(target_time).mul_f64(LEAD_INCREASE_GAIN);
    // A decrease adds to the wait of a block's transfers, so it is fast only when certificates
    // approach the start of their height, before which no block is proposed.
    let slack = target_time.saturating_sub(last_time);
    let (lead_time, max_decrease) =
        (latest.plan.target_lead_time, slack.mul_f64(LEAD_DECREASE_GAIN));
    let min_decrease = max_decrease.mul_f64(slack.div_duration_f64(target_time).powi(2));
    let decrease = lead_time.mul_f64(LEAD_DECAY_PER_BLOCK).max(min_decrease).min(max_decrease);
    (lead_time + increase).saturating_sub(decrease).min(limits.max_lead_time)
}

/// Returns how much earlier than the others the shard should send, because it is hot or slow.
fn choose_extra_lead_time(observations: &[Observation], limits: &Limits) -> Duration {
    let Some(latest) = observations.last() else { return Duration::ZERO };
    let work_ratio = compute_work_share(observations, limits).0 * limits.shard_count as f64;
    let is_hot = work_ratio * if latest.is_full { 2.0 } else { 1.0 } > HOT_SHARE_FACTOR;
    let is_slow =
        iter_shard_samples(observations, limits).last().is_some_and(|(_, shows_limit)| shows_limit);
    if (latest.is_full && is_hot) || ((latest.is_full || latest.chunk.is_none()) && is_slow) {
        return limits.max_lead_time;
    }
    // Without a backlog, a hot shard gets about twice the time of the others.
    latest.block.filter(|_| is_hot).map_or(Duration::ZERO, |block| block.time)
}

/// Returns the part of `lead_time` that a backlog leaves unused, as a margin against omissions. While
/// blocks are complete it costs no throughput, because earlier finality adds it to the next lead.
fn choose_margin_time(
    observations: &[Observation],
    limits: &Limits,
    lead_time: Duration,
) -> Duration {
    if observations.last().is_some_and(|latest| latest.is_full && latest.omitted_count == 0) {
        (lead_time / 2).min(limits.convert_time(MAX_MARGIN_TIME))
    } else {
        Duration::ZERO
    }
}

/// Returns the plan of the chunk that follows `observations`, which are oldest first.
pub(super) fn compute_plan(observations: &[Observation], limits: &Limits) -> Plan {
    let target_lead_time = choose_lead_time(observations, limits);
    let common_lead_time = target_lead_time.min(limits.available_lead_time);
    let lead_time = (common_lead_time + choose_extra_lead_time(observations, limits))
        .min(limits.available_lead_time);
    // An early block has already raised the throughput. Its whole lead would make sizes alternate.
    let previous_lead_time =
        observations.last().map_or(Duration::ZERO, |latest| latest.plan.common_lead_time);
    let window =
        limits.compute_window(lead_time - common_lead_time.saturating_sub(previous_lead_time) / 2);
    let copy_counts = observations.iter().map(|observation| observation.plan.copy_count);
    let initial_work = Work::new(
        limits.max_chunk_bytes / INITIAL_DIVISOR,
        copy_counts.fold(limits.copy_count, usize::min),
    );
    let estimate_work = |shard_count: f64, samples: &mut dyn Iterator<Item = (Sample, bool)>| {
        let initial = initial_work * shard_count / limits.compute_window(Duration::ZERO);
        estimate_throughput(initial, limits.get_min_work() * (shard_count / 2.0), samples) * window
    };
    let network_samples =
        observations.iter().filter_map(|observation| observation.build_network_sample(limits));
    let load_time =
        network_samples.clone().next_back().map_or(Duration::ZERO, |sample| sample.load_time);
    let network_work = estimate_work(
        limits.shard_count as f64,
        &mut network_samples.map(|sample| (sample, sample.is_loaded())),
    );
    let throughput_floor = observations
        .last()
        .map(|latest| compute_throughput_floor(latest, limits))
        .unwrap_or_default();
    let margin = choose_margin_time(observations, limits, common_lead_time);
    let network_work =
        (network_work * (1.0 - margin.div_duration_f64(window))).max(throughput_floor * window);
    let shard_work = estimate_work(1.0, &mut iter_shard_samples(observations, limits));
    let work = shard_work.min(network_work * compute_work_share(observations, limits).0);
    let byte_budget = work
        .count_witness_bytes(limits.copy_count)
        .clamp(limits.max_chunk_bytes / MIN_DIVISOR, limits.max_chunk_bytes);
    let credited_window = window + limits.convert_time(CREDIT_TARGET_TIME - TARGET_TIME);
    let credited_bytes = byte_budget as f64 * credited_window.div_duration_f64(window);
    Plan {
        byte_budget,
        credited_byte_budget: limits.max_chunk_bytes.min(credited_bytes as usize),
        // The wait for batches is a third of the fixed time, and also part of a delay.
        credited_window: credited_window + limits.get_fixed_time() / 3,
        lead_time,
        common_lead_time,
        target_lead_time,
        copy_count: limits.copy_count,
        throughput_floor,
        network_work,
        repair_delays: [load_time, window]
            .map(|time| limits.convert_time(MIN_REPAIR_TIME) + time / 3),
    }
}
