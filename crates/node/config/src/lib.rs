//! The home directory of a node and its `config.toml`.

mod config;
mod error;
mod home;
mod lock;

pub use config::{
    ApiConfig, ConfigOverride, DEFAULT_API_PORT, DEFAULT_PEER_PORT, LogConfig, LogFormat,
    NetworkConfig, NodeConfig, ObserverConfig, PeerTransport, ThreadConfig,
};
pub use error::ConfigError;
pub use home::{
    GENESIS_FILE_NAME, Home, LoadedHome, NodeRole, VALIDATOR_ID_FILE_NAME, ValidatorSeeds,
};
pub use lock::ProcessLock;
