#!/usr/bin/env python3
"""Record what `basalt webhook` delivers for one shard, until SIGTERM.

The receiver fails some requests, and the relay is killed at random times. Its cursor is beside the
network file, so a second run continues it after a restart of the chain.
"""

import argparse
import base64
import contextlib
import hmac
import json
import random
import signal
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import TextIO

from ledger_format import Json

SECRET = b"promise check: test webhook key"
FAILURE_PROBABILITY = 0.001


class Receiver(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, output: TextIO) -> None:
        super().__init__(("127.0.0.1", 0), MessageHandler)
        self.output, self.lock = output, threading.Lock()

    def write_record(self, record: Json) -> None:
        with self.lock:
            self.output.write(json.dumps(record, separators=(",", ":")) + "\n")


class MessageHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: Receiver

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):
            super().handle()

    def log_message(self, *_: object) -> None:
        pass

    def do_POST(self) -> None:
        body = self.rfile.read(length := int(self.headers["Content-Length"]))
        if len(body) < length:
            return
        if is_stored := random.random() >= FAILURE_PROBABILITY:
            message_id, message = self.headers["webhook-id"], json.loads(body)
            signed = f"{message_id}.{self.headers['webhook-timestamp']}.".encode() + body
            signature = "v1," + base64.b64encode(hmac.digest(SECRET, signed, "sha256")).decode()
            events = [
                [event["kind"], event["id"][32:48], event.get("balance")]
                for event in message["data"].get("events", [])
            ]
            self.server.write_record(
                {
                    "type": "webhook",
                    "id": message_id,
                    "is_signed": signature in self.headers["webhook-signature"].split(),
                    "message_type": message["type"],
                    "account": message["data"].get("account"),
                    "height": message["data"]["height"],
                    "events": events,
                }
            )
        self.send_response(200 if is_stored else 500)
        self.send_header("Content-Length", "0")
        self.end_headers()


def read_next_height(cursor_file: Path) -> int:
    return json.loads(cursor_file.read_text())["next_height"] if cursor_file.exists() else 1


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True, help="the basalt executable")
    parser.add_argument("--network", type=Path, required=True)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--shard", type=int, default=1)
    arguments = parser.parse_args()
    cursor_file = arguments.network.with_name("webhook-cursor.json")
    secret_file = arguments.network.with_name("webhook.secret")
    secret_file.touch(0o600)
    secret_file.write_text(f"whsec_{base64.b64encode(SECRET).decode()}\n")
    stop_event = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    receiver = Receiver(arguments.output.open("w", buffering=1))
    threading.Thread(target=receiver.serve_forever, daemon=True).start()
    command = [arguments.binary, "webhook", f"--network={arguments.network}", "--from-height=1"]
    command += [f"--url=http://127.0.0.1:{receiver.server_port}/", f"--shards={arguments.shard}"]
    command += [f"--secret-file={secret_file}", f"--cursor={cursor_file}"]
    with arguments.output.with_suffix(".log").open("wb") as log:
        while not stop_event.is_set():
            record = {"type": "webhook_relay", "shard": arguments.shard}
            record["first_height"] = read_next_height(cursor_file)
            with subprocess.Popen(command, stdout=log, stderr=log) as relay:
                stop_event.wait(random.uniform(5, 40))
                record["exit_status"] = relay.poll()
                relay.kill()
            receiver.write_record(record | {"next_height": read_next_height(cursor_file)})
    receiver.lock.acquire()  # No thread writes a partial line after this.
    return 0


if __name__ == "__main__":
    sys.exit(main())
