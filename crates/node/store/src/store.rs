//! The data directory of one node.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use basalt_types::encoding::decode;
use basalt_types::{
    Chunk, ChunkPointer, EpochProof, FinalizedBlock, Hash, Height, MAX_SHARD_COUNT, RestartList,
    RestartNotice, ShardId, ValidatorId,
};
use parking_lot::Mutex;

use crate::error::allow_read_error;
use crate::format::{
    Checksummer, FILE_HEADER_BYTES, FORMAT_VERSION, Magic, decode_file_header,
    encode_versioned_header,
};
use crate::record_log::SegmentLimits;
use crate::shard_store::SHARDS_DIRECTORY;
use crate::volume::Volume;
use crate::{FileSystem, RecordLog, Result, ShardStore, StoreError, ValueFile, VoteLog};

const ARCHIVE_MARKER_PATH: &str = "archive";
const CONFLICTING_COMMITS_PATH: &str = "conflicting-commits";
const RELEASED_PATH: &str = "released-validators";
const RELEASED_MAGIC: Magic = b"BSLTRLSD";
/// Release 0.4.0 recorded restores in this file.
const OBSOLETE_BRANCH_PATH: &str = "branch";
const RESTARTS_PATH: &str = "restarts";
const RESTARTS_MAGIC: Magic = b"BSLTRSTS";
const NOTICE_PATH: &str = "restart-notice";
const NOTICE_MAGIC: Magic = b"BSLTNOTC";
const CHAIN_ID_PATH: &str = "chain-id";
const CHAIN_ID_MAGIC: Magic = b"BSLTCHID";

/// Segment sizes. A segment is the unit of pruning, and opening reads one segment of each log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreOptions {
    /// Segment size of the block, chunk and credit detail logs.
    pub history_segment_bytes: u32,
    /// Segment size of the endorsed chunk and slice part logs.
    pub endorsed_segment_bytes: u32,
    /// Segment size of the checkpoint log.
    pub checkpoint_segment_bytes: u32,
    /// Maximum number of records in any segment, so that logs of small records are pruned too.
    pub max_segment_records: usize,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            history_segment_bytes: 32 << 20,
            endorsed_segment_bytes: 16 << 20,
            checkpoint_segment_bytes: 256 << 10,
            max_segment_records: 1024,
        }
    }
}

impl StoreOptions {
    fn get_limits(&self, byte_count: u32) -> SegmentLimits {
        SegmentLimits { byte_count, record_count: self.max_segment_records }
    }
}

/// All durable data of a node. It holds an exclusive lock on its file system.
pub struct Store {
    volume: Arc<Volume>,
    votes: VoteLog,
    blocks: RecordLog<Height, FinalizedBlock>,
    checkpoints: RecordLog<Height, Vec<u8>>,
    epoch_proofs: RecordLog<Height, EpochProof>,
    endorsed_chunks: RecordLog<(ShardId, ChunkPointer), Chunk>,
    slice_parts: RecordLog<(ShardId, Height, u32), Vec<u8>>,
    /// Indexed by shard. An open shard stays open, so references to it need no lock.
    shards: Vec<OnceLock<Box<ShardStore>>>,
    /// Held while a shard is being opened.
    shard_limits: Mutex<SegmentLimits>,
}

impl Store {
    /// Opens or creates the store, and truncates torn tails. Everything that it then returns is
    /// durable. Data of shards outside `shards` is left unchanged.
    ///
    /// Refuses a store of another chain or a newer format version, and one that is already open. An
    /// older store gets [`FORMAT_VERSION`] before any other write, so older releases refuse it.
    ///
    /// On a read-only file system it neither locks nor repairs, so a writer may be active. The store
    /// then shows the records that existed when it was opened, until the writer prunes them.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        chain_id: &Hash,
        shards: &[ShardId],
        options: StoreOptions,
    ) -> Result<Self> {
        let volume = &Volume::lock(file_system, chain_id)?;
        volume.check_versions("")?;
        check_chain_id(volume, chain_id)?;
        volume.remove_file(OBSOLETE_BRANCH_PATH)?;
        let history_limits = options.get_limits(options.history_segment_bytes);
        let checkpoint_limits = options.get_limits(options.checkpoint_segment_bytes);
        let endorsed_limits = options.get_limits(options.endorsed_segment_bytes);
        volume.open_directory(SHARDS_DIRECTORY)?;
        let store = Self {
            volume: volume.clone(),
            votes: VoteLog::open(volume)?,
            blocks: RecordLog::open(volume, "blocks", history_limits)?,
            checkpoints: RecordLog::open(volume, "checkpoints", checkpoint_limits)?,
            epoch_proofs: RecordLog::open(volume, "epoch-proofs", checkpoint_limits)?,
            endorsed_chunks: RecordLog::open(volume, "endorsed-chunks", endorsed_limits)?,
            slice_parts: RecordLog::open(volume, "slice-parts", endorsed_limits)?,
            shards: (0..MAX_SHARD_COUNT).map(|_| OnceLock::new()).collect(),
            shard_limits: Mutex::new(history_limits),
        };
        shards.iter().try_for_each(|&shard| store.open_shard(shard).map(drop))?;
        volume.sync_directory("")?;
        volume.finish_opening();
        Ok(store)
    }

    /// Returns the record of what this validator has signed.
    pub fn votes(&self) -> &VoteLog {
        &self.votes
    }

    /// Returns the finalized blocks.
    pub fn blocks(&self) -> &RecordLog<Height, FinalizedBlock> {
        &self.blocks
    }

    /// Returns the encoded chain states, by the height of the block that commits to each.
    pub fn checkpoints(&self) -> &RecordLog<Height, Vec<u8>> {
        &self.checkpoints
    }

    /// Returns the proof of each epoch, by the height of its header. They are never pruned.
    pub fn epoch_proofs(&self) -> &RecordLog<Height, EpochProof> {
        &self.epoch_proofs
    }

    /// Returns the chunks that this validator has endorsed.
    pub fn endorsed_chunks(&self) -> &RecordLog<(ShardId, ChunkPointer), Chunk> {
        &self.endorsed_chunks
    }

    /// Returns the snapshot parts that this validator holds for any shard, by shard, snapshot height
    /// and part index.
    pub fn slice_parts(&self) -> &RecordLog<(ShardId, Height, u32), Vec<u8>> {
        &self.slice_parts
    }

    /// Returns the number of records that reads have found corrupt since the store was opened.
    pub fn get_corrupt_record_count(&self) -> u64 {
        self.volume.get_corrupt_record_count()
    }

    /// Returns whether a vote record, block or checkpoint that [`Self::open`] could not read has become
    /// readable. A node derives its votes and its head from them only at a start. Each block and
    /// checkpoint counts in one call.
    pub fn poll_recovered_data(&self) -> Result<bool> {
        Ok(self.blocks.poll_recovered_records()?
            | self.checkpoints.poll_recovered_records()?
            | self.votes.has_recovered_file())
    }

    /// Returns whether [`Self::mark_archive`] was ever called on this directory.
    pub fn is_archive(&self) -> Result<bool> {
        Ok(self.volume.open_file(ARCHIVE_MARKER_PATH)?.is_some())
    }

    /// Durably records that the history in this directory must not be pruned.
    pub fn mark_archive(&self) -> Result<()> {
        if !self.is_archive()? {
            let text = b"While this file exists, the node prunes no history.\n";
            self.volume.replace_file(ARCHIVE_MARKER_PATH, text)?;
        }
        Ok(())
    }

    /// Returns whether [`Self::write_conflicting_commits`] was ever called on this directory.
    pub fn has_conflicting_commits(&self) -> Result<bool> {
        Ok(self.volume.open_file(CONFLICTING_COMMITS_PATH)?.is_some())
    }

    /// Durably stores the encoded `proof` of a fork.
    pub fn write_conflicting_commits(&self, proof: &[u8]) -> Result<()> {
        self.volume.replace_file(CONFLICTING_COMMITS_PATH, proof).map(drop)
    }

    /// Returns the recorded restarts of the stored data. The list is also empty if its file is lost.
    pub fn read_restarts(&self) -> Result<RestartList> {
        let Some(file) = self.volume.open_file(RESTARTS_PATH)? else { return Ok(<_>::default()) };
        let value_file = ValueFile::new(&self.volume, RESTARTS_PATH, RESTARTS_MAGIC);
        value_file.decode_value(&file.read_contents()?).ok_or_else(|| self.build_restarts_error())
    }

    /// Returns the error for data whose incarnation is unknown.
    pub fn build_restarts_error(&self) -> StoreError {
        StoreError::CorruptRestarts { path: self.volume.describe_path(RESTARTS_PATH) }
    }

    /// Durably replaces those restarts. No stored record may be above the height at which the lists diverge.
    pub fn write_restarts(&self, restarts: &RestartList) -> Result<()> {
        ValueFile::new(&self.volume, RESTARTS_PATH, RESTARTS_MAGIC).write_value(restarts)
    }

    /// Returns the file with the proof that a later incarnation has replaced that of the stored data.
    pub fn restart_notice(&self) -> ValueFile<RestartNotice> {
        ValueFile::new(&self.volume, NOTICE_PATH, NOTICE_MAGIC)
    }

    /// Durably deletes the proofs of a fork and of a restart.
    pub fn remove_halt_records(&self) -> Result<()> {
        self.volume.remove_file(CONFLICTING_COMMITS_PATH)?;
        self.volume.remove_file(NOTICE_PATH)?;
        self.volume.sync_directory("")
    }

    /// Returns the highest height of any finalized record of the chain or of an open shard.
    pub fn find_highest_height(&self) -> Height {
        let shard_heights = self.iter_shards().flat_map(|shard| {
            let snapshot_height = shard.snapshots().list_heights().into_iter().max();
            [shard.chunks().get_last_key(), shard.credit_details().get_last_key(), snapshot_height]
        });
        [self.blocks.get_last_key(), self.checkpoints.get_last_key()]
            .into_iter()
            .chain([self.epoch_proofs.get_last_key()])
            .chain(shard_heights)
            .flatten()
            .max()
            .unwrap_or_default()
    }

    /// Returns the file with the retired validators that this node has released, and those that may
    /// only supply history.
    pub fn released_validators(&self) -> ValueFile<[BTreeSet<ValidatorId>; 2]> {
        ValueFile::new(&self.volume, RELEASED_PATH, RELEASED_MAGIC)
    }

    /// Opens or creates the data of `shard`, which must be below [`MAX_SHARD_COUNT`].
    pub fn open_shard(&self, shard: ShardId) -> Result<&ShardStore> {
        let limits = self.shard_limits.lock();
        if let Some(stored) = self.get_shard(shard) {
            return Ok(stored);
        }
        let stored = Box::new(ShardStore::open(&self.volume, shard, *limits)?);
        self.volume.sync_directory(SHARDS_DIRECTORY)?;
        Ok(self.shards[shard.as_index()].get_or_init(|| stored))
    }

    /// Opens each of `shards` that has a directory.
    pub fn open_existing_shards(&self, shards: impl Iterator<Item = ShardId>) -> Result<()> {
        let names = self.volume.open_directory(SHARDS_DIRECTORY)?;
        let mut existing = shards.filter(|shard| names.contains(&shard.to_string()));
        existing.try_for_each(|shard| self.open_shard(shard).map(drop))
    }

    /// Returns the data of `shard`, if it is open.
    pub fn get_shard(&self, shard: ShardId) -> Option<&ShardStore> {
        self.shards.get(shard.as_index())?.get().map(Box::as_ref)
    }

    /// Returns the data of every open shard, in shard order.
    pub fn iter_shards(&self) -> impl Iterator<Item = &ShardStore> {
        self.shards.iter().filter_map(OnceLock::get).map(Box::as_ref)
    }
}

/// Compares the stored chain id with `expected`, and stores it if it is missing, corrupt or below
/// [`FORMAT_VERSION`]. That is safe because the checksums of all other files cover the chain id.
fn check_chain_id(volume: &Arc<Volume>, expected: &Hash) -> Result<()> {
    if let Some(file) = volume.open_file(CHAIN_ID_PATH)?
        && let Some(bytes) = allow_read_error(file.read_contents())?
        && volume.check_header(CHAIN_ID_PATH, CHAIN_ID_MAGIC, &bytes)?
        && let Some(payload) = Checksummer::default().strip_checksum(&bytes[FILE_HEADER_BYTES..])
        && let Ok(actual) = decode::<Hash>(payload)
    {
        if actual != *expected {
            let path = volume.describe_path("");
            return Err(StoreError::WrongChain { path, actual, expected: *expected });
        }
        if decode_file_header(CHAIN_ID_MAGIC, &bytes) >= Some(FORMAT_VERSION) {
            return Ok(());
        }
    }
    if volume.is_read_only() {
        return Ok(());
    }
    let mut bytes =
        [&encode_versioned_header(CHAIN_ID_MAGIC, FORMAT_VERSION), expected.0.as_slice()].concat();
    Checksummer::default().append_checksum(&mut bytes, FILE_HEADER_BYTES);
    volume.replace_file(CHAIN_ID_PATH, &bytes).map(drop)
}
