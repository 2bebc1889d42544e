//! Chooses the size, recipients and send time of a shard's next chunk from how recent ones fared.
//!
//! This module only collects observations, for the pure functions [`compute_plan`] and
//! [`estimate_losses`]. They come from finalized blocks and from the reports of the shard's
//! producers, so all replicas reach nearly the same plan.
//! Either source can lie, and no validity rule depends on them.

mod losses;
mod observation;
mod plan;
#[cfg(test)]
mod tests;
mod throughput;
mod units;

use std::time::Duration;

use basalt_types::{Block, Height, IncludedChunk, ShardId, ValidatorId};

pub(super) use self::losses::estimate_losses;
pub(super) use self::observation::Observation;
use self::observation::{Certified, Limits};
pub(super) use self::plan::Plan;
use self::plan::compute_plan;
pub(super) use self::units::Share;
use self::units::Work;
use super::dissemination::ping_relays;
use super::recipients::{Recipients, ping_missing_members};
use crate::{ChunkReport, context::Context};

const OBSERVATION_COUNT: usize = 16;
const BACKLOG_MEMORY_BLOCKS: usize = 4;
const MIN_BYTES_PER_TRANSACTION: usize = 100;

/// A chunk that uses this share of its budget has probably left transactions behind.
const FULL_SHARE: f64 = 0.9;
const BUILD_MS_PER_MEGABYTE: u32 = 40;
/// Keeps a node that applies many blocks at once from pinging for each of them.
const MIN_PING_INTERVAL_MS: u32 = 400;

fn get_upper_quartile<T: Copy>(sorted_values: &[T]) -> Option<T> {
    sorted_values.get(sorted_values.len().saturating_sub(1) * 3 / 4).copied()
}

pub(crate) struct Planner {
    shard: ShardId,
    /// Of the latest blocks, oldest first.
    observations: Vec<Observation>,
    /// The report of the height that is being decided.
    current_report: Option<ChunkReport>,
    /// The size of the shard's latest included chunk.
    witness_bytes: usize,
    /// The lead that was still possible when the head became final.
    available_lead_time: Duration,
    next_ping_time: Duration,
    plan: Plan,
}

impl Planner {
    pub fn new(context: &Context, shard: ShardId) -> Self {
        let mut planner = Self {
            shard,
            observations: Vec::new(),
            current_report: None,
            witness_bytes: 0,
            available_lead_time: Duration::ZERO,
            next_ping_time: Duration::ZERO,
            plan: Plan::default(),
        };
        planner.update_plan(context);
        planner
    }

    pub fn plan(&self) -> Plan {
        self.plan
    }

    pub fn estimate_build_time(&self, context: &Context) -> Duration {
        let witness_bytes = self.witness_bytes.min(self.plan.byte_budget);
        context.timers.scale_ms(BUILD_MS_PER_MEGABYTE).mul_f64(witness_bytes as f64 / 1e6)
    }

    /// Keeps `report` if `from` produces the chunk of the current height or produced the head's.
    pub fn handle_report(
        &mut self,
        context: &Context,
        from: ValidatorId,
        height: Height,
        report: ChunkReport,
    ) {
        let head_duties = context.chain.recent_blocks.back().map(|recent| &recent.duties);
        let mut duties = head_duties.into_iter().chain([context.chain.head.duties()]);
        if !duties.any(|duties| {
            (duties.height(), duties.get_chunk_producer(self.shard)) == (height, from)
        }) {
            return;
        }
        if height == context.chain.height() {
            self.current_report.get_or_insert(report);
        } else if let Some(latest) =
            self.observations.last_mut().filter(|latest| latest.report.is_none())
        {
            latest.report = Some(report);
            self.update_plan(context);
        }
    }

    /// Takes note of `block`, which has just become the head.
    pub fn observe_block(&mut self, context: &mut Context, block: &Block) {
        let observation = self.build_observation(context, block);
        if self.observations.len() == OBSERVATION_COUNT {
            self.observations.remove(0);
        }
        self.observations.push(Observation { report: self.current_report.take(), ..observation });
        if let Some(chunk) = block.body.find_chunk(self.shard) {
            self.witness_bytes = chunk.witness_bytes as usize;
        }
        // The head's chunk has to be applied before the next one is built.
        let ready_at = context.timers.now() + 2 * self.estimate_build_time(context);
        self.available_lead_time = context.chain.height_start.saturating_sub(ready_at);
        let recipients = self.update_plan(context);
        self.check_reachability(context, &recipients);
    }

    /// Plans with the current reachability, and returns the recipients for which the plan holds.
    pub(super) fn update_plan(&mut self, context: &Context) -> Recipients {
        let recipients = Recipients::choose(context, self.shard, &self.observations);
        let (chain, parameters) = (&context.chain, context.chain.spec.parameters());
        let mut round_trips =
            Vec::from_iter(recipients.members.iter().filter_map(|&id| context.get_round_trip(id)));
        round_trips.sort();
        // The exchange of batches adds half a round trip, but full chunks do not wait for it.
        let has_backlog = self
            .observations
            .iter()
            .rev()
            .take(BACKLOG_MEMORY_BLOCKS)
            .any(|observation| observation.is_full);
        let hop_count = 2 + u32::from(chain.config.same_block_credits && !has_backlog);
        let max_lead_time = context.timers.scale_ms(chain.config.max_lead_ms.into());
        let limits = Limits {
            endorsement_timeout: Duration::from_millis(parameters.endorsement_timeout_ms.into()),
            round_trip: get_upper_quartile(&round_trips).unwrap_or_default() * hop_count / 2,
            max_lead_time,
            available_lead_time: self.available_lead_time.min(max_lead_time),
            max_chunk_bytes: chain.config.max_chunk_bytes.min(crate::MAX_MESSAGE_BYTES),
            shard_count: chain.spec.shard_count().into(),
            copy_count: recipients.estimate_endorser_count(),
        };
        self.plan = compute_plan(&self.observations, &limits);
        recipients
    }

    fn build_observation(&self, context: &Context, block: &Block) -> Observation {
        let measure_chunk = |chunk: &IncludedChunk| {
            // Nobody endorses `witness_bytes`, so the header limits how far it can be understated.
            let min_bytes = MIN_BYTES_PER_TRANSACTION * chunk.header.transaction_count as usize;
            let witness_bytes =
                chunk.witness_bytes.min(context.chain.spec.parameters().max_witness_bytes);
            Certified {
                work: Work::new(
                    min_bytes.max(witness_bytes as usize),
                    chunk.endorsements.signers.iter().count(),
                ),
                time: Duration::from_millis(chunk.certified_after_ms.into()),
            }
        };
        let mut chunks = Vec::from_iter(block.body.chunks.iter().map(measure_chunk));
        chunks.sort_by_key(|chunk| chunk.time);
        let work = chunks.iter().fold(Work(0), |sum, chunk| sum + chunk.work);

        let is_running = |&shard: &ShardId| !context.chain.head.ledger().is_stalled(shard);
        let own_chunk = block.body.find_chunk(self.shard);

        Observation {
            plan: self.plan,
            included_count: chunks.len(),
            omitted_count: context.chain.spec.iter_shards().filter(is_running).count()
                - chunks.len(),
            block: get_upper_quartile(&chunks).map(|chunk| Certified { work, time: chunk.time }),
            chunk: own_chunk.map(measure_chunk),
            is_full: own_chunk.is_some_and(|chunk| {
                f64::from(chunk.witness_bytes) > FULL_SHARE * self.plan.byte_budget as f64
            }),
            has_credits: own_chunk.is_some_and(|chunk| {
                chunk.header.same_block_credits.is_some() || chunk.dropped_credits.is_some()
            }),
            last_time: chunks.last().map_or(Duration::ZERO, |chunk| chunk.time),
            report: None,
        }
    }

    /// Pings the missing validators one height before this node's turn, so that the pings can time
    /// out, and again at its turn, so that those that have returned since get the witness.
    fn check_reachability(&mut self, context: &mut Context, recipients: &Recipients) {
        let chain = &context.chain;
        let [is_producer, is_next_producer] =
            [chain.height(), chain.height().next()].map(|height| {
                Some(chain.head.predict_chunk_producer(self.shard, height)) == chain.validator_id()
            });
        if (is_producer || is_next_producer) && context.timers.has_passed(self.next_ping_time) {
            self.next_ping_time = context.timers.compute_deadline(MIN_PING_INTERVAL_MS);
            let head = context.chain.head.clone();
            let duties = if is_producer { head.duties() } else { head.following_duties() };
            ping_missing_members(context, duties, self.shard);
        }
        if is_producer {
            ping_relays(context, self.shard, self.witness_bytes, &recipients.members);
        }
    }
}
