"""Attempts that the SDKs of earlier releases stored."""

import json
from dataclasses import asdict
from pathlib import Path

import pytest

from basalt_ledger import Attempt, SigningKey, Transaction

FIXTURES = json.loads((Path(__file__).parents[2] / "stored-attempts.json").read_bytes())


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
def test_stored_attempts_open_whole(release):
    fixture = FIXTURES[release]
    chain_id, codes = bytes.fromhex(fixture["chain_id"]), fixture["currency_codes"]
    key = SigningKey(bytes.fromhex(fixture["key_seed"]))
    for item in fixture["attempts"]:
        attempt = Attempt.from_json(item["python_json"])
        assert asdict(attempt) == json.loads(item["python_json"])
        transaction = Transaction.decode(bytes.fromhex(attempt.transaction_hex), codes)
        expected = transaction.sign(chain_id, codes, key, attempt.created_after)
        assert attempt.payment_id == expected.payment_id
        assert expected.id.startswith(attempt.id)
        assert asdict(attempt) | {"id": expected.id} == asdict(expected)
