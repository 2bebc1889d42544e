//! How producers choose committees and send times.

use basalt_sim::{BlockRecord, FaultKind, Outage, Scenario};
use basalt_types::{MAX_INDEPENDENT_SEATS, PeerId};

use crate::support::*;

fn count_without_replacement(blocks: &[BlockRecord]) -> usize {
    let chunks = blocks.iter().flat_map(|record| &record.finalized.block.body.chunks);
    chunks.filter(|chunk| chunk.seat_count > MAX_INDEPENDENT_SEATS).count()
}

#[test]
fn small_network_draws_without_replacement_only_while_participation_is_high() -> TestResult {
    let mut simulation = start_simulation(Scenario::new(1, 48, 4))?;
    assert_eq!(count_without_replacement(finalize_blocks(&mut simulation, 5)?), 4 * 5);

    simulation.inject_fault(FaultKind::Outage(Outage::Kill), (0..9).map(PeerId), 25 * SECOND);
    finalize_blocks(&mut simulation, 6)?;
    let blocks = finalize_blocks(&mut simulation, 10)?;
    assert_eq!((count_chunks(blocks), count_without_replacement(blocks)), (4 * 10, 0));

    finalize_blocks(&mut simulation, 60)?;
    assert_eq!(count_without_replacement(finalize_blocks(&mut simulation, 5)?), 4 * 5);
    simulation.run_until_recovered()
}
