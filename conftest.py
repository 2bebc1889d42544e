"""Provides the SDK's extension module and local networks to the Python tests."""

import fcntl
import json
import os
import shutil
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

REPOSITORY_ROOT = Path(__file__).parent
BUILD_DIRECTORY = REPOSITORY_ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "debug"
EXTENSION_LINK = REPOSITORY_ROOT / "clients/python/src/basalt_ledger/_native.abi3.so"
LIBRARY_SUFFIX = "dylib" if sys.platform == "darwin" else "so"
STARTUP_TIMEOUT_SECONDS = 180
SHUTDOWN_TIMEOUT_SECONDS = 60


@dataclass(frozen=True)
class Localnet:
    """A running test network with 2 shards and 1,000 funded accounts."""

    directory: Path
    network_file: Path
    network: dict[str, Any]
    api_urls: list[str]


def link_extension() -> None:
    """Link the extension of the dev build into the package. BASALT_BINARY skips that build."""
    library = BUILD_DIRECTORY / f"libbasalt_python.{LIBRARY_SUFFIX}"
    if "BASALT_BINARY" not in os.environ or not library.exists():
        command = ["cargo", "build", "--quiet", "-p", "basalt"]
        command += ["-p", "basalt-python", "-p", "basalt-typescript"]
        subprocess.run(command, cwd=REPOSITORY_ROOT, check=True)
    if EXTENSION_LINK.resolve() != library.resolve():
        EXTENSION_LINK.unlink(missing_ok=True)
        EXTENSION_LINK.symlink_to(library)


# pytest imports the SDK's conftest.py before it calls any hook.
if "PYTEST_XDIST_WORKER" not in os.environ:
    link_extension()


@pytest.fixture(scope="session")
def basalt_binary() -> Path:
    """Return the path in BASALT_BINARY, or that of the dev build."""
    return Path(os.environ.get("BASALT_BINARY") or BUILD_DIRECTORY / "basalt").resolve()


def require_program(name: str) -> str:
    """Return the path of program `name`. If it is missing, skip the test, or fail if CI is set."""
    if path := shutil.which(name):
        return path
    if "CI" in os.environ:
        pytest.fail(f"{name} must be installed when CI is set")
    raise pytest.skip.Exception(f"{name} is not installed")


@pytest.fixture(scope="session")
def node_addon() -> Path:
    """Return the TypeScript SDK's addon of the dev build, and install the tools that package it."""
    require_program("npm")
    subprocess.run([REPOSITORY_ROOT / "scripts/install-node-tools"], check=True)
    return BUILD_DIRECTORY / f"libbasalt_typescript.{LIBRARY_SUFFIX}"


@pytest.fixture(scope="session")
def chromium_path() -> str:
    """Return the path of the browser that the status page tests drive."""
    return require_program("chromium")


@pytest.fixture(scope="session")
def promtool_path() -> str:
    """Return the path of the program that parses the dashboard's queries."""
    return require_program("promtool")


@pytest.fixture(scope="session")
def faketime_library() -> str:
    """Return the value of LD_PRELOAD that shifts a program's clock by FAKETIME."""
    command = [require_program("faketime"), "-m", "-f", "+0", "printenv", "LD_PRELOAD"]
    return subprocess.check_output(command, text=True).strip()


@pytest.fixture(scope="session")
def localnet(basalt_binary: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Localnet]:
    """Run a healthy network until the test session ends."""
    with run_localnet(basalt_binary, tmp_path_factory.mktemp("localnet")) as network:
        yield network


@pytest.fixture
def start_localnet(
    basalt_binary: Path, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[Callable[..., Localnet]]:
    """Return a function that runs a network with further options until the test ends."""
    with ExitStack() as stack:
        yield lambda *options: stack.enter_context(
            run_localnet(basalt_binary, tmp_path_factory.mktemp("localnet"), *options)
        )


@contextmanager
def run_localnet(basalt_binary: Path, parent_directory: Path, *options: str) -> Iterator[Localnet]:
    """Run `basalt localnet` on free ports."""
    directory = parent_directory / "network"
    network_file = directory / "network.json"
    log_file = parent_directory / "localnet.log"
    options += ("--validators=8", "--shards=2", "--accounts=1000", "--base-port=0")
    with log_file.open("wb") as log:
        process = subprocess.Popen(
            [basalt_binary, "localnet", "--dir", directory, *options], stdout=log, stderr=log
        )
    try:
        wait_for_file(network_file, process, log_file)
        network = json.loads(network_file.read_text())
        api_urls = [node["api_url"] for node in network["nodes"]]
        yield Localnet(directory, network_file, network, api_urls)
    finally:
        process.terminate()
        process.wait(SHUTDOWN_TIMEOUT_SECONDS)


@pytest.fixture(scope="session")
def certificate_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Return a directory with ca.crt, and its certificate tls.crt with tls.key."""
    require_program("openssl")
    directory = tmp_path_factory.mktemp("tls")
    script = REPOSITORY_ROOT / "scripts/create-test-certificate"
    subprocess.run([script, directory], check=True, capture_output=True)
    return directory


@pytest.fixture
def start_gateway(
    basalt_binary: Path, certificate_directory: Path, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[Callable[[Localnet, Path], str]]:
    """Return a function that runs an observer with TLS and an access file, and returns its URL."""

    def start_observer(localnet: Localnet, access_file: Path) -> str:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            address = f"127.0.0.1:{listener.getsockname()[1]}"
        home = f"--home={tmp_path_factory.mktemp('gateway') / 'home'}"
        options = [home, f"--bundle={localnet.directory}", f"--api-listen={address}"]
        output = subprocess.check_output([basalt_binary, "observer", "init", *options], text=True)
        setting, key = "allowed_observers = [", output.split()[-1]
        for path in localnet.directory.glob("nodes/*/config.toml"):
            text = path.read_text().replace(setting, f'{setting}"{key}",')
            path.with_suffix(".new").write_text(text)
            path.with_suffix(".new").replace(path)
        overrides = [
            f"--set=api.access_file={access_file}",
            f"--set=api.tls_certificate_file={certificate_directory / 'tls.crt'}",
            f"--set=api.tls_key_file={certificate_directory / 'tls.key'}",
        ]
        process = stack.enter_context(subprocess.Popen([basalt_binary, "node", home, *overrides]))
        stack.callback(process.terminate)
        return f"https://{address}"

    with ExitStack() as stack:
        yield start_observer


@pytest.fixture(scope="session")
def wait_until_unlocked() -> Callable[[str | Path], None]:
    """Return a function that waits until the last thread of a killed node has exited."""

    def wait_for_lock(home: str | Path) -> None:
        with Path(home, "node.pid").open() as file:
            fcntl.flock(file, fcntl.LOCK_EX)

    return wait_for_lock


def wait_for_file(path: Path, process: subprocess.Popen[bytes], log_file: Path) -> None:
    """Wait until `process` creates `path`. Fail with `log_file` if it exits or times out."""
    deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while not path.exists():
        if process.poll() is not None or time.monotonic() > deadline:
            pytest.fail(f"{process.args} did not start:\n{log_file.read_text()}")
        time.sleep(0.05)
