//! Proofs from a past payment set, for ids that the current one has pruned.
//!
//! An id stays in the set for hundreds of chunks after its window. The replica loads the set of the
//! last snapshot that has not pruned the id, and replays chunks until the window has ended.

use std::{sync::Arc, time::Duration};

use basalt_api::{ErrorCode, PaymentKey, Problem, has_window_ended, limits::MAX_STATUS_PAYMENTS};
use basalt_runtime::PaymentSet;
use basalt_store::StoreError;
use basalt_types::{Height, PaymentId, ShardId};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::account::PAST_STATE_LIFETIME;
use super::payment_set::PaymentSetReply;
use super::{Query, QueryKind, Replica};
use crate::Gateway;
use crate::concurrency::{check_item_count, report_internal_error};

/// A longer replay continues after the reply, so that a repeated query finds its result.
const REPLAY_WAIT: Duration = Duration::from_millis(1500);
/// A replayed set holds its new records in memory, at about 65 bytes each.
const CACHED_SET_COUNT: usize = 2;

/// The [`AnyPastPaymentSetQuery`] for one id, which release 0.4.0 sends.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct PastPaymentSetQuery {
    pub keys: Vec<PaymentKey>,
    pub payment_id: PaymentId,
}

impl Query for PastPaymentSetQuery {
    const KIND: QueryKind = QueryKind::PastPaymentSet;
    type Reply = PaymentSetReply;

    async fn answer(
        self,
        gateway: &Gateway,
        replica: &Arc<Replica>,
    ) -> Result<Self::Reply, Problem> {
        let query = AnyPastPaymentSetQuery { keys: self.keys, payment_ids: vec![self.payment_id] };
        query.answer(gateway, replica).await
    }
}

/// Asks for a set that decides any of `payment_ids`: one that has not pruned that id, from after the
/// end of its window.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct AnyPastPaymentSetQuery {
    /// The proof covers all of these, which may include ids that the set cannot decide.
    pub keys: Vec<PaymentKey>,
    pub payment_ids: Vec<PaymentId>,
}

impl Query for AnyPastPaymentSetQuery {
    const KIND: QueryKind = QueryKind::AnyPastPaymentSet;
    type Reply = PaymentSetReply;

    async fn answer(
        self,
        gateway: &Gateway,
        replica: &Arc<Replica>,
    ) -> Result<Self::Reply, Problem> {
        check_item_count("keys", self.keys.len(), MAX_STATUS_PAYMENTS)?;
        check_item_count("payment_ids", self.payment_ids.len(), MAX_STATUS_PAYMENTS)?;
        let (cache, shard, replica) = (gateway.past_state.clone(), replica.shard, replica.clone());
        let build_reply = move || {
            let past = cache.payments.find_decisive_set(&replica, self.payment_ids);
            let past = past.map_err(report_internal_error)?.ok_or_else(|| {
                let detail = format!(
                    "the history of shard {shard} in the window of the payment id is not retained"
                );
                replica.build_missing_problem(detail)
            })?;
            PaymentSetReply::new(past.chunk_height, &past.set, &self.keys)
        };
        let reply = timeout(REPLAY_WAIT, gateway.limits.state_replays.run_blocking(build_reply));
        reply.await.unwrap_or_else(|_| {
            let detail = format!("the replica of shard {shard} is replaying a past payment set");
            Err(Problem::new(ErrorCode::Overloaded, detail))
        })
    }
}

#[derive(Clone)]
struct PastSet {
    shard: ShardId,
    chunk_height: Height,
    set: PaymentSet,
}

/// The latest replayed sets with the time of their last use, oldest first.
#[derive(Default)]
pub(super) struct PastPaymentCache(Mutex<Vec<(PastSet, Instant)>>);

impl PastPaymentCache {
    pub fn remove_expired(&self) {
        self.0.lock().retain(|(_, used_at)| used_at.elapsed() < PAST_STATE_LIFETIME);
    }

    /// Returns a set that decides one of `payment_ids`, the newest if possible.
    fn find_decisive_set(
        &self,
        replica: &Replica,
        mut payment_ids: Vec<PaymentId>,
    ) -> Result<Option<PastSet>, StoreError> {
        while let Some(&newest_id) = payment_ids.iter().max()
            && let Some(past) = self.replay_set(replica, newest_id)?
        {
            let summary = past.set.summary();
            if payment_ids.iter().any(|&id| {
                !summary.is_pruned(id) && has_window_ended(&replica.spec, id, summary.timestamp_ms)
            }) {
                return Ok(Some(past));
            }
            // The replay has stopped at a gap, so only an earlier set can decide an id.
            payment_ids.retain(|&id| id < newest_id && summary.is_pruned(id));
        }
        Ok(None)
    }

    /// Returns the set that decides `payment_id`, or the last one before a missing chunk. Returns
    /// `None` if every snapshot has pruned that id.
    fn replay_set(
        &self,
        replica: &Replica,
        payment_id: PaymentId,
    ) -> Result<Option<PastSet>, StoreError> {
        let Some(mut past) = self.load_base(replica, payment_id)? else { return Ok(None) };
        let (chunks, spec) = (replica.get_store().chunks(), &replica.spec);
        let is_decisive =
            |set: &PaymentSet| has_window_ended(spec, payment_id, set.summary().timestamp_ms);
        while !is_decisive(&past.set)
            && let (_, Some(height)) = chunks.find_adjacent_keys(&past.chunk_height)
            && let Some(chunk) = chunks.get(&height)?
            && chunk.header.previous.height == past.chunk_height
            && let Some(set) = past.set.replay_chunk(spec, &chunk)
        {
            (past.chunk_height, past.set) = (height, set);
        }
        let mut sets = self.0.lock();
        if sets.len() == CACHED_SET_COUNT {
            sets.remove(0);
        }
        sets.push((past.clone(), Instant::now()));
        Ok(Some(past))
    }

    /// Takes the latest set that has not pruned `payment_id` from the cache or from a snapshot.
    fn load_base(
        &self,
        replica: &Replica,
        payment_id: PaymentId,
    ) -> Result<Option<PastSet>, StoreError> {
        let (snapshots, shard) = (replica.get_store().snapshots(), replica.shard);
        let mut summaries = snapshots.iter_descending();
        let summary = summaries.find(|summary| !summary.payments.is_pruned(payment_id));
        let Some(chunk_height) = summary.map(|summary| summary.last_chunk.height) else {
            return Ok(None);
        };
        let is_closer = |(past, _): &mut (PastSet, Instant)| {
            past.shard == shard
                && past.chunk_height >= chunk_height
                && !past.set.summary().is_pruned(payment_id)
        };
        if let Some((past, _)) = self.0.lock().extract_if(.., is_closer).next() {
            return Ok(Some(past));
        }
        let set = snapshots.load_payments(chunk_height)?;
        Ok(set.map(|set| PastSet { shard, chunk_height, set }))
    }
}
