//! The fuzz target of index files. An input is an encoded list of pages, which get valid checksums,
//! followed by bytes that are appended unchanged.

use std::sync::Arc;

use basalt_store::{MemoryFileSystem, ShardStore};
use basalt_types::encoding::{count_encoded_bytes, encode};
use basalt_types::{ChainSpec, Chunk, Height, ShardId, TransactionId};
use borsh::BorshDeserialize;

use super::directory::Directory;
use super::record::{Record, TransactionRecord};
use super::segment::OpenSegment;
use super::table::{CHECKSUM_BYTES, append_page};
use super::{Lookup, ShardIndex, compute_transaction_hashes};

/// One segment leaves at most two gaps and one rewrite, and a fourth call finds none.
const MAX_SYNCHRONIZE_CALLS: usize = 4;

/// Returns the segment of `chunks` as pages and as a file. Each table must have exactly one page.
pub fn build_index_seeds(spec: &ChainSpec, chunks: &[Chunk]) -> Vec<Vec<u8>> {
    let mut segment = OpenSegment::new(*spec.chain_id(), Height(0));
    segment.header.fingerprint_key = [0; 16];
    for chunk in chunks {
        let transaction_hashes = compute_transaction_hashes(chunk, spec.chain_id());
        segment.append_chunk(chunk, &transaction_hashes, spec.shard_count());
    }
    let directory = Directory::new(Arc::new(MemoryFileSystem::new()), "shard", ShardId(0));
    segment.write_file(&directory).unwrap();
    let written = directory.open_file(Height(1)).unwrap();
    let mut file = vec![0; written.get_size().unwrap() as usize];
    written.read_bytes(0, &mut file).unwrap();
    let record_count: usize = chunks.iter().map(|chunk| chunk.body.transactions.len()).sum();
    let (header, tables) = file.split_at(count_encoded_bytes(&segment.header) + CHECKSUM_BYTES);
    let (transactions, activity) =
        tables.split_at(record_count * TransactionRecord::BYTE_COUNT + CHECKSUM_BYTES);
    let pages = [header, transactions, activity].map(|page| &page[..page.len() - CHECKSUM_BYTES]);
    vec![encode(&pages[..]), [&encode(&pages[..0])[..], &file].concat()]
}

/// Searches and then repairs an index whose only file is `input`. Returns `Some` if the file has
/// each of `ids`.
pub fn check_index_file(
    spec: &Arc<ChainSpec>,
    store: &ShardStore,
    ids: &[TransactionId],
    mut input: &[u8],
) -> Option<()> {
    let mut file = Vec::new();
    for page in Vec::<Vec<u8>>::deserialize(&mut input).ok()? {
        append_page(&mut file, &page);
    }
    file.extend_from_slice(input);
    let file_system = Arc::new(MemoryFileSystem::new());
    Directory::new(file_system.clone(), "shard", store.shard())
        .write_file(Height(1), &file)
        .unwrap();

    let last_height = store.chunks().get_last_key().unwrap();
    let index = ShardIndex::open(
        spec.clone(),
        store.shard(),
        file_system,
        last_height,
        super::INDEX_WINDOW_HEIGHTS,
    )
    .unwrap();
    let lookups = index.find_transactions(ids, last_height);
    for id in ids {
        let leaf_index = id.from.get_leaf_index(spec.shard_count());
        index.visit_activity(leaf_index, Height(1)..=last_height, |_| true);
    }
    let is_complete =
        (0..MAX_SYNCHRONIZE_CALLS).any(|_| !index.synchronize(store.chunks()).unwrap());
    assert!(is_complete, "the index has a gap after {MAX_SYNCHRONIZE_CALLS} calls of synchronize");
    lookups.iter().all(|lookup| matches!(lookup, Lookup::Executed(_))).then_some(())
}
