//! A full mesh of mutually authenticated connections that carries byte messages.
//!
//! - Each pair of peers shares one QUIC or TCP connection. Both ends prove a pinned Ed25519 key in
//!   TLS, and agree on the wire version and the incarnation of the chain.
//! - Delivery is at most once, and in order within one [`Priority`]. A message is lost when it
//!   expires, when a queue overflows or when its connection fails. The caller retries.
//! - A silent peer counts as disconnected after 4 to 6 s. Its QUIC connection can resume without a
//!   handshake for 5 minutes, and then delivers up to 32 KiB that were in flight.
//! - Large messages are fragmented, so a message of higher priority overtakes them.
//! - An idle TCP connection has no timer and no I/O buffer besides that of rustls. The kernel detects
//!   silent peers.
//! - Votes overtake witnesses, witnesses overtake transactions, and sync data comes last. Over QUIC,
//!   short messages of any priority overtake witnesses, with up to an eighth of the bytes.
//! - A node adapts to a lowered MTU, and listens on IPv6 too if a validator's address is an IPv6
//!   literal. QUIC handshakes start at up to 200 a second in its first 30 s, and 40 a second later.
//!
//! What a faulty peer can do, and its limit:
//!
//! - Send unread QUIC data: It holds 8 MiB of memory, besides the bounded message queues.
//! - Report overflows: Only peers that reported an overflow themselves are slowed.
//! - Misreport its loss: The region's loss rate weighs peers by stake and counts at most 8% for
//!   each. Peers with about half of a region's stake can stop its repair packets.
//! - Report data as lost: It is disconnected once its packets have been lost 12 times on average,
//!   or once its lost bytes exceed its delivered ones by 4 to 8 MiB, over all its connections.
//! - Send repair packets instead of data: Each connection may run the decoder 4 times a second.
//! - Leave messages incomplete: Above 128 MiB in total, the peer with the largest product of bytes
//!   and age plus 1 s is disconnected. About 100 peers together can make that an honest sender of
//!   sync data, which reconnects at once.
//! - Stop reading: Above 96 MiB of one priority, the backlogs that are largest for their stake are
//!   discarded.
//! - Flood with packets or messages: Above 100,000 a second together, where each 2 KiB of a packet or
//!   a read count as one more, its datagrams are dropped unread and its TCP socket is read later.
//! - Flood with handshakes: Above 2 a second, after a burst of 20, they fail. Above 50 failures a
//!   second, after a burst of 128 plus one per peer, its IP address is refused before any TLS work.
//! - Flood with requests: Each peer has a reserved share of the request memory. Responses never
//!   precede consensus messages, and take at most that eighth from witnesses.

mod config;
mod connection;
mod dial;
mod frame;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod inbound;
mod listener;
mod local_keys;
mod membership;
mod metrics;
mod network;
mod outbound;
mod overload;
mod peer;
mod peer_map;
mod peer_table;
mod quic;
mod rate_limit;
mod reassembly_budget;
mod request;
mod restart_exchange;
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
