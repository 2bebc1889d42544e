//! The only function that decides that an order has had no effect.
//!
//! A call that fails says nothing about the earlier calls with its payment id. They may have paid,
//! under that id or a successor, or their signed attempts may still be in flight. The order has had
//! no effect only if no id of it has executed, and no such attempt can execute any longer.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use basalt_api::{PaymentKey, TransactionState};
use basalt_types::{Height, Operation, PaymentId};
use parking_lot::Mutex;

use crate::{
    Client, ClientError, NodeError, PaymentStatus, Receipt, Rejection,
    deadline::{apply_deadline, compute_deadline},
};

/// The head of an earlier call may have been this many blocks above that of a later one.
const HEAD_MARGIN_BLOCKS: u64 = 2;
/// After this time, another process may have received a generated id and sent it.
const MAX_NEW_ID_AGE: Duration = Duration::from_secs(1);
const MAX_NEW_ID_COUNT: usize = 4096;

/// The ids that the clients of this process have just generated, and that no call has received.
static NEW_IDS: Mutex<VecDeque<(PaymentId, Instant)>> = Mutex::new(VecDeque::new());

/// Declares that no call can have sent `payment_id`, because this process has generated it and has
/// not revealed it. If the next call with it starts within a second, it fails without a look-up.
pub fn declare_new_id(payment_id: PaymentId) {
    let mut ids = NEW_IDS.lock();
    if ids.len() == MAX_NEW_ID_COUNT {
        ids.pop_front();
    }
    ids.push_back((payment_id, Instant::now()));
}

/// Returns whether `payment_id` is [new](declare_new_id). Afterward it is not.
pub(crate) fn take_new_id(payment_id: PaymentId) -> bool {
    let mut ids = NEW_IDS.lock();
    while ids.pop_front_if(|(_, time)| time.elapsed() >= MAX_NEW_ID_AGE).is_some() {}
    let id_count = ids.len();
    ids.retain(|&(id, _)| id != payment_id);
    ids.len() < id_count
}

/// What the failure of a call implies for the attempts that earlier calls may have sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailureCause {
    /// None of them can apply, as for a recipient that has never been opened.
    Invalid,
    /// The ledger's state or the keys refuse this call, but may have permitted those. Or its id has
    /// expired, and they may have a successor.
    Refused,
    /// Nothing, as for an outage of a signer.
    Undetermined,
}

impl Rejection {
    pub(crate) fn get_cause(&self) -> FailureCause {
        match self {
            Self::InvalidOperation(_)
            | Self::UnknownSender { .. }
            | Self::PaymentIdTooEarly { .. }
            | Self::OpeningsSuspended { .. }
            | Self::OpeningPrecedesRestart { .. } => FailureCause::Invalid,
            _ => FailureCause::Refused,
        }
    }
}

/// What is proved about an order after a call has failed.
#[derive(Debug)]
pub enum Verdict {
    /// This transaction has used an id of the order, perhaps with other terms or as a decline.
    Executed(Receipt),
    /// No id of the order has executed, and no attempt of an earlier call can apply.
    NoEffect,
    /// Neither is proved, for this reason.
    Unknown(NodeError),
}

impl Client {
    /// Decides the order with the first id `key` after a call has failed. For the cause `Refused`, it
    /// waits until every attempt that was signed by `signed_height`, or else by now, has expired.
    pub async fn decide_order(
        &self,
        key: PaymentKey,
        deadline_ms: Option<u64>,
        cause: FailureCause,
        signed_height: Option<Height>,
    ) -> Result<Verdict, ClientError> {
        let decision = async {
            let head_height = self.get_head_height().await?;
            let end_height = self.compute_last_expiry_height(signed_height.unwrap_or(head_height));
            let mut payment_id = key.payment_id;
            loop {
                let (id, status) = self.find_order(key.from, payment_id, deadline_ms).await?;
                let height = match status {
                    PaymentStatus::Executed(receipt) => {
                        return Ok(Verdict::Executed(self.wait_for_credit(receipt).await?));
                    }
                    PaymentStatus::Pending { height } => height,
                    PaymentStatus::Expired => return Ok(Verdict::NoEffect),
                    PaymentStatus::Unknown => unreachable!("find_order fails without a proof"),
                };
                let reason = NodeError::Undecided(format!(
                    "an earlier attempt with payment id {id} may execute through height {end_height}"
                ));
                let has_time =
                    compute_deadline(self.get_block_interval()) > tokio::time::Instant::now();
                match cause {
                    FailureCause::Invalid => return Ok(Verdict::NoEffect),
                    FailureCause::Refused if height >= end_height => return Ok(Verdict::NoEffect),
                    FailureCause::Refused
                        if has_time && self.wait_for_height(height.next()).await.is_ok() => {}
                    _ => return Ok(Verdict::Unknown(reason)),
                }
                payment_id = id;
            }
        };
        let result: Result<_, ClientError> =
            apply_deadline(self.options.transaction_timeout, decision).await;
        self.check_incarnation()?;
        Ok(match result {
            Ok(verdict) => verdict,
            // A client that follows 1,024 successors continues under another first id.
            Err(ClientError::TooManySuccessors { .. }) if cause != FailureCause::Undetermined => {
                Verdict::NoEffect
            }
            Err(ClientError::Unavailable { last_error, .. }) => Verdict::Unknown(*last_error),
            Err(error) => Verdict::Unknown(NodeError::Undecided(error.to_string())),
        })
    }

    /// Returns the greatest expiry of an attempt that any client has prepared by `signed_height`.
    pub(crate) fn compute_last_expiry_height(&self, signed_height: Height) -> Height {
        signed_height.saturating_add(u64::from(self.get_max_attempt_blocks()) + HEAD_MARGIN_BLOCKS)
    }

    /// Returns the final form of `receipt`.
    pub(crate) async fn wait_for_credit(
        &self,
        mut receipt: Receipt,
    ) -> Result<Receipt, ClientError> {
        if receipt.status.state != TransactionState::Debited {
            self.add_account_status(&mut receipt).await;
            return Ok(receipt);
        }
        let deadline = compute_deadline(self.options.transaction_timeout);
        loop {
            match self.wait_for_receipt(receipt.id).await {
                Err(ClientError::Unavailable { last_error, .. })
                    if last_error.is_temporary()
                        && tokio::time::Instant::now() + self.get_block_interval() < deadline => {}
                result => return result,
            }
        }
    }

    /// Returns the result of the order `key` with `operation`, whose call has failed with `error`.
    pub(crate) async fn resolve_failure(
        &self,
        key: PaymentKey,
        operation: &Operation,
        error: ClientError,
        signed_height: Option<Height>,
    ) -> Result<Receipt, ClientError> {
        let cause = match &error {
            ClientError::Rejected(
                Rejection::Declined { .. } | Rejection::PaymentConflict { .. },
            ) => return Err(error),
            ClientError::Rejected(rejection) => rejection.get_cause(),
            ClientError::NotAccepted { .. } => FailureCause::Refused,
            ClientError::Signer(_) => FailureCause::Undetermined,
            // These make no claim about the order.
            _ => return Err(error),
        };
        match self.decide_order(key, operation.find_deadline_ms(), cause, signed_height).await? {
            Verdict::Executed(receipt) => Ok(receipt.into_repeat(operation)?),
            Verdict::NoEffect => Err(error),
            Verdict::Unknown(reason) => {
                let attempt = self.build_attempt(key.from, key.payment_id, operation.clone());
                let last_error = match reason.get_code() {
                    Some(_) => reason,
                    None => NodeError::Undecided(format!("{reason}; this call failed: {error}")),
                };
                Err(self.build_unknown(&attempt, None, last_error))
            }
        }
    }
}
