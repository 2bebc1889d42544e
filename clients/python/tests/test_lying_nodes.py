"""Reads of a real network through nodes that falsify their responses, whatever the format."""

import random
from contextlib import suppress

import httpx
import pytest

from basalt_ledger import (
    Client,
    OutcomeUnknownError,
    Transfer,
    UnavailableError,
    format_account_id,
)

SENDER, RECIPIENT, OTHER_SENDER = (format_account_id(number) for number in (680, 681, 682))
REFERENCE = "true reference"
NOT_RETAINED = {"status": 410, "code": "not_retained"}


@pytest.fixture(scope="module")
def receipts(client, derive_sender):
    """`SENDER` pays 1, then 2 to 4 in one batch, and then 5. `OTHER_SENDER` pays the same."""
    receipts = []
    for amounts in ([1], [2, 3, 4], [5]):
        attempts = [
            client.prepare_attempt(*derive_sender(number), Transfer(RECIPIENT, "USD", n, REFERENCE))
            for number in (680, 682)
            for n in amounts
        ]
        receipts += client.submit_attempts(attempts)[: len(amounts)]
    client.wait_for_height(receipts[-1].credit_height + 3)
    return receipts


def list_blocks(client, receipts, account_id=None):
    to_height = receipts[-1].credit_height
    return list(client.iter_events(receipts[0].debit_height, account_id, to_height=to_height))


READS = {
    "account": lambda client, _receipts: client.get_account(SENDER).balances,
    "past_account": lambda client, receipts: client.get_account(SENDER, receipts[1].debit_height),
    "payments": lambda client, receipts: [
        status.receipt.operation if status.receipt else status.state
        for status in client.get_payments(SENDER, [item.payment_id for item in receipts])
    ],
    "receipt": lambda client, receipts: client.get_receipt(receipts[0].id).operation,
    "debits": lambda client, _receipts: list(client.iter_statement(SENDER)),
    "credits": lambda client, _receipts: list(client.iter_statement(RECIPIENT)),
    "period": lambda client, receipts: client.get_period(
        SENDER, from_time_ms=receipts[1].timestamp_ms, until_time_ms=receipts[-1].timestamp_ms
    ),
    "feed": list_blocks,
    "account_feed": lambda client, receipts: list_blocks(client, receipts, SENDER),
}


def is_ledger_read(handler):
    return not handler.path.startswith(("/v1/head?", "/v1/epochs"))


def replace_reference(_handler, response):
    content = response.content
    for encode_text in (str.encode, lambda text: text.encode().hex().encode()):
        content = content.replace(encode_text(REFERENCE), encode_text("fake reference"))
    return httpx.Response(response.status_code, content=content)


def answer_for_other_account(handler, response):
    if SENDER not in handler.path:
        return response
    url = str(response.url).replace(SENDER, OTHER_SENDER)
    return httpx.get(url, headers={"Accept": handler.headers["Accept"]}, trust_env=False)


def build_bit_flipper(seed):
    generator = random.Random(seed)

    def flip_bit(handler, response):
        content = bytearray(response.content)
        if is_ledger_read(handler) and content:
            content[generator.randrange(len(content))] ^= 1
        return httpx.Response(response.status_code, content=bytes(content))

    return flip_bit


def withhold_history(handler, response):
    return NOT_RETAINED if is_ledger_read(handler) else response


@pytest.fixture
def connect_through_liars(client, localnet, start_proxy):
    def connect_client(edit_response, honest_urls=()):
        # Both liars have the same function, so they agree.
        urls = [start_proxy(url, edit_response).url for url in localnet.api_urls[:2]]
        timeouts = {} if honest_urls else {"read_timeout_seconds": 5}
        return Client(client.genesis, [*urls, *honest_urls], **timeouts)

    return connect_client


@pytest.mark.parametrize("name", READS)
def test_nodes_that_agree_cannot_falsify_a_read(client, receipts, connect_through_liars, name):
    expected = READS[name](client, receipts)
    for edit_response in (replace_reference, answer_for_other_account, build_bit_flipper(name)):
        with connect_through_liars(edit_response) as deceived_client:
            for _ in range(10 if edit_response.__name__ == "flip_bit" else 1):
                with suppress(UnavailableError, OutcomeUnknownError):
                    assert READS[name](deceived_client, receipts) == expected


@pytest.mark.parametrize("name", ["debits", "credits", "feed", "account_feed"])
def test_false_reference_is_an_error(receipts, connect_through_liars, name):
    with pytest.raises(UnavailableError, match="invalid response"):
        READS[name](connect_through_liars(replace_reference), receipts)


@pytest.mark.parametrize("name", READS)
def test_one_honest_node_suffices(client, localnet, receipts, connect_through_liars, name):
    expected = READS[name](client, receipts)
    for edit_response in (replace_reference, answer_for_other_account, withhold_history):
        with connect_through_liars(edit_response, localnet.api_urls[2:3]) as deceived_client:
            assert READS[name](deceived_client, receipts) == expected


def test_withheld_history_is_never_an_empty_answer(receipts, connect_through_liars):
    deceived_client = connect_through_liars(withhold_history)
    assert READS["payments"](deceived_client, receipts) == ["unknown"] * len(receipts)
    for name in READS.keys() - {"payments"}:
        with pytest.raises((UnavailableError, OutcomeUnknownError), match="not_retained"):
            READS[name](deceived_client, receipts)


def test_proves_whether_a_period_is_unfinished(client, receipts):
    height, time_ms, future = receipts[-1].debit_height, receipts[-1].timestamp_ms, 1 << 47
    for bounds, expected in [
        ({}, False),
        ({"to_height": height, "until_time_ms": future}, False),
        ({"to_height": future, "until_time_ms": time_ms}, False),
        ({"to_height": future}, True),
        ({"until_time_ms": future}, True),
        ({"from_time_ms": future}, True),
    ]:
        assert client.get_period(SENDER, **bounds).is_unfinished == expected, bounds
