//! Compares the finalized headers that peers hold with this node's chain.
//!
//! Only a verified commit has an effect. A commit above the head suspends voting until the node has
//! that block. This cannot halt a chain within the fault assumptions: the honest signers have
//! synced the block in their vote records, and its parent in their block logs.
//!
//! Before version 5, a restore of the network left the commits of the replaced blocks valid. A header
//! that [may be one](may_be_replaced) proves a fork only once a third of stake has shown such headers.
//! If it is above the head, the node asks its sender for the block of the head's height. Another block there
//! shows that the sender has a replaced branch, which no longer suspends voting.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use basalt_kernel::Retry;
use basalt_store::{Store, StoreError};
use basalt_types::encoding::encode;
use basalt_types::{
    CertificateError, ChainSpec, Feature, FinalizedBlock, FinalizedHeader, Height, PeerId,
};

use super::{HaltCause, SafetyMessage, has_honest_stake};
use crate::context::{Context, job::JobResult};
use crate::{Event, HistoryKind, HistoryRequest, Lane, Message, Request};

/// Age of the head from which the chain counts as stalled.
pub(super) const STALL_TIMEOUT_MS: u32 = 2000;
/// Time between the reports of a node that stays below a certified head without advancing.
const REPORT_INTERVAL_MS: u32 = 10_000;
/// Time between the requests for the block that tells the branch of a higher header.
const BRANCH_REQUEST_TIMEOUT_MS: u32 = 1000;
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
    /// A peer can add a header only while none of its own is queued.
    queue: VecDeque<(PeerId, FinalizedHeader)>,
    /// When the next header of each banned peer is accepted.
    ignored_until: BTreeMap<PeerId, Duration>,
    /// The peers that have shown a conflicting header which a restore may have replaced.
    replaced_branch_holders: BTreeSet<PeerId>,
    /// Whether the sender of `higher_head` has shown this node's head.
    is_branch_shared: bool,
    branch_retry: Retry,
    is_comparing: bool,
    report_retry: Retry,
}

impl CertifiedHeads {
    pub fn new(head_block: Option<&FinalizedBlock>) -> Self {
        let own_head = head_block.map(FinalizedBlock::to_finalized_header);
        Self { own_head, ..Self::default() }
    }

    pub fn observe_block(&mut self, context: &Context, finalized: &FinalizedBlock) {
        // The node may have reached that height on another branch.
        let height = finalized.block.header.height;
        self.queue.extend(self.higher_head.take_if(|(_, higher)| higher.header.height <= height));
        (self.own_head, self.is_branch_shared) = (Some(finalized.to_finalized_header()), false);
        (self.advanced_at, self.report_retry) = (Some(context.timers.now()), Retry::default());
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
        if let Some(head) = self.own_head.as_ref() {
            context.send(recipients, Message::Safety(SafetyMessage::Head(head.clone().into())));
        }
    }

    pub fn handle_head(&mut self, context: &Context, from: PeerId, head: FinalizedHeader) {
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

    pub fn poll(&mut self, context: &mut Context) {
        while !self.is_comparing
            && let Some((from, head)) = self.queue.pop_front()
        {
            self.start_comparison(context, from, head);
        }
        let height = context.chain.head.height();
        if let Some(peer) = self.find_unconfirmed_sender().filter(|_| height > Height(0))
            && self.branch_retry.poll(&mut context.timers, 0, BRANCH_REQUEST_TIMEOUT_MS).is_some()
        {
            let ranges = vec![(height, height)];
            let request = HistoryRequest { kind: HistoryKind::Blocks, shard: None, ranges };
            context.send([peer], Message::Request(Request::History(request)));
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
        }
    }

    /// Returns the sender of a higher header that may be of a replaced branch.
    fn find_unconfirmed_sender(&self) -> Option<PeerId> {
        let (peer, higher) = self.higher_head.as_ref()?;
        (may_be_replaced(higher) && !self.is_branch_shared).then_some(*peer)
    }

    /// Returns the higher header, if other validators should get it. They could not ask an observer that they do not
    /// admit for its branch.
    pub fn find_relayed_head(&self, context: &Context) -> Option<&FinalizedHeader> {
        let validators = context.chain.get_latest_validators();
        let sender = self.find_unconfirmed_sender();
        let is_relayed = sender.is_none_or(|peer| validators.find_validator(peer).is_some());
        self.higher_head.as_ref().filter(|_| is_relayed).map(|(_, higher)| higher)
    }

    /// Handles the block that `from` has at the height of this node's head.
    pub fn handle_branch_block(&mut self, context: &Context, from: PeerId, block: &FinalizedBlock) {
        if self.find_unconfirmed_sender() == Some(from) {
            self.is_branch_shared = block.block.header.compute_hash() == context.chain.head.hash();
            self.handle_head(context, from, block.to_finalized_header());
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
        match comparison {
            HeadComparison::Higher(head)
                if may_be_replaced(&head) && self.replaced_branch_holders.contains(&from) => {}
            HeadComparison::Higher(head) if head.header.height > self.get_certified_height() => {
                (self.is_branch_shared, self.branch_retry) = Default::default();
                self.higher_head = Some((from, *head));
            }
            HeadComparison::Consistent | HeadComparison::Higher(_) => {}
            HeadComparison::Invalid(CertificateError::UnknownEpoch { .. }) => {
                context.request_epoch_proofs(from)
            }
            HeadComparison::Invalid(error) => context.ban_peer(from, error),
            HeadComparison::Conflicting(heads) => {
                let [own, other] = &*heads;
                if may_be_replaced(other) && !self.add_replaced_branch_holder(context, from) {
                    return None;
                }
                let cause = record_conflict(context, from, &heads);
                // Validators of release 0.5.0 would take the replaced branch of an observer for a fork.
                if may_be_replaced(own) && context.chain.find_own_id().is_none() {
                    return Some(cause);
                }
                let validators =
                    context.chain.head.validators().iter_validators().map(PeerId::from);
                let recipients = validators.filter(|&peer| peer != from).chain([from]);
                context.send(recipients, Message::Safety(SafetyMessage::Conflict(heads)));
                return Some(cause);
            }
        }
        None
    }

    /// Returns whether the holders of such headers now include an honest validator.
    fn add_replaced_branch_holder(&mut self, context: &Context, peer: PeerId) -> bool {
        let validators = context.chain.get_latest_validators();
        self.replaced_branch_holders.insert(peer);
        self.higher_head.take_if(|(sender, higher)| *sender == peer && may_be_replaced(higher));
        let holders = self.replaced_branch_holders.iter();
        let stake =
            validators.sum_stake(holders.filter_map(|&peer| validators.find_validator(peer)));
        has_honest_stake(&validators, stake)
    }

    /// Handles a peer's claim that `heads` are certified and conflict. One such claim either halts
    /// the node or bans its sender, so the event loop can verify it.
    pub fn handle_conflict(
        &self,
        context: &mut Context,
        from: PeerId,
        heads: &[FinalizedHeader; 2],
    ) -> Option<HaltCause> {
        if !heads.iter().all(|head| is_comparable(context, head))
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
        // Timestamps never decrease along a branch.
        let is_replaced = |own: &FinalizedHeader| {
            may_be_replaced(&head) && head.header.timestamp_ms < own.header.timestamp_ms
        };
        let is_higher = height > self.get_certified_height()
            && !self.own_head.as_ref().is_some_and(is_replaced);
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

/// Stores `heads`, so that the next process halts too, and returns the cause of that halt.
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

/// Returns whether `head` may be of a branch that a restore has replaced. Timestamps cannot tell, because
/// validators that resume after an outage hold back the time.
pub(super) fn may_be_replaced(head: &FinalizedHeader) -> bool {
    !head.header.version.has(Feature::Restarts)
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
