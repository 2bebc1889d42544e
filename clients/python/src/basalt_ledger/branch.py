"""Detects a restore of the whole network. Valid answers from before and after one conflict."""

import asyncio

from .commits import BlockHeader
from .errors import UnavailableError
from .node import REQUEST_TIMEOUT_SECONDS
from .session import Session

MAX_CONCURRENT_CHECKS = 2


async def check_branch(session: Session) -> None:
    """Raise `UnavailableError` unless the chain still has the verifier's `branch_headers`."""
    headers = session.verifier.branch_headers

    async def check_header(header: BlockHeader) -> None:
        # On a narrow link, hedged copies of a block would make each other time out.
        current = await session.fetch_block_header(
            header.height, hedge_delay=REQUEST_TIMEOUT_SECONDS
        )
        if current.block_hash != header.block_hash:
            error = UnavailableError(
                f"the chain has replaced block {header.height}, as after a restore from a backup, "
                "so earlier answers may be untrue"
            )
            error.is_temporary = False
            raise error
        if header in headers[:-1]:
            headers.remove(header)

    recorded = headers.copy()
    for start in range(0, len(recorded), MAX_CONCURRENT_CHECKS):
        checks = map(check_header, recorded[start : start + MAX_CONCURRENT_CHECKS])
        for error in await asyncio.gather(*checks, return_exceptions=True):
            if error:
                raise error
