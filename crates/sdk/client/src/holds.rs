//! Holds. A [`basalt_types::Hold`] and a [`basalt_types::Settlement`] are sent like any other operation.

use std::collections::HashSet;

use basalt_api::{AccountResponse, HoldEffect, StatementOrder, StatementQuery, TransactionState};
use basalt_runtime::validate_hold_lifetime;
use basalt_types::{OpenHold, Operation, ProtocolVersion, TransactionId};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    Client, ClientError, Receipt, Rejection, accounts::MAX_CONCURRENT_READS,
    head::get_local_time_ms,
};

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

    /// Returns the holds of other senders that debit the account of the verified `state` at its height,
    /// oldest first. It reads the statement backward until they explain the held amounts.
    pub async fn list_cosigned_holds(
        &self,
        state: &AccountResponse,
    ) -> Result<Vec<OpenHold>, ClientError> {
        let account = state.id;
        let own_legs = get_open_holds(state).iter().flat_map(|hold| hold.terms.legs.iter());
        let own_debits = own_legs.filter(|leg| leg.from == account);
        // Every amount is positive, so one sum over all currencies shows whether a leg is missing.
        let mut listed_sum: u128 = own_debits.map(|leg| u128::from(leg.amount.0)).sum();
        let held_sum: u128 = state.held.values().map(|amount| u128::from(amount.0)).sum();
        let (mut ids, mut ended_ids) = (Vec::new(), HashSet::new());
        let (to_height, order) = (Some(state.height), Some(StatementOrder::Descending));
        let mut next_query = Some(StatementQuery { to_height, order, ..Default::default() });
        while let Some(query) = next_query.filter(|_| listed_sum < held_sum) {
            let page = self.get_statement(account, query).await?;
            for entry in page.entries {
                let Some(id) = entry.hold_id.filter(|id| id.from != account) else { continue };
                if entry.hold_effect != Some(HoldEffect::Reserve) {
                    ended_ids.insert(id);
                } else if !ended_ids.contains(&id) {
                    listed_sum += u128::from(entry.amount.0);
                    ids.push(id);
                }
            }
            next_query =
                page.next_cursor.map(|cursor| StatementQuery { cursor: Some(cursor), ..query });
        }
        // The entries of one hold's legs are adjacent.
        ids.dedup();
        let reads = Vec::from_iter(ids.into_iter().rev().map(|id| self.wait_for_receipt(id)));
        let receipts: Vec<_> =
            stream::iter(reads).buffered(MAX_CONCURRENT_READS).try_collect().await?;
        Ok(receipts.iter().filter_map(Receipt::to_open_hold).collect())
    }

    /// Checks the expiry of any hold that `operation` creates. The chain's time lags during a halt, so
    /// the local clock must agree.
    pub(crate) fn check_hold_lifetime(&self, operation: &Operation) -> Result<(), Rejection> {
        let local_ms = get_local_time_ms();
        let delay_ms = self.spec.parameters().get_max_inclusion_delay_ms(ProtocolVersion::LATEST);
        validate_hold_lifetime(operation, self.get_verified_timestamp_ms().max(local_ms) + delay_ms)
            .map_err(|error| Rejection::InvalidOperation(error.to_string()))
    }
}
