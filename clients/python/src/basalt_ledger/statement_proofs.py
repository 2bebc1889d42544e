"""The proved balances and timestamps that the pages of a statement are checked against.

A node can call any block or state pruned, so only the comparison of two nodes can replace a proof,
and never at the height of the page itself. Without a comparison, the heights through the next
proved state are a gap.
"""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from typing import Any

from .commits import BlockHeader
from .encoding import Json
from .errors import UnavailableError
from .proofs import Account
from .session import MissingHistoryError, Session

Balances = dict[str, int]


class ProofGapError(UnavailableError):
    """The only node has refused the state before `last_height`, and proved the one after it."""

    last_height: int


@dataclass(frozen=True)
class PageProofs:
    """The source of the proofs for the period whose first page is `page`."""

    session: Session
    run_read: Callable[[Callable[[], Awaitable[Any]]], Any]
    account_id: str
    page: Json
    is_compared: bool
    """Whether a comparison with other nodes replaces a missing proof."""

    def find_balances(self, height: int) -> Balances | None:
        """Return the balances after `height` in the period's currencies, or None if waived."""
        genesis = self.session.genesis
        unopened = genesis.decode_balances(self.account_id, self.page["to_height"], [])
        state_root = genesis.state_roots[genesis.get_shard(self.account_id)]
        if height == 0 and not genesis.has_account(self.account_id):
            return unopened
        try:
            # The genesis has no header, but the first block normally leaves its state unchanged.
            account = self._read_account(max(1, height))
        except MissingHistoryError as error:
            if self.is_compared:
                return None
            self._prove_unopened(max(1, height), error.code)
            return unopened
        if account and height == 0 and account.shard_summary.state_root != state_root:
            return None
        return unopened | account.balances if account else unopened

    def check_time(self, height: int, time_ms: int, is_earlier: bool) -> bool:
        """Return False if a proof contradicts whether the block at `height` precedes `time_ms`."""
        # A node has found the first block from a time on, but may have pruned the one before it.
        may_be_missing = height < self.page["height"] and (self.is_compared or is_earlier)
        read = partial(self.session.fetch_block_header, height, may_be_missing=may_be_missing)
        try:
            header: BlockHeader = self._read_retained(read)
        except MissingHistoryError as error:
            if not self.is_compared:
                # The times of the blocks before an account's opening do not affect its statement.
                self._prove_unopened(height, error.code)
            return True
        return (header.timestamp_ms < time_ms) == is_earlier

    def _prove_unopened(self, missing_height: int, code: str | None) -> None:
        """Search for the first proved state above `missing_height`, which was refused with `code`.

        Raises `ProofGapError` unless the account does not exist in that state.
        """
        proved_height = self.page["height"] + 1
        while missing_height + 1 < proved_height:
            middle = (missing_height + proved_height) // 2
            try:
                if self._read_account(middle) is None:
                    return
                proved_height = middle
            except MissingHistoryError as error:
                missing_height, code = middle, error.code
        first_height = min(self.page["from_height"], proved_height)
        gap = ProofGapError(
            f"the only node gives no proof for heights {first_height} through {proved_height}; "
            f"from_height {proved_height + 1} starts after them, and a second node can confirm them"
        )
        gap.code, gap.last_height = code, proved_height
        if code == "not_retained":
            gap.is_temporary, gap.missing_heights = False, range(first_height, proved_height + 1)
        raise gap from None

    def _read_account(self, height: int) -> Account | None:
        read = partial(self.session.fetch_account, self.account_id, height)
        account: Account | None = self._read_retained(
            partial(read, may_be_missing=height < self.page["height"])
        )
        return account

    def _read_retained(self, read: Callable[[], Awaitable[Any]]) -> Any:
        """Run `read`. Only a `MissingHistoryError` keeps the code that a node gave."""
        try:
            return self.run_read(read)
        except MissingHistoryError:
            raise
        except UnavailableError as error:
            raise UnavailableError(f"no node gave a proof for the statement: {error}") from None
