//! The releases of expired holds in one chunk.
//!
//! Senders share the releases' bytes as they share the rest of a chunk. Half goes to the earliest
//! expiries, and the rest to the senders whose due releases need the fewest bytes.

use basalt_types::{OpenHold, Outcome, SignedTransaction};

use super::Selector;
use crate::{CostEstimator, TransactionRules, WitnessBytes};

/// The cost order considers this many senders, which bounds its work.
const MAX_RANKED_SENDERS: usize = 4096;
/// The cost order gets this part of the bytes even if the first release has taken all of them.
const MIN_SHARE_DIVISOR: usize = 8;

impl Selector<'_> {
    /// Returns releases that add at most `byte_budget`, unless the first one alone needs most of it.
    pub(super) fn select_releases(&mut self, byte_budget: usize) -> Vec<SignedTransaction> {
        let (state, input, start_bytes) = (self.state, self.input, self.size.byte_count());
        let is_expired = |hold: &&OpenHold| hold.terms.expires_at_ms < input.parent_timestamp_ms;
        let build_release =
            |hold: &OpenHold| hold.clone().into_release(input.get_last_inclusion_height());
        let mut senders = state.iter_expired_leaves(input.parent_timestamp_ms).map(|index| {
            state.get_leaf(index).authority.get_open_holds().iter().filter(is_expired).peekable()
        });
        let mut releases = Vec::new();
        let interrupted = senders.by_ref().find_map(|mut holds| {
            let max_bytes = start_bytes + byte_budget / 2;
            let mut add_release =
                |hold: &&OpenHold| self.try_release(build_release(hold), max_bytes, &mut releases);
            while holds.next_if(&mut add_release).is_some() {}
            holds.peek().is_some().then_some(holds)
        });
        // Without a first release, none is valid yet.
        let Some(interrupted) = interrupted.filter(|_| !releases.is_empty()) else {
            return releases;
        };

        let mut estimator = CostEstimator::new(input.spec, state);
        let mut senders =
            Vec::from_iter([interrupted].into_iter().chain(senders.take(MAX_RANKED_SENDERS)));
        senders.sort_by_cached_key(|holds| {
            let costs = holds.clone().map(|hold| estimator.estimate_cost(&build_release(hold)));
            costs.map(|cost| cost.count_unshared_bytes()).sum::<WitnessBytes>()
        });
        let max_bytes = (start_bytes + byte_budget)
            .max(self.size.byte_count() + byte_budget / MIN_SHARE_DIVISOR);
        for hold in senders.into_iter().flatten() {
            if !self.try_release(build_release(hold), max_bytes, &mut releases) {
                break;
            }
        }
        releases
    }

    /// Adds `release` to `releases` if it is their first or the witness stays within `max_bytes`.
    fn try_release(
        &mut self,
        release: SignedTransaction,
        max_bytes: usize,
        releases: &mut Vec<SignedTransaction>,
    ) -> bool {
        let max_witness_bytes = self.input.spec.parameters().max_witness_bytes as usize;
        let max_bytes =
            if releases.is_empty() { max_witness_bytes } else { max_bytes.min(max_witness_bytes) };
        let has_access = |index, depth| self.draft.has_access(index, depth);
        let transaction = &release.transaction;
        if self.input.validate_transaction(transaction).is_err()
            || !self.size.try_add_transaction(&release, has_access, 0, max_bytes)
        {
            return false;
        }
        self.draft.load_authorities(transaction);
        transaction.visit_postings(Outcome::Applied, |posting| {
            self.draft.apply_posting(posting, transaction)
        });
        releases.push(release);
        true
    }
}
