"""Pays each row of a named payout once, with the library of `basalt payout` but no journal."""

from collections.abc import Sequence
from typing import Self

from .base_client import BaseClient, FilePath
from .calls import Call
from .keys import AccountKey, get_key_argument
from .payout_files import read_rows
from .payout_ids import Row
from .receipts import Receipt, parse_receipt
from .transactions import Json

__all__ = ["Payout", "Row", "read_rows"]


class Payout:
    """The payout that `sender` has named `payout_id`. Each run proves what earlier ones have paid.

    `network` is a network file, or a client whose nodes and options to use.
    The keyword arguments are the options of `basalt payout`.
    """

    def __init__(
        self,
        network: FilePath | BaseClient,
        sender: str,
        payout_id: str,
        rows: Sequence[Row],
        *,
        new_payments: bool = False,
        accept_changed_references: bool = False,
    ) -> None:
        self._client = (
            network if isinstance(network, BaseClient) else BaseClient.from_network_file(network)
        )
        self._owns_client = self._client is not network
        self._sender, self._payout_id, self._rows = sender, payout_id, list(rows)
        self._options = (new_payments, accept_changed_references)
        self.start_height = 0
        """The verified height before the last successful run sent anything."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        if self._owns_client:
            self._client.close()

    def pay_rows(self, key: AccountKey) -> list[Receipt | None]:
        """Send the unpaid rows. Return the credit or decline of each row, or None if it is unsent.

        Raises `ValueError` if the payout has other rows, an unpaid row has a closed recipient or
        the history is unavailable, and `BasaltError` if the network fails or restarts. Once it has
        sent a row, any failure is `OutcomeUnknownError` or `ChainRestartedError`. Running a new
        `Payout` is always safe.
        """
        return self._create_call(key).run_blocking()

    async def pay_rows_async(self, key: AccountKey) -> list[Receipt | None]:
        """Like `pay_rows`, for asyncio."""
        return await self._create_call(key).run_async()

    def _create_call(self, key: AccountKey) -> Call[list[Receipt | None]]:
        def parse_result(result: Json) -> list[Receipt | None]:
            self.start_height = result["start_height"]
            pairs = zip(result["receipts"], self._rows, strict=True)
            return [fields and parse_receipt(fields, row.transfer) for fields, row in pairs]

        call = self._client._native.pay_rows(
            self._sender, get_key_argument(key), self._payout_id, self._rows, *self._options
        )
        return Call(call, parse_result, key)
