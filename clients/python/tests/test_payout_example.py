"""Runs the example program against real nodes."""

import itertools
import json
import os
import re
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing, nullcontext
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace
from uuid import UUID

import httpx
import pytest
from blake3 import blake3

from basalt_ledger import (
    Client,
    NotAcceptedError,
    RotateKey,
    SigningKey,
    Transaction,
    Transfer,
    UnavailableError,
    create_payment_id,
    format_account_id,
)
from basalt_ledger.event_loop import run_coroutine
from basalt_ledger.keys import redact_secret_keys
from basalt_ledger.payout_files import check_split_amount, read_rows
from basalt_ledger.payout_ids import PayoutIds, Round, Row, fold_name
from basalt_ledger.payout_journals import settle_journal
from basalt_ledger.payouts import Payout
from basalt_ledger.transactions import parse_transaction_id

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
    "vector",
    json.loads((PACKAGE_DIRECTORY.parent / "payout-vectors.json").read_bytes()),
    ids=lambda vector: vector["description"],
)
def test_agrees_with_the_shared_vectors(vector):
    codes = ["USD", "EUR"]
    genesis = SimpleNamespace(currency_codes=codes, payment_id_window_ms=vector["window_ms"])
    genesis.shard_count, genesis.get_shard = 1, lambda _sender: 0

    def build_transfer(to, currency, amount, reference):
        return Transfer(to, codes[currency], int(amount), reference)

    rows = [Row(build_transfer(**terms), row_id) for row_id, terms in vector["rows"]]
    paid = [(build_transfer(**terms), UUID(payment_id)) for payment_id, terms in vector["paid"]]
    ids = PayoutIds(genesis, vector["sender"], vector["payout_id"], rows)
    payout_round = Round(ids.compute_window_start_ms(vector["chain_time_ms"]), vector["round"])
    positions = ids.select_positions(paid)
    lock, assignments = ids.compute_lock(positions), ids.assign_ids(payout_round, positions, paid)
    assert vector["expected"] == {
        "lock_id": str(ids.get_lock_id(payout_round)),
        "lock_reference": lock.to_transfer(genesis, vector["sender"]).reference,
        "matches": ids.match_payments(paid),
        "assignments": [[index, str(payment_id)] for index, payment_id in assignments.items()],
    }


def test_payment_of_release_0_3_0_matches_no_row_with_another_id(
    localnet, client, check_run, wallet_command, get_received_amount, monkeypatch
):
    transfer, seen_ids = Transfer(recipient := format_account_id(755), "USD", 2), {}
    # That release had only sorted positions, so some two ids give the same transactions.
    for replaced in map(str, itertools.count()):
        ids = PayoutIds(client.genesis, SENDER, "ids", [Row(transfer, replaced)])
        if (original := seen_ids.setdefault(ids.compute_lock("sorted"), replaced)) != replaced:
            break

    def run_release_0_3_0(is_killed_after_lock):
        with monkeypatch.context() as patch:
            patch.setattr(PayoutIds, "select_positions", lambda *_arguments: "sorted")
            if is_killed_after_lock:
                patch.setattr(Payout, "_send_round", lambda *_arguments: True)
            with Payout(localnet.network_file, SENDER, "ids", [Row(transfer, original)]) as payout:
                payout.pay_rows(KEY)

    def write_ids(*row_ids):
        rows = "".join(f"{recipient},0.02,USD,{row_id}\n" for row_id in row_ids)
        Path("rows.csv").write_text("to,amount,currency,id\n" + rows)

    wallet_command += ["rows.csv", "--payout-id=ids"]
    write_ids(replaced)
    for is_killed_after_lock in (True, False):
        run_release_0_3_0(is_killed_after_lock)
        check_run(1, "do not prove the file's ids", "--payout-id=ids")
        result = subprocess.run(wallet_command, capture_output=True, text=True)
        assert (result.returncode, "do not prove the file's ids" in result.stdout) == (1, True)
    write_ids(original, "added")
    subprocess.check_call([*wallet_command, "--accept-earlier-run"])
    check_run(0, "0 paid during this run, 2 already", "--payout-id=ids", "--accept-earlier-run")
    assert get_received_amount(recipient) == 4


def test_folds_the_names_of_the_shared_vectors():
    for names in json.loads((PACKAGE_DIRECTORY.parent / "payout-name-vectors.json").read_bytes()):
        assert set(map(fold_name, names)) == {names[0]}


@pytest.mark.parametrize(
    ("header", "line", "second_reading"),
    json.loads((PACKAGE_DIRECTORY.parent / "payout-file-vectors.json").read_bytes()),
)
def test_finds_the_split_amounts_of_the_shared_vectors(header, line, second_reading):
    fields = [field.strip() for field in line.split(",")]
    refusal = pytest.raises(ValueError, match=re.escape(f"reads as {second_reading};"))
    with refusal if second_reading else nullcontext():
        check_split_amount(fields, header.split(",").index("amount"), "USD", 2)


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
    for call in (
        lambda: read_rows(client.genesis, Path("rows.csv")),
        lambda: Transfer(key.upper(), "USD", 1),
        lambda: Transfer(SENDER, "USD", 1, key + "\n"),
        lambda: client.get_account(key),
        lambda: parse_transaction_id(key),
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


def write_network_file(localnet, client, *api_urls):
    """List `api_urls` as the replicas of the sender's shard."""
    nodes = [{"api_url": url, "shards": [client.genesis.get_shard(SENDER)]} for url in api_urls]
    genesis_path = str(localnet.directory / localnet.network["genesis"])
    Path("network.json").write_text(json.dumps({"genesis": genesis_path, "nodes": nodes}))


def test_one_node_cannot_show_that_rows_are_unpaid(
    localnet, client, check_run, start_mock_node, get_received_amount, monkeypatch
):
    """The other replica is down, so only the payout's locks can show what it has paid."""
    write_network_file(localnet, client, localnet.api_urls[0], start_mock_node({"": b""}).url)
    recipient = write_rows(739, ["rent"])
    check_run(0, "1 paid during this run", "--network=network.json", "--payout-id=rent")
    rows = [Row(Transfer(recipient, "USD", 2, reference)) for reference in ("rent", "added")]
    monkeypatch.setattr(Client, "iter_statement", lambda *_arguments, **_bounds: iter([]))
    for row_count in (1, 2):
        arguments = Path("network.json"), SENDER, "rent", rows[:row_count]
        with Payout(*arguments, trust_statement=True) as payout:
            assert payout.pay_rows(KEY)[0].debit_height <= payout.start_height
    assert get_received_amount(recipient) == 4


def test_rerun_pays_nothing_although_every_node_omits_the_debit(start_localnet, monkeypatch):
    network = start_localnet("--payment-id-window-ms=8000", "--block-interval-ms=500")
    key = SigningKey.from_test_seed(network.network["test_accounts"]["seed"], SENDER)
    paid, declined, added = (
        Row(Transfer(format_account_id(to), "USD", 2), f"order {to}") for to in (1, 10**9, 2)
    )
    monkeypatch.setattr(Client, "iter_statement", lambda *_arguments, **_bounds: iter([]))
    monkeypatch.setattr("basalt_ledger.payout_rounds.MAX_WINDOWS_PER_LOOKUP", 0)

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


def test_checks_its_blocks_concurrently_and_before_it_signs(localnet, monkeypatch):
    with Payout(localnet.network_file, SENDER, "slow", []) as payout:
        client, events = payout._client, []
        client.wait_for_height(3)
        fetch_header = client._session.fetch_block_header
        headers = [run_coroutine(fetch_header(height)) for height in (1, 2, 3)]
        client._verifier.branch_headers[:] = headers

        async def record_download(height, **options):
            events.append("request")
            header = await fetch_header(height, **options)
            events.append("response")
            return header

        monkeypatch.setattr(client._session, "fetch_block_header", record_download)
        monkeypatch.setattr(client, "prepare_attempt", lambda *_, **__: events.append("signature"))
        monkeypatch.setattr(client, "submit_attempts", lambda _attempts: [])
        payout._send_lock(KEY, Round(0, 0), payout.ids.compute_lock("sorted"))
    assert events == ["request"] * 2 + ["response"] * 2 + ["request", "response", "signature"]


def find_open_round(client, prefix, number):
    """Return a payout name whose id window is in its first half, and the round `number` of it."""
    time_ms = client.get_block_timestamp_ms(client.get_head_height())
    window_ms = client.genesis.payment_id_window_ms
    return next(
        (name, Round(start_ms, number))
        for name in (f"{prefix}-{index}" for index in itertools.count())
        if (
            start_ms := PayoutIds(client.genesis, SENDER, name, []).compute_window_start_ms(time_ms)
        )
        and window_ms // 10 < time_ms - start_ms < window_ms // 2
    )


@pytest.mark.parametrize("program", ["python", "wallet"])
def test_sends_the_first_lock_although_a_later_one_has_survived_a_restore(
    localnet, client, check_run, wallet_command, program
):
    name, payout_round = find_open_round(client, f"late-lock-{program}", 1)
    write_rows(761, ["rent"])
    with Payout(
        localnet.network_file, SENDER, name, read_rows(client.genesis, Path("rows.csv"))
    ) as payout:
        payout._send_lock(KEY, payout_round, payout.ids.compute_lock("sorted"))
    if program == "python":
        check_run(0, "1 paid during this run", f"--payout-id={name}")
    else:
        subprocess.check_call([*wallet_command, "rows.csv", f"--payout-id={name}"])
    first_lock_id = payout.ids.get_lock_id(payout_round._replace(number=0))
    with Client.from_network_file(localnet.network_file) as new_client:
        assert new_client.get_payment(SENDER, first_lock_id).state == "declined"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: it needs no lock")
@pytest.mark.usefixtures("start_example")
def test_row_in_flight_across_a_restore_is_not_paid_again(localnet, client, get_received_amount):
    """The restored chain has neither lock of the run that has signed the row for round 1."""
    name, payout_round = find_open_round(client, "late-row", 1)
    rows = [Row(Transfer(recipient := format_account_id(762), "USD", 2, "rent"))]
    with Payout(localnet.network_file, SENDER, name, rows) as payout:
        payout._send_round(KEY, payout_round, "sorted")
    with Payout(localnet.network_file, SENDER, name, rows) as payout:
        payout.pay_rows(KEY)
    assert get_received_amount(recipient) == 2


def test_needs_no_history_from_before_the_opening(localnet, client, derive_sender, monkeypatch):
    first_retained_height = client.wait_for_height(client.get_head_height() + 1)
    seed = localnet.network["test_accounts"]["seed"]
    registrar_key, payment_id = (
        SigningKey.from_test_registrar_seed(seed),
        client.generate_payment_id(),
    )
    opening = client.prepare_opening(registrar_key, KEY.public_key, payment_id=payment_id)
    sender = client.submit_attempt(opening).opened_account
    client.submit_attempt(client.prepare_attempt(*derive_sender(753), Transfer(sender, "USD", 2)))
    get_block_timestamp_ms = Client.get_block_timestamp_ms

    def get_retained_timestamp_ms(node, height):
        assert height >= first_retained_height
        return get_block_timestamp_ms(node, height)

    monkeypatch.setattr(Client, "get_block_timestamp_ms", get_retained_timestamp_ms)
    rows = [Row(Transfer(format_account_id(753), "USD", 2))]
    for _ in range(2):
        with Payout(localnet.network_file, sender, "opened", rows) as payout:
            assert [receipt.state for receipt in payout.pay_rows(KEY)] == ["credited"]


@pytest.mark.usefixtures("start_example")
def test_replica_with_endless_pages_only_delays_a_run(
    localnet, client, start_mock_node, monkeypatch
):
    indexes = iter(range(10**9, 0, -1))

    def forward_request(handler):
        response = httpx.get(
            localnet.api_urls[0] + re.sub("&cursor=[^&]*", "", handler.path)
        ).json()
        if "/statement" in handler.path:
            response |= {"entries": [], "next_cursor": f"{response['to_height']}-{next(indexes)}"}
        return response

    mock = start_mock_node({"payments/": b"", "transactions/": b"", "": forward_request})
    write_network_file(localnet, client, localnet.api_urls[0], mock.url)
    monkeypatch.setattr("basalt_ledger.payout_history.MAX_EXTRA_SECONDS", 1)
    rows = [Row(Transfer(format_account_id(745), "USD", 2))]
    with Payout(Path("network.json"), SENDER, "endless", rows, trust_statement=True) as payout:
        assert [receipt.state for receipt in payout.pay_rows(KEY)] == ["credited"]
    assert any("cursor=" in path for path in mock.paths)


def test_refuses_an_id_window_that_is_too_short_for_a_round(localnet):
    rows = [Row(Transfer(format_account_id(757), "USD", 2))]
    with Payout(localnet.network_file, SENDER, "short", rows) as payout:
        payout._client.genesis.block_interval_ms = 600_001
        with pytest.raises(ValueError, match="window_ms is 3600000, expected at least 3600006"):
            payout.pay_rows(KEY)


def test_refuses_a_row_to_the_sender(check_run):
    write_rows(700, ["loop"])
    check_run(1, "is the sender", "--payout-id=loop")


@pytest.mark.usefixtures("start_example")
def test_keeps_the_outcomes_that_follow_an_expired_row(localnet, monkeypatch):
    """The window ends while the first of a batch is open, and the ledger declines another."""
    transfers = [Transfer(format_account_id(to), "USD", 2) for to in (741, 743, 10**9, 10**9 + 2)]
    submit_attempts, unsent = Client.submit_attempts, []

    def submit_all_but_first(client, attempts):
        if len(attempts) < len(transfers):
            return submit_attempts(client, attempts)
        unsent.append(attempts[0].payment_id)
        get_start_ms = payout._get_window_start_ms
        starts_ms = iter([0])
        payout._get_window_start_ms = lambda: next(starts_ms, get_start_ms())
        return [NotAcceptedError("expired"), *submit_attempts(client, attempts[1:])]

    monkeypatch.setattr(Client, "submit_attempts", submit_all_but_first)
    with Payout(localnet.network_file, SENDER, "expired", list(map(Row, transfers))) as payout:
        receipts = payout.pay_rows(KEY)
    assert (len(unsent), receipts.count(None)) == (1, 1)
    for transfer, receipt in zip(transfers, receipts, strict=True):
        expected = "credited" if transfer in transfers[:2] else "declined"
        assert receipt is None or (receipt.operation, receipt.state) == (transfer, expected)


def test_refuses_pruned_history(localnet, client, check_run, start_mock_node):
    problem = {"code": "not_retained", "detail": "mock", "status": 410}
    problem["missing_heights"] = {"first": 1, "last": 1}

    def forward_request(handler):
        options = {"content": handler.body, "headers": {"Content-Type": "application/json"}}
        return httpx.request(handler.command, localnet.api_urls[0] + handler.path, **options).json()

    routes = {f"accounts/{SENDER}/statement": problem, "blocks/": problem, "": forward_request}
    mock_url = start_mock_node(routes).url
    write_network_file(localnet, client, mock_url, mock_url)
    write_rows(711, ["rent"])
    check_run(1, "history from height 1:", "--network=network.json", "--payout-id=pruned")


@pytest.mark.usefixtures("start_example")
def test_needs_only_the_history_since_the_upgrade(
    localnet, client, get_received_amount, monkeypatch
):
    head_height = client.wait_for_height(max(10, client.get_head_height() + 1))
    rows = [Row(Transfer(recipient := format_account_id(737), "USD", 2, "upgraded"))]
    get_block_version, iter_statement = Client.get_block_version, Client.iter_statement
    get_block_timestamp_ms = Client.get_block_timestamp_ms

    def run_payout(upgrade_height, first_retained_height, **options):
        def check_retention(height):
            if height < first_retained_height:
                error = UnavailableError("mock")
                error.code, error.missing_heights = "not_retained", range(1, first_retained_height)
                raise error

        def get_mock_version(node, height):
            check_retention(height)
            return 2 if height < upgrade_height else get_block_version(node, height)

        def get_mock_timestamp_ms(node, height):
            check_retention(height)
            return get_block_timestamp_ms(node, height)

        def iter_mock_statement(node, account_id, from_height, **bounds):
            check_retention(from_height)
            return iter_statement(node, account_id, from_height, **bounds)

        with monkeypatch.context() as patch:
            patch.setattr(Client, "get_block_version", get_mock_version)
            patch.setattr(Client, "get_block_timestamp_ms", get_mock_timestamp_ms)
            patch.setattr(Client, "iter_statement", iter_mock_statement)
            with Payout(localnet.network_file, SENDER, "upgraded", rows, **options) as payout:
                payout._client.genesis.version = 2
                return [receipt.state for receipt in payout.pay_rows(KEY)]

    with pytest.raises(ValueError, match="precedes protocol version 3"):
        run_payout(head_height + 10**6, 1)
    with pytest.raises(ValueError, match="history from height 1:"):
        run_payout(head_height - 2, head_height - 1)
    with pytest.raises(ValueError, match="cannot show what earlier releases have paid"):
        run_payout(head_height - 2, head_height - 3)
    for new_payments in (True, False):
        states = run_payout(head_height - 2, head_height - 3, new_payments=new_payments)
        assert states == ["credited"]
    assert get_received_amount(recipient) == 2


def test_pays_a_file_once_for_each_name(check_run, get_received_amount):
    recipient = write_rows(705, ["000123", "2027-01"])
    check_run(2, "a name would start a second payout")
    check_run(0, "2 paid during this run, 0 already paid", "--payout-id=january")
    check_run(0, "2 paid during this run, 0 already paid", "--payout-id=february")
    write_rows(705, ["123", "ene-27"])
    check_run(1, "its row has another reference", "--payout-id=january")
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
        ("to,amount,ccy\nBP95-1,20000.00,MXN\n", "line 1: the header is ['to', 'amount', 'ccy']"),
        (HEADER.replace("reference", "memo"), "'memo'], expected"),
        ("to,currency,amount,id\nBP95-1,USD,1200.00,50\nBP92-2,USD,12,5\n", "line 3: the amount"),
        ("Amounts in cents\n" + HEADER + "BP95-1,500,USD,\n", "line 1: the header is ['amounts in"),
        ("id,to,amount,currency\n7,BP95-1,1,USD\n7,BP92-2,1,USD\n", "line 3: id '7' is empty or"),
        (HEADER + "BP95-1,1,250.00,USD,a\n", "line 2: the row has 5 fields"),
        (HEADER + 'BP95-1,10.00,USD,"screen 27""\nBP92-2,20.00,USD,"cable"\n', "line 2: "),
        (HEADER + 'BP95-1,10.00,USD,"screen\nBP92-2,20.00,USD,27"\n', "line 2: a quoted value"),
    ],
)
def test_refuses_a_malformed_file(check_run, content, expected):
    Path("rows.csv").write_text(content)
    check_run(1, expected, "--payout-id=malformed")


def test_continues_a_journal_with_nonce_attempts(client, check_run, get_received_amount):
    paid = "a\r\nb\u2028c\x1a"
    states = {paid: "credited", "sent": "unknown", "lost": "unknown", "unsent": "not_sent"}
    recipient = write_rows(707, ["a b c", "sent", "lost", "unsent"])
    genesis = client.genesis
    terms = f"2 USD from {SENDER} to {recipient} on chain {genesis.chain_id.hex()}"
    with closing(sqlite3.connect("journal")) as journal, journal:
        journal.execute("CREATE TABLE payments (reference TEXT PRIMARY KEY, terms, attempt, state)")
        for nonce, (reference, state) in enumerate(states.items()):
            height, is_sent = client.get_head_height(), reference in (paid, "sent")
            transfer = Transfer(recipient, "USD", 2, reference)
            transaction = Transaction(SENDER, nonce, height + (10 if is_sent else 3), transfer)
            attempt = transaction.sign(genesis.chain_id, genesis.currency_codes, KEY, height)
            if is_sent:
                client.submit_attempt(attempt)
            stored = replace(attempt, id=attempt.id[:96]).to_json() if state != "not_sent" else None
            record = [reference, terms, stored, state]
            journal.execute("INSERT INTO payments VALUES (?, ?, ?, ?)", record)
    check_run(1, "an earlier release may have paid", "--journal=journal")
    check_run(0, "2 paid during this run, 2 already paid", "--journal=journal", "--new-payments")
    check_run(0, "0 paid during this run, 4 already paid", "--journal=journal")
    assert get_received_amount(recipient) == 8


def test_continues_a_journal_with_payment_ids(client, check_run, get_received_amount):
    recipient = write_rows(733, ["paid", "unconfirmed", "unsigned"])
    terms = f"2 USD from {SENDER} to {recipient} on chain {client.genesis.chain_id.hex()}"
    with closing(sqlite3.connect("journal")) as journal, journal:
        journal.execute("CREATE TABLE payments (reference TEXT PRIMARY KEY, terms, attempt, state)")
        journal.execute("CREATE TABLE payment_ids (reference PRIMARY KEY, payment_id, is_repeat)")
        for reference, state in [("paid", "credited"), ("unconfirmed", "unknown")]:
            attempt = client.prepare_attempt(SENDER, KEY, Transfer(recipient, "USD", 2, reference))
            client.submit_attempt(attempt)
            record = [reference, terms, attempt.to_json(), state]
            journal.execute("INSERT INTO payments VALUES (?, ?, ?, ?)", record)
            record = [reference, str(attempt.payment_id)]
            journal.execute("INSERT INTO payment_ids VALUES (?, ?, 0)", record)
    transfer = Transfer(recipient, "USD", 2, "unsigned")
    client.submit_attempt(client.prepare_attempt(SENDER, KEY, transfer))
    check_run(1, "an earlier release may have paid", "--journal=journal", "--new-payments")
    write_rows(733, ["paid", "unconfirmed", "other"])
    check_run(1, "'paid' was paid before the date", "--journal=journal", "--date=2999-01-01")
    check_run(0, "1 paid during this run, 2 already paid", "--journal=journal", "--new-payments")
    write_rows(733, ["next month"])
    check_run(1, "its row has another reference", "--journal=journal")

    # The chain lacks a recorded payment, as after a restore.
    with closing(sqlite3.connect("journal")) as journal, journal:
        record = [str(client.generate_payment_id()), "paid"]
        journal.execute("UPDATE payment_ids SET payment_id = ? WHERE reference = ?", record)
    write_rows(733, ["paid", "unconfirmed", "other"])
    check_run(1, "as paid, but no node proves that", "--journal=journal")
    assert get_received_amount(recipient) == 8


def test_unfinished_month_with_recurring_references_names_its_paid_rows(client, tmp_path):
    """Release 0.2.0 was killed after the first row of a month, so the second has the last one's."""
    rows = [Row(Transfer(format_account_id(759), "USD", 2, text)) for text in ("rent", "salary")]
    terms = f"2 USD from {SENDER} to {rows[0].transfer.to} on chain {client.genesis.chain_id.hex()}"
    with closing(sqlite3.connect(path := tmp_path / "journal")) as journal, journal:
        journal.execute("CREATE TABLE payments (reference TEXT PRIMARY KEY, terms, attempt, state)")
        journal.execute("CREATE TABLE payment_ids (reference PRIMARY KEY, payment_id, is_repeat)")
        for reference, created_ms in [("rent", 2000), ("salary", 1999)]:
            record = [reference, terms]
            journal.execute("INSERT INTO payments VALUES (?, ?, NULL, 'credited')", record)
            record = [reference, str(create_payment_id(created_ms))]
            journal.execute("INSERT INTO payment_ids VALUES (?, ?, 0)", record)
    with pytest.raises(ValueError, match=r"^'salary' was paid before .* the date: \['rent'\]$"):
        settle_journal(client, path, SENDER, rows, 2000)


def write_journal(client, name, transfer, state, attempt=None):
    """Write a journal of release 0.2.0 with one row. Return the name that 0.3.0 derives from it."""
    terms = f"2 USD from {SENDER} to {transfer.to} on chain {client.genesis.chain_id.hex()}"
    with closing(sqlite3.connect(name)) as journal, journal:
        journal.execute("CREATE TABLE payments (reference TEXT PRIMARY KEY, terms, attempt, state)")
        record = [transfer.reference, terms, attempt and attempt.to_json(), state]
        journal.execute("INSERT INTO payments VALUES (?, ?, ?, ?)", record)
    return "unnamed-" + blake3(repr({transfer.reference: terms}).encode()).hexdigest(16)


def test_journal_accepts_no_payment_of_another_journal(client, check_run, get_received_amount):
    transfer = Transfer(write_rows(747, ["rent"]), "USD", 2, "rent")
    for name in ("first", "second"):
        write_journal(
            client, name, transfer, "not_sent", client.prepare_attempt(SENDER, KEY, transfer)
        )
    shutil.copy("first", "copy")
    check_run(0, "1 paid during this run, 0 already paid", "--journal=first")
    check_run(1, "another journal with equal rows", "--journal=second")
    check_run(1, "another journal with equal rows", "--journal=second", "--accept-earlier-run")
    check_run(1, "another --date", "--journal=first", "--date=2999-01-01")
    check_run(0, "0 paid during this run, 1 already paid", "--journal=copy")
    assert get_received_amount(transfer.to) == 2


def test_continues_a_journal_after_release_0_3_0(localnet, client, check_run, get_received_amount):
    transfer = Transfer(write_rows(749, ["rent", "added"]), "USD", 2, "rent")
    name = write_journal(client, "journal", transfer, "not_sent")
    with Payout(localnet.network_file, SENDER, name, [Row(transfer)]) as payout:
        payout.pay_rows(KEY)
    check_run(1, "pass --accept-earlier-run", "--journal=journal", "--new-payments")
    check_run(0, "1 paid during this run, 1 already", "--journal=journal", "--accept-earlier-run")
    assert get_received_amount(transfer.to) == 4


def test_continues_a_journal_that_adopted_a_nonce_payment(client, check_run, get_received_amount):
    transfer, genesis = Transfer(write_rows(751, ["rent"]), "USD", 2, "rent"), client.genesis
    write_journal(client, "journal", transfer, "paid_by_another_run")
    check_run(1, "as paid, but no node proves that", "--journal=journal")
    height = client.get_head_height()
    transaction = Transaction(
        SENDER, client.get_account(SENDER).find_usable_nonce(0), height + 30, transfer
    )
    client.submit_attempt(transaction.sign(genesis.chain_id, genesis.currency_codes, KEY, height))
    check_run(0, "0 paid during this run, 1 already paid", "--journal=journal")
    assert get_received_amount(transfer.to) == 2


def test_refuses_rows_that_an_unnamed_payout_has_paid(
    localnet, client, start_example, get_received_amount
):
    recipient, window_ms = format_account_id(735), client.genesis.payment_id_window_ms
    client.get_head_height()
    window_start_ms = (client.verified_timestamp_ms + 60_000) // window_ms * window_ms + 700
    transfer, payment_id = Transfer(recipient, "USD", 2, "may "), create_payment_id(window_start_ms)
    client.submit_attempt(client.prepare_attempt(SENDER, KEY, transfer, payment_id=payment_id))
    for reference, is_new in [("may", True), ("", True), ("May-27", False), ("june", True)]:
        rows = [Row(replace(transfer, reference=reference))]
        with Payout(localnet.network_file, SENDER, "renamed", rows, new_payments=is_new) as payout:
            payout._client.genesis.version = 2
            refusal = pytest.raises(ValueError, match="an earlier release may have paid")
            with nullcontext() if reference == "june" else refusal:
                payout.pay_rows(KEY)
    assert get_received_amount(recipient) == 4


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
