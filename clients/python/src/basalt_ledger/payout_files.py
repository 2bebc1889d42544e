"""Reads payout files, with the rules of `basalt payout`."""

import json
from collections.abc import Sequence

from . import _native
from ._native import Genesis
from .base_client import FilePath
from .payout_ids import Row
from .transactions import Transfer


class _FileRow(Row):
    """Errors name its `line`. For any other row they name its position, counted from 1."""

    line: int


def read_rows(
    genesis: Genesis,
    path: FilePath,
    *,
    currency: str | None = None,
    ignored_columns: Sequence[str] = (),
    ignored_titles: Sequence[str] = (),
    allow_hex_text: bool = False,
) -> list[Row]:
    """Read a CSV file whose header names the columns. Raises `ValueError` with the line.

    The keyword arguments are the options of `basalt payout`.
    """
    options = (currency, ignored_columns, ignored_titles, allow_hex_text)
    rows: list[Row] = []
    for terms, row_id, line in json.loads(_native.read_payout_file(genesis, path, *options)):
        row = _FileRow(Transfer(*terms), row_id)
        row.line = line
        rows.append(row)
    return rows
