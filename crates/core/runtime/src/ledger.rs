//! The state that every node derives from chunk headers: shard summaries, inboxes and demands.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::sync::{Arc, OnceLock};

use basalt_types::encoding::{build_invalid_data, read_varints, write_varints};
use basalt_types::{
    AccountId, BatchId, ChainPosition, ChainSpec, ChunkHeader, Feature, Hash, Height,
    ProtocolRules, ProtocolVersion, ShardId, ShardSummary,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::pauses::ShardPauses;
use crate::segments::{SEGMENT_CREDITS, is_divisible};
use crate::{CreditLimits, HeaderError, grants::allocate_grants};

/// A shard is stalled once this many consecutive blocks lack its chunk.
pub const STALL_BLOCKS: u64 = 4;
/// The age at which a batch counts toward the credits that a chunk must apply.
pub const OVERDUE_AGE_BLOCKS: u64 = 3;
/// Maximum number of blocks from a debit to its credit, unless the destination stalls. An inbox
/// holds two minimum drains, and a shard that does not stall has a chunk every [`STALL_BLOCKS`].
pub const MAX_CREDIT_DELAY_BLOCKS: u64 = OVERDUE_AGE_BLOCKS + 2 * STALL_BLOCKS - 1;

/// A batch that is debited and not yet wholly applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InboxEntry {
    /// The batch's origin and destination.
    pub id: BatchId,
    /// Height of the block in which the debits became final.
    pub debit_height: Height,
    /// Height of the block from which the destination's balances include the batch. Without one, the
    /// shard's next chunk counts it, or applies it under the rules before the credit overlay.
    pub credit_height: Option<Height>,
    /// Number of unapplied credits, which are the last of the batch.
    pub credit_count: u16,
    /// The version of the source chunk.
    pub version: ProtocolVersion,
    /// The `receipts_root` of the source chunk.
    pub receipts_root: Hash,
}

impl InboxEntry {
    /// Returns whether a chunk may apply only some of the unapplied credits.
    pub fn is_divisible(&self) -> bool {
        is_divisible(self.version, self.credit_count.into())
    }

    /// Returns the fewest credits from `min_count` on that a chunk can apply, or all unapplied ones.
    pub(crate) fn round_up_credits(&self, min_count: usize) -> usize {
        let credit_count = usize::from(self.credit_count);
        let step = if self.is_divisible() { SEGMENT_CREDITS } else { credit_count };
        min_count.next_multiple_of(step).min(credit_count)
    }
}

/// A number of credits for each destination shard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct CreditCounts(
    #[borsh(serialize_with = "write_varints", deserialize_with = "read_varints")] Vec<u16>,
);

/// An included chunk with at least one unapplied batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct PendingChunk {
    height: Height,
    /// Encoded at the end of the ledger, from version 3 on.
    #[borsh(skip)]
    delay_blocks: u8,
    source: ShardId,
    receipts_root: Hash,
    /// Zero for a destination that has no batch or has applied it.
    unapplied: CreditCounts,
}

impl PendingChunk {
    fn get_execution_height(&self) -> Height {
        self.height.saturating_sub(self.delay_blocks.into())
    }

    fn get_batch_id(&self, destination: ShardId) -> BatchId {
        BatchId { height: self.get_execution_height(), source: self.source, destination }
    }
}

/// Grants indexed by source, then destination. They are derived, so equality ignores them.
#[derive(Clone, Debug, Default, Eq)]
struct GrantCache(OnceLock<Arc<[Vec<u16>]>>);

impl PartialEq for GrantCache {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

/// The summaries, inboxes and demands of all shards after one block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LedgerState {
    position: ChainPosition,
    shards: Vec<ShardSummary>,
    /// Sorted by height, then source.
    pending_chunks: Vec<PendingChunk>,
    /// The `credit_demands` of each shard's latest chunk.
    demands: Vec<CreditCounts>,
    /// The grants of the shards that the last block lacks, because their chunks are still
    /// includable. Empty before version 3.
    held_grants: BTreeMap<ShardId, CreditCounts>,
    /// For each shard whose stall a version-3 chunk has ended, the last height of that stall.
    stall_heights: BTreeMap<ShardId, Height>,
    /// For each shard with counted batches, their distinct credit heights in ascending order. That
    /// of a batch is the first one from its debit height on. Empty before version 5.
    credit_heights: BTreeMap<ShardId, Vec<Height>>,
    /// Empty before version 6.
    pauses: ShardPauses,
    grants: GrantCache,
}

impl BorshSerialize for LedgerState {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            position,
            shards,
            pending_chunks,
            demands,
            held_grants,
            stall_heights,
            credit_heights,
            pauses,
            grants: _,
        } = self;
        (position, shards, pending_chunks, demands).serialize(writer)?;
        let delays = Vec::from_iter(pending_chunks.iter().map(|chunk| chunk.delay_blocks));
        position.get_version().write_field(
            ProtocolVersion::V3,
            &(delays, held_grants, stall_heights),
            writer,
        )?;
        position.get_version().write_field(ProtocolVersion::V5, credit_heights, writer)?;
        position.get_version().write_field(ProtocolVersion::V6, pauses, writer)
    }
}

impl BorshDeserialize for LedgerState {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let position = ChainPosition::deserialize_reader(reader)?;
        let (shards, mut pending_chunks, demands): (_, Vec<PendingChunk>, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let version = position.get_version();
        let (delays, held_grants, stall_heights): (Vec<u8>, _, _) =
            version.read_field(ProtocolVersion::V3, reader)?;
        if version.has(Feature::LateInclusion) && delays.len() != pending_chunks.len() {
            return Err(build_invalid_data("each pending chunk must have one delay"));
        }
        for (chunk, delay_blocks) in pending_chunks.iter_mut().zip(delays) {
            chunk.delay_blocks = delay_blocks;
        }
        Ok(Self {
            position,
            shards,
            pending_chunks,
            demands,
            held_grants,
            stall_heights,
            credit_heights: version.read_field(ProtocolVersion::V5, reader)?,
            pauses: version.read_field(ProtocolVersion::V6, reader)?,
            grants: GrantCache::default(),
        })
    }
}

impl LedgerState {
    /// Returns the ledger at height 0.
    pub fn from_genesis(spec: &ChainSpec) -> Self {
        let shards = spec.genesis().shards.iter().map(ShardSummary::from_genesis);
        Self {
            position: ChainPosition::from_genesis(spec.genesis().version),
            demands: vec![CreditCounts(vec![0; shards.len()]); shards.len()],
            shards: shards.collect(),
            pending_chunks: Vec::new(),
            held_grants: BTreeMap::new(),
            stall_heights: BTreeMap::new(),
            credit_heights: BTreeMap::new(),
            pauses: ShardPauses::default(),
            grants: GrantCache::default(),
        }
    }

    /// Height of the last applied block.
    pub fn height(&self) -> Height {
        self.position.height
    }

    /// The height with the protocol versions up to it.
    pub fn position(&self) -> ChainPosition {
        self.position
    }

    /// The rules of this state and of the chunks of the next height.
    pub fn rules(&self) -> ProtocolRules {
        self.get_protocol_rules(self.height())
    }

    /// Returns the rules of `height`. Above this state, it assumes no further switch.
    pub fn get_protocol_rules(&self, height: Height) -> ProtocolRules {
        self.position.get_protocol_rules(height)
    }

    /// Converts the state after a switch block to `version`.
    pub fn activate_version(&mut self, version: ProtocolVersion) {
        self.position.activate_version(version);
        self.grants = GrantCache::default();
    }

    /// Completes the state after a block that is dated `step_ms` after its parent.
    pub fn update_pauses(&mut self, spec: &ChainSpec, step_ms: u64) {
        if self.rules().has(Feature::ShardPauses) {
            self.pauses.record_block(spec, self.height(), step_ms);
        }
    }

    /// Returns the lowest height at which `shard` can have a chunk that no restart pauses. It may have passed.
    pub fn get_resume_height(&self, spec: &ChainSpec, shard: ShardId) -> Height {
        let height = self.height().next();
        match self.pauses.count_remaining_chunks(shard) {
            0 => spec.get_resume_height(height),
            chunk_count => spec.get_resume_height(height).max(height.saturating_add(chunk_count)),
        }
    }

    /// The summary of each shard.
    pub fn shards(&self) -> &[ShardSummary] {
        &self.shards
    }

    /// Returns the number of accounts of all shards.
    pub fn count_accounts(&self) -> u64 {
        self.shards.iter().map(|summary| u64::from(summary.account_count)).sum()
    }

    /// Returns whether `account` has been opened.
    pub fn has_account(&self, account: AccountId) -> bool {
        let shard_count = self.shards.len() as u16;
        let summary = &self.shards[account.get_shard(shard_count).as_index()];
        account.get_leaf_index(shard_count) < summary.account_count.into()
    }

    /// Returns whether the last [`STALL_BLOCKS`] blocks all lack a chunk of `shard`, which must
    /// exist.
    pub fn is_stalled(&self, shard: ShardId) -> bool {
        self.find_stall_height(shard, self.height()) == Some(self.height())
    }

    /// Returns the last known height at which `shard` was stalled, if it has no further chunk through
    /// `height`.
    pub(crate) fn find_stall_height(&self, shard: ShardId, height: Height) -> Option<Height> {
        let last_height = self.shards[shard.as_index()].last_chunk.height;
        if height.count_blocks_since(last_height) >= STALL_BLOCKS {
            return Some(height);
        }
        self.stall_heights.get(&shard).copied()
    }

    /// Returns the unapplied batches of `destination`, in the order in which they became final.
    pub fn get_inbox(&self, destination: ShardId) -> Vec<InboxEntry> {
        self.iter_inbox(destination).collect()
    }

    pub(crate) fn iter_inbox(&self, destination: ShardId) -> impl Iterator<Item = InboxEntry> {
        let credit_heights = self.credit_heights.get(&destination).map_or(&[][..], Vec::as_slice);
        self.pending_chunks.iter().filter_map(move |chunk| {
            let PendingChunk { height: debit_height, receipts_root, ref unapplied, .. } = *chunk;
            let credit_count = *unapplied.0.get(destination.as_index())?;
            let id = chunk.get_batch_id(destination);
            (credit_count > 0).then(|| InboxEntry {
                id,
                debit_height,
                credit_height: credit_heights
                    .iter()
                    .copied()
                    .find(|&height| height >= debit_height),
                credit_count,
                version: self.get_protocol_rules(debit_height).version,
                receipts_root,
            })
        })
    }

    /// Returns the `receipts_root` of the pending chunk of `source` with `execution_height`.
    pub(crate) fn find_pending_root(
        &self,
        execution_height: Height,
        source: ShardId,
    ) -> Option<Hash> {
        let recent = self.pending_chunks.iter().rev();
        recent
            .take_while(|chunk| chunk.height >= execution_height)
            .find(|chunk| {
                (chunk.get_execution_height(), chunk.source) == (execution_height, source)
            })
            .map(|chunk| chunk.receipts_root)
    }

    /// Iterates in ascending order over the source chunks that still have an unapplied batch, each
    /// with the height of its block.
    pub fn iter_pending_chunks(&self) -> impl Iterator<Item = (Height, ShardId)> {
        self.pending_chunks.iter().map(|chunk| (chunk.height, chunk.source))
    }

    /// Returns the limits of the next height.
    pub fn get_credit_limits(&self, spec: &ChainSpec) -> CreditLimits {
        CreditLimits::new(spec.genesis(), self.rules().version)
    }

    /// Returns how many credits `source`, which must exist, may send to each destination at the
    /// next height.
    pub fn get_grants(&self, spec: &ChainSpec, source: ShardId) -> Vec<u16> {
        self.grants.0.get_or_init(|| self.compute_grants(spec).into())[source.as_index()].clone()
    }

    fn compute_grants(&self, spec: &ChainSpec) -> Vec<Vec<u16>> {
        let limits = self.get_credit_limits(spec);
        let max_batch_count = limits.get_max_granting_batches(self.shards.len());
        let is_granting = |&shard: &ShardId| {
            !self.is_stalled(shard) && self.iter_inbox(shard).count() <= max_batch_count
        };
        let mut grants = vec![vec![0; self.shards.len()]; self.shards.len()];
        // A source that holds its grants still counts in the division, without a demand.
        // Otherwise the few others would get all headroom, and could hold it in turn.
        let demand_rows = Vec::from_iter(spec.iter_shards().map(|source| {
            let has_demand = !self.is_stalled(source) && !self.held_grants.contains_key(&source);
            has_demand.then(|| &self.demands[source.as_index()])
        }));
        for destination in spec.iter_shards().filter(is_granting) {
            let sources = spec.iter_shards().filter(|&source| source != destination);
            let get_demand = |source: ShardId| {
                demand_rows[source.as_index()].map_or(0, |row| row.0[destination.as_index()])
            };
            let demands: Vec<u16> = sources.clone().map(get_demand).collect();
            let held_counts = self.held_grants.values().map(|held| held.0[destination.as_index()]);
            let inbox_counts = self.iter_inbox(destination).map(|entry| entry.credit_count);
            let reserved_credits: u32 = inbox_counts.chain(held_counts).map(u32::from).sum();
            let window_credits = limits.clamp_window(self.get_demand(destination, destination));
            let free_credits = (2 * window_credits).saturating_sub(reserved_credits);
            let shares =
                allocate_grants(limits, window_credits, free_credits, &demands, self.height().0);
            for (source, share) in sources.zip(shares) {
                grants[source.as_index()][destination.as_index()] = share;
            }
        }
        for (source, held) in &self.held_grants {
            grants[source.as_index()].clone_from(&held.0);
        }
        grants
    }

    /// Returns the grants that stay in force after the next block, which leads to `next`. A source
    /// keeps them until its next chunk, or for [`STALL_BLOCKS`] heights, so that a shard without
    /// chunks does not occupy inbox space for good.
    fn collect_held_grants(
        &self,
        spec: &ChainSpec,
        next: &Self,
    ) -> BTreeMap<ShardId, CreditCounts> {
        let is_holding = |source: &ShardId| {
            let last_height = next.shards[source.as_index()].last_chunk.height;
            self.rules().has(Feature::LateInclusion)
                && !next.height().count_blocks_since(last_height).is_multiple_of(STALL_BLOCKS)
        };
        let sources = spec.iter_shards().filter(is_holding);
        sources.map(|source| (source, CreditCounts(self.get_grants(spec, source)))).collect()
    }

    /// Returns the credits that `source` has declared for `destination`, or its credit window if they are equal.
    pub fn get_demand(&self, source: ShardId, destination: ShardId) -> u16 {
        if self.is_stalled(source) {
            return 0;
        }
        self.demands[source.as_index()].0[destination.as_index()]
    }

    /// Returns the ledger after the next block, which includes `headers` in ascending shard order.
    /// The caller checks [`Self::find_wrong_chunk_form`].
    pub fn apply_headers(
        &self,
        spec: &ChainSpec,
        headers: &[&ChunkHeader],
    ) -> Result<Self, HeaderError> {
        if let Some(pair) = headers.windows(2).find(|pair| pair[0].shard >= pair[1].shard) {
            return Err(HeaderError::ShardOrder { shard: pair[1].shard, preceding: pair[0].shard });
        }
        headers.iter().try_for_each(|header| self.validate_header(spec, header))?;
        let mut next = Self { grants: GrantCache::default(), ..self.clone() };
        next.position.height = self.height().next();
        next.pending_chunks.extend(headers.iter().map(|header| PendingChunk {
            height: header.height,
            delay_blocks: header.delay_blocks,
            source: header.shard,
            receipts_root: header.receipts_root,
            unapplied: CreditCounts(header.credit_counts.clone()),
        }));
        headers.iter().for_each(|header| next.record_header(header));
        next.pending_chunks.retain(|chunk| chunk.unapplied.0.iter().any(|&count| count > 0));
        next.held_grants = self.collect_held_grants(spec, &next);
        Ok(next)
    }

    fn record_header(&mut self, header: &ChunkHeader) {
        let shard = header.shard;
        if header.version.has(Feature::DivisibleBatches)
            && let Some(stall_height) =
                self.find_stall_height(shard, header.height.saturating_sub(1))
        {
            self.stall_heights.insert(shard, stall_height);
        }
        self.pauses.record_chunk(header);
        self.shards[shard.as_index()] = header.compute_summary();
        self.demands[shard.as_index()].0.clone_from(&header.credit_demands);
        for chunk in &mut self.pending_chunks {
            let id = chunk.get_batch_id(shard);
            if header.covers_batch(id) {
                chunk.unapplied.0[shard.as_index()] = 0;
            } else if let Some(partial) = header.find_partial_batch(id) {
                chunk.unapplied.0[shard.as_index()] -= partial.credit_count;
            }
        }
        if header.version.has(Feature::CreditOverlay) {
            self.count_batches(shard, header.height);
        }
    }

    /// Counts the uncounted batches of `shard` at `height`, and drops the unused credit heights.
    fn count_batches(&mut self, shard: ShardId, height: Height) {
        let entries = self.iter_inbox(shard);
        let mut heights =
            Vec::from_iter(entries.map(|entry| entry.credit_height.unwrap_or(height)));
        heights.dedup();
        if heights.is_empty() {
            self.credit_heights.remove(&shard);
        } else {
            self.credit_heights.insert(shard, heights);
        }
    }
}
