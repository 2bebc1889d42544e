//! Applies a shard's finalized chunks to its state and its chunk log.
//!
//! A producer's chunk is executed when it arrives, while the validators vote, so that finality leaves
//! only its writes to memory. It is then applied and staged at once, so that neither the next chunk nor
//! an answer waits for a sync. It is written once its block is on disk. See [`spawn_write_job`].

use std::collections::{BTreeMap, BTreeSet};
use std::{ops::Range, sync::Arc};

use basalt_kernel::Retry;
use basalt_runtime::{ExecutionError, FrozenState, ShardState, StateUpdate, may_fit_witness};
use basalt_store::{ShardStore, Store};
use basalt_types::{
    ChainSpec, Chunk, ChunkHeader, ChunkPointer, CreditDetails, Hash, Height, PeerId, ShardId,
};
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};

use super::header_chain::{HeaderChain, Link};
use super::job::{ReplicaJobResult, spawn_replica_job, spawn_write_job};
use crate::context::Outbox;
use crate::context::height_context::HeightContext;
use crate::sync::server::MAX_REQUEST_ITEMS;
use crate::{Event, Lane, Message, Request, ShardView, SharedShardView, context::Context};

const REQUEST_TIMEOUT_MS: u32 = 250;
const PAGE_RETRY_MS: u32 = 1000;
/// The time that a producer's multicast may take for each `part_bytes` of the witness, and in total.
const MULTICAST_MS_PER_PART: usize = 8;
const MAX_MULTICAST_MS: usize = 100;
/// Number of unanswered requests after which the replica also looks for a snapshot.
const MAX_REPLAY_ATTEMPTS: u32 = 6;
/// With this many applied chunks that are not on disk, the replica applies no further ones.
const MAX_STAGED_CHUNKS: usize = 32;

/// The latest applied chunk, and the block height of the view.
#[derive(Clone, Copy)]
pub(crate) struct Position {
    chunk: ChunkPointer,
    view_height: Height,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum FollowerState {
    Idle,
    /// A job is applying chunks.
    Applying,
    /// A finalized chunk did not execute. No further chunk is applied.
    Halted,
}

pub(crate) struct Follower {
    shard: ShardId,
    /// Only jobs on [`Lane::ShardExecution`] write to it.
    pub view: SharedShardView,
    /// `None` without state.
    position: Option<Position>,
    /// Every chunk through this height is on disk.
    durable_height: Option<Height>,
    /// The view height after the latest job that applied chunks. While it exceeds `durable_height`,
    /// exactly one job is writing chunks or waits to do so.
    staged_height: Option<Height>,
    /// The heights of the applied chunks above `durable_height`.
    staged_chunks: BTreeSet<Height>,
    pub headers: HeaderChain,
    /// Finalized chunks whose bodies match their headers.
    chunks: BTreeMap<Height, Arc<Chunk>>,
    /// The same for chunks that are still includable, by execution height and sender.
    unfinalized_chunks: BTreeMap<(Height, PeerId), Arc<Chunk>>,
    /// The highest execution height of a chunk that was executed before its block.
    prepared_height: Height,
    pub(super) prepared_update: PreparedUpdate,
    retry: Retry,
    /// Present while the next chunk needs an unreadable or corrupt page of the payment set. It is tried
    /// again until it executes, or a snapshot replaces the state.
    page_retry: Option<Retry>,
    state: FollowerState,
}

/// The result of a chunk that is not final, on the view's current state. Only jobs on
/// [`Lane::ShardExecution`] access it, and each that changes that state clears it.
pub(super) type PreparedUpdate = Arc<Mutex<Option<StateUpdate>>>;

#[derive(Default)]
pub(crate) struct AppliedChunks {
    /// Each with the hashes of its transactions.
    pub chunks: Vec<(Arc<Chunk>, Arc<[Hash]>)>,
    pub snapshot: Option<FrozenState>,
    /// The height and error of a chunk that did not execute.
    pub failure: Option<(Height, ExecutionError)>,
    /// That chunk and the later ones.
    pub unapplied: Vec<Arc<Chunk>>,
}

pub(super) fn get_shard_store(store: &Store, shard: ShardId) -> &ShardStore {
    store.get_shard(shard).expect("a replica opens its shard before any other job")
}

impl Follower {
    pub(super) fn new(shard: ShardId, state: Option<ShardState>) -> Self {
        let position = state.as_ref().map(get_position);
        Self {
            shard,
            view: Arc::new(RwLock::new(state.map(build_view))),
            position,
            durable_height: None,
            staged_height: None,
            staged_chunks: BTreeSet::new(),
            headers: HeaderChain::new(shard),
            chunks: BTreeMap::new(),
            unfinalized_chunks: BTreeMap::new(),
            prepared_height: Height(0),
            prepared_update: PreparedUpdate::default(),
            retry: Retry::default(),
            page_retry: None,
            state: FollowerState::Idle,
        }
    }

    pub fn get_view_height(&self) -> Option<Height> {
        self.position.map(|position| position.view_height)
    }

    pub fn get_applied_height(&self) -> Option<Height> {
        self.position.map(|position| position.chunk.height)
    }

    /// Returns whether the state is the shard's state at the head.
    pub fn is_current(&self, chain: &HeightContext) -> bool {
        self.position.is_some_and(|position| {
            position.chunk == self.headers.get_head_summary(chain).last_chunk
        })
    }

    /// Returns the latest includable chunk of `heights` whose body has arrived.
    pub(super) fn find_pending_chunk(&self, heights: Range<Height>) -> Option<&Chunk> {
        let mut chunks = self.unfinalized_chunks.values().map(|chunk| &**chunk);
        chunks.rfind(|chunk| heights.contains(&chunk.header.height))
    }

    /// Returns the header of the includable chunk whose update is prepared, or is queued for that.
    pub(super) fn find_prepared_header(&self) -> Option<&ChunkHeader> {
        self.find_pending_chunk(self.prepared_height..self.prepared_height.next())
            .map(|one| &one.header)
    }

    /// Returns whether every chunk below the head's block is on disk.
    pub fn is_durable(&self, chain: &HeightContext) -> bool {
        self.durable_height >= Some(chain.head.height().saturating_sub(1))
    }

    /// Returns the height through which every chunk is on disk.
    pub fn get_durable_height(&self) -> Option<Height> {
        self.durable_height
    }

    /// Returns whether the requests for the next chunks remain unanswered.
    pub fn is_replay_failing(&self) -> bool {
        self.retry.attempt_count.max(self.headers.retry.attempt_count) > MAX_REPLAY_ATTEMPTS
    }

    /// Returns whether replaying chunks is impossible, failing or too slow. The backfill later
    /// fetches the chunks that a snapshot skips.
    pub(super) fn needs_snapshot(&self, chain: &HeightContext) -> bool {
        let target_height = self.headers.get_head_summary(chain).last_chunk.height;
        self.get_applied_height().is_none_or(|height| {
            let block_count = target_height.count_blocks_since(height);
            self.page_retry.is_some()
                || block_count > chain.config.get_max_replay_blocks()
                || (block_count > 0 && self.is_replay_failing())
        })
    }

    /// Iterates over the next chunks that the follower waits for, oldest first.
    pub(super) fn iter_missing_chunks(&self) -> impl Iterator<Item = &Link> {
        let link_count = if self.state == FollowerState::Idle { MAX_REQUEST_ITEMS } else { 0 };
        let links = self.headers.links.values().take(link_count);
        links.filter(|link| !self.chunks.contains_key(&link.summary.last_chunk.height))
    }

    pub(super) fn observe_chunk(&mut self, chain: &HeightContext, header: Option<&ChunkHeader>) {
        self.headers.extend(chain, header);
        self.chunks.retain(|height, _| self.headers.links.contains_key(height));
        let last_height = self.headers.get_head_summary(chain).last_chunk.height;
        let is_decided = |&(height, _): &_, _: &mut _| {
            height <= last_height || !chain.head.is_includable_later(height)
        };
        for (_, mut chunk) in Vec::from_iter(self.unfinalized_chunks.extract_if(.., is_decided)) {
            if self.headers.convert_to_finalized(&mut chunk) {
                self.insert_chunk(chunk);
            }
        }
    }

    /// Keeps a finalized chunk, or an includable one of a possible size from its producer.
    pub fn handle_chunk(&mut self, context: &mut Context, from: PeerId, mut chunk: Arc<Chunk>) {
        let is_finalized = self.headers.convert_to_finalized(&mut chunk);
        let height = chunk.header.height;
        let is_needed = if is_finalized {
            !self.chunks.contains_key(&height)
        } else {
            context.chain.is_upcoming_producer(from, self.shard, height)
                && !self.unfinalized_chunks.contains_key(&(height, from))
        };
        if !is_needed {
            return;
        }
        if chunk.body.compute_hash() != chunk.header.body_hash {
            return context.ban_peer(from, "chunk body does not match body_hash");
        }
        if is_finalized {
            self.insert_chunk(chunk);
        } else if may_fit_witness(&context.chain.spec, &chunk) {
            self.unfinalized_chunks.insert((height, from), chunk);
        }
    }

    fn insert_chunk(&mut self, chunk: Arc<Chunk>) {
        self.chunks.insert(chunk.header.height, chunk);
        if self.chunks.len() > MAX_REQUEST_ITEMS {
            self.chunks.pop_last();
        }
    }

    pub(super) fn poll(&mut self, context: &mut Context) {
        let Some(position) = self.position.filter(|_| self.state == FollowerState::Idle) else {
            return;
        };
        self.headers.trim(position.chunk.height);
        self.prepare_update(context, position.chunk);
        if position.view_height >= context.chain.head.height()
            || self.staged_chunks.len() >= MAX_STAGED_CHUNKS
            || !self.headers.fetch_above(context, position.chunk.height)
        {
            return;
        }
        let links = &self.headers.links;
        let first_missing = links.keys().find(|height| !self.chunks.contains_key(height)).copied();
        let view_height =
            first_missing.map_or(context.chain.head.height(), |height| height.saturating_sub(1));
        if view_height > position.view_height {
            if let Some(retry) = &mut self.page_retry
                && retry.poll(&mut context.timers, PAGE_RETRY_MS, PAGE_RETRY_MS).is_none()
            {
                return;
            }
            let heights = links.range(..=view_height).map(|(height, _)| height);
            let ready = heights.map_while(|height| self.chunks.remove(height)).collect();
            return self.start_applying(context, ready, view_height);
        }
        if let Some(first_missing) = first_missing
            && let delay_ms = compute_request_delay_ms(&context.chain, self.shard, first_missing)
            && let Some(attempt_index) =
                self.retry.poll(&mut context.timers, delay_ms, REQUEST_TIMEOUT_MS)
        {
            let pointers = self.iter_missing_chunks().map(|link| link.summary.last_chunk).collect();
            let peers = context.choose_chunk_holders(self.shard, first_missing, attempt_index);
            context.send(peers, Message::Request(Request::Chunks { shard: self.shard, pointers }));
        }
    }

    /// Executes an includable successor of the `applied` chunk. Nothing has certified it, so each
    /// execution height gets one attempt, and a failure has no effect.
    fn prepare_update(&mut self, context: &mut Context, applied: ChunkPointer) {
        let Some(chunk) = self.unfinalized_chunks.values().find(|chunk| {
            (self.prepared_height.next()..=context.chain.height()).contains(&chunk.header.height)
                && chunk.header.previous == applied
        }) else {
            return;
        };
        self.prepared_height = chunk.header.height;
        let (chunk, parent) = (chunk.clone(), context.chain.head.get_chunk_context());
        let (view, prepared) = (self.view.clone(), self.prepared_update.clone());
        let work = move |_: &Store| {
            let execute = |view: &ShardView| view.state.execute_includable(&parent, &chunk).ok();
            *prepared.lock() = view.read().as_ref().and_then(execute);
            Ok(ReplicaJobResult::UpdatePrepared)
        };
        let (outbox, shard) = (&mut context.outbox, self.shard);
        spawn_replica_job(outbox, shard, Lane::ShardExecution, "execute_chunk", work);
    }

    /// Replaces the state by `state`. An older one first replays the stored chunks, and is dropped
    /// unless that makes it equal.
    pub(super) fn install_state(&mut self, context: &mut Context, mut state: ShardState) {
        let (shard, view, position) = (self.shard, self.view.clone(), get_position(&state));
        let (spec, prepared) = (context.chain.spec.clone(), self.prepared_update.clone());
        let work = move |store: &Store| {
            prepared.lock().take();
            let current = view.read().as_ref().map(|view| (view.height, view.state.summary()));
            // The old state is freed after the lock is released.
            let Some((height, summary)) =
                current.filter(|&(height, _)| height >= position.view_height)
            else {
                let _old_view = view.write().replace(build_view(state));
                return Ok(ReplicaJobResult::SnapshotInstalled(Some(position)));
            };
            get_shard_store(store, shard).replay_chunks(&spec, &mut state, Height(u64::MAX))?;
            let is_equal = state.summary() == summary;
            let _old_view = is_equal.then(|| view.write().replace(ShardView { height, state }));
            Ok(ReplicaJobResult::SnapshotInstalled(None))
        };
        spawn_replica_job(
            &mut context.outbox,
            shard,
            Lane::ShardExecution,
            "install_snapshot",
            work,
        );
    }

    pub(super) fn finish_install(&mut self, outbox: &mut Outbox, position: Position) {
        (self.position, self.page_retry) = (Some(position), None);
        (self.retry, self.headers.retry) = Default::default();
        outbox.report_event(Event::SnapshotInstalled {
            shard: self.shard,
            height: position.view_height,
        });
    }

    fn start_applying(
        &mut self,
        context: &mut Context,
        chunks: Vec<Arc<Chunk>>,
        view_height: Height,
    ) {
        (self.state, self.retry) = (FollowerState::Applying, Retry::default());
        let (shard, view, spec) = (self.shard, self.view.clone(), context.chain.spec.clone());
        let snapshot_interval = context.chain.config.snapshot_interval_blocks.get();
        let prepared = self.prepared_update.clone();
        let work = move |store: &Store| {
            let stored = get_shard_store(store, shard);
            let applied = apply_chunks(
                &spec,
                stored,
                (&view, &prepared),
                chunks,
                view_height,
                snapshot_interval,
            );
            Ok(ReplicaJobResult::ChunksApplied { view_height, applied: applied.into() })
        };
        spawn_replica_job(&mut context.outbox, shard, Lane::ShardExecution, "apply_chunks", work);
    }

    /// Advances to `view_height`, or halts at an invalid chunk, and writes the applied chunks.
    pub(super) fn finish_applying(
        &mut self,
        outbox: &mut Outbox,
        view_height: Height,
        applied: &AppliedChunks,
    ) {
        let shard = self.shard;
        let position = self.position.as_mut().expect("a state is never removed");
        if let Some((chunk, _)) = applied.chunks.last() {
            *position = Position {
                chunk: chunk.header.compute_pointer(),
                view_height: chunk.header.height,
            };
            self.page_retry = None;
        }
        match applied.failure {
            Some((_, ExecutionError::PaymentSet(_))) => {
                let chunks = applied.unapplied.iter().cloned();
                self.chunks.extend(chunks.map(|chunk| (chunk.header.height, chunk)));
                self.page_retry.get_or_insert_default();
                self.state = FollowerState::Idle;
            }
            Some((height, ref error)) => {
                self.state = FollowerState::Halted;
                let reason = error.to_string();
                outbox.report_event(Event::InvalidChunkFinalized { shard, height, reason });
            }
            None => {
                position.view_height = position.view_height.max(view_height);
                self.state = FollowerState::Idle;
            }
        }
        let is_writing = self.staged_height > self.durable_height;
        self.staged_height = self.staged_height.max(Some(position.view_height));
        self.staged_chunks.extend(applied.chunks.iter().map(|(chunk, _)| chunk.header.height));
        if !is_writing {
            self.start_writing(outbox);
        }
    }

    fn start_writing(&self, outbox: &mut Outbox) {
        let Some(view_height) = self.staged_height.filter(|&one| Some(one) > self.durable_height)
        else {
            return;
        };
        let work = move |stored: &ShardStore| {
            stored.write_staged_records(view_height)?;
            Ok(ReplicaJobResult::ChunksSynced { view_height })
        };
        spawn_write_job(outbox, (self.shard, view_height), Lane::ShardDisk, "sync_chunks", work);
    }

    pub(super) fn finish_writing(&mut self, outbox: &mut Outbox, view_height: Height) {
        self.durable_height = Some(view_height);
        self.staged_chunks.retain(|&height| height > view_height);
        self.start_writing(outbox);
    }
}

/// Returns how long this node waits for the multicast of the chunk at `height` before it requests it.
///
/// The producer sends the body once it has the certificate, so on a fast network the block overtakes a
/// large one. The next producer does not wait, because the shard's next chunk depends on it.
fn compute_request_delay_ms(chain: &HeightContext, shard: ShardId, height: Height) -> u32 {
    let may_wait = chain.validator_id().is_some_and(|id| {
        chain.head.placement().get_replicas(shard).contains(&id)
            && chain.head.duties().get_chunk_producer(shard) != id
    });
    let recent = chain.recent_blocks.back().filter(|_| may_wait && height == chain.head.height());
    let chunk = recent.and_then(|recent| recent.finalized.block.body.find_chunk(shard));
    let part_count =
        chunk.map_or(0, |chunk| chunk.witness_bytes as usize / chain.config.part_bytes.max(1));
    (part_count * MULTICAST_MS_PER_PART).min(MAX_MULTICAST_MS) as u32
}

fn get_position(state: &ShardState) -> Position {
    let chunk = state.summary().last_chunk;
    Position { chunk, view_height: chunk.height }
}

fn build_view(state: ShardState) -> ShardView {
    ShardView { height: state.summary().last_chunk.height, state }
}

/// Returns whether `header` is the first chunk of a snapshot interval. All replicas agree on that,
/// so a download can use several of them. Intervals of different shards are staggered.
fn starts_snapshot_interval(spec: &ChainSpec, header: &ChunkHeader, interval_blocks: u64) -> bool {
    let offset = interval_blocks / u64::from(spec.shard_count()) * u64::from(header.shard.0);
    let get_interval_index = |height: Height| height.saturating_sub(offset).0 / interval_blocks;
    get_interval_index(header.height) != get_interval_index(header.previous.height)
}

fn apply_chunks(
    spec: &ChainSpec,
    stored: &ShardStore,
    (view, prepared): (&SharedShardView, &PreparedUpdate),
    chunks: Vec<Arc<Chunk>>,
    view_height: Height,
    snapshot_interval: u64,
) -> AppliedChunks {
    const HAS_STATE: &str = "chunks are applied only to an existing state";
    let mut applied = AppliedChunks::default();
    // A snapshot may have been installed since the job was queued.
    let start_height = view.read().as_ref().expect(HAS_STATE).height;
    let mut chunks = chunks.into_iter().filter(|chunk| chunk.header.height > start_height);
    while let Some(chunk) = chunks.next() {
        let height = chunk.header.height;
        let execute =
            || view.read().as_ref().expect(HAS_STATE).state.execute_certified(spec, &chunk);
        let update = prepared.lock().take().and_then(|update| update.into_form(&chunk.header));
        let update = match update.map_or_else(execute, Ok) {
            Ok(update) => update,
            Err(error) => {
                let unapplied = std::iter::once(chunk).chain(chunks).collect();
                return AppliedChunks { failure: Some((height, error)), unapplied, ..applied };
            }
        };
        stored.chunks().stage_record(height, &chunk);
        if chunk.body.incoming.is_empty() {
            stored.credit_details().stage_record(height, &CreditDetails::default());
        }
        let transaction_hashes = update.transaction_hashes().into();
        let mut guard = view.write();
        let view = guard.as_mut().expect(HAS_STATE);
        view.state.commit(update);
        view.height = height;
        if starts_snapshot_interval(spec, &chunk.header, snapshot_interval) {
            applied.snapshot = Some(view.state.freeze());
        }
        let guard = RwLockWriteGuard::downgrade(guard);
        stored.stage_subtree_roots(&chunk, &guard.as_ref().expect(HAS_STATE).state);
        applied.chunks.push((chunk, transaction_hashes));
    }
    view.write().as_mut().expect(HAS_STATE).height = view_height.max(start_height);
    applied
}
