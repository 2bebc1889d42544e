//! Account reads.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use basalt_api::{
    AccountFlagsResponse, AccountHistoryQuery, AccountLeavesProof, AccountResponse, Encoded,
    ErrorCode, Problem,
    limits::{MAX_FLAG_ACCOUNTS, MAX_PROVED_ACCOUNTS, MIN_LEAF_BATCH_VERSION},
};
use basalt_runtime::AccountProof;
use basalt_types::{AccountId, Feature, Height, ShardId, compute_inbox_root};
use basalt_verify::{check_leaf, check_leaves, sum_balances};
use futures::future::try_join_all;

use super::account_history::{MAX_READ_ATTEMPTS, PageRequest};
use super::past_account::try_two_sources;
use crate::routing::{Route, build_unavailable_problem};
use crate::{
    Gateway,
    chain_view::BlockView,
    concurrency::check_item_count,
    replica::{AccountFlagsQuery, AccountLeavesQuery, AccountQuery, MAX_ACCOUNT_BYTES},
};

impl Gateway {
    pub(crate) async fn read_account(
        self: &Arc<Self>,
        id: AccountId,
        query: basalt_api::AccountQuery,
    ) -> Result<AccountResponse, Problem> {
        match (query.height, query.min_height) {
            (Some(height), Some(min_height)) if height < min_height => {
                let detail = format!("height {height} is below min_height {min_height}");
                Err(Problem::new(ErrorCode::MalformedRequest, detail))
            }
            (Some(height), _) => Box::pin(self.read_past_account(id, height, query)).await,
            (None, min_height) => {
                let mut view = self.select_head(min_height).await?.view;
                for _ in 1..MAX_READ_ATTEMPTS {
                    match self.read_account_at(id, view.clone(), query).await {
                        Err(problem) => {
                            view = self.find_retry_view(id, &view, &problem).ok_or(problem)?
                        }
                        response => return response,
                    }
                }
                self.read_account_at(id, view, query).await
            }
        }
    }

    pub(super) async fn read_past_account(
        self: &Arc<Self>,
        id: AccountId,
        height: Height,
        query: basalt_api::AccountQuery,
    ) -> Result<AccountResponse, Problem> {
        let head = self.select_head(Some(height)).await?.view;
        let has_records = self.find_first_record_height().is_some_and(|first| first <= height);
        let derived = match query.proof != Some(true) && has_records {
            true => self.derive_past_account(id, height, head).await,
            false => Ok(None),
        };
        let describe_account = |account| {
            let mut response = AccountResponse::from_account(&self.spec, id, height, &account);
            response.balances.retain(|_, _| query.balances != Some(false));
            response
        };
        let derived = derived.map(|account| account.map(describe_account));
        let replay = async {
            self.read_account_at(id, self.load_view(height).await?, query).await.map(Some)
        };
        Ok(try_two_sources(derived, Box::pin(replay)).await?.expect("a replay yields the account"))
    }

    /// Reads the account at `view` or, unless `query` names a height, at a later block.
    async fn read_account_at(
        self: &Arc<Self>,
        id: AccountId,
        view: Arc<BlockView>,
        query: basalt_api::AccountQuery,
    ) -> Result<AccountResponse, Problem> {
        let (shard, includes_proof) = (self.spec.get_shard(id), query.proof == Some(true));
        self.check_account_exists(id, &view).map_err(|problem| Problem {
            proof: includes_proof.then(|| Box::new(view.prove_shard(shard))),
            ..problem
        })?;
        let (view, AccountProof { account: leaf, path }) =
            self.fetch_account(id, view, query.height.is_none()).await?;
        let (mut account, mut inbox, mut history) = (leaf.clone(), None, None);
        let inbox_root = view.leaves[shard.as_index()].inbox_root;
        let needs_credits = query.balances != Some(false)
            && inbox_root.is_some_and(|root| root != compute_inbox_root(&[]));
        if let Some(height) = query.height.filter(|_| needs_credits) {
            let (from_height, to_height) = (Some(height.next()), Some(height));
            let query = AccountHistoryQuery { from_height, to_height, ..Default::default() };
            let head = self.select_head(Some(height)).await?.view;
            let request = PageRequest { account: id, query };
            let proof = match includes_proof {
                true => Box::pin(self.prove_history_page(request, head)).await?,
                false => Box::pin(self.fetch_history_page(request, head)).await?,
            };
            let proof = Arc::new(proof);
            account.balances = self.read_history_proof(id, proof.clone()).await?.closing_balances;
            history = includes_proof.then(|| Encoded(Arc::unwrap_or_clone(proof)));
        } else if needs_credits {
            let loaded = self.load_inbox(shard, &view).await?;
            account.balances = sum_balances(&self.spec, id, &leaf, &loaded.proof);
            let is_requested = includes_proof && query.known_inbox_root != inbox_root;
            inbox = is_requested.then(|| Encoded(loaded.proof.clone()));
        }
        let mut response = AccountResponse::from_account(&self.spec, id, view.height(), &account);
        response.balances.retain(|_, _| query.balances != Some(false));
        let proof = includes_proof.then(|| basalt_api::AccountProof {
            shard: view.prove_shard(shard),
            account: Encoded(leaf),
            path,
            inbox,
            history,
        });
        Ok(AccountResponse { proof, ..response })
    }

    pub(crate) async fn read_account_flags(
        self: &Arc<Self>,
        accounts: &[AccountId],
        min_height: Option<Height>,
    ) -> Result<AccountFlagsResponse, Problem> {
        check_item_count("accounts", accounts.len(), MAX_FLAG_ACCOUNTS)?;
        let view = self.select_head(min_height).await?.view;
        let height = view.height();
        if !view.finalized.block.header.version.has(Feature::Controllers) {
            return Ok(AccountFlagsResponse { height, ..Default::default() });
        }
        let groups = self.group_by_shard(accounts.iter().copied().enumerate());
        let reads = groups.into_iter().map(|(shard, indexes)| {
            let min_chunk_height = view.summaries[shard.as_index()].last_chunk.height;
            let accounts = indexes.into_iter().map(|index| accounts[index]).collect();
            self.fetch_account_flags(
                shard,
                AccountFlagsQuery { min_chunk_height, height, accounts },
            )
        });
        let flags = BTreeMap::from_iter(try_join_all(reads).await?.into_iter().flatten());
        let [frozen, closed] = [0, 1].map(|index| {
            flags.iter().filter(|(_, flags)| flags[index]).map(|(&id, _)| id).collect()
        });
        Ok(AccountFlagsResponse { height, frozen, closed })
    }

    async fn fetch_account_flags(
        self: &Arc<Self>,
        shard: ShardId,
        query: AccountFlagsQuery,
    ) -> Result<Vec<(AccountId, [bool; 2])>, Problem> {
        let mut route = Route::new(self, shard);
        while let Some(flags) = route.fetch_next_reply(&query).await {
            if flags.len() == query.accounts.len() {
                return Ok(query.accounts.into_iter().zip(flags).collect());
            }
            route.reject_reply();
        }
        Err(describe_current_state_error(shard, route.build_problem()))
    }

    pub(crate) async fn prove_account_leaves(
        self: &Arc<Self>,
        accounts: Vec<AccountId>,
        min_height: Option<Height>,
    ) -> Result<AccountLeavesProof, Problem> {
        check_item_count("accounts", accounts.len(), MAX_PROVED_ACCOUNTS)?;
        let shards = BTreeSet::from_iter(accounts.iter().map(|&id| self.spec.get_shard(id)));
        let (Some(&shard), 1) = (shards.first(), shards.len()) else {
            let detail = format!("accounts are of {} shards, expected 1", shards.len());
            return Err(Problem::new(ErrorCode::MalformedRequest, detail));
        };
        let view = self.select_head(min_height).await?.view;
        if view.finalized.block.header.version < MIN_LEAF_BATCH_VERSION {
            let detail = format!("the route needs protocol version {MIN_LEAF_BATCH_VERSION}");
            return Err(Problem::new(ErrorCode::RouteNotFound, detail));
        }
        let query = AccountLeavesQuery { min_chunk_height: view.get_chunk_height(shard), accounts };
        let mut route = Route::new(self, shard);
        while let Some(reply) = route.fetch_next_reply(&query).await {
            let Ok(view) = self.advance_view(&view, reply.chunk_height).await else { continue };
            let summary = &view.summaries[shard.as_index()];
            let (mut ids, is_too_large) =
                (query.accounts.clone(), reply.count_account_bytes() > MAX_ACCOUNT_BYTES);
            // The first leaves prove the excess, so that no replica can cause a final error.
            if is_too_large {
                ids.retain(|&id| self.check_account_exists(id, &view).is_ok());
                ids.truncate(reply.leaves.len());
            }
            if !route.is_local() && check_leaves(&self.spec, summary, &ids, &reply.leaves).is_err()
            {
                route.reject_reply();
            } else if is_too_large {
                let detail = format!(
                    "the first {} opened accounts exceed {MAX_ACCOUNT_BYTES} bytes; request fewer",
                    ids.len()
                );
                return Err(Problem::new(ErrorCode::RequestTooLarge, detail));
            } else {
                let anchor = view.prove_shard(shard);
                return Ok(AccountLeavesProof { anchor, leaves: reply.leaves });
            }
        }
        Err(describe_current_state_error(shard, route.build_problem()))
    }

    /// Chunk headers have account counts, so this needs no replica.
    pub(super) fn check_account_exists(
        &self,
        id: AccountId,
        view: &BlockView,
    ) -> Result<(), Problem> {
        let account_count = view.summaries[self.spec.get_shard(id).as_index()].account_count;
        if id.get_leaf_index(self.spec.shard_count()) < account_count.into() {
            return Ok(());
        }
        let detail = format!("account {id} has not been opened as of height {}", view.height());
        Err(Problem::new(ErrorCode::AccountNotFound, detail).with_height(view.height()))
    }

    /// Returns the leaf of `id`, which exists at `view`, with the block that it was read at. Its
    /// balances lack the counted credits that the shard has not applied.
    pub(super) async fn fetch_account(
        self: &Arc<Self>,
        id: AccountId,
        view: Arc<BlockView>,
        accepts_later_state: bool,
    ) -> Result<(Arc<BlockView>, AccountProof), Problem> {
        let shard = self.spec.get_shard(id);
        let query =
            AccountQuery { id, summary: view.summaries[shard.as_index()], accepts_later_state };
        let mut route = Route::new(self, shard);
        while let Some(reply) = route.fetch_next_reply(&query).await {
            let state_height = if accepts_later_state { reply.chunk_height } else { view.height() };
            let Ok(view) = self.advance_view(&view, state_height).await else { continue };
            let summary = &view.summaries[shard.as_index()];
            if route.is_local() || check_leaf(&self.spec, summary, id, &reply.proof).is_ok() {
                return Ok((view, reply.proof));
            }
            route.reject_reply();
        }
        let problem = route.build_problem();
        Err(if accepts_later_state {
            describe_current_state_error(shard, problem)
        } else {
            problem
        })
    }
}

/// Returns the error of a read of the current state of `shard`, which failed with `problem`. No honest
/// replica prunes that state, so a claim that it is missing must not end the client's retries.
pub(super) fn describe_current_state_error(shard: ShardId, problem: Problem) -> Problem {
    match problem.code {
        ErrorCode::NotRetained | ErrorCode::HistoryUnavailable => build_unavailable_problem(shard),
        _ => problem,
    }
}
