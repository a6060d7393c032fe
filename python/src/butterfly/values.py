"""Takes what users give as bytes or as numbers, and refuses what Python would convert into something else."""

from collections.abc import Iterable
from numbers import Number
from typing import Any

from .program import as_bytes as as_bytes  # that file must work outside the package


def as_numbers(values: Iterable[Any], what: str) -> list[int]:
    """Raises TypeError for a text, a boolean mask or a fraction."""
    if isinstance(values, str | bytes | bytearray):
        raise TypeError(f"{what} must be numbers, such as [12] or range(10, 20), and not the text {values!r}")
    return [_as_number(value, what) for value in values]


def _as_number(value: Any, what: str) -> int:
    if type(value) is int:
        return value
    if isinstance(value.item() if hasattr(value, "item") else value, bool):
        raise TypeError(f"{what} must be numbers, and not a boolean mask: index the numbers with it")
    number = int(value)
    if value != number and isinstance(value, Number):
        raise TypeError(f"{what} must be whole numbers, and not {value}")
    return number
