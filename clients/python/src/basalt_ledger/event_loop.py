"""The thread that runs this process's requests.

A blocking socket has only a timeout for each read. A coroutine can be cancelled at any point, which
total deadlines and concurrent requests require.
"""

import asyncio
import os
import threading
from collections.abc import Coroutine
from concurrent.futures import Future
from typing import Any, TypeVar

T = TypeVar("T")

_lock = threading.Lock()
_loop: asyncio.AbstractEventLoop | None = None
# Finalizing these would unregister the parent's sockets from the selector that both share.
_inherited_loops: list[asyncio.AbstractEventLoop] = []


def get_event_loop() -> asyncio.AbstractEventLoop:
    """Return the event loop of this process, and start its thread on the first call."""
    global _loop
    with _lock:
        if _loop is None:
            _loop = asyncio.new_event_loop()
            threading.Thread(target=_loop.run_forever, name="basalt-ledger", daemon=True).start()
        return _loop


def start_coroutine(coroutine: Coroutine[Any, Any, T]) -> Future[T]:
    return asyncio.run_coroutine_threadsafe(coroutine, get_event_loop())


def run_coroutine(coroutine: Coroutine[Any, Any, T]) -> T:
    """Wait for the result of `coroutine`. An interruption of the caller cancels it."""
    future = start_coroutine(coroutine)
    try:
        return future.result()
    finally:
        future.cancel()


def _reset_after_fork() -> None:
    global _lock, _loop
    if _loop is not None:
        _inherited_loops.append(_loop)
    _lock, _loop = threading.Lock(), None


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_reset_after_fork)
