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
//! if any share would be below both its target and 16, `stride + 1` consecutive sources from position
//! `parent height * stride` get the lower of those first. The stride is `ceil((shard_count - 1) / 8)`, but
//! at most `min_applied_credits / 32 - 1` and at least 1. A source has one position at the destinations
//! below it and the next at those above, so it is preferred at all together once in 8 blocks. For a
//! window below 64, a quarter of it replaces 16, also as a payment's limit.
//!
//! Indivisible remainders go to consecutive uncapped sources, from position
//! `parent height % (shard_count - 1)` among the sources. A destination that all shards flood
//! receives a steady `W` credits per block.

use basalt_types::{Feature, get_max_leg_credits};

use crate::CreditLimits;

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
            limits.get_turn_stride() as usize,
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

/// Like [`divide_max_min`], but if any share would be too small for a payment, `stride + 1` shares
/// from index `rotation * stride` get enough for one.
fn divide_with_units(
    total: u32,
    limits: &[u32],
    max_unit: u32,
    stride: usize,
    rotation: u64,
) -> Vec<u32> {
    let shares = divide_max_min(total, limits, rotation);
    let get_unit = |index: usize| limits[index].min(max_unit);
    if (0..limits.len()).all(|index| shares[index] >= get_unit(index)) {
        return shares;
    }
    let (mut remaining, mut other_limits, mut units) = (total, limits.to_vec(), Vec::new());
    for offset in 0..(stride + 1).min(limits.len()) {
        let index = ((rotation % limits.len() as u64) as usize * stride + offset) % limits.len();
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
        source_count: 3,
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
    fn grants_a_whole_payment_at_all_destinations_every_8_blocks_and_one_credit_always() {
        for source_count in (2..=130).chain([255]) {
            let version = Feature::MultiLegPayments.get_first_version();
            let limits =
                CreditLimits { version, source_count, min_applied_credits: 12_288, ..LIMITS };
            let demands = vec![2048; source_count.into()];
            let windows = [1, 512].map(|window| limits.clamp_window(window));
            let grants = Vec::from_iter((0..2 * u64::from(source_count) + 8).map(|height| {
                windows.map(|window| allocate_grants(limits, window, window, &demands, height))
            }));
            assert!(grants.iter().flatten().flatten().all(|&grant| grant > 0), "{source_count}");
            for position in 1..demands.len() {
                let has_turn = |grants: &[Vec<u16>; 2]| {
                    grants.iter().all(|grants| grants[position - 1].min(grants[position]) >= 16)
                };
                let wait_blocks = grants.split(has_turn).map(<[_]>::len).max().unwrap();
                assert!(
                    wait_blocks < 8,
                    "source {position} of {source_count} waits {wait_blocks} blocks"
                );
            }
        }
    }

    #[test]
    fn raises_the_lowest_window_only_from_version_5() {
        let version = Feature::MultiLegPayments.get_first_version();
        let old = CreditLimits { source_count: 63, ..LIMITS };
        let new = CreditLimits { version, ..old };
        let small = CreditLimits { min_applied_credits: 100, ..new };
        assert_eq!([old, new, small].map(|limits| limits.clamp_window(1)), [64, 288, 96]);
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
