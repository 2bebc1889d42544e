//! One turn as a chunk producer: building the chunk at the start of its height, and sending it.

use std::time::Duration;

use basalt_kernel::Timers;
use basalt_runtime::BuildError;
use basalt_types::{IncludedChunk, ShardId};
use basalt_witness::{ChunkHeight, Dissemination};

use super::certificate_sender::CertificateSender;
use super::planner::COMPETING_BUDGET_DIVISOR;
use super::prefetcher::Prefetcher;
use super::preparation::{PreparedChunk, start_build};
use super::{ChunkSource, progress::Decision, sent_chunk::SentChunk};
use crate::OmissionCause;
use crate::context::Context;

const REBUILD_DELAY_MS: u32 = 40;

pub(super) enum Stage {
    /// The next attempt to build starts at this time or later.
    Pending(Duration),
    /// A job is running, or the turn has ended without a chunk.
    Idle,
    /// The shard's earlier chunk is expected in the block. This passes its certificate on.
    Waiting(Option<Box<CertificateSender>>),
    /// The chunk waits for its send time.
    Prepared(Box<PreparedChunk>),
    Sent(Box<SentChunk>),
}

/// This validator's turn as the chunk producer of one shard, or as its backup.
pub(super) struct Producer {
    shard: ShardId,
    pub stage: Stage,
    /// Why no chunk has been built so far.
    pub omission_cause: Option<OmissionCause>,
    /// The error of the latest attempt to build, if that failed.
    pub build_error: Option<BuildError>,
}

impl Producer {
    pub fn new(timers: &Timers, shard: ShardId) -> Self {
        Self {
            shard,
            stage: Stage::Pending(timers.now()),
            omission_cause: Some(OmissionCause::ProducerRecovering),
            build_error: None,
        }
    }

    /// Builds the chunk when that is due, unless `poll_earlier_chunks` decides otherwise. `height`
    /// must be the current one.
    pub fn poll_build(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        source: &mut impl ChunkSource,
        prefetcher: Option<&mut Prefetcher>,
        poll_earlier_chunks: impl FnOnce(&mut Context) -> Decision,
    ) {
        let next_attempt = match self.stage {
            Stage::Pending(next_attempt) => next_attempt,
            Stage::Waiting(None) => {
                if let Decision::Wait(certificate) = poll_earlier_chunks(context) {
                    self.start_waiting(certificate);
                }
                return;
            }
            _ => return,
        };
        let budget_divisor = match poll_earlier_chunks(context) {
            Decision::Build => 1,
            Decision::Compete => COMPETING_BUDGET_DIVISOR,
            Decision::Defer => return,
            Decision::Wait(certificate) => return self.start_waiting(certificate),
        };
        // Building ends at the send time, which leaves the whole window to the committee.
        let plan = source.planner().plan();
        let earliest_start = height.start.saturating_sub(plan.lead_time + plan.build_time);
        if context.timers.poll_deadline(next_attempt.max(earliest_start)).is_pending() {
            return;
        }
        // A chunk that starts in the second half of the window would only delay the next one.
        if context.timers.now() > height.get_midpoint() {
            if self.omission_cause == Some(OmissionCause::ProducerRecovering) {
                self.omission_cause = Some(OmissionCause::ProducerBehind);
            }
            self.stage = Stage::Idle;
        } else if height.parent.state().check_replication(&context.chain.spec, self.shard).is_err()
        {
            (self.omission_cause, self.stage) = (Some(OmissionCause::UnderReplicated), Stage::Idle);
        } else {
            self.omission_cause = Some(OmissionCause::ProducerBehind);
            let may_wait = context.timers.poll_deadline(height.start).is_pending();
            if source.is_current(&context.chain)
                && source.poll_candidates(context).is_ready()
                && !(may_wait && source.is_awaiting_batch())
            {
                self.stage = Stage::Idle;
                let segments = prefetcher.map(Prefetcher::close).unwrap_or_default();
                start_build(context, height, source, self.shard, budget_divisor, segments);
            }
        }
    }

    fn start_waiting(&mut self, certificate: Option<Box<IncludedChunk>>) {
        self.omission_cause = Some(OmissionCause::EarlierChunkPending);
        self.stage = Stage::Waiting(certificate.map(|chunk| CertificateSender::new(*chunk).into()));
    }

    pub fn finish_build(
        &mut self,
        timers: &Timers,
        result: Option<Result<Box<PreparedChunk>, BuildError>>,
    ) {
        match result {
            None => self.stage = Stage::Pending(timers.compute_deadline(REBUILD_DELAY_MS)),
            Some(Ok(prepared)) => {
                (self.stage, self.build_error) = (Stage::Prepared(prepared), None)
            }
            Some(Err(error)) => {
                self.omission_cause = Some(match error {
                    BuildError::MissingBatch(_) => OmissionCause::MissingReceipts,
                    _ => OmissionCause::BuildFailed,
                });
                self.build_error = Some(error);
                self.stage = Stage::Pending(timers.compute_deadline(REBUILD_DELAY_MS));
            }
        }
    }

    /// Sends the witness and announces the chunk, once its send time has come.
    pub fn poll_prepared(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        source: &mut impl ChunkSource,
        dissemination: &mut Dissemination,
    ) {
        let Stage::Prepared(prepared) = &mut self.stage else { return };
        let PreparedChunk { setup, payloads, .. } = &mut **prepared;
        let send_time = height.start.saturating_sub(setup.encoder.plan.lead_time);
        if context.timers.poll_deadline(send_time).is_pending() {
            return;
        }
        for (recipients, parts) in std::mem::take(payloads) {
            context.run_dissemination(height, |environment| {
                dissemination.send_payload(environment, height, parts, &recipients)
            });
        }
        let Stage::Prepared(prepared) = std::mem::replace(&mut self.stage, Stage::Idle) else {
            return;
        };
        let (built, body) = (&prepared.built, &prepared.built.chunk.body);
        source.remove_transactions(&built.invalid);
        let credit_count: usize = body.incoming.iter().map(|batch| batch.credits.len()).sum();
        source
            .planner()
            .record_own_chunk(body.transactions.len() + credit_count, prepared.witness.len());
        self.omission_cause = None;
        self.stage = Stage::Sent(SentChunk::announce(context, height, *prepared).into());
    }
}
