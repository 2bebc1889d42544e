"""Checks the client against the vectors that the Rust implementation generates."""

import json
from uuid import UUID

import pytest

from basalt_ledger import (
    ProofError,
    ProofVerifier,
    Transfer,
    create_payment_id,
    format_payment_id,
    parse_payment_id,
)
from basalt_ledger.payment_ids import derive_successor_id
from basalt_ledger.transactions import format_operation, parse_transaction_id

STATUS_FIELDS = ["id", "state", "debit_height", "credit_height", "decline_reason", "opened_account"]


def list_lookup_keys(vectors):
    return [(key["from"], UUID(key["payment_id"])) for key in vectors["payment_lookup"]["payments"]]


def generate_mutations(value):
    """Yield a copy of a proof for each of its bytes, with one bit of that byte flipped."""
    if isinstance(value, dict):
        for key, item in value.items():
            yield from ({**value, key: mutation} for mutation in generate_mutations(item))
    elif isinstance(value, list):
        if all(isinstance(item, str) for item in value):
            yield [*value, "00" * 32]
        for index, item in enumerate(value):
            for mutation in generate_mutations(item):
                yield [*value[:index], mutation, *value[index + 1 :]]
    elif isinstance(value, str):
        for shift in range(0, 4 * len(value), 8):
            yield f"{int(value, 16) ^ 1 << shift:0{len(value)}x}"
    else:
        yield value ^ 1


def test_computes_chain_id(vectors, genesis):
    assert genesis.chain_id.hex() == vectors["head"]["chain_id"]


def test_reproduces_ids_and_signatures(vectors, sign_vector):
    for vector in vectors["transactions"] + vectors["payments"]:
        attempt = sign_vector(vector)
        assert attempt.id == vector["response"]["id"]
        assert attempt.signature_hex == vector["signed"]["signature"]


def test_verifies_accounts(vectors, genesis):
    for expected in vectors["accounts"]:
        account = ProofVerifier(genesis).verify_account(expected["id"], expected["proof"])
        assert {code: str(amount) for code, amount in account.balances.items()} == expected[
            "balances"
        ]
        assert account.used_nonces[-1].stop == int(expected["next_nonce"])
        assert (account.height, account.public_key.hex()) == (
            expected["height"],
            expected["public_key"],
        )


def test_verifies_outcomes_and_terms(vectors, genesis):
    for vector in vectors["transactions"] + vectors["payments"]:
        expected, signed = vector["response"], vector["signed"]
        receipt = ProofVerifier(genesis).verify_receipt(json.dumps(expected))
        for field in STATUS_FIELDS:
            assert getattr(receipt, field) == expected.get(field)
        assert format_operation(receipt.operation) == signed["operation"]
        assert receipt.sender == signed["from"]
        assert str(receipt.payment_id) == str(signed.get("payment_id"))


def test_edited_receipt_has_the_proved_terms(vectors, genesis):
    verifier, saved = ProofVerifier(genesis), vectors["payments"][0]["response"]
    expected = Transfer("BP83-5", saved["operation"]["currency"], 75, "order 9")
    edited = saved | {"operation": saved["operation"] | {"amount": "7500", "to": "BP95-1"}}
    assert verifier.verify_transaction(edited["id"], edited["proof"]).operation == expected
    for document, message in [
        (edited, "but the proof has .*'BP83-5'.*'75'"),
        (saved | {"timestamp_ms": 1}, "timestamp_ms is 1, but the proof has"),
        (vectors["payments"][1]["response"] | {"state": "credited"}, "the proof has 'declined'"),
        (saved | {"height": 1}, "height is 1, but the proof has"),
        (saved | {"amount": "7500"}, "does not support the field 'amount'"),
        (saved | {"proof": None}, "malformed or has no proof"),
        ([], "malformed or has no proof"),
    ]:
        with pytest.raises(ProofError, match=message):
            verifier.verify_receipt(json.dumps(document))
    text = json.dumps(vectors["payments"][1]["response"])
    for original, replacement, message in [
        ("{", '{"from": "BP95-1", "from": null, ', "repeats the field 'from'"),
        ('"operation": {', '"operation": {"amount": "7500", ', "repeats the field 'amount'"),
        ('"shard": {', '"shard": {"amount": "7500", ', "does not support the field 'amount'"),
        ('"state": "declined"', '"state": null', "state is missing"),
    ]:
        with pytest.raises(ProofError, match=message):
            verifier.verify_receipt(text.replace(original, replacement, 1))


def test_verifies_presence_and_absence_of_payments(vectors, genesis):
    response = vectors["payment_lookup"]["response"]
    statuses = ProofVerifier(genesis).verify_payments(list_lookup_keys(vectors), response)
    assert [status.state for status in statuses] == ["credited", "declined", "expired", "pending"]
    assert statuses[0].receipt.id == vectors["payments"][0]["response"]["id"]


def test_accepts_only_the_same_block_credits_that_the_block_kept(vectors, genesis):
    verifier, cases = ProofVerifier(genesis), vectors["same_block_credits"]
    for case in cases["valid"]:
        receipt = verifier.verify_receipt(json.dumps(case["transaction"]))
        [status] = verifier.verify_payments([(receipt.sender, receipt.payment_id)], case["lookup"])
        assert (status.state, status.receipt) == (case["transaction"]["state"], receipt)
    for case in cases["forged"]:
        with pytest.raises(ProofError):
            verifier.verify_receipt(json.dumps(case["transaction"]))


def test_rejects_a_change_of_any_byte_of_a_payment_proof(vectors, genesis):
    verifier = ProofVerifier(genesis)
    for proof in generate_mutations(vectors["payment_lookup"]["response"]["proof"]):
        with pytest.raises(ProofError):
            verifier.verify_payments(list_lookup_keys(vectors), {"proof": proof})


def test_rejects_a_change_of_any_proof_byte(vectors, genesis):
    verifier = ProofVerifier(genesis)
    for verify_proof, response in [
        (verifier.verify_account, vectors["accounts"][0]),
        (verifier.verify_transaction, vectors["transactions"][0]["response"]),
    ]:
        for proof in generate_mutations(response["proof"]):
            with pytest.raises(ProofError):
                verify_proof(response["id"], proof)


def test_requires_more_than_two_thirds_of_stake(vectors, genesis):
    genesis.stakes[3] = 149
    assert ProofVerifier(genesis).verify_header(vectors["head"]) == 4
    genesis.stakes[3] = 150
    with pytest.raises(ProofError, match="signed_stake 300"):
        ProofVerifier(genesis).verify_header(vectors["head"])


@pytest.mark.parametrize("text", ["1.234", "1,50", "-1", "1e3", "", "1."])
def test_rejects_inexact_amounts(genesis, text):
    with pytest.raises(ValueError, match="amount"):
        genesis.parse_amount(text, "USD")


def test_rejects_mistyped_recipient():
    with pytest.raises(ValueError, match="check digits"):
        Transfer("BP95-2", "USD", 1)


def test_parses_a_uuid_and_the_equal_ulid():
    expected = create_payment_id(0x0123_4567_89AB, b"\xff" * 10)
    assert parse_payment_id("01234567-89AB-7fff-bfff-ffffffffffff") == expected
    assert parse_payment_id("014D2PF2DBFZZVZZZZZZZZZZZZ") == expected
    for text in ["", "order-17", "81ARZ3NDEKTSV4RRFFQ69G5FAV"]:
        with pytest.raises(ValueError, match="expected a UUIDv7 or ULID"):
            parse_payment_id(text)


def test_rejects_an_id_with_any_digit_changed(vectors):
    response = vectors["payments"][0]["response"]
    for parse_id, text in [
        (parse_transaction_id, response["id"]),
        (parse_payment_id, format_payment_id(UUID(response["payment_id"]))),
        (lambda text: parse_payment_id(text, "BP98-0"), vectors["derived_ids"]["text"]),
    ]:
        parse_id(text)
        for index in (index for index, digit in enumerate(text) if digit.isalnum()):
            with pytest.raises(ValueError, match="check the id"):
                parse_id(f"{text[:index]}{int(text[index], 16) ^ 1:x}{text[index + 1 :]}")


def test_derives_the_same_values_from_a_payment_id(vectors, genesis):
    expected = vectors["derived_ids"]
    payment_id = parse_payment_id(expected["text"], "bp98-0")
    assert expected == {
        "text": format_payment_id(payment_id, "BP98-0"),
        "successor": str(derive_successor_id(payment_id, genesis.payment_id_window_ms)),
        "registrar": genesis.select_registrar(payment_id),
    }
    for sender in ("BP95-1", None):
        with pytest.raises(ValueError, match="check the id and the sender"):
            parse_payment_id(expected["text"], sender)


def test_a_past_payment_set_proves_only_expiry(vectors, genesis):
    lookup = vectors["payment_lookup"]
    keys = [(key["from"], UUID(key["payment_id"])) for key in lookup["payments"]]
    proof = lookup["response"]["proof"] | {"chunks": []}
    response = {"height": lookup["response"]["height"] + 1, "proof": proof}
    states = [status.state for status in ProofVerifier(genesis).verify_payments(keys, response)]
    assert states == ["unknown", "unknown", "expired", "unknown"]
