//! The order of the pool's transactions in one chunk.
//!
//! Two orders get equal numbers of witness bytes. The cost order serves senders by the bytes that
//! they need, so a light sender does not wait for heavy ones. The age order serves the oldest
//! first, so nothing that is accepted waits more than twice as long as in a FIFO queue.
//! Freezes precede both orders, with up to half of the bytes. So do the transactions that the committee
//! has already received in prefetch segments, which both orders have selected earlier.
//!
//! Both orders also share the expected declines, and the grant of a congested destination.
//!
//! While the shard defers declines for insufficient funds, the producer skips most expected
//! declines. They then follow all other candidates, with a budget of their own.

use std::sync::Arc;

use basalt_runtime::{CreditCount, Quantity, TransactionCount, VerifiedTransaction, WitnessBytes};
use basalt_types::{AccountId, ChainSpec, Hash, Height, ShardId, Transaction};
use foldhash::HashSet;

use crate::declines::PROMPT_CHUNK_COUNT;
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
/// After this wait, the oldest payment with several credits precedes that of a light sender.
const MAX_OVERTAKEN_BLOCKS: u64 = 16;
const COST_ORDER: usize = 0;
const AGE_ORDER: usize = 1;

struct RankedEntry<'a> {
    entry: &'a Entry,
    sender_index: usize,
    /// Expected declines have the classes from [`DECLINE_CLASS`] on, by their sender's declined bytes.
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
    entries: impl Iterator<Item = &'a Entry>,
    query: &Query,
) -> Vec<RankedEntry<'a>> {
    let mut ranked: Vec<RankedEntry> = Vec::with_capacity(entries.size_hint().0);
    let (mut sender, mut sender_index) = (None::<AccountId>, 0);
    let [mut charged_bytes, mut declined_bytes] = [WitnessBytes(0); 2];
    for entry in entries.filter(|entry| !(query.is_executed)(&entry.transaction.signed.transaction))
    {
        if sender.replace(entry.get_sender()) != sender {
            (sender_index, [charged_bytes, declined_bytes]) = (ranked.len(), [WitnessBytes(0); 2]);
        }
        charged_bytes += entry.charged_bytes;
        let (class, delay_blocks) = if entry.expects_decline() {
            declined_bytes += entry.charged_bytes;
            (DECLINE_CLASS + get_cost_class(declined_bytes), DECLINE_DELAY_BLOCKS)
        } else {
            (get_cost_class(entry.sender_bytes + charged_bytes), 0)
        };
        let arrival = (entry.arrival_height.saturating_add(delay_blocks), entry.key.1);
        let is_prefetched = (query.is_prefetched)(&entry.transaction.hash);
        ranked.push(RankedEntry { entry, sender_index, class, arrival, is_prefetched });
    }
    for index in (1..ranked.len()).rev() {
        let RankedEntry { sender_index, class, arrival, is_prefetched, .. } = ranked[index];
        let earlier = &mut ranked[index - 1];
        if earlier.sender_index != sender_index {
            continue;
        }
        earlier.class = earlier.class.min(class);
        if earlier.entry.arrival_height.count_blocks_since(arrival.0) <= MAX_INHERITED_BLOCKS {
            earlier.arrival = earlier.arrival.min(arrival);
            earlier.is_prefetched |= is_prefetched && earlier.entry.key.0.is_some();
        }
    }
    ranked.sort_by_key(|ranked| ranked.arrival);
    let is_light =
        |one: &&mut RankedEntry| one.class == DECLINE_CLASS && one.entry.has_light_sender;
    ranked.iter_mut().filter(is_light).take(PROMPT_CHUNK_COUNT).for_each(|one| one.class = 0);
    ranked
}

/// Returns the candidates from `entries`, which are in the order of their senders' queues.
pub(crate) fn select_candidates<'a>(
    spec: &ChainSpec,
    policy: &Policy,
    entries: impl Iterator<Item = &'a Entry>,
    query: &Query,
) -> Candidates {
    let (byte_budget, is_segment) = (clamp_byte_budget(spec, query.byte_budget), query.is_segment);
    let ranked = rank_entries(entries, query);
    let mut is_sender_selected = vec![false; ranked.len()];
    let mut selected_parts = HashSet::default();
    let mut orders = [(); 2].map(|()| Vec::from_iter(0..ranked.len()));
    orders[COST_ORDER].sort_by_key(|&index| ranked[index].class);
    let mut selection = Selection::new(spec, policy, !is_segment);
    orders[COST_ORDER].splice(..0, selection.choose_due_payment(&ranked, policy.limits.height));
    let mut orders = orders.map(Vec::into_iter);
    let mut is_visited = vec![false; ranked.len()];
    let (mut witness_bytes, mut charged_bytes) = (WitnessBytes(0), [WitnessBytes(0); 2]);
    for (index, RankedEntry { entry, .. }) in ranked.iter().enumerate() {
        if entry.is_urgent && witness_bytes < byte_budget.divide_by(2) {
            is_visited[index] = selection.add_entry(entry);
            witness_bytes += entry.sender_bytes + entry.charged_bytes;
        }
    }
    let is_waiting =
        |one: &RankedEntry| policy.limits.defers_declines && one.entry.expects_decline();
    let other_count = policy.backlog.transaction_count - policy.backlog.decline_count;
    let mut decline_capacity = policy.decline_limit.get_chunk_count(other_count);
    // The cost order reaches the declines last, so the age order leaves it half of them.
    let mut age_decline_capacity = decline_capacity.divide_by(2);
    let mut prefetched = (0..ranked.len()).filter(|&index| ranked[index].is_prefetched);
    let mut prefetched_bytes = WitnessBytes(0);
    let max_bytes = byte_budget + byte_budget.divide_by(SURPLUS_DIVISOR) * usize::from(!is_segment);
    loop {
        let prefers_age =
            charged_bytes[AGE_ORDER] < charged_bytes[COST_ORDER] && orders[AGE_ORDER].len() > 0;
        let order = if prefers_age { AGE_ORDER } else { COST_ORDER };
        let next_in_order = || orders[order].next().filter(|_| witness_bytes < max_bytes);
        let Some(index) = prefetched.next().or_else(next_in_order) else { break };
        let RankedEntry { entry, sender_index, is_prefetched, .. } = ranked[index];
        let is_by_age = order == AGE_ORDER && !is_prefetched;
        let decline_count = TransactionCount(entry.expects_decline().into());
        if is_visited[index]
            || is_waiting(&ranked[index])
            || decline_count > decline_capacity
            || (is_by_age
                && (decline_count > age_decline_capacity || !selection.take_age_grant(entry)))
        {
            continue;
        }
        is_visited[index] = true;
        if selection.add_entry(entry) {
            decline_capacity -= decline_count;
            age_decline_capacity -= decline_count * is_by_age.into();
            let has_leaf = std::mem::replace(&mut is_sender_selected[sender_index], true);
            let sender_bytes = entry.sender_bytes * usize::from(!has_leaf);
            let added_parts =
                entry.shared_parts.iter().filter(|(key, _)| selected_parts.insert(*key));
            let added_bytes =
                sender_bytes + entry.byte_count + added_parts.map(|part| part.1).sum();
            witness_bytes += added_bytes;
            match is_prefetched {
                true => prefetched_bytes += added_bytes,
                false => charged_bytes[order] += sender_bytes + entry.charged_bytes,
            }
        }
    }
    let mut waiting = Vec::from_iter(ranked.iter().filter(|one| !is_segment && is_waiting(one)));
    waiting.sort_by_key(|one| one.class);
    let mut waiting_bytes = WitnessBytes(0);
    for RankedEntry { entry, .. } in waiting {
        if waiting_bytes >= byte_budget {
            break;
        }
        waiting_bytes += entry.sender_bytes + entry.byte_count;
        selection.add_entry(entry);
    }
    Candidates {
        transactions: selection.candidates,
        byte_count: witness_bytes.0,
        prefetched_bytes: prefetched_bytes.0,
    }
}

/// What remains for a destination whose backlog exceeds its grant.
struct DestinationQuota {
    granted_credits: CreditCount,
    /// The part of the grant that the age order may take.
    age_credits: CreditCount,
    /// The number of further transfers to list without a grant, so that the producer declares the
    /// demand and can replace the candidates that are declined or invalid.
    ungranted_transfers: TransactionCount,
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
                age_credits: grant - grant.divide_by(2),
                ungranted_transfers: TransactionCount(limits.max_batch_credits.0)
                    * lists_ungranted.into(),
            };
            (backlog.get_destination(destination).credit_count > grant).then_some(quota)
        });
        let quotas = quotas.collect();
        Self { candidates: Vec::new(), quotas, granted_credits: HashSet::default() }
    }

    /// Returns the index of the entry with several credits that goes first, because the other orders divide
    /// each grant. A light sender's does not wait for the backlog of heavy ones.
    fn choose_due_payment(&self, ranked: &[RankedEntry], height: Height) -> Option<usize> {
        if self.quotas.iter().all(Option::is_none) {
            return None;
        }
        let oldest = self.find_due_payment(ranked, |_| true);
        let is_overdue = |&index: &usize| {
            height.count_blocks_since(ranked[index].entry.arrival_height) >= MAX_OVERTAKEN_BLOCKS
        };
        (oldest.filter(is_overdue))
            .or_else(|| self.find_due_payment(ranked, |entry| entry.has_light_sender))
            .or(oldest)
    }

    /// Returns the index of the oldest entry with several credits that a congested destination's grant
    /// would cover in the pure age order of the entries for which `is_competing` holds.
    fn find_due_payment(
        &self,
        ranked: &[RankedEntry],
        is_competing: impl Fn(&Entry) -> bool,
    ) -> Option<usize> {
        let mut grants =
            Vec::from_iter(self.quotas.iter().map(|quota| Some(quota.as_ref()?.granted_credits)));
        ranked.iter().position(|RankedEntry { entry, .. }| {
            let destinations =
                entry.get_expected_credits().iter().map(|credit| credit.destination.as_index());
            let is_covered = is_competing(entry)
                && destinations.clone().all(|index| {
                    grants[index].is_none_or(|grant| {
                        CreditCount(destinations.clone().filter(|&other| other == index).count())
                            <= grant
                    })
                });
            let mut is_congested = false;
            for index in destinations.clone().filter(|_| is_covered) {
                if let Some(grant) = &mut grants[index] {
                    (*grant, is_congested) = (*grant - CreditCount(1), true);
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

    /// Returns a destination for which `entry` needs more credits than `get_remainder` of its quota.
    fn find_exceeded_quota(
        &self,
        entry: &Entry,
        get_remainder: impl Fn(&DestinationQuota) -> CreditCount,
    ) -> Option<ShardId> {
        let credits = entry.get_expected_credits();
        credits.iter().map(|credit| credit.destination).find(|&destination| {
            self.quotas[destination.as_index()].as_ref().is_some_and(|quota| {
                let needed = credits.iter().filter(|credit| {
                    credit.destination == destination && !self.granted_credits.contains(credit)
                });
                CreditCount(needed.count()) > get_remainder(quota)
            })
        })
    }

    /// Returns false if the credits of `entry` exceed what remains of the age order's part of a grant.
    fn take_age_grant(&mut self, entry: &Entry) -> bool {
        let is_covered = self.find_exceeded_quota(entry, |quota| quota.age_credits).is_none();
        for credit in entry.get_expected_credits().iter().filter(|_| is_covered) {
            if let Some(quota) = self.find_quota(credit) {
                quota.age_credits -= CreditCount(1);
            }
        }
        is_covered
    }

    /// Returns whether the chunk can include `entry`.
    fn add_entry(&mut self, entry: &Entry) -> bool {
        if let Some(destination) = self.find_exceeded_quota(entry, |quota| quota.granted_credits) {
            let quota = self.quotas[destination.as_index()].as_mut().expect("it is exceeded");
            if quota.ungranted_transfers.0 > 0 {
                quota.ungranted_transfers -= TransactionCount(1);
                self.candidates.push(entry.transaction.clone());
            }
            return false;
        }
        for credit in entry.get_expected_credits() {
            if let Some(quota) = self.find_quota(credit) {
                quota.granted_credits -= CreditCount(1);
                self.granted_credits.insert(*credit);
            }
        }
        self.candidates.push(entry.transaction.clone());
        true
    }
}
