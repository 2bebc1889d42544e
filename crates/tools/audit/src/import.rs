//! Copies history from a backup or from other nodes into the store of a stopped node.
//!
//! Every record is authenticated before it is written. Intact records stay, so repeating a copy is
//! safe, and repairs corrupt ones.

use std::{collections::BTreeMap, pin::pin, sync::Arc};

use basalt_chain::ChainHead;
use basalt_protocol::ProtocolConfig;
use basalt_runtime::{ShardState, derive_deliveries};
use basalt_store::{ShardStore, Store};
use basalt_types::encoding::encode;
use basalt_types::{ChainSpec, CreditDetails, Height, ShardId};
use futures::{Stream, StreamExt, TryStreamExt, future::join_all, stream, stream::TryChunksError};

use crate::backup::Base;
use crate::continuity::check_common_block;
use crate::download::{download_base, download_state};
use crate::history::{
    HeightRecord, Source, count_buffered_heights, get_shard_store, put_missing, sync_history,
};
use crate::tasks::{count_cores, run_blocking, spawn_task};
use crate::{AuditError, NodePool, Result};

/// Copies the history from `first_height` to the head from `pool`, and returns the head's height.
pub async fn import_history(
    pool: &Arc<NodePool>,
    store: &Arc<Store>,
    config: &ProtocolConfig,
    first_height: Height,
) -> Result<Height> {
    let last_height = pool.fetch_head(first_height.max(Height(1))).await?.height;
    let source_shards: Vec<_> = pool.spec.iter_shards().collect();
    let (source, names) = (Source::Network(pool.clone()), ["the home", "the source"]);
    let compare_heights = |heights| check_common_block(&pool.spec, store, &source, heights, names);
    if !compare_heights(first_height..=last_height).await? {
        match compare_heights(Height(1)..=first_height).await {
            Ok(_) | Err(AuditError::Unavailable { .. }) => {}
            Err(error) => return Err(error),
        }
    }
    let base = &download_base(pool, first_height, &source_shards).await?;
    // The state comes first, because the source may prune it during a long copy.
    let downloads = stream::iter(store.iter_shards().map(ShardStore::shard)).map(|shard| {
        download_state(pool, store, shard, base.head.ledger().shards()[shard.as_index()])
    });
    let states = downloads.buffered(count_cores()).try_collect().await?;
    let copy = HistoryCopy {
        source,
        source_shards: &source_shards,
        store,
        config,
        last_height,
        skips_damaged_chunks: false,
    };
    copy.copy_records(base).await?;
    copy.write_snapshots(base, states, last_height).await.map(|()| last_height)
}

pub(crate) struct HistoryCopy<'a> {
    pub source: Source,
    /// The shards to read. Those that `store` lacks supply the transfers behind its credits.
    pub source_shards: &'a [ShardId],
    pub store: &'a Arc<Store>,
    /// The settings of the node, which determine the heights of checkpoints and snapshots.
    pub config: &'a ProtocolConfig,
    /// The last height to copy.
    pub last_height: Height,
    /// Whether the copy continues past a backup's damaged chunks of the shards of `store`.
    pub skips_damaged_chunks: bool,
}

impl HistoryCopy<'_> {
    /// Writes the snapshots that the node keeps from `base`, with its shard `states`, through
    /// `last_height`. It follows [`Self::copy_records`], so that no state is ahead of the blocks.
    pub async fn write_snapshots(
        &self,
        base: &Base,
        states: Vec<ShardState>,
        last_height: Height,
    ) -> Result<()> {
        let first_height =
            base.head.height().max(self.config.get_retention_start(self.last_height));
        let window_blocks = self.config.get_retention().get_snapshot_window_blocks() as usize;
        let heights = (first_height.0..=last_height.0).step_by(window_blocks).map(Height);
        let writes = stream::iter(states).map(|state| {
            let (store, spec, heights) =
                (self.store.clone(), base.head.spec().clone(), heights.clone());
            run_blocking(move || write_snapshots(&store, &spec, state, heights))
        });
        writes.buffer_unordered(count_cores()).try_collect().await
    }

    /// Yields each group of heights only once its last block is linked, because a block that retired
    /// keys have forged fails only at its successor, and would by then have replaced the node's own.
    fn stream_final_records(&self, base: &Base) -> impl Stream<Item = Result<HeightRecord>> {
        let is_required =
            |shard| self.store.get_shard(shard).is_some() && !self.skips_damaged_chunks;
        let (required_shards, other_shards): (Vec<_>, Vec<_>) =
            self.source_shards.iter().partition(|&&shard| is_required(shard));
        let source = self.source.clone();
        let records = source.stream_history(base.head.clone(), self.last_height, &required_shards);
        let add_chunks = move |record| {
            spawn_task(add_source_chunks(source.clone(), record, other_shards.clone()))
        };
        let records = records
            .map_ok(add_chunks)
            .map(|task| async move { task?.await })
            .buffered(count_buffered_heights(self.source_shards.len()));
        let groups = records.try_chunks(count_buffered_heights(self.source_shards.len()));
        let verify_group = move |group| async move {
            // The heights before a failure are copied too.
            let (group, error): (Vec<HeightRecord>, _) = match group {
                Ok(group) => (group, None),
                Err(TryChunksError(group, error)) => (group, Some(error)),
            };
            if let (Source::Network(pool), Some(last)) = (&self.source, group.last()) {
                pool.verify_final_head(&last.head).await?;
            }
            Result::Ok(stream::iter(group.into_iter().map(Ok).chain(error.map(Err))))
        };
        groups.then(verify_group).try_flatten()
    }

    /// Durably copies `base` and the following heights, and returns the chain at the last one.
    pub async fn copy_records(&self, base: &Base) -> Result<Arc<ChainHead>> {
        let (store, spec) = (self.store, base.head.spec());
        // A node opens only with the proof of every epoch through its head.
        let proofs = spec.list_epoch_proofs(0, usize::MAX).into_iter();
        for proof in proofs.filter(|proof| proof.last_header.header.height <= self.last_height) {
            put_missing(store.epoch_proofs(), proof.last_header.header.height, &proof)?;
        }
        store.epoch_proofs().sync()?;
        if let Some(finalized) = &base.finalized {
            put_missing(store.blocks(), base.head.height(), finalized)?;
            put_missing(store.checkpoints(), base.head.height(), &encode(base.head.state()))?;
        }
        let deliveries = base.in_flight.iter().map(|batch| batch.delivery());
        let mut in_flight: BTreeMap<_, _> =
            deliveries.map(|delivery| (delivery.id, delivery.transfers.clone())).collect();
        let mut records = pin!(self.stream_final_records(base));
        let mut head = base.head.clone();
        while let Some(record) = records.try_next().await? {
            let height = record.head.height();
            record.write(store)?;
            if height.0 % self.config.snapshot_interval_blocks == 0 {
                put_missing(store.checkpoints(), height, &encode(record.head.state()))?;
            }
            let deliveries = record.chunks.iter().flat_map(|chunk| derive_deliveries(spec, chunk));
            let deliveries = deliveries.filter(|delivery| {
                let destination = delivery.id.destination;
                store.get_shard(destination).is_some() && self.source_shards.contains(&destination)
            });
            in_flight.extend(deliveries.map(|delivery| (delivery.id, delivery.transfers)));
            for chunk in &record.chunks {
                let batches: Vec<_> = chunk
                    .body
                    .incoming
                    .iter()
                    .filter_map(|batch| match chunk.header.find_partial_batch(batch.id) {
                        Some(_) => in_flight.get(&batch.id).cloned(),
                        None => in_flight.remove(&batch.id),
                    })
                    .collect();
                // The node requests the details from other source shards by itself.
                if let Some(stored) = store.get_shard(chunk.header.shard)
                    && batches.len() == chunk.body.incoming.len()
                {
                    put_missing(stored.credit_details(), height, &CreditDetails { batches })?;
                }
            }
            head = record.head;
        }
        sync_history(store).await.map(|()| head)
    }
}

/// Adds the chunks of `shards` to `record`. Damage to one of them in a backup leaves a gap,
/// also in the transfers behind its credits, and does not end the copy.
async fn add_source_chunks(
    source: Source,
    mut record: HeightRecord,
    shards: Vec<ShardId>,
) -> Result<HeightRecord> {
    let included = shards.iter().filter_map(|&shard| record.finalized.block.body.find_chunk(shard));
    let fetches = included.map(|chunk| source.clone().fetch_included_chunk(chunk.header.clone()));
    for result in join_all(fetches).await {
        match result {
            Err(error) if error.is_backup_damage() => eprintln!("warning: {error}"),
            result => record.chunks.push(result?),
        }
    }
    record.chunks.sort_by_key(|chunk| chunk.header.shard);
    Ok(record)
}

/// Replays the stored chunks from `state`, and writes a snapshot at each of `heights`.
fn write_snapshots(
    store: &Store,
    spec: &ChainSpec,
    mut state: ShardState,
    heights: impl Iterator<Item = Height>,
) -> Result<()> {
    let stored = get_shard_store(store, state.shard());
    let mut written = None;
    for height in heights {
        stored.replay_chunks(spec, &mut state, height)?;
        if written.replace(state.summary()) != Some(state.summary()) {
            stored.snapshots().write(&state.freeze())?;
        }
    }
    Ok(())
}
