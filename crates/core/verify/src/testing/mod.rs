//! A chain with real execution, an honest prover, and a model of its events that uses no record.
//! It is for the tests, fuzz targets and benchmarks of verifiers. Its functions panic on failure.

mod model;
mod prover;
mod workload;

use std::{collections::BTreeMap, sync::Arc};

use basalt_api::testing::finalize_chunks;
use basalt_runtime::testing::{TestConfig, TestLedger};
use basalt_runtime::{BuiltChunk, build_block_history};
use basalt_types::{
    BlockHistory, ChainSpec, Chunk, CreditDetails, Feature, FinalizedBlock, Height,
    ProtocolVersion, ShardId,
};

pub use model::ModelEvent;
pub use prover::prove_inbox;

/// One block with the chunks and the state that it finalized.
pub struct TestBlock {
    /// The block.
    pub finalized: FinalizedBlock,
    /// The included chunks.
    pub chunks: BTreeMap<ShardId, (Chunk, CreditDetails)>,
    /// The state after the block.
    pub ledger: TestLedger,
    /// The block's leaf in the history, if it has records.
    history: Option<BlockHistory>,
}

/// A chain whose every height stays provable.
#[derive(Clone)]
pub struct TestChain {
    /// The state after the last block.
    pub ledger: TestLedger,
    /// From height 1 on. Truncate them to prove as a node that is behind.
    pub blocks: Vec<Arc<TestBlock>>,
}

impl TestChain {
    /// Creates a chain at height 0.
    pub fn new(config: &TestConfig, version: ProtocolVersion) -> Self {
        Self { ledger: TestLedger::from_version(config, version), blocks: Vec::new() }
    }

    /// The genesis.
    pub fn spec(&self) -> &Arc<ChainSpec> {
        self.ledger.spec()
    }

    /// The height of the last block.
    pub fn height(&self) -> Height {
        Height(self.blocks.len() as u64)
    }

    /// Returns the chain as it was at `height`.
    pub fn clone_through(&self, height: Height) -> Self {
        let (ledger, blocks) = (self.get_block(height).ledger.clone(), &self.blocks);
        Self { ledger, blocks: blocks[..height.0 as usize].to_vec() }
    }

    /// Returns the block at `height`.
    pub fn get_block(&self, height: Height) -> &TestBlock {
        &self.blocks[height.0 as usize - 1]
    }

    /// Returns the first height with records.
    pub fn find_first_height(&self) -> Option<Height> {
        self.blocks.iter().find_map(|block| Some(block.history?.height))
    }

    /// Finalizes the block without chunks that activates version 5.
    pub fn activate_records(&mut self) {
        self.finalize_block(&[], ProtocolVersion::V5);
    }

    /// Finalizes a block with `built_chunks`, which are in shard order.
    pub fn include_chunks(&mut self, built_chunks: &[BuiltChunk]) {
        self.finalize_block(built_chunks, self.ledger.ledger().rules().version);
    }

    fn finalize_block(&mut self, built_chunks: &[BuiltChunk], version: ProtocolVersion) {
        let (parent_hash, batches) = (self.ledger.context.parent_hash, self.ledger.batches.clone());
        let chunks = self.ledger.include_chunks(built_chunks);
        Arc::make_mut(&mut self.ledger.context.ledger).activate_version(version);
        let signer_count = self.spec().genesis().validators.len();
        let finalized = finalize_chunks(&mut self.ledger, parent_hash, &chunks, signer_count);
        let history = (version.has(Feature::AccountRecords))
            .then(|| build_block_history(self.spec().shard_count(), &finalized.block));
        let add_details = |chunk: Chunk| {
            let incoming = chunk.body.incoming.iter();
            let batches = incoming.map(|batch| batches[&batch.id].delivery().transfers.clone());
            let details = CreditDetails { batches: batches.collect() };
            (chunk.header.shard, (chunk, details))
        };
        self.blocks.push(Arc::new(TestBlock {
            finalized,
            chunks: chunks.into_iter().map(add_details).collect(),
            ledger: self.ledger.clone(),
            history,
        }));
    }
}
