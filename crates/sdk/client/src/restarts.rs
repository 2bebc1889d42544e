//! Restarts of the chain, from the side of a client.
//!
//! A client belongs to the incarnation of its [`ChainSpec`], and names it in every request. A node of
//! another incarnation refuses, and attaches the proof of its own. A valid proof of a later one stops the
//! client for good, because any of its earlier answers may be undone. It never follows by itself: retired
//! keys could roll it back.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use basalt_api::{
    PaymentKey, TransactionState, has_suspended_openings, list_new_keys, may_be_suspended,
};
use basalt_types::{AccountId, ChainSpec, Height, PaymentId};

use crate::{Attempt, Client, ClientError, NodeError, Rejection, Sender, outcomes::get_payment_id};

/// Remembers that some node has proved a later incarnation than that of `spec`.
pub(crate) struct RestartMonitor {
    pub spec: Arc<ChainSpec>,
    height: OnceLock<Height>,
}

impl RestartMonitor {
    pub fn new(spec: Arc<ChainSpec>) -> Self {
        Self { spec, height: OnceLock::new() }
    }

    /// Verifies the notice in a node's `error`, if it has one.
    pub fn verify_notice(&self, error: &NodeError) {
        if let NodeError::Problem(problem) = error
            && let Some(notice) = &problem.restart_notice
            && let Ok(height) = self.spec.verify_restart_notice(&notice.0)
            && let Ok(later) = self.spec.with_restarts(notice.0.proof.restarts.clone())
        {
            // After a fork, any earlier answer may be of the losing branch.
            let shared_height =
                later.find_shared_height(&self.spec.restarts().list_ids(), height, |_| None);
            self.height.get_or_init(|| shared_height.unwrap_or_default());
        }
    }

    pub fn find_restart_height(&self) -> Option<Height> {
        self.height.get().copied()
    }
}

impl Client {
    /// Fails if a node has proved that the chain has restarted. It sends no request.
    pub fn check_incarnation(&self) -> Result<(), ClientError> {
        let height = self.pool.find_restart_height();
        height.map_or(Ok(()), |height| Err(ClientError::ChainRestarted { height }))
    }

    /// Returns whether `attempt` names heights that only a replaced branch has reached so far.
    pub(crate) fn is_ahead_after_restart(&self, attempt: &Attempt) -> bool {
        !self.spec.restarts().is_empty() && attempt.created_after > self.get_verified_height()
    }

    /// Returns a height at or below which `attempt` cannot have executed. Its `created_after` may be
    /// a height of a replaced branch, and a new signature can execute below that.
    pub(crate) fn compute_unexecuted_height(&self, attempt: &Attempt) -> Height {
        let restart_heights = self.spec.restarts().iter().map(|signed| signed.restart.height);
        let Some(common_height) = restart_heights.min() else { return attempt.created_after };
        let window_blocks = u64::from(self.spec.parameters().max_expiry_blocks) + 1;
        let window_height = attempt.transaction.expiry_height.saturating_sub(window_blocks);
        attempt.created_after.min(window_height.max(common_height))
    }

    /// Returns a substitute that can execute now, if `attempt` has a payment id and is ahead of the chain.
    /// It expires no later, so the expiry of `attempt` still proves that neither can execute.
    pub(crate) async fn lower_attempt(
        &self,
        attempt: &Attempt,
    ) -> Result<Option<Attempt>, ClientError> {
        if self.is_ahead_after_restart(attempt) {
            self.get_recent_height().await?;
        }
        let payment_id = get_payment_id(attempt).filter(|_| self.is_ahead_after_restart(attempt));
        Ok(payment_id.map(|payment_id| {
            let original = &attempt.transaction;
            let mut lowered =
                self.build_attempt(original.from, payment_id, original.operation.clone());
            lowered.transaction.expiry_height =
                lowered.transaction.expiry_height.min(original.expiry_height);
            lowered
        }))
    }

    /// Returns whether the account `registrar` opens accounts only under its own key, because
    /// `basalt recovery reopen` has not ended on its shard since the last restart.
    pub async fn has_suspended_openings(&self, registrar: AccountId) -> Result<bool, ClientError> {
        let proof = self.get_account(registrar).await?.and_then(|account| account.proof);
        Ok(proof
            .is_some_and(|proof| has_suspended_openings(&self.spec, &proof.account.0.authority)))
    }

    /// Refuses to continue an unexecuted order of a registrar under a successor of `first_id`, if that id precedes
    /// the last restart. The successor's later date would hide that a replaced branch may have given it a number.
    pub(crate) fn check_renewal(
        &self,
        from: AccountId,
        first_id: PaymentId,
    ) -> Result<(), Rejection> {
        let restart = self.spec.restarts().last().map(|last| last.restart);
        if from == self.spec.get_registrar_account(self.spec.get_shard(from))
            && restart.is_some_and(|restart| first_id.get_created_ms() <= restart.created_ms)
        {
            return Err(Rejection::OpeningPrecedesRestart { payment_id: first_id });
        }
        Ok(())
    }

    /// Refuses the openings among `attempts` that have not executed, and that are suspended or precede the
    /// last restart. The replaced branch may have given the latter a number, which a retry would not get.
    pub(crate) async fn check_openings(
        &self,
        sender: &Sender,
        attempts: &[Attempt],
    ) -> Result<(), ClientError> {
        let mut suspensions = BTreeMap::new();
        for transaction in attempts.iter().map(|attempt| &attempt.transaction) {
            let (from, operation) = (transaction.from, &transaction.operation);
            if !may_be_suspended(&self.spec, operation)
                || sender
                    .signers
                    .iter()
                    .any(|(_, signer)| list_new_keys(operation) == [signer.get_public_key()])
            {
                continue;
            }
            let is_suspended = match suspensions.get(&from) {
                Some(&is_suspended) => is_suspended,
                None => self.has_suspended_openings(from).await?,
            };
            suspensions.insert(from, is_suspended);
            let restart =
                self.spec.restarts().last().expect("only a restart suspends openings").restart;
            let key = PaymentKey::from_transaction(transaction);
            let rejection = match key.map(|key| key.payment_id) {
                _ if is_suspended => {
                    Rejection::OpeningsSuspended { shard: self.spec.get_shard(from) }
                }
                Some(payment_id) if payment_id.get_created_ms() <= restart.created_ms => {
                    Rejection::OpeningPrecedesRestart { payment_id }
                }
                _ => continue,
            };
            let Some(key) = key else { return Err(rejection.into()) };
            let state = self.get_payment(from, key.payment_id).await?.get_state();
            // Any other id has executed, or is outside its window.
            if matches!(state, TransactionState::Pending | TransactionState::Expired) {
                return Err(rejection.into());
            }
        }
        Ok(())
    }
}
