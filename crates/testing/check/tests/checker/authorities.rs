//! Changes of account 2, in a shard whose controller is account 0.

use basalt_check::Promise::{self, Listings, P4, P5, P6};
use serde_json::{Value, json};

use crate::NONE;
use crate::fixture::{Fixture, GENESIS_TIME_MS, HEAD_HEIGHT, assert_violations, format_hash};

const CONTROLLER: &str = "BP98-0";
const OWNER: &str = "BP92-2";

fn format_id(from: &str, height: u64) -> String {
    let sender: u64 = from[5..].parse().unwrap();
    format!("{HEAD_HEIGHT:016x}{sender:016x}{}", format_hash(height))
}

/// Executes `transaction` at `height`, with that nonce unless it has a sequence. `outcome` is an object.
fn execute_transaction(
    fixture: &mut Fixture,
    height: u64,
    mut transaction: Value,
    mut outcome: Value,
) {
    fixture.genesis["controllers"] =
        json!({ "accounts": [CONTROLLER, "BP95-1"], "recovery_delay_ms": 1000 });
    fixture.options.complete_for = None;
    if transaction["sequence"].is_null() {
        transaction["nonce"] = json!(height.to_string());
    }
    outcome["id"] = json!(format_id(transaction["from"].as_str().unwrap(), height));
    outcome["transaction"] = transaction;
    fixture.set_transaction(height, outcome);
}

fn build_keys() -> Value {
    json!({ "threshold": 2, "public_keys": [format_hash(1), format_hash(2)] })
}

fn build_change(from: &str, change: &str) -> Value {
    let keys = (change.ends_with("keys") || change.ends_with("recovery")).then(build_keys);
    json!({ "from": from, "operation": { "account": OWNER, "change": change, "keys": keys } })
}

fn apply_change(fixture: &mut Fixture, height: u64, from: &str, change: &str) {
    execute_transaction(fixture, height, build_change(from, change), json!({}));
}

#[test]
fn requires_the_role_of_each_change() {
    let cases: [(_, _, &[Promise]); 5] = [
        (CONTROLLER, "freeze", NONE),
        (OWNER, "freeze", &[P6]),
        (OWNER, "close", NONE),
        (OWNER, "set_keys", NONE),
        (CONTROLLER, "set_keys", &[P6]),
    ];
    for (from, change, expected) in cases {
        assert_violations(expected, |fixture| apply_change(fixture, 5, from, change));
    }
}

#[test]
fn permits_no_debit_of_a_frozen_account() {
    let legs = json!([{ "from": OWNER, "to": CONTROLLER, "currency": "USD", "amount": "1" }]);
    let declined = json!({ "decline_reason": "account_frozen", "declined_leg": 0 });
    let cases: [(_, _, _, &[Promise]); 5] = [
        ("freeze", CONTROLLER, declined.clone(), NONE),
        ("freeze", CONTROLLER, json!({}), &[P6]),
        ("freeze", OWNER, declined.clone(), &[P6]),
        ("close", CONTROLLER, json!({}), NONE),
        ("close", CONTROLLER, declined, &[P6]),
    ];
    for (change, from, outcome, expected) in cases {
        assert_violations(expected, |fixture| {
            apply_change(fixture, 5, CONTROLLER, change);
            let signatures = json!([{ "account": CONTROLLER }, { "account": OWNER }]);
            let payment =
                json!({ "from": from, "operation": { "legs": legs }, "signatures": signatures });
            execute_transaction(fixture, 6, payment, outcome);
        });
    }
}

#[test]
fn completes_a_recovery_exactly_when_it_is_due() {
    let early = json!({ "decline_reason": "recovery_not_due" });
    let cases: [(_, _, &[Promise]); 4] = [
        (11, early.clone(), NONE),
        (11, json!({}), &[P6]),
        (12, json!({}), NONE),
        (12, early, &[P6]),
    ];
    for (height, outcome, expected) in cases {
        assert_violations(expected, |fixture| {
            apply_change(fixture, 5, CONTROLLER, "freeze");
            apply_change(fixture, 6, CONTROLLER, "request_recovery");
            execute_transaction(
                fixture,
                height,
                build_change(CONTROLLER, "complete_recovery"),
                outcome,
            );
        });
    }
}

#[test]
fn requires_the_threshold_the_next_sequence_and_the_deadline() {
    let cases: [(_, _, _, &[Promise]); 4] =
        [(2, 0, 5000, NONE), (1, 0, 5000, &[P6]), (2, 1, 5000, &[P4]), (2, 0, 4999, &[P6])];
    for (signature_count, sequence, lifetime_ms, expected) in cases {
        assert_violations(expected, |fixture| {
            apply_change(fixture, 5, OWNER, "set_keys");
            let mut closure = build_change(OWNER, "close");
            closure["signatures"] = json!(vec![json!({ "account": OWNER }); signature_count]);
            closure["sequence"] = json!(sequence);
            closure["valid_until_ms"] = json!(GENESIS_TIME_MS + lifetime_ms);
            execute_transaction(fixture, 6, closure, json!({}));
        });
    }
}

#[test]
fn requires_a_freeze_in_reads_and_in_the_events_of_its_account() {
    for (height, is_frozen, expected) in [(4, false, NONE), (5, true, NONE), (5, false, &[P5])] {
        assert_violations(expected, |fixture| {
            apply_change(fixture, 5, CONTROLLER, "freeze");
            let response = json!({ "height": height, "balances": { "USD": "1000000000" }, "is_frozen": is_frozen });
            fixture.add_call(
                json!({ "operation": "account", "account": OWNER, "height": height }),
                response,
            );
        });
    }
    let event = json!({
        "height": 5, "kind": "frozen", "id": format_id(CONTROLLER, 5), "from": CONTROLLER, "account": OWNER,
        "operation": build_change(CONTROLLER, "freeze")["operation"],
    });
    for (events, expected) in [(json!([event]), NONE), (json!([]), &[Listings])] {
        assert_violations(expected, |fixture| {
            apply_change(fixture, 5, CONTROLLER, "freeze");
            let request = json!({ "operation": "events", "account": OWNER, "from_height": 1 });
            fixture.add_call(request, json!({ "height": HEAD_HEIGHT, "events": events }));
        });
    }
}
