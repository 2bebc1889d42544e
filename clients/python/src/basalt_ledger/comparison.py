"""The comparison of listings between two nodes, because statements and events have no proof."""

from .encoding import Json

# A listing rests on one node if no other answers within this time.
COMPARISON_TIMEOUT_SECONDS = 3.0


def parse_cursor(cursor: str) -> tuple[int, int]:
    height, index = cursor.split("-")
    return int(height), int(index)


def are_equal_items(items: list[Json], others: list[Json]) -> bool:
    """Compare entries or events. A node omits `timestamp_ms` if it lacks the block."""
    return len(items) == len(others) and all(
        {"timestamp_ms": other.get("timestamp_ms")} | item
        == {"timestamp_ms": item.get("timestamp_ms")} | other
        for item, other in zip(items, others, strict=True)
    )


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

    is_equal = (
        describe_period(page) == describe_period(other)
        and (page.get("is_unfinished") or not other.get("is_unfinished"))
        and are_equal_items(list_entries(page), list_entries(other))
    )
    return page | {"entries": list_entries(page), "next_cursor": end} if is_equal else None
