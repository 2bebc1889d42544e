//! Payment ids as users copy them, and the values that every client derives from them.

use std::{fmt, str::FromStr};

use basalt_runtime::{MAX_PAYMENT_ID_LEAD_MS, TransactionError, validate_payment_time};
use basalt_types::{AccountId, ChainSpec, Height, ParseError, PaymentId, ShardId};
use serde::Deserialize;

use crate::PaymentKey;

const CHECK_DIGIT_COUNT: usize = 8;
/// Release 0.2.0 printed this many check digits, which cover only the id.
const ID_ONLY_CHECK_DIGIT_COUNT: usize = 6;

/// A payment id's text that is malformed or fails its check digits.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum PaymentIdError {
    #[error(transparent)]
    Malformed(#[from] ParseError),
    #[error(
        "the check digits of payment id {text} do not match sender {from}; \
         check the id and the sender"
    )]
    CheckDigits { text: PaymentIdText, from: AccountId },
}

/// A UUID or ULID, optionally followed by a period and check digits. Without those, an unused id
/// may be a mistyped id of an executed payment, or belong to another sender.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct PaymentIdText {
    id: PaymentId,
    check_digits: Option<String>,
}

fn compute_check_digits(text: &str, digit_count: usize) -> String {
    blake3::hash(text.as_bytes()).to_hex()[..digit_count].to_owned()
}

impl PaymentIdText {
    /// Adds the check digits of `key`'s sender and id.
    pub fn from_key(PaymentKey { from, payment_id }: PaymentKey) -> Self {
        let digits = compute_check_digits(&format!("{from} {payment_id}"), CHECK_DIGIT_COUNT);
        Self { id: payment_id, check_digits: Some(digits) }
    }

    /// Returns the id without verifying it, for a caller that derives the sender from it.
    pub fn get_unverified_id(&self) -> PaymentId {
        self.id
    }

    /// Returns whether the text has check digits that cover a sender.
    pub fn covers_sender(&self) -> bool {
        self.check_digits.as_ref().is_some_and(|digits| digits.len() == CHECK_DIGIT_COUNT)
    }

    /// Returns the payment of `from`, unless the text has check digits of another id or sender.
    pub fn verify_key(&self, from: AccountId) -> Result<PaymentKey, PaymentIdError> {
        let key = PaymentKey { from, payment_id: self.id };
        let is_valid = self.check_digits.as_ref().is_none_or(|digits| {
            *self == Self::from_key(key)
                || *digits == compute_check_digits(&self.id.to_string(), ID_ONLY_CHECK_DIGIT_COUNT)
        });
        if is_valid {
            Ok(key)
        } else {
            Err(PaymentIdError::CheckDigits { text: self.clone(), from })
        }
    }
}

impl fmt::Display for PaymentIdText {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.id)?;
        self.check_digits.iter().try_for_each(|digits| write!(formatter, ".{digits}"))
    }
}

impl FromStr for PaymentIdText {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let (id, digits) = text.split_once('.').map_or((text, None), |(id, rest)| (id, Some(rest)));
        if digits.is_some_and(|digits| !digits.bytes().all(|byte| byte.is_ascii_alphanumeric())) {
            return Err(ParseError::PaymentId);
        }
        Ok(Self { id: id.parse()?, check_digits: digits.map(str::to_ascii_lowercase) })
    }
}

impl TryFrom<String> for PaymentIdText {
    type Error = ParseError;

    fn try_from(text: String) -> Result<Self, ParseError> {
        text.parse()
    }
}

/// Returns whether `payment_id` is too old to execute after a block with `timestamp_ms`.
pub fn has_window_ended(spec: &ChainSpec, payment_id: PaymentId, timestamp_ms: u64) -> bool {
    let result = validate_payment_time(spec, payment_id, timestamp_ms);
    matches!(result, Err(TransactionError::PaymentExpired { .. }))
}

/// Returns the id whose window starts where that of `payment_id` ends. It may be signed only once
/// `payment_id` is proved to have expired. It keeps the bytes that select an opening's registrar.
pub fn derive_successor_id(spec: &ChainSpec, payment_id: PaymentId) -> PaymentId {
    let mut random_bytes = [0; 10];
    random_bytes[..8].copy_from_slice(&blake3::hash(&payment_id.0).as_bytes()[..8]);
    random_bytes[8..].copy_from_slice(&payment_id.0[14..]);
    let window_ms = spec.parameters().get_payment_id_window_ms();
    PaymentId::new(payment_id.get_created_ms() + window_ms, random_bytes)
}

/// Returns the registrar account for an opening under `payment_id`. An id is single-use only for
/// one sender, so every retry must come from the same registrar account.
pub fn select_registrar(spec: &ChainSpec, payment_id: PaymentId) -> AccountId {
    let selector = u16::from_be_bytes([payment_id.0[14], payment_id.0[15]]);
    spec.get_registrar_account(ShardId(selector % spec.shard_count()))
}

/// Returns a height at or below that at which any transaction that has used `payment_id` was signed.
/// The block at `height` has `timestamp_ms`.
pub fn compute_min_signing_height(
    spec: &ChainSpec,
    payment_id: PaymentId,
    height: Height,
    timestamp_ms: u64,
) -> Height {
    let parameters = spec.parameters();
    let first_use_ms = payment_id.get_created_ms().saturating_sub(MAX_PAYMENT_ID_LEAD_MS);
    // Timestamps are at least one block interval apart.
    let max_age_blocks =
        timestamp_ms.saturating_sub(first_use_ms) / u64::from(parameters.block_interval_ms);
    height.saturating_sub(max_age_blocks + u64::from(parameters.max_expiry_blocks) + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: PaymentKey = PaymentKey { from: AccountId(2), payment_id: PaymentId([7; 16]) };

    fn verify_text(text: &str, from: AccountId) -> Result<PaymentKey, PaymentIdError> {
        text.parse::<PaymentIdText>()?.verify_key(from)
    }

    #[test]
    fn refuses_every_change_of_one_digit_and_another_sender() {
        let text = PaymentIdText::from_key(KEY).to_string();
        for index in 0..text.len() {
            for digit in 0..16 {
                let mistyped = format!("{}{digit:x}{}", &text[..index], &text[index + 1..]);
                assert_eq!(
                    verify_text(&mistyped, KEY.from).is_ok(),
                    mistyped == text,
                    "{mistyped}"
                );
            }
        }
        for length in 37..text.len() {
            assert!(verify_text(&text[..length], KEY.from).is_err(), "length={length}");
        }
        let expected =
            PaymentIdError::CheckDigits { text: text.parse().unwrap(), from: AccountId(1) };
        assert_eq!(verify_text(&text, AccountId(1)), Err(expected));
        assert_eq!(verify_text(&text.to_uppercase(), KEY.from), Ok(KEY));
    }

    #[test]
    fn verifies_the_six_digits_of_release_0_2_0_without_trusting_the_sender() {
        let text = "07070707-0707-0707-0707-070707070707.9bee64";
        assert_eq!(verify_text(text, KEY.from), Ok(KEY));
        assert!(!text.parse::<PaymentIdText>().unwrap().covers_sender());
        assert!(verify_text(&text.replacen('7', "6", 1), KEY.from).is_err());
    }
}
