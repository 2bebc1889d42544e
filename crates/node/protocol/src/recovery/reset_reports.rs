//! Spreads a [reset of the votes](VoteReset) to the validators that have no record of it: those that
//! kept their disks, replaced them later or were added.
//!
//! A block can be replaced only if validators with a third of stake were reset, and that stake includes
//! an honest one. A node adopts what they report while they have its head, so that a node on the
//! replaced branch adopts nothing. No validator runs during a reset, so the node believes no time after
//! its own start: not even a third of stake can excuse a fork that happens while it runs.

use basalt_store::VoteReset;
use basalt_types::{Hash, PeerId};

use super::{Recovery, SafetyMessage, has_honest_stake};
use crate::{HistoryKind, HistoryRequest, Message, Request, context::Context};

impl Recovery {
    pub(super) fn send_reset_report(&self, context: &mut Context, peer: PeerId) {
        if let Some(reset) = self.heads.branch.reset {
            let head_hash = context.chain.head.hash();
            context.send([peer], Message::Safety(SafetyMessage::ResetReport { reset, head_hash }));
        }
    }

    /// Sends the report if `message` requests past blocks, which this node may have pruned.
    pub fn report_reset_before_blocks(
        &self,
        context: &mut Context,
        peer: PeerId,
        message: &Message,
    ) {
        if let Message::Request(Request::History(HistoryRequest {
            kind: HistoryKind::Blocks,
            ..
        })) = message
        {
            self.send_reset_report(context, peer);
        }
    }

    pub(super) fn handle_reset_report(
        &mut self,
        context: &mut Context,
        peer: PeerId,
        reset: VoteReset,
        head_hash: Hash,
    ) {
        let validators = context.chain.get_latest_validators();
        let Some(from) = validators.find_validator(peer) else { return };
        if let Some(check) = &mut self.restore_check {
            check.handle_reset(from, reset);
        }
        let unix_ms = reset.unix_ms.min(self.duplicates.own_process.started_unix_ms);
        let reset = VoteReset { unix_ms, ..reset };
        if head_hash != context.chain.head.hash()
            || self.reset_reports.insert(from, reset) == Some(reset)
        {
            return;
        }
        let reports = self.reset_reports.iter().filter(|(_, other)| {
            (other.height, other.next_hash) == (reset.height, reset.next_hash)
        });
        let mut stakes = Vec::from_iter(
            reports.map(|(&id, other)| (other.unix_ms, validators.config().get_stake(id))),
        );
        stakes.sort_unstable();
        // Each validator was reset at another time. This finds the latest that a third of stake reports.
        let mut later_stake = 0;
        let Some((unix_ms, _)) = stakes.into_iter().rfind(|&(_, stake)| {
            later_stake += stake;
            has_honest_stake(&validators, later_stake)
        }) else {
            return;
        };
        let agreed = VoteReset { unix_ms, ..reset };
        let get_rank = |reset: VoteReset| (reset.height, reset.next_hash.is_some(), reset.unix_ms);
        if Some(get_rank(agreed)) > self.heads.branch.reset.map(get_rank) {
            self.heads.record_reset(context, agreed);
        }
    }
}
