import json
from pathlib import Path

import pytest

from basalt_ledger import Genesis


@pytest.fixture
def vectors():
    return json.loads((Path(__file__).parents[2] / "test-vectors.json").read_bytes())


@pytest.fixture
def genesis(vectors):
    return Genesis(vectors["genesis"])
