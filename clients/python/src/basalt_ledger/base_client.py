"""What `Client` and `AsyncClient` share: the options, and the calls before their start."""

import json
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from os import PathLike
from typing import Any, Self
from uuid import UUID

from . import _native
from ._native import Genesis
from .calls import Call
from .errors import BasaltError, create_error
from .exchange import AccountGroup, CoSignedOrder, OrderStatus, get_order_argument
from .keys import AccountKey, get_key_argument
from .proposals import MAX_LIFETIME_SECONDS, Proposal
from .receipts import (
    Account,
    PaymentStatus,
    Period,
    Receipt,
    parse_account,
    parse_payment_status,
    parse_period,
    parse_receipt,
)
from .transactions import (
    Attempt,
    Hold,
    Json,
    OpenAccount,
    OpenHold,
    Operation,
    Payment,
    get_operation_argument,
    parse_attempt,
    parse_open_hold,
)

FilePath = str | PathLike[str]


@dataclass(frozen=True)
class Endpoint:
    """A node's base URL, and the shards that it stores. Their requests prefer that node."""

    api_url: str = field(repr=False)
    shards: Collection[int] = ()


class BaseClient:
    def __init__(
        self,
        genesis: Genesis,
        api_urls: Sequence[str | Endpoint],
        *,
        read_timeout_seconds: float = 15,
        transaction_timeout_seconds: float = 120,
        token: str | None = None,
        ca_file: FilePath | None = None,
        client_certificate_file: FilePath | None = None,
    ) -> None:
        """Create a client that prefers earlier `api_urls`, without sending a request.

        `token` is the access token, by default BASALT_TOKEN. `ca_file` replaces the trusted CA
        certificates. `client_certificate_file` has a certificate chain and its private key. Both
        are PEM files.
        """
        if isinstance(api_urls, str) or not api_urls:
            raise ValueError("api_urls must be a non-empty list")
        endpoints = [Endpoint(url) if isinstance(url, str) else url for url in api_urls]
        self._native = _native.Client(
            genesis,
            [(endpoint.api_url, list(endpoint.shards)) for endpoint in endpoints],
            read_timeout_seconds,
            transaction_timeout_seconds,
            ca_file,
            client_certificate_file,
            token,
        )

    def set_token(self, token: str) -> None:
        """Use `token` for all further requests, including the retries of running calls."""
        self._native.set_token(token)

    @classmethod
    def from_network_file(cls, path: FilePath, **options: Any) -> Self:
        """Create a client of the nodes and the genesis that a `network.json` names."""
        genesis, nodes = _native.read_network_file(path)
        return cls(genesis, [Endpoint(*node) for node in nodes], **options)

    @property
    def genesis(self) -> Genesis:
        """The genesis, with the currencies that this client has learned."""
        return self._native.get_genesis()

    @property
    def verified_height(self) -> int:
        """The greatest height whose commit this client has verified, or 0."""
        return self._native.get_verified_height()

    @property
    def verified_timestamp_ms(self) -> int:
        """The timestamp of the latest verified head or block. `get_chain_time_ms` refreshes it."""
        return self._native.get_verified_timestamp_ms()

    def export_epochs(self) -> str:
        """Return the verified epochs as the content of `genesis.epochs.json`."""
        return self._native.export_epochs()

    def close(self) -> None:
        """Close the connections once their calls have ended. A later call opens new ones."""
        self._native.close()


def get_head_height(self: BaseClient) -> Call[int]:
    """Return the finalized height according to two nodes, or one if no other answers."""
    return Call(self._native.get_head_height(), int)


def get_chain_time_ms(self: BaseClient) -> Call[int]:
    """Return the timestamp of the head, from which to count a deadline."""
    return Call(self._native.get_chain_time_ms(), int)


def wait_for_height(self: BaseClient, height: int) -> Call[int]:
    """Wait until `height` is finalized, and return the verified height."""
    return Call(self._native.wait_for_height(height), int)


def get_block_version(self: BaseClient, height: int) -> Call[int]:
    """Return the proved protocol version of the block at a retained `height`."""
    return Call(self._native.get_block_header(height), lambda header: header["version"])


def get_block_timestamp_ms(self: BaseClient, height: int) -> Call[int]:
    """Return the proved timestamp of the block at a retained `height`."""
    return Call(self._native.get_block_header(height), lambda header: header["timestamp_ms"])


def get_account(
    self: BaseClient, account_id: str, height: int | None = None
) -> Call[Account | None]:
    """Return the proved account, now or at a retained `height`; None if it is not opened."""
    return Call(self._native.get_account(account_id, height), parse_account)


def find_hold(self: BaseClient, hold_id: str) -> Call[OpenHold | None]:
    """Return the hold that transaction `hold_id` created; None if it is proved not to be open."""
    return Call(self._native.find_hold(hold_id), lambda fields: fields and parse_open_hold(fields))


def get_payment(self: BaseClient, sender: str, payment_id: UUID | str) -> Call[PaymentStatus]:
    """Return the proved status of the payment that `sender` made under `payment_id`."""
    call = self._native.get_payments(sender, [str(payment_id)])
    return Call(call, lambda statuses: parse_payment_status(statuses[0]))


def get_payments(
    self: BaseClient, sender: str, payment_ids: Iterable[UUID | str]
) -> Call[list[PaymentStatus]]:
    """Like `get_payment`, with one read for each 4,096 `payment_ids`.

    A read of several ids that makes progress is continued after its timeout.
    """
    call = self._native.get_payments(sender, list(map(str, payment_ids)))
    return Call(call, lambda statuses: list(map(parse_payment_status, statuses)))


def resolve_payment_id(self: BaseClient, sender: str, payment_id: UUID | str) -> Call[UUID]:
    """Return the id under which to send an order whose first id was `payment_id`.

    That is the first of this id and its successors that is not proved to have expired. Every
    process gets an id of the same sequence, of which at most one executes. Raises
    `UnavailableError` if no node proves the status of an id, since a successor may have paid.
    """
    return Call(self._native.resolve_payment_id(sender, str(payment_id)), UUID)


def get_receipt(self: BaseClient, transaction_id: str) -> Call[Receipt]:
    """Return the final receipt of an executed transaction, or raise `OutcomeUnknownError`."""
    return Call(self._native.get_receipt(transaction_id), parse_receipt)


def export_receipt(self: BaseClient, transaction_id: str) -> Call[str]:
    """Like `get_receipt`, as JSON with its proof, for `ProofVerifier.verify_receipt`."""
    call = self._native.export_receipt(transaction_id)
    return Call(call, lambda document: json.dumps(document, indent=2))


def get_period(
    self: BaseClient,
    account_id: str,
    from_height: int | None = None,
    *,
    to_height: int | None = None,
    from_time_ms: int | None = None,
    until_time_ms: int | None = None,
) -> Call[Period]:
    """Return the proved heights and balances of a period of `iter_statement`."""
    bounds = (from_height, to_height, from_time_ms, until_time_ms)
    return Call(self._native.get_period(account_id, bounds), parse_period)


def generate_payment_id(self: BaseClient) -> Call[UUID]:
    """Return a random UUIDv7 with the local time, corrected by the chain's time."""
    return Call(self._native.generate_payment_id(), UUID)


def choose_expiry_height(self: BaseClient, expiry_blocks: int | None = None) -> Call[int]:
    """Return the height `expiry_blocks` above the head, limited by `max_expiry_blocks`.

    The default is 48 blocks, or half of `max_expiry_blocks` if that is less.
    """
    return Call(self._native.choose_expiry_height(expiry_blocks), int)


def prepare_attempt(
    self: BaseClient,
    sender: str,
    key: AccountKey,
    operation: Operation,
    expiry_blocks: int | None = None,
    *,
    payment_id: UUID | str | None = None,
) -> Call[Attempt]:
    """Sign `operation` under `payment_id` or a new id, without submitting it.

    Of all attempts with one sender and id, from any process, at most one executes, and each
    gets that one's outcome. An opening comes from the registrar account that has used the id,
    or else from the one it selects. Raises `RejectedError` for a wrong key or an unusable id.
    """
    terms = get_operation_argument(operation)
    text = None if payment_id is None else str(payment_id)
    call = self._native.prepare_attempt(sender, get_key_argument(key), terms, expiry_blocks, text)
    return Call(call, parse_attempt, key)


def prepare_opening(
    self: BaseClient, registrar_key: AccountKey, public_key: bytes, *, payment_id: UUID | str
) -> Call[Attempt]:
    """Sign an opening from the registrar account that `payment_id` selects.

    That spreads accounts over the shards, and all attempts with one id open one account.
    """
    sender, opening = self.genesis.select_registrar(payment_id), OpenAccount(public_key)
    return prepare_attempt(self, sender, registrar_key, opening, payment_id=payment_id)


def submit_attempt(self: BaseClient, attempt: Attempt) -> Call[Receipt]:
    """Submit `attempt` until its final outcome is proved. Calling it again is always safe.

    Raises `RejectedError`, `NotAcceptedError` or `OutcomeUnknownError`.
    """
    return Call(self._native.submit_attempt(attempt), lambda item: _parse_outcome(attempt, item))


def submit_attempts(
    self: BaseClient, attempts: Sequence[Attempt]
) -> Call[list[Receipt | BasaltError]]:
    """Submit up to 65,536 `attempts` of any senders, and prove the outcome of each.

    Each result is what `submit_attempt` returns or raises. They may execute in any order.
    Of several attempts at one payment, all but one have `is_repeat`.
    """
    attempts = list(attempts)

    def parse_results(results: list[Json]) -> list[Any]:
        return [
            _parse_outcome(attempt, result["Ok"]) if "Ok" in result else create_error(result["Err"])
            for attempt, result in zip(attempts, results, strict=True)
        ]

    return Call(self._native.submit_attempts(attempts), parse_results)


def execute_order(
    self: BaseClient,
    sender: str,
    key: AccountKey,
    operation: Operation,
    *,
    payment_id: UUID | str,
    cosigners: Mapping[str, AccountKey] | None = None,
) -> Call[Receipt]:
    """Execute the order whose first id is `payment_id` at most once, and return its outcome.

    It repeats `resolve_payment_id`, `prepare_attempt` and `submit_attempt` if a signature or an id
    expires unused. Any process may call it again with the same `payment_id`.
    `cosigners` has the key of each other debited account. One elsewhere uses `cosign_order`.
    """
    terms, cosigners = get_operation_argument(operation), cosigners or {}
    cosigner_keys = [(account, get_key_argument(one)) for account, one in cosigners.items()]
    call = self._native.execute_order(
        sender, get_key_argument(key), terms, str(payment_id), cosigner_keys
    )
    return Call(call, parse_receipt, key, *cosigners.values())


def cosign_order(
    self: BaseClient, cosigner: str, key: AccountKey, order: CoSignedOrder, attempt: Attempt
) -> Call[Attempt]:
    """Add the signature of `cosigner` to the sender's `attempt`.

    Raises `RejectedError` unless `attempt` has exactly the sender, id and payment of `order`.
    """
    call = self._native.cosign_order(
        cosigner, get_key_argument(key), get_order_argument(order), attempt
    )
    return Call(call, parse_attempt, key)


def get_order_status(self: BaseClient, order: CoSignedOrder) -> Call[OrderStatus]:
    """Return the proved status of `order`, or raise `UnavailableError`."""

    def parse_status(fields: Json) -> OrderStatus:
        return OrderStatus(fields["state"], fields["receipt"] and parse_receipt(fields["receipt"]))

    return Call(self._native.get_order_status(get_order_argument(order)), parse_status)


def renew_order(
    self: BaseClient, order: CoSignedOrder, payment: Payment | Hold
) -> Call[CoSignedOrder]:
    """Return the order that continues `order` with a new id and `payment`, such as a new quote.

    Raises `RejectedError` unless `order` is proved unpaid. Replace the stored order atomically, and
    only if that is still `order`.
    """
    call = self._native.renew_order(get_order_argument(order), get_operation_argument(payment))
    return Call(call, lambda text: CoSignedOrder(order.sender, UUID(text), payment))


def open_group(
    self: BaseClient, registrar_key: AccountKey, public_key: bytes, *, group_id: UUID | str
) -> Call[AccountGroup]:
    """Open an account with `public_key` on each shard.

    `group_id` is a payment id. A repeat with it opens only the missing members.
    """
    opening = get_operation_argument(OpenAccount(public_key))
    call = self._native.open_group(get_key_argument(registrar_key), opening, str(group_id))
    return Call(call, lambda members: AccountGroup(self.genesis, members), registrar_key)


def rebalance_group(
    self: BaseClient, group: AccountGroup, key: AccountKey, currency: str
) -> Call[list[Receipt]]:
    """Equalize the members' balances in `currency` by transfers among them. A repeat is safe."""
    call = self._native.rebalance_group(group.members, get_key_argument(key), currency)
    return Call(call, lambda receipts: list(map(parse_receipt, receipts)), key)


def get_controller(self: BaseClient, account_id: str) -> Call[str | None]:
    """Return the account that may now freeze and recover `account_id`, if the chain has one."""
    return Call(self._native.get_controller(account_id), lambda controller: controller)


def wait_for_due_recovery(self: BaseClient, account_id: str) -> Call[bool]:
    """Wait until the account's recovery can complete. Return False once it has no request."""
    return Call(self._native.wait_for_due_recovery(account_id), bool)


def list_closed_accounts(self: BaseClient, account_ids: Iterable[str]) -> Call[list[str]]:
    """Return those of `account_ids` that are proved to be closed. A faulty node could omit some."""
    return Call(self._native.list_closed_accounts(list(account_ids)), list)


def create_proposal(
    self: BaseClient,
    sender: str,
    operation: Operation,
    *,
    lifetime_seconds: float = MAX_LIFETIME_SECONDS,
    sequence: int | None = None,
) -> Call[Proposal]:
    """Return a proposal without approvals. It submits nothing.

    It has the next sequence number of `sender`, so it excludes any other open proposal, unless
    `sequence` names a later number.
    """
    terms = get_operation_argument(operation)
    return Call(self._native.create_proposal(sender, terms, lifetime_seconds, sequence), Proposal)


def submit_proposal(self: BaseClient, proposal: Proposal) -> Call[Receipt]:
    """Execute an approved `proposal`. A repeat, from any process, returns the first outcome.

    Raises `RejectedError` or `OutcomeUnknownError`.
    """
    return Call(self._native.submit_proposal(proposal.to_json()), parse_receipt)


def _parse_outcome(attempt: Attempt, fields: Json) -> Receipt:
    """The id of an attempt that an earlier release has stored lacks its check digits."""
    receipt = parse_receipt(fields)
    is_shortened = receipt.id != attempt.id and receipt.id.startswith(attempt.id)
    return replace(receipt, id=attempt.id) if is_shortened else receipt
