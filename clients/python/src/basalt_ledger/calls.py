"""Waits for the calls of the extension.

A call runs on the extension's own thread, which never enters the interpreter. It signals its end,
and each request for signatures, on a socket. The caller blocks only in that socket's `recv`, which
signals interrupt, and which gevent and eventlet replace. So this module must look `socket.socket`
up at each use, and must create no thread or lock.
"""

import asyncio
import inspect
import json
import os
import socket
from collections.abc import Callable
from typing import Any, Generic, TypeVar

from . import _native
from .keys import AccountKey, check_synchronous, request_signatures

T = TypeVar("T")

MAX_NOTIFICATION_BYTES = 4096


def _open_socket(notifier: _native.Notifier) -> socket.socket:
    return socket.socket(socket.AF_UNIX, socket.SOCK_STREAM, 0, notifier.take_reader())


class Call(Generic[T]):
    """A call that has not started. `parse_result` converts its decoded JSON."""

    def __init__(
        self, call: _native.Call, parse_result: Callable[[Any], T], *keys: AccountKey
    ) -> None:
        self._call, self._parse_result, self._keys = call, parse_result, keys

    def run_blocking(self) -> T:
        """Return the result. Any exception, such as `KeyboardInterrupt`, cancels the call."""
        call, notifier, process_id = self._call, _native.Notifier(), os.getpid()
        with _open_socket(notifier) as reader:
            reader.settimeout(None)
            try:
                call.start(notifier, 0)
                while (text := call.poll_result()) is None:
                    if self._keys and (request := call.take_messages()) is not None:
                        signatures = request_signatures(self._keys, *request)
                        call.send_signatures(check_synchronous(signatures))
                    else:
                        # A fork copies a waiting greenlet, which must not take the notification.
                        reader.recv(1, socket.MSG_PEEK)
                        if os.getpid() == process_id:
                            reader.recv(MAX_NOTIFICATION_BYTES)
            finally:
                call.cancel()
        return self._parse_result(json.loads(text))

    async def run_async(self) -> T:
        """Like `run_blocking`, on the running asyncio event loop."""
        call, listener = self._call, _LoopListener.get_instance()
        token, has_progressed = id(self), asyncio.Event()
        listener.events_by_token[token] = has_progressed
        # The loop does not await a signer, so that one that hangs delays no deadline.
        signing: asyncio.Future[Any] | None = None
        try:
            call.start(listener.notifier, token)
            while (text := call.poll_result()) is None:
                if signing is not None and signing.done():
                    signatures, signing = signing.result(), None
                    call.send_signatures(list(signatures))
                elif signing is None and self._keys and (request := call.take_messages()):
                    signatures = request_signatures(self._keys, *request)
                    if inspect.isawaitable(signatures):
                        signing = asyncio.ensure_future(signatures)
                        signing.add_done_callback(lambda _: has_progressed.set())
                    else:
                        call.send_signatures(list(signatures))
                else:
                    await has_progressed.wait()
                    has_progressed.clear()
        finally:
            if signing is not None:
                signing.cancel()
            call.cancel()
            listener.remove_token(token)
        return self._parse_result(json.loads(text))


class _LoopListener:
    """The socket that the calls of one event loop share, so that they need no file descriptors."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.notifier = _native.Notifier()
        self.events_by_token: dict[int, asyncio.Event] = {}
        self._loop, self._reader = loop, _open_socket(self.notifier)
        self._reader.setblocking(False)
        loop.add_reader(self._reader, self._notify_calls)

    @classmethod
    def get_instance(cls) -> "_LoopListener":
        if (loop := asyncio.get_running_loop()) not in _listeners_by_loop:
            _listeners_by_loop[loop] = cls(loop)
        return _listeners_by_loop[loop]

    def remove_token(self, token: int) -> None:
        del self.events_by_token[token]
        if not self.events_by_token:
            del _listeners_by_loop[self._loop]
            self._loop.remove_reader(self._reader)
            self._reader.close()

    def _notify_calls(self) -> None:
        self._reader.recv(MAX_NOTIFICATION_BYTES)
        for token in self.notifier.take_tokens():
            if event := self.events_by_token.get(token):
                event.set()


_listeners_by_loop: dict[asyncio.AbstractEventLoop, _LoopListener] = {}

os.register_at_fork(before=_native.pause_runtime, after_in_parent=_native.resume_runtime)
