//! Metrics derived from the protocol's events.

use std::{sync::atomic::AtomicU64, time::Duration};

use basalt_chain::ChainHead;
use basalt_mempool::AdmissionError;
use basalt_protocol::{Event, HistoryKind, HistoryStatus, NodeStatus};
use basalt_types::{FinalizedBlock, ShardId};
use prometheus_client::{
    metrics::{
        counter::Counter,
        family::Family,
        gauge::Gauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

use super::{Labeled, jobs::create_duration_histogram, register_metric};

type HistoryGauges = Family<[(&'static str, String); 2], Gauge>;

/// Returns a histogram for times within a height, with 25 ms buckets up to 1.2 s.
fn create_step_histogram() -> Histogram {
    let bounds_ms = (25..=1200).step_by(25).chain([1500, 2000, 3000, 5000, 10_000]);
    Histogram::new(bounds_ms.map(|bound_ms| f64::from(bound_ms) / 1000.0))
}

/// Defines `ProtocolMetrics`. The name of each field is the name of its metric.
macro_rules! define_protocol_metrics {
    ($($name:ident: $type:ty $(= $value:expr)?, $help:literal;)*) => {
        pub(crate) struct ProtocolMetrics {
            $($name: $type,)*
        }

        impl ProtocolMetrics {
            pub fn register(registry: &mut Registry) -> Self {
                $(let $name = define_protocol_metrics!(@value $($value)?);)*
                Self { $($name: register_metric(registry, stringify!($name), $help, $name),)* }
            }
        }
    };
    (@value) => { Default::default() };
    (@value $value:expr) => { $value };
}

define_protocol_metrics! {
    height: Gauge, "Height of the latest finalized block";
    validators: Gauge, "Size of the validator set";
    epoch: Gauge, "Number of the validator set. The genesis set is 0";
    ready: Gauge, "1 if the node has caught up and, as a validator, votes";
    stalling: Gauge, "1 if the process is repeatedly suspended, short of CPU time or reconnecting";
    clock_offset_seconds: Gauge<f64, AtomicU64>, "Local wall clock minus the validators' median";
    height_step_seconds: Labeled<Histogram> = Labeled::new_with_constructor(create_step_histogram),
        "Time from the start of a height to each step";
    chunk_certified_seconds: Histogram = create_step_histogram(),
        "Time from the start of a height to the certificate of each included chunk";
    witness_bytes: Histogram = Histogram::new(exponential_buckets(1024.0, 2.0, 14)),
        "Witness size of each included chunk";
    input_seconds: Histogram = create_duration_histogram(),
        "Time for which each input occupies the event loop";
    finalized_transactions: Counter, "Transactions in finalized chunks of all shards";
    included_chunks: Counter, "Chunks in finalized blocks";
    missing_chunks: Counter, "Shards without a chunk in finalized blocks";
    omitted_chunks: Labeled<Counter>, "Missing chunks that this node produced or aggregated";
    produced_chunks: Counter, "Chunks that this node built";
    committee_growths: Counter, "Times that this node sent a witness to further seats";
    payload_bytes: Labeled<Counter>, "Bytes of this node's witnesses, segments and deltas, summed over their members";
    resent_parts: Labeled<Counter>, "Witness parts sent on request";
    extra_rounds: Counter, "Consensus rounds entered after round 0";
    stalled_shards: Gauge, "Shards whose chunk is missing from 4 consecutive blocks";
    missing_replicas: Gauge, "Replicas that all shards together lack after repair_after_blocks";
    learners: Gauge, "Validators that sync a shard to become its replica";
    unprotected_shards: Gauge, "Shards without a certified snapshot";
    overdue_snapshot_shards: Gauge, "Shards whose next certified snapshot is overdue";
    inbox_credits: Labeled<Gauge, u16>, "Unapplied credits of each stored shard";
    mempool_transactions: Labeled<Gauge, u16>, "Pending transactions of each stored shard";
    chunk_budget_bytes: Labeled<Gauge, u16>, "Witness size allowed for the next chunk";
    chunk_lead_seconds: Labeled<Gauge<f64, std::sync::atomic::AtomicU64>, u16>, "Time by which the next chunk precedes its height";
    shard_lag_blocks: Labeled<Gauge, u16>, "Heights by which each stored shard trails the head";
    accepted_transactions: Counter, "Submitted transactions that the mempool accepted";
    refused_transactions: Labeled<Counter>, "Submitted transactions that the mempool refused";
    undecodable_messages: Counter, "Peer messages that failed to decode";
    history_first_height: HistoryGauges, "First height of the newest range of history without a gap";
    history_missing_heights: HistoryGauges, "Heights that the node should retain and lacks";
    corrupt_records: Counter, "Stored records that a read or the scrubber found corrupt";
    peer_bans: Counter, "Bans of peers that violated the protocol";
    installed_snapshots: Counter, "Snapshots downloaded from peers";
    stored_slices: Counter, "Snapshot slices that this validator stored and signed for";
    shard_recoveries: Counter, "Downloads of a certified snapshot from its holders that have started";
    detected_rollbacks: Counter, "Detections of an outdated vote log";
    block_timestamp_seconds: Gauge<f64, AtomicU64>, "Timestamp of the latest finalized block";
    chain_time_reports: Counter, "Reports that the chain time differs from the network time";
    missing_block_reports: Counter, "Reports that the head stays below a certified block";
    halted: Labeled<Gauge>, "1 once the node has halted, by cause";
    invalid_chunks: Counter, "Finalized chunks that failed to execute or had false credits";
}

impl ProtocolMetrics {
    /// Sets the gauges that must be present before the first block.
    pub fn record_validators(&self, validators: &basalt_types::ValidatorSet) {
        self.validators.set(validators.iter_validators().count() as i64);
        self.epoch.set(validators.epoch().into());
    }

    pub fn record_event(&self, event: &Event) {
        let counter = match event {
            Event::BlockFinalized { block, head } => return self.record_block(block, head),
            Event::HistoryScanned(status) => return self.record_history(status),
            Event::HistoryUnavailable { .. }
            | Event::EpochLearned { .. }
            | Event::ShardOpened { .. } => return,
            Event::ShardClosed { shard } => return self.remove_shard(*shard),
            Event::Status(status) => return self.record_status(status),
            Event::StepReached { step, elapsed, .. } => {
                let histogram = self.height_step_seconds.get_or_create(&[("step", step.into())]);
                return histogram.observe(elapsed.as_secs_f64());
            }
            Event::PayloadSent { format, byte_count } => {
                let labels = [("format", format.into())];
                self.payload_bytes.get_or_create(&labels).inc_by(*byte_count as u64);
                return;
            }
            Event::PartResent { is_producer } => {
                let role = if *is_producer { "producer" } else { "standby" };
                &self.resent_parts.get_or_create_owned(&[("role", role)])
            }
            Event::ChunkOmitted { cause, .. } => {
                &self.omitted_chunks.get_or_create_owned(&[("cause", cause.into())])
            }
            Event::CommitteeGrown { .. } => &self.committee_growths,
            Event::ChunkProduced { .. } => &self.produced_chunks,
            Event::RoundEntered { .. } => &self.extra_rounds,
            Event::PeerBanned { .. } => &self.peer_bans,
            Event::Halted(cause) => {
                self.halted.get_or_create(&[("cause", cause.into())]).set(1);
                return;
            }
            Event::FinalizedBlocksMissing { .. } => &self.missing_block_reports,
            Event::ChainTimeDiverged { .. } => &self.chain_time_reports,
            Event::RollbackDetected => &self.detected_rollbacks,
            Event::SnapshotInstalled { .. } => &self.installed_snapshots,
            Event::SliceStored(_) => &self.stored_slices,
            Event::RecoveryStarted { .. } => &self.shard_recoveries,
            Event::InvalidChunkFinalized { .. } => &self.invalid_chunks,
            Event::ChunkApplied { .. }
            | Event::ChunkBuildFailed { .. }
            | Event::RetirementsChanged(_)
            | Event::TrustConfirmed { .. }
            | Event::CreditDetailsStored { .. }
            | Event::BatchVerified(_) => return,
        };
        counter.inc();
    }

    pub fn record_admissions(&self, results: &[Result<(), AdmissionError>]) {
        for result in results {
            match result {
                Ok(()) => self.accepted_transactions.inc(),
                Err(error) => {
                    self.refused_transactions.get_or_create(&[("cause", error.into())]).inc()
                }
            };
        }
    }

    pub fn record_input(&self, elapsed: Duration) {
        self.input_seconds.observe(elapsed.as_secs_f64());
    }

    pub fn record_undecodable_message(&self) {
        self.undecodable_messages.inc();
    }

    fn record_block(&self, finalized: &FinalizedBlock, head: &ChainHead) {
        self.record_validators(head.validators());
        let (chunks, ledger, spec) = (&finalized.block.body.chunks, head.ledger(), head.spec());
        self.block_timestamp_seconds.set(finalized.block.header.timestamp_ms as f64 / 1000.0);
        self.included_chunks.inc_by(chunks.len() as u64);
        self.missing_chunks
            .inc_by(u64::from(spec.shard_count()).saturating_sub(chunks.len() as u64));
        for chunk in chunks {
            self.finalized_transactions.inc_by(chunk.header.transaction_count.into());
            self.witness_bytes.observe(chunk.witness_bytes.into());
            self.chunk_certified_seconds.observe(f64::from(chunk.certified_after_ms) / 1000.0);
        }
        self.stalled_shards
            .set(spec.iter_shards().filter(|&shard| ledger.is_stalled(shard)).count() as i64);
        let count_missing = |shard| head.state().count_missing_replicas(spec, shard) as i64;
        self.missing_replicas.set(spec.iter_shards().map(count_missing).sum());
        let count_learners = |shard| head.placement().get_learners(shard).len() as i64;
        self.learners.set(spec.iter_shards().map(count_learners).sum());
        let cycles = head.state().snapshot_cycles();
        let is_unprotected = |&shard: &ShardId| cycles.find_certified(shard).is_none();
        self.unprotected_shards.set(spec.iter_shards().filter(is_unprotected).count() as i64);
        let is_overdue = |&shard: &ShardId| cycles.is_overdue(shard, head.height());
        self.overdue_snapshot_shards.set(spec.iter_shards().filter(is_overdue).count() as i64);
        for shard in spec.iter_shards() {
            // `record_status` creates the series of the stored shards.
            if let Some(gauge) = self.inbox_credits.get(&[("shard", shard.0)]) {
                gauge.set(
                    ledger.get_inbox(shard).iter().map(|entry| i64::from(entry.credit_count)).sum(),
                );
            }
        }
    }

    /// Removes the series of `shard`, whose last values would keep alerts firing.
    fn remove_shard(&self, shard: ShardId) {
        for gauges in [
            &self.inbox_credits,
            &self.mempool_transactions,
            &self.chunk_budget_bytes,
            &self.shard_lag_blocks,
        ] {
            gauges.remove(&[("shard", shard.0)]);
        }
        self.chunk_lead_seconds.remove(&[("shard", shard.0)]);
        for kind in [HistoryKind::Chunks, HistoryKind::CreditDetails, HistoryKind::Snapshots] {
            let labels = &[("kind", <&str>::from(kind).into()), ("shard", shard.to_string())];
            self.history_first_height.remove(labels);
            self.history_missing_heights.remove(labels);
        }
    }

    fn record_history(&self, status: &HistoryStatus) {
        let shard = status.shard.map(|shard| shard.to_string()).unwrap_or_default();
        let labels = &[("kind", <&str>::from(status.kind).into()), ("shard", shard)];
        let first_height =
            status.gaps.last().map_or(*status.heights.start(), |gap| gap.end().next());
        self.history_first_height.get_or_create(labels).set(first_height.0 as i64);
        let lengths =
            status.gaps.iter().map(|gap| gap.end().next().count_blocks_since(*gap.start()));
        self.history_missing_heights.get_or_create(labels).set(lengths.sum::<u64>() as i64);
        self.corrupt_records
            .inc_by(status.corrupt_record_count.saturating_sub(self.corrupt_records.get()));
    }

    pub fn record_readiness(&self, is_ready: bool) {
        self.ready.set(is_ready.into());
    }

    fn record_status(&self, status: &NodeStatus) {
        self.height.set(status.height.0 as i64);
        self.stalling.set(status.is_stalling.into());
        self.clock_offset_seconds.set(status.clock_offset_ms as f64 / 1000.0);
        for shard in &status.shards {
            let labels = &[("shard", shard.shard.0)];
            let lag_blocks = status.height.count_blocks_since(shard.height.unwrap_or_default());
            self.shard_lag_blocks.get_or_create(labels).set(lag_blocks as i64);
            self.mempool_transactions.get_or_create(labels).set(shard.pending_count as i64);
            self.chunk_budget_bytes.get_or_create(labels).set(shard.byte_budget as i64);
            self.chunk_lead_seconds.get_or_create(labels).set(shard.lead_time.as_secs_f64());
            self.inbox_credits.get_or_create_owned(labels);
        }
    }
}

#[cfg(test)]
mod tests {
    use basalt_protocol::HeightStep;

    use super::*;
    use crate::metrics::find_sample;

    #[test]
    fn records_steps_with_25_ms_resolution() {
        let mut registry = Registry::default();
        let elapsed = Duration::from_millis(1190);
        ProtocolMetrics::register(&mut registry).record_event(&Event::StepReached {
            height: basalt_types::Height(1),
            shard: None,
            step: HeightStep::Finalized,
            elapsed,
        });
        let counts = ["1.175", "1.2"].map(|bound| {
            let series = format!(r#"height_step_seconds_bucket{{le="{bound}",step="finalized"}}"#);
            find_sample(&registry, &series)
        });
        assert_eq!(counts, [Some(0.0), Some(1.0)]);
    }

    #[test]
    fn counts_refusals_by_cause() {
        let mut registry = Registry::default();
        let results = [Ok(()), Err(AdmissionError::Overloaded), Ok(())];
        ProtocolMetrics::register(&mut registry).record_admissions(&results);
        assert_eq!(find_sample(&registry, "accepted_transactions_total"), Some(2.0));
        assert_eq!(
            find_sample(&registry, r#"refused_transactions_total{cause="overloaded"}"#),
            Some(1.0)
        );
    }
}
