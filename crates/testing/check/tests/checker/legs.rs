//! A payment at height 5, in which account 0 pays 7 to account 2 and that pays account 1 of the other shard.

use basalt_check::Promise::{self, Listings, P1, P3, P4, P6};
use serde_json::{Value, json};

use crate::NONE;
use crate::fixture::{Fixture, GENESIS_TIME_MS, HEAD_HEIGHT, assert_violations, format_id};

const OPENING_BALANCE: u64 = 1_000_000_000;
/// The parent block of height 5 plus the inclusion delay.
const MIN_DEADLINE_MS: u64 = GENESIS_TIME_MS + 9000;

/// `decline` has the fields of the outcome, or is null.
fn add_payment(fixture: &mut Fixture, amount: u64, valid_until_ms: u64, decline: &Value) {
    let legs = json!([
        { "from": "BP98-0", "to": "BP92-2", "currency": "USD", "amount": "7" },
        { "from": "BP92-2", "to": "BP95-1", "currency": "USD", "amount": amount.to_string() },
    ]);
    let operation = json!({ "id": format_id(2), "legs": legs, "valid_until_ms": valid_until_ms });
    let signatures = json!([{ "account": "BP98-0" }, { "account": "BP92-2" }]);
    let transaction =
        json!({ "from": "BP98-0", "nonce": "1", "operation": operation, "signatures": signatures });
    let mut executed = json!({ "id": format_id(2), "transaction": transaction });
    if let Some(fields) = decline.as_object() {
        executed.as_object_mut().unwrap().extend(fields.clone());
    } else {
        let credit =
            json!({ "account": "BP95-1", "currency": "USD", "amount": amount.to_string() });
        fixture.get_chunk(1, 6)["applied_batches"] =
            json!([{ "source_shard": 0, "debit_height": 5, "credits": [credit] }]);
    }
    fixture.set_transaction(5, executed);
    let request = json!({ "operation": "submit", "transfers": [operation] });
    fixture.add_call(request, json!({ "results": [{ "state": "accepted" }] }));
}

#[test]
fn requires_the_outcome_and_the_leg_that_the_terms_yield() {
    let lack_funds = |leg| json!({ "decline_reason": "insufficient_funds", "declined_leg": leg });
    let late = json!({ "decline_reason": "deadline_passed" });
    let cases: [(_, _, _, &[Promise]); 8] = [
        (OPENING_BALANCE, MIN_DEADLINE_MS, Value::Null, NONE),
        // No leg spends the credit of another.
        (OPENING_BALANCE + 1, MIN_DEADLINE_MS, Value::Null, &[P3]),
        (OPENING_BALANCE + 1, MIN_DEADLINE_MS, lack_funds(1), NONE),
        (OPENING_BALANCE + 1, MIN_DEADLINE_MS, lack_funds(0), &[P3]),
        (1, MIN_DEADLINE_MS, lack_funds(2), &[P6]),
        (1, MIN_DEADLINE_MS - 1, late.clone(), NONE),
        (1, MIN_DEADLINE_MS - 1, Value::Null, &[P6]),
        (1, MIN_DEADLINE_MS, late, &[P6]),
    ];
    for (amount, valid_until_ms, decline, expected) in cases {
        assert_violations(expected, |fixture| {
            add_payment(fixture, amount, valid_until_ms, &decline)
        });
    }
}

#[test]
fn requires_every_credit_before_the_payment_is_credited() {
    for (credit_height, expected) in [(6, NONE), (5, &[P1])] {
        assert_violations(expected, |fixture| {
            add_payment(fixture, 3, MIN_DEADLINE_MS, &Value::Null);
            let request = json!({ "operation": "status", "min_height": 1, "ids": [format_id(2)] });
            fixture.add_call(
                request,
                json!({ "height": 9, "statuses": [crate::build_credited(5, credit_height)] }),
            );
        });
    }
    assert_violations(&[P4], |fixture| {
        add_payment(fixture, 3, MIN_DEADLINE_MS, &Value::Null);
        fixture.get_chunk(1, 6)["applied_batches"] = json!([]);
    });
}

#[test]
fn requires_the_debit_of_a_cosigner_on_its_statement() {
    let build_entry = |leg, direction, counterparty, amount: u64, balance: u64| {
        json!({
            "height": 5, "id": format_id(2), "leg": leg, "direction": direction, "counterparty": counterparty,
            "currency": "USD", "amount": amount.to_string(), "balance": balance.to_string(),
        })
    };
    let entries = [
        build_entry(1, "debit", "BP95-1", 3, OPENING_BALANCE - 3),
        build_entry(0, "credit", "BP98-0", 7, OPENING_BALANCE + 4),
    ];
    for (entries, expected) in [(&entries[..], NONE), (&entries[1..], &[Listings])] {
        assert_violations(expected, |fixture| {
            add_payment(fixture, 3, MIN_DEADLINE_MS, &Value::Null);
            let request = json!({ "operation": "statement", "account": "BP92-2", "from_height": 1, "min_height": 1 });
            fixture.add_call(request, json!({ "height": HEAD_HEIGHT, "entries": entries }));
        });
    }
}
