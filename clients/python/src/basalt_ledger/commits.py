"""Block headers with their commits, and the epochs whose validators sign them."""

from bisect import bisect_left
from copy import deepcopy
from dataclasses import dataclass
from functools import lru_cache
from typing import Self

from .encoding import HASH_BYTES, Domain, Json, Reader, compute_hash, encode_varint
from .errors import ProofError
from .genesis import Genesis
from .validators import SIGNATURE_BYTES, ValidatorSet

HEADER_DOMAINS = {
    1: Domain.BLOCK_HEADER_V1,
    2: Domain.BLOCK_HEADER_V2,
    3: Domain.BLOCK_HEADER_V3,
    4: Domain.BLOCK_HEADER_V4,
}
# Twice the debit and credit blocks of one look-up.
MAX_CACHED_COMMITS = 16_384
MAX_LINKED_HASHES = 65_536
ZERO_HASH = bytes(HASH_BYTES)


def compute_skip_height(height: int) -> int:
    """Return `height` minus the last term of its greedy decomposition into terms `2**k - 1`."""
    remainder = height
    while (term := (1 << (remainder + 1).bit_length() - 1) - 1) != remainder:
        remainder -= term
    return height - term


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
    parent_hash: bytes = b""
    skip_hash: bytes = ZERO_HASH

    @classmethod
    def from_reader(cls, reader: Reader) -> Self:
        version, epoch = reader.read_integer(2), reader.read_integer(4)
        if version not in HEADER_DOMAINS:
            raise ProofError(f"the header has version {version}, which this SDK does not support")
        height, parent_hash = reader.read_varint(), reader.read_hash()
        timestamp_ms, _proposer = reader.read_integer(8), reader.read_varint()
        _body_hash, shards_root, chain_state_hash = (reader.read_hash() for _ in range(3))
        skip_hash = reader.read_hash() if version >= 3 else ZERO_HASH
        block_hash = compute_hash(HEADER_DOMAINS[version], reader.data[: reader.offset])
        hashes = (chain_state_hash, block_hash, parent_hash, skip_hash)
        return cls(height, timestamp_ms, version, shards_root, epoch, *hashes)


def split_finalized_header(encoded: str) -> tuple[bytes, bytes]:
    """Split the hexadecimal concatenation of a header and its commit."""
    reader = Reader(bytes.fromhex(encoded))
    BlockHeader.from_reader(reader)
    return reader.data[: reader.offset], reader.data[reader.offset :]


class UnknownEpochError(ProofError):
    """The header may be valid: the verifier needs the proofs through `epoch`."""

    def __init__(self, epoch: int, latest_epoch: int) -> None:
        super().__init__(f"the header has epoch {epoch}, above the latest known {latest_epoch}")
        self.epoch = epoch


class RetiredKeysError(ProofError):
    """The header may be authentic: the verifier needs a descendant that links to `height`."""

    def __init__(self, height: int) -> None:
        super().__init__(
            f"no block of current validators links to block {height}, "
            "so retired keys could have forged it"
        )
        self.height = height


class CommitVerifier:
    """Checks that a header is final, even if the keys that have left the set have leaked.

    A commit proves that only in the latest known epoch. A header of an ended epoch also needs a
    hash link from a descendant, which is linked itself or signed by over a third of the latest
    stake. One of those signers is honest, and precommits only a block whose ancestors are final.
    """

    def __init__(self, genesis: Genesis) -> None:
        self._genesis = genesis
        self._sets = [ValidatorSet(0, 0, genesis.consensus_keys, genesis.stakes)]
        self._last_headers: list[BlockHeader] = []
        self._linked_hashes: dict[int, bytes] = {}
        self._conflicting_epoch: int | None = None
        self._verify_cached_commit = lru_cache(MAX_CACHED_COMMITS)(self._verify_encoded_commit)
        self.latest_header = BlockHeader()
        """The highest header that this verifier has accepted."""
        self.branch_headers: list[BlockHeader] = []
        """Unless it is empty, this gets each new `latest_header`, which replaces its parent. A
        chain that has all of them has every header that was accepted since the first."""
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
        self.epoch_proofs.append(reader.data.hex())
        self._verify_cached_commit.cache_clear()
        self._linked_hashes.clear()
        return epoch

    def check_conflict(self) -> None:
        """Fail if validators have signed two different ends of one epoch."""
        if self._conflicting_epoch:
            raise ProofError(
                f"nodes gave two valid proofs of epoch {self._conflicting_epoch}, so retired keys "
                "have forged one; get genesis.epochs.json from the network's operator"
            )

    def copy_verifier(self) -> Self:
        """Return a verifier with the same epochs and no links."""
        # The trusted hashes are many and never change, so the copy shares them.
        hashes = self._genesis.trusted_hashes
        verifier = type(self)(deepcopy(self._genesis, {id(hashes): hashes}))
        for proof in self.epoch_proofs:
            verifier.add_epoch(proof)
        return verifier

    def verify_descendant(self, header: bytes, commit: bytes) -> BlockHeader:
        """Check that the ancestors of `header` are final, and link the two that it names."""
        descendant, has_honest_signer = self._verify_cached_commit(header, commit)
        if not has_honest_signer:
            self._check_link(descendant)
        self._link_ancestors(descendant)
        return descendant

    def follow_link(self, header: BlockHeader) -> None:
        """Like `verify_descendant`, for a `header` that is linked and so needs no commit."""
        self._check_link(header)
        self._link_ancestors(header)

    def _link_ancestors(self, descendant: BlockHeader) -> None:
        if len(self._linked_hashes) >= MAX_LINKED_HASHES:
            self._linked_hashes.clear()
        self._linked_hashes[descendant.height - 1] = descendant.parent_hash
        if descendant.skip_hash != ZERO_HASH:
            self._linked_hashes[compute_skip_height(descendant.height)] = descendant.skip_hash

    def _link_legacy_header(self, proof: Json) -> None:
        """Link a header that precedes version 3, if over a third of the latest stake has signed it.

        This is only for receipts that earlier releases saved, which have no descendants and whose
        history may be deleted. It shows an honest precommit, which is weaker than finality.
        """
        header, has_honest_signer = self._verify_cached_commit(
            bytes.fromhex(proof["header"]), bytes.fromhex(proof["commit"])
        )
        if header.version < 3 and has_honest_signer:
            self._linked_hashes.setdefault(header.height, header.block_hash)

    def find_next_link(self, height: int) -> int:
        """Return the lowest linked height from `height` on, or else one of the latest epoch."""
        if height in self._linked_hashes:
            return height
        linked_heights = [linked for linked in self._linked_hashes if linked >= height]
        if trusted := self._find_next_trusted_block(height):
            linked_heights.append(trusted[0])
        return min(linked_heights, default=max(self._sets[-1].first_height, height + 1))

    def _find_next_trusted_block(self, min_height: int) -> tuple[int, bytes] | None:
        """Return the height and the hash of the lowest trusted block from `min_height` on."""
        blocks = self._genesis.trusted_hashes
        index = bisect_left(blocks, (min_height, b""))
        return blocks[index] if index < len(blocks) else None

    def _check_link(self, header: BlockHeader) -> None:
        height = header.height
        trusted = self._find_next_trusted_block(height)
        expected = (
            trusted[1] if trusted and trusted[0] == height else self._linked_hashes.get(height)
        )
        if expected is None:
            raise RetiredKeysError(height)
        if header.block_hash != expected:
            raise ProofError("the block hash differs from the proved value")

    def verify_header(self, proof: Json) -> int:
        """Return the height of `proof["header"]`, which `proof["commit"]` must finalize."""
        return self._verify_block(proof).height

    def _verify_block(self, proof: Json) -> BlockHeader:
        self.check_conflict()
        header, _ = self._verify_cached_commit(
            bytes.fromhex(proof["header"]), bytes.fromhex(proof["commit"])
        )
        if header.epoch < self._sets[-1].epoch:
            self._check_link(header)
        if (headers := self.branch_headers) and headers[-1].height < header.height:
            if headers[-1].block_hash == header.parent_hash:
                headers.pop()
            headers.append(header)
        self.latest_header = max(self.latest_header, header)
        return header

    def _verify_encoded_commit(
        self, encoded_header: bytes, commit: bytes
    ) -> tuple[BlockHeader, bool]:
        """Return the header, and whether its signers hold over a third of the latest stake."""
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
        return header, latest.has_honest_signer({validators.keys[index] for index in signers})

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
