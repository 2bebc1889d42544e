"""The payment ids that `basalt payout` gives to rows. Programs that use them pay a row only once.

A row's id has the start of the current id window as its creation time, so the ledger stops
accepting it when the next window starts. What earlier windows paid is in the sender's statement.

Rows with one recipient, currency and amount share the id series of the empty reference. If the
payment in its first slot has a reference, each further reference has its own series. Otherwise
all use the shared one, and a row with a reference is sent alone.
"""

import itertools
import math
import re
import unicodedata
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from decimal import Decimal
from typing import NamedTuple, Self
from uuid import UUID

from blake3 import blake3

from .encoding import encode_string, encode_varint
from .genesis import Genesis
from .payment_ids import create_payment_id
from .transactions import Transfer, parse_account_id

MAX_DECLINE_COUNT = 255
MONTH_NAMES = (
    *("january", "february", "march", "april", "may", "june", "july", "august"),
    *("september", "october", "november", "december"),
)
# Spreadsheets save numbers from this value on with an exponent and few digits.
MIN_ROUNDED_NUMBER = 1e11
NUMBER_PATTERN = re.compile(r"[+-]?(inf|infinity|nan|([0-9]+\.?[0-9]*|\.[0-9]+)(e[+-]?[0-9]+)?)")
# A wrong encoding replaces accented Latin letters with other ones or with punctuation.
WORD_PATTERN = re.compile("[0-9a-z\u0370-\u1fff\u2c00-\ufffc\ufffe-\U0010ffff]+")

UsedIds = Mapping[UUID, Transfer | None]
"""The transfer that has used each id, or None if it was declined."""


class RowKey(NamedTuple):
    """The terms of a row, without the details of its reference that a spreadsheet can change."""

    to: int
    currency: str
    amount: int
    reference: str

    @classmethod
    def from_transfer(cls, transfer: Transfer) -> Self:
        reference = normalize_reference(transfer.reference)
        return cls(parse_account_id(transfer.to), transfer.currency, transfer.amount, reference)


def compute_window_start_ms(genesis: Genesis, sender: str, chain_time_ms: int) -> int:
    """Return the start of the open id window. Each sender's windows have their own phase."""
    # An id is still executable at the last millisecond of its window.
    time_ms = chain_time_ms - 1
    return time_ms - (time_ms - parse_account_id(sender)) % genesis.payment_id_window_ms


class IdSeries:
    """The ids of the rows with one `key`, in one id window."""

    def __init__(self, genesis: Genesis, key: RowKey, window_start_ms: int) -> None:
        fields = (key.to, genesis.currency_codes.index(key.currency), key.amount)
        terms = b"".join(map(encode_varint, fields)) + encode_string(key.reference) + b"\0"
        digest = blake3(terms, derive_key_context="basalt payout row id").digest(10)
        self._first_id = create_payment_id(window_start_ms, digest).int

    def get_id(self, slot: int, decline_count: int) -> UUID:
        """`slot` numbers the rows with the key. Each decline of a slot uses one id."""
        return UUID(int=self._first_id ^ (slot << 8 | decline_count))

    def iter_slot_ids(self, used_ids: UsedIds) -> Iterator[UUID]:
        """Yield the first id of each slot that is not declined, up to a slot without one."""
        for slot in itertools.count():
            for decline_count in range(MAX_DECLINE_COUNT + 1):
                if used_ids.get(payment_id := self.get_id(slot, decline_count), True):
                    yield payment_id
                    break
            else:
                return


def assign_ids(
    genesis: Genesis, unpaid: Iterable[Transfer], used_ids: UsedIds, window_start_ms: int
) -> dict[UUID, Transfer]:
    """Return the `unpaid` transfers that may be sent at once, by payment id.

    The caller must have matched every transfer in `used_ids` with its rows, and have no open
    attempt in this window.
    """
    groups = defaultdict(list)
    for transfer in unpaid:
        key = RowKey.from_transfer(transfer)
        groups[key._replace(reference="")].append((key, transfer))
    assignments: dict[UUID, Transfer] = {}
    for group_key, rows in groups.items():
        rows.sort(key=lambda row: (row[0], row[1].reference))
        shared_ids = IdSeries(genesis, group_key, window_start_ms).iter_slot_ids(used_ids)
        first_payment = next(map(used_ids.get, shared_ids), None)
        unreferenced_count = sum(key == group_key for key, _ in rows)
        if not (first_payment and normalize_reference(first_payment.reference)):
            row_count = max(unreferenced_count, 1) if first_payment else 1
            rows = [(group_key, transfer) for _, transfer in rows[:row_count]]
        elif unreferenced_count:
            message = f"{rows[0][1]} may repeat a row with a reference that another run is paying"
            raise ValueError(f"{message}; give it a reference, or run again in the next id window")
        for key, series_rows in itertools.groupby(rows, lambda row: row[0]):
            ids = IdSeries(genesis, key, window_start_ms).iter_slot_ids(used_ids)
            free_ids = itertools.filterfalse(used_ids.__contains__, ids)
            assignments.update(zip(free_ids, (row[1] for row in series_rows), strict=False))
    return assignments


def normalize_reference(reference: str) -> str:
    """Return equal text for references such as `000123` and `123`, or `2027-01` and `Jan-27`."""
    text = unicodedata.normalize("NFC", reference).lower()
    if NUMBER_PATTERN.fullmatch(text):
        return _format_number(float(text))
    words = WORD_PATTERN.findall(text)
    fields = list(map(_parse_date_field, words))
    if None in fields:
        return " ".join(words)
    # A date may gain the day 1 or the time 0:00, and its fields may change their order.
    return "".join(f"/{field}" for field in sorted(filter(None, fields)) if field > 1)


def _format_number(number: float) -> str:
    """Format `number` as Rust does."""
    if math.isinf(number):
        return repr(number)
    if abs(number) >= MIN_ROUNDED_NUMBER:
        return f"{number:.2e}".replace("+", "")
    return format(Decimal(repr(number)), "f").removesuffix(".0")


def _parse_date_field(word: str) -> int | None:
    if word.isascii() and word.isdigit():
        return int(word) % 100 if int(word) < 100 or 1900 <= int(word) < 2100 else None
    months = (index for index, name in enumerate(MONTH_NAMES, 1) if name.startswith(word))
    return next(months, None) if len(word) >= 3 else None
