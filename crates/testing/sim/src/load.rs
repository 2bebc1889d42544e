//! A steady load of transfers on a scaled reference network, and what it measures.
//!
//! Each host has the work of a reference host, and rates are stated for 64 shards.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::{ops::Range, time::Duration};

use basalt_ledger::TransactionRules;
use basalt_types::{
    AccountId, Amount, BatchId, Chunk, CreditKey, CurrencyId, Hash, Height, Nonce, Operation,
    PeerId, Reference, ShardId, Transaction,
};
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{BlockRecord, Hardware, Scenario, Simulation, Traffic, Violation};

const REFERENCE_SHARD_COUNT: f64 = 64.0;
/// Gives a weighted transfer the witness bytes of a reference one.
const ACCOUNTS_PER_SHARD: u32 = 1500;
const HOT_SHARD_STRIDE: u64 = 16;
const STEPS_PER_SECOND: u32 = 50;
/// A client submits a transfer again if it is not final after this many seconds, or once its replica
/// is isolated.
const RETRY_SECONDS: u32 = 3;
/// The time after which the load generator leaves a replica that does not answer.
const FAILOVER_TIMEOUT: Duration = Duration::from_millis(400);

impl Scenario {
    /// Returns `host_count` reference hosts, with as many shards as give each validator the
    /// reference number of witnesses.
    pub fn from_reference_hosts(seed: u64, host_count: usize) -> Self {
        let validator_count = host_count * Hardware::REFERENCE.nodes_per_host;
        // A small network needs about 40% of its validators for a chunk, and a large one 61.
        let shard_count = 12.max(validator_count * 64 * 61 / 800 / 56) as u16;
        Self::from_hosts(seed, Hardware::REFERENCE, validator_count, shard_count)
    }

    /// Returns `host_count` percent of the reference network, on [`Hardware::CLOUD`].
    pub fn from_cloud_hosts(seed: u64, host_count: usize) -> Self {
        let validator_count = host_count * Hardware::CLOUD.nodes_per_host;
        let shard_count = (host_count as f64 * REFERENCE_SHARD_COUNT / 100.0).round() as u16;
        let mut scenario = Self::from_hosts(seed, Hardware::CLOUD, validator_count, shard_count);
        // As in a generated network, the hosts get about equal stakes.
        let mut host_stakes = vec![0; validator_count];
        let mut free_nodes = Vec::from_iter(scenario.iter_nodes());
        let mut stakes = basalt_genesis::draw_stakes(seed, validator_count as u16);
        stakes.sort_unstable();
        for stake in stakes.into_iter().rev() {
            free_nodes.sort_by_key(|&node| host_stakes[scenario.get_host_index(node)]);
            let node = free_nodes.remove(0);
            host_stakes[scenario.get_host_index(node)] += stake;
            scenario.stakes[node.as_index()] = stake;
        }
        scenario
    }

    fn from_hosts(seed: u64, hardware: Hardware, validator_count: usize, shard_count: u16) -> Self {
        let mut scenario = Self { hardware, ..Self::new(seed, validator_count, shard_count) };
        scenario.account_count = u64::from(ACCOUNTS_PER_SHARD) * u64::from(shard_count);
        scenario.workload.requests_per_second = 0;
        let config = &mut scenario.config;
        config.signature_hints = false;
        config.snapshot_interval_blocks = config.snapshot_interval_blocks.saturating_add(248);
        config.retention_blocks = Some(1000);
        for size in [
            &mut config.max_chunk_bytes,
            &mut config.part_bytes,
            &mut config.max_direct_bytes,
            &mut config.max_upload_bytes,
        ] {
            *size /= hardware.transaction_weight as usize;
        }
        scenario
    }

    /// Returns the factor by which the reference network is larger.
    pub fn compute_reference_ratio(&self) -> f64 {
        REFERENCE_SHARD_COUNT / f64::from(self.shard_count)
    }
}

struct PendingTransfer {
    transaction: Transaction,
    hash: Hash,
    /// The replica of the latest submission.
    node: PeerId,
    scheduled_at: Duration,
}

/// Submits transfers between random accounts at a constant rate.
pub struct LoadGenerator {
    /// The network.
    pub simulation: Simulation,
    /// The offered rate.
    pub transfers_per_second: f64,
    /// The share of transfers that shard 0 sends in addition to its own, as on 64 shards.
    pub hot_shard_share: f64,
    /// Whether every `HOT_SHARD_STRIDE`-th shard sends and receives three times the mean.
    pub is_uneven: bool,
    /// Whether a transfer goes to another replica once one is `Unavailable` or silent, as real ones do.
    /// Tests leave it off, so that every such failure costs them `RETRY_SECONDS`. See `journal/fault-onset.md`.
    pub reroutes_refusals: bool,
    /// When each node that is stopped or paused was first seen so.
    silent_since: BTreeMap<PeerId, Duration>,
    /// Those for which that is at least `FAILOVER_TIMEOUT` ago.
    failed_nodes: Vec<PeerId>,
    rng: ChaCha8Rng,
    due_count: f64,
    transfer_count: u64,
    next_nonces: BTreeMap<AccountId, u64>,
    pending: Vec<PendingTransfer>,
    /// The batch and the scheduled time of each transfer that is only debited.
    uncredited: Vec<(Height, (BatchId, CreditKey), Duration)>,
    /// The scheduled time and the credit latency of each finished transfer.
    credited: Vec<(Duration, Duration)>,
}

/// The measurements of one interval.
pub struct LoadReport {
    /// Finalized transfers.
    pub transfers_per_second: f64,
    /// The blocks of the interval.
    pub blocks: Vec<BlockRecord>,
    /// The sorted times from schedule to debit. An unfinished transfer counts with its age.
    pub debit_latencies: Vec<Duration>,
    /// The same from schedule to credit.
    pub credit_latencies: Vec<Duration>,
    /// See [`Simulation::take_read_waits`].
    pub read_waits: Vec<Duration>,
    /// The messages of one second, by kind and by whether they cross regions.
    pub traffic: BTreeMap<(&'static str, bool), Traffic>,
}

impl LoadGenerator {
    /// Starts the network, and runs it without load until its schedule is steady.
    pub fn start(scenario: Scenario, transfers_per_second: f64) -> Result<Self, Violation> {
        let rng = ChaCha8Rng::seed_from_u64(scenario.seed);
        // Slow hosts fall behind while all nodes start at once.
        let block_count = if scenario.hardware.has_noisy_hosts { 12 } else { 6 };
        let mut simulation = Simulation::new(scenario);
        simulation
            .run_until(Duration::from_secs(60), |state| state.blocks().len() >= block_count)?;
        Ok(Self {
            simulation,
            transfers_per_second,
            hot_shard_share: 0.0,
            is_uneven: false,
            reroutes_refusals: false,
            failed_nodes: Vec::new(),
            silent_since: BTreeMap::new(),
            rng,
            due_count: 0.0,
            transfer_count: 0,
            next_nonces: BTreeMap::new(),
            pending: Vec::new(),
            uncredited: Vec::new(),
            credited: Vec::new(),
        })
    }

    /// Runs the load for `second_count` seconds.
    pub fn run_for(&mut self, second_count: u32) -> Result<LoadReport, Violation> {
        let scenario = self.simulation.scenario();
        let (ratio, weight) =
            (scenario.compute_reference_ratio(), f64::from(scenario.hardware.transaction_weight));
        let hot_count = self.transfers_per_second * self.hot_shard_share / weight;
        let total_count = hot_count + (self.transfers_per_second / weight - hot_count) / ratio;
        let first_index = self.simulation.blocks().len();
        self.simulation.take_traffic();
        self.simulation.take_read_waits();
        let (mut debit_latencies, credited_count) = (Vec::new(), self.credited.len());
        for _ in 0..second_count * STEPS_PER_SECOND {
            self.due_count += total_count / f64::from(STEPS_PER_SECOND);
            while self.due_count >= 1.0 {
                self.due_count -= 1.0;
                self.start_transfer(hot_count / total_count);
            }
            self.simulation.run_for(Duration::from_secs(1) / STEPS_PER_SECOND)?;
            self.poll_transfers(&mut debit_latencies);
            self.poll_credits();
        }
        let finalized_count = debit_latencies.len() as f64;
        let now = self.simulation.now();
        debit_latencies.extend(self.pending.iter().map(|transfer| now - transfer.scheduled_at));
        let samples = self.iter_credit_samples().skip(credited_count);
        let mut credit_latencies = Vec::from_iter(samples.map(|(_, latency)| latency));
        credit_latencies.sort();
        debit_latencies.sort();
        let factor = ratio / f64::from(second_count);
        let mut traffic = self.simulation.take_traffic();
        for Traffic { message_count, byte_count } in traffic.values_mut() {
            for count in [message_count, byte_count] {
                *count = (*count as f64 * factor) as u64;
            }
        }
        Ok(LoadReport {
            transfers_per_second: finalized_count * weight * factor,
            blocks: self.simulation.blocks()[first_index..].to_vec(),
            debit_latencies,
            credit_latencies,
            read_waits: self.simulation.take_read_waits(),
            traffic,
        })
    }

    /// Iterates over the scheduled time and the credit latency of every transfer so far. Unfinished
    /// ones come last, with their age.
    fn iter_credit_samples(&self) -> impl Iterator<Item = (Duration, Duration)> {
        let pending = self.pending.iter().map(|transfer| transfer.scheduled_at);
        let unfinished = pending.chain(self.uncredited.iter().map(|&(.., time)| time));
        let ages = unfinished.map(|time| (time, self.simulation.now() - time));
        self.credited.iter().copied().chain(ages)
    }

    /// Returns a percentile of the credit latencies of the transfers that were scheduled in `interval`.
    pub fn compute_credit_latency(&self, interval: Range<Duration>, percent: usize) -> Duration {
        let samples = self.iter_credit_samples().filter(|(time, _)| interval.contains(time));
        let mut latencies = Vec::from_iter(samples.map(|(_, latency)| latency));
        latencies.sort();
        get_percentile(&latencies, percent)
    }

    fn start_transfer(&mut self, hot_probability: f64) {
        let shard_count = self.simulation.scenario().shard_count;
        // Shards take turns, because a few weighted transfers would vary far more than many real ones.
        let is_hot = self.rng.random_bool(hot_probability);
        self.transfer_count += 1;
        let turns = [
            if is_hot { 0 } else { self.transfer_count },
            self.transfer_count + self.transfer_count / u64::from(shard_count),
        ];
        let leaf_count = self.simulation.scenario().account_count / u64::from(shard_count);
        let leaf_count = if self.is_uneven { leaf_count as u32 } else { ACCOUNTS_PER_SHARD };
        let [from, to] = turns.map(|turn| {
            let mut index = turn % u64::from(shard_count);
            if self.is_uneven && self.rng.random_ratio(2, HOT_SHARD_STRIDE as u32 - 1) {
                index -= index % HOT_SHARD_STRIDE;
            }
            let (shard, leaf_index) = (ShardId(index as u16), self.rng.random_range(4..leaf_count));
            AccountId::from_leaf_index(shard, leaf_index, shard_count)
        });
        let nonce = *self.next_nonces.entry(from).and_modify(|nonce| *nonce += 1).or_default();
        let (currency, reference) = (CurrencyId(0), Reference::default());
        let transaction = Transaction {
            from,
            replay_key: Nonce(nonce).into(),
            expiry_height: self.simulation.head().height().saturating_add(100),
            operation: Operation::Transfer { to, currency, amount: Amount(1), reference },
        };
        let ((hash, node), scheduled_at) =
            (self.submit_transaction(&transaction), self.simulation.now());
        self.pending.push(PendingTransfer { transaction, hash, node, scheduled_at });
    }

    fn submit_transaction(&mut self, transaction: &Transaction) -> (Hash, PeerId) {
        let head = self.simulation.head();
        let replicas = head.placement().get_replicas(head.spec().get_shard(transaction.from));
        let is_current = |&node: &PeerId| {
            self.simulation
                .get_status(node)
                .is_some_and(|status| !status.is_isolated && status.height.next() >= head.height())
        };
        let candidates = replicas.iter().map(|&id| PeerId::from(id)).filter(is_current);
        let candidates = candidates.filter(|node| !self.failed_nodes.contains(node));
        let node = candidates.choose(&mut self.rng).unwrap_or(replicas[0].into());
        (self.simulation.submit_transaction(node, transaction.clone()), node)
    }

    fn poll_credits(&mut self) {
        self.uncredited.retain(|&(debit_height, (batch, key), scheduled_at)| {
            let record =
                self.simulation.blocks()[debit_height.0 as usize - 1..].iter().find(|record| {
                    batch.source == batch.destination
                        || record.chunks.iter().any(|chunk| {
                            chunk.header.covers_credit(batch, key)
                                || chunk.header.counts_batch(batch.destination, debit_height)
                        })
                });
            self.credited
                .extend(record.map(|record| (scheduled_at, record.finalized_at - scheduled_at)));
            record.is_none()
        });
    }

    fn poll_transfers(&mut self, debit_latencies: &mut Vec<Duration>) {
        let unavailable = self.simulation.take_unavailable_transactions();
        for node in self.simulation.scenario().iter_nodes().filter(|_| self.reroutes_refusals) {
            if self.simulation.is_responsive(node) {
                self.silent_since.remove(&node);
            } else {
                self.silent_since.entry(node).or_insert(self.simulation.now());
            }
        }
        let failed = (self.silent_since.iter())
            .filter(|&(_, &time)| self.simulation.now() >= time + FAILOVER_TIMEOUT);
        self.failed_nodes = failed.map(|(&node, _)| node).collect();
        for mut transfer in std::mem::take(&mut self.pending) {
            if let Some((height, _)) = self.simulation.find_outcome(&transfer.hash) {
                let record = &self.simulation.blocks()[height.0 as usize - 1];
                debit_latencies.push(record.finalized_at - transfer.scheduled_at);
                let transaction = &transfer.transaction;
                let credit = transaction.list_credits().next().expect("it is a transfer");
                let [source, destination] =
                    [transaction.from, credit.account].map(|id| record.head.spec().get_shard(id));
                let chunk =
                    record.finalized.block.body.find_chunk(source).expect("it has the debit");
                let batch = chunk.header.get_batch_id(destination);
                self.uncredited.push((height, (batch, credit.get_key()), transfer.scheduled_at));
                continue;
            }
            let age_ms = (self.simulation.now() - transfer.scheduled_at).as_millis();
            let status = self.simulation.get_status(transfer.node);
            if status.is_some_and(|status| status.is_isolated)
                || (self.reroutes_refusals && unavailable.contains(&transfer.hash))
                || self.failed_nodes.contains(&transfer.node)
                || age_ms.is_multiple_of(u128::from(1000 * RETRY_SECONDS))
            {
                (_, transfer.node) = self.submit_transaction(&transfer.transaction);
            }
            self.pending.push(transfer);
        }
    }
}

fn get_percentile<T: Copy + Default>(sorted_values: &[T], percent: usize) -> T {
    let index = sorted_values.len().saturating_sub(1) * percent / 100;
    sorted_values.get(index).copied().unwrap_or_default()
}

/// Returns the share of the credits sent in `blocks` that landed in the block of their debit.
pub fn compute_same_block_share(blocks: &[BlockRecord]) -> f64 {
    let (mut counted_count, mut sent_count) = (0.0, 0.0);
    for BlockRecord { chunks, finalized, head, .. } in blocks {
        for Chunk { header, .. } in chunks.iter().map(AsRef::as_ref) {
            for (destination, &count) in head.spec().iter_shards().zip(&header.credit_counts) {
                let is_counted = finalized
                    .block
                    .body
                    .find_chunk(destination)
                    .is_some_and(|chunk| chunk.header.counts_batch(destination, header.height));
                sent_count += f64::from(count);
                counted_count += f64::from(count * u16::from(is_counted));
            }
        }
    }
    counted_count / sent_count
}

impl LoadReport {
    /// Returns the share of chunks that the blocks include.
    pub fn compute_included_share(&self) -> f64 {
        let count_shards = |record: &BlockRecord| f64::from(record.head.spec().shard_count());
        self.blocks.iter().map(|record| record.chunks.len() as f64).sum::<f64>()
            / self.blocks.iter().map(count_shards).sum::<f64>()
    }

    /// Returns a percentile of [`Self::debit_latencies`].
    pub fn get_debit_latency(&self, percent: usize) -> Duration {
        get_percentile(&self.debit_latencies, percent)
    }

    /// Returns a percentile of [`Self::credit_latencies`].
    pub fn get_credit_latency(&self, percent: usize) -> Duration {
        get_percentile(&self.credit_latencies, percent)
    }

    /// Returns a percentile of the times of each block's last certificate.
    pub fn compute_last_certificate_ms(&self, percent: usize) -> u16 {
        let mut times = Vec::from_iter(self.blocks.iter().filter_map(|record| {
            record.finalized.block.body.chunks.iter().map(|chunk| chunk.certified_after_ms).max()
        }));
        times.sort();
        get_percentile(&times, percent)
    }

    /// Returns the bytes that cross regions for each finalized transfer.
    pub fn compute_crossing_bytes(&self) -> f64 {
        let crossing = self.traffic.iter().filter(|((_, is_crossing), _)| *is_crossing);
        crossing.map(|(_, traffic)| traffic.byte_count as f64).sum::<f64>()
            / self.transfers_per_second
    }
}

impl Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let traffic = || self.traffic.values();
        write!(
            formatter,
            "{:.0}/s, {} blocks, {:.1}% of chunks, debit p50 {:.2?} p99 {:.2?}, credit p50 {:.2?} p99 {:.2?}, \
             read wait p99 {:.0?}, {:.1}% in the same block, last certificate \
             p50 {} max {} ms, {:.0} crossing B/transfer, {} MB/s in {} messages",
            self.transfers_per_second,
            self.blocks.len(),
            100.0 * self.compute_included_share(),
            self.get_debit_latency(50),
            self.get_debit_latency(99),
            self.get_credit_latency(50),
            self.get_credit_latency(99),
            get_percentile(&self.read_waits, 99),
            100.0 * compute_same_block_share(&self.blocks).abs(),
            self.compute_last_certificate_ms(50),
            self.compute_last_certificate_ms(100),
            self.compute_crossing_bytes(),
            traffic().map(|traffic| traffic.byte_count).sum::<u64>() / 1_000_000,
            traffic().map(|traffic| traffic.message_count).sum::<u64>(),
        )
    }
}
