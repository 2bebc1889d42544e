"""The alterations of check_mutations.py for tokens, full disks, webhooks and payouts."""

from collections.abc import Callable
from functools import partial

from check import Checker
from ledger_format import Json
from service_checks import select_records


def serve_refused_request(checker: Checker) -> None:
    next(call for call in checker.calls if call["status"] == 403)["response"] = {}


def refuse_permitted_request(checker: Checker) -> None:
    next(call for call in checker.calls if call["status"] == 403)["expected_refusal"] = None


def extend_full_disk(checker: Checker) -> None:
    for record in select_records(checker, "disk_full"):
        record |= {"start": 0, "end": float("inf")}


def alter_message(fields: Json, checker: Checker) -> None:
    select_records(checker, "webhook")[0].update(fields)


def omit_message(checker: Checker) -> None:
    message_id = select_records(checker, "webhook")[0]["id"]
    checker.records[:] = [record for record in checker.records if record.get("id") != message_id]


def repeat_first_message(fields: Json, checker: Checker) -> None:
    checker.records.append(select_records(checker, "webhook")[0] | fields)


def pay_row_twice(checker: Checker) -> None:
    for execution in checker.chain.executions.values():
        if (operation := execution.transaction["operation"]).get("reference") == "payout-0 row 1":
            operation["reference"] = "payout-0 row 0"


SERVICE_MUTATIONS: list[tuple[str, Callable[[Checker], object]]] = [
    ("Tokens: nothing is served", serve_refused_request),
    ("Tokens: a refusal", refuse_permitted_request),
    ("Full disk: no node", extend_full_disk),
    ("Webhooks: the signature", partial(alter_message, {"is_signed": False})),
    ("Webhooks: events equal", omit_message),
    ("Webhooks: at most one block", partial(repeat_first_message, {})),
    ("Webhooks: an id", partial(repeat_first_message, {"events": []})),
    ("Payouts: a row", pay_row_twice),
    ("Payouts: exit status 0", pay_row_twice),
]
