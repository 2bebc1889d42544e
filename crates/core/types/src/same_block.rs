//! The two forms of a chunk with same-block credits, which releases through 0.4.0 produced in
//! versions 2 to 4. Nodes only replay them.
//!
//! After its transactions, a chunk may apply batches that other shards emit at the same height.
//! Its committee endorses this *credited form*. If the chain lacks one of those source chunks, a
//! block holds the *fallback form* instead: an ordinary chunk without any of these batches, with its own
//! hash. Pointers, summaries, stored chunks and proofs therefore show only what took effect.
//!
//! Both forms have the same `receipts_root`, so the form of one chunk never affects another.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Bitmap, Chunk, ChunkHeader, ChunkPointer, Feature, Hash, HashDomain, IncludedChunk,
    ReceiptBatch, ShardId,
};

/// The chunks whose batches a chunk of the same height applies.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CreditedSources {
    /// Has one bit per shard.
    pub shards: Bitmap,
    /// Commits to the `receipts_root` of each source.
    pub roots_hash: Hash,
}

impl CreditedSources {
    /// Commits to `sources`, each with its `receipts_root`, in ascending order of shards.
    pub fn new(shard_count: u16, sources: impl Iterator<Item = (ShardId, Hash)>) -> Self {
        let (indexes, roots): (Vec<_>, Vec<_>) =
            sources.map(|(shard, root)| (shard.as_index(), root)).unzip();
        Self {
            shards: Bitmap::from_indexes(shard_count.into(), indexes),
            roots_hash: hash_roots(&roots),
        }
    }

    /// Returns whether `find_root` gives the committed `receipts_root` for every source.
    pub fn has_roots(&self, find_root: impl Fn(ShardId) -> Option<Hash>) -> bool {
        let roots: Option<Vec<_>> = self.iter_shards().map(find_root).collect();
        roots.is_some_and(|roots| hash_roots(&roots) == self.roots_hash)
    }

    /// Iterates over the sources in ascending order.
    pub fn iter_shards(&self) -> impl Iterator<Item = ShardId> {
        self.shards.iter().map(|index| ShardId(index as u16))
    }
}

fn hash_roots(roots: &[Hash]) -> Hash {
    Hash::from_value(HashDomain::CreditedSources, roots)
}

/// What the header of a credited form has beyond that of its fallback form.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SameBlockCredits {
    /// The chunks on which the credited form depends.
    pub sources: CreditedSources,
    /// The `state_root` of the fallback form.
    pub transfer_root: Hash,
    /// The `body_hash` of the fallback form.
    pub transfer_body_hash: Hash,
}

impl SameBlockCredits {
    /// Like [`Chunk::split_incoming`], given the `credits` and the `incoming` batches of a chunk.
    pub fn split_incoming<'a>(
        credits: Option<&Self>,
        incoming: &'a [ReceiptBatch],
    ) -> (&'a [ReceiptBatch], &'a [ReceiptBatch]) {
        let source_count = credits.map_or(0, |credits| credits.sources.iter_shards().count());
        incoming.split_at(incoming.len().saturating_sub(source_count))
    }
}

/// What restores the endorsed header from a fallback form.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DroppedCredits {
    /// The chunks of which the block lacks at least one.
    pub sources: CreditedSources,
    /// The `state_root` of the credited form.
    pub credit_root: Hash,
    /// The `body_hash` of the credited form.
    pub credit_body_hash: Hash,
}

impl ChunkHeader {
    /// Iterates in ascending order over the shards whose batch of this height the chunk applies.
    pub fn iter_credited_sources(&self) -> impl Iterator<Item = ShardId> {
        self.same_block_credits.iter().flat_map(|credits| credits.sources.iter_shards())
    }

    /// Converts a credited form to its fallback form. Returns `None` for any other header.
    pub fn drop_same_block_credits(&mut self) -> Option<DroppedCredits> {
        let credits = self.same_block_credits.take()?;
        Some(DroppedCredits {
            sources: credits.sources,
            credit_root: std::mem::replace(&mut self.state_root, credits.transfer_root),
            credit_body_hash: std::mem::replace(&mut self.body_hash, credits.transfer_body_hash),
        })
    }

    /// Converts a fallback form to the credited form with `credits`.
    pub fn add_same_block_credits(&mut self, credits: DroppedCredits) {
        self.same_block_credits = Some(SameBlockCredits {
            sources: credits.sources,
            transfer_root: std::mem::replace(&mut self.state_root, credits.credit_root),
            transfer_body_hash: std::mem::replace(&mut self.body_hash, credits.credit_body_hash),
        });
    }
}

impl Chunk {
    /// Returns the batches from the inbox, which apply before the transactions, and those of the
    /// chunk's own height, which apply after them.
    pub fn split_incoming(&self) -> (&[ReceiptBatch], &[ReceiptBatch]) {
        SameBlockCredits::split_incoming(
            self.header.same_block_credits.as_ref(),
            &self.body.incoming,
        )
    }

    /// Converts a credited form to its fallback form, and leaves any other chunk unchanged.
    pub fn drop_same_block_credits(&mut self) {
        self.body.incoming.truncate(self.split_incoming().0.len());
        self.header.drop_same_block_credits();
    }

    /// Returns the form of this chunk that `pointer` names, if it names any.
    pub fn into_form(mut self, pointer: ChunkPointer) -> Option<Self> {
        self.header.set_inclusion_height(pointer.height)?;
        if self.header.compute_hash() != pointer.hash {
            self.drop_same_block_credits();
        }
        (self.header.compute_hash() == pointer.hash).then_some(self)
    }
}

impl IncludedChunk {
    /// Returns the header that the committee endorsed. After a fallback it proves no credit.
    pub fn to_endorsed_header(&self) -> ChunkHeader {
        let mut header = self.header.clone();
        header.remove_delay();
        // Under the credit overlay, the hash would not cover the roots that this moves.
        if let Some(credits) = self.dropped_credits.clone()
            && !header.version.has(Feature::CreditOverlay)
        {
            header.add_same_block_credits(credits);
        }
        header
    }

    /// Returns the chunk hash that the certificate signs.
    pub fn compute_endorsed_hash(&self) -> Hash {
        self.to_endorsed_header().compute_hash()
    }
}
