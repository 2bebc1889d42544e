"""The rows of a payout."""

from typing import NamedTuple

from .transactions import Transfer


class Row(NamedTuple):
    """One payment of a payout."""

    transfer: Transfer
    id: str = ""
    """The value of the `id` column, or empty without that column."""
