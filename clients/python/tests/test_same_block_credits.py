"""Proofs of credits in their debit's block, and of credits that fell back."""

import json
from uuid import UUID

import pytest

from basalt_ledger import Genesis, ProofError, ProofVerifier


def verify_lookup(genesis, answers):
    key = (answers["payment"]["from"], UUID(answers["payment"]["payment_id"]))
    [status] = ProofVerifier(genesis).verify_payments([key], answers["lookup"])
    return status.receipt


def verify_transaction(genesis, answers):
    response = answers["transaction"]
    return ProofVerifier(genesis).verify_transaction(response["id"], response["proof"])


@pytest.mark.parametrize("verify_answers", [verify_lookup, verify_transaction])
def test_accepts_a_kept_credit_and_refuses_one_that_fell_back(vectors, genesis, verify_answers):
    credits = vectors["same_block_credits"]
    receipts = [verify_answers(genesis, answers) for answers in credits["valid"]]
    assert [(item.state, item.debit_height, item.credit_height) for item in receipts] == [
        ("credited", 2, 2),
        ("debited", 3, None),
        ("credited", 3, 4),
    ]
    with_finalized_header, *with_endorsed_header = credits["forged"]
    assert verify_answers(genesis, with_finalized_header) == receipts[1]
    for answers in with_endorsed_header:
        with pytest.raises(ProofError):
            verify_answers(genesis, answers)


def test_refuses_a_saved_receipt_of_a_credit_that_fell_back(vectors, genesis):
    for answers in vectors["same_block_credits"]["forged"]:
        with pytest.raises(ProofError):
            ProofVerifier(genesis).verify_receipt(json.dumps(answers["transaction"]))


@pytest.mark.parametrize("verify_answers", [verify_lookup, verify_transaction])
def test_reports_the_block_of_a_late_chunk_and_its_credit(vectors, genesis, verify_answers):
    receipts = [verify_answers(genesis, answers) for answers in vectors["late_chunk"]]
    assert [(item.debit_height, item.credit_height) for item in receipts] == [(3, None), (3, 4)]


@pytest.mark.parametrize("verify_answers", [verify_lookup, verify_transaction])
def test_accepts_only_the_applied_credits_of_a_divided_batch(vectors, verify_answers):
    divided = vectors["divided_batch"]
    receipts = [verify_answers(Genesis(divided["genesis"]), item) for item in divided["answers"]]
    assert [item.credit_height for item in receipts] == [3, None, None]
