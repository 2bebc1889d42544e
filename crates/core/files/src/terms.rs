//! The recipient, currency and amount of a payment, as a person writes them.

use basalt_types::{AccountId, Amount, ChainSpec, Currency, CurrencyId, ParseError};

use crate::{AmountError, parse_amount};

/// An invalid currency or amount.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum TermError {
    #[error("the currency is {code:?}, expected one of {}", known_codes.join(", "))]
    UnknownCurrency { code: String, known_codes: Vec<String> },
    #[error("the amount must be greater than zero")]
    ZeroAmount,
    #[error(transparent)]
    Amount(#[from] AmountError),
}

/// Parses an account id or, with `allows_number`, a number without check digits.
pub fn parse_account(text: &str, allows_number: bool) -> Result<AccountId, ParseError> {
    match text.parse() {
        Ok(number) if allows_number => Ok(AccountId(number)),
        _ => text.parse(),
    }
}

/// Returns the currency of `spec` that has `code`.
pub fn parse_currency(spec: &ChainSpec, code: &str) -> Result<CurrencyId, TermError> {
    spec.find_currency(code).ok_or_else(|| {
        let known_codes = spec.iter_currencies().map(|entry| entry.code.clone()).collect();
        TermError::UnknownCurrency { code: code.to_owned(), known_codes }
    })
}

/// Like [`parse_amount`], but refuses zero.
pub fn parse_positive_amount(text: &str, currency: &Currency) -> Result<Amount, TermError> {
    Some(parse_amount(text, currency)?).filter(|amount| amount.0 > 0).ok_or(TermError::ZeroAmount)
}
