//! Answers about a payment id that the fixture's transfer uses.

use basalt_check::Promise::{P1, P4, P5, P6};
use serde_json::{Value, json};

use crate::{NONE, build_credited, fixture::*};

const USED_ID: &str = "01a2f3c4-d5e6-7000-8000-000000000001";
const UNUSED_ID: &str = "01a2f3c4-d5e6-7000-8000-000000000002";

fn build_payment(number: u64) -> Value {
    let transaction =
        json!({ "from": "BP98-0", "payment_id": USED_ID, "operation": build_operation(5) });
    json!({ "id": format_id(number), "transaction": transaction })
}

#[test]
fn requires_each_payment_id_at_most_once() {
    assert_violations(&[P4], |fixture| {
        (fixture.options.shards, fixture.options.complete_for) = (vec![0], None);
        fixture.set_transaction(2, build_payment(1));
        fixture.set_transaction(3, build_payment(2));
    });
}

#[test]
fn requires_the_first_outcome_for_a_repeat_and_a_conflict_for_other_terms() {
    let build_refusal =
        |code| json!({ "state": "refused", "error": { "code": code, "disposition": "rejected" } });
    for (payment_id, amount, result, expected) in [
        (USED_ID, 5, build_credited(2, 3), NONE),
        (USED_ID, 5, build_credited(2, 4), &[P1]),
        (USED_ID, 6, build_credited(2, 3), &[P6]),
        (UNUSED_ID, 5, build_credited(2, 3), &[P1]),
        (USED_ID, 6, build_refusal("payment_conflict"), NONE),
        (USED_ID, 5, build_refusal("payment_conflict"), &[P6]),
        (UNUSED_ID, 6, build_refusal("payment_conflict"), &[P1]),
        (UNUSED_ID, 5, build_refusal("payment_expired"), NONE),
        (USED_ID, 5, build_refusal("payment_expired"), &[P6]),
    ] {
        assert_violations(expected, |fixture| {
            fixture.set_transaction(2, build_payment(1));
            let mut repeat = build_operation(amount);
            (repeat["id"], repeat["payment_id"]) = (json!(format_id(2)), json!(payment_id));
            let request = json!({ "operation": "submit", "min_height": 1, "transfers": [repeat] });
            fixture.add_call(request, json!({ "height": 5, "results": [result] }));
        });
    }
}

#[test]
fn requires_true_look_ups() {
    let mut credited = build_credited(2, 3);
    credited["operation"] = build_operation(5);
    for (payment_id, height, status, expected) in [
        (USED_ID, 5, credited, NONE),
        (USED_ID, 1, json!({ "state": "pending" }), NONE),
        (USED_ID, 2, json!({ "state": "pending" }), &[P5]),
        (UNUSED_ID, 1, json!({ "state": "expired" }), NONE),
        (USED_ID, 1, json!({ "state": "expired" }), &[P6]),
    ] {
        assert_violations(expected, |fixture| {
            fixture.set_transaction(2, build_payment(1));
            let payments = [json!({ "from": "BP98-0", "payment_id": payment_id })];
            let request = json!({ "operation": "payments", "min_height": 1, "payments": payments });
            fixture.add_call(request, json!({ "height": height, "payments": [status] }));
        });
    }
}
