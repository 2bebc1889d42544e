"""Changes of the validator set, and nodes that hold the retired keys."""

import json
import time
from urllib.parse import parse_qsl

import pytest

from basalt_ledger import (
    Client,
    Genesis,
    OutcomeUnknownError,
    ProofError,
    ProofVerifier,
    UnavailableError,
)
from basalt_ledger.branch import check_branch
from basalt_ledger.commits import BlockHeader
from basalt_ledger.encoding import Reader
from basalt_ledger.event_loop import run_coroutine
from basalt_ledger.node_pool import apply_deadline


@pytest.fixture
def epochs(vectors):
    return vectors["epochs"]


def build_routes(chain):
    def list_epochs(handler):
        after = int(handler.path.partition("after=")[2])
        return {"epochs": [{"proof": proof} for proof in chain["proofs"][after:]]}

    def get_block(handler):
        return chain["blocks"][int(handler.path.rpartition("/")[2].partition("?")[0]) - 1]

    return {"epochs": list_epochs, "head": chain["head"], "blocks/": get_block}


def get_response(case):
    """Return the node's response from which the receipt of `case` was exported."""
    receipt = case["receipt"]
    return {key: receipt[key] for key in receipt.keys() - {"epoch_proofs", "descendants"}}


def test_verifies_each_header_by_its_epoch(vectors, epochs):
    verifier = ProofVerifier(Genesis(vectors["genesis"], epochs["proofs"]))
    for case in epochs["headers"]:
        if case["error"]:
            with pytest.raises(ProofError, match=case["error"]):
                verifier.verify_header(case)
        else:
            assert verifier.verify_header(case) > 0


def test_refuses_a_proof_with_any_altered_byte(genesis, epochs):
    proof, verifier = bytes.fromhex(epochs["proofs"][0]), ProofVerifier(genesis)
    for index, byte in enumerate(proof):
        with pytest.raises(ProofError):
            verifier.add_epoch((proof[:index] + bytes([byte ^ 1]) + proof[index + 1 :]).hex())
    assert verifier.epoch_proofs == []


def test_verifies_a_receipt_of_an_ended_epoch_by_its_descendants(vectors, genesis, epochs):
    verifier = ProofVerifier(genesis)
    for case in epochs["receipts"][:4]:
        assert verifier.verify_receipt(json.dumps(case["receipt"])).id == case["receipt"]["id"]
    assert verifier.epoch_proofs == []
    for case in epochs["receipts"]:
        verifier = ProofVerifier(Genesis(vectors["genesis"], epochs["proofs"]))
        if case["error"]:
            with pytest.raises(ProofError, match=case["error"]):
                verifier.verify_receipt(json.dumps(case["receipt"]))
        else:
            assert verifier.verify_receipt(json.dumps(case["receipt"])).state == "credited"


def test_verifies_a_receipt_of_an_earlier_release_while_a_third_of_stake_has_signed_it(
    vectors, epochs
):
    for case in epochs["plain_receipts"]:
        verifier = ProofVerifier(Genesis(vectors["genesis"], epochs["proofs"][: case["epoch"]]))
        receipt = case["receipt"]
        if case["error"]:
            with pytest.raises(ProofError, match=case["error"]):
                verifier.verify_receipt(json.dumps(receipt))
        else:
            assert verifier.verify_receipt(json.dumps(receipt)).state == "credited"
        # A node's response can have links, so it needs them.
        with pytest.raises(ProofError, match="retired keys"):
            verifier.verify_status(receipt)


def test_learns_an_epoch_between_calls_and_saves_it(
    vectors, epochs, start_mock_node, create_client, tmp_path
):
    node = start_mock_node()
    client = create_client(node)
    assert client.get_head_height() == vectors["head"]["height"]
    node.routes |= build_routes(epochs)
    assert client.wait_for_height(epochs["head"]["height"]) == epochs["head"]["height"]
    (tmp_path / "genesis.json").write_text(json.dumps(vectors["genesis"]))
    (tmp_path / "genesis.epochs.json").write_text(client.export_epochs())
    assert Genesis.from_file(tmp_path / "genesis.json").epoch_proofs == epochs["proofs"]


def test_refuses_a_later_height_that_retired_keys_sign(epochs, start_mock_node, create_client):
    forged_head = epochs["head"] | epochs["headers"][3]
    forgers = [start_mock_node({"head": forged_head}) for _ in range(2)]
    silent_node = start_mock_node(build_routes(epochs) | {"head": {"status": 400}})
    client = create_client(*forgers, silent_node)
    with pytest.raises(UnavailableError, match="belongs to epoch 2"):
        client.get_head_height()
    assert client.verified_height == 0


def test_stops_at_two_histories_unless_it_trusts_one(
    vectors, epochs, start_mock_node, create_client
):
    nodes = [start_mock_node(build_routes(chain)) for chain in (epochs["fork"], epochs)]
    with pytest.raises(UnavailableError, match="two valid proofs of epoch 1"):
        create_client(*nodes).get_head_height()
    genesis = Genesis(vectors["genesis"], epochs["proofs"][:1])
    with Client(genesis, [node.url for node in nodes]) as client:
        assert client.get_head_height() == epochs["head"]["height"]


def test_hears_slow_nodes_that_outnumber_the_fast_one(epochs, start_mock_node, create_client):
    def list_epochs_slowly(handler):
        time.sleep(1)
        return build_routes(epochs)["epochs"](handler)

    forger = start_mock_node({"head": epochs["head"] | epochs["headers"][3]})
    slow_routes = build_routes(epochs) | {"epochs": list_epochs_slowly, "head": {"status": 400}}
    client = create_client(forger, start_mock_node(slow_routes), start_mock_node(slow_routes))
    with pytest.raises(UnavailableError, match="belongs to epoch 2"):
        client.get_head_height()


def test_refuses_a_block_of_an_ended_epoch_although_all_nodes_serve_it(
    epochs, start_mock_node, create_client
):
    response = get_response(epochs["receipts"][5])
    routes = build_routes(epochs) | {"transactions/": response}
    client = create_client(start_mock_node(routes), start_mock_node(routes))
    with pytest.raises(OutcomeUnknownError, match="block hash differs"):
        client.get_receipt(response["id"])


def test_links_again_if_a_range_request_outlives_its_links(vectors, start_mock_node, create_client):
    chain = vectors["epochs"]["upgrade"]
    blocks = dict(enumerate(chain["blocks"], 1))
    range_requests = []

    def list_headers(handler):
        if not range_requests:
            # As after a new epoch.
            client._verifier._linked_hashes.clear()
        range_requests.append(query := dict(parse_qsl(handler.path.partition("?")[2])))
        heights = range(int(query["to_height"]), int(query["from_height"]) - 1, -1)
        return {"headers": [blocks[height]["header"] for height in heights]}

    routes = {"headers": list_headers} | build_routes(chain) | {"head": chain["head"] | blocks[2]}
    client = create_client(start_mock_node(routes))
    assert client.get_head_height() == 2
    assert len(range_requests) == 2


@pytest.mark.parametrize("index", [1, 2, 3])
def test_exports_a_receipt_with_its_epochs_and_descendants(
    vectors, epochs, start_mock_node, create_client, index
):
    response = get_response(case := epochs["receipts"][index])
    client = create_client(start_mock_node(build_routes(epochs) | {"transactions/": response}))
    text = client.export_receipt(response["id"])
    assert json.loads(text) == case["receipt"]
    for proofs in ([], epochs["proofs"]):
        receipt = ProofVerifier(Genesis(vectors["genesis"], proofs)).verify_receipt(text)
        assert receipt.id == response["id"]


@pytest.mark.parametrize(
    "edit_response",
    [
        lambda response: response.update(note="corrected"),
        lambda response: response["proof"]["debit"]["shard"].update(note="corrected"),
        lambda response: response.update(height=float(response["height"])),
        lambda response: response["proof"].update(outcome=f" {response['proof']['outcome']}"),
        *(
            lambda response, name=name: response.pop(name)
            for name in ("state", "debit_height", "operation")
        ),
    ],
)
def test_exports_only_proved_values(epochs, start_mock_node, create_client, edit_response):
    response = json.loads(json.dumps(get_response(case := epochs["receipts"][1])))
    edit_response(response)
    client = create_client(start_mock_node(build_routes(epochs) | {"transactions/": response}))
    document = json.loads(client.export_receipt(response["id"]))
    assert json.dumps(document, sort_keys=True) == json.dumps(case["receipt"], sort_keys=True)


@pytest.mark.parametrize("side", ["debit", "credit"])
def test_exports_no_chunk_header_with_trailing_bytes(epochs, start_mock_node, create_client, side):
    response = json.loads(json.dumps(get_response(epochs["receipts"][1])))
    response["proof"][side]["chunk_header"] += "00"
    client = create_client(start_mock_node(build_routes(epochs) | {"transactions/": response}))
    with pytest.raises(OutcomeUnknownError, match="invalid response"):
        client.export_receipt(response["id"])


def test_refuses_a_credit_proof_of_another_shard(vectors, genesis):
    response = get_response(vectors["epochs"]["receipts"][0])
    proof = response["proof"] | {"credit": response["proof"]["debit"]}
    with pytest.raises(ProofError, match="not the recipient's"):
        ProofVerifier(genesis).verify_transaction(response["id"], proof)


def test_exports_the_proved_timestamp(epochs, start_mock_node, create_client):
    response = dict(get_response(epochs["receipts"][1]))
    client = create_client(start_mock_node(build_routes(epochs) | {"transactions/": response}))
    response["timestamp_ms"] = timestamp_ms = client.get_receipt(response["id"]).timestamp_ms
    assert json.loads(client.export_receipt(response["id"]))["timestamp_ms"] == timestamp_ms


@pytest.mark.parametrize(
    ("trusted_height", "is_forged", "expected"),
    [
        (None, False, 6),
        (5, False, 5),
        (None, True, "block hash differs"),
        (5, True, "block hash differs"),
        (20_000, False, "basalt change link-history"),
    ],
)
def test_follows_ranges_of_version_2_headers_from_the_nearest_trusted_hash(
    vectors, start_mock_node, tmp_path, trusted_height, is_forged, expected
):
    """`expected` is a part of the error, or the height from which a range follows the links."""
    chain = vectors["epochs"]["upgrade"]
    blocks = dict(enumerate(chain["blocks"], 1)) | {20_000: chain["distant_block"]}
    if is_forged:
        blocks[4] = chain["forged_block"]

    def list_headers(handler):
        query = dict(parse_qsl(handler.path.partition("?")[2]))
        heights = range(int(query["to_height"]), int(query["from_height"]) - 1, -1)
        return {"headers": [blocks[height]["header"] for height in heights]}

    routes = {"headers": list_headers, "blocks/20000": blocks[20_000]} | build_routes(chain)
    node = start_mock_node(routes | {"head": chain["head"] | blocks[2]})
    saved = {"version": 1, "proofs": chain["proofs"]}
    if trusted_height:
        header = BlockHeader.from_reader(Reader(bytes.fromhex(blocks[trusted_height]["header"])))
        saved["block_hashes"] = {str(trusted_height): header.block_hash.hex()}
    (tmp_path / "genesis.json").write_text(json.dumps(vectors["genesis"]))
    (tmp_path / "genesis.epochs.json").write_text(json.dumps(saved))
    with Client(Genesis.from_file(tmp_path / "genesis.json"), [node.url]) as client:
        assert json.loads(client.export_epochs()) == saved
        if isinstance(expected, str):
            with pytest.raises(UnavailableError, match=expected):
                client.get_head_height()
        else:
            assert client.get_head_height() == 2
            assert node.paths[-1] == f"headers?from_height=3&to_height={expected - 1}"


def test_a_deadline_does_not_let_two_forgers_outrun_one_honest_node(
    epochs, start_mock_node, create_client
):
    routes = build_routes(epochs)
    slow_routes = routes | {"epochs": lambda handler: time.sleep(1) or routes["epochs"](handler)}
    forgers = [start_mock_node({"head": epochs["head"] | epochs["headers"][3]}) for _ in range(2)]
    client = create_client(*forgers, start_mock_node(slow_routes))
    with apply_deadline(0.4), pytest.raises(UnavailableError):
        client.wait_for_height(1)
    assert client.verified_height == 0


def test_a_deadline_does_not_shorten_the_wait_for_later_epochs(
    epochs, start_mock_node, create_client
):
    routes = build_routes(epochs)
    slow_routes = routes | {"epochs": lambda handler: time.sleep(1) or routes["epochs"](handler)}
    forger = start_mock_node({"head": epochs["head"] | epochs["headers"][3]})
    client = create_client(forger, start_mock_node(slow_routes), start_mock_node(slow_routes))
    with apply_deadline(0.4), pytest.raises(UnavailableError):
        client.wait_for_height(1)
    client.get_head_height()
    assert json.loads(client.export_epochs())["proofs"] == epochs["proofs"]


@pytest.fixture
def check_slow_branch(epochs, start_mock_node, create_client):
    """Return a function that checks one block with two nodes, and returns the requested paths."""
    routes, paths, block = build_routes(epochs), [], epochs["blocks"][-1]

    def run_check(first_delay_seconds, **options):
        def get_slow_block(handler):
            paths.append(handler.path)
            time.sleep(first_delay_seconds if len(paths) == 1 else 0)
            return routes["blocks/"](handler)

        nodes = [start_mock_node(routes | {"blocks/": get_slow_block}) for _ in range(2)]
        client = create_client(*nodes, **options)
        client.get_head_height()
        client._verifier.branch_headers = [
            BlockHeader.from_reader(Reader(bytes.fromhex(block["header"])))
        ]
        paths.clear()
        run_coroutine(check_branch(client._session))
        return paths

    return run_check


def test_check_of_the_branch_requests_a_slow_block_once(check_slow_branch):
    assert len(check_slow_branch(1)) == 1


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="a known issue in the README")
def test_check_of_the_branch_passes_a_silent_node_within_its_timeout(check_slow_branch):
    assert len(check_slow_branch(5, read_timeout_seconds=2)) == 2
