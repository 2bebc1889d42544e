//! The exchange of credit batches between the chunk producers of one height.
//!
//! Each producer sends every other one an offer as soon as its transactions are executed. The
//! offers are not certified, so a faulty source can cost a destination its same-block credits, and
//! the time until the cutoff, but never its chunk.
//!
//! A producer continues once every expected source has made its offer, and at the latest at the
//! cutoff, or at the start of the height if the shard's last chunk was late or omitted. A chunk
//! that is already full takes no credits. If a credited source's chunk is included later than its
//! destination's, all credits of that destination wait for its next chunk. Producers therefore skip
//! the offers of a shard that the last block lacks or includes later than their own.
//!
//! After congestion or an omission, waiting for batches would only make more chunks late. A shard
//! whose own certificate was slow then takes none, until a certificate arrives within 400 ms again.

use std::collections::{BTreeMap, btree_map::Entry};
use std::{sync::Arc, time::Duration};

use basalt_runtime::{BuiltChunk, VerifiedBatch};
use basalt_types::{
    BatchId, ChainSpec, ChunkHeader, Hash, HashDomain, Height, ReceiptDelivery, SecretKey, ShardId,
    Signature, ValidatorId,
};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{ChunkHeight, ChunkSource, recipients::Recipients};
use crate::HeightMessage;
use crate::context::Context;

/// The share of the endorsement timeout after which a producer waits for no further offer.
const CUTOFF_TIMEOUT_SHARE: f64 = 0.3;
/// An offer to another region is repeated after this time, in other packets and on another stream.
/// Otherwise one lost packet among the thousands of a height would delay the block until the cutoff.
const REPEAT_DELAY_MS: u32 = 5;
/// A larger batch goes through the inbox, because a destination hashes offers on its event loop.
const MAX_OFFERED_TRANSFERS: usize = 1 << 15;

/// A producer's statement that its chunk at some height has `receipts_root`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct SignedReceiptsRoot {
    pub source: ShardId,
    pub receipts_root: Hash,
    pub signature: Signature,
}

impl SignedReceiptsRoot {
    /// Signs `receipts_root` for the chunk of `source` at `height`.
    pub fn sign(
        spec: &ChainSpec,
        network_key: &SecretKey,
        height: Height,
        source: ShardId,
        receipts_root: Hash,
    ) -> Self {
        let signature = network_key.sign(&compute_digest(spec, height, source, receipts_root));
        Self { source, receipts_root, signature }
    }

    /// Returns whether `producer` signed this root for `height`.
    pub(crate) fn verify(&self, spec: &ChainSpec, height: Height, producer: ValidatorId) -> bool {
        let digest = compute_digest(spec, height, self.source, self.receipts_root);
        spec.get_validator_set(height)
            .get_validator(producer)
            .network_key
            .verify(&digest, &self.signature)
    }
}

fn compute_digest(spec: &ChainSpec, height: Height, source: ShardId, receipts_root: Hash) -> Hash {
    Hash::from_value(
        HashDomain::ReceiptsRoot,
        &(spec.get_signing_domain(height), height, source, receipts_root),
    )
}

/// What the chunk of `root.source` sends to `destination`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchOffer {
    /// The root against which `delivery` is proved.
    pub root: SignedReceiptsRoot,
    /// The shard that the recipient produces.
    pub destination: ShardId,
    /// `None` tells the destination not to wait for this source.
    pub delivery: Option<ReceiptDelivery>,
}

/// Returns the offer of `built` to each other shard.
pub(super) fn build_offers(
    spec: &ChainSpec,
    network_key: &SecretKey,
    built: &BuiltChunk,
) -> Vec<Arc<BatchOffer>> {
    let ChunkHeader { height, shard, receipts_root, .. } = built.chunk.header;
    let root = SignedReceiptsRoot::sign(spec, network_key, height, shard, receipts_root);
    let mut deliveries = built.deliveries.iter().peekable();
    let build_offer = |destination| {
        let delivery = deliveries.next_if(|delivery| delivery.id.destination == destination);
        let delivery = delivery.filter(|batch| batch.transfers.len() <= MAX_OFFERED_TRANSFERS);
        Arc::new(BatchOffer { root, destination, delivery: delivery.cloned() })
    };
    spec.iter_shards().filter(|&shard| shard != root.source).map(build_offer).collect()
}

/// The offers that the producer of `shard` has sent and received.
pub(super) struct BatchExchange {
    shard: ShardId,
    /// The first offer of each source.
    offers: BTreeMap<ShardId, Option<(SignedReceiptsRoot, Arc<VerifiedBatch>)>>,
    /// Sent offers with their recipients, until `sent_at` is [`REPEAT_DELAY_MS`] ago.
    repeats: Vec<(ValidatorId, Arc<BatchOffer>)>,
    sent_at: Duration,
}

impl BatchExchange {
    pub(super) fn new(shard: ShardId) -> Self {
        Self {
            shard,
            offers: BTreeMap::from([(shard, None)]),
            repeats: Vec::new(),
            sent_at: Duration::ZERO,
        }
    }

    /// Sends `offers`, the most distant first.
    pub(super) fn send_offers(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        mut offers: Vec<Arc<BatchOffer>>,
    ) {
        let head = &height.parent;
        let get_recipient =
            |offer: &BatchOffer| head.duties().get_chunk_producer(offer.destination);
        let get_region = |id| head.topology().get_region_index(id);
        offers.sort_by_key(|offer| {
            context.get_round_trip(get_recipient(offer)).map(std::cmp::Reverse)
        });
        for offer in offers {
            let recipient = get_recipient(&offer);
            if get_region(recipient) != get_region(context.chain.identity().id) {
                self.repeats.push((recipient, offer.clone()));
                self.sent_at = context.timers.now();
            }
            height.send(
                context,
                [recipient],
                HeightMessage::BatchOffer { offer, is_repeat: false },
            );
        }
    }

    pub(super) fn poll_repeats(&mut self, context: &mut Context, height: &ChunkHeight) {
        if !self.repeats.is_empty()
            && context.timers.poll_delay(self.sent_at, REPEAT_DELAY_MS).is_ready()
        {
            for (recipient, offer) in self.repeats.drain(..) {
                height.send(
                    context,
                    [recipient],
                    HeightMessage::BatchOffer { offer, is_repeat: true },
                );
            }
        }
    }

    pub fn handle_offer(
        &mut self,
        context: &mut Context,
        height: &ChunkHeight,
        from: ValidatorId,
        offer: Arc<BatchOffer>,
    ) {
        let (chain, root @ SignedReceiptsRoot { source, .. }) = (&context.chain, offer.root);
        if source.0 >= chain.spec.shard_count()
            || height.duties().get_chunk_producer(source) != from
        {
            return;
        }
        let Entry::Vacant(entry) = self.offers.entry(source) else { return };
        let entry = entry.insert(None);
        let Some(delivery) = Arc::unwrap_or_clone(offer).delivery else { return };
        if delivery.id == (BatchId { height: height.height(), source, destination: self.shard })
            && delivery.transfers.len() <= MAX_OFFERED_TRANSFERS
            && root.verify(&chain.spec, height.height(), from)
            && let Ok(batch) = VerifiedBatch::new(&chain.spec, delivery, &root.receipts_root)
        {
            *entry = Some((root, Arc::new(batch)));
        } else {
            context.ban_peer(from, "invalid batch offer");
        }
    }

    /// Returns the batches of the sources whose chunks the block will probably include, once all of
    /// these have sent their offers or the cutoff has passed.
    pub(super) fn poll_batches(
        &self,
        context: &mut Context,
        height: &ChunkHeight,
        replica: &impl ChunkSource,
        recipients: &Recipients,
    ) -> Option<Vec<Arc<VerifiedBatch>>> {
        let is_trusted = |context: &Context, source| {
            let producer = height.duties().get_chunk_producer(source);
            !replica.skips_offers(producer)
                && !context.peers.is_banned(&context.timers, producer.into())
        };
        let own_delay = find_delay(height, self.shard).unwrap_or(u8::MAX);
        let is_expected = |context: &Context, source| {
            is_trusted(context, source)
                && find_delay(height, source).is_some_and(|delay| delay <= own_delay)
        };
        let is_awaited = |source| {
            !self.offers.contains_key(&source)
                && is_expected(context, source)
                && !recipients.unreachable.contains(&height.duties().get_chunk_producer(source))
        };
        // A late shard waits only during its lead, because any further delay shrinks its chunks.
        let cutoff_share = if own_delay == 0 { CUTOFF_TIMEOUT_SHARE } else { 0.0 };
        let cutoff = height.start + (height.get_deadline() - height.start).mul_f64(cutoff_share);
        if context.chain.spec.iter_shards().any(is_awaited)
            && context.timers.poll_deadline(cutoff).is_pending()
        {
            return None;
        }
        let offers = self.offers.values().flatten();
        let expected = offers.filter(|(root, _)| is_expected(context, root.source));
        Some(expected.map(|(_, batch)| batch.clone()).collect())
    }

    pub(super) fn find_batch(&self, id: BatchId) -> Option<&VerifiedBatch> {
        let (_, batch) = self.offers.get(&id.source)?.as_ref()?;
        (batch.batch().id == id).then_some(batch)
    }

    /// Shows the shard's replicas each signed root that the head's block contradicts. It does
    /// nothing unless that is the block of `height` and has a chunk of the shard.
    pub fn report_broken_offers(&self, context: &mut Context, height: &ChunkHeight) {
        let recent = context.chain.recent_blocks.back();
        let Some(recent) = recent.filter(|recent| {
            recent.duties.height() == height.height()
                && recent.finalized.block.body.find_chunk(self.shard).is_some()
        }) else {
            return;
        };
        let is_broken = |root: &SignedReceiptsRoot| {
            let chunk = recent.finalized.block.body.find_chunk(root.source);
            chunk.is_none_or(|chunk| chunk.header.receipts_root != root.receipts_root)
        };
        let roots = self.offers.values().flatten().map(|&(root, _)| root);
        let roots = Vec::from_iter(roots.filter(is_broken));
        if !roots.is_empty() {
            let replicas = context.chain.head.placement().get_replicas(self.shard).to_vec();
            context
                .send_at_height(replicas, HeightMessage::BrokenOffers { shard: self.shard, roots });
        }
    }
}

/// Returns how many blocks late the parent block includes a chunk of `shard`, if it includes one.
fn find_delay(height: &ChunkHeight, shard: ShardId) -> Option<u8> {
    // A node that has just started lacks the block.
    let delay = height.recent_blocks.last().and_then(|block| block.body.find_chunk(shard));
    let is_included = height.parent.ledger().shards()[shard.as_index()].last_chunk.height
        == height.parent.height();
    is_included.then(|| delay.map_or(0, |chunk| chunk.header.delay_blocks))
}
