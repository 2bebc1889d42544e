//! The effects of the current input: messages, jobs, answers and events.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use basalt_store::{Store, StoreError};
use basalt_types::{Height, PeerId, ShardId};

use crate::{HeightJob, Job, Lane};

/// An instruction to the driver of a state machine.
pub trait Effect {
    /// What nodes send to each other.
    type Message: Clone;
    /// What a node reports.
    type Event;
    /// What its jobs return.
    type JobResult;

    /// Sends `message` to each recipient. Copies still queued at `expires_at` are useless.
    fn from_message(recipients: Vec<PeerId>, message: Self::Message, expires_at: Duration) -> Self;
    /// Runs `job`.
    fn from_job(job: Job<Self::JobResult>) -> Self;
    /// Reports `event`.
    fn from_event(event: Self::Event) -> Self;
}

/// Collects effects in their order.
pub struct Outbox<E: Effect> {
    /// `None` for an observer.
    own_id: Option<PeerId>,
    actions: Vec<E>,
    /// Messages to dispatch before the current input is complete.
    local_messages: VecDeque<(PeerId, E::Message)>,
    /// The height being decided, readable by queued jobs.
    shared_height: Arc<AtomicU64>,
    /// The highest block that is on disk.
    synced_height: Height,
    /// Each job with the height of the block that must be on disk before it starts.
    deferred_jobs: Vec<(Height, Job<E::JobResult>)>,
    /// Number of jobs whose results the replica of each shard has yet to handle.
    pub replica_job_counts: BTreeMap<ShardId, usize>,
}

impl<E: Effect> Outbox<E> {
    /// `height` follows the stored head.
    pub fn new(own_id: Option<PeerId>, height: Height) -> Self {
        Self {
            own_id,
            actions: Vec::new(),
            local_messages: VecDeque::new(),
            shared_height: Arc::new(AtomicU64::new(height.0)),
            synced_height: height.saturating_sub(1),
            deferred_jobs: Vec::new(),
            replica_job_counts: BTreeMap::new(),
        }
    }

    /// Expires the queued jobs of every height before `height`.
    pub fn set_height(&mut self, height: Height) {
        self.shared_height.store(height.0, Ordering::Relaxed);
    }

    /// The highest block that is on disk.
    pub fn synced_height(&self) -> Height {
        self.synced_height
    }

    /// Records that the block at `height` is on disk, and starts the jobs that have waited for it.
    pub fn set_synced_height(&mut self, height: Height) {
        self.synced_height = height;
        let due = self.deferred_jobs.extract_if(.., |(min_height, _)| *min_height <= height);
        self.actions.extend(due.map(|(_, job)| E::from_job(job)));
    }

    /// Returns whether the replica of `shard` awaits the result of a job.
    pub fn has_replica_jobs(&self, shard: ShardId) -> bool {
        self.replica_job_counts.get(&shard).is_some_and(|&count| count > 0)
    }

    /// Appends `action`.
    pub fn push_action(&mut self, action: E) {
        self.actions.push(action);
    }

    /// Removes and returns all effects.
    pub fn take_actions(&mut self) -> Vec<E> {
        std::mem::take(&mut self.actions)
    }

    /// Returns whether a message awaits its dispatch.
    pub fn has_local_messages(&self) -> bool {
        !self.local_messages.is_empty()
    }

    /// Queues `messages`, each with its sender, for dispatch within the current input.
    pub fn push_local_messages(&mut self, messages: impl Iterator<Item = (PeerId, E::Message)>) {
        self.local_messages.extend(messages);
    }

    /// Removes the oldest message that awaits its dispatch.
    pub fn pop_local_message(&mut self) -> Option<(PeerId, E::Message)> {
        self.local_messages.pop_front()
    }

    /// Sends `message`. A copy for this node itself is dispatched locally.
    pub fn send(&mut self, mut recipients: Vec<PeerId>, message: E::Message, expires_at: Duration) {
        recipients.dedup();
        if let Some(own_id) = self.own_id.filter(|id| recipients.contains(id)) {
            recipients.retain(|&recipient| recipient != own_id);
            self.local_messages.push_back((own_id, message.clone()));
        }
        if !recipients.is_empty() {
            self.actions.push(E::from_message(recipients, message, expires_at));
        }
    }

    /// Appends the report of `event`.
    pub fn report_event(&mut self, event: E::Event) {
        self.actions.push(E::from_event(event));
    }

    /// Runs `work` on `lane`.
    pub fn spawn_job(
        &mut self,
        lane: Lane,
        name: &'static str,
        work: impl FnOnce(&Store) -> Result<E::JobResult, StoreError> + Send + 'static,
    ) {
        self.spawn_job_after_sync(Height(0), lane, name, work);
    }

    /// Like [`Self::spawn_job`], once the block at `height` or a later one is on disk.
    pub fn spawn_job_after_sync(
        &mut self,
        height: Height,
        lane: Lane,
        name: &'static str,
        work: impl FnOnce(&Store) -> Result<E::JobResult, StoreError> + Send + 'static,
    ) {
        let (is_expired, work) =
            (Box::new(|_| false), Box::new(|store: &Store| work(store).map(Some)));
        let job = Job { lane, name, input_bytes: 0, is_expired, work };
        if height <= self.synced_height {
            self.actions.push(E::from_job(job));
        } else {
            self.deferred_jobs.push((height, job));
        }
    }

    /// Like [`Self::spawn_job`], but skips `work` once the current height is final.
    pub fn spawn_height_job<T>(&mut self, job: HeightJob, work: impl FnOnce() -> T + Send + 'static)
    where
        E::JobResult: From<(Height, T)>,
    {
        let shared_height = self.shared_height.clone();
        let height = shared_height.load(Ordering::Relaxed);
        self.spawn_expiring_job(
            job,
            move || shared_height.load(Ordering::Relaxed) != height,
            move || Some((Height(height), work()).into()),
        );
    }

    /// Like [`Self::spawn_job`], but skips `work` after the deadline or once `is_useless` holds.
    pub fn spawn_expiring_job(
        &mut self,
        HeightJob { lane, name, input_bytes, deadline }: HeightJob,
        is_useless: impl Fn() -> bool + Send + 'static,
        work: impl FnOnce() -> Option<E::JobResult> + Send + 'static,
    ) {
        let is_expired = Box::new(move |now| now >= deadline || is_useless());
        let work = Box::new(move |_: &Store| Ok(work()));
        self.actions.push(E::from_job(Job { lane, name, input_bytes, is_expired, work }));
    }
}
