"""The verification of statement pages against proved balances and timestamps.

A page is completed to whole heights, and its entries must lead from the account's proved balances
at one end to those at the other. Only every chunk of its heights could also exclude false entries
that cancel, and false counterparties or references, so those are left to the comparison of two
nodes. So is an end whose proof is missing.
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
from .session import Session
from .statement_proofs import Balances, PageProofs, ProofGapError
from .transactions import parse_account_id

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
    """One period of one account. `run_read` runs a read within the client's read timeout.

    `is_compared` is whether a second node confirms each page, or the caller reads every replica.
    """

    def __init__(
        self,
        session: Session,
        run_read: Callable[[Callable[[], Awaitable[Any]]], Any],
        account_id: str,
        bounds: Json,
        is_compared: bool,
    ) -> None:
        self._session, self._run_read, self._bounds = session, run_read, bounds
        parse_account_id(account_id)
        self._account_id, self._is_compared = account_id, is_compared

    def iter_entries(self) -> Iterator[Json]:
        """Yield the entries, newest first, each once its height is verified."""
        with _report_false_statement():
            page = self._fetch_page(self._bounds, None)
            proofs = self._create_proofs(page)
            self._check_period(page, proofs)
            from_height, to_height = page["from_height"], page["to_height"]
            if from_height > to_height:
                _check_condition(not page["entries"], "the position of a statement entry")
                return
            bounds = dict.fromkeys(self._bounds) | {"from_height": from_height}
            # `entries` are the unverified ones, which lead to `closing` after the height `high`.
            entries, high, closing = [], to_height, proofs.find_balances(to_height)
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
                    try:
                        opening = proofs.find_balances(low)
                    except ProofGapError as gap:
                        # The entries above the gap remain readable.
                        if gap.last_height < high:
                            proved = [e for e in whole_entries if e["height"] > gap.last_height]
                            _check_entries(proofs.find_balances(gap.last_height), proved, closing)
                            yield from proved
                        raise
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
            proofs = self._create_proofs(page)
            self._check_period(page, proofs)
            from_height, to_height = page["from_height"], page["to_height"]
            opening, closing = (
                {code: int(amount) for code, amount in page[name].items()}
                for name in ("opening_balances", "closing_balances")
            )
            for height, stated in (min(from_height - 1, to_height), opening), (to_height, closing):
                proved = proofs.find_balances(height)
                _check_condition(proved in (None, stated), "an opening or closing balance")
            return Period(from_height, to_height, page["is_unfinished"], opening, closing)

    def _create_proofs(self, page: Json) -> PageProofs:
        return PageProofs(self._session, self._run_read, self._account_id, page, self._is_compared)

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

    def _check_period(self, page: Json, proofs: PageProofs) -> None:
        """Check that `page` has the period that the bounds select at the height of `page`.

        It replaces `is_unfinished` by the proved value.
        """
        bounds, subject = self._bounds, "the statement's period"
        head, from_height, to_height = page["height"], page["from_height"], page["to_height"]
        from_ms, until_ms = bounds["from_time_ms"], bounds["until_time_ms"]
        min_height = max(1, bounds["from_height"] or 0)
        max_height = head if bounds["to_height"] is None else min(head, bounds["to_height"])
        # Only a period that no upper bound has ended can have a bound after the head.
        times_ms = [time_ms for time_ms in (from_ms, until_ms) if time_ms is not None]
        is_future_time = bool(times_ms) and proofs.check_time(head, max(times_ms), True)
        has_ended = bounds["to_height"] == max_height or not (until_ms is None or is_future_time)
        is_future_height = max(min_height, bounds["to_height"] or 0) > head
        page["is_unfinished"] = not has_ended and (is_future_height or is_future_time)
        _check_condition(
            min_height
            <= from_height
            <= (min_height if from_ms is None else max(min_height, head + 1))
            and (max_height if until_ms is None else 0) <= to_height <= max_height
            and (to_height == head or not page["is_unfinished"]),
            subject,
        )
        # Each claim is whether the block at a height precedes a time.
        for is_claimed, height, time_ms, is_earlier in (
            (from_height > min_height, from_height - 1, from_ms, True),
            (from_height <= head, from_height, from_ms, False),
            (to_height > 0, to_height, until_ms, True),
            (to_height < max_height, to_height + 1, until_ms, False),
        ):
            if is_claimed and time_ms is not None:
                _check_condition(proofs.check_time(height, time_ms, is_earlier), subject)
