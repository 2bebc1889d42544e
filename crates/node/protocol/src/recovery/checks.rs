//! The checks that a node keeps making after its start: for signatures of its own that its vote
//! record lacks, for a second process with its keys, and for commits that its chain lacks.
//!
//! A validator asks all validators first, then a sample until it votes, and then one, plus the
//! round's collectors if its head is 2 s old. An observer with such a head sends it to all
//! validators. Each kind of evidence needs a signature that a faulty peer cannot produce.

use std::time::Duration;

use basalt_types::{FinalizedHeader, Hash, Height, PeerId, Round};
use borsh::{BorshDeserialize, BorshSerialize};

use super::broadcast::{sample_recipients, send_first_copy};
use super::certified_heads::{HeadComparison, may_be_replaced};
use super::{HaltRequest, ProcessId, Recovery, VotingState};
use crate::consensus::{Consensus, write_ahead::VoteRecord};
use crate::{Event, HeightMessage, Message, SignedVote, context::Context};

const CHECK_INTERVAL_MS: u32 = 500;
/// Restarted validators wait for the observers' checks, so long blocks do not delay those.
const MAX_OBSERVER_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A voting validator checks with one peer for this many blocks. The height selects the peer, so
/// that two processes of one validator select the same.
const BLOCKS_PER_PEER: u64 = 4;

/// A message of the checks. Each one that can stop a node by itself carries its own proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum SafetyMessage {
    /// Asks a validator for evidence that the sender must not vote.
    Check { process: ProcessId, head_hash: Hash, round: Round, is_voting: bool },
    /// The sender's head, which answers a `Check` with another head and which a stalled observer
    /// sends. A `Check` with the same head is answered with a higher one, if the sender knows any.
    Head(Box<FinalizedHeader>),
    /// Two certified headers that no chain can both contain.
    Conflict(Box<[FinalizedHeader; 2]>),
    /// The latest vote that the sender has received from the recipient's validator.
    LatestVote(SignedVote),
    /// Another process of the recipient's validator has sent a `Check`.
    OtherProcess(ProcessId),
    /// Answers `OtherProcess`.
    HaltRequest(HaltRequest),
    /// Answers a `Check` from the process that the halt request names.
    RelayedHaltRequest(HaltRequest),
    /// Sent only by release 0.4.0, and ignored.
    ResetReport { reset: (Height, u64, Option<Hash>), head_hash: Hash },
}

/// Why a node has stopped following the chain until an operator intervenes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs)]
pub enum HaltCause {
    /// A process that started earlier uses this validator's keys.
    DuplicateProcess,
    /// `peer` revealed a second finalized block at `height`.
    ConflictingCommits { height: Height, peer: PeerId },
    /// A peer supplied the proof of an epoch that contradicts the finalized block at `height`.
    #[strum(serialize = "conflicting_commits")]
    ConflictingEpoch { height: Height },
    /// The validators have another block at `height` than this node.
    #[strum(serialize = "conflicting_commits")]
    ReplacedHead { height: Height },
    /// A later incarnation has replaced the blocks above `height`.
    ChainRestarted { height: Height },
    /// The latest known validators may have retired more than [`crate::MAX_TRUST_AGE_MS`] ago.
    TrustExpired,
    /// Blocks of the latest known epoch must have `min_version`, which this release does not support.
    OutdatedRelease { min_version: u16 },
    /// An earlier process stored such a pair of commits.
    #[strum(serialize = "conflicting_commits")]
    StoredConflict,
}

impl Recovery {
    pub fn handle_safety_message(
        &mut self,
        context: &mut Context,
        record: &VoteRecord,
        consensus: &Consensus,
        peer: PeerId,
        message: SafetyMessage,
    ) {
        let validator =
            context.chain.validator_id().and(context.chain.head.validators().find_validator(peer));
        match (message, validator) {
            (SafetyMessage::Head(head), _) => self.heads.handle_head(context, peer, *head),
            // The first header is the sender's. Its comparison does not occupy the event loop, and shows
            // which of two branches this node has.
            (SafetyMessage::Conflict(heads), _)
                if context.peers.is_banned(&context.timers, peer)
                    || heads.iter().any(may_be_replaced) =>
            {
                self.heads.handle_head(context, peer, heads[0].clone())
            }
            (SafetyMessage::Conflict(heads), _) => {
                if let Some(cause) = self.heads.handle_conflict(context, peer, &heads) {
                    self.halt_node(context, cause);
                }
            }
            (SafetyMessage::ResetReport { .. }, _) => {}
            // The other messages pass only between validators.
            (_, None) => {}
            (SafetyMessage::Check { process, head_hash, round, is_voting }, Some(from)) => {
                self.duplicates.handle_check(context, from, process);
                if let Some(&signed) = self.latest_votes.get(&from).filter(|_| is_voting) {
                    context.send([from], Message::Safety(SafetyMessage::LatestVote(signed)));
                }
                if head_hash != context.chain.head.hash() {
                    self.heads.send_own_head(context, [from]);
                } else if let Some(higher) = self.heads.find_relayed_head(context) {
                    context
                        .send([from], Message::Safety(SafetyMessage::Head(higher.clone().into())));
                } else if let Some(certificate) =
                    consensus.entry_certificate().filter(|_| consensus.round() > round)
                {
                    context.send_at_height([from], HeightMessage::Certificate(certificate.clone()));
                }
            }
            (SafetyMessage::LatestVote(signed), Some(from)) => {
                self.check_own_vote(context, record, from, signed)
            }
            (SafetyMessage::OtherProcess(process), Some(from)) => {
                self.duplicates.handle_other_process(context, from, process)
            }
            (SafetyMessage::HaltRequest(request), Some(from)) => {
                self.duplicates.store_halt_request(from, request)
            }
            (SafetyMessage::RelayedHaltRequest(request), Some(from)) => {
                if self.duplicates.verify_halt_request(context, from, request) {
                    self.halt_node(context, HaltCause::DuplicateProcess);
                }
            }
        }
    }

    pub fn finish_comparison(
        &mut self,
        context: &mut Context,
        from: PeerId,
        comparison: HeadComparison,
    ) {
        if let Some(cause) = self.heads.finish_comparison(context, from, comparison) {
            self.halt_node(context, cause);
        }
    }

    pub(super) fn poll_checks(&mut self, context: &mut Context, round: Round) {
        self.heads.poll(context);
        let higher = self.heads.higher_head.as_ref().map(|(_, head)| head);
        let head = higher.or(self.heads.own_head.as_ref());
        self.duplicates.update_id(context, head.map_or(0, |head| head.header.timestamp_ms));
        self.duplicates.is_id_final |= self.voting_state == VotingState::Voting;
        if context.timers.poll_deadline(self.next_check_at).is_pending() {
            return;
        }
        let is_first = self.next_check_at.is_zero();
        self.next_check_at = context.timers.compute_deadline(CHECK_INTERVAL_MS);
        let head = context.chain.head.clone();
        let (validators, is_stalled) = (head.validators(), self.heads.is_stalled(context));
        let Some(own_id) = context.chain.validator_id() else {
            self.next_check_at =
                self.next_check_at.min(context.timers.now() + MAX_OBSERVER_CHECK_INTERVAL);
            context.timers.arm_timer(self.next_check_at);
            if is_stalled {
                self.heads.send_own_head(context, validators.iter_validators());
            }
            return;
        };
        let is_voting = self.voting_state == VotingState::Voting;
        let mut recipients: Vec<_> =
            validators.iter_validators().filter(|&id| id != own_id).collect();
        let process = self.duplicates.own_process;
        let check = SafetyMessage::Check { process, head_hash: head.hash(), round, is_voting };
        if is_first || recipients.is_empty() {
            return send_first_copy(context, recipients, Message::Safety(check));
        }
        // Every process of this validator checks this peer, which therefore notices a duplicate.
        let turn = own_id.as_index() + (head.height().0 / BLOCKS_PER_PEER) as usize;
        let common_peer = recipients[turn % recipients.len()];
        if is_voting {
            recipients = vec![common_peer];
            if is_stalled {
                recipients.extend(
                    head.duties().get_collectors(round).into_iter().filter(|&id| id != own_id),
                );
            }
        } else if sample_recipients(context, &mut recipients, 0)
            && !recipients.contains(&common_peer)
        {
            recipients.push(common_peer);
        }
        context.send(recipients, Message::Safety(check));
    }

    pub fn halt_node(&mut self, context: &mut Context, cause: HaltCause) {
        self.has_conflict |=
            !matches!(cause, HaltCause::DuplicateProcess | HaltCause::OutdatedRelease { .. });
        if !std::mem::replace(&mut self.is_halted, true) {
            self.voting_state = self.voting_state.min(VotingState::Rejoining);
            context.outbox.report_event(Event::Halted(cause));
        }
    }
}
