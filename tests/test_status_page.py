"""Drives the status page of local networks in headless Chromium.

Each test leaves screenshots in its temporary directory.
"""

import json
import os
import re
import signal
import subprocess
import time
from contextlib import ExitStack, suppress
from email.utils import formatdate
from urllib.parse import parse_qsl, urlsplit

import pytest
from playwright.sync_api import Error as PlaywrightError
from playwright.sync_api import expect, sync_playwright

from basalt_ledger import SigningKey, create_payment_id, format_account_id, format_payment_id
from basalt_ledger.keys import format_public_key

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


class ScriptedNode:
    """Answers the page's polls from its attributes. Block `h` has the Unix time `h` seconds."""

    def __init__(self, page):
        self.page, self.url, self.is_reachable = page, page.url, True
        self.height = self.time_seconds = 100
        self.transaction_count = 0
        # The height from which each validator no longer acknowledges.
        self.absence_heights = {}
        self.status, shard_list = (
            page.request.get(f"{page.url}v1/{path}?min_height=1").json()
            for path in ("status", "shards")
        )
        self.status |= {"phase": "voting", "unreachable_validators": []}
        self.status |= {"has_probed_validators": False}
        self.shards = shard_list["shards"]
        # The open page would take the scripted blocks for another chain, and reload itself.
        page.goto("about:blank")
        page.route(re.compile(r"/v1/(head|status|shards|blocks)(/\d+)?\?"), self.handle_route)
        page.add_init_script("""window.shownTexts = new Set();
            const addText = () => shownTexts.add(document.body?.textContent ?? "");
            new MutationObserver(addText).observe(document, {childList: true, subtree: true});""")

    def load_page(self):
        self.page.goto(self.url)
        return self.page.get_by_role("status"), self.page.get_by_label("Problems")

    def has_shown(self, text):
        """Return whether the page has contained `text` at any time since `load_page`."""
        return any(text in shown_text for shown_text in self.page.evaluate("[...shownTexts]"))

    def build_block(self, height):
        absent_ids = [id_ for id_, first in self.absence_heights.items() if height >= first]
        lists = ("delay_blocks", "witness_bytes", "certified_after_ms")
        return {field: [0, 0] for field in lists} | {
            "chain_id": self.status["chain_id"],
            "height": height,
            "transaction_counts": [self.transaction_count, 0],
            "hash": str(height),
            "timestamp_ms": 1000 * height,
            "absent_validators": absent_ids,
        }

    def handle_route(self, route):
        if not self.is_reachable:
            return route.abort()
        url = urlsplit(route.request.url)
        path, query = url.path.removeprefix("/v1/"), dict(parse_qsl(url.query))
        if int(query.get("min_height", 0)) > self.height:
            # This only limits the rate of polls.
            time.sleep(0.05)
            return route.fulfill(status=503, json={"code": "node_behind"})
        heights = range(int(query.get("from_height", self.height - 59)), self.height + 1)
        body = {
            "head": self.build_block(self.height),
            "status": self.status | {"head_height": self.height},
            "shards": {"shards": self.shards},
            "blocks": {"blocks": [self.build_block(height) for height in heights]},
        }.get(path) or self.build_block(int(path.removeprefix("blocks/")))
        date = formatdate(self.time_seconds, usegmt=True)
        return route.fulfill(json=body, headers={"Date": date})


@pytest.fixture
def node(page):
    """Script the page's node. The browser's clock advances only in `wait_for_text`."""
    page.clock.install(time=0)
    page.clock.pause_at(3600)
    return ScriptedNode(page)


def wait_for_text(locator, text):
    """Wait until `locator` contains `text`, and meanwhile run the timers of a paused clock."""
    deadline = time.monotonic() + 60
    while not re.search(text, locator.text_content()):
        assert time.monotonic() < deadline, f"expected {text!r} in {locator.text_content()!r}"
        locator.page.clock.run_for(100)
        locator.page.wait_for_timeout(100)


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


def test_halt_names_shards_without_replicas_and_doubts_reachable_validators(page, node, tmp_path):
    node.absence_heights, node.time_seconds = {3: 1}, 120
    node.status |= {"phase": "stalled", "has_probed_validators": True}
    node.status |= {"unreachable_validators": [7]}
    replace_replicas({"shards": node.shards})
    condition, problems = node.load_page()
    wait_for_text(condition, "Halted")
    expect(problems).to_contain_text("Too few replicas are online for shard 1,")
    expect(problems).to_contain_text("so some reachable validators do not vote")
    expect(problems).to_contain_text("The last blocks already lacked validator 3.")
    expect(problems).not_to_contain_text("of stake is online")
    expect(page.locator("#online-stake")).to_have_text("\N{EN DASH}")
    check_layout(page, tmp_path / "hanging")


HALT_STATUS = {"has_probed_validators": True, "unreachable_validators": [3, 4, 5, 6, 7]}


@pytest.mark.parametrize("phase", ["stalled", "syncing_blocks"])
def test_halt_claims_no_reachable_stake_before_the_probe_ends(page, node, phase):
    node.time_seconds, node.status["phase"] = 145, phase
    condition, problems = node.load_page()
    wait_for_text(problems, "Still checking which validators answer")
    expect(page.locator("#online-stake")).to_have_text("\N{EN DASH}")
    node.status |= HALT_STATUS
    wait_for_text(condition, "Halted")
    expect(problems).to_contain_text("Validators 3, 4, 5, 6, and 7 in")
    assert not node.has_shown("100%")


def test_observer_that_starts_during_a_halt_names_suspended_validators(
    open_page, start_localnet, basalt_binary, wait_until_unlocked
):
    *validators, observer = start_localnet("--observers=1").network["nodes"]
    page = open_page(observer["api_url"])
    problems = page.get_by_label("Problems")
    expect(page.locator("#height")).to_have_text(re.compile(r"\d"))
    with ExitStack() as stack:
        os.kill(observer["pid"], signal.SIGKILL)
        expect(problems).to_contain_text("The node that serves this page does not answer")
        for validator in validators[3:]:
            os.kill(validator["pid"], signal.SIGSTOP)
            stack.callback(os.kill, validator["pid"], signal.SIGCONT)
        wait_until_unlocked(observer["home"])
        command = [basalt_binary, "node", "--home", observer["home"]]
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        expect(page.get_by_role("status")).to_have_text("Halted")
        expect(problems).to_contain_text("Validators 3, 4, 5, 6, and 7 in")
        expect(problems).to_contain_text("Too little stake is online")


@pytest.mark.parametrize("phase", ["stalled", "voting"], ids=["browser", "node"])
def test_halt_keeps_its_age_after_a_reconnection(node, phase):
    condition, problems = node.load_page()
    wait_for_text(condition, "Live")
    node.is_reachable = False
    wait_for_text(condition, "No answer")
    node.page.evaluate("shownTexts.clear()")
    # The last three blocks arrive 45 s late. A node that was suspended takes them for progress.
    node.height, node.time_seconds, node.status["phase"], node.is_reachable = 103, 148, phase, True
    wait_for_text(problems, r"at height 103, is 4\d s old")
    node.status |= HALT_STATUS | {"phase": "stalled"}
    wait_for_text(problems, r"No block has been finalized for [45]\d s, since height 103")
    assert not node.has_shown("Live")


@pytest.mark.parametrize("phase", ["syncing_blocks", "voting"])
def test_node_that_catches_up_is_behind(page, node, phase):
    node.time_seconds, node.status["phase"] = 400, phase
    condition, problems = node.load_page()
    wait_for_text(problems, "at height 100, is 5 min old")
    node.height = 200
    expect(page.locator("#height")).to_have_text("200")
    assert node.has_shown("Node behind")
    assert node.has_shown("The node is catching up with the chain.")
    node.height, node.status["phase"] = 400, "voting"
    wait_for_text(condition, "Live")
    assert not node.has_shown("Halted")


def test_resuming_chain_is_not_halted_despite_its_old_timestamps(node):
    node.time_seconds, node.status["phase"] = 4000, "resuming"
    condition, problems = node.load_page()
    wait_for_text(problems, "The chain time is behind the validators' clocks")
    expect(condition).to_have_text("Payments paused")
    expect(condition).to_have_class(re.compile("error"))


@pytest.mark.parametrize(
    ("phase", "time_seconds", "transaction_count", "expected"),
    [
        ("observing", 4000, 0, "Payments paused"),
        ("voting", 4000, 0, "Payments paused"),
        ("observing", 4000, 1, "Degraded"),
        ("voting", 130, 0, "Degraded"),
    ],
)
def test_blocks_of_a_constant_age_show_that_the_chain_time_is_behind(
    page, node, phase, time_seconds, transaction_count, expected
):
    node.time_seconds, node.status["phase"] = time_seconds, phase
    node.transaction_count = transaction_count
    condition, problems = node.load_page()
    wait_for_text(condition, "No recent block")
    for _ in range(6):
        node.height, node.time_seconds = node.height + 1, node.time_seconds + 1
        expect(page.locator("#height")).to_have_text(str(node.height))
    expect(condition).to_have_text(expected)
    expect(problems).to_contain_text("The chain time is behind this node's clock")
    wait_for_text(condition, "No recent block")


def test_observer_and_wallet_report_paused_payments_after_a_long_halt(
    open_page, start_localnet, basalt_binary, faketime_library, wait_until_unlocked
):
    localnet = start_localnet("--block-interval-ms=500", "--observers=1")
    assert run_wallet(basalt_binary, localnet, "status")["is_paused"] is False
    nodes = localnet.network["nodes"]
    page = open_page(nodes[-1]["api_url"])
    expect(page.get_by_role("status")).to_have_text("Live")
    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)
    expect(page.get_by_role("status")).to_have_text("No answer")
    clock = {"LD_PRELOAD": faketime_library, "FAKETIME": "+2h", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    with ExitStack() as stack:
        for node in nodes:
            wait_until_unlocked(node["home"])
            command = [basalt_binary, "node", "--home", node["home"]]
            process = stack.enter_context(subprocess.Popen(command, env=os.environ | clock))
            stack.callback(process.kill)
        expect(page.get_by_role("status")).to_have_text("Payments paused")
        for node in (nodes[0], nodes[-1]):
            options = [f"--network={localnet.network_file}", f"--node={node['api_url']}"]
            text = subprocess.check_output([basalt_binary, "status", *options], text=True)
            assert "Payments paused" in text
            assert "active" not in text


def test_stalled_shard_counts_replicas_that_have_just_stopped(node):
    node.shards[1] |= {"is_stalled": True, "replicas": [4, 5, 6, 7]}
    node.absence_heights = dict.fromkeys([4, 5, 6, 7], 98)
    wait_for_text(node.load_page()[1], "Replicas online: 0 of 4")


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
    payment_id = format_payment_id(receipt["payment_id"][:36], "BP92-2")

    result = submit_lookup(page, "BP95-1")
    row = result.get_by_role("row").filter(has_text=MARKUP + r"\u{202e}1")
    expect(row).to_contain_text("from BP92-2+1,234,567.50 USD")
    expect(row.get_by_role("link").last).to_have_text(payment_id)
    row.get_by_role("link").last.click()
    for _ in ("by transaction id", "by payment id"):
        expect(result).to_contain_text(re.compile(r"Time[-\d]{10} [:\d]{8} UTCSenderBP92-2"))
        expect(result).to_contain_text("RecipientBP95-1")
        expect(result).to_contain_text(f"Payment id{payment_id}Transaction id")
        expect(result).to_contain_text(f"Transaction id{receipt['id']}")
        expect(result).to_contain_text(MARKUP + r"\u{202e}1")
        expect(result.locator("img, b")).to_have_count(0)
        check_layout(page, tmp_path / "transfer")
        submit_lookup(page, f"BP92-2 {receipt['payment_id']}")


def test_lookup_shows_the_legs_of_a_payment(page, localnet, basalt_binary, tmp_path):
    legs = ["--leg=560,561,USD,1234.50", "--leg=562,560,USD,2"]
    receipt = run_wallet(basalt_binary, localnet, "pay", *legs, "--valid-until=2100-01-01T00:00Z")
    first, second, third = map(format_account_id, (560, 561, 562))
    result = submit_lookup(page, receipt["id"])
    expect(result).to_contain_text(f"Leg 01,234.50 USD from {first} to {second}")
    expect(result).to_contain_text(f"Leg 12.00 USD from {third} to {first}Valid until2100-01-01")
    check_layout(page, tmp_path / "payment")

    decline = {"state": "declined", "decline_reason": "insufficient_funds", "declined_leg": 0}
    terms = {"operation": receipt["operation"] | {"valid_until_ms": 2**64 - 1}}
    edit_responses(page, "**/v1/transactions/*", lambda body: body | decline | terms)
    page.reload()
    expect(result).to_contain_text("insufficient fundsDeclined leg0")
    expect(result).to_contain_text("Valid untilafter the year 9999")


def test_lookup_shows_a_freeze_and_its_recovery(page, localnet, basalt_binary, tmp_path):
    account = format_account_id(873)
    keys = [format_public_key(SigningKey(bytes([byte]) * 32).public_key) for byte in (1, 2)]
    run_wallet(basalt_binary, localnet, "account", "freeze", account)
    options = ["--threshold=2", *(f"--public-key={key}" for key in keys)]
    receipt = run_wallet(basalt_binary, localnet, "account", "request-recovery", account, *options)
    result = submit_lookup(page, receipt["id"])
    expect(result).to_contain_text("TypeRecovery request")
    expect(result).to_contain_text(f"Changed account{account}New keys2 of these must sign:")
    check_layout(page, tmp_path / "request")
    result.get_by_role("link", name=account).click()
    expect(result).to_contain_text("StatusFrozen: it receives, but cannot payRecovery requestedTo ")
    check_layout(page, tmp_path / "frozen")


def test_lookup_shows_a_hold_and_its_partial_settlement(page, localnet, basalt_binary, tmp_path):
    account = format_account_id(880)
    options = ["--leg=880,881,USD,25", "--settler=882", "--expires-in=3600"]
    hold = run_wallet(basalt_binary, localnet, "hold", "create", *options)
    result = submit_lookup(page, account)
    expect(result).to_contain_text("Held in addition25.00 USDOpen holdsUntil ")
    expect(result).to_contain_text(f"held for {format_account_id(881)}")
    check_layout(page, tmp_path / "held")
    receipt = run_wallet(basalt_binary, localnet, "hold", "settle", hold["id"], "--amount=10")
    result = submit_lookup(page, receipt["id"])
    expect(result).to_contain_text(f"Leg 010.00 USD of the held 25.00 USD from {account}")
    check_layout(page, tmp_path / "settlement")
    result.get_by_role("link", name=hold["id"]).click()
    expect(result).to_contain_text("TypeHold")


@pytest.mark.parametrize(
    ("number", "end_options", "state", "paid_amount"),
    [
        (884, ["settle"], "Settled in full", 25),
        (888, ["settle", "--amount=10"], "Settled in part", 10),
        (892, ["void"], "Voided", 0),
        (896, None, "Expired", 0),
    ],
)
def test_page_and_wallet_show_the_outcome_of_a_hold(
    page, localnet, basalt_binary, tmp_path, number, end_options, state, paid_amount
):
    options = [f"--leg={number},{number + 1},USD,25", f"--settler={number + 2}"]
    options.append(f"--expires-in={3600 if end_options else 30}")
    hold = run_wallet(basalt_binary, localnet, "hold", "create", *options)
    result = submit_lookup(page, hold["id"])
    if end_options:
        expect(result).to_contain_text("StateOpen")
        assert run_wallet(basalt_binary, localnet, "status", hold["id"])["hold"]["state"] == "open"
        run_wallet(basalt_binary, localnet, "hold", *end_options, hold["id"])
    expected_leg = f"Leg 0{paid_amount}.00 USD of the held 25.00 USD"
    expect(result).to_contain_text(f"State{state}")
    expect(result).to_contain_text(expected_leg)
    check_layout(page, tmp_path / "ended")
    end_link = result.get_by_role("link").first
    expected = {
        "state": state.split()[0].lower(),
        "ended_by": end_link.inner_text(),
        "paid_amounts": [str(100 * paid_amount)],
    }
    for query in ([hold["id"]], [f"--from={number}", f"--payment-id={hold['payment_id']}"]):
        assert run_wallet(basalt_binary, localnet, "status", *query)["hold"] == expected
    end_link.click()
    expect(result).to_contain_text(f"Hold{hold['id']}{expected_leg}")


def test_lookup_lists_a_cosigned_hold_until_it_ends(page, localnet, basalt_binary):
    options = ["--leg=900,901,USD,1", "--leg=902,901,USD,2", "--settler=904", "--expires-in=3600"]
    ids = [run_wallet(basalt_binary, localnet, "hold", "create", *options)["id"] for _ in range(2)]
    links = submit_lookup(page, format_account_id(902)).locator("dl a")
    expect(links).to_have_count(2)
    run_wallet(basalt_binary, localnet, "hold", "void", ids[1])
    expect(links).to_have_count(1)
    expect(links).to_have_attribute("href", f"#{ids[0]}")


def test_date_filter_survives_a_visit_of_a_row(page, localnet, basalt_binary):
    run_wallet(basalt_binary, localnet, "transfer", "--from=906", "--to=907", "--amount=1")
    result = submit_lookup(page, format_account_id(906))
    date_input = result.get_by_label("Through (UTC)")
    date_input.fill("2999-01-01")
    result.locator("tbody a").first.click()
    expect(result).to_contain_text(f"{format_account_id(907)} on shard")
    expect(date_input).to_have_value("")
    with page.expect_request(re.compile("until_time_ms")):
        page.go_back()
    expect(date_input).to_have_value("2999-01-01")


def test_page_explains_the_scope_and_the_revocation_of_a_token(
    start_localnet, start_gateway, basalt_binary, chromium_path, tmp_path
):
    def run_basalt(*arguments):
        return subprocess.check_output([basalt_binary, *arguments], text=True).strip()

    localnet, key, access_file = start_localnet(), tmp_path / "issuer.key", tmp_path / "access.json"
    run_basalt("key", "generate", key)
    run_basalt("token", "trust", f"--key={key}", f"--access-file={access_file}")
    url = start_gateway(localnet, access_file)
    options = ["--leg=2,3,USD,1", "--leg=4,3,USD,2", "--settler=6", "--expires-in=3600"]
    hold_id = run_wallet(basalt_binary, localnet, "hold", "create", *options)["id"]
    run_wallet(basalt_binary, localnet, "hold", "void", hold_id)
    create_token = ["token", "create", f"--key={key}", f"--network={localnet.network_file}"]
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=chromium_path)
        for scope, number, expected_state in [
            ("--account=4", 4, "Voided"),
            ("--account=6", 6, "Created, but it is unknown whether it is still open"),
            ("--role=ledger", 8, "Voided"),
        ]:
            token = run_basalt(*create_token, "--subject=a", "--expires-in=3600", scope)
            credentials = {"username": "", "password": token}
            page = browser.new_page(http_credentials=credentials, ignore_https_errors=True)
            deadline = time.monotonic() + 60
            while not is_ready(page, url):
                assert time.monotonic() < deadline, f"{url} is not ready"
                time.sleep(0.1)
            page.goto(url)
            expect(page.get_by_role("status")).to_have_text("Limited view")
            expect(page.get_by_label("Notices")).to_contain_text("the role monitor")
            expect(submit_lookup(page, hold_id)).to_contain_text(f"State{expected_state}")
            expect(submit_lookup(page, format_account_id(number))).to_contain_text("Balances")
            expect(page.get_by_text("This result may be out of date")).to_be_hidden()
            run_basalt("token", "revoke", token, f"--access-file={access_file}")
            expect(page.get_by_role("status")).to_have_text("Token needed")
            expect(page.get_by_label("Problems")).to_contain_text("enter a new token")
            page.close()


def is_ready(page, url):
    with suppress(PlaywrightError):
        return page.request.get(f"{url}/readyz").ok
    return False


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

    date_input = result.get_by_label("Through (UTC)")
    date_input.fill("2001-02-03")
    expect(result).to_contain_text("No transfers.")
    date_input.fill("2999-01-01")
    expect(rows).to_have_count(10)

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


def test_statement_offers_newer_transfers_that_leave_the_balance_unchanged(
    page, localnet, basalt_binary
):
    def restore_balances(body):
        return body | {"balances": {"USD": "100"}}

    edit_responses(page, "**/v1/accounts/BP68-10?*", restore_balances)
    result = submit_lookup(page, "BP68-10")
    expect(result).to_contain_text("No transfers.")
    for parties in (["--from=10", "--to=11"], ["--from=11", "--to=10"]):
        run_wallet(
            basalt_binary, localnet, "transfer", *parties, "--amount=1", "--reference=INV   42"
        )
    result.get_by_text("Show newer transfers").click()
    reference = result.locator("bdi").first
    expect(reference).to_be_visible()
    assert reference.inner_text() == "INV   42"


def test_lookup_shows_an_account_once_it_is_opened(page):
    problem = {"code": "account_not_found"}
    page.route("**/v1/accounts/BP95-1?*", lambda route: route.fulfill(status=404, json=problem))
    result = submit_lookup(page, "BP95-1")
    expect(result).to_have_text("This account has not been opened.")
    page.unroute("**/v1/accounts/BP95-1?*")
    expect(result).to_contain_text("BP95-1 on shard 1")
    expect(result).to_contain_text("Transfers, newest first")


def test_lookup_recovers_from_an_error(page):
    page.route("**/v1/accounts/**", lambda route: route.abort())
    result = submit_lookup(page, "BP95-1")
    expect(result).to_have_text("The node that serves this page does not answer.")
    page.unroute("**/v1/accounts/**")
    expect(result).to_contain_text("BP95-1 on shard 1")


@pytest.mark.parametrize("subject", ["account", "payment"])
@pytest.mark.parametrize("fault", ["node is down", "shard is silent", "node is behind"])
def test_lookup_is_marked_while_it_is_stale(page, subject, fault):
    payment_id = format_payment_id(create_payment_id(time.time_ns() // 10**6), "BP95-1")
    query, expected = {
        "account": ("BP95-1", "BP95-1 on shard 1"),
        "payment": (f"BP95-1 {payment_id}", "Pending"),
    }[subject]
    result, warning = submit_lookup(page, query), page.get_by_text("This result may be out of date")
    expect(result).to_contain_text(expected)
    if fault == "node is behind":
        edit_responses(page, "**/v1/status?*", lambda body: body | {"phase": "syncing_blocks"})
    elif fault == "node is down":
        page.route("**/v1/**", lambda route: route.abort())
    else:
        page.route("**/v1/accounts/**", lambda _route: None)
    expect(warning).to_be_visible()
    expect(result).to_have_css("opacity", "0.5")
    expect(result).to_contain_text(expected)
    page.unroute_all(behavior="ignoreErrors")
    expect(warning).to_be_hidden()
    expect(result).to_have_css("opacity", "1")


def test_paid_id_without_check_digits_is_unknown_if_it_is_mistyped(page, localnet, basalt_binary):
    options = ["transfer", "--from=12", "--to=13", "--amount=1"]
    text = run_wallet(basalt_binary, localnet, *options)["payment_id"][:36]
    mistyped_text = f"{text[:30]}{int(text[30], 16) ^ 1:x}{text[31:]}"
    expect(submit_lookup(page, f"BP62-12 {text}")).to_contain_text("Paid")
    for sender, payment_id in [("BP95-1", text), ("BP62-12", mistyped_text)]:
        result = submit_lookup(page, f"{sender} {payment_id}")
        expect(result).to_contain_text(re.compile(r"^Unknown: .* Check the id and the sender\.$"))
        assert "repeat" not in result.inner_text()
        with pytest.raises(subprocess.CalledProcessError) as error:
            run_wallet(
                basalt_binary, localnet, "status", "--from", sender, "--payment-id", payment_id
            )
        assert b"check the id and the sender" in error.value.output
        assert b"repeat the payment" not in error.value.output


def test_payment_without_retained_history_is_unknown(page):
    edit_responses(page, "**/payments/*", lambda body: body | {"state": "unknown"})
    payment_id = format_payment_id(create_payment_id(time.time_ns() // 10**6), "BP95-1")
    expect(submit_lookup(page, f"BP95-1 {payment_id}")).to_contain_text("Unknown: no node retains")


def test_check_digits_equal_those_of_the_sdk(page):
    script = """async ([sender, id]) =>
        (await import("./status-page/check_digits.js")).formatPaymentId(sender, id)"""
    for number in [0, *(2**bit_count - 1 for bit_count in range(1, 65))]:
        sender = f"BP{98 - number * 100 % 97:02}-{number}"
        payment_id = str(create_payment_id(number % 2**48))
        assert page.evaluate(script, [sender, payment_id]) == format_payment_id(payment_id, sender)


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
