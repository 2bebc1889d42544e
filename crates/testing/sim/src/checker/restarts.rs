//! What must hold after a restart, checked without the signing domain of the product.

use std::sync::Arc;

use basalt_types::{AccountChange, Hash, Height, Operation, Restart, ShardId, Transaction};

use super::{BlockRecord, Checker};
use crate::Violation;
use crate::genesis::TestChain;

impl Checker {
    /// Continues from `height` in the incarnation of `chain`, and returns the replaced blocks.
    pub fn rewind(&mut self, chain: &TestChain, height: Height) -> Vec<BlockRecord> {
        let mut earlier = std::mem::replace(self, Self::new(chain));
        let replaced = earlier.blocks.split_off(height.0 as usize);
        self.orders = earlier.orders;
        for record in earlier.blocks {
            let head = self.head().apply_finalized_block(&record.finalized);
            let head = Arc::new(head.expect("a kept block stays valid"));
            self.append_block(BlockRecord { head, ..record }).expect("it has passed these checks");
        }
        replaced
    }

    /// Records that `transaction_hashes` pay one order.
    pub fn add_order(&mut self, transaction_hashes: [Hash; 2]) {
        self.orders.push(transaction_hashes);
    }

    /// Returns whether `shard` has had fewer chunks than the pause of `restart` has blocks, since that restart or the
    /// last step of the time, below `height`. A transaction after that many chunks ends all pauses.
    fn is_shard_paused(&self, restart: &Restart, shard: ShardId, height: Height) -> bool {
        let blocks = &self.blocks[restart.height.0 as usize..height.0 as usize - 1];
        let pause_count = restart.resume_height.0.saturating_sub(restart.height.0 + 2);
        let interval_ms = u64::from(self.genesis_head.spec().parameters().block_interval_ms);
        let mut chunk_count = 0;
        for (parent, block) in blocks.iter().zip(&blocks[1..]) {
            if let Some(chunk) = block.chunks.iter().find(|chunk| chunk.header.shard == shard) {
                if chunk_count >= pause_count && !chunk.body.transactions.is_empty() {
                    return false;
                }
                chunk_count += 1;
            }
            let step_ms = block.head.timestamp_ms() - parent.head.timestamp_ms();
            if step_ms >= 30_000 && step_ms >= 30 * interval_ms {
                chunk_count = 0;
            }
        }
        u16::from(blocks[0].finalized.block.header.version) >= 6 && chunk_count < pause_count
    }

    /// Checks the latest block against the restart that precedes it.
    pub(super) fn check_incarnation(&self) -> Result<(), Violation> {
        let BlockRecord { head, chunks, .. } = self.blocks.last().expect("a block was appended");
        let (spec, height) = (self.genesis_head.spec(), head.height());
        let mut restarts = spec.restarts().iter().map(|signed| signed.restart);
        let Some(restart) = restarts.rfind(|restart| restart.height < height) else {
            return Ok(());
        };
        for chunk in chunks {
            let (shard, execution_height) =
                (chunk.header.shard, chunk.header.get_execution_height());
            if execution_height <= restart.height.next() {
                return Err(Violation::StaleChunk { shard, height, execution_height });
            }
            let transactions = chunk.body.transactions.iter().map(|signed| &signed.transaction);
            let is_freeze = |one: &Transaction| {
                matches!(
                    one.operation,
                    Operation::ChangeAccount { change: AccountChange::Freeze, .. }
                )
            };
            let is_expiring_settlement = |one: &Transaction| {
                let Operation::Settle(settlement) = &one.operation else { return false };
                let parent = &self.blocks[execution_height.0 as usize - 2].head;
                let margin_ms = 60 * u64::from(spec.parameters().block_interval_ms);
                u16::from(chunk.header.version) >= 6
                    && !settlement.is_void()
                    && settlement.hold.terms.expires_at_ms <= parent.timestamp_ms() + margin_ms
            };
            if (execution_height < restart.resume_height
                || self.is_shard_paused(&restart, shard, execution_height))
                && let Some((transaction, _)) =
                    transactions.zip(&chunk.body.outcomes).find(|(one, outcome)| {
                        (one.from != spec.get_registrar_account(shard)
                            && !is_freeze(one)
                            && !(is_expiring_settlement(one)
                                && outcome.get_decline_reason().is_none()))
                            || matches!(one.operation, Operation::Release(_))
                    })
            {
                let hash = transaction.compute_hash(spec.chain_id());
                return Err(Violation::InvalidTransaction { hash, height });
            }
        }
        let is_executed = |hash| self.model.find_outcome(hash).is_some();
        let repeated = self.orders.iter().find(|hashes| hashes.iter().all(is_executed));
        repeated.map_or(Ok(()), |&hashes| Err(Violation::RepeatedOrder { hashes, height }))
    }
}
