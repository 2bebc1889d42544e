//! The choice of committee sizes and the report of their risk.

use std::fmt;

use basalt_chain::sizing;
use basalt_types::{CommitteeSize, Genesis, SeatDraw};

use crate::PlanError;

/// The share of faulty stake that consensus tolerates, and committees by default.
pub const DEFAULT_FAULT_THRESHOLD: f64 = 1.0 / 3.0;

/// How a genesis gets its committee sizes.
#[derive(Clone, Debug, PartialEq)]
pub struct CommitteePolicy {
    /// Explicit sizes. If empty, the smallest safe ones are derived.
    pub sizes: Vec<CommitteeSize>,
    /// The share of faulty stake against which committees must be safe.
    pub fault_threshold: f64,
    /// Accepts explicit `sizes` that are not safe against `fault_threshold`.
    pub allows_unsafe_sizes: bool,
}

impl Default for CommitteePolicy {
    fn default() -> Self {
        Self {
            sizes: Vec::new(),
            fault_threshold: DEFAULT_FAULT_THRESHOLD,
            allows_unsafe_sizes: false,
        }
    }
}

impl CommitteePolicy {
    /// Fixes one size of `seat_count` seats, whose quorum is more than two-thirds of them.
    pub fn set_seat_count(&mut self, seat_count: u16) {
        self.sizes = vec![CommitteeSize::new(seat_count)];
    }

    /// Sets `genesis.committee_sizes`.
    pub(crate) fn apply_to(&self, genesis: &mut Genesis) -> Result<(), PlanError> {
        let fault_threshold = self.fault_threshold;
        if !(fault_threshold > 0.0 && fault_threshold <= DEFAULT_FAULT_THRESHOLD) {
            return Err(PlanError::FaultThreshold { fault_threshold });
        }
        let Some(&CommitteeSize { seat_count, .. }) = self.sizes.first() else {
            genesis.committee_sizes = sizing::derive_committee_sizes(genesis, fault_threshold)?;
            return Ok(());
        };
        genesis.committee_sizes = self.sizes.clone();
        let yearly_risk = sizing::compute_yearly_risk(genesis, fault_threshold);
        if yearly_risk > sizing::MAX_YEARLY_RISK && !self.allows_unsafe_sizes {
            return Err(PlanError::UnsafeCommittee { seat_count, fault_threshold, yearly_risk });
        }
        Ok(())
    }
}

/// The committee sizes of a genesis and the faults that they tolerate.
#[derive(Clone, Debug, PartialEq)]
pub struct CommitteeReport {
    /// The permitted sizes.
    pub sizes: Vec<CommitteeSize>,
    /// Probability that one-third of stake captures any committee within a year.
    pub yearly_risk: f64,
    /// Largest share of faulty stake whose yearly risk is within the limit.
    pub tolerated_stake: f64,
}

impl CommitteeReport {
    /// Computes the report of `genesis`.
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            sizes: genesis.committee_sizes.clone(),
            yearly_risk: sizing::compute_yearly_risk(genesis, DEFAULT_FAULT_THRESHOLD),
            tolerated_stake: sizing::compute_tolerated_stake(genesis),
        }
    }
}

impl fmt::Display for CommitteeReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe_size =
            |size @ CommitteeSize { seat_count, quorum }: &CommitteeSize| match size.get_draw() {
                SeatDraw::WithReplacement => format!("{seat_count} seats (quorum {quorum})"),
                SeatDraw::WithoutReplacement => {
                    format!("{seat_count} seats without replacement (quorum {quorum})")
                }
            };
        write!(
            formatter,
            "{}; tolerates {:.1}% faulty stake; yearly capture risk {:.1e} at 33.3%",
            self.sizes.iter().map(describe_size).collect::<Vec<_>>().join(" or "),
            100.0 * self.tolerated_stake,
            self.yearly_risk,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TestNetwork;

    fn compute_report(committee: CommitteePolicy) -> Result<CommitteeReport, PlanError> {
        let mut plan = TestNetwork::default().derive_plan()?;
        plan.committee = committee;
        Ok(CommitteeReport::new(&plan.build_without_roots()?))
    }

    #[test]
    fn derives_sizes_that_tolerate_one_third_of_stake() {
        let report = compute_report(CommitteePolicy::default()).unwrap();
        assert!(report.yearly_risk <= sizing::MAX_YEARLY_RISK, "{report}");
        assert_eq!(report.tolerated_stake, DEFAULT_FAULT_THRESHOLD);
    }

    #[test]
    fn accepts_twelve_seats_only_with_lower_threshold_or_unsafe_flag() {
        let mut policy = CommitteePolicy::default();
        policy.set_seat_count(12);
        let fault_threshold = DEFAULT_FAULT_THRESHOLD;
        let expected =
            PlanError::UnsafeCommittee { seat_count: 12, fault_threshold, yearly_risk: 1.0 };
        assert_eq!(compute_report(policy.clone()), Err(expected));

        let report =
            compute_report(CommitteePolicy { fault_threshold: 0.005, ..policy.clone() }).unwrap();
        assert!((0.005..0.02).contains(&report.tolerated_stake), "{report}");
        assert_eq!(
            compute_report(CommitteePolicy { allows_unsafe_sizes: true, ..policy }),
            Ok(report)
        );
    }

    #[test]
    fn rejects_fault_threshold_outside_its_range() {
        for fault_threshold in [0.0, 0.34, 10.0] {
            let policy = CommitteePolicy { fault_threshold, ..CommitteePolicy::default() };
            assert_eq!(compute_report(policy), Err(PlanError::FaultThreshold { fault_threshold }));
        }
    }
}
