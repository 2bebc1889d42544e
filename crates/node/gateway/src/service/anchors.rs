//! The choice of an anchor for a page of an account's history.
//!
//! The head is the anchor unless a gap lies between it and the page. The account's next record, or a
//! block that the history path needs, may then be lost although the page's own heights are retained.
//! The last block below the gap needs neither.

use std::sync::Arc;

use basalt_api::{AccountHistoryProof, HeightRange, Problem, StatementOrder};
use basalt_types::{Height, ShardId, compute_inbox_root};

use super::account_history::{Anchor, PageRequest};
use super::{gaps::describe_gap, records::get_last_inclusion_height};
use crate::{Gateway, chain_view::BlockView};

/// Each attempt at a page avoids one more gap.
const MAX_PAGE_ATTEMPTS: usize = 8;

/// A failed attempt at a page.
struct Failure {
    problem: Problem,
    /// If only the history path failed, the highest height below the gap whose block the page lists.
    listed_height: Option<Height>,
}

impl From<Problem> for Failure {
    fn from(problem: Problem) -> Self {
        Self { problem, listed_height: None }
    }
}

impl Failure {
    fn find_gap(&self) -> Option<HeightRange> {
        self.problem.missing_heights.as_deref().copied().filter(|gap| gap.first <= gap.last)
    }

    /// Returns a start with which a page that ends at `to_height` needs nothing in or below the gap.
    fn find_later_start(&self, to_height: Height) -> Option<Height> {
        let above_pointer = self.listed_height.map(get_last_inclusion_height);
        let ends = self.find_gap().map(|gap| gap.last).into_iter().chain(above_pointer);
        ends.map(Height::next).find(|&start| start <= to_height)
    }
}

impl Gateway {
    /// Returns the page without its history path. Its anchor is not below `query.min_height`, and is
    /// below `head` only because of a gap.
    pub(super) async fn fetch_history_page(
        self: &Arc<Self>,
        mut request: PageRequest,
        head: Arc<BlockView>,
    ) -> Result<AccountHistoryProof, Problem> {
        request.query.past_leaf = Some(true);
        self.search_anchors(request, head, false).await
    }

    /// Like [`Self::fetch_history_page`], with the path, for a client.
    pub(super) async fn prove_history_page(
        self: &Arc<Self>,
        request: PageRequest,
        head: Arc<BlockView>,
    ) -> Result<AccountHistoryProof, Problem> {
        self.search_anchors(request, head, true).await
    }

    async fn search_anchors(
        self: &Arc<Self>,
        mut request: PageRequest,
        head: Arc<BlockView>,
        includes_path: bool,
    ) -> Result<AccountHistoryProof, Problem> {
        let shard = self.spec.get_shard(request.account);
        let first_height = self.get_first_record_height(head.height())?;
        let (from_height, to_height) = request.query.get_range(first_height, head.height());
        let order = match from_height <= to_height {
            true => request.query.order.unwrap_or_default(),
            false => StatementOrder::Descending,
        };
        // The page must be complete through this height.
        let start_height = if order == StatementOrder::Ascending { from_height } else { to_height };
        let min_height = request.query.min_height.unwrap_or_default().max(start_height);
        let (mut past_height, mut reported) = (None, None::<Problem>);
        for _ in 0..MAX_PAGE_ATTEMPTS {
            let result = match past_height {
                None => Box::pin(self.build_current_page(request, head.clone())).await,
                Some(height) => match Box::pin(self.load_past_anchor(shard, height)).await {
                    Ok((anchor, complete_height)) if complete_height >= start_height => {
                        request.query.to_height = Some(to_height.min(complete_height));
                        Box::pin(self.build_history_page(request, anchor)).await
                    }
                    // The chunks in the gap apply credits of these heights.
                    Ok((_, complete_height)) => {
                        let gap = reported.as_mut().and_then(|one| one.missing_heights.as_mut());
                        gap.into_iter().for_each(|gap| gap.first = complete_height.next());
                        break;
                    }
                    Err(problem) => Err(problem),
                },
            };
            let failure = match result {
                Ok(proof) if !includes_path => return Ok(proof),
                Ok(proof) => match self.complete_proof(proof).await {
                    Ok(proof) => return Ok(proof),
                    Err(failure) => failure,
                },
                Err(problem) => problem.into(),
            };
            let (gap, later_start) = (failure.find_gap(), failure.find_later_start(to_height));
            // A source that returns could supply the page, so its retryable error is the answer.
            let problem = failure.problem;
            if reported.as_ref().is_none_or(|reported| {
                !reported.retryable
                    && (problem.retryable || gap.is_some_and(|gap| gap.last >= from_height))
            }) {
                reported = Some(problem);
            }
            let Some(gap) = gap else { break };
            let current_start = request.query.from_height.max(Some(from_height));
            if order == StatementOrder::Descending && later_start > current_start {
                (request.query.from_height, request.query.to_height) =
                    (later_start, Some(to_height));
                continue;
            }
            let height = gap.first.min(past_height.unwrap_or(head.height())).saturating_sub(1);
            if height < min_height.max(first_height) {
                break;
            }
            past_height = Some(height);
        }
        let problem = reported.expect("the first attempt has failed");
        Err(describe_gap(
            problem,
            shard,
            (from_height..=to_height, order),
            self.chain.get_head_height(),
        ))
    }

    /// Returns the block at `height` with the height through which `shard` has applied all credits there.
    async fn load_past_anchor(
        self: &Arc<Self>,
        shard: ShardId,
        height: Height,
    ) -> Result<(Anchor, Height), Problem> {
        let view = self.load_view(height).await?;
        let inbox_root = view.leaves[shard.as_index()].inbox_root;
        let last_entry = match inbox_root.is_some_and(|root| root != compute_inbox_root(&[])) {
            true => self.load_chunk_entry(shard, view.get_chunk_height(shard)).await?,
            false => None,
        };
        let watermark = last_entry.as_ref().map(|entry| entry.chunk.inbox.watermark);
        let complete_height = watermark.map_or(height, |watermark| watermark.saturating_sub(1));
        Ok((Anchor::Past(view, last_entry), complete_height))
    }

    /// Adds the history path to `proof`.
    async fn complete_proof(
        self: &Arc<Self>,
        mut proof: AccountHistoryProof,
    ) -> Result<AccountHistoryProof, Failure> {
        let Err(problem) = self.add_history_path(&mut proof.history).await else {
            return Ok(proof);
        };
        let gap_start = problem.missing_heights.as_ref().map(|gap| gap.first);
        let mut heights = proof.history.blocks.iter().map(|block| block.height);
        Err(Failure { listed_height: heights.rfind(|&height| Some(height) < gap_start), problem })
    }
}
