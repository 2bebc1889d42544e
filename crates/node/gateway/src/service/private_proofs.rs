//! Proofs for a token that has only some accounts.
//!
//! A proof of the latest balance lists every credit of the shard's inbox. These proofs instead wait until
//! the shard has applied the batches that count through their height, normally one block. The watermark
//! of its last chunk then replaces the inbox.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use basalt_api::{
    AccountHistoryProof, AccountHistoryQuery, AccountQuery, AccountResponse, Encoded, ErrorCode,
    Problem, StatementOrder,
};
use basalt_types::{AccountId, Height, ShardId};
use tokio::time::Instant;

use crate::{Gateway, chain_view::Head, concurrency::run_in_memory_scope};

/// It exceeds the credit delay of a shard that is not stalled.
const MAX_AWAITED_BLOCKS: u32 = 12;

impl Gateway {
    /// Like [`Self::read_account`], without other accounts' credits.
    pub(crate) async fn read_private_account(
        self: &Arc<Self>,
        id: AccountId,
        query: AccountQuery,
    ) -> Result<AccountResponse, Problem> {
        let read_response = async {
            let query = AccountQuery { known_inbox_root: None, ..query };
            let mut response = self.read_account(id, query).await?;
            let has_credits = response
                .proof
                .as_mut()
                .is_some_and(|proof| proof.inbox.take().is_some() | proof.history.take().is_some());
            Ok::<_, Problem>((response, has_credits))
        };
        let (mut response, has_credits) = run_in_memory_scope(read_response).await?;
        if let Some(proof) = response.proof.as_mut().filter(|_| has_credits) {
            let (from_height, to_height) = (Some(response.height.next()), Some(response.height));
            let query = AccountHistoryQuery {
                min_height: to_height,
                from_height,
                to_height,
                ..Default::default()
            };
            proof.history = Some(Encoded(self.prove_private_history(id, query).await?));
        }
        Ok(response)
    }

    /// Like [`Self::prove_account_history`], without other accounts' credits. The page ends at or below
    /// the head at which the request has arrived.
    pub(crate) async fn prove_private_history(
        self: &Arc<Self>,
        id: AccountId,
        query: AccountHistoryQuery,
    ) -> Result<AccountHistoryProof, Problem> {
        if query.order == Some(StatementOrder::Descending) && query.to_height.is_none() {
            let detail = "without the role ledger, a descending page needs a final to_height";
            return Err(Problem::new(ErrorCode::MalformedRequest, detail));
        }
        let (head, shard) = (self.select_head(query.min_height).await?, self.spec.get_shard(id));
        let to_height = query.to_height.unwrap_or(Height(u64::MAX)).min(head.view.height());
        let min_height = query.min_height.or(Some(head.view.height()));
        self.wait_for_applied_credits(shard, to_height, head).await?;
        let query = AccountHistoryQuery { min_height, to_height: Some(to_height), ..query };
        let mut proof = self.prove_account_history(id, query).await?;
        if let Some(leaf) = proof.leaf.as_mut().filter(|leaf| !leaf.inbox.batches.is_empty()) {
            (leaf.inbox, leaf.details) = Default::default();
            let chunk_height = proof.anchor.summary.0.last_chunk.height;
            proof.last_entry = self.load_chunk_entry(shard, chunk_height).await?;
            let heights =
                proof.history.blocks.iter().map(|block| block.height).chain([chunk_height]);
            let heights = BTreeSet::from_iter(heights);
            proof.history = self.list_history_blocks(proof.anchor.header.0.height, heights).await?;
            self.add_history_path(&mut proof.history).await?;
        }
        Ok(proof)
    }

    /// Returns once `shard` has applied all credits that count through `height`.
    async fn wait_for_applied_credits(
        &self,
        shard: ShardId,
        height: Height,
        mut head: Head,
    ) -> Result<(), Problem> {
        let interval = Duration::from_millis(self.spec.parameters().block_interval_ms.into());
        let deadline = Instant::now() + interval * MAX_AWAITED_BLOCKS;
        while head.ledger.list_counted_batches(shard).iter().any(|one| one.credit_height <= height)
        {
            let timeout = deadline.saturating_duration_since(Instant::now());
            head = self.chain.wait_for_head(head.view.height().next(), timeout).await.map_err(|_| {
                let detail = format!(
                    "shard {shard} has not applied the credits of height {height}, which a proof \
                     without the role ledger needs"
                );
                Problem::new(ErrorCode::ShardUnavailable, detail)
            })?;
        }
        Ok(())
    }
}
