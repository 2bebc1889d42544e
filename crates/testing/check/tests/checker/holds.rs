//! A hold at height 3, in which account 0 reserves 7 for account 2, and its end.

use basalt_check::Promise::{self, P5, P6};
use serde_json::{Value, json};

use crate::NONE;
use crate::fixture::{Fixture, GENESIS_TIME_MS, assert_violations, format_id};

/// The parent block of height 4 plus the inclusion delay.
const MIN_SETTLED_EXPIRY_MS: u64 = GENESIS_TIME_MS + 8000;

/// Adds a transaction of account 0, whose id has the number `height`.
fn add_transaction(
    fixture: &mut Fixture,
    height: u64,
    mut operation: Value,
    decline_reason: Option<&str>,
) {
    let (id, is_release) = (format_id(height), operation["type"] == "release");
    let nonce = (!is_release).then(|| height.to_string());
    let transaction = json!({ "from": "BP98-0", "nonce": nonce, "operation": operation });
    fixture.set_transaction(
        height,
        json!({ "id": id, "transaction": transaction, "decline_reason": decline_reason }),
    );
    if !is_release {
        operation["id"] = json!(id);
        let request = json!({ "operation": "submit", "transfers": [operation] });
        fixture.add_call(request, json!({ "results": [{ "state": "accepted" }] }));
    }
}

/// Returns the open hold.
fn add_hold(fixture: &mut Fixture, settler: &str, expires_at_ms: u64) -> Value {
    let legs = json!([{ "from": "BP98-0", "to": "BP92-2", "currency": "USD", "amount": "7" }]);
    let mut hold = json!({ "legs": legs, "settler": settler, "expires_at_ms": expires_at_ms });
    add_transaction(fixture, 3, hold.clone(), None);
    hold["id"] = json!(format_id(3));
    hold
}

#[test]
fn requires_the_settler_the_amounts_and_the_time_of_a_settlement() {
    let cases: [(_, _, _, _, &[Promise]); 7] = [
        ("BP98-0", "7", MIN_SETTLED_EXPIRY_MS, None, NONE),
        ("BP98-0", "8", MIN_SETTLED_EXPIRY_MS, None, &[P6]),
        ("BP92-2", "7", MIN_SETTLED_EXPIRY_MS, None, &[P6]),
        ("BP98-0", "7", MIN_SETTLED_EXPIRY_MS, Some("hold_not_found"), &[P6]),
        ("BP98-0", "7", MIN_SETTLED_EXPIRY_MS - 1, None, &[P6]),
        ("BP98-0", "7", MIN_SETTLED_EXPIRY_MS - 1, Some("hold_expired"), NONE),
        ("BP98-0", "0", MIN_SETTLED_EXPIRY_MS - 1, None, NONE),
    ];
    for (settler, amount, expires_at_ms, decline_reason, expected) in cases {
        assert_violations(expected, |fixture| {
            let hold = add_hold(fixture, settler, expires_at_ms);
            add_transaction(
                fixture,
                4,
                json!({ "hold": hold, "amounts": [amount] }),
                decline_reason,
            );
        });
    }
}

#[test]
fn permits_one_release_after_the_expiry() {
    for (height, expected) in [(9, NONE), (8, &[P6])] {
        assert_violations(expected, |fixture| {
            let hold = add_hold(fixture, "BP98-0", GENESIS_TIME_MS + 7000);
            add_transaction(fixture, height, json!({ "type": "release", "hold": hold }), None);
        });
    }
    assert_violations(&[P6], |fixture| {
        let hold = add_hold(fixture, "BP98-0", GENESIS_TIME_MS + 7000);
        add_transaction(fixture, 4, json!({ "hold": hold, "amounts": ["0"] }), None);
        add_transaction(fixture, 9, json!({ "type": "release", "hold": hold }), None);
    });
}

#[test]
fn requires_the_held_amount_and_the_hold_in_a_read() {
    for (held, has_hold, expected) in [("7", true, NONE), ("0", true, &[P5]), ("7", false, &[P5])] {
        assert_violations(expected, |fixture| {
            let hold = add_hold(fixture, "BP98-0", MIN_SETTLED_EXPIRY_MS);
            let holds = Vec::from_iter(has_hold.then_some(hold));
            fixture.add_call(
                json!({ "operation": "account", "account": "BP98-0", "min_height": 1 }),
                json!({ "height": 5, "balances": { "USD": "999999988" }, "held": { "USD": held }, "holds": holds }),
            );
        });
    }
}
