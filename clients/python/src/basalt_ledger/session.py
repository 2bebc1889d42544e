"""Verified reads with monotonic heights. A session belongs to one process and its event loop."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AsyncExitStack, suppress
from functools import partial
from time import monotonic
from typing import TypeVar
from uuid import UUID

from .commits import BlockHeader
from .comparison import (
    COMPARISON_TIMEOUT_SECONDS,
    build_comparable_bounds,
    build_unconfirmed_error,
    find_common_part,
    parse_cursor,
)
from .encoding import Json, Reader
from .epochs import EpochFollower
from .errors import SHAPE_ERRORS, ProofError, UnavailableError
from .genesis import Genesis
from .keys import KeyChecks
from .node import MAX_BULK_BYTES, Node, NodeError
from .node_pool import HEDGE_DELAY_SECONDS, MAX_COMPARED_NODES, NodePool, apply_deadline
from .payment_set import PaymentKey
from .proofs import Account, ProofVerifier, build_receipt_document
from .receipts import PaymentStatus, Receipt
from .transactions import parse_transaction_id

T = TypeVar("T")

MAX_STALENESS_SECONDS = 1.0
# The number of nodes whose heads are compared, so that one of them may be stale.
HEAD_CONFIRMATION_COUNT = 2
CREDIT_CONFIRMATION_COUNT = 3
MAX_CONCURRENT_LINKS = 16
# A node's time for a look-up grows with the number of blocks that it proves, and a request that
# times out keeps nothing. Later requests to that node are this many times smaller.
REQUEST_SIZE_DIVISOR = 16
HEAD_WAIT_BLOCKS = 3
BARRIER_BLOCKS = 2
# With longer blocks, a node queries a quorum after this time.
MAX_BARRIER_SECONDS = 3.0
MAX_CREDIT_DELAY_BLOCKS = 10
MAX_STATEMENT_ENTRIES = 1000
MISSING_HISTORY_CODES = ("not_retained", "history_unavailable")


class MissingHistoryError(UnavailableError):
    """No available node retains a block or a past state."""


def check_min_height(height: int, min_height: int) -> None:
    if height < min_height:
        raise ProofError(f"height {height} is below min_height {min_height}")


class Session:
    def __init__(
        self, genesis: Genesis, verifier: ProofVerifier, pool: NodePool, read_timeout_seconds: float
    ) -> None:
        self.genesis, self.verifier, self.pool = genesis, verifier, pool
        self.read_timeout_seconds = read_timeout_seconds
        self.block_interval_seconds = genesis.block_interval_ms / 1000
        trusted_epoch = len(genesis.epoch_proofs)
        self._epochs = EpochFollower(verifier, trusted_epoch, pool, read_timeout_seconds)
        self.verify_response = self._epochs.verify_response
        self.key_checks = KeyChecks()
        self._head_lock = asyncio.Lock()
        self._confirmation_locks: dict[Node, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._head_expires_at = -math.inf
        self._has_passed_barrier = False

    @property
    def min_height(self) -> int:
        """The greatest verified height, or 1. A request with it needs no read barrier."""
        return max(1, self.verifier.latest_header.height)

    def has_recent_head(self) -> bool:
        return monotonic() < self._head_expires_at

    def has_window_ended(self, payment_id: UUID) -> bool:
        """Return whether `payment_id` is too old to execute after the latest verified block."""
        return self.genesis.has_window_ended(payment_id, self.verifier.latest_header.timestamp_ms)

    async def call_any(
        self, request: Callable[[Node], Awaitable[T]], shard: int | None, wait_blocks: int = 0
    ) -> T:
        """Run a read that a healthy node answers within `wait_blocks` block intervals."""
        hedge_delay = HEDGE_DELAY_SECONDS + wait_blocks * self.block_interval_seconds
        return await self.pool.call_any(request, self.read_timeout_seconds, shard, hedge_delay)

    async def _call_retained(self, request: Callable[[Node], Awaitable[T]], shard: int | None) -> T:
        """Like `call_any`, but raises `MissingHistoryError` if a node calls the data missing.

        Each other node is then asked once. Only one that asks for a retry is waited for.
        """
        missing_code: str | None = None

        async def request_once(node: Node) -> T:
            nonlocal missing_code
            try:
                return await request(node)
            except NodeError as error:
                if error.code in MISSING_HISTORY_CODES:
                    missing_code = error.code
                if missing_code and error.code in (None, *MISSING_HISTORY_CODES):
                    error.is_temporary, error.retry_after_seconds = False, None
                raise

        try:
            return await self.call_any(request_once, shard)
        except UnavailableError as error:
            if missing_code is None:
                raise
            missing = MissingHistoryError(str(error))
            missing.code = missing_code
            raise missing from None

    async def refresh_head(self, *, requires_barrier: bool) -> int:
        """Return the finalized height, after asking two nodes unless that was done recently."""
        called_at = monotonic()
        async with AsyncExitStack() as stack:
            deadline = stack.enter_context(apply_deadline(self.read_timeout_seconds))
            with suppress(TimeoutError):
                async with asyncio.timeout(deadline - called_at):
                    await stack.enter_async_context(self._head_lock)
            uses_barrier = requires_barrier and not self._has_passed_barrier
            if uses_barrier or called_at >= self._head_expires_at:
                # This also finds the silent nodes, which the requests for the head then avoid.
                await self._epochs.renew_trust()
                min_height = None if uses_barrier else self.min_height
                barrier_seconds = uses_barrier * min(
                    BARRIER_BLOCKS * self.block_interval_seconds, MAX_BARRIER_SECONDS
                )
                await self.pool.call_any(
                    lambda node: self.fetch_head(node, min_height),
                    self.read_timeout_seconds,
                    hedge_delay_seconds=HEDGE_DELAY_SECONDS + barrier_seconds,
                    response_count=HEAD_CONFIRMATION_COUNT,
                )
                self._has_passed_barrier |= uses_barrier
                self._head_expires_at = monotonic() + MAX_STALENESS_SECONDS
        return self.min_height

    async def wait_for_height(self, height: int, timeout_seconds: float) -> int:
        if self.verifier.latest_header.height < height:
            await self.pool.call_any(
                lambda node: self.fetch_head(node, height),
                timeout_seconds,
                hedge_delay_seconds=HEDGE_DELAY_SECONDS + self.block_interval_seconds,
            )
        return self.verifier.latest_header.height

    async def confirm_height(self, node: Node, height: int) -> None:
        """Check that `height`, which `node` reported without a proof, is finalized."""
        # The streams of all shards report a height at about the same time.
        async with self._confirmation_locks[node]:
            if height > self.verifier.latest_header.height:
                await self.fetch_head(node, height)

    async def fetch_head(self, node: Node, min_height: int | None) -> None:
        timeout_ms = HEAD_WAIT_BLOCKS * self.genesis.block_interval_ms
        head = await node.fetch_json("head", min_height=min_height, timeout_ms=timeout_ms)
        if head["chain_id"] != (expected := self.genesis.chain_id.hex()):
            raise ProofError(f"chain_id is {head['chain_id']}, expected {expected}")
        height = await self.verify_response(node, partial(self.verifier.verify_header, head))
        check_min_height(height, min_height or 1)

    async def fetch_block_header(
        self, height: int, *, may_be_missing: bool = False, hedge_delay: float = HEDGE_DELAY_SECONDS
    ) -> BlockHeader:
        async def fetch_from_node(node: Node) -> BlockHeader:
            block = await node.fetch_json(f"blocks/{height}", None, MAX_BULK_BYTES)
            await self.verify_response(node, partial(self.verifier.verify_header, block))
            header = BlockHeader.from_reader(Reader(bytes.fromhex(block["header"])))
            if header.height != height:
                raise ProofError(f"the block has height {header.height}, expected {height}")
            return header

        if may_be_missing:
            return await self._call_retained(fetch_from_node, None)
        return await self.pool.call_any(
            fetch_from_node, self.read_timeout_seconds, None, hedge_delay
        )

    async def fetch_account(
        self, account_id: str, height: int | None = None, *, may_be_missing: bool = False
    ) -> Account | None:
        min_height = self.min_height
        query = {"min_height": min_height} if height is None else {"height": height}

        async def fetch_from_node(node: Node) -> Account | None:
            try:
                response = await node.fetch_json(f"accounts/{account_id}", proof=True, **query)
                verify = partial(self.verifier.verify_account, account_id, response["proof"])
                account = await self.verify_response(node, verify)
                proved_height = account.height
            except NodeError as error:
                if error.code != "account_not_found":
                    raise
                account, proof = None, error.problem["proof"]
                proved_height = await self.verify_response(
                    node, partial(self.verifier.verify_unopened_account, account_id, proof)
                )
            if height not in (None, proved_height):
                raise ProofError(f"height is {proved_height}, expected {height}")
            check_min_height(proved_height, height or min_height)
            return account

        call = self._call_retained if may_be_missing else self.call_any
        return await call(fetch_from_node, self.genesis.get_shard(account_id))

    async def fetch_payments(
        self, keys: Sequence[PaymentKey], *, accepts_part: bool = False
    ) -> list[PaymentStatus]:
        """Look up at most 4,096 `keys`. `unknown` has no proof, so further nodes are asked.

        The read is repeated while it makes progress. One request reads only a few past payment
        sets, and may prove more blocks than one read timeout can verify. With `accepts_part`, it
        fails only if no status is proved, and the unavailable ones are `pending` through height 0.
        """
        statuses = [PaymentStatus("unknown")] * len(keys)
        # The most headers that were verified in one response since a status was last decided.
        verified_header_count = 0
        # The size of a request to each node that has left one unanswered.
        max_key_counts: dict[Node, int] = {}

        def list_unknown_indexes() -> list[int]:
            return [index for index, status in enumerate(statuses) if status.state == "unknown"]

        def record_progress(header_count: int) -> None:
            nonlocal verified_header_count
            verified_header_count = max(verified_header_count, header_count)

        def measure_progress() -> tuple[int, int]:
            return len(keys) - len(list_unknown_indexes()), verified_header_count

        async def fetch_from_node(node: Node) -> None:
            nonlocal verified_header_count
            indexes, max_key_count = list_unknown_indexes(), max_key_counts.get(node, len(keys))
            for start in range(0, len(indexes), max_key_count):
                group = indexes[start : start + max_key_count]
                try:
                    proved = await self._fetch_statuses(
                        node, [keys[index] for index in group], record_progress
                    )
                except NodeError as error:
                    if error.is_temporary and error.code is None:
                        max_key_counts[node] = math.ceil(len(group) / REQUEST_SIZE_DIVISOR)
                    raise
                for index, status in zip(group, proved, strict=True):
                    if status.state != "unknown" and statuses[index].state == "unknown":
                        statuses[index], verified_header_count = status, 0
            if list_unknown_indexes():
                raise NodeError.from_problem({"code": "not_retained", "detail": "unknown payment"})

        while list_unknown_indexes():
            progress = measure_progress()
            try:
                await self.call_any(fetch_from_node, self.genesis.get_shard(keys[0][0]), 1)
            except UnavailableError as error:
                if measure_progress() > progress:
                    continue
                if error.code == "not_retained":
                    break
                if not accepts_part or len(list_unknown_indexes()) == len(keys):
                    raise
                for index in list_unknown_indexes():
                    statuses[index] = PaymentStatus("pending", height=0)
        return statuses

    async def fetch_confirmed_payments(self, keys: Sequence[PaymentKey]) -> list[PaymentStatus]:
        """Like `fetch_payments`. No proof excludes a credit, so `debited` needs three nodes."""
        statuses = await self.fetch_payments(keys)
        indexes = [index for index, status in enumerate(statuses) if status.state == "debited"]

        async def fetch_credits(node: Node) -> None:
            proved = await self._fetch_statuses(node, [keys[i] for i in indexes], lambda _: None)
            for index, status in zip(indexes, proved, strict=True):
                if status.state == "credited":
                    statuses[index] = status

        if indexes:
            shard, timeout_seconds = self.genesis.get_shard(keys[0][0]), self.read_timeout_seconds
            await self.pool.call_any(
                fetch_credits, timeout_seconds, shard, response_count=CREDIT_CONFIRMATION_COUNT
            )
        return statuses

    async def _fetch_statuses(
        self, node: Node, keys: Sequence[PaymentKey], record_progress: Callable[[int], None]
    ) -> list[PaymentStatus]:
        """Return what `node` proves. `record_progress` gets the number of verified headers."""
        min_height = self.min_height
        payments = [{"from": key[0], "payment_id": str(key[1])} for key in keys]
        request, query = {"payments": payments}, {"min_height": min_height, "proof": True}
        response = await node.fetch_json("payments/status", request, MAX_BULK_BYTES, **query)
        # Each header may need a link. Verifying the whole response after each one is quadratic.
        proof = response["proof"]
        chunks = [*(item["chunk"] for item in proof["chunks"]), *proof["credits"]][: 2 * len(keys)]
        checks = [partial(self.verifier.verify_header, chunk["shard"]) for chunk in chunks]
        for start in range(0, len(checks), MAX_CONCURRENT_LINKS):
            group = checks[start : start + MAX_CONCURRENT_LINKS]
            calls = (self.verify_response(node, check) for check in group)
            for result in await asyncio.gather(*calls, return_exceptions=True):
                if isinstance(result, BaseException):
                    raise result
            record_progress(start + len(group))
        verify = partial(self.verifier.verify_payments, keys, response)
        proved = await self.verify_response(node, verify)
        for status in proved:
            if status.state == "pending":
                check_min_height(status.height, min_height)
        overdue_height = min_height - MAX_CREDIT_DELAY_BLOCKS
        if any(item.state == "debited" and item.height < overdue_height for item in proved):
            self.pool.demote_node(node)  # It may be withholding the proof of a credit.
        return proved

    async def fetch_receipt(self, transaction_id: str) -> tuple[Receipt, Json]:
        """Return the proved final receipt of a transaction, and the response with that proof."""
        _, sender, _ = parse_transaction_id(transaction_id)

        async def fetch_from_node(node: Node) -> tuple[Receipt, Json]:
            path = f"transactions/{transaction_id}"
            response = await node.fetch_json(path, min_height=self.min_height, proof=True)
            if "proof" not in response:
                detail = "the node has no proof that the transaction executed"
                raise NodeError.from_problem({"code": "transaction_not_found", "detail": detail})
            verify = partial(self.verifier.verify_transaction, transaction_id, response["proof"])
            receipt = await self.verify_response(node, verify)
            if receipt.state == "debited":
                raise NodeError("the credit is not final", is_temporary=True)
            receipt = self.verifier.verify_status(response)
            return receipt, build_receipt_document(receipt, response)

        return await self.call_any(fetch_from_node, sender % self.genesis.shard_count)

    async def complete_receipt(self, response: Json) -> Json:
        """Add the epoch proofs and the descendants to a verified `response`.

        It waits for the block after the credit, and omits that descendant if the chain is halted.
        """
        verifier, descendants = self.verifier.copy_verifier(), []
        chunks = filter(None, map(response["proof"].get, ("credit", "debit")))
        encoded_headers = [chunk["shard"]["header"] for chunk in chunks]

        def decode_header(encoded: str) -> BlockHeader:
            return BlockHeader.from_reader(Reader(bytes.fromhex(encoded)))

        wait_seconds = HEAD_WAIT_BLOCKS * self.block_interval_seconds
        for header in map(decode_header, encoded_headers):
            try:
                await self.wait_for_height(header.height + 1, wait_seconds)
                descendants += await self._epochs.link_height(verifier, header.height)
            except UnavailableError:
                if header.epoch < len(self.verifier.epoch_proofs):
                    raise
        epoch = max(decode_header(encoded).epoch for encoded in encoded_headers + descendants)
        fields = {"epoch_proofs": self.verifier.epoch_proofs[:epoch], "descendants": descendants}
        return response | {key: value for key, value in fields.items() if value}

    async def fetch_replicas(self, shard: int) -> list[int]:
        lists: list[list[int]] = []

        async def fetch_from_node(node: Node) -> None:
            listing = await node.fetch_json("shards")
            lists.append(sorted({int(entry) for entry in listing["shards"][shard]["replicas"]}))

        # A shorter hedge delay would let the fastest nodes form the majority.
        timeout_seconds = self.read_timeout_seconds
        await self.pool.call_any(
            fetch_from_node, timeout_seconds, None, timeout_seconds / 3, MAX_COMPARED_NODES
        )
        return next((replicas for replicas in lists if 2 * lists.count(replicas) > len(lists)), [])

    async def fetch_statement_page(self, account_id: str, bounds: Json, cursor: str | None) -> Json:
        """Return a page with entries in descending order.

        A second node must list it too, unless the pool has only one.
        """
        shard = self.genesis.get_shard(account_id)
        # The nodes that have listed the page, and have not pruned its heights since.
        listing_nodes: set[Node] = set()

        async def fetch_from_node(node: Node, min_height: int, bounds: Json) -> Json:
            page: Json = await node.fetch_json(
                f"accounts/{account_id}/statement",
                min_height=min_height,
                cursor=cursor,
                order="descending",
                **{"limit": MAX_STATEMENT_ENTRIES, **bounds},
            )
            check_min_height(page["height"], min_height)
            from_height = bounds["from_time_ms"] is None and bounds["from_height"]
            if from_height and page["from_height"] > from_height:
                heights = f"heights {from_height} through {page['from_height'] - 1}"
                raise ProofError(f"the statement lacks {heights}")
            next_cursor = page.get("next_cursor")
            if cursor and next_cursor and parse_cursor(next_cursor) >= parse_cursor(cursor):
                raise ProofError(f"next_cursor {next_cursor} does not advance from {cursor}")
            return page | {"entries": list(page["entries"])}

        async def fetch_and_compare(node: Node) -> Json:
            try:
                page = await fetch_from_node(node, self.min_height, bounds)
            except NodeError as error:
                if error.code == "not_retained":
                    listing_nodes.discard(node)
                raise
            await self.confirm_height(node, height := int(page["height"]))
            listing_nodes.add(node)
            if not (others := self.pool.exclude_nodes([node])).nodes:
                return page
            other_bounds, end = build_comparable_bounds(bounds, page), page.get("next_cursor")
            empty_parts: list[Json] = []
            differences: list[ProofError] = []
            end_time = asyncio.get_running_loop().time() + COMPARISON_TIMEOUT_SECONDS

            async def compare_with_node(other: Node) -> Json:
                try:
                    other_page = await fetch_from_node(other, height, other_bounds)
                except NodeError as error:
                    raise NodeError(str(error)) from None  # One pass suffices.
                with suppress(*SHAPE_ERRORS):
                    if common_part := find_common_part(page, other_page):
                        if common_part["entries"] or end == other_page.get("next_cursor"):
                            return common_part
                        # One node could delay the listing with empty pages, so `other` sets the
                        # end only if no node confirms more, and `node` never does.
                        if common_part["next_cursor"] != end:
                            empty_parts.append(common_part)
                            if not timeout.expired():
                                timeout.reschedule(end_time)
                        raise NodeError("its page ends at another height")
                differences.append(
                    ProofError(f"the statement differs from that of {other.api_url}")
                )
                raise differences[-1]

            try:
                async with asyncio.timeout(None) as timeout:
                    return await others.call_any(
                        compare_with_node, self.read_timeout_seconds, shard
                    )
            except (TimeoutError, UnavailableError) as error:
                detail = f"no second node has confirmed the statement: {error}"
            if empty_parts:
                return empty_parts[0]
            if differences:
                raise differences[0]
            problem = {"code": "history_unavailable", "detail": detail, "retryable": True}
            raise NodeError.from_problem(problem | {"retry_after_ms": 1000})

        try:
            return await self.call_any(fetch_and_compare, shard)
        except UnavailableError as error:
            if listing_nodes and error.code == "not_retained":
                raise build_unconfirmed_error("statement", error) from None
            raise
