"""Pays each row of a named payout once, like `basalt payout`, but without a journal."""

from collections import defaultdict
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from typing import Self
from uuid import UUID

from .errors import BasaltError, NotAcceptedError, RejectedError
from .keys import quote_input
from .payment_set import derive_record_key
from .payout_history import ChunkClient, Debit, DebitReader, fetch_credits, find_history_bounds
from .payout_ids import (
    ROUND_COUNT,
    Lock,
    PayoutIds,
    Positions,
    Round,
    Row,
    SentPayment,
    fold_name,
    normalize_reference,
)
from .payout_rounds import PaymentSearch, UsedLock, fetch_locks
from .receipts import Receipt
from .transactions import SigningKey, Transfer

BATCH_SIZE = 24_576
# A run stops after this many consecutive locks and batches that pay no row.
MAX_IDLE_STEPS = 12
# The shortest id window, in block intervals, in which a lock and then its rows can execute.
MIN_WINDOW_BLOCKS = 6
OTHER_SPELLING_CAUSE = (
    "that run's name was spelled differently, or the row had another id. Restore that name or id"
)
OTHER_JOURNAL_CAUSE = (
    "that run had another journal with equal rows, another --date or another row id, or used "
    "release 0.3.0. Repeat that run's options, or pass --accept-earlier-run if 0.3.0 has continued "
    "this journal and no other with equal rows. Otherwise the row is unpaid: give it a reference "
    "of its own in a new payout, and pass --new-payments"
)
MISSING_ROW_CAUSE = "the file has no such row. Restore the row, and add any correction as a new row"
OTHER_REFERENCE_CAUSE = (
    "its row has another reference. If this is the same file, restore the reference or pass "
    "--accept-changed-references"
)


class Payout:
    """One run of the payout that `sender` has named `payout_id`. Use it in a `with` statement.

    It keeps no journal: every run proves the payout's payments from its locks.
    The keyword arguments are the options of `basalt payout`.
    """

    def __init__(
        self,
        network_file: Path,
        sender: str,
        payout_id: str,
        rows: Sequence[Row],
        *,
        new_payments: bool = False,
        accept_changed_references: bool = False,
        accept_earlier_run: bool = False,
        trust_statement: bool = False,
    ) -> None:
        self._stack = ExitStack()
        client = self._stack.enter_context(ChunkClient.from_network_file(network_file))
        self._client, self._trusts_statement = client, trust_statement
        client.track_branch()  # Also learns the currencies that were added after the genesis.
        self._sender, self._payout_id, self._rows = sender.upper(), payout_id, rows
        self._are_payments_new, self._accepts_references = new_payments, accept_changed_references
        self._accepts_earlier_run = accept_earlier_run
        self.ids = PayoutIds(client.genesis, sender, payout_id, rows)
        self._reader = DebitReader(client, network_file, self._sender, self._stack)
        self._checked_height = self._max_upgrade_height = 1
        # The unpaid rows were compared with the payments of earlier releases through this height.
        self._compared_height = 0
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
        `BasaltError` if the network fails or is restored. Running a new `Payout` is always safe.
        """
        self.start_height = self._client.get_head_height()
        bounds = find_history_bounds(self._client, self._sender, self.ids.is_migrated)
        self._checked_height, self._max_upgrade_height = bounds
        paid_count, idle_step_count = 0, 0
        while (step := self._reconcile_rows()) and not self._declines:
            idle_step_count = idle_step_count + 1 if len(self._paid) == paid_count else 0
            if idle_step_count > MAX_IDLE_STEPS:
                raise NotAcceptedError(f"{MAX_IDLE_STEPS} consecutive steps paid no row")
            paid_count, (payout_round, positions) = len(self._paid), step
            if positions is None:
                lock = self.ids.compute_lock(self.ids.select_positions(self._list_paid()))
                self._send_lock(key, payout_round, lock)
            elif self._send_round(key, payout_round, positions):
                break
        self._client.check_branch()
        receipts = [receipt for _, receipt in self._paid.values()]
        return [
            self._declines.get(row_index) if index is None else receipts[index]
            for row_index, index in enumerate(self._match_rows())
        ]

    def _list_paid(self) -> list[SentPayment]:
        return [(transfer, payment_id) for payment_id, (transfer, _) in self._paid.items()]

    def _get_window_start_ms(self) -> int:
        return self.ids.compute_window_start_ms(self._client.verified_timestamp_ms)

    def _reconcile_rows(self) -> tuple[Round, Positions | None] | None:
        """Return the round for the unpaid rows, with its positions if it is locked."""
        client, name = self._client, quote_input(self._payout_id)
        client.get_head_height()
        window_start_ms = self._get_window_start_ms()
        locks = fetch_locks(client, self._sender, self.ids, window_start_ms)
        # A lock from before a restore can execute alone, but a proof needs the window's first.
        has_first_lock = bool(locks) and locks[0].payout_round.number == 0
        payout_round, lock, lock_height = (
            locks[-1] if has_first_lock else UsedLock(Round(window_start_ms, -1), Lock(), 0)
        )
        # The payments through the lock's height include all those of earlier rounds.
        height = client.wait_for_height(lock_height)
        self._adopt_debits(height)
        rows = zip(self._rows, self._match_rows(), strict=True)
        self._check_positions(self.ids.select_positions(self._list_paid()))
        if not (unpaid := [row.transfer for row, index in rows if index is None]):
            return None
        # The look-alike of a paid name would pay again.
        if not (fold_name(self._payout_id).isascii() or locks or self._paid):
            raise ValueError(
                f"no payout has the name {name}, in which a character could be the look-alike of "
                "another. To continue a payout, restore its exact name. A new name may have only "
                "ASCII characters and Latin letters with accents"
            )
        for transfer in unpaid:
            if transfer.to.upper() == self._sender:
                raise ValueError(f"the recipient of {transfer} is the sender")
        self._check_earlier_payments(unpaid, range(self._compared_height + 1, height + 1))
        self._compared_height = height
        window_ms = client.genesis.payment_id_window_ms
        if window_ms < (min_window_ms := MIN_WINDOW_BLOCKS * client.genesis.block_interval_ms):
            raise ValueError(
                f"the chain's payment_id_window_ms is {window_ms}, expected at least "
                f"{min_window_ms} for a payout"
            )
        end_ms = window_start_ms + window_ms
        retry = f"again in {max(0, end_ms - client.verified_timestamp_ms) // 1000 + 1} s"
        if len(self._paid) >= lock.row_count:
            if (number := payout_round.number + 1) == ROUND_COUNT:
                raise ValueError(f"the payout has used all {ROUND_COUNT} rounds; run it {retry}")
            return Round(window_start_ms, number), None
        positions = self.ids.find_positions(lock)
        if positions not in ("sorted", self.ids.select_positions(self._list_paid())):
            raise ValueError(
                f"a run of payout {name} with other rows "
                f"({lock.row_count} in all) or another spelling of the name is unfinished. "
                f"Finish it with its own command, or run this one {retry}"
            )
        self._check_positions(positions)
        return payout_round, positions

    def _check_positions(self, positions: Positions | None) -> None:
        """Refuse the `positions` of release 0.3.0, with which an id can pass for a paid one."""
        if not self._accepts_earlier_run and positions != self.ids.select_positions([]):
            raise ValueError(
                f"release 0.3.0 began payout {quote_input(self._payout_id)}, so its payments do "
                "not prove the file's ids. If no id has changed since then, pass "
                "--accept-earlier-run"
            )

    def _match_rows(self) -> list[int | None]:
        """Return the index of each row's payment. Raises `ValueError` if a payment has no row.

        A row with another reference may be a new payment, which must not count as paid.
        """
        paid = self._list_paid()
        matches = self.ids.match_payments(paid)
        rows = [(row.transfer, index) for row, index in zip(self._rows, matches, strict=True)]
        changed = [
            paid[index][0]
            for row, index in rows
            if index is not None
            and normalize_reference(row.reference) != normalize_reference(paid[index][0].reference)
        ]
        if unmatched := set(range(len(paid))).difference(matches):
            transfer = paid[min(unmatched)][0]
            has_equal_row = any(
                index is None and _get_terms(row) == _get_terms(transfer) for row, index in rows
            )
            other_run_cause = OTHER_JOURNAL_CAUSE if self.ids.is_migrated else OTHER_SPELLING_CAUSE
            cause = other_run_cause if has_equal_row else MISSING_ROW_CAUSE
        elif changed and not self._accepts_references:
            transfer, cause = changed[0], OTHER_REFERENCE_CAUSE
        else:
            return matches
        raise ValueError(
            f"payout {quote_input(self._payout_id)} has paid {transfer}, but {cause}. "
            "A new payout needs a new --payout-id"
        )

    def _adopt_debits(self, height: int) -> None:
        """Add the payments through `height`, or raise an error if one could be missing."""
        client, sender, checked_height = self._client, self._sender, self._checked_height

        def is_new(debit: Debit) -> bool:
            payment_id = debit.payment_id
            return bool(payment_id and payment_id in self.ids and payment_id not in self._paid)

        if self._trusts_statement:
            debits, cause = self._reader.list_debits(range(checked_height + 1, height + 1), is_new)
            ids = dict.fromkeys(debit.payment_id for debit in reversed(debits) if debit.payment_id)
            self._paid |= fetch_credits(client, sender, list(ids))
            # The replica that has failed may be the honest one.
            self._trusts_statement = cause is None
        if not self._trusts_statement:
            search = PaymentSearch(client, sender, self.ids, self._paid, checked_height, height)
            try:
                search.search_windows()
            except (BasaltError, ValueError) as error:
                raise ValueError(
                    f"the ledger cannot show what payout {quote_input(self._payout_id)} has paid. "
                    "It needs a network file of nodes or archives that retain the sender's history "
                    f"from height {checked_height}: {error}"
                ) from error
        self._checked_height = max(checked_height, height)

    def _check_earlier_payments(self, unpaid: Sequence[Transfer], heights: range) -> None:
        """Raise `ValueError` if an earlier release may have paid one of `unpaid` in `heights`.

        That is any debit with its recipient, currency and amount from before the upgrade, or with
        the nonce or id of an earlier release's payout. A payout that such a release has started
        must suspect every debit.
        """
        if not self.ids.is_migrated and self._client.genesis.version >= 3:
            return
        references: dict[Transfer, set[str]] = defaultdict(set)
        for transfer in unpaid:
            references[_get_terms(transfer)].add(normalize_reference(transfer.reference))

        def has_equal_reference(debit: Debit) -> bool:
            # A row without a reference equals any.
            texts = ("", normalize_reference(debit.transfer.reference))
            return not references[_get_terms(debit.transfer)].isdisjoint(texts)

        def is_suspect(debit: Debit) -> bool:
            if _get_terms(debit.transfer) not in references:
                return False
            is_earlier = self.ids.is_migrated or debit.height < self._max_upgrade_height
            if payment_id := debit.payment_id:
                is_earlier = is_earlier or self.ids.has_legacy_phase(payment_id)
                if payment_id in self.ids or not is_earlier:
                    return False
            return not self._are_payments_new or has_equal_reference(debit)

        debits, error = self._reader.list_debits(heights, is_suspect, self._are_payments_new)
        if debit := max(debits, key=has_equal_reference, default=None):
            advice = "give it a reference of its own and " * has_equal_reference(debit)
            raise ValueError(
                f"an earlier release may have paid {debit.transfer} with transfer {debit.id}. "
                "If so, finish that payout with its journal, or remove the row. If the row is a "
                f"new payment, {advice}pass --new-payments"
            )
        if error:
            advice = (
                "If that history is pruned and no earlier release has paid any of the unpaid rows, "
                "pass --new-payments. "
            ) * (not self._are_payments_new)
            raise ValueError(
                "the ledger cannot show what earlier releases have paid. It needs the sender's "
                f"whole history from each replica in the network file. {advice}Cause: {error}"
            ) from error

    def _send_lock(self, key: SigningKey, payout_round: Round, lock: Lock) -> None:
        transfer = lock.to_transfer(self._client.genesis, self._sender)
        self._execute_payments(key, payout_round, [(transfer, self.ids.get_lock_id(payout_round))])

    def _send_round(self, key: SigningKey, payout_round: Round, positions: Positions) -> bool:
        """Return whether all rows are paid."""
        ids = self.ids.assign_ids(payout_round, positions, self._list_paid())
        # Ids execute fastest in the order of the payment set.
        indexes = sorted(ids, key=lambda index: derive_record_key((self._sender, ids[index])))
        payments = [(self._rows[index].transfer, ids[index]) for index in indexes]
        receipts = self._execute_payments(key, payout_round, payments)
        for index, (transfer, payment_id) in zip(indexes, payments, strict=True):
            if not (receipt := receipts.get(payment_id)) or receipt.operation != transfer:
                continue
            if receipt.state == "credited":
                self._paid[payment_id] = transfer, receipt
            elif receipt.decline_reason and receipt.debit_height > self.start_height:
                self._declines[index] = receipt
        if len(self._paid) == len(self._rows):
            return True
        if len(receipts) == len(payments) and payout_round.number + 1 < ROUND_COUNT:
            # Declines are in no statement, so other runs cannot see that the round has ended.
            self._send_lock(key, payout_round._replace(number=payout_round.number + 1), Lock())
        return False

    def _execute_payments(
        self, key: SigningKey, payout_round: Round, payments: list[SentPayment]
    ) -> dict[UUID, Receipt]:
        """Return the transaction that has used each id. Some are missing if the window ends."""
        client, receipts = self._client, {}
        client.check_branch()  # This shortens the check that runs while the signatures expire.
        try:
            for start in range(0, len(payments), BATCH_SIZE):
                attempts = [
                    client.prepare_attempt(self._sender, key, transfer, payment_id=payment_id)
                    for transfer, payment_id in payments[start : start + BATCH_SIZE]
                ]
                errors = []
                for result in client.submit_attempts(attempts):
                    receipt = result.receipt if isinstance(result, RejectedError) else result
                    if isinstance(receipt, Receipt) and receipt.payment_id:
                        receipts[receipt.payment_id] = receipt
                    elif isinstance(result, BasaltError):
                        errors.append(result)
                if errors:
                    raise errors[0]
        except BasaltError:
            if self._get_window_start_ms() == payout_round.window_start_ms:
                raise
        return receipts


def _get_terms(transfer: Transfer) -> Transfer:
    """Return the recipient, currency and amount."""
    return replace(transfer, to=transfer.to.upper(), reference="")
