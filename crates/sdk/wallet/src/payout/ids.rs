//! The payment ids of rows. Every run derives the same ones, so the ledger pays each row once.
//!
//! Time is divided into id windows. A row's id has the start of the current window as its creation
//! time, so the ledger stops accepting it when the next window starts. Its other bits are a hash
//! of the row's terms, combined with a [`Position`].
//!
//! Each sender's windows have their own phase. The payment set is ordered by creation time, so equal
//! times would scatter a payout over the stored pages of all others, of which a chunk reads only a few.

use std::collections::{HashMap, HashSet};

use basalt_types::{AccountId, Amount, CurrencyId, PaymentId, encoding};

use super::{input::Payment, journal::JournalEntry, reference::normalize_reference};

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

/// Distinguishes the ids of one [`RowKey`] in one window.
#[derive(Clone, Copy)]
struct Position {
    /// The number of rows with that key before this one.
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

    /// Returns the slot of `id`, if it belongs to this series.
    pub fn find_slot(&self, id: PaymentId) -> Option<u32> {
        u32::try_from(u128::from_be_bytes(id.0) ^ self.first_id).ok().map(|position| position >> 8)
    }
}

/// Returns the id of each unpaid entry, with its index in `entries`. An entry whose slot was
/// declined 256 times has no id until the next window.
pub fn assign_ids(
    entries: &[&JournalEntry],
    declined_ids: &HashSet<PaymentId>,
    repeat_salt: Option<u64>,
    window_start_ms: u64,
) -> Vec<(usize, PaymentId)> {
    let mut groups = HashMap::<RowKey, Vec<usize>>::new();
    for (index, entry) in entries.iter().enumerate() {
        groups.entry((&entry.payment).into()).or_default().push(index);
    }
    let mut assignments = Vec::new();
    for (key, indexes) in groups {
        let series = IdSeries::new(&key, repeat_salt, window_start_ms);
        let (mut unpaid, sent): (Vec<usize>, Vec<_>) =
            indexes.into_iter().partition(|&index| entries[index].is_unpaid());
        let find_slot = |&index: &usize| series.find_slot(entries[index].get_payment_id()?);
        let used_slots: HashSet<u32> = sent.iter().filter_map(find_slot).collect();
        // The payments of earlier windows stand for the first slots.
        let first_slot = (sent.len() - used_slots.len()) as u32;
        let free_slots = (first_slot..).filter(|slot| !used_slots.contains(slot));
        unpaid.sort_by_key(|&index| entries[index].payment.reference.as_str());
        for (index, slot) in unpaid.into_iter().zip(free_slots) {
            let mut ids =
                (0..=u8::MAX).map(|decline_count| series.get_id(Position { slot, decline_count }));
            assignments.extend(ids.find(|id| !declined_ids.contains(id)).map(|id| (index, id)));
        }
    }
    assignments.sort_unstable_by_key(|&(index, _)| index);
    assignments
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::payout::journal::tests::{build_credited_entry, build_payment};

    fn list_ids(entries: &[JournalEntry], declined: &[PaymentId], start_ms: u64) -> Vec<PaymentId> {
        let declined_ids = declined.iter().copied().collect();
        let assignments = assign_ids(&Vec::from_iter(entries), &declined_ids, None, start_ms);
        assignments.into_iter().map(|(_, id)| id).collect()
    }

    fn build_entries(amounts: &[u64]) -> Vec<JournalEntry> {
        amounts.iter().map(|&amount| build_payment(amount).into()).collect()
    }

    #[test]
    fn each_sender_has_its_own_windows_without_gaps_or_overlaps() {
        for (sender, expected) in [(0, [3000, 3000]), (7, [2007, 3007]), (5008, [2008, 2008])] {
            let compute_start = |time_ms| compute_window_start_ms(AccountId(sender), time_ms, 1000);
            assert_eq!([3007, 3008].map(compute_start), expected);
        }
    }

    #[test]
    fn common_rows_of_different_files_have_equal_ids() {
        let ids = list_ids(&build_entries(&[5, 5, 6]), &[], 1000);
        assert_eq!(HashSet::<_>::from_iter(&ids).len(), 3);
        assert_eq!(list_ids(&build_entries(&[7, 6, 5]), &[], 1000)[1..], [ids[2], ids[0]]);
    }

    #[test]
    fn runs_agree_on_the_remaining_ids_whatever_they_have_seen_of_the_current_window() {
        let mut entries = build_entries(&[5; 4]);
        entries[3] = build_credited_entry(5, list_ids(&entries, &[], 1000)[3]);
        let ids = list_ids(&entries, &[], 2000);
        entries[0] = build_credited_entry(5, ids[1]);
        assert_eq!(list_ids(&entries, &[], 2000), [ids[0], ids[2]]);
    }

    #[test]
    fn retry_of_a_declined_row_keeps_its_slot() {
        let mut entries = build_entries(&[5; 2]);
        let ids = list_ids(&entries, &[], 1000);
        let retry_ids = list_ids(&entries, &ids[..1], 1000);
        assert!(!ids.contains(&retry_ids[0]));
        entries[1] = build_credited_entry(5, retry_ids[0]);
        assert_eq!(list_ids(&entries, &[], 1000), [ids[1]]);
    }
}
