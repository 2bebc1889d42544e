//! Reasons for which a node fails to start or stops.

use std::{io, net::SocketAddr, path::PathBuf};

use basalt_network::NetworkError;
use basalt_store::StoreError;

/// A failure that ends the node.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum NodeError {
    /// Data that only a start reads has become readable.
    #[error(
        "files that were unreadable at the start can be read now, and no block arrives; start the node again"
    )]
    RestartRequired,
    #[error(
        "the validators of genesis.epochs.json were not confirmed within the last 14 days, and may have retired; check the clock, then install a current file or run `basalt recovery confirm`"
    )]
    TrustExpired,
    #[error("the [protocol] table of the configuration is invalid")]
    ProtocolConfig(#[source] Box<toml::de::Error>),
    #[error(transparent)]
    Retention(#[from] basalt_protocol::RetentionError),
    #[error(transparent)]
    File(#[from] basalt_files::FileError),
    #[error(transparent)]
    Config(#[from] basalt_config::ConfigError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error(transparent)]
    ApiAccess(#[from] crate::api_access::ApiAccessError),
    #[error("cannot listen for API clients on {address}")]
    ApiListener { address: SocketAddr, source: io::Error },
    #[error("cannot open the history index in {path}")]
    Index { path: PathBuf, source: io::Error },
    #[error("cannot start threads")]
    Threads(#[source] io::Error),
    #[error("cannot install signal handlers")]
    Signals(#[source] io::Error),
}
