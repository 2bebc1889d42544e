//! The checks of progress after the last fault has ended.
//!
//! After the last fault ends:
//!
//! - From 10 s on, blocks are on schedule: 5 within 5.5 s (5.6 s for a block that waited for a
//!   missing chunk) and 10 within 11 s. In a quarter of the seeds, up to a third of stake stays
//!   stopped during this check.
//! - Byzantine validators never stop. Their seeds need 10 blocks within 11 s, plus 3 s for each
//!   round that they propose before a height's next honest proposer. Rounds that ended before the
//!   check do not count.
//! - Within a further 30 s, every shard includes chunks; every honest node is current, has its
//!   duties and its credit details, and has pruned its logs (an archive, only its endorsed chunks);
//!   every inbox is empty; every request is answered; and every accepted transaction is executed,
//!   unless it expired, lost its nonce, payment id or key, or its node restarted.
//! - By then, each honest node's disk also has every block, chunk and credit detail of its
//!   retention window, and the state at its start, if any honest validator has them. Corrupt
//!   records count as missing.

use std::time::Duration;

use basalt_protocol::VotingState;
use basalt_store::{ShardStore, Store};
use basalt_types::{Height, MAX_INDEPENDENT_SEATS, PeerId, Round};

use super::Simulation;
use crate::genesis::MAX_SEGMENT_RECORDS;
use crate::{BlockRecord, Violation};

/// Time from the end of the last fault until blocks must be on schedule again.
const FINALITY_TIMEOUT: Duration = Duration::from_secs(10);
/// Block counts, the times within which they must then be reached, and the extensions of those.
const BLOCK_DEADLINES: [(usize, Duration, Duration); 2] = [
    (5, Duration::from_millis(5500), OMISSION_DELAY),
    (10, Duration::from_secs(11), Duration::ZERO),
];
/// Extends the first deadline for a block that lacks a chunk. That block has waited for the 600 ms
/// endorsement timeout, so it exceeds 500 ms of jitter even on schedule.
const OMISSION_DELAY: Duration = Duration::from_millis(100);
/// Further time until every honest node must have recovered completely.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
/// The delay allowed for each round that has a Byzantine proposer.
const BYZANTINE_ROUND_DELAY: Duration = Duration::from_secs(3);
/// A transaction that expires within this many blocks of the last fault need not execute.
const INCLUSION_BLOCKS: u64 = 40;
/// Records beyond the retention window: the pruning interval and partly expired segments.
const PRUNING_SLACK_BLOCKS: u64 = 16 + 3 * MAX_SEGMENT_RECORDS as u64;
/// An endorser keeps a chunk for 64 blocks after it is durable.
const ENDORSED_RETENTION_BLOCKS: u64 = 64;

/// Returns `Err` with the formatted reason unless the condition holds.
macro_rules! require {
    ($condition:expr, $($reason:tt)+) => {
        let is_met: bool = $condition;
        if !is_met {
            return Err(format!($($reason)+));
        }
    };
}

impl Simulation {
    /// Runs through the last fault, then checks that finality returns in time and that every
    /// honest node, every shard and every accepted transaction recovers.
    pub fn run_until_recovered(&mut self) -> Result<(), Violation> {
        self.run_for(self.faults_end.saturating_sub(self.now))?;
        self.finish_changes()?;
        let fault_height = self.head().height();
        self.run_for(FINALITY_TIMEOUT)?;
        self.scenario.workload.requests_per_second = 0;
        if self.scenario.adversary.validators.is_empty() {
            self.check_block_rate()?;
        } else {
            self.check_byzantine_block_rate()?;
        }
        while let Some(&fault_id) = self.active_faults.keys().next() {
            self.end_fault(fault_id)?;
            self.counters.add("fault.lasting", 1);
        }
        let deadline = self.now + RECOVERY_TIMEOUT;
        while let Err(reason) = self.check_recovery(fault_height) {
            if self.now >= deadline {
                return Err(Violation::NoProgress { timeout: RECOVERY_TIMEOUT, reason });
            }
            self.run_for(Duration::from_millis(330))?;
        }
        self.counters.add("chain.blocks", self.head().height().0);
        let chunks = self.blocks().iter().flat_map(|record| &record.finalized.block.body.chunks);
        let chunk_count =
            chunks.filter(|chunk| chunk.committee.seat_count() > MAX_INDEPENDENT_SEATS).count();
        self.counters.add("chain.chunks_without_replacement", chunk_count as u64);
        let statements =
            self.blocks().iter().map(|record| record.finalized.block.body.readiness.len());
        self.counters.add("chain.ready_learners", statements.sum::<usize>() as u64);
        self.checker.model.count_outcomes(&mut self.counters);
        self.checker.claims.count_claims(&mut self.counters);
        self.checker.count_late_chunks(&self.adversary, &mut self.counters);
        Ok(())
    }

    fn check_block_rate(&mut self) -> Result<(), Violation> {
        let (start, first_count) = (self.now, self.blocks().len());
        for (expected_count, window, omission_delay) in BLOCK_DEADLINES {
            self.run_for(start + window + omission_delay - self.now)?;
            let is_timely = |record: &&BlockRecord| {
                record.finalized_at <= start + window
                    || record.chunks.len() < self.scenario.shard_count.into()
            };
            let block_count = self.blocks()[first_count..].iter().filter(is_timely).count();
            if block_count < expected_count {
                let reason =
                    format!("{block_count} blocks were finalized in the following {window:?}");
                return Err(Violation::NoProgress { timeout: FINALITY_TIMEOUT, reason });
            }
        }
        Ok(())
    }

    /// Byzantine validators never stop, so the last block deadline is extended for their rounds.
    fn check_byzantine_block_rate(&mut self) -> Result<(), Violation> {
        let [_, (block_count, mut window, _)] = BLOCK_DEADLINES;
        let start = self.now;
        for _ in 0..block_count {
            let duties = self.head().duties().clone();
            let is_byzantine =
                |&round: &u32| !self.is_honest(duties.get_proposer(Round(round)).into());
            let (height, round) = self.latest_round;
            let first_round = if height == duties.height() { round.0 } else { 0 };
            let round_count = (first_round..).take_while(is_byzantine).count();
            window += BYZANTINE_ROUND_DELAY * round_count as u32;
            let timeout = (start + window).saturating_sub(self.now);
            self.run_until(timeout, |state| state.head().height() >= duties.height())?;
        }
        Ok(())
    }

    fn check_recovery(&self, fault_height: Height) -> Result<(), String> {
        let min_height = fault_height.saturating_add(4).max(self.head().height().saturating_sub(3));
        for (shard, summary) in self.head().ledger().shards().iter().enumerate() {
            let height = summary.last_chunk.height;
            require!(height >= min_height, "shard {shard} has no chunk above height {height}");
        }
        for node in self.iter_checked_nodes() {
            self.check_node(node, min_height).map_err(|reason| format!("node {node} {reason}"))?;
        }
        let batch = self.checker.model.find_pending_batch();
        require!(batch.is_none(), "batch {batch:?} is not applied");
        let hash = self.find_unresolved_transaction(fault_height.saturating_add(INCLUSION_BLOCKS));
        require!(hash.is_none(), "accepted transaction {hash:?} is not executed");
        let request = self.find_unanswered_request();
        require!(request.is_none(), "request {request:?} has no answer");
        self.check_history()
    }

    fn check_node(&self, node: PeerId, min_height: Height) -> Result<(), String> {
        let process = self.machines[node.as_index()].process.as_ref().ok_or("is stopped")?;
        let status = process.status.as_ref().ok_or("has reported no status")?;
        let is_current = status.is_caught_up
            && matches!(status.voting_state, VotingState::Voting | VotingState::Observing)
            && status.height >= min_height
            && status.shards.iter().all(|shard| shard.height >= Some(min_height));
        require!(is_current, "has {status:?}, expected height {min_height}");
        let validator = self.head().validators().find_validator(node);
        require!(validator.is_none_or(|id| self.head().duties().is_present(id)), "has no duties");
        self.check_pruning(&process.store)?;
        let shards = process.store.iter_shards();
        shards
            .filter(|stored| self.has_shard_duties(node, stored.shard()))
            .try_for_each(|stored| self.check_credit_details(stored))
    }

    fn check_credit_details(&self, stored: &ShardStore) -> Result<(), String> {
        let first_height = self.scenario.config.get_retention_start(self.head().height());
        let shard = stored.shard();
        for height in stored.chunks().list_keys(first_height..) {
            let is_complete = self.checker.model.find_credit_details(shard, height).is_none()
                || stored.credit_details().contains(&height)
                || matches!(stored.chunks().get(&height), Ok(None));
            require!(is_complete, "lacks the credit details of shard {shard} at height {height}");
        }
        Ok(())
    }

    fn check_pruning(&self, store: &Store) -> Result<(), String> {
        let config = &self.scenario.config;
        // History starts at the last sparse snapshot before the retention window.
        let retention_blocks =
            config.retention_blocks.filter(|_| !config.archive).unwrap_or(self.head().height().0);
        let history_limit = retention_blocks * 3 / 2
            + 3 * config.snapshot_interval_blocks.get()
            + PRUNING_SLACK_BLOCKS;
        // The recovery of a shard needs the blocks and endorsed chunks after its certified snapshot.
        // Without one it needs all, so a chain that has outgrown the limits must have one.
        let (head, cycles) = (self.head(), self.head().state().snapshot_cycles());
        let ages = head.spec().iter_shards().map(|shard| {
            let cycle = cycles.find_certified(shard);
            cycle.map_or(0, |cycle| head.height().count_blocks_since(cycle.start_height))
        });
        let block_limit = history_limit.max(ages.clone().max().unwrap_or(0) + PRUNING_SLACK_BLOCKS);
        let endorsed_limit =
            ages.map(|age| age.max(ENDORSED_RETENTION_BLOCKS) + PRUNING_SLACK_BLOCKS).sum();
        let mut logs = vec![
            ("blocks", store.blocks().list_keys(..).len(), block_limit),
            ("endorsed chunks", store.endorsed_chunks().list_keys(..).len(), endorsed_limit),
        ];
        for stored in store.iter_shards() {
            logs.push(("chunks", stored.chunks().list_keys(..).len(), history_limit));
            logs.push((
                "credit details",
                stored.credit_details().list_keys(..).len(),
                history_limit,
            ));
        }
        for (name, record_count, limit) in logs {
            require!(record_count as u64 <= limit, "stores {record_count} {name}, limit {limit}");
        }
        Ok(())
    }
}
