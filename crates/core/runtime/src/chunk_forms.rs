//! The one form that each certified chunk may have in a block.
//!
//! A block sets the inclusion height of each chunk. The rest of this module validates stored history:
//! releases through 0.4.0 produced chunks with same-block credits, in versions 2 to 4.
//!
//! A chunk keeps its same-block credits exactly if each credited source's chunk of the same
//! execution height, with the committed `receipts_root`, is in this block or an earlier one.
//!
//! The fallback form is an ordinary chunk with its own hash: its body lacks the batches, and its
//! header has `transfer_root`, the transfer body hash and `credits = 00`. Blocks, pointers, stored
//! chunks and proofs hold only the chosen form. After a fallback, a block also has the sources and
//! the two replaced hashes, from which voters restore the endorsed header.
//!
//! - Both forms have the same outcomes and `receipts_root`, so no chunk's inclusion or form depends
//!   on another's form.
//! - A same-block credit funds no transaction of its own chunk, and any of the shard's next chunk.
//! - A source may be credited only if the chunk leaves none of its older batches in the inbox.

use basalt_types::{
    BlockBody, ChunkHeader, CreditedSources, Feature, Hash, Height, IncludedChunk, ShardId,
};

use crate::LedgerState;

impl LedgerState {
    /// Returns the first shard whose chunk in `body`, the next block, has credits that
    /// [`Self::choose_chunk_forms`] would drop, or lacks those that it would keep.
    pub fn find_wrong_chunk_form(&self, body: &BlockBody) -> Option<ShardId> {
        let is_wrong = |IncludedChunk { header, dropped_credits, .. }: &&IncludedChunk| match (
            &header.same_block_credits,
            dropped_credits,
        ) {
            (None, None) => false,
            _ if header.version.has(Feature::CreditOverlay) => true,
            (Some(kept), None) => !self.has_sources(body, header, &kept.sources),
            (None, Some(dropped)) => self.has_sources(body, header, &dropped.sources),
            (Some(_), Some(_)) => true,
        };
        body.chunks.iter().find(is_wrong).map(|chunk| chunk.header.shard)
    }

    /// Gives each chunk of `body`, the next block, the only form that is valid there. A chunk that
    /// the block is too early or too late for keeps its height.
    pub fn choose_chunk_forms(&self, body: &mut BlockBody) {
        for index in 0..body.chunks.len() {
            let mut header = body.chunks[index].to_endorsed_header();
            header.set_inclusion_height(self.height().next());
            body.chunks[index].dropped_credits = match &header.same_block_credits {
                Some(credits) if !self.has_sources(body, &header, &credits.sources) => {
                    header.drop_same_block_credits()
                }
                _ => None,
            };
            body.chunks[index].header = header;
        }
    }

    fn has_sources(
        &self,
        body: &BlockBody,
        header: &ChunkHeader,
        sources: &CreditedSources,
    ) -> bool {
        let height = header.get_execution_height();
        sources.has_roots(|source| self.find_receipts_root(body, height, source))
    }

    /// A credited batch is never empty, so a source in an earlier block is still pending.
    fn find_receipts_root(
        &self,
        body: &BlockBody,
        execution_height: Height,
        source: ShardId,
    ) -> Option<Hash> {
        let header = body.find_chunk(source).map(|chunk| &chunk.header);
        match header.filter(|header| header.get_execution_height() == execution_height) {
            Some(header) => Some(header.receipts_root),
            None => self.find_pending_root(execution_height, source),
        }
    }
}
