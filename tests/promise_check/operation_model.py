"""The rules of docs/payments.md and docs/accounts.md, as a part of the model in chain_model.py."""

from collections import Counter
from dataclasses import dataclass, field, replace
from typing import TYPE_CHECKING, Any

from ledger_format import (
    Json,
    compute_public_key,
    format_decline,
    list_paid_legs,
    list_signing_accounts,
    parse_account_id,
)

if TYPE_CHECKING:
    from chain_model import ChainModel, Execution

# The docs say "normally within two blocks". A faulty producer may omit a release.
MAX_RELEASE_DELAY_CHUNKS = 10
MAX_OPEN_HOLDS = 256  # Of one sender.
CHANGE_EVENTS = {
    "set_keys": "key_rotated",
    "freeze": "frozen",
    "unfreeze": "unfrozen",
    "request_recovery": "recovery_requested",
    "complete_recovery": "recovered",
    "close": "closed",
    "reopen": "reopened",
}


@dataclass(frozen=True)
class Status:
    """The fields that version 5 adds to an account, in the form of the API."""

    keys: Json | None = None
    sequence: int = 0
    is_frozen: bool = False
    is_closed: bool = False
    recovery: Json | None = None
    held: Counter[str] = field(default_factory=Counter)
    holds: tuple[Json, ...] = ()
    key_generation: int = 0


class OperationModel:
    def __init__(self, chain: "ChainModel", settings: Json, epochs: list[Json]) -> None:
        self.chain, self.expect_true = chain, chain.expect_true
        self.suspended_heights = range(
            settings.get("kept_height", 0) + 1, settings.get("resume_height", 0)
        )
        self.kept_height: int = settings.get("kept_height", 0)
        # Each with its first height.
        self.controllers: list[tuple[int, Json]] = [(0, chain.genesis.get("controllers") or {})]
        self.controllers += [
            (epoch["first_height"], edit["controllers"])
            for epoch in epochs
            for edit in epoch.get("edits", [])
            if edit["type"] == "set_controllers"
        ]
        self.request_heights: dict[tuple[str, int], int] = {}  # By public key and due height.
        self.interval_ms: int = chain.parameters["block_interval_ms"]
        self.inclusion_delay_ms = min(
            5 * self.interval_ms, chain.parameters["payment_id_window_ms"] // 2
        )
        self.open_holds: list[dict[str, Json]] = [{} for _ in range(chain.shard_count)]
        self.overdue_chunk_counts: Counter[str] = Counter()  # By hold id.

    def get_status(self, account_id: str) -> Status:
        account = self.chain.find_account(account_id)
        return account.status if account else Status()

    def get_controllers(self, height: int) -> Json:
        return next(item for first, item in reversed(self.controllers) if first <= height)

    def is_change_permitted(self, transaction: Json, execution_height: int) -> bool:
        sender_id, operation = transaction["from"], transaction["operation"]
        account_id, change = operation["account"], operation["change"]
        controller_ids = self.get_controllers(execution_height).get("accounts", [])
        is_controller = sender_id in controller_ids and (
            self.chain.get_shard(sender_id) == self.chain.get_shard(account_id)
        )
        registrar_index = parse_account_id(account_id) - self.chain.first_registrar
        has_role = 0 <= registrar_index < self.chain.shard_count or account_id in [
            *controller_ids,
            *(currency["treasury"] for currency in self.chain.currencies),
        ]
        if change == "set_keys":
            return sender_id == account_id
        if has_role and change not in ("unfreeze", "reopen"):
            return False
        return is_controller or (sender_id == account_id and change in ("close", "reopen"))

    def update_status(self, account_id: str, execution: "Execution", **changes: Any) -> None:
        status = replace(self.get_status(account_id), **changes)
        self.chain.accounts[account_id].statuses.append((execution.debit_height, status))

    def count_key_change(self, account_id: str, execution: "Execution", key_count: int) -> None:
        """Raise the key generation of an account that is about to get `key_count` keys."""
        status = self.get_status(account_id)
        is_exempt = self.chain.get_version(1) >= 6 and not status.keys and key_count > 1
        if self.chain.get_version(execution.debit_height) >= 6 and not is_exempt:
            self.update_status(account_id, execution, key_generation=status.key_generation + 1)

    def get_parent_time_ms(self, execution_height: int) -> int:
        return int(self.chain.blocks[max(1, execution_height - 1)]["timestamp_ms"])

    def is_too_late(self, execution: "Execution", deadline_ms: int | None) -> bool:
        last_time_ms = self.get_parent_time_ms(execution.execution_height) + self.inclusion_delay_ms
        return deadline_ms is not None and last_time_ms > deadline_ms

    def check_not_frozen(self, account_id: str, transaction_id: str) -> None:
        is_frozen = self.get_status(account_id).is_frozen
        self.expect_true("Freezes: a frozen account pays nothing", not is_frozen, id=transaction_id)

    def check_deadline(
        self, transaction_id: str, execution: "Execution", deadline_ms: int | None
    ) -> None:
        if deadline_ms is not None:
            is_in_time = self.chain.blocks[execution.debit_height]["timestamp_ms"] <= deadline_ms
            self.expect_true(
                "Legs: no block after a deadline applies", is_in_time, id=transaction_id
            )

    def use_sequence(self, transaction_id: str, execution: "Execution") -> None:
        transaction = execution.transaction
        sequence = self.get_status(transaction["from"]).sequence
        is_next = transaction["sequence"] == sequence
        self.expect_true("Keys: one execution per sequence", is_next, id=transaction_id)
        self.check_deadline(transaction_id, execution, transaction["valid_until_ms"])
        self.update_status(transaction["from"], execution, sequence=sequence + 1)

    def list_frozen_legs(self, legs: list[Json]) -> list[str]:
        frozen = (leg for leg in legs if self.get_status(leg["from"]).is_frozen)
        return [format_decline("account_frozen", leg["leg"]) for leg in frozen]

    def list_leg_declines(self, execution: "Execution", terms: Json) -> list[str]:
        """Return every true cause to decline a payment or a hold, in the documented order."""
        legs = [leg | {"leg": index} for index, leg in enumerate(terms["legs"])]
        causes = ["deadline_passed"] * self.is_too_late(execution, terms.get("valid_until_ms"))
        causes += ["hold_expired"] * self.is_too_late(execution, terms.get("expires_at_ms"))
        causes += self.list_frozen_legs(legs)
        for leg in legs:
            recipient = self.chain.find_account(leg["to"])
            if not recipient or recipient.opened_height >= execution.execution_height:
                causes.append(format_decline("unknown_recipient", leg["leg"]))
        debits: Counter[tuple[str, str]] = Counter()
        for leg in legs:
            debits[key := (leg["from"], leg["currency"])] += int(leg["amount"])
            if debits[key] > self.chain.accounts[leg["from"]].balances[leg["currency"]]:
                causes.append(format_decline("insufficient_funds", leg["leg"]))
        return causes

    def is_open(self, hold: Json) -> bool:
        return self.open_holds[self.chain.get_shard(hold["settler"])].get(hold["id"]) == hold

    def find_recovery(self, status: Status, height: int) -> Json | None:
        """Return the requested recovery, unless a restart or new controllers have cancelled it by
        `height`. The leaf keeps a cancelled one.
        """
        if not (recovery := status.recovery):
            return None
        request_height = self.request_heights[recovery["public_key"], recovery["due_height"]]
        first_heights = [self.kept_height + 1, *(first for first, _ in self.controllers)]
        is_cancelled = any(request_height < first <= height for first in first_heights)
        return None if is_cancelled else recovery

    def is_recovery_due(self, account_id: str, execution: "Execution") -> bool:
        height = execution.execution_height
        recovery = self.find_recovery(self.get_status(account_id), height)
        return bool(
            recovery
            and height > recovery["due_height"]
            and self.get_parent_time_ms(height) >= recovery["due_time_ms"]
        )

    def list_hold_accounts(self, hold: Json) -> list[str]:
        """Return the sender of `hold`, then its debited accounts."""
        return list_signing_accounts(self.chain.executions[hold["id"]].transaction)

    def list_settlement_declines(self, execution: "Execution") -> list[str]:
        hold, legs = (
            execution.transaction["operation"]["hold"],
            list_paid_legs(execution.transaction),
        )
        causes = ["hold_not_found"] * (not self.is_open(hold))
        causes += ["hold_expired"] * (
            bool(legs) and self.is_too_late(execution, hold["expires_at_ms"])
        )
        if execution.transaction["from"] != hold["settler"] and not any(
            self.is_recovery_due(account_id, execution)
            for account_id in self.list_hold_accounts(hold)
        ):
            causes += ["recovery_not_requested", "recovery_not_due"]
        return causes + self.list_frozen_legs(legs)

    def list_change_declines(self, execution: "Execution", operation: Json) -> list[str]:
        status, change = self.get_status(operation["account"]), operation["change"]
        is_recovery = change in ("request_recovery", "complete_recovery")
        causes = ["account_not_frozen"] * (is_recovery and not status.is_frozen)
        if change != "complete_recovery":
            return causes
        recovery = self.find_recovery(status, execution.execution_height)
        if not recovery or recovery["public_key"] != compute_public_key(operation["keys"]):
            return [*causes, "recovery_not_requested"]
        is_due = self.is_recovery_due(operation["account"], execution)
        return causes + ["recovery_not_due"] * (not is_due)

    def move_held_amounts(
        self, transaction_id: str, execution: "Execution", hold: Json, kind: str
    ) -> None:
        for index, leg in enumerate(hold["legs"]):
            held = self.get_status(leg["from"]).held.copy()
            held[leg["currency"]] += int(leg["amount"]) * (1 if kind == "reserved" else -1)
            self.update_status(leg["from"], execution, held=held)
            if kind == "reserved":
                self.check_not_frozen(leg["from"], transaction_id)
            self.chain.add_event(
                leg["from"],
                kind,
                execution.debit_height,
                transaction_id,
                execution,
                leg | {"leg": index},
            )

    def create_hold(self, transaction_id: str, execution: "Execution") -> None:
        sender_id, hold = (
            execution.transaction["from"],
            execution.transaction["operation"] | {"id": transaction_id},
        )
        del hold["type"]
        self.open_holds[self.chain.get_shard(sender_id)][transaction_id] = hold
        self.update_status(sender_id, execution, holds=(*self.get_status(sender_id).holds, hold))
        self.chain.add_event(
            sender_id, "hold_created", execution.debit_height, transaction_id, execution
        )
        self.move_held_amounts(transaction_id, execution, hold, "reserved")

    def end_hold(self, transaction_id: str, execution: "Execution") -> None:
        transaction = execution.transaction
        hold, legs = transaction["operation"]["hold"], list_paid_legs(transaction)
        self.expect_true(
            "Holds: a hold ends once", is_open := self.is_open(hold), id=transaction_id
        )
        if not is_open:
            return
        if transaction["operation"]["type"] == "release":
            kind = "hold_expired"
            has_expired = hold["expires_at_ms"] < self.get_parent_time_ms(
                execution.execution_height
            )
            self.expect_true("Holds: a release follows the expiry", has_expired, id=transaction_id)
        else:
            kind = "hold_settled" if legs else "hold_voided"
            controllers = self.get_controllers(execution.execution_height)
            settlers = [hold["settler"], *([] if legs else controllers.get("accounts", []))]
            self.chain.statistics["chain: voids by a controller"] += (
                transaction["from"] != hold["settler"]
            )
            is_permitted = transaction["from"] in settlers and all(
                int(leg["amount"]) <= int(hold["legs"][leg["leg"]]["amount"]) for leg in legs
            )
            self.expect_true(
                "Holds: only the settler pays, up to the held amounts",
                is_permitted,
                id=transaction_id,
            )
            self.check_deadline(transaction_id, execution, hold["expires_at_ms"] if legs else None)
        self.chain.statistics[f"chain: {kind}"] += 1
        del self.open_holds[self.chain.get_shard(hold["settler"])][hold["id"]]
        owner_id, *payer_ids = self.list_hold_accounts(hold)
        holds = tuple(other for other in self.get_status(owner_id).holds if other != hold)
        self.update_status(owner_id, execution, holds=holds)
        sender_id, height = transaction["from"], execution.debit_height
        if sender_id not in (owner_id, *payer_ids):
            self.chain.add_event(sender_id, "applied", height, transaction_id, execution)
        self.chain.add_event(owner_id, kind, height, transaction_id, execution)
        self.move_held_amounts(transaction_id, execution, hold, "released")
        self.chain.pay_legs(transaction_id, execution)

    def change_account(self, transaction_id: str, execution: "Execution") -> None:
        sender_id, operation = execution.transaction["from"], execution.transaction["operation"]
        account_id, change, keys = (
            operation["account"],
            operation["change"],
            operation.get("keys", {}),
        )
        status, changes = self.get_status(account_id), Json()
        if change in ("set_keys", "complete_recovery"):
            self.chain.accounts[account_id].public_keys.append(
                (execution.debit_height, compute_public_key(keys))
            )
            self.count_key_change(account_id, execution, len(keys["public_keys"]))
            changes["keys"] = keys if len(keys["public_keys"]) > 1 else None
        if change == "unfreeze" or (
            change == "complete_recovery" and not (status.holds or +status.held)
        ):
            changes |= {"is_frozen": False, "recovery": None}
        elif change == "freeze":
            changes["is_frozen"] = True
        elif change == "request_recovery":
            height = execution.execution_height
            delay_ms = self.get_controllers(height)["recovery_delay_ms"]
            recovery = changes["recovery"] = {
                "public_key": compute_public_key(keys),
                "due_height": height + 1 + delay_ms // self.interval_ms,
                "due_time_ms": self.get_parent_time_ms(height) + self.inclusion_delay_ms + delay_ms,
            }
            self.request_heights[recovery["public_key"], recovery["due_height"]] = height
        elif change in ("close", "reopen"):
            changes["is_closed"] = change == "close"
        self.update_status(account_id, execution, **changes)
        self.chain.statistics[f"chain: applied {change}"] += 1
        for other_id in dict.fromkeys([sender_id, account_id]):
            kind = CHANGE_EVENTS[change] if other_id == account_id else "applied"
            self.chain.add_event(other_id, kind, execution.debit_height, transaction_id, execution)

    def apply_operation(self, transaction_id: str, execution: "Execution") -> None:
        """Compare the chain's outcome with the rules, then apply that outcome."""
        sender_id, operation = execution.transaction["from"], execution.transaction["operation"]
        kind, result, height = operation["type"], execution.result, execution.debit_height
        if kind in ("payment", "hold"):
            causes = self.list_leg_declines(execution, operation)
            has_limit = kind == "hold" and len(self.get_status(sender_id).holds) >= MAX_OPEN_HOLDS
            causes += ["too_many_holds"] * has_limit
        elif kind == "change_account":
            causes = self.list_change_declines(execution, operation)
            is_permitted = self.is_change_permitted(
                execution.transaction, execution.execution_height
            )
            self.expect_true("Freezes: a change needs its role", is_permitted, id=transaction_id)
        else:
            causes = self.list_settlement_declines(execution) if kind == "settle" else []
        # The docs order the causes only for a payment.
        permitted = causes[: 1 if kind == "payment" else None] or ["transferred"]
        check = f"Outcomes: a {kind} is declined exactly if the model declines"
        self.expect_true(
            check,
            result in permitted,
            id=transaction_id,
            actual=result,
            expected=permitted,
            height=height,
        )
        self.chain.statistics[f"chain: {kind} outcomes: {result.split()[0]}"] += 1
        if result != "transferred":
            self.chain.add_event(sender_id, "declined", height, transaction_id, execution)
            return
        self.check_deadline(transaction_id, execution, operation.get("valid_until_ms"))
        if kind == "payment":
            if all(leg["from"] != sender_id for leg in operation["legs"]):
                self.chain.add_event(sender_id, "applied", height, transaction_id, execution)
            self.chain.pay_legs(transaction_id, execution)
        elif kind == "hold":
            self.create_hold(transaction_id, execution)
        elif kind == "change_account":
            self.change_account(transaction_id, execution)
        else:
            self.end_hold(transaction_id, execution)

    def check_expired_holds(self, shard: int, execution_height: int) -> None:
        """Count a chunk against each hold that it could have released."""
        if execution_height in self.suspended_heights:
            return
        time_ms, statistics = self.get_parent_time_ms(execution_height), self.chain.statistics
        for hold_id, hold in self.open_holds[shard].items():
            self.overdue_chunk_counts[hold_id] += hold["expires_at_ms"] < time_ms
            count, name = self.overdue_chunk_counts[hold_id], "maximum chunks that omit a release"
            statistics[name] = max(statistics[name], count)
            self.expect_true(
                "Holds: an expired hold is released", count <= MAX_RELEASE_DELAY_CHUNKS, id=hold_id
            )
