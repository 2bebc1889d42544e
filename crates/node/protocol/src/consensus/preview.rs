//! Verification of a block's chunk certificates before its proposal arrives.
//!
//! While the proposer waits for the last certificates, it sends those that it has in *previews*.
//! Voters verify the sum of each preview, and later only the sum of the block's other certificates.
//! The verdict is that of the whole sum, so a lost or false preview costs only time.

use std::sync::{Arc, OnceLock};

use basalt_chain::ChainHead;
use basalt_types::bls::{AggregateClaim, ValidatorScheme};
use basalt_types::{
    AggregateSignature, Block, ChainSpec, Hash, HashDomain, Round, Signature, ValidatorId,
};
use borsh::{BorshDeserialize, BorshSerialize};

use super::delivery::{choose_relays, list_group_members};
use super::{AcknowledgementPool, Assembler, Consensus};
use crate::driver::context::Context;
use crate::driver::job::{HeightJob, HeightJobResult};
use crate::{HeightMessage, Lane};

/// A preview's messages and final pairing cost about as much as four certificates.
const MIN_PREVIEW_CERTIFICATES: usize = 16;

/// Chunk certificates that the proposer of `round` expects to include.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Preview {
    /// The round.
    pub round: Round,
    /// Each endorsed digest, with its aggregate. The bitmaps are indexed by validator id.
    pub certificates: Vec<(Hash, AggregateSignature)>,
}

impl Preview {
    fn compute_digest(&self, parent: &ChainHead) -> Hash {
        Hash::from_value(HashDomain::Preview, &(parent.hash(), self))
    }
}

/// Returns the number of certificates in each preview.
fn get_preview_size(spec: &ChainSpec) -> usize {
    MIN_PREVIEW_CERTIFICATES.max(usize::from(spec.shard_count()) * 3 / 8)
}

/// The claims of one preview. The first job that needs the verdict on their sum computes it.
struct PreviewedClaims {
    claims: Vec<AggregateClaim>,
    is_valid: OnceLock<bool>,
}

impl PreviewedClaims {
    fn verify_sum(&self, scheme: &ValidatorScheme) -> bool {
        *self.is_valid.get_or_init(|| scheme.verify_summed_claims(&self.claims, &[]))
    }

    /// Returns `claims` without one copy of each previewed claim, or `None` if it lacks any.
    fn subtract_from(&self, claims: &[AggregateClaim]) -> Option<Vec<AggregateClaim>> {
        let mut remaining = claims.to_vec();
        for previewed in &self.claims {
            remaining.swap_remove(remaining.iter().position(|claim| claim == previewed)?);
        }
        Some(remaining)
    }
}

/// The previews of one round. Together they have at most one claim per shard.
#[derive(Clone, Default)]
pub(crate) struct Previews(Vec<Arc<PreviewedClaims>>);

impl Previews {
    fn iter_claims(&self) -> impl Iterator<Item = &AggregateClaim> {
        self.0.iter().flat_map(|preview| &preview.claims)
    }

    /// Returns the number of chunk certificates of `block` that are in no preview.
    pub fn count_new_certificates(&self, block: &Block) -> usize {
        let signatures = block.body.chunks.iter().map(|chunk| chunk.endorsements.signature);
        signatures
            .filter(|&signature| self.iter_claims().all(|claim| claim.signature != signature))
            .count()
    }

    /// Returns whether [`ChainHead::verify_signatures`] accepts `block`.
    pub fn verify_block(&self, parent: &ChainHead, block: &Block) -> bool {
        parent.list_claims(block).is_ok_and(|(chunk_claims, separate_claims)| {
            self.verify_claims(parent.validators().scheme(), &chunk_claims, &separate_claims)
        })
    }

    fn verify_claims(
        &self,
        scheme: &ValidatorScheme,
        chunk_claims: &[AggregateClaim],
        separate_claims: &[AggregateClaim],
    ) -> bool {
        let (mut remaining, mut subtracted) = (chunk_claims.to_vec(), Vec::new());
        for preview in &self.0 {
            if let Some(difference) = preview.subtract_from(&remaining) {
                remaining = difference;
                subtracted.push(preview);
            }
        }
        let are_parts_valid = scheme.verify_summed_claims(&remaining, separate_claims)
            && subtracted.iter().all(|preview| preview.verify_sum(scheme));
        // Errors can cancel between the parts, and validity must not depend on the previews.
        are_parts_valid
            || (!subtracted.is_empty()
                && scheme.verify_summed_claims(chunk_claims, separate_claims))
    }
}

impl Consensus {
    /// Sends a preview to one relay of each group, if enough new certificates are verified.
    pub(super) fn send_preview(
        &self,
        context: &mut Context,
        assembler: &mut Assembler,
        acknowledgements: &AcknowledgementPool,
    ) {
        let size = get_preview_size(&context.chain.spec);
        let Some(certificates) = assembler.take_preview_certificates(size) else { return };
        let preview = Arc::new(Preview { round: self.round(), certificates });
        let digest = preview.compute_digest(&context.chain.head);
        let signature = context.chain.identity().network_key.sign(&digest);
        let [fastest_relays, _] = choose_relays(context, acknowledgements);
        context.send_at_height(fastest_relays, HeightMessage::Preview { preview, signature });
    }

    pub fn handle_preview(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        preview: Arc<Preview>,
        signature: Signature,
    ) {
        let (size, round) = (get_preview_size(&context.chain.spec), self.round());
        let state = &mut self.round_state;
        if preview.round != round
            || state.proposal.is_some()
            || (state.previews.0.len() + 1) * size > context.chain.spec.shard_count().into()
        {
            return;
        }
        let validators = context.chain.head.validators().clone();
        let build_claim = |(digest, aggregate): &(Hash, AggregateSignature)| {
            validators.build_digest_claim(*digest, aggregate).ok()
        };
        let proposer_key = validators.get_validator(state.proposer).network_key;
        if preview.certificates.len() != size
            || !proposer_key.verify(&preview.compute_digest(&context.chain.head), &signature)
        {
            return context.ban_peer(from, "preview with an invalid size or signature");
        }
        let Some(claims) = preview.certificates.iter().map(build_claim).collect() else {
            return context.ban_peer(from, "preview with an invalid bitmap");
        };
        let previewed = Arc::new(PreviewedClaims { claims, is_valid: OnceLock::new() });
        if state.previews.0.iter().any(|earlier| earlier.claims == previewed.claims) {
            return;
        }
        state.previews.0.push(previewed.clone());
        if from == state.proposer {
            let members = list_group_members(&context.chain);
            context.send_at_height(members, HeightMessage::Preview { preview, signature });
        }
        // The witnesses of the remaining chunks are more urgent.
        let job = HeightJob::new_verification(Lane::Background, "verify_preview", size);
        context.outbox.spawn_height_job(job, move || {
            previewed.verify_sum(validators.scheme());
            HeightJobResult::PreviewVerified
        });
    }
}

#[cfg(test)]
mod tests;
