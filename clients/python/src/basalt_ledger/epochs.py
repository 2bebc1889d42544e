"""Following the validator sets, and refusing what retired keys have signed.

The keys of a past epoch may have leaked, and can then sign any height. Signatures cannot reveal
that, so the client asks several nodes, of which one honest node suffices: for later epochs before
it verifies anything, and for the block of a header that too little current stake has signed.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import TypeVar

from .commits import BlockHeader, CommitVerifier, RetiredKeysError, UnknownEpochError
from .encoding import Reader
from .errors import ProofError, UnavailableError
from .node import MAX_BULK_BYTES, Node, NodeError
from .node_pool import NodePool

T = TypeVar("T")

CONFIRMATION_COUNT = 3
MAX_LISTED_EPOCHS = 64
# The latest known epoch is trusted for this long without asking several nodes again.
TRUST_PERIOD_SECONDS = 3600


class EpochFollower:
    def __init__(
        self, verifier: CommitVerifier, trusted_epoch: int, pool: NodePool, timeout_seconds: float
    ) -> None:
        self._verifier, self._trusted_epoch = verifier, trusted_epoch
        self._pool, self._timeout_seconds = pool, timeout_seconds
        self._update_lock = asyncio.Lock()
        self._updated_at = -math.inf

    async def verify_response(self, node: Node, verify: Callable[[], T]) -> T:
        """Return `verify()`, after fetching the epochs and the confirmations that it requires."""
        async with self._update_lock:
            # The monotonic clock stops while a machine is suspended.
            if not 0 <= time.time() - self._updated_at < TRUST_PERIOD_SECONDS:
                try:
                    await self._poll_nodes(self._fetch_epochs)
                except UnavailableError as error:
                    self._verifier.check_conflict()
                    raise NodeError(str(error), is_temporary=error.is_temporary) from None
                self._updated_at = time.time()
        while True:
            try:
                return verify()
            except UnknownEpochError as error:
                await self._fetch_epochs(node)
                if len(self._verifier.epoch_proofs) < error.epoch:
                    raise
            except RetiredKeysError as error:
                if not await self._is_confirmed(error.header):
                    raise
                self._verifier.trust_header(error.header)

    async def _poll_nodes(self, request: Callable[[Node], Awaitable[None]]) -> None:
        pool, timeout_seconds = self._pool.copy_pool(), self._timeout_seconds
        await pool.call_any(request, timeout_seconds, response_count=CONFIRMATION_COUNT)

    async def _fetch_epochs(self, node: Node) -> None:
        after, listed_count = self._trusted_epoch, MAX_LISTED_EPOCHS
        while listed_count >= MAX_LISTED_EPOCHS:
            try:
                listing = await node.fetch_json("epochs", None, MAX_BULK_BYTES, after=after)
            except NodeError as error:
                # A node of an earlier release knows only the genesis set.
                if error.code == "route_not_found" or error.status == 404:
                    return
                raise
            listed_count = len(listing["epochs"])
            for entry in listing["epochs"]:
                if self._verifier.add_epoch(entry["proof"]) != after + 1:
                    raise ProofError(f"the proof does not continue epoch {after}")
                after += 1

    async def _is_confirmed(self, header: BlockHeader) -> bool:
        """Return whether two nodes have `header`, or the only node, and none has another."""
        headers: list[BlockHeader] = []

        async def fetch_header(node: Node) -> None:
            block = await node.fetch_binary(f"blocks/{header.height}")
            headers.append(BlockHeader.from_reader(Reader(block)))

        with suppress(UnavailableError):
            await self._poll_nodes(fetch_header)
        return len(headers) >= min(2, len(self._pool.nodes)) and set(headers) == {header}
