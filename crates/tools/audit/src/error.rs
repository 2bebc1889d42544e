//! The reasons for which an audit, export or restore fails.

use std::{fmt, path::PathBuf};

use basalt_chain::BlockError;
use basalt_client::NodeError;
use basalt_config::ConfigError;
use basalt_files::FileError;
use basalt_runtime::{ExecutionError, MAX_CREDIT_DELAY_BLOCKS};
use basalt_store::StoreError;
use basalt_types::{BatchId, GenesisError, Hash, Height, ShardId};

/// The result of an audit, export or restore.
pub type Result<T> = std::result::Result<T, AuditError>;

/// Names one record of a node or a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Record {
    Head { min_height: Height },
    LatestHead,
    Block(Height),
    Checkpoint(Height),
    Chunk(ShardId, Height),
    Snapshot(ShardId, Height),
}

impl fmt::Display for Record {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Head { min_height } => write!(formatter, "a head of height {min_height} or more"),
            Self::LatestHead => formatter.write_str(
                "a head that is confirmed to be the latest (pass --height during a halt)",
            ),
            Self::Block(height) => write!(formatter, "block {height}"),
            Self::Checkpoint(height) => write!(formatter, "checkpoint {height}"),
            Self::Chunk(shard, height) => write!(formatter, "chunk {height} of shard {shard}"),
            Self::Snapshot(shard, height) => {
                write!(formatter, "the state of shard {shard} at height {height}")
            }
        }
    }
}

/// Limits the length of an error message.
const MAX_NAMED_RECORDS: usize = 100;

/// The records of a backup that a copy has skipped.
#[derive(Debug, Default)]
pub struct DamagedRecords {
    named: Vec<(Record, String)>,
    unnamed_count: u64,
}

impl DamagedRecords {
    /// Records `result` and returns `None` if it reports damage. Any other error ends the copy.
    pub(crate) fn record_result<T>(&mut self, result: Result<T>) -> Result<Option<T>> {
        match result {
            Err(AuditError::CorruptBackup { record, cause }) => self.add_record(record, cause),
            Err(AuditError::IncompleteRestore(other)) => {
                other.named.into_iter().for_each(|(record, cause)| self.add_record(record, cause));
                self.unnamed_count += other.unnamed_count;
            }
            result => return result.map(Some),
        }
        Ok(None)
    }

    fn add_record(&mut self, record: Record, cause: String) {
        match self.named.iter().find(|named| named.0 == record) {
            Some(_) => {}
            None if self.named.len() < MAX_NAMED_RECORDS => self.named.push((record, cause)),
            None => self.unnamed_count += 1,
        }
    }

    pub(crate) fn into_result(self) -> Result<()> {
        if self.named.is_empty() { Ok(()) } else { Err(AuditError::IncompleteRestore(self)) }
    }
}

impl fmt::Display for DamagedRecords {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = self.named.iter().map(|(record, cause)| format!("{record} ({cause})"));
        write!(formatter, "the backup cannot supply {}", Vec::from_iter(names).join(", "))?;
        match self.unnamed_count {
            0 => Ok(()),
            count => write!(formatter, " and {count} further records"),
        }
    }
}

/// A violated rule, a gap in the data, or a failure of the environment.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum AuditError {
    #[error("finalized block {height} is invalid: {error}")]
    InvalidBlock { height: Height, error: Box<BlockError> },
    #[error("finalized chunk {height} of shard {shard} is invalid: {error}")]
    InvalidChunk { shard: ShardId, height: Height, error: Box<ExecutionError> },
    #[error("two blocks are finalized at height {height}: {first} and {second}")]
    Fork { height: Height, first: Hash, second: Hash },
    #[error(
        "block {height} is {} in {}, but {} in {}: they belong to two branches. Nothing was copied. Use only backups and homes of the running branch, and export it to a new directory",
        hashes[0], names[0], hashes[1], names[1]
    )]
    OtherBranch { height: Height, names: [&'static str; 2], hashes: [Hash; 2] },
    #[error(
        "the backup has the heights through {last_height}, but a restart has replaced those above {height}; keep it for the reconciliation, and export to a new directory"
    )]
    ReplacedBackup { height: Height, last_height: Height },
    #[error(
        "the backup continues a restart at height {height} that the trust file lacks; add it with `basalt recovery accept`, or `basalt recovery join` for a home"
    )]
    UnacceptedRestart { height: Height },
    #[error(
        "the backup, which ends at height {last_height}, lacks the block that a restart has kept after a fork, so it may hold the losing branch; export to a new directory"
    )]
    BackupBeforeFork { last_height: Height },
    #[error("no backup has the shards {missing:?}; name each backup with its own --dir")]
    UnsavedShards { missing: Vec<u16> },
    #[error(
        "retired keys have forged block {height}: a node served {hash}, expected {expected}; remove that node from the list"
    )]
    ForgedBlock { height: Height, hash: Hash, expected: Hash },
    #[error("block {height} applies {id:?}, which was never debited or is already applied")]
    UnknownBatch { height: Height, id: BatchId },
    #[error("block {height} applies {id:?} with contents that differ from the debits")]
    AlteredBatch { height: Height, id: BatchId },
    #[error("{id:?} is unapplied after {MAX_CREDIT_DELAY_BLOCKS} blocks without a stall")]
    LateBatch { id: BatchId },
    #[error("the inboxes at height {height} differ from the debited and unapplied batches")]
    InboxMismatch { height: Height },
    #[error("{code} sums to {actual} at height {height}, expected the supply {expected}")]
    Supply { code: String, height: Height, actual: u128, expected: u64 },
    #[error("no node served {record}: {causes}")]
    Unavailable { record: Record, causes: String, is_retryable: bool },
    #[error(
        "a new backup starts at the genesis, but {0}. List an archive in network.json, or pass --skip-history"
    )]
    MissingGenesis(Box<AuditError>),
    #[error("the backup cannot supply {record}: {cause}")]
    CorruptBackup { record: Record, cause: String },
    #[error("the state and the readable history were copied, but {0}")]
    IncompleteRestore(DamagedRecords),
    #[error("{} holds no backup, or its first export has not completed", path.display())]
    NoBackup { path: PathBuf },
    #[error("cannot print the result: {0}")]
    Output(std::io::Error),
    #[error("the node lacks its {kind} of heights {from_height} to {to_height}{}", shard.map(|shard| format!(" of shard {shard}")).unwrap_or_default())]
    IncompleteNode { kind: String, shard: Option<ShardId>, from_height: Height, to_height: Height },
    #[error(
        "the backup was copied, but is outdated: {gaps}, which neither endorsers nor the nodes that answered keep. Without a running replica, a shard stays stalled unless it recovers or a newer backup or an archive (`basalt snapshot import`) supplies them"
    )]
    OutdatedBackup { gaps: String },
    #[error(
        "the backup was copied through height {last_height}, but may be too old to restart its shards: {cause}. Pass --network to check it, or --offline to skip the check"
    )]
    UncheckedRestore { last_height: Height, cause: String },
    #[error("the [protocol] table of config.toml is invalid: {0}")]
    ProtocolConfig(String),
    #[error("cannot listen on {address}: {error}")]
    Listen { address: std::net::SocketAddr, error: std::io::Error },
    #[error("the backup has the shards {actual:?}, expected {expected:?}")]
    BackupShards { actual: Vec<u16>, expected: Vec<u16> },
    #[error(
        "the backup has no intact manifest.json and lacks the shards {missing:?}; export a new backup to \
         another directory, or, if it never had them, export with --shards and its own shards"
    )]
    MissingShards { missing: Vec<u16> },
    #[error("{} is neither empty nor a backup", path.display())]
    OccupiedDirectory { path: PathBuf },
    #[error("height {height} is below the backup's last_height {last_height}")]
    HeightBelowBackup { height: Height, last_height: Height },
    #[error("height {height} is outside the backup's heights {first_height} to {last_height}")]
    HeightOutsideBackup { height: Height, first_height: Height, last_height: Height },
    #[error(
        "the day has not ended at the latest height {height}, so its balances can still change"
    )]
    UnfinishedDay { height: Height },
    #[error("shard {shard} must be below shard_count {shard_count}")]
    UnknownShard { shard: ShardId, shard_count: u16 },
    #[error(transparent)]
    Client(Box<NodeError>),
    #[error(transparent)]
    Config(Box<ConfigError>),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl AuditError {
    /// Returns whether a backup lacks a record, or has a corrupt one.
    pub(crate) fn is_backup_damage(&self) -> bool {
        matches!(self, Self::CorruptBackup { .. } | Self::IncompleteRestore(_))
    }

    pub(crate) fn from_missing_record(record: Record) -> Self {
        Self::CorruptBackup { record, cause: "the record is missing or corrupt".into() }
    }

    pub(crate) fn from_shard_mismatch(actual: &[ShardId], expected: &[ShardId]) -> Self {
        let [actual, expected] =
            [actual, expected].map(|shards| shards.iter().map(|shard| shard.0).collect());
        Self::BackupShards { actual, expected }
    }
}
