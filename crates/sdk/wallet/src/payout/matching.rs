//! Matches the rows of a payout file with the entries of its journal, by content.

use std::collections::HashMap;

use super::{input::Payment, journal::JournalEntry};

/// Returns the index of each payment's entry. New payments get the indexes from `entries.len()`.
///
/// Fails with the first entry that may have been paid and has no row. Its row may have been edited,
/// and paying the edited row would pay the recipient twice.
pub fn match_payments<'a, 'b>(
    entries: &'a [JournalEntry],
    payments: impl Iterator<Item = &'b Payment>,
) -> Result<Vec<usize>, &'a Payment> {
    // Equal payments are matched from the end of their list, so the paid ones go there.
    let mut indexes: Vec<usize> = (0..entries.len()).rev().collect();
    indexes.sort_by_key(|&index| !entries[index].is_unpaid());
    let mut unmatched = HashMap::<&Payment, Vec<usize>>::new();
    for index in indexes {
        unmatched.entry(&entries[index].payment).or_default().push(index);
    }
    let mut new_indexes = entries.len()..;
    let find_index = |payment: &Payment| {
        unmatched.get_mut(payment).and_then(Vec::pop).or_else(|| new_indexes.next())
    };
    let matched = payments.filter_map(find_index).collect();
    match unmatched.into_values().flatten().filter(|&index| !entries[index].is_unpaid()).min() {
        Some(index) => Err(&entries[index].payment),
        None => Ok(matched),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::payout::journal::{
        JournalState, Record,
        tests::{ATTEMPT, HEADER, build_payment},
    };

    /// Matches `amounts` with a journal of the amounts 5, 5, 6 and 7, of which 1 and 2 were sent.
    fn match_amounts(amounts: &[u64]) -> Result<Vec<usize>, u64> {
        let mut state = JournalState::default();
        state.apply_record(Record::Header(HEADER)).unwrap();
        state.apply_record(Record::Payments([5, 5, 6, 7].map(build_payment).into())).unwrap();
        state.apply_record(Record::Attempts(vec![(1, ATTEMPT), (2, ATTEMPT)])).unwrap();
        let payments: Vec<_> = amounts.iter().copied().map(build_payment).collect();
        match_payments(&state.entries, payments.iter()).map_err(|payment| payment.amount.0)
    }

    #[test]
    fn matches_reordered_and_added_rows() {
        assert_eq!(match_amounts(&[7, 9, 6, 5, 5, 5]), Ok(vec![3, 4, 2, 1, 0, 5]));
    }

    #[test]
    fn permits_removal_of_unsent_rows() {
        assert_eq!(match_amounts(&[5, 6]), Ok(vec![1, 2]));
    }

    #[test]
    fn refuses_edit_of_a_sent_row() {
        assert_eq!(match_amounts(&[5, 5, 60, 7]), Err(6));
    }
}
