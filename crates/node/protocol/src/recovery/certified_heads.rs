//! Compares the finalized headers that peers hold with this node's chain.
//!
//! Only a verified commit has an effect. A commit above the head suspends voting until the node has
//! that block. This cannot halt a chain within the fault assumptions: the honest signers have
//! synced the block in their vote records, and its parent in their block logs.
//!
//! A [reset of the votes](VoteReset) replaces blocks on purpose. Once the chain has continued, a block
//! of another branch that is dated before the reset halts only the node that holds it. A branch that has
//! run since the reset has later blocks, which halt every node. Validators that were not reset
//! [learn of it](super::reset_reports) from those that were.
//!
//! While the chain time is behind, the continued chain is dated before the reset too. Its blocks then have
//! no transactions, so stake decides between such branches: a node halts once a third of stake has shown
//! another one, and a voting validator waits for none.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use basalt_store::{BranchRecord, Store, StoreError, VoteReset};
use basalt_types::encoding::encode;
use basalt_types::{CertificateError, ChainSpec, FinalizedBlock, FinalizedHeader, Height, PeerId};

use super::{HaltCause, SafetyMessage, ValidatorTally, compute_reconnect_time};
use crate::context::{Context, job::JobResult};
use crate::{Event, Lane, Message, peer::retry::Retry};

/// Age of the head from which the chain counts as stalled.
pub(super) const STALL_TIMEOUT_MS: u32 = 2000;
/// Time between the reports of a node that stays below a certified head without advancing.
const REPORT_INTERVAL_MS: u32 = 10_000;
/// Time between two accepted headers of a banned peer. Each may cost a signature verification.
const BANNED_HEAD_INTERVAL_MS: u32 = 10_000;

/// The charge for a comparison, which may read a block. A peer's quota covers 64 a block.
const COMPARISON_COST_ITEMS: usize = 16;

/// How a peer's header relates to this node's chain.
pub(crate) enum HeadComparison {
    /// It is on the chain, or this node has pruned its height.
    Consistent,
    Higher(Box<FinalizedHeader>),
    /// This node's header and the peer's, which no chain can both contain.
    Conflicting(Box<[FinalizedHeader; 2]>),
    Invalid(CertificateError),
}

#[derive(Default)]
pub(super) struct CertifiedHeads {
    pub own_head: Option<FinalizedHeader>,
    /// `None` until the head first advances.
    advanced_at: Option<Duration>,
    /// The highest verified header above the head, with its sender.
    pub higher_head: Option<(PeerId, FinalizedHeader)>,
    /// When a peer last sent a header of at least that height.
    higher_head_received_at: Duration,
    /// A peer can add a header only while none of its own is queued.
    queue: VecDeque<(PeerId, FinalizedHeader)>,
    /// When the next header of each banned peer is accepted.
    ignored_until: BTreeMap<PeerId, Duration>,
    /// The peers that have shown a header of an unknown epoch, and not yet its proofs.
    pub unknown_epoch_senders: BTreeSet<PeerId>,
    /// The validators that have shown a conflicting block from before the reset since the head advanced.
    conflicting_validators: ValidatorTally,
    /// Whether a third of stake has reported a reset that may have replaced the head, which is being checked.
    pub is_head_doubted: bool,
    is_comparing: bool,
    report_retry: Retry,
    pub branch: BranchRecord,
}

impl CertifiedHeads {
    pub fn new(head_block: Option<&FinalizedBlock>, branch: BranchRecord) -> Self {
        let own_head = head_block.map(FinalizedBlock::to_finalized_header);
        Self { own_head, branch, ..Self::default() }
    }

    /// Records that the highest restored block is confirmed, also for a restart.
    pub fn confirm_restored_height(&mut self, context: &mut Context) {
        if self.branch.restored_heights.pop_last().is_some() {
            write_branch_record(context, self.branch.clone());
        }
    }

    /// Returns whether peers must not see this node's blocks, which they could follow.
    pub fn must_withhold_blocks(&self) -> bool {
        self.branch.is_restored() || self.is_head_doubted
    }

    /// Stops reporting that the chain has continued, because the blocks after the reset may be a survivor's.
    pub fn clear_next_hash(&mut self, context: &mut Context) {
        if let Some(reset) = self.branch.reset.filter(|reset| reset.next_hash.is_some()) {
            self.record_reset(context, VoteReset { next_hash: None, ..reset });
        }
    }

    /// Durably replaces the known reset of the votes.
    pub fn record_reset(&mut self, context: &mut Context, reset: VoteReset) {
        self.branch.reset = Some(reset);
        write_branch_record(context, self.branch.clone());
    }

    pub fn observe_block(&mut self, context: &mut Context, finalized: &FinalizedBlock) {
        // The node may have reached that height on another branch.
        let height = finalized.block.header.height;
        self.queue.extend(self.higher_head.take_if(|(_, higher)| higher.header.height <= height));
        self.own_head = Some(finalized.to_finalized_header());
        self.conflicting_validators.clear();
        (self.advanced_at, self.report_retry) = (Some(context.timers.now()), Retry::default());
        if let Some(reset) = self.branch.reset.filter(|reset| reset.height.next() == height) {
            let next_hash = Some(finalized.block.header.compute_hash());
            self.record_reset(context, VoteReset { next_hash, ..reset });
        }
    }

    pub fn is_stalled(&self, context: &Context) -> bool {
        let timeout = context.timers.scale_ms(STALL_TIMEOUT_MS);
        self.advanced_at.is_none_or(|time| context.timers.has_passed(time + timeout))
    }

    pub fn send_own_head(
        &self,
        context: &mut Context,
        recipients: impl IntoIterator<Item: Into<PeerId>>,
    ) {
        if let Some(head) = self.own_head.as_ref().filter(|_| !self.must_withhold_blocks()) {
            context.send(recipients, Message::Safety(SafetyMessage::Head(head.clone().into())));
        }
    }

    pub fn send_reset_report(&self, context: &mut Context, peer: PeerId) {
        if let Some(reset) = self.branch.reset {
            let head_hash = context.chain.head.hash();
            context.send([peer], Message::Safety(SafetyMessage::ResetReport { reset, head_hash }));
        }
    }

    /// Lets `peer` find out whether its blocks are replaced, even if it has pruned the head's height.
    fn send_own_branch(&self, context: &mut Context, peer: PeerId) {
        self.send_own_head(context, [peer]);
        self.send_reset_report(context, peer);
    }

    pub fn handle_head(&mut self, context: &Context, from: PeerId, head: FinalizedHeader) {
        if head.header.height >= self.get_certified_height() {
            self.higher_head_received_at = context.timers.now();
        }
        if context.peers.is_banned(&context.timers, from) {
            let ignored_until = self.ignored_until.entry(from).or_default();
            if context.timers.now() < *ignored_until {
                return;
            }
            *ignored_until = context.timers.compute_deadline(BANNED_HEAD_INTERVAL_MS);
        }
        if self.queue.iter().all(|(peer, _)| *peer != from) {
            self.queue.push_back((from, head));
        }
    }

    pub fn poll(&mut self, context: &mut Context, is_voting: bool) {
        // The holder of a replaced branch halts, and then no longer repeats its head.
        let expires_at = self.higher_head_received_at + compute_reconnect_time(context);
        let has_expired = context.timers.has_passed(expires_at);
        self.higher_head = self.higher_head.take().filter(|(_, higher)| {
            !(self.is_abandoned(higher) || (self.is_replaced(higher) && (is_voting || has_expired)))
        });
        while !self.is_comparing
            && let Some((from, head)) = self.queue.pop_front()
        {
            self.start_comparison(context, from, head);
        }
        if let Some((peer, higher)) = &self.higher_head
            && self
                .report_retry
                .poll(&mut context.timers, REPORT_INTERVAL_MS, REPORT_INTERVAL_MS)
                .is_some()
        {
            context.outbox.report_event(Event::FinalizedBlocksMissing {
                peer: *peer,
                height: higher.header.height,
            });
            if higher.header.height > self.branch.missing_height {
                self.branch.missing_height = higher.header.height;
                write_branch_record(context, self.branch.clone());
            }
        }
    }

    /// Returns the cause for which the node must halt, after sending its proof to all validators.
    pub fn finish_comparison(
        &mut self,
        context: &mut Context,
        from: PeerId,
        comparison: HeadComparison,
    ) -> Option<HaltCause> {
        self.is_comparing = false;
        self.handle_comparison(context, from, comparison)
    }

    /// Like [`Self::finish_comparison`], for a header that was not queued.
    pub fn handle_comparison(
        &mut self,
        context: &mut Context,
        from: PeerId,
        comparison: HeadComparison,
    ) -> Option<HaltCause> {
        match comparison {
            HeadComparison::Higher(head) if self.is_abandoned(&head) => {
                report_replaced_block(context, from, &head);
                self.send_own_branch(context, from);
            }
            HeadComparison::Conflicting(heads) if self.branch.is_restored() => {
                return Some(HaltCause::ReplacedBackup { height: heads[0].header.height });
            }
            HeadComparison::Conflicting(heads)
                if self.is_replaced(&heads[1])
                    && !(self.is_head_before_reset()
                        && self.conflicting_validators.add_peer(context, from)) =>
            {
                report_replaced_block(context, from, &heads[1]);
                context.send([from], Message::Safety(SafetyMessage::Conflict(heads)));
            }
            HeadComparison::Higher(head) if head.header.height > self.get_certified_height() => {
                if self.is_replaced(&head) {
                    self.send_own_branch(context, from);
                }
                self.higher_head = Some((from, *head));
            }
            HeadComparison::Consistent | HeadComparison::Higher(_) => {}
            HeadComparison::Invalid(CertificateError::UnknownEpoch { .. }) => {
                self.unknown_epoch_senders.insert(from);
                context.request_epoch_proofs(from)
            }
            HeadComparison::Invalid(error) => context.ban_peer(from, error),
            HeadComparison::Conflicting(heads) => {
                let cause = record_conflict(context, from, &heads);
                let validators =
                    context.chain.head.validators().iter_validators().map(PeerId::from);
                let recipients = validators.filter(|&peer| peer != from).chain([from]);
                context.send(recipients, Message::Safety(SafetyMessage::Conflict(heads)));
                return Some(cause);
            }
        }
        None
    }

    /// Handles a peer's claim that `heads` are certified and conflict. One such claim either halts
    /// the node or bans its sender, so the event loop can verify it.
    pub fn handle_conflict(
        &self,
        context: &mut Context,
        from: PeerId,
        heads: &[FinalizedHeader; 2],
    ) -> Option<HaltCause> {
        if !heads.iter().all(|head| is_comparable(context, head) && !self.is_replaced(head))
            || heads
                .iter()
                .any(|head| head.header.epoch > context.chain.spec.get_latest_validators().epoch())
        {
            return None;
        }
        let is_certified = |head: &FinalizedHeader| {
            context.chain.spec.verify_commit(&head.header, &head.commit).is_ok()
        };
        if !is_conflict(&heads[0], &heads[1]) || !heads.iter().all(is_certified) {
            context.ban_peer(from, "invalid proof of conflicting commits");
            return None;
        }
        Some(record_conflict(context, from, heads))
    }

    /// Returns the known reset of the votes, if `head` is dated before it.
    pub fn find_later_reset(&self, head: &FinalizedHeader) -> Option<VoteReset> {
        self.branch.reset.filter(|reset| head.header.timestamp_ms <= reset.unix_ms)
    }

    /// Returns whether the head is above a known reset.
    pub fn has_continued(&self) -> bool {
        let reset = self.branch.reset.zip(self.own_head.as_ref());
        reset.is_some_and(|(reset, own)| own.header.height > reset.height)
    }

    /// Returns whether a reset explains a conflict with `head`.
    pub fn is_replaced(&self, head: &FinalizedHeader) -> bool {
        self.has_continued() && self.find_later_reset(head).is_some()
    }

    /// Returns whether a reset has given up the `higher` block, or it cannot descend from the head,
    /// because timestamps never decrease.
    pub fn is_abandoned(&self, higher: &FinalizedHeader) -> bool {
        let is_older = |own: &FinalizedHeader| higher.header.timestamp_ms < own.header.timestamp_ms;
        self.find_later_reset(higher).is_some()
            && (higher.header.height <= self.branch.abandoned_height
                || self.own_head.as_ref().is_some_and(is_older))
    }

    /// Returns whether the head is dated before a known reset, although the chain has continued.
    pub fn is_head_before_reset(&self) -> bool {
        self.own_head.as_ref().is_some_and(|own| self.is_replaced(own))
    }

    fn get_certified_height(&self) -> Height {
        let highest = self.higher_head.as_ref().map(|(_, head)| head).or(self.own_head.as_ref());
        highest.map_or(Height(0), |head| head.header.height)
    }

    fn start_comparison(&mut self, context: &mut Context, from: PeerId, head: FinalizedHeader) {
        if !is_comparable(context, &head) {
            return;
        }
        let height = head.header.height;
        let own_header = if height >= context.chain.head.height() {
            self.own_head.clone()
        } else {
            let mut blocks = context.chain.recent_blocks.iter().map(|recent| &recent.finalized);
            blocks
                .find(|own| own.block.header.height == height)
                .map(FinalizedBlock::to_finalized_header)
        };
        let is_higher = height > self.get_certified_height();
        if !is_higher && own_header.as_ref().is_some_and(|own| !is_conflict(own, &head)) {
            return;
        }
        // Old headers and those of unknown epochs cost a job but no ban.
        if !context.peers.quotas.admit_request(&context.timers, from, COMPARISON_COST_ITEMS) {
            return;
        }
        self.is_comparing = true;
        let spec = context.chain.spec.clone();
        context.outbox.spawn_job(Lane::Background, "compare_head", move |store| {
            let comparison = compare_head(&spec, store, own_header, head, is_higher)?;
            Ok(JobResult::HeadCompared { from, comparison })
        });
    }
}

fn report_replaced_block(context: &mut Context, peer: PeerId, head: &FinalizedHeader) {
    context.outbox.report_event(Event::ReplacedBlockIgnored { peer, height: head.header.height });
}

fn write_branch_record(context: &mut Context, record: BranchRecord) {
    context.outbox.spawn_job(Lane::Maintenance, "write_branch_record", move |store| {
        store.write_branch_record(&record).map(|()| JobResult::BranchRecordWritten)
    });
}

/// Stores `heads`, so that a restart does not end the halt, and returns the cause of that halt.
fn record_conflict(context: &mut Context, peer: PeerId, heads: &[FinalizedHeader; 2]) -> HaltCause {
    let proof = encode(heads);
    context.outbox.spawn_job(Lane::ConsensusDisk, "write_conflict", move |store| {
        store.write_conflicting_commits(&proof).map(|()| JobResult::ConflictWritten)
    });
    HaltCause::ConflictingCommits { height: heads[0].header.height, peer }
}

/// Returns whether `head` is of the latest known epoch or a later one. The keys of ended epochs may
/// have leaked, and must not be able to halt a node, even one that is behind. Nor can a fork that a
/// restart has ended.
pub(super) fn is_comparable(context: &Context, head: &FinalizedHeader) -> bool {
    head.header.epoch >= context.chain.spec.get_latest_validators().epoch()
        && head.header.height > context.chain.spec.get_restart_height()
}

/// Returns whether `second` is, or extends, another block of the height of `first`.
fn is_conflict(first: &FinalizedHeader, second: &FinalizedHeader) -> bool {
    let (first, second) = (&first.header, &second.header);
    (second.height == first.height && second != first)
        || (second.height == first.height.next() && second.parent_hash != first.compute_hash())
}

fn compare_head(
    spec: &ChainSpec,
    store: &Store,
    mut own_header: Option<FinalizedHeader>,
    head: FinalizedHeader,
    is_higher: bool,
) -> Result<HeadComparison, StoreError> {
    if own_header.is_none() {
        own_header = store.blocks().get(&head.header.height)?.map(|own| own.to_finalized_header());
    }
    let conflicting = own_header.filter(|own| is_conflict(own, &head));
    if conflicting.is_none() && !is_higher {
        return Ok(HeadComparison::Consistent);
    }
    Ok(match (spec.verify_commit(&head.header, &head.commit), conflicting) {
        (Err(error), _) => HeadComparison::Invalid(error),
        (Ok(()), Some(own)) => HeadComparison::Conflicting([own, head].into()),
        (Ok(()), None) => HeadComparison::Higher(head.into()),
    })
}
