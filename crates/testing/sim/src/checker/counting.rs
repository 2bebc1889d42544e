//! The credits that balances include before their shard applies them, compared with each block.
//!
//! The model counts a debited transfer once, at the destination's next chunk. A block must commit to
//! exactly those that are counted and unapplied, so a leaf plus its proved credits has each once.

use std::collections::BTreeMap;
use std::sync::Arc;

use basalt_chain::ChainHead;
use basalt_runtime::{BatchProof, InboxProof, VerifiedBatch, build_shards_trie, derive_deliveries};
use basalt_trie::Trie;
use basalt_types::{
    BatchId, Block, BlockHistory, Chunk, ChunkHistory, Feature, Hash, Height, InboxSummary,
    ShardId, ShardLeaf, compute_history_root,
};

use super::model::{CreditSums, Model};
use crate::Violation;

#[derive(Default)]
pub(super) struct CountingChecker {
    /// The batches of the finalized chunks that the model has not wholly applied.
    batches: BTreeMap<BatchId, VerifiedBatch>,
    history_leaves: Vec<Hash>,
}

impl CountingChecker {
    /// Checks `block`, which has `chunks` and has led to `model` and `head`.
    pub fn check_block(
        &mut self,
        model: &Model,
        head: &ChainHead,
        block: &Block,
        chunks: &[Arc<Chunk>],
    ) -> Result<(), Violation> {
        let (spec, height) = (head.spec(), block.header.height);
        for chunk in chunks {
            let deliveries = derive_deliveries(spec, chunk).into_iter();
            let verified = deliveries.filter_map(|delivery| {
                VerifiedBatch::new(spec, delivery, &chunk.header.receipts_root).ok()
            });
            self.batches.extend(verified.map(|verified| (verified.batch().id, verified)));
        }
        self.batches.retain(|&id, _| model.is_pending(id));
        if !block.header.version.has(Feature::CreditOverlay) {
            return Ok(());
        }
        let (mut shard_leaves, mut chunk_leaves) = (Vec::new(), Vec::new());
        for (shard, &summary) in spec.iter_shards().zip(head.ledger().shards()) {
            let error = Violation::WrongCountedCredits { shard, height };
            let inbox = self.prove_inbox(model, head, shard).ok_or(error.clone())?;
            let chunk = block.body.find_chunk(shard);
            if chunk.is_some_and(|chunk| chunk.inbox != Some(inbox)) {
                return Err(error);
            }
            shard_leaves.push(ShardLeaf { summary, inbox_root: Some(inbox.root) });
            chunk_leaves.push(chunk.map_or(Hash::default(), |chunk| {
                let execution_height = height.saturating_sub(chunk.header.delay_blocks.into());
                ChunkHistory { execution_height, records_root: chunk.header.records_root, inbox }
                    .compute_hash()
            }));
        }
        let (timestamp_ms, chunks_root) =
            (block.header.timestamp_ms, Trie::from_leaves(chunk_leaves).root());
        self.history_leaves.push(BlockHistory { height, timestamp_ms, chunks_root }.compute_hash());
        let first_height = height.next().saturating_sub(self.history_leaves.len() as u64);
        let trie_root = Trie::from_leaves(self.history_leaves.clone()).root();
        if block.header.shards_root != build_shards_trie(&shard_leaves).root()
            || block.header.history_root != compute_history_root(first_height, trie_root)
        {
            return Err(Violation::WrongBlockRoots { height });
        }
        Ok(())
    }

    /// Returns the summary of the proof that a node would serve, if it has the model's credits.
    fn prove_inbox(&self, model: &Model, head: &ChainHead, shard: ShardId) -> Option<InboxSummary> {
        let counted = head.ledger().list_counted_batches(shard);
        let prove = |entry: &basalt_types::CountedBatch| {
            Some(BatchProof::new(entry, self.batches.get(&entry.id)?))
        };
        let proof = InboxProof { batches: counted.iter().map(prove).collect::<Option<_>>()? };
        let actual = proof.batches.iter().map(|proof| {
            let credits = proof.get_unapplied_credits().iter();
            let sums =
                CreditSums::from_iter(credits.map(|credit| (credit.get_key(), credit.amount.0)));
            (proof.batch.id, proof.credit_height, sums)
        });
        let expected = Vec::from_iter(model.iter_counted_batches(shard));
        let watermark: Option<Height> = expected.iter().map(|&(_, height, _)| height).min();
        let root = proof.compute_root(head.spec().shard_count()).ok()?;
        let watermark = watermark.unwrap_or(head.height().next());
        actual.eq(expected).then_some(InboxSummary { root, watermark })
    }
}
