//! The answer for a transaction that a replica considers invalid.
//!
//! The replica's reason is never passed on. Its state may be old, it may be faulty, and an executed
//! transaction is invalid too: its nonce is used, it expires, and its key may be replaced. The answer
//! is derived again from the finalized history and from the proved account of the sender.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use basalt_api::{ErrorCode, Problem, TransactionState, TransactionStatus};
use basalt_runtime::{Account, NonceError, TransactionError};
use basalt_types::{AccountId, Height, SignedTransaction, TransactionId};
use futures::{StreamExt, stream};

use super::status::{Confirmation, build_unknown_problem};
use crate::{Gateway, chain_view::BlockView};

const MAX_CONCURRENT_SENDER_READS: usize = 64;

/// A sender's account with the height that it was read at.
type SenderRead = Result<(Height, Account), Problem>;
type Explanations = Vec<Result<TransactionStatus, Problem>>;

impl Gateway {
    /// Returns the height of the answer, and the recorded outcome or the error of each transaction.
    pub(super) async fn explain_refusals(
        self: &Arc<Self>,
        transactions: &[&SignedTransaction],
        min_height: Option<Height>,
    ) -> (Option<Height>, Explanations) {
        if transactions.is_empty() {
            return (None, Vec::new());
        }
        match self.examine_transactions(transactions, min_height).await {
            Ok((height, explanations)) => (Some(height), explanations),
            Err(problem) => (None, vec![Err(problem); transactions.len()]),
        }
    }

    async fn examine_transactions(
        self: &Arc<Self>,
        transactions: &[&SignedTransaction],
        min_height: Option<Height>,
    ) -> Result<(Height, Explanations), Problem> {
        let view = self.select_head(min_height).await?.view;
        let (height, explanations) = self.examine_at_view(transactions, view).await?;
        let depends_on_freshness = |explanation: &Result<_, Problem>| {
            matches!(
                explanation,
                Err(Problem { code: ErrorCode::InvalidSignature | ErrorCode::UnknownSender, .. })
            )
        };
        if min_height.is_none() || !explanations.iter().any(depends_on_freshness) {
            return Ok((height, explanations));
        }
        // Another client may have opened the account or replaced its key above `min_height`.
        match self.select_head(None).await {
            Ok(head) => self.examine_at_view(transactions, head.view).await,
            Err(problem) => {
                let replace_stale = |explanation| {
                    if depends_on_freshness(&explanation) {
                        Err(problem.clone())
                    } else {
                        explanation
                    }
                };
                Ok((height, explanations.into_iter().map(replace_stale).collect()))
            }
        }
    }

    async fn examine_at_view(
        self: &Arc<Self>,
        transactions: &[&SignedTransaction],
        mut view: Arc<BlockView>,
    ) -> Result<(Height, Explanations), Problem> {
        let ids: Vec<_> = transactions
            .iter()
            .map(|signed| signed.transaction.compute_id(self.spec.chain_id()))
            .collect();
        let mut statuses = self.read_statuses(&ids, &view, Confirmation::EveryAbsence).await;
        let pending = ids
            .iter()
            .zip(&statuses)
            .filter(|(_, status)| status.state == TransactionState::Pending);
        let senders = pending.map(|(id, _)| id.from).collect();
        let senders = self.read_senders(senders, &view).await;
        // A used nonce rules a transaction out only if it is absent through the account's height.
        let account_height = senders.values().flatten().map(|(height, _)| *height).max();
        if account_height > Some(view.height()) {
            view = self.select_head(account_height).await?.view;
            statuses = self.read_statuses(&ids, &view, Confirmation::EveryAbsence).await;
        }

        let mut explanations = Vec::with_capacity(ids.len());
        for (index, (id, status)) in ids.iter().zip(statuses).enumerate() {
            let problem = match (status.state, senders.get(&id.from)) {
                (state, _) if state.is_executed() => None,
                (TransactionState::Expired, _) => {
                    let detail = format!(
                        "the transaction did not execute through expiry_height {}",
                        id.expiry_height
                    );
                    Some(Problem::new(ErrorCode::Expired, detail))
                }
                (TransactionState::Pending, Some(sender)) => {
                    Some(self.explain_pending(transactions[index], id, sender))
                }
                _ => Some(build_unknown_problem(self.spec.get_shard(id.from))),
            };
            explanations.push(
                problem.map_or(Ok(status), |problem| Err(problem.with_height(view.height()))),
            );
            // Each item may cost a signature verification.
            tokio::task::coop::consume_budget().await;
        }
        Ok((view.height(), explanations))
    }

    async fn read_senders(
        self: &Arc<Self>,
        senders: BTreeSet<AccountId>,
        view: &Arc<BlockView>,
    ) -> BTreeMap<AccountId, SenderRead> {
        let reads = stream::iter(senders).map(|sender| async move {
            if let Err(problem) = self.check_account_exists(sender, view) {
                return (sender, Err(Problem::new(ErrorCode::UnknownSender, problem.detail)));
            }
            let result = self.fetch_account(sender, view.clone(), true).await;
            (sender, result.map(|(view, proof)| (view.height(), proof.account)))
        });
        reads.buffer_unordered(MAX_CONCURRENT_SENDER_READS).collect().await
    }

    /// Returns the error of a transaction that has neither executed nor expired.
    fn explain_pending(
        &self,
        signed: &SignedTransaction,
        id: &TransactionId,
        sender: &SenderRead,
    ) -> Problem {
        let (height, account) = match sender {
            Ok(sender) => sender,
            Err(problem) => return problem.clone(),
        };
        let max_expiry_blocks = self.spec.parameters().max_expiry_blocks;
        match account.authority.nonces.validate(
            signed.transaction.nonce,
            height.next(),
            max_expiry_blocks,
        ) {
            Err(error @ NonceError::Used { .. }) => Problem::new(ErrorCode::NonceUsed, error),
            Err(error @ NonceError::TooHigh { .. }) => Problem::new(ErrorCode::NonceTooHigh, error),
            _ if !account.public_key().verify(&id.hash, &signed.signature) => {
                Problem::new(ErrorCode::InvalidSignature, TransactionError::InvalidSignature)
            }
            Err(error @ NonceError::TooManyGaps { .. }) => {
                Problem::new(ErrorCode::Congested, error)
            }
            Ok(()) => Problem::new(
                ErrorCode::NodeBehind,
                "a replica with an outdated state refused a valid transaction",
            ),
        }
    }
}
