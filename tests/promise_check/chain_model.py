"""A ledger model of all accounts, from a replay of the blocks and chunks that follow_chain.py
records.
"""

import bisect
import itertools
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from ledger_format import (
    MAX_CREATION_LEAD_MS,
    RECORDS_VERSION,
    Json,
    format_account_id,
    get_creation_time_ms,
    get_header_version,
    get_result,
    list_paid_legs,
    list_signing_accounts,
    parse_account_id,
)
from operation_model import OperationModel, Status

MAX_CREDIT_DELAY_BLOCKS = 10
STALL_BLOCKS = 4
GENESIS_USER_BALANCE = 1_000_000_000  # In the first currency.


@dataclass
class Execution:
    transaction: Json
    result: str  # "transferred", a decline reason, or the id of the opened account.
    debit_height: int
    execution_height: int
    chunk_index: int
    credit_height: int = 0  # That of the last credit, once all are counted.
    uncounted_credit_count: int = 0
    # The key set of each signing account at that point, unless it is a genesis key.
    required_keys: dict[str, Json | None] = field(default_factory=dict)


@dataclass
class PaidLeg:
    transaction_id: str
    execution: Execution
    terms: Json  # An element of `list_paid_legs`.
    credit_height: int = 0
    is_applied: bool = False  # Whether a chunk has added the credit to the leaf of the recipient.


@dataclass
class AccountModel:
    opened_height: int
    public_keys: list[tuple[int, str | None]]  # Each with its first height. A genesis key is None.
    initial_balances: Counter[str] = field(default_factory=Counter)
    balances: Counter[str] = field(default_factory=Counter)
    events: list[Json] = field(default_factory=list)  # All kinds, in the order of a stream.
    balance_history: dict[str, list[tuple[int, int]]] = field(
        default_factory=lambda: defaultdict(list)
    )
    nonce_uses: dict[int, Execution] = field(default_factory=dict)
    statuses: list[tuple[int, Status]] = field(default_factory=lambda: [(0, Status())])

    @property
    def status(self) -> Status:
        return self.statuses[-1][1]

    def get_status(self, height: int) -> Status:
        return self.statuses[
            bisect.bisect_right(self.statuses, height, key=lambda item: item[0]) - 1
        ][1]

    def get_key_set(self, height: int) -> Json | None:
        public_key = self.get_public_key(height)
        single_key = {"threshold": 1, "public_keys": [public_key]} if public_key else None
        status = self.get_status(height)
        keys = status.keys or single_key
        return keys and keys | {"key_generation": status.key_generation}

    def get_balance(self, currency: str, height: int) -> int:
        history = self.balance_history[currency]
        end = bisect.bisect_right(history, height, key=lambda item: item[0])
        return history[end - 1][1] if end else self.initial_balances[currency]

    def get_public_key(self, height: int) -> str | None:
        return next((key for first, key in reversed(self.public_keys) if first <= height), None)

    def get_gap_height(self, nonce: int, height: int) -> int | None:
        """Return the gap height of the unused `nonce` after block `height`, or None without a
        higher used nonce.
        """
        uses = (
            use
            for other, use in self.nonce_uses.items()
            if other > nonce and use.debit_height <= height
        )
        return min((use.execution_height + 2 for use in uses), default=None)


class ChainModel:
    def __init__(
        self,
        genesis: Json,
        records: list[Json],
        expect_true: Callable[..., None],
        statistics: Counter[str],
    ):
        self.genesis, self.expect_true, self.statistics = genesis, expect_true, statistics
        self.parameters, self.shard_count = genesis["parameters"], len(genesis["shards"])
        epochs = [record for record in records if record["type"] == "chain_epoch"]
        self.epoch_stakes = {
            record["epoch"]: [
                0 if item["is_retired"] else item["stake"] for item in record["validators"]
            ]
            for record in epochs
        }
        self.currencies = epochs[-1]["currencies"] if epochs else genesis["currencies"]
        self.currency_heights = {currency["code"]: 0 for currency in genesis["currencies"]}
        for record in epochs:
            statistics.update(f"chain: edits: {edit['type']}" for edit in record.get("edits", []))
            for currency in record["currencies"]:
                self.currency_heights.setdefault(currency["code"], record["first_height"])
        self.records = {
            record["block"]["height"]: record
            for record in records
            if record["type"] == "chain_block"
        }
        self.blocks = {height: record["block"] for height, record in self.records.items()}
        self.last_height = max(self.blocks, default=0)
        self.accounts: dict[str, AccountModel] = {}
        self.account_counts = [shard["account_count"] for shard in genesis["shards"]]
        self.executions: dict[str, Execution] = {}
        self.payments: dict[tuple[str, str], str] = {}
        self.shard_events: list[list[Json]] = [[] for _ in range(self.shard_count)]
        self.batches: dict[tuple[int, int, int], list[PaidLeg]] = defaultdict(list)
        self.paid_legs: list[PaidLeg] = []
        self.uncounted_batches: list[list[tuple[int, int, int]]] = [
            [] for _ in range(self.shard_count)
        ]
        self.first_registrar = parse_account_id(genesis["first_registrar_account"])
        self.user_count = self.first_registrar - len(genesis["currencies"])
        settings = next((record for record in records if record["type"] == "settings"), {})
        self.operations = OperationModel(self, settings, epochs)

    def get_shard(self, account_id: str) -> int:
        return parse_account_id(account_id) % self.shard_count

    def get_version(self, height: int) -> int:
        return get_header_version(self.blocks[min(max(height, 1), self.last_height)]["header"])

    def has_records(self, height: int) -> bool:
        return self.get_version(height) >= RECORDS_VERSION

    def list_currencies(self, height: int) -> list[str]:
        return [
            code for code, first_height in self.currency_heights.items() if first_height <= height
        ]

    def find_account(self, account_id: str) -> AccountModel | None:
        """Return the model of an account that is open at the last replayed height."""
        leaf_index, shard = divmod(number := parse_account_id(account_id), self.shard_count)
        if (
            account_id not in self.accounts
            and leaf_index < self.genesis["shards"][shard]["account_count"]
        ):
            balances = Counter(
                {self.currencies[0]["code"]: GENESIS_USER_BALANCE * (number < self.user_count)}
            )
            for index, currency in enumerate(self.currencies):
                if currency["treasury"] == account_id:
                    issued_amount = GENESIS_USER_BALANCE * self.user_count * (index == 0)
                    balances[currency["code"]] += int(currency["supply"]) - issued_amount
            self.accounts[account_id] = AccountModel(0, [(0, None)], balances, balances.copy())
        return self.accounts.get(account_id)

    def add_event(
        self,
        account_id: str,
        kind: str,
        height: int,
        transaction_id: str,
        execution: Execution,
        leg: Json | None = None,
    ) -> None:
        """With `leg`, the event changes the available balance."""
        account, transaction = self.find_account(account_id), execution.transaction
        event = {
            "height": height,
            "kind": kind,
            "account": account_id,
            "id": transaction_id,
            "transaction": transaction,
        }
        if leg:
            currency, amount = leg["currency"], int(leg["amount"])
            account.balances[currency] += amount if kind in ("credit", "released") else -amount
            event["terms"] = leg
            account.balance_history[currency].append((height, account.balances[currency]))
            event["balance"] = str(account.balances[currency])
            self.expect_true(
                "P3 balance is not negative", account.balances[currency] >= 0, id=transaction_id
            )
        index = len(account.events)
        if kind == "credit" and self.get_shard(leg["from"]) != self.get_shard(account_id):
            # An account lists the credits of one transaction of another shard by currency.
            codes = list(self.currency_heights)
            while index and (other := account.events[index - 1])["id"] == transaction_id:
                if codes.index(other["terms"]["currency"]) <= codes.index(leg["currency"]):
                    break
                index -= 1
        account.events.insert(index, event)
        self.shard_events[self.get_shard(account_id)].append(event)

    def is_stalled(self, shard: int, height: int) -> bool:
        blocks = (self.blocks.get(height - age) for age in range(STALL_BLOCKS))
        return all(block and shard in block["omitted_shards"] for block in blocks)

    def check_credit_delay(self, leg: PaidLeg, credit_height: int) -> None:
        """A batch that has waited through a stall has no deadline."""
        destination, debit_height = self.get_shard(leg.terms["to"]), leg.execution.debit_height
        delay = credit_height - debit_height
        heights = range(
            debit_height, min(credit_height, debit_height + MAX_CREDIT_DELAY_BLOCKS + 1)
        )
        has_stalled = delay > 1 and any(self.is_stalled(destination, height) for height in heights)
        is_in_time = delay >= 0 and (has_stalled or delay <= MAX_CREDIT_DELAY_BLOCKS)
        self.expect_true(
            "P4 credit within 10 blocks",
            is_in_time,
            id=leg.transaction_id,
            delay=delay,
            height=debit_height,
        )
        name = f"maximum credit delay in blocks, {'with' if has_stalled else 'without'} a stall"
        self.statistics[name] = max(self.statistics[name], delay)

    def count_credit(self, leg: PaidLeg, height: int) -> None:
        if leg.credit_height:
            return
        leg.credit_height, execution = height, leg.execution
        execution.uncounted_credit_count -= 1
        if not execution.uncounted_credit_count:
            execution.credit_height = height
        self.add_event(leg.terms["to"], "credit", height, leg.transaction_id, execution, leg.terms)

    def pay_legs(self, transaction_id: str, execution: Execution) -> None:
        """Debit every leg, then credit those of the same shard and queue the others."""
        legs, height = list_paid_legs(execution.transaction), execution.debit_height
        execution.uncounted_credit_count = len(legs)
        for terms in legs:
            self.operations.check_not_frozen(terms["from"], transaction_id)
            self.add_event(terms["from"], "debit", height, transaction_id, execution, terms)
        for terms in (terms for terms in legs if self.find_account(terms["to"])):
            self.paid_legs.append(leg := PaidLeg(transaction_id, execution, terms))
            source, destination = self.get_shard(terms["from"]), self.get_shard(terms["to"])
            if source == destination:
                self.count_credit(leg, height)
                continue
            if not self.batches[batch_id := (execution.execution_height, source, destination)]:
                self.uncounted_batches[destination].append(batch_id)
            self.batches[batch_id].append(leg)

    def count_batches(self, shard: int, height: int) -> None:
        """Count every waiting batch of `shard`, which has a chunk in block `height`."""
        for batch_id in sorted(self.uncounted_batches[shard]):
            for leg in self.batches[batch_id]:
                self.count_credit(leg, height)
        self.uncounted_batches[shard].clear()

    def apply_batch(self, shard: int, height: int, batch: Json) -> None:
        credits = {
            (item["account"], item["currency"]): int(item["amount"]) for item in batch["credits"]
        }
        debited: Counter[tuple[str, str]] = Counter()
        self.statistics["chain: partial batches"] += batch["is_partial"]
        for leg in self.batches[batch["execution_height"], batch["source_shard"], shard]:
            if (key := (leg.terms["to"], leg.terms["currency"])) in credits:
                self.expect_true(
                    "P4 credit applies once", not leg.is_applied, id=leg.transaction_id
                )
                leg.is_applied = True
                debited[key] += int(leg.terms["amount"])
                self.count_credit(leg, height)
                self.check_credit_delay(leg, height)
                is_immediate = leg.credit_height == leg.execution.debit_height
                self.statistics[f"chain: credits in the block of the debit: {is_immediate}"] += 1
        self.expect_true(
            "P4 credits equal their debits", debited == Counter(credits), shard=shard, height=height
        )

    def check_validity(
        self, transaction_id: str, execution: Execution, sender: AccountModel | None
    ) -> None:
        transaction, height = execution.transaction, execution.execution_height
        details, max_expiry_blocks = (
            {"id": transaction_id, "height": height},
            self.parameters["max_expiry_blocks"],
        )
        self.expect_true(
            "P4 transaction executes once", transaction_id not in self.executions, **details
        )
        self.expect_true(
            "Chain: sender is open", sender and sender.opened_height < height, **details
        )
        is_in_time = height + 2 <= transaction["expiry_height"] <= height + max_expiry_blocks
        self.expect_true("P6 executes by its expiry", is_in_time, **details)
        if "payment_id" in transaction:
            key = transaction["from"], transaction["payment_id"]
            self.expect_true(
                "Payment ids: at most one execution", key not in self.payments, **details
            )
            self.payments[key], window_ms = transaction_id, self.parameters["payment_id_window_ms"]
            created_ms = get_creation_time_ms(key[1])
            if height > 1:
                age_ms = self.blocks[height - 1]["timestamp_ms"] - created_ms
                reserved_ms = min(5 * self.parameters["block_interval_ms"], window_ms // 2)
                final_age_ms = self.blocks[execution.debit_height - 1]["timestamp_ms"] - created_ms
                is_inside = (
                    -MAX_CREATION_LEAD_MS <= age_ms <= window_ms - reserved_ms
                    and final_age_ms <= window_ms
                )
                self.expect_true(
                    "Payment ids: executes inside its window", is_inside, age_ms=age_ms, **details
                )
        elif sender and "sequence" in transaction:
            self.operations.use_sequence(transaction_id, execution)
        elif sender and transaction["operation"]["type"] != "release":
            nonce = int(transaction["nonce"])
            self.expect_true(
                "P4 one execution per nonce", nonce not in sender.nonce_uses, **details
            )
            if (gap_height := sender.get_gap_height(nonce, execution.debit_height)) is not None:
                remaining_blocks = gap_height + max_expiry_blocks - height - 2
                self.expect_true(
                    "Nonces: gap is open", remaining_blocks >= 0, gap_height=gap_height, **details
                )
                self.statistics["chain: nonces used in the last 2 blocks of their gap"] += (
                    remaining_blocks < 2
                )
            sender.nonce_uses[nonce] = execution

    def apply_transaction(
        self, shard: int, height: int, execution_height: int, index: int, item: Json
    ) -> None:
        transaction_id, transaction = item["id"], item["transaction"]
        result = get_result(item)
        execution = Execution(transaction, result, height, execution_height, index)
        sender_id, operation = transaction["from"], transaction["operation"]
        self.check_validity(transaction_id, execution, sender := self.find_account(sender_id))
        self.executions[transaction_id] = execution
        self.statistics[f"chain: {operation['type']} transactions"] += 1
        if sender is None:
            return
        if operation["type"] != "release":
            self.operations.check_not_frozen(sender_id, transaction_id)
            execution.required_keys = {
                account_id: self.find_account(account_id).get_key_set(height)
                for account_id in list_signing_accounts(transaction)
            }
        if operation["type"] == "open_account":
            expected_id = format_account_id(self.account_counts[shard] * self.shard_count + shard)
            self.expect_true(
                "P4 account opens once", result == expected_id, id=transaction_id, result=result
            )
            self.account_counts[shard] += 1
            self.accounts[result] = AccountModel(height, [(height, operation["public_key"])])
            self.add_event(sender_id, "account_opened", height, transaction_id, execution)
        elif operation["type"] == "rotate_key":
            sender.public_keys.append((height, operation["public_key"]))
            self.operations.count_key_change(sender_id, execution, 1)
            self.add_event(sender_id, "key_rotated", height, transaction_id, execution)
        elif operation["type"] != "transfer":
            self.operations.apply_operation(transaction_id, execution)
        else:
            recipient, amount = self.find_account(operation["to"]), int(operation["amount"])
            expected = (
                "transferred"
                if amount <= sender.balances[operation["currency"]]
                else "insufficient_funds"
            )
            expected = (
                expected
                if recipient and recipient.opened_height < execution_height
                else "unknown_recipient"
            )
            details = {
                "id": transaction_id,
                "actual": result,
                "expected": expected,
                "height": height,
            }
            self.expect_true(
                "P3 declined exactly if the model declines",
                result == expected and amount > 0,
                **details,
            )
            if result == "unknown_recipient" and not self.has_records(height):
                is_unopened = not recipient or recipient.opened_height >= height
                self.expect_true(
                    "Chain: unknown recipient is unopened before the including block",
                    is_unopened,
                    **details,
                )
                self.statistics["chain: unknown recipients in late chunks"] += (
                    execution_height < height
                )
            if result == "transferred":
                self.pay_legs(transaction_id, execution)
            else:
                self.add_event(sender_id, "declined", height, transaction_id, execution)

    def replay_chain(self) -> None:
        """Apply each chunk in the documented order: earlier batches, transactions, batches of its
        execution height.
        """
        inclusion_heights: dict[tuple[int, int], int] = {}  # By shard and execution height.
        for height in range(1, self.last_height + 1):
            record, same_block_batches = self.records[height], []
            for summary in record["block"]["chunks"]:
                inclusion_heights[summary["shard"], height - summary["delay_blocks"]] = height
            for summary, chunk in zip(record["block"]["chunks"], record["chunks"], strict=True):
                shard, execution_height = chunk["shard"], height - summary["delay_blocks"]
                self.expect_true(
                    "Chain: a chunk is at most 2 blocks late",
                    summary["delay_blocks"] <= 2,
                    height=height,
                )
                self.statistics[f"chain: chunks with delay_blocks {summary['delay_blocks']}"] += 1
                for batch in chunk["applied_batches"]:
                    # The API omits `debit_height` if that block is pruned.
                    batch.setdefault(
                        "debit_height",
                        inclusion_heights.get(
                            (batch["source_shard"], batch["execution_height"]), height
                        ),
                    )
                if self.has_records(height):
                    # Events are in the order of the batch ids, and a body in that of the inbox.
                    chunk["applied_batches"].sort(
                        key=lambda batch: (batch["execution_height"], batch["source_shard"])
                    )
                for batch in chunk["applied_batches"]:
                    if (
                        batch["execution_height"] < execution_height
                        and batch["debit_height"] < height
                    ):
                        self.apply_batch(shard, height, batch)
                    else:
                        same_block_batches.append((shard, height, batch))
                for index, item in enumerate(chunk["transactions"]):
                    self.apply_transaction(shard, height, execution_height, index, item)
                self.operations.check_expired_holds(shard, execution_height)
            for arguments in same_block_batches:
                self.expect_true(
                    "Chain: no same-block application from version 5 on",
                    not self.has_records(height),
                    height=height,
                )
                self.apply_batch(*arguments)
            for chunk in record["chunks"] if self.has_records(height) else []:
                self.count_batches(chunk["shard"], height)
            self.statistics["chain: omitted chunks"] += len(record["block"]["omitted_shards"])
        for leg in itertools.chain(*self.batches.values()):
            if not leg.is_applied:
                self.check_credit_delay(leg, self.last_height + 1)
