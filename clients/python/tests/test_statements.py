"""Statements of a real network, through nodes that agree on false pages."""

from collections import Counter
from contextlib import suppress

import httpx
import pytest

from basalt_ledger import Client, SigningKey, Transfer, UnavailableError, session

SENDER = "BP10-870"
NOT_RETAINED = {"status": 410, "code": "not_retained", "detail": "mock", "retryable": False}


@pytest.fixture(scope="module")
def entries(client, localnet):
    """The statement of `SENDER`, which pays 1, then 2 to 4 in one batch, and then 5."""
    key = SigningKey.from_test_seed(localnet.network["test_accounts"]["seed"], SENDER)
    for amounts in ([1], [2, 3, 4], [5]):
        transfers = [Transfer("BP07-871", "USD", amount) for amount in amounts]
        client.submit_attempts([client.prepare_attempt(SENDER, key, item) for item in transfers])
    statement = list(client.iter_statement(SENDER))
    assert sorted(int(entry["amount"]) for entry in statement) == [1, 2, 3, 4, 5]
    return statement


@pytest.fixture
def connect_through_proxies(client, localnet, start_mock_node, entries):
    """Return a function that creates a client of proxies, which apply `edit_page` to statements."""

    def connect(proxy_count, edit_page, routes=None, **options):
        def forward_request(handler):
            response = httpx.get(localnet.api_urls[0] + handler.path, trust_env=False, timeout=60)
            document = response.json()
            if "entries" in document:
                edit_page(document)
            return document

        all_routes = (routes or {}) | dict.fromkeys(("", "head", "epochs"), forward_request)
        urls = [start_mock_node(all_routes).url for _ in range(proxy_count)]
        proxied_client = Client(client.genesis, urls, **options)
        proxied_client.wait_for_height(entries[0]["height"])
        return proxied_client

    return connect


def omit_amount(amount):
    return lambda page: page.update(entries=[e for e in page["entries"] if e["amount"] != amount])


def raise_balances(page):
    for entry in page["entries"]:
        entry["balance"] = str(int(entry["balance"]) + 1)


@pytest.mark.parametrize("limit", [1, 2, 1000])
def test_lists_each_entry_once_with_any_limit(connect_through_proxies, entries, limit, monkeypatch):
    monkeypatch.setattr(session, "MAX_STATEMENT_ENTRIES", limit)
    pruned_states = {f"accounts/{SENDER}?": NOT_RETAINED}
    for routes in (None, pruned_states):
        with connect_through_proxies(1, lambda _page: None, routes) as client:
            assert list(client.iter_statement(SENDER)) == entries


@pytest.mark.parametrize("limit", [2, 1000])
@pytest.mark.parametrize("edit_page", [*map(omit_amount, "135"), raise_balances])
def test_refuses_entries_on_which_two_nodes_agree(
    connect_through_proxies, entries, edit_page, limit, monkeypatch
):
    monkeypatch.setattr(session, "MAX_STATEMENT_ENTRIES", limit)
    for proxy_count in (1, 2):
        listed = []
        client = connect_through_proxies(proxy_count, edit_page)
        with client, pytest.raises(UnavailableError, match="differs from the proved value"):
            listed.extend(client.iter_statement(SENDER))
        assert listed == entries[: len(listed)]


@pytest.mark.parametrize("proxy_count", [1, 2])
def test_asks_each_node_once_for_an_unavailable_proof(
    connect_through_proxies, entries, proxy_count
):
    problem = {"status": 503, "code": "history_unavailable", "detail": "mock", "retryable": True}
    paths = []
    routes = {f"accounts/{SENDER}?": lambda handler: paths.append(handler.path) or problem}
    with connect_through_proxies(proxy_count, lambda _page: None, routes) as client:
        assert list(client.iter_statement(SENDER)) == entries
    assert set(Counter(paths).values()) == {proxy_count}

    # A node that asks for a retry has not called the state missing, so the proof is not waived.
    routes = {f"accounts/{SENDER}?": problem | {"code": "overloaded"}}
    client = connect_through_proxies(proxy_count, lambda _page: None, routes)
    with client, pytest.raises(UnavailableError, match="no node gave a proof") as caught:
        list(client.iter_statement(SENDER))
    assert caught.value.code is None


@pytest.mark.parametrize("name", ["opening_balances", "closing_balances"])
def test_refuses_a_false_balance_of_a_period(connect_through_proxies, name):
    client = connect_through_proxies(2, lambda page: page[name].update(USD="77"))
    with client, pytest.raises(UnavailableError, match="opening or closing balance differs"):
        client.get_period(SENDER)


def test_refuses_a_period_that_ends_too_early(connect_through_proxies, entries):
    last = entries[0]

    def omit_last_height(page):
        omit_amount("5")(page)
        page["to_height"] = last["height"] - 1

    client = connect_through_proxies(2, omit_last_height)
    with client, pytest.raises(UnavailableError, match="period differs"):
        list(client.iter_statement(SENDER, until_time_ms=last["timestamp_ms"] + 1))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue in the README")
def test_two_nodes_cannot_falsify_a_reference(connect_through_proxies, entries):
    client = connect_through_proxies(2, lambda page: page["entries"][0].update(reference="false"))
    with client, suppress(UnavailableError):
        assert list(client.iter_statement(SENDER)) == entries


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue in the README")
def test_only_node_cannot_falsify_a_balance_whose_proof_it_withholds(connect_through_proxies):
    routes = {f"accounts/{SENDER}?": NOT_RETAINED}
    client = connect_through_proxies(
        1, lambda page: page["closing_balances"].update(USD="77"), routes
    )
    with client, suppress(UnavailableError):
        assert client.get_period(SENDER).closing_balances["USD"] != 77
