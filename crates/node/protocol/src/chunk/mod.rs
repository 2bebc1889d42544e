//! The path of a chunk: producer, relays, committee members, aggregators.
//!
//! A chunk that misses the block of its execution height stays includable in the next two, so the
//! chunks of up to three heights are in progress at once, besides the segments of the next. Each height has a [`pipeline`], whose
//! components take their parent block, duties and deadlines from its [`basalt_witness::ChunkHeight`].

mod aggregator;
mod certificate_sender;
mod endorsement_history;
mod endorser;
mod environment;
mod growth;
mod payloads;
mod pipeline;
mod pipelines;
mod planner;
mod prefetcher;
mod preparation;
mod producer;
mod progress;
mod recipients;
mod sent_chunk;
mod source;
mod turn_probes;
mod validation;

pub(crate) use endorsement_history::EndorsementHistory;
pub(crate) use endorser::DurableEndorsements;
pub(crate) use environment::compute_max_layout;
pub(crate) use pipeline::ChunkJobResult;
pub(crate) use pipelines::{ChunkPipelines, Proposal, ProposalState};
pub(crate) use planner::Planner;
pub(crate) use sent_chunk::MAX_PUSHED_BATCH_BYTES;
pub(crate) use source::{BuildInput, ChunkSource, PrefetchInput};
