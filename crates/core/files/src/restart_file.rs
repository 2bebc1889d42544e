//! The file that carries a restart from its proposer to the validators, and on to nodes and clients.

use std::path::Path;

use basalt_types::encoding::encode;
use basalt_types::{
    BlsPublicKey, ChainSpec, Genesis, Hash, Height, Restart, RestartError, RestartList,
    RestartProof, SignedRestart,
};
use serde::{Deserialize, Serialize};

use crate::epochs::decode_digits;
use crate::{
    Approvals, FileError, FileErrorKind, UndoneChanges, WithPath, check_version, read_json,
    read_spec, save_epochs,
};

const RESTART_FILE_VERSION: u16 = 1;

/// A restart with the approvals that it has so far. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestartFile {
    version: u16,
    chain_id: Hash,
    /// The restart.
    pub restart: Restart,
    /// The encoded [`RestartProof`] of the earlier restarts and of the epochs, in hexadecimal. A verifier
    /// may have missed any of them.
    ancestors: String,
    /// Signatures of [`Restart::compute_approval_digest`].
    pub approvals: Approvals,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    approving_homes: Vec<ApprovingHome>,
    /// What the approvers' data shows of the undone blocks.
    #[serde(default, skip_serializing_if = "UndoneChanges::is_empty")]
    pub undone: UndoneChanges,
}

/// The only home in which a key gets an empty vote record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ApprovingHome {
    consensus_key: BlsPublicKey,
    /// The id of the marker that the approval has left there.
    marker_id: Hash,
}

/// What an operator allows a restart to undo, beyond the blocks above its height.
#[derive(Clone, Copy, Debug, Default)]
pub struct RestartOverrides {
    /// Whether the approvers may hold at most a third of the latest known stake.
    pub discards_later_validators: bool,
    /// The height above which a restart of an older branch may replace the known blocks.
    pub undo_above: Option<Height>,
}

impl RestartFile {
    /// Returns the unapproved file of `restart`, which continues a block of `spec`.
    pub fn new(spec: &ChainSpec, restart: Restart) -> Self {
        let earlier = spec.restarts().iter().filter(|one| one.restart.height < restart.height);
        let ancestors = RestartProof {
            restarts: earlier.cloned().collect(),
            epoch_proofs: spec.list_epoch_proofs(0, restart.epoch as usize),
        };
        Self {
            version: RESTART_FILE_VERSION,
            chain_id: *spec.chain_id(),
            restart,
            ancestors: hex::encode(encode(&ancestors)),
            approvals: Approvals::default(),
            approving_homes: Vec::new(),
            undone: UndoneChanges::default(),
        }
    }

    /// Reads the file without verifying it.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let file: Self = read_json(path)?;
        check_version(path, file.version, RESTART_FILE_VERSION).map(|()| file)
    }

    /// Returns the id of the marker in the home in which `consensus_key` has approved, if it has left one.
    pub fn find_marker_id(&self, consensus_key: &BlsPublicKey) -> Option<Hash> {
        let home = self.approving_homes.iter().find(|home| home.consensus_key == *consensus_key);
        home.map(|home| home.marker_id)
    }

    /// Records the marker of `consensus_key`, unless it has one. No node may have joined with this file.
    pub fn add_marker_id(&mut self, consensus_key: BlsPublicKey, marker_id: Hash) {
        if self.find_marker_id(&consensus_key).is_none() {
            self.approving_homes.push(ApprovingHome { consensus_key, marker_id });
        }
    }

    /// Adds what `copy`, which has the same restart, has gained. Once this file `has_quorum`, any key may have
    /// voted, so it takes no further marker.
    pub fn merge_copy(&mut self, copy: Self, has_quorum: bool) {
        self.approvals.merge_signatures(copy.approvals);
        self.undone.merge_changes(copy.undone);
        for home in copy.approving_homes.into_iter().filter(|_| !has_quorum) {
            self.add_marker_id(home.consensus_key, home.marker_id);
        }
    }

    /// Verifies the ancestors of the restart from `genesis`, and returns the chain that they describe.
    pub fn verify_ancestors(&self, genesis: &Genesis) -> Result<ChainSpec, FileErrorKind> {
        let first = ChainSpec::new(genesis.clone())?;
        if self.chain_id != *first.chain_id() {
            let (chain_id, expected) = (self.chain_id, *first.chain_id());
            return Err(FileErrorKind::RestartChain { chain_id, expected });
        }
        let ancestors = decode_digits(&self.ancestors).map_err(FileErrorKind::RestartEncoding)?;
        let spec = first.accept_restarts(&ancestors)?;
        let Restart { height, epoch, parent, .. } = self.restart;
        let expected = spec.get_validator_set(height.next()).epoch();
        if epoch != expected {
            return Err(RestartError::WrongEpoch { height, epoch, expected }.into());
        }
        let expected = *spec.get_signing_domain(height).incarnation_id();
        if parent != expected {
            return Err(RestartError::Parent { height, parent, expected }.into());
        }
        Ok(spec)
    }

    /// Fails if the restart, which follows `ancestors`, would revive blocks that the restarts `known` have
    /// made invalid: those of a fork's losing branch, or, without `undo_above`, those of an older branch.
    pub fn check_replaced_restarts(
        &self,
        ancestors: &RestartList,
        known: &RestartList,
        undo_above: Option<Height>,
    ) -> Result<(), FileErrorKind> {
        let Restart { height, follows_fork, .. } = self.restart;
        if known.last().is_some_and(|last| last.restart == self.restart) {
            return Ok(());
        }
        let ends_fork = |list: &RestartList, other| {
            list.iter_difference(other).any(|restart| restart.follows_fork)
        };
        if ends_fork(known, ancestors) && !follows_fork && !ends_fork(ancestors, known) {
            return Err(FileErrorKind::ReplacedForkEnd);
        }
        match known.find_divergence_height(ancestors) {
            Some(shared_height)
                if shared_height < undo_above.unwrap_or(height).min(height)
                    && !ancestors.is_later_than(known) =>
            {
                Err(FileErrorKind::OlderBranch { height, shared_height })
            }
            _ => self.check_kept_block(known, false, undo_above),
        }
    }

    /// Fails without a lower `undo_above` if one of the restarts `known` has kept another block at the height
    /// of this one. `has_other_block` states that for a higher restart, which has no hash of that height.
    pub fn check_kept_block(
        &self,
        known: &RestartList,
        has_other_block: bool,
        undo_above: Option<Height>,
    ) -> Result<(), FileErrorKind> {
        let Restart { height, parent, block_hash, .. } = self.restart;
        let mut restarts = known.iter().map(|signed| signed.restart);
        let Some(kept) = restarts.find(|one| one.parent == parent && one.height >= height) else {
            return Ok(());
        };
        let is_replaced =
            if kept.height == height { kept.block_hash != block_hash } else { has_other_block };
        if is_replaced && undo_above.is_none_or(|limit| limit >= height) {
            return Err(FileErrorKind::OtherBranch { height, kept_height: kept.height });
        }
        Ok(())
    }

    /// Verifies the approvals, and returns `known` after the restart, which it may have already.
    ///
    /// Keys that have retired could approve a restart below their retirement. By default, the approvers
    /// must therefore hold over a third of the latest stake of `known`. See also
    /// [`Self::check_replaced_restarts`].
    pub fn apply_to_spec(
        &self,
        known: &ChainSpec,
        overrides: RestartOverrides,
    ) -> Result<ChainSpec, FileErrorKind> {
        let (restart, ancestors) = (self.restart, self.verify_ancestors(known.genesis())?);
        let validators = ancestors.get_validator_set(restart.height.next());
        let digest = restart.compute_approval_digest();
        let approvals =
            self.approvals.aggregate_signatures(&validators, digest, validators.quorum_stake())?;
        let latest = known.get_latest_validators();
        let (stake, total_stake) =
            (latest.sum_stake_of_keys(&validators, &approvals), latest.total_stake());
        let spec = known.accept_restarts(
            &ancestors.build_restart_proof(SignedRestart { restart, approvals }),
        )?;
        self.check_replaced_restarts(ancestors.restarts(), known.restarts(), overrides.undo_above)?;
        let is_retained = spec.get_latest_validators().epoch() >= latest.epoch()
            && spec.get_validator_set(latest.first_height()).config() == latest.config();
        if !is_retained && stake <= total_stake / 3 && !overrides.discards_later_validators {
            return Err(FileErrorKind::RetiredApprovers {
                stake,
                total_stake,
                epoch: latest.epoch(),
            });
        }
        Ok(spec)
    }
}

/// Adds the approved restart at `restart_path` to the trust file beside `genesis_path`, and returns the
/// resulting spec. Repeating it changes nothing. See [`RestartFile::apply_to_spec`].
pub fn accept_restart(
    genesis_path: &Path,
    restart_path: &Path,
    overrides: RestartOverrides,
) -> Result<ChainSpec, FileError> {
    let (file, known) = (RestartFile::read(restart_path)?, read_spec(genesis_path)?);
    let spec = file.apply_to_spec(&known, overrides).with_path(restart_path)?;
    save_epochs(genesis_path, &spec).map(|()| spec)
}
