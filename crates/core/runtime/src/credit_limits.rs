//! How many credits a shard may be sent, and how many it must apply.
//!
//! `M` is `min_applied_credits`. A header's `credit_demands` has, for each other shard, the
//! distinct credits of all the producer's candidates, at most `max_batch_credits`. Its own element
//! is the credit window `W`, at most `M`: 0 counts as 4,096, and other values as at least 64, or from version 5 on
//! twice the units that it grants to payments: 288 with 64 shards. A
//! producer declares the window that its byte budget carries. It declares less than 4,096 only
//! after overdue credits have exceeded that budget, and then half of what it carries, because such
//! a chunk takes two blocks.
//!
//! A version-1 genesis with that version's defaults, 4,096 and 2,048, gets the current defaults
//! from its switch block on, and any other keeps its own. Version-1 heights have `W = M`, and
//! neither the rule for age 7 nor the upper limits on mandatory credits and batches.

use basalt_types::{Feature, Genesis, MAX_LEG_COUNT, Parameters, ProtocolVersion};

use crate::MAX_CREDIT_DELAY_BLOCKS;
use crate::witness_size::count_max_mandatory_witness_bytes;

/// The credits per block that a shard accepts while it keeps up with its inbox, and in any case.
/// `min_applied_credits` may be lower.
const DEFAULT_CREDIT_WINDOW: u16 = 4096;
/// Every source is preferred once in this many blocks, which is a quarter of the SDK's shortest expiry.
const MAX_TURN_INTERVAL_BLOCKS: u32 = 8;
/// The window that each preferred source requires, so that the units take at most half of it.
const WINDOW_PER_UNIT: u32 = 2 * MAX_LEG_COUNT as u32;
/// The default `min_applied_credits` and `max_batch_credits` of a version-1 genesis.
const VERSION_1_DEFAULTS: (u32, u16) = (4096, 2048);
/// The step by which default limits are lowered until the mandatory credits fit a witness.
const FITTING_STEP: usize = 1024;

/// The limits in force under one protocol version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CreditLimits {
    /// The version whose rules apply.
    pub version: ProtocolVersion,
    /// See [`Parameters::min_applied_credits`].
    pub min_applied_credits: u32,
    /// See [`Parameters::max_batch_credits`].
    pub max_batch_credits: u16,
    /// The number of shards that can send credits to one.
    pub source_count: u16,
}

impl CreditLimits {
    /// Returns the limits of the chain of `genesis` under `version`. A genesis cannot change, so a
    /// chain with the defaults of version 1 gets those of version 2 by rule.
    pub fn new(genesis: &Genesis, version: ProtocolVersion) -> Self {
        let Parameters { min_applied_credits, max_batch_credits, .. } = genesis.parameters;
        let is_raised = !genesis.version.has(Feature::CreditWindows)
            && version.has(Feature::CreditWindows)
            && (min_applied_credits, max_batch_credits) == VERSION_1_DEFAULTS;
        let raised = is_raised.then(|| Self::fit_defaults(genesis)).flatten();
        let source_count = genesis.shards.len().saturating_sub(1) as u16;
        let stated = Self { version, min_applied_credits, max_batch_credits, source_count };
        Self { version, ..raised.unwrap_or(stated) }
    }

    /// Returns the highest version-2 limits, up to the defaults, whose mandatory credits fit the
    /// `max_witness_bytes` of `genesis`. Many currencies make leaves larger, and the limits lower.
    pub fn fit_defaults(genesis: &Genesis) -> Option<Self> {
        let credit_counts = (DEFAULT_CREDIT_WINDOW..=basalt_types::DEFAULT_CREDIT_LIMIT).rev();
        let mut candidates = credit_counts.step_by(FITTING_STEP).map(|credit_count| Self {
            version: Feature::CreditWindows.get_first_version(),
            min_applied_credits: credit_count.into(),
            max_batch_credits: credit_count,
            source_count: genesis.shards.len().saturating_sub(1) as u16,
        });
        let max_bytes = genesis.parameters.max_witness_bytes as usize;
        candidates.find(|&limits| count_max_mandatory_witness_bytes(genesis, limits) <= max_bytes)
    }

    /// Returns the credits per block that a shard accepts if its latest chunk declared
    /// `declared_window`, where 0 stands for the default. Version 1 has no declarations.
    pub fn clamp_window(self, declared_window: u16) -> u32 {
        if !self.has_windows() {
            return self.min_applied_credits;
        }
        let window = if declared_window == 0 { DEFAULT_CREDIT_WINDOW } else { declared_window };
        let min_window = WINDOW_PER_UNIT * (self.get_turn_stride() + 1);
        self.min_applied_credits.min(min_window.max(window.into()))
    }

    /// Returns the number of positions by which the preferred sources advance with each block.
    pub(crate) fn get_turn_stride(self) -> u32 {
        if !self.version.has(Feature::MultiLegPayments) {
            return 1;
        }
        let max_stride = (self.min_applied_credits / WINDOW_PER_UNIT).saturating_sub(1);
        u32::from(self.source_count).div_ceil(MAX_TURN_INTERVAL_BLOCKS).min(max_stride).max(1)
    }

    pub(crate) fn has_windows(self) -> bool {
        self.version.has(Feature::CreditWindows)
    }

    /// Returns the highest credit window that a header may declare.
    pub(crate) fn get_max_declared_window(self) -> u16 {
        if self.has_windows() { self.min_applied_credits as u16 } else { 0 }
    }

    /// Returns the most credits that a chunk can be required to apply. In version 2 that is the
    /// lowest number with which two chunks drain a full inbox of indivisible batches.
    pub(crate) fn get_max_mandatory_credits(self) -> u32 {
        let batch_credits = u32::from(self.max_batch_credits);
        if !self.has_windows() {
            return (self.min_applied_credits + batch_credits).saturating_sub(1);
        }
        self.min_applied_credits + batch_credits / 2
    }

    /// Returns the most batches with which an inbox still grants credits. Only a shard that has
    /// stalled can have more.
    pub(crate) fn get_max_granting_batches(self, shard_count: usize) -> usize {
        if self.has_windows() { MAX_CREDIT_DELAY_BLOCKS as usize * shard_count } else { usize::MAX }
    }

    /// Returns the most batches that a chunk can be required to apply.
    pub(crate) fn get_max_mandatory_batches(self, shard_count: usize) -> usize {
        if !self.has_windows() {
            return self.min_applied_credits as usize;
        }
        (self.get_max_mandatory_credits() as usize)
            .min(self.get_max_granting_batches(shard_count) + shard_count)
    }
}
