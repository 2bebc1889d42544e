//! The payment ids of rows. Every run derives the same ones, so the ledger pays each row once.
//!
//! Time is divided into id windows. A row's id has the start of the current window as its creation
//! time, so the ledger stops accepting it when the next window starts. Its other bits are a hash
//! of the row's terms, combined with a [`Position`].
//!
//! Rows with one recipient, currency and amount form a group, and share the id series of the empty
//! reference. The payment in its first slot decides how all runs send the group's other rows:
//!
//! - If it has no reference, they all use the shared series. A row with a reference is sent alone,
//!   once the run knows every lower slot.
//! - Otherwise each reference has its own series, and a row without one is refused.
//!
//! Each sender's windows have their own phase. The payment set is ordered by creation time, so equal
//! times would scatter a payout over the stored pages of all others, of which a chunk reads only a few.

use std::collections::HashMap;

use basalt_types::{AccountId, Amount, CurrencyId, PaymentId, Reference, encoding};

use super::{input::Payment, reference::normalize_reference};

/// Maximum number of rows in a file. A slot has 24 bits.
pub const MAX_ROW_COUNT: usize = 1 << 24;

/// The terms of a row, without the details of its reference that a spreadsheet can change.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RowKey {
    pub transfer: (AccountId, CurrencyId, Amount),
    pub reference: String,
}

impl From<&Payment> for RowKey {
    fn from(payment: &Payment) -> Self {
        let reference = normalize_reference(payment.reference.as_str());
        Self { transfer: (payment.to, payment.currency, payment.amount), reference }
    }
}

impl RowKey {
    /// Returns the key of the series that the row's whole group shares.
    pub fn to_group_key(&self) -> Self {
        Self { transfer: self.transfer, reference: String::new() }
    }
}

/// The transaction that has used a payment id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdUse {
    Declined,
    PaidWithReference,
    PaidWithoutReference,
}

impl IdUse {
    pub fn from_reference(reference: &Reference) -> Self {
        match normalize_reference(reference.as_str()).is_empty() {
            true => Self::PaidWithoutReference,
            false => Self::PaidWithReference,
        }
    }
}

/// Distinguishes the ids of one [`RowKey`] in one window.
#[derive(Clone, Copy)]
struct Position {
    /// The number of payments of the series before this one.
    slot: u32,
    /// The number of declines of this slot, each of which used an id.
    decline_count: u8,
}

/// Returns the start of the window of `sender` that is open after a block at `chain_time_ms`.
pub fn compute_window_start_ms(sender: AccountId, chain_time_ms: u64, window_ms: u64) -> u64 {
    let phase_ms = sender.0 % window_ms;
    // An id is still executable at the last millisecond of its window.
    chain_time_ms.saturating_sub(phase_ms + 1) / window_ms * window_ms + phase_ms
}

/// The ids of one [`RowKey`] in one window.
pub struct IdSeries {
    first_id: u128,
}

impl IdSeries {
    pub fn new(key: &RowKey, repeat_salt: Option<u64>, window_start_ms: u64) -> Self {
        let input = encoding::encode(&(key.transfer, &key.reference, repeat_salt));
        let hash = blake3::derive_key("basalt payout row id", &input);
        let bits = hash.first_chunk().expect("a hash has 32 bytes");
        Self { first_id: u128::from_be_bytes(PaymentId::new(window_start_ms, *bits).0) }
    }

    fn get_id(&self, position: Position) -> PaymentId {
        let position = position.slot << 8 | u32::from(position.decline_count);
        PaymentId((self.first_id ^ u128::from(position)).to_be_bytes())
    }

    pub fn contains(&self, id: PaymentId) -> bool {
        u32::try_from(u128::from_be_bytes(id.0) ^ self.first_id).is_ok()
    }

    /// Returns the first id of each slot that is not declined, up to a slot with 256 declines.
    fn iter_slot_ids(&self, uses: &HashMap<PaymentId, IdUse>) -> impl Iterator<Item = PaymentId> {
        (0..MAX_ROW_COUNT as u32).map_while(move |slot| {
            (0..=u8::MAX)
                .map(|decline_count| self.get_id(Position { slot, decline_count }))
                .find(|id| uses.get(id) != Some(&IdUse::Declined))
        })
    }
}

/// Returns the index and id of each of the `unpaid` rows that may be sent at once. The caller must
/// have matched every payment in `uses` with its rows, and have no open attempt in this window.
///
/// Fails with the index of a row without a reference whose group is being paid with references.
pub fn assign_ids<'a>(
    unpaid: impl Iterator<Item = (usize, &'a Payment)>,
    uses: &HashMap<PaymentId, IdUse>,
    repeat_salt: Option<u64>,
    window_start_ms: u64,
) -> Result<Vec<(usize, PaymentId)>, usize> {
    let mut groups = HashMap::<_, Vec<_>>::new();
    for (index, payment) in unpaid {
        let RowKey { transfer, reference } = payment.into();
        groups.entry(transfer).or_default().push((reference, payment.reference.as_str(), index));
    }
    let mut assignments = Vec::new();
    for (transfer, mut rows) in groups {
        rows.sort_unstable();
        let build_series = |reference: &str| {
            let key = RowKey { transfer, reference: reference.to_owned() };
            IdSeries::new(&key, repeat_salt, window_start_ms)
        };
        let mut assign_slots = |series: &IdSeries, rows: &[(String, &str, usize)]| {
            let free_ids = series.iter_slot_ids(uses).filter(|id| !uses.contains_key(id));
            assignments.extend(rows.iter().map(|&(.., index)| index).zip(free_ids));
        };
        let shared = build_series("");
        let unreferenced_count = rows.partition_point(|(reference, ..)| reference.is_empty());
        match shared.iter_slot_ids(uses).next().and_then(|id| uses.get(&id)) {
            Some(IdUse::PaidWithReference) if unreferenced_count > 0 => return Err(rows[0].2),
            Some(IdUse::PaidWithReference) => {
                for rows in rows.chunk_by(|left, right| left.0 == right.0) {
                    assign_slots(&build_series(&rows[0].0), rows);
                }
            }
            Some(_) => assign_slots(&shared, &rows[..unreferenced_count.max(1)]),
            None => assign_slots(&shared, &rows[..1]),
        }
    }
    assignments.sort_unstable_by_key(|&(index, _)| index);
    Ok(assignments)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::payout::{history::match_debits, journal::tests::build_payment};

    fn build_rows(references: &[&str]) -> Vec<Payment> {
        let build = |text: &&str| Payment { reference: text.parse().unwrap(), ..build_payment(5) };
        references.iter().map(build).collect()
    }

    fn list_ids(rows: &[Payment], uses: &HashMap<PaymentId, IdUse>) -> Vec<PaymentId> {
        let assignments = assign_ids(rows.iter().enumerate(), uses, None, 1000).unwrap();
        assignments.into_iter().map(|(_, id)| id).collect()
    }

    /// A run whose transactions execute one at a time, in any order.
    #[derive(Default)]
    struct ModelRun {
        unpaid: HashMap<usize, Payment>,
        own_ids: Vec<PaymentId>,
        uses: HashMap<PaymentId, IdUse>,
        in_flight: Vec<(usize, PaymentId)>,
        is_reconciled: bool,
    }

    impl ModelRun {
        fn record_payment(&mut self, index: usize, id: PaymentId) {
            let payment = self.unpaid.remove(&index).unwrap();
            self.uses.insert(id, IdUse::from_reference(&payment.reference));
            self.own_ids.push(id);
        }

        /// Returns `None` if the run is refused.
        fn run_step(
            &mut self,
            ledger: &mut Vec<(PaymentId, Payment)>,
            choice: usize,
        ) -> Option<()> {
            if !self.in_flight.is_empty() {
                let (index, id) = self.in_flight.swap_remove(choice % self.in_flight.len());
                if ledger.iter().all(|debit| debit.0 != id) {
                    ledger.push((id, self.unpaid[&index].clone()));
                }
                let (_, payment) = ledger.iter().find(|debit| debit.0 == id).unwrap();
                self.uses.insert(id, IdUse::from_reference(&payment.reference));
                match *payment == self.unpaid[&index] {
                    true => self.record_payment(index, id),
                    false => self.is_reconciled = false,
                }
            } else if std::mem::replace(&mut self.is_reconciled, true) {
                let unpaid = self.unpaid.iter().map(|(&index, payment)| (index, payment));
                self.in_flight = assign_ids(unpaid, &self.uses, None, 1000).ok()?;
            } else {
                let foreign = ledger.iter().filter(|(id, _)| !self.own_ids.contains(id));
                let (ids, debits): (Vec<_>, Vec<_>) =
                    foreign.map(|(id, debit)| (*id, debit)).unzip();
                let (indexes, rows): (Vec<usize>, Vec<_>) = self.unpaid.iter().unzip();
                for (row_index, debit_index) in match_debits(&rows, &debits).ok()? {
                    self.record_payment(indexes[row_index], ids[debit_index]);
                }
            }
            Some(())
        }
    }

    /// Returns the sorted references that randomly interleaved runs of `files` pay.
    fn interleave_runs(files: &[&[&str]], seed: u64) -> Vec<String> {
        let (mut ledger, mut random) = (Vec::new(), StdRng::seed_from_u64(seed));
        let mut runs = Vec::from_iter(files.iter().map(|references| ModelRun {
            unpaid: build_rows(references).into_iter().enumerate().collect(),
            ..Default::default()
        }));
        while !runs.is_empty() {
            let index = random.next_u32() as usize % runs.len();
            let run = &mut runs[index];
            if run.run_step(&mut ledger, random.next_u32() as usize).is_none()
                || run.unpaid.is_empty()
            {
                runs.remove(index);
            }
        }
        let mut references =
            Vec::from_iter(ledger.iter().map(|(_, debit)| debit.reference.as_str().to_owned()));
        references.sort_unstable();
        references
    }

    #[test]
    fn each_sender_has_its_own_windows_without_gaps_or_overlaps() {
        for (sender, expected) in [(0, [3000, 3000]), (7, [2007, 3007]), (5008, [2008, 2008])] {
            let compute_start = |time_ms| compute_window_start_ms(AccountId(sender), time_ms, 1000);
            assert_eq!([3007, 3008].map(compute_start), expected);
        }
    }

    #[test]
    fn interleaved_runs_pay_their_common_rows_once() {
        for seed in 0..500 {
            let files: [&[_]; 3] = [&["a", "c", "c"], &["b", "c"], &["d", "c", "c"]];
            assert_eq!(interleave_runs(&files, seed), ["a", "b", "c", "c", "d"], "seed={seed}");
            let files: [&[_]; 3] = [&["", "a", "c"], &["c", ""], &["b", "", "c"]];
            assert_eq!(interleave_runs(&files, seed), ["", "a", "b", "c"], "seed={seed}");
            assert_eq!(interleave_runs(&[&[""; 4], &[""; 3]], seed), [""; 4], "seed={seed}");
        }
    }

    #[test]
    fn interleaved_copies_that_lost_references_pay_no_row_twice() {
        let copies = Vec::from_iter((0..8).map(|mask| {
            [(1, "a"), (2, "b"), (4, "c")]
                .map(|(bit, text)| if mask & bit == 0 { text } else { "" })
        }));
        // The second file is a copy of the first, so it lacks at least the same references.
        for (first, second) in
            (0..64).map(|masks| (&copies[masks / 8], &copies[(masks / 8) | (masks % 8)]))
        {
            for seed in 0..100 {
                let paid = interleave_runs(&[first, second], seed);
                assert!(paid.len() <= 3, "{first:?} and {second:?} paid {paid:?}, seed={seed}");
            }
        }
    }

    #[test]
    fn sends_a_group_in_two_rounds_unless_only_some_rows_have_references() {
        for (references, expected_count) in
            [(["a", "b", "c"], 2), ([""; 3], 2), (["", "a", "b"], 1)]
        {
            let rows = build_rows(&references);
            let [first_id] = list_ids(&rows, &HashMap::new()).try_into().unwrap();
            let uses = [(first_id, IdUse::from_reference(&rows[0].reference))].into();
            assert_eq!(list_ids(&rows[1..], &uses).len(), expected_count, "{references:?}");
        }
    }

    #[test]
    fn retry_of_a_declined_row_keeps_its_slot() {
        let (rows, mut uses) = (build_rows(&[""; 2]), HashMap::new());
        uses.insert(list_ids(&rows, &uses)[0], IdUse::PaidWithoutReference);
        let ids = list_ids(&rows, &uses);
        uses.insert(ids[0], IdUse::Declined);
        let retry_ids = list_ids(&rows, &uses);
        assert!(!ids.contains(&retry_ids[0]));
        uses.insert(retry_ids[0], IdUse::PaidWithoutReference);
        assert_eq!(list_ids(&rows[1..], &uses), [ids[1]]);
    }
}
