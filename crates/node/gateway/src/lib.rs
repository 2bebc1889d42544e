//! The HTTP API of a Basalt node.
//!
//! A request passes through three layers. `http` authorizes and parses it, and applies limits. `service` selects a
//! finalized height, asks replicas through `routing`, and verifies their replies against this node's
//! finalized headers. `replica` answers from the state, the store and the history index, on this
//! node if it stores the shard and otherwise on a peer.
//!
//! Clients take turns in the queues for 8 concurrent downloads, 512 statements and block ranges,
//! 128 MiB of decoded data, 4 disk reads, 1 replay and 1,024 queries to peers. A request that has
//! waited for 2 s, or 8 s in the first three queues, gets `overloaded`.

mod access;
mod backend;
mod barrier;
mod batch_cache;
mod chain_view;
mod concurrency;
mod decoded_size;
mod gateway;
mod http;
mod indexer;
mod metrics;
mod peer_ranking;
mod replica;
mod routing;
mod service;
mod silent_peers;
mod sized_cache;
mod source_gaps;
mod sources;
mod validator_probe;

pub use access::{
    AccessControl, AccessFile, AccessFileError, Claims, MAX_TOKEN_BYTES, Role, TokenIssuer,
    TokenPolicy, read_token_id,
};
pub use backend::{Backend, NodeHealth};
pub use basalt_history::INDEX_WINDOW_HEIGHTS;
pub use gateway::{Gateway, GatewaySetup};
pub use http::{ServerOptions, TlsError, TlsIdentity};
pub use routing::MAX_PEER_MESSAGE_BYTES;
pub use sources::Departures;
