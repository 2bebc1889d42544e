//! The pure functions from observations to a plan.
//!
//! The model is `latency = fixed time + work / throughput`. The plan gives a chunk its share of the
//! work that fits between its send time and a target time for its certificate. Unreachable and
//! silent members change who gets the chunk; load changes only its size and its lead.

use std::time::Duration;

use super::units::{Share, Throughput, Work};
use crate::ChunkReport;
use crate::chunk::report::MAX_LOAD_SPREAD;

// These times are shares of the endorsement timeout.
/// The part of a latency that smaller chunks would not save.
const FIXED_TIME: f64 = 0.25;
/// Full chunks should be certified by this time.
const TARGET_TIME: f64 = 0.78;
/// If a block's last certificate is later, chunks are sent before their height starts.
const LEAD_TARGET_TIME: f64 = 0.68;
/// A chunk that trails the others by this much has a limit of its own.
const OUTLIER_TIME: f64 = 0.1;
const MIN_REPAIR_TIME: f64 = 0.05;

/// Factors of the distance to `LEAD_TARGET_TIME`. A lead that is too long costs much less.
const LEAD_INCREASE_GAIN: f64 = 2.0;
const LEAD_DECREASE_GAIN: f64 = 0.25;
/// A height that uses less of its window gives only a lower bound on the throughput.
const LOADED_UTILIZATION: f64 = 0.67;
/// The share of failed work that is not exceeded while the limit shows.
const RETRY_SHARE: f64 = 0.85;
/// One height predicts at most this multiple of its own work.
const MAX_GROWTH_FACTOR: u32 = 4;
/// The largest chunk divided by these is the budget without measurements, and the lowest budget.
const INITIAL_DIVISOR: usize = 8;
const MIN_DIVISOR: usize = 128;
/// The number of reports whose median outlasts one that is false or lucky.
const REPORT_COUNT: usize = 5;
const MAX_SILENT_SHARE: Share = Share(1.0 / 3.0);

/// Certified work, with its time from the start of the height.
#[derive(Clone, Copy, Debug)]
pub(super) struct Certified {
    pub work: Work,
    pub time: Duration,
}

/// What one height showed to the replicas of one shard.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::chunk) struct Observation {
    /// What this replica had planned for the height.
    pub(super) plan: Plan,
    pub(super) included_count: usize,
    /// The shards that have no chunk and are not stalled.
    pub(super) omitted_count: usize,
    /// All included chunks, with the time by which three quarters were certified.
    pub(super) block: Option<Certified>,
    /// The shard's own chunk.
    pub(super) chunk: Option<Certified>,
    /// The time of the last certificate.
    pub(super) last_time: Duration,
    pub(super) report: Option<ChunkReport>,
}

/// The limits of the next chunk.
#[derive(Clone, Copy, Debug)]
pub(super) struct Limits {
    pub endorsement_timeout: Duration,
    pub max_lead_time: Duration,
    pub max_chunk_bytes: usize,
    pub shard_count: usize,
    pub copy_count: usize,
}

/// The size and timing of one chunk.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Plan {
    pub byte_budget: usize,
    /// How long before the start of the height the chunk is sent.
    pub lead_time: Duration,
    /// The same for all shards without a limit of their own.
    pub(super) common_lead_time: Duration,
    pub(super) copy_count: usize,
    /// The repair delays of an empty chunk and of a full one.
    repair_delays: [Duration; 2],
}

impl Plan {
    /// Returns how long members wait for the next part before they pull. It grows with the expected
    /// queues, because a pull of a part that is only queued adds load.
    pub fn compute_repair_delay(&self, witness_bytes: usize) -> Duration {
        let [empty_delay, full_delay] = self.repair_delays;
        empty_delay
            .max(full_delay.mul_f64(1.0_f64.min(witness_bytes as f64 / self.byte_budget as f64)))
    }
}

/// The endorsements that the next chunk must do without.
#[derive(Debug, PartialEq)]
pub(in crate::chunk) struct Losses {
    /// The share of reachable seats that will not endorse, whatever the load.
    pub silent_share: Share,
    /// Whether the validators that blocks record as missing are likely to be among those.
    pub confirms_records: bool,
}

/// Blocks record `recorded_share` of stake as missing, of which `unreachable_share` fails pings.
pub(in crate::chunk) fn estimate_losses(
    observations: &[Observation],
    recorded_share: Share,
    unreachable_share: Share,
) -> Losses {
    let get_silent_share = |report: ChunkReport| {
        let excluded_share =
            unreachable_share.saturating_sub(Share::from_percent(report.unreachable_percent));
        Share::from_percent(report.silent_percent).saturating_sub(excluded_share).0
    };
    let reports = observations.iter().rev().filter_map(|observation| observation.report);
    let mut shares = Vec::from_iter(reports.map(get_silent_share));
    shares.resize(REPORT_COUNT, 0.0);
    let latest_share = shares[0];
    shares.sort_by(f64::total_cmp);
    let is_confirmed = |report: ChunkReport| {
        2.0 * Share::from_percent(report.silent_percent.saturating_add(report.unreachable_percent))
            .0
            >= recorded_share.0
    };
    Losses {
        silent_share: Share(latest_share.max(shares[REPORT_COUNT / 2]).min(MAX_SILENT_SHARE.0)),
        confirms_records: observations
            .last()
            .and_then(|latest| latest.report)
            .is_none_or(is_confirmed),
    }
}

/// One measurement of a throughput.
#[derive(Clone, Copy)]
struct Sample {
    sent_work: Work,
    certified_work: Work,
    /// The time from sending to the certificates.
    latency: Duration,
    /// That without the fixed time, and what the target permitted.
    load_time: Duration,
    window: Duration,
}

impl Sample {
    fn is_loaded(&self) -> bool {
        self.load_time > self.window.mul_f64(LOADED_UTILIZATION)
    }
}

impl Limits {
    fn convert_time(&self, share: f64) -> Duration {
        self.endorsement_timeout.mul_f64(share)
    }

    fn compute_window(&self, lead_time: Duration) -> Duration {
        lead_time + self.convert_time(TARGET_TIME - FIXED_TIME)
    }

    fn get_min_work(&self) -> Work {
        Work::new(self.max_chunk_bytes / MIN_DIVISOR, self.copy_count)
    }
}

impl Observation {
    /// Returns the work of the shard's own chunk, even if the block omits it.
    fn find_sent_work(&self) -> Option<Work> {
        let reported = self
            .report
            .map(|report| Work::new(report.witness_bytes as usize, self.plan.copy_count));
        self.chunk.map(|chunk| chunk.work).or(reported)
    }

    /// Returns the sample of `shard_count` chunks, of which `certified` are included. There is none
    /// if the producer was silent or found that load does not explain the time.
    fn build_sample(
        &self,
        limits: &Limits,
        certified: Option<Certified>,
        shard_count: usize,
        lead_time: Duration,
    ) -> Option<Sample> {
        let (sent_work, certified_work, time) = match certified {
            Some(Certified { work, time }) => (work, work, time.min(limits.endorsement_timeout)),
            None => {
                (self.find_sent_work()? * shard_count as f64, Work(0), limits.endorsement_timeout)
            }
        };
        let mut latency = lead_time + time;
        if let Some(majority_ms) = self.report.and_then(|report| report.majority_latency_ms) {
            let majority_latency = Duration::from_millis(majority_ms.into());
            if time.is_zero() {
                latency = latency.min(MAX_LOAD_SPREAD * majority_latency);
            }
            if latency
                > (MAX_LOAD_SPREAD * majority_latency).max(limits.convert_time(LEAD_TARGET_TIME))
            {
                return None;
            }
            // The proposer may also understate the times.
            latency = latency
                .max(majority_latency.min(lead_time + limits.convert_time(LEAD_TARGET_TIME)));
        }
        let load_time = latency.saturating_sub(limits.convert_time(FIXED_TIME));
        let window = limits.compute_window(lead_time);
        Some(Sample { sent_work, certified_work, latency, load_time, window })
    }

    fn build_network_sample(&self, limits: &Limits) -> Option<Sample> {
        self.build_sample(limits, self.block, limits.shard_count, self.plan.common_lead_time)
    }

    fn build_shard_sample(&self, limits: &Limits) -> Option<Sample> {
        self.build_sample(limits, self.chunk, 1, self.plan.lead_time)
    }
}

/// Estimates a throughput from `samples`, oldest first, each with whether it shows a limit. The
/// others are lower bounds. Less than `min_work` cannot have been late because of its size.
fn estimate_throughput(
    initial: Throughput,
    min_work: Work,
    samples: impl Iterator<Item = (Sample, bool)>,
) -> Throughput {
    let (mut throughput, mut peak_work, mut ceiling) = (initial, Work(0), None);
    for (sample, shows_limit) in samples {
        peak_work = peak_work.max(sample.sent_work);
        let measured =
            sample.certified_work / sample.load_time.max(sample.window / MAX_GROWTH_FACTOR);
        if !shows_limit || peak_work < min_work {
            (throughput, ceiling) = (throughput.max(measured), None);
            continue;
        }
        // An estimate above anything that was tried would take several heights to fall.
        let tried = throughput.min(measured.max(peak_work / sample.window));
        throughput = tried.blend_measurement(measured).min(ceiling.unwrap_or(Throughput::MAX));
        if sample.certified_work == Work(0) {
            // Times give no warning of some limits, such as the queue of a link.
            ceiling = Some(throughput.max(sample.sent_work * RETRY_SHARE / sample.window));
        }
    }
    throughput
}

/// Returns the samples of the shard's own chunks. They show a limit from the second one in a row that
/// trails the other shards, because a single one is usually due to its producer.
fn iter_shard_samples<'a>(
    observations: &'a [Observation],
    limits: &'a Limits,
) -> impl Iterator<Item = (Sample, bool)> + 'a {
    let mut previous_outlier_work = None;
    observations.iter().filter_map(move |observation| {
        let mut sample = observation.build_shard_sample(limits)?;
        // A time of 0 stands for any latency up to the lead.
        let usual_time = observation.block?.time;
        let usual_latency =
            usual_time + observation.plan.common_lead_time * u32::from(!usual_time.is_zero());
        let had_limit = previous_outlier_work.is_some()
            || observation.plan.lead_time > observation.plan.common_lead_time;
        let is_outlier = (sample.is_loaded() || had_limit)
            && sample.latency > usual_latency + limits.convert_time(OUTLIER_TIME);
        let previous_work =
            std::mem::replace(&mut previous_outlier_work, is_outlier.then_some(sample.sent_work));
        // The second chunk also holds the backlog of the first.
        sample.sent_work =
            previous_work.map_or(sample.sent_work, |work| work.min(sample.sent_work));
        Some((sample, is_outlier && previous_work.is_some()))
    })
}

/// Returns the shard's share of the network's work: at least that of the mean chunk, and twice as
/// much after an omission.
fn compute_work_share(observations: &[Observation], limits: &Limits) -> Share {
    let (Some(latest), Some(mean_work)) = (
        observations.last(),
        observations.iter().rev().find_map(|observation| {
            Some(observation.block?.work * (observation.included_count as f64).recip())
        }),
    ) else {
        return Share((limits.shard_count as f64).recip());
    };
    let mean_work = mean_work.max(limits.get_min_work());
    let sent_work = observations.iter().rev().find_map(Observation::find_sent_work);
    let own_work = sent_work.unwrap_or_default().max(mean_work);
    let total_work = mean_work * (latest.included_count + 2 * latest.omitted_count) as f64;
    match latest.chunk {
        Some(_) => own_work / total_work,
        None => {
            (own_work * 2.0)
                / total_work.max(own_work * 2.0).max(mean_work * limits.shard_count as f64)
        }
    }
}

/// Validators are idle from a block's finality until the next height starts. Chunks that would be
/// late use that time before they have to shrink. The lead follows from blocks alone, because a
/// block's times mean nothing unless most shards had the same one.
fn choose_lead_time(observations: &[Observation], limits: &Limits) -> Duration {
    let Some(latest) = observations.last() else { return Duration::ZERO };
    let is_complete = latest.omitted_count == 0 && latest.included_count > 0;
    let last_time =
        if is_complete { latest.last_time } else { Duration::MAX }.min(limits.endorsement_timeout);
    let target_time = limits.convert_time(LEAD_TARGET_TIME);
    let increase = last_time.saturating_sub(target_time).mul_f64(LEAD_INCREASE_GAIN);
    let decrease = target_time.saturating_sub(last_time).mul_f64(LEAD_DECREASE_GAIN);
    (latest.plan.common_lead_time + increase).saturating_sub(decrease).min(limits.max_lead_time)
}

/// Returns the plan of the chunk that follows `observations`, which are oldest first.
pub(super) fn compute_plan(observations: &[Observation], limits: &Limits) -> Plan {
    let common_lead_time = choose_lead_time(observations, limits);
    let has_own_limit =
        iter_shard_samples(observations, limits).any(|(_, shows_limit)| shows_limit);
    let lead_time = if has_own_limit { limits.max_lead_time } else { common_lead_time };
    let window = limits.compute_window(lead_time);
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
    let shard_work = estimate_work(1.0, &mut iter_shard_samples(observations, limits));
    let work = shard_work.min(network_work * compute_work_share(observations, limits).0);
    Plan {
        byte_budget: work
            .count_witness_bytes(limits.copy_count)
            .clamp(limits.max_chunk_bytes / MIN_DIVISOR, limits.max_chunk_bytes),
        lead_time,
        common_lead_time,
        copy_count: limits.copy_count,
        repair_delays: [load_time, window]
            .map(|time| limits.convert_time(MIN_REPAIR_TIME) + time / 3),
    }
}
