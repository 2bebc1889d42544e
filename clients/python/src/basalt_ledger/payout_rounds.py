"""Reads the locks of a payout's rounds, which prove its payments without any statement.

A window whose first lock id is unused has no payment. A round ends with at most the `row_count`
payments of its lock, earlier ones included. The ids of a round follow from its lock's file, and
those of another file's round are in the chunks after its lock.
"""

from collections.abc import Iterable, Iterator
from typing import NamedTuple
from uuid import UUID

from .client import Client
from .payout_history import ChunkClient, fetch_credits
from .payout_ids import ROUND_COUNT, Lock, PayoutIds, Round
from .receipts import Receipt
from .transactions import Transfer

# A node replays a past payment set for each window of a look-up.
MAX_WINDOWS_PER_LOOKUP = 16
# Each further segment of a scan is twice as long. A node replays a past state for each.
FIRST_SEGMENT_BLOCKS = 16


class UsedLock(NamedTuple):
    payout_round: Round
    lock: Lock
    height: int


def fetch_locks(
    client: Client, sender: str, ids: PayoutIds, window_start_ms: int
) -> list[UsedLock]:
    """Return the executed locks of a window, in the order of their rounds."""
    rounds = [Round(window_start_ms, number) for number in range(ROUND_COUNT)]
    statuses, locks = client.get_payments(sender, map(ids.get_lock_id, rounds)), []
    for payout_round, status in zip(rounds, statuses, strict=True):
        if status.state == "unknown":
            raise ValueError(f"no node proves whether lock {ids.get_lock_id(payout_round)} is used")
        if receipt := status.receipt:
            lock = Lock.from_operation(receipt.operation)
            locks.append(UsedLock(payout_round, lock, receipt.debit_height))
    return locks


class PaymentSearch:
    """Adds a payout's payments after `checked_height`, and at least through `height`, to `paid`."""

    def __init__(
        self,
        client: ChunkClient,
        sender: str,
        ids: PayoutIds,
        paid: dict[UUID, tuple[Transfer, Receipt]],
        checked_height: int,
        height: int,
    ) -> None:
        self._client, self._sender, self._ids, self._paid = client, sender, ids, paid
        self._checked_height, self._height = checked_height, height

    def search_windows(self) -> None:
        """Raise an error unless proofs show that there are no other payments."""
        if self._checked_height >= self._height:
            return
        for starts_ms in self._iter_window_groups():
            first_ids = [self._ids.get_lock_id(Round(start_ms, 0)) for start_ms in starts_ms]
            statuses = self._client.get_payments(self._sender, first_ids)
            for start_ms, status in zip(starts_ms, statuses, strict=True):
                if status.state not in ("pending", "expired") and self._search_rounds(start_ms):
                    return

    def _fetch_window_start_ms(self, height: int) -> int:
        return self._ids.compute_window_start_ms(self._client.get_block_timestamp_ms(height))

    def _iter_window_groups(self) -> Iterator[list[int]]:
        """Yield the starts of the windows that can have a lock, in descending order.

        A run takes its window from a block's timestamp, so a window without a block has no lock.
        Bisecting the heights skips the windows of a halt.
        """
        window_ms = self._client.genesis.payment_id_window_ms
        first_start_ms = self._fetch_window_start_ms(self._checked_height)
        high, high_start_ms = self._height, self._fetch_window_start_ms(self._height)
        lower_bounds, starts_ms = [(self._checked_height, first_start_ms)], [high_start_ms]
        while lower_bounds:
            low, low_start_ms = lower_bounds[-1]
            if high_start_ms - low_start_ms <= MAX_WINDOWS_PER_LOOKUP * window_ms:
                yield [*starts_ms, *range(high_start_ms - window_ms, low_start_ms - 1, -window_ms)]
            elif low + 1 == high:
                yield [*starts_ms, low_start_ms]
            else:
                middle = (low + high) // 2
                lower_bounds.append((middle, self._fetch_window_start_ms(middle)))
                continue
            (high, high_start_ms), starts_ms = lower_bounds.pop(), []

    def _search_rounds(self, window_start_ms: int) -> bool:
        """Add the payments of one window. Return whether all earlier ones are known too."""
        locks = fetch_locks(self._client, self._sender, self._ids, window_start_ms)
        end_height = self._height
        for payout_round, lock, height in reversed(locks):
            if self._count_payments(payout_round) < lock.row_count:
                if positions := self._ids.find_positions(lock):
                    self._add_credits(self._ids.list_ids(payout_round, positions))
                else:
                    low = max(height, self._checked_height)
                    self._scan_chunks(payout_round, low, end_height, lock.row_count)
            # Earlier rounds had ended before this lock.
            is_complete = 0 < lock.row_count <= self._count_payments(payout_round)
            if is_complete or height <= self._checked_height:
                return True
            end_height = min(end_height, height)
        return False

    def _count_payments(self, payout_round: Round) -> int:
        """Return the number of known payments of `payout_round` and earlier ones."""
        return sum(Round.from_id(payment_id) <= payout_round for payment_id in self._paid)

    def _add_credits(self, payment_ids: Iterable[UUID]) -> None:
        new_ids = [item for item in dict.fromkeys(payment_ids) if item not in self._paid]
        self._paid |= fetch_credits(self._client, self._sender, new_ids)

    def _scan_chunks(self, payout_round: Round, low: int, high: int, row_count: int) -> None:
        """Add the payments in the chunks after `low` and through `high`.

        It stops at the end of the window, or once `payout_round` has `row_count` payments.
        """
        prefix, block_count = self._ids.get_lock_id(payout_round).bytes[:10], FIRST_SEGMENT_BLOCKS
        while low < high and self._count_payments(payout_round) < row_count:
            heights = range(low + 1, min(high, low + block_count) + 1)
            payment_ids = self._client.find_payment_ids(self._sender, prefix, heights)
            self._add_credits(item for item in payment_ids if item in self._ids)
            low, block_count = heights[-1], 2 * block_count
            if self._fetch_window_start_ms(low) > payout_round.window_start_ms:
                return
