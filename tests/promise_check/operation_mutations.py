"""The alterations of check_mutations.py for legs, holds, freezes, recoveries and several keys."""

from collections.abc import Callable
from functools import partial

from check import Checker
from ledger_format import Json, get_result


def list_chunks(checker: Checker) -> list[Json]:
    return [chunk for record in checker.chain.records.values() for chunk in record["chunks"]]


def list_items(checker: Checker, kind: str, result: str = "transferred") -> list[Json]:
    """Return the chain's entries with `result` and the operation type or account change `kind`."""
    return [
        item
        for chunk in list_chunks(checker)
        for item in chunk["transactions"]
        if get_result(item).startswith(result)
        and kind in map(item["transaction"]["operation"].get, ("type", "change"))
    ]


def list_payments(checker: Checker, field_name: str) -> list[Json]:
    transactions = (item["transaction"] for item in list_items(checker, "payment"))
    return [transaction for transaction in transactions if field_name in transaction]


def decline_operations(kind: str, checker: Checker) -> None:
    for item in list_items(checker, kind):
        item["decline_reason"] = "account_frozen"


def apply_declined_operation(kind: str, reason: str, checker: Checker) -> None:
    del list_items(checker, kind, reason)[0]["decline_reason"]


def omit_leg_from_statement(checker: Checker) -> None:
    for call in checker.select_successful_calls("statement"):
        page = call["response"]
        page["entries"] = [item for item in page["entries"] if item.get("leg") != 1]


def omit_leg_from_chain(checker: Checker) -> None:
    max((item["operation"]["legs"] for item in list_payments(checker, "from")), key=len).pop()


def reuse_payment_id(checker: Checker) -> None:
    first_ids: dict[str, str] = {}
    for payment in list_payments(checker, "payment_id"):
        payment["payment_id"] = first_ids.setdefault(payment["from"], payment["payment_id"])


def omit_signature(checker: Checker) -> None:
    max((item["signatures"] for item in list_payments(checker, "signatures")), key=len).pop()


def refuse_unused_sequence(checker: Checker) -> None:
    call = next(call for call in checker.calls if call["response"].get("code") == "sequence_used")
    checker.transactions[call["ids"][0]]["sequence"] = 10**6


def reject_executed_approvals(checker: Checker) -> None:
    call = next(
        call
        for call in checker.select_successful_calls("submit")
        if "sequence" in checker.transactions[call["ids"][0]]
        and "credit_height" in call["response"]
    )
    problem = {"code": "expired", "status": 422, "disposition": "rejected", "retryable": False}
    call["response"] = problem | {"height": checker.chain.last_height}


def release_early(checker: Checker) -> None:
    hold = list_items(checker, "release")[0]["transaction"]["operation"]["hold"]
    hold["expires_at_ms"] += 10**6
    creation = checker.chain.executions[hold["id"]].transaction["operation"]
    creation["expires_at_ms"] = hold["expires_at_ms"]


def omit_releases(checker: Checker) -> None:
    releases = list_items(checker, "release")
    for chunk in list_chunks(checker):
        chunk["transactions"] = [item for item in chunk["transactions"] if item not in releases]


def settle_above_hold(checker: Checker) -> None:
    list_items(checker, "settle")[0]["transaction"]["operation"]["amounts"][0] = str(10**9)


def alter_reads(fields: Json, checker: Checker) -> None:
    for call in checker.select_successful_calls("account"):
        call["response"] |= fields


def add_held_row(checker: Checker) -> None:
    record = next(record for record in checker.trial_balances if record["exit_status"] == 0)
    record["rows"].append(record["rows"][0] | {"kind": "held", "amount": 1})


def complete_recovery_early(checker: Checker) -> None:
    for _, controllers in checker.chain.operations.controllers:
        controllers["recovery_delay_ms"] *= 100


def remove_controllers(checker: Checker) -> None:
    for _, controllers in checker.chain.operations.controllers:
        controllers["accounts"] = []


def refuse_permitted_change(checker: Checker) -> None:
    call = next(call for call in checker.calls if call["response"].get("code") == "not_permitted")
    transaction = checker.transactions[call["ids"][0]]
    transaction["operation"] |= {"account": transaction["from"], "change": "set_keys"}


def omit_flags(checker: Checker) -> None:
    for call in checker.select_successful_calls("flags"):
        call["response"] |= {"frozen": [], "closed": []}


OPERATION_MUTATIONS: list[tuple[str, Callable[[Checker], object]]] = [
    ("Outcomes: a payment", partial(apply_declined_operation, "payment", "insufficient_funds")),
    ("Outcomes: a hold", partial(decline_operations, "hold")),
    ("Outcomes: a settle", partial(decline_operations, "settle")),
    ("Outcomes: a release", partial(decline_operations, "release")),
    ("Outcomes: a change_account", complete_recovery_early),
    ("Listings: statement equals", omit_leg_from_statement),
    ("P5 read equals", omit_leg_from_chain),
    ("Payment ids: at most one", reuse_payment_id),
    (
        "Legs: no block after",
        lambda checker: list_payments(checker, "from")[0]["operation"].update(valid_until_ms=1),
    ),
    ("Freezes: a frozen account", partial(decline_operations, "unfreeze")),
    ("Freezes: a change needs", remove_controllers),
    ("Freezes: not_permitted", refuse_permitted_change),
    ("P5 flag list", omit_flags),
    ("Keys: executed signatures", omit_signature),
    (
        "Keys: one execution",
        lambda checker: list_payments(checker, "sequence")[0].update(sequence=10**6),
    ),
    ("Keys: rejected approvals", reject_executed_approvals),
    ("Keys: sequence_used", refuse_unused_sequence),
    ("Holds: a hold ends once", partial(apply_declined_operation, "settle", "hold_not_found")),
    ("Holds: a release follows", release_early),
    ("Holds: an expired hold", omit_releases),
    ("Holds: only the settler", settle_above_hold),
    ("P3 conservation", partial(alter_reads, {"held": {"USD": "1"}})),
    ("P5 keys, flags and holds", partial(alter_reads, {"holds": []})),
    ("P5 account proof", partial(alter_reads, {"is_frozen": False})),
    ("Trial balance: rows", add_held_row),
]
