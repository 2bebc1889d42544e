//! What the other replicas of the shard report about the transactions that wait at them.
//!
//! A replica counts no report above its own backlog, and gives no reporter more of a chunk than it
//! takes itself. A false report therefore cannot push it below an equal share.

use std::collections::BTreeMap;

use basalt_types::{Height, ValidatorId};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::entry::DECLINE_CLASS;

/// A report counts for this many blocks after that of its arrival.
const REPORT_LIFETIME_BLOCKS: u64 = 1;
/// A gateway gives a transaction to two replicas, and a client's resend adds another.
const MAX_OWNERS_PERCENT: usize = 300;

/// The transactions that one replica has accepted from clients, and that have not executed.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BacklogReport {
    /// The witness bytes of each cost class and of all lower ones.
    pub cumulative_bytes: [u32; DECLINE_CLASS + 1],
    /// The number of transfers to each shard.
    pub transfer_counts: Vec<u32>,
    /// The share of the latest nonempty chunk's transactions that the replica had accepted.
    pub executed_permille: u16,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Reports {
    /// The latest report of each replica, with the head's height at its arrival.
    by_replica: BTreeMap<ValidatorId, (Height, BacklogReport)>,
    /// See [`BacklogReport::executed_permille`].
    pub own_executed_permille: u16,
}

impl Reports {
    pub fn insert_report(&mut self, from: ValidatorId, height: Height, report: BacklogReport) {
        self.by_replica.insert(from, (height, report));
    }

    pub fn remove_expired(&mut self, height: Height) {
        self.by_replica.retain(|_, (arrival, _)| {
            height.count_blocks_since(*arrival) <= REPORT_LIFETIME_BLOCKS
        });
    }

    pub fn is_empty(&self) -> bool {
        self.by_replica.is_empty()
    }

    fn iter_reports(&self) -> impl Iterator<Item = &BacklogReport> {
        self.by_replica.values().map(|(_, report)| report)
    }

    /// Returns the bytes up to `class` of each report.
    pub fn iter_bytes(&self, class: usize) -> impl Iterator<Item = usize> {
        self.iter_reports().map(move |report| report.cumulative_bytes[class] as usize)
    }

    pub fn iter_transfer_counts(&self, shard_index: usize) -> impl Iterator<Item = usize> {
        let counts =
            self.iter_reports().flat_map(move |report| report.transfer_counts.get(shard_index));
        counts.map(|&count| count as usize)
    }

    /// Returns how many of the reporters and this replica own one transaction, on average.
    fn estimate_owners_percent(&self) -> usize {
        let reported = self.iter_reports().map(|report| usize::from(report.executed_permille));
        let permille = reported.sum::<usize>() + usize::from(self.own_executed_permille);
        (permille / 10).clamp(100, MAX_OWNERS_PERCENT)
    }

    /// Returns the distinct work among `own_amount` and `amounts`, with none counted above `max_amount`.
    pub fn estimate_total(
        &self,
        own_amount: usize,
        amounts: impl Iterator<Item = usize>,
        max_amount: usize,
    ) -> usize {
        let total = own_amount + amounts.map(|amount| amount.min(max_amount)).sum::<usize>();
        (100 * total / self.estimate_owners_percent()).max(own_amount)
    }

    /// Returns this replica's max-min fair share of `window_bytes`, among the work up to `class`.
    pub fn compute_share_bytes(&self, window_bytes: usize, class: usize) -> usize {
        let mut demands = Vec::from_iter(self.iter_bytes(class));
        demands.sort_unstable();
        let mut free_bytes = window_bytes * self.estimate_owners_percent() / 100;
        for (index, demand) in demands.iter().enumerate() {
            free_bytes -= (free_bytes / (demands.len() - index + 1)).min(*demand);
        }
        free_bytes.min(window_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_reports(values: &[(u32, u16)]) -> Reports {
        let mut reports = Reports::default();
        for (id, &(byte_count, executed_permille)) in (0..).zip(values) {
            let cumulative_bytes = [byte_count; DECLINE_CLASS + 1];
            let report =
                BacklogReport { cumulative_bytes, executed_permille, ..Default::default() };
            reports.insert_report(ValidatorId(id), Height(5), report);
        }
        reports
    }

    #[test]
    fn share_is_what_small_backlogs_leave_and_at_least_an_equal_one() {
        for (values, expected_bytes) in [
            (&[][..], 1200),
            (&[(100, 0), (50, 0)], 1050),
            (&[(200, 0), (5000, 0)], 500),
            (&[(u32::MAX, 0); 3], 300),
            (&[(u32::MAX, u16::MAX); 3], 900),
        ] {
            assert_eq!(build_reports(values).compute_share_bytes(1200, 0), expected_bytes);
        }
    }

    #[test]
    fn transaction_with_two_owners_counts_once() {
        let mut reports = build_reports(&[(600, 500); 3]);
        reports.own_executed_permille = 500;
        assert_eq!(reports.estimate_total(600, reports.iter_bytes(0), 600), 1200);
        assert_eq!(reports.compute_share_bytes(1200, 0), 600);
    }

    #[test]
    fn report_expires_after_one_further_block() {
        let mut reports = build_reports(&[(600, 0)]);
        reports.remove_expired(Height(6));
        assert!(!reports.is_empty());
        reports.remove_expired(Height(7));
        assert!(reports.is_empty());
    }
}
