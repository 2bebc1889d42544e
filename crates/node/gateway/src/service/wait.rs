//! Waits for transactions and payments. At each height, all waiting requests of a shard share one
//! look-up.

use std::{sync::Arc, time::Duration};

use basalt_api::limits::MAX_STATUS_PAYMENTS;
use basalt_api::{PaymentKey, PaymentStatus, Problem, TransactionState, WaitStage};
use basalt_types::{Height, ShardId, TransactionId};
use tokio::time::{Instant, timeout_at};

use super::Confirmation;
use crate::concurrency::{Batch, Batcher, Member};
use crate::{Gateway, chain_view::BlockView};

/// The interval at which a batch without its block drops the members whose requests have ended.
pub(super) const CLEANUP_INTERVAL: Duration = Duration::from_secs(1);

/// The stage that a request waits for, and the end of that wait.
pub(crate) type Wait = Option<(WaitStage, Instant)>;

/// What a request waits for.
#[derive(Clone, Copy)]
pub(crate) enum Subject {
    Transaction(TransactionId),
    Payment(PaymentKey),
    /// The wait also ends when another transaction uses the payment id.
    Attempt(TransactionId, PaymentKey),
}

impl Subject {
    fn get_id(self) -> Option<TransactionId> {
        match self {
            Self::Transaction(id) | Self::Attempt(id, _) => Some(id),
            Self::Payment(_) => None,
        }
    }

    fn get_key(self) -> Option<PaymentKey> {
        match self {
            Self::Payment(key) | Self::Attempt(_, key) => Some(key),
            Self::Transaction(_) => None,
        }
    }
}

/// The block at which a request should read its answer.
pub(crate) struct Progress {
    pub view: Arc<BlockView>,
    /// The transaction that executed and its status, if the look-up found one.
    pub found: Option<PaymentStatus>,
}

/// The look-up of one shard's subjects at `min_height` or a later head.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct StatusBatch {
    shard: ShardId,
    min_height: Height,
}

impl Batch for StatusBatch {
    type Item = (Subject, WaitStage);
    type Output = Progress;

    const MIN_INTERVAL: Duration = Duration::from_millis(15);
    const MAX_ITEM_COUNT: usize = MAX_STATUS_PAYMENTS;

    fn get_batcher(gateway: &Gateway) -> &Batcher<Self> {
        &gateway.status_batches
    }

    async fn wait_for_start(self, gateway: &Gateway) -> bool {
        gateway.chain.wait_for_head(self.min_height, CLEANUP_INTERVAL).await.is_ok()
    }

    async fn process_members(self, gateway: Arc<Gateway>, mut members: Vec<Member<Self>>) {
        let Some(view) = gateway.chain.get_head().map(|head| head.view) else { return };
        for (_, sender) in
            members.extract_if(.., |((subject, _), _)| !gateway.is_shareable(*subject, &view))
        {
            _ = sender.send(Progress { view: view.clone(), found: None });
        }
        let mut waiting_members = Vec::new();
        let mut send_result = |member: Member<Self>, result: Result<_, Problem>| {
            if !ends_wait(member.0.1, result.as_ref().map(get_state)) {
                return waiting_members.push(member);
            }
            let found = result.ok().filter(|status| status.status.state.is_executed());
            _ = member.1.send(Progress { view: view.clone(), found });
        };

        // The index finds a transaction by its id without a proof of the payment set.
        let ids = Vec::from_iter(members.iter().filter_map(|((subject, _), _)| subject.get_id()));
        let statuses = gateway.read_statuses(&ids, &view, Confirmation::ExpiredOnly).await;
        let (mut statuses, mut keys, mut key_members) = (statuses.into_iter(), vec![], vec![]);
        for member in members {
            let (id, key) = (member.0.0.get_id(), member.0.0.get_key());
            let result = id.and_then(|_| statuses.next());
            let is_executed = matches!(&result, Some(Ok(status)) if status.state.is_executed());
            if let Some(key) = key.filter(|_| !is_executed) {
                keys.push(key);
                key_members.push(member);
            } else if let Some(result) = result {
                let result = result.map(|status| PaymentStatus { id, status, operation: None });
                send_result(member, result);
            }
        }
        let findings = gateway.find_payments(&keys, &view).await;
        for (key, member) in keys.iter().zip(key_members) {
            let result = findings.get_status(key);
            let is_attempt = member.0.0.get_id().is_some();
            // The terms of another transaction may end the wait before its credit.
            if is_attempt && result.as_ref().is_ok_and(|payment| payment.id.is_some()) {
                _ = member.1.send(Progress { view: view.clone(), found: None });
            } else {
                send_result(member, result);
            }
        }
        gateway.add_members(Self { min_height: view.height().next(), ..self }, waiting_members);
    }
}

fn get_state(payment: &PaymentStatus) -> TransactionState {
    payment.status.state
}

fn ends_wait(stage: WaitStage, state: Result<TransactionState, &Problem>) -> bool {
    state.map_or_else(|problem| !problem.retryable, |state| state.has_reached(stage))
}

impl Gateway {
    /// Returns false if the look-up of `subject` could delay the others of its batch. An absence after
    /// the expiry needs a scan, a pruned payment id a replay, and an opening further blocks.
    fn is_shareable(&self, subject: Subject, view: &BlockView) -> bool {
        let is_registrar = |id| id == self.spec.get_registrar_account(self.spec.get_shard(id));
        subject.get_id().is_none_or(|id| id.expiry_height > view.height() && !is_registrar(id.from))
            && subject.get_key().is_none_or(|PaymentKey { from, payment_id }| {
                let payments = view.summaries[self.spec.get_shard(from).as_index()].payments;
                payment_id.get_created_ms() >= payments.next_pruned_before_ms && !is_registrar(from)
            })
    }

    /// Looks up `subject` from `min_height` on, until it may have reached `stage` or until `deadline`.
    /// Returns `None` if the head is then still below `min_height`.
    pub(crate) async fn wait_for_stage(
        self: &Arc<Self>,
        subject: Subject,
        min_height: Height,
        (stage, deadline): (WaitStage, Instant),
    ) -> Option<Progress> {
        let shard = self.spec.get_shard(match subject {
            Subject::Transaction(id) | Subject::Attempt(id, _) => id.from,
            Subject::Payment(key) => key.from,
        });
        let look_up = self.join_batch(StatusBatch { shard, min_height }, (subject, stage));
        timeout_at(deadline, look_up).await.ok().flatten().or_else(|| {
            let head = self.chain.get_head().filter(|head| head.view.height() >= min_height)?;
            Some(Progress { view: head.view, found: None })
        })
    }

    /// Returns a later block at which to read `subject` again, unless its `state` at `view` or the
    /// deadline ends `wait` first.
    pub(super) async fn continue_wait(
        self: &Arc<Self>,
        subject: Subject,
        wait: Wait,
        state: Result<TransactionState, &Problem>,
        view: &BlockView,
    ) -> Option<Arc<BlockView>> {
        let wait = wait
            .filter(|&(stage, deadline)| Instant::now() < deadline && !ends_wait(stage, state))?;
        Some(self.wait_for_stage(subject, view.height().next(), wait).await?.view)
    }
}
