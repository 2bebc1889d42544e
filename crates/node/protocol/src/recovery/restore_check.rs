//! Compares restored blocks with the validators' chain before the node reveals them.
//!
//! A backup of a branch that a recovery has replaced has valid commits, each of which would halt the
//! validators that see it. A node with a restored head therefore serves no block and does not vote
//! until validators with a quorum of stake have shown that they hold no other block at or below that
//! head. If they do, only this node halts.

use std::collections::BTreeMap;

use basalt_types::{FinalizedHeader, Height, PeerId, ValidatorId};

use super::{HaltCause, Recovery};
use crate::context::{Context, job::JobResult};
use crate::{
    HistoryKind, HistoryRecords, HistoryRequest, Lane, Message, Request, peer::retry::Retry,
};

const REQUEST_TIMEOUT_MS: u32 = 500;

#[derive(Clone, Copy, PartialEq, Eq)]
enum PeerState {
    /// Its block at this height is requested.
    Requested(Height),
    Comparing,
    /// It has this node's block, or one of the two has no block of that height.
    Consistent,
    /// It has another block at this height.
    Conflicting(Height),
}

/// The result of a [`RestoreCheck`].
enum RestoreVerdict {
    Confirmed,
    /// An honest validator has another block at this height.
    Replaced(Height),
}

pub(super) struct RestoreCheck {
    restored_height: Height,
    peers: BTreeMap<ValidatorId, PeerState>,
    retry: Retry,
}

impl RestoreCheck {
    pub fn new(restored_height: Height) -> Self {
        Self { restored_height, peers: BTreeMap::new(), retry: Retry::default() }
    }

    /// Requests the highest block that both this node and `peer`, at `head_height`, can have.
    pub fn handle_head_height(
        &mut self,
        context: &mut Context,
        peer: ValidatorId,
        head_height: Height,
    ) {
        let height = head_height.min(self.restored_height);
        self.peers.entry(peer).or_insert_with(|| {
            request_block(context, peer, height);
            PeerState::Requested(height)
        });
    }

    /// Handles an answer of `peer`, whose newest block has `header`.
    fn handle_answer(
        &mut self,
        context: &mut Context,
        peer: ValidatorId,
        header: Option<FinalizedHeader>,
    ) {
        let Some(state) = self.peers.get_mut(&peer) else { return };
        match (*state, header) {
            (PeerState::Requested(_), None) => *state = PeerState::Consistent,
            (PeerState::Requested(height), Some(other))
                if (height.saturating_sub(1)..=height).contains(&other.header.height) =>
            {
                *state = PeerState::Comparing;
                context.outbox.spawn_job(
                    Lane::Background,
                    "compare_restored_block",
                    move |store| {
                        let own = store.blocks().get(&other.header.height)?;
                        let is_conflicting =
                            own.is_some_and(|own| own.block.header != other.header);
                        let conflicting = is_conflicting.then(|| other.into());
                        Ok(JobResult::RestoredBlockCompared { peer, conflicting })
                    },
                );
            }
            _ => {}
        }
    }

    fn poll(&mut self, context: &mut Context) -> Option<RestoreVerdict> {
        if self.retry.poll(&mut context.timers, REQUEST_TIMEOUT_MS, REQUEST_TIMEOUT_MS).is_some() {
            for (&peer, &state) in &self.peers {
                if let PeerState::Requested(height) = state {
                    request_block(context, peer, height);
                }
            }
        }
        let validators = context.chain.get_latest_validators();
        let (mut consistent_stake, mut conflicting_stake, mut is_comparing) = (0, 0, false);
        for id in validators.iter_validators() {
            let stake = validators.get_validator(id).stake;
            match self.peers.get(&id) {
                Some(PeerState::Consistent) => consistent_stake += stake,
                Some(&PeerState::Conflicting(height)) => {
                    conflicting_stake += stake;
                    if validators.total_stake() - conflicting_stake < validators.quorum_stake() {
                        return Some(RestoreVerdict::Replaced(height));
                    }
                }
                Some(PeerState::Comparing) => is_comparing = true,
                Some(PeerState::Requested(_)) | None => {}
            }
        }
        (consistent_stake >= validators.quorum_stake() && !is_comparing)
            .then_some(RestoreVerdict::Confirmed)
    }
}

impl Recovery {
    /// Returns whether the answer to `request` could reveal an unconfirmed block.
    pub fn must_withhold_answer(&self, request: &Request) -> bool {
        self.restore_check.is_some()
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
            let newest = blocks.values().next_back().map(|block| block.to_finalized_header());
            check.handle_answer(context, ValidatorId(from.0), newest);
        }
    }

    pub fn finish_restore_comparison(
        &mut self,
        context: &Context,
        peer: ValidatorId,
        conflicting: Option<Box<FinalizedHeader>>,
    ) {
        let Some(check) = &mut self.restore_check else { return };
        let height = conflicting.as_ref().map(|other| other.header.height);
        check.peers.insert(peer, height.map_or(PeerState::Consistent, PeerState::Conflicting));
        // One valid commit suffices, because the other validators may have pruned that height.
        if let Some(other) = conflicting {
            self.heads.handle_head(context, peer.into(), *other);
        }
    }

    pub(super) fn poll_restore_check(&mut self, context: &mut Context) {
        let Some(check) = self.restore_check.as_mut().filter(|_| !self.is_halted) else { return };
        match check.poll(context) {
            Some(RestoreVerdict::Confirmed) if self.heads.is_idle() => {
                self.restore_check = None;
                self.heads.confirm_restored_head(context);
            }
            Some(RestoreVerdict::Replaced(height)) => {
                self.halt_node(context, HaltCause::ReplacedBackup { height })
            }
            Some(RestoreVerdict::Confirmed) | None => {}
        }
    }
}

/// The block before `height` is requested too, because a validator reports its head before that is
/// on disk.
fn request_block(context: &mut Context, peer: ValidatorId, height: Height) {
    let ranges = vec![(height.saturating_sub(1), height)];
    let request = HistoryRequest { kind: HistoryKind::Blocks, shard: None, ranges };
    context.send([PeerId::from(peer)], Message::Request(Request::History(request)));
}
