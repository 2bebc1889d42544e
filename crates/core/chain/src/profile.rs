//! The expected cost and robustness of a committee size. No safety rule depends on these estimates.

use basalt_types::{CommitteeSize, Genesis, SeatDraw, TOTAL_STAKE_SEATS};

use crate::sizing::compute_binomial_tail;

/// What a committee of one size looks like on average.
#[derive(Clone, Copy, Debug)]
pub struct CommitteeProfile {
    /// The size that the profile describes.
    pub size: CommitteeSize,
    /// Expected number of distinct validators, each of which checks the witness.
    pub member_count: f64,
    /// Number of seats that are taken to be late together.
    correlated_seats: f64,
}

impl CommitteeProfile {
    /// Computes the profile of `size` for the stakes of `genesis`.
    pub fn new(genesis: &Genesis, size: CommitteeSize) -> Self {
        let stakes = genesis.validators.iter().map(|validator| validator.stake as f64);
        let total_stake: f64 = stakes.clone().sum();
        let shares: Vec<_> = stakes.map(|stake| stake / total_stake).collect();
        // Returns the expected sum of `share ^ exponent` over the validators drawn at least once.
        let sum_drawn = |draw_count: f64, exponent: i32| -> f64 {
            let weigh = |share: &f64| share.powi(exponent) * (1.0 - (1.0 - share).powf(draw_count));
            shares.iter().map(weigh).sum()
        };
        let (seat_count, total_seats) = (f64::from(size.seat_count), f64::from(TOTAL_STAKE_SEATS));
        if size.get_draw() == SeatDraw::WithReplacement {
            return Self { size, member_count: sum_drawn(seat_count, 0), correlated_seats: 1.0 };
        }
        let (mut too_few, mut draw_count) = (0.0_f64, 16.0 * shares.len() as f64);
        while draw_count - too_few > 0.01 {
            let midpoint = too_few.midpoint(draw_count);
            if total_seats * sum_drawn(midpoint, 1) < seat_count {
                too_few = midpoint;
            } else {
                draw_count = midpoint;
            }
        }
        Self {
            size,
            member_count: sum_drawn(draw_count, 0),
            correlated_seats: total_seats * sum_drawn(draw_count, 2) / sum_drawn(draw_count, 1),
        }
    }

    /// Returns the probability of no quorum if each validator is late with `late_probability`.
    pub fn estimate_omission_risk(&self, late_probability: f64) -> f64 {
        let count_groups = |seat_count: u16| f64::from(seat_count) / self.correlated_seats;
        let group_count = count_groups(self.size.seat_count).ceil() as u16;
        let spare_count = count_groups(self.size.seat_count - self.size.quorum) as u16;
        compute_binomial_tail(group_count, spare_count + 1, late_probability)
    }
}
