//! Which relays withhold witness parts, and which producers waste them, according to what this node
//! has received as a member. No peer's word counts.
//!
//! A faulty producer can make a relay miss by sending it nothing, but only for its own chunks, and a
//! suspicion costs only one redundant part for each payload. Faulty relays cannot make a payload fail,
//! because a member requests the missing parts from the producer.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use basalt_types::{Height, ValidatorId};

/// A delivery subtracts 1, so the score of a relay that misses over a third of its parts grows.
const MISS_SCORE: u8 = 2;
/// One miss reaches this, because a member meets each relay only every few blocks.
const SUSPECT_SCORE: u8 = 2;
/// A relay that has recovered is trusted again after five deliveries.
const MAX_SCORE: u8 = 6;
/// Suspects are many if they exceed the known relays divided by this.
const MANY_SUSPECTS_DIVISOR: usize = 10;
/// A producer is restricted for this long after its second wasted payload within this time. One may
/// be due to a crash.
const RESTRICTION_BLOCKS: u64 = 600;
/// The number of parts whose arrival gaps are kept.
const GAP_SAMPLE_COUNT: usize = 64;
/// Fewer lost parts among them also occur in a healthy network.
const MIN_LOST_COUNT: usize = 4;

/// What this node has observed as a member. It outlives heights.
#[derive(Default)]
pub struct RelayHistory {
    scores: BTreeMap<ValidatorId, u8>,
    /// For the latest parts of unsuspected relays, the time since the previous part of their payload.
    /// `None` is a part that never arrived.
    arrival_gaps: VecDeque<Option<Duration>>,
    /// The height of each producer's latest wasted payload, and whether that was not its first.
    wasted_payloads: BTreeMap<ValidatorId, (Height, bool)>,
}

impl RelayHistory {
    pub(super) fn record_part(&mut self, relay: ValidatorId, is_delivered: bool) {
        let score = self.scores.entry(relay).or_default();
        *score =
            if is_delivered { score.saturating_sub(1) } else { MAX_SCORE.min(*score + MISS_SCORE) };
    }

    /// Records how long a part of `relay` followed the previous one, or `None` if it never arrived.
    pub(super) fn record_arrival_gap(&mut self, relay: ValidatorId, gap: Option<Duration>) {
        if !self.is_suspect(relay) {
            self.arrival_gaps.truncate(GAP_SAMPLE_COUNT - 1);
            self.arrival_gaps.push_front(gap);
        }
    }

    /// Returns the time without a new part after which a missing one is at least twice as likely to be
    /// withheld as queued, or `None` if few recent parts were withheld.
    pub(super) fn estimate_loss_delay(&self) -> Option<Duration> {
        let mut gaps = Vec::from_iter(self.arrival_gaps.iter().flatten().copied());
        let lost_count = self.arrival_gaps.len() - gaps.len();
        gaps.sort_unstable();
        gaps.into_iter().rev().nth(lost_count / 2).filter(|_| lost_count >= MIN_LOST_COUNT)
    }

    /// Returns the longest recent gap between two parts, or `None` if a recent part never arrived.
    pub(super) fn find_longest_gap(&self) -> Option<Duration> {
        self.arrival_gaps.iter().try_fold(Duration::ZERO, |longest, &gap| Some(longest.max(gap?)))
    }

    pub(super) fn is_suspect(&self, relay: ValidatorId) -> bool {
        self.scores.get(&relay).is_some_and(|&score| score >= SUSPECT_SCORE)
    }

    /// Returns whether so many relays withhold parts that the usual standbys would often not suffice.
    pub(super) fn has_many_suspects(&self) -> bool {
        let suspect_count = self.scores.keys().filter(|&&relay| self.is_suspect(relay)).count();
        suspect_count * MANY_SUSPECTS_DIVISOR > self.scores.len()
    }

    /// Records that `producer` left this node with a payload of `height` that does not decode.
    pub(super) fn record_wasted_payload(&mut self, producer: ValidatorId, height: Height) {
        let is_repeated = self.find_waste(producer, height).is_some();
        self.wasted_payloads.insert(producer, (height, is_repeated));
    }

    /// Returns whether this node relays only small payloads of `producer` at `height`.
    pub(super) fn is_restricted(&self, producer: ValidatorId, height: Height) -> bool {
        self.find_waste(producer, height) == Some(true)
    }

    fn find_waste(&self, producer: ValidatorId, height: Height) -> Option<bool> {
        let &(latest_height, is_repeated) = self.wasted_payloads.get(&producer)?;
        (height < latest_height.saturating_add(RESTRICTION_BLOCKS)).then_some(is_repeated)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn producer_is_restricted_for_600_blocks_after_repeated_waste() {
        for (wasted_heights, height, expected) in [
            (&[5][..], 6, false),
            (&[5, 5], 604, true),
            (&[5, 5], 605, false),
            (&[5, 604], 1000, true),
            (&[5, 605], 606, false),
        ] {
            let (mut history, producer) = (RelayHistory::default(), ValidatorId(3));
            for &height in wasted_heights {
                history.record_wasted_payload(producer, Height(height));
            }
            assert_eq!(
                history.is_restricted(producer, Height(height)),
                expected,
                "{wasted_heights:?}"
            );
        }
    }

    #[test]
    fn loss_delay_falls_as_unsuspected_relays_withhold_more_parts() {
        for (lost_count, is_suspect, expected_ms) in
            [(3, false, None), (4, false, Some(98)), (20, false, Some(90)), (20, true, None)]
        {
            let (mut history, relay) = (RelayHistory::default(), ValidatorId(3));
            for gap_ms in 1..=100 {
                history.record_arrival_gap(relay, Some(Duration::from_millis(gap_ms)));
            }
            history.record_part(relay, !is_suspect);
            (0..lost_count).for_each(|_| history.record_arrival_gap(relay, None));
            assert_eq!(history.estimate_loss_delay(), expected_ms.map(Duration::from_millis));
        }
    }

    #[test]
    fn relay_is_suspect_after_a_miss_and_while_it_misses_over_a_third_of_its_parts() {
        for (samples, expected) in [
            ("-".to_string(), true),
            ("-+".to_string(), false),
            ("-++".repeat(20) + "-+", false),
            ("-+".repeat(2), true),
            ("-".repeat(50) + "++++", true),
            ("-".repeat(50) + "+++++", false),
        ] {
            let (mut history, relay) = (RelayHistory::default(), ValidatorId(3));
            samples.chars().for_each(|sample| history.record_part(relay, sample == '+'));
            assert_eq!(history.is_suspect(relay), expected, "samples {samples}");
        }
    }
}
