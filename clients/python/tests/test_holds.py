"""Holds against real nodes."""

from dataclasses import replace

import pytest

from basalt_ledger import (
    CoSignedOrder,
    Hold,
    Leg,
    OpenHold,
    ProofVerifier,
    RejectedError,
    Release,
    Settlement,
    format_account_id,
)


def build_hold(client, debtor, lifetime_ms=600_000):
    leg = Leg(format_account_id(debtor), format_account_id(debtor + 1), "USD", 500)
    expires_at_ms = client.get_chain_time_ms() + lifetime_ms
    return Hold([leg], format_account_id(debtor + 2), expires_at_ms, reference="hotel")


def execute(client, sender, operation, payment_id=None):
    payment_id = payment_id or client.generate_payment_id()
    return client.execute_order(*sender, operation, payment_id=payment_id)


def test_settles_part_of_a_hold_once(client, derive_sender):
    owner, settler, terms = derive_sender(760), derive_sender(762), build_hold(client, 760)
    opening = client.get_account(owner[0]).balances["USD"]
    hold_payment_id, payment_id = client.generate_payment_id(), client.generate_payment_id()
    hold = execute(client, owner, terms, hold_payment_id).hold
    assert execute(client, owner, terms, hold_payment_id).hold == hold == client.find_hold(hold.id)
    account = client.get_account(owner[0])
    assert (account.balances["USD"], account.held["USD"]) == (opening - 500, 500)
    assert account.holds == (hold,)

    with pytest.raises(RejectedError, match="expected the hold's settler"):
        execute(client, owner, Settlement.void(hold))
    settlement = Settlement(hold, [120])
    receipt = execute(client, settler, settlement, payment_id)
    assert (receipt.state, receipt.operation) == ("credited", settlement)
    assert execute(client, settler, settlement, payment_id).id == receipt.id
    saved = client.export_receipt(receipt.id)
    assert ProofVerifier(client.genesis).verify_receipt(saved).operation == settlement
    with pytest.raises(RejectedError) as error:
        execute(client, settler, Settlement.full(hold))
    assert error.value.receipt.decline_reason == "hold_not_found"

    assert client.find_hold(hold.id) is None
    entries = [
        (entry["hold_id"], entry["hold_effect"], entry["direction"], int(entry["balance"]))
        for entry in client.iter_statement(owner[0], reference="hotel")
    ]
    assert entries == [
        (hold.id, "capture", "debit", opening - 120),
        (hold.id, "release", "credit", opening),
        (hold.id, "reserve", "debit", opening - 500),
    ]


def test_proves_the_release_of_an_expired_hold(client, derive_sender):
    owner = derive_sender(764)
    receipt = execute(client, owner, build_hold(client, 764, lifetime_ms=15_000))
    blocks = client.iter_events(receipt.debit_height + 1, owner[0])
    events = next(blocks).events
    assert [event["kind"] for event in events] == ["hold_expired", "released"]
    assert client.get_receipt(events[0]["id"]).operation == Release(receipt.hold)
    with pytest.raises(RejectedError, match="only producers release"):
        execute(client, owner, Release(receipt.hold))


def test_a_cosigner_reserves_its_amount_for_a_stored_order(client, derive_sender):
    sender, cosigner = derive_sender(772), derive_sender(768)
    order = CoSignedOrder(sender[0], client.generate_payment_id(), build_hold(client, 768))
    assert CoSignedOrder.from_json(order.to_json()) == order
    attempt = client.prepare_attempt(*sender, order.payment, payment_id=order.payment_id)
    assert client.get_order_status(order).state == "open"
    hold = client.submit_attempt(client.cosign_order(*cosigner, order, attempt)).hold
    assert client.get_order_status(order).receipt.hold == hold
    account = client.get_account(cosigner[0])
    assert (account.held["USD"], account.holds) == (500, ())


def test_a_period_has_the_held_amounts_at_its_ends(client, derive_sender):
    owner = derive_sender(780)
    receipt = execute(client, owner, build_hold(client, 780))
    height = receipt.debit_height
    execute(client, derive_sender(782), Settlement(receipt.hold, [120]))
    period = client.get_period(owner[0], height, to_height=height)
    assert (period.opening_held["USD"], period.closing_held["USD"]) == (0, 500)
    period = client.get_period(owner[0], height + 1)
    assert (period.opening_held["USD"], period.closing_held["USD"]) == (500, 0)
    assert client.get_account(owner[0], height).held["USD"] == 500


def test_refuses_invalid_terms_before_signing(client, derive_sender):
    terms = build_hold(client, 776)
    for amounts in ([501], [-1], [True], [1.5], [], [1, 1]):
        with pytest.raises(ValueError, match="amounts is"):
            Settlement(OpenHold("00" * 48, terms), amounts)
    for changes, message in [
        ({"expires_at_ms": terms.expires_at_ms + 31 * 86_400_000}, "31 days ahead"),
        ({"settler": format_account_id(777)}, "not on the shard"),
    ]:
        with pytest.raises(RejectedError, match=message):
            client.prepare_attempt(*derive_sender(776), replace(terms, **changes))
