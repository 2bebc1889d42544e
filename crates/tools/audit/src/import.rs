//! Copies history from a backup or from other nodes into the store of a stopped node.
//!
//! Every record is authenticated before it is written. Intact records stay, so repeating a copy is
//! safe, and repairs corrupt ones.

use std::{collections::BTreeMap, pin::pin, sync::Arc};

use basalt_protocol::ProtocolConfig;
use basalt_runtime::{ShardState, derive_deliveries};
use basalt_store::{ShardStore, Store};
use basalt_types::encoding::encode;
use basalt_types::{ChainSpec, CreditDetails, Height, ShardId};
use futures::{Stream, StreamExt, TryStreamExt, stream};

use crate::backup::Base;
use crate::download::{download_base, download_state};
use crate::history::{
    HeightRecord, Source, count_buffered_heights, get_shard_store, put_missing, sync_history,
};
use crate::tasks::{count_cores, run_blocking};
use crate::{NodePool, Result};

/// Copies the history from `first_height` to the head from `pool`, and returns the head's height.
pub async fn import_history(
    pool: &Arc<NodePool>,
    store: &Arc<Store>,
    config: &ProtocolConfig,
    first_height: Height,
) -> Result<Height> {
    let last_height = pool.fetch_head(first_height.max(Height(1))).await?.height;
    let source_shards: Vec<_> = pool.spec.iter_shards().collect();
    let base = &download_base(pool, first_height, &source_shards).await?;
    // The state comes first, because the source may prune it during a long copy.
    let downloads = stream::iter(store.iter_shards().map(ShardStore::shard)).map(|shard| {
        download_state(pool, store, shard, base.head.ledger().shards()[shard.as_index()])
    });
    let states = downloads.buffered(count_cores()).try_collect().await?;
    let copy = HistoryCopy {
        source: Source::Network(pool.clone()),
        source_shards: &source_shards,
        store,
        config,
    };
    copy.copy_range(base, states, last_height).await.map(|()| last_height)
}

pub(crate) struct HistoryCopy<'a> {
    pub source: Source,
    /// The shards to read. Those that `store` lacks supply the transfers behind its credits.
    pub source_shards: &'a [ShardId],
    pub store: &'a Arc<Store>,
    /// The settings of the node, which determine the heights of checkpoints and snapshots.
    pub config: &'a ProtocolConfig,
}

impl HistoryCopy<'_> {
    /// Durably copies `base`, its shard `states`, and the following heights through `last_height`.
    pub async fn copy_range(
        &self,
        base: &Base,
        states: Vec<ShardState>,
        last_height: Height,
    ) -> Result<()> {
        self.copy_records(base, last_height).await?;
        // Snapshots come last, so that a node never loads a state that is ahead of its blocks.
        let window_blocks = self.config.get_snapshot_window_blocks() as usize;
        let heights = (base.head.height().0..=last_height.0).step_by(window_blocks).map(Height);
        let writes = stream::iter(states).map(|state| {
            let (store, spec, heights) =
                (self.store.clone(), base.head.spec().clone(), heights.clone());
            run_blocking(move || write_snapshots(&store, &spec, state, heights))
        });
        writes.buffer_unordered(count_cores()).try_collect().await
    }

    /// Yields each group of heights only once its last block is linked, because a block that retired
    /// keys have forged fails only at its successor, and would by then have replaced the node's own.
    fn stream_final_records(
        &self,
        base: &Base,
        last_height: Height,
    ) -> impl Stream<Item = Result<HeightRecord>> {
        let records =
            self.source.stream_history(base.head.clone(), last_height, self.source_shards);
        let groups = records.try_chunks(count_buffered_heights(self.source_shards.len()));
        let verify_group = move |group: Vec<HeightRecord>| async move {
            if let (Source::Network(pool), Some(last)) = (&self.source, group.last()) {
                pool.verify_final_head(&last.head).await?;
            }
            Ok(stream::iter(group).map(Ok))
        };
        groups.map_err(|error| error.1).and_then(verify_group).try_flatten()
    }

    async fn copy_records(&self, base: &Base, last_height: Height) -> Result<()> {
        let (store, spec) = (self.store, base.head.spec());
        // A node opens only with the proof of every epoch through its head.
        for proof in spec.list_epoch_proofs(0, usize::MAX) {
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
        let mut records = pin!(self.stream_final_records(base, last_height));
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
        }
        sync_history(store).await
    }
}

/// Replays the stored chunks from `state`, and writes a snapshot at each of `heights`.
fn write_snapshots(
    store: &Store,
    spec: &ChainSpec,
    mut state: ShardState,
    heights: impl Iterator<Item = Height>,
) -> Result<()> {
    let stored = get_shard_store(store, state.shard());
    for height in heights {
        stored.replay_chunks(spec, &mut state, height)?;
        stored.snapshots().write(&state.freeze())?;
    }
    Ok(())
}
