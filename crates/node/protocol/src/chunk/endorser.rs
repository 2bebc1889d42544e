//! Storing and endorsing the valid chunks of this node's committees.

use basalt_store::Store;
use basalt_types::{Chunk, ChunkPointer, ShardId, SignatureShare, SigningPayload};

use crate::context::{Context, height_context::Identity, job::JobResult};
use crate::{HeightMessage, HeightStep, Lane};

/// Endorsements whose chunks are on disk.
pub(crate) type DurableEndorsements = Vec<(ShardId, ChunkPointer, SignatureShare)>;

pub(crate) struct ValidatedChunk {
    chunk: Chunk,
    pointer: ChunkPointer,
    share: SignatureShare,
}

impl ValidatedChunk {
    /// Signs the endorsement of `chunk`, which must be valid.
    pub(super) fn endorse(identity: &Identity, chunk: Chunk) -> Self {
        let pointer = chunk.header.compute_pointer();
        let share = identity.sign_payload(SigningPayload::Endorsement { chunk_hash: pointer.hash });
        Self { chunk, pointer, share }
    }
}

/// Syncs validated chunks to disk, several per fsync, and then sends their endorsements.
#[derive(Default)]
pub(crate) struct EndorsementWriter {
    pending: Vec<ValidatedChunk>,
    is_writing: bool,
}

impl EndorsementWriter {
    pub fn queue_chunk(&mut self, validated: ValidatedChunk) {
        self.pending.push(validated);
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
