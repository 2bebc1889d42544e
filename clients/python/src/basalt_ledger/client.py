"""The synchronous interface. Each call runs on the event loop, under one deadline."""

import asyncio
import json
import math
import ssl
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, Self, TypeVar
from uuid import UUID

from .batch import MAX_GROUP_SIZE, submit_batch
from .encoding import Json
from .errors import BasaltError, OutcomeUnknownError, RejectedError, UnavailableError
from .event_loop import get_event_loop, run_coroutine
from .events import BlockEvents, ComparedStream, EventIterator
from .genesis import EPOCHS_FILE_VERSION, Genesis
from .keys import has_prime_order, read_file
from .node import Endpoint, Node, create_ssl_context, parse_api_url
from .node_pool import NodePool, apply_deadline, system_random
from .payment_ids import (
    create_payment_id,
    derive_successor_id,
    get_created_ms,
    has_id_only_digits,
    parse_payment_id,
)
from .proofs import Account, ProofVerifier
from .receipts import PaymentStatus, Period, Receipt
from .sender import check_sender_key, find_rule_violation
from .session import Session
from .statements import StatementReader
from .submission import Submission
from .transactions import (
    Attempt,
    OpenAccount,
    Operation,
    SigningKey,
    Transaction,
    Transfer,
    parse_account_id,
    parse_transaction_id,
)

T = TypeVar("T")

DEFAULT_EXPIRY_BLOCKS = 48
# Every chain allows it, and such a signature can execute in the next two blocks.
MIN_EXPIRY_BLOCKS = 4
# More attempts could expire before a shard has executed them.
MAX_BATCH_SIZE = 65_536
# Six weeks of the default id window.
MAX_SUCCESSOR_COUNT = 1024
# A generated id's creation time is at most this far after the latest verified block.
MAX_CLOCK_LEAD_MS = 5000
# The ledger executes an id at most this long before its creation time.
MAX_PAYMENT_ID_LEAD_MS = 300_000


def _check_decided(statuses: list[PaymentStatus], payment_id: UUID) -> None:
    """Raise `UnavailableError` for an `unknown` status, which an outage can also cause."""
    if any(status.state == "unknown" for status in statuses):
        message = f"no node proved whether payment id {payment_id} was used"
        raise UnavailableError(f"{message}; repeat the call, or add an archive")


class Client:
    """A client that trusts no single node. Threads and forked processes may share it."""

    def __init__(
        self,
        genesis: Genesis,
        api_urls: Sequence[str | Endpoint],
        *,
        read_timeout_seconds: float = 15,
        transaction_timeout_seconds: float = 120,
        ssl_context: ssl.SSLContext | None = None,
    ) -> None:
        """Create a client that prefers earlier `api_urls`, without sending a request."""
        if isinstance(api_urls, str) or not api_urls:
            raise ValueError("api_urls must be a non-empty list")
        self._endpoints = [Endpoint(url) if isinstance(url, str) else url for url in api_urls]
        for index, endpoint in enumerate(self._endpoints):
            if not (url := parse_api_url(endpoint.api_url)):
                # The password of a malformed URL cannot be located, so the URL is not quoted.
                raise ValueError(f"the node at index {index} has no valid http or https URL")
            if url.scheme == "https":
                ssl_context = ssl_context or create_ssl_context()
        self.genesis = genesis
        self._ssl_context = ssl_context or ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._read_timeout_seconds = read_timeout_seconds
        self._transaction_timeout_seconds = transaction_timeout_seconds
        self._verifier = ProofVerifier(genesis)
        self._sessions_by_loop: dict[asyncio.AbstractEventLoop, Session] = {}

    @classmethod
    def from_network_file(cls, path: str | Path, **options: Any) -> Self:
        """Create a client of the nodes and the genesis that a `network.json` names."""
        network = json.loads(read_file(path))
        endpoints = [Endpoint(node["api_url"], node.get("shards", ())) for node in network["nodes"]]
        system_random.shuffle(endpoints)
        return cls(Genesis.from_file(Path(path).parent / network["genesis"]), endpoints, **options)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        run_coroutine(self._session.pool.close_connections())

    @property
    def verified_height(self) -> int:
        """The greatest height whose commit this client has verified, or 0."""
        return self._verifier.latest_header.height

    @property
    def verified_timestamp_ms(self) -> int:
        """The chain's time: the timestamp of the block at `verified_height`."""
        return self._verifier.latest_header.timestamp_ms

    def export_epochs(self) -> str:
        """Return the verified epochs as the content of `genesis.epochs.json`."""
        self._verifier.check_conflict()
        document = {"version": EPOCHS_FILE_VERSION, "proofs": self._verifier.epoch_proofs}
        if hashes := self.genesis.trusted_hashes:
            document["block_hashes"] = {height: block_hash.hex() for height, block_hash in hashes}
        return json.dumps(document, indent=2)

    def get_head_height(self) -> int:
        """Return the finalized height according to two nodes, or one if no other answers."""
        return run_coroutine(self._session.refresh_head(requires_barrier=True))

    def wait_for_height(self, height: int) -> int:
        """Wait until `height` is finalized, and return the verified height."""
        timeout_seconds = self._transaction_timeout_seconds
        return run_coroutine(self._session.wait_for_height(height, timeout_seconds))

    def get_block_version(self, height: int) -> int:
        """Return the proved protocol version of the block at a retained `height`."""
        return self._read_at_head(partial(self._session.fetch_block_header, height)).version

    def get_block_timestamp_ms(self, height: int) -> int:
        """Return the proved timestamp of the block at a retained `height`."""
        return self._read_at_head(partial(self._session.fetch_block_header, height)).timestamp_ms

    def get_account(self, account_id: str, height: int | None = None) -> Account | None:
        """Return the proved account, now or at a retained `height`; None if it is not opened."""
        parse_account_id(account_id)
        return self._read_at_head(partial(self._session.fetch_account, account_id, height))

    def get_payment(self, sender: str, payment_id: UUID | str) -> PaymentStatus:
        """Return the proved status of the payment that `sender` made under `payment_id`."""
        return self.get_payments(sender, [payment_id])[0]

    def get_payments(self, sender: str, payment_ids: Iterable[UUID | str]) -> list[PaymentStatus]:
        """Like `get_payment`, with one read for each 4,096 `payment_ids`.

        A read of several ids that makes progress is continued after its timeout.
        """
        parse_account_id(sender)
        items = list(payment_ids)
        keys = [(sender.upper(), parse_payment_id(item, sender)) for item in items]
        statuses: list[PaymentStatus] = []
        for start in range(0, len(keys), MAX_GROUP_SIZE):
            group = keys[start : start + MAX_GROUP_SIZE]
            with apply_deadline(self._read_timeout_seconds if len(keys) == 1 else math.inf):
                self.get_head_height()
                statuses += run_coroutine(self._session.fetch_confirmed_payments(group))
        # A person has copied such an id, and may have named the wrong sender.
        return [
            status if status.receipt or not has_id_only_digits(item) else PaymentStatus("unknown")
            for item, status in zip(items, statuses, strict=True)
        ]

    def resolve_payment_id(self, sender: str, payment_id: UUID | str) -> UUID:
        """Return the id under which to send an order whose first id was `payment_id`.

        That is the first of this id and its successors that is not proved to have expired. Every
        process gets an id of the same sequence, of which at most one executes. Raises
        `UnavailableError` if no node proves the status of an id, since a successor may have paid.
        """
        candidate = parse_payment_id(payment_id, sender)
        parse_account_id(sender)
        registrars = [*map(self.genesis.get_registrar_account, range(self.genesis.shard_count))]
        senders = [sender.upper()]
        # An earlier attempt at an opening may have come from another registrar account.
        if senders[0] in registrars:
            if not self._may_precede_upgrade(candidate):
                registrars = [self.genesis.select_registrar(candidate)]
            senders = list(dict.fromkeys(senders + registrars))
        for _ in range(MAX_SUCCESSOR_COUNT):
            keys = [(account, candidate) for account in senders]
            statuses = self._read_at_head(partial(self._session.fetch_payments, keys))
            if any(status.state not in ("expired", "unknown") for status in statuses):
                return candidate
            _check_decided(statuses, candidate)
            candidate = derive_successor_id(candidate, self.genesis.payment_id_window_ms)
        message = f"payment id {payment_id} has too many expired successors"
        raise OutcomeUnknownError(f"{message}; continue with {candidate}")

    def get_receipt(self, transaction_id: str) -> Receipt:
        """Return the final receipt of an executed transaction, or raise `OutcomeUnknownError`."""
        return self._fetch_receipt(transaction_id)[0]

    def export_receipt(self, transaction_id: str) -> str:
        """Like `get_receipt`, as JSON with its proof, for `ProofVerifier.verify_receipt`."""
        _, response = self._fetch_receipt(transaction_id)
        return json.dumps(run_coroutine(self._session.complete_receipt(response)), indent=2)

    def iter_statement(
        self,
        account_id: str,
        from_height: int | None = None,
        *,
        to_height: int | None = None,
        from_time_ms: int | None = None,
        until_time_ms: int | None = None,
    ) -> Iterator[Json]:
        """Yield the API's statement entries, newest first.

        They connect proved balances, and two nodes must agree on them unless the client has one.
        `to_height` is inclusive and `until_time_ms` is exclusive.
        Raises `UnavailableError`, which names the heights, at a range that no node retains, or
        whose balances the client's only node does not prove.
        """
        bounds = {"from_height": from_height, "to_height": to_height}
        bounds |= {"from_time_ms": from_time_ms, "until_time_ms": until_time_ms}
        yield from self._create_statement_reader(account_id, bounds).iter_entries()

    def get_period(
        self,
        account_id: str,
        from_height: int | None = None,
        *,
        to_height: int | None = None,
        from_time_ms: int | None = None,
        until_time_ms: int | None = None,
    ) -> Period:
        """Return the proved heights and balances of a period of `iter_statement`."""
        bounds = {"from_height": from_height, "to_height": to_height}
        bounds |= {"from_time_ms": from_time_ms, "until_time_ms": until_time_ms}
        return self._create_statement_reader(account_id, bounds).get_period()

    def list_replicas(self, shard: int) -> list[int]:
        """Return the ids of the validators that a majority of up to 12 nodes lists for `shard`.

        The list has no proof, and is empty without such a majority.
        """
        return run_coroutine(self._session.fetch_replicas(shard))

    def iter_events(
        self, from_height: int | None = None, account_id: str | None = None
    ) -> Iterator[BlockEvents]:
        """Yield the events of all shards, or of `account_id`, one block at a time and without end.

        It starts at `from_height`, by default after the head, and may skip blocks without events.
        Raises `UnavailableError` if the next block is not retained or takes longer than the
        transaction timeout. After any exception, the next call continues with the same block.
        Events have no proof, so two nodes must agree on them unless the client has one.
        """
        session, shards = self._session, range(self.genesis.shard_count)
        queries: dict[int, Json] = {shard: {"shard": shard} for shard in shards}
        if account_id is not None:
            queries = {self.genesis.get_shard(account_id): {"account": account_id}}
        height = self.get_head_height() + 1 if from_height is None else max(1, from_height)
        streams = [ComparedStream(session, shard, query) for shard, query in queries.items()]
        return EventIterator(streams, height, self._transaction_timeout_seconds)

    def generate_payment_id(self) -> UUID:
        """Return a random UUIDv7 with the local time, corrected by the chain's time."""
        self._refresh_head()
        chain_ms = self.verified_timestamp_ms
        lead_ms = min(max(0, time.time_ns() // 10**6 - chain_ms), MAX_CLOCK_LEAD_MS)
        return create_payment_id(chain_ms + lead_ms)

    def choose_expiry_height(self, expiry_blocks: int = DEFAULT_EXPIRY_BLOCKS) -> int:
        """Return the height `expiry_blocks` above the head, limited by `max_expiry_blocks`."""
        self._refresh_head()
        chain_limit = max(self.genesis.max_expiry_blocks // 2, MIN_EXPIRY_BLOCKS)
        return self.verified_height + min(expiry_blocks, chain_limit)

    def prepare_attempt(
        self,
        sender: str,
        key: SigningKey,
        operation: Operation,
        expiry_blocks: int = DEFAULT_EXPIRY_BLOCKS,
        *,
        payment_id: UUID | str | None = None,
    ) -> Attempt:
        """Sign `operation` under `payment_id` or a new id, without submitting it.

        Of all attempts with one sender and id, from any process, at most one executes, and each
        gets that one's outcome. An opening comes from the registrar account that has used the id,
        or else from the one it selects. Raises `RejectedError` for a wrong key or an unusable id.
        """
        parse_account_id(sender)
        supplied_id = None if payment_id is None else parse_payment_id(payment_id, sender)
        if supplied_id and isinstance(operation, OpenAccount):
            sender = self._find_registrar(supplied_id)
        return self._sign_operation(sender, key, operation, expiry_blocks, supplied_id)

    def prepare_opening(
        self, registrar_key: SigningKey, public_key: bytes, *, payment_id: UUID | str
    ) -> Attempt:
        """Sign an opening from the registrar account that `payment_id` selects.

        That spreads accounts over the shards, and all attempts with one id open one account.
        """
        bare_id = parse_payment_id(str(payment_id).partition(".")[0])
        sender, opening = self._find_registrar(bare_id), OpenAccount(public_key)
        supplied_id = parse_payment_id(payment_id, sender)
        return self._sign_operation(
            sender, registrar_key, opening, DEFAULT_EXPIRY_BLOCKS, supplied_id
        )

    def submit_attempt(self, attempt: Attempt) -> Receipt:
        """Submit `attempt` until its final outcome is proved. Calling it again is always safe.

        Raises `RejectedError`, `NotAcceptedError` or `OutcomeUnknownError`.
        """
        submission = Submission(self._session, attempt)
        result = run_coroutine(submission.submit_until_final(self._transaction_timeout_seconds))
        if isinstance(result, BasaltError):
            raise result
        return result

    def submit_attempts(self, attempts: Sequence[Attempt]) -> list[Receipt | BasaltError]:
        """Submit up to 65,536 `attempts` of any senders, and prove the outcome of each.

        Each result is what `submit_attempt` returns or raises. They may execute in any order.
        Of several attempts at one payment, all but one have `is_repeat`.
        """
        if len(attempts) > MAX_BATCH_SIZE:
            raise ValueError(f"{len(attempts)} attempts exceed the limit of {MAX_BATCH_SIZE}")
        timeout_seconds = self._transaction_timeout_seconds
        return run_coroutine(submit_batch(self._session, list(attempts), timeout_seconds))

    @property
    def _session(self) -> Session:
        """The connections of this process. A forked child must not use those of its parent."""
        sessions, loop = self._sessions_by_loop, get_event_loop()
        if loop not in sessions:
            pool = NodePool([Node(endpoint, self._ssl_context) for endpoint in self._endpoints])
            session = Session(self.genesis, self._verifier, pool, self._read_timeout_seconds)
            sessions.setdefault(loop, session)
        return sessions[loop]

    def _compares_statements(self) -> bool:
        return len({node.api_url for node in self._session.pool.nodes}) > 1

    def _create_statement_reader(self, account_id: str, bounds: Json) -> StatementReader:
        is_compared = self._compares_statements()
        return StatementReader(self._session, self._read_at_head, account_id, bounds, is_compared)

    def _read_at_head(self, read: Callable[[], Awaitable[T]]) -> T:
        async def refresh_and_read() -> T:
            with apply_deadline(self._read_timeout_seconds):
                await self._session.refresh_head(requires_barrier=True)
                return await read()

        return run_coroutine(refresh_and_read())

    def _refresh_head(self) -> None:
        if not self._session.has_recent_head():
            run_coroutine(self._session.refresh_head(requires_barrier=False))

    def _fetch_receipt(self, transaction_id: str) -> tuple[Receipt, Json]:
        parse_transaction_id(transaction_id)
        try:
            return self._read_at_head(partial(self._session.fetch_receipt, transaction_id))
        except UnavailableError as error:
            message = f"the outcome of transaction {transaction_id} is unknown"
            raise OutcomeUnknownError(f"{message}: {error}") from error

    def _sign_operation(
        self,
        sender: str,
        key: SigningKey,
        operation: Operation,
        expiry_blocks: int,
        supplied_id: UUID | None,
    ) -> Attempt:
        if not isinstance(operation, Transfer) and not has_prime_order(operation.public_key):
            cause = find_rule_violation(self.genesis, Transaction(sender, 0, 0, operation))
            cause = cause or "public_key belongs to no secret key; it may itself be a secret key"
            raise RejectedError(f"invalid operation: {cause}")
        with apply_deadline(self._read_timeout_seconds):
            try:
                self._check_sender_key(sender, key)
                self._refresh_head()
                if supplied_id:
                    self._check_creation_time(supplied_id)
            except RejectedError:
                # A repeat gets its first outcome even after a key rotation or its window's end.
                if supplied_id is None or self._is_proved_unused(sender, supplied_id):
                    raise
            payment_id = supplied_id or self.generate_payment_id()
            if not supplied_id and isinstance(operation, OpenAccount):
                # A retry under this id must select the same registrar account.
                selector = self.genesis.get_shard(sender).to_bytes(2)
                payment_id = UUID(bytes=payment_id.bytes[:14] + selector)
            height, expiry_height = self.verified_height, self.choose_expiry_height(expiry_blocks)
        # With random expiries, processes that race for one id can usually tell which of them won.
        expiry_height -= system_random.randint(0, max(0, expiry_height - height) // 3)
        transaction = Transaction(sender, 0, expiry_height, operation, payment_id)
        return transaction.sign(self.genesis.chain_id, self.genesis.currency_codes, key, height)

    def _may_precede_upgrade(self, payment_id: UUID) -> bool:
        """Return whether release 0.2.0 may have used `payment_id`.

        Only that release sent an opening from a registrar account that its id does not select, so
        a later id needs only one shard.
        """
        if (genesis := self.genesis).version >= 3:
            return False
        self.get_head_height()
        head = self._verifier.latest_header
        age_ms = max(0, head.timestamp_ms - get_created_ms(payment_id) + MAX_PAYMENT_ID_LEAD_MS)
        # Timestamps are at least one block interval apart.
        max_age_blocks = age_ms // genesis.block_interval_ms + genesis.max_expiry_blocks + 1
        with suppress(UnavailableError):
            return head.height <= max_age_blocks or (
                self.get_block_version(head.height - max_age_blocks) < 3
            )
        return True

    def _find_registrar(self, payment_id: UUID) -> str:
        """Return the registrar account that has used `payment_id`, or else the one it selects."""
        sender = self.genesis.select_registrar(payment_id)
        if not self._may_precede_upgrade(payment_id):
            return sender
        registrars = map(self.genesis.get_registrar_account, range(self.genesis.shard_count))
        keys = [(account, payment_id) for account in dict.fromkeys([sender, *registrars])]
        statuses = self._read_at_head(partial(self._session.fetch_payments, keys))
        receipt = next(filter(None, (status.receipt for status in statuses)), None)
        if not receipt:
            _check_decided(statuses, payment_id)
        return receipt.sender if receipt else sender

    def _check_sender_key(self, sender: str, key: SigningKey) -> None:
        session, sender = self._session, sender.upper()
        if session.key_checks.is_due(sender, key.public_key):
            try:
                run_coroutine(check_sender_key(session, sender, key.public_key))
            except RejectedError:
                session.key_checks.remove_key(sender)
                raise
            session.key_checks.add_key(sender, key.public_key)

    def _check_creation_time(self, payment_id: UUID) -> None:
        if self._session.has_window_ended(payment_id):
            raise RejectedError(
                f"payment id {payment_id} is too old, and was never used; check the id, and send "
                "the order only under its successor, which may have paid it already"
            )
        earliest_ms = get_created_ms(payment_id) - MAX_PAYMENT_ID_LEAD_MS
        if self.verified_timestamp_ms < earliest_ms <= time.time_ns() // 10**6:
            # The chain's time lags during a halt, and is held after a long outage.
            try:
                self.wait_for_height(self.verified_height + 1)
            except UnavailableError:
                return
            if self.verified_timestamp_ms < earliest_ms:
                raise UnavailableError(
                    f"the chain's time is over 5 minutes before that of payment id {payment_id}; "
                    "repeat the call with this id once the chain has resumed, and check the local "
                    "clock"
                )
        if self.verified_timestamp_ms < earliest_ms:
            raise RejectedError(
                f"payment id {payment_id} has a creation time over 5 minutes after the latest "
                "block; expected a UUIDv7 or ULID from a correct clock"
            )

    def _is_proved_unused(self, sender: str, payment_id: UUID) -> bool:
        with suppress(UnavailableError):
            return self.get_payment(sender, payment_id).state in ("pending", "expired")
        return False
