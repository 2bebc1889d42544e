//! The history indexes of one machine, which a node's gateway would keep.
//!
//! They have their own disk, which loses power at every restart and outlasts a wiped or restored
//! store. Repairs read a copy of the store, so that they find no corruption in place of the scrubber.

use std::{collections::BTreeMap, io, sync::Arc};

use basalt_history::{Coverage, INDEX_WINDOW_HEIGHTS, Lookup, ShardIndex};
use basalt_store::{MemoryFileSystem, ShardStore, Store};
use basalt_types::{ChainSpec, Chunk, Hash, Height, ShardId, TransactionId};

#[derive(Default)]
pub(super) struct Indexes {
    disk: MemoryFileSystem,
    by_shard: BTreeMap<ShardId, ShardIndex>,
}

fn repair_index(index: &ShardIndex, stored: &ShardStore) -> io::Result<()> {
    while index.synchronize(stored.chunks())? {}
    Ok(())
}

impl Indexes {
    fn open_index(&mut self, spec: &Arc<ChainSpec>, stored: &ShardStore) -> &ShardIndex {
        self.by_shard.entry(stored.shard()).or_insert_with(|| {
            let (disk, last_height) = (Arc::new(self.disk.clone()), stored.chunks().get_last_key());
            ShardIndex::open(
                spec.clone(),
                stored.shard(),
                disk,
                last_height.unwrap_or_default(),
                INDEX_WINDOW_HEIGHTS,
            )
            .expect("the disk of the indexes returns no error")
        })
    }

    /// Opens the indexes after a power loss with `seed`, and repairs them from `store`.
    pub fn restart(&mut self, spec: &Arc<ChainSpec>, store: &Store, seed: u64) {
        self.by_shard.clear();
        self.disk.lose_power(seed);
        for stored in store.iter_shards() {
            repair_index(self.open_index(spec, stored), stored).expect("a copy has no faults");
        }
    }

    /// Indexes `chunk`, which the node has just added to `store`.
    pub fn append_chunk(
        &mut self,
        spec: &Arc<ChainSpec>,
        store: &Store,
        chunk: &Chunk,
        transaction_hashes: &[Hash],
    ) {
        if let Some(stored) = store.get_shard(chunk.header.shard) {
            let index = self.open_index(spec, stored);
            index.append_chunk(chunk, transaction_hashes);
            index.seal_full_segment();
        }
    }

    /// Checks that the repaired indexes cover each chunk of `store` through `last_height`, and locate
    /// its transactions and their senders.
    pub fn check_against_store(
        &self,
        spec: &ChainSpec,
        store: &Store,
        last_height: Height,
    ) -> Result<(), String> {
        for (&shard, index) in &self.by_shard {
            let Some(stored) = store.get_shard(shard) else { continue };
            repair_index(index, stored).map_err(|error| error.to_string())?;
            let last_height = last_height.min(*index.get_latest_range().end());
            let chunks = stored.chunks().iter_keys(Height(1)..=last_height);
            for chunk in chunks.filter_map(|height| stored.chunks().get(&height).ok()?) {
                if !is_indexed(spec, Coverage { store: stored, index }, &chunk) {
                    return Err(format!(
                        "has not indexed chunk {} of shard {shard}",
                        chunk.header.height
                    ));
                }
            }
        }
        Ok(())
    }
}

fn is_indexed(spec: &ChainSpec, coverage: Coverage<'_>, Chunk { header, body }: &Chunk) -> bool {
    let (height, index) = (header.height, coverage.index);
    let ids: Vec<TransactionId> = body
        .transactions
        .iter()
        .map(|signed| signed.transaction.compute_id(spec.chain_id()))
        .collect();
    let mut lookups = (0..).zip(index.find_transactions(&ids, height)).zip(&body.outcomes);
    let has_activity = |id: &TransactionId| {
        let (leaf_index, mut is_found) = (id.from.get_leaf_index(spec.shard_count()), false);
        index.visit_activity(leaf_index, height..=height, |_| {
            !std::mem::replace(&mut is_found, true)
        });
        is_found && matches!(coverage.find_account_range(id.from, height, height), Ok(Some(_)))
    };
    lookups.all(|((position, lookup), &outcome)| {
        matches!(lookup, Lookup::Executed(found) if (found.height, found.index, found.outcome) == (height, position, outcome))
    }) && ids.first().into_iter().chain(ids.last()).all(has_activity)
}
