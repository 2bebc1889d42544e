//! Which validators are often late.
//!
//! The chain restores a validator's duties after one timely acknowledgement, so a validator that
//! stalls intermittently keeps them. This local record has a longer memory. It affects only which
//! parts a producer sends first and how it plans its chunks.

use basalt_types::{Acknowledgements, ChainSpec, ValidatorId};

/// Number of misses in the last 16 blocks that make a validator unreliable.
const UNRELIABLE_MISS_COUNT: u32 = 2;

pub(crate) struct Punctuality {
    /// One bit per block and validator, set for a late or missing acknowledgement.
    miss_histories: Vec<u16>,
}

impl Punctuality {
    pub fn new(spec: &ChainSpec) -> Self {
        Self { miss_histories: vec![0; spec.validator_count()] }
    }

    pub fn record_acknowledgements(&mut self, acknowledgements: &Acknowledgements) {
        for (index, history) in self.miss_histories.iter_mut().enumerate() {
            *history = *history << 1 | u16::from(!acknowledgements.is_timely(index));
        }
    }

    pub fn is_unreliable(&self, validator: ValidatorId) -> bool {
        self.miss_histories[validator.as_index()].count_ones() >= UNRELIABLE_MISS_COUNT
    }

    /// Returns the share of stake that is unreliable or missed the last block.
    pub fn compute_missing_share(&self, spec: &ChainSpec) -> f64 {
        let is_missing = |&id: &ValidatorId| {
            self.is_unreliable(id) || self.miss_histories[id.as_index()] & 1 == 1
        };
        spec.sum_stake(spec.iter_validators().filter(is_missing)) as f64 / spec.total_stake() as f64
    }
}
