"""Verified reads and at-most-once submission, with failover between nodes."""

import json
import secrets
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Any, Self, TypeVar

import httpx

from .chunks import decode_applied_transfers
from .encoding import Domain, Reader, compute_hash, encode_list
from .errors import (
    BasaltError,
    NotAcceptedError,
    OutcomeUnknownError,
    ProofError,
    RejectedError,
    UnavailableError,
)
from .genesis import Genesis
from .proofs import Account, ChunkHeader, ProofVerifier, Receipt
from .transactions import Attempt, Operation, SigningKey, Transaction, parse_account_id

T = TypeVar("T")

REQUEST_TIMEOUT_SECONDS = 5.0
MAX_RETRY_AFTER_SECONDS = 5.0
MAX_BACKOFF_SECONDS = 1.0
MAX_STALENESS_SECONDS = 1.0
MAX_RESPONSE_BYTES = 64 << 20
MAX_BATCH_SIZE = 4096
MAX_STATEMENT_ENTRIES = 1000
# For fewer attempts, separate proofs cost less than a chunk of a busy shard.
MIN_ATTEMPTS_FOR_CHUNK = 32
RESUBMISSION_BLOCKS = 4
DEFAULT_EXPIRY_BLOCKS = 48
# A random distance above the used nonces keeps processes that share an account from colliding.
MAX_NONCE_DISTANCE = 1 << 24
MAX_RANGES_FOR_DISTANCE = 512


class _ProblemError(Exception):
    """A node's unverified error response."""

    def __init__(self, problem: dict[str, Any]) -> None:
        super().__init__(f"{problem['code']}: {problem['detail']}")
        self.problem = problem
        self.retry_after_seconds = min(
            MAX_RETRY_AFTER_SECONDS, problem.get("retry_after_ms", 0) / 1000
        )


# The built-in errors result from JSON of an unexpected shape.
_SHAPE_ERRORS = (
    ArithmeticError,
    AttributeError,
    LookupError,
    RecursionError,
    TypeError,
    ValueError,
)
_NODE_ERRORS = (_ProblemError, ProofError, UnavailableError, httpx.HTTPError, *_SHAPE_ERRORS)


def _encode_signed(attempt: Attempt) -> bytes:
    return bytes.fromhex(attempt.transaction_hex + attempt.signature_hex)


class Client:
    """A thread-safe client that trusts no single node."""

    def __init__(
        self,
        genesis: Genesis,
        api_urls: Sequence[str],
        *,
        read_timeout_seconds: float = 15,
        transaction_timeout_seconds: float = 120,
        http_client: httpx.Client | None = None,
    ) -> None:
        if isinstance(api_urls, str) or not api_urls:
            raise ValueError("api_urls must be a non-empty list")
        self.genesis = genesis
        self.verified_height = 0
        self._api_urls = [url.rstrip("/") for url in api_urls]
        self._read_timeout_seconds = read_timeout_seconds
        self._transaction_timeout_seconds = transaction_timeout_seconds
        self._http_client = http_client or httpx.Client(trust_env=False, limits=httpx.Limits())
        self._verifier = ProofVerifier(genesis)
        self._node_index = 0
        self._head_expires_at = 0.0
        self._next_nonces: dict[tuple[str, bytes], int] = {}
        self._height_lock, self._head_lock, self._nonce_lock = (threading.Lock() for _ in range(3))

    @classmethod
    def from_network_file(cls, path: str | Path) -> Self:
        """Create a client of the nodes and the genesis that a `network.json` names."""
        network = json.loads(Path(path).read_bytes())
        api_urls = [node["api_url"] for node in network["nodes"]]
        secrets.SystemRandom().shuffle(api_urls)
        return cls(Genesis.from_file(Path(path).parent / network["genesis"]), api_urls)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self._http_client.close()

    def get_head_height(self) -> int:
        """Return the finalized height according to two nodes, or one if no other answers."""
        with self._head_lock:
            if time.monotonic() >= self._head_expires_at:
                first_url = self._call_any(self._fetch_head, self._read_timeout_seconds)
                other_urls = [url for url in self._api_urls if url != first_url]
                secrets.SystemRandom().shuffle(other_urls)
                deadline = time.monotonic() + self._read_timeout_seconds
                while other_urls and time.monotonic() < deadline:
                    with suppress(*_NODE_ERRORS):
                        self._fetch_head(other_urls.pop())
                        break
                self._head_expires_at = time.monotonic() + MAX_STALENESS_SECONDS
        return self.verified_height

    def get_account(self, account_id: str, height: int | None = None) -> Account | None:
        """Return the proved account, now or at a retained `height`; None if it is not opened."""
        parse_account_id(account_id)
        min_height = self.get_head_height()
        query = {"min_height": min_height} if height is None else {"height": height}

        def fetch_account(api_url: str) -> Account | None:
            try:
                body = self._fetch_body(f"{api_url}/v1/accounts/{account_id}", proof=True, **query)
                account = self._verifier.verify_account(account_id, json.loads(body)["proof"])
                proved_height = account.height
            except _ProblemError as error:
                if error.problem["code"] != "account_not_found":
                    raise
                account, proof = None, error.problem["proof"]
                proved_height = self._verifier.verify_unopened_account(account_id, proof)
            if height not in (None, proved_height):
                raise ProofError(f"height is {proved_height}, expected {height}")
            self._accept_height(proved_height, height or min_height)
            return account

        return self._call_any(fetch_account, self._read_timeout_seconds)

    def iter_statement(self, account_id: str, from_height: int) -> Iterator[dict[str, Any]]:
        """Yield the API's statement entries since `from_height`, newest first. They have no proof.

        Raises `UnavailableError` if no node retains all of those heights.
        """
        parse_account_id(account_id)
        query: dict[str, Any] = {"from_height": from_height, "min_height": self.get_head_height()}

        def fetch_page(api_url: str) -> tuple[list[dict[str, Any]], str | None]:
            url = f"{api_url}/v1/accounts/{account_id}/statement"
            body = self._fetch_body(url, order="descending", limit=MAX_STATEMENT_ENTRIES, **query)
            page = json.loads(body)
            return page["entries"], page.get("next_cursor")

        while True:
            entries, query["cursor"] = self._call_any(fetch_page, self._read_timeout_seconds)
            yield from entries
            if query["cursor"] is None:
                return

    def choose_expiry_height(self, expiry_blocks: int = DEFAULT_EXPIRY_BLOCKS) -> int:
        """Return the height `expiry_blocks` above the head, limited by `max_expiry_blocks`."""
        return self.get_head_height() + min(expiry_blocks, self.genesis.max_expiry_blocks // 2)

    def prepare_attempt(
        self,
        sender: str,
        key: SigningKey,
        operation: Operation,
        expiry_blocks: int = DEFAULT_EXPIRY_BLOCKS,
    ) -> Attempt:
        """Sign `operation` with an unused nonce, without submitting it."""
        height = self.get_head_height()
        expiry_height = self.choose_expiry_height(expiry_blocks)
        transaction = Transaction(
            sender, self._allocate_nonce(sender, key), expiry_height, operation
        )
        return transaction.sign(self.genesis.chain_id, self.genesis.currency_codes, key, height)

    def submit_attempt(self, attempt: Attempt) -> Receipt:
        """Submit `attempt` until its final outcome is proved. Calling it again is always safe.

        Raises `RejectedError`, `NotAcceptedError` or `OutcomeUnknownError`.
        """
        try:
            receipt = self._call_any(
                lambda url: self._submit_to_node(url, attempt), self._transaction_timeout_seconds
            )
        except UnavailableError as error:
            raise OutcomeUnknownError(f"transaction {attempt.id}: {error}") from error
        if receipt.state == "declined":
            raise RejectedError(receipt.decline_reason)
        return receipt

    def submit_attempts(self, attempts: Sequence[Attempt]) -> list[Receipt | BasaltError]:
        """Submit up to 4,096 `attempts` in one request, and prove the outcome of each.

        Each result is what `submit_attempt` returns or raises. After one `OutcomeUnknownError`,
        the remaining attempts get that error without a further wait.
        """
        if len(attempts) > MAX_BATCH_SIZE:
            raise ValueError(f"{len(attempts)} attempts exceed the limit of {MAX_BATCH_SIZE}")
        results: list[Receipt | BasaltError] = []
        resubmission_seconds = RESUBMISSION_BLOCKS * self.genesis.block_interval_ms / 1000
        resubmit_at = time.monotonic()
        # Transfers with one debit chunk and destination shard are credited together.
        batch_ids: dict[str, tuple[bytes, int]] = {}
        batch_receipts: dict[tuple[bytes, int], Receipt] = {}
        for index, attempt in enumerate(attempts):
            batch_id = batch_ids.get(attempt.transaction_hex)
            receipt = batch_receipts.get(batch_id) if batch_id else None
            if receipt:
                results.append(replace(receipt, id=attempt.id))
                continue
            if time.monotonic() >= resubmit_at:
                self._post_batch(attempts[index:])
                resubmit_at = time.monotonic() + resubmission_seconds
            try:
                results.append(receipt := self.submit_attempt(attempt))
            except (RejectedError, NotAcceptedError) as error:
                results.append(error)
            except OutcomeUnknownError as error:
                return results + [
                    OutcomeUnknownError(f"transaction {unresolved.id}: {error.__cause__}")
                    for unresolved in attempts[index:]
                ]
            if receipt and receipt.state == "credited":
                is_new_chunk = attempt.transaction_hex not in batch_ids
                if is_new_chunk and len(attempts) - index >= MIN_ATTEMPTS_FOR_CHUNK:
                    batch_ids |= self._fetch_batch_ids(attempt.sender, receipt)
                if batch_id := batch_ids.get(attempt.transaction_hex):
                    batch_receipts[batch_id] = receipt
        return results

    def _fetch_batch_ids(self, sender: str, receipt: Receipt) -> dict[str, tuple[bytes, int]]:
        """Map each transfer debited with `receipt` to the chunk hash and its destination shard."""
        shard_count, chunk_hash = self.genesis.shard_count, receipt.debit_chunk_hash
        shard, pointer = parse_account_id(sender) % shard_count, (receipt.debit_height, chunk_hash)
        try:
            _, body = self._fetch_chunk(shard, pointer, timeout_seconds=0)
        except UnavailableError:
            return {}  # Each attempt then gets its own proof.
        recipients = decode_applied_transfers(body).items()
        return {encoded.hex(): (chunk_hash, to % shard_count) for encoded, to in recipients}

    def _post_batch(self, attempts: Sequence[Attempt]) -> None:
        """Queue `attempts` on one node. The reply has no proof, so it is ignored."""
        body = self.genesis.chain_id + encode_list(list(map(_encode_signed, attempts)))
        with suppress(UnavailableError):
            min_height = self.get_head_height()
            self._call_any(
                lambda url: self._fetch_body(
                    f"{url}/v1/transactions/batch", body, min_height=min_height
                ),
                self._read_timeout_seconds,
            )

    def _allocate_nonce(self, sender: str, key: SigningKey) -> int:
        with self._nonce_lock:
            nonce = self._next_nonces.get((sender, key.public_key))
            if nonce is None:
                account = self.get_account(sender)
                if account is None or account.public_key != key.public_key:
                    raise RejectedError(f"account {sender} is not opened or has another key")
                nonce = account.used_nonces[-1].stop
                if len(account.used_nonces) < MAX_RANGES_FOR_DISTANCE:
                    nonce += secrets.randbelow(MAX_NONCE_DISTANCE)
            self._next_nonces[sender, key.public_key] = nonce + 1
            return nonce

    def _submit_to_node(self, api_url: str, attempt: Attempt) -> Receipt:
        try:
            body = self._fetch_body(
                f"{api_url}/v1/transactions",
                self.genesis.chain_id + _encode_signed(attempt),
                min_height=max(self.verified_height, attempt.created_after),
                wait="credit",
                timeout_ms=RESUBMISSION_BLOCKS * self.genesis.block_interval_ms,
                proof=True,
            )
            response = json.loads(body)
            if "proof" not in response:
                raise UnavailableError(f"the state is {response['state']!r}")
            receipt = self._verifier.verify_transaction(attempt.id, response["proof"])
            self._accept_height(receipt.debit_height, attempt.created_after + 1)
        except _NODE_ERRORS as error:
            if self._prove_never_executes(attempt):
                raise NotAcceptedError(f"transaction {attempt.id} can never execute") from error
            raise
        if receipt.state == "debited":
            raise UnavailableError("the debit is final, but the credit is not yet")
        self._accept_height(receipt.credit_height or 0, 0)
        return receipt

    def _prove_never_executes(self, attempt: Attempt) -> bool:
        account = self.get_account(attempt.sender)
        if account is None:
            return False
        if not any(attempt.nonce in nonces for nonces in account.used_nonces):
            return account.height >= attempt.expiry_height
        # The nonce is gone, so the transaction is either in a chunk already or never will be.
        with self._nonce_lock:
            counter_key = (attempt.sender, account.public_key)
            if any(self._next_nonces.get(counter_key, 0) in used for used in account.used_nonces):
                self._next_nonces.pop(counter_key, None)
        if account.height > attempt.expiry_height + self.genesis.max_expiry_blocks:
            account = self.get_account(attempt.sender, attempt.expiry_height) or account
        shard = parse_account_id(attempt.sender) % self.genesis.shard_count
        pointer = account.shard_summary.last_chunk
        while pointer[0] > attempt.created_after:
            pointer, body = self._fetch_chunk(shard, pointer, self._read_timeout_seconds)
            # A body contains the encoding of each of its transactions.
            if bytes.fromhex(attempt.transaction_hex) in body:
                return False
        return True

    def _fetch_chunk(
        self, shard: int, pointer: tuple[int, bytes], timeout_seconds: float
    ) -> tuple[tuple[int, bytes], bytes]:
        """Return the pointer to the previous chunk, and the verified body."""

        def fetch_from_node(api_url: str) -> tuple[tuple[int, bytes], bytes]:
            url = f"{api_url}/v1/shards/{shard}/chunks/{pointer[0]}"
            reader = Reader(self._fetch_body(url, None, "application/octet-stream"))
            header = ChunkHeader.from_reader(reader, pointer)
            body = reader.data[reader.offset :]
            if compute_hash(Domain.CHUNK_BODY, body) != header.body_hash:
                raise ProofError("the chunk body does not match its header")
            return header.previous, body

        return self._call_any(fetch_from_node, timeout_seconds)

    def _fetch_head(self, api_url: str) -> str:
        min_height = self.verified_height
        # The first read has no min_height, so that the node uses a read barrier.
        query = {"min_height": min_height} if min_height else {}
        head = json.loads(self._fetch_body(f"{api_url}/v1/head", **query))
        self._accept_height(self._verifier.verify_header(head), min_height)
        return api_url

    def _accept_height(self, proved_height: int, min_height: int) -> None:
        if proved_height < min_height:
            raise ProofError(f"height {proved_height} is below min_height {min_height}")
        with self._height_lock:
            self.verified_height = max(self.verified_height, proved_height)

    def _fetch_body(
        self,
        url: str,
        content: bytes | None = None,
        accept: str = "application/json",
        /,
        **query: Any,
    ) -> bytes:
        with self._http_client.stream(
            "GET" if content is None else "POST",
            url,
            params=query,
            content=content,
            headers={"Accept": accept, "Content-Type": "application/octet-stream"},
            timeout=REQUEST_TIMEOUT_SECONDS + query.get("timeout_ms", 0) / 1000,
        ) as response:
            body = bytearray()
            for part in response.iter_bytes():
                body += part
                if len(body) > MAX_RESPONSE_BYTES:
                    raise ProofError(f"the response exceeds {MAX_RESPONSE_BYTES} bytes")
        if not response.is_success:
            raise _ProblemError(json.loads(body))
        return bytes(body)

    def _call_any(self, request: Callable[[str], T], timeout_seconds: float) -> T:
        """Call `request` with one API URL after another until it succeeds or times out."""
        deadline, backoff_seconds = time.monotonic() + timeout_seconds, 0.005
        node_index = self._node_index
        while True:
            try:
                return request(self._api_urls[node_index])
            except _NODE_ERRORS as error:
                delay_seconds = backoff_seconds
                if isinstance(error, _ProblemError):
                    delay_seconds = max(delay_seconds, error.retry_after_seconds)
                if time.monotonic() + delay_seconds > deadline:
                    raise UnavailableError(f"{self._api_urls[node_index]}: {error!r}") from error
            time.sleep(delay_seconds)
            backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)
            self._node_index = node_index = (node_index + 1) % len(self._api_urls)
