"""Fields of a payout file that could hide a row or publish a secret key."""

from pathlib import Path

import pytest

from basalt_ledger import Transfer
from basalt_ledger.payout_files import read_rows
from basalt_ledger.payout_ids import Row


@pytest.fixture
def read_references(genesis, tmp_path):
    def read_content(rows, **options):
        (path := tmp_path / "rows.csv").write_bytes(
            f"to,amount,currency,reference\n{rows}".encode()
        )
        return [row.transfer.reference for row in read_rows(genesis, path, **options)]

    return read_content


@pytest.mark.parametrize(
    "reference", ["janBP92-2;20.00;USD", "janBP92-2 20 USD", '"jan\nBP92-2 20"', '"a\n2,1,USD,b"']
)
def test_refuses_a_field_that_could_be_a_row(read_references, reference):
    with pytest.raises(ValueError, match=r"line 2: .* could hide a row"):
        read_references(f"BP95-1,10.00,USD,{reference}\n")


def test_reads_text_with_an_account_id_or_a_quoted_line_break(read_references):
    rows = 'BP95-1,1,USD,for BP92-2\n"BP95-1","1","USD","17 of BP92-2"\nBP95-1,1,USD,"rent\r\nMay"'
    assert read_references(rows) == ["for BP92-2", "17 of BP92-2", "rent May"]


def test_refuses_the_digits_of_a_secret_key_unless_they_are_allowed(genesis, read_references):
    digits = "5e" * 32
    with pytest.raises(ValueError, match="may be a secret key"):
        read_references(f"BP95-1,1,USD,{digits}")
    assert read_references(f"BP95-1,1,USD,{digits}", allow_hex_text=True) == [digits]
    with pytest.raises(FileNotFoundError, match="<redacted>"):
        read_rows(genesis, Path(digits))


def test_skips_only_the_named_titles_and_columns(genesis, tmp_path):
    (path := tmp_path / "rows.csv").write_text("January\nto,amount,memo\nBP95-1,1.50,rent\n")
    options = {"currency": "USD", "ignored_columns": ["memo"], "ignored_titles": ["January"]}
    assert read_rows(genesis, path, **options) == [Row(Transfer("BP95-1", "USD", 150))]
    for name in options:
        with pytest.raises(ValueError, match=r"rows\.csv"):
            read_rows(genesis, path, **{key: options[key] for key in options.keys() - {name}})
