"""Reads payout files. Unlike `basalt payout`, it accepts only plain CSV with decimal points."""

import csv
import re
from itertools import product
from pathlib import Path

from .genesis import Genesis
from .payout_ids import Row
from .transactions import Transfer

REQUIRED_COLUMNS = {"to", "amount", "currency"}
OPTIONAL_COLUMNS = {"reference", "id"}
# A number with commas between its groups of digits, or with a decimal comma.
NUMBER_WITH_COMMA = re.compile(
    r"[1-9]\d{0,2}(,\d{3})+(\.\d+)?"
    r"|(\d+|[1-9]\d{0,2}([. '\u2019\xa0\u202f]\d{3})+),(?P<fraction>\d+)"
)
# A number, date, time or account id, such as 2027-10.
DIGIT_RUN = r"\d(?:[-/:.'\u2019\d]*\d)?"
POINT_ADVICE = "write it with a decimal point and no comma, such as 1250.00"
ORDER_ADVICE = "if that is meant, correct the row. Otherwise make the amount the first column"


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
    values = dict(zip(header, fields, strict=True))
    currency, reference = values["currency"], values.get("reference", "")
    amount = genesis.parse_amount(values["amount"], currency)
    check_split_amount(fields, header.index("amount"), currency, genesis.get_decimals(currency))
    return Row(Transfer(values["to"].upper(), currency, amount, reference), values.get("id", ""))


def check_split_amount(fields: list[str], index: int, currency: str, decimals: int) -> None:
    """Raise `ValueError` if the amount at `index` also reads as a part of one that commas split.

    The field count does not reveal that if the row has omitted other fields or separators. The
    other parts may end or start a text, as in `salary 1,250.00`.
    """
    for first, last in product(range(index, -1, -1), range(index, len(fields))):
        if text := _join_amount(fields[first : last + 1], index - first, currency, decimals):
            advice = POINT_ADVICE if first == index else ORDER_ADVICE
            raise ValueError(f"the amount also reads as {text}; {advice}")


def _join_amount(fields: list[str], amount_index: int, currency: str, decimals: int) -> str | None:
    """Return the amount that `fields` form, whole or without the text around their digits."""

    def match_number(text: str) -> re.Match[str] | None:
        symbol_pattern = rf"{re.escape(currency)}|[A-Z]{{0,2}}\$|[€£¥]"
        return NUMBER_WITH_COMMA.fullmatch(re.sub(symbol_pattern, "", text).strip())

    if match_number(text := ",".join(fields)):
        return text
    parts = fields.copy()
    if amount_index > 0 and (match := re.search(f"{DIGIT_RUN}$", parts[0])):
        parts[0] = match[0]
    if amount_index < len(parts) - 1 and (match := re.match(DIGIT_RUN, parts[-1])):
        parts[-1] = match[0]
    # Texts often start or end with a year, so the comma must precede minor units or thousands.
    match = match_number(text := ",".join(parts))
    return text if match and len(match["fraction"] or "") <= decimals else None
