"""The feed of all shards. Each block reaches its caller once, wherever an exception occurs."""

import asyncio
import pickle
import signal
import sys
import threading
from contextlib import suppress
from itertools import count, islice

import pytest

from basalt_ledger import (
    AsyncClient,
    Client,
    Leg,
    Payment,
    Transfer,
    UnavailableError,
    format_account_id,
)

SENDER, RECIPIENT = format_account_id(660), format_account_id(661)


@pytest.fixture(scope="module")
def receipts(client, derive_sender):
    """Those of four transfers between the shards, with an empty block after each."""
    receipts = []
    for amount in range(1, 5):
        attempt = client.prepare_attempt(*derive_sender(660), Transfer(RECIPIENT, "USD", amount))
        receipts.append(client.submit_attempt(attempt))
        client.wait_for_height(receipts[-1].credit_height + 1)
    return receipts


@pytest.fixture
def heights(receipts):
    return [receipt.debit_height for receipt in receipts]


@pytest.fixture
def blocks(client, heights):
    return client.iter_events(heights[0], SENDER)


@pytest.fixture
def list_blocks(client, receipts):
    def read_feed(from_height=receipts[0].debit_height, **options):
        return list(client.iter_events(from_height, to_height=last_height, **options))

    last_height = receipts[-1].credit_height + 1
    return read_feed


def list_events(blocks):
    return [event for block in blocks for event in block.events]


def test_yields_only_blocks_with_events_unless_asked(receipts, list_blocks):
    heights = {height for item in receipts for height in (item.debit_height, item.credit_height)}
    assert [block.height for block in list_blocks()] == sorted(heights)
    *_, last_block = all_blocks = list_blocks(include_empty=True)
    assert (last_block.height, last_block.events) == (max(heights) + 1, [])
    assert [block for block in all_blocks if block.events] == list_blocks()


def test_events_have_their_terms_and_resulting_balances(client, receipts, list_blocks):
    events = list_events(list_blocks())
    assert [(event["kind"], event["id"]) for event in events] == [
        (kind, receipt.id) for receipt in receipts for kind in ("debit", "credit")
    ]
    for event in events:
        expected = client.get_account(event["account"], event["height"]).balances["USD"]
        assert int(event["balance"]) == expected


def test_partitions_and_resumed_consumers_get_each_event_once(list_blocks):
    blocks = list_blocks()
    partitions = [list_events(list_blocks(shards=[shard])) for shard in range(2)]
    assert [{event["account"] for event in events} for events in partitions] == [
        {SENDER},
        {RECIPIENT},
    ]
    merged = sorted(partitions[0] + partitions[1], key=lambda event: event["height"])
    assert merged == list_events(blocks)
    for index, block in enumerate(blocks):
        assert list_blocks(block.height + 1) == blocks[index + 1 :]
    with pytest.raises(ValueError, match="shard is 2, expected 0 to 1"):
        list_blocks(shards=[2])


def test_events_survive_an_exception_at_the_return_of_next(blocks, heights):
    """A profile function raises after the built-in call, where Python runs signal handlers."""

    def interrupt_return(frame, event, function):
        if event == "c_return" and function is next and frame.f_code is read_block.__code__:
            raise KeyboardInterrupt

    def read_block():
        sys.setprofile(interrupt_return)
        try:
            return next(blocks)
        finally:
            sys.setprofile(None)

    for height in heights[:2]:
        with pytest.raises(KeyboardInterrupt) as interruption:
            read_block()
        assert (next(blocks).height, interruption.type) == (height, KeyboardInterrupt)


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_events_survive_exceptions_from_frequent_signals(client, heights):
    """A profile function raises after one built-in call, where Python runs signal handlers."""

    def read_block(blocks, call_index):
        call_indexes = count()

        def interrupt_call(_frame, event, _argument):
            if event == "c_return" and next(call_indexes) == call_index:
                raise KeyboardInterrupt

        with suppress(KeyboardInterrupt):
            sys.setprofile(interrupt_call)
            try:
                return blocks.__next__()
            finally:
                sys.setprofile(None)
        return next(blocks)

    for call_index in range(40):
        blocks = client.iter_events(heights[0], SENDER)
        assert [read_block(blocks, call_index).height for _ in heights] == heights


def test_discarded_block_is_not_repeated(client, localnet, blocks, heights):
    next(blocks)
    assert [block.height for block in islice(blocks, 1, 3)] == heights[2:]

    async def skip_first_block():
        async with AsyncClient(client.genesis, localnet.api_urls) as async_client:
            async_blocks = async_client.iter_events(heights[0], SENDER)
            await anext(async_blocks)
            return (await anext(async_blocks)).height

    assert asyncio.run(skip_first_block()) == heights[1]


def test_events_of_one_payment_share_its_legs(client, derive_sender):
    sender, key = derive_sender(662)
    payment = Payment([Leg(sender, RECIPIENT, "USD", amount) for amount in (1, 2, 3)])
    height = client.submit_attempt(client.prepare_attempt(sender, key, payment)).debit_height
    first, *others = [
        event["operation"] for event in next(client.iter_events(height, sender)).events
    ]
    assert [int(leg["amount"]) for leg in first["legs"]] == [1, 2, 3]
    assert [(other == first, other["legs"] is first["legs"]) for other in others] == [
        (True, True)
    ] * 2


def test_block_that_was_kept_or_copied_is_not_repeated(blocks, heights):
    unread = list(islice(blocks, 2))
    copy = pickle.loads(pickle.dumps(next(blocks)))
    assert [block.height for block in [*unread, copy, next(blocks)]] == heights


def test_events_continue_with_the_same_block_after_any_exception(
    client, localnet, start_proxy, heights
):
    problem = {"status": 410, "code": "not_retained", "missing_heights": {"first": 1, "last": 2}}
    is_pruned, interruptions = True, []

    def edit_response(handler, response):
        if "/history" not in handler.path and "/chunks" not in handler.path:
            return response
        while interruptions:
            signal.pthread_kill(threading.main_thread().ident, interruptions.pop())
        return problem if is_pruned else response

    node = start_proxy(localnet.api_urls[0], edit_response)
    blocks = Client(client.genesis, [node.url]).iter_events(heights[0], SENDER)
    for _ in range(2):
        with pytest.raises(UnavailableError, match="not_retained") as caught:
            next(blocks)
        assert (caught.value.code, caught.value.missing_heights) == ("not_retained", range(1, 3))
    is_pruned = False
    interruptions.append(signal.SIGUSR1)
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        next(blocks)
    signal.signal(signal.SIGUSR1, previous_handler)
    assert [block.height for block in islice(blocks, 4)] == heights
