//! Requests and proofs of an account's or a shard's history, from the first block with records on.
//!
//! The responses have only a binary encoding. Each covers whole heights, and one finalized *anchor*
//! header authenticates all of it.

use std::io::{self, Read, Write};

use basalt_ledger::RecordProof;
use basalt_runtime::InboxProof;
use basalt_types::{
    BlockHistory, ChainSpec, Chunk, ChunkHistory, CreditDetails, FinalizedHeader, Hash, HashDomain,
    Height, Outcome, Transaction,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use crate::limits::{DEFAULT_STATEMENT_ENTRIES, MAX_STATEMENT_ENTRIES};
use crate::{ShardProof, StatementOrder};

/// Proves some leaves of an anchor's `history_root`.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryProof {
    /// Height of the first leaf. Earlier blocks have no records.
    pub first_height: Height,
    /// At least one, in ascending order of height.
    pub blocks: Vec<BlockHistory>,
    /// Merkle multiproof of `blocks`.
    pub path: Vec<Hash>,
}

/// Proves that a block of a [`HistoryProof`] includes a chunk of one shard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkEntry {
    /// Height of the block.
    pub height: Height,
    /// The shard's leaf in that block.
    pub chunk: ChunkHistory,
    /// Merkle path from `chunk` to the block's `chunks_root`.
    pub path: Vec<Hash>,
}

/// One transfer of a credit batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BatchTransfer {
    /// The hash of a transfer to another account.
    Omitted(Hash),
    /// A transfer to the requested account.
    Listed(Transaction),
}

/// The preimage of a batch's `details_hash`, by which a verifier finds it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchDetails {
    /// All transfers of the batch, in execution order.
    pub transfers: Vec<BatchTransfer>,
}

impl BatchDetails {
    /// Returns the `details_hash` of the batch.
    pub fn compute_hash(&self, spec: &ChainSpec) -> Hash {
        let hashes = self.transfers.iter().map(|transfer| match transfer {
            BatchTransfer::Omitted(hash) => *hash,
            BatchTransfer::Listed(transaction) => transaction.compute_hash(spec.chain_id()),
        });
        Hash::from_value(HashDomain::ReceiptDetails, &Vec::from_iter(hashes))
    }
}

/// A record with the contents of its items.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordEvidence {
    /// The record and its path to the chunk's `records_root`.
    pub proof: RecordProof,
    /// One for each transaction item, in the same order.
    pub transactions: Vec<(Transaction, Outcome)>,
    /// At least the batches of the credit items that count within the requested heights.
    pub details: Vec<BatchDetails>,
}

/// A record with its block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProvedRecord {
    /// The chunk that has the record.
    pub entry: ChunkEntry,
    /// The record.
    pub evidence: RecordEvidence,
}

/// An account as of an anchor, with the credits that its leaf does not include yet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeafEvidence {
    /// The leaf and its path to the anchor's state root.
    pub proof: basalt_runtime::AccountProof,
    /// The shard's counted batches.
    pub inbox: InboxProof,
    /// At least those of them that credit the account within the requested heights.
    pub details: Vec<BatchDetails>,
}

/// Parameters for proving a part of an account's history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AccountHistoryQuery {
    /// Answer at this height or later. Without it, the node uses a read barrier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<u64>)]
    pub min_height: Option<Height>,
    /// The lowest height. One above `to_height` asks only for the balances after `to_height`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<u64>)]
    pub from_height: Option<Height>,
    /// The highest height. The default is the latest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<u64>)]
    pub to_height: Option<Height>,
    /// Whether the page has the lowest heights, which is the default, or the highest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub order: Option<StatementOrder>,
    /// The page ends with the height that reaches this many entries, from 1 to 1,000. The default is 100.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub limit: Option<u32>,
    /// Accept a leaf with `last_entry` instead of its inbox. A page below a gap in the history can
    /// need that, and a `min_height` below the gap.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub past_leaf: Option<bool>,
}

impl AccountHistoryQuery {
    /// Returns the first and the last requested height that the history from `first_height` through
    /// `anchor_height` has. Without any, the first is the last plus 1.
    pub fn get_range(&self, first_height: Height, anchor_height: Height) -> (Height, Height) {
        let to_height = self.to_height.unwrap_or(anchor_height).min(anchor_height);
        let to_height = to_height.max(first_height.saturating_sub(1));
        let from_height = self.from_height.unwrap_or_default().max(first_height);
        (from_height.min(to_height.saturating_add(1)), to_height)
    }

    /// Returns the number of entries after which a page ends.
    pub fn get_limit(&self) -> u32 {
        self.limit.unwrap_or(DEFAULT_STATEMENT_ENTRIES).clamp(1, MAX_STATEMENT_ENTRIES)
    }
}

/// Proves all events of an account from `from_height` through `to_height`, and its balances at both
/// ends. An account that the anchor's summary lacks needs neither `leaf` nor `records`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountHistoryProof {
    /// The account's shard at or above `to_height`.
    pub anchor: ShardProof,
    /// The blocks of `records` and `predecessor`, and those from which the listed credits count.
    pub history: HistoryProof,
    /// The lowest height of the page.
    pub from_height: Height,
    /// The highest height of the page. It is `from_height - 1` if the page has none.
    pub to_height: Height,
    /// Required unless the watermark of the first record is above `to_height`.
    pub leaf: Option<LeafEvidence>,
    /// Consecutive records in descending order, from the one that `leaf` points to. They end at a
    /// pointer that is 0 or below `from_height - 2`, or at `predecessor`.
    pub records: Vec<ProvedRecord>,
    /// The chunk that the last pointer names, if its block is below `from_height`.
    pub predecessor: Option<ChunkEntry>,
    /// The chunk that the anchor's summary names, if its watermark replaces the inbox of `leaf`.
    #[borsh(serialize_with = "write_trailing_entry", deserialize_with = "read_trailing_entry")]
    pub last_entry: Option<ChunkEntry>,
}

/// Writes nothing for `None`, so that such a proof has the encoding of release 0.5.0.
fn write_trailing_entry(entry: &Option<ChunkEntry>, writer: &mut impl Write) -> io::Result<()> {
    entry.iter().try_for_each(|entry| BorshSerialize::serialize(entry, writer))
}

fn read_trailing_entry(reader: &mut impl Read) -> io::Result<Option<ChunkEntry>> {
    let mut first_byte = [0];
    if reader.read(&mut first_byte)? == 0 {
        return Ok(None);
    }
    ChunkEntry::deserialize_reader(&mut first_byte.chain(reader)).map(Some)
}

/// Parameters for proving the payout locks of an account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct LockQuery {
    /// Answer at this height or later. Without it, the node uses a read barrier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<u64>)]
    pub min_height: Option<Height>,
    /// The lowest height. The default is the first one with records.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<u64>)]
    pub from_height: Option<Height>,
    /// The last lock pointer of the preceding page. The default is that of the account's leaf.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<u64>)]
    pub start: Option<Height>,
}

/// Proves consecutive payout locks of an account, newest first.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LockHistoryProof {
    /// The account's shard.
    pub anchor: ShardProof,
    /// The blocks of `records` and `predecessor`.
    pub history: HistoryProof,
    /// Required unless the request has `start`, or the anchor's summary lacks the account.
    pub leaf: Option<basalt_runtime::AccountProof>,
    /// The records that the lock pointers name. They need no details, and may end early.
    pub records: Vec<ProvedRecord>,
    /// The chunk that the last pointer names, if its block is below `from_height`.
    pub predecessor: Option<ChunkEntry>,
}

/// Parameters for proving the height of a time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TimeQuery {
    /// Answer at this height or later. Without it, the node uses a read barrier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<u64>)]
    pub min_height: Option<Height>,
    /// A Unix time in milliseconds.
    pub time_ms: u64,
}

/// Proves which blocks precede a time.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimeProof {
    /// The latest block.
    pub anchor: FinalizedHeader,
    /// The last block before the time and the first at or after it, as far as the history has them.
    pub history: HistoryProof,
}

/// Parameters for proving the events of a shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ShardHistoryQuery {
    /// Read through this height or a later one. Without it, the node uses a read barrier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<u64>)]
    pub min_height: Option<Height>,
    /// The lowest height. It must not precede the first block with records.
    #[param(value_type = u64, example = 1)]
    pub from_height: Height,
    /// The highest height. The default is the latest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<u64>)]
    pub to_height: Option<Height>,
    /// Whether a page that reaches the latest block adds the batches that no chunk has applied yet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inbox: Option<bool>,
}

/// The counted batches of a shard with their transfers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InboxEvidence {
    /// The batches.
    pub proof: InboxProof,
    /// All transfers of each batch, in the same order.
    pub transfers: Vec<Vec<Transaction>>,
}

/// Proves all events of a shard from the requested height on. They are complete through the anchor
/// if there is `inbox` or no counted batch, and otherwise below the watermark of `last_entry`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardHistoryProof {
    /// Points to the last of `chunks`.
    pub anchor: ShardProof,
    /// The blocks of `chunks`.
    pub history: HistoryProof,
    /// Every chunk from the requested height through the anchor, in ascending order.
    pub chunks: Vec<(Chunk, CreditDetails)>,
    /// The entry of the last of `chunks`.
    pub last_entry: Option<ChunkEntry>,
    /// The counted batches as of the anchor.
    pub inbox: Option<InboxEvidence>,
}
