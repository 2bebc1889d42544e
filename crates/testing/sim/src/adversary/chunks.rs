//! The adversary as a chunk producer and as an endorser.

use std::collections::BTreeMap;
use std::sync::Arc;

use basalt_chain::{ChainHead, Committee, Prefix};
use basalt_protocol::{
    HeightMessage, Manifest, Message, Multicast, MulticastContent, PartLayout, SharedShardView,
    decode_witness, encode_witness,
};
use basalt_runtime::{BuiltChunk, validate_witness};
use basalt_types::{Chunk, MAX_INDEPENDENT_SEATS, ShardId, SigningPayload};
use rand::RngExt;

use super::flooding::FLOODING_BEHAVIORS;
use super::forgery::Forger;
use super::{Adversary, Behavior, Envelope};
use crate::checker::Checker;

const PRODUCER_BEHAVIORS: [Behavior; 12] = [
    Behavior::Mint,
    Behavior::Overdraw,
    Behavior::ForgeSignature,
    Behavior::ForgeCoSignature,
    Behavior::RepeatPayment,
    Behavior::ReplayReceipt,
    Behavior::SkipReceipt,
    Behavior::DeclinePrematurely,
    Behavior::ConflictingChunks,
    Behavior::IncompleteWitness,
    Behavior::PaddedWitness,
    Behavior::ConflictingLayouts,
];

impl Adversary {
    /// Returns whether `envelope` belongs to a chunk that the adversary replaces by a forged one.
    pub(super) fn replace_chunk(
        &mut self,
        chain: &Checker,
        views: &BTreeMap<ShardId, SharedShardView>,
        envelope: &Envelope,
    ) -> bool {
        let (height, shard) = match &envelope.message {
            Message::AtHeight(
                height,
                HeightMessage::WitnessPart { part, .. } | HeightMessage::RelayPart { part, .. },
            ) => (*height, part.manifest.shard),
            Message::AtHeight(height, HeightMessage::ChunkAnnouncement { header, .. }) => {
                (*height, header.shard)
            }
            Message::Multicast {
                multicast: Multicast { height, shard, content: MulticastContent::Chunk { .. }, .. },
                ..
            } => (*height, *shard),
            _ => return false,
        };
        let head = chain.head();
        if height != head.height().next()
            || head.duties().get_chunk_producer(shard) != envelope.sender()
        {
            return false;
        }
        if !self.chunk_behaviors.contains_key(&(height, shard)) {
            let may_forge =
                !self.plan.waits_for_capture || self.find_captured(head, shard).is_some();
            let behavior = self.choose_behavior(&PRODUCER_BEHAVIORS).filter(|_| may_forge);
            self.chunk_behaviors.insert((height, shard), behavior);
            self.original_parts.remove(&shard);
            if let Some(behavior) =
                behavior.filter(|behavior| FLOODING_BEHAVIORS.contains(behavior))
            {
                self.flood_relays(head, &views[&shard], shard, behavior);
            }
        }
        let Some(behavior) = self.chunk_behaviors[&(height, shard)] else { return false };
        if !FLOODING_BEHAVIORS.contains(&behavior)
            && let Some(chunk) = self.decode_original(head, shard, &envelope.message)
            && let Some(built) = forge_chunk(chain, &views[&shard], &chunk, behavior)
        {
            self.performed.push(behavior);
            self.send_chunk(head, built);
        }
        if behavior == Behavior::ConflictingChunks {
            let mut original = envelope.clone();
            let probability = self.rng.random();
            original.recipients.retain(|_| self.rng.random_bool(probability));
            self.outbox.push(original);
        }
        true
    }

    /// Returns the producer's own chunk if `message` completes its witness. The body is
    /// sent too late in the window for a forgery to be based on it.
    fn decode_original(
        &mut self,
        head: &ChainHead,
        shard: ShardId,
        message: &Message,
    ) -> Option<Chunk> {
        let parts = self.original_parts.entry(shard).or_default();
        if let Some(part) = message.find_part().filter(|part| !part.is_notice()) {
            parts.push(part.clone());
            let layout = part.manifest.layout;
            let matching = parts.iter().filter(|other| other.parts_root == part.parts_root);
            let is_new = matching.clone().filter(|other| other.index == part.index).count() == 1;
            let bytes: BTreeMap<_, _> =
                matching.map(|part| (part.index, part.bytes.clone())).collect();
            if is_new && bytes.len() == usize::from(layout.data_part_count) {
                return validate_witness(
                    &head.get_chunk_context(),
                    &decode_witness(layout, &bytes)?,
                )
                .ok();
            }
        }
        None
    }

    /// Returns a committee of any permitted size in which the adversary holds a quorum.
    fn find_captured(&self, head: &ChainHead, shard: ShardId) -> Option<Committee> {
        head.duties().iter_longest_committees(shard).find_map(|longest| {
            let mut prefixes = longest.iter_prefixes(|id| self.controls_node(id.into()));
            Some(longest.take_prefix(&prefixes.find(Prefix::has_quorum)?))
        })
    }

    fn send_chunk(&mut self, head: &ChainHead, built: BuiltChunk) {
        let header = built.chunk.header.clone();
        let (height, shard, chunk_hash) = (header.height, header.shard, header.compute_hash());
        let count_members = |committee: &Committee| committee.members.len();
        let target = if self.plan.targets_smallest_committee {
            iter_committees(head, shard).min_by_key(count_members)
        } else {
            iter_committees(head, shard).max_by_key(count_members)
        };
        let committee = self.find_captured(head, shard).or(target);
        let committee = committee.expect("the genesis has a committee size");
        let producer = head.duties().get_chunk_producer(shard);

        let layout = PartLayout::new(built.witness.len(), built.witness.len());
        let manifest = Manifest::new(height, shard, committee.id(), layout);
        let key = crate::derive_network_key(producer);
        let part_count =
            if self.plan.waits_for_capture { 0 } else { layout.data_part_count.into() };
        for part in encode_witness(&self.spec, &key, manifest, built.witness).drain(..part_count) {
            let message = HeightMessage::WitnessPart { part, roles: Default::default() };
            self.send(producer, committee.iter_validators(), Message::AtHeight(height, message));
        }

        let aggregators = head.duties().get_aggregators(shard);
        let (header, witness_bytes) = (Box::new(header), layout.witness_bytes);
        let announcement = HeightMessage::ChunkAnnouncement { header, witness_bytes };
        self.send(producer, aggregators, Message::AtHeight(height, announcement));
        for member in self.plan.validators.clone() {
            let share = self.sign_payload(member, SigningPayload::Endorsement { chunk_hash });
            let endorsement = HeightMessage::Endorsement { shard, chunk_hash, share };
            self.send(member, aggregators, Message::AtHeight(height, endorsement));
        }

        let list_replicas = |shard| head.placement().get_replicas(shard).to_vec();
        self.send(producer, list_replicas(shard), Message::Chunks(vec![Arc::new(built.chunk)]));
        for delivery in built.deliveries {
            self.send(
                producer,
                list_replicas(delivery.id.destination),
                Message::Receipts(vec![delivery]),
            );
        }
    }
}

/// Iterates over the shortest and the longest committee of each draw.
fn iter_committees(head: &ChainHead, shard: ShardId) -> impl Iterator<Item = Committee> {
    let shortest = [0, MAX_INDEPENDENT_SEATS + 1]
        .map(|seat_count| head.duties().draw_committee(shard, seat_count));
    shortest.into_iter().chain(head.duties().iter_longest_committees(shard))
}

fn forge_chunk(
    chain: &Checker,
    view: &SharedShardView,
    original: &Chunk,
    behavior: Behavior,
) -> Option<BuiltChunk> {
    let (state, context) = (view.read().as_ref()?.state.clone(), chain.head().get_chunk_context());
    let transactions = original.body.transactions.clone();
    let forger = Forger { chain, context, state, transactions };
    forger.forge_chunk(behavior)
}
