//! The measured rate at which chunks take a shard's transactions.
//!
//! A budget or a grant overestimates a height of work under overload: credits use a part of each chunk, a
//! chunk takes two blocks, and the latest transactions of the other replicas are not yet visible. So once
//! a *standing queue* has formed, a height is what the shard finalizes for each block. Each replica's clients
//! get the share of it that they had of the backlog, so the limits bound the wait however many replicas admit.
//!
//! - A standing queue begins when a chunk omits clients' transactions that have waited [`MAX_WAIT_BLOCKS`].
//!   A burst that drains earlier has only the limits of the budget and the grants.
//! - It also begins when most transactions of a large chunk have waited that long. A replica without clients
//!   then limits those that fail over to it. Forged copies never execute, and so cannot begin one.
//! - A chunk that omits nearly nothing had spare capacity. The height then grows, and the standing queue
//!   ends after [`MAX_SPARE_CHUNKS`] of those.
//! - Transactions that wait for a grant are a standing queue of their destination only.

use std::collections::{BTreeMap, VecDeque};
use std::iter::Sum;
use std::ops::{AddAssign, SubAssign};

use basalt_runtime::{CreditCount, Quantity, WitnessBytes};
use basalt_types::{ChunkHeader, Height, MAX_INCLUSION_DELAY_BLOCKS, MAX_LEG_COUNT, ShardId};

use crate::backlog::{Backlog, Usage};
use crate::copies::Copies;
use crate::entry::{Entry, Origin};
use crate::limits::Limits;

/// A transaction that misses one late chunk and gets into the next waits up to this long.
const MAX_WAIT_BLOCKS: u64 = 6;
/// A producer has the transactions that arrived this long before its height.
const FORWARDING_BLOCKS: u64 = 2;
/// Every replica has a copy of those that arrived this long before the latest block.
const BROADCAST_BLOCKS: u64 = 3;
/// The weight of the earlier mean, beside the blocks of one chunk.
const MEAN_BLOCKS: f64 = 4.0;
/// The lowest rate, as a part of one budget or grant. Chunks that are far smaller omit transactions for another
/// reason than their size, such as lost copies.
const MIN_RATE_SHARE: f64 = 0.125;
/// A chunk may omit this part of a height without counting as full.
const MIN_OMITTED_SHARE: f64 = 0.25;
/// A destination can explain the median wait of a chunk if its credits exceed the transactions divided by this.
const DOMINANT_DIVISOR: usize = 3;
const SPARE_GROWTH_FACTOR: f64 = 1.5;
const MAX_SPARE_CHUNKS: i32 = 4;
/// A longer time between two chunks is an outage, and no measure of the capacity.
const MAX_CYCLE_BLOCKS: u64 = MAX_INCLUSION_DELAY_BLOCKS as u64 + 1;

/// What a pool showed while it still had the transactions of a chunk.
#[derive(Clone, Copy)]
pub(crate) struct BacklogSample {
    /// The part of the shard's backlog that this replica's clients had. No origin counts with more.
    client_share: f64,
    /// The median time from the arrival of the chunk's transactions to its execution height, or 0 for a small chunk.
    median_wait_blocks: u64,
}

impl BacklogSample {
    /// `height` is that of the block that includes the chunk.
    pub fn new<'a>(
        height: Height,
        entries: impl Iterator<Item = &'a Entry>,
        copies: &Copies,
        median_wait_blocks: u64,
    ) -> Self {
        let mut counts =
            BTreeMap::from_iter(copies.iter_origins().map(|(id, queue)| (id, queue.count_from(0))));
        let mut client_count = 0;
        for entry in entries {
            match entry.origin {
                Origin::Replica(id) => *counts.entry(id).or_default() += 1,
                // The other origins have later ones too, whose copies are not here yet.
                Origin::Client if entry.count_waited_blocks(height) < BROADCAST_BLOCKS => {}
                Origin::Client => client_count += 1,
            }
        }
        let client_count = client_count.max(1);
        let other_count: usize = counts.into_values().map(|count| count.min(client_count)).sum();
        let client_share = client_count as f64 / (client_count + other_count) as f64;
        Self { client_share, median_wait_blocks }
    }
}

/// What one chunk has done with the transactions, or with the credits for one destination.
#[derive(Clone, Copy, Default)]
struct ChunkSample {
    executed: usize,
    /// What its budget or the grant permitted.
    capacity: usize,
    /// What it omitted of this replica's clients, although its producer had it.
    omitted: usize,
    /// The part of `omitted` that has waited for [`MAX_WAIT_BLOCKS`].
    overdue: usize,
    /// See [`BacklogSample`].
    median_wait_blocks: u64,
}

impl ChunkSample {
    fn add_omitted(&mut self, is_overdue: bool) {
        self.omitted += 1;
        self.overdue += usize::from(is_overdue);
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Rate {
    /// For the whole shard.
    mean_per_block: f64,
    /// The number of chunks since the last full one, or `None` without a standing queue.
    spare_chunk_count: Option<i32>,
}

impl Rate {
    fn record_sample(&mut self, sample: ChunkSample, block_count: f64, client_share: f64) {
        let mean = (self.mean_per_block * MEAN_BLOCKS + sample.executed as f64)
            / (MEAN_BLOCKS + block_count);
        let mean = mean.max(sample.capacity as f64 * MIN_RATE_SHARE);
        let min_amount = (mean * client_share * MIN_OMITTED_SHARE) as usize;
        // A copy arrives a block after its transaction.
        let is_overdue =
            sample.overdue > min_amount || sample.median_wait_blocks + 1 >= MAX_WAIT_BLOCKS;
        let is_full = sample.omitted > min_amount || sample.median_wait_blocks > FORWARDING_BLOCKS;
        self.spare_chunk_count = match self.spare_chunk_count {
            None => is_overdue.then_some(0),
            Some(_) if is_full => Some(0),
            Some(count) => Some(count + 1).filter(|&count| count < MAX_SPARE_CHUNKS),
        };
        // A chunk with spare capacity shows only a lower bound of the rate.
        let is_lower_bound = self.spare_chunk_count > Some(0);
        self.mean_per_block = if is_lower_bound { mean.max(self.mean_per_block) } else { mean };
    }

    /// Returns `estimate`, or in a standing queue at most the rate times `factor`. That grows with the
    /// verified copies in `usage`, which the clients' share has already counted.
    fn limit_height<Q>(self, estimate: Q, factor: f64, usage: &Usage<Q>) -> Q
    where
        Q: Quantity + Default + Ord + AddAssign + SubAssign + Sum,
    {
        let Some(spare_chunk_count) = self.spare_chunk_count else { return estimate };
        let rate = self.mean_per_block * SPARE_GROWTH_FACTOR.powi(spare_chunk_count);
        let size = Q::from(((rate * factor).round() as usize).max(1));
        let [pooled, own] =
            [usage.count_competing(Origin::Client), usage.get_amount(Origin::Client)];
        estimate.min(size.scale_by(pooled, own).max(size))
    }
}

#[derive(Clone, Debug)]
pub(crate) struct DrainRates {
    transactions: Rate,
    /// Indexed by destination.
    credits: Vec<Rate>,
    /// See [`BacklogSample`].
    client_share: f64,
    /// The grants for the chunks of the latest heights, newest first.
    recent_grants: VecDeque<(Height, Vec<CreditCount>)>,
}

impl DrainRates {
    pub fn new(limits: &Limits) -> Self {
        Self {
            transactions: Rate::default(),
            credits: vec![Rate::default(); limits.grants.len()],
            client_share: 1.0,
            recent_grants: VecDeque::new(),
        }
    }

    pub fn record_grants(&mut self, limits: &Limits) {
        self.recent_grants.truncate(MAX_CYCLE_BLOCKS as usize + 1);
        self.recent_grants.push_front((limits.height.next(), limits.grants.clone()));
    }

    /// Measures the chunk of `header`, which has omitted `entries`.
    pub fn record_chunk<'a>(
        &mut self,
        (header, limits): (&ChunkHeader, &Limits),
        BacklogSample { client_share, median_wait_blocks }: BacklogSample,
        entries: impl Iterator<Item = &'a Entry>,
    ) {
        let execution_height = header.get_execution_height();
        let mut recent_grants = self.recent_grants.iter();
        let Some((_, grants)) = recent_grants.find(|(height, _)| *height == execution_height)
        else {
            return;
        };
        let build_sample =
            |executed, capacity| ChunkSample { executed, capacity, ..Default::default() };
        let transaction_count = header.transaction_count as usize;
        let credit_counts = Vec::from_iter(header.credit_counts.iter().copied().map(usize::from));
        let mut transaction_sample =
            build_sample(transaction_count, limits.estimate_transaction_count());
        let mut credit_samples = Vec::from_iter(
            credit_counts.iter().zip(grants).map(|(&count, grant)| build_sample(count, grant.0)),
        );
        let is_dominant = |(&count, grant): (&usize, &CreditCount)| {
            count + MAX_LEG_COUNT > grant.0 && DOMINANT_DIVISOR * count > transaction_count
        };
        if !credit_counts.iter().zip(grants).any(is_dominant) {
            transaction_sample.median_wait_blocks = median_wait_blocks;
        }
        for entry in entries.filter(|entry| {
            entry.origin == Origin::Client
                && !entry.expects_decline()
                && entry.count_waited_blocks(execution_height) >= FORWARDING_BLOCKS
        }) {
            let is_overdue = entry.count_waited_blocks(header.height) >= MAX_WAIT_BLOCKS;
            let destinations = entry.iter_counted_credits().map(|one| one.destination.as_index());
            let mut exhausted = destinations
                .filter(|&index| credit_counts[index] + entry.credits.len() > grants[index].0)
                .peekable();
            if exhausted.peek().is_none() {
                transaction_sample.add_omitted(is_overdue);
            }
            exhausted.for_each(|index| credit_samples[index].add_omitted(is_overdue));
        }
        let block_count =
            header.height.count_blocks_since(header.previous.height).min(MAX_CYCLE_BLOCKS) as f64;
        self.client_share = client_share;
        self.transactions.record_sample(transaction_sample, block_count, client_share);
        for ((rate, sample), grant) in self.credits.iter_mut().zip(credit_samples).zip(grants) {
            // A stalled destination grants nothing, whatever its capacity is.
            if grant.0 > 0 {
                rate.record_sample(sample, block_count, client_share);
            }
        }
    }

    /// Returns the pooled bytes that are a height of work for clients, which are at most `estimate`.
    pub fn limit_bytes(&self, estimate: WitnessBytes, backlog: &Backlog) -> WitnessBytes {
        let factor = self.client_share * backlog.get_mean_bytes().0 as f64;
        self.transactions.limit_height(estimate, factor, &backlog.bytes.usage)
    }

    /// The same for the credits for `destination`.
    pub fn limit_credits(
        &self,
        estimate: CreditCount,
        backlog: &Backlog,
        destination: ShardId,
    ) -> CreditCount {
        let usage = &backlog.get_destination(destination).credits;
        self.credits[destination.as_index()].limit_height(estimate, self.client_share, usage)
    }
}
