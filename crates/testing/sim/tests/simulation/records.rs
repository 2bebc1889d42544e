//! Account records, which the checker compares with its model at every block.

use std::time::Duration;

use basalt_sim::{FaultKind, Outage, Scenario};
use basalt_types::{Height, ProtocolVersion, ShardId};

use crate::support::*;

#[test]
fn records_match_the_model_while_replicas_lose_power_and_chunks_are_late_or_lost() -> TestResult {
    let mut scenario =
        Scenario { genesis_version: ProtocolVersion::V5, ..Scenario::new(get_seed(), 16, 4) };
    (scenario.account_count, scenario.workload.requests_per_second) = (64, 40);
    let mut simulation = start_simulation(scenario)?;
    finalize_blocks(&mut simulation, 5)?;
    let replicas = list_replicas(&simulation, ShardId(0));
    simulation.inject_fault(
        FaultKind::Outage(Outage::PowerLoss),
        replicas[..2].to_vec(),
        3 * SECOND,
    );
    simulation.set_interceptor(build_filter(|_, _, message| {
        let manifest = find_manifest(message).filter(|manifest| manifest.shard == ShardId(1));
        // After a lost chunk, the next one applies batches that no block has counted.
        match manifest.map(|manifest| manifest.height.0 % 6) {
            Some(0) => Some(SECOND * 7 / 10),
            Some(3) => None,
            _ => Some(Duration::ZERO),
        }
    }));
    let blocks = finalize_blocks(&mut simulation, 20)?;
    let chunks = Vec::from_iter(blocks.iter().flat_map(|record| &record.chunks));
    assert!(
        chunks.iter().any(|chunk| chunk.header.delay_blocks > 0 && !chunk.body.records.is_empty())
    );
    let mut records = chunks.iter().flat_map(|chunk| &chunk.body.records);
    assert!(records.any(|record| record.previous_lock_height > Height(0)));
    let credit_heights = Vec::from_iter(chunks.iter().flat_map(|chunk| &chunk.body.credit_heights));
    assert!(
        credit_heights.contains(&&Height(0)) && credit_heights.iter().any(|height| height.0 > 0)
    );
    Ok(())
}
