//! The keys with which a validator signs.

use std::sync::Arc;

use basalt_types::bls::ShareSigner;
use basalt_types::{SecretKey, SignatureShare, SigningDomain, SigningPayload, ValidatorId};

/// A validator's id and keys.
pub struct Identity {
    /// The validator.
    pub id: ValidatorId,
    /// Signs messages that other nodes relay.
    pub network_key: SecretKey,
    consensus_key: Arc<dyn ShareSigner>,
    domain: SigningDomain,
}

impl Identity {
    /// Returns the identity of validator `id` on the chain of `domain`.
    pub fn new(
        id: ValidatorId,
        network_key: SecretKey,
        consensus_key: Arc<dyn ShareSigner>,
        domain: SigningDomain,
    ) -> Self {
        Self { id, network_key, consensus_key, domain }
    }

    /// Signs `payload` with the consensus key.
    pub fn sign_payload(&self, payload: SigningPayload) -> SignatureShare {
        self.consensus_key.sign_share(&payload.compute_digest(&self.domain))
    }
}
