//! A full mesh of mutually authenticated connections that carries byte messages.
//!
//! - Each pair of peers shares one QUIC or TCP connection. Both ends prove a pinned Ed25519 key in
//!   TLS, and agree on the wire version and the chain id.
//! - Delivery is at most once, and in order within one [`Priority`]. A message is lost when it
//!   expires, when a queue overflows or when its connection fails. The caller retries.
//! - Large messages are fragmented, so a message of higher priority overtakes them.
//! - An idle TCP connection has no timer and no I/O buffer besides that of rustls. The kernel detects
//!   silent peers.

mod config;
mod connection;
mod dial;
mod frame;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod inbound;
mod listener;
mod membership;
mod metrics;
mod network;
mod outbound;
mod peer;
mod peer_map;
mod peer_table;
mod quic;
mod reassembly_budget;
mod request;
mod socket;
#[cfg(test)]
mod tests;
mod tls;
mod transport;
mod warnings;

pub use config::{NetworkConfig, Priority, Transport, ValidatorEndpoint};
pub use inbound::InboundMessage;
pub use network::{Network, NetworkDriver, NetworkError};
pub use request::{InboundRequest, RequestError};
pub use socket::bind_listener;
pub use tls::WIRE_VERSIONS;
