//! The committee lengths that one height permits, each with its quorum.

use std::ops::RangeInclusive;

use basalt_types::{CommitteeSize, SeatDraw};

use crate::{RiskModel, RiskSchedule};

/// Maps the seat count of a committee to its quorum.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QuorumTable {
    /// Ascending, disjoint and non-empty ranges of seat counts, with their quorums.
    rows: Vec<(RangeInclusive<u16>, u16)>,
}

impl QuorumTable {
    /// Returns the prefixes of independent seats that `model` permits at `bias_level`.
    pub fn from_risk_model(model: RiskModel, schedule: RiskSchedule, bias_level: u16) -> Self {
        Self::from_sizes(&model.derive_prefix_sizes(schedule, bias_level))
    }

    /// `sizes` must be ascending and not empty.
    pub(crate) fn from_sizes(sizes: &[CommitteeSize]) -> Self {
        let build_row = |size: &CommitteeSize| (size.seat_count..=size.seat_count, size.quorum);
        Self { rows: sizes.iter().map(build_row).collect() }
    }

    /// Permits `seat_counts`, which must exceed all permitted ones.
    pub(crate) fn append_range(&mut self, seat_counts: RangeInclusive<u16>, quorum: u16) {
        if !seat_counts.is_empty() {
            self.rows.push((seat_counts, quorum));
        }
    }

    /// Returns the shortest permitted size with at least `min_seat_count` seats, or the longest.
    pub fn round_up_size(&self, min_seat_count: u16) -> CommitteeSize {
        let index =
            self.rows.partition_point(|(seat_counts, _)| *seat_counts.end() < min_seat_count);
        let (seat_counts, quorum) = &self.rows[index.min(self.rows.len() - 1)];
        let seat_count = min_seat_count.clamp(*seat_counts.start(), *seat_counts.end());
        CommitteeSize { seat_count, quorum: *quorum }
    }

    /// Returns the size with `seat_count` seats, if it is permitted.
    pub fn find_size(&self, seat_count: u16) -> Option<CommitteeSize> {
        // Prefixes usually permit every length, so the offset from the shortest is the row.
        let offset = seat_count.checked_sub(*self.rows[0].0.start())?;
        if let Some((seat_counts, quorum)) = self.rows.get(usize::from(offset))
            && seat_counts.contains(&seat_count)
        {
            return Some(CommitteeSize { seat_count, quorum: *quorum });
        }
        Some(self.round_up_size(seat_count)).filter(|size| size.seat_count == seat_count)
    }

    /// Iterates over the longest size of each permitted draw, independent seats first. Every
    /// committee is a prefix of one of these.
    pub fn iter_longest_sizes(&self) -> impl Iterator<Item = CommitteeSize> + '_ {
        [SeatDraw::WithReplacement, SeatDraw::WithoutReplacement].into_iter().filter_map(|draw| {
            let mut sizes = self.rows.iter().rev().map(|row| self.round_up_size(*row.0.end()));
            sizes.find(|size| size.get_draw() == draw)
        })
    }
}
