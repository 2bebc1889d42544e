"""The canonical encoding, hashes and Merkle paths of docs/ledger.md."""

from enum import IntEnum
from typing import Any

from blake3 import blake3

from .errors import ProofError

Json = dict[str, Any]

HASH_BYTES = 32
INNER_NODE_KEY = b"basalt merkle trie inner node v1"


class Domain(IntEnum):
    """The first byte of a hash input."""

    GENESIS = 1
    TRANSACTION = 2
    OUTCOME = 3
    CHUNK_HEADER = 4
    CHUNK_BODY = 5
    SHARD_SUMMARY = 8
    BLOCK_HEADER_V1 = 9
    BLOCK_HEADER_V2 = 32
    BLOCK_HEADER_V3 = 64
    BLOCK_HEADER_V4 = 65
    STATEMENT = 12
    ACCOUNT_LEAF = 16
    ACCOUNT_AUTHORITY = 17
    DERIVED_KEY = 18
    PAYMENT_KEY = 40
    PAYMENT_LEAF = 41
    PAYMENT_BRANCH = 42
    CHANGE = 96
    EPOCH_END = 97


def compute_hash(domain: Domain, data: bytes) -> bytes:
    return blake3(bytes([domain]) + data).digest()


def compute_padded_hash(domain: Domain, data: bytes) -> bytes:
    return compute_hash(domain, data + bytes(-(1 + len(data)) % 64))


def verify_path(root: bytes, leaf_count: int, leaves: dict[int, bytes], path: list[str]) -> None:
    """Check that each of `leaves` is at its index of the trie with `root`."""
    if not leaves or not all(type(index) is int and 0 <= index < leaf_count for index in leaves):
        raise ProofError(f"a proof must have leaves, with indexes below leaf_count {leaf_count}")
    level, siblings = dict(sorted(leaves.items())), Reader(bytes.fromhex("".join(path)))
    while leaf_count > 1:
        level[leaf_count], parents = bytes(HASH_BYTES), {}
        for index in level:
            if index < leaf_count and index // 2 not in parents:
                left = level.get(index & ~1) or siblings.read_hash()
                right = level.get(index | 1) or siblings.read_hash()
                parents[index // 2] = blake3(left + right, key=INNER_NODE_KEY).digest()
        level, leaf_count = parents, (leaf_count + 1) // 2
    siblings.check_end()
    if level[0] != root:
        raise ProofError(f"the Merkle path yields root {level[0].hex()}, expected {root.hex()}")


def encode_varint(value: int) -> bytes:
    if not 0 <= value < 1 << 64:
        raise ValueError(f"{value} is not an unsigned 64-bit integer")
    encoded = bytearray()
    while value >= 0x80:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes([*encoded, value])


def encode_list(elements: list[bytes]) -> bytes:
    return len(elements).to_bytes(4, "little") + b"".join(elements)


def encode_string(text: str) -> bytes:
    return len(text.encode()).to_bytes(4, "little") + text.encode()


class Reader:
    """Decodes untrusted bytes. Every failure is a `ProofError`."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.offset = 0

    def read_bytes(self, byte_count: int) -> bytes:
        self.offset += byte_count
        if self.offset > len(self.data):
            raise ProofError(f"the value has {len(self.data)} bytes, expected {self.offset}")
        return self.data[self.offset - byte_count : self.offset]

    def read_hash(self) -> bytes:
        return self.read_bytes(HASH_BYTES)

    def read_integer(self, byte_count: int) -> int:
        return int.from_bytes(self.read_bytes(byte_count), "little")

    def read_varint(self) -> int:
        value = 0
        for index, byte in enumerate(self.data[self.offset : self.offset + 10]):
            if (index > 0 and byte == 0) or (index == 9 and byte > 1):
                break
            value |= (byte & 0x7F) << 7 * index
            if byte < 0x80:
                self.offset += index + 1
                return value
        raise ProofError("a varint is truncated, padded or exceeds 64 bits")

    def read_varints(self) -> list[int]:
        return [self.read_varint() for _ in range(self.read_varint())]

    def check_end(self) -> None:
        if self.offset != len(self.data):
            raise ProofError(f"the value has {len(self.data) - self.offset} surplus bytes")
