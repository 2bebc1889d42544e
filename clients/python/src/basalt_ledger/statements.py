"""The verification of statement pages against proved balances and timestamps.

A page is completed to whole heights, and its entries must lead from the account's proved balances
at one end to those at the other. Only every chunk of its heights could also exclude false entries
that cancel, and false counterparties or references, so those are left to the comparison of two
nodes. So is an end whose state no available node retains.
"""

from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from functools import partial
from itertools import pairwise
from typing import Any

from .comparison import BOUNDARY_INDEXES, parse_cursor
from .encoding import Json
from .errors import SHAPE_ERRORS, ProofError, UnavailableError
from .receipts import Period
from .session import MissingHistoryError, Session
from .transactions import parse_account_id

Balances = dict[str, int]
_SIGNS = {"credit": 1, "debit": -1}


def _check_condition(is_true: object, subject: str) -> None:
    if not is_true:
        raise ProofError(f"{subject} differs from the proved value")


@contextmanager
def _report_false_statement() -> Iterator[None]:
    try:
        yield
    except (ProofError, *SHAPE_ERRORS) as error:
        raise UnavailableError(f"no node gave a valid answer; invalid response: {error}") from None


def _check_entries(opening: Balances | None, entries: list[Json], closing: Balances | None) -> None:
    """Check that the descending `entries` lead from `opening` to `closing`, if those are known."""
    balances, subject = dict(opening or {}), "the sum of the statement's entries"
    for entry in reversed(entries):
        amount, balance = int(entry["amount"]), int(entry["balance"])
        previous = balance - _SIGNS[entry["direction"]] * amount
        is_connected = balances.get(entry["currency"], previous) == previous
        _check_condition(is_connected and amount > 0 and min(balance, previous) >= 0, subject)
        balances[entry["currency"]] = balance
    _check_condition(closing is None or balances.items() <= closing.items(), subject)


class StatementReader:
    """One period of one account. `run_read` runs a read within the client's read timeout."""

    def __init__(
        self,
        session: Session,
        run_read: Callable[[Callable[[], Awaitable[Any]]], Any],
        account_id: str,
        bounds: Json,
    ) -> None:
        self._session, self._run_read, self._bounds = session, run_read, bounds
        parse_account_id(account_id)
        self._account_id = account_id

    def iter_entries(self) -> Iterator[Json]:
        """Yield the entries, newest first, each once its height is verified."""
        with _report_false_statement():
            page = self._fetch_page(self._bounds, None)
            self._check_period(page)
            from_height, to_height = page["from_height"], page["to_height"]
            if from_height > to_height:
                _check_condition(not page["entries"], "the position of a statement entry")
                return
            bounds = dict.fromkeys(self._bounds) | {"from_height": from_height}
            # `entries` are the unverified ones, which lead to `closing` after the height `high`.
            entries, high, closing = [], to_height, self._find_balances(to_height, to_height)
            while True:
                entries += page["entries"]
                low = from_height - 1
                if (cursor := page.get("next_cursor")) is not None:
                    height, index = parse_cursor(cursor)
                    low = max(low, height - (index == 0))
                if low < high:
                    whole_entries = [entry for entry in entries if entry["height"] > low]
                    entries = [entry for entry in entries if entry["height"] <= low]
                    self._check_positions(whole_entries, high)
                    opening = self._find_balances(low, to_height)
                    _check_entries(opening, whole_entries, closing)
                    high, closing = low, opening
                    yield from whole_entries
                if cursor is None:
                    _check_condition(not entries, "the position of a statement entry")
                    return
                page = self._fetch_page(bounds | {"to_height": to_height}, cursor)

    def get_period(self) -> Period:
        with _report_false_statement():
            page = self._fetch_page(self._bounds | {"balances": True, "limit": 1}, None)
            self._check_period(page)
            from_height, to_height = page["from_height"], page["to_height"]
            opening, closing = (
                {code: int(amount) for code, amount in page[name].items()}
                for name in ("opening_balances", "closing_balances")
            )
            for height, stated in (min(from_height - 1, to_height), opening), (to_height, closing):
                proved = self._find_balances(height, to_height)
                _check_condition(proved in (None, stated), "an opening or closing balance")
            return Period(from_height, to_height, page["is_unfinished"], opening, closing)

    def _fetch_page(self, bounds: Json, cursor: str | None) -> Json:
        fetch_page = self._session.fetch_statement_page
        page: Json = self._run_read(partial(fetch_page, self._account_id, bounds, cursor))
        return page

    @staticmethod
    def _check_positions(entries: list[Json], max_height: int) -> None:
        cursors = [parse_cursor(entry["cursor"]) for entry in entries]
        is_ordered = all(
            left > right for left, right in pairwise([(max_height, BOUNDARY_INDEXES[1]), *cursors])
        )
        heights = [entry["height"] for entry in entries]
        is_valid = is_ordered and heights == [height for height, _ in cursors]
        _check_condition(is_valid, "the position of a statement entry")

    def _check_period(self, page: Json) -> None:
        """Check that `page` has the period that the bounds select at the height of `page`."""
        bounds, subject = self._bounds, "the statement's period"
        head, from_height, to_height = page["height"], page["from_height"], page["to_height"]
        from_ms, until_ms = bounds["from_time_ms"], bounds["until_time_ms"]
        min_height = max(1, bounds["from_height"] or 0)
        max_height = head if bounds["to_height"] is None else min(head, bounds["to_height"])
        is_finished = not page.get("is_unfinished")
        _check_condition(
            min_height
            <= from_height
            <= (min_height if from_ms is None else max(min_height, head + 1))
            and (max_height if until_ms is None else 0) <= to_height <= max_height
            and not (is_finished and max(min_height, bounds["to_height"] or 0) > head),
            subject,
        )
        # Each claim is whether the block at a height precedes a time.
        for is_claimed, height, time_ms, is_earlier in (
            (from_height > min_height, from_height - 1, from_ms, True),
            (from_height <= head, from_height, from_ms, False),
            (to_height > 0, to_height, until_ms, True),
            (to_height < max_height, to_height + 1, until_ms, False),
            (is_finished, head, from_ms if until_ms is None else until_ms, False),
        ):
            if is_claimed and time_ms is not None:
                is_retained, header = self._read_retained(
                    partial(self._session.fetch_block_header, height, may_be_missing=True)
                )
                is_true = not is_retained or (header.timestamp_ms < time_ms) == is_earlier
                _check_condition(is_true, subject)

    def _find_balances(self, height: int, currency_height: int) -> Balances | None:
        """Return the balances after `height` in the currencies of `currency_height`.

        Returns None if `_read_retained` waives their proof.
        """
        genesis = self._session.genesis
        unopened = genesis.decode_balances(self._account_id, currency_height, [])
        state_root = genesis.state_roots[genesis.get_shard(self._account_id)]
        if height == 0 and not genesis.has_account(self._account_id):
            return unopened
        # The genesis has no header, but the first block normally leaves its state unchanged.
        fetch_account = partial(
            self._session.fetch_account, self._account_id, max(1, height), may_be_missing=True
        )
        is_retained, account = self._read_retained(fetch_account)
        if not is_retained or (height == 0 and account.shard_summary.state_root != state_root):
            return None
        return unopened | account.balances if account else unopened

    def _read_retained(self, read: Callable[[], Awaitable[Any]]) -> tuple[bool, Any]:
        """Return whether any available node retains the data of `read`, and that data.

        If none does, the comparison of the pages replaces the proof.
        """
        try:
            return True, self._run_read(read)
        except MissingHistoryError:
            return False, None
        except UnavailableError as error:
            raise UnavailableError(f"no node gave a proof for the statement: {error}") from None
