//! The transactions that were in the mempool of a shard that this node has closed.
//!
//! A replica that was cut off may have the only copy, and no longer sees which ones execute. So it
//! submits them to the current replicas until they expire, one message for each block.

use std::{collections::VecDeque, sync::Arc};

use basalt_mempool::Mempool;
use basalt_runtime::VerifiedTransaction;
use basalt_types::{Height, ShardId};
use rand::seq::IndexedRandom;

use super::ingress::split_into_messages;
use crate::{Message, context::Context};

#[derive(Default)]
pub(crate) struct MempoolHandoff {
    /// Served round-robin.
    batches: VecDeque<(ShardId, Vec<Arc<VerifiedTransaction>>)>,
    last_sent_height: Height,
}

impl MempoolHandoff {
    pub fn add_mempool(&mut self, shard: ShardId, mempool: Mempool) {
        let transactions = mempool.into_transactions();
        let batches = split_into_messages(&transactions);
        self.batches.extend(batches.map(|batch| (shard, batch.to_vec())));
    }

    pub fn poll(&mut self, context: &mut Context) {
        let height = context.chain.height();
        while self.last_sent_height < height
            && let Some((shard, mut batch)) = self.batches.pop_front()
        {
            batch.retain(|verified| verified.signed.transaction.expiry_height >= height);
            if batch.is_empty() {
                continue;
            }
            let replicas = context.chain.head.placement().get_replicas(shard);
            let recipient = replicas.choose(&mut context.rng).copied();
            let transactions = batch
                .iter()
                .map(|verified| (verified.signed.clone(), verified.keys.compute_fingerprint()))
                .collect();
            context.send(recipient, Message::Transactions { shard, transactions });
            self.batches.push_back((shard, batch));
            self.last_sent_height = height;
        }
    }
}
