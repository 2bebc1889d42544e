"""Checks the links between the Markdown files."""

import re
from pathlib import Path

import pytest

REPOSITORY_ROOT = Path(__file__).parent.parent
PAGES = [
    path
    for pattern in ("*.md", "docs/*.md", "journal/*.md", "clients/*/*.md", "scripts/*/*.md")
    for path in sorted(REPOSITORY_ROOT.glob(pattern))
]


def read_prose(page):
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def list_anchors(page):
    headings = re.findall(r"^#+ (.+)", read_prose(page), flags=re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(REPOSITORY_ROOT)))
def test_relative_links_have_a_target(page):
    broken_links = []
    for path, anchor in re.findall(r"\]\(([^):#]*)(?:#([^)]+))?\)", read_prose(page)):
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(f"{path}#{anchor}")
    assert broken_links == []
