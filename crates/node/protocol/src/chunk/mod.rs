//! The path of one height's chunks: producer, relays, committee members, aggregators.

mod acknowledgement_history;
mod aggregator;
mod coding;
mod dissemination;
mod endorser;
mod erasure;
mod planner;
mod producer;
mod recipients;
mod report;

pub(crate) use acknowledgement_history::AcknowledgementHistory;
pub(crate) use aggregator::Aggregator;
pub use coding::{
    Manifest, PartLayout, PayloadId, WitnessPart, decode_witness, encode_witness,
    initialize_coding_tables,
};
pub(crate) use dissemination::Dissemination;
pub use dissemination::Route;
pub(crate) use endorser::{
    DurableEndorsements, EndorsementWriter, ValidatedChunk, start_validation,
};
pub(crate) use planner::Planner;
pub(crate) use producer::{PreparedChunk, Producer};
pub use report::ChunkReport;
