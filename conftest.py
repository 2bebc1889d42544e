"""Fixtures that run a local network for the Python tests."""

import json
import os
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

REPOSITORY_ROOT = Path(__file__).parent
STARTUP_TIMEOUT_SECONDS = 180
SHUTDOWN_TIMEOUT_SECONDS = 60


@dataclass(frozen=True)
class Localnet:
    """A running test network with 2 shards and 1,000 funded accounts."""

    directory: Path
    network_file: Path
    network: dict[str, Any]
    api_urls: list[str]


@pytest.fixture(scope="session")
def basalt_binary() -> Path:
    """Return the path in BASALT_BINARY, or build the binary with the dev profile."""
    if configured_path := os.environ.get("BASALT_BINARY"):
        return Path(configured_path).resolve()
    subprocess.run(["cargo", "build", "--quiet", "-p", "basalt"], cwd=REPOSITORY_ROOT, check=True)
    return REPOSITORY_ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "debug" / "basalt"


@pytest.fixture(scope="session")
def localnet(basalt_binary: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Localnet]:
    """Run `basalt localnet` on free ports until the test session ends."""
    parent_directory = tmp_path_factory.mktemp("localnet")
    directory = parent_directory / "network"
    network_file = directory / "network.json"
    log_file = parent_directory / "localnet.log"
    options = ["--validators=8", "--shards=2", "--accounts=1000", "--base-port=0"]
    with log_file.open("wb") as log:
        process = subprocess.Popen(
            [basalt_binary, "localnet", "--dir", directory, *options], stdout=log, stderr=log
        )
    try:
        deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
        while not network_file.exists():
            if process.poll() is not None or time.monotonic() > deadline:
                pytest.fail(f"basalt localnet did not start:\n{log_file.read_text()}")
            time.sleep(0.1)
        network = json.loads(network_file.read_text())
        api_urls = [node["api_url"] for node in network["nodes"]]
        yield Localnet(directory, network_file, network, api_urls)
    finally:
        process.terminate()
        process.wait(SHUTDOWN_TIMEOUT_SECONDS)
