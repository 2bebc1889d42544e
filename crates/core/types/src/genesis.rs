//! The genesis: everything that defines a chain. Its hash is the chain id.

use std::{collections::BTreeSet, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::read_value;
use crate::{
    AccountId, Amount, BlsPublicKey, BlsSignature, Controllers, Feature, Hash, HashDomain,
    ProtocolVersion, PublicKey, ShardId, ValidatorId,
};

/// Version of a new genesis.
pub const GENESIS_VERSION: ProtocolVersion = ProtocolVersion::LATEST;
/// One hour: the default `payment_id_window_ms`, and that of every chain with a version-1 genesis.
pub const DEFAULT_PAYMENT_ID_WINDOW_MS: u64 = 3_600_000;
/// The lowest `max_expiry_blocks`. A signature for this many blocks can execute in the next two.
pub const MIN_EXPIRY_BLOCKS: u32 = 4;
const MIN_PAYMENT_ID_WINDOW_MS: u64 = 1000;
const MAX_PAYMENT_ID_WINDOW_MS: u64 = 24 * 3_600_000;
/// The default `repair_after_blocks`, and that of every chain with an older genesis.
const DEFAULT_REPAIR_AFTER_BLOCKS: u64 = 600;
/// The default `min_applied_credits` and `max_batch_credits`.
pub const DEFAULT_CREDIT_LIMIT: u16 = 12_288;
/// Maximum number of shards.
pub const MAX_SHARD_COUNT: usize = 1024;
/// Maximum number of validators.
pub const MAX_VALIDATOR_COUNT: usize = 16_384;
/// Maximum number of currencies. It bounds the size of a leaf.
pub const MAX_CURRENCY_COUNT: usize = 32;
/// Maximum number of accounts in one shard. It bounds the depth of the trie.
pub const MAX_ACCOUNTS_PER_SHARD: u32 = 1 << 24;

/// Limits and timings that all validators must agree on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// Scheduled time between the starts of two heights.
    pub block_interval_ms: u32,
    /// Time from the start of a height until the proposer omits uncertified chunks.
    pub endorsement_timeout_ms: u32,
    /// A transaction may execute at heights `expiry_height - max_expiry_blocks ..= expiry_height`.
    pub max_expiry_blocks: u32,
    /// Maximum size of an encoded witness.
    pub max_witness_bytes: u32,
    /// Number of overdue credits that a chunk must apply. An inbox holds twice this number.
    pub min_applied_credits: u32,
    /// Maximum number of credits in one credit batch.
    pub max_batch_credits: u16,
    /// Absent exactly in a version-1 genesis. See [`Self::get_payment_id_window_ms`].
    #[borsh(serialize_with = "write_if_present")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payment_id_window_ms: Option<u64>,
    /// Present exactly from version 3 on. See [`Self::get_repair_after_blocks`].
    #[borsh(serialize_with = "write_if_present")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub repair_after_blocks: Option<u64>,
}

/// Writes no tag, because the genesis version or its length shows whether `value` is present.
fn write_if_present(
    value: &Option<impl BorshSerialize>,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    value.iter().try_for_each(|value| BorshSerialize::serialize(value, writer))
}

impl Parameters {
    /// Returns how long after its creation time a payment id can execute.
    pub fn get_payment_id_window_ms(&self) -> u64 {
        self.payment_id_window_ms.unwrap_or(DEFAULT_PAYMENT_ID_WINDOW_MS)
    }

    /// Returns the number of blocks without an acknowledgement after which a replica is replaced.
    pub fn get_repair_after_blocks(&self) -> u64 {
        self.repair_after_blocks.unwrap_or(DEFAULT_REPAIR_AFTER_BLOCKS)
    }

    /// Returns these parameters with exactly the fields that a genesis of `version` has.
    pub fn convert_to_version(&self, version: ProtocolVersion) -> Self {
        Self {
            payment_id_window_ms: version
                .has(Feature::PaymentIds)
                .then(|| self.get_payment_id_window_ms()),
            repair_after_blocks: version
                .has(Feature::ReplicaRepair)
                .then(|| self.get_repair_after_blocks()),
            ..*self
        }
    }
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            block_interval_ms: 1000,
            endorsement_timeout_ms: 600,
            max_expiry_blocks: 128,
            max_witness_bytes: 8 << 20,
            min_applied_credits: DEFAULT_CREDIT_LIMIT.into(),
            max_batch_credits: DEFAULT_CREDIT_LIMIT,
            payment_id_window_ms: Some(DEFAULT_PAYMENT_ID_WINDOW_MS),
            repair_after_blocks: Some(DEFAULT_REPAIR_AFTER_BLOCKS),
        }
    }
}

/// Number of seats that the whole stake is worth in a draw without replacement.
pub const TOTAL_STAKE_SEATS: u16 = 20_000;
/// Committees with more seats are drawn without replacement.
pub const MAX_INDEPENDENT_SEATS: u16 = 4096;

/// How validators, drawn in proportion to stake, fill the seats of a committee.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SeatDraw {
    /// Each draw fills one seat.
    WithReplacement,
    /// A validator is drawn at most once, and fills the seats that its stake is worth.
    WithoutReplacement,
}

/// Returns the seats that `stake` is worth in a draw without replacement. It rounds down, so no set
/// of validators holds more than its share of [`TOTAL_STAKE_SEATS`].
pub fn count_stake_seats(stake: u64, total_stake: u64) -> u16 {
    (u128::from(stake) * u128::from(TOTAL_STAKE_SEATS) / u128::from(total_stake)) as u16
}

/// Returns the highest `seat_count` that every draw from `validators` can fill.
pub fn compute_max_seat_count(validators: &[GenesisValidator]) -> u16 {
    let stakes = validators.iter().map(|validator| validator.stake);
    let total_stake = stakes.clone().fold(0, u64::saturating_add).max(1);
    let held_seats =
        stakes.map(|stake| count_stake_seats(stake, total_stake)).fold(0, u16::saturating_add);
    // A draw without replacement may leave out replicas with up to an eighth of the stake.
    held_seats.saturating_sub(TOTAL_STAKE_SEATS / 8).max(MAX_INDEPENDENT_SEATS)
}

/// A permitted committee size and the number of its seats that certify a chunk.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct CommitteeSize {
    pub seat_count: u16,
    pub quorum: u16,
}

impl CommitteeSize {
    /// Returns `seat_count` seats with the lowest quorum above two-thirds.
    pub const fn new(seat_count: u16) -> Self {
        let quorum = (2 * seat_count as u32 / 3 + 1) as u16;
        Self { seat_count, quorum }
    }

    /// Returns how the seats are filled.
    pub fn get_draw(self) -> SeatDraw {
        if self.seat_count <= MAX_INDEPENDENT_SEATS {
            SeatDraw::WithReplacement
        } else {
            SeatDraw::WithoutReplacement
        }
    }
}

/// A currency with a fixed supply.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Currency {
    /// 3 to 8 uppercase ASCII letters or digits.
    pub code: String,
    /// Number of decimal digits of the minor unit.
    pub decimals: u8,
    /// Sum of all balances and credits in flight. It is below 2^63, so no balance can overflow.
    pub supply: Amount,
    /// The account that holds the unissued supply.
    pub treasury: AccountId,
}

/// Checks the currencies of a genesis or of an epoch.
pub(crate) fn validate_currencies(currencies: &[Currency]) -> Result<(), GenesisError> {
    check_range("currency count", currencies.len(), 1, MAX_CURRENCY_COUNT as u64)?;
    let mut codes = BTreeSet::new();
    for Currency { code, decimals, supply, .. } in currencies {
        let is_well_formed = (3..=8).contains(&code.len())
            && code.bytes().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit());
        if !is_well_formed || !codes.insert(code) {
            return Err(GenesisError::CurrencyCode { code: code.clone() });
        }
        check_range("decimals", *decimals, 0, 18)?;
        check_range("supply", supply.0, 1, i64::MAX as u64)?;
    }
    Ok(())
}

/// A member of the validator set.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisValidator {
    /// Signs endorsements and votes.
    pub consensus_key: BlsPublicKey,
    /// Proves possession of `consensus_key`.
    pub possession_proof: BlsSignature,
    /// Authenticates connections, proposals and witness parts.
    pub network_key: PublicKey,
    /// Voting weight.
    pub stake: u64,
    /// Validators of one region have short round trips. Committees are safe with any labels.
    pub region: String,
    /// The shards that the validator stores, in ascending order.
    pub shards: Vec<ShardId>,
}

/// The opening state of one shard.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct GenesisShard {
    pub state_root: Hash,
    pub account_count: u32,
}

/// The definition of a chain.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// Version of the genesis format and of the rules at height 0.
    pub version: ProtocolVersion,
    /// Distinguishes chains that are otherwise equal.
    pub name: String,
    /// Limits and timings.
    pub parameters: Parameters,
    /// Committees must tolerate as much faulty stake as these sizes do together. A single size also
    /// fixes their length, and version 1 permits no others. In ascending order of `seat_count`.
    pub committee_sizes: Vec<CommitteeSize>,
    /// The first currencies, indexed by `CurrencyId`. [`crate::ChainSpec`] also has the added ones.
    pub currencies: Vec<Currency>,
    /// The registrar has one account per shard, with consecutive numbers from this one.
    pub first_registrar_account: AccountId,
    /// Indexed by `ShardId`.
    pub shards: Vec<GenesisShard>,
    /// Indexed by `ValidatorId`.
    pub validators: Vec<GenesisValidator>,
    /// Without them, no account can be frozen or recovered until a change names some. The encoding
    /// omits an absent value, so nothing may follow a genesis.
    #[borsh(serialize_with = "write_if_present")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub controllers: Option<Controllers>,
}

impl BorshDeserialize for Genesis {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (version, name): (ProtocolVersion, _) = read_value(reader)?;
        let parameters = Parameters {
            block_interval_ms: read_value(reader)?,
            endorsement_timeout_ms: read_value(reader)?,
            max_expiry_blocks: read_value(reader)?,
            max_witness_bytes: read_value(reader)?,
            min_applied_credits: read_value(reader)?,
            max_batch_credits: read_value(reader)?,
            payment_id_window_ms: version
                .has(Feature::PaymentIds)
                .then(|| read_value(reader))
                .transpose()?,
            repair_after_blocks: version
                .has(Feature::ReplicaRepair)
                .then(|| read_value(reader))
                .transpose()?,
        };
        let (committee_sizes, currencies, first_registrar_account, shards, validators) =
            read_value(reader)?;
        let mut remainder = Vec::new();
        if version.has(Feature::Controllers) {
            reader.read_to_end(&mut remainder)?;
        }
        let controllers =
            (!remainder.is_empty()).then(|| borsh::from_slice(&remainder)).transpose()?;
        Ok(Self {
            version,
            name,
            parameters,
            committee_sizes,
            currencies,
            first_registrar_account,
            shards,
            validators,
            controllers,
        })
    }
}

/// A genesis that defines no usable chain.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum GenesisError {
    #[error("{field} is {value}, expected {minimum} to {maximum}")]
    OutOfRange { field: &'static str, value: u128, minimum: u64, maximum: u64 },
    #[error(
        "version is {version}, but payment_id_window_ms must be set exactly from version 2 on, and repair_after_blocks from version 3 on"
    )]
    ParameterVersion { version: ProtocolVersion },
    #[error("currency code {code:?} must be unique and have 3 to 8 uppercase letters or digits")]
    CurrencyCode { code: String },
    #[error("validator {validator} has a malformed or duplicate key")]
    ValidatorKey { validator: ValidatorId },
    #[error("validator {validator} has an invalid possession_proof")]
    PossessionProof { validator: ValidatorId },
    #[error(
        "validator {validator} must list existing shards in ascending order, and not all shards"
    )]
    ValidatorShards { validator: ValidatorId },
    #[error("shard {shard} has {replica_count} replicas, expected at least 2")]
    ReplicaCount { shard: ShardId, replica_count: usize },
    #[error(
        "the controller of shard {shard} is {account}, expected an opened account of that shard"
    )]
    Controller { shard: ShardId, account: AccountId },
    #[error("version is {version}, but controllers require version 5")]
    ControllerVersion { version: ProtocolVersion },
}

pub(crate) fn check_range(
    field: &'static str,
    value: impl TryInto<u128>,
    minimum: u64,
    maximum: u64,
) -> Result<(), GenesisError> {
    let value = value.try_into().unwrap_or(u128::MAX);
    if value < minimum.into() || value > maximum.into() {
        return Err(GenesisError::OutOfRange { field, value, minimum, maximum });
    }
    Ok(())
}

impl Genesis {
    /// Returns the id that every signature of this chain covers.
    pub fn compute_chain_id(&self) -> Hash {
        Hash::from_value(HashDomain::Genesis, self)
    }

    /// Checks every rule except the proofs of possession.
    pub fn validate(&self) -> Result<(), GenesisError> {
        if self.parameters != self.parameters.convert_to_version(self.version) {
            return Err(GenesisError::ParameterVersion { version: self.version });
        }
        check_range("shard count", self.shards.len(), 2, MAX_SHARD_COUNT as u64)?;
        for shard in &self.shards {
            check_range("account_count", shard.account_count, 1, MAX_ACCOUNTS_PER_SHARD.into())?;
        }
        let account_count: u64 =
            self.shards.iter().map(|shard| u64::from(shard.account_count)).sum();
        let last_start = account_count - self.shards.len() as u64;
        check_range("first_registrar_account", self.first_registrar_account.0, 0, last_start)?;
        self.validate_parameters()?;
        validate_currencies(&self.currencies)?;
        self.validate_validators()?;
        if let Some(controllers) = &self.controllers {
            if !self.version.has(Feature::Controllers) {
                return Err(GenesisError::ControllerVersion { version: self.version });
            }
            controllers
                .validate(&Vec::from_iter(self.shards.iter().map(|shard| shard.account_count)))?;
        }
        self.validate_committee_sizes()
    }

    /// Checks every proof of possession, at about 1 ms per validator.
    pub fn verify_possession_proofs(&self) -> Result<(), GenesisError> {
        let is_invalid = |validator: &GenesisValidator| {
            !validator.consensus_key.verify_possession(&validator.possession_proof)
        };
        match self.validators.iter().position(is_invalid) {
            Some(index) => {
                Err(GenesisError::PossessionProof { validator: ValidatorId(index as u16) })
            }
            None => Ok(()),
        }
    }

    fn validate_parameters(&self) -> Result<(), GenesisError> {
        let parameters = &self.parameters;
        let interval_ms = u64::from(parameters.block_interval_ms);
        check_range("block_interval_ms", interval_ms, 10, 60_000)?;
        check_range("endorsement_timeout_ms", parameters.endorsement_timeout_ms, 1, interval_ms)?;
        let min_expiry_blocks = MIN_EXPIRY_BLOCKS.into();
        check_range("max_expiry_blocks", parameters.max_expiry_blocks, min_expiry_blocks, 4096)?;
        check_range("repair_after_blocks", parameters.get_repair_after_blocks(), 4, 1 << 32)?;
        check_range("max_witness_bytes", parameters.max_witness_bytes, 1 << 12, 8 << 20)?;
        check_range(
            "payment_id_window_ms",
            parameters.get_payment_id_window_ms(),
            MIN_PAYMENT_ID_WINDOW_MS,
            MAX_PAYMENT_ID_WINDOW_MS,
        )?;
        let min_applied_credits = u64::from(parameters.min_applied_credits);
        check_range(
            "min_applied_credits",
            min_applied_credits,
            2 * self.shards.len() as u64,
            1 << 15,
        )?;
        check_range("max_batch_credits", parameters.max_batch_credits, 1, min_applied_credits)
    }

    fn validate_committee_sizes(&self) -> Result<(), GenesisError> {
        check_range("committee_sizes length", self.committee_sizes.len(), 1, 8)?;
        let max_seat_count = compute_max_seat_count(&self.validators);
        let mut min_seat_count = 1;
        for size in &self.committee_sizes {
            let seat_count = u64::from(size.seat_count);
            check_range("seat_count", seat_count, min_seat_count, max_seat_count.into())?;
            check_range("quorum", size.quorum, 2 * seat_count / 3 + 1, seat_count)?;
            min_seat_count = seat_count + 1;
        }
        Ok(())
    }

    fn validate_validators(&self) -> Result<(), GenesisError> {
        check_range("validator count", self.validators.len(), 4, MAX_VALIDATOR_COUNT as u64)?;
        let (mut consensus_keys, mut network_keys) = (BTreeSet::new(), BTreeSet::new());
        let mut replica_counts = vec![0; self.shards.len()];
        for (index, entry) in self.validators.iter().enumerate() {
            let validator = ValidatorId(index as u16);
            check_range("stake", entry.stake, 1, u64::MAX)?;
            if !consensus_keys.insert(entry.consensus_key)
                || !network_keys.insert(entry.network_key)
                || !entry.network_key.is_usable()
            {
                return Err(GenesisError::ValidatorKey { validator });
            }
            if entry.shards.len() >= self.shards.len()
                || !entry.shards.is_sorted_by(|left, right| left < right)
                || entry.shards.iter().any(|shard| shard.as_index() >= self.shards.len())
            {
                return Err(GenesisError::ValidatorShards { validator });
            }
            entry.shards.iter().for_each(|shard| replica_counts[shard.as_index()] += 1);
        }
        // JSON numbers are exact only below 2^53.
        let total_stake: u128 = self.validators.iter().map(|entry| u128::from(entry.stake)).sum();
        check_range("total stake", total_stake, 1, 1 << 53)?;
        match replica_counts.iter().position(|&count| count < 2) {
            Some(index) => Err(GenesisError::ReplicaCount {
                shard: ShardId(index as u16),
                replica_count: replica_counts[index],
            }),
            None => Ok(()),
        }
    }
}
