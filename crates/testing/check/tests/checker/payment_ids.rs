//! Answers about a payment id that the fixture's transfer uses.

use basalt_check::Promise::{P1, P4, P5, P6};
use serde_json::{Value, json};

use crate::{NONE, build_credited, fixture::*};

const USED_ID: &str = "01a2f3c4-d5e6-7000-8000-000000000001";
const UNUSED_ID: &str = "01a2f3c4-d5e6-7000-8000-000000000002";
/// An unused id whose window ended before the first block.
const EXPIRED_ID: &str = "01a20000-0000-7000-8000-000000000003";
const WINDOW_MS: u64 = 3_600_000;

fn format_payment_id(created_ms: u64) -> String {
    format!("{created_ms:012x}70008000000000000000")
}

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
fn requires_execution_within_the_window() {
    let parent_ms = GENESIS_TIME_MS + 1000;
    let (oldest_ms, newest_ms) = (parent_ms - WINDOW_MS, parent_ms + 300_000);
    for (created_ms, expected) in
        [(oldest_ms, NONE), (oldest_ms - 1, &[P6]), (newest_ms, NONE), (newest_ms + 1, &[P6])]
    {
        assert_violations(expected, |fixture| {
            let mut payment = build_payment(1);
            payment["transaction"]["payment_id"] = json!(format_payment_id(created_ms));
            fixture.set_transaction(2, payment);
        });
    }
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
        (EXPIRED_ID, 5, build_refusal("payment_expired"), NONE),
        (UNUSED_ID, 5, build_refusal("payment_expired"), &[P6]),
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
    let last_valid_at_4 = format_payment_id(GENESIS_TIME_MS + 4000 - WINDOW_MS);
    for (payment_id, height, status, expected) in [
        (USED_ID, 5, credited, NONE),
        (USED_ID, 1, json!({ "state": "pending" }), NONE),
        (USED_ID, 2, json!({ "state": "pending" }), &[P5]),
        (&last_valid_at_4, 5, json!({ "state": "expired" }), NONE),
        (&last_valid_at_4, 4, json!({ "state": "expired" }), &[P6]),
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
