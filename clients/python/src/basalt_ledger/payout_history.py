"""Reads the history of a payout's sender: where it starts, its debits and its chunks.

Any replica could omit a debit from the statement, so all are asked. Chunks are verified.
"""

import json
import math
import re
from collections.abc import Awaitable, Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from time import monotonic
from typing import NamedTuple, TypeVar
from uuid import UUID

from .branch import check_branch
from .client import Client
from .encoding import Json, encode_varint
from .errors import UnavailableError
from .event_loop import run_coroutine
from .nonce_attempts import fetch_chunk
from .receipts import Receipt
from .transactions import PAYMENT_ID_TAG, Transfer, parse_account_id

# A replica that has not reached the verified height after this time has failed.
REPLICA_TIMEOUT_SECONDS = 5
# The slower replicas may take this multiple of the time in which half of all have finished,
# and this many seconds more.
MAX_SLOWDOWN_FACTOR = 4
MAX_EXTRA_SECONDS = 15

T = TypeVar("T")


class ChunkClient(Client):
    """Also reads the chunks of a sender's shard, and detects a restore of the network."""

    def track_branch(self) -> None:
        """Make `check_branch` cover the head and every later answer.

        `submit_attempts` then makes that check before it sends anything.
        """
        self.get_head_height()
        self._verifier.branch_headers[:] = [self._verifier.latest_header]

    def check_branch(self) -> None:
        """Raise `UnavailableError` unless the chain still has the blocks since `track_branch`."""
        run_coroutine(check_branch(self._session))

    def find_payment_ids(self, sender: str, prefix: bytes, heights: range) -> list[UUID]:
        """Return a superset of the ids with `prefix` that `sender` has used in `heights`."""
        if (account := self.get_account(sender, heights[-1])) is None:
            return []
        # A body contains each transaction's sender, the nonce 0, an expiry height and the id.
        pattern = re.compile(
            rb"(?=%s\x00[\x80-\xff]{0,9}[\x00-\x7f]%s(.{%d}))"
            % (
                re.escape(encode_varint(parse_account_id(sender))),
                re.escape(PAYMENT_ID_TAG + prefix),
                16 - len(prefix),
            ),
            re.DOTALL,
        )
        shard, pointer = self.genesis.get_shard(sender), account.shard_summary.last_chunk
        payment_ids: list[UUID] = []
        while pointer[0] >= heights.start:
            pointer, body = self._read_at_head(partial(fetch_chunk, self._session, shard, pointer))
            payment_ids += (UUID(bytes=prefix + suffix) for suffix in pattern.findall(body))
        return payment_ids


class _ReplicaClient(Client):
    """Starts no read after `deadline`, because a faulty node can return pages without end."""

    deadline = math.inf

    def _compares_statements(self) -> bool:
        return True  # `DebitReader` reads every replica.

    def _read_at_head(self, read: Callable[[], Awaitable[T]]) -> T:
        if monotonic() > self.deadline:
            raise UnavailableError("a node is much slower than the others")
        return super()._read_at_head(read)


class Debit(NamedTuple):
    """An entry of a statement. It has no proof."""

    id: str
    height: int
    payment_id: UUID | None
    transfer: Transfer

    @classmethod
    def from_entry(cls, entry: Json) -> "Debit":
        to, amount = entry["counterparty"], int(entry["amount"])
        transfer = Transfer(to, entry["currency"], amount, entry["reference"])
        payment_id = UUID(entry["payment_id"]) if "payment_id" in entry else None
        return cls(entry["id"], int(entry["height"]), payment_id, transfer)


class DebitReader:
    """The replicas of the shard of `sender`. Their connections end with `stack`."""

    def __init__(self, client: Client, network_file: Path, sender: str, stack: ExitStack) -> None:
        self._client, self._sender, self._stack = client, sender, stack
        self._nodes = nodes = json.loads(network_file.read_bytes())["nodes"]
        self._shard = client.genesis.get_shard(sender)
        self._connect_replicas(
            [node for node in nodes if self._shard in node.get("shards", ())] or nodes
        )

    def list_debits(
        self,
        heights: range,
        predicate: Callable[[Debit], bool],
        skips_pruned_heights: bool = False,
    ) -> tuple[list[Debit], BaseException | None]:
        """Return each debit that any replica lists, and why that list may be incomplete.

        With `skips_pruned_heights`, a replica may omit the heights that it calls `not_retained`.
        """
        debits: dict[Debit, None] = {}

        def iter_entries(replica: Client) -> Iterator[Json]:
            to_height = heights.stop - 1
            while heights.start <= to_height:
                try:
                    yield from replica.iter_statement(
                        self._sender, heights.start, to_height=to_height
                    )
                    return
                except UnavailableError as error:
                    pruned_heights = error.missing_heights if skips_pruned_heights else None
                    if not pruned_heights or pruned_heights.start > to_height:
                        raise
                    to_height = pruned_heights.start - 1

        def read_statement(replica: Client) -> None:
            replica.wait_for_height(heights.stop - 1)
            for entry in iter_entries(replica):
                if entry["direction"] == "debit" and predicate(debit := Debit.from_entry(entry)):
                    debits[debit] = None

        def read_statements() -> BaseException | None:
            start_time = monotonic()
            self._set_deadline(math.inf)
            with ThreadPoolExecutor(len(self._replicas)) as executor:
                futures = [executor.submit(read_statement, replica) for replica in self._replicas]
                for finished_count, _ in enumerate(as_completed(futures), 1):
                    if 2 * finished_count >= len(futures):
                        break
                duration_seconds = MAX_SLOWDOWN_FACTOR * (monotonic() - start_time)
                self._set_deadline(start_time + duration_seconds + MAX_EXTRA_SECONDS)
            return next(filter(None, (future.exception() for future in futures)), None)

        if (error := read_statements() if heights else None) and self._find_moved_replicas():
            error = read_statements()
        return list(debits), error

    def _set_deadline(self, deadline: float) -> None:
        for replica in self._replicas:
            replica.deadline = deadline

    def _connect_replicas(self, nodes: Sequence[Json]) -> None:
        genesis, timeout_seconds = self._client.genesis, REPLICA_TIMEOUT_SECONDS
        self._replica_nodes = nodes
        self._replicas = [
            self._stack.enter_context(
                _ReplicaClient(
                    genesis, [node["api_url"]], transaction_timeout_seconds=timeout_seconds
                )
            )
            for node in nodes
        ]

    def _find_moved_replicas(self) -> bool:
        """Switch to the shard's current replicas. Return whether those are other, known nodes."""
        if all("validator" not in node for node in self._nodes):
            return False
        ids = self._client.list_replicas(self._shard)
        nodes = [node for node in self._nodes if node.get("validator") in ids]
        if has_moved := 0 < len(nodes) == len(ids) and nodes != self._replica_nodes:
            self._connect_replicas(nodes)
        return has_moved


def find_history_bounds(client: Client, sender: str, is_migrated: bool) -> tuple[int, int]:
    """Return a height through which a payout has no payment, and one from which no block has a
    version below 3. A payout of an earlier release needs only version 2, which has payment ids."""
    height, version = client.get_head_height(), 2 if is_migrated else 3
    min_height = upgrade_height = 1

    def has_version(block_height: int) -> bool:
        return client.get_block_version(block_height) >= version

    def is_open(account_height: int) -> bool:
        return client.get_account(sender, account_height) is not None

    if client.genesis.version < version:
        if not (is_migrated or has_version(height)):
            raise ValueError(
                f"block {height} precedes protocol version 3, which a named payout needs. "
                "Upgrade the nodes first"
            )
        earlier_height, upgrade_height = _bisect_heights(height, has_version)
        min_height = earlier_height + 1
    if not client.genesis.has_account(sender):
        min_height = max(min_height, _bisect_heights(height, is_open)[0])
    return min_height, upgrade_height


def _bisect_heights(high: int, predicate: Callable[[int], bool]) -> tuple[int, int]:
    """Return a height at which `predicate` is false, or 0, and one from which it is true.

    It must be true at `high`, and stay true once it is.
    """
    false_height, low = 0, 1
    while low < high:
        middle = (low + high) // 2
        # An unavailable height tightens neither bound, but a later one may.
        with suppress(UnavailableError):
            if predicate(middle):
                high = middle
                continue
            false_height = middle
        low = middle + 1
    return false_height, high


def fetch_credits(
    client: Client, sender: str, payment_ids: Sequence[UUID]
) -> dict[UUID, tuple[Transfer, Receipt]]:
    """Return the credited transfers that have used `payment_ids`.

    Raises an error unless every other id is proved to have paid nothing.
    """
    credits = {}
    statuses = client.get_payments(sender, payment_ids)
    for payment_id, status in zip(payment_ids, statuses, strict=True):
        if status.state == "unknown":
            raise ValueError(f"no node proves the outcome of payment {payment_id}")
        receipt = status.receipt
        if receipt and receipt.state == "debited":
            receipt = client.get_receipt(receipt.id)
        if receipt and receipt.state == "credited" and isinstance(receipt.operation, Transfer):
            credits[payment_id] = receipt.operation, receipt
    return credits
