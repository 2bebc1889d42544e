//! Re-executes the chain in passes that each fit the memory budget, and checks every rule.
//!
//! The first pass reads the chunks of all audited shards. It checks the certificates, and follows every
//! credit at every height, which needs no shard state. Each pass executes as many shards as fit, so a small
//! ledger needs only the first. A later pass reads the blocks and its own shards' chunks again, and must
//! end at the same block hash, which commits to all that the first pass has read.
//!
//! Heights are processed in windows. While one window is fetched, the previous one is checked on
//! all cores: each shard executes its chunks in order, and signatures and certificates are
//! verified beside that.

use std::collections::BTreeMap;
use std::io::IsTerminal;
use std::sync::Arc;

use basalt_chain::ChainHead;
use basalt_runtime::{
    ChunkContext, ExecutionError, InboxEntry, ShardState, VerifiedBatch, derive_batches,
};
use basalt_types::ed25519::{SignatureClaim, verify_batch};
use basalt_types::{Chunk, Credit, Height, ShardId};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use rayon::prelude::*;
use tokio::sync::mpsc;

use crate::credits::CreditTracker;
use crate::download::{download_snapshot, download_state_to_memory};
use crate::history::{HeightRecord, Source, count_buffered_heights};
use crate::memory::{estimate_state_bytes, release_freed_memory};
use crate::supply::{ShardSums, check_supply, sum_balances};
use crate::tasks::{run_blocking, spawn_task};
use crate::{AuditError, AuditReport, Backup, MemoryBudget, NodePool, Result};

/// The origin of the shard states at the base.
pub(crate) enum StateSource<'a> {
    Genesis(&'a Arc<NodePool>),
    Node(&'a Arc<NodePool>),
    Backup(&'a Backup),
}

impl StateSource<'_> {
    async fn load_states(
        &self,
        base: &Arc<ChainHead>,
        shards: &[ShardId],
    ) -> Result<Vec<ShardState>> {
        let summaries =
            shards.iter().map(|&shard| (shard, base.ledger().shards()[shard.as_index()]));
        let summaries = Vec::from_iter(summaries);
        match *self {
            Self::Genesis(pool) => {
                let download =
                    |(shard, summary)| spawn_task(download_snapshot(pool.clone(), shard, summary));
                try_join_all(summaries.into_iter().map(download)).await
            }
            Self::Node(pool) => {
                let download = |(shard, summary)| download_state_to_memory(pool, shard, summary);
                stream::iter(summaries).then(download).try_collect().await
            }
            Self::Backup(backup) => backup.load_states(base, shards).await,
        }
    }
}

/// The shards and heights of one audit.
pub(crate) struct Replay<'a> {
    pub base: Arc<ChainHead>,
    /// The batches in flight between `shards` at `base`.
    pub in_flight: Vec<VerifiedBatch>,
    /// In ascending order.
    pub shards: &'a [ShardId],
    pub states: StateSource<'a>,
    /// The sources of the heights after `base`, in order, each with its last height.
    pub history: Vec<(Source, Height)>,
    pub budget: MemoryBudget,
}

impl Replay<'_> {
    /// Returns the report and the chain at the last height.
    pub async fn audit_history(mut self) -> Result<(AuditReport, Arc<ChainHead>)> {
        let (base, shards, budget) = (self.base.clone(), self.shards.to_vec(), self.budget);
        let in_flight = std::mem::take(&mut self.in_flight);
        let mut auditor =
            run_blocking(move || Auditor::new(base, shards, &in_flight, budget)).await?;
        loop {
            let group = auditor.select_next_shards();
            let states = self.states.load_states(&self.base, &group).await?;
            auditor = run_blocking(move || auditor.start_pass(states).map(|()| auditor)).await?;
            for (source, last_height) in &self.history {
                auditor = auditor.advance(source, *last_height).await?;
            }
            auditor = run_blocking(move || auditor.finish_pass().map(|()| auditor)).await?;
            if auditor.last_sums.len() == self.shards.len() {
                return auditor.build_report();
            }
        }
    }
}

struct Auditor {
    base: Arc<ChainHead>,
    shards: Vec<ShardId>,
    budget: MemoryBudget,
    /// For each of `shards`, its largest estimated state at the heights read so far.
    peak_bytes: Vec<u64>,
    /// The unapplied credits at `base`.
    base_credits: Vec<(InboxEntry, Credit)>,
    /// The sums of the balances at `base`, of the first `shards`.
    base_sums: Vec<ShardSums>,
    /// The sums of the balances at the last height, of the first `shards`: those of the finished passes.
    last_sums: Vec<ShardSums>,
    /// The chain at the last height, once the first pass has ended.
    last_head: Option<Arc<ChainHead>>,
    credits: CreditTracker,
    chunk_count: u64,
    transaction_count: u64,
    /// The last height of the current pass.
    head: Arc<ChainHead>,
    /// The contexts of the pass's heights whose chunks later blocks may include, by height.
    contexts: BTreeMap<Height, ChunkContext>,
    /// The states at `head` of the pass's shards, which follow those of the finished passes.
    states: Vec<ShardState>,
}

impl Auditor {
    fn new(
        base: Arc<ChainHead>,
        shards: Vec<ShardId>,
        in_flight: &[VerifiedBatch],
        budget: MemoryBudget,
    ) -> Result<Self> {
        let credits = CreditTracker::new(base.ledger(), &shards, in_flight)?;
        let base_credits = credits.iter_unapplied(base.ledger());
        Ok(Self {
            peak_bytes: shards.iter().map(|&shard| estimate_state_bytes(&base, shard)).collect(),
            base_credits: base_credits.map(|(entry, &credit)| (entry, credit)).collect(),
            base_sums: Vec::new(),
            last_sums: Vec::new(),
            last_head: None,
            credits,
            chunk_count: 0,
            transaction_count: 0,
            head: base.clone(),
            contexts: BTreeMap::new(),
            states: Vec::new(),
            base,
            shards,
            budget,
        })
    }

    fn is_first_pass(&self) -> bool {
        self.last_head.is_none()
    }

    /// The supply can be checked only if every shard is audited.
    fn has_every_shard(&self) -> bool {
        self.shards.len() == usize::from(self.base.spec().shard_count())
    }

    /// Returns the first shards of no finished pass that fit the budget.
    fn select_next_shards(&self) -> Vec<ShardId> {
        let first_index = self.last_sums.len();
        let count = self.budget.count_fitting(self.peak_bytes[first_index..].iter().copied());
        self.shards[first_index..][..count].to_vec()
    }

    fn sum_states(&self) -> Vec<ShardSums> {
        self.states.par_iter().map(|state| sum_balances(&self.head, state)).collect()
    }

    /// Returns to the base with `states`. Checks its supply as soon as all shards have been loaded.
    fn start_pass(&mut self, states: Vec<ShardState>) -> Result<()> {
        (self.head, self.contexts, self.states) = (self.base.clone(), BTreeMap::new(), states);
        // Without proofs of possession, a rogue key could forge aggregate signatures.
        let verify_keys =
            || self.is_first_pass().then(|| self.base.spec().genesis().verify_possession_proofs());
        let (keys, sums) = rayon::join(verify_keys, || self.sum_states());
        keys.transpose()?;
        self.base_sums.truncate(self.last_sums.len());
        self.base_sums.extend(sums);
        if self.has_every_shard() && self.base_sums.len() == self.shards.len() {
            let credits = self.base_credits.iter().map(|(entry, credit)| (*entry, credit));
            check_supply(&self.base, &self.base_sums, credits)?;
        }
        Ok(())
    }

    async fn advance(mut self, source: &Source, last_height: Height) -> Result<Self> {
        let shards = match self.is_first_pass() {
            true => self.shards.clone(),
            false => self.states.iter().map(ShardState::shard).collect(),
        };
        let window_size = count_buffered_heights(shards.len());
        let (sender, mut receiver) = mpsc::channel(window_size);
        let mut records = source.stream_history(self.head.clone(), last_height, &shards);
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
                let (done_count, count) = (self.last_sums.len(), self.shards.len());
                let height = self.head.height();
                eprint!(
                    "{done_count} of {count} shards done, height {height} of {last_height}\x1b[K\r"
                );
            }
        }
        fetcher.await;
        assert_eq!(self.head.height(), last_height, "the history ended without an error");
        Ok(self)
    }

    fn check_window(&mut self, window: &[HeightRecord]) -> Result<()> {
        let is_first_pass = self.is_first_pass();
        if is_first_pass {
            self.defer_grown_shards(window);
        }
        self.contexts.retain(|&height, _| self.head.is_includable_later(height));
        let contexts =
            window.iter().map(|record| (record.head.height(), record.parent.get_chunk_context()));
        self.contexts.extend(contexts);
        let unchecked = if is_first_pass { window } else { &[] };
        let (executions, certificates) = rayon::join(
            || {
                self.states
                    .par_iter_mut()
                    .map(|state| execute_chunks(state, &self.contexts, window))
                    .collect::<Result<Vec<_>>>()
            },
            || unchecked.par_iter().try_for_each(verify_certificates),
        );
        certificates?;
        executions?.into_par_iter().flatten().try_for_each(|(chunk, claims)| {
            match claims.is_empty() || verify_batch(&claims) {
                true => Ok(()),
                false => Err(build_chunk_error(chunk, ExecutionError::InvalidSignature)),
            }
        })?;
        self.check_credits(unchecked)?;
        self.head = window.last().expect("a window has a height").head.clone();
        Ok(())
    }

    /// Leaves shards to a later pass if the states outgrow the budget in `window`. Later passes know the
    /// peaks beforehand.
    fn defer_grown_shards(&mut self, window: &[HeightRecord]) {
        for (&shard, peak_bytes) in self.shards.iter().zip(&mut self.peak_bytes) {
            let sizes = window.iter().map(|record| estimate_state_bytes(&record.head, shard));
            *peak_bytes = sizes.fold(*peak_bytes, u64::max);
        }
        self.states.truncate(self.select_next_shards().len());
    }

    /// Follows the credits of all shards. A shard that a later pass executes has its debits derived from
    /// chunks that are authentic and not yet known to be valid.
    fn check_credits(&mut self, window: &[HeightRecord]) -> Result<()> {
        let spec = self.base.spec();
        let chunks = window.par_iter().flat_map(|record| &record.chunks);
        let outgoing = chunks.map(|chunk| (chunk.header.height, derive_batches(spec, chunk)));
        for (height, batches) in outgoing.collect::<Vec<_>>() {
            batches.into_iter().for_each(|batch| self.credits.record_debit(height, batch));
        }
        for record in window {
            for Chunk { header, body } in &record.chunks {
                body.incoming
                    .iter()
                    .try_for_each(|batch| self.credits.record_credit(header.height, batch))?;
                self.chunk_count += 1;
                self.transaction_count += body.transactions.len() as u64;
            }
            self.credits.check_delays(record.head.ledger())?;
        }
        Ok(())
    }

    fn finish_pass(&mut self) -> Result<()> {
        let (first, second) =
            (self.last_head.get_or_insert(self.head.clone()).hash(), self.head.hash());
        if first != second {
            return Err(AuditError::Fork { height: self.head.height(), first, second });
        }
        self.last_sums.extend(self.sum_states());
        // Freeing tens of millions of accounts takes seconds on one core.
        std::mem::take(&mut self.states).into_par_iter().for_each(drop);
        release_freed_memory();
        Ok(())
    }

    fn build_report(self) -> Result<(AuditReport, Arc<ChainHead>)> {
        let ledger = self.head.ledger();
        self.credits.check_inboxes(ledger)?;
        let supply = match self.has_every_shard() {
            true => check_supply(&self.head, &self.last_sums, self.credits.iter_unapplied(ledger))?,
            false => Vec::new(),
        };
        let report = AuditReport {
            chain_id: *self.head.spec().chain_id(),
            from_height: self.base.height(),
            to_height: self.head.height(),
            block_hash: self.head.hash(),
            shards: self.shards,
            chunk_count: self.chunk_count,
            transaction_count: self.transaction_count,
            credits: self.credits.totals,
            supply,
        };
        Ok((report, self.head))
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
