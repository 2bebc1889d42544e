//! Paces everything that a node sends, in total and to each region.
//!
//! A relay sends each part on many connections at once, which can overflow a shared link although
//! no connection exceeds its window. A node may send while either of two limits permits it:
//!
//! - Few bytes are unconfirmed. The host's queue is FIFO, so the acknowledgement of one record
//!   confirms that all earlier bytes, to any peer, have left it. Nodes that share a link thus fill it
//!   however uneven their work is, and a silent peer holds nothing back.
//! - It is within a multiple of its recent average rate, which needs no prompt acknowledgement.
//!
//! Both fall while the host's own transmit queue drops packets. An overflow that a peer reports lowers
//! a rate that all congested peers of its region share, which then recovers slowly at first and ever
//! faster. See `journal/congestion.md`.

use std::{
    collections::VecDeque,
    net::IpAddr,
    time::{Duration, Instant},
};

use basalt_types::PeerId;

use super::output::PacketSink;
use crate::config::Priority;

/// Time constant of the node's average rate.
const AVERAGING_SECONDS: f64 = 2.0;
/// A node starts with the first. Each overflow of the host's transmit queue selects the next one.
const NODE_LIMITS: [NodeLimits; 5] = [
    NodeLimits { gain: 12.0, min_bytes_per_second: 20e6, max_burst_bytes: 240e3 },
    NodeLimits { gain: 6.0, min_bytes_per_second: 12e6, max_burst_bytes: 60e3 },
    NodeLimits { gain: 4.0, min_bytes_per_second: 8e6, max_burst_bytes: 60e3 },
    NodeLimits { gain: 2.0, min_bytes_per_second: 4e6, max_burst_bytes: 60e3 },
    NodeLimits { gain: 1.0, min_bytes_per_second: 2e6, max_burst_bytes: 60e3 },
];
/// Six witness parts. The windows of eight nodes fit into a transmit queue of 2,000 packets.
const MAX_WINDOW_BYTES: f64 = 350e3;
/// Admits one record. With the lowest limits, only the window lets a node exceed its average rate.
const MIN_WINDOW_BYTES: f64 = 20e3;
/// The window shrinks by the bytes that it admits and the host drops, and then grows at this rate.
const WINDOW_GROWTH_BYTES_PER_SECOND: f64 = 10e3;
/// The longest backlog of a connection that may overtake witnesses despite its lower priority.
const MAX_OVERTAKING_BYTES: usize = 16 << 10;
/// Such backlogs get at most one in this many sent bytes, and at most `MAX_OVERTAKING_CREDIT` at once.
const OVERTAKING_DIVISOR: usize = 8;
const MAX_OVERTAKING_CREDIT: usize = 128 << 10;
/// The unacknowledged records of one connection whose positions are kept.
const MAX_TRACKED_RECORDS: usize = 8;
/// Each period of this length without such an overflow restores the previous limits.
const HOST_OVERFLOW_MEMORY: Duration = Duration::from_secs(30);
/// Overflows less than this apart at the lowest limits show a slow link, and not a stalled host.
const MAX_SATURATION_INTERVAL: Duration = Duration::from_secs(2);
/// The minimum time between two reads of the host's drop counters.
const HOST_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// 400 nodes at this rate fill a link of 500 Mbit/s.
const MIN_REGION_BYTES_PER_SECOND: f64 = 150e3;
/// An overflow multiplies the rate of its region by this.
const SLOWDOWN_FACTOR: f64 = 0.7;
/// Time in which the rate returns to its value before the slowdown.
const RECOVERY_TIME: Duration = Duration::from_secs(5);
/// Slowdowns less than this apart form a series. From its third, each applies the factor twice.
const MAX_SERIES_INTERVAL: Duration = Duration::from_secs(1);
/// A record leaves at once, so it holds only the bytes of this time, rounded up to a fragment.
const RECORD_SECONDS: f64 = 0.025;
/// An idle bucket releases the bytes of this time at once, up to `max_burst_bytes`.
const MAX_BURST_TIME: Duration = Duration::from_millis(12);
/// Consensus messages may exceed the rate by the bytes of this time. That is longer than any record
/// takes at the minimum rate, so they wait only for each other.
const CONSENSUS_LEAD_TIME: Duration = Duration::from_secs(1);

struct NodeLimits {
    /// The node's rate as a multiple of its average.
    gain: f64,
    min_bytes_per_second: f64,
    max_burst_bytes: f64,
}

/// A token bucket that a record may overdraw.
pub(super) struct Bucket {
    /// When the bytes sent so far would have left at the pacing rate.
    drained_at: Instant,
    burst_time: Duration,
}

impl Bucket {
    fn new(now: Instant) -> Self {
        Self { drained_at: now, burst_time: MAX_BURST_TIME }
    }

    fn charge_bytes(&mut self, byte_count: u64, rate: f64, limits: &NodeLimits, now: Instant) {
        let duration = Duration::from_secs_f64(byte_count as f64 / rate);
        self.drained_at = self.drained_at.max(now) + duration;
        self.burst_time =
            MAX_BURST_TIME.min(Duration::from_secs_f64(limits.max_burst_bytes / rate));
    }

    /// Returns when most of a burst of `priority` may leave. The remainder covers a late timer.
    pub fn get_wakeup_time(&self, priority: Priority) -> Instant {
        let lead_time = CONSENSUS_LEAD_TIME * u32::from(priority == Priority::Consensus);
        self.drained_at - lead_time - self.burst_time / 4
    }

    pub fn has_capacity(&self, priority: Priority, now: Instant) -> bool {
        self.get_wakeup_time(priority) <= now + self.burst_time * 3 / 4
    }
}

/// The records of one connection among all bytes that the node has sent.
#[derive(Default)]
pub(super) struct RecordPositions {
    /// The time of each unacknowledged record, and the node's `sent_bytes` after it.
    unacknowledged: VecDeque<(Instant, u64)>,
    /// Whether the window admitted the latest record, and not only the rate.
    pub is_latest_within_window: bool,
}

pub(super) struct NodePacer {
    bucket: Bucket,
    sent_bytes: u64,
    /// The prefix of `sent_bytes` that is known to have left the host.
    confirmed_bytes: u64,
    /// The bytes that may still overtake witnesses.
    overtaking_credit: usize,
    updated_at: Instant,
    average_bytes_per_second: f64,
    /// When the host's drops were last counted, and their number.
    host_drops: Option<(Instant, u64)>,
    /// When the host's latest overflow was found, and the index in `NODE_LIMITS` after it.
    host_overflow: (Instant, usize),
    /// Whether that overflow has closely followed another one despite the lowest limits.
    is_host_saturated: bool,
    /// When the limit of unconfirmed bytes was last reduced, and its value after that.
    window_reduction: (Instant, f64),
}

impl NodePacer {
    pub fn new(now: Instant) -> Self {
        Self {
            bucket: Bucket::new(now),
            sent_bytes: 0,
            confirmed_bytes: 0,
            overtaking_credit: 0,
            updated_at: now,
            average_bytes_per_second: 0.0,
            host_drops: None,
            host_overflow: (now, 0),
            is_host_saturated: false,
            window_reduction: (now, MAX_WINDOW_BYTES),
        }
    }

    /// Returns the bucket that limits the next record, or `None` if few bytes are unconfirmed.
    pub fn get_limiting_bucket(&self, now: Instant) -> Option<&Bucket> {
        (self.count_unconfirmed_bytes() >= self.compute_window_bytes(now)).then_some(&self.bucket)
    }

    fn count_unconfirmed_bytes(&self) -> f64 {
        (self.sent_bytes - self.confirmed_bytes) as f64
    }

    fn compute_window_bytes(&self, now: Instant) -> f64 {
        let (reduced_at, byte_count) = self.window_reduction;
        MAX_WINDOW_BYTES
            .min(byte_count + WINDOW_GROWTH_BYTES_PER_SECOND * (now - reduced_at).as_secs_f64())
    }

    /// Returns whether a backlog of `byte_count` may overtake witnesses, and if so takes its credit.
    pub fn admit_overtaking(&mut self, byte_count: usize) -> bool {
        let is_admitted =
            (1..=MAX_OVERTAKING_BYTES.min(self.overtaking_credit)).contains(&byte_count);
        self.overtaking_credit -= if is_admitted { byte_count } else { 0 };
        is_admitted
    }

    /// Adds the record that was charged last to the `positions` of its connection.
    pub fn track_record(&self, positions: &mut RecordPositions, now: Instant) {
        if positions.unacknowledged.len() < MAX_TRACKED_RECORDS {
            positions.unacknowledged.push_back((now, self.sent_bytes));
        }
    }

    /// Handles the acknowledgement of a packet that the connection of `positions` sent at `sent_at`.
    pub fn confirm_records(
        &mut self,
        positions: &mut RecordPositions,
        sent_at: Instant,
        now: Instant,
    ) {
        while let Some((_, position)) =
            positions.unacknowledged.pop_front_if(|(time, _)| *time <= sent_at)
        {
            self.confirmed_bytes = self.confirmed_bytes.max(position);
        }
        let drain_time =
            Duration::from_secs_f64(self.count_unconfirmed_bytes() / self.compute_rate(now));
        self.bucket.drained_at = self.bucket.drained_at.min(now + drain_time);
    }

    fn compute_rate(&self, now: Instant) -> f64 {
        let limits = &NODE_LIMITS[self.compute_limits_index(now)];
        limits.min_bytes_per_second.max(limits.gain * self.average_bytes_per_second)
    }

    fn compute_limits_index(&self, now: Instant) -> usize {
        let (found_at, index) = self.host_overflow;
        index.saturating_sub((now - found_at).div_duration_f64(HOST_OVERFLOW_MEMORY) as usize)
    }

    /// Handles a reported loss. Lowers the limits and returns true if the host has dropped packets
    /// since the previous check, so no peer's word alone slows the node.
    pub fn check_host_drops(&mut self, sink: &dyn PacketSink, now: Instant) -> bool {
        if self.host_drops.is_some_and(|(checked_at, _)| now < checked_at + HOST_CHECK_INTERVAL) {
            return false;
        }
        let drop_count = sink.count_host_drops();
        let previous = self.host_drops.replace((now, drop_count));
        // The first check can count drops from before the node's start, which costs one step.
        let has_overflowed = drop_count > previous.map_or(0, |(_, count)| count);
        if has_overflowed {
            let index = self.compute_limits_index(now) + 1;
            self.is_host_saturated =
                index == NODE_LIMITS.len() && now < self.host_overflow.0 + MAX_SATURATION_INTERVAL;
            self.host_overflow = (now, index.min(NODE_LIMITS.len() - 1));
        }
        has_overflowed
    }

    fn is_host_overflowing(&self, now: Instant) -> bool {
        let (found_at, limits_index) = self.host_overflow;
        limits_index > 0 && now < found_at + HOST_CHECK_INTERVAL
    }

    /// Returns whether the node's own limits deal with the current losses. A host that stalls drops
    /// packets at any rate, so slowdowns for them would continue down to the minimum.
    pub fn accounts_for_losses(&self, now: Instant) -> bool {
        self.is_host_overflowing(now) && !self.is_host_saturated
    }

    /// Handles the loss of bytes that the window has admitted, after [`Self::check_host_drops`].
    pub fn reduce_window(&mut self, lost_bytes: u64, now: Instant) {
        if self.is_host_overflowing(now) {
            self.window_reduction =
                (now, (self.compute_window_bytes(now) - lost_bytes as f64).max(MIN_WINDOW_BYTES));
        }
    }

    /// Charges `byte_count` to the node and to `region`.
    pub fn charge_bytes(&mut self, region: &mut RegionPacer, byte_count: u64, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        self.average_bytes_per_second *= (-elapsed.as_secs_f64() / AVERAGING_SECONDS).exp();
        self.average_bytes_per_second += byte_count as f64 / AVERAGING_SECONDS;
        self.sent_bytes += byte_count;
        self.overtaking_credit = MAX_OVERTAKING_CREDIT
            .min(self.overtaking_credit + byte_count as usize / OVERTAKING_DIVISOR);
        let (limits, rate) = (&NODE_LIMITS[self.compute_limits_index(now)], self.compute_rate(now));
        region.max_rate = rate;
        self.bucket.charge_bytes(byte_count, rate, limits, now);
        let region_rate = region.compute_rate(now);
        if region_rate < rate {
            region.bucket.charge_bytes(byte_count, region_rate, limits, now);
        }
    }
}

pub(super) struct RegionPacer {
    pub bucket: Bucket,
    /// The rate of the node when it last sent to the region.
    max_rate: f64,
    /// The time of the latest slowdown, and the rate after it.
    slowdown: Option<(Instant, f64)>,
    series_index: u8,
    /// The destinations whose losses caused the latest slowdowns, the newest first.
    lossy_destinations: VecDeque<Destination>,
}

/// A connected peer.
#[derive(Clone, Copy)]
pub(super) struct Destination {
    pub peer: PeerId,
    pub host: IpAddr,
    pub weight: u64,
}

impl RegionPacer {
    pub fn new(now: Instant) -> Self {
        let (bucket, lossy_destinations) = (Bucket::new(now), VecDeque::new());
        Self {
            bucket,
            max_rate: NODE_LIMITS[0].min_bytes_per_second,
            slowdown: None,
            series_index: 0,
            lossy_destinations,
        }
    }

    fn compute_rate(&self, now: Instant) -> f64 {
        let Some((slowed_at, rate)) = self.slowdown else { return self.max_rate };
        let progress = (now - slowed_at).div_duration_f64(RECOVERY_TIME);
        self.max_rate.min(rate * SLOWDOWN_FACTOR.powf(-progress.powi(2)))
    }

    pub fn compute_record_bytes(&self, now: Instant) -> usize {
        (self.compute_rate(now) * RECORD_SECONDS) as usize
    }

    /// Handles an overflow that dropped packets sent at `sent_at`. Returns whether the rate fell.
    ///
    /// A shared link drops packets to all hosts. A destination therefore counts again only after hosts
    /// with a third of the region's stake have, so that a few overloaded ones cannot hold the rate down.
    pub fn handle_overflow(
        &mut self,
        mut destination: Destination,
        region: impl Iterator<Item = Destination>,
        sent_at: Instant,
        now: Instant,
    ) -> bool {
        let Destination { peer, host, .. } = destination;
        if self.slowdown.is_some_and(|(slowed_at, _)| sent_at <= slowed_at)
            || self.lossy_destinations.iter().any(|lossy| lossy.peer == peer || lossy.host == host)
        {
            return false;
        }
        let (host_weight, region_weight) = region.fold((0, 0), |(on_host, total), other| {
            (on_host + other.weight * u64::from(other.host == host), total + other.weight)
        });
        destination.weight = host_weight;
        self.lossy_destinations.push_front(destination);
        let mut listed_weight = 0u64;
        self.lossy_destinations.retain(|lossy| {
            listed_weight = listed_weight.saturating_add(lossy.weight);
            listed_weight <= region_weight / 3
        });
        let is_in_series = self.slowdown.is_some_and(|(time, _)| now - time < MAX_SERIES_INTERVAL);
        self.series_index = if is_in_series { self.series_index.saturating_add(1) } else { 0 };
        let exponent = if self.series_index < 2 { 1 } else { 2 };
        let rate = SLOWDOWN_FACTOR.powi(exponent) * self.compute_rate(sent_at);
        self.slowdown = Some((now, rate.max(MIN_REGION_BYTES_PER_SECOND)));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report_overflow(pacer: &mut RegionPacer, peer: u16, host: u8, now: Instant) -> bool {
        let locate = |peer, host| Destination {
            peer: PeerId(peer),
            host: [127, 0, 0, host].into(),
            weight: 1,
        };
        pacer.handle_overflow(
            locate(peer, host),
            (1..=6).map(|index| locate(index.into(), index)),
            now,
            now,
        )
    }

    #[test]
    fn delays_only_writes_beyond_the_burst_allowance() {
        let now = Instant::now();
        let mut bucket = Bucket::new(now);
        let capacities = [239_000, 2000, 20_000_000].map(|byte_count| {
            bucket.charge_bytes(byte_count, 20e6, &NODE_LIMITS[0], now);
            [Priority::Consensus, Priority::Witness].map(|level| bucket.has_capacity(level, now))
        });
        assert_eq!(capacities, [[true, true], [true, false], [false, false]]);
    }

    #[test]
    fn spreads_burst_over_similar_time_at_any_load() {
        for write_count in [60, 6000] {
            let start = Instant::now();
            let (mut node, mut region) = (NodePacer::new(start), RegionPacer::new(start));
            for now in (0..=20).map(|second| start + Duration::from_secs(second)) {
                (0..write_count).for_each(|_| node.charge_bytes(&mut region, 58_000, now));
            }
            let seconds = (node.bucket.drained_at - start).as_secs_f64() - 20.0;
            assert!(
                (0.9..1.1).contains(&(seconds * NODE_LIMITS[0].gain)),
                "{write_count}: {seconds}"
            );
        }
    }

    #[test]
    fn lowers_rate_once_per_flight_and_recovers() {
        let now = Instant::now();
        let mut pacer = RegionPacer::new(now);
        assert!(report_overflow(&mut pacer, 1, 1, now));
        assert!(!report_overflow(&mut pacer, 2, 2, now));
        let now = now + Duration::from_nanos(1);
        assert!(report_overflow(&mut pacer, 2, 2, now));
        let rates = [0, 1, 2, 1000].map(|count| pacer.compute_rate(now + RECOVERY_TIME * count));
        assert_eq!(rates.map(f64::round), [9.8e6, 14e6, 20e6, 20e6]);
    }

    #[test]
    fn ignores_destination_until_a_third_of_the_stake_has_overflowed() {
        let mut now = Instant::now();
        let mut pacer = RegionPacer::new(now);
        let reports = [(1, 1), (2, 1), (1, 2), (3, 3), (1, 1), (4, 4), (1, 1)];
        let slowdowns = reports.map(|(peer, host)| {
            now += Duration::from_secs(1);
            report_overflow(&mut pacer, peer, host, now)
        });
        assert_eq!(slowdowns, [true, false, false, true, false, true, true]);
    }
}
