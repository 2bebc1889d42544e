//! The model's rules of holds. It shares none with the runtime.

use basalt_types::encoding::count_encoded_bytes;
use basalt_types::{
    AccountId, ChunkHeader, DeclineReason, Height, Hold, Leg, OpenHold, Operation, Outcome,
    ReplayKey, Settlement, ShardId, SignedTransaction, Transaction,
};

use super::{MAX_INCLUSION_DELAY_BLOCKS, Model, compute_inclusion_delay_ms, list_legs};
use crate::Violation;

const MAX_LIFETIME_MS: u64 = 31 * 86_400_000;

impl Model {
    /// Iterates over the open holds of `shard`.
    pub fn iter_open_holds(&self, shard: ShardId) -> impl Iterator<Item = &OpenHold> {
        self.get_accounts(shard, self.height()).iter().flat_map(|account| &account.authority.holds)
    }

    fn is_open(&self, hold: &OpenHold) -> bool {
        self.find_authority(hold.id.from).is_some_and(|authority| authority.holds.contains(hold))
    }

    fn get_latest_ms(&self, execution_height: Height) -> u64 {
        self.get_parent_timestamp_ms(execution_height)
            + compute_inclusion_delay_ms(self.spec.parameters())
    }

    pub(super) fn count_hold_result(&mut self, name: &'static str) {
        *self.change_counts.entry(name).or_default() += 1;
    }

    pub(super) fn check_hold_count(&self, header: &ChunkHeader) -> Result<(), Violation> {
        let (shard, height, actual) = (header.shard, self.height(), header.hold_count);
        let expected = self.iter_open_holds(shard).count() as u32;
        if actual == expected {
            Ok(())
        } else {
            Err(Violation::WrongHoldCount { shard, height, actual, expected })
        }
    }

    /// Returns whether `signed` keeps the rules that only operations on holds have.
    pub(super) fn is_valid_for_holds(
        &self,
        signed: &SignedTransaction,
        execution_height: Height,
    ) -> bool {
        let Transaction { from, replay_key, expiry_height, ref operation } = signed.transaction;
        let is_local =
            |account: AccountId| self.spec.get_shard(account) == self.spec.get_shard(from);
        match operation {
            Operation::Release(hold) => {
                (from, replay_key) == (hold.id.from, ReplayKey::Absent)
                    && expiry_height
                        == execution_height.saturating_add(MAX_INCLUSION_DELAY_BLOCKS.into())
                    && signed.signatures.as_slice().is_empty()
                    && hold.terms.expires_at_ms < self.get_parent_timestamp_ms(execution_height)
                    && self.is_open(hold)
            }
            _ if replay_key == ReplayKey::Absent => false,
            Operation::Hold(terms) => {
                is_local(terms.settler)
                    && terms.expires_at_ms <= self.get_latest_ms(execution_height) + MAX_LIFETIME_MS
            }
            Operation::Settle(settlement) => {
                let Settlement { hold, amounts } = &**settlement;
                let is_controller =
                    self.roles.controllers.iter().any(|one| one.accounts.contains(&from));
                is_local(hold.id.from)
                    && amounts.len() == hold.terms.legs.len()
                    && hold
                        .terms
                        .legs
                        .iter()
                        .zip(amounts)
                        .all(|(leg, &amount)| amount <= leg.amount)
                    && (from == hold.terms.settler
                        || (is_controller && amounts.iter().all(|amount| amount.0 == 0)))
            }
            _ => true,
        }
    }

    /// No simulated workload reaches these limits, which the runtime's tests cover.
    fn is_within_hold_limits(&self, from: AccountId, terms: &Hold) -> bool {
        let (max_count, max_bytes) = match self.iter_open_holds(self.spec.get_shard(from)).count() {
            ..32_768 => (256, 32_768),
            32_768..65_536 => (16, 32_768),
            _ if self.has_guaranteed_holds => (16, 2048),
            _ => return false,
        };
        let holds = self.find_authority(from).map_or(&[][..], |authority| &authority.holds[..]);
        let byte_count = holds.iter().map(count_encoded_bytes).sum::<usize>();
        holds.len() < max_count
            && byte_count + count_encoded_bytes(terms)
                <= max_bytes.min(self.spec.parameters().max_witness_bytes as usize / 8)
    }

    pub(super) fn execute_hold(
        &mut self,
        transaction: &Transaction,
        terms: &Hold,
        execution_height: Height,
    ) -> Outcome {
        let (latest_ms, parent_height) =
            (self.get_latest_ms(execution_height), execution_height.saturating_sub(1));
        if terms.valid_until_ms.is_some_and(|deadline_ms| deadline_ms < latest_ms) {
            return Outcome::Declined(DeclineReason::DeadlinePassed);
        }
        if terms.expires_at_ms < latest_ms {
            return Outcome::Declined(DeclineReason::HoldExpired);
        }
        if self.find_account(terms.settler, parent_height).is_none() {
            return Outcome::Declined(DeclineReason::UnknownAccount);
        }
        if let Some(decline) = self.find_leg_decline(transaction, parent_height) {
            return decline;
        }
        if !self.is_within_hold_limits(transaction.from, terms) {
            return Outcome::Declined(DeclineReason::TooManyHolds);
        }
        for &Leg { from, currency, amount, .. } in terms.legs.iter() {
            self.get_account_mut(from).balances[currency.as_index()] -= amount.0;
            *self.get_authority_mut(from).held.entry(currency).or_default() += amount.0;
        }
        let hold =
            OpenHold { id: transaction.compute_id(self.spec.chain_id()), terms: terms.clone() };
        self.get_authority_mut(transaction.from).holds.push(hold);
        self.count_hold_result("hold.created");
        Outcome::Applied
    }

    pub(super) fn execute_settlement(
        &mut self,
        transaction: &Transaction,
        Settlement { hold, amounts }: &Settlement,
        execution_height: Height,
    ) -> Outcome {
        let (paid_legs, legs) = (list_legs(transaction), &hold.terms.legs);
        if !paid_legs.is_empty() && hold.terms.expires_at_ms < self.get_latest_ms(execution_height)
        {
            self.count_hold_result("hold.late_settlement");
            return Outcome::Declined(DeclineReason::HoldExpired);
        }
        if !self.is_open(hold) {
            self.count_hold_result("hold.not_found");
            return Outcome::Declined(DeclineReason::HoldNotFound);
        }
        let is_by_controller = transaction.from != hold.terms.settler;
        if is_by_controller {
            let time = (execution_height, self.get_parent_timestamp_ms(execution_height));
            let is_due = |account| {
                self.roles.is_recovery_due(&self.spec, account, self.find_authority(account)?, time)
            };
            match legs.iter().map(|leg| leg.from).chain([hold.id.from]).filter_map(is_due).max() {
                None => return Outcome::Declined(DeclineReason::RecoveryNotRequested),
                Some(false) => return Outcome::Declined(DeclineReason::RecoveryNotDue),
                Some(true) => {}
            }
        }
        if let Some(index) = legs
            .iter()
            .zip(amounts)
            .position(|(leg, amount)| amount.0 > 0 && self.is_frozen(leg.from))
        {
            self.count_hold_result("hold.frozen_debtor");
            return Outcome::LegDeclined { reason: DeclineReason::AccountFrozen, leg: index as u8 };
        }
        self.end_hold(hold);
        self.count_hold_result(match paid_legs[..] {
            [] if is_by_controller => "hold.voided_by_controller",
            [] => "hold.voided",
            _ if paid_legs[..] == legs[..] => "hold.settled_in_full",
            _ => "hold.settled_in_part",
        });
        self.pay_legs(transaction, execution_height);
        Outcome::Applied
    }

    /// Removes the open `hold`, and returns its amounts.
    pub(super) fn end_hold(&mut self, hold: &OpenHold) {
        self.get_authority_mut(hold.id.from).holds.retain(|open| open != hold);
        for &Leg { from, currency, amount, .. } in hold.terms.legs.iter() {
            self.get_account_mut(from).balances[currency.as_index()] += amount.0;
            let held = &mut self.get_authority_mut(from).held;
            *held.entry(currency).or_default() -= amount.0;
            held.retain(|_, amount| *amount > 0);
        }
    }
}
