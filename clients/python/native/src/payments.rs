//! Quotes, co-signed orders and account groups.

use basalt_api::OperationJson;
use basalt_client::{AccountGroup, Client, CoSignedOrder, OrderStatus, Quote};
use basalt_types::{AccountId, Amount, ChainSpec, Operation, PaymentId};
use pyo3::prelude::*;
use serde_json::{Value, json};

use crate::{
    arguments::{
        find_currency, list_currency_codes, parse_account, parse_payment_id, parse_text,
        parse_with_currencies,
    },
    failure::{Failure, Result},
    genesis::Genesis,
    results::ReceiptJson,
    transactions::{OperationArgument, resolve_operation},
};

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
    let (spec, provider) = (&genesis.current, parse_account(&quote.provider)?);
    let codes = list_currency_codes(spec);
    let quote = Quote {
        sender: parse_account(&quote.sender)?,
        recipient: parse_account(&quote.recipient)?,
        provider,
        source_currency: find_currency(&codes, &quote.source_currency)?,
        source_amount: Amount(quote.source_amount),
        target_currency: find_currency(&codes, &quote.target_currency)?,
        rate: rate.parse().map_err(Failure::from_value)?,
        fee: Amount(quote.fee),
        fee_account: quote.fee_account.as_deref().map_or(Ok(provider), parse_account)?,
        valid_until_ms: quote.valid_until_ms,
        reference: parse_text("reference", &quote.reference)?,
    };
    let payment = quote.to_payment(spec).map_err(Failure::from_value)?;
    Ok(json!(OperationJson::from_operation(spec, &payment.into())).to_string())
}

/// Checks what the types of the JSON of an operation do not, such as the number of legs.
#[pyfunction]
pub fn check_operation(operation: OperationArgument) -> Result<()> {
    let terms = operation.parse_terms()?.0;
    terms
        .resolve_operation(|_| Some(Default::default()))
        .map(drop)
        .map_err(|problem| Failure::from_value(problem.detail))
}

/// Returns `members` in the order of their shards.
#[pyfunction]
pub fn sort_group(genesis: &Genesis, members: Vec<String>) -> Result<Vec<String>> {
    let members = members.iter().map(|text| parse_account(text)).collect::<Result<Vec<_>>>()?;
    let group = AccountGroup::new(&genesis.current, members).map_err(Failure::from_value)?;
    Ok(group.members().iter().map(AccountId::to_string).collect())
}

pub async fn resolve_payment(client: &Client, terms: &OperationJson) -> Result<Operation> {
    match parse_with_currencies(client, |codes| resolve_operation(terms, codes)).await? {
        operation @ (Operation::Payment(_) | Operation::Hold(_)) => Ok(operation),
        _ => Err(Failure::from_value("the operation of an order must be a Payment or a Hold")),
    }
}

/// The sender, the payment id and the payment of Python's `CoSignedOrder`.
#[derive(FromPyObject)]
pub struct OrderArgument(String, String, OperationArgument);

/// An order whose currencies may be newer than the client's epochs.
pub struct ParsedOrder(AccountId, PaymentId, OperationJson);

impl OrderArgument {
    pub fn parse_order(&self) -> Result<ParsedOrder> {
        let sender = parse_account(&self.0)?;
        Ok(ParsedOrder(sender, parse_payment_id(&self.1, sender)?, self.2.parse_terms()?.0))
    }
}

impl ParsedOrder {
    pub async fn resolve_order(self, client: &Client) -> Result<CoSignedOrder<Operation>> {
        let Self(sender, payment_id, terms) = self;
        Ok(CoSignedOrder { sender, payment_id, payment: resolve_payment(client, &terms).await? })
    }
}

pub fn format_order_status(spec: &ChainSpec, status: OrderStatus) -> Value {
    let (state, receipt) = match status {
        OrderStatus::Open => ("open", None),
        OrderStatus::Paid(receipt) => ("paid", Some(receipt)),
        OrderStatus::Unpaid(receipt) => ("unpaid", receipt),
    };
    json!({"state": state, "receipt": receipt.map(|receipt| ReceiptJson::new(spec, &receipt))})
}
