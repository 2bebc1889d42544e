//! The memory that decoded values occupy, for [reservations](crate::concurrency::ReadMemory) and caches.

use basalt_api::{AccountHistoryProof, BatchDetails, BatchTransfer, RecordEvidence};
use basalt_types::encoding::count_encoded_bytes;
use basalt_types::{
    Amount, Chunk, CreditDetails, KeySignature, Leg, Operation, Payment, ReceiptDelivery,
    Settlement, SignedTransaction, Transaction,
};
use basalt_verify::{
    AccountEvent, MAX_LISTING_EVENT_BYTES, count_max_credit_events, count_max_transaction_events,
};

/// What the allocator and the padding add to each allocation.
const ALLOCATION_BYTES: usize = 24;

pub(crate) trait DecodedSize {
    /// Returns the size of the value's own allocations.
    fn count_heap_bytes(&self) -> usize;
}

impl<T: DecodedSize> DecodedSize for [T] {
    fn count_heap_bytes(&self) -> usize {
        size_of_val(self) + self.iter().map(T::count_heap_bytes).sum::<usize>()
    }
}

impl<T: DecodedSize> DecodedSize for Vec<T> {
    fn count_heap_bytes(&self) -> usize {
        self.as_slice().count_heap_bytes()
    }
}

impl DecodedSize for Transaction {
    fn count_heap_bytes(&self) -> usize {
        let operation = &self.operation;
        let reference_bytes = operation.find_reference().map_or(0, |text| text.as_str().len());
        let leg_bytes = size_of::<Leg>() + size_of::<Amount>();
        reference_bytes
            + match (operation, operation.find_hold_terms()) {
                (Operation::Transfer { .. }, _) => 0,
                (Operation::Payment(payment), _) => {
                    size_of::<Payment>() + size_of_val(&payment.legs[..]) + 2 * ALLOCATION_BYTES
                }
                (_, Some(terms)) => {
                    size_of::<Settlement>() + terms.legs.len() * leg_bytes + 3 * ALLOCATION_BYTES
                }
                _ => count_encoded_bytes(operation),
            }
    }
}

impl DecodedSize for SignedTransaction {
    fn count_heap_bytes(&self) -> usize {
        // A single signature is inline.
        let signature_bytes = size_of_val(self.signatures.as_slice());
        self.transaction.count_heap_bytes()
            + signature_bytes.saturating_sub(size_of::<KeySignature>())
    }
}

impl DecodedSize for Chunk {
    fn count_heap_bytes(&self) -> usize {
        let body = &self.body;
        body.incoming.iter().map(|batch| size_of_val(&batch.credits[..])).sum::<usize>()
            + body.transactions.count_heap_bytes()
            + size_of_val(&body.outcomes[..])
            + size_of_val(&body.records[..])
    }
}

impl DecodedSize for CreditDetails {
    fn count_heap_bytes(&self) -> usize {
        self.batches.count_heap_bytes()
    }
}

impl DecodedSize for ReceiptDelivery {
    fn count_heap_bytes(&self) -> usize {
        self.transfers.count_heap_bytes()
    }
}

impl DecodedSize for BatchTransfer {
    fn count_heap_bytes(&self) -> usize {
        match self {
            Self::Omitted(_) => 0,
            Self::Listed(transfer) => transfer.count_heap_bytes(),
        }
    }
}

impl DecodedSize for BatchDetails {
    fn count_heap_bytes(&self) -> usize {
        self.transfers.count_heap_bytes()
    }
}

impl DecodedSize for RecordEvidence {
    fn count_heap_bytes(&self) -> usize {
        let transactions = self.transactions.iter().map(|(one, _)| one.count_heap_bytes());
        size_of_val(&self.proof.record.items[..])
            + size_of_val(&self.transactions[..])
            + transactions.sum::<usize>()
            + self.details.count_heap_bytes()
    }
}

/// Returns an upper bound on the memory that reading `proof` adds.
pub(crate) fn estimate_listing_bytes(proof: &AccountHistoryProof) -> usize {
    let heights = proof.from_height..=proof.to_height;
    let listed = proof.records.iter().filter(|record| heights.contains(&record.entry.height));
    let transactions = listed.flat_map(|record| &record.evidence.transactions);
    let own_count: usize =
        transactions.map(|(one, outcome)| count_max_transaction_events(one, *outcome)).sum();
    let records = proof.records.iter().map(|record| &record.evidence);
    let details = records.clone().flat_map(|evidence| &evidence.details);
    let details = details.chain(proof.leaf.iter().flat_map(|leaf| &leaf.details));
    let transfers = details.flat_map(|batch| &batch.transfers).filter_map(|one| match one {
        BatchTransfer::Omitted(_) => None,
        BatchTransfer::Listed(transfer) => Some(transfer),
    });
    (own_count + count_max_credit_events(transfers)) * MAX_LISTING_EVENT_BYTES
        + records.map(RecordEvidence::count_heap_bytes).sum::<usize>()
}

/// Returns the size of `events` with their transactions, which adjacent events share.
pub(crate) fn count_event_bytes<'a>(events: impl IntoIterator<Item = &'a AccountEvent>) -> usize {
    let mut previous_id = None;
    let count_bytes = |event: &AccountEvent| {
        let is_shared = previous_id.replace(event.id.hash) == Some(event.id.hash);
        let transaction_bytes = || size_of::<Transaction>() + event.transaction.count_heap_bytes();
        size_of::<AccountEvent>() + if is_shared { 0 } else { transaction_bytes() }
    };
    events.into_iter().map(count_bytes).sum()
}
