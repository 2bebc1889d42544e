//! Work that must not run on the event loop.

use std::time::Duration;

use basalt_chain::BlockError;

use basalt_history::{Inquiry, StepResult};
use basalt_store::{Store, StoreError};
use basalt_types::{Hash, Height, PeerId, ShardId, SliceId, ValidatorId, Vote};

use crate::Message;
use crate::chunk::{ChunkJobResult, DurableEndorsements};
use crate::consensus::{Offer, tally::Aggregation, write_ahead::DeferredMessages};
use crate::recovery::HeadComparison;
use crate::replica::job::ReplicaJobResult;
use crate::slices::SliceJobResult;
use crate::sync::block_sync::VerifiedBlocks;

/// Where a job runs.
///
/// The first three lanes each have a pool of threads, in descending order of CPU priority. Each other
/// lane runs its jobs one at a time, in submission order.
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
    /// Validation of witnesses and complete blocks.
    Validation,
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

pub(crate) type Work = Box<dyn FnOnce(&Store) -> Result<JobResult, StoreError> + Send>;

/// A blocking computation or disk access.
pub struct Job {
    /// Where the job runs.
    pub lane: Lane,
    /// The kind of job, for metrics and cost models.
    pub name: &'static str,
    /// Size of the witness that the job validates, or 0.
    pub input_bytes: usize,
    pub(crate) is_expired: Box<dyn Fn(Duration) -> bool + Send>,
    pub(crate) work: Work,
}

impl Job {
    /// Runs the job at monotonic time `now`. An expired job returns at once. After an error the
    /// driver must stop the node.
    pub fn run(self, store: &Store, now: Duration) -> Result<Completion, StoreError> {
        let result = if self.is_expired(now) { JobResult::Expired } else { (self.work)(store)? };
        Ok(Completion(Box::new(result)))
    }

    /// Returns whether the job is useless at monotonic time `now`.
    pub fn is_expired(&self, now: Duration) -> bool {
        (self.is_expired)(now)
    }
}

/// Describes a computation that is useless after `deadline` or once its height is closed.
pub(crate) struct HeightJob {
    pub lane: Lane,
    pub name: &'static str,
    pub input_bytes: usize,
    pub deadline: Duration,
}

impl HeightJob {
    pub fn new_urgent(name: &'static str) -> Self {
        Self { lane: Lane::Urgent, name, input_bytes: 0, deadline: Duration::MAX }
    }
}

/// The result of a [`Job`], which is opaque to the driver.
pub struct Completion(pub(crate) Box<JobResult>);

/// What a job returns to the event loop.
#[allow(clippy::large_enum_variant, reason = "a Completion boxes it")]
pub(crate) enum JobResult {
    /// It is dropped unless the height is still being decided.
    AtHeight(Height, HeightJobResult),
    /// It is dropped unless a block may still include the chunk.
    Chunk(Height, ShardId, ChunkJobResult),
    /// The job was useless by the time that it ran.
    Expired,
    Replica(ShardId, ReplicaJobResult),
    Slice(SliceId, SliceJobResult),
    /// With the peer that supplied the input.
    Epoch(Option<basalt_types::PeerId>, super::epochs::EpochJobResult),
    VotesWritten(DeferredMessages),
    EndorsedChunksWritten(DurableEndorsements),
    BlocksVerified {
        from: ValidatorId,
        result: Result<VerifiedBlocks, BlockError>,
    },
    RequestServed {
        peer: PeerId,
        answer: Option<Message>,
    },
    BackfillStepped(Option<ShardId>, StepResult),
    HeadCompared {
        from: PeerId,
        comparison: HeadComparison,
    },
    RestartNoticeVerified {
        from: PeerId,
        result: Result<Height, basalt_types::RestartError>,
    },
    ConflictWritten,
    ReleaseWritten,
    StorePruned(Vec<Inquiry>),
}

/// The result of a [`HeightJob`].
#[allow(clippy::large_enum_variant, reason = "a Completion boxes it")]
pub(crate) enum HeightJobResult {
    AcknowledgementsAggregated(Aggregation),
    CertificatesVerified { offers: Vec<Offer>, invalid_indexes: Vec<usize> },
    BlockVerified { block_hash: Hash, is_valid: bool },
    VotesAggregated(Vote, Aggregation),
}
