//! The running totals that admission compares with the limits.

use std::collections::{BTreeMap, hash_map};
use std::hash::Hash;
use std::ops::{AddAssign, SubAssign};

use basalt_ledger::Debit;
use basalt_runtime::{
    CreditCount, MemoryBytes, Quantity, SharedKey, TransactionCount, WitnessBytes,
};
use basalt_types::{AccountId, CurrencyId, Height, ShardId};
use foldhash::HashMap;

use crate::entry::{CreditKey, DECLINE_CLASS, Entry, Origin};
use crate::limits::{Limits, MAX_MEMORY_PER_HEIGHT};

/// The amount of queued work from each origin.
#[derive(Clone, Debug, Default)]
pub(crate) struct Usage<Q> {
    total: Q,
    by_origin: BTreeMap<Origin, Q>,
}

impl<Q: Copy + Default + Ord + AddAssign + SubAssign + std::iter::Sum> Usage<Q> {
    fn add_amount(&mut self, origin: Origin, amount: Q) {
        self.total += amount;
        *self.by_origin.entry(origin).or_default() += amount;
    }

    fn subtract_amount(&mut self, origin: Origin, amount: Q) {
        self.total -= amount;
        *self.by_origin.entry(origin).or_default() -= amount;
    }

    pub fn get_amount(&self, origin: Origin) -> Q {
        self.by_origin.get(&origin).copied().unwrap_or_default()
    }

    /// Returns the total, with no origin counted above `origin`. A faulty replica's flood therefore
    /// cannot exclude the other origins.
    pub fn count_competing(&self, origin: Origin) -> Q {
        let own_amount = self.get_amount(origin);
        self.by_origin.values().map(|&amount| amount.min(own_amount)).sum()
    }
}

/// Witness bytes by origin and by cost class.
#[derive(Clone, Debug, Default)]
pub(crate) struct ByteTotals {
    pub usage: Usage<WitnessBytes>,
    /// Like `usage`, without the expected declines.
    pub funded_usage: Usage<WitnessBytes>,
    pub by_class: [WitnessBytes; DECLINE_CLASS + 1],
}

/// An origin, a class and a number of bytes.
type Charge = (Origin, usize, WitnessBytes);

impl ByteTotals {
    fn add_charge(&mut self, (origin, class, byte_count): Charge) {
        self.usage.add_amount(origin, byte_count);
        self.by_class[class] += byte_count;
        if class != DECLINE_CLASS {
            self.funded_usage.add_amount(origin, byte_count);
        }
    }

    fn remove_charge(&mut self, (origin, class, byte_count): Charge) {
        self.usage.subtract_amount(origin, byte_count);
        self.by_class[class] -= byte_count;
        if class != DECLINE_CLASS {
            self.funded_usage.subtract_amount(origin, byte_count);
        }
    }

    /// Returns the bytes of `class` and of the classes that precede it.
    pub fn count_through_class(&self, class: usize) -> WitnessBytes {
        self.by_class[..=class].iter().copied().sum()
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SenderBacklog {
    pub transaction_count: TransactionCount,
    /// The number of those that will probably be declined.
    pub decline_count: TransactionCount,
    pub byte_count: WitnessBytes,
    pub charged_bytes: WitnessBytes,
    pub memory_bytes: MemoryBytes,
    /// The sender's leaf, as of its latest entry.
    leaf_charge: Option<Charge>,
    /// The creation time of the latest entry's id, and a lower bound of the entries that have it.
    latest_created_ms: Option<u64>,
    sibling_count: u64,
}

impl SenderBacklog {
    /// Returns a lower bound of the pending ids that share their proof with one of `created_ms`.
    pub fn count_siblings(&self, created_ms: Option<u64>) -> u64 {
        if created_ms == self.latest_created_ms { self.sibling_count } else { 0 }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct DestinationBacklog {
    /// The credits of the entries, before equal ones are summed.
    pub credits: Usage<CreditCount>,
    /// The number of distinct ones.
    pub credit_count: CreditCount,
    /// The part of `credits` that light senders have.
    pub light_credit_count: CreditCount,
    /// Further credits, which need a grant only if their funds arrive in time.
    pub declined_credit_count: CreditCount,
    grant: CreditCount,
    /// The bytes of the entries with `credits`. Each one's are divided among its credits.
    byte_count: WitnessBytes,
    /// The part of `byte_count` whose credits probably exceed `grant`.
    ungranted_bytes: WitnessBytes,
}

impl DestinationBacklog {
    pub fn estimate_competing_credits(&self, origin: Origin) -> CreditCount {
        self.credit_count.scale_by(self.credits.count_competing(origin), self.credits.total)
    }

    /// Updates `ungranted_bytes`, and the `sum` of that of all destinations.
    fn update_ungranted_bytes(&mut self, sum: &mut WitnessBytes) {
        let ungranted_credits = self.credit_count.saturating_sub(self.grant);
        let byte_count = self.byte_count.scale_by(ungranted_credits, self.credit_count);
        *sum = *sum + byte_count - std::mem::replace(&mut self.ungranted_bytes, byte_count);
    }
}

/// Totals over all entries of a pool.
#[derive(Clone, Debug, Default)]
pub(crate) struct Backlog {
    pub transaction_count: TransactionCount,
    /// The number of those that will probably be declined, and of those the ones of light senders.
    pub decline_count: TransactionCount,
    pub light_decline_count: TransactionCount,
    pub bytes: ByteTotals,
    pub memory_bytes: MemoryBytes,
    /// The bytes of the entries, without the accounts that they access.
    entry_bytes: WitnessBytes,
    /// The part of `entry_bytes` that probably waits for a grant.
    ungranted_bytes: WitnessBytes,
    copied_bytes: WitnessBytes,
    senders: HashMap<AccountId, SenderBacklog>,
    /// The number of entries that access each part, and the charge of the first.
    shared_parts: HashMap<SharedKey, (usize, Charge)>,
    /// A sum of amounts can exceed their type.
    debits: HashMap<(AccountId, CurrencyId), u128>,
    transfer_counts: HashMap<CreditKey, u128>,
    destinations: Vec<DestinationBacklog>,
    /// The number of entries with each expiry height.
    expiry_counts: HashMap<Height, u128>,
}

/// Subtracts `amount` from the total of `key`. Removes the key and returns true if none remains.
fn subtract_total<K: Eq + Hash>(totals: &mut HashMap<K, u128>, key: K, amount: u128) -> bool {
    let hash_map::Entry::Occupied(mut total) = totals.entry(key) else { return false };
    *total.get_mut() -= amount;
    (*total.get() == 0).then(|| total.remove()).is_some()
}

impl Backlog {
    /// `grants` is indexed by destination.
    pub fn new(grants: &[CreditCount]) -> Self {
        let destinations =
            grants.iter().map(|&grant| DestinationBacklog { grant, ..Default::default() });
        Self { destinations: destinations.collect(), ..Self::default() }
    }

    pub fn set_grants(&mut self, grants: &[CreditCount]) {
        for (destination, &grant) in self.destinations.iter_mut().zip(grants) {
            destination.grant = grant;
            destination.update_ungranted_bytes(&mut self.ungranted_bytes);
        }
    }

    pub fn add_entry(&mut self, entry: &Entry) {
        let decline_count = TransactionCount(entry.expects_decline().into());
        self.transaction_count += TransactionCount(1);
        self.decline_count += decline_count;
        self.light_decline_count += decline_count * entry.has_light_sender.into();
        self.memory_bytes += entry.memory_bytes;
        self.entry_bytes += entry.byte_count;
        self.copied_bytes += entry.copied_bytes;
        *self.expiry_counts.entry(entry.expiry_height).or_default() += 1;
        let sender = self.senders.entry(entry.get_sender()).or_default();
        sender.transaction_count += TransactionCount(1);
        sender.decline_count += decline_count;
        sender.sibling_count = sender.count_siblings(entry.created_ms) + 1;
        sender.latest_created_ms = entry.created_ms;
        sender.byte_count += entry.byte_count;
        sender.charged_bytes += entry.charged_bytes;
        sender.memory_bytes += entry.memory_bytes;
        let leaf_charge = (entry.origin, entry.class, entry.sender_bytes);
        if let Some(previous) = sender.leaf_charge.replace(leaf_charge) {
            self.bytes.remove_charge(previous);
        }
        self.bytes.add_charge((entry.origin, entry.class, entry.sender_bytes + entry.byte_count));
        for &(key, byte_count) in &entry.shared_parts {
            let (entry_count, _) = self.shared_parts.entry(key).or_insert_with(|| {
                self.bytes.add_charge((entry.origin, entry.class, byte_count));
                (0, (entry.origin, entry.class, byte_count))
            });
            *entry_count += 1;
        }
        for Debit { account, currency, amount } in entry.list_expected_debits() {
            *self.debits.entry((account, currency)).or_default() += u128::from(amount.0);
        }
        let credit_bytes = entry.byte_count.divide_by(entry.iter_counted_credits().count());
        for &credit in entry.iter_counted_credits() {
            let transfer_count = self.transfer_counts.entry(credit).or_default();
            let destination = &mut self.destinations[credit.destination.as_index()];
            destination.credits.add_amount(entry.origin, CreditCount(1));
            destination.byte_count += credit_bytes;
            destination.light_credit_count += CreditCount(entry.has_light_sender.into());
            destination.credit_count += CreditCount((*transfer_count == 0).into());
            destination.update_ungranted_bytes(&mut self.ungranted_bytes);
            *transfer_count += 1;
        }
        for credit in entry.credits.iter().filter(|_| entry.expects_decline()) {
            self.destinations[credit.destination.as_index()].declined_credit_count +=
                CreditCount(1);
        }
    }

    pub fn remove_entry(&mut self, entry: &Entry) {
        let decline_count = TransactionCount(entry.expects_decline().into());
        self.transaction_count -= TransactionCount(1);
        self.decline_count -= decline_count;
        self.light_decline_count -= decline_count * entry.has_light_sender.into();
        self.memory_bytes -= entry.memory_bytes;
        self.entry_bytes -= entry.byte_count;
        self.copied_bytes -= entry.copied_bytes;
        subtract_total(&mut self.expiry_counts, entry.expiry_height, 1);
        self.bytes.remove_charge((entry.origin, entry.class, entry.byte_count));
        let from = entry.get_sender();
        let sender = self.senders.get_mut(&from).expect("the entry was added");
        sender.transaction_count -= TransactionCount(1);
        sender.decline_count -= decline_count;
        sender.sibling_count -= sender.count_siblings(entry.created_ms).min(1);
        sender.byte_count -= entry.byte_count;
        sender.charged_bytes -= entry.charged_bytes;
        sender.memory_bytes -= entry.memory_bytes;
        if let Some(leaf_charge) = sender.leaf_charge.filter(|_| sender.transaction_count.0 == 0) {
            self.bytes.remove_charge(leaf_charge);
            self.senders.remove(&from);
        }
        for (key, _) in &entry.shared_parts {
            let (entry_count, charge) =
                self.shared_parts.get_mut(key).expect("the entry was added");
            *entry_count -= 1;
            if *entry_count == 0 {
                self.bytes.remove_charge(*charge);
                self.shared_parts.remove(key);
            }
        }
        for Debit { account, currency, amount } in entry.list_expected_debits() {
            subtract_total(&mut self.debits, (account, currency), amount.0.into());
        }
        let credit_bytes = entry.byte_count.divide_by(entry.iter_counted_credits().count());
        for &credit in entry.iter_counted_credits() {
            let is_last = subtract_total(&mut self.transfer_counts, credit, 1);
            let destination = &mut self.destinations[credit.destination.as_index()];
            destination.credits.subtract_amount(entry.origin, CreditCount(1));
            destination.byte_count -= credit_bytes;
            destination.light_credit_count -= CreditCount(entry.has_light_sender.into());
            destination.credit_count -= CreditCount(is_last.into());
            destination.update_ungranted_bytes(&mut self.ungranted_bytes);
        }
        for credit in entry.credits.iter().filter(|_| entry.expects_decline()) {
            self.destinations[credit.destination.as_index()].declined_credit_count -=
                CreditCount(1);
        }
    }

    /// Returns whether an entry cannot execute after `height`.
    pub fn has_expired_entry(&self, height: Height) -> bool {
        self.expiry_counts.keys().any(|&expiry_height| expiry_height <= height)
    }

    /// Returns whether an entry has credits for several shards.
    pub fn has_divided_entry(&self) -> bool {
        self.copied_bytes.0 > 0
    }

    pub fn get_sender(&self, from: AccountId) -> SenderBacklog {
        self.senders.get(&from).copied().unwrap_or_default()
    }

    pub fn get_pending_debit(&self, from: AccountId, currency: CurrencyId) -> u64 {
        self.debits.get(&(from, currency)).map_or(0, |&sum| sum.try_into().unwrap_or(u64::MAX))
    }

    pub fn has_credit(&self, credit: &CreditKey) -> bool {
        self.transfer_counts.contains_key(credit)
    }

    pub fn get_destination(&self, destination: ShardId) -> &DestinationBacklog {
        &self.destinations[destination.as_index()]
    }

    /// Returns the mean witness bytes of an entry, or 0 without one.
    pub fn get_mean_bytes(&self) -> WitnessBytes {
        self.bytes.usage.total.divide_by(self.transaction_count.0)
    }

    /// Returns the bytes of the backlog that count as one height of work: what the scarcest of the
    /// witness, the deliveries and the pool's memory permits. The share of transactions without a grant is
    /// excluded, so a congested destination causes no refusals for others.
    pub fn estimate_bytes_per_height(&self, limits: &Limits) -> WitnessBytes {
        let total_bytes = self.bytes.usage.total;
        if self.transaction_count.0 == 0 {
            return limits.byte_budget;
        }
        let mut capacity = limits.estimate_capacity(self.get_mean_bytes());
        if self.has_divided_entry() {
            let share =
                limits.max_witness_bytes.scale_by(total_bytes, total_bytes + self.copied_bytes);
            capacity = capacity.min(share);
        }
        if total_bytes >= capacity {
            capacity = capacity.scale_by(self.entry_bytes, self.entry_bytes - self.ungranted_bytes);
        }
        capacity
            .min(total_bytes.scale_by(MAX_MEMORY_PER_HEIGHT, self.estimate_active_memory(limits)))
    }

    /// Returns the memory of the entries, without the share that waits for a stalled shard. Clients
    /// cannot add to that share, so no fair limit has to bound it.
    fn estimate_active_memory(&self, limits: &Limits) -> MemoryBytes {
        if !limits.is_stalled.contains(&true) {
            return self.memory_bytes;
        }
        let destinations = self.destinations.iter().zip(&limits.is_stalled);
        let stalled = destinations.filter(|(_, is_stalled)| **is_stalled);
        let stalled_bytes: WitnessBytes = stalled.map(|(backlog, _)| backlog.byte_count).sum();
        self.memory_bytes.scale_by(self.entry_bytes - stalled_bytes, self.entry_bytes)
    }
}
