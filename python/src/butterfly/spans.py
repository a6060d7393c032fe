"""Keeps sets of frames as ranges, so that their cost does not follow the highest number."""

from collections.abc import Iterable
from itertools import chain, islice


def outside(taken: Iterable[range | int], end: int) -> list[range]:
    """The numbers below `end` that are not taken, in order."""
    free, start = [], 0
    spans = [(each.start, each.stop) if isinstance(each, range) else (each, each + 1) for each in taken]
    for first, stop in sorted([*spans, (end, end)]):
        if start < min(first, end):
            free.append(range(start, first))
        start = max(start, stop)
    return free


def some(spans: list[range]) -> str:
    more = sum(map(len, spans)) - 10
    return ", ".join(map(str, islice(chain(*spans), 10))) + (f" and {more} more" if more > 0 else "")
