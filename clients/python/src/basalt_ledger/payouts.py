"""Pays each row of a named payout once, like `basalt payout`, but without a journal."""

import json
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import replace
from pathlib import Path
from typing import Self
from uuid import UUID

from .client import Client
from .encoding import Json
from .errors import BasaltError, NotAcceptedError, RejectedError, UnavailableError
from .keys import quote_input
from .payment_set import derive_record_key
from .payout_ids import ROUND_COUNT, Lock, PayoutIds, Round, Row, SentPayment
from .receipts import Receipt
from .transactions import SigningKey, Transfer

BATCH_SIZE = 24_576
# A run stops after this many consecutive locks and batches that pay no row.
MAX_IDLE_STEPS = 12
GAP_ERROR_CODES = ("not_retained", "history_unavailable")
OTHER_SPELLING_CAUSE = (
    "that run's name was spelled differently, or the row had another id. Restore that name or id"
)
MISSING_ROW_CAUSE = "the file has no such row. Restore the row, and add any correction as a new row"


class Payout:
    """One run of the payout that `sender` has named `payout_id`. Use it in a `with` statement.

    It keeps no journal: every run reads the statement from a majority of the sender's replicas.
    """

    def __init__(
        self, network_file: Path, sender: str, payout_id: str, rows: Sequence[Row]
    ) -> None:
        self._stack = ExitStack()
        self._client = client = self._stack.enter_context(Client.from_network_file(network_file))
        client.get_head_height()  # Learns the currencies that were added after the genesis.
        self._sender, self._payout_id, self._rows = sender.upper(), payout_id, rows
        self.ids = PayoutIds(client.genesis, sender, payout_id, rows)
        self._nodes = nodes = json.loads(network_file.read_bytes())["nodes"]
        self._shard = client.genesis.get_shard(sender)
        self._connect_replicas(
            [node for node in nodes if self._shard in node.get("shards", ())] or nodes
        )
        self._from_height = self._upgrade_height = 1
        self._paid: dict[UUID, tuple[Transfer, Receipt]] = {}
        self._declines: dict[int, Receipt] = {}
        self.start_height = 0
        """The verified height before `pay_rows` sent anything."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self._stack.close()

    def pay_rows(self, key: SigningKey) -> list[Receipt | None]:
        """Send the unpaid rows. Return the credit or decline of each row, or None if it is unsent.

        Raises `ValueError` if the payout has other rows or its history is unavailable, and
        `BasaltError` if the network fails. Running the payout again is always safe.
        """
        self.start_height = self._client.get_head_height()
        if self._client.genesis.version < 3 and not self.ids.is_migrated:
            self._upgrade_height = self._find_upgrade_height()
        paid_count, idle_step_count = 0, 0
        while next_round := self._reconcile_rows():
            idle_step_count = idle_step_count + 1 if len(self._paid) == paid_count else 0
            if idle_step_count > MAX_IDLE_STEPS:
                raise NotAcceptedError(f"{MAX_IDLE_STEPS} consecutive steps paid no row")
            paid_count, (payout_round, is_locked) = len(self._paid), next_round
            if not is_locked:
                self._send_lock(key, payout_round, self.ids.lock)
            elif self._send_round(key, payout_round):
                break
        receipts = [receipt for _, receipt in self._paid.values()]
        return [
            self._declines.get(row_index) if index is None else receipts[index]
            for row_index, index in enumerate(self.ids.match_payments(self._list_paid()))
        ]

    def _find_upgrade_height(self) -> int:
        """Return a height below which no named payout has a payment.

        It is the first of protocol version 3, or a lower one if verified blocks cannot show that.
        """
        upgrade_height, low, high = 1, 1, self.start_height
        if self._client.get_block_version(high) < 3:
            raise ValueError(
                f"block {high} precedes protocol version 3, which a named payout needs. "
                "Upgrade the nodes first"
            )
        while low < high:
            middle = (low + high) // 2
            # A pruned block proves nothing, but a later one may.
            with suppress(UnavailableError):
                if self._client.get_block_version(middle) >= 3:
                    high = middle
                    continue
                upgrade_height = middle + 1
            low = middle + 1
        return upgrade_height

    def _list_debits(
        self, predicate: Callable[[Transfer, UUID | None], bool]
    ) -> list[tuple[Transfer, Json]]:
        """Merge the unread statements of a majority of replicas, as one could omit a debit."""
        debits: dict[object, tuple[Transfer, Json]] = {}
        height = self._client.get_head_height()
        from_height = max(self._from_height, self._upgrade_height)

        def iter_entries(replica: Client) -> Iterator[Json]:
            yield from replica.iter_statement(self._sender, from_height)
            if self._from_height == from_height:
                return
            # Earlier releases paid before the upgrade, as far back as history is retained.
            try:
                yield from replica.iter_statement(self._sender, 1, to_height=from_height - 1)
            except UnavailableError as error:
                if error.code not in GAP_ERROR_CODES:
                    raise

        def read_statement(replica: Client) -> None:
            replica.wait_for_height(height)
            for entry in iter_entries(replica):
                if entry["direction"] == "debit":
                    to, amount = entry["counterparty"], int(entry["amount"])
                    transfer = Transfer(to, entry["currency"], amount, entry["reference"])
                    payment_id = UUID(entry["payment_id"]) if "payment_id" in entry else None
                    if predicate(transfer, payment_id):
                        debits[entry["id"], transfer, payment_id] = transfer, entry

        def read_statements() -> list[BaseException]:
            """Return the errors, or none if a majority has answered."""
            with ThreadPoolExecutor() as executor:
                futures = [executor.submit(read_statement, replica) for replica in self._replicas]
            errors = [error for future in futures if (error := future.exception())]
            return errors if 2 * len(errors) >= len(futures) else []

        if (errors := read_statements()) and self._find_moved_replicas():
            errors = read_statements()
        if errors:
            raise ValueError(
                f"the ledger cannot show what payout {quote_input(self._payout_id)} has paid. "
                "It needs a network file of nodes or archives that retain the sender's history "
                f"from height {from_height}: {errors[0]}"
            ) from errors[0]
        return list(debits.values())

    def _connect_replicas(self, nodes: Sequence[Json]) -> None:
        self._replica_nodes = nodes
        self._replicas = [
            self._stack.enter_context(
                Client(self._client.genesis, [node["api_url"]], transaction_timeout_seconds=5)
            )
            for node in nodes
        ]

    def _find_moved_replicas(self) -> bool:
        """Switch to the shard's current replicas. Return whether those are other, known nodes."""
        if all("validator" not in node for node in self._nodes):
            return False
        ids = self._client.list_replicas(self._shard)
        nodes = [node for node in self._nodes if node.get("validator") in ids]
        if has_moved := 0 < len(nodes) == len(ids) and nodes != self._replica_nodes:
            self._connect_replicas(nodes)
        return has_moved

    def _list_paid(self) -> list[SentPayment]:
        return [(transfer, payment_id) for payment_id, (transfer, _) in self._paid.items()]

    def _get_window_start_ms(self) -> int:
        return self.ids.compute_window_start_ms(self._client.verified_timestamp_ms)

    def _reconcile_rows(self) -> tuple[Round, bool] | None:
        """Return the round for the unpaid rows and whether it is locked, or None without any."""
        self._client.get_head_height()
        window_start_ms = self._get_window_start_ms()
        number, lock = self._fetch_last_lock(window_start_ms)
        # The statement is read through the lock's height, so it has all earlier rounds.
        self._adopt_debits()
        paid = self._list_paid()
        matches = self.ids.match_payments(paid)
        if unmatched := set(range(len(paid))).difference(matches):
            transfer = paid[min(unmatched)][0]
            has_equal_row = any(
                match is None and replace(row.transfer, reference=transfer.reference) == transfer
                for row, match in zip(self._rows, matches, strict=True)
            )
            cause = OTHER_SPELLING_CAUSE if has_equal_row else MISSING_ROW_CAUSE
            raise ValueError(
                f"payout {quote_input(self._payout_id)} has paid {transfer}, but {cause}. "
                "A new payout needs a new --payout-id"
            )
        if len(paid) == len(self._rows):
            return None
        is_locked = len(paid) < lock.row_count
        end_ms = window_start_ms + self._client.genesis.payment_id_window_ms
        retry = f"again in {max(0, end_ms - self._client.verified_timestamp_ms) // 1000 + 1} s"
        if is_locked and lock != self.ids.lock:
            raise ValueError(
                f"a run of payout {quote_input(self._payout_id)} with other rows "
                f"({lock.row_count} in all) or another spelling of the name is unfinished. "
                f"Finish it with its own command, or run this one {retry}"
            )
        if (number := number + (not is_locked)) == ROUND_COUNT:
            raise ValueError(f"the payout has used all {ROUND_COUNT} rounds; run it {retry}")
        return Round(window_start_ms, number), is_locked

    def _fetch_last_lock(self, window_start_ms: int) -> tuple[int, Lock]:
        ids = [
            self.ids.get_lock_id(Round(window_start_ms, number)) for number in range(ROUND_COUNT)
        ]
        statuses = self._client.get_payments(self._sender, ids)
        for number in reversed(range(ROUND_COUNT)):
            if receipt := statuses[number].receipt:
                self._client.wait_for_height(receipt.debit_height)
                return number, Lock.from_operation(receipt.operation)
        return -1, Lock()

    def _build_legacy_filter(self) -> Callable[[Transfer, UUID | None], bool]:
        """Return a test for the debits with which an earlier release may have paid a row."""
        is_migrated = self.ids.is_migrated
        is_needed = is_migrated or self._client.genesis.version < 3
        transfers = [row.transfer for row in self._rows if is_needed]
        terms = {(transfer.to, transfer.amount, transfer.reference) for transfer in transfers}

        def is_legacy(debit: Transfer, payment_id: UUID | None) -> bool:
            # An empty reference matches any.
            has_row = any((debit.to, debit.amount, text) in terms for text in ("", debit.reference))
            return has_row and (
                is_migrated or not payment_id or self.ids.has_legacy_phase(payment_id)
            )

        return is_legacy

    def _adopt_debits(self) -> None:
        is_legacy = self._build_legacy_filter()

        def is_new(transfer: Transfer, payment_id: UUID | None) -> bool:
            if payment_id and payment_id in self.ids:
                return payment_id not in self._paid
            return is_legacy(transfer, payment_id)

        next_height, debits = self._client.verified_height + 1, self._list_debits(is_new)
        for transfer, entry in debits:
            if "payment_id" not in entry or UUID(entry["payment_id"]) not in self.ids:
                raise ValueError(
                    f"an earlier release may have paid {transfer} with transfer {entry['id']}. "
                    "Finish such a payout with its journal, and without the rows that others have "
                    "paid. A new payment needs a new payout and a reference of its own"
                )
        ids = [UUID(entry["payment_id"]) for _, entry in debits]
        statuses = self._client.get_payments(self._sender, ids)
        for payment_id, (transfer, entry), status in zip(ids, debits, statuses, strict=True):
            receipt = status.receipt
            if receipt and status.state == "debited":
                receipt = self._client.get_receipt(receipt.id)
            if not receipt or (receipt.operation, receipt.state) != (transfer, "credited"):
                raise ValueError(f"no node proves the credit of the listed transfer {entry['id']}")
            self._paid[payment_id] = transfer, receipt
        self._from_height = max(self._from_height, next_height)

    def _send_lock(self, key: SigningKey, payout_round: Round, lock: Lock) -> None:
        transfer = lock.to_transfer(self._client.genesis, self._sender)
        self._execute_payments(key, payout_round, [(transfer, self.ids.get_lock_id(payout_round))])

    def _send_round(self, key: SigningKey, payout_round: Round) -> bool:
        """Return whether the run is over: all rows are paid, or one was declined just now."""
        ids = self.ids.assign_ids(payout_round, self._list_paid())
        # Ids execute fastest in the order of the payment set.
        indexes = sorted(ids, key=lambda index: derive_record_key((self._sender, ids[index])))
        payments = [(self._rows[index].transfer, ids[index]) for index in indexes]
        receipts, has_new_decline = self._execute_payments(key, payout_round, payments), False
        for index, (transfer, payment_id) in zip(indexes, payments, strict=True):
            if not (receipt := receipts.get(payment_id)):
                continue
            if receipt.decline_reason:
                self._declines[index] = receipt
                has_new_decline |= receipt.debit_height > self.start_height
            elif (receipt.operation, receipt.state) == (transfer, "credited"):
                self._paid[payment_id] = transfer, receipt
        if len(self._paid) == len(self._rows):
            return True
        if len(receipts) == len(payments) and payout_round.number + 1 < ROUND_COUNT:
            # Declines are in no statement, so other runs cannot see that the round has ended.
            self._send_lock(key, payout_round._replace(number=payout_round.number + 1), Lock())
        return has_new_decline

    def _execute_payments(
        self, key: SigningKey, payout_round: Round, payments: list[SentPayment]
    ) -> dict[UUID, Receipt]:
        """Return the transaction that has used each id. Some are missing if the window ends."""
        client, receipts = self._client, {}
        try:
            for start in range(0, len(payments), BATCH_SIZE):
                attempts = [
                    client.prepare_attempt(self._sender, key, transfer, payment_id=payment_id)
                    for transfer, payment_id in payments[start : start + BATCH_SIZE]
                ]
                for result in client.submit_attempts(attempts):
                    receipt = result.receipt if isinstance(result, RejectedError) else result
                    if isinstance(receipt, Receipt) and receipt.payment_id:
                        receipts[receipt.payment_id] = receipt
                    elif isinstance(result, BasaltError):
                        raise result
        except BasaltError:
            if self._get_window_start_ms() == payout_round.window_start_ms:
                raise
        return receipts
