//! The QUIC transport: one UDP socket per node, and one stream per priority and direction.
//!
//! One task drives all connections through the [`engine::Engine`], which has no socket or clock of
//! its own. See `journal/quic-engine.md`.

mod congestion;
mod driver;
mod endpoint;
mod engine;
mod host_drops;
mod link;
mod liveness;
mod loss;
mod output;
mod pacer;
mod probe;
mod reader;
mod record;
mod repair;
mod settings;
#[cfg(test)]
mod tests;
mod udp;
mod wakeups;
mod writer;

pub(crate) use driver::Driver;
pub(crate) use endpoint::{Connection, Incoming, QuicEndpoint};
pub(crate) use liveness::PeerLossBudget;
pub(crate) use probe::probe_endpoint;
pub(crate) use record::RecordError;
