"""Checks that the packaged `basalt` crate builds as it does in the workspace."""

import subprocess
import tomllib
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).parent.parent


def test_binary_manifest_enables_overflow_checks_and_aborts_without_a_warning():
    command = ["cargo", "tree", "--package=basalt", "--edges=normal", "--prefix=none"]
    tree = subprocess.run(command, cwd=REPOSITORY_ROOT, text=True, capture_output=True, check=True)
    assert "profile" not in tree.stderr

    manifest = tomllib.loads((REPOSITORY_ROOT / "Cargo.toml").read_text())
    profile = manifest["profile"]["release"]
    assert manifest["package"]["name"] == "basalt"
    assert (profile["panic"], profile["overflow-checks"]) == ("abort", True)
    expected = {line.split()[0] for line in tree.stdout.splitlines() if line.startswith("basalt-")}
    actual = {name for name, settings in profile["package"].items() if settings["overflow-checks"]}
    assert actual == expected
