"""The checks of access tokens, full disks, webhooks and payouts."""

from collections import Counter, defaultdict
from typing import TYPE_CHECKING

from ledger_format import Json

if TYPE_CHECKING:
    from check import Checker

ACCESS_CODES = ("unauthenticated", "forbidden", "rate_limited")
# The docs say 1 s, which a paused node cannot meet. No pause of the runner exceeds 14 s.
MAX_REVOCATION_DELAY_SECONDS = 20


def select_records(checker: "Checker", record_type: str) -> list[Json]:
    return [record for record in checker.records if record["type"] == record_type]


def check_tokens(checker: "Checker") -> None:
    for call in (call for call in checker.calls if call["status"]):
        response, expected = call["response"], call.get("expected_refusal")
        code = response.get("code")
        if code in ACCESS_CODES:
            checker.expect_equal("Tokens: a refusal is justified", code, expected, call, response)
        if not expected:
            continue
        is_refused = code in ACCESS_CODES or response.get("retryable")
        if "revocation_time" in call and not is_refused:
            delay_seconds = call["start"] - call["revocation_time"]
            name = "maximum age of a revocation that a node ignored, in ms"
            checker.statistics[name] = max(checker.statistics[name], int(1000 * delay_seconds))
            is_refused = delay_seconds < MAX_REVOCATION_DELAY_SECONDS
        checker.expect_true(
            "Tokens: nothing is served outside a valid token's scope",
            is_refused,
            call,
            route=call.get("route"),
            response=response,
        )


def check_full_disks(checker: "Checker") -> None:
    """A node with a full disk forwards transactions, so only all nodes together refuse them."""
    for record in select_records(checker, "disk_full"):
        for call in checker.calls:
            is_inside = record["start"] < call["start"] and call["end"] < record["end"]
            if not is_inside or call["node"] not in record["nodes"]:
                continue
            response = call["response"]
            if "submit" not in call["operation"]:
                answer = call.get("error") or response.get("code") or "success"
                checker.statistics[f"reads from a full disk: {answer}"] += 1
            elif record["has_all_nodes"]:
                states = [item.get("state") for item in response.get("results", [response])]
                check = "Full disk: no node accepts a transaction"
                checker.expect_true(check, "accepted" not in states, call, states=states)


def check_webhook_sequence(checker: "Checker", messages: list[Json]) -> dict[str, Json]:
    """Check signatures and repeats, and return the distinct messages with events, by id."""
    first_messages: dict[str, Json] = {}
    max_height = 0
    for message in messages:
        checker.expect_true(
            "Webhooks: the signature is valid", message["is_signed"], record=message
        )
        if message["message_type"] == "account.events":
            first = first_messages.setdefault(message["id"], message)
            checker.statistics["repeated webhook messages"] += first is not message
            checker.expect_equal("Webhooks: an id has one content", message, first, None, "message")
            is_current, max_height = (
                message["height"] >= max_height,
                max(max_height, message["height"]),
            )
            checker.expect_true("Webhooks: at most one block repeats", is_current, record=message)
    return first_messages


def check_webhooks(checker: "Checker") -> None:
    relays, messages = select_records(checker, "webhook_relay"), select_records(checker, "webhook")
    if not relays:
        return
    for relay in relays:
        checker.expect_true(
            "Webhooks: the relay keeps running", relay["exit_status"] is None, **relay
        )
    first_height, next_height = relays[0]["first_height"], relays[-1]["next_height"]
    if (kept_height := checker.settings.get("kept_height")) and messages:
        actual = messages[0]["message_type"], messages[0]["height"]
        check = "Webhooks: a restart is announced first"
        checker.expect_equal(check, actual, ("chain.restarted", kept_height), None, "message")
        first_height = min(first_height, kept_height + 1)
    checker.statistics["blocks delivered as webhooks"] = max(0, next_height - first_height)
    delivered: dict[tuple[str, int], list[list[str]]] = defaultdict(list)
    for message in check_webhook_sequence(checker, messages).values():
        delivered[message["account"], message["height"]] += message["events"]
    expected: dict[tuple[str, int], list[list[str]]] = defaultdict(list)
    for event in checker.chain.shard_events[relays[0]["shard"]]:
        if first_height <= (height := event["height"]) <= next_height:
            balance = event.get("balance") if checker.chain.has_records(height) else None
            expected[event["account"], height].append([event["kind"], event["id"][32:48], balance])
    for key in delivered.keys() | expected.keys():
        # The block at the cursor may be incomplete.
        events = expected[key][: len(delivered[key]) if key[1] == next_height else None]
        if key[1] <= checker.chain.last_height:
            checker.expect_equal(
                "Webhooks: events equal the chain", delivered[key], events, None, key
            )


def check_payouts(checker: "Checker") -> None:
    payment_counts = Counter(
        reference
        for execution in checker.chain.executions.values()
        if (reference := execution.transaction["operation"].get("reference", "")).startswith(
            "payout-"
        )
        and execution.result == "transferred"
    )
    for reference, count in payment_counts.items():
        checker.expect_equal("Payouts: a row is paid at most once", count, 1, None, reference)
    for record in select_records(checker, "payout"):
        checker.statistics[f"payout runs with exit status {record['exit_status']}"] += 1
        if record["exit_status"] == 0:
            references = {f"{record['name']} row {index}" for index in range(record["row_count"])}
            unpaid = references - payment_counts.keys()
            checker.expect_true("Payouts: exit status 0 means paid", not unpaid, unpaid=unpaid)


def check_services(checker: "Checker") -> None:
    for check in (check_tokens, check_full_disks, check_webhooks, check_payouts):
        check(checker)
