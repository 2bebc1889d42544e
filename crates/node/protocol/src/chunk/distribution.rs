//! The producer's side of witness distribution.
//!
//! Each part goes to one relay, which forwards it to the committee and confirms. For each relay
//! that stays silent, a further part goes to another relay. A member that still lacks parts pulls
//! them from the producer, within a byte limit.

use std::collections::{BTreeMap, BTreeSet};
use std::{cmp::Reverse, sync::Arc, time::Duration};

use basalt_types::{Bitmap, ShardId, ValidatorId};
use rand::RngExt;

use super::planner::Plan;
use crate::{Event, HeightMessage, WitnessPart, driver::context::Context};

/// A busy network needs longer, up to half of its typical time to a certificate.
const MIN_CONFIRMATION_TIMEOUT_MS: u32 = 80;
const CONFIRMATION_MS_PER_MEGABYTE: u32 = 30;
/// Additional time for a relay in another region.
const REMOTE_ROUND_TRIP_MS: u32 = 130;
/// A member pulls only after its first part, so even a small witness needs several relays.
const MIN_RELAY_COUNT: usize = 4;
/// Among many relays one is always slow, so every third part beyond this count adds a spare.
const MAX_UNPROTECTED_PARTS: usize = 16;
/// Limit of the parts served to pulling members, as a multiple of the witness.
const MAX_PULLED_WITNESS_COUNT: usize = 8;
/// Covers the data and recovery parts of a witness without spares.
const PINGED_RELAY_COUNT: usize = 2 * MAX_UNPROTECTED_PARTS;

/// Measures the relays of `shard` just before they are needed.
pub(crate) fn ping_relays(context: &mut Context, shard: ShardId) {
    if context.chain.config.route_by_round_trip && context.chain.height_start > context.timers.now()
    {
        let mut relays =
            BTreeSet::from_iter(context.chain.head.duties().get_relays(shard, PINGED_RELAY_COUNT));
        relays.remove(&context.chain.identity().id);
        relays.into_iter().for_each(|relay| context.send_ping(relay));
    }
}

pub(crate) struct Distribution {
    parts: Vec<Arc<WitnessPart>>,
    relays: Vec<ValidatorId>,
    /// Parts that no relay has been sent, the next one last.
    unsent_indexes: Vec<usize>,
    /// When each of the remaining initial parts is due, latest first.
    send_times: Vec<Duration>,
    confirmation_timeout: Duration,
    confirmation_deadlines: BTreeMap<usize, Duration>,
    /// Members that have not pulled yet.
    pull_candidates: BTreeSet<ValidatorId>,
    remaining_pull_count: usize,
}

impl Distribution {
    pub fn start(context: &mut Context, parts: Vec<Arc<WitnessPart>>, plan: Plan) -> Self {
        let manifest = parts[0].manifest.clone();
        let duties = context.chain.head.duties();
        let members =
            manifest.find_recipients(duties).expect("the producer chose a permitted size");
        let data_part_count = usize::from(manifest.layout.data_part_count);
        let min_timeout_ms = MIN_CONFIRMATION_TIMEOUT_MS
            + CONFIRMATION_MS_PER_MEGABYTE * (manifest.layout.witness_bytes >> 20);
        let relays = duties.get_relays(manifest.shard, parts.len());
        let mut unsent_indexes = Vec::from_iter((0..parts.len()).rev());
        unsent_indexes.sort_by_key(|&index| Reverse(context.get_latency_class(relays[index])));
        let mut distribution = Self {
            relays,
            parts,
            unsent_indexes,
            send_times: Vec::new(),
            confirmation_timeout: context
                .timers
                .scale_ms(min_timeout_ms)
                .max(plan.typical_latency / 2),
            confirmation_deadlines: BTreeMap::new(),
            pull_candidates: members.iter().copied().collect(),
            remaining_pull_count: MAX_PULLED_WITNESS_COUNT * data_part_count,
        };
        let copy_count = members.iter().filter(|&&id| id != context.chain.identity().id).count();
        if manifest.layout.witness_bytes as usize * copy_count
            <= context.chain.config.max_direct_bytes
        {
            (0..data_part_count)
                .for_each(|index| distribution.send_part(context, &members, index, false));
        } else {
            let spare_count =
                data_part_count.saturating_mul(plan.redundancy.spare_part_percent).div_ceil(100);
            let spare_count =
                spare_count.max(data_part_count.saturating_sub(MAX_UNPROTECTED_PARTS) / 3);
            let part_count = (data_part_count + spare_count)
                .clamp(MIN_RELAY_COUNT, distribution.parts.len())
                as u32;
            // A random phase keeps the parts of different shards from leaving together.
            let interval = plan.pacing_time / part_count;
            let first_time = context.timers.now() + interval.mul_f64(context.rng.random());
            let compute_send_time = |index| first_time + interval * index;
            distribution.send_times = (0..part_count).rev().map(compute_send_time).collect();
            distribution.poll(context);
        }
        distribution
    }

    pub fn handle_confirmation(&mut self, from: ValidatorId, index: u16) {
        if self.relays.get(usize::from(index)) == Some(&from) {
            self.confirmation_deadlines.remove(&index.into());
        }
    }

    pub fn handle_pull(&mut self, context: &mut Context, from: ValidatorId, held_parts: &Bitmap) {
        // The last parts are the least likely to be in transit through a relay.
        let missing: Vec<_> =
            (0..self.parts.len()).rev().filter(|&index| !held_parts.contains(index)).collect();
        let held_count = self.parts.len() - missing.len();
        let part_count =
            usize::from(self.parts[0].manifest.layout.data_part_count).saturating_sub(held_count);
        if self.pull_candidates.remove(&from) && part_count <= self.remaining_pull_count {
            self.remaining_pull_count -= part_count;
            missing[..part_count]
                .iter()
                .for_each(|&index| self.send_part(context, &[from], index, false));
            context.outbox.report_event(Event::PartsResent { part_count, is_pulled: true });
        }
    }

    pub fn poll(&mut self, context: &mut Context) {
        while self
            .send_times
            .pop_if(|send_time| context.timers.poll_deadline(*send_time).is_ready())
            .is_some()
        {
            self.relay_parts(context, 1);
        }
        let part_count = self
            .confirmation_deadlines
            .extract_if(.., |_, deadline| context.timers.poll_deadline(*deadline).is_ready())
            .count();
        if part_count > 0 {
            self.relay_parts(context, part_count);
            context.outbox.report_event(Event::PartsResent { part_count, is_pulled: false });
        }
    }

    fn relay_parts(&mut self, context: &mut Context, part_count: usize) {
        for _ in 0..part_count {
            let Some(index) = self.unsent_indexes.pop() else { return };
            let relay = self.relays[index];
            let get_region = |id| context.chain.head.topology().get_region_index(id);
            let is_local = get_region(relay) == get_region(context.chain.identity().id);
            let remote_round_trip = context.timers.scale_ms(REMOTE_ROUND_TRIP_MS);
            let round_trip = match context.get_round_trip(relay) {
                Some(measured) => measured.min(remote_round_trip),
                None if is_local => Duration::ZERO,
                None => remote_round_trip,
            };
            let deadline = context.timers.now() + self.confirmation_timeout + round_trip;
            context.timers.arm_timer(deadline);
            self.confirmation_deadlines.insert(index, deadline);
            self.send_part(context, &[relay], index, true);
        }
    }

    fn send_part(
        &self,
        context: &mut Context,
        recipients: &[ValidatorId],
        index: usize,
        should_relay: bool,
    ) {
        let part = self.parts[index].clone();
        context.send_at_height(
            recipients.iter().copied(),
            HeightMessage::WitnessPart { part, should_relay },
        );
    }
}
