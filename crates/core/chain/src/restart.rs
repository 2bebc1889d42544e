//! The first blocks after a [restart](basalt_types::Restart).

use std::sync::Arc;

use basalt_types::{BlockBody, ChainSpec, Feature};

use crate::seed::MAX_SEED_BIAS_LEVEL;
use crate::{BlockError, ChainState, SnapshotCycles};

impl ChainState {
    /// Completes the state after a block that is dated `step_ms` after its parent.
    pub(crate) fn update_pauses(&mut self, spec: &ChainSpec, step_ms: u64) {
        Arc::make_mut(&mut self.ledger).update_pauses(spec, step_ms);
    }

    /// Completes the state after the first block, which has `body`. The state must have no open heights,
    /// so that no chunk with the signatures of the replaced branch is includable.
    pub(crate) fn start_incarnation(&mut self, body: &BlockBody) -> Result<(), BlockError> {
        let (version, chunk_count) = (body.version, body.chunks.len());
        if !version.has(Feature::Restarts) || chunk_count > 0 {
            return Err(BlockError::RestartBlock { version, chunk_count });
        }
        // The holders have lost or discarded their slices.
        self.snapshot_cycles = SnapshotCycles::default();
        // The restart's proposer can try nonces until the reveals of its own keys suit it.
        self.draw_inputs[1].seed_bias_level = MAX_SEED_BIAS_LEVEL;
        Ok(())
    }
}
