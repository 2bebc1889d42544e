"""Node selection, failover, hedging and deadlines.

A call makes passes over the nodes, the best first. The next node is asked when a request fails or
stays unanswered for the hedge delay. A node that failed or was overtaken ranks last in later calls.
"""

import asyncio
import math
import random
from collections import deque
from collections.abc import Awaitable, Callable, Collection, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from time import monotonic
from typing import Generic, TypeVar

from .errors import SHAPE_ERRORS, ProofError, UnavailableError
from .node import REQUEST_TIMEOUT_SECONDS, Node, NodeError

T = TypeVar("T")

HEDGE_DELAY_SECONDS = 0.5
# For this long after a failure, a replica also ranks below nodes that must route its requests.
DEMOTION_SECONDS = 30.0
MIN_BACKOFF_SECONDS = 0.005
MAX_BACKOFF_SECONDS = 1.0
MAX_ROUTING_NODES = 4
# Each this many failures add a concurrent request, so that a pass over many nodes ends soon.
FAILURES_PER_EXTRA_REQUEST = 8
MAX_REPORTED_CAUSES = 4
MAX_COMPARED_NODES = 12

_deadline = ContextVar("deadline", default=math.inf)
# Independent of the application's seed, and of the parent's state after a fork.
system_random = random.SystemRandom()


@contextmanager
def apply_deadline(timeout_seconds: float) -> Iterator[float]:
    """End all enclosed calls of a pool within `timeout_seconds`, or by an outer deadline."""
    token = _deadline.set(min(_deadline.get(), monotonic() + timeout_seconds))
    try:
        yield _deadline.get()
    finally:
        _deadline.reset(token)


class NodePool:
    """The nodes of one network, none of which is trusted."""

    def __init__(self, nodes: list[Node]) -> None:
        self.nodes = nodes
        # A node that answered with an error code sorts before a faulty one.
        self._failures: dict[Node, tuple[bool, float]] = {}

    async def call_any(
        self,
        request: Callable[[Node], Awaitable[T]],
        timeout_seconds: float,
        shard: int | None = None,
        hedge_delay_seconds: float = HEDGE_DELAY_SECONDS,
        response_count: int = 1,
    ) -> T:
        """Return the first success of `request`, which must verify the response.

        It waits for `response_count` successes, unless the other nodes fail or are slow. One
        suffices after the request timeout or half of the call's time.
        """
        with apply_deadline(timeout_seconds) as deadline:
            wait_seconds = min(REQUEST_TIMEOUT_SECONDS, (deadline - monotonic()) / 2)
            call = _Call(self, request, hedge_delay_seconds, response_count, wait_seconds)
            await self._run_call(call, shard, deadline)
        if not call.responses:
            raise call.build_error()
        return call.responses[0]

    async def poll_nodes(
        self, request: Callable[[Node], Awaitable[T]], timeout_seconds: float, response_count: int
    ) -> T:
        """Like `call_any`, for a request within another call: it raises no node's rank.

        A faulty node chooses how much of the caller's time is left. So the deadline never shortens
        the wait for further nodes, and the poll fails if that wait has not ended.
        """
        pool, started_at = NodePool(self.nodes), monotonic()
        pool._failures = dict(self._failures)
        call = _Call(pool, request, HEDGE_DELAY_SECONDS, response_count, REQUEST_TIMEOUT_SECONDS)
        with apply_deadline(timeout_seconds) as deadline:
            is_complete = await pool._run_call(call, None, deadline)
        for node, (is_faulty, failed_at) in pool._failures.items():
            if is_faulty and failed_at >= started_at:
                self.demote_node(node, is_faulty)
        if not call.responses or not is_complete:
            raise call.build_error()
        return call.responses[0]

    async def _run_call(self, call: "_Call[T]", shard: int | None, deadline: float) -> bool:
        """Return whether `call` ended before `deadline`."""
        with suppress(TimeoutError):
            async with asyncio.timeout(deadline - monotonic()):
                while (retry_time := await call.run_pass(self._rank_nodes(shard))) < deadline:
                    await asyncio.sleep(retry_time - monotonic())
                return True
        return False

    def exclude_nodes(self, nodes: Collection[Node | None]) -> "NodePool":
        """Return a pool of the other nodes, whose failures count in this one too."""
        urls = {node.api_url for node in nodes if node}
        pool = NodePool([node for node in self.nodes if node.api_url not in urls])
        pool._failures = self._failures
        return pool

    async def close_connections(self) -> None:
        for node in self.nodes:
            await node.close_connections()

    def demote_node(self, node: Node, is_faulty: bool = False) -> None:
        self._failures[node] = (is_faulty, monotonic())

    def restore_node(self, node: Node) -> None:
        self._failures.pop(node, None)

    def _rank_nodes(self, shard: int | None) -> deque[Node]:
        nodes, failures, now = self.nodes, self._failures, monotonic()

        def get_rank(node: Node) -> tuple[tuple[bool, float], bool, tuple[bool, float]]:
            failure = failures.get(node, (False, -math.inf))
            is_recent = now < failure[1] + DEMOTION_SECONDS
            return failure if is_recent else (False, -math.inf), shard not in node.shards, failure

        if replicas := [node for node in nodes if shard in node.shards]:
            others = [node for node in nodes if shard not in node.shards]
            others.sort(key=lambda node: get_rank(node)[2][1])
            # Shards that share their replicas start at different ones.
            offset = (shard or 0) % len(replicas)
            nodes = replicas[offset:] + replicas[:offset] + others[:MAX_ROUTING_NODES]
        return deque(sorted(nodes, key=get_rank))


class _Call(Generic[T]):
    def __init__(
        self,
        pool: NodePool,
        request: Callable[[Node], Awaitable[T]],
        hedge_delay_seconds: float,
        response_count: int,
        max_wait_seconds: float,
    ) -> None:
        self.responses: list[T] = []
        # The time from the start of a pass after which one response suffices.
        self._max_wait_seconds = max_wait_seconds
        self._pool, self._request = pool, request
        self._hedge_delay_seconds, self._response_count = hedge_delay_seconds, response_count
        self._errors: dict[Node, NodeError] = {}
        self._backoff_seconds = MIN_BACKOFF_SECONDS

    async def run_pass(self, nodes: deque[Node]) -> float:
        """Ask each node at most once. Return the time of the next pass, or infinity for none."""
        tasks: dict[asyncio.Task[NodeError | None], tuple[Node, float]] = {}
        hedge_delay, due_count, failure_count = self._hedge_delay_seconds, self._response_count, 0
        last_start = earliest_start = monotonic()
        retry_times, wait_end, end_time = [], last_start + self._max_wait_seconds, math.inf
        try:
            while len(self.responses) < self._response_count and (nodes or tasks):
                is_due = bool(due_count and nodes)
                if is_due and earliest_start <= monotonic():
                    node, last_start, due_count = nodes.popleft(), monotonic(), due_count - 1
                    tasks[asyncio.create_task(self._send_request(node))] = (node, last_start)
                    continue
                if self.responses:
                    end_time = min(end_time, max(wait_end, monotonic() + self._hedge_delay_seconds))
                wake_time = earliest_start if is_due else last_start + hedge_delay
                delay = min(wake_time, end_time) - monotonic()
                if end_time <= monotonic():
                    break
                if not tasks:
                    await asyncio.sleep(delay)
                    continue
                done, _ = await asyncio.wait(tasks, timeout=delay, return_when="FIRST_COMPLETED")
                # No more slow nodes are ignored than have answered.
                if not done and not nodes and len(self.responses) >= len(tasks):
                    break
                if not done and not is_due:
                    # A comparison of nodes must get past many silent ones.
                    max_count = MAX_COMPARED_NODES if self._response_count > 1 else 1
                    due_count, hedge_delay = due_count + min(len(tasks), max_count), 2 * hedge_delay
                for task in done:
                    del tasks[task]
                    if (error := task.result()) is None:
                        continue
                    due_count += 1
                    retry_time = monotonic() + (error.retry_after_seconds or 0)
                    if error.is_temporary:
                        retry_times.append(retry_time)
                    if error.code == "congested":
                        # Congestion is a property of the shard, so its delay applies to every node.
                        earliest_start = retry_time
                    elif error.retry_after_seconds:
                        earliest_start = self._advance_backoff()
                    else:
                        failure_count += 1
                        due_count += failure_count % FAILURES_PER_EXTRA_REQUEST == 0
        finally:
            for task, (node, start_time) in tasks.items():
                task.cancel()
                self._record_cancellation(node, start_time)
        if self.responses or not retry_times:
            return math.inf
        return max(*retry_times, self._advance_backoff())

    def build_error(self) -> UnavailableError:
        """List the distinct causes, the most specific first."""
        if not self._errors:
            return UnavailableError("no node gave a valid answer before the deadline of the call")
        ranked = sorted(
            {str(error): (node, error) for node, error in self._errors.items()}.values(),
            key=lambda cause: (cause[1].is_temporary, cause[1].code is None),
        )
        causes = [f"{node.api_url}: {error}" for node, error in ranked[:MAX_REPORTED_CAUSES]]
        error = UnavailableError(f"no node gave a valid answer; {'; '.join(causes)}")
        error.code = ranked[0][1].code
        error.is_temporary = ranked[-1][1].is_temporary
        match ranked[0][1].problem.get("missing_heights"):
            case {"first": int(first), "last": int(last)} if error.code == "not_retained":
                error.missing_heights = range(first, last + 1)
        return error

    async def _send_request(self, node: Node) -> NodeError | None:
        try:
            self.responses.append(await self._request(node))
        except NodeError as error:
            self._errors[node] = error
        except ProofError as error:
            self._errors[node] = NodeError(f"invalid response: {error}")
        except SHAPE_ERRORS as error:
            self._errors[node] = NodeError(f"invalid response: the body is malformed: {error}")
        else:
            self._pool.restore_node(node)
            return None
        self._pool.demote_node(node, is_faulty=self._errors[node].code is None)
        return self._errors[node]

    def _record_cancellation(self, node: Node, start_time: float) -> None:
        if monotonic() - start_time >= self._hedge_delay_seconds:
            self._pool.demote_node(node, is_faulty=True)
        error = NodeError("no response: the deadline of the call passed", is_temporary=True)
        self._errors.setdefault(node, error)

    def _advance_backoff(self) -> float:
        delay = self._backoff_seconds * system_random.uniform(0.5, 1)
        self._backoff_seconds = min(2 * self._backoff_seconds, MAX_BACKOFF_SECONDS)
        return monotonic() + delay
