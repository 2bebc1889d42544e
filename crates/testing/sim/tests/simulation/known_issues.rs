//! Expected failures. Each test asserts the right behavior of one of the README's known issues.

use basalt_sim::Scenario;
use basalt_types::{AccountId, ShardId};

use crate::support::*;

const SHARD: ShardId = ShardId(0);

/// Returns the bytes of transactions that replicas forward in 10 blocks, while `pending_count` wait.
fn measure_forwarded_bytes(pending_count: u64) -> u64 {
    let mut scenario = Scenario::new(get_seed(), 8, 2);
    scenario.workload.requests_per_second = 0;
    let mut simulation = start_simulation(scenario).unwrap();
    simulation.set_interceptor(drop_witnesses(|manifest| manifest.shard == SHARD));
    finalize_blocks(&mut simulation, 1).unwrap();
    let replica = list_replicas(&simulation, SHARD)[0];
    for nonce in 0..pending_count {
        let transfer = build_transfer(&simulation, [AccountId(0), AccountId(2)], nonce, 1);
        simulation.submit_transaction(replica, transfer);
        simulation.run_for(SECOND / 1000).unwrap();
    }
    finalize_blocks(&mut simulation, 6).unwrap();
    simulation.take_traffic();
    finalize_blocks(&mut simulation, 10).unwrap();
    let traffic = simulation.take_traffic().into_iter();
    traffic.filter(|((kind, _), _)| *kind == "transactions").map(|(_, one)| one.byte_count).sum()
}

#[test]
#[should_panic(expected = "known issue")]
fn forwarding_does_not_grow_with_a_backlog() {
    let [small_bytes, large_bytes] = [50, 500].map(measure_forwarded_bytes);
    assert!(large_bytes <= 2 * small_bytes, "known issue: {small_bytes} and {large_bytes} bytes");
}
