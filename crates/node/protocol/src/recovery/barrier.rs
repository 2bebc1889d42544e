//! Finds, without trusting a clock, a height at or above every height finalized before a read.
//!
//! The node queries a quorum, once for all waiting reads, which takes one round trip. The validators
//! share a budget for such queries. Each receives all of them, and so knows how much of it is left.
//! In a large network, it covers only occasional reads, so a validator with steady ones does not use it.
//!
//! Without budget, a validator uses its acknowledgements, which take 1 to 2 blocks. It signs that of
//! block `h` after the read arrived. Once block `h + 1` is final and contains that signature, it cannot
//! have existed at the arrival, so `h` suffices.
//!
//! Gateways and clients wait for a fixed time. So the intervals between queries do not grow with the
//! block interval, and a validator does not wait for more than [`MAX_ACKNOWLEDGEMENT_WAIT`] of long blocks.

use std::{collections::VecDeque, time::Duration};

use basalt_types::{Height, ValidatorId};
use rand::RngExt;

use super::probe::Probe;

use crate::{Action, HeadReply, RequestId, context::Context};

/// Further reads are answered with `None` at once.
const MAX_WAITING_READS: usize = 65_536;
const READ_TIMEOUT_MS: u32 = 6000;
/// Number of blocks without this validator's acknowledgement after which it must query a quorum.
const MAX_UNACKNOWLEDGED_BLOCKS: u64 = 3;
/// The duration of those blocks at the default interval.
const MAX_ACKNOWLEDGEMENT_WAIT: Duration = Duration::from_secs(MAX_UNACKNOWLEDGED_BLOCKS);
/// The minimum interval between probes is 1 ms for two validators, within these bounds.
const MIN_PROBE_INTERVALS_MS: (u32, u32) = (10, 200);
const VALIDATOR_PROBE_INTERVAL_MS: u32 = 1000;
/// Limit on the queries of all validators together for reads that their acknowledgements would answer.
const MAX_OPTIONAL_QUERIES_PER_SECOND: u32 = 10_000;
/// In a large network, a validator probes for this many reads beyond its equal share of the budget.
const MAX_OCCASIONAL_READS: u32 = 8;
/// The time for which unused budget accumulates.
const BUDGET_BURST: Duration = Duration::from_secs(1);
/// Limits the time for which a past burst of queries, such as that of a restart, exhausts the budget.
const MAX_BUDGET_DEBT: Duration = Duration::from_secs(10);

struct WaitingRead {
    request: RequestId,
    arrived_at: Duration,
    head_at_arrival: Height,
    /// Acknowledgements of this height and above are first signed after the arrival.
    min_fresh_height: Height,
    /// Number of probes started before the arrival.
    earlier_probe_count: u64,
}

pub(crate) struct ReadBarrier {
    /// In arrival order, so every field is non-decreasing.
    reads: VecDeque<WaitingRead>,
    probe: Option<Probe>,
    was_voting: bool,
    probe_count: u64,
    last_probe_at: Option<Duration>,
    /// The time at which the budget covers all queries that this node has received from validators.
    budget_covered_at: Duration,
    /// The end of the backoff that follows an exhausted budget.
    backoff_end: Duration,
    /// The time at which an equal share of the budget would cover a probe for each past read.
    reads_covered_at: Duration,
}

/// Returns the interval between one validator's probes if all use equal shares of the budget.
fn compute_share_interval_ms(context: &Context) -> u32 {
    let validator_count = context.chain.head.validators().validator_count() as u32;
    validator_count.pow(2) / (MAX_OPTIONAL_QUERIES_PER_SECOND / 1000)
}

impl ReadBarrier {
    pub fn new() -> Self {
        Self {
            reads: VecDeque::new(),
            probe: None,
            was_voting: false,
            probe_count: 0,
            last_probe_at: None,
            budget_covered_at: Duration::ZERO,
            backoff_end: Duration::ZERO,
            reads_covered_at: Duration::ZERO,
        }
    }

    /// `signed_height` bounds the heights that this validator has ever acknowledged. It is `None`
    /// if the node does not vote and so knows no such bound.
    pub fn add_read(
        &mut self,
        context: &mut Context,
        request: RequestId,
        signed_height: Option<Height>,
    ) {
        if self.reads.len() == MAX_WAITING_READS {
            return context.outbox.push_action(Action::ReadBarrier { request, height: None });
        }
        let now = context.timers.now();
        let share = Duration::from_millis(compute_share_interval_ms(context).into());
        self.reads_covered_at =
            (self.reads_covered_at.max(now) + share).min(now + share * (MAX_OCCASIONAL_READS + 2));
        self.reads.push_back(WaitingRead {
            request,
            arrived_at: context.timers.now(),
            head_at_arrival: context.chain.head.height(),
            min_fresh_height: signed_height.map_or(Height(u64::MAX), Height::next),
            earlier_probe_count: self.probe_count,
        });
    }

    /// Charges the budget for a validator's probe, one query of which has arrived.
    pub fn record_query(&mut self, context: &Context) {
        let validator_count = context.chain.head.validators().validator_count() as u32;
        let cost = Duration::from_secs(validator_count.into()) / MAX_OPTIONAL_QUERIES_PER_SECOND;
        let now = context.timers.now();
        self.budget_covered_at =
            (self.budget_covered_at.max(now) + cost).min(now + MAX_BUDGET_DEBT);
    }

    /// Returns whether to use the budget. Once it is exhausted, a random backoff of about `share_interval_ms` keeps the
    /// waiting validators from probing together once it is.
    fn check_budget(&mut self, context: &mut Context, share_interval_ms: u32) -> bool {
        let now = context.timers.now();
        let share = Duration::from_millis(share_interval_ms.into());
        if share_interval_ms > VALIDATOR_PROBE_INTERVAL_MS
            && self.reads_covered_at > now + share * MAX_OCCASIONAL_READS
        {
            return false;
        }
        if now >= self.backoff_end && self.budget_covered_at > now + BUDGET_BURST {
            let backoff_ms = context.rng.random_range(0..=2 * share_interval_ms);
            self.backoff_end = now + Duration::from_millis(u64::from(backoff_ms) + 1);
        }
        now >= self.backoff_end
    }

    pub fn handle_reply(&mut self, from: ValidatorId, reply: &HeadReply) {
        if let Some(probe) = &mut self.probe {
            probe.handle_reply(from, reply);
        }
    }

    /// After a rollback, acknowledgements that this process has not signed prove nothing. Waiting
    /// reads therefore query a quorum once `is_voting` becomes false.
    pub fn poll(&mut self, context: &mut Context, is_voting: bool) {
        if std::mem::replace(&mut self.was_voting, is_voting) && !is_voting {
            self.reads.iter_mut().for_each(|read| read.min_fresh_height = Height(u64::MAX));
        }
        if let Some(own_id) = context.chain.validator_id() {
            let height = context.chain.head.state().get_acknowledged_height(own_id);
            self.answer_reads(context, Some(height), |_, read| read.min_fresh_height <= height);
        }
        // Waiting for the head to reach the bound gives honest replies time to displace false ones.
        if let Some(height) =
            self.probe.as_ref().and_then(|probe| probe.find_final_height(&context.chain))
            && height <= context.chain.head.height()
        {
            let probe_count = self.probe_count;
            self.answer_reads(context, Some(height), |_, read| {
                read.earlier_probe_count < probe_count
            });
        }
        self.answer_reads(context, None, |context, read| {
            context.timers.poll_delay(read.arrived_at, READ_TIMEOUT_MS).is_ready()
        });
        if self.reads.front().is_none_or(|read| read.earlier_probe_count == self.probe_count) {
            self.probe = None;
        }
        self.poll_probe(context);
    }

    fn poll_probe(&mut self, context: &mut Context) {
        let Some(oldest) = self.reads.front() else { return };
        let has_long_blocks = context.timers.scale_ms(1000) > Duration::from_secs(1);
        let deadline = oldest.arrived_at + MAX_ACKNOWLEDGEMENT_WAIT;
        let needs_probe = oldest.min_fresh_height == Height(u64::MAX)
            || (has_long_blocks && context.timers.poll_deadline(deadline).is_ready())
            || context.chain.head.height().count_blocks_since(oldest.head_at_arrival)
                >= MAX_UNACKNOWLEDGED_BLOCKS;
        let validator_count = context.chain.head.validators().validator_count() as u32;
        let optional_interval_ms = compute_share_interval_ms(context);
        let interval_ms = match context.chain.validator_id() {
            None => 0,
            Some(_) if self.probe.is_some() || self.check_budget(context, optional_interval_ms) => {
                0
            }
            Some(_) if needs_probe => optional_interval_ms.min(VALIDATOR_PROBE_INTERVAL_MS),
            // Rarer probes would load every validator and hasten hardly any read.
            Some(_) if optional_interval_ms > VALIDATOR_PROBE_INTERVAL_MS => return,
            Some(_) => optional_interval_ms,
        };
        let (low_ms, high_ms) = MIN_PROBE_INTERVALS_MS;
        let interval_ms = interval_ms.max((validator_count / 2).clamp(low_ms, high_ms));
        let interval =
            context.timers.scale_ms(interval_ms).min(Duration::from_millis(interval_ms.into()));
        if self.probe.is_none()
            && (self.last_probe_at)
                .is_none_or(|time| context.timers.poll_deadline(time + interval).is_ready())
        {
            self.last_probe_at = Some(context.timers.now());
            self.probe = Some(Probe::new(context));
            self.probe_count += 1;
        }
        if let Some(probe) = &mut self.probe {
            probe.poll_for_client(context);
        }
    }

    fn answer_reads(
        &mut self,
        context: &mut Context,
        height: Option<Height>,
        is_answered: impl Fn(&mut Context, &WaitingRead) -> bool,
    ) {
        while let Some(read) = self.reads.pop_front_if(|read| is_answered(context, read)) {
            context.outbox.push_action(Action::ReadBarrier { request: read.request, height });
        }
    }
}
