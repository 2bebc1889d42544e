"""The payment ids of a payout, as `basalt payout` derives them. See docs/payout-ids.md."""

import itertools
import re
import struct
import unicodedata
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import Literal, NamedTuple, Self, get_args
from uuid import UUID

from blake3 import blake3

from .genesis import Genesis
from .keys import quote_input
from .payment_ids import create_payment_id, get_created_ms
from .transactions import Transfer, format_account_id, parse_account_id

MAX_ROW_COUNT = (1 << 24) - 1
FIRST_HASHED_POSITION = 1 << 23
"""Positions from this one on are hashes of row ids, unless a file has that many rows."""
MAX_NAME_BYTES = 200
ROUND_COUNT = 256
DERIVED_NAME_PREFIX = "unnamed-"
"""Starts the name under which a payout of an earlier release continues."""
JOURNAL_SEPARATOR = "/"
"""Precedes the digest of a journal in such a name. Only the row hashes depend on that digest."""
_INVISIBLE_PATTERN = re.compile(
    r"[\u034f\u115f\u1160\u17b4\u17b5\u180b-\u180f\u2065\u2800\u3164\ufe00-\ufe0f\uffa0"
    r"\ufff0-\ufff8\U000e0000-\U000e0fff]"
)
"""The blank Braille pattern, and Unicode's default-ignorable code points outside category Cf."""
_CONTROL_PATTERN = re.compile(r"\r\n|[\x00-\x08\x0a-\x1f\x7f-\x9f\u2028\u2029]")
_FOLDING_TABLE = {
    ord(character): replacement
    for characters, replacement in [
        (" \u0640", ""),
        ("\u2010\u2012\u2013\u2014\u2015\u2212", "-"),
        ("\u02bc\u2018\u2019", "'"),
        ("\u201c\u201d\u201e", '"'),
        *zip("æđðħłøœŧ", ["ae", "d", "d", "h", "l", "o", "oe", "t"], strict=True),
    ]
    for character in characters
}
"""Characters that NFKD keeps, and what people type in their place. Payment ids depend on it."""

RowKey = tuple[int, int, int, bytes]
"""The recipient, currency index, amount and id hash. Rows with equal keys are interchangeable."""
SentPayment = tuple[Transfer, UUID]
Positions = Literal["sorted", "hashed"]
"""A row's position is its index in the sorted file, or a further hash of its `id`."""


class Row(NamedTuple):
    transfer: Transfer
    id: str = ""
    """The value of the `id` column, or empty without that column."""


class Round(NamedTuple):
    """One set of ids for the rows of one file. At most one round of a payout has usable ids."""

    window_start_ms: int
    number: int

    @classmethod
    def from_id(cls, payment_id: UUID) -> Self:
        return cls(get_created_ms(payment_id), payment_id.bytes[10])


class Lock(NamedTuple):
    """Reserves a round for one file, until the payout has `row_count` payments."""

    row_count: int = 0
    digest: str = "0" * 32

    @classmethod
    def from_operation(cls, operation: object) -> Self:
        reference = operation.reference if isinstance(operation, Transfer) else ""
        if not (match := re.fullmatch("payout lock ([0-9]+) ([0-9a-f]{32})", reference)):
            raise ValueError(f"{operation} has used the payout's lock id")
        return cls(int(match[1]), match[2])

    def to_transfer(self, genesis: Genesis, sender: str) -> Transfer:
        """Return a transfer to an account that can never be opened, which the ledger declines."""
        to = format_account_id(((1 << 32) - 1) * genesis.shard_count + genesis.get_shard(sender))
        reference = f"payout lock {self.row_count} {self.digest}"
        return Transfer(to, genesis.currency_codes[0], (1 << 63) - 1, reference)


def parse_payout_id(text: str) -> str:
    name = unicodedata.normalize("NFC", text)
    categories = {unicodedata.category(character) for character in name if character != " "}
    # A later version of Unicode could fold an unassigned character (Cn) differently.
    has_invisible = not categories.isdisjoint(("Cc", "Cf", "Cn", "Zl", "Zp", "Zs"))
    has_invisible |= _INVISIBLE_PATTERN.search(name) is not None
    if has_invisible or name != name.strip() or not 0 < len(name.encode()) <= MAX_NAME_BYTES:
        expected = f"1 to {MAX_NAME_BYTES} bytes without invisible characters or surrounding spaces"
        raise ValueError(f"payout_id is {quote_input(text)}, expected {expected}")
    return name


def normalize_reference(reference: str) -> str:
    """Return `reference` as a file has it. Earlier releases accepted spaces around it, and control
    characters, for which a file must now have spaces."""
    return _CONTROL_PATTERN.sub(" ", reference).strip()


def fold_name(name: str) -> str:
    """Map the spellings of a name to one string."""
    # `casefold` keeps the dotless i apart from its capital, and `lower` depends on the context.
    characters = unicodedata.normalize("NFKD", name)
    lowercase = "".join(character.lower().upper().lower() for character in characters)
    # Unicode never changes the combining class of an assigned character, unlike its category.
    return "".join(itertools.filterfalse(unicodedata.combining, lowercase)).translate(
        _FOLDING_TABLE
    )


class PayoutIds:
    """The ids of `rows` in the payout that `sender` has named `payout_id`."""

    def __init__(self, genesis: Genesis, sender: str, payout_id: str, rows: Sequence[Row]) -> None:
        if len(rows) > MAX_ROW_COUNT:
            raise ValueError(f"{len(rows)} rows exceed the limit of {MAX_ROW_COUNT}")
        name, prefix = parse_payout_id(payout_id), parse_account_id(sender).to_bytes(8)
        self.is_migrated = payout_id.startswith(DERIVED_NAME_PREFIX)
        shared_name = name.partition(JOURNAL_SEPARATOR)[0] if self.is_migrated else name
        self._seed, exact_seed = (
            blake3(prefix + text.encode(), derive_key_context="basalt payout id").digest()
            for text in (fold_name(shared_name), name)
        )
        self._genesis, self._window_ms, self._rows = genesis, genesis.payment_id_window_ms, rows
        self._sender_number = parse_account_id(sender)
        phase = self._sender_number + 1 if self.is_migrated else int.from_bytes(self._seed[-8:])
        self._phase_ms = phase % self._window_ms
        hashes = [blake3(row.id.encode(), key=exact_seed).digest(5) for row in rows]
        self._keys = [
            self._build_key(row.transfer, id_hash[:2])
            for row, id_hash in zip(rows, hashes, strict=True)
        ]
        position_count = MAX_ROW_COUNT - FIRST_HASHED_POSITION
        self._hashed_positions = [
            FIRST_HASHED_POSITION + int.from_bytes(id_hash[2:]) % position_count
            for id_hash in hashes
        ]
        self._sorted_indexes = sorted(
            range(len(rows)),
            key=lambda index: (self._keys[index], rows[index].id, rows[index].transfer.reference),
        )

    def select_positions(self, paid: Sequence[SentPayment]) -> Positions:
        """Return the positions for a new round.

        Hashed ones need each of `paid` to identify its row, or concurrent runs could consider
        different rows unpaid.
        """
        is_hashed = (
            all(row.id for row in self._rows)
            and len(self._rows) <= FIRST_HASHED_POSITION
            and all(self._get_paid_position(payment_id) for _, payment_id in paid)
        )
        return "hashed" if is_hashed else "sorted"

    def find_positions(self, lock: Lock) -> Positions | None:
        """Return the positions of the round that has `lock`, unless that locks other rows."""
        return next((item for item in get_args(Positions) if self.compute_lock(item) == lock), None)

    def compute_lock(self, positions: Positions) -> Lock:
        keys = b"".join(
            struct.pack(">QQQ2s", *self._keys[index])
            + (self._hashed_positions[index].to_bytes(4) if positions == "hashed" else b"")
            for index in self._sorted_indexes
        )
        digest = blake3(keys, derive_key_context="basalt payout rows").hexdigest(16)
        return Lock(len(self._rows), digest)

    def compute_window_start_ms(self, chain_time_ms: int) -> int:
        """Return the start of the window that is open after a block at `chain_time_ms`."""
        # An id is still executable at the last millisecond of its window.
        time_ms = chain_time_ms - 1
        return time_ms - (time_ms - self._phase_ms) % self._window_ms

    def __contains__(self, payment_id: UUID) -> bool:
        """Return whether `payment_id` belongs to a row of this payout.

        A lock of release 0.3.0 executed if the sender had the greatest possible balance.
        """
        payout_round = Round.from_id(payment_id)
        lock_id = self.get_lock_id(payout_round)
        return (
            payout_round.window_start_ms % self._window_ms == self._phase_ms
            and payment_id.bytes[:10] == lock_id.bytes[:10]
            and payment_id != lock_id
        )

    def has_legacy_phase(self, payment_id: UUID) -> bool:
        """Return whether a payout of release 0.2.0, or its continuation, may have used the id."""
        return (get_created_ms(payment_id) - self._sender_number) % self._window_ms < 2

    def get_lock_id(self, payout_round: Round) -> UUID:
        return self._build_id(payout_round, MAX_ROW_COUNT, bytes(2))

    def match_payments(self, payments: Sequence[SentPayment]) -> list[int | None]:
        """Return the index in `payments` for each row.

        A payment gets a row with its key and any hashed position, preferably with its reference.
        """
        matches: list[int | None] = [None] * len(self._rows)
        unmatched = dict(enumerate(payments))
        for is_hashed, compares_references in itertools.product((True, False), repeat=2):
            free_rows = defaultdict(list)
            for index in reversed(self._sorted_indexes):
                if matches[index] is None and unmatched:
                    text = self._rows[index].transfer.reference if compares_references else ""
                    position = self._hashed_positions[index] if is_hashed else None
                    free_rows[self._keys[index], position, normalize_reference(text)].append(index)
            for payment_index, (transfer, payment_id) in list(unmatched.items()):
                key = self._build_key(transfer, payment_id.bytes[14:])
                text = normalize_reference(transfer.reference) if compares_references else ""
                if indexes := free_rows.get((key, self._get_paid_position(payment_id), text)):
                    matches[indexes.pop()] = payment_index
                    del unmatched[payment_index]
        return matches

    def list_ids(self, payout_round: Round, positions: Positions) -> list[UUID]:
        """Return every id that a run of these rows can use in `payout_round`, in sorted order."""
        return [
            self._build_id(
                payout_round,
                self._hashed_positions[index] if positions == "hashed" else sorted_index,
                self._keys[index][3],
            )
            for sorted_index, index in enumerate(self._sorted_indexes)
        ]

    def assign_ids(
        self, payout_round: Round, positions: Positions, paid: Sequence[SentPayment]
    ) -> dict[int, UUID]:
        """Return the id in `payout_round` of each row that `paid` lacks, by row index.

        If earlier rounds paid k of the rows with one key, the first k of their sorted positions
        stay unused. All runs of the round therefore use the same ids, whichever rows they have
        matched. A row whose hashed position and id hash equal another's waits for the next round.
        """
        used_ids, matches = {payment_id for _, payment_id in paid}, self.match_payments(paid)
        row_ids = self.list_ids(payout_round, positions)
        assignments: dict[int, UUID] = {}
        if positions == "hashed":
            for index, payment_id in zip(self._sorted_indexes, row_ids, strict=True):
                if matches[index] is None and payment_id not in used_ids:
                    assignments[index] = payment_id
                    used_ids.add(payment_id)
            return assignments
        earlier_counts = Counter(
            self._build_key(transfer, payment_id.bytes[14:])
            for transfer, payment_id in paid
            if Round.from_id(payment_id) != payout_round
        )
        start = 0
        for key, group in itertools.groupby(self._sorted_indexes, self._keys.__getitem__):
            indexes = list(group)
            ids = row_ids[start + earlier_counts[key] : start + len(indexes)]
            unpaid = (index for index in indexes if matches[index] is None)
            free_ids = itertools.filterfalse(used_ids.__contains__, ids)
            assignments.update(zip(unpaid, free_ids, strict=False))
            start += len(indexes)
        return assignments

    def _get_paid_position(self, payment_id: UUID) -> int | None:
        """Return the position of `payment_id` if that is a hash."""
        position = int.from_bytes(payment_id.bytes[11:14])
        return position if position >= max(FIRST_HASHED_POSITION, len(self._rows)) else None

    def _build_key(self, transfer: Transfer, row_id_hash: bytes) -> RowKey:
        currency_index = self._genesis.currency_codes.index(transfer.currency)
        return parse_account_id(transfer.to), currency_index, transfer.amount, row_id_hash

    def _build_id(self, payout_round: Round, position: int, row_id_hash: bytes) -> UUID:
        fields = bytes([payout_round.number]) + position.to_bytes(3) + row_id_hash
        return create_payment_id(payout_round.window_start_ms, self._seed[:4] + fields)
