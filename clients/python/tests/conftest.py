import json
import os
import threading
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from uuid import UUID

import httpx
import pytest
from blake3 import blake3

from basalt_ledger import (
    Client,
    Genesis,
    OpenAccount,
    RotateKey,
    SigningKey,
    Transaction,
    Transfer,
    format_account_id,
)

OPENING_BALANCE = 1_000_000_000
HEADER_DOMAINS = {3: 64, 4: 65}
SOURCE_DIRECTORY = Path(__file__).parents[1] / "src"
PROBLEM_FIELDS = {"title": "mock", "detail": "mock", "disposition": "unknown", "retryable": False}


@pytest.fixture
def vectors():
    return json.loads((Path(__file__).parents[2] / "test-vectors.json").read_bytes())


@pytest.fixture
def genesis(vectors):
    return Genesis(vectors["genesis"])


@pytest.fixture
def describe_head(genesis):
    """Return a function that gives the response of `/v1/head` for a header below height 128."""

    def describe_header(proof):
        header = bytes.fromhex(proof["header"])
        return {
            "chain_id": genesis.chain_id.hex(),
            "height": header[6],
            "hash": blake3(bytes([HEADER_DOMAINS[header[0]]]) + header).hexdigest(),
            "timestamp_ms": int.from_bytes(header[39:47], "little"),
            "header": proof["header"],
            "commit": proof["commit"],
        }

    return describe_header


@pytest.fixture
def sign_vector(vectors, genesis):
    """Return a function that signs the transaction of a vector, with `changes` to its fields."""

    def sign_transaction(vector, **changes):
        signed, terms = vector["signed"], dict(vector["signed"]["operation"])
        if (name := terms.pop("type")) == "transfer":
            operation = Transfer(**terms | {"amount": int(terms["amount"])})
        else:
            operation_type = OpenAccount if name == "open_account" else RotateKey
            operation = operation_type(bytes.fromhex(terms["public_key"]))
        fields = {
            "sender": signed["from"],
            "nonce": int(signed.get("nonce", 0)),
            "expiry_height": signed["expiry_height"],
            "operation": operation,
            "payment_id": UUID(signed["payment_id"]) if "payment_id" in signed else None,
        }
        key = SigningKey(bytes.fromhex(vectors["key_seed"]))
        transaction = Transaction(**fields | changes)
        return transaction.sign(genesis.chain_id, genesis.currency_codes, key, created_after=2)

    return sign_transaction


class MockHandler(BaseHTTPRequestHandler):
    """Answers with the route whose key starts the path: JSON, bytes, a response or a callback."""

    def do_GET(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.paths.append(path := self.path.removeprefix("/v1/"))
        reply = next(reply for key, reply in self.server.routes.items() if path.startswith(key))
        with suppress(ConnectionError):
            if (reply := reply(self) if callable(reply) else reply) is not None:
                self.send_reply(reply)

    def send_reply(self, reply):
        status = 200
        if isinstance(reply, httpx.Response):
            status, reply = reply.status_code, reply.content
        elif isinstance(reply, dict):
            status = reply.get("status", 200)
            reply = json.dumps(PROBLEM_FIELDS | reply if "code" in reply else reply).encode()
        self.send_response(status)
        self.end_headers()
        self.wfile.write(reply)

    def do_POST(self):
        self.do_GET()

    def log_message(self, *_arguments):
        pass


@pytest.fixture
def start_mock_node(vectors):
    """Return a function that serves `routes`, and otherwise the vectors' head and account 0."""

    def start_node(routes=None):
        server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), MockHandler))
        server.routes, server.paths = dict(routes or {}), []
        server.routes.setdefault("epochs", {"epochs": []})
        server.routes.setdefault("head", vectors["head"])
        server.routes.setdefault("accounts/", vectors["accounts"][0])
        server.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        stack.callback(server.shutdown)
        return server

    with ExitStack() as stack:
        yield start_node


@pytest.fixture
def start_proxy(start_mock_node):
    """Return a function that starts a proxy of `node_url`.

    `edit_response` gets the handler and the node's response, and returns a reply of `MockHandler`.
    """

    def start_server(node_url, edit_response=lambda _handler, response: response):
        def forward_request(handler):
            names = [name for name in ("Accept", "Content-Type") if name in handler.headers]
            headers = {name: handler.headers[name] for name in names}
            url, body = node_url + handler.path, handler.body
            with suppress(httpx.TransportError, RuntimeError):
                response = http_client.request(handler.command, url, content=body, headers=headers)
                return edit_response(handler, response)

        return start_mock_node(dict.fromkeys(("", "epochs", "head"), forward_request))

    with httpx.Client(trust_env=False, timeout=60) as http_client:
        yield start_server


@pytest.fixture(scope="session")
def sdk_environment():
    """The environment of a program that imports the SDK."""
    return os.environ | {"PYTHONPATH": str(SOURCE_DIRECTORY)}


@pytest.fixture
def create_client(genesis):
    with ExitStack() as stack:
        yield lambda *nodes, **options: stack.enter_context(
            Client(genesis, [node.url for node in nodes], **options)
        )


@pytest.fixture(scope="session")
def client(localnet):
    with Client.from_network_file(localnet.network_file) as client:
        yield client


@pytest.fixture(scope="session")
def derive_sender(localnet):
    """Return a function that gives the id and the key of a funded account's number."""
    seed = localnet.network["test_accounts"]["seed"]
    return lambda number: (
        sender := format_account_id(number),
        SigningKey.from_test_seed(seed, sender),
    )


@pytest.fixture
def get_received_amount(localnet):
    """Return a function that gives the growth of an account's balance, behind a read barrier."""

    def get_amount(account_id):
        with Client.from_network_file(localnet.network_file) as client:
            return client.get_account(account_id).balances["USD"] - OPENING_BALANCE

    return get_amount
