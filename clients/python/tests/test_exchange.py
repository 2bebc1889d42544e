"""Payments with several legs, quotes, co-signed orders and account groups against real nodes."""

import json
from dataclasses import replace
from decimal import Decimal
from types import SimpleNamespace

import httpx
import pytest

from basalt_ledger import (
    AccountGroup,
    CoSignedOrder,
    Leg,
    OrderStatus,
    Payment,
    PaymentConflictError,
    ProofError,
    ProofVerifier,
    Quote,
    RejectedError,
    SigningKey,
    Transfer,
    format_account_id,
    parse_account_id,
)

LIQUIDITY = 10_000_001


@pytest.fixture(scope="module")
def provider(client, localnet, derive_sender):
    """A group whose members share the liquidity in MXN."""
    key = SigningKey(bytes([7]) * 32)
    registrar_key = SigningKey.from_test_seed(localnet.network["test_accounts"]["seed"], None)
    group_id = client.generate_payment_id()
    group = client.open_group(registrar_key, key.public_key, group_id=group_id)
    assert client.open_group(registrar_key, key.public_key, group_id=group_id) == group
    currencies = httpx.get(f"{localnet.api_urls[0]}/v1/currencies", trust_env=False).json()
    treasury = next(one["treasury"] for one in currencies["currencies"] if one["code"] == "MXN")
    funding = Transfer(group.members[0], "MXN", LIQUIDITY)
    client.submit_attempt(
        client.prepare_attempt(*derive_sender(parse_account_id(treasury)), funding)
    )
    [receipt] = client.rebalance_group(group, key, "MXN")
    assert receipt.operation == Transfer(group.members[1], "MXN", LIQUIDITY // 2, "rebalance")
    assert client.rebalance_group(group, key, "MXN") == []
    return SimpleNamespace(group=group, key=key)


def create_order(client, provider, number, **changes):
    sender = format_account_id(number)
    quote = Quote(
        sender=sender,
        recipient=format_account_id(number + 1),
        provider=provider.group.select_member(sender),
        source_currency="USD",
        source_amount=10_001,
        target_currency="MXN",
        rate=Decimal("17.2531"),
        fee=199,
        fee_account=format_account_id(number + 3),
        valid_until_ms=client.get_chain_time_ms() + 600_000,
        reference="order 1",
    )
    payment = replace(quote, **changes).to_payment(client.genesis)
    return CoSignedOrder(sender, client.generate_payment_id(), payment)


@pytest.fixture
def sign_order(client, provider, derive_sender):
    def sign_attempt(order):
        sender, key = derive_sender(parse_account_id(order.sender))
        attempt = client.prepare_attempt(sender, key, order.payment, payment_id=order.payment_id)
        return client.cosign_order(
            provider.group.select_member(sender), provider.key, order, attempt
        )

    return sign_attempt


def test_exchange_pays_once_and_shows_on_every_statement(
    client, provider, sign_order, get_received_amount
):
    order = create_order(client, provider, 500)
    assert CoSignedOrder.from_json(order.to_json()) == order
    assert client.get_order_status(order) == OrderStatus("open")
    receipt = client.submit_attempt(sign_order(order))
    assert (receipt.state, receipt.operation) == ("credited", order.payment)
    assert client.submit_attempt(sign_order(order)).id == receipt.id
    assert client.get_order_status(order).state == "paid"
    with pytest.raises(RejectedError, match="is paid"):
        client.renew_order(order, order.payment)

    sender, recipient, _, fee_account = map(format_account_id, range(500, 504))
    member = provider.group.select_member(sender)
    assert [get_received_amount(account) for account in (sender, fee_account)] == [-10_200, 199]
    assert client.get_account(recipient).balances["MXN"] == 172_548
    for account, expected in {
        sender: [(2, "debit", fee_account, "199"), (0, "debit", member, "10001")],
        member: [(0, "credit", sender, "10001"), (1, "debit", recipient, "172548")],
        recipient: [(1, "credit", member, "172548")],
    }.items():
        entries = client.iter_statement(account, reference="order 1")
        names = ("leg", "direction", "counterparty", "amount")
        assert [
            tuple(map(one.get, names)) for one in entries if one["id"] == receipt.id
        ] == expected

    text, verifier = client.export_receipt(receipt.id), ProofVerifier(client.genesis)
    assert verifier.verify_receipt(text).operation == order.payment
    for name, value in (("amount", "1"), ("note", "paid in cash")):
        document = json.loads(text)
        document["operation"]["legs"][1][name] = value
        with pytest.raises(ProofError):
            verifier.verify_receipt(json.dumps(document))


def test_executes_an_order_with_the_external_keys_of_its_cosigners(client, provider, derive_sender):
    order, (sender, key) = create_order(client, provider, 540), derive_sender(540)
    key, provider_key = (
        SimpleNamespace(public_key=one.public_key, sign_messages=one.sign_messages)
        for one in (key, provider.key)
    )
    options = {"payment_id": order.payment_id}
    with pytest.raises(RejectedError, match="which has not signed"):
        client.execute_order(sender, key, order.payment, **options)
    options["cosigners"] = {provider.group.select_member(sender): provider_key}
    first, repeat = (client.execute_order(sender, key, order.payment, **options) for _ in range(2))
    assert (first.state, repeat.id) == ("credited", first.id)


def test_decline_names_its_leg_and_lets_the_order_continue(
    client, provider, sign_order, get_received_amount
):
    order = create_order(client, provider, 510, source_amount=LIQUIDITY)
    with pytest.raises(RejectedError, match="insufficient_funds") as raised:
        client.submit_attempt(sign_order(order))
    assert (raised.value.receipt.declined_leg, get_received_amount(order.sender)) == (1, 0)
    renewed = client.renew_order(order, create_order(client, provider, 510).payment)
    assert client.submit_attempt(sign_order(renewed)).state == "credited"


def test_cosigner_signs_only_its_order_and_sees_through_a_reused_id(
    client, provider, derive_sender, sign_order
):
    order, (sender, key) = create_order(client, provider, 520), derive_sender(520)
    member, better = (
        provider.group.select_member(sender),
        create_order(client, provider, 520, rate="99"),
    )
    for payment, payment_id, field in (
        (better.payment, order.payment_id, "payment"),
        (order.payment, better.payment_id, "payment_id"),
    ):
        attempt = client.prepare_attempt(sender, key, payment, payment_id=payment_id)
        with pytest.raises(RejectedError, match=f"the {field} of the attempt"):
            client.cosign_order(member, provider.key, order, attempt)
    with pytest.raises(RejectedError, match=f"{member}, which has not signed"):
        client.submit_attempt(attempt)
    with pytest.raises(RejectedError, match="may still execute"):
        client.renew_order(order, better.payment)

    signed, one_cent = sign_order(order), Transfer(member, "USD", 1)
    client.submit_attempt(
        client.prepare_attempt(sender, key, one_cent, payment_id=order.payment_id)
    )
    status = client.get_order_status(order)
    assert (status.state, status.receipt.operation) == ("unpaid", one_cent)
    with pytest.raises(PaymentConflictError):
        client.submit_attempt(signed)


def test_expired_quote_is_unpaid_before_and_after_its_decline(client, provider, sign_order):
    order = create_order(client, provider, 530, valid_until_ms=1)
    assert client.get_order_status(order) == OrderStatus("unpaid")
    with pytest.raises(RejectedError, match="deadline_passed") as raised:
        client.submit_attempt(sign_order(order))
    assert raised.value.receipt.declined_leg is None
    assert client.get_order_status(order).receipt.id == raised.value.receipt.id


def test_refuses_malformed_terms_without_a_network(genesis):
    first, second = map(format_account_id, (1, 2))
    leg = Leg(first, second, "USD", 1)
    for leg_count in (0, 17):
        with pytest.raises(ValueError, match=f"leg count is {leg_count}, expected 1 to 16"):
            Payment([leg] * leg_count)
    with pytest.raises(ValueError, match="amount is 0"):
        replace(leg, amount=0)
    with pytest.raises(ValueError, match="0 members on shard 0"):
        AccountGroup(genesis, [first])
    accounts = {"sender": first, "recipient": second, "provider": first}
    currencies = {"source_currency": "USD", "target_currency": "USD"}
    quote = Quote(**accounts, **currencies, source_amount=1, rate="0.5", valid_until_ms=1)
    for changes, cause in (
        ({}, "less than one minor unit"),
        ({"rate": 17.25}, "expected a Decimal or a str"),
        ({"rate": "-1"}, "expected a positive decimal"),
        ({"fee": -1}, "fee is -1"),
    ):
        with pytest.raises(ValueError, match=cause):
            replace(quote, **changes).to_payment(genesis)
