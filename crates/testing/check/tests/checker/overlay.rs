//! Version 5. The fixture's credit then counts from height 2, and height 3 applies it.

use basalt_check::Promise::{Listings, P1, P3, P5};
use serde_json::json;

use crate::fixture::{Fixture, HEAD_HEIGHT, assert_violations, build_batches, build_transaction};
use crate::same_block::{add_recipient_transfer, format_recipient_id};
use crate::{NONE, build_credited, format_id};

const OPENING_BALANCE: u64 = 1_000_000_000;

fn activate_version_5(fixture: &mut Fixture, first_height: u64) {
    for height in first_height..=HEAD_HEIGHT {
        fixture.get_block(height)["header"] = json!("0500");
    }
}

fn delay_application(fixture: &mut Fixture, height: u64) {
    fixture.get_chunk(1, 3)["applied_batches"] = json!([]);
    fixture.get_chunk(1, height)["applied_batches"] = build_batches(5);
}

fn add_read(fixture: &mut Fixture, height: u64, received_amount: u64) {
    let request = json!({ "operation": "account", "account": "BP95-1", "min_height": 1 });
    let balances = json!({ "USD": (OPENING_BALANCE + received_amount).to_string() });
    fixture.add_call(request, json!({ "height": height, "balances": balances }));
}

#[test]
fn counts_a_credit_from_the_first_version_5_chunk_of_its_destination() {
    for (first_height, is_omitted, credit_height) in [(1, false, 2), (1, true, 3), (4, false, 4)] {
        let prepare = |fixture: &mut Fixture| {
            activate_version_5(fixture, first_height);
            delay_application(fixture, 6);
            if is_omitted {
                fixture.get_block(2)["chunks"].as_array_mut().unwrap().pop();
            }
        };
        assert_violations(NONE, |fixture| {
            prepare(fixture);
            fixture.add_status(8, build_credited(2, credit_height));
            (1..8).for_each(|height| {
                add_read(fixture, height, 5 * u64::from(height >= credit_height))
            });
        });
        assert_violations(&[P1], |fixture| {
            prepare(fixture);
            fixture.add_status(8, build_credited(2, 6));
        });
        for (height, received_amount) in [(credit_height - 1, 5), (credit_height, 0), (6, 10)] {
            assert_violations(&[P5], |fixture| {
                prepare(fixture);
                add_read(fixture, height, received_amount);
            });
        }
    }
}

#[test]
fn counts_a_credit_that_no_fetched_chunk_applies() {
    // Without the source shard, the last heights have unknown credits.
    for (shards, received_amount, expected) in
        [(vec![], 11, NONE), (vec![], 5, &[P5]), (vec![1], 11, NONE)]
    {
        assert_violations(expected, |fixture| {
            activate_version_5(fixture, 1);
            let mut transaction = build_transaction(2, 1, 6);
            transaction["id"] = json!(format!("{HEAD_HEIGHT:016x}{}", &format_id(2)[16..]));
            fixture.set_transaction(HEAD_HEIGHT, transaction);
            (fixture.options.complete_for, fixture.options.shards) = (None, shards);
            add_read(fixture, HEAD_HEIGHT, received_amount);
        });
    }
}

#[test]
fn forbids_a_decline_for_funds_while_a_counted_batch_is_unapplied() {
    for (decline_height, expected) in [(2, NONE), (3, &[P3]), (4, NONE)] {
        assert_violations(expected, |fixture| {
            activate_version_5(fixture, 1);
            delay_application(fixture, 4);
            add_recipient_transfer(fixture, decline_height, 2 * OPENING_BALANCE);
            let transaction = &mut fixture.get_chunk(1, decline_height)["transactions"][0];
            transaction["decline_reason"] = json!("insufficient_funds");
        });
    }
}

#[test]
fn forbids_applying_a_batch_in_the_block_of_its_debit() {
    assert_violations(&[P3], |fixture| {
        activate_version_5(fixture, 1);
        delay_application(fixture, 2);
    });
}

#[test]
fn lists_a_credit_once_and_before_the_transfers_only_if_their_chunk_applies_it() {
    for (is_omitted, height) in [(false, 2), (true, 3)] {
        for is_credit_first in [false, true] {
            let [debit_balance, credit_balance] = if is_credit_first {
                ["1000000004", "1000000005"]
            } else {
                ["999999999", "1000000004"]
            };
            let debit = json!({ "height": height, "id": format_recipient_id(), "direction": "debit",
                "counterparty": "BP89-3", "currency": "USD", "amount": "1", "balance": debit_balance });
            let credit = json!({ "height": height, "id": format_id(1), "direction": "credit",
                "counterparty": "BP98-0", "currency": "USD", "amount": "5", "balance": credit_balance });
            let entries = if is_credit_first { [credit, debit] } else { [debit, credit] };
            assert_violations(
                if is_credit_first == is_omitted { NONE } else { &[Listings] },
                |fixture| {
                    activate_version_5(fixture, 1);
                    add_recipient_transfer(fixture, height, 1);
                    if is_omitted {
                        fixture.get_block(2)["chunks"].as_array_mut().unwrap().pop();
                    }
                    let request = json!({ "operation": "statement", "account": "BP95-1",
                                      "order": "ascending", "from_height": 1, "min_height": 1 });
                    fixture.add_call(request, json!({ "height": 5, "entries": entries }));
                },
            );
        }
    }
}
