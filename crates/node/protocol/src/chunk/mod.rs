//! The path of one height's chunks: producer, relays, committee members, aggregators.

mod acknowledgement_history;
mod aggregator;
mod batch_exchange;
mod coding;
mod dissemination;
mod endorser;
mod erasure;
mod planner;
mod preparation;
mod producer;
mod recipients;
mod report;
mod validation;

pub(crate) use acknowledgement_history::AcknowledgementHistory;
pub(crate) use aggregator::Aggregator;
pub use batch_exchange::{BatchOffer, SignedReceiptsRoot};
pub use coding::{
    Manifest, PartLayout, PayloadId, PayloadKind, WitnessPart, decode_witness, encode_witness,
    initialize_coding_tables,
};
pub(crate) use dissemination::Dissemination;
pub use dissemination::Route;
pub(crate) use endorser::{DurableEndorsements, EndorsementWriter};
pub(crate) use planner::Planner;
pub(crate) use preparation::PreparedChunk;
pub(crate) use producer::Producer;
pub use report::ChunkReport;
pub(crate) use validation::{Validation, WitnessValidator};
