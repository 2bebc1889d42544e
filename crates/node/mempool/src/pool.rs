//! The pooled transactions in the order of each sender's queue, with insertion, removal and expiry.

use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use basalt_runtime::{
    Effect, LedgerState, MAX_NONCE_RANGES, NonceError, Posting, RECIPIENT_LEAF_BYTES, ShardState,
    TransactionCost, TransactionCount, TransactionError, TransactionRules, VerifiedTransaction,
    WitnessBytes, validate_payment_time, validate_sender_status,
};
use basalt_types::{
    AccountId, Amount, ChainSpec, ChunkHeader, Credit, Hash, Height, Outcome, PaymentId, ShardId,
    SignedTransaction, Transaction,
};
use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;

use crate::declines::DeclineLimit;
use crate::drain::BacklogSample;
use crate::entry::{
    Arrival, CreditKey, DECLINE_CLASS, Entry, EntryKey, get_cost_class, get_created_ms,
};
use crate::forecast::{CountedCredits, Forecast};
use crate::limits::{ChunkCapacity, Limits};
use crate::policy::{Policy, Stage};
use crate::selection::{Candidates, Query, select_candidates};
use crate::{AdmissionError, CheckedBatch, CheckedTransaction, Origin};

mod copies;

/// A sender with fewer pending transactions is light.
const LIGHT_SENDER_TRANSACTIONS: TransactionCount = TransactionCount(16);

/// See [`AdmissionError::LongBacklog`].
const MIN_LONG_BACKLOG_BLOCKS: u8 = 8;

/// The sender of an entry, and its position in that sender's queue.
type Location = (AccountId, EntryKey);
type PaymentKey = (PaymentId, AccountId, Hash);

/// Returns the key of `entry` in [`Mempool::payments`], if it belongs there.
fn find_payment_key(entry: &Entry) -> Option<PaymentKey> {
    let VerifiedTransaction { signed, hash, .. } = &*entry.transaction;
    Some((signed.transaction.replay_key.get_payment_id()?, signed.transaction.from, *hash))
}

/// The pending transactions of one shard. No result depends on the order of a hash map.
#[derive(Clone, Debug)]
pub struct Mempool {
    spec: Arc<ChainSpec>,
    policy: Policy,
    counted_credits: CountedCredits,
    next_sequence_number: u64,
    entries: BTreeMap<Location, Box<Entry>>,
    locations: HashMap<Hash, Location>,
    /// The senders that are not light.
    heavy_senders: HashSet<AccountId>,
    /// The transactions with a payment id, oldest id first.
    payments: BTreeSet<PaymentKey>,
    /// The last chunk of the state that [`Self::remove_unusable`] has seen.
    chunk_height: Height,
    /// See [`Self::find_oldest_arrival`].
    oldest_arrival_height: Option<Height>,
}

impl Mempool {
    /// Creates an empty pool, with the limits of the genesis until the first [`Self::advance`].
    pub fn new(spec: Arc<ChainSpec>, shard: ShardId) -> Self {
        let limits =
            Limits::new(&spec, &LedgerState::from_genesis(&spec), shard, usize::MAX.into());
        Self::from_limits(spec, limits)
    }

    fn from_limits(spec: Arc<ChainSpec>, limits: Limits) -> Self {
        Self {
            spec,
            policy: Policy::new(limits),
            counted_credits: CountedCredits::default(),
            next_sequence_number: 0,
            entries: BTreeMap::new(),
            locations: HashMap::default(),
            heavy_senders: HashSet::default(),
            payments: BTreeSet::new(),
            chunk_height: Height(0),
            oldest_arrival_height: None,
        }
    }

    /// Returns all transactions, ordered by sender and then as in the sender's queue.
    pub fn into_transactions(self) -> Vec<Arc<VerifiedTransaction>> {
        self.entries.into_values().map(|entry| entry.transaction).collect()
    }

    /// Number of transactions.
    pub fn len(&self) -> usize {
        self.locations.len()
    }

    /// Returns whether the pool has no transaction.
    pub fn is_empty(&self) -> bool {
        self.locations.is_empty()
    }

    /// Returns whether the pool has the transaction with `hash`.
    pub fn contains(&self, hash: &Hash) -> bool {
        self.locations.contains_key(hash)
    }

    /// Returns the pooled transaction with `hash`.
    pub fn find_transaction(&self, hash: &Hash) -> Option<Arc<VerifiedTransaction>> {
        Some(self.entries[self.locations.get(hash)?].transaction.clone())
    }

    /// Returns where the transaction with `hash`, or else its unverified copy, has come from.
    pub fn find_origin(&mut self, hash: &Hash) -> Option<Origin> {
        let pooled = self.find_entry(hash).map(|entry| entry.origin);
        pooled.or_else(|| Some(Origin::Replica(self.policy.copies.find_copy(hash)?.0)))
    }

    /// Returns for how many chunks a client's transaction may wait although every producer has it.
    /// The oldest transactions get half of each chunk.
    pub fn estimate_max_wait_chunks(&self) -> usize {
        2 * self.policy.count_backlog_chunks()
    }

    /// Limits the expected declines of the next chunks. The latest one had `transaction_count`
    /// transactions, and would have been timely at `timely_ratio` times its latency.
    pub fn observe_chunk_latency(&mut self, transaction_count: usize, timely_ratio: f64) {
        self.policy.decline_limit = DeclineLimit::from_chunk(transaction_count, timely_ratio);
    }

    /// Notes that the current height has lasted for `elapsed`, which orders the refusals of a halt.
    pub fn observe_height_duration(&mut self, elapsed: Duration) {
        let interval_ms = u64::from(self.spec.parameters().block_interval_ms);
        let interval_count = elapsed.as_millis() as u64 / interval_ms;
        self.policy.missed_intervals = self.policy.missed_intervals.max(interval_count);
    }

    /// Refuses a client's `transaction` without the shard's state, if [`Self::screen_batch`] has
    /// refused it before and would do so again. The rate of such retries grows with the backlog.
    pub fn screen_retry(&mut self, transaction: &Transaction) -> Result<(), AdmissionError> {
        let policy = &mut self.policy;
        if policy.refusals.is_empty() {
            return Ok(());
        }
        let hash = transaction.compute_hash(self.spec.chain_id());
        policy.check_retry(transaction, &hash).inspect_err(|_| {
            let (height, tick) = (policy.limits.height, policy.get_tick());
            policy.refusals.record_refusal(transaction, &hash, height, tick);
        })
    }

    /// Returns whether a client has already submitted `signed`, which waits in a backlog. Clients repeat
    /// such a transaction, and the repeat needs neither the state nor a verification.
    pub fn is_waiting_repeat(&self, signed: &SignedTransaction) -> bool {
        !self.has_spare_capacity(0)
            && (self.locations.get(&signed.transaction.compute_hash(self.spec.chain_id())))
                .map(|location| &self.entries[location])
                .is_some_and(|one| {
                    one.origin == Origin::Client && one.transaction.signed == *signed
                })
    }

    /// Refuses the transactions of `batch` that exceed a limit, counting the earlier ones of the
    /// batch. Neither they nor copies of pooled transactions need signature verification.
    pub fn screen_batch(&mut self, batch: &mut CheckedBatch, origin: Origin) {
        let has_outdated_state = batch.chunk_height < self.chunk_height;
        let mut admitted = Vec::with_capacity(batch.count_unverified());
        batch.filter_unverified(|_, checked| {
            let hash = &checked.transaction.hash;
            if let Some(pooled) = self.find_entry(hash) {
                return Ok(pooled.transaction != checked.transaction);
            }
            let entry = self.build_entry(checked.clone(), origin, self.get_next_arrival());
            self.policy.screen_entry(&entry, has_outdated_state)?;
            self.policy.backlog.add_entry(&entry);
            admitted.push(entry);
            Ok(true)
        });
        // Anyone can forge an unverified transaction, so it must not hold capacity.
        admitted.iter().for_each(|entry| self.policy.backlog.remove_entry(entry));
    }

    /// Adds a transaction that has passed [`Self::screen_batch`] and verification. A duplicate
    /// always succeeds, and replaces the pooled one if another key signed it. A client's duplicate
    /// makes the pooled one a client's.
    pub fn insert(
        &mut self,
        checked: CheckedTransaction,
        origin: Origin,
    ) -> Result<(), AdmissionError> {
        let arrival = self.find_arrival(&checked.transaction.hash);
        self.insert_checked(checked, origin, arrival, true)
    }

    /// Adds the length of the backlog to a client's refusal, if a prompt retry would be refused too.
    pub fn annotate_refusal(&self, error: AdmissionError) -> AdmissionError {
        let block_count = self.policy.count_refused_blocks().try_into().unwrap_or(u8::MAX);
        match error {
            AdmissionError::ShardBacklog { shard } if block_count >= MIN_LONG_BACKLOG_BLOCKS => {
                AdmissionError::LongBacklog { shard, block_count }
            }
            error => error,
        }
    }

    /// Returns whether refused transactions wait for their retry, and the pool can fill the next chunk without them.
    pub fn is_overloaded(&self) -> bool {
        !self.policy.refusals.is_empty() && self.policy.count_byte_heights(Origin::Client) > 0
    }

    /// Returns whether [`Self::screen_batch`] would probably refuse none of `transaction_count` further
    /// transactions. It is then cheaper to verify them first, and to call [`Self::insert_unscreened`].
    pub fn has_spare_capacity(&self, transaction_count: usize) -> bool {
        self.policy.refusals.is_empty()
            && self.len() + transaction_count <= self.policy.limits.estimate_transaction_count()
    }

    /// Like [`Self::insert`], with the refusals of [`Self::screen_batch`].
    pub fn insert_unscreened(
        &mut self,
        checked: CheckedTransaction,
        origin: Origin,
    ) -> Result<(), AdmissionError> {
        let arrival = self.find_arrival(&checked.transaction.hash);
        self.insert_checked(checked, origin, arrival, false)
    }

    /// Returns the arrival of the oldest copy with `hash`, or else the next one.
    fn find_arrival(&self, hash: &Hash) -> Arrival {
        self.policy.copies.find_copy(hash).map_or(self.get_next_arrival(), |(_, copy)| copy.arrival)
    }

    pub(crate) fn insert_checked(
        &mut self,
        checked: CheckedTransaction,
        origin: Origin,
        arrival: Arrival,
        is_screened: bool,
    ) -> Result<(), AdmissionError> {
        let hash = checked.transaction.hash;
        if let Some(pooled) = self.find_entry(&hash) {
            if pooled.transaction.keys != checked.transaction.keys {
                pooled.transaction = checked.transaction;
            }
            if origin == Origin::Client && pooled.origin != origin {
                let forwarded = pooled.clone();
                pooled.origin = origin;
                self.policy.backlog.remove_entry(&forwarded);
                self.policy.backlog.add_entry(&Entry { origin, ..forwarded });
            }
            return Ok(());
        }
        let entry = self.build_entry(checked, origin, arrival);
        match is_screened {
            true => self.policy.check_entry(&entry, Stage::Accepted)?,
            false => self.policy.screen_entry(&entry, true)?,
        }
        self.policy.refusals.remove_record(&hash);
        self.policy.copies.remove_transaction(&hash);
        self.policy.backlog.add_entry(&entry);
        self.next_sequence_number += 1;
        let from = entry.get_sender();
        self.locations.insert(hash, (from, entry.key));
        self.payments.extend(find_payment_key(&entry));
        self.entries.insert((from, entry.key), entry.into());
        if self.policy.backlog.get_sender(from).transaction_count == LIGHT_SENDER_TRANSACTIONS {
            self.heavy_senders.insert(from);
        }
        Ok(())
    }

    fn build_entry(&self, checked: CheckedTransaction, origin: Origin, arrival: Arrival) -> Entry {
        let Policy { limits, backlog, .. } = &self.policy;
        let transaction = &checked.transaction.signed.transaction;
        let sender = backlog.get_sender(transaction.from);
        let TransactionCost {
            own_bytes,
            sender_bytes,
            mut shared_parts,
            copied_bytes,
            memory_bytes,
        } = checked.cost;
        let sender_bytes = sender_bytes + limits.path_bytes;
        let sibling_count = sender.count_siblings(get_created_ms(transaction));
        let byte_count = own_bytes
            + WitnessBytes(
                checked.proof.count_shared_bytes(sibling_count, limits.leaf_count as u64),
            );
        let mut charged_bytes =
            own_bytes + copied_bytes + WitnessBytes(checked.proof.count_bytes(sibling_count));
        for (key, part_bytes) in &mut shared_parts {
            *part_bytes += limits.path_bytes * key.has_path().into();
            charged_bytes += *part_bytes;
        }
        // A single recipient is often shared with an incoming credit, which the pool does not see.
        if shared_parts.len() == 1 {
            shared_parts = Box::default();
        }
        let mut credits = SmallVec::new();
        for Credit { account, currency, .. } in transaction.list_credits() {
            let credit = CreditKey { destination: self.spec.get_shard(account), account, currency };
            if credit.destination != limits.shard && !credits.contains(&credit) {
                credits.push(credit);
            }
        }
        let expects_decline = self.forecast_decline(transaction, &checked.balances);
        let class = get_cost_class(sender_bytes + sender.charged_bytes + charged_bytes);
        let pending_count =
            if expects_decline { sender.decline_count } else { sender.transaction_count };
        Entry {
            key: (transaction.replay_key.get_nonce(), arrival.sequence_number),
            origin,
            arrival_height: arrival.height,
            expiry_height: transaction.expiry_height,
            created_ms: get_created_ms(transaction),
            byte_count,
            sender_bytes,
            shared_parts,
            copied_bytes,
            memory_bytes,
            charged_bytes,
            class: if expects_decline { DECLINE_CLASS } else { class },
            is_urgent: transaction.operation.is_urgent(),
            has_light_sender: pending_count < LIGHT_SENDER_TRANSACTIONS,
            blocking_shard: self.policy.find_blocking_shard(&credits),
            credits,
            balances: checked.balances,
            transaction: checked.transaction,
        }
    }

    fn get_next_arrival(&self) -> Arrival {
        Arrival { height: self.policy.limits.height, sequence_number: self.next_sequence_number }
    }

    fn forecast_decline(&self, transaction: &Transaction, balances: &[Amount]) -> bool {
        let Self { spec, policy, counted_credits, .. } = self;
        Forecast { spec, policy, counted_credits, transaction, balances }.is_decline()
    }

    /// Adopts the unapplied `credits` of the shard's latest counted inbox. The transactions that
    /// spend them then rank like any other, also if they arrived first.
    pub fn observe_counted_credits(&mut self, credits: impl IntoIterator<Item = Credit>) {
        self.counted_credits.push_inbox(credits);
        let recipients = self.counted_credits.iter_recipients();
        let has_declines =
            |&from: &AccountId| self.policy.backlog.get_sender(from).decline_count.0 > 0;
        for from in BTreeSet::from_iter(recipients.filter(has_declines)) {
            let declines = self.iter_queue(from).filter(|entry| entry.expects_decline());
            for key in Vec::from_iter(declines.map(|entry| entry.key)) {
                let entry = &self.entries[&(from, key)];
                if self.forecast_decline(&entry.transaction.signed.transaction, &entry.balances) {
                    continue;
                }
                let entry = self.entries.get_mut(&(from, key)).expect("the entry was just read");
                let backlog = &mut self.policy.backlog;
                let class =
                    get_cost_class(entry.sender_bytes + backlog.get_sender(from).charged_bytes);
                backlog.remove_entry(entry);
                entry.class = class;
                backlog.add_entry(entry);
            }
        }
    }

    /// Removes the transactions with `hashes`, or their copies and the records of their refusals.
    pub fn remove(&mut self, hashes: &[Hash]) {
        for hash in hashes {
            let Some((from, key)) = self.locations.remove(hash) else {
                // Another replica has accepted it, and a retry should get its outcome.
                self.policy.refusals.remove_record(hash);
                self.policy.copies.remove_transaction(hash);
                continue;
            };
            let entry = self.entries.remove(&(from, key)).expect("a location names an entry");
            if self.policy.backlog.get_sender(from).transaction_count == LIGHT_SENDER_TRANSACTIONS {
                self.heavy_senders.remove(&from);
            }
            if let Some(key) = find_payment_key(&entry) {
                self.payments.remove(&key);
            }
            self.policy.backlog.remove_entry(&entry);
        }
    }

    /// Like [`Self::remove`] for the finalized chunk of `header`, from which it learns the shard's capacity.
    pub fn remove_executed(&mut self, header: &ChunkHeader, hashes: &[Hash]) {
        let wait_blocks = self.measure_median_wait(header, hashes);
        let entries = self.entries.values().map(Box::as_ref);
        let sample = BacklogSample::new(header.height, entries, &self.policy.copies, wait_blocks);
        self.remove(hashes);
        let omitted = self.entries.values().map(Box::as_ref);
        self.policy.drain_rates.record_chunk((header, &self.policy.limits), sample, omitted);
    }

    /// Returns the median number of blocks for which `hashes` were here before the height of their chunk, if
    /// that is at least half full. Otherwise it returns 0.
    fn measure_median_wait(&self, header: &ChunkHeader, hashes: &[Hash]) -> u64 {
        const SAMPLE_COUNT: usize = 64;
        if 2 * hashes.len() < self.policy.limits.estimate_transaction_count() {
            return 0;
        }
        let measure_wait = |hash| {
            let pooled = self.locations.get(hash).map(|key| self.entries[key].arrival_height);
            let height = pooled.unwrap_or_else(|| self.find_arrival(hash).height);
            header.get_execution_height().count_blocks_since(height)
        };
        let sample = hashes.iter().step_by(hashes.len().div_ceil(SAMPLE_COUNT));
        let mut waits = Vec::from_iter(sample.map(measure_wait));
        waits.sort_unstable();
        waits[waits.len() / 2]
    }

    /// Removes the transactions with the same sender and replay key as `executed`. Retries of
    /// refused ones then pass [`Self::screen_retry`], so that they get the outcome of `executed`.
    pub fn remove_conflicting(&mut self, executed: &Transaction) {
        self.policy.refusals.remove_replay_key(executed);
        if !self.has_sender(executed.from) {
            return;
        }
        if let Some(id) = executed.replay_key.get_payment_id() {
            let [first, last] = [0, u8::MAX].map(|byte| (id, executed.from, Hash([byte; 32])));
            let repeats = self.payments.range(first..=last).map(|&(.., hash)| hash);
            return self.remove(&Vec::from_iter(repeats));
        }
        if let Some(used) = executed.replay_key.get_sequence() {
            let repeats =
                self.iter_queue(executed.from).map(|entry| &entry.transaction).filter(|pooled| {
                    pooled
                        .signed
                        .transaction
                        .replay_key
                        .get_sequence()
                        .is_some_and(|one| one.number == used.number)
                });
            return self.remove(&Vec::from_iter(repeats.map(|pooled| pooled.hash)));
        }
        // A release has no replay key, and so conflicts with nothing.
        let nonce @ Some(_) = executed.replay_key.get_nonce() else { return };
        let [first, last] = [0, u64::MAX].map(|number| (executed.from, (nonce, number)));
        let repeats = self.entries.range(first..=last).map(|(_, entry)| entry.transaction.hash);
        self.remove(&Vec::from_iter(repeats));
    }

    /// Removes what cannot execute on `state`: the transactions of a sender that one of `executed` has
    /// frozen or given other keys, those whose ids have left their window, and those of a heavy sender
    /// whose nonces need too many gaps. It scans each queue at most once.
    pub fn remove_unusable(&mut self, executed: &[SignedTransaction], state: &ShardState) {
        self.chunk_height = state.summary().last_chunk.height;
        self.remove_unusable_copies(executed, state);
        let mut has_rotation =
            HashMap::from_iter(self.heavy_senders.iter().map(|&from| (from, false)));
        for SignedTransaction { transaction, .. } in executed {
            transaction.visit_postings(Outcome::Applied, |Posting { account, effect, .. }| {
                if matches!(effect, Effect::KeyRotation(_) | Effect::AccountChange)
                    && self.has_sender(account)
                {
                    has_rotation.insert(account, true);
                }
            });
        }
        let (height, max_expiry_blocks) =
            (self.chunk_height.next(), self.spec.parameters().max_expiry_blocks);
        let timestamp_ms = state.payments().summary().timestamp_ms;
        let expired = self.payments.iter().take_while(|&&(id, ..)| {
            let result = validate_payment_time(&self.spec, id, timestamp_ms);
            matches!(result, Err(TransactionError::PaymentExpired { .. }))
        });
        let mut hashes = Vec::from_iter(expired.map(|&(.., hash)| hash));
        for (from, has_rotation) in has_rotation {
            let Some(account) = state.get_account(&self.spec, from) else { continue };
            // A sender with fewer gaps may yet receive the nonces that its queue lacks.
            if !has_rotation && account.authority.nonces.range_count() < MAX_NONCE_RANGES / 2 {
                continue;
            }
            let is_frozen =
                validate_sender_status(&self.spec, from, &account.authority, height).is_err();
            let mut nonces = account.authority.nonces.clone();
            let unusable = self.iter_queue(from).filter(|entry| {
                let insert_nonce = |nonce| nonces.insert(nonce, height, max_expiry_blocks);
                is_frozen
                    || !entry.transaction.is_authorized(|id| state.find_authority(&self.spec, id))
                    || matches!(
                        entry.key.0.map(insert_nonce),
                        Some(Err(NonceError::TooManyGaps { .. }))
                    )
            });
            hashes.extend(unusable.map(|entry| entry.transaction.hash));
        }
        self.remove(&hashes);
    }

    fn find_entry(&mut self, hash: &Hash) -> Option<&mut Entry> {
        self.entries.get_mut(self.locations.get(hash)?).map(Box::as_mut)
    }

    fn has_sender(&self, from: AccountId) -> bool {
        self.policy.backlog.get_sender(from).transaction_count.0 > 0
    }

    fn iter_queue(&self, from: AccountId) -> impl Iterator<Item = &Entry> {
        let later = self.entries.range((from, (None, 0))..);
        later.take_while(move |((sender, _), _)| *sender == from).map(|(_, entry)| &**entry)
    }

    /// Adopts the grants and stalls of the finalized `ledger` and the next chunk's `capacity`, and
    /// drops expired transactions.
    pub fn advance(&mut self, ledger: &LedgerState, capacity: impl Into<ChunkCapacity>) {
        if self.policy.backlog.has_expired_entry(ledger.height()) {
            let entries = self.entries.values();
            let expired = entries.filter(|entry| entry.expiry_height <= ledger.height());
            self.remove(&expired.map(|entry| entry.transaction.hash).collect::<Vec<_>>());
        }
        self.policy
            .copies
            .remove_matching(|copy| copy.signed.transaction.expiry_height <= ledger.height());
        let first_copies =
            self.policy.copies.iter_origins().filter_map(|(_, queue)| queue.get_range(0).next());
        self.oldest_arrival_height = (self.entries.values().map(|entry| entry.arrival_height))
            .chain(first_copies.map(|(_, copy)| copy.arrival.height))
            .min();
        let limits = Limits::new(&self.spec, ledger, self.policy.limits.shard, capacity.into());
        self.policy.advance_cutoffs(limits);
        if self.policy.update_blocking_shards() && self.policy.backlog.has_divided_entry() {
            for entry in self.entries.values_mut() {
                let blocking_shard = self.policy.find_blocking_shard(&entry.credits);
                if entry.blocking_shard != blocking_shard {
                    self.policy.backlog.remove_entry(entry);
                    entry.blocking_shard = blocking_shard;
                    self.policy.backlog.add_entry(entry);
                }
            }
        }
    }

    /// Returns the arrival height of the oldest transaction or copy at the last [`Self::advance`].
    pub fn find_oldest_arrival(&self) -> Option<Height> {
        self.oldest_arrival_height
    }

    /// Returns the candidates for the next chunk in order of priority, with each sender's nonces
    /// ascending. They somewhat exceed `byte_budget`, and include transfers without a grant, from
    /// which the producer derives its demands.
    pub fn select_candidates(&self, byte_budget: usize) -> Vec<Arc<VerifiedTransaction>> {
        let query = Query {
            byte_budget,
            is_prefetched: &|_| false,
            is_executed: &|_| false,
            is_segment: false,
        };
        self.query_candidates(&query).transactions
    }

    /// Like [`Self::select_candidates`], for a prefetched chunk or one of its segments.
    pub fn query_candidates(&self, query: &Query) -> Candidates {
        select_candidates(&self.spec, &self.policy, self.entries.values().map(Box::as_ref), query)
    }

    /// Returns the estimated witness bytes of one applied credit.
    pub fn estimate_credit_bytes(&self) -> usize {
        (RECIPIENT_LEAF_BYTES + self.policy.limits.path_bytes).0
    }
}
