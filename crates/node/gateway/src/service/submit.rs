//! Submission of transactions to the replicas of their shards.
//!
//! No verdict of another node ends the routing by itself. An acceptance is followed by a copy to a
//! random second replica, a refusal as invalid is examined, and a refusal as congested moves the
//! replica behind the others.

use std::time::{Duration, UNIX_EPOCH};
use std::{collections::BTreeMap, sync::Arc};

use basalt_api::limits::MAX_BATCH_TRANSACTIONS;
use basalt_api::{
    BatchItem, BatchResponse, BinaryBatch, Disposition, ErrorCode, Problem, TransactionJson,
    TransactionState, TransactionStatus, list_new_keys, may_be_suspended, requires_key_proofs,
};
use basalt_runtime::{
    MAX_PAYMENT_ID_LEAD_MS, Permanence, TransactionError, validate_expiry, validate_feature,
    validate_hold_lifetime, validate_payment_time, validate_transaction,
};
use basalt_types::{
    Feature, Height, ProtocolVersion, ProvenKey, ShardId, Signature, SignedTransaction, Transaction,
};
use futures::future::join_all;
use tokio::time::timeout;

use crate::concurrency::{Batch, Batcher, Member, check_item_count};
use crate::replica::{Admission, MAX_ADMISSION_LAG_BLOCKS, SubmitQuery};
use crate::routing::{Route, truncate_detail};
use crate::{Gateway, access::Caller};

/// Limits the delay that a replica's unverified reply can ask for.
const MAX_RETRY_DELAY_MS: u32 = 4000;

/// Time for which a response waits for the second replica: about the longest round trip.
const SECOND_COPY_TIMEOUT: Duration = Duration::from_millis(250);

pub(crate) enum Verdict {
    /// The transaction goes to the next replica, if there is one.
    Undecided,
    /// The transaction may be invalid, or may have executed.
    Suspect,
    /// The result of a suspect transaction. It depends on the height of the response.
    Examined(Result<TransactionStatus, Problem>),
    Accepted,
    Refused(Problem),
}

pub(crate) struct Submission {
    /// Position in the request.
    index: usize,
    signed: Arc<SignedTransaction>,
    verdict: Verdict,
    /// Whether some node may hold the transaction, whatever it answered.
    may_be_held: bool,
    /// The refusal for its key proofs, unless it has executed. No other node gets such a transaction.
    key_problem: Option<Box<Problem>>,
}

/// The errors of [`Gateway::check_key_proofs`], by position in the request.
pub(crate) type KeyProblems = BTreeMap<usize, Problem>;

/// Whether the sender of a request has checked the proofs of its new keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ClientKind {
    /// An SDK from release 0.5.0 on. It checks them, but omits them where a node of 0.4.0 could refuse them.
    Sdk,
    Plain,
}

/// The transactions of a shard are sent in one query for each class, so that none waits for another's.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum SubmissionClass {
    /// A replica has reserved capacity for a small query that has only freezes.
    Urgent,
    Ordinary,
    /// See [`super::new_recipients`].
    NewRecipient,
}

/// The transactions of one shard and class, and the replicas that they have not been sent to.
struct ShardSubmission<'a> {
    route: Route<'a>,
    class: SubmissionClass,
    submissions: Vec<Submission>,
}

/// The first attempts of the requests that have one transaction each.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct SubmissionBatch(ShardId);

impl Batch for SubmissionBatch {
    /// With the height that its replica needs.
    type Item = (Arc<SignedTransaction>, Height);
    type Output = Submission;

    const MIN_INTERVAL: Duration = Duration::from_millis(15);
    const MAX_ITEM_COUNT: usize = MAX_BATCH_TRANSACTIONS;

    fn get_batcher(gateway: &Gateway) -> &Batcher<Self> {
        &gateway.submission_batches
    }

    async fn process_members(self, gateway: Arc<Gateway>, members: Vec<Member<Self>>) {
        let (items, senders): (Vec<_>, Vec<_>) = members.into_iter().unzip();
        let min_height = items.iter().map(|&(_, height)| height).max().unwrap_or_default();
        let submissions = items.into_iter().map(|(signed, _)| Submission {
            index: 0,
            signed,
            verdict: Verdict::Undecided,
            may_be_held: false,
            key_problem: None,
        });
        let (route, class) = (Route::new(&gateway, self.0), SubmissionClass::Ordinary);
        let mut shard = ShardSubmission { route, class, submissions: submissions.collect() };
        shard.send_undecided(&gateway, min_height).await;
        for (mut submission, sender) in shard.submissions.into_iter().zip(senders) {
            if matches!(submission.verdict, Verdict::Undecided) {
                submission.verdict = Verdict::Refused(shard.route.build_problem());
            }
            _ = sender.send(submission);
        }
    }
}

fn build_query(min_height: Height, submissions: &[&mut Submission]) -> SubmitQuery {
    let transactions = submissions.iter().map(|submission| submission.signed.clone()).collect();
    SubmitQuery { min_height, transactions }
}

/// Fails if `version` is too early for `signed`, which a replica of the previous release cannot decode.
fn check_version(signed: &SignedTransaction, version: ProtocolVersion) -> Result<(), Problem> {
    let has_signature_list = signed.signatures.find_single().is_none();
    let list_feature = has_signature_list.then_some(Feature::KeySets);
    [signed.transaction.find_feature(), list_feature]
        .into_iter()
        .try_for_each(|feature| validate_feature(feature, version))
        .map_err(|error| Problem::new(ErrorCode::NodeBehind, error))
}

/// Returns the problem of an `error` that was found without the state. It rejects the transaction only if
/// the same bytes can never execute.
fn build_stateless_problem(error: TransactionError) -> Problem {
    let code = match error.get_permanence() {
        Permanence::Permanent => ErrorCode::InvalidTransaction,
        Permanence::StateDependent | Permanence::Temporary => ErrorCode::MalformedRequest,
    };
    Problem::new(code, error)
}

impl ShardSubmission<'_> {
    /// Sends the undecided transactions to further replicas.
    async fn send_undecided(&mut self, gateway: &Arc<Gateway>, min_height: Height) {
        let Self { route, class, submissions } = self;
        let mut open = Vec::from_iter(
            submissions
                .iter_mut()
                .filter(|submission| matches!(submission.verdict, Verdict::Undecided)),
        );
        if *class == SubmissionClass::NewRecipient && !open.is_empty() {
            let transactions = Vec::from_iter(open.iter().map(|one| &one.signed.transaction));
            if let Err(problem) = Box::pin(gateway.wait_for_recipients(&transactions)).await {
                open.drain(..).for_each(|one| one.verdict = Verdict::Refused(problem.clone()));
            }
        }
        let (mut accepted_by_peer, mut is_congested) = (Vec::new(), false);
        while !open.is_empty() {
            let reply = route.fetch_next_reply(&build_query(min_height, &open)).await;
            for submission in &mut open {
                submission.may_be_held |= route.may_have_hidden_effect();
            }
            let Some(admissions) = reply else { break };
            if admissions.len() != open.len() {
                route.reject_reply();
                continue;
            }
            is_congested = admissions.iter().any(|admission| {
                matches!(admission, Admission::Congested(_) | Admission::LongBacklog(..))
            }) && route.confirm_congestion();
            for (submission, admission) in std::mem::take(&mut open).into_iter().zip(admissions) {
                match admission {
                    Admission::Accepted => {
                        submission.verdict = Verdict::Accepted;
                        accepted_by_peer.extend((!route.is_local()).then_some(submission));
                    }
                    Admission::Invalid => submission.verdict = Verdict::Suspect,
                    Admission::Congested(ref detail) | Admission::LongBacklog(ref detail, _) => {
                        let mut problem =
                            Problem::new(ErrorCode::Congested, truncate_detail(detail));
                        if let Admission::LongBacklog(_, delay_ms) = admission {
                            problem.retry_after_ms =
                                problem.retry_after_ms.max(Some(delay_ms.min(MAX_RETRY_DELAY_MS)));
                        }
                        submission.verdict = Verdict::Refused(problem);
                        open.extend((!is_congested).then_some(submission));
                    }
                    Admission::Unavailable => open.push(submission),
                }
            }
        }
        // The replicas of a congested shard are already asked in random order.
        if !accepted_by_peer.is_empty() && !is_congested {
            route.shuffle_remaining_peers();
            let query = build_query(min_height, &accepted_by_peer);
            let _ = timeout(SECOND_COPY_TIMEOUT, route.fetch_next_reply(&query)).await;
        }
    }
}

impl Gateway {
    /// Waits for `min_height`, and then for the read barrier, while `has_unknown_currency` holds.
    /// The client may have learned of a currency that a change added above `min_height`.
    async fn wait_for_currencies(
        self: &Arc<Self>,
        min_height: Option<Height>,
        has_unknown_currency: impl Fn() -> bool,
    ) -> Result<(), Problem> {
        if min_height.is_some() && has_unknown_currency() {
            self.select_head(min_height).await?;
        }
        if has_unknown_currency() {
            self.select_head(None).await?;
        }
        Ok(())
    }

    /// Converts `transactions`. A currency is unknown only after the read barrier.
    pub(crate) async fn convert_transactions(
        self: &Arc<Self>,
        transactions: &[TransactionJson],
        min_height: Option<Height>,
        kind: ClientKind,
    ) -> Result<(Vec<SignedTransaction>, KeyProblems), Problem> {
        let has_unknown_currency =
            || transactions.iter().any(|json| json.operation.to_operation(&self.spec).is_err());
        self.wait_for_currencies(min_height, has_unknown_currency).await?;
        let mut converted = Vec::with_capacity(transactions.len());
        let mut key_problems = KeyProblems::new();
        for (index, json) in transactions.iter().enumerate() {
            let signed = json.to_signed(&self.spec)?;
            if let Err(problem) =
                self.check_key_proofs(&signed.transaction, &json.list_key_proofs(), kind)
            {
                key_problems.insert(index, problem);
            }
            converted.push(signed);
            // Each item may cost a signature verification.
            tokio::task::coop::consume_budget().await;
        }
        Ok((converted, key_problems))
    }

    /// Checks the `transactions` of a binary body, which has no key proofs.
    pub(crate) fn list_key_problems(
        &self,
        transactions: &[SignedTransaction],
        kind: ClientKind,
    ) -> KeyProblems {
        let results =
            transactions.iter().map(|one| self.check_key_proofs(&one.transaction, &[], kind));
        results.enumerate().filter_map(|(index, result)| Some((index, result.err()?))).collect()
    }

    /// Checks the `proofs` that a request has for the new keys of `transaction`.
    fn check_key_proofs(
        &self,
        transaction: &Transaction,
        proofs: &[Signature],
        kind: ClientKind,
    ) -> Result<(), Problem> {
        // Every node that knows key proofs accepts those of an opening and a rotation.
        let is_required = || {
            requires_key_proofs(&self.spec, transaction)
                || (kind == ClientKind::Plain && transaction.find_feature().is_none())
        };
        let keys = list_new_keys(&transaction.operation);
        let is_unproved = |(&key, &proof)| ProvenKey::new(key, proof).is_none();
        let detail = match (keys.len(), proofs.len()) {
            (0, 0) => return Ok(()),
            (0, _) => "key_proof belongs only to an operation with new keys",
            (_, 0) if is_required() => {
                "a new public_key needs its key_proof, in a JSON body; `basalt key show FILE --json` \
                 prints both"
            }
            (_, 0) if !keys.iter().all(|key| key.has_prime_order()) => {
                "public_key belongs to no secret key; it is mistyped, or is a secret key"
            }
            (_, 0) => return Ok(()),
            (1, 1) if is_unproved((&keys[0], &proofs[0])) => {
                "key_proof is not the proof of public_key, which is mistyped or is a secret key"
            }
            (1, 1) => return Ok(()),
            _ if keys.len() != proofs.len() || keys.iter().zip(proofs).any(is_unproved) => {
                "key_proofs must have the proof of each new key, in the ascending order of the keys"
            }
            _ => return Ok(()),
        };
        Err(Problem::new(ErrorCode::MalformedRequest, detail))
    }

    pub(crate) async fn submit_batch(
        self: &Arc<Self>,
        batch: BinaryBatch,
        mut key_problems: KeyProblems,
        min_height: Option<Height>,
        caller: &Caller,
    ) -> Result<BatchResponse, Problem> {
        let BinaryBatch { chain_id, transactions } = batch;
        check_item_count("transactions", transactions.len(), MAX_BATCH_TRANSACTIONS)?;
        if chain_id != *self.spec.chain_id() {
            return Err(Problem::from_expected_chain(self.spec.chain_id()));
        }
        // Routing would wait for each distant replica in turn.
        if *self.is_isolated.borrow() {
            let detail = "the node's messages do not reach the validators; submit to another node";
            return Err(Problem::new(ErrorCode::NodeBehind, detail));
        }
        let has_unknown_currency = || {
            transactions.iter().any(|signed| {
                let result = validate_transaction(&self.spec, &signed.transaction);
                matches!(result, Err(TransactionError::UnknownCurrency { .. }))
            })
        };
        Box::pin(self.wait_for_currencies(min_height, has_unknown_currency)).await?;
        let client_height = min_height.unwrap_or_default();
        if client_height > self.chain.get_head_height() {
            self.select_head(min_height).await?;
        }
        let known_height = self.chain.get_head_height();
        let admission_height =
            known_height.saturating_sub(MAX_ADMISSION_LAG_BLOCKS).max(client_height);
        let head = self.chain.wait_for_head(admission_height, Duration::ZERO).await;
        let header = head.as_ref().ok().map(|head| &head.view.finalized.block.header);
        let timestamp_ms = header.map(|header| header.timestamp_ms);
        let version = header.map_or(self.spec.genesis().version, |header| header.version);
        // In the order of the request, so that a sender's earlier transactions are admitted first.
        let charges =
            transactions.iter().map(|signed| caller.charge_transfers(&signed.transaction));
        let mut charges = Vec::from_iter(charges.map(|result| result.map_err(Box::new)));
        let is_suspect = charges.first().is_some_and(Result::is_ok)
            && Box::pin(self.is_sender_suspect(&transactions)).await;
        let common_view = head.as_ref().ok().and_then(|head| self.find_common_view(&head.view));
        let (transaction_count, mut groups) = (transactions.len(), BTreeMap::<_, Vec<_>>::new());
        for (index, signed) in transactions.into_iter().map(Arc::new).enumerate() {
            let key_problem = key_problems.remove(&index).map(Box::new);
            let verdict = match std::mem::replace(&mut charges[index], Ok(()))
                .map_err(|problem| *problem)
                .and_then(|()| check_version(&signed, version))
                .and_then(|()| {
                    self.check_stateless_rules(&signed, known_height, timestamp_ms)
                        .map_err(|problem| key_problem.as_deref().cloned().unwrap_or(problem))
                }) {
                Err(problem) => Verdict::Refused(problem),
                // If it has executed, or its payment id is used, the answer is that outcome.
                Ok(())
                    if is_suspect
                        || key_problem.is_some()
                        || self.check_expiry(&signed.transaction, known_height).is_err()
                        || self.check_registrar(&signed.transaction).is_err()
                        || may_be_suspended(&self.spec, &signed.transaction.operation)
                        || self.may_repeat_old_opening(&signed.transaction) =>
                {
                    Verdict::Suspect
                }
                Ok(()) => Verdict::Undecided,
            };
            let transaction = &signed.transaction;
            let class = if transaction.operation.is_urgent() {
                SubmissionClass::Urgent
            } else if self.iter_new_recipients(transaction, common_view.as_deref()).count() > 0 {
                SubmissionClass::NewRecipient
            } else {
                SubmissionClass::Ordinary
            };
            let group = groups.entry((class, self.spec.get_shard(transaction.from))).or_default();
            group.push(Submission { index, signed, verdict, may_be_held: false, key_problem });
        }
        let mut shards = Vec::from_iter(groups.into_iter().map(|((class, shard), submissions)| {
            ShardSubmission { route: Route::new(self, shard), class, submissions }
        }));

        if let [ShardSubmission { route, class: SubmissionClass::Ordinary, submissions }] =
            &mut shards[..]
            && let [submission @ Submission { verdict: Verdict::Undecided, .. }] =
                &mut submissions[..]
        {
            let item = (submission.signed.clone(), admission_height);
            let result = self.join_batch(SubmissionBatch(route.shard), item).await;
            *submission = result.ok_or_else(|| route.build_problem())?;
        }

        // Each further pass uses up an attempt of some route.
        let mut height = None;
        loop {
            join_all(shards.iter_mut().map(|shard| shard.send_undecided(self, admission_height)))
                .await;
            match Box::pin(self.examine_suspects(&mut shards, min_height)).await {
                Some(examined_height) => height = examined_height,
                None => break,
            }
        }

        let mut results = vec![None; transaction_count];
        for ShardSubmission { route, submissions, .. } in shards {
            for Submission { index, signed, verdict, may_be_held, .. } in submissions {
                let result = match verdict {
                    Verdict::Accepted => Ok(TransactionState::Accepted.into()),
                    Verdict::Examined(result) => result,
                    Verdict::Refused(problem) => Err(problem),
                    Verdict::Undecided | Verdict::Suspect => Err(route.build_problem()),
                };
                let status = *result.as_ref().unwrap_or(&TransactionState::Refused.into());
                let result =
                    result.map_err(|problem| caller.redact_refusal(&signed.transaction, problem));
                let error = result.err().map(|problem| match problem.disposition {
                    Disposition::NotAccepted if may_be_held => {
                        Problem { disposition: Disposition::Unknown, ..problem }
                    }
                    _ => problem,
                });
                let id = signed.transaction.compute_id(&chain_id);
                results[index] = Some(BatchItem { id, status, error });
            }
        }
        Ok(BatchResponse { height, results: results.into_iter().flatten().collect() })
    }

    fn check_stateless_rules(
        &self,
        signed: &SignedTransaction,
        known_height: Height,
        timestamp_ms: Option<u64>,
    ) -> Result<(), Problem> {
        validate_transaction(&self.spec, &signed.transaction).map_err(build_stateless_problem)?;
        if let Some((payment_id, timestamp_ms)) =
            signed.transaction.replay_key.get_payment_id().zip(timestamp_ms)
            && let Err(TransactionError::PaymentTooEarly { created_ms, .. }) =
                validate_payment_time(&self.spec, payment_id, timestamp_ms)
        {
            let block_count = signed.transaction.expiry_height.count_blocks_since(known_height);
            return Err(self.build_early_problem(created_ms, timestamp_ms, block_count));
        }
        // The chain's time lags during a halt. Within the lead, the replica's refusal is retryable.
        let local_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let max_time_ms = timestamp_ms.unwrap_or(0).max(local_ms) + MAX_PAYMENT_ID_LEAD_MS;
        validate_hold_lifetime(&signed.transaction.operation, max_time_ms)
            .map_err(build_stateless_problem)
    }

    /// Fails if the expiry of `transaction` is too far for the block after `head_height`.
    pub(super) fn check_expiry(
        &self,
        transaction: &Transaction,
        head_height: Height,
    ) -> Result<(), Problem> {
        match validate_expiry(&self.spec, transaction.expiry_height, head_height.next()) {
            Err(TransactionError::ExpiryTooFar { .. }) => {
                let max_expiry_blocks = self.spec.parameters().max_expiry_blocks;
                let detail = format!(
                    "expiry_height must be at most max_expiry_blocks {max_expiry_blocks} above the next height"
                );
                Err(Problem::new(ErrorCode::ExpiryTooFar, detail))
            }
            _ => Ok(()),
        }
    }

    /// The problem is retryable if the id's window opens within the transaction's remaining
    /// `block_count` blocks. The chain's time lags during a halt, so the local clock counts too.
    fn build_early_problem(&self, created_ms: u64, timestamp_ms: u64, block_count: u64) -> Problem {
        let detail = format!(
            "payment_id has a creation time {} s after the latest block, expected at most {} s; \
             use a UUIDv7 or ULID from a correct clock",
            (created_ms - timestamp_ms) / 1000,
            MAX_PAYMENT_ID_LEAD_MS / 1000
        );
        let (problem, parameters) =
            (Problem::new(ErrorCode::PaymentTooEarly, detail), self.spec.parameters());
        let local_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let delay_ms =
            created_ms.saturating_sub(timestamp_ms.max(local_ms) + MAX_PAYMENT_ID_LEAD_MS);
        let block_count = block_count.min(parameters.max_expiry_blocks.into());
        if delay_ms > block_count * u64::from(parameters.block_interval_ms) {
            return Problem { retryable: false, retry_after_ms: None, ..problem };
        }
        Problem { retry_after_ms: problem.retry_after_ms.max(delay_ms.try_into().ok()), ..problem }
    }

    /// Examines the suspect transactions, if there are any, and returns the height of the results.
    /// Those of earlier passes are examined again, so that all results describe that height.
    async fn examine_suspects(
        self: &Arc<Self>,
        shards: &mut [ShardSubmission<'_>],
        min_height: Option<Height>,
    ) -> Option<Option<Height>> {
        let mut selected =
            Vec::from_iter(shards.iter_mut().flat_map(|shard| &mut shard.submissions));
        selected.retain(|submission| {
            matches!(submission.verdict, Verdict::Suspect | Verdict::Examined(_))
        });
        selected.iter().find(|submission| matches!(submission.verdict, Verdict::Suspect))?;
        let transactions =
            Vec::from_iter(selected.iter().map(|one| (&*one.signed, one.key_problem.as_deref())));
        let (height, explanations) = self.explain_refusals(&transactions, min_height).await;
        for (submission, explanation) in selected.into_iter().zip(explanations) {
            submission.verdict = match explanation {
                Ok(status) if status.state == TransactionState::Pending => {
                    let key_problem = submission.key_problem.as_deref().cloned();
                    key_problem.map_or(Verdict::Undecided, Verdict::Refused)
                }
                result => Verdict::Examined(result),
            };
        }
        Some(height)
    }
}
