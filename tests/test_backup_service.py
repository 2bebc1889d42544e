"""Runs the command of deploy/basalt-backup.service, without systemd."""

import json
import re
import subprocess
import time
from pathlib import Path

UNIT_FILE = Path(__file__).parents[1] / "deploy/basalt-backup.service"
TIMEOUT_SECONDS = 60


def test_command_starts_a_backup_at_the_genesis(basalt_binary, localnet, tmp_path):
    unit = UNIT_FILE.read_text().replace("\\\n", "")
    manifest_file = tmp_path / "backup/manifest.json"
    replacements = {
        "/usr/local/bin/basalt": str(basalt_binary),
        "/etc/basalt/network.json": str(localnet.network_file),
        "/var/lib/basalt-backup": str(manifest_file.parent),
        "127.0.0.1:7099": "127.0.0.1:0",
    }
    [line] = re.findall("^ExecStart=(.*)", unit, re.MULTILINE)
    command = [replacements.get(word, word) for word in line.split()]
    deadline = time.monotonic() + TIMEOUT_SECONDS
    with subprocess.Popen(command) as process:
        while not manifest_file.exists() and process.poll() is None and time.monotonic() < deadline:
            time.sleep(0.05)
        process.terminate()
    manifest = json.loads(manifest_file.read_bytes())
    assert manifest.get("first_height", manifest["base_height"]) == 0
