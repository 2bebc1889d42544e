//! The attacks of a committee member and of a relay.

use std::time::Duration;

use basalt_protocol::{HeightMessage, Manifest, Message, Node};
use basalt_types::{Bitmap, Hash};

use crate::{Attack, Attacker, Outgoing, find_duties, get_block_interval, get_time_to_deadline};

/// The committees of a healthy network are shorter.
const LONG_PREFIX_SEAT_COUNT: u16 = 110;

impl Attacker {
    pub(crate) fn attack_as_member(&self, node: &Node, now: Duration, outgoing: &mut Outgoing) {
        if let Some(part) = outgoing.message.find_part() {
            if !self.has_signed(node, &part.manifest) {
                self.attack_as_relay(node, part.index, outgoing);
            }
            return;
        }
        let Message::AtHeight(height, HeightMessage::Endorsement { shard, chunk_hash, share }) =
            &mut outgoing.message
        else {
            return;
        };
        let is_long = self.manifests.get(&(*height, *shard)).is_some_and(|manifest| {
            manifest.growth_index > 0 || manifest.committee.seat_count() >= LONG_PREFIX_SEAT_COUNT
        });
        let is_chosen = (height.0 + u64::from(shard.0)).is_multiple_of(3);
        for attack in &self.attacks {
            match attack {
                Attack::UselessEndorsements => *chunk_hash = Hash([7; 32]),
                Attack::InvalidEndorsements => share.0[0] ^= 2,
                Attack::LateEndorsements => {
                    outgoing.delay = get_time_to_deadline(node, now, Duration::ZERO)
                }
                Attack::LongPrefixEndorsements if !is_long => outgoing.recipients.clear(),
                Attack::IntermittentEndorsements if !is_chosen => outgoing.recipients.clear(),
                _ => {}
            }
        }
    }

    fn attack_as_relay(&self, node: &Node, part_index: u16, outgoing: &mut Outgoing) {
        for attack in &self.attacks {
            match attack {
                Attack::WithheldParts => outgoing.recipients.clear(),
                Attack::SelectiveParts => {
                    outgoing.recipients.retain(|peer| (peer.0 / 4 + part_index).is_multiple_of(2))
                }
                Attack::LateParts => outgoing.delay = get_block_interval(node) / 2,
                Attack::FalseRoles if part_index % 2 == 1 => outgoing.recipients.clear(),
                Attack::FalseRoles => falsify_roles(&mut outgoing.message),
                _ => {}
            }
        }
    }

    pub(crate) fn request_all_parts(&mut self, node: &Node, manifest: &Manifest) {
        let Some(duties) = find_duties(node, manifest.height) else { return };
        if manifest.find_recipients(duties).is_none() {
            return;
        }
        let part_count = manifest.layout.count_parts();
        let region_index = node.head().topology().get_region_index(self.id) as u16;
        let relays =
            (0..part_count as u16).map(|index| manifest.get_relay(duties, region_index, index));
        for holder in relays.chain([manifest.get_producer(duties)]) {
            let indexes = Bitmap::from_indexes(part_count, 0..part_count);
            let request =
                HeightMessage::PartRequest { payload_id: manifest.get_payload_id(), indexes };
            self.add_message(holder, manifest.height, request);
        }
    }
}

/// Names the sender as the only relay that copies its part at once, and all others as standbys.
fn falsify_roles(message: &mut Message) {
    if let Message::AtHeight(_, HeightMessage::WitnessPart { part, roles }) = message {
        let (part_count, own_index) = (part.manifest.layout.count_parts(), usize::from(part.index));
        let other_indexes = (0..part_count).filter(|&index| index != own_index);
        roles.active = Bitmap::from_indexes(part_count, [own_index]);
        roles.standby = Bitmap::from_indexes(part_count, other_indexes);
    }
}
