//! Assignment of validators to hosts and of shards to validators.
//!
//! Both are one problem: distribute items over bins so that counts and failure domains are even
//! and stake is about equal. A round-robin pass over the items, sorted by failure domain, makes the
//! counts even. Swaps that keep them even then reduce the differences in stake.

use std::collections::BTreeMap;

use basalt_types::ShardId;

/// Replicas of a shard in a network with too few validators for one shard per validator.
const MIN_REPLICA_COUNT: usize = 4;
/// Each pass tries every pair of items.
const MAX_SWAP_PASS_COUNT: usize = 8;
const DOMAIN_LEVEL_COUNT: usize = 3;

/// A machine and its region.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Host {
    /// Machines of one region may fail together.
    pub region: String,
    /// DNS name or IP address.
    pub name: String,
}

struct Item {
    stake: u64,
    /// Index of the item's region, host and validator.
    domains: [usize; DOMAIN_LEVEL_COUNT],
}

/// Returns the host of each validator. Validator counts per host differ by at most one.
pub(crate) fn assign_hosts<'a>(stakes: &[u64], hosts: &'a [Host]) -> Vec<&'a Host> {
    // Interleaving the regions spreads the remainder of the round-robin pass over all of them.
    let mut host_counts = BTreeMap::new();
    let mut ranked_hosts: Vec<(usize, &Host)> = hosts.iter().map(|host| (0, host)).collect();
    ranked_hosts.sort();
    for (rank, host) in &mut ranked_hosts {
        *rank = *host_counts.entry(&host.region).and_modify(|count| *count += 1).or_insert(1);
    }
    ranked_hosts.sort();
    let items: Vec<_> =
        stakes.iter().map(|&stake| Item { stake, domains: [0; DOMAIN_LEVEL_COUNT] }).collect();
    assign_bins(&items, hosts.len()).into_iter().map(|bin| ranked_hosts[bin].1).collect()
}

/// Returns the ascending shards of each validator, given as its stake and host.
pub(crate) fn assign_shards(validators: &[(u64, &Host)], shard_count: u16) -> Vec<Vec<ShardId>> {
    let (validator_count, shard_count) = (validators.len(), usize::from(shard_count));
    let replica_count = (MIN_REPLICA_COUNT * shard_count)
        .clamp(validator_count, validator_count * (shard_count - 1));
    let mut owners: Vec<usize> = (0..replica_count).map(|index| index % validator_count).collect();
    let get_host = |owner: usize| validators[owner].1;
    owners.sort_by_key(|&owner| (get_host(owner), owner));
    let create_item = |&owner: &usize| {
        let (stake, host) = validators[owner];
        let region_index = owners.partition_point(|&other| get_host(other).region < host.region);
        let host_index = owners.partition_point(|&other| get_host(other) < host);
        Item { stake, domains: [region_index, host_index, owner] }
    };
    let items: Vec<_> = owners.iter().map(create_item).collect();
    let mut shards = vec![Vec::new(); validator_count];
    for (&owner, bin) in owners.iter().zip(assign_bins(&items, shard_count)) {
        shards[owner].push(ShardId(bin as u16));
    }
    shards.iter_mut().for_each(|shards| shards.sort());
    shards
}

/// Returns the bin of each of `items`, which are sorted by `domains`.
fn assign_bins(items: &[Item], bin_count: usize) -> Vec<usize> {
    let mut assignment: Vec<usize> = (0..items.len()).map(|index| index % bin_count).collect();
    let mut bins = vec![Bin::default(); bin_count];
    items.iter().zip(&assignment).for_each(|(item, &bin)| bins[bin].add_item(item, 1));
    for _ in 0..MAX_SWAP_PASS_COUNT {
        for (left, left_item) in items.iter().enumerate() {
            for (right, right_item) in items.iter().enumerate() {
                let bin_pair = bins.get_disjoint_mut([assignment[left], assignment[right]]);
                let Ok([left_bin, right_bin]) = bin_pair else { continue };
                let moved_stake = i128::from(left_item.stake) - i128::from(right_item.stake);
                if (1..left_bin.stake - right_bin.stake).contains(&moved_stake)
                    && left_bin.has_surplus(right_bin, left_item, right_item)
                    && right_bin.has_surplus(left_bin, right_item, left_item)
                {
                    left_bin.replace_item(left_item, right_item);
                    right_bin.replace_item(right_item, left_item);
                    assignment.swap(left, right);
                }
            }
        }
    }
    assignment
}

#[derive(Clone, Default)]
struct Bin {
    stake: i128,
    /// Number of items by domain, for each domain level.
    item_counts: [BTreeMap<usize, i32>; DOMAIN_LEVEL_COUNT],
}

impl Bin {
    fn add_item(&mut self, item: &Item, multiplicity: i32) {
        self.stake += i128::from(item.stake) * i128::from(multiplicity);
        for (item_counts, domain) in self.item_counts.iter_mut().zip(item.domains) {
            *item_counts.entry(domain).or_default() += multiplicity;
        }
    }

    fn replace_item(&mut self, outgoing: &Item, incoming: &Item) {
        self.add_item(outgoing, -1);
        self.add_item(incoming, 1);
    }

    /// Returns whether this bin has more items than `other` in each domain that the swap reduces.
    fn has_surplus(&self, other: &Bin, outgoing: &Item, incoming: &Item) -> bool {
        outgoing.domains.iter().enumerate().all(|(level, domain)| {
            let count_items = |bin: &Bin| bin.item_counts[level].get(domain).copied().unwrap_or(0);
            *domain == incoming.domains[level] || count_items(self) > count_items(other)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stake::draw_stakes;

    /// Sums values by key, and returns the number of keys and the smallest and largest sum.
    fn summarize_groups<K: Ord>(entries: impl Iterator<Item = (K, u64)>) -> (usize, u64, u64) {
        let mut sums = BTreeMap::<K, u64>::new();
        entries.for_each(|(key, value)| *sums.entry(key).or_default() += value);
        (sums.len(), *sums.values().min().unwrap(), *sums.values().max().unwrap())
    }

    fn create_hosts(host_count: usize) -> Vec<Host> {
        let create_host =
            |index| Host { region: format!("r{}", index % 4), name: format!("h{index}") };
        (0..host_count).map(create_host).collect()
    }

    #[test]
    fn balances_800_validators_over_100_hosts_and_64_shards() {
        let all_hosts = create_hosts(100);
        for seed in 0..3 {
            let stakes = draw_stakes(seed, 800);
            let hosts = assign_hosts(&stakes, &all_hosts);
            let validators: Vec<_> = stakes.iter().copied().zip(hosts.iter().copied()).collect();
            let shards = assign_shards(&validators, 64);

            assert_eq!(summarize_groups((0..800).map(|id| (hosts[id], 1))), (100, 8, 8));
            assert_eq!(summarize_groups((0..800).map(|id| (&shards[id], 1))), (64, 12, 13));
            let by_host = (0..800).map(|id| ((&shards[id], hosts[id]), 1));
            assert_eq!(summarize_groups(by_host), (800, 1, 1));
            let by_region = (0..800).map(|id| ((&shards[id], &hosts[id].region), 1));
            assert_eq!(summarize_groups(by_region), (256, 3, 4));

            let (_, minimum, maximum) =
                summarize_groups((0..800).map(|id| (hosts[id], stakes[id])));
            assert!(maximum * 100 < minimum * 115, "host stake {minimum}..{maximum}, seed={seed}");
            let (_, minimum, maximum) =
                summarize_groups((0..800).map(|id| (&shards[id], stakes[id])));
            assert!(maximum * 100 < minimum * 101, "shard stake {minimum}..{maximum}, seed={seed}");
        }
    }

    #[test]
    fn assigns_four_replicas_where_no_validator_needs_all_shards() {
        let hosts = create_hosts(3);
        for validator_count in 4..20 {
            for shard_count in 2..20 {
                let stakes = draw_stakes(1, validator_count);
                let validators: Vec<_> = stakes.into_iter().zip(hosts.iter().cycle()).collect();
                let shards = assign_shards(&validators, shard_count);
                for list in &shards {
                    assert!((1..shard_count.into()).contains(&list.len()), "{shards:?}");
                    assert!(list.is_sorted_by(|left, right| left < right), "{shards:?}");
                }
                let replicas = shards.iter().flatten().map(|shard| (shard, 1));
                let (stored_count, min_replica_count, _) = summarize_groups(replicas);
                let expected = (validator_count * (shard_count - 1) / shard_count).min(4);
                assert_eq!(stored_count, usize::from(shard_count));
                assert!(min_replica_count >= expected.into(), "{shards:?}");
            }
        }
    }
}
