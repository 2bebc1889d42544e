//! Validating and endorsing the chunks of this node's committees.

use std::collections::BTreeMap;

use basalt_runtime::validate_witness;
use basalt_store::Store;
use basalt_types::{Chunk, ChunkPointer, ShardId, SignatureShare, SigningPayload};
use bytes::Bytes;

use crate::driver::context::Context;
use crate::driver::job::{HeightJob, HeightJobResult, JobResult};
use crate::{HeightMessage, HeightStep, Lane, Manifest, decode_witness};

/// Starts the job that decodes `parts` and validates them as a witness.
pub(crate) fn start_validation(
    context: &mut Context,
    manifest: Manifest,
    parts: BTreeMap<u16, Bytes>,
) {
    let job = HeightJob {
        lane: Lane::Validation,
        name: "validate_witness",
        input_bytes: manifest.layout.witness_bytes as usize,
        deadline: context.get_witness_expiry(),
    };
    let (chunk_context, identity) =
        (context.chain.head.get_chunk_context(), context.chain.identity().clone());
    let work = move || {
        let witness = decode_witness(manifest.layout, &parts).ok_or("the parts do not decode")?;
        let chunk =
            validate_witness(&chunk_context, &witness).map_err(|error| error.to_string())?;
        if chunk.header.shard != manifest.shard {
            return Err(format!("shard is {}, expected {}", chunk.header.shard, manifest.shard));
        }
        let pointer = chunk.header.compute_pointer();
        let share = identity.sign_payload(SigningPayload::Endorsement { chunk_hash: pointer.hash });
        Ok(ValidatedChunk { chunk, pointer, share })
    };
    context
        .outbox
        .spawn_height_job(job, move || HeightJobResult::WitnessValidated(manifest.shard, work()));
}

/// Endorsements whose chunks are on disk.
pub(crate) type DurableEndorsements = Vec<(ShardId, ChunkPointer, SignatureShare)>;

pub(crate) struct ValidatedChunk {
    chunk: Chunk,
    pointer: ChunkPointer,
    share: SignatureShare,
}

/// Syncs validated chunks to disk, several per fsync, and then sends their endorsements.
#[derive(Default)]
pub(crate) struct EndorsementWriter {
    pending: Vec<ValidatedChunk>,
    is_writing: bool,
}

impl EndorsementWriter {
    /// Queues a valid chunk of `shard` for the next write, or bans the producer of an invalid one.
    pub fn finish_validation(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        result: Result<ValidatedChunk, String>,
    ) {
        match result {
            Ok(validated) => {
                context.report_step(HeightStep::WitnessValidated);
                self.pending.push(validated);
            }
            Err(reason) => {
                let producer = context.chain.head.duties().get_chunk_producer(shard);
                context.ban_peer(producer, format!("invalid witness: {reason}"));
            }
        }
    }

    pub fn poll(&mut self, context: &mut Context) {
        self.pending.retain(|validated| validated.pointer.height == context.chain.height());
        if self.is_writing || self.pending.is_empty() {
            return;
        }
        self.is_writing = true;
        let batch = std::mem::take(&mut self.pending);
        let work = move |store: &Store| {
            let mut endorsements = Vec::new();
            for ValidatedChunk { chunk, pointer, share } in batch {
                store.endorsed_chunks().put((chunk.header.shard, pointer), &chunk)?;
                endorsements.push((chunk.header.shard, pointer, share));
            }
            store.endorsed_chunks().sync().map(|()| JobResult::EndorsedChunksWritten(endorsements))
        };
        context.outbox.spawn_job(Lane::EndorsementDisk, "write_endorsed_chunks", work);
    }

    pub fn finish_write(&mut self, context: &mut Context, endorsements: DurableEndorsements) {
        self.is_writing = false;
        for (shard, ChunkPointer { height, hash: chunk_hash }, share) in endorsements {
            if height == context.chain.height() {
                let aggregators = context.chain.head.duties().get_aggregators(shard);
                context.send_at_height(
                    aggregators,
                    HeightMessage::Endorsement { shard, chunk_hash, share },
                );
                context.report_step(HeightStep::EndorsementSent);
            }
        }
    }
}
