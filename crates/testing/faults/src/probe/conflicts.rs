//! Transfers that share a payment id or a nonce, sent to single nodes, and look-ups of them.

use std::collections::VecDeque;

use anyhow::{Context, Result};
use basalt_api::{HeadQuery, HeadResponse, PaymentKey, PaymentStatusQuery, ReadQuery};
use basalt_client::{EpochTracker, NodeClient, NodeError};
use basalt_types::{
    AccountId, Height, Nonce, PaymentId, ReplayKey, SignedTransaction, Transaction,
};
use basalt_verify::{ProofError, ProofVerifier};
use futures::TryFutureExt;
use serde_json::json;

use super::{Probe, ProbeClient, transfers::build_transfer};

const BARRIER_PROBABILITY: f64 = 0.05;
/// Lifetimes this short make execution race with expiry.
const MAX_LIFETIME_BLOCKS: u64 = 5;
/// Number of recent transfers that a client polls and resubmits.
pub(super) const MAX_TRACKED_TRANSFERS: usize = 64;

impl ProbeClient<'_> {
    /// Sends pairs of transfers with one payment id or nonce to different nodes, and resubmits older
    /// ones. The second of a pair has its own expiry, and in half of the pairs other terms.
    pub async fn send_conflicting_transfers(mut self, from: AccountId) -> Result<()> {
        let Probe { spec, secret_key, .. } = self.probe;
        let verifier = ProofVerifier::new(spec.clone());
        let mut tracked = VecDeque::<SignedTransaction>::new();
        let mut nonces = (0..).map(Nonce);
        loop {
            let replay_key = match self.choose_payment_id().await? {
                Some(payment_id) => ReplayKey::Payment(payment_id),
                None => ReplayKey::Nonce(nonces.next().expect("the range is unbounded")),
            };
            let to = self.probe.choose_account();
            for amount in [1, rand::random_range(1..=2)] {
                let (expiry_height, operation) =
                    (self.choose_expiry_height(), build_transfer(to, amount));
                let signed = Transaction { from, replay_key, expiry_height, operation }
                    .sign(spec.signing_domain(), secret_key);
                self.submit_transfer(&signed).await?;
                tracked.push_front(signed);
            }
            tracked.truncate(MAX_TRACKED_TRANSFERS);
            let mut repeat = tracked[rand::random_range(..tracked.len())].transaction.clone();
            if rand::random() {
                repeat.expiry_height = self.choose_expiry_height();
            }
            self.submit_transfer(&repeat.sign(spec.signing_domain(), secret_key)).await?;
            self.poll_transactions(&tracked).await?;
            self.poll_payments(&tracked, &verifier).await?;
        }
    }

    pub(super) fn choose_expiry_height(&self) -> Height {
        self.seen_height.saturating_add(rand::random_range(1..=MAX_LIFETIME_BLOCKS))
    }

    pub(super) async fn read_head(&self) -> Result<Option<HeadResponse>> {
        let query = HeadQuery { min_height: Some(self.seen_height), timeout_ms: Some(0) };
        self.call_random_node("head", json!(query), |node| node.get_head(query)).await
    }

    /// Returns a new id in half of the calls, one at the end of its window in a quarter, and
    /// otherwise none.
    async fn choose_payment_id(&self) -> Result<Option<PaymentId>> {
        let head = self.read_head().await?;
        let parameters = self.probe.spec.parameters();
        let remaining_ms =
            rand::random_range(..MAX_LIFETIME_BLOCKS * u64::from(parameters.block_interval_ms));
        let age_ms = match rand::random_range(0..4) {
            0 => return Ok(None),
            1 => parameters.get_payment_id_window_ms().saturating_sub(remaining_ms),
            _ => 0,
        };
        Ok(head
            .map(|head| PaymentId::new(head.timestamp_ms.saturating_sub(age_ms), rand::random())))
    }

    async fn submit_transfer(&self, signed: &SignedTransaction) -> Result<()> {
        let min_height = self.choose_min_height(BARRIER_PROBABILITY);
        let request = self.probe.describe_submission(&signed.transaction, min_height);
        let (chain_id, batch) = (self.probe.spec.chain_id(), std::slice::from_ref(signed));
        let reply = self.call_random_node("submit", request, |node| {
            node.submit_batch(chain_id, batch, ReadQuery { min_height })
        });
        reply.await.map(drop)
    }

    pub(super) async fn poll_transactions(
        &mut self,
        tracked: &VecDeque<SignedTransaction>,
    ) -> Result<()> {
        let chain_id = self.probe.spec.chain_id();
        let ids =
            Vec::from_iter(tracked.iter().map(|signed| signed.transaction.compute_id(chain_id)));
        let min_height = self.choose_min_height(BARRIER_PROBABILITY);
        let request = json!({ "min_height": min_height, "ids": ids });
        let reply = self.call_random_node("status", request, |node| {
            node.get_statuses(&ids, ReadQuery { min_height })
        });
        if let Some(response) = reply.await? {
            self.observe_height(response.height);
            let credit_height =
                response.statuses.iter().filter_map(|status| status.credit_height).max();
            self.report_completion(credit_height.unwrap_or_default());
        }
        Ok(())
    }

    /// Looks up the payment ids of `tracked`, and fails if a node's proof is invalid.
    async fn poll_payments(
        &mut self,
        tracked: &VecDeque<SignedTransaction>,
        verifier: &ProofVerifier,
    ) -> Result<()> {
        let keys = Vec::from_iter(
            tracked.iter().filter_map(|signed| PaymentKey::from_transaction(&signed.transaction)),
        );
        let min_height = self.choose_min_height(BARRIER_PROBABILITY);
        let request = json!({ "min_height": min_height, "payments": keys });
        let mut verification = Ok(());
        let reply = self.call_random_node("payments", request, |node| async {
            let query = PaymentStatusQuery { min_height, proof: Some(true) };
            let mut response = node.get_payment_statuses(&keys, query).await?;
            let verify_proof = || verifier.verify_payments(&keys, &response);
            match self.verify_across_epochs(node, verifier, verify_proof).await {
                Err(error @ NodeError::InvalidResponse(_)) => verification = Err(error),
                result => result?,
            }
            response.proof = None;
            Ok(response)
        });
        if let Some(response) = reply.await? {
            self.observe_height(response.height);
        }
        verification.context("a node's proof of payments is invalid")
    }

    /// Fetches the epochs and descendants that `verify_proof` requires from `node`. Returns
    /// [`NodeError::InvalidResponse`] if the proof or any of those is invalid.
    async fn verify_across_epochs(
        &self,
        node: &NodeClient,
        verifier: &ProofVerifier,
        verify_proof: impl Fn() -> Result<(), ProofError>,
    ) -> Result<(), NodeError> {
        if verify_proof().is_ok() {
            return Ok(());
        }
        let epochs = EpochTracker::new(self.probe.spec.clone());
        epochs.fetch_epochs(node).await?;
        while let Err(ProofError::RetiredKeys { height }) = verify_proof() {
            let fetch_descendant =
                |height| epochs.fetch_descendant(verifier, node, height).map_ok(drop);
            verifier.link_height(height, fetch_descendant).await?;
        }
        Ok(verify_proof()?)
    }
}
