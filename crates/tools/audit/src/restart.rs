//! The backups from which a restart continues the chain.
//!
//! A shard whose state or pending credits are missing at the restart's height never runs again, so both
//! the proposer and each node read all of that before anything changes.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

use basalt_chain::ChainHead;
use basalt_protocol::ProtocolConfig;
use basalt_store::{ShardStore, Store};
use basalt_types::{ChainSpec, Height, ShardId};

use crate::auditor::verify_last_state;
use crate::pending::{PendingChunk, list_pending_chunks};
use crate::{AuditError, Backup, DamagedRecords, Record, Result, restore_backup};

/// Backups of any shards that all end with one block, and can restore their shards there.
pub struct RestartBackups {
    backups: Vec<Backup>,
    head: Arc<ChainHead>,
}

impl RestartBackups {
    /// Verifies the backups in `directories` at `height`, or else at the last height that all of them have.
    /// Of their shards, it reads those for which `is_needed` holds, and fails if one of these is absent.
    pub async fn verify(
        directories: &[PathBuf],
        spec: &Arc<ChainSpec>,
        height: Option<Height>,
        is_needed: impl Fn(&ChainHead, ShardId) -> bool,
    ) -> Result<Self> {
        let opened = directories.iter().map(|directory| Backup::open(directory, spec.clone()));
        let opened = opened.collect::<Result<Vec<_>>>()?;
        let height = height.or(opened.iter().map(|backup| backup.manifest.last_height).min());
        let (mut backups, mut head) = (Vec::new(), None::<Arc<ChainHead>>);
        for backup in opened {
            let backup = backup.limit_height(height)?;
            let last_head = backup.load_last_head().await?;
            let (first, second) = (head.get_or_insert(last_head.clone()).hash(), last_head.hash());
            if first != second {
                return Err(AuditError::Fork { height: last_head.height(), first, second });
            }
            backups.push(backup);
        }
        let head = head.expect("the caller names at least one backup");
        let mut missing =
            Vec::from_iter(spec.iter_shards().filter(|&shard| is_needed(&head, shard)));
        for backup in &backups {
            let shards = missing.extract_if(.., |shard| backup.manifest.shards.contains(shard));
            let shards = Vec::from_iter(shards);
            if !shards.is_empty() {
                verify_last_state(backup, &shards).await?;
            }
        }
        if !missing.is_empty() {
            let missing = missing.iter().map(|shard| shard.0).collect();
            return Err(AuditError::UnsavedShards { missing });
        }
        Ok(Self { backups, head })
    }

    /// The chain at the last kept height.
    pub fn head(&self) -> &Arc<ChainHead> {
        &self.head
    }

    /// Returns the height from which all of the backups are complete.
    pub fn get_first_height(&self) -> Height {
        let heights = self.backups.iter().map(|backup| backup.manifest.get_first_height());
        heights.max().unwrap_or_default()
    }

    /// Copies the chain and the shards of `store`, as a node with `config` retains them. After
    /// [`AuditError::IncompleteRestore`] the node can run, because `verify` has read all that the chain needs.
    pub async fn restore_store(&self, store: &Arc<Store>, config: &ProtocolConfig) -> Result<()> {
        let mut missing = Vec::from_iter(store.iter_shards().map(ShardStore::shard));
        let (needs_only_blocks, mut damage) = (missing.is_empty(), DamagedRecords::default());
        for backup in &self.backups {
            let shard_count = missing.len();
            missing.retain(|shard| !backup.manifest.shards.contains(shard));
            if missing.len() == shard_count && !needs_only_blocks {
                continue;
            }
            match restore_backup(backup, store, config).await {
                // Another backup has those shards.
                Err(AuditError::MissingShards { .. }) => {}
                result @ Err(AuditError::IncompleteRestore(_)) => {
                    drop(damage.record_result(result)?)
                }
                result => drop(result?),
            }
        }
        damage.record_result(self.copy_foreign_chunks(store).await)?;
        damage.into_result()
    }

    /// Stores the chunks with credits in flight from the shards that `store` lacks, as if its node had
    /// endorsed them. The restart has discarded the endorsers' copies, so their destinations would
    /// otherwise wait for the source's replicas.
    async fn copy_foreign_chunks(&self, store: &Store) -> Result<()> {
        let (spec, mut damage) = (self.head.spec(), DamagedRecords::default());
        let mut unsaved = BTreeSet::new();
        let shards = spec.iter_shards().filter(|&shard| store.get_shard(shard).is_none());
        for PendingChunk { height, shard, .. } in
            list_pending_chunks(&self.head, &Vec::from_iter(shards))
        {
            let mut backups = self.backups.iter();
            let Some(backup) = backups.find(|one| one.manifest.shards.contains(&shard)) else {
                unsaved.insert(shard.0);
                continue;
            };
            let source = backup.get_source();
            let read_chunk = async {
                let finalized = source.fetch_block(spec, height).await?;
                let included = finalized.block.body.find_chunk(shard);
                let error = AuditError::from_missing_record(Record::Chunk(shard, height));
                let included = included.ok_or(error)?;
                let chunk = source.clone().fetch_included_chunk(included.header.clone()).await?;
                Ok((included.to_endorsed_header().compute_pointer(), chunk))
            };
            if let Some((pointer, mut chunk)) = damage.record_result(read_chunk.await)? {
                chunk.header.remove_delay();
                store.endorsed_chunks().put((shard, pointer), &chunk)?;
            }
        }
        if !unsaved.is_empty() {
            eprintln!(
                "warning: no --dir has the shards {unsaved:?}, whose credits are in flight. Their destinations \
                 need a running node that has joined with those backups"
            );
        }
        store.endorsed_chunks().sync()?;
        damage.into_result()
    }
}
