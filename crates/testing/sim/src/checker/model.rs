//! A sequential model of the ledger. It shares no execution code with the runtime.

mod holds;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use basalt_runtime::{CreditLimits, ShardState};
use basalt_types::{
    AccountChange, AccountId, BatchId, ChainSpec, Chunk, CreditDetails, CurrencyId, DeclineReason,
    Feature, Hash, Height, Leg, Nonce, Operation, Outcome, Parameters, ProtocolVersion, PublicKey,
    ReplayKey, Sequence, ShardId, SignedTransaction, Transaction,
};

use super::authority_model::{AuthorityValue, Roles, has_valid_signatures};
use super::payment_model::{PaymentModel, is_in_window};
use crate::changes::{ADDED_SUPPLY, ADDED_TREASURY};
use crate::genesis::{CURRENCY_CODES, TestChain};
use crate::{Counters, Violation};

const MAX_CREDIT_DELAY_BLOCKS: u64 = 10;
const STALL_BLOCKS: u64 = 4;
pub(super) const MAX_INCLUSION_DELAY_BLOCKS: u8 = 2;
const MAX_INCLUSION_DELAY_INTERVALS: u64 = 5;
/// The index of the currency that a change may add. Its treasury holds the supply from the start.
const ADDED_INDEX: usize = CURRENCY_CODES.len();

/// Returns how far the chain's time may advance before the parent of the block that includes a chunk.
pub(super) fn compute_inclusion_delay_ms(parameters: &Parameters) -> u64 {
    (MAX_INCLUSION_DELAY_INTERVALS * u64::from(parameters.block_interval_ms))
        .min(parameters.get_payment_id_window_ms() / 2)
}

#[derive(Clone, PartialEq, Eq)]
pub(super) struct AccountValue {
    authority: Arc<AuthorityValue>,
    balances: [u64; ADDED_INDEX + 1],
}

/// Iterates over the accounts of `state`, in leaf order.
pub(super) fn iter_account_values(
    spec: &ChainSpec,
    state: &ShardState,
) -> impl Iterator<Item = AccountValue> {
    state.iter_accounts().zip(0..).map(|(account, leaf_index)| {
        let mut balances =
            std::array::from_fn(|index| account.balances.get(CurrencyId(index as u8)).0);
        if AccountId::from_leaf_index(state.shard(), leaf_index, spec.shard_count())
            == ADDED_TREASURY
        {
            balances[ADDED_INDEX] ^= ADDED_SUPPLY.0;
        }
        AccountValue { authority: AuthorityValue::from_authority(&account.authority), balances }
    })
}

pub(super) type CreditSums = BTreeMap<(AccountId, CurrencyId), u64>;

/// Returns the movements of money that `transaction` requests.
pub(super) fn list_legs(transaction: &Transaction) -> Vec<Leg> {
    match transaction.operation {
        Operation::Transfer { to, currency, amount, .. } => {
            vec![Leg { from: transaction.from, to, currency, amount }]
        }
        Operation::Payment(ref payment) => payment.legs.to_vec(),
        Operation::Hold(ref terms) => terms.legs.to_vec(),
        Operation::Settle(ref settlement) => {
            let legs = settlement.hold.terms.legs.iter().zip(&settlement.amounts);
            legs.map(|(&leg, &amount)| Leg { amount, ..leg })
                .filter(|leg| leg.amount.0 > 0)
                .collect()
        }
        _ => Vec::new(),
    }
}

/// Returns the sender, and then the other debited accounts in ascending order.
fn list_signers(transaction: &Transaction) -> Vec<AccountId> {
    match transaction.operation {
        Operation::Settle(_) => return vec![transaction.from],
        Operation::Release(_) => return Vec::new(),
        _ => {}
    }
    let mut debited = BTreeSet::from_iter(list_legs(transaction).iter().map(|leg| leg.from));
    debited.remove(&transaction.from);
    [transaction.from].into_iter().chain(debited).collect()
}

fn find_deadline_ms(transaction: &Transaction) -> Option<u64> {
    match &transaction.operation {
        Operation::Payment(payment) => payment.valid_until_ms,
        Operation::Hold(terms) => {
            terms.valid_until_ms.into_iter().chain([terms.expires_at_ms]).min()
        }
        Operation::Settle(settlement) if !list_legs(transaction).is_empty() => {
            Some(settlement.hold.terms.expires_at_ms)
        }
        _ => None,
    }
}

/// Returns the index of the first of `legs` that overdraws the balances of `get_balance`.
fn find_overdraft(
    legs: &[Leg],
    get_balance: impl Fn(AccountId, CurrencyId) -> u64,
) -> Option<usize> {
    let mut remainders = BTreeMap::new();
    legs.iter().position(|&Leg { from, currency, amount, .. }| {
        let remainder = remainders
            .entry((from, currency))
            .or_insert_with(|| i128::from(get_balance(from, currency)));
        *remainder -= i128::from(amount.0);
        *remainder < 0
    })
}

/// A batch that is debited and not yet wholly credited.
#[derive(Default)]
struct PendingBatch {
    /// The block of the debits.
    debit_height: Height,
    transfers: Vec<Transaction>,
    unapplied: CreditSums,
}

pub(crate) struct Model {
    spec: Arc<ChainSpec>,
    /// The number of currencies at the next height.
    pub currency_count: u8,
    /// Whether a transaction has executed with records.
    pub has_records: bool,
    has_key_generations: bool,
    has_guaranteed_holds: bool,
    pub roles: Roles,
    /// Every account, indexed by height, shard and leaf.
    history: Vec<Vec<Vec<AccountValue>>>,
    /// The execution height at which each nonce was used.
    used_nonces: BTreeMap<(AccountId, Nonce), Height>,
    /// Indexed by shard.
    payments: Vec<PaymentModel>,
    /// Indexed by height.
    timestamps_ms: Vec<u64>,
    /// The latest height at which each account's keys or status changed.
    rotation_heights: BTreeMap<AccountId, Height>,
    /// The number of results of each kind of account change, by counter name.
    change_counts: BTreeMap<&'static str, u64>,
    outcomes: BTreeMap<Hash, (Height, Outcome)>,
    pending_batches: BTreeMap<BatchId, PendingBatch>,
    /// The height from which the balances include each counted one of the pending batches.
    credit_heights: BTreeMap<BatchId, Height>,
    credit_details: BTreeMap<(ShardId, Height), CreditDetails>,
    /// The number of applied transactions with a co-signer.
    cosigned_count: u64,
    last_chunk_heights: Vec<Height>,
    last_stall_heights: Vec<Height>,
}

impl Model {
    pub(super) fn new(chain: &TestChain) -> Self {
        let shards = chain.opening_states.iter();
        let accounts = shards.map(|state| iter_account_values(&chain.spec, state).collect());
        Self {
            spec: chain.spec.clone(),
            currency_count: CURRENCY_CODES.len() as u8,
            has_records: false,
            has_key_generations: false,
            has_guaranteed_holds: false,
            roles: Roles::new(&chain.spec, 0),
            history: vec![accounts.collect()],
            used_nonces: BTreeMap::new(),
            payments: vec![PaymentModel::default(); chain.opening_states.len()],
            timestamps_ms: vec![0],
            rotation_heights: BTreeMap::new(),
            change_counts: BTreeMap::new(),
            outcomes: BTreeMap::new(),
            pending_batches: BTreeMap::new(),
            credit_heights: BTreeMap::new(),
            credit_details: BTreeMap::new(),
            cosigned_count: 0,
            last_chunk_heights: vec![Height(0); chain.opening_states.len()],
            last_stall_heights: vec![Height(0); chain.opening_states.len()],
        }
    }

    pub fn height(&self) -> Height {
        Height(self.history.len() as u64 - 1)
    }

    /// The timestamp of the latest block.
    pub fn timestamp_ms(&self) -> u64 {
        self.timestamps_ms[self.height().0 as usize]
    }

    pub(super) fn get_parent_timestamp_ms(&self, height: Height) -> u64 {
        self.timestamps_ms[height.0 as usize - 1]
    }

    pub(super) fn get_accounts(&self, shard: ShardId, height: Height) -> &[AccountValue] {
        &self.history[height.0 as usize][shard.as_index()]
    }

    pub fn count_accounts(&self, shard: ShardId) -> u32 {
        self.get_accounts(shard, self.height()).len() as u32
    }

    /// Returns the balance with the counted credits that its leaf lacks.
    pub fn get_balance(&self, id: AccountId, currency: CurrencyId) -> u64 {
        let counted = self.iter_counted_batches(self.spec.get_shard(id));
        let amounts = counted.filter_map(|(_, _, sums)| sums.get(&(id, currency)).copied());
        self.get_leaf_balance(id, currency) + amounts.sum::<u64>()
    }

    /// Iterates over the counted batches of `shard`, each with its credit height and unapplied credits.
    pub(super) fn iter_counted_batches(
        &self,
        shard: ShardId,
    ) -> impl Iterator<Item = (BatchId, Height, CreditSums)> {
        let counted = self.credit_heights.iter().filter(move |(id, _)| id.destination == shard);
        counted.map(|(&id, &height)| (id, height, self.pending_batches[&id].unapplied.clone()))
    }

    pub(super) fn is_pending(&self, batch: BatchId) -> bool {
        self.pending_batches.contains_key(&batch)
    }

    pub(super) fn get_leaf_balance(&self, id: AccountId, currency: CurrencyId) -> u64 {
        self.find_account(id, self.height()).map_or(0, |value| value.balances[currency.as_index()])
    }

    pub fn find_authority(&self, id: AccountId) -> Option<&AuthorityValue> {
        self.find_account(id, self.height()).map(|account| &*account.authority)
    }

    /// Returns the threshold and the keys of the signer `id`.
    pub fn get_keys(&self, id: AccountId) -> (u8, &[PublicKey]) {
        let keys = &self.find_authority(id).expect("a signer exists").keys;
        (keys.threshold(), keys.public_keys())
    }

    fn get_authority_mut(&mut self, id: AccountId) -> &mut AuthorityValue {
        Arc::make_mut(&mut self.get_account_mut(id).authority)
    }

    pub fn find_outcome(&self, transaction_hash: &Hash) -> Option<(Height, Outcome)> {
        self.outcomes.get(transaction_hash).copied()
    }

    pub fn find_credit_details(&self, shard: ShardId, height: Height) -> Option<&CreditDetails> {
        self.credit_details.get(&(shard, height))
    }

    pub fn find_pending_batch(&self) -> Option<BatchId> {
        self.pending_batches.keys().next().copied()
    }

    /// Returns whether the nonce of `transaction` is used or lies in a closed gap, its payment id is
    /// used or outside its window, or the keys, status or role of a signer changed above `key_height`.
    pub fn is_superseded(&self, transaction: &Transaction, key_height: Height) -> bool {
        let Transaction { from, replay_key, .. } = *transaction;
        let parameters = self.spec.parameters();
        let max_expiry_blocks = parameters.max_expiry_blocks.into();
        let closed_height = self.height().saturating_sub(max_expiry_blocks);
        let delay_ms = compute_inclusion_delay_ms(parameters);
        let is_unusable = match replay_key {
            ReplayKey::Nonce(nonce) => {
                let mut higher_nonces =
                    self.used_nonces.range((from, nonce)..=(from, Nonce(u64::MAX)));
                higher_nonces.any(|(&(_, used), &height)| used == nonce || height < closed_height)
            }
            ReplayKey::Payment(id) => {
                self.payments[self.spec.get_shard(from).as_index()].used_ids.contains(&(id, from))
                    || [0, delay_ms].into_iter().any(|delay_ms| {
                        !is_in_window(parameters, id, self.timestamp_ms() + delay_ms)
                    })
            }
            ReplayKey::Sequence(Sequence { number, valid_until_ms }) => {
                self.find_authority(from).is_none_or(|authority| authority.sequence != number)
                    || self.timestamp_ms() + delay_ms > valid_until_ms
            }
            ReplayKey::Absent => true,
        };
        let has_new_key =
            |account| self.rotation_heights.get(account).is_some_and(|&height| height > key_height);
        let depends_on_roles =
            matches!(transaction.operation, Operation::ChangeAccount { .. } | Operation::Settle(_))
                || self.rotation_heights.contains_key(&from);
        is_unusable
            || (depends_on_roles
                && self.roles.controllers.is_some()
                && self.roles.epoch_height > key_height)
            || list_signers(transaction).iter().any(has_new_key)
    }

    pub fn count_outcomes(&self, counters: &mut Counters) {
        for (_, outcome) in self.outcomes.values() {
            let name = match outcome {
                Outcome::Applied => "outcome.applied",
                Outcome::Opened(_) => "outcome.opened",
                Outcome::Declined(DeclineReason::DeadlinePassed) => "outcome.deadline_passed",
                Outcome::Declined(_) => "outcome.declined",
                Outcome::LegDeclined { .. } => "outcome.leg_declined",
            };
            counters.add(name, 1);
        }
        counters.add("outcome.cosigned_applied", self.cosigned_count);
        self.payments.iter().for_each(|payments| payments.count_ids(counters));
        self.change_counts.iter().for_each(|(name, &count)| counters.add(name, count));
    }

    /// Returns whether a client could have concluded from the parent block that `nonce` lies in a
    /// closed gap. A gap opens at the last block that could have included the higher nonce.
    fn is_gap_closed(&self, from: AccountId, nonce: Nonce) -> bool {
        let open_blocks =
            self.spec.parameters().max_expiry_blocks + u32::from(MAX_INCLUSION_DELAY_BLOCKS);
        let mut higher_nonces = self.used_nonces.range((from, nonce)..=(from, Nonce(u64::MAX)));
        higher_nonces.any(|(&(_, used), &height)| {
            used > nonce && height.saturating_add(open_blocks.into()) < self.height()
        })
    }

    /// Applies the `chunks` of the next block, which has `timestamp_ms`.
    pub(super) fn apply_block(
        &mut self,
        chunks: &[Arc<Chunk>],
        timestamp_ms: u64,
    ) -> Result<(), Violation> {
        self.history.extend_from_within(self.history.len() - 1..);
        self.timestamps_ms.push(timestamp_ms);
        // Credits apply as the chunks state them, so that a minting chunk changes the supply.
        let mut credit_result = Ok(());
        for chunk in chunks {
            let (shard, height, delay_blocks) =
                (chunk.header.shard, self.height(), chunk.header.delay_blocks);
            let execution_height = height.saturating_sub(delay_blocks.into());
            let previous_height =
                std::mem::replace(&mut self.last_chunk_heights[shard.as_index()], height);
            if delay_blocks > MAX_INCLUSION_DELAY_BLOCKS || execution_height <= previous_height {
                return Err(Violation::StaleChunk { shard, height, execution_height });
            }
            credit_result = credit_result.and(self.apply_credits(chunk, false));
            for (index, signed) in chunk.body.transactions.iter().enumerate() {
                let hash = self.authorize_transaction(signed, execution_height)?;
                // In version 4, a recipient is unknown only if it is so before the including block.
                let has_current_recipients = chunk.header.version.has_unknown_recipients();
                self.has_key_generations = chunk.header.version.has(Feature::KeyGenerations);
                self.has_guaranteed_holds = chunk.header.version.has(Feature::GuaranteedHolds);
                self.has_records = chunk.header.version.has(Feature::AccountRecords);
                let expected = self.execute_transaction(
                    &signed.transaction,
                    execution_height,
                    has_current_recipients,
                );
                let actual = chunk.body.outcomes.get(index).copied();
                if actual != Some(expected) {
                    return Err(Violation::WrongOutcome { hash, actual, expected });
                }
                if let Outcome::Declined(DeclineReason::InsufficientFunds)
                | Outcome::LegDeclined { reason: DeclineReason::InsufficientFunds, .. } =
                    expected
                    && find_overdraft(&list_legs(&signed.transaction), |id, currency| {
                        self.get_balance(id, currency)
                    })
                    .is_none()
                {
                    return Err(Violation::PrematureDecline { hash, height });
                }
                let sequence = signed.transaction.replay_key.get_sequence();
                let deadline_ms = find_deadline_ms(&signed.transaction)
                    .into_iter()
                    .chain(sequence.map(|one| one.valid_until_ms))
                    .min();
                if expected == Outcome::Applied
                    && deadline_ms.is_some_and(|deadline_ms| deadline_ms < timestamp_ms)
                {
                    return Err(Violation::MissedDeadline { hash, height });
                }
                self.outcomes.insert(hash, (self.height(), expected));
            }
            self.check_hold_count(&chunk.header)?;
            let parent_timestamp_ms = self.get_parent_timestamp_ms(execution_height);
            let payments = &mut self.payments[chunk.header.shard.as_index()];
            payments.check_header(self.spec.parameters(), &chunk.header, parent_timestamp_ms)?;
        }
        // A batch of a chunk's own height funds none of its transactions, and must match final debits.
        for chunk in chunks {
            credit_result = credit_result.and(self.apply_credits(chunk, true));
            if chunk.header.version.has(Feature::CreditOverlay) {
                let (shard, height) = (chunk.header.shard, self.height());
                for &id in self.pending_batches.keys().filter(|id| id.destination == shard) {
                    self.credit_heights.entry(id).or_insert(height);
                }
            }
        }
        self.check_supply().and(credit_result).and(self.check_credit_delays())?;
        self.check_inbox_sizes()
    }

    fn find_account(&self, id: AccountId, height: Height) -> Option<&AccountValue> {
        let leaf_index = id.get_leaf_index(self.spec.shard_count());
        self.get_accounts(self.spec.get_shard(id), height).get(leaf_index as usize)
    }

    fn get_shard_mut(&mut self, shard: ShardId) -> &mut Vec<AccountValue> {
        &mut self.history.last_mut().expect("the history starts at the genesis")[shard.as_index()]
    }

    fn get_account_mut(&mut self, id: AccountId) -> &mut AccountValue {
        let leaf_index = id.get_leaf_index(self.spec.shard_count());
        &mut self.get_shard_mut(self.spec.get_shard(id))[leaf_index as usize]
    }

    fn apply_credits(&mut self, chunk: &Chunk, is_same_block: bool) -> Result<(), Violation> {
        let (shard, height) = (chunk.header.shard, self.height());
        // The batches after a false one apply too, so that later checks see the stated balances.
        let mut result = Ok(());
        let execution_height = height.saturating_sub(chunk.header.delay_blocks.into());
        let batches = chunk.body.incoming.iter().enumerate();
        for (index, batch) in
            batches.filter(|(_, batch)| (batch.id.height == execution_height) == is_same_block)
        {
            let mut sums = CreditSums::new();
            for credit in &batch.credits {
                let balances = &mut self.get_account_mut(credit.account).balances;
                balances[credit.currency.as_index()] += credit.amount.0;
                *sums.entry((credit.account, credit.currency)).or_default() += credit.amount.0;
            }
            let mut pending = self.pending_batches.remove(&batch.id).unwrap_or_default();
            // Clients conclude from the header which credits are applied.
            let credited = pending
                .unapplied
                .extract_if(.., |&key, _| chunk.header.covers_credit(batch.id, key));
            if CreditSums::from_iter(credited) != sums || batch.id.destination != shard {
                result = result.and(Err(Violation::UnmatchedCredit { batch: batch.id, height }));
            }
            let credit_height = self.credit_heights.remove(&batch.id);
            if chunk.body.credit_heights.get(index).copied().unwrap_or_default()
                != credit_height.unwrap_or_default()
            {
                result = result.and(Err(Violation::WrongCountedCredits { shard, height }));
            }
            self.credit_details
                .entry((shard, height))
                .or_default()
                .batches
                .push(pending.transfers.clone());
            if !pending.unapplied.is_empty() {
                self.credit_heights.extend(credit_height.map(|height| (batch.id, height)));
                self.pending_batches.insert(batch.id, pending);
            }
        }
        result
    }

    /// Checks the signature, and the expiry at both of the chunk's heights, uses the replay key, and returns the hash.
    fn authorize_transaction(
        &mut self,
        signed: &SignedTransaction,
        execution_height: Height,
    ) -> Result<Hash, Violation> {
        let Transaction { from, replay_key, expiry_height, .. } = signed.transaction;
        let (hash, height) = (signed.transaction.compute_hash(self.spec.chain_id()), self.height());
        let max_expiry_height =
            execution_height.saturating_add(self.spec.parameters().max_expiry_blocks.into());
        let (signers, domain) =
            (list_signers(&signed.transaction), self.spec.get_signing_domain(height));
        let local_signers =
            signers.iter().filter(|&&one| self.spec.get_shard(one) == self.spec.get_shard(from));
        let keys =
            Vec::from_iter(local_signers.filter_map(|&one| Some((one, self.find_authority(one)?))));
        let is_invalid_leg = |leg: &Leg| leg.currency.0 >= self.currency_count || leg.amount.0 == 0;
        let may_have_cosigners =
            find_deadline_ms(&signed.transaction).is_some() && replay_key.get_nonce().is_none();
        let is_next = |Sequence { number, valid_until_ms }| {
            self.find_authority(from).is_some_and(|authority| authority.sequence == number)
                && self.get_parent_timestamp_ms(height) <= valid_until_ms
        };
        if keys.len() != signers.len()
            || !has_valid_signatures(signed, domain, &keys)
            || (self.is_frozen(from) && !signers.is_empty())
            || !self.is_valid_for_holds(signed, execution_height)
            || !replay_key.get_sequence().is_none_or(is_next)
            || !self.roles.permits(&self.spec, &signed.transaction)
            || (signers.len() > 1 && !may_have_cosigners)
            || list_legs(&signed.transaction).iter().any(is_invalid_leg)
            || !(height..=max_expiry_height).contains(&expiry_height)
            || replay_key.get_payment_id().is_some_and(|id| {
                [execution_height, height].into_iter().any(|height| {
                    !is_in_window(self.spec.parameters(), id, self.get_parent_timestamp_ms(height))
                })
            })
            || replay_key.get_nonce().is_some_and(|nonce| self.is_gap_closed(from, nonce))
        {
            return Err(Violation::InvalidTransaction { hash, height });
        }
        if signed.signatures.as_slice().len() > 1 {
            *self.change_counts.entry("authority.several_signatures").or_default() += 1;
        }
        let used_ids = &mut self.payments[self.spec.get_shard(from).as_index()].used_ids;
        match replay_key {
            ReplayKey::Nonce(nonce)
                if self.used_nonces.insert((from, nonce), execution_height).is_some() =>
            {
                Err(Violation::ReusedNonce { account: from, nonce, height })
            }
            ReplayKey::Payment(payment_id) if !used_ids.insert((payment_id, from)) => {
                Err(Violation::ReusedPaymentId { account: from, payment_id, height })
            }
            ReplayKey::Nonce(_) | ReplayKey::Payment(_) | ReplayKey::Absent => Ok(hash),
            ReplayKey::Sequence(_) => {
                self.get_authority_mut(from).sequence += 1;
                *self.change_counts.entry("authority.sequence").or_default() += 1;
                Ok(hash)
            }
        }
    }

    fn execute_transaction(
        &mut self,
        transaction: &Transaction,
        execution_height: Height,
        has_current_recipients: bool,
    ) -> Outcome {
        let (from, height) = (transaction.from, self.height());
        let source = self.spec.get_shard(from);
        match transaction.operation {
            Operation::Transfer { .. } | Operation::Payment(_) => {
                let lookup_height = if has_current_recipients { height } else { execution_height };
                return self.execute_legs(
                    transaction,
                    execution_height,
                    lookup_height.saturating_sub(1),
                );
            }
            Operation::Hold(ref terms) => {
                return self.execute_hold(transaction, terms, execution_height);
            }
            Operation::Settle(ref settlement) => {
                return self.execute_settlement(transaction, settlement, execution_height);
            }
            Operation::Release(ref hold) => {
                self.end_hold(hold);
                self.count_hold_result("hold.released");
            }
            Operation::OpenAccount { public_key } => {
                let (leaf_index, shard_count) =
                    (self.count_accounts(source), self.spec.shard_count());
                let account = AccountValue {
                    authority: AuthorityValue::new(public_key),
                    balances: Default::default(),
                };
                self.get_shard_mut(source).push(account);
                return Outcome::Opened(AccountId::from_leaf_index(
                    source,
                    leaf_index,
                    shard_count,
                ));
            }
            Operation::RotateKey { public_key } => {
                let increment = u64::from(self.has_key_generations);
                let authority = self.get_authority_mut(from);
                authority.keys = public_key.into();
                authority.key_generation += increment;
                self.rotation_heights.insert(from, height);
            }
            Operation::ChangeAccount { account, ref change } => {
                if self.find_account(account, execution_height.saturating_sub(1)).is_none() {
                    return Outcome::Declined(DeclineReason::UnknownAccount);
                }
                let (spec, roles) = (self.spec.clone(), self.roles.clone());
                let time = (execution_height, self.get_parent_timestamp_ms(execution_height));
                let key_count = self.get_keys(account).1.len();
                let outcome =
                    roles.execute_change(&spec, self.get_authority_mut(account), change, time);
                if let AccountChange::SetKeys(keys) | AccountChange::CompleteRecovery(keys) = change
                    && self.has_key_generations
                    && outcome == Outcome::Applied
                    && (key_count > 1
                        || keys.public_keys().len() == 1
                        || spec.genesis().version < basalt_types::ProtocolVersion::V6)
                {
                    self.get_authority_mut(account).key_generation += 1;
                }
                self.rotation_heights.insert(account, height);
                let name = match (change, outcome.get_decline_reason()) {
                    (_, Some(DeclineReason::RecoveryNotDue)) => "authority.early_recovery",
                    (_, Some(_)) => "authority.declined",
                    (AccountChange::CompleteRecovery(_), _) => "authority.recovered",
                    (AccountChange::Freeze, _) => "authority.frozen",
                    _ => "authority.changed",
                };
                *self.change_counts.entry(name).or_default() += 1;
                return outcome;
            }
        }
        Outcome::Applied
    }

    /// Executes a transfer or a payment, whose recipients must exist at `lookup_height`.
    fn execute_legs(
        &mut self,
        transaction: &Transaction,
        execution_height: Height,
        lookup_height: Height,
    ) -> Outcome {
        let latest_ms = self.get_parent_timestamp_ms(execution_height)
            + compute_inclusion_delay_ms(self.spec.parameters());
        if find_deadline_ms(transaction).is_some_and(|deadline_ms| deadline_ms < latest_ms) {
            return Outcome::Declined(DeclineReason::DeadlinePassed);
        }
        self.find_leg_decline(transaction, lookup_height).unwrap_or_else(|| {
            self.pay_legs(transaction, execution_height);
            Outcome::Applied
        })
    }

    /// Returns the decline of the first leg with a frozen debtor, an unknown recipient or an overdraft.
    fn find_leg_decline(
        &mut self,
        transaction: &Transaction,
        lookup_height: Height,
    ) -> Option<Outcome> {
        let legs = list_legs(transaction);
        let decline = |reason, index: usize| match transaction.operation {
            Operation::Transfer { .. } => Some(Outcome::Declined(reason)),
            _ => Some(Outcome::LegDeclined { reason, leg: index as u8 }),
        };
        if let Some(index) = legs.iter().position(|leg| self.is_frozen(leg.from)) {
            *self.change_counts.entry("authority.frozen_cosigner").or_default() += 1;
            return decline(DeclineReason::AccountFrozen, index);
        }
        if let Some(index) =
            legs.iter().position(|leg| self.find_account(leg.to, lookup_height).is_none())
        {
            return decline(DeclineReason::UnknownRecipient, index);
        }
        let index = find_overdraft(&legs, |id, currency| self.get_leaf_balance(id, currency))?;
        decline(DeclineReason::InsufficientFunds, index)
    }

    fn pay_legs(&mut self, transaction: &Transaction, execution_height: Height) {
        let (legs, height) = (list_legs(transaction), self.height());
        let (source, mut destinations) = (self.spec.get_shard(transaction.from), BTreeSet::new());
        for Leg { from, to, currency, amount } in legs {
            self.get_account_mut(from).balances[currency.as_index()] -= amount.0;
            let destination = self.spec.get_shard(to);
            if destination == source {
                self.get_account_mut(to).balances[currency.as_index()] += amount.0;
                continue;
            }
            let batch = BatchId { height: execution_height, source, destination };
            let pending = self.pending_batches.entry(batch).or_default();
            pending.debit_height = height;
            *pending.unapplied.entry((to, currency)).or_default() += amount.0;
            pending.transfers.extend(destinations.insert(destination).then(|| transaction.clone()));
        }
        self.cosigned_count += u64::from(list_signers(transaction).len() > 1);
    }

    fn is_frozen(&self, id: AccountId) -> bool {
        self.find_authority(id).is_some_and(|authority| authority.is_frozen)
    }

    fn check_supply(&self) -> Result<(), Violation> {
        let (height, mut totals) = (self.height(), [0_u128; ADDED_INDEX + 1]);
        for account in self.history[height.0 as usize].iter().flatten() {
            for (total, balance) in totals.iter_mut().zip(account.balances) {
                *total += u128::from(balance);
            }
            for leg in account.authority.holds.iter().flat_map(|hold| hold.terms.legs.iter()) {
                totals[leg.currency.as_index()] += u128::from(leg.amount.0);
            }
        }
        for pending in self.pending_batches.values() {
            for (&(_, currency), &amount) in &pending.unapplied {
                totals[currency.as_index()] += u128::from(amount);
            }
        }
        let supplies =
            self.spec.genesis().currencies.iter().map(|entry| entry.supply).chain([ADDED_SUPPLY]);
        for (index, (actual, supply)) in (0..).zip(totals.into_iter().zip(supplies)) {
            let (currency, expected) = (CurrencyId(index), supply.0.into());
            if actual != expected {
                return Err(Violation::Supply { currency, height, actual, expected });
            }
        }
        Ok(())
    }

    fn check_inbox_sizes(&self) -> Result<(), Violation> {
        let mut credit_counts = vec![0; self.last_chunk_heights.len()];
        for (batch, pending) in &self.pending_batches {
            credit_counts[batch.destination.as_index()] += pending.unapplied.len();
        }
        let limits = CreditLimits::new(self.spec.genesis(), ProtocolVersion::LATEST);
        let (height, max_count) = (self.height(), 2 * limits.min_applied_credits as usize);
        let mut inboxes = self.spec.iter_shards().zip(credit_counts);
        inboxes.find(|&(_, count)| count > max_count).map_or(Ok(()), |(shard, credit_count)| {
            Err(Violation::InboxOverflow { shard, height, credit_count, max_count })
        })
    }

    fn check_credit_delays(&mut self) -> Result<(), Violation> {
        let height = self.height();
        for (stall_height, &last) in
            self.last_stall_heights.iter_mut().zip(&self.last_chunk_heights)
        {
            if height.count_blocks_since(last) >= STALL_BLOCKS {
                *stall_height = height;
            }
        }
        let late_batch =
            self.pending_batches.iter().find(|&(batch, &PendingBatch { debit_height, .. })| {
                height.count_blocks_since(debit_height) >= MAX_CREDIT_DELAY_BLOCKS
                    && self.last_stall_heights[batch.destination.as_index()] < debit_height
            });
        late_batch.map_or(Ok(()), |(&batch, _)| Err(Violation::LateCredit { batch, height }))
    }
}
