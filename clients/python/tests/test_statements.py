"""Statements of a real network, through nodes that agree on false pages."""

from collections import Counter
from contextlib import suppress
from urllib.parse import parse_qsl

import httpx
import pytest

from basalt_ledger import Client, SigningKey, Transfer, UnavailableError, session

SENDER = "BP10-870"
NOT_RETAINED = {"status": 410, "code": "not_retained", "detail": "mock", "retryable": False}
UNAVAILABLE = {"status": 503, "code": "history_unavailable", "detail": "mock", "retryable": True}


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
    """Return a function that creates a client of proxies, which apply `edit_page` to statements.

    `refuse_read` gets the height of a state or block and the lowest of any page, and may return a
    problem.
    """

    def connect(proxy_count, edit_page, refuse_read=lambda _height, _head_height: None, **options):
        head_heights = []

        def forward_request(handler):
            path, _, query = handler.path.partition("?")
            height = path.partition("/blocks/")[2] or dict(parse_qsl(query)).get("height")
            if height and (problem := refuse_read(int(height), min(head_heights))):
                return problem
            response = httpx.get(localnet.api_urls[0] + handler.path, trust_env=False, timeout=60)
            document = response.json()
            if "entries" in document:
                head_heights.append(document["height"])
                edit_page(document)
            return document

        all_routes = dict.fromkeys(("", "head", "epochs"), forward_request)
        urls = [start_mock_node(all_routes).url for _ in range(proxy_count)]
        proxied_client = Client(client.genesis, urls, **options)
        proxied_client.wait_for_height(entries[0]["height"])
        return proxied_client

    return connect


def omit_amount(amount):
    return lambda page: page.update(entries=[e for e in page["entries"] if e["amount"] != amount])


def prune_past_heights(height, head_height):
    return NOT_RETAINED if height < head_height else None


def raise_balances(page):
    for entry in page["entries"]:
        entry["balance"] = str(int(entry["balance"]) + 1)


@pytest.mark.parametrize("limit", [1, 2, 1000])
def test_lists_each_entry_once_with_any_limit(connect_through_proxies, entries, limit, monkeypatch):
    monkeypatch.setattr(session, "MAX_STATEMENT_ENTRIES", limit)
    with connect_through_proxies(1, lambda _page: None) as client:
        assert list(client.iter_statement(SENDER)) == entries
    with connect_through_proxies(2, lambda _page: None, prune_past_heights) as client:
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


def test_asks_each_node_once_for_an_unavailable_proof(connect_through_proxies, entries):
    heights = []

    def refuse_read(height, head_height):
        heights.extend([height] * (height < head_height))
        return UNAVAILABLE if height < head_height else None

    with connect_through_proxies(2, lambda _page: None, refuse_read) as client:
        assert list(client.iter_statement(SENDER)) == entries
    assert set(Counter(heights).values()) == {2}


@pytest.mark.parametrize("proxy_count", [1, 2])
def test_waives_no_proof_for_a_node_that_asks_for_a_retry(connect_through_proxies, proxy_count):
    problem = UNAVAILABLE | {"code": "overloaded"}
    client = connect_through_proxies(
        proxy_count,
        lambda _page: None,
        lambda height, head_height: height < head_height and problem,
    )
    with client, pytest.raises(UnavailableError, match="no node gave a proof") as caught:
        list(client.iter_statement(SENDER))
    assert caught.value.code is None


@pytest.mark.parametrize("name", ["opening_balances", "closing_balances"])
def test_refuses_a_false_balance_of_a_period(connect_through_proxies, name):
    client = connect_through_proxies(2, lambda page: page[name].update(USD="77"))
    with client, pytest.raises(UnavailableError, match="opening or closing balance differs"):
        client.get_period(SENDER)


@pytest.mark.parametrize("is_claimed", [False, True])
def test_proves_whether_a_period_is_unfinished(connect_through_proxies, entries, is_claimed):
    height, time_ms, future = entries[0]["height"], entries[0]["timestamp_ms"], 1 << 47
    with connect_through_proxies(1, lambda page: page.update(is_unfinished=is_claimed)) as client:
        for bounds, expected in [
            ({}, False),
            ({"to_height": height, "until_time_ms": future}, False),
            ({"to_height": future, "until_time_ms": time_ms}, False),
            ({"to_height": future}, True),
            ({"until_time_ms": future}, True),
            ({"from_time_ms": future}, True),
        ]:
            assert client.get_period(SENDER, **bounds).is_unfinished == expected, bounds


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


@pytest.mark.parametrize("proxy_count", [1, 2])
def test_nodes_cannot_falsify_the_current_balance_by_withholding_its_proof(
    connect_through_proxies, proxy_count
):
    client = connect_through_proxies(
        proxy_count, lambda page: page["closing_balances"].update(USD="77"), lambda *_: NOT_RETAINED
    )
    with client, pytest.raises(UnavailableError, match="no node gave a proof") as caught:
        client.get_period(SENDER)
    assert caught.value.code is None


def test_only_node_cannot_falsify_a_balance_whose_proof_it_withholds(connect_through_proxies):
    client = connect_through_proxies(
        1, lambda page: page["opening_balances"].update(USD="77"), prune_past_heights
    )
    with client, pytest.raises(UnavailableError, match="only node gives no proof"):
        client.get_period(SENDER)


def test_only_node_cannot_move_the_start_of_a_period(connect_through_proxies, entries):
    def omit_entries(page):
        page.update(from_height=page["height"], entries=[])

    def refuse_block(height, head_height):
        # The block is requested before the state of the same height.
        return height < head_height and next(problems, None)

    problems = iter([NOT_RETAINED])
    client = connect_through_proxies(1, omit_entries, refuse_block)
    client.wait_for_height(entries[0]["height"] + 1)
    with client, pytest.raises(UnavailableError, match="only node gives no proof"):
        list(client.iter_statement(SENDER, from_time_ms=entries[0]["timestamp_ms"]))


@pytest.mark.parametrize("problem", [NOT_RETAINED, UNAVAILABLE])
def test_only_node_lists_the_heights_that_it_proves_and_names_the_others(
    connect_through_proxies, entries, problem
):
    start, listed = entries[1]["height"], []
    client = connect_through_proxies(
        1, lambda _page: None, lambda height, _head_height: height < start and problem
    )
    with client:
        with pytest.raises(UnavailableError, match=f"from_height {start + 1} starts") as caught:
            listed.extend(client.iter_statement(SENDER))
        assert listed == list(client.iter_statement(SENDER, start + 1)) == entries[:1]
    missing_heights = None if problem["retryable"] else range(1, start + 1)
    assert (caught.value.code, caught.value.missing_heights) == (problem["code"], missing_heights)


def test_only_node_lists_a_new_account_from_a_time_in_pruned_blocks(
    client, connect_through_proxies, entries, localnet
):
    key = SigningKey.from_test_registrar_seed(localnet.network["test_accounts"]["seed"])
    attempt = client.prepare_opening(key, key.public_key, payment_id=client.generate_payment_id())
    opening = client.submit_attempt(attempt)
    start = entries[0]["height"]
    with connect_through_proxies(
        1, lambda _page: None, lambda height, _head_height: height < start and NOT_RETAINED
    ) as proxied_client:
        proxied_client.wait_for_height(opening.debit_height)
        from_time_ms = entries[0]["timestamp_ms"]
        period = proxied_client.get_period(opening.opened_account, from_time_ms=from_time_ms)
    assert (period.from_height, period.opening_balances["USD"]) == (start, 0)
