//! What a relay does with a part: copy it to its region, hold it, or pass it to other regions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use basalt_types::ValidatorId;

use super::routes::{Route, get_home_region, group_by_region};
use super::{Dissemination, RelayAllowance, Reserve, find_slot};
use crate::{HeightMessage, WitnessPart, context::Context};

pub(super) struct RelayState {
    /// The recipients by region index. It is empty if the payload exceeds the allowance, which
    /// proves no fault, because this node may lack recent blocks.
    regions: BTreeMap<u16, Vec<ValidatorId>>,
    /// The region index and part index of each route that has been followed.
    followed_routes: BTreeSet<(u16, u16)>,
}

impl Dissemination {
    /// Follows those of `routes` that the duties assign to this node, each once.
    pub fn relay_part(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        part: Arc<WitnessPart>,
        routes: Vec<Route>,
    ) {
        let Some(slot) = find_slot(&mut self.slots, context, from, &part) else { return };
        let (shard, layout, chain) = (part.manifest.shard, part.manifest.layout, &context.chain);
        let state = slot.relay_state.get_or_insert_with(|| {
            let allowance =
                RelayAllowance::new(chain, shard, part.manifest.kind, slot.recipients.len());
            let recipients =
                if allowance.permits_layout(layout) { &slot.recipients[..] } else { &[] };
            RelayState {
                regions: group_by_region(chain, shard, recipients),
                followed_routes: BTreeSet::new(),
            }
        });
        let (duties, own_id) = (chain.head.duties().clone(), chain.identity().id);
        let get_relay =
            |region_index: u16| duties.get_relay(shard, region_index.into(), part.index);
        let (producer, home_relay) =
            (duties.get_chunk_producer(shard), get_relay(get_home_region(chain, shard)));
        let is_due = |route: &Route| {
            state.regions.contains_key(&route.region_index)
                && !state.followed_routes.contains(&(route.region_index, part.index))
                // Every copy would repeat a padded bitmap.
                && route.standby_indexes.check_bit_count(layout.count_parts()).is_ok()
                && ((from, own_id) == (producer, home_relay)
                    || ([producer, home_relay].contains(&from) && get_relay(route.region_index) == own_id))
        };
        let routes = Vec::from_iter(routes.into_iter().take(state.regions.len()).filter(is_due));
        // Members may check the signature of this very copy, so a relay must check it too.
        if !(routes.is_empty()
            || part.verify_bytes() && part.verify_manifest(&chain.spec, producer))
        {
            return context.ban_peer(from, "invalid witness part");
        }
        for route in routes {
            if !state.followed_routes.insert((route.region_index, part.index)) {
                continue;
            }
            let (relay, members) =
                (get_relay(route.region_index), &state.regions[&route.region_index]);
            let (part, part_bytes) = (part.clone(), part.bytes.len());
            let (recipients, message) = if relay != own_id {
                (vec![relay], HeightMessage::RelayPart { part, routes: vec![route] })
            } else if route.standby_indexes.contains(part.index.into()) {
                let reserve = self.reserves.entry(part.manifest.get_payload_id());
                reserve.or_insert_with(|| Reserve::new(members.clone())).add_part(part);
                continue;
            } else {
                let standby_indexes = route.standby_indexes;
                // The first seats belong to every prefix, so their members go first.
                (members.clone(), HeightMessage::WitnessPart { part, standby_indexes })
            };
            let byte_count = part_bytes * recipients.len();
            self.relay_queue.push_part(shard, (recipients, message), byte_count);
        }
    }
}
