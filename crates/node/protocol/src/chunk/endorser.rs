//! Storing and endorsing the valid chunks of this node's committees.

use std::time::Duration;

use basalt_kernel::Identity;
use basalt_store::Store;
use basalt_types::{Chunk, ChunkPointer, ShardId, SignatureShare, SigningPayload};

use crate::consensus::slowness::LatencyAverage;
use crate::context::{Context, job::JobResult};
use crate::{HeightMessage, HeightStep, Lane, Message};

/// An endorsement that may be sent once its chunk is on disk.
pub(crate) struct Endorsement {
    shard: ShardId,
    pointer: ChunkPointer,
    share: SignatureShare,
    is_backup: bool,
    /// When the witness was complete.
    started_at: Duration,
}

/// Endorsements whose chunks are on disk.
pub(crate) type DurableEndorsements = Vec<Endorsement>;

pub(crate) struct ValidatedChunk {
    chunk: Chunk,
    endorsement: Endorsement,
}

impl ValidatedChunk {
    /// Signs the endorsement of `chunk`, which must be valid.
    pub(super) fn endorse(
        identity: &Identity,
        chunk: Chunk,
        is_backup: bool,
        started_at: Duration,
    ) -> Self {
        let (shard, pointer) = (chunk.header.shard, chunk.header.compute_pointer());
        let share = identity.sign_payload(SigningPayload::Endorsement { chunk_hash: pointer.hash });
        Self { chunk, endorsement: Endorsement { shard, pointer, share, is_backup, started_at } }
    }
}

/// Syncs validated chunks to disk, several per fsync, and then sends their endorsements.
#[derive(Default)]
pub(crate) struct EndorsementWriter {
    pending: Vec<ValidatedChunk>,
    is_writing: bool,
    pub latency: LatencyAverage,
}

impl EndorsementWriter {
    pub fn queue_chunk(&mut self, validated: ValidatedChunk) {
        self.pending.push(validated);
    }

    pub fn poll(&mut self, context: &mut Context) {
        self.pending.retain(|ValidatedChunk { chunk, endorsement }| {
            context.chain.is_includable(endorsement.shard, endorsement.pointer.height)
                && (chunk.body.transactions.is_empty() || !context.refuses_transactions())
        });
        if self.is_writing || self.pending.is_empty() {
            return;
        }
        self.is_writing = true;
        let batch = std::mem::take(&mut self.pending);
        let work = move |store: &Store| {
            let mut endorsements = Vec::new();
            for ValidatedChunk { chunk, endorsement } in batch {
                store.endorsed_chunks().put((endorsement.shard, endorsement.pointer), &chunk)?;
                endorsements.push(endorsement);
            }
            store.endorsed_chunks().sync().map(|()| JobResult::EndorsedChunksWritten(endorsements))
        };
        context.outbox.spawn_job(Lane::EndorsementDisk, "write_endorsed_chunks", work);
    }

    pub fn finish_write(&mut self, context: &mut Context, endorsements: DurableEndorsements) {
        self.is_writing = false;
        for Endorsement { shard, pointer, share, is_backup, started_at } in endorsements {
            self.latency.record_sample(&context.timers, started_at);
            if let Some(duties) = context.chain.head.find_duties(pointer.height)
                && context.chain.is_includable(shard, pointer.height)
            {
                let message = HeightMessage::Endorsement { shard, chunk_hash: pointer.hash, share };
                context.send(
                    duties.list_aggregators(shard, is_backup),
                    Message::AtHeight(pointer.height, message),
                );
                context.report_chunk_step(pointer.height, shard, HeightStep::EndorsementSent);
            }
        }
    }
}
