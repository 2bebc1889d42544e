//! Replays the chain, so that a test knows each height's producers and committees.

use std::sync::Arc;

use basalt_chain::{ChainHead, Duties};
use basalt_types::Block;

use super::Ledger;

pub struct ChainFollower {
    head: ChainHead,
}

impl ChainFollower {
    /// Starts at the genesis.
    pub fn new(ledger: &Ledger) -> Self {
        Self { head: ChainHead::from_genesis(ledger.spec.clone()) }
    }

    /// Returns the duties of the block that [`Self::apply_next_block`] returns next.
    pub fn get_next_duties(&self) -> Arc<Duties> {
        self.head.duties().clone()
    }

    /// Waits for the next block, and verifies it and all its certificates.
    pub async fn apply_next_block(&mut self, ledger: &Ledger) -> Arc<Block> {
        let block = ledger.get_block(self.head.height().next()).await;
        self.head.verify_signatures(&block).unwrap();
        self.head = self.head.apply_block(&block).unwrap();
        block
    }

    /// Applies all existing blocks and one new one, so that the next height has rarely started.
    pub async fn sync_to_head(&mut self, ledger: &Ledger) {
        let height = ledger.wait_for_blocks(1).await;
        while self.head.height() < height {
            self.apply_next_block(ledger).await;
        }
    }
}
