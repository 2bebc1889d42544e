//! Making and receiving proposals.

use std::{sync::Arc, time::Duration};

use basalt_types::encoding::count_encoded_bytes;
use basalt_types::{
    Block, BlockBody, IncludedChunk, Signature, SigningPayload, ValidatorId, VoteCertificate,
    VoteKind,
};

use super::{AcknowledgementPool, Assembler, ConfirmationPool, Consensus, OwnProposal};
use crate::slices::Slices;
use crate::{
    HeightMessage, HeightStep, Proposal, RelayRole, consensus::write_ahead::WriteAhead,
    context::Context,
};

const READ_GRACE_MS: u32 = 10;

/// How far the chain may fall behind its schedule and still make up for it with early heights.
const MAX_SCHEDULE_LAG_MS: u32 = 2000;
/// A block whose median certificate arrived after this share of the endorsement timeout shows load.
const LOADED_CERTIFICATE_TIMEOUT_SHARE: f64 = 2.0 / 3.0;
/// A loaded height closes early by at most the endorsement timeout divided by this.
const LOADED_LAG_DIVISOR: u32 = 3;
/// Keeps changes of the estimated network time from moving the schedule of a loaded network.
const CLOCK_ERROR_MS: u32 = 20;

/// What a proposer sends once the record of its proposal is on disk.
pub(super) enum BlockChoice {
    /// The block that the certificate has prevoted in an earlier round.
    Prevoted(Arc<Block>, VoteCertificate),
    /// A block that is built only then. The record does not name it, so a chunk that is certified
    /// during the write delays nothing. With slow disks no chunk is certified sooner.
    New,
}

impl Consensus {
    pub fn handle_proposal(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        (proposal, signature): (Arc<Proposal>, Signature),
        relay_role: Option<RelayRole>,
    ) {
        let round = proposal.round;
        if relay_role.is_none() {
            self.round_state.relay.observe_copy(&proposal);
        }
        let is_redundant = self.round_state.proposal.is_some()
            && (relay_role.is_none() || self.round_state.relay.has_forwarded());
        let is_obsolete = round < self.round() && self.proposed_rounds.contains(&round);
        if is_obsolete || (round == self.round() && is_redundant) {
            return;
        }
        // Relays multiply a proposal before they validate its block.
        let (byte_count, limit) = (
            count_encoded_bytes(&*proposal),
            compute_max_bytes(&context.chain.head, proposal.block.body.change.is_some()),
        );
        if byte_count > limit {
            return context
                .ban_peer(from, format!("proposal of {byte_count} bytes, limit {limit}"));
        }
        let proposer = context.chain.head.duties().get_proposer(round);
        let digest = proposal.compute_digest(context.chain.spec.signing_domain());
        if proposal.block.header.height != context.chain.height()
            || !context
                .chain
                .head
                .validators()
                .get_validator(proposer)
                .network_key
                .verify(&digest, &signature)
        {
            return context.ban_peer(from, "proposal with an invalid signature or height");
        }
        for certificate in
            [&proposal.entry_certificate, &proposal.earlier_prevotes].into_iter().flatten()
        {
            // Otherwise any peer could replay a faulty proposer's invalid certificate, at the
            // cost of a pairing on the event loop each time.
            if !context.peers.is_banned(&context.timers, proposer.into()) {
                self.handle_certificate(context, proposer, certificate.clone());
            }
        }
        if round <= self.round() && self.proposed_rounds.insert(round) {
            self.record_arrival(&context.chain, round);
        }
        if round != self.round() {
            return;
        }
        let relay_role = relay_role.filter(|_| from == proposer);
        self.round_state.relay.handle_proposal(context, (proposal.clone(), signature), relay_role);
        if relay_role == Some(RelayRole::Primary) {
            // The relay handles its own copy once the others have left.
            let message = HeightMessage::Proposal { proposal, signature, relay_role: None };
            return context.send_at_height([context.chain.identity().id], message);
        }
        if self.round_state.proposal.is_none() && self.is_justified(context, &proposal) {
            context.report_step(HeightStep::ProposalReceived);
            self.proposal_received_at = Some(context.timers.now());
            self.standby.iter_mut().for_each(|standby| standby.record_progress(&context.timers));
            let prevoted_round =
                proposal.earlier_prevotes.as_ref().map(|certificate| certificate.vote.round);
            self.round_state.proposal =
                Some((proposal.block.header.compute_hash(), prevoted_round));
            self.candidates.insert(context, proposal.block.clone());
        }
    }

    /// Checks the rules that depend on the round or the time, and so are not block validity rules.
    fn is_justified(&self, context: &Context, proposal: &Proposal) -> bool {
        let header = &proposal.block.header;
        match &proposal.earlier_prevotes {
            Some(claimed) => {
                let verified = self.prevote_certificates.get(&claimed.vote.round);
                verified.is_some_and(|verified| {
                    verified.vote.kind == VoteKind::Prevote(header.compute_hash())
                })
            }
            None => {
                header.version == context.chain.head.duties().get_block_version()
                    && header.proposer == self.round_state.proposer
                    && header.timestamp_ms >= context.compute_min_timestamp_ms()
                    && (header.timestamp_ms <= context.compute_max_timestamp_ms()
                        || context.is_time_measured_by_peers(header.timestamp_ms))
            }
        }
    }

    /// Proposes a block if it is this validator's turn.
    pub fn poll_proposal(
        &mut self,
        context: &mut Context,
        write_ahead: &mut WriteAhead,
        assembler: &mut Assembler,
        acknowledgements: &AcknowledgementPool,
        statements: (&Slices, &mut ConfirmationPool),
    ) {
        if self.round_state.proposer != context.chain.identity().id
            || self.prevote_certificates.contains_key(&self.round())
        {
            return;
        }
        if self.voter.can_propose()
            && let Some(choice) = self.choose_block(context, assembler, acknowledgements)
        {
            self.round_state.block_choice = Some(choice);
            assembler.is_closed = false;
            self.voter.record_proposal();
            self.store_record(&context.chain, write_ahead);
        }
        if self.voter.can_propose() {
            self.send_preview(context, assembler, acknowledgements);
        }
        if self.round_state.block_choice.is_some() {
            assembler.start_verification(context);
        }
        let is_synced = write_ahead.is_voter_synced(context.chain.height(), self.voter);
        if let Some(choice) = self.round_state.block_choice.take_if(|_| is_synced) {
            let (block, earlier_prevotes) = match choice {
                BlockChoice::Prevoted(block, certificate) => (block, Some(certificate)),
                BlockChoice::New => {
                    (Arc::new(build_block(context, assembler, acknowledgements, statements)), None)
                }
            };
            context.report_step(HeightStep::BlockProposed);
            let entry_certificate = self.round_state.entry_certificate.clone();
            let proposal = Arc::new(Proposal {
                round: self.round(),
                block,
                entry_certificate,
                earlier_prevotes,
            });
            let signature = context
                .chain
                .identity()
                .network_key
                .sign(&proposal.compute_digest(context.chain.spec.signing_domain()));
            self.round_state.own_proposal = Some(OwnProposal::new(proposal, signature));
        }
        if let Some(own_proposal) = &mut self.round_state.own_proposal {
            own_proposal.poll(context, acknowledgements);
        }
    }

    /// Returns when this proposer stops waiting for certificates. Late witnesses slow the votes down,
    /// so a height that has started behind its schedule closes earlier, which restores the interval.
    /// Omitted chunks alone show no load, because faulty producers and proposers cause those too.
    fn get_closing_time(&self, context: &Context, assembler: &Assembler) -> Duration {
        let start_ms = context
            .estimate_network_time_ms()
            .saturating_sub(context.get_time_since_height_start().as_millis() as u64);
        let lag = Duration::from_millis(
            start_ms.saturating_sub(context.chain.head.get_next_timestamp_ms()),
        );
        let has_late_chunk = assembler.has_late_chunk(&context.chain)
            || context
                .chain
                .recent_blocks
                .back()
                .is_some_and(|recent| recent.finalized.block.body.has_late_chunk());
        let lag = lag.min(get_loaded_lag(context) * has_late_chunk.into());
        let deadline = context.chain.get_endorsement_deadline().saturating_sub(lag);
        deadline.max(self.get_lock_deadline(&context.timers))
    }

    /// Returns whether certificates that met the deadline may still be unverified or, if the
    /// process was stalled at the deadline, unread.
    fn is_draining(&mut self, context: &mut Context, assembler: &mut Assembler) -> bool {
        let noticed_at = *self.round_state.overdue_since.get_or_insert(context.timers.now());
        let was_stalled = noticed_at
            > self.get_closing_time(context, assembler) + context.timers.scale_ms(READ_GRACE_MS);
        if was_stalled && context.timers.poll_delay(noticed_at, READ_GRACE_MS).is_pending() {
            return true;
        }
        assembler.is_closed =
            self.round_state.entered_at < context.chain.get_endorsement_deadline();
        assembler.is_closed && assembler.is_verifying()
    }

    /// Returns the valid block with the latest prevote certificate, or else a new block. Returns
    /// `None` while it is too early to decide.
    fn choose_block(
        &mut self,
        context: &mut Context,
        assembler: &mut Assembler,
        acknowledgements: &AcknowledgementPool,
    ) -> Option<BlockChoice> {
        assembler.start_verification(context);
        for certificate in self.prevote_certificates.values() {
            self.candidates.fetch_block(context, certificate);
        }
        let deadline = self.get_closing_time(context, assembler);
        let earliest = self.get_lock_deadline(&context.timers).max(context.chain.height_start);
        // Only acknowledgements end false absences and confirm chunks, so a block waits for them too.
        let is_complete = acknowledgements.is_aggregated(&context.chain)
            && assembler.poll_complete(context, acknowledgements)
            && context.timers.poll_deadline(earliest).is_ready();
        if !is_complete
            && (context.timers.poll_deadline(deadline).is_pending()
                || self.is_draining(context, assembler))
        {
            return None;
        }
        let may_wait =
            context.timers.poll_delay(deadline, self.get_timeout_growth_ms()).is_pending();
        for certificate in self.prevote_certificates.values().rev() {
            let block_hash = certificate.vote.kind.get_block_hash()?;
            match self.candidates.get_validity(&block_hash) {
                Some(true) => {
                    let block = self.find_block(&block_hash)?;
                    return Some(BlockChoice::Prevoted(block, certificate.clone()));
                }
                None if may_wait => return None,
                _ => {}
            }
        }
        // Stopped validators keep their duties until blocks with acknowledgements record them.
        let awaits_acknowledgements =
            !assembler.is_closed && acknowledgements.is_quorum_pending(&context.chain);
        if may_wait && !is_complete && (assembler.is_verifying() || awaits_acknowledgements) {
            return None;
        }
        Some(BlockChoice::New)
    }
}

/// Returns an upper bound on the encoded size of a valid proposal.
fn compute_max_bytes(head: &basalt_chain::ChainHead, has_change: bool) -> usize {
    /// Covers the fixed-size fields of a proposal, or those of one shard's chunk and slice
    /// certificate.
    const FIXED_BYTES: usize = 1024;
    /// A chunk header has two 16-bit varints and one 64-bit varint for each shard.
    const SHARD_PAIR_BYTES: usize = 16;
    /// Two for the certificates and two for the acknowledgements.
    const BITMAP_COUNT: usize = 4;
    let (shard_count, bitmap_bytes) =
        (usize::from(head.spec().shard_count()), head.validators().validator_count().div_ceil(8));
    let chunk_bytes = FIXED_BYTES + 2 * bitmap_bytes + shard_count * SHARD_PAIR_BYTES;
    let readiness_bytes =
        basalt_chain::MAX_LEARNERS_PER_SHARD * size_of::<basalt_types::Readiness>();
    let change_bytes = if has_change { basalt_types::MAX_CHANGE_BYTES } else { 0 };
    let confirmation_bytes =
        basalt_types::MAX_CONFIRMATIONS_PER_BLOCK * size_of::<basalt_types::ShardConfirmation>();
    change_bytes
        + confirmation_bytes
        + FIXED_BYTES
        + BITMAP_COUNT * bitmap_bytes
        + shard_count * (chunk_bytes + readiness_bytes)
}

/// Returns the lag that the height makes up for by closing early. Only a height whose parent lacks
/// the timely chunks of many shards does, because it would otherwise make timely chunks late.
fn get_loaded_lag(context: &Context) -> Duration {
    let chain = &context.chain;
    (chain.get_endorsement_deadline() - chain.height_start) / LOADED_LAG_DIVISOR
        * chain.is_loaded().into()
}

/// Returns how far the timestamp of a block with `chunks` may precede the current time.
///
/// Heights behind the schedule start as soon as their parents are final, so no chunk is sent early
/// and less than half as much fits. A loaded network therefore does not make up for lost time.
fn compute_max_lag(context: &Context, chunks: &[IncludedChunk]) -> Duration {
    let max_lag = context.timers.scale_ms(MAX_SCHEDULE_LAG_MS);
    let timeout_ms = f64::from(context.chain.spec.parameters().endorsement_timeout_ms);
    // The chunks are in their endorsed forms, whose heights are their execution heights.
    let is_slow = |chunk: &&IncludedChunk| {
        chunk.header.height < context.chain.height()
            || f64::from(chunk.certified_after_ms) > LOADED_CERTIFICATE_TIMEOUT_SHARE * timeout_ms
    };
    let is_loaded = 2 * chunks.iter().filter(is_slow).count() > chunks.len();
    let own_lag = context.get_time_since_height_start()
        + context.timers.scale_ms(CLOCK_ERROR_MS).max(get_loaded_lag(context));
    if is_loaded { max_lag.min(own_lag) } else { max_lag }
}

fn build_block(
    context: &Context,
    assembler: &Assembler,
    acknowledgements: &AcknowledgementPool,
    (slices, confirmations): (&Slices, &mut ConfirmationPool),
) -> Block {
    let identity = context.chain.identity();
    let duties = context.chain.head.duties();
    let mut body = BlockBody {
        version: duties.get_block_version(),
        chunks: if duties.is_switch_height() { Vec::new() } else { assembler.list_chunks() },
        acknowledgements: acknowledgements.get_latest(),
        readiness: acknowledgements.list_readiness(),
        confirmations: confirmations.select_confirmations(&context.chain),
        slice_certificates: slices.list_certificates(&context.chain),
        change: context.find_includable_change().map(|signed| Box::new((**signed).clone())),
        ..BlockBody::default()
    };
    if duties.get_base_proposer() == identity.id {
        let share =
            identity.sign_payload(SigningPayload::SeedReveal { height: context.chain.height() });
        body.seed_reveal = context.chain.head.validators().scheme().aggregate_shares(&[share]);
    }
    let max_lag_ms = compute_max_lag(context, &body.chunks).as_millis() as u64;
    let [lower_bound_ms, _] = context.estimate_time_bounds_ms();
    let accepted_ms = lower_bound_ms.saturating_sub(CLOCK_ERROR_MS.into());
    let lagging_ms = context
        .estimate_trusted_time_ms()
        .map_or(0, |time_ms| time_ms.saturating_sub(max_lag_ms).min(accepted_ms));
    let timestamp_ms = context
        .chain
        .head
        .get_next_timestamp_ms()
        .max(lagging_ms)
        .max(context.compute_held_time_ms());
    body.chunks.retain(|chunk| chunk.header.meets_deadlines(timestamp_ms));
    context
        .chain
        .head
        .build_block(identity.id, timestamp_ms, body)
        .expect("the assembler holds only valid chunks")
}
