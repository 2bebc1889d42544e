//! An authenticated stream of blocks with their chunks, from the network or from a backup.

use std::sync::Arc;

use basalt_chain::ChainHead;
use basalt_client::NodeClient;
use basalt_store::{RecordLog, ShardStore, Store};
use basalt_types::{
    ChainSpec, Chunk, ChunkBody, ChunkHeader, ChunkPointer, FinalizedBlock, Height, ShardId,
};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::{ready, try_join_all};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};

use crate::node_pool::reject_response;
use crate::tasks::{run_blocking, spawn_task};
use crate::{AuditError, NodePool, Record, Result};

/// Number of blocks that are fetched ahead of their chunks.
const MAX_PREFETCHED_BLOCKS: usize = 128;
/// Number of chunks that are fetched ahead of the consumer.
const MAX_PREFETCHED_CHUNKS: usize = 1024;
/// Number of heights that are fetched ahead of the consumer, however few shards there are.
const MAX_PREFETCHED_HEIGHTS: usize = 64;

/// Returns the number of heights with `shard_count` chunks each that fit the prefetch limits.
pub(crate) fn count_buffered_heights(shard_count: usize) -> usize {
    (MAX_PREFETCHED_CHUNKS / shard_count.max(1)).clamp(1, MAX_PREFETCHED_HEIGHTS)
}

/// A finalized block that continues the chain, and its chunks of the selected shards.
pub(crate) struct HeightRecord {
    pub parent: Arc<ChainHead>,
    pub head: Arc<ChainHead>,
    pub finalized: FinalizedBlock,
    /// In shard order.
    pub chunks: Vec<Chunk>,
}

impl HeightRecord {
    /// Puts the block, and the chunks of the shards of `store`, into it without syncing.
    pub fn write(&self, store: &Store) -> Result<()> {
        let height = self.head.height();
        for chunk in &self.chunks {
            if let Some(stored) = store.get_shard(chunk.header.shard) {
                put_missing(stored.chunks(), height, chunk)?;
            }
        }
        put_missing(store.blocks(), height, &self.finalized)
    }
}

/// Puts `value` unless `log` has it at `height`. A failed run may have left a forged record there.
pub(crate) fn put_missing<V: BorshSerialize + BorshDeserialize + PartialEq>(
    log: &RecordLog<Height, V>,
    height: Height,
    value: &V,
) -> Result<()> {
    if log.get(&height)?.as_ref() != Some(value) {
        log.put(height, value)?;
    }
    Ok(())
}

/// Returns the data of `shard`, for which `store` must be open.
pub(crate) fn get_shard_store(store: &Store, shard: ShardId) -> &ShardStore {
    store.get_shard(shard).expect("the store is open for every selected shard")
}

/// Makes the finalized records of `store` durable. The syncs are concurrent, so that
/// the file system can combine them.
pub(crate) async fn sync_history(store: &Arc<Store>) -> Result<()> {
    let shards: Vec<_> = store.iter_shards().map(ShardStore::shard).collect();
    let syncs = shards.into_iter().map(|shard| {
        let store = store.clone();
        run_blocking(move || {
            let stored = get_shard_store(&store, shard);
            stored.chunks().sync().and_then(|()| stored.credit_details().sync())
        })
    });
    try_join_all(syncs).await?;
    let store = store.clone();
    Ok(run_blocking(move || store.blocks().sync().and_then(|()| store.checkpoints().sync()))
        .await?)
}

type Verification<T> = std::result::Result<T, String>;

fn verify_block(
    spec: &ChainSpec,
    height: Height,
    finalized: FinalizedBlock,
) -> Verification<FinalizedBlock> {
    let header = &finalized.block.header;
    if header.height != height || header.body_hash != finalized.block.body.compute_hash() {
        return Err("the block has another height, or a body that does not match body_hash".into());
    }
    spec.verify_commit(header, &finalized.commit).map_err(|error| error.to_string())?;
    Ok(finalized)
}

/// Checks that `chunk` is the one that `pointer` refers to.
pub(crate) fn verify_chunk(pointer: ChunkPointer, chunk: Chunk) -> Verification<Chunk> {
    let is_authentic = chunk.header.compute_pointer() == pointer
        && chunk.header.body_hash == chunk.body.compute_hash();
    if is_authentic {
        Ok(chunk)
    } else {
        Err(format!("the chunk does not match the hash {}", pointer.hash))
    }
}

/// An untrusted origin of blocks and chunks.
#[derive(Clone)]
pub(crate) enum Source {
    Network(Arc<NodePool>),
    /// One node under audit, which must serve even the chunks that follow from their headers.
    Node(Arc<NodePool>),
    Backup(Arc<Store>),
}

fn verify_stored<S, T>(
    record: Record,
    stored: Option<S>,
    verify: impl FnOnce(S) -> Verification<T>,
) -> Result<T> {
    let stored = stored.ok_or_else(|| AuditError::from_missing_record(record))?;
    verify(stored).map_err(|cause| AuditError::CorruptBackup { record, cause })
}

impl Source {
    /// Returns the block at `height`, authenticated by its commit.
    pub async fn fetch_block(&self, spec: &ChainSpec, height: Height) -> Result<FinalizedBlock> {
        let (record, verify) = (Record::Block(height), |block| verify_block(spec, height, block));
        let request = |node: NodeClient| async move {
            verify(node.get_block(height).await?).map_err(reject_response)
        };
        match self {
            Self::Network(pool) | Self::Node(pool) => pool.fetch_record(record, request).await,
            Self::Backup(store) => verify_stored(record, store.blocks().get(&height)?, verify),
        }
    }

    /// Like [`Self::fetch_block`], for a caller that does not link the block to a later one itself.
    pub async fn fetch_final_block(
        &self,
        spec: &ChainSpec,
        height: Height,
    ) -> Result<FinalizedBlock> {
        let finalized = self.fetch_block(spec, height).await?;
        if let Self::Network(pool) | Self::Node(pool) = self {
            pool.verify_final_header(&finalized.block.header).await?;
        }
        Ok(finalized)
    }

    /// Returns the result of `verify` for the first copy of a chunk that it accepts.
    pub async fn fetch_chunk_with<T>(
        &self,
        shard: ShardId,
        height: Height,
        verify: impl Fn(Chunk) -> Verification<T>,
    ) -> Result<T> {
        let (record, verify) = (Record::Chunk(shard, height), &verify);
        let request = |node: NodeClient| async move {
            verify(node.get_chunk(shard, height).await?).map_err(reject_response)
        };
        match self {
            Self::Network(pool) | Self::Node(pool) => pool.fetch_record(record, request).await,
            Self::Backup(store) => {
                verify_stored(record, get_shard_store(store, shard).chunks().get(&height)?, verify)
            }
        }
    }

    /// Returns the chunk that the authentic `pointer` refers to.
    pub async fn fetch_chunk(&self, shard: ShardId, pointer: ChunkPointer) -> Result<Chunk> {
        self.fetch_chunk_with(shard, pointer.height, |chunk| verify_chunk(pointer, chunk)).await
    }

    /// Returns the chunk with the authentic `header`.
    pub async fn fetch_included_chunk(self, header: ChunkHeader) -> Result<Chunk> {
        let body = ChunkBody::default();
        if header.body_hash == body.compute_hash() && !matches!(self, Self::Node(_)) {
            return Ok(Chunk { header, body });
        }
        spawn_task(async move { self.fetch_chunk(header.shard, header.compute_pointer()).await })
            .await
    }

    /// Applies the blocks after `head` through `last_height`.
    pub async fn advance_head(
        &self,
        head: Arc<ChainHead>,
        last_height: Height,
    ) -> Result<Arc<ChainHead>> {
        let records = self.stream_history(head.clone(), last_height, &[]);
        records.try_fold(head, |_, record| ready(Ok(record.head))).await
    }

    /// Yields every height after `head` through `last_height`, with the chunks of the ascending
    /// `shards`. Checks every block rule except the signatures in the body, and executes no chunk.
    pub fn stream_history(
        &self,
        mut head: Arc<ChainHead>,
        last_height: Height,
        shards: &[ShardId],
    ) -> BoxStream<'static, Result<HeightRecord>> {
        let (source, spec) = (self.clone(), head.spec().clone());
        let blocks = stream::iter(head.height().next().0..=last_height.0).map(move |height| {
            let (source, spec) = (source.clone(), spec.clone());
            spawn_task(async move { source.fetch_block(&spec, Height(height)).await })
        });
        let mut link_block = move |finalized: FinalizedBlock| {
            let height = finalized.block.header.height;
            let next = head.apply_block(&finalized.block);
            let next = next.and_then(|next| next.record_epoch(&finalized).map(|()| next));
            let next =
                next.map_err(|error| AuditError::InvalidBlock { height, error: error.into() })?;
            let parent = std::mem::replace(&mut head, Arc::new(next));
            Ok(HeightRecord { parent, head: head.clone(), finalized, chunks: Vec::new() })
        };
        let (source, shards, height_count) =
            (self.clone(), shards.to_vec(), count_buffered_heights(shards.len()));
        let add_chunks = move |record: HeightRecord| {
            let included =
                shards.iter().filter_map(|&shard| record.finalized.block.body.find_chunk(shard));
            let chunks = try_join_all(
                included.map(|chunk| source.clone().fetch_included_chunk(chunk.header.clone())),
            );
            spawn_task(async move { Ok(HeightRecord { chunks: chunks.await?, ..record }) })
        };
        let records =
            blocks.buffered(MAX_PREFETCHED_BLOCKS).and_then(move |block| ready(link_block(block)));
        // `try_buffered` would yield an error before the heights that precede it.
        records
            .map_ok(add_chunks)
            .map(|task| async move { task?.await })
            .buffered(height_count)
            .boxed()
    }
}
