"""Reads the locks of a payout's rounds, which prove its payments without any statement.

A window whose first lock id is unused has no payment. A round ends with at most the `row_count`
payments of its lock, earlier ones included. The ids of a round follow from its lock's file.
"""

from collections.abc import Collection
from itertools import islice
from typing import NamedTuple
from uuid import UUID

from .client import Client
from .payout_history import fetch_credits
from .payout_ids import ROUND_COUNT, Lock, PayoutIds, Round
from .receipts import Receipt
from .transactions import Transfer

# Six weeks of the default id window. A node replays a past payment set for each window.
MAX_PROVED_WINDOWS = 1024
WINDOWS_PER_LOOKUP = 16
# A chunk is final at most 2 heights late, and has the time of the block before its own height.
MAX_TIME_LAG_BLOCKS = 3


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


def prove_new_payments(
    client: Client, sender: str, ids: PayoutIds, paid_ids: Collection[UUID], from_height: int
) -> dict[UUID, tuple[Transfer, Receipt]]:
    """Return the payments from `from_height` through the verified height that `paid_ids` lacks.

    Raises an error if the locks cannot prove that there are no others.
    """
    last_start_ms = ids.compute_window_start_ms(client.verified_timestamp_ms)
    first_time_ms = client.get_block_timestamp_ms(max(1, from_height - MAX_TIME_LAG_BLOCKS))
    first_start_ms = ids.compute_window_start_ms(first_time_ms)
    starts_ms = range(last_start_ms, first_start_ms - 1, -client.genesis.payment_id_window_ms)
    if len(starts_ms) > MAX_PROVED_WINDOWS:
        raise ValueError(
            f"{len(starts_ms)} id windows have passed, expected at most {MAX_PROVED_WINDOWS}"
        )
    first_ids, statuses = (ids.get_lock_id(Round(start_ms, 0)) for start_ms in starts_ms), []
    while group := list(islice(first_ids, WINDOWS_PER_LOOKUP)):
        statuses += client.get_payments(sender, group)
    credits: dict[UUID, tuple[Transfer, Receipt]] = {}
    for start_ms, status in zip(starts_ms, statuses, strict=True):
        if status.state in ("pending", "expired"):
            continue
        for payout_round, lock, height in reversed(fetch_locks(client, sender, ids, start_ms)):
            if 0 < lock.row_count <= sum(Round.from_id(item) <= payout_round for item in paid_ids):
                return credits
            if lock.row_count > 0:
                if (positions := ids.find_positions(lock)) is None:
                    raise ValueError(
                        f"a run at height {height} had other rows, whose ids are unknown"
                    )
                row_ids = dict.fromkeys(ids.list_ids(payout_round, positions))
                new_ids = [item for item in row_ids if item not in paid_ids]
                credits |= fetch_credits(client, sender, new_ids)
            # Earlier rounds had ended before this lock.
            if height < from_height:
                return credits
    return credits
