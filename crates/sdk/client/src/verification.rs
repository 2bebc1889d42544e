//! Verification of responses, and the greatest height that they have proved.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use basalt_api::{
    AccountResponse, HeadResponse, Problem, ProofError, ProofVerifier, TransactionResponse,
};
use basalt_types::{AccountId, Block, ChainSpec, FinalizedBlock, Height, TransactionId};

use crate::NodeError;

impl From<ProofError> for NodeError {
    fn from(error: ProofError) -> Self {
        Self::from_invalid_response(error)
    }
}

/// A [`ProofVerifier`] that raises its height with each valid response.
pub(crate) struct Verifier {
    proofs: ProofVerifier,
    height: AtomicU64,
}

impl Verifier {
    pub fn new(spec: Arc<ChainSpec>) -> Self {
        Self { proofs: ProofVerifier::new(spec), height: AtomicU64::new(0) }
    }

    pub fn get_height(&self) -> Height {
        Height(self.height.load(Ordering::SeqCst))
    }

    /// Returns the `min_height` of a read. The first read has none, so it uses a read barrier.
    pub fn get_min_height(&self) -> Option<Height> {
        Some(self.get_height()).filter(|height| height.0 > 0)
    }

    pub fn verify_head(&self, response: &HeadResponse) -> Result<(), NodeError> {
        self.proofs.verify_head(response)?;
        self.raise_height(Some(response.height));
        Ok(())
    }

    pub fn verify_block(
        &self,
        finalized: FinalizedBlock,
        height: Height,
    ) -> Result<Arc<Block>, NodeError> {
        let FinalizedBlock { block, commit } = finalized;
        if block.header.height != height || block.body.compute_hash() != block.header.body_hash {
            return Err(ProofError::Mismatch { field: "block" }.into());
        }
        self.proofs.verify_header(&block.header, &commit)?;
        self.raise_height(Some(height));
        Ok(block)
    }

    pub fn verify_account(
        &self,
        response: &AccountResponse,
        id: AccountId,
    ) -> Result<(), NodeError> {
        self.proofs.verify_account(id, response)?;
        self.raise_height(Some(response.height));
        Ok(())
    }

    pub fn verify_unopened_account(
        &self,
        problem: &Problem,
        id: AccountId,
    ) -> Result<(), NodeError> {
        self.proofs.verify_unopened_account(id, problem)?;
        self.raise_height(problem.height);
        Ok(())
    }

    pub fn verify_transaction(
        &self,
        response: &TransactionResponse,
        id: &TransactionId,
    ) -> Result<(), NodeError> {
        self.proofs.verify_transaction(id, response)?;
        // The proof does not cover `response.height`.
        self.raise_height(response.status.debit_height.max(response.status.credit_height));
        Ok(())
    }

    fn raise_height(&self, height: Option<Height>) {
        self.height.fetch_max(height.unwrap_or_default().0, Ordering::SeqCst);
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
