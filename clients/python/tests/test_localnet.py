"""Runs the client against real nodes."""

import multiprocessing
import time
from dataclasses import replace

import pytest
from blake3 import blake3

from basalt_ledger import (
    Attempt,
    Client,
    NotAcceptedError,
    OpenAccount,
    PaymentConflictError,
    ProofVerifier,
    Receipt,
    RejectedError,
    RotateKey,
    SigningKey,
    Transaction,
    Transfer,
    create_payment_id,
    format_account_id,
)
from basalt_ledger.keys import format_public_key, parse_public_key

EXCESSIVE_AMOUNT = 2_000_000_000


def start_forked_workers(target):
    workers = [multiprocessing.get_context("fork").Process(target=target) for _ in range(4)]
    for worker in workers:
        worker.start()
    return workers


def wait_for_exit_codes(workers):
    return [worker.join() or worker.exitcode for worker in workers]


def test_resubmission_pays_once_across_shards(client, derive_sender, get_received_amount):
    recipient = format_account_id(901)
    opening_balances = client.get_account(recipient).balances
    attempt = client.prepare_attempt(*derive_sender(900), Transfer(recipient, "USD", 25))
    receipt = client.submit_attempt(attempt)
    assert client.submit_attempt(attempt) == receipt
    assert get_received_amount(recipient) == 25
    assert client.get_account(recipient, receipt.credit_height - 1).balances == opening_balances
    assert client.get_account(recipient, receipt.credit_height).balances != opening_balances


def test_payment_id_has_one_outcome_with_terms_and_time(client, derive_sender):
    (sender, key), payment_id = derive_sender(920), client.generate_payment_id()
    transfer = Transfer(format_account_id(921), "USD", 25, "order 88")

    def execute_payment(operation):
        attempt = client.prepare_attempt(sender, key, operation, payment_id=payment_id)
        return client.submit_attempt(attempt)

    assert client.get_payment(sender, payment_id).state == "pending"
    receipt = execute_payment(transfer)
    assert (receipt.sender, receipt.operation, receipt.payment_id) == (sender, transfer, payment_id)
    assert receipt.timestamp_ms == pytest.approx(1000 * time.time(), abs=600_000)
    assert client.get_payment(sender, payment_id).receipt == receipt
    assert list(client.iter_statement(sender, until_time_ms=receipt.timestamp_ms)) == []
    [entry] = client.iter_statement(sender, from_time_ms=receipt.timestamp_ms)
    assert (entry["timestamp_ms"], entry["payment_id"]) == (receipt.timestamp_ms, str(payment_id))
    period = client.get_period(sender, from_time_ms=receipt.timestamp_ms)
    assert period.opening_balances["USD"] - period.closing_balances["USD"] == 25
    assert not period.is_unfinished
    assert client.get_period(sender, until_time_ms=1 << 47).is_unfinished
    saved_receipt = client.export_receipt(receipt.id)
    assert ProofVerifier(client.genesis).verify_receipt(saved_receipt) == receipt

    rotation = RotateKey(SigningKey(bytes(32)).public_key)
    client.submit_attempt(client.prepare_attempt(sender, key, rotation))
    assert execute_payment(transfer) == replace(receipt, is_repeat=True)
    with pytest.raises(PaymentConflictError) as conflict:
        execute_payment(replace(transfer, amount=26))
    assert conflict.value.receipt.operation == transfer


def test_rejects_unusable_ids_and_keys(client, derive_sender):
    (sender, key), transfer = derive_sender(922), Transfer(format_account_id(923), "USD", 1)
    old_id, future_id = create_payment_id(1000), create_payment_id(1 << 47)
    assert client.get_payment(sender, old_id).state == "expired"
    early_id = create_payment_id(client.verified_timestamp_ms + 420_000)
    for payment_id, expected in [
        (old_id, "too old"),
        (future_id, "expected a UUIDv7"),
        (early_id, "from a correct clock"),
    ]:
        with pytest.raises(RejectedError, match=expected):
            client.prepare_attempt(sender, key, transfer, payment_id=payment_id)
    with pytest.raises(RejectedError, match=f"but account {sender} has {key.public_key.hex()}"):
        client.prepare_attempt(sender, SigningKey(bytes(32)), transfer)
    for operation, expected in [
        (OpenAccount(key.public_key), "the sender of an opening"),
        (RotateKey(bytes(32)), "small order"),
        (RotateKey(bytes([2]) + bytes(31)), "not a curve point"),
    ]:
        with pytest.raises(RejectedError, match=expected):
            client.submit_attempt(client.prepare_attempt(sender, key, operation))


def test_equal_payments_of_forked_workers_are_separate(client, derive_sender, get_received_amount):
    transfer = Transfer(format_account_id(925), "USD", 500)

    def execute_transfer():
        client.submit_attempt(client.prepare_attempt(*derive_sender(924), transfer))

    execute_transfer()
    assert wait_for_exit_codes(start_forked_workers(execute_transfer)) == [0] * 4
    execute_transfer()
    assert get_received_amount(transfer.to) == 3000


def test_killed_stateless_workers_pay_each_order_once(client, derive_sender, get_received_amount):
    (sender, key), transfer = derive_sender(926), Transfer(format_account_id(927), "USD", 1)
    payment_ids = [client.generate_payment_id() for _ in range(300)]

    def send_orders():
        for start in range(0, len(payment_ids), 100):
            attempts = [
                client.prepare_attempt(sender, key, transfer, payment_id=payment_id)
                for payment_id in payment_ids[start : start + 100]
            ]
            assert {receipt.state for receipt in client.submit_attempts(attempts)} == {"credited"}

    workers = start_forked_workers(send_orders)
    while client.get_payment(sender, payment_ids[0]).state == "pending" and workers[0].is_alive():
        client.wait_for_height(client.verified_height + 1)
    for worker in workers:
        worker.kill()
    assert wait_for_exit_codes(start_forked_workers(send_orders)) == [0] * 4
    assert get_received_amount(transfer.to) == 300


def test_long_lived_client_names_a_replaced_key(client, localnet, derive_sender):
    (sender, key), transfer = derive_sender(930), Transfer(format_account_id(931), "USD", 1)
    client.submit_attempt(client.prepare_attempt(sender, key, transfer))
    attempt = client.prepare_attempt(sender, key, transfer, expiry_blocks=18)
    with Client.from_network_file(localnet.network_file) as other:
        rotation = RotateKey(SigningKey(bytes(32)).public_key)
        other.submit_attempt(other.prepare_attempt(sender, key, rotation))
    with pytest.raises(RejectedError, match="has another key"):
        client.submit_attempt(attempt)
    with pytest.raises(RejectedError, match="the signing key has"):
        client.prepare_attempt(sender, key, transfer)


def test_retried_opening_opens_one_account(client, localnet):
    key = SigningKey.from_test_registrar_seed(localnet.network["test_accounts"]["seed"])
    payment_id = client.generate_payment_id()
    attempts = [client.prepare_opening(key, key.public_key, payment_id=payment_id) for _ in "ab"]
    opening, registrars = OpenAccount(key.public_key), client.genesis.get_registrar_account
    for registrar in map(registrars, range(2)):
        attempts.append(client.prepare_attempt(registrar, key, opening, payment_id=payment_id))
        generated = client.prepare_attempt(registrar, key, opening)
        assert client.genesis.select_registrar(generated.payment_id) == registrar
    assert len({receipt.opened_account for receipt in client.submit_attempts(attempts)}) == 1


def test_proves_unopened_account_and_decline(client, derive_sender):
    recipient = format_account_id(10**7)
    assert client.get_account(recipient) is None
    attempt = client.prepare_attempt(*derive_sender(902), Transfer(recipient, "USD", 1))
    with pytest.raises(RejectedError, match="unknown_recipient"):
        client.submit_attempt(attempt)


def test_proves_expiry(client, derive_sender):
    transfer = Transfer(format_account_id(903), "USD", 1)
    attempt = client.prepare_attempt(*derive_sender(904), transfer, expiry_blocks=0)
    with pytest.raises(NotAcceptedError):
        client.submit_attempt(attempt)


@pytest.mark.parametrize("has_nonces", [False, True])
def test_batch_has_one_result_per_attempt_and_pays_once(
    client, derive_sender, get_received_amount, has_nonces
):
    (sender, key), recipient = derive_sender(908), format_account_id(905 + 4 * has_nonces)
    genesis, height = client.genesis, client.get_head_height()

    def prepare_attempt(amount, expiry_blocks=48):
        transfer = Transfer(recipient, "USD", amount)
        if not has_nonces:
            return client.prepare_attempt(sender, key, transfer, expiry_blocks)
        transaction = Transaction(sender, amount, height + expiry_blocks, transfer)
        return transaction.sign(genesis.chain_id, genesis.currency_codes, key, height)

    attempts = [*map(prepare_attempt, [5, EXCESSIVE_AMOUNT, 11]), prepare_attempt(7, 0)]
    for _ in range(2):
        result_types = list(map(type, client.submit_attempts(attempts)))
        assert result_types == [Receipt, RejectedError, Receipt, NotAcceptedError]
    assert get_received_amount(recipient) == 16
    with pytest.raises(ValueError, match="65537 attempts exceed"):
        client.submit_attempts(attempts[:1] * 65_537)


def test_large_batch_has_the_results_of_separate_proofs(client, derive_sender):
    sender, key = derive_sender(910)
    operations = [Transfer(format_account_id(911 + index % 2), "USD", 1) for index in range(100)]
    operations[50] = Transfer(format_account_id(911), "USD", EXCESSIVE_AMOUNT)
    operations[60] = RotateKey(key.public_key)
    attempts = [client.prepare_attempt(sender, key, operation) for operation in operations]
    results = client.submit_attempts(attempts)
    assert isinstance(results.pop(50), RejectedError)
    assert results == [client.submit_attempt(attempt) for attempt in attempts[:50] + attempts[51:]]


def test_resumed_consumer_sees_each_opening_of_a_large_batch_once(client, localnet):
    key = SigningKey.from_test_registrar_seed(localnet.network["test_accounts"]["seed"])
    registrars = map(client.genesis.get_registrar_account, range(2))
    senders = [(account, key) for account in registrars]
    opening, height = OpenAccount(senders[0][1].public_key), client.get_head_height()
    accounts, events = [], []
    for counts in ([4097, 3], [1, 2]):
        attempts = [
            client.prepare_attempt(*sender, opening)
            for sender, count in zip(senders, counts, strict=True)
            for _ in range(count)
        ]
        accounts += [receipt.opened_account for receipt in client.submit_attempts(attempts)]
    assert len(set(accounts)) == 4103

    last_height = client.verified_height
    blocks = list(client.iter_events(height + 1, to_height=last_height))
    while height < blocks[-1].height:
        block = next(client.iter_events(height + 1))
        height, events = block.height, events + block.events
    assert events == [event for block in blocks for event in block.events]
    openings = [event for event in events if event["kind"] == "account_opened"]
    assert sorted(event["opened_account"] for event in openings) == sorted(accounts)
    assert all(event["timestamp_ms"] for event in openings)


def test_equal_attempts_in_a_batch_give_one_new_receipt(client, derive_sender):
    attempt = client.prepare_attempt(*derive_sender(940), Transfer(derive_sender(941)[0], "USD", 1))
    receipts = client.submit_attempts([attempt, attempt])
    assert [receipt.is_repeat for receipt in receipts] == [False, True]


def test_id_whose_check_digits_omit_the_sender_is_never_unused(client, derive_sender):
    attempt = client.prepare_attempt(*derive_sender(942), Transfer(derive_sender(943)[0], "USD", 1))
    client.submit_attempt(attempt)
    payment_ids = [attempt.payment_id, create_payment_id(1000), client.generate_payment_id()]
    texts = [f"{item}.{blake3(str(item).encode()).hexdigest()[:6]}" for item in payment_ids]
    states = [status.state for status in client.get_payments(attempt.sender, texts)]
    assert states == ["credited", "unknown", "unknown"]


def test_stored_opening_keeps_the_proof_of_its_key(client, localnet):
    key = SigningKey.from_test_registrar_seed(localnet.network["test_accounts"]["seed"])
    public_key = parse_public_key(format_public_key(SigningKey(bytes([3]) * 32).public_key))
    attempt = client.prepare_opening(key, public_key, payment_id=client.generate_payment_id())
    receipt = client.submit_attempt(Attempt.from_json(attempt.to_json()))
    assert client.get_account(receipt.opened_account).public_key == public_key
    with pytest.raises(RejectedError, match="proof"):
        client.prepare_opening(key, bytes(public_key), payment_id=client.generate_payment_id())


def test_chooses_the_requested_expiry_height(client):
    assert client.genesis.max_expiry_blocks == 128
    for expiry_blocks, expected in [(None, 48), (128, 128), (129, 128)]:
        assert client.choose_expiry_height(expiry_blocks) == client.verified_height + expected


def test_rejected_order_has_its_receipt(client, derive_sender):
    transfer = Transfer(format_account_id(945), "USD", EXCESSIVE_AMOUNT)
    options = {"payment_id": client.generate_payment_id()}
    with pytest.raises(RejectedError, match=r"^insufficient_funds$") as decline:
        client.execute_order(*derive_sender(944), transfer, **options)
    with pytest.raises(PaymentConflictError) as conflict:
        client.execute_order(*derive_sender(944), replace(transfer, amount=1), **options)
    assert decline.value.receipt.operation == conflict.value.receipt.operation == transfer
