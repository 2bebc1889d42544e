//! The probability that faulty validators hold a quorum of independently drawn seats.
//!
//! Block validity depends on these results, so they use exact integers and no floating point.

use basalt_types::CommitteeSize;
use num_bigint::BigUint;

use crate::seed::LEVEL_WEIGHT;

/// Denominator of shares of stake and of seats. One third and decimal percentages are exact.
pub const SHARE_DENOMINATOR: u32 = 3_000_000;
/// A regional table ends here. Its two-thirds quorums would need thousands of seats.
const MAX_REGIONAL_MISSING_SEATS: u16 = 24;

/// How a table divides its risk among the numbers of missing seats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RiskSchedule {
    /// Each number gets the same portion of the unused risk.
    Uniform,
    /// The low numbers of a healthy network get larger portions.
    Declining,
    /// Like `Declining`, for a table that only supplements another.
    Regional,
}

impl RiskSchedule {
    /// `missing_count` may use one part in the returned number of the risk that is still unused.
    fn get_portion_divisor(self, missing_count: u16) -> u32 {
        match self {
            Self::Uniform => 32,
            Self::Declining | Self::Regional => 8 + u32::from(missing_count / 4),
        }
    }

    fn get_max_missing_count(self) -> u16 {
        if self == Self::Regional { MAX_REGIONAL_MISSING_SEATS } else { u16::MAX }
    }
}

/// An adversary, and the risk that is accepted for one committee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RiskModel {
    /// Probability that a seat is faulty, over [`SHARE_DENOMINATOR`]. It must be below two-thirds,
    /// and at most one half unless the schedule is [`RiskSchedule::Regional`].
    pub faulty_seat_share: u32,
    /// At bias level 0, one in this many committees may be captured.
    pub draws_per_capture: u128,
}

impl RiskModel {
    /// Returns the numerator and denominator of the accepted risk at `bias_level`.
    fn compute_max_risk(self, bias_level: u16) -> (BigUint, BigUint) {
        let [numerator, denominator] =
            LEVEL_WEIGHT.map(|base| BigUint::from(base).pow(bias_level.into()));
        (numerator, denominator * self.draws_per_capture)
    }

    /// Returns whether the capture probabilities of `sizes` add up to an accepted risk.
    pub(crate) fn accepts_sizes(self, sizes: &[CommitteeSize], bias_level: u16) -> bool {
        let max_seat_count = sizes.iter().map(|size| size.seat_count).max().unwrap_or(0);
        let compute_scale =
            |seat_count: u16| BigUint::from(SHARE_DENOMINATOR).pow(seat_count.into());
        let scale_tail = |&size: &CommitteeSize| {
            self.compute_tail(size) * compute_scale(max_seat_count - size.seat_count)
        };
        let (numerator, denominator) = self.compute_max_risk(bias_level);
        sizes.iter().map(scale_tail).sum::<BigUint>() * denominator
            <= numerator * compute_scale(max_seat_count)
    }

    /// Returns the capture probability of `size`, times `SHARE_DENOMINATOR ^ size.seat_count`.
    fn compute_tail(self, CommitteeSize { seat_count, quorum }: CommitteeSize) -> BigUint {
        let honest_share = u64::from(SHARE_DENOMINATOR - self.faulty_seat_share);
        let (mut sum, mut term) = (BigUint::ZERO, BigUint::from(1_u8));
        for faulty_count in (quorum..=seat_count).rev() {
            sum = sum * self.faulty_seat_share + &term;
            term = term * (honest_share * u64::from(faulty_count))
                / (u32::from(seat_count - faulty_count) + 1);
        }
        sum * BigUint::from(self.faulty_seat_share).pow(quorum.into())
    }

    /// Returns consecutive prefix lengths with quorums above two-thirds, such that the probability
    /// that any of them is captured is an accepted risk. The longest is half as long again as the
    /// first that needs only two-thirds, so that a chunk has a chance with nearly a third missing.
    ///
    /// Some prefix is captured exactly if, for some `missing_count`, the faulty seats reach its
    /// quorum while only that many seats are honest. Each quorum is the lowest for which the draws
    /// that first do so fit into a portion of the unused risk.
    pub(crate) fn derive_prefix_sizes(
        self,
        schedule: RiskSchedule,
        bias_level: u16,
    ) -> Vec<CommitteeSize> {
        // Both are scaled by the same factor, which grows by `SHARE_DENOMINATOR` with each seat.
        let (mut unused_risk, mut sequence_probability) = self.compute_max_risk(bias_level);
        // Element `k` counts the uncaptured sequences of `k` faulty and `missing_count` honest seats.
        let mut sequence_counts: Vec<BigUint> = Vec::new();
        let mut sizes: Vec<CommitteeSize> = Vec::new();
        let (mut missing_count, mut max_missing_count, mut quorum) =
            (0, schedule.get_max_missing_count(), 0);
        while missing_count <= max_missing_count {
            let mut sequence_count = BigUint::from(missing_count == 0);
            for count in &mut sequence_counts {
                sequence_count += &*count;
                count.clone_from(&sequence_count);
            }
            let mut risk = &sequence_count * &sequence_probability;
            let portion_divisor = schedule.get_portion_divisor(missing_count);
            while quorum <= 2 * missing_count || &risk * portion_divisor > unused_risk {
                quorum += 1;
                sequence_counts.push(sequence_count.clone());
                sequence_probability *= self.faulty_seat_share;
                risk *= self.faulty_seat_share;
                unused_risk *= SHARE_DENOMINATOR;
                if missing_count > 0 {
                    // One more seat and one more endorsement than the previous length add no risk.
                    sizes.push(CommitteeSize { seat_count: quorum + missing_count - 1, quorum });
                }
            }
            sizes.push(CommitteeSize { seat_count: quorum + missing_count, quorum });
            if quorum == 2 * missing_count + 1 {
                max_missing_count = max_missing_count.min(missing_count + missing_count / 2);
            }
            unused_risk = (unused_risk - risk) * SHARE_DENOMINATOR;
            sequence_probability *= SHARE_DENOMINATOR - self.faulty_seat_share;
            missing_count += 1;
        }
        sizes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_a_size_exactly_up_to_its_binomial_tail() {
        // The tail is (220 * 8 + 66 * 4 + 12 * 2 + 1) / 3^12, or one in 259.4.
        let size = CommitteeSize { seat_count: 12, quorum: 9 };
        for (sizes, bias_level, max_draw_count) in
            [(&[size][..], 0, 259), (&[size; 2], 0, 129), (&[size], 1, 210)]
        {
            let is_accepted = |draws_per_capture| {
                RiskModel { faulty_seat_share: SHARE_DENOMINATOR / 3, draws_per_capture }
                    .accepts_sizes(sizes, bias_level)
            };
            assert!(is_accepted(max_draw_count) && !is_accepted(max_draw_count + 1));
        }
    }
}
