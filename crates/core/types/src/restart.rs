//! Restarts: decisions of over two-thirds of stake that the chain continues from an earlier block.
//!
//! Each restart begins an *incarnation*. Above the restart's height, every signature covers the
//! incarnation id, so no block, vote or transaction of the replaced branch verifies there.

use std::collections::BTreeMap;
use std::{io, ops::Deref};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::read_bounded_list;
use crate::{
    AccountId, AggregateSignature, CertificateError, EpochError, EpochProof, FinalizedHeader, Hash,
    HashDomain, Height, PublicKey,
};

/// Limits the signatures that one [`RestartProof`] makes a verifier check.
pub const MAX_RESTART_COUNT: usize = 256;

/// The decision that the chain continues from the block at `height`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Restart {
    /// The id of the incarnation that signed the block at `height`.
    pub parent: Hash,
    /// The last height that is kept.
    pub height: Height,
    /// The hash of that block, or the chain id at height 0.
    pub block_hash: Hash,
    /// The epoch of the next height, whose validators approve the restart.
    pub epoch: u32,
    /// Below this height, every shard is paused. From version 6 on, one that starts late is paused for longer.
    pub resume_height: Height,
    /// Whether a second block may have a valid commit at or below `height`. Headers of those heights
    /// then need a hash link, like those of an ended epoch.
    pub follows_fork: bool,
    /// The proposer's clock, in milliseconds since the Unix epoch. It orders restarts of which neither
    /// descends from the other.
    pub created_ms: u64,
    /// Random. A counter would be reused by a second restore from an older backup.
    pub nonce: Hash,
}

impl Restart {
    /// Returns the number of heights below `resume_height` that can have chunks, which the first block cannot.
    pub fn count_pause_blocks(&self) -> u64 {
        self.resume_height.count_blocks_since(self.height.saturating_add(2))
    }

    /// Returns the id of the incarnation that this restart begins.
    pub fn compute_id(&self) -> Hash {
        Hash::from_value(HashDomain::Restart, self)
    }

    /// Returns the digest that a validator signs with its consensus key to approve the restart.
    pub fn compute_approval_digest(&self) -> Hash {
        Hash::from_value(HashDomain::RestartApproval, &self.compute_id())
    }
}

/// The keys that an account has at a restart's height, and that an undone block has replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplacedKey {
    /// The id of those keys.
    pub public_key: PublicKey,
    /// Their generation, which distinguishes them from a later return to the same keys.
    pub key_generation: u64,
    /// The id of the keys that the undone blocks have installed last.
    pub new_key: PublicKey,
}

/// The signers whose replacement a restart has undone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReplacedSigners {
    /// The keys of each account.
    pub keys: BTreeMap<AccountId, ReplacedKey>,
    /// The controllers, each with the first height of its term.
    pub controllers: BTreeMap<AccountId, Height>,
}

impl ReplacedSigners {
    /// Returns whether there are none.
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.controllers.is_empty()
    }
}

/// A restart with the approvals of over two-thirds of the stake of its epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct SignedRestart {
    pub restart: Restart,
    pub approvals: AggregateSignature,
}

/// The restarts that lead to one incarnation, in ascending order of height.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct RestartList(Vec<SignedRestart>);

impl RestartList {
    /// Returns the list that ends with `signed`, which replaces those at or above its height.
    #[must_use]
    pub fn with_restart(&self, signed: SignedRestart) -> Self {
        let height = signed.restart.height;
        let earlier = self.iter().take_while(|earlier| earlier.restart.height < height);
        earlier.cloned().chain([signed]).collect()
    }

    /// Returns the highest height that has the same incarnation in both lists, or `None` if they have
    /// the same restarts.
    pub fn find_divergence_height(&self, other: &Self) -> Option<Height> {
        let index = self.count_common_restarts(other);
        self.get(index).into_iter().chain(other.get(index)).map(|one| one.restart.height).min()
    }

    /// Returns the id and the height of each restart, which suffice to compare two incarnations.
    pub fn list_ids(&self) -> Vec<(Hash, Height)> {
        self.iter().map(|signed| (signed.restart.compute_id(), signed.restart.height)).collect()
    }

    /// Iterates over the restarts that `other` lacks.
    pub fn iter_difference(&self, other: &Self) -> impl Iterator<Item = &Restart> {
        self[self.count_common_restarts(other)..].iter().map(|signed| &signed.restart)
    }

    /// Returns whether this list extends `other`, or else ends with a restart that was created later.
    pub fn is_later_than(&self, other: &Self) -> bool {
        let common_count = self.count_common_restarts(other);
        let get_created_ms = |list: &Self| list.last().map(|last| last.restart.created_ms);
        self.len() > common_count
            && (other.len() == common_count || get_created_ms(self) > get_created_ms(other))
    }

    pub(crate) fn count_common_restarts(&self, other: &Self) -> usize {
        self.iter()
            .zip(other.iter())
            .take_while(|(own, other)| own.restart == other.restart)
            .count()
    }
}

impl Deref for RestartList {
    type Target = [SignedRestart];

    fn deref(&self) -> &[SignedRestart] {
        &self.0
    }
}

impl FromIterator<SignedRestart> for RestartList {
    fn from_iter<I: IntoIterator<Item = SignedRestart>>(restarts: I) -> Self {
        Self(Vec::from_iter(restarts))
    }
}

impl BorshDeserialize for RestartList {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        read_bounded_list::<MAX_RESTART_COUNT, _, _>(reader).map(Self)
    }
}

/// All that a verifier needs to check the approvals of an incarnation, whatever it has missed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RestartProof {
    /// The restarts that lead to the incarnation.
    pub restarts: RestartList,
    /// The proof of each epoch from 1 through that of the last restart.
    pub epoch_proofs: Vec<EpochProof>,
}

/// The proof that an incarnation has finalized a block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RestartNotice {
    /// Its restarts.
    pub proof: RestartProof,
    /// One of its blocks in the epoch of the last restart.
    pub header: FinalizedHeader,
}

/// A list of restarts that is invalid, or that a verifier must not follow.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum RestartError {
    #[error("the list has {restart_count} restarts, expected at most {MAX_RESTART_COUNT}")]
    TooMany { restart_count: usize },
    #[error("the restart at height {height} has parent {parent}, expected {expected}")]
    Parent { height: Height, parent: Hash, expected: Hash },
    #[error("the restart at height {height} must be above its parent's height {parent_height}")]
    Order { height: Height, parent_height: Height },
    #[error("resume_height {resume_height} must exceed the restart's height {height}")]
    ResumeHeight { height: Height, resume_height: Height },
    #[error("the restart names another block at height {height} than the trusted one")]
    BlockHash { height: Height },
    #[error("the restart at height {height} has epoch {epoch}, but the proofs give {expected}")]
    WrongEpoch { height: Height, epoch: u32, expected: u32 },
    #[error("the approvals of the restart at height {height} are invalid: {cause}")]
    Approvals { height: Height, cause: CertificateError },
    #[error("the restart is not later than that of the accepted incarnation {incarnation_id}")]
    Superseded { incarnation_id: Hash },
    #[error("the notice's header has height {height}, expected one above {restart_height}")]
    NoticeHeight { height: Height, restart_height: Height },
    #[error("the notice's header has an invalid commit: {0}")]
    NoticeCommit(CertificateError),
    #[error("signed_stake {signed_stake} must exceed 1/3 of the latest total_stake {total_stake}")]
    RetiredSigners { signed_stake: u64, total_stake: u64 },
    #[error(transparent)]
    Epoch(#[from] EpochError),
}
