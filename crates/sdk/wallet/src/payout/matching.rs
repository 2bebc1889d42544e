//! Matches the rows of a payout file with the payout's payments, and gives ids to the others.

use std::collections::{HashMap, HashSet};

use basalt_types::PaymentId;

use super::{
    ids::{Lock, PayoutIds, Round, RowKey},
    input::PayoutRow,
    journal::Outcome,
};

pub struct RowMatcher<'a> {
    pub ids: PayoutIds,
    pub rows: &'a [PayoutRow],
    /// The key and index of each row, in an order that does not depend on the file's.
    sorted_rows: Vec<(RowKey, usize)>,
}

impl<'a> RowMatcher<'a> {
    pub fn new(ids: PayoutIds, rows: &'a [PayoutRow]) -> Self {
        let keys = rows.iter().map(|row| ids.compute_row_key(&row.payment, &row.id));
        let mut sorted_rows = Vec::from_iter(keys.zip(0..));
        sorted_rows.sort_by_key(|&(key, index): &(_, usize)| {
            (key, &rows[index].id, rows[index].payment.reference.as_str())
        });
        Self { ids, rows, sorted_rows }
    }

    pub fn compute_lock(&self) -> Lock {
        Lock::new(self.sorted_rows.iter().map(|&(key, _)| key))
    }

    /// Returns the index in `payments` for each row. Each payment gets at most one row with its
    /// key, preferably one with its reference. If rows are too few, earlier payments get them.
    pub fn match_payments(&self, payments: &[Outcome]) -> Vec<Option<usize>> {
        let mut matches = vec![None; self.rows.len()];
        let mut unmatched = Vec::from_iter(0..payments.len());
        for compares_references in [true, false] {
            let mut free_rows = HashMap::<_, Vec<_>>::new();
            for &(key, index) in self.sorted_rows.iter().rev() {
                if matches[index].is_none() && !unmatched.is_empty() {
                    let reference = &self.rows[index].payment.reference;
                    let key = (key, compares_references.then_some(reference));
                    free_rows.entry(key).or_default().push(index);
                }
            }
            unmatched.retain(|&payment_index| {
                let Outcome { ref payment, payment_id: id, .. } = payments[payment_index];
                let reference = compares_references.then_some(&payment.reference);
                let rows = free_rows.get_mut(&(self.ids.recover_row_key(payment, id), reference));
                let row_index = rows.and_then(Vec::pop);
                row_index.inspect(|&index| matches[index] = Some(payment_index)).is_none()
            });
        }
        matches
    }

    /// Returns the index and the id in `round` of each row that `paid` lacks.
    ///
    /// If earlier rounds paid k of the rows with one key, the first k of their positions stay
    /// unused. All runs of the round therefore use the same ids, whichever rows they have matched.
    pub fn assign_ids(&self, round: Round, paid: &[Outcome]) -> Vec<(usize, PaymentId)> {
        let (mut used_ids, mut earlier_counts) = (HashSet::new(), HashMap::<_, usize>::new());
        for &Outcome { ref payment, payment_id: id, .. } in paid {
            match id.filter(|&id| self.ids.contains(id) && Round::from_id(id) == round) {
                Some(id) => _ = used_ids.insert(id),
                None => {
                    *earlier_counts.entry(self.ids.recover_row_key(payment, id)).or_default() += 1
                }
            }
        }
        let (matches, mut assignments, mut start) = (self.match_payments(paid), Vec::new(), 0);
        for group in self.sorted_rows.chunk_by(|left, right| left.0 == right.0) {
            let (key, end) = (&group[0].0, start + group.len());
            let positions = start + earlier_counts.get(key).unwrap_or(&0)..end;
            let ids = positions.map(|position| self.ids.get_row_id(round, position, key));
            let unpaid = group.iter().map(|row| row.1).filter(|&index| matches[index].is_none());
            assignments.extend(unpaid.zip(ids.filter(|id| !used_ids.contains(id))));
            start = end;
        }
        assignments
    }
}

#[cfg(test)]
mod tests {
    use basalt_client::Attempt;
    use basalt_types::{AccountId, Height, Operation, Transaction};
    use serde::Deserialize;

    use super::*;
    use crate::payout::{ids::parse_payout_id, input::Payment};

    #[derive(Deserialize)]
    struct Vector {
        description: String,
        sender: AccountId,
        payout_id: String,
        window_ms: u64,
        chain_time_ms: u64,
        round: u8,
        rows: Vec<(String, Payment)>,
        paid: Vec<(PaymentId, Payment)>,
        expected: serde_json::Value,
    }

    #[test]
    fn agrees_with_the_shared_vectors() {
        let text = include_str!("../../../../../clients/payout-vectors.json");
        for vector in serde_json::from_str::<Vec<Vector>>(text).unwrap() {
            let name = parse_payout_id(&vector.payout_id).unwrap();
            let ids = PayoutIds::new(vector.sender, &name, vector.window_ms);
            let window_start_ms = ids.compute_window_start_ms(vector.chain_time_ms);
            let round = Round { window_start_ms, index: vector.round };
            let build_row = |(id, payment)| PayoutRow { line: 0, id, payment };
            let rows = Vec::from_iter(vector.rows.into_iter().map(build_row));
            let build_outcome = |(id, payment): (PaymentId, Payment)| {
                let (from, replay_key, operation) =
                    (vector.sender, id.into(), payment.to_operation());
                let transaction =
                    Transaction { from, replay_key, expiry_height: Height(1), operation };
                let attempt = Attempt { transaction, created_after: Height(0) };
                Outcome::from_attempt(&attempt, &Default::default())
            };
            let paid = Vec::from_iter(vector.paid.into_iter().map(build_outcome));
            let matcher = RowMatcher::new(ids, &rows);
            let operation = matcher.compute_lock().to_operation(vector.sender);
            assert_eq!(Lock::from_operation(&operation), Some(matcher.compute_lock()));
            let Operation::Transfer { reference, .. } = operation else { unreachable!() };
            let actual = serde_json::json!({
                "lock_id": matcher.ids.get_lock_id(round),
                "lock_reference": reference,
                "matches": matcher.match_payments(&paid),
                "assignments": matcher.assign_ids(round, &paid),
            });
            assert_eq!(actual, vector.expected, "{}", vector.description);
        }
    }
}
