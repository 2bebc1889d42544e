//! The results of the jobs of all components.

use basalt_chain::BlockError;
use basalt_history::{Inquiry, StepResult};
use basalt_types::{Hash, Height, PeerId, ShardId, SliceId, ValidatorId, Vote};

use crate::Message;
use crate::chunk::{ChunkJobResult, DurableEndorsements};
use crate::consensus::{Offer, tally::Aggregation, write_ahead::DeferredMessages};
use crate::recovery::HeadComparison;
use crate::replica::job::ReplicaJobResult;
use crate::slices::SliceJobResult;
use crate::sync::block_sync::VerifiedBlocks;

/// A blocking computation or disk access of a [`crate::Node`].
pub type Job = basalt_kernel::Job<JobResult>;
/// The result of a [`Job`], which is opaque to the driver.
pub type Completion = basalt_kernel::Completion<JobResult>;

/// What a job returns to the event loop.
#[allow(clippy::large_enum_variant, reason = "a Completion boxes it")]
#[allow(private_interfaces, reason = "the crate does not export it")]
pub enum JobResult {
    /// It is dropped unless the height is still being decided.
    AtHeight(Height, HeightJobResult),
    /// It is dropped unless a block may still include the chunk.
    Chunk(Height, ShardId, ChunkJobResult),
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
    EpochPrepared,
    ConflictWritten,
    ReleaseWritten,
    StorePruned(Vec<Inquiry>),
}

impl From<(Height, HeightJobResult)> for JobResult {
    fn from((height, result): (Height, HeightJobResult)) -> Self {
        Self::AtHeight(height, result)
    }
}

/// The result of a [`basalt_kernel::HeightJob`].
#[allow(clippy::large_enum_variant, reason = "a Completion boxes it")]
pub(crate) enum HeightJobResult {
    AcknowledgementsAggregated(Aggregation),
    CertificatesVerified {
        offers: Vec<Offer>,
        invalid_indexes: Vec<usize>,
    },
    BlockVerified {
        block_hash: Hash,
        is_valid: bool,
    },
    /// With the batch, if it is valid.
    PreviewVerified(Option<crate::consensus::Batch>),
    VotesAggregated(Vote, Aggregation),
}
