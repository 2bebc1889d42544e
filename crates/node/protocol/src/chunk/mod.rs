//! The path of one height's chunks: producer, relays, committee members, aggregators.

mod acknowledgement_history;
mod aggregator;
mod budget;
mod budget_floor;
mod coding;
mod distribution;
mod endorser;
mod erasure;
mod network_load;
mod planner;
mod producer;
mod recipients;
mod redundancy;
mod relay_allowance;
mod relay_queue;
mod schedule;

pub(crate) use acknowledgement_history::AcknowledgementHistory;
pub(crate) use aggregator::Aggregator;
pub use coding::{
    Manifest, PartLayout, WitnessPart, decode_witness, encode_witness, initialize_coding_tables,
};
pub(crate) use distribution::ping_relays;
pub(crate) use endorser::{DurableEndorsements, EndorsementWriter, Endorser, ValidatedChunk};
pub(crate) use planner::Planner;
pub(crate) use producer::{PreparedChunk, Producer};
