//! Holds and their settlements.

use basalt_api::AccountResponse;
use basalt_types::{AccountId, ChainSpec, CurrencyId, Hold, OpenHold, Operation, Settlement};
use rand::seq::IndexedRandom;

/// Returns a hold of the legs of `payment`. Half of all holds expire within a few blocks.
pub(super) fn draw_hold(
    spec: &ChainSpec,
    payment: &Operation,
    settler: AccountId,
    now_ms: u64,
) -> Operation {
    let lifetime_blocks = if rand::random() { rand::random_range(4..16) } else { 1000 };
    let hold = Hold {
        legs: payment.find_legs().expect("a payment has legs").clone(),
        settler,
        expires_at_ms: now_ms + lifetime_blocks * u64::from(spec.parameters().block_interval_ms),
        valid_until_ms: payment.find_deadline_ms().filter(|_| rand::random()),
        reference: Default::default(),
    };
    hold.into()
}

/// Returns one of the holds of `state`, all of which have the first currency.
pub(super) fn choose_hold(state: &AccountResponse) -> Option<OpenHold> {
    state.holds.choose(&mut rand::rng())?.to_hold(|_| Ok(CurrencyId(0))).ok()
}

/// Returns a void, a full or a partial settlement of `hold`, or one with altered terms.
pub(super) fn draw_settlement(hold: OpenHold) -> Operation {
    let mut settlement = Settlement::full(hold);
    match rand::random_range(0..10) {
        0 => settlement.hold.terms.expires_at_ms += 1,
        1..4 => settlement = Settlement::void(settlement.hold),
        4..8 => settlement
            .amounts
            .iter_mut()
            .for_each(|amount| amount.0 = rand::random_range(0..=amount.0)),
        _ => {}
    }
    settlement.into()
}
