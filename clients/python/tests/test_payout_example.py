"""Runs the example program against real nodes."""

import csv
import json
import os
import sqlite3
import subprocess
import sys
from contextlib import closing
from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path

import pytest

from basalt_ledger import (
    PaymentConflictError,
    RotateKey,
    SigningKey,
    Transaction,
    Transfer,
    format_account_id,
)
from basalt_ledger.payment_ids import get_created_ms, parse_payment_id
from basalt_ledger.payout_ids import IdSeries, RowKey, compute_window_start_ms, normalize_reference
from basalt_ledger.payouts import PayoutPlanner

PACKAGE_DIRECTORY = Path(__file__).parents[1]
HEADER = "to,amount,currency,reference\n"
KEY_SEED = "11" * 32
KEY = SigningKey(bytes.fromhex(KEY_SEED))
SENDER = format_account_id(700)


@pytest.fixture
def start_example(localnet, client, derive_sender, tmp_path, monkeypatch):
    """Return a function that starts the program in the working directory, with the sender's key."""
    monkeypatch.chdir(tmp_path)
    Path("key").touch(0o600)
    Path("key").write_text(KEY_SEED)
    if client.get_account(SENDER).public_key != KEY.public_key:
        client.submit_attempt(
            client.prepare_attempt(*derive_sender(700), RotateKey(KEY.public_key))
        )
    command = [sys.executable, PACKAGE_DIRECTORY / "examples/payout.py", "--key=key"]
    command += ["--journal=journal", "--sender", SENDER, "--network", localnet.network_file]
    environment = {**os.environ, "PYTHONPATH": str(PACKAGE_DIRECTORY / "src")}
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    return lambda *arguments: subprocess.Popen([*command, *arguments], env=environment, **options)


@pytest.fixture
def check_run(start_example):
    def check_result(exit_status, expected, *arguments):
        process = start_example("rows.csv", "--create-journal", *arguments)
        assert expected in process.communicate()[0]
        assert process.returncode == exit_status

    return check_result


@pytest.fixture
def wallet_command(basalt_binary, localnet):
    network = f"--network={localnet.network_file}"
    return [basalt_binary, "payout", "--from", SENDER, "--key=key", "--json", network]


def write_rows(recipient_number, references, name="rows.csv"):
    recipient = format_account_id(recipient_number)
    rows = "".join(f"{recipient},0.02,USD,{reference}\n" for reference in references)
    Path(name).write_text(HEADER + rows, encoding="utf-8")
    return recipient


def test_derives_the_ids_of_the_wallet(client, check_run, wallet_command):
    references = ["000123", "123", "-0", "1e-7", ".50", "nan", "-inf", "123456789012345", "2_3"]
    references += ["2027-01", "Jan-27", "15/02/27", "2100-1", "sept 3", "ju 3", "Jos\u00e9 7"]
    references += ["e\u0301a", "\u4e00\u6708", "\u0935\u0947\u0924\u0928\u094d", "\u0391\u03a3"]
    references += ["a\u20acb\U0001f600", "\u0663"]
    recipient = write_rows(701, references)
    subprocess.check_call([*wallet_command, "rows.csv"])
    with Path("rows.results.csv").open(encoding="utf-8-sig") as file:
        for reference, row in zip(references, csv.DictReader(file), strict=True):
            payment_id = parse_payment_id(row["payment_id"])
            key = RowKey.from_transfer(Transfer(recipient, "USD", 2, reference))
            if reference == "-0":  # The first row in the order of keys starts the shared series.
                key = key._replace(reference=normalize_reference("? 1_0"))
            time_ms = get_created_ms(payment_id) + 1
            window_start_ms = compute_window_start_ms(client.genesis, SENDER, time_ms)
            series = IdSeries(client.genesis, key, window_start_ms)
            assert payment_id == series.get_id(reference in ("123", "Jan-27"), 0), reference
    check_run(1, f"paid_by_another_run\n0 paid now, {len(references)} already paid")


def test_concurrent_programs_pay_common_rows_once(
    start_example, wallet_command, get_received_amount
):
    for name, start in [("a.csv", 0), ("b.csv", 10), ("c.csv", 20)]:
        references = ["7", "007", *(f"row {index}" for index in range(start, start + 520))]
        recipient = write_rows(703, references, name)
    runs = [start_example(f"{name}.csv", "--create-journal", f"--journal={name}") for name in "ab"]
    subprocess.check_call([*wallet_command, "c.csv"])
    for process in runs:
        assert ", 0 unpaid or unknown" in process.communicate()[0]
    assert get_received_amount(recipient) == 2 * 542


def test_refuses_rows_that_a_copy_without_references_paid_after_the_statement_was_read(
    localnet, client, start_example, wallet_command, get_received_amount
):
    recipient = write_rows(733, ["", ""])
    transfers = [Transfer(recipient, "USD", 2, reference) for reference in "ab"]
    planner = PayoutPlanner(client, localnet.network_file, SENDER, KEY)
    assert planner.find_paid_transfers(transfers, transfers) == {}
    subprocess.check_call([*wallet_command, "rows.csv"])
    [attempt] = planner.sign_transfers(transfers, ()).values()
    with pytest.raises(PaymentConflictError):
        client.submit_attempt(attempt)
    with pytest.raises(ValueError, match="'a' is a likely repeat"):
        planner.find_paid_transfers(transfers, transfers)
    assert get_received_amount(recipient) == 4


def test_one_node_cannot_show_that_rows_are_unpaid(localnet, client, check_run, start_mock_node):
    node = {"api_url": localnet.api_urls[0], "shards": [client.genesis.get_shard(SENDER)]}
    nodes = [node, node | {"api_url": start_mock_node({"": b""}).url}]
    genesis_path = str(localnet.directory / localnet.network["genesis"])
    Path("network.json").write_text(json.dumps({"genesis": genesis_path, "nodes": nodes}))
    write_rows(711, ["rent"])
    check_run(1, "the rows may have been paid", "--network=network.json")


def test_pays_a_file_again_only_on_request(check_run, get_received_amount):
    today = datetime.now(UTC).date()
    recipient = write_rows(705, ["000123", "2027-01"])
    check_run(0, "2 paid now, 0 already paid")
    check_run(0, "0 paid now, 2 already paid")
    check_run(1, "0 paid now, 2 already paid", "--journal=other", f"--date={today}")
    check_run(1, "at most the next height", "--unpaid-below-height=1000000")
    check_run(0, "2 paid now, 0 already paid", "--allow-repeat")
    write_rows(705, ["123", "Jan-27"])
    check_run(1, "'123' is a likely repeat of transfer")
    assert get_received_amount(recipient) == 8


def test_continues_a_repeat_whose_declined_row_was_removed(check_run, get_received_amount):
    recipient = write_rows(731, ["bonus"])
    with Path("rows.csv").open("a") as file:
        file.write(f"{format_account_id(10**9)},0.02,USD,unopened\n")
    check_run(1, "1 paid now, 0 already paid, 1 unpaid", "--allow-repeat")
    write_rows(731, ["bonus"])
    check_run(0, "0 paid now, 1 already paid", "--allow-repeat")
    check_run(0, "1 paid now, 0 already paid", "--allow-repeat")
    assert get_received_amount(recipient) == 4


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ("to,amount,ccy\nBP95-1,20000.00,MXN\n", "line 1: the header is ['to', 'amount', 'ccy']"),
        (HEADER.replace("reference", "memo"), "'memo'], expected"),
        (HEADER + "BP95-1,1,250.00,USD,a\n", "line 2: the row has 5 fields"),
        (HEADER + 'BP95-1,10.00,USD,"screen 27""\nBP92-2,20.00,USD,"cable"\n', "line 2: "),
        (HEADER + 'BP95-1,10.00,USD,"screen\nBP92-2,20.00,USD,27"\n', "line 2: a stray quote"),
    ],
)
def test_refuses_a_malformed_file(check_run, content, expected):
    Path("rows.csv").write_text(content)
    check_run(1, expected)
    assert not Path("journal").exists()


def test_continues_a_journal_with_nonce_attempts(client, check_run, get_received_amount):
    states = {"paid": "credited", "unconfirmed": "unknown", "lost": "unknown", "unsent": "not_sent"}
    recipient, genesis = write_rows(707, states), client.genesis
    terms = f"2 USD from {SENDER} to {recipient} on chain {genesis.chain_id.hex()}"
    with closing(sqlite3.connect("journal")) as journal, journal:
        journal.execute("CREATE TABLE payments (reference TEXT PRIMARY KEY, terms, attempt, state)")
        for nonce, (reference, state) in enumerate(states.items()):
            height, is_sent = client.get_head_height(), reference in ("paid", "unconfirmed")
            transfer = Transfer(recipient, "USD", 2, reference)
            transaction = Transaction(SENDER, nonce, height + (10 if is_sent else 3), transfer)
            attempt = transaction.sign(genesis.chain_id, genesis.currency_codes, KEY, height)
            if is_sent:
                client.submit_attempt(attempt)
            stored = replace(attempt, id=attempt.id[:96]).to_json() if state != "not_sent" else None
            record = [reference, terms, stored, state]
            journal.execute("INSERT INTO payments VALUES (?, ?, ?, ?)", record)
    check_run(0, "2 paid now, 2 already paid")
    assert get_received_amount(recipient) == 8


def test_pays_once_after_it_is_killed(client, start_example, get_received_amount):
    recipient = write_rows(709, (f"row {index}" for index in range(10_000)))
    refusal = start_example("rows.csv")
    assert ("journal does not exist" in refusal.communicate()[0], refusal.returncode) == (True, 2)
    opening_balances = client.get_account(recipient).balances
    with start_example("rows.csv", "--create-journal") as process:
        while client.get_account(recipient).balances == opening_balances:
            assert process.poll() is None
            client.wait_for_height(client.verified_height + 1)
        process.kill()
    for _ in range(2):
        process = start_example("rows.csv")
        assert (process.communicate()[0].count("credited"), process.returncode) == (10_000, 0)
    assert get_received_amount(recipient) == 20_000
