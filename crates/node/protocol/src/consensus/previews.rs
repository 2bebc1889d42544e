//! Verifies most chunk certificates of a block while its proposer still waits for the last ones.
//!
//! A precommit waits for that verification, which without a region outlasts the prevotes. The proposer
//! then sends its certificates ahead, each time that it has half of those that it has not sent.
//!
//! A preview only says that some validators have signed some digests. It saves work only if the block has
//! exactly those claims, and no block is invalid because of it. See `journal/certificate-previews.md`.

use std::{collections::VecDeque, sync::Arc};

use basalt_chain::ChainHead;
use basalt_kernel::HeightJob;
use basalt_types::bls::AggregateClaim;
use basalt_types::encoding::read_bounded_list;
use basalt_types::{
    AggregateSignature, Bitmap, Block, Feature, Hash, HashDomain, Height, MAX_SHARD_COUNT, Round,
    Signature, SigningDomain, ValidatorId,
};
use borsh::{BorshDeserialize, BorshSerialize};

use super::delivery::{choose_relays, is_sent_directly, list_group_members};
use super::{AcknowledgementPool, Assembler, Consensus};
use crate::context::{Context, job::HeightJobResult};
use crate::{HeightMessage, Lane};

/// What one chunk certificate adds to the `input_bytes` of a job.
pub const CERTIFICATE_COST_BYTES: usize = 16_000;
/// A preview costs each voter as much as three more certificates.
const MIN_PREVIEW_SIZE: usize = 8;
/// Bounds the work that is wasted if the proposal arrives during a job.
const MAX_BATCH_SIZE: usize = 18;
/// A voter accepts this many certificates for each shard in all rounds of a height.
const MAX_CLAIMS_PER_SHARD: usize = 2;

/// Chunk certificates that the proposer of `round` expects to include.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Preview {
    /// The proposer's round.
    pub round: Round,
    /// The signed digests, each with its signers by validator id.
    #[borsh(deserialize_with = "read_bounded_list::<MAX_SHARD_COUNT, _, _>")]
    pub certificates: Vec<(Hash, AggregateSignature)>,
}

impl Preview {
    /// Returns the digest that the proposer signs with its network key.
    pub fn compute_digest(&self, domain: &SigningDomain, height: Height) -> Hash {
        Hash::from_value(HashDomain::Preview, &(domain, height, self))
    }
}

/// Claims whose signatures are verified as one sum. Their signers are sorted.
pub(crate) struct Batch(Vec<AggregateClaim>);

impl Batch {
    /// Removes this batch from `claims`, if they include all of it.
    fn remove_from(&self, claims: &mut Vec<AggregateClaim>) {
        let is_in_batch = |claim: &AggregateClaim| self.0.iter().any(|own| is_same(own, claim));
        // The digests of a block differ, so a batch that repeats a claim has too few matches.
        if claims.iter().filter(|claim| is_in_batch(claim)).count() == self.0.len() {
            claims.retain(|claim| !is_in_batch(claim));
        }
    }
}

fn is_same(sorted: &AggregateClaim, claim: &AggregateClaim) -> bool {
    (sorted.digest, sorted.signature) == (claim.digest, claim.signature) && {
        let mut signers = claim.signers.clone();
        signers.sort_unstable();
        signers == sorted.signers
    }
}

/// Batches whose sums are valid.
#[derive(Clone, Default)]
pub(super) struct ValidBatches(Vec<Arc<Batch>>);

impl ValidBatches {
    /// Returns about how many certificates of `block` still need a verification.
    pub fn count_unverified(&self, block: &Block) -> usize {
        block.body.chunks.len().saturating_sub(self.0.iter().map(|batch| batch.0.len()).sum())
    }

    /// Returns whether [`ChainHead::verify_signatures`] accepts `block`. Subtracting a valid sum from
    /// another sum does not change whether that is valid.
    pub fn verify_block(&self, parent: &ChainHead, block: &Block) -> bool {
        parent.list_chunk_claims(block).is_ok_and(|mut claims| {
            self.0.iter().for_each(|batch| batch.remove_from(&mut claims));
            parent.verify_signatures_with(block, &claims).is_ok()
        })
    }
}

/// The previews that this node has accepted at the current height.
#[derive(Default)]
pub(crate) struct Previews {
    signatures: Vec<Signature>,
    claim_count: usize,
    unverified: VecDeque<Batch>,
    is_verifying: bool,
    pub(super) valid_batches: ValidBatches,
}

impl Previews {
    /// Verifies one batch at a time, with idle CPU time. At a higher priority it would delay the
    /// last witnesses and the proposal. The job of the block does not wait for it.
    pub(super) fn start_verification(&mut self, context: &mut Context) {
        let Some(batch) = self.unverified.pop_front_if(|_| !self.is_verifying) else { return };
        self.is_verifying = true;
        let (validators, input_bytes) =
            (context.chain.head.validators().clone(), batch.0.len() * CERTIFICATE_COST_BYTES);
        let job = HeightJob {
            lane: Lane::Background,
            input_bytes,
            ..HeightJob::new_urgent("verify_preview")
        };
        context.outbox.spawn_height_job(job, move || {
            let is_valid = validators.scheme().verify_summed_claims(&batch.0, &[]);
            HeightJobResult::PreviewVerified(is_valid.then_some(batch))
        });
    }

    pub fn finish_verification(&mut self, valid_batch: Option<Batch>) {
        self.is_verifying = false;
        self.valid_batches.0.extend(valid_batch.map(Arc::new));
    }
}

impl Consensus {
    /// Sends the certificates that this proposer has not sent, if they outnumber the missing ones.
    pub(super) fn send_preview(
        &mut self,
        context: &mut Context,
        assembler: &mut Assembler,
        acknowledgements: &AcknowledgementPool,
    ) {
        let head = context.chain.head.clone();
        let min_count = MIN_PREVIEW_SIZE.max(assembler.count_missing_chunks(&context.chain));
        if !head.duties().rules().has(Feature::Previews) || assembler.final_claims.len() < min_count
        {
            return;
        }
        // With all regions, the quorum does not wait for slow verifiers, and previews only cost CPU time.
        if context.peers.reachability.sum_unanswered_stake() == 0 {
            return;
        }
        let certificates = assembler.final_claims.drain(..).map(|claim| {
            let indexes = claim.signers.iter().map(|id| id.as_index());
            let signers = Bitmap::from_indexes(head.validators().validator_count(), indexes);
            (claim.digest, AggregateSignature { signers, signature: claim.signature })
        });
        let preview =
            Arc::new(Preview { round: self.round(), certificates: certificates.collect() });
        let digest = preview.compute_digest(head.spec().signing_domain(), context.chain.height());
        let signature = context.chain.identity().network_key.sign(&digest);
        let recipients = if is_sent_directly(&context.chain) {
            head.validators().iter_validators().collect()
        } else {
            let [primaries, _] = choose_relays(context, acknowledgements);
            primaries
        };
        context.send_at_height(recipients, HeightMessage::Preview { preview, signature });
    }

    pub fn handle_preview(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        preview: Arc<Preview>,
        signature: Signature,
    ) {
        let (head, proposer) = (context.chain.head.clone(), self.round_state.proposer);
        let (previews, size) = (&mut self.candidates.previews, preview.certificates.len());
        if preview.round != self.voter.round()
            || self.round_state.proposal.is_some()
            || !head.duties().rules().has(Feature::Previews)
            || size < MIN_PREVIEW_SIZE
            || previews.claim_count + size
                > MAX_CLAIMS_PER_SHARD * usize::from(head.spec().shard_count())
            || previews.signatures.contains(&signature)
        {
            return;
        }
        let digest = preview.compute_digest(head.spec().signing_domain(), context.chain.height());
        if !head.validators().get_validator(proposer).network_key.verify(&digest, &signature) {
            return context.ban_peer(from, "preview with an invalid signature");
        }
        previews.signatures.push(signature);
        previews.claim_count += size;
        let claims = (preview.certificates.iter()).map(|(digest, aggregate)| {
            head.validators().build_digest_claim(*digest, aggregate).ok()
        });
        let Some(claims) = claims.collect::<Option<Vec<_>>>() else { return };
        let batch_size = size.div_ceil(size.div_ceil(MAX_BATCH_SIZE));
        previews.unverified.extend(claims.chunks(batch_size).map(|claims| Batch(claims.to_vec())));
        if from == proposer && !is_sent_directly(&context.chain) {
            let message = HeightMessage::Preview { preview, signature };
            context.send_urgently(list_group_members(&context.chain), message);
        }
    }
}

#[cfg(test)]
mod tests {
    use basalt_types::BlsSignature;

    use super::*;

    fn build_claim(digest: u8, signers: &[u16], signature: u8) -> AggregateClaim {
        let signers = signers.iter().copied().map(ValidatorId).collect();
        AggregateClaim {
            digest: Hash([digest; 32]),
            signers,
            signature: BlsSignature([signature; 48]),
        }
    }

    #[test]
    fn batch_replaces_claims_only_if_the_block_has_all_of_them() {
        for (second, expected_count) in [
            (build_claim(2, &[3, 4], 2), 1),
            (build_claim(9, &[3, 4], 2), 3),
            (build_claim(2, &[3], 2), 3),
            (build_claim(2, &[3, 4], 9), 3),
            (build_claim(1, &[1, 2], 1), 3),
        ] {
            let batch = Batch(vec![build_claim(1, &[1, 2], 1), second]);
            let mut claims = vec![
                build_claim(1, &[2, 1], 1),
                build_claim(2, &[3, 4], 2),
                build_claim(3, &[5], 3),
            ];
            batch.remove_from(&mut claims);
            assert_eq!(claims.len(), expected_count, "{:?}", batch.0);
        }
    }
}
