//! Estimates how fast the network certifies work, and how fast one shard's chunks are certified.

use std::time::Duration;

use super::observation::{Certified, LEAD_TARGET_TIME, Limits, OUTLIER_TIME, Observation};
use super::units::{Throughput, Work};
use crate::chunk::report::MAX_LOAD_SPREAD;

/// A height that uses less of its window gives only a lower bound on the throughput.
const LOADED_UTILIZATION: f64 = 0.67;
/// The share of failed work that is not exceeded while the limit shows.
const RETRY_SHARE: f64 = 0.85;
/// The share of a measured throughput that remains if a third of the validators fail.
const FLOOR_SHARE: f64 = 0.6;
const FLOOR_DECAY_PER_BLOCK: f64 = 0.995;
/// One height predicts at most this multiple of its own work.
const MAX_GROWTH_FACTOR: u32 = 4;

/// One measurement of a throughput.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    sent_work: Work,
    certified_work: Work,
    /// The time from sending to the certificates.
    latency: Duration,
    /// That without the fixed time, and what the target permitted.
    pub(super) load_time: Duration,
    window: Duration,
}

impl Sample {
    fn compute_throughput(&self) -> Throughput {
        self.certified_work / self.load_time.max(self.window / MAX_GROWTH_FACTOR)
    }

    pub(super) fn is_loaded(&self) -> bool {
        self.load_time > self.window.mul_f64(LOADED_UTILIZATION)
    }
}

impl Observation {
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
                let sent_bytes = self.report?.witness_bytes as usize * shard_count;
                (Work::new(sent_bytes, self.plan.copy_count), Work(0), limits.endorsement_timeout)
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
        let load_time = latency.saturating_sub(limits.get_fixed_time());
        let window = limits.compute_window(lead_time);
        Some(Sample { sent_work, certified_work, latency, load_time, window })
    }

    pub(super) fn build_network_sample(&self, limits: &Limits) -> Option<Sample> {
        self.build_sample(limits, self.block, limits.shard_count, self.plan.common_lead_time)
    }

    fn build_shard_sample(&self, limits: &Limits) -> Option<Sample> {
        self.build_sample(limits, self.chunk, 1, self.plan.lead_time)
    }
}

/// Estimates a throughput from `samples`, oldest first, each with whether it shows a limit. The
/// others are lower bounds. Less than `min_work` cannot have been late because of its size.
pub(super) fn estimate_throughput(
    initial: Throughput,
    min_work: Work,
    samples: impl Iterator<Item = (Sample, bool)>,
) -> Throughput {
    let (mut throughput, mut peak_work, mut ceiling) = (initial, Work(0), None);
    for (sample, shows_limit) in samples {
        peak_work = peak_work.max(sample.sent_work);
        let measured = sample.compute_throughput();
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

/// Returns the network's throughput below which late certificates are not believed to mean load.
///
/// Slow proposers, repairs and a chain behind its schedule delay chunks of any size, so smaller ones
/// would only add a backlog. The floor therefore yields only to omissions. Those count less at a
/// height without a lead, which was either the first late one or started late itself.
pub(super) fn compute_throughput_floor(latest: &Observation, limits: &Limits) -> Throughput {
    let floor = latest.plan.throughput_floor * FLOOR_DECAY_PER_BLOCK;
    let Some(sample) = latest.build_network_sample(limits) else { return floor };
    let running_count = (latest.included_count + latest.omitted_count).max(1);
    let omitted_share = 1.0 - latest.included_count as f64 / running_count as f64;
    let weight = match (sample.load_time > sample.window, latest.plan.common_lead_time.is_zero()) {
        (false, _) => 0.0,
        (true, true) => 0.1,
        (true, false) => 0.6,
    };
    (floor * (1.0 - weight * omitted_share)).max(sample.compute_throughput() * FLOOR_SHARE)
}

/// Returns the samples of the shard's own chunks. They show a limit from the second one in a row that
/// trails the other shards, because a single one is usually due to its producer.
pub(super) fn iter_shard_samples<'a>(
    observations: &'a [Observation],
    limits: &'a Limits,
) -> impl Iterator<Item = (Sample, bool)> + 'a {
    let outlier_time = limits.convert_time(OUTLIER_TIME);
    let mut previous_outlier_work = None;
    observations.iter().filter_map(move |observation| {
        let mut sample = observation.build_shard_sample(limits)?;
        // A time of 0 stands for any latency up to the lead.
        let usual_time = observation.block?.time;
        let usual_latency =
            usual_time + observation.plan.common_lead_time * u32::from(!usual_time.is_zero());
        let had_limit = previous_outlier_work.is_some()
            || observation.plan.lead_time > observation.plan.common_lead_time;
        // A fault that costs other shards their chunks says nothing about this one's size.
        let is_alone = observation.omitted_count <= usize::from(observation.chunk.is_none());
        // A chunk with same-block credits waits for the other shards, however early it was sent.
        let has_waited = observation.has_credits
            && observation.chunk.is_some_and(|chunk| chunk.time <= usual_time + outlier_time);
        let is_outlier = ((sample.is_loaded() && is_alone) || had_limit)
            && !has_waited
            && sample.latency > usual_latency + outlier_time;
        // A failure counts as that of the previous size if that failed too, because it holds the
        // backlog. Otherwise it counts as just large enough for the retries to have the previous size.
        let failure_work = sample.sent_work.max(sample.certified_work * RETRY_SHARE.recip());
        let previous_work =
            std::mem::replace(&mut previous_outlier_work, is_outlier.then_some(failure_work));
        sample.sent_work =
            previous_work.map_or(sample.sent_work, |work| work.min(sample.sent_work));
        Some((sample, is_outlier && previous_work.is_some()))
    })
}
