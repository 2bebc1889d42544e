//! The QUIC transport: one UDP socket per node, and one stream per priority and direction.
//!
//! One task drives all connections through the [`engine::Engine`], which has no socket or clock of
//! its own. See `journal/quic-engine.md`.
//!
//! Each mechanism and its scope:
//!
//! - Pacing (node): Up to 350 kB may follow the latest record that any peer has acknowledged. The rest
//!   leaves at 12 times the node's average rate, at least 20 MB/s. Consensus messages do not wait for
//!   other traffic.
//! - Host overflow (node): If packets are lost and Linux counts new transmit drops on the host, that
//!   rate falls by one of four steps, down to the average rate and 2 MB/s. Each 30 s without that
//!   undo one step. The 350 kB shrink by the lost bytes, and grow by 10 kB a second. Such losses cause
//!   a slowdown only if they persist at the lowest rate.
//! - Slowdown (the congested peers of a region): A run of lost packets or an ECN mark makes a peer
//!   congested for 60 s. A further one lowers the rate that those peers share by 30%, which takes 5
//!   s to recover. A host counts again only after a third of the region's stake has.
//! - Retransmission (connection): A run of lost packets is resent at the pacing rate, ahead of
//!   witnesses, and within 1 s. Single packets are resent at once.
//! - Congestion window (connection): Limits sustained transfers to between 64 KiB and 2 MiB in
//!   flight, and shrinks above 3% loss. Each higher priority gets one more window.
//! - Repair packets (between regions, except sync data): Reed-Solomon packets replace lost ones
//!   without a round trip. A 42-packet witness part gets 3, or 4 at 0.5% loss. Above 4% loss there
//!   are none. QUIC still retransmits.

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
