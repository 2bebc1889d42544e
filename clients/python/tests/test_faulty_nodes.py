"""The client's answers when nodes lie, lack history or disagree with the local clock."""

import json
import signal
import threading
import time
from dataclasses import asdict
from itertools import islice

import pytest

from basalt_ledger import (
    Attempt,
    NotAcceptedError,
    OutcomeUnknownError,
    SigningKey,
    Transfer,
    UnavailableError,
)
from basalt_ledger.payment_ids import get_created_ms

SENDER = "BP98-0"
TRANSFER = Transfer("BP95-1", "USD", 1)
STATEMENT_PATH = f"accounts/{SENDER}/statement"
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
def late_head(vectors):
    """A head after the window of the vectors' payments."""
    return vectors["head"] | vectors["payment_lookup"]["response"]["proof"]["absences"][0]["shard"]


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


@pytest.mark.parametrize(
    ("nonce", "expiry_height", "expected"),
    [(1, 9, NotAcceptedError), (50, 4, NotAcceptedError), (50, 5, OutcomeUnknownError)],
)
def test_proves_non_execution_by_conflict_or_expiry(
    vectors, sign_vector, lying_node, create_client, nonce, expiry_height, expected
):
    fields = {"nonce": nonce, "expiry_height": expiry_height, "operation": TRANSFER}
    timeout_seconds = 1 if expected is OutcomeUnknownError else 120
    client = create_client(lying_node, transaction_timeout_seconds=timeout_seconds)
    with pytest.raises(expected):
        client.submit_attempt(sign_vector(vectors["transactions"][0], **fields))


@pytest.mark.parametrize("code", ["payment_expired", "payment_conflict", "invalid_transaction"])
def test_refusal_without_a_proof_does_not_end_a_payment(
    vectors, sign_vector, start_mock_node, create_client, code
):
    vector = vectors["payments"][0]
    lookup = {"payments/status": EMPTY_LOOKUP | {"payments": [{"state": "expired"}]}}
    replies = [build_problem(code), vectors["payments"][1]["response"], vector["response"]]
    client = create_client(*(start_mock_node(lookup | {"transactions": item}) for item in replies))
    assert client.submit_attempt(sign_vector(vector)).state == "credited"


def test_withheld_outcome_does_not_make_a_payment_unused(
    vectors, late_head, start_mock_node, create_client
):
    lookup = vectors["payment_lookup"]
    withheld = {"proof": lookup["response"]["proof"] | {"chunks": []}}
    nodes = [
        start_mock_node({"head": late_head, "payments/status": response})
        for response in (withheld, EMPTY_LOOKUP, lookup["response"])
    ]
    payment_ids = [key["payment_id"] for key in lookup["payments"]]
    with pytest.raises(UnavailableError, match="is below min_height"):
        create_client(nodes[0]).get_payments(SENDER, payment_ids)
    assert create_client(*nodes).get_payments(SENDER, payment_ids)[0].state == "credited"


def test_pruned_payment_is_unknown(vectors, late_head, sign_vector, start_mock_node, create_client):
    routes = {"transactions": build_problem("not_retained"), "payments/status": EMPTY_LOOKUP}
    client = create_client(start_mock_node(routes | {"head": late_head}))
    attempt = sign_vector(vectors["payments"][0])
    assert client.get_payment(SENDER, attempt.payment_id).state == "unknown"
    with pytest.raises(OutcomeUnknownError, match="no node retains its history"):
        client.submit_attempt(attempt)
    with pytest.raises(OutcomeUnknownError, match="not_retained"):
        client.get_receipt(attempt.id)


def test_stored_attempt_without_check_digits_gets_its_receipt(
    vectors, sign_vector, start_mock_node, create_client
):
    vector = vectors["transactions"][0]
    fields = asdict(sign_vector(vector))
    attempt = Attempt.from_json(json.dumps(fields | {"id": fields["id"][:96]}))
    client = create_client(start_mock_node({"transactions": vector["response"]}))
    receipt = client.submit_attempt(attempt)
    assert (receipt.id, receipt.state, receipt.is_repeat) == (attempt.id, "credited", False)


@pytest.mark.parametrize(("offset_ms", "expected_ms"), [(-3000, 0), (700, 700), (10**9, 5000)])
def test_signs_with_the_chain_time_and_without_barrier_or_account(
    vectors, start_mock_node, create_client, monkeypatch, offset_ms, expected_ms
):
    node, chain_ms = start_mock_node({"accounts/": b""}), vectors["head"]["timestamp_ms"]
    monkeypatch.setattr(time, "time_ns", lambda: (chain_ms + offset_ms) * 10**6)
    attempt = create_client(node).prepare_attempt(SENDER, SigningKey(bytes(32)), TRANSFER)
    assert attempt.payment_id.version == 7
    assert get_created_ms(attempt.payment_id) == chain_ms + expected_ms
    assert all("min_height=" in path for path in node.paths if path != "epochs?after=0")


def test_statement_is_complete_or_names_the_missing_heights(start_mock_node, create_client):
    page = {"height": 4, "from_height": 1, "entries": [{"height": 1}]}
    problem = build_problem("not_retained", "no replica retains heights 1 through 2")
    replies = [problem, page | {"from_height": 3, "entries": []}, page]
    nodes = [start_mock_node({STATEMENT_PATH: reply}) for reply in replies]
    for node in nodes[:2]:
        with pytest.raises(UnavailableError, match="heights 1 through 2"):
            list(create_client(node).iter_statement(SENDER, 1))
    assert list(create_client(*nodes).iter_statement(SENDER, 1)) == page["entries"]


def test_events_are_complete_and_unique_across_faulty_nodes(start_mock_node, create_client):
    def start_node(*positions):
        def encode_stream(handler):
            from_height = int(handler.path.split("from_height=")[1])
            return "".join(
                f"event: {'transaction' if index else 'height'}\n"
                f"data: {json.dumps({'height': height, 'cursor': f'{height}-{index}'})}\n\n"
                for height, index in positions
                if height >= from_height
            ).encode()

        return start_mock_node({"events": encode_stream})

    client = create_client(
        start_node((1, 1), (2, 1)),  # Ends within a height.
        start_node((2, 1), (2, 1), (2, None)),  # Repeats an event.
        start_node((1000, None)),  # Reports a height that is not finalized.
        start_node((1, 1), (2, 1), (2, 2), (4, None)),
    )
    blocks = islice(client.iter_events(1, SENDER), 3)
    cursors = {block.height: [event["cursor"] for event in block.events] for block in blocks}
    assert cursors == {1: ["1-1"], 2: ["2-1", "2-2"], 4: []}


def test_events_end_at_pruned_history(start_mock_node, create_client):
    problem = json.dumps(build_problem("not_retained", "heights 1 through 2"))
    node = start_mock_node({"events": f"event: problem\ndata: {problem}\n\n".encode()})
    with pytest.raises(UnavailableError, match="not_retained: heights 1 through 2"):
        next(create_client(node).iter_events(1))


def test_events_continue_with_the_same_block_after_any_exception(start_mock_node, create_client):
    problem = json.dumps(build_problem("not_retained"))
    available_heights, interruptions = [1], []

    def encode_stream(handler):
        from_height = int(handler.path.split("from_height=")[1])
        while interruptions:
            signal.pthread_kill(threading.main_thread().ident, interruptions.pop())
            time.sleep(0.1)
        heights = [height for height in available_heights if height >= from_height]
        messages = [f'event: height\ndata: {{"height": {height}}}\n\n' for height in heights]
        return f"{''.join(messages)}event: problem\ndata: {problem}\n\n".encode()

    blocks = create_client(start_mock_node({"events": encode_stream})).iter_events(1)
    assert next(blocks).height == 1
    for _ in range(2):
        with pytest.raises(UnavailableError, match="not_retained"):
            next(blocks)
    available_heights += [2, 3]
    interruptions.append(signal.SIGUSR1)
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        next(blocks)
    signal.signal(signal.SIGUSR1, previous_handler)
    time.sleep(0.3)  # The interrupted read completes meanwhile.
    assert [block.height for block in islice(blocks, 2)] == [2, 3]


def test_does_not_resolve_a_payment_id_whose_status_is_unknown(
    vectors, late_head, start_mock_node, create_client
):
    client = create_client(start_mock_node({"payments/status": EMPTY_LOOKUP, "head": late_head}))
    with pytest.raises(UnavailableError, match="no node proved whether"):
        client.resolve_payment_id(SENDER, vectors["payments"][0]["signed"]["payment_id"])


def test_reads_from_one_healthy_node_among_silent_ones(start_mock_node, create_client):
    is_finished = threading.Event()
    silent_nodes = [
        start_mock_node({"": lambda _: is_finished.wait(60) and None}) for _ in range(7)
    ]
    try:
        assert create_client(*silent_nodes, start_mock_node()).get_account(SENDER)
    finally:
        is_finished.set()
