#!/usr/bin/env python3
"""Record a test network on which an earlier release has run payouts, for the payout fault model.

    scripts/record_payout_fixture.py BINARY_0_1_0 payouts-0.1.0.tar.xz
    scripts/record_payout_fixture.py BINARY_0_2_0 payouts-0.2.0.tar.xz --payment-id-window-ms=8000

Further options go to `basalt testnet init`. Each sender's directory has its file and journal.
"""

import argparse
import tarfile
import tempfile
from pathlib import Path

from record_upgrade_fixture import Recorder, remove_owner

SENDERS = range(100, 116)
ROWS = ["to,amount,currency,reference", "1,1.49,USD,0/0/a", "2,2.49,USD,0/1/a"]


def record_payouts(recorder: Recorder, init_options: str) -> None:
    recorder.write_lines("hosts.csv", ["host,region", "127.0.0.1,local"])
    recorder.run_command(
        "testnet init --dir net --hosts hosts.csv --host 127.0.0.1 --listen-ip 127.0.0.1 --seed 1"
        f" --validators 4 --shards 2 --accounts 200 --block-interval-ms 500 {init_options}"
    )
    recorder.spawn_command("testnet start --dir net")
    for sender in SENDERS:
        (recorder.directory / str(sender)).mkdir()
        recorder.write_lines(f"{sender}/old.csv", ROWS)
        recorder.run_command(f"payout {sender}/old.csv --from {sender} --network net/network.json")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("output", type=Path)
    arguments, init_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        recorder = Recorder(arguments.binary.resolve(), Path(directory))
        try:
            record_payouts(recorder, " ".join(init_options))
        finally:
            recorder.stop_processes()
        for path in recorder.directory.glob("net/nodes/*/node.log"):
            path.unlink()
        with tarfile.open(arguments.output, "w:xz") as archive:
            for name in ["net", *map(str, SENDERS)]:
                archive.add(recorder.directory / name, name, filter=remove_owner)


if __name__ == "__main__":
    main()
