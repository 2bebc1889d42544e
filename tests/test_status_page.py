"""Drives the status page of local networks in headless Chromium.

Each test leaves screenshots in its temporary directory.
"""

import json
import os
import re
import signal
import subprocess
import time

import pytest
from playwright.sync_api import expect, sync_playwright

from basalt_ledger import create_payment_id, format_payment_id

MARKUP = '<img src="x" onerror="document.title=1"><b>rent</b>'

expect.set_options(timeout=60_000)


@pytest.fixture
def open_page(chromium_path):
    """Return a function that opens a node's page, which must use no other host and not fail."""
    hosts, script_errors = set(), []
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=chromium_path).new_page()
        page.on("request", lambda request: hosts.add(request.url.split("/")[2]))
        page.on("pageerror", lambda error: script_errors.append(error))
        yield lambda api_url: page.goto(f"{api_url}/") and page
        page.unroute_all(behavior="ignoreErrors")
    assert (script_errors, len(hosts)) == ([], 1)


@pytest.fixture
def page(open_page, localnet):
    return open_page(localnet.api_urls[0])


def submit_lookup(page, text):
    page.get_by_label("Account, transaction or payment").fill(text)
    page.get_by_role("button", name="Look up").click()
    return page.locator("#lookup-result")


def check_layout(page, path):
    """Check that no text is cut off at the width of a phone or a laptop, and save screenshots."""
    list_overflows = """() => [...document.querySelectorAll("html, section, li, dd, td, div")]
        .filter((item) => !item.querySelector(":scope > svg"))
        .filter((item) => item.scrollWidth > item.clientWidth)
        .map((item) => item.outerHTML.slice(0, 100))"""
    for width in (360, 1280):
        page.set_viewport_size({"width": width, "height": 720})
        page.screenshot(path=f"{path}-{width}.png", full_page=True)
        assert page.evaluate(list_overflows) == []
    # A header of more than one line has broken between or within words.
    assert all(header.bounding_box()["height"] < 40 for header in page.locator("th").all())


def edit_responses(page, pattern, edit_body):
    def handle_route(route):
        response = route.fetch()
        route.fulfill(response=response, json=edit_body(response.json()))

    page.route(pattern, handle_route)


def run_wallet(basalt_binary, localnet, *arguments):
    network = [f"--network={localnet.network_file}", f"--node={localnet.api_urls[0]}", "--json"]
    return json.loads(subprocess.check_output([basalt_binary, *arguments, *network]))


def test_charts_follow_the_chain(page):
    expect(page.get_by_role("status")).to_have_text("Live")
    height = page.locator("#height")
    expect(height).not_to_have_text(height.inner_text())
    expect(page.locator("#online-stake")).to_have_text("100%")
    expect(page.get_by_label("Problems")).to_be_hidden()
    expect(page.locator("#chunk-grid")).to_contain_text(re.compile(r"Shard 1, height \d+: \d+ tr"))
    expect(page.locator("#endorsement-chart")).to_contain_text("600 ms timeout")
    for line in ("primary", "secondary"):
        expect(page.locator(f"#witness-chart polyline.{line}").first).to_be_attached()
    expect(page.locator("#inbox-chart rect")).to_have_count(2)


@pytest.mark.parametrize("server_index", [0, 8], ids=["validator", "observer"])
def test_explains_each_stage_of_an_incident(open_page, start_localnet, tmp_path, server_index):
    nodes = start_localnet("--block-interval-ms=500", "--observers=1").network["nodes"]
    page = open_page(nodes[server_index]["api_url"])
    condition, problems = page.get_by_role("status"), page.get_by_label("Problems")
    expect(page.locator("#height")).to_have_text(re.compile(r"\d"))

    os.kill(nodes[7]["pid"], signal.SIGKILL)
    share = 1 - nodes[7]["stake"] / sum(node["stake"] for node in nodes)
    expect(problems).to_contain_text(re.compile(r"Validator 7 in region \S+ is missing"))
    expected = f"{round(100 * share, 2):g}% of stake is online, and blocks need more than 66.67%"
    expect(problems).to_contain_text(expected)
    expect(condition).to_have_text("Degraded")
    check_layout(page, tmp_path / "degraded")

    for node in nodes[3:7]:
        os.kill(node["pid"], signal.SIGKILL)
    for _ in ("observed", "opened during the halt"):
        expect(condition).to_have_text("Halted")
        expect(problems).to_contain_text(re.compile(r"No block has been finalized for \d+ s"))
        expect(problems).to_contain_text("Validators 3, 4, 5, 6, and 7 in")
        expect(problems).to_contain_text("Too little stake is online")
        expect(page.locator("#throughput, #inclusion-rate")).to_have_text(["\N{EN DASH}"] * 2)
        expect(page.locator("section:has(#chunk-grid)")).to_have_css("opacity", "0.5")
        check_layout(page, tmp_path / "halted")
        page.reload()

    expect(condition).to_have_text("Halted")
    metrics = page.request.get(f"{nodes[server_index]['api_url']}/metrics").text()
    assert "\nbasalt_unreachable_validators 5\n" in metrics
    os.kill(nodes[server_index]["pid"], signal.SIGKILL)
    expect(problems).to_contain_text("The node that serves this page does not answer")
    expect(page.locator("#online-stake")).to_have_text("\N{EN DASH}")


@pytest.mark.parametrize("server_index", [0, 8], ids=["validator", "observer"])
def test_halt_names_suspended_validators(open_page, start_localnet, tmp_path, server_index):
    nodes = start_localnet("--block-interval-ms=500", "--observers=1").network["nodes"]
    page = open_page(nodes[server_index]["api_url"])
    condition, problems = page.get_by_role("status"), page.get_by_label("Problems")
    expect(page.locator("#online-stake")).to_have_text("100%")

    share = sum(node["stake"] for node in nodes[:3]) / sum(node["stake"] for node in nodes)
    try:
        for node in nodes[3:8]:
            os.kill(node["pid"], signal.SIGSTOP)
        expect(condition).to_have_text("Halted")
        expect(problems).to_contain_text("Validators 3, 4, 5, 6, and 7 in")
        expect(problems).to_contain_text(f"{round(100 * share, 2):g}% of stake is online")
        check_layout(page, tmp_path / "suspended")
    finally:
        for node in nodes[3:8]:
            os.kill(node["pid"], signal.SIGCONT)
    expect(page.locator("#online-stake")).to_have_text("100%")


def replace_replicas(body):
    body["shards"][0]["replicas"], body["shards"][1]["replicas"] = [0, 1], [6, 7]
    return body


def mark_absent_validator(page, validator):
    def edit_blocks(body):
        blocks = [block | {"absent_validators": [validator]} for block in body["blocks"]]
        return body | {"blocks": blocks}

    edit_responses(page, "**/v1/blocks?*", edit_blocks)


def test_halt_names_shards_without_replicas_and_doubts_reachable_validators(page, tmp_path):
    mark_absent_validator(page, 3)
    status = {"phase": "stalled", "unreachable_validators": [7]}
    edit_responses(page, "**/v1/status?*", lambda body: body | status)
    edit_responses(page, "**/v1/shards?*", replace_replicas)
    problems = page.get_by_label("Problems")
    expect(problems).to_contain_text("Too few replicas are online for shard 1,")
    expect(problems).to_contain_text("so some reachable validators do not vote")
    expect(problems).to_contain_text("The last blocks already lacked validator 3.")
    expect(problems).not_to_contain_text("of stake is online")
    expect(page.locator("#online-stake")).to_have_text("\N{EN DASH}")
    check_layout(page, tmp_path / "hanging")


def test_warns_before_a_shard_without_replicas_stalls(page):
    mark_absent_validator(page, 7)
    edit_responses(page, "**/v1/shards?*", replace_replicas)
    expected = "Too few replicas are online for shard 1, where payments will stop unless"
    expect(page.get_by_label("Problems")).to_contain_text(expected)
    expect(page.get_by_role("status")).to_have_text("Degraded")


def test_reports_repaired_and_unprotected_shards(page, tmp_path):
    fields = [
        {"learners": [5], "certified_snapshot_height": 9},
        {"certified_snapshot_height": None},
    ]

    def edit_shards(body):
        for shard, changes in zip(body["shards"], fields, strict=True):
            shard |= changes
        return body

    edit_responses(page, "**/v1/shards?*", edit_shards)
    notices = page.get_by_label("Notices")
    expect(notices).to_contain_text("Shard 0 is being repaired: it is being copied to validator 5")
    expect(notices).to_contain_text("Shard 1 is unprotected")
    check_layout(page, tmp_path / "notices")
    fields[:] = [{"certified_snapshot_height": 9}] * 2
    expect(notices).to_be_hidden()


def test_reports_a_stalled_shard_and_omitted_chunks(page, tmp_path):
    def omit_chunks(body):
        for block in body["blocks"]:
            for field in ("transaction_counts", "witness_bytes", "certified_after_ms"):
                block[field] = [None, None if block["height"] % 2 else 0]
        return body

    def stall_first_shard(body):
        body["shards"][0] |= {"is_stalled": True, "last_chunk_height": 2}
        return body

    edit_responses(page, "**/v1/blocks?*", omit_chunks)
    edit_responses(page, "**/v1/shards?*", stall_first_shard)
    problems, chart = page.get_by_label("Problems"), page.locator("#endorsement-chart")
    expect(page.get_by_role("status")).to_have_text("Shard stalled")
    expect(problems).to_contain_text("Shard 0 has been stalled since height 2")
    expect(problems).to_contain_text(re.compile(r"\d\d[.\d]*% of chunks were omitted.* of shard 1"))
    expect(chart).to_contain_text(re.compile(r"Height \d+: 1 omitted.*Height \d+: 2 omitted"))
    # Neither an omission nor a time of 0 is a measurement, so the last two columns have no point.
    assert chart.evaluate("""(chart) => [...chart.querySelectorAll("polyline")]
        .flatMap((line) => [...line.points])
        .every((point) => point.x < [...chart.querySelectorAll("rect")].at(-2).x.baseVal.value)""")
    check_layout(page, tmp_path / "stalled")


@pytest.mark.parametrize("change", [{"chain_id": "00" * 32}, {"head_height": 0}])
def test_loads_a_new_chain_on_the_same_port(page, change):
    expect(page.locator("#height")).to_have_text(re.compile(r"\d"))
    changes = [change]
    edit_responses(page, "**/v1/genesis?*", lambda body: body | {"name": "second chain"})
    edit_responses(page, "**/v1/status?*", lambda body: body | (changes.pop() if changes else {}))
    expect(page.locator("#node-description")).to_contain_text("second chain")


def test_lookup_shows_parties_time_ids_and_reference_as_text(
    page, localnet, basalt_binary, tmp_path
):
    options = [
        "--from=BP92-2",
        "--to=BP95-1",
        "--amount=1234567.50",
        f"--reference={MARKUP}\u202e1",
    ]
    receipt = run_wallet(basalt_binary, localnet, "transfer", *options)

    result = submit_lookup(page, "BP95-1")
    row = result.get_by_role("row").filter(has_text=MARKUP + r"\u{202e}1")
    expect(row).to_contain_text("from BP92-2+1,234,567.50 USD")
    row.get_by_role("link").last.click()
    for _ in ("by transaction id", "by payment id"):
        expect(result).to_contain_text(re.compile(r"Time[-\d]{10} [:\d]{8} UTCSenderBP92-2"))
        expect(result).to_contain_text("RecipientBP95-1")
        expect(result).to_contain_text(f"Payment id{receipt['payment_id'][:36]}")
        expect(result).to_contain_text(f"Transaction id{receipt['id']}")
        expect(result).to_contain_text(MARKUP + r"\u{202e}1")
        expect(result.locator("img, b")).to_have_count(0)
        check_layout(page, tmp_path / "transfer")
        submit_lookup(page, f"BP92-2 {receipt['payment_id']}")


def test_statement_has_older_pages_and_names_a_gap(page, localnet, basalt_binary, tmp_path):
    rows = "".join(f"4,{100_000 + index}.00,USD,invoice {index}\n" for index in range(23))
    (tmp_path / "rows.csv").write_text("to,amount,currency,reference\n" + rows)
    run_wallet(
        basalt_binary, localnet, "payout", tmp_path / "rows.csv", "--from=3", "--payout-id=a"
    )
    result = submit_lookup(page, "BP89-3")
    rows, button = result.locator("tbody tr"), result.get_by_text("Show older transfers")
    expect(rows).to_have_count(10)
    check_layout(page, tmp_path / "statement")
    for row_count in (20, 23):
        button.click()
        expect(rows).to_have_count(row_count)
    expect(result).to_contain_text("No older transfers")
    assert len(set(rows.all_inner_texts())) == 23

    problem = {"code": "not_retained", "missing_heights": {"first": 1, "last": 40}}
    page.route("**/statement?*", lambda route: route.fulfill(status=410, json=problem))
    expected = "The list is incomplete. Heights 1 through 40 are missing."
    expect(submit_lookup(page, "BP89-3")).to_contain_text(expected)


def test_lookup_follows_a_payment_and_a_balance(page, localnet, basalt_binary):
    payment_id = format_payment_id(create_payment_id(time.time_ns() // 10**6), "BP83-5")
    options = ["transfer", "--from=BP83-5", "--to=6", "--amount=1"]
    result = submit_lookup(page, f"BP83-5 {payment_id}")
    expect(result).to_contain_text("Pending")
    run_wallet(basalt_binary, localnet, *options, f"--payment-id={payment_id}")
    expect(result).to_contain_text("Paid: the debit and the credit are final")

    rows = submit_lookup(page, "BP83-5").locator("tbody tr")
    expect(rows).to_have_count(1)
    run_wallet(basalt_binary, localnet, *options)
    expect(result.locator("dl")).to_contain_text("9,999,998.00 USD")
    result.get_by_text("Show newer transfers").click()
    expect(rows).to_have_count(2)


def test_search_field_is_on_the_first_screen_of_a_narrow_phone(page):
    page.set_viewport_size({"width": 360, "height": 740})
    expect(page.get_by_label("Problems")).to_be_hidden()
    expect(page.locator("#lookup-input")).to_be_in_viewport()


def test_lookup_result_is_on_the_screen_of_a_phone(page, localnet):
    page.set_viewport_size({"width": 390, "height": 400})
    page.goto(f"{localnet.api_urls[0]}/#BP95-1")
    expect(page.get_by_text("BP95-1 on shard 1")).to_be_in_viewport()


def test_lookup_verifies_the_check_digits_of_a_transaction(page, localnet, basalt_binary):
    options = ["transfer", "--from=7", "--to=8", "--amount=1"]
    text = run_wallet(basalt_binary, localnet, *options)["id"]
    mistyped_text = f"{text[:60]}{int(text[60], 16) ^ 1:x}{text[61:]}"
    wrong_digits_text = f"{text[:-1]}{int(text[-1], 16) ^ 1:x}"
    for query, expected in [
        (text[:96], f"Transaction id{text}"),
        (mistyped_text, "This id is mistyped"),
        (mistyped_text[:96], "Check the id."),
        (wrong_digits_text, "This id is mistyped"),
    ]:
        expect(submit_lookup(page, query)).to_contain_text(expected)


def test_slow_lookup_removes_the_previous_result(page):
    expect(submit_lookup(page, "BP95-1")).to_contain_text("BP95-1 on shard 1")
    page.route("**/v1/accounts/BP92-2?*", lambda _route: None)
    assert submit_lookup(page, "BP92-2").inner_text() == "Looking up\N{HORIZONTAL ELLIPSIS}"


def test_lookup_explains_errors(page):
    expect(submit_lookup(page, "BP94-1")).to_contain_text("check digits")
    expect(submit_lookup(page, "../head%")).to_contain_text("Expected a transaction id")
    expect(submit_lookup(page, "1" * 104)).to_contain_text("Check the id")
    expect(submit_lookup(page, "BP98-97000")).to_have_text("This account has not been opened.")
    page.route("**/v1/accounts/*", lambda route: route.fulfill(status=502, body="<html>"))
    expect(submit_lookup(page, "BP95-1")).to_contain_text("a proxy answered with HTTP status 502")


def test_lookup_verifies_the_check_digits_of_a_payment(page):
    pending_id, expired_id = create_payment_id(time.time_ns() // 10**6), create_payment_id(1000)
    text = format_payment_id(pending_id, "BP92-2")
    mistyped_text = f"{text[:30]}{int(text[30], 16) ^ 1:x}{text[31:]}"
    for query, expected in [
        (f"BP92-2 {text}", "Pending: BP92-2 has not used"),
        (f"BP95-1 {text}", "Check the id, and the sender"),
        (f"BP92-2 {format_payment_id(expired_id, 'BP92-2')}", "Expired: BP92-2 never used"),
        (f"BP92-2 {mistyped_text}", "Check the id, and the sender"),
        (f"BP92-2 {expired_id}", "Check the id and the sender"),
    ]:
        expect(submit_lookup(page, query)).to_contain_text(expected)


def test_marks_late_chunks(page):
    def delay_chunks(body):
        for block in body["blocks"]:
            block["transaction_counts"][1], block["delay_blocks"] = 0, [0, 1]
        return body

    edit_responses(page, "**/v1/blocks?*", delay_chunks)
    late_cell = page.locator("#chunk-grid rect.secondary").first
    expect(late_cell).to_contain_text(re.compile(r"Shard 1, .*executed at height \d+"))
