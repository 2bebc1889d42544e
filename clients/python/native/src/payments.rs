//! Quotes, co-signed orders and account groups.

use basalt_api::OperationJson;
use basalt_binding::{
    arguments::{find_currency, list_currency_codes, parse_account, parse_text},
    operations,
};
use basalt_client::{AccountGroup, Quote};
use basalt_types::{AccountId, Amount};
use pyo3::prelude::*;
use serde_json::json;

use crate::{
    error::{Error, Result},
    genesis::Genesis,
    transactions::OperationArgument,
};

/// The sender, the payment id and the payment of Python's `CoSignedOrder`.
#[derive(FromPyObject)]
pub struct OrderArgument(String, String, OperationArgument);

impl From<OrderArgument> for basalt_binding::OrderArgument {
    fn from(OrderArgument(sender, payment_id, payment): OrderArgument) -> Self {
        Self(sender, payment_id, payment.into())
    }
}

/// The fields of Python's `Quote`.
#[derive(FromPyObject)]
pub struct QuoteArgument {
    sender: String,
    recipient: String,
    provider: String,
    source_currency: String,
    source_amount: u64,
    target_currency: String,
    fee: u64,
    fee_account: Option<String>,
    valid_until_ms: u64,
    reference: String,
}

/// Returns the JSON of the payment of `quote` at `rate`.
#[pyfunction]
pub fn build_exchange(genesis: &Genesis, quote: QuoteArgument, rate: &str) -> Result<String> {
    let (spec, provider) = (&genesis.0.current, parse_account(&quote.provider)?);
    let codes = list_currency_codes(spec);
    let quote = Quote {
        sender: parse_account(&quote.sender)?,
        recipient: parse_account(&quote.recipient)?,
        provider,
        source_currency: find_currency(&codes, &quote.source_currency)?,
        source_amount: Amount(quote.source_amount),
        target_currency: find_currency(&codes, &quote.target_currency)?,
        rate: rate.parse().map_err(Error::from_value)?,
        fee: Amount(quote.fee),
        fee_account: quote.fee_account.as_deref().map_or(Ok(provider), parse_account)?,
        valid_until_ms: quote.valid_until_ms,
        reference: parse_text("reference", &quote.reference)?,
    };
    let payment = quote.to_payment(spec).map_err(Error::from_value)?;
    Ok(json!(OperationJson::from_operation(spec, &payment.into())).to_string())
}

/// Checks what the types of the JSON of an operation do not, such as the number of legs.
#[pyfunction]
pub fn check_operation(operation: OperationArgument) -> Result<()> {
    let terms = operations::OperationArgument::from(operation).parse_terms()?.0;
    terms
        .resolve_operation(|_| Some(Default::default()))
        .map(drop)
        .map_err(|problem| Error::from_value(problem.detail))
}

/// Returns `members` in the order of their shards.
#[pyfunction]
pub fn sort_group(genesis: &Genesis, members: Vec<String>) -> Result<Vec<String>> {
    let members = members.iter().map(|text| parse_account(text)).collect::<Result<Vec<_>, _>>()?;
    let group = AccountGroup::new(&genesis.0.current, members).map_err(Error::from_value)?;
    Ok(group.members().iter().map(AccountId::to_string).collect())
}
