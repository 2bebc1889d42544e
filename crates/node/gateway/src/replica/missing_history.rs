//! Keeps a rotation of keys from cutting off the only copy of a shard's history.
//!
//! New keys may be those of an empty machine. The chain ensures that each shard keeps another online
//! replica, but not that this one has finished its backfill, so the node asks the replicas.

use std::{ops::RangeInclusive, sync::Arc};

use basalt_api::{ErrorCode, HeightRange, Problem, StoredHistory};
use basalt_chain::ChainHead;
use basalt_store::subtract_ranges;
use basalt_types::{Change, Edit, Height, ShardId, ValidatorId, encoding::decode};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use tokio::time::timeout;

use super::{Query, QueryKind, Replica, encode_query};
use crate::Gateway;

const KINDS: [&str; 3] = ["blocks", "chunks", "credit_details"];
/// Reports trail the head, and records their blocks. A gap that starts within this many latest
/// heights is filled before any rotation activates.
const RECENT_BLOCK_COUNT: u64 = 64;
/// A reply with more gaps of one kind counts as no reply.
const MAX_GAP_COUNT: usize = 1024;
const ALL_HEIGHTS: RangeInclusive<Height> = Height(1)..=Height(u64::MAX);

/// The ascending ranges that a replica lacks, for each of [`KINDS`].
type MissingHistory = [Vec<HeightRange>; KINDS.len()];

/// Asks a replica what it lacks. The reply is `None` while it does not know.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct MissingHistoryQuery;

impl Query for MissingHistoryQuery {
    const KIND: QueryKind = QueryKind::MissingHistory;
    type Reply = Option<MissingHistory>;

    async fn answer(
        self,
        gateway: &Gateway,
        replica: &Arc<Replica>,
    ) -> Result<Self::Reply, Problem> {
        Ok(gateway.find_missing_history(replica.shard))
    }
}

/// Returns `None` if `report` is too old to tell, as after a start.
fn list_gaps(report: &StoredHistory, head_height: Height) -> Option<Vec<HeightRange>> {
    let is_recent = |height| head_height.count_blocks_since(height) < RECENT_BLOCK_COUNT;
    let gaps = report.missing.iter().filter(|gap| !is_recent(gap.first));
    is_recent(report.to_height).then(|| gaps.cloned().collect())
}

fn is_valid_gap_list(gaps: &[HeightRange]) -> bool {
    gaps.len() <= MAX_GAP_COUNT && gaps.iter().flat_map(|gap| [gap.first, gap.last]).is_sorted()
}

/// Returns a kind and a range that all `staying` replicas lack and one of the `rekeyed` ones does not.
fn find_stranded_range(
    staying: &[MissingHistory],
    rekeyed: &[MissingHistory],
) -> Option<(&'static str, RangeInclusive<Height>)> {
    KINDS.into_iter().enumerate().find_map(|(index, kind)| {
        let iter_gaps = |missing: &MissingHistory| {
            missing[index].clone().into_iter().map(|gap| gap.first..=gap.last)
        };
        let list_held = |missing| subtract_ranges(ALL_HEIGHTS, iter_gaps(missing));
        let mut stranded = Vec::from_iter(rekeyed.iter().flat_map(list_held));
        for held in staying.iter().map(list_held) {
            let subtract_held = |range| subtract_ranges(range, held.iter().cloned());
            stranded = stranded.into_iter().flat_map(subtract_held).collect();
        }
        Some((kind, stranded.into_iter().next()?))
    })
}

impl Gateway {
    fn find_missing_history(&self, shard: ShardId) -> Option<MissingHistory> {
        let (head_height, reports) = (self.chain.get_head_height(), self.history.lock());
        let [blocks, chunks, details] = KINDS.map(|kind| {
            list_gaps(
                reports.get(&((kind != "blocks").then_some(shard), kind.to_owned()))?,
                head_height,
            )
        });
        Some([blocks?, chunks?, details?])
    }

    /// Returns `None` if `replica` does not answer or does not know.
    async fn fetch_missing_history(
        &self,
        shard: ShardId,
        replica: ValidatorId,
    ) -> Option<MissingHistory> {
        if Some(replica) == self.validator {
            return self.find_missing_history(shard);
        }
        let _permit = self.limits.outgoing_queries.acquire().await.ok()?;
        let reply =
            self.backend.query_peer(replica.into(), encode_query(shard, &MissingHistoryQuery));
        let reply = timeout(MissingHistoryQuery.get_timeout(), reply).await.ok()??;
        match decode::<Result<Option<MissingHistory>, Problem>>(&reply).ok()? {
            Ok(missing) => {
                missing.filter(|missing| missing.iter().all(|gaps| is_valid_gap_list(gaps)))
            }
            // Release 0.3.0 lacks the query, and must not block rotations during an upgrade.
            Err(problem) => {
                (problem.code == ErrorCode::MalformedRequest).then(MissingHistory::default)
            }
        }
    }

    /// Checks that no online replica that `change` rekeys has history that the staying ones all lack.
    pub(crate) async fn check_rekeyed_history(
        &self,
        head: &ChainHead,
        change: &Change,
    ) -> Result<(), Problem> {
        let (mut rekeyed_ids, mut removed_ids) = (Vec::new(), Vec::new());
        for edit in &change.edits {
            match *edit {
                Edit::RotateKeys { validator, .. } => rekeyed_ids.push(validator),
                Edit::RemoveValidator { validator } => removed_ids.push(validator),
                _ => {}
            }
        }
        for shard in self.spec.iter_shards() {
            let replicas = head.placement().get_replicas(shard).iter().copied();
            let (rekeyed, mut staying): (Vec<_>, Vec<_>) = replicas
                .filter(|&id| head.state().is_online(id))
                .partition(|id| rekeyed_ids.contains(id));
            if rekeyed.is_empty() {
                continue;
            }
            staying.retain(|id| !removed_ids.contains(id));
            let fetch_replies = |ids: Vec<_>| {
                join_all(ids.into_iter().map(|id| self.fetch_missing_history(shard, id)))
            };
            let (staying, rekeyed) = tokio::join!(fetch_replies(staying), fetch_replies(rekeyed));
            // A silent replica may have everything if it is rekeyed, and nothing if it stays.
            let rekeyed = Vec::from_iter(rekeyed.into_iter().map(Option::unwrap_or_default));
            let known = Vec::from_iter(staying.iter().flatten().cloned());
            let Some((kind, heights)) = find_stranded_range(&known, &rekeyed) else { continue };
            if known.len() < staying.len() {
                let detail = format!("a replica of shard {shard} has not reported its history");
                return Err(Problem::new(ErrorCode::NodeBehind, detail));
            }
            let detail = format!(
                "only a rekeyed replica of shard {shard} has the {kind} of heights {} through {}; wait until another lists nothing as missing in /v1/status",
                heights.start(),
                heights.end()
            );
            return Err(Problem::new(ErrorCode::InvalidChange, detail));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_report(kind: &str, gaps: &[(u64, u64)]) -> StoredHistory {
        let gaps = gaps.iter().map(|&(first, last)| Height(first)..=Height(last)).collect();
        StoredHistory::new(kind, None, Height(1)..=Height(1000), gaps)
    }

    fn build_reply(chunk_gaps: &[(u64, u64)]) -> MissingHistory {
        [Vec::new(), build_report("chunks", chunk_gaps).missing, Vec::new()]
    }

    #[test]
    fn finds_only_heights_that_a_rekeyed_replica_has_and_no_staying_one() {
        let staying = [build_reply(&[(1, 50)]), build_reply(&[(1, 10), (40, 90)])];
        let find_range = |rekeyed_gaps| find_stranded_range(&staying, &[build_reply(rekeyed_gaps)]);
        assert_eq!(find_range(&[]), Some(("chunks", Height(1)..=Height(10))));
        assert_eq!(find_range(&[(1, 49)]), Some(("chunks", Height(50)..=Height(50))));
        assert_eq!(find_range(&[(1, 10), (40, 50)]), None);
        let disjoint = [build_reply(&[(1, 50)]), build_reply(&[(51, 90)])];
        assert_eq!(find_stranded_range(&disjoint, &[build_reply(&[])]), None);
    }

    #[test]
    fn ignores_recent_gaps_and_outdated_reports() {
        let report = build_report("chunks", &[(1, 5), (990, 1000)]);
        assert_eq!(list_gaps(&report, Height(1005)), Some(report.missing[..1].to_vec()));
        assert_eq!(list_gaps(&report, Height(1000 + RECENT_BLOCK_COUNT)), None);
    }
}
