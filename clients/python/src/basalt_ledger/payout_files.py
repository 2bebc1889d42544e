"""Reads payout files. Unlike `basalt payout`, it accepts only plain CSV with decimal points."""

import csv
import io
import re
from itertools import product
from pathlib import Path

from .genesis import Genesis
from .keys import has_secret_key_prefix, has_unmarked_key, quote_input, read_file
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
ACCOUNT_ID = re.compile("[Bb][Pp][0-9]{2}-[0-9]*")
FULLY_QUOTED_LINE = re.compile(r'(?:"[^"]*"|,)*\s*')
# Control characters other than a tab, and the line and paragraph separators.
REFUSED_CONTROL = re.compile(r"[\x00-\x08\x0a-\x1f\x7f-\x9f\u2028\u2029]")
SPLIT_AMOUNT_ADVICE = (
    "if that is meant, write it as one field with a decimal point. "
    "Otherwise put each field of the row in double quotes"
)
LINE_BREAK_ERROR = (
    "a quoted value continues on the next line, so it could hide a row; "
    "remove the stray quote, or replace the line break with a space"
)
UNMARKED_KEY_ERROR = (
    "a field has 64 hexadecimal digits, so it may be a secret key; remove them, "
    "or pass --allow-hex-text if they are public, such as a hash"
)


def read_rows(genesis: Genesis, path: Path, *, allow_hex_text: bool = False) -> list[Row]:
    """Read a UTF-8 file whose first line names the columns. Raises `ValueError` with the line.

    A value with 64 hexadecimal digits may be a secret key, so it needs `allow_hex_text`.
    """
    rows: list[Row] = []
    row_ids: set[str] = set()
    lines = list(io.TextIOWrapper(io.BytesIO(read_file(path)), encoding="utf-8-sig"))
    reader, line = csv.reader(lines, strict=True), 1
    try:
        _check_characters(header := next(reader, []))
        header = [name.strip().lower() for name in header]
        if sorted(header) != sorted(REQUIRED_COLUMNS | (OPTIONAL_COLUMNS & set(header))):
            expected = "to, amount, currency, and optionally reference and id"
            raise ValueError(f"the header is {quote_input(header)}, expected {expected}")
        while (line := reader.line_num + 1) and (fields := next(reader, None)) is not None:
            record = "".join(lines[line - 1 : reader.line_num])
            is_fully_quoted = FULLY_QUOTED_LINE.fullmatch(record) is not None
            _check_characters(fields)
            _check_hidden_rows(fields, is_fully_quoted)
            if not allow_hex_text and any(map(has_unmarked_key, fields)):
                raise ValueError(UNMARKED_KEY_ERROR)
            if any(fields := [field.strip() for field in fields]):
                rows.append(row := _parse_row(genesis, header, fields, is_fully_quoted))
                if "id" in header and (not row.id or row.id in row_ids):
                    raise ValueError(f"id {quote_input(row.id)} is empty or repeated")
                row_ids.add(row.id)
    except (csv.Error, ValueError) as error:
        raise ValueError(f"line {line}: {error}") from error
    if not rows:
        raise ValueError(f"{path} has no rows below its header")
    return rows


def _check_characters(fields: list[str]) -> None:
    for field in fields:
        # `_check_hidden_rows` decides on line breaks.
        if match := REFUSED_CONTROL.search(field.replace("\n", "")):
            raise ValueError(
                f"a field has the control character U+{ord(match[0]):04X}, so it could hide a row; "
                "replace it with a space"
            )
        if has_secret_key_prefix(field):
            raise ValueError("a field has the prefix of a secret key; remove the key from the file")


def _check_hidden_rows(fields: list[str], is_fully_quoted: bool) -> None:
    """Raise `ValueError` if a field could itself be a row.

    A missing line break joins a row to a field, unless every field is quoted, and two stray quotes
    join whole lines into one quoted field.
    """
    for field in fields:
        other_text, account_count = ACCOUNT_ID.subn("", field, count=1)
        has_payment_terms = account_count and re.search("[0-9]", other_text)
        parts = field.split(",")
        number_count = sum(re.search("[0-9]", part) is not None for part in parts)
        has_row_shape = number_count > 1 or len(parts) >= len(fields)
        if "\n" in field and (has_payment_terms or has_row_shape):
            raise ValueError(LINE_BREAK_ERROR)
        if has_payment_terms and not is_fully_quoted:
            raise ValueError(
                "a field has an account id and other digits, so it could hide a row; give that row "
                "its own line. If it is only text, put each field of the row in double quotes"
            )


def _parse_row(
    genesis: Genesis, header: list[str], fields: list[str], is_fully_quoted: bool
) -> Row:
    if len(fields) != len(header):
        raise ValueError(f"the row has {len(fields)} fields, expected {len(header)}")
    values = dict(zip(header, fields, strict=True))
    if "\n" in values["to"] + values["amount"]:
        raise ValueError(LINE_BREAK_ERROR)
    values = {name: value.replace("\n", " ") for name, value in values.items()}
    currency, reference = values["currency"], values.get("reference", "")
    amount = genesis.parse_amount(values["amount"], currency)
    if not is_fully_quoted:
        check_split_amount(fields, header.index("amount"), currency, genesis.get_decimals(currency))
    return Row(Transfer(values["to"].upper(), currency, amount, reference), values.get("id", ""))


def check_split_amount(fields: list[str], index: int, currency: str, decimals: int) -> None:
    """Raise `ValueError` if the amount at `index` also reads as a part of one that commas split.

    The field count does not reveal that if the row has omitted other fields or separators. The
    other parts may end or start a text, as in `salary 1,250.00`.
    """
    for first, last in product(range(index, -1, -1), range(index, len(fields))):
        if text := _join_amount(fields[first : last + 1], index - first, currency, decimals):
            raise ValueError(f"the amount also reads as {text}; {SPLIT_AMOUNT_ADVICE}")


def _join_amount(fields: list[str], amount_index: int, currency: str, decimals: int) -> str | None:
    """Return the amount that `fields` form, whole or without the text around their digits."""

    def match_number(text: str) -> re.Match[str] | None:
        code = "" if currency.isdigit() else f"{re.escape(currency)}|"
        symbol_pattern = rf"{code}[A-Z]{{0,2}}\$|[€£¥]"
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
