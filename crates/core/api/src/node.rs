//! Diagnostics of one node. They are not ledger reads: their heights may trail the chain.

use std::ops::RangeInclusive;

use basalt_types::{Hash, Height, ShardId, ValidatorId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{HeightRange, schema};

/// Whether a node has stake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    /// Votes, endorses and produces.
    Validator,
    /// Follows finalized blocks and serves the API.
    Observer,
}

/// The local progress of a shard that the node stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StoredShardStatus {
    /// The shard.
    #[schema(value_type = u16)]
    pub shard: ShardId,
    /// Height of the node's state. Absent while the node syncs the shard.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub state_height: Option<Height>,
    /// First height of the most recent contiguous range of indexed history.
    #[schema(value_type = u64)]
    pub history_from_height: Height,
    /// Height of the latest indexed chunk.
    #[schema(value_type = u64)]
    pub history_to_height: Height,
}

/// What a node holds of one kind of record, as of a few seconds ago.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StoredHistory {
    /// `blocks`, `chunks`, `credit_details`, `snapshots` or `index`.
    pub kind: String,
    /// Absent for blocks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u16>)]
    pub shard: Option<ShardId>,
    /// The first height that the node should hold.
    #[schema(value_type = u64)]
    pub from_height: Height,
    /// The last height that it has checked.
    #[schema(value_type = u64)]
    pub to_height: Height,
    /// The ranges between those heights that it lacks, in ascending order. It holds all others.
    pub missing: Vec<HeightRange>,
}

impl StoredHistory {
    /// Describes the records at `heights`, except those in the ascending `gaps`.
    pub fn new(
        kind: &str,
        shard: Option<ShardId>,
        heights: RangeInclusive<Height>,
        gaps: Vec<RangeInclusive<Height>>,
    ) -> Self {
        let (from_height, to_height) = heights.into_inner();
        let missing =
            gaps.iter().map(|gap| HeightRange { first: *gap.start(), last: *gap.end() }).collect();
        Self { kind: kind.into(), shard, from_height, to_height, missing }
    }
}

/// The local condition of a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatusResponse {
    /// The software version.
    pub version: String,
    /// The hash of the genesis.
    #[schema(value_type = schema::Hash)]
    pub chain_id: Hash,
    /// Whether the node has stake.
    pub role: NodeRole,
    /// The node's id, unless it is an observer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u16>)]
    pub validator: Option<ValidatorId>,
    /// The region whose replicas the node prefers.
    pub region: String,
    /// Whether the node has caught up, as `/readyz` reports.
    pub is_ready: bool,
    /// The protocol's description of its activity, for operators.
    pub phase: String,
    /// Number of peers with an open connection.
    pub connected_peer_count: u32,
    /// The other validators without an open connection to this node and, while it gets no blocks,
    /// those that do not answer it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<u16>>)]
    pub unreachable_validators: Option<Vec<ValidatorId>>,
    /// Whether the node has just queried every validator without getting a new block. Otherwise
    /// `unreachable_validators` may lack suspended ones. Requests for the status start such a query.
    #[serde(default)]
    pub has_probed_validators: bool,
    /// The latest finalized height that the node knows.
    #[schema(value_type = u64)]
    pub head_height: Height,
    /// The number of the validator set that signs the next block.
    #[serde(default)]
    pub epoch: u32,
    /// The oldest block that the node retains.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub first_block_height: Option<Height>,
    /// The shards that the node stores.
    pub shards: Vec<StoredShardStatus>,
    /// The history that the node holds and lacks.
    #[serde(default)]
    pub history: Vec<StoredHistory>,
}
