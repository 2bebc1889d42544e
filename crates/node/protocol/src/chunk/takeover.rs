//! When a backup producer takes the turn of one that has stopped.
//!
//! A chunk that starts only after the producer has missed its send time would miss its block too.
//! The backup therefore pings the producer during the previous height. A false takeover costs the
//! work of one chunk: a proposer ignores a backup if it has the producer's acknowledgement.

use basalt_types::{ShardId, ValidatorId};

use crate::context::Context;

/// The time from the start of the previous height to the ping.
const PING_DELAY_MS: u32 = 300;
/// Exceeds the longest round trip of a loaded network.
const PING_TIMEOUT_MS: u32 = 450;

/// Pings the producers of the following height whose backup this node is, once that is due.
/// Returns whether it was.
pub(super) fn poll_producer_pings(
    context: &mut Context,
    shards: impl Iterator<Item = ShardId>,
) -> bool {
    if context.timers.poll_delay(context.chain.height_start, PING_DELAY_MS).is_pending() {
        return false;
    }
    let duties = context.chain.head.following_duties().clone();
    for shard in shards {
        if duties.find_backup_producer(shard) == context.chain.validator_id() {
            context.send_ping(duties.get_chunk_producer(shard));
        }
    }
    true
}

/// Returns whether `producer` has left a ping unanswered for too long.
pub(super) fn poll_takeover(context: &mut Context, producer: ValidatorId) -> bool {
    let timeout = context.timers.scale_ms(PING_TIMEOUT_MS);
    let unanswered_since = context.peers.pings.get_unanswered_since(producer);
    unanswered_since.is_some_and(|since| context.timers.poll_deadline(since + timeout).is_ready())
}
