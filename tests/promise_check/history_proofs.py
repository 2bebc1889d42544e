"""Proofs of an account's history and of a time's blocks, as specified by docs/proofs.md."""

from collections import Counter
from dataclasses import dataclass

from ledger_format import (
    BlockHeader,
    Credit,
    Decoder,
    Json,
    ProofError,
    ProofVerifier,
    compute_hash,
    compute_root,
    encode_list,
    encode_varint,
    parse_account_id,
    read_account,
    read_inbox,
    read_payment_set,
    require_equal,
)

# The order of the events of one height.
APPLIED_CREDIT, TRANSACTION, COUNTED_CREDIT = range(3)
MAX_DELAY_BLOCKS = 2


@dataclass(frozen=True)
class Transaction:
    hash: bytes
    sender: int
    operation_tag: int
    recipient: int | None = None
    currency: int = 0
    amount: int = 0


@dataclass(frozen=True)
class Event:
    height: int
    position: tuple[int, ...]
    kind: str
    transaction_hash: bytes
    currency: int = 0
    balance_change: int = 0


@dataclass(frozen=True)
class Entry:
    height: int
    execution_height: int
    records_root: bytes
    watermark: int


@dataclass(frozen=True)
class Record:
    entry: Entry
    previous_height: int
    stored_balances: list[int]


@dataclass(frozen=True)
class AccountPage:
    anchor_height: int
    from_height: int
    to_height: int
    events: list[Event]
    closing_balances: Counter[str]


def read_header_proof(decoder: Decoder) -> Json:
    def read_header() -> None:
        decoder.read_bytes(6)  # Version and epoch.
        decoder.read_varint()  # Height.
        decoder.read_bytes(40)  # Parent hash and timestamp.
        decoder.read_varint()  # Proposer.
        decoder.read_bytes(5 * 32)

    def read_commit() -> None:
        decoder.read_varint()  # Round.
        decoder.read_bytes(decoder.read_u32() + 48)

    return {
        "header": decoder.capture_bytes(read_header).hex(),
        "commit": decoder.capture_bytes(read_commit).hex(),
    }


def read_anchor(decoder: Decoder) -> Json:
    def read_summary() -> None:
        decoder.read_bytes(32)  # State root.
        flags = decoder.read_u32() >> 30
        decoder.read_varint()  # Chunk height.
        decoder.read_bytes(32)  # Chunk hash.
        if flags & 2:
            read_payment_set(decoder)
        if flags & 1:
            decoder.read_varint()  # Hold count.

    proof = read_header_proof(decoder)
    proof |= {"summary": decoder.capture_bytes(read_summary).hex(), "path": decoder.read_path()}
    return proof | {"inbox_root": decoder.read_bytes(32 * decoder.read_flag()).hex()}


def read_history(decoder: Decoder, header: BlockHeader) -> dict[int, tuple[int, bytes]]:
    """Verify blocks against `history_root`, and return each timestamp and chunks root by height."""
    first_height, blocks, leaves = decoder.read_varint(), {}, {}
    for _ in range(decoder.read_u32()):
        height, fields = decoder.read_varint(), decoder.read_bytes(40)
        blocks[height] = int.from_bytes(fields[:8], "little"), fields[8:]
        leaves[height - first_height] = compute_hash(113, encode_varint(height) + fields)
    path = decoder.read_path()
    if leaves:
        root = compute_root(header.height - first_height + 1, leaves, path)
        require_equal(
            "history_root",
            compute_hash(114, encode_varint(first_height) + root),
            header.history_root,
        )
    return blocks


def verify_time_proof(verifier: ProofVerifier, hexadecimal: str) -> tuple[int, dict[int, int]]:
    """Return the height of the proof's header, and the proved timestamps by height."""
    decoder = Decoder(hexadecimal)
    header = verifier.verify_header(read_header_proof(decoder))
    blocks = read_history(decoder, header)
    decoder.require_end()
    return header.height, {height: timestamp_ms for height, (timestamp_ms, _) in blocks.items()}


class AccountPageReader:
    """Verifies the body of `/v1/accounts/{id}/history`."""

    def __init__(
        self, verifier: ProofVerifier, chain_id: str, account_id: str, hexadecimal: str
    ) -> None:
        self.verifier, self.chain_id, self.decoder = (
            verifier,
            bytes.fromhex(chain_id),
            Decoder(hexadecimal),
        )
        self.account_id, self.account = account_id, parse_account_id(account_id)
        self.leaf_index, self.shard = divmod(self.account, verifier.shard_count)
        self.summary = verifier.verify_shard(read_anchor(self.decoder), self.shard)
        self.blocks = read_history(self.decoder, self.summary.header)
        self.from_height, self.to_height = self.decoder.read_varint(), self.decoder.read_varint()
        self.events: list[Event] = []

    def read_transaction(self) -> Transaction:
        decoder, start = self.decoder, self.decoder.offset
        sender, _, _ = (decoder.read_varint() for _ in range(3))
        if (tag := decoder.read_bytes(1)[0]) == 0x80:
            tag = decoder.read_bytes(17)[-1]
        terms = [decoder.read_varint() for _ in range(3 if tag == 0 else 0)]
        decoder.read_bytes(decoder.read_bytes(1)[0] if tag == 0 else 32)
        return Transaction(
            compute_hash(2, self.chain_id + decoder.data[start : decoder.offset]),
            sender,
            tag,
            *terms,
        )

    def read_executed_transaction(self) -> tuple[Transaction, bytes]:
        transaction, outcome = self.read_transaction(), self.decoder.read_bytes(1)
        return transaction, outcome + (
            encode_varint(self.decoder.read_varint()) if outcome[0] else b""
        )

    def read_details(self) -> dict[bytes, list[Transaction]]:
        """Return the revealed transfers of each batch by its details hash."""
        decoder, details = self.decoder, {}
        for _ in range(decoder.read_u32()):
            items = decoder.read_list(
                lambda: self.read_transaction() if decoder.read_flag() else decoder.read_bytes(32)
            )
            hashes = [item if isinstance(item, bytes) else item.hash for item in items]
            details[compute_hash(7, encode_list(hashes))] = [
                item for item in items if not isinstance(item, bytes)
            ]
        return details

    def read_entry(self) -> Entry:
        decoder = self.decoder
        height, start = decoder.read_varint(), decoder.offset
        execution_height, records_root, _ = (
            decoder.read_varint(),
            decoder.read_bytes(32),
            decoder.read_bytes(32),
        )
        watermark = decoder.read_varint()
        leaf = compute_hash(112, decoder.data[start : decoder.offset])
        root = compute_root(self.verifier.shard_count, {self.shard: leaf}, decoder.read_path())
        require_equal("chunks root", root, self.blocks[height][1])
        return Entry(height, execution_height, records_root, watermark)

    def read_item(self) -> bytes | Credit:
        decoder = self.decoder
        if not decoder.read_flag():
            return decoder.read_bytes(32)
        source, batch_height, credit_height, currency, amount = (
            decoder.read_varint() for _ in range(5)
        )
        return Credit(
            source,
            batch_height,
            credit_height,
            self.account,
            currency,
            amount,
            decoder.read_bytes(32),
        )

    def add_credit(
        self, credit: Credit, height: int, details: dict[bytes, list[Transaction]]
    ) -> None:
        position = (
            COUNTED_CREDIT if credit.credit_height else APPLIED_CREDIT,
            credit.batch_height,
            credit.source,
        )
        if not self.from_height <= height <= self.to_height:
            self.events.append(
                Event(height, position, "credit", b"", credit.currency, credit.amount)
            )
            return
        revealed = enumerate(details[credit.details_hash])
        transfers = {
            index: item
            for index, item in revealed
            if (item.recipient, item.currency) == (self.account, credit.currency)
        }
        require_equal(
            "sum of the transfers of a credit",
            sum(item.amount for item in transfers.values()),
            credit.amount,
        )
        self.events += (
            Event(height, (*position, index), "credit", item.hash, item.currency, item.amount)
            for index, item in transfers.items()
        )

    def add_transaction(self, height: int, transaction: Transaction, outcome: bytes) -> None:
        is_declined, changes = outcome[0] == 2, []
        if transaction.sender == self.account:
            kind = (
                "declined"
                if is_declined
                else ("debit", "account_opened", "key_rotated")[transaction.operation_tag]
            )
            changes.append((kind, 0 if is_declined else -transaction.amount))
        if transaction.recipient == self.account and not is_declined:
            changes.append(("credit", transaction.amount))
        self.events += (
            Event(height, (TRANSACTION,), kind, transaction.hash, transaction.currency, change)
            for kind, change in changes
        )

    def read_record(self) -> Record:
        decoder, entry = self.decoder, self.read_entry()
        start = decoder.offset
        require_equal("account of a record", decoder.read_varint(), self.account)
        previous_height, _, stored_balances = (
            decoder.read_varint(),
            decoder.read_varint(),
            decoder.read_varints(),
        )
        items = decoder.read_list(self.read_item)
        leaf = compute_hash(100, decoder.data[start : decoder.offset])
        index, record_count = decoder.read_u32(), decoder.read_u32()
        require_equal(
            "records_root",
            compute_root(record_count, {index: leaf}, decoder.read_path()),
            entry.records_root,
        )
        executed, details = decoder.read_list(self.read_executed_transaction), self.read_details()
        leaves = [compute_hash(3, transaction.hash + outcome) for transaction, outcome in executed]
        require_equal(
            "transactions of a record", leaves, [item for item in items if isinstance(item, bytes)]
        )
        for credit in (item for item in items if isinstance(item, Credit)):
            self.add_credit(credit, credit.credit_height or entry.height, details)
        for transaction, outcome in executed:
            self.add_transaction(entry.height, transaction, outcome)
        return Record(entry, previous_height, stored_balances)

    def read_leaf(self) -> tuple[int, Counter[str]]:
        """Return the height of the account's last record, and its balances at the anchor."""
        decoder, summary = self.decoder, self.summary
        account = read_account(decoder)
        root = compute_root(
            summary.account_count, {self.leaf_index: account.compute_leaf()}, decoder.read_path()
        )
        require_equal("state_root", root, summary.state_root)
        credits = read_inbox(decoder, self.shard, self.verifier.shard_count, summary.inbox_root)
        details, balances = self.read_details(), self.decode_balances(account.balances)
        for credit in (credit for credit in credits if credit.account == self.account):
            self.add_credit(credit, credit.credit_height, details)
            balances[self.verifier.currencies[credit.currency]] += credit.amount
        return account.last_record_height, balances

    def decode_balances(self, stored_balances: list[int]) -> Counter[str]:
        return self.verifier.decode_balances(
            self.account_id, stored_balances, self.summary.header.height
        )

    def read_page(self) -> AccountPage:
        decoder = self.decoder
        leaf = self.read_leaf() if decoder.read_flag() else None
        records = decoder.read_list(self.read_record)
        final_entry = self.read_entry() if decoder.read_flag() else None
        decoder.require_end()
        if leaf:
            pointer, balances = leaf
        elif records and records[0].entry.watermark > self.to_height:
            pointer, balances = (
                records[0].entry.execution_height,
                self.decode_balances(records[0].stored_balances),
            )
        elif self.leaf_index >= self.summary.account_count:
            pointer, balances = 0, Counter()
        else:
            raise ProofError(f"the page has no leaf and no first watermark above {self.to_height}")
        for record in records:
            require_equal("execution height of a record", record.entry.execution_height, pointer)
            pointer = record.previous_height
        is_named = (
            final_entry
            and final_entry.execution_height == pointer
            and final_entry.height < self.from_height
        )
        if not (pointer == 0 or pointer < self.from_height - MAX_DELAY_BLOCKS or is_named):
            raise ProofError(
                f"the record of height {pointer} may be in the page from {self.from_height}"
            )
        for event in self.events:
            balances[self.verifier.currencies[event.currency]] -= event.balance_change * (
                event.height > self.to_height
            )
        events = [
            event for event in self.events if self.from_height <= event.height <= self.to_height
        ]
        events.sort(key=lambda event: (event.height, event.position))
        return AccountPage(
            self.summary.header.height, self.from_height, self.to_height, events, balances
        )
