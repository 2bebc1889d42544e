"""The canonical encoding, hashes and Merkle paths of docs/ledger.md."""

import re
from enum import IntEnum

from blake3 import blake3

from .errors import ProofError

HASH_BYTES = 32
VARINT_PATTERN = re.compile(rb"[\x80-\xff]{0,9}[\x00-\x7f]")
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
    BLOCK_HEADER = 32
    STATEMENT = 12
    ACCOUNT_LEAF = 16
    ACCOUNT_AUTHORITY = 17
    DERIVED_KEY = 18


def compute_hash(domain: Domain, data: bytes) -> bytes:
    return blake3(bytes([domain]) + data).digest()


def compute_padded_hash(domain: Domain, data: bytes) -> bytes:
    return compute_hash(domain, data + bytes(-(1 + len(data)) % 64))


def verify_path(root: bytes, leaf_count: int, index: int, leaf: bytes, path: list[str]) -> None:
    """Check that `leaf` is at `index` of the trie with `root`."""
    if not 0 <= index < leaf_count:
        raise ProofError(f"index {index} must be below leaf_count {leaf_count}")
    node, siblings = leaf, Reader(bytes.fromhex("".join(path)))
    while leaf_count > 1:
        sibling = siblings.read_hash() if index ^ 1 < leaf_count else bytes(HASH_BYTES)
        node = blake3(sibling + node if index & 1 else node + sibling, key=INNER_NODE_KEY).digest()
        index, leaf_count = index // 2, (leaf_count + 1) // 2
    siblings.check_end()
    if node != root:
        raise ProofError(f"the Merkle path yields root {node.hex()}, expected {root.hex()}")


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
        for shift in range(0, 64, 7):
            byte = self.read_integer(1)
            if (shift > 0 and byte == 0) or (shift == 63 and byte > 1):
                break
            value |= (byte & 0x7F) << shift
            if byte < 0x80:
                return value
        raise ProofError("a varint is padded or exceeds 64 bits")

    def skip_varints(self, varint_count: int) -> None:
        for _ in range(varint_count):
            if not (match := VARINT_PATTERN.match(self.data, self.offset)):
                raise ProofError(f"there is no varint at offset {self.offset}")
            self.offset = match.end()

    def read_varints(self) -> list[int]:
        return [self.read_varint() for _ in range(self.read_varint())]

    def check_end(self) -> None:
        if self.offset != len(self.data):
            raise ProofError(f"the value has {len(self.data) - self.offset} surplus bytes")
