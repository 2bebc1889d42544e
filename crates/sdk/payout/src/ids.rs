//! The payment ids of a payout. Every run and SDK derives the same ones from the payout's name.
//!
//! Time is divided into id windows. An id has the start of its window as its creation time, so the
//! ledger stops accepting it when the next window starts. The windows' phase depends on the name,
//! which keeps a payout's records together in the payment set. The other 10 bytes are:
//!
//! | Bytes | Content |
//! |---|---|
//! | 4 | A hash of the [folded](fold_name) name. With the phase, it identifies the payout's debits |
//! | 1 | The round within the window |
//! | 3 | The row's [position](Positions), or all ones for the round's [`Lock`] |
//! | 2 | A hash of the exact name and the row's `id` column, so no row matches another spelling's debit |

use std::str::FromStr;

use basalt_types::{AccountId, Amount, CurrencyId, Operation, PaymentId, has_secret_key_prefix};
use icu_properties::{
    CodePointMapData, CodePointSetData,
    props::{DefaultIgnorableCodePoint, GeneralCategory},
};
use unicode_normalization::{UnicodeNormalization, char::canonical_combining_class};

use crate::{Payment, PayoutError, similar_names::draw_lock_amount};

/// Maximum number of rows in a file. The position after the last row is the lock's.
pub const MAX_ROW_COUNT: usize = (1 << 24) - 1;
/// Positions from this one on are hashes of row ids, unless a file has that many rows.
pub const FIRST_HASHED_POSITION: usize = 1 << 23;
const MAX_NAME_BYTES: usize = 200;
/// Is shown as a space, although Unicode classifies it as a symbol.
const BRAILLE_PATTERN_BLANK: char = '\u{2800}';
/// Characters that NFKD keeps, and what people type in their place. Payment ids depend on this table.
const FOLDED_CHARACTERS: [(&str, &str); 11] = [
    (" \u{640}", ""),
    ("\u{2010}\u{2012}\u{2013}\u{2014}\u{2015}\u{2212}", "-"),
    ("\u{2bc}\u{2018}\u{2019}", "'"),
    ("\u{201c}\u{201d}\u{201e}", "\""),
    ("æ", "ae"),
    ("đð", "d"),
    ("ħ", "h"),
    ("ł", "l"),
    ("ø", "o"),
    ("œ", "oe"),
    ("ŧ", "t"),
];
/// Starts the name under which releases 0.3.0 and 0.4.0 continued an unnamed payout.
pub const DERIVED_NAME_PREFIX: &str = "unnamed-";

/// The name of a payout, in NFC. Runs with one sender and name pay each row once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PayoutName(String);

impl PayoutName {
    /// Returns the name.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for PayoutName {
    type Err = PayoutError;

    fn from_str(text: &str) -> Result<Self, PayoutError> {
        let name: String = text.nfc().collect();
        refuse_unless!(
            (1..=MAX_NAME_BYTES).contains(&name.len())
                && name.trim() == name
                && !name.contains(is_invisible),
            "expected 1 to {MAX_NAME_BYTES} bytes without invisible characters or surrounding spaces"
        );
        refuse_unless!(
            !has_secret_key_prefix(name.as_bytes()),
            "the payout's name is a secret key"
        );
        refuse_unless!(
            !fold_name(&name).starts_with(DERIVED_NAME_PREFIX),
            "names that start with {DERIVED_NAME_PREFIX} stand for payouts of releases before 0.3.0, \
             which this release does not continue"
        );
        Ok(Self(name))
    }
}

/// Returns whether `character` is not U+0020 and is shown as nothing or as a space, or is unassigned.
/// A later version of Unicode could fold an unassigned one differently.
fn is_invisible(character: char) -> bool {
    let category = CodePointMapData::<GeneralCategory>::new().get(character);
    [GeneralCategory::Control, GeneralCategory::Format, GeneralCategory::Unassigned]
        .contains(&category)
        || (character.is_whitespace() && character != ' ')
        || CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character)
        || character == BRAILLE_PATTERN_BLANK
}

/// Maps the spellings of a name to one string. Capitals can lose or gain accents, as the Turkish `İ`
/// does, and only the uppercase step joins `ß` with `ss` and `ı` with `i`. Unicode never changes the
/// decomposition or the combining class of an assigned character, unlike its category.
pub fn fold_name(name: &str) -> String {
    let uppercase = name.nfkd().flat_map(char::to_lowercase).flat_map(char::to_uppercase);
    let mut folded = String::new();
    for character in uppercase.flat_map(char::to_lowercase) {
        match FOLDED_CHARACTERS.iter().find(|(characters, _)| characters.contains(character)) {
            Some((_, replacement)) => folded.push_str(replacement),
            None if canonical_combining_class(character) == 0 => folded.push(character),
            None => {}
        }
    }
    folded
}

/// Returns whether a new payout may have `name`. Other characters have look-alikes that
/// [`fold_name`] keeps apart, and the look-alike of a paid name would pay again.
pub fn has_ascii_folding(name: &str) -> bool {
    fold_name(name).is_ascii()
}

/// Returns whether `id` has the phase of the payouts of release 0.2.0, or of their continuations.
pub fn has_legacy_phase(id: PaymentId, sender: AccountId, window_ms: u64) -> bool {
    [0, 1].iter().any(|offset| id.get_created_ms() % window_ms == (sender.0 + offset) % window_ms)
}

/// What identifies a row in its payout. Rows with equal keys are interchangeable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RowKey {
    to: AccountId,
    currency: CurrencyId,
    amount: Amount,
    row_id_hash: [u8; 2],
}

/// How the rows of a round get their positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Positions {
    /// A row's position is its index in the sorted file. Release 0.3.0 had only these.
    Sorted,
    /// A row's position is a further hash of its `id`, which 16 bits do not identify.
    Hashed,
}

/// Returns the position of `id` if that is a hash, given the `row_count` of the payout's file.
pub fn get_hashed_position(id: PaymentId, row_count: usize) -> Option<usize> {
    let position = u32::from_be_bytes([0, id.0[11], id.0[12], id.0[13]]) as usize;
    (position >= FIRST_HASHED_POSITION.max(row_count)).then_some(position)
}

pub struct PayoutIds {
    seed: [u8; 32],
    exact_seed: [u8; 32],
    window_ms: u64,
    phase_ms: u64,
}

impl PayoutIds {
    pub fn new(sender: AccountId, name: &str, window_ms: u64) -> Self {
        let [seed, exact_seed] = [&fold_name(name), name].map(|name| {
            let input = [&sender.0.to_be_bytes(), name.as_bytes()].concat();
            blake3::derive_key("basalt payout id", &input)
        });
        let phase = u64::from_be_bytes(*seed.last_chunk().expect("a hash has 32 bytes"));
        Self { seed, exact_seed, window_ms, phase_ms: phase % window_ms }
    }

    /// Returns the start of the window that is open after a block at `chain_time_ms`.
    pub fn compute_window_start_ms(&self, chain_time_ms: u64) -> u64 {
        // An id is still executable at the last millisecond of its window.
        let elapsed_ms = chain_time_ms.saturating_sub(self.phase_ms + 1);
        elapsed_ms / self.window_ms * self.window_ms + self.phase_ms
    }

    /// Returns whether `id` belongs to a row or a lock of this payout.
    pub fn has_prefix(&self, id: PaymentId) -> bool {
        let round = Round::from_id(id);
        round.window_start_ms % self.window_ms == self.phase_ms
            && self.get_lock_id(round).0[..10] == id.0[..10]
    }

    /// Returns whether `id` belongs to a row of this payout. A lock of release 0.3.0 executed if
    /// the sender had the greatest possible balance.
    pub fn contains(&self, id: PaymentId) -> bool {
        self.has_prefix(id) && self.get_lock_id(Round::from_id(id)) != id
    }

    pub fn get_lock_id(&self, round: Round) -> PaymentId {
        self.build_id(round, MAX_ROW_COUNT, [0; 2])
    }

    pub fn get_row_id(&self, round: Round, position: usize, key: &RowKey) -> PaymentId {
        self.build_id(round, position, key.row_id_hash)
    }

    /// Returns the key of a row whose `id` column has `row_id`, which is empty without that column.
    pub fn compute_row_key(&self, payment: &Payment, row_id: &str) -> RowKey {
        let (hash, &Payment { to, currency, amount, .. }) =
            (blake3::keyed_hash(&self.exact_seed, row_id.as_bytes()), payment);
        RowKey { to, currency, amount, row_id_hash: [hash.as_bytes()[0], hash.as_bytes()[1]] }
    }

    pub fn compute_hashed_position(&self, row_id: &str) -> usize {
        let hash = *blake3::keyed_hash(&self.exact_seed, row_id.as_bytes()).as_bytes();
        let value = u32::from_be_bytes([0, hash[2], hash[3], hash[4]]) as usize;
        FIRST_HASHED_POSITION + value % (MAX_ROW_COUNT - FIRST_HASHED_POSITION)
    }

    /// Returns the key of the row that `payment` was sent for.
    pub fn recover_row_key(&self, payment: &Payment, id: Option<PaymentId>) -> RowKey {
        let (key, id) = (self.compute_row_key(payment, ""), id.filter(|&id| self.contains(id)));
        id.map_or(key, |id| RowKey { row_id_hash: [id.0[14], id.0[15]], ..key })
    }

    fn build_id(&self, round: Round, position: usize, row_id_hash: [u8; 2]) -> PaymentId {
        let mut bytes = [0; 10];
        bytes[..4].copy_from_slice(&self.seed[..4]);
        bytes[4..8]
            .copy_from_slice(&(u32::from(round.index) << 24 | position as u32).to_be_bytes());
        bytes[8..].copy_from_slice(&row_id_hash);
        PaymentId::new(round.window_start_ms, bytes)
    }
}

/// One set of ids for the rows of one file. At most one round of a payout has usable ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Round {
    pub window_start_ms: u64,
    pub index: u8,
}

impl Round {
    /// Returns the round of `id`, which must belong to a payout.
    pub fn from_id(id: PaymentId) -> Self {
        Self { window_start_ms: id.get_created_ms(), index: id.0[10] }
    }
}

/// Reserves a round for one file. Without it, concurrent runs of two versions of a file would give
/// one row different ids. The round ends once the payout has `row_count` payments, so the default
/// value reserves nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lock {
    pub row_count: usize,
    digest: u128,
}

impl Lock {
    /// `sorted_keys` has each row's key, and its position if that is a hash.
    pub fn new(sorted_keys: impl ExactSizeIterator<Item = (RowKey, Option<usize>)>) -> Self {
        let (row_count, mut bytes) = (sorted_keys.len(), Vec::new());
        for (RowKey { to, currency, amount, row_id_hash }, position) in sorted_keys {
            bytes.extend([to.0, currency.0.into(), amount.0].map(u64::to_be_bytes).as_flattened());
            bytes.extend(row_id_hash);
            bytes.extend(position.iter().flat_map(|&position| (position as u32).to_be_bytes()));
        }
        let hash = blake3::derive_key("basalt payout rows", &bytes);
        let digest = u128::from_be_bytes(*hash.first_chunk().expect("a hash has 32 bytes"));
        Self { row_count, digest }
    }

    /// Returns a transfer to an account of the shard of `sender` that can never be opened. The
    /// ledger declines it, so it is in no statement, but it uses its payment id and its terms are
    /// provable. Its amount identifies the payout's `name`, and shows a run whether the lock is its own.
    pub fn to_operation(self, sender: AccountId, shard_count: u16, name: &str) -> Operation {
        let reference = format!("payout lock {} {:032x}", self.row_count, self.digest);
        let reference = reference.parse().expect("the reference has at most 53 bytes");
        let to = get_lock_account(sender, shard_count);
        let amount = draw_lock_amount(name);
        Operation::Transfer { to, currency: CurrencyId(0), amount, reference }
    }

    pub fn from_operation(operation: &Operation) -> Option<Self> {
        let Operation::Transfer { reference, .. } = operation else { return None };
        let (row_count, digest) =
            reference.as_str().strip_prefix("payout lock ")?.split_once(' ')?;
        let digest = u128::from_str_radix(digest, 16).ok()?;
        Some(Self { row_count: usize::from_str(row_count).ok()?, digest })
    }
}

/// Returns the recipient of the locks of `sender`. The ledger's lock pointers name only transfers to it.
pub fn get_lock_account(sender: AccountId, shard_count: u16) -> AccountId {
    AccountId::from_leaf_index(sender.get_shard(shard_count), u32::MAX, shard_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn windows_have_no_gaps_or_overlaps() {
        let ids = PayoutIds::new(AccountId(7), "january", 1000);
        let end_ms = 5000 + ids.phase_ms;
        let starts = [end_ms, end_ms + 1].map(|time_ms| ids.compute_window_start_ms(time_ms));
        assert_eq!(starts, [end_ms - 1000, end_ms]);
    }

    #[test]
    fn lock_goes_to_an_account_that_cannot_be_opened() {
        let (sender, shard_count) = (AccountId(7), 4);
        let to = Payment::from_operation(&Lock::default().to_operation(sender, shard_count, "a"))
            .unwrap()
            .to;
        assert_eq!(to.get_shard(shard_count), sender.get_shard(shard_count));
        assert_eq!(to.get_leaf_index(shard_count), u64::from(u32::MAX));

        let ids = PayoutIds::new(sender, "january", 1000);
        let round = Round { window_start_ms: ids.compute_window_start_ms(5000), index: 3 };
        let row_id = ids.build_id(round, 0, [0; 2]);
        assert_eq!([row_id, ids.get_lock_id(round)].map(|id| ids.contains(id)), [true, false]);
    }

    #[test]
    fn folds_the_names_of_the_shared_vectors() {
        let text = include_str!("../../../../clients/payout-name-vectors.json");
        for names in serde_json::from_str::<Vec<Vec<String>>>(text).unwrap() {
            assert!(names.iter().all(|name| fold_name(name) == names[0]), "{names:?}");
        }
    }

    #[test]
    fn refuses_names_with_invisible_differences() {
        let long_name = "a".repeat(MAX_NAME_BYTES + 1);
        for text in
            ["", " a", "a\r", "a\tb", "\u{feff}a", "a\u{200b}", "a\u{a0}b", "Unnamed-1", &long_name]
        {
            assert!(text.parse::<PayoutName>().is_err(), "{text:?}");
        }
        for character in "\u{34f}\u{378}\u{115f}\u{180b}\u{2800}\u{3164}\u{fe0f}\u{e0100}".chars() {
            assert!(format!("a{character}").parse::<PayoutName>().is_err(), "{character:?}");
        }
        assert_eq!("no\u{301}mina 1".parse::<PayoutName>().unwrap().0, "n\u{f3}mina 1");
    }
}
