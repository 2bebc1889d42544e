//! Validator sets, the proofs that link them, and changes.

use basalt_types::{
    AggregateSignature, BlsPublicKey, Change, Currency, EpochProof, Hash, Height, ShardId,
    ValidatorId,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Encoded, schema};

/// Parameters for reading epoch proofs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EpochQuery {
    /// The latest epoch that the client knows. The default is 0, the genesis set.
    #[serde(default)]
    pub after: u32,
}

/// The start of one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EpochJson {
    /// The first height that its validators sign.
    #[schema(value_type = u64)]
    pub first_height: Height,
    /// The epoch's number, and the edits that yield its validators.
    #[schema(value_type = Object)]
    pub change: Change,
    /// The preceding epoch's last header with its commit, and the change to which it commits.
    #[schema(value_type = schema::Encoded)]
    pub proof: Encoded<EpochProof>,
}

impl From<EpochProof> for EpochJson {
    fn from(proof: EpochProof) -> Self {
        let first_height = proof.last_header.header.height.next();
        Self { first_height, change: proof.change.clone(), proof: Encoded(proof) }
    }
}

/// Consecutive epochs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EpochListResponse {
    /// Ascending from `after + 1`. A list of 64 may be incomplete.
    pub epochs: Vec<EpochJson>,
}

/// One validator id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorJson {
    /// The id, which is never reused.
    #[schema(value_type = u16)]
    pub id: ValidatorId,
    /// Voting weight.
    pub stake: u64,
    /// The failure domain.
    pub region: String,
    /// The BLS key, in hexadecimal.
    #[schema(value_type = String)]
    pub consensus_key: BlsPublicKey,
    /// Whether a change has removed the validator.
    pub is_retired: bool,
    /// Whether the chain holds its acknowledgement of one of the latest 32 blocks.
    pub is_online: bool,
    /// The shards that need a retired validator until they have a newer certified snapshot, no earlier
    /// pending credit and other copies of its history. Empty once it is released, and null unless it
    /// is retired.
    #[serde(default)]
    #[schema(value_type = Option<Vec<u16>>)]
    pub dependent_shards: Option<Vec<ShardId>>,
    /// The history of a retired validator that others must confirm before its release. It is listed
    /// once nothing else is outstanding. Nodes before 0.4.0 omit it, and do not wait for that history.
    #[serde(default)]
    pub unconfirmed_history: Option<Vec<UnconfirmedHistoryJson>>,
}

/// History of which a retired validator may have the only copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnconfirmedHistoryJson {
    /// Null for the blocks.
    #[schema(value_type = Option<u16>)]
    pub shard: Option<ShardId>,
    /// The online validators that should have it and have not confirmed that.
    #[schema(value_type = Vec<u16>)]
    pub validators: Vec<ValidatorId>,
}

/// A change that a block has included, and whose epoch has not started.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PendingChangeJson {
    /// The change.
    #[schema(value_type = Object)]
    pub change: Change,
    /// The first height of its epoch. Null until over a third of stake has revealed a seed.
    #[schema(value_type = Option<u64>)]
    pub first_height: Option<Height>,
}

/// The validators that sign the block after `height`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorListResponse {
    /// The finalized height of the answer.
    #[schema(value_type = u64)]
    pub height: Height,
    /// Number of the set. The genesis set is 0.
    pub epoch: u32,
    /// Indexed by id.
    pub validators: Vec<ValidatorJson>,
    /// At most one change is pending.
    pub pending_change: Option<PendingChangeJson>,
    /// Estimate of the height by which every shard has a certified snapshot of this epoch, for which
    /// a further removal of stake may have to wait. Null once they have.
    #[schema(value_type = Option<u64>)]
    pub snapshot_renewal_height: Option<Height>,
}

/// The currencies at one height.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CurrencyListResponse {
    /// A finalized height. The list has exactly the currencies that exist there.
    #[serde(default)]
    #[schema(value_type = u64, required = true)]
    pub height: Height,
    /// In the order of their indexes, each with `code`, `decimals`, `supply` and `treasury`.
    #[schema(value_type = Vec<Object>)]
    pub currencies: Vec<Currency>,
}

/// The peer addresses that validators have announced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AddressListResponse {
    /// Each with `validator`, `sequence`, `address` and a `signature` by the validator's network key.
    #[schema(value_type = Vec<Object>)]
    pub records: Vec<basalt_types::AddressRecord>,
}

/// A change to submit or to check.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
#[serde(deny_unknown_fields)]
pub struct ChangeRequest {
    /// The hash of the genesis.
    #[schema(value_type = schema::Hash)]
    pub chain_id: Hash,
    /// The change.
    #[schema(value_type = Object)]
    pub change: Change,
    /// The signatures of over two-thirds of stake. Without them, the node only checks the change.
    #[serde(default)]
    #[schema(value_type = Option<schema::Encoded>)]
    pub approvals: Option<Encoded<AggregateSignature>>,
}

/// The progress of a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[derive(BorshSerialize, BorshDeserialize)]
pub enum ChangeState {
    /// The next block could include it with enough approvals.
    Valid,
    /// The node passes it to proposers. Repeat the request until the state advances.
    Accepted,
    /// A finalized block includes it.
    Pending,
    /// Its epoch has started.
    Active,
}

/// One node's unproved answer to a [`ChangeRequest`].
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
pub struct ChangeResponse {
    /// The progress.
    pub state: ChangeState,
    /// The first height of the change's epoch, once it is scheduled.
    #[schema(value_type = Option<u64>)]
    pub first_height: Option<Height>,
}
