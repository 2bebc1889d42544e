//! Chunk production: select batches and transactions, then run `apply_chunk` on the selection.
//!
//! Selection follows keys, replay keys, balances, grants and sizes, so execution needs no rollback.
//! A transfer that will be declined is valid, and needs no grant. From version 5 on, one that lacks
//! funds waits while the chunk leaves a counted batch unapplied.

mod releases;

use std::sync::Arc;

use basalt_ledger::{apply_posting, use_replay_key, validate_outcome, validate_sender_status};
use basalt_types::{
    BatchId, Chunk, CreditKey, DeclineReason, Hash, Outcome, ReceiptDelivery, SignedTransaction,
    Transaction,
};
use foldhash::{HashMap, HashMapExt, HashSet};
use smallvec::SmallVec;

use crate::batch_selection::{SelectedBatch, select_batches};
use crate::cost::count_copied_bytes;
use crate::draft_state::DraftState;
use crate::execution::ChunkInput;
use crate::header_rules::validate_previous;
use crate::partial_state::list_leaf_accesses;
use crate::payments::{ChunkPayments, PathCounter, PaymentView, RecordKey, is_pruning_due};
use crate::signatures::compute_signature_hints;
use crate::witness::{apply_proved_chunk, prepend_hints, validate_witness_bytes, write_witness};
use crate::witness_size::{HASH_BYTES, WitnessSizeCounter, estimate_credit_bytes};
use crate::{
    ChunkContext, CreditLimits, ExecutionError, HeaderError, InboxEntry, NonceError, ParentState,
    Permanence, ShardState, TransactionRules, VerifiedBatch, VerifiedTransaction,
};

/// Batches leave up to `byte_budget / TRANSACTION_RESERVE_DIVISOR` to transactions, so that a flood
/// of credits cannot starve the shard's own senders.
pub const TRANSACTION_RESERVE_DIVISOR: usize = 4;
/// The bytes reserved for each candidate: a transaction with a leaf and an unshared path.
const RESERVED_BYTES_PER_CANDIDATE: usize = 1024;
/// Releases take at most `byte_budget / RELEASE_SHARE_DIVISOR`, so that many expiries do not stall a shard.
const RELEASE_SHARE_DIVISOR: usize = 4;

/// A chunk with everything that its producer distributes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BuiltChunk {
    /// The chunk, for the shard's replicas.
    pub chunk: Chunk,
    /// The witness, for the committee.
    pub witness: Vec<u8>,
    /// The outgoing batches, for their destinations.
    pub deliveries: Vec<ReceiptDelivery>,
    /// Hashes of the candidates that cannot execute whether or not the chunk is included: they are
    /// expired, have a used replay key, or are signed by a replaced key or a frozen sender.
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
/// The witness stays within `byte_budget`, except for what guarantees progress. The credits that are
/// mandatory in some block that may include the chunk, or else the oldest available segment, and a due
/// pruning are always applied and do not reduce the transactions' reserve. The first transaction may
/// exceed that reserve, and the first release of an expired hold the releases' share.
/// With `has_hints`, it spends 64 bytes per signature on a
/// [`basalt_types::ed25519::SignatureHint`].
pub fn build_chunk(
    context: &ChunkContext,
    state: &ShardState,
    batches: &[Arc<VerifiedBatch>],
    candidates: &[Arc<VerifiedTransaction>],
    byte_budget: usize,
    has_hints: bool,
) -> Result<BuiltChunk, BuildError> {
    validate_previous(state.last_chunk, context.ledger.find_summary(state.shard)?)?;
    let state = ParentState::new(state, None);
    build_next_chunk(context, &state, batches, Some(candidates), [byte_budget; 2], has_hints)
}

/// Like [`build_chunk`]. The caller must have checked [`ParentState::has_summary`] for `context`.
/// If `candidates` is `None`, the chunk has no transaction at all, not even a release.
///
/// `usual_budget` is that of the shard's next chunks, if this one is smaller. The credit window and the
/// transactions' reserve follow it, because a counted credit can wait for those chunks at no cost.
pub fn build_next_chunk(
    context: &ChunkContext,
    state: &ParentState,
    batches: &[Arc<VerifiedBatch>],
    candidates: Option<&[Arc<VerifiedTransaction>]>,
    [byte_budget, usual_budget]: [usize; 2],
    has_hints: bool,
) -> Result<BuiltChunk, BuildError> {
    let (has_releases, candidates) = (candidates.is_some(), candidates.unwrap_or_default());
    let (spec, shard) = (context.spec.as_ref(), state.shard());
    let max_witness_bytes = spec.parameters().max_witness_bytes as usize;
    let byte_budget = byte_budget.min(max_witness_bytes);
    let usual_budget = usual_budget.clamp(byte_budget, max_witness_bytes);
    let usual_reserve = (usual_budget / TRANSACTION_RESERVE_DIVISOR)
        .min(candidates.len() * RESERVED_BYTES_PER_CANDIDATE);
    let reserved_bytes = usual_reserve.min(byte_budget - byte_budget / TRANSACTION_RESERVE_DIVISOR);

    let credits = batches.iter().flat_map(|batch| &batch.batch().credits);
    let credits = credits.take(byte_budget / HASH_BYTES);
    state.prefetch_accounts(spec, credits.map(|credit| credit.account));
    state.prefetch_accounts(spec, candidates.iter().map(|entry| entry.signed.transaction.from));

    let inbox = context.ledger.get_inbox(shard);
    let mut selector = Selector::new(context, state, candidates.len(), has_hints);
    let batches = select_batches(
        context,
        (state, candidates),
        &mut selector.size,
        batches,
        byte_budget - reserved_bytes,
    )?;
    let incoming = Vec::from_iter(batches.iter().map(SelectedBatch::to_incoming));
    let partial_batch = batches.iter().find_map(SelectedBatch::find_partial_id);
    selector.apply_batches(&ChunkInput { incoming: &incoming, partial_batch, ..selector.input })?;
    selector.declare_credit_window(&inbox, &batches, usual_budget - usual_reserve);
    let is_pruning = selector.select_pruning(max_witness_bytes)?;
    let mut transactions = match has_releases {
        true => selector.select_releases(byte_budget / RELEASE_SHARE_DIVISOR),
        false => Vec::new(),
    };
    let max_bytes =
        (selector.size.byte_count() + reserved_bytes).clamp(byte_budget, max_witness_bytes);
    let (selected, invalid) = selector.select_transactions(candidates, max_bytes);
    if transactions.is_empty() {
        transactions = selected;
    } else {
        transactions.extend(selected);
    }

    let proofs = Vec::from_iter(batches.iter().map(SelectedBatch::build_proof));
    let input = ChunkInput::new(context, shard, &selector.demands, &incoming, &transactions);
    let input = ChunkInput { is_pruning, partial_batch, ..input };
    let mut payments = ChunkPayments::new(&input, selector.payments);
    let payment_proof = payments.build_proof().map_err(ExecutionError::from)?;
    let mut payments =
        payments.read_proof(&input, &mut &payment_proof[..]).map_err(ExecutionError::from)?;
    let partial_state = state.extract_leaves(list_leaf_accesses(&input));
    let mut witness = Vec::with_capacity(selector.size.byte_count());
    write_witness(&mut witness, &input, &inbox, &proofs, &payment_proof, &partial_state)?;
    let proof_start = witness.len();
    state.visit_proof(&partial_state.list_indexes(), |hash| witness.extend_from_slice(&hash.0));
    let proof = witness[proof_start..].as_chunks().0;
    let execution = apply_proved_chunk(&input, partial_state, &mut payments, proof)?;
    witness.extend(execution.header.compute_hash().0);
    if has_hints {
        witness = prepend_hints(&witness, &compute_signature_hints(&execution.signature_claims));
    }
    assert!(witness.len() <= selector.size.byte_count(), "the witness exceeds its size bound");
    validate_witness_bytes(context, witness.len())?;

    let deliveries = execution.outgoing.build_deliveries(&transactions);
    Ok(BuiltChunk {
        chunk: execution.into_chunk(incoming, transactions),
        witness,
        deliveries,
        invalid,
    })
}

/// The hash maps are never iterated, so selection is deterministic.
struct Selector<'a> {
    context: &'a ChunkContext,
    state: &'a ParentState<'a>,
    /// The input of an empty chunk.
    input: ChunkInput<'a>,
    size: WitnessSizeCounter<'a>,
    /// The payment set before the chunk.
    payments: PaymentView,
    payment_paths: PathCounter,
    payment_keys: HashSet<RecordKey>,
    /// The accounts after the selected batches and transactions.
    draft: DraftState<'a>,
    /// Whether the selected batches include every counted one.
    may_decline_for_funds: bool,
    /// Every credit that counts toward `demands`, and whether it occupies a grant.
    credits: HashMap<CreditKey, bool>,
    credit_limits: CreditLimits,
    remaining_grants: Vec<u16>,
    /// The distinct credits of all candidates, which predict those of the next chunk.
    demands: Vec<u16>,
    /// See [`count_copied_bytes`].
    copied_bytes: usize,
}

impl<'a> Selector<'a> {
    fn new(
        context: &'a ChunkContext,
        state: &'a ParentState<'a>,
        candidate_count: usize,
        has_hints: bool,
    ) -> Self {
        let input = ChunkInput::new(context, state.shard(), &[], &[], &[]);
        let record_height = input.find_record_height();
        Self {
            context,
            state,
            input,
            size: WitnessSizeCounter::new(&context.spec, state, has_hints, record_height),
            payments: state.payments().create_view(),
            payment_paths: PathCounter::new(crate::get_max_chunk_pages(
                context.ledger.rules().version,
            )),
            payment_keys: HashSet::default(),
            draft: DraftState::new(context, input, state, 2 * candidate_count),
            may_decline_for_funds: false,
            credits: HashMap::with_capacity(candidate_count),
            credit_limits: context.ledger.get_credit_limits(&context.spec),
            remaining_grants: context.ledger.get_grants(&context.spec, state.shard()),
            demands: vec![0; context.spec.shard_count().into()],
            copied_bytes: 0,
        }
    }

    /// Returns whether pruning is due and fits within `max_bytes`. Otherwise a later chunk prunes.
    fn select_pruning(&mut self, max_bytes: usize) -> Result<bool, ExecutionError> {
        let summary = self.state.payments().summary();
        if !is_pruning_due(&self.context.spec, &summary) {
            return Ok(false);
        }
        let bound = RecordKey::from_time(summary.next_pruned_before_ms);
        let byte_count = self.payment_paths.measure_path(&mut self.payments, &bound)?;
        let is_pruning = byte_count.is_some_and(|count| self.size.try_add_bytes(count, max_bytes));
        if is_pruning {
            self.payment_paths.include_path();
        }
        Ok(is_pruning)
    }

    /// Offers to receive as many credits per block as fit `max_bytes`, which so far hold only the
    /// `selected` batches. The window is below the default only after overdue credits did not fit, and
    /// for as long as the sources demand half of it: credits near their deadline are mandatory at any size.
    fn declare_credit_window(
        &mut self,
        inbox: &[InboxEntry],
        selected: &[SelectedBatch],
        max_bytes: usize,
    ) {
        let (ChunkContext { spec, ledger, .. }, shard) = (self.context, self.state.shard());
        let max_window = usize::from(self.credit_limits.get_max_declared_window());
        let [default_window, previous_window] = [0, ledger.get_demand(shard, shard)]
            .map(|window| self.credit_limits.clamp_window(window) as usize);
        let inbox_count: usize = inbox.iter().map(|entry| usize::from(entry.credit_count)).sum();
        let selected_count: usize = selected.iter().map(|batch| batch.get_credits().len()).sum();
        let fitting_count = match selected_count {
            0 => max_bytes / estimate_credit_bytes(self.state.leaf_count(), previous_window),
            _ => selected_count * max_bytes / self.size.byte_count(),
        };
        // A chunk that fills its budget is usually late, and so carries the credits of two blocks.
        let credits_per_block = fitting_count / 2;
        let sources = spec.iter_shards().filter(|&source| source != shard);
        let demand: usize =
            sources.map(|source| usize::from(ledger.get_demand(source, shard))).sum();
        // A shard that carries the default window needs no lower one, because an inbox has at most two.
        let is_overloaded = fitting_count < inbox_count.min(default_window)
            && ledger.count_mandatory_credits(spec, shard) > 0;
        let window = if is_overloaded {
            credits_per_block / 2
        } else if previous_window < default_window && demand > credits_per_block / 2 {
            credits_per_block
        } else {
            default_window
                .max(max_bytes / estimate_credit_bytes(self.state.leaf_count(), max_window))
        };
        self.demands[shard.as_index()] = max_window.min(window.max(1)) as u16;
    }

    /// Applies the batches of `input` to the draft.
    fn apply_batches(&mut self, input: &ChunkInput) -> Result<(), ExecutionError> {
        self.may_decline_for_funds = input.compute_inbox_progress().unapplied_batch.is_none();
        input.incoming.iter().flat_map(|batch| &batch.credits).try_for_each(|&credit| {
            let result = apply_posting(input.spec, &mut self.draft, credit.into());
            result.ok_or(ExecutionError::Credit { credit })
        })
    }

    /// Returns the selected transactions and the hashes of the invalid candidates.
    fn select_transactions(
        &mut self,
        candidates: &[Arc<VerifiedTransaction>],
        max_bytes: usize,
    ) -> (Vec<SignedTransaction>, Vec<Hash>) {
        let (mut selected, mut invalid) = (Vec::with_capacity(candidates.len()), Vec::new());
        let max_witness_bytes = self.context.spec.parameters().max_witness_bytes as usize;
        let is_urgent = |candidate: &&Arc<VerifiedTransaction>| {
            candidate.signed.transaction.operation.is_urgent()
        };
        let others = candidates.iter().filter(|candidate| !is_urgent(candidate));
        for candidate in candidates.iter().filter(is_urgent).chain(others) {
            let Transaction { from, replay_key, .. } = candidate.signed.transaction;
            let payment_key = replay_key.get_payment_id().map(|id| RecordKey::new(from, id));
            let max_bytes = if selected.is_empty() { max_witness_bytes } else { max_bytes };
            if self.try_select(candidate, payment_key, max_bytes).is_some() {
                selected.push(candidate.signed.clone());
            } else if self.is_permanently_invalid(candidate, payment_key) {
                invalid.push(candidate.hash);
            }
        }
        selected.shrink_to_fit();
        (selected, invalid)
    }

    /// Returns whether `transaction`, which would be declined for `reason`, waits for a later chunk.
    fn is_decline_deferred(&self, transaction: &Transaction, reason: DeclineReason) -> bool {
        let ChunkInput { spec, shard, version, before, .. } = self.input;
        match reason {
            DeclineReason::InsufficientFunds => !self.may_decline_for_funds,
            // In version 4 an opening since this shard's last chunk may have invalidated a late
            // chunk, so a sender could invalidate every chunk of a shard whose chunks are all late.
            DeclineReason::UnknownRecipient => {
                version.has_unknown_recipients()
                    && before.last_chunk.height < self.context.last_opening_height
                    && transaction
                        .list_credits()
                        .any(|credit| spec.get_shard(credit.account) != shard)
            }
            _ => false,
        }
    }

    /// Returns the distinct credits that `transaction` sends to other shards with `outcome`.
    fn list_outgoing_credits(
        &self,
        transaction: &Transaction,
        outcome: Outcome,
    ) -> SmallVec<[CreditKey; 1]> {
        let mut keys = SmallVec::new();
        for credit in transaction.list_credits().filter(|_| outcome == Outcome::Applied) {
            let key = credit.get_key();
            if self.input.spec.get_shard(credit.account) != self.input.shard && !keys.contains(&key)
            {
                keys.push(key);
            }
        }
        keys
    }

    /// Returns whether the remaining grants cover those of `keys` that occupy none yet.
    fn has_grants(&self, keys: &[CreditKey]) -> bool {
        let get_destination = |key: &CreditKey| self.input.spec.get_shard(key.0).as_index();
        keys.iter().map(get_destination).all(|destination| {
            let remaining_grant = usize::from(self.remaining_grants[destination]);
            let needs_grant = |key: &&CreditKey| {
                get_destination(key) == destination && self.credits.get(key) != Some(&true)
            };
            keys.len() <= remaining_grant
                || keys.iter().filter(needs_grant).count() <= remaining_grant
        })
    }

    /// Counts the credit with `key` toward the demands, and takes its grant if it `is_selected`.
    fn record_credit(&mut self, key: CreditKey, is_selected: bool) {
        let destination = self.input.spec.get_shard(key.0).as_index();
        let is_granted = self.credits.entry(key).or_insert_with(|| {
            let demand = &mut self.demands[destination];
            *demand = demand.saturating_add(1).min(self.credit_limits.max_batch_credits);
            false
        });
        if is_selected && !std::mem::replace(is_granted, true) {
            self.remaining_grants[destination] -= 1;
        }
    }

    /// Returns the proof bytes of the payment with `key`, or `None` if it is used or has to wait.
    fn measure_payment(&mut self, key: &RecordKey) -> Option<usize> {
        let byte_count = self.payment_paths.measure_path(&mut self.payments, key).ok()??;
        let is_unused = !self.payment_keys.contains(key) && !self.payments.has_unpacked_record(key);
        is_unused.then_some(byte_count)
    }

    /// Selects `candidate`, or returns `None` after recording only its demand.
    fn try_select(
        &mut self,
        candidate: &VerifiedTransaction,
        payment_key: Option<RecordKey>,
        max_bytes: usize,
    ) -> Option<()> {
        let spec = self.input.spec;
        let height = self.input.get_last_inclusion_height();
        let (transaction, parameters) = (&candidate.signed.transaction, spec.parameters());
        self.input.validate_transaction(transaction).ok()?;
        let authority = self.draft.find_authority(transaction.from)?;
        let find_authority = |account| match account == transaction.from {
            true => Some(authority),
            false => self.draft.find_authority(account),
        };
        if !candidate.is_authorized(find_authority) {
            return None;
        }
        validate_sender_status(spec, transaction.from, authority, self.input.height).ok()?;
        authority
            .validate_replay_key(transaction.replay_key, height, parameters.max_expiry_blocks)
            .ok()?;
        let outcome = transaction.decide_outcome(&self.draft);
        validate_outcome(spec, transaction, outcome, self.input.height, self.input.resume_height)
            .ok()?;
        if let Some(reason) = outcome.get_decline_reason()
            && self.is_decline_deferred(transaction, reason)
        {
            return None;
        }
        let credit_keys = self.list_outgoing_credits(transaction, outcome);
        let has_grants = self.has_grants(&credit_keys);
        // A transfer that only adds to the demand must not use one of the chunk's page reads.
        let payment_key = payment_key.filter(|_| has_grants);
        let proof_bytes = payment_key.map_or(Some(0), |key| self.measure_payment(&key))?;

        let copied_bytes = self.copied_bytes
            + if credit_keys.len() > 1 { count_copied_bytes(spec, transaction) } else { 0 };
        let max_bytes =
            max_bytes.min((parameters.max_witness_bytes as usize).saturating_sub(copied_bytes));
        let is_selected = has_grants
            && self.size.try_add_transaction(
                &candidate.signed,
                |index, depth| self.draft.has_access(index, depth),
                proof_bytes,
                max_bytes,
            );
        // A payment that waits for a stalled shard must not take the grants of other sources elsewhere.
        let ledger = &self.context.ledger;
        let is_stalled = |key: &CreditKey| ledger.is_stalled(spec.get_shard(key.0));
        let is_blocked = !has_grants && credit_keys.iter().any(is_stalled);
        for key in credit_keys.into_iter().filter(|key| !is_blocked || is_stalled(key)) {
            self.record_credit(key, is_selected);
        }
        if !is_selected {
            return None;
        }

        self.copied_bytes = copied_bytes;
        let authority = self.draft.load_authorities(transaction);
        use_replay_key(authority, transaction, height, parameters)
            .expect("the replay key is valid");
        if let Some(key) = payment_key {
            self.payment_keys.insert(key);
            self.payment_paths.include_path();
        }
        transaction
            .visit_postings(outcome, |posting| self.draft.apply_posting(posting, transaction));
        Some(())
    }

    /// Reads only the state before the chunk, because the chunk may be omitted.
    fn is_permanently_invalid(
        &self,
        candidate: &VerifiedTransaction,
        payment_key: Option<RecordKey>,
    ) -> bool {
        let (spec, height) = (self.input.spec, self.input.get_last_inclusion_height());
        let transaction = &candidate.signed.transaction;
        let Some(account) = self.state.get_account(spec, transaction.from) else { return true };
        let (authority, max_expiry_blocks) =
            (&account.authority, spec.parameters().max_expiry_blocks);
        let replay_result =
            authority.validate_replay_key(transaction.replay_key, height, max_expiry_blocks);
        !candidate.is_authorized(|account| self.state.find_authority(spec, account))
            || validate_sender_status(spec, transaction.from, authority, self.input.height).is_err()
            || matches!(
                replay_result,
                Err(NonceError::Used { .. } | NonceError::SequenceUsed { .. })
            )
            || payment_key.is_some_and(|key| self.payments.has_unpacked_record(&key))
            || (self.input.validate_transaction(transaction))
                .is_err_and(|error| error.get_permanence() != Permanence::Temporary)
    }
}
