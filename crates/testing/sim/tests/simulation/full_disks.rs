//! Disks that fill stop at most the payments, and those resume once there is space.

use basalt_sim::{Scenario, Simulation};
use basalt_types::{Height, PeerId, ShardId};

use crate::support::*;

const VALIDATOR_COUNT: u16 = 16;
/// Longer than the interval of a snapshot cycle.
const FULL_BLOCK_COUNT: usize = 40;

fn count_transactions(simulation: &Simulation) -> usize {
    let blocks = get_latest_blocks(simulation, FULL_BLOCK_COUNT);
    blocks.iter().flat_map(|block| &block.chunks).map(|chunk| chunk.body.transactions.len()).sum()
}

/// Returns the number of records that `node` has written since `height` and that its votes do not need.
fn count_optional_records(simulation: &Simulation, node: PeerId, height: Height) -> usize {
    let store = simulation.get_store(node).unwrap();
    let endorsed = store.endorsed_chunks().list_keys(..).into_iter().filter(|key| {
        let chunk = store.endorsed_chunks().get(key).unwrap().unwrap();
        key.1.height > height && !chunk.body.transactions.is_empty()
    });
    let parts = store.slice_parts().list_keys(..).into_iter().map(|key| key.1);
    let snapshots = store.iter_shards().flat_map(|stored| stored.snapshots().list_heights());
    endorsed.count() + parts.chain(snapshots).filter(|&other| other > height).count()
}

#[test]
fn chain_continues_while_full_disks_with_a_retention_lack_the_space_for_a_snapshot() -> TestResult {
    let scenario = Scenario::new(get_seed(), VALIDATOR_COUNT.into(), 4);
    let mut simulation = start_simulation(Scenario { account_count: 160_000, ..scenario })?;
    let nodes = Vec::from_iter((0..VALIDATOR_COUNT).map(PeerId));
    nodes.iter().for_each(|&node| simulation.set_disk_full(node, true));
    finalize_blocks(&mut simulation, 4)?;
    let height = simulation.head().height();
    for disk in nodes.iter().map(|&node| simulation.get_disk(node)) {
        disk.set_capacity(Some(disk.count_used_bytes() + (1 << 20)));
    }
    finalize_blocks(&mut simulation, FULL_BLOCK_COUNT as u32)?;
    for &node in &nodes {
        assert!(simulation.get_status(node).unwrap().is_disk_full, "node {node}");
        assert_eq!(count_optional_records(&simulation, node, height), 0, "node {node}");
        simulation.get_disk(node).set_capacity(None);
        simulation.set_disk_full(node, false);
    }
    finalize_blocks(&mut simulation, 10)?;
    simulation.run_until_recovered()?;
    assert!(count_transactions(&simulation) > 0);
    Ok(())
}

#[test]
fn chain_continues_while_disks_are_full() -> TestResult {
    for full_count in [3, VALIDATOR_COUNT] {
        // With a retention, a full disk gets the snapshots that let it prune.
        let mut scenario = Scenario::new(get_seed(), VALIDATOR_COUNT.into(), 4);
        scenario.config.retention_blocks = None;
        let mut simulation = start_simulation(scenario)?;
        let nodes = Vec::from_iter((0..full_count).map(PeerId));
        nodes.iter().for_each(|&node| simulation.set_disk_full(node, true));
        finalize_blocks(&mut simulation, 4)?;
        let height = simulation.head().height();
        finalize_blocks(&mut simulation, FULL_BLOCK_COUNT as u32)?;
        assert_eq!(count_transactions(&simulation) == 0, full_count == VALIDATOR_COUNT);
        for &node in &nodes {
            assert!(simulation.get_status(node).unwrap().is_disk_full, "node {node}");
            assert_eq!(count_optional_records(&simulation, node, height), 0, "node {node}");
            simulation.set_disk_full(node, false);
        }
        finalize_blocks(&mut simulation, 10)?;
        simulation.run_until_recovered()?;
        assert!(count_transactions(&simulation) > 0);
    }
    Ok(())
}

#[test]
fn expired_holds_stall_no_shard_while_all_disks_are_full() -> TestResult {
    let scenario = Scenario::new(get_seed(), VALIDATOR_COUNT.into(), 4);
    let mut simulation = start_simulation(Scenario { hold_share: 1.0, ..scenario })?;
    finalize_blocks(&mut simulation, 8)?;
    (0..VALIDATOR_COUNT).for_each(|node| simulation.set_disk_full(PeerId(node), true));
    finalize_blocks(&mut simulation, 4)?;
    assert_eq!(find_longest_gap(finalize_blocks(&mut simulation, FULL_BLOCK_COUNT as u32)?), 0);
    Ok(())
}

#[test]
fn shard_with_free_disks_keeps_some_chunks_while_its_committees_refuse_transactions() -> TestResult
{
    let mut simulation = start_simulation(Scenario::new(get_seed(), VALIDATOR_COUNT.into(), 4))?;
    let replicas = list_replicas(&simulation, ShardId(0));
    let others = (0..VALIDATOR_COUNT).map(PeerId).filter(|node| !replicas.contains(node));
    others.take(9).for_each(|node| simulation.set_disk_full(node, true));
    let gap = find_longest_gap(finalize_blocks(&mut simulation, FULL_BLOCK_COUNT as u32)?);
    assert!((4..FULL_BLOCK_COUNT).contains(&gap), "gap {gap}");
    Ok(())
}

#[test]
fn history_is_pruned_while_all_replicas_of_a_shard_have_full_disks() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(get_seed(), VALIDATOR_COUNT.into(), 4))?;
    let replicas = list_replicas(&simulation, ShardId(0));
    replicas.iter().for_each(|&node| simulation.set_disk_full(node, true));
    finalize_blocks(&mut simulation, 240)?;
    let min_height = Some(simulation.head().height().saturating_sub(170));
    for node in replicas {
        let store = simulation.get_store(node).unwrap();
        let first_chunk = store.get_shard(ShardId(0)).unwrap().chunks().get_first_key();
        let first_heights = [first_chunk, store.blocks().get_first_key()];
        assert!(first_heights.iter().all(|&one| one > min_height), "{node}: {first_heights:?}");
    }
    Ok(())
}
