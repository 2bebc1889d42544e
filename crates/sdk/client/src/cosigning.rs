//! The orders of a co-signer, which has no replay protection of its own.
//!
//! The ledger executes one transaction for each sender and payment id. A co-signer therefore stores
//! both with its order before it signs, and signs any number of attempts that have them. It gives the
//! order another id only once neither the first nor a successor of it can pay.

use basalt_api::TransactionState;
use basalt_types::{AccountId, Operation, Payment, PaymentId};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::outcomes::get_payment_id;
use crate::{Client, ClientError, PaymentStatus, Receipt, Rejection, Sender, SignedAttempt};

/// What a co-signer has agreed to: a [`Payment`] or a [`basalt_types::Hold`]. Persist it before signing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct CoSignedOrder<Terms = Payment> {
    pub sender: AccountId,
    pub payment_id: PaymentId,
    pub payment: Terms,
}

/// What is proved about a [`CoSignedOrder`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OrderStatus {
    /// It has not executed, but still may.
    Open,
    /// All its legs are debited, so all its credits are certain. For a hold, they are reserved.
    Paid(Receipt),
    /// No leg has applied, and none ever will. The receipt is that of a decline, or of a transaction
    /// that has used the payment id with other terms.
    Unpaid(Option<Receipt>),
}

impl Client {
    /// Adds the signatures of `cosigner` to `signed`, which must have exactly the terms of `order`,
    /// and its payment id or the [resolved](Self::resolve_payment_id) one.
    pub async fn cosign_order<Terms: Clone + Into<Operation>>(
        &self,
        cosigner: &Sender,
        order: &CoSignedOrder<Terms>,
        signed: SignedAttempt,
    ) -> Result<SignedAttempt, ClientError> {
        let (transaction, payment_id) =
            (&signed.attempt.transaction, get_payment_id(&signed.attempt));
        let field = if transaction.from != order.sender {
            "sender"
        } else if payment_id != Some(order.payment_id)
            && payment_id != Some(self.find_order(order.sender, order.payment_id, None).await?.0)
        {
            "payment_id"
        } else if transaction.operation != order.payment.clone().into() {
            "payment"
        } else {
            self.validate_operation(order.sender, &transaction.operation).await?;
            return self.cosign_attempt(cosigner, signed).await;
        };
        Err(Rejection::InvalidOperation(format!(
            "the {field} of the attempt differs from that of the order"
        ))
        .into())
    }

    /// Returns the proved status of `order` under its id and all successors. It fails if no node has the evidence.
    pub async fn get_order_status<Terms: Clone + Into<Operation>>(
        &self,
        order: &CoSignedOrder<Terms>,
    ) -> Result<OrderStatus, ClientError> {
        let operation: Operation = order.payment.clone().into();
        let (payment_id, mut status) =
            self.find_order(order.sender, order.payment_id, operation.find_deadline_ms()).await?;
        if status.get_state() == TransactionState::Debited
            && let credit @ PaymentStatus::Executed(_) =
                self.get_payment(order.sender, payment_id).await?
        {
            status = credit;
        }
        Ok(match status {
            // The sender can use the id for one cent, so the id's state alone proves nothing.
            PaymentStatus::Executed(receipt) => {
                let is_paid = receipt.status.state != TransactionState::Declined
                    && receipt.operation == operation;
                if is_paid {
                    OrderStatus::Paid(receipt)
                } else {
                    OrderStatus::Unpaid(Some(receipt))
                }
            }
            PaymentStatus::Expired => OrderStatus::Unpaid(None),
            PaymentStatus::Pending { .. } | PaymentStatus::Unknown => OrderStatus::Open,
        })
    }

    /// Returns the order that continues `order` with a new payment id and `payment`, such as a new
    /// quote. It is rejected unless `order` is proved unpaid. The caller must replace its stored order
    /// atomically, and only if that is still `order`.
    pub async fn renew_order<Terms: Clone + Into<Operation>>(
        &self,
        order: &CoSignedOrder<Terms>,
        payment: Terms,
    ) -> Result<CoSignedOrder<Terms>, ClientError> {
        let CoSignedOrder { sender, payment_id, .. } = *order;
        let cause = match self.get_order_status(order).await? {
            OrderStatus::Unpaid(_) => {
                return Ok(CoSignedOrder {
                    sender,
                    payment_id: self.create_payment_id().await?,
                    payment,
                });
            }
            OrderStatus::Open => "may still execute",
            OrderStatus::Paid(_) => "is paid",
        };
        Err(Rejection::InvalidOperation(format!("the order with payment id {payment_id} {cause}"))
            .into())
    }
}
