//! The running totals that admission compares with the limits.

use std::collections::{BTreeMap, hash_map};
use std::hash::Hash;

use basalt_ledger::Debit;
use basalt_types::{AccountId, CurrencyId, Height, ShardId};
use foldhash::HashMap;

use crate::entry::{CreditKey, DECLINE_CLASS, Entry, Origin};
use crate::limits::{Limits, MAX_TRANSACTIONS_PER_HEIGHT};
use crate::units::{CreditCount, Quantity, WitnessBytes};

/// The amount of queued work from each origin.
#[derive(Clone, Debug, Default)]
pub(crate) struct Usage {
    total: usize,
    by_origin: BTreeMap<Origin, usize>,
}

impl Usage {
    fn add_amount(&mut self, origin: Origin, amount: usize) {
        self.total += amount;
        *self.by_origin.entry(origin).or_default() += amount;
    }

    fn subtract_amount(&mut self, origin: Origin, amount: usize) {
        self.total -= amount;
        *self.by_origin.entry(origin).or_default() -= amount;
    }

    /// Returns the total, with no origin counted above `origin`. A faulty replica's flood therefore
    /// cannot exclude the other origins.
    pub fn count_competing(&self, origin: Origin) -> usize {
        let own_amount = self.by_origin.get(&origin).copied().unwrap_or(0);
        self.by_origin.values().map(|&amount| amount.min(own_amount)).sum()
    }
}

/// Witness bytes by origin and by cost class.
#[derive(Clone, Debug, Default)]
pub(crate) struct ByteTotals {
    pub usage: Usage,
    /// Like `usage`, without the expected declines.
    pub funded_usage: Usage,
    pub by_class: [usize; DECLINE_CLASS + 1],
}

/// An origin, a class and a number of bytes.
type Charge = (Origin, usize, usize);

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
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SenderBacklog {
    pub transaction_count: usize,
    pub byte_count: usize,
    pub charged_bytes: usize,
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
    transfers: Usage,
    /// The number of distinct credits of those transfers.
    pub credit_count: usize,
    pub light_transfer_count: usize,
    /// Further transfers, which need a grant only if their funds arrive in time.
    pub decline_count: usize,
    grant: u16,
    /// The bytes of `transfers`. Each transaction's are divided among its credits.
    byte_count: WitnessBytes,
    /// The part of `byte_count` whose credits probably exceed `grant`.
    ungranted_bytes: WitnessBytes,
}

impl DestinationBacklog {
    pub fn estimate_competing_credits(&self, origin: Origin) -> usize {
        self.credit_count * self.transfers.count_competing(origin) / self.transfers.total.max(1)
    }

    /// Updates `ungranted_bytes`, and the `sum` of that of all destinations.
    fn update_ungranted_bytes(&mut self, sum: &mut WitnessBytes) {
        let ungranted_credits = CreditCount(self.credit_count.saturating_sub(self.grant.into()));
        let byte_count =
            self.byte_count.scale_by(ungranted_credits, CreditCount(self.credit_count));
        *sum = *sum + byte_count - std::mem::replace(&mut self.ungranted_bytes, byte_count);
    }
}

/// Totals over all entries of a pool.
#[derive(Clone, Debug, Default)]
pub(crate) struct Backlog {
    pub transaction_count: usize,
    /// The number of those that will probably be declined.
    pub decline_count: usize,
    pub bytes: ByteTotals,
    senders: HashMap<AccountId, SenderBacklog>,
    debits: HashMap<(AccountId, CurrencyId), u64>,
    transfer_counts: HashMap<CreditKey, u64>,
    destinations: Vec<DestinationBacklog>,
    /// The bytes of the entries, without their senders' leaves.
    entry_bytes: WitnessBytes,
    /// The part of `entry_bytes` that probably waits for a grant.
    ungranted_bytes: WitnessBytes,
    /// The number of entries with each expiry height.
    expiry_counts: HashMap<Height, u64>,
}

/// Subtracts `amount` from the total of `key`. Removes the key and returns true if none remains.
fn subtract_total<K: Eq + Hash>(totals: &mut HashMap<K, u64>, key: K, amount: u64) -> bool {
    let hash_map::Entry::Occupied(mut total) = totals.entry(key) else { return false };
    *total.get_mut() -= amount;
    (*total.get() == 0).then(|| total.remove()).is_some()
}

impl Backlog {
    /// `grants` is indexed by destination.
    pub fn new(grants: &[u16]) -> Self {
        let destinations =
            grants.iter().map(|&grant| DestinationBacklog { grant, ..Default::default() });
        Self { destinations: destinations.collect(), ..Self::default() }
    }

    pub fn set_grants(&mut self, grants: &[u16]) {
        for (destination, &grant) in self.destinations.iter_mut().zip(grants) {
            destination.grant = grant;
            destination.update_ungranted_bytes(&mut self.ungranted_bytes);
        }
    }

    pub fn add_entry(&mut self, entry: &Entry) {
        self.transaction_count += 1;
        self.entry_bytes += WitnessBytes(entry.byte_count);
        self.decline_count += usize::from(entry.expects_decline());
        *self.expiry_counts.entry(entry.expiry_height).or_default() += 1;
        let sender = self.senders.entry(entry.get_sender()).or_default();
        sender.transaction_count += 1;
        sender.sibling_count = sender.count_siblings(entry.created_ms) + 1;
        sender.latest_created_ms = entry.created_ms;
        sender.byte_count += entry.byte_count;
        sender.charged_bytes += entry.charged_bytes;
        let leaf_charge = (entry.origin, entry.class, entry.sender_bytes);
        if let Some(previous) = sender.leaf_charge.replace(leaf_charge) {
            self.bytes.remove_charge(previous);
        }
        self.bytes.add_charge((entry.origin, entry.class, entry.sender_bytes + entry.byte_count));
        for Debit { account, currency, amount } in entry.list_expected_debits() {
            *self.debits.entry((account, currency)).or_default() += amount.0;
        }
        for &credit in entry.get_expected_credits() {
            let transfer_count = self.transfer_counts.entry(credit).or_default();
            let destination = &mut self.destinations[credit.destination.as_index()];
            destination.transfers.add_amount(entry.origin, 1);
            destination.byte_count += WitnessBytes(entry.byte_count / entry.credits.len());
            destination.light_transfer_count += usize::from(entry.has_light_sender);
            destination.credit_count += usize::from(*transfer_count == 0);
            destination.update_ungranted_bytes(&mut self.ungranted_bytes);
            *transfer_count += 1;
        }
        for credit in entry.credits.iter().filter(|_| entry.expects_decline()) {
            self.destinations[credit.destination.as_index()].decline_count += 1;
        }
    }

    pub fn remove_entry(&mut self, entry: &Entry) {
        self.transaction_count -= 1;
        self.entry_bytes -= WitnessBytes(entry.byte_count);
        self.decline_count -= usize::from(entry.expects_decline());
        subtract_total(&mut self.expiry_counts, entry.expiry_height, 1);
        self.bytes.remove_charge((entry.origin, entry.class, entry.byte_count));
        let from = entry.get_sender();
        let sender = self.senders.get_mut(&from).expect("the entry was added");
        sender.transaction_count -= 1;
        sender.sibling_count -= sender.count_siblings(entry.created_ms).min(1);
        sender.byte_count -= entry.byte_count;
        sender.charged_bytes -= entry.charged_bytes;
        if let Some(leaf_charge) = sender.leaf_charge.filter(|_| sender.transaction_count == 0) {
            self.bytes.remove_charge(leaf_charge);
            self.senders.remove(&from);
        }
        for Debit { account, currency, amount } in entry.list_expected_debits() {
            subtract_total(&mut self.debits, (account, currency), amount.0);
        }
        for &credit in entry.get_expected_credits() {
            let is_last = subtract_total(&mut self.transfer_counts, credit, 1);
            let destination = &mut self.destinations[credit.destination.as_index()];
            destination.transfers.subtract_amount(entry.origin, 1);
            destination.byte_count -= WitnessBytes(entry.byte_count / entry.credits.len());
            destination.light_transfer_count -= usize::from(entry.has_light_sender);
            destination.credit_count -= usize::from(is_last);
            destination.update_ungranted_bytes(&mut self.ungranted_bytes);
        }
        for credit in entry.credits.iter().filter(|_| entry.expects_decline()) {
            self.destinations[credit.destination.as_index()].decline_count -= 1;
        }
    }

    /// Returns whether an entry cannot execute after `height`.
    pub fn has_expired_entry(&self, height: Height) -> bool {
        self.expiry_counts.keys().any(|&expiry_height| expiry_height <= height)
    }

    pub fn get_sender(&self, from: AccountId) -> SenderBacklog {
        self.senders.get(&from).copied().unwrap_or_default()
    }

    pub fn get_pending_debit(&self, from: AccountId, currency: CurrencyId) -> u64 {
        self.debits.get(&(from, currency)).copied().unwrap_or(0)
    }

    pub fn has_credit(&self, credit: &CreditKey) -> bool {
        self.transfer_counts.contains_key(credit)
    }

    pub fn get_destination(&self, destination: ShardId) -> &DestinationBacklog {
        &self.destinations[destination.as_index()]
    }

    /// Returns the bytes of the backlog that count as one height of work. The share of transfers
    /// without a grant is excluded, so a congested destination causes no refusals for others.
    pub fn estimate_bytes_per_height(&self, limits: &Limits) -> usize {
        if self.transaction_count == 0 {
            return limits.byte_budget;
        }
        let max_bytes =
            MAX_TRANSACTIONS_PER_HEIGHT * self.bytes.usage.total / self.transaction_count;
        if self.bytes.usage.total < limits.byte_budget {
            return limits.byte_budget.min(max_bytes);
        }
        let granted_bytes = self.entry_bytes - self.ungranted_bytes;
        WitnessBytes(limits.byte_budget).scale_by(self.entry_bytes, granted_bytes).0.min(max_bytes)
    }
}
