//! The signatures that validators add offline to the file of a change or a restart.

use std::collections::BTreeMap;

use basalt_types::bls::{AggregateClaim, ShareSigner};
use basalt_types::{
    AggregateSignature, Bitmap, BlsPublicKey, BlsSecretKey, Hash, SignatureShare, ValidatorId,
    ValidatorSet,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Approval {
    consensus_key: BlsPublicKey,
    signature: SignatureShare,
}

/// Unverified signatures of one digest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approvals(Vec<Approval>);

/// The valid approvals hold too little stake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{validator_count} validators with stake {stake} of {total_stake} have approved, expected a stake \
     of at least {required_stake}"
)]
#[allow(missing_docs)]
pub struct ApprovalError {
    pub validator_count: usize,
    pub stake: u64,
    pub total_stake: u64,
    pub required_stake: u64,
}

impl Approvals {
    /// Returns the number of signatures.
    pub fn count_signatures(&self) -> usize {
        self.0.len()
    }

    /// Returns whether there is a signature of `key`, valid or not.
    pub fn has_signature(&self, key: &BlsPublicKey) -> bool {
        self.0.iter().any(|approval| approval.consensus_key == *key)
    }

    /// Signs `digest` with `key`, replacing an earlier signature of that key.
    pub fn add_signature(&mut self, key: &BlsSecretKey, digest: &Hash) {
        let (consensus_key, signature) = (key.get_public_key(), key.sign_share(digest));
        self.0.retain(|approval| approval.consensus_key != consensus_key);
        self.0.push(Approval { consensus_key, signature });
    }

    /// Adds the signatures of a copy of the file.
    pub fn merge_signatures(&mut self, other: Self) {
        for approval in other.0 {
            if !self.0.contains(&approval) {
                self.0.push(approval);
            }
        }
    }

    /// Aggregates the valid signatures of `digest` by `validators`, which must hold `required_stake`.
    pub fn aggregate_signatures(
        &self,
        validators: &ValidatorSet,
        digest: Hash,
        required_stake: u64,
    ) -> Result<AggregateSignature, ApprovalError> {
        let scheme = validators.scheme();
        let aggregate_shares = |shares: &BTreeMap<ValidatorId, SignatureShare>| {
            let signature = scheme.aggregate_shares(&Vec::from_iter(shares.values().copied()))?;
            let claim =
                AggregateClaim { digest, signers: shares.keys().copied().collect(), signature };
            scheme.verify_claims(&[claim]).then_some(signature)
        };
        let verify_approval = |&Approval { consensus_key, signature }: &Approval| {
            let mut ids = validators.iter_validators();
            let id = ids.find(|&id| validators.get_validator(id).consensus_key == consensus_key)?;
            if aggregate_shares(&[(id, signature)].into()).is_none() {
                eprintln!("warning: an approval of validator {id} does not sign this file");
                return None;
            }
            Some((id, signature))
        };
        let shares = BTreeMap::from_iter(self.0.iter().filter_map(verify_approval));
        let (stake, total_stake) =
            (validators.sum_stake(shares.keys().copied()), validators.total_stake());
        let validator_count = shares.len();
        let signature = (stake >= required_stake).then(|| aggregate_shares(&shares)).flatten();
        let signature = signature.ok_or(ApprovalError {
            validator_count,
            stake,
            total_stake,
            required_stake,
        })?;
        let indexes = shares.keys().map(|id| id.as_index());
        Ok(AggregateSignature {
            signers: Bitmap::from_indexes(validators.validator_count(), indexes),
            signature,
        })
    }
}
