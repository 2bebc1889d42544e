//! Finds the closed accounts among many recipients.

use std::collections::{BTreeMap, HashSet};

use basalt_api::ReadQuery;
use basalt_api::limits::{MAX_FLAG_ACCOUNTS, MAX_PROVED_ACCOUNTS, MIN_LEAF_BATCH_VERSION};
use basalt_runtime::AccountStatus;
use basalt_types::{AccountId, Feature, ShardId};
use futures::{StreamExt, TryStreamExt, stream};

use crate::client::{HEDGE_DELAY, build_call_options};
use crate::{Client, ClientError, NodeClient, NodeError};
use crate::{accounts::MAX_CONCURRENT_READS, verification::check_min_height};

/// Number of nodes that are asked for unproved flags, so that one of them may omit some.
const FLAG_CONFIRMATION_COUNT: usize = 3;
/// A response has about 1 MB.
const MAX_CONCURRENT_BATCHES: usize = 8;

impl Client {
    /// Returns those of `accounts` that are closed. The state of each is proved, except outside the scope
    /// of the client's token, where the word of one of three nodes suffices.
    pub async fn list_closed_accounts(
        &self,
        accounts: &[AccountId],
    ) -> Result<Vec<AccountId>, ClientError> {
        let min_height = self.get_recent_height().await?;
        if !self.verifier.proofs.has_feature(Feature::Controllers) {
            return Ok(Vec::new());
        }
        let (unreadable, readable): (Vec<_>, Vec<_>) =
            accounts.iter().partition(|&&id| self.is_outside_scope(id));
        let mut closed = self.prove_closures(readable).await?;
        for accounts in unreadable.chunks(MAX_FLAG_ACCOUNTS) {
            let options = build_call_options(None, self.options.read_timeout, HEDGE_DELAY);
            let query = ReadQuery { min_height: Some(min_height) };
            let request = |node| NodeClient::get_account_flags(node, accounts, query);
            let answers = self.pool.call_several(FLAG_CONFIRMATION_COUNT, options, request).await?;
            let stated = answers.into_iter().flat_map(|flags| flags.closed);
            closed.extend(stated.filter(|&id| self.is_outside_scope(id)));
        }
        Ok(accounts.iter().copied().filter(|id| closed.contains(id)).collect())
    }

    /// Reads `accounts` in batches. Those of a failed batch are read singly, because a token or a proxy
    /// may exclude that route, and leaves may be too large. The other batches continue meanwhile.
    async fn prove_closures(
        &self,
        accounts: Vec<AccountId>,
    ) -> Result<HashSet<AccountId>, ClientError> {
        if accounts.len() <= MAX_CONCURRENT_READS
            || self.verifier.proofs.get_max_version() < MIN_LEAF_BATCH_VERSION
        {
            return self.read_closures(&accounts).await;
        }
        let mut shards = BTreeMap::<_, Vec<_>>::new();
        for id in accounts {
            shards.entry(self.spec.get_shard(id)).or_default().push(id);
        }
        let reads = shards.iter().flat_map(|(&shard, ids)| {
            ids.chunks(MAX_PROVED_ACCOUNTS).map(move |ids| async move {
                let request = |node| self.fetch_closures(node, shard, ids);
                match self.call_any(Some(shard), request).await {
                    Ok(closed) => Ok(HashSet::from_iter(closed)),
                    Err(_) => self.read_closures(ids).await,
                }
            })
        });
        let reads = stream::iter(Vec::from_iter(reads)).buffer_unordered(MAX_CONCURRENT_BATCHES);
        reads.try_concat().await
    }

    async fn read_closures(
        &self,
        accounts: &[AccountId],
    ) -> Result<HashSet<AccountId>, ClientError> {
        let reads = accounts.iter().map(|&id| async move {
            let account = self.get_recent_authority(id).await?;
            Ok::<_, ClientError>(account.is_some_and(|one| one.is_closed).then_some(id))
        });
        let reads = stream::iter(Vec::from_iter(reads)).buffer_unordered(MAX_CONCURRENT_READS);
        Ok(reads.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    async fn fetch_closures(
        &self,
        node: &NodeClient,
        shard: ShardId,
        ids: &[AccountId],
    ) -> Result<Vec<AccountId>, NodeError> {
        let min_height = Some(self.verifier.get_min_height());
        let proof = node.get_account_leaves(ids, ReadQuery { min_height }).await?;
        let verify = || self.verifier.proofs.verify_leaves(shard, ids, &proof);
        let leaves = self.verify_response(node, verify).await?;
        let height = proof.anchor.header.0.height;
        check_min_height(height, min_height)?;
        let closed = leaves.into_iter().filter(|(id, account)| {
            AccountStatus::new(&self.spec, *id, &account.authority, height.next()).is_closed
        });
        Ok(closed.map(|(id, _)| id).collect())
    }
}
