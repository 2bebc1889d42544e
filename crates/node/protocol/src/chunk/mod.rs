//! The path of a chunk: producer, relays, committee members, aggregators.
//!
//! A chunk that misses the block of its execution height stays includable in the next two, so the
//! chunks of up to three heights are in progress at once. Each height has a [`pipeline`], whose
//! components take their parent block, duties and deadlines from its [`ChunkHeight`].

mod aggregator;
mod certificate_sender;
mod coding;
mod dissemination;
mod endorsement_history;
mod endorser;
mod erasure;
mod growth;
mod height;
mod pipeline;
mod pipelines;
mod planner;
mod preparation;
mod producer;
mod progress;
mod recipients;
mod sent_chunk;
mod source;
mod takeover;
mod validation;

pub use coding::{
    Manifest, PartLayout, PayloadFormat, PayloadId, WitnessPart, decode_witness, encode_witness,
    initialize_coding_tables,
};
pub(crate) use dissemination::compute_max_layout;
pub use dissemination::{PartRoles, Route};
pub(crate) use endorsement_history::EndorsementHistory;
pub(crate) use endorser::DurableEndorsements;
use height::ChunkHeight;
pub(crate) use pipeline::ChunkJobResult;
pub(crate) use pipelines::{ChunkPipelines, ProposalState};
pub(crate) use planner::Planner;
pub(crate) use sent_chunk::MAX_PUSHED_BATCH_BYTES;
pub(crate) use source::{BuildInput, ChunkSource};
