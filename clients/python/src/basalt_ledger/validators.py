"""The validators of one epoch, and the change that yields the next."""

from dataclasses import dataclass
from enum import IntEnum
from functools import lru_cache

from py_arkworks_bls12381 import GT, G1Point, G2Point

from .encoding import Reader
from .errors import ProofError
from .genesis import AddedCurrency

SIGNATURE_SUITE = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
CONSENSUS_KEY_BYTES = 96
SIGNATURE_BYTES = 48
NETWORK_KEY_BYTES = 32
MAX_CACHED_KEYS = 16_384


class Edit(IntEnum):
    """The first byte of an encoded edit."""

    ADD_VALIDATOR = 0
    REMOVE_VALIDATOR = 1
    SET_STAKE = 2
    SET_REGION = 3
    ROTATE_KEYS = 4
    ACTIVATE_VERSION = 5
    ADD_CURRENCY = 6


@lru_cache(maxsize=MAX_CACHED_KEYS)
def _decode_key(key: bytes) -> G2Point:
    # The genesis is trusted, and the chain has verified the keys of each change.
    return G2Point.from_compressed_bytes_unchecked(key)


def _read_consensus_key(reader: Reader) -> bytes:
    """Skip the proof of possession, which the signers of the change have verified."""
    key = reader.read_bytes(CONSENSUS_KEY_BYTES)
    reader.read_bytes(SIGNATURE_BYTES + NETWORK_KEY_BYTES)
    return key


@dataclass(frozen=True)
class ValidatorSet:
    """The validators that sign from `first_height` on. Lists are indexed by validator id."""

    epoch: int
    first_height: int
    keys: list[bytes]
    stakes: list[int]
    retired: frozenset[int] = frozenset()
    new_currencies: tuple[AddedCurrency, ...] = ()
    """The currencies that the change to this epoch adds."""

    def verify_quorum(self, digest: bytes, bitmap: int, signature: bytes) -> list[int]:
        """Check that over two-thirds of stake signed `digest`, and return the signers."""
        signers = [index for index in range(len(self.keys)) if bitmap >> index & 1]
        if bitmap >> len(self.keys) or not self.retired.isdisjoint(signers):
            raise ProofError("the commit names an unknown or removed validator")
        signed_stake, total_stake = sum(self.stakes[index] for index in signers), sum(self.stakes)
        if 3 * signed_stake <= 2 * total_stake:
            raise ProofError(f"signed_stake {signed_stake} must exceed 2/3 of {total_stake}")
        aggregate_key = sum(
            (_decode_key(self.keys[index]) for index in signers), G2Point.identity()
        )
        try:
            signature_point = G1Point.from_compressed_bytes(signature)
        except ValueError as error:
            raise ProofError("the commit's signature is not a point of G1") from error
        message_point = G1Point.hash_to_curve(digest, SIGNATURE_SUITE)
        if not GT.pairing_check([signature_point, -message_point], [G2Point(), aggregate_key]):
            raise ProofError("the commit has an invalid signature")
        return signers

    def has_honest_signer(self, signer_keys: set[bytes]) -> bool:
        """Return whether `signer_keys` hold over a third of this set's stake."""
        members = zip(self.keys, self.stakes, strict=True)
        return 3 * sum(stake for key, stake in members if key in signer_keys) > sum(self.stakes)

    def apply_change(self, change: bytes, first_height: int) -> "ValidatorSet":
        """Return the set that the encoded `change` yields. A commit must vouch for it."""
        reader, keys, stakes = Reader(change), list(self.keys), list(self.stakes)
        epoch, _expiry_height, retired = reader.read_integer(4), reader.read_varint(), self.retired
        if epoch != self.epoch + 1:
            raise ProofError(f"the change starts epoch {epoch}, expected {self.epoch + 1}")
        currencies = []
        for _ in range(reader.read_integer(4)):
            edit = reader.read_integer(1)
            if edit == Edit.ADD_VALIDATOR:
                keys.append(_read_consensus_key(reader))
                stakes.append(0)
                reader.read_bytes(reader.read_integer(4))
                continue
            if edit == Edit.ACTIVATE_VERSION:
                _version, _is_forced = reader.read_integer(2), reader.read_integer(1)
                continue
            if edit == Edit.ADD_CURRENCY:
                code = reader.read_bytes(reader.read_integer(4)).decode()
                fields = reader.read_integer(1), reader.read_varint(), reader.read_varint()
                currencies.append(AddedCurrency(code, *fields, first_height))
                continue
            index = reader.read_varint()
            if index >= len(self.keys) or index in retired:
                raise ProofError(f"the change names validator {index}, which does not exist")
            if edit == Edit.REMOVE_VALIDATOR:
                stakes[index], retired = 0, retired | {index}
            elif edit == Edit.SET_STAKE:
                stakes[index] = reader.read_integer(8)
            elif edit == Edit.SET_REGION:
                reader.read_bytes(reader.read_integer(4))
            elif edit == Edit.ROTATE_KEYS:
                keys[index] = _read_consensus_key(reader)
            else:
                raise ProofError(f"the change has edit {edit}, which this SDK does not support")
        reader.check_end()
        return ValidatorSet(epoch, first_height, keys, stakes, retired, tuple(currencies))
