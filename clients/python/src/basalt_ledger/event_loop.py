"""The thread that runs this process's requests.

A blocking socket has only a timeout for each read. A coroutine can be cancelled at any point, which
total deadlines and concurrent requests require.
"""

import asyncio
import os
import threading
from collections.abc import Coroutine
from contextlib import suppress
from queue import Empty, SimpleQueue
from typing import Any, Generic, TypeVar

T = TypeVar("T")

MAX_FORK_DELAY_SECONDS = 5

_lock = threading.RLock()
_loop: asyncio.AbstractEventLoop | None = None
# Finalizing these would unregister the parent's sockets from the selector that both share.
_inherited_loops: list[asyncio.AbstractEventLoop] = []


def get_event_loop() -> asyncio.AbstractEventLoop:
    """Return the event loop of this process, and start its thread on the first call."""
    global _loop
    if _loop is not None:
        return _loop
    with _lock:
        if _loop is None:
            _loop = asyncio.new_event_loop()
            threading.Thread(target=_loop.run_forever, name="basalt-ledger", daemon=True).start()
        return _loop


class PendingResult(Generic[T]):
    """The result of a coroutine on the event loop.

    An exception from a signal handler can corrupt the condition variable of a `Future`, but not a
    `SimpleQueue`.
    """

    def __init__(self, coroutine: Coroutine[Any, Any, T]) -> None:
        self._loop = get_event_loop()
        self._completions: SimpleQueue[None] = SimpleQueue()
        self._task: asyncio.Task[T] | None = None
        self._loop.call_soon_threadsafe(self._start_task, coroutine)

    def has_failed(self) -> bool:
        return bool(self._task and self._task.done() and self._task.exception())

    def wait_for_result(self) -> T:
        """Return or raise the result. The call may be interrupted and repeated."""
        while not (self._task and self._task.done()):
            self._completions.get()
        return self._task.result()

    def cancel_task(self) -> None:
        if not (self._task and self._task.done()):
            self._loop.call_soon_threadsafe(lambda: self._task and self._task.cancel())

    def _start_task(self, coroutine: Coroutine[Any, Any, T]) -> None:
        self._task = self._loop.create_task(coroutine)
        self._task.add_done_callback(self._report_completion)

    def _report_completion(self, task: "asyncio.Task[T]") -> None:
        if not task.cancelled():
            task.exception()  # Otherwise asyncio logs it if the caller has stopped waiting.
        self._completions.put(None)


def run_coroutine(coroutine: Coroutine[Any, Any, T]) -> T:
    """Wait for the result of `coroutine`. An interruption of the caller cancels it."""
    pending = PendingResult(coroutine)
    try:
        return pending.wait_for_result()
    finally:
        pending.cancel_task()


def _pause_before_fork() -> None:
    """Stop the loop between two callbacks, so that a child inherits no lock that it holds."""
    _lock.acquire()
    if _loop is None:
        return
    pauses: SimpleQueue[None] = SimpleQueue()

    def pause_loop() -> None:
        pauses.put(None)
        with _lock:
            pass

    _loop.call_soon_threadsafe(pause_loop)
    # A callback may itself wait for a lock that another fork handler has taken.
    with suppress(Empty):
        pauses.get(timeout=MAX_FORK_DELAY_SECONDS)


def _resume_after_fork() -> None:
    _lock.release()


def _reset_after_fork() -> None:
    global _lock, _loop
    if _loop is not None:
        _inherited_loops.append(_loop)
    _lock, _loop = threading.RLock(), None


if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=_pause_before_fork,
        after_in_parent=_resume_after_fork,
        after_in_child=_reset_after_fork,
    )
