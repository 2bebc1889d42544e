//! Which validators are often late.
//!
//! The chain restores a validator's duties after one timely acknowledgement, so a validator that
//! is late only at times keeps them. This local record has a longer memory. It affects only how
//! a producer plans its chunks, because faulty proposers can put any validator into it.

use basalt_types::{Acknowledgements, ChainSpec, ValidatorId};

/// Selects the last 4 blocks of a history.
const RECENT_BLOCKS_MASK: u16 = 0b1111;

/// Returns whether `history` has two separate runs of misses, or two recent misses. One earlier
/// run is a restart, which says nothing about the next block.
fn has_repeated_misses(history: u16) -> bool {
    let run_count = (history & !(history << 1)).count_ones();
    run_count >= 2 || (history & RECENT_BLOCKS_MASK).count_ones() >= 2
}

pub(crate) struct AcknowledgementHistory {
    /// One bit per block and validator, set for a late or missing acknowledgement.
    miss_histories: Vec<u16>,
}

impl AcknowledgementHistory {
    pub fn new(spec: &ChainSpec) -> Self {
        Self { miss_histories: vec![0; spec.genesis_validators().validator_count()] }
    }

    /// Ignores a record without a timely quorum, which shows only that its proposer missed messages.
    pub fn record_acknowledgements(
        &mut self,
        spec: &ChainSpec,
        acknowledgements: &Acknowledgements,
    ) {
        if acknowledgements.sum_timely_stake(spec.genesis_validators())
            < spec.genesis_validators().quorum_stake()
        {
            return;
        }
        for (index, history) in self.miss_histories.iter_mut().enumerate() {
            *history = *history << 1 | u16::from(!acknowledgements.is_timely(index));
        }
    }

    /// Iterates over the validators that are often late or missed the last block.
    pub fn iter_missing(&self) -> impl Iterator<Item = ValidatorId> {
        let histories = (0..).map(ValidatorId).zip(&self.miss_histories);
        histories
            .filter(|&(_, &history)| history & 1 == 1 || has_repeated_misses(history))
            .map(|(id, _)| id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_outage_is_forgotten_after_three_blocks_and_two_are_not() {
        for (history, expected) in [
            (0b1, false),
            (0b11, true),
            (0b111_1100, true),
            (0b111_1000, false),
            (0b101 << 13, true),
        ] {
            assert_eq!(has_repeated_misses(history), expected, "history {history:b}");
        }
    }
}
