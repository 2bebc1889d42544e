//! Changes of the validators and currencies, and the configuration that each one leads to.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::read_bounded_list;
use crate::genesis::validate_currencies;
use crate::{
    AccountId, AggregateSignature, BlsPublicKey, BlsSignature, CertificateError, Controllers,
    Currency, GenesisError, GenesisValidator, Hash, HashDomain, Height, MAX_VALIDATOR_COUNT,
    PublicKey, ShardId, SigningPayload, ValidatorId,
};

/// Maximum number of edits in one change.
pub const MAX_CHANGE_EDITS: usize = 128;
/// Maximum length of a region that a change sets.
pub const MAX_REGION_BYTES: usize = 64;
/// Upper bound on the size of an encoded [`SignedChange`] that a block may include.
pub const MAX_CHANGE_BYTES: usize =
    MAX_CHANGE_EDITS * (192 + MAX_REGION_BYTES) + MAX_VALIDATOR_COUNT / 8 + 128;
const MIN_STAKED_VALIDATORS: usize = 4;
/// JSON numbers are exact only up to this value.
const MAX_TOTAL_STAKE: u64 = 1 << 53;

/// The public keys of one validator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct ValidatorKeys {
    pub consensus_key: BlsPublicKey,
    pub possession_proof: BlsSignature,
    pub network_key: PublicKey,
}

/// One modification of the configuration.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields, tag = "type", rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Edit {
    /// Gives the next unused id to a validator without stake. A later change sets its stake.
    AddValidator { keys: ValidatorKeys, region: String },
    /// Retires the validator and its id for good.
    RemoveValidator { validator: ValidatorId },
    /// Sets a positive stake.
    SetStake { validator: ValidatorId, stake: u64 },
    /// Sets the region.
    SetRegion { validator: ValidatorId, region: String },
    /// Replaces the validator's keys, which revokes the previous ones.
    RotateKeys { validator: ValidatorId, keys: ValidatorKeys },
    /// Requires blocks of protocol `version` or later from the epoch's first height. An approval states
    /// that the validator's release supports it. Unless `is_forced`, the change needs approvals by
    /// five-sixths of stake and by three replicas of each shard.
    ActivateVersion { version: u16, is_forced: bool },
    /// Gives the next index to a currency whose treasury, an existing account, holds its whole supply.
    AddCurrency { currency: Currency },
    /// Replaces the controllers, which cancels every requested recovery. Freezes stay.
    SetControllers { controllers: Controllers },
}

impl Edit {
    /// Returns the keys that the edit introduces.
    pub fn find_new_keys(&self) -> Option<&ValidatorKeys> {
        match self {
            Self::AddValidator { keys, .. } | Self::RotateKeys { keys, .. } => Some(keys),
            _ => None,
        }
    }
}

/// The edits that lead from one epoch to the next.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Change {
    /// The epoch that the change starts. The validators of the preceding one approve it.
    pub epoch: u32,
    /// The last height whose block may include it.
    pub expiry_height: Height,
    /// Applied in order.
    #[borsh(deserialize_with = "read_bounded_list::<MAX_CHANGE_EDITS, _, _>")]
    pub edits: Vec<Edit>,
}

impl Change {
    /// Returns the hash that identifies the change.
    pub fn compute_hash(&self) -> Hash {
        Hash::from_value(HashDomain::Change, self)
    }

    /// Returns what a validator signs to approve the change.
    pub fn to_payload(&self) -> SigningPayload {
        SigningPayload::Change { change_hash: self.compute_hash() }
    }

    /// Returns the controllers that the change names. It then has no other edit.
    pub fn find_controllers(&self) -> Option<&Controllers> {
        self.edits.iter().find_map(|edit| match edit {
            Edit::SetControllers { controllers } => Some(controllers),
            _ => None,
        })
    }

    /// Returns whether the approvals must show that the network is ready for a new version.
    pub fn requires_readiness(&self) -> bool {
        self.edits.iter().any(|edit| matches!(edit, Edit::ActivateVersion { is_forced: false, .. }))
    }

    /// Returns the least stake, of `total_stake`, that must approve the change.
    pub fn compute_required_stake(&self, total_stake: u64) -> u64 {
        if self.requires_readiness() {
            total_stake - total_stake / 6
        } else {
            crate::validator_set::compute_quorum_stake(total_stake)
        }
    }
}

/// A change with the approvals of more than two-thirds of stake.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedChange {
    /// The change.
    pub change: Change,
    /// Signatures of [`Change::to_payload`], indexed by validator id.
    pub approvals: AggregateSignature,
}

/// The reason for which a change is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ChangeError {
    #[error("the change starts epoch {actual}, but the next epoch is {expected}")]
    Epoch { actual: u32, expected: u32 },
    #[error("the change has expiry_height {expiry_height}, below the next height {height}")]
    Expired { expiry_height: Height, height: Height },
    #[error("a change to epoch {epoch} is already pending")]
    Pending { epoch: u32 },
    #[error("the chain accepts no changes yet: they need a block of version 3")]
    Unsupported,
    #[error("the change has {edit_count} edits, expected 1 to {MAX_CHANGE_EDITS}")]
    EditCount { edit_count: usize },
    #[error("validator {validator} does not exist or has been removed")]
    UnknownValidator { validator: ValidatorId },
    #[error("all {MAX_VALIDATOR_COUNT} validator ids are used")]
    NoFreeId,
    #[error("region must have 1 to {MAX_REGION_BYTES} bytes and no control characters")]
    Region,
    #[error("the stake of validator {validator} must be positive; remove the validator instead")]
    ZeroStake { validator: ValidatorId },
    #[error("the total stake would exceed {MAX_TOTAL_STAKE}")]
    TotalStake,
    #[error(
        "{staked_count} validators would have stake, expected at least {MIN_STAKED_VALIDATORS}"
    )]
    ValidatorCount { staked_count: usize },
    #[error(
        "the new stakes can fill at most {max_seat_count} seats, but the genesis fixes committees at {seat_count}"
    )]
    SeatCount { seat_count: u16, max_seat_count: u16 },
    #[error("a new key of validator {validator} is malformed, already in use or revoked")]
    Key { validator: ValidatorId },
    #[error("the possession_proof in the edit at index {edit_index} is invalid")]
    PossessionProof { edit_index: usize },
    #[error(
        "the change {direction} {stake} of total_stake {total_stake} at several validators, but one step is limited to 10% or to one validator"
    )]
    StepSize { direction: &'static str, stake: u64, total_stake: u64 },
    #[error("validator {validator} would rise to a third of the stake or more")]
    StakeShare { validator: ValidatorId },
    #[error(
        "validator {validator} has acknowledged no recent block, so its stake cannot rise; start its node first"
    )]
    OfflineValidator { validator: ValidatorId },
    #[error(
        "the stake that acknowledges blocks would fall to {online_stake} of total_stake {total_stake}, which is not above 80%"
    )]
    OnlineStake { online_stake: u64, total_stake: u64 },
    #[error(
        "without the validators that get new keys, online_stake is {online_stake} of total_stake {total_stake}, so the chain would halt if they are not running with them; start the stopped validators or lower the rekeyed stake first"
    )]
    RotationQuorum { online_stake: u64, total_stake: u64 },
    #[error("shard {shard} would keep no replica that acknowledges blocks with its present keys")]
    LastReplica { shard: ShardId },
    #[error(
        "shard {shard} would stop, with {replica_count} of the {required_count} online replicas that it needs and no validator that has room for it; add a validator first, and give it stake in this change"
    )]
    NoSuccessor { shard: ShardId, replica_count: usize, required_count: usize },
    #[error(
        "{retired_stake} of total_stake {total_stake} would have left since the certified snapshot of shard {shard}, above the limit of 10%; wait about {block_count} blocks for new snapshots"
    )]
    UncoveredSnapshot { shard: ShardId, retired_stake: u64, total_stake: u64, block_count: u64 },
    #[error("version {version} must exceed the chain's version {current}")]
    Version { version: u16, current: u16 },
    #[error(
        "validators with ready_stake {ready_stake} of total_stake {total_stake} approve the new version, expected five-sixths"
    )]
    ReadyStake { ready_stake: u64, total_stake: u64 },
    #[error(
        "{ready_count} replicas of shard {shard} approve the new version, expected {required_count}"
    )]
    ReadyReplicas { shard: ShardId, ready_count: usize, required_count: usize },
    #[error(transparent)]
    Currency(GenesisError),
    #[error(transparent)]
    Controllers(GenesisError),
    #[error("a change that names controllers must have no other edit")]
    CombinedControllers,
    #[error("the treasury account {treasury} has not been opened")]
    UnknownTreasury { treasury: AccountId },
    #[error(
        "with these currencies, mandatory credits can need a witness of {required_bytes} bytes, but max_witness_bytes is {max_witness_bytes}"
    )]
    WitnessLimit { required_bytes: usize, max_witness_bytes: u32 },
    #[error("approvals: {0}")]
    Approvals(#[from] CertificateError),
}

/// The validators and currencies of one epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochConfig {
    /// Number of the epoch. The genesis set is epoch 0.
    pub epoch: u32,
    /// The first height that these validators sign, or 0 for the genesis set.
    pub first_height: Height,
    /// Indexed by id. `shards` stays as in the genesis, and is empty for an added validator.
    pub members: Vec<GenesisValidator>,
    /// The removed validators. They have no stake, and their signatures are invalid.
    pub retired: BTreeSet<ValidatorId>,
    /// The lowest protocol version of the epoch's blocks, or 0. A release may not know it yet.
    pub min_version: u16,
    /// Indexed by id.
    pub currencies: Vec<Currency>,
}

impl EpochConfig {
    /// Returns whether `validator` exists and is not retired.
    pub fn is_member(&self, validator: ValidatorId) -> bool {
        validator.as_index() < self.members.len() && !self.retired.contains(&validator)
    }

    /// Iterates over the ids of the validators that are not retired.
    pub fn iter_validators(&self) -> impl Iterator<Item = ValidatorId> + Clone {
        (0..self.members.len() as u16).map(ValidatorId).filter(|id| !self.retired.contains(id))
    }

    /// Returns the stake of `validator`, which is 0 for an unknown id.
    pub fn get_stake(&self, validator: ValidatorId) -> u64 {
        self.members.get(validator.as_index()).map_or(0, |member| member.stake)
    }

    /// Returns the sum of all stakes.
    pub fn sum_total_stake(&self) -> u64 {
        self.members.iter().map(|member| member.stake).fold(0, u64::saturating_add)
    }

    /// Returns the configuration that `change` starts at `first_height`. It checks neither the
    /// signatures nor the limits of one step, which depend on the chain state.
    pub fn apply_change(&self, change: &Change, first_height: Height) -> Result<Self, ChangeError> {
        let (epoch, edit_count) = (self.epoch.saturating_add(1), change.edits.len());
        if change.epoch != epoch {
            return Err(ChangeError::Epoch { actual: change.epoch, expected: epoch });
        }
        if !(1..=MAX_CHANGE_EDITS).contains(&edit_count) {
            return Err(ChangeError::EditCount { edit_count });
        }
        // This keeps the largest change within `MAX_CHANGE_BYTES`.
        if edit_count > 1 && change.find_controllers().is_some() {
            return Err(ChangeError::CombinedControllers);
        }
        let mut next = Self { epoch, first_height, ..self.clone() };
        for edit in &change.edits {
            // Checking both keeps a revoked key from returning in the same change.
            if let Some(keys) = edit.find_new_keys()
                && (!keys.network_key.is_usable() || self.uses_key(keys) || next.uses_key(keys))
            {
                let validator = match *edit {
                    Edit::RotateKeys { validator, .. } => validator,
                    _ => ValidatorId(next.members.len() as u16),
                };
                return Err(ChangeError::Key { validator });
            }
            next.apply_edit(self, edit)?;
        }
        validate_currencies(&next.currencies).map_err(ChangeError::Currency)?;
        let staked_count = next.members.iter().filter(|member| member.stake > 0).count();
        if staked_count < MIN_STAKED_VALIDATORS {
            return Err(ChangeError::ValidatorCount { staked_count });
        }
        if next.sum_total_stake() > MAX_TOTAL_STAKE {
            return Err(ChangeError::TotalStake);
        }
        Ok(next)
    }

    fn uses_key(&self, keys: &ValidatorKeys) -> bool {
        self.members.iter().any(|member| {
            member.consensus_key == keys.consensus_key || member.network_key == keys.network_key
        })
    }

    fn apply_edit(&mut self, previous: &Self, edit: &Edit) -> Result<(), ChangeError> {
        match *edit {
            Edit::AddValidator { ref keys, ref region } => {
                if self.members.len() == MAX_VALIDATOR_COUNT {
                    return Err(ChangeError::NoFreeId);
                }
                self.members.push(GenesisValidator {
                    consensus_key: keys.consensus_key,
                    possession_proof: keys.possession_proof,
                    network_key: keys.network_key,
                    stake: 0,
                    region: validate_region(region)?,
                    shards: Vec::new(),
                });
            }
            Edit::RemoveValidator { validator } => {
                self.find_editable_member(previous, validator)?.stake = 0;
                self.retired.insert(validator);
            }
            Edit::SetStake { validator, stake: 0 } => {
                return Err(ChangeError::ZeroStake { validator });
            }
            Edit::SetStake { validator, stake } => {
                self.find_editable_member(previous, validator)?.stake = stake;
            }
            Edit::SetRegion { validator, ref region } => {
                self.find_editable_member(previous, validator)?.region = validate_region(region)?;
            }
            Edit::RotateKeys { validator, ref keys } => {
                let member = self.find_editable_member(previous, validator)?;
                (member.consensus_key, member.possession_proof, member.network_key) =
                    (keys.consensus_key, keys.possession_proof, keys.network_key);
            }
            Edit::ActivateVersion { version, .. } => {
                self.min_version = self.min_version.max(version)
            }
            Edit::AddCurrency { ref currency } => self.currencies.push(currency.clone()),
            // The encoding of a configuration is that of version 3, so `ChainSpec` keeps these.
            Edit::SetControllers { .. } => {}
        }
        Ok(())
    }

    fn find_editable_member(
        &mut self,
        previous: &Self,
        validator: ValidatorId,
    ) -> Result<&mut GenesisValidator, ChangeError> {
        if !(previous.is_member(validator) && self.is_member(validator)) {
            return Err(ChangeError::UnknownValidator { validator });
        }
        Ok(&mut self.members[validator.as_index()])
    }
}

fn validate_region(region: &str) -> Result<String, ChangeError> {
    let is_valid =
        (1..=MAX_REGION_BYTES).contains(&region.len()) && !region.contains(char::is_control);
    is_valid.then(|| region.to_owned()).ok_or(ChangeError::Region)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode, encode};

    #[test]
    fn decodes_at_most_the_permitted_number_of_edits() {
        let decode_edits = |edit_count| {
            let edits = vec![Edit::RemoveValidator { validator: ValidatorId(0) }; edit_count];
            let bytes = encode(&Change { epoch: 1, expiry_height: Height(1), edits });
            decode::<Change>(&bytes).map(|change| change.edits.len()).map_err(|error| error.0)
        };
        assert_eq!(decode_edits(MAX_CHANGE_EDITS), Ok(MAX_CHANGE_EDITS));
        let expected = "the list has 129 elements, expected at most 128";
        assert_eq!(decode_edits(MAX_CHANGE_EDITS + 1), Err(expected.into()));
    }
}
