//! Asks the validators whether they have this node's head.
//!
//! A valid commit leaves that open if retired keys have forged it, if a restart has ended a fork above
//! it, or if it precedes version 5, when a restore of the network kept the signing domain. A node
//! checks a head of the last two kinds at its start, any head that it is about to leave for a
//! checkpoint, and one that a third of stake contradicts. Until then it answers no read.
//!
//! It halts if a third of stake has another block. It must also work while a third of stake is down,
//! and after the validators have pruned that height.

use std::{collections::BTreeMap, time::Duration};

use basalt_kernel::Retry;
use basalt_types::{Feature, Hash, Height, PeerId, ValidatorId};

use super::broadcast::{sample_recipients, send_first_copy};
use super::{HaltCause, Recovery, has_honest_stake};
use crate::context::{Context, height_context::HeightContext};
use crate::{HistoryKind, HistoryRecords, HistoryRequest, Message, Request};

const REQUEST_TIMEOUT_MS: u32 = 500;
/// Time that further answers get, unless a quorum has shown this node's block.
const GRACE_PERIOD_MS: u32 = 2000;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Answer {
    /// The validator is asked again, because an empty answer may belong to a request of the backfill.
    Empty,
    SameBlock,
    OtherBlock,
}

pub(super) struct HeadCheck {
    height: Height,
    hash: Hash,
    /// The latest known epoch when the first request was sent.
    epoch: u32,
    answers: BTreeMap<ValidatorId, Answer>,
    retry: Retry,
    grace_period_start: Option<Duration>,
}

impl HeadCheck {
    fn new(chain: &HeightContext, height: Height, hash: Hash) -> Self {
        let epoch = chain.get_latest_validators().epoch();
        let (answers, retry) = Default::default();
        Self { height, hash, epoch, answers, retry, grace_period_start: None }
    }

    /// Returns the check of a stored head that may be on a replaced branch. A restore before version 5
    /// covered every validator, but may have missed a stopped observer.
    pub fn from_stored_head(chain: &HeightContext) -> Option<Self> {
        let (head, is_observer) = (&chain.head, chain.find_own_id().is_none());
        let may_be_replaced = chain.spec.precedes_fork_end(head.height().next())
            || (is_observer && !head.rules().has(Feature::Restarts));
        (may_be_replaced && head.height() > Height(0))
            .then(|| Self::new(chain, head.height(), head.hash()))
    }

    fn poll_requests(&mut self, context: &mut Context) {
        let Some(attempt_index) = self.retry.poll(&mut context.timers, 0, REQUEST_TIMEOUT_MS)
        else {
            return;
        };
        let is_open = |id: &_| self.answers.get(id).is_none_or(|&answer| answer == Answer::Empty);
        let validators = context.chain.get_latest_validators().iter_validators();
        let mut recipients = Vec::from_iter(validators.filter(is_open));
        let ranges = vec![(self.height, self.height)];
        let request = HistoryRequest { kind: HistoryKind::Blocks, shard: None, ranges };
        let message = Message::Request(Request::History(request));
        if attempt_index == 0 {
            return send_first_copy(context, recipients, message);
        }
        sample_recipients(context, &mut recipients, 0);
        context.send(recipients, message);
    }

    /// Returns whether the validators have the block, once that is decided.
    fn poll(&mut self, context: &mut Context) -> Option<bool> {
        let validators = context.chain.get_latest_validators();
        // The keys that have answered may have retired and leaked.
        if validators.epoch() != self.epoch {
            *self = Self::new(&context.chain, self.height, self.hash);
        }
        self.poll_requests(context);
        let [empty_stake, same_stake, other_stake] =
            [Answer::Empty, Answer::SameBlock, Answer::OtherBlock].map(|expected| {
                let answers = self.answers.iter().filter(|(_, answer)| **answer == expected);
                validators.sum_stake(answers.map(|(&id, _)| id))
            });
        if has_honest_stake(&validators, other_stake) {
            return Some(false);
        }
        if same_stake >= validators.quorum_stake() {
            return Some(true);
        }
        let has_peer_answer =
            self.answers.keys().any(|&id| Some(id) != context.chain.find_own_id());
        if same_stake + empty_stake < validators.quorum_stake()
            && (other_stake > 0 || !has_peer_answer)
        {
            return None;
        }
        let start = *self.grace_period_start.get_or_insert(context.timers.now());
        context.timers.poll_delay(start, GRACE_PERIOD_MS).is_ready().then_some(true)
    }
}

impl Recovery {
    /// Returns whether the validators have confirmed the head. Otherwise it asks them to.
    pub fn confirm_head(&mut self, context: &Context) -> bool {
        if self.confirmed_height != context.chain.head.height() {
            self.start_head_check(&context.chain);
        }
        self.head_check.is_none()
    }

    fn start_head_check(&mut self, chain: &HeightContext) {
        let (height, hash) = (chain.head.height(), chain.head.hash());
        self.head_check.get_or_insert_with(|| HeadCheck::new(chain, height, hash));
    }

    /// Records that `from` has contradicted the head with a block that proves no fork.
    pub(super) fn record_contradiction(&mut self, context: &Context, from: PeerId) {
        let validators = context.chain.get_latest_validators();
        self.contradicting_validators.extend(validators.find_validator(from));
        let stake = validators.sum_stake(self.contradicting_validators.iter().copied());
        if has_honest_stake(&validators, stake) {
            self.contradicting_validators.clear();
            self.start_head_check(&context.chain);
        }
    }

    pub fn handle_history(&mut self, context: &Context, from: PeerId, records: &HistoryRecords) {
        let HistoryRecords::Blocks(blocks) = records else { return };
        if let Some(block) = blocks.get(&context.chain.head.height()) {
            self.heads.handle_branch_block(context, from, block);
        }
        let Some(check) = &mut self.head_check else { return };
        let Some(id) = context.chain.get_latest_validators().find_validator(from) else { return };
        match blocks.get(&check.height) {
            Some(other) if other.block.header.compute_hash() != check.hash => {
                check.answers.insert(id, Answer::OtherBlock);
                // One valid commit of the latest epoch proves a fork.
                self.heads.handle_head(context, from, other.to_finalized_header());
            }
            Some(_) => _ = check.answers.insert(id, Answer::SameBlock),
            None if blocks.is_empty() => _ = check.answers.entry(id).or_insert(Answer::Empty),
            None => {}
        }
    }

    pub(super) fn poll_head_check(&mut self, context: &mut Context) {
        let Some(check) = self.head_check.as_mut().filter(|_| !self.is_halted) else { return };
        let height = check.height;
        match check.poll(context) {
            Some(true) => (self.confirmed_height, self.head_check) = (height, None),
            Some(false) => self.halt_node(context, HaltCause::ReplacedHead { height }),
            None => {}
        }
    }
}
