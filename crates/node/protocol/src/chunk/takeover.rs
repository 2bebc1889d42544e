//! When a backup producer takes the turn of one that has stopped.
//!
//! A chunk that starts only after the producer has missed its send time would miss its block too.
//! The backup therefore pings the producer during the previous height. A false takeover costs the
//! work of one chunk: a proposer ignores a backup if it has the producer's acknowledgement.

use std::{sync::Arc, time::Duration};

use basalt_chain::Duties;
use basalt_types::{ShardId, ValidatorId};

use crate::context::Context;

/// The time from the start of the previous height to the ping.
const PING_DELAY_MS: u32 = 300;
/// Exceeds the longest round trip of a loaded network.
const PING_TIMEOUT_MS: u32 = 450;

/// The duties of the heights whose producers have yet to be pinged, each with the time for that.
#[derive(Default)]
pub(super) struct ProducerPings(Vec<(Duration, Arc<Duties>)>);

impl ProducerPings {
    /// Schedules the pings of the following height. Those of the current one may not be due yet.
    pub fn observe_head(&mut self, context: &Context) {
        self.0.retain(|(_, duties)| duties.height() == context.chain.height());
        let ping_time = context.chain.height_start + context.timers.scale_ms(PING_DELAY_MS);
        self.0.push((ping_time, context.chain.head.following_duties().clone()));
    }

    /// Sends the pings that are due, for those of `shards` whose backup this node is.
    pub fn poll(&mut self, context: &mut Context, shards: impl Iterator<Item = ShardId> + Clone) {
        let due = self.0.extract_if(.., |(time, _)| context.timers.poll_deadline(*time).is_ready());
        for (_, duties) in Vec::from_iter(due) {
            for shard in shards.clone() {
                if duties.find_backup_producer(shard) == context.chain.validator_id() {
                    context.send_ping(duties.get_chunk_producer(shard));
                }
            }
        }
    }
}

/// Returns whether `producer` has left a ping unanswered for too long.
pub(super) fn poll_takeover(context: &mut Context, producer: ValidatorId) -> bool {
    let timeout = context.timers.scale_ms(PING_TIMEOUT_MS);
    let unanswered_since = context.peers.pings.get_unanswered_since(producer);
    unanswered_since.is_some_and(|since| context.timers.poll_deadline(since + timeout).is_ready())
}
