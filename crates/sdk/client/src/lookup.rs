//! Verified look-ups of transactions and payments.

use std::collections::HashMap;

use basalt_api::{
    ErrorCode, PaymentKey, Problem, ShardProof, TransactionQuery, TransactionResponse,
    TransactionState, WaitStage, limits::MAX_STATUS_PAYMENTS,
};
use basalt_runtime::MAX_CREDIT_DELAY_BLOCKS;
use basalt_types::{AccountId, Height, PaymentId, TransactionId};
use basalt_verify::ProofError;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    Client, ClientError, NodeClient, NodeError, Receipt,
    client::{HEDGE_DELAY, build_call_options},
    deadline::apply_deadline,
    history::PageRequest,
    scan::Scanner,
    verification::check_min_height,
};

const MAX_CONCURRENT_LOOKUPS: usize = 4;
const MAX_CONCURRENT_LINKS: usize = 16;
/// A node's time for a look-up grows with the number of blocks that it proves, and a request that
/// times out keeps nothing. Later requests to that node are this many times smaller.
const REQUEST_SIZE_DIVISOR: usize = 16;
/// Number of nodes that are asked for the credit of a debited payment.
const CREDIT_CONFIRMATION_COUNT: usize = 3;

/// What is proved about one payment id of one sender.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PaymentStatus {
    /// A transaction has used the id. It may have been declined.
    Executed(Receipt),
    /// No transaction has used the id, but one still may.
    Pending {
        /// The finalized height through which that is proved.
        height: Height,
    },
    /// The id's window has ended, and no transaction has used it.
    Expired,
    /// No node retains the evidence. The payment may have executed.
    Unknown,
}

impl PaymentStatus {
    /// Returns the state that the HTTP API has for this status.
    pub fn get_state(&self) -> TransactionState {
        match self {
            Self::Executed(receipt) => receipt.status.state,
            Self::Pending { .. } => TransactionState::Pending,
            Self::Expired => TransactionState::Expired,
            Self::Unknown => TransactionState::Unknown,
        }
    }
}

impl Client {
    /// Returns the proved status of the payment that `from` made under `payment_id`. No proof
    /// excludes a credit, so the state is `Debited` only if none of three nodes proves one.
    pub async fn get_payment(
        &self,
        from: AccountId,
        payment_id: PaymentId,
    ) -> Result<PaymentStatus, ClientError> {
        let payment_ids = [payment_id];
        let lookup =
            apply_deadline(self.options.read_timeout, self.get_payments(from, &payment_ids));
        Ok(lookup.await?.remove(0))
    }

    /// Like [`Self::get_payment`] for many ids. It fails only after `read_timeout` without progress.
    pub async fn get_payments(
        &self,
        from: AccountId,
        payment_ids: &[PaymentId],
    ) -> Result<Vec<PaymentStatus>, ClientError> {
        self.get_head_height().await?;
        let mut statuses = self.fetch_payments(from, payment_ids).await?;
        let is_debited = |&index: &usize| statuses[index].get_state() == TransactionState::Debited;
        let debited_indexes = Vec::from_iter((0..statuses.len()).filter(is_debited));
        for indexes in debited_indexes.chunks(MAX_STATUS_PAYMENTS) {
            let build_key = |&index: &usize| PaymentKey { from, payment_id: payment_ids[index] };
            let (keys, shard) =
                (Vec::from_iter(indexes.iter().map(build_key)), self.spec.get_shard(from));
            let options = build_call_options(Some(shard), self.options.read_timeout, HEDGE_DELAY);
            let request = |node| self.fetch_statuses(node, &keys, |_| {});
            for answer in
                self.pool.call_several(CREDIT_CONFIRMATION_COUNT, options, request).await?
            {
                for (&index, status) in indexes.iter().zip(answer) {
                    if status.get_state() == TransactionState::Credited {
                        statuses[index] = status;
                    }
                }
            }
        }
        for status in &mut statuses {
            if let PaymentStatus::Executed(receipt) = status {
                self.add_account_status(receipt).await;
            }
        }
        Ok(statuses)
    }

    /// Returns the status of any transaction, which is `Unknown` if no node retains the history.
    /// Every final state is proved. `Pending` and `Debited` are lower bounds: the node may have
    /// withheld later progress.
    pub async fn get_transaction(
        &self,
        id: TransactionId,
    ) -> Result<TransactionResponse, ClientError> {
        let result = apply_deadline(self.options.read_timeout, self.find_transaction(id)).await;
        let response = match result {
            Err(error) if error.get_code() == Some(ErrorCode::NotRetained) => {
                build_response(id, TransactionState::Unknown)
            }
            result => result?,
        };
        Ok(TransactionResponse {
            height: response.height.or(Some(self.get_verified_height())),
            ..response
        })
    }

    /// Returns the final receipt of the transaction `id`, which is known to have executed.
    pub async fn wait_for_receipt(&self, id: TransactionId) -> Result<Receipt, ClientError> {
        let query = TransactionQuery {
            min_height: Some(self.verifier.get_min_height()),
            wait: Some(WaitStage::Credit),
            timeout_ms: None,
            proof: Some(true),
        };
        let request = |node| async move {
            let response = NodeClient::get_transaction(node, &id, query).await?;
            let receipt = self.verify_transaction(node, &response, &id).await?;
            let error = NodeError::Transport("the credit is not final".to_owned());
            if receipt.status.state.is_final() { Ok(receipt) } else { Err(error) }
        };
        let mut receipt = self.call_any(Some(self.spec.get_shard(id.from)), request).await?;
        self.add_account_status(&mut receipt).await;
        Ok(receipt)
    }

    async fn find_transaction(
        &self,
        id: TransactionId,
    ) -> Result<TransactionResponse, ClientError> {
        let height = self.get_head_height().await?;
        let query =
            TransactionQuery { min_height: Some(height), proof: Some(true), ..Default::default() };
        let request = |node| async move {
            let response = NodeClient::get_transaction(node, &id, query).await?;
            if !response.status.state.is_executed() {
                return Ok(None);
            }
            let receipt = self.verify_transaction(node, &response, &id).await?;
            if receipt.status != response.status {
                return Err(NodeError::Undecided("the answer lacks a proved credit".to_owned()));
            }
            let operation =
                Some(basalt_api::OperationJson::from_operation(&self.spec, &receipt.operation));
            // The proof does not cover `response.height`.
            Ok(Some(TransactionResponse {
                height: None,
                operation,
                payment_id: receipt.payment_id,
                ..response
            }))
        };
        if let Some(response) = self.call_any(Some(self.spec.get_shard(id.from)), request).await? {
            return Ok(response);
        }
        let mut response = TransactionResponse {
            height: Some(height),
            ..build_response(id, TransactionState::Pending)
        };
        if id.expiry_height <= height {
            let window_blocks = u64::from(self.spec.parameters().max_expiry_blocks) + 1;
            let start_height = id.expiry_height.saturating_sub(window_blocks);
            // One page of the sender's records usually replaces the window's blocks and chunks.
            if self.may_have_event(id, start_height.next()).await.is_ok_and(|has_event| !has_event)
            {
                return Ok(TransactionResponse {
                    status: TransactionState::Expired.into(),
                    ..response
                });
            }
            let mut tracker = crate::tracker::Tracker::new(id.from, start_height);
            tracker.add_transaction(id, None);
            tracker.advance_to(self, height).await?;
            response.status =
                tracker.take_statuses().pop().map_or(response.status, |(_, status)| status);
        }
        Ok(response)
    }

    /// Returns false if the sender's records from `from_height` through the expiry lack transaction `id`.
    async fn may_have_event(
        &self,
        id: TransactionId,
        from_height: Height,
    ) -> Result<bool, ClientError> {
        let mut request = PageRequest::new(from_height, id.expiry_height);
        let mut scanner = Scanner::for_sender(self, id.from);
        while !request.is_empty() {
            let page = Box::pin(self.fetch_event_page(&mut scanner, id.from, request)).await?;
            if page.events.iter().any(|event| event.id == id) {
                return Ok(true);
            }
            request.advance(&page);
        }
        Ok(false)
    }

    /// Returns the status of each of `payment_ids`, at or above the client's verified height.
    pub async fn fetch_payments(
        &self,
        from: AccountId,
        payment_ids: &[PaymentId],
    ) -> Result<Vec<PaymentStatus>, ClientError> {
        let keys =
            Vec::from_iter(payment_ids.iter().map(|&payment_id| PaymentKey { from, payment_id }));
        self.fetch_payment_groups(&keys, false).await
    }

    /// With `accepts_part`, a group fails only if no status is proved. Its unavailable ones are then
    /// `Pending` through height 0, which claims nothing.
    pub(crate) async fn fetch_payment_groups(
        &self,
        keys: &[PaymentKey],
        accepts_part: bool,
    ) -> Result<Vec<PaymentStatus>, ClientError> {
        let lookups = Vec::from_iter(
            keys.chunks(MAX_STATUS_PAYMENTS).map(|keys| self.look_up_group(keys, accepts_part)),
        );
        stream::iter(lookups).buffered(MAX_CONCURRENT_LOOKUPS).try_concat().await
    }

    pub(crate) async fn fetch_payment_group(
        &self,
        keys: &[PaymentKey],
    ) -> Result<Vec<PaymentStatus>, ClientError> {
        self.look_up_group(keys, false).await
    }

    /// Repeats the look-up of the `Unknown` ones among `keys` for as long as that makes progress.
    /// One request reads only a few past payment sets, and may prove more blocks than one
    /// `read_timeout` can link.
    async fn look_up_group(
        &self,
        keys: &[PaymentKey],
        accepts_part: bool,
    ) -> Result<Vec<PaymentStatus>, ClientError> {
        let statuses = vec![PaymentStatus::Unknown; keys.len()];
        let lookup = Mutex::new(Lookup {
            statuses,
            verified_header_count: 0,
            max_key_counts: HashMap::new(),
        });
        let shard = keys.first().map(|key| self.spec.get_shard(key.from));
        // A suspension of this process can use up one timeout, which must not end a batch.
        let mut can_repeat = accepts_part;
        loop {
            let progress = lookup.lock().measure_progress();
            let options =
                build_call_options(shard, self.options.read_timeout, self.get_block_interval());
            let request = |node| self.fetch_unknown_payments(node, keys, &lookup);
            match self.pool.call_any(options, request).await.map_err(ClientError::from) {
                Err(_) if lookup.lock().measure_progress() > progress => {}
                Err(error) if error.get_code() != Some(ErrorCode::NotRetained) => {
                    let indexes = list_unknown_indexes(&lookup.lock().statuses);
                    if !accepts_part || indexes.len() == keys.len() {
                        if std::mem::take(&mut can_repeat) && options.deadline <= Instant::now() {
                            continue;
                        }
                        return Err(error);
                    }
                    let mut statuses = lookup.into_inner().statuses;
                    for index in indexes {
                        statuses[index] = PaymentStatus::Pending { height: Height(0) };
                    }
                    return Ok(statuses);
                }
                _ => return Ok(lookup.into_inner().statuses),
            }
        }
    }

    /// Fails while a status is `Unknown`, so that further nodes are asked: that claim has no proof.
    async fn fetch_unknown_payments(
        &self,
        node: &NodeClient,
        keys: &[PaymentKey],
        lookup: &Mutex<Lookup>,
    ) -> Result<(), NodeError> {
        let indexes = list_unknown_indexes(&lookup.lock().statuses);
        let record_progress = |header_count: usize| {
            let lookup = &mut *lookup.lock();
            lookup.verified_header_count = lookup.verified_header_count.max(header_count);
        };
        let max_key_count = lookup.lock().max_key_counts.get(node.api_url()).copied();
        for indexes in indexes.chunks(max_key_count.unwrap_or(MAX_STATUS_PAYMENTS)) {
            let keys = Vec::from_iter(indexes.iter().map(|&index| keys[index]));
            let result = self.fetch_statuses(node, &keys, &record_progress).await;
            let lookup = &mut *lookup.lock();
            if let Err(NodeError::Transport(_)) = result {
                let key_count = keys.len().div_ceil(REQUEST_SIZE_DIVISOR);
                lookup.max_key_counts.insert(node.api_url().to_owned(), key_count);
            }
            for (&index, status) in indexes.iter().zip(result?) {
                if status != PaymentStatus::Unknown {
                    if lookup.statuses[index] == PaymentStatus::Unknown {
                        lookup.verified_header_count = 0;
                    }
                    lookup.statuses[index] = status;
                }
            }
        }
        if lookup.lock().statuses.contains(&PaymentStatus::Unknown) {
            let problem = Problem::new(ErrorCode::NotRetained, "a payment is unknown");
            return Err(NodeError::Problem(problem));
        }
        Ok(())
    }

    /// Returns what `node` proves about `keys`. It passes the number of verified headers of
    /// executed payments to `record_progress`.
    async fn fetch_statuses(
        &self,
        node: &NodeClient,
        keys: &[PaymentKey],
        record_progress: impl Fn(usize),
    ) -> Result<Vec<PaymentStatus>, NodeError> {
        let min_height = self.verifier.get_min_height();
        let query =
            basalt_api::PaymentStatusQuery { min_height: Some(min_height), proof: Some(true) };
        let response = node.get_payment_statuses(keys, query).await?;
        check_min_height(response.height, Some(min_height))?;
        // Each header may need a link. Verifying the whole response after each one is quadratic.
        let proof = response.proof.as_ref().ok_or(ProofError::Missing)?;
        let chunks = proof.chunks.iter().map(|one| &one.chunk).chain(&proof.credits);
        let checks = Vec::from_iter(chunks.take(2 * keys.len()).map(|chunk| async move {
            let ShardProof { header, commit, .. } = &chunk.shard;
            tokio::task::consume_budget().await;
            self.verify_response(node, || self.verifier.proofs.verify_header(&header.0, &commit.0))
                .await
        }));
        let (mut checks, mut header_count) =
            (stream::iter(checks).buffered(MAX_CONCURRENT_LINKS), 0);
        while checks.try_next().await?.is_some() {
            header_count += 1;
            record_progress(header_count);
        }
        let proved =
            self.verify_response(node, || self.verifier.verify_payments(keys, &response)).await?;
        let statuses = Vec::from_iter(response.payments.iter().map(|payment| &payment.status));
        self.wait_for_openings(node, statuses).await?;
        if proved.iter().any(|status| is_credit_overdue(status, min_height)) {
            self.pool.demote_node(node);
        }
        Ok(proved)
    }
}

/// The state of a look-up of several payments.
struct Lookup {
    statuses: Vec<PaymentStatus>,
    /// The most headers that were verified in one response since a status was last decided.
    verified_header_count: usize,
    /// The size of a request to each node that has left one unanswered, by URL.
    max_key_counts: HashMap<String, usize>,
}

impl Lookup {
    fn measure_progress(&self) -> (usize, usize) {
        let decided = self.statuses.iter().filter(|status| **status != PaymentStatus::Unknown);
        (decided.count(), self.verified_header_count)
    }
}

/// Fails if one of the `statuses` of `payment_id` is `Unknown`, which an outage can also cause.
pub(crate) fn check_decided(
    statuses: &[PaymentStatus],
    payment_id: PaymentId,
) -> Result<(), ClientError> {
    if !statuses.contains(&PaymentStatus::Unknown) {
        return Ok(());
    }
    Err(ClientError::from_several_nodes(NodeError::Transport(format!(
        "no node proved whether payment id {payment_id} was used; repeat the call, or add an archive"
    ))))
}

fn list_unknown_indexes(statuses: &[PaymentStatus]) -> Vec<usize> {
    (0..statuses.len()).filter(|&index| statuses[index] == PaymentStatus::Unknown).collect()
}

/// Returns whether the node may be withholding the proof of a credit.
fn is_credit_overdue(status: &PaymentStatus, height: Height) -> bool {
    matches!(status, PaymentStatus::Executed(Receipt { status, .. })
        if status.state == TransactionState::Debited
            && status.debit_height < Some(height.saturating_sub(MAX_CREDIT_DELAY_BLOCKS)))
}

fn build_response(id: TransactionId, state: TransactionState) -> TransactionResponse {
    TransactionResponse {
        id,
        payment_id: None,
        height: None,
        status: state.into(),
        operation: None,
        proof: None,
    }
}
