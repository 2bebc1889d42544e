"""Proofs of accounts and payments. Results are decoded from the proved bytes alone."""

import json
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from typing import Any

from .commits import split_finalized_header
from .encoding import Domain, Json, Reader, compute_hash, compute_padded_hash, verify_path
from .errors import SHAPE_ERRORS, ProofError
from .headers import ChunkHeader, HeaderVerifier, ShardSummary
from .payment_ids import get_created_ms
from .payment_set import PaymentKey
from .receipts import ExecutedState, PaymentStatus, Receipt
from .transactions import (
    Transaction,
    Transfer,
    format_account_id,
    format_operation,
    format_transaction_id,
    parse_account_id,
)

# The current payment set, and four past ones.
MAX_ABSENCES_PER_SHARD = 5
# The fields of a saved receipt besides those of `Receipt`.
RECEIPT_FIELDS = ("from", "height", "proof", "epoch_proofs", "descendants")
# The fields of each object within a receipt's proof.
PROOF_FIELDS = {
    "proof": {"debit", "credit", "transaction", "outcome", "index", "path"},
    "debit": {"shard", "chunk_header"},
    "credit": {"shard", "chunk_header"},
    "shard": {"header", "commit", "summary", "path"},
}
# A receipt must state each of these that its outcome has.
OUTCOME_FIELDS = ("state", "decline_reason", "opened_account")
MAX_HEIGHT = (1 << 64) - 1
NONCE_MODULUS = 1 << 32
DECLINE_REASONS = ("insufficient_funds", "unknown_recipient", "shard_full")


@dataclass(frozen=True)
class Account:
    """An account as of the finalized block at `height`. Balances are in minor units."""

    height: int
    public_key: bytes
    balances: dict[str, int]
    used_nonces: list[range]
    shard_summary: ShardSummary
    nonce_floor: int
    """No lower nonce is usable after `height`, because it is used or its gap has closed."""

    def find_usable_nonce(self, residue: int) -> int:
        """Return the lowest nonce that is usable after `height` and is `residue` modulo 2^32.

        An operation executes at most once if every process signs it with this nonce, and only
        after checking that it has not executed through `height`.
        """
        nonce = self.nonce_floor + (residue - self.nonce_floor) % NONCE_MODULUS
        for nonces in self.used_nonces:
            while nonce in nonces:
                nonce += NONCE_MODULUS
        return nonce


def _get_position(header: ChunkHeader) -> tuple[int, int]:
    return header.shard, header.height


def _build_receipt_object(pairs: list[tuple[str, Any]]) -> Json:
    """Refuse a repeated key, whose value depends on the parser, and additions to a proof."""
    fields: Json = {}
    for name, value in pairs:
        if name in fields:
            raise ProofError(f"the receipt repeats the field {name!r}")
        if name in PROOF_FIELDS and value and (names := value.keys() - PROOF_FIELDS[name]):
            raise ProofError(f"the proof does not support the field {min(names)!r}")
        fields[name] = value
    return fields


def build_receipt_document(receipt: Receipt, response: Json) -> Json:
    """Return the saved form of the verified `response`, without a node's additions or omissions."""
    document = {
        "id": receipt.id,
        "payment_id": receipt.payment_id and str(receipt.payment_id),
        "height": min(int(response["height"]), MAX_HEIGHT),
        **{
            name: getattr(receipt, name)
            for name in (*OUTCOME_FIELDS, "debit_height", "credit_height")
        },
        "timestamp_ms": response.get("timestamp_ms") and receipt.timestamp_ms,
        "operation": format_operation(receipt.operation),
        "proof": _copy_proof_field("proof", response["proof"]),
    }
    return {name: value for name, value in document.items() if value is not None}


def _copy_proof_field(name: str, value: Any) -> Json | list[str] | int | str:
    """Return the canonical form of a field of a verified proof."""
    if name in PROOF_FIELDS:
        return {
            key: _copy_proof_field(key, value[key]) for key in value if key in PROOF_FIELDS[name]
        }
    if name == "path":
        return [bytes.fromhex(item).hex() for item in value]
    return int(value) if name == "index" else bytes.fromhex(value).hex()


class ProofVerifier(HeaderVerifier):
    """Checks the `proof` fields of API responses against a genesis. It uses no network."""

    def verify_account(self, account_id: str, proof: Json) -> Account:
        index, shard = divmod(parse_account_id(account_id), self._genesis.shard_count)
        summary = self.verify_shard(shard, proof["shard"])
        reader = Reader(bytes.fromhex(proof["account"]))
        public_key, used_nonces = reader.read_bytes(32), [range(reader.read_varint())]
        nonce_floor, gap_height = used_nonces[0].stop, 0
        for _ in range(reader.read_varint()):
            start = used_nonces[-1].stop + reader.read_varint()
            used_nonces.append(range(start, start + reader.read_varint()))
            gap_height += reader.read_varint()
            if gap_height + self._genesis.max_expiry_blocks <= summary.block.height:
                nonce_floor = used_nonces[-1].stop
        authority, encoded_balances = reader.data[: reader.offset], reader.data[reader.offset :]
        amounts = reader.read_varints()
        reader.check_end()
        authority_hash = compute_padded_hash(Domain.ACCOUNT_AUTHORITY, authority)
        leaf = compute_padded_hash(Domain.ACCOUNT_LEAF, authority_hash + encoded_balances)
        verify_path(summary.state_root, summary.account_count, {index: leaf}, proof["path"])
        balances = self._genesis.decode_balances(account_id, summary.block.height, amounts)
        return Account(
            summary.block.height, public_key, balances, used_nonces, summary, nonce_floor
        )

    def verify_unopened_account(self, account_id: str, proof: Json) -> int:
        """Return the height at which `proof` shows that the account does not exist."""
        index, shard = divmod(parse_account_id(account_id), self._genesis.shard_count)
        summary = self.verify_shard(shard, proof)
        if index < summary.account_count:
            raise ProofError(f"account {account_id} exists at height {summary.block.height}")
        return summary.block.height

    def verify_transaction(self, transaction_id: str, proof: Json) -> Receipt:
        """Return the proved terms and outcome of the transaction."""
        credits = self._verify_credits([proof["credit"]] if "credit" in proof else [])
        [receipt] = self._verify_outcomes(proof["debit"], [proof], proof["path"], credits)
        if transaction_id.lower() not in (receipt.id, receipt.id[:-8]):
            raise ProofError(f"the proof is not about transaction {transaction_id}")
        if credits and isinstance(transfer := receipt.operation, Transfer):
            get_shard = self._genesis.get_shard
            if get_shard(transfer.to) not in (get_shard(receipt.sender), credits[0].shard):
                raise ProofError(f"the credit is of shard {credits[0].shard}, not the recipient's")
        return replace(receipt, id=transaction_id.lower())

    def verify_receipt(self, text: str | bytes) -> Receipt:
        """Return the proved terms and outcome of a saved receipt, which must state no others."""
        try:
            document = json.loads(text, object_pairs_hook=_build_receipt_object)
            verifier = self
            if "epoch_proofs" in document or self.epoch_proofs:
                # A receipt must not teach this verifier an epoch or a link.
                verifier = self.copy_verifier()
            for proof in document.get("epoch_proofs", ()):
                verifier.add_epoch(proof)
            if not document.get("descendants"):
                for side in {"debit", "credit"}.intersection(document["proof"]):
                    verifier._link_legacy_header(document["proof"][side]["shard"])
            for descendant in document.get("descendants", ()):
                verifier.verify_descendant(*split_finalized_header(descendant))
            receipt = verifier.verify_status(document)
            if names := document.keys() - ({*vars(receipt), *RECEIPT_FIELDS} - {"is_repeat"}):
                raise ProofError(f"the proof does not support the field {min(names)!r}")
            for name in OUTCOME_FIELDS:
                if (proved := getattr(receipt, name)) != document.get(name):
                    raise ProofError(f"{name} is missing, but the proof has {proved!r}")
            return receipt
        except SHAPE_ERRORS as error:
            raise ProofError(f"the receipt is malformed or has no proof: {error}") from error

    def verify_status(self, document: Json) -> Receipt:
        """Return the proved terms and outcome of a node's response, which must state no others."""
        receipt = self.verify_transaction(document["id"], document["proof"])
        proved_fields = {
            **vars(receipt),
            "id": document["id"],
            "from": receipt.sender,
            "operation": format_operation(receipt.operation),
            "payment_id": receipt.payment_id and str(receipt.payment_id),
        }
        del proved_fields["is_repeat"]
        for name, proved in proved_fields.items():
            if document.get(name) not in (None, proved):
                raise ProofError(f"{name} is {document[name]!r}, but the proof has {proved!r}")
        # The height of the answer has no proof, but a status holds at every height from its own on.
        if document["height"] < (min_height := receipt.credit_height or receipt.debit_height):
            raise ProofError(f"height is {document['height']}, but the proof has {min_height}")
        return receipt

    def verify_payments(self, keys: Sequence[PaymentKey], response: Json) -> list[PaymentStatus]:
        """Return the status of each of `keys` that a response of `/v1/payments/status` proves."""
        proof = response["proof"]
        credits = self._verify_credits(proof["credits"])
        statuses = {
            (receipt.sender, receipt.payment_id): PaymentStatus(
                receipt.state, receipt.credit_height or receipt.debit_height, receipt
            )
            for item in proof["chunks"]
            for receipt in self._verify_outcomes(
                item["chunk"], item["leaves"], item["path"], credits
            )
        }
        for absence in proof["absences"][: MAX_ABSENCES_PER_SHARD * self._genesis.shard_count]:
            for key, status in self._verify_absence(keys, absence, response.get("height", 0)):
                statuses.setdefault(key, status)
        return [statuses.get(key) or PaymentStatus("unknown") for key in keys]

    def _verify_absence(
        self, keys: Sequence[PaymentKey], proof: Json, response_height: int
    ) -> Iterator[tuple[PaymentKey, PaymentStatus]]:
        summary = self.verify_shard(proof["shard_id"], proof["shard"])
        keys = [key for key in keys if self._genesis.get_shard(key[0]) == proof["shard_id"]]
        heights = summary.payments.find_heights(keys, bytes.fromhex(proof["records"]))
        for key, height in zip(keys, heights, strict=True):
            is_final = self._genesis.has_window_ended(key[1], summary.block.timestamp_ms)
            if summary.block.height < response_height and (height is not None or not is_final):
                continue  # A past set proves only expiry.
            if height is not None:
                # An id that was used by the response's height needs the proof of its outcome.
                if height > response_height:
                    yield key, PaymentStatus("pending", height - 1)
            elif get_created_ms(key[1]) >= summary.payments.pruned_before_ms:
                yield key, PaymentStatus("expired" if is_final else "pending", summary.block.height)

    def _verify_credits(self, proofs: list[Json]) -> list[ChunkHeader]:
        """Return the chunk headers of `proofs`, sorted by shard and height."""
        return sorted((self._verify_chunk(proof)[0] for proof in proofs), key=_get_position)

    def _verify_outcomes(
        self, chunk_proof: Json, leaves: list[Json], path: list[str], credits: list[ChunkHeader]
    ) -> list[Receipt]:
        genesis, (chunk, block) = self._genesis, self._verify_chunk(chunk_proof)
        executions = {}
        for leaf in leaves:
            encoded = bytes.fromhex(leaf["transaction"])
            digest = compute_hash(Domain.TRANSACTION, genesis.chain_id + encoded)
            executions[leaf["index"]] = (encoded, digest, bytes.fromhex(leaf["outcome"]))
        hashes = {
            index: compute_hash(Domain.OUTCOME, digest + outcome)
            for index, (_, digest, outcome) in executions.items()
        }
        verify_path(chunk.outcomes_root, chunk.transaction_count, hashes, path)

        def find_credit_height(transfer: Transfer) -> int | None:
            destination = genesis.get_shard(transfer.to)
            if destination == chunk.shard:
                return chunk.height
            key = (parse_account_id(transfer.to), genesis.currency_codes.index(transfer.currency))
            start = bisect_left(credits, (destination, chunk.height), key=_get_position)
            end = bisect_left(credits, (destination + 1, 0), key=_get_position)
            headers = (credits[index] for index in range(start, end))
            return next((item.height for item in headers if item.covers_credit(chunk, key)), None)

        def decode_receipt(encoded: bytes, digest: bytes, outcome: bytes) -> Receipt:
            transaction = Transaction.decode(encoded, genesis.currency_codes)
            sender, operation = parse_account_id(transaction.sender), transaction.operation
            state: ExecutedState = "applied"
            credit_height = decline_reason = opened_account = None
            if outcome[0] == 2:
                state, decline_reason = "declined", DECLINE_REASONS[outcome[1]]
            elif outcome[0] == 1:
                opened_account = format_account_id(Reader(outcome[1:]).read_varint())
            elif isinstance(operation, Transfer):
                credit_height = find_credit_height(operation)
                state = "credited" if credit_height else "debited"
            return Receipt(
                id=format_transaction_id(transaction.expiry_height, sender, digest),
                state=state,
                debit_height=chunk.height,
                sender=transaction.sender,
                operation=operation,
                payment_id=transaction.payment_id,
                timestamp_ms=block.timestamp_ms if block.height == chunk.height else None,
                credit_height=credit_height,
                decline_reason=decline_reason,
                opened_account=opened_account,
            )

        return [decode_receipt(*execution) for execution in executions.values()]
