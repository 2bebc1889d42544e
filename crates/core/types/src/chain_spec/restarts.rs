//! The restarts of a [`ChainSpec`]. They never change, so accepting one yields another spec.

use std::sync::{Arc, RwLock};

use super::ChainSpec;
use crate::{
    BlockHeader, ChangeError, EpochError, FinalizedHeader, Hash, Height, MAX_RESTART_COUNT,
    Restart, RestartError, RestartList, RestartNotice, RestartProof, SignedRestart, SigningDomain,
};

impl ChainSpec {
    /// The restarts that this verifier has accepted.
    pub fn restarts(&self) -> &RestartList {
        &self.restarts
    }

    /// The domain of the latest incarnation, in which everything new is signed.
    pub fn signing_domain(&self) -> &SigningDomain {
        &self.signing_domains[self.restarts.len()]
    }

    /// The id of the latest incarnation.
    pub fn incarnation_id(&self) -> &Hash {
        self.signing_domain().incarnation_id()
    }

    /// Returns the domain of the signatures in the block and the chunks of `height`.
    pub fn get_signing_domain(&self, height: Height) -> &SigningDomain {
        &self.signing_domains[self.count_restarts_below(height)]
    }

    /// Returns the height of the latest restart, or 0. Nothing new is signed for heights up to it.
    pub fn get_restart_height(&self) -> Height {
        self.restarts.last().map_or(Height(0), |last| last.restart.height)
    }

    /// Returns the restart whose incarnation signs `height`.
    pub fn find_restart(&self, height: Height) -> Option<&Restart> {
        self.restarts[..self.count_restarts_below(height)].last().map(|signed| &signed.restart)
    }

    /// Returns whether the block at `height` is the first after a restart.
    pub fn starts_incarnation(&self, height: Height) -> bool {
        self.find_restart(height).is_some_and(|restart| restart.height.next() == height)
    }

    /// Returns the height below which the incarnation of `height` pauses every shard, or 0.
    pub fn get_resume_height(&self, height: Height) -> Height {
        self.find_restart(height).map_or(Height(0), |restart| restart.resume_height)
    }

    /// Returns whether a valid commit leaves open that `header` is final: its keys may have leaked,
    /// or have signed a fork.
    pub fn needs_hash_link(&self, header: &BlockHeader) -> bool {
        header.epoch < self.get_latest_validators().epoch() || self.precedes_fork_end(header.height)
    }

    /// Returns whether a restart at or above `height` has ended a fork.
    pub fn precedes_fork_end(&self, height: Height) -> bool {
        self.iter_restarts_from(height).any(|restart| restart.follows_fork)
    }

    /// Returns the height through which data counts: its last block that this chain shares. The data ends
    /// at `last_height`, and belongs to the incarnation with the restarts `known_ids`. `get_hash` returns the
    /// hash of its block at a height, if it has that block.
    ///
    /// Returns `None` if the data may be of a fork's losing branch, which only a trusted hash excludes.
    pub fn find_shared_height(
        &self,
        known_ids: &[(Hash, Height)],
        last_height: Height,
        get_hash: impl FnOnce(Height) -> Option<Hash>,
    ) -> Option<Height> {
        let ids = self.restarts.list_ids();
        let count = ids.iter().zip(known_ids).take_while(|(own, known)| own == known).count();
        let restart_heights = ids.get(count).into_iter().chain(known_ids.get(count));
        let height = restart_heights.map(|&(_, height)| height).fold(last_height, Height::min);
        let added = &self.restarts[count..];
        let kept = added.first().filter(|first| first.restart.height == height);
        let is_shared = match kept.and_then(|kept| Some((kept.restart, get_hash(height)?))) {
            Some((restart, hash)) => hash == restart.block_hash,
            None => height == Height(0) || !added.iter().any(|signed| signed.restart.follows_fork),
        };
        is_shared.then_some(height)
    }

    /// Iterates over the restarts that keep the block at `height`.
    pub(super) fn iter_restarts_from(&self, height: Height) -> impl Iterator<Item = &Restart> {
        self.restarts[self.count_restarts_below(height)..].iter().map(|signed| &signed.restart)
    }

    fn count_restarts_below(&self, height: Height) -> usize {
        self.restarts.partition_point(|signed| signed.restart.height < height)
    }

    /// Returns a copy that trusts `restarts` like the genesis, without checking their approvals. It
    /// lacks the epochs and trusted hashes that may be those of a replaced branch.
    pub fn with_restarts(&self, restarts: RestartList) -> Result<Self, RestartError> {
        let signing_domains = list_signing_domains(self.chain_id, &restarts)?;
        let added = &restarts[restarts.count_common_restarts(&self.restarts)..];
        let kept_height = if added.iter().any(|signed| signed.restart.follows_fork) {
            Height(0)
        } else {
            restarts.find_divergence_height(&self.restarts).unwrap_or(Height(u64::MAX))
        };
        let kept_epoch = self.get_validator_set(kept_height.saturating_add(1)).epoch();
        let mut hashes = self.get_trusted_hashes();
        Arc::make_mut(&mut hashes).retain(|&height, _| height <= kept_height);
        let spec = Self {
            restarts,
            signing_domains,
            trusted_hashes: RwLock::new(hashes),
            ..self.clone_through_epoch(kept_epoch)
        };
        spec.trust_restart_blocks()?;
        Ok(spec)
    }

    pub(super) fn trust_restart_blocks(&self) -> Result<(), RestartError> {
        self.iter_restarts_from(Height(0)).try_for_each(
            |&Restart { height, block_hash, .. }| {
                let is_consistent = match height {
                    Height(0) => block_hash == self.chain_id,
                    _ => self.add_trusted_hash(height, block_hash),
                };
                is_consistent.then_some(()).ok_or(RestartError::BlockHash { height })
            },
        )
    }

    /// Returns the proof of `signed`, which must continue a block of this chain.
    pub fn build_restart_proof(&self, signed: SignedRestart) -> RestartProof {
        RestartProof {
            epoch_proofs: self.list_epoch_proofs(0, signed.restart.epoch as usize),
            restarts: self.restarts.with_restart(signed),
        }
    }

    /// Returns the notice of the latest restart, unless there is none or the finalized `head` precedes it.
    pub fn build_restart_notice(&self, head: &FinalizedHeader) -> Option<RestartNotice> {
        let last = self.restarts.last().filter(|last| last.restart.height < head.header.height)?;
        // The keys of that epoch are the closest to those that a verifier of the old branch knows.
        let epoch_end = self.list_epoch_proofs(last.restart.epoch, 1).pop();
        let header = epoch_end.map_or_else(|| head.clone(), |proof| proof.last_header);
        Some(RestartNotice { proof: self.build_restart_proof(last.clone()), header })
    }

    /// Verifies `proof`, and returns the spec of its incarnation, which must be this one or a later one.
    ///
    /// Keys that have retired can approve a restart below their retirement, so only an operator
    /// decides to call this.
    pub fn accept_restarts(&self, proof: &RestartProof) -> Result<Self, RestartError> {
        let RestartProof { restarts, epoch_proofs } = proof;
        if restarts.find_divergence_height(&self.restarts).is_some() {
            self.check_is_later(restarts)?;
        }
        let spec = self.with_restarts(restarts.clone())?;
        for proof in epoch_proofs {
            // Retired keys may have signed this proof, and so vouch for no key in it.
            if spec.add_epoch(proof.clone())?
                && let Some(edit_index) = self.validators.find_unproved_key(&proof.change)
            {
                return Err(EpochError::from(ChangeError::PossessionProof { edit_index }).into());
            }
        }
        for SignedRestart { restart, approvals } in restarts.iter() {
            let Restart { height, epoch, .. } = *restart;
            let validators = spec.get_validator_set(height.next());
            if epoch != validators.epoch() {
                return Err(RestartError::WrongEpoch {
                    height,
                    epoch,
                    expected: validators.epoch(),
                });
            }
            validators
                .verify_quorum(restart.compute_approval_digest(), approvals)
                .map_err(|cause| RestartError::Approvals { height, cause })?;
        }
        Ok(spec)
    }

    /// Checks that a later incarnation has finalized a block with over a third of the latest known
    /// stake, so that this one has ended. Returns the highest height that both have in common.
    pub fn verify_restart_notice(&self, notice: &RestartNotice) -> Result<Height, RestartError> {
        let RestartNotice { proof, header: FinalizedHeader { header, commit } } = notice;
        self.check_is_later(&proof.restarts)?;
        let spec = self.accept_restarts(proof)?;
        let restart = proof.restarts.last().expect("a later list has a restart").restart;
        let (height, restart_height) = (header.height, restart.height);
        if height <= restart_height {
            return Err(RestartError::NoticeHeight { height, restart_height });
        }
        spec.verify_commit(header, commit).map_err(RestartError::NoticeCommit)?;
        // The proof may add epochs that this verifier had missed, and its own may be replaced ones.
        let known = self.get_latest_validators();
        let signers = spec.get_validator_set(height);
        let is_ancestor = known.first_height() <= restart_height.next()
            && spec.get_validator_set(known.first_height()).config() == known.config();
        let latest = if is_ancestor { &signers } else { &known };
        let signed_stake = latest.sum_stake_of_keys(&signers, &commit.precommits);
        let total_stake = latest.total_stake();
        if signed_stake <= total_stake / 3 {
            return Err(RestartError::RetiredSigners { signed_stake, total_stake });
        }
        Ok(proof.restarts.find_divergence_height(&self.restarts).expect("a later list differs"))
    }

    fn check_is_later(&self, restarts: &RestartList) -> Result<(), RestartError> {
        let error = RestartError::Superseded { incarnation_id: *self.incarnation_id() };
        restarts.is_later_than(&self.restarts).then_some(()).ok_or(error)
    }
}

/// Checks that each of `restarts` continues its predecessor, and returns the domain of each incarnation.
fn list_signing_domains(
    chain_id: Hash,
    restarts: &RestartList,
) -> Result<Vec<SigningDomain>, RestartError> {
    if restarts.len() > MAX_RESTART_COUNT {
        return Err(RestartError::TooMany { restart_count: restarts.len() });
    }
    let (mut domains, mut parent_height) = (vec![SigningDomain::from_chain_id(chain_id)], None);
    for (index, SignedRestart { restart, .. }) in restarts.iter().enumerate() {
        let Restart { height, parent, resume_height, .. } = *restart;
        let expected = *domains[index].incarnation_id();
        if parent != expected {
            return Err(RestartError::Parent { height, parent, expected });
        }
        if let Some(parent_height) = parent_height.replace(height).filter(|&one| one >= height) {
            return Err(RestartError::Order { height, parent_height });
        }
        if resume_height <= height {
            return Err(RestartError::ResumeHeight { height, resume_height });
        }
        domains.push(SigningDomain::new(chain_id, restart.compute_id()));
    }
    Ok(domains)
}
