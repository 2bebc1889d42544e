//! Matches the rows of a payout file with the payout's payments, and gives ids to the others.

use std::collections::{HashMap, HashSet};

use basalt_types::PaymentId;

use crate::{
    Outcome, Payment, PayoutRow,
    ids::{FIRST_HASHED_POSITION, Lock, PayoutIds, Positions, Round, RowKey, get_hashed_position},
};

pub struct RowMatcher<'a> {
    pub ids: PayoutIds,
    pub rows: &'a [PayoutRow],
    /// The key and index of each row, in an order that does not depend on the file's.
    sorted_rows: Vec<(RowKey, usize)>,
    /// The hashed position of each row.
    hashed_positions: Vec<usize>,
}

impl<'a> RowMatcher<'a> {
    pub fn new(ids: PayoutIds, rows: &'a [PayoutRow]) -> Self {
        let keys = rows.iter().map(|row| ids.compute_row_key(&row.payment, &row.id));
        let mut sorted_rows = Vec::from_iter(keys.zip(0..));
        sorted_rows.sort_by_key(|&(key, index): &(_, usize)| {
            (key, &rows[index].id, rows[index].payment.reference.as_str())
        });
        let hashed_positions =
            rows.iter().map(|row| ids.compute_hashed_position(&row.id)).collect();
        Self { ids, rows, sorted_rows, hashed_positions }
    }

    /// Returns the positions for a new round. Hashed ones need each of `paid` to identify its row,
    /// or concurrent runs could consider different rows unpaid.
    pub fn select_positions(&self, paid: &[Outcome]) -> Positions {
        let is_hashed = self.rows.iter().all(|row| !row.id.is_empty())
            && self.rows.len() <= FIRST_HASHED_POSITION
            && paid.iter().all(|outcome| self.get_paid_position(outcome).is_some());
        if is_hashed { Positions::Hashed } else { Positions::Sorted }
    }

    /// Returns the positions of the round that has `lock`, unless that is the lock of other rows.
    pub fn find_positions(&self, lock: Lock) -> Option<Positions> {
        [Positions::Sorted, Positions::Hashed]
            .into_iter()
            .find(|&positions| self.compute_lock(positions) == lock)
    }

    pub fn compute_lock(&self, positions: Positions) -> Lock {
        Lock::new(self.sorted_rows.iter().map(|&(key, index)| {
            (key, (positions == Positions::Hashed).then_some(self.hashed_positions[index]))
        }))
    }

    fn get_paid_position(&self, outcome: &Outcome) -> Option<usize> {
        get_hashed_position(
            outcome.payment_id.filter(|&id| self.ids.contains(id))?,
            self.rows.len(),
        )
    }

    /// Returns the index in `payments` for each row. Each payment gets at most one row with its
    /// key and any hashed position, preferably one with its reference. If rows are too few, earlier
    /// payments get them.
    pub fn match_payments(&self, payments: &[Outcome]) -> Vec<Option<usize>> {
        let mut matches = vec![None; self.rows.len()];
        for is_hashed in [true, false] {
            let mut unmatched =
                Vec::from_iter((0..payments.len()).filter(|&index| {
                    self.get_paid_position(&payments[index]).is_some() == is_hashed
                }));
            for compares_references in [true, false] {
                let get_reference =
                    |payment: &Payment| compares_references.then(|| payment.normalize_reference());
                let mut free_rows = HashMap::<_, Vec<_>>::new();
                for &(key, index) in self.sorted_rows.iter().rev() {
                    if matches[index].is_none() && !unmatched.is_empty() {
                        let position = is_hashed.then_some(self.hashed_positions[index]);
                        let key = (key, position, get_reference(&self.rows[index].payment));
                        free_rows.entry(key).or_default().push(index);
                    }
                }
                unmatched.retain(|&payment_index| {
                    let outcome = &payments[payment_index];
                    let key = self.ids.recover_row_key(&outcome.payment, outcome.payment_id);
                    let key =
                        (key, self.get_paid_position(outcome), get_reference(&outcome.payment));
                    let row_index = free_rows.get_mut(&key).and_then(Vec::pop);
                    row_index.inspect(|&index| matches[index] = Some(payment_index)).is_none()
                });
            }
        }
        matches
    }

    /// Returns every id that a run of these rows can use in `round`, in the order of `sorted_rows`.
    fn list_ids(&self, round: Round, positions: Positions) -> Vec<PaymentId> {
        let get_id = |(sorted_index, (key, index)): (usize, &(RowKey, usize))| match positions {
            Positions::Sorted => self.ids.get_row_id(round, sorted_index, key),
            Positions::Hashed => self.ids.get_row_id(round, self.hashed_positions[*index], key),
        };
        self.sorted_rows.iter().enumerate().map(get_id).collect()
    }

    /// Returns the index and the id in `round` of each row that `paid` lacks.
    ///
    /// If earlier rounds paid k of the rows with one key, the first k of their sorted positions stay
    /// unused. All runs of the round therefore use the same ids, whichever rows they have matched.
    /// A row whose hashed position and id hash equal another's waits for the next round.
    pub fn assign_ids(
        &self,
        round: Round,
        positions: Positions,
        paid: &[Outcome],
    ) -> Vec<(usize, PaymentId)> {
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
        let row_ids = self.list_ids(round, positions);
        if positions == Positions::Hashed {
            let rows = self.sorted_rows.iter().map(|row| row.1).zip(row_ids);
            return rows
                .filter(|&(index, id)| matches[index].is_none() && used_ids.insert(id))
                .collect();
        }
        for group in self.sorted_rows.chunk_by(|left, right| left.0 == right.0) {
            let ids = row_ids[start..start + group.len()].iter().copied();
            let ids = ids.skip(earlier_counts.get(&group[0].0).copied().unwrap_or(0));
            let unpaid = group.iter().map(|row| row.1).filter(|&index| matches[index].is_none());
            assignments.extend(unpaid.zip(ids.filter(|id| !used_ids.contains(id))));
            start += group.len();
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
    use crate::PayoutName;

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
        let text = include_str!("../../../../clients/payout-vectors.json");
        for vector in serde_json::from_str::<Vec<Vector>>(text).unwrap() {
            let name: PayoutName = vector.payout_id.parse().unwrap();
            let ids = PayoutIds::new(vector.sender, name.as_str(), vector.window_ms);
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
                Outcome::from_attempt(&attempt, &Default::default()).unwrap()
            };
            let paid = Vec::from_iter(vector.paid.into_iter().map(build_outcome));
            let matcher = RowMatcher::new(ids, &rows);
            let positions = matcher.select_positions(&paid);
            let operation = matcher.compute_lock(positions).to_operation(vector.sender, 4, "");
            let lock = Lock::from_operation(&operation).unwrap();
            assert_eq!(matcher.find_positions(lock), Some(positions));
            let Operation::Transfer { reference, .. } = operation else { unreachable!() };
            let actual = serde_json::json!({
                "lock_id": matcher.ids.get_lock_id(round),
                "lock_reference": reference,
                "matches": matcher.match_payments(&paid),
                "assignments": matcher.assign_ids(round, positions, &paid),
            });
            assert_eq!(actual, vector.expected, "{}", vector.description);
        }
    }
}
