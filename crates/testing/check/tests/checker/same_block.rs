//! Credits in the block of their debit. In the unchanged fixture, the credit has fallen back.

use basalt_check::Promise::{Listings, P1, P3, P4, P5};
use serde_json::json;

use crate::fixture::{Fixture, assert_violations, build_batches, build_operation, format_hash};
use crate::{EXPIRY_HEIGHT, NONE, build_credited, format_id};

fn credit_in_debit_block(fixture: &mut Fixture) {
    fixture.get_chunk(1, 2)["applied_batches"] = build_batches(5);
    fixture.get_chunk(1, 3)["applied_batches"] = json!([]);
}

pub fn format_recipient_id() -> String {
    format!("{EXPIRY_HEIGHT:016x}{:016x}{}", 1, format_hash(7))
}

/// Lets the recipient pay `amount` to account 3 of its own shard.
pub fn add_recipient_transfer(fixture: &mut Fixture, height: u64, amount: u64) {
    let mut operation = build_operation(amount);
    operation["to"] = json!("BP89-3");
    let transaction = json!({ "from": "BP95-1", "nonce": "0", "operation": operation });
    fixture.get_chunk(1, height)["transactions"] =
        json!([{ "id": format_recipient_id(), "transaction": transaction }]);
    fixture.get_block(height)["chunks"][1]["transaction_count"] = json!(1);
    fixture.options.complete_for = None;
}

#[test]
fn requires_statuses_and_balances_to_follow_the_chosen_root() {
    let request = json!({ "operation": "account", "account": "BP95-1", "min_height": 1 });
    for (is_kept, credit_height, balance, expected) in [
        (true, 2, "1000000005", NONE),
        (true, 2, "1000000000", &[P5]),
        (true, 3, "1000000005", &[P1]),
        (false, 2, "1000000000", &[P1]),
    ] {
        assert_violations(expected, |fixture| {
            if is_kept {
                credit_in_debit_block(fixture);
            }
            fixture.add_status(5, build_credited(2, credit_height));
            fixture
                .add_call(request.clone(), json!({ "height": 2, "balances": { "USD": balance } }));
        });
    }
    assert_violations(&[P5], |fixture| {
        credit_in_debit_block(fixture);
        fixture.add_status(2, json!({ "state": "debited", "debit_height": 2 }));
    });
}

#[test]
fn forbids_a_kept_batch_in_the_inbox() {
    assert_violations(&[P3, P4], |fixture| {
        fixture.get_chunk(1, 2)["applied_batches"] = build_batches(5)
    });
}

#[test]
fn forbids_keeping_the_credit_of_an_omitted_source() {
    for shards in [vec![], vec![1]] {
        assert_violations(&[P3], |fixture| {
            credit_in_debit_block(fixture);
            fixture.get_block(2)["chunks"].as_array_mut().unwrap().remove(0);
            fixture.options.shards = shards;
        });
    }
}

#[test]
fn forbids_spending_a_credit_in_the_block_of_its_debit() {
    for (height, expected) in [(2, &[P3][..]), (3, NONE)] {
        assert_violations(expected, |fixture| {
            credit_in_debit_block(fixture);
            add_recipient_transfer(fixture, height, 1_000_000_005);
        });
    }
}

#[test]
fn requires_the_credit_after_the_transfers_in_a_statement() {
    let debit = json!({ "height": 2, "id": format_recipient_id(), "direction": "debit",
        "counterparty": "BP89-3", "currency": "USD", "amount": "1", "balance": "999999999" });
    let credit = json!({ "height": 2, "id": format_id(1), "direction": "credit",
        "counterparty": "BP98-0", "currency": "USD", "amount": "5", "balance": "1000000004" });
    for (entries, expected) in [([&debit, &credit], NONE), ([&credit, &debit], &[Listings])] {
        assert_violations(expected, |fixture| {
            credit_in_debit_block(fixture);
            add_recipient_transfer(fixture, 2, 1);
            let request = json!({ "operation": "statement", "account": "BP95-1",
                                  "order": "ascending", "from_height": 1, "min_height": 1 });
            fixture.add_call(request, json!({ "height": 3, "entries": entries }));
        });
    }
}

#[test]
fn follows_same_block_credits_through_a_stall_of_four_blocks() {
    // The transfer of height 2 is kept or waits in the inbox, and that of height 8 is kept.
    for (credit_heights, expected) in
        [(&[2][..], NONE), (&[7], NONE), (&[2, 7], &[P3, P4]), (&[], &[P4])]
    {
        assert_violations(expected, |fixture| {
            fixture.get_chunk(1, 3)["applied_batches"] = json!([]);
            for height in 3..7 {
                fixture.get_block(height)["chunks"].as_array_mut().unwrap().pop();
            }
            for &height in credit_heights {
                fixture.get_chunk(1, height)["applied_batches"] = build_batches(5);
            }
            fixture.options.complete_for = None;
            fixture.set_transaction(8, crate::fixture::build_transaction(2, 1, 6));
            let batches = &mut fixture.get_chunk(1, 8)["applied_batches"];
            *batches = build_batches(6);
            batches[0]["debit_height"] = json!(8);
            if let &[credit_height] = credit_heights {
                fixture.add_status(8, build_credited(2, credit_height));
                let request =
                    json!({ "operation": "account", "account": "BP95-1", "min_height": 1 });
                fixture
                    .add_call(request, json!({ "height": 8, "balances": { "USD": "1000000011" } }));
            }
        });
    }
}
