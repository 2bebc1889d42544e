//! The client's own copy of the balances, against which it checks the network's answers.
//!
//! The model replays the reported outcomes on the opening balances, height by height. The client
//! knows neither the order inside a chunk nor the outcome of an unfinished transfer, so the model
//! reports a mismatch only if no order and no outcome explains the answers.
//!
//! A balance includes its held amount, so only a settlement changes it, and no hold or release.
//!
//! Each of these is a mismatch:
//!
//! - A closing balance differs from the opening balance plus the reported outcomes. Unfinished
//!   transfers that may have executed widen the expected value to a range.
//! - A checked account is overdrawn at some height, or is declined although it had the funds in
//!   every order of that height's transfers, beside all its holds. A credit from another shard funds the
//!   transfers of later chunks, and may fund those of its own if its debit is below the execution height.
//! - A credit precedes its debit, a same-shard credit is not at its debit's height, a reported
//!   debit changes, or an existing recipient is declined as unknown.
//! - A transfer gets a non-retryable refusal other than `expired` or `payment_expired`.
//! - A read answers below a height that the client had seen before it sent the request.
//!
//! One partition does not see the credits of the others. It therefore skips the overdraft check and
//! leaves the closing balances to `basalt report merge`, which compares them once it has all
//! partitions.

mod check;
mod sample;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};

use basalt_types::{
    AccountId, CurrencyId, DeclineReason, Height, Leg, MAX_INCLUSION_DELAY_BLOCKS, ShardId,
};

use crate::{
    schedule::Action,
    transfer::{Progress, TransferResult},
};
pub use check::{Balance, BalanceChange, CheckResult, merge_changes};
pub use sample::select_balances;

/// Identifies one balance.
pub type BalanceKey = (AccountId, CurrencyId);

/// A credit this many blocks after its debit precedes the transfers of even the latest chunk.
const MAX_CREDIT_AGE: usize = MAX_INCLUSION_DELAY_BLOCKS as usize + 1;

/// The finalized movements of one balance at one height.
#[derive(Clone, Copy, Default)]
struct Movements {
    debits: u64,
    /// Credits from the same shard, which are interleaved with the debits.
    local_credits: u64,
    /// Credits from other shards, indexed by the number of blocks since their debits.
    remote_credits: [u64; MAX_CREDIT_AGE + 1],
    min_declined_amount: Option<u64>,
}

struct TrackedBalance {
    opening: Balance,
    movements: BTreeMap<Height, Movements>,
    unfinished_debits: i128,
    unfinished_credits: i128,
    /// The sum of the holds that may have been open during the run.
    max_held: i128,
}

pub struct Model {
    balances: HashMap<BalanceKey, TrackedBalance>,
    /// The `delay_blocks` of each late chunk, by its shard and the height of its block.
    chunk_delays: HashMap<(ShardId, Height), u8>,
    shard_count: u16,
    /// Every account below this number exists.
    account_count: u64,
    /// Whether other partitions credit the tracked balances.
    is_partitioned: bool,
    check: CheckResult,
}

impl Model {
    /// Tracks the balances of `openings`, which must be read before the first submission.
    pub fn new(
        openings: BTreeMap<BalanceKey, Balance>,
        shard_count: u16,
        account_count: u64,
        is_partitioned: bool,
    ) -> Self {
        let track_balance = |opening: Balance| TrackedBalance {
            max_held: opening.held.0.into(),
            opening,
            movements: BTreeMap::new(),
            unfinished_debits: 0,
            unfinished_credits: 0,
        };
        let balances = openings.into_iter().map(|(key, opening)| (key, track_balance(opening)));
        let (chunk_delays, check) = Default::default();
        Self {
            balances: balances.collect(),
            chunk_delays,
            shard_count,
            account_count,
            is_partitioned,
            check,
        }
    }

    /// Records that block `height` has a chunk of `shard` that was executed `delay_blocks` earlier.
    pub fn record_chunk(&mut self, shard: ShardId, height: Height, delay_blocks: u8) {
        if delay_blocks > 0 {
            self.chunk_delays.insert((shard, height), delay_blocks);
        }
    }

    /// Returns the lowest possible `delay_blocks` of a chunk.
    fn get_min_delay(&self, shard: ShardId, height: Height) -> u8 {
        self.chunk_delays.get(&(shard, height)).copied().unwrap_or(0)
    }

    /// Records the last known state of a transfer.
    pub fn record_result(&mut self, result: &TransferResult) {
        self.check_outcome(result);
        let transfer = result.transfer;
        if let Action::Hold { .. } = transfer.action
            && let Some(sender) = self.balances.get_mut(&(transfer.from, transfer.currency))
        {
            sender.max_held += i128::from(transfer.amount.0);
        }
        result.transfer.iter_legs().for_each(|leg| self.record_leg(result, leg));
    }

    fn is_local(&self, leg: Leg) -> bool {
        leg.from.get_shard(self.shard_count) == leg.to.get_shard(self.shard_count)
    }

    /// At most one leg of a result leaves its shard, so the credit height is that leg's.
    fn record_leg(&mut self, result: &TransferResult, leg: Leg) {
        let (Leg { from, to, currency, amount }, is_local) = (leg, self.is_local(leg));
        let add_amount = |total: &mut u64| *total = total.saturating_add(amount.0);
        if let Some(sender) = self.balances.get_mut(&(from, currency)) {
            match result.progress {
                Progress::Debited { debit } | Progress::Credited { debit, .. } => {
                    self.check.replayed_outcomes += 1;
                    add_amount(&mut sender.movements.entry(debit.height).or_default().debits);
                }
                Progress::Declined { decline, reason: DeclineReason::InsufficientFunds }
                    if result.transfer.action == Action::Transfer =>
                {
                    self.check.replayed_outcomes += 1;
                    let movements = sender.movements.entry(decline.height).or_default();
                    let minimum = movements.min_declined_amount.get_or_insert(amount.0);
                    *minimum = amount.0.min(*minimum);
                }
                Progress::Unknown => sender.unfinished_debits += i128::from(amount.0),
                Progress::Declined { .. } | Progress::NeverExecuted => {}
            }
        }
        if let Some(recipient) = self.balances.get_mut(&(to, currency)) {
            match result.progress {
                Progress::Credited { debit, credit } => {
                    let height = if is_local { debit.height } else { credit.height };
                    let movements = recipient.movements.entry(height).or_default();
                    let age = credit.height.count_blocks_since(debit.height) as usize;
                    add_amount(if is_local {
                        &mut movements.local_credits
                    } else {
                        &mut movements.remote_credits[age.min(MAX_CREDIT_AGE)]
                    });
                }
                Progress::Unknown | Progress::Debited { .. } => {
                    recipient.unfinished_credits += i128::from(amount.0);
                }
                Progress::Declined { .. } | Progress::NeverExecuted => {}
            }
        }
    }

    /// Replays every tracked balance. Returns the result, and the expected change of each balance
    /// that has a value in `closings`.
    pub fn replay_outcomes(
        &self,
        closings: &BTreeMap<BalanceKey, Balance>,
    ) -> (CheckResult, Vec<BalanceChange>) {
        let mut check = self.check.clone();
        let mut changes = Vec::new();
        for (&key, tracked) in BTreeMap::from_iter(&self.balances) {
            let change = self.replay_balance(key.0, tracked, &mut check);
            changes.extend(closings.get(&key).map(|&closing| BalanceChange {
                key,
                opening: tracked.opening,
                closing,
                min: change - tracked.unfinished_debits,
                max: change + tracked.unfinished_credits,
                partitions: 1,
            }));
        }
        (check, changes)
    }

    /// Checks the rules that do not depend on a balance.
    fn check_outcome(&mut self, result: &TransferResult) {
        let is_local = result.transfer.iter_legs().all(|leg| self.is_local(leg));
        let is_possible = match result.progress {
            Progress::Credited { debit, credit } if is_local => credit.height == debit.height,
            Progress::Credited { debit, credit } => credit.height >= debit.height,
            Progress::Declined { reason: DeclineReason::UnknownRecipient, .. } => {
                result.transfer.to.0 >= self.account_count
            }
            Progress::Declined { reason, .. } => matches!(
                (result.transfer.action, reason),
                (
                    Action::Transfer | Action::Exchange { .. } | Action::Hold { .. },
                    DeclineReason::InsufficientFunds
                ) | (Action::Exchange { .. }, DeclineReason::DeadlinePassed)
                    | (
                        Action::Hold { .. },
                        DeclineReason::HoldExpired | DeclineReason::TooManyHolds
                    )
                    | (
                        Action::Settlement { .. },
                        DeclineReason::HoldExpired | DeclineReason::HoldNotFound
                    )
            ),
            Progress::Unknown | Progress::NeverExecuted | Progress::Debited { .. } => true,
        };
        if !is_possible {
            self.check.record_mismatch(format!("impossible outcome: {result:?}"));
        }
    }

    /// Returns the sum of the finalized movements of `tracked`.
    fn replay_balance(
        &self,
        account: AccountId,
        tracked: &TrackedBalance,
        check: &mut CheckResult,
    ) -> i128 {
        let opening = i128::from(tracked.opening.amount.0);
        let shard = account.get_shard(self.shard_count);
        let sum_credits = |credits: &[u64]| credits.iter().copied().map(i128::from).sum::<i128>();
        let mut balance = opening;
        for (height, movements) in &tracked.movements {
            let min_age = usize::from(self.get_min_delay(shard, *height)) + 1;
            let max_inbox_credits = sum_credits(&movements.remote_credits[min_age..]);
            balance -= i128::from(movements.debits);
            let min_balance = (balance - tracked.max_held - tracked.unfinished_debits).max(0);
            if let Some(amount) = movements.min_declined_amount
                && i128::from(amount) <= min_balance
            {
                check.record_mismatch(format!(
                    "{account} had at least {min_balance} at height {height}, \
                     but amount {amount} was declined"
                ));
            }
            balance += i128::from(movements.local_credits);
            let max_balance = balance + max_inbox_credits + tracked.unfinished_credits;
            if max_balance < 0 && !self.is_partitioned {
                check.record_mismatch(format!(
                    "{account} was overdrawn to {max_balance} at height {height}"
                ));
            }
            balance += sum_credits(&movements.remote_credits);
        }
        balance - opening
    }
}
