"""The genesis: the only input that a client trusts."""

import json
import re
import struct
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self
from uuid import UUID

from .encoding import Domain, compute_hash, encode_list, encode_string, encode_varint
from .keys import quote_input, read_file
from .payment_ids import get_created_ms
from .transactions import format_account_id, parse_account_id

GENESIS_VERSIONS = (1, 2, 3, 4)
EPOCHS_FILE_VERSION = 1
VERSION_1_PAYMENT_ID_WINDOW_MS = 3_600_000


@dataclass(frozen=True)
class AddedCurrency:
    """A currency that exists from `first_height` on. `treasury` is an account number."""

    code: str
    decimals: int
    supply: int
    treasury: int
    first_height: int


class Genesis:
    """The definition of a chain."""

    def __init__(
        self,
        document: dict[str, Any],
        epoch_proofs: Sequence[str] = (),
        block_hashes: Mapping[str, str] | None = None,
    ) -> None:
        self.trusted_hashes = sorted(
            (int(height), bytes.fromhex(digits)) for height, digits in (block_hashes or {}).items()
        )
        """Heights and hashes of final blocks before version 3, in ascending order."""
        self.epoch_proofs = list(epoch_proofs)
        """The trusted proofs of later validator sets, in hexadecimal."""
        if document["version"] not in GENESIS_VERSIONS:
            raise ValueError(f"version is {document['version']}, expected 1 to 4")
        self.version: int = document["version"]
        self.chain_id = compute_hash(Domain.GENESIS, _encode_genesis(document))
        self.shard_count = len(document["shards"])
        self._account_counts: list[int] = [shard["account_count"] for shard in document["shards"]]
        self.state_roots = [bytes.fromhex(shard["state_root"]) for shard in document["shards"]]
        self.block_interval_ms: int = document["parameters"]["block_interval_ms"]
        self.max_expiry_blocks: int = document["parameters"]["max_expiry_blocks"]
        self.payment_id_window_ms: int = (
            document["parameters"]["payment_id_window_ms"]
            if document["version"] >= 2
            else VERSION_1_PAYMENT_ID_WINDOW_MS
        )
        self.currency_codes: list[str] = [entry["code"] for entry in document["currencies"]]
        """In index order. A client appends the codes of the epochs that it learns."""
        self._added_currencies: dict[str, AddedCurrency] = {}
        self.stakes: list[int] = [entry["stake"] for entry in document["validators"]]
        self.consensus_keys = [
            bytes.fromhex(entry["consensus_key"]) for entry in document["validators"]
        ]
        self._first_registrar = parse_account_id(document["first_registrar_account"])
        self._decimals = {entry["code"]: entry["decimals"] for entry in document["currencies"]}

    @classmethod
    def from_file(cls, path: str | Path) -> Self:
        """Read `genesis.json`, and the `genesis.epochs.json` beside it if that exists."""
        document = json.loads(read_file(path))
        epochs_path = Path(path).with_suffix(".epochs.json")
        if not epochs_path.exists():
            return cls(document)
        epochs = json.loads(epochs_path.read_bytes())
        if epochs["version"] != EPOCHS_FILE_VERSION:
            raise ValueError(f"{epochs_path} has version {epochs['version']}, expected 1")
        return cls(document, epochs["proofs"], epochs.get("block_hashes"))

    def add_currency(self, currency: AddedCurrency) -> None:
        """Record a currency of a verified epoch. Several verifiers may share this genesis."""
        if self._added_currencies.setdefault(currency.code, currency) is currency:
            self._decimals[currency.code] = currency.decimals
            self.currency_codes.append(currency.code)

    def decode_balances(self, account_id: str, height: int, stored: list[int]) -> dict[str, int]:
        """Return the balances by code at `height`, from the values that the account's leaf has."""
        balances = {}
        for index, code in enumerate(self.currency_codes):
            amount, added = sum(stored[index : index + 1]), self._added_currencies.get(code)
            if added and height < added.first_height:
                break
            # This leaf stores the balance XORed with the supply, so that it starts with all of it.
            if added and added.treasury == parse_account_id(account_id):
                amount ^= added.supply
            balances[code] = amount
        return balances

    def get_shard(self, account_id: str) -> int:
        return parse_account_id(account_id) % self.shard_count

    def has_account(self, account_id: str) -> bool:
        """Return whether the account exists from the genesis on."""
        index, shard = divmod(parse_account_id(account_id), self.shard_count)
        return index < self._account_counts[shard]

    def get_registrar_account(self, shard: int) -> str:
        """Return the account that opens the accounts of `shard`."""
        if not 0 <= shard < self.shard_count:
            raise ValueError(f"shard is {shard}, expected 0 to {self.shard_count - 1}")
        offset = (shard - self._first_registrar) % self.shard_count
        return format_account_id(self._first_registrar + offset)

    def select_registrar(self, payment_id: UUID) -> str:
        """Return the registrar account that every retry of an opening under `payment_id` uses."""
        return self.get_registrar_account(payment_id.int % (1 << 16) % self.shard_count)

    def has_window_ended(self, payment_id: UUID, timestamp_ms: int) -> bool:
        """Return whether `payment_id` is too old to execute after a block with `timestamp_ms`."""
        return timestamp_ms > get_created_ms(payment_id) + self.payment_id_window_ms

    def get_decimals(self, currency: str) -> int:
        return int(self._decimals[currency])

    def parse_amount(self, text: str, currency: str) -> int:
        """Convert major units such as `12.50` to minor units, without rounding."""
        if currency not in self._decimals:
            raise ValueError(
                f"currency is {quote_input(currency)}, expected one of {self.currency_codes}"
            )
        decimals = self._decimals[currency]
        integer, _, fraction = text.partition(".")
        if not re.fullmatch(r"[0-9]+(\.[0-9]+)?", text) or len(fraction) > decimals:
            raise ValueError(
                f"amount is {quote_input(text)}, expected digits and at most {decimals} decimals"
            )
        return int(integer + fraction.ljust(decimals, "0"))


def _encode_genesis(document: dict[str, Any]) -> bytes:
    version, parameters = document["version"], document["parameters"]
    sizes = [
        struct.pack("<HH", size["seat_count"], size["quorum"])
        for size in document["committee_sizes"]
    ]
    currencies = [
        encode_string(currency["code"])
        + bytes([currency["decimals"]])
        + encode_varint(int(currency["supply"]))
        + encode_varint(parse_account_id(currency["treasury"]))
        for currency in document["currencies"]
    ]
    shards = [
        bytes.fromhex(shard["state_root"]) + struct.pack("<I", shard["account_count"])
        for shard in document["shards"]
    ]
    validators = [
        bytes.fromhex(entry["consensus_key"] + entry["possession_proof"] + entry["network_key"])
        + struct.pack("<Q", entry["stake"])
        + encode_string(entry["region"])
        + encode_list([encode_varint(shard) for shard in entry["shards"]])
        for entry in document["validators"]
    ]
    return (
        struct.pack("<H", version)
        + encode_string(document["name"])
        + struct.pack("<II", parameters["block_interval_ms"], parameters["endorsement_timeout_ms"])
        + struct.pack("<II", parameters["max_expiry_blocks"], parameters["max_witness_bytes"])
        + struct.pack("<IH", parameters["min_applied_credits"], parameters["max_batch_credits"])
        + (struct.pack("<Q", parameters["payment_id_window_ms"]) if version >= 2 else b"")
        + (struct.pack("<Q", parameters["repair_after_blocks"]) if version >= 3 else b"")
        + encode_list(sizes)
        + encode_list(currencies)
        + encode_varint(parse_account_id(document["first_registrar_account"]))
        + encode_list(shards)
        + encode_list(validators)
    )
