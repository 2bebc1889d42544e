//! Which validators do not endorse chunks, according to the certificates in finalized blocks.
//!
//! A certificate shows the members of its prefix and which of them signed. It lacks the slowest
//! ones even in a healthy network, but those differ with the producer and the aggregator. A
//! validator that nearly all of its certificates lack is *silent*: stopped, slow or withholding.
//!
//! A validator that withholds only some endorsements looks like a distant one there. So a producer
//! whose committee had to grow also remembers which of its first recipients never endorsed.
//!
//! This is only a hint for the first recipients of a witness, so a wrong record costs only time.

use std::collections::BTreeSet;

use basalt_chain::{ChainHead, Committee};
use basalt_types::{Block, ValidatorId};

/// The weight of one certificate in a validator's miss rate.
const SAMPLE_WEIGHT: f32 = 0.125;
/// A distant validator is among the fastest members only for the producers of its own region, so it
/// can miss three of four certificates. Fifteen misses in a row exceed this rate.
const MAX_MISS_RATE: f32 = 0.86;
const MIN_FAILURE_SHARE: f64 = 0.08;

#[derive(Default)]
pub(crate) struct EndorsementHistory {
    /// Exponential averages, indexed by validator id.
    miss_rates: Vec<f32>,
    /// The first recipients of this node's latest certified chunk, each with whether it endorsed.
    /// Empty unless that chunk had a longer committee than the silent validators explain.
    pub own_recipients: Vec<(ValidatorId, bool)>,
}

impl EndorsementHistory {
    /// Records the certificates of `block`, whose parent is `parent`.
    pub fn record_block(&mut self, parent: &ChainHead, block: &Block) {
        self.miss_rates.resize(parent.validators().validator_count(), 0.0);
        for chunk in &block.body.chunks {
            let duties = parent.find_duties(chunk.header.get_execution_height());
            let committee = duties
                .and_then(|duties| duties.find_committee(chunk.header.shard, chunk.seat_count));
            for (index, member) in committee.iter().flat_map(Committee::iter_validators).enumerate()
            {
                self.record_member(member, chunk.endorsements.signers.contains(index));
            }
        }
    }

    fn record_member(&mut self, member: ValidatorId, has_signed: bool) {
        let miss_rate = &mut self.miss_rates[member.as_index()];
        *miss_rate += SAMPLE_WEIGHT * (f32::from(!has_signed) - *miss_rate);
    }

    /// Returns the share of the counted `own_recipients` that did not endorse, unless the usual spare
    /// seats cover it.
    pub fn find_failure_share(&self, uncounted: &BTreeSet<ValidatorId>) -> Option<f64> {
        let counted = self.own_recipients.iter().filter(|(id, _)| !uncounted.contains(id));
        let failure_count = counted.clone().filter(|(_, has_endorsed)| !has_endorsed).count();
        let share = failure_count as f64 / counted.count().max(1) as f64;
        (share >= MIN_FAILURE_SHARE).then_some(share)
    }

    pub fn list_silent(&self) -> BTreeSet<ValidatorId> {
        let miss_rates = (0..).map(ValidatorId).zip(&self.miss_rates);
        miss_rates.filter(|&(_, &rate)| rate > MAX_MISS_RATE).map(|(id, _)| id).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn validator_is_silent_only_while_it_signs_almost_no_certificate() {
        for (samples, expected) in [
            ("-".repeat(14), false),
            ("-".repeat(15), true),
            ("-".repeat(50) + "++", false),
            ("+---".repeat(20), false),
        ] {
            let mut history = EndorsementHistory { miss_rates: vec![0.0], ..Default::default() };
            samples.chars().for_each(|sample| history.record_member(ValidatorId(0), sample == '+'));
            assert_eq!(!history.list_silent().is_empty(), expected, "samples {samples}");
        }
    }
}
