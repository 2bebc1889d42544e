//! The QUIC transport: one UDP socket per node, and one stream per priority and direction.

mod congestion;
mod connection;
mod endpoint;
mod pacer;

pub(crate) use connection::exchange_messages;
pub(crate) use endpoint::{QuicEndpoint, receive_signal, send_signal};
