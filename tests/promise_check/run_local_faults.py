#!/usr/bin/env python3
"""Run record.py and `basalt load` on a new local network, inject faults, and run check.py.

Exit status: 0 (pass); 1 (a violation, an unexpected node exit, or no recovery from a tolerated
fault); 2 (the run could not start). A halt after a fault outside the documented assumptions passes,
but a wrong answer does not. The seed fixes the stakes and the faults, not their timing.
"""

import argparse
import importlib.util
import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import urllib.request
from collections import Counter
from collections.abc import Callable, Container, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from http.client import HTTPException
from pathlib import Path

from access_tokens import TOKEN_VARIABLE, build_token_headers, issue_token, write_access_file
from chain_restart import check_restart, load_probes, read_restart, record_probes
from check import Checker, load_history
from disks import Disk
from ledger_format import Json, format_account_id
from links import Links, enter_private_namespace

# A gateway, a replica that keeps the full history of shard 0, and a replica that may lose its disk.
OBSERVER_SHARDS = ("none", "0", "0,1")
REGIONS = ("north", "south", "east")
FAKETIME_LIBRARY = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
ATTACKS = [
    "useless-endorsements",
    "invalid-endorsements",
    "late-endorsements",
    "long-prefix-endorsements",
    "intermittent-endorsements",
    "withheld-parts",
    "selective-parts",
    "late-parts",
    "false-roles",
    "overstated-sizes",
    "withheld-chunks",
    "withheld-certificates",
    "late-chunks",
    "displacing-chunks",
    "skipped-regions",
    "withheld-bodies",
    "withheld-batches",
    "empty-chunks",
    "empty-proposals",
    "selective-proposals",
    "false-reports",
    "withheld-proposals",
    "stalled-rounds",
    "withheld-votes",
]
FORGERIES = [
    "inbox-roots",
    "watermarks",
    "history-peaks",
    "history-roots",
    "credit-heights",
    "records",
    "batches",
]
LOAD_WORKLOADS = ("skewed", "uniform", "hot-receiver", "hot-shard", "receipt-flood", "contention")
# This tolerated fault erases the validators' history of shard 0, so the default schedule runs it
# last.
FINAL_FAULT = "wipe-replicas-restore-from-observer"
CHANGE_KINDS = ("currency", "stake", "removal", "rotation", "replacement", "controllers")
COMMAND_TIMEOUT_BLOCKS = 240
PROPOSAL_ATTEMPT_COUNT = 20
SYNC_DELAYS_MS = (0, 10, 30)  # With --power-loss, each start of a node draws one.
MAX_UNSEEN_MS = 60_000  # `recovery reopen` needs `--reserve` for data that ends earlier.
FULL_DISK_FREE_BYTES = 60 << 20  # About half of the default reserve of a `Disk`.


@dataclass(eq=False)
class Node:
    index: int
    home: Path
    api_url: str
    stake: int
    shards: list[int]
    validator_id: int | None
    disk: Disk | None = None
    is_archive: bool = False
    may_exit: bool = False  # With status 1, because its disk has no space.
    process: subprocess.Popen[bytes] | None = None
    attacks: list[str] = field(default_factory=list)
    clock_offset_seconds: float = 0
    is_retired: bool = False
    earlier_binary: str | None = None  # Replaces --binary until the upgrade.


@dataclass
class FaultResult:
    name: str
    start_time: float
    heal_time: float
    end_time: float
    has_recovered: bool


@dataclass
class LocalNetwork:
    arguments: argparse.Namespace
    directory: Path
    links: Links
    nodes: list[Node] = field(default_factory=list)
    failures: list[str] = field(default_factory=list)
    # The stake of each node in the current epoch, and in each epoch that an unconfirmed change may
    # start.
    stake_tables: list[list[int]] = field(default_factory=list)
    incarnation_id: str | None = None
    fault_records: list[Json] = field(default_factory=list)  # For check.py.
    lost_byte_count: int = 0
    # Excludes a remount while a change reads the homes.
    home_lock: threading.Lock = field(default_factory=threading.Lock)
    start_time: float = field(default_factory=time.monotonic)

    def create_homes(self) -> None:
        """Give each node its own address, so that `links` can cut or slow each pair."""
        validator_count = self.arguments.validators
        addresses = [self.links.add_node() for _ in range(validator_count + len(OBSERVER_SHARDS))]
        rows = (
            f"{address},{REGIONS[index % len(REGIONS)]}\n"
            for index, address in enumerate(addresses[:validator_count])
        )
        (self.directory / "hosts.csv").write_text("host,region\n" + "".join(rows))
        command = [
            self.arguments.upgrade_from or self.arguments.binary,
            "testnet",
            "init",
            "--dir",
            self.directory,
            "--accounts",
            self.arguments.accounts,
        ]
        command += ["--hosts", self.directory / "hosts.csv", "--listen-ip", "0.0.0.0"]
        for option in (
            "seed",
            "validators",
            "shards",
            "base_port",
            "block_interval_ms",
            "payment_id_window_ms",
            "repair_after_blocks",
        ):
            command += [f"--{option.replace('_', '-')}", getattr(self.arguments, option)]
        command += ["--recovery-delay-ms", 3 * self.arguments.block_interval_ms]
        observer_shards = ("none", "all" if self.arguments.archive else "0", "0,1")
        for address, shards in zip(addresses[validator_count:], observer_shards, strict=True):
            command += ["--observer", address]
            subprocess.run(
                [*map(str, command), "--host", address, "--observer-shards", shards],
                check=True,
                stdout=subprocess.DEVNULL,
            )
        command += ["--genesis", self.directory / "genesis.json"]
        for address in addresses[:validator_count]:
            subprocess.run(
                [*map(str, command), "--host", address], check=True, stdout=subprocess.DEVNULL
            )
        for index, node in enumerate(
            json.loads((self.directory / "network.json").read_text())["nodes"]
        ):
            name = (
                f"validator-{index}"
                if index < validator_count
                else f"observer-{index - validator_count}"
            )
            self.links.node_indexes[index] = addresses.index(node["host"])
            shards = (
                node["shards"]
                if index < validator_count
                else [
                    [],
                    list(range(self.arguments.shards)) if self.arguments.archive else [0],
                    [0, 1],
                ][index - validator_count]
            )
            self.nodes.append(
                Node(
                    index,
                    self.directory / "nodes" / name,
                    node["api_url"],
                    node["stake"],
                    shards,
                    validator_id=index if index < validator_count else None,
                    is_archive=self.arguments.archive and index == validator_count + 1,
                    earlier_binary=self.arguments.upgrade_from,
                )
            )
        self.stake_tables = [[node.stake for node in self.nodes]]
        (self.directory / "logs").mkdir()
        for node in self.nodes:
            self.create_disk(node)
        if self.arguments.access_tokens:
            write_access_file(self.directory / "access.json", [])
            chain_id = json.loads((self.directory / "network.json").read_text())["chain_id"]
            roles = ["ledger", "monitor", "operator"]
            os.environ[TOKEN_VARIABLE] = issue_token(chain_id, sub="runner", roles=roles)

    def create_disk(self, node: Node) -> None:
        if self.arguments.power_loss:
            node.disk = Disk(node.home, self.directory / f"disk-{node.index}.img")

    def create_validator_home(self) -> Node:
        """Return a new node, which is not in `nodes` yet."""
        address, index, port = self.links.add_node(), len(self.nodes), self.arguments.base_port
        self.links.node_indexes[index] = len(self.links.holders) - 1
        validator_id = sum(node.validator_id is not None for node in self.nodes)
        home = self.directory / "nodes" / f"added-{index}-{self.links.node_indexes[index]}"
        self.run_command(
            "validator", "init", f"--home={home}", f"--peer-address={address}:{port + 1}"
        )
        return Node(index, home, f"http://{address}:{port}", 0, [], validator_id)

    def join_validator(self, node: Node) -> None:
        """Follow step 3 of "Adding or replacing a validator" in docs/runbook.md."""
        options = [f"--home={node.home}", f"--bundle={self.directory}"]
        options.append(f"--api-listen=0.0.0.0:{self.arguments.base_port}")
        self.run_command("validator", "join", *options)
        config = tomllib.loads((self.nodes[0].home / "config.toml").read_text())
        setting = f"allowed_observers = {json.dumps(config['network']['allowed_observers'])}"
        config_file = node.home / "config.toml"
        config_file.write_text(config_file.read_text().replace("allowed_observers = []", setting))
        self.create_disk(node)
        self.nodes.append(node)
        self.stake_tables = [[*stakes, 0] for stakes in self.stake_tables]
        self.start_nodes([node])

    def get_log_file(self, node: Node) -> Path:
        return self.directory / "logs" / f"node-{node.index}.log"

    def build_opener(self) -> urllib.request.OpenerDirector:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        opener.addheaders += build_token_headers().items()
        if self.incarnation_id:
            opener.addheaders.append(("Basalt-Incarnation", self.incarnation_id))
        return opener

    def fetch_phase(self, node: Node) -> str | None:
        try:
            with self.build_opener().open(f"{node.api_url}/v1/status", timeout=3) as response:
                return json.load(response)["phase"]
        except (OSError, HTTPException):
            return None

    def get_network_option(self) -> str:
        return f"--network={self.directory / 'network.json'}"

    def fetch_json(self, path: str) -> dict:
        opener = self.build_opener()
        for _ in range(60):
            try:
                with opener.open(random.choice(self.nodes).api_url + path, timeout=3) as response:
                    return json.load(response)
            except (OSError, HTTPException):
                time.sleep(0.2)
        raise TimeoutError(f"no node answered {path}")

    def compute_stake_share(self, nodes: Iterable[Node]) -> float:
        """Return the greatest share of `nodes` in any of `stake_tables`."""
        indexes = [node.index for node in nodes]
        return max(
            sum(stakes[index] for index in indexes) / sum(stakes) for stakes in self.stake_tables
        )

    def log_step(self, description: str, nodes: list[Node] | None = None) -> None:
        if nodes is not None:
            indexes = (
                "all" if len(nodes) == len(self.nodes) else sorted(node.index for node in nodes)
            )
            description = (
                f"  {description} {indexes} ({self.compute_stake_share(nodes):.0%} of stake)"
            )
        print(f"{time.monotonic() - self.start_time:7.1f} s {description}", flush=True)

    def start_nodes(self, nodes: list[Node]) -> None:
        self.log_step("start", nodes)
        for node in nodes:
            command = [
                node.earlier_binary or self.arguments.binary,
                "node",
                "--home",
                node.home,
                "--set=threads.worker_count=2",
            ]
            if node.attacks:
                command = [
                    self.arguments.faulty_binary,
                    "--home",
                    node.home,
                    *(
                        f"--{'forgeries' if name in FORGERIES else 'attacks'}={name}"
                        for name in node.attacks
                    ),
                ]
            command += [f"--set={setting}" for setting in self.arguments.set]
            command += [
                f"--set={setting}"
                for setting in self.arguments.set_on_shard_0
                if node.shards == [0]
            ]
            if self.arguments.access_tokens:
                command.append(f"--set=api.access_file={self.directory / 'access.json'}")
            if node.is_archive:
                command.append("--set=protocol.archive=true")
            elif self.arguments.retention_blocks:
                command.append(f"--set=protocol.retention_blocks={self.arguments.retention_blocks}")
            if node.clock_offset_seconds:
                variables = [
                    f"LD_PRELOAD={FAKETIME_LIBRARY}",
                    f"FAKETIME={node.clock_offset_seconds:+.3f}",
                    "FAKETIME_DONT_FAKE_MONOTONIC=1",
                ]
                command = ["env", *variables, *command]
            if node.disk and (delay_ms := random.choice(SYNC_DELAYS_MS)):
                options = ["-D", "-f", "--seccomp-bpf", "-qq", "--output=/dev/null"]
                options += ["--trace=fsync,fdatasync"]
                options += [f"--inject=fsync,fdatasync:delay_enter={delay_ms}ms"]
                command = ["strace", *options, *command]
            with self.get_log_file(node).open("ab") as log:
                node.process = subprocess.Popen(
                    self.links.wrap_command(node.index, command), stdout=log, stderr=log
                )

    def run_command(self, *arguments: str, may_fail: bool = False) -> bool:
        command = [self.arguments.binary, *arguments]
        timeout_seconds = COMMAND_TIMEOUT_BLOCKS * max(1, self.arguments.block_interval_ms / 1000)
        try:
            result = subprocess.run(
                command, capture_output=True, text=True, timeout=timeout_seconds
            )
        except subprocess.TimeoutExpired:
            result = subprocess.CompletedProcess(command, -signal.SIGKILL, "", "timeout")
        self.log_step(f"  {' '.join(arguments[:2])}: exit status {result.returncode}")
        if result.returncode != 0 and may_fail:
            self.log_step(f"  {result.stderr.strip()[-300:]}")
        elif result.returncode != 0:
            self.failures.append(
                f"basalt {' '.join(arguments)} exited with {result.returncode}: {result.stderr}"
            )
        return result.returncode == 0

    def signal_nodes(self, nodes: list[Node], signal_number: signal.Signals) -> None:
        for node in nodes:
            if node.process:
                node.process.send_signal(signal_number)

    def stop_nodes(self, nodes: list[Node], signal_number: signal.Signals = signal.SIGKILL) -> None:
        """With --power-loss, SIGKILL also discards the unsynced writes of `nodes`."""
        self.log_step(signal_number.name, nodes)
        disks = [node.disk for node in nodes if node.disk and node.process]
        for node in nodes:
            if node.process and node.process.poll() not in (None, *[1] * node.may_exit):
                self.failures.append(
                    f"node {node.index} exited by itself with status {node.process.returncode}"
                )
        self.signal_nodes(nodes, signal_number)
        for node in nodes:
            if node.process:
                node.process.wait(60)
            node.process, node.may_exit = None, False
        if disks and signal_number == signal.SIGKILL:
            with self.home_lock, ThreadPoolExecutor(len(disks)) as executor:
                self.lost_byte_count += sum(executor.map(Disk.discard_unsynced_writes, disks))

    def copy_disks(self, nodes: list[Node]) -> None:
        """Take a crash-consistent copy of each data directory, pausing one node at a time."""
        self.log_step("copy disks of", nodes)
        for node in nodes:
            shutil.rmtree(node.home / "data-copy", ignore_errors=True)
            self.signal_nodes([node], signal.SIGSTOP)
            time.sleep(0.03)
            subprocess.run(["cp", "-a", node.home / "data", node.home / "data-copy"], check=False)
            self.signal_nodes([node], signal.SIGCONT)
            if node.disk:
                node.disk.sync_files()

    def replace_disks(self, nodes: list[Node], use_copy: bool) -> None:
        self.log_step("roll back" if use_copy else "wipe", nodes)
        for node in nodes:
            shutil.rmtree(node.home / "data", ignore_errors=True)
            if use_copy:
                shutil.copytree(node.home / "data-copy", node.home / "data")
            if node.disk:
                node.disk.sync_files()

    def wait_until_recovered(self, ignored_nodes: Container[Node] = ()) -> bool:
        """Return whether, within the timeout, every node is ready and reports no stalled shard."""
        opener = self.build_opener()

        def is_ready(node: Node) -> bool:
            if node.is_retired or node in ignored_nodes:
                return True
            try:
                opener.open(f"{node.api_url}/readyz", timeout=3).close()
                with opener.open(f"{node.api_url}/v1/shards", timeout=5) as response:
                    return not any(shard["is_stalled"] for shard in json.load(response)["shards"])
            except (OSError, HTTPException):
                return False

        deadline = time.monotonic() + self.arguments.recovery_seconds
        with ThreadPoolExecutor(len(self.nodes)) as executor:
            while time.monotonic() < deadline:
                readiness = list(executor.map(is_ready, self.nodes))
                if all(readiness):
                    return True
                time.sleep(0.2)
        self.log_step("not recovered:", [node for node in self.nodes if not readiness[node.index]])
        return False


class FaultInjector:
    def __init__(self, network: LocalNetwork, seed: int, shard_count: int) -> None:
        self.network = network
        self.random = random.Random(seed)
        self.validators = [node for node in network.nodes if node.stake]
        nodes, observers = network.nodes, [node for node in network.nodes if not node.stake]
        self.observers = observers
        replicas = self.replicas = [
            [node for node in nodes if shard in node.shards] for shard in range(shard_count)
        ]
        self.change_thread: threading.Thread | None = None
        self.change_count = 0
        self.recorder: subprocess.Popen[bytes] | None = None
        # Tolerated faults leave one copy of each shard's history intact, as docs/promises.md
        # assumes.
        protected = {observers[1], *(shard_replicas[0] for shard_replicas in replicas)}
        unprotected = [node for node in self.validators if node not in protected]

        def select_minority() -> list[Node]:
            return [*self.select_by_stake(0.33), self.random.choice(observers)]

        def select_disk_minority(candidates: list[Node] = unprotected) -> list[Node]:
            return [*self.select_by_stake(0.33, candidates), observers[0], observers[2]]

        def select_most_replicas() -> list[Node]:
            return select_disk_minority(
                [node for node in self.random.choice(replicas) if node in unprotected]
            )

        self.tolerated_faults: dict[str, Callable[[], None]] = {
            "kill-minority": lambda: self.restart_nodes(select_minority()),
            "kill-majority": lambda: self.restart_nodes(self.select_by_stake(0.7)),
            "kill-shard": lambda: self.restart_nodes(self.random.choice(replicas), 14),
            "kill-observers": lambda: self.restart_nodes(observers),
            "kill-all": lambda: self.restart_nodes(nodes, 1),
            "kill-all-after-block": self.restart_after_block,
            "kill-all-repeated": lambda: self.restart_repeatedly(lambda: nodes, 4),
            "kill-random-repeated": lambda: self.restart_repeatedly(
                lambda: self.select_by_stake(0.5), 2
            ),
            "kill-all-staggered": self.restart_staggered,
            "terminate-all": lambda: self.restart_nodes(nodes, 1, signal.SIGTERM),
            "pause-minority": lambda: self.pause_nodes(select_minority()),
            "pause-majority": lambda: self.pause_nodes(self.select_by_stake(0.7)),
            "pause-shard": lambda: self.pause_nodes(self.random.choice(replicas), 14),
            "pause-all": lambda: self.pause_nodes(nodes),
            "wipe-minority": lambda: self.lose_disks(select_disk_minority(), False),
            "wipe-most-replicas": lambda: self.lose_disks(select_most_replicas(), False),
            "rollback-minority": lambda: self.lose_disks(select_disk_minority(), True),
            "rollback-most-replicas": lambda: self.lose_disks(select_most_replicas(), True),
            "kill-during-catch-up": lambda: self.kill_during_catch_up(select_disk_minority()),
            "kill-all-wipe-minority": lambda: self.lose_disks(select_disk_minority(), False, nodes),
            "kill-all-rollback-minority": lambda: self.lose_disks(
                select_disk_minority(), True, nodes, 4
            ),
            "wipe-only-current-replica": lambda: self.wipe_only_current_replica(
                self.random.choice(replicas[2:])
            ),
            "partition-minority": lambda: self.partition_nodes(select_minority()),
            "partition-half": lambda: self.partition_nodes(
                self.select_by_stake(0.55) + observers[:1]
            ),
            "partition-shard": lambda: self.partition_nodes(self.random.choice(replicas), 14),
            "partition-inbound": lambda: self.partition_nodes(
                select_minority(), directions=("in",)
            ),
            "partition-outbound": lambda: self.partition_nodes(
                select_minority(), directions=("out",)
            ),
            "partition-random-pairs": self.cut_random_pairs,
            "slow-shard": lambda: self.slow_nodes(self.random.choice(replicas)),
            "slow-minority": lambda: self.slow_nodes(select_minority()),
            "slow-after-stall": lambda: self.slow_after_stall(self.random.choice(replicas)),
            "lose-packets": self.lose_packets,
            "stutter": self.stutter_nodes,
            "replace-replicas": lambda: self.replace_replicas(self.random.choice(replicas)),
            "wrong-clocks": self.run_with_wrong_clocks,
            "attack": lambda: self.run_attackers(self.choose_attacks()),
            "forge": lambda: self.run_attackers(
                [*self.random.sample(FORGERIES[:4], 1), *self.random.sample(FORGERIES[4:], 2)]
            ),
            "fill-disks": lambda: self.fill_disks(select_minority()),
            "fill-all-disks": lambda: self.fill_disks(nodes),
            "exhaust-disks": lambda: self.exhaust_disks(select_minority()),
            "change": self.start_random_change,
            **{f"change-{kind}": partial(self.start_change, kind) for kind in CHANGE_KINDS},
            "upgrade": self.upgrade_nodes,
            FINAL_FAULT: lambda: self.restore_from_observer(
                [node for node in replicas[0] if node.stake], observers[1]
            ),
        }
        # The last shard has no observer. With "-first", the intact nodes start 15 s after the
        # others.
        self.excluded_faults: dict[str, Callable[[], None]] = {
            "wipe-replicas-except-observer": lambda: self.lose_disks(
                [n for n in replicas[0] if n.stake], False
            ),
            "wipe-shard": lambda: self.lose_disks(replicas[-1], False),
            "wipe-shard-rolling": lambda: self.wipe_sequentially(replicas[-1]),
            "rollback-shard": lambda: self.lose_disks(replicas[-1], True),
            "rollback-shard-100-blocks": lambda: self.lose_disks(
                replicas[-1], True, age_blocks=100
            ),
            "rollback-half": lambda: self.lose_disks(self.select_by_stake(0.5), True),
            "kill-all-wipe-half": lambda: self.lose_disks(self.select_by_stake(0.5), False, nodes),
            "kill-all-rollback-half": lambda: self.lose_disks(
                self.select_by_stake(0.5), True, nodes
            ),
            "kill-all-rollback-half-first": lambda: self.lose_disks(
                self.select_by_stake(0.5), True, nodes, 15
            ),
            "kill-all-rollback-quorum": lambda: self.lose_disks(
                self.select_by_stake(0.85), True, nodes
            ),
            "kill-all-rollback-quorum-first": lambda: self.lose_disks(
                self.select_by_stake(0.85), True, nodes, 15
            ),
            "rollback-third-lagging-third": self.roll_back_with_lagging_minority,
            "rollback-validators": lambda: self.lose_disks(self.validators, True),
            "rollback-all": lambda: self.lose_disks(nodes, True),
            "wipe-all": lambda: self.lose_disks(nodes, False),
        }

    def select_by_stake(self, max_share: float, candidates: list[Node] | None = None) -> list[Node]:
        candidates = self.validators if candidates is None else candidates
        selected: list[Node] = []
        for node in self.random.sample(candidates, len(candidates)):
            if self.network.compute_stake_share([*selected, node]) <= max_share:
                selected.append(node)
        return selected

    def update_replicas(self) -> None:
        """Follow the placement, which repairs change."""
        for shard in self.network.fetch_json("/v1/shards?min_height=1")["shards"]:
            observers = [
                node for node in self.replicas[shard["shard"]] if node not in self.validators
            ]
            replicas = [self.validators[validator_id] for validator_id in shard["replicas"]]
            self.replicas[shard["shard"]][:] = replicas + observers

    def partition_nodes(
        self, nodes: list[Node], seconds: float = 9, directions: tuple[str, ...] = ("in", "out")
    ) -> None:
        self.network.log_step(f"cut {directions} for {seconds} s", nodes)
        pairs = [
            (node.index, other.index)
            for node in nodes
            for other in self.network.nodes
            if other not in nodes
        ]
        self.network.links.cut_pairs(
            pairs * ("out" in directions) + [pair[::-1] for pair in pairs] * ("in" in directions)
        )
        time.sleep(seconds)
        self.network.links.heal_links()

    def cut_random_pairs(self) -> None:
        for _ in range(4):
            pairs = itertools.permutations(range(len(self.network.nodes)), 2)
            self.network.links.cut_pairs([pair for pair in pairs if self.random.random() < 0.15])
            time.sleep(self.random.uniform(1, 4))
            self.network.links.heal_links()

    def slow_nodes(self, nodes: list[Node], seconds: float = 14) -> None:
        kilobits = self.random.choice([300, 600, 1200, 2500])
        self.network.log_step(f"limit to {kilobits} kbit/s for {seconds} s", nodes)
        self.network.links.slow_nodes([node.index for node in nodes], kilobits)
        time.sleep(seconds)
        self.network.links.heal_links()

    def slow_after_stall(self, nodes: list[Node]) -> None:
        """Fill a shard's inbox, then let it drain over slow links, so that batches
        apply in parts.
        """
        self.pause_nodes(nodes, 6)
        self.slow_nodes(nodes)

    def lose_packets(self) -> None:
        self.network.links.drop_packets(self.random.choice([5, 15, 30]))
        time.sleep(12)
        self.network.links.heal_links()

    def stutter_nodes(self) -> None:
        """Pause random validators for under a block at a time, so that chunks are late."""
        interval_seconds, end_time = (
            self.network.arguments.block_interval_ms / 1000,
            time.monotonic() + 14,
        )
        while time.monotonic() < end_time:
            nodes = self.select_by_stake(self.random.choice([0.2, 0.3, 0.45]))
            self.network.signal_nodes(nodes, signal.SIGSTOP)
            time.sleep(self.random.uniform(0.3, 1.3) * interval_seconds)
            self.network.signal_nodes(nodes, signal.SIGCONT)
            time.sleep(self.random.uniform(0, 0.3) * interval_seconds)

    def replace_replicas(self, replicas: list[Node]) -> None:
        """Stop some replicas until their shard has moved, if --repair-after-blocks
        is at most 60.
        """
        nodes = self.select_by_stake(0.3, [node for node in replicas if node.stake])[
            : self.random.choice([1, 2, 3])
        ]
        block_count = min(self.network.arguments.repair_after_blocks, 60) + self.random.randint(
            0, 15
        )
        self.restart_nodes(nodes, block_count * self.network.arguments.block_interval_ms / 1000)

    def run_with_wrong_clocks(self) -> None:
        nodes = [*self.select_by_stake(0.32), self.observers[0]] if FAKETIME_LIBRARY else []
        for node in nodes:
            node.clock_offset_seconds = self.random.choice([-1, 1]) * self.random.choice(
                [0.7, 3, 40, 400, 7200]
            )
        self.restart_nodes(nodes, 0)
        time.sleep(14)
        for node in nodes:
            node.clock_offset_seconds = 0
        self.restart_nodes(nodes, 0)

    def choose_attacks(self) -> list[str]:
        late_attacks = [[], ["late-chunks"], ["displacing-chunks"]]
        return self.random.sample(ATTACKS, 2) + self.random.choice(late_attacks)

    def run_attackers(self, attacks: list[str]) -> None:
        nodes = (
            self.select_by_stake(0.3) if Path(self.network.arguments.faulty_binary).exists() else []
        )
        self.network.log_step(f"attacks {attacks}", nodes)
        for node in nodes:
            node.attacks = sorted(set(attacks))
        self.restart_nodes(nodes, 0)
        time.sleep(22)
        for node in nodes:
            node.attacks = []
        self.restart_nodes(nodes, 0)
        # Peers ban these nodes for 10 minutes, or until they restart.
        if {"invalid-endorsements", *FORGERIES} & set(attacks):
            if not self.network.wait_until_recovered(ignored_nodes=nodes):
                self.network.failures.append(f"no recovery of the honest nodes from {attacks}")
            self.restart_nodes(self.network.nodes, 0)

    def make_change(self, edits: list[str], may_fail: bool = True) -> bool:
        """Return whether the change is active. A fault may make `propose` refuse it for a time."""
        self.change_count += 1
        self.network.log_step(f"  change {edits}")
        run_command, network_option = self.network.run_command, self.network.get_network_option()
        change_file = str(self.network.directory / f"change-{self.change_count}.json")
        homes = [str(node.home) for node in self.validators if not node.is_retired]
        for attempt in range(1, PROPOSAL_ATTEMPT_COUNT + 1):
            options = [network_option, f"--output={change_file}", *edits]
            has_next_attempt = attempt < PROPOSAL_ATTEMPT_COUNT
            if run_command("change", "propose", *options, may_fail=may_fail or has_next_attempt):
                with self.network.home_lock:
                    is_approved = run_command("change", "approve", change_file, "--home", *homes)
                return is_approved and run_command(
                    "change", "submit", network_option, change_file, may_fail=may_fail
                )
            time.sleep(3)
        return False

    def wait_for_change(self) -> None:
        if self.change_thread:
            self.change_thread.join()

    def build_controller_edits(self) -> list[str]:
        """Name a random account of the genesis in each shard."""
        arguments = self.network.arguments
        first_number = self.random.randrange(arguments.accounts - arguments.shards)
        account_ids = map(format_account_id, range(first_number, first_number + arguments.shards))
        delay_ms = self.random.choice([2, 4]) * arguments.block_interval_ms
        return [f"--set-controllers={','.join(account_ids)}", f"--recovery-delay-ms={delay_ms}"]

    def add_validator(self) -> Node | None:
        node = self.network.create_validator_home()
        if not self.make_change([f"--add-validator={REGIONS[0]}={node.home / 'descriptor.json'}"]):
            return None
        self.network.join_validator(node)
        self.validators.append(node)
        return node

    def start_random_change(self) -> None:
        if not (self.change_thread and self.change_thread.is_alive()):
            self.start_change(self.random.choice(CHANGE_KINDS))

    def start_change(self, kind: str) -> None:
        """Make a change in the background, so that the following faults overlap its activation."""
        self.wait_for_change()
        active = [node for node in self.validators if node.stake and not node.is_retired]
        node = self.random.choice(sorted(active, key=lambda node: node.stake)[: len(active) // 2])
        treasury = self.network.fetch_json("/v1/currencies?min_height=1")["currencies"][0][
            "treasury"
        ]
        edits = [f"--add-currency=NEW{self.change_count},2,1000000.00,{treasury}"]
        new_stakes: dict[Node, int] = {}
        if kind == "controllers":
            edits = self.build_controller_edits()
        elif kind == "stake":
            new_stakes[node] = self.random.randint(node.stake // 2, node.stake)
        elif kind == "removal":
            new_stakes[node] = 0
        elif kind == "replacement" and (successor := self.add_validator()):
            new_stakes = {node: 0, successor: node.stake}
        elif kind == "rotation":
            self.network.run_command("validator", "rotate-keys", f"--home={node.home}")
            self.restart_nodes([node], 0)
            descriptor = max(node.home.glob("keys/rotation-*/descriptor.json"))
            copy = shutil.copy(descriptor, self.network.directory / "rotated-descriptor.json")
            edits = [f"--rotate-keys={node.validator_id}={copy}"]
        edits += [
            f"--set-stake={other.validator_id}={stake}"
            if stake
            else f"--remove-validator={other.validator_id}"
            for other, stake in new_stakes.items()
        ]
        next_tables = [
            [new_stakes.get(other, stakes[other.index]) for other in self.network.nodes]
            for stakes in self.network.stake_tables
        ]
        self.network.stake_tables = self.network.stake_tables + next_tables

        def apply_edits() -> None:
            if self.make_change(edits):
                for other, stake in new_stakes.items():
                    other.is_retired, other.stake = not stake, stake or other.stake
                self.network.stake_tables = next_tables

        self.change_thread = threading.Thread(target=apply_edits, daemon=True)
        self.change_thread.start()

    def restart_nodes(
        self,
        nodes: list[Node],
        down_seconds: float = 6,
        signal_number: signal.Signals = signal.SIGKILL,
    ) -> None:
        self.network.stop_nodes(nodes, signal_number)
        time.sleep(down_seconds)
        self.network.start_nodes(nodes)

    def restart_after_block(self) -> None:
        """Kill all nodes as soon as a client has seen a new block, which may be on no disk yet."""
        height = self.network.fetch_json("/v1/head")["height"]
        self.network.fetch_json(f"/v1/head?min_height={height + 1}&timeout_ms=2500")
        self.restart_nodes(self.network.nodes, 0)

    def fill_disks(self, nodes: list[Node]) -> None:
        """Leave less than the reserve, and record the time in which all report `disk_full`."""
        record = {"type": "disk_full", "has_all_nodes": nodes == self.network.nodes}
        if not (nodes := [node for node in nodes if node.disk]):
            return
        self.network.log_step("fill the disks of", nodes)
        for node in nodes:
            node.disk.fill_space(FULL_DISK_FREE_BYTES)
        waiting, deadline = [node for node in nodes if not node.is_retired], time.monotonic() + 60
        while waiting := [
            node for node in waiting if self.network.fetch_phase(node) != "disk_full"
        ]:
            if time.monotonic() > deadline:
                self.network.failures.append(f"node {waiting[0].index} did not report disk_full")
                break
            time.sleep(0.5)
        record |= {"nodes": [node.index for node in nodes], "start": time.monotonic()}
        time.sleep(14)
        self.network.fault_records.append(record | {"end": time.monotonic()})
        for node in nodes:
            node.disk.free_space()

    def exhaust_disks(self, nodes: list[Node]) -> None:
        """Let the writes of `nodes` fail, then add space and restart them."""
        nodes = [node for node in nodes if node.disk]
        self.network.log_step("exhaust the disks of", nodes)
        for node in nodes:
            node.may_exit = True
            node.disk.fill_space(0)
        time.sleep(10 * bool(nodes))
        for node in nodes:
            node.disk.free_space()
        self.restart_nodes(nodes, 0)

    def restart_repeatedly(
        self, select_nodes: Callable[[], list[Node]], max_uptime_seconds: float
    ) -> None:
        for _ in range(6):
            time.sleep(self.random.uniform(0.05, max_uptime_seconds))
            self.restart_nodes(select_nodes(), self.random.uniform(0, 0.3))

    def restart_staggered(self) -> None:
        """Kill a minority, then the others, and start the outdated minority first."""
        outdated = self.select_by_stake(0.3)
        others = [node for node in self.network.nodes if node not in outdated]
        self.network.stop_nodes(outdated)
        time.sleep(5)
        self.network.stop_nodes(others)
        self.network.start_nodes(outdated)
        time.sleep(4)
        self.network.start_nodes(others)

    def pause_nodes(self, nodes: list[Node], seconds: float = 6) -> None:
        self.network.log_step(f"SIGSTOP for {seconds} s", nodes)
        self.network.signal_nodes(nodes, signal.SIGSTOP)
        time.sleep(seconds)
        self.network.signal_nodes(nodes, signal.SIGCONT)

    def lose_disks(
        self,
        nodes: list[Node],
        is_rollback: bool,
        killed_nodes: list[Node] | None = None,
        intact_delay_seconds: float = 0,
        age_blocks: int | None = None,
    ) -> None:
        """Kill `killed_nodes` (default `nodes`), wipe or roll back `nodes`, and
        start those first.
        """
        if is_rollback:
            self.network.copy_disks(nodes)
            age_blocks = age_blocks or self.random.choice([1, 3, 8])
            time.sleep(age_blocks * self.network.arguments.block_interval_ms / 1000)
        self.network.stop_nodes(killed_nodes or nodes)
        self.network.replace_disks(nodes, is_rollback)
        time.sleep(self.random.uniform(0, 1))
        self.network.start_nodes(nodes)
        if intact_nodes := [node for node in killed_nodes or [] if node not in nodes]:
            time.sleep(intact_delay_seconds)
            self.network.start_nodes(intact_nodes)

    def roll_back_with_lagging_minority(self) -> None:
        """Start first a quorum of under a third with intact but outdated disks and over a third
        rolled back.
        """
        lagging = self.select_by_stake(0.32)
        running = [node for node in self.network.nodes if node not in lagging]
        rolled_back = self.select_by_stake(0.39, [node for node in running if node.stake])
        self.network.stop_nodes(lagging)
        self.network.copy_disks(rolled_back)
        time.sleep(10)
        self.network.stop_nodes(running)
        self.network.replace_disks(rolled_back, True)
        self.network.start_nodes(lagging + rolled_back)
        time.sleep(15)
        self.network.start_nodes([node for node in running if node not in rolled_back])

    def upgrade_nodes(self) -> None:
        """Follow "Rolling restart or upgrade" of docs/runbook.md, with two nodes at a time."""
        nodes = [node for node in self.network.nodes if node.earlier_binary]
        self.random.shuffle(nodes)
        for start in range(0, len(nodes), 2):
            for node in nodes[start : start + 2]:
                node.earlier_binary = None
            self.restart_nodes(nodes[start : start + 2], 0, signal.SIGTERM)
            if not self.network.wait_until_recovered():
                return
        if nodes and self.recorder:
            self.recorder.send_signal(signal.SIGUSR1)
            self.make_change(["--activate-version=6"], may_fail=False)

    def export_backup(self) -> None:
        """Export a backup under load, and leave later blocks for the restart to undo."""
        backup_option = f"--dir={self.network.directory / 'restart-backup'}"
        self.network.run_command(
            "snapshot", "export", backup_option, self.network.get_network_option()
        )
        time.sleep(12)

    def restore_from_observer(self, replicas: list[Node], observer: Node) -> None:
        """Wipe `replicas`, the validators of shard 0, then follow "Restore" of docs/history.md."""
        self.lose_disks(replicas, False)
        time.sleep(10)
        backup_option = f"--dir={self.network.directory / 'backup'}"
        # Only the observer is listed, because each wiped replica delays each chunk request by 4 s.
        document = json.loads((self.network.directory / "network.json").read_text())
        network_file = self.network.directory / "observer-network.json"
        network_file.write_text(
            json.dumps(document | {"nodes": [document["nodes"][observer.index]]})
        )
        self.network.run_command(
            "snapshot", "export", backup_option, f"--network={network_file}", "--shards=0"
        )
        self.network.stop_nodes(replicas[:1], signal.SIGTERM)
        self.network.run_command("snapshot", "restore", backup_option, f"--home={replicas[0].home}")
        self.network.start_nodes(replicas[:1])

    def wipe_only_current_replica(self, replicas: list[Node]) -> None:
        """Run a shard on one replica, then wipe that one, so that only endorsers hold the latest
        chunks.
        """
        self.network.stop_nodes(replicas[:-1])
        time.sleep(self.random.choice([10, 75]) * self.network.arguments.block_interval_ms / 1000)
        self.lose_disks(replicas[-1:], False, self.network.nodes)

    def wipe_sequentially(self, nodes: list[Node]) -> None:
        for node in nodes:
            self.lose_disks([node], False)
            self.network.wait_until_recovered()

    def kill_during_catch_up(self, nodes: list[Node]) -> None:
        self.lose_disks(nodes, False)
        self.restart_repeatedly(lambda: nodes, 1)

    def iterate_schedule(
        self, names: list[str], seconds: float, skip_final_fault: bool
    ) -> Iterator[str]:
        """Yield `names` in turn for `seconds`. The default is the shuffled tolerated faults, then
        FINAL_FAULT.
        """
        default_names = [
            name
            for name in self.tolerated_faults
            if name not in (FINAL_FAULT, "upgrade") and not name.startswith("change-")
        ]
        default_names += [
            "change",
            "change",
            "attack",
            "attack",
            "stutter",
            "slow-shard",
            "replace-replicas",
            "replace-replicas",
        ]
        if any(node.earlier_binary for node in self.network.nodes):
            yield "upgrade"
        end_time = time.monotonic() + seconds
        for name in itertools.cycle(names or self.random.sample(default_names, len(default_names))):
            yield name
            if time.monotonic() > end_time:
                break
        if not names and not skip_final_fault:
            self.update_replicas()
            if self.network.compute_stake_share(self.replicas[0]) < 1 / 3:
                yield FINAL_FAULT
            else:
                self.network.log_step(
                    f"{FINAL_FAULT} is omitted: the replicas of shard 0 hold a third of stake"
                )

    def run_faults(self, schedule: Iterable[str]) -> list[FaultResult]:
        """Run the faults of `schedule`, up to the first from which the network does not recover."""
        faults = self.tolerated_faults | self.excluded_faults
        results: list[FaultResult] = []
        time.sleep(4)
        for name in schedule:
            self.network.log_step(name)
            self.update_replicas()
            start_time = time.monotonic()
            faults[name]()
            heal_time = time.monotonic()
            has_recovered = self.network.wait_until_recovered()
            time.sleep(self.random.uniform(2, 3))
            results.append(
                FaultResult(name, start_time, heal_time, time.monotonic(), has_recovered)
            )
            if not has_recovered and name in self.tolerated_faults:
                self.network.failures.append(f"no recovery from the tolerated fault {name}")
            if not has_recovered:
                return results
        self.wait_for_change()
        return results


def print_unavailability(checker: Checker, results: list[FaultResult]) -> None:
    """Print each fault's longest time without a new height, and without a new debit
    on one shard.
    """
    height_times: list[float] = []
    max_height = 0
    for call in checker.calls:
        if (call["response"].get("height") or 0) > max_height:
            max_height = call["response"]["height"]
            height_times.append(call["end"])
    debit_times: dict[int, dict[str, float]] = {}
    for call, transaction_id, status in checker.statuses:
        sender = checker.transactions[transaction_id]["from"]
        if status.get("debit_height") and sender in checker.accounts:
            debit_times.setdefault(checker.verifier.get_shard(sender), {}).setdefault(
                transaction_id, call["end"]
            )

    def compute_max_gap(times: Iterable[float], result: FaultResult) -> float:
        inner_times = (value for value in times if result.start_time < value < result.end_time)
        return max(
            end - start
            for start, end in itertools.pairwise([result.start_time, *inner_times, result.end_time])
        )

    print(f"{'fault':32} duration_s height_gap_s shard_debit_gap_s result")
    for result in results:
        duration, height_gap = (
            result.heal_time - result.start_time,
            compute_max_gap(height_times, result),
        )
        debit_gap = max(
            (compute_max_gap(times.values(), result) for times in debit_times.values()), default=0
        )
        state = "recovered" if result.has_recovered else "not recovered"
        print(f"{result.name:32} {duration:10.1f} {height_gap:12.1f} {debit_gap:17.1f} {state}")


def run_load_bursts(
    arguments: argparse.Namespace, directory: Path, stop_event: threading.Event
) -> None:
    """Add bursts of random workloads to the steady load, with pauses between them."""
    generator = random.Random(arguments.seed)
    with (directory / "bursts.log").open("wb") as log:
        while arguments.burst_rate and not stop_event.wait(generator.uniform(3, 20)):
            command = [
                arguments.binary,
                "load",
                f"--network={directory / 'network.json'}",
                "--checked-balances=0",
            ]
            command += [
                f"--rate={arguments.burst_rate}",
                f"--seconds={generator.randint(2, 6)}",
                "--drain-seconds=10",
            ]
            command += [
                f"--workload={generator.choice(LOAD_WORKLOADS)}",
                f"--seed={generator.randrange(1 << 30)}",
            ]
            with subprocess.Popen(command, stdout=log, stderr=log) as process:
                while process.poll() is None and not stop_event.wait(0.2):
                    pass
                process.kill()


def print_log_summary(network: LocalNetwork) -> None:
    """Print the number of each distinct warning and error in the nodes' logs."""
    counts: Counter[str] = Counter()
    for node in network.nodes:
        for line in network.get_log_file(node).read_text(errors="replace").splitlines():
            if match := re.search(r"(WARN|ERROR|panicked) .*?(?= \w+=|$)", line):
                counts[re.sub(r"\d+", "N", match[0])[:150]] += 1
    print(
        "Log messages:",
        *(f"{count:9d}  {message}" for message, count in counts.most_common()),
        sep="\n",
    )


def record_incarnation(
    injector: FaultInjector, directory: Path, settings: Json
) -> tuple[Checker, bool]:
    """Record clients under faults in `directory`. Return the checked history, and whether the
    network recovered.
    """
    network, arguments = injector.network, injector.network.arguments
    history_path, network_option = directory / "history.jsonl", network.get_network_option()
    client_seconds = f"--seconds={arguments.seconds + arguments.recovery_seconds + 900}"
    incarnation_options = (
        [f"--incarnation={settings['incarnation_id']}"] if "incarnation_id" in settings else []
    )
    kept_epochs = settings.get("kept_epochs", [])
    clients: list[subprocess.Popen[bytes]] = []
    stop_event = threading.Event()
    burst_thread = threading.Thread(
        target=run_load_bursts, args=(arguments, network.directory, stop_event)
    )
    (directory / "settings.jsonl").write_text(
        "".join(json.dumps(record) + "\n" for record in [settings, *kept_epochs])
    )
    try:
        command = [
            sys.executable,
            Path(__file__).with_name("follow_chain.py"),
            network_option,
            *incarnation_options,
        ]
        command.append(
            f"--known-epoch={max((record['epoch'] for record in kept_epochs), default=0)}"
        )
        clients.append(
            follower := subprocess.Popen([*command, f"--output={directory / 'chain.jsonl'}"])
        )
        with (directory / "load.log").open("wb") as log:
            options = [
                f"--rate={arguments.load_rate}",
                f"--workload={arguments.load_workload}",
                "--checked-balances=0",
            ]
            command = [arguments.binary, "load", network_option, client_seconds, *options]
            clients.append(load := subprocess.Popen(command, stdout=log, stderr=log))
        command = [
            sys.executable,
            Path(__file__).with_name("record.py"),
            network_option,
            client_seconds,
            *incarnation_options,
        ]
        command += [
            f"--history={history_path}",
            f"--timeout-seconds={arguments.recovery_seconds + 30}",
        ]
        command += [f"--binary={arguments.binary}", f"--rate-scale={arguments.rate_scale}"]
        command += ["--allow-pruning"] * bool(
            arguments.retention_blocks or settings["has_lost_history"]
        )
        command += [f"--retention-blocks={arguments.retention_blocks}"] * bool(
            arguments.retention_blocks and not arguments.archive
        )
        command += ["--lost-history"] * settings["has_lost_history"]
        command += ["--earlier-release"] * settings["has_earlier_release"]
        command += [f"--access-file={network.directory / 'access.json'}"] * arguments.access_tokens
        clients.append(recorder := subprocess.Popen(command, stdout=subprocess.PIPE))
        injector.recorder = recorder
        if (
            not any(line.startswith(b"phase: workload") for line in recorder.stdout or [])
            or load.poll() is not None
        ):
            sys.exit(2)
        schedule = injector.iterate_schedule(
            arguments.faults,
            arguments.seconds,
            arguments.skip_final_fault or arguments.restart_chain,
        )
        burst_thread.start()
        if importlib.util.find_spec("basalt_ledger"):
            command = [
                sys.executable,
                Path(__file__).with_name("record_sdk.py"),
                network_option,
                client_seconds,
            ]
            command += [f"--repeat-orders={network.directory / 'sdk.jsonl'}"] * bool(
                incarnation_options
            )
            clients.append(subprocess.Popen([*command, f"--output={directory / 'sdk.jsonl'}"]))
        has_all_history = not settings["has_lost_history"] and (
            arguments.archive or not arguments.retention_blocks
        )
        for name in ("webhooks", "payouts") if has_all_history else ():
            command = [
                sys.executable,
                Path(__file__).with_name(f"record_{name}.py"),
                network_option,
            ]
            command += [f"--binary={arguments.binary}", f"--output={directory / name}.jsonl"]
            clients.append(subprocess.Popen(command))
        results = injector.run_faults(schedule)
        has_recovered = results[-1].has_recovered
        if arguments.restart_chain and has_recovered and not incarnation_options:
            injector.export_backup()
        if exited := [client.args for client in clients if client.poll() is not None]:
            network.failures.append(f"clients exited during the faults: {exited}")
        stop_event.set()
        load.kill()
        for client in clients[clients.index(recorder) :]:
            client.terminate()
        recorder.wait()
        follower.terminate()
        follower.wait()
        if has_recovered and has_all_history:
            network.run_command("audit", network_option)
    finally:
        stop_event.set()
        for client in clients:
            client.terminate()  # Some have child processes to stop.
        time.sleep(0.5)
        for client in clients:
            client.kill()
            client.wait()
        network.stop_nodes(network.nodes)
    records, network.fault_records = network.fault_records, []
    (directory / "faults.jsonl").write_text("".join(json.dumps(item) + "\n" for item in records))
    checker = Checker(load_history(history_path))
    checker.run_checks(allow_incomplete=not has_recovered)
    print_unavailability(checker, results)
    return checker, has_recovered


def record_restart(injector: FaultInjector, earlier: Checker) -> Checker | None:
    """Follow "Restarting the chain" of docs/runbook.md, and record the next incarnation. Return
    None if a step fails.
    """
    network = injector.network
    directory, backup_option = (
        network.directory / "restarted",
        f"--dir={network.directory / 'restart-backup'}",
    )
    restart_file, network_option = (
        str(network.directory / "restart.json"),
        network.get_network_option(),
    )
    directory.mkdir()
    homes = [str(node.home) for node in injector.validators if not node.is_retired]
    steps = [
        ["propose", backup_option, f"--output={restart_file}", "--pause-blocks=0"],
        ["approve", restart_file, "--home", *homes],
    ]
    steps += [
        ["join", restart_file, f"--home={node.home}", backup_option] for node in network.nodes
    ]
    steps.append(["accept", restart_file, network_option])
    if not all(network.run_command("recovery", *step) for step in steps):
        return None
    restart = read_restart(Path(restart_file))
    network.incarnation_id = restart["incarnation_id"]
    network.start_nodes(network.nodes)
    if not network.wait_until_recovered():
        network.failures.append("no recovery from the restart of the chain")
        return None
    record_probes(directory, earlier, restart)
    replaced_directories = [
        str(path) for node in network.nodes for path in node.home.glob("data.before-*")
    ]
    reopening = ["recovery", "reopen", network_option, "--replaced-data", *replaced_directories]
    # The command may refuse the data alone only if the checks above have delayed the restart.
    created_ms = json.loads(Path(restart_file).read_text())["restart"]["created_ms"]
    unseen_ms = created_ms - int(earlier.blocks[max(earlier.blocks)]["timestamp_ms"])
    is_late = unseen_ms > MAX_UNSEEN_MS
    if not network.run_command(*reopening, may_fail=is_late) and not (
        is_late and network.run_command(*reopening, "--reserve=0")
    ):
        return None
    kept_epochs = [record for record in earlier.records if record["type"] == "chain_epoch"]
    settings = (
        earlier.settings | restart | {"kept_epochs": kept_epochs, "has_earlier_release": False}
    )
    later, _ = record_incarnation(injector, directory, settings)
    check_restart(earlier, later, load_probes(directory))
    return later


def run_test(arguments: argparse.Namespace, directory: Path, links: Links) -> int:
    network = LocalNetwork(arguments, directory, links)
    network.create_homes()
    injector = FaultInjector(network, arguments.seed, arguments.shards)
    if (
        not set(arguments.faults)
        <= injector.tolerated_faults.keys() | injector.excluded_faults.keys()
    ):
        print("--faults accepts the tolerated faults:", *injector.tolerated_faults)
        print("and, outside the documented assumptions:", *injector.excluded_faults)
        return 2
    settings = {
        "type": "settings",
        "retention_blocks": arguments.retention_blocks,
        "has_archive": arguments.archive,
    }
    settings |= {
        "validator_count": arguments.validators,
        "has_lost_history": any(name.startswith("wipe-shard") for name in arguments.faults),
    }
    settings |= {"seed": arguments.seed, "has_earlier_release": bool(arguments.upgrade_from)}
    try:
        network.start_nodes(network.nodes)
        if not network.wait_until_recovered():
            return 2
        checker, has_recovered = record_incarnation(injector, directory, settings)
        checkers = [checker]
        if (
            arguments.restart_chain
            and has_recovered
            and (later := record_restart(injector, checker))
        ):
            checkers.append(later)
    finally:
        network.stop_nodes(network.nodes)
        for node in (node for node in network.nodes if node.disk):
            node.disk.unmount_image()
    print_log_summary(network)
    checkers[-1].statistics["bytes lost to power losses"] = network.lost_byte_count
    checkers[-1].expect_true(
        "Nodes keep running and recover", not network.failures, failures=network.failures
    )
    for checker in checkers:
        checker.print_report()
    return 1 if any(checker.violations for checker in checkers) else 0


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--binary", required=True, help="the basalt executable")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=300, help="no fault starts after this time")
    parser.add_argument(
        "--faults", type=lambda text: text.split(","), default=[], help="names; 'list' prints them"
    )
    parser.add_argument("--skip-final-fault", action="store_true", help=f"omit {FINAL_FAULT}")
    parser.add_argument(
        "--upgrade-from", metavar="BINARY", help="release 0.5.0, which the first fault replaces"
    )
    parser.add_argument(
        "--restart-chain",
        action="store_true",
        help="restart the chain after the faults, and run faults again",
    )
    parser.add_argument(
        "--power-loss",
        action="store_true",
        help="put each home on a disk image, which can fill up and loses unsynced writes at a kill",
    )
    parser.add_argument(
        "--access-tokens",
        action="store_true",
        help="all nodes require tokens; not with --upgrade-from",
    )
    parser.add_argument("--validators", type=int, default=16)
    parser.add_argument("--shards", type=int, default=4, help="at least 3")
    parser.add_argument("--base-port", type=int, default=14000)
    parser.add_argument("--accounts", type=int, default=10_000)
    parser.add_argument("--repair-after-blocks", type=int, default=600)
    parser.add_argument(
        "--retention-blocks",
        type=int,
        help="protocol.retention_blocks of every node but the archive",
    )
    parser.add_argument(
        "--archive", action="store_true", help="make the second observer an archive of all shards"
    )
    parser.add_argument(
        "--burst-rate", type=int, default=2000, help="transfers per second of the load's bursts"
    )
    parser.add_argument(
        "--rate-scale", type=float, default=1, help="multiplier of the recorder's request rates"
    )
    parser.add_argument(
        "--faulty-binary", help="default: basalt-faulty-node beside --binary, if it exists"
    )
    parser.add_argument("--block-interval-ms", type=int, default=1000)
    parser.add_argument("--payment-id-window-ms", type=int, default=3_600_000)
    parser.add_argument(
        "--load-rate", type=int, default=300, help="background transfers per second"
    )
    parser.add_argument("--load-workload", default="skewed")
    parser.add_argument(
        "--recovery-seconds", type=int, default=60, help="timeout of the recovery from each fault"
    )
    parser.add_argument(
        "--set", action="append", default=[], metavar="TABLE.KEY=VALUE", help="node setting"
    )
    parser.add_argument(
        "--set-on-shard-0", action="append", default=[], help="like --set, for its genesis replicas"
    )
    parser.add_argument(
        "--output-directory", type=Path, help="default: a temporary one, kept only after a failure"
    )
    arguments = parser.parse_args()
    enter_private_namespace(has_private_mounts=arguments.power_loss)
    arguments.binary = str(Path(shutil.which(arguments.binary) or arguments.binary).absolute())
    arguments.faulty_binary = arguments.faulty_binary or str(
        Path(arguments.binary).with_name("basalt-faulty-node")
    )
    if arguments.output_directory:
        arguments.output_directory.mkdir(parents=True)
    directory = (
        arguments.output_directory or Path(tempfile.mkdtemp(prefix="promise-check-"))
    ).resolve()
    print(f"output directory: {directory}", flush=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with Links() as links:
        exit_status = run_test(arguments, directory, links)
    if exit_status == 0 and not arguments.output_directory:
        shutil.rmtree(directory)
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
