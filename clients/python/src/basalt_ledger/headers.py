"""Block headers, shard summaries and chunk headers, verified from the genesis."""

from dataclasses import dataclass
from functools import lru_cache
from typing import Self

from py_arkworks_bls12381 import GT, G1Point, G2Point

from .encoding import HASH_BYTES, Domain, Json, Reader, compute_hash, encode_varint, verify_path
from .errors import ProofError
from .genesis import Genesis
from .payment_set import PaymentSet

SIGNATURE_SUITE = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
HEADER_DOMAINS = {1: Domain.BLOCK_HEADER_V1, 2: Domain.BLOCK_HEADER_V2, 3: Domain.BLOCK_HEADER_V3}
# Set in the account count of a summary that ends with a payment set.
PAYMENTS_FLAG = 1 << 31


@dataclass(frozen=True, order=True)
class BlockHeader:
    """The fields of a finalized block's header that a client needs."""

    height: int = 0
    timestamp_ms: int = 0
    version: int = 0
    shards_root: bytes = b""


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


class HeaderVerifier:
    """Links headers and summaries to a commit of more than two-thirds of stake."""

    def __init__(self, genesis: Genesis) -> None:
        self._genesis = genesis
        # The genesis is trusted, and its keys were checked with their proofs of possession.
        self._keys = [
            G2Point.from_compressed_bytes_unchecked(key) for key in genesis.consensus_keys
        ]
        self._verify_cached_commit = lru_cache(maxsize=256)(self._verify_commit)
        self.latest_header = BlockHeader()
        """The highest header that this verifier has accepted."""

    def verify_header(self, proof: Json) -> int:
        """Return the height of `proof["header"]`, which `proof["commit"]` must finalize."""
        return self._verify_block(proof).height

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
        chunk = ChunkHeader.from_reader(Reader(bytes.fromhex(proof["chunk_header"])))
        summary = self.verify_shard(chunk.shard, proof["shard"])
        chunk.check_pointer(summary.last_chunk)
        return chunk, summary.block

    def _verify_block(self, proof: Json) -> BlockHeader:
        header = self._verify_cached_commit(
            bytes.fromhex(proof["header"]), bytes.fromhex(proof["commit"])
        )
        self.latest_header = max(self.latest_header, header)
        return header

    def _verify_commit(self, header: bytes, commit: bytes) -> BlockHeader:
        reader = Reader(header)
        version, _epoch = reader.read_integer(2), reader.read_integer(4)
        if version not in HEADER_DOMAINS:
            raise ProofError(f"the header has version {version}, which this SDK does not support")
        height, _parent_hash = reader.read_varint(), reader.read_hash()
        timestamp_ms, _proposer = reader.read_integer(8), reader.read_varint()
        _body_hash, shards_root = reader.read_hash(), reader.read_hash()
        reader = Reader(commit)
        round_number = reader.read_varint()
        bitmap_length = reader.read_integer(4)
        bitmap, signature = reader.read_integer(bitmap_length), reader.read_bytes(48)
        reader.check_end()
        if bitmap >> len(self._keys) or bitmap_length > len(self._keys):
            raise ProofError("the commit names an unknown validator")
        signers = [index for index in range(len(self._keys)) if bitmap >> index & 1]
        signed_stake = sum(self._genesis.stakes[index] for index in signers)
        total_stake = sum(self._genesis.stakes)
        if 3 * signed_stake <= 2 * total_stake:
            raise ProofError(f"signed_stake {signed_stake} must exceed 2/3 of {total_stake}")
        precommit = b"\x01" + compute_hash(HEADER_DOMAINS[version], header)
        vote = b"\x00" + encode_varint(height) + encode_varint(round_number) + precommit
        digest = compute_hash(Domain.STATEMENT, self._genesis.chain_id + vote)
        aggregate_key = sum((self._keys[index] for index in signers), G2Point.identity())
        try:
            signature_point = G1Point.from_compressed_bytes(signature)
        except ValueError as error:
            raise ProofError("the commit's signature is not a point of G1") from error
        message_point = G1Point.hash_to_curve(digest, SIGNATURE_SUITE)
        if not GT.pairing_check([signature_point, -message_point], [G2Point(), aggregate_key]):
            raise ProofError(f"the commit of height {height} has an invalid signature")
        return BlockHeader(height, timestamp_ms, version, shards_root)
