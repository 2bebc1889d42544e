"""The comparison of listings between two nodes, for what has no proof.

Silence confirms nothing, so only a client with one node accepts a listing from one node.
"""

from .encoding import Json
from .errors import UnavailableError

# The time in which another node may confirm more of a page than an empty part.
COMPARISON_TIMEOUT_SECONDS = 3.0
# The indexes of the cursors before and after all entries of a height.
BOUNDARY_INDEXES = (0, 2**32 - 1)


def parse_cursor(cursor: str) -> tuple[int, int]:
    height, index = cursor.split("-")
    return int(height), int(index)


def build_unconfirmed_error(subject: str, cause: UnavailableError) -> UnavailableError:
    """Return the temporary error for heights that one node has listed, whatever others claim."""
    error = UnavailableError(f"no second node has confirmed the {subject}: {cause}")
    error.code = "history_unavailable"
    return error


def merge_equal_items(items: list[Json], others: list[Json]) -> list[Json] | None:
    """Return the entries or events with the `timestamp_ms` of either list, or None if they differ.

    A node omits `timestamp_ms` if it lacks the block.
    """

    def add_times(items: list[Json], others: list[Json]) -> list[Json]:
        return [
            item | {"timestamp_ms": other["timestamp_ms"]}
            if "timestamp_ms" in other and "timestamp_ms" not in item
            else item
            for item, other in zip(items, others, strict=True)
        ]

    if len(items) != len(others):
        return None
    merged = add_times(items, others)
    return merged if merged == add_times(others, items) else None


def build_comparable_bounds(bounds: Json, page: Json) -> Json:
    """Return the bounds that make another node state what `page` claims for `bounds`."""
    # That node may be ahead, so a period that continues after the head must end at the same
    # height. `page` can never extend the period of `bounds`.
    height, to_height = int(page["height"]), bounds["to_height"]
    has_end = to_height is not None or bounds["until_time_ms"] is not None
    reaches_head = page.get("to_height", height) >= height >= (bounds["from_height"] or 0)
    if reaches_head and (page.get("is_unfinished") or not has_end):
        return bounds | {"to_height": height if to_height is None else min(height, to_height)}
    return bounds


def find_common_part(page: Json, other: Json) -> Json | None:
    """Return the descending `page` through the end of `other`, if the two agree up to there."""
    ends = filter(None, (page.get("next_cursor"), other.get("next_cursor")))
    end = max(ends, key=parse_cursor, default=None)

    def list_entries(page: Json) -> list[Json]:
        entries = page["entries"]
        return [
            item for item in entries if not end or parse_cursor(item["cursor"]) >= parse_cursor(end)
        ]

    def describe_period(page: Json) -> object:
        # A period without blocks has bounds that depend on the node's height.
        heights = page["from_height"], page["to_height"]
        balances = page.get("opening_balances"), page.get("closing_balances")
        return heights[0] <= heights[1] and heights, balances

    entries = merge_equal_items(list_entries(page), list_entries(other))
    is_equal = (
        describe_period(page) == describe_period(other)
        # A correct page ends at an entry or between two heights.
        and (entries or not end or parse_cursor(end)[1] in BOUNDARY_INDEXES)
        and entries is not None
    )
    return page | {"entries": entries, "next_cursor": end} if is_equal else None
