"""Runs the example program against real nodes."""

import json
import os
import re
import signal
import subprocess
import sys
from contextlib import nullcontext, suppress
from pathlib import Path

import httpx
import pytest

from basalt_ledger import (
    BasaltError,
    ChangeAccount,
    Client,
    RotateKey,
    SigningKey,
    Transfer,
    format_account_id,
)
from basalt_ledger.keys import redact_secret_keys
from basalt_ledger.payout_files import read_rows
from basalt_ledger.payout_ids import Row
from basalt_ledger.payouts import Payout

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
    command += ["--sender", SENDER, "--network", localnet.network_file]
    environment = {**os.environ, "PYTHONPATH": str(PACKAGE_DIRECTORY / "src")}
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    return lambda *arguments: subprocess.Popen([*command, *arguments], env=environment, **options)


@pytest.fixture
def check_run(start_example):
    def check_result(exit_status, expected, *arguments):
        process = start_example("rows.csv", *arguments)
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


@pytest.mark.parametrize(
    ("content", "expected"),
    json.loads((PACKAGE_DIRECTORY.parent / "payout-quote-vectors.json").read_bytes()),
)
def test_reads_the_quotes_of_the_shared_vectors(client, tmp_path, content, expected):
    (path := tmp_path / "rows.csv").write_bytes(content.encode())
    is_refused = isinstance(expected, str)
    with pytest.raises(ValueError, match=re.escape(expected)) if is_refused else nullcontext():
        assert sum(row.transfer.amount for row in read_rows(client.genesis, path)) == expected


def test_redacts_the_shared_vectors():
    vectors = json.loads((PACKAGE_DIRECTORY.parent / "redaction-vectors.json").read_bytes())
    assert [[message, redact_secret_keys(message)] for message, _ in vectors] == vectors


@pytest.mark.parametrize("prefix", ["", "0x", "basalt-secret-key-2:", "ASALT-SECRET-KEY-2:"])
def test_errors_never_quote_a_secret_key(client, check_run, prefix):
    key = prefix + "ab" * 32
    Path("rows.csv").write_text(key)
    with pytest.raises(ValueError, match="expected a header row") as error:
        read_rows(client.genesis, Path("rows.csv"))
    assert "abab" not in str(error.value).lower()
    Path("rows.csv").write_text(f"{HEADER}{key},1,USD,a")
    for call in (
        lambda: read_rows(client.genesis, Path("rows.csv")),
        lambda: Transfer(key.upper(), "USD", 1),
        lambda: Transfer(SENDER, "USD", 1, key + "\n"),
        lambda: client.get_account(key),
        lambda: client.get_receipt(key),
        lambda: client.resolve_payment_id(SENDER, key),
        lambda: client.genesis.parse_amount(key, "USD"),
        lambda: client.genesis.parse_amount("1", key),
    ):
        with pytest.raises(ValueError, match=r"<redacted>|prefix of a secret key") as error:
            call()
        assert "abab" not in str(error.value).lower()
    check_run(2, f"unrecognized arguments: {prefix}<redacted>", "--payout-id=a", key)
    check_run(1, f"{prefix}<redacted>'", "--payout-id=a", f"--network={key}")


def test_concurrent_programs_pay_each_row_once(start_example, wallet_command, get_received_amount):
    references = ["7", "7", *(f"row {index}" for index in range(520))]
    for name, prefix in [("a.csv", ""), ("b.csv", "converted "), ("c.csv", "")]:
        recipient = write_rows(703, [prefix + reference for reference in references], name)
        references.reverse()
    options = ["--payout-id=concurrent", "--accept-changed-references"]
    runs = [start_example(name, *options) for name in ("a.csv", "b.csv")]
    subprocess.check_call([*wallet_command, "c.csv", *options])
    for process in runs:
        assert (", 0 unpaid" in process.communicate()[0], process.returncode) == (True, 0)
    assert get_received_amount(recipient) == 2 * 522


def test_rerun_in_a_later_window_pays_only_the_unpaid_rows(start_localnet):
    network = start_localnet("--payment-id-window-ms=8000", "--block-interval-ms=500")
    key = SigningKey.from_test_seed(network.network["test_accounts"]["seed"], SENDER)
    paid, declined, added = (
        Row(Transfer(format_account_id(to), "USD", 2), f"order {to}") for to in (1, 10**9, 2)
    )

    def list_new_states(*rows):
        with Payout(network.network_file, SENDER, "omitted", rows) as payout:
            receipts = payout.pay_rows(key)
        return [item.state for item in receipts if item.debit_height > payout.start_height]

    assert list_new_states(paid, declined) == ["credited", "declined"]
    with Client.from_network_file(network.network_file) as client:
        end_ms = client.get_block_timestamp_ms(client.get_head_height()) + 8000
        while client.verified_timestamp_ms <= end_ms:
            client.wait_for_height(client.verified_height + 1)
    with pytest.raises(ValueError, match="the file has no such row"):
        list_new_states(added)
    assert list_new_states(paid, added) == ["credited"]
    assert list_new_states(paid, added) == []


def test_refuses_a_row_to_the_sender(check_run):
    write_rows(700, ["loop"])
    check_run(1, "is the sender", "--payout-id=loop")


def test_pays_a_file_once_for_each_name(check_run, get_received_amount):
    recipient = write_rows(705, ["000123", "2027-01"])
    check_run(2, "a name would start a second payout")
    check_run(0, "2 paid during this run, 0 already paid", "--payout-id=january")
    check_run(0, "2 paid during this run, 0 already paid", "--payout-id=february")
    write_rows(705, ["123", "ene-27"])
    check_run(1, "line 2 has another reference", "--payout-id=january")
    options = ["--payout-id=january", "--accept-changed-references"]
    check_run(0, "'123' credited with the reference", *options)
    check_run(1, "could be the look-alike", "--payout-id=j\u0430nuary")
    for name in ["\ufeffjanuary", "january\u200b", "janu\xa0ary", "january\ufe0f", "january\u3164"]:
        check_run(1, "without invisible characters", f"--payout-id={name}")
    check_run(1, "without invisible characters", "--payout-id=january\u0378")
    for name in ["January", "janu ary"]:
        check_run(1, "was spelled differently", f"--payout-id={name}")
    Path("rows.csv").write_text(Path("rows.csv").read_text().replace("0.02", "0.03", 1))
    check_run(1, "the file has no such row", "--payout-id=january")
    assert get_received_amount(recipient) == 8


def test_pays_a_declined_row_after_its_correction(check_run, wallet_command, get_received_amount):
    recipient = write_rows(731, ["bonus"])
    with Path("rows.csv").open("a") as file:
        file.write(f"{format_account_id(10**9)},0.02,USD,unopened\n")
    check_run(1, "1 paid during this run, 0 already paid, 1 unpaid", "--payout-id=bonus")
    write_rows(731, ["bonus", "corrected"])
    subprocess.check_call([*wallet_command, "rows.csv", "--payout-id=bonus"])
    assert get_received_amount(recipient) == 4


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ("to,amount,ccy\nBP95-1,20000.00,MXN\n", 'unknown column "ccy"'),
        (HEADER.replace("reference", "memo"), 'unknown column "memo"'),
        (
            "to,currency,amount,id\nBP95-1,USD,1200.00,50\nBP92-2,USD,12,5\n",
            "line 3: column amount",
        ),
        ("Amounts in cents\n" + HEADER + "BP95-1,500,USD,\n", "line 1: the title"),
        ("id,to,amount,currency\n7,BP95-1,1,USD\n7,BP92-2,1,USD\n", "line 3: column id"),
        (HEADER + "BP95-1,1,250.00,USD,a\n", "line 2: the row has 5 fields"),
        (HEADER + 'BP95-1,10.00,USD,"screen 27""\nBP92-2,20.00,USD,"cable"\n', "line 2: "),
        (HEADER + 'BP95-1,10.00,USD,"screen\nBP92-2,20.00,USD,27"\n', "line 2: a quoted value"),
    ],
)
def test_refuses_a_malformed_file(check_run, content, expected):
    Path("rows.csv").write_text(content)
    check_run(1, expected, "--payout-id=malformed")


def test_pays_once_after_it_is_killed(client, start_example, get_received_amount):
    recipient = write_rows(709, (f"row {index}" for index in range(10_000)))
    opening_balances = client.get_account(recipient).balances
    with start_example("rows.csv", "--payout-id=killed") as process:
        while client.get_account(recipient).balances == opening_balances:
            assert process.poll() is None
            client.wait_for_height(client.verified_height + 1)
        process.kill()
    for _ in range(2):
        process = start_example("rows.csv", "--payout-id=killed")
        assert (process.communicate()[0].count("credited"), process.returncode) == (10_000, 0)
    assert get_received_amount(recipient) == 20_000


@pytest.mark.parametrize("fault", ["pruned", "other_account"])
def test_nodes_cannot_show_that_rows_are_unpaid(
    localnet, client, derive_sender, start_proxy, get_received_amount, fault
):
    """Every node withholds the sender's history, or answers with that of an unused account."""
    number = 741 + 2 * (fault == "pruned")
    (sender, key), recipient = derive_sender(number), format_account_id(number + 1)
    rows = [Row(Transfer(recipient, "USD", 2, reference)) for reference in ("rent", "added")]
    Payout(client, sender, "rent", rows[:1]).pay_rows(key)

    def edit_response(handler, response):
        if not re.search("/(history|locks|statement|chunks|blocks)", handler.path):
            return response
        if fault == "pruned":
            return {"status": 410, "code": "not_retained"}
        url = str(response.url).replace(sender, format_account_id(799))
        return httpx.get(url, headers={"Accept": handler.headers["Accept"]}, trust_env=False)

    urls = [start_proxy(url, edit_response).url for url in localnet.api_urls[:3]]
    with suppress(ValueError, BasaltError):
        Payout(Client(client.genesis, urls), sender, "rent", rows).pay_rows(key)
    receipts = Payout(client, sender, "rent", rows).pay_rows(key)
    assert [receipt.state for receipt in receipts] == ["credited"] * 2
    assert get_received_amount(recipient) == 4


def test_refuses_the_journal_of_an_earlier_release(check_run, get_received_amount):
    recipient = write_rows(707, ["rent"])
    check_run(2, "with release 0.4.0", "--journal=journal", "--payout-id=old")
    assert get_received_amount(recipient) == 0


def test_stops_at_sigterm(client, start_example, get_received_amount):
    recipient = write_rows(711, (f"row {index}" for index in range(100_000)))
    blocks = client.iter_events(account_id=SENDER)
    with start_example("rows.csv", "--payout-id=terminated") as process:
        next(blocks)
        process.send_signal(signal.SIGTERM)
        assert (process.communicate()[0], process.returncode) == (
            "error: terminated; run the payout again\n",
            1,
        )
    assert get_received_amount(recipient) < 200_000


def test_refuses_only_an_unpaid_row_with_a_closed_recipient(
    client, derive_sender, get_received_amount
):
    (sender, key), (recipient, recipient_key) = derive_sender(696), derive_sender(697)
    rows = [Row(Transfer(recipient, "USD", 5))]
    Payout(client, sender, "before-closure", rows).pay_rows(key)
    closure = ChangeAccount(recipient, "close")
    client.submit_attempt(client.prepare_attempt(recipient, recipient_key, closure))
    assert Payout(client, sender, "before-closure", rows).pay_rows(key)[0].state == "credited"
    with pytest.raises(ValueError, match=f"account {recipient} is closed"):
        Payout(client, sender, "after-closure", rows).pay_rows(key)
    assert get_received_amount(recipient) == 5
