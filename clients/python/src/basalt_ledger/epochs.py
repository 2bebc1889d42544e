"""Following the validator sets, and refusing what retired keys have signed.

The keys of a past epoch may have leaked, and can then sign any height. Signatures cannot reveal
that the epoch has ended, so the client asks several nodes for later epochs before it verifies
anything. One honest answer suffices. A header of an ended epoch then needs hash links from a later
one, for which no node is trusted.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import TypeVar

from .commits import BlockHeader, CommitVerifier, RetiredKeysError, UnknownEpochError
from .encoding import Reader
from .errors import ProofError, UnavailableError
from .node import MAX_BULK_BYTES, Node, NodeError
from .node_pool import MAX_COMPARED_NODES, NodePool, apply_deadline

T = TypeVar("T")

MAX_LISTED_EPOCHS = 64
MAX_LISTED_HEADERS = 256
# Number of parent links that fit the default read timeout at a round trip of 100 ms.
MAX_PARENT_LINKS = 16_384
# The latest known epoch is trusted for this long without asking several nodes again.
TRUST_PERIOD_SECONDS = 60


class EpochFollower:
    def __init__(
        self, verifier: CommitVerifier, trusted_epoch: int, pool: NodePool, timeout_seconds: float
    ) -> None:
        self._verifier, self._trusted_epoch = verifier, trusted_epoch
        self._pool, self._timeout_seconds = pool, timeout_seconds
        self._update_lock = asyncio.Lock()
        self._updated_at = -math.inf

    async def renew_trust(self) -> None:
        """Ask several nodes for later epochs, unless that was done recently."""
        try:
            with apply_deadline(self._timeout_seconds) as deadline:
                async with asyncio.timeout(deadline - time.monotonic()):
                    await self._update_lock.acquire()
        except TimeoutError:
            message = "too few nodes listed their epochs, and the deadline of the call passed"
            raise UnavailableError(message) from None
        try:
            # The monotonic clock stops while a machine is suspended.
            if not 0 <= time.time() - self._updated_at < TRUST_PERIOD_SECONDS:
                await self._poll_nodes(self._fetch_epochs, MAX_COMPARED_NODES)
                self._updated_at = time.time()
        finally:
            self._update_lock.release()

    async def verify_response(self, node: Node, verify: Callable[[], T]) -> T:
        """Return `verify()`, after fetching the epochs and the descendants that it requires."""
        try:
            await self.renew_trust()
        except UnavailableError as error:
            self._verifier.check_conflict()
            raise NodeError(str(error), is_temporary=error.is_temporary) from None
        while True:
            try:
                return verify()
            except UnknownEpochError as error:
                await self._fetch_epochs(node)
                if len(self._verifier.epoch_proofs) < error.epoch:
                    raise
            except RetiredKeysError as error:
                try:
                    await self.link_height(self._verifier, error.height, uses_ranges=True)
                except UnavailableError as cause:
                    raise ProofError(f"{error}: {cause}") from None

    async def link_height(
        self, verifier: CommitVerifier, height: int, *, uses_ranges: bool = False
    ) -> list[str]:
        """Link `height` in `verifier`, and return the encoded descendants that this took.

        It starts from the successor if that suffices, and otherwise from the latest epoch.
        With `uses_ranges`, it fetches headers before version 3 in bulk, and does not return them.
        """
        descendants: list[str | None] = []
        while (next_height := verifier.find_next_link(height)) != height:
            next_height = next_height if descendants else height + 1
            request = partial(self._fetch_descendant, verifier, next_height)
            descendants.append(descendant := await self._poll_nodes(request, 1))
            if not uses_ranges or not descendant or next_height == height + 1:
                continue
            if BlockHeader.from_reader(Reader(bytes.fromhex(descendant))).version < 3:
                if next_height - height > MAX_PARENT_LINKS:
                    raise ProofError(
                        f"{RetiredKeysError(height)}: genesis.epochs.json needs the hashes that "
                        "`basalt change link-history` adds"
                    )
                heights = range(next_height - 1, height, -1)[:MAX_LISTED_HEADERS]
                await self._poll_nodes(partial(self._follow_links, verifier, heights), 1)
        return list(filter(None, descendants))

    async def _follow_links(self, verifier: CommitVerifier, heights: range, node: Node) -> None:
        listing = await node.fetch_json("headers", from_height=heights[-1], to_height=heights[0])
        headers = [
            BlockHeader.from_reader(Reader(bytes.fromhex(item))) for item in listing["headers"]
        ]
        if [header.height for header in headers] != list(heights):
            raise ProofError(f"expected the headers of heights {heights[0]} to {heights[-1]}")
        # A new epoch may have invalidated the links, in which case the caller starts again.
        with suppress(RetiredKeysError):
            for header in headers:
                verifier.follow_link(header)

    async def _fetch_descendant(
        self, verifier: CommitVerifier, height: int, node: Node
    ) -> str | None:
        block = await node.fetch_json(f"blocks/{height}", None, MAX_BULK_BYTES)
        header, commit = bytes.fromhex(block["header"]), bytes.fromhex(block["commit"])
        stated = BlockHeader.from_reader(Reader(header))
        if stated.height != height:
            raise ProofError(f"the block has height {stated.height}, expected {height}")
        if stated.epoch > len(verifier.epoch_proofs):
            await self._fetch_epochs(node)
            for proof in self._verifier.epoch_proofs:
                verifier.add_epoch(proof)
        try:
            verifier.verify_descendant(header, commit)
        except RetiredKeysError:
            return None
        return (header + commit).hex()

    async def _poll_nodes(self, request: Callable[[Node], Awaitable[T]], response_count: int) -> T:
        return await self._pool.poll_nodes(request, self._timeout_seconds, response_count)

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
