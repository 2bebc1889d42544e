//! The seeds from which duties are drawn, and how far an adversary can bias them.
//!
//! A block derives the next seed with its base proposer's reveal or without one. An adversary that
//! decides which blocks finalize can therefore search a tree of future seeds: it computes every
//! child without a reveal, and the child with one wherever the base proposer is faulty. That tree
//! is infinite, so the capture risk that a seed may carry is weighted by [`LEVEL_WEIGHT`] to the
//! power of its bias level. The children of a seed then weigh less than it does on average, and
//! the whole tree has a finite weight. `journal/committees.md` has the derivation.

use basalt_types::{BlockBody, Feature, Hash, HashDomain, Height, Seed};

/// The level of a search that costs over 2^120 hashes. It bounds the size of committees.
pub const MAX_SEED_BIAS_LEVEL: u16 = 268;
/// Upper bound on the expected weight of the seeds that one height makes computable.
pub const SEED_TREE_WEIGHT: u32 = 18;
/// The tighter bound of [`Feature::RegionalCommittees`]. A tree weighs at most 9.03 for each height
/// that it occupies. The rest covers the seeds at the highest level, and the draws of slice holders.
pub const TIGHT_SEED_TREE_WEIGHT: u32 = 11;
/// Numerator and denominator of the weight of one level: 0.3 bits.
pub(crate) const LEVEL_WEIGHT: [u32; 2] = [13, 16];
const MISSING_REVEAL_INCREMENT: u16 = 5;
const REVEAL_DECREMENT: u16 = 3;

/// Returns the seed of `height + 2` from that of `height + 1` and the `body` of block `height`.
pub(crate) fn derive_seed(previous: Seed, height: Height, body: &BlockBody) -> Seed {
    let bias_level = match body.seed_reveal {
        _ if !body.version.has(Feature::SeedBias) => 0,
        Some(_) => previous.bias_level.saturating_sub(REVEAL_DECREMENT),
        None => {
            MAX_SEED_BIAS_LEVEL.min(previous.bias_level.saturating_add(MISSING_REVEAL_INCREMENT))
        }
    };
    let hash = Hash::from_value(HashDomain::Seed, &(previous.hash, height.0, body.seed_reveal));
    Seed { hash, bias_level }
}
