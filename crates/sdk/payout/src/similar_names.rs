//! Recognizes the locks of a payout whose name differs from this one only in punctuation.
//!
//! Payment ids depend on the punctuation, so such a name would pay every row again. The amount of a
//! lock therefore has a hash of the name without it. Locks of releases before 0.6.0 have a random
//! amount, and are recognized by the ids that other separators give.

use std::{collections::HashSet, sync::OnceLock};

use basalt_types::{AccountId, Amount, Operation, PaymentId};

use crate::ids::{PayoutIds, fold_name};

/// The low bits of a lock's amount, by which a run recognizes its own lock.
const RANDOM_BIT_COUNT: u32 = 24;
const SEPARATORS: [&str; 5] = ["", "-", "_", ".", "/"];
/// Only this many separators of a name vary, which limits the spellings to 3,125.
const MAX_VARIED_SEPARATORS: usize = 5;

fn is_separator(character: char) -> bool {
    character == ' ' || character.is_ascii_punctuation()
}

/// Returns the folded `name` without punctuation, except for one `-` between adjacent numbers. A number
/// of one digit gets a leading zero.
fn remove_punctuation(name: &str) -> String {
    let folded = fold_name(&name.replace(' ', "-"));
    let runs = folded.as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit());
    let mut bytes = Vec::new();
    for run in runs {
        if run[0].is_ascii_digit() && bytes.last().is_some_and(u8::is_ascii_digit) {
            bytes.push(b'-');
        }
        bytes.extend(matches!(run, [b'0'..=b'9']).then_some(b'0'));
        bytes.extend(run.iter().filter(|&&byte| !is_separator(byte.into())));
    }
    String::from_utf8(bytes).expect("only ASCII bytes were added or removed")
}

/// Returns the bare names that are equivalent to `bare_name`: those with its numbers joined, or split at
/// up to two indexes. `2027-01` thus equals `202701`, but `123-45` differs from `12-345`.
fn list_equivalent_names(bare_name: &str) -> HashSet<String> {
    let is_in_number =
        |&index: &usize| bare_name.as_bytes()[index - 1..=index].iter().all(u8::is_ascii_digit);
    let split_indexes = Vec::from_iter((1..bare_name.len()).filter(is_in_number));
    let join_indexes = Vec::from_iter(bare_name.match_indices('-').map(|(index, _)| index));
    let mut names = HashSet::from([bare_name.to_owned(), bare_name.replace('-', "")]);
    for (indexes, removed_count, inserted) in [(split_indexes, 0, "-"), (join_indexes, 1, "")] {
        let edit_name = |mut name: String, index: usize| {
            name.replace_range(index..index + removed_count, inserted);
            name
        };
        for (rank, &last_index) in indexes.iter().enumerate() {
            let name = edit_name(bare_name.to_owned(), last_index);
            names.extend(indexes[..rank].iter().map(|&index| edit_name(name.clone(), index)));
            names.insert(name);
        }
    }
    names
}

/// Returns the high bits of the amount of each lock of `bare_name`: a one, and 38 bits of a hash.
fn compute_name_tag(bare_name: &str) -> u64 {
    let hash = blake3::derive_key("basalt payout name", bare_name.as_bytes());
    let value = u64::from_be_bytes(*hash.first_chunk().expect("a hash has 32 bytes"));
    (1 << 62 | value >> 2) >> RANDOM_BIT_COUNT
}

pub fn draw_lock_amount(name: &str) -> Amount {
    Amount(
        compute_name_tag(&remove_punctuation(name)) << RANDOM_BIT_COUNT
            | rand::random_range(0..1 << RANDOM_BIT_COUNT),
    )
}

/// Returns `name` with each combination of separators, unless that joins or splits a number differently.
fn list_spellings(name: &str) -> Vec<String> {
    let mut parts = name.splitn(MAX_VARIED_SEPARATORS + 1, is_separator);
    let mut spellings = vec![parts.next().unwrap_or_default().to_owned()];
    for part in parts {
        let extend = |prefix| SEPARATORS.map(|separator| format!("{prefix}{separator}{part}"));
        spellings = spellings.into_iter().flat_map(extend).collect();
    }
    let equivalent_names = list_equivalent_names(&remove_punctuation(name));
    spellings.retain(|spelling| equivalent_names.contains(&remove_punctuation(spelling)));
    spellings
}

/// The names that equal one name except for their punctuation.
pub struct SimilarNames<'a> {
    sender: AccountId,
    name: &'a str,
    window_ms: u64,
    name_tags: HashSet<u64>,
    spelling_ids: OnceLock<Vec<PayoutIds>>,
}

impl<'a> SimilarNames<'a> {
    pub fn new(sender: AccountId, name: &'a str, window_ms: u64) -> Self {
        let bare_names = list_equivalent_names(&remove_punctuation(name));
        let name_tags = bare_names.iter().map(|bare_name| compute_name_tag(bare_name)).collect();
        Self { sender, name, window_ms, name_tags, spelling_ids: OnceLock::new() }
    }

    /// Returns whether the lock with `id` and `operation` belongs to one of the names.
    pub fn has_lock(&self, id: PaymentId, operation: &Operation) -> bool {
        let derive_ids = |name: String| PayoutIds::new(self.sender, &name, self.window_ms);
        let list_ids = || list_spellings(self.name).into_iter().map(derive_ids).collect();
        matches!(operation, Operation::Transfer { amount, .. } if self.name_tags.contains(&(amount.0 >> RANDOM_BIT_COUNT)))
            || self.spelling_ids.get_or_init(list_ids).iter().any(|ids| ids.has_prefix(id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::{Lock, Round};

    #[test]
    fn recognizes_the_lock_of_a_name_with_other_punctuation() {
        let (sender, window_ms) = (AccountId(7), 3_600_000);
        for (paid_name, name, expected, expected_without_tag) in [
            ("salaries-2027-01", "salaries_2027-01", true, true),
            ("salaries-2027-01", "Salaries 2027/01", true, true),
            ("salaries-2027-01", "salaries202701.", true, false),
            ("pay-roll#1", "payroll-1", true, false),
            ("salaries-2027-01", "salaries-2027-02", false, false),
            ("daily-2027-1-11", "daily-2027-11-1", false, false),
            ("merchant-12-345", "merchant-123-45", false, false),
            ("daily-2027-01-11", "daily-20270111", true, false),
            ("daily-20270111", "daily-2027-01-11", true, true),
            ("batch-123", "batch-1-23", false, false),
        ] {
            let ids = PayoutIds::new(sender, paid_name, window_ms);
            let window_start_ms = ids.compute_window_start_ms(9 * window_ms);
            let id = ids.get_lock_id(Round { window_start_ms, index: 0 });
            let names = SimilarNames::new(sender, name, window_ms);
            let actual = [paid_name, "untagged"]
                .map(|tagged| names.has_lock(id, &Lock::default().to_operation(sender, 4, tagged)));
            assert_eq!(actual, [expected, expected_without_tag], "{paid_name} and {name}");
        }
    }
}
