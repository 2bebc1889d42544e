//! An account as of a block. Under the credit overlay, its balances are those of its leaf plus the
//! counted credits that its shard has not applied yet.

use basalt_api::{AccountHistoryQuery, AccountLeavesProof, AccountResponse, Problem, ShardProof};
use basalt_ledger::{Account, AccountProof};
use basalt_runtime::InboxProof;
use basalt_types::{AccountId, Balances, ChainSpec, ShardId, ShardSummary};

use crate::ProofVerifier;
use crate::error::{ProofError, check_field};

pub(crate) fn has_account(spec: &ChainSpec, summary: &ShardSummary, id: AccountId) -> bool {
    id.get_leaf_index(spec.shard_count()) < summary.account_count.into()
}

/// Checks that `proof` is the leaf of `id` under `summary`, the trusted one of its shard.
pub fn check_leaf(
    spec: &ChainSpec,
    summary: &ShardSummary,
    id: AccountId,
    proof: &AccountProof,
) -> Result<(), ProofError> {
    let result = proof.verify(id, spec.shard_count(), summary);
    result.map_err(|_| ProofError::Path { root_name: "state_root" })
}

/// Checks that `leaves` are those of all `ids` that exist under `summary`, in their order.
pub fn check_leaves(
    spec: &ChainSpec,
    summary: &ShardSummary,
    ids: &[AccountId],
    leaves: &[AccountProof],
) -> Result<(), ProofError> {
    let opened_ids = ids.iter().filter(|&&id| has_account(spec, summary, id));
    check_field("leaves", opened_ids.clone().count() == leaves.len())?;
    opened_ids.zip(leaves).try_for_each(|(&id, leaf)| check_leaf(spec, summary, id, leaf))
}

/// Checks that `inbox` has exactly the counted batches of the verified `shard`.
pub(crate) fn check_inbox(
    spec: &ChainSpec,
    shard: &ShardProof,
    inbox: &InboxProof,
) -> Result<(), ProofError> {
    let is_proved = match shard.inbox_root {
        Some(root) => inbox.compute_root(spec.shard_count()) == Ok(root),
        None => inbox.batches.is_empty(),
    };
    if is_proved { Ok(()) } else { Err(ProofError::Path { root_name: "inbox_root" }) }
}

/// Returns the balances of the account `id`, given its leaf and its shard's `inbox` at one block.
pub fn sum_balances(
    spec: &ChainSpec,
    id: AccountId,
    account: &Account,
    inbox: &InboxProof,
) -> Balances {
    let mut balances = account.balances.clone();
    for (_, credit) in inbox.iter_credits(id) {
        // Verified amounts sum to at most the supply.
        let add_amount = |balance: u64| balance.checked_add(credit.amount.0);
        balances.update_balance(spec, id, credit.currency, add_amount);
    }
    balances
}

impl ProofVerifier {
    /// Checks that `response` is the account `id` at `response.height`.
    pub fn verify_account(
        &self,
        id: AccountId,
        response: &AccountResponse,
    ) -> Result<(), ProofError> {
        let (proof, mut account) = self.verify_leaf(id, response)?;
        let height = proof.shard.header.0.height;
        account.balances = match &proof.history {
            Some(history) => {
                let (from_height, to_height) = (Some(height.next()), Some(height));
                let query = AccountHistoryQuery { from_height, to_height, ..Default::default() };
                let history = self.verify_account_history(id, &query, &history.0)?;
                check_field("height", history.to_height == height)?;
                history.closing_balances
            }
            None => {
                let empty_inbox = InboxProof::default();
                let inbox = proof.inbox.as_ref().map_or(&empty_inbox, |inbox| &inbox.0);
                check_inbox(&self.spec, &proof.shard, inbox)?;
                sum_balances(&self.spec, id, &account, inbox)
            }
        };
        check_fields(response, &AccountResponse::from_account(&self.spec, id, height, &account))
    }

    /// Like [`Self::verify_account`], for a `response` without balances.
    pub fn verify_authority(
        &self,
        id: AccountId,
        response: &AccountResponse,
    ) -> Result<(), ProofError> {
        let (proof, account) = self.verify_leaf(id, response)?;
        let height = proof.shard.header.0.height;
        let mut proved = AccountResponse::from_account(&self.spec, id, height, &account);
        proved.balances.clear();
        check_fields(response, &proved)
    }

    /// Verifies `proof` for `ids`, which are of `shard`. Returns those that exist, with their leaves.
    pub fn verify_leaves<'a>(
        &self,
        shard: ShardId,
        ids: &[AccountId],
        proof: &'a AccountLeavesProof,
    ) -> Result<Vec<(AccountId, &'a Account)>, ProofError> {
        check_field("shard", ids.iter().all(|&id| self.spec.get_shard(id) == shard))?;
        let summary = self.verify_shard(shard, &proof.anchor)?;
        check_leaves(&self.spec, &summary, ids, &proof.leaves)?;
        let opened_ids = ids.iter().copied().filter(|&id| has_account(&self.spec, &summary, id));
        Ok(opened_ids.zip(proof.leaves.iter().map(|leaf| &leaf.account)).collect())
    }

    /// Checks that `problem` proves that the account `id` does not exist at `problem.height`.
    pub fn verify_unopened_account(
        &self,
        id: AccountId,
        problem: &Problem,
    ) -> Result<(), ProofError> {
        let proof = problem.proof.as_ref().ok_or(ProofError::Missing)?;
        let summary = self.verify_shard(self.spec.get_shard(id), proof)?;
        check_field("height", problem.height == Some(proof.header.0.height))?;
        check_field("account", !has_account(&self.spec, &summary, id))
    }

    fn verify_leaf<'a>(
        &self,
        id: AccountId,
        response: &'a AccountResponse,
    ) -> Result<(&'a basalt_api::AccountProof, Account), ProofError> {
        let proof = response.proof.as_ref().ok_or(ProofError::Missing)?;
        let summary = self.verify_shard(self.spec.get_shard(id), &proof.shard)?;
        let leaf = AccountProof { account: proof.account.0.clone(), path: proof.path.clone() };
        check_leaf(&self.spec, &summary, id, &leaf).map(|()| (proof, leaf.account))
    }
}

/// Compares everything but the proofs.
fn check_fields(stated: &AccountResponse, proved: &AccountResponse) -> Result<(), ProofError> {
    let (keys, balances, holds) =
        (stated.keys.clone(), stated.balances.clone(), stated.holds.clone());
    // A node of release 0.4.0 omits the held amounts, which are then all zero.
    let is_omitted = stated.held.is_empty() && proved.held.values().all(|amount| amount.0 == 0);
    let held = if is_omitted { &proved.held } else { &stated.held }.clone();
    check_field(
        "account",
        AccountResponse { keys, balances, held, holds, proof: None, ..*stated } == *proved,
    )
}
