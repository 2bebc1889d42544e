//! The choice of committee sizes and the report of their risk.

use std::fmt;

use basalt_chain::{CommitteeRules, FaultThreshold};
use basalt_types::{ChainSpec, CommitteeSize, Genesis, Height, ProtocolVersion};

use crate::PlanError;

/// The share of faulty stake that consensus tolerates, and committees by default.
pub const DEFAULT_FAULT_THRESHOLD: f64 = 1.0 / 3.0;

/// How a genesis gets its committee sizes.
#[derive(Clone, Debug, PartialEq)]
pub struct CommitteePolicy {
    /// Explicit `committee_sizes` of the genesis. If empty, committees may have any safe length.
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
        let required = FaultThreshold::from_share(fault_threshold)
            .ok_or(PlanError::FaultThreshold { fault_threshold })?;
        let Some(&CommitteeSize { seat_count, .. }) = self.sizes.first() else {
            genesis.committee_sizes = required.derive_genesis_sizes(genesis);
            return Ok(());
        };
        genesis.committee_sizes = self.sizes.clone();
        let tolerated = FaultThreshold::from_genesis(genesis);
        if tolerated < required && !self.allows_unsafe_sizes {
            let tolerated_stake = tolerated.to_share();
            return Err(PlanError::UnsafeCommittee {
                seat_count,
                fault_threshold,
                tolerated_stake,
            });
        }
        Ok(())
    }
}

/// The committees of a chain and the faults that they tolerate, for an operator to read.
#[derive(Clone, Debug, PartialEq)]
pub struct CommitteeReport {
    /// The only size while all proposers reveal their seeds, if the genesis fixes one.
    pub fixed_size: Option<CommitteeSize>,
    /// Largest share of faulty stake whose yearly risk is within the limit.
    pub fault_threshold: FaultThreshold,
}

impl CommitteeReport {
    /// Computes the report of the genesis validators.
    pub fn new(spec: &ChainSpec) -> Self {
        let rules = CommitteeRules::new(spec, spec.get_validator_set(Height(0)).clone());
        let table = rules.get_quorum_table(ProtocolVersion::LATEST, 0);
        Self {
            fixed_size: Some(table.round_up_size(0))
                .filter(|&size| size == table.round_up_size(u16::MAX)),
            fault_threshold: FaultThreshold::from_genesis(spec.genesis()),
        }
    }
}

impl fmt::Display for CommitteeReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "randomly drawn validators recheck every transfer")?;
        if let Some(CommitteeSize { seat_count, quorum }) = self.fixed_size {
            write!(formatter, ", in {seat_count} seats (quorum {quorum})")?;
        }
        if self.fault_threshold == FaultThreshold::ONE_THIRD {
            return write!(formatter, "; safe while under a third of stake is faulty");
        }
        let percent = 100.0 * self.fault_threshold.to_share();
        write!(formatter, "; tolerates {percent:.1}% faulty stake instead of the default third")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TestNetwork;

    fn compute_report(committee: CommitteePolicy) -> Result<CommitteeReport, PlanError> {
        let mut plan = TestNetwork::default().derive_plan()?;
        plan.committee = committee;
        Ok(CommitteeReport::new(&ChainSpec::new(plan.build_without_roots()?)?))
    }

    #[test]
    fn derives_sizes_that_tolerate_one_third_of_stake() {
        let expected =
            CommitteeReport { fixed_size: None, fault_threshold: FaultThreshold::ONE_THIRD };
        assert_eq!(compute_report(CommitteePolicy::default()), Ok(expected));
    }

    #[test]
    fn accepts_twelve_seats_only_with_lower_threshold_or_unsafe_flag() {
        let mut policy = CommitteePolicy::default();
        policy.set_seat_count(12);
        let report =
            compute_report(CommitteePolicy { fault_threshold: 0.005, ..policy.clone() }).unwrap();
        let tolerated_stake = report.fault_threshold.to_share();
        assert!((0.005..0.02).contains(&tolerated_stake), "{report}");
        assert_eq!(report.fixed_size, Some(CommitteeSize { seat_count: 12, quorum: 9 }));

        let fault_threshold = DEFAULT_FAULT_THRESHOLD;
        let expected =
            PlanError::UnsafeCommittee { seat_count: 12, fault_threshold, tolerated_stake };
        assert_eq!(compute_report(policy.clone()), Err(expected));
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
