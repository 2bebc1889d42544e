//! The producer's choice of a layout, and of the parts that each region's relays copy or hold.
//!
//! The duties fix one relay for each region and part. Any `data_part_count` parts decode, so the
//! producer chooses relays by choosing parts.
//!
//! It uses those whose relays are nearest and have failed no probe. A producer that suspects a tenth of its own
//! region's relays doubles the standby parts. A region with fewer than 4 members is served by the
//! relays of the producer's region.

use std::collections::{BTreeMap, BTreeSet};
use std::{cmp::Reverse, sync::Arc, time::Duration};

use basalt_chain::Duties;
use basalt_types::{Bitmap, Feature, Hash, HashDomain, ShardId, Signature, ValidatorId};
use borsh::{BorshDeserialize, BorshSerialize};

use super::RelayAllowance;
use crate::{
    ChunkHeight, DisseminationConfig, Environment, Manifest, PartLayout, PartMessage, Recipients,
    WitnessPart,
};

/// Fewer members are served by the relays of the producer's region, which costs few more copies.
const MIN_REGION_MEMBERS: usize = 4;
/// A member waits for the slowest of its relays, so a payload has few parts. One part would occupy its relay for too long.
const MIN_ACTIVE_COUNT: usize = 2;
/// A member pulls only once it knows of a payload, so this many relays send it a part or a notice.
const MIN_SENDER_COUNT: usize = 3;
/// In units of `part_bytes`. The copies of a larger part would occupy a relay's link for too long.
const MAX_PART_FACTOR: usize = 2;
/// Parts below `part_bytes` divided by this cost more in messages than they save in bytes.
const MIN_PART_DIVISOR: usize = 10;
/// In units of `part_bytes`. More would delay the parts that the producer relays for other shards.
const MAX_DIRECT_GROWTH_PARTS: usize = 256;
const MIN_STANDBY_COUNT: usize = 2;
/// Relays whose round trips fall into one class of this width count as equally near.
const ROUND_TRIP_CLASS_MS: u32 = 50;
const MAX_PROBED_RELAYS_PER_REGION: usize = 32;

/// An instruction to the relay of one part in one region.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Route {
    /// The region.
    pub region_index: u16,
    /// What its relays do.
    pub roles: PartRoles,
}

/// The parts that the producer has sent to the relays of one region.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartRoles {
    /// Those that they copy at once.
    pub active: Bitmap,
    /// Those that they hold until members request them.
    pub standby: Bitmap,
    /// The producer's. Members ignore roles without it, because a relay could otherwise hide the
    /// parts that others withhold.
    pub signature: Option<Signature>,
}

impl PartRoles {
    /// Returns the roles of relays that copy all of `part_count` parts.
    pub fn from_active_count(part_count: usize) -> Self {
        let [active, standby] =
            [0..part_count, 0..0].map(|indexes| Bitmap::from_indexes(part_count, indexes));
        Self { active, standby, signature: None }
    }

    fn compute_digest(&self, height: &ChunkHeight, manifest: &Manifest, region_index: u16) -> Hash {
        let id = manifest.get_payload_id();
        let anchor = if id.may_precede_parent() {
            height.duties().get_seed().hash
        } else {
            height.parent.hash()
        };
        let payload = (anchor, id, region_index);
        Hash::from_value(HashDomain::PartRoles, &(payload, &self.active, &self.standby))
    }

    /// Returns whether the producer of `manifest` has assigned these roles in `region_index`.
    pub(super) fn verify_signature(
        &self,
        height: &ChunkHeight,
        manifest: &Manifest,
        region_index: u16,
    ) -> bool {
        let producer =
            height.duties().validators().get_validator(manifest.get_producer(height.duties()));
        self.signature.is_some_and(|signature| {
            producer
                .network_key
                .verify(&self.compute_digest(height, manifest, region_index), &signature)
        })
    }

    /// Returns whether the standby of part `index` sends the members a notice.
    pub(super) fn needs_notice(&self, height: &ChunkHeight, index: u16) -> bool {
        height.duties().rules().has(Feature::PartNotices)
            && self.active.iter().count() < MIN_SENDER_COUNT
            && self.standby.iter().next() == Some(index.into())
    }

    pub(super) fn has_bit_count(&self, part_count: usize) -> bool {
        [&self.active, &self.standby].iter().all(|bits| bits.check_bit_count(part_count).is_ok())
    }
}

pub(super) fn get_region(height: &ChunkHeight, validator: ValidatorId) -> u16 {
    height.duties().topology().get_region_index(validator) as u16
}

/// Returns `members`, in their order, by the index of the region whose relays serve them.
pub(super) fn group_by_region(
    height: &ChunkHeight,
    producer: ValidatorId,
    members: &[ValidatorId],
) -> BTreeMap<u16, Vec<ValidatorId>> {
    group_members(height.duties(), producer, members)
}

fn group_members(
    duties: &Duties,
    producer: ValidatorId,
    members: &[ValidatorId],
) -> BTreeMap<u16, Vec<ValidatorId>> {
    let get_index = |validator| duties.topology().get_region_index(validator) as u16;
    let mut regions: BTreeMap<u16, Vec<ValidatorId>> = BTreeMap::new();
    for &member in members {
        regions.entry(get_index(member)).or_default().push(member);
    }
    let small_regions = regions.extract_if(.., |_, members| members.len() < MIN_REGION_MEMBERS);
    for (_, members) in Vec::from_iter(small_regions) {
        regions.entry(get_index(producer)).or_default().extend(members);
    }
    regions
}

fn is_direct(config: &DisseminationConfig, payload_bytes: usize, member_count: usize) -> bool {
    payload_bytes * member_count <= config.max_direct_bytes
}

/// Returns the layout of a payload for `member_count` members, before the allowance applies.
pub fn choose_layout(
    config: &DisseminationConfig,
    payload_bytes: usize,
    member_count: usize,
) -> PartLayout {
    let min_part_count =
        if is_direct(config, payload_bytes, member_count) { 1 } else { MIN_ACTIVE_COUNT };
    let part_bytes = payload_bytes.div_ceil(min_part_count);
    PartLayout::new(
        payload_bytes,
        part_bytes.clamp(config.part_bytes / MIN_PART_DIVISOR, config.part_bytes * MAX_PART_FACTOR),
    )
}

/// Returns the relays that a payload of about `payload_bytes` may use, so that `producer` can probe them
/// before it needs them.
pub fn list_candidate_relays(
    config: &DisseminationConfig,
    duties: &Duties,
    (shard, producer): (ShardId, ValidatorId),
    payload_bytes: usize,
    members: &[ValidatorId],
) -> BTreeSet<ValidatorId> {
    let mut relays = BTreeSet::new();
    if is_direct(config, payload_bytes, members.len()) {
        return relays;
    }
    let part_count = choose_layout(config, payload_bytes, members.len()).count_parts();
    for region_index in group_members(duties, producer, members).into_keys() {
        let indexes = 0..part_count.min(MAX_PROBED_RELAYS_PER_REGION) as u16;
        relays.extend(indexes.map(|index| duties.get_relay(shard, region_index.into(), index)));
    }
    relays.remove(&producer);
    relays
}

/// The relays of one region, indexed by part.
struct RegionRelays {
    relays: Vec<ValidatorId>,
    /// The shortest round trip to any of them.
    round_trip: Duration,
}

impl RegionRelays {
    fn new(
        environment: &Environment,
        height: &ChunkHeight,
        manifest: &Manifest,
        region_index: u16,
    ) -> Self {
        let indexes = 0..manifest.layout.count_parts() as u16;
        let relays = Vec::from_iter(
            indexes.map(|index| manifest.get_relay(height.duties(), region_index, index)),
        );
        let round_trip = relays.iter().filter_map(|&relay| environment.get_round_trip(relay)).min();
        Self { relays, round_trip: round_trip.unwrap_or_default() }
    }

    /// Returns a sort key that is lower for a part whose relay is more likely to be fast.
    fn rank_part(
        &self,
        environment: &Environment,
        recipients: &Recipients,
        index: usize,
    ) -> (bool, u32) {
        let relay = self.relays[index];
        let is_suspect = recipients.uncounted.contains(&relay)
            || !environment.reachability.is_timely(relay)
            || environment.relay_history.is_suspect(relay);
        let excess =
            environment.get_round_trip(relay).unwrap_or_default().saturating_sub(self.round_trip);
        (
            is_suspect,
            excess.div_duration_f64(environment.timers.scale_ms(ROUND_TRIP_CLASS_MS)) as u32,
        )
    }
}

/// Returns the number of parts that each region copies at once, and the number that it holds.
fn count_routed_parts(
    config: &DisseminationConfig,
    duties: &Duties,
    layout: PartLayout,
) -> (usize, usize) {
    let data_part_count = usize::from(layout.data_part_count);
    let count_parts = |percent: usize| (data_part_count * percent.min(100)).div_ceil(100);
    let standby_count = count_parts(config.standby_part_percent);
    let has_notice = standby_count > 0 && duties.rules().has(Feature::PartNotices);
    let min_active_count = if has_notice { MIN_ACTIVE_COUNT } else { MIN_SENDER_COUNT };
    let active_count =
        min_active_count.max(data_part_count + count_parts(config.spare_part_percent));
    let total_count =
        data_part_count + if standby_count > 0 { standby_count.max(MIN_STANDBY_COUNT) } else { 0 };
    (active_count, total_count.saturating_sub(active_count))
}

/// The relay, part index and routes of a message from the producer.
type Upload = (ValidatorId, usize, Vec<Route>);

/// Sends the initial copies of `parts`, and returns those that went to relays.
pub(super) fn send_parts(
    environment: &mut Environment,
    height: &ChunkHeight,
    parts: &[Arc<WitnessPart>],
    recipients: &Recipients,
) -> Vec<Upload> {
    let (manifest, member_count) = (&parts[0].manifest, recipients.members.len());
    let layout = manifest.layout;
    let is_small = is_direct(&environment.config, layout.witness_bytes as usize, member_count);
    // The producer's own link carries some of the growth that the allowance does not cover.
    if is_small
        || (manifest.growth_index > 0
            && !RelayAllowance::permits_manifest(height, manifest, member_count))
    {
        let max_bytes = MAX_DIRECT_GROWTH_PARTS * environment.config.part_bytes;
        let max_count =
            if is_small { member_count } else { max_bytes.div_ceil(layout.witness_bytes as usize) };
        for part in parts[..layout.data_part_count.into()].iter().cloned() {
            let message = PartMessage::WitnessPart { part, roles: Default::default() };
            environment.send(recipients.members.iter().copied().take(max_count), message);
        }
        return Vec::new();
    }
    let uploads = plan_uploads(environment, height, manifest, recipients);
    for (relay, index, routes) in uploads.iter().cloned() {
        environment.send([relay], PartMessage::RelayPart { part: parts[index].clone(), routes });
    }
    uploads
}

/// Returns each message that the producer sends, in order.
fn plan_uploads(
    environment: &Environment,
    height: &ChunkHeight,
    manifest: &Manifest,
    recipients: &Recipients,
) -> Vec<Upload> {
    let layout = manifest.layout;
    let part_count = layout.count_parts();
    let (active_count, standby_count) =
        count_routed_parts(&environment.config, height.duties(), layout);
    // This node knows only its own region's relays, and assumes that the others are alike.
    let standby_count =
        standby_count * if environment.relay_history.has_many_suspects() { 2 } else { 1 };
    let regions = group_by_region(height, environment.identity.id, &recipients.members);
    // A large payload is uploaded once, and the home region's relays send it to the other regions.
    let first_layer = (layout.witness_bytes as usize * regions.len()
        > environment.config.max_upload_bytes)
        .then(|| {
            RegionRelays::new(
                environment,
                height,
                manifest,
                get_region(height, environment.identity.id),
            )
        });
    let mut hops = Vec::new();
    for region_index in regions.into_keys() {
        let region = RegionRelays::new(environment, height, manifest, region_index);
        let first_hop = first_layer.as_ref().unwrap_or(&region);
        let mut indexes = Vec::from_iter(0..part_count);
        indexes.sort_by_cached_key(|&index| {
            [&region, first_hop]
                .map(|hop| hop.rank_part(environment, recipients, index))
                .into_iter()
                .max()
        });
        indexes.truncate(active_count + standby_count);
        let [active, standby] = [&indexes[..active_count], &indexes[active_count..]]
            .map(|indexes| Bitmap::from_indexes(part_count, indexes.iter().copied()));
        let mut roles = PartRoles { active, standby, signature: None };
        let digest = roles.compute_digest(height, manifest, region_index);
        roles.signature = Some(environment.identity.network_key.sign(&digest));
        for index in indexes {
            // The last arrival determines the latency, and standbys are needed only later.
            let order = (roles.standby.contains(index), Reverse(region.round_trip));
            let route = Route { region_index, roles: roles.clone() };
            hops.push((order, first_hop.relays[index], index, route));
        }
    }
    hops.sort_by_key(|hop| hop.0);
    let mut uploads: Vec<Upload> = Vec::new();
    for (_, relay, index, route) in hops {
        match uploads.iter_mut().find(|upload| (upload.0, upload.1) == (relay, index)) {
            Some((.., routes)) => routes.push(route),
            None => uploads.push((relay, index, vec![route])),
        }
    }
    uploads
}
