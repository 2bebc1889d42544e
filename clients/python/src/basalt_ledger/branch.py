"""Detects a restore of the whole network. Valid answers from before and after one conflict."""

from .errors import UnavailableError
from .session import Session


async def check_branch(session: Session) -> None:
    """Raise `UnavailableError` unless the chain still has the verifier's `branch_headers`."""
    headers = session.verifier.branch_headers
    for header in headers.copy():
        if (await session.fetch_block_header(header.height)).block_hash != header.block_hash:
            error = UnavailableError(
                f"the chain has replaced block {header.height}, as after a restore from a backup, "
                "so earlier answers may be untrue"
            )
            error.is_temporary = False
            raise error
        if header in headers[:-1]:
            headers.remove(header)
