//! Work that must not run on the event loop.

use std::time::Duration;

use basalt_store::{Store, StoreError};

use crate::Node;

/// Where a job runs.
///
/// The first three lanes share one pool of threads, in strict priority order. Each other lane
/// runs its jobs one at a time, in submission order.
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
    /// Computation that a whole committee or the whole network waits for.
    Urgent,
    /// Witness validation.
    Validation,
    /// Computation without a deadline.
    Background,
    /// Writes of votes and blocks.
    ConsensusDisk,
    /// Writes of endorsed chunks.
    EndorsementDisk,
    /// Execution and writes of the stored shards' chunks.
    ShardDisk,
    /// Reads for peers.
    Serving,
    /// Snapshots and pruning.
    Maintenance,
}

pub(crate) type Work = Box<dyn FnOnce(&Store, Duration) -> Result<Completion, StoreError> + Send>;

/// A blocking computation or disk access.
pub struct Job {
    /// Where the job runs.
    pub lane: Lane,
    /// The kind of job, for metrics and cost models.
    pub name: &'static str,
    /// Size of the witness that the job validates, or 0.
    pub input_bytes: usize,
    pub(crate) work: Work,
}

impl Job {
    /// Runs the job at monotonic time `now`. An expired job returns at once. After an error the
    /// driver must stop the node.
    pub fn run(self, store: &Store, now: Duration) -> Result<Completion, StoreError> {
        (self.work)(store, now)
    }
}

/// The result of a [`Job`].
pub struct Completion(pub(crate) Box<dyn FnOnce(&mut Node) + Send>);
