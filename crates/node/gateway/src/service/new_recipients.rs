//! The delay of transactions to accounts that a late chunk may not know yet.
//!
//! A chunk checks recipients at its parent block, and is included up to two blocks later. A transaction
//! therefore reaches a replica only once no chunk that predates the opening of a recipient is includable.

use std::sync::Arc;

use basalt_api::{Problem, compute_opening_report_height};
use basalt_types::{AccountId, Height, MAX_ACCOUNTS_PER_SHARD, Operation, Transaction};

use crate::{Gateway, chain_view::BlockView};

fn iter_recipients(transaction: &Transaction) -> impl Iterator<Item = AccountId> {
    let legs = transaction.operation.find_legs().into_iter().flat_map(|legs| legs.iter());
    let recipient = match transaction.operation {
        Operation::Transfer { to, .. } => Some(to),
        _ => None,
    };
    recipient.into_iter().chain(legs.map(|leg| leg.to))
}

impl Gateway {
    /// Returns the latest block whose openings every chunk knows that can follow `head`. `None` stands for
    /// the genesis.
    pub(super) fn find_common_view(&self, head: &BlockView) -> Option<Arc<BlockView>> {
        let version = head.finalized.block.header.version;
        let delay_blocks = compute_opening_report_height(version, Height(0)).0;
        self.chain.find_recent_view(head.height().saturating_sub(delay_blocks))
    }

    /// Iterates over the recipients of `transaction` that can be opened after `view`, or else after the genesis.
    pub(super) fn iter_new_recipients(
        &self,
        transaction: &Transaction,
        view: Option<&BlockView>,
    ) -> impl Iterator<Item = AccountId> {
        iter_recipients(transaction).filter(move |&account| {
            let index = self.spec.get_shard(account).as_index();
            let account_count = match view {
                Some(view) => view.summaries[index].account_count,
                None => self.spec.genesis().shards[index].account_count,
            };
            // The recipient of a payout's lock can never be opened.
            let openable_indexes = u64::from(account_count)..MAX_ACCOUNTS_PER_SHARD.into();
            openable_indexes.contains(&account.get_leaf_index(self.spec.shard_count()))
        })
    }

    /// Waits until no chunk can decline one of `transactions` for a recipient that a client has seen.
    pub(super) async fn wait_for_recipients(
        self: &Arc<Self>,
        transactions: &[&Transaction],
    ) -> Result<(), Problem> {
        let count_missing = |view: Option<&BlockView>| -> usize {
            transactions.iter().map(|one| self.iter_new_recipients(one, view).count()).sum()
        };
        let mut head = self.select_head(Some(Height(0))).await?.view;
        if count_missing(Some(&head)) > 0 {
            head = self.select_head(None).await?.view;
        }
        let (missing_count, version) =
            (count_missing(Some(&head)), head.finalized.block.header.version);
        let report_height = compute_opening_report_height(version, head.height());
        while head.height() < report_height
            && count_missing(self.find_common_view(&head).as_deref()) > missing_count
        {
            head = self.select_head(Some(head.height().next())).await?.view;
        }
        Ok(())
    }
}
