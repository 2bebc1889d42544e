"""Drives the status page of a local network in headless Chromium."""

import re
import shutil
import subprocess

import pytest
from playwright.sync_api import expect, sync_playwright

MARKUP = '<img src="x" onerror="document.title=1"><b>rent</b>'

expect.set_options(timeout=60_000)


@pytest.fixture
def page(localnet):
    """Open the page, and check afterwards that it ran without errors or outside requests."""
    executable_path = shutil.which("chromium")
    if executable_path is None:
        pytest.skip("chromium is not on PATH")
    base_url = f"{localnet.api_urls[0]}/"
    requested_urls, script_errors = [], []
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=executable_path).new_page()
        page.on("request", lambda request: requested_urls.append(request.url))
        page.on("pageerror", lambda error: script_errors.append(error))
        page.goto(base_url)
        yield page
    assert script_errors == []
    assert [url for url in requested_urls if not url.startswith(base_url)] == []


def submit_lookup(page, text):
    page.get_by_label("Transaction or account").fill(text)
    page.get_by_role("button", name="Look up").click()
    return page.locator("#lookup-result")


def test_charts_follow_the_chain(page):
    expect(page.get_by_role("status")).to_have_text("Live")
    height = page.locator("#height")
    expect(height).not_to_have_text(height.inner_text())
    expect(page.locator("#chunk-grid")).to_contain_text(re.compile(r"Shard 1, height \d+: \d+ tr"))
    expect(page.locator("#endorsement-chart")).to_contain_text("600 ms timeout")
    expect(page.locator("#witness-chart polyline")).to_have_count(2)
    expect(page.locator("#inbox-chart rect")).to_have_count(2)


def test_lookup_shows_a_reference_as_text(page, localnet, basalt_binary):
    options = ["--from=BP92-2", "--to=BP95-1", "--amount=12.50", f"--reference={MARKUP}"]
    network = [f"--network={localnet.network_file}", f"--node={localnet.api_urls[0]}"]
    subprocess.run([basalt_binary, "transfer", *options, *network], check=True)

    result = submit_lookup(page, "BP95-1")
    row = result.get_by_role("row").filter(has_text=MARKUP)
    expect(row).to_contain_text("12.50 USD")
    row.get_by_role("link").last.click()
    expect(result).to_contain_text("Credited at height")
    expect(result).to_contain_text(MARKUP)
    expect(result.locator("img, b")).to_have_count(0)


def test_lookup_explains_a_mistyped_id(page):
    expect(submit_lookup(page, "BP94-1")).to_contain_text("check digits")
    expect(submit_lookup(page, "../head")).to_contain_text("Expected a transaction id")
