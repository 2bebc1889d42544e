"""Reads payout files. Unlike `basalt payout`, it accepts only plain CSV with decimal points."""

import csv
import re
from itertools import pairwise
from pathlib import Path

from .genesis import Genesis
from .payout_ids import Row
from .transactions import Transfer

REQUIRED_COLUMNS = {"to", "amount", "currency"}
OPTIONAL_COLUMNS = {"reference", "id"}


def read_rows(genesis: Genesis, path: Path) -> list[Row]:
    """Read a UTF-8 file whose first line names the columns. Raises `ValueError` with the line."""
    rows: list[Row] = []
    row_ids: set[str] = set()
    with path.open(encoding="utf-8-sig", newline="") as file:
        reader, line = csv.reader(file, strict=True), 1
        try:
            header = [name.strip().lower() for name in next(reader, [])]
            if sorted(header) != sorted(REQUIRED_COLUMNS | (OPTIONAL_COLUMNS & set(header))):
                expected = "to, amount, currency, and optionally reference and id"
                raise ValueError(f"the header is {header}, expected {expected}")
            while (line := reader.line_num + 1) and (fields := next(reader, None)) is not None:
                if any(fields := [field.strip() for field in fields]):
                    rows.append(row := _parse_row(genesis, header, fields))
                    if "id" in header and (not row.id or row.id in row_ids):
                        raise ValueError(f"id {row.id!r} is empty or repeated")
                    row_ids.add(row.id)
        except (csv.Error, ValueError) as error:
            raise ValueError(f"line {line}: {error}") from error
    if not rows:
        raise ValueError(f"{path} has no rows below its header")
    return rows


def _parse_row(genesis: Genesis, header: list[str], fields: list[str]) -> Row:
    if len(fields) != len(header):
        raise ValueError(f"the row has {len(fields)} fields, expected {len(header)}")
    if any(len(field.splitlines()) > 1 and field.count(",") >= len(header) - 1 for field in fields):
        raise ValueError("a stray quote joins this row with the next one")
    _check_split_amount(header, fields)
    values = dict(zip(header, fields, strict=True))
    currency, reference = values["currency"], values.get("reference", "")
    amount = genesis.parse_amount(values["amount"], currency)
    return Row(Transfer(values["to"].upper(), currency, amount, reference), values.get("id", ""))


def _check_split_amount(header: list[str], fields: list[str]) -> None:
    """Raise `ValueError` if the amount and an adjacent field also read as one amount."""
    # The field count reveals a split amount, unless the row has also omitted a field.
    for index, columns in enumerate(pairwise(header)):
        joined = ",".join(fields[index : index + 2])
        # An omitted id or middle field is less likely, so one digit after the comma does not count.
        min_digit_count = 1 if columns[0] == "amount" and header[-1] == "reference" else 2
        pattern = rf"(\d+,\d{{{min_digit_count},3}}|\d{{1,3}},\d{{3}}\.\d+) ?[$€£¥]?"
        if not re.fullmatch(pattern, joined):
            continue
        if columns[0] == "amount" and (columns[1] != "to" or header[-1] in OPTIONAL_COLUMNS):
            raise ValueError(f"the amount may be {joined}; write it with a decimal point")
        if columns[0] in OPTIONAL_COLUMNS and columns[1] == "amount":
            raise ValueError(f"the amount may be {joined}; move its column before {columns[0]}")
