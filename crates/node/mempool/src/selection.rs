//! The order of the pool's transactions in one chunk.
//!
//! Two orders get equal numbers of witness bytes. The cost order serves senders by the bytes that
//! they need, so a light sender does not wait for heavy ones. The age order serves the oldest
//! first, so nothing that is accepted waits more than twice as long as in a FIFO queue.
//! Freezes precede both orders, with up to half of the bytes. So do the transactions that the committee
//! has already received in prefetch segments, which both orders have selected earlier.
//!
//! While the shard defers declines for insufficient funds, the producer skips most expected
//! declines. They then follow all other candidates, with a budget of their own.

use std::{collections::VecDeque, sync::Arc};

use basalt_runtime::VerifiedTransaction;
use basalt_types::{ChainSpec, Hash, Height, Transaction};
use foldhash::HashSet;

use crate::entry::{CreditKey, DECLINE_CLASS, Entry, get_cost_class};
use crate::{limits::clamp_byte_budget, policy::Policy};

/// In the age order, an expected decline counts as this much younger. It is not starved, because
/// its funds may have arrived.
const DECLINE_DELAY_BLOCKS: u64 = 8;
/// Candidates exceed the budget by `byte_budget / SURPLUS_DIVISOR`, because their sizes are
/// estimates and the producer may skip some.
const SURPLUS_DIVISOR: usize = 4;
/// An entry takes the age of a later one in its queue only if that is at most this much older.
/// Otherwise one old entry would put all new ones of its sender before itself and all other senders.
const MAX_INHERITED_BLOCKS: u64 = 4;
const COST_ORDER: usize = 0;
const AGE_ORDER: usize = 1;

struct RankedEntry<'a> {
    entry: &'a Entry,
    sender_index: usize,
    class: usize,
    /// The height and the sequence number of the arrival.
    arrival: (Height, u64),
    /// Whether a segment has it, or a higher nonce of its sender.
    is_prefetched: bool,
}

/// The transactions that a chunk will probably have.
#[derive(Debug, Default)]
pub struct Candidates {
    /// In order of priority, with each sender's nonces ascending.
    pub transactions: Vec<Arc<VerifiedTransaction>>,
    /// Their estimated witness bytes.
    pub byte_count: usize,
    /// The part of `byte_count` that is prefetched.
    pub prefetched_bytes: usize,
}

/// What to select.
pub struct Query<'a> {
    /// The witness bytes of the transactions.
    pub byte_budget: usize,
    /// Whether a segment has a transaction. All of those are selected first.
    pub is_prefetched: &'a dyn Fn(&Hash) -> bool,
    /// Whether the previous chunk has a transaction, if that chunk is not applied yet.
    pub is_executed: &'a dyn Fn(&Transaction) -> bool,
    /// A segment gets no surplus, and no transaction that the chunk will probably skip.
    pub is_segment: bool,
}

/// Returns all entries by age. In both orders, a sender's entries of about the same age keep the
/// order of its queue.
fn rank_entries<'a>(
    queues: impl Iterator<Item = &'a VecDeque<Entry>>,
    query: &Query,
) -> Vec<RankedEntry<'a>> {
    let is_pending = |entry: &&Entry| !(query.is_executed)(&entry.transaction.signed.transaction);
    let mut ranked: Vec<RankedEntry> = Vec::new();
    for (sender_index, queue) in queues.enumerate() {
        let (first_index, mut charged_bytes) = (ranked.len(), 0);
        for entry in queue.iter().filter(is_pending) {
            charged_bytes += entry.charged_bytes;
            let (class, delay_blocks) = match entry.class {
                DECLINE_CLASS => (DECLINE_CLASS, DECLINE_DELAY_BLOCKS),
                _ => (get_cost_class(entry.sender_bytes + charged_bytes), 0),
            };
            let arrival = (entry.arrival_height.saturating_add(delay_blocks), entry.key.1);
            let is_prefetched = (query.is_prefetched)(&entry.transaction.hash);
            ranked.push(RankedEntry { entry, sender_index, class, arrival, is_prefetched });
        }
        for index in (first_index + 1..ranked.len()).rev() {
            let RankedEntry { class, arrival, is_prefetched, .. } = ranked[index];
            let earlier = &mut ranked[index - 1];
            earlier.class = earlier.class.min(class);
            if earlier.entry.arrival_height.count_blocks_since(arrival.0) <= MAX_INHERITED_BLOCKS {
                earlier.arrival = earlier.arrival.min(arrival);
                earlier.is_prefetched |= is_prefetched && earlier.entry.key.0.is_some();
            }
        }
    }
    ranked.sort_by_key(|ranked| ranked.arrival);
    ranked
}

/// Returns the candidates from the nonempty `queues`, whose order does not affect the result.
pub(crate) fn select_candidates<'a>(
    spec: &ChainSpec,
    policy: &Policy,
    queues: impl ExactSizeIterator<Item = &'a VecDeque<Entry>>,
    query: &Query,
) -> Candidates {
    let (byte_budget, is_segment) = (clamp_byte_budget(spec, query.byte_budget), query.is_segment);
    let mut is_sender_selected = vec![false; queues.len()];
    let ranked = rank_entries(queues, query);
    let mut orders = [(); 2].map(|()| Vec::from_iter(0..ranked.len()));
    orders[COST_ORDER].sort_by_key(|&index| ranked[index].class);
    let mut selection = Selection::new(spec, policy, !is_segment);
    orders[COST_ORDER].splice(..0, selection.find_due_payment(&ranked));
    let mut orders = orders.map(Vec::into_iter);
    let mut is_visited = vec![false; ranked.len()];
    let (mut witness_bytes, mut charged_bytes) = (0, [0; 2]);
    for (index, RankedEntry { entry, .. }) in ranked.iter().enumerate() {
        if entry.is_urgent && witness_bytes < byte_budget / 2 {
            is_visited[index] = selection.add_entry(entry);
            witness_bytes += entry.sender_bytes + entry.byte_count;
        }
    }
    let is_waiting = |entry: &Entry| policy.limits.defers_declines && entry.expects_decline();
    let other_count = policy.backlog.transaction_count - policy.backlog.decline_count;
    let mut decline_capacity = policy.decline_limit.get_chunk_count(other_count);
    let mut prefetched = (0..ranked.len()).filter(|&index| ranked[index].is_prefetched);
    let mut prefetched_bytes = 0;
    let max_bytes = byte_budget + if is_segment { 0 } else { byte_budget / SURPLUS_DIVISOR };
    loop {
        let prefers_age =
            charged_bytes[AGE_ORDER] < charged_bytes[COST_ORDER] && orders[AGE_ORDER].len() > 0;
        let order = if prefers_age { AGE_ORDER } else { COST_ORDER };
        let next_in_order = || orders[order].next().filter(|_| witness_bytes < max_bytes);
        let Some(index) = prefetched.next().or_else(next_in_order) else { break };
        let RankedEntry { entry, sender_index, is_prefetched, .. } = ranked[index];
        if is_visited[index]
            || is_waiting(entry)
            || (entry.expects_decline() && decline_capacity == 0)
            || (order == AGE_ORDER && !is_prefetched && !selection.take_age_grant(entry))
        {
            continue;
        }
        is_visited[index] = true;
        if selection.add_entry(entry) {
            decline_capacity -= usize::from(entry.expects_decline());
            let has_leaf = std::mem::replace(&mut is_sender_selected[sender_index], true);
            let sender_bytes = if has_leaf { 0 } else { entry.sender_bytes };
            witness_bytes += sender_bytes + entry.byte_count;
            match is_prefetched {
                true => prefetched_bytes += sender_bytes + entry.byte_count,
                false => charged_bytes[order] += sender_bytes + entry.charged_bytes,
            }
        }
    }
    let mut waiting_bytes = 0;
    for RankedEntry { entry, .. } in ranked.iter().filter(|ranked| is_waiting(ranked.entry)) {
        if waiting_bytes >= byte_budget || is_segment {
            break;
        }
        waiting_bytes += entry.sender_bytes + entry.byte_count;
        selection.add_entry(entry);
    }
    Candidates { transactions: selection.candidates, byte_count: witness_bytes, prefetched_bytes }
}

/// What remains for a destination whose backlog exceeds its grant.
struct DestinationQuota {
    granted_credits: u16,
    /// The part of the grant that the age order may take.
    age_credits: u16,
    /// The number of further transfers to list without a grant, so that the producer declares the
    /// demand and can replace the candidates that are declined or invalid.
    ungranted_transfers: u16,
}

struct Selection {
    candidates: Vec<Arc<VerifiedTransaction>>,
    /// Indexed by destination. `None` if the grant covers the whole backlog.
    quotas: Vec<Option<DestinationQuota>>,
    granted_credits: HashSet<CreditKey>,
}

impl Selection {
    fn new(
        spec: &ChainSpec,
        Policy { limits, backlog, .. }: &Policy,
        lists_ungranted: bool,
    ) -> Self {
        let quotas = spec.iter_shards().zip(&limits.grants).map(|(destination, &grant)| {
            let quota = DestinationQuota {
                granted_credits: grant,
                age_credits: grant.div_ceil(2),
                ungranted_transfers: if lists_ungranted { limits.max_batch_credits } else { 0 },
            };
            (backlog.get_destination(destination).credit_count > grant.into()).then_some(quota)
        });
        let quotas = quotas.collect();
        Self { candidates: Vec::new(), quotas, granted_credits: HashSet::default() }
    }

    /// Returns the index of the oldest entry with several credits that a congested destination's grant
    /// would cover in pure age order. It must go first, because the other orders divide each grant.
    fn find_due_payment(&self, ranked: &[RankedEntry]) -> Option<usize> {
        let quotas =
            self.quotas.iter().map(|quota| Some(usize::from(quota.as_ref()?.granted_credits)));
        let mut grants = Vec::from_iter(quotas);
        if grants.iter().all(Option::is_none) {
            return None;
        }
        ranked.iter().position(|RankedEntry { entry, .. }| {
            let destinations =
                entry.get_expected_credits().iter().map(|credit| credit.destination.as_index());
            let is_covered = destinations.clone().all(|index| {
                grants[index].is_none_or(|grant| {
                    destinations.clone().filter(|&other| other == index).count() <= grant
                })
            });
            let mut is_congested = false;
            for index in destinations.clone().filter(|_| is_covered) {
                if let Some(grant) = &mut grants[index] {
                    (*grant, is_congested) = (*grant - 1, true);
                }
            }
            is_congested && destinations.len() > 1
        })
    }

    /// Returns the quota from which `credit` needs one unit, if any.
    fn find_quota(&mut self, credit: &CreditKey) -> Option<&mut DestinationQuota> {
        let quota = self.quotas[credit.destination.as_index()].as_mut();
        quota.filter(|_| !self.granted_credits.contains(credit))
    }

    /// Returns false if `entry` needs a credit and the age order has used its part of the grant.
    fn take_age_grant(&mut self, entry: &Entry) -> bool {
        entry.get_expected_credits().iter().all(|credit| {
            let Some(quota) = self.find_quota(credit) else { return true };
            quota
                .age_credits
                .checked_sub(1)
                .map(|remainder| quota.age_credits = remainder)
                .is_some()
        })
    }

    /// Returns whether the chunk can include `entry`.
    fn add_entry(&mut self, entry: &Entry) -> bool {
        let credits = entry.get_expected_credits();
        for credit in credits {
            if let Some(quota) = self.find_quota(credit).filter(|quota| quota.granted_credits == 0)
            {
                if quota.ungranted_transfers > 0 {
                    quota.ungranted_transfers -= 1;
                    self.candidates.push(entry.transaction.clone());
                }
                return false;
            }
        }
        for credit in credits {
            if let Some(quota) = self.find_quota(credit) {
                quota.granted_credits = quota.granted_credits.saturating_sub(1);
                self.granted_credits.insert(*credit);
            }
        }
        self.candidates.push(entry.transaction.clone());
        true
    }
}
