"""Runs random monthly payouts under faults, and checks every verdict against the chain.

test_payout_model.py draws concurrent and killed runs. This model draws upgrades, a restart,
pruning, paused and lying replicas, and edits after a refusal. Every month has the same recipients
and amounts. A reference names its month and row, which the programs never interpret.
On an upgraded chain, the earlier release has paid the first two rows of month 0.
Set PAYOUT_MODEL_SEEDS=FIRST:END to run other seeds, at most 16 at once.
"""

import csv
import json
import os
import random
import re
import socket
import subprocess
import sys
import tarfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import NamedTuple
from urllib.parse import parse_qs, urlsplit

import httpx
import pytest

from basalt_ledger import (
    ChainRestartedError,
    Client,
    RotateKey,
    SigningKey,
    Transaction,
    Transfer,
    UnavailableError,
    format_account_id,
)
from basalt_ledger.payouts import Payout, Row

PACKAGE_DIRECTORY = Path(__file__).parents[1]
SEEDS = range(*map(int, os.environ.get("PAYOUT_MODEL_SEEDS", "0:4").split(":")))
RELEASES = ["0.1.0", "0.2.0", None]
"""The release that has started each chain, or None for this one."""
STEPS_PER_PHASE = 5
ROWS = [(1, "1.49"), (2, "2.49"), (3, "3.49")]
REFUSALS = (
    "no such row",
    "another reference",
    "with other rows",
    "cannot show",
    "an earlier release may have paid",
    "no node retains its block",
    "the chain lacks its block",
    "no node proves",
    "an unnamed payout",
)
TIMEOUT_SECONDS = 180
NODE_COUNT = 4
# The ports of the process tests, where binding the port below a range reserves it.
GUARD_PORTS = range(28_000, 32_600, 100)


class Cluster:
    """The validators of a test network, which can restart the chain from a backup."""

    def __init__(self, binary, release, directory, stack, window_ms=8000):
        self.binary, self.release, self.directory = binary, release, directory
        self.network_file, self.processes = directory / "net/network.json", []
        directory.mkdir()
        if release:
            with tarfile.open(
                PACKAGE_DIRECTORY / f"tests/fixtures/payouts-{release}.tar.xz"
            ) as file:
                file.extractall(directory)
        else:
            (directory / "hosts.csv").write_text("host,region\n127.0.0.1,local\n")
            command = "testnet init --dir net --hosts hosts.csv --host 127.0.0.1 --seed 1"
            command += f" --listen-ip 127.0.0.1 --validators {NODE_COUNT} --shards 2 --accounts 200"
            command += f" --block-interval-ms 500 --payment-id-window-ms {window_ms}"
            subprocess.check_output([binary, *command.split()], cwd=directory)
        self.homes = sorted(directory.glob("net/nodes/validator-*"))
        self.replace_ports(reserve_ports(stack))
        self.network = json.loads(self.network_file.read_text())
        stack.callback(self.stop_nodes)

    def replace_ports(self, base_port):
        first_url = json.loads(self.network_file.read_text())["nodes"][0]["api_url"]
        offset = base_port - urlsplit(first_url).port
        for path in [self.network_file, *(home / "config.toml" for home in self.homes)]:
            pattern = r"(?<=127\.0\.0\.1:)\d+"
            path.write_text(
                re.sub(pattern, lambda port: str(int(port[0]) + offset), path.read_text())
            )

    def start_nodes(self):
        settings = ["threads.worker_count=2", f"protocol.confirmed_unix_seconds={int(time.time())}"]
        for home in self.homes:
            with (home / "node.log").open("ab") as log:
                command = [self.binary, "node", "--home", home, *(f"--set={s}" for s in settings)]
                self.processes.append(subprocess.Popen(command, stdout=log, stderr=log))
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not self.is_ready():
            assert time.monotonic() < deadline, f"the nodes in {self.directory} are not ready"
            time.sleep(0.2)

    def is_ready(self):
        with suppress(httpx.TransportError, UnavailableError):
            urls = [f"{node['api_url']}/v1/status" for node in self.network["nodes"]]
            if all(httpx.get(url).json().get("is_ready") for url in urls):
                with Client.from_network_file(self.network_file) as client:
                    version = client.get_block_version(client.get_head_height())
                    return version >= 3 and time.time() - client.verified_timestamp_ms / 1000 < 10
        return False

    def stop_nodes(self):
        for process in self.processes:
            process.terminate()
        while self.processes:
            self.processes.pop().wait(TIMEOUT_SECONDS)

    def run_command(self, command, *arguments):
        subprocess.run([self.binary, *command.split(), *arguments], cwd=self.directory, check=True)

    def activate_version(self, version):
        network, change = "--network=net/network.json", f"version-{version}.json"
        self.run_command(f"change propose {network} --output={change} --activate-version={version}")
        self.run_command(f"change approve {change} --home", *self.homes)
        self.run_command(f"change submit {change} {network}")

    def export_backup(self):
        self.run_command("snapshot export --network=net/network.json --dir=backup")

    def restart_chain(self):
        """Undo the blocks after the backup."""
        self.stop_nodes()
        self.run_command("recovery propose --dir=backup --output=restart.json --pause-blocks=0")
        self.run_command("recovery approve restart.json --home", *self.homes)
        for home in self.homes:
            self.run_command("recovery join restart.json --dir=backup --home", home)
        self.run_command("recovery accept restart.json --network=net/network.json")
        self.start_nodes()


def reserve_ports(stack):
    for guard_port in GUARD_PORTS:
        with suppress(OSError):
            stack.enter_context(socket.create_server(("127.0.0.1", guard_port)))
            for port in range(guard_port + 1, guard_port + 1 + 2 * NODE_COUNT):
                socket.create_server(("127.0.0.1", port)).close()
            return guard_port + 1
    raise OSError("found no free port range")


class ReplicaHandler(BaseHTTPRequestHandler):
    """Forwards requests to a node, with the `fault` of its server."""

    def do_GET(self):
        server, url = self.server, urlsplit(self.path)
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if server.fault == "paused":
            server.has_stopped.wait()
            return None
        is_listing = url.path.endswith(("/history", "/locks"))
        if match := re.search(r"/(?:blocks|chunks)/(\d+)", url.path):
            first_height = int(match[1])
        else:
            first_height = (
                int(parse_qs(url.query).get("from_height", [1])[0]) if is_listing else None
            )
        if server.fault in ("pruned", "outage") and (first_height or 10**9) <= server.last_height:
            is_outage = server.fault == "outage"
            status, code = (503, "shard_unavailable") if is_outage else (410, "not_retained")
            problem = {"status": status, "code": code, "retryable": is_outage, "detail": "mock"}
            problem |= {"type": "about:blank", "title": "mock", "disposition": "not_accepted"}
            problem["missing_heights"] = {"first": 1, "last": server.last_height}
            return self.send_content(status, json.dumps(problem).encode())
        path = self.path
        if server.fault == "lying" and is_listing:
            path = re.sub(r"BP\d+-\d+", server.unused_account, path)
        elif server.fault == "lying":
            path = re.sub(r"/chunks/\d+", "/chunks/1", path)
        response = self.forward_request(path, body)
        return self.send_content(response.status_code, response.content)

    def do_POST(self):
        self.do_GET()

    def forward_request(self, path, body):
        names = ("Accept", "Basalt-Incarnation", "Content-Type")
        headers = {name: self.headers[name] for name in names if name in self.headers}
        url = self.server.node_url + path
        return self.server.http_client.request(self.command, url, content=body, headers=headers)

    def send_content(self, status, content):
        with suppress(ConnectionError):
            self.send_response(status)
            self.end_headers()
            self.wfile.write(content)

    def log_message(self, *_arguments):
        pass


class Run(NamedTuple):
    month: int
    name: str | None
    """None passes the journal of the earlier release, which must be refused."""
    indexes: tuple[int, ...]
    variant: str = "a"
    """The last part of each reference, which a spreadsheet can convert."""
    options: tuple[str, ...] = ()
    is_python: bool = False


class Scenario:
    def __init__(self, seed, cluster, http_client):
        self.random, self.cluster = random.Random(f"{cluster.release} {seed}"), cluster
        self.seed, self.http_client, self.variations = seed, http_client, random.Random(seed)
        self.sender = format_account_id(100 + seed % 16)
        self.directory = cluster.directory / str(100 + seed % 16)
        self.directory.mkdir(exist_ok=True)
        self.runs, self.outcomes, self.is_refused = [], Counter(), False

    def open_client(self):
        return Client.from_network_file(self.cluster.network_file)

    def create_key(self):
        subprocess.check_output([self.cluster.binary, "key", "generate", self.directory / "key"])
        operation = RotateKey(SigningKey.from_file(self.directory / "key").public_key)
        with self.open_client() as client:
            old_key = SigningKey.from_test_seed(1, self.sender)
            client.submit_attempt(client.prepare_attempt(self.sender, old_key, operation))

    def read_payments(self):
        """Return the month and index of each paid row, after checking that none is paid twice."""
        with self.open_client() as client:
            references = [entry["reference"] for entry in client.iter_statement(self.sender)]
        payments = [tuple(map(int, reference.split("/")[:2])) for reference in references]
        assert len(set(payments)) == len(payments), f"a row is paid twice: {references}"
        return set(payments)

    def draw_run(self):
        """Return a run whose options are true statements, although its file may be wrong."""
        draw, paid = self.random.random, self.read_payments()
        if self.is_refused and draw() < 0.6:
            # The user removes or restores rows, and tries again.
            run = self.runs[-1]
            unpaid = tuple(index for index in range(3) if (run.month, index) not in paid)
            if run.name == f"month-{run.month}":
                return run._replace(indexes=self.random.choice([unpaid or (0,), (0, 1, 2)]))
        if self.cluster.release and draw() < 0.1:
            return Run(0, None, (0, 1))
        month, options = self.random.choice([0, 1, 1, 2]), []
        name = f"month-{month}"
        if month == 2 and any(paid_month == 1 for paid_month, _ in paid) and draw() < 0.4:
            name = "month-1"
        elif draw() < 0.6:
            options.append("--accept-changed-references")
        if month > 0 and draw() < 0.9:
            options.append("--new-payments")
        indexes = self.random.choice([(0, 1, 2), (2, 0, 1), (0, 1), (2,)])
        return Run(month, name, indexes, self.random.choice("aaab"), tuple(options), draw() < 0.4)

    def start_replicas(self, faults, stack):
        """Return a network file whose three nodes are the sender's replicas, with `faults`."""
        network, nodes = self.cluster.network, []
        with self.open_client() as client:
            shard, height = client.genesis.get_shard(self.sender), client.get_head_height()
        last_height = self.random.choice([1, height // 2, height - 1])
        urls = [node["api_url"] for node in network["nodes"] if shard in node["shards"]]
        for index, fault in enumerate(faults):
            server = ThreadingHTTPServer(("127.0.0.1", 0), ReplicaHandler)
            stack.enter_context(server)
            server.node_url, server.http_client = urls[index % len(urls)], self.http_client
            server.fault, server.last_height = fault, last_height
            server.has_stopped = threading.Event()
            server.unused_account = format_account_id(198 + shard)
            threading.Thread(target=server.serve_forever, args=[0.01]).start()
            stack.callback(server.shutdown)
            stack.callback(server.has_stopped.set)
            api_url = f"http://127.0.0.1:{server.server_port}"
            node = network["nodes"][0] | {"api_url": api_url, "shards": [shard]}
            nodes.append({key: value for key, value in node.items() if key != "validator"})
        genesis = str(self.cluster.network_file.parent / network["genesis"])
        path = self.directory / "network.json"
        path.write_text(json.dumps(network | {"genesis": genesis, "nodes": nodes}))
        return path

    def execute_run(self, run, network_file):
        """Check the exit status and each reported state. Return the outcome and the output."""
        references = [f"{run.month}/{index}/{run.variant}" for index in run.indexes]
        lines = ["to,amount,currency,reference"]
        for index, reference in zip(run.indexes, references, strict=True):
            lines.append(f"{format_account_id(ROWS[index][0])},{ROWS[index][1]},USD,{reference}")
        (self.directory / "rows.csv").write_text("\n".join(lines))
        if run.is_python:
            command = [sys.executable, PACKAGE_DIRECTORY / "examples/payout.py", "--sender"]
            command += [self.sender]
        else:
            journal = f"{run.name or 'old'}.payout-journal"
            command = [self.cluster.binary, "payout", "--from", self.sender, "--journal", journal]
        command += ["rows.csv", "--key=key", "--network", network_file, *run.options]
        command += [f"--payout-id={run.name}"] if run.name else []
        environment = {**os.environ, "PYTHONPATH": str(PACKAGE_DIRECTORY / "src")}
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        result = subprocess.run(command, cwd=self.directory, env=environment, **options)
        output, results_file = f"{run}: {result.stdout}", self.directory / "rows.results.csv"
        states = re.findall(r"^'(.+)' (credited|declined|not_sent)", result.stdout, re.MULTILINE)
        if not run.is_python and results_file.exists():
            rows = csv.DictReader(results_file.read_text().splitlines())
            states = [(row["reference"], row["state"]) for row in rows]
        paid = self.read_payments()
        for reference, state in states:
            is_paid = tuple(map(int, reference.split("/")[:2])) in paid
            assert state == "unknown" or (state == "credited") == is_paid, (state, output)
        if result.returncode == 0:
            assert {(run.month, index) for index in run.indexes} <= paid, output
            assert [reference for reference, _ in states] == references, output
            return "paid", output
        outcome = next((cause for cause in REFUSALS if cause in output), None)
        assert (result.returncode in (1, 3), bool(outcome)) == (True, True), output
        return outcome, output

    def run_phase(self):
        for _ in range(STEPS_PER_PHASE):
            self.runs.append(run := self.draw_run())
            if run.name and self.random.random() < 0.4:
                (self.directory / f"{run.name}.payout-journal").unlink(missing_ok=True)
            faults = self.random.choice(
                [[None] * 3] * 4
                + [["pruned"] * 3, ["lying", "lying", None]] * 2
                + [["lying", "lying", "paused"], [None, None, "paused"], ["outage"] * 3]
            )
            variation = self.variations.randrange(4)
            if faults[0] == "lying" and variation == 0:
                faults = ["lying", "pruned", "pruned"]
            elif faults[0] == "lying" and variation == 1:
                faults = ["lying"] * 3
            with ExitStack() as stack:
                outcome, _ = self.execute_run(run, self.start_replicas(faults, stack))
            self.outcomes[outcome] += 1
            self.is_refused = outcome != "paid"

    def finish_payouts(self):
        """Without faults and journals, each new month's whole file must be paid."""
        options = ("--new-payments", "--accept-changed-references")
        for month in (1, 2):
            name = f"month-{month}"
            (self.directory / f"{name}.payout-journal").unlink(missing_ok=True)
            run = Run(month, name, (0, 1, 2), "a", options, self.random.random() < 0.5)
            if self.execute_run(run, self.cluster.network_file)[0] == "with other rows":
                for indexes in [(0, 1), (2,), (0,), (1,), (0, 2), (1, 2)]:
                    self.execute_run(run._replace(indexes=indexes), self.cluster.network_file)
            outcome, output = self.execute_run(run, self.cluster.network_file)
            assert outcome == "paid", output


def run_chain(binary, release, directory):
    with ExitStack() as stack:
        cluster = Cluster(binary, release, directory, stack)
        http_client = stack.enter_context(httpx.Client(timeout=TIMEOUT_SECONDS))
        scenarios = [Scenario(seed, cluster, http_client) for seed in SEEDS]

        def run_scenarios(method):
            def call_method(scenario):
                try:
                    method(scenario)
                except Exception as error:
                    error.add_note(f"release={release}, seed={scenario.seed}, runs={scenario.runs}")
                    raise

            with ThreadPoolExecutor(len(scenarios)) as executor:
                list(executor.map(call_method, scenarios))

        cluster.start_nodes()
        run_scenarios(Scenario.create_key)
        for version in (4, 5) if release else ():
            cluster.activate_version(version)
        cluster.export_backup()
        run_scenarios(Scenario.run_phase)
        cluster.restart_chain()
        run_scenarios(Scenario.run_phase)
        run_scenarios(Scenario.finish_payouts)
    return sum((scenario.outcomes for scenario in scenarios), Counter())


def test_pays_each_row_once_or_refuses_under_faults(basalt_binary, tmp_path):
    def run_release(release):
        return run_chain(basalt_binary, release, tmp_path / (release or "current"))

    with ThreadPoolExecutor(len(RELEASES)) as executor:
        print(dict(zip(RELEASES, executor.map(run_release, RELEASES), strict=True)))


def test_restart_stops_earlier_clients_and_a_new_one_pays_the_undone_rows(basalt_binary, tmp_path):
    sender = format_account_id(100)
    key = SigningKey.from_test_seed(1, sender)
    rows = [Row(Transfer(format_account_id(to), "USD", 2, f"row {to}")) for to in (1, 2)]
    with ExitStack() as stack:
        cluster = Cluster(basalt_binary, None, tmp_path / "cluster", stack, window_ms=3_600_000)
        cluster.start_nodes()
        client = Client.from_network_file(cluster.network_file)
        [kept] = Payout(client, sender, "restarted", rows[:1]).pay_rows(key)
        cluster.export_backup()
        payout, blocks = Payout(client, sender, "restarted", rows), client.iter_events()
        undone = payout.pay_rows(key)[1]
        assert next(blocks).height > kept.credit_height
        cluster.restart_chain()

        for call in (lambda: payout.pay_rows(key), lambda: list(blocks), client.get_head_height):
            with pytest.raises(ChainRestartedError) as caught:
                call()
            assert kept.credit_height <= caught.value.height < undone.debit_height
        client.close()
        with pytest.raises(ChainRestartedError):
            client.get_payment(sender, undone.payment_id)

        client = Client.from_network_file(cluster.network_file)
        assert Payout(client, sender, "restarted", rows).pay_rows(key)[0] == kept
        genesis, transfer = client.genesis, Transfer(format_account_id(3), "USD", 2, "offline")
        attempt = Transaction(sender, 0, client.choose_expiry_height(), transfer).sign(
            genesis.chain_id,
            genesis.currency_codes,
            key,
            client.verified_height,
            incarnation_id=genesis.incarnation_id,
        )
        client.submit_attempt(attempt)
        references = [entry["reference"] for entry in client.iter_statement(sender)]
        assert references == ["offline", "row 2", "row 1"]
