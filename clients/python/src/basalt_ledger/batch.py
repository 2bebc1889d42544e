"""Submission of many attempts. Those of one chunk share one proof."""

import asyncio
import itertools
import math
from collections import defaultdict
from dataclasses import replace
from time import monotonic

from .branch import check_branch
from .encoding import encode_list
from .errors import UnavailableError
from .node import MAX_BULK_BYTES, Node, NodeError
from .node_pool import apply_deadline
from .receipts import Receipt
from .session import BARRIER_BLOCKS, Session
from .submission import RESUBMISSION_BLOCKS, Result, Submission
from .transactions import Attempt

MAX_GROUP_SIZE = 4096
# For each shard. It is below the mempool's limit of pending transactions for one sender.
MAX_QUEUED_ATTEMPTS = 6 * MAX_GROUP_SIZE
CAPACITY_POLLS_PER_BLOCK = 10
MAX_CONCURRENT_NONCE_ATTEMPTS = 16


async def submit_batch(
    session: Session, attempts: list[Attempt], timeout_seconds: float
) -> list[Result]:
    """Return the result of each of `attempts`. Those of one shard are sent in groups."""
    submissions = [Submission(session, attempt) for attempt in attempts]
    groups_by_shard: dict[int, list[_Group]] = defaultdict(list)
    for submission in submissions:
        groups = groups_by_shard[shard := session.genesis.get_shard(submission.sender)]
        if not groups or len(groups[-1].submissions) == MAX_GROUP_SIZE:
            groups.append(_Group(session, shard, groups.copy()))
        groups[-1].submissions.append(submission)
        groups[-1].queued_count += 1
    groups = list(itertools.chain(*groups_by_shard.values()))
    with apply_deadline(timeout_seconds) as deadline:
        await asyncio.gather(*(group.submit_until_final(deadline) for group in groups))
    results = {item: result for group in groups for item, result in group.results.items()}
    # Equal attempts are one transaction, so the ledger cannot tell which of them is the repeat.
    seen_ids: set[str] = set()
    for submission in submissions:
        if isinstance(receipt := results[submission], Receipt) and not receipt.is_repeat:
            results[submission] = replace(receipt, is_repeat=receipt.id in seen_ids)
            seen_ids.add(receipt.id)
    return [results[submission] for submission in submissions]


class _Group:
    """Attempts of one shard that fit in one request."""

    def __init__(self, session: Session, shard: int, earlier_groups: list["_Group"]) -> None:
        self._session, self._shard, self._earlier_groups = session, shard, earlier_groups
        self.queued_count = 0
        """The attempts that are unsent or in a mempool, and so neither refused nor executed."""
        self.submissions: list[Submission] = []
        self.results: dict[Submission, Result] = {}
        # The height at which to resend each attempt, and the node that received it last.
        self._resubmissions: dict[Submission, tuple[float, Node | None]] = {}

    async def submit_until_final(self, deadline: float) -> None:
        session = self._session
        await self._wait_for_capacity()
        while self._list_open():
            try:
                height = await session.refresh_head(requires_barrier=False)
                if not await self._post_due_attempts(height):
                    await session.wait_for_height(height + 1, session.read_timeout_seconds)
                await self._look_up_payments()
                await self._resolve_nonce_attempts(deadline)
            except UnavailableError as error:
                is_permanent = error.code is None and not error.is_temporary
                if is_permanent or monotonic() + session.block_interval_seconds >= deadline:
                    for item in self._list_open():
                        self.results[item] = item.build_unknown(item.last_error or error)
                else:
                    await asyncio.sleep(session.block_interval_seconds)
            self.queued_count = sum(map(self._is_queued, self._list_open()))

    async def _wait_for_capacity(self) -> None:
        """An attempt that waits for a stalled shard outside the mempool delays no other."""
        groups = [*self._earlier_groups, self]
        while sum(group.queued_count for group in groups) > MAX_QUEUED_ATTEMPTS:
            await asyncio.sleep(self._session.block_interval_seconds / CAPACITY_POLLS_PER_BLOCK)

    def _is_queued(self, submission: Submission) -> bool:
        is_debited = self._resubmissions.get(submission) == (math.inf, None)
        return not (is_debited or submission.last_error)

    def _list_open(self) -> list[Submission]:
        return [submission for submission in self.submissions if submission not in self.results]

    async def _post_due_attempts(self, height: int) -> bool:
        """Return whether a node claims that an attempt had an outcome before its first request."""
        session, schedule = self._session, self._resubmissions
        due = [item for item in self._list_open() if schedule.get(item, (0, None))[0] <= height]
        if not due:
            return False
        for slow_node in {schedule[item][1] for item in due if item in schedule}:
            if slow_node:
                session.pool.demote_node(slow_node)
        body = session.genesis.chain_id + encode_list([item.signed_bytes for item in due])

        async def post_to_node(node: Node) -> tuple[Node, list[tuple[bool, NodeError | None]]]:
            await check_branch(session)  # A restore can precede any retry.
            path = "transactions/batch"
            response = await node.fetch_json(path, body, MAX_BULK_BYTES, min_height=height)
            return node, [
                (
                    item["state"] == "accepted",
                    item.get("error") and NodeError.from_problem(item["error"]),
                )
                for _, item in zip(due, response["results"], strict=True)
            ]

        node, answers = await session.call_any(post_to_node, self._shard, BARRIER_BLOCKS)
        is_first_request, has_outcome = not schedule, False
        for submission, (is_accepted, error) in zip(due, answers, strict=True):
            submission.record_error(error or None)
            if error and error.is_temporary:
                delay_blocks = (error.retry_after_seconds or 0) / session.block_interval_seconds
                schedule[submission] = (height + max(1, delay_blocks), node)
            else:
                schedule[submission] = (height + RESUBMISSION_BLOCKS, node)
                has_outcome |= not is_accepted
        return is_first_request and has_outcome

    async def _look_up_payments(self) -> None:
        keys = {
            item: (item.sender, item.payment_id) for item in self._list_open() if item.payment_id
        }
        statuses = (
            await self._session.fetch_payments([*keys.values()], accepts_part=True) if keys else []
        )
        for submission, status in zip(keys, statuses, strict=True):
            if status.state == "pending" and status.height == 0:
                continue
            if result := await submission.interpret_status(status):
                self.results[submission] = result
            elif status.state == "debited":
                self._resubmissions[submission] = (math.inf, None)

    async def _resolve_nonce_attempts(self, deadline: float) -> None:
        """Prove the outcome of each attempt without a payment id separately."""
        remaining = (item for item in self._list_open() if not item.payment_id)

        async def resolve_remaining() -> None:
            for item in remaining:
                self.results[item] = await item.submit_until_final(deadline - monotonic())

        await asyncio.gather(*(resolve_remaining() for _ in range(MAX_CONCURRENT_NONCE_ATTEMPTS)))
