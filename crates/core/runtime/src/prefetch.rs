//! Prefetch segments: what a chunk's witness will probably contain, sent before the chunk is built.
//!
//! No rule depends on a segment. Its bytes only shorten the transfer of the witness, and its valid
//! signatures need no second verification. The elements have the encoding and order of a witness:
//!
//! ```text
//! v(transaction count) || each signed transaction || v(hint count) || the hints
//! for each signature: v(2 * offset of its key in the rest + 1 with a key set) || [v(offset of the set's id)]
//! the rest: the credit batches || the leaves || the hashes of their proof that no earlier segment has
//! ```
//!
//! The leaves and hashes are those after the shard's previous chunk, which need not be final yet. A segment
//! omits the hashes of large subtrees: a later leaf probably lies in those, and makes the hash unnecessary.

use std::{collections::BTreeMap, convert::identity, io, sync::Arc};

use basalt_ledger::{SigningKey, visit_signature_claims};
use basalt_types::ed25519::{SignatureClaim, SignatureHint};
use basalt_types::encoding::{build_invalid_data, count_encoded_bytes};
use basalt_types::{
    BatchId, ChainSpec, Hash, Height, PublicKey, ReceiptBatch, ReceiptDelivery, SignedTransaction,
};
use foldhash::{HashMap, HashSet};

use crate::cost::count_access_bytes;
use crate::hashing::hash_transactions;
use crate::partial_state::{AccessDepth, LeafAccess};
use crate::receipts::sum_delivery;
use crate::signatures::{compute_signature_hints, verify_signatures};
use crate::witness::{Varint, write_batch, write_leaf};
use crate::witness_reader::WitnessReader;
use crate::witness_size::estimate_credit_bytes;
use crate::{
    ExecutionError, ParentState, ShardState, StateUpdate, TransactionRules, VerifiedTransaction,
    WitnessError, append_encoded,
};

/// What the next chunk will probably apply.
pub struct SegmentInput<'a> {
    /// The chain.
    pub spec: &'a ChainSpec,
    /// The execution height of that chunk.
    pub height: Height,
    /// The latest final state.
    pub state: &'a ShardState,
    /// The changes of a chunk that will probably follow `state`.
    pub update: Option<&'a StateUpdate>,
    /// The credit batches that remain after `update`.
    pub deliveries: &'a [ReceiptDelivery],
    /// In order of priority. They may include the transactions of `update`.
    pub candidates: &'a [Arc<VerifiedTransaction>],
    /// Whether the witness will have signature hints.
    pub has_hints: bool,
    /// The witness bytes that this segment, the later ones and the delta will probably have together.
    pub remaining_bytes: usize,
}

/// Builds the segments of one chunk. None repeats what an earlier one has.
#[derive(Clone, Default)]
pub struct SegmentBuilder {
    transaction_hashes: HashSet<Hash>,
    batch_ids: HashSet<BatchId>,
    /// The leaves whose paths the segments have.
    leaf_indexes: HashSet<u32>,
}

/// The elements of one segment.
#[derive(Default)]
struct Selection<'a> {
    batches: Vec<(ReceiptBatch, &'a [Hash])>,
    transactions: Vec<&'a VerifiedTransaction>,
    leaves: BTreeMap<u32, AccessDepth>,
    estimated_bytes: usize,
}

impl SegmentBuilder {
    /// Returns whether a segment has the transaction with `hash`.
    pub fn has_transaction(&self, hash: &Hash) -> bool {
        self.transaction_hashes.contains(hash)
    }

    /// Returns whether a segment has the batch with `id`.
    pub fn has_batch(&self, id: BatchId) -> bool {
        self.batch_ids.contains(&id)
    }

    /// Returns a segment of about `max_bytes` at most, or `None` if it would have under `min_bytes`.
    pub fn build_segment(
        &mut self,
        input: &SegmentInput,
        min_bytes: usize,
        max_bytes: usize,
    ) -> Option<Vec<u8>> {
        let state = ParentState::new(input.state, input.update);
        let selection = self.select_elements(input, &state, max_bytes);
        (selection.estimated_bytes >= min_bytes.max(1))
            .then(|| self.write_segment(input, &state, selection))
    }

    fn select_elements<'a>(
        &self,
        input: &SegmentInput<'a>,
        state: &ParentState,
        max_bytes: usize,
    ) -> Selection<'a> {
        let spec = input.spec;
        let batches = input.deliveries.iter().filter(|one| !self.batch_ids.contains(&one.id));
        let executed =
            HashSet::from_iter(input.update.iter().flat_map(|one| one.transaction_hashes()));
        let candidates = (input.candidates.iter())
            .filter(|one| !self.has_transaction(&one.hash) && !executed.contains(&one.hash));
        // A path ends where it joins the nearer of its two neighbors among those before it.
        let estimate_leaf_bytes = |selection: &Selection| {
            estimate_credit_bytes(
                state.leaf_count(),
                2 * (self.leaf_indexes.len() + selection.leaves.len()),
            )
        };
        let add_leaf = |selection: &mut Selection, account, depth: AccessDepth| {
            let Some(index) = state.find_leaf_index(spec, account) else { return };
            let (is_sent, leaf_bytes) =
                (self.leaf_indexes.contains(&index), estimate_leaf_bytes(selection));
            // A segment has the key of each of its signatures.
            if depth > AccessDepth::Balances || !is_sent {
                let selected_depth = selection.leaves.entry(index).or_insert_with(|| {
                    selection.estimated_bytes += if is_sent { 0 } else { leaf_bytes };
                    AccessDepth::Balances
                });
                if *selected_depth < depth {
                    selection.estimated_bytes +=
                        count_access_bytes(state.get_leaf(index), depth, true);
                }
                *selected_depth = depth.max(*selected_depth);
            }
        };
        let mut selection = Selection::default();
        // Transactions go first, because members need the most time for their signatures.
        for candidate in candidates {
            if selection.estimated_bytes >= max_bytes {
                break;
            }
            candidate.signed.transaction.visit_accesses(|access| {
                if let Some((account, depth)) = AccessDepth::from_access(access) {
                    add_leaf(&mut selection, account, depth);
                }
            });
            let hint_count =
                usize::from(input.has_hints) * candidate.signed.signatures.as_slice().len();
            selection.estimated_bytes +=
                count_encoded_bytes(&candidate.signed) + hint_count * size_of::<SignatureHint>();
            selection.transactions.push(candidate);
        }
        for delivery in batches {
            let batch_bytes = delivery.transfers.len() * estimate_leaf_bytes(&selection);
            if selection.estimated_bytes + batch_bytes / 2 <= max_bytes {
                let batch = sum_delivery(spec, delivery);
                batch.credits.iter().for_each(|credit| {
                    add_leaf(&mut selection, credit.account, AccessDepth::Balances)
                });
                selection.batches.push((batch, &delivery.proof));
            }
        }
        selection
    }

    fn write_segment(
        &mut self,
        input: &SegmentInput,
        parent: &ParentState,
        selection: Selection,
    ) -> Vec<u8> {
        let Selection { batches, transactions, leaves, estimated_bytes } = selection;
        let mut rest = Vec::with_capacity(estimated_bytes);
        for (batch, proof) in batches {
            self.batch_ids.insert(batch.id);
            write_batch(&mut rest, input.spec, &batch, proof);
        }
        let accesses = leaves.iter().map(|(&index, &depth)| LeafAccess { index, depth });
        let state = parent.extract_leaves(accesses.collect());
        let mut key_offsets = HashMap::default();
        for leaf in &state.leaves {
            let offset = rest.len();
            write_leaf(&mut rest, &state, leaf, Some(input.height));
            key_offsets.extend(rest[offset..].first_chunk().map(|key| (PublicKey(*key), offset)));
        }
        let later_bytes = input.remaining_bytes.saturating_sub(estimated_bytes);
        let later_leaf_count = leaves.len() * later_bytes / estimated_bytes;
        // A higher subtree has over half a later leaf on average.
        let level_count = (parent.leaf_count() as usize)
            .checked_div(later_leaf_count)
            .map_or(usize::MAX, |spacing| (spacing / 2).max(1).ilog2() as usize + 1);
        let mut paths = Vec::from_iter(self.leaf_indexes.iter().map(|&index| (index, false)));
        let added = leaves.into_keys().filter(|&index| self.leaf_indexes.insert(index));
        paths.extend(added.map(|index| (index, true)));
        paths.sort_unstable();
        parent.visit_added_proof(paths, level_count, |hash| rest.extend(hash.0));

        let mut segment = Vec::with_capacity(estimated_bytes);
        let (domain, mut claims) = (input.spec.get_signing_domain(input.height), Vec::new());
        append_encoded(&mut segment, &Varint(transactions.len() as u32));
        for verified in &transactions {
            self.transaction_hashes.insert(verified.hash);
            append_encoded(&mut segment, &verified.signed);
            verified.visit_claims(domain, |claim| claims.push(claim));
        }
        let hints = if input.has_hints { compute_signature_hints(&claims) } else { Vec::new() };
        append_encoded(&mut segment, &Varint(hints.len() as u32));
        segment.extend_from_slice(hints.as_flattened().as_flattened());
        let mut get_offset = |key: PublicKey| {
            *key_offsets.entry(key).or_insert_with(|| {
                rest.extend(key.0);
                rest.len() - key.0.len()
            }) as u32
        };
        for key in transactions.iter().flat_map(|verified| verified.keys.iter()) {
            let tagged_offset =
                get_offset(key.public_key) << 1 | u32::from(key.key_set_id.is_some());
            append_encoded(&mut segment, &Varint(tagged_offset));
            if let Some(id) = key.key_set_id {
                append_encoded(&mut segment, &Varint(get_offset(id)));
            }
        }
        segment.extend_from_slice(&rest);
        segment
    }
}

/// A segment all of whose signatures are valid.
#[derive(Debug)]
pub struct VerifiedSegment {
    bytes: Vec<u8>,
    claims: HashSet<SignatureClaim>,
}

impl VerifiedSegment {
    /// Verifies the signatures of a segment for the chunk that executes at `height`.
    pub fn new(spec: &ChainSpec, height: Height, bytes: Vec<u8>) -> Result<Self, WitnessError> {
        let mut reader = WitnessReader { spec, remaining: &bytes };
        let Varint(transaction_count) = reader.read()?;
        let transactions: Vec<SignedTransaction> =
            reader.read_list(transaction_count as usize, identity)?;
        let Varint(hint_count) = reader.read()?;
        let hints = reader.read_hashes(2 * hint_count as usize)?.as_chunks().0;
        let count_signatures = |signed: &SignedTransaction| signed.signatures.as_slice().len();
        let signature_count = transactions.iter().map(count_signatures).sum();
        let mut offsets = Vec::with_capacity(signature_count);
        for _ in 0..signature_count {
            let Varint(tagged_offset) = reader.read()?;
            let id_offset = (tagged_offset & 1 == 1).then(|| reader.read()).transpose()?;
            offsets.push((tagged_offset >> 1, id_offset.map(|Varint(offset)| offset)));
        }
        let read_key = |offset: u32| {
            let key = reader.remaining.get(offset as usize..).and_then(<[u8]>::first_chunk);
            key.map(|&key| PublicKey(key))
                .ok_or_else(|| build_invalid_data(format!("no key at offset {offset}")))
        };
        let mut keys = offsets.into_iter().map(|(offset, id_offset)| {
            let key_set_id = id_offset.map(read_key).transpose()?;
            Ok(SigningKey { public_key: read_key(offset)?, key_set_id })
        });
        let hashes = hash_transactions(spec, transactions.iter().map(|signed| &signed.transaction));
        let (domain, mut claims) = (spec.get_signing_domain(height), Vec::new());
        for (signed, hash) in transactions.iter().zip(&hashes) {
            let last_signer =
                signed.signatures.as_slice().last().map_or(0, |last| last.signer_index);
            if usize::from(last_signer) >= signed.transaction.list_signers().len() {
                return Err(ExecutionError::InvalidSignature.into());
            }
            let keys = keys.by_ref().take(count_signatures(signed)).collect::<io::Result<_>>()?;
            visit_signature_claims(signed, hash, &keys, domain, |claim| claims.push(claim));
        }
        verify_signatures(&claims, hints)?;
        Ok(Self { claims: claims.into_iter().collect(), bytes })
    }

    /// The encoded segment.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub(crate) fn has_claim(&self, claim: &SignatureClaim) -> bool {
        self.claims.contains(claim)
    }
}
