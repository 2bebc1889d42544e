"""The verification of saved receipts."""

import json

from ._native import Genesis
from .receipts import Receipt, parse_receipt


class ProofVerifier:
    """Checks saved receipts against a genesis. It uses no network."""

    def __init__(self, genesis: Genesis) -> None:
        self._genesis = genesis

    def verify_receipt(self, text: str | bytes) -> Receipt:
        """Return the proved terms and outcome of a saved receipt, or raise `ProofError`."""
        content = text.encode(errors="surrogatepass") if isinstance(text, str) else text
        return parse_receipt(json.loads(self._genesis._verify_receipt(content)))
