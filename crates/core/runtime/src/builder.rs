//! Chunk production: select batches and transactions, then run `apply_chunk` on the selection.
//!
//! Selection reads keys, nonces, grants and sizes but no balances, because a transfer without funds
//! is valid. Such a transfer therefore occupies a granted credit that the chunk does not send.

use std::collections::{BTreeMap, hash_map::Entry};
use std::sync::Arc;

use basalt_trie::compute_root_from_bytes;
use basalt_types::{
    AccountId, BatchId, Chunk, ChunkBody, Credit, CurrencyId, Hash, ReceiptBatch, ReceiptDelivery,
    SignedTransaction, Transaction,
};
use foldhash::{HashMap, HashMapExt};

use crate::execution::{ChunkInput, apply_chunk};
use crate::header_rules::validate_previous;
use crate::signatures::compute_signature_hints;
use crate::witness::{prepend_hints, validate_witness_bytes, write_witness};
use crate::witness_size::WitnessSizeCounter;
use crate::{
    Authority, ChunkContext, ExecutionError, HeaderError, InboxEntry, NonceError, ShardState,
    TransactionError, VerifiedBatch, VerifiedTransaction, validate_expiry, validate_transaction,
};

/// Batches leave up to `byte_budget / TRANSACTION_RESERVE_DIVISOR` to transactions, so that a flood
/// of credits cannot starve the shard's own senders.
const TRANSACTION_RESERVE_DIVISOR: usize = 4;
/// The bytes reserved for each candidate: a transaction with a leaf and an unshared path.
const RESERVED_BYTES_PER_CANDIDATE: usize = 1024;

/// A chunk with everything that its producer distributes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BuiltChunk {
    /// The chunk, for the shard's replicas.
    pub chunk: Chunk,
    /// The encoded witness, for the committee.
    pub witness: Vec<u8>,
    /// The outgoing batches, for their destinations.
    pub deliveries: Vec<ReceiptDelivery>,
    /// Hashes of the candidates that cannot execute whether or not the chunk is included: they are
    /// expired, have a used nonce, or are signed by a replaced key.
    pub invalid: Vec<Hash>,
}

/// The reason why a producer has no valid chunk.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BuildError {
    /// The producer must fetch this batch first.
    #[error("the mandatory batch {0:?} is not available")]
    MissingBatch(BatchId),
    /// The state is not that of the parent block.
    #[error("the state does not match the parent block: {0}")]
    StateMismatch(#[from] HeaderError),
    /// A certified batch is invalid, or the genesis fails [`crate::validate_witness_limit`].
    #[error(transparent)]
    Execution(#[from] ExecutionError),
}

/// Builds the chunk that follows `context` from `batches`, in any order, and `candidates`, in
/// order of priority. A candidate that cannot be included is skipped and delays no other.
///
/// The witness stays within `byte_budget`, with one exception: the mandatory batches, or else the
/// oldest available batch, are always applied and do not reduce the transactions' reserve.
/// With `has_hints`, it spends 64 bytes per transaction on a
/// [`basalt_types::ed25519::SignatureHint`].
pub fn build_chunk(
    context: &ChunkContext,
    state: &ShardState,
    batches: &[Arc<VerifiedBatch>],
    candidates: &[Arc<VerifiedTransaction>],
    byte_budget: usize,
    has_hints: bool,
) -> Result<BuiltChunk, BuildError> {
    let (spec, shard) = (context.spec.as_ref(), state.shard);
    validate_previous(state.last_chunk, context.ledger.find_summary(shard)?)?;
    let max_witness_bytes = spec.parameters().max_witness_bytes as usize;
    let byte_budget = byte_budget.min(max_witness_bytes);
    let reserved_bytes = (byte_budget / TRANSACTION_RESERVE_DIVISOR)
        .min(candidates.len() * RESERVED_BYTES_PER_CANDIDATE);

    let credits = batches.iter().flat_map(|batch| &batch.batch().credits);
    state.prefetch_accounts(spec, credits.map(|credit| credit.account));
    state.prefetch_accounts(spec, candidates.iter().map(|entry| entry.signed.transaction.from));

    let inbox = context.ledger.get_inbox(shard);
    let mut selector = Selector::new(context, state, candidates.len(), has_hints);
    let batches = selector.select_batches(&inbox, batches, byte_budget - reserved_bytes)?;
    let max_bytes =
        (selector.size.byte_count() + reserved_bytes).clamp(byte_budget, max_witness_bytes);
    let (transactions, invalid) = selector.select_transactions(candidates, max_bytes);

    let incoming: Vec<ReceiptBatch> = batches.iter().map(|batch| batch.batch().clone()).collect();
    let proofs: Vec<&[Hash]> = batches.iter().map(|batch| &batch.delivery().proof[..]).collect();
    let input = ChunkInput::new(context, shard, &selector.demands, &incoming, &transactions);
    let partial_state = state.extract_partial_state(&input);
    let mut witness = Vec::with_capacity(selector.size.byte_count());
    write_witness(&mut witness, &input, &inbox, &proofs, &partial_state)?;
    let proof_start = witness.len();
    state
        .trie
        .visit_proof(&partial_state.list_indexes(), |hash| witness.extend_from_slice(&hash.0));
    let execution = apply_chunk(&input, partial_state, |leaf_count, leaves| {
        compute_root_from_bytes(leaf_count, leaves, witness[proof_start..].as_chunks().0)
    })?;
    witness.extend(execution.header.compute_hash().0);
    if has_hints {
        witness = prepend_hints(&witness, &compute_signature_hints(&execution.signature_claims));
    }
    assert!(witness.len() <= selector.size.byte_count(), "the witness exceeds its size bound");
    validate_witness_bytes(spec, witness.len())?;

    let deliveries = execution.outgoing.build_deliveries(&transactions);
    let body = ChunkBody { incoming, transactions, outcomes: execution.outcomes };
    Ok(BuiltChunk { chunk: Chunk { header: execution.header, body }, witness, deliveries, invalid })
}

/// Transfers with the same recipient and currency share one credit.
type CreditKey = (AccountId, CurrencyId);

/// The hash maps are never iterated, so selection is deterministic.
struct Selector<'a> {
    context: &'a ChunkContext,
    state: &'a ShardState,
    size: WitnessSizeCounter<'a>,
    /// The authority of each sender after its selected transactions, by leaf index.
    senders: HashMap<u32, Authority>,
    /// Every credit that counts toward `demands`, and whether it occupies a grant.
    credits: HashMap<CreditKey, bool>,
    remaining_grants: Vec<u16>,
    /// The distinct credits of all candidates, which predict those of the next chunk.
    demands: Vec<u16>,
}

impl<'a> Selector<'a> {
    fn new(
        context: &'a ChunkContext,
        state: &'a ShardState,
        candidate_count: usize,
        has_hints: bool,
    ) -> Self {
        Self {
            context,
            state,
            size: WitnessSizeCounter::new(&context.spec, state, has_hints),
            senders: HashMap::with_capacity(candidate_count),
            credits: HashMap::with_capacity(candidate_count),
            remaining_grants: context.ledger.get_grants(&context.spec, state.shard),
            demands: vec![0; context.spec.shard_count().into()],
        }
    }

    fn select_batches(
        &mut self,
        inbox: &[InboxEntry],
        batches: &'a [Arc<VerifiedBatch>],
        max_bytes: usize,
    ) -> Result<Vec<&'a VerifiedBatch>, BuildError> {
        let ChunkContext { spec, ledger, .. } = self.context;
        // The root is part of the key because a rival of the included chunk has the same batch ids.
        let available: BTreeMap<_, &VerifiedBatch> = batches
            .iter()
            .map(|batch| ((batch.batch().id, batch.receipts_root()), batch.as_ref()))
            .collect();
        let mandatory_count = ledger.count_mandatory_batches(spec, self.state.shard);
        let mut is_source_skipped = vec![false; spec.shard_count().into()];
        let mut selected = Vec::new();
        for (index, entry) in inbox.iter().enumerate() {
            let is_skipped = &mut is_source_skipped[entry.id.source.as_index()];
            let is_mandatory = index < mandatory_count;
            let max_bytes =
                if is_mandatory || selected.is_empty() { usize::MAX } else { max_bytes };
            match available.get(&(entry.id, &entry.receipts_root)) {
                Some(&batch)
                    if !*is_skipped && self.size.try_add_batch(batch.batch(), max_bytes) =>
                {
                    selected.push(batch);
                }
                _ if is_mandatory => return Err(BuildError::MissingBatch(entry.id)),
                _ => *is_skipped = true,
            }
        }
        Ok(selected)
    }

    /// Returns the selected transactions and the hashes of the invalid candidates.
    fn select_transactions(
        &mut self,
        candidates: &[Arc<VerifiedTransaction>],
        max_bytes: usize,
    ) -> (Vec<SignedTransaction>, Vec<Hash>) {
        let (mut selected, mut invalid) = (Vec::with_capacity(candidates.len()), Vec::new());
        for candidate in candidates {
            if self.try_select(candidate, max_bytes).is_some() {
                selected.push(candidate.signed.clone());
            } else if self.is_permanently_invalid(candidate) {
                invalid.push(candidate.hash);
            }
        }
        selected.shrink_to_fit();
        (selected, invalid)
    }

    /// Returns the credit that `transaction` sends to another shard if its sender has the funds.
    fn find_outgoing_credit(&self, transaction: &Transaction) -> Option<CreditKey> {
        let Credit { account: to, currency, .. } = transaction.operation.get_credit()?;
        let is_remote = self.context.spec.get_shard(to) != self.state.shard;
        (is_remote && self.context.ledger.has_account(to)).then_some((to, currency))
    }

    /// Selects `candidate`, or returns `None` after recording only its demand.
    fn try_select(&mut self, candidate: &VerifiedTransaction, max_bytes: usize) -> Option<()> {
        let (spec, height) = (self.context.spec.as_ref(), self.context.ledger.height().next());
        let (transaction, parameters) = (&candidate.signed.transaction, spec.parameters());
        validate_transaction(spec, transaction).ok()?;
        validate_expiry(spec, transaction.expiry_height, height).ok()?;
        let sender_index = self.state.find_leaf_index(spec, transaction.from)?;
        let credit = self.find_outgoing_credit(transaction);

        let stored = &self.state.get_leaf(sender_index).authority;
        let sender = self.senders.entry(sender_index);
        let (authority, is_new_sender) = match &sender {
            Entry::Occupied(entry) => (entry.get(), false),
            Entry::Vacant(_) => (stored, true),
        };
        if authority.public_key != candidate.public_key {
            return None;
        }
        authority
            .nonces
            .validate(transaction.replay_key.get_nonce()?, height, parameters.max_expiry_blocks)
            .ok()?;

        let mut needed_grant = None;
        if let Some(credit) = credit {
            let destination = spec.get_shard(credit.0).as_index();
            let is_granted = self.credits.entry(credit).or_insert_with(|| {
                let demand = &mut self.demands[destination];
                *demand = (*demand + 1).min(parameters.max_batch_credits);
                false
            });
            if !*is_granted {
                let remaining_grant = self.remaining_grants[destination].checked_sub(1)?;
                needed_grant = Some((is_granted, destination, remaining_grant));
            }
        }
        if !self.size.try_add_transaction(&candidate.signed, sender_index, is_new_sender, max_bytes)
        {
            return None;
        }

        if let Some((is_granted, destination, remaining_grant)) = needed_grant {
            (*is_granted, self.remaining_grants[destination]) = (true, remaining_grant);
        }
        let authority = sender.or_insert_with(|| stored.clone());
        authority.apply_transaction(transaction, height, parameters).expect("the nonce is valid");
        Some(())
    }

    /// Reads only the state before the chunk, because the chunk may be omitted.
    fn is_permanently_invalid(&self, candidate: &VerifiedTransaction) -> bool {
        let (spec, height) = (self.context.spec.as_ref(), self.context.ledger.height().next());
        let transaction = &candidate.signed.transaction;
        let Some(account) = self.state.get_account(spec, transaction.from) else { return true };
        let Authority { public_key, nonces } = &account.authority;
        let Some(nonce) = transaction.replay_key.get_nonce() else { return true };
        let nonce = nonces.validate(nonce, height, spec.parameters().max_expiry_blocks);
        let expiry = validate_expiry(spec, transaction.expiry_height, height);
        *public_key != candidate.public_key
            || matches!(nonce, Err(NonceError::Used { .. }))
            || matches!(expiry, Err(TransactionError::Expired { .. }))
            || validate_transaction(spec, transaction).is_err()
    }
}
