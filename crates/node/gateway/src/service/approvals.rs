//! The look-up of an expired id whose approvals have executed under another one.
//!
//! Approvals do not cover the expiry height, and an id does not show whether it has any. But an executed
//! transaction with a sequence number yields the id that it would have under each other height.

use std::sync::Arc;

use basalt_api::{AccountQuery, Disposition, ErrorCode, Problem, StatementOrder};
use basalt_types::{Transaction, TransactionId};

use crate::{Gateway, chain_view::BlockView, concurrency::run_in_memory_scope};

const MAX_PAGE_COUNT: usize = 4;
const MAX_PAGE_EVENTS: u32 = 1000;

impl Gateway {
    /// Fails with the disposition `unknown` unless the expired `id` has no copy that has executed within
    /// `max_expiry_blocks` of its expiry. Only a sender that has used a sequence number needs a search.
    pub(crate) async fn check_executed_copies(
        self: &Arc<Self>,
        id: TransactionId,
        view: &Arc<BlockView>,
    ) -> Result<(), Problem> {
        let Some(first_height) = self.find_first_record_height() else { return Ok(()) };
        let (min_height, balances) = (Some(view.height()), Some(false));
        let query = AccountQuery { min_height, balances, ..Default::default() };
        match self.read_account(id.from, query).await {
            Ok(account) if account.sequence > 0 => {}
            Err(problem) if problem.code != ErrorCode::AccountNotFound => return Err(problem),
            _ => return Ok(()),
        }
        let build_problem = |detail: String| Problem {
            disposition: Disposition::Unknown,
            height: min_height,
            ..Problem::new(ErrorCode::Expired, detail)
        };
        let block_count = self.spec.parameters().max_expiry_blocks.into();
        let mut from_height = id.expiry_height.saturating_sub(block_count).max(first_height);
        let to_height = id.expiry_height.saturating_add(block_count).min(view.height());
        let is_copy = |transaction: &Transaction| {
            let create_copy =
                || Transaction { expiry_height: id.expiry_height, ..transaction.clone() };
            transaction.replay_key.get_sequence().is_some()
                && create_copy().compute_id(self.spec.chain_id()) == id
        };
        let _permit = self.limits.listings.acquire().await?;
        for _ in 0..MAX_PAGE_COUNT {
            if from_height > to_height {
                break;
            }
            let (heights, order) = (from_height..=to_height, StatementOrder::Ascending);
            let search = async {
                let page =
                    self.read_record_events(id.from, heights, order, MAX_PAGE_EVENTS, view).await?;
                match page.events.iter().find(|event| is_copy(&event.transaction)) {
                    Some(event) => Err(build_problem(format!(
                        "this id has expired, but its approvals have executed as transaction {}",
                        event.id
                    ))),
                    None => Ok(page.end.height.next()),
                }
            };
            from_height = run_in_memory_scope(Box::pin(search)).await?;
        }
        if from_height <= to_height {
            let detail = "this id has expired, but any approvals of it may have executed under another \
                expiry_height; look up its payment id, or read the sender's sequence";
            return Err(build_problem(detail.to_owned()));
        }
        Ok(())
    }
}
