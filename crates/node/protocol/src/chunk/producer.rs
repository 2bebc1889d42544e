//! One turn as a chunk producer: building the chunk at the start of its height, and sending it.
//!
//! A prefetched chunk whose send time precedes the finality of its parent is *early*: it is built on
//! the parent's prevoted proposal, and its delta travels with the precommits. A block that waits for its
//! deadline then costs the next chunks less lead. Everything else, and each member, waits for finality.
//! A proposal that fails wastes one delta, because each height has at most one early chunk.

use std::{sync::Arc, time::Duration};

use basalt_kernel::Timers;
use basalt_runtime::BuildError;
use basalt_types::{Hash, IncludedChunk, ShardId};
use basalt_witness::{ChunkHeight, Dissemination};

use super::certificate_sender::CertificateSender;
use super::planner::COMPETING_BUDGET_DIVISOR;
use super::prefetcher::Prefetcher;
use super::preparation::{PreparedChunk, start_build};
use super::{ChunkSource, Proposal, progress::Decision, sent_chunk::SentChunk};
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
    /// The block or proposal that the chunk follows.
    pub parent_hash: Hash,
    pub stage: Stage,
    /// Why no chunk has been built so far.
    pub omission_cause: Option<OmissionCause>,
    /// The error of the latest attempt to build, if that failed.
    pub build_error: Option<BuildError>,
}

impl Producer {
    pub fn new(timers: &Timers, shard: ShardId, parent_hash: Hash) -> Self {
        Self {
            shard,
            parent_hash,
            stage: Stage::Pending(timers.now()),
            omission_cause: Some(OmissionCause::ProducerRecovering),
            build_error: None,
        }
    }

    /// Starts an early chunk of `height` on `proposal`, if that is due and possible. The proposal must
    /// have the chunk of [`ChunkSource::find_prepared_header`].
    pub fn start_early(
        context: &mut Context,
        (height, proposal): (&ChunkHeight, &Proposal),
        source: &mut impl ChunkSource,
        shard: ShardId,
        prefetcher: &mut Prefetcher,
    ) -> Option<Self> {
        let (plan, parent) = (source.planner().plan(), &proposal.head);
        let earliest_start = height.start.saturating_sub(plan.lead_time + plan.build_time);
        let is_due = prefetcher.permits_early_chunk()
            && proposal.permits_early_chunks()
            && context.timers.poll_deadline(earliest_start).is_ready()
            && Arc::ptr_eq(parent.duties(), height.duties())
            && parent.state().check_replication(&context.chain.spec, shard).is_ok()
            && source.is_current(&context.chain)
            && source.has_all_batches()
            && source.poll_early_candidates(&mut context.timers).is_ready();
        is_due.then(|| {
            start_build(context, (height, parent), source, shard, 1, prefetcher.close());
            let omission_cause = Some(OmissionCause::ProducerBehind);
            Self {
                stage: Stage::Idle,
                omission_cause,
                ..Self::new(&context.timers, shard, parent.hash())
            }
        })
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
                start_build(
                    context,
                    (height, &height.parent),
                    source,
                    self.shard,
                    budget_divisor,
                    segments,
                );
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

    /// Sends the witness and announces the chunk, once its send time has come. Before the parent is
    /// final, it sends only the delta.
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
        if setup.early_sent_at.is_none() && context.timers.poll_deadline(send_time).is_pending() {
            return;
        }
        let due_payloads = payloads.extract_if(.., |(_, parts)| {
            height.is_parent_final() || parts[0].manifest.get_payload_id().may_precede_parent()
        });
        for (recipients, parts) in due_payloads {
            context.run_dissemination(height, |environment| {
                dissemination.send_payload(environment, height, parts, &recipients)
            });
        }
        if !height.is_parent_final() {
            setup.early_sent_at.get_or_insert(context.timers.now());
            return;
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
