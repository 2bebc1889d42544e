//! What a relay does with a part: copy it to its region, hold it, or pass it to other regions.

use std::collections::BTreeMap;
use std::sync::Arc;

use basalt_types::{ShardId, ValidatorId};

use super::allowance::is_small_payload;
use super::routes::{Route, get_region, group_by_region};
use super::{Dissemination, RelayAllowance, find_slot};
use crate::{ChunkHeight, Environment, PartMessage, WitnessPart};

pub(super) struct RelayState {
    /// The recipients by region index. It is empty if the payload exceeds the allowance, which
    /// proves no fault, because this node may lack recent blocks.
    regions: BTreeMap<u16, Vec<ValidatorId>>,
}

/// One share of a relay allowance. The payloads of a committee that grows compete for the same ones.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RelayDuty {
    shard: ShardId,
    is_backup: bool,
    region_index: u16,
    relay_index: u16,
}

impl RelayDuty {
    fn new(WitnessPart { manifest, index, .. }: &WitnessPart, region_index: u16) -> Self {
        Self {
            shard: manifest.shard,
            is_backup: manifest.is_backup,
            region_index,
            relay_index: manifest.first_relay_index.wrapping_add(*index),
        }
    }
}

impl Dissemination {
    /// Follows those of `routes` that the duties assign to this node, each once.
    pub fn relay_part(
        &mut self,
        environment: &mut Environment,
        height: &ChunkHeight,
        from: ValidatorId,
        part: Arc<WitnessPart>,
        routes: Vec<Route>,
    ) {
        let Some(slot) = find_slot(&mut self.slots, environment, height, from, &part) else {
            return;
        };
        let (manifest, duties) = (&part.manifest, height.duties());
        let (shard, layout, producer) =
            (manifest.shard, manifest.layout, manifest.get_producer(duties));
        let state = slot.relay_state.get_or_insert_with(|| {
            let recipient_count = slot.recipients.len();
            let is_permitted = RelayAllowance::permits_manifest(height, manifest, recipient_count)
                && (!environment.relay_history.is_restricted(producer, manifest.height)
                    || is_small_payload(height, manifest, recipient_count));
            let recipients = if is_permitted { &slot.recipients[..] } else { &[] };
            RelayState { regions: group_by_region(height, producer, recipients) }
        });
        if state.regions.is_empty() {
            let refusal = PartMessage::RelayRefusal {
                payload_id: manifest.get_payload_id(),
                index: part.index,
            };
            return environment.send((from == producer).then_some(producer), refusal);
        }
        let get_relay = |region_index| manifest.get_relay(duties, region_index, part.index);
        let (own_id, home_relay) =
            (environment.identity.id, get_relay(get_region(height, producer)));
        let is_due = |route: &Route| {
            state.regions.contains_key(&route.region_index)
                && !self.performed_duties.contains(&RelayDuty::new(&part, route.region_index))
                // Every copy would repeat a padded bitmap.
                && route.roles.has_bit_count(layout.count_parts())
                && ((from, own_id) == (producer, home_relay)
                    || ([producer, home_relay].contains(&from) && get_relay(route.region_index) == own_id))
        };
        let routes = Vec::from_iter(routes.into_iter().take(state.regions.len()).filter(is_due));
        // Members may check the signature of this very copy, so a relay must check it too.
        if !(routes.is_empty()
            || part.verify_bytes() && part.verify_manifest(environment.spec, producer))
        {
            return environment.ban_peer(from, "invalid witness part");
        }
        for route in routes {
            if !self.performed_duties.insert(RelayDuty::new(&part, route.region_index)) {
                continue;
            }
            let (relay, members) =
                (get_relay(route.region_index), &state.regions[&route.region_index]);
            let (part, part_bytes) = (part.clone(), part.bytes.len());
            let (recipients, message) = if relay != own_id {
                (vec![relay], PartMessage::RelayPart { part, routes: vec![route] })
            } else if route.roles.standby.contains(part.index.into()) {
                let reserve = self.reserves.entry(part.manifest.get_payload_id()).or_default();
                reserve.add_part(environment, part.clone(), members);
                if route.roles.needs_notice(height, part.index) {
                    let (part, roles) = (Arc::new(part.to_notice()), route.roles);
                    environment
                        .send(members.iter().copied(), PartMessage::WitnessPart { part, roles });
                }
                continue;
            } else {
                // The first seats belong to every prefix, so their members go first.
                (members.clone(), PartMessage::WitnessPart { part, roles: route.roles })
            };
            let byte_count = part_bytes * recipients.len();
            self.relay_queue.push_part(shard, (recipients, message), byte_count);
        }
    }
}
