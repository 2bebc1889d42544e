//! The adversary as the source of same-block credits. Its offers have valid proofs and signatures.

use basalt_protocol::{BatchOffer, SignedReceiptsRoot};
use basalt_runtime::{BatchError, VerifiedBatch};
use basalt_types::{
    AccountId, Amount, BatchId, CurrencyId, Hash, Height, Nonce, Operation, ReceiptDelivery,
    Reference, Transaction, ValidatorId,
};
use rand::RngExt;

use super::{Adversary, Behavior};
use crate::derive_network_key;

impl Adversary {
    pub(super) fn forge_offer(
        &mut self,
        producer: ValidatorId,
        height: Height,
        offer: &mut BatchOffer,
        behavior: Behavior,
    ) {
        let id = BatchId { height, source: offer.root.source, destination: offer.destination };
        let transfers = match offer.delivery.take() {
            _ if behavior == Behavior::InventOffers => vec![self.invent_transfer(id)],
            Some(delivery) => delivery.transfers,
            None => return,
        };
        let mut delivery = ReceiptDelivery { id, transfers, proof: Vec::new() };
        // The error shows the root of a proof once that has the right length.
        let root = loop {
            delivery.proof.push(Hash(self.rng.random()));
            let result = VerifiedBatch::new(&self.spec, delivery.clone(), &Hash::default());
            if let Err(BatchError::ReceiptsRoot { actual, .. }) = result {
                break actual;
            }
        };
        offer.root = SignedReceiptsRoot::sign(
            &self.spec,
            &derive_network_key(producer),
            height,
            id.source,
            root,
        );
        offer.delivery = Some(delivery);
    }

    /// Returns a transfer whose credit is valid, or has one of the defects that a credit can have.
    fn invent_transfer(&mut self, id: BatchId) -> Transaction {
        let (leaf_index, currency, amount) = match self.rng.random_range(0..6) {
            0 => (1 << 20, 0, 1),
            1 => (0, 31, 1),
            2 => (0, 0, u64::MAX),
            _ => (0, 0, 1000),
        };
        let [from, to] = [(id.source, 0), (id.destination, leaf_index)].map(|(shard, index)| {
            AccountId::from_leaf_index(shard, index, self.spec.shard_count())
        });
        let (currency, amount, reference) =
            (CurrencyId(currency), Amount(amount), Reference::default());
        let operation = Operation::Transfer { to, currency, amount, reference };
        Transaction { from, replay_key: Nonce(0).into(), expiry_height: id.height, operation }
    }
}
