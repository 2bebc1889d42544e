//! Co-signed orders.

use basalt_api::OperationJson;
use basalt_client::{Client, CoSignedOrder, OrderStatus};
use basalt_types::{AccountId, ChainSpec, Operation, PaymentId};
use serde_json::{Value, json};

use crate::{
    arguments::{parse_account, parse_payment_id, parse_with_currencies},
    failure::{Failure, Result},
    operations::{OperationArgument, resolve_operation},
    results::ReceiptJson,
};

pub async fn resolve_payment(client: &Client, terms: &OperationJson) -> Result<Operation> {
    match parse_with_currencies(client, |codes| resolve_operation(terms, codes)).await? {
        operation @ (Operation::Payment(_) | Operation::Hold(_)) => Ok(operation),
        _ => Err(Failure::from_value("the operation of an order must be a Payment or a Hold")),
    }
}

/// The sender, the payment id and the payment of a co-signed order.
pub struct OrderArgument(pub String, pub String, pub OperationArgument);

/// An order whose currencies may be newer than the client's epochs.
pub struct ParsedOrder(AccountId, PaymentId, OperationJson);

impl OrderArgument {
    pub(crate) fn parse_order(&self) -> Result<ParsedOrder> {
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
