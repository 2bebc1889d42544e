//! Account reads.

use std::sync::Arc;

use basalt_api::{AccountResponse, Encoded, ErrorCode, Problem};
use basalt_runtime::AccountProof;
use basalt_types::AccountId;

use crate::{Gateway, chain_view::BlockView, replica::AccountQuery, routing::Route};

impl Gateway {
    pub(crate) async fn read_account(
        self: &Arc<Self>,
        id: AccountId,
        query: basalt_api::AccountQuery,
    ) -> Result<AccountResponse, Problem> {
        let view = match (query.height, query.min_height) {
            (Some(height), Some(min_height)) if height < min_height => {
                let detail = format!("height {height} is below min_height {min_height}");
                return Err(Problem::new(ErrorCode::MalformedRequest, detail));
            }
            (Some(height), _) => Box::pin(self.load_view(height)).await?,
            (None, min_height) => self.select_head(min_height).await?.view,
        };
        let (shard, includes_proof) = (self.spec.get_shard(id), query.proof == Some(true));
        self.check_account_exists(id, &view).map_err(|problem| Problem {
            proof: includes_proof.then(|| Box::new(view.prove_shard(shard))),
            ..problem
        })?;
        let (view, AccountProof { account, path }) =
            self.fetch_account(id, view, query.height.is_none()).await?;
        let response = AccountResponse::from_account(&self.spec, id, view.height(), &account);
        let proof = includes_proof.then(|| basalt_api::AccountProof {
            shard: view.prove_shard(shard),
            account: Encoded(account),
            path,
            inbox: None,
            history: None,
        });
        Ok(AccountResponse { proof, ..response })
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

    /// Returns the account `id`, which exists at `view`, with the block that it was read at.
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
            if route.is_local() || reply.proof.verify(id, self.spec.shard_count(), summary).is_ok()
            {
                return Ok((view, reply.proof));
            }
            route.reject_reply();
        }
        Err(route.build_problem())
    }
}
