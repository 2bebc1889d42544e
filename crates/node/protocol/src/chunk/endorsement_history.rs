//! Which validators do not endorse chunks, according to the certificates in finalized blocks.
//!
//! A certificate shows the members of its prefix and which of them signed. It lacks the slowest
//! ones even in a healthy network, but those differ with the producer and the aggregator. A
//! validator that nearly all of its certificates lack is *silent*: stopped, slow or withholding.
//!
//! A member that misses a certificate although its committee had to grow was not merely among the
//! slowest. It is silent at once, unless it has signed another certificate of that block, or most chunks
//! were already late, as they are under overload.
//!
//! A validator that withholds only some endorsements looks like a distant one. What shows it is that
//! certificates lack more seats than the silent and the absent validators explain.
//!
//! Spare seats shorten the wait for the slowest members, but each costs three copies of the witness. A
//! network therefore gets more of them only while its certificates are early.
//!
//! This is only a hint for the first recipients of a witness, so a wrong record costs only time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use basalt_chain::{ChainHead, FULL_COMMITTEE_SIZE};
use basalt_types::{Block, Height, IncludedChunk, ValidatorId};

use super::recipients::{compute_spare_factor, covers_any_member, find_timely_record};
use crate::ProtocolConfig;

/// The weight of one certificate in a validator's miss rate.
const SAMPLE_WEIGHT: f32 = 0.125;
/// A distant validator is among the fastest members only for the producers of its own region, so it
/// can miss three of four certificates. Fifteen misses in a row exceed this rate.
const MAX_MISS_RATE: f32 = 0.86;
/// The number of certificates whose spare seats are kept.
const SPARE_SAMPLE_COUNT: usize = 64;
/// Faulty producers move this percentile only with 15% of stake, whose crash would cost as much.
const SPARE_PERCENTILE: usize = 85;
/// Committees get this share of the percentile, so that it falls unless they keep growing beyond it.
const SPARE_DISCOUNT: f64 = 0.8;
const MAX_SPARE_FACTOR: f64 = 3.0;
/// A late validator's endorsement counts for this many blocks. Under overload every other one is empty.
const LATE_SIGNER_BLOCKS: u64 = 3;
/// A block is early if it had the certificates of most shards within the timeout divided by this.
const EARLY_TIMEOUT_DIVISOR: u32 = 3;
/// This many early blocks in a row show spare capacity.
const MIN_EARLY_BLOCK_COUNT: u32 = 4;
/// Whole seats let a committee exceed its spare factor by up to this multiple.
const MAX_SPARE_ROUNDING: f64 = 1.3;

#[derive(Default)]
pub(crate) struct EndorsementHistory {
    /// The spare factor of a healthy network under load.
    min_spare_factor: f64,
    unloaded_spare_factor: f64,
    /// The number of consecutive early blocks through the head.
    early_block_count: u32,
    /// The highest height whose producers may have used `unloaded_spare_factor`.
    last_early_height: Height,
    /// Exponential averages, indexed by validator id.
    miss_rates: Vec<f32>,
    /// For each validator, the latest block that recorded it as late but had its endorsement.
    late_signers: BTreeMap<ValidatorId, Height>,
    /// The [`compute_spare_factor`] of the latest certificates, newest first.
    spare_factors: VecDeque<f64>,
    /// The latest block with timely chunks of at least half of the shards.
    unloaded_height: Height,
}

impl EndorsementHistory {
    pub fn new(config: &ProtocolConfig) -> Self {
        let [min_spare_factor, unloaded_spare_factor] =
            [config.spare_seat_percent, config.unloaded_spare_seat_percent]
                .map(|percent| f64::from(percent.max(1)) / 100.0);
        Self { min_spare_factor, unloaded_spare_factor, ..Self::default() }
    }

    /// Records the certificates of `block`, whose parent is `parent`. A member for which
    /// `is_reachable` is false was probably sent no witness.
    pub fn record_block(
        &mut self,
        parent: &ChainHead,
        block: &Block,
        is_reachable: impl Fn(ValidatorId) -> bool,
    ) {
        self.miss_rates.resize(parent.validators().validator_count(), 0.0);
        let (silent, spare_factor) = (self.list_silent(), self.estimate_spare_factor(false));
        let record = find_timely_record(parent.duties(), block);
        let first_height = block.header.height.saturating_sub(LATE_SIGNER_BLOCKS - 1);
        self.late_signers.retain(|_, height| *height >= first_height);
        // A full committee may have members that were sent no witness.
        let is_drawn =
            |chunk: &&IncludedChunk| chunk.committee != FULL_COMMITTEE_SIZE.seat_count.into();
        let (mut signers, mut replaced) = (BTreeSet::new(), BTreeSet::new());
        for chunk in block.body.chunks.iter().filter(is_drawn) {
            let (shard, height) = (chunk.header.shard, chunk.header.get_execution_height());
            let Some(duties) = parent.find_duties(height) else { continue };
            let Some(committee) = duties.find_committee(shard, chunk.committee) else { continue };
            let mut is_counted = vec![false; self.miss_rates.len()];
            let aggregators = duties.get_aggregators(shard);
            for (index, id) in committee.iter_validators().enumerate() {
                let has_signed = chunk.endorsements.signers.contains(index);
                let is_late = !duties.is_present(id)
                    || record.is_some_and(|record| !record.is_timely(id.as_index()));
                if has_signed && is_late {
                    self.late_signers.insert(id, block.header.height);
                }
                if has_signed || (is_reachable(id) && !is_late) {
                    // An aggregator signs its own certificate without sending an endorsement.
                    if !(has_signed && aggregators.contains(&id)) {
                        self.record_member(id, has_signed);
                        signers.extend(has_signed.then_some(id));
                    }
                    is_counted[id.as_index()] = has_signed || !silent.contains(&id);
                }
            }
            let prefixes = Vec::from_iter(committee.iter_prefixes(|id| is_counted[id.as_index()]));
            let Some((whole, shorter)) = prefixes.split_last() else { continue };
            self.record_spare_factor(height, compute_spare_factor(whole));
            if chunk.header.delay_blocks > 0
                && height <= self.unloaded_height.saturating_add(2)
                && let Some(first) = shorter.iter().find(|prefix| {
                    covers_any_member(prefix) && compute_spare_factor(prefix) >= spare_factor
                })
            {
                let first = committee.take_prefix(first);
                for (index, id) in first.iter_validators().enumerate() {
                    if is_counted[id.as_index()] && !chunk.endorsements.signers.contains(index) {
                        replaced.insert(id);
                    }
                }
            }
        }
        for id in replaced.difference(&signers) {
            let miss_rate = &mut self.miss_rates[id.as_index()];
            *miss_rate = miss_rate.max(MAX_MISS_RATE.next_up());
        }
        if 2 * block.body.count_timely_chunks() >= usize::from(parent.spec().shard_count()) {
            self.unloaded_height = block.header.height;
        }
        let max_ms = parent.spec().parameters().endorsement_timeout_ms / EARLY_TIMEOUT_DIVISOR;
        let early_chunks = (block.body.chunks.iter()).filter(|chunk| {
            chunk.header.delay_blocks == 0 && u32::from(chunk.certified_after_ms) <= max_ms
        });
        let is_early = 2 * early_chunks.count() > usize::from(parent.spec().shard_count());
        self.record_timing(block.header.height, is_early);
    }

    fn record_timing(&mut self, height: Height, is_early: bool) {
        self.early_block_count =
            if is_early { self.early_block_count.saturating_add(1) } else { 0 };
        if self.early_block_count >= MIN_EARLY_BLOCK_COUNT {
            // Segments leave before their parent block is final.
            self.last_early_height = height.saturating_add(2);
        }
    }

    fn record_member(&mut self, member: ValidatorId, has_signed: bool) {
        let miss_rate = &mut self.miss_rates[member.as_index()];
        *miss_rate += SAMPLE_WEIGHT * (f32::from(!has_signed) - *miss_rate);
    }

    /// Records a certificate of the execution height `height`. One that uses only the spare seats of
    /// an unloaded network must not keep them under load.
    fn record_spare_factor(&mut self, height: Height, spare_factor: f64) {
        let is_optional = height <= self.last_early_height
            && self.unloaded_spare_factor > self.min_spare_factor
            && spare_factor <= self.unloaded_spare_factor * MAX_SPARE_ROUNDING;
        self.spare_factors.truncate(SPARE_SAMPLE_COUNT - 1);
        self.spare_factors.push_front(if is_optional { 0.0 } else { spare_factor });
    }

    /// Returns the spare factor that has sufficed for most recent chunks. Early certificates raise it
    /// unless `has_outage`: they may be due to a long lead, and each spare seat then costs more copies.
    pub fn estimate_spare_factor(&self, has_outage: bool) -> f64 {
        let mut factors = Vec::from(self.spare_factors.clone());
        factors.resize(SPARE_SAMPLE_COUNT, 0.0);
        factors.sort_unstable_by(f64::total_cmp);
        let factor = factors[SPARE_SAMPLE_COUNT * SPARE_PERCENTILE / 100];
        let is_unloaded = self.early_block_count >= MIN_EARLY_BLOCK_COUNT && !has_outage;
        let unloaded_factor = if is_unloaded { self.unloaded_spare_factor } else { 0.0 };
        (SPARE_DISCOUNT * factor)
            .max(unloaded_factor)
            .clamp(self.min_spare_factor, MAX_SPARE_FACTOR)
    }

    /// Returns whether the network is loaded and recent certificates have `validator`, although their
    /// blocks record it as late.
    pub fn is_late_signer(&self, validator: ValidatorId) -> bool {
        self.early_block_count == 0 && self.late_signers.contains_key(&validator)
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
    fn spare_factor_follows_the_highest_15_percent_of_certificates() {
        for (high_count, high_factor, expected) in [(9, 2.5, 1.0), (10, 2.5, 2.0), (10, 9.0, 3.0)] {
            let mut history = EndorsementHistory { min_spare_factor: 1.0, ..Default::default() };
            (0..100).for_each(|_| history.record_spare_factor(Height(1), 1.2));
            (0..high_count).for_each(|_| history.record_spare_factor(Height(1), high_factor));
            assert_eq!(history.estimate_spare_factor(false), expected, "high_count {high_count}");
        }
    }

    #[test]
    fn additional_spare_seats_need_four_early_blocks_and_end_with_one_other() {
        for (used_factor, expected) in
            [(0.8, [0.3, 0.3, 0.3, 0.7, 0.7, 0.3]), (2.5, [0.3, 0.3, 0.3, 0.7, 2.0, 2.0])]
        {
            let mut history = EndorsementHistory::new(&ProtocolConfig::default());
            let actual = [1, 2, 3, 4, 5, 6].map(|height| {
                if height > 4 {
                    (0..64).for_each(|_| history.record_spare_factor(Height(height), used_factor));
                }
                history.record_timing(Height(height), height < 6);
                history.estimate_spare_factor(false)
            });
            assert_eq!(actual, expected, "used_factor {used_factor}");
        }
    }

    #[test]
    fn outage_ends_the_additional_spare_seats_at_once() {
        let mut history = EndorsementHistory::new(&ProtocolConfig::default());
        (1..=4).for_each(|height| history.record_timing(Height(height), true));
        let actual = [false, true].map(|has_outage| history.estimate_spare_factor(has_outage));
        assert_eq!(actual, [0.7, 0.3]);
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
