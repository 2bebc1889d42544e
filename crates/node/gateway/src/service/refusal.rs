//! The answer for a transaction that a replica considers invalid.
//!
//! The replica's reason is never passed on. Its state may be old, it may be faulty, and an executed
//! transaction is invalid too: its nonce is used, it expires, and its key may be replaced. The answer
//! is derived again from the finalized history and from the proved account of the sender.

use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use basalt_api::limits::MAX_BATCH_TRANSACTIONS;
use basalt_api::{
    Disposition, ErrorCode, Problem, TransactionState, TransactionStatus, check_suspension,
};
use basalt_runtime::{
    Account, ExecutionTime, NonceError, TransactionError, TransactionRules,
    validate_sender_at_time, validate_sender_status, validate_sequence_time, verify_signatures,
};
use basalt_types::{AccountId, Height, SignedTransaction, Transaction};
use futures::{StreamExt, stream};

use super::Confirmation;
use crate::{Gateway, chain_view::BlockView};

const MAX_CONCURRENT_SENDER_READS: usize = 64;
/// Each check costs a query and a signature verification. Beyond this rate, the replica finds a wrong
/// key, and the refusal has the disposition `unknown`, as in a batch.
const MAX_SENDER_CHECKS_PER_SECOND: std::num::NonZeroU32 = std::num::NonZeroU32::new(200).unwrap();

/// A sender's account with the block that it was read at.
type SenderRead = Result<(Arc<BlockView>, Account), Problem>;
/// A transaction, with the error of its key proofs if it has one.
type Suspect<'a> = (&'a SignedTransaction, Option<&'a Problem>);
type Explanations = Vec<Result<TransactionStatus, Problem>>;

/// Returns the signers of the pending transactions. Once there are as many as a full batch has senders,
/// it refuses the further transactions retryably, because each signer costs a read.
fn select_signers<'a, S: IntoIterator<Item = AccountId>>(
    transactions: impl Iterator<Item = (S, &'a mut Result<TransactionStatus, Problem>)>,
) -> BTreeSet<AccountId> {
    let mut selected = BTreeSet::new();
    for (signers, status) in transactions {
        if !status.as_ref().is_ok_and(|status| status.state == TransactionState::Pending) {
            continue;
        }
        if selected.len() < MAX_BATCH_TRANSACTIONS {
            selected.extend(signers);
        } else {
            let detail = format!(
                "the refused transactions have over {MAX_BATCH_TRANSACTIONS} signers; submit fewer at once"
            );
            *status = Err(Problem::new(ErrorCode::Overloaded, detail));
        }
    }
    selected
}

impl Gateway {
    /// Returns whether `transactions` have one sender, whose shard has no mempool on this node, and the
    /// first of them is invalid for a reason such as a wrong key. A refusal can be `not_accepted`
    /// only if it is found before another node has seen the transaction.
    pub(super) async fn is_sender_suspect(
        self: &Arc<Self>,
        transactions: &[SignedTransaction],
    ) -> bool {
        let Some(first) = transactions.first() else { return false };
        let sender = first.transaction.from;
        if (self.validator.is_some() && self.replicas.get(&self.spec.get_shard(sender)).is_some())
            || transactions.iter().any(|signed| signed.transaction.from != sender)
            || self.sender_checks.lock().admit_units(1, MAX_SENDER_CHECKS_PER_SECOND).is_err()
        {
            return false;
        }
        let Ok(head) = self.chain.wait_for_head(Height(0), Duration::ZERO).await else {
            return false;
        };
        // A release has no signer, and the stateless rules refuse it.
        let signers = BTreeSet::from_iter(first.transaction.list_signers());
        if signers.is_empty() {
            return false;
        }
        let accounts = self.read_senders(signers, &head.view).await;
        self.check_authority(first, &accounts).is_err_and(|problem| {
            problem.disposition == Disposition::NotAccepted && !problem.retryable
        })
    }

    /// Returns the height of the answer, and the recorded outcome or the error of each transaction.
    /// A valid transaction is `pending`.
    pub(super) async fn explain_refusals(
        self: &Arc<Self>,
        transactions: &[Suspect<'_>],
        min_height: Option<Height>,
    ) -> (Option<Height>, Explanations) {
        match self.examine_transactions(transactions, min_height).await {
            Ok((height, explanations)) => (Some(height), explanations),
            Err(problem) => (None, vec![Err(problem); transactions.len()]),
        }
    }

    async fn examine_transactions(
        self: &Arc<Self>,
        transactions: &[Suspect<'_>],
        min_height: Option<Height>,
    ) -> Result<(Height, Explanations), Problem> {
        let view = self.select_head(min_height).await?.view;
        let (height, explanations) = self.examine_at_view(transactions, view).await?;
        let depends_on_freshness = |explanation: &Result<_, Problem>| {
            matches!(
                explanation,
                Err(Problem {
                    code: ErrorCode::InvalidSignature
                        | ErrorCode::UnknownSender
                        | ErrorCode::AccountFrozen
                        | ErrorCode::NotPermitted
                        | ErrorCode::OpeningsSuspended,
                    ..
                })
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
        transactions: &[Suspect<'_>],
        mut view: Arc<BlockView>,
    ) -> Result<(Height, Explanations), Problem> {
        let unsigned = Vec::from_iter(transactions.iter().map(|(signed, _)| &signed.transaction));
        let mut explanations =
            self.read_submission_statuses(&unsigned, &view, Confirmation::ExpiredOnly).await;
        let signers = unsigned.iter().map(|transaction| transaction.list_signers());
        let senders = select_signers(signers.zip(&mut explanations));
        let senders = self.read_senders(senders, &view).await;
        // An account rules a transaction out only if that is absent through the account's height.
        let account_height = senders.values().flatten().map(|(view, _)| view.height()).max();
        if account_height > Some(view.height()) {
            view = self.select_head(account_height).await?.view;
            explanations =
                self.read_submission_statuses(&unsigned, &view, Confirmation::ExpiredOnly).await;
        }
        let mut invalid = Vec::new();
        for (index, (transaction, status)) in unsigned.iter().zip(&mut explanations).enumerate() {
            match status.as_ref().map(|status| status.state) {
                Ok(TransactionState::Expired) => {
                    let detail = format!(
                        "the transaction did not execute through expiry_height {}",
                        transaction.expiry_height
                    );
                    let mut problem = Problem::new(ErrorCode::Expired, detail);
                    // The same approvals may execute under another expiry height.
                    if transaction.replay_key.get_sequence().is_some() {
                        problem.disposition = Disposition::Unknown;
                    }
                    *status = Err(problem);
                }
                Ok(TransactionState::Pending)
                    if transaction
                        .list_signers()
                        .iter()
                        .all(|signer| senders.contains_key(signer)) =>
                {
                    let (signed, key_problem) = transactions[index];
                    let result = (key_problem.cloned().map_or(Ok(()), Err))
                        .and_then(|()| self.check_expiry(transaction, self.chain.get_head_height()))
                        .and_then(|()| self.check_restriction(transaction, &view))
                        .and_then(|()| self.check_authority(signed, &senders))
                        .and_then(|()| {
                            Self::check_deadline(transaction, &senders[&transaction.from])
                        });
                    match result.and_then(|()| self.check_registrar(transaction)) {
                        Err(problem) if problem.retryable => *status = Err(problem),
                        result => invalid.extend(result.err().map(|problem| (index, problem))),
                    }
                }
                _ => {}
            }
            // Each item may cost a signature verification.
            tokio::task::coop::consume_budget().await;
        }

        // With a nonce, `pending` was only a replica's claim, and an executed transaction is invalid too.
        let unconfirmed = Vec::from_iter(invalid.iter().map(|(index, _)| unsigned[*index]));
        let statuses =
            self.read_submission_statuses(&unconfirmed, &view, Confirmation::EveryAbsence).await;
        for ((index, problem), status) in invalid.into_iter().zip(statuses) {
            explanations[index] =
                status.and_then(
                    |status| if status.state.is_executed() { Ok(status) } else { Err(problem) },
                );
        }
        Box::pin(self.refuse_repeated_openings(&unsigned, &mut explanations, &view)).await;
        for problem in explanations.iter_mut().filter_map(|explanation| explanation.as_mut().err())
        {
            problem.height.get_or_insert(view.height());
        }
        Ok((view.height(), explanations))
    }

    async fn read_senders(
        self: &Arc<Self>,
        senders: BTreeSet<AccountId>,
        view: &Arc<BlockView>,
    ) -> BTreeMap<AccountId, SenderRead> {
        let reads = stream::iter(senders)
            .map(|sender| async move { (sender, self.read_sender(sender, view).await) });
        reads.buffer_unordered(MAX_CONCURRENT_SENDER_READS).collect().await
    }

    async fn read_sender(self: &Arc<Self>, sender: AccountId, view: &Arc<BlockView>) -> SenderRead {
        self.check_account_exists(sender, view).map_err(|problem| {
            Problem::new(ErrorCode::UnknownSender, problem.detail).with_height(view.height())
        })?;
        let (view, proof) = self.fetch_account(sender, view.clone(), true).await?;
        Ok((view, proof.account))
    }

    /// Fails if the sender lacks a role, which for most transactions is only needed after a restart.
    fn check_restriction(
        &self,
        transaction: &Transaction,
        view: &BlockView,
    ) -> Result<(), Problem> {
        let (header, height) = (&view.finalized.block.header, self.chain.get_head_height().next());
        let time = ExecutionTime { height, timestamp_ms: header.timestamp_ms };
        validate_sender_at_time(&self.spec, transaction, header.version, time).map_err(|error| {
            match error {
                TransactionError::Restricted { .. } => Problem::new(ErrorCode::Congested, error),
                _ => Problem::new(ErrorCode::NotPermitted, error),
            }
        })
    }

    /// Checks the deadline of a transaction with a sequence against the block that `sender` was read at.
    /// By a later block, the same approvals may have executed under another expiry height.
    fn check_deadline(transaction: &Transaction, sender: &SenderRead) -> Result<(), Problem> {
        let Some(sequence) = transaction.replay_key.get_sequence() else { return Ok(()) };
        let (view, _) = sender.as_ref().map_err(Problem::clone)?;
        validate_sequence_time(sequence, view.finalized.block.header.timestamp_ms).map_err(
            |error| match error {
                TransactionError::ApprovalExpired { .. } => Problem::new(ErrorCode::Expired, error),
                _ => Problem::new(ErrorCode::SequenceAhead, error),
            },
        )
    }

    /// Checks the replay key, the signatures, the status and any suspension of `signed` against `accounts`, which has its signers.
    /// A refusal names the height that its account was read at, because a later block may have removed its cause.
    fn check_authority(
        &self,
        signed: &SignedTransaction,
        accounts: &BTreeMap<AccountId, SenderRead>,
    ) -> Result<(), Problem> {
        let read_account = |signer| accounts[&signer].as_ref().map_err(Problem::clone);
        let (view, account) = read_account(signed.transaction.from)?;
        let height = view.height();
        for signer in signed.transaction.list_signers() {
            read_account(signer)?;
        }
        let max_expiry_blocks = self.spec.parameters().max_expiry_blocks;
        let find_authority = |signer| Some(&accounts[&signer].as_ref().ok()?.1.authority);
        let verify = || verify_signatures(signed, self.spec.signing_domain(), find_authority);
        let Transaction { from, replay_key, .. } = signed.transaction;
        let replay_result =
            account.authority.validate_replay_key(replay_key, height.next(), max_expiry_blocks);
        let result = match replay_result {
            Err(error @ NonceError::SequenceUsed { .. }) => {
                Err(Problem::new(ErrorCode::SequenceUsed, error))
            }
            Err(error @ NonceError::Used { .. }) => Err(Problem::new(ErrorCode::NonceUsed, error)),
            Err(error @ NonceError::TooHigh { .. }) => {
                Err(Problem::new(ErrorCode::NonceTooHigh, error))
            }
            _ if let Err(error) = verify() => {
                let (view, _) = read_account(match error {
                    TransactionError::SignatureCount { account, .. }
                    | TransactionError::InvalidCoSignature { account } => account,
                    _ => from,
                })?;
                let problem = Problem::new(ErrorCode::InvalidSignature, error);
                return Err(problem.with_height(view.height()));
            }
            _ if let Err(error) =
                validate_sender_status(&self.spec, from, &account.authority, height.next()) =>
            {
                Err(Problem::new(ErrorCode::AccountFrozen, error))
            }
            Err(error @ NonceError::SequenceAhead { .. }) => {
                Err(Problem::new(ErrorCode::SequenceAhead, error))
            }
            Err(error @ NonceError::TooManyGaps { .. }) => {
                Err(Problem::new(ErrorCode::Congested, error))
            }
            Ok(()) => {
                check_suspension(&self.spec, &signed.transaction.operation, &account.authority)
            }
        };
        result.map_err(|problem| problem.with_height(height))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_no_more_signers_than_a_full_batch_has_senders() {
        for signer_count in [1, 16] {
            let mut statuses = vec![Ok(TransactionState::Pending.into()); MAX_BATCH_TRANSACTIONS];
            let signers = (0..)
                .map(|index| (signer_count * index..signer_count * (index + 1)).map(AccountId));
            assert_eq!(select_signers(signers.zip(&mut statuses)).len(), MAX_BATCH_TRANSACTIONS);
            let (examined, refused) =
                statuses.split_at(MAX_BATCH_TRANSACTIONS / signer_count as usize);
            assert!(examined.iter().all(Result::is_ok));
            assert!(
                refused
                    .iter()
                    .all(|status| status.as_ref().is_err_and(|problem| problem.retryable))
            );
        }
    }
}
