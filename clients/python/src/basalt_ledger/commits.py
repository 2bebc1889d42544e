"""Block headers with their commits, and the epochs whose validators sign them."""

from dataclasses import dataclass
from functools import lru_cache
from typing import Self

from .encoding import Domain, Json, Reader, compute_hash, encode_varint
from .errors import ProofError
from .genesis import Genesis
from .validators import SIGNATURE_BYTES, ValidatorSet

HEADER_DOMAINS = {1: Domain.BLOCK_HEADER_V1, 2: Domain.BLOCK_HEADER_V2, 3: Domain.BLOCK_HEADER_V3}
MAX_TRUSTED_HEADERS = 65_536


@dataclass(frozen=True, order=True)
class BlockHeader:
    """The fields of a finalized block's header that a client needs."""

    height: int = 0
    timestamp_ms: int = 0
    version: int = 0
    shards_root: bytes = b""
    epoch: int = 0
    chain_state_hash: bytes = b""
    block_hash: bytes = b""

    @classmethod
    def from_reader(cls, reader: Reader) -> Self:
        version, epoch = reader.read_integer(2), reader.read_integer(4)
        if version not in HEADER_DOMAINS:
            raise ProofError(f"the header has version {version}, which this SDK does not support")
        height, _parent_hash = reader.read_varint(), reader.read_hash()
        timestamp_ms, _proposer = reader.read_integer(8), reader.read_varint()
        _body_hash, shards_root, chain_state_hash = (reader.read_hash() for _ in range(3))
        block_hash = compute_hash(HEADER_DOMAINS[version], reader.data[: reader.offset])
        return cls(height, timestamp_ms, version, shards_root, epoch, chain_state_hash, block_hash)


class UnknownEpochError(ProofError):
    """The header may be valid: the verifier needs the proofs through `epoch`."""

    def __init__(self, epoch: int, latest_epoch: int) -> None:
        super().__init__(f"the header has epoch {epoch}, above the latest known {latest_epoch}")
        self.epoch = epoch


class RetiredKeysError(ProofError):
    """The header may be authentic, but only nodes can confirm that."""

    def __init__(self, header: BlockHeader) -> None:
        super().__init__(
            f"the signers of block {header.height} hold at most a third of the current stake, "
            "so retired keys could have forged it"
        )
        self.header = header


class CommitVerifier:
    """Checks that more than two-thirds of the stake of a header's epoch have signed it."""

    def __init__(self, genesis: Genesis) -> None:
        self._genesis = genesis
        self._sets = [ValidatorSet(0, 0, genesis.consensus_keys, genesis.stakes)]
        self._last_headers: list[BlockHeader] = []
        self._trusted_hashes: set[bytes] = set()
        self._conflicting_epoch: int | None = None
        self._verify_cached_commit = lru_cache(maxsize=256)(self._verify_encoded_commit)
        self.latest_header = BlockHeader()
        """The highest header that this verifier has accepted."""
        self.epoch_proofs: list[str] = []
        """The proof of each known epoch after the first, in hexadecimal."""
        for proof in genesis.epoch_proofs:
            self.add_epoch(proof)

    def add_epoch(self, proof: str) -> int:
        """Verify the `proof` of an epoch whose predecessor is known, and return its number."""
        reader = Reader(bytes.fromhex(proof))
        header = BlockHeader.from_reader(reader)
        epoch = header.epoch + 1
        if header in self._last_headers:
            return epoch
        if epoch > len(self._sets):
            raise UnknownEpochError(header.epoch, len(self.epoch_proofs))
        validators = self._sets[header.epoch]
        self._verify_signers(validators, header, reader)
        state_hash, change = reader.read_hash(), reader.data[reader.offset :]
        change_hash = compute_hash(Domain.CHANGE, change)
        if compute_hash(Domain.EPOCH_END, state_hash + change_hash) != header.chain_state_hash:
            raise ProofError(f"the header of the proof of epoch {epoch} commits to another change")
        if header.height < validators.first_height:
            raise ProofError(f"height {header.height} precedes epoch {header.epoch}")
        next_validators = validators.apply_change(change, header.height + 1)
        if epoch <= len(self._genesis.epoch_proofs) and epoch < len(self._sets):
            raise ProofError(f"the proof of epoch {epoch} differs from the trusted one")
        if epoch < len(self._sets):
            self._conflicting_epoch = epoch
        self.check_conflict()
        for currency in next_validators.new_currencies:
            self._genesis.add_currency(currency)
        self._sets.append(next_validators)
        self._last_headers.append(header)
        self.epoch_proofs.append(proof)
        self._verify_cached_commit.cache_clear()
        return epoch

    def check_conflict(self) -> None:
        """Fail if validators have signed two different ends of one epoch."""
        if self._conflicting_epoch:
            raise ProofError(
                f"nodes gave two valid proofs of epoch {self._conflicting_epoch}, so retired keys "
                "have forged one; get genesis.epochs.json from the network's operator"
            )

    def trust_header(self, header: BlockHeader) -> None:
        """Record that `header` is authentic, although retired keys have signed it."""
        if len(self._trusted_hashes) >= MAX_TRUSTED_HEADERS:
            self._trusted_hashes.clear()
        self._trusted_hashes.add(header.block_hash)

    def verify_header(self, proof: Json) -> int:
        """Return the height of `proof["header"]`, which `proof["commit"]` must finalize."""
        return self._verify_block(proof).height

    def _verify_block(self, proof: Json) -> BlockHeader:
        self.check_conflict()
        header = self._verify_cached_commit(
            bytes.fromhex(proof["header"]), bytes.fromhex(proof["commit"])
        )
        self.latest_header = max(self.latest_header, header)
        return header

    def _verify_encoded_commit(self, encoded_header: bytes, commit: bytes) -> BlockHeader:
        header_reader, commit_reader = Reader(encoded_header), Reader(commit)
        header, latest = BlockHeader.from_reader(header_reader), self._sets[-1]
        header_reader.check_end()
        validators = next(item for item in self._sets[::-1] if item.first_height <= header.height)
        if header.epoch > latest.epoch and validators is latest:
            raise UnknownEpochError(header.epoch, latest.epoch)
        if header.epoch != validators.epoch:
            raise ProofError(
                f"the header has epoch {header.epoch}, "
                f"but its height {header.height} belongs to epoch {validators.epoch}"
            )
        signers = self._verify_signers(validators, header, commit_reader)
        commit_reader.check_end()
        is_trusted = header.block_hash in self._trusted_hashes
        if not is_trusted and not latest.has_honest_signer({validators.keys[i] for i in signers}):
            raise RetiredKeysError(header)
        return header

    def _verify_signers(
        self, validators: ValidatorSet, header: BlockHeader, commit: Reader
    ) -> list[int]:
        round_number, bitmap_length = commit.read_varint(), commit.read_integer(4)
        if bitmap_length > len(validators.keys):
            raise ProofError("the commit names an unknown validator")
        bitmap, signature = commit.read_integer(bitmap_length), commit.read_bytes(SIGNATURE_BYTES)
        position = encode_varint(header.height) + encode_varint(round_number)
        vote = b"\x00" + position + b"\x01" + header.block_hash
        digest = compute_hash(Domain.STATEMENT, self._genesis.chain_id + vote)
        return validators.verify_quorum(digest, bitmap, signature)
