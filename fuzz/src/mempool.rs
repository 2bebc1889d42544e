//! Sequences of submissions and blocks, through a mempool and the chunk builder.

use crate::{target::Seeds, test_scenario::run_scenario};

pub fn build_scenario_seeds() -> Seeds {
    let build_seed =
        |factor: usize| (0..96).map(|index| (index * index * factor / 3 + index) as u8).collect();
    [5, 7, 11, 13].map(build_seed).into()
}

/// Any bytes are a scenario. One counts as accepted if it executes a transaction.
pub fn check_scenario(input: &[u8]) -> Option<()> {
    (run_scenario(input) > 0).then_some(())
}
