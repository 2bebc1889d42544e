"""One machine's view of the network, and the access to its files, commands and nodes."""

import csv
import gzip
import json
import subprocess
import time
import urllib.request
from dataclasses import dataclass
from functools import cached_property
from http.client import HTTPException
from pathlib import Path
from typing import Any

LOAD_ROLE = "load"
REQUEST_TIMEOUT_SECONDS = 3


@dataclass(frozen=True)
class Host:
    name: str
    region: str
    role: str


def read_hosts(path: Path) -> list[Host]:
    with path.open(newline="", encoding="utf-8-sig") as file:
        return [Host(row["host"], row["region"], row["role"]) for row in csv.DictReader(file)]


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0.0, unix_time - time.time()))


def fetch_text(url: str) -> str | None:
    """Returns `None` if the node is stopped, too slow or answers with an error."""
    try:
        with urllib.request.urlopen(url, timeout=REQUEST_TIMEOUT_SECONDS) as response:
            return str(response.read(), "utf-8")
    except (OSError, HTTPException):
        return None


@dataclass
class Machine:
    hosts: list[Host]
    host: Host
    binary_directory: Path
    network_directory: Path
    output_directory: Path
    history_directory: Path
    settings: list[str]

    @property
    def network_path(self) -> Path:
        return self.network_directory / "network.json"

    @cached_property
    def nodes(self) -> list[dict[str, Any]]:
        return list(json.loads(self.network_path.read_text())["nodes"])

    @property
    def local_nodes(self) -> list[dict[str, Any]]:
        return [node for node in self.nodes if node["host"] == self.host.name]

    @property
    def shard_count(self) -> int:
        return len({shard for node in self.nodes for shard in node["shards"]})

    def get_output_path(self, label: str, suffix: str) -> Path:
        return self.output_directory / f"{label}.{self.host.name}.{suffix}"

    def write_result(self, label: str, kind: str, value: object) -> None:
        path = self.get_output_path(label, f"{kind}.json.gz")
        path.write_bytes(gzip.compress(json.dumps(value).encode()))

    def spawn_command(
        self, label: str, program: str, *arguments: object
    ) -> subprocess.Popen[bytes]:
        """Starts `program` of the binary directory, and appends its output to the label's log."""
        command = [str(self.binary_directory / program), *map(str, arguments)]
        with self.get_output_path(label, "log").open("ab") as log:
            return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
