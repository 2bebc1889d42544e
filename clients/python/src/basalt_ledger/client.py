"""The synchronous client and the asyncio client. They have the same calls."""

import functools
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Iterator
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from . import base_client
from .base_client import BaseClient
from .calls import Call
from .events import AsyncEventIterator, BlockEvents, EventIterator
from .transactions import Json

P = ParamSpec("P")
T = TypeVar("T")


def _make_blocking(
    create_call: Callable[Concatenate[BaseClient, P], Call[T]],
) -> Callable[Concatenate[BaseClient, P], T]:
    @functools.wraps(create_call)
    def run_call(self: BaseClient, /, *arguments: P.args, **options: P.kwargs) -> T:
        return create_call(self, *arguments, **options).run_blocking()

    return run_call


def _make_async(
    create_call: Callable[Concatenate[BaseClient, P], Call[T]],
) -> Callable[Concatenate[BaseClient, P], Coroutine[Any, Any, T]]:
    @functools.wraps(create_call)
    async def run_call(self: BaseClient, /, *arguments: P.args, **options: P.kwargs) -> T:
        return await create_call(self, *arguments, **options).run_async()

    return run_call


class Client(BaseClient):
    """A client that trusts no single node. Threads, greenlets and forked processes may share it."""

    get_head_height = _make_blocking(base_client.get_head_height)
    get_chain_time_ms = _make_blocking(base_client.get_chain_time_ms)
    wait_for_height = _make_blocking(base_client.wait_for_height)
    get_block_version = _make_blocking(base_client.get_block_version)
    get_block_timestamp_ms = _make_blocking(base_client.get_block_timestamp_ms)
    get_account = _make_blocking(base_client.get_account)
    find_hold = _make_blocking(base_client.find_hold)
    get_payment = _make_blocking(base_client.get_payment)
    get_payments = _make_blocking(base_client.get_payments)
    resolve_payment_id = _make_blocking(base_client.resolve_payment_id)
    get_receipt = _make_blocking(base_client.get_receipt)
    export_receipt = _make_blocking(base_client.export_receipt)
    get_period = _make_blocking(base_client.get_period)
    generate_payment_id = _make_blocking(base_client.generate_payment_id)
    choose_expiry_height = _make_blocking(base_client.choose_expiry_height)
    prepare_attempt = _make_blocking(base_client.prepare_attempt)
    prepare_opening = _make_blocking(base_client.prepare_opening)
    submit_attempt = _make_blocking(base_client.submit_attempt)
    submit_attempts = _make_blocking(base_client.submit_attempts)
    execute_order = _make_blocking(base_client.execute_order)
    cosign_order = _make_blocking(base_client.cosign_order)
    get_order_status = _make_blocking(base_client.get_order_status)
    renew_order = _make_blocking(base_client.renew_order)
    open_group = _make_blocking(base_client.open_group)
    rebalance_group = _make_blocking(base_client.rebalance_group)
    get_controller = _make_blocking(base_client.get_controller)
    wait_for_due_recovery = _make_blocking(base_client.wait_for_due_recovery)
    list_closed_accounts = _make_blocking(base_client.list_closed_accounts)
    create_proposal = _make_blocking(base_client.create_proposal)
    submit_proposal = _make_blocking(base_client.submit_proposal)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    def iter_statement(
        self,
        account_id: str,
        from_height: int | None = None,
        *,
        to_height: int | None = None,
        from_time_ms: int | None = None,
        until_time_ms: int | None = None,
        reference: str | None = None,
    ) -> Iterator[Json]:
        """Yield the API's statement entries after verifying them, newest first.

        `to_height` is inclusive and `until_time_ms` is exclusive. `reference` selects the entries
        with that text. Raises `UnavailableError`, which names the heights, at a range that no node
        retains.
        """
        bounds = (from_height, to_height, from_time_ms, until_time_ms)
        statement = self._native.open_statement(account_id, bounds)
        while (entries := Call(statement.read_page(), _keep_value).run_blocking()) is not None:
            yield from (entry for entry in entries if reference in (None, entry["reference"]))

    def iter_events(
        self,
        from_height: int | None = None,
        account_id: str | None = None,
        *,
        to_height: int | None = None,
        shards: Iterable[int] | None = None,
        include_empty: bool = False,
    ) -> Iterator[BlockEvents]:
        """Yield the verified events of all shards, of `shards` or of `account_id`, by block.

        It starts at `from_height`, by default after the head, and ends after `to_height`, if any.
        `include_empty` adds blocks without events, which advance an idle consumer's position.
        Raises `UnavailableError` if the next block is not retained or takes longer than the
        transaction timeout. After any exception, the next call continues with the same block.
        """
        shard_list = None if shards is None else list(shards)
        feed = self._native.open_feed(account_id, shard_list, to_height, include_empty)
        height = self.get_head_height() + 1 if from_height is None else from_height
        return EventIterator(feed, max(1, height))


class AsyncClient(BaseClient):
    """`Client` for asyncio. Canceling a task cancels its call. Event loops may share it."""

    get_head_height = _make_async(base_client.get_head_height)
    get_chain_time_ms = _make_async(base_client.get_chain_time_ms)
    wait_for_height = _make_async(base_client.wait_for_height)
    get_block_version = _make_async(base_client.get_block_version)
    get_block_timestamp_ms = _make_async(base_client.get_block_timestamp_ms)
    get_account = _make_async(base_client.get_account)
    find_hold = _make_async(base_client.find_hold)
    get_payment = _make_async(base_client.get_payment)
    get_payments = _make_async(base_client.get_payments)
    resolve_payment_id = _make_async(base_client.resolve_payment_id)
    get_receipt = _make_async(base_client.get_receipt)
    export_receipt = _make_async(base_client.export_receipt)
    get_period = _make_async(base_client.get_period)
    generate_payment_id = _make_async(base_client.generate_payment_id)
    choose_expiry_height = _make_async(base_client.choose_expiry_height)
    prepare_attempt = _make_async(base_client.prepare_attempt)
    prepare_opening = _make_async(base_client.prepare_opening)
    submit_attempt = _make_async(base_client.submit_attempt)
    submit_attempts = _make_async(base_client.submit_attempts)
    execute_order = _make_async(base_client.execute_order)
    cosign_order = _make_async(base_client.cosign_order)
    get_order_status = _make_async(base_client.get_order_status)
    renew_order = _make_async(base_client.renew_order)
    open_group = _make_async(base_client.open_group)
    rebalance_group = _make_async(base_client.rebalance_group)
    get_controller = _make_async(base_client.get_controller)
    wait_for_due_recovery = _make_async(base_client.wait_for_due_recovery)
    list_closed_accounts = _make_async(base_client.list_closed_accounts)
    create_proposal = _make_async(base_client.create_proposal)
    submit_proposal = _make_async(base_client.submit_proposal)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_exception: object) -> None:
        self.close()

    async def iter_statement(
        self,
        account_id: str,
        from_height: int | None = None,
        *,
        to_height: int | None = None,
        from_time_ms: int | None = None,
        until_time_ms: int | None = None,
        reference: str | None = None,
    ) -> AsyncIterator[Json]:
        """Like `Client.iter_statement`."""
        bounds = (from_height, to_height, from_time_ms, until_time_ms)
        statement = self._native.open_statement(account_id, bounds)
        while (entries := await Call(statement.read_page(), _keep_value).run_async()) is not None:
            for entry in entries:
                if reference in (None, entry["reference"]):
                    yield entry

    def iter_events(
        self,
        from_height: int | None = None,
        account_id: str | None = None,
        *,
        to_height: int | None = None,
        shards: Iterable[int] | None = None,
        include_empty: bool = False,
    ) -> AsyncIterator[BlockEvents]:
        """Like `Client.iter_events`. By default it starts after the head at its first read."""
        shard_list = None if shards is None else list(shards)
        feed = self._native.open_feed(account_id, shard_list, to_height, include_empty)
        return AsyncEventIterator(feed, None if from_height is None else max(1, from_height))


def _keep_value(entries: list[Json] | None) -> list[Json] | None:
    return entries
