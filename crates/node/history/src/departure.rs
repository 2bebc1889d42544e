//! The files of a shard that a validator no longer follows.
//!
//! They may hold the only copy of some history. They therefore stay until they have left the
//! retention window, or until every current replica has confirmed that it keeps the same history,
//! and has then served a random sample of it.

use std::collections::{BTreeMap, BTreeSet};

use basalt_chain::ChainHead;
use basalt_store::{ShardStore, Store, StoreError};
use basalt_types::{Height, ShardId, ValidatorId};
use borsh::{BorshDeserialize, BorshSerialize};
use rand::RngExt;

use crate::{HistoryKind, HistoryRecords, HistoryRequest, RetentionPolicy, read_history};

/// Number of random heights in a sample. It also has the first one, which a backfill fetches last.
const RANDOM_SAMPLE_HEIGHT_COUNT: usize = 15;

/// The history of a shard that a former replica stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryCopy {
    /// The shard.
    pub shard: ShardId,
    /// The lowest height of a chunk or a snapshot within the retention window.
    pub first_height: Height,
    /// The highest one.
    pub last_height: Height,
    /// The former replica's retention.
    pub retention_blocks: u64,
}

impl HistoryCopy {
    /// Returns `None` if `stored` has neither a chunk nor a snapshot.
    fn find(
        stored: &ShardStore,
        retention_start: Height,
        policy: &RetentionPolicy,
    ) -> Option<Self> {
        let heights = (stored.snapshots().list_heights().into_iter())
            .chain(stored.snapshots().list_suspended_heights())
            .chain(stored.chunks().list_corrupt_keys())
            .chain(stored.chunks().get_first_key())
            .chain(stored.chunks().get_last_key());
        Some(Self {
            shard: stored.shard(),
            first_height: heights.clone().min()?.max(retention_start),
            last_height: heights.max()?,
            retention_blocks: policy.get_retention_blocks(),
        })
    }

    /// Returns whether `store` durably has every chunk, credit detail and state of these heights.
    pub fn is_stored_in(self, store: &Store) -> Result<bool, StoreError> {
        let Some(stored) = store.get_shard(self.shard) else { return Ok(false) };
        let Some(base) = stored.snapshots().find_latest(self.first_height) else {
            return Ok(false);
        };
        let first_height = self.first_height.max(Height(1));
        if first_height > self.last_height {
            return Ok(true);
        }
        let chunk_heights = base.last_chunk.height.next().min(first_height)..=self.last_height;
        let is_stored = stored.find_chunk_gaps(chunk_heights)?.is_some_and(|gaps| gaps.is_empty())
            && stored.list_credit_detail_gaps(first_height..=self.last_height).is_empty()
            && !stored.chunks().has_staged_records(self.last_height)
            && !stored.credit_details().has_staged_records(self.last_height);
        if is_stored {
            stored.credit_details().sync()?;
        }
        Ok(is_stored)
    }
}

/// A question to the replicas of a shard, with their answers.
pub struct Inquiry {
    copy: HistoryCopy,
    /// A request for chunks and one for credit details, each with this node's own answer.
    samples: Vec<(HistoryRequest, HistoryRecords)>,
    confirming_replicas: BTreeSet<ValidatorId>,
    is_sample_requested: bool,
    /// The replicas that have served a sample, with its index.
    served_samples: BTreeSet<(ValidatorId, usize)>,
}

impl Inquiry {
    /// The history that the question is about.
    pub fn copy(&self) -> HistoryCopy {
        self.copy
    }

    /// Draws the samples of `copy`, which `stored` holds.
    pub(super) fn new(
        store: &Store,
        stored: &ShardStore,
        copy: HistoryCopy,
        rng: &mut impl RngExt,
    ) -> Result<Self, StoreError> {
        let (first, last) = (copy.first_height.min(copy.last_height), copy.last_height);
        let draw_height = |_| Height(rng.random_range(first.0..=last.0));
        let mut starts = Vec::from_iter((0..RANDOM_SAMPLE_HEIGHT_COUNT).map(draw_height));
        // An answer with large records has only the first heights of its request.
        starts.insert(1, first);
        let chunks = starts.iter().map(|&start| stored.chunks().iter_keys(start..=last).next());
        let details =
            starts.iter().map(|&start| stored.credit_details().iter_keys(start..=last).next());
        let build_sample = |kind, heights: Vec<Height>| {
            let ranges = heights.into_iter().map(|height| (height, height)).collect();
            let request = HistoryRequest { kind, shard: Some(copy.shard), ranges };
            read_history(store, request.clone()).map(|records| (request, records))
        };
        let samples = vec![
            build_sample(HistoryKind::Chunks, chunks.flatten().collect())?,
            build_sample(HistoryKind::CreditDetails, details.flatten().collect())?,
        ];
        let (confirming_replicas, is_sample_requested, served_samples) = Default::default();
        Ok(Self { copy, samples, confirming_replicas, is_sample_requested, served_samples })
    }

    fn is_proved_by(&self, replica: ValidatorId) -> bool {
        (0..self.samples.len()).all(|index| self.served_samples.contains(&(replica, index)))
    }
}

/// The latest inquiry about each shard.
#[derive(Default)]
pub struct Confirmations(BTreeMap<ShardId, Inquiry>);

impl Confirmations {
    /// Starts to collect the answers to `inquiries`.
    pub fn new(inquiries: Vec<Inquiry>) -> Self {
        Self(inquiries.into_iter().map(|inquiry| (inquiry.copy.shard, inquiry)).collect())
    }

    /// Records that `from` keeps `copy`. Returns the requests for samples, once every replica does.
    pub fn add_confirmation(
        &mut self,
        head: &ChainHead,
        from: ValidatorId,
        copy: HistoryCopy,
    ) -> Vec<HistoryRequest> {
        let inquiry = self.0.get_mut(&copy.shard).filter(|inquiry| inquiry.copy == copy);
        let Some(inquiry) = inquiry else { return Vec::new() };
        inquiry.confirming_replicas.insert(from);
        let replicas = head.placement().get_replicas(copy.shard);
        if !replicas.iter().all(|id| inquiry.confirming_replicas.contains(id))
            || std::mem::replace(&mut inquiry.is_sample_requested, true)
        {
            return Vec::new();
        }
        inquiry.samples.iter().map(|(request, _)| request.clone()).collect()
    }

    /// Takes note of `records` if they are the answer to a request for a sample.
    pub fn handle_sample(&mut self, from: ValidatorId, shard: ShardId, records: &HistoryRecords) {
        if let Some(inquiry) = self.0.get_mut(&shard)
            && inquiry.confirming_replicas.contains(&from)
            && let Some(index) = inquiry.samples.iter().position(|sample| sample.1 == *records)
        {
            inquiry.served_samples.insert((from, index));
        }
    }

    /// Returns whether the shard has all its replicas, each of them keeps `copy`, and its later state
    /// is recoverable without them. One honest replica then suffices, and a liar only delays the deletion.
    fn is_redundant(&self, head: &ChainHead, copy: HistoryCopy) -> bool {
        let (shard, state) = (copy.shard, head.state());
        let Some(inquiry) = self.0.get(&shard) else { return false };
        let certified = state.snapshot_cycles().find_certified(shard);
        inquiry.copy.first_height <= copy.first_height
            && inquiry.copy.last_height == copy.last_height
            && head.placement().get_replicas(shard).iter().all(|&id| inquiry.is_proved_by(id))
            && state.count_missing_replicas(head.spec(), shard) == 0
            && certified.is_some_and(|cycle| cycle.snapshot_height() >= copy.last_height)
    }
}

/// Deletes the data of the closed shard `stored` if the shard has moved on without it, and all of it
/// precedes `retention_start` or is redundant. Otherwise returns what stays.
pub(super) fn release_shard(
    stored: &ShardStore,
    head: &ChainHead,
    policy: &RetentionPolicy,
    retention_start: Height,
    confirmations: &Confirmations,
) -> Result<Option<HistoryCopy>, StoreError> {
    let (shard, ledger) = (stored.shard(), head.ledger());
    let Some(copy) = HistoryCopy::find(stored, retention_start, policy) else { return Ok(None) };
    let last_height = copy.last_height;
    if ledger.is_stalled(shard)
        || last_height >= head.state().get_durable_height(head.spec(), shard)
        || (ledger.iter_pending_chunks())
            .any(|(height, source)| source == shard && height <= last_height)
        || (last_height >= retention_start && !confirmations.is_redundant(head, copy))
    {
        return Ok(Some(copy));
    }
    // The chunks go last, so that a later call finishes an interrupted deletion.
    stored.subtree_roots().clear()?;
    stored.credit_details().clear()?;
    let snapshots = stored.snapshots();
    for height in [snapshots.list_suspended_heights(), snapshots.list_heights()].concat() {
        snapshots.remove(height)?;
    }
    stored.chunks().clear().map(|()| None)
}
