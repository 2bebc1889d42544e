"""Submission of one attempt until its outcome is proved. No refusal by a node ends it."""

import asyncio
from contextlib import suppress
from dataclasses import replace
from time import monotonic

from .errors import (
    BasaltError,
    NotAcceptedError,
    OutcomeUnknownError,
    PaymentConflictError,
    ProofError,
    RejectedError,
    UnavailableError,
)
from .node import Node, NodeError
from .node_pool import apply_deadline
from .nonce_attempts import prove_never_executes
from .receipts import PaymentStatus, Receipt
from .sender import find_rule_violation, has_wrong_signature
from .session import Session
from .transactions import (
    Attempt,
    RotateKey,
    Transaction,
    format_transaction_id,
    parse_transaction_id,
)

Result = Receipt | BasaltError

# A transaction that is not final after this many block intervals goes to another node.
RESUBMISSION_BLOCKS = 4


class Submission:
    """One attempt, and what proofs imply for it."""

    def __init__(self, session: Session, attempt: Attempt) -> None:
        self._session, self.attempt, self.payment_id = session, attempt, attempt.payment_id
        self.sender = attempt.sender.upper()
        self.signed_bytes = bytes.fromhex(attempt.transaction_hex + attempt.signature_hex)
        self.last_error: NodeError | None = None
        self._is_key_suspect = False

    def record_error(self, error: NodeError | None) -> None:
        """Keep a node's latest answer. A refused key stays the suspected cause after the expiry."""
        self.last_error = error
        if error and error.code in ("invalid_signature", "unknown_sender"):
            self._is_key_suspect = True
            self._session.key_checks.remove_key(self.sender)

    async def submit_until_final(self, timeout_seconds: float) -> Result:
        session, interval = self._session, self._session.block_interval_seconds
        shard = session.genesis.get_shard(self.sender)
        with apply_deadline(timeout_seconds) as deadline:
            while True:
                try:
                    return await session.pool.call_any(
                        self._resolve_on_node,
                        timeout_seconds,
                        shard,
                        RESUBMISSION_BLOCKS * interval,
                    )
                except UnavailableError as error:
                    # A refusal is no proof, so the outcome remains open until the expiry.
                    if error.code is None or monotonic() + interval >= deadline:
                        return self.build_unknown(error)
                await asyncio.sleep(interval)

    def build_unknown(self, cause: object) -> OutcomeUnknownError:
        return OutcomeUnknownError(
            f"the outcome of transaction {self.attempt.id} is unknown: {cause}"
        )

    async def interpret_status(self, status: PaymentStatus) -> Result | None:
        """Return the attempt's result, if the `status` of its payment id determines one."""
        if status.receipt:
            return self._interpret_receipt(status.receipt)
        if status.state == "unknown":
            # Replicas keep every id of the current window, so a later request can succeed.
            is_pruned = self.payment_id and self._session.has_window_ended(self.payment_id)
            return self.build_unknown("no node retains its history") if is_pruned else None
        if status.state == "expired" or status.height >= self.attempt.expiry_height:
            return await self._explain_expiry()
        return self._confirm_invalidity()

    async def _resolve_on_node(self, node: Node) -> Result:
        try:
            return await self._submit_to_node(node)
        except NodeError as error:
            self.record_error(error)
            # A read that fails here must not replace the node's error or delay the next node.
            with suppress(UnavailableError):
                if error.code and (result := await self._find_result(error)):
                    return result
            raise

    async def _submit_to_node(self, node: Node) -> Result:
        session, attempt = self._session, self.attempt
        timeout_ms = RESUBMISSION_BLOCKS * session.genesis.block_interval_ms
        response = await node.fetch_json(
            "transactions",
            session.genesis.chain_id + self.signed_bytes,
            min_height=max(session.min_height, attempt.created_after),
            wait="credit",
            timeout_ms=timeout_ms,
            proof=True,
        )
        if "proof" in response:
            first_id = format_transaction_id(*parse_transaction_id(response["id"]))
            transaction_id = first_id if self.payment_id else attempt.id
            receipt = await session.verify_response(
                node, lambda: session.verifier.verify_transaction(transaction_id, response["proof"])
            )
            if (receipt.sender, receipt.payment_id) != (self.sender, self.payment_id):
                raise ProofError("the proof is that of another payment")
            if not self.payment_id and receipt.debit_height <= attempt.created_after:
                detail = "the proof is that of an earlier transaction"
                raise NodeError.from_problem({"code": "nonce_used", "detail": detail})
            if result := self._interpret_receipt(receipt):
                return result
        state, detail = response["state"], f"no final outcome is proved after {timeout_ms} ms"
        raise NodeError.from_problem(
            {"code": state, "detail": detail, "retryable": state != "expired"}
        )

    async def _find_result(self, error: NodeError) -> Result | None:
        session, attempt = self._session, self.attempt
        is_expired = await session.refresh_head(requires_barrier=False) >= attempt.expiry_height
        if error.is_temporary and not is_expired:
            return None
        if self.payment_id:
            [status] = await session.fetch_payments([(self.sender, self.payment_id)])
            return await self.interpret_status(status)
        try:
            if await prove_never_executes(session, attempt):
                return await self._explain_expiry()
        except UnavailableError as read_error:
            if read_error.code == error.code == "not_retained" and not read_error.is_temporary:
                return self.build_unknown(read_error)
        return self._confirm_invalidity()

    def _interpret_receipt(self, receipt: Receipt) -> Result | None:
        if receipt.id != self.attempt.id or receipt.debit_height <= self.attempt.created_after:
            receipt = replace(receipt, is_repeat=True)
            if receipt.operation != self._decode_transaction().operation:
                message = f"payment id {self.payment_id} conflicts with transaction {receipt.id}"
                return PaymentConflictError(f"{message}, which has other terms", receipt)
        if isinstance(receipt.operation, RotateKey):
            self._session.key_checks.remove_key(self.sender)
        if receipt.decline_reason:
            return RejectedError(receipt.decline_reason, receipt)
        return None if receipt.state == "debited" else receipt

    def _confirm_invalidity(self) -> RejectedError | None:
        """Check a node's claim that the attempt is invalid. It is too slow for every attempt."""
        if not self.last_error or self.last_error.code != "invalid_transaction":
            return None
        violation = find_rule_violation(self._session.genesis, self._decode_transaction())
        return RejectedError(f"invalid operation: {violation}") if violation else None

    async def _explain_expiry(self) -> BasaltError:
        message = f"transaction {self.attempt.id} can never execute"
        if self._is_key_suspect and await has_wrong_signature(self._session, self.attempt):
            return RejectedError(f"account {self.sender} is not opened or has another key")
        if self.last_error is None:
            return NotAcceptedError(message)
        return NotAcceptedError(f"{message}; last node response: {self.last_error}")

    def _decode_transaction(self) -> Transaction:
        encoded = bytes.fromhex(self.attempt.transaction_hex)
        return Transaction.decode(encoded, self._session.genesis.currency_codes)
