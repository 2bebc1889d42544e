//! Detects stopped proposers ahead of their rounds, so that those rounds cost one round trip.
//!
//! The chain needs several blocks to record a validator as absent, and until then any round may
//! draw it. Queries are sent only shortly after a failed round or a restart. One reply exempts a
//! proposer for the rest of the height, so a slow network cannot keep every round from starting.

use std::{collections::BTreeMap, time::Duration};

use basalt_types::{Round, ValidatorId};

use crate::driver::timers::Timers;
use crate::{Message, driver::context::Context};

/// Number of consecutive rounds whose proposers are queried at once.
const QUERIED_ROUND_COUNT: u32 = 4;
const REPLY_TIMEOUT_MS: u32 = 400;
/// Number of heights after a failed round or a restart that begin with queries.
const MONITORED_HEIGHT_COUNT: usize = 6;

/// The proposers queried at the current height.
#[derive(Default)]
pub(crate) struct ProposerMonitor {
    /// The time of the query, or `None` once the proposer has replied that it votes.
    query_times: BTreeMap<ValidatorId, Option<Duration>>,
}

impl ProposerMonitor {
    /// Sends the first queries of the height, if stopped validators may still have duties.
    pub(super) fn poll(&mut self, context: &mut Context, round: Round) {
        let recent = context.chain.recent_blocks.iter().rev();
        let successes = recent.take_while(|recent| recent.finalized.commit.round == Round(0));
        if self.query_times.is_empty() && successes.count() < MONITORED_HEIGHT_COUNT {
            self.query_proposers(context, round);
        }
    }

    /// Queries the proposers from `first_round` on that have not replied.
    pub(super) fn query_proposers(&mut self, context: &mut Context, first_round: Round) {
        for offset in 0..QUERIED_ROUND_COUNT {
            let proposer = context.chain.head.duties().get_proposer(Round(first_round.0 + offset));
            if self.query_times.entry(proposer).or_insert(Some(context.timers.now())).is_some() {
                context.send([proposer], Message::HeadQuery { nonce: 0 });
            }
        }
    }

    /// Forgets the unanswered queries, which a partition may have dropped.
    pub(super) fn cancel_queries(&mut self) {
        self.query_times.retain(|_, query_time| query_time.is_none());
    }

    pub fn record_voting_reply(&mut self, from: ValidatorId) {
        self.query_times.entry(from).and_modify(|query_time| *query_time = None);
    }

    pub(super) fn is_unresponsive(&self, timers: &mut Timers, proposer: ValidatorId) -> bool {
        let query_time = self.query_times.get(&proposer).copied().flatten();
        query_time.is_some_and(|time| timers.poll_delay(time, REPLY_TIMEOUT_MS).is_ready())
    }
}
