"""Transactions whose approvals are collected offline."""

import json
from dataclasses import dataclass

from . import _native
from ._native import Genesis
from .calls import Call
from .keys import Signer, get_signer_argument
from .transactions import Json, Operation, parse_operation

MAX_LIFETIME_SECONDS = 7 * 24 * 3600


@dataclass(frozen=True)
class Proposal:
    """A transaction with its approvals so far. Its JSON is the file of `basalt proposal`.

    Whoever has all approvals can execute it, once, until `valid_until_ms`. No method needs a node.
    """

    _fields: Json

    @staticmethod
    def from_json(genesis: Genesis, *copies: str) -> "Proposal":
        """Verify one or several copies of a proposal, and merge their approvals."""
        return Proposal(json.loads(_native.merge_proposals(genesis, copies)))

    def to_json(self) -> str:
        return json.dumps(self._fields)

    @property
    def sender(self) -> str:
        return str(self._fields["from"])

    @property
    def operation(self) -> Operation:
        return parse_operation(self._fields["operation"])

    @property
    def sequence(self) -> int:
        return int(self._fields["sequence"])

    @property
    def valid_until_ms(self) -> int:
        return int(self._fields["valid_until_ms"])

    def count_missing_approvals(self) -> dict[str, int]:
        """Return how many further keys must approve, for the sender and each co-signer."""
        return {
            one["account"]: max(0, one["keys"]["threshold"] - len(one["approvals"]))
            for one in self._fields["approvers"]
        }

    def approve(self, genesis: Genesis, account_id: str, key: Signer) -> "Proposal":
        """Return a copy that `key` has approved for `account_id`. Check `operation` first."""
        return self._create_approval(genesis, account_id, key).run_blocking()

    async def approve_async(self, genesis: Genesis, account_id: str, key: Signer) -> "Proposal":
        """Like `approve`, for a signer whose `sign_messages` may be a coroutine."""
        return await self._create_approval(genesis, account_id, key).run_async()

    def _create_approval(self, genesis: Genesis, account_id: str, key: Signer) -> "Call[Proposal]":
        signer = get_signer_argument(key)
        call = _native.approve_proposal(genesis, self.to_json(), account_id, signer)
        return Call(call, Proposal, key)
