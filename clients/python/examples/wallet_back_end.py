"""A wallet company's back end: remittances, card payments, refunds, freezes and key recovery.

Usage: wallet_back_end.py CONFIG ORDERS

ORDERS has one JSON object on each line, with an `id`, a `type` that names a method of `BackEnd`,
and that method's arguments. Amounts are in minor units. CONFIG has the fields of `Config`.

The program may be killed at any time, and needs no compensation code. Each step of an order is
one atomic transaction, whose payment id and settings are stored before it is signed. After a
restart, also with another CONFIG, the order runs again from its beginning, and the ledger answers
each executed step with its first outcome.
"""

import asyncio
import json
import secrets
import sqlite3
import sys
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, cast
from uuid import UUID

from basalt_ledger import (
    Account,
    AccountGroup,
    AsyncClient,
    ChangeAccount,
    Hold,
    KeySet,
    Leg,
    NotAcceptedError,
    OpenHold,
    OutcomeUnknownError,
    Payment,
    Quote,
    Receipt,
    RejectedError,
    Settlement,
    SigningKey,
    UnavailableError,
)
from basalt_ledger.keys import parse_public_key
from basalt_ledger.payment_ids import get_created_ms
from basalt_ledger.transactions import Operation

RETRY_SECONDS = 0.5
FEE_DIVISOR = 100
AUTHORIZATION_LIFETIME_MS = 7 * 24 * 3_600_000
MAX_HOLD_LIFETIME_MS = 31 * 24 * 3_600_000
SCHEMA = """
CREATE TABLE IF NOT EXISTS orders (
    id TEXT PRIMARY KEY, terms TEXT, transaction_id TEXT, error TEXT);
CREATE TABLE IF NOT EXISTS steps (id TEXT PRIMARY KEY, payment_id TEXT);
CREATE TABLE IF NOT EXISTS settings (id TEXT PRIMARY KEY, settings TEXT);
CREATE TABLE IF NOT EXISTS deadlines (id TEXT PRIMARY KEY, local_time_ms INTEGER);
CREATE TABLE IF NOT EXISTS refunds (id TEXT PRIMARY KEY, capture TEXT, amount INTEGER);
"""


@dataclass(frozen=True)
class Config:
    network_file: str
    database_file: str
    key_directory: str
    """Has a `.key` file for each signer. In production those are phones and an HSM."""
    provider_group: list[str]
    processor_group: list[str]
    fee_account: str
    order_lifetime_ms: int = 60_000
    """A remittance, an authorization or a refund executes within this time of its arrival."""


@dataclass(frozen=True)
class Step:
    payment_id: UUID
    accounts: dict[str, str]
    """The accounts that `Config` or the chain selected when the step started."""
    deadline_ms: int
    """The end of the order's lifetime, in the chain's time."""


class OrderFailedError(Exception):
    """The order has moved no money, and never will."""


def get_local_time_ms() -> int:
    return time.time_ns() // 1_000_000


class BackEnd:
    def __init__(self, client: AsyncClient, config: Config) -> None:
        self.client, self.config = client, config
        self.provider = AccountGroup(client.genesis, config.provider_group)
        self.processor = AccountGroup(client.genesis, config.processor_group)
        keys = map(SigningKey.from_file, Path(config.key_directory).glob("*.key"))
        self.keys: dict[bytes | None, SigningKey] = {key.public_key: key for key in keys}
        self.database = sqlite3.connect(config.database_file, isolation_level=None)
        self.database.executescript(SCHEMA)
        self.tasks: dict[str, asyncio.Task[None]] = {}

    async def send_remittance(
        self, order_id: str, sender: str, recipient: str, amount: int, rate: str
    ) -> Receipt:
        """Take `amount` and a fee in USD, and pay `recipient` MXN at the quoted `rate`."""
        accounts = {"provider": self.provider.select_member(sender), "fee": self.config.fee_account}
        step = await self.start_step(order_id, accounts, recipient)
        quote = Quote(
            sender=sender,
            recipient=recipient,
            provider=step.accounts["provider"],
            source_currency="USD",
            source_amount=amount,
            target_currency="MXN",
            rate=rate,
            fee=amount // FEE_DIVISOR,
            fee_account=step.accounts["fee"],
            valid_until_ms=step.deadline_ms,
            reference=order_id,
        )
        payment = quote.to_payment(self.client.genesis)
        return await self.execute_step(step, sender, payment, cosigner=quote.provider)

    async def authorize_card(
        self, order_id: str, customer: str, merchant: str, amount: int
    ) -> Receipt:
        """Hold `amount`. Without a capture, the ledger releases it by itself."""
        accounts = {"settler": self.processor.select_member(customer)}
        step = await self.start_step(order_id, accounts, merchant)
        hold = Hold(
            [Leg(customer, merchant, "USD", amount)],
            settler=step.accounts["settler"],
            expires_at_ms=get_created_ms(step.payment_id) + AUTHORIZATION_LIFETIME_MS,
            valid_until_ms=step.deadline_ms,
            reference=order_id,
        )
        return await self.execute_step(step, customer, hold)

    async def capture_card(self, order_id: str, authorization: str, amount: int) -> Receipt:
        """Pay `amount` of an authorization, and release the rest. An amount of 0 voids it."""
        receipt = await self.wait_for_receipt(authorization, "authorize_card")
        hold = cast(OpenHold, receipt.hold)
        step = await self.start_step(order_id, {})
        return await self.execute_step(step, hold.terms.settler, Settlement(hold, [amount]))

    async def refund_card(self, order_id: str, capture: str, amount: int) -> Receipt:
        """Return `amount` of a capture. The ledger does not cap refunds, so this does."""
        receipt = await self.wait_for_receipt(capture, "capture_card")
        settlement = cast(Settlement, receipt.operation)
        [purchase], reference = settlement.hold.terms.legs, settlement.hold.terms.reference
        leg = Leg(purchase.to_account, purchase.from_account, "USD", amount)
        self.database.execute(
            """INSERT OR IGNORE INTO refunds SELECT :id, :capture, :amount WHERE :amount + (
                SELECT total(amount) FROM refunds JOIN orders USING (id)
                WHERE capture = :capture AND error IS NULL) <= :limit""",
            {"id": order_id, "capture": capture, "amount": amount, "limit": settlement.amounts[0]},
        )
        if not self.find_row("refunds", order_id):
            raise OrderFailedError(f"the refunds of {capture} would exceed its amount")
        step = await self.start_step(order_id, {}, leg.to_account)
        refund = Payment([leg], step.deadline_ms, reference)
        return await self.execute_step(step, leg.from_account, refund)

    async def freeze_account(self, order_id: str, account: str) -> Receipt:
        return await self.change_account(order_id, ChangeAccount(account, "freeze"))

    async def recover_account(self, order_id: str, account: str, public_key: str) -> Receipt:
        """Give `account` the key of a new phone. It stays frozen during the recovery delay."""
        keys = KeySet(1, [parse_public_key(public_key)])
        await self.freeze_account(f"{order_id}\nfreeze", account)
        request = ChangeAccount(account, "request_recovery", keys)
        await self.change_account(f"{order_id}\nrequest", request)
        if await self.client.wait_for_due_recovery(account):
            await self.void_foreign_holds(order_id, account)
        completion = ChangeAccount(account, "complete_recovery", keys)
        await self.change_account(f"{order_id}\ncompletion", completion)
        # The card authorizations that remain keep the account frozen until this step.
        return await self.change_account(order_id, ChangeAccount(account, "unfreeze"))

    async def void_foreign_holds(self, order_id: str, account: str) -> None:
        """Whoever found the phone may have held its funds for an accomplice to settle later."""
        first_ms = await self.client.get_chain_time_ms() - MAX_HOLD_LIFETIME_MS
        entries = self.client.iter_statement(account, from_time_ms=first_ms)
        hold_ids = {entry["hold_id"] async for entry in entries if "hold_id" in entry}
        # The statement lacks a hold that debits only co-signers.
        sent_holds = cast(Account, await self.client.get_account(account)).holds or ()
        for hold_id in hold_ids | {hold.id for hold in sent_holds}:
            hold = await self.client.find_hold(hold_id)
            if hold and hold.terms.settler not in self.processor.members:
                void = Settlement.void(hold)
                try:
                    await self.execute_as_controller(f"{order_id}\n{hold_id}", account, void)
                except OrderFailedError:
                    # The recovery may continue only if the hold has ended meanwhile.
                    if await self.client.find_hold(hold_id):
                        raise

    async def change_account(self, step_id: str, change: ChangeAccount) -> Receipt:
        return await self.execute_as_controller(step_id, change.account, change)

    async def execute_as_controller(self, step_id: str, account: str, terms: Operation) -> Receipt:
        if (controller := await self.client.get_controller(account)) is None:
            raise OrderFailedError("the chain has no controllers")
        step = await self.start_step(step_id, {"controller": controller})
        return await self.execute_step(step, step.accounts["controller"], terms)

    async def start_step(
        self, step_id: str, accounts: dict[str, str], recipient: str | None = None
    ) -> Step:
        """Return the stored step. Only a new one may fail here: an old one may have paid.

        A step with a `recipient` must execute within the lifetime of its order.
        """
        if not self.find_row("steps", step_id):
            if recipient and await self.client.list_closed_accounts([recipient]):
                raise OrderFailedError(f"account {recipient} is closed")
            payment_id = await self.client.generate_payment_id()
            # Only durations pass from the local clock to the chain's.
            deadline = self.find_row("deadlines", step_id)
            remaining_ms = deadline[1] - get_local_time_ms() if deadline else 0
            if recipient and remaining_ms <= 0:
                raise OrderFailedError("deadline_passed before the order was sent")
            settings = json.dumps([accounts, get_created_ms(payment_id) + remaining_ms])
            self.database.execute("REPLACE INTO settings VALUES (?, ?)", (step_id, settings))
            self.database.execute("INSERT INTO steps VALUES (?, ?)", (step_id, str(payment_id)))
            print(f"sending {step_id!r}", file=sys.stderr)
        payment_id = UUID(self.find_row("steps", step_id)[1])
        if row := self.find_row("settings", step_id):
            return Step(payment_id, *json.loads(row[1]))
        # Release 0.5.0 stored only the id.
        deadline_ms = get_created_ms(payment_id) + self.config.order_lifetime_ms
        return Step(payment_id, accounts, deadline_ms)

    async def execute_step(
        self, step: Step, sender: str, operation: Operation, cosigner: str | None = None
    ) -> Receipt:
        key = await self.get_key(sender)
        cosigners = {cosigner: await self.get_key(cosigner)} if cosigner else {}
        try:
            return await self.client.execute_order(
                sender, key, operation, payment_id=step.payment_id, cosigners=cosigners
            )
        except RejectedError as error:
            raise OrderFailedError(str(error)) from error

    async def get_key(self, account_id: str) -> SigningKey:
        if (account := await self.client.get_account(account_id)) is None:
            raise OrderFailedError(f"account {account_id} is not opened")
        # Without the key a new step is refused, but a repeat still gets its first outcome.
        return self.keys.get(account.public_key) or SigningKey(secrets.token_bytes(32))

    async def wait_for_receipt(self, order_id: str, order_type: str) -> Receipt:
        row = self.find_row("orders", order_id)
        if row is None or json.loads(row[1]).get("type") != order_type:
            raise OrderFailedError(f"no order of type {order_type} has the id {order_id}")
        if task := self.tasks.get(order_id):
            await task
        if (transaction_id := self.find_row("orders", order_id)[2]) is None:
            raise OrderFailedError(f"order {order_id} has failed")
        return await self.client.get_receipt(transaction_id)

    def find_row(self, table: str, row_id: str) -> Any:
        return self.database.execute(f"SELECT * FROM {table} WHERE id = ?", (row_id,)).fetchone()

    async def process_order(self, order_id: str, terms: dict[str, Any]) -> None:
        handlers: dict[str, Callable[..., Awaitable[Receipt]]] = {
            "send_remittance": self.send_remittance,
            "authorize_card": self.authorize_card,
            "capture_card": self.capture_card,
            "refund_card": self.refund_card,
            "freeze_account": self.freeze_account,
            "recover_account": self.recover_account,
        }
        handle_order, transaction_id = handlers.get(terms.pop("type", "")), None
        error = None if handle_order else f"type must be one of {list(handlers)}"
        is_resumed = self.find_row("steps", order_id) is not None
        while handle_order and transaction_id is None and error is None:
            try:
                # The client learns any added currencies with the head.
                await self.client.get_head_height()
                transaction_id = (await handle_order(order_id, **terms)).id
            except (OrderFailedError, TypeError, ValueError) as failure:
                if is_resumed and not isinstance(failure, OrderFailedError):
                    # An earlier run may have paid it, so it keeps neither a result nor an error.
                    return
                error = str(failure)
            except (NotAcceptedError, OutcomeUnknownError, UnavailableError):
                await asyncio.sleep(RETRY_SECONDS)
        self.database.execute(
            "UPDATE orders SET transaction_id = ?, error = ? WHERE id = ?",
            (transaction_id, error, order_id),
        )

    async def process_orders(self, orders: list[dict[str, Any]]) -> None:
        """Store the new `orders`, and finish all stored ones. An id keeps its first terms."""
        rows = [(order.pop("id"), json.dumps(order)) for order in orders]
        deadline_ms = get_local_time_ms() + self.config.order_lifetime_ms
        deadlines = [(order_id, deadline_ms) for order_id, _ in rows]
        self.database.executemany("INSERT OR IGNORE INTO deadlines VALUES (?, ?)", deadlines)
        self.database.executemany("INSERT OR IGNORE INTO orders (id, terms) VALUES (?, ?)", rows)
        query = "SELECT id, terms FROM orders WHERE transaction_id IS NULL AND error IS NULL"
        for order_id, terms in self.database.execute(query).fetchall():
            coroutine = self.process_order(order_id, json.loads(terms))
            self.tasks[order_id] = asyncio.create_task(coroutine)
        await asyncio.gather(*self.tasks.values())


async def main(config_file: str, orders_file: str) -> None:
    config = Config(**json.loads(Path(config_file).read_text()))
    orders = list(map(json.loads, Path(orders_file).read_text().splitlines()))
    async with AsyncClient.from_network_file(config.network_file) as client:
        back_end = BackEnd(client, config)
        await back_end.process_orders(orders)
    for order_id, _, transaction_id, error in back_end.database.execute("SELECT * FROM orders"):
        print(json.dumps({"id": order_id, "transaction_id": transaction_id, "error": error}))


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    asyncio.run(main(*sys.argv[1:]))
