//! Relaying witness parts, and validating and endorsing the chunks of this node's committees.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};
use std::{sync::Arc, time::Duration};

use basalt_runtime::validate_witness;
use basalt_store::Store;
use basalt_types::{
    Bitmap, Chunk, ChunkPointer, Hash, ShardId, SignatureShare, SigningPayload, ValidatorId,
};
use bytes::Bytes;

use super::{relay_allowance::RelayAllowance, relay_queue::RelayQueue};
use crate::driver::context::Context;
use crate::driver::height_context::HeightContext;
use crate::driver::job::{HeightJob, HeightJobResult, JobResult};
use crate::{HeightMessage, HeightStep, Lane, Manifest, WitnessPart, decode_witness};

/// Time from a witness's latest part until a member pulls the missing ones.
const PULL_DELAY_MS: u32 = 150;
/// While other parts keep arriving, the missing ones are probably queued and a pull adds load.
const PULL_IDLE_MS: u32 = 50;

/// The first witness that a shard's producer signed for this height. Rival ones are ignored.
struct Slot {
    manifest: Manifest,
    parts_root: Hash,
    /// The members that get the witness.
    recipients: Vec<ValidatorId>,
    /// Indexes that this node has yet to relay. It is computed when the first one arrives.
    relay_duties: Option<BTreeSet<u16>>,
    /// `None` if this node is no member or has started validation.
    parts: Option<BTreeMap<u16, Bytes>>,
}

impl Slot {
    fn new(context: &Context, part: &WitnessPart) -> Option<Self> {
        let (manifest, duties, own_id) =
            (part.manifest.clone(), context.chain.head.duties(), context.chain.identity().id);
        let recipients = manifest.find_recipients(duties)?;
        let is_valid = manifest.height == context.chain.height()
            && context
                .chain
                .head
                .state()
                .check_replication(&context.chain.spec, manifest.shard)
                .is_ok()
            && part.verify_manifest(&context.chain.spec, duties.get_chunk_producer(manifest.shard));
        let parts = recipients.contains(&own_id).then(BTreeMap::new);
        is_valid.then_some(Self {
            manifest,
            parts_root: part.parts_root,
            recipients,
            relay_duties: None,
            parts,
        })
    }

    /// Returns true once for each index that the duties assign to this node, unless the witness
    /// exceeds the allowance. That proves no fault, because this node may lack recent blocks.
    fn take_relay_duty(&mut self, chain: &HeightContext, index: u16) -> bool {
        let list_duties = || {
            let allowance = RelayAllowance::new(chain, self.manifest.shard, self.recipients.len());
            if !allowance.permits_layout(self.manifest.layout) {
                return BTreeSet::new();
            }
            let relays = chain
                .head
                .duties()
                .get_relays(self.manifest.shard, self.manifest.layout.count_parts());
            (0..)
                .zip(relays)
                .filter(|&(_, relay)| relay == chain.identity().id)
                .map(|(index, _)| index)
                .collect()
        };
        self.relay_duties.get_or_insert_with(list_duties).remove(&index)
    }
}

#[derive(Default)]
pub(crate) struct Endorser {
    slots: BTreeMap<ShardId, Slot>,
    /// When the latest part arrived, for each incomplete witness that has not been pulled.
    incomplete_witnesses: BTreeMap<ShardId, Duration>,
    last_arrival: Duration,
    relay_queue: RelayQueue<Arc<WitnessPart>>,
}

impl Endorser {
    pub fn handle_part(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        part: Arc<WitnessPart>,
        should_relay: bool,
    ) {
        let shard = part.manifest.shard;
        if context.timers.now() >= context.get_witness_expiry() {
            return;
        }
        let slot = match self.slots.entry(shard) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let Some(slot) = Slot::new(context, &part) else {
                    return context.ban_peer(from, "invalid witness manifest");
                };
                if slot.parts.is_some() {
                    context.report_step(HeightStep::FirstPartReceived);
                }
                entry.insert(slot)
            }
        };
        if (&slot.manifest, slot.parts_root) != (&part.manifest, part.parts_root) {
            return;
        }
        let should_relay = should_relay
            && from == context.chain.head.duties().get_chunk_producer(shard)
            && slot.take_relay_duty(&context.chain, part.index);
        let is_needed = slot.parts.as_ref().is_some_and(|parts| !parts.contains_key(&part.index));
        if !should_relay && !is_needed {
            return;
        }
        // Members may check the signature of this very copy, so a relay must check it too.
        if !part.verify_bytes()
            || (should_relay && !part.verify_manifest(&context.chain.spec, from))
        {
            return context.ban_peer(from, "invalid witness part");
        }
        self.last_arrival = context.timers.now();
        if is_needed {
            self.incomplete_witnesses.insert(shard, context.timers.now());
        }
        if should_relay {
            context.send_at_height([from], HeightMessage::PartRelayed { shard, index: part.index });
            self.relay_queue.push_part(
                shard,
                part.clone(),
                part.bytes.len() * slot.recipients.len(),
            );
        }
        let is_complete = |parts: &mut BTreeMap<u16, Bytes>| {
            parts.insert(part.index, part.bytes.clone());
            parts.len() == usize::from(part.manifest.layout.data_part_count)
        };
        if let Some(parts) = slot.parts.take_if(is_complete) {
            self.incomplete_witnesses.remove(&shard);
            context.report_step(HeightStep::WitnessReceived);
            start_validation(context, part.manifest.clone(), parts);
        }
    }

    pub fn poll(&mut self, context: &mut Context) {
        while let Some(part) = self.relay_queue.poll_part(&mut context.timers) {
            let recipients = context
                .sort_distant_first(self.slots[&part.manifest.shard].recipients.iter().copied());
            context.send_at_height(
                recipients,
                HeightMessage::WitnessPart { part, should_relay: false },
            );
            context.report_step(HeightStep::PartRelayed);
        }
        self.pull_missing_parts(context);
    }

    fn pull_missing_parts(&mut self, context: &mut Context) {
        if self.incomplete_witnesses.is_empty()
            || context.timers.poll_delay(self.last_arrival, PULL_IDLE_MS).is_pending()
            || context.timers.now() >= context.get_witness_expiry()
        {
            return;
        }
        self.incomplete_witnesses.retain(|&shard, latest_arrival| {
            let is_due = context.timers.poll_delay(*latest_arrival, PULL_DELAY_MS).is_ready();
            if is_due && let Slot { manifest, parts: Some(parts), .. } = &self.slots[&shard] {
                let held_parts = Bitmap::from_indexes(
                    manifest.layout.count_parts(),
                    parts.keys().map(|&index| index.into()),
                );
                let producer = context.chain.head.duties().get_chunk_producer(shard);
                context
                    .send_at_height([producer], HeightMessage::PartRequest { shard, held_parts });
            }
            !is_due
        });
    }
}

fn start_validation(context: &mut Context, manifest: Manifest, parts: BTreeMap<u16, Bytes>) {
    let job = HeightJob {
        lane: Lane::Validation,
        name: "validate_witness",
        input_bytes: manifest.layout.witness_bytes as usize,
        deadline: context.get_witness_expiry(),
    };
    let (chunk_context, identity) =
        (context.chain.head.get_chunk_context(), context.chain.identity().clone());
    let work = move || {
        let witness = decode_witness(manifest.layout, &parts).ok_or("the parts do not decode")?;
        let chunk =
            validate_witness(&chunk_context, &witness).map_err(|error| error.to_string())?;
        if chunk.header.shard != manifest.shard {
            return Err(format!("shard is {}, expected {}", chunk.header.shard, manifest.shard));
        }
        let pointer = chunk.header.compute_pointer();
        let share = identity.sign_payload(SigningPayload::Endorsement { chunk_hash: pointer.hash });
        Ok(ValidatedChunk { chunk, pointer, share })
    };
    context
        .outbox
        .spawn_height_job(job, move || HeightJobResult::WitnessValidated(manifest.shard, work()));
}

/// Endorsements whose chunks are on disk.
pub(crate) type DurableEndorsements = Vec<(ShardId, ChunkPointer, SignatureShare)>;

pub(crate) struct ValidatedChunk {
    chunk: Chunk,
    pointer: ChunkPointer,
    share: SignatureShare,
}

/// Syncs validated chunks to disk, several per fsync, and then sends their endorsements.
#[derive(Default)]
pub(crate) struct EndorsementWriter {
    pending: Vec<ValidatedChunk>,
    is_writing: bool,
}

impl EndorsementWriter {
    /// Queues a valid chunk of `shard` for the next write, or bans the producer of an invalid one.
    pub fn finish_validation(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        result: Result<ValidatedChunk, String>,
    ) {
        match result {
            Ok(validated) => {
                context.report_step(HeightStep::WitnessValidated);
                self.pending.push(validated);
            }
            Err(reason) => {
                let producer = context.chain.head.duties().get_chunk_producer(shard);
                context.ban_peer(producer, format!("invalid witness: {reason}"));
            }
        }
    }

    pub fn poll(&mut self, context: &mut Context) {
        self.pending.retain(|validated| validated.pointer.height == context.chain.height());
        if self.is_writing || self.pending.is_empty() {
            return;
        }
        self.is_writing = true;
        let batch = std::mem::take(&mut self.pending);
        let work = move |store: &Store| {
            let mut endorsements = Vec::new();
            for ValidatedChunk { chunk, pointer, share } in batch {
                store.endorsed_chunks().put((chunk.header.shard, pointer), &chunk)?;
                endorsements.push((chunk.header.shard, pointer, share));
            }
            store.endorsed_chunks().sync().map(|()| JobResult::EndorsedChunksWritten(endorsements))
        };
        context.outbox.spawn_job(Lane::EndorsementDisk, "write_endorsed_chunks", work);
    }

    pub fn finish_write(&mut self, context: &mut Context, endorsements: DurableEndorsements) {
        self.is_writing = false;
        for (shard, ChunkPointer { height, hash: chunk_hash }, share) in endorsements {
            if height == context.chain.height() {
                let aggregators = context.chain.head.duties().get_aggregators(shard);
                context.send_at_height(
                    aggregators,
                    HeightMessage::Endorsement { shard, chunk_hash, share },
                );
                context.report_step(HeightStep::EndorsementSent);
            }
        }
    }
}
