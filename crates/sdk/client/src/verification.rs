//! Verification of responses, and the greatest height that they have proved.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use basalt_api::{
    PaymentKey, PaymentStatusResponse, TransactionResponse, TransactionState, TransactionStatus,
};
use basalt_types::{
    Block, ChainSpec, Feature, FinalizedBlock, Height, MAX_INCLUSION_DELAY_BLOCKS, TransactionId,
};
use basalt_verify::{ProofError, ProofVerifier};
use parking_lot::Mutex;

use crate::{Client, NodeClient, NodeError, PaymentStatus, Receipt};

impl From<ProofError> for NodeError {
    fn from(error: ProofError) -> Self {
        Self::from_invalid_response(error)
    }
}

/// A [`ProofVerifier`] whose highest accepted header is the client's head.
pub(crate) struct Verifier {
    pub proofs: ProofVerifier,
    spec: Arc<ChainSpec>,
    /// The height that an earlier process has verified.
    pub saved_height: Height,
    credits: Mutex<ProvedCredits>,
}

/// Number of transactions whose proved credit a client remembers.
const MAX_REMEMBERED_CREDITS: usize = 65_536;

/// The latest transactions that are proved to be credited. No proof excludes a credit, so a node can
/// still prove each of them `Debited`.
#[derive(Default)]
struct ProvedCredits {
    heights: HashMap<TransactionId, Option<Height>>,
    /// The oldest first.
    ids: VecDeque<TransactionId>,
}

impl ProvedCredits {
    /// Returns the later of the proved `status` of transaction `id` and any that was proved before.
    fn merge_status(
        &mut self,
        id: TransactionId,
        mut status: TransactionStatus,
    ) -> TransactionStatus {
        match (status.state, self.heights.get(&id)) {
            (TransactionState::Debited, Some(&height)) => {
                (status.state, status.credit_height) = (TransactionState::Credited, height);
            }
            (TransactionState::Credited, None) => {
                if self.ids.len() == MAX_REMEMBERED_CREDITS
                    && let Some(oldest_id) = self.ids.pop_front()
                {
                    self.heights.remove(&oldest_id);
                }
                self.ids.push_back(id);
                self.heights.insert(id, status.credit_height);
            }
            _ => {}
        }
        status
    }
}

impl Verifier {
    pub fn new(spec: Arc<ChainSpec>) -> Self {
        Self {
            proofs: ProofVerifier::new(spec.clone()),
            spec,
            saved_height: Height(0),
            credits: Mutex::default(),
        }
    }

    pub fn get_height(&self) -> Height {
        self.proofs.get_head().0
    }

    pub fn get_timestamp_ms(&self) -> u64 {
        self.proofs.get_head().1
    }

    /// Returns the `min_height` of a request without a read barrier.
    pub fn get_min_height(&self) -> Height {
        self.get_height().max(self.saved_height).max(Height(1))
    }

    pub fn verify_block(
        &self,
        finalized: &FinalizedBlock,
        height: Height,
    ) -> Result<Arc<Block>, ProofError> {
        self.proofs.verify_block(height, finalized)?;
        Ok(finalized.block.clone())
    }

    pub fn verify_transaction(
        &self,
        response: &TransactionResponse,
        id: &TransactionId,
    ) -> Result<Receipt, ProofError> {
        self.proofs.verify_transaction(id, response)?;
        let proof = response.proof.as_ref().ok_or(ProofError::Missing)?;
        let status = self.credits.lock().merge_status(*id, response.status);
        Ok(Receipt::new(*id, &proof.transaction.0, status))
    }

    pub fn verify_payments(
        &self,
        keys: &[PaymentKey],
        response: &PaymentStatusResponse,
    ) -> Result<Vec<PaymentStatus>, ProofError> {
        self.proofs.verify_payments(keys, response)?;
        let convert_status = |(key, payment): (&PaymentKey, &basalt_api::PaymentStatus)| {
            let (status, height) = (payment.status, response.height);
            Ok(match (payment.id.zip(payment.operation.as_ref()), status.state) {
                (Some((id, operation)), _) => {
                    let operation = operation
                        .to_operation(&self.spec)
                        .map_err(|_| ProofError::Mismatch { field: "operation" })?;
                    let status = self.credits.lock().merge_status(id, status);
                    let payment_id = Some(key.payment_id);
                    PaymentStatus::Executed(Receipt {
                        id,
                        payment_id,
                        status,
                        operation,
                        is_repeat: false,
                        is_account_frozen: None,
                    })
                }
                (None, TransactionState::Pending) => PaymentStatus::Pending { height },
                (None, TransactionState::Expired) => PaymentStatus::Expired,
                (None, _) => PaymentStatus::Unknown,
            })
        };
        keys.iter().zip(&response.payments).map(convert_status).collect()
    }

    /// Returns the height to wait for before the openings among `statuses` are reported, unless it is
    /// verified. Until then, a late chunk can still decline a transfer to such an account.
    pub fn find_visible_height<'a>(
        &self,
        statuses: impl IntoIterator<Item = &'a TransactionStatus>,
    ) -> Option<Height> {
        let openings = statuses.into_iter().filter(|status| status.opened_account.is_some());
        let height = openings.filter_map(|status| status.debit_height).max()?;
        let height = height.saturating_add(MAX_INCLUSION_DELAY_BLOCKS.into());
        (self.proofs.has_feature(Feature::DelayedOpenings) && height > self.get_height())
            .then_some(height)
    }
}

impl Client {
    pub(crate) async fn verify_transaction(
        &self,
        node: &NodeClient,
        response: &TransactionResponse,
        id: &TransactionId,
    ) -> Result<Receipt, NodeError> {
        let verify = || self.verifier.verify_transaction(response, id);
        let receipt = self.verify_response(node, verify).await?;
        self.wait_for_openings(node, [&receipt.status]).await.map(|()| receipt)
    }

    /// Waits until `node` proves a height from which no chunk can miss the accounts that `statuses` opened.
    pub(crate) async fn wait_for_openings<'a>(
        &self,
        node: &NodeClient,
        statuses: impl IntoIterator<Item = &'a TransactionStatus>,
    ) -> Result<(), NodeError> {
        match self.verifier.find_visible_height(statuses) {
            Some(height) => self.fetch_head(node, Some(height)).await.map(drop),
            None => Ok(()),
        }
    }
}

/// Checks that an answer at `height` satisfies the `min_height` of its request.
pub(crate) fn check_min_height(
    height: Height,
    min_height: Option<Height>,
) -> Result<(), NodeError> {
    match min_height {
        Some(min_height) if height < min_height => Err(NodeError::InvalidResponse(format!(
            "height {height} is below min_height {min_height}"
        ))),
        _ => Ok(()),
    }
}
