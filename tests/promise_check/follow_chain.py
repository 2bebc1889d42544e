#!/usr/bin/env python3
"""Record every finalized block, chunk, validator set and currency list of a network from height 1.

check.py replays this record in its own ledger model. After SIGTERM, it continues to the current
head and exits.
"""

import argparse
import json
import random
import signal
import sys
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException
from pathlib import Path

from access_tokens import build_token_headers
from ledger_format import Json

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
OPENER.addheaders += build_token_headers().items()


class ChainFollower:
    def __init__(self, api_urls: list[str], timeout_seconds: float) -> None:
        self.api_urls = api_urls
        self.preferred_url = api_urls[0]
        self.deadline = time.monotonic() + timeout_seconds

    def fetch_json(self, path: str) -> Json:
        url = self.preferred_url
        while time.monotonic() < self.deadline:
            try:
                with OPENER.open(url + path, timeout=5) as response:
                    self.preferred_url = url
                    return json.load(response)
            except (OSError, HTTPException):
                url = random.choice(self.api_urls)
                time.sleep(0.05)
        raise TimeoutError(f"timeout while fetching {path}")

    def fetch_epochs(self, first_epoch: int) -> list[Json]:
        while not (epochs := self.fetch_json(f"/v1/epochs?after={first_epoch - 1}")["epochs"]):
            self.preferred_url = random.choice(self.api_urls)
        return epochs

    def fetch_height(self, height: int) -> Json:
        block = self.fetch_json(f"/v1/blocks/{height}")
        chunks = [
            self.fetch_json(f"/v1/shards/{chunk['shard']}/chunks/{height}")
            for chunk in block["chunks"]
        ]
        for chunk in chunks:
            for item in chunk["transactions"]:
                if signature := item["transaction"].get("signature"):
                    item["transaction"]["signature"] = signature[:32]
        return {"type": "chain_block", "block": block, "chunks": chunks}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--network", type=Path, required=True)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--timeout-seconds", type=float, default=3600)
    parser.add_argument("--incarnation", help="the incarnation id after a restart of the chain")
    parser.add_argument("--known-epoch", type=int, default=0, help="record only the later epochs")
    arguments = parser.parse_args()
    if arguments.incarnation:
        OPENER.addheaders.append(("Basalt-Incarnation", arguments.incarnation))
    api_urls = [node["api_url"] for node in json.loads(arguments.network.read_text())["nodes"]]
    follower, stop_event = ChainFollower(api_urls, arguments.timeout_seconds), threading.Event()

    def request_stop(*_: object) -> None:
        follower.deadline = time.monotonic() + 60
        stop_event.set()

    signal.signal(signal.SIGTERM, request_stop)
    next_height, epoch, is_last_pass = 1, arguments.known_epoch, False
    with arguments.output.open("w", buffering=1) as output, ThreadPoolExecutor(4) as executor:
        while not is_last_pass:
            is_last_pass = stop_event.is_set()
            head = follower.fetch_json(
                "/v1/head" if is_last_pass else f"/v1/head?min_height={next_height}&timeout_ms=2000"
            )
            for record in executor.map(
                follower.fetch_height, range(next_height, head["height"] + 1)
            ):
                if record["block"]["epoch"] > epoch:
                    epoch, height = record["block"]["epoch"], record["block"]["height"]
                    validators = follower.fetch_json(f"/v1/validators?min_height={height}")
                    currencies = follower.fetch_json(f"/v1/currencies?min_height={height}")[
                        "currencies"
                    ]
                    epochs = follower.fetch_epochs(epoch)
                    output.write(
                        json.dumps(
                            {
                                "type": "chain_epoch",
                                "first_height": height,
                                "currencies": currencies,
                                "edits": epochs[0]["change"]["edits"],
                                **validators,
                            }
                        )
                        + "\n"
                    )
                output.write(json.dumps(record, separators=(",", ":")) + "\n")
            next_height = max(next_height, head["height"] + 1)
    return 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except TimeoutError as error:
        sys.exit(str(error))
