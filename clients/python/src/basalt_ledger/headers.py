"""Shard summaries and chunk headers, verified from a finalized block."""

from dataclasses import dataclass
from typing import Self

from .commits import BlockHeader, CommitVerifier
from .encoding import HASH_BYTES, Domain, Json, Reader, compute_hash, verify_path
from .errors import ProofError
from .payment_set import PaymentSet

# Set in the account count of a summary that ends with a payment set.
PAYMENTS_FLAG = 1 << 31


@dataclass(frozen=True)
class ShardSummary:
    """A shard as of a finalized `block`."""

    block: BlockHeader
    state_root: bytes
    account_count: int
    last_chunk: tuple[int, bytes]
    payments: PaymentSet


@dataclass(frozen=True)
class PartialBatch:
    """The batch that a chunk has applied through the credit with `last_key`."""

    execution_height: int
    source: int
    last_key: tuple[int, int]
    """An account number and a currency index."""

    @classmethod
    def from_reader(cls, reader: Reader) -> Self:
        execution_height, source, _destination = (reader.read_varint() for _ in range(3))
        _credit_count = reader.read_integer(2)
        return cls(execution_height, source, (reader.read_varint(), reader.read_varint()))


@dataclass(frozen=True)
class ChunkHeader:
    """The fields of a chunk header that a client needs. A pointer is a height and a hash."""

    height: int
    """The height of the block in which the chunk became final."""
    execution_height: int
    shard: int
    previous: tuple[int, bytes]
    body_hash: bytes
    transaction_count: int
    outcomes_root: bytes
    applied_ages: list[int]
    credited_sources: int
    """The bitmap of the shards whose credits of this same height the chunk has applied."""
    partial_batch: PartialBatch | None
    chunk_hash: bytes

    @classmethod
    def from_reader(cls, reader: Reader) -> Self:
        version, height = 1, reader.read_varint()
        if height == 0:
            version, height = reader.read_integer(2), reader.read_varint()
        shard, _parent_hash = reader.read_varint(), reader.read_hash()
        previous = (reader.read_varint(), reader.read_hash())
        _state_root, _account_count = reader.read_hash(), reader.read_varint()
        body_hash, transaction_count = reader.read_hash(), reader.read_varint()
        outcomes_root, _receipts_root = reader.read_hash(), reader.read_hash()
        _credit_counts, _credit_demands, applied_ages = (reader.read_varints() for _ in range(3))
        credited_sources = 0
        if version > 1:
            PaymentSet.from_reader(reader)
            if reader.read_integer(1):
                credited_sources = reader.read_integer(reader.read_integer(4))
                reader.read_bytes(3 * HASH_BYTES)
        delay_blocks = reader.read_integer(1) if version > 2 else 0
        has_partial_batch = version > 2 and reader.read_integer(1)
        partial_batch = PartialBatch.from_reader(reader) if has_partial_batch else None
        for _unknown_recipient in range(reader.read_integer(4) if version > 3 else 0):
            reader.read_varint()
        return cls(
            height,
            height - delay_blocks,
            shard,
            previous,
            body_hash,
            transaction_count,
            outcomes_root,
            applied_ages,
            credited_sources,
            partial_batch,
            compute_hash(Domain.CHUNK_HEADER, reader.data[: reader.offset]),
        )

    def check_pointer(self, pointer: tuple[int, bytes]) -> None:
        if (self.height, self.chunk_hash) != pointer:
            raise ProofError(f"the chunk header of height {self.height} does not match its pointer")

    def covers_credit(self, source: "ChunkHeader", key: tuple[int, int]) -> bool:
        """Return whether this chunk or an earlier one of its shard has a credit from `source`.

        `key` is the credit's account number and currency index.
        """
        if (partial := self.partial_batch) and (partial.execution_height, partial.source) == (
            source.execution_height,
            source.shard,
        ):
            return key <= partial.last_key
        if self.credited_sources >> source.shard & 1:
            return self.execution_height >= source.execution_height
        age = self.applied_ages[source.shard]
        return age > 0 and self.execution_height - age >= source.execution_height


class HeaderVerifier(CommitVerifier):
    """Links summaries and chunk headers to a commit of more than two-thirds of stake."""

    def verify_shard(self, shard: int, proof: Json) -> ShardSummary:
        block = self._verify_block(proof)
        reader = Reader(bytes.fromhex(proof["summary"]))
        leaf = compute_hash(Domain.SHARD_SUMMARY, reader.data)
        verify_path(block.shards_root, self._genesis.shard_count, {shard: leaf}, proof["path"])
        state_root, account_count = reader.read_hash(), reader.read_integer(4)
        last_chunk = (reader.read_varint(), reader.read_hash())
        payments = PaymentSet.from_reader(reader) if account_count & PAYMENTS_FLAG else PaymentSet()
        return ShardSummary(block, state_root, account_count & ~PAYMENTS_FLAG, last_chunk, payments)

    def _verify_chunk(self, proof: Json) -> tuple[ChunkHeader, BlockHeader]:
        chunk = ChunkHeader.from_reader(reader := Reader(bytes.fromhex(proof["chunk_header"])))
        reader.check_end()
        summary = self.verify_shard(chunk.shard, proof["shard"])
        chunk.check_pointer(summary.last_chunk)
        return chunk, summary.block
