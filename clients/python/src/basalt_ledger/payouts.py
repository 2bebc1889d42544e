"""The steps of a payout that do not depend on how a program keeps its journal."""

import csv
import json
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from uuid import UUID

from .client import Client
from .errors import RejectedError
from .genesis import Genesis
from .payment_set import derive_record_key
from .payout_ids import RowKey, assign_ids, compute_window_start_ms
from .receipts import Receipt
from .transactions import Attempt, SigningKey, Transfer

COLUMNS = ["to", "amount", "currency", "reference"]
BATCH_SIZE = 24_576


def read_transfers(genesis: Genesis, path: Path) -> list[Transfer]:
    """Read a CSV file with the header `COLUMNS` and unique references."""
    transfers: dict[str, Transfer] = {}
    with path.open(encoding="utf-8-sig", newline="") as file:
        reader, line = csv.reader(file, strict=True), 1
        try:
            if (header := next(reader, None)) != COLUMNS:
                raise ValueError(f"the header is {header}, expected {COLUMNS}")
            while (line := reader.line_num + 1) and (fields := next(reader, None)) is not None:
                if not fields:
                    continue
                if len(fields) != len(COLUMNS):
                    raise ValueError(f"the row has {len(fields)} fields, expected {len(COLUMNS)}")
                to, amount, currency, reference = fields
                if len(reference.splitlines()) > 1 and reference.count(",") >= len(COLUMNS) - 1:
                    raise ValueError("a stray quote joins this row with the next one")
                if not reference or reference in transfers:
                    raise ValueError(f"reference {reference!r} is empty or repeated")
                minor_units = genesis.parse_amount(amount, currency)
                transfers[reference] = Transfer(to.upper(), currency, minor_units, reference)
        except (csv.Error, ValueError) as error:
            raise ValueError(f"line {line}: {error}") from error
    return [transfers[reference] for reference in sorted(transfers)]


class PayoutPlanner:
    """Finds the paid ones of a sender's distinct transfers, and signs the others.

    Call `find_paid_transfers` before each `sign_transfers`, and `record_receipt` for each receipt
    of the signed attempts, including those of declines and conflicts.
    """

    def __init__(self, client: Client, network_file: Path, sender: str, key: SigningKey) -> None:
        self._client, self._sender, self._key, self._window_start_ms = client, sender, key, 0
        nodes = json.loads(network_file.read_bytes())["nodes"]
        shard = client.genesis.get_shard(sender)
        replicas = [node for node in nodes if shard in node.get("shards", ())] or nodes
        self._replica_urls = [node["api_url"] for node in replicas]
        self.used_ids: dict[UUID, Transfer | None] = {}
        self.from_height = 1
        self.from_time_ms: int | None = None
        """Debits before `from_height` or this time belong to other payouts."""

    def record_receipt(self, receipt: Receipt) -> None:
        if receipt.payment_id and isinstance(transfer := receipt.operation, Transfer):
            self.used_ids[receipt.payment_id] = None if receipt.decline_reason else transfer

    def find_paid_transfers(
        self, unsent: Collection[Transfer], all_transfers: Collection[Transfer]
    ) -> dict[Transfer, Receipt]:
        """Prove the `unsent` transfers of the statement. A likely repeat raises `ValueError`."""
        client, remaining, entries, other_ids = self._client, dict.fromkeys(unsent), {}, {}
        next_height = client.get_head_height() + 1
        # The statement is read at or after this time, when no earlier window's id can execute.
        time_ms = client.verified_timestamp_ms
        self._window_start_ms = compute_window_start_ms(client.genesis, self._sender, time_ms)
        for entry in self._list_debits() if remaining else ():
            to, amount = entry["counterparty"], int(entry["amount"])
            transfer = Transfer(to, entry["currency"], amount, entry["reference"])
            if transfer in remaining:
                del remaining[transfer]
                entries[transfer] = entry
            elif transfer not in all_transfers:
                other_ids[RowKey.from_transfer(transfer)] = entry["id"]
        group_ids = {key._replace(reference=""): value for key, value in other_ids.items()}
        for transfer in remaining:
            key = RowKey.from_transfer(transfer)
            similar_id = other_ids.get(key) or other_ids.get(key._replace(reference=""))
            if other_id := similar_id or group_ids.get(key):
                message = f"{transfer.reference!r} is a likely repeat of transfer {other_id}"
                raise ValueError(f"{message}; use the original file, or repeat it on purpose")
        receipts = self._prove_debits(entries)
        self.from_height = next_height
        return receipts

    def _list_debits(self) -> list[dict[str, Any]]:
        """Merge the statements of a majority of replicas, because one node could omit a debit."""
        debits: dict[str, dict[str, Any]] = {}

        def read_statement(url: str) -> None:
            with Client(self._client.genesis, [url], transaction_timeout_seconds=5) as replica:
                replica.wait_for_height(self._client.verified_height)
                for entry in replica.iter_statement(
                    self._sender, self.from_height, from_time_ms=self.from_time_ms
                ):
                    if entry["direction"] == "debit":
                        debits[repr(entry)] = entry

        with ThreadPoolExecutor() as executor:
            futures = [executor.submit(read_statement, url) for url in self._replica_urls]
        failures = [future for future in futures if future.exception()]
        if 2 * len(failures) >= len(futures):
            failures[0].result()
        return list(debits.values())

    def _prove_debits(self, entries: dict[Transfer, dict[str, Any]]) -> dict[Transfer, Receipt]:
        ids = [entry["payment_id"] for entry in entries.values() if "payment_id" in entry]
        statuses, receipts = iter(self._client.get_payments(self._sender, ids)), {}
        for transfer, entry in entries.items():
            has_id = "payment_id" in entry
            receipt = next(statuses).receipt if has_id else self._client.get_receipt(entry["id"])
            terms = receipt and (receipt.sender, receipt.operation, receipt.decline_reason)
            if not receipt or terms != (self._sender.upper(), transfer, None):
                raise ValueError(f"a node listed transfer {entry['id']}, which has no proof")
            self.record_receipt(receipt)
            receipts[transfer] = receipt
        return receipts

    def sign_transfers(
        self, unsent: Collection[Transfer], declined: Collection[Transfer]
    ) -> dict[Transfer, Attempt]:
        """Sign the next batch of `unsent`. Those that must follow one of `declined` stay unsent."""
        client, genesis, attempts = self._client, self._client.genesis, {}
        transfers = assign_ids(genesis, [*unsent, *declined], self.used_ids, self._window_start_ms)
        ids = [payment_id for payment_id in transfers if transfers[payment_id] not in declined]
        # Ids execute fastest in the order of the payment set.
        ids.sort(key=lambda payment_id: derive_record_key((self._sender, payment_id)))
        for payment_id in ids[:BATCH_SIZE]:
            try:
                attempts[transfers[payment_id]] = client.prepare_attempt(
                    self._sender, self._key, transfers[payment_id], payment_id=payment_id
                )
            except RejectedError:
                end_ms = self._window_start_ms + genesis.payment_id_window_ms
                if client.verified_timestamp_ms >= end_ms:
                    break  # The next batch uses the ids of the new window.
                raise
        return attempts
