//! Which validators are much slower than most, by their own measurements.
//!
//! A block waits for the last of all shards' producers and relays, so those must not include the slowest
//! machines. One late acknowledgement shows little of that, and a validator alone cannot tell a slow
//! machine from a loaded network. Each therefore reports its average, and the proposer compares them.
//!
//! A false report moves its sender's duties, as silence would. Those of a third of stake can lower the
//! median to the honest quartile, and [`MIN_TIMELY_SHARE`] still keeps its duties. Up to 47% of that is faulty.

use std::time::Duration;

use basalt_kernel::Timers;
use basalt_types::ValidatorId;
use borsh::{BorshDeserialize, BorshSerialize};

/// The unit of a report, in thousandths of the block interval.
const UNIT_MS: u32 = 2;
/// The weight that the earlier samples keep after a block interval.
const DECAY_PER_INTERVAL: f64 = 0.8;
/// A present validator is slow above this multiple of the median plus this many units, and an absent
/// one above the second pair. Smaller differences delay a block less than the uneven relaying would.
const THRESHOLDS: [(f64, f64); 2] = [(1.25, 9.0), (1.1, 5.0)];
/// The bounds on the share of a region's stake that may be slow. The rest takes over its relaying.
const MIN_SLOW_SHARE: f64 = 0.15;
const MAX_SLOW_SHARE: f64 = 0.45;
/// The share of the running stake that stays timely. A block counts misses only with a timely quorum.
const MIN_TIMELY_SHARE: f64 = 0.7;

/// What a validator says about its speed when it acknowledges a block. Release 0.4.0 decodes only
/// [`Self::UNKNOWN`] and [`Self::STALLING`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SpeedReport(u8);

impl SpeedReport {
    /// It has no measurement.
    pub const UNKNOWN: Self = Self(0);
    /// It asks to be recorded as late, and so to be passed over for duties.
    pub const STALLING: Self = Self(1);
    const FIRST_LATENCY: u8 = 2;

    fn find_latency_units(self) -> Option<u8> {
        self.0.checked_sub(Self::FIRST_LATENCY)
    }
}

/// The average time from a complete witness to this validator's endorsement. Old samples lose weight
/// only against newer ones, because a small validator is in few committees.
#[derive(Default)]
pub(crate) struct LatencyAverage {
    units: f64,
    weight: f64,
    updated_at: Duration,
}

impl LatencyAverage {
    pub fn record_sample(&mut self, timers: &Timers, started_at: Duration) {
        let age = timers.now() - std::mem::replace(&mut self.updated_at, timers.now());
        let interval_count = age.div_duration_f64(timers.scale_ms(1000));
        self.weight = self.weight * DECAY_PER_INTERVAL.powf(interval_count) + 1.0;
        let sample = (timers.now() - started_at).div_duration_f64(timers.scale_ms(UNIT_MS));
        self.units += (sample - self.units) / self.weight;
    }

    pub fn build_report(&self) -> SpeedReport {
        let report = SpeedReport((self.units as u8).saturating_add(SpeedReport::FIRST_LATENCY));
        if self.weight > 0.0 { report } else { SpeedReport::UNKNOWN }
    }
}

/// A timely acknowledgement.
pub(super) struct Signer {
    pub id: ValidatorId,
    pub stake: u64,
    pub region_index: usize,
    pub is_present: bool,
    pub report: SpeedReport,
}

/// Returns those of the timely `signers` that are slow, the slowest first.
pub(super) fn list_slow_signers(
    signers: &[Signer],
    region_stakes: &[u64],
    running_stake: u64,
) -> Vec<ValidatorId> {
    let running_stake = running_stake as f64;
    let mut timely_stake: f64 = signers.iter().map(|signer| signer.stake as f64).sum();
    let mut reports = Vec::from_iter(
        signers.iter().filter_map(|signer| Some((signer.report.find_latency_units()?, signer))),
    );
    reports.sort_by_key(|&(units, _)| units);
    let mut faster_stake = 0.0;
    let median = reports.iter().find_map(|&(units, signer)| {
        faster_stake += signer.stake as f64;
        (faster_stake > running_stake / 2.0).then_some(f64::from(units))
    });
    let Some(median) = median else { return Vec::new() };
    let (mut slow_signers, mut slow_stakes) = (Vec::new(), vec![0.0; region_stakes.len()]);
    for (units, signer) in reports.into_iter().rev() {
        let (factor, margin) = THRESHOLDS[usize::from(!signer.is_present)];
        let (units, stake) = (f64::from(units), signer.stake as f64);
        // The relaying of the rest of the region then grows by no more than this signer is slower.
        let max_share = (1.0 - (median + margin) / units).clamp(MIN_SLOW_SHARE, MAX_SLOW_SHARE);
        let slow_stake = &mut slow_stakes[signer.region_index];
        if units > median * factor + margin
            && *slow_stake + stake <= max_share * region_stakes[signer.region_index] as f64
            && timely_stake - stake >= MIN_TIMELY_SHARE * running_stake
        {
            *slow_stake += stake;
            timely_stake -= stake;
            slow_signers.push(signer.id);
        }
    }
    slow_signers
}

#[cfg(test)]
mod tests {
    use basalt_kernel::Now;

    use super::*;

    #[test]
    fn slow_signers_exceed_the_median_and_leave_a_timely_quorum() {
        // Each of 20 validators has 5% of stake, in two alternating regions. The others report 20, and a
        // negative latency is that of an absent validator.
        for (latencies, signer_count, running_stake, expected) in [
            (&[34, 35][..], 20, 100, &[1][..]),
            (&[-27, -28], 20, 100, &[1]),
            (&[35, 20, 36], 20, 100, &[2]),
            (&[91, 20, 92, 20, 93, 20, 94, 20, 95], 20, 100, &[8, 6, 4, 2]),
            (&[91, 92, 93, 94], 17, 100, &[3, 2, 1]),
            (&[90], 14, 100, &[]),
            (&[91, 92, 93], 15, 100, &[2]),
            (&[91, 92, 93], 15, 75, &[2, 1, 0]),
            (&[0; 6], 20, 100, &[]),
            (&[90; 20], 20, 100, &[]),
        ] {
            let all_latencies = latencies.iter().chain(std::iter::repeat(&20));
            let signers = Vec::from_iter((0..signer_count).zip(all_latencies).map(
                |(id, &units): (_, &i8)| Signer {
                    id: ValidatorId(id),
                    stake: 5,
                    region_index: usize::from(id % 2),
                    is_present: units >= 0,
                    report: SpeedReport(units.unsigned_abs() + SpeedReport::FIRST_LATENCY),
                },
            ));
            let slow = Vec::from_iter(
                list_slow_signers(&signers, &[50, 50], running_stake).into_iter().map(|id| id.0),
            );
            assert_eq!(slow, expected, "latencies={latencies:?}");
        }
    }

    /// The limit in the README: 33 of the 70 validators that keep their duties are faulty.
    #[test]
    fn false_reports_of_a_third_of_stake_leave_it_at_most_47_percent_of_the_timely_stake() {
        for (honest_step, expected_slow_count) in [(0, 0), (3, 30)] {
            let signers = Vec::from_iter((0..100u8).map(|id| Signer {
                id: ValidatorId(id.into()),
                stake: 1,
                region_index: 0,
                is_present: true,
                report: SpeedReport(
                    SpeedReport::FIRST_LATENCY
                        + id.checked_sub(33).map_or(0, |index| 20 + honest_step * index),
                ),
            }));
            assert_eq!(list_slow_signers(&signers, &[100], 100).len(), expected_slow_count);
        }
    }

    #[test]
    fn average_prefers_recent_samples_and_saturates() {
        for (samples_ms, expected_units) in [
            (&[][..], None),
            (&[(1000, 40), (1000, 80)], Some(30)),
            (&[(1000, 40), (11_000, 80)], Some(38)),
            (&[(9000, 9000)], Some(253)),
        ] {
            let mut average = LatencyAverage::default();
            for &(end_ms, latency_ms) in samples_ms {
                let monotonic = Duration::from_millis(end_ms);
                let timers = Timers::new(Now { monotonic, unix_ms: 0 }, 1000);
                average.record_sample(&timers, Duration::from_millis(end_ms - latency_ms));
            }
            assert_eq!(average.build_report().find_latency_units(), expected_units);
        }
    }
}
