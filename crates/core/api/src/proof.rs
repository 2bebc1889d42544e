//! Proofs that a client can verify from the genesis alone.

use std::io::{self, Read, Write};

use basalt_runtime::{Account, InboxProof};
use basalt_types::{
    BlockHeader, ChunkHeader, Commit, Hash, Outcome, ProtocolVersion, ShardId, ShardSummary,
    Transaction,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AccountHistoryProof, Encoded, schema};

/// Proves the summary of one shard as of a finalized block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ShardProof {
    /// The block header.
    #[schema(value_type = schema::Encoded)]
    pub header: Encoded<BlockHeader>,
    /// The precommits that finalize `header`.
    #[schema(value_type = schema::Encoded)]
    pub commit: Encoded<Commit>,
    /// The shard's state root, account count and latest chunk.
    #[schema(value_type = schema::Encoded)]
    pub summary: Encoded<ShardSummary>,
    /// Merkle path from `summary` to the header's `shards_root`.
    #[schema(value_type = Vec<schema::Hash>)]
    pub path: Vec<Hash>,
    /// Commits to the counted batches that the shard has not applied. Present from version 5 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Hash>)]
    pub inbox_root: Option<Hash>,
}

impl BorshSerialize for ShardProof {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { header, commit, summary, path, inbox_root } = self;
        BorshSerialize::serialize(&(header, commit, summary, path), writer)?;
        header.0.version.write_field(ProtocolVersion::V5, inbox_root, writer)
    }
}

impl BorshDeserialize for ShardProof {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (header, commit, summary, path): (Encoded<BlockHeader>, _, _, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let inbox_root = header.0.version.read_field(ProtocolVersion::V5, reader)?;
        Ok(Self { header, commit, summary, path, inbox_root })
    }
}

/// Proves an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountProof {
    /// Proves the state root.
    pub shard: ShardProof,
    /// The key, used nonces and balances.
    #[schema(value_type = schema::Encoded)]
    pub account: Encoded<Account>,
    /// Merkle path from the account to the state root.
    #[schema(value_type = Vec<schema::Hash>)]
    pub path: Vec<Hash>,
    /// The shard's counted batches, whose credits the balances include. Absent if there are none,
    /// or if the request named their root.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Encoded>)]
    pub inbox: Option<Encoded<InboxProof>>,
    /// Replaces `inbox` at a past height: the account's history without any height after that one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Encoded>)]
    pub history: Option<Encoded<AccountHistoryProof>>,
}

/// Proves that a finalized block includes a chunk.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
pub struct ChunkProof {
    /// Proves the hash of the shard's latest chunk.
    pub shard: ShardProof,
    /// The header with that hash.
    #[schema(value_type = schema::Encoded)]
    pub chunk_header: Encoded<ChunkHeader>,
}

/// Proves the outcome of a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransactionProof {
    /// The chunk that executed the transaction.
    pub debit: ChunkProof,
    /// The signed fields.
    #[schema(value_type = schema::Encoded)]
    pub transaction: Encoded<Transaction>,
    /// The recorded outcome.
    #[schema(value_type = schema::Encoded)]
    pub outcome: Encoded<Outcome>,
    /// Position of the transaction in the chunk.
    pub index: u32,
    /// Merkle path from the outcome to the chunk's `outcomes_root`.
    #[schema(value_type = Vec<schema::Hash>)]
    pub path: Vec<Hash>,
    /// For a credited cross-shard transfer, the destination's chunk that counts or covers its batch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub credit: Option<ChunkProof>,
    /// The same for each further destination of a payment.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub further_credits: Vec<ChunkProof>,
}

impl TransactionProof {
    /// Iterates over the destinations' chunks.
    pub fn iter_credits(&self) -> impl Iterator<Item = &ChunkProof> {
        self.credit.iter().chain(&self.further_credits)
    }

    /// Iterates over the destinations' chunks, and then the sender's.
    pub fn iter_chunks(&self) -> impl Iterator<Item = &ChunkProof> {
        self.iter_credits().chain([&self.debit])
    }
}

/// An executed transaction at its position in a chunk.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
pub struct OutcomeLeaf {
    /// Position of the transaction in the chunk.
    pub index: u32,
    /// The signed fields.
    #[schema(value_type = schema::Encoded)]
    pub transaction: Encoded<Transaction>,
    /// The recorded outcome.
    #[schema(value_type = schema::Encoded)]
    pub outcome: Encoded<Outcome>,
}

/// Proves the outcomes of several transactions of one chunk.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
pub struct OutcomesProof {
    /// The chunk that executed the transactions.
    pub chunk: ChunkProof,
    /// In ascending order of `index`.
    pub leaves: Vec<OutcomeLeaf>,
    /// Merkle multiproof from `leaves` to the chunk's `outcomes_root`.
    #[schema(value_type = Vec<schema::Hash>)]
    pub path: Vec<Hash>,
}

/// Proves that payment ids of one shard are unused.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
pub struct AbsenceProof {
    /// The shard.
    #[schema(value_type = u16)]
    pub shard_id: ShardId,
    /// Proves the payment set at the height of the response, or at a later one. For ids that
    /// have been pruned, it proves an earlier set, from after the end of their window.
    pub shard: ShardProof,
    /// The set's multiproof of all requested payments of the shard, used or not.
    #[serde(with = "hex::serde::no_prefix")]
    #[schema(value_type = schema::Encoded)]
    pub records: Vec<u8>,
}

/// Proves the statuses of any number of payments. Payments of one chunk share its proof.
#[derive(
    Default,
    Clone,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    ToSchema,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct PaymentsProof {
    /// The chunks that executed the payments.
    pub chunks: Vec<OutcomesProof>,
    /// The destinations' chunks that cover the batches of credited cross-shard transfers.
    pub credits: Vec<ChunkProof>,
    /// For each shard with `pending` or `expired` payments, the proofs that they are unused.
    pub absences: Vec<AbsenceProof>,
}
