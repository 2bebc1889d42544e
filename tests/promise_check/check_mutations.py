#!/usr/bin/env python3
"""Show that check.py can fail: alter a passing history, and require the matching violation each
time.
"""

import argparse
import multiprocessing
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

from chain_restart import check_restart, load_probes
from check import ERROR_TABLE, EXECUTED_STATES, Checker, load_history
from history_proofs import AccountPage, AccountPageReader
from ledger_format import (
    MAX_CREATION_LEAD_MS,
    Decoder,
    Json,
    get_creation_time_ms,
    get_payment_key,
    get_transaction_hash,
    read_account,
)
from operation_mutations import OPERATION_MUTATIONS
from service_mutations import SERVICE_MUTATIONS


def select_calls(
    checker: Checker, operation: str, predicate: Callable[[Json, Json], object]
) -> list[Json]:
    calls = checker.select_successful_calls(operation)
    return [call for call in calls if predicate(call["query"], call["response"])]


def find_transfer(
    checker: Checker, result: str | None, skip_count: int = 0, replay_key: str = "nonce"
) -> Json:
    """Return a cross-shard workload transfer with the field `replay_key` and `result` (None: never
    executed).
    """
    get_shard = checker.verifier.get_shard
    return [
        transaction
        for transaction, operation, outcome in checker.iterate_transfers()
        if outcome.result == result
        and transaction["from"] in checker.accounts
        and replay_key in transaction
        if get_shard(transaction["from"]) != get_shard(operation["to"])
    ][skip_count]


def iterate_mutable_statuses(checker: Checker, transaction: Json, state: str) -> Iterator[Json]:
    for call in checker.calls:
        response = call["response"]
        statuses = response.get("results") or response.get("statuses") or [response]
        for transaction_id, status in zip(call.get("ids", []), statuses, strict=False):
            if transaction_id == transaction["id"] and status.get("state") == state:
                yield status


def replace_last_status(checker: Checker, **fields: object) -> None:
    *_, status = iterate_mutable_statuses(
        checker, find_transfer(checker, "transferred"), "credited"
    )
    status.update(fields)


def find_chain_item(checker: Checker, transaction: Json) -> Json:
    """Return the entry of the executed `transaction` in the chain record."""
    execution = checker.chain.executions[transaction["id"]]
    shard = checker.chain.get_shard(transaction["from"])
    chunk = next(
        chunk
        for chunk in checker.chain.records[execution.debit_height]["chunks"]
        if chunk["shard"] == shard
    )
    item: Json = chunk["transactions"][execution.chunk_index]
    return item


def alter_chain_amount(checker: Checker, result: str, amount: int) -> None:
    find_chain_item(checker, find_transfer(checker, result))["transaction"]["operation"][
        "amount"
    ] = str(amount)


def copy_batch(checker: Checker, delay_blocks: int, keeps_original: bool) -> None:
    """Apply a batch `delay_blocks` later, in a chain without omissions."""
    records = checker.chain.records
    for height, record in records.items():
        for chunk in record["chunks"]:
            later_chunks = [
                other
                for other in records[height + delay_blocks]["chunks"]
                if other["shard"] == chunk["shard"]
            ]
            if chunk["applied_batches"] and later_chunks:
                later_chunks[0]["applied_batches"].insert(0, chunk["applied_batches"][0])
                del chunk["applied_batches"][: not keeps_original]
                for block in checker.blocks.values():
                    block["omitted_shards"] = []
                return


def inflate_credit(checker: Checker) -> None:
    chunks = (chunk for record in checker.chain.records.values() for chunk in record["chunks"])
    increment_field(
        next(chunk for chunk in chunks if chunk["applied_batches"])["applied_batches"][0][
            "credits"
        ][0],
        "amount",
    )


def remove_chain_transaction(checker: Checker) -> None:
    find_chain_item(checker, find_transfer(checker, "transferred"))["id"] = "00"


def execute_rejected_transaction(checker: Checker) -> None:
    find_chain_item(checker, find_transfer(checker, "transferred"))["id"] = find_transfer(
        checker, None
    )["id"]


def find_problem(checker: Checker, code: str) -> tuple[Json, Json]:
    return [
        (call, problem)
        for call, _, problem in checker.iterate_problems()
        if problem is call["response"] and problem["code"] == code
    ][-1]


def refuse_valid_submission(checker: Checker, code: str) -> None:
    """Refuse a transfer with a nonce, which later executes, from an account that never rotates its
    key.
    """
    for call in checker.calls:
        execution = call["operation"] == "submit" and checker.chain.executions.get(call["ids"][0])
        if (
            execution
            and "nonce" in execution.transaction
            and len(checker.chain.accounts[execution.transaction["from"]].public_keys) == 1
            and execution.transaction["from"] in checker.accounts
        ):
            status, disposition, is_retryable = ERROR_TABLE[code]
            problem = {
                "code": code,
                "status": status,
                "disposition": disposition,
                "retryable": is_retryable,
            }
            call.update(status=status, response=problem | {"height": execution.debit_height - 1})
            return


def replace_with_problem(checker: Checker, operation: str, code: str) -> None:
    call = list(checker.select_successful_calls(operation))[-1]
    status, disposition, is_retryable = ERROR_TABLE[code]
    problem = {
        "code": code,
        "status": status,
        "disposition": disposition,
        "retryable": is_retryable,
    }
    call.update(status=status, response=problem | {"height": call["response"]["height"]})


def execute_with_other_key(checker: Checker) -> None:
    signatures = [item["signature"] for item in checker.records if item["type"] == "signature"]
    find_chain_item(checker, find_transfer(checker, "transferred"))["transaction"]["signature"] = (
        signatures[0]
    )


def find_shard_events(checker: Checker) -> list[Json]:
    events: list[Json] = select_calls(
        checker, "events", lambda query, response: "shard" in query and len(response["events"]) > 2
    )[-1]["response"]["events"]
    return events


def swap_shard_events(checker: Checker) -> None:
    events = find_shard_events(checker)
    events[0], events[1] = events[1], events[0]


def report_height_early(checker: Checker) -> None:
    calls = select_calls(
        checker,
        "events",
        lambda _, response: any(count for _, count in response.get("height_events", [])),
    )
    calls[-1]["response"]["height_events"][-1][1] -= 1


def list_currency_early(checker: Checker) -> None:
    next(checker.select_successful_calls("account"))["response"]["balances"]["NEW1"] = "0"


def decline_first_payment(checker: Checker) -> None:
    records = (record for record in checker.records if record["type"] == "first_payment")
    payment = next(
        record for record in records if checker.outcomes[record["id"]].result == "transferred"
    )
    for status in iterate_mutable_statuses(checker, payment, "credited"):
        status.update(state="declined", decline_reason="unknown_recipient")


def report_opening_early(checker: Checker) -> None:
    call = next(call for call in checker.select_successful_calls("head") if "opened_height" in call)
    call["opened_height"] = call["response"]["height"] - 1


def omit_counted_credit(checker: Checker) -> None:
    """Report the balance of the leaf alone, although the proof's inbox has a credit
    of the account.
    """
    for call in select_calls(
        checker, "account", lambda _, response: (response.get("proof") or {}).get("inbox")
    ):
        response = call["response"]
        stored_balances = read_account(Decoder(response["proof"]["account"])).balances
        if stored_balances and stored_balances[0] != int(response["balances"]["USD"]):
            response["balances"]["USD"] = str(stored_balances[0])
            return


def find_account_proof(checker: Checker, field: str) -> Json:
    """Return the last account response whose proof has `field`."""
    response: Json = select_calls(
        checker, "account", lambda _, response: (response.get("proof") or {}).get(field)
    )[-1]["response"]
    return response


def alter_last_digit(item: Json, name: str, offset: int = 1) -> None:
    digits = list(item[name])
    digits[-offset] = "0" if digits[-offset] != "0" else "1"
    item[name] = "".join(digits)


def find_history_page(checker: Checker) -> tuple[Json, AccountPage]:
    """Return a call whose page has a credit."""
    for call in checker.select_successful_calls("account_history"):
        page = AccountPageReader(
            checker.verifier, checker.chain_id, call["account"], call["response"]["binary"]
        ).read_page()
        if any(event.kind == "credit" for event in page.events):
            return call, page
    raise LookupError("no page has a credit")


def widen_history_request(checker: Checker) -> None:
    call, page = find_history_page(checker)
    call["query"].update(order="ascending", from_height=page.from_height - 1)


def alter_proved_credit(checker: Checker, alter_item: Callable[[Json], None]) -> None:
    """Alter a credit of a page in the chain record, so that the page is valid but differs from the
    model.
    """
    credit = next(event for event in find_history_page(checker)[1].events if event.kind == "credit")
    items = (
        item
        for record in checker.chain.records.values()
        for chunk in record["chunks"]
        for item in chunk["transactions"]
    )
    alter_item(
        next(item for item in items if get_transaction_hash(item["id"]) == credit.transaction_hash)
    )


def answer_other_time(checker: Checker) -> None:
    calls = checker.select_successful_calls("heights")
    max(calls, key=lambda call: call["query"]["time_ms"])["query"]["time_ms"] = 0


def alter_event_balance(checker: Checker) -> None:
    increment_field(
        next(event for event in find_entries(checker, "events", "events") if "balance" in event),
        "balance",
    )


def increment_balance(checker: Checker, predicate: Callable[[Json, Json], object]) -> None:
    calls = [
        call
        for call in select_calls(checker, "account", predicate)
        if call["account"] in checker.accounts and call["response"]["balances"]
    ]
    for call in checker.select_successful_calls("account"):
        if (call["account"], call["response"]["height"]) == (
            calls[-1]["account"],
            calls[-1]["response"]["height"],
        ) and call["response"]["balances"]:
            increment_field(call["response"]["balances"], checker.currencies[0])


def alter_merkle_path(checker: Checker) -> None:
    call = select_calls(checker, "account", lambda query, _: "proof" in query)[-1]
    call["response"]["proof"]["path"][0] = "11" * 32


def replay_old_head(checker: Checker, predicate: Callable[[Json, Json], object]) -> None:
    calls = select_calls(checker, "head", predicate)
    calls[-1]["response"] = calls[0]["response"]


def reuse_nonce(checker: Checker) -> None:
    first, second = (find_transfer(checker, "transferred", skip_count) for skip_count in (0, 1))
    second.update({"from": first["from"], "nonce": first["nonce"]})


def refuse_submissions(checker: Checker) -> None:
    transaction_id = find_transfer(checker, "transferred")["id"]
    for call in checker.calls:
        if "submit" in call["operation"] and transaction_id in call["ids"]:
            call.update(
                status=429,
                response={
                    "code": "congested",
                    "status": 429,
                    "disposition": "not_accepted",
                    "retryable": True,
                },
            )


def find_entries(checker: Checker, operation: str, name: str) -> list[Json]:
    calls = select_calls(checker, operation, lambda _, response: len(response[name]) > 2)
    entries: list[Json] = calls[-1]["response"][name]
    return entries


def duplicate_statement_entry(checker: Checker) -> None:
    entries = find_entries(checker, "statement", "entries")
    entries.append(entries[-1])


def remove_signers(checker: Checker) -> None:
    """Leave the last chunk's signers with the greatest seat count below its quorum."""
    chunk = select_calls(checker, "block", lambda _, response: response.get("chunks"))[-1][
        "response"
    ]["chunks"][-1]
    while sum(dict(chunk["seats"])[signer] for signer in chunk["signers"]) >= chunk["quorum"]:
        chunk["signers"].pop()


def find_payment(checker: Checker, skip_count: int = 0) -> Json:
    return find_transfer(checker, "transferred", skip_count, "payment_id")


def execute_payment_twice(checker: Checker) -> None:
    """Report a second transaction of a used payment id as executed."""
    for call in checker.select_successful_calls("status_batch"):
        for transaction_id, status in zip(call["ids"], call["response"]["statuses"], strict=True):
            transaction = checker.transactions[transaction_id]
            first = "payment_id" in transaction and checker.first_transactions.get(
                get_payment_key(transaction)
            )
            if first and status["state"] == "expired":
                height = checker.outcomes[first["id"]].debit_height + 1
                status.update(state="credited", debit_height=height, credit_height=height)
                return


def set_execution_age(checker: Checker, age_ms: int) -> None:
    payment = find_payment(checker)
    parent = checker.blocks[checker.chain.executions[payment["id"]].execution_height - 1]
    parent["timestamp_ms"] = get_creation_time_ms(payment["payment_id"]) + age_ms


def find_repeat(checker: Checker) -> Json:
    """Return a single submission with `min_height` at or above the debit that names another
    transaction.
    """
    return next(
        call
        for call in reversed(list(checker.select_successful_calls("submit")))
        if call["response"]["id"] != call["ids"][0]
        if call["query"].get("min_height", 0) >= call["response"]["debit_height"]
    )


def find_batch_repeat(checker: Checker) -> Json:
    results: Iterator[Json] = (
        result
        for call in checker.select_successful_calls("submit_batch")
        for transaction_id, result in zip(call["ids"], call["response"]["results"], strict=True)
        if result["state"] == "credited" and checker.outcomes[transaction_id].result is None
    )
    return next(results)


def refuse_repeat(checker: Checker, code: str) -> None:
    call = find_repeat(checker)
    problem = {
        "code": code,
        "status": ERROR_TABLE[code][0],
        "disposition": "rejected",
        "retryable": False,
        "height": call["response"]["height"],
    }
    first_transaction = (
        {"first_transaction": call["response"]} if code == "payment_conflict" else {}
    )
    call.update(status=422, response=problem | first_transaction)


def accept_repeat(checker: Checker) -> None:
    call = find_repeat(checker)
    call.update(status=202, response={"id": call["ids"][0], "state": "accepted"})


def accept_conflict(checker: Checker) -> None:
    call = next(call for call in checker.calls if "first_transaction" in call["response"])
    call.update(status=200, response=call["response"]["first_transaction"])


def find_lookup(checker: Checker, state: str) -> Json:
    response: Json = select_calls(
        checker, "payment", lambda _, response: response["state"] == state
    )[-1]["response"]
    return response


def hide_payment_record(checker: Checker) -> None:
    """Report a used id as pending in a batch whose valid multiproof has its record."""
    for call in checker.select_successful_calls("payment_batch"):
        shards = [absence["shard_id"] for absence in call["response"]["proof"]["absences"]]
        for key, status in zip(call["payments"], call["response"]["payments"], strict=True):
            is_in_proof = (
                status["state"] in EXECUTED_STATES and checker.verifier.get_shard(key[0]) in shards
            )
            if is_in_proof and call["payments"].count(key) == 1:
                status.update(state="pending")
                return


def alter_absence_proof(checker: Checker) -> None:
    absence = find_lookup(checker, "pending")["proof"]["absences"][0]
    absence["records"] = absence["records"][:-1] + ("0" if absence["records"][-1] != "0" else "1")


def expire_payment_early(checker: Checker) -> None:
    def is_inside_window(_: Json, response: Json) -> bool:
        timestamp_ms = checker.get_timestamp_ms(response["height"] + 2) or sys.maxsize
        return response["state"] == "pending" and not checker.verifier.has_window_ended(
            response["payment_id"], timestamp_ms
        )

    select_calls(checker, "payment", is_inside_window)[-1]["response"]["state"] = "expired"


def lose_payment(checker: Checker) -> None:
    key = list(get_payment_key(find_payment(checker)))
    for call in checker.calls:
        if key in call.get("payments", []):
            call.update(
                status=410,
                response={
                    "code": "not_retained",
                    "status": 410,
                    "disposition": "unknown",
                    "retryable": False,
                },
            )


def decline_spend(checker: Checker) -> None:
    spend = next(spend for spend in checker.spends if checker.outcomes[spend["id"]].result)
    for status in iterate_mutable_statuses(checker, spend, "credited"):
        status.update(state="declined", decline_reason="insufficient_funds")


def find_credit_read(checker: Checker, operation: str) -> Json:
    calls = [call for call in checker.select_successful_calls(operation) if "credit_id" in call]
    response: Json = next(call["response"] for call in calls if call["response"].get("height"))
    return response


def delay_credit_events(checker: Checker) -> None:
    for event in find_credit_read(checker, "events")["events"]:
        event["height"] += 1


def remove_credit_proof(checker: Checker) -> None:
    """Replace the destination's chunk of a same-block credit by the source's."""
    calls = select_calls(
        checker, "status", lambda _, response: (response.get("proof") or {}).get("credit")
    )
    calls[-1]["response"]["proof"]["credit"] = calls[-1]["response"]["proof"]["debit"]


def find_page(checker: Checker, parameter: str) -> Json:
    response: Json = select_calls(checker, "statement", lambda query, _: parameter in query)[-1][
        "response"
    ]
    return response


def increment_field(item: Json, name: str) -> None:
    item[name] = type(item[name])(int(item[name]) + 1)


def overstate_statement_height(checker: Checker) -> None:
    def is_open_ended(query: Json, response: Json) -> bool:
        return (
            "to_height" not in query
            and "from_time_ms" not in query
            and response["height"] < max(checker.blocks)
        )

    increment_field(select_calls(checker, "statement", is_open_ended)[-1]["response"], "height")


def export_old_trial_balance(checker: Checker) -> None:
    record = find_trial_balance(checker)
    record.update(requested_height=None, seen_height=record["summary"]["height"] + 1)


def find_trial_balance(checker: Checker) -> Json:
    return [record for record in checker.trial_balances if record["exit_status"] == 0][-1]


def add_in_flight_row(checker: Checker) -> None:
    rows = find_trial_balance(checker)["rows"]
    rows.append(rows[0] | {"kind": "in_flight", "debit_height": "5"})


def find_sdk_record(checker: Checker, name: str, field: str) -> Json:
    records = [
        record
        for record in checker.records
        if record["type"] == "sdk" and record["name"] == name and record.get(field)
    ]
    return records[len(records) // 2]


def reject_sdk_payment(checker: Checker) -> None:
    find_sdk_record(checker, "submit", "receipt").update(error="RejectedError")


def pay_order_twice(checker: Checker) -> None:
    operation = find_chain_item(checker, find_transfer(checker, "transferred"))["transaction"][
        "operation"
    ]
    operation["reference"] = find_sdk_record(checker, "submit", "receipt")["reference"]


def end_wait_early(checker: Checker) -> None:
    call = select_calls(
        checker,
        "payment",
        lambda query, response: "wait" in query and response["state"] == "pending",
    )[0]
    call["start"] = call["end"] - 0.5


# Each string is the start of the name of the check that must report the mutation.
MUTATIONS: list[tuple[str, Callable[[Checker], object]]] = [
    *OPERATION_MUTATIONS,
    *SERVICE_MUTATIONS,
    ("Freezes: account_frozen", lambda checker: refuse_valid_submission(checker, "account_frozen")),
    (
        "P1 not pending after the debit",
        lambda checker: replace_last_status(checker, state="pending"),
    ),
    ("P1 outcome never changes", lambda checker: replace_last_status(checker, debit_height=2)),
    (
        "P1 one hash per height",
        lambda checker: checker.blocks[max(checker.blocks) - 5].update(hash="11" * 32),
    ),
    (
        "P3 balance is not negative",
        lambda checker: alter_chain_amount(checker, "transferred", 10**9),
    ),
    ("P3 declined exactly", lambda checker: alter_chain_amount(checker, "insufficient_funds", 0)),
    (
        "P3 conservation",
        lambda checker: increment_balance(checker, lambda query, _: "height" in query),
    ),
    ("P4 credit within 10 blocks", lambda checker: copy_batch(checker, 11, False)),
    ("P4 credit applies once", lambda checker: copy_batch(checker, 1, True)),
    ("P4 credits equal their debits", inflate_credit),
    ("P1 reported outcome is in the chain", remove_chain_transaction),
    ("P6 rejected or expired never executes", execute_rejected_transaction),
    ("P6 nonce_used is justified", lambda checker: refuse_valid_submission(checker, "nonce_used")),
    (
        "Keys: invalid_signature is justified",
        lambda checker: refuse_valid_submission(checker, "invalid_signature"),
    ),
    ("Errors: unknown_sender", lambda checker: refuse_valid_submission(checker, "unknown_sender")),
    (
        "Errors: invalid_transaction",
        lambda checker: refuse_valid_submission(checker, "invalid_transaction"),
    ),
    (
        "Errors: account_not_found",
        lambda checker: replace_with_problem(checker, "account", "account_not_found"),
    ),
    (
        "Errors: not_retained",
        lambda checker: replace_with_problem(checker, "statement", "not_retained"),
    ),
    (
        "Errors: chunk_omitted",
        lambda checker: replace_with_problem(checker, "chunk", "chunk_omitted"),
    ),
    (
        "Errors: match the table",
        lambda checker: find_problem(checker, "expired")[1].update(retryable=True),
    ),
    (
        "Errors: match the table",
        lambda checker: find_problem(checker, "nonce_used")[1].update(disposition="unknown"),
    ),
    (
        "Errors: match the table",
        lambda checker: find_problem(checker, "payment_too_early")[0]["headers"].update(
            {"Content-Type": "text/plain"}
        ),
    ),
    (
        "P6 error is retryable or justified",
        lambda checker: find_problem(checker, "expired")[1].update(code="malformed_request"),
    ),
    ("Keys: executed signature", execute_with_other_key),
    (
        "Listings: event stream equals the model (shard)",
        lambda checker: find_shard_events(checker).pop(1),
    ),
    ("Listings: event stream equals the model (shard)", swap_shard_events),
    ("Listings: event stream is complete", report_height_early),
    (
        "Listings: is_unfinished",
        lambda c: (page := find_page(c, "to_height")).update(
            is_unfinished=not page.get("is_unfinished")
        ),
    ),
    ("Waits", end_wait_early),
    (
        "SDK: receipt",
        lambda checker: increment_field(
            find_sdk_record(checker, "submit", "receipt")["receipt"], "credit_height"
        ),
    ),
    ("SDK: a rejected attempt", reject_sdk_payment),
    ("SDK: an order pays once", pay_order_twice),
    ("SDK: events", lambda checker: find_sdk_record(checker, "events", "events")["events"].pop()),
    (
        "SDK: account",
        lambda checker: increment_field(
            find_sdk_record(checker, "account", "balances")["balances"], "USD"
        ),
    ),
    (
        "SDK: height",
        lambda checker: find_sdk_record(checker, "account", "balances").update(seen_height=10**9),
    ),
    (
        "SDK: an unused payment",
        lambda checker: find_sdk_record(checker, "payment", "receipt").update(
            receipt=None, state="expired"
        ),
    ),
    ("P5 read equals the model", list_currency_early),
    (
        "P5 currency list",
        lambda c: next(c.select_successful_calls("currencies"))["response"]["currencies"].append(
            {"code": "NEW1"}
        ),
    ),
    ("Openings: a reported account", decline_first_payment),
    ("Openings: reported two blocks later", report_opening_early),
    ("P5 account proof", omit_counted_credit),
    (
        "P5 account proof",
        lambda checker: find_account_proof(checker, "inbox")["proof"].pop("inbox"),
    ),
    (
        "P5 account proof",
        lambda checker: alter_last_digit(find_account_proof(checker, "inbox")["proof"], "inbox"),
    ),
    (
        "P5 account proof",
        lambda checker: increment_field(find_account_proof(checker, "history")["balances"], "USD"),
    ),
    (
        "History: proof of an account",
        lambda checker: alter_last_digit(find_history_page(checker)[0]["response"], "binary", 41),
    ),
    ("History: page has the requested", widen_history_request),
    (
        "History: proved events",
        lambda checker: alter_proved_credit(checker, lambda item: item.update(id="00" * 52)),
    ),
    (
        "History: proved balances",
        lambda c: alter_proved_credit(
            c, lambda item: increment_field(item["transaction"]["operation"], "amount")
        ),
    ),
    (
        "History: proof of the blocks",
        answer_other_time,
    ),
    ("Listings: balance of an event", alter_event_balance),
    (
        "Incarnations",
        lambda checker: next(checker.select_successful_calls("head")).update(incarnation="00" * 32),
    ),
    (
        "SDK: statement",
        lambda checker: find_sdk_record(checker, "statement", "entries")["entries"].pop(),
    ),
    (
        "Errors: only not_retained",
        lambda checker: find_problem(checker, "expired")[1].update(
            missing_heights={"first": 1, "last": 2}
        ),
    ),
    (
        "P5 shard list",
        lambda c: next(c.select_successful_calls("shards"))["response"]["shards"][0].update(
            is_stalled=True
        ),
    ),
    (
        "Chain: a chunk is at most 2",
        lambda checker: checker.blocks[max(checker.blocks)]["chunks"][0].update(delay_blocks=3),
    ),
    ("P4 one execution per contested nonce", reuse_nonce),
    (
        "P5 read equals the model",
        lambda checker: increment_balance(checker, lambda query, _: "proof" not in query),
    ),
    ("P5 account proof", alter_merkle_path),
    (
        "P5 real-time height order",
        lambda checker: replay_old_head(checker, lambda query, _: not query),
    ),
    (
        "P5 height >= min_height",
        lambda checker: replay_old_head(checker, lambda query, _: "timeout_ms" in query),
    ),
    (
        "P6 rejected or expired never executes",
        lambda checker: replace_last_status(checker, state="expired"),
    ),
    (
        "P6 executes by its expiry",
        lambda checker: find_transfer(checker, "transferred").update(expiry_height=1),
    ),
    ("P6 not accepted never executes", refuse_submissions),
    ("Listings: statement", lambda checker: find_entries(checker, "statement", "entries").pop()),
    ("Listings: statement", duplicate_statement_entry),
    ("Listings: event stream", lambda checker: find_entries(checker, "events", "events").pop(1)),
    ("P2 signers hold over 2/3", remove_signers),
    ("P1 outcome proof", remove_credit_proof),
    (
        "P6 reported terms",
        lambda checker: increment_field(find_lookup(checker, "credited")["operation"], "amount"),
    ),
    ("Payment ids: at most one execution", execute_payment_twice),
    (
        "Payment ids: executes inside",
        lambda c: set_execution_age(c, c.verifier.payment_id_window_ms - 4999),
    ),
    (
        "Payment ids: executes inside",
        lambda checker: set_execution_age(checker, -MAX_CREATION_LEAD_MS - 1),
    ),
    (
        "Payment ids: repeat has the first outcome",
        lambda c: increment_field(find_batch_repeat(c), "debit_height"),
    ),
    (
        "Payment ids: named transaction",
        lambda c: find_lookup(c, "declined").update(id=find_payment(c)["id"]),
    ),
    ("Payment ids: other terms never succeed", accept_conflict),
    (
        "Payment ids: conflict is justified",
        lambda checker: refuse_repeat(checker, "payment_conflict"),
    ),
    (
        "Payment ids: expired id never executes",
        lambda checker: refuse_repeat(checker, "payment_expired"),
    ),
    (
        "Payment ids: expired id never executes",
        lambda checker: find_lookup(checker, "credited").update(state="expired"),
    ),
    ("Payment ids: expired only after its window", expire_payment_early),
    ("Payment ids: used id is not treated as new", accept_repeat),
    (
        "Payment ids: pending id is unused",
        lambda checker: find_lookup(checker, "credited").update(state="pending"),
    ),
    ("Payment ids: absence proof", hide_payment_record),
    ("Payment ids: absence proof", alter_absence_proof),
    ("Payment ids: absence proof", expire_payment_early),
    (
        "Payment ids: absence proof",
        lambda checker: find_lookup(checker, "pending").update(height=sys.maxsize),
    ),
    (
        "Payment ids: proof of use",
        lambda checker: find_lookup(checker, "declined").update(decline_reason="shard_full"),
    ),
    (
        "Payment ids: proof of use",
        lambda checker: increment_field(find_lookup(checker, "credited"), "credit_height"),
    ),
    ("Complete: used payment id is found", lose_payment),
    ("Credits: spendable at once", decline_spend),
    (
        "Credits: in the proved balance",
        lambda c: find_credit_read(c, "account")["balances"].update(USD="0", EUR="0"),
    ),
    (
        "Credits: in the statement",
        lambda checker: find_credit_read(checker, "statement")["entries"].clear(),
    ),
    ("Credits: in the events", delay_credit_events),
    (
        "Listings: period of times",
        lambda checker: increment_field(find_page(checker, "from_time_ms"), "from_height"),
    ),
    (
        "Listings: period of times",
        lambda checker: increment_field(find_page(checker, "from_time_ms"), "to_height"),
    ),
    (
        "Listings: period of heights",
        lambda checker: increment_field(find_page(checker, "to_height"), "to_height"),
    ),
    ("P5 statement describes its height", overstate_statement_height),
    (
        "Listings: opening balances",
        lambda c: increment_field(find_page(c, "balances")["opening_balances"], "USD"),
    ),
    (
        "Listings: closing balances",
        lambda c: increment_field(find_page(c, "balances")["closing_balances"], "EUR"),
    ),
    (
        "Timestamps: item",
        lambda c: increment_field(find_entries(c, "statement", "entries")[0], "timestamp_ms"),
    ),
    (
        "Timestamps: item",
        lambda checker: increment_field(find_lookup(checker, "credited"), "timestamp_ms"),
    ),
    (
        "Timestamps: block",
        lambda checker: increment_field(
            checker.blocks[max(header.height for header in checker.verifier.headers.values())],
            "timestamp_ms",
        ),
    ),
    (
        "Timestamps: never decrease",
        lambda checker: checker.blocks[max(checker.blocks)].update(timestamp_ms=1),
    ),
    (
        "Trial balance: adds up",
        lambda checker: increment_field(find_trial_balance(checker)["totals"], "USD"),
    ),
    (
        "Trial balance: rows",
        lambda checker: increment_field(find_trial_balance(checker)["rows"][0], "amount"),
    ),
    ("Trial balance: rows", add_in_flight_row),
    (
        "Trial balance: names",
        lambda checker: find_trial_balance(checker)["summary"].update(block_hash="11" * 32),
    ),
    ("Trial balance: default height", export_old_trial_balance),
    ("Trial balance: a failure", lambda checker: find_trial_balance(checker).update(exit_status=1)),
]


def reuse_issued_number(earlier: Checker, later: Checker, _: list[Json]) -> None:
    account_id = max(
        earlier.chain.accounts, key=lambda key: earlier.chain.accounts[key].opened_height
    )
    later.chain.accounts[account_id].public_keys[0] = (1, "11" * 32)


def replay_undone_transactions(earlier: Checker, later: Checker, _: list[Json]) -> None:
    later.chain.executions |= earlier.chain.executions


def keep_undone_block(earlier: Checker, later: Checker, _: list[Json]) -> None:
    height = later.settings["kept_height"] + 1
    later.blocks[height] = earlier.blocks[height]


def accept_probe(probes: list[Json], operation: str) -> None:
    next(call for call in probes if call.get("operation") == operation and call["status"])[
        "response"
    ] = {}


RESTART_MUTATIONS: list[tuple[str, Callable[[Checker, Checker, list[Json]], object]]] = [
    ("Restart: keeps exactly", keep_undone_block),
    ("Restart: block H+1", keep_undone_block),
    ("Restart: no earlier signature", replay_undone_transactions),
    ("Restart: no issued number", reuse_issued_number),
    ("Restart: refuses an earlier", lambda *arguments: accept_probe(arguments[2], "outdated_read")),
    ("Restart: openings", lambda *arguments: accept_probe(arguments[2], "submit")),
]


def detect_restart_mutation(directory: Path, index: int) -> bool:
    expected_check, mutate_histories = RESTART_MUTATIONS[index]
    later, probes = Checker(load_history(directory / "history.jsonl")), load_probes(directory)
    later.chain.replay_chain()
    mutate_histories(ORIGINAL, later, probes)
    check_restart(ORIGINAL, later, probes)
    return any(check.startswith(expected_check) for check in later.violations)


def detect_mutation(index: int) -> bool:
    """Run in a forked process, which alters its own copy of the history."""
    expected_check, mutate_history = MUTATIONS[index]
    mutate_history(ORIGINAL)
    altered = Checker(ORIGINAL.records)
    altered.run_checks()
    return any(check.startswith(expected_check) for check in altered.violations)


def main() -> int:
    global ORIGINAL
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--history", type=Path, required=True, help="a short history that passes check.py"
    )
    parser.add_argument(
        "--prefixes",
        type=lambda text: tuple(text.split(",")),
        default=("",),
        help="of the checks to test; default: all",
    )
    history_path = (arguments := parser.parse_args()).history
    records, restart_directory = load_history(history_path), history_path.with_name("restarted")
    ORIGINAL = original = Checker(records)
    original.run_checks()
    if original.violations:
        sys.exit(f"the unaltered history has violations of {list(original.violations)}")
    if not original.trial_balances:
        print(
            "the history has no trial balance; record it with --binary to include those mutations"
        )
    skipped_prefixes = ("Trial balance",) * (not original.trial_balances) + ("SDK",) * (
        not original.check_counts["SDK: events equal the chain"]
    )
    skipped_prefixes += tuple(
        prefix
        for prefix in ("Tokens", "Full disk", "Webhooks", "Payouts")
        if not any(check.startswith(prefix) for check in original.check_counts)
    )
    mutations = [
        index
        for index, (check, _) in enumerate(MUTATIONS)
        if check.startswith(arguments.prefixes) and not check.startswith(skipped_prefixes)
    ]
    missed_count = 0
    with multiprocessing.get_context("fork").Pool(2, maxtasksperchild=1) as pool:
        for index, is_detected in zip(
            mutations, pool.imap(detect_mutation, mutations), strict=True
        ):
            missed_count += not is_detected
            print(f"{'detected' if is_detected else 'MISSED':8} {MUTATIONS[index][0]}", flush=True)
        restart_mutations = RESTART_MUTATIONS if restart_directory.exists() else []
        jobs = [(restart_directory, index) for index in range(len(restart_mutations))]
        for (check, _), is_detected in zip(
            restart_mutations, pool.starmap(detect_restart_mutation, jobs, 1), strict=True
        ):
            missed_count += not is_detected
            print(f"{'detected' if is_detected else 'MISSED':8} {check}")
    mutation_count = len(mutations) + len(restart_mutations)
    print(f"{mutation_count - missed_count} of {mutation_count} mutations detected")
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
