//! Spreads a [reset of the votes](VoteReset) to the validators that have no record of it: those that
//! kept their disks, replaced them later or were added.
//!
//! A block can be replaced only if validators with a third of stake were reset, and that stake includes
//! an honest one. A node adopts what they report while they have its head, so that a node on the
//! replaced branch adopts nothing. No validator runs during a reset, so the node believes no time after
//! its own start: not even a third of stake can excuse a fork that happens while it runs.
//!
//! A node whose head is above such a reset and dated before it has the validators [check](super::restore_check)
//! that head, because it may have pruned the blocks that it could compare with theirs. Until then it serves no block.

use basalt_store::VoteReset;
use basalt_types::{Hash, PeerId, ValidatorId, ValidatorSet};

use super::{Recovery, has_honest_stake};
use crate::{HistoryKind, HistoryRequest, Message, Request, context::Context};

impl Recovery {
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
            self.heads.send_reset_report(context, peer);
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
            check.handle_reset(from, reset, self.heads.is_head_before_reset());
        }
        let head = context.chain.head.clone();
        if head_hash != head.hash() {
            let may_be_replaced = if head.timestamp_ms() <= reset.unix_ms {
                !self.heads.is_head_before_reset()
            } else {
                // The chain time may have been ahead. A validator of the continued chain soon has a record.
                self.heads.branch.reset.is_none() && context.chain.validator_id().is_some()
            };
            if reset.next_hash.is_some()
                && head.height() > reset.height
                && may_be_replaced
                && self.resetting_validators.add_peer(context, peer)
            {
                self.heads.is_head_doubted = true;
                self.start_head_check(context);
            }
            return;
        }
        let unix_ms = reset.unix_ms.min(self.duplicates.own_process.started_unix_ms);
        let reset = VoteReset { unix_ms, ..reset };
        if self.reset_reports.insert(from, reset) == Some(reset) {
            return;
        }
        let agreed = self.find_agreed_reset(&validators, reset);
        let get_rank = |reset: VoteReset| (reset.height, reset.next_hash.is_some(), reset.unix_ms);
        if let Some(agreed) = agreed
            && Some(get_rank(agreed)) > self.heads.branch.reset.map(get_rank)
        {
            self.heads.record_reset(context, agreed);
        }
    }

    /// Each validator was reset at another time, and some may have had another head. This returns the highest
    /// height and the latest time that a third of stake reports, with the hash of `latest` if it does so too.
    fn find_agreed_reset(&self, validators: &ValidatorSet, latest: VoteReset) -> Option<VoteReset> {
        let reports = self.reset_reports.iter().map(|(&id, &reset)| (reset, id));
        let height =
            find_honest_maximum(validators, reports.clone().map(|(one, id)| (one.height, id)))?;
        let reports = reports.filter(|(reset, _)| reset.height >= height);
        let unix_ms =
            find_honest_maximum(validators, reports.clone().map(|(one, id)| (one.unix_ms, id)))?;
        let reports =
            reports.filter(|(one, _)| (one.height, one.next_hash) == (height, latest.next_hash));
        let stake = validators.sum_stake(reports.map(|(_, id)| id));
        let next_hash = latest.next_hash.filter(|_| has_honest_stake(validators, stake));
        Some(VoteReset { height, unix_ms, next_hash })
    }
}

/// Returns the highest of `values` that validators with a third of stake reach.
fn find_honest_maximum<T: Ord>(
    validators: &ValidatorSet,
    values: impl Iterator<Item = (T, ValidatorId)>,
) -> Option<T> {
    let (mut values, mut stake) = (Vec::from_iter(values), 0);
    values.sort_unstable();
    let found = values.into_iter().rfind(|&(_, id)| {
        stake += validators.config().get_stake(id);
        has_honest_stake(validators, stake)
    });
    found.map(|(value, _)| value)
}
