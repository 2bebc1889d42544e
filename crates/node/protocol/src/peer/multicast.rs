//! Bulk data for all replicas of a shard, which crosses each region boundary once.
//!
//! The origin sends it to the replicas of its own region, and in each other region to the one that
//! produces a chunk next, which needs it first. That replica passes it on. It is signed, so the
//! others treat it as a message from the origin. Those whose relay fails fetch what they need.

use std::collections::BTreeSet;
use std::sync::Arc;

use basalt_types::{
    Chunk, Hash, HashDomain, Height, PublicKey, ReceiptDelivery, ShardId, Signature,
    SignedTransaction, ValidatorId,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Message, context::Context};

/// A relayed copy is ignored if its height differs more from the recipient's, which limits replays.
const MAX_AGE_BLOCKS: u64 = 2;

/// The data of a [`Multicast`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum MulticastContent {
    /// A producer's chunk, with the credit batches that it applies.
    Chunk { chunk: Arc<Chunk>, receipts: Vec<ReceiptDelivery> },
    /// As in [`Message::Transactions`].
    Transactions(Vec<(SignedTransaction, PublicKey)>),
    /// Credit batches of chunks that are not final yet. Sent only under the credit overlay.
    Receipts(Vec<ReceiptDelivery>),
}

/// A message from one replica of `shard` to all others.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Multicast {
    pub origin: ValidatorId,
    pub height: Height,
    pub shard: ShardId,
    pub content: MulticastContent,
}

impl Multicast {
    fn compute_digest(&self, context: &Context) -> Hash {
        Hash::from_value(HashDomain::Multicast, &(context.chain.spec.signing_domain(), self))
    }

    /// Returns the equivalent messages from the origin.
    pub fn into_messages(self) -> Vec<Message> {
        match self.content {
            MulticastContent::Chunk { chunk, receipts } => {
                vec![Message::Receipts(receipts), Message::Chunks(vec![chunk])]
            }
            MulticastContent::Receipts(receipts) => vec![Message::Receipts(receipts)],
            MulticastContent::Transactions(transactions) => {
                vec![Message::Transactions { shard: self.shard, transactions }]
            }
        }
    }
}

impl Context {
    /// Sends `content` to the other replicas of `shard`.
    pub fn send_multicast(&mut self, shard: ShardId, content: MulticastContent) {
        let (head, identity, height) =
            (&self.chain.head, self.chain.identity(), self.chain.height());
        let replicas = head.placement().get_replicas(shard);
        let get_region = |id| head.topology().get_region_index(id);
        let producers = (1..=replicas.len() as u64)
            .map(|offset| head.predict_chunk_producer(shard, height.saturating_add(offset)));
        let mut regions = BTreeSet::from([get_region(identity.id)]);
        let candidates = producers.chain(replicas.iter().copied());
        let mut recipients =
            Vec::from_iter(candidates.filter(|&id| regions.insert(get_region(id))));
        recipients.extend(self.list_local_replicas(shard));

        let multicast = Multicast { origin: identity.id, height, shard, content };
        let signature = (recipients.len() + 1 < replicas.len())
            .then(|| identity.network_key.sign(&multicast.compute_digest(self)));
        self.send(recipients, Message::Multicast { multicast, signature });
    }

    /// Passes `multicast` on if this node is its region's relay, and returns whether it is authentic.
    pub fn accept_multicast(
        &mut self,
        from: ValidatorId,
        multicast: &Multicast,
        signature: Option<Signature>,
    ) -> bool {
        let (head, Multicast { origin, shard, height, .. }) = (&self.chain.head, multicast);
        let Some(own_id) = self.chain.validator_id() else { return false };
        if shard.0 >= self.chain.spec.shard_count()
            || ![own_id, from, *origin]
                .iter()
                .all(|id| head.placement().get_replicas(*shard).contains(id))
        {
            return false;
        }
        if from == *origin {
            if head.topology().get_region_index(from) != head.topology().get_region_index(own_id) {
                let message = Message::Multicast { multicast: multicast.clone(), signature };
                self.send(self.list_local_replicas(*shard), message);
            }
            return true;
        }
        // A relay does not verify the signature, so an invalid one is no evidence against it.
        let origin_key = &head.validators().get_validator(*origin).network_key;
        // A replica that lags still needs the batches of later heights, and nothing else.
        let is_needed_later = *height > self.chain.height()
            && matches!(multicast.content, MulticastContent::Receipts(_));
        (is_needed_later || height.0.abs_diff(self.chain.height().0) <= MAX_AGE_BLOCKS)
            && signature.is_some_and(|signature| {
                origin_key.verify(&multicast.compute_digest(self), &signature)
            })
    }

    /// Returns the other replicas of `shard` in this node's region.
    fn list_local_replicas(&self, shard: ShardId) -> Vec<ValidatorId> {
        let (head, own_id) = (&self.chain.head, self.chain.identity().id);
        let get_region = |id| head.topology().get_region_index(id);
        let replicas = head.placement().get_replicas(shard).iter().copied();
        replicas.filter(|&id| id != own_id && get_region(id) == get_region(own_id)).collect()
    }
}
