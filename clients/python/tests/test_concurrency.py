"""Threads, forks, signals, greenlets, asyncio and panics."""

import asyncio
import json
import multiprocessing
import os
import pickle
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from basalt_ledger import (
    AsyncClient,
    Client,
    OutcomeUnknownError,
    RejectedError,
    SigningKey,
    Transfer,
    _native,
    create_payment_id,
    format_account_id,
)
from basalt_ledger.calls import Call

TIMEOUT_SECONDS = 120
FORK_CONTEXT = multiprocessing.get_context("fork")

pytestmark = pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")

GREEN_APPLICATION = """
import sys
library, import_order, network_file, sender, recipient = sys.argv[1:]

def create_client():
    from basalt_ledger import Client
    client = Client.from_network_file(network_file)
    client.get_head_height()
    return client

if import_order == "before":
    client = create_client()
if library == "gevent":
    from gevent import monkey, sleep, spawn
    monkey.patch_all()
    join_greenlet = lambda greenlet: greenlet.get()
else:
    from eventlet import monkey_patch, sleep, spawn
    monkey_patch()
    join_greenlet = lambda greenlet: greenlet.wait()
if import_order == "after":
    client = create_client()

import django.conf, django.db
from basalt_ledger import SigningKey, Transfer

database = {"ENGINE": "django.db.backends.sqlite3", "NAME": ":memory:"}
django.conf.settings.configure(DATABASES={"default": database})

def query_database():
    with django.db.connection.cursor() as cursor:
        cursor.execute("SELECT 1")

def pay_order():
    key, transfer = SigningKey.from_test_seed(1, sender), Transfer(recipient, "USD", 1)
    attempt = client.prepare_attempt(sender, key, transfer)
    other_greenlet = spawn(lambda: ticks.append(attempt.id) or sleep(0.01) or query_database())
    receipt = client.submit_attempt(attempt)
    assert attempt.id in ticks, "the call has blocked the other greenlets"
    join_greenlet(other_greenlet)
    query_database()
    return receipt

ticks = []
receipts = [join_greenlet(greenlet) for greenlet in [spawn(pay_order) for _ in range(20)]]
assert next(client.iter_events(receipts[0].credit_height, recipient)).events
query_database()
"""

FORKING_GREEN_APPLICATION = """
from gevent import monkey, sleep, spawn
monkey.patch_all()
import os, sys
from basalt_ledger import Client

client = Client.from_network_file(sys.argv[1])
greenlet = spawn(client.wait_for_height, client.get_head_height() + 3)
sleep(0)
if (process_id := monkey.get_original("os", "fork")()) == 0:
    greenlet.join()
    os._exit(not isinstance(greenlet.exception, RuntimeError))
# The child sees the end of the call first.
assert monkey.get_original("os", "waitpid")(process_id, 0)[1] == 0
greenlet.get()
"""

INTERRUPTED_APPLICATION = """
import signal, sys
from basalt_ledger import Client, Genesis

# A shell starts its background jobs with SIGINT ignored.
signal.signal(signal.SIGINT, signal.default_int_handler)
client = Client(Genesis.from_json(sys.argv[1]), [sys.argv[2]], read_timeout_seconds=3600)
try:
    client.get_account("BP98-0")
except KeyboardInterrupt:
    sys.stdin.readline()
    print(client.get_account("BP98-0").height)
"""


def run_in_children(target, child_count=3):
    """Return the results of `target` in forked children."""
    results = FORK_CONTEXT.Queue()
    children = [
        FORK_CONTEXT.Process(target=lambda: results.put(target())) for _ in range(child_count)
    ]
    for child in children:
        child.start()
    try:
        for child in children:
            child.join(TIMEOUT_SECONDS)
        assert [child.exitcode for child in children] == [0] * child_count
        return [results.get() for _ in children]
    finally:
        for child in children:
            child.kill()


def test_threads_share_a_client(client, derive_sender, get_received_amount):
    transfer = Transfer(format_account_id(601), "USD", 1)

    def pay_order(_index):
        return client.submit_attempt(client.prepare_attempt(*derive_sender(600), transfer)).id

    with ThreadPoolExecutor(32) as executor:
        assert len(set(executor.map(pay_order, range(64)))) == 64
    assert get_received_amount(transfer.to) == 64


def test_children_use_the_client_and_the_feed_of_their_parent(
    client, derive_sender, get_received_amount
):
    transfer = Transfer(format_account_id(603), "USD", 1)

    def pay_batch():
        attempts = [client.prepare_attempt(*derive_sender(602), transfer) for _ in range(200)]
        return max(receipt.credit_height for receipt in client.submit_attempts(attempts))

    blocks = client.iter_events(account_id=transfer.to)
    pay_batch()
    first_block = next(blocks)
    height = pay_batch()

    def continue_in_child():
        assert client.verified_height >= height
        pay_batch()
        return next(blocks).height

    assert set(run_in_children(continue_in_child)) == {next_height := next(blocks).height}
    assert next_height > first_block.height
    pay_batch()
    assert get_received_amount(transfer.to) == 1200


def test_fork_during_calls_leaves_no_lock_in_the_child(start_mock_node, create_client):
    client, is_finished = create_client(start_mock_node()), threading.Event()

    def read_accounts():
        while not is_finished.is_set():
            client.get_account("BP98-0")

    with ThreadPoolExecutor(4) as executor:
        readers = [executor.submit(read_accounts) for _ in range(4)]
        try:
            heights = run_in_children(lambda: client.get_account("BP98-0").height, 24)
        finally:
            is_finished.set()
    assert (heights, [reader.result() for reader in readers]) == ([4] * 24, [None] * 4)


def test_children_draw_their_own_keys_and_ids(client, tmp_path):
    def draw_values():
        public_key = SigningKey.generate_file(tmp_path / f"{os.getpid()}.key").public_key
        return [public_key, create_payment_id(1), client.generate_payment_id().bytes[6:]]

    draws = [draw_values(), *run_in_children(draw_values)]
    assert len({value for values in draws for value in values}) == 12


def test_genesis_and_errors_reach_a_spawned_worker(genesis):
    assert pickle.loads(pickle.dumps(genesis)).chain_id == genesis.chain_id
    assert str(pickle.loads(pickle.dumps(RejectedError("declined")))) == "declined"


def test_interrupt_cancels_the_call_and_keeps_the_client(vectors, start_mock_node, sdk_environment):
    is_requested, is_closed = threading.Event(), threading.Event()

    def withhold_account(handler):
        is_requested.set()
        handler.rfile.read(1)
        is_closed.set()

    node = start_mock_node({"accounts/": withhold_account})
    genesis_json = json.dumps(vectors["genesis"])
    command = [sys.executable, "-c", INTERRUPTED_APPLICATION, genesis_json, node.url]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, env=sdk_environment, **pipes) as process:
        assert is_requested.wait(TIMEOUT_SECONDS)
        process.send_signal(signal.SIGINT)
        assert is_closed.wait(TIMEOUT_SECONDS)
        node.routes["accounts/"] = vectors["accounts"][0]
        assert process.communicate("\n", TIMEOUT_SECONDS)[0] == "4\n"


@pytest.mark.parametrize("import_order", ["before", "after"])
@pytest.mark.parametrize("library", ["gevent", "eventlet"])
def test_greenlets_pay_while_the_application_continues(
    localnet, get_received_amount, sdk_environment, library, import_order
):
    number = 610 + 2 * (library == "gevent") + 4 * (import_order == "before")
    accounts = format_account_id(number), format_account_id(number + 1)
    arguments = [library, import_order, localnet.network_file, *accounts]
    command = [sys.executable, "-c", GREEN_APPLICATION, *arguments]
    subprocess.run(command, env=sdk_environment, timeout=TIMEOUT_SECONDS, check=True)
    assert get_received_amount(accounts[1]) == 20


def test_forked_copy_of_a_waiting_greenlet_leaves_the_result_to_its_parent(
    localnet, sdk_environment
):
    command = [sys.executable, "-c", FORKING_GREEN_APPLICATION, localnet.network_file]
    subprocess.run(command, env=sdk_environment, timeout=TIMEOUT_SECONDS, check=True)


def test_asyncio_client_pays_and_reads(localnet, derive_sender):
    (sender, key), transfer = derive_sender(620), Transfer(format_account_id(621), "USD", 1)

    async def run_application():
        async with AsyncClient.from_network_file(localnet.network_file) as client:
            calls = [client.prepare_attempt(sender, key, transfer) for _ in range(2000)]
            receipts = await client.submit_attempts(await asyncio.gather(*calls))
            heights = [receipt.credit_height for receipt in receipts]
            blocks = client.iter_events(min(heights), transfer.to, to_height=max(heights))
            event_ids = [event["id"] async for block in blocks for event in block.events]
            entry_ids = [entry["id"] async for entry in client.iter_statement(sender)]
            assert sorted(event_ids) == sorted(entry_ids) == sorted(item.id for item in receipts)
            with pytest.raises(RejectedError, match="the signing key has"):
                await client.prepare_attempt(sender, SigningKey(bytes(32)), transfer)

            await client.wait_for_height(await client.get_head_height() + 1)
            first_block = await anext(client.iter_events(include_empty=True))
            assert first_block.height > max(heights) + 1

    asyncio.run(run_application())


def test_canceled_task_ends_its_request_and_blocks_no_other(vectors, genesis, start_mock_node):
    is_requested, is_closed = threading.Event(), threading.Event()

    def withhold_account(handler):
        is_requested.set()
        handler.rfile.read(1)
        is_closed.set()

    node = start_mock_node({"accounts/BP92-2": withhold_account})
    client = AsyncClient(genesis, [node.url], read_timeout_seconds=3600)

    async def run_application():
        task = asyncio.create_task(client.get_account("BP92-2"))
        await asyncio.to_thread(is_requested.wait, TIMEOUT_SECONDS)
        assert (await client.get_account("BP98-0")).height == vectors["head"]["height"]
        task.cancel()
        with suppress(asyncio.CancelledError):
            await task
        assert is_closed.wait(TIMEOUT_SECONDS)
        is_requested.clear()
        is_closed.clear()

    for _ in range(2):
        asyncio.run(run_application())


def test_both_clients_have_the_same_calls():
    def list_names(client_type):
        return {name for name in dir(client_type) if not name.startswith("_")}

    assert list_names(Client) == list_names(AsyncClient)


def test_calls_and_closed_clients_keep_no_file_descriptors(localnet):
    def count_descriptors():
        def use_clients(client_count):
            for _ in range(client_count):
                with Client.from_network_file(localnet.network_file) as client:
                    for _ in range(10):
                        client.generate_payment_id()
                    kept_clients.append(client)
            # The connections close in the background.
            kept_clients[0].wait_for_height(kept_clients[0].get_head_height() + 1)
            return len(list(Path("/dev/fd").iterdir()))

        kept_clients = []
        return use_clients(1), use_clients(30)

    [(first_count, last_count)] = run_in_children(count_descriptors, 1)
    assert last_count < first_count + 30


def test_panic_ends_only_its_call(start_mock_node, create_client):
    with pytest.raises(OutcomeUnknownError, match="the SDK panicked: requested by"):
        Call(_native.create_panicking_call(), int).run_blocking()
    assert create_client(start_mock_node()).get_account("BP98-0")
