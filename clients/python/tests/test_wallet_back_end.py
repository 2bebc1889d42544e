"""The example back end applies each order once or never, although it and replicas are killed."""

import json
import os
import random
import signal
import sqlite3
import subprocess
import sys
import time
from collections import Counter
from contextlib import ExitStack, closing
from pathlib import Path

import httpx
import pytest

from basalt_ledger import (
    ChangeAccount,
    Client,
    Hold,
    Leg,
    RotateKey,
    SigningKey,
    Transfer,
    format_account_id,
    parse_account_id,
)
from basalt_ledger.keys import format_public_key

EXAMPLE = Path(__file__).parents[1] / "examples" / "wallet_back_end.py"
SEED = int(os.environ.get("BASALT_SIM_SEED", "1"))
MIN_ROUND_COUNT, MAX_ROUND_COUNT, REPLICA_FAULT_COUNT = 12, 40, 2
OPENING_BALANCE = 1_000_000_000
RATE_DIGITS = 172_531
CUSTOMERS = list(map(format_account_id, range(8)))
MERCHANT, FEE_ACCOUNT, CLOSED, SANCTIONED, LOST_PHONE = map(format_account_id, range(8, 13))
PROVIDERS = list(map(format_account_id, (14, 15)))
PROCESSORS = list(map(format_account_id, (16, 17)))
ACCOUNTS = [*CUSTOMERS, MERCHANT, FEE_ACCOUNT, CLOSED, SANCTIONED, LOST_PHONE, *PROVIDERS]
LIQUIDITY = 100_000_000


def set_up_company(localnet, client, directory):
    """Create the key files, the providers' funds, a thief's hold and the configuration."""
    seed = localnet.network["test_accounts"]["seed"]
    currencies = httpx.get(f"{localnet.api_urls[0]}/v1/currencies", trust_env=False).json()
    treasury = next(one["treasury"] for one in currencies["currencies"] if one["code"] == "MXN")
    operations = [(treasury, Transfer(member, "MXN", LIQUIDITY)) for member in PROVIDERS]
    operations.append((CLOSED, ChangeAccount(CLOSED, "close")))
    legs, expiry_ms = [Leg(LOST_PHONE, CLOSED, "USD", 5000)], client.get_chain_time_ms() + 3_600_000
    operations.append((LOST_PHONE, Hold(legs, settler=CLOSED, expires_at_ms=expiry_ms)))
    controllers = list(map(client.get_controller, PROVIDERS))
    for account in [*CUSTOMERS, MERCHANT, SANCTIONED, *PROVIDERS, *PROCESSORS, *controllers]:
        key = SigningKey.generate_file(directory / f"{account}.key")
        operations.append((account, RotateKey(key.public_key)))
    attempts = [
        client.prepare_attempt(
            sender,
            SigningKey.from_test_seed(seed, None if sender in controllers else sender),
            terms,
        )
        for sender, terms in operations
    ]
    assert {receipt.decline_reason for receipt in client.submit_attempts(attempts)} == {None}
    config = {
        "network_file": str(localnet.network_file),
        "database_file": str(directory / "orders.sqlite"),
        "key_directory": str(directory),
        "provider_group": PROVIDERS,
        "processor_group": PROCESSORS,
        "fee_account": FEE_ACCOUNT,
        "order_lifetime_ms": 10_000,
    }
    (directory / "config.json").write_text(json.dumps(config))


def create_remittance(sender, recipient, amount):
    terms = {"sender": sender, "recipient": recipient, "amount": amount}
    return {"type": "send_remittance", "rate": str(RATE_DIGITS / 10_000)} | terms


def draw_orders(generator, prefix):
    """Return orders by id. The ledger or the back end must refuse those that end in `invalid`."""
    orders = {}
    for name in (f"{prefix}-{index}" for index in range(4)):
        (sender, recipient), amount = generator.sample(CUSTOMERS, 2), generator.randrange(100, 9999)
        captured = generator.randint(amount // 2, amount)
        purchase = {"customer": sender, "merchant": MERCHANT, "amount": amount}
        capture = {"type": "capture_card", "authorization": f"{name}-hold", "amount": captured}
        refund = {"type": "refund_card", "capture": f"{name}-capture", "amount": captured // 2 + 1}
        card_orders = {
            f"{name}-hold": {"type": "authorize_card"} | purchase,
            f"{name}-capture": capture,
            f"{name}-refund": refund,
            f"{name}-second-refund": refund,
            f"{name}-second-capture": capture,
        }
        orders |= dict(list(card_orders.items())[: generator.randint(1, len(card_orders))])
        orders[f"{name}-remittance"] = create_remittance(sender, recipient, amount)
    # The customer's leg is funded, and the provider's is not.
    orders[f"{prefix}-illiquid-invalid"] = create_remittance(sender, recipient, LIQUIDITY)
    orders[f"{prefix}-closed-invalid"] = create_remittance(sender, CLOSED, 100)
    return orders


def compute_amounts(orders):
    """Return the available and the held amounts after exactly `orders` have applied."""
    available = Counter({(account, "USD"): OPENING_BALANCE for account in ACCOUNTS})
    available.update({(member, "MXN"): LIQUIDITY for member in PROVIDERS})
    held = Counter()
    for order in orders.values():
        amount, legs = order.get("amount"), []
        if order["type"] == "send_remittance":
            sender = order["sender"]
            provider = PROVIDERS[parse_account_id(sender) % 2]
            legs = [
                (sender, provider, "USD", amount),
                (sender, FEE_ACCOUNT, "USD", amount // 100),
                (provider, order["recipient"], "MXN", amount * RATE_DIGITS // 10_000),
            ]
        elif order["type"] == "authorize_card":
            held[order["customer"], "USD"] += amount
        elif order["type"] == "capture_card":
            hold = orders[order["authorization"]]
            held[hold["customer"], "USD"] -= hold["amount"]
            legs = [(hold["customer"], MERCHANT, "USD", amount)]
        elif order["type"] == "refund_card":
            hold = orders[orders[order["capture"]]["authorization"]]
            legs = [(MERCHANT, hold["customer"], "USD", amount)]
        for source, destination, currency, leg_amount in legs:
            available[source, currency] -= leg_amount
            available[destination, currency] += leg_amount
    return available - held, held


def read_amounts(client):
    available, held = Counter(), Counter()
    for account_id in ACCOUNTS:
        account = client.get_account(account_id)
        available.update({(account_id, code): value for code, value in account.balances.items()})
        held.update({(account_id, code): value for code, value in account.held.items()})
    return available, held


def count_unrecorded_orders(client, orders, database_file):
    """Count the customers' orders that have executed without the back end's knowledge."""
    query = """SELECT id, payment_id FROM steps JOIN orders USING (id)
        WHERE transaction_id IS NULL AND error IS NULL"""
    with closing(sqlite3.connect(database_file)) as database:
        return sum(
            client.get_payment(sender, payment_id).receipt is not None
            for name, payment_id in database.execute(query)
            if (sender := orders[name].get("sender") or orders[name].get("customer"))
        )


@pytest.fixture
def start_process():
    """Return a function like `Popen`, whose processes are killed when the test ends."""

    def start_command(command, **options):
        process = stack.enter_context(subprocess.Popen(command, **options))
        stack.callback(process.kill)
        return process

    with ExitStack() as stack:
        yield start_command


def test_leaves_no_order_half_applied(
    start_localnet, start_process, basalt_binary, sdk_environment, tmp_path, wait_until_unlocked
):
    print(f"BASALT_SIM_SEED={SEED}")
    localnet = start_localnet("--block-interval-ms=200", "--recovery-delay-ms=2000")
    client, generator = Client.from_network_file(localnet.network_file), random.Random(SEED)
    set_up_company(localnet, client, tmp_path)
    nodes, orders = localnet.network["nodes"], {}

    def start_back_end(new_orders):
        orders.update(new_orders)
        lines = (json.dumps({"id": name} | order) + "\n" for name, order in orders.items())
        (tmp_path / "orders.jsonl").write_text("".join(lines))
        command = [sys.executable, EXAMPLE, tmp_path / "config.json", tmp_path / "orders.jsonl"]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        return start_process(command, env=sdk_environment, text=True, **pipes)

    def restart_replicas(shard):
        replicas = [node for node in nodes if shard in node["shards"]]
        for node in replicas:
            os.kill(node["pid"], signal.SIGKILL)
        for node in replicas:
            wait_until_unlocked(home := localnet.directory / node["home"])
            command = [basalt_binary, "node", "--home", home]
            with (tmp_path / "nodes.log").open("ab") as log:
                node["pid"] = start_process(command, stdout=log, stderr=log).pid

    new_key = SigningKey.generate_file(tmp_path / "new-phone.key").public_key
    recovery = {"account": LOST_PHONE, "public_key": format_public_key(new_key)}
    single_orders = [
        {
            "freeze": {"type": "freeze_account", "account": SANCTIONED},
            "race-with-freeze": create_remittance(SANCTIONED, CUSTOMERS[0], 700),
            "malformed-invalid": create_remittance(CUSTOMERS[0], CUSTOMERS[1], "7"),
        },
        {"recovery": {"type": "recover_account"} | recovery},
    ]
    interrupted_count = 0
    fault_rounds = generator.sample(range(MIN_ROUND_COUNT), REPLICA_FAULT_COUNT)
    for index in range(MAX_ROUND_COUNT):
        new_orders = draw_orders(generator, index) | (single_orders[index:] or [{}])[0]
        back_end = start_back_end(new_orders)
        assert (line := back_end.stderr.readline()).startswith("sending"), (
            line + back_end.stderr.read()
        )
        if index in fault_rounds:
            time.sleep(generator.uniform(0, 0.3))
            restart_replicas(generator.randrange(2))
        time.sleep(generator.expovariate(1 / 0.25))
        back_end.kill()
        assert back_end.wait() in (0, -signal.SIGKILL), back_end.stderr.read()
        client.wait_for_height(client.get_head_height() + 2)
        interrupted_count += count_unrecorded_orders(client, orders, tmp_path / "orders.sqlite")
        if index + 1 >= MIN_ROUND_COUNT and interrupted_count > 0:
            break
    print(f"interrupted_count={interrupted_count}")
    assert interrupted_count > 0, "no kill came between an execution and its record"

    def finish_orders(new_orders):
        output, errors = (back_end := start_back_end(new_orders)).communicate(timeout=180)
        assert back_end.returncode == 0, errors
        return {result["id"]: result for result in map(json.loads, output.splitlines())}

    # On a slow machine, the kills can outlast the lifetime of every earlier refund.
    purchase = {"customer": CUSTOMERS[0], "merchant": MERCHANT, "amount": 100}
    finish_orders(
        {
            "last-hold": {"type": "authorize_card"} | purchase,
            "last-capture": {"type": "capture_card", "authorization": "last-hold", "amount": 100},
            "last-refund": {"type": "refund_card", "capture": "last-capture", "amount": 50},
        }
    )
    results = finish_orders({"new-phone": create_remittance(LOST_PHONE, CUSTOMERS[0], 900)})
    applied = {name: order for name, order in orders.items() if results[name]["transaction_id"]}
    print(*(f"{name}: {result['error']}" for name, result in results.items()), sep="\n")
    assert read_amounts(client) == compute_amounts(applied)
    assert [name for name in applied if name.endswith("invalid")] == []
    assert {"freeze", "recovery", "new-phone"} <= applied.keys()
    assert {order["type"] for order in applied.values()} == {one["type"] for one in orders.values()}
    for field in ("authorization", "capture"):
        counts = Counter(order[field] for order in applied.values() if field in order)
        assert set(counts.values()) == {1}, f"an order has repeated its {field}"
    statuses = [client.get_account(account).is_frozen for account in (SANCTIONED, LOST_PHONE)]
    assert statuses == [True, False]
    subprocess.run([basalt_binary, "audit", "--network", localnet.network_file], check=True)


def test_stored_orders_keep_their_settings_and_their_lifetime(
    start_localnet, sdk_environment, tmp_path
):
    localnet = start_localnet("--block-interval-ms=200")
    set_up_company(localnet, Client.from_network_file(localnet.network_file), tmp_path)
    config_file, orders_file = tmp_path / "config.json", tmp_path / "orders.jsonl"
    order = create_remittance(CUSTOMERS[0], CUSTOMERS[1], 700)

    def finish_orders(name):
        orders_file.write_text(json.dumps({"id": name} | order))
        command = [sys.executable, EXAMPLE, config_file, orders_file]
        output = subprocess.check_output(command, env=sdk_environment, timeout=180)
        return {result["id"]: result for result in map(json.loads, output.splitlines())}

    first = finish_orders("paid")["paid"]
    # A kill has lost the result of one order, and has delayed the start of another.
    with closing(sqlite3.connect(tmp_path / "orders.sqlite", isolation_level=None)) as database:
        database.execute("UPDATE orders SET transaction_id = NULL")
        database.execute(
            "INSERT INTO deadlines SELECT 'late', local_time_ms - 10000 FROM deadlines"
        )
    changes = {"fee_account": MERCHANT, "order_lifetime_ms": 90_000}
    config_file.write_text(json.dumps(json.loads(config_file.read_text()) | changes))
    results = finish_orders("late")
    assert (results["paid"], first["error"]) == (first, None)
    assert results["late"]["error"] == "deadline_passed before the order was sent"

    # An error of the program does not show that the earlier run has not paid.
    with closing(sqlite3.connect(tmp_path / "orders.sqlite", isolation_level=None)) as database:
        terms = json.dumps(order | {"rate": "unusable"})
        database.execute("UPDATE orders SET transaction_id = NULL, terms = ?", (terms,))
    assert finish_orders("late")["paid"] == {"id": "paid", "transaction_id": None, "error": None}
