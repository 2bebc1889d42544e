//! Shards that lose replicas.

use basalt_sim::{FaultKind, Outage, Scenario};
use basalt_types::{Height, ShardId};

use crate::support::*;

const SHARD: ShardId = ShardId(0);

#[test]
fn shard_recovers_from_an_observer_after_all_replicas_lose_their_disks() -> TestResult {
    for seed in 1..=3 {
        let mut scenario = Scenario { observers: vec![vec![SHARD]], ..Scenario::new(seed, 16, 4) };
        scenario.config.retention_blocks = Some(1000);
        let mut simulation = start_simulation(scenario)?;
        finalize_blocks(&mut simulation, 12)?;
        let replicas = list_replicas(&simulation, SHARD);
        simulation.inject_fault(FaultKind::Outage(Outage::Kill), replicas.clone(), 5 * SECOND);
        simulation.run_for(SECOND)?;
        replicas.iter().for_each(|&node| simulation.erase_disk(node));
        simulation.run_until_recovered()?;
        for node in replicas {
            let store = simulation.copy_store(node);
            let stored = store.get_shard(SHARD).unwrap();
            assert!(stored.load_state(simulation.head().spec(), Height(5)).unwrap().is_some());
        }
    }
    Ok(())
}
