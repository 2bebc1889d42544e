//! Limits the CPU time that one peer or one source address can take.

use std::{
    collections::HashMap,
    net::IpAddr,
    time::{Duration, Instant},
};

/// The input of one peer, in units: a datagram, a read of a TCP socket, a message, or
/// `BYTES_PER_UNIT` in one datagram or read. The largest rate of sync data needs under 30,000.
pub(crate) const PEER_INPUT: Rate = Rate { per_second: 100_000, burst_count: 100_000 };
const BYTES_PER_UNIT: usize = 2048;
/// The same for a QUIC connection whose handshake has not finished.
pub(crate) const HANDSHAKE_INPUT: Rate = Rate { per_second: 50, burst_count: 200 };
/// The inbound handshakes of one peer. Its backoff allows about one a second.
pub(crate) const PEER_HANDSHAKES: Rate = Rate { per_second: 2, burst_count: 20 };
/// The failed handshakes of one source, which many peers may share.
pub(crate) const SOURCE_FAILURES_PER_SECOND: u32 = 50;

#[derive(Clone, Copy)]
pub(crate) struct Rate {
    pub per_second: u32,
    pub burst_count: u32,
}

/// Returns the units of one datagram or read of `byte_count`.
pub(crate) fn count_input_units(byte_count: usize) -> u32 {
    1 + (byte_count / BYTES_PER_UNIT) as u32
}

/// A token bucket that may be overdrawn, because a cost is often known only after the work.
pub(crate) struct RateLimit {
    rate: Rate,
    /// The time that the bucket needed at `updated_at` to be full again.
    refill_time: Duration,
    updated_at: Option<Instant>,
}

impl RateLimit {
    pub fn new(rate: Rate) -> Self {
        Self { rate, refill_time: Duration::ZERO, updated_at: None }
    }

    fn convert_units(&self, unit_count: u32) -> Duration {
        Duration::from_secs(1) / self.rate.per_second * unit_count
    }

    /// Refills the bucket, and returns the time until it has one unit.
    pub fn compute_delay(&mut self, now: Instant) -> Duration {
        let updated_at = self.updated_at.unwrap_or(now);
        self.refill_time = self.refill_time.saturating_sub(now - updated_at);
        self.updated_at = Some(updated_at.max(now));
        self.refill_time.saturating_sub(self.convert_units(self.rate.burst_count - 1))
    }

    /// Takes `unit_count` as of the latest refill.
    pub fn charge_units(&mut self, unit_count: u32) {
        self.refill_time += self.convert_units(unit_count);
    }

    /// Takes `unit_count` and returns true, unless the bucket is empty.
    pub fn admit_units(&mut self, unit_count: u32, now: Instant) -> bool {
        let is_admitted = self.compute_delay(now).is_zero();
        self.charge_units(if is_admitted { unit_count } else { 0 });
        is_admitted
    }
}

/// An IP address, or `None` for all addresses that could be forged.
pub(crate) type Source = Option<IpAddr>;

/// The recent failed handshakes of each source. A peer is unknown until its handshake has cost its
/// CPU time, so only the source can be refused sooner.
pub(crate) struct SourceFailures {
    rate: Rate,
    limits: HashMap<Source, RateLimit>,
}

impl SourceFailures {
    pub fn new(burst_count: u32) -> Self {
        let rate = Rate { per_second: SOURCE_FAILURES_PER_SECOND, burst_count };
        Self { rate, limits: HashMap::new() }
    }

    pub fn record_failure(&mut self, source: Source, now: Instant) {
        self.limits.retain(|_, limit| {
            limit.compute_delay(now);
            !limit.refill_time.is_zero()
        });
        let limit = self.limits.entry(source).or_insert_with(|| RateLimit::new(self.rate));
        limit.compute_delay(now);
        limit.charge_units(1);
    }

    pub fn is_exhausted(&mut self, source: Source, now: Instant) -> bool {
        self.limits.get_mut(&source).is_some_and(|limit| !limit.compute_delay(now).is_zero())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admits_burst_then_rate_and_repays_overdraft() {
        let (mut limit, start) = (RateLimit::new(PEER_HANDSHAKES), Instant::now());
        let admitted_counts = [0, 499, 1000, 60_000].map(|offset_ms| {
            let now = start + Duration::from_millis(offset_ms);
            (0..100).filter(|_| limit.admit_units(1, now)).count()
        });
        assert_eq!(admitted_counts, [20, 0, 2, 20]);
        limit.charge_units(3);
        assert_eq!(limit.compute_delay(start + Duration::from_secs(60)), Duration::from_secs(2));
    }

    #[test]
    fn exhausts_only_the_failing_source_and_forgets_it() {
        let (mut failures, now) = (SourceFailures::new(3), Instant::now());
        let [failing, other] = [1, 2].map(|host| Some(IpAddr::from([127, 0, 0, host])));
        (0..3).for_each(|_| failures.record_failure(None, now));
        for _ in 0..3 {
            assert!(!failures.is_exhausted(failing, now));
            failures.record_failure(failing, now);
        }
        assert!(failures.is_exhausted(failing, now) && !failures.is_exhausted(other, now));
        failures.record_failure(other, now + Duration::from_secs(1));
        assert_eq!(Vec::from_iter(failures.limits.into_keys()), [other]);
    }
}
