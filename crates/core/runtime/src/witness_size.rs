//! Upper bounds on witness size: while a chunk is built, and for the mandatory credits of a genesis.

use basalt_ledger::TransactionRules;
use basalt_trie::{ProofSizeCounter, count_max_proof_hashes, count_path_hashes};
use basalt_types::ed25519::SignatureHint;
use basalt_types::encoding::count_encoded_bytes;
use basalt_types::{
    ChainSpec, Chunk, Credit, Currency, Feature, Genesis, Height, MAX_ACCOUNTS_PER_SHARD,
    MAX_CHUNK_ITEMS, ProtocolVersion, SignedTransaction,
};
use smallvec::SmallVec;

use crate::cost::count_access_bytes;
use crate::partial_state::AccessDepth;
use crate::segments::{SEGMENT_CREDITS, count_max_part_bytes};
use crate::witness::{count_receipt_proof_hashes, pack_credit, pack_pointer};
use crate::{CreditLimits, ParentState};

pub(crate) const HASH_BYTES: usize = 32;
/// Maximum size of the varint of a demand or of an inbox index.
pub(crate) const MAX_U16_VARINT_BYTES: usize = 3;
/// Maximum size of a credit without its amount: the leaf index and the currency.
const MAX_CREDIT_KEY_BYTES: usize = 5;
/// Maximum size of the version, height, shard, batch count, transaction count and pruning flag.
const MAX_PREAMBLE_BYTES: usize = 1 + 9 + 2 + 3 + 3 + 1;
/// Maximum size of the tag and the count of the signature hints.
const MAX_HINTS_PREAMBLE_BYTES: usize = 1 + 5;
/// Maximum size of a leaf's `last_record_height`.
const MAX_POINTER_BYTES: usize = 10;

/// Returns the size limit of a witness of `version`. It exceeds the genesis's `max_witness_bytes` by
/// the record pointers of the mandatory credits, which therefore fit under every valid genesis.
pub fn get_max_witness_bytes(spec: &ChainSpec, version: ProtocolVersion) -> u32 {
    let pointer_count = match version.has(Feature::AccountRecords) {
        true => CreditLimits::new(spec.genesis(), version).get_max_mandatory_credits(),
        false => 0,
    };
    spec.parameters().max_witness_bytes + pointer_count * MAX_POINTER_BYTES as u32
}

/// Returns the usual size of one of `credit_count` credits to random leaves among `leaf_count`.
pub(crate) fn estimate_credit_bytes(leaf_count: u32, credit_count: usize) -> usize {
    /// The credit itself, and the recipient's authority hash and balances.
    const CREDIT_AND_LEAF_BYTES: usize = 2 * HASH_BYTES;
    let unshared_levels = (leaf_count as usize / credit_count.max(1)).max(1).ilog2();
    CREDIT_AND_LEAF_BYTES + unshared_levels as usize * HASH_BYTES
}

/// Returns false if the size of the untrusted `chunk` shows that no valid witness has it. It also does
/// for more credits than a chunk applies in practice, so the caller may only postpone work on it.
pub fn may_fit_witness(spec: &ChainSpec, Chunk { header, body }: &Chunk) -> bool {
    let credit_count: usize = body.incoming.iter().map(|batch| batch.credits.len()).sum();
    // A witness has the key or the authority's hash of each changed account.
    let min_bytes = count_encoded_bytes(&body.transactions).max(body.records.len() * HASH_BYTES);
    credit_count <= MAX_CHUNK_ITEMS
        && min_bytes <= get_max_witness_bytes(spec, header.version) as usize
}

fn count_max_empty_witness_bytes(shard_count: usize) -> usize {
    MAX_PREAMBLE_BYTES + shard_count * MAX_U16_VARINT_BYTES + HASH_BYTES
}

/// Returns the maximum size of a batch without its credits.
fn count_batch_overhead_bytes(proof_hash_count: usize) -> usize {
    MAX_U16_VARINT_BYTES + (1 + proof_hash_count) * HASH_BYTES
}

/// An upper bound on the size of the witness of the batches and transactions added so far.
pub(crate) struct WitnessSizeCounter<'a> {
    spec: &'a ChainSpec,
    state: &'a ParentState<'a>,
    /// The size of everything except the state proof.
    item_bytes: usize,
    /// The size of the hint of one signature, or 0 without hints.
    hint_bytes: usize,
    /// The execution height, if leaves have record pointers.
    record_height: Option<Height>,
    proof: ProofSizeCounter,
    /// The leaves that the current item added, for removal if it does not fit.
    added_indexes: Vec<u32>,
}

impl<'a> WitnessSizeCounter<'a> {
    pub fn new(
        spec: &'a ChainSpec,
        state: &'a ParentState<'a>,
        has_hints: bool,
        record_height: Option<Height>,
    ) -> Self {
        Self {
            spec,
            state,
            item_bytes: count_max_empty_witness_bytes(spec.shard_count().into())
                + usize::from(has_hints) * MAX_HINTS_PREAMBLE_BYTES,
            hint_bytes: usize::from(has_hints) * size_of::<SignatureHint>(),
            record_height,
            proof: ProofSizeCounter::new(state.leaf_count()),
            added_indexes: Vec::new(),
        }
    }

    pub fn byte_count(&self) -> usize {
        self.item_bytes + self.proof.hash_count() * HASH_BYTES
    }

    /// Adds a batch with `credits` and `part_bytes` for the proof of their segments, if the witness
    /// stays within `max_bytes`. Returns whether it did.
    pub fn try_add_batch(
        &mut self,
        credits: &[Credit],
        part_bytes: usize,
        max_bytes: usize,
    ) -> bool {
        let path_hash_count = count_receipt_proof_hashes(self.spec, self.state.shard());
        self.try_add_credits(
            credits,
            count_batch_overhead_bytes(path_hash_count) + part_bytes,
            max_bytes,
        )
    }

    /// Adds `credits` and `other_bytes` if the witness stays within `max_bytes`, and returns whether it did.
    pub fn try_add_credits(
        &mut self,
        credits: &[Credit],
        other_bytes: usize,
        max_bytes: usize,
    ) -> bool {
        let (spec, state) = (self.spec, self.state);
        let credit_bytes: usize =
            credits.iter().map(|credit| count_encoded_bytes(&pack_credit(spec, credit))).sum();
        let indexes =
            credits.iter().filter_map(|credit| state.find_leaf_index(spec, credit.account));
        self.try_add_item(other_bytes + credit_bytes, indexes, max_bytes)
    }

    /// Adds `byte_count` if the witness stays within `max_bytes`, and returns whether it did.
    pub fn try_add_bytes(&mut self, byte_count: usize, max_bytes: usize) -> bool {
        self.try_add_item(byte_count, std::iter::empty(), max_bytes)
    }

    /// Adds `signed` if the witness stays within `max_bytes`, and returns whether it did.
    /// `has_access` tells whether the witness already has a leaf index to a depth above its balances.
    pub fn try_add_transaction(
        &mut self,
        signed: &SignedTransaction,
        has_access: impl Fn(u32, AccessDepth) -> bool,
        payment_proof_bytes: usize,
        max_bytes: usize,
    ) -> bool {
        let hint_bytes = self.hint_bytes * signed.signatures.as_slice().len();
        let mut item_bytes = count_encoded_bytes(signed) + hint_bytes + payment_proof_bytes;
        let (spec, state, mut indexes) = (self.spec, self.state, SmallVec::<[u32; 2]>::new());
        signed.transaction.visit_accesses(|access| {
            let Some((account, depth)) = AccessDepth::from_access(access) else {
                return indexes.push(state.leaf_count() - 1);
            };
            let Some(index) = state.find_leaf_index(spec, account) else { return };
            if depth == AccessDepth::Balances {
                indexes.push(index);
            } else if !has_access(index, depth) {
                let has_records = self.record_height.is_some();
                item_bytes += count_access_bytes(state.get_leaf(index), depth, has_records);
                indexes.push(index);
            }
        });
        self.try_add_item(item_bytes, indexes.into_iter(), max_bytes)
    }

    fn try_add_item(
        &mut self,
        mut item_bytes: usize,
        leaf_indexes: impl Iterator<Item = u32>,
        max_bytes: usize,
    ) -> bool {
        if self.byte_count() + item_bytes > max_bytes {
            return false;
        }
        self.added_indexes.clear();
        self.added_indexes.extend(leaf_indexes.filter(|&index| self.proof.insert(index)));
        for &index in &self.added_indexes {
            let account = self.state.get_leaf(index);
            let pointer =
                self.record_height.map(|height| pack_pointer(height, account.last_record_height));
            item_bytes += count_access_bytes(account, AccessDepth::Balances, pointer.is_some())
                + pointer.map_or(0, |pointer| count_encoded_bytes(&pointer));
        }
        if self.byte_count() + item_bytes > max_bytes {
            self.added_indexes.iter().for_each(|&index| self.proof.remove(index));
            return false;
        }
        self.item_bytes += item_bytes;
        true
    }
}

/// A genesis under which a shard could be unable to build any valid chunk.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "mandatory credits can need a witness of {required_bytes} bytes, but max_witness_bytes is \
     {max_witness_bytes}; raise it, or lower min_applied_credits or max_batch_credits"
)]
#[allow(missing_docs)]
pub struct WitnessLimitError {
    pub required_bytes: usize,
    pub max_witness_bytes: u32,
}

/// Returns an upper bound on the witness of a chunk that applies only its mandatory batches.
///
/// The bound assumes a full shard, the most batches and credits that can be mandatory, and distinct
/// recipients that each hold the whole supply of every currency.
pub fn compute_max_mandatory_witness_bytes(genesis: &Genesis) -> usize {
    count_max_mandatory_witness_bytes(genesis, CreditLimits::new(genesis, genesis.version))
}

/// Like [`compute_max_mandatory_witness_bytes`], with `limits` in place of those of `genesis`.
pub(crate) fn count_max_mandatory_witness_bytes(genesis: &Genesis, limits: CreditLimits) -> usize {
    let max_credit_count = limits.get_max_mandatory_credits() as usize;
    let whole_bytes = count_max_credit_witness_bytes(genesis, limits, max_credit_count);
    // The limits of an earlier genesis are fixed. The parts below fit its bound too, unless it has
    // a `max_batch_credits` below every default.
    if !genesis.version.has(Feature::SegmentProofBound) {
        return whole_bytes;
    }
    // Divisible batches make at most `min_applied_credits` mandatory, rounded up to a segment. Each
    // source can have a batch that an earlier chunk began, and this chunk can begin one more.
    let credit_count = max_credit_count.min(limits.min_applied_credits as usize + SEGMENT_CREDITS);
    let part_bytes = genesis.shards.len() * count_max_part_bytes(limits.max_batch_credits.into());
    whole_bytes.max(count_max_credit_witness_bytes(genesis, limits, credit_count) + part_bytes)
}

/// Returns an upper bound on a witness with `credit_count` mandatory credits, without segment proofs.
fn count_max_credit_witness_bytes(
    genesis: &Genesis,
    limits: CreditLimits,
    credit_count: usize,
) -> usize {
    let batch_count = limits.get_max_mandatory_batches(genesis.shards.len());
    let amount_sizes = genesis.currencies.iter().map(|entry| count_encoded_bytes(&entry.supply));
    let credit_bytes = MAX_CREDIT_KEY_BYTES + amount_sizes.clone().max().unwrap_or(0);
    let leaf_bytes = HASH_BYTES + 1 + amount_sizes.sum::<usize>();
    let shard_count = genesis.shards.len();
    count_max_empty_witness_bytes(shard_count)
        + MAX_HINTS_PREAMBLE_BYTES
        + batch_count * count_batch_overhead_bytes(count_path_hashes(shard_count as u32, 0))
        + credit_count * (credit_bytes + leaf_bytes)
        + count_max_proof_hashes(MAX_ACCOUNTS_PER_SHARD, credit_count) * HASH_BYTES
}

/// Checks that the mandatory credits of any chunk fit the `max_witness_bytes` of `genesis`.
pub fn validate_witness_limit(genesis: &Genesis) -> Result<(), WitnessLimitError> {
    check_witness_bytes(genesis, compute_max_mandatory_witness_bytes(genesis))
}

/// Like [`validate_witness_limit`], after the chain of `genesis` has come to have `currencies`.
pub fn validate_added_currencies(
    genesis: &Genesis,
    currencies: &[Currency],
) -> Result<(), WitnessLimitError> {
    let limits = CreditLimits::new(genesis, ProtocolVersion::LATEST);
    let extended = Genesis { currencies: currencies.to_vec(), ..genesis.clone() };
    check_witness_bytes(genesis, count_max_mandatory_witness_bytes(&extended, limits))
}

fn check_witness_bytes(genesis: &Genesis, required_bytes: usize) -> Result<(), WitnessLimitError> {
    let max_witness_bytes = genesis.parameters.max_witness_bytes;
    if required_bytes > max_witness_bytes as usize {
        return Err(WitnessLimitError { required_bytes, max_witness_bytes });
    }
    Ok(())
}
