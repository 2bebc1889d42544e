//! Converts the schedule in the blocks' timestamps to local time.
//!
//! Heights start on schedule, but within about one block interval whatever the clocks say. A node
//! that has been paused learns from a block's certificate times that its peers are ahead of the
//! schedule. A proposer can falsify those, so they must outweigh the blocks that were on schedule.
//!
//! | The chain is behind its schedule, and | It makes up |
//! |---|---|
//! | Certificates are early | Up to 2 s, by starting each height as soon as its parent is final |
//! | Most are late or take over 400 ms | Nothing, because chunks need the time between heights for their lead |
//! | Most shards had no timely chunk in the parent block, and it or this block has a late one | Up to 200 ms, by which the proposer closes its block sooner. The interval then holds although witnesses slow the votes |

use std::time::Duration;

use basalt_types::Block;

use crate::context::{Context, height_context::HeightContext};
use crate::peer::time_guard::SLEW_MS_PER_SECOND;

/// A height that started more than this before its timestamp follows a block with wrong clocks.
const MAX_ESTIMATE_ERROR_MS: u32 = 100;
/// The block interval after such a height. It lets the clocks catch up with the timestamps.
const SLEWED_INTERVAL_MS: u32 = 1000 + SLEW_MS_PER_SECOND;
/// A third of stake exhausts this confidence at one height in 2^17.
const MAX_CONFIDENCE: u32 = 16;

#[derive(Default)]
pub(crate) struct HeightSchedule {
    /// The scheduled start of the current height, in network time.
    scheduled_ms: u64,
    /// Number of recent blocks that were on schedule, less those that appeared to be early.
    confidence: u32,
}

impl HeightSchedule {
    /// Returns when the height after `head_block` starts. `height_start` must still be the head's.
    pub fn schedule_height(
        &mut self,
        context: &Context,
        head_block: &Block,
        proposal_received_at: Option<Duration>,
    ) -> Duration {
        let (chain, now) = (&context.chain, context.timers.now());
        let network_time_ms = context.estimate_network_time_ms();
        let head_scheduled_ms =
            std::mem::replace(&mut self.scheduled_ms, chain.head.get_next_timestamp_ms());
        let delay = Duration::from_millis(self.scheduled_ms.saturating_sub(network_time_ms));
        let interval = Duration::from_millis(chain.spec.parameters().block_interval_ms.into());
        // Both bounds refer to the proposer's start of the height. With `height_start` instead,
        // a node that left its peers' schedule would stay off it.
        let voting_time = now - proposal_received_at.unwrap_or(now);
        let min_elapsed = estimate_proposal_delay(chain, head_block) + voting_time;
        let max_error = context.timers.scale_ms(MAX_ESTIMATE_ERROR_MS);
        let own_elapsed = context.get_time_since_height_start();
        // Without usable timestamps, heights start at multiples of `period` after `origin_ms`.
        let compute_periodic_delay = |origin_ms: u64, period: Duration| {
            let phase_ms = network_time_ms.saturating_sub(origin_ms) % period.as_millis() as u64;
            let phase = Duration::from_millis(phase_ms);
            // A faulty proposer can overstate `min_elapsed`, which must not raise the block rate.
            let is_overdue = min_elapsed.min(own_elapsed) > phase + max_error;
            if is_overdue { Duration::ZERO } else { period - phase }
        };
        if context.estimate_trusted_time_ms().is_none() {
            return now + compute_periodic_delay(self.scheduled_ms, interval);
        }
        let min_lead = min_elapsed.saturating_add(delay).saturating_sub(interval);
        if min_lead.is_zero() {
            self.confidence =
                MAX_CONFIDENCE.min(self.confidence + u32::from(proposal_received_at.is_some()));
            return now + delay;
        }
        let own_start_ms = network_time_ms.saturating_sub(own_elapsed.as_millis() as u64);
        let own_lead = Duration::from_millis(head_scheduled_ms.saturating_sub(own_start_ms));
        if self.confidence > 0 && own_lead <= max_error && delay <= interval + max_error {
            self.confidence -= 1;
            return now + delay;
        }
        self.confidence = 0;
        let slewed_interval = context.timers.scale_ms(SLEWED_INTERVAL_MS);
        let slewed_delay = if min_lead <= max_error {
            (chain.height_start + slewed_interval).saturating_sub(now)
        } else {
            compute_periodic_delay(0, slewed_interval)
        };
        now + delay.min(slewed_delay)
    }
}

/// Returns a lower bound on the time from the start of the height of `block` to its proposal.
fn estimate_proposal_delay(chain: &HeightContext, block: &Block) -> Duration {
    let (chunks, timeout_ms) = (&block.body.chunks, chain.spec.parameters().endorsement_timeout_ms);
    let is_complete = chunks.len() == usize::from(chain.spec.shard_count());
    let certified_ms = chunks.iter().map(|chunk| u32::from(chunk.certified_after_ms)).max();
    let delay_ms = certified_ms.filter(|_| is_complete).unwrap_or(timeout_ms).min(timeout_ms);
    Duration::from_millis(delay_ms.into())
}
