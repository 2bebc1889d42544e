//! Aggregation of signature shares: aggregate first, verify once, and bisect only on failure.

use std::collections::BTreeMap;

use basalt_kernel::HeightJob;
use basalt_types::bls::{AggregateClaim, ValidatorScheme};
use basalt_types::ed25519::find_invalid_indexes;
use basalt_types::{
    AggregateSignature, Bitmap, BlsSignature, Hash, SignatureShare, SigningPayload, ValidatorId,
};

use crate::context::Context;
use crate::context::height_context::HeightContext;
use crate::context::job::HeightJobResult;

#[derive(Clone, Copy)]
struct WeightedShare {
    signer: ValidatorId,
    share: SignatureShare,
    weight: u64,
}

/// A signature that is known to aggregate exactly `signers`, which are sorted.
pub(crate) struct VerifiedAggregate {
    pub signers: Vec<ValidatorId>,
    pub signature: BlsSignature,
}

impl VerifiedAggregate {
    /// Returns the aggregate with a bitmap indexed by validator id.
    pub fn to_aggregate_signature(&self, validator_count: usize) -> AggregateSignature {
        let signers =
            Bitmap::from_indexes(validator_count, self.signers.iter().map(|id| id.as_index()));
        AggregateSignature { signers, signature: self.signature }
    }
}

/// The output of an aggregation job, for [`Tally::finish_aggregation`].
pub(crate) struct Aggregation {
    aggregate: Option<VerifiedAggregate>,
    invalid_shares: Vec<WeightedShare>,
}

/// The shares received for one payload.
pub(crate) struct Tally {
    payload: SigningPayload,
    min_weight: u64,
    shares: BTreeMap<ValidatorId, WeightedShare>,
    weight: u64,
    has_new_shares: bool,
    is_aggregating: bool,
}

impl Tally {
    pub fn new(payload: SigningPayload, min_weight: u64) -> Self {
        Self {
            payload,
            min_weight,
            shares: BTreeMap::new(),
            weight: 0,
            has_new_shares: false,
            is_aggregating: false,
        }
    }

    /// Total weight of the shares that are not known to be invalid.
    pub fn weight(&self) -> u64 {
        self.weight
    }

    pub fn has_share(&self, signer: ValidatorId) -> bool {
        self.shares.contains_key(&signer)
    }

    /// Adds the first share of `signer`. Returns false for a later one, or one without weight.
    pub fn add_share(&mut self, signer: ValidatorId, share: SignatureShare, weight: u64) -> bool {
        weight > 0 && self.insert_share(signer, share, weight)
    }

    /// Like [`Self::add_share`], but also adds a share without weight.
    pub fn insert_share(
        &mut self,
        signer: ValidatorId,
        share: SignatureShare,
        weight: u64,
    ) -> bool {
        let is_new = !self.has_share(signer);
        if is_new {
            self.shares.insert(signer, WeightedShare { signer, share, weight });
            self.weight = self.weight.strict_add(weight);
            self.has_new_shares = true;
        }
        is_new
    }

    /// Makes the next call of [`Self::start_aggregation`] start a job even without new shares.
    pub fn repeat_aggregation(&mut self) {
        self.has_new_shares = true;
    }

    /// Starts a job if new shares reach the minimum weight, and returns whether it did. The handler
    /// of the result that `build_result` returns must call [`Self::finish_aggregation`].
    pub fn start_aggregation(
        &mut self,
        context: &mut Context,
        build_result: impl FnOnce(Aggregation) -> HeightJobResult + Send + 'static,
    ) -> bool {
        let Some(aggregate) = self.prepare_aggregation(&context.chain) else { return false };
        let job = HeightJob::new_urgent("aggregate_shares");
        context.outbox.spawn_height_job(job, move || build_result(aggregate()));
        true
    }

    /// Like [`Self::start_aggregation`], but returns the work for a job of the caller's.
    pub fn prepare_aggregation(
        &mut self,
        chain: &HeightContext,
    ) -> Option<impl FnOnce() -> Aggregation + use<>> {
        if self.is_aggregating || !self.has_new_shares || self.weight < self.min_weight {
            return None;
        }
        (self.is_aggregating, self.has_new_shares) = (true, false);
        let (validators, min_weight) = (chain.head.validators().clone(), self.min_weight);
        let digest = self.payload.compute_digest(chain.spec.signing_domain());
        let shares = self.shares.values().copied().collect();
        Some(move || aggregate_valid_shares(validators.scheme(), digest, shares, min_weight))
    }

    /// Bans the signers of invalid shares. Returns the aggregate if the rest has enough weight.
    pub fn finish_aggregation(
        &mut self,
        context: &mut Context,
        output: Aggregation,
    ) -> Option<VerifiedAggregate> {
        self.is_aggregating = false;
        for invalid in output.invalid_shares {
            self.shares.remove(&invalid.signer);
            self.weight = self.weight.strict_sub(invalid.weight);
            context.peers.invalid_signers.insert(invalid.signer.into());
            context.ban_peer(invalid.signer, "invalid signature share");
        }
        output.aggregate
    }
}

fn aggregate_valid_shares(
    scheme: &ValidatorScheme,
    digest: Hash,
    mut shares: Vec<WeightedShare>,
    min_weight: u64,
) -> Aggregation {
    let verify_shares = |shares: &[WeightedShare]| {
        let (signers, points): (Vec<_>, Vec<_>) =
            shares.iter().map(|entry| (entry.signer, entry.share)).unzip();
        let signature = scheme.aggregate_shares(&points)?;
        let claim = AggregateClaim { digest, signers: signers.clone(), signature };
        scheme.verify_claims(&[claim]).then_some(VerifiedAggregate { signers, signature })
    };
    if let Some(aggregate) = verify_shares(&shares) {
        return Aggregation { aggregate: Some(aggregate), invalid_shares: Vec::new() };
    }
    let invalid_indexes = find_invalid_indexes(&shares, &|subset| verify_shares(subset).is_some());
    let invalid_shares = invalid_indexes.iter().rev().map(|&index| shares.remove(index)).collect();
    let has_weight = shares.iter().map(|entry| entry.weight).fold(0, u64::strict_add) >= min_weight;
    Aggregation {
        aggregate: if has_weight { verify_shares(&shares) } else { None },
        invalid_shares,
    }
}
