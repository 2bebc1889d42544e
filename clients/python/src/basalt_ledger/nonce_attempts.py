"""Evidence that a transaction with a nonce never executes, which has no short proof."""

from .encoding import Domain, Reader, compute_hash
from .errors import ProofError
from .headers import ChunkHeader
from .node import Node
from .session import Session
from .transactions import Attempt


async def prove_never_executes(session: Session, attempt: Attempt) -> bool:
    account = await session.fetch_account(attempt.sender)
    if account is None:
        return False
    if not any(attempt.nonce in nonces for nonces in account.used_nonces):
        return account.height >= attempt.expiry_height
    # The nonce is gone, so the transaction is either in a chunk already or never will be.
    if account.height > attempt.expiry_height + session.genesis.max_expiry_blocks:
        account = await session.fetch_account(attempt.sender, attempt.expiry_height) or account
    shard, pointer = session.genesis.get_shard(attempt.sender), account.shard_summary.last_chunk
    while pointer[0] > attempt.created_after:
        pointer, body = await fetch_chunk(session, shard, pointer)
        # A body contains the encoding of each of its transactions.
        if bytes.fromhex(attempt.transaction_hex) in body:
            return False
    return True


async def fetch_chunk(
    session: Session, shard: int, pointer: tuple[int, bytes]
) -> tuple[tuple[int, bytes], bytes]:
    """Return the pointer to the previous chunk, and the verified body."""

    async def fetch_from_node(node: Node) -> tuple[tuple[int, bytes], bytes]:
        reader = Reader(await node.fetch_binary(f"shards/{shard}/chunks/{pointer[0]}"))
        header = ChunkHeader.from_reader(reader)
        header.check_pointer(pointer)
        body = reader.data[reader.offset :]
        if compute_hash(Domain.CHUNK_BODY, body) != header.body_hash:
            raise ProofError("the chunk body does not match its header")
        return header.previous, body

    return await session.call_any(fetch_from_node, shard)
