//! Keeps a rotation of keys or a removal from cutting off the only copy of some history.
//!
//! New keys may be those of an empty machine. The chain does not know who has which blocks or chunks,
//! so the node compares what the rekeyed validators store with what the staying ones store. A rekeyed
//! validator that does not answer may have everything that the staying ones retain.
//!
//! A removed validator stays until the others have backfilled their retention windows, so for it
//! those windows count as complete.

use std::{collections::BTreeSet, ops::RangeInclusive};

use basalt_api::{ErrorCode, HeightRange, Problem};
use basalt_chain::ChainHead;
use basalt_history::list_shard_gaps;
use basalt_store::{Store, StoreError, subtract_ranges};
use basalt_types::{Change, Edit, Height, ShardId, ValidatorId, encoding::decode};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use tokio::time::timeout;

use super::DEFAULT_QUERY_TIMEOUT;
use crate::{Gateway, concurrency::report_internal_error};

type Heights = RangeInclusive<Height>;

const KINDS: [&str; 4] = ["blocks", "chunks", "credit details", "states"];
/// The heads of nodes differ. This many latest heights are not compared, and retention windows that
/// start this close together count as equal.
const RECENT_BLOCK_COUNT: u64 = 64;
/// A reply with more gaps of one kind counts as no reply.
const MAX_GAP_COUNT: usize = 1024;
/// Number of staying validators that are asked for the blocks, or for one shard.
const MAX_STAYING_COUNT: usize = 32;
const ALL_HEIGHTS: Heights = Height(1)..=Height(u64::MAX);

/// How a change ends the use of a validator's present keys.
#[derive(Clone, Copy)]
enum Departure {
    Rotation,
    Removal,
}

/// Asks a validator what it lacks of a shard, or of the blocks. The reply is `None` while it does not know.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct MissingHistoryQuery(Option<ShardId>);

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct MissingHistory {
    /// The validator keeps no history below this height.
    retention_start: Height,
    /// The ascending ranges that it lacks from there on, for each of [`KINDS`].
    gaps: [Vec<HeightRange>; KINDS.len()],
}

impl MissingHistory {
    fn is_valid(&self) -> bool {
        self.gaps.iter().all(|gaps| {
            gaps.len() <= MAX_GAP_COUNT
                && gaps.iter().flat_map(|gap| [gap.first, gap.last]).is_sorted()
        })
    }

    fn list_held_ranges(&self, kind_index: usize, heights: Heights) -> Vec<Heights> {
        let gaps = self.gaps[kind_index].iter().map(|gap| gap.first..=gap.last);
        subtract_ranges(self.retention_start.max(*heights.start())..=*heights.end(), gaps)
    }
}

impl MissingHistoryQuery {
    /// Uses the store and not the backfill's reports, which omit the shards that the node has left.
    fn read_reply(
        self,
        store: &Store,
        retention_start: Height,
    ) -> Result<Option<MissingHistory>, StoreError> {
        let heights = retention_start..=*ALL_HEIGHTS.end();
        let mut gaps = KINDS.map(|_| vec![heights.clone()]);
        match self.0.map(|shard| store.get_shard(shard)) {
            None if store.blocks().has_unreadable_records(heights.clone()) => return Ok(None),
            None => gaps[0] = store.blocks().list_gaps(heights),
            Some(Some(stored)) if stored.has_unreadable_records(heights) => return Ok(None),
            Some(Some(stored)) => match list_shard_gaps(stored, retention_start)? {
                Some(shard_gaps) => gaps[1..].clone_from_slice(&shard_gaps),
                None => return Ok(None),
            },
            Some(None) => {}
        }
        let convert_gap = |gap: Heights| HeightRange { first: *gap.start(), last: *gap.end() };
        let gaps = gaps.map(|gaps| gaps.into_iter().map(convert_gap).collect());
        Ok(Some(MissingHistory { retention_start, gaps }))
    }

    pub async fn build_reply(self, gateway: &Gateway) -> Result<Option<MissingHistory>, Problem> {
        let report = gateway.history.lock().get(&(None, "blocks".to_owned())).cloned();
        let Some(report) = report else { return Ok(None) };
        // A window that has left the genesis has moved with the head since the report.
        let age_blocks = gateway.chain.get_head_height().count_blocks_since(report.to_height);
        let shift_blocks =
            age_blocks.min(RECENT_BLOCK_COUNT).min(report.from_height.0.saturating_sub(1));
        let (store, start) =
            (gateway.store.clone(), report.from_height.saturating_add(shift_blocks));
        let read_reply = move || self.read_reply(&store, start).map_err(report_internal_error);
        gateway.limits.disk_reads.run_blocking(read_reply).await
    }

    /// Returns a kind and a range through `last_height` that all `staying` validators lack, and that
    /// `rekeyed` has or, without a reply, may have.
    fn find_stranded_range(
        self,
        staying: &[MissingHistory],
        rekeyed: Option<&MissingHistory>,
        last_height: Height,
    ) -> Option<(&'static str, Heights)> {
        let staying_start = staying.iter().map(|one| one.retention_start).min().unwrap_or_default();
        let first_height = rekeyed
            .map(|one| one.retention_start)
            .filter(|&start| staying_start.count_blocks_since(start) > RECENT_BLOCK_COUNT)
            .unwrap_or(staying_start);
        let heights = first_height.max(Height(1))..=last_height;
        let (complete, mut kind_indexes) =
            (MissingHistory::default(), self.0.map_or(0..1, |_| 1..KINDS.len()));
        kind_indexes.find_map(|index| {
            let mut stranded =
                rekeyed.unwrap_or(&complete).list_held_ranges(index, heights.clone());
            for held in staying.iter().map(|one| one.list_held_ranges(index, heights.clone())) {
                let subtract_held = |range| subtract_ranges(range, held.iter().cloned());
                stranded = stranded.into_iter().flat_map(subtract_held).collect();
            }
            Some((KINDS[index], stranded.into_iter().next()?))
        })
    }
}

impl Gateway {
    /// Fails if `validator` does not answer or does not know.
    async fn fetch_missing_history(
        &self,
        validator: ValidatorId,
        query: MissingHistoryQuery,
    ) -> Result<MissingHistory, Option<Problem>> {
        let reply = if Some(validator) == self.validator {
            query.build_reply(self).await?
        } else {
            let _permit = self.limits.outgoing_queries.acquire().await?;
            let reply = self.backend.query_peer(validator.into(), query.encode());
            let reply = timeout(DEFAULT_QUERY_TIMEOUT, reply).await.ok().flatten().ok_or(None)?;
            decode::<Result<Option<MissingHistory>, Problem>>(&reply).map_err(|_| None)??
        };
        reply.filter(MissingHistory::is_valid).ok_or(None)
    }

    /// Checks that `staying` have, or will backfill, all that `leaving` have of `shard` or of the blocks.
    async fn compare_histories(
        &self,
        shard: Option<ShardId>,
        leaving: Vec<(ValidatorId, Departure)>,
        mut staying: Vec<ValidatorId>,
    ) -> Result<(), Problem> {
        let Some(head) = self.chain.get_head().filter(|_| !leaving.is_empty()) else {
            return Ok(());
        };
        let last_height = shard
            .map_or(head.view.height(), |shard| head.view.get_chunk_height(shard))
            .min(head.view.height().saturating_sub(RECENT_BLOCK_COUNT));
        staying.truncate(MAX_STAYING_COUNT);
        let query = MissingHistoryQuery(shard);
        let fetch_replies = |ids: &[ValidatorId]| {
            join_all(Vec::from_iter(ids.iter().map(|&id| self.fetch_missing_history(id, query))))
        };
        let leaving_ids = Vec::from_iter(leaving.iter().map(|&(id, _)| id));
        let (staying_replies, replies) =
            tokio::join!(fetch_replies(&staying), fetch_replies(&leaving_ids));
        let known = Vec::from_iter(staying_replies.into_iter().flatten());
        let subject = shard.map_or("the chain".to_owned(), |shard| format!("shard {shard}"));
        let backfilled = Vec::from_iter(known.iter().map(|one| MissingHistory {
            retention_start: one.retention_start,
            ..MissingHistory::default()
        }));
        for ((validator, departure), reply) in leaving.into_iter().zip(replies) {
            let (keepers, state, remedy) = match departure {
                Departure::Rotation => (
                    &known,
                    "rekeyed",
                    "keep it running until another validator retains them and lists nothing as missing in /v1/status",
                ),
                // The release compares the retentions of the successors, or of a validator that returns.
                Departure::Removal if reply.is_err() || staying.is_empty() => continue,
                Departure::Removal => (
                    &backfilled,
                    "removed",
                    "first give another validator that stores them as long a retention",
                ),
            };
            let Some((kind, heights)) =
                query.find_stranded_range(keepers, reply.as_ref().ok(), last_height)
            else {
                continue;
            };
            if known.len() < staying.len() {
                let detail = format!("a validator has not reported its history of {subject}");
                return Err(Problem::new(ErrorCode::NodeBehind, detail));
            }
            let (first, last) = heights.into_inner();
            let predicate = if reply.is_ok() { "has" } else { "reports no history, but may have" };
            let detail = format!(
                "the {state} validator {validator} {predicate} the only copy of the {kind} of {subject} at heights {first} through {last}; \
                 {remedy}, or give them up with --abandon-history"
            );
            return Err(Problem::new(ErrorCode::InvalidChange, detail));
        }
        Ok(())
    }

    /// Checks that no validator that `change` rekeys or removes has history that the staying ones all lack: blocks,
    /// or a shard of which it is a replica, a learner or a former replica.
    pub(crate) async fn check_departing_history(
        &self,
        head: &ChainHead,
        change: &Change,
    ) -> Result<(), Problem> {
        let mut staying = BTreeSet::from_iter(head.validators().iter_validators());
        staying.retain(|&id| head.state().is_online(id));
        let leaving = Vec::from_iter(change.edits.iter().filter_map(|edit| match *edit {
            Edit::RotateKeys { validator, .. } => Some((validator, Departure::Rotation)),
            Edit::RemoveValidator { validator } => Some((validator, Departure::Removal)),
            _ => None,
        }));
        staying.retain(|id| leaving.iter().all(|(other, _)| other != id));
        let (placement, departures) =
            (self.replicas.get_placement(), self.departures.lock().clone());
        let compare_shard = |shard| {
            let replicas = placement.get_replicas(shard);
            let former_replicas = departures.former_replicas.get(&shard).map_or(&[][..], |ids| ids);
            let holders = [replicas, placement.get_learners(shard), former_replicas].concat();
            self.compare_histories(
                Some(shard),
                leaving.iter().copied().filter(|(id, _)| holders.contains(id)).collect(),
                replicas.iter().copied().filter(|id| staying.contains(id)).collect(),
            )
        };
        let mut comparisons = Vec::from_iter(self.spec.iter_shards().map(compare_shard));
        comparisons.push(self.compare_histories(None, leaving, staying.into_iter().collect()));
        join_all(comparisons).await.into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUERY: MissingHistoryQuery = MissingHistoryQuery(Some(ShardId(0)));
    const LAST_HEIGHT: Height = Height(1000);

    fn build_reply(retention_start: u64, chunk_gaps: &[(u64, u64)]) -> MissingHistory {
        let build_gap = |&(first, last)| HeightRange { first: Height(first), last: Height(last) };
        let gaps = [vec![], chunk_gaps.iter().map(build_gap).collect(), vec![], vec![]];
        MissingHistory { retention_start: Height(retention_start), gaps }
    }

    fn find_range(
        staying: &[MissingHistory],
        rekeyed: Option<MissingHistory>,
    ) -> Option<(u64, u64)> {
        let (kind, heights) = QUERY.find_stranded_range(staying, rekeyed.as_ref(), LAST_HEIGHT)?;
        assert_eq!(kind, "chunks");
        Some((heights.start().0, heights.end().0))
    }

    #[test]
    fn finds_only_heights_that_a_rekeyed_replica_has_and_no_staying_one() {
        let staying = [build_reply(1, &[(1, 50)]), build_reply(1, &[(1, 10), (40, 90)])];
        assert_eq!(find_range(&staying, Some(build_reply(1, &[]))), Some((1, 10)));
        assert_eq!(find_range(&staying, Some(build_reply(1, &[(1, 49)]))), Some((50, 50)));
        assert_eq!(find_range(&staying, Some(build_reply(1, &[(1, 10), (40, 50)]))), None);
        let disjoint = [build_reply(1, &[(1, 50)]), build_reply(1, &[(51, 90)])];
        assert_eq!(find_range(&disjoint, Some(build_reply(1, &[]))), None);
    }

    #[test]
    fn ignores_gaps_above_the_last_compared_height() {
        assert_eq!(find_range(&[build_reply(1, &[(1001, 1005)])], None), None);
        assert_eq!(find_range(&[build_reply(1, &[(1000, 1005)])], None), Some((1000, 1000)));
    }

    #[test]
    fn counts_no_height_below_a_retention_window_as_held() {
        let staying = [build_reply(500, &[]), build_reply(600, &[])];
        assert_eq!(find_range(&staying, Some(build_reply(435, &[]))), Some((435, 499)));
        assert_eq!(find_range(&staying, Some(build_reply(436, &[]))), None);
        assert_eq!(find_range(&staying, None), None);
        let staying = [build_reply(1, &[(1, 50)]), build_reply(600, &[])];
        assert_eq!(find_range(&staying, None), Some((1, 50)));
        assert_eq!(find_range(&staying, Some(build_reply(51, &[]))), None);
    }
}
