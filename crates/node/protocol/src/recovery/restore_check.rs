//! Asks the validators whether a disaster recovery has replaced the head.
//!
//! Replaced blocks have valid commits, so a node cannot tell. It checks restored blocks and those below
//! them, the head of a starting observer, a head that it is about to leave for a checkpoint, and one that
//! a third of stake contradicts. Until then it answers no read. Each validator shows its block at that
//! height or, if it has pruned that, the hash of the first block after the latest reset of the votes. The
//! node halts on another block from a third of stake, or with a commit of the latest epoch. If it lacks the
//! height of that block, it compares times: no ancestor of its head is dated after that head.
//!
//! A restored block would halt the validators that see it, so its node also serves no block and does not
//! vote, and needs the answers of a quorum. Any other node must work while a third of stake is down.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use basalt_store::VoteReset;
use basalt_types::{FinalizedBlock, FinalizedHeader, Hash, Height, PeerId, ValidatorId};

use super::certified_heads::{HeadComparison, is_comparable};
use super::{HaltCause, Recovery, broadcast::sample_recipients, has_honest_stake, probe::Probe};
use crate::context::{Context, job::JobResult};
use crate::{
    HeadReply, HistoryKind, HistoryRecords, HistoryRequest, Lane, Message, Request,
    peer::retry::Retry,
};

const REQUEST_TIMEOUT_MS: u32 = 500;
/// Time that further answers get, unless a quorum has shown this node's block.
const GRACE_PERIOD_MS: u32 = 2000;
/// Time after which validators that were too far behind for a comparison are asked for their heads again.
const PROBE_INTERVAL_MS: u32 = 5000;

#[derive(Clone, Copy, PartialEq, Eq)]
enum PeerState {
    Requested,
    Comparing,
    /// It has sent no block. It is asked again, because its empty answer may belong to a request of the
    /// backfill or of block sync.
    Lacking,
    /// This node lacks some blocks from its head through the checked one. It may be catching up, or running
    /// the branch that has replaced the checked block.
    Behind,
    /// It has this node's block, or a first one after a reset that can precede it.
    Consistent,
    /// It has another block at this height.
    Conflicting(Height),
}

/// A block of a peer, at or below the checked height.
#[derive(Clone, Copy)]
struct ShownBlock {
    height: Height,
    hash: Hash,
    /// The first block after a reset counts as dated just after it, unless the checked head is known to follow it.
    timestamp_ms: u64,
}

struct PeerCheck {
    /// The heights of the requested blocks.
    heights: RangeInclusive<Height>,
    /// Its first block after a reset.
    reset_block: Option<ShownBlock>,
    state: PeerState,
}

impl PeerCheck {
    fn is_open(&self) -> bool {
        matches!(self.state, PeerState::Requested | PeerState::Lacking)
    }
}

/// A peer has another block than this node at `height`.
pub(crate) struct BlockConflict {
    height: Height,
    /// This node's header and the peer's, if the peer has sent it with a valid commit.
    proof: Option<Box<[FinalizedHeader; 2]>>,
}

/// The result of a [`RestoreCheck`].
enum RestoreVerdict {
    Confirmed,
    /// An honest validator has another block at this height.
    Replaced(Height),
}

pub(super) struct RestoreCheck {
    height: Height,
    /// The latest known epoch when the check started.
    epoch: u32,
    probe: Probe,
    peers: BTreeMap<ValidatorId, PeerCheck>,
    retry: Retry,
    grace_period_start: Option<Duration>,
}

impl RestoreCheck {
    /// Checks the block at `height`, or the head if that is lower: a restore may have been interrupted.
    pub fn new(context: &mut Context, height: Height) -> Self {
        Self {
            height: height.min(context.chain.head.height()),
            epoch: context.chain.get_latest_validators().epoch(),
            probe: Probe::new(context),
            peers: BTreeMap::new(),
            retry: Retry::default(),
            grace_period_start: None,
        }
    }

    /// Requests the highest block that both this node and `peer` can have. If that is the head of `peer`,
    /// its parent is requested too, because a validator reports its head before that is on disk.
    pub fn handle_reply(&mut self, context: &mut Context, peer: ValidatorId, reply: &HeadReply) {
        self.probe.handle_reply(peer, reply);
        let state = match self.peers.get(&peer).map(|check| check.state) {
            Some(PeerState::Behind) if reply.height < self.height => PeerState::Behind,
            Some(PeerState::Behind) | None => PeerState::Requested,
            Some(_) => return,
        };
        let heights =
            reply.height.saturating_sub(1).min(self.height)..=reply.height.min(self.height);
        request_blocks(context, peer, &heights);
        self.peers.insert(peer, PeerCheck { heights, reset_block: None, state });
    }

    /// With `is_head_continued`, the head follows a reset although it is dated before it.
    pub fn handle_reset(&mut self, peer: ValidatorId, reset: VoteReset, is_head_continued: bool) {
        if let Some(check) = self.peers.get_mut(&peer).filter(|_| reset.height < self.height) {
            let height = reset.height.next();
            let timestamp_ms = if is_head_continued { 0 } else { reset.unix_ms.saturating_add(1) };
            check.reset_block =
                reset.next_hash.map(|hash| ShownBlock { height, hash, timestamp_ms });
        }
    }

    fn handle_answer(
        &mut self,
        context: &mut Context,
        peer: ValidatorId,
        blocks: &BTreeMap<Height, FinalizedBlock>,
    ) {
        let Some(check) = self.peers.get_mut(&peer) else { return };
        let other = blocks.range(check.heights.clone()).next_back();
        let other = other.map(|(_, other)| other.to_finalized_header());
        let is_answer = match other {
            Some(_) => check.is_open() || check.state == PeerState::Behind,
            None => check.is_open() && blocks.is_empty(),
        };
        if !is_answer {
            return;
        }
        let block = other.as_ref().map(|FinalizedHeader { header, .. }| ShownBlock {
            height: header.height,
            hash: header.compute_hash(),
            timestamp_ms: header.timestamp_ms,
        });
        let Some(ShownBlock { height, hash, timestamp_ms }) = block.or(check.reset_block) else {
            check.state = PeerState::Lacking;
            return;
        };
        check.state = PeerState::Comparing;
        let (spec, checked_height) = (context.chain.spec.clone(), self.height);
        context.outbox.spawn_job(Lane::Background, "compare_restored_block", move |store| {
            let own = store.blocks().get(&height)?.map(|own| own.to_finalized_header());
            // Below a gap, the backfill may have stored the blocks of another branch.
            let is_behind = other.is_some()
                && height < checked_height
                && store.blocks().iter_gaps(height..=checked_height).next().is_some();
            let is_later = (own.is_none() || is_behind)
                && (store.blocks().get(&checked_height)?)
                    .is_some_and(|checked| checked.block.header.timestamp_ms < timestamp_ms);
            let conflict = own.filter(|own| own.header.compute_hash() != hash).map(|own| {
                let other =
                    other.filter(|other| spec.verify_commit(&other.header, &other.commit).is_ok());
                BlockConflict { height, proof: other.map(|other| [own, other].into()) }
            });
            let conflict = conflict.or(is_later.then_some(BlockConflict { height, proof: None }));
            Ok(JobResult::RestoredBlockCompared { peer, conflict, is_behind })
        });
    }

    fn poll_requests(&mut self, context: &mut Context) {
        if self.peers.values().any(|check| check.state == PeerState::Behind)
            && context.timers.poll_delay(self.probe.started_at, PROBE_INTERVAL_MS).is_ready()
        {
            self.probe = Probe::new(context);
        }
        self.probe.poll(context);
        if self.retry.poll(&mut context.timers, REQUEST_TIMEOUT_MS, REQUEST_TIMEOUT_MS).is_none() {
            return;
        }
        let open_peers = self.peers.iter().filter(|(_, check)| check.is_open());
        let mut recipients = Vec::from_iter(open_peers.map(|(&peer, _)| peer));
        sample_recipients(context, &mut recipients, 0);
        for peer in recipients {
            request_blocks(context, peer, &self.peers[&peer].heights);
        }
    }

    fn poll(&mut self, context: &mut Context, is_restored: bool) -> Option<RestoreVerdict> {
        let validators = context.chain.get_latest_validators();
        // The keys that have answered may have retired and leaked.
        if validators.epoch() != self.epoch {
            *self = Self::new(context, self.height);
        }
        self.poll_requests(context);
        let (mut consistent_stake, mut lacking_stake, mut conflicting_stake) = (0, 0, 0);
        let (mut behind_stake, mut is_comparing, mut has_other_answer) = (0, false, false);
        for id in validators.iter_validators() {
            let stake = validators.get_validator(id).stake;
            match self.peers.get(&id).map(|check| check.state) {
                Some(PeerState::Consistent) => consistent_stake += stake,
                Some(PeerState::Lacking) => lacking_stake += stake,
                Some(PeerState::Conflicting(height)) => {
                    conflicting_stake += stake;
                    if has_honest_stake(&validators, conflicting_stake) {
                        return Some(RestoreVerdict::Replaced(height));
                    }
                }
                Some(PeerState::Comparing) => is_comparing = true,
                Some(PeerState::Behind) => {
                    behind_stake += stake;
                    continue;
                }
                Some(PeerState::Requested) | None => continue,
            }
            has_other_answer |= Some(id) != context.chain.find_own_id();
        }
        if consistent_stake >= validators.quorum_stake() {
            return Some(RestoreVerdict::Confirmed);
        }
        let has_doubt = conflicting_stake > 0 || has_honest_stake(&validators, behind_stake);
        let is_sufficient = consistent_stake + lacking_stake >= validators.quorum_stake()
            || (!is_restored && has_other_answer && !has_doubt);
        if !is_sufficient || is_comparing {
            return None;
        }
        let start = *self.grace_period_start.get_or_insert(context.timers.now());
        let has_ended = context.timers.poll_delay(start, GRACE_PERIOD_MS).is_ready();
        has_ended.then_some(RestoreVerdict::Confirmed)
    }
}

impl Recovery {
    /// Returns whether the validators have confirmed the head. Otherwise it asks them to.
    pub(super) fn confirm_head(&mut self, context: &mut Context) -> bool {
        if self.confirmed_height != context.chain.head.height() {
            self.start_head_check(context);
        }
        self.restore_check.is_none()
    }

    pub(super) fn start_head_check(&mut self, context: &mut Context) {
        let height = context.chain.head.height();
        self.restore_check.get_or_insert_with(|| RestoreCheck::new(context, height));
    }

    /// Returns whether a valid commit of `header`, with which `from` contradicts this node's chain, would
    /// prove a fork. That of an ended epoch does not, but the change that ended it may be a replaced one.
    /// The head is therefore checked once a third of stake has sent such headers.
    pub(super) fn check_contradiction(
        &mut self,
        context: &mut Context,
        from: PeerId,
        header: &FinalizedHeader,
    ) -> bool {
        let is_proof = is_comparable(context, header);
        if !is_proof {
            self.record_contradiction(context, from);
        }
        is_proof
    }

    /// Returns false if `higher` is above the head but dated before it. Timestamps never decrease, so either
    /// `from` or this node is then on a replaced branch.
    pub(super) fn check_descent(
        &mut self,
        context: &mut Context,
        from: PeerId,
        higher: &FinalizedHeader,
    ) -> bool {
        let (head, header) = (&context.chain.head, &higher.header);
        let is_older = header.height > head.height() && header.timestamp_ms < head.timestamp_ms();
        if is_older {
            self.record_contradiction(context, from);
        }
        !is_older
    }

    fn record_contradiction(&mut self, context: &mut Context, from: PeerId) {
        if self.contradicting_validators.add_peer(context, from) {
            self.contradicting_validators.clear();
            self.start_head_check(context);
        }
    }

    /// Returns whether the answer to `request` could reveal an unconfirmed block.
    pub fn must_withhold_answer(&self, request: &Request) -> bool {
        self.heads.must_withhold_blocks()
            && matches!(
                request,
                Request::Blocks { .. }
                    | Request::EpochProofs { .. }
                    | Request::History(HistoryRequest {
                        kind: HistoryKind::Blocks | HistoryKind::Checkpoints,
                        ..
                    })
            )
    }

    /// Answers such a `request` for past blocks with none, so that restored validators do not wait
    /// for each other. From a retired validator, that answer would lead to its release.
    pub fn decline_request(context: &mut Context, from: PeerId, request: &Request) {
        if matches!(request, Request::History(HistoryRequest { kind: HistoryKind::Blocks, .. }))
            && context.chain.validator_id().is_some()
            && context.peers.quotas.admit_request(&context.timers, from, 1)
        {
            let records = HistoryRecords::Blocks(BTreeMap::new());
            context.send([from], Message::History { shard: None, records });
        }
    }

    pub fn handle_history(
        &mut self,
        context: &mut Context,
        from: PeerId,
        records: &HistoryRecords,
    ) {
        if let (Some(check), HistoryRecords::Blocks(blocks)) = (&mut self.restore_check, records) {
            check.handle_answer(context, ValidatorId(from.0), blocks);
        }
    }

    pub fn finish_restore_comparison(
        &mut self,
        context: &mut Context,
        peer: ValidatorId,
        conflict: Option<BlockConflict>,
        is_behind: bool,
    ) {
        let check = self.restore_check.as_mut().and_then(|check| check.peers.get_mut(&peer));
        if let Some(check) = check.filter(|check| check.state == PeerState::Comparing) {
            check.state = match &conflict {
                Some(conflict) => PeerState::Conflicting(conflict.height),
                None if is_behind => PeerState::Behind,
                None => PeerState::Consistent,
            };
        }
        // One valid commit suffices, because the other validators may have pruned that height.
        let proof = conflict.and_then(|conflict| conflict.proof);
        if let Some(heads) = proof.filter(|heads| is_comparable(context, &heads[1]))
            && let Some(cause) = self.heads.handle_comparison(
                context,
                peer.into(),
                HeadComparison::Conflicting(heads),
            )
        {
            self.halt_node(context, cause);
        }
    }

    pub(super) fn poll_restore_check(&mut self, context: &mut Context) {
        let Some(check) = self.restore_check.as_mut().filter(|_| !self.is_halted) else { return };
        match check.poll(context, self.heads.branch.is_restored()) {
            Some(RestoreVerdict::Confirmed) => {
                self.confirmed_height = self.confirmed_height.max(check.height);
                self.heads.confirm_restored_height(context);
                self.heads.is_head_doubted = false;
                let next_height = self.heads.branch.restored_heights.last();
                self.restore_check = next_height.map(|&height| RestoreCheck::new(context, height));
                self.poll_restore_check(context);
            }
            Some(RestoreVerdict::Replaced(height)) => {
                self.halt_node(context, HaltCause::ReplacedBackup { height })
            }
            None => {}
        }
    }
}

fn request_blocks(context: &mut Context, peer: ValidatorId, heights: &RangeInclusive<Height>) {
    let ranges = vec![heights.clone().into_inner()];
    let request = HistoryRequest { kind: HistoryKind::Blocks, shard: None, ranges };
    context.send([PeerId::from(peer)], Message::Request(Request::History(request)));
}
