//! Chunks: the work of one shard at one height.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{
    build_invalid_data, read_bounded_list, read_value, read_varint, read_varints, write_varint,
    write_varints,
};
use crate::{
    AccountId, Balances, BatchId, CreditKey, Feature, GenesisShard, Hash, HashDomain, Height,
    MAX_CREDIT_KEY, Outcome, PartialBatch, PaymentSetSummary, ProtocolVersion, ReceiptBatch,
    SameBlockCredits, ShardId, SignedTransaction,
};

/// Precedes the version of a header. A version-1 header starts with its height, which is above 0.
const VERSION_MARKER: u8 = 0;
/// Set in the encoded `account_count` of a summary that ends with its `payments`.
const PAYMENTS_FLAG: u32 = 1 << 31;
/// Set in the encoded batch count of a body that ends with its `credit_heights` and `records`.
const RECORDS_FLAG: u32 = 1 << 31;
/// Set in the encoded `delay_blocks` of a header that ends with its `min_deadline_ms`.
const DEADLINE_FLAG: u8 = 1 << 7;
/// The same for a `hold_count` above 0, which comes last.
const HEADER_HOLDS_FLAG: u8 = 1 << 6;
/// Set in the encoded `account_count` of a summary that ends with a `hold_count` above 0.
const SUMMARY_HOLDS_FLAG: u32 = 1 << 30;

/// Bounds the lists of a chunk and the transfers of a batch. Each transaction, batch and changed account
/// takes at least 32 bytes of a witness, which has about 8 MiB at most.
pub const MAX_CHUNK_ITEMS: usize = (9 << 20) / 32;

/// Maximum size of an encoded [`Chunk`] of any version.
///
/// A body has at most twice the bytes of its witness, which is below 8.7 MiB:
///
/// - A leaf takes at least 33 bytes besides its balances. Its record repeats those, and adds at most 20
///   bytes of heights and a byte for each of the 32 currencies.
/// - A credit, a leg or a settled amount is repeated. It lengthens a balance by at most its amount, and
///   a credit's account has at most 2 bytes more than its leaf index.
/// - The 64 bytes of a signature or the 32 of a batch's hash cover the outcome, an opened account's
///   record with the 32 of its key, and the batch's id.
///
/// The rest covers the header, and the masked balances of up to 32 treasuries.
pub const MAX_ENCODED_CHUNK_BYTES: usize = 18 << 20;

pub(crate) fn read_chunk_list<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<Vec<T>> {
    read_bounded_list::<MAX_CHUNK_ITEMS, _, _>(reader)
}

fn write_hold_count(hold_count: u32, writer: &mut impl Write) -> io::Result<()> {
    if hold_count > 0 { write_varint(&hold_count, writer) } else { Ok(()) }
}

fn read_hold_count(is_present: bool, reader: &mut impl Read) -> io::Result<u32> {
    match is_present.then(|| read_varint(reader)).transpose()? {
        Some(0) => Err(build_invalid_data("a hold_count of 0 must be omitted")),
        hold_count => Ok(hold_count.unwrap_or(0)),
    }
}

/// Refers to a chunk of a known shard. Height 0 with the zero hash stands for the genesis state.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
#[allow(missing_docs)]
pub struct ChunkPointer {
    pub height: Height,
    pub hash: Hash,
}

/// The part of a chunk that endorsers sign and blocks include.
///
/// The three lists are indexed by shard and have one element per shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChunkHeader {
    /// The version of the state after the parent block.
    pub version: ProtocolVersion,
    /// Height of the block that includes the chunk. An endorsed header has its execution height.
    pub height: Height,
    /// Number of blocks from the execution height to `height`. Absent before version 3.
    pub delay_blocks: u8,
    /// The shard that the chunk advances.
    pub shard: ShardId,
    /// Hash of the block before the execution height.
    pub parent_hash: Hash,
    /// The shard's preceding included chunk. These links authenticate a shard's history without
    /// the blocks.
    pub previous: ChunkPointer,
    /// Root of the shard's trie after the chunk.
    pub state_root: Hash,
    /// Number of accounts in the shard after the chunk.
    pub account_count: u32,
    /// Hash of the [`ChunkBody`].
    pub body_hash: Hash,
    /// Number of transactions in the body.
    pub transaction_count: u32,
    /// Merkle root of [`Outcome::compute_leaf_hash`] for each transaction.
    pub outcomes_root: Hash,
    /// Merkle root of the outgoing credit batches, indexed by destination.
    pub receipts_root: Hash,
    /// Number of credits sent to each destination.
    pub credit_counts: Vec<u16>,
    /// Number of credits that the shard asks to send to each destination in its next chunk. Its
    /// own element is its credit window: the number of credits per block that it offers to receive.
    pub credit_demands: Vec<u16>,
    /// For each source, the execution height minus that of the newest inbox batch that this chunk
    /// applied through its last credit, or 0.
    pub applied_ages: Vec<u64>,
    /// The inbox batch that this chunk applied up to some credit. Absent before version 3.
    pub partial_batch: Option<PartialBatch>,
    /// The payment set after the chunk. Absent in version 1.
    pub payments: PaymentSetSummary,
    /// Present if the chunk applies batches of its own height. Only in versions 2 to 4.
    pub same_block_credits: Option<SameBlockCredits>,
    /// For each other shard, the lowest of its accounts that a transfer was declined for as unknown,
    /// if there is one. In ascending order of shard. Only in version 4.
    pub unknown_recipients: Vec<AccountId>,
    /// Merkle root of the record of each account that the chunk changes. Absent before version 5.
    pub records_root: Hash,
    /// The earliest deadline that a transaction has met. No block with a later timestamp may include
    /// the chunk. Absent before version 5.
    pub min_deadline_ms: Option<u64>,
    /// Number of open holds in the shard after the chunk. Absent before version 5.
    pub hold_count: u32,
}

impl BorshSerialize for ChunkHeader {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.version.write_field(ProtocolVersion::V2, &(VERSION_MARKER, self.version), writer)?;
        (self.height, self.shard, self.parent_hash, self.previous, self.state_root)
            .serialize(writer)?;
        write_varint(&self.account_count, writer)?;
        self.body_hash.serialize(writer)?;
        write_varint(&self.transaction_count, writer)?;
        (self.outcomes_root, self.receipts_root).serialize(writer)?;
        write_varints(&self.credit_counts, writer)?;
        write_varints(&self.credit_demands, writer)?;
        write_varints(&self.applied_ages, writer)?;
        let version = self.version;
        version.write_field(ProtocolVersion::V2, &self.payments, writer)?;
        if !version.has(Feature::CreditOverlay) {
            version.write_field(ProtocolVersion::V2, &self.same_block_credits, writer)?;
        }
        let flags = u8::from(self.min_deadline_ms.is_some()) * DEADLINE_FLAG
            + u8::from(self.hold_count > 0) * HEADER_HOLDS_FLAG;
        version.write_field(
            ProtocolVersion::V3,
            &(self.delay_blocks | flags, self.partial_batch),
            writer,
        )?;
        if version.has_unknown_recipients() {
            self.unknown_recipients.serialize(writer)?;
        }
        version.write_field(ProtocolVersion::V5, &self.records_root, writer)?;
        self.min_deadline_ms.iter().try_for_each(|deadline_ms| deadline_ms.serialize(writer))?;
        write_hold_count(self.hold_count, writer)
    }
}

impl ProtocolVersion {
    /// Returns whether chunk headers of this version have [`ChunkHeader::unknown_recipients`].
    pub fn has_unknown_recipients(self) -> bool {
        self.has(Feature::UnknownRecipientLists) && !self.has(Feature::DelayedOpenings)
    }
}

fn read_version_and_height(reader: &mut impl Read) -> io::Result<(ProtocolVersion, Height)> {
    let height: Height = read_value(reader)?;
    if height.0 != u64::from(VERSION_MARKER) {
        return Ok((ProtocolVersion::V1, height));
    }
    match read_value(reader)? {
        (ProtocolVersion::V1, _) => {
            Err(build_invalid_data("a version-1 header has no version field"))
        }
        fields => Ok(fields),
    }
}

impl BorshDeserialize for ChunkHeader {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (version, height) = read_version_and_height(reader)?;
        let mut header = Self {
            version,
            height,
            shard: read_value(reader)?,
            parent_hash: read_value(reader)?,
            previous: read_value(reader)?,
            state_root: read_value(reader)?,
            account_count: read_varint(reader)?,
            body_hash: read_value(reader)?,
            transaction_count: read_varint(reader)?,
            outcomes_root: read_value(reader)?,
            receipts_root: read_value(reader)?,
            credit_counts: read_varints(reader)?,
            credit_demands: read_varints(reader)?,
            applied_ages: read_varints(reader)?,
            payments: version.read_field(ProtocolVersion::V2, reader)?,
            same_block_credits: match version.has(Feature::CreditOverlay) {
                true => None,
                false => version.read_field(ProtocolVersion::V2, reader)?,
            },
            delay_blocks: version.read_field(ProtocolVersion::V3, reader)?,
            partial_batch: version.read_field(ProtocolVersion::V3, reader)?,
            unknown_recipients: match version.has_unknown_recipients() {
                true => read_value(reader)?,
                false => Vec::new(),
            },
            records_root: version.read_field(ProtocolVersion::V5, reader)?,
            min_deadline_ms: None,
            hold_count: 0,
        };
        let flags = header.delay_blocks & (DEADLINE_FLAG | HEADER_HOLDS_FLAG);
        if flags != 0 && version < ProtocolVersion::V5 {
            return Err(build_invalid_data("min_deadline_ms and hold_count require version 5"));
        }
        header.delay_blocks -= flags;
        if flags & DEADLINE_FLAG != 0 {
            header.min_deadline_ms = Some(read_value(reader)?);
        }
        header.hold_count = read_hold_count(flags & HEADER_HOLDS_FLAG != 0, reader)?;
        Ok(header)
    }
}

impl ChunkHeader {
    /// Returns the chunk hash.
    pub fn compute_hash(&self) -> Hash {
        Hash::from_value(HashDomain::ChunkHeader, self)
    }

    /// Returns the pointer to this chunk.
    pub fn compute_pointer(&self) -> ChunkPointer {
        ChunkPointer { height: self.height, hash: self.compute_hash() }
    }

    /// Returns the shard's summary once this chunk is included.
    pub fn compute_summary(&self) -> ShardSummary {
        ShardSummary {
            state_root: self.state_root,
            account_count: self.account_count,
            last_chunk: self.compute_pointer(),
            payments: self.payments,
            hold_count: self.hold_count,
        }
    }

    /// Returns whether the header shows that this chunk or an earlier one applied the credit of
    /// `batch` with `key`. The credits of one source apply in order, so the first such chunk is the
    /// one that applied it. The header must be a finalized one.
    pub fn covers_credit(&self, batch: BatchId, key: CreditKey) -> bool {
        self.find_last_covered_key(batch).is_some_and(|last_key| key <= last_key)
    }

    /// Returns the highest key for which [`Self::covers_credit`] holds.
    pub fn find_last_covered_key(&self, batch: BatchId) -> Option<CreditKey> {
        if self.covers_batch(batch) {
            return Some(MAX_CREDIT_KEY);
        }
        self.find_partial_batch(batch).map(|partial| partial.last_key)
    }

    /// Returns `partial_batch` if it is a part of `batch`.
    pub fn find_partial_batch(&self, batch: BatchId) -> Option<PartialBatch> {
        self.partial_batch.filter(|partial| partial.id == batch)
    }

    /// Returns whether the header shows that this chunk or an earlier one completed `batch`.
    /// The header must be a finalized one, because a block may drop endorsed same-block credits.
    pub fn covers_batch(&self, batch: BatchId) -> bool {
        let has_source =
            |credits: &SameBlockCredits| credits.sources.shards.contains(batch.source.as_index());
        self.covers_inbox_batch(batch)
            || (self.shard == batch.destination
                && self.get_execution_height() >= batch.height
                && self.same_block_credits.as_ref().is_some_and(has_source))
    }

    /// Like [`Self::covers_batch`], without the same-block credits.
    pub fn covers_inbox_batch(&self, batch: BatchId) -> bool {
        let age = self.applied_ages.get(batch.source.as_index()).copied().unwrap_or(0);
        self.shard == batch.destination
            && age > 0
            && self.get_execution_height().saturating_sub(age) >= batch.height
    }
}

/// The fields of an account's record that do not follow from the rest of the chunk's body.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredRecord {
    /// The execution height of the account's previous record, or 0.
    pub previous_record_height: Height,
    /// If the account sent a lock in this chunk, the execution height of its previous one, else 0.
    pub previous_lock_height: Height,
    /// The balances of the leaf after the chunk.
    pub balances: Balances,
}

/// Everything that a replica needs to re-execute a chunk on the full state.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChunkBody {
    /// The applied credit batches, in inbox order. See [`Chunk::split_incoming`].
    pub incoming: Vec<ReceiptBatch>,
    /// Transactions in execution order.
    pub transactions: Vec<SignedTransaction>,
    /// The outcome of each transaction, so that outgoing receipts follow from the body alone.
    pub outcomes: Vec<Outcome>,
    /// For each batch of `incoming`, the block from which its credits count, or 0 if that includes
    /// this chunk. Empty before version 5.
    pub credit_heights: Vec<Height>,
    /// One for each account that the chunk changes, in ascending order. Empty before version 5.
    pub records: Vec<StoredRecord>,
}

/// A [`ChunkBody`] with borrowed lists, which has the same encoding.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct BorrowedBody<'a> {
    pub incoming: &'a [ReceiptBatch],
    pub transactions: &'a [SignedTransaction],
    pub outcomes: &'a [Outcome],
    pub credit_heights: &'a [Height],
    pub records: &'a [StoredRecord],
}

impl BorshSerialize for BorrowedBody<'_> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { incoming, transactions, outcomes, credit_heights, records } = *self;
        if credit_heights.is_empty() && records.is_empty() {
            return (incoming, transactions, outcomes).serialize(writer);
        }
        (incoming.len() as u32 | RECORDS_FLAG).serialize(writer)?;
        incoming.iter().try_for_each(|batch| batch.serialize(writer))?;
        (transactions, outcomes, credit_heights, records).serialize(writer)
    }
}

impl BorshSerialize for ChunkBody {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { incoming, transactions, outcomes, credit_heights, records } = self;
        BorrowedBody { incoming, transactions, outcomes, credit_heights, records }.serialize(writer)
    }
}

impl BorshDeserialize for ChunkBody {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let flagged_count: u32 = read_value(reader)?;
        let batches = (0..flagged_count & !RECORDS_FLAG).map(|_| read_value(reader));
        let incoming = batches.collect::<io::Result<_>>()?;
        let (transactions, outcomes) = (read_chunk_list(reader)?, read_chunk_list(reader)?);
        let mut body = Self { incoming, transactions, outcomes, ..Self::default() };
        if flagged_count & RECORDS_FLAG != 0 {
            (body.credit_heights, body.records) =
                (read_chunk_list(reader)?, read_chunk_list(reader)?);
            if body.credit_heights.is_empty() && body.records.is_empty() {
                return Err(build_invalid_data("empty credit_heights and records must be omitted"));
            }
        }
        Ok(body)
    }
}

impl ChunkBody {
    /// Returns the hash that the header commits to.
    pub fn compute_hash(&self) -> Hash {
        Hash::from_value(HashDomain::ChunkBody, self)
    }
}

/// A chunk without its state proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Chunk {
    pub header: ChunkHeader,
    pub body: ChunkBody,
}

/// The state of one shard as of a block: a leaf of that block's `shards_root`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardSummary {
    /// Root of the shard's trie.
    pub state_root: Hash,
    /// Number of leaves in that trie.
    pub account_count: u32,
    /// The shard's latest included chunk.
    pub last_chunk: ChunkPointer,
    /// The payment set. The default value is not encoded, so version-1 summaries keep their bytes.
    pub payments: PaymentSetSummary,
    /// Number of open holds. 0 is not encoded.
    pub hold_count: u32,
}

impl BorshSerialize for ShardSummary {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { state_root, account_count, last_chunk, payments, hold_count } = *self;
        let flagged_count = account_count | (u32::from(hold_count > 0) * SUMMARY_HOLDS_FLAG);
        if payments == PaymentSetSummary::default() {
            (state_root, flagged_count, last_chunk).serialize(writer)?;
        } else {
            (state_root, flagged_count | PAYMENTS_FLAG, last_chunk, payments).serialize(writer)?;
        }
        write_hold_count(hold_count, writer)
    }
}

impl BorshDeserialize for ShardSummary {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (state_root, flagged_count, last_chunk): (_, u32, _) = read_value(reader)?;
        let mut payments = PaymentSetSummary::default();
        if flagged_count & PAYMENTS_FLAG != 0 {
            payments = Some(read_value(reader)?)
                .filter(|decoded| *decoded != payments)
                .ok_or_else(|| build_invalid_data("the default payment set must be omitted"))?;
        }
        let hold_count = read_hold_count(flagged_count & SUMMARY_HOLDS_FLAG != 0, reader)?;
        let account_count = flagged_count & !(PAYMENTS_FLAG | SUMMARY_HOLDS_FLAG);
        Ok(Self { state_root, account_count, last_chunk, payments, hold_count })
    }
}

impl ShardSummary {
    /// Returns the summary of `shard` at height 0.
    pub fn from_genesis(shard: &GenesisShard) -> Self {
        let (last_chunk, payments) = Default::default();
        Self {
            state_root: shard.state_root,
            account_count: shard.account_count,
            last_chunk,
            payments,
            hold_count: 0,
        }
    }

    /// Returns the summary's leaf in `shards_root`.
    pub fn compute_hash(&self) -> Hash {
        Hash::from_value(HashDomain::ShardSummary, self)
    }
}
