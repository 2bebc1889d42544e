//! The true events and balances of a [`TestChain`], from its transactions alone.

use std::collections::BTreeMap;

use basalt_runtime::testing::OPENING_BALANCE;
use basalt_types::{
    AccountId, Amount, ChunkHeader, CreditKey, CurrencyId, Feature, Height, Leg, Operation,
    Outcome, Transaction, TransactionId,
};

use super::TestChain;
use crate::AccountEvent;

/// An event without its position within its height.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct ModelEvent {
    pub height: Height,
    pub account: AccountId,
    pub is_credit: bool,
    /// The leg of a payment that this debit or credit belongs to.
    pub leg: Option<u8>,
    pub id: TransactionId,
    pub transaction: Transaction,
    pub outcome: Outcome,
}

impl ModelEvent {
    /// Returns `events` in the order of [`TestChain::list_events`].
    pub fn from_events<'a>(events: impl IntoIterator<Item = &'a AccountEvent>) -> Vec<Self> {
        sort_events(Vec::from_iter(events.into_iter().map(|event| {
            let AccountEvent { cursor, account, is_credit, id, ref transaction, outcome, .. } =
                *event;
            let (height, transaction) = (cursor.height, transaction.clone());
            let leg = event.get_posting().and_then(|posting| posting.leg);
            Self {
                height,
                account,
                is_credit,
                leg,
                id,
                transaction: (*transaction).clone(),
                outcome,
            }
        })))
    }

    /// Returns the currency and the signed amount of a debit or a credit.
    pub fn get_change(&self) -> Option<(CurrencyId, i64)> {
        let (_, Leg { currency, amount, .. }) = list_applied_legs(&self.transaction, self.outcome)
            .into_iter()
            .find(|(index, _)| *index == self.leg)?;
        Some((currency, amount.0.cast_signed() * if self.is_credit { 1 } else { -1 }))
    }
}

fn list_applied_legs(transaction: &Transaction, outcome: Outcome) -> Vec<(Option<u8>, Leg)> {
    match (&transaction.operation, outcome) {
        (&Operation::Transfer { to, currency, amount, .. }, Outcome::Applied) => {
            vec![(None, Leg { from: transaction.from, to, currency, amount })]
        }
        (Operation::Payment(payment), Outcome::Applied) => {
            (0..).map(Some).zip(payment.legs.iter().copied()).collect()
        }
        _ => Vec::new(),
    }
}

fn sort_events(mut events: Vec<ModelEvent>) -> Vec<ModelEvent> {
    events.sort_by_key(|event| (event.height, event.account, event.is_credit, event.id, event.leg));
    events
}

impl TestChain {
    /// Returns every event, by height, account, direction, id and leg.
    pub fn list_events(&self) -> Vec<ModelEvent> {
        let mut events = Vec::new();
        for (chunk, _) in self.blocks.iter().flat_map(|block| block.chunks.values()) {
            for (signed, &outcome) in chunk.body.transactions.iter().zip(&chunk.body.outcomes) {
                let transaction = signed.transaction.clone();
                let (height, account) = (chunk.header.height, transaction.from);
                let id = transaction.compute_id(self.spec().chain_id());
                let legs = list_applied_legs(&transaction, outcome);
                let sent = ModelEvent {
                    height,
                    account,
                    is_credit: false,
                    leg: None,
                    id,
                    transaction,
                    outcome,
                };
                for &(leg, Leg { from, to, currency, .. }) in &legs {
                    events.push(ModelEvent { account: from, leg, ..sent.clone() });
                    if let Some(height) = self.find_credit_height(&chunk.header, (to, currency)) {
                        events.push(ModelEvent {
                            height,
                            account: to,
                            is_credit: true,
                            leg,
                            ..sent.clone()
                        });
                    }
                }
                if legs.iter().all(|(_, leg)| leg.from != account) {
                    events.push(sent);
                }
            }
        }
        sort_events(events)
    }

    fn find_credit_height(&self, source: &ChunkHeader, key: CreditKey) -> Option<Height> {
        let destination = self.spec().get_shard(key.0);
        let later_blocks = self.blocks[source.height.0 as usize - 1..].iter();
        let mut headers =
            later_blocks.filter_map(|one| Some(&one.chunks.get(&destination)?.0.header));
        let header = headers.find(|header| {
            destination == source.shard
                || header.version.has(Feature::CreditOverlay)
                || header.covers_credit(source.get_batch_id(destination), key)
        });
        header.map(|header| header.height)
    }

    /// Returns the balances of `account` after `height` by currency code, given all `events`.
    pub fn sum_balances(
        &self,
        events: &[ModelEvent],
        account: AccountId,
        height: Height,
    ) -> BTreeMap<String, Amount> {
        let spec = self.spec();
        let genesis_count = spec.genesis().shards[spec.get_shard(account).as_index()].account_count;
        let is_genesis = account.get_leaf_index(spec.shard_count()) < genesis_count.into();
        let mut amounts =
            vec![OPENING_BALANCE.0 * u64::from(is_genesis); spec.count_currencies(height)];
        let own = events.iter().filter(|event| event.account == account && event.height <= height);
        for (currency, change) in own.filter_map(ModelEvent::get_change) {
            amounts[currency.as_index()] = amounts[currency.as_index()].wrapping_add_signed(change);
        }
        let codes = spec.iter_currencies().map(|currency| currency.code.clone());
        codes.zip(amounts.into_iter().map(Amount)).collect()
    }
}
