"""Iterators over the feed of events. One height is a consumer's whole position."""

import weakref
from collections.abc import AsyncIterator, Iterator
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

from . import _native
from .calls import Call
from .transactions import Json


class _Guarded:
    """Keeps the guard out of the fields, and so out of copies."""

    __slots__ = ("_guard",)

    def __getstate__(self) -> dict[str, Any]:
        return vars(self)


@dataclass(frozen=True)
class BlockEvents(_Guarded):
    """The selected events of the finalized block at `height`, by shard and in execution order.

    The events of one transaction share the lists in their `operation`, such as `legs`.
    """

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
    That exception then frees the block, and nothing has read it. A caller that discards the block
    frees it without an exception.
    """

    is_read = False
    state: _native.Delivery

    def is_received(self) -> bool:
        return self.is_read or not self.state.is_interrupted


def _restore_operations(block: Json | None) -> Json | None:
    """The extension replaces a repeat of the preceding event's operation by one without legs."""
    for previous, event in pairwise(block["events"] if block else []):
        if event["operation"].get("legs") == []:
            event["operation"] = dict(previous["operation"])
    return block


class _FeedPosition:
    """The position advances once the caller has a block. An exception may occur at any line."""

    def __init__(self, feed: _native.Feed, from_height: int | None) -> None:
        self._feed, self._from_height = feed, from_height
        self._block: Json | None = None
        self._delivery: _Delivery | None = None

    def _skip_received_block(self) -> None:
        if self._block and self._delivery and self._delivery.is_received():
            self._from_height, self._block = self._block["height"] + 1, None
        self._delivery = None

    def _read_block(self) -> Call[Json | None]:
        """The feed keeps its last block, so a canceled read loses nothing."""
        return Call(self._feed.read_block(self._from_height), _restore_operations)

    def _deliver_block(self, fields: Json) -> BlockEvents:
        block = BlockEvents(fields["height"], fields["events"])
        delivery = _Delivery(block)
        delivery.state = _native.Delivery()
        object.__setattr__(block, "_guard", delivery.state.create_guard())
        self._delivery = delivery
        return block


class EventIterator(_FeedPosition, Iterator[BlockEvents]):
    """The result of `Client.iter_events`."""

    def __next__(self) -> BlockEvents:
        self._skip_received_block()
        self._block = self._block or self._read_block().run_blocking()
        if self._block is None:
            raise StopIteration
        return self._deliver_block(self._block)


class AsyncEventIterator(_FeedPosition, AsyncIterator[BlockEvents]):
    """The result of `AsyncClient.iter_events`."""

    async def __anext__(self) -> BlockEvents:
        self._skip_received_block()
        self._block = self._block or await self._read_block().run_async()
        if self._block is None:
            raise StopAsyncIteration
        return self._deliver_block(self._block)
