"""Deadlines, failover, response limits, TLS and access tokens."""

import gzip
import logging
import ssl
import subprocess
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from basalt_ledger import (
    Client,
    OutcomeUnknownError,
    Transfer,
    UnavailableError,
    format_account_id,
)

ACCOUNT = "BP98-0"
RESPONSE_PREFIXES = [b"HTTP/1.1 200 OK\r\nHeader: ", b"HTTP/1.1 200 OK\r\n\r\n"]


def build_endless_reply(prefix, part, interval_seconds, closed=None):
    def send_reply(handler):
        try:
            handler.wfile.write(prefix)
            while True:
                handler.wfile.write(part)
                time.sleep(interval_seconds)
        finally:
            if closed:
                closed.set()

    return send_reply


@pytest.mark.parametrize("prefix", RESPONSE_PREFIXES)
def test_deadline_ends_an_endless_response_in_every_thread(start_mock_node, create_client, prefix):
    closed = threading.Event()
    node = start_mock_node({"": build_endless_reply(prefix, b"x", 0.05, closed)})
    client = create_client(node, read_timeout_seconds=1)
    with ThreadPoolExecutor(8) as executor:
        for future in [executor.submit(client.get_account, ACCOUNT) for _ in range(8)]:
            assert "the deadline of the call passed" in str(future.exception())
    assert closed.wait(30)


def test_avoids_a_slow_node_after_one_request(start_mock_node, create_client):
    slow_node = start_mock_node({"": build_endless_reply(RESPONSE_PREFIXES[1], b" ", 0.05)})
    client = create_client(slow_node, start_mock_node(), start_mock_node())
    assert [client.get_account(ACCOUNT).height for _ in range(8)] == [4] * 8
    assert [path.partition("?")[0] for path in slow_node.paths] == ["epochs"]


@pytest.mark.parametrize("route", ["head", "epochs"])
def test_refuses_compressed_and_oversized_responses(start_mock_node, create_client, route):
    def send_compressed_body(handler):
        handler.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Encoding: gzip\r\n\r\n")
        handler.wfile.write(gzip.compress(bytes(1 << 24)))

    max_bytes = 2_097_152 if route == "head" else 67_108_864
    for reply, expected in [
        (send_compressed_body, "Content-Encoding is gzip, expected identity"),
        (
            build_endless_reply(RESPONSE_PREFIXES[1], bytes(1 << 16), 0),
            f"exceeds {max_bytes} bytes",
        ),
        (b"<html>", "the body is malformed"),
    ]:
        with pytest.raises(UnavailableError, match=expected):
            create_client(start_mock_node({route: reply})).get_account(ACCOUNT)


@pytest.mark.parametrize(
    "url", ["user:secret@127.0.0.1", "https://user:secret/1@127.0.0.1", "http://a:1/secret@[::1]"]
)
def test_malformed_url_is_not_quoted(genesis, url):
    with pytest.raises(ValueError, match=r"^the node at index 0 has no valid http or https URL$"):
        Client(genesis, [url])


def test_token_verifies_its_account_over_tls_and_errors_name_the_cause(
    basalt_binary,
    localnet,
    client,
    derive_sender,
    certificate_directory,
    tmp_path,
    caplog,
    start_gateway,
):
    def run_basalt(command):
        return subprocess.check_output([basalt_binary, *command.split()], cwd=tmp_path, text=True)

    def check_errors(client, expected):
        with pytest.raises(UnavailableError) as read:
            client.get_account(account)
        with pytest.raises(OutcomeUnknownError) as submission:
            client.submit_attempt(attempt)
        for error in [read.value, submission.value, *client.submit_attempts([attempt])]:
            assert f"{url}: {expected}" in str(error)
            assert token not in "".join(traceback.format_exception(error))
            assert error.code == (expected.partition(":")[0] if ":" in expected else None)

    (account, key), recipient = derive_sender(800), format_account_id(801)
    run_basalt("key generate issuer.key")
    run_basalt("token trust --key issuer.key --access-file access.json")
    create = f"token create --key issuer.key --network {localnet.network_file} --subject phone"
    token = run_basalt(f"{create} --account {account} --transfers-per-second 5").strip()
    other_token = run_basalt(f"{create} --account {recipient}")
    caplog.set_level(logging.DEBUG)
    options = {"ca_file": certificate_directory / "ca.crt", "read_timeout_seconds": 180}
    url = start_gateway(localnet, tmp_path / "access.json")
    with Client(client.genesis, [url], token=token, **options) as scoped:
        attempt = scoped.prepare_attempt(account, key, Transfer(recipient, "USD", 1))
        receipt = scoped.submit_attempt(attempt)
        block = next(scoped.iter_events(receipt.debit_height, account))
        assert [event["id"] for event in block.events] == [attempt.id]
        assert scoped.get_account(account).balances["USD"] == 999999999
        scoped.set_token(other_token)
        assert scoped.get_account(recipient).balances["USD"] == 1000000001
        check_errors(scoped, "forbidden: the access token")
        scoped.set_token(token[:-4] + "AAAA")
        check_errors(scoped, "unauthenticated: the access token has no valid signature")
    with Client(client.genesis, [url.replace("//", f"//any:{token}@")], **options) as scoped:
        assert scoped.get_account(account).balances["USD"] == 999999999
    with Client(client.genesis, [url], token=token) as distrustful:
        check_errors(distrustful, "invalid peer certificate")
    assert token not in caplog.text


def test_loads_a_long_statement_over_a_slow_link(client, localnet, derive_sender, start_proxy):
    (sender, key), link = derive_sender(802), threading.Lock()
    transfer = Transfer(format_account_id(803), "USD", 1, "r" * 64)
    client.submit_attempts([client.prepare_attempt(sender, key, transfer) for _ in range(2200)])

    def send_slowly(handler, response):
        handler.send_response(response.status_code)
        handler.end_headers()
        for start in range(0, len(response.content), 6400):
            with link:
                time.sleep(0.1)
            handler.wfile.write(response.content[start : start + 6400])

    urls = [start_proxy(url, send_slowly).url for url in localnet.api_urls[:3]]
    with Client(client.genesis, urls) as distant_client:
        assert len(list(distant_client.iter_statement(sender))) == 2200


def create_certificate(directory, name):
    """Return a file with a self-signed certificate for `name`, and one that also has its key."""
    certificate, identity = directory / f"{name}.crt", directory / f"{name}.pem"
    command = f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN={name}"
    command += f" -addext subjectAltName=DNS:{name} -addext basicConstraints=CA:FALSE"
    subprocess.run([*command.split(), "-out", certificate, "-keyout", identity], check=True)
    identity.write_text(certificate.read_text() + identity.read_text())
    return certificate, identity


def test_uses_https_proxy_and_a_client_certificate(genesis, start_mock_node, tmp_path, monkeypatch):
    ca_file, node_identity = create_certificate(tmp_path, "node.invalid")
    client_certificate, client_identity = create_certificate(tmp_path, "client.invalid")
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=client_certificate)
    context.load_cert_chain(node_identity)
    context.verify_mode, node, targets = ssl.CERT_REQUIRED, start_mock_node(), set()

    def serve_tunnel(handler):
        targets.add(handler.path)
        handler.send_response(200)
        handler.end_headers()
        with suppress(OSError), context.wrap_socket(handler.connection.dup(), True) as connection:
            node.finish_request(connection, handler.client_address)
            connection.unwrap()

    proxy = start_mock_node()
    monkeypatch.setattr(proxy.RequestHandlerClass, "do_CONNECT", serve_tunnel, raising=False)
    for name in ("ALL_PROXY", "NO_PROXY", "all_proxy", "https_proxy", "no_proxy"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("HTTPS_PROXY", proxy.url)
    urls, options = ["https://node.invalid"], {"ca_file": ca_file}
    with pytest.raises(UnavailableError):
        Client(genesis, urls, read_timeout_seconds=1, **options).get_account(ACCOUNT)
    client = Client(genesis, urls, client_certificate_file=client_identity, **options)
    assert (client.get_account(ACCOUNT).height, targets) == (4, {"node.invalid:443"})
