//! Which validators do not endorse chunks, according to the certificates in finalized blocks.
//!
//! A certificate shows the members of its prefix and which of them signed. It lacks the slowest
//! ones even in a healthy network, but those differ with the producer and the aggregator. A
//! validator that nearly all of its certificates lack is *silent*: stopped, slow or withholding.
//!
//! A member that misses a certificate although its committee had to grow was not merely among the
//! slowest. It is silent at once, unless blocks were already incomplete, as they are under overload.
//!
//! A validator that withholds only some endorsements looks like a distant one. What shows it is that
//! certificates are longer than the silent validators explain.
//!
//! This is only a hint for the first recipients of a witness, so a wrong record costs only time.

use std::collections::{BTreeSet, VecDeque};

use basalt_chain::{ChainHead, Committee, Duties, FULL_COMMITTEE_SIZE};
use basalt_types::{Block, Height, IncludedChunk, ShardId, ValidatorId};

use super::recipients::find_sufficient_size;

/// The weight of one certificate in a validator's miss rate.
const SAMPLE_WEIGHT: f32 = 0.125;
/// A distant validator is among the fastest members only for the producers of its own region, so it
/// can miss three of four certificates. Fifteen misses in a row exceed this rate.
const MAX_MISS_RATE: f32 = 0.86;
/// The number of certificates whose lengths are kept.
const LENGTH_SAMPLE_COUNT: usize = 64;
/// Faulty producers move this percentile only with 15% of stake, whose crash would cost as much.
const LENGTH_PERCENTILE: usize = 85;

#[derive(Default)]
pub(crate) struct EndorsementHistory {
    /// Exponential averages, indexed by validator id.
    miss_rates: Vec<f32>,
    /// The seats of the latest certificates, newest first. A draw without replacement has more than
    /// any draw of independent seats.
    seat_counts: VecDeque<u16>,
    /// The latest block with a timely chunk of every shard.
    complete_height: Height,
}

impl EndorsementHistory {
    /// Records the certificates of `block`, whose parent is `parent`.
    pub fn record_block(&mut self, parent: &ChainHead, block: &Block) {
        self.miss_rates.resize(parent.validators().validator_count(), 0.0);
        let silent = self.list_silent();
        // A full committee may have members that were sent no witness. Its length would also let
        // faulty producers make honest ones send every witness to all validators.
        let is_drawn = |chunk: &&IncludedChunk| chunk.seat_count != FULL_COMMITTEE_SIZE.seat_count;
        for chunk in block.body.chunks.iter().filter(is_drawn) {
            self.record_length(chunk.seat_count);
            let (shard, height) = (chunk.header.shard, chunk.header.get_execution_height());
            let Some(duties) = parent.find_duties(height) else { continue };
            let Some(committee) = duties.find_committee(shard, chunk.seat_count) else { continue };
            let is_first_delay =
                chunk.header.delay_blocks > 0 && height <= self.complete_height.saturating_add(2);
            let first_count =
                is_first_delay.then(|| count_first_members(duties, shard, &committee, &silent));
            for (index, member) in committee.iter_validators().enumerate() {
                let has_signed = chunk.endorsements.signers.contains(index);
                self.record_member(member, has_signed);
                if !has_signed && Some(index) < first_count.flatten() {
                    let miss_rate = &mut self.miss_rates[member.as_index()];
                    *miss_rate = miss_rate.max(MAX_MISS_RATE.next_up());
                }
            }
        }
        if block.body.count_timely_chunks() == usize::from(parent.spec().shard_count()) {
            self.complete_height = block.header.height;
        }
    }

    fn record_member(&mut self, member: ValidatorId, has_signed: bool) {
        let miss_rate = &mut self.miss_rates[member.as_index()];
        *miss_rate += SAMPLE_WEIGHT * (f32::from(!has_signed) - *miss_rate);
    }

    fn record_length(&mut self, seat_count: u16) {
        self.seat_counts.truncate(LENGTH_SAMPLE_COUNT - 1);
        self.seat_counts.push_front(seat_count);
    }

    /// Returns a number of seats that has sufficed for most recent chunks. It is a tenth
    /// below their lengths, so that it falls unless committees keep growing beyond it.
    pub fn estimate_sufficient_seats(&self) -> u16 {
        let mut seat_counts = Vec::from(self.seat_counts.clone());
        seat_counts.resize(LENGTH_SAMPLE_COUNT, 0);
        seat_counts.sort_unstable();
        let seat_count = seat_counts[LENGTH_SAMPLE_COUNT * LENGTH_PERCENTILE / 100];
        seat_count - seat_count / 10
    }

    pub fn list_silent(&self) -> BTreeSet<ValidatorId> {
        let miss_rates = (0..).map(ValidatorId).zip(&self.miss_rates);
        miss_rates.filter(|&(_, &rate)| rate > MAX_MISS_RATE).map(|(id, _)| id).collect()
    }
}

/// Returns how many members of `committee` should have sufficed, unless it is no longer than that.
fn count_first_members(
    duties: &Duties,
    shard: ShardId,
    committee: &Committee,
    silent: &BTreeSet<ValidatorId>,
) -> Option<usize> {
    let is_counted = |id| duties.is_present(id) && !silent.contains(&id);
    let size = find_sufficient_size(duties, committee, is_counted)?;
    (size != committee.size).then(|| duties.draw_committee(shard, size.seat_count).members.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sufficient_seats_follow_the_longest_15_percent_of_certificates() {
        for (long_count, long_seat_count, expected) in
            [(9, 200, 54), (10, 200, 180), (10, 9000, 8100)]
        {
            let mut history = EndorsementHistory::default();
            (0..100).for_each(|_| history.record_length(60));
            (0..long_count).for_each(|_| history.record_length(long_seat_count));
            assert_eq!(history.estimate_sufficient_seats(), expected, "long_count {long_count}");
        }
    }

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
