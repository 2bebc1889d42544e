//! Re-executes the chain and checks every rule.
//!
//! Heights are processed in windows. While one window is fetched, the previous one is checked on
//! all cores: each shard executes its chunks in order, and signatures and certificates are
//! verified beside that.

use std::collections::BTreeMap;
use std::io::IsTerminal;
use std::sync::Arc;

use basalt_api::HeightRange;
use basalt_chain::ChainHead;
use basalt_client::NodeClient;
use basalt_runtime::{ChunkContext, ExecutionError, ShardState, VerifiedBatch, derive_batches};
use basalt_types::ed25519::{SignatureClaim, verify_batch};
use basalt_types::{Chunk, Height, ShardId};
use futures::{StreamExt, future::try_join_all};
use rayon::prelude::*;
use tokio::sync::mpsc;

use crate::backup::Base;
use crate::credits::CreditTracker;
use crate::download::{download_base, download_snapshot, download_state_to_memory};
use crate::history::{HeightRecord, Source, count_buffered_heights};
use crate::pending::list_pending_chunks;
use crate::supply::{check_supply, sum_balances};
use crate::tasks::{run_blocking, spawn_task};
use crate::{AuditError, AuditReport, Backup, CurrencySupply, NodePool, Record, Result};

/// Audits every shard from the genesis, or from the base of `backup`, to the current head.
pub async fn audit_network(pool: &Arc<NodePool>, backup: Option<Backup>) -> Result<AuditReport> {
    let shards: Vec<_> = pool.spec.iter_shards().collect();
    if let Some(backup) = backup.as_ref().filter(|backup| backup.manifest.shards != shards) {
        return Err(AuditError::from_shard_mismatch(&backup.manifest.shards, &shards));
    }
    let min_height = backup.as_ref().map_or(Height(1), |backup| backup.manifest.last_height);
    let target = pool.fetch_head(min_height).await?;
    let auditor = match backup {
        Some(backup) => backup.read_with_restarts(Auditor::replay_backup).await?,
        None => Auditor::download_genesis(pool).await?,
    };
    let auditor = auditor.advance(Source::Network(pool.clone()), target.height).await?;
    let (first, second) = (auditor.head.hash(), target.compute_hash());
    if first != second {
        return Err(AuditError::Fork { height: target.height, first, second });
    }
    run_blocking(move || auditor.finish()).await
}

/// Audits the shards and the retention window of one node, from its oldest checkpoint in that window,
/// or else from the start of the window. `pool` must consist of that node's local routes.
pub async fn audit_node(pool: &Arc<NodePool>) -> Result<AuditReport> {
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
    let mut states = Vec::new();
    for shard in shards {
        let summary = base.head.ledger().shards()[shard.as_index()];
        states.push(download_state_to_memory(pool, shard, summary).await?);
    }
    let auditor = run_blocking(move || Auditor::new(base.head, states, base.in_flight)).await?;
    let auditor =
        auditor.advance(Source::Node(pool.clone()), target.height.max(base_height)).await?;
    run_blocking(move || auditor.finish()).await
}

/// Audits the shards and heights of `backup` without a network, and reads all that a restore needs.
pub async fn verify_backup(backup: Backup) -> Result<AuditReport> {
    backup.check_lost_shards(&[])?;
    backup.refuse_replaced_heights()?;
    let replay_backup = |backup: Backup| async move {
        let shards = &backup.manifest.shards;
        let base = backup.load_base(backup.manifest.base_height).await?;
        if backup.manifest.get_first_height() < backup.manifest.base_height {
            backup.load_states(&base, shards).await?;
        }
        // A restore may end at any height, whose other pending chunks follow the first base.
        let first_base = backup.load_base(backup.manifest.get_first_height()).await?;
        if first_base.requires_pending_chunks() {
            check_pending_chunks(&backup, shards, &first_base, &first_base.head).await?;
        }
        let auditor = Auditor::replay_backup(backup.clone()).await?;
        backup.check_saved_epochs().await?;
        check_pending_chunks(&backup, shards, &base, &auditor.head).await?;
        Ok(auditor)
    };
    let auditor = backup.read_with_restarts(replay_backup).await?;
    run_blocking(move || auditor.finish()).await
}

/// Audits `shards` from the newest base of `backup` to its last height, and reads their pending credits.
pub(crate) async fn verify_last_state(backup: &Backup, shards: &[ShardId]) -> Result<()> {
    let base = backup.load_base(backup.manifest.base_height).await?;
    let states = backup.load_states(&base, shards).await?;
    let is_audited = |batch: &&VerifiedBatch| {
        let id = batch.batch().id;
        shards.contains(&id.source) && shards.contains(&id.destination)
    };
    let (head, in_flight) =
        (base.head.clone(), base.in_flight.iter().filter(is_audited).cloned().collect());
    let auditor = run_blocking(move || Auditor::new(head, states, in_flight)).await?;
    let auditor = auditor.advance(backup.get_source(), backup.manifest.last_height).await?;
    check_pending_chunks(backup, shards, &base, &auditor.head).await?;
    run_blocking(move || auditor.finish()).await.map(drop)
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

struct Auditor {
    base_height: Height,
    head: Arc<ChainHead>,
    /// The contexts of the audited heights whose chunks later blocks may include, by height.
    contexts: BTreeMap<Height, ChunkContext>,
    shards: Vec<ShardId>,
    /// The state of each of `shards` at `head`.
    states: Vec<ShardState>,
    credits: CreditTracker,
    chunk_count: u64,
    transaction_count: u64,
}

impl Auditor {
    fn new(
        head: Arc<ChainHead>,
        states: Vec<ShardState>,
        in_flight: Vec<VerifiedBatch>,
    ) -> Result<Self> {
        let shards: Vec<_> = states.iter().map(ShardState::shard).collect();
        let credits = CreditTracker::new(head.ledger(), &shards, &in_flight)?;
        let base_height = head.height();
        let auditor = Self {
            base_height,
            head,
            contexts: BTreeMap::new(),
            shards,
            states,
            credits,
            chunk_count: 0,
            transaction_count: 0,
        };
        // Without proofs of possession, a rogue key could forge aggregate signatures.
        let verify_keys = || auditor.head.spec().genesis().verify_possession_proofs();
        let (keys, supply) = rayon::join(verify_keys, || auditor.check_supply());
        keys?;
        supply.map(|_| auditor)
    }

    async fn download_genesis(pool: &Arc<NodePool>) -> Result<Self> {
        let head = Arc::new(ChainHead::from_genesis(pool.spec.clone()));
        let downloads = pool.spec.iter_shards().map(|shard| {
            spawn_task(download_snapshot(
                pool.clone(),
                shard,
                head.ledger().shards()[shard.as_index()],
            ))
        });
        let states = try_join_all(downloads).await?;
        run_blocking(move || Self::new(head, states, Vec::new())).await
    }

    async fn replay_backup(backup: Backup) -> Result<Self> {
        let base = backup.load_base(backup.manifest.get_first_height()).await?;
        let states = backup.load_states(&base, &backup.manifest.shards).await?;
        let auditor = run_blocking(move || Self::new(base.head, states, base.in_flight)).await?;
        auditor.advance(backup.get_source(), backup.manifest.last_height).await
    }

    async fn advance(mut self, source: Source, last_height: Height) -> Result<Self> {
        let window_size = count_buffered_heights(self.shards.len());
        let (sender, mut receiver) = mpsc::channel(window_size);
        let mut records = source.stream_history(self.head.clone(), last_height, &self.shards);
        let fetcher = spawn_task(async move {
            while let Some(record) = records.next().await
                && sender.send(record).await.is_ok()
            {}
        });
        let mut received = Vec::new();
        while receiver.recv_many(&mut received, window_size).await > 0 {
            let window = received.drain(..).collect::<Result<Vec<_>>>()?;
            self = run_blocking(move || self.check_window(&window).map(|()| self)).await?;
            if std::io::stderr().is_terminal() {
                eprint!("height {} of {last_height}\r", self.head.height());
            }
        }
        fetcher.await;
        assert_eq!(self.head.height(), last_height, "the history ended without an error");
        Ok(self)
    }

    fn check_window(&mut self, window: &[HeightRecord]) -> Result<()> {
        self.contexts.retain(|&height, _| self.head.is_includable_later(height));
        let contexts =
            window.iter().map(|record| (record.head.height(), record.parent.get_chunk_context()));
        self.contexts.extend(contexts);
        let (executions, certificates) = rayon::join(
            || {
                self.states
                    .par_iter_mut()
                    .map(|state| execute_chunks(state, &self.contexts, window))
                    .collect::<Result<Vec<_>>>()
            },
            || window.par_iter().try_for_each(verify_certificates),
        );
        certificates?;
        let spec = self.head.spec();
        let outgoing = executions?.into_par_iter().flatten().map(|(chunk, claims)| {
            if !claims.is_empty() && !verify_batch(&claims) {
                return Err(build_chunk_error(chunk, ExecutionError::InvalidSignature));
            }
            Ok((chunk.header.height, derive_batches(spec, chunk)))
        });
        for (height, batches) in outgoing.collect::<Result<Vec<_>>>()? {
            batches.into_iter().for_each(|batch| self.credits.record_debit(height, batch));
        }
        for record in window {
            self.head = record.head.clone();
            for Chunk { header, body } in &record.chunks {
                body.incoming
                    .iter()
                    .try_for_each(|batch| self.credits.record_credit(header.height, batch))?;
                self.chunk_count += 1;
                self.transaction_count += body.transactions.len() as u64;
            }
            self.credits.check_delays(self.head.ledger())?;
        }
        Ok(())
    }

    /// Checks that balances and credits in flight sum to the supply, if every shard is audited.
    fn check_supply(&self) -> Result<Vec<CurrencySupply>> {
        let genesis = self.head.spec().genesis();
        if self.shards.len() < genesis.shards.len() {
            return Ok(Vec::new());
        }
        let shard_sums: Vec<_> =
            self.states.par_iter().map(|state| sum_balances(&self.head, state)).collect();
        check_supply(&self.head, &shard_sums, self.credits.iter_unapplied(self.head.ledger()))
    }

    fn finish(self) -> Result<AuditReport> {
        self.credits.check_inboxes(self.head.ledger())?;
        let supply = self.check_supply()?;
        // Freeing tens of millions of accounts takes seconds on one core.
        self.states.into_par_iter().for_each(drop);
        Ok(AuditReport {
            chain_id: *self.head.spec().chain_id(),
            from_height: self.base_height,
            to_height: self.head.height(),
            block_hash: self.head.hash(),
            shards: self.shards,
            chunk_count: self.chunk_count,
            transaction_count: self.transaction_count,
            credits: self.credits.totals,
            supply,
        })
    }
}

fn verify_certificates(record: &HeightRecord) -> Result<()> {
    let result = record.parent.verify_signatures(&record.finalized.block);
    result.map_err(|error| AuditError::InvalidBlock {
        height: record.head.height(),
        error: error.into(),
    })
}

fn build_chunk_error(Chunk { header, .. }: &Chunk, error: ExecutionError) -> AuditError {
    AuditError::InvalidChunk { shard: header.shard, height: header.height, error: error.into() }
}

/// Applies the shard's chunks in `window` to `state`. Returns each with its unverified signatures.
fn execute_chunks<'a>(
    state: &mut ShardState,
    contexts: &BTreeMap<Height, ChunkContext>,
    window: &'a [HeightRecord],
) -> Result<Vec<(&'a Chunk, Vec<SignatureClaim>)>> {
    let mut executed = Vec::new();
    for HeightRecord { parent, chunks, .. } in window {
        let Ok(index) = chunks.binary_search_by_key(&state.shard(), |chunk| chunk.header.shard)
        else {
            continue;
        };
        let chunk = &chunks[index];
        let result = match contexts.get(&chunk.header.get_execution_height()) {
            Some(context) => state.audit_execution(context, chunk),
            // The chunk executed at or below the base, so the recipients of that time are unknown.
            None => state.replay_execution(parent.spec(), chunk),
        };
        let (update, claims) = result.map_err(|error| build_chunk_error(chunk, error))?;
        state.commit(update);
        executed.push((chunk, claims));
    }
    Ok(executed)
}
