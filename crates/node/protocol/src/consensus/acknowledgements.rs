//! The acknowledgements of the parent block, and the readiness of learners, that a proposer puts into its block.
//!
//! A block that cannot wait for the late ones marks all acknowledgements as late. Proposers ignore
//! the requests of stalling validators to be marked as late if no timely quorum would remain.
//!
//! A quorum can take as long as a slow validator near the proposer does, so each validator is also
//! compared with its own region. One that is slower than that counts as stalling, and so does one
//! that reports a much longer [latency](super::slowness) than most.

use std::{collections::BTreeMap, time::Duration};

use basalt_types::{
    Acknowledgements, Bitmap, Readiness, ShardId, SignatureShare, SigningPayload, ValidatorId,
};

use crate::consensus::slowness::{Signer, SpeedReport, list_slow_signers};
use crate::consensus::tally::{Aggregation, Tally};
use crate::context::Context;
use crate::context::height_context::HeightContext;
use crate::context::job::HeightJobResult;

/// An acknowledgement that arrives this long after the quorum is late.
const LATE_AFTER_MS: u32 = 180;
/// So is one that arrives this long after half of its region's stake.
const REGIONAL_LATE_AFTER_MS: u32 = 150;
/// Time after the first acknowledgement at which even less than a quorum is aggregated.
const PARTIAL_AFTER_MS: u32 = 450;
/// No block closes earlier in its height, unless it is complete.
const MIN_CLOSING_TIME_MS: u32 = 350;
const AGGREGATION_INTERVAL_MS: u32 = 100;

pub(crate) struct AcknowledgementPool {
    tally: Tally,
    first_arrival: Option<Duration>,
    late_after: Option<Duration>,
    late_signers: Vec<ValidatorId>,
    /// Signers that have asked to be recorded as late, or are later than their regions.
    stalling_signers: Vec<ValidatorId>,
    /// The signers that are neither late nor stalling.
    timely_signers: Vec<Signer>,
    /// Those of them that the latest aggregation found slow.
    slow_signers: Vec<ValidatorId>,
    /// By region index: the stake that has arrived, and when that became half of the region's.
    regions: BTreeMap<usize, (u64, Option<Duration>)>,
    next_aggregation: Duration,
    /// Whether the latest aggregation started while further signers could still be on time. Its
    /// record marks all as late, so it confirms chunks and reads but counts no misses.
    is_provisional: bool,
    latest: Option<Acknowledgements>,
    /// That of `latest`.
    has_timely_quorum: bool,
    readiness: BTreeMap<(ShardId, ValidatorId), Readiness>,
}

impl AcknowledgementPool {
    pub fn new(context: &Context) -> Self {
        Self {
            tally: Tally::new(
                SigningPayload::Acknowledgement { block_hash: context.chain.head.hash() },
                1,
            ),
            first_arrival: None,
            late_after: None,
            late_signers: Vec::new(),
            stalling_signers: Vec::new(),
            timely_signers: Vec::new(),
            slow_signers: Vec::new(),
            regions: BTreeMap::new(),
            next_aggregation: context.timers.now(),
            is_provisional: false,
            latest: None,
            has_timely_quorum: false,
            readiness: BTreeMap::new(),
        }
    }

    pub fn get_latest(&self) -> Option<Acknowledgements> {
        self.latest.clone()
    }

    pub fn list_readiness(&self) -> Vec<Readiness> {
        self.readiness.values().copied().collect()
    }

    pub fn handle_readiness(&mut self, context: &mut Context, readiness: Readiness) {
        let key = (readiness.shard, readiness.validator);
        if self.readiness.contains_key(&key) {
            return;
        }
        match context.chain.head.state().validate_readiness(&context.chain.spec, &readiness) {
            Ok(()) => _ = self.readiness.insert(key, readiness),
            Err(error) => context.ban_peer(readiness.validator, error),
        }
    }

    /// Returns whether a quorum has arrived but is not aggregated yet.
    pub fn is_quorum_pending(&self, chain: &HeightContext) -> bool {
        self.tally.weight() >= chain.head.validators().quorum_stake() && !self.has_timely_quorum
    }

    /// Returns whether an aggregate exists, and no quorum waits for a newer one.
    pub fn is_aggregated(&self, chain: &HeightContext) -> bool {
        self.latest.is_some() && !self.is_quorum_pending(chain)
    }

    pub fn has_share(&self, signer: ValidatorId) -> bool {
        self.tally.has_share(signer)
    }

    /// Returns whether `signer` has acknowledged the parent block, and is not late, stalling or slow.
    pub fn has_timely_share(&self, signer: ValidatorId) -> bool {
        self.has_share(signer)
            && !self.late_signers.contains(&signer)
            && !self.stalling_signers.contains(&signer)
            && !self.slow_signers.contains(&signer)
    }

    pub fn handle_share(
        &mut self,
        context: &mut Context,
        from: ValidatorId,
        share: SignatureShare,
        report: SpeedReport,
    ) {
        // A new validator acknowledges before it gets any stake.
        let stake = context.chain.head.validators().get_validator(from).stake;
        if !self.tally.insert_share(from, share, stake) {
            return;
        }
        let is_stalling = self.record_arrival(context, from) || report == SpeedReport::STALLING;
        self.stalling_signers.extend(is_stalling.then_some(from));
        self.first_arrival.get_or_insert(context.timers.now());
        if self.tally.weight() >= context.chain.head.validators().quorum_stake()
            && context.timers.now()
                > *self.late_after.get_or_insert(context.timers.compute_deadline(LATE_AFTER_MS))
        {
            self.late_signers.push(from);
        } else if !is_stalling {
            let is_present = context.chain.head.following_duties().is_present(from);
            let region_index = context.chain.head.topology().get_region_index(from);
            self.timely_signers.push(Signer { id: from, stake, region_index, is_present, report });
        }
        self.poll(context);
    }

    /// Returns whether `signer` is late by the measure of its region.
    fn record_arrival(&mut self, context: &Context, signer: ValidatorId) -> bool {
        let (head, now) = (&context.chain.head, context.timers.now());
        let region_index = head.topology().get_region_index(signer);
        let (stake, median_arrival) = self.regions.entry(region_index).or_default();
        *stake += head.validators().get_validator(signer).stake;
        *stake > head.topology().get_region_stake(region_index) / 2
            && now
                > *median_arrival.get_or_insert(now)
                    + context.timers.scale_ms(REGIONAL_LATE_AFTER_MS)
    }

    pub fn poll(&mut self, context: &mut Context) {
        let Some(first_arrival) = self.first_arrival else { return };
        // An earlier record would count a miss against validators that are still on time.
        let earliest =
            self.late_after.unwrap_or(first_arrival + context.timers.scale_ms(PARTIAL_AFTER_MS));
        let is_due = self.tally.weight() == context.chain.head.validators().total_stake()
            || context.timers.poll_deadline(earliest.max(self.next_aggregation)).is_ready();
        let closing_time =
            context.chain.height_start + context.timers.scale_ms(MIN_CLOSING_TIME_MS);
        let may_miss_block =
            !self.is_provisional && self.late_after > Some(closing_time.max(context.timers.now()));
        if (is_due || may_miss_block)
            && self.tally.start_aggregation(context, HeightJobResult::AcknowledgementsAggregated)
        {
            self.is_provisional = !is_due;
            if self.is_provisional {
                self.tally.repeat_aggregation();
            }
        }
    }

    pub fn finish_aggregation(&mut self, context: &mut Context, output: Aggregation) {
        self.next_aggregation = context.timers.compute_deadline(AGGREGATION_INTERVAL_MS);
        if let Some(verified) = self.tally.finish_aggregation(context, output) {
            let validator_count = context.chain.head.validators().validator_count();
            let build_record = |late: &[ValidatorId]| Acknowledgements {
                aggregate: verified.to_aggregate_signature(validator_count),
                late: Bitmap::from_indexes(validator_count, late.iter().map(|id| id.as_index())),
            };
            self.timely_signers.retain(|signer| self.tally.has_share(signer.id));
            let (duties, topology) = (context.chain.head.duties(), context.chain.head.topology());
            let running_stake = duties.sum_running_stake(&build_record(&[]).aggregate.signers);
            let stakes = (0..topology.region_count()).map(|index| topology.get_region_stake(index));
            self.slow_signers =
                list_slow_signers(&self.timely_signers, &Vec::from_iter(stakes), running_stake);
            // If over a third of stake stalls, the network is overloaded and nobody can take over
            // the duties. A record without a timely quorum would also hide stopped validators.
            let record = build_record(
                &[&self.late_signers[..], &self.stalling_signers, &self.slow_signers].concat(),
            );
            // Which of the stalling signers arrive late is then a matter of chance.
            let mut late = self.late_signers.clone();
            late.retain(|id| !self.stalling_signers.contains(id));
            let latest = self.latest.insert(
                match (self.is_provisional, duties.has_timely_quorum(&record)) {
                    (true, _) => build_record(&verified.signers),
                    (false, true) => record,
                    (false, false) => build_record(&late),
                },
            );
            self.has_timely_quorum = duties.has_timely_quorum(latest);
        }
    }
}
