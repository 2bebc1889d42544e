//! Fair ordering of the pool's transactions for one chunk.
//!
//! Senders are served round-robin in order of arrival, one transaction per round. Under overload
//! new senders would fill the first round for ever, so transactions that have waited for several
//! heights get a fixed share of the budget first.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use basalt_runtime::VerifiedTransaction;
use basalt_types::ChainSpec;

use crate::backlog::{Backlog, CreditKey, Entry};
use crate::limits::{Limits, estimate_sender_bytes};

/// The wait after which a transaction may use the reserved share of the budget.
const AGING_BLOCKS: u64 = 3;
/// The reserved share is `byte_budget / AGED_SHARE_DIVISOR`.
const AGED_SHARE_DIVISOR: usize = 8;
/// Candidates exceed the budget by `byte_budget / SURPLUS_DIVISOR`, because their sizes are
/// estimates and the producer may skip some.
const SURPLUS_DIVISOR: usize = 4;

/// Returns the candidates from `queues`, which must be in order of arrival.
pub(crate) fn select_candidates<'a>(
    spec: &ChainSpec,
    limits: &Limits,
    backlog: &Backlog,
    queues: impl Iterator<Item = &'a VecDeque<Entry>>,
    byte_budget: usize,
) -> Vec<Arc<VerifiedTransaction>> {
    let mut selection = Selection::new(spec, limits, backlog);
    let sender_bytes = estimate_sender_bytes(limits.account_count, byte_budget);
    let max_bytes = byte_budget + byte_budget / SURPLUS_DIVISOR;
    let is_aged =
        |entry: &Entry| limits.height.count_blocks_since(entry.arrival_height) >= AGING_BLOCKS;

    let mut unvisited = queues.map(VecDeque::iter);
    let mut visited = VecDeque::new();
    let mut remaining_aged_bytes = byte_budget / AGED_SHARE_DIVISOR;
    while selection.byte_count < max_bytes
        && let Some(mut entries) = unvisited.next()
    {
        let Some(mut entry) = selection.take_next(&mut entries) else { continue };
        selection.byte_count += sender_bytes;
        while remaining_aged_bytes > 0
            && is_aged(entry)
            && let Some(next_entry) = selection.take_next(&mut entries)
        {
            remaining_aged_bytes = remaining_aged_bytes.saturating_sub(next_entry.byte_count);
            entry = next_entry;
        }
        visited.extend((entries.len() > 0).then_some(entries));
    }
    while selection.byte_count < max_bytes
        && let Some(mut entries) = visited.pop_front()
    {
        visited.extend(selection.take_next(&mut entries).is_some().then_some(entries));
    }
    selection.candidates
}

/// What remains for a destination whose backlog exceeds its grant.
struct DestinationQuota {
    granted_credits: u16,
    /// The number of further transfers to list without a grant, so that the producer declares the
    /// demand and can replace the candidates that are declined or invalid.
    ungranted_transfers: u16,
}

struct Selection {
    candidates: Vec<Arc<VerifiedTransaction>>,
    /// The estimated witness size of the candidates that have a grant.
    byte_count: usize,
    /// Indexed by destination. `None` if the grant covers the whole backlog.
    quotas: Vec<Option<DestinationQuota>>,
    granted_credits: HashSet<CreditKey>,
}

impl Selection {
    fn new(spec: &ChainSpec, limits: &Limits, backlog: &Backlog) -> Self {
        let quotas = spec.iter_shards().zip(&limits.grants).map(|(destination, &grant)| {
            let ungranted_transfers = spec.parameters().max_batch_credits;
            let quota = DestinationQuota { granted_credits: grant, ungranted_transfers };
            (backlog.count_credits(destination) > grant.into()).then_some(quota)
        });
        let quotas = quotas.collect();
        Self { candidates: Vec::new(), byte_count: 0, quotas, granted_credits: HashSet::new() }
    }

    /// Consumes `entries` up to the first one that has or needs no grant, and returns that one.
    fn take_next<'a>(
        &mut self,
        entries: &mut impl Iterator<Item = &'a Entry>,
    ) -> Option<&'a Entry> {
        entries.find(|entry| self.add_entry(entry))
    }

    /// Returns whether the chunk can include `entry`.
    fn add_entry(&mut self, entry: &Entry) -> bool {
        if let Some(credit) = entry.credit
            && let Some(quota) = &mut self.quotas[credit.destination.as_index()]
            && !self.granted_credits.contains(&credit)
        {
            if quota.granted_credits == 0 {
                if quota.ungranted_transfers > 0 {
                    quota.ungranted_transfers -= 1;
                    self.candidates.push(entry.transaction.clone());
                }
                return false;
            }
            quota.granted_credits -= 1;
            self.granted_credits.insert(credit);
        }
        self.byte_count += entry.byte_count;
        self.candidates.push(entry.transaction.clone());
        true
    }
}
