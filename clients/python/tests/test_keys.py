"""Secret and public keys cannot take each other's role."""

import pytest

from basalt_ledger import Client, Genesis, OpenAccount, RotateKey, SigningKey
from basalt_ledger.keys import format_public_key, parse_public_key


def test_generates_a_private_file_once(tmp_path):
    key = SigningKey.generate_file(path := tmp_path / "account.key")
    assert path.stat().st_mode & 0o777 == 0o600
    with pytest.raises(FileExistsError):
        SigningKey.generate_file(path)
    assert RotateKey(SigningKey.from_file(path).public_key).public_key == key.public_key


def test_opens_unmarked_files_but_never_takes_a_public_key_as_a_new_secret(tmp_path):
    path, seeds = tmp_path / "account.key", [bytes([byte]) * 32 for byte in range(256)]
    for seed in seeds:
        path.write_text(seed.hex() + "\n")
        public_key = SigningKey(seed).public_key
        assert SigningKey.from_file(path).public_key == public_key
        assert parse_public_key(format_public_key(public_key)) == public_key
        with pytest.raises(ValueError, match="no public key"):
            parse_public_key(path.read_text())
        path.write_text(public_key.hex() + "\n")
        for operation_type in (OpenAccount, RotateKey):
            with pytest.raises(ValueError, match="appears to hold a public key"):
                operation_type(SigningKey.from_file(path).public_key)


@pytest.mark.parametrize("prefix", ["", "basalt-secret-key-2:"])
def test_does_not_quote_a_key_that_is_passed_as_a_path(prefix):
    with pytest.raises(
        ValueError, match=r"^path is a key, expected the path of a secret key file$"
    ):
        SigningKey.from_file(prefix + "ab" * 32)


@pytest.mark.parametrize(
    "load", [SigningKey.from_file, Genesis.from_file, Client.from_network_file]
)
def test_file_errors_omit_a_damaged_key_that_is_passed_as_a_path(load):
    with pytest.raises(FileNotFoundError, match=r"directory: 'SECRET-KEY-2:<redacted>'$"):
        load("SECRET-KEY-2:" + "AB" * 32)


def test_rejects_a_public_key_with_any_changed_digit_or_without_check_digits():
    text = format_public_key(SigningKey(bytes([7]) * 32).public_key)
    variants = {
        text[:index] + digit + text[index + 1 :]
        for index in range(len(text))
        for digit in "0123456789abcdef"
    }
    for variant in variants - {text} | {text.partition(".")[0]}:
        with pytest.raises(ValueError, match="no public key"):
            parse_public_key(variant)
