"""`iter_events` yields each block to its caller once, wherever an exception interrupts it."""

import gc
import pickle
import sys
from itertools import islice

import pytest

from basalt_ledger import BlockEvents


@pytest.fixture
def blocks(start_mock_node, create_client):
    stream = b"".join(b'event: height\ndata: {"height": %d}\n\n' % height for height in range(1, 5))
    return create_client(start_mock_node({"events": stream})).iter_events(1, "BP98-0")


def test_events_survive_an_exception_at_the_return_of_next(blocks):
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

    for height in (1, 2):
        with pytest.raises(KeyboardInterrupt) as interruption:
            read_block()
        assert (next(blocks).height, interruption.type) == (height, KeyboardInterrupt)


def test_block_that_was_kept_or_copied_is_not_repeated(blocks):
    unread = list(islice(blocks, 2))
    copy = pickle.loads(pickle.dumps(next(blocks)))
    assert [*unread, copy, next(blocks)] == [BlockEvents(height, []) for height in range(1, 5)]


def test_collected_iterator_logs_no_error(start_mock_node, create_client, caplog):
    """The garbage collector finalizes all generators of a reference cycle at once."""
    node = start_mock_node({"events": b'event: height\ndata: {"height": 1}\n\n'})
    client = create_client(node)

    def collect_errors():
        caplog.clear()
        for _ in range(3):
            gc.collect()
            client.get_account("BP98-0")
        return [message for message in caplog.messages if "aclose" in message]

    collect_errors()  # Those of earlier tests.
    blocks = client.iter_events(1, "BP98-0")
    assert next(blocks).height == 1
    blocks.cycle = blocks
    del blocks
    assert collect_errors() == []
