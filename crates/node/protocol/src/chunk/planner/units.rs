//! The quantities of the planner.

use std::ops::{Add, Div, Mul};
use std::time::Duration;

/// A fraction of stake, seats or work.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub(in crate::chunk) struct Share(pub f64);

impl Share {
    pub fn from_percent(percent: u8) -> Self {
        Self(f64::from(percent) / 100.0)
    }

    pub fn to_percent(self) -> u8 {
        (100.0 * self.0).round() as u8
    }

    pub fn saturating_sub(self, other: Self) -> Self {
        Self((self.0 - other.0).max(0.0))
    }
}

/// Witness bytes times the number of members that validate them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Work(pub u64);

impl Work {
    pub fn new(witness_bytes: usize, copy_count: usize) -> Self {
        Self(witness_bytes as u64 * copy_count as u64)
    }

    pub fn count_witness_bytes(self, copy_count: usize) -> usize {
        self.0 as usize / copy_count
    }
}

impl Add for Work {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

impl Mul<f64> for Work {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        Self((self.0 as f64 * factor) as u64)
    }
}

impl Div for Work {
    type Output = Share;

    fn div(self, total: Self) -> Share {
        Share(self.0 as f64 / total.0.max(1) as f64)
    }
}

impl Div<Duration> for Work {
    type Output = Throughput;

    fn div(self, time: Duration) -> Throughput {
        Throughput((self.0 as f64 / time.as_secs_f64()) as u64)
    }
}

/// [`Work`] per second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Throughput(u64);

impl Throughput {
    pub const MAX: Self = Self(u64::MAX);

    /// Returns the geometric mean with `measured`, but at least half of this value.
    pub fn blend_measurement(self, measured: Self) -> Self {
        Self(((self.0 as f64 * measured.0 as f64).sqrt() as u64).max(self.0 / 2))
    }
}

impl Mul<f64> for Throughput {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        Self((self.0 as f64 * factor) as u64)
    }
}

impl Mul<Duration> for Throughput {
    type Output = Work;

    fn mul(self, time: Duration) -> Work {
        Work(self.0) * time.as_secs_f64()
    }
}
