//! The open holds of one shard. A replay that starts above height 1 trusts the first end of an older hold.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::Deserialize;

use crate::{
    Report,
    authority::AuthorityModel,
    report::require,
    transfer::Execution,
    values::{
        Account, Currency, Decimal, DeclineReason, Height, Hold, HoldEnd, Leg, OpenHold,
        TransactionId,
    },
};

const MAX_LIFETIME_MS: u64 = 31 * 24 * 3_600_000;
/// No sender with fewer open holds is over a limit, unless its shard is.
const MIN_SENDER_LIMIT: usize = 16;
const MAX_SENDER_HOLDS: usize = 256;
const MAX_SHARD_HOLDS: usize = 65_536;
/// The holds of 512 bytes that fit a sender's guaranteed 2 KiB.
const MIN_GUARANTEED_HOLDS: usize = 4;

/// The fields of an account read that the model determines.
#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub struct HoldRead {
    pub held: BTreeMap<Currency, Decimal>,
    pub holds: Vec<OpenHold>,
}

/// When a transaction executed. A time is absent if its block is outside the replay.
#[derive(Clone, Copy, Debug)]
pub struct ChunkTimes {
    pub execution_height: Height,
    /// The timestamp of the parent of the execution height.
    pub parent_ms: Option<u64>,
    /// The same plus the inclusion delay.
    pub latest_ms: Option<u64>,
    /// The timestamp of the including block.
    pub block_ms: Option<u64>,
}

impl ChunkTimes {
    /// Returns whether `execution` is declined for the expiry exactly if it must be, and otherwise precedes that.
    fn is_expiry_kept(self, expires_at_ms: u64, execution: Execution) -> bool {
        let is_late = execution.decline_reason == Some(DeclineReason::HoldExpired);
        self.latest_ms.is_none_or(|latest_ms| is_late == (expires_at_ms < latest_ms))
            && (execution.decline_reason.is_some() || self.block_ms <= Some(expires_at_ms))
    }
}

pub struct HoldModel<'a> {
    report: &'a Report,
    first_height: Height,
    /// By sender, oldest first.
    holds: FxHashMap<Account, Vec<OpenHold>>,
    hold_count: usize,
    ended_ids: FxHashSet<TransactionId>,
    /// The change of each held amount.
    held: FxHashMap<Account, BTreeMap<Currency, i128>>,
}

impl<'a> HoldModel<'a> {
    pub fn new(report: &'a Report, first_height: Height) -> Self {
        let (holds, ended_ids, held) = Default::default();
        Self { report, first_height, holds, hold_count: 0, ended_ids, held }
    }

    pub fn sum_held_changes(&self) -> i128 {
        self.held.values().flat_map(BTreeMap::values).sum()
    }

    fn get_holds(&self, account: Account) -> &[OpenHold] {
        self.holds.get(&account).map_or(&[], Vec::as_slice)
    }

    /// Returns whether `account` has sent an open hold, or is debited by one.
    pub fn has_holds(&self, account: Account) -> bool {
        let mut amounts = self.held.get(&account).into_iter().flat_map(BTreeMap::values);
        !self.get_holds(account).is_empty() || amounts.any(|&amount| amount != 0)
    }

    pub fn check_read(&self, account: Account, height: Height, actual: &HoldRead) {
        let (held, holds) = (self.held.get(&account), self.get_holds(account));
        let expected = held.into_iter().flatten().map(|(&currency, &amount)| (currency, amount));
        let amounts = actual.held.iter().map(|(&currency, amount)| (currency, amount.0.into()));
        let is_held = |&(_, amount): &(Currency, i128)| amount != 0;
        require!(
            self.report,
            P5,
            self.first_height > 1
                || (amounts.filter(is_held).eq(expected.filter(is_held)) && actual.holds == holds),
            "{account} was read with {actual:?} at height {height}, expected {held:?} and {holds:?}"
        );
    }

    /// Checks the rules that a payment lacks. Returns whether the checks of the legs decide the outcome too.
    pub fn check_creation(
        &self,
        id: TransactionId,
        hold: &Hold,
        execution: Execution,
        times: ChunkTimes,
        has_guarantee: bool,
    ) -> bool {
        let reason = execution.decline_reason;
        let is_timely = times.is_expiry_kept(hold.expires_at_ms, execution)
            && times
                .latest_ms
                .is_none_or(|latest_ms| hold.expires_at_ms <= latest_ms + MAX_LIFETIME_MS);
        require!(self.report, P6, is_timely, "{id:?} with {hold:?} has {execution:?} at {times:?}");
        let (sender_count, shard_count) = (self.get_holds(id.from).len(), self.hold_count);
        let is_within_limits = match reason {
            None if shard_count < MAX_SHARD_HOLDS => sender_count < MAX_SENDER_HOLDS,
            None => has_guarantee && sender_count < MIN_SENDER_LIMIT,
            Some(DeclineReason::TooManyHolds) => {
                self.first_height > 1
                    || sender_count >= MIN_SENDER_LIMIT
                    || (shard_count >= MAX_SHARD_HOLDS
                        && (!has_guarantee || sender_count >= MIN_GUARANTEED_HOLDS))
            }
            Some(_) => true,
        };
        require!(
            self.report,
            P6,
            is_within_limits,
            "{id:?} has {execution:?} with {sender_count} holds of its sender and {shard_count} of its shard"
        );
        !matches!(reason, Some(DeclineReason::HoldExpired | DeclineReason::UnknownAccount))
    }

    /// Checks the sender, the amounts and the outcome of a settlement or a release.
    pub fn check_end(
        &self,
        id: TransactionId,
        end @ HoldEnd { hold, paid_legs }: &HoldEnd,
        (execution, times): (Execution, ChunkTimes),
        authorities: Option<&AuthorityModel>,
    ) {
        let (terms, height) = (&hold.terms, times.execution_height);
        let stored = self.get_holds(hold.id.from).iter().find(|open| open.id == hold.id);
        let is_open = match stored {
            Some(stored) => stored == hold,
            None if self.first_height == 1 || self.ended_ids.contains(&hold.id) => false,
            None => execution.decline_reason != Some(DeclineReason::HoldNotFound),
        };
        let Some(paid_legs) = paid_legs else {
            let is_expired =
                times.parent_ms.is_none_or(|parent_ms| terms.expires_at_ms < parent_ms);
            require!(
                self.report,
                P6,
                is_open
                    && is_expired
                    && id.from == hold.id.from
                    && execution.decline_reason.is_none(),
                "{id:?} releases {hold:?} with {execution:?} at {times:?}; is_open is {is_open}"
            );
            return;
        };
        let is_void = paid_legs.iter().all(|leg| leg.amount == 0);
        let is_permitted = paid_legs.len() == terms.legs.len()
            && paid_legs.iter().zip(&terms.legs).all(|(paid, held)| paid.amount <= held.amount)
            && (id.from == terms.settler
                || (is_void && authorities.is_none_or(|one| one.is_controller(id.from, height))));
        require!(self.report, P6, is_permitted, "{id:?} may not execute {end:?}");
        let expires_at_ms = if is_void { u64::MAX } else { terms.expires_at_ms };
        require!(
            self.report,
            P6,
            times.is_expiry_kept(expires_at_ms, execution),
            "{id:?} with {end:?} has {execution:?} at {times:?}"
        );
        let actual = (execution.decline_reason, execution.declined_leg);
        let expected = match authorities {
            _ if actual.0 == Some(DeclineReason::HoldExpired) => actual,
            _ if !is_open => (Some(DeclineReason::HoldNotFound), None),
            None if actual.0 != Some(DeclineReason::HoldNotFound) => actual,
            None => (None, None),
            Some(authorities) if id.from != terms.settler => {
                let signers = terms.legs.iter().map(|leg| leg.from).chain([hold.id.from]);
                match signers.filter_map(|one| authorities.is_recovery_due(one, height)).max() {
                    None => (Some(DeclineReason::RecoveryNotRequested), None),
                    Some(is_due) => ((!is_due).then_some(DeclineReason::RecoveryNotDue), None),
                }
            }
            Some(authorities) => {
                let is_frozen = |leg: &Leg| leg.amount > 0 && authorities.is_frozen(leg.from);
                paid_legs
                    .iter()
                    .position(is_frozen)
                    .map(|index| (DeclineReason::AccountFrozen, index as u8))
                    .unzip()
            }
        };
        require!(
            self.report,
            P6,
            actual == expected,
            "{id:?} with {end:?} has {execution:?}, expected {expected:?}"
        );
    }

    pub fn add_hold(&mut self, id: TransactionId, terms: &Hold) {
        self.add_held_amounts(&terms.legs, 1);
        self.holds.entry(id.from).or_default().push(OpenHold { id, terms: terms.clone() });
        self.hold_count += 1;
    }

    pub fn remove_hold(&mut self, hold: &OpenHold) {
        self.add_held_amounts(&hold.terms.legs, -1);
        let holds = self.holds.entry(hold.id.from).or_default();
        self.hold_count -= holds.extract_if(.., |open| open.id == hold.id).count();
        self.ended_ids.insert(hold.id);
    }

    fn add_held_amounts(&mut self, legs: &[Leg], sign: i128) {
        for &Leg { from, currency, amount, .. } in legs {
            *self.held.entry(from).or_default().entry(currency).or_default() +=
                sign * i128::from(amount);
        }
    }
}
