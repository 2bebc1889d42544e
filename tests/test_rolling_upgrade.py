"""The source edits of scripts/rolling_upgrade.py, whose full run needs a second build."""

import runpy
from pathlib import Path


def test_successor_edits_apply_to_the_current_source(tmp_path):
    script = runpy.run_path(str(Path(__file__).parents[1] / "scripts" / "rolling_upgrade.py"))
    source = script["create_successor_source"](tmp_path)
    assert "LATEST: Self = Self::V5" in (source / "crates/core/types/src/rules.rs").read_text()
