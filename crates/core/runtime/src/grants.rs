//! Division of one destination's free inbox space among its sources.
//!
//! An inbox holds twice its credit window. The credits sent at one height still occupy it when
//! the grants of the next height are computed, so granting all free space to sources that use it
//! would alternate between a full inbox and no grants. Demands therefore share at most half of the
//! inbox. A further quarter is headroom, only for sources whose demand is met.
//!
//! A destination grants nothing while it is stalled or has more than `10 * shard_count` batches in
//! its inbox. A stalled source's demand counts as 0. Otherwise, with
//! `free = 2W - credits in the inbox` at the parent block:
//!
//! - A source's target is its latest demand, raised to
//!   `max(1, min(W, 4096) / (4 * (shard_count - 1)))` and capped at `max_batch_credits`. `W` is the
//!   destination's credit window.
//! - `min(free, W)` is divided among the targets with max-min fairness.
//! - The rest of `min(free, 3W / 2)` is divided in the same way among the sources whose target is
//!   met, up to a total of `max_batch_credits` each.
//!
//! Grants do not accumulate, so shares below 16 could exclude a payment for ever. From version 5 on,
//! if any share would be below both its target and 16, the two sources from the position below get
//! the lower of those first. Every source is one of them once in `shard_count - 1` blocks, at all
//! destinations together. For a window below 64, a quarter of it replaces 16, also as a payment's limit.
//!
//! Indivisible remainders go to consecutive uncapped sources, from position
//! `parent height % (shard_count - 1)` among the sources. A destination that all shards flood
//! receives a steady `W` credits per block.

use basalt_types::{Feature, get_max_leg_credits};

use crate::CreditLimits;

/// A source has one position at the destinations below it, and the next at those above.
const PREFERRED_SOURCE_COUNT: usize = 2;

/// Returns the grant of each source, given its entry in `demands`. The grants sum to at most
/// `free_credits`. `rotation` selects the sources that receive indivisible remainders.
pub(crate) fn allocate_grants(
    limits: CreditLimits,
    window_credits: u32,
    free_credits: u32,
    demands: &[u16],
    rotation: u64,
) -> Vec<u16> {
    let max_grant = u32::from(limits.max_batch_credits);
    // A source that declared no demand can still send a few credits to a congested destination.
    let base_demand =
        (limits.clamp_window(0).min(window_credits) / (4 * demands.len() as u32)).max(1);
    let targets: Vec<u32> =
        demands.iter().map(|&demand| u32::from(demand).max(base_demand).min(max_grant)).collect();
    let shares = match limits.version.has(Feature::MultiLegPayments) {
        true => divide_with_units(
            free_credits.min(window_credits),
            &targets,
            get_max_leg_credits(window_credits),
            rotation,
        ),
        false => divide_max_min(free_credits.min(window_credits), &targets, rotation),
    };

    let headroom = free_credits.min(window_credits * 3 / 2) - shares.iter().sum::<u32>();
    let compute_limit = |(share, target)| if share == target { max_grant - share } else { 0 };
    let limits: Vec<u32> = shares.iter().zip(&targets).map(compute_limit).collect();
    let extras = divide_max_min(headroom, &limits, rotation);
    shares.iter().zip(extras).map(|(share, extra)| (share + extra) as u16).collect()
}

/// Like [`divide_max_min`], but if any share would be too small for a payment, the first shares from
/// index `rotation` get enough for one.
fn divide_with_units(total: u32, limits: &[u32], max_unit: u32, rotation: u64) -> Vec<u32> {
    let shares = divide_max_min(total, limits, rotation);
    let get_unit = |index: usize| limits[index].min(max_unit);
    if (0..limits.len()).all(|index| shares[index] >= get_unit(index)) {
        return shares;
    }
    let (mut remaining, mut other_limits, mut units) = (total, limits.to_vec(), Vec::new());
    for offset in 0..PREFERRED_SOURCE_COUNT.min(limits.len()) {
        let index = ((rotation % limits.len() as u64) as usize + offset) % limits.len();
        let unit = get_unit(index).min(remaining);
        (remaining, other_limits[index]) = (remaining - unit, 0);
        units.push((index, unit));
    }
    let mut shares = divide_max_min(remaining, &other_limits, rotation);
    units.into_iter().for_each(|(index, unit)| shares[index] = unit);
    shares
}

/// Divides at most `total` with max-min fairness: each share is the same level, capped by its
/// entry in `limits`. The remainder goes to uncapped shares, cyclically from index `rotation`.
fn divide_max_min(total: u32, limits: &[u32], rotation: u64) -> Vec<u32> {
    let mut sorted_limits = limits.to_vec();
    sorted_limits.sort_unstable();
    let (mut remaining, mut uncapped_count) = (total, limits.len() as u32);
    for limit in sorted_limits {
        if limit * uncapped_count > remaining {
            break;
        }
        remaining -= limit;
        uncapped_count -= 1;
    }
    let Some(level) = remaining.checked_div(uncapped_count) else { return limits.to_vec() };
    let mut shares: Vec<u32> = limits.iter().map(|&limit| limit.min(level)).collect();
    let first_index = (rotation % limits.len() as u64) as usize;
    let indexes = (first_index..limits.len()).chain(0..first_index);
    let uncapped = indexes.filter(|&index| limits[index] > level);
    uncapped.take((remaining % uncapped_count) as usize).for_each(|index| shares[index] += 1);
    shares
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    const LIMITS: CreditLimits = CreditLimits {
        version: basalt_types::ProtocolVersion::V4,
        min_applied_credits: 4096,
        max_batch_credits: 2048,
    };

    #[test]
    fn rotates_space_that_is_smaller_than_the_source_count() {
        let allocate = |rotation| allocate_grants(LIMITS, 4096, 1, &[2048, 0, 9], rotation);
        assert_eq!([0, 1, 2].map(allocate), [[1, 0, 0], [0, 1, 0], [0, 0, 1]]);
    }

    #[test]
    fn grants_a_whole_payment_to_two_sources_of_a_congested_destination_in_rotation() {
        let limits =
            CreditLimits { version: Feature::MultiLegPayments.get_first_version(), ..LIMITS };
        let allocate =
            |rotation| allocate_grants(limits, 64, 40, &[100, 100, 3, 100, 100, 100], rotation);
        let expected = [[16, 16, 2, 2, 2, 2], [5, 16, 3, 6, 5, 5], [16, 2, 2, 2, 2, 16]];
        assert_eq!([0, 1, 5].map(allocate), expected);
        assert_eq!(allocate_grants(limits, 64, 64, &[100, 7, 100, 100], 0), [19, 7, 19, 19]);
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn grants_a_whole_payment_before_the_default_expiry_with_64_shards() {
        /// The default of `ClientOptions::expiry_blocks`.
        const EXPIRY_BLOCKS: usize = 48;
        const WINDOW_CREDITS: u32 = 512;
        let limits =
            CreditLimits { version: Feature::MultiLegPayments.get_first_version(), ..LIMITS };
        let demands = [2048; 63];
        let grants = Vec::from_iter((0..2 * demands.len() as u64).map(|rotation| {
            allocate_grants(limits, WINDOW_CREDITS, WINDOW_CREDITS, &demands, rotation)[0]
        }));
        assert!(grants.contains(&16));
        let wait_blocks = grants.split(|&grant| grant >= 16).map(<[_]>::len).max().unwrap();
        assert!(wait_blocks < EXPIRY_BLOCKS, "known issue: 16 credits wait {wait_blocks} blocks");
    }

    proptest! {
        #[test]
        fn keeps_the_units_of_payments_within_the_free_space(
            free_credits in 0..=256_u32,
            demands in vec(0..50_u16, 1..70),
            rotation: u32,
        ) {
            let limits = CreditLimits { version: Feature::MultiLegPayments.get_first_version(), ..LIMITS };
            let grants = allocate_grants(limits, 128, free_credits, &demands, rotation.into());
            prop_assert!(grants.iter().copied().map(u32::from).sum::<u32>() <= free_credits);
            for index in [0, 1].map(|offset| (rotation as usize + offset) % demands.len()) {
                prop_assert!(free_credits < 32 || grants[index] >= demands[index].min(16));
            }
        }

        #[test]
        fn stays_within_the_free_space_and_the_batch_limit(
            free_credits in 0..=8192_u32,
            demands in vec(prop_oneof![0..50_u16, 0..=2048_u16], 1..70),
            rotation: u64,
        ) {
            let grants = allocate_grants(LIMITS, 4096, free_credits, &demands, rotation);
            prop_assert!(grants.iter().copied().map(u32::from).sum::<u32>() <= free_credits);
            let equal_share = (free_credits.min(4096) / demands.len() as u32) as u16;
            for (grant, demand) in grants.into_iter().zip(demands) {
                prop_assert!((demand.min(equal_share)..=2048).contains(&grant));
            }
        }
    }
}
