"""Changes of the validator set, and nodes that hold the retired keys."""

import json
import time

import pytest

from basalt_ledger import (
    Client,
    Genesis,
    ProofError,
    ProofVerifier,
    UnavailableError,
)

UNVERIFIED_FIELDS = {"first_height": 0, "change": {"epoch": 0, "expiry_height": 0, "edits": []}}


@pytest.fixture
def epochs(vectors):
    return vectors["epochs"]


def build_routes(chain):
    def list_epochs(handler):
        after = int(handler.path.partition("after=")[2])
        return {"epochs": [UNVERIFIED_FIELDS | {"proof": item} for item in chain["proofs"][after:]]}

    return {"epochs": list_epochs, "head": chain["head"]}


def get_response(case):
    """Return the node's response from which the receipt of `case` was exported."""
    receipt = case["receipt"]
    return {key: receipt[key] for key in receipt.keys() - {"epoch_proofs", "descendants"}}


def test_verifies_a_receipt_of_an_ended_epoch_by_its_descendants(vectors, genesis, epochs):
    verifier = ProofVerifier(genesis)
    for case in epochs["receipts"][:4]:
        assert verifier.verify_receipt(json.dumps(case["receipt"])).id == case["receipt"]["id"]
    assert genesis.epoch_proofs == []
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


def test_refuses_a_later_height_that_retired_keys_sign(
    epochs, describe_head, start_mock_node, create_client
):
    forged_head = describe_head(epochs["headers"][3])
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


def test_hears_slow_nodes_that_outnumber_the_fast_one(
    epochs, describe_head, start_mock_node, create_client
):
    def list_epochs_slowly(handler):
        time.sleep(1)
        return build_routes(epochs)["epochs"](handler)

    forger = start_mock_node({"head": describe_head(epochs["headers"][3])})
    slow_routes = build_routes(epochs) | {"epochs": list_epochs_slowly, "head": {"status": 400}}
    client = create_client(forger, start_mock_node(slow_routes), start_mock_node(slow_routes))
    with pytest.raises(UnavailableError, match="belongs to epoch 2"):
        client.get_head_height()


def test_refuses_a_credit_proof_of_another_shard(vectors, genesis):
    response = get_response(vectors["epochs"]["receipts"][0])
    proof = response["proof"] | {"credit": response["proof"]["debit"]}
    with pytest.raises(ProofError):
        ProofVerifier(genesis).verify_receipt(json.dumps(response | {"proof": proof}))


def test_refuses_a_proof_with_any_altered_byte(vectors, epochs):
    proof = bytes.fromhex(epochs["proofs"][0])
    for index, byte in enumerate(proof):
        altered = proof[:index] + bytes([byte ^ 1]) + proof[index + 1 :]
        with pytest.raises(ValueError, match="index 0 is invalid"):
            Genesis(vectors["genesis"], [altered.hex()])


def test_no_new_client_trusts_the_first_of_two_histories(epochs, start_mock_node, create_client):
    nodes = [start_mock_node(build_routes(chain)) for chain in (epochs["fork"], epochs)]
    client = create_client(*nodes)
    for _ in range(2):
        for caller in (client, Client(client.genesis, [node.url for node in nodes])):
            with pytest.raises(UnavailableError, match="two valid proofs"):
                caller.get_head_height()
        with pytest.raises(UnavailableError, match="two valid proofs"):
            client.export_epochs()
        client.close()
