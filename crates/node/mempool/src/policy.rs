//! The backlog limits, each measured in heights of queued work.
//!
//! A transaction enters at once if little work of its own or a lower cost class is queued.
//! Otherwise it is refused, and its retries enter once a cutoff has passed the tick of its first
//! refusal. The cutoff advances as the backlog drains. Replicas have nearly the same backlog, so
//! their cutoffs advance together without a message.
//!
//! Most of a shard's backlog is at other replicas, and only unverified copies of it are here. They
//! count as if they resembled the pooled transactions, and for each origin as at most as many.
//!
//! While clients' transactions wait long, a height is at most its [measured size](crate::drain).
//!
//! The limits for retries and forwarded transactions count no forwarding replica above the
//! transaction's own origin, so a faulty one cannot exclude the others. Expected declines may fill
//! only one height of a full backlog. While the shard cannot decline for insufficient funds, they
//! wait, and do not count as a backlog.
//!
//! A client's transaction is also refused if the work that precedes it would outlast its expiry.

use basalt_runtime::{
    CreditCount, MemoryBytes, Quantity, TransactionCount, TransactionError, VerifiedTransaction,
    WitnessBytes,
};
use basalt_types::{Hash, MAX_INCLUSION_DELAY_BLOCKS, ShardId, Transaction};

use crate::AdmissionError;
use crate::backlog::Backlog;
use crate::copies::Copies;
use crate::declines::{DeclineLimit, PROMPT_CHUNK_COUNT};
use crate::drain::DrainRates;
use crate::entry::{CreditKey, DECLINE_CLASS, Entry, Origin, get_cost_class};
use crate::limits::{Limits, MAX_MEMORY_PER_HEIGHT, MAX_POOL_BYTES, MAX_SENDER_BYTES};
use crate::refusals::{Refusals, Tick};

/// Below this backlog, of witness bytes and of credits for its destination, a transaction enters at
/// once. With 2, the first refused transactions wait 2.5 times as long as in a FIFO queue.
const OPEN_HEIGHTS: usize = 3;
/// A cutoff advances while the backlog is below this.
const TARGET_HEIGHTS: usize = 5;
/// The limit for retries from before the cutoff.
const RETRY_HEIGHTS: usize = 7;
/// The limit for transactions that passed the others earlier, here or on the forwarding replica.
const ACCEPTED_HEIGHTS: usize = 9;
/// The rest of the pool is reserved for class 0.
const MAX_SHARED_BYTES: MemoryBytes = MemoryBytes(ACCEPTED_HEIGHTS * MAX_MEMORY_PER_HEIGHT.0);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    /// A client's transaction before its signature is verified.
    Submitted,
    /// A forwarded transaction, or one that has passed [`Self::Submitted`].
    Accepted,
}

#[derive(Clone, Debug)]
pub(crate) struct Policy {
    pub limits: Limits,
    pub backlog: Backlog,
    pub copies: Copies,
    pub decline_limit: DeclineLimit,
    pub drain_rates: DrainRates,
    pub refusals: Refusals,
    /// The block intervals that have passed without a block, at this height and at earlier ones.
    pub missed_intervals: u64,
    earlier_missed_intervals: u64,
    byte_cutoff: Tick,
    /// Indexed by destination.
    credit_cutoffs: Vec<Tick>,
    /// The destinations that are stalled or whose grants have collapsed, the slowest first.
    blocking_shards: Vec<ShardId>,
}

impl Policy {
    pub fn new(limits: Limits) -> Self {
        Self {
            backlog: Backlog::new(&limits.grants),
            copies: Copies::default(),
            decline_limit: DeclineLimit::NONE,
            drain_rates: DrainRates::new(&limits),
            refusals: Refusals::default(),
            missed_intervals: 0,
            earlier_missed_intervals: 0,
            byte_cutoff: limits.height.0,
            credit_cutoffs: vec![limits.height.0; limits.grants.len()],
            blocking_shards: Vec::new(),
            limits,
        }
    }

    /// Returns the age of the refusals whose retries the byte limit admits next.
    pub fn count_refused_blocks(&self) -> u64 {
        self.get_tick().saturating_sub(self.byte_cutoff)
    }

    pub fn get_tick(&self) -> Tick {
        self.limits.height.0 + self.earlier_missed_intervals + self.missed_intervals
    }

    /// Adopts the `limits` of a new block, and advances each cutoff by the heights of work that its
    /// backlog lacks.
    pub fn advance_cutoffs(&mut self, limits: Limits) {
        self.backlog.set_grants(&limits.grants);
        self.drain_rates.record_grants(&limits);
        self.limits = limits;
        self.earlier_missed_intervals += std::mem::take(&mut self.missed_intervals);
        let tick = self.get_tick();
        let [oldest_refusal, oldest_active] =
            self.refusals.remove_expired(self.limits.height, tick);
        let advance_cutoff = |cutoff: Tick, backlog_heights| {
            let step = TARGET_HEIGHTS.saturating_sub(backlog_heights);
            // Free capacity does not wait for clients that have given up.
            let oldest = if step > 0 { oldest_active } else { oldest_refusal };
            cutoff.max(oldest).saturating_add(step as u64).min(tick)
        };
        let byte_heights = self.count_byte_heights(Origin::Client);
        self.byte_cutoff = advance_cutoff(self.byte_cutoff, byte_heights);
        for index in 0..self.credit_cutoffs.len() {
            let credit_heights = self.count_credit_heights(ShardId(index as u16), Origin::Client);
            let cutoff = &mut self.credit_cutoffs[index];
            *cutoff = advance_cutoff(*cutoff, credit_heights);
        }
    }

    /// Lists the blocking destinations again, and returns whether the list has changed.
    pub fn update_blocking_shards(&mut self) -> bool {
        let shards = (0..self.credit_cutoffs.len()).map(|index| ShardId(index as u16));
        let count_heights = |&shard: &ShardId| match self.limits.is_stalled[shard.as_index()] {
            true => usize::MAX,
            false => (self.backlog.get_destination(shard).credit_count)
                .count_multiples(self.limits.get_credits_per_height(shard)),
        };
        let mut blocking =
            Vec::from_iter(shards.filter(|shard| count_heights(shard) > ACCEPTED_HEIGHTS));
        blocking.sort_by_key(|shard| std::cmp::Reverse(count_heights(shard)));
        std::mem::replace(&mut self.blocking_shards, blocking) != self.blocking_shards
    }

    /// Returns the slowest blocking destination of `credits`, if any.
    pub fn find_blocking_shard(&self, credits: &[CreditKey]) -> Option<ShardId> {
        let has_credit =
            |shard: &ShardId| credits.iter().any(|credit| credit.destination == *shard);
        self.blocking_shards.iter().copied().find(has_credit)
    }

    /// Makes the first check of `entry`, and records the refusal of a client's new transaction.
    pub fn screen_entry(
        &mut self,
        entry: &Entry,
        has_outdated_state: bool,
    ) -> Result<(), AdmissionError> {
        let VerifiedTransaction { signed, hash, .. } = &*entry.transaction;
        if entry.origin != Origin::Client || self.copies.find_copy(hash).is_some() {
            return self.check_entry(entry, Stage::Accepted);
        }
        self.check_entry(entry, Stage::Submitted).inspect_err(|_| {
            let (height, tick) = (self.limits.height, self.get_tick());
            self.refusals.record_refusal(&signed.transaction, hash, height, tick);
            if has_outdated_state {
                // A later chunk may have used its replay key, so a retry must read the state.
                self.refusals.remove_replay_key(&signed.transaction);
            }
        })
    }

    /// Checks that `entry` may be added to the backlog.
    pub fn check_entry(&self, entry: &Entry, stage: Stage) -> Result<(), AdmissionError> {
        let (expiry_height, height) = (entry.expiry_height, self.limits.height.next());
        if expiry_height < height {
            return Err(TransactionError::Expired { expiry_height, height }.into());
        }
        let destinations = entry.credits.iter().map(|credit| credit.destination);
        for shard in [self.limits.shard].into_iter().chain(destinations) {
            // The fair limits ignore what waits for a stalled shard, so it must not use the reserved memory.
            let is_reserved =
                shard != self.limits.shard && self.backlog.memory_bytes >= MAX_SHARED_BYTES;
            if (stage == Stage::Submitted || is_reserved)
                && self.limits.is_stalled[shard.as_index()]
            {
                return Err(AdmissionError::Stalled { shard });
            }
        }
        self.check_bytes(entry, stage)?;
        entry.credits.iter().try_for_each(|credit| self.check_credit(entry, credit, stage))
    }

    /// Refuses a retry that [`Self::check_bytes`] would refuse whatever the state of its sender is.
    pub fn check_retry(
        &self,
        transaction: &Transaction,
        hash: &Hash,
    ) -> Result<(), AdmissionError> {
        let Some(first_tick) = self.refusals.find_first_tick(hash) else { return Ok(()) };
        if transaction.expiry_height <= self.limits.height
            || transaction.operation.is_urgent()
            || self.copies.find_copy(hash).is_some()
            || !self.refusals.has_replay_key(transaction)
            || (first_tick < self.byte_cutoff
                && self.count_byte_heights(Origin::Client) < RETRY_HEIGHTS)
        {
            return Ok(());
        }
        let (from, sender) = (transaction.from, self.backlog.get_sender(transaction.from));
        let open_bytes = self.estimate_bytes_per_height(Origin::Client) * OPEN_HEIGHTS;
        let min_class = get_cost_class(sender.charged_bytes);
        if sender.byte_count >= open_bytes {
            let pending_count = sender.transaction_count.0 as u32;
            Err(AdmissionError::SenderBacklog { from, pending_count })
        } else if self.backlog.bytes.count_through_class(min_class) >= open_bytes {
            Err(AdmissionError::ShardBacklog { shard: self.limits.shard })
        } else {
            Ok(())
        }
    }

    /// Returns whether a client's `entry` would expire while it waits for `wait_heights`.
    fn outlasts_expiry(&self, entry: &Entry, stage: Stage, wait_heights: usize) -> bool {
        let remaining_blocks = entry.expiry_height.count_blocks_since(self.limits.height.next());
        stage == Stage::Submitted
            && !entry.is_urgent
            && wait_heights as u64
                > remaining_blocks.saturating_sub(MAX_INCLUSION_DELAY_BLOCKS.into())
    }

    /// Returns whether `entry` is one of the few expected declines that the next chunks serve like others.
    fn is_prompt_decline(&self, entry: &Entry) -> bool {
        entry.expects_decline()
            && entry.has_light_sender
            && self.backlog.light_decline_count
                < TransactionCount(OPEN_HEIGHTS * PROMPT_CHUNK_COUNT)
    }

    /// Returns whether the pool has room for the expected decline `entry`. Those of light senders rank first,
    /// and so compete only with each other.
    fn has_decline_capacity(&self, entry: &Entry, stage: Stage) -> bool {
        let Self { backlog, decline_limit, .. } = self;
        let count = if entry.has_light_sender {
            backlog.light_decline_count
        } else {
            backlog.decline_count
        };
        let [pool_count, chunk_count] =
            [decline_limit.get_pool_count(), decline_limit.get_chunk_count(TransactionCount(0))]
                .map(|limit| self.compute_pool_share(limit, entry.origin));
        stage == Stage::Accepted
            || (count < pool_count
                && !self.outlasts_expiry(entry, stage, count.count_multiples(chunk_count)))
    }

    fn check_bytes(&self, entry: &Entry, stage: Stage) -> Result<(), AdmissionError> {
        let (Self { backlog, limits, .. }, from) = (self, entry.get_sender());
        let sender = backlog.get_sender(from);
        let bytes_per_height = self.estimate_bytes_per_height(entry.origin);
        let open_bytes = bytes_per_height * OPEN_HEIGHTS;
        let class = match self.is_prompt_decline(entry) {
            true => get_cost_class(sender.charged_bytes),
            false => entry.class,
        };
        let preceding_bytes = sender.byte_count.max(backlog.bytes.count_through_class(class));
        let is_open = preceding_bytes < open_bytes;
        let has_extra_capacity = || {
            (!entry.expects_decline() || backlog.bytes.by_class[DECLINE_CLASS] < bytes_per_height)
                && self
                    .find_higher_limit(entry, stage, self.byte_cutoff)
                    .is_some_and(|limit| self.count_byte_heights(entry.origin) < limit)
        };
        let max_bytes = if entry.is_urgent || (is_open && entry.class == 0) {
            MAX_POOL_BYTES
        } else {
            MAX_SHARED_BYTES
        };
        if class == DECLINE_CLASS && !self.has_decline_capacity(entry, stage) {
            return Err(AdmissionError::ShardBacklog { shard: limits.shard });
        }
        let is_sender_full = sender.memory_bytes >= MAX_SENDER_BYTES;
        if backlog.memory_bytes < max_bytes
            && !is_sender_full
            && (is_open || entry.is_urgent || has_extra_capacity())
            && !self.outlasts_expiry(
                entry,
                stage,
                preceding_bytes.count_multiples(bytes_per_height),
            )
        {
            Ok(())
        } else if is_sender_full || sender.byte_count + entry.sender_bytes >= open_bytes {
            let pending_count = sender.transaction_count.0 as u32;
            Err(AdmissionError::SenderBacklog { from, pending_count })
        } else {
            Err(AdmissionError::ShardBacklog { shard: limits.shard })
        }
    }

    fn check_credit(
        &self,
        entry: &Entry,
        credit: &CreditKey,
        stage: Stage,
    ) -> Result<(), AdmissionError> {
        let destination = credit.destination;
        let backlog = self.backlog.get_destination(destination);
        let grant = self.estimate_grant(destination, entry.origin);
        let credits_per_height = self.estimate_credits_per_height(destination, entry.origin);
        // Light senders have one more grant, so one sender's burst cannot close a destination.
        let open_credits =
            credits_per_height * (OPEN_HEIGHTS + usize::from(entry.has_light_sender));
        let cutoff = self.credit_cutoffs[destination.as_index()];
        let is_admitted = if entry.expects_decline() {
            let max_count = grant.max(open_credits.saturating_sub(backlog.credit_count));
            let reserved_count = grant.divide_by(2) * usize::from(!entry.has_light_sender);
            backlog.declined_credit_count + reserved_count < max_count
        } else {
            let has_capacity = || {
                backlog.credit_count < open_credits
                    || self.find_higher_limit(entry, stage, cutoff).is_some_and(|limit| {
                        self.count_credit_heights(destination, entry.origin) < limit
                    })
            };
            let wait_heights = backlog.credit_count.count_multiples(credits_per_height);
            (entry.has_light_sender && backlog.light_credit_count < grant)
                || (has_capacity() && !self.outlasts_expiry(entry, stage, wait_heights))
                || self.backlog.has_credit(credit)
        };
        is_admitted.then_some(()).ok_or(AdmissionError::DestinationBacklog { destination })
    }

    /// Returns the limit above [`OPEN_HEIGHTS`] that `entry` may use, if any.
    fn find_higher_limit(&self, entry: &Entry, stage: Stage, cutoff: Tick) -> Option<usize> {
        match stage {
            Stage::Accepted => Some(ACCEPTED_HEIGHTS),
            Stage::Submitted => {
                let first_tick = self.refusals.find_first_tick(&entry.transaction.hash)?;
                (first_tick < cutoff).then_some(RETRY_HEIGHTS)
            }
        }
    }

    /// Returns the budgets, or the grants of any destination, that compete with this replica's clients. It
    /// ignores the measured rate, which lost copies lower.
    pub fn count_backlog_chunks(&self) -> usize {
        let count_grants = |destination| {
            let backlog = self.backlog.get_destination(destination);
            let grant = self.estimate_grant(destination, Origin::Client);
            backlog.estimate_competing_credits(Origin::Client).count_multiples(grant)
        };
        let budget_count = self
            .count_competing_bytes(Origin::Client)
            .count_multiples(self.estimate_budget(Origin::Client));
        (0..self.credit_cutoffs.len())
            .map(|index| count_grants(ShardId(index as u16)))
            .fold(budget_count, usize::max)
    }

    pub fn count_byte_heights(&self, origin: Origin) -> usize {
        self.count_competing_bytes(origin).count_multiples(self.estimate_bytes_per_height(origin))
    }

    fn count_competing_bytes(&self, origin: Origin) -> WitnessBytes {
        let bytes = &self.backlog.bytes;
        let usage = if self.limits.defers_declines { &bytes.funded_usage } else { &bytes.usage };
        usage.count_competing(origin)
    }

    fn count_credit_heights(&self, destination: ShardId, origin: Origin) -> usize {
        let credit_count =
            self.backlog.get_destination(destination).estimate_competing_credits(origin);
        credit_count.count_multiples(self.estimate_credits_per_height(destination, origin))
    }

    fn estimate_bytes_per_height(&self, origin: Origin) -> WitnessBytes {
        let estimate = self.estimate_budget(origin);
        match origin {
            Origin::Client => self.drain_rates.limit_bytes(estimate, &self.backlog),
            Origin::Replica(_) => estimate,
        }
    }

    fn estimate_credits_per_height(&self, destination: ShardId, origin: Origin) -> CreditCount {
        let estimate = self.estimate_grant(destination, origin);
        match origin {
            Origin::Client => self.drain_rates.limit_credits(estimate, &self.backlog, destination),
            Origin::Replica(_) => estimate,
        }
    }

    fn estimate_budget(&self, origin: Origin) -> WitnessBytes {
        self.compute_pool_share(self.backlog.estimate_bytes_per_height(&self.limits), origin)
    }

    fn estimate_grant(&self, destination: ShardId, origin: Origin) -> CreditCount {
        self.compute_pool_share(self.limits.get_credits_per_height(destination), origin)
    }

    /// Returns the part of `capacity` that the unverified copies leave to the pooled transactions.
    /// A copy that enters the pool does not add to the backlog, so it may use all.
    fn compute_pool_share<Q: Quantity + Ord>(&self, capacity: Q, origin: Origin) -> Q {
        let pooled_count = self.backlog.transaction_count;
        let copy_count = match origin {
            Origin::Client => TransactionCount(self.copies.count_copies(pooled_count.0)),
            Origin::Replica(_) => TransactionCount(0),
        };
        if copy_count.0 == 0 {
            return capacity.max(1.into());
        }
        capacity.scale_by(pooled_count, pooled_count + copy_count).max(1.into())
    }
}
