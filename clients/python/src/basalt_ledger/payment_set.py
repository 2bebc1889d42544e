"""Proofs against a shard's set of used payment ids, which is a Merkle crit-bit tree."""

import struct
from bisect import bisect_left
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self
from uuid import UUID

from .encoding import HASH_BYTES, Domain, Reader, compute_hash, encode_varint
from .errors import ProofError
from .transactions import parse_account_id

PaymentKey = tuple[str, UUID]
"""A sender in upper case, and its payment id."""

KEY_BYTES = 24
KEY_BITS = 8 * KEY_BYTES
TIME_BYTES = 6


@dataclass(frozen=True)
class PaymentSet:
    """The summary of a set. It has every used id that was created from `pruned_before_ms` on."""

    root: bytes = bytes(HASH_BYTES)
    record_count: int = 0
    pruned_before_ms: int = 0

    @classmethod
    def from_reader(cls, reader: Reader) -> Self:
        root = reader.read_hash()
        record_count, _, pruned_before_ms, _, _ = (reader.read_varint() for _ in range(5))
        return cls(root, record_count, pruned_before_ms)

    def find_heights(self, payments: Sequence[PaymentKey], proof: bytes) -> list[int | None]:
        """Return the height at which each of `payments` executed, or None if it has no record."""
        keys, tree = list(map(derive_record_key, payments)), _TreeReader(proof)
        if self.record_count and keys:
            root = tree.read_subtree(self.record_count, 0, b"", sorted(keys))
            if root != self.root:
                raise ProofError(f"the payment proof has root {root.hex()}, not {self.root.hex()}")
        tree.check_end()
        return list(map(tree.heights.get, keys))


def derive_record_key(payment: PaymentKey) -> int:
    sender, id_bytes = parse_account_id(payment[0]), payment[1].bytes
    digest = compute_hash(Domain.PAYMENT_KEY, encode_varint(sender) + id_bytes)
    return int.from_bytes(id_bytes[:TIME_BYTES] + digest[: KEY_BYTES - TIME_BYTES])


class _TreeReader(Reader):
    def __init__(self, data: bytes) -> None:
        super().__init__(data)
        self.heights: dict[int, int] = {}

    def read_subtree(
        self, record_count: int, min_bit_count: int, known_bytes: bytes, keys: list[int]
    ) -> bytes:
        """Return the hash of the next subtree, which the searches for the sorted `keys` enter."""
        if not keys:
            return self.read_hash()
        if record_count == 1:
            return self._read_leaf(known_bytes + self.read_bytes(KEY_BYTES - len(known_bytes)))
        bit_count = self.read_integer(1)
        if not min_bit_count <= bit_count < KEY_BITS:
            raise ProofError(f"bit_count {bit_count} is not in {min_bit_count}..{KEY_BITS}")
        suffix = self.read_bytes((bit_count + 7) // 8 - len(known_bytes))
        prefix, left_count = (known_bytes + suffix).ljust(KEY_BYTES, b"\0"), self.read_varint()
        if not 0 < left_count < record_count:
            raise ProofError(f"left_count {left_count} is not in 1..{record_count}")
        min_key, half_width = int.from_bytes(prefix), 1 << (KEY_BITS - 1 - bit_count)
        start, middle, end = (bisect_left(keys, min_key + index * half_width) for index in range(3))
        right_count, known_bytes = record_count - left_count, prefix[: bit_count // 8]
        left = self.read_subtree(left_count, bit_count + 1, known_bytes, keys[start:middle])
        right = self.read_subtree(right_count, bit_count + 1, known_bytes, keys[middle:end])
        fields = bytes([bit_count]) + prefix + struct.pack("<QQ", left_count, right_count)
        return compute_hash(Domain.PAYMENT_BRANCH, fields + left + right)

    def _read_leaf(self, key: bytes) -> bytes:
        start = self.offset
        self.heights[int.from_bytes(key)] = self.read_varint()
        _expiry_height, _transaction_hash = self.read_varint(), self.read_hash()
        if self.read_integer(1):
            self.read_varint()  # The opened account or the decline reason.
        return compute_hash(Domain.PAYMENT_LEAF, key + self.data[start : self.offset])
