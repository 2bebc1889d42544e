"""The actions of record.py for payments with legs, holds, freezes, recoveries and several keys.

They pay only among their own accounts, so the other accounts' histories have only transfers.
"""

import itertools
import random
import time
from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING

from ledger_format import (
    ACCOUNT_CHANGES,
    Json,
    compute_public_key,
    derive_test_key,
    list_signatures,
    list_signing_accounts,
    parse_account_id,
)
from operation_model import MAX_OPEN_HOLDS
from primitives import SigningKey
from workload_support import Account, map_concurrently

if TYPE_CHECKING:
    from record import Workload

ACCOUNTS_PER_SHARD = 5
CONTROLLED_ACCOUNTS_PER_SHARD = 2
MAX_SHARD_COUNT = 4
INITIAL_BALANCE = 100_000
SURPLUS_HOLD_COUNT = 4


class OperationWorkload:
    def __init__(self, workload: "Workload") -> None:
        self.workload, self.client = workload, workload.client
        self.accounts: list[Account] = []
        self.groups: list[list[str]] = []  # The account ids of each shard.
        self.keys: dict[str, SigningKey] = {}  # By public key, like `key_sets`.
        self.key_sets: dict[str, Json] = {}
        self.current_keys: dict[str, Json] = {}  # By account id, as of the latest read.
        self.key_generations: dict[str, int] = {}  # Likewise.
        self.controller_ids: dict[int, str] = {}  # By shard, as of the latest read.
        self.has_exceeded_hold_limit = False

    def add_key_set(self, keys: list[SigningKey], threshold: int = 1) -> Json:
        public_keys = {key.public_key.hex(): key for key in keys}
        key_set = {"threshold": threshold, "public_keys": sorted(public_keys)}
        self.keys |= public_keys
        self.key_sets[compute_public_key(key_set)] = key_set
        return key_set

    def generate_key_set(self) -> Json:
        keys = [self.workload.generate_key() for _ in range(random.choice([1, 2, 3, 8]))]
        return self.add_key_set(keys, random.randint(1, len(keys)))

    def create_accounts(self, shards: list[int]) -> None:
        workload = self.workload

        def create_account(shard: int) -> Account:
            key, registrar = workload.generate_key(), workload.registrars[shard]
            opening = {"type": "open_account", "public_key": key.public_key.hex()}
            account_id = workload.execute_operation(registrar, opening)["opened_account"]
            for treasury, currency in zip(workload.treasuries, workload.currencies, strict=False):
                funding = workload.build_transfer(account_id, currency, INITIAL_BALANCE)
                workload.execute_operation(treasury, funding)
            return Account(account_id, key, itertools.count())

        shards = shards[:MAX_SHARD_COUNT]
        self.accounts = map_concurrently(create_account, shards * ACCOUNTS_PER_SHARD)
        self.groups = [
            [account.id for account in self.accounts[index :: len(shards)]]
            for index in range(len(shards))
        ]
        for account in [*self.accounts, *workload.registrars.values(), *workload.treasuries]:
            self.current_keys[account.id] = self.add_key_set([account.key])

    def read_account(self, account_id: str) -> Json:
        path, query = f"/v1/accounts/{account_id}", {"min_height": self.client.max_height}
        response = self.client.send_request(
            "account", path, query | {"proof": "true"}, account=account_id
        )
        if "public_key" in response:
            self.current_keys[account_id] = self.key_sets[response["public_key"]]
            self.key_generations[account_id] = response.get("key_generation", 0)
        return response

    def sign_transaction(
        self, fields: Json, min_validity_blocks: int = 3, lacks_signature: bool = False
    ) -> str:
        """Sign `fields` with a random expiry, and return the transaction id."""
        height, signatures = self.client.max_height, []
        fields = fields | {"expiry_height": height + random.randint(min_validity_blocks, 20)}
        for account_id in list_signing_accounts(fields):
            key_set = self.current_keys[account_id]
            key_generation = self.key_generations.get(account_id, 0)
            keys = [self.keys[public_key] for public_key in key_set["public_keys"]]
            key_set_hash = compute_public_key(key_set) if len(keys) > 1 else None
            for index in random.sample(range(len(keys)), key_set["threshold"]):
                signature = self.workload.create_signature(
                    fields, account_id, keys[index], key_set_hash, key_generation
                )
                signatures.append(
                    {"account": account_id, "key_index": index, "signature": signature}
                )
        if lacks_signature and len(signatures) > 1:
            signatures.pop()
        if fields["operation"].get("change") in (
            "set_keys",
            "request_recovery",
            "complete_recovery",
        ):
            public_keys = fields["operation"]["keys"]["public_keys"]
            fields["key_proofs"] = [self.workload.key_proofs[key] for key in public_keys]
        return self.workload.add_transaction(fields | {"signatures": signatures}, height)

    def submit_operations(
        self, sender_id: str, *operations: Json, **replay_fields: object
    ) -> list[Json]:
        """Submit `operations` concurrently under `replay_fields`, or else one new payment id."""
        payment_id = self.workload.generate_payment_id()
        fields: Json = {"from": sender_id, **(replay_fields or {"payment_id": payment_id})}
        ids = [self.sign_transaction(fields | {"operation": operation}) for operation in operations]
        return map_concurrently(lambda key: self.workload.submit_transaction(key, "credit"), ids)

    def choose_time_ms(self, min_blocks: int, max_blocks: int) -> int:
        interval_ms: int = self.workload.genesis["parameters"]["block_interval_ms"]
        offset_ms = random.randint(min_blocks, max_blocks) * interval_ms + random.randint(-1, 1)
        return self.client.max_timestamp_ms + offset_ms

    def build_leg(self, payer_id: str) -> Json:
        recipient = random.choice(self.accounts).id
        if random.random() < 0.02:
            recipient = self.workload.build_unopened_account_id()
        max_amount = random.choices([INITIAL_BALANCE // 50, 2 * INITIAL_BALANCE], [19, 1])[0]
        currency, amount = (
            random.choice(self.workload.currencies[:2]),
            random.randint(1, max_amount),
        )
        return {"from": payer_id, "to": recipient, "currency": currency, "amount": str(amount)}

    def build_payment(self, sender_id: str, group: list[str]) -> Json:
        payers = random.choice([[sender_id], [sender_id, *random.sample(group, 2)]])
        legs = [
            self.build_leg(random.choice(payers)) for _ in range(random.choice([1, 2, 3, 5, 16]))
        ]
        reference = f"legs {next(self.workload.sequence_numbers)}"
        payment: Json = {"type": "payment", "legs": legs, "reference": reference}
        if len(payers) > 1 or random.random() < 0.5:
            payment["valid_until_ms"] = self.choose_time_ms(5, 25)
        return payment

    def send_payment(self) -> None:
        """Submit one payment id with several expiries, and sometimes with other legs."""
        sender_id = random.choice(group := random.choice(self.groups))
        payment = self.build_payment(sender_id, group)
        other = payment if random.random() < 0.7 else self.build_payment(sender_id, group)
        self.submit_operations(sender_id, payment, payment, other)

    def send_unauthorized_payment(self) -> None:
        sender_id = random.choice(group := random.choice(self.groups))
        fields: Json = {"from": sender_id, "payment_id": self.workload.generate_payment_id()}
        fields["operation"] = self.build_payment(sender_id, group)
        self.workload.submit_transaction(self.sign_transaction(fields, lacks_signature=True))

    def send_proposals(self) -> None:
        """Submit one sequence number with several expiries and with other terms."""
        sender_id = random.choice(group := random.choice(self.groups))
        sequence = self.read_account(sender_id).get("sequence", 0) + (random.random() < 0.1)
        first, second = (self.build_payment(sender_id, [sender_id] * len(group)) for _ in range(2))
        valid_until_ms = self.choose_time_ms(5, 40)
        self.submit_operations(
            sender_id, first, first, second, sequence=sequence, valid_until_ms=valid_until_ms
        )

    def send_hold(self) -> None:
        """Create a hold, and send up to two settlements or voids, some of them near its expiry."""
        sender_id, settler_id = random.choices(group := random.choice(self.groups), k=2)
        terms = self.build_payment(sender_id, group)
        terms |= {"settler": settler_id, "expires_at_ms": self.choose_time_ms(6, 22)}
        del terms["type"]
        responses = self.submit_operations(sender_id, *[terms | {"type": "hold"}] * 2)
        hold_id = next((item["id"] for item in responses if item.get("state") == "applied"), None)

        def settle_hold(delay_seconds: float) -> None:
            time.sleep(delay_seconds)
            limits = [int(leg["amount"]) for leg in terms["legs"]]
            parts = [random.choice([0, limit, random.randint(0, limit)]) for limit in limits]
            amounts = random.choice([limits, parts, [0] * len(limits)])
            hold = terms | {"id": hold_id}
            if random.random() < 0.1:
                hold["expires_at_ms"] = terms["expires_at_ms"] + 60_000
            settlement = {"type": "settle", "hold": hold, "amounts": list(map(str, amounts))}
            self.submit_operations(settler_id, settlement)

        if hold_id:
            delay_seconds = random.choice([0, random.uniform(0, 8)])
            map_concurrently(settle_hold, [delay_seconds] * random.randint(0, 2))

    def exceed_hold_limit(self) -> None:
        """Submit more holds than one sender may have, until one batch has been accepted."""
        workload, sender_id = self.workload, self.workload.treasuries[1].id
        if self.has_exceeded_hold_limit:
            return
        self.has_exceeded_hold_limit = True
        leg = {"from": sender_id, "to": sender_id, "currency": workload.currencies[1]}
        hold: Json = {"type": "hold", "legs": [leg | {"amount": "1"}], "settler": sender_id}
        hold |= {"reference": "", "expires_at_ms": self.choose_time_ms(25, 30)}
        fields: Json = {"from": sender_id, "operation": hold}
        ids = [
            self.sign_transaction(fields | {"payment_id": workload.generate_payment_id()}, 15)
            for _ in range(MAX_OPEN_HOLDS + SURPLUS_HOLD_COUNT)
        ]
        transactions = [workload.build_submission(key) for key in ids]
        response = self.client.send_request(
            "submit_batch",
            "/v1/transactions/batch",
            {},
            {"chain_id": workload.chain_id, "transactions": transactions},
            ids=ids,
            signatures=list(map(list_signatures, transactions)),
        )
        self.has_exceeded_hold_limit = "results" in response

    def read_flags(self) -> None:
        ids = [account.id for account in random.sample(self.accounts, 10)]
        query, body = self.client.choose_height_query(), {"accounts": ids}
        self.client.send_request("flags", "/v1/accounts/flags", query, body, accounts=ids)

    def find_controller(self, account_id: str) -> str | None:
        """Return the controller of `account_id`, which is an account of the genesis."""
        workload = self.workload
        controller_id = self.controller_ids.get(parse_account_id(account_id) % workload.shard_count)
        if controller_id and controller_id not in self.current_keys:
            first_registrar_id = workload.genesis["first_registrar_account"]
            key = derive_test_key(workload.key_seed, controller_id, first_registrar_id)
            self.current_keys[controller_id] = self.add_key_set([key])
        return controller_id

    def send_forbidden_change(self) -> None:
        """Freeze or close without the role, or freeze or close an account that has a role."""
        account_id, other_id = random.sample(random.choice(self.groups), 2)
        registrar = self.workload.registrars[
            parse_account_id(account_id) % self.workload.shard_count
        ]
        protected_id = random.choice([registrar, *self.workload.treasuries]).id
        sender_id, account_id = random.choice(
            [(other_id, account_id), (self.find_controller(protected_id), protected_id)]
        )
        if sender_id:
            change = random.choice(["freeze", "close"])
            operation = {"type": "change_account", "account": account_id, "change": change}
            self.submit_operations(sender_id, operation)

    def change_account(self) -> None:
        """Send the next step of a recovery, or another change."""
        account_id = random.choice(random.choice(self.groups)[:CONTROLLED_ACCOUNTS_PER_SHARD])
        if not (controller_id := self.find_controller(account_id)):
            return
        account = self.read_account(account_id)
        if random.random() < 0.15:
            change = random.choice(ACCOUNT_CHANGES)
        elif "recovery" in account:
            change = random.choices(["complete_recovery", "unfreeze"], [12, 1])[0]
        elif account.get("is_frozen"):
            change = random.choices(["request_recovery", "unfreeze"], [2, 1])[0]
        else:
            change = random.choice(["freeze", "set_keys", "close", "reopen"])
        operation: Json = {"type": "change_account", "account": account_id, "change": change}
        if change == "complete_recovery" and "recovery" in account and random.random() < 0.9:
            operation["keys"] = self.key_sets[account["recovery"]["public_key"]]
        elif change in ("set_keys", "request_recovery", "complete_recovery"):
            operation["keys"] = self.generate_key_set()
        for hold in account.get("holds", [])[:1] if "recovery" in account else []:
            void = {"type": "settle", "hold": hold, "amounts": ["0"] * len(hold["legs"])}
            self.submit_operations(controller_id, void)
        is_own_change = change == "set_keys" or (
            change in ("close", "reopen") and random.random() < 0.5
        )
        self.submit_operations(account_id if is_own_change else controller_id, operation)
        self.read_account(account_id)

    def run_from_version_5(self, action: Callable[[], None]) -> None:
        if self.client.records_height:
            action()

    def get_action_rates(self) -> dict[Callable[[], None], float]:
        rates: dict[Callable[[], None], float] = {
            self.send_payment: 3,
            self.send_unauthorized_payment: 0.4,
            self.send_proposals: 1,
            self.send_hold: 3,
            self.exceed_hold_limit: 0.05,
            self.change_account: 3,
            self.send_forbidden_change: 0.4,
            self.read_flags: 1,
        }
        return {partial(self.run_from_version_5, action): rate for action, rate in rates.items()}
