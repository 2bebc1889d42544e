//! Work that must not run on the event loop.

use std::time::Duration;

use basalt_store::{Store, StoreError};

/// Where a job runs.
///
/// `Urgent`, `Expedited`, `Validation` and `Background` each have a pool of threads, in descending order of CPU
/// priority. Each other lane runs its jobs one at a time, in submission order.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum Lane {
    /// Computation of a few nodes that a whole committee or the whole network waits for.
    Urgent,
    /// Verification that must overtake witnesses, but is too frequent to displace the network thread.
    Expedited,
    /// Validation of witnesses and complete blocks.
    Validation,
    /// Verification of prefetch segments, which must not delay the admission of transactions.
    Prefetch,
    /// Computation without a deadline.
    Background,
    /// Writes of votes and blocks.
    ConsensusDisk,
    /// Writes of endorsed chunks.
    EndorsementDisk,
    /// Execution of the stored shards' chunks. It waits for no sync.
    ShardExecution,
    /// Writes of the stored shards' chunks.
    ShardDisk,
    /// Reads for peers.
    Serving,
    /// Snapshots and pruning.
    Maintenance,
}

type Work<R> = Box<dyn FnOnce(&Store) -> Result<Option<R>, StoreError> + Send>;

/// A blocking computation or disk access whose result is an `R`.
pub struct Job<R> {
    /// Where the job runs.
    pub lane: Lane,
    /// The kind of job, for metrics and cost models.
    pub name: &'static str,
    /// Size of the witness whose validation costs as much as the job, or 0.
    pub input_bytes: usize,
    pub(crate) is_expired: Box<dyn Fn(Duration) -> bool + Send>,
    pub(crate) work: Work<R>,
}

impl<R> Job<R> {
    /// Runs the job at monotonic time `now`. An expired job returns at once. After an error the
    /// driver must stop the node.
    pub fn run(self, store: &Store, now: Duration) -> Result<Completion<R>, StoreError> {
        let result = if self.is_expired(now) { None } else { (self.work)(store)? };
        Ok(Completion(result.map(Box::new)))
    }

    /// Returns whether the job is useless at monotonic time `now`.
    pub fn is_expired(&self, now: Duration) -> bool {
        (self.is_expired)(now)
    }
}

/// Describes a computation that is useless after `deadline` or once its height is closed.
#[allow(missing_docs, reason = "the fields are those of a Job")]
pub struct HeightJob {
    pub lane: Lane,
    pub name: &'static str,
    pub input_bytes: usize,
    pub deadline: Duration,
}

impl HeightJob {
    /// Describes a job on [`Lane::Urgent`] without a deadline.
    pub fn new_urgent(name: &'static str) -> Self {
        Self { lane: Lane::Urgent, name, input_bytes: 0, deadline: Duration::MAX }
    }
}

/// The result of a [`Job`], which is opaque to the driver.
pub struct Completion<R>(Option<Box<R>>);

impl<R> Completion<R> {
    /// Returns the result, or `None` if the job was useless by the time that it ran.
    pub fn into_result(self) -> Option<R> {
        self.0.map(|result| *result)
    }
}
