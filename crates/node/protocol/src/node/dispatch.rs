//! Routes each input to the component that handles it.

use std::sync::Arc;

use basalt_history::keeps_copy;
use basalt_mempool::AdmissionError;
use basalt_types::{Block, Height, PeerId, ShardConfirmation, ShardId, ValidatorId};

use crate::{
    Action, HeightMessage, HistoryRecords, Input, Message, Node, Request, VotingState,
    context::Context, replica::Replica, sync::block_sync::VerifiedBlocks,
};

impl Node {
    pub(crate) fn dispatch_input(&mut self, input: Input) {
        let context = &mut self.context;
        match input {
            Input::Message { from, message } => {
                if !self.recovery.is_halted && !context.is_ignored(from, &message) {
                    context.observe_message(ValidatorId(from.0), &message);
                }
                self.dispatch_message(from, message)
            }
            Input::RestartNotice { from, notice } => {
                self.recovery.handle_restart_notice(context, from, notice)
            }
            Input::Timeout => {}
            Input::SubmitChange(signed) => context.handle_change(None, signed),
            Input::SetObservers(observers) => context.observers = observers,
            Input::SetDiskFull(is_full) => context.is_disk_full = is_full,
            Input::SetDisconnectedValidators(ids) => context.disconnected_validators = ids,
            Input::JobFinished(completion) => {
                if let Some(result) = completion.into_result() {
                    self.dispatch_job_result(result)
                }
            }
            Input::Submit { request, shard, transactions } => {
                let is_ready = context.chain.validator_id().is_some()
                    && self.recovery.is_caught_up(&context.chain)
                    && !self.isolation_detector.is_isolated()
                    && !context.is_disk_full
                    && !context.is_awaiting_time_step();
                match self
                    .replicas
                    .get_mut(&shard)
                    .filter(|replica| is_ready && replica.has_duties(&context.chain))
                {
                    Some(replica) => replica.ingress.handle_submission(
                        context,
                        &replica.follower,
                        request,
                        transactions,
                    ),
                    None => {
                        let results = vec![Err(AdmissionError::Unavailable); transactions.len()];
                        context.outbox.push_action(Action::Submitted { request, results });
                    }
                }
            }
            Input::ReadBarrier { request } => {
                let signed_height = context.chain.head.height().max(self.recovery.logged_height);
                let is_voting =
                    self.recovery.get_voting_state(&context.chain) == VotingState::Voting;
                self.read_barrier.add_read(context, request, is_voting.then_some(signed_height));
            }
        }
    }

    pub(crate) fn dispatch_message(&mut self, peer: PeerId, message: Message) {
        let context = &mut self.context;
        self.handover.observe_sender(&context.chain.head, ValidatorId(peer.0));
        if self.recovery.is_halted || context.is_ignored(peer, &message) {
            return;
        }
        // A node that is behind syncs from later validators, and retired ones serve what they store.
        let sender = context.chain.head.validators().find_validator(peer).or_else(|| {
            context.chain.find_any_validator(peer).filter(|_| message.is_valid_across_epochs())
        });
        match (message, sender) {
            (Message::AddressRequest(_) | Message::Addresses(_), _) => {}
            (Message::Change(signed), _) => context.handle_change(Some(peer), signed),
            (Message::EpochProofs(proofs), _) => context.handle_epoch_proofs(peer, proofs),
            // A replica that will delete the history sooner than the former one confirms nothing.
            (Message::Request(Request::HistoryCopy(copy)), _)
                if !keeps_copy(
                    context.chain.config.get_retention().get_retention_blocks(),
                    copy.retention_blocks,
                ) => {}
            (Message::Request(Request::HistoryReports), _) => {
                if context.peers.quotas.admit_request(&context.timers, peer, 1) {
                    let released = context.retirements.iter_released().collect();
                    let answer =
                        crate::HistoryReports { reports: self.backfill.list_reports(), released };
                    let block_count = context.chain.config.get_retention().get_retention_blocks();
                    context.send_answer(peer, Message::RetentionBlocks(block_count));
                    context.send_answer(peer, Message::HistoryReports(answer));
                }
            }
            (Message::Request(Request::Receipts(ids)), _) => {
                let find_batch = |id: basalt_types::BatchId| {
                    self.replicas.get(&id.destination)?.receipts.find_verified(id)
                };
                self.server.handle_batch_request(context, peer, ids, find_batch)
            }
            (
                Message::Request(request @ Request::Inventory { shard, first_height }),
                Some(from),
            ) => {
                self.retention.reserve_chunks(context, from, shard, first_height);
                self.server.handle_request(context, peer, request)
            }
            (Message::Request(request), _) => self.server.handle_request(context, peer, request),
            (Message::Safety(message), _) => {
                let (record, consensus) = (self.write_ahead.record(), &self.current.consensus);
                self.recovery.handle_safety_message(context, record, consensus, peer, message)
            }
            (Message::HeadQuery { nonce }, from) => {
                if from.is_some() {
                    self.read_barrier.record_query(context);
                }
                self.recovery.handle_query(context, self.write_ahead.record(), peer, nonce)
            }
            (Message::Receipts(deliveries), _) => {
                for delivery in deliveries {
                    self.visit_replica(delivery.id.destination, |context, replica| {
                        replica.handle_delivery(context, peer, delivery)
                    });
                }
            }
            (Message::Chunks(chunks), _) => {
                for chunk in chunks {
                    self.visit_replica(chunk.header.shard, |context, replica| {
                        replica.follower.handle_chunk(context, peer, chunk)
                    });
                }
            }
            (Message::ChunkHeaders(headers), _) => {
                for header in headers {
                    self.visit_replica(header.shard, |context, replica| {
                        replica.follower.headers.handle_header(&context.chain, &header)
                    });
                }
            }
            (Message::History { shard, records }, sender) => {
                if let Some((from, shard)) = sender.zip(shard) {
                    self.retention.confirmations.handle_sample(from, shard, &records);
                }
                self.recovery.handle_history(context, peer, &records);
                let blocks = match &records {
                    HistoryRecords::Blocks(links) => self.block_sync.handle_links(context, links),
                    _ => Vec::new(),
                };
                self.backfill.handle_records(context, &self.replicas, peer, shard, records);
                self.apply_synced_blocks(blocks);
            }
            (Message::SnapshotOffer { shard, summary }, _) => {
                self.visit_replica(shard, |context, replica| {
                    if context.list_shard_sources(shard).contains(&peer) {
                        replica.snapshots.handle_offer(peer, summary);
                    }
                })
            }
            (Message::SnapshotPart { shard, height, index, bytes }, sender) => {
                if let Some(from) = sender {
                    self.slices.handle_part(context, from, (shard, height, index), &bytes);
                }
                self.visit_replica(shard, |context, replica| {
                    replica.snapshots.handle_part(&mut context.outbox, peer, height, index, bytes)
                });
            }
            (Message::SnapshotRange(range), sender) => {
                if let Some(from) = sender {
                    self.slices.handle_range(context, from, &range);
                }
                self.visit_replica(range.key.0, |context, replica| {
                    replica.snapshots.handle_range(context, peer, &range)
                });
            }
            // Observers may only ask, and supply the data of shards.
            (_, None) => {}
            (Message::AtHeight(height, message), Some(from)) => {
                self.dispatch_by_height(from, height, message)
            }
            (Message::HeadReply(reply), Some(from)) => {
                context.peers.responders.insert(from);
                self.block_sync.record_claim(&context.chain, from, reply.height);
                self.recovery.handle_reply(context, self.write_ahead.record(), from, &reply);
                self.read_barrier.handle_reply(from, &reply);
            }
            (Message::Ping { nonce }, Some(from)) => {
                let (unix_ms, head_height) =
                    (context.timers.unix_ms(), context.chain.head.height());
                let ready_height = self.can_propose().then_some(head_height);
                let time_claim = self.context.build_time_claim();
                self.context
                    .send([from], Message::Pong { nonce, unix_ms, ready_height, time_claim })
            }
            (Message::Pong { nonce, unix_ms, ready_height, time_claim }, Some(from)) => {
                self.isolation_detector.handle_pong(context, from, nonce);
                context.record_time_claim(from, time_claim);
                context.handle_pong(from, nonce, unix_ms, ready_height)
            }
            (Message::Head(height), Some(from)) => {
                self.block_sync.record_claim(&context.chain, from, height)
            }
            (Message::Blocks(blocks), Some(from)) => {
                if (blocks.first())
                    .is_none_or(|first| self.recovery.check_fetched_block(context, peer, first))
                {
                    self.block_sync.handle_blocks(context, from, blocks)
                }
            }
            (Message::Checkpoint { block, state }, Some(from)) => {
                self.block_sync.handle_checkpoint(context, from, block, state)
            }
            (Message::Transactions { shard, transactions }, Some(from)) => {
                self.visit_replica(shard, |context, replica| {
                    replica.ingress.handle_forwarded(
                        context,
                        &replica.follower,
                        from,
                        transactions,
                    );
                })
            }
            (Message::Multicast { multicast, signature }, Some(from)) => {
                if context.accept_multicast(from, &multicast, signature) {
                    let origin = multicast.origin.into();
                    multicast
                        .into_messages()
                        .into_iter()
                        .for_each(|message| self.dispatch_message(origin, message));
                }
            }
            (Message::HistoryReports(reports), Some(from)) => {
                self.handover.handle_reports(&context.chain.head, from, reports)
            }
            (Message::RetentionBlocks(block_count), Some(from)) => {
                self.handover.handle_retention(from, block_count)
            }
            (Message::HistoryKept(copy), Some(from)) => {
                self.retention.handle_confirmation(context, from, copy)
            }
            (Message::ShardConfirmation { shard, height, signature }, Some(validator)) => {
                let confirmation = ShardConfirmation { shard, validator, height, signature };
                self.confirmations.handle_confirmation(&context.chain, confirmation)
            }
            (Message::SliceShare { slice, share }, Some(from)) => {
                self.slices.handle_share(from, slice, share)
            }
            (Message::SliceCertificate(certificate), Some(from)) => {
                self.slices.handle_certificate(context, from, certificate)
            }
            (Message::Inventory { shard, first_height, heights }, Some(from)) => {
                let replica = self.replicas.get_mut(&shard);
                if let Some(search) = replica.and_then(|replica| replica.chunk_search.as_mut()) {
                    search.handle_inventory(from, first_height, heights);
                }
            }
        }
    }

    /// A checkpoint would hide that the head is on another branch, so it is dropped until
    /// the validators have confirmed that head.
    pub(crate) fn apply_synced_blocks(&mut self, blocks: VerifiedBlocks) {
        for (finalized, head) in blocks {
            let is_checkpoint = head.height() > self.context.chain.height();
            if !is_checkpoint || self.recovery.confirm_head(&self.context) {
                self.advance_head(finalized, head);
            }
        }
    }

    fn visit_replica(&mut self, shard: ShardId, visit: impl FnOnce(&mut Context, &mut Replica)) {
        if let Some(replica) = self.replicas.get_mut(&shard) {
            visit(&mut self.context, replica);
        }
    }

    fn dispatch_by_height(&mut self, from: ValidatorId, height: Height, message: HeightMessage) {
        let context = &mut self.context;
        if context.chain.validator_id().is_none() {
            return;
        }
        if let HeightMessage::Vote(signed) = message {
            self.recovery.record_vote(from, signed);
        }
        // The lowest height that the sender may be deciding.
        let sender_height = height.saturating_sub(message.may_precede_parent().into());
        self.block_sync.record_claim(&context.chain, from, sender_height.saturating_sub(1));
        if sender_height <= context.chain.height() && message.is_about_chunk() {
            self.chunks.handle_message(context, from, height, message);
        } else if height == context.chain.height() {
            self.dispatch_current(from, message);
        } else if sender_height == context.chain.height().next() {
            self.early_messages.push(from.into(), height, message);
        } else if height < context.chain.height() {
            answer_lagging_peer(context, from, height, &message);
        }
    }

    fn dispatch_current(&mut self, from: ValidatorId, message: HeightMessage) {
        let (context, current) = (&mut self.context, &mut self.current);
        match message {
            HeightMessage::CertifiedChunk(chunk) => {
                current.assembler.handle_chunk(context, &current.acknowledgements, from, *chunk)
            }
            HeightMessage::Acknowledgement { share, speed } => {
                current.acknowledgements.handle_share(context, from, share, speed)
            }
            HeightMessage::Readiness { shard, signature } => {
                let readiness = basalt_types::Readiness { shard, validator: from, signature };
                current.acknowledgements.handle_readiness(context, readiness)
            }
            HeightMessage::Proposal { proposal, signature, relay_role } => {
                current.consensus.handle_proposal(context, from, (proposal, signature), relay_role);
            }
            HeightMessage::Preview { preview, signature } => {
                current.consensus.handle_preview(context, from, preview, signature)
            }
            HeightMessage::ProposalRequest { round } => {
                if !current.consensus.has_proposal() {
                    self.proposer_monitor.handle_alert(context, from, round);
                }
                current.consensus.handle_proposal_request(context, from, round)
            }
            HeightMessage::Vote(signed) => current.consensus.handle_vote(context, from, signed),
            HeightMessage::Certificate(certificate) => {
                current.consensus.handle_certificate(context, from, certificate)
            }
            HeightMessage::CandidateRequest { block_hash } => {
                if let Some(block) = current.consensus.find_block(&block_hash) {
                    send_candidate(context, from, block);
                }
            }
            HeightMessage::Candidate(block) => current.consensus.handle_candidate(context, block),
            _ => unreachable!("the pipelines handle the messages about chunks"),
        }
    }
}

/// Helps a peer that is still deciding `height`, which is final here.
fn answer_lagging_peer(
    context: &mut Context,
    from: ValidatorId,
    height: Height,
    message: &HeightMessage,
) {
    let recent = context.chain.recent_blocks.iter().find(|recent| recent.duties.height() == height);
    match (message, recent) {
        (HeightMessage::CandidateRequest { .. }, Some(recent)) => {
            send_candidate(context, from, recent.finalized.block.clone())
        }
        (HeightMessage::Vote(signed), _) if signed.vote.kind == basalt_types::VoteKind::Timeout => {
            context.send([from], Message::Head(context.chain.head.height()))
        }
        _ => {}
    }
}

fn send_candidate(context: &mut Context, requester: ValidatorId, block: Arc<Block>) {
    if context.peers.quotas.admit_request(&context.timers, requester.into(), 1) {
        let answer = Message::AtHeight(block.header.height, HeightMessage::Candidate(block));
        context.send_answer(requester.into(), answer);
    }
}
