//! `apply_chunk`: the state transition of one shard at one height.
//!
//! Batches from the inbox apply first, then transactions in order. Before version 5, batches of the
//! same height follow; from then on, each changed account gets a record. An account exists for a
//! chunk if it existed at the parent block, on every shard alike, so an opened account is usable
//! from the next height.

use std::{collections::BTreeMap, sync::Arc};

use basalt_ledger::{
    AccountStatus, AccountStore, ChunkItems, Effect, ExecutionTime, HoldList, LedgerView,
    RecordError, apply_record, apply_transaction_posting, resolve_signing_keys, use_replay_key,
    validate_feature, validate_hold_lifetime, validate_outcome, validate_pause, validate_release,
    validate_sender, validate_sender_status, validate_sequence_time, visit_signature_claims,
};
use basalt_trie::{ProofError, Trie};
use basalt_types::ed25519::SignatureClaim;
use basalt_types::{
    AccountId, Amount, BatchId, BorrowedBody, ChainSpec, Chunk, ChunkBody, ChunkHeader, Credit,
    CurrencyId, DeclineReason, Feature, Hash, HashDomain, Height, Leg, MAX_ACCOUNTS_PER_SHARD,
    Operation, Outcome, PartialBatch, ProtocolVersion, ReceiptBatch, ReplayKey, SameBlockCredits,
    ShardId, ShardSummary, SignedTransaction, StoredRecord, Transaction,
};

use crate::hashing::{hash_large_value, hash_outcomes, hash_transactions};
use crate::partial_state::{LeafStore, PartialState, find_leaf_index};
use crate::payments::{ChunkPayments, EditableTree};
use crate::receipts::OutgoingReceipts;
use crate::{
    HeaderError, LedgerState, PaymentSetError, TransactionError, TransactionRules, validate_expiry,
    validate_payment_time, validate_transaction,
};

/// The parent block, as far as chunks depend on it.
#[derive(Clone, Debug)]
pub struct ChunkContext {
    /// The chain.
    pub spec: Arc<ChainSpec>,
    /// Hash of the parent block.
    pub parent_hash: Hash,
    /// Timestamp of the parent block, or 0 for the genesis.
    pub parent_timestamp_ms: u64,
    /// The ledger after the parent block.
    pub ledger: Arc<LedgerState>,
    /// No block above this height has opened an account. It affects only a producer's selection.
    pub last_opening_height: Height,
}

/// A chunk that violates a rule.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ExecutionError {
    #[error("transaction {index} is invalid: {error}")]
    Transaction { index: usize, error: TransactionError },
    #[error("{credit:?} names an unknown account or currency, or overflows the balance")]
    Credit { credit: Credit },
    #[error(
        "transaction {index} overflows a balance, or has a posting other than a credit for another shard"
    )]
    Posting { index: usize },
    #[error("incoming batch {id:?} is out of order or does not match the inbox")]
    IncomingBatch { id: BatchId },
    #[error("a transaction has an invalid signature")]
    InvalidSignature,
    #[error("the witness has {witness_bytes} bytes, max_witness_bytes is {max_witness_bytes}")]
    WitnessTooLarge { witness_bytes: usize, max_witness_bytes: u32 },
    #[error(
        "the deliveries have {delivery_bytes} bytes of transactions, max_witness_bytes is {max_witness_bytes}"
    )]
    DeliveriesTooLarge { delivery_bytes: usize, max_witness_bytes: u32 },
    #[error("the payment ids reach {page_count} pages, the limit is {max_page_count}")]
    TooManyPaymentPages { page_count: usize, max_page_count: usize },
    #[error("the chunk has state_root {actual}, execution yields {expected}")]
    StateRoot { actual: Hash, expected: Hash },
    #[error("the chunk's outcomes differ from those of execution")]
    Outcomes,
    #[error("the chunk's credit_heights or records differ from those of execution")]
    Records,
    #[error("the chunk declines for insufficient funds without applying the counted batch {id:?}")]
    PrematureDecline { id: BatchId },
    #[error("the chunk has hash {actual}, execution yields {expected}")]
    ChunkHash { actual: Hash, expected: Hash },
    #[error(transparent)]
    Header(#[from] HeaderError),
    #[error(transparent)]
    PaymentSet(#[from] PaymentSetError),
    #[error(transparent)]
    Record(#[from] RecordError),
}

/// A chunk's position in the chain and the choices of its producer. The rest of the chunk follows.
#[derive(Clone, Copy)]
pub(crate) struct ChunkInput<'a> {
    pub spec: &'a ChainSpec,
    /// The execution height.
    pub height: Height,
    /// Selects the form of the resulting header, and affects nothing else.
    pub delay_blocks: u8,
    pub shard: ShardId,
    pub parent_hash: Hash,
    pub parent_timestamp_ms: u64,
    pub version: ProtocolVersion,
    pub before: ShardSummary,
    /// Whether the chunk prunes the payment set, which must be due.
    pub is_pruning: bool,
    pub parent: ParentSource<'a>,
    /// The chunk is paused if its height is below this one.
    pub resume_height: Height,
    pub credit_demands: &'a [u16],
    pub incoming: &'a [ReceiptBatch],
    /// The batch of `incoming` that stays in the inbox.
    pub partial_batch: Option<BatchId>,
    pub transactions: &'a [SignedTransaction],
    /// Names the sources of the last batches of `incoming`. Its hashes are trusted.
    pub same_block_credits: Option<&'a SameBlockCredits>,
}

/// Tells which accounts of other shards exist, and which batches are counted, at the parent block.
#[derive(Clone, Copy)]
pub(crate) enum ParentSource<'a> {
    /// The ledger after that block.
    Ledger(&'a LedgerState),
    /// The outcomes and credit heights of a certified chunk.
    CertifiedBody(&'a ChunkBody),
}

/// How the batches of a chunk relate to those that were counted at its parent block.
#[derive(Default)]
pub(crate) struct InboxProgress {
    /// The body's `credit_heights`.
    pub credit_heights: Vec<Height>,
    /// A counted batch that the chunk leaves in the inbox. It forbids declines for insufficient funds.
    pub unapplied_batch: Option<BatchId>,
}

impl<'a> ChunkInput<'a> {
    /// Creates the input of the chunk that follows `context`. `shard` must exist.
    pub fn new(
        context: &'a ChunkContext,
        shard: ShardId,
        credit_demands: &'a [u16],
        incoming: &'a [ReceiptBatch],
        transactions: &'a [SignedTransaction],
    ) -> Self {
        Self {
            spec: &context.spec,
            height: context.ledger.height().next(),
            delay_blocks: 0,
            shard,
            parent_hash: context.parent_hash,
            parent_timestamp_ms: context.parent_timestamp_ms,
            version: context.ledger.rules().version,
            is_pruning: false,
            before: context.ledger.shards()[shard.as_index()],
            parent: ParentSource::Ledger(&context.ledger),
            resume_height: context.ledger.get_resume_height(&context.spec, shard),
            credit_demands,
            incoming,
            partial_batch: None,
            transactions,
            same_block_credits: None,
        }
    }

    /// Returns the leaf index of `account` if it existed in this shard before the chunk.
    #[inline]
    pub fn find_leaf_index(&self, account: AccountId) -> Option<u32> {
        find_leaf_index(self.spec, self.shard, self.before.account_count, account)
    }

    /// Returns the height at which expiries and nonce gaps are evaluated.
    pub fn get_last_inclusion_height(&self) -> Height {
        self.version.get_last_inclusion_height(self.height)
    }

    /// Returns the time at which deadlines and the windows of payment ids are evaluated.
    pub fn get_last_inclusion_ms(&self) -> u64 {
        let max_delay_ms = self.spec.parameters().get_max_inclusion_delay_ms(self.version);
        self.parent_timestamp_ms.saturating_add(max_delay_ms)
    }

    /// Returns the header's `min_deadline_ms`, given the `outcomes` of the transactions.
    fn find_min_deadline_ms(&self, outcomes: &[Outcome]) -> Option<u64> {
        let executions = self.transactions.iter().zip(outcomes);
        let applied = executions.filter(|(_, outcome)| outcome.get_decline_reason().is_none());
        applied.filter_map(|(signed, _)| signed.transaction.find_deadline_ms()).min()
    }

    /// Checks the rules of `transaction` that depend on neither an account nor the payment set.
    pub fn validate_transaction(&self, transaction: &Transaction) -> Result<(), TransactionError> {
        validate_feature(transaction.find_feature(), self.version)?;
        let operation = &transaction.operation;
        if let Operation::Release(hold) = operation {
            let last_height = self.get_last_inclusion_height();
            return validate_release(
                transaction,
                hold,
                self.get_time(),
                last_height,
                self.resume_height,
            );
        }
        validate_transaction(self.spec, transaction)?;
        validate_hold_lifetime(operation, self.get_last_inclusion_ms())?;
        let transfer_leg = transaction.find_leg(None);
        let legs = operation.find_legs().map_or(transfer_leg.as_slice(), |legs| legs);
        for &Leg { currency, .. } in legs {
            if currency.as_index() >= self.spec.genesis().currencies.len()
                && currency.as_index() >= self.spec.count_currencies(self.height)
            {
                return Err(TransactionError::UnknownCurrency { currency });
            }
        }
        for height in [self.height, self.get_last_inclusion_height()] {
            validate_expiry(self.spec, transaction.expiry_height, height)?;
        }
        validate_sender(self.spec, transaction, self.height)?;
        validate_pause(self.spec, transaction, self.version, self.get_time(), self.resume_height)?;
        let list_timestamps =
            || [self.parent_timestamp_ms, self.get_last_inclusion_ms()].into_iter();
        match transaction.replay_key {
            ReplayKey::Nonce(_) | ReplayKey::Absent => Ok(()),
            ReplayKey::Payment(_) if !self.version.has(Feature::PaymentIds) => {
                Err(TransactionError::PaymentIdUnsupported)
            }
            ReplayKey::Payment(payment_id) => list_timestamps().try_for_each(|timestamp_ms| {
                validate_payment_time(self.spec, payment_id, timestamp_ms)
            }),
            ReplayKey::Sequence(sequence) => list_timestamps()
                .try_for_each(|timestamp_ms| validate_sequence_time(sequence, timestamp_ms)),
        }
    }

    /// Returns when the chunk executes.
    #[inline]
    pub fn get_time(&self) -> ExecutionTime {
        ExecutionTime { height: self.height, timestamp_ms: self.parent_timestamp_ms }
    }

    /// Returns the header's `unknown_recipients`, given the `outcomes` of the transactions.
    fn list_unknown_recipients(&self, outcomes: &[Outcome]) -> Vec<AccountId> {
        if !self.version.has_unknown_recipients() {
            return Vec::new();
        }
        let mut lowest_accounts = BTreeMap::new();
        let declined =
            self.transactions.iter().zip(outcomes).filter(|(_, outcome)| {
                **outcome == Outcome::Declined(DeclineReason::UnknownRecipient)
            });
        for Credit { account, .. } in
            declined.flat_map(|(signed, _)| signed.transaction.list_credits())
        {
            let lowest = lowest_accounts.entry(self.spec.get_shard(account)).or_insert(account);
            *lowest = account.min(*lowest);
        }
        lowest_accounts.remove(&self.shard);
        lowest_accounts.into_values().collect()
    }

    /// Returns the height that the record pointers of a witness are relative to, if it has any.
    pub fn find_record_height(&self) -> Option<Height> {
        self.version.has(Feature::AccountRecords).then_some(self.height)
    }

    /// Returns the account that the shard opens after `account_count` others, unless it is full.
    pub fn find_next_account(&self, account_count: u32) -> Option<AccountId> {
        (account_count < MAX_ACCOUNTS_PER_SHARD)
            .then(|| AccountId::from_leaf_index(self.shard, account_count, self.spec.shard_count()))
    }

    /// Compares `incoming`, which must be in inbox order, with the inbox.
    pub fn compute_inbox_progress(&self) -> InboxProgress {
        let mut progress = InboxProgress::default();
        match self.parent {
            _ if !self.version.has(Feature::CreditOverlay) => {}
            ParentSource::CertifiedBody(body) => {
                progress.credit_heights.clone_from(&body.credit_heights)
            }
            ParentSource::Ledger(ledger) => {
                let mut batches = self.incoming.iter().peekable();
                for entry in ledger.iter_inbox(self.shard) {
                    let is_included = batches.next_if(|batch| batch.id == entry.id).is_some();
                    if is_included {
                        progress.credit_heights.push(entry.credit_height.unwrap_or_default());
                    }
                    let is_applied = is_included && self.partial_batch != Some(entry.id);
                    if entry.credit_height.is_some() && !is_applied {
                        progress.unapplied_batch.get_or_insert(entry.id);
                    }
                }
            }
        }
        progress
    }
}

/// The results of [`apply_chunk`].
pub(crate) struct Execution {
    pub header: ChunkHeader,
    pub outcomes: Vec<Outcome>,
    pub credit_heights: Vec<Height>,
    pub records: Vec<StoredRecord>,
    pub transaction_hashes: Vec<Hash>,
    /// Every signature, unverified, with the key that its account had at the time.
    pub signature_claims: Vec<SignatureClaim>,
    pub outgoing: OutgoingReceipts,
    pub state: PartialState,
}

impl Execution {
    /// Returns the executed chunk, given the `incoming` batches and the `transactions` of its input.
    pub fn into_chunk(
        self,
        incoming: Vec<ReceiptBatch>,
        transactions: Vec<SignedTransaction>,
    ) -> Chunk {
        let Self { header, outcomes, credit_heights, records, .. } = self;
        let body = ChunkBody { incoming, transactions, outcomes, credit_heights, records };
        Chunk { header, body }
    }

    /// Checks that `actual` is the hash of the executed chunk.
    pub fn validate_chunk_hash(&self, actual: Hash) -> Result<(), ExecutionError> {
        let expected = self.header.compute_hash();
        if actual == expected {
            Ok(())
        } else {
            Err(ExecutionError::ChunkHash { actual, expected })
        }
    }

    /// Checks that `chunk`, which supplied the input, also has the results of this execution.
    pub fn validate_results(&self, chunk: &Chunk) -> Result<(), ExecutionError> {
        if chunk.body.outcomes != self.outcomes {
            return Err(ExecutionError::Outcomes);
        }
        let (actual, expected) = (chunk.header.state_root, self.header.state_root);
        if actual != expected {
            return Err(ExecutionError::StateRoot { actual, expected });
        }
        if (&chunk.body.credit_heights, &chunk.body.records)
            != (&self.credit_heights, &self.records)
        {
            return Err(ExecutionError::Records);
        }
        self.validate_chunk_hash(chunk.header.compute_hash())
    }
}

/// Executes `input` and derives the chunk header.
///
/// `state` must hold the leaves of `list_leaf_accesses(input)`, proved against `input.before`.
/// `compute_state_root` evaluates that proof for a new leaf count and new leaf hashes. `payments`
/// must be derived from `input`, and receives the new payment set.
/// Signatures and header-level rules are left to the caller, since not every role checks them.
pub(crate) fn apply_chunk(
    input: &ChunkInput,
    mut state: PartialState,
    payments: &mut ChunkPayments<impl EditableTree>,
    compute_state_root: impl FnOnce(u32, &[(u32, Hash)]) -> Result<Hash, ProofError>,
) -> Result<Execution, ExecutionError> {
    let mut executor = Executor {
        input,
        store: LeafStore::new(input.spec, input.shard, input.before.account_count, &mut state),
        signature_claims: Vec::with_capacity(input.transactions.len()),
        hold_count: input.before.hold_count,
    };
    let (inbox_batches, same_block_batches) =
        SameBlockCredits::split_incoming(input.same_block_credits, input.incoming);
    let (applied_ages, partial_batch) = executor.apply_inbox_batches(inbox_batches)?;
    let transactions = input.transactions.iter().map(|signed| &signed.transaction);
    let transaction_hashes = hash_transactions(input.spec, transactions);
    let mut outcomes = Vec::with_capacity(transaction_hashes.len());
    for (index, &digest) in transaction_hashes.iter().enumerate() {
        outcomes.push(executor.apply_transaction(index, digest)?);
    }
    executor.apply_same_block_batches(same_block_batches)?;
    let InboxProgress { credit_heights, unapplied_batch } = input.compute_inbox_progress();
    if let Some(id) = unapplied_batch
        && outcomes
            .iter()
            .any(|outcome| outcome.get_decline_reason() == Some(DeclineReason::InsufficientFunds))
    {
        return Err(ExecutionError::PrematureDecline { id });
    }
    let outcome_leaves = hash_outcomes(&transaction_hashes, &outcomes);
    let (records, records_root) =
        executor.apply_records(&credit_heights, &outcomes, &outcome_leaves)?;
    let Executor { store: LeafStore { account_count, .. }, signature_claims, hold_count, .. } =
        executor;

    let state_root = if state.leaves.is_empty() {
        input.before.state_root
    } else {
        compute_state_root(account_count, &state.compute_leaf_hashes())
            .expect("a proof keeps its shape when leaves change or are appended")
    };
    let outgoing = OutgoingReceipts::new(
        input.spec,
        input.version,
        input.height,
        input.shard,
        input.transactions,
        &outcomes,
        &transaction_hashes,
    );
    outgoing.validate_delivery_bytes(input.spec, input.transactions)?;
    let body = BorrowedBody {
        incoming: input.incoming,
        transactions: input.transactions,
        outcomes: &outcomes,
        credit_heights: &credit_heights,
        records: &records,
    };
    let header = ChunkHeader {
        version: input.version,
        height: input.height.saturating_add(input.delay_blocks.into()),
        delay_blocks: input.delay_blocks,
        shard: input.shard,
        parent_hash: input.parent_hash,
        previous: input.before.last_chunk,
        state_root,
        account_count,
        body_hash: hash_large_value(HashDomain::ChunkBody, &body),
        transaction_count: outcomes.len() as u32,
        outcomes_root: Trie::from_leaves(outcome_leaves).root(),
        receipts_root: outgoing.root(),
        credit_counts: outgoing.count_credits(),
        credit_demands: input.credit_demands.to_vec(),
        applied_ages,
        partial_batch,
        payments: payments.apply_chunk(input, &transaction_hashes, &outcomes)?,
        same_block_credits: input.same_block_credits.cloned(),
        unknown_recipients: input.list_unknown_recipients(&outcomes),
        records_root,
        min_deadline_ms: input.find_min_deadline_ms(&outcomes),
        hold_count,
    };
    Ok(Execution {
        header,
        outcomes,
        credit_heights,
        records,
        transaction_hashes,
        signature_claims,
        outgoing,
        state,
    })
}

struct Executor<'a> {
    input: &'a ChunkInput<'a>,
    store: LeafStore<'a>,
    signature_claims: Vec<SignatureClaim>,
    hold_count: u32,
}

/// What the transaction at `index` reads.
struct TransactionView<'a> {
    executor: &'a Executor<'a>,
    index: usize,
}

impl LedgerView for TransactionView<'_> {
    #[inline]
    fn has_account(&self, account: AccountId) -> bool {
        let input = self.executor.input;
        match input.parent {
            ParentSource::Ledger(ledger) => ledger.has_account(account),
            _ if input.spec.get_shard(account) == input.shard => {
                input.find_leaf_index(account).is_some()
            }
            ParentSource::CertifiedBody(body) => {
                // A decline shows that the recipients of the earlier legs exist, and no later one matters.
                let is_unknown = |outcome: &&Outcome| {
                    outcome.get_decline_reason() == Some(DeclineReason::UnknownRecipient)
                };
                let transaction = &input.transactions[self.index].transaction;
                let decline = body.outcomes.get(self.index).filter(is_unknown);
                let leg =
                    decline.and_then(|decline| transaction.find_leg(decline.get_declined_leg()));
                leg.is_none_or(|leg| leg.to != account)
            }
        }
    }

    #[inline]
    fn get_balance(&self, account: AccountId, currency: CurrencyId) -> Amount {
        let Executor { input, store, .. } = self.executor;
        let position = store.find_position(account).expect("the state has each accessed account");
        store.state.leaves[position].balances.get_unmasked(input.spec, account, currency)
    }

    fn find_status(&self, account: AccountId) -> Option<AccountStatus> {
        let Executor { input, store, .. } = self.executor;
        Some(AccountStatus::new(input.spec, account, store.find_authority(account)?, input.height))
    }

    fn find_holds(&self, account: AccountId) -> Option<&HoldList> {
        self.executor.store.find_authority(account)?.find_holds()
    }

    fn get_version(&self) -> ProtocolVersion {
        self.executor.input.version
    }

    fn get_hold_count(&self) -> u32 {
        self.executor.hold_count
    }

    fn get_spec(&self) -> &ChainSpec {
        self.executor.input.spec
    }

    fn get_time(&self) -> ExecutionTime {
        self.executor.input.get_time()
    }

    fn find_next_account(&self) -> Option<AccountId> {
        self.executor.input.find_next_account(self.executor.store.account_count)
    }

    fn get_last_inclusion_ms(&self) -> u64 {
        self.executor.input.get_last_inclusion_ms()
    }
}

impl Executor<'_> {
    /// Returns the header's `applied_ages` and `partial_batch`.
    fn apply_inbox_batches(
        &mut self,
        batches: &[ReceiptBatch],
    ) -> Result<(Vec<u64>, Option<PartialBatch>), ExecutionError> {
        let ChunkInput { spec, height, shard, .. } = *self.input;
        let mut applied_ages = vec![0; spec.shard_count().into()];
        let mut partial_batch: Option<PartialBatch> = None;
        for &ReceiptBatch { id, ref credits, .. } in batches {
            // The batches of one source apply oldest first. The inbox orders those of all sources.
            let (age, error) =
                (height.count_blocks_since(id.height), ExecutionError::IncomingBatch { id });
            let is_valid = |previous_age: &&mut u64| {
                id.destination == shard
                    && age > 0
                    && (**previous_age == 0 || age < **previous_age)
                    && partial_batch.is_none_or(|partial| partial.id.source != id.source)
            };
            let Some(applied_age) = applied_ages.get_mut(id.source.as_index()).filter(is_valid)
            else {
                return Err(error);
            };
            if self.input.partial_batch == Some(id) {
                let fields = u16::try_from(credits.len()).ok().zip(credits.last());
                let (credit_count, last) = fields.ok_or(error)?;
                partial_batch = Some(PartialBatch { id, credit_count, last_key: last.get_key() });
            } else {
                *applied_age = age;
            }
            credits.iter().try_for_each(|&credit| self.store.apply_credit(credit))?;
        }
        Ok((applied_ages, partial_batch))
    }

    fn apply_same_block_batches(&mut self, batches: &[ReceiptBatch]) -> Result<(), ExecutionError> {
        let ChunkInput { height, shard: destination, same_block_credits, .. } = *self.input;
        let sources = same_block_credits.iter().flat_map(|credits| credits.sources.iter_shards());
        for (&ReceiptBatch { id, ref credits, .. }, source) in batches.iter().zip(sources) {
            if id != (BatchId { height, source, destination }) {
                return Err(ExecutionError::IncomingBatch { id });
            }
            credits.iter().try_for_each(|&credit| self.store.apply_credit(credit))?;
        }
        Ok(())
    }

    fn apply_transaction(&mut self, index: usize, hash: Hash) -> Result<Outcome, ExecutionError> {
        let ChunkInput { spec, shard, transactions, .. } = *self.input;
        self.authorize_transaction(&transactions[index], hash)
            .map_err(|error| ExecutionError::Transaction { index, error })?;
        let transaction = &transactions[index].transaction;
        let outcome = transaction.decide_outcome(&TransactionView { executor: self, index });
        if transaction.replay_key == ReplayKey::Absent && outcome != Outcome::Applied {
            return Err(ExecutionError::Transaction {
                index,
                error: TransactionError::UnknownHold,
            });
        }
        validate_outcome(spec, transaction, outcome, self.input.height, self.input.resume_height)
            .map_err(|error| ExecutionError::Transaction { index, error })?;
        let mut is_applied = true;
        transaction.visit_postings(outcome, |posting| {
            self.hold_count =
                self.hold_count.saturating_add_signed(posting.effect.get_hold_count_change());
            is_applied &= match spec.get_shard(posting.account) == shard {
                true => apply_transaction_posting(
                    spec,
                    &mut self.store,
                    posting,
                    transaction,
                    self.input.get_time(),
                    self.input.version,
                )
                .is_some(),
                false => matches!(posting.effect, Effect::Credit(..)),
            };
        });
        if is_applied { Ok(outcome) } else { Err(ExecutionError::Posting { index }) }
    }

    /// Checks `signed` apart from its signatures, which it claims, and uses its nonce or sequence.
    fn authorize_transaction(
        &mut self,
        signed: &SignedTransaction,
        hash: Hash,
    ) -> Result<(), TransactionError> {
        let (input, transaction) = (self.input, &signed.transaction);
        input.validate_transaction(transaction)?;
        let keys = resolve_signing_keys(signed, |account| self.store.find_authority(account))?;
        if transaction.replay_key == ReplayKey::Absent {
            // Only a release gets here, and it has no signer.
            return Ok(());
        }
        let domain = input.spec.get_signing_domain(input.height);
        visit_signature_claims(signed, &hash, &keys, domain, |claim| {
            self.signature_claims.push(claim)
        });
        let sender = self.store.find_account_mut(transaction.from).and_then(|one| one.authority);
        let authority = sender.expect("a resolved sender has its authority");
        validate_sender_status(input.spec, transaction.from, authority, input.height)?;
        let height = input.get_last_inclusion_height();
        Ok(use_replay_key(authority, transaction, height, input.spec.parameters())?)
    }

    /// Points each changed account to its record. Returns the body's `records` and `records_root`.
    fn apply_records(
        &mut self,
        credit_heights: &[Height],
        outcomes: &[Outcome],
        outcome_leaves: &[Hash],
    ) -> Result<(Vec<StoredRecord>, Hash), ExecutionError> {
        let ChunkInput { spec, shard, incoming, transactions, .. } = *self.input;
        let Some(height) = self.input.find_record_height() else { return Ok(Default::default()) };
        let (batches, results) = ((incoming, credit_heights), (transactions, outcomes));
        let items = ChunkItems::new(spec, shard, batches, results, outcome_leaves.into())?;
        let state = &mut *self.store.state;
        let (mut records, mut position) = (Vec::with_capacity(state.leaves.len()), 0);
        for (account, has_lock) in items.iter_accounts() {
            // Both lists ascend, and execution has changed the leaf of each account with items.
            let index = account.get_leaf_index(spec.shard_count());
            while u64::from(state.leaves[position].index) != index {
                position += 1;
            }
            records.push(apply_record(state.get_account_mut(position), height, has_lock));
        }
        let records_root = items.build_trie(&records).root();
        Ok((records, records_root))
    }
}

#[cfg(test)]
mod tests {
    use basalt_types::Nonce;

    use super::*;
    use crate::partial_state::list_leaf_accesses;
    use crate::testing::TestLedger;

    #[test]
    fn opens_the_last_account_of_a_shard_and_declines_the_next() {
        let (fixture, shard, registrar) = (TestLedger::default(), ShardId(0), AccountId(0));
        let account = fixture.get_account(registrar);
        let transactions = [0, 1].map(|nonce| {
            let operation = Operation::OpenAccount { public_key: account.public_key() };
            fixture.sign_operation(registrar, nonce, operation).signed.clone()
        });
        // Execution reads only the touched leaves, so the other accounts need not exist.
        let last_index = MAX_ACCOUNTS_PER_SHARD - 1;
        let mut input = ChunkInput::new(&fixture.context, shard, &[0; 4], &[], &transactions);
        input.before.account_count = last_index;
        let mut state = PartialState::with_capacity(&[]);
        for access in list_leaf_accesses(&input) {
            state.push_account(access.index, account.authority.convert_storage());
        }

        let payments = &mut ChunkPayments::new(&input, fixture.states[0].payments.create_view());
        let execution = apply_chunk(&input, state, payments, |_, _| Ok(Hash::default())).unwrap();
        let opened = Outcome::Opened(AccountId::from_leaf_index(shard, last_index, 4));
        assert_eq!(execution.outcomes, [opened, Outcome::Declined(DeclineReason::ShardFull)]);
        assert_eq!(execution.header.account_count, MAX_ACCOUNTS_PER_SHARD);
        assert_eq!(fixture.ledger().validate_header(fixture.spec(), &execution.header), Ok(()));
        let indexes = Vec::from_iter(execution.state.leaves.iter().map(|leaf| leaf.index));
        assert_eq!(indexes, [0, last_index - 1, last_index]);
        let authority = execution.state.get_authority(&execution.state.leaves[0]).unwrap();
        assert_eq!(authority.nonces.floor(), Nonce(2));
    }
}
