"""Packs the SDK, installs it in an empty project, and runs the JavaScript tests there."""

import json
import os
import re
import shutil
import subprocess
import tomllib
from pathlib import Path

PACKAGE_DIRECTORY = Path(__file__).parents[1]
REPOSITORY_ROOT = PACKAGE_DIRECTORY.parents[1]
TIMEOUT_SECONDS = 600


def install_package(node_addon, directory):
    """Return a new project with only the package. The copy keeps dist/ out of the checkout."""
    source, project = directory / "source", directory / "project"
    ignore = shutil.ignore_patterns("node_modules", "dist", "*.tgz")
    shutil.copytree(PACKAGE_DIRECTORY, source, ignore=ignore)
    (source / "node_modules").symlink_to(PACKAGE_DIRECTORY / "node_modules")
    environment = os.environ | {"BASALT_ADDON": str(node_addon)}
    subprocess.run(["npm", "pack", "--loglevel=error"], cwd=source, env=environment, check=True)
    [archive] = source.glob("*.tgz")
    project.mkdir()
    (project / "package.json").write_text("{}")
    subprocess.run(["npm", "install", "--offline", "--no-audit", archive], cwd=project, check=True)
    shutil.rmtree(source)
    return project


def test_installed_package_passes_its_tests_and_runs_the_documented_examples(
    node_addon, basalt_binary, start_localnet, start_gateway, certificate_directory, tmp_path
):
    def run_command(*command):
        options = {"cwd": project, "text": True, "timeout": TIMEOUT_SECONDS}
        return subprocess.check_output(command, **options).strip()

    project, localnet = install_package(node_addon, tmp_path), start_localnet()
    (project / "localnet").symlink_to(localnet.directory)
    run_command(basalt_binary, "key", "generate", "issuer.key")
    run_command(basalt_binary, "token", "trust", "--key=issuer.key", "--access-file=access.json")
    create = [basalt_binary, "token", "create", "--key=issuer.key", "--subject=phone"]
    create += [f"--network={localnet.network_file}", "--transfers-per-second=5"]
    gateway = {
        "url": start_gateway(localnet, project / "access.json"),
        "caFile": str(certificate_directory / "ca.crt"),
        "token": run_command(*create, "--account=BP89-3"),
        "otherToken": run_command(*create, "--account=BP86-4"),
    }
    (project / "gateway.json").write_text(json.dumps(gateway))
    for path in Path(__file__).parent.glob("*.mjs"):
        shutil.copy(path, project)
    examples = re.findall(
        r"```ts\n(.*?)```", (REPOSITORY_ROOT / "docs/typescript.md").read_text(), re.S
    )
    (project / "example.mts").write_text("".join(examples))
    compiler = PACKAGE_DIRECTORY / "node_modules/.bin/tsc"
    subprocess.run(
        [compiler, "--strict", "--module", "nodenext", "example.mts"], cwd=project, check=True
    )

    subprocess.run(
        ["node", "--test", "--test-reporter=spec"], cwd=project, check=True, timeout=TIMEOUT_SECONDS
    )


def test_package_has_the_version_of_the_workspace():
    workspace = tomllib.loads((REPOSITORY_ROOT / "Cargo.toml").read_text())["workspace"]
    package = json.loads((PACKAGE_DIRECTORY / "package.json").read_text())
    assert package["version"] == workspace["package"]["version"]


def test_lock_file_names_no_registry():
    assert '"resolved"' not in (PACKAGE_DIRECTORY / "package-lock.json").read_text()
