//! What a scheduled row does: its sender, the money that it moves and its operation.

use basalt_types::{
    AccountId, Amount, CurrencyId, Hold, Leg, Legs, OpenHold, Operation, Payment, Reference,
    Settlement, TransactionId,
};

use super::ScheduledTransfer;

/// Longer than any transaction of the generator stays pending.
const QUOTE_LIFETIME_MS: u64 = 3_600_000;

/// The operation that moves a row's amount from its `from` to its `to`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Action {
    #[default]
    Transfer,
    /// `from` pays `provider` and `fee_account`, and `provider` pays `to`.
    Exchange {
        provider: AccountId,
        target_currency: CurrencyId,
        target_amount: Amount,
        fee_account: AccountId,
        fee: Amount,
    },
    Hold {
        terms: HoldTerms,
        is_abandoned: bool,
    },
    /// The row's other fields, except `offset`, are those of its hold.
    Settlement {
        terms: HoldTerms,
        paid: Amount,
    },
}

/// What a hold and its settlement share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HoldTerms {
    /// Unique in the schedule.
    pub number: u64,
    pub settler: AccountId,
    /// Since the start of the run.
    pub expiry_offset_ms: u64,
}

impl Action {
    /// The names in a report, by [`Self::get_index`].
    pub const NAMES: [&str; 4] = ["transfer", "exchange", "hold", "settlement"];

    pub fn get_index(self) -> usize {
        match self {
            Self::Transfer => 0,
            Self::Exchange { .. } => 1,
            Self::Hold { .. } => 2,
            Self::Settlement { .. } => 3,
        }
    }
}

impl ScheduledTransfer {
    /// Returns the account that sends the transaction, which is on the shard of `from`.
    pub fn get_sender(&self) -> AccountId {
        match self.action {
            Action::Settlement { terms, .. } => terms.settler,
            _ => self.from,
        }
    }

    /// Returns the account that signs after the sender, if there is one.
    pub fn find_cosigner(&self) -> Option<AccountId> {
        match self.action {
            Action::Exchange { provider, .. } if provider != self.from => Some(provider),
            _ => None,
        }
    }

    fn to_leg(self) -> Leg {
        Leg { from: self.from, to: self.to, currency: self.currency, amount: self.amount }
    }

    /// Iterates over the amounts that change their owner if the row applies. A hold or a void has none.
    pub fn iter_legs(&self) -> impl Iterator<Item = Leg> + use<> {
        let leg = self.to_leg();
        let legs = match self.action {
            Action::Transfer => [Some(leg), None, None],
            Action::Exchange { provider, target_currency, target_amount, fee_account, fee } => [
                Leg { to: provider, ..leg },
                Leg { from: provider, currency: target_currency, amount: target_amount, ..leg },
                Leg { to: fee_account, amount: fee, ..leg },
            ]
            .map(Some),
            Action::Hold { .. } => [None; 3],
            Action::Settlement { paid, .. } => {
                [(paid != Amount(0)).then_some(Leg { amount: paid, ..leg }), None, None]
            }
        };
        legs.into_iter().flatten()
    }

    /// Returns the operation in a run that starts at the chain's time `start_timestamp_ms`.
    ///
    /// # Panics
    /// If the row is a settlement and `hold_id` is `None`.
    pub fn build_operation(
        &self,
        start_timestamp_ms: u64,
        hold_id: Option<TransactionId>,
    ) -> Operation {
        let Self { to, currency, amount, offset, .. } = *self;
        let build_hold = |terms: HoldTerms| Hold {
            legs: Legs::new([self.to_leg()]).expect("1 leg is within the limit"),
            settler: terms.settler,
            expires_at_ms: start_timestamp_ms + terms.expiry_offset_ms,
            valid_until_ms: None,
            reference: Reference::default(),
        };
        let reference = Reference::default();
        match self.action {
            Action::Transfer => Operation::Transfer { to, currency, amount, reference },
            Action::Exchange { .. } => {
                let legs = Legs::new(self.iter_legs()).expect("3 legs are within the limit");
                let quoted_ms = start_timestamp_ms + offset.as_millis() as u64;
                Payment { legs, valid_until_ms: Some(quoted_ms + QUOTE_LIFETIME_MS), reference }
                    .into()
            }
            Action::Hold { terms, .. } => build_hold(terms).into(),
            Action::Settlement { terms, paid } => {
                let id = hold_id.expect("a settlement is signed after its hold");
                let hold = OpenHold { id, terms: build_hold(terms) };
                Settlement { hold, amounts: vec![paid] }.into()
            }
        }
    }
}
