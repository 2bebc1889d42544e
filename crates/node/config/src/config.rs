//! `config.toml` and command-line overrides of its values.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr},
    num::NonZeroUsize,
    path::PathBuf,
    str::FromStr,
};

use basalt_types::{Genesis, PublicKey, ShardId};
use serde::{Deserialize, Serialize};
use toml::{Table, Value};

use crate::ConfigError;

/// Default port of the HTTP API.
pub const DEFAULT_API_PORT: u16 = 7100;
/// Default port for connections from other nodes.
pub const DEFAULT_PEER_PORT: u16 = 7101;

/// The content of `config.toml`. Every key is optional, and an unknown key is an error.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    /// The HTTP listener.
    pub api: ApiConfig,
    /// Log output.
    pub log: LogConfig,
    /// Thread counts.
    pub threads: ThreadConfig,
    /// Present if and only if the node is an observer.
    pub observer: Option<ObserverConfig>,
    /// Retention and tuning. The protocol defines and checks these keys.
    pub protocol: Table,
    /// Connections to other nodes.
    pub network: NetworkConfig,
}

/// The `[api]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    /// Defaults to loopback, because without tokens any client can read every balance.
    pub listen_address: SocketAddr,
    /// The reverse proxies whose `X-Forwarded-For` header identifies the client.
    pub trusted_proxies: Vec<IpAddr>,
    /// The limit on connections. The default is 131,072 on an observer and 16,384 on a validator.
    pub max_connections: Option<NonZeroUsize>,
    /// The issuers and revocations of tokens. With it, requests need a token.
    pub access_file: Option<PathBuf>,
    /// Permits a `listen_address` beyond loopback without an `access_file`.
    pub allow_unauthenticated: Option<bool>,
    /// A certificate chain in PEM. With it, the API accepts only TLS.
    pub tls_certificate_file: Option<PathBuf>,
    /// The private key of that certificate.
    pub tls_key_file: Option<PathBuf>,
    /// The origins whose pages may call the API. The default is all with an `access_file`, or else none.
    pub allowed_origins: Option<Vec<String>>,
}

impl Default for ApiConfig {
    fn default() -> Self {
        Self {
            listen_address: (Ipv4Addr::LOCALHOST, DEFAULT_API_PORT).into(),
            trusted_proxies: Vec::new(),
            max_connections: None,
            access_file: None,
            allow_unauthenticated: None,
            tls_certificate_file: None,
            tls_key_file: None,
            allowed_origins: None,
        }
    }
}

/// The values of `network.transport`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PeerTransport {
    /// QUIC, except on routes with an MTU of at least 16,000, such as loopback.
    #[default]
    Auto,
    /// Uses less CPU, but with an MTU of 1500 its congestion window delays every witness part.
    /// Select it where UDP is blocked. See `journal/quic.md`.
    Tcp,
    /// Exercises QUIC on one machine. See `journal/quic.md`.
    Quic,
}

/// The `[network]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkConfig {
    /// Accepts mutually authenticated connections from other nodes.
    pub listen_address: SocketAddr,
    /// The `host:port` that this validator announces. Peers try it before their `validator_addresses`.
    pub public_address: Option<String>,
    /// The protocol with which this node dials. It accepts TCP in either case.
    pub transport: PeerTransport,
    /// Whether QUIC traffic to other regions includes packets that replace lost ones.
    pub repair_packets: bool,
    /// TCP congestion control of peer connections. Empty selects the system default.
    pub congestion_control: String,
    /// Network keys of the observers that may connect. At the start, distinct entry `i` has peer id
    /// `32768 + i`.
    pub allowed_observers: Vec<PublicKey>,
    /// A time at which the genesis validators were current. It counts only if the trust file has no
    /// confirmation, as after its loss.
    pub genesis_confirmed_at_ms: Option<u64>,
    /// `host:port` of every genesis validator, and optionally of later ones, indexed by id.
    pub validator_addresses: Vec<String>,
}

impl Default for NetworkConfig {
    fn default() -> Self {
        Self {
            listen_address: (Ipv4Addr::UNSPECIFIED, DEFAULT_PEER_PORT).into(),
            public_address: None,
            transport: PeerTransport::default(),
            repair_packets: true,
            congestion_control: "bbr".into(),
            allowed_observers: Vec::new(),
            genesis_confirmed_at_ms: None,
            validator_addresses: Vec::new(),
        }
    }
}

/// The `[observer]` table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ObserverConfig {
    /// The shards that the observer stores. It routes requests for all others.
    pub shards: Vec<ShardId>,
}

impl ObserverConfig {
    /// Checks `shards` against `genesis`, and returns them in ascending order without duplicates.
    pub fn resolve_shards(&self, genesis: &Genesis) -> Result<Vec<ShardId>, ConfigError> {
        let (mut shards, shard_count) = (self.shards.clone(), genesis.shards.len());
        shards.sort();
        shards.dedup();
        match shards.last().filter(|shard| shard.as_index() >= shard_count) {
            Some(&shard) => Err(ConfigError::UnknownShard { shard, shard_count }),
            None => Ok(shards),
        }
    }
}

/// The `[threads]` table. The node derives an absent count from the number of cores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ThreadConfig {
    /// Threads that build and validate chunks and verify signatures.
    pub worker_count: Option<NonZeroUsize>,
    /// Threads that run the peer connections and the event loop.
    pub io_count: Option<NonZeroUsize>,
    /// Threads that serve the HTTP API.
    pub api_count: Option<NonZeroUsize>,
}

/// The `[log]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogConfig {
    /// Format of each line.
    pub format: LogFormat,
    /// A level or `tracing` filter directives, such as `info,basalt_network=debug`.
    pub filter: String,
}

impl Default for LogConfig {
    fn default() -> Self {
        Self { format: LogFormat::Text, filter: "info".into() }
    }
}

/// Format of a log line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs)]
pub enum LogFormat {
    Text,
    Json,
}

/// A `table.key=value` assignment. A value that is not valid TOML is taken as a string.
#[derive(Clone, Debug)]
pub struct ConfigOverride {
    table: String,
    key: String,
    value: Value,
}

impl FromStr for ConfigOverride {
    type Err = ConfigError;

    fn from_str(text: &str) -> Result<Self, ConfigError> {
        let (path, value) = text.split_once('=').ok_or(ConfigError::OverrideFormat)?;
        let (table, key) = path.trim().split_once('.').ok_or(ConfigError::OverrideFormat)?;
        let value = value.trim().parse().unwrap_or_else(|_| value.trim().into());
        Ok(Self { table: table.into(), key: key.into(), value })
    }
}

impl std::fmt::Display for ConfigOverride {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}.{}={}", self.table, self.key, self.value)
    }
}

impl NodeConfig {
    /// Returns the configuration with one value replaced.
    pub fn apply_override(self, assignment: &ConfigOverride) -> Result<Self, ConfigError> {
        let mut tables = Table::try_from(self).expect("the configuration is a TOML table");
        let table = tables.entry(&assignment.table).or_insert_with(|| Table::new().into());
        let table = table.as_table_mut().expect("every top-level value is a table");
        table.insert(assignment.key.clone(), assignment.value.clone());
        tables.try_into().map_err(|cause| ConfigError::Toml {
            origin: format!("--set {assignment}"),
            cause: Box::new(cause),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn apply_overrides(assignments: &[&str]) -> Result<NodeConfig, ConfigError> {
        let apply_text = |config: NodeConfig, text: &&str| config.apply_override(&text.parse()?);
        assignments.iter().try_fold(NodeConfig::default(), apply_text)
    }

    #[test]
    fn binds_api_to_loopback_by_default() {
        assert!(toml::from_str::<NodeConfig>("").unwrap().api.listen_address.ip().is_loopback());
    }

    #[test]
    fn applies_typed_and_unquoted_overrides() {
        let assignments = [
            "api.listen_address=0.0.0.0:80",
            "observer.shards=[1]",
            "protocol.retention_blocks = 9",
        ];
        let config = apply_overrides(&assignments).unwrap();
        assert_eq!(config.api.listen_address.to_string(), "0.0.0.0:80");
        assert_eq!(config.observer, Some(ObserverConfig { shards: vec![ShardId(1)] }));
        assert_eq!(config.protocol["retention_blocks"], Value::Integer(9));
    }

    #[test]
    fn rejects_unknown_keys_and_invalid_values() {
        for text in ["api.port=1", "apis.port=1", "threads.io_count=0"] {
            let message = apply_overrides(&[text]).unwrap_err().to_string();
            assert!(message.starts_with(&format!("--set {text}: ")), "{message}");
        }
        assert!(matches!(apply_overrides(&["port=1"]), Err(ConfigError::OverrideFormat)));
    }
}
