//! SDK and light client of the Basalt ledger.

mod node_client;
mod node_error;

pub use node_client::{NodeClient, StreamEvent, build_http_client};
pub use node_error::NodeError;
