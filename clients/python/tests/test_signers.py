"""Keys outside the SDK, as in an HSM or a KMS."""

import asyncio
import threading

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from basalt_ledger import (
    AsyncClient,
    NotAcceptedError,
    RejectedError,
    RotateKey,
    Transaction,
    Transfer,
    format_account_id,
)
from basalt_ledger.keys import format_public_key, parse_public_key, prove_public_key
from basalt_ledger.payouts import Payout, Row

SENDER = format_account_id(640)


class ExternalSigner:
    """Signs with another implementation of Ed25519."""

    def __init__(self, seed=bytes([9]) * 32):
        self._private_key = Ed25519PrivateKey.from_private_bytes(seed)
        self.public_key = self._private_key.public_key().public_bytes_raw()
        self.thread_ids = set()

    def sign_messages(self, messages):
        self.thread_ids.add(threading.get_ident())
        return list(map(self._private_key.sign, messages))


class AsyncSigner(ExternalSigner):
    async def sign_messages(self, messages):
        await asyncio.sleep(0.01)
        return super().sign_messages(messages)


@pytest.fixture(scope="module")
def signer(client, derive_sender):
    """The signer of `SENDER`."""
    signer = ExternalSigner()
    rotation = RotateKey(parse_public_key(format_public_key(prove_public_key(signer))))
    client.execute_order(*derive_sender(640), rotation, payment_id=client.generate_payment_id())
    return signer


def test_signs_every_kind_of_call_in_the_calling_thread(client, signer, get_received_amount):
    transfer, genesis = Transfer(format_account_id(641), "USD", 1), client.genesis
    transaction = Transaction(SENDER, 7, client.choose_expiry_height(), transfer)
    client.submit_attempt(transaction.sign(genesis.chain_id, genesis.currency_codes, signer, 1))
    client.submit_attempt(client.prepare_attempt(SENDER, signer, transfer))
    client.execute_order(SENDER, signer, transfer, payment_id=client.generate_payment_id())
    Payout(client, SENDER, "external", [Row(transfer)] * 100).pay_rows(signer)
    assert get_received_amount(transfer.to) == 103
    assert signer.thread_ids == {threading.get_ident()}


@pytest.mark.usefixtures("signer")
def test_only_asyncio_calls_await_a_signer(client, localnet, get_received_amount):
    transfer, signer = Transfer(format_account_id(643), "USD", 1), AsyncSigner()

    async def send_payments():
        async with AsyncClient.from_network_file(localnet.network_file) as client:
            await client.submit_attempt(await client.prepare_attempt(SENDER, signer, transfer))
            await Payout(client, SENDER, "async", [Row(transfer)] * 10).pay_rows_async(signer)

    asyncio.run(send_payments())
    assert get_received_amount(transfer.to) == 11
    with pytest.raises(TypeError, match="only asyncio calls accept"):
        client.prepare_attempt(SENDER, signer, transfer)


def raise_outage(_messages):
    raise ConnectionError("the KMS is unreachable")


@pytest.mark.parametrize(
    ("sign_messages", "error_type", "expected"),
    [
        (raise_outage, ConnectionError, "the KMS is unreachable"),
        (ExternalSigner(bytes(32)).sign_messages, RejectedError, "invalid signature"),
        (lambda _messages: [], NotAcceptedError, "signature count is 0, expected 1"),
        (lambda _messages: [bytes(70)], ValueError, "signature has 70 bytes, expected 64"),
    ],
)
@pytest.mark.usefixtures("signer")
def test_faulty_signer_sends_nothing(client, sign_messages, error_type, expected):
    faulty_signer, payment_id = ExternalSigner(), client.generate_payment_id()
    faulty_signer.sign_messages = sign_messages
    transfer = Transfer(format_account_id(645), "USD", 1)
    with pytest.raises(error_type, match=expected):
        client.execute_order(SENDER, faulty_signer, transfer, payment_id=payment_id)
    assert client.get_payment(SENDER, payment_id).state == "pending"


@pytest.mark.usefixtures("signer")
def test_hanging_async_signer_does_not_outlast_the_timeout(localnet):
    class HangingSigner(ExternalSigner):
        async def sign_messages(self, _messages):
            await asyncio.Event().wait()

    async def execute_order():
        options = {"transaction_timeout_seconds": 4}
        async with AsyncClient.from_network_file(localnet.network_file, **options) as client:
            transfer = Transfer(format_account_id(645), "USD", 1)
            payment_id = await client.generate_payment_id()
            await client.execute_order(SENDER, HangingSigner(), transfer, payment_id=payment_id)

    with pytest.raises(NotAcceptedError, match="no signature before the timeout"):
        asyncio.run(asyncio.wait_for(execute_order(), 60))
