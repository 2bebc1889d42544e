//! Keeps the history that a node claims complete: its retention window, or all of it on an archive.
//!
//! The chain and each stored shard have one task. A task alternates between a disk job, which
//! stores the last answer, scrubs and looks for gaps, and one request to a peer: a random one, or the
//! last that had enough to fill an answer. Gaps from a snapshot, a checkpoint, a restore and
//! corruption are all repaired in this way. Chunks that the replicas lack may remain at their endorsers.
//!
//! The current height never waits for a task: jobs run on [`Lane::Maintenance`] and write to their
//! own segments, and answers have the lowest priority.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use basalt_history::{
    HistoryKind, HistoryRecords, HistoryRequest, HistoryStatus, Scope, Step, StepResult,
};
use basalt_types::{Height, PeerId, ShardId, ValidatorId};

use super::reservation::Reservation;
use crate::context::{Context, job::JobResult};
use crate::{Event, HistoryReport, Lane, Message, Request, replica::Replica};

/// Time between a task's requests while they succeed. An answer has about 1 MiB at most.
const REQUEST_INTERVAL_MS: u32 = 250;
/// Time between the steps of a task that lacks nothing, or whose requests keep failing.
const IDLE_INTERVAL_MS: u32 = 1000;
/// Time between the scans of such a task.
const SCAN_INTERVAL_MS: u32 = 5000;
/// Number of requests without progress after which a task slows down.
const MAX_FAST_ATTEMPTS: u32 = 8;
/// Number of requests without progress after which a task is reported as stalled.
const MIN_STALLED_ATTEMPTS: u32 = 32;
const REQUEST_TIMEOUT_MS: u32 = 1000;
/// Failures multiply the timeout by up to this factor, so that slow links make progress.
const MAX_TIMEOUT_FACTOR: u32 = 4;
/// One in this many requests goes to a random peer despite a known source, which may be slow.
const SOURCE_TRIAL_INTERVAL: u32 = 8;
/// Number of random choices after which a request goes to a peer at which it has timed out.
const MAX_PEER_CHOICES: usize = 16;
/// Without a complete answer, one in this many requests for chunks goes to a likely endorser.
const ENDORSER_TRIAL_INTERVAL: u32 = 3;
/// Each endorser has only some chunks, so after one has supplied any, this many further ones are asked.
const ENDORSER_SEARCH_REQUESTS: u32 = 24;
/// Number of tasks that may await an answer at once, which bounds the rate of an archive.
const MAX_PENDING_REQUESTS: usize = 8;

enum Phase {
    /// A job is running.
    Working,
    /// The next request, or the next job if nothing is missing, starts at this time.
    Waiting(Duration),
    Requesting {
        peer: PeerId,
        request: HistoryRequest,
        deadline: Duration,
    },
}

struct Task {
    phase: Phase,
    /// The requests for everything that the last scan found missing.
    requests: Vec<HistoryRequest>,
    /// Advances with each failure, so that an unavailable range does not block the others.
    request_index: usize,
    /// Number of requests since the last stored record.
    failure_count: u32,
    /// Number of requests since the last complete answer. Only the first prefers a nearby peer, so one
    /// that serves a record at a time does not get every request.
    attempt_index: u32,
    /// The peer of the last complete answer, until it gives another kind. It may be the only one that
    /// has the missing history.
    source: Option<PeerId>,
    /// By index in `requests`, the peers at which a request has timed out since its last answer.
    timed_out_peers: BTreeMap<usize, BTreeSet<PeerId>>,
    /// Whether the latest request went to a likely endorser.
    is_asking_endorser: bool,
    /// Number of further requests that go to likely endorsers.
    endorser_request_count: u32,
    /// Number of requests for chunks since the last complete answer.
    chunk_attempt_count: u32,
    reservation: Reservation,
    /// Number of requests so far.
    request_count: u32,
    next_scan_at: Duration,
    /// Chunks without credit details are inspected from below this height, or from the newest.
    inspected_height: Option<Height>,
    /// The end of the range in the last [`Event::HistoryUnavailable`].
    reported_height: Option<Height>,
    /// Whether the node had caught up when the last job started.
    is_caught_up: bool,
    /// The height through which the last scan found nothing missing.
    complete_height: Height,
    /// The results of the last scan.
    statuses: Vec<HistoryStatus>,
    /// The indexes of the `requests` for which each retired validator has had no record, since the
    /// last progress.
    empty_answers: BTreeMap<ValidatorId, BTreeSet<usize>>,
    /// See [`HistoryReport::exhausted_sources`].
    exhausted_sources: BTreeSet<ValidatorId>,
    /// Like `failure_count`, but the offer of a snapshot that is being downloaded also resets it.
    stall_count: u32,
    /// See [`HistoryReport::suppliers`].
    suppliers: BTreeSet<ValidatorId>,
}

/// The tasks, by shard. `None` is the chain.
#[derive(Default)]
pub(crate) struct Backfill(BTreeMap<Option<ShardId>, Task>);

type Replicas = BTreeMap<ShardId, Replica>;

fn build_scope(context: &Context, replicas: &Replicas, shard: Option<ShardId>) -> Scope {
    let follower = shard.and_then(|shard| Some(&replicas.get(&shard)?.follower));
    Scope {
        head: context.chain.head.clone(),
        shard,
        retention: context.chain.config.get_retention(),
        applied_height: follower.and_then(|follower| follower.get_applied_height()),
        synced_height: context.outbox.synced_height(),
        is_replay_failing: follower.is_some_and(|follower| follower.is_replay_failing()),
    }
}

impl Backfill {
    pub fn poll(&mut self, context: &mut Context, replicas: &Replicas, is_caught_up: bool) {
        let is_requesting = |task: &&Task| matches!(task.phase, Phase::Requesting { .. });
        let mut pending_count = self.0.values().filter(is_requesting).count();
        // Old history would take the bandwidth of the download that the node needs to be ready.
        let is_paused = context.is_disk_full
            || replicas.values().any(|replica| replica.snapshots.is_downloading_state());
        for shard in [None].into_iter().chain(replicas.keys().copied().map(Some)) {
            let task = self.0.entry(shard).or_insert_with(|| Task::new(context, shard));
            if let Some(shard) = shard {
                let is_recovering = replicas[&shard].snapshots.is_recovering();
                task.reservation.poll(context, shard, is_recovering, &task.statuses);
            }
            let (Phase::Waiting(deadline) | Phase::Requesting { deadline, .. }) = task.phase else {
                continue;
            };
            if context.timers.poll_deadline(deadline).is_pending() {
                continue;
            }
            task.is_caught_up = is_caught_up;
            if matches!(task.phase, Phase::Waiting(_))
                && !is_paused
                && pending_count < MAX_PENDING_REQUESTS
                && task.send_request(context, shard).is_some()
            {
                pending_count += 1;
            } else {
                task.start_step(context, build_scope(context, replicas, shard), None);
            }
        }
    }

    pub fn list_reports(&self) -> BTreeMap<Option<ShardId>, HistoryReport> {
        let build_report = |(&shard, task): (_, &Task)| {
            let report = HistoryReport {
                complete_height: task.complete_height,
                exhausted_sources: task.exhausted_sources.clone(),
                is_stalled: task.stall_count >= MIN_STALLED_ATTEMPTS,
                suppliers: task.suppliers.clone(),
            };
            (shard, report)
        };
        self.0.iter().map(build_report).collect()
    }

    /// Returns whether the last scan of any task has found something missing.
    pub fn has_gaps(&self) -> bool {
        self.0.values().any(|task| !task.requests.is_empty())
    }

    /// Ends the task of `shard`. Returns false if it has a running job.
    pub fn cancel_task(&mut self, shard: ShardId) -> bool {
        self.0.retain(|&key, task| key != Some(shard) || matches!(task.phase, Phase::Working));
        !self.0.contains_key(&Some(shard))
    }

    pub fn handle_records(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        from: PeerId,
        shard: Option<ShardId>,
        records: HistoryRecords,
    ) {
        if let Some(task) = self.0.get_mut(&shard)
            && matches!(task.phase, Phase::Requesting { peer, .. } if peer == from)
        {
            let source = ValidatorId(from.0);
            if context.chain.head.validators().config().retired.contains(&source) {
                task.record_answer(source, records.is_empty());
            }
            let scope = build_scope(context, replicas, shard);
            task.start_step(context, scope, Some(records));
        }
    }

    pub fn finish_step(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        shard: Option<ShardId>,
        result: StepResult,
    ) {
        let task = self.0.get_mut(&shard).expect("the task has started the job");
        task.record_supply(context, &result);
        let mut has_progressed = result.stored_count > 0;
        if let Some(replica) = shard.and_then(|shard| replicas.get_mut(&shard)) {
            replica.details.add_stored_chunks(&mut context.outbox, &result.incomplete_chunks);
            has_progressed |= result.snapshot.is_some_and(|(source, summary)| {
                replica.snapshots.start_backfill(context, source, summary)
            });
        }
        task.inspected_height = result.inspected_height;
        let is_trial = task.source.is_some() && task.source != result.recipient;
        if std::mem::take(&mut task.is_asking_endorser) && result.stored_count > 0 {
            task.endorser_request_count = ENDORSER_SEARCH_REQUESTS;
        } else if task.requests.iter().all(|request| request.kind != HistoryKind::Chunks) {
            task.endorser_request_count = 0;
        }
        if has_progressed || task.requests.is_empty() {
            task.failure_count = 0;
        } else if result.recipient.is_some() && !is_trial {
            let is_searching = task.endorser_request_count > 0;
            task.failure_count = task.failure_count.wrapping_add((!is_searching).into());
            task.request_index += 1;
        }
        if result.is_answer_complete || task.requests.is_empty() {
            (task.attempt_index, task.chunk_attempt_count) = (0, 0);
            task.source = result.recipient.filter(|_| result.is_answer_complete);
        } else if result.recipient.is_some() {
            task.attempt_index = task.attempt_index.wrapping_add(1);
            task.source.take_if(|source| Some(*source) == result.recipient);
        }
        if has_progressed {
            task.empty_answers.clear();
        }
        if let Some(scan) = result.scan {
            if scan.requests.len() != task.requests.len() || scan.is_replay_failing {
                task.empty_answers.clear();
            }
            let new_gaps = scan.statuses.iter().filter_map(|one| one.find_new_gap(&task.statuses));
            if let Some(gap_height) = new_gaps.min() {
                // A retired validator may have a record that the node has lost since it answered.
                let is_before_gap =
                    |id: &ValidatorId| context.chain.head.find_retirement_height(*id) < gap_height;
                task.exhausted_sources.retain(is_before_gap);
                task.empty_answers.retain(|id, _| is_before_gap(id));
            }
            task.statuses.clone_from(&scan.statuses);
            let heights = scan.statuses.iter().map(HistoryStatus::get_complete_height);
            task.complete_height = heights.min().unwrap_or_default();
            task.requests = scan.requests;
            task.next_scan_at = context.timers.compute_deadline(SCAN_INTERVAL_MS);
            task.report_statuses(context, scan.statuses, scan.is_replay_failing);
        }
        let is_scan_due = context.timers.has_passed(task.next_scan_at);
        let delay_ms =
            if task.is_active() || is_scan_due { REQUEST_INTERVAL_MS } else { IDLE_INTERVAL_MS };
        task.phase = Phase::Waiting(context.timers.compute_deadline(delay_ms));
    }
}

impl Task {
    fn new(context: &mut Context, shard: Option<ShardId>) -> Self {
        let status = HistoryStatus {
            kind: shard.map_or(HistoryKind::Blocks, |_| HistoryKind::Chunks),
            shard,
            heights: Height(1)..=Height(0),
            gaps: Vec::new(),
            corrupt_record_count: 0,
        };
        context.outbox.report_event(Event::HistoryScanned(status.add_unknown_height()));
        Self {
            phase: Phase::Waiting(Duration::ZERO),
            requests: Vec::new(),
            request_index: 0,
            failure_count: 0,
            attempt_index: 0,
            source: None,
            timed_out_peers: BTreeMap::new(),
            is_asking_endorser: false,
            endorser_request_count: 0,
            chunk_attempt_count: 0,
            reservation: Reservation::default(),
            request_count: 0,
            next_scan_at: Duration::ZERO,
            inspected_height: None,
            reported_height: None,
            is_caught_up: false,
            complete_height: Height(0),
            statuses: Vec::new(),
            empty_answers: BTreeMap::new(),
            exhausted_sources: BTreeSet::new(),
            stall_count: 0,
            suppliers: BTreeSet::new(),
        }
    }

    /// Takes note of the answer of the retired validator `source` to the pending request.
    fn record_answer(&mut self, source: ValidatorId, is_empty: bool) {
        if !is_empty || !self.is_caught_up {
            self.empty_answers.remove(&source);
            self.exhausted_sources.remove(&source);
            return;
        }
        let indexes = self.empty_answers.entry(source).or_default();
        indexes.insert(self.request_index);
        if indexes.len() == self.requests.len() {
            self.exhausted_sources.insert(source);
        }
    }

    /// Takes note of whether the step with `result` has received anything that the node lacks.
    fn record_supply(&mut self, context: &Context, result: &StepResult) {
        let is_supplied = result.stored_count > 0 || result.snapshot.is_some();
        self.stall_count = match result.recipient {
            _ if is_supplied || self.requests.is_empty() => 0,
            recipient => self.stall_count.saturating_add(recipient.is_some().into()),
        };
        if self.requests.is_empty() || self.stall_count >= MIN_STALLED_ATTEMPTS {
            self.suppliers.clear();
        }
        let retired = &context.chain.head.validators().config().retired;
        let supplier = result.recipient.filter(|_| is_supplied).map(|peer| ValidatorId(peer.0));
        self.suppliers.extend(supplier.filter(|id| retired.contains(id)));
    }

    fn is_active(&self) -> bool {
        !self.requests.is_empty() && self.failure_count < MAX_FAST_ATTEMPTS
    }

    /// Returns `None` if nothing is missing or no peer can be asked.
    fn send_request(&mut self, context: &mut Context, shard: Option<ShardId>) -> Option<()> {
        self.request_index = self.request_index.checked_rem(self.requests.len())?;
        let request = self.requests[self.request_index].clone();
        // Sources rotate with a period that is a power of two. An even number of requests would pair
        // each with the same ones forever, so every pass over them then skips an index.
        let request_count = self.requests.len() as u32;
        let pass_count = self.attempt_index / request_count;
        let attempt_index = self
            .attempt_index
            .wrapping_add(pass_count * u32::from(request_count.is_multiple_of(2)));
        self.request_count = self.request_count.wrapping_add(1);
        let is_trial = self.request_count.is_multiple_of(SOURCE_TRIAL_INTERVAL);
        let source = self.source.filter(|_| !is_trial);
        let peer = source
            .or_else(|| self.choose_endorser(context, request.kind))
            .or_else(|| self.choose_peer(context, shard, attempt_index))?;
        context.send([peer], Message::Request(Request::History(request.clone())));
        let timeout_ms = REQUEST_TIMEOUT_MS * self.failure_count.clamp(1, MAX_TIMEOUT_FACTOR);
        let deadline = context.timers.compute_deadline(timeout_ms);
        self.phase = Phase::Requesting { peer, request, deadline };
        Some(())
    }

    /// Returns a likely endorser if a request of `kind` should go to one.
    fn choose_endorser(&mut self, context: &mut Context, kind: HistoryKind) -> Option<PeerId> {
        if kind != HistoryKind::Chunks {
            return None;
        }
        self.chunk_attempt_count = self.chunk_attempt_count.wrapping_add(1);
        let is_due = self.endorser_request_count > 0
            || self.chunk_attempt_count.is_multiple_of(ENDORSER_TRIAL_INTERVAL);
        let mut choices = (0..MAX_PEER_CHOICES).take_while(|_| is_due);
        let endorser = choices.find_map(|_| context.choose_likely_endorser());
        self.endorser_request_count = self.endorser_request_count.saturating_sub(1);
        self.is_asking_endorser = endorser.is_some();
        endorser
    }

    /// Chooses a random peer for the current request, preferably not one of its `timed_out_peers`.
    fn choose_peer(
        &self,
        context: &mut Context,
        shard: Option<ShardId>,
        attempt_index: u32,
    ) -> Option<PeerId> {
        let timed_out_peers = self.timed_out_peers.get(&self.request_index);
        let mut choose_source = || match shard {
            Some(shard) => context.choose_shard_source(shard, attempt_index),
            None => context.choose_block_source(attempt_index),
        };
        std::iter::from_fn(&mut choose_source)
            .take(MAX_PEER_CHOICES - 1)
            .find(|peer| timed_out_peers.is_none_or(|peers| !peers.contains(peer)))
            .or_else(choose_source)
    }

    fn start_step(&mut self, context: &mut Context, scope: Scope, records: Option<HistoryRecords>) {
        let request = match std::mem::replace(&mut self.phase, Phase::Working) {
            Phase::Requesting { peer, request, .. } => Some((peer, request)),
            Phase::Working | Phase::Waiting(_) => None,
        };
        if records.is_some() {
            self.timed_out_peers.remove(&self.request_index);
        } else if let Some((peer, _)) = request {
            self.timed_out_peers.entry(self.request_index).or_default().insert(peer);
        }
        let should_scan = self.is_active() || context.timers.has_passed(self.next_scan_at);
        let (shard, inspected_height) = (scope.shard, self.inspected_height);
        let is_caught_up = self.is_caught_up;
        let step = Step { scope, request, records, should_scan, is_caught_up, inspected_height };
        context.outbox.spawn_job(Lane::Maintenance, "backfill_history", move |store| {
            Ok(JobResult::BackfillStepped(shard, step.run_job(store)?))
        });
    }

    fn report_statuses(
        &mut self,
        context: &mut Context,
        statuses: Vec<HistoryStatus>,
        is_replay_failing: bool,
    ) {
        let newest_gap =
            statuses.iter().find_map(|status| Some((status, status.gaps.last()?.clone())));
        if let Some((&HistoryStatus { kind, shard, .. }, heights)) = newest_gap
            && (is_replay_failing || self.failure_count >= MAX_FAST_ATTEMPTS)
            && self.reported_height.replace(*heights.end()) != Some(*heights.end())
        {
            context.outbox.report_event(Event::HistoryUnavailable { kind, shard, heights });
        }
        for status in statuses {
            let status = if self.is_caught_up { status } else { status.add_unknown_height() };
            context.outbox.report_event(Event::HistoryScanned(status));
        }
    }
}
