//! What a transaction costs a chunk and a replica.
//!
//! The chunk builder, the segment builder and the mempool all derive it from the transaction's accesses
//! with [`count_access_bytes`]. The mempool can only estimate the Merkle paths, which it adds itself.

use basalt_ledger::{Account, HoldList, SigningKey, TransactionRules};
use basalt_types::encoding::count_encoded_bytes;
use basalt_types::{
    AccountId, ChainSpec, KeySignature, Leg, Operation, SignedTransaction, Transaction,
};
use foldhash::HashMap;
use smallvec::SmallVec;

use crate::partial_state::AccessDepth;
use crate::witness_size::HASH_BYTES;
use crate::{MemoryBytes, ParentState, WitnessBytes};

/// The typical size of a leaf that has only its authority's hash and its balances.
pub const RECIPIENT_LEAF_BYTES: WitnessBytes = WitnessBytes(40);
/// The memory of a plain transfer in a mempool, with its share of the indexes.
pub const TRANSFER_MEMORY_BYTES: MemoryBytes = MemoryBytes(650);
/// What a mempool's entry and totals add for each leg: its credit, balance, debit and leaves.
const INDEX_BYTES_PER_LEG: usize = 160;
/// An upper bound on the boxed terms of an operation without its legs, or on a key set.
const MAX_TERMS_BYTES: usize = 320;

/// Returns what an access to `depth` adds to a witness that has `account` to the previous depth.
#[inline]
pub(crate) fn count_access_bytes(
    account: &Account,
    depth: AccessDepth,
    has_records: bool,
) -> usize {
    match depth {
        AccessDepth::Balances => HASH_BYTES + count_encoded_bytes(&account.balances),
        // The full authority replaces its hash.
        AccessDepth::Authority => account.authority.count_packed_bytes(has_records) - HASH_BYTES,
        AccessDepth::Holds => {
            account.authority.find_holds().map_or(0, HoldList::count_content_bytes)
        }
    }
}

/// Returns the bytes of the copies of `transaction` that its deliveries have beyond the first. They are not
/// in the witness, but share its limit of `max_witness_bytes`.
pub(crate) fn count_copied_bytes(spec: &ChainSpec, transaction: &Transaction) -> usize {
    if transaction.operation.find_legs().is_none() {
        return 0;
    }
    let shard = spec.get_shard(transaction.from);
    let shards = transaction.list_credits().map(|credit| spec.get_shard(credit.account));
    let mut destinations = SmallVec::<[_; 16]>::from_iter(shards.filter(|&one| one != shard));
    destinations.sort_unstable();
    destinations.dedup();
    destinations.len().saturating_sub(1) * count_encoded_bytes(transaction)
}

fn count_legs(signed: &SignedTransaction) -> usize {
    signed.transaction.operation.find_legs().map_or(0, |legs| legs.len())
}

fn count_listed_signatures(signed: &SignedTransaction) -> usize {
    Some(signed.signatures.as_slice().len()).filter(|&count| count > 1).unwrap_or(0)
}

/// Returns an upper bound on the heap memory of the decoded `signed`. A plain transfer has none.
pub fn count_heap_bytes(signed: &SignedTransaction) -> MemoryBytes {
    let has_terms = !matches!(signed.transaction.operation, Operation::Transfer { .. });
    // A decoded list grows by doubling.
    let signature_capacity = count_listed_signatures(signed).next_power_of_two() & !1;
    MemoryBytes(
        usize::from(has_terms) * MAX_TERMS_BYTES
            + count_legs(signed) * (size_of::<Leg>() + size_of::<u64>())
            + signature_capacity * size_of::<KeySignature>(),
    )
}

/// Returns the memory of `signed` during its verification and in a mempool.
pub fn estimate_memory_bytes(signed: &SignedTransaction) -> MemoryBytes {
    let index_bytes = count_legs(signed) * INDEX_BYTES_PER_LEG
        + count_listed_signatures(signed) * size_of::<SigningKey>();
    TRANSFER_MEMORY_BYTES + count_heap_bytes(signed) + MemoryBytes(index_bytes)
}

/// A part of an account that a witness has once, however many transactions access it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SharedKey(AccountId, AccessDepth);

impl SharedKey {
    /// Returns whether this is the leaf itself, which also needs a Merkle path.
    pub fn has_path(self) -> bool {
        self.1 == AccessDepth::Balances
    }
}

/// The cost of one transaction, without Merkle paths and the proof of its payment id.
#[derive(Clone, Debug, Default)]
pub struct TransactionCost {
    /// The transaction itself.
    pub own_bytes: WitnessBytes,
    /// The leaf of its sender, with the authority and any accessed holds.
    pub sender_bytes: WitnessBytes,
    /// The distinct parts of the shard's other accounts that it accesses.
    pub shared_parts: Box<[(SharedKey, WitnessBytes)]>,
    /// Its copies for further destinations. They count only toward `max_witness_bytes`.
    pub copied_bytes: WitnessBytes,
    /// See [`estimate_memory_bytes`].
    pub memory_bytes: MemoryBytes,
}

impl TransactionCost {
    /// Returns the bytes that the transaction needs in an otherwise empty chunk.
    pub(crate) fn count_unshared_bytes(&self) -> WitnessBytes {
        self.own_bytes + self.sender_bytes + self.shared_parts.iter().map(|part| part.1).sum()
    }
}

/// Computes costs on one state. It measures each account once, because an authority can have 10 kB.
pub struct CostEstimator<'a> {
    spec: &'a ChainSpec,
    state: &'a ParentState<'a>,
    sizes: HashMap<SharedKey, WitnessBytes>,
}

impl<'a> CostEstimator<'a> {
    /// Creates an estimator for the transactions of the shard of `state`.
    pub fn new(spec: &'a ChainSpec, state: &'a ParentState<'a>) -> Self {
        Self { spec, state, sizes: HashMap::default() }
    }

    /// Returns the cost of `signed`.
    pub fn estimate_cost(&mut self, signed: &SignedTransaction) -> TransactionCost {
        let (Self { spec, state, sizes }, from) = (self, signed.transaction.from);
        let (mut sender_parts, mut shared_parts) = (SmallVec::<[_; 3]>::new(), Vec::new());
        signed.transaction.visit_accesses(|access| {
            let Some((account, depth)) = AccessDepth::from_access(access) else { return };
            let Some(index) = state.find_leaf_index(spec, account) else { return };
            for key in [AccessDepth::Balances, depth].map(|depth| SharedKey(account, depth)) {
                let parts = if account == from { &sender_parts[..] } else { &shared_parts[..] };
                if parts.iter().any(|&(other, _)| other == key) {
                    continue;
                }
                let measure_part =
                    || WitnessBytes(count_access_bytes(state.get_leaf(index), key.1, true));
                let byte_count = match (key.1, depth) {
                    // Reading a recipient's leaf would cost a cache miss.
                    (_, AccessDepth::Balances) => RECIPIENT_LEAF_BYTES,
                    (AccessDepth::Balances, _) => measure_part(),
                    _ => *sizes.entry(key).or_insert_with(measure_part),
                };
                match account == from {
                    true => sender_parts.push((key, byte_count)),
                    false => shared_parts.push((key, byte_count)),
                }
            }
        });
        TransactionCost {
            own_bytes: WitnessBytes(count_encoded_bytes(signed)),
            sender_bytes: sender_parts.iter().map(|part| part.1).sum(),
            shared_parts: shared_parts.into(),
            copied_bytes: WitnessBytes(count_copied_bytes(spec, &signed.transaction)),
            memory_bytes: estimate_memory_bytes(signed),
        }
    }
}
