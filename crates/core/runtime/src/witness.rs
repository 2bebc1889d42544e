//! Encoding and validation of witnesses, which prove a chunk to a committee without the state.
//!
//! A witness holds the producer's choices, the touched leaves and proofs, and nothing that follows
//! from these and the parent block. Its last 32 bytes are the chunk hash, which binds the choices
//! that no other rule constrains, such as the demands. Each chunk has exactly one valid witness,
//! apart from an optional prefix of signature hints, whose values cannot change the verdict.
//!
//! The notation is that of `docs/ledger.md`:
//!
//! ```text
//! optionally: ff || v(hint count) || (x of R || x of the key) for each signature
//! 01 || v(height) || v(shard) || v(demand) for each shard
//! v(batch count) || for each batch, in inbox order:
//!     v(index in the inbox) || (v(leaf index) || v(currency) || v(amount)) for each credit
//!     || details hash || proof to the source's receipts_root
//!   or, for a part of a divisible batch:
//!     v(inbox length + index) || v(first segment) || v(credit count) || the part's credits
//!     || details hash || proof to the source's receipts_root || proof of the part's segments
//! v(transaction count) || each signed transaction
//! if the payment set may be pruned: 01 to prune it, or 00
//! proof of the payment ids against the previous payment set
//! for each touched leaf, by index: (authority of a sender, otherwise P(17, authority)) || balances
//!   or, from version 5 on:
//!     (public key || nonces || v(2 * last_lock_height + 1 if an extension follows) || any extension,
//!      of a signer or of an account to change, otherwise the authority's hash)
//!     || the list of any open holds, if the chunk creates or ends a hold of this sender
//!     || balances || v(height - last_record_height, or 0 without a record)
//! proof of the touched leaves against the previous state_root
//! chunk hash
//! ```
//!
//! The touched leaves are the credited accounts, the signers, the accounts to change, those of ended holds, the existing same-shard recipients,
//! and the last leaf if the chunk has an opening. The validator derives their indexes, the credit
//! count of each whole batch, the outcomes and the header. A missing, surplus or altered byte after
//! the hints makes the witness invalid, as does a size above [`get_max_witness_bytes`].
//! `validate_witness_limit` checks for a genesis that the mandatory credits always fit.
//!
//! A signature hint is two 32-byte little-endian coordinates. It saves a validator without AVX-512
//! IFMA two square roots for each signature. A wrong or absent hint is ignored, but more hints than
//! signatures make the witness invalid.

use std::{cmp::Ordering, convert::identity, io, sync::Arc};

use basalt_trie::{compute_root_from_bytes, count_path_hashes};
use basalt_types::ed25519::SignatureHint;
use basalt_types::encoding::{DecodeError, read_varint, write_varint};
use basalt_types::{
    BatchId, ChainSpec, Chunk, Credit, Hash, Height, ReceiptBatch, ShardId, SignedTransaction,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::execution::{ChunkInput, Execution, apply_chunk};
use crate::partial_state::{Leaf, PartialState, list_leaf_accesses};
use crate::payments::{ChunkPayments, ProvedTree, is_pruning_due};
use crate::signatures::verify_remaining_signatures;
use crate::witness_reader::WitnessReader;
use crate::witness_size::{HASH_BYTES, get_max_witness_bytes};
use crate::{
    AccountProofError, BatchError, ChunkContext, ExecutionError, HeaderError, InboxEntry,
    VerifiedSegment, append_encoded,
};

/// The first byte of a witness.
pub const WITNESS_VERSION: u8 = 1;
/// The first byte of the prefix of hints. Their count and the hints follow.
pub(crate) const HINTS_TAG: u8 = 0xff;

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
    #[error("hint_count {hint_count} exceeds signature_count {signature_count}")]
    SurplusHints { hint_count: usize, signature_count: usize },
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
pub(crate) struct Varint(
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")] pub u32,
);

/// Returns the witness form of `credit`, which names the account by its leaf index.
pub(crate) fn pack_credit(spec: &ChainSpec, credit: &Credit) -> impl BorshSerialize {
    let index = credit.account.get_leaf_index(spec.shard_count()) as u32;
    (Varint(index), credit.currency, credit.amount)
}

/// Returns the index in `inbox` of each batch of `incoming`. Checks the order, the credit counts
/// and that no batch precedes an older one from its source. Only `partial_batch` lacks credits.
pub(crate) fn find_inbox_indexes(
    spec: &ChainSpec,
    inbox: &[InboxEntry],
    incoming: &[ReceiptBatch],
    partial_batch: Option<BatchId>,
) -> Result<Vec<u32>, ExecutionError> {
    let mut is_source_skipped = vec![false; spec.shard_count().into()];
    let mut indexes = Vec::with_capacity(incoming.len());
    for (index, entry) in (0..).zip(inbox) {
        let Some(batch) = incoming.get(indexes.len()) else { break };
        let is_skipped = &mut is_source_skipped[entry.id.source.as_index()];
        let is_partial = partial_batch == Some(entry.id);
        let expected_order = if is_partial { Ordering::Less } else { Ordering::Equal };
        *is_skipped |= batch.id != entry.id
            || batch.credits.len().cmp(&entry.credit_count.into()) != expected_order;
        if !*is_skipped {
            indexes.push(index);
        }
        *is_skipped |= is_partial;
    }
    match incoming.get(indexes.len()) {
        Some(batch) => Err(ExecutionError::IncomingBatch { id: batch.id }),
        None => Ok(indexes),
    }
}

/// What links the applied credits of a batch to its `receipts_root`.
#[derive(Clone)]
pub(crate) struct BatchProof<'a> {
    /// Unless the chunk applies the whole batch, the index of its first segment and their proof.
    pub segments: Option<(u32, Vec<Hash>)>,
    /// The path of the whole batch.
    pub path: &'a [Hash],
}

/// Appends the witness of `input` to `buffer`, except for the state proof and the chunk hash.
/// `receipt_proofs` has the proof of each incoming batch.
pub(crate) fn write_witness(
    buffer: &mut Vec<u8>,
    input: &ChunkInput,
    inbox: &[InboxEntry],
    receipt_proofs: &[BatchProof],
    payment_proof: &[u8],
    state: &PartialState,
) -> Result<(), ExecutionError> {
    append_encoded(buffer, &(WITNESS_VERSION, input.height, input.shard));
    for &demand in input.credit_demands {
        append_encoded(buffer, &Varint(demand.into()));
    }
    append_encoded(buffer, &Varint(input.incoming.len() as u32));
    let inbox_indexes = find_inbox_indexes(input.spec, inbox, input.incoming, input.partial_batch)?;
    for ((batch, inbox_index), proof) in
        input.incoming.iter().zip(inbox_indexes).zip(receipt_proofs)
    {
        let Some((first_segment, segment_proof)) = &proof.segments else {
            append_encoded(buffer, &Varint(inbox_index));
            write_batch(buffer, input.spec, batch, proof.path);
            continue;
        };
        let prefix = [inbox.len() as u32 + inbox_index, *first_segment, batch.credits.len() as u32];
        append_encoded(buffer, &prefix.map(Varint));
        write_batch(buffer, input.spec, batch, proof.path);
        write_hashes(buffer, segment_proof);
    }
    append_encoded(buffer, &Varint(input.transactions.len() as u32));
    input.transactions.iter().for_each(|transaction| append_encoded(buffer, transaction));
    if is_pruning_due(input.spec, &input.before.payments) {
        append_encoded(buffer, &input.is_pruning);
    }
    buffer.extend_from_slice(payment_proof);
    write_leaves(buffer, state, input.find_record_height());
    Ok(())
}

/// Appends the credits of `batch`, its `details_hash` and its `proof`.
pub(crate) fn write_batch(
    buffer: &mut Vec<u8>,
    spec: &ChainSpec,
    batch: &ReceiptBatch,
    proof: &[Hash],
) {
    for credit in &batch.credits {
        append_encoded(buffer, &pack_credit(spec, credit));
    }
    write_hashes(buffer, &[batch.details_hash]);
    write_hashes(buffer, proof);
}

/// Returns the witness form of `last_record_height` in a chunk that executes at `height`. The
/// distance is shorter than the height, most of all for active accounts.
#[inline]
pub(crate) fn pack_pointer(height: Height, last_record_height: Height) -> Height {
    match last_record_height {
        Height(0) => Height(0),
        _ => Height(height.count_blocks_since(last_record_height)),
    }
}

/// Appends the leaves of `state`. `record_height` is [`ChunkInput::find_record_height`].
pub(crate) fn write_leaves(
    buffer: &mut Vec<u8>,
    state: &PartialState,
    record_height: Option<Height>,
) {
    state.leaves.iter().for_each(|leaf| write_leaf(buffer, state, leaf, record_height));
}

/// Appends one leaf of `state`.
#[inline]
pub(crate) fn write_leaf(
    buffer: &mut Vec<u8>,
    state: &PartialState,
    leaf: &Leaf,
    record_height: Option<Height>,
) {
    if let Some(authority) = state.get_authority(leaf) {
        authority
            .write_packed(record_height.is_some(), buffer)
            .and_then(|()| if leaf.has_holds { authority.write_holds(buffer) } else { Ok(()) })
            .expect("writing to a Vec cannot fail");
    } else {
        append_encoded(buffer, &leaf.authority_hash);
    }
    append_encoded(buffer, &leaf.balances);
    if let Some(height) = record_height {
        append_encoded(buffer, &pack_pointer(height, leaf.last_record_height));
    }
}

/// Runs [`apply_chunk`] with the state `proof` of a witness.
pub(crate) fn apply_proved_chunk(
    input: &ChunkInput,
    state: PartialState,
    payments: &mut ChunkPayments<ProvedTree>,
    proof: &[[u8; HASH_BYTES]],
) -> Result<Execution, ExecutionError> {
    apply_chunk(input, state, payments, |leaf_count, leaves| {
        compute_root_from_bytes(leaf_count, leaves, proof)
    })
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

/// Returns the size of the witness of `input`, for a caller without the receipt proofs. It is exact
/// apart from the proofs of segments, which depend on credits outside the chunk.
pub(crate) fn count_witness_bytes(
    input: &ChunkInput,
    inbox: &[InboxEntry],
    state: &PartialState,
    state_proof_hash_count: usize,
    payment_proof: &[u8],
) -> Result<usize, ExecutionError> {
    let proof = vec![Hash::default(); count_receipt_proof_hashes(input.spec, input.shard)];
    let mut buffer = Vec::new();
    let receipt_proofs = vec![BatchProof { segments: None, path: &proof }; input.incoming.len()];
    write_witness(&mut buffer, input, inbox, &receipt_proofs, payment_proof, state)?;
    Ok(buffer.len() + (state_proof_hash_count + 1) * HASH_BYTES)
}

/// Checks `witness_bytes` against the limit of the chunk that follows `context`.
pub(crate) fn validate_witness_bytes(
    context: &ChunkContext,
    witness_bytes: usize,
) -> Result<(), ExecutionError> {
    let max_witness_bytes = get_max_witness_bytes(&context.spec, context.ledger.rules().version);
    if witness_bytes > max_witness_bytes as usize {
        return Err(ExecutionError::WitnessTooLarge { witness_bytes, max_witness_bytes });
    }
    Ok(())
}

/// Re-executes the chunk that `witness` describes on top of `context`, and checks every rule.
/// The witness names its shard, so the caller compares `header.shard` with the expected one.
pub fn validate_witness(context: &ChunkContext, witness: &[u8]) -> Result<Chunk, WitnessError> {
    validate_prefetched_witness(context, witness, &[])
}

/// Returns the result of [`validate_witness`], without verifying the signatures of `segments` again.
pub fn validate_prefetched_witness(
    context: &ChunkContext,
    witness: &[u8],
    segments: &[Arc<VerifiedSegment>],
) -> Result<Chunk, WitnessError> {
    let ChunkContext { spec, ledger, .. } = context;
    validate_witness_bytes(context, witness.len())?;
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
    let (incoming, partial_batch) = reader.read_incoming(shard, &ledger.get_inbox(shard))?;
    let Varint(transaction_count) = reader.read()?;
    let transactions: Vec<SignedTransaction> =
        reader.read_list(transaction_count as usize, identity)?;
    let signature_count = transactions.iter().map(|one| one.signatures.as_slice().len()).sum();
    if hints.len() > signature_count {
        return Err(WitnessError::SurplusHints { hint_count: hints.len(), signature_count });
    }

    let mut input = ChunkInput::new(context, shard, &credit_demands, &incoming, &transactions);
    input.partial_batch = partial_batch;
    input.is_pruning = is_pruning_due(spec, &input.before.payments) && reader.read()?;
    let mut payments =
        ChunkPayments::from_proof(&input, &mut reader.remaining).map_err(ExecutionError::from)?;
    let mut state = reader.read_leaves(list_leaf_accesses(&input), input.find_record_height())?;
    let proof = reader.read_state_proof(&input, &mut state)?;
    let chunk_hash = basalt_types::encoding::decode(reader.remaining)?;
    let execution = apply_proved_chunk(&input, state, &mut payments, proof)?;
    ledger.validate_header(spec, &execution.header)?;
    verify_remaining_signatures(&execution.signature_claims, hints, |claim| {
        segments.iter().any(|segment| segment.has_claim(claim))
    })?;
    execution.validate_chunk_hash(chunk_hash)?;
    Ok(execution.into_chunk(incoming, transactions))
}
