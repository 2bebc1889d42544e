//! The attacks of a chunk producer, an aggregator and a replica.

use std::sync::Arc;

use basalt_protocol::{
    HeightMessage, Manifest, Message, Multicast, MulticastContent, Node, PartLayout, PartRoles,
    Route, WitnessPart, encode_witness,
};
use basalt_types::{IncludedChunk, ValidatorId};

use crate::{Attack, Attacker, Outgoing, get_block_interval};

impl Attacker {
    pub(crate) fn attack_as_producer(&mut self, node: &Node, outgoing: &mut Outgoing) {
        let false_bytes = self.get_overstated_bytes(node);
        let is_displacing = self.performs(Attack::DisplacingChunks);
        if self.performs(Attack::SkippedRegions) {
            self.skip_region(node, outgoing);
        }
        let is_withheld = match &mut outgoing.message {
            Message::AtHeight(_, message) => match message {
                HeightMessage::WitnessPart { part, .. } | HeightMessage::RelayPart { part, .. }
                    if self.has_signed(node, &part.manifest) =>
                {
                    let is_segment = part.manifest.get_payload_id().is_segment();
                    if is_segment {
                        self.falsify_segment(node, part);
                    }
                    let manifest = &part.manifest;
                    let is_first = !self.manifests.contains_key(&(manifest.height, manifest.shard));
                    let floods =
                        self.performs(Attack::RelayFlood) || self.performs(Attack::SmallRelayFlood);
                    if is_first && floods && !is_segment {
                        self.record_manifest(node, manifest);
                        self.flood_relays(node, manifest);
                    }
                    if self.performs(Attack::LateChunks) || is_displacing {
                        outgoing.delay = get_block_interval(node);
                    }
                    self.performs(Attack::WithheldChunks)
                        || floods
                        || (is_segment && self.performs(Attack::WithheldSegments))
                }
                HeightMessage::ChunkAnnouncement { witness_bytes, .. } => {
                    *witness_bytes = false_bytes.unwrap_or(*witness_bytes);
                    self.performs(Attack::WithheldCertificates) || is_displacing
                }
                HeightMessage::CertifiedChunk(chunk) => {
                    chunk.witness_bytes = false_bytes.unwrap_or(chunk.witness_bytes);
                    self.performs(Attack::WithheldCertificates)
                }
                HeightMessage::ChunkProgress { evidence: Some(chunk), .. } => {
                    if self.performs(Attack::WithheldCertificates) {
                        understate_certificate(node, chunk);
                    }
                    is_displacing
                }
                HeightMessage::ChunkProgress { .. } => is_displacing,
                _ => false,
            },
            Message::Receipts(_)
            | Message::Multicast {
                multicast: Multicast { content: MulticastContent::Receipts(_), .. },
                ..
            } => self.performs(Attack::WithheldBatches) || self.performs(Attack::WithheldBodies),
            Message::Multicast { .. } | Message::Chunks(_) => self.performs(Attack::WithheldBodies),
            _ => false,
        };
        if is_withheld {
            outgoing.recipients.clear();
        }
    }

    /// Replaces `part` by that of a segment with the same layout.
    fn falsify_segment(&self, node: &Node, part: &mut Arc<WitnessPart>) {
        for (attack, byte) in [(Attack::ReplacedSegments, 0), (Attack::InvalidSegments, 0xff)] {
            if self.performs(attack) {
                let (manifest, index) = (part.manifest.clone(), part.index.into());
                let segment = vec![byte; manifest.layout.witness_bytes as usize];
                *part = encode_witness(node.head().spec(), &self.network_key, manifest, segment)
                    .swap_remove(index);
            }
        }
    }

    /// Keeps the first payloads of this producer from one other region, which changes with the height.
    fn skip_region(&self, node: &Node, outgoing: &mut Outgoing) {
        let Some(manifest) = outgoing.message.find_part().map(|part| &part.manifest) else {
            return;
        };
        let (topology, region_count) = (node.head().topology(), count_regions(node));
        if manifest.growth_index > 0 || region_count == 1 || !self.has_signed(node, manifest) {
            return;
        }
        let offset = 1 + (manifest.height.0 % u64::from(region_count - 1)) as u16;
        let skipped_index = (topology.get_region_index(self.id) as u16 + offset) % region_count;
        outgoing.recipients.retain(|peer| {
            topology.get_region_index(ValidatorId(peer.0)) != usize::from(skipped_index)
        });
        if let Message::AtHeight(_, HeightMessage::RelayPart { routes, .. }) = &mut outgoing.message
        {
            routes.retain(|route| route.region_index != skipped_index);
        }
    }

    pub(crate) fn get_overstated_bytes(&self, node: &Node) -> Option<u32> {
        let max_bytes = node.head().spec().parameters().max_witness_bytes;
        self.performs(Attack::OverstatedSizes).then_some(max_bytes / self.transaction_weight as u32)
    }

    /// Sends all data and recovery parts that relays forward to the longest committee. Each has a
    /// root of its own, so no member can decode them and find the witness invalid.
    fn flood_relays(&mut self, node: &Node, original: &Manifest) {
        let (head, height, shard) = (node.head(), original.height, original.shard);
        let Some(committee) = head.duties().iter_longest_committees(shard).next() else { return };
        if height != head.height().next() {
            return;
        }
        let region_count = count_regions(node);
        let home_region_index = head.topology().get_region_index(self.id) as u16;
        // A relay reads only as many routes as there are regions with members.
        let region_indexes =
            (0..region_count).map(|index| (home_region_index + index) % region_count);
        let manifest = Manifest {
            is_backup: original.is_backup,
            ..Manifest::new(height, shard, committee.size.seat_count, original.layout)
        };
        let layout = self.compute_flood_layout(node, &manifest, committee.members.len());
        let roles = PartRoles::from_active_count(layout.count_parts());
        let routes = Vec::from_iter(
            region_indexes.clone().map(|region_index| Route { region_index, roles: roles.clone() }),
        );
        for index in 0..layout.count_parts() {
            let manifest = Manifest { layout, ..manifest.clone() };
            let relay = manifest.get_relay(head.duties(), home_region_index, index as u16);
            let payload = vec![(index % 251) as u8; layout.witness_bytes as usize];
            let part = encode_witness(head.spec(), &self.network_key, manifest, payload)
                .swap_remove(index);
            self.add_message(
                relay,
                height,
                HeightMessage::RelayPart { part, routes: routes.clone() },
            );
        }
    }

    /// Returns the largest permitted layout, with the allowance of an idle shard scaled down like
    /// the transactions.
    fn compute_flood_layout(
        &self,
        node: &Node,
        manifest: &Manifest,
        member_count: usize,
    ) -> PartLayout {
        // With many recipients, the smallest permitted part size would hide the demand.
        let [layout, idle] =
            [true, false].map(|has_demand| node.compute_max_layout(manifest, 1, has_demand));
        let idle_bytes = idle.witness_bytes as usize;
        let total_bytes = (layout.witness_bytes as usize).saturating_sub(idle_bytes)
            + idle_bytes / self.transaction_weight;
        let permitted = node.compute_max_layout(manifest, member_count, true);
        let witness_bytes = permitted.witness_bytes.min((total_bytes / member_count).max(1) as u32);
        if !self.performs(Attack::SmallRelayFlood) {
            return PartLayout { witness_bytes, ..permitted };
        }
        let max_bytes = witness_bytes / u32::from(permitted.data_part_count) * 4;
        let base_bytes = idle_bytes / self.transaction_weight / member_count * 99 / 100;
        PartLayout { witness_bytes: max_bytes.min(base_bytes as u32).max(1), data_part_count: 4 }
    }
}

fn count_regions(node: &Node) -> u16 {
    let head = node.head();
    let region_indexes =
        head.validators().iter_validators().map(|id| head.topology().get_region_index(id));
    region_indexes.max().unwrap_or(0) as u16 + 1
}

/// Presents a certificate as endorsements that fall short of the quorum of a longer committee.
fn understate_certificate(node: &Node, chunk: &mut IncludedChunk) {
    let Some(duties) = node.head().find_duties(chunk.header.height) else { return };
    let Some(committee) = duties.find_committee(chunk.header.shard, chunk.committee) else {
        return;
    };
    let signers =
        committee.iter_signers(&chunk.endorsements.signers).map(|member| member.validator);
    let longer = duties.draw_committee(chunk.header.shard, committee.size.seat_count * 3 / 2);
    chunk.endorsements.signers = longer.build_bitmap(&Vec::from_iter(signers));
    chunk.committee = longer.id();
}
