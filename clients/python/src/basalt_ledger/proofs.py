"""Verification of commits and Merkle proofs. Results are decoded from the proved bytes alone."""

from dataclasses import dataclass, field
from functools import lru_cache, partial
from itertools import zip_longest
from typing import Any, Literal, Self

from py_arkworks_bls12381 import GT, G1Point, G2Point

from .encoding import Domain, Reader, compute_hash, compute_padded_hash, encode_varint, verify_path
from .errors import ProofError
from .genesis import Genesis
from .transactions import format_account_id, format_transaction_id, parse_account_id

Json = dict[str, Any]

SIGNATURE_SUITE = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
HEADER_DOMAINS = {1: Domain.BLOCK_HEADER_V1, 2: Domain.BLOCK_HEADER}
NONCE_MODULUS = 1 << 32
DECLINE_REASONS = ("insufficient_funds", "unknown_recipient", "shard_full")


@dataclass(frozen=True)
class ShardSummary:
    """A shard as of the finalized block at `height`."""

    height: int
    state_root: bytes
    account_count: int
    last_chunk: tuple[int, bytes]


@dataclass(frozen=True)
class Account:
    """An account as of the finalized block at `height`. Balances are in minor units."""

    height: int
    public_key: bytes
    balances: dict[str, int]
    used_nonces: list[range]
    shard_summary: ShardSummary
    nonce_floor: int
    """No lower nonce is usable after `height`, because it is used or its gap has closed."""

    def find_usable_nonce(self, residue: int) -> int:
        """Return the lowest nonce that is usable after `height` and is `residue` modulo 2^32.

        An operation executes at most once if every process signs it with this nonce, and only
        after checking that it has not executed through `height`.
        """
        nonce = self.nonce_floor + (residue - self.nonce_floor) % NONCE_MODULUS
        for nonces in self.used_nonces:
            while nonce in nonces:
                nonce += NONCE_MODULUS
        return nonce


@dataclass(frozen=True)
class Receipt:
    """The proved outcome of a transaction."""

    id: str
    state: Literal["debited", "credited", "applied", "declined"]
    debit_height: int
    credit_height: int | None = None
    decline_reason: str | None = None
    opened_account: str | None = None
    debit_chunk_hash: bytes = field(default=b"", compare=False, repr=False)


@dataclass(frozen=True)
class ChunkHeader:
    """The fields of a chunk header that a client needs. A pointer is a height and a hash."""

    pointer: tuple[int, bytes]
    previous: tuple[int, bytes]
    body_hash: bytes
    transaction_count: int
    outcomes_root: bytes
    applied_ages: list[int]

    @classmethod
    def from_reader(cls, reader: Reader, expected_pointer: tuple[int, bytes]) -> Self:
        height, _shard, _parent_hash = (
            reader.read_varint(),
            reader.read_varint(),
            reader.read_hash(),
        )
        previous = (reader.read_varint(), reader.read_hash())
        _state_root, _account_count = reader.read_hash(), reader.read_varint()
        body_hash, transaction_count = reader.read_hash(), reader.read_varint()
        outcomes_root, _receipts_root = reader.read_hash(), reader.read_hash()
        _credit_counts, _credit_demands, applied_ages = (reader.read_varints() for _ in range(3))
        pointer = (height, compute_hash(Domain.CHUNK_HEADER, reader.data[: reader.offset]))
        if pointer != expected_pointer:
            raise ProofError(f"the chunk header of height {height} does not match its pointer")
        return cls(pointer, previous, body_hash, transaction_count, outcomes_root, applied_ages)


class ProofVerifier:
    """Checks the `proof` fields of API responses against a genesis."""

    def __init__(self, genesis: Genesis) -> None:
        self._genesis = genesis
        # The genesis is trusted, and its keys were checked with their proofs of possession.
        self._keys = [
            G2Point.from_compressed_bytes_unchecked(key) for key in genesis.consensus_keys
        ]
        self._verify_cached_commit = lru_cache(maxsize=256)(self._verify_commit)

    def verify_header(self, proof: Json) -> int:
        """Return the height of `proof["header"]`, which `proof["commit"]` must finalize."""
        return self._verify_cached_commit(
            bytes.fromhex(proof["header"]), bytes.fromhex(proof["commit"])
        )

    def verify_shard(self, shard: int, proof: Json) -> ShardSummary:
        height = self.verify_header(proof)
        shards_root = bytes.fromhex(proof["header"])[-64:-32]
        reader = Reader(bytes.fromhex(proof["summary"]))
        leaf = compute_hash(Domain.SHARD_SUMMARY, reader.data)
        verify_path(shards_root, self._genesis.shard_count, shard, leaf, proof["path"])
        state_root, account_count = reader.read_hash(), reader.read_integer(4)
        last_chunk = (reader.read_varint(), reader.read_hash())
        return ShardSummary(height, state_root, account_count, last_chunk)

    def verify_account(self, account_id: str, proof: Json) -> Account:
        index, shard = divmod(parse_account_id(account_id), self._genesis.shard_count)
        summary = self.verify_shard(shard, proof["shard"])
        reader = Reader(bytes.fromhex(proof["account"]))
        public_key, used_nonces = reader.read_bytes(32), [range(reader.read_varint())]
        nonce_floor, gap_height = used_nonces[0].stop, 0
        for _ in range(reader.read_varint()):
            start = used_nonces[-1].stop + reader.read_varint()
            used_nonces.append(range(start, start + reader.read_varint()))
            gap_height += reader.read_varint()
            if gap_height + self._genesis.max_expiry_blocks <= summary.height:
                nonce_floor = used_nonces[-1].stop
        authority, encoded_balances = reader.data[: reader.offset], reader.data[reader.offset :]
        amounts = reader.read_varints()
        reader.check_end()
        authority_hash = compute_padded_hash(Domain.ACCOUNT_AUTHORITY, authority)
        leaf = compute_padded_hash(Domain.ACCOUNT_LEAF, authority_hash + encoded_balances)
        verify_path(summary.state_root, summary.account_count, index, leaf, proof["path"])
        balances = {
            code: amount or 0 for code, amount in zip_longest(self._genesis.currency_codes, amounts)
        }
        return Account(summary.height, public_key, balances, used_nonces, summary, nonce_floor)

    def verify_unopened_account(self, account_id: str, proof: Json) -> int:
        """Return the height at which `proof` shows that the account does not exist."""
        index, shard = divmod(parse_account_id(account_id), self._genesis.shard_count)
        summary = self.verify_shard(shard, proof)
        if index < summary.account_count:
            raise ProofError(f"account {account_id} exists at height {summary.height}")
        return summary.height

    def verify_transaction(self, transaction_id: str, proof: Json) -> Receipt:
        transaction = Reader(bytes.fromhex(proof["transaction"]))
        sender, _nonce, expiry_height, operation_tag = (transaction.read_varint() for _ in range(4))
        digest = compute_hash(Domain.TRANSACTION, self._genesis.chain_id + transaction.data)
        proved_id = format_transaction_id(expiry_height, sender, digest)
        if transaction_id.lower() not in (proved_id, proved_id[:-8]):
            raise ProofError(f"the proof is not about transaction {transaction_id}")
        source = sender % self._genesis.shard_count
        debit = self._verify_chunk(source, proof["debit"])
        outcome = Reader(bytes.fromhex(proof["outcome"]))
        leaf = compute_hash(Domain.OUTCOME, digest + outcome.data)
        verify_path(
            debit.outcomes_root, debit.transaction_count, proof["index"], leaf, proof["path"]
        )

        height, outcome_tag = debit.pointer[0], outcome.read_integer(1)
        build_receipt = partial(Receipt, transaction_id, debit_chunk_hash=debit.pointer[1])
        if outcome_tag == 2:
            reason = DECLINE_REASONS[outcome.read_integer(1)]
            return build_receipt("declined", height, decline_reason=reason)
        if operation_tag != 0:
            account = format_account_id(outcome.read_varint()) if outcome_tag == 1 else None
            return build_receipt("applied", height, opened_account=account)
        destination = transaction.read_varint() % self._genesis.shard_count
        if destination == source:
            return build_receipt("credited", height, height)
        if "credit" not in proof:
            return build_receipt("debited", height)
        credit = self._verify_chunk(destination, proof["credit"])
        credit_height, age = credit.pointer[0], credit.applied_ages[source]
        if age == 0 or credit_height - age < height:
            raise ProofError(f"the chunk at height {credit_height} does not cover height {height}")
        return build_receipt("credited", height, credit_height)

    def _verify_chunk(self, shard: int, proof: Json) -> ChunkHeader:
        pointer = self.verify_shard(shard, proof["shard"]).last_chunk
        return ChunkHeader.from_reader(Reader(bytes.fromhex(proof["chunk_header"])), pointer)

    def _verify_commit(self, header: bytes, commit: bytes) -> int:
        version = Reader(header).read_integer(2)
        if version not in HEADER_DOMAINS:
            raise ProofError(f"the header has version {version}, which this SDK does not support")
        height = Reader(header[6:]).read_varint()
        reader = Reader(commit)
        round_number = reader.read_varint()
        bitmap, signature = reader.read_integer(reader.read_integer(4)), reader.read_bytes(48)
        if bitmap >> len(self._keys):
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
        return height
