//! The parsing of arguments. Each error names the argument and its value.

use std::{fmt::Display, str::FromStr};

use basalt_api::PaymentIdText;
use basalt_client::Client;
use basalt_types::{AccountId, ChainSpec, CurrencyId, PaymentId, ShardId};

use crate::failure::{Failure, Result};

/// Parses the argument `name`.
pub fn parse_text<T: FromStr<Err: Display>>(name: &str, text: &str) -> Result<T> {
    text.parse().map_err(|error| Failure::from_value(format_args!("{name} is {text:?}: {error}")))
}

/// Checks the length of the argument `name`.
pub fn parse_bytes<const N: usize>(name: &str, bytes: &[u8]) -> Result<[u8; N]> {
    let byte_count = bytes.len();
    bytes.try_into().map_err(|_| {
        Failure::from_value(format_args!("{name} has {byte_count} bytes, expected {N}"))
    })
}

/// Decodes the argument `name`.
pub fn parse_hex(name: &str, digits: &str) -> Result<Vec<u8>> {
    hex::decode(digits).map_err(|error| Failure::from_value(format_args!("{name}: {error}")))
}

/// Parses an account id, and verifies its check digits.
pub fn parse_account(text: &str) -> Result<AccountId> {
    parse_text("account id", text)
}

/// Parses a payment id without verifying its check digits.
pub fn parse_id_text(text: &str) -> Result<PaymentIdText> {
    let message = || format!("payment_id is {text:?}, expected a UUIDv7 or ULID");
    text.parse().map_err(|_| Failure::from_value(message()))
}

/// Parses a payment id, and verifies its check digits if it has any.
pub fn parse_payment_id(text: &str, sender: AccountId) -> Result<PaymentId> {
    Ok(parse_id_text(text)?.verify_key(sender).map_err(Failure::from_value)?.payment_id)
}

/// Returns the codes in index order.
pub fn list_currency_codes(spec: &ChainSpec) -> Vec<String> {
    spec.iter_currencies().map(|currency| currency.code.clone()).collect()
}

/// Returns the index of `code` in `currency_codes`.
pub fn find_currency(currency_codes: &[String], code: &str) -> Result<CurrencyId> {
    let index = currency_codes.iter().position(|known| known == code);
    index.and_then(|index| index.try_into().ok()).map(CurrencyId).ok_or_else(|| {
        Failure::from_value(format_args!(
            "currency is {code:?}, expected one of {currency_codes:?}"
        ))
    })
}

/// Calls `parse` with the currency codes, and again after reading the head if it fails, because a
/// change may have added a currency.
pub async fn parse_with_currencies<T>(
    client: &Client,
    parse: impl Fn(&[String]) -> Result<T>,
) -> Result<T> {
    if let Ok(value) = parse(&list_currency_codes(client.spec())) {
        return Ok(value);
    }
    client.get_head_height().await.map_err(|error| Failure::from_client(client.spec(), error))?;
    parse(&list_currency_codes(client.spec()))
}

/// Checks that the chain has `shard`.
pub fn parse_shard(spec: &ChainSpec, shard: i64) -> Result<ShardId> {
    let shard_count = spec.shard_count();
    u16::try_from(shard).ok().filter(|&index| index < shard_count).map(ShardId).ok_or_else(|| {
        Failure::from_value(format!("shard is {shard}, expected 0 to {}", shard_count - 1))
    })
}
