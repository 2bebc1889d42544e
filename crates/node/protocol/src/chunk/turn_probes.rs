//! The probes with which a replica prepares its turn as a producer or as a backup.
//!
//! A chunk that starts only after a failure has shown in an earlier chunk would miss its block too.
//! During the previous height, a producer therefore probes its committee, and a backup probes the
//! producer. A false takeover costs the work of one chunk: a proposer ignores a
//! backup if it has the producer's timely acknowledgement.
//!
//! The backup's chunk, or the first segment of its next one, may leave before the verdicts about its members.
//! It therefore also probes the validators that have stopped acknowledging.

use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use basalt_chain::Duties;
use basalt_types::ShardId;
use basalt_witness::list_candidate_relays;

use super::ChunkSource;
use super::recipients::{choose_recipients, find_timely_record, list_stopped, list_suspects};
use crate::context::Context;

/// The time from the start of the previous height to the probes. It leaves them time for a verdict.
const PROBE_DELAY_MS: u32 = 200;
/// If the chunk's lead and the queueing delay together exceed this, the probes leave that much sooner.
const PROBE_SLACK_MS: u32 = 400;

struct UpcomingHeight {
    duties: Arc<Duties>,
    probe_time: Duration,
    probed_shards: BTreeSet<ShardId>,
    /// The shards whose producers this node has probed as their backup.
    probed_producers: BTreeSet<ShardId>,
}

/// The current height and the following one.
#[derive(Default)]
pub(super) struct TurnProbes(Vec<UpcomingHeight>);

impl TurnProbes {
    /// Schedules the probes of the following height. Those of the current one may not be due yet.
    pub fn observe_head(&mut self, context: &Context) {
        self.0.retain(|upcoming| upcoming.duties.height() == context.chain.height());
        self.0.push(UpcomingHeight {
            duties: context.chain.head.following_duties().clone(),
            probe_time: context.chain.height_start + context.timers.scale_ms(PROBE_DELAY_MS),
            probed_shards: BTreeSet::new(),
            probed_producers: BTreeSet::new(),
        });
    }

    /// Sends the probes that are due.
    pub fn poll(
        &mut self,
        context: &mut Context,
        sources: &mut BTreeMap<ShardId, impl ChunkSource>,
    ) {
        let Some(own_id) = context.chain.validator_id() else { return };
        for UpcomingHeight { duties, probe_time, probed_shards, probed_producers } in &mut self.0 {
            for (&shard, source) in sources.iter_mut() {
                if !duties.may_produce(own_id, shard) || probed_shards.contains(&shard) {
                    continue;
                }
                let plan = source.planner().plan();
                let delay = plan.lead_time + context.peers.reachability.get_queueing_delay();
                let excess = delay.saturating_sub(context.timers.scale_ms(PROBE_SLACK_MS));
                if context.timers.poll_deadline(probe_time.saturating_sub(excess)).is_pending() {
                    continue;
                }
                let producer = duties.get_chunk_producer(shard);
                if producer == own_id || should_take_over(context, duties, shard) {
                    probed_shards.insert(shard);
                    probe_recipients(context, duties, shard, plan.expected_bytes);
                } else if probed_producers.insert(shard) {
                    // A later probe would queue behind this height's witnesses, and cause false takeovers.
                    context.probe_peer(producer);
                    probe_stopped(context);
                }
            }
        }
    }
}

/// Returns whether this node is the backup of a producer of `shard` that is silent, or that is slow
/// and was late in the head's acknowledgements.
pub(super) fn should_take_over(context: &Context, duties: &Duties, shard: ShardId) -> bool {
    let (chain, reachability) = (&context.chain, &context.peers.reachability);
    let producer = duties.get_chunk_producer(shard);
    let was_late = || {
        let recent = chain.recent_blocks.back();
        let record = recent.and_then(|one| find_timely_record(&one.duties, &one.finalized.block));
        record.is_some_and(|record| !record.is_timely(producer.as_index()))
    };
    duties.find_backup_producer(shard).is_some_and(|id| Some(id) == chain.validator_id())
        && !duties.is_switch_height()
        && (reachability.is_silent(producer) || (!reachability.is_timely(producer) && was_late()))
}

/// Probes the stopped validators, except those whose regions are silent anyway.
fn probe_stopped(context: &mut Context) {
    for peer in list_stopped(&context.chain) {
        let region_index = context.chain.head.topology().get_region_index(peer);
        if !context.peers.reachability.is_region_silent(region_index) {
            context.probe_peer(peer);
        }
    }
}

/// Probes the likely members, and the suspects among the relays and the further members.
fn probe_recipients(context: &mut Context, duties: &Duties, shard: ShardId, payload_bytes: usize) {
    let (recipients, suspects) =
        (choose_recipients(context, duties, shard), list_suspects(&context.chain));
    let (config, turn) =
        (context.chain.config.get_dissemination(), (shard, context.chain.identity().id));
    let relays = list_candidate_relays(&config, duties, turn, payload_bytes, &recipients.members);
    let longest = duties.iter_longest_committees(shard).flat_map(|committee| committee.members);
    let others = longest.map(|member| member.validator).chain(relays);
    for peer in
        recipients.committee.iter_validators().chain(others.filter(|id| suspects.contains(id)))
    {
        context.probe_peer(peer);
    }
}
