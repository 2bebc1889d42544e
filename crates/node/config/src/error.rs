//! The error of loading or locking a home.

use std::path::PathBuf;

use basalt_files::FileError;
use basalt_types::{PublicKey, ShardId, ValidatorId};

/// A home from which no node can start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ConfigError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("{origin}: {}", cause.to_string().trim_end())]
    Toml { origin: String, cause: Box<toml::de::Error> },
    #[error("expected TABLE.KEY=VALUE, such as log.format=json")]
    OverrideFormat,
    #[error("{} is locked by running process {pid}", path.display())]
    Locked { path: PathBuf, pid: u32 },
    #[error(
        "no validator in the genesis has network key {network_key}, nor does one in \
         genesis.epochs.json, and the configuration has no [observer] table"
    )]
    UnknownValidator { network_key: PublicKey },
    #[error(
        "a change has revoked network key {network_key} of validator {validator}, and the home has no later one"
    )]
    RevokedKey { validator: ValidatorId, network_key: PublicKey },
    #[error(
        "the configuration has an [observer] table, but the network key belongs to validator {validator}"
    )]
    ObserverIsValidator { validator: ValidatorId },
    #[error("keys/consensus.key does not match the consensus_key of validator {validator}")]
    ConsensusKey { validator: ValidatorId },
    #[error(
        "network.validator_addresses has {address_count} entries, but the genesis has {validator_count} validators"
    )]
    AddressCount { address_count: usize, validator_count: usize },
    #[error("network.public_address {address:?} must have the form HOST:PORT")]
    PublicAddress { address: String },
    #[error("observer.shards includes shard {shard}, but the genesis has {shard_count} shards")]
    UnknownShard { shard: ShardId, shard_count: usize },
}
