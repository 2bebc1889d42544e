"""The client's answers when nodes lie, lack history or disagree with the local clock."""

import json
import threading
import time
from dataclasses import asdict

import pytest

from basalt_ledger import (
    Attempt,
    OutcomeUnknownError,
    SigningKey,
    Transfer,
    UnavailableError,
    create_payment_id,
)
from basalt_ledger.payment_ids import get_created_ms

SENDER = "BP98-0"
TRANSFER = Transfer("BP95-1", "USD", 1)
EMPTY_LOOKUP = {"proof": {"chunks": [], "credits": [], "absences": []}}


def build_problem(code, detail="mock"):
    return {"status": 410, "code": code, "detail": detail, "retryable": False}


@pytest.fixture
def lying_node(vectors, start_mock_node):
    """A node that calls every transaction expired."""

    def get_chunk(handler):
        return bytes.fromhex(vectors["shard_0_chunks"][int(handler.path.split("/")[-1]) - 1])

    return start_mock_node({"transactions": build_problem("expired"), "shards/0/": get_chunk})


@pytest.fixture
def late_head(vectors, describe_head):
    """A head after the window of the vectors' payments."""
    return describe_head(vectors["payment_lookup"]["response"]["proof"]["absences"][0]["shard"])


def test_rejects_the_proof_of_another_account(lying_node, create_client):
    with pytest.raises(UnavailableError, match="Merkle path"):
        create_client(lying_node).get_account("BP92-2")


@pytest.mark.parametrize("is_removed_from_chunk", [False, True])
def test_ignores_false_expiry(
    vectors, sign_vector, lying_node, create_client, is_removed_from_chunk
):
    attempt = sign_vector(vectors["transactions"][0])
    if is_removed_from_chunk:
        chunks, index = vectors["shard_0_chunks"], attempt.created_after
        chunks[index] = chunks[index].replace(attempt.transaction_hex, "")
    with pytest.raises(OutcomeUnknownError):
        create_client(lying_node, transaction_timeout_seconds=1).submit_attempt(attempt)


@pytest.mark.parametrize("code", ["payment_expired", "payment_conflict", "invalid_transaction"])
def test_refusal_without_a_proof_does_not_end_a_payment(
    vectors, sign_vector, start_mock_node, create_client, code
):
    vector = vectors["payments"][0]
    lookup = {"payments/status": EMPTY_LOOKUP | {"payments": [{"state": "expired"}]}}
    replies = [build_problem(code), vectors["payments"][1]["response"], vector["response"]]
    client = create_client(*(start_mock_node(lookup | {"transactions": item}) for item in replies))
    assert client.submit_attempt(sign_vector(vector)).state == "credited"


def test_stored_attempt_without_check_digits_gets_its_receipt(
    vectors, sign_vector, start_mock_node, create_client
):
    vector = vectors["transactions"][0]
    fields = asdict(sign_vector(vector))
    attempt = Attempt.from_json(json.dumps(fields | {"id": fields["id"][:96]}))
    client = create_client(start_mock_node({"transactions": vector["response"]}))
    receipt = client.submit_attempt(attempt)
    assert (receipt.id, receipt.state, receipt.is_repeat) == (attempt.id, "credited", False)


def test_signs_with_the_chain_time_and_without_barrier_or_account(
    vectors, start_mock_node, create_client
):
    node, chain_ms = start_mock_node({"accounts/": b""}), vectors["head"]["timestamp_ms"]
    expected_ms = 5000  # The local clock is years ahead of the vectors' chain.
    attempt = create_client(node).prepare_attempt(SENDER, SigningKey(bytes(32)), TRANSFER)
    assert attempt.payment_id.version == 7
    assert get_created_ms(attempt.payment_id) == chain_ms + expected_ms
    assert all("min_height=" in path for path in node.paths if path != "epochs?after=0")


def test_reads_from_one_healthy_node_among_silent_ones(start_mock_node, create_client):
    is_finished = threading.Event()
    silent_nodes = [
        start_mock_node({"": lambda _: is_finished.wait(60) and None}) for _ in range(7)
    ]
    try:
        assert create_client(*silent_nodes, start_mock_node()).get_account(SENDER)
    finally:
        is_finished.set()


def test_held_chain_time_does_not_reject_an_id_of_the_local_time(
    vectors, late_head, start_mock_node, create_client
):
    def get_head(handler):
        return vectors["head"] if "min_height=1&" in handler.path else late_head

    client = create_client(start_mock_node({"head": get_head, "accounts/": b""}))
    payment_id = create_payment_id(time.time_ns() // 10**6)
    with pytest.raises(UnavailableError, match="once the chain has resumed"):
        client.prepare_attempt(SENDER, SigningKey(bytes(32)), TRANSFER, payment_id=payment_id)
