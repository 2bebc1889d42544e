//! The ledger model of one shard, replayed from the JSON form of its chunks.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    ops::{Range, RangeInclusive},
};

use rustc_hash::{FxHashMap, FxHashSet};
use serde::Deserialize;

use crate::{
    CheckError, Partition, Report,
    authority::AuthorityModel,
    chain::Chain,
    epochs::Epochs,
    history::{AccountRead, ShardHistory},
    holds::{ChunkTimes, HoldModel},
    listing::{Entry, EntryKind, Subject},
    network::Network,
    overlay::{ReadBalance, check_declines},
    payment_id::{FirstUse, PaymentKey},
    report::require,
    transfer::Execution,
    values::{
        Account, Currency, Decimal, DeclineReason, Hash, Height, Leg, Operation, OperationType,
        PaymentId, Terms, TransactionId,
    },
};

#[derive(Deserialize)]
struct Chunk {
    hash: Hash,
    applied_batches: Vec<Batch>,
    transactions: Vec<ExecutedTransaction>,
}

#[derive(Deserialize)]
struct Batch {
    source_shard: usize,
    debit_height: Height,
    credits: Vec<Credit>,
    #[serde(default)]
    is_partial: bool,
}

#[derive(Deserialize)]
struct Credit {
    account: Account,
    currency: Currency,
    amount: Decimal,
}

#[derive(Deserialize)]
struct ExecutedTransaction {
    id: TransactionId,
    transaction: Transaction,
    decline_reason: Option<DeclineReason>,
    declined_leg: Option<u8>,
}

#[derive(Deserialize)]
pub struct Transaction {
    pub from: Account,
    nonce: Option<Decimal>,
    payment_id: Option<PaymentId>,
    pub sequence: Option<u64>,
    pub valid_until_ms: Option<u64>,
    pub operation: Operation,
    /// Empty if the sender has signed alone, with its only key.
    #[serde(default)]
    pub signatures: Vec<Signature>,
}

#[derive(Deserialize)]
pub struct Signature {
    pub account: Account,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct BatchId {
    pub debit_height: Height,
    pub source: usize,
    pub destination: usize,
}

/// Sums over credits. Merging the credits of one account and currency does not change them.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct CreditTotals {
    pub amount: i128,
    /// The amounts weighted by a hash of their account and currency.
    checksum: u128,
}

impl CreditTotals {
    fn add_credit(&mut self, to: Account, currency: Currency, amount: u64) {
        let weight = BuildHasherDefault::<DefaultHasher>::default().hash_one((to, currency));
        self.amount += i128::from(amount);
        self.checksum = self.checksum.wrapping_add(u128::from(weight) * u128::from(amount));
    }
}

/// The order of a batch's credits: the account's number, then the currency's index.
pub type CreditKey = (u64, Option<usize>);

/// The credits of one batch that its destination has applied.
#[derive(Default)]
pub struct AppliedBatch {
    pub totals: CreditTotals,
    /// The height and the highest key of each part.
    parts: Vec<(Height, CreditKey)>,
    pub is_complete: bool,
}

impl AppliedBatch {
    pub fn get_last_height(&self) -> Height {
        self.parts.last().map_or(0, |&(height, _)| height)
    }

    /// Returns the height that applied the credit with `key`.
    pub fn find_applied_height(&self, key: CreditKey) -> Option<Height> {
        let part = self.parts.iter().find(|&&(_, last_key)| key <= last_key);
        part.map(|&(height, _)| height).or(self.is_complete.then(|| self.get_last_height()))
    }
}

/// A step of execution that statements or event streams may list.
pub enum Posting {
    Local(Entry),
    /// The entries are those in `listed_debits` of the source shard that `height` applied and credited.
    Batch {
        id: BatchId,
        height: Height,
    },
    /// The entries that count from `height`, and that its chunk did not apply.
    CountedCredits {
        height: Height,
    },
}

/// What the checks across shards need from the replay of one shard.
#[derive(Default)]
pub struct ShardReplay {
    pub shard: usize,
    pub transaction_count: usize,
    pub change_count: usize,
    pub compared_read_count: usize,
    pub sent_batches: FxHashMap<BatchId, CreditTotals>,
    /// The transfers of `sent_batches`, if the chain reaches version 5.
    pub sent_legs: FxHashMap<BatchId, Vec<Leg>>,
    /// The balances of the accounts that clients have read at version-5 heights.
    pub read_balances: FxHashMap<(Account, Currency), ReadBalance>,
    /// The last height so far with a decline for insufficient funds.
    pub last_decline_height: Height,
    pub applied_batches: FxHashMap<BatchId, AppliedBatch>,
    /// For each height that applied credits, the lowest debit height among them.
    oldest_debit_heights: FxHashMap<Height, Height>,
    /// The currencies in the order of their indexes.
    currencies: Vec<Currency>,
    /// The change of the sum of all balances and held amounts.
    pub total_change: i128,
    pub postings: Vec<Posting>,
    /// The cross-shard debits whose recipient has a listing.
    pub listed_debits: FxHashMap<BatchId, Vec<Entry>>,
}

impl ShardReplay {
    fn get_credit_key(&self, account: Account, currency: Currency) -> CreditKey {
        (account.0, self.currencies.iter().position(|&code| code == currency))
    }

    /// Returns the height at which this shard applied `leg`, a transfer of batch `id`.
    pub fn find_applied_height(&self, id: &BatchId, leg: Leg) -> Option<Height> {
        let key = self.get_credit_key(leg.to, leg.currency);
        self.applied_batches.get(id)?.find_applied_height(key)
    }

    /// Returns the height from which the recipient's balance includes `leg`.
    pub fn find_credit_height(&self, chain: &Chain, id: &BatchId, leg: Leg) -> Option<Height> {
        let applied_height = self.find_applied_height(id, leg);
        (applied_height.filter(|&height| !chain.has_credit_overlay(height)))
            .or_else(|| chain.find_counting_height(self.shard, id.debit_height))
    }

    /// Returns the last permitted height of the next credit of a batch with `debit_height`.
    pub fn get_credit_deadline(&self, chain: &Chain, debit_height: Height) -> Height {
        chain.get_credit_deadline(self.shard, debit_height, |height| {
            self.oldest_debit_heights.get(&height).is_some_and(|&oldest| oldest <= debit_height)
        })
    }
}

pub struct ReplayContext<'a> {
    pub network: &'a Network,
    pub chain: &'a Chain,
    pub epochs: &'a Epochs,
    pub report: &'a Report,
    /// Concurrent requests for the chunks of one shard.
    pub connection_count: usize,
    pub listed_subjects: FxHashSet<Subject>,
    /// The senders and heights for which the history has every submission.
    pub complete_range: Option<(Partition, RangeInclusive<Height>)>,
}

struct Balance {
    /// The balance before the first replayed height. If unknown, the first read determines it.
    opening: Option<i128>,
    change: i128,
    /// While `opening` is unknown, the values that yield the outcomes so far.
    possible_openings: Range<i128>,
}

struct ShardModel<'a> {
    context: &'a ReplayContext<'a>,
    report: &'a Report,
    shard_count: usize,
    history: &'a mut ShardHistory,
    balances: FxHashMap<(Account, Currency), Balance>,
    used_replay_keys: FxHashSet<(Account, Option<Decimal>, Option<PaymentId>)>,
    authorities: Option<AuthorityModel<'a>>,
    holds: HoldModel<'a>,
    replay: ShardReplay,
}

pub fn replay_shard(
    context: &ReplayContext,
    shard: usize,
    history: &mut ShardHistory,
) -> Result<ShardReplay, CheckError> {
    let ReplayContext { network, chain, report, .. } = *context;
    history.reads.sort_unstable_by_key(|read| std::cmp::Reverse(read.height));
    let mut model = ShardModel {
        context,
        report,
        shard_count: network.get_shard_count(),
        history,
        balances: FxHashMap::default(),
        used_replay_keys: FxHashSet::default(),
        authorities: AuthorityModel::new(context, shard),
        holds: HoldModel::new(report, *chain.heights.start()),
        replay: ShardReplay {
            shard,
            currencies: network.genesis.currencies.iter().map(|entry| entry.code).collect(),
            ..ShardReplay::default()
        },
    };
    for read in model.history.reads.iter().filter(|read| chain.has_credit_overlay(read.height)) {
        for &currency in &model.replay.currencies {
            model.replay.read_balances.entry((read.account, currency)).or_default();
        }
    }
    let has_chunk = |&height: &Height| chain.get_chunk_header(shard, height).is_some();
    let heights = Vec::from_iter(chain.heights.clone().filter(has_chunk));
    let route = format!("/v1/shards/{shard}/chunks");
    let apply_chunk = |height, chunk| model.apply_chunk(height, &chunk);
    network.stream_heights(Some(shard), &route, &heights, context.connection_count, apply_chunk)?;
    model.check_reads_below(chain.heights.end() + 1);
    let ShardHistory { payments, transfers, .. } = model.history;
    for (key, answers) in payments {
        answers.check_first_use(key, *chain.heights.start(), transfers, report);
        let window = network.genesis.parameters.get_payment_window(key.payment_id);
        answers.check_expiry(key, *window.end(), chain, report);
    }
    for (key, read_balance) in &mut model.replay.read_balances {
        if let Some(balance) = model.balances.get(key) {
            read_balance.opening = balance.opening;
            read_balance.possible_openings =
                balance.opening.is_none().then(|| balance.possible_openings.clone());
        }
    }
    model.replay.total_change = model.balances.values().map(|balance| balance.change).sum::<i128>()
        + model.holds.sum_held_changes();
    Ok(model.replay)
}

impl ShardModel<'_> {
    fn get_balance(&mut self, account: Account, currency: Currency) -> &mut Balance {
        let ReplayContext { network, chain, .. } = self.context;
        self.balances.entry((account, currency)).or_insert_with(|| {
            let opening = network.get_genesis_balance(account, currency);
            let opening = opening.filter(|_| *chain.heights.start() == 1);
            Balance { opening, change: 0, possible_openings: i128::MIN..i128::MAX }
        })
    }

    fn is_listed(&self, account: Account) -> bool {
        let subjects =
            [Subject::Account(account), Subject::Shard(account.get_shard(self.shard_count))];
        subjects.iter().any(|subject| self.context.listed_subjects.contains(subject))
    }

    fn apply_chunk(&mut self, height: Height, chunk: &Chunk) {
        let shard = self.replay.shard;
        let is_included =
            self.context.chain.get_chunk_header(shard, height).is_some_and(|header| {
                chunk.hash == header.hash && chunk.transactions.len() == header.transaction_count
            });
        require!(
            self.report,
            P1,
            is_included,
            "chunk {height} of shard {shard} differs from its block"
        );
        self.check_reads_below(height);
        // A batch that was final when the chunk executed may fund its transactions.
        let execution_height = self.context.chain.get_execution_height(shard, height);
        let (inbox_batches, same_block_batches): (Vec<_>, Vec<_>) =
            chunk.applied_batches.iter().partition(|batch| batch.debit_height < execution_height);
        inbox_batches.into_iter().for_each(|batch| self.apply_batch(height, batch));
        chunk.transactions.iter().for_each(|executed| self.apply_transaction(height, executed));
        if self.context.chain.has_credit_overlay(height) {
            require!(
                self.report,
                P3,
                same_block_batches.is_empty(),
                "chunk {height} of shard {shard} applies a batch that was not final at its parent"
            );
            self.replay.postings.push(Posting::CountedCredits { height });
        }
        same_block_batches.into_iter().for_each(|batch| self.apply_batch(height, batch));
    }

    fn check_reads_below(&mut self, end_height: Height) {
        while let Some(read) = self.history.reads.pop_if(|read| read.height < end_height) {
            let AccountRead { account, height, balances, public_key, authority, holds } = read;
            self.holds.check_read(account, height, &holds);
            if let Some(authorities) = &self.authorities {
                authorities.check_read(account, height, public_key, &authority);
            }
            let mut is_compared = false;
            let entries = self.context.network.genesis.currencies.iter();
            for currency in
                entries.filter(|entry| entry.first_height <= height).map(|entry| entry.code)
            {
                let actual = balances.get(&currency).map_or(0, |amount| i128::from(amount.0));
                if self.context.chain.has_credit_overlay(height) {
                    let remainder = actual - self.get_balance(account, currency).change;
                    let balance = self.replay.read_balances.entry((account, currency)).or_default();
                    balance.reads.push((height, remainder));
                    continue;
                }
                let Balance { opening, change, .. } = self.get_balance(account, currency);
                is_compared |= opening.is_some();
                let expected = *opening.get_or_insert(actual - *change) + *change;
                require!(
                    self.report,
                    P5,
                    actual == expected,
                    "{account} was read with {actual} {currency:?} at height {height}, expected {expected}"
                );
            }
            self.replay.compared_read_count += usize::from(is_compared);
        }
    }

    fn apply_batch(&mut self, height: Height, batch: &Batch) {
        let destination = self.replay.shard;
        let id =
            BatchId { debit_height: batch.debit_height, source: batch.source_shard, destination };
        let mut applied = self.replay.applied_batches.remove(&id).unwrap_or_default();
        let chain = self.context.chain;
        let counting_height = chain.find_counting_height(destination, id.debit_height);
        let earlier_height = counting_height.filter(|&counting_height| counting_height < height);
        if let Some(credit_height) = earlier_height {
            check_declines(&self.replay, &id, credit_height, self.report);
        }
        for &Credit { account, currency, amount: Decimal(amount) } in &batch.credits {
            let read_balance = self.replay.read_balances.get_mut(&(account, currency));
            if let Some((balance, credit_height)) = read_balance.zip(earlier_height) {
                balance.add_credit(amount, credit_height, height);
            }
            require!(
                self.report,
                P4,
                account.get_shard(self.shard_count) == destination,
                "{id:?} credits {account} of another shard"
            );
            applied.totals.add_credit(account, currency, amount);
            self.get_balance(account, currency).change += i128::from(amount);
        }
        let keys = batch.credits.iter();
        let keys = keys.map(|credit| self.replay.get_credit_key(credit.account, credit.currency));
        let is_first = !applied.is_complete
            && applied
                .parts
                .last()
                .is_none_or(|&(_, last_key)| keys.clone().min() > Some(last_key));
        require!(self.report, P4, is_first, "{id:?} was applied again at height {height}");
        applied.parts.push((height, keys.max().unwrap_or_default()));
        applied.is_complete = !batch.is_partial;
        self.replay.applied_batches.insert(id, applied);
        let oldest = self.replay.oldest_debit_heights.entry(height).or_insert(id.debit_height);
        *oldest = id.debit_height.min(*oldest);
        require!(
            self.report,
            P3,
            id.debit_height < *chain.heights.start()
                || chain.get_chunk_header(id.source, id.debit_height).is_some(),
            "{id:?} was applied at height {height}, but the chunk of its debits was omitted"
        );
        let deadline = self.replay.get_credit_deadline(chain, id.debit_height);
        require!(
            self.report,
            P4,
            (id.debit_height..=deadline).contains(&height),
            "{id:?} was applied at height {height}; its deadline is {deadline}"
        );
        if earlier_height.is_none()
            && batch.credits.iter().any(|credit| self.is_listed(credit.account))
        {
            self.replay.postings.push(Posting::Batch { id, height });
        }
    }

    fn apply_transaction(&mut self, height: Height, executed: &ExecutedTransaction) {
        let ExecutedTransaction { id, decline_reason, declined_leg, .. } = *executed;
        let Transaction { from, nonce, payment_id, sequence, ref operation, .. } =
            executed.transaction;
        self.replay.transaction_count += 1;
        let is_release = operation.r#type == OperationType::Release;
        require!(
            self.report,
            P4,
            match (nonce.is_some(), payment_id.is_some(), sequence.is_some()) {
                keys if is_release => keys == (false, false, false),
                (false, false, true) => true,
                (true, false, false) | (false, true, false) =>
                    self.used_replay_keys.insert((from, nonce, payment_id)),
                _ => false,
            },
            "{id:?} at height {height} needs one unused replay key, and has {nonce:?}, {payment_id:?} and {sequence:?}"
        );
        if let Some(authorities) = self.authorities.as_mut().filter(|_| !is_release) {
            let execution_height =
                self.context.chain.get_execution_height(self.replay.shard, height);
            authorities.authorize_transaction(id, &executed.transaction, execution_height);
        }
        let is_valid = from == id.from
            && from.get_shard(self.shard_count) == self.replay.shard
            && height <= id.expiry_height;
        require!(
            self.report,
            P6,
            is_valid,
            "{id:?} has the wrong sender, shard or expiry at height {height}"
        );
        let terms = operation.to_terms(from);
        if let Some(payment_id) = payment_id {
            self.use_payment_id(
                PaymentKey { from, payment_id },
                FirstUse { id, height, terms: terms.clone() },
            );
        }
        let applied = terms.as_ref().filter(|_| decline_reason.is_none());
        let list_entries = |kind| {
            let legs = applied.into_iter().flat_map(Terms::iter_paid_legs);
            legs.map(move |(leg_index, leg)| {
                (Entry { height, kind, id, leg: Some(leg), leg_index, changed_account: None }, leg)
            })
        };
        let kind = decline_reason.map_or(EntryKind::Administrative, |_| EntryKind::Declined);
        let leg = terms.as_ref().and_then(|terms| terms.find_leg(None));
        let entry = Entry { height, kind, id, leg, leg_index: None, changed_account: None };
        let (held_legs, holder) = match applied {
            Some(Terms::Hold(hold)) => (&hold.legs[..], Some(from)),
            Some(Terms::HoldEnd(end)) => (&end.hold.terms.legs[..], Some(end.hold.id.from)),
            _ => (&[][..], None),
        };
        let debtors =
            list_entries(EntryKind::Debit).map(|(_, leg)| leg).chain(held_legs.iter().copied());
        if self.is_listed(from) && debtors.map(|leg| leg.from).chain(holder).all(|one| one != from)
        {
            self.replay.postings.push(Posting::Local(entry));
        }
        if let Some(Terms::Change(change)) = applied {
            self.replay.change_count += 1;
            if change.account != from && self.is_listed(change.account) {
                self.replay
                    .postings
                    .push(Posting::Local(Entry { changed_account: Some(change.account), ..entry }));
            }
        }
        let Some(terms) = &terms else { return };
        let execution = Execution { height, decline_reason, declined_leg };
        if !is_release {
            self.match_submission(id, terms, execution);
        }
        match (terms, &mut self.authorities) {
            (Terms::Change(change), Some(authorities)) => authorities.apply_change(
                id,
                change,
                execution,
                self.holds.has_holds(change.account),
            ),
            (Terms::Change(_), None) => {}
            (Terms::HoldEnd(end), _) => self.holds.check_end(
                id,
                end,
                (execution, self.get_times(height)),
                self.authorities.as_ref(),
            ),
            _ => self.check_outcome(id, terms, execution),
        }
        if let Some(holder) = holder.filter(|&holder| self.is_listed(holder)) {
            let changed_account = (holder != from).then_some(holder);
            self.replay.postings.push(Posting::Local(Entry { changed_account, ..entry }));
        }
        let held_kind = match applied {
            Some(Terms::Hold(hold)) => {
                self.holds.add_hold(id, hold);
                EntryKind::Reserved
            }
            Some(Terms::HoldEnd(end)) => {
                self.holds.remove_hold(&end.hold);
                EntryKind::Released
            }
            _ => kind,
        };
        for (index, &leg) in (0..).zip(held_legs) {
            self.apply_debtor_entry(
                Entry { kind: held_kind, leg: Some(leg), leg_index: Some(index), ..entry },
                leg,
            );
        }
        list_entries(EntryKind::Debit).for_each(|(entry, leg)| self.apply_debtor_entry(entry, leg));
        list_entries(EntryKind::Credit).for_each(|(entry, leg)| self.send_credit(entry, leg));
    }

    fn get_times(&self, height: Height) -> ChunkTimes {
        let ReplayContext { network, chain, .. } = self.context;
        let execution_height = chain.get_execution_height(self.replay.shard, height);
        let parent_ms = chain.get_timestamp_ms(execution_height - 1);
        let latest_ms = parent_ms
            .map(|parent_ms| parent_ms + network.genesis.parameters.get_inclusion_delay_ms());
        ChunkTimes {
            execution_height,
            parent_ms,
            latest_ms,
            block_ms: chain.get_timestamp_ms(height),
        }
    }

    fn use_payment_id(&mut self, key: PaymentKey, usage: FirstUse) {
        let ReplayContext { network, chain, .. } = self.context;
        let window = network.genesis.parameters.get_payment_window(key.payment_id);
        for height in [chain.get_execution_height(self.replay.shard, usage.height), usage.height] {
            let parent_timestamp_ms = chain.get_timestamp_ms(height.saturating_sub(1));
            require!(
                self.report,
                P6,
                parent_timestamp_ms.is_none_or(|timestamp_ms| window.contains(&timestamp_ms)),
                "{key:?} has {usage:?} with parent_timestamp_ms {parent_timestamp_ms:?}, outside its window {window:?}"
            );
        }
        if let Some(answers) = self.history.payments.get_mut(&key) {
            answers.first_use.get_or_insert(usage);
        }
    }

    fn match_submission(&mut self, id: TransactionId, terms: &Terms, execution: Execution) {
        let submitted = self.history.transfers.get_mut(&id).and_then(|transfer| {
            transfer.chain_execution.get_or_insert(execution);
            transfer.terms.as_ref()
        });
        let height = execution.height;
        let is_required =
            self.context.complete_range.as_ref().is_some_and(|(partition, heights)| {
                heights.contains(&height)
                    && partition.contains(id.from.get_leaf_index(self.shard_count))
            });
        require!(
            self.report,
            P6,
            submitted.map_or(!is_required, |submitted| submitted == terms),
            "{id:?} executed {terms:?} at height {height}, but clients submitted {submitted:?}"
        );
    }

    /// Checks the deadline, the freezes, the recipients and the funds in turn, each up to the leg that a decline names.
    fn check_outcome(&mut self, id: TransactionId, terms: &Terms, execution: Execution) {
        let Execution { height, decline_reason, declined_leg } = execution;
        let chain = self.context.chain;
        let times @ ChunkTimes { execution_height, latest_ms, block_ms, .. } =
            self.get_times(height);
        let is_late = decline_reason == Some(DeclineReason::DeadlinePassed);
        let deadline_ms = terms.find_deadline_ms().unwrap_or(u64::MAX);
        let timestamp_ms = block_ms.filter(|_| decline_reason.is_none());
        require!(
            self.report,
            P6,
            latest_ms.is_none_or(|latest_ms| is_late == (deadline_ms < latest_ms))
                && timestamp_ms <= Some(deadline_ms),
            "{id:?} with deadline_ms {deadline_ms} has {execution:?}, in a block with timestamp_ms {timestamp_ms:?}"
        );
        let block = self.context.chain.get_block(height);
        let has_guarantee = block.is_some_and(|block| block.version.has_guaranteed_holds());
        let check_hold =
            |hold| self.holds.check_creation(id, hold, execution, times, has_guarantee);
        if is_late || matches!(terms, Terms::Hold(hold) if !check_hold(hold)) {
            return;
        }
        require!(
            self.report,
            P6,
            matches!(decline_reason, None | Some(DeclineReason::TooManyHolds))
                || terms.find_leg(declined_leg).is_some(),
            "{id:?} has {execution:?}, which names none of its legs"
        );
        let names_leg = |reason, index| decline_reason == Some(reason) && declined_leg == index;
        for (index, Leg { from, .. }) in terms.iter_legs() {
            let is_frozen = names_leg(DeclineReason::AccountFrozen, index);
            let expected = self.authorities.as_ref().map_or(is_frozen, |one| one.is_frozen(from));
            require!(
                self.report,
                P6,
                is_frozen == expected,
                "{id:?} has {execution:?}; {from} has is_frozen {expected}"
            );
            if is_frozen {
                return;
            }
        }
        for (index, Leg { to, .. }) in terms.iter_legs() {
            let is_unknown = names_leg(DeclineReason::UnknownRecipient, index);
            if let Some(count) =
                chain.get_account_count_before(to.get_shard(self.shard_count), execution_height)
            {
                require!(
                    self.report,
                    P6,
                    is_unknown == (to.get_leaf_index(self.shard_count) >= count),
                    "{id:?} to {to} has {execution:?}; the destination has {count} accounts"
                );
            }
            if is_unknown {
                return;
            }
        }
        for (index, Leg { from, currency, .. }) in terms.iter_legs() {
            let debits = terms.iter_legs().filter(|(other, leg)| {
                *other <= index && (leg.from, leg.currency) == (from, currency)
            });
            let amount = debits.map(|(_, leg)| i128::from(leg.amount)).sum();
            let is_covered = decline_reason.is_none() || declined_leg != index;
            self.check_funds(id, execution, (from, currency), amount, is_covered);
            if !is_covered {
                self.replay.last_decline_height = height;
                return;
            }
        }
    }

    /// Checks that the balance of `account` covers `amount` exactly if `is_covered`.
    fn check_funds(
        &mut self,
        id: TransactionId,
        execution: Execution,
        (account, currency): (Account, Currency),
        amount: i128,
        is_covered: bool,
    ) {
        let Balance { opening, change, possible_openings } = self.get_balance(account, currency);
        let Some(balance) = opening.map(|opening| opening + *change) else {
            let min_opening = amount - *change;
            match is_covered {
                true => possible_openings.start = possible_openings.start.max(min_opening),
                false => possible_openings.end = possible_openings.end.min(min_opening),
            }
            return;
        };
        require!(
            self.report,
            P3,
            is_covered == (balance >= amount),
            "{id:?} with amount {amount} has {execution:?}; the balance of {account} is {balance}"
        );
    }

    /// Applies a debit, a reservation or a release.
    fn apply_debtor_entry(&mut self, debit: Entry, Leg { from, currency, amount, .. }: Leg) {
        let is_local = from.get_shard(self.shard_count) == self.replay.shard;
        require!(self.report, P3, is_local, "{:?} debits {from} of another shard", debit.id);
        let sign = if debit.kind == EntryKind::Released { 1 } else { -1 };
        self.get_balance(from, currency).change += sign * i128::from(amount);
        if self.is_listed(from) {
            self.replay.postings.push(Posting::Local(debit));
        }
    }

    fn send_credit(&mut self, credit: Entry, leg: Leg) {
        let Leg { to, currency, amount, .. } = leg;
        let (source, destination) = (self.replay.shard, to.get_shard(self.shard_count));
        if source == destination {
            self.get_balance(to, currency).change += i128::from(amount);
            if self.is_listed(to) {
                self.replay.postings.push(Posting::Local(credit));
            }
            return;
        }
        let id = BatchId { debit_height: credit.height, source, destination };
        self.replay.sent_batches.entry(id).or_default().add_credit(to, currency, amount);
        if self.context.chain.has_credit_overlay(*self.context.chain.heights.end()) {
            self.replay.sent_legs.entry(id).or_default().push(leg);
        }
        if self.is_listed(to) {
            self.replay.listed_debits.entry(id).or_default().push(credit);
        }
    }
}
