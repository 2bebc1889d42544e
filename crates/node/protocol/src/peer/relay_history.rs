//! Which relays withhold witness parts, according to what this node has received as a member.
//!
//! No peer's word counts. A faulty producer can make a relay miss by sending it nothing, but only for
//! its own chunks, and a suspicion costs only one redundant part for each payload.

use std::collections::BTreeMap;

use basalt_types::ValidatorId;

/// A delivery subtracts 1, so the score of a relay that misses over a third of its parts grows.
const MISS_SCORE: u8 = 2;
/// One miss stays below this.
const SUSPECT_SCORE: u8 = 3;
/// A relay that has recovered is trusted again after four deliveries.
const MAX_SCORE: u8 = 6;

#[derive(Default)]
pub(crate) struct RelayHistory {
    scores: BTreeMap<ValidatorId, u8>,
}

impl RelayHistory {
    pub fn record_part(&mut self, relay: ValidatorId, is_delivered: bool) {
        let score = self.scores.entry(relay).or_default();
        *score =
            if is_delivered { score.saturating_sub(1) } else { MAX_SCORE.min(*score + MISS_SCORE) };
    }

    pub fn is_suspect(&self, relay: ValidatorId) -> bool {
        self.scores.get(&relay).is_some_and(|&score| score >= SUSPECT_SCORE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relay_is_suspect_while_it_misses_over_a_third_of_its_parts() {
        for (samples, expected) in [
            ("-".to_string(), false),
            ("--".to_string(), true),
            ("-++".repeat(20) + "-", false),
            ("-+".repeat(3), true),
            ("-".repeat(50) + "+++", true),
            ("-".repeat(50) + "++++", false),
        ] {
            let (mut history, relay) = (RelayHistory::default(), ValidatorId(3));
            samples.chars().for_each(|sample| history.record_part(relay, sample == '+'));
            assert_eq!(history.is_suspect(relay), expected, "samples {samples}");
        }
    }
}
