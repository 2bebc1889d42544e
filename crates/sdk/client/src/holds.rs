//! Holds. A [`basalt_types::Hold`] and a [`basalt_types::Settlement`] are sent like any other operation.

use std::time::UNIX_EPOCH;

use basalt_api::{AccountResponse, TransactionState};
use basalt_runtime::validate_hold_lifetime;
use basalt_types::{OpenHold, Operation, ProtocolVersion, TransactionId};

use crate::{Client, ClientError, Receipt, Rejection};

impl Receipt {
    /// Returns the hold that the transaction created, which may have ended since.
    pub fn to_open_hold(&self) -> Option<OpenHold> {
        match &self.operation {
            Operation::Hold(terms) if self.status.state == TransactionState::Applied => {
                Some(OpenHold { id: self.id, terms: (**terms).clone() })
            }
            _ => None,
        }
    }
}

/// Returns the open holds that an account has sent, given its `state` with a verified proof.
pub fn get_open_holds(state: &AccountResponse) -> &[OpenHold] {
    state.proof.as_ref().map_or(&[], |proof| proof.account.0.authority.get_open_holds())
}

impl Client {
    /// Returns the hold that transaction `id` created, or `None` if it is proved not to be open.
    pub async fn find_hold(&self, id: TransactionId) -> Result<Option<OpenHold>, ClientError> {
        let state = self.get_authority(id.from).await?;
        Ok(state.iter().flat_map(get_open_holds).find(|hold| hold.id == id).cloned())
    }

    /// Checks the expiry of any hold that `operation` creates. The chain's time lags during a halt, so
    /// the local clock must agree.
    pub(crate) fn check_hold_lifetime(&self, operation: &Operation) -> Result<(), Rejection> {
        let local_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let delay_ms = self.spec.parameters().get_max_inclusion_delay_ms(ProtocolVersion::LATEST);
        validate_hold_lifetime(operation, self.get_verified_timestamp_ms().max(local_ms) + delay_ms)
            .map_err(|error| Rejection::InvalidOperation(error.to_string()))
    }
}
