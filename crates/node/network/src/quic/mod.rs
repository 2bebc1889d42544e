//! The QUIC transport: one UDP socket per node, and one stream per priority and direction.
//!
//! One task drives all connections through the [`engine::Engine`], which has no socket or clock of
//! its own. See `journal/quic-engine.md`.

mod congestion;
mod driver;
mod endpoint;
mod engine;
mod link;
mod liveness;
mod output;
mod pacer;
mod reader;
mod record;
mod repair;
mod settings;
#[cfg(test)]
mod tests;
mod wakeups;
mod writer;

pub(crate) use driver::Driver;
pub(crate) use endpoint::{Connection, Incoming, QuicEndpoint};
pub(crate) use record::RecordError;
