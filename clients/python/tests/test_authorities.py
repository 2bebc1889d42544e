"""Freezes, recoveries, key sets and proposals against real nodes."""

import asyncio
from dataclasses import dataclass

import pytest

from basalt_ledger import (
    Attempt,
    ChangeAccount,
    Client,
    Hold,
    KeySet,
    KeySetSigner,
    Leg,
    Proposal,
    RejectedError,
    SigningKey,
    Transfer,
    format_account_id,
)

KEYS = [SigningKey(bytes([byte]) * 32) for byte in (21, 22, 23)]
KEY_SET = KeySet(2, [key.public_key for key in KEYS])


@dataclass
class ExternalSigner:
    key: SigningKey

    @property
    def public_key(self):
        return bytes(self.key.public_key)

    def sign_messages(self, messages):
        return self.key.sign_messages(messages)


def execute(client, sender, key, operation):
    attempt = client.prepare_attempt(sender, key, operation)
    return client.submit_attempt(Attempt.from_json(attempt.to_json()))


@pytest.mark.parametrize(
    ("create_value", "cause"),
    [
        (lambda: KeySet(3, KEY_SET.public_keys[:2]), "threshold is 3"),
        (lambda: KeySet(1, [KEYS[0].public_key] * 2), "occurs twice"),
        (lambda: ChangeAccount("BP95-1", "freeze", KEY_SET), "keys must be present exactly"),
        (lambda: ChangeAccount("BP95-1", "set_keys"), "keys must be present exactly"),
        (lambda: ChangeAccount("BP95-1", "thaw"), "unknown variant"),
        (lambda: ChangeAccount("BP95-2", "freeze"), "check digits"),
    ],
)
def test_refuses_a_malformed_change(create_value, cause):
    with pytest.raises(ValueError, match=cause):
        create_value()


def test_the_receipt_of_a_recovery_says_that_a_hold_keeps_the_freeze(start_localnet):
    localnet = start_localnet("--block-interval-ms=200", "--recovery-delay-ms=1000")
    client, owner = Client.from_network_file(localnet.network_file), format_account_id(4)
    controller = client.get_controller(owner), SigningKey.from_test_registrar_seed(1)
    settler = format_account_id(6)
    hold = Hold([Leg(owner, settler, "USD", 5)], settler, client.get_chain_time_ms() + 3_600_000)
    execute(client, owner, SigningKey.from_test_seed(1, owner), hold)
    execute(client, *controller, ChangeAccount(owner, "freeze"))
    request = execute(client, *controller, ChangeAccount(owner, "request_recovery", KEY_SET))
    assert request.is_account_frozen is None
    assert client.wait_for_due_recovery(owner)

    receipt = execute(client, *controller, ChangeAccount(owner, "complete_recovery", KEY_SET))
    assert (receipt.state, receipt.is_account_frozen) == ("applied", True)
    assert client.get_payment(controller[0], receipt.payment_id).receipt.is_account_frozen
    execute(client, *controller, ChangeAccount(owner, "unfreeze"))
    assert client.get_receipt(receipt.id).is_account_frozen is False


def test_recovers_a_frozen_account_to_several_keys(start_localnet):
    localnet = start_localnet("--block-interval-ms=200", "--recovery-delay-ms=1000")
    client, seed = Client.from_network_file(localnet.network_file), 1
    owner, other = format_account_id(4), format_account_id(6)
    owner_key, transfer = SigningKey.from_test_seed(seed, owner), Transfer(other, "USD", 5)
    controller = client.get_controller(owner), SigningKey.from_test_registrar_seed(seed)
    freeze = ChangeAccount(owner, "freeze")
    with pytest.raises(RejectedError, match="expected the controller"):
        execute(client, other, SigningKey.from_test_seed(seed, other), freeze)
    assert execute(client, *controller, freeze).operation == freeze
    with pytest.raises(RejectedError, match="is frozen"):
        execute(client, owner, owner_key, transfer)

    unproved = KeySet(2, [bytes(key) for key in KEY_SET.public_keys])
    for change in ("request_recovery", "complete_recovery"):
        with pytest.raises(RejectedError, match="no proof of possession"):
            execute(client, *controller, ChangeAccount(owner, change, unproved))
    completion = ChangeAccount(owner, "complete_recovery", KEY_SET)
    with pytest.raises(RejectedError, match="recovery_not_requested"):
        execute(client, *controller, completion)
    execute(client, *controller, ChangeAccount(owner, "request_recovery", KEY_SET))
    recovery = client.get_account(owner).recovery
    assert client.wait_for_due_recovery(owner)
    id_as_key = ChangeAccount(owner, "complete_recovery", KeySet(1, [recovery.public_key]))
    with pytest.raises(RejectedError, match="no proof of possession"):
        execute(client, *controller, id_as_key)
    assert execute(client, *controller, completion).is_account_frozen is False
    assert not client.wait_for_due_recovery(owner)
    account = client.get_account(owner)
    assert (account.public_key, account.keys) == (recovery.public_key, KEY_SET)
    assert (account.is_frozen, account.recovery) == (False, None)

    with pytest.raises(ValueError, match="requires 2 of its keys"):
        execute(client, owner, KeySetSigner(KEY_SET, KEYS[:1]), transfer)
    signer = KeySetSigner(KEY_SET, [ExternalSigner(KEYS[2]), ExternalSigner(KEYS[0])])
    assert execute(client, owner, signer, transfer).state == "credited"
    execute(client, owner, signer, ChangeAccount(owner, "close"))
    assert client.list_closed_accounts([other, owner, format_account_id(10**9)]) == [owner]
    events = [
        event
        for block in client.iter_events(1, owner, to_height=client.get_head_height())
        for event in block.events
    ]
    kinds = ["frozen", "recovery_requested", "recovered", "debit", "closed"]
    assert [event["kind"] for event in events] == kinds
    assert [event.get("is_account_frozen") for event in events] == [None, None, False, None, None]


def test_executes_a_proposal_once(client, derive_sender, get_received_amount):
    (owner, owner_key), recipient, genesis = (
        derive_sender(870),
        format_account_id(871),
        client.genesis,
    )
    execute(client, owner, owner_key, ChangeAccount(owner, "set_keys", KEY_SET))
    transfer = Transfer(recipient, "USD", 70, "dividend")
    with pytest.raises(RejectedError, match="7 days"):
        client.create_proposal(owner, transfer, lifetime_seconds=7 * 24 * 3600 + 1)
    proposal = client.create_proposal(owner, transfer)
    expired = client.create_proposal(owner, transfer, lifetime_seconds=0.001)
    assert (proposal.operation, proposal.count_missing_approvals()) == (transfer, {owner: 2})
    with pytest.raises(RejectedError, match="is not among the keys"):
        proposal.approve(genesis, owner, owner_key)
    first = proposal.approve(genesis, owner, KEYS[0])
    second = asyncio.run(proposal.approve_async(genesis, owner, ExternalSigner(KEYS[1])))
    with pytest.raises(RejectedError, match="requires 2 of its keys"):
        client.submit_proposal(first)
    with pytest.raises(ValueError, match="does not cover these terms"):
        Proposal.from_json(genesis, first.to_json().replace("dividend", "gift"))

    client.wait_for_height(client.get_head_height() + 1)
    with pytest.raises(RejectedError, match="never will"):
        client.submit_proposal(
            expired.approve(genesis, owner, KEYS[0]).approve(genesis, owner, KEYS[1])
        )
    approved = Proposal.from_json(genesis, first.to_json(), second.to_json())
    receipt, repeat = client.submit_proposal(approved), client.submit_proposal(approved)
    assert (receipt.is_repeat, repeat.is_repeat, repeat.id) == (False, True, receipt.id)
    assert (get_received_amount(recipient), client.get_account(owner).sequence) == (70, 1)
