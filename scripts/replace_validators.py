#!/usr/bin/env python3
"""Replace a share of a test network's stake in steps, and rotate one validator's keys.

Run it at the same time on every machine of a network from `basalt testnet`, before any other
change. Each replaced validator gets a successor on its machine. Secret keys stay where they are:
the machines exchange descriptors and change files, which each serves from DIR/changes over HTTP,
on the port below the network's --base-port.
"""

import argparse
import json
import os
import signal
import subprocess
import threading
import time
import tomllib
import urllib.request
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

Node = dict[str, Any]

MAX_STEP_SHARE = 0.1
MAX_STEP_VALIDATORS = 64
# A machine that has not approved by then is left out.
APPROVAL_TIMEOUT_SECONDS = 30
POLL_SECONDS = 1.0


def print_progress(message: str) -> None:
    print(f"{time.time():.1f} {message}", flush=True)


def select_validators(validators: list[Node], share: float) -> list[Node]:
    """Return the heaviest validators with over `share` of stake, up to half of each shard."""
    replica_counts = Counter(shard for node in validators for shard in node["shards"])
    selected: list[Node] = []
    for node in sorted(validators, key=lambda node: -node["stake"]):
        counts = Counter(shard for other in [*selected, node] for shard in other["shards"])
        if all(2 * count <= replica_counts[shard] for shard, count in counts.items()):
            selected.append(node)
        if sum_stake(selected) > share * sum_stake(validators):
            return selected
    raise SystemExit(f"no validators with a share of {share} leave each shard half its replicas")


def sum_stake(nodes: list[Node]) -> int:
    return sum(node["stake"] for node in nodes)


def split_steps(nodes: list[Node], max_stake: float) -> list[list[Node]]:
    steps: list[list[Node]] = []
    for node in nodes:
        for step in steps:
            if len(step) < MAX_STEP_VALIDATORS and sum_stake([*step, node]) <= max_stake:
                step.append(node)
                break
        else:
            steps.append([node])
    return steps


class QuietHandler(SimpleHTTPRequestHandler):
    def log_message(self, format: str, *arguments: Any) -> None:
        pass


class Machine:
    """This machine's part of each change."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.deadline = options, time.monotonic() + options.timeout
        self.network_path = options.dir / "network.json"
        self.nodes: list[Node] = json.loads(self.network_path.read_bytes())["nodes"]
        self.validators = [node for node in self.nodes if "validator" in node]
        self.hosts = sorted({node["host"] for node in self.validators})
        self.homes = [self.get_home(node) for node in self.validators if self.is_local(node)]
        self.base_port = urlsplit(self.nodes[0]["api_url"]).port or 0
        self.directory: Path = options.dir / "changes"
        self.directory.mkdir()
        self.epoch = 0
        handler = partial(QuietHandler, directory=self.directory)
        server = ThreadingHTTPServer((options.listen_ip, self.base_port - 1), handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def is_local(self, node: Node) -> bool:
        return bool(node["host"] == self.options.host)

    def get_home(self, node: Node) -> Path:
        return Path(self.options.dir, "nodes", Path(node["home"]).name)

    def run_basalt(self, *arguments: object) -> bool:
        command = [self.options.basalt, *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode:
            print_progress(f"{' '.join(command[1:3])}: {result.stderr.strip()}")
        return not result.returncode

    def wait_until(self, description: str, condition: Callable[[], bool]) -> None:
        while not condition():
            if time.monotonic() > self.deadline:
                raise SystemExit(f"timed out before {description}")
            time.sleep(POLL_SECONDS)

    def require_basalt(self, *arguments: object) -> None:
        if not self.run_basalt(*arguments):
            raise SystemExit(1)

    def publish_file(self, path: Path, name: str) -> None:
        (self.directory / "partial").write_bytes(path.read_bytes())
        (self.directory / "partial").replace(self.directory / name)

    def download_file(self, host: str, name: str, timeout_seconds: float) -> Path | None:
        deadline = min(self.deadline, time.monotonic() + timeout_seconds)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        path = self.directory / f"{host}-{name}"
        while time.monotonic() < deadline:
            try:
                with opener.open(f"http://{host}:{self.base_port - 1}/{name}", timeout=5) as reply:
                    path.write_bytes(reply.read())
                return path
            except OSError:
                time.sleep(POLL_SECONDS)
        return None

    def require_file(self, host: str, name: str) -> Path:
        if path := self.download_file(host, name, self.options.timeout):
            return path
        raise SystemExit(f"timed out before {host} published {name}")

    def start_node(self, home: Path, predecessor: Node) -> None:
        config = tomllib.loads((self.get_home(predecessor) / "config.toml").read_text())
        settings = [f"threads.{name}={value}" for name, value in config.get("threads", {}).items()]
        command = [self.options.basalt, "node", "--home", str(home)]
        command += [f"--set={setting}" for setting in [*settings, *self.options.set]]
        with (home / "node.log").open("a") as log:
            subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def has_epoch(self) -> bool:
        self.run_basalt("change", "status", "--network", self.network_path)
        path = self.options.dir / "genesis.epochs.json"
        return path.exists() and len(json.loads(path.read_bytes())["proofs"]) >= self.epoch

    def apply_change(self, list_edits: Callable[[], list[str]]) -> None:
        """The first host proposes and submits the change. Every host approves it."""
        self.epoch += 1
        name, network = f"change-{self.epoch}.json", f"--network={self.network_path}"
        is_coordinator = self.options.host == self.hosts[0]
        if is_coordinator:
            arguments = ["change", "propose", network, f"--output={self.directory / name}"]
            # A refusal ends once successors are online and shards have new snapshots.
            self.wait_until("a valid change", partial(self.run_basalt, *arguments, *list_edits()))
        path = self.require_file(self.hosts[0], name)
        self.require_basalt("change", "approve", path, "--home", *self.homes)
        self.publish_file(path, f"approved-{name}")
        if is_coordinator:
            download = partial(
                self.download_file,
                name=f"approved-{name}",
                timeout_seconds=APPROVAL_TIMEOUT_SECONDS,
            )
            with ThreadPoolExecutor(len(self.hosts)) as executor:
                copies = [copy for copy in executor.map(download, self.hosts) if copy]
            print_progress(f"submitting change {self.epoch} from {len(copies)} machines")
            submit = partial(self.run_basalt, "change", "submit", *copies, network)
            self.wait_until(f"the submission of change {self.epoch}", submit)
            self.publish_file(path, f"active-{name}")
        self.require_file(self.hosts[0], f"active-{name}")
        self.wait_until(f"epoch {self.epoch}", self.has_epoch)
        print_progress(f"epoch {self.epoch} is active")

    def add_successors(self, replaced: list[Node]) -> None:
        """The successor of `replaced[index]` gets the id `len(self.validators) + index`."""
        local = [
            (node, self.options.dir / "nodes" / f"successor-{index}", len(self.nodes) + index)
            for index, node in enumerate(replaced)
            if self.is_local(node)
        ]
        for node, home, node_index in local:
            address = f"{node['host']}:{self.base_port + 2 * node_index + 1}"
            self.require_basalt("validator", "init", "--home", home, "--peer-address", address)
            self.publish_file(home / "descriptor.json", f"{home.name}.json")

        def format_edit(index: int, node: Node) -> str:
            path = self.require_file(node["host"], f"successor-{index}.json")
            return f"--add-validator={node['region']}={path}"

        self.apply_change(lambda: [format_edit(*entry) for entry in enumerate(replaced)])
        for node, home, node_index in local:
            address, port = self.options.listen_ip, self.base_port + 2 * node_index
            listeners = [f"--api-listen={address}:{port}", f"--peer-listen={address}:{port + 1}"]
            self.require_basalt(
                "validator", "join", "--home", home, "--bundle", self.options.dir, *listeners
            )
            self.start_node(home, node)
            self.homes.append(home)

    def rotate_keys(self, node: Node) -> None:
        if self.is_local(node):
            home = self.get_home(node)
            self.require_basalt("validator", "rotate-keys", "--home", home)
            process_id = int((home / "node.pid").read_text())
            os.kill(process_id, signal.SIGTERM)
            self.wait_until("the node's exit", lambda: not Path(f"/proc/{process_id}/exe").exists())
            self.start_node(home, node)
            self.publish_file(home / "keys/rotation-1/descriptor.json", "rotation.json")
        fetch_descriptor = partial(self.require_file, node["host"], "rotation.json")
        self.apply_change(lambda: [f"--rotate-keys={node['validator']}={fetch_descriptor()}"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="directory of the network")
    parser.add_argument("--host", required=True, help="this machine's name in the hosts file")
    parser.add_argument("--share", type=float, default=1 / 3, help="share of stake to exceed")
    parser.add_argument("--basalt", default="basalt", help="the executable")
    parser.add_argument("--listen-ip", default="0.0.0.0", help="address of all new listeners")
    parser.add_argument("--set", action="append", default=[], help="KEY=VALUE for started nodes")
    parser.add_argument("--timeout", type=float, default=3600, help="total seconds")
    machine = Machine(options := parser.parse_args())
    validators, total_stake = machine.validators, sum_stake(machine.validators)
    replaced = select_validators(validators, options.share)
    steps = split_steps(replaced, MAX_STEP_SHARE * total_stake)
    print_progress(f"replacing {len(replaced)} validators in {len(steps)} steps")
    machine.add_successors(replaced)
    machine.rotate_keys(next(node for node in validators if node not in replaced))
    for step in steps:
        edits = [f"--remove-validator={node['validator']}" for node in step]
        edits += [
            f"--set-stake={len(validators) + replaced.index(node)}={node['stake']}" for node in step
        ]
        machine.apply_change(edits.copy)
    print_progress(f"replaced stake {sum_stake(replaced)} of {total_stake}")
    # The other machines still download the last file.
    time.sleep(5 * POLL_SECONDS)


if __name__ == "__main__":
    main()
