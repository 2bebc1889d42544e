"""The client's answers when nodes lie, lack history or disagree with the local clock."""

import json
import multiprocessing
import signal
import sys
import threading
import time
from contextlib import nullcontext, suppress
from dataclasses import asdict
from itertools import accumulate, count, islice, permutations, takewhile
from urllib.parse import parse_qsl
from uuid import UUID

import pytest

from basalt_ledger import (
    Attempt,
    NotAcceptedError,
    OutcomeUnknownError,
    ProofVerifier,
    SigningKey,
    Transfer,
    UnavailableError,
    create_payment_id,
    events,
)
from basalt_ledger.commits import CommitVerifier
from basalt_ledger.event_loop import get_event_loop
from basalt_ledger.payment_ids import format_payment_id, get_created_ms

SENDER = "BP98-0"
CURRENT_BALANCE = 1_000_000
TRANSFER = Transfer("BP95-1", "USD", 1)
STATEMENT_PATH = f"accounts/{SENDER}/statement"
EMPTY_LOOKUP = {"proof": {"chunks": [], "credits": [], "absences": []}}


def build_problem(code, detail="mock"):
    return {"status": 410, "code": code, "detail": detail, "retryable": False}


def start_statement_node(start_mock_node, get_page, routes=None):
    """Start a node without past states, whose statement only a comparison can check."""
    pruned_states = {
        f"accounts/{SENDER}?proof=true&height={height}": build_problem("not_retained")
        for height in (1, 2, 3)
    }
    return start_mock_node({STATEMENT_PATH: get_page} | pruned_states | (routes or {}))


def build_credits(amounts):
    """Return one entry for each height in `amounts`, newest first, up to the current balance."""
    opening_balance = CURRENT_BALANCE - sum(amounts.values())
    return [
        {"height": height, "cursor": f"{height}-1", "amount": amount}
        | {"balance": opening_balance + total, "direction": "credit", "currency": "USD"}
        for (height, amount), total in zip(
            amounts.items(), accumulate(amounts.values()), strict=True
        )
    ][::-1]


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
    page = {"height": 4, "from_height": 1, "to_height": 4, "entries": build_credits({1: 5})}
    problem = build_problem("not_retained", "no replica retains heights 1 through 2")
    replies = [problem, page | {"from_height": 3, "entries": []}, page, page]
    nodes = [start_statement_node(start_mock_node, reply) for reply in replies]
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
        *(start_node((1, 1), (2, 1), (2, 2), (4, None)) for _ in range(2)),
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


def test_reads_beside_a_silent_node_with_the_longest_block_interval(
    genesis, start_mock_node, create_client
):
    genesis.block_interval_ms, is_finished = 60_000, threading.Event()
    silent_node = start_mock_node({"": lambda _: is_finished.wait(120) and None})
    client = create_client(start_mock_node(), silent_node, read_timeout_seconds=60)
    try:
        assert client.get_account(SENDER)
    finally:
        is_finished.set()


@pytest.fixture
def look_up_states(vectors, late_head, start_mock_node, create_client):
    """Return a function that looks the vectors' payments up on one node for each edited proof."""
    lookup = vectors["payment_lookup"]

    def look_up(*edits, convert_id=str, **options):
        response, proof = lookup["response"], lookup["response"]["proof"]
        replies = [response | {"proof": proof | edit} for edit in edits]
        nodes = [start_mock_node({"head": late_head, "payments/status": item}) for item in replies]
        payment_ids = [convert_id(key["payment_id"]) for key in lookup["payments"]]
        statuses = create_client(*nodes, **options).get_payments(SENDER, payment_ids)
        return [status.state for status in statuses]

    return look_up


def test_splits_a_look_up_that_a_node_leaves_unanswered(late_head, start_mock_node, create_client):
    sizes = []

    def answer_small_look_up(handler):
        sizes.append(len(json.loads(handler.body)["payments"]))
        return EMPTY_LOOKUP if sizes[-1] <= 3 else None

    node = start_mock_node({"head": late_head, "payments/status": answer_small_look_up})
    payment_ids = [create_payment_id(created_ms) for created_ms in range(40)]
    assert len(create_client(node).get_payments(SENDER, payment_ids)) == 40
    assert sizes == [40, *[3] * 13, 1]


def test_unavailable_id_spoils_no_other_attempt_of_a_batch(
    vectors, late_head, sign_vector, start_mock_node, create_client
):
    credited = sign_vector(vectors["payments"][0])
    response = vectors["payment_lookup"]["response"]
    proof = response["proof"] | {"absences": []}

    def look_up(handler):
        if len(json.loads(handler.body)["payments"]) == 1:
            return build_problem("history_unavailable") | {"retryable": True}
        return response | {"proof": proof}

    unavailable = sign_vector(vectors["payments"][0], payment_id=create_payment_id(5))
    results = {"results": [{"state": "refused"}] * 2}
    routes = {"head": late_head, "payments/status": look_up, "transactions/batch": results}
    client = create_client(
        start_mock_node(routes), read_timeout_seconds=5, transaction_timeout_seconds=30
    )
    receipt, error = client.submit_attempts([credited, unavailable])
    assert (receipt.state, type(error)) == ("credited", OutcomeUnknownError)


def test_used_id_without_its_outcome_spoils_no_other_id(vectors, genesis):
    lookup = vectors["payment_lookup"]
    keys = [(SENDER, UUID(key["payment_id"])) for key in lookup["payments"]]
    response = lookup["response"] | {"proof": lookup["response"]["proof"] | {"chunks": []}}
    states = [status.state for status in ProofVerifier(genesis).verify_payments(keys, response)]
    assert states == ["unknown", "unknown", "expired", "pending"]


def test_finds_a_credit_that_one_node_withholds(vectors, late_head, start_mock_node, create_client):
    response = vectors["payment_lookup"]["response"]
    proofs = [response["proof"] | {"absences": []} | edit for edit in ({"credits": []}, {})]
    nodes = [
        start_mock_node({"head": late_head, "payments/status": response | {"proof": proof}})
        for proof in proofs
    ]
    payment_id = vectors["payment_lookup"]["payments"][0]["payment_id"]
    assert create_client(nodes[0]).get_payment(SENDER, payment_id).state == "debited"
    assert create_client(*nodes).get_payment(SENDER, payment_id).state == "credited"


def test_id_whose_check_digits_omit_the_sender_is_never_unused(look_up_states):
    states = look_up_states({}, convert_id=format_payment_id)
    assert states == ["credited", "declined", "unknown", "unknown"]


def test_look_up_continues_after_its_timeout_while_it_verifies_headers(look_up_states, monkeypatch):
    verify_header, verified_headers = CommitVerifier.verify_header, set()

    def verify_slowly(verifier, proof):
        if "summary" in proof and proof["header"] not in verified_headers:
            verified_headers.add(proof["header"])
            time.sleep(2.1)
        return verify_header(verifier, proof)

    monkeypatch.setattr(CommitVerifier, "verify_header", verify_slowly)
    monkeypatch.setattr("basalt_ledger.session.MAX_CONCURRENT_LINKS", 1)
    states = look_up_states({}, read_timeout_seconds=2)
    assert states == ["credited", "declined", "expired", "pending"]
    assert len(verified_headers) > 1


def test_held_chain_time_does_not_reject_an_id_of_the_local_time(
    vectors, late_head, start_mock_node, create_client
):
    def get_head(handler):
        return vectors["head"] if "min_height=1&" in handler.path else late_head

    client = create_client(start_mock_node({"head": get_head, "accounts/": b""}))
    payment_id = create_payment_id(time.time_ns() // 10**6)
    with pytest.raises(UnavailableError, match="once the chain has resumed"):
        client.prepare_attempt(SENDER, SigningKey(bytes(32)), TRANSFER, payment_id=payment_id)


def test_events_pass_a_block_above_the_initial_size_limit(
    start_mock_node, create_client, monkeypatch
):
    monkeypatch.setattr(events, "MAX_BULK_BYTES", 1000)
    monkeypatch.setattr(events, "PROGRESS_BYTES", 100)
    monkeypatch.setattr(events, "PROGRESS_SECONDS", 0.1)
    messages = [("transaction", {"height": 1, "cursor": f"1-{index}"}) for index in range(1, 401)]
    messages.append(("height", {"height": 1}))
    stream = "".join(f"event: {name}\ndata: {json.dumps(data)}\n\n" for name, data in messages)
    client = create_client(start_mock_node({"events": stream.encode()}))
    assert len(next(client.iter_events(1, SENDER)).events) == 400
    monkeypatch.setattr(events, "MAX_BLOCK_BYTES", 8000)
    with pytest.raises(UnavailableError, match="exceed 8000 bytes"):
        next(client.iter_events(1, SENDER))


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_forked_worker_inherits_no_lock_of_the_event_loop(start_mock_node, create_client):
    client, lock, is_held = create_client(start_mock_node()), threading.Lock(), threading.Event()

    def hold_lock():
        with lock:
            is_held.set()
            time.sleep(0.5)

    def read_account():
        assert not lock.locked()
        client.get_account(SENDER)

    get_event_loop().call_soon_threadsafe(hold_lock)
    is_held.wait()
    (worker := multiprocessing.get_context("fork").Process(target=read_account)).start()
    worker.join()
    assert worker.exitcode == 0


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_events_survive_exceptions_from_frequent_signals(start_mock_node, create_client):
    """A profile function raises after one built-in call, where Python runs signal handlers."""
    stream = b'event: height\ndata: {"height": 1}\n\n'
    client = create_client(start_mock_node({"events": lambda _: time.sleep(0.01) or stream}))

    def read_block(blocks, call_index):
        call_indexes = count()

        def interrupt_call(_frame, event, _argument):
            if event == "c_return" and next(call_indexes) == call_index:
                raise KeyboardInterrupt

        with suppress(KeyboardInterrupt):
            sys.setprofile(interrupt_call)
            try:
                return blocks.__next__()
            finally:
                sys.setprofile(None)
        return next(blocks)

    for call_index in range(40):
        assert read_block(client.iter_events(1, SENDER), call_index).height == 1


FALSE_AMOUNTS = [{1: 5}, {1: 5, 2: 900}, {1: 5, 2: 7, 3: 900}]


def start_listing_node(start_mock_node, amounts, **fields):
    """Start a node whose statement and events have one item for each height in `amounts`."""
    items = [item | fields for item in build_credits(amounts)[::-1]]

    def encode_stream(handler):
        from_height = int(handler.path.split("from_height=")[1])
        listed = [item | {"balance": None} for item in items if item["height"] >= from_height]
        messages = [("transaction", item) for item in listed]
        messages.append(("height", {"height": 4}))
        return "".join(
            f"event: {name}\ndata: {json.dumps(data)}\n\n" for name, data in messages
        ).encode()

    page = {"height": 4, "from_height": 1, "to_height": 4, "entries": items[::-1]}
    return start_statement_node(start_mock_node, page, {"events": encode_stream})


def read_statement_amounts(client):
    return {entry["height"]: entry["amount"] for entry in client.iter_statement(SENDER)}


def read_event_amounts(client):
    blocks = takewhile(lambda block: block.height < 4, client.iter_events(1, SENDER))
    return {event["height"]: event["amount"] for block in blocks for event in block.events}


@pytest.mark.parametrize("read_amounts", [read_statement_amounts, read_event_amounts])
@pytest.mark.parametrize("false_amounts", FALSE_AMOUNTS)
def test_one_node_cannot_falsify_a_listing(
    start_mock_node, create_client, read_amounts, false_amounts
):
    expected = {1: 5, 2: 7}
    listings = (false_amounts, expected, expected)
    liar, first, second = (start_listing_node(start_mock_node, item) for item in listings)
    for nodes in ([liar, first, second], [first, liar, second]):
        assert read_amounts(create_client(*nodes)) == expected
    # The statement of a client's only node needs past states, as in test_statements.py.
    assert read_event_amounts(create_client(first)) == expected
    with pytest.raises(UnavailableError, match="differ"):
        read_amounts(create_client(liar, first))


def start_paging_node(start_mock_node, edit_page=lambda _query: {}):
    """Serve entries at heights 3 and 1. `edit_page` returns the fields to replace for a query."""

    def get_page(handler):
        query = dict(parse_qsl(handler.path.partition("?")[2]))
        page = {"height": 4, "from_height": 1, "to_height": min(4, int(query.get("to_height", 4)))}
        page |= edit_page(query)
        entries = build_credits({1: 5, 3: 5})
        return {"entries": [item for item in entries if item["height"] <= page["to_height"]]} | page

    return start_statement_node(start_mock_node, get_page)


def list_cursors(client, **bounds):
    return [entry["cursor"] for entry in client.iter_statement(SENDER, **bounds)]


@pytest.mark.parametrize("is_unfinished", [False, True])
def test_one_node_cannot_extend_a_period(start_mock_node, create_client, is_unfinished):
    fields = {"to_height": 4, "is_unfinished": is_unfinished}
    liar = start_paging_node(start_mock_node, lambda _query: fields)
    first, second = (start_paging_node(start_mock_node) for _ in range(2))
    for nodes in permutations([liar, first, second]):
        assert list_cursors(create_client(*nodes), to_height=2) == ["1-1"]
    with pytest.raises(UnavailableError, match="differ"):
        list_cursors(create_client(liar, first), to_height=2)


@pytest.mark.parametrize("end", ["4-1000", "4-0"])
def test_empty_page_of_one_node_does_not_shorten_a_page(start_mock_node, create_client, end):
    fields = {"entries": [], "next_cursor": end}
    short = start_paging_node(start_mock_node, lambda query: {} if "cursor" in query else fields)
    first, second = (start_paging_node(start_mock_node) for _ in range(2))
    for nodes in permutations([short, first, second]):
        assert list_cursors(create_client(*nodes)) == ["3-1", "1-1"]
    assert not any("cursor=" in path for node in (short, first, second) for path in node.paths)
    # A correct node ends an empty page at the height where its history ends.
    for nodes in permutations([short, first]):
        with nullcontext() if end == "4-0" else pytest.raises(UnavailableError, match="differ"):
            assert list_cursors(create_client(*nodes)) == ["3-1", "1-1"]


@pytest.mark.parametrize("read_amounts", [read_statement_amounts, read_event_amounts])
@pytest.mark.parametrize("fault", ["disconnects", "is_silent", "lacks_heights"])
def test_one_node_cannot_falsify_a_listing_that_no_other_node_serves(
    start_mock_node, create_client, read_amounts, fault
):
    is_finished = threading.Event()
    reply = {
        "disconnects": None,
        "is_silent": lambda _: is_finished.wait(60) and None,
        "lacks_heights": build_problem("not_retained"),
    }[fault]
    other = start_statement_node(start_mock_node, reply, {"events": reply})
    liar = start_listing_node(start_mock_node, FALSE_AMOUNTS[2])
    client = create_client(liar, other, read_timeout_seconds=8, transaction_timeout_seconds=8)
    try:
        with pytest.raises(UnavailableError):
            read_amounts(client)
    finally:
        is_finished.set()


@pytest.mark.parametrize("read_amounts", [read_statement_amounts, read_event_amounts])
def test_heights_that_one_node_lists_are_not_reported_as_pruned(
    start_mock_node, create_client, read_amounts
):
    problem = build_problem("not_retained") | {"missing_heights": {"first": 1, "last": 2}}
    pruned = start_statement_node(start_mock_node, problem, {"events": problem})
    correct = start_listing_node(start_mock_node, {1: 5, 2: 7})
    with pytest.raises(UnavailableError, match="no second node") as caught:
        read_amounts(create_client(pruned, correct))
    error = caught.value
    assert (error.code, error.missing_heights) == ("history_unavailable", None)
    assert error.is_temporary


def test_events_name_the_heights_that_were_pruned_since_one_node_listed_them(
    start_mock_node, create_client
):
    problem = build_problem("not_retained") | {"missing_heights": {"first": 1, "last": 2}}
    pruned = start_statement_node(start_mock_node, problem, {"events": problem})
    node = start_listing_node(start_mock_node, {1: 5, 2: 7})
    blocks = create_client(node, pruned).iter_events(1, SENDER)
    with pytest.raises(UnavailableError, match="no second node"):
        next(blocks)
    node.routes["events"] = problem
    with pytest.raises(UnavailableError) as caught:
        next(blocks)
    assert (caught.value.code, caught.value.missing_heights) == ("not_retained", range(1, 3))


def test_one_node_cannot_omit_the_time_of_an_entry_or_event(start_mock_node, create_client):
    liar = start_listing_node(start_mock_node, {1: 5})
    correct = start_listing_node(start_mock_node, {1: 5}, timestamp_ms=1000)
    for nodes in permutations([liar, correct]):
        client = create_client(*nodes)
        items = [*client.iter_statement(SENDER), *next(client.iter_events(1, SENDER)).events]
        assert [item.get("timestamp_ms") for item in items] == [1000, 1000]


def test_events_continue_once_another_node_answers(start_mock_node, create_client):
    liar = start_listing_node(start_mock_node, {1: 5, 2: 900})
    correct = start_listing_node(start_mock_node, {1: 5, 2: 7})
    encode_stream, correct.routes["events"] = (
        correct.routes["events"],
        build_problem("not_retained"),
    )
    blocks = create_client(liar, correct).iter_events(1, SENDER)
    with pytest.raises(UnavailableError, match="no second node"):
        next(blocks)
    correct.routes["events"] = encode_stream
    assert next(blocks).height == 1
    with pytest.raises(UnavailableError, match="differ"):
        next(blocks)
