"""Checks that the packaged `basalt` crate builds as it does in the workspace."""

import subprocess
import tomllib
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).parent.parent


def read_release_profile(manifest_path):
    return tomllib.loads((REPOSITORY_ROOT / manifest_path).read_text())["profile"]["release"]


def test_packaged_release_profile_equals_that_of_the_workspace():
    command = ["cargo", "tree", "--quiet", "--package=basalt", "--edges=normal", "--prefix=none"]
    lines = subprocess.check_output(command, cwd=REPOSITORY_ROOT, text=True).splitlines()
    member_names = {line.split()[0] for line in lines if line.startswith("basalt-")}
    expected = read_release_profile("Cargo.toml")
    expected["package"] |= {name: {"overflow-checks": True} for name in member_names}
    assert read_release_profile("crates/basalt/Cargo.toml") == expected
