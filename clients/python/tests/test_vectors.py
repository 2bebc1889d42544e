"""Checks the client against the vectors that the Rust implementation generates."""

import json

import pytest

from basalt_ledger import (
    Genesis,
    ProofError,
    ProofVerifier,
    Transaction,
    Transfer,
    create_payment_id,
    format_payment_id,
    parse_payment_id,
)
from basalt_ledger.transactions import format_operation, parse_operation

STATUS_FIELDS = ["id", "state", "debit_height", "credit_height", "decline_reason", "opened_account"]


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


def test_verifies_outcomes_and_terms(vectors, genesis):
    for vector in vectors["transactions"] + vectors["payments"]:
        expected, signed = vector["response"], vector["signed"]
        receipt = ProofVerifier(genesis).verify_receipt(json.dumps(expected))
        for field in STATUS_FIELDS:
            assert getattr(receipt, field) == expected.get(field)
        assert format_operation(receipt.operation) == signed["operation"]
        assert receipt.sender == signed["from"]
        assert str(receipt.payment_id) == str(signed.get("payment_id"))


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


def test_derives_the_same_values_from_a_payment_id(vectors, genesis):
    expected = vectors["derived_ids"]
    payment_id = parse_payment_id(expected["text"], "bp98-0")
    assert format_payment_id(payment_id, "BP98-0") == expected["text"]
    assert genesis.select_registrar(payment_id) == expected["registrar"]
    for sender in ("BP95-1", None):
        with pytest.raises(ValueError, match="check the id and the sender"):
            parse_payment_id(expected["text"], sender)


def test_verifies_accounts(vectors, start_mock_node, create_client):
    for expected in vectors["accounts"]:
        client = create_client(start_mock_node({"accounts/": expected}))
        account = client.get_account(expected["id"])
        balances = {code: str(amount) for code, amount in account.balances.items()}
        assert balances == expected["balances"]
        assert account.next_nonce == int(expected["next_nonce"])
        assert (account.height, account.public_key.hex()) == (
            expected["height"],
            expected["public_key"],
        )


def test_refuses_an_edited_receipt(vectors, genesis):
    verifier, saved = ProofVerifier(genesis), vectors["payments"][0]["response"]
    expected = Transfer("BP83-5", saved["operation"]["currency"], 75, "order 9")
    assert verifier.verify_receipt(json.dumps(saved).encode()).operation == expected
    for document, message in [
        (saved | {"operation": saved["operation"] | {"amount": "7500"}}, "operation differs"),
        (saved | {"timestamp_ms": 1}, "status differs"),
        (vectors["payments"][1]["response"] | {"state": "credited"}, "status differs"),
        (saved | {"height": 1}, "height differs"),
        (saved | {"amount": "7500"}, 'does not support its field "amount"'),
        (saved | {"proof": None}, "has no proof"),
        ([], "malformed"),
    ]:
        with pytest.raises(ProofError, match=message):
            verifier.verify_receipt(json.dumps(document))
    text = json.dumps(vectors["payments"][1]["response"])
    for original, replacement in [
        ("{", '{"from": "BP95-1", "from": null, '),
        ('"operation": {', '"operation": {"amount": "7500", '),
        ('"shard": {', '"shard": {"amount": "7500", '),
        ('"state": "declined"', '"state": null'),
        ("declined", "\ud800"),
    ]:
        with pytest.raises(ProofError):
            verifier.verify_receipt(text.replace(original, replacement, 1))


def test_accepts_only_the_same_block_credits_that_the_block_kept(vectors, genesis):
    verifier, cases = ProofVerifier(genesis), vectors["same_block_credits"]
    for case in cases["valid"]:
        receipt = verifier.verify_receipt(json.dumps(case["transaction"]))
        assert receipt.state == case["transaction"]["state"]
    for case in cases["forged"]:
        with pytest.raises(ProofError):
            verifier.verify_receipt(json.dumps(case["transaction"]))


def test_rejects_a_change_of_any_proof_byte(vectors, genesis):
    verifier, response = ProofVerifier(genesis), vectors["transactions"][0]["response"]
    for proof in generate_mutations(response["proof"]):
        with pytest.raises(ProofError):
            verifier.verify_receipt(json.dumps(response | {"proof": proof}))


def test_rejects_an_id_with_any_digit_changed(vectors, start_mock_node, create_client):
    response = vectors["payments"][0]["response"]
    for parse_id, text in [
        (create_client(start_mock_node({"transactions/": response})).get_receipt, response["id"]),
        (parse_payment_id, "07070707-0707-0707-0707-070707070707.9bee64"),
        (lambda text: parse_payment_id(text, "BP98-0"), vectors["derived_ids"]["text"]),
    ]:
        parse_id(text)
        for index in (index for index, digit in enumerate(text) if digit.isalnum()):
            with pytest.raises(ValueError, match="check the id"):
                parse_id(f"{text[:index]}{int(text[index], 16) ^ 1:x}{text[index + 1 :]}")


def test_decodes_and_verifies_every_operation_of_version_5(vectors):
    cases = vectors["version_5"]["operations"]
    verifier = ProofVerifier(Genesis(cases["genesis"]))
    for vector in cases["transactions"]:
        expected = parse_operation(vector["signed"]["operation"])
        assert parse_operation(format_operation(expected)) == expected
        if "sequence" not in vector["signed"]:
            encoded = bytes.fromhex(vector["transaction"])
            transaction = Transaction.decode(encoded, ["USD", "EUR"])
            assert transaction.operation == expected
            assert transaction.encode(["USD", "EUR"]) == encoded
        if "response" in vector:
            assert verifier.verify_receipt(json.dumps(vector["response"])).operation == expected
