//! `apply_chunk`: the state transition of one shard at one height.
//!
//! Batches from the inbox apply first, then transactions in order, then batches of the same height.
//! An account exists for a chunk if it existed at the parent block, on every shard alike, so an
//! opened account is usable from the next height. A key rotation applies to the later transactions
//! of the same chunk.

use std::{collections::BTreeMap, sync::Arc};

use basalt_trie::{ProofError, Trie};
use basalt_types::ed25519::SignatureClaim;
use basalt_types::{
    AccountId, BatchId, ChainSpec, Chunk, ChunkHeader, Credit, DeclineReason, Feature, Hash,
    HashDomain, Height, MAX_ACCOUNTS_PER_SHARD, Operation, Outcome, PartialBatch, ProtocolVersion,
    PublicKey, ReceiptBatch, SameBlockCredits, ShardId, ShardSummary, SignedTransaction,
    Transaction,
};
use foldhash::HashMap;

use crate::hashing::{hash_large_value, hash_transactions, hash_values};
use crate::partial_state::{PartialState, find_leaf_index};
use crate::payments::{ChunkPayments, EditableTree};
use crate::receipts::OutgoingReceipts;
use crate::{
    Account, HeaderError, LedgerState, PaymentSetError, TransactionError, validate_expiry,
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
    #[error("incoming batch {id:?} is out of order or does not match the inbox")]
    IncomingBatch { id: BatchId },
    #[error("a transaction has an invalid signature")]
    InvalidSignature,
    #[error("the witness has {witness_bytes} bytes, max_witness_bytes is {max_witness_bytes}")]
    WitnessTooLarge { witness_bytes: usize, max_witness_bytes: u32 },
    #[error("the payment ids reach {page_count} pages, the limit is {max_page_count}")]
    TooManyPaymentPages { page_count: usize, max_page_count: usize },
    #[error("the chunk has state_root {actual}, execution yields {expected}")]
    StateRoot { actual: Hash, expected: Hash },
    #[error("the chunk's outcomes differ from those of execution")]
    Outcomes,
    #[error("the chunk has hash {actual}, execution yields {expected}")]
    ChunkHash { actual: Hash, expected: Hash },
    #[error(transparent)]
    Header(#[from] HeaderError),
    #[error(transparent)]
    PaymentSet(#[from] PaymentSetError),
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
    pub recipients: RecipientSource<'a>,
    pub credit_demands: &'a [u16],
    pub incoming: &'a [ReceiptBatch],
    /// The batch of `incoming` that stays in the inbox.
    pub partial_batch: Option<BatchId>,
    pub transactions: &'a [SignedTransaction],
    /// Names the sources of the last batches of `incoming`. Its hashes are trusted.
    pub same_block_credits: Option<&'a SameBlockCredits>,
}

/// Decides whether a recipient on another shard exists.
#[derive(Clone, Copy)]
pub(crate) enum RecipientSource<'a> {
    /// The account counts of the parent block.
    Ledger(&'a LedgerState),
    /// The outcomes of a certified chunk.
    CertifiedOutcomes(&'a [Outcome]),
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
            recipients: RecipientSource::Ledger(&context.ledger),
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

    /// Checks the rules of `transaction` that depend on neither an account nor the payment set.
    pub fn validate_transaction(&self, transaction: &Transaction) -> Result<(), TransactionError> {
        validate_transaction(self.spec, transaction)?;
        if let Some(Credit { currency, .. }) = transaction.operation.get_credit()
            && currency.as_index() >= self.spec.genesis().currencies.len()
            && currency.as_index() >= self.spec.count_currencies(self.height)
        {
            return Err(TransactionError::UnknownCurrency { currency });
        }
        for height in [self.height, self.get_last_inclusion_height()] {
            validate_expiry(self.spec, transaction.expiry_height, height)?;
        }
        match transaction.replay_key.get_payment_id() {
            None => Ok(()),
            Some(_) if !self.version.has(Feature::PaymentIds) => {
                Err(TransactionError::PaymentIdUnsupported)
            }
            Some(payment_id) => {
                let max_delay_ms = self.spec.parameters().get_max_inclusion_delay_ms(self.version);
                [0, max_delay_ms].into_iter().try_for_each(|delay_ms| {
                    let timestamp_ms = self.parent_timestamp_ms.saturating_add(delay_ms);
                    validate_payment_time(self.spec, payment_id, timestamp_ms)
                })
            }
        }
    }

    /// Returns the header's `unknown_recipients`, given the `outcomes` of the transactions.
    fn list_unknown_recipients(&self, outcomes: &[Outcome]) -> Vec<AccountId> {
        let mut lowest_accounts = BTreeMap::new();
        for (signed, &outcome) in self.transactions.iter().zip(outcomes) {
            if outcome == Outcome::Declined(DeclineReason::UnknownRecipient)
                && self.version.has(Feature::UnknownRecipientLists)
                && let Operation::Transfer { to, .. } = signed.transaction.operation
                && self.spec.get_shard(to) != self.shard
            {
                let lowest = lowest_accounts.entry(self.spec.get_shard(to)).or_insert(to);
                *lowest = to.min(*lowest);
            }
        }
        lowest_accounts.into_values().collect()
    }

    fn has_recipient(&self, transaction_index: usize, recipient: AccountId) -> bool {
        match self.recipients {
            RecipientSource::Ledger(ledger) => ledger.has_account(recipient),
            _ if self.spec.get_shard(recipient) == self.shard => {
                self.find_leaf_index(recipient).is_some()
            }
            RecipientSource::CertifiedOutcomes(outcomes) => {
                let unknown = Outcome::Declined(DeclineReason::UnknownRecipient);
                outcomes.get(transaction_index) != Some(&unknown)
            }
        }
    }
}

/// The results of [`apply_chunk`].
pub(crate) struct Execution {
    pub header: ChunkHeader,
    pub outcomes: Vec<Outcome>,
    pub transaction_hashes: Vec<Hash>,
    /// The unverified signature of each transaction, with the key that its sender had at the time.
    pub signature_claims: Vec<SignatureClaim>,
    pub outgoing: OutgoingReceipts,
    pub state: PartialState,
}

impl Execution {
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
        leaf_positions: state.leaves.iter().map(|leaf| leaf.index).zip(0..).collect(),
        state: &mut state,
        account_count: input.before.account_count,
        signature_claims: Vec::with_capacity(input.transactions.len()),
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
    let Executor { account_count, signature_claims, .. } = executor;

    let state_root = if state.leaves.is_empty() {
        input.before.state_root
    } else {
        compute_state_root(account_count, &state.compute_leaf_hashes())
            .expect("a proof keeps its shape when leaves change or are appended")
    };
    let outcome_leaves =
        hash_values(HashDomain::TransactionOutcome, transaction_hashes.iter().zip(&outcomes));
    let outgoing = OutgoingReceipts::new(
        input.spec,
        input.version,
        input.height,
        input.shard,
        input.transactions,
        &outcomes,
        &transaction_hashes,
    );
    // The tuple has the encoding of a `ChunkBody`, without a copy of the borrowed lists.
    let body = (input.incoming, input.transactions, &outcomes);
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
    };
    Ok(Execution { header, outcomes, transaction_hashes, signature_claims, outgoing, state })
}

struct Executor<'a> {
    input: &'a ChunkInput<'a>,
    /// Maps the index of each leaf that existed before the chunk to its position in `state`.
    leaf_positions: HashMap<u32, u32>,
    state: &'a mut PartialState,
    account_count: u32,
    signature_claims: Vec<SignatureClaim>,
}

impl Executor<'_> {
    /// Returns the position of `account` in `self.state.leaves`.
    fn find_position(&self, account: AccountId) -> Option<usize> {
        let position = self.leaf_positions.get(&self.input.find_leaf_index(account)?);
        Some(*position.expect("the partial state has every existing account of the input") as usize)
    }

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
            credits.iter().try_for_each(|&credit| self.apply_credit(credit))?;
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
            credits.iter().try_for_each(|&credit| self.apply_credit(credit))?;
        }
        Ok(())
    }

    fn apply_credit(&mut self, credit: Credit) -> Result<(), ExecutionError> {
        self.state.apply_credit(self.input.spec, self.find_position(credit.account), credit)
    }

    fn apply_transaction(&mut self, index: usize, hash: Hash) -> Result<Outcome, ExecutionError> {
        let SignedTransaction { ref transaction, signature } = self.input.transactions[index];
        let (sender_position, public_key) = self
            .authorize_transaction(transaction)
            .map_err(|error| ExecutionError::Transaction { index, error })?;
        let domain = self.input.spec.get_signing_domain(self.input.height);
        let digest = domain.compute_transaction_digest(&hash);
        self.signature_claims.push(SignatureClaim { public_key, digest, signature });
        match transaction.operation {
            Operation::Transfer { to, .. } if !self.input.has_recipient(index, to) => {
                Ok(Outcome::Declined(DeclineReason::UnknownRecipient))
            }
            Operation::Transfer { to, currency, amount, .. } => self.apply_transfer(
                transaction.from,
                sender_position,
                Credit { account: to, currency, amount },
            ),
            Operation::OpenAccount { public_key } => Ok(self.open_account(public_key)),
            Operation::RotateKey { .. } => Ok(Outcome::Applied),
        }
    }

    /// Checks `transaction` and applies it to its sender's authority. Returns the sender's
    /// position and the key that must have signed.
    fn authorize_transaction(
        &mut self,
        transaction: &Transaction,
    ) -> Result<(usize, PublicKey), TransactionError> {
        let (spec, height, from) =
            (self.input.spec, self.input.get_last_inclusion_height(), transaction.from);
        self.input.validate_transaction(transaction)?;
        let position = self.find_position(from).ok_or(TransactionError::UnknownSender { from })?;
        let authority_position = self.state.leaves[position].authority_position;
        let authority_position = authority_position.expect("every sender has its authority");
        let (_, authority) = &mut self.state.authorities[authority_position as usize];
        let public_key = authority.public_key;
        authority.apply_transaction(transaction, height, spec.parameters())?;
        Ok((position, public_key))
    }

    fn apply_transfer(
        &mut self,
        sender: AccountId,
        sender_position: usize,
        credit: Credit,
    ) -> Result<Outcome, ExecutionError> {
        let balances = &mut self.state.leaves[sender_position].balances;
        if balances
            .subtract_amount(self.input.spec, sender, credit.currency, credit.amount)
            .is_none()
        {
            return Ok(Outcome::Declined(DeclineReason::InsufficientFunds));
        }
        if self.input.spec.get_shard(credit.account) == self.input.shard {
            self.apply_credit(credit)?;
        }
        Ok(Outcome::Applied)
    }

    fn open_account(&mut self, public_key: PublicKey) -> Outcome {
        let index = self.account_count;
        if index >= MAX_ACCOUNTS_PER_SHARD {
            return Outcome::Declined(DeclineReason::ShardFull);
        }
        self.state.push_account(index, Account::new(public_key, []).authority.convert_storage());
        self.account_count += 1;
        let shard_count = self.input.spec.shard_count();
        Outcome::Opened(AccountId::from_leaf_index(self.input.shard, index, shard_count))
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
