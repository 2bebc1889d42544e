//! Writing a shard's snapshots, and downloading one from other replicas.
//!
//! An offered snapshot is authenticated by the chunk headers that link it to the head, and each
//! part by its proof. Parts go to disk as they arrive, so a restart resumes the download.
//!
//! If no replica serves a snapshot, the certified one comes from the holders of its slices.
//!
//! If a corrupt payment page prevents writing a snapshot, the replica downloads that snapshot from
//! the others and rebuilds its state from it. It keeps applying chunks meanwhile.
//!
//! A replica whose next chunk needs a corrupt page syncs from a snapshot, unless the page becomes
//! readable first. At a restart it checks
//! every page, and uses an older snapshot of its own if it has one.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};

use basalt_chain::SnapshotCycle;
use basalt_kernel::{Retry, Timers};
use basalt_runtime::{FrozenState, verify_snapshot_part};
use basalt_store::{ShardStore, Store, StoreError};
use basalt_types::{Height, PeerId, ShardId, ShardSummary};

use super::follower::{Follower, get_shard_store};
use super::holder_sources::HolderSources;
use super::job::{ReplicaJobResult, spawn_replica_job, spawn_write_job};
use crate::context::Outbox;
use crate::sync::large_part::{LargePart, PartRange, RangeResult};
use crate::sync::part_sources::PartSources;
use crate::{Event, Lane, Message, Request, context::Context};

const OFFER_TIMEOUT_MS: u32 = 400;
const MAX_PARTS_IN_FLIGHT: usize = 8;
const PART_TIMEOUT_MS: u32 = 1500;
/// A download without a new part for this long is replaced by the newest offer.
const DOWNLOAD_TIMEOUT_MS: u32 = 6000;
/// The same applies once every source has let this many requests time out since its last part.
const MAX_PART_TIMEOUTS: u32 = 32;
/// An offer is dropped after this many unanswered requests for the headers that authenticate it.
const MAX_HEADER_ATTEMPTS: u32 = 6;
/// The second request for offers marks the end of the time allowed for answers to the first.
const MIN_OFFER_ATTEMPTS: u32 = 2;
/// Number of requests for offers after which the replica turns to the holders.
const MAX_OFFER_ATTEMPTS: u32 = 4;
/// Number of blocks without a chunk after which a replica takes a snapshot of the last one.
const STOPPED_SHARD_BLOCKS: u64 = 16;

struct PartRequest {
    source: PeerId,
    sent_at: Duration,
    /// Whether the part has arrived, and a job is writing it.
    is_answered: bool,
    /// Whether the request has timed out. It is repeated only after those of all other parts, and a
    /// late answer counts. On slow links, earlier repeats would only queue duplicates.
    is_overdue: bool,
}

struct Download {
    /// Distinguishes the jobs of this download from those of abandoned ones.
    id: u64,
    summary: ShardSummary,
    /// Whether the snapshot is not newer than the state: it serves past reads or a repair.
    is_backfill: bool,
    /// `None` until the store has listed them.
    missing_indexes: Option<Vec<u32>>,
    in_flight: BTreeMap<u32, PartRequest>,
    /// The replicas that offered the snapshot.
    sources: PartSources,
    /// Number of timeouts of each replica that offered the snapshot.
    timeout_counts: BTreeMap<PeerId, u32>,
    /// Whether the parts come from the holders of their slices instead.
    is_from_holders: bool,
    started_at: Duration,
    progressed_at: Duration,
    large_part: LargePart,
}

pub(crate) struct Snapshots {
    shard: ShardId,
    offers: BTreeMap<PeerId, ShardSummary>,
    /// Number of abandoned downloads from each replica.
    failure_counts: BTreeMap<PeerId, u32>,
    offer_retry: Retry,
    /// Present from the first download from holders until the replica has caught up.
    pub(super) holders: Option<HolderSources>,
    download: Option<Download>,
    download_count: u64,
    /// Height of the last snapshot that this process wrote.
    written_height: Height,
    /// That snapshot, if a corrupt page prevented writing it, and the timing of its downloads.
    pub(super) repair: Option<(ShardSummary, Retry)>,
    /// Whether a job is writing, loading or installing a whole snapshot.
    pub(super) is_busy: bool,
}

impl Snapshots {
    pub(super) fn new(shard: ShardId) -> Self {
        Self {
            shard,
            offers: BTreeMap::new(),
            failure_counts: BTreeMap::new(),
            offer_retry: Retry::default(),
            holders: None,
            download: None,
            download_count: 0,
            written_height: Height(0),
            repair: None,
            is_busy: false,
        }
    }

    /// Returns whether the replica is recovering the shard from the holders of its slices.
    pub fn is_recovering(&self) -> bool {
        self.holders.is_some()
    }

    /// Returns whether a snapshot that is newer than the state is being downloaded.
    pub fn is_downloading_state(&self) -> bool {
        self.download.as_ref().is_some_and(|download| !download.is_backfill)
    }

    /// Returns whether the disk allows a snapshot at `height`. A full one gets only those that pruning
    /// keeps as the bases of the retention window, because each lets it delete the chunks before it.
    pub(super) fn may_write_snapshot(&self, context: &Context, height: Height) -> bool {
        let retention = context.chain.config.get_retention();
        let window_blocks = retention.get_snapshot_window_blocks();
        !context.is_disk_full
            || (retention.get_retention_blocks() < u64::MAX
                && height.0 / window_blocks > self.written_height.0 / window_blocks)
    }

    pub(super) fn write_snapshot(&mut self, outbox: &mut Outbox, frozen: FrozenState) {
        if self.is_downloading_state() || std::mem::replace(&mut self.is_busy, true) {
            return;
        }
        (self.written_height, self.repair) = (frozen.summary().last_chunk.height, None);
        let key = (self.shard, self.written_height);
        spawn_write_job(
            outbox,
            key,
            Lane::Maintenance,
            "write_snapshot",
            move |stored| match stored.write_snapshot(&frozen) {
                Err(StoreError::PaymentSet(_)) => {
                    Ok(ReplicaJobResult::SnapshotCorrupt(frozen.summary()))
                }
                result => result.map(|()| ReplicaJobResult::SnapshotWritten),
            },
        );
    }

    /// A stopped shard reaches no further snapshot interval, and the chunks that link its latest
    /// snapshot to the head may be pruned or corrupt. The head alone authenticates this snapshot.
    fn snapshot_stopped_shard(&mut self, context: &mut Context, follower: &Follower) {
        let height = follower.headers.get_head_summary(&context.chain).last_chunk.height;
        if height > self.written_height
            && !self.is_busy
            && !context.is_disk_full
            && context.chain.head.height().count_blocks_since(height) >= STOPPED_SHARD_BLOCKS
            && follower.is_current(&context.chain)
            && let Some(view) = follower.view.read().as_ref()
        {
            self.write_snapshot(&mut context.outbox, view.state.freeze());
        }
    }

    pub fn handle_offer(&mut self, from: PeerId, summary: ShardSummary) {
        self.offers.insert(from, summary);
        // The offer of a replica with a busy link can arrive after the download has started.
        if let Some(download) = self.download.as_mut().filter(|one| one.summary == summary)
            && !download.is_from_holders
            && !download.timeout_counts.contains_key(&from)
        {
            download.timeout_counts.insert(from, 0);
            download.sources = PartSources::new(download.timeout_counts.keys().copied().collect());
        }
    }

    pub fn handle_part(
        &mut self,
        outbox: &mut Outbox,
        from: PeerId,
        height: Height,
        index: u32,
        bytes: Vec<u8>,
    ) {
        let Some(download) =
            self.download.as_mut().filter(|download| download.summary.last_chunk.height == height)
        else {
            return;
        };
        let request = download.in_flight.get_mut(&index);
        if request.is_none_or(|request| std::mem::replace(&mut request.is_answered, true)) {
            return;
        }
        download.missing_indexes.get_or_insert_default().retain(|&missing| missing != index);
        let (shard, download_id, summary) = (self.shard, download.id, download.summary);
        let work = move |store: &Store| {
            let result = verify_snapshot_part(&summary, index, &bytes)
                .map(drop)
                .map_err(|error| error.to_string());
            if result.is_ok() {
                get_shard_store(store, shard).snapshots().put_part(height, index, &bytes)?;
            }
            Ok(ReplicaJobResult::SnapshotPartStored { download_id, from, index, result })
        };
        spawn_replica_job(outbox, shard, Lane::Maintenance, "store_snapshot_part", work);
    }

    pub fn handle_range(&mut self, context: &mut Context, from: PeerId, range: &PartRange) {
        let (_, height, index) = range.key;
        let download = self.download.as_mut();
        let Some(download) = download.filter(|one| one.summary.last_chunk.height == height) else {
            return;
        };
        // Only the source of a current request may start a transfer.
        let is_permitted =
            |request: &PartRequest| request.source == from || !range.bytes.is_empty();
        if !download.in_flight.get(&index).is_some_and(is_permitted) {
            return;
        }
        match download.large_part.handle_range(from, range) {
            RangeResult::Ignored => {}
            RangeResult::Appended => {
                // The source counts as slow, so that another offer can replace an endless part.
                download.sources.record_response(from, context.timers.scale_ms(PART_TIMEOUT_MS));
                download.timeout_counts.entry(from).and_modify(|count| *count = 0);
                download.progressed_at = context.timers.now();
            }
            RangeResult::Complete(bytes) => {
                self.handle_part(&mut context.outbox, from, height, index, bytes)
            }
        }
    }

    pub(super) fn finish_part(
        &mut self,
        context: &mut Context,
        download_id: u64,
        from: PeerId,
        index: u32,
        result: Result<(), String>,
    ) {
        let download = self.download.as_mut().filter(|download| download.id == download_id);
        let Some(download) = download else { return };
        let request = download.in_flight.remove(&index).filter(|request| request.source == from);
        let holders = self.holders.as_mut().filter(|_| download.is_from_holders);
        let sources = holders.map_or(&mut download.sources, |holders| holders.get_sources(index));
        match result {
            Ok(()) => {
                download.progressed_at = context.timers.now();
                download.timeout_counts.entry(from).and_modify(|count| *count = 0);
                // An answer from another peer belongs to a request that has timed out.
                let response_time = request
                    .map_or(context.timers.scale_ms(PART_TIMEOUT_MS), |request| {
                        context.timers.now() - request.sent_at
                    });
                sources.record_response(from, response_time);
            }
            Err(reason) => {
                sources.record_failure(from);
                download.missing_indexes.get_or_insert_default().push(index);
                context.ban_peer(from, reason);
            }
        }
    }

    pub(super) fn set_missing_indexes(&mut self, download_id: u64, missing_indexes: Vec<u32>) {
        if let Some(download) = self.download.as_mut().filter(|one| one.id == download_id) {
            download.missing_indexes = Some(missing_indexes);
        }
    }

    /// Returns whether the download is slow, and a replica that has not failed offers another snapshot.
    /// A faulty replica can be the only source of the newest one. Each source is abandoned so only once.
    fn should_try_other_offer(&self, timers: &Timers) -> bool {
        let has_not_failed = |source| !self.failure_counts.contains_key(source);
        self.download.as_ref().is_some_and(|download| {
            let is_alternative =
                |(source, offer)| has_not_failed(source) && offer != &download.summary;
            !download.is_backfill
                && download.sources.is_slow(timers)
                && timers.has_passed(download.started_at + timers.scale_ms(DOWNLOAD_TIMEOUT_MS))
                && download.timeout_counts.keys().any(has_not_failed)
                && self.offers.iter().any(is_alternative)
        })
    }

    pub(super) fn poll(
        &mut self,
        context: &mut Context,
        follower: &mut Follower,
        is_caught_up: bool,
    ) {
        let should_try_other_offer = self.should_try_other_offer(&context.timers);
        if let Some(download) = &mut self.download {
            let holders = self.holders.as_mut().filter(|_| download.is_from_holders);
            let is_obsolete = if download.is_backfill {
                follower.needs_snapshot(&context.chain)
            } else {
                follower.get_applied_height() >= Some(download.summary.last_chunk.height)
            };
            if is_obsolete {
                self.download = None;
            } else if should_try_other_offer || download.has_failed(&mut context.timers) {
                for &source in download.timeout_counts.keys() {
                    *self.failure_counts.entry(source).or_default() += 1;
                }
                holders.into_iter().for_each(|holders| holders.failure_count += 1);
                // The other offers may name snapshots that have been pruned since.
                (self.download, self.offers, self.offer_retry) = Default::default();
            } else if download.request_parts(context, self.shard, holders) {
                return self.finish_download(context);
            } else {
                return;
            }
        }
        self.snapshot_stopped_shard(context, follower);
        if self.is_busy || !follower.needs_snapshot(&context.chain) {
            self.offer_retry = Retry::default();
            return self.start_repair(context);
        }
        // Offers above the head do not count, so the replicas seem silent while blocks are synced.
        if !is_caught_up {
            self.offer_retry.attempt_count = self.offer_retry.attempt_count.min(MIN_OFFER_ATTEMPTS);
        }
        let has_waited = self.offer_retry.attempt_count >= MIN_OFFER_ATTEMPTS;
        let offer = has_waited.then(|| self.choose_offer(context, follower)).flatten();
        if let Some(cycle) = self.find_preferable_cycle(context, follower, offer) {
            return self.start_holder_download(context, cycle);
        }
        if let Some(summary) = offer {
            let offers = self.offers.iter().filter(|(_, offer)| **offer == summary);
            let sources = offers.map(|(&source, _)| source).collect();
            self.start_download(context, summary, sources, false);
            return;
        }
        if self.offer_retry.poll(&mut context.timers, 0, OFFER_TIMEOUT_MS).is_some() {
            let sources = context.list_shard_sources(self.shard);
            context.send(sources, Message::Request(Request::SnapshotOffer { shard: self.shard }));
        }
    }

    /// Returns the certified cycle if its snapshot is useful, and `offer` is missing, older, or made
    /// by peers that have failed more often than the holders.
    fn find_preferable_cycle(
        &self,
        context: &Context,
        follower: &Follower,
        offer: Option<ShardSummary>,
    ) -> Option<Arc<SnapshotCycle>> {
        let cycle = context.chain.head.state().snapshot_cycles().find_certified(self.shard)?;
        let max_failure_count = self.holders.as_ref().map_or(0, |holders| holders.failure_count);
        let is_better = |(source, summary): (&PeerId, &ShardSummary)| {
            Some(*summary) == offer
                && summary.last_chunk.height >= cycle.snapshot_height()
                && self.failure_counts.get(source).is_none_or(|&count| count <= max_failure_count)
        };
        let is_preferable = (offer.is_some()
            || self.offer_retry.attempt_count > MAX_OFFER_ATTEMPTS)
            && Some(cycle.snapshot_height()) > follower.get_applied_height()
            && !self.offers.iter().any(is_better);
        is_preferable.then(|| cycle.clone())
    }

    fn start_holder_download(&mut self, context: &mut Context, cycle: Arc<SnapshotCycle>) {
        self.start_download(context, cycle.summary, Vec::new(), false).is_from_holders = true;
        context.outbox.report_event(Event::RecoveryStarted {
            shard: self.shard,
            height: cycle.snapshot_height(),
        });
        self.holders.take_if(|holders| holders.cycle != cycle);
        let chain = &context.chain;
        self.holders
            .get_or_insert_with(|| HolderSources::new(&chain.head, chain.validator_id(), cycle));
    }

    fn start_repair(&mut self, context: &mut Context) {
        if !self.is_busy
            && let Some((summary, ref mut retry)) = self.repair
            && retry.poll(&mut context.timers, 0, DOWNLOAD_TIMEOUT_MS).is_some()
        {
            let sources = context.list_shard_sources(self.shard);
            self.start_download(context, summary, sources, true);
        }
    }

    /// Returns the best useful offer once it is authenticated, and drops false ones. Failures rank
    /// before heights, because a faulty replica can always offer the newest chunk and not serve it.
    fn choose_offer(
        &mut self,
        context: &mut Context,
        follower: &mut Follower,
    ) -> Option<ShardSummary> {
        loop {
            let head_summary = follower.headers.get_head_summary(&context.chain);
            let get_height = |summary: &ShardSummary| summary.last_chunk.height;
            let is_useful = |height| {
                Some(height) > follower.get_applied_height() && height <= get_height(&head_summary)
            };
            let offers = self.offers.iter().filter(|(_, offer)| is_useful(get_height(offer)));
            let (_, &offer) = offers.max_by_key(|(source, offer)| {
                (Reverse(self.failure_counts.get(source)), get_height(offer))
            })?;
            let height = get_height(&offer);
            let expected = if height == get_height(&head_summary) {
                Some(head_summary)
            } else if !follower.headers.fetch_above(context, height.saturating_sub(1)) {
                if follower.headers.retry.attempt_count <= MAX_HEADER_ATTEMPTS {
                    return None;
                }
                None
            } else if height == Height(0) {
                let shard = context.chain.spec.genesis().shards[self.shard.as_index()];
                Some(ShardSummary::from_genesis(&shard))
            } else {
                follower.headers.links.get(&height).map(|link| link.summary)
            };
            if expected == Some(offer) {
                return expected;
            }
            self.offers.retain(|_, summary| *summary != offer);
        }
    }

    /// Downloads the old snapshot with the authentic `summary`. Returns false if other work is active.
    pub fn start_backfill(
        &mut self,
        context: &mut Context,
        source: PeerId,
        summary: ShardSummary,
    ) -> bool {
        let is_idle =
            self.download.is_none() && !self.is_busy && self.offer_retry.attempt_count == 0;
        if is_idle {
            self.start_download(context, summary, vec![source], true);
        }
        is_idle
    }

    fn start_download(
        &mut self,
        context: &mut Context,
        summary: ShardSummary,
        sources: Vec<PeerId>,
        is_backfill: bool,
    ) -> &mut Download {
        self.download_count += 1;
        let (shard, id) = (self.shard, self.download_count);
        let sources = context.sort_sources(sources);
        let timeout_counts = sources.iter().map(|&source| (source, 0)).collect();
        let (in_flight, progressed_at) = (BTreeMap::new(), context.timers.now());
        spawn_replica_job(
            &mut context.outbox,
            shard,
            Lane::Maintenance,
            "begin_snapshot",
            move |store| {
                let missing_indexes = get_shard_store(store, shard).snapshots().begin(&summary)?;
                Ok(ReplicaJobResult::DownloadBegun { download_id: id, missing_indexes })
            },
        );
        self.download.insert(Download {
            id,
            summary,
            is_backfill,
            missing_indexes: None,
            in_flight,
            sources: PartSources::new(sources),
            timeout_counts,
            is_from_holders: false,
            started_at: progressed_at,
            progressed_at,
            large_part: LargePart::default(),
        })
    }

    fn finish_download(&mut self, context: &mut Context) {
        let Some(download) = self.download.take() else { return };
        self.is_busy = true;
        let (shard, spec, height) =
            (self.shard, context.chain.spec.clone(), download.summary.last_chunk.height);
        let is_repair = self.repair.take_if(|(summary, _)| *summary == download.summary).is_some();
        let work = move |stored: &ShardStore| {
            stored.snapshots().finish(height)?;
            if download.is_backfill && !is_repair {
                return Ok(ReplicaJobResult::SnapshotWritten);
            }
            let through = if is_repair { Height(u64::MAX) } else { height };
            stored.load_state(&spec, through).map(ReplicaJobResult::SnapshotLoaded)
        };
        spawn_write_job(
            &mut context.outbox,
            (shard, height),
            Lane::Maintenance,
            "load_snapshot",
            work,
        );
    }
}

impl Download {
    fn has_failed(&self, timers: &mut Timers) -> bool {
        (!self.is_from_holders
            && self.timeout_counts.values().all(|&count| count >= MAX_PART_TIMEOUTS))
            || timers.poll_delay(self.progressed_at, DOWNLOAD_TIMEOUT_MS).is_ready()
    }

    /// Keeps requests in flight to the most responsive sources. Returns whether all parts are stored.
    fn request_parts(
        &mut self,
        context: &mut Context,
        shard: ShardId,
        mut holders: Option<&mut HolderSources>,
    ) -> bool {
        let Some(missing_indexes) = &mut self.missing_indexes else { return false };
        let expired = self.in_flight.iter_mut().filter(|(_, request)| {
            !request.is_answered
                && !request.is_overdue
                && context.timers.poll_delay(request.sent_at, PART_TIMEOUT_MS).is_ready()
        });
        for (&index, &mut PartRequest { source, ref mut is_overdue, .. }) in expired {
            *is_overdue = true;
            self.timeout_counts.entry(source).and_modify(|count| *count += 1);
            let holders = holders.as_mut().map(|holders| holders.get_sources(index));
            holders.unwrap_or(&mut self.sources).record_failure(source);
            missing_indexes.insert(0, index);
        }
        self.timeout_counts.retain(|&source, _| !context.peers.is_banned(&context.timers, source));
        let max_in_flight = if self.is_backfill { 1 } else { MAX_PARTS_IN_FLIGHT };
        while self.in_flight.values().filter(|request| !request.is_overdue).count() < max_in_flight
            && let Some(&index) = missing_indexes.last()
            && let Some(source) = holders
                .as_mut()
                .map_or(&mut self.sources, |holders| holders.get_sources(index))
                .choose_source(context)
        {
            missing_indexes.pop();
            let request = PartRequest {
                source,
                sent_at: context.timers.now(),
                is_answered: false,
                is_overdue: false,
            };
            self.in_flight.insert(index, request);
            context.timers.arm_timer(context.timers.compute_deadline(PART_TIMEOUT_MS));
            let height = self.summary.last_chunk.height;
            context
                .send([source], Message::Request(Request::SnapshotPart { shard, height, index }));
        }
        self.large_part.poll(context, |(_, _, index)| self.in_flight.contains_key(&index));
        missing_indexes.is_empty() && self.in_flight.is_empty()
    }
}
