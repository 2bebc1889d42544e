//! Which validators acknowledge blocks, and which of them are passed over for chunk duties.
//!
//! A block counts a miss against a validator only if it has a [timely quorum](crate::Duties::has_timely_quorum)
//! of acknowledgements and its proposer did not count the previous misses. Absence takes two
//! misses, and one timely acknowledgement ends it. Two faulty proposers in a row can therefore make
//! honest validators absent, but only until the next honest block, whose turn they cannot affect.
//! That is under a third of stake, or under five ninths after five faulty proposers in a row.

use std::collections::BTreeMap;

use basalt_runtime::LedgerState;
use basalt_types::{Acknowledgements, Bitmap, ChainSpec, Height, ShardId, ValidatorId};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{EpochState, repair::RepairInput};

const ABSENT_SCORE: u8 = 2;
const MAX_SCORE: u8 = 3;
const TIMELY_DISCOUNT: u8 = 2;

/// Per-validator records, indexed by validator id.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Participation {
    pub acknowledged_heights: Vec<Height>,
    miss_scores: Vec<u8>,
    last_scoring_proposer: Option<ValidatorId>,
    /// The latest confirmation of each replica and learner, until an acknowledgement reaches its
    /// height. The chain state encodes it, from version 4 on.
    #[borsh(skip)]
    pub confirmed_heights: BTreeMap<(ShardId, ValidatorId), Height>,
}

impl Participation {
    pub fn new(validator_count: usize) -> Self {
        Self {
            acknowledged_heights: vec![Height(0); validator_count],
            miss_scores: vec![0; validator_count],
            last_scoring_proposer: None,
            confirmed_heights: BTreeMap::new(),
        }
    }

    /// Adds records for new ids. They are absent until they acknowledge a block.
    pub fn add_validators(&mut self, validator_count: usize) {
        self.acknowledged_heights.resize(validator_count, Height(0));
        self.miss_scores.resize(validator_count, MAX_SCORE);
    }

    /// Records the `acknowledgements` of `height` that a block of `proposer` carries.
    pub fn record_acknowledgements(
        &mut self,
        height: Height,
        proposer: ValidatorId,
        acknowledgements: &Acknowledgements,
        has_timely_quorum: bool,
    ) {
        let signers = &acknowledgements.aggregate.signers;
        let counts_misses = has_timely_quorum && self.last_scoring_proposer != Some(proposer);
        if counts_misses {
            self.last_scoring_proposer = Some(proposer);
        }
        for (index, score) in self.miss_scores.iter_mut().enumerate() {
            if signers.contains(index) {
                self.acknowledged_heights[index] = height;
            }
            if acknowledgements.is_timely(index) {
                *score = score.saturating_sub(TIMELY_DISCOUNT);
            } else if counts_misses {
                *score = MAX_SCORE.min(*score + 1);
            }
        }
    }

    pub fn build_repair_input<'a>(
        &'a self,
        spec: &'a ChainSpec,
        ledger: &'a LedgerState,
        epochs: &'a EpochState,
    ) -> RepairInput<'a> {
        RepairInput {
            spec,
            ledger,
            upcoming: epochs.get_upcoming_config(spec),
            acknowledged_heights: &self.acknowledged_heights,
            confirmed_heights: &self.confirmed_heights,
        }
    }

    pub fn build_absent_set(&self) -> Bitmap {
        let validator_count = self.miss_scores.len();
        let absent = (0..validator_count).filter(|&index| self.miss_scores[index] >= ABSENT_SCORE);
        Bitmap::from_indexes(validator_count, absent)
    }
}
