//! The first block after a [restart](basalt_types::Restart).

use basalt_types::{BlockBody, Feature};

use crate::seed::MAX_SEED_BIAS_LEVEL;
use crate::{BlockError, ChainState, SnapshotCycles};

impl ChainState {
    /// Completes the state after that block, which has `body`. The state must have no open heights,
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
