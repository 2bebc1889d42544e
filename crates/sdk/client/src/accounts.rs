//! Verified reads of an account's current state.

use std::{collections::HashMap, sync::Arc, time::Duration};

use basalt_api::{AccountProof, AccountQuery, AccountResponse, Encoded, ErrorCode};
use basalt_runtime::InboxProof;
use basalt_types::{AccountId, Feature, Hash, Height, ShardId};
use basalt_verify::ProofError;
use parking_lot::Mutex;

use crate::{Client, ClientError, NodeClient, NodeError, verification::check_min_height};

pub(crate) const MAX_CONCURRENT_READS: usize = 16;
/// A wait for a recovery notices its cancellation within this time.
const RECOVERY_POLL_INTERVAL: Duration = Duration::from_secs(10);

/// The last verified inbox of each shard, with its root. All balances of a shard and height share one.
#[derive(Default)]
pub(crate) struct KnownInboxes(Mutex<HashMap<ShardId, (Hash, Arc<InboxProof>)>>);

impl Client {
    /// Returns the proved state of `account`, or `None` if it is proved not to exist. The balances
    /// include every credit that is final, so a node may wait for a credit batch.
    pub async fn get_account(
        &self,
        account: AccountId,
    ) -> Result<Option<AccountResponse>, ClientError> {
        let shard = Some(self.spec.get_shard(account));
        self.read_at_head(shard, |node, _| self.fetch_account(node, account, None, true)).await
    }

    /// Like [`Self::get_account`] in one round trip, but the state may miss the latest blocks.
    pub async fn get_recent_account(
        &self,
        account: AccountId,
    ) -> Result<Option<AccountResponse>, ClientError> {
        let shard = Some(self.spec.get_shard(account));
        self.call_any(shard, |node| self.fetch_account(node, account, None, true)).await
    }

    /// Like [`Self::get_account`] with empty `balances`. It never waits for a credit batch.
    pub async fn get_authority(
        &self,
        account: AccountId,
    ) -> Result<Option<AccountResponse>, ClientError> {
        let shard = Some(self.spec.get_shard(account));
        self.read_at_head(shard, |node, _| self.fetch_account(node, account, None, false)).await
    }

    /// Like [`Self::get_authority`] in one round trip, but the state may miss the latest blocks.
    pub async fn get_recent_authority(
        &self,
        account: AccountId,
    ) -> Result<Option<AccountResponse>, ClientError> {
        let shard = Some(self.spec.get_shard(account));
        self.call_any(shard, |node| self.fetch_account(node, account, None, false)).await
    }

    /// Waits until the requested recovery of `account` can complete, because an earlier completion is
    /// declined and uses its payment id. Returns false once the account has no request.
    pub async fn wait_for_due_recovery(&self, account: AccountId) -> Result<bool, ClientError> {
        loop {
            let Some(state) = self.get_authority(account).await? else { return Ok(false) };
            let Some(recovery) = state.recovery else { return Ok(false) };
            let remaining_ms =
                recovery.due_time_ms.saturating_sub(self.get_verified_timestamp_ms());
            if remaining_ms == 0 && state.height >= recovery.due_height {
                return Ok(true);
            }
            tokio::time::sleep(Duration::from_millis(remaining_ms).min(RECOVERY_POLL_INTERVAL))
                .await;
            self.wait_for_height(state.height.next()).await?;
        }
    }

    /// Returns whether the claims of the access token exclude `account`. A node's `forbidden` does
    /// not show that.
    pub fn is_outside_scope(&self, account: AccountId) -> bool {
        self.options.transport.token.excludes_account(account)
    }

    /// Returns the proved number of accounts in `shard`. An account exists exactly if its leaf
    /// index is below this number. With a token for some accounts, it is one node's word.
    pub async fn get_account_count(&self, shard: ShardId) -> Result<u32, ClientError> {
        // Every shard has a first account, and its proof includes the shard's summary.
        let first_account = AccountId::from_leaf_index(shard, 0, self.spec.shard_count());
        if self.is_outside_scope(first_account) {
            let shards = self.list_shards().await?.shards;
            let error = NodeError::from_invalid_response(format!("shard {shard} is not listed"));
            let account_count = shards.get(shard.as_index()).map(|one| one.account_count);
            return account_count.ok_or_else(|| ClientError::from_several_nodes(error));
        }
        let proof = self.get_authority(first_account).await?.and_then(|account| account.proof);
        Ok(proof.map_or(0, |proof| proof.shard.summary.0.account_count))
    }

    /// Returns the proved `account` at `height`, or else at the verified height or above.
    pub(crate) async fn fetch_account(
        &self,
        node: &NodeClient,
        account: AccountId,
        height: Option<Height>,
        includes_balances: bool,
    ) -> Result<Option<AccountResponse>, NodeError> {
        let (proofs, min_height) =
            (&self.verifier.proofs, height.is_none().then(|| self.verifier.get_min_height()));
        // Release 0.4.0 refuses the parameter, and only the credit overlay needs it.
        let omits_balances = !includes_balances && proofs.has_feature(Feature::CreditOverlay);
        let balances = omits_balances.then_some(false);
        let shard = self.spec.get_shard(account);
        let known_inbox = self.inboxes.0.lock().get(&shard).filter(|_| includes_balances).cloned();
        let known_inbox_root = known_inbox.as_ref().map(|known| known.0);
        let query =
            AccountQuery { min_height, height, proof: Some(true), balances, known_inbox_root };
        let (proved_height, response) = match node.get_account(account, query).await {
            Ok(mut response) => {
                if !includes_balances {
                    response.balances.clear();
                }
                if let (Some(proof), Some((root, inbox))) = (&mut response.proof, known_inbox)
                    && proof.shard.inbox_root == Some(root)
                {
                    proof.inbox = Some(Encoded(InboxProof::clone(&inbox)));
                }
                let verify = || match includes_balances {
                    true => proofs.verify_account(account, &response),
                    false => proofs.verify_authority(account, &response),
                };
                self.verify_response(node, verify).await?;
                if let Some(AccountProof {
                    shard: proof, inbox: Some(inbox), history: None, ..
                }) = &response.proof
                    && let Some(root) = proof.inbox_root
                    && includes_balances
                    && known_inbox_root != Some(root)
                {
                    self.inboxes.0.lock().insert(shard, (root, Arc::new(inbox.0.clone())));
                }
                (response.height, Some(response))
            }
            Err(NodeError::Problem(problem)) if problem.code == ErrorCode::AccountNotFound => {
                let verify = || proofs.verify_unopened_account(account, &problem);
                self.verify_response(node, verify).await?;
                (problem.height.unwrap_or_default(), None)
            }
            Err(error) => return Err(error),
        };
        if height.is_some_and(|height| height != proved_height) {
            return Err(ProofError::Mismatch { field: "height" }.into());
        }
        check_min_height(proved_height, min_height).map(|()| response)
    }
}
