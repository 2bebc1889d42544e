"""Deadlines, failover, response limits, and the errors behind a reverse proxy."""

import gzip
import logging
import socket
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

import pytest

from basalt_ledger import (
    Client,
    OutcomeUnknownError,
    Transfer,
    UnavailableError,
    format_account_id,
)
from basalt_ledger.node import limit_duration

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


def test_pays_and_streams_events_behind_nginx(
    localnet, client, derive_sender, start_nginx, monkeypatch, caplog
):
    nginx, recipient = start_nginx(localnet.api_urls[0]), format_account_id(801)
    monkeypatch.setenv("SSL_CERT_FILE", str(nginx.ca_certificate_path))
    caplog.set_level(logging.DEBUG)
    with Client(client.genesis, [nginx.authenticated_url]) as proxied:
        attempt = proxied.prepare_attempt(*derive_sender(800), Transfer(recipient, "USD", 1))
        receipt = proxied.submit_attempt(attempt)
        block = next(proxied.iter_events(receipt.credit_height, recipient))
    assert [event["id"] for event in block.events] == [attempt.id]
    assert nginx.password not in caplog.text


def test_errors_behind_nginx_name_the_cause_and_no_password(
    vectors, genesis, sign_vector, start_nginx, monkeypatch
):
    def check_errors(api_url, expected, timeout_seconds=3600):
        options = dict.fromkeys(
            ["read_timeout_seconds", "transaction_timeout_seconds"], timeout_seconds
        )
        attempt = sign_vector(vectors["payments"][0])
        with Client(genesis, [api_url], **options) as client:
            with pytest.raises(UnavailableError) as read:
                client.get_account(ACCOUNT)
            with pytest.raises(OutcomeUnknownError) as submission:
                client.submit_attempt(attempt)
            for error in [read.value, submission.value, *client.submit_attempts([attempt])]:
                assert f"{nginx.url}: {expected}" in str(error)
                assert nginx.password not in "".join(traceback.format_exception(error))

    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        nginx = start_nginx(f"http://127.0.0.1:{refusing_socket.getsockname()[1]}")
        check_errors(nginx.authenticated_url, "invalid peer certificate")
        monkeypatch.setenv("SSL_CERT_FILE", str(nginx.ca_certificate_path))
        check_errors(nginx.authenticated_url.replace("@", "2@"), "HTTP 401 Unauthorized: check")
        check_errors(nginx.authenticated_url, "HTTP 502 Bad Gateway: the proxy", timeout_seconds=2)


def test_expiry_can_execute_with_the_lowest_max_expiry_blocks(
    start_mock_node, create_client, genesis
):
    genesis.max_expiry_blocks = 4
    client = create_client(start_mock_node())
    assert client.choose_expiry_height() == client.verified_height + 4


def test_waits_no_longer_for_a_node_than_the_node_may_wait_for_blocks(
    genesis, start_mock_node, create_client, monkeypatch
):
    genesis.block_interval_ms, timeouts_seconds = 60_000, []

    def record_timeout(seconds):
        timeouts_seconds.append(seconds)
        return limit_duration(seconds)

    monkeypatch.setattr("basalt_ledger.node.limit_duration", record_timeout)
    create_client(start_mock_node()).get_head_height()
    assert max(timeouts_seconds) == 35
