//! The node: its components, and what happens when its head advances.

pub(crate) mod dispatch;
pub(crate) mod early_messages;
mod height_schedule;
mod job_dispatch;
pub(crate) mod shards;

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};

use basalt_chain::ChainHead;
use basalt_kernel::{Probe, StallDetector};
use basalt_store::{Store, StoreError};
use basalt_types::{
    Feature, FinalizedBlock, Height, RestartNotice, Round, ShardId, SignatureShare, SigningPayload,
    ValidatorId,
};

use crate::chunk::{ChunkPipelines, ProposalState};
use crate::consensus::write_ahead::{VoteRecord, WriteAhead, load_epochs, load_head};
use crate::consensus::{
    AcknowledgementPool, Assembler, ConfirmationPool, Consensus, LateRounds, ProposerMonitor,
    can_spare_reveal,
};

use crate::node::height_schedule::HeightSchedule;
use crate::peer::isolation_detector::IsolationDetector;
use crate::recovery::{ReadBarrier, Recovery, adopt_restarts, load_halt_cause};
use crate::replica::handoff::MempoolHandoff;
use crate::slices::Slices;
use crate::sync::handover::Handover;
use crate::{
    Action, Event, HaltCause, HeightMessage, HeightStep, Input, Message, NodeSetup, NodeStatus,
    Now, Role, SharedShardView, SpeedReport, VotingState,
    context::Context,
    node::early_messages::EarlyMessages,
    replica::Replica,
    sync::{backfill::Backfill, block_sync::BlockSync, retention::Retention, server::Server},
};

/// The node is polled at least this often.
const MAX_POLL_INTERVAL_MS: u32 = 500;
/// A validator whose writes take longer declines to propose.
const MAX_PROPOSER_WRITE_MS: u32 = 300;

/// The components that exist for one height.
pub(crate) struct CurrentHeight {
    pub assembler: Assembler,
    pub acknowledgements: AcknowledgementPool,
    pub consensus: Consensus,
    /// This validator's acknowledgement of the parent block, once it is signed.
    own_acknowledgement: Option<SignatureShare>,
    /// The last round to whose proposer that was sent, and the number of timeout votes then.
    acknowledged_at: Option<(u32, u32)>,
    announced_rounds: shards::AnnouncedRounds,
}

impl CurrentHeight {
    fn new(context: &mut Context, record: &VoteRecord, late_rounds: LateRounds) -> Self {
        Self {
            assembler: Assembler::default(),
            acknowledgements: AcknowledgementPool::new(context),
            consensus: Consensus::new(context, record, late_rounds),
            own_acknowledgement: None,
            acknowledged_at: None,
            announced_rounds: Default::default(),
        }
    }
}

/// A validator or an observer.
pub struct Node {
    pub(crate) context: Context,
    pub(crate) current: CurrentHeight,
    pub(crate) early_messages: EarlyMessages,
    stall_detector: StallDetector,
    isolation_detector: IsolationDetector,
    schedule: HeightSchedule,
    pub(crate) proposer_monitor: ProposerMonitor,
    pub(crate) write_ahead: WriteAhead,
    pub(crate) chunks: ChunkPipelines,
    pub(crate) recovery: Recovery,
    pub(crate) read_barrier: ReadBarrier,
    pub(crate) block_sync: BlockSync,
    pub(crate) server: Server,
    pub(crate) backfill: Backfill,
    pub(crate) retention: Retention,
    pub(crate) handover: Handover,
    pub(crate) slices: Slices,
    pub(crate) confirmations: ConfirmationPool,
    pub(crate) replicas: BTreeMap<ShardId, Replica>,
    /// The shards of `replicas` that the placement no longer assigns to this node.
    closing_shards: Vec<ShardId>,
    mempool_handoff: MempoolHandoff,
    /// The parts of the last reported status whose change triggers a new report.
    reported_status: Option<(Height, VotingState, [bool; 4], u64, u64)>,
}

impl Node {
    /// Loads the node from `store`, in which it opens its shards. This blocks.
    pub fn open(mut setup: NodeSetup, store: &Store, now: Now) -> Result<Self, StoreError> {
        adopt_restarts(&setup.spec, store)?;
        // The marker keeps one start without the setting from deleting the only copy of the history.
        if setup.config.archive {
            store.mark_archive()?;
        }
        setup.config.archive = store.is_archive()?;
        let stored_epoch = load_epochs(&setup.spec, store)?;
        let (head, head_block) = load_head(&setup.spec, store)?;
        let shards = match &setup.role {
            Role::Validator { id, .. } => {
                store.open_existing_shards(setup.spec.iter_shards())?;
                Vec::from_iter(basalt_history::list_followed_shards(&head, *id))
            }
            Role::Observer { shards } => shards.clone(),
        };
        // A killed process leaves unsynced blocks, on which the next vote record will rely.
        store.blocks().sync()?;
        let trust_confirmed_ms = setup.trust_confirmed_ms;
        let mut context = Context::new(setup, Arc::new(head), now);
        context.start_time_guard();
        context.report_latest_epoch();
        if let Some(block) = head_block.clone() {
            context
                .outbox
                .report_event(Event::BlockFinalized { block, head: context.chain.head.clone() });
        }
        let mut replicas = BTreeMap::new();
        for shard in shards {
            let stored = store.open_shard(shard)?;
            let state = stored.load_state(&context.chain.spec, Height(u64::MAX))?;
            replicas.insert(shard, Replica::new(&mut context, shard, state));
        }
        let record = VoteRecord::load(store)?;
        let mut recovery =
            Recovery::new(&mut context, record.as_ref(), head_block.as_ref(), trust_confirmed_ms);
        if let Some(cause) = load_halt_cause(&context.chain.spec, store)? {
            recovery.halt_node(&mut context, cause);
        }
        recovery.poll_trust(&mut context);
        let write_ahead = WriteAhead::new(record.unwrap_or_default(), stored_epoch);
        Ok(Self {
            current: CurrentHeight::new(&mut context, write_ahead.record(), LateRounds::default()),
            early_messages: EarlyMessages::default(),
            stall_detector: StallDetector::default(),
            isolation_detector: IsolationDetector::default(),
            schedule: HeightSchedule::default(),
            proposer_monitor: ProposerMonitor::default(),
            chunks: ChunkPipelines::new(&context),
            read_barrier: ReadBarrier::new(),
            block_sync: BlockSync::new(context.chain.spec.clone()),
            server: Server::default(),
            backfill: Backfill::default(),
            retention: Retention::default(),
            handover: Handover::new(&mut context, store)?,
            slices: Slices::default(),
            confirmations: ConfirmationPool::default(),
            reported_status: None,
            closing_shards: Vec::new(),
            mempool_handoff: MempoolHandoff::default(),
            context,
            write_ahead,
            recovery,
            replicas,
        })
    }

    /// Handles `input`. Afterwards the driver must call [`Self::take_actions`] and
    /// [`Self::get_next_deadline`], although it may first handle further inputs.
    pub fn handle(&mut self, now: Now, input: Input) {
        self.context.timers.set_time(now);
        let is_self_contained = self.is_self_contained(&input);
        let change_count = self.context.peers.reachability.count_changes();
        self.dispatch_input(input);
        if is_self_contained && change_count == self.context.peers.reachability.count_changes() {
            return;
        }
        loop {
            if std::mem::take(&mut self.context.should_flush) {
                return self.context.timers.request_poll();
            }
            if let Some((finalized, head)) = self.get_applicable_decision() {
                self.context.report_step(HeightStep::Finalized);
                let job_starts = [
                    self.current.consensus.candidates.find_running_start(&head.hash()),
                    self.chunks.find_running_start(&finalized.block),
                ];
                let job_start = job_starts.into_iter().flatten().min();
                self.stall_detector.record_block(&self.context.timers, job_start);
                self.chunks.report_omissions(&mut self.context.outbox, &finalized.block);
                self.advance_head(finalized, head);
            }
            if !self.context.outbox.has_local_messages() {
                self.poll();
                // The poll can take the commit from a peer's head. Later certificates cause no poll.
                if self.context.should_flush || self.get_applicable_decision().is_some() {
                    continue;
                }
            }
            let Some((from, message)) = self.context.outbox.pop_local_message() else { return };
            self.dispatch_message(from, message);
        }
    }

    /// Returns the final block of the current height, if the head may advance to it.
    fn get_applicable_decision(&self) -> Option<(FinalizedBlock, Arc<ChainHead>)> {
        let decision = self.current.consensus.get_decision();
        decision
            .filter(|_| !self.write_ahead.is_full() && !self.recovery.is_halted)
            .filter(|(finalized, _)| self.block_sync.is_final(&finalized.block.header))
    }

    /// Returns whether `input` can only cause a reply or an aggregation job, so that no component
    /// needs a poll. A proposer or a collector gets hundreds of these in a row.
    fn is_self_contained(&self, input: &Input) -> bool {
        match input {
            Input::Message {
                message: Message::Ping { .. } | Message::HeadQuery { .. }, ..
            } => true,
            Input::Message { from, message: Message::Pong { nonce, .. } } => {
                let probe = Probe { peer: ValidatorId(from.0), nonce: *nonce };
                self.context.peers.reachability.is_pending(probe)
            }
            Input::Message { message: Message::AtHeight(height, message), .. } => {
                let is_late = *height < self.context.chain.height();
                let is_share = matches!(
                    message,
                    HeightMessage::Vote(_) | HeightMessage::Acknowledgement { .. }
                );
                let is_redundant = matches!(message, HeightMessage::Certificate(certificate)
                    if is_late || !self.current.consensus.needs_certificate(certificate.vote));
                // The first message of a later height starts the timer of block sync.
                (is_share || is_redundant)
                    && (*height <= self.context.chain.height() || self.block_sync.is_behind())
            }
            _ => false,
        }
    }

    /// Returns the actions that have accumulated.
    pub fn take_actions(&mut self) -> Vec<Action> {
        self.context.outbox.take_actions()
    }

    /// Returns the monotonic time at which the driver must pass [`Input::Timeout`].
    pub fn get_next_deadline(&self) -> Duration {
        self.context.timers.next_deadline()
    }

    /// Returns the largest layout that relays forward to `recipient_count` members for the payload of
    /// `manifest`, whose height must be the current one. `has_demand` selects this shard or an idle one.
    pub fn compute_max_layout(
        &self,
        manifest: &crate::Manifest,
        recipient_count: usize,
        has_demand: bool,
    ) -> crate::PartLayout {
        crate::chunk::compute_max_layout(&self.context.chain, manifest, recipient_count, has_demand)
    }

    /// Returns the monotonic time at which the height after the head starts.
    pub fn get_height_start(&self) -> Duration {
        self.context.chain.height_start
    }

    /// Returns the views of the stored shards.
    pub fn get_shard_views(&self) -> BTreeMap<ShardId, SharedShardView> {
        self.replicas
            .iter()
            .map(|(&shard, replica)| (shard, replica.follower.view.clone()))
            .collect()
    }

    /// What the network still needs from each retired validator.
    pub fn retirements(&self) -> &Arc<basalt_chain::Retirements> {
        &self.context.retirements
    }

    /// Returns whether the node has halted on a conflict, or the validators have yet to confirm its head.
    pub fn may_have_replaced_blocks(&self) -> bool {
        self.recovery.may_have_replaced_blocks()
    }

    /// Returns whether the node has halted, or is about to, with [`HaltCause::TrustExpired`].
    pub fn is_trust_expired(&self) -> bool {
        self.recovery.trust.is_expired(&self.context)
    }

    /// Returns what the driver sends to peers of other incarnations, once this one has a block.
    pub fn build_restart_notice(&self) -> Option<RestartNotice> {
        self.context.chain.spec.build_restart_notice(self.recovery.own_head()?)
    }

    /// The latest finalized block.
    pub fn head(&self) -> &Arc<ChainHead> {
        &self.context.chain.head
    }

    /// Returns whether voters should wait for a proposal of this validator. A commit above the head
    /// plays no part, because a faulty proposer decides who sees its commit before its block.
    pub(crate) fn can_propose(&self) -> bool {
        self.recovery.voting_state == VotingState::Voting
            && !self.write_ahead.has_hung_write(&self.context.timers)
            && !((self.is_slow()
                || self.block_sync.has_just_caught_up(&self.context.timers)
                || self.is_reconnecting())
                && can_spare_reveal(&self.context.chain))
    }

    fn is_reconnecting(&self) -> bool {
        self.context.is_reconnecting(self.block_sync.caught_up_at)
    }

    /// Returns whether the validator asks to be passed over as a producer, relay and aggregator.
    fn declines_chunk_duties(&self) -> bool {
        self.stall_detector.declines_chunk_duties(&self.context.timers) || self.is_reconnecting()
    }

    fn is_slow(&self) -> bool {
        let timers = &self.context.timers;
        self.stall_detector.is_stalling(timers)
            || self.write_ahead.get_write_time().max(self.write_ahead.get_running_time(timers))
                > timers.scale_ms(MAX_PROPOSER_WRITE_MS)
    }

    /// Makes `finalized` the head, unless the head is already there, and starts the next height.
    pub(crate) fn advance_head(&mut self, finalized: FinalizedBlock, head: Arc<ChainHead>) {
        let context = &mut self.context;
        if head.height() < context.chain.height() {
            return;
        }
        if head.record_epoch(&finalized).is_err() {
            // A peer has supplied the proof of another end of this epoch.
            return self
                .recovery
                .halt_node(context, HaltCause::ConflictingEpoch { height: head.height() });
        }
        for validator in crate::context::epochs::list_rekeyed_validators(&context.chain.head, &head)
        {
            context.peers.lift_ban(validator);
            self.recovery.forget_validator(validator);
            self.early_messages.discard_messages(validator.into());
        }
        let is_checkpoint = head.height() > context.chain.height()
            || head.height().0 % context.chain.config.snapshot_interval_blocks == 0;
        self.write_ahead.store_block(finalized.clone(), is_checkpoint.then(|| head.clone()));
        self.server.publish_block(context, &finalized);

        let late_rounds = self.current.consensus.carry_late_rounds(context);
        context.advance_head(finalized.clone(), head.clone());
        context.observe_chain_time(self.current.consensus.proposal_received_at.is_some());
        context.chain.height_start = self.schedule.schedule_height(
            context,
            &finalized.block,
            self.current.consensus.proposal_received_at,
        );
        self.chunks.observe_block(context, &mut self.replicas, &finalized.block);
        self.replicas
            .values_mut()
            .for_each(|replica| replica.observe_block(context, &finalized.block));
        self.recovery.observe_block(context, &finalized);
        self.block_sync.observe_head(&context.chain);

        self.current = CurrentHeight::new(context, self.write_ahead.record(), late_rounds);
        context.outbox.push_local_messages(self.early_messages.drain());
        context.outbox.report_event(Event::BlockFinalized { block: finalized, head });
        self.open_shards();
    }

    fn poll(&mut self) {
        self.close_shards();
        let context = &mut self.context;
        let timer_deadline = context.timers.reset_deadline(MAX_POLL_INTERVAL_MS);
        self.stall_detector.poll(&mut context.timers, timer_deadline);
        self.recovery.poll(context, self.write_ahead.record(), &mut self.current.consensus);
        if std::mem::take(&mut self.recovery.has_unrecorded_rollback) {
            self.write_ahead.invalidate_log();
        }
        let is_caught_up = self.recovery.is_caught_up(&context.chain);
        for (shard, replica) in &mut self.replicas {
            // On a slow disk, the jobs of further chunks would keep a closing shard open.
            if !self.closing_shards.contains(shard) {
                replica.poll(context, is_caught_up);
            }
        }
        if context.chain.validator_id().is_some() && !self.recovery.is_halted {
            self.poll_duties();
            if is_caught_up {
                self.slices.poll(&mut self.context);
            }
        }
        if is_caught_up && !self.recovery.is_halted {
            self.mempool_handoff.poll(&mut self.context);
        }
        let context = &mut self.context;
        if !self.write_ahead.is_full() {
            self.block_sync.poll(context);
        }
        context.poll_delayed_messages();
        let is_voting = self.recovery.get_voting_state(&context.chain) == VotingState::Voting;
        self.read_barrier.poll(context, is_voting);
        self.isolation_detector.poll(context, is_voting);
        let is_caught_up =
            self.recovery.is_caught_up(&context.chain) && !self.block_sync.is_lagging(context);
        self.backfill.poll(context, &self.replicas, is_caught_up);
        self.retention.poll(context);
        self.handover.poll(context, is_caught_up, self.backfill.has_gaps());
        self.write_ahead.poll(context);
        self.report_status();
    }

    fn poll_duties(&mut self) {
        let is_slow = self.is_slow();
        let (context, current) = (&mut self.context, &mut self.current);
        let round = current.consensus.round();
        let is_voting =
            self.recovery.may_vote() && context.chain.height() >= self.write_ahead.record().height;
        context.poll_pings();
        context.poll_reachability();
        let [expected_round, last_likely_round] = if is_voting {
            let (consensus, monitor) = (&current.consensus, &mut self.proposer_monitor);
            let expected_round = monitor.poll(
                context,
                round,
                consensus.count_timeout_votes(),
                consensus.has_proposal(),
                is_slow,
            );
            let duties = context.chain.head.duties();
            [expected_round, monitor.find_last_likely_round(duties, expected_round)]
        } else {
            [round; 2]
        };
        // Other voters may still wait for the current proposer, and the expected one may fail.
        let likely_rounds = round.0..=expected_round.next().max(last_likely_round).0;
        let proposal = ProposalState {
            likely_rounds: likely_rounds.clone(),
            is_received: current.consensus.has_proposal(),
            latest: current.consensus.find_latest_proposal(),
        };
        self.chunks.poll(context, &proposal);
        current.acknowledgements.poll(context);
        let is_stalling = self.stall_detector.declines_chunk_duties(&context.timers);
        current.consensus.poll_candidates(context, is_stalling);
        current.consensus.poll_delivery(context, expected_round);
        if !is_voting {
            return;
        }
        if context.chain.height() >= self.recovery.first_chunk_height {
            self.chunks.poll_producers(context, &mut self.replicas, &proposal);
        }
        current.consensus.poll_proposal(
            context,
            &mut self.write_ahead,
            &mut current.assembler,
            &current.acknowledgements,
            (&self.slices, &mut self.confirmations),
        );
        current.consensus.poll_votes(context, &mut self.write_ahead, self.block_sync.is_behind());
        current.consensus.skip_rounds(context, expected_round);
        let is_overdue = current.consensus.is_overdue();
        self.confirmations.send_confirmations(
            &context.chain,
            &mut self.write_ahead,
            &self.replicas,
        );
        self.announce_readiness(&likely_rounds);
        let last_round = last_likely_round.0.max(expected_round.0 + u32::from(is_overdue));
        self.acknowledge_head(round.0..=last_round);
    }

    /// Sends the acknowledgement to the proposers of `rounds`, and again with each timeout vote and
    /// the round after it, so that the block that ends a halt records who is absent.
    fn acknowledge_head(&mut self, rounds: RangeInclusive<u32>) {
        let timeout_count = self.current.consensus.count_timeout_votes();
        let first_round = match self.current.acknowledged_at {
            Some((last_round, count)) if count == timeout_count => {
                (last_round + 1).max(*rounds.start())
            }
            _ => *rounds.start(),
        };
        let rounds = first_round..=*rounds.end();
        let (context, height) = (&self.context, self.context.chain.head.height());
        // A learner's shard is exempt, or its sync would get it replaced in its other shards.
        let is_durable = |replica: &Replica| {
            replica.follower.is_durable(&context.chain) || !replica.has_duties(&context.chain)
        };
        if rounds.is_empty() || !self.replicas.values().all(is_durable) {
            return;
        }
        self.current.acknowledged_at = Some((*rounds.end(), timeout_count));
        // An acknowledgement on the chain above the vote record then proves a rollback.
        if self.write_ahead.record().height < height {
            self.write_ahead.store_record(VoteRecord { height, ..VoteRecord::default() });
        }
        let payload = SigningPayload::Acknowledgement { block_hash: context.chain.head.hash() };
        let sign = || context.chain.identity().sign_payload(payload);
        let share = *self.current.own_acknowledgement.get_or_insert_with(sign);
        let speed = if context.is_disk_full || self.declines_chunk_duties() {
            SpeedReport::STALLING
        } else if context.chain.head.duties().rules().has(Feature::SpeedReports) {
            self.chunks.build_speed_report()
        } else {
            SpeedReport::UNKNOWN
        };
        let proposers = rounds.map(|round| context.chain.head.duties().get_proposer(Round(round)));
        self.write_ahead.send_after_sync(
            &context.chain,
            proposers.collect(),
            HeightMessage::Acknowledgement { share, speed },
        );
    }

    fn report_status(&mut self) {
        let (height, voting_state) =
            (self.context.chain.head.height(), self.recovery.get_voting_state(&self.context.chain));
        let is_caught_up = self.recovery.is_caught_up(&self.context.chain)
            && !self.block_sync.is_lagging(&self.context);
        let is_isolated = self.isolation_detector.is_isolated();
        let has_hung_write = self.write_ahead.has_hung_write(&self.context.timers);
        let view_heights =
            self.replicas.values().filter_map(|replica| replica.follower.get_view_height());
        let summary = Some((
            height,
            voting_state,
            [is_caught_up, is_isolated, has_hung_write, self.context.is_disk_full],
            view_heights.map(|height| height.next().0).sum(),
            self.context.peers.reachability.count_changes(),
        ));
        if std::mem::replace(&mut self.reported_status, summary) != summary {
            let replicas = self.replicas.values().filter(|one| one.has_duties(&self.context.chain));
            let shards = replicas.map(Replica::get_status).collect();
            self.context.outbox.report_event(Event::Status(NodeStatus {
                height,
                voting_state,
                is_caught_up,
                is_awaiting_time_step: self.context.is_awaiting_time_step(),
                is_stalling: self.declines_chunk_duties(),
                is_isolated,
                silent_validators: self.context.peers.reachability.build_silent_set(),
                has_hung_write,
                is_disk_full: self.context.is_disk_full,
                clock_offset_ms: self.context.estimate_clock_offset_ms(is_caught_up),
                shards,
            }));
        }
    }
}
