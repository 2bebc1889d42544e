"""The build settings and the type stub. `scripts/test-wheel` checks a built wheel."""

import subprocess
import sys
import tomllib
from pathlib import Path

PACKAGE_DIRECTORY = Path(__file__).parents[1]


def test_wheel_has_a_profile_that_unwinds():
    settings = tomllib.loads((PACKAGE_DIRECTORY / "pyproject.toml").read_text())["tool"]["maturin"]
    profiles = tomllib.loads((PACKAGE_DIRECTORY.parents[1] / "Cargo.toml").read_text())["profile"]
    profile = profiles[settings["profile"]]
    assert (profile["inherits"], profile["panic"]) == ("release", "unwind")


def test_stub_matches_the_extension(sdk_environment, tmp_path):
    (tmp_path / "allowed").write_text("basalt_ledger._native.__all__")
    command = [sys.executable, "-m", "mypy.stubtest", "--allowlist=allowed"]
    command.append("basalt_ledger._native")
    environment = sdk_environment | {"MYPYPATH": sdk_environment["PYTHONPATH"]}
    subprocess.run(command, cwd=tmp_path, env=environment, check=True)
