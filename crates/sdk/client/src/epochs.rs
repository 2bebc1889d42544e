//! Following the validator sets, and refusing what retired keys have signed.
//!
//! The keys of a past epoch may have leaked, and can then sign any height. Signatures cannot reveal
//! that the epoch has ended, so the client asks several nodes for later epochs before it verifies
//! anything. One honest answer suffices. A header of an ended epoch then needs hash links from a
//! later one, for which no node is trusted.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use basalt_api::{EpochQuery, ErrorCode, limits::MAX_LISTED_EPOCHS};
use basalt_types::{CertificateError, ChainSpec, EpochProof, FinalizedHeader, Height};
use basalt_verify::{ProofError, ProofVerifier};
use parking_lot::Mutex;
use reqwest::StatusCode;
use tokio::time::{Instant, timeout_at};

use crate::client::{HEDGE_DELAY, build_call_options};
use crate::deadline::compute_deadline;
use crate::node_pool::MAX_COMPARED_NODES;
use crate::{CallOptions, Client, ClientError, NodeClient, NodeError};

/// Time for which the latest known epoch is trusted without asking several nodes again.
const TRUST_PERIOD: Duration = Duration::from_secs(60);

/// Adds the epochs that nodes prove to a [`ChainSpec`], and detects two different histories.
#[derive(Debug)]
pub struct EpochTracker {
    spec: Arc<ChainSpec>,
    /// The latest epoch that the caller supplied. No node can contest it.
    trusted_epoch: u32,
    conflicting_epoch: OnceLock<u32>,
}

impl EpochTracker {
    /// Creates a tracker that trusts the epochs that `spec` has now.
    pub fn new(spec: Arc<ChainSpec>) -> Self {
        let trusted_epoch = spec.get_latest_validators().epoch();
        Self { spec, trusted_epoch, conflicting_epoch: OnceLock::new() }
    }

    /// Fails if validators have signed two different ends of one epoch.
    pub fn check_conflict(&self) -> Result<(), NodeError> {
        self.conflicting_epoch.get().map_or(Ok(()), |epoch| {
            Err(NodeError::InvalidResponse(format!(
                "nodes gave two valid proofs of epoch {epoch}, so retired keys have forged one; \
                 get genesis.epochs.json from the network's operator"
            )))
        })
    }

    /// Learns the epochs that `node` knows, and compares them with those from other nodes.
    pub async fn fetch_epochs(&self, node: &NodeClient) -> Result<(), NodeError> {
        let mut after = self.trusted_epoch;
        loop {
            let epochs = match node.list_epochs(EpochQuery { after }).await {
                // A node of an earlier release knows only the genesis set.
                Err(NodeError::Http(StatusCode::NOT_FOUND)) => Vec::new(),
                Err(error) if error.get_code() == Some(ErrorCode::RouteNotFound) => Vec::new(),
                result => result?.epochs,
            };
            let is_last_page = epochs.len() < MAX_LISTED_EPOCHS;
            for epoch in epochs {
                self.add_epoch(after, epoch.proof.0)?;
                after += 1;
            }
            if is_last_page {
                return self.check_conflict();
            }
        }
    }

    /// Returns the header at `height` from `node` after [`ProofVerifier::verify_descendant`], or
    /// `None` if it needs a link itself.
    pub async fn fetch_descendant(
        &self,
        proofs: &ProofVerifier,
        node: &NodeClient,
        height: Height,
    ) -> Result<Option<FinalizedHeader>, NodeError> {
        let descendant = node.get_block(height).await?.to_finalized_header();
        if descendant.header.height != height {
            return Err(ProofError::Mismatch { field: "height" }.into());
        }
        if descendant.header.epoch > self.spec.get_latest_validators().epoch() {
            self.fetch_epochs(node).await?;
        }
        match proofs.verify_descendant(&descendant) {
            Err(ProofError::RetiredKeys { .. }) => Ok(None),
            result => Ok(result.map(|()| Some(descendant))?),
        }
    }

    fn add_epoch(&self, after: u32, proof: EpochProof) -> Result<(), NodeError> {
        if proof.last_header.header.epoch != after {
            let cause = format!("the proof does not continue epoch {after}");
            return Err(NodeError::InvalidResponse(cause));
        }
        let Err(error) = self.spec.add_epoch(proof.clone()) else { return Ok(()) };
        if self.spec.clone_through_epoch(after).add_epoch(proof).is_ok() {
            self.conflicting_epoch.get_or_init(|| after + 1);
        }
        self.check_conflict().and(Err(NodeError::from_invalid_response(error)))
    }
}

fn build_timeout_error() -> ClientError {
    let cause = "too few nodes listed their epochs, and the deadline of the call passed";
    ClientError::from_several_nodes(NodeError::Transport(cause.to_owned()))
}

impl Client {
    /// Asks up to 12 nodes for later epochs, and returns the latest epoch of [`Self::spec`]. It fails
    /// if the deadline of the call ends the wait for further nodes.
    pub async fn update_epochs(&self) -> Result<u32, ClientError> {
        let deadline = compute_deadline(self.options.read_timeout);
        // A faulty node chooses how much of the caller's time is left, so that cannot limit the wait.
        let options = CallOptions {
            shard: None,
            hedge_delay: HEDGE_DELAY,
            deadline: deadline.max(Instant::now() + self.options.request_timeout * 2),
            cancels_at_deadline: false,
        };
        let last_failure = Mutex::new(None);
        let request = async |node: NodeClient| {
            let api_url = node.api_url().to_owned();
            self.epochs.fetch_epochs(&node).await.inspect_err(|error| {
                let last_error = error.clone().into();
                *last_failure.lock() = Some(ClientError::Unavailable { api_url, last_error });
            })
        };
        let poll = self.pool.poll_nodes(MAX_COMPARED_NODES, options, &request);
        (timeout_at(deadline, poll).await)
            .map_err(|_| last_failure.lock().take().unwrap_or_else(build_timeout_error))??;
        self.epochs.check_conflict().map_err(ClientError::from_several_nodes)?;
        Ok(self.spec.get_latest_validators().epoch())
    }

    /// Returns whether nodes have proved two different histories. No call succeeds afterwards.
    pub fn has_conflicting_epochs(&self) -> bool {
        self.epochs.check_conflict().is_err()
    }

    /// Returns the result of `verify`, which checks a response of `node`, after fetching the epochs
    /// and the descendants that it requires.
    pub(crate) async fn verify_response<T>(
        &self,
        node: &NodeClient,
        verify: impl Fn() -> Result<T, ProofError>,
    ) -> Result<T, NodeError> {
        self.renew_trust().await.map_err(|error| match error {
            ClientError::Unavailable { last_error, .. } => *last_error,
            error => NodeError::from_invalid_response(error),
        })?;
        loop {
            self.epochs.check_conflict()?;
            match verify() {
                Err(ProofError::Commit(error @ CertificateError::UnknownEpoch { epoch, .. })) => {
                    self.epochs.fetch_epochs(node).await?;
                    if self.spec.get_latest_validators().epoch() < epoch {
                        return Err(NodeError::from_invalid_response(error));
                    }
                }
                Err(error @ ProofError::RetiredKeys { height }) => {
                    self.link_height(&self.verifier.proofs, height)
                        .await
                        .map_err(|cause| NodeError::InvalidResponse(format!("{error}: {cause}")))?;
                }
                result => return Ok(result?),
            }
        }
    }

    pub(crate) async fn renew_trust(&self) -> Result<(), ClientError> {
        let deadline = compute_deadline(self.options.read_timeout);
        let Ok(mut updated_at) = timeout_at(deadline, self.epochs_updated_at.lock()).await else {
            return Err(build_timeout_error());
        };
        // The monotonic clock stops while a machine is suspended.
        if !updated_at.is_some_and(|time| time.elapsed().is_ok_and(|age| age < TRUST_PERIOD)) {
            self.update_epochs().await?;
            *updated_at = Some(SystemTime::now());
        }
        Ok(())
    }

    pub(crate) async fn fetch_descendant(
        &self,
        proofs: &ProofVerifier,
        height: Height,
    ) -> Result<Option<FinalizedHeader>, ClientError> {
        let options = build_call_options(None, self.options.read_timeout, HEDGE_DELAY);
        let request =
            |node| async move { self.epochs.fetch_descendant(proofs, &node, height).await };
        Ok(self.pool.poll_nodes(1, options, request).await?.remove(0))
    }
}
