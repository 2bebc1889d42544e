"""Runs random payouts with the wallet and the example program, and checks them against a model.

Each seed has its own sender. A reference names the payout and the intended row that a file's row
stands for, so the sender's statement shows what was paid. The programs never interpret it.
Set PAYOUT_MODEL_SEEDS=FIRST:END to run other seeds, at most 400 at once.
"""

import json
import os
import random
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

import pytest

from basalt_ledger import Client, RotateKey, SigningKey, format_account_id

PACKAGE_DIRECTORY = Path(__file__).parents[1]
SEEDS = range(*map(int, os.environ.get("PAYOUT_MODEL_SEEDS", "0:8").split(":")))
STEP_COUNT = 6
WINDOW_MS = 8000
UNOPENED_ACCOUNT = 10**9
REFUSALS = (
    "no such row",
    "was spelled differently",
    "with other rows",
    "cannot show",
    "declined",
    "has not been opened",
)


class ModelRow(NamedTuple):
    intent: str
    """Equal for a row and its edited versions, and for interchangeable rows."""
    id: str
    to: int
    amount: int


class PrunedHandler(BaseHTTPRequestHandler):
    """Forwards requests to a node, except those for the first block."""

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0))) or None
        if urlsplit(self.path).path == "/v1/blocks/1":
            problem = {"status": 410, "code": "not_retained", "retryable": False, "detail": "mock"}
            status, content = 410, json.dumps(problem).encode()
        else:
            request = urllib.request.Request(self.server.node_url + self.path, body, self.headers)
            try:
                response = urllib.request.urlopen(request)
            except urllib.error.HTTPError as error:
                response = error
            with response:
                status, content = response.status, response.read()
        with suppress(ConnectionError):
            self.send_response(status)
            self.end_headers()
            self.wfile.write(content)

    def do_POST(self):
        self.do_GET()

    def log_message(self, *_arguments):
        pass


class Scenario:
    def __init__(self, seed, basalt_binary, localnet, pruned_network_file, directory):
        self.random, self.binary, self.directory = random.Random(seed), basalt_binary, directory
        self.network_files = [localnet.network_file] * 5 + [pruned_network_file]
        self.sender = format_account_id(100 + seed % 400)
        self.client = Client.from_network_file(localnet.network_file)
        self.test_seed, self.outcomes = localnet.network["test_accounts"]["seed"], Counter()
        self.has_ids = self.random.random() < 0.5
        rows = [self.draw_row(index) for index in range(self.random.randint(2, 6))]
        added_row = ModelRow("added", "added" if self.has_ids else "", 1, 400)
        # Both payouts have the same rows.
        self.names, self.rows, self.added_row = ["first", "second"], rows, added_row
        self.run_count = 0
        self.spellings = {}
        """The spelling of each name under which rows were paid."""

    def draw_row(self, index):
        to, amount = self.random.choice([1, 2]), self.random.choice([149, 249])
        row_id = f"00{index}" if self.has_ids else ""
        return ModelRow(row_id or f"{to}-{amount}", row_id, to, amount)

    def draw_file(self):
        rows = self.random.sample(self.rows, len(self.rows))
        match self.random.choice(["copy"] * 5 + ["add", "cut", "round", "to", "typo", "ids"]):
            case "add":
                rows.insert(0, self.added_row)
            case "cut":
                rows.pop()
            case "round":
                rows[0] = rows[0]._replace(amount=rows[0].amount // 100 * 100)
            case "to":
                rows[0] = rows[0]._replace(to=rows[0].to + 2)
            case "typo":
                rows[0] = rows[0]._replace(to=UNOPENED_ACCOUNT)
            case "ids":
                rows = [row._replace(id=row.id.removeprefix("00")) for row in rows]
        return rows

    def start_run(self, name, rows, network_file, journal):
        self.run_count += 1
        path, suffix = self.directory / f"{self.run_count}.csv", self.random.choice(["a", "b"])
        lines = ["to,amount,currency,reference" + ",id" * self.has_ids]
        for row in rows:
            fields = [format_account_id(row.to), f"{row.amount / 100:.2f}", "USD"]
            fields += [f"{name}/{row.intent}/{row.id}/{suffix}", *[row.id] * self.has_ids]
            lines.append(",".join(fields))
        path.write_text("\n".join(lines))
        if self.random.random() < 0.5:
            command = [self.binary, "payout", "--from", self.sender, "--journal", journal]
        else:
            program = PACKAGE_DIRECTORY / "examples/payout.py"
            command = [sys.executable, program, "--sender", self.sender]
        command += [path, "--payout-id", name, "--key=key", "--network", network_file]
        command.append("--accept-changed-references")
        environment = {**os.environ, "PYTHONPATH": str(PACKAGE_DIRECTORY / "src")}
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        return subprocess.Popen(command, cwd=self.directory, env=environment, **options)

    def read_payments(self):
        """Return the paid rows of each payout, after checking that none is paid twice."""
        payments = {name: Counter() for name in self.names}
        with Client.from_network_file(self.network_files[0]) as client:
            for entry in client.iter_statement(self.sender):
                spelling, intent, row_id, _ = entry["reference"].split("/")
                name = spelling.lower().replace(" ", "")
                assert self.spellings.setdefault(name, spelling) == spelling
                to = int(entry["counterparty"].partition("-")[2])
                payments[name][ModelRow(intent, row_id, to, int(entry["amount"]))] += 1
        intended = Counter(row.intent for row in [*self.rows, self.added_row])
        for name, rows in payments.items():
            assert Counter(row.intent for row in rows.elements()) <= intended, f"{name}: {rows}"
        return payments

    def run_step(self):
        """Start up to three runs at once, kill some, and check the others' exit statuses."""
        runs, first_name = [], self.random.choice(self.names)
        for machine in range(self.random.randint(1, 3)):
            name = self.random.choice([first_name] * 3 + self.names)
            journal, rows = self.directory / f"journal-{machine}", self.draw_file()
            if self.random.random() < 0.4:
                journal.unlink(missing_ok=True)
            spelling = self.random.choice([name] * 8 + [name.upper(), " ".join(name)])
            network_file = self.random.choice(self.network_files)
            process = self.start_run(spelling, rows, network_file, journal)
            timer = threading.Timer(self.random.uniform(0.5, 2.5), process.kill)
            if self.random.random() < 0.4:
                timer.start()
            runs.append((name, spelling, rows, process, timer))
        outputs = [process.communicate()[0] for *_, process, _ in runs]
        payments = self.read_payments()
        for (name, spelling, rows, process, timer), output in zip(runs, outputs, strict=True):
            timer.cancel()
            outcome = {0: "paid", -9: "killed"}.get(process.returncode)
            if outcome == "paid":
                assert Counter(rows) <= payments[name], output
                assert spelling == self.spellings[name], output
            elif not outcome:
                text = output.replace(" 0 declined", "")
                outcome = next((cause for cause in REFUSALS if cause in text), None)
                assert (process.returncode, bool(outcome)) == (1, True), output
            self.outcomes[outcome] += 1

    def finish_payouts(self):
        """Once the locks have expired, a file with every paid row must pay exactly the others."""
        end_ms = self.wait_for_block() + WINDOW_MS
        while self.wait_for_block() <= end_ms:
            pass
        files, processes = {}, []
        for name, paid in self.read_payments().items():
            rows = {row.intent: row for row in self.rows}
            missing = Counter(row.intent for row in self.rows)
            missing -= Counter(row.intent for row in paid.elements())
            files[name] = [*paid.elements(), *map(rows.get, missing.elements())]
            journal = self.directory / f"journal-{name}"
            spelling = self.spellings.get(name, name)
            processes.append(self.start_run(spelling, files[name], self.network_files[0], journal))
        for process in processes:
            output = process.communicate()[0]
            assert process.returncode == 0, output
        assert self.read_payments() == {name: Counter(rows) for name, rows in files.items()}

    def wait_for_block(self):
        self.client.wait_for_height(self.client.get_head_height() + 1)
        return self.client.verified_timestamp_ms

    def run(self):
        self.directory.mkdir()
        key_file = self.directory / "key"
        subprocess.check_output([self.binary, "key", "generate", key_file])
        operation = RotateKey(SigningKey.from_file(key_file).public_key)
        with self.client as client:
            old_key = SigningKey.from_test_seed(self.test_seed, self.sender)
            client.submit_attempt(client.prepare_attempt(self.sender, old_key, operation))
            for _ in range(STEP_COUNT):
                self.run_step()
            self.finish_payouts()
        return self.outcomes


@pytest.fixture
def midnight_localnet(start_localnet, faketime_library, monkeypatch):
    """A network with short id windows, whose clocks pass midnight 15 s after its start."""
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", faketime_library)
        patch.setenv("DONT_FAKE_MONOTONIC", "1")
        patch.setenv("FAKETIME", f"-{int(time.time()) % 86_400 + 15}")
        return start_localnet(f"--payment-id-window-ms={WINDOW_MS}", "--block-interval-ms=500")


@pytest.fixture
def pruned_network_file(midnight_localnet, tmp_path):
    with ThreadingHTTPServer(("127.0.0.1", 0), PrunedHandler) as server:
        server.node_url = midnight_localnet.api_urls[0].rstrip("/")
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        network = midnight_localnet.network
        node = network["nodes"][0] | {"api_url": f"http://127.0.0.1:{server.server_port}"}
        genesis = str(midnight_localnet.directory / network["genesis"])
        path = tmp_path / "pruned.json"
        path.write_text(json.dumps(network | {"genesis": genesis, "nodes": [node]}))
        yield path
        server.shutdown()


def test_pays_each_row_once_or_refuses(
    basalt_binary, midnight_localnet, pruned_network_file, tmp_path
):
    def run_scenario(seed):
        directory = tmp_path / f"seed-{seed}"
        try:
            scenario = Scenario(
                seed, basalt_binary, midnight_localnet, pruned_network_file, directory
            )
            return scenario.run()
        except Exception as error:
            error.add_note(f"seed={seed}")
            raise

    with ThreadPoolExecutor(8) as executor:
        print(sum(executor.map(run_scenario, SEEDS), Counter()))
