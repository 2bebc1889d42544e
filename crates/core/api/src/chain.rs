//! Blocks, chunks, shards, snapshots and checkpoints.

use basalt_types::{
    AccountId, Amount, BlockHeader, BlsSignature, ChunkPointer, Commit, DeclineReason, Hash,
    Height, PaymentSetSummary, Round, ShardId, ShardSummary, TransactionId, ValidatorId,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Encoded, TransactionJson, schema};

/// The latest finalized block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeadResponse {
    /// The hash of the genesis.
    #[schema(value_type = schema::Hash)]
    pub chain_id: Hash,
    /// Height of the block, at least 1.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The block hash.
    #[schema(value_type = schema::Hash)]
    pub hash: Hash,
    /// Scheduled start of the height, in milliseconds since the Unix epoch.
    pub timestamp_ms: u64,
    /// The block header.
    #[schema(value_type = schema::Encoded)]
    pub header: Encoded<BlockHeader>,
    /// The precommits that finalize `header`.
    #[schema(value_type = schema::Encoded)]
    pub commit: Encoded<Commit>,
}

/// A chunk as its block describes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct IncludedChunkJson {
    /// The shard.
    #[schema(value_type = u16)]
    pub shard: ShardId,
    /// The chunk hash.
    #[schema(value_type = schema::Hash)]
    pub hash: Hash,
    /// Root of the shard's trie after the chunk.
    #[schema(value_type = schema::Hash)]
    pub state_root: Hash,
    /// Number of accounts in the shard after the chunk.
    pub account_count: u32,
    /// Number of executed transactions, declined ones included.
    pub transaction_count: u32,
    /// Number of credits sent to other shards.
    pub outgoing_credit_count: u32,
    /// Number of blocks from the height at which the chunk executed to this block. The committee
    /// and the quorum follow from the seed and the bias level of that earlier height.
    #[serde(default)]
    pub delay_blocks: u8,
    /// Size of the committee.
    pub seat_count: u16,
    /// The region whose validators have no seats in the committee, if there is one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub skipped_region: Option<String>,
    /// Number of those seats that must endorse the chunk.
    pub quorum: u16,
    /// The committee as `[validator, seat count]` pairs, in the order of the draw. Empty in a
    /// version-1 block.
    #[schema(value_type = Vec<Vec<u16>>)]
    pub seats: Vec<(ValidatorId, u16)>,
    /// The validators in the certificate, in the same order. Empty in a version-1 block.
    #[schema(value_type = Vec<u16>)]
    pub signers: Vec<ValidatorId>,
    /// Number of validators in the certificate. One validator may hold several seats.
    pub endorser_count: u32,
    /// Size of the witness. Unverified: the producer, an aggregator or the proposer can falsify it.
    pub witness_bytes: u32,
    /// Time from the start of the height to the certificate, according to the proposer.
    pub certified_after_ms: u16,
}

/// A finalized block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockResponse {
    /// Position in the chain.
    #[schema(value_type = u64)]
    pub height: Height,
    /// Number of the validator set that signs the block.
    #[serde(default)]
    pub epoch: u32,
    /// The block hash.
    #[schema(value_type = schema::Hash)]
    pub hash: Hash,
    /// The block header.
    #[schema(value_type = schema::Encoded)]
    pub header: Encoded<BlockHeader>,
    /// This node's precommits that finalize `header`.
    #[schema(value_type = schema::Encoded)]
    pub commit: Encoded<Commit>,
    /// Hash of the preceding block, or the chain id at height 1.
    #[schema(value_type = schema::Hash)]
    pub parent_hash: Hash,
    /// Scheduled start of the height, in milliseconds since the Unix epoch.
    pub timestamp_ms: u64,
    /// The validator that built the block.
    #[schema(value_type = u16)]
    pub proposer: ValidatorId,
    /// The consensus round of this node's commit.
    #[schema(value_type = u32)]
    pub round: Round,
    /// Merkle root of the summaries of all shards.
    #[schema(value_type = schema::Hash)]
    pub shards_root: Hash,
    /// The seed from which this height's committees are drawn. Null in a version-1 block.
    #[schema(value_type = Option<schema::Hash>)]
    pub seed: Option<Hash>,
    /// Rises with each recent block that lacks `seed_reveal`. Quorums rise with it.
    pub seed_bias_level: u16,
    /// The base proposer's contribution to the seed of `height + 2`, in hexadecimal. Null if another
    /// validator built the block.
    #[schema(value_type = Option<String>)]
    pub seed_reveal: Option<BlsSignature>,
    /// The included chunks, in shard order.
    pub chunks: Vec<IncludedChunkJson>,
    /// The shards without a chunk in this block.
    #[schema(value_type = Vec<u16>)]
    pub omitted_shards: Vec<ShardId>,
}

/// A block in compact form. Lists of chunk values are indexed by shard, with null for an omission.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockSummary {
    /// Position in the chain.
    #[schema(value_type = u64)]
    pub height: Height,
    /// Scheduled start of the height, in milliseconds since the Unix epoch.
    pub timestamp_ms: u64,
    /// The consensus round of this node's commit.
    #[schema(value_type = u32)]
    pub round: Round,
    /// Number of executed transactions.
    pub transaction_counts: Vec<Option<u32>>,
    /// Number of blocks from the height at which the chunk executed to this block.
    #[serde(default)]
    pub delay_blocks: Vec<Option<u8>>,
    /// Size of the witness. Unverified: the producer, an aggregator or the proposer can falsify it.
    pub witness_bytes: Vec<Option<u32>>,
    /// Time from the start of the height to the certificate, according to the proposer.
    pub certified_after_ms: Vec<Option<u16>>,
    /// The validators whose acknowledgement of the parent block is not in this block. Null if it
    /// has no acknowledgements.
    #[schema(value_type = Option<Vec<u16>>)]
    pub absent_validators: Option<Vec<ValidatorId>>,
}

/// Consecutive blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockRangeResponse {
    /// The finalized height of the answer.
    #[schema(value_type = u64)]
    pub height: Height,
    /// Ascending and without gaps. Empty if `from_height` is above `height`.
    pub blocks: Vec<BlockSummary>,
}

/// Consecutive block headers, without commits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeaderRangeResponse {
    /// Descending from `to_height`, so each one is the parent of the preceding one.
    #[schema(value_type = Vec<String>)]
    pub headers: Vec<Encoded<BlockHeader>>,
}

/// The sum of one batch's transfers to one account in one currency.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CreditJson {
    /// The recipient.
    #[schema(value_type = schema::AccountId)]
    pub account: AccountId,
    /// The currency code.
    pub currency: String,
    /// Minor units.
    #[schema(value_type = schema::Amount)]
    pub amount: Amount,
}

/// The credits from one chunk of another shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReceiptBatchJson {
    /// Shard of the senders.
    #[schema(value_type = u16)]
    pub source_shard: ShardId,
    /// Height of the block whose chunk debited the senders. Absent if no node retains that block.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub debit_height: Option<Height>,
    /// Height at which that chunk executed: up to 2 below `debit_height`.
    #[serde(default)]
    #[schema(value_type = u64)]
    pub execution_height: Height,
    /// Those that this chunk applied, sorted by account and currency.
    pub credits: Vec<CreditJson>,
    /// Whether later chunks apply further credits of the batch.
    #[serde(default)]
    pub is_partial: bool,
}

/// A transaction of a chunk, with its outcome.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ExecutedTransaction {
    /// The transaction's id.
    #[schema(value_type = schema::TransactionId)]
    pub id: TransactionId,
    /// The signed transaction.
    pub transaction: TransactionJson,
    /// Present if the transaction was declined. Otherwise it was applied.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::DeclineReason>)]
    pub decline_reason: Option<DeclineReason>,
    /// The index, from 0, of the leg that caused the decline.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub declined_leg: Option<u8>,
    /// The account that the transaction opened.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::AccountId>)]
    pub opened_account: Option<AccountId>,
}

/// A finalized chunk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChunkResponse {
    /// The shard.
    #[schema(value_type = u16)]
    pub shard: ShardId,
    /// Height of the block that includes the chunk.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The chunk hash.
    #[schema(value_type = schema::Hash)]
    pub hash: Hash,
    /// Height of the shard's preceding chunk, or 0.
    #[schema(value_type = u64)]
    pub previous_height: Height,
    /// Root of the shard's trie after the chunk.
    #[schema(value_type = schema::Hash)]
    pub state_root: Hash,
    /// Credits from other shards, applied before the transactions.
    pub applied_batches: Vec<ReceiptBatchJson>,
    /// In execution order. A transfer within the shard is credited with its debit.
    pub transactions: Vec<ExecutedTransaction>,
}

/// One shard as of a finalized block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ShardOverview {
    /// The shard.
    #[schema(value_type = u16)]
    pub shard: ShardId,
    /// Root of the shard's trie.
    #[schema(value_type = schema::Hash)]
    pub state_root: Hash,
    /// Number of accounts.
    pub account_count: u32,
    /// Height of the latest included chunk, or 0.
    #[schema(value_type = u64)]
    pub last_chunk_height: Height,
    /// Number of credit batches that the shard has yet to apply.
    pub inbox_batch_count: u32,
    /// Number of credits in those batches.
    pub inbox_credit_count: u32,
    /// Whether transfers to the shard are suspended because its recent chunks were omitted.
    pub is_stalled: bool,
    /// The account that may freeze and recover the shard's accounts, if the chain has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::AccountId>)]
    pub controller: Option<AccountId>,
    /// The validators that store the shard now.
    #[serde(default)]
    #[schema(value_type = Vec<u16>)]
    pub replicas: Vec<ValidatorId>,
    /// The validators that sync the shard in order to become its replicas.
    #[serde(default)]
    #[schema(value_type = Vec<u16>)]
    pub learners: Vec<ValidatorId>,
    /// Height of the snapshot from which the shard recovers if all its replicas lose their disks.
    /// Null while the shard is unprotected.
    #[serde(default)]
    #[schema(value_type = Option<u64>)]
    pub certified_snapshot_height: Option<Height>,
}

/// All shards as of a finalized block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ShardListResponse {
    /// The finalized height of the answer.
    #[schema(value_type = u64)]
    pub height: Height,
    /// In shard order.
    pub shards: Vec<ShardOverview>,
}

/// A complete snapshot of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotJson {
    /// Height of the last chunk that the snapshot includes, or 0 for the genesis state.
    #[schema(value_type = u64)]
    pub height: Height,
    /// Hash of that chunk.
    #[schema(value_type = schema::Hash)]
    pub chunk_hash: Hash,
    /// Root of the shard's trie.
    #[schema(value_type = schema::Hash)]
    pub state_root: Hash,
    /// Number of accounts.
    pub account_count: u32,
    /// The encoded summary of the payment set, in hexadecimal. Release 0.1.0 omits it.
    #[serde(default)]
    #[schema(value_type = String, required = true)]
    pub payments: Encoded<PaymentSetSummary>,
    /// Number of open holds. Release 0.4.0 omits it.
    #[serde(default)]
    pub hold_count: u32,
    /// Number of parts.
    pub part_count: u32,
}

impl SnapshotJson {
    /// Returns the summary that the parts verify against.
    pub fn to_summary(&self) -> ShardSummary {
        let last_chunk = ChunkPointer { height: self.height, hash: self.chunk_hash };
        ShardSummary {
            state_root: self.state_root,
            account_count: self.account_count,
            last_chunk,
            payments: self.payments.0,
            hold_count: self.hold_count,
        }
    }
}

/// The snapshots that one replica of a shard retains.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotListResponse {
    /// The shard.
    #[schema(value_type = u16)]
    pub shard: ShardId,
    /// In ascending order of height.
    pub snapshots: Vec<SnapshotJson>,
    /// The `to_height` that lists the older ones. Absent if there are none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub next_to_height: Option<Height>,
}

/// The checkpoints that a node retains.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CheckpointListResponse {
    /// In ascending order.
    #[schema(value_type = Vec<u64>)]
    pub heights: Vec<Height>,
    /// The `to_height` that lists the older ones. Absent if there are none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub next_to_height: Option<Height>,
}
