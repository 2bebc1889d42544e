//! Routes each job's result to the component that started the job.

use crate::Node;
use crate::context::job::{HeightJobResult, JobResult};

impl Node {
    pub(crate) fn dispatch_job_result(&mut self, result: JobResult) {
        let context = &mut self.context;
        match result {
            JobResult::AtHeight(height, result) => {
                if height == context.chain.height() {
                    self.dispatch_height_result(result);
                }
            }
            JobResult::Chunk(height, shard, result) => {
                self.chunks.finish_job(context, (height, shard), result)
            }
            JobResult::Replica(shard, result) => {
                let replica = self.replicas.get_mut(&shard).expect("the job's shard is stored");
                replica.handle_job_result(context, result);
            }
            JobResult::Slice(slice, result) => {
                self.slices.handle_job_result(context, slice, result)
            }
            JobResult::Epoch(from, result) => context.finish_epoch_job(from, result),
            JobResult::VotesWritten(messages) => self.write_ahead.finish_write(context, messages),
            JobResult::EndorsedChunksWritten(endorsements) => {
                self.chunks.finish_write(context, endorsements)
            }
            JobResult::BlocksVerified { from, result } => {
                let blocks = self.block_sync.finish_verification(context, from, result);
                self.apply_synced_blocks(blocks)
            }
            JobResult::RequestServed { peer, answer } => {
                self.server.finish_request(context, peer, answer)
            }
            JobResult::BackfillStepped(shard, result) => {
                self.backfill.finish_step(context, &mut self.replicas, shard, result)
            }
            JobResult::HeadCompared { from, comparison } => {
                self.recovery.finish_comparison(context, from, comparison)
            }
            JobResult::RestartNoticeVerified { from, result } => {
                self.recovery.finish_notice_verification(context, from, result)
            }
            JobResult::EpochPrepared | JobResult::ConflictWritten | JobResult::ReleaseWritten => {}
            JobResult::StorePruned(departed) => self.retention.finish_pruning(context, departed),
        }
    }

    fn dispatch_height_result(&mut self, result: HeightJobResult) {
        let (context, current) = (&mut self.context, &mut self.current);
        match result {
            HeightJobResult::AcknowledgementsAggregated(output) => {
                current.acknowledgements.finish_aggregation(context, output)
            }
            HeightJobResult::CertificatesVerified { offers, invalid_indexes } => {
                current.assembler.finish_verification(context, offers, &invalid_indexes)
            }
            HeightJobResult::BlockVerified { block_hash, is_valid } => {
                current.consensus.candidates.finish_verification(context, block_hash, is_valid);
                if is_valid && let Some(candidate) = current.consensus.candidates.get(&block_hash) {
                    let (block, received_at) = (&candidate.block, candidate.received_at);
                    for replica in self.replicas.values_mut() {
                        replica.receipts.observe_proposal(&context.chain, block, received_at);
                    }
                }
            }
            HeightJobResult::PreviewVerified(batch) => {
                current.consensus.candidates.previews.finish_verification(batch)
            }
            HeightJobResult::VotesAggregated(vote, output) => {
                current.consensus.finish_aggregation(context, vote, output)
            }
        }
    }
}
