//! Encoding and validation of witnesses.
//!
//! A witness holds the producer's choices, the touched leaves and proofs, and nothing that follows
//! from these and the parent block. Its last 32 bytes are the chunk hash, which binds the choices
//! that no other rule constrains, such as the demands. Each chunk has exactly one valid witness,
//! apart from an optional prefix of signature hints, whose values cannot change the verdict.

use std::{convert::identity, io};

use basalt_trie::{ProofError, compute_path_roots, compute_root_from_bytes, count_path_hashes};
use basalt_types::ed25519::SignatureHint;
use basalt_types::encoding::{DecodeError, read_varint, write_varint};
use basalt_types::{
    AccountId, ChainSpec, Chunk, ChunkBody, Credit, Hash, HashDomain, Height, ReceiptBatch,
    ShardId, SignedTransaction,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::account::validate_state_root;
use crate::execution::{ChunkInput, apply_chunk};
use crate::hashing::hash_values;
use crate::partial_state::{PartialState, list_leaf_accesses};
use crate::payments::{ChunkPayments, is_pruning_due};
use crate::receipts::validate_receipts_root;
use crate::signatures::verify_signatures;
use crate::witness_size::HASH_BYTES;
use crate::{
    AccountProofError, BatchError, ChunkContext, ExecutionError, HeaderError, InboxEntry,
    append_encoded,
};

/// The first byte of a witness.
pub const WITNESS_VERSION: u8 = 1;
/// The first byte of the prefix of hints. Their count and the hints follow.
const HINTS_TAG: u8 = 0xff;

/// A witness that does not prove a valid chunk.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum WitnessError {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("the witness has version {version}, expected {WITNESS_VERSION}")]
    Version { version: u8 },
    #[error("inbox index {index} is out of order or not below batch_count {batch_count}")]
    InboxIndex { index: u32, batch_count: usize },
    #[error("hint_count {hint_count} exceeds transaction_count {transaction_count}")]
    SurplusHints { hint_count: usize, transaction_count: u32 },
    #[error(transparent)]
    Batch(#[from] BatchError),
    #[error("invalid state proof: {0}")]
    StateProof(#[from] AccountProofError),
    #[error(transparent)]
    Header(#[from] HeaderError),
    #[error(transparent)]
    Execution(#[from] ExecutionError),
}

impl From<io::Error> for WitnessError {
    fn from(error: io::Error) -> Self {
        Self::Malformed(DecodeError(error.to_string()))
    }
}

/// A count or an index.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Varint(#[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")] u32);

/// Returns the witness form of `credit`, which names the account by its leaf index.
pub(crate) fn pack_credit(spec: &ChainSpec, credit: &Credit) -> impl BorshSerialize {
    let index = credit.account.get_leaf_index(spec.shard_count()) as u32;
    (Varint(index), credit.currency, credit.amount)
}

/// Returns the index in `inbox` of each batch of `incoming`. Checks the order, the credit counts
/// and that no batch precedes an older one from its source.
fn find_inbox_indexes(
    spec: &ChainSpec,
    inbox: &[InboxEntry],
    incoming: &[ReceiptBatch],
) -> Result<Vec<u32>, ExecutionError> {
    let mut is_source_skipped = vec![false; spec.shard_count().into()];
    let mut indexes = Vec::with_capacity(incoming.len());
    for (index, entry) in (0..).zip(inbox) {
        let Some(batch) = incoming.get(indexes.len()) else { break };
        let is_skipped = &mut is_source_skipped[entry.id.source.as_index()];
        *is_skipped |=
            batch.id != entry.id || batch.credits.len() != usize::from(entry.credit_count);
        if !*is_skipped {
            indexes.push(index);
        }
    }
    match incoming.get(indexes.len()) {
        Some(batch) => Err(ExecutionError::IncomingBatch { id: batch.id }),
        None => Ok(indexes),
    }
}

/// Appends the witness of `input` to `buffer`, except for the state proof and the chunk hash.
/// `receipt_proofs` has the proof of each incoming batch.
pub(crate) fn write_witness(
    buffer: &mut Vec<u8>,
    input: &ChunkInput,
    inbox: &[InboxEntry],
    receipt_proofs: &[&[Hash]],
    payment_proof: &[u8],
    state: &PartialState,
) -> Result<(), ExecutionError> {
    append_encoded(buffer, &(WITNESS_VERSION, input.height, input.shard));
    for &demand in input.credit_demands {
        append_encoded(buffer, &Varint(demand.into()));
    }
    append_encoded(buffer, &Varint(input.incoming.len() as u32));
    let inbox_indexes = find_inbox_indexes(input.spec, inbox, input.incoming)?;
    for ((batch, inbox_index), proof) in
        input.incoming.iter().zip(inbox_indexes).zip(receipt_proofs)
    {
        append_encoded(buffer, &Varint(inbox_index));
        for credit in &batch.credits {
            append_encoded(buffer, &pack_credit(input.spec, credit));
        }
        write_hashes(buffer, &[batch.details_hash]);
        write_hashes(buffer, proof);
    }
    append_encoded(buffer, &Varint(input.transactions.len() as u32));
    input.transactions.iter().for_each(|transaction| append_encoded(buffer, transaction));
    if is_pruning_due(input.spec, &input.before.payments) {
        append_encoded(buffer, &input.is_pruning);
    }
    buffer.extend_from_slice(payment_proof);
    for leaf in &state.leaves {
        match state.get_authority(leaf) {
            Some(authority) => append_encoded(buffer, authority),
            None => append_encoded(buffer, &leaf.authority_hash),
        }
        append_encoded(buffer, &leaf.balances);
    }
    Ok(())
}

fn write_hashes(buffer: &mut Vec<u8>, hashes: &[Hash]) {
    hashes.iter().for_each(|hash| buffer.extend_from_slice(&hash.0));
}

/// Returns `witness` with a prefix of `hints`.
pub(crate) fn prepend_hints(witness: &[u8], hints: &[SignatureHint]) -> Vec<u8> {
    let preamble = basalt_types::encoding::encode(&(HINTS_TAG, Varint(hints.len() as u32)));
    [&preamble, hints.as_flattened().as_flattened(), witness].concat()
}

/// Returns the length of the proof of any batch for `destination`.
pub(crate) fn count_receipt_proof_hashes(spec: &ChainSpec, destination: ShardId) -> usize {
    count_path_hashes(spec.shard_count().into(), destination.0.into())
}

/// Returns the exact size of the witness of `input`, for a caller without the receipt proofs.
pub(crate) fn count_witness_bytes(
    input: &ChunkInput,
    inbox: &[InboxEntry],
    state: &PartialState,
    state_proof_hash_count: usize,
    payment_proof: &[u8],
) -> Result<usize, ExecutionError> {
    let proof = vec![Hash::default(); count_receipt_proof_hashes(input.spec, input.shard)];
    let mut buffer = Vec::new();
    let receipt_proofs = vec![proof.as_slice(); input.incoming.len()];
    write_witness(&mut buffer, input, inbox, &receipt_proofs, payment_proof, state)?;
    Ok(buffer.len() + (state_proof_hash_count + 1) * HASH_BYTES)
}

/// Checks `witness_bytes` against `max_witness_bytes`.
pub(crate) fn validate_witness_bytes(
    spec: &ChainSpec,
    witness_bytes: usize,
) -> Result<(), ExecutionError> {
    let max_witness_bytes = spec.parameters().max_witness_bytes;
    if witness_bytes > max_witness_bytes as usize {
        return Err(ExecutionError::WitnessTooLarge { witness_bytes, max_witness_bytes });
    }
    Ok(())
}

/// Re-executes the chunk that `witness` describes on top of `context`, and checks every rule.
/// The witness names its shard, so the caller compares `header.shard` with the expected one.
pub fn validate_witness(context: &ChunkContext, witness: &[u8]) -> Result<Chunk, WitnessError> {
    let ChunkContext { spec, ledger, .. } = context;
    validate_witness_bytes(spec, witness.len())?;
    let mut reader = WitnessReader { spec, remaining: witness };
    let hints = reader.read_hints()?;
    let version = reader.read()?;
    if version != WITNESS_VERSION {
        return Err(WitnessError::Version { version });
    }
    let (height, shard): (Height, ShardId) = reader.read()?;
    if height != ledger.height().next() {
        return Err(HeaderError::Height { actual: height, expected: ledger.height().next() }.into());
    }
    ledger.find_summary(shard)?;
    let demands = spec.iter_shards().map(|_| read_varint(&mut reader.remaining));
    let credit_demands = demands.collect::<io::Result<Vec<u16>>>()?;
    let incoming = reader.read_incoming(shard, &ledger.get_inbox(shard))?;
    let Varint(transaction_count) = reader.read()?;
    if hints.len() > transaction_count as usize {
        return Err(WitnessError::SurplusHints { hint_count: hints.len(), transaction_count });
    }
    let transactions: Vec<SignedTransaction> =
        reader.read_list(transaction_count as usize, identity)?;

    let mut input = ChunkInput::new(context, shard, &credit_demands, &incoming, &transactions);
    input.is_pruning = is_pruning_due(spec, &input.before.payments) && reader.read()?;
    let mut payments =
        ChunkPayments::read_proof(&input, &mut reader.remaining).map_err(ExecutionError::from)?;
    let mut state = reader.read_partial_state(&input)?;
    let proof = reader.read_state_proof(&input, &mut state)?;
    let chunk_hash = basalt_types::encoding::decode(reader.remaining)?;
    let execution = apply_chunk(&input, state, &mut payments, |leaf_count, leaves| {
        compute_root_from_bytes(leaf_count, leaves, proof)
    })?;
    ledger.validate_header(spec, &execution.header)?;
    verify_signatures(&execution.signature_claims, hints)?;
    execution.validate_chunk_hash(chunk_hash)?;
    let body = ChunkBody { incoming, transactions, outcomes: execution.outcomes };
    Ok(Chunk { header: execution.header, body })
}

struct WitnessReader<'a> {
    spec: &'a ChainSpec,
    remaining: &'a [u8],
}

impl<'a> WitnessReader<'a> {
    #[inline]
    fn read<T: BorshDeserialize>(&mut self) -> io::Result<T> {
        T::deserialize(&mut self.remaining)
    }

    fn read_list<Packed: BorshDeserialize, T>(
        &mut self,
        element_count: usize,
        unpack: impl Fn(Packed) -> T,
    ) -> io::Result<Vec<T>> {
        // `element_count` is untrusted, so the input length limits the initial allocation.
        let capacity = element_count.min(self.remaining.len() / size_of::<T>());
        let mut elements = Vec::with_capacity(capacity);
        for _ in 0..element_count {
            elements.push(unpack(self.read()?));
        }
        Ok(elements)
    }

    /// Borrows the next `hash_count` hashes.
    fn read_hashes(&mut self, hash_count: usize) -> io::Result<&'a [[u8; HASH_BYTES]]> {
        let bytes = self.remaining.split_off(..hash_count * HASH_BYTES);
        Ok(bytes.ok_or(io::ErrorKind::UnexpectedEof)?.as_chunks().0)
    }

    /// Borrows the prefix of hints, which may be absent.
    fn read_hints(&mut self) -> io::Result<&'a [SignatureHint]> {
        let Some(remaining) = self.remaining.strip_prefix(&[HINTS_TAG]) else { return Ok(&[]) };
        self.remaining = remaining;
        let Varint(hint_count) = self.read()?;
        Ok(self.read_hashes(2 * hint_count as usize)?.as_chunks().0)
    }

    /// Reads the incoming batches and verifies them against `inbox`.
    fn read_incoming(
        &mut self,
        shard: ShardId,
        inbox: &[InboxEntry],
    ) -> Result<Vec<ReceiptBatch>, WitnessError> {
        let Varint(batch_count) = self.read()?;
        let mut incoming = Vec::with_capacity(inbox.len());
        let (mut paths, mut entries) = (Vec::new(), Vec::new());
        let path_hash_count = count_receipt_proof_hashes(self.spec, shard);
        let mut min_index = 0;
        for _ in 0..batch_count {
            let Varint(index) = self.read()?;
            let entry = inbox.get(index as usize).filter(|_| index >= min_index);
            let entry =
                entry.ok_or(WitnessError::InboxIndex { index, batch_count: inbox.len() })?;
            incoming.push(self.read_batch(entry)?);
            paths.push(self.read_hashes(path_hash_count)?);
            entries.push(entry);
            min_index = index + 1;
        }
        let leaves = hash_values(HashDomain::ReceiptBatch, incoming.iter());
        let roots =
            compute_path_roots(self.spec.shard_count().into(), shard.0.into(), &leaves, &paths);
        for (entry, root) in entries.into_iter().zip(roots) {
            validate_receipts_root(entry.id, root, entry.receipts_root)?;
        }
        find_inbox_indexes(self.spec, inbox, &incoming)?;
        Ok(incoming)
    }

    fn read_batch(&mut self, entry: &InboxEntry) -> Result<ReceiptBatch, WitnessError> {
        let (shard, shard_count) = (entry.id.destination, self.spec.shard_count());
        let credits =
            self.read_list(entry.credit_count.into(), |(Varint(index), currency, amount)| {
                let account = AccountId::from_leaf_index(shard, index, shard_count);
                Credit { account, currency, amount }
            })?;
        Ok(ReceiptBatch { id: entry.id, credits, details_hash: self.read()? })
    }

    /// Reads the leaves that `input` touches.
    fn read_partial_state(&mut self, input: &ChunkInput) -> io::Result<PartialState> {
        let accesses = list_leaf_accesses(input);
        let mut state = PartialState::with_capacity(&accesses);
        for access in accesses {
            let balances = if access.is_sender {
                state.push_account(access.index, self.read()?)
            } else {
                state.push_recipient(access.index, Hash(self.read_hashes(1)?[0]))
            };
            balances.read_in_place(&mut self.remaining)?;
        }
        Ok(state)
    }

    /// Borrows all remaining hashes but the last, and verifies that they prove `state` against the
    /// state root before the chunk.
    fn read_state_proof(
        &mut self,
        input: &ChunkInput,
        state: &mut PartialState,
    ) -> Result<&'a [[u8; HASH_BYTES]], WitnessError> {
        let hash_count = (self.remaining.len() / HASH_BYTES).saturating_sub(1);
        let proof = self.read_hashes(hash_count)?;
        if !state.leaves.is_empty() {
            let leaves = state.compute_leaf_hashes();
            let root = compute_root_from_bytes(input.before.account_count, &leaves, proof);
            validate_state_root(&input.before, root.map_err(AccountProofError::from)?)?;
        } else if hash_count > 0 {
            let error = ProofError::SurplusHashes { hash_count, expected_count: 0 };
            return Err(WitnessError::StateProof(error.into()));
        }
        Ok(proof)
    }
}
