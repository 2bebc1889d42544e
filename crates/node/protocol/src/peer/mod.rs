//! What a node knows about other nodes, and the messages that it exchanges with them.

pub(crate) mod clock;
mod connections;
pub(crate) mod isolation_detector;
pub(crate) mod message;
pub(crate) mod multicast;
pub(crate) mod peers;
pub(crate) mod pings;
mod probes;
pub(crate) mod quota;
mod sources;
pub(crate) mod time_guard;
