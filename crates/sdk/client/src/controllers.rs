//! Orders of a controller that outlast its term.
//!
//! A payment id is single-use only for its sender. The repeat of an order after a change of
//! controllers has another sender, and would execute again.

use basalt_runtime::MAX_PAYMENT_ID_LEAD_MS;
use basalt_types::{AccountChange, AccountId, MAX_INCLUSION_DELAY_BLOCKS, Operation, PaymentId};

use crate::{Client, ClientError, PaymentStatus, Sender};

/// Returns whether `from` needs the role of a controller to send `operation`.
fn is_sent_as_controller(from: AccountId, operation: &Operation) -> bool {
    match operation {
        Operation::ChangeAccount { change: AccountChange::SetKeys(_), .. } => false,
        Operation::ChangeAccount {
            account,
            change: AccountChange::Close | AccountChange::Reopen,
        } => *account != from,
        Operation::ChangeAccount { .. } => true,
        Operation::Settle(settlement) => {
            settlement.is_void() && settlement.hold.terms.settler != from
        }
        _ => false,
    }
}

impl Client {
    /// Returns the sender of the order with `first_id` and `operation`. That is `from`, unless it acts
    /// as a controller and another controller of its shard has used the id or a successor.
    pub async fn resolve_sender(
        &self,
        from: AccountId,
        first_id: PaymentId,
        operation: &Operation,
    ) -> Result<AccountId, ClientError> {
        if !is_sent_as_controller(from, operation) {
            return Ok(from);
        }
        // The verification of a head needs every change of controllers before it.
        self.get_recent_height().await?;
        let first_use_ms = first_id.get_created_ms().saturating_sub(MAX_PAYMENT_ID_LEAD_MS);
        for (controller, last_height) in self.spec.list_controllers_since(from, first_use_ms) {
            if controller == from {
                continue;
            }
            if let Some(height) = last_height {
                // A late chunk of its term can be in a later block.
                self.wait_for_height(height.saturating_add(MAX_INCLUSION_DELAY_BLOCKS.into()))
                    .await?;
            }
            if let (_, PaymentStatus::Executed(_)) =
                self.find_order(controller, first_id, None).await?
            {
                return Ok(controller);
            }
        }
        Ok(from)
    }

    /// Returns `sender` with the account of [`Self::resolve_sender`]. A new order has no `first_id`.
    pub(crate) async fn select_order_sender(
        &self,
        sender: &Sender,
        first_id: Option<PaymentId>,
        operation: &Operation,
    ) -> Result<Sender, ClientError> {
        let from = match first_id {
            Some(id) => Box::pin(self.resolve_sender(sender.account(), id, operation)).await?,
            None => sender.account(),
        };
        Ok(sender.with_account(from))
    }
}
