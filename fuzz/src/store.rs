//! The files of the store. An input is a byte that selects a file, a byte that selects whether its
//! checksums are recomputed, and the new content. Recomputing exceeds the store's fault model, but
//! without it few mutations would reach the decoders.

use std::sync::{Arc, LazyLock};

use basalt_protocol::Voter;
use basalt_runtime::testing::TestLedger;
use basalt_store::{FileSystem, MemoryFileSystem, RecordLog, SECTOR_BYTES, Store, StoreOptions};
use basalt_types::encoding::encode;
use basalt_types::{Commit, CreditDetails, FinalizedBlock, Height, Round, ShardId};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::ledger::{LEDGER, sign_transactions};
use crate::{chain::build_blocks, round_trip::decode_canonical, target::Seeds};

const SHARD: ShardId = ShardId(0);
const FILE_HEADER_BYTES: usize = 16;
const RECORD_HEADER_BYTES: usize = 9;
const CHECKSUM_BYTES: usize = 4;
const VOTE_SLOTS_OFFSET: usize = 4096;
const SEGMENT_SUFFIXES: &[&str] = &[".log", ".index", "chain-id"];
const VOTE_SUFFIXES: &[&str] = &["votes"];
const SNAPSHOT_SUFFIXES: &[&str] = &[".snapshot", ".download"];

/// Has a sealed and an active segment of each log, two snapshots and an unfinished download.
static FILE_SYSTEM: LazyLock<MemoryFileSystem> = LazyLock::new(|| {
    let file_system = MemoryFileSystem::new();
    fill_store(&open_store(&file_system).unwrap()).unwrap();
    file_system
});
static ORIGINAL_ITEM_COUNT: LazyLock<usize> =
    LazyLock::new(|| count_readable_items(&open_store(&FILE_SYSTEM.deep_copy()).unwrap()));

fn open_store(file_system: &MemoryFileSystem) -> basalt_store::Result<Store> {
    let options = StoreOptions { max_segment_records: 2, ..StoreOptions::default() };
    Store::open(Arc::new(file_system.clone()), LEDGER.spec().chain_id(), &[SHARD], options)
}

fn fill_store(store: &Store) -> basalt_store::Result<()> {
    let (mut ledger, shard_store) = (TestLedger::default(), store.get_shard(SHARD).unwrap());
    shard_store.snapshots().write(&ledger.states[0].freeze())?;
    let download = LEDGER.states[0].freeze();
    shard_store.snapshots().begin(&download.summary())?;
    let download_height = download.summary().last_chunk.height;
    shard_store.snapshots().put_part(download_height, 0, &download.encode_part(0).unwrap())?;

    let block = Arc::new(build_blocks().remove(0));
    let commit = Commit { round: Round(0), precommits: block.body.chunks[0].endorsements.clone() };
    let block = FinalizedBlock { block, commit };
    for height in (1..=3).map(Height) {
        let built = ledger.advance(&sign_transactions(&ledger)).remove(0);
        let batches = built.deliveries.into_iter().map(|delivery| delivery.transfers).collect();
        store.votes().write_synced(&vec![7; 300 * height.0 as usize])?;
        store.blocks().put(height, &block)?;
        store.checkpoints().put(height, &vec![7; 20])?;
        store.endorsed_chunks().put((SHARD, built.chunk.header.compute_pointer()), &built.chunk)?;
        shard_store.chunks().put(height, &built.chunk)?;
        shard_store.credit_details().put(height, &CreditDetails { batches })?;
    }
    shard_store.snapshots().write(&ledger.states[0].freeze())
}

fn count_readable_records<K, V>(log: &RecordLog<K, V>) -> usize
where
    K: basalt_store::LogKey,
    V: BorshSerialize + BorshDeserialize,
{
    log.list_keys(..).iter().filter(|key| matches!(log.get(key), Ok(Some(_)))).count()
}

fn count_readable_items(store: &Store) -> usize {
    let shard_store = store.get_shard(SHARD).unwrap();
    let missing_parts = shard_store.snapshots().begin(&LEDGER.states[0].summary()).unwrap();
    usize::from(missing_parts.is_empty())
        + usize::from(shard_store.load_state(LEDGER.spec(), Height(3)).unwrap().is_some())
        + usize::from(shard_store.snapshots().read_part(Height(3), 1).unwrap().is_some())
        + usize::from(shard_store.load_state(LEDGER.spec(), Height(2)).unwrap().is_some())
        + usize::from(store.votes().load().unwrap().is_some())
        + count_readable_records(store.blocks())
        + count_readable_records(store.checkpoints())
        + count_readable_records(store.endorsed_chunks())
        + count_readable_records(shard_store.chunks())
        + count_readable_records(shard_store.credit_details())
}

/// Overwrites the end of `bytes` with the CRC-32 of the chain id, `context` and the other bytes.
fn write_checksum(context: &[&[u8]], bytes: &mut [u8]) -> Option<()> {
    let (content, checksum) = bytes.split_last_chunk_mut()?;
    let covered = [&LEDGER.spec().chain_id().0[..], &context.concat(), content].concat();
    *checksum = crc32fast::hash(&covered).to_le_bytes();
    Some(())
}

/// Recomputes the checksums of `file`, up to the first structure that is truncated.
fn recompute_checksums(path: &str, file: &mut [u8]) -> Option<()> {
    let encode_size = |size: usize| (size as u64).to_le_bytes();
    if path == "votes" {
        let slots = file.get_mut(VOTE_SLOTS_OFFSET..)?;
        let slot_bytes = encode_size(slots.len() / 2);
        return slots.chunks_mut(SECTOR_BYTES).enumerate().try_for_each(|(index, sector)| {
            let offset = encode_size(VOTE_SLOTS_OFFSET + index * SECTOR_BYTES);
            write_checksum(&[path.as_bytes(), &slot_bytes, &offset], sector)
        });
    }
    let (stem, extension) = path.rsplit_once('.')?;
    let mut offset = FILE_HEADER_BYTES;
    if extension == "index" {
        return write_checksum(&[path.as_bytes()], file.get_mut(offset..)?);
    }
    loop {
        let (key_bytes, value_bytes) = <(u8, u32)>::deserialize(&mut file.get(offset..)?).ok()?;
        let prefix_bytes = RECORD_HEADER_BYTES + usize::from(key_bytes) + CHECKSUM_BYTES;
        let (prefix, remainder) = file[offset..].split_at_mut_checked(prefix_bytes)?;
        let value = remainder.get(..value_bytes as usize).unwrap_or_default();
        *prefix[..RECORD_HEADER_BYTES].last_chunk_mut()? = crc32fast::hash(value).to_le_bytes();
        write_checksum(&[stem.as_bytes(), &encode_size(offset)], prefix)?;
        offset += prefix_bytes + value_bytes as usize;
    }
}

fn list_files(suffixes: &[&str]) -> Vec<(String, u64)> {
    let mut files = FILE_SYSTEM.list_files();
    files.retain(|(path, _)| suffixes.iter().any(|suffix| path.ends_with(suffix)));
    files
}

fn build_file_seeds(suffixes: &[&str]) -> Seeds {
    let seeds = list_files(suffixes).into_iter().zip(0..).flat_map(|((path, size), file_index)| {
        let mut content = vec![0; size as usize];
        FILE_SYSTEM.open_file(&path).unwrap().read_bytes(0, &mut content).unwrap();
        [0, 1].map(|checksum_mode| [&[file_index, checksum_mode], &content[..]].concat())
    });
    seeds.collect()
}

/// Checks that a store that opens accepts new writes and keeps them through a power loss. Returns
/// `Some` if all original items were readable.
fn check_file(suffixes: &[&str], input: &[u8]) -> Option<()> {
    let (&[file_index, checksum_mode], content) = input.split_first_chunk()?;
    let (files, file_system) = (list_files(suffixes), FILE_SYSTEM.deep_copy());
    let (path, _) = &files[usize::from(file_index) % files.len()];
    let mut content = content.to_vec();
    if checksum_mode != 0 {
        recompute_checksums(path, &mut content);
    }
    file_system.corrupt_file(path, |bytes| *bytes = content).unwrap();

    let store = open_store(&file_system).ok()?;
    let (item_count, record) = (count_readable_items(&store), vec![9; 700]);
    store.votes().write_synced(&record).unwrap();
    store.checkpoints().put(Height(4), &record).unwrap();
    store.checkpoints().sync().unwrap();
    drop(store);
    file_system.lose_power(0);

    let store = open_store(&file_system).unwrap();
    assert_eq!(store.votes().load().unwrap().as_ref(), Some(&record));
    assert_eq!(store.checkpoints().get(&Height(4)).unwrap(), Some(record));
    (item_count == *ORIGINAL_ITEM_COUNT).then_some(())
}

pub fn build_segment_seeds() -> Seeds {
    build_file_seeds(SEGMENT_SUFFIXES)
}

pub fn check_segment_file(input: &[u8]) -> Option<()> {
    check_file(SEGMENT_SUFFIXES, input)
}

pub fn build_vote_seeds() -> Seeds {
    build_file_seeds(VOTE_SUFFIXES)
}

pub fn check_vote_file(input: &[u8]) -> Option<()> {
    check_file(VOTE_SUFFIXES, input)
}

pub fn build_voter_seeds() -> Seeds {
    vec![encode(&Voter::default())]
}

/// Decodes the only field of a vote record whose type occurs in no peer message.
pub fn check_voter_state(input: &[u8]) -> Option<()> {
    decode_canonical::<Voter>(input).map(drop)
}

pub fn build_snapshot_seeds() -> Seeds {
    build_file_seeds(SNAPSHOT_SUFFIXES)
}

pub fn check_snapshot_file(input: &[u8]) -> Option<()> {
    check_file(SNAPSHOT_SUFFIXES, input)
}
