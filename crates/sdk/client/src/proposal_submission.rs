//! Creation and submission of a [`Proposal`].
//!
//! Its approvals do not cover the expiry height, so each submitter makes another transaction id of
//! them. The sender's sequence number shows whether one has executed, and its statement shows which.

use std::{
    sync::{
        LazyLock,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};

use basalt_api::{AccountResponse, OperationJson, list_new_keys};
use basalt_runtime::TransactionRules;
use basalt_types::{
    AccountId, Feature, Height, MAX_APPROVAL_LIFETIME_MS, Operation, ProvenKey, Signatures,
    Transaction, TransactionId,
};

use crate::history::PageRequest;
use crate::proposal::PROPOSAL_VERSION;
use crate::submission::MAX_ATTEMPT_COUNT;
use crate::{
    Approver, Attempt, Client, ClientError, NodeError, Proposal, Rejection, SignedAttempt,
    SubmissionError, SubmissionResult, deadline::apply_deadline, scan::Scanner,
};

/// A proposal's lifetime is shortened by less than 1%, and by less than this.
const MAX_LIFETIME_OFFSET_MS: u64 = 600_000;

/// Returns a value slightly below `lifetime_ms`. Only `valid_until_ms` separates two proposals with
/// equal terms, of which the second would otherwise pass for a repeat of the first.
fn draw_lifetime_ms(lifetime_ms: u64) -> u64 {
    static NEXT_OFFSET: LazyLock<AtomicU32> = LazyLock::new(|| rand::random::<u32>().into());
    // Forked processes share the counter.
    let offset = NEXT_OFFSET.fetch_add(1, Ordering::Relaxed).wrapping_add(std::process::id() << 8);
    lifetime_ms - u64::from(offset) % (lifetime_ms / 100).clamp(1, MAX_LIFETIME_OFFSET_MS)
}

impl Client {
    /// Creates a proposal that can execute for nearly `lifetime`, at most 7 days. It submits nothing.
    ///
    /// It has the next sequence number of `from`, so it excludes any other open proposal, unless
    /// `sequence` names a later number. `new_keys` must have each key that `operation` introduces.
    pub async fn create_proposal(
        &self,
        from: AccountId,
        operation: Operation,
        new_keys: &[ProvenKey],
        lifetime: Duration,
        sequence: Option<u64>,
    ) -> Result<Proposal, ClientError> {
        let reject = |cause: String| Err(Rejection::InvalidOperation(cause).into());
        let lifetime_ms = lifetime.as_millis();
        if !(1..=MAX_APPROVAL_LIFETIME_MS.into()).contains(&lifetime_ms) {
            return reject(format!("the lifetime is {lifetime:?}, expected 1 ms to 7 days"));
        }
        self.validate_operation(from, &operation).await?;
        self.check_feature(Some(Feature::KeySets)).await?;
        self.check_roles(from, &operation).await?;
        let state = self.get_signer_account(from).await?;
        let sequence = sequence.unwrap_or(state.sequence);
        if sequence < state.sequence {
            return reject(format!(
                "sequence {sequence} is used, and the next is {}",
                state.sequence
            ));
        }
        let draft = self.build_attempt(from, self.generate_payment_id(), operation).transaction;
        let mut approvers = Vec::new();
        for account in draft.list_signers() {
            let state = match account == from {
                true => &state,
                false => &self.get_signer_account(account).await?,
            };
            let (keys, key_generation) = (state.get_key_set(), state.key_generation);
            approvers.push(Approver {
                account,
                keys,
                key_generation,
                approvals: Default::default(),
            });
        }
        let find_proof = |&key| Some(new_keys.iter().find(|one| one.public_key() == key)?.proof());
        let proposal = Proposal {
            version: PROPOSAL_VERSION,
            chain_id: *self.spec.chain_id(),
            incarnation_id: *self.spec.incarnation_id(),
            from,
            sequence,
            valid_until_ms: self.get_chain_time_ms().await? + draw_lifetime_ms(lifetime_ms as u64),
            operation: OperationJson::from_operation(&self.spec, &draft.operation),
            created_after: state.height,
            key_proofs: list_new_keys(&draft.operation).iter().filter_map(find_proof).collect(),
            approvers,
        };
        proposal.verify_for_submission(&self.spec)?;
        Ok(proposal)
    }

    /// Executes an approved proposal, and waits until it is final. A repeat, from any process, executes
    /// nothing and returns the first outcome. After [`ClientError::Unknown`], repeat this call.
    /// It refuses a closed recipient. No error is `Rejected` while these approvals can still execute.
    pub async fn submit_proposal(&self, proposal: &Proposal) -> SubmissionResult {
        if proposal.operation.to_operation(&self.spec).is_err() {
            // A change may have added its currency after the client's latest epoch.
            let head = self.fetch_head_height(None).await;
            head.map_err(|error| self.build_interruption(error.into()))?;
        }
        let transaction = proposal.verify(&self.spec).map_err(ClientError::from)?;
        let mut signed = SignedAttempt {
            attempt: Attempt { transaction, created_after: proposal.created_after },
            signatures: Signatures::default(),
            key_proofs: proposal.key_proofs.clone(),
        };
        apply_deadline(self.options.transaction_timeout, async {
            let mut attempt_count = 0;
            loop {
                attempt_count += 1;
                let cause = match self.attempt_proposal(proposal, &mut signed).await {
                    Err(SubmissionError { error: ClientError::NotAccepted { .. }, .. })
                        if attempt_count < MAX_ATTEMPT_COUNT =>
                    {
                        continue;
                    }
                    // Neither shows what has become of another submission of these approvals.
                    Err(SubmissionError {
                        error:
                            ClientError::NotAccepted { last_error, .. }
                            | ClientError::Unavailable { last_error, .. },
                        ..
                    }) => *last_error,
                    result => return result,
                };
                return Err(self.build_unknown(&signed.attempt, None, cause).into());
            }
        })
        .await
    }

    async fn get_signer_account(&self, account: AccountId) -> Result<AccountResponse, ClientError> {
        Ok(self.get_authority(account).await?.ok_or(Rejection::UnknownSender { account })?)
    }

    async fn attempt_proposal(
        &self,
        proposal: &Proposal,
        signed: &mut SignedAttempt,
    ) -> SubmissionResult {
        let (account, sequence) = (proposal.from, proposal.sequence);
        let state = self.get_signer_account(account).await?;
        if state.sequence > sequence {
            let (id, used) = self.find_sequence_use(proposal, state.height).await?;
            if (Transaction { expiry_height: Height(0), ..used })
                != proposal.verify(&self.spec).map_err(ClientError::from)?
            {
                return Err(ClientError::from(Rejection::SequenceConflict { sequence, id }).into());
            }
            let receipt = crate::Receipt { is_repeat: true, ..self.wait_for_receipt(id).await? };
            return self.interpret_receipt(signed, receipt, None).await;
        }
        signed.signatures = self.check_proposal(proposal, &state).await?;
        signed.attempt.created_after = state.height;
        signed.attempt.transaction.expiry_height = self.draw_expiry_height(state.height, None);
        self.submit_signed_attempt(signed).await
    }

    /// Checks that `proposal` can execute after `state`, the sender's account, which has not used it.
    /// Returns the signatures to submit.
    async fn check_proposal(
        &self,
        proposal: &Proposal,
        state: &AccountResponse,
    ) -> Result<Signatures, ClientError> {
        let &Proposal { sequence, valid_until_ms, .. } = proposal;
        if proposal.incarnation_id != *self.spec.incarnation_id() {
            let cause =
                "the chain has restarted since the proposal was created, which voids its approvals";
            return Err(Rejection::InvalidOperation(cause.into()).into());
        }
        if get_timestamp_ms(state) > valid_until_ms {
            return Err(Rejection::ProposalExpired { valid_until_ms }.into());
        }
        self.check_current_state(proposal, state).await.map_err(|error| match error {
            // No later state lets these signatures execute.
            ClientError::Rejected(
                Rejection::ApprovalsRevoked { .. } | Rejection::TooFewKeys { .. },
            ) => error,
            ClientError::Rejected(cause) => {
                ClientError::ProposalBlocked { cause: cause.into(), sequence, valid_until_ms }
            }
            _ => error,
        })
    }

    async fn check_current_state(
        &self,
        proposal: &Proposal,
        state: &AccountResponse,
    ) -> Result<Signatures, ClientError> {
        let (&Proposal { from, sequence, .. }, mut states) = (proposal, vec![state.clone()]);
        // Outside the token's scope, the node finds a replaced key.
        for cosigner in
            proposal.approvers[1..].iter().filter(|one| !self.is_outside_scope(one.account))
        {
            states.push(self.get_signer_account(cosigner.account).await?);
        }
        // The approvals may have executed between the reads of the sender and of a co-signer.
        if states.iter().any(|other| other.height > state.height)
            && proposal.check_keys(&states).is_err()
            && self.get_signer_account(from).await?.sequence != state.sequence
        {
            let cause =
                NodeError::Undecided(format!("sequence {sequence} may have just been used"));
            return Err(ClientError::from_several_nodes(cause));
        }
        proposal.check_keys(&states)?;
        let signatures = proposal.select_signatures()?;
        if state.sequence < sequence {
            return Err(Rejection::SequenceAhead { sequence, expected: state.sequence }.into());
        }
        if state.is_frozen {
            return Err(Rejection::FrozenSender { account: from }.into());
        }
        self.check_roles(from, &proposal.verify_for_submission(&self.spec)?.operation).await?;
        let recipients = proposal.list_recipients(&self.spec)?;
        if let Some(&account) = self.list_closed_accounts(&recipients).await?.first() {
            return Err(Rejection::ClosedRecipient { account }.into());
        }
        Ok(signatures)
    }

    /// Returns the transaction that has used the sequence number of `proposal` by `to_height`. After each
    /// page of a busy account, a read of a past sequence number halves the remaining heights.
    async fn find_sequence_use(
        &self,
        &Proposal { from, sequence, created_after, .. }: &Proposal,
        to_height: Height,
    ) -> Result<(TransactionId, Transaction), ClientError> {
        let (mut request, mut scanner) =
            (PageRequest::new(created_after.next(), to_height), Scanner::for_sender(self, from));
        while !request.is_empty() {
            let page = self.fetch_event_page(&mut scanner, from, request).await?;
            request.advance(&page);
            let mut sent = page.events.into_iter().filter(|event| event.transaction.from == from);
            if let Some(event) = sent.find(|event| {
                event
                    .transaction
                    .replay_key
                    .get_sequence()
                    .is_some_and(|one| one.number == sequence)
            }) {
                return Ok((event.id, (*event.transaction).clone()));
            }
            let middle = Height(request.from_height.0.midpoint(request.to_height.0));
            let read = self.call_any(Some(self.spec.get_shard(from)), |node| {
                self.fetch_account(node, from, Some(middle), false)
            });
            match read.await {
                Ok(Some(state)) if state.sequence > sequence => request.to_height = middle,
                Ok(_) => request.from_height = request.from_height.max(middle.next()),
                // The pages alone find it too.
                Err(_) => {}
            }
        }
        let cause = format!(
            "sequence {sequence} was used at or below the proposal's created_after {created_after}"
        );
        Err(ClientError::from_several_nodes(NodeError::Configuration(cause)))
    }
}

/// Returns the time of the block that proves `state`.
fn get_timestamp_ms(state: &AccountResponse) -> u64 {
    state.proof.as_ref().expect("a verified account has its proof").shard.header.0.timestamp_ms
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn consecutive_proposals_have_distinct_lifetimes_near_the_requested_one() {
        let lifetimes = HashSet::<u64>::from_iter((0..1000).map(|_| draw_lifetime_ms(3_600_000)));
        assert_eq!(lifetimes.len(), 1000);
        assert!(lifetimes.iter().all(|lifetime_ms| (3_564_000..=3_600_000).contains(lifetime_ms)));
        assert_eq!(draw_lifetime_ms(1), 1);
    }
}
