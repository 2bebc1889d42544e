//! A batch of two credits that applies in two chunks.

use basalt_check::Promise::{P1, P3, P4};
use serde_json::json;

use crate::fixture::{Fixture, assert_violations, build_batches, build_transaction};
use crate::{NONE, build_credited};

/// The recipient of the fixture's transfer, and an account with a higher number.
const FIRST: &str = "BP95-1";
const SECOND: &str = "BP89-3";

/// Adds a transfer to [`SECOND`], and applies one credit at each height of `parts`.
fn divide_batch(fixture: &mut Fixture, parts: &[(u64, &str, bool)]) {
    fixture.options.complete_for = None;
    let mut transaction = build_transaction(2, 1, 5);
    transaction["transaction"]["operation"]["to"] = json!(SECOND);
    fixture.get_chunk(0, 2)["transactions"].as_array_mut().unwrap().push(transaction);
    fixture.get_block(2)["chunks"][0]["transaction_count"] = json!(2);
    fixture.get_chunk(1, 3)["applied_batches"] = json!([]);
    for &(height, account, is_partial) in parts {
        let mut batches = build_batches(5);
        batches[0]["credits"][0]["account"] = json!(account);
        batches[0]["is_partial"] = json!(is_partial);
        fixture.get_chunk(1, height)["applied_batches"] = batches;
    }
}

#[test]
fn requires_each_part_once_and_in_time() {
    let cases: [(&[_], &[_]); 5] = [
        (&[(3, FIRST, true), (12, SECOND, false)], NONE),
        (&[(3, FIRST, true), (13, SECOND, false)], &[P4]),
        (&[(3, FIRST, true)], &[P4]),
        (&[(3, FIRST, false)], &[P3]),
        (&[(3, FIRST, true), (4, FIRST, false)], &[P3, P4]),
    ];
    for (parts, expected) in cases {
        assert_violations(expected, |fixture| divide_batch(fixture, parts));
    }
}

#[test]
fn requires_the_credit_height_of_the_part() {
    for (credit_height, expected) in [(3, NONE), (4, &[P1])] {
        assert_violations(expected, |fixture| {
            divide_batch(fixture, &[(3, FIRST, true), (4, SECOND, false)]);
            fixture.add_status(5, build_credited(2, credit_height));
        });
    }
}

#[test]
fn requires_progress_within_ten_blocks_after_a_stall() {
    for (last_height, expected) in [(17, NONE), (18, &[P4])] {
        assert_violations(expected, |fixture| {
            divide_batch(fixture, &[(7, FIRST, true), (last_height, SECOND, false)]);
            for height in 3..7 {
                fixture.get_block(height)["chunks"].as_array_mut().unwrap().pop();
            }
        });
    }
}
