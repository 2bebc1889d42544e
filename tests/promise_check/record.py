#!/usr/bin/env python3
"""Record a history of concurrent client requests against a Basalt test network.

Phases: open and fund accounts; run the workload for --seconds, or until SIGTERM; resolve every
transaction and read the closing state. Start faults after the line "phase: workload".
Exit status: 0 if all phases finished, 1 if one timed out. check.py gives the verdict.
"""

import argparse
import contextlib
import csv
import http.client
import itertools
import json
import os
import random
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TextIO, TypeVar
from urllib.parse import urlencode, urlsplit

from access_tokens import TokenWorkload, build_token_headers
from ledger_format import (
    MAX_CREATION_LEAD_MS,
    RECORDS_VERSION,
    Json,
    PaymentKey,
    compute_digest,
    compute_hash,
    compute_transaction_id,
    create_key_proof,
    derive_test_key,
    format_account_id,
    format_payment_id,
    get_header_version,
    get_payment_id_window_ms,
    get_payment_key,
    list_signatures,
    parse_account_id,
    sign_digest,
)
from operation_workload import OperationWorkload
from primitives import SigningKey
from workload_support import Account, map_concurrently

INITIAL_BALANCE = 100_000
CONNECT_TIMEOUT_SECONDS = 2
READ_TIMEOUT_SECONDS = 15
TRIAL_BALANCE_TIMEOUT_SECONDS = 60
MAX_CONCURRENT_ACTIONS = 700
PAYMENTS_PER_CLOSING_LOOKUP = 200
EXECUTED_STATES = ("credited", "declined", "applied")
Result = TypeVar("Result")


def parse_event_stream(response: http.client.HTTPResponse, max_event_count: int) -> Json:
    """Read a random number of server-sent events, so that a connection can end within a height."""
    result: Json = {"events": []}
    fields: dict[str, str] = {}
    deadline, event_limit = time.monotonic() + 3, random.randint(1, max_event_count)
    with contextlib.suppress(OSError, http.client.HTTPException):
        while time.monotonic() < deadline and len(result["events"]) < event_limit:
            line = response.readline().decode()
            if not line.endswith("\n"):
                break
            if line.strip():
                name, _, value = line.partition(":")
                fields[name] = value.strip()
                continue
            if fields.get("event") == "transaction":
                result["events"].append(json.loads(fields["data"]))
            elif fields.get("event") == "height":
                result["height"] = json.loads(fields["data"])["height"]
                result.setdefault("height_events", []).append(
                    [result["height"], len(result["events"])]
                )
            elif fields.get("event") == "problem":
                result["problem"] = json.loads(fields["data"])
            if "id" in fields:
                result["cursor"] = fields["id"]
            fields = {}
    return result


class RecordingClient:
    """Sends each request to a random node and appends it, with its response, to the history."""

    def __init__(self, api_urls: list[str], history: TextIO) -> None:
        self.api_urls = api_urls
        self.history = history
        self.lock = threading.Lock()
        self.max_height = 1
        self.block_timestamps: dict[int, int] = {}
        self.max_timestamp_ms = 0
        self.records_height: int | None = None  # The lowest seen height with account records.
        self.deadline = 0.0
        self.allows_pruning = False
        self.incarnation_id: str | None = None  # None before the first restart of the chain.
        self.has_lost_history = False
        self.has_earlier_release = False  # Release 0.5.0 refuses the proofs of a completion.
        self.retention_blocks: int | None = None  # The longest retention of any node.
        self.unreachable_nodes: set[int] = set()
        self.account_counts: dict[int, int] = {}  # The greatest recorded count of each shard.
        self.chunk_list_hashes: set[int] = set()
        self.thread_state = (
            threading.local()
        )  # Its attribute `node`, if set, replaces the random choice.

    def write_record(self, record: Json) -> None:
        line = json.dumps(record, separators=(",", ":")) + "\n"
        with self.lock:
            self.history.write(line)

    def start_phase(self, name: str, timeout_seconds: float) -> None:
        self.deadline = time.monotonic() + timeout_seconds
        self.write_record(
            {"type": "phase", "name": name, "time": time.monotonic(), "unix_time": time.time()}
        )
        print(f"phase: {name} (height {self.max_height})", flush=True)

    def run_on_node(self, node: int, action: Callable[[], Result]) -> Result:
        self.thread_state.node = node
        try:
            return action()
        finally:
            del self.thread_state.node

    @contextlib.contextmanager
    def use_token(self, token: str, context: Json) -> Iterator[None]:
        """Send this thread's requests with `token`, and record `context` with each."""
        self.thread_state.token = token, context
        try:
            yield
        finally:
            del self.thread_state.token

    def wait_until_listening(self, node: int, timeout_seconds: float) -> bool:
        url, deadline = urlsplit(self.api_urls[node]), time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            with (
                contextlib.suppress(OSError),
                socket.create_connection((url.hostname, url.port or 80), 1),
            ):
                return True
            time.sleep(0.02)
        return False

    def remove_duplicate_chunks(self, block: Json) -> None:
        """Record each distinct chunk list once, because the seats of a large network dominate the
        history's size.
        """
        chunk_list_hash = hash(json.dumps(block["chunks"]))
        if chunk_list_hash in self.chunk_list_hashes:
            del block["chunks"]
        self.chunk_list_hashes.add(chunk_list_hash)

    def send_request(
        self, operation: str, path: str, query: Json, body: Json | None = None, **context: Any
    ) -> Json:
        """Return the response or problem body, or {} after a transport error."""
        node = getattr(self.thread_state, "node", random.randrange(len(self.api_urls)))
        record = {"type": "call", "operation": operation, "node": node, "query": query, **context}
        token, token_context = getattr(self.thread_state, "token", (None, {}))
        record |= {"start": time.monotonic(), "is_sent": False, "status": None, **token_context}
        connection = http.client.HTTPConnection(
            urlsplit(self.api_urls[node]).netloc, timeout=CONNECT_TIMEOUT_SECONDS
        )
        result: Json = {}
        try:
            connection.connect()
            connection.sock.settimeout(READ_TIMEOUT_SECONDS)
            record["is_sent"] = True
            method, payload = ("POST", json.dumps(body)) if body else ("GET", None)
            target = f"{path}?{urlencode(query)}" if query else path
            headers = {"Content-Type": "application/json", **build_token_headers(token)}
            if self.incarnation_id:
                headers["Basalt-Incarnation"] = self.incarnation_id
            connection.request(method, target, payload, headers)
            response = connection.getresponse()
            record["incarnation"] = response.getheader("Basalt-Incarnation")
            is_stream = operation == "events" and response.status == 200
            max_event_count = 600 if "shard" in query else 30
            if response.getheader("Content-Type") == "application/octet-stream":
                result = {"binary": response.read().hex()}
            else:
                result = (
                    parse_event_stream(response, max_event_count)
                    if is_stream
                    else json.loads(response.read())
                )
            record["status"] = response.status
            if response.status >= 400:
                record["headers"] = {
                    name: response.getheader(name) for name in ("Content-Type", "Retry-After")
                }
        except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
            record["error"] = type(error).__name__
        finally:
            connection.close()
        record["end"] = time.monotonic()
        if operation == "block" and "chunks" in result:
            for chunk in result["chunks"]:
                self.account_counts[chunk["shard"]] = max(
                    self.account_counts.get(chunk["shard"], 0), chunk["account_count"]
                )
            self.remove_duplicate_chunks(result)
        self.write_record(record | {"response": result})
        with self.lock:
            self.max_height = max(self.max_height, result.get("height") or 0)
            if operation in ("head", "block") and "timestamp_ms" in result:
                self.block_timestamps[result["height"]] = result["timestamp_ms"]
                self.max_timestamp_ms = max(self.max_timestamp_ms, result["timestamp_ms"])
                if get_header_version(result["header"]) >= RECORDS_VERSION:
                    self.records_height = min(self.records_height or sys.maxsize, result["height"])
            if not record["is_sent"]:
                self.unreachable_nodes.add(node)
        return result

    def iterate_attempts(self, description: str) -> Iterator[None]:
        """Yield once per retry, and raise TimeoutError at the deadline of the phase."""
        while time.monotonic() < self.deadline:
            yield
            time.sleep(0.1)
        raise TimeoutError(f"timeout while waiting for {description}")

    def fetch_with_retries(self, operation: str, path: str, query: Json, **context: Any) -> Json:
        for _ in self.iterate_attempts(f"{path} with query {query}"):
            response = self.send_request(operation, path, query, **context)
            if response and response.get("code") in (
                (None, "not_retained") if self.allows_pruning else (None,)
            ):
                break
        return response

    def choose_height_query(self) -> Json:
        """Choose among the read barrier, the greatest height seen, and a bound that permits stale
        answers.
        """
        queries: list[Json] = [{}, {"min_height": self.max_height}, {"min_height": 1}]
        return random.choices(queries, [2, 2, 1])[0]


class Workload:
    def __init__(
        self, client: RecordingClient, network: Json, trial_balance_command: list[str] | None
    ) -> None:
        self.client = client
        self.trial_balance_command = trial_balance_command
        self.trial_balance_lock = threading.Lock()
        self.chain_id: str = network["chain_id"]
        self.key_seed: int = network["test_accounts"]["seed"]
        self.genesis = client.fetch_with_retries("genesis", "/v1/genesis", {})
        self.first_height: int = client.fetch_with_retries("head", "/v1/head", {})["height"]
        self.shard_count = len(self.genesis["shards"])
        self.currencies: list[str] = [currency["code"] for currency in self.genesis["currencies"]]
        self.accounts: list[Account] = []
        # Unfunded accounts that spend each credit as soon as it is reported, and send nothing else.
        self.forwarding_accounts: list[Account] = []
        self.transactions: dict[str, Json] = {}
        self.payments: list[
            tuple[Account, str, Json]
        ] = []  # Sender, payment id and first operation.
        self.in_flight_heights: set[int] = set()
        self.unresolved_ids: set[str] = set()
        self.unproved_ids: set[str] = set()
        self.watched_nodes: set[int] = set()
        self.sequence_numbers = itertools.count()
        self.registrars: dict[int, Account] = {}
        self.treasuries: list[Account] = []
        self.rotating_accounts: list[Account] = []
        self.gap_accounts: list[Account] = []
        self.skipped_nonces: list[tuple[int, Account, int]] = []  # Each with the height of its gap.
        self.load_account_ids: list[str] = []  # Frequent recipients of `basalt load`.
        self.transfer_currencies = self.currencies[:2]
        self.operations = OperationWorkload(self)
        self.token_workload: TokenWorkload | None = None
        self.key_proofs: dict[str, str] = {}  # By public key.
        self.inboxes: dict[
            int, tuple[str, str]
        ] = {}  # The root and the encoding of a recent inbox of each shard.

    # Transactions

    def create_transaction(
        self, sender: Account, replay_key: int | str, validity_blocks: int, operation: Json
    ) -> str:
        """Sign and record a transaction, and return its id. `replay_key` is a nonce or a payment
        id.
        """
        height = self.client.max_height
        expiry_height = height + min(
            validity_blocks, self.genesis["parameters"]["max_expiry_blocks"]
        )
        fields = {"from": sender.id, "expiry_height": expiry_height, "operation": operation}
        fields["nonce" if isinstance(replay_key, int) else "payment_id"] = str(replay_key)
        return self.sign_fields(fields, sender.key, height)

    def create_signature(
        self,
        fields: Json,
        account_id: str,
        key: SigningKey,
        key_set_hash: str | None = None,
        key_generation: int = 0,
    ) -> str:
        incarnation_id = self.client.incarnation_id or self.chain_id
        digest = compute_digest(self.chain_id, incarnation_id, self.currencies, fields, account_id)
        if key_generation and "sequence" in fields:
            optional_hash = b"\1" + bytes.fromhex(key_set_hash) if key_set_hash else b"\0"
            generation = key_generation.to_bytes(8, "little")
            key_set_hash = compute_hash(137, optional_hash + generation).hex()
        if key_set_hash:
            digest = compute_hash(119, digest + bytes.fromhex(key_set_hash))
        signature = sign_digest(key, digest)
        self.client.write_record(
            {"type": "signature", "signature": signature[:32], "public_key": key.public_key.hex()}
            | ({"key_generation": key_generation} if "sequence" in fields else {})
        )
        return signature

    def sign_fields(self, fields: Json, key: SigningKey, height: int) -> str:
        signed = fields | {"signature": self.create_signature(fields, fields["from"], key)}
        if public_key := fields["operation"].get("public_key"):
            signed["key_proof"] = self.key_proofs[public_key]
        return self.add_transaction(signed, height)

    def add_transaction(self, signed: Json, height: int) -> str:
        transaction_id = compute_transaction_id(self.chain_id, self.currencies, signed)
        if self.transactions.setdefault(transaction_id, signed) is not signed:
            self.transactions[transaction_id] = signed
        else:
            self.client.write_record(
                {"type": "transaction", "id": transaction_id, "signed_height": height, **signed}
            )
            self.unresolved_ids.add(transaction_id)
        return transaction_id

    def generate_key(self) -> SigningKey:
        key = SigningKey(os.urandom(32))
        self.key_proofs[key.public_key.hex()] = create_key_proof(key)
        return key

    def generate_payment_id(self, offset_ms: int = 0) -> str:
        """Return an id that was created `offset_ms` after the latest block, so that the local clock
        is irrelevant.
        """
        return format_payment_id(self.client.max_timestamp_ms + offset_ms, random.getrandbits(62))

    def generate_boundary_payment_id(self) -> str:
        """Return an id within a few blocks of either end of the id window, or far
        before its start.
        """
        window_ms, interval_ms = (
            get_payment_id_window_ms(self.genesis),
            self.genesis["parameters"]["block_interval_ms"],
        )
        boundary_ms = random.choices([-window_ms, MAX_CREATION_LEAD_MS, -3 * window_ms], [6, 3, 1])[
            0
        ]
        return self.generate_payment_id(
            boundary_ms + random.randint(-1, 4) * interval_ms + random.randint(-1, 1)
        )

    def build_transfer(self, recipient: str, currency: str, amount: int) -> Json:
        fields = {"to": recipient, "currency": currency, "amount": str(amount)}
        return {"type": "transfer", **fields, "reference": f"check {next(self.sequence_numbers)}"}

    def build_unopened_account_id(self) -> str:
        """Return the last leaf of a shard, which is never opened."""
        return format_account_id((self.shard_count << 24) - random.randint(1, self.shard_count))

    def build_random_transfer(self) -> Json:
        recipient = random.choice(self.accounts).id
        if random.random() < 0.02:
            recipient = self.build_unopened_account_id()
        elif random.random() < 0.03:
            recipient = self.choose_boundary_account_id()
        max_amount = random.choices(
            [INITIAL_BALANCE // 20, 2 * INITIAL_BALANCE, 2**63 - 1], [60, 37, 3]
        )[0]
        return self.build_transfer(
            recipient, random.choice(self.transfer_currencies), random.randint(1, max_amount)
        )

    def choose_boundary_account_id(self) -> str:
        """Return one of the last opened or the next unopened accounts of a shard."""
        shard = random.randrange(self.shard_count)
        account_count = self.client.account_counts.get(
            shard, self.genesis["shards"][shard]["account_count"]
        )
        return format_account_id((account_count + random.randint(-1, 1)) * self.shard_count + shard)

    def alter_one_term(self, operation: Json) -> Json:
        alternatives = {
            "to": random.choice(self.accounts).id,
            "currency": random.choice(self.currencies[:2]),
            "amount": str(int(operation["amount"]) // 2 + 1),
            "reference": operation["reference"] + " ",
        }
        name = random.choice(list(alternatives))
        return operation | {name: alternatives[name]}

    def create_random_transfer(
        self, sender: Account, replay_key: int | str, operation: Json | None = None
    ) -> str:
        """Sign `operation` with a random expiry. Without one, sign a new transfer and remember its
        payment id.
        """
        if operation is None:
            operation = self.build_random_transfer()
            if isinstance(replay_key, str):
                self.payments.append((sender, replay_key, operation))
        validity_blocks = random.randint(0, 5) if random.random() < 0.3 else random.randint(8, 20)
        return self.create_transaction(sender, replay_key, validity_blocks, operation)

    def choose_replay_key(self, sender: Account) -> int | str:
        return self.generate_payment_id() if random.random() < 0.5 else next(sender.nonces)

    def update_status(self, transaction_id: str, status: Json) -> None:
        if status.get("state") == "credited" and status["credit_height"] > status["debit_height"]:
            self.in_flight_heights.add(status["debit_height"])
        is_executed = status.get("state") in EXECUTED_STATES
        if status.get("state") == "expired" or (is_executed and status.get("proof")):
            self.unresolved_ids.discard(transaction_id)
        elif is_executed and transaction_id in self.unresolved_ids:
            self.unproved_ids.add(transaction_id)

    def build_submission(self, transaction_id: str) -> Json:
        signed = self.transactions[transaction_id]
        is_completion = signed["operation"].get("change") == "complete_recovery"
        if is_completion and self.client.has_earlier_release:
            return {name: value for name, value in signed.items() if name != "key_proofs"}
        return signed

    def submit_transaction(self, transaction_id: str, wait_stage: str | None = None) -> Json:
        query = self.client.choose_height_query() | {"proof": "true"}
        if wait_stage := wait_stage or random.choice([None, "debit", "credit"]):
            query |= {"wait": wait_stage, "timeout_ms": 5000}
        body = {"chain_id": self.chain_id, "transaction": self.build_submission(transaction_id)}
        context = {"ids": [transaction_id], "signatures": [list_signatures(body["transaction"])]}
        response = self.client.send_request("submit", "/v1/transactions", query, body, **context)
        self.update_status(
            response.get("id", transaction_id), response
        )  # A repeat has the first transaction's id.
        return response

    def fetch_status(self, transaction_id: str, height_query: Json) -> None:
        path, query = f"/v1/transactions/{transaction_id}", height_query | {"proof": "true"}
        self.update_status(
            transaction_id, self.client.send_request("status", path, query, ids=[transaction_id])
        )

    def fetch_statuses(self, ids: list[str], query: Json) -> set[str]:
        """Return the subset of `ids` that one node reports in a final state."""
        response = self.client.send_request(
            "status_batch", "/v1/transactions/status", query, {"ids": ids}, ids=ids
        )
        statuses = dict(zip(ids, response.get("statuses", []), strict=False))
        for transaction_id, status in statuses.items():
            self.update_status(transaction_id, status)
        return {
            key
            for key, status in statuses.items()
            if status["state"] in (*EXECUTED_STATES, "expired")
        }

    # Setup phase

    def load_genesis_account(self, account_id: str) -> Account:
        response = self.client.fetch_with_retries(
            "account", f"/v1/accounts/{account_id}", {}, account=account_id
        )
        first_nonce = int(response["next_nonce"]) + random.randrange(1 << 24)
        key = derive_test_key(self.key_seed, account_id, self.genesis["first_registrar_account"])
        return Account(account_id, key, itertools.count(first_nonce))

    def execute_operation(self, sender: Account, operation: Json) -> Json:
        transaction_id = self.create_transaction(sender, next(sender.nonces), 20, operation)
        for _ in self.client.iterate_attempts(f"execution of {operation}"):
            response = self.submit_transaction(transaction_id, "credit")
            if response.get("state") in ("credited", "applied"):
                break
            if response.get("disposition") == "rejected" or response.get("state") == "expired":
                transaction_id = self.create_transaction(sender, next(sender.nonces), 20, operation)
        return response

    def create_accounts(self, account_count: int, shards: list[int]) -> None:
        first_registrar = parse_account_id(self.genesis["first_registrar_account"])
        registrar_numbers = [
            first_registrar + (shard - first_registrar) % self.shard_count for shard in shards
        ]
        registrars = map_concurrently(
            self.load_genesis_account, map(format_account_id, registrar_numbers)
        )
        treasury_ids = [currency["treasury"] for currency in self.genesis["currencies"][:2]]
        treasuries = self.treasuries = map_concurrently(self.load_genesis_account, treasury_ids)
        self.registrars = dict(zip(shards, registrars, strict=True))

        def create_account(index: int) -> Account:
            key = self.generate_key()
            opening = {"type": "open_account", "public_key": key.public_key.hex()}
            account_id = self.execute_operation(registrars[index % len(shards)], opening)[
                "opened_account"
            ]
            if index >= account_count:
                return Account(account_id, key, itertools.count())
            for treasury, currency in zip(treasuries, self.currencies, strict=False):
                self.execute_operation(
                    treasury, self.build_transfer(account_id, currency, INITIAL_BALANCE)
                )
            return Account(account_id, key, itertools.count())

        accounts = map_concurrently(create_account, range(account_count + len(shards)))
        self.accounts, self.forwarding_accounts = accounts[:account_count], accounts[account_count:]
        self.rotating_accounts, self.gap_accounts = self.accounts[:4], self.accounts[4:8]
        for account in self.rotating_accounts:
            account.key_pair = account.key, self.generate_key(), self.generate_key()
        self.operations.create_accounts(shards)
        self.client.fetch_with_retries("head", "/v1/head", {"min_height": self.client.max_height})

    def list_all_accounts(self) -> list[Account]:
        return self.accounts + self.forwarding_accounts + self.operations.accounts

    # Workload phase

    def send_transfer(self) -> None:
        sender = random.choice(self.accounts)
        transaction_id = self.create_random_transfer(sender, self.choose_replay_key(sender))
        for _ in range(random.choice([1, 4])):
            if "state" in self.submit_transaction(transaction_id):
                break

    def send_conflicting_transfers(self) -> None:
        sender = random.choice(self.accounts)
        nonce = next(sender.nonces)
        map_concurrently(
            self.submit_transaction, [self.create_random_transfer(sender, nonce) for _ in range(3)]
        )

    def send_duplicate_submissions(self) -> None:
        sender = random.choice(self.accounts)
        transaction_id = self.create_random_transfer(sender, self.choose_replay_key(sender))
        map_concurrently(self.submit_transaction, [transaction_id] * 6)

    def send_contested_payment(self) -> None:
        """Submit one payment id concurrently with other expiries, with other terms, and from
        another sender.
        """
        sender, other_sender = random.sample(self.accounts, 2)
        payment_id = self.generate_payment_id()
        ids = [
            self.create_random_transfer(account, payment_id) for account in (sender, other_sender)
        ]
        operation = self.transactions[ids[0]]["operation"]
        operations = [
            operation,
            operation,
            random.choice([operation, self.alter_one_term(operation)]),
        ]
        ids += [self.create_random_transfer(sender, payment_id, terms) for terms in operations]
        map_concurrently(self.submit_transaction, random.sample(ids, len(ids)))

    def send_boundary_payment(self) -> None:
        sender, payment_id = random.choice(self.accounts), self.generate_boundary_payment_id()
        map_concurrently(
            self.submit_transaction, [self.create_random_transfer(sender, payment_id)] * 2
        )
        self.look_up_payment((sender.id, payment_id))

    def choose_earlier_payment(self) -> tuple[Account, str, Json]:
        if not self.payments:
            self.create_random_transfer(random.choice(self.accounts), self.generate_payment_id())
        return random.choice(self.payments[-random.choice([30, 300, 1_000_000]) :])

    def create_payment_repeat(self) -> str:
        sender, payment_id, operation = self.choose_earlier_payment()
        terms = operation if random.random() < 0.7 else self.alter_one_term(operation)
        return self.create_random_transfer(sender, payment_id, terms)

    def repeat_payment(self) -> None:
        self.submit_transaction(self.create_payment_repeat())

    def choose_payment_key(self) -> PaymentKey:
        if random.random() < 0.15:
            return random.choice(self.accounts).id, self.generate_boundary_payment_id()
        sender, payment_id, _ = self.choose_earlier_payment()
        return sender.id, payment_id

    def look_up_payment(self, key: PaymentKey | None = None) -> None:
        key = key or self.choose_payment_key()
        query = self.client.choose_height_query() | {"proof": "true"}
        query |= random.choices([{}, {"wait": "credit", "timeout_ms": 2000}], [4, 1])[0]
        self.client.send_request(
            "payment", f"/v1/accounts/{key[0]}/payments/{key[1]}", query, payments=[key]
        )

    def fetch_payment_statuses(self, keys: list[PaymentKey], height_query: Json) -> Json:
        body = {
            "payments": [{"from": sender, "payment_id": payment_id} for sender, payment_id in keys]
        }
        query = height_query | {"proof": "true"}
        return self.client.send_request(
            "payment_batch", "/v1/payments/status", query, body, payments=keys
        )

    def look_up_payments(self) -> None:
        self.fetch_payment_statuses(
            [self.choose_payment_key() for _ in range(10)], self.client.choose_height_query()
        )

    def forward_credit(self) -> None:
        """As soon as a transfer is `credited`, spend all of it, and read the recipient at
        `credit_height`.
        """
        sender, recipient = random.choice(self.accounts), random.choice(self.forwarding_accounts)
        currency, amount = random.choice(self.currencies[:2]), random.randint(1, 500)
        operation = self.build_transfer(recipient.id, currency, amount)
        credit_id = self.create_transaction(sender, self.generate_payment_id(), 20, operation)
        responses = (self.submit_transaction(credit_id, "credit") for _ in range(4))
        height = next(
            (item["credit_height"] for item in responses if item.get("state") == "credited"), None
        )
        if height is None:
            return
        path = f"/v1/accounts/{recipient.id}"
        context: Json = {"account": recipient.id, "credit_id": credit_id}

        def spend_credit() -> None:
            spend = self.build_transfer(random.choice(self.accounts).id, currency, amount)
            spend_id = self.create_transaction(recipient, self.generate_payment_id(), 20, spend)
            self.client.write_record({"type": "spend", "id": spend_id, "credit_id": credit_id})
            self.submit_transaction(spend_id)

        def read_listing(operation: str, listing_path: str, query: Json) -> None:
            self.client.send_request(
                operation, listing_path, query, listing=next(self.sequence_numbers), **context
            )

        period = {
            "from_height": height,
            "to_height": height,
            "balances": "true",
            "min_height": height,
        }
        steps: list[Callable[[], object]] = [
            spend_credit,
            lambda: self.client.send_request(
                "account", path, {"height": height, "proof": "true"}, **context
            ),
            lambda: read_listing("statement", f"{path}/statement", period),
            lambda: read_listing(
                "events", "/v1/events", {"account": recipient.id, "from_height": height}
            ),
        ]
        map_concurrently(lambda step: step(), steps)

    def rotate_key(self) -> None:
        """Rotate a key while a transfer is pending, then sign the same transfer with
        the new key.
        """
        account = random.choice(self.rotating_accounts)
        response = self.client.send_request(
            "account", f"/v1/accounts/{account.id}", {}, account=account.id
        )
        account.key = next(
            (key for key in account.key_pair if key.public_key.hex() == response.get("public_key")),
            account.key,
        )
        new_key = random.choice(account.key_pair)
        rotation = {"type": "rotate_key", "public_key": new_key.public_key.hex()}
        rotation_id = self.create_transaction(
            account, self.choose_replay_key(account), 12, rotation
        )
        transfer_id = self.create_random_transfer(account, self.choose_replay_key(account))
        results = map_concurrently(
            lambda key: self.submit_transaction(key, "debit"), [rotation_id, transfer_id]
        )
        if results[0].get("state") == "applied":
            account.key = new_key
        fields = {
            name: value
            for name, value in self.transactions[transfer_id].items()
            if name != "signature"
        }
        self.submit_transaction(self.sign_fields(fields, new_key, self.client.max_height))

    def open_account(self) -> None:
        """Open an account under a payment id, twice, and pay and read the accounts at the end of
        the shard.
        """
        payment_id = self.generate_payment_id()
        registrar = self.registrars.get(int(payment_id[-4:], 16) % self.shard_count)
        if registrar:
            opening = {
                "type": "open_account",
                "public_key": random.choice(self.accounts).key.public_key.hex(),
            }
            ids = [
                self.create_transaction(registrar, payment_id, blocks, opening)
                for blocks in (4, 12)
            ]
            map_concurrently(self.submit_opening, ids)

    def submit_opening(self, opening_id: str) -> None:
        """As soon as the opening is reported, read the head and pay the new account."""
        response = self.submit_transaction(opening_id)
        if not (account_id := response.get("opened_account")):
            return
        self.client.send_request("head", "/v1/head", {}, opened_height=response["debit_height"])
        sender, operation = (
            random.choice(self.accounts),
            self.build_transfer(account_id, self.currencies[0], 1),
        )
        transaction_id = self.create_transaction(sender, self.generate_payment_id(), 12, operation)
        self.client.write_record({"type": "first_payment", "id": transaction_id})
        self.submit_transaction(transaction_id)

    def read_boundary_account(self) -> None:
        account_id = self.choose_boundary_account_id()
        query = random.choice(
            [self.client.choose_height_query(), {"height": self.choose_past_height(10)}]
        )
        self.client.send_request(
            "account", f"/v1/accounts/{account_id}", query | {"proof": "true"}, account=account_id
        )

    def skip_nonce(self) -> None:
        account = random.choice(self.gap_accounts)
        skipped_nonce, nonce = next(account.nonces), next(account.nonces)
        transaction_id = self.create_transaction(account, nonce, 10, self.build_random_transfer())
        if height := self.submit_transaction(transaction_id, "debit").get("debit_height"):
            self.skipped_nonces.append((height + random.randint(-6, 2), account, skipped_nonce))

    def use_skipped_nonce(self) -> None:
        """Use each skipped nonce within a few blocks of the height at which its gap closes."""
        max_height = self.client.max_height - self.genesis["parameters"]["max_expiry_blocks"]
        with self.client.lock:
            due = [item for item in self.skipped_nonces if item[0] <= max_height]
            self.skipped_nonces = [item for item in self.skipped_nonces if item[0] > max_height]
        ids = [
            self.create_transaction(account, nonce, 12, self.build_random_transfer())
            for _, account, nonce in due
        ]
        for _ in range(5 if ids else 0):
            map_concurrently(self.submit_transaction, ids)
            time.sleep(0.4)

    def send_invalid_transfer(self) -> None:
        """Send a zero amount, another account's signature, an unopened sender or a
        distant expiry.
        """
        sender, other = random.sample(self.accounts, 2)
        operation, height = self.build_random_transfer(), self.client.max_height
        fields = {
            "from": sender.id,
            "payment_id": self.generate_payment_id(),
            "expiry_height": height + 8,
        }
        alteration, key = random.choice(
            [
                ({"operation": operation | {"amount": "0"}}, sender.key),
                ({}, other.key),
                (
                    {"from": format_account_id((self.shard_count << 23) + random.randrange(64))},
                    sender.key,
                ),
            ]
        )
        self.submit_transaction(
            self.sign_fields(fields | {"operation": operation} | alteration, key, height)
        )

    def use_added_currencies(self) -> None:
        """Issue each added currency whose treasury is that of a genesis currency."""
        currencies = self.client.send_request("currencies", "/v1/currencies", {}).get(
            "currencies", []
        )
        treasuries = {treasury.id: treasury for treasury in self.treasuries}
        if len(currencies) > len(self.currencies):
            self.currencies = [currency["code"] for currency in currencies]
            self.client.fetch_with_retries("head", "/v1/head", {})
        for currency in currencies[len(self.genesis["currencies"]) :]:
            if treasury := treasuries.get(currency["treasury"]):
                self.transfer_currencies = list({*self.transfer_currencies, currency["code"]})
                operation = self.build_transfer(
                    random.choice(self.accounts).id, currency["code"], INITIAL_BALANCE
                )
                self.submit_transaction(
                    self.create_transaction(treasury, self.generate_payment_id(), 12, operation)
                )

    def sample_load_accounts(self) -> None:
        shard, height = random.randrange(self.shard_count), self.choose_past_height(5)
        chunk = self.client.send_request(
            "chunk", f"/v1/shards/{shard}/chunks/{height}", {}, height=height, shard=shard
        )
        operations = [item["transaction"]["operation"] for item in chunk.get("transactions", [])]
        first_registrar = parse_account_id(self.genesis["first_registrar_account"])
        recipients = [
            item["to"]
            for item in operations
            if "to" in item and parse_account_id(item["to"]) < first_registrar
        ]
        self.load_account_ids = (
            self.load_account_ids + random.sample(recipients, min(len(recipients), 2))
        )[-30:]

    def choose_read_account_id(self, needs_only_transfers: bool = False) -> str:
        """Return an account of the recorder, a treasury or a recipient of `basalt load`."""
        if self.operations.accounts and not needs_only_transfers and random.random() < 0.35:
            return random.choice(self.operations.accounts).id
        if self.load_account_ids and random.random() < 0.25:
            return random.choice(
                self.load_account_ids + [treasury.id for treasury in self.treasuries]
            )
        return random.choice(self.accounts).id

    def read_shard_events(self) -> None:
        shard, listing = random.randrange(self.shard_count), next(self.sequence_numbers)
        query = {
            "shard": shard,
            "from_height": self.choose_past_height(random.choice([3, 30, 1_000_000])),
        }
        for _ in range(4):
            response = self.client.send_request(
                "events", "/v1/events", query, shard=shard, listing=listing
            )
            if "cursor" in response:
                query = {"shard": shard, "cursor": response["cursor"]}
            if time.monotonic() > self.client.deadline:
                break

    def read_shards(self) -> None:
        query = self.client.choose_height_query()
        for item in self.client.send_request("shards", "/v1/shards", query).get("shards", []):
            if controller_id := item.get("controller"):
                self.operations.controller_ids[item["shard"]] = controller_id

    def choose_earlier_transaction(self) -> str:
        return random.choice(list(self.transactions)[-random.choice([100, 1000, 1_000_000]) :])

    def send_batch(self) -> None:
        """Submit new transfers, a reused nonce, a payment id twice, payment repeats and earlier
        transactions.
        """
        sender = random.choice(self.accounts)
        nonces = [next(sender.nonces) for _ in range(3)]
        ids = [
            self.create_random_transfer(sender, nonce)
            for nonce in [*nonces, random.randint(0, nonces[0])]
        ]
        ids.append(self.create_random_transfer(sender, payment_id := self.generate_payment_id()))
        ids.append(
            self.create_random_transfer(sender, payment_id, self.transactions[ids[-1]]["operation"])
        )
        ids += [self.create_payment_repeat() for _ in range(2)]
        ids += [self.choose_earlier_transaction() for _ in range(2)]
        body = {
            "chain_id": self.chain_id,
            "transactions": [self.build_submission(key) for key in ids],
        }
        query = self.client.choose_height_query()
        signatures = [list_signatures(signed) for signed in body["transactions"]]
        self.client.send_request(
            "submit_batch", "/v1/transactions/batch", query, body, ids=ids, signatures=signatures
        )

    def resubmit_transaction(self) -> None:
        self.submit_transaction(self.choose_earlier_transaction())

    def poll_statuses(self) -> None:
        ids = list(self.unresolved_ids)
        ids = random.sample(ids, min(len(ids), 60)) + [
            self.choose_earlier_transaction() for _ in range(5)
        ]
        self.fetch_statuses(ids, self.client.choose_height_query())

    def fetch_outcome_proof(self) -> None:
        with self.client.lock:
            transaction_id = self.unproved_ids.pop() if self.unproved_ids else None
        if transaction_id:
            self.fetch_status(transaction_id, self.client.choose_height_query())

    def read_account(self, height_query: Json) -> None:
        account_id = self.choose_read_account_id()
        query = height_query | ({"proof": "true"} if random.random() < 0.6 else {})
        shard, context = parse_account_id(account_id) % self.shard_count, {"account": account_id}
        if self.client.records_height and random.random() < 0.1:
            query["balances"] = "false"
        elif "proof" in query and shard in self.inboxes and random.random() < 0.3:
            query["known_inbox_root"], context["known_inbox"] = self.inboxes[shard]
        response = self.client.send_request(
            "account", f"/v1/accounts/{account_id}", query, **context
        )
        if inbox := (response.get("proof") or {}).get("inbox"):
            self.inboxes[shard] = response["proof"]["shard"]["inbox_root"], inbox

    def read_account_history(self) -> None:
        if not self.client.records_height:
            return
        account_id = self.choose_read_account_id(needs_only_transfers=True)
        from_height = max(
            self.choose_past_height(random.choice([3, 30, 1_000_000])), self.client.records_height
        )
        query = {
            "from_height": from_height,
            "order": random.choice(["ascending", "descending"]),
            "limit": random.randint(1, 40),
        }
        if random.random() < 0.6:
            query["to_height"] = min(from_height + random.randint(-1, 20), self.client.max_height)
        query["min_height"] = self.client.max_height
        self.client.send_request(
            "account_history", f"/v1/accounts/{account_id}/history", query, account=account_id
        )

    def read_heights(self) -> None:
        if not self.client.records_height:
            return
        with self.client.lock:
            time_ms = random.choice(list(self.client.block_timestamps.values())) + random.randint(
                -1, 1
            )
        self.client.send_request(
            "heights", "/v1/heights", {"time_ms": time_ms, "min_height": self.client.max_height}
        )

    def read_current_balance(self) -> None:
        self.read_account(self.client.choose_height_query())

    def choose_past_height(self, max_age: int) -> int:
        return random.randint(
            max(self.first_height, self.client.max_height - max_age), self.client.max_height
        )

    def read_past_balance(self) -> None:
        self.read_account({"height": self.choose_past_height(random.choice([3, 30, 1_000_000]))})

    def read_all_balances(self) -> None:
        """Read every account at one height, for the conservation check."""
        query = {"height": self.client.max_height, "proof": "true"}

        def read_balance(account: Account) -> None:
            for _ in range(4):
                path = f"/v1/accounts/{account.id}"
                if "balances" in self.client.send_request(
                    "account", path, query, account=account.id
                ):
                    break

        map_concurrently(read_balance, self.list_all_accounts())

    def choose_period(self) -> Json:
        """Return a range of heights or times. Its bounds are at or next to blocks, and may be past
        the head.
        """
        with self.client.lock:
            timestamps = sorted(self.client.block_timestamps.values())[
                -random.choice([20, 1_000_000]) :
            ]
        start_ms = random.choice(timestamps[1:] or timestamps)
        block_count, first_height = (
            random.randint(0, 30),
            self.choose_past_height(random.choice([20, 1_000_000])),
        )
        from_time_ms, until_time_ms = sorted(
            start_ms
            + count * self.genesis["parameters"]["block_interval_ms"]
            + random.randint(-1, 1)
            for count in (0, block_count)
        )
        periods = [
            {"from_height": first_height, "to_height": first_height + block_count},
            {"from_time_ms": from_time_ms, "until_time_ms": until_time_ms},
            {"from_height": self.choose_past_height(40)},
        ]
        return random.choice(periods)

    def read_statement(self) -> None:
        account_id, listing = self.choose_read_account_id(), next(self.sequence_numbers)
        query: Json = {"order": random.choice(["ascending", "descending"]), "limit": 100}
        query |= random.choices([{"balances": "true"}, {}], [3, 1])[0]
        if random.random() < 0.9:
            query |= self.choose_period() | {"limit": random.randint(2, 20)}
        for _ in range(12):
            path, page_query = (
                f"/v1/accounts/{account_id}/statement",
                query | self.client.choose_height_query(),
            )
            page = self.client.send_request(
                "statement", path, page_query, account=account_id, listing=listing
            )
            if page.get("next_cursor"):
                query = {
                    name: value for name, value in query.items() if not name.endswith("_time_ms")
                }
                if "cursor" not in query:
                    query |= {name: page[name] for name in ("from_height", "to_height")}
                query["cursor"] = page["next_cursor"]
            elif "entries" in page:
                break
            if time.monotonic() > self.client.deadline:
                break

    def read_events(self) -> None:
        account_id, listing = self.choose_read_account_id(), next(self.sequence_numbers)
        query = {
            "account": account_id,
            "from_height": self.choose_past_height(random.choice([20, 20, 1_000_000])),
        }
        for _ in range(5):
            response = self.client.send_request(
                "events", "/v1/events", query, account=account_id, listing=listing
            )
            if "cursor" in response:
                query = {"account": account_id, "cursor": response["cursor"]}
            if time.monotonic() > self.client.deadline:
                break

    def read_head(self) -> None:
        long_poll = {"min_height": self.client.max_height + 1, "timeout_ms": 2000}
        self.client.send_request(
            "head", "/v1/head", random.choice([long_poll, self.client.choose_height_query()])
        )

    def read_block(self) -> None:
        height = self.choose_past_height(random.choice([1, 30, 1_000_000]))
        self.client.send_request("block", f"/v1/blocks/{height}", {}, height=height)

    def export_trial_balance(self, height: int | None) -> bool:
        """Run `basalt trial-balance`, and record its totals and the rows of the recorder's
        accounts.
        """
        account_ids = {account.id for account in self.list_all_accounts()}
        record: Json = {
            "type": "trial_balance",
            "requested_height": height,
            "seen_height": self.client.max_height,
        }
        with tempfile.TemporaryDirectory() as directory:
            output_file = Path(directory) / "trial.csv"
            command = [
                *(self.trial_balance_command or []),
                "--json",
                "--retry-seconds=10",
                f"--output={output_file}",
            ]
            command += [f"--height={height}"] if height else []
            try:
                result = subprocess.run(
                    command, capture_output=True, text=True, timeout=TRIAL_BALANCE_TIMEOUT_SECONDS
                )
            except subprocess.TimeoutExpired:
                result = subprocess.CompletedProcess(command, -signal.SIGKILL, "", "timeout")
            record |= {
                "exit_status": result.returncode,
                "stderr": result.stderr,
                "has_file": output_file.exists(),
            }
            if result.returncode == 0:
                totals: Counter[str] = Counter()
                rows = []
                with output_file.open(newline="") as output:
                    for row in csv.DictReader(output):
                        amount = int(row["amount"].replace(".", ""))  # Minor units.
                        totals[row["currency"]] += amount
                        if row["account"] in account_ids or amount < 0:
                            rows.append({**row, "amount": amount})
                record |= {"summary": json.loads(result.stdout), "totals": totals, "rows": rows}
        self.client.write_record(record | {"end": time.monotonic()})
        return result.returncode == 0

    def export_random_trial_balance(self) -> None:
        if self.trial_balance_command and self.trial_balance_lock.acquire(blocking=False):
            heights = [
                None,
                self.choose_past_height(100),
                max(self.in_flight_heights.copy(), default=None),
            ]
            try:
                self.export_trial_balance(random.choice(heights))
            finally:
                self.trial_balance_lock.release()

    def probe_restarted_node(self) -> None:
        """Send requests to an unreachable node as soon as it listens again, while its state is
        still outdated.
        """
        with self.client.lock:
            candidates = list(self.client.unreachable_nodes - self.watched_nodes)
            if not candidates or len(self.watched_nodes) >= 6:
                return
            node = random.choice(candidates)
            self.watched_nodes.add(node)
        actions = [
            self.read_head,
            self.read_current_balance,
            self.poll_statuses,
            self.resubmit_transaction,
        ]
        actions += [self.repeat_payment, self.look_up_payment]

        def run_delayed_action(index: int) -> None:
            time.sleep(0.002 * index**2)
            self.client.run_on_node(node, random.choice([*actions, self.read_statement]))

        if self.client.wait_until_listening(node, 3):
            self.client.unreachable_nodes.discard(node)
            map_concurrently(run_delayed_action, range(24))
        self.watched_nodes.discard(node)

    def run_actions(self, stop_event: threading.Event, seconds: float, rate_scale: float) -> None:
        """Start actions with Poisson arrivals, so that a paused node does not block the other
        clients.
        """
        actions_per_second: dict[Callable[[], None], float] = {
            self.send_transfer: 12,
            self.send_conflicting_transfers: 1.5,
            self.send_duplicate_submissions: 2,
            self.send_contested_payment: 1.5,
            self.send_boundary_payment: 1.5,
            self.repeat_payment: 4,
            self.look_up_payment: 8,
            self.look_up_payments: 1,
            self.forward_credit: 1.5,
            self.export_random_trial_balance: 0.1,
            self.send_batch: 1,
            self.resubmit_transaction: 5,
            self.poll_statuses: 4,
            self.fetch_outcome_proof: 40,
            self.read_current_balance: 40,
            self.read_past_balance: 8,
            self.read_all_balances: 0.15,
            self.read_statement: 3,
            self.read_events: 0.7,
            self.read_account_history: 4,
            self.read_heights: 0.5,
            self.read_head: 12,
            self.read_block: 5,
            self.probe_restarted_node: 20,
            self.rotate_key: 0.7,
            self.open_account: 0.7,
            self.read_boundary_account: 3,
            self.skip_nonce: 0.7,
            self.use_skipped_nonce: 3,
            self.send_invalid_transfer: 0.7,
            self.use_added_currencies: 2,
            self.sample_load_accounts: 0.3,
            self.read_shard_events: 0.5,
            self.read_shards: 1,
        } | self.operations.get_action_rates()
        if self.token_workload:
            actions_per_second |= self.token_workload.get_action_rates()
        actions, rates = list(actions_per_second), list(actions_per_second.values())
        semaphore = threading.Semaphore(MAX_CONCURRENT_ACTIONS)

        def run_action(action: Callable[[], None]) -> None:
            try:
                action()
            except TimeoutError:
                pass
            except Exception:
                self.client.write_record({"type": "exception", "traceback": traceback.format_exc()})
            finally:
                semaphore.release()

        end_time = time.monotonic() + seconds
        with ThreadPoolExecutor(MAX_CONCURRENT_ACTIONS) as executor:
            while time.monotonic() < end_time and not stop_event.is_set():
                time.sleep(random.expovariate(sum(rates) * rate_scale))
                if semaphore.acquire(blocking=False):
                    executor.submit(run_action, random.choices(actions, rates)[0])
            self.client.deadline = time.monotonic()

    # Resolution phase

    def resolve_transaction(self, transaction_id: str) -> None:
        for _ in self.client.iterate_attempts(f"the outcome of {transaction_id}"):
            self.fetch_status(transaction_id, {"min_height": self.client.max_height + 1})
            if transaction_id not in self.unresolved_ids or self.client.allows_pruning:
                break

    def confirm_outcomes(self, ids: list[str]) -> None:
        for _ in self.client.iterate_attempts(f"the final status of {len(ids)} transactions"):
            ids = list(
                set(ids) - self.fetch_statuses(ids[:4096], {"min_height": self.client.max_height})
            )
            if not ids or self.client.allows_pruning:
                break

    def confirm_payments(self, keys: list[PaymentKey]) -> None:
        """Look up `keys`, and then each `unknown` one alone, until it has a state or is
        `not_retained`.
        """
        for _ in self.client.iterate_attempts(f"the status of {len(keys)} payments"):
            statuses = self.fetch_payment_statuses(
                keys, {"min_height": self.client.max_height}
            ).get("payments", [])
            if statuses:
                break
        for key, status in zip(keys, statuses, strict=True):
            path, query = (
                f"/v1/accounts/{key[0]}/payments/{key[1]}",
                {"min_height": self.client.max_height},
            )
            for _ in self.client.iterate_attempts(path) if status["state"] == "unknown" else []:
                response = self.client.send_request(
                    "payment", path, query | {"proof": "true"}, payments=[key]
                )
                if "state" in response or response.get("code") == "not_retained":
                    break

    def export_closing_trial_balances(self, closing_height: int) -> None:
        # The retention window advances during the exports, so they use only its later half.
        min_height = self.client.max_height - (self.client.retention_blocks or sys.maxsize) // 2
        in_flight_heights = [
            height
            for height in self.in_flight_heights
            if height >= min_height and not self.client.has_lost_history
        ]
        for height in [
            closing_height,
            *random.sample(in_flight_heights, min(len(in_flight_heights), 3)),
        ]:
            for _ in self.client.iterate_attempts(f"the trial balance at height {height}"):
                if self.export_trial_balance(height):
                    break

    def read_closing_state(self, account: Account, height: int) -> None:
        path = f"/v1/accounts/{account.id}"
        self.client.fetch_with_retries(
            "account", path, {"height": height, "proof": "true"}, account=account.id
        )
        self.client.fetch_with_retries("account", path, {"proof": "true"}, account=account.id)

    def read_full_statement(self, account: Account) -> None:
        path, listing = f"/v1/accounts/{account.id}/statement", next(self.sequence_numbers)
        query: Json = {"from_height": self.first_height, "min_height": self.client.max_height}
        query |= {"limit": 500, "balances": "true"}
        while True:
            page = self.client.fetch_with_retries(
                "statement", path, query, account=account.id, listing=listing
            )
            if not page.get("next_cursor"):
                break
            query["cursor"] = page["next_cursor"]

    def fetch_blocks(self, heights: range) -> None:
        fetch = self.client.fetch_with_retries
        map_concurrently(
            lambda height: fetch("block", f"/v1/blocks/{height}", {}, height=height), heights
        )

    def resolve_history(self) -> None:
        client = self.client
        map_concurrently(
            lambda node: client.run_on_node(node, self.read_head), range(len(client.api_urls))
        )
        workload_height = client.max_height
        self.fetch_blocks(range(self.first_height, workload_height + 1))
        last_expiry = max(
            transaction["expiry_height"] for transaction in self.transactions.values()
        )
        if (
            client.allows_pruning
        ):  # check.py takes the outcomes of pruned transactions from the chain record.
            min_expiry = min(workload_height, last_expiry) - 20
            self.transactions = {
                key: signed
                for key, signed in self.transactions.items()
                if signed["expiry_height"] > min_expiry
            }
            self.unresolved_ids &= self.transactions.keys()
        ids_by_sender: dict[str, list[str]] = {}
        for transaction_id, transaction in self.transactions.items():
            ids_by_sender.setdefault(transaction["from"], []).append(transaction_id)
        map_concurrently(self.confirm_outcomes, ids_by_sender.values())
        map_concurrently(self.resolve_transaction, list(self.unresolved_ids))
        # The closing height follows every expiry, so that a late execution would change the closing
        # state.
        closing_height = max(client.max_height, last_expiry + 1)
        client.fetch_with_retries("head", "/v1/head", {"min_height": closing_height})
        map_concurrently(
            lambda account: self.read_closing_state(account, closing_height),
            self.list_all_accounts(),
        )
        map_concurrently(self.read_full_statement, self.list_all_accounts())
        payments = {
            get_payment_key(signed)
            for signed in self.transactions.values()
            if "payment_id" in signed
        }
        keys, size = sorted(payments, key=lambda key: key[1]), PAYMENTS_PER_CLOSING_LOOKUP
        map_concurrently(
            self.confirm_payments,
            [keys[start : start + size] for start in range(0, len(keys), size)],
        )
        if self.trial_balance_command:
            self.export_closing_trial_balances(closing_height)
        self.fetch_blocks(range(workload_height + 1, client.max_height + 1))


def parse_shard_list(text: str) -> list[int]:
    return [int(shard) for shard in text.split(",")]


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--network", type=Path, required=True, help="network.json of a test network"
    )
    parser.add_argument(
        "--seconds", type=float, required=True, help="duration of the workload phase"
    )
    parser.add_argument("--history", type=Path, required=True, help="output file, JSON Lines")
    parser.add_argument(
        "--accounts", type=int, default=36, help="number of accounts to open (default 36)"
    )
    parser.add_argument(
        "--shards", type=parse_shard_list, help="their shards, such as 0,17 (default: 12 at random)"
    )
    parser.add_argument(
        "--rate-scale", type=float, default=1, help="multiplier of all rates (1: 190 requests/s)"
    )
    parser.add_argument(
        "--timeout-seconds",
        type=float,
        default=240,
        help="limit of the setup and of the resolution",
    )
    parser.add_argument(
        "--binary", help="basalt executable; enables trial balances, which download every account"
    )
    parser.add_argument(
        "--allow-pruning", action="store_true", help="the closing reads accept `not_retained`"
    )
    parser.add_argument(
        "--retention-blocks",
        type=int,
        help="the longest retention of any node; limits the heights of the closing trial balances",
    )
    parser.add_argument(
        "--lost-history",
        action="store_true",
        help="a shard loses all its copies; omits the closing trial balances of past heights",
    )
    parser.add_argument(
        "--access-file", type=Path, help="that of the nodes; adds requests with limited tokens"
    )
    parser.add_argument("--incarnation", help="the incarnation id after a restart of the chain")
    parser.add_argument(
        "--earlier-release", action="store_true", help="some nodes run release 0.5.0, until SIGUSR1"
    )
    arguments = parser.parse_args()
    trial_balance_command = arguments.binary and [
        arguments.binary,
        "trial-balance",
        f"--network={arguments.network}",
    ]
    network = json.loads(arguments.network.read_text())
    with arguments.history.open("w", buffering=1) as history:
        client = RecordingClient([node["api_url"] for node in network["nodes"]], history)
        client.allows_pruning, client.retention_blocks = (
            arguments.allow_pruning,
            arguments.retention_blocks,
        )
        client.has_lost_history, client.incarnation_id = (
            arguments.lost_history,
            arguments.incarnation,
        )
        client.has_earlier_release = arguments.earlier_release
        signal.signal(signal.SIGUSR1, lambda *_: setattr(client, "has_earlier_release", False))
        try:
            client.start_phase("setup", arguments.timeout_seconds)
            workload = Workload(client, network, trial_balance_command)
            if arguments.access_file:
                workload.token_workload = TokenWorkload(workload, arguments.access_file)
            shards = arguments.shards or random.sample(
                range(workload.shard_count), min(workload.shard_count, 12)
            )
            print(f"shards: {sorted(shards)}", flush=True)
            workload.create_accounts(arguments.accounts, shards)
            stop_event = threading.Event()
            signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
            client.start_phase("workload", arguments.seconds)
            workload.run_actions(stop_event, arguments.seconds, arguments.rate_scale)
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            client.start_phase("resolution", arguments.timeout_seconds)
            workload.resolve_history()
            client.start_phase("complete", 0)
        except TimeoutError as error:
            print(error, file=sys.stderr)
            return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
