//! Validating the witnesses of this node's committees.

use std::collections::{BTreeMap, BTreeSet};

use basalt_kernel::HeightJob;
use basalt_types::ShardId;
use basalt_witness::{ChunkHeight, validate_parts};
use bytes::Bytes;

use super::{ChunkJobResult, endorser::ValidatedChunk};
use crate::context::Context;
use crate::{Lane, Manifest};

/// Validates one witness of each producer of one height.
#[derive(Default)]
pub(super) struct WitnessValidator {
    /// Each shard, and whether the witness is its backup producer's.
    started: BTreeSet<(ShardId, bool)>,
}

impl WitnessValidator {
    /// Starts the validation of the witness that `parts` decode to.
    pub fn handle_payload(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        manifest: Manifest,
        parts: BTreeMap<u16, Bytes>,
    ) {
        let Manifest { shard, is_backup, layout, .. } = manifest;
        if !self.started.insert((shard, is_backup)) {
            return;
        }
        let job = HeightJob {
            lane: Lane::Validation,
            name: "validate_witness",
            input_bytes: layout.witness_bytes as usize,
            deadline: height.get_expiry(),
        };
        let (chunk_context, identity) =
            (height.parent.get_chunk_context(), context.chain.identity().clone());
        context.spawn_chunk_job(height, shard, job, move || {
            let result = validate_parts(&chunk_context, &manifest, &parts)
                .map(|chunk| ValidatedChunk::endorse(&identity, chunk, is_backup))
                .map_err(|error| error.to_string());
            Some(ChunkJobResult::WitnessValidated { is_backup, result })
        });
    }
}
