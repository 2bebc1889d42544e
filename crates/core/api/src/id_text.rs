//! Transaction ids as people and programs write them.

use std::{fmt, str::FromStr};

use basalt_types::{ParseError, TransactionId};
use serde::Deserialize;

/// A parsed transaction id that remembers whether its text had check digits. Without them, an id
/// that no transaction has may be a mistyped id of an executed one, so it is never `expired`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
#[allow(missing_docs)]
pub struct TransactionIdText {
    pub id: TransactionId,
    pub has_check_digits: bool,
}

impl From<TransactionId> for TransactionIdText {
    fn from(id: TransactionId) -> Self {
        Self { id, has_check_digits: true }
    }
}

impl FromStr for TransactionIdText {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let has_check_digits = text.len() > TransactionId::FIELD_DIGIT_COUNT;
        Ok(Self { id: text.parse()?, has_check_digits })
    }
}

impl TryFrom<String> for TransactionIdText {
    type Error = ParseError;

    fn try_from(text: String) -> Result<Self, ParseError> {
        text.parse()
    }
}

impl fmt::Display for TransactionIdText {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut text = self.id.to_string();
        if !self.has_check_digits {
            text.truncate(TransactionId::FIELD_DIGIT_COUNT);
        }
        formatter.write_str(&text)
    }
}

#[cfg(test)]
mod tests {
    use basalt_types::{AccountId, Hash, Height};

    use super::*;

    const ID: TransactionId =
        TransactionId { expiry_height: Height(101), from: AccountId(2), hash: Hash([0x5b; 32]) };

    #[test]
    fn rejects_an_id_with_any_changed_digit() {
        let text = ID.to_string();
        for (index, original) in text.char_indices() {
            for digit in "0123456789abcdef".chars().filter(|digit| *digit != original) {
                let changed = format!("{}{digit}{}", &text[..index], &text[index + 1..]);
                let expected = Err(ParseError::TransactionCheckDigits);
                assert_eq!(changed.parse::<TransactionIdText>(), expected, "{changed}");
            }
        }
    }

    #[test]
    fn keeps_the_form_of_an_id() {
        for (digit_count, has_check_digits) in [(96, false), (104, true)] {
            let text = &ID.to_string()[..digit_count];
            let expected = TransactionIdText { id: ID, has_check_digits };
            assert_eq!((text.parse(), text), (Ok(expected), &*expected.to_string()));
        }
    }
}
