"""Checks the client against the vectors that the Rust implementation generates."""

from dataclasses import asdict

import httpx
import pytest

from basalt_ledger import (
    Client,
    NotAcceptedError,
    OpenAccount,
    OutcomeUnknownError,
    ProofError,
    ProofVerifier,
    RotateKey,
    SigningKey,
    Transaction,
    Transfer,
    UnavailableError,
)
from basalt_ledger.encoding import Domain, compute_hash

SENDER = "BP98-0"
CREATED_AFTER = 2


def sign_transaction(vectors, genesis, transaction):
    key = SigningKey(bytes.fromhex(vectors["key_seed"]))
    return transaction.sign(genesis.chain_id, genesis.currency_codes, key, CREATED_AFTER)


def parse_transaction(signed):
    fields = signed["operation"]
    if fields["type"] == "transfer":
        operation = Transfer(
            fields["to"], fields["currency"], int(fields["amount"]), fields["reference"]
        )
    else:
        operation_type = OpenAccount if fields["type"] == "open_account" else RotateKey
        operation = operation_type(bytes.fromhex(fields["public_key"]))
    return Transaction(signed["from"], int(signed["nonce"]), signed["expiry_height"], operation)


def generate_mutations(value):
    """Yield a copy of a proof for each of its bytes, with one bit of that byte flipped."""
    if isinstance(value, dict):
        for key, item in value.items():
            yield from ({**value, key: mutation} for mutation in generate_mutations(item))
    elif isinstance(value, list):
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


def test_reproduces_ids_and_signatures(vectors, genesis):
    for vector in vectors["transactions"]:
        attempt = sign_transaction(vectors, genesis, parse_transaction(vector["signed"]))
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


def test_verifies_outcomes(vectors, genesis):
    for vector in vectors["transactions"]:
        expected = vector["response"]
        receipt = asdict(
            ProofVerifier(genesis).verify_transaction(expected["id"], expected["proof"])
        )
        chunk_header = bytes.fromhex(expected["proof"]["debit"]["chunk_header"])
        assert receipt.pop("debit_chunk_hash") == compute_hash(Domain.CHUNK_HEADER, chunk_header)
        assert receipt == {field: expected.get(field) for field in receipt}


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


@pytest.fixture
def lying_node_client(vectors, genesis):
    """A client of a node that calls every transaction expired and serves only account 0."""

    def handle_request(request):
        if request.method == "POST":
            return httpx.Response(422, json={"code": "expired", "detail": "mock"})
        if "/chunks/" in request.url.path:
            chunk = vectors["shard_0_chunks"][int(request.url.path.split("/")[-1]) - 1]
            return httpx.Response(200, content=bytes.fromhex(chunk))
        is_head = request.url.path == "/v1/head"
        return httpx.Response(200, json=vectors["head"] if is_head else vectors["accounts"][0])

    http_client = httpx.Client(transport=httpx.MockTransport(handle_request))
    timeouts = {"read_timeout_seconds": 0, "transaction_timeout_seconds": 0}
    return Client(genesis, ["http://mock.invalid"], http_client=http_client, **timeouts)


def test_rejects_the_proof_of_another_account(lying_node_client):
    with pytest.raises(UnavailableError, match="Merkle path"):
        lying_node_client.get_account("BP92-2")


@pytest.mark.parametrize("is_removed_from_chunk", [False, True])
def test_ignores_false_expiry(vectors, genesis, lying_node_client, is_removed_from_chunk):
    attempt = sign_transaction(
        vectors, genesis, parse_transaction(vectors["transactions"][0]["signed"])
    )
    if is_removed_from_chunk:
        chunks = vectors["shard_0_chunks"]
        chunks[CREATED_AFTER] = chunks[CREATED_AFTER].replace(attempt.transaction_hex, "")
    with pytest.raises(OutcomeUnknownError):
        lying_node_client.submit_attempt(attempt)


@pytest.mark.parametrize(
    ("nonce", "expiry_height", "expected"),
    [(1, 9, NotAcceptedError), (50, 4, NotAcceptedError), (50, 5, OutcomeUnknownError)],
)
def test_proves_non_execution_by_conflict_or_expiry(
    vectors, genesis, lying_node_client, nonce, expiry_height, expected
):
    transaction = Transaction(SENDER, nonce, expiry_height, Transfer("BP95-1", "USD", 1))
    with pytest.raises(expected):
        lying_node_client.submit_attempt(sign_transaction(vectors, genesis, transaction))
