//! The text forms of account ids and payment ids.

use basalt_api::{PaymentIdText, PaymentKey};
use basalt_binding::arguments::{self, parse_account, parse_bytes, parse_id_text};
use basalt_types::{AccountId, PaymentId};
use pyo3::prelude::*;

use crate::error::{Error, Result};

const MAX_CREATED_MS: u64 = (1 << 48) - 1;

/// Add the check digits to an account number.
#[pyfunction]
pub fn format_account_id(number: u64) -> String {
    AccountId(number).to_string()
}

/// Return the number of `account_id` after checking its check digits.
#[pyfunction]
pub fn parse_account_id(account_id: &str) -> Result<u64> {
    Ok(parse_account(account_id)?.0)
}

#[pyfunction]
pub fn create_payment_id(created_ms: u64, random_bytes: &[u8]) -> Result<String> {
    if created_ms > MAX_CREATED_MS {
        return Err(Error::from_value(format!(
            "created_ms is {created_ms}, expected at most {MAX_CREATED_MS}"
        )));
    }
    Ok(PaymentId::new(created_ms, parse_bytes("random_bytes", random_bytes)?).to_string())
}

#[pyfunction]
pub fn get_created_ms(payment_id: &str) -> Result<u64> {
    Ok(parse_id_text(payment_id)?.get_unverified_id().get_created_ms())
}

#[pyfunction]
pub fn format_payment_id(payment_id: &str, sender: &str) -> Result<String> {
    let from = parse_account(sender)?;
    let payment_id = arguments::parse_payment_id(payment_id, from)?;
    Ok(PaymentIdText::from_key(PaymentKey { from, payment_id }).to_string())
}

#[pyfunction]
pub fn parse_payment_id(payment_id: &str, sender: Option<&str>) -> Result<String> {
    if sender.is_none() && parse_id_text(payment_id)?.covers_sender() {
        let cause = "has the check digits of a sender, but sender is None";
        return Err(Error::from_value(format!(
            "payment_id {payment_id} {cause}; check the id and the sender"
        )));
    }
    let sender = sender.map(parse_account).transpose()?.unwrap_or_default();
    Ok(arguments::parse_payment_id(payment_id, sender)?.to_string())
}

/// Replace whatever may be the digits of a secret key, with or without its prefix.
#[pyfunction]
pub fn redact_secret_keys(text: &str) -> String {
    basalt_binding::redact_secret_keys(text)
}
