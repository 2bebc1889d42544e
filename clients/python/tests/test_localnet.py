"""Runs the client and the example program against real nodes."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from basalt_ledger import (
    Client,
    NotAcceptedError,
    Receipt,
    RejectedError,
    RotateKey,
    SigningKey,
    Transfer,
    format_account_id,
)

PACKAGE_DIRECTORY = Path(__file__).parents[1]
OPENING_BALANCE = 1_000_000_000


@pytest.fixture(scope="module")
def client(localnet):
    with Client.from_network_file(localnet.network_file) as client:
        yield client


def derive_sender(localnet, number):
    account_id = format_account_id(number)
    seed = localnet.network["test_accounts"]["seed"]
    return account_id, SigningKey.from_test_seed(seed, account_id)


def get_received_amount(client, account_id):
    return client.get_account(account_id).balances["USD"] - OPENING_BALANCE


def test_resubmission_pays_once_across_shards(localnet, client):
    recipient = format_account_id(901)
    attempt = client.prepare_attempt(*derive_sender(localnet, 900), Transfer(recipient, "USD", 25))
    receipt = client.submit_attempt(attempt)
    assert receipt.credit_height > receipt.debit_height
    assert client.submit_attempt(attempt) == receipt
    assert get_received_amount(client, recipient) == 25
    assert client.get_account(recipient, receipt.debit_height).balances["USD"] == OPENING_BALANCE


def test_proves_unopened_account_and_decline(localnet, client):
    recipient = format_account_id(10**7)
    assert client.get_account(recipient) is None
    attempt = client.prepare_attempt(*derive_sender(localnet, 902), Transfer(recipient, "USD", 1))
    with pytest.raises(RejectedError, match="unknown_recipient"):
        client.submit_attempt(attempt)


def test_proves_expiry(localnet, client):
    transfer = Transfer(format_account_id(903), "USD", 1)
    attempt = client.prepare_attempt(*derive_sender(localnet, 904), transfer, expiry_blocks=0)
    with pytest.raises(NotAcceptedError):
        client.submit_attempt(attempt)


def test_batch_has_one_result_per_attempt_and_pays_once(localnet, client):
    sender, recipient = derive_sender(localnet, 908), format_account_id(909)
    attempts = [
        client.prepare_attempt(*sender, Transfer(recipient, "USD", amount), expiry_blocks)
        for amount, expiry_blocks in [(5, 48), (2 * OPENING_BALANCE, 48), (7, 0), (11, 48)]
    ]
    for _ in range(2):
        result_types = list(map(type, client.submit_attempts(attempts)))
        assert result_types == [Receipt, RejectedError, NotAcceptedError, Receipt]
    assert get_received_amount(client, recipient) == 16
    with pytest.raises(ValueError, match="4097 attempts exceed"):
        client.submit_attempts(attempts[:1] * 4097)


def test_large_batch_has_the_results_of_separate_proofs(localnet, client):
    sender, key = derive_sender(localnet, 910)
    operations = [Transfer(format_account_id(911 + index % 2), "USD", 1) for index in range(100)]
    operations[50] = Transfer(format_account_id(911), "USD", 2 * OPENING_BALANCE)
    operations[60] = RotateKey(key.public_key)
    attempts = [client.prepare_attempt(sender, key, operation) for operation in operations]
    results = client.submit_attempts(attempts)
    assert isinstance(results.pop(50), RejectedError)
    assert results == [client.submit_attempt(attempt) for attempt in attempts[:50] + attempts[51:]]


def prepare_example(localnet, client, tmp_path, sender_number, row_count):
    """Return the recipient of a new payout file, and the command and options that pay it."""
    sender, key = derive_sender(localnet, sender_number)
    recipient = format_account_id(sender_number + 1)
    (tmp_path / "key").write_text("11" * 32)
    rotation = RotateKey(SigningKey.from_file(tmp_path / "key").public_key)
    client.submit_attempt(client.prepare_attempt(sender, key, rotation))
    rows = "".join(f"{recipient},0.02,USD,row {index}\n" for index in range(row_count))
    (tmp_path / "rows.csv").write_text("to,amount,currency,reference\n" + rows)
    command = [sys.executable, PACKAGE_DIRECTORY / "examples/payout.py", "rows.csv", "--key=key"]
    command += ["--journal=journal", "--sender", sender, "--network", localnet.network_file]
    options = {"cwd": tmp_path, "env": {**os.environ, "PYTHONPATH": str(PACKAGE_DIRECTORY / "src")}}
    return recipient, command, options


def test_example_pays_once_with_separate_journals(localnet, client, tmp_path):
    recipient, command, options = prepare_example(localnet, client, tmp_path, 914, 50)
    command.append("--create-journal")
    processes = [subprocess.Popen([*command, f"--journal={name}"], **options) for name in "ab"]
    for process in processes:
        process.wait()
    rerun = subprocess.run(command, capture_output=True, text=True, check=False, **options)
    assert (rerun.returncode, rerun.stdout.count("paid_by_another_run")) == (1, 50)
    future_command = [*command, "--journal=d", "--unpaid-below-height=1000000"]
    refusal = subprocess.run(future_command, capture_output=True, text=True, check=False, **options)
    assert (refusal.returncode, "at most the next height" in refusal.stderr) == (1, True)
    subprocess.check_call([*command, "--journal=c", "--allow-repeat"], **options)
    with Client.from_network_file(localnet.network_file) as fresh_client:
        assert get_received_amount(fresh_client, recipient) == 200


def test_example_pays_once_after_it_is_killed(localnet, client, tmp_path):
    recipient, command, options = prepare_example(localnet, client, tmp_path, 906, 5000)
    refusal = subprocess.run(command, capture_output=True, text=True, check=False, **options)
    assert (refusal.returncode, "journal does not exist" in refusal.stderr) == (2, True)
    with subprocess.Popen([*command, "--create-journal"], **options) as process:
        while get_received_amount(client, recipient) == 0:
            assert process.poll() is None
        process.kill()
    for _ in range(2):
        assert subprocess.check_output(command, text=True, **options).count("credited") == 5000
    with Client.from_network_file(localnet.network_file) as fresh_client:
        assert get_received_amount(fresh_client, recipient) == 10_000
