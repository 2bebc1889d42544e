//! Carries a producer's signed payloads to the committee of its chunk.
//!
//! Each part goes to one relay in every region, which copies it to the members there. A few
//! recovery parts go to *standby* relays, which only hold them. A member that lacks parts pulls them
//! from its region's standbys, so a failed relay or a lost packet costs no wide-area round trip,
//! and a healthy region copies no byte twice. The producer is the last source. If only two relays copy a
//! payload, a standby sends the members a *notice* of it, so that they pull even if both fail.
//!
//! Relays are not trusted: every part has a proof, and only the first manifest of a payload counts.
//! A member replaces the parts of relays that have withheld earlier ones without waiting for them.

mod allowance;
mod assembly;
mod queue;
mod relay;
mod relay_history;
mod reserve;
mod routes;

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};
use std::sync::Arc;

use basalt_types::{Bitmap, Block, Feature, Hash, ValidatorId};
use bytes::Bytes;

pub use self::allowance::RelayAllowance;
pub use self::relay_history::RelayHistory;
pub use self::routes::{PartRoles, Route, choose_layout, list_candidate_relays};
use self::{
    assembly::Assembly,
    queue::RelayQueue,
    relay::{RelayDuty, RelayState},
    reserve::Reserve,
};
use crate::{
    ChunkHeight, DeltaHeader, Environment, Manifest, Output, PartMessage, PayloadFormat, PayloadId,
    Recipients, WitnessPart, coding::MAX_DATA_PART_COUNT,
};

/// The first payload with its id that the producer signed.
struct Slot {
    manifest: Manifest,
    parts_root: Hash,
    /// The members that get the payload.
    recipients: Vec<ValidatorId>,
    /// `None` until this node is asked to relay a part.
    relay_state: Option<RelayState>,
    /// `None` if this node is no recipient.
    assembly: Option<Assembly>,
}

impl Slot {
    fn new(environment: &Environment, height: &ChunkHeight, part: &WitnessPart) -> Option<Self> {
        let manifest = part.manifest.clone();
        let recipients = manifest.find_recipients(height.duties())?;
        let producer = manifest.get_producer(height.duties());
        // Peers of the previous release do not decode the other formats.
        let is_format_active = manifest.format == PayloadFormat::Witness
            || height.duties().rules().has(Feature::Prefetch);
        // The nodes that handle one segment have different heads.
        let is_valid = manifest.height == height.height()
            && is_format_active
            && (manifest.get_payload_id().may_precede_parent()
                || height
                    .parent
                    .state()
                    .check_replication(environment.spec, manifest.shard)
                    .is_ok())
            && part.verify_manifest(environment.spec, producer);
        let assembly = Assembly::new(environment, height, &manifest, &recipients);
        let parts_root = part.parts_root;
        is_valid.then_some(Self { manifest, parts_root, recipients, relay_state: None, assembly })
    }
}

/// Returns the slot of `part`, unless the part is expired, unsigned or belongs to a conflicting payload.
fn find_slot<'a>(
    slots: &'a mut BTreeMap<PayloadId, Slot>,
    environment: &mut Environment,
    height: &ChunkHeight,
    from: ValidatorId,
    part: &WitnessPart,
) -> Option<&'a mut Slot> {
    if environment.timers.has_passed(height.get_expiry()) || !height.is_open(part.manifest.shard) {
        return None;
    }
    let slot = match slots.entry(part.manifest.get_payload_id()) {
        Entry::Occupied(entry) => entry.into_mut(),
        Entry::Vacant(entry) => {
            let Some(slot) = Slot::new(environment, height, part) else {
                environment.ban_peer(from, "invalid witness manifest");
                return None;
            };
            if slot.assembly.is_some() && !entry.key().is_segment() {
                environment.outputs.push(Output::FirstPartReceived(part.manifest.shard));
            }
            entry.insert(slot)
        }
    };
    ((&slot.manifest, slot.parts_root) == (&part.manifest, part.parts_root)).then_some(slot)
}

/// This node's share in the dissemination of one height, as producer, relay and member.
#[derive(Default)]
pub struct Dissemination {
    slots: BTreeMap<PayloadId, Slot>,
    reserves: BTreeMap<PayloadId, Reserve>,
    /// The routes that this node has given each relay of its parts, until the relay refuses them.
    uploads: BTreeMap<(PayloadId, u16, ValidatorId), Vec<Route>>,
    /// The duties that this node has performed, each for one part.
    performed_duties: BTreeSet<RelayDuty>,
    relay_queue: RelayQueue<(Vec<ValidatorId>, PartMessage)>,
}

impl Dissemination {
    /// Sends a payload of this node's chunk, whose manifest must name `recipients`.
    pub fn send_payload(
        &mut self,
        environment: &mut Environment,
        height: &ChunkHeight,
        parts: Vec<Arc<WitnessPart>>,
        recipients: &Recipients,
    ) {
        let Manifest { format, layout, .. } = parts[0].manifest;
        let byte_count = layout.witness_bytes as usize * recipients.members.len();
        environment.outputs.push(Output::PayloadSent { format, byte_count });
        let payload_id = parts[0].manifest.get_payload_id();
        for (relay, index, routes) in routes::send_parts(environment, height, &parts, recipients) {
            self.uploads.insert((payload_id, index as u16, relay), routes);
        }
        self.reserves.insert(payload_id, Reserve::from_payload(parts, recipients.members.clone()));
    }

    /// Adds a part for this node as a member. Returns the parts by index, once, if they now decode.
    pub fn handle_part(
        &mut self,
        environment: &mut Environment,
        height: &ChunkHeight,
        from: ValidatorId,
        part: &WitnessPart,
        roles: &PartRoles,
    ) -> Option<BTreeMap<u16, Bytes>> {
        let slot = find_slot(&mut self.slots, environment, height, from, part)?;
        let assembly = slot.assembly.as_mut().filter(|assembly| assembly.needs_part(part.index))?;
        if part.is_notice() {
            assembly.add_notice(height, from, part, roles);
            return None;
        }
        if !part.verify_bytes() {
            environment.ban_peer(from, "invalid witness part");
            return None;
        }
        let parts = assembly.add_part(environment.timers, height, from, part, roles)?;
        match part.manifest.format {
            PayloadFormat::Segment(_) => return Some(parts),
            PayloadFormat::Delta(DeltaHeader { segment_count, .. }) => {
                self.request_segments(environment, height, &part.manifest, segment_count)
            }
            PayloadFormat::Witness => {}
        }
        environment.outputs.push(Output::WitnessReceived(part.manifest.shard));
        Some(parts)
    }

    /// Pulls the segments of a delta of which no part has arrived: from the producer, unless a notice names standbys.
    fn request_segments(
        &mut self,
        environment: &mut Environment,
        height: &ChunkHeight,
        manifest: &Manifest,
        segment_count: u8,
    ) {
        for payload_id in
            (0..segment_count).map(|index| PayloadId::from_segment(manifest.shard, index))
        {
            let assembly = self.slots.get_mut(&payload_id).and_then(|slot| slot.assembly.as_mut());
            if let Some(assembly) = assembly.filter(|assembly| assembly.has_started()) {
                assembly.expedite_first_pull();
            } else {
                let indexes = Bitmap::from_indexes(MAX_DATA_PART_COUNT, 0..MAX_DATA_PART_COUNT);
                let producer = manifest.get_producer(height.duties());
                environment.send([producer], PartMessage::PartRequest { payload_id, indexes });
            }
        }
    }

    /// Serves a request for parts, as a standby or as the producer.
    pub fn handle_request(
        &mut self,
        environment: &mut Environment,
        height: &ChunkHeight,
        from: ValidatorId,
        payload_id: PayloadId,
        indexes: &Bitmap,
    ) {
        if height.is_open(payload_id.shard) && payload_id.is_valid() {
            let reserve = self.reserves.entry(payload_id).or_default();
            reserve.serve_request(environment, from, indexes);
        }
    }

    /// Makes the copies of a part that the relay `from` has refused.
    pub fn handle_refusal(
        &mut self,
        environment: &mut Environment,
        height: &ChunkHeight,
        from: ValidatorId,
        (payload_id, index): (PayloadId, u16),
    ) {
        if let Some(routes) = self.uploads.remove(&(payload_id, index, from))
            && let Some(reserve) = self.reserves.get(&payload_id)
        {
            reserve.copy_part(environment, height, index, routes);
        }
    }

    /// Forgets the payloads that `height` has closed after `head_block`, and rates their relays.
    pub fn remove_closed_shards(
        &mut self,
        environment: &mut Environment,
        height: &ChunkHeight,
        head_block: Option<&Block>,
    ) {
        let mut incomplete_chunks = BTreeSet::new();
        for (id, slot) in self.slots.extract_if(.., |id, _| !height.is_open(id.shard)) {
            // The incomplete payloads of one chunk count once against its producer.
            if let Some(assembly) = slot.assembly
                && (assembly.is_complete() || incomplete_chunks.insert((id.shard, id.is_backup)))
            {
                assembly.report_result(environment, height, &slot.manifest, head_block);
            }
        }
        self.reserves.retain(|id, _| height.is_open(id.shard));
        self.relay_queue.retain_shards(|shard| height.is_open(shard));
    }

    /// Forwards the queued parts and requests the missing ones that are due.
    pub fn poll(&mut self, environment: &mut Environment, height: &ChunkHeight) {
        while let Some((recipients, message)) = self.relay_queue.poll_part(environment.timers) {
            let step = match &message {
                PartMessage::WitnessPart { part, .. } | PartMessage::RelayPart { part, .. }
                    if !part.manifest.get_payload_id().is_segment() =>
                {
                    Some(Output::PartRelayed(part.manifest.shard))
                }
                _ => None,
            };
            environment.send(recipients, message);
            environment.outputs.extend(step);
        }
        for slot in self.slots.values_mut() {
            if let Some(assembly) = &mut slot.assembly {
                assembly.pull_missing_parts(environment, height, &slot.manifest);
            }
        }
    }
}
