"""Changes of the validator set, and nodes that hold the retired keys."""

import json

import pytest

from basalt_ledger import (
    Client,
    Genesis,
    OutcomeUnknownError,
    ProofError,
    ProofVerifier,
    UnavailableError,
)


@pytest.fixture
def epochs(vectors):
    return vectors["epochs"]


def build_routes(chain):
    def list_epochs(handler):
        after = int(handler.path.partition("after=")[2])
        return {"epochs": [{"proof": proof} for proof in chain["proofs"][after:]]}

    return {"epochs": list_epochs, "head": chain["head"]}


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


def test_verifies_a_receipt_by_its_own_proofs(vectors, genesis, epochs):
    verifier, receipts = ProofVerifier(genesis), epochs["receipts"]
    for receipt in receipts:
        assert verifier.verify_receipt(json.dumps(receipt)).id == receipt["id"]
    assert verifier.epoch_proofs == []
    verifier = ProofVerifier(Genesis(vectors["genesis"], epochs["proofs"]))
    with pytest.raises(ProofError, match="retired keys"):
        verifier.verify_receipt(json.dumps(receipts[0]))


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


@pytest.mark.parametrize("is_confirmed", [True, False])
def test_accepts_an_old_block_of_retired_keys_only_if_nodes_agree(
    epochs, start_mock_node, create_client, is_confirmed
):
    receipt = epochs["receipts"][0]
    routes = build_routes(epochs) | {"transactions/": receipt}
    for key in ("debit", "credit"):
        header = receipt["proof"][key]["shard"]["header"]
        routes[f"blocks/{receipt[f'{key}_height']}"] = bytes.fromhex(header)
    other_block = {f"blocks/{receipt['debit_height']}": bytes.fromhex(epochs["head"]["header"])}
    last_routes = routes if is_confirmed else routes | other_block
    client = create_client(*map(start_mock_node, (routes, routes, last_routes)))
    if is_confirmed:
        assert client.get_receipt(receipt["id"]).state == "credited"
    else:
        with pytest.raises(OutcomeUnknownError, match="retired keys"):
            client.get_receipt(receipt["id"])


def test_exports_a_receipt_with_its_epochs(epochs, start_mock_node, create_client):
    receipt = epochs["receipts"][2]
    response = {key: value for key, value in receipt.items() if key != "epoch_proofs"}
    client = create_client(start_mock_node(build_routes(epochs) | {"transactions/": response}))
    assert json.loads(client.export_receipt(receipt["id"])) == receipt
