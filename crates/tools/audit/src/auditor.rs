//! Selects the base, shards and heights of each kind of audit.

use std::sync::Arc;

use basalt_api::HeightRange;
use basalt_chain::ChainHead;
use basalt_client::NodeClient;
use basalt_runtime::VerifiedBatch;
use basalt_types::{Height, ShardId};

use crate::backup::Base;
use crate::download::download_base;
use crate::history::Source;
use crate::memory::release_freed_memory;
use crate::pending::list_pending_chunks;
use crate::replay::{Replay, StateSource};
use crate::tasks::run_blocking;
use crate::{AuditError, AuditReport, Backup, MemoryBudget, NodePool, Record, Result};

/// Audits every shard from the genesis, or from the base of `backup`, to the current head.
pub async fn audit_network(
    pool: &Arc<NodePool>,
    backup: Option<Backup>,
    budget: MemoryBudget,
) -> Result<AuditReport> {
    let shards = &Vec::from_iter(pool.spec.iter_shards());
    if let Some(backup) = backup.as_ref().filter(|backup| backup.manifest.shards != *shards) {
        return Err(AuditError::from_shard_mismatch(&backup.manifest.shards, shards));
    }
    let audit_from = |backup: Option<Backup>| async move {
        let min_height = backup.as_ref().map_or(Height(1), |backup| backup.manifest.last_height);
        let target = pool.fetch_head(min_height).await?;
        let mut replay = match &backup {
            Some(backup) => {
                let base = backup.load_base(backup.manifest.get_first_height()).await?;
                build_backup_replay(backup, &base, shards, budget)
            }
            None => Replay {
                base: Arc::new(ChainHead::from_genesis(pool.spec.clone())),
                in_flight: Vec::new(),
                shards,
                states: StateSource::Genesis(pool),
                history: Vec::new(),
                budget,
            },
        };
        replay.history.push((Source::Network(pool.clone()), target.height));
        let (report, _) = replay.audit_history().await?;
        let (first, second) = (report.block_hash, target.compute_hash());
        if first != second {
            return Err(AuditError::Fork { height: target.height, first, second });
        }
        Ok(report)
    };
    match backup {
        Some(backup) => backup.read_with_restarts(|backup| audit_from(Some(backup))).await,
        None => audit_from(None).await,
    }
}

/// Audits the shards and the retention window of one node, from its oldest checkpoint in that window,
/// or else from the start of the window. `pool` must consist of that node's local routes.
pub async fn audit_node(pool: &Arc<NodePool>, budget: MemoryBudget) -> Result<AuditReport> {
    let target = pool.fetch_head(Height(1)).await?;
    let request = |node: NodeClient| async move {
        Ok((node.get_node_status().await?, node.list_checkpoints().await?.heights))
    };
    let (status, checkpoints) =
        pool.fetch_record(Record::Checkpoint(target.height), request).await?;
    let chain_history = status.history.iter().find(|history| history.shard.is_none());
    let base_height = chain_history.filter(|history| history.from_height > Height(1)).map_or(
        Height(0),
        |history| {
            let mut heights = checkpoints.into_iter();
            heights.find(|&height| height >= history.from_height).unwrap_or(history.from_height)
        },
    );
    // The audit reads no earlier height, so only the node can tell what it lacks there.
    for history in status.history {
        if let Some(&HeightRange { first: from_height, last: to_height }) =
            history.missing.first().filter(|gap| gap.first <= base_height)
        {
            return Err(AuditError::IncompleteNode {
                kind: history.kind,
                shard: history.shard,
                from_height,
                to_height,
            });
        }
    }
    let is_stored = |&shard: &ShardId| status.shards.iter().any(|stored| stored.shard == shard);
    let shards: Vec<_> = pool.spec.iter_shards().filter(is_stored).collect();
    let base = download_base(pool, base_height, &shards).await?;
    let replay = Replay {
        base: base.head,
        in_flight: base.in_flight,
        shards: &shards,
        states: StateSource::Node(pool),
        history: vec![(Source::Node(pool.clone()), target.height.max(base_height))],
        budget,
    };
    Ok(replay.audit_history().await?.0)
}

/// Audits the shards and heights of `backup` without a network, and reads all that a restore needs.
pub async fn verify_backup(backup: Backup, budget: MemoryBudget) -> Result<AuditReport> {
    backup.check_lost_shards(&[])?;
    backup.refuse_replaced_heights()?;
    let replay_backup = |backup: Backup| async move {
        let shards = &backup.manifest.shards;
        let base = backup.load_base(backup.manifest.base_height).await?;
        if backup.manifest.get_first_height() < backup.manifest.base_height {
            for group in shards.chunks(budget.count_concurrent_shards(&base.head, shards)) {
                backup.load_states(&base.head, group).await?;
                run_blocking(release_freed_memory).await;
            }
        }
        // A restore may end at any height, whose other pending chunks follow the first base.
        let first_base = backup.load_base(backup.manifest.get_first_height()).await?;
        if first_base.requires_pending_chunks() {
            check_pending_chunks(&backup, shards, &first_base, &first_base.head).await?;
        }
        let (report, head) =
            build_backup_replay(&backup, &first_base, shards, budget).audit_history().await?;
        backup.check_saved_trust(&head)?;
        check_pending_chunks(&backup, shards, &base, &head).await?;
        Ok(report)
    };
    backup.read_with_restarts(replay_backup).await
}

/// Audits `shards` from the newest base of `backup` to its last height, and reads their pending credits.
pub(crate) async fn verify_last_state(backup: &Backup, shards: &[ShardId]) -> Result<()> {
    let base = backup.load_base(backup.manifest.base_height).await?;
    let replay = build_backup_replay(backup, &base, shards, MemoryBudget::default());
    let (_, head) = replay.audit_history().await?;
    check_pending_chunks(backup, shards, &base, &head).await
}

/// Returns the audit of `shards` from `base`, which is one of `backup`, to the backup's last height.
fn build_backup_replay<'a>(
    backup: &'a Backup,
    base: &Base,
    shards: &'a [ShardId],
    budget: MemoryBudget,
) -> Replay<'a> {
    let is_audited = |batch: &&VerifiedBatch| {
        let id = batch.batch().id;
        shards.contains(&id.source) && shards.contains(&id.destination)
    };
    Replay {
        base: base.head.clone(),
        in_flight: base.in_flight.iter().filter(is_audited).cloned().collect(),
        shards,
        states: StateSource::Backup(backup),
        history: vec![(backup.get_source(), backup.manifest.last_height)],
        budget,
    }
}

/// Fails if `backup` cannot supply a batch of `shards` that is in flight at `head` to a restore from `base`.
async fn check_pending_chunks(
    backup: &Backup,
    shards: &[ShardId],
    base: &Base,
    head: &ChainHead,
) -> Result<()> {
    for pending in list_pending_chunks(head, shards) {
        if pending.find_batches(head, &base.in_flight).is_none() {
            pending.read_chunk(&backup.get_source()).await?;
        }
    }
    Ok(())
}
