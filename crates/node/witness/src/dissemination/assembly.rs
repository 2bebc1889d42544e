//! A member's collection of one payload's parts, and its requests for missing ones.
//!
//! - A relay has missed the latest part that this member expected from it, or over a third of them:
//!   The member *suspects* it, and pulls a replacement as soon as the first part arrives. As a
//!   producer it avoids that relay. No peer's word counts.
//! - A relay refuses a part: It tells the producer, which makes those copies itself.
//! - A member lacks parts, and none has arrived for the *repair delay*: It pulls the missing number
//!   from its region's standbys, which takes a local round trip.
//! - Only a standby's notice has arrived for twice that time: The same.
//! - It still lacks parts after another delay: It pulls any remaining standby parts, and then asks
//!   the producer, which serves each member at most one witness's worth.
//! - A part or signature is invalid: Its sender is ignored for 10 minutes.
//!
//! The producer sets the repair delay to 30 ms plus a third of the queueing time that it expects, and
//! up to 100 ms more if its witness is larger than it expected, because a pull of a part that is only
//! queued adds load.
//!
//! A member adapts its first pull to the last 64 parts from unsuspected relays:
//!
//! - All arrived, and no gap was 50 ms above the repair delay: It waits for 1.5 times the longest
//!   gap, and at most 100 ms longer than the repair delay.
//! - At least 4 never arrived: It pulls from the standbys sooner, once a missing part is twice as
//!   likely to be withheld as queued.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use basalt_kernel::Timers;
use basalt_types::{Bitmap, Block, ValidatorId};
use bytes::Bytes;
use rand::seq::SliceRandom;

use super::routes::{PartRoles, group_by_region};
use crate::{ChunkHeight, Environment, Manifest, PartMessage, WitnessPart};

/// A payload without a new part for this long has been abandoned, and not overtaken by another chunk.
const ABANDONED_TIMEOUT_MS: u32 = 1000;
/// Parts of honest relays often arrive this far apart, whatever the recent ones did.
const MIN_LOSS_DELAY_MS: u32 = 30;

/// A gap that exceeds the producer's repair delay by this much shows a slow relay, and not a queue.
const MAX_QUEUEING_EXCESS_MS: u32 = 50;
/// A member waits at most this much longer than the producer's repair delay.
const MAX_ADDED_DELAY_MS: u32 = 100;

/// Returns `repair_delay`, extended to 1.5 times `longest_gap` if queues explain that gap.
fn compute_first_pull_delay(
    timers: &Timers,
    repair_delay: Duration,
    longest_gap: Option<Duration>,
) -> Duration {
    let [max_gap, max_delay] = [MAX_QUEUEING_EXCESS_MS, MAX_ADDED_DELAY_MS]
        .map(|added_ms| repair_delay + timers.scale_ms(added_ms));
    let queueing_gap = longest_gap.filter(|&gap| gap < max_gap).unwrap_or_default();
    (queueing_gap * 3 / 2).clamp(repair_delay, max_delay)
}

/// Whom a member asks next. Each later step follows a repair delay without a new part.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RepairStep {
    /// At once, a replacement for each part whose relay is suspected of withholding.
    Replacements,
    /// One standby for each missing part.
    NeededStandbys,
    AllStandbys,
    Producer,
    Finished,
}

pub(super) struct Assembly {
    /// The region whose relays serve this node.
    region_index: u16,
    /// `None` once they have decoded.
    parts: Option<BTreeMap<u16, Bytes>>,
    /// The parts that standbys hold.
    standby_indexes: BTreeSet<u16>,
    /// The parts that relays should copy at once and have not. `None` until signed roles arrive.
    awaited_indexes: Option<BTreeSet<u16>>,
    /// The parts whose relays have sent a notice.
    notice_indexes: BTreeSet<u16>,
    /// The relays of the awaited parts that have arrived. A late part counts too, because load delays honest relays.
    /// Each has the time since the previous part, unless it was the first.
    delivering_relays: Vec<(ValidatorId, Option<Duration>)>,
    /// The time without a new part after which this node expects a missing one to be withheld.
    loss_delay: Option<Duration>,
    /// The time without a new part after which this node first pulls, unless `loss_delay` applies.
    first_pull_delay: Duration,
    requested_indexes: BTreeSet<u16>,
    repair_step: RepairStep,
    /// The time of the latest new part.
    received_at: Option<Duration>,
    /// The time of the latest new part or request.
    idle_since: Duration,
}

impl Assembly {
    /// Returns `None` unless this node is among `recipients`.
    pub fn new(
        environment: &Environment,
        height: &ChunkHeight,
        manifest: &Manifest,
        recipients: &[ValidatorId],
    ) -> Option<Self> {
        let member = environment.identity.id;
        let regions = group_by_region(height, manifest.get_producer(height.duties()), recipients);
        let (region_index, _) = regions.into_iter().find(|(_, ids)| ids.contains(&member))?;
        Some(Self {
            region_index,
            parts: Some(BTreeMap::new()),
            standby_indexes: BTreeSet::new(),
            awaited_indexes: None,
            notice_indexes: BTreeSet::new(),
            delivering_relays: Vec::new(),
            loss_delay: (environment.relay_history.estimate_loss_delay())
                .map(|delay| delay.max(environment.timers.scale_ms(MIN_LOSS_DELAY_MS))),
            first_pull_delay: compute_first_pull_delay(
                environment.timers,
                Duration::from_millis(manifest.repair_delay_ms.into()),
                environment.relay_history.find_longest_gap(),
            ),
            requested_indexes: BTreeSet::new(),
            repair_step: RepairStep::Replacements,
            received_at: None,
            idle_since: Duration::ZERO,
        })
    }

    /// Returns whether a part or a notice has arrived.
    pub fn has_started(&self) -> bool {
        self.received_at.is_some() || self.awaited_indexes.is_some()
    }

    /// Makes the first pull due, if only a notice has arrived.
    pub fn expedite_first_pull(&mut self) {
        if self.received_at.is_none() && self.repair_step == RepairStep::NeededStandbys {
            self.idle_since = Duration::ZERO;
        }
    }

    /// Returns whether the parts have decoded.
    pub fn is_complete(&self) -> bool {
        self.parts.is_none()
    }

    fn lacks_part(&self, index: u16) -> bool {
        self.parts.as_ref().is_some_and(|parts| !parts.contains_key(&index))
    }

    fn get_relay(&self, height: &ChunkHeight, manifest: &Manifest, index: u16) -> ValidatorId {
        manifest.get_relay(height.duties(), self.region_index, index)
    }

    /// Returns whether `part` is needed to decode, or to clear its relay of a miss.
    pub fn needs_part(&self, index: u16) -> bool {
        self.lacks_part(index)
            || self.awaited_indexes.as_ref().is_some_and(|indexes| indexes.contains(&index))
    }

    /// Handles the first `notice` from the relay of each part. A notice has no proof of its index, and
    /// each further one would cost a signature check.
    pub fn add_notice(
        &mut self,
        height: &ChunkHeight,
        from: ValidatorId,
        notice: &WitnessPart,
        roles: &PartRoles,
    ) {
        if usize::from(notice.index) < notice.manifest.layout.count_parts()
            && from == self.get_relay(height, &notice.manifest, notice.index)
            && self.notice_indexes.insert(notice.index)
        {
            self.add_roles(height, from, notice, roles);
        }
    }

    /// Adopts the first signed `roles` that the relay of a part or of a notice sends.
    fn add_roles(
        &mut self,
        height: &ChunkHeight,
        from: ValidatorId,
        WitnessPart { manifest, index, .. }: &WitnessPart,
        roles: &PartRoles,
    ) {
        if self.awaited_indexes.is_none()
            && from == self.get_relay(height, manifest, *index)
            && roles.verify_signature(height, manifest, self.region_index)
        {
            let list_indexes = |bitmap: &Bitmap| {
                (0..manifest.layout.count_parts() as u16)
                    .filter(|&index| bitmap.contains(index.into()))
                    .collect()
            };
            self.standby_indexes = list_indexes(&roles.standby);
            self.awaited_indexes = Some(list_indexes(&roles.active));
            if self.repair_step == RepairStep::NeededStandbys {
                // The earlier parts came without roles.
                self.repair_step = RepairStep::Replacements;
            }
        }
    }

    /// Adds the verified `part`, and returns all parts once they decode.
    pub fn add_part(
        &mut self,
        timers: &Timers,
        height: &ChunkHeight,
        from: ValidatorId,
        part: &WitnessPart,
        roles: &PartRoles,
    ) -> Option<BTreeMap<u16, Bytes>> {
        let (manifest, layout) = (&part.manifest, part.manifest.layout);
        self.add_roles(height, from, part, roles);
        if from == self.get_relay(height, manifest, part.index)
            && self.awaited_indexes.as_mut().is_some_and(|awaited| awaited.remove(&part.index))
        {
            self.delivering_relays.push((from, self.received_at.map(|time| timers.now() - time)));
        }
        if self.parts.as_mut()?.insert(part.index, part.bytes.clone()).is_none() {
            (self.received_at, self.idle_since) = (Some(timers.now()), timers.now());
        }
        self.parts.take_if(|parts| parts.len() == usize::from(layout.data_part_count))
    }

    /// Records how the relays performed, or else the producer, once no block may include the chunk.
    pub fn report_result(
        &self,
        environment: &mut Environment,
        height: &ChunkHeight,
        manifest: &Manifest,
        head_block: Option<&Block>,
    ) {
        let history = &mut *environment.relay_history;
        if self.parts.is_none() {
            for &(relay, gap) in &self.delivering_relays {
                if gap.is_some() {
                    history.record_arrival_gap(relay, gap);
                }
                history.record_part(relay, true);
            }
            for &index in self.awaited_indexes.iter().flatten() {
                let relay = self.get_relay(height, manifest, index);
                history.record_arrival_gap(relay, None);
                history.record_part(relay, false);
            }
            return;
        }
        let chunk = head_block.and_then(|block| block.body.find_chunk(manifest.shard));
        let timeout = environment.timers.scale_ms(ABANDONED_TIMEOUT_MS);
        if chunk.is_none_or(|chunk| chunk.header.get_execution_height() != manifest.height)
            && self.received_at.is_some_and(|time| environment.timers.has_passed(time + timeout))
        {
            history.record_wasted_payload(manifest.get_producer(height.duties()), manifest.height);
        }
    }

    /// Returns the delay of the next step. It is shorter while relays withhold parts, but only for
    /// standbys, because the members of all regions would flood the producer.
    fn get_repair_delay(&self, manifest: &Manifest) -> Duration {
        let delay = match self.repair_step {
            // A notice waits in no relay's queue.
            RepairStep::NeededStandbys if self.received_at.is_none() => 2 * self.first_pull_delay,
            RepairStep::NeededStandbys => self.first_pull_delay,
            _ => Duration::from_millis(manifest.repair_delay_ms.into()),
        };
        let loss_delay = self.loss_delay.filter(|_| self.iter_unused_standbys().next().is_some());
        loss_delay.map_or(delay, |loss_delay| loss_delay.min(delay))
    }

    fn iter_unused_standbys(&self) -> impl Iterator<Item = u16> {
        let indexes = self.standby_indexes.iter().copied();
        indexes.filter(|index| self.lacks_part(*index) && !self.requested_indexes.contains(index))
    }

    pub fn pull_missing_parts(
        &mut self,
        environment: &mut Environment,
        height: &ChunkHeight,
        manifest: &Manifest,
    ) {
        while self.repair_step != RepairStep::Finished
            && let Some(parts) = &self.parts
            && self.has_started()
            && (self.repair_step == RepairStep::Replacements
                || environment
                    .timers
                    .poll_deadline(self.idle_since + self.get_repair_delay(manifest))
                    .is_ready())
            && !environment.timers.has_passed(height.get_expiry())
        {
            let missing_count = usize::from(manifest.layout.data_part_count) - parts.len();
            self.idle_since = environment.timers.now();
            self.repair_step = self.send_requests(environment, height, manifest, missing_count);
        }
    }

    /// Performs the current repair step and returns the next.
    fn send_requests(
        &mut self,
        environment: &mut Environment,
        height: &ChunkHeight,
        manifest: &Manifest,
        missing_count: usize,
    ) -> RepairStep {
        let is_trusted = |&index: &u16| {
            !environment.relay_history.is_suspect(self.get_relay(height, manifest, index))
        };
        let awaited = self.awaited_indexes.iter().flatten().copied();
        let awaited = Vec::from_iter(awaited.filter(|&index| self.lacks_part(index)));
        let expected_count = awaited.iter().copied().filter(is_trusted).count();
        let mut standbys = Vec::from_iter(self.iter_unused_standbys());
        let trusted_count = standbys.iter().copied().filter(is_trusted).count();
        let (standby_count, next_step) = match self.repair_step {
            RepairStep::Replacements => {
                let count = missing_count.saturating_sub(expected_count);
                (count.min(awaited.len() - expected_count), RepairStep::NeededStandbys)
            }
            RepairStep::NeededStandbys if trusted_count >= missing_count => {
                (missing_count, RepairStep::AllStandbys)
            }
            RepairStep::NeededStandbys | RepairStep::AllStandbys if !standbys.is_empty() => {
                (standbys.len(), RepairStep::Producer)
            }
            _ => (0, RepairStep::Finished),
        };
        if standby_count > 0 {
            standbys.shuffle(environment.rng);
            standbys.sort_by_key(|index| !is_trusted(index));
        }
        for index in standbys.into_iter().take(standby_count) {
            let standby = self.get_relay(height, manifest, index);
            self.send_request(environment, manifest, standby, &[index]);
        }
        if next_step == RepairStep::Finished {
            let indexes = (0..manifest.layout.count_parts() as u16).rev();
            let mut indexes = Vec::from_iter(indexes.filter(|&index| self.lacks_part(index)));
            // These are the least likely to be in transit.
            indexes.sort_by_key(|index| {
                (self.requested_indexes.contains(index), awaited.contains(index))
            });
            let producer = manifest.get_producer(height.duties());
            self.send_request(environment, manifest, producer, &indexes[..missing_count]);
        }
        next_step
    }

    fn send_request(
        &mut self,
        environment: &mut Environment,
        manifest: &Manifest,
        holder: ValidatorId,
        indexes: &[u16],
    ) {
        self.requested_indexes.extend(indexes);
        let indexes = indexes.iter().copied().map(usize::from);
        let indexes = Bitmap::from_indexes(manifest.layout.count_parts(), indexes);
        let payload_id = manifest.get_payload_id();
        environment.send([holder], PartMessage::PartRequest { payload_id, indexes });
    }
}

#[cfg(test)]
mod tests {
    use basalt_kernel::Now;

    use super::*;
    use crate::RelayHistory;

    #[test]
    fn first_pull_waits_for_recent_queues_but_not_for_slow_or_failed_relays() {
        let timers = Timers::new(Now { monotonic: Duration::ZERO, unix_ms: 0 }, 1000);
        for (gaps_ms, expected_ms) in [
            (&[][..], 100),
            (&[Some(60)], 100),
            (&[Some(10), Some(120), Some(60)], 180),
            (&[Some(149)], 200),
            (&[Some(120), Some(150)], 100),
            (&[Some(120), None], 100),
        ] {
            let mut history = RelayHistory::default();
            for gap_ms in gaps_ms {
                history.record_arrival_gap(ValidatorId(3), gap_ms.map(Duration::from_millis));
            }
            let delay = compute_first_pull_delay(
                &timers,
                Duration::from_millis(100),
                history.find_longest_gap(),
            );
            assert_eq!(delay.as_millis(), expected_ms, "gaps_ms={gaps_ms:?}");
        }
    }
}
