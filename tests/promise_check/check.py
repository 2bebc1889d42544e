#!/usr/bin/env python3
"""Check a history from record.py against docs/promises.md and the promises of docs/api.md.

Prints the number of evaluations of each check, then the violations. Exit status: 0 (pass) or 1.
"""

import argparse
import bisect
import itertools
import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

from chain_model import AccountModel, ChainModel
from history_proofs import AccountPageReader, verify_time_proof
from ledger_format import (
    MAX_CREATION_LEAD_MS,
    Decoder,
    Json,
    PaymentKey,
    ProofError,
    ProofVerifier,
    get_creation_time_ms,
    get_payment_key,
    get_result,
    get_transaction_hash,
    list_paid_legs,
    list_signatures,
    list_signing_accounts,
    read_account,
    require_equal,
)
from operation_model import Status
from service_checks import check_services

EXECUTED_STATES = ("debited", "credited", "applied", "declined")
OPENING_DELAY_BLOCKS = 2
RECORD_FILES = [
    f"{name}.jsonl" for name in ("settings", "chain", "sdk", "webhooks", "payouts", "faults")
]
FINAL_STATES = ("credited", "applied", "declined", "expired")
# The status, disposition and retryability of each code that a request of the recorder may get.
ERROR_TABLE = {
    "invalid_transaction": (422, "rejected", False),
    "expired": (422, "rejected", False),
    "nonce_used": (409, "rejected", False),
    "payment_conflict": (409, "rejected", False),
    "payment_expired": (422, "rejected", False),
    "payment_too_early": (422, "not_accepted", True),
    "invalid_signature": (422, "not_accepted", False),
    "unknown_sender": (422, "not_accepted", False),
    "account_frozen": (409, "not_accepted", False),
    "not_permitted": (422, "not_accepted", False),
    "unauthenticated": (401, "not_accepted", False),
    "forbidden": (403, "not_accepted", False),
    "sequence_used": (409, "unknown", False),
    "sequence_ahead": (409, "not_accepted", True),
    "expiry_too_far": (422, "not_accepted", True),
    "congested": (429, "not_accepted", True),
    "overloaded": (429, "not_accepted", True),
    "node_behind": (503, "not_accepted", True),
    "shard_unavailable": (503, "unknown", True),
    "history_unavailable": (503, "unknown", True),
    "not_retained": (410, "unknown", False),
    "account_not_found": (404, "not_accepted", False),
    "chunk_omitted": (404, "not_accepted", False),
    "request_timeout": (408, "not_accepted", True),
}


def load_history(path: Path) -> list[Json]:
    """Load `path`, and the other records of its run from the same directory."""
    records = []
    for file in (path, *map(path.with_name, RECORD_FILES)):
        if file.exists() or file == path:
            with file.open() as lines:
                records += [json.loads(line) for line in lines if line.endswith("\n")]
    return records


def iterate_statuses(call: Json) -> Iterator[tuple[str, Json]]:
    """Yield each transaction id of `call` with its status or problem, which is {} after a transport
    error.
    """
    response = call["response"]
    items = response.get("results") or response.get("statuses")
    if items is None:
        yield from ((transaction_id, response) for transaction_id in call.get("ids", []))
        return
    for transaction_id, item in zip(call["ids"], items, strict=True):
        yield transaction_id, item.get("error") or {"height": response.get("height")} | item


def iterate_payment_statuses(call: Json) -> Iterator[tuple[PaymentKey, Json]]:
    """Yield each payment of a look-up with its status, which has no proof, or with the problem."""
    response, keys = call["response"], call.get("payments", [])
    for (sender, payment_id), item in zip(
        keys, response.get("payments") or [response] * len(keys), strict=True
    ):
        yield (sender, payment_id), {"height": response.get("height")} | item | {"proof": None}


def build_statement_entry(event: Json) -> Json:
    transaction, leg = event["transaction"], event["terms"]
    operation = transaction["operation"]
    entry = {name: event[name] for name in ("height", "id", "balance")} | {
        "direction": "credit" if event["kind"] in ("credit", "released") else "debit",
        "counterparty": leg["from" if event["kind"] == "credit" else "to"],
        "currency": leg["currency"],
        "amount": leg["amount"],
        "reference": operation.get("hold", operation)["reference"],
    }
    if leg["leg"] is not None:
        entry["leg"] = leg["leg"]
    if operation["type"] in ("hold", "settle", "release"):
        entry["hold_id"] = operation.get("hold", event)["id"]
        entry["hold_effect"] = {"reserved": "reserve", "released": "release"}.get(
            event["kind"], "capture"
        )
    return entry | {name: transaction[name] for name in transaction.keys() & {"payment_id"}}


def build_stream_event(event: Json, has_balance: bool) -> Json:
    terms = {
        name: event["transaction"][name]
        for name in event["transaction"].keys() & {"from", "operation", "payment_id"}
    }
    if has_balance and "balance" in event:
        terms["balance"] = event["balance"]
    return {name: event[name] for name in ("height", "kind", "account", "id")} | terms


@dataclass
class Outcome:
    """The first reported value of each attribute of a transaction's execution."""

    pending_through: int
    debited_through: int = 0
    is_rejected: bool = False
    result: str | None = None  # "transferred", a decline reason, or the id of the opened account.
    debit_height: int = 0
    credit_height: int = 0
    chunk_index: int | None = None


class Checker:
    def __init__(self, records: list[Json]) -> None:
        self.records = records
        self.calls = sorted(
            (record for record in records if record["type"] == "call"), key=lambda call: call["end"]
        )
        self.transactions = {
            record["id"]: record for record in records if record["type"] == "transaction"
        }
        self.phase_times = {
            record["name"]: record["time"] for record in records if record["type"] == "phase"
        }
        self.tracebacks = [
            record["traceback"] for record in records if record["type"] == "exception"
        ]
        self.spends = [record for record in records if record["type"] == "spend"]
        self.trial_balances = [record for record in records if record["type"] == "trial_balance"]
        genesis = next((call["response"] for call in self.select_successful_calls("genesis")), None)
        if genesis is None:
            sys.exit("FAIL: the history has no genesis response")
        self.check_counts: Counter[str] = Counter()
        self.statistics: Counter[str] = Counter()
        self.violations: dict[str, list[str]] = defaultdict(list)
        self.settings = next((record for record in records if record["type"] == "settings"), {})
        self.signers = {
            record["signature"]: record["public_key"]
            for record in records
            if record["type"] == "signature"
        }
        self.key_generations = {
            record["signature"]: record["key_generation"]
            for record in records
            if record["type"] == "signature" and "key_generation" in record
        }
        self.chain = ChainModel(genesis, records, self.expect_true, self.statistics)
        self.currencies = [currency["code"] for currency in self.chain.currencies]
        self.max_expiry_blocks = genesis["parameters"]["max_expiry_blocks"]
        self.verifier = ProofVerifier(
            genesis, self.chain.epoch_stakes, self.chain.currencies, self.chain.currency_heights
        )
        self.statuses = [(call, *item) for call in self.calls for item in iterate_statuses(call)]
        self.payment_statuses = [
            (call, *item) for call in self.calls for item in iterate_payment_statuses(call)
        ]
        self.first_transactions: dict[
            PaymentKey, Json
        ] = {}  # The transaction that used each payment id.
        self.blocks = self.chain.blocks
        self.chain_id = ""
        self.end_times = [call["end"] for call in self.calls]
        heights = (call["response"].get("height") or 0 for call in self.calls)
        self.max_heights = [
            0,
            *itertools.accumulate(heights, max),
        ]  # Element i covers the first i calls.
        self.outcomes = {
            key: Outcome(value["signed_height"]) for key, value in self.transactions.items()
        }
        self.accounts: dict[
            str, AccountModel
        ] = {}  # The funded and the forwarding accounts of the recorder.

    def select_successful_calls(self, operation: str) -> Iterator[Json]:
        return (
            call for call in self.calls if call["operation"] == operation and call["status"] == 200
        )

    def expect_true(
        self, check: str, condition: object, call: Json | None = None, **details: object
    ) -> None:
        self.check_counts[check] += 1
        if not condition:
            message = ", ".join(f"{name}={value}" for name, value in details.items())
            if call:
                start, end = (call[key] - self.phase_times["setup"] for key in ("start", "end"))
                message += f" [{call['operation']} {call['query']} on node {call['node']}, "
                message += f"{start:.3f}-{end:.3f} s]"
            self.violations[check].append(message)

    def expect_equal(
        self, check: str, actual: object, expected: object, call: Json | None, subject: object
    ) -> None:
        self.expect_true(
            check, actual == expected, call, subject=subject, actual=actual, expected=expected
        )

    @contextmanager
    def expect_valid_proof(self, check: str, call: Json) -> Iterator[None]:
        error = None
        try:
            yield
        except (ProofError, LookupError, TypeError, ValueError) as exception:
            error = repr(exception)
        self.expect_true(check, error is None, call, error=error)

    def has_only_transfers(self, account_id: str) -> bool:
        """Return whether AccountPageReader can decode every transaction of `account_id`."""
        account = self.chain.find_account(account_id)
        types = {
            event["transaction"]["operation"]["type"]
            for event in (account.events if account else [])
        }
        return types <= {"transfer", "open_account", "rotate_key"}

    def check_proofs(self) -> None:
        for call in self.calls:
            response = call["response"].get("first_transaction") or call["response"]
            if call["operation"] == "head" and call["status"] == 200:
                self.chain_id = response["chain_id"]
                with self.expect_valid_proof("P1 head matches its header", call):
                    header = self.verifier.verify_header(response)
                    stated = response["height"], response["hash"], response["timestamp_ms"]
                    require_equal(
                        "head", stated, (header.height, header.hash.hex(), header.timestamp_ms)
                    )
            elif "proof" not in call["query"]:
                continue
            elif "payments" in call:
                self.check_lookup_proofs(call)
            elif "public_key" in response or response.get("code") == "account_not_found":
                with self.expect_valid_proof("P5 account proof", call):
                    self.verifier.verify_account(call["account"], response, call.get("known_inbox"))
                    history = response["proof"].get("history")
                    if history and self.has_only_transfers(call["account"]):
                        page = AccountPageReader(
                            self.verifier, self.chain_id, call["account"], history
                        ).read_page()
                        balances = {
                            code: str(page.closing_balances[code]) for code in response["balances"]
                        }
                        require_equal(
                            "past balances",
                            (response["height"], response["balances"]),
                            (page.to_height, balances),
                        )
            elif response.get("state") in EXECUTED_STATES:
                with self.expect_valid_proof("P1 outcome proof", call):
                    self.verifier.verify_outcome(self.transactions[response["id"]], response)

    def check_lookup_proofs(self, call: Json) -> None:
        response, statuses = call["response"], dict(iterate_payment_statuses(call))
        states = {key: status.get("state", "") for key, status in statuses.items()}
        if executed := [
            status for status in statuses.values() if status.get("state") in EXECUTED_STATES
        ]:
            with self.expect_valid_proof("Payment ids: proof of use", call):
                pairs = [(self.transactions[status["id"]], status) for status in executed]
                self.verifier.verify_executed_payments(self.chain_id, pairs, response["proof"])
        if {"pending", "expired"} & set(states.values()):
            with self.expect_valid_proof("Payment ids: absence proof", call):
                self.verifier.verify_unused_payments(states, response["height"], response["proof"])

    def get_timestamp_ms(self, height: int) -> int | None:
        """Return None for an unrecorded block, which check_completeness reports."""
        return int(self.blocks[height]["timestamp_ms"]) if height in self.blocks else None

    def check_timestamp(self, item: Json, height: int, call: Json) -> None:
        """The API may omit `timestamp_ms` if the block is unavailable."""
        if item.get("timestamp_ms") is None:
            self.statistics[f"items without timestamp_ms: {call['operation']}"] += 1
        elif expected := self.get_timestamp_ms(height):
            self.expect_equal(
                "Timestamps: item has its block's time",
                item["timestamp_ms"],
                expected,
                call,
                height,
            )

    def check_chain(self) -> None:
        blocks = [call["response"] for call in self.select_successful_calls("block")] + list(
            self.blocks.values()
        )
        headers = [
            (block["height"], block["hash"], block["parent_hash"], block["shards_root"])
            for block in blocks
        ]
        for header in self.verifier.headers.values():
            headers.append(
                (
                    header.height,
                    header.hash.hex(),
                    header.parent_hash.hex(),
                    header.shards_root.hex(),
                )
            )
        hashes: dict[int, set[str]] = defaultdict(set)
        roots: dict[int, set[str]] = defaultdict(set)
        for height, block_hash, parent_hash, shards_root in headers:
            hashes[height].add(block_hash)
            hashes[height - 1].add(parent_hash)
            roots[height].add(shards_root)
        for height in sorted(hashes):
            is_unique = len(hashes[height]) == 1 and len(roots[height]) <= 1
            self.expect_true(
                "P1 one hash per height", is_unique, height=height, hashes=hashes[height]
            )
        for header in self.verifier.headers.values():
            if stated := self.get_timestamp_ms(header.height):
                self.expect_equal(
                    "Timestamps: block matches its header",
                    stated,
                    header.timestamp_ms,
                    None,
                    header,
                )
        for header in self.verifier.headers.values():
            if header.height in self.blocks:
                self.expect_equal(
                    "Epochs: header has its block's epoch",
                    header.epoch,
                    self.blocks[header.height]["epoch"],
                    None,
                    header.height,
                )
        for height, block in self.blocks.items():
            is_ordered = (self.get_timestamp_ms(height - 1) or 0) <= block["timestamp_ms"]
            self.expect_true("Timestamps: never decrease", is_ordered, height=height)
        for block in blocks:
            for chunk in block.get("chunks", []):
                self.check_endorsements(block["height"], chunk)

    def check_endorsements(self, height: int, chunk: Json) -> None:
        """Check the seats and signers that the block's JSON declares. The draw is not repeated."""
        seats, seat_count, signers = dict(chunk["seats"]), chunk["seat_count"], chunk["signers"]
        signed_count = sum(seats.get(signer, 0) for signer in set(signers))
        is_consistent = sum(seats.values()) == seat_count and len(
            set(signers) & seats.keys()
        ) == len(signers)
        is_valid = (
            is_consistent
            and signed_count >= chunk["quorum"]
            and 3 * chunk["quorum"] > 2 * seat_count
        )
        details: Json = {"height": height, "signed_count": signed_count, "chunk": chunk}
        self.expect_true("P2 signers hold over 2/3 of the seats", is_valid, **details)

    def get_required_height(self, call: Json) -> int:
        """Return `min_height`, or else the greatest height of any response that ended before `call`
        started.
        """
        return int(
            call["query"].get("min_height")
            or self.max_heights[bisect.bisect_left(self.end_times, call["start"])]
        )

    def get_latest_height(self, call: Json) -> int:
        """Return the greatest height of any response through the end of `call`."""
        return self.max_heights[bisect.bisect_right(self.end_times, call["end"])]

    def check_heights(self) -> None:
        for call in self.calls:
            height, query = call["response"].get("height"), call["query"]
            if height is None:
                continue
            if exact_height := query.get("height") or call.get("height"):
                self.expect_equal("P5 exact height", height, exact_height, call, "height")
            elif "min_height" in query:
                self.expect_true(
                    "P5 height >= min_height", height >= query["min_height"], call, height=height
                )
            elif call["operation"] not in ("events", "chunk"):
                minimum = self.get_required_height(call)
                self.expect_true(
                    "P5 real-time height order",
                    height >= minimum,
                    call,
                    height=height,
                    minimum=minimum,
                )

    def iterate_attributed_statuses(self) -> Iterator[tuple[Json, str, Json]]:
        """Yield each status with the id of the transaction that it describes, which for a repeat is
        the first one.
        """
        named_statuses: list[tuple[Json, PaymentKey, Json]] = []
        for call, transaction_id, status in self.statuses:
            transaction = self.transactions[transaction_id]
            if first_status := status.get("first_transaction"):
                named_statuses.append((call, get_payment_key(transaction), first_status))
            if (
                not self.is_payment_submission(call, transaction)
                or status.get("state") not in EXECUTED_STATES
            ):
                yield call, transaction_id, status
            elif (
                call["operation"] == "submit"
            ):  # An item of a batch does not name the first transaction.
                named_statuses.append((call, get_payment_key(transaction), status))
        named_statuses += (
            item for item in self.payment_statuses if item[2].get("state") in EXECUTED_STATES
        )
        for call, key, status in named_statuses:
            named = self.transactions.get(status.get("id"), {})
            is_named_correctly = (named.get("from"), named.get("payment_id")) == key
            self.expect_true(
                "Payment ids: named transaction has the id",
                is_named_correctly,
                call,
                key=key,
                named=named,
            )
            if is_named_correctly:
                yield call, named["id"], status

    @staticmethod
    def is_payment_submission(call: Json, transaction: Json) -> bool:
        return "submit" in call["operation"] and "payment_id" in transaction

    def merge_outcomes(self) -> None:
        for call, transaction_id, status in self.iterate_attributed_statuses():
            outcome, state = self.outcomes[transaction_id], status.get("state")
            if state == "expired" or status.get("disposition") == "rejected":
                outcome.is_rejected = True
            elif state == "pending":
                outcome.pending_through = max(outcome.pending_through, status["height"])
            elif state in EXECUTED_STATES:
                result, transaction = get_result(status), self.transactions[transaction_id]
                terms = {
                    name: status[name] for name in ("operation", "payment_id") if status.get(name)
                }
                signed_terms = {name: transaction.get(name) for name in terms}
                self.expect_equal(
                    "P6 reported terms are the signed ones",
                    terms,
                    signed_terms,
                    call,
                    transaction_id,
                )
                self.check_timestamp(status, status["debit_height"], call)
                reported = {"result": result, "debit_height": status["debit_height"]}
                is_consistent = (
                    state == "declined"
                    if status.get("decline_reason")
                    else (state != "applied") == bool(list_paid_legs(transaction))
                )
                self.expect_true(
                    "P1 state matches the operation",
                    is_consistent,
                    call,
                    id=transaction_id,
                    state=state,
                )
                if state == "debited":
                    outcome.debited_through = max(outcome.debited_through, status["height"])
                if state == "credited":
                    reported["credit_height"] = status["credit_height"]
                if status.get("proof"):
                    reported["chunk_index"] = status["proof"]["index"]
                outcome.result = outcome.result or result
                outcome.debit_height = outcome.debit_height or status["debit_height"]
                outcome.credit_height = outcome.credit_height or reported.get("credit_height", 0)
                if outcome.chunk_index is None:
                    outcome.chunk_index = reported.get("chunk_index")
                expected = {name: getattr(outcome, name) for name in reported}
                self.expect_equal(
                    "P1 outcome never changes", reported, expected, call, transaction_id
                )
                is_final = (
                    max(status["debit_height"], status.get("credit_height") or 0)
                    <= status["height"]
                )
                self.expect_true(
                    "P1 outcome is at a finalized height", is_final, call, id=transaction_id
                )

    def is_authorized(
        self, signatures: list[tuple[str, str]], required_keys: dict[str, Json | None]
    ) -> bool:
        for account_id, keys in required_keys.items():
            signers = {self.signers.get(item) for other, item in signatures if other == account_id}
            if keys and (len(signers) != keys["threshold"] or signers - set(keys["public_keys"])):
                return False
            if keys and any(
                self.key_generations.get(item, keys["key_generation"]) != keys["key_generation"]
                for other, item in signatures
                if other == account_id
            ):
                return False
        return True

    def compare_outcomes_with_chain(self) -> None:
        """Compare what clients were told with the chain record, then complete the outcomes from
        that record.
        """
        for transaction_id, outcome in self.outcomes.items():
            execution = self.chain.executions.get(transaction_id)
            if outcome.result and outcome.debit_height <= self.chain.last_height:
                actual = (
                    outcome.result,
                    outcome.debit_height,
                    outcome.credit_height,
                    outcome.chunk_index,
                )
                expected = execution and (
                    execution.result,
                    execution.debit_height,
                    outcome.credit_height and execution.credit_height,
                    None if outcome.chunk_index is None else execution.chunk_index,
                )
                self.expect_equal(
                    "P1 reported outcome is in the chain", actual, expected, None, transaction_id
                )
            if execution:
                outcome.result, outcome.debit_height = (
                    outcome.result or execution.result,
                    outcome.debit_height or execution.debit_height,
                )
                outcome.credit_height = outcome.credit_height or execution.credit_height
                signatures = list_signatures(execution.transaction)
                self.expect_true(
                    "Keys: executed signatures are a threshold of the current keys",
                    self.is_authorized(signatures, execution.required_keys),
                    id=transaction_id,
                    required_keys=execution.required_keys,
                )
                if (
                    self.transactions[transaction_id]["operation"]["type"] == "open_account"
                    and "nonce" in execution.transaction
                ):
                    self.accounts[execution.result] = self.chain.accounts[execution.result]

    def check_outcomes(self) -> None:
        possibly_accepted_ids = {
            transaction_id
            for call, transaction_id, status in self.statuses
            if "submit" in call["operation"]
            and call["is_sent"]
            and status.get("disposition") != "not_accepted"
        }
        ids_by_nonce: dict[tuple[str, str], list[str]] = defaultdict(list)
        for transaction_id, outcome in self.outcomes.items():
            transaction, is_executed = self.transactions[transaction_id], outcome.result is not None
            details: Json = {"id": transaction_id, "outcome": outcome}
            if "nonce" in transaction:
                ids_by_nonce[transaction["from"], transaction["nonce"]].append(transaction_id)
            if transaction["operation"]["type"] == "transfer":
                result = outcome.result or (
                    "rejected or expired" if outcome.is_rejected else "unresolved"
                )
                self.statistics[f"transfers: {result}"] += 1
            if outcome.is_rejected:
                self.expect_true(
                    "P6 rejected or expired never executes", not is_executed, **details
                )
            if transaction_id not in possibly_accepted_ids:
                self.expect_true("P6 not accepted never executes", not is_executed, **details)
            is_pending_late = outcome.pending_through > transaction["expiry_height"]
            self.expect_true("P5 not pending after the expiry", not is_pending_late, **details)
            if is_executed:
                height = outcome.debit_height
                self.expect_true(
                    "P6 executes by its expiry", height <= transaction["expiry_height"], **details
                )
                self.expect_true(
                    "P1 not pending after the debit", outcome.pending_through < height, **details
                )
            if outcome.credit_height:
                is_ordered = outcome.debited_through < outcome.credit_height
                self.expect_true("P1 not debited after the credit", is_ordered, **details)
        for ids in ids_by_nonce.values():
            if len(ids) > 1:
                executed_ids = [key for key in ids if self.outcomes[key].result]
                self.expect_true(
                    "P4 one execution per contested nonce", len(executed_ids) <= 1, ids=executed_ids
                )

    def check_payment_executions(self) -> None:
        ids_by_payment: dict[PaymentKey, list[str]] = defaultdict(list)
        for transaction_id, transaction in self.transactions.items():
            if "payment_id" in transaction:
                ids_by_payment[get_payment_key(transaction)].append(transaction_id)
        for key, ids in ids_by_payment.items():
            executed_ids = [
                transaction_id for transaction_id in ids if self.outcomes[transaction_id].result
            ]
            self.statistics[
                f"payment ids with {'several transactions' if len(ids) > 1 else 'one transaction'}"
            ] += 1
            self.expect_true(
                "Payment ids: at most one execution",
                len(executed_ids) <= 1,
                key=key,
                ids=executed_ids,
            )
            for transaction_id in executed_ids:
                self.first_transactions[key] = self.transactions[transaction_id]

    def is_used_by(self, key: PaymentKey, height: int) -> bool:
        first = self.first_transactions.get(key)
        return first is not None and self.outcomes[first["id"]].debit_height <= height

    def check_expired_payment(self, call: Json, key: PaymentKey, height: int) -> None:
        first = self.first_transactions.get(key)
        self.expect_true(
            "Payment ids: expired id never executes", first is None, call, key=key, first=first
        )
        if timestamp_ms := self.get_timestamp_ms(height):
            has_ended = self.verifier.has_window_ended(key[1], timestamp_ms)
            self.expect_true(
                "Payment ids: expired only after its window",
                has_ended,
                call,
                key=key,
                height=height,
            )

    def check_payment_submissions(self) -> None:
        """Check the table in "Payment ids" of docs/api.md."""
        for call, transaction_id, status in self.statuses:
            transaction, answer = (
                self.transactions[transaction_id],
                status.get("state") or status.get("code"),
            )
            if not self.is_payment_submission(call, transaction):
                continue
            key, height = get_payment_key(transaction), status.get("height") or 0
            first = self.first_transactions.get(key)
            outcome = self.outcomes[first["id"]] if first else None
            details = {
                "id": transaction_id,
                "key": key,
                "status": status | {"proof": None},
                "first_outcome": outcome,
            }
            self.statistics[f"payment submissions: {answer or 'transport error'}"] += 1
            # Without the resolution phase, the history may lack the transaction that used the id.
            if first is None and "complete" not in self.phase_times:
                continue
            has_equal_terms = first is not None and first["operation"] == transaction["operation"]
            if answer in EXECUTED_STATES:
                is_equal = outcome and (outcome.result, outcome.debit_height) == (
                    get_result(status),
                    status["debit_height"],
                )
                if outcome and outcome.credit_height and answer == "credited":
                    is_equal = (
                        is_equal and outcome.credit_height == status["credit_height"] <= height
                    )
                elif outcome and outcome.credit_height:
                    is_equal = is_equal and height < outcome.credit_height
                self.expect_true(
                    "Payment ids: repeat has the first outcome", is_equal, call, **details
                )
                self.expect_true(
                    "Payment ids: other terms never succeed", has_equal_terms, call, **details
                )
                self.statistics["repeats answered with another transaction"] += (
                    bool(first) and first is not transaction
                )
            elif answer == "payment_conflict":
                is_justified = self.is_used_by(key, height or sys.maxsize) and not has_equal_terms
                is_justified = is_justified and (
                    call["operation"] != "submit" or "first_transaction" in status
                )
                self.expect_true(
                    "Payment ids: conflict is justified", is_justified, call, **details
                )
            elif answer == "payment_expired":
                self.check_expired_payment(call, key, height)
            elif answer in ("accepted", "pending", "expired"):
                # An accepted item of a batch does not describe the batch's height.
                known_height = (
                    call["query"].get("min_height", 0) if answer == "accepted" else height
                )
                is_unused = not self.is_used_by(key, known_height)
                self.expect_true(
                    "Payment ids: used id is not treated as new", is_unused, call, **details
                )

    def check_payment_lookups(self) -> None:
        for call, key, status in self.payment_statuses:
            answer = status.get("state") or status.get("code") or "transport error"
            self.statistics[f"payment look-ups: {answer}"] += 1
            if answer == "pending":
                is_unused = not self.is_used_by(key, status["height"])
                if timestamp_ms := self.get_timestamp_ms(status["height"]):
                    has_ended = self.verifier.has_window_ended(key[1], timestamp_ms)
                    self.expect_true(
                        "Payment ids: not pending after its window",
                        not has_ended or key in self.first_transactions,
                        call,
                        key=key,
                    )
                self.expect_true(
                    "Payment ids: pending id is unused", is_unused, call, key=key, status=status
                )
            elif answer == "expired":
                self.check_expired_payment(call, key, status["height"])
            elif answer == "not_retained" and self.is_used_by(
                key, call["query"].get("min_height", 0)
            ):
                self.statistics["payment look-ups: not_retained for a used id"] += 1

    def check_credit_visibility(self) -> None:
        """Check what a client saw directly after `credited`. These checks do not use the model."""
        for spend in self.spends:
            if (result := self.outcomes[spend["id"]].result) and result != "unknown_recipient":
                self.expect_equal("Credits: spendable at once", result, "transferred", None, spend)
        for call in self.calls:
            if "credit_id" not in call or call["status"] != 200:
                continue
            credit_id, response = call["credit_id"], call["response"]
            operation, height = (
                self.transactions[credit_id]["operation"],
                self.outcomes[credit_id].credit_height,
            )
            if call["operation"] == "account":
                is_included = int(response["balances"][operation["currency"]]) >= int(
                    operation["amount"]
                )
                self.expect_true(
                    "Credits: in the proved balance at credit_height",
                    is_included,
                    call,
                    id=credit_id,
                )
                continue
            is_statement = call["operation"] == "statement"
            if (
                not response.get("next_cursor")
                if is_statement
                else response.get("height", 0) >= height
            ):
                items = response["entries" if is_statement else "events"]
                heights = [item["height"] for item in items if item["id"] == credit_id]
                check = f"Credits: in the {call['operation']} at credit_height"
                self.expect_equal(check, heights, [height], call, credit_id)

    def iterate_transfers(self) -> Iterator[tuple[Json, Json, Outcome]]:
        for transaction_id, transaction in self.transactions.items():
            if transaction["operation"]["type"] == "transfer":
                yield transaction, transaction["operation"], self.outcomes[transaction_id]

    def iterate_problems(self) -> Iterator[tuple[Json, int | None, Json]]:
        """Yield each problem with its call, and with the index of its item in a submission."""
        for call in self.calls:
            response = call["response"]
            if "code" in response:
                yield call, 0 if call["operation"] == "submit" else None, response
            if "problem" in response:
                yield call, None, response["problem"]
            for index, item in enumerate(response.get("results", [])):
                if "error" in item:
                    yield call, index, item["error"]

    def check_error_form(self, call: Json, index: int | None, problem: Json) -> None:
        code = problem["code"]
        self.expect_true(
            "P6 error is retryable or justified", code in ERROR_TABLE, call, problem=problem
        )
        if code not in ERROR_TABLE:
            return
        status, disposition, is_retryable = ERROR_TABLE[code]
        is_proposal = code == "expired" and "sequence" in self.transactions[call["ids"][index or 0]]
        if is_proposal and problem["disposition"] == "unknown":
            disposition = "unknown"  # The approvals may have executed under another expiry height.
        dispositions = (disposition, "unknown") if disposition == "not_accepted" else (disposition,)
        is_correct = problem["status"] == status and problem["disposition"] in dispositions
        is_correct = is_correct and (
            problem["retryable"] == is_retryable or code == "payment_too_early"
        )
        if problem is call["response"] and "headers" in call:
            is_correct = (
                is_correct
                and call["status"] == status
                and call["headers"]["Content-Type"] == "application/problem+json"
            )
            is_correct = is_correct and bool(call["headers"]["Retry-After"]) == problem["retryable"]
        if "missing_heights" in problem:
            self.expect_true(
                "Errors: only not_retained has missing_heights",
                code == "not_retained",
                call,
                problem=problem,
            )
        self.expect_true(
            "Errors: match the table",
            is_correct,
            call,
            problem=problem,
            headers=call.get("headers"),
        )

    def find_required_height(self, call: Json) -> int:
        """Return a lower bound of the heights whose history `call` needs."""
        query, first_height = call["query"], sys.maxsize
        if call["operation"] in ("statement", "events"):
            if "cursor" in query and query.get("order") != "descending":
                return int(query["cursor"].partition("-")[0])
            if "from_time_ms" in query:
                return sum(
                    block["timestamp_ms"] < query["from_time_ms"] for block in self.blocks.values()
                )
            return int(query.get("from_height", 1)) - 1
        for transaction_id in call.get("ids", []):
            first_height = min(
                first_height,
                self.transactions[transaction_id]["expiry_height"] - self.max_expiry_blocks,
            )
            if execution := self.chain.executions.get(transaction_id):
                first_height = execution.debit_height if len(call["ids"]) == 1 else first_height
        if "payments" in call or any(
            "payment_id" in self.transactions[key]
            for key in call.get("ids", [])
            if "submit" in call["operation"]
        ):
            keys = call.get("payments") or [
                get_payment_key(self.transactions[key])
                for key in call["ids"]
                if "payment_id" in self.transactions[key]
            ]
            ids = [self.chain.payments.get(tuple(key)) for key in keys]
            first_height = min(
                [
                    first_height,
                    *(self.chain.executions[key].debit_height if key else 0 for key in ids),
                ]
            )
        return int(query.get("height") or call.get("height") or first_height)

    def check_not_retained(self, call: Json, problem: Json) -> None:
        """Without a retention and without lost history, a replica has every height. An archive has
        them anyway.
        """
        if self.settings.get("has_lost_history"):
            return
        head_height = self.get_latest_height(call)
        is_pruned = self.find_required_height(call) < head_height + 3 - (
            self.settings.get("retention_blocks") or sys.maxsize
        )
        self.expect_true(
            "Errors: not_retained only outside the retention window",
            is_pruned,
            call,
            problem=problem,
            head_height=head_height,
        )
        if is_pruned and self.settings.get("has_archive"):
            role = (
                "an observer" if call["node"] >= self.settings["validator_count"] else "a validator"
            )
            self.expect_true(
                f"Errors: {role} gives no not_retained beside an archive",
                False,
                call,
                problem=problem,
            )

    def check_refusal(self, call: Json, index: int, problem: Json) -> None:
        """Check that the cause which a refusal names is true."""
        transaction_id, code = call["ids"][index], problem["code"]
        transaction, height = (
            self.transactions[transaction_id],
            problem.get("height") or call["response"].get("height") or 0,
        )
        account, details = (
            self.chain.find_account(transaction["from"]),
            {"id": transaction_id, "problem": problem},
        )
        if height > self.chain.last_height:
            return
        if code == "nonce_used":
            use, gap_height = (
                account.nonce_uses.get(nonce := int(transaction["nonce"])),
                account.get_gap_height(nonce, height),
            )
            # A chunk that executes at `height` evaluates the gap at `height + 2`, and may move the
            # floor over it.
            heights = (
                use.execution_height + 1
                for use in account.nonce_uses.values()
                if use.debit_height <= height
            )
            is_closed = gap_height is not None and gap_height + self.max_expiry_blocks <= max(
                height, *heights
            )
            self.statistics["nonce_used for a closed gap"] += is_closed and not use
            self.expect_true(
                "P6 nonce_used is justified",
                is_closed or (use and use.debit_height <= height),
                call,
                **details,
            )
        elif code == "invalid_signature":
            required_keys = {
                account_id: self.chain.find_account(account_id).get_key_set(height)
                for account_id in list_signing_accounts(transaction)
            }
            is_wrong_key = not self.is_authorized(call["signatures"][index], required_keys)
            is_current = (
                height >= self.max_heights[bisect.bisect_left(self.end_times, call["start"])]
            )
            self.expect_true(
                "Keys: invalid_signature is justified", is_wrong_key and is_current, call, **details
            )
        elif code == "account_frozen":
            is_frozen = account.get_status(height).is_frozen
            self.expect_true("Freezes: account_frozen is justified", is_frozen, call, **details)
        elif code == "not_permitted":
            # The refusal may name no height. The next chunk may have other controllers.
            heights = (
                [height, height + 1]
                if height
                else range(self.get_required_height(call), self.get_latest_height(call) + 3)
            )
            is_justified = "hold" in transaction["operation"] or not all(
                self.chain.operations.is_change_permitted(transaction, other) for other in heights
            )
            self.expect_true("Freezes: not_permitted is justified", is_justified, call, **details)
        elif code == "sequence_used":
            is_used = account.get_status(height).sequence > transaction["sequence"]
            self.expect_true("Keys: sequence_used is justified", is_used, call, **details)
        elif code == "unknown_sender":
            self.expect_true(
                "Errors: unknown_sender is justified",
                not account or account.opened_height > height,
                call,
                **details,
            )
        elif code == "invalid_transaction":
            self.expect_true(
                "Errors: invalid_transaction is justified",
                transaction["operation"].get("amount") == "0",
                call,
                **details,
            )
        elif code == "payment_too_early":
            lead_ms = get_creation_time_ms(transaction["payment_id"]) - MAX_CREATION_LEAD_MS
            first_height = max(1, call["query"].get("min_height", 1) - 2)
            self.expect_true(
                "Errors: payment_too_early is justified",
                lead_ms > self.get_timestamp_ms(min(first_height, self.chain.last_height)),
                call,
                **details,
            )
            if not problem["retryable"]:
                self.expect_true(
                    "Errors: a final payment_too_early never executes",
                    transaction_id not in self.chain.executions,
                    call,
                    **details,
                )

    def check_expired_proposal(self, call: Json, proposal: Json, problem: Json) -> None:
        """`rejected` must be true of the approvals under every expiry height."""
        if problem["disposition"] != "rejected" or problem["height"] > self.chain.last_height:
            return
        names = "from", "sequence", "valid_until_ms", "operation"
        is_executed = any(
            all(execution.transaction.get(name) == proposal[name] for name in names)
            for execution in self.chain.executions.values()
        )
        has_ended = self.blocks[problem["height"]]["timestamp_ms"] > proposal["valid_until_ms"]
        check = "Keys: rejected approvals never execute"
        self.expect_true(check, has_ended and not is_executed, call, problem=problem)

    def check_errors(self) -> None:
        for call in self.calls:
            self.statistics[
                f"responses: {call.get('error') or call['response'].get('code') or 'success'}"
            ] += 1
        for call, index, problem in self.iterate_problems():
            self.check_error_form(call, index, problem)
            if problem["code"] == "not_retained":
                self.check_not_retained(call, problem)
            elif (
                problem["code"] == "chunk_omitted"
                and call.get("height", 0) <= self.chain.last_height
            ):
                is_omitted = (
                    call["operation"] == "chunk"
                    and call["shard"] in self.blocks[call["height"]]["omitted_shards"]
                )
                self.expect_true(
                    "Errors: chunk_omitted is justified", is_omitted, call, problem=problem
                )
            elif problem["code"] == "account_not_found":
                account = self.chain.find_account(call.get("account", "BP98-0"))
                self.expect_true(
                    "Errors: account_not_found is justified",
                    not account or account.opened_height > problem["height"],
                    call,
                )
            elif index is not None:
                self.check_refusal(call, index, problem)
        for call, transaction_id, status in self.statuses:
            if "sequence" in self.transactions[transaction_id] and status.get("code") == "expired":
                self.check_expired_proposal(call, self.transactions[transaction_id], status)
            elif "expired" in (status.get("state"), status.get("code")):
                is_expired = (status.get("height") or 0) >= self.transactions[transaction_id][
                    "expiry_height"
                ]
                self.expect_true(
                    "P6 expired is justified", is_expired, call, id=transaction_id, status=status
                )

    def check_account_status(self, account: AccountModel, call: Json) -> None:
        response = call["response"]
        status, held = account.get_status(response["height"]), response.get("held", {})
        actual = Status(
            response.get("keys"),
            response.get("sequence", 0),
            response.get("is_frozen", False),
            response.get("is_closed", False),
            response.get("recovery"),
            Counter({code: int(amount) for code, amount in held.items()})
            if response["balances"]
            else status.held,
            tuple(response.get("holds", ())),
            response.get("key_generation", 0),
        )
        # The next block may already have other controllers.
        height = response["height"] + ("recovery" not in response)
        self.statistics["reads of a cancelled recovery"] += bool(status.recovery) > (
            "recovery" in response
        )
        status = replace(status, recovery=self.chain.operations.find_recovery(status, height))
        check = "P5 keys, flags and holds equal the model"
        self.expect_equal(check, actual, status, call, (call["account"], response["height"]))

    def check_reads(self) -> None:
        for call in self.calls:
            response = call["response"]
            if call["operation"] != "account" or not (
                "public_key" in response or response.get("code") == "account_not_found"
            ):
                continue
            account, height, is_found = (
                self.chain.find_account(call["account"]),
                response["height"],
                "public_key" in response,
            )
            subject = f"{call['account']} at height {height}"
            if height > self.chain.last_height:
                continue
            self.expect_equal(
                "P5 account existence",
                is_found,
                bool(account) and height >= account.opened_height,
                call,
                subject,
            )
            if is_found and account:
                nonces = {
                    nonce for nonce, use in account.nonce_uses.items() if use.debit_height <= height
                }
                expected = {
                    "id": call["account"],
                    "balances": {
                        code: str(account.get_balance(code, height))
                        for code in self.chain.list_currencies(height)
                    },
                    "next_nonce": str(max(nonces, default=-1) + 1),
                    "public_key": account.get_public_key(height) or response["public_key"],
                }
                if call["query"].get("balances") == "false":
                    expected["balances"] = {}
                actual = {name: response.get(name) for name in expected}
                self.expect_equal("P5 read equals the model", actual, expected, call, subject)
                self.check_account_status(account, call)
                if response.get("proof"):
                    state = read_account(Decoder(response["proof"]["account"]))
                    difference = {nonce for nonce in nonces if nonce >= state.nonce_floor}
                    difference ^= set(itertools.chain(*state.nonce_ranges))
                    self.expect_equal(
                        "P4 proved nonces equal the model", difference, set(), call, subject
                    )

    def check_flag_reads(self) -> None:
        """Each flag is that of the response's height, or of a later one that had begun."""
        for call in self.select_successful_calls("flags"):
            response = call["response"]
            heights = range(response["height"], self.get_latest_height(call) + 3)
            for account_id, name in itertools.product(call["accounts"], ("frozen", "closed")):
                statuses = map(self.chain.accounts[account_id].get_status, heights)
                flags = {getattr(status, f"is_{name}") for status in statuses}
                is_true = (account_id in response[name]) in flags
                self.expect_true("P5 flag list equals the model", is_true, call, account=account_id)

    def check_shard_reads(self) -> None:
        placements: set[tuple[int, ...]] = set()
        for call in self.select_successful_calls("shards"):
            if (height := call["response"]["height"]) > self.chain.last_height:
                continue
            for item in call["response"]["shards"]:
                shard, heights = item["shard"], range(height, 0, -1)
                chunk_height = next(
                    (
                        other
                        for other in heights
                        if shard not in self.blocks[other]["omitted_shards"]
                    ),
                    0,
                )
                actual, expected = (
                    (item["last_chunk_height"], item["is_stalled"]),
                    (chunk_height, self.chain.is_stalled(shard, height)),
                )
                self.expect_equal(
                    "P5 shard list equals the chain", actual, expected, call, (shard, height)
                )
                self.statistics["shard lists with a learner"] += bool(item["learners"])
                placements.add((shard, *sorted(item["replicas"])))
                controllers = self.chain.operations.get_controllers(height).get("accounts", [])
                next_controllers = self.chain.operations.get_controllers(height + 1).get(
                    "accounts", []
                )
                if controllers:
                    is_controller = item.get("controller") in controllers + next_controllers
                    self.expect_true(
                        "P5 shard list has the controller", is_controller, call, item=item
                    )
        self.statistics["changes of a shard's replicas"] = max(
            0, len(placements) - self.chain.shard_count
        )

    def check_currency_reads(self) -> None:
        for call in self.select_successful_calls("currencies"):
            if (height := call["response"]["height"]) <= self.chain.last_height:
                codes = [currency["code"] for currency in call["response"]["currencies"]]
                self.expect_equal(
                    "P5 currency list equals the chain",
                    codes,
                    self.chain.list_currencies(height),
                    call,
                    height,
                )

    def check_conservation(self) -> None:
        """At each height with a read of every account: balances + held amounts + credits in flight
        = net funding.
        """
        reads: dict[int, dict[str, Json]] = defaultdict(dict)
        for call in self.select_successful_calls("account"):
            if (
                call["account"] in self.accounts
                and call["response"]["balances"]
                and call["response"]["height"] <= self.chain.last_height
            ):
                reads[call["response"]["height"]][call["account"]] = call["response"]
        for height, responses in reads.items():
            if len(responses) < len(self.accounts):
                continue
            totals = {
                code: sum(
                    int(response.get(name, {}).get(code, 0))
                    for response in responses.values()
                    for name in ("balances", "held")
                )
                for code in self.currencies
            }
            funding = dict.fromkeys(self.currencies, 0)
            for leg in self.chain.paid_legs:
                if leg.execution.debit_height <= height:
                    terms = leg.terms
                    is_credited = 0 < leg.credit_height <= height and terms["to"] in self.accounts
                    funding[terms["currency"]] += int(terms["amount"]) * (
                        is_credited - (terms["from"] in self.accounts)
                    )
            self.expect_equal("P3 conservation at a height", totals, funding, None, height)

    def check_trial_balances(self) -> None:
        for record in self.trial_balances:
            self.statistics[f"trial balances with exit status {record['exit_status']}"] += 1
            if record["exit_status"] != 0:
                self.expect_true(
                    "Trial balance: a failure writes no file", not record["has_file"], record=record
                )
                continue
            summary, height = record["summary"], record["summary"]["height"]
            stated_totals = {
                item["code"]: sum(int(item[name]) for name in ("balances", "held", "in_flight"))
                for item in summary["supply"]
            }
            codes = self.chain.list_currencies(height)
            supplies = {
                item["code"]: int(item["supply"])
                for item in self.chain.currencies
                if item["code"] in codes
            }
            for totals in (record["totals"], stated_totals):
                self.expect_equal(
                    "Trial balance: adds up to the supply", totals, supplies, None, height
                )
            is_at_height = record["requested_height"] in (None, height)
            is_on_chain = (
                height not in self.blocks or self.blocks[height]["hash"] == summary["block_hash"]
            )
            details = {
                name: record[name] for name in ("requested_height", "seen_height", "summary")
            }
            self.expect_true(
                "Trial balance: names the expected block", is_at_height and is_on_chain, **details
            )
            if record["requested_height"] is None:
                self.expect_true(
                    "Trial balance: default height is the latest",
                    height >= record["seen_height"],
                    **details,
                )
            if height > self.chain.last_height:
                continue
            actual: Counter[tuple[str, ...]] = Counter()
            expected: Counter[tuple[str, ...]] = Counter()
            for row in record["rows"]:
                if row["account"] not in self.accounts:
                    continue
                actual[row["kind"], row["account"], row["currency"], row["debit_height"]] += row[
                    "amount"
                ]
                self.statistics["trial balance rows in flight"] += row["kind"] == "in_flight"
            for (account_id, account), code in itertools.product(
                self.accounts.items(), self.currencies
            ):
                expected["balance", account_id, code, ""] = account.get_balance(code, height)
                expected["held", account_id, code, ""] = account.get_status(height).held[code]
            for leg in self.chain.paid_legs:
                terms, debit_height = leg.terms, leg.execution.debit_height
                is_credited = 0 < leg.credit_height <= height
                if debit_height <= height and not is_credited and terms["to"] in self.accounts:
                    key = "in_flight", terms["to"], terms["currency"], str(debit_height)
                    expected[key] += int(terms["amount"])
            differences = {
                key: (actual[key], expected[key])
                for key in {*actual, *expected}
                if actual[key] != expected[key]
            }
            check = "Trial balance: rows equal the model"
            self.expect_true(check, not differences, height=height, actual_and_expected=differences)

    def group_listings(self, operation: str) -> Iterator[tuple[AccountModel, list[Json]]]:
        listings: dict[int, list[Json]] = defaultdict(list)
        for call in self.select_successful_calls(operation):
            listings[call["listing"]].append(call)
        return (
            (self.chain.find_account(calls[0].get("account", "BP98-0")), calls)
            for calls in listings.values()
        )

    def expect_prefix(
        self, check: str, actual: list[Json], expected: list[Json], min_count: int, call: Json
    ) -> None:
        """Require `actual` to be a prefix of `expected` with at least `min_count` entries."""
        actual = [entry for entry in actual if entry["height"] <= self.chain.last_height]
        self.statistics[f"{call['operation']} entries compared"] += len(actual)
        for entry in actual:
            self.check_timestamp(entry, entry["height"], call)
        pairs: Iterator[tuple[Json, Json]]
        pairs = itertools.zip_longest(actual, expected[: max(len(actual), min_count)], fillvalue={})
        mismatch = next(
            ((entry, model) for entry, model in pairs if not model or entry | model != entry), None
        )
        self.expect_true(
            check, mismatch is None, call, listing=call["listing"], actual_and_expected=mismatch
        )

    def compute_period(self, query: Json, height: int) -> tuple[int, int] | None:
        """Return `from_height` and `to_height` for `query` at `height`, or None if that needs an
        unrecorded block.
        """
        if "from_time_ms" not in query:
            return query.get("from_height", 1), min(query.get("to_height", height), height)
        first_height = min(self.blocks, default=height)
        timestamps = [
            self.get_timestamp_ms(other) or 0 for other in range(first_height, height + 1)
        ]
        if not timestamps or not all(timestamps) or query["from_time_ms"] < timestamps[0]:
            return None
        start, end = (
            bisect.bisect_left(timestamps, query[name])
            for name in ("from_time_ms", "until_time_ms")
        )
        return first_height + start, first_height + end - 1

    def check_statement_page(self, account: AccountModel, call: Json) -> None:
        page, query = call["response"], call["query"]
        period = page["from_height"], page["to_height"]
        if expected_period := self.compute_period(query, page["height"]):
            subject = f"{call['account']} at height {page['height']}"
            self.expect_equal(
                "P5 statement describes its height", period, expected_period, call, subject
            )
            # This weaker check separates a wrong period from one that was resolved at an older
            # permitted height.
            older_height = max(page["to_height"], self.get_required_height(call))
            if period != expected_period and older_height < page["height"]:
                expected_period = self.compute_period(query, older_height) or period
            unit = "times" if "from_time_ms" in query else "heights"
            self.expect_equal(f"Listings: period of {unit}", period, expected_period, call, subject)
        if "until_time_ms" in query and page["height"] <= self.chain.last_height:
            is_unfinished = query["until_time_ms"] > self.blocks[page["height"]]["timestamp_ms"]
            self.expect_equal(
                "Listings: is_unfinished",
                page.get("is_unfinished", False),
                is_unfinished,
                call,
                page["height"],
            )
        elif "to_height" in query:
            self.expect_equal(
                "Listings: is_unfinished",
                page.get("is_unfinished", False),
                query["to_height"] > page["height"],
                call,
                page["height"],
            )
        if "balances" in query and page["to_height"] <= self.chain.last_height:
            for name, height in (
                ("opening", min(period[0] - 1, period[1])),
                ("closing", period[1]),
            ):
                expected = {
                    code: str(account.get_balance(code, height))
                    for code in self.chain.list_currencies(period[1])
                }
                subject = f"{call['account']} after height {height}"
                self.expect_equal(
                    f"Listings: {name} balances",
                    page.get(f"{name}_balances"),
                    expected,
                    call,
                    subject,
                )

    def check_statements(self) -> None:
        for account, calls in self.group_listings("statement"):
            for call in calls:
                self.check_statement_page(account, call)
            first_page, last_page = calls[0]["response"], calls[-1]["response"]
            is_descending = calls[0]["query"].get("order") == "descending"
            heights = range(
                first_page["from_height"],
                (first_page if is_descending else last_page)["to_height"] + 1,
            )
            expected = [
                build_statement_entry(event)
                for event in account.events
                if "balance" in event and event["height"] in heights
            ]
            if is_descending:
                expected.reverse()
            actual = [entry for call in calls for entry in call["response"]["entries"]]
            min_count = 0 if last_page.get("next_cursor") else len(expected)
            self.expect_prefix(
                "Listings: statement equals the model", actual, expected, min_count, calls[-1]
            )

    def check_event_streams(self) -> None:
        for account, calls in self.group_listings("events"):
            events = (
                self.chain.shard_events[calls[0]["shard"]]
                if "shard" in calls[0]
                else account.events
            )
            actual = [event for call in calls for event in call["response"]["events"]]
            start = bisect.bisect_left(
                events, calls[0]["query"].get("from_height", 0), key=lambda event: event["height"]
            )
            earlier_count, min_count = 0, 0
            for call in calls:
                for height, event_count in call["response"].get("height_events", []):
                    if height <= self.chain.last_height:
                        min_count = max(
                            0,
                            bisect.bisect_right(events, height, key=lambda event: event["height"])
                            - start,
                        )
                        self.expect_equal(
                            "Listings: event stream is complete at a height event",
                            earlier_count + event_count,
                            min_count,
                            call,
                            height,
                        )
                earlier_count += len(call["response"]["events"])
            expected = [
                build_stream_event(
                    event, "account" in calls[0] and self.chain.has_records(event["height"])
                )
                for event in events[start : start + max(len(actual), min_count)]
            ]
            for event, model in zip(actual, events[start:], strict=False):
                if "balance" in event and (event["id"], event["kind"]) == (
                    model["id"],
                    model["kind"],
                ):
                    self.expect_equal(
                        "Listings: balance of an event",
                        event["balance"],
                        model.get("balance"),
                        calls[0],
                        event["cursor"],
                    )
            kind = "shard" if "shard" in calls[0] else "account"
            self.expect_prefix(
                f"Listings: event stream equals the model ({kind})",
                actual,
                expected,
                min_count,
                calls[-1],
            )

    def check_history_page(self, call: Json) -> None:
        page, query = None, call["query"]
        if not self.has_only_transfers(call["account"]):
            return
        with self.expect_valid_proof("History: proof of an account's page", call):
            page = AccountPageReader(
                self.verifier, self.chain_id, call["account"], call["response"]["binary"]
            ).read_page()
        if page is None or page.anchor_height > self.chain.last_height:
            return
        first, last = (
            query["from_height"],
            min(query.get("to_height", page.anchor_height), page.anchor_height),
        )
        is_at_end = (
            page.to_height == last if query["order"] == "descending" else page.from_height == first
        )
        is_inside = (
            first <= page.from_height <= page.to_height <= last
            or first == page.from_height == page.to_height + 1 == last + 1
        )
        is_current = page.anchor_height >= query["min_height"]
        heights = page.from_height, page.to_height, page.anchor_height
        self.expect_true(
            "History: page has the requested heights",
            is_at_end and is_inside and is_current,
            call,
            heights=heights,
        )
        account = self.chain.find_account(call["account"])
        actual = [(event.height, event.kind, event.transaction_hash.hex()) for event in page.events]
        expected = [
            (event["height"], event["kind"], get_transaction_hash(event["id"]).hex())
            for event in account.events
            if page.from_height <= event["height"] <= page.to_height
        ]
        self.statistics["proved events compared"] += len(actual)
        self.expect_equal(
            "History: proved events equal the model", actual, expected, call, call["account"]
        )
        codes = self.chain.list_currencies(page.to_height)
        balances = [page.closing_balances[code] for code in codes]
        expected_balances = [account.get_balance(code, page.to_height) for code in codes]
        self.expect_equal(
            "History: proved balances equal the model",
            balances,
            expected_balances,
            call,
            call["account"],
        )

    def check_history_proofs(self) -> None:
        for call in self.select_successful_calls("account_history"):
            self.check_history_page(call)
        for call in self.select_successful_calls("heights"):
            with self.expect_valid_proof("History: proof of the blocks around a time", call):
                anchor_height, timestamps = verify_time_proof(
                    self.verifier, call["response"]["binary"]
                )
                if anchor_height <= self.chain.last_height:
                    time_ms = call["query"]["time_ms"]
                    height = sum(
                        self.blocks[other]["timestamp_ms"] < time_ms
                        for other in range(1, anchor_height + 1)
                    )
                    heights = [
                        other
                        for other in (height, height + 1)
                        if 0 < other <= anchor_height and self.chain.has_records(other)
                    ]
                    actual = [timestamps.get(other) for other in heights]
                    require_equal(
                        "timestamps", actual, [self.get_timestamp_ms(other) for other in heights]
                    )

    def check_openings(self) -> None:
        for call in self.select_successful_calls("head"):
            if (height := call.get("opened_height")) and self.chain.has_records(height):
                is_settled = call["response"]["height"] >= height + OPENING_DELAY_BLOCKS
                self.expect_true(
                    "Openings: reported two blocks later", is_settled, call, opened_height=height
                )
        for record in self.records:
            if record["type"] == "first_payment" and (result := self.outcomes[record["id"]].result):
                self.expect_true(
                    "Openings: a reported account can be paid",
                    result != "unknown_recipient",
                    id=record["id"],
                )

    def check_incarnations(self) -> None:
        expected = self.settings.get("incarnation_id") or self.chain_id
        for call in self.calls:
            if call["status"]:
                self.expect_equal(
                    "Incarnations: every response names its own",
                    call["incarnation"],
                    expected,
                    call,
                    call["status"],
                )

    def check_wait_durations(self) -> None:
        """A response to `wait` that is short of its stage follows the timeout, unless it is only
        `accepted`.
        """
        for call in self.calls:
            query, state = call["query"], call["response"].get("state")
            if "wait" in query and (
                state == "pending" or (state, query["wait"]) == ("debited", "credit")
            ):
                has_waited = call["end"] - call["start"] >= query["timeout_ms"] / 1000
                self.expect_true(
                    "Waits: end at the stage or the timeout",
                    has_waited or (state == "debited" and call["operation"] == "submit"),
                    call,
                    state=state,
                )

    def check_sdk_receipt(self, record: Json, key: PaymentKey) -> None:
        receipt = record["receipt"]
        if receipt["debit_height"] <= self.chain.last_height:
            execution = self.chain.executions.get(transaction_id := self.chain.payments.get(key))
            actual = [
                receipt[name] for name in ("id", "debit_height", "credit_height", "timestamp_ms")
            ] + [receipt["decline_reason"] or "transferred"]
            expected = execution and [
                transaction_id,
                execution.debit_height,
                receipt["credit_height"] and execution.credit_height,
                receipt["timestamp_ms"] and self.get_timestamp_ms(execution.debit_height),
                execution.result,
            ]
            self.expect_equal("SDK: receipt equals the chain", actual, expected, None, record)

    def check_sdk_calls(self) -> None:
        references = (
            execution.transaction["operation"].get("reference", "")
            for execution in self.chain.executions.values()
        )
        for reference, count in Counter(
            item for item in references if item.startswith("sdk order")
        ).items():
            self.expect_equal("SDK: an order pays once", count, 1, None, reference)
        events: dict[int, list[list[str]]] = defaultdict(list)
        for event in itertools.chain(*self.chain.shard_events):
            balance = event.get("balance") if self.chain.has_records(event["height"]) else None
            events[event["height"]].append([event["kind"], event["id"][32:48], balance])
        next_height = 1
        for record in (record for record in self.records if record["type"] == "sdk"):
            name, error, height = record["name"], record.get("error"), record.get("height", 0)
            self.statistics[f"SDK {name}: {error or record.get('state') or 'success'}"] += 1
            if (
                name == "submit"
                and error in ("RejectedError", "NotAcceptedError")
                and record["attempt"]
            ):
                key = record["sender"], record["attempt"]["payment_id"]
                is_executed = (
                    key in self.chain.payments
                    if error == "RejectedError"
                    else record["attempt"]["id"] in self.chain.executions
                )
                self.expect_true(
                    "SDK: a rejected attempt never executes", not is_executed, record=record
                )
            elif error:
                self.expect_true(
                    "SDK: error is expected",
                    error
                    in (
                        "UnavailableError",
                        "OutcomeUnknownError",
                        "RejectedError",
                        "NotAcceptedError",
                    ),
                    record=record,
                )
            elif name == "submit":
                self.check_sdk_receipt(record, (record["sender"], record["attempt"]["payment_id"]))
            elif height > self.chain.last_height:
                continue
            elif name == "events":
                expected = [
                    event for other in range(next_height, height + 1) for event in events[other]
                ]
                self.expect_true(
                    "SDK: events equal the chain",
                    height >= next_height and record["events"] == expected,
                    height=height,
                )
                next_height = height + 1
            elif name == "statement":
                account, heights = (
                    self.chain.find_account(record["account"]),
                    range(record["from_height"], height + 1),
                )
                entries = [
                    [event["id"], event["balance"]]
                    for event in account.events
                    if "balance" in event and event["height"] in heights
                ]
                self.expect_equal(
                    "SDK: statement equals the chain",
                    record["entries"],
                    entries[::-1],
                    None,
                    record,
                )
            elif name == "account":
                account = self.chain.find_account(record["account"])
                expected_balances = {
                    code: account.get_balance(code, height)
                    for code in self.chain.list_currencies(height)
                }
                self.expect_equal(
                    "SDK: account equals the chain",
                    record["balances"],
                    expected_balances,
                    None,
                    record,
                )
                self.expect_true(
                    "SDK: height never falls", height >= record["seen_height"], record=record
                )
            elif record["receipt"]:
                self.check_sdk_receipt(record, (record["sender"], record["payment_id"]))
            elif record["state"] != "unknown":
                execution = self.chain.executions.get(
                    self.chain.payments.get((record["sender"], record["payment_id"]))
                )
                is_true = not execution or (
                    record["state"] == "pending"
                    and execution.debit_height > height >= record["seen_height"]
                )
                self.expect_true("SDK: an unused payment is unused", is_true, record=record)

    def check_completeness(self) -> None:
        """Require evidence from the resolution phase for every transaction, account and block."""
        self.expect_true(
            "Complete: recorder finished",
            "complete" in self.phase_times,
            phases=list(self.phase_times),
        )
        start_time = self.phase_times.get("resolution", float("inf"))
        calls = [
            call for call in self.calls if call["start"] >= start_time and call["status"] == 200
        ]
        statuses = (item for call in calls for item in iterate_statuses(call))
        final_ids = {
            transaction_id
            for transaction_id, status in statuses
            if status.get("state") in FINAL_STATES
        }
        self.expect_true(
            "Complete: chain recorded",
            self.chain.last_height >= self.max_heights[-1],
            height=self.chain.last_height,
        )
        if self.settings.get("retention_blocks") or self.settings.get("has_lost_history"):
            return
        for transaction_id, outcome in self.outcomes.items():
            is_resolved = transaction_id in final_ids and (
                outcome.is_rejected or outcome.chunk_index is not None
            )
            self.expect_true(
                "Complete: final status after healing",
                is_resolved,
                id=transaction_id,
                outcome=outcome,
            )
        lookups = (item for call in calls for item in iterate_payment_statuses(call))
        final_keys = {key for key, status in lookups if status["state"] in FINAL_STATES}
        for key in self.first_transactions:
            self.expect_true(
                "Complete: used payment id is found after healing", key in final_keys, key=key
            )
        last_pages = (call for call in calls if not call["response"].get("next_cursor"))
        closing_reads = {(call["operation"], call.get("account")) for call in last_pages}
        for read in itertools.product(("account", "statement"), self.accounts):
            self.expect_true(
                "Complete: closing balance and statement", read in closing_reads, missing=read
            )
        has_debit = any(
            event["kind"] == "debit" for model in self.accounts.values() for event in model.events
        )
        self.expect_true("Complete: workload executed a transfer", has_debit, debit_count=0)

    def run_checks(self, allow_incomplete: bool = False) -> None:
        self.expect_true(
            "Recorder raised no exception", not self.tracebacks, tracebacks=self.tracebacks[:1]
        )
        self.chain.replay_chain()
        self.check_proofs()
        self.check_chain()
        self.check_heights()
        self.merge_outcomes()
        self.compare_outcomes_with_chain()
        self.check_outcomes()
        self.check_payment_executions()
        self.check_payment_submissions()
        self.check_payment_lookups()
        self.check_credit_visibility()
        self.check_errors()
        self.check_reads()
        self.check_flag_reads()
        self.check_shard_reads()
        self.check_currency_reads()
        self.check_conservation()
        self.check_trial_balances()
        self.check_statements()
        self.check_event_streams()
        self.check_history_proofs()
        self.check_openings()
        self.check_incarnations()
        self.check_wait_durations()
        self.check_sdk_calls()
        check_services(self)
        if not allow_incomplete:
            self.check_completeness()

    def print_report(self) -> None:
        print(
            f"{len(self.calls)} requests, {len(self.transactions)} transactions, "
            f"{len(self.accounts)} accounts, {self.chain.last_height} blocks, "
            f"{len(self.chain.executions)} executed transactions of all clients"
        )
        for title, counts in (("Observed", self.statistics), ("Checked", self.check_counts)):
            print(f"{title}:")
            for name, count in sorted(counts.items()):
                print(f"{count:9d}  {name}")
        for check, messages in sorted(self.violations.items()):
            print(f"VIOLATION of '{check}' ({len(messages)} times):")
            for message in messages[:3]:
                print(f"    {message[:900]}")
        violation_count = sum(map(len, self.violations.values()))
        print(f"{'FAIL' if violation_count else 'PASS'}: {violation_count} violations")


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--history", type=Path, required=True)
    parser.add_argument(
        "--allow-incomplete", action="store_true", help="check only safety, after a permanent halt"
    )
    arguments = parser.parse_args()
    checker = Checker(load_history(arguments.history))
    checker.run_checks(arguments.allow_incomplete)
    checker.print_report()
    return 1 if checker.violations else 0


if __name__ == "__main__":
    sys.exit(main())
