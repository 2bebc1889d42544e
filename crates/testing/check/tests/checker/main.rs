//! Each test alters a correct chain or history and compares the set of violated promises.

mod authorities;
mod divided_batches;
mod fixture;
mod holds;
mod late;
mod legs;
mod overlay;
mod payment_ids;
mod same_block;

use basalt_check::Promise::{self, Listings, P1, P2, P3, P4, P5, P6};
use fixture::*;
use serde_json::{Value, json};

const NONE: &[Promise] = &[];

fn build_credited(debit_height: u64, credit_height: u64) -> Value {
    json!({ "state": "credited", "debit_height": debit_height, "credit_height": credit_height })
}

#[test]
fn requires_reported_outcomes_on_the_chain() {
    assert_violations(NONE, |fixture| fixture.add_status(5, build_credited(2, 3)));
    assert_violations(&[P1], |fixture| fixture.add_status(5, build_credited(1, 3)));
    assert_violations(&[P1], |fixture| fixture.add_status(5, build_credited(2, 4)));
    assert_violations(&[P1], |fixture| {
        fixture.options.history_only = true;
        fixture.add_status(5, build_credited(2, 3));
        fixture.add_status(5, build_credited(1, 3));
    });
}

#[test]
fn requires_one_chain() {
    assert_violations(&[P1], |fixture| {
        fixture.get_block(5)["parent_hash"] = json!(format_hash(99))
    });
    assert_violations(&[P1], |fixture| {
        fixture.get_block(HEAD_HEIGHT)["hash"] = json!(format_hash(99))
    });
    assert_violations(&[P1], |fixture| fixture.get_chunk(0, 5)["hash"] = json!(format_hash(99)));
    assert_violations(&[P1], |fixture| fixture.add_head(None, HEAD_HEIGHT + 1));
}

#[test]
fn requires_over_a_third_of_stake_in_a_committee_without_replacement() {
    for (quorum, signer_count, expected) in
        [(6667, 10, &[P2][..]), (6660, 10, &[P2]), (6667, 11, &[])]
    {
        assert_violations(expected, |fixture| {
            fixture.set_certificate(4, 1, [9000, quorum], signer_count)
        });
    }
}

#[test]
fn requires_a_safe_quorum_above_two_thirds() {
    for (size, signer_count, expected) in [
        ([240, 161], 30, NONE),
        ([240, 160], 30, &[P2]),
        ([20_000, 13_334], 21, NONE),
        ([20_000, 13_334], 19, &[P2]),
        ([240, 161], 12, &[P2]),
        ([32, 32], 30, NONE),
        ([31, 31], 30, &[P2]),
        ([12, 9], 30, &[P2]),
    ] {
        assert_violations(expected, |fixture| fixture.set_certificate(4, 1, size, signer_count));
    }
}

/// Without a fifth of the stake a seat is faulty with probability 5/12, so 40 seats carry 43% of the risk.
#[test]
fn requires_a_quorum_for_the_stake_outside_a_skipped_region() {
    for (version, certificates, expected) in [
        ("0500", &[(40, 0)][..], NONE),
        ("0500", &[(39, 0)], &[P2]),
        ("0500", &[(40, 0), (40, 1), (40, 2)], &[P2]),
        ("0400", &[(60, 0)], &[P2]),
    ] {
        assert_violations(expected, |fixture| {
            for (height, &(seat_count, region)) in (4..).zip(certificates) {
                fixture.get_block(height)["header"] = json!(version);
                fixture.set_regional_certificate((height, 1), [seat_count; 2], 30, Some(region));
            }
        });
    }
}

#[test]
fn requires_the_seats_and_bias_level_that_follow_from_the_seeds() {
    assert_violations(&[P2], |fixture| {
        fixture.get_block(4)["chunks"][1]["seats"][0][1] = json!(99)
    });
    assert_violations(&[P2], |fixture| fixture.get_block(4)["seed_bias_level"] = json!(1));
    assert_violations(&[P2], |fixture| fixture.get_block(4)["seed_reveal"] = Value::Null);
    assert_violations(&[P2], |fixture| fixture.get_block(4)["seed"] = Value::Null);
}

#[test]
fn requires_a_size_of_the_genesis_in_a_version_1_block() {
    for (size, expected) in [([180, 121], NONE), ([183, 123], &[P2])] {
        assert_violations(expected, |fixture| {
            fixture.genesis["version"] = json!(1);
            fixture.get_block(1)["seed"] = Value::Null;
            fixture.set_certificate(1, 0, size, 0);
        });
    }
}

#[test]
fn requires_funds_and_conserved_supply() {
    assert_violations(NONE, |fixture| fixture.set_amount(1_000_000_000));
    assert_violations(&[P3], |fixture| fixture.set_amount(1_000_000_001));
    assert_violations(&[P3], |fixture| {
        fixture.get_chunk(1, 3)["applied_batches"] = build_batches(6)
    });
    assert_violations(&[P3], |fixture| {
        fixture.get_chunk(1, 3)["applied_batches"][0]["credits"][0]["account"] = json!("BP89-3");
    });
    assert_violations(&[P3], |fixture| {
        fixture.get_chunk(0, 2)["transactions"][0]["decline_reason"] = json!("insufficient_funds");
        fixture.get_chunk(1, 3)["applied_batches"] = json!([]);
    });
}

#[test]
fn requires_each_debit_and_credit_once() {
    assert_violations(&[P4], |fixture| fixture.get_chunk(1, 3)["applied_batches"] = json!([]));
    assert_violations(&[P3, P4], |fixture| {
        fixture.get_chunk(1, 4)["applied_batches"] = build_batches(5)
    });
    assert_violations(&[P4], |fixture| {
        fixture.options.shards = vec![0];
        fixture.set_transaction(3, build_transaction(1, 0, 5));
    });
}

#[test]
fn requires_credits_within_ten_blocks_of_the_debit_or_a_stall() {
    let cases = [(12, 3..3, NONE), (13, 3..6, &[P4]), (16, 3..7, NONE), (17, 3..7, &[P4])];
    for (credit_height, omitted_heights, expected) in cases {
        assert_violations(expected, |fixture| {
            fixture.get_chunk(1, 3)["applied_batches"] = json!([]);
            fixture.get_chunk(1, credit_height)["applied_batches"] = build_batches(5);
            for height in omitted_heights {
                fixture.get_block(height)["chunks"].as_array_mut().unwrap().pop();
            }
        });
    }
}

#[test]
fn compares_reads_with_the_model_at_their_height() {
    for (height, balance, expected) in [
        (2, "1000000000", NONE),
        (3, "1000000005", NONE),
        (3, "1000000000", &[P5]),
        (2, "1000000005", &[P5]),
    ] {
        let request = json!({ "operation": "account", "account": "BP95-1", "min_height": 1 });
        let response = json!({ "height": height, "balances": { "USD": balance } });
        assert_violations(expected, |fixture| fixture.add_call(request, response));
    }
    assert_violations(NONE, |fixture| fixture.add_status(1, json!({ "state": "pending" })));
    assert_violations(&[P5], |fixture| fixture.add_status(2, json!({ "state": "pending" })));
    let debited = json!({ "state": "debited", "debit_height": 2 });
    assert_violations(NONE, |fixture| fixture.add_status(2, debited.clone()));
    assert_violations(&[P5], |fixture| fixture.add_status(3, debited));
}

#[test]
fn requires_heights_in_real_time_order() {
    assert_violations(NONE, |fixture| fixture.add_head(Some(7), 7));
    assert_violations(&[P5], |fixture| fixture.add_head(Some(7), 6));
    assert_violations(&[P5], |fixture| fixture.add_head(None, HEAD_HEIGHT - 1));
    assert_violations(NONE, |fixture| {
        fixture.options.clock_skew_ms = 1;
        fixture.add_head(None, HEAD_HEIGHT - 1);
    });
    for (client, expected) in [("b", NONE), ("a", &[P5])] {
        let sdk_request = json!({ "operation": "head", "client": client, "node": null });
        let response = json!({ "height": 7, "hash": format_hash(7) });
        assert_violations(expected, |fixture| fixture.add_call(sdk_request, response));
    }
}

#[test]
fn forbids_executing_refused_or_unsubmitted_transfers() {
    for (disposition, expected) in [("unknown", NONE), ("rejected", &[P6]), ("not_accepted", &[P6])]
    {
        let result = json!({ "state": "refused", "error": { "disposition": disposition } });
        assert_violations(expected, |fixture| *fixture.get_submission_result() = result);
    }
    assert_violations(&[P6], |fixture| {
        fixture.add_status(EXPIRY_HEIGHT, json!({ "state": "expired" }))
    });
    assert_violations(&[P6], |fixture| fixture.set_transaction(2, build_transaction(2, 0, 5)));
}

#[test]
fn requires_complete_statements() {
    let build_entry = |balance: &str| {
        json!({ "height": 3, "id": format_id(1), "direction": "credit", "counterparty": "BP98-0",
                "currency": "USD", "amount": "5", "balance": balance })
    };
    let (entry, wrong_entry) = (build_entry("1000000005"), build_entry("5"));
    for (entries, expected) in [
        (json!([entry]), NONE),
        (json!([]), &[Listings]),
        (json!([entry, entry]), &[Listings]),
        (json!([wrong_entry]), &[Listings]),
    ] {
        for order in ["ascending", "descending"] {
            let request = json!({ "operation": "statement", "account": "BP95-1", "order": order,
                                  "from_height": 1, "min_height": 1 });
            let response = json!({ "height": 3, "entries": entries });
            assert_violations(expected, |fixture| fixture.add_call(request, response));
        }
    }
}

#[test]
fn requires_resumed_streams_without_gaps_or_duplicates() {
    let event = json!({ "height": 3, "kind": "credit", "id": format_id(1), "from": "BP98-0",
                        "operation": build_operation(5) });
    for (first_count, second_count, expected) in
        [(1, 0, NONE), (0, 1, NONE), (0, 0, &[Listings]), (1, 1, &[Listings])]
    {
        assert_violations(expected, |fixture| {
            fixture.add_call(
                json!({ "operation": "events", "shard": 1, "from_height": 1 }),
                json!({ "events": vec![&event; first_count] }),
            );
            fixture.add_call(
                json!({ "operation": "events", "shard": 1, "cursor": "3-0" }),
                json!({ "events": vec![&event; second_count], "height": 3 }),
            );
        });
    }
}

#[test]
fn gives_no_verdict_for_malformed_input() {
    let mut fixture = Fixture::new();
    fixture.options.shards = vec![2];
    assert_eq!(fixture.run().unwrap_err().to_string(), "shard 2 must be below shard_count 2");

    let mut fixture = Fixture::new();
    fixture.add_call(json!({ "operation": "head" }), json!({ "height": HEAD_HEIGHT }));
    let message = fixture.run().unwrap_err().to_string();
    assert!(message.ends_with("request_id 6: the response has no hash"), "{message}");
}

#[test]
fn requires_a_final_error_of_a_read_to_be_true() {
    for (code, retryable, is_whole_chain, expected) in [
        ("history_unavailable", true, true, NONE),
        ("not_retained", false, true, &[P6]),
        ("not_retained", false, false, NONE),
        ("malformed_request", false, false, &[P6]),
    ] {
        let request = json!({ "operation": "statement", "account": "BP95-1", "from_height": 1 });
        let problem = json!({ "code": code, "retryable": retryable, "disposition": "unknown" });
        assert_violations(expected, |fixture| {
            fixture.options.shards = if is_whole_chain { Vec::new() } else { vec![0] };
            fixture.add_reply(request, "problem", problem);
        });
    }
}
