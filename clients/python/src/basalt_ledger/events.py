"""Merges the event streams of shards into whole blocks, so that one height is the position."""

import asyncio
import json
import math
import weakref
from collections.abc import AsyncGenerator, Iterator
from contextlib import AsyncExitStack
from dataclasses import dataclass, replace
from functools import partial
from time import monotonic
from typing import Any

from .comparison import build_unconfirmed_error, merge_equal_items, parse_cursor
from .encoding import Json
from .errors import SHAPE_ERRORS, ProofError, UnavailableError
from .event_loop import PendingResult
from .node import MAX_BULK_BYTES, REQUEST_TIMEOUT_SECONDS, Node, NodeError, limit_duration
from .node_pool import HEDGE_DELAY_SECONDS, apply_deadline
from .session import BARRIER_BLOCKS, Session, check_min_height

MAX_EVENT_BYTES = 64 << 10
# About 11 million events of one shard in one block.
MAX_BLOCK_BYTES = 4 << 30
# A stream that delivers this much of one block restarts its timeout, and delays other connections.
PROGRESS_BYTES = 1 << 20
PROGRESS_SECONDS = 2.0

# Otherwise the garbage collector would close one of these while its consumer closes it too.
_open_generators: set[AsyncGenerator[tuple[bytes, bytes], None]] = set()


@dataclass(frozen=True)
class BlockEvents:
    """All events of the finalized block at `height`, by shard and then in execution order."""

    height: int
    events: list[Json]

    def __getattribute__(self, name: str) -> Any:
        for reference in weakref.getweakrefs(self):
            if isinstance(reference, _Delivery):
                reference.is_read = True
        return super().__getattribute__(name)


class _Delivery(weakref.ref[BlockEvents]):
    """Shows whether the caller of `next` has received a block.

    A signal handler can raise after `next` has returned and before the caller stores the result.
    The interpreter then frees the block, and nothing has read it.
    """

    is_read = False

    def is_received(self) -> bool:
        return self() is not None or self.is_read


_Connection = tuple[Node, AsyncGenerator[BlockEvents | int, None]]


class EventStream:
    """The events of one shard or account, with failover. Its finalization closes the connection."""

    def __init__(self, session: Session, shard: int, query: Json) -> None:
        self._session, self._shard, self._query = session, shard, query
        self._connection: _Connection | None = None
        self._last_block = BlockEvents(0, [])
        self.oversize_count = 0
        """How often a node has exceeded the usual size of a block in the current read."""
        self._progress_at = -math.inf
        self.node: Node | None = None
        """The source of the last block."""

    def close_connection(self) -> None:
        self._connection, self._last_block, self.node = None, BlockEvents(0, []), None

    async def peek_block(
        self, from_height: int, timeout_seconds: float, excluded_nodes: list[Node | None]
    ) -> BlockEvents:
        """Return the first block from `from_height` on. Skipped heights have no events."""
        if self.node in excluded_nodes:
            self.close_connection()
        session, block = self._session, self._last_block
        if block.height >= from_height:
            return block
        # A failed or cancelled read leaves no connection, whose position would be unknown.
        connection, self._connection = self._connection, None
        with apply_deadline(timeout_seconds):
            if connection:
                try:
                    async with limit_duration(timeout_seconds):
                        while block.height < from_height:
                            block = await self._read_block(connection)
                except (NodeError, ProofError, *SHAPE_ERRORS):
                    session.pool.demote_node(connection[0])
            if block.height < from_height:
                hedge_delay = HEDGE_DELAY_SECONDS + BARRIER_BLOCKS * session.block_interval_seconds
                connect = partial(self._connect_to_node, from_height)
                connection, block = await session.pool.exclude_nodes(excluded_nodes).call_any(
                    connect, timeout_seconds, self._shard, hedge_delay
                )
        self._connection, self._last_block = connection, block
        self.node = connection and connection[0]
        return block

    async def _connect_to_node(
        self, from_height: int, node: Node
    ) -> tuple[_Connection, BlockEvents]:
        # Concurrent copies of a large block would only delay each other.
        while (delay := self._progress_at + PROGRESS_SECONDS - monotonic()) > 0:
            await asyncio.sleep(delay)
        if self.oversize_count:
            self._progress_at = monotonic()
        connection = (node, _iter_blocks(node, self._query, from_height))
        return connection, await self._read_block(connection)

    async def _read_block(self, connection: _Connection) -> BlockEvents:
        node, blocks = connection
        timeout_seconds = REQUEST_TIMEOUT_SECONDS + self._session.block_interval_seconds
        while True:
            async with limit_duration(timeout_seconds):
                block = await anext(blocks)
            if isinstance(block, BlockEvents):
                break
            self._check_byte_count(block)
            self._progress_at = monotonic()
        # Otherwise one node could move the consumer's position past blocks that do not exist yet.
        await self._session.confirm_height(node, block.height)
        return block

    def _check_byte_count(self, byte_count: int) -> None:
        """Fail above the limit, which grows only if the next node to be asked exceeds it too.

        The ledger does not bound a block's events, and a faulty node must not exhaust the memory.
        """
        max_bytes = MAX_BULK_BYTES if self.oversize_count < 2 else MAX_BLOCK_BYTES
        if byte_count > max_bytes:
            self.oversize_count += 1
            message = f"invalid response: the events of one height exceed {max_bytes} bytes"
            raise NodeError(message, is_temporary=max_bytes < MAX_BLOCK_BYTES)


class ComparedStream:
    """The events on which two nodes agree, or those of the client's only node."""

    def __init__(self, session: Session, shard: int, query: Json) -> None:
        self._session = session
        # The last one connects only if the others differ.
        self._streams = [EventStream(session, shard, query) for _ in range(3)]

    async def peek_block(self, from_height: int, timeout_seconds: float) -> BlockEvents:
        """Like `EventStream.peek_block`. Raises `UnavailableError` if no two nodes agree."""
        first, *others = self._streams
        first.oversize_count = 0
        blocks = {first: await first.peek_block(from_height, timeout_seconds, [])}
        if not self._session.pool.exclude_nodes([first.node]).nodes:
            return blocks[first]
        for stream in others:
            nodes = [item.node for item in blocks]
            stream.oversize_count = first.oversize_count
            try:
                block = await stream.peek_block(from_height, timeout_seconds, nodes)
            except UnavailableError as error:
                if len(blocks) == 1:
                    if error.code == "not_retained":
                        # The first node may have pruned the block too since it sent it.
                        first.close_connection()
                    raise build_unconfirmed_error("events", error) from None
                break
            for other_stream, other in blocks.items():
                if common_block := _find_common_block(other, block):
                    self._keep_streams([other_stream, stream])
                    return common_block
            blocks[stream] = block
        urls = ", ".join(stream.node.api_url for stream in blocks if stream.node)
        self._keep_streams([])
        raise UnavailableError(f"the events from height {from_height} on differ between {urls}")

    def _keep_streams(self, kept: list[EventStream]) -> None:
        dropped = [stream for stream in self._streams if stream not in kept]
        for stream in dropped:
            if stream.node:
                self._session.pool.demote_node(stream.node, is_faulty=True)
            stream.close_connection()
        self._streams = kept + dropped


def _find_common_block(block: BlockEvents, other: BlockEvents) -> BlockEvents | None:
    """Return the lower block, if both streams have the same events through its height."""
    lower, upper = sorted((block, other), key=lambda item: item.height)
    expected = upper.events if upper.height == lower.height else []
    events = merge_equal_items(lower.events, expected)
    return None if events is None else BlockEvents(lower.height, events)


class EventIterator(Iterator[BlockEvents]):
    """The merged blocks of `streams`. The position advances once the caller has a block."""

    def __init__(
        self, streams: list[ComparedStream], from_height: int, timeout_seconds: float
    ) -> None:
        self._streams, self._timeout_seconds = streams, timeout_seconds
        self._from_height = from_height
        self._read: PendingResult[BlockEvents] | None = None
        self._delivery: _Delivery | None = None

    def __next__(self) -> BlockEvents:
        if self._read and self._delivery and self._delivery.is_received():
            self._from_height, self._read = self._read.wait_for_result().height + 1, None
        # A read outlives an interruption, so that frequent signals cannot prevent its progress.
        if not self._read or self._read.has_failed():
            self._delivery = None
            self._read = PendingResult(self._read_block(self._from_height))
        block = replace(self._read.wait_for_result())
        self._delivery = _Delivery(block)
        return block

    async def _read_block(self, from_height: int) -> BlockEvents:
        """Return the lowest block from `from_height` on that is complete in all streams."""
        reads = (stream.peek_block(from_height, self._timeout_seconds) for stream in self._streams)
        tasks = [asyncio.create_task(read) for read in reads]
        try:
            blocks = await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
        height = min(block.height for block in blocks)
        events = [event for block in blocks if block.height == height for event in block.events]
        return BlockEvents(height, events)


async def _iter_blocks(
    node: Node, query: Json, from_height: int
) -> AsyncGenerator[BlockEvents | int, None]:
    """Yield the events of each height once a later message shows that they are complete.

    Until then, it yields their size after each `PROGRESS_BYTES`.
    """
    events: list[Json] = []
    position, byte_count = (from_height, 0), 0
    messages = _iter_messages(node, {**query, "from_height": from_height})
    _open_generators.add(messages)
    async with AsyncExitStack() as stack:
        stack.callback(_open_generators.discard, messages)
        stack.push_async_callback(messages.aclose)
        async for name, data in messages:
            if name == b"problem":
                raise NodeError.from_problem(json.loads(data))
            if name not in (b"transaction", b"height"):
                continue
            message = json.loads(data)
            check_min_height(height := int(message["height"]), position[0])
            if events and height > position[0]:
                yield BlockEvents(position[0], events)
                events, byte_count = [], 0
            if name == b"height":
                yield BlockEvents(height, events)
                events, position, byte_count = [], (height + 1, 0), 0
                continue
            cursor, byte_count = parse_cursor(message["cursor"]), byte_count + len(data)
            if cursor <= position or cursor[0] != height:
                raise ProofError(f"the event with cursor {message['cursor']} is out of order")
            if byte_count % PROGRESS_BYTES < len(data):
                yield byte_count
            position = cursor
            events.append(message)
    raise NodeError("no response: the event stream ended", is_temporary=True)


async def _iter_messages(node: Node, query: Json) -> AsyncGenerator[tuple[bytes, bytes], None]:
    """Yield the name and the data of each server-sent event. The API's data is always one line."""
    async with node.open_stream("events", None, "text/event-stream", query) as response:
        remainder = name = b""
        async for part in response.aiter_raw():
            *lines, remainder = (remainder + part).split(b"\n")
            for line in lines:
                field, _, value = line.partition(b":")
                if field == b"event":
                    name = value.strip()
                elif field == b"data":
                    yield name, value
            if len(remainder) > MAX_EVENT_BYTES:
                raise ProofError(f"an event exceeds {MAX_EVENT_BYTES} bytes")
