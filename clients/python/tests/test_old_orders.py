"""Orders that wait until their payment ids have left the payment set."""

import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import httpx
import pytest

from basalt_ledger import (
    Client,
    NotAcceptedError,
    OpenAccount,
    RejectedError,
    SigningKey,
    Transfer,
    create_payment_id,
    format_account_id,
)
from basalt_ledger.payment_ids import get_created_ms

SENDER, RECIPIENT = "BP98-0", "BP95-1"
MAX_PRUNING_BLOCKS = 6000
"""The second pruning of a payment set takes 1,026 chunks."""


def is_pruned(localnet, created_ms):
    """The shard's summary ends with `pruned_before_ms` and two more varints."""
    url = f"{localnet.api_urls[0]}/v1/accounts/{SENDER}?proof=true"
    answer = httpx.get(url, timeout=60).json()
    if answer.get("retryable"):
        return False
    summary = bytes.fromhex(answer["proof"]["shard"]["summary"])
    varint = re.findall(rb"[\x80-\xff]*[\x00-\x7f]", summary)[-3]
    return sum((byte & 0x7F) << 7 * index for index, byte in enumerate(varint)) > created_ms


def test_workers_pay_each_old_order_once(start_localnet):
    localnet = start_localnet("--block-interval-ms=50", "--payment-id-window-ms=8000")
    key = SigningKey.from_test_seed(localnet.network["test_accounts"]["seed"], SENDER)
    client = Client.from_network_file(localnet.network_file)

    def pay_order(first_id):
        for _ in range(20):
            with Client.from_network_file(localnet.network_file) as worker:
                payment_id = worker.resolve_payment_id(SENDER, first_id)
                transfer = Transfer(RECIPIENT, "USD", 1)
                # The window of this id may end meanwhile.
                with suppress(NotAcceptedError, RejectedError):
                    attempt = worker.prepare_attempt(SENDER, key, transfer, payment_id=payment_id)
                    return worker.submit_attempt(attempt)
        pytest.fail(f"the order with first_id {first_id} is unpaid")

    opening_balance = client.get_account(RECIPIENT).balances["USD"]
    paid_id, unsent_id = client.generate_payment_id(), client.generate_payment_id()
    receipt = pay_order(paid_id)
    registrars = [client.genesis.get_registrar_account(shard) for shard in range(2)]
    registrar_key = SigningKey.from_test_registrar_seed(localnet.network["test_accounts"]["seed"])
    opening = client.submit_attempt(
        client.prepare_attempt(registrars[0], registrar_key, OpenAccount(key.public_key))
    )
    max_height = client.verified_height + MAX_PRUNING_BLOCKS
    while not is_pruned(localnet, get_created_ms(opening.payment_id) + 1000):
        assert client.verified_height < max_height
        client.wait_for_height(client.verified_height + 1)

    for registrar in registrars:
        assert client.resolve_payment_id(registrar, opening.payment_id) == opening.payment_id

    payment_ids = [
        receipt.payment_id,
        unsent_id,
        client.generate_payment_id(),
        create_payment_id(1),
    ]
    states = [status.state for status in client.get_payments(SENDER, payment_ids)]
    assert states == ["credited", "expired", "pending", "expired"]
    with pytest.raises(RejectedError, match="too old, and was never used"):
        client.prepare_attempt(SENDER, key, Transfer(RECIPIENT, "USD", 1), payment_id=unsent_id)

    with ThreadPoolExecutor() as pool:
        receipts = list(pool.map(pay_order, [paid_id, unsent_id] * 3))
    assert {item.id for item in receipts[::2]} == {receipt.id}
    assert len({item.id for item in receipts[1::2]}) == 1
    client.wait_for_height(max(item.credit_height for item in receipts))
    assert client.get_account(RECIPIENT).balances["USD"] == opening_balance + 2


def test_order_continues_with_its_successor_just_before_its_window_ends(client, derive_sender):
    (sender, key), transfer = derive_sender(860), Transfer(format_account_id(861), "USD", 1)
    client.wait_for_height(client.get_head_height() + 1)
    end_ms = client.verified_timestamp_ms + 4000
    first_id = create_payment_id(end_ms - client.genesis.payment_id_window_ms)
    payment_id = client.resolve_payment_id(sender, first_id)
    attempt = client.prepare_attempt(sender, key, transfer, payment_id=payment_id)
    receipt = client.submit_attempt(attempt)
    assert (receipt.state, get_created_ms(receipt.payment_id)) == ("credited", end_ms)
    assert client.execute_order(sender, key, transfer, payment_id=first_id).id == receipt.id
