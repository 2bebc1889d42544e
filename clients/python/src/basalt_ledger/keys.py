"""The signer interface, keys in memory, and the text form of public keys."""

import inspect
import json
from collections.abc import Awaitable, Sequence
from dataclasses import dataclass
from os import PathLike
from typing import Any, Protocol, Self

from . import _native
from ._native import redact_secret_keys

__all__ = [
    "AccountKey",
    "KeySet",
    "KeySetSigner",
    "ProvenPublicKey",
    "Signer",
    "SigningKey",
    "format_public_key",
    "parse_public_key",
    "prove_public_key",
    "redact_secret_keys",
]

Signatures = Sequence[bytes] | Awaitable[Sequence[bytes]]


class Signer(Protocol):
    """The Ed25519 key of an account, wherever it is stored."""

    @property
    def public_key(self) -> bytes:
        """The 32 bytes of the public key."""

    def sign_messages(self, messages: list[bytes]) -> Signatures:
        """Return the plain Ed25519 signature (RFC 8032) of each whole message, in order.

        It runs in the thread, greenlet or task that has called the client, and an exception ends
        that call. Only the asyncio calls accept a coroutine.
        """


class ProvenPublicKey(bytes):
    """A public key with the `proof` that its owner has the secret key, as a new key needs it."""

    proof: bytes
    is_ambiguous = False
    """Whether the key's file may itself hold a public key, and so no secret."""

    @classmethod
    def from_parts(cls, public_key: bytes, proof: bytes) -> Self:
        key = cls(public_key)
        key.proof = proof
        return key


class SigningKey:
    """A `Signer` whose key is in memory."""

    def __init__(self, seed: bytes) -> None:
        self._secret_key = _native.SecretKey(bytes(memoryview(seed)))
        self.public_key = ProvenPublicKey.from_parts(*self._secret_key.prove_public_key())

    @classmethod
    def from_file(cls, path: str | PathLike[str]) -> Self:
        """Read a file that `generate_file` or `basalt key generate` of any release wrote."""
        seed, is_ambiguous = _native.SecretKey.read_seed(path)
        key = cls(seed)
        key.public_key.is_ambiguous = is_ambiguous
        return key

    @classmethod
    def generate_file(cls, path: str | PathLike[str]) -> Self:
        """Create a random key and its file, which must not exist."""
        return cls(_native.SecretKey.generate_seed(path))

    @classmethod
    def from_test_seed(cls, seed: int, account_id: str) -> Self:
        """Derive the key of an account of the test network with `seed`."""
        return cls(_native.SecretKey.derive_test_seed(seed, account_id))

    @classmethod
    def from_test_registrar_seed(cls, seed: int) -> Self:
        """Derive the key of all registrar accounts of the test network with `seed`."""
        return cls(_native.SecretKey.derive_test_seed(seed, None))

    def sign_messages(self, messages: list[bytes]) -> Sequence[bytes]:
        return list(map(self._secret_key.sign_message, messages))


@dataclass(frozen=True)
class KeySet:
    """From 1 to 8 distinct `public_keys`, of which `threshold` sign."""

    threshold: int
    public_keys: Sequence[bytes]
    """A tuple in ascending order. New keys need their proofs of possession."""

    def __post_init__(self) -> None:
        object.__setattr__(self, "public_keys", tuple(sorted(self.public_keys)))
        for key in self.public_keys:
            _native.check_new_key(key, getattr(key, "is_ambiguous", False))
        _native.check_key_set(json.dumps(format_key_set(self)))


def format_key_set(keys: KeySet) -> dict[str, Any]:
    return {"threshold": keys.threshold, "public_keys": [key.hex() for key in keys.public_keys]}


def parse_key_set(fields: dict[str, Any] | None) -> KeySet | None:
    if fields is None:
        return None
    return KeySet(fields["threshold"], list(map(bytes.fromhex, fields["public_keys"])))


@dataclass(frozen=True)
class KeySetSigner:
    """Signs for an account with `keys`, with the first `signers` that reach the threshold."""

    keys: KeySet
    signers: Sequence[Signer]


AccountKey = Signer | KeySetSigner


def prove_public_key(signer: Signer) -> ProvenPublicKey:
    """Sign the proof of possession, for an opening, a rotation or `format_public_key`."""
    message = _native.build_possession_message(signer.public_key)
    [proof] = check_synchronous(signer.sign_messages([message]))
    return parse_public_key(_native.format_public_key(signer.public_key, proof))


def format_public_key(public_key: bytes) -> str:
    """Return the text of `basalt key show`, which includes the proof of possession."""
    if not isinstance(public_key, ProvenPublicKey):
        raise ValueError(
            "public_key has no proof of possession, expected SigningKey.public_key or the result "
            "of parse_public_key or prove_public_key"
        )
    return _native.format_public_key(public_key, public_key.proof)


def parse_public_key(text: str) -> ProvenPublicKey:
    """Parse the output of `basalt key show`. Digits alone are refused: they may be a secret key."""
    return ProvenPublicKey.from_parts(*_native.parse_public_key(text))


def get_signer_argument(key: Signer) -> _native.SecretKey | bytes:
    """Return the secret key if the extension can sign by itself, and otherwise the public key."""
    return key._secret_key if type(key) is SigningKey else key.public_key


def get_key_argument(
    key: AccountKey,
) -> _native.SecretKey | bytes | tuple[str, list[_native.SecretKey | bytes]]:
    if isinstance(key, KeySetSigner):
        return json.dumps(format_key_set(key.keys)), list(map(get_signer_argument, key.signers))
    return get_signer_argument(key)


def request_signatures(
    keys: Sequence[AccountKey], public_key: bytes, messages: list[bytes]
) -> Signatures:
    """Pass `messages` to the signer among `keys` that has `public_key`."""
    signers = [
        signer
        for key in keys
        for signer in (key.signers if isinstance(key, KeySetSigner) else [key])
    ]
    if len(signers) > 1:
        signers = [signer for signer in signers if signer.public_key == public_key]
    return signers[0].sign_messages(messages)


def check_synchronous(signatures: Signatures) -> list[bytes]:
    """Return the result of `Signer.sign_messages`, unless it must be awaited."""
    if inspect.isawaitable(signatures):
        if inspect.iscoroutine(signatures):
            signatures.close()
        raise TypeError("sign_messages returned an awaitable, which only asyncio calls accept")
    return list(signatures)
