"""Rows that can be read only once. The retry of a call that has used them up would be a transaction without them."""

from collections import OrderedDict
from collections.abc import Iterable, Iterator, Sequence, Set, ValuesView
from contextlib import contextmanager
from typing import TypeVar

from .delivery import Reading, Rows

REMEMBERED = 1024
"""So many iterables of calls that have failed are remembered."""

_Row = TypeVar("_Row")
_of_failed_calls: OrderedDict[int, Reading] = OrderedDict()
"""By `id`. A retry may go through another producer, or another client."""


@contextmanager
def guarding(readings: list[Reading], *changes: Rows | None) -> Iterator[list[Rows]]:
    """Around a call, which reads the rows that this gives. They raise `TypeError` if a failed call has used them up."""
    try:
        yield [{name: _guard(rows, readings) for name, rows in (some or {}).items()} for some in changes]
    except BaseException:
        note_failure(readings)
        raise
    for rows, _ in readings:
        _of_failed_calls.pop(id(rows), None)


def note_failure(readings: Iterable[Reading]) -> None:
    """Whoever has given these rows hears of a failure, and may give them again."""
    _of_failed_calls.update((id(reading[0]), reading) for reading in readings)
    while len(_of_failed_calls) > REMEMBERED:
        _of_failed_calls.popitem(last=False)


def _guard(rows: Iterable[_Row], readings: list[Reading]) -> Iterable[_Row]:
    return rows if isinstance(rows, Sequence | Set | ValuesView) else _read(rows, readings)


def _read(rows: Iterable[_Row], readings: list[Reading]) -> Iterator[_Row]:
    refusal = "an earlier call has used these rows up; wait for its receipt, or give the rows as a list"
    earlier = _of_failed_calls.get(id(rows))
    if earlier and not earlier[1]:
        raise TypeError(refusal)
    readings.append((rows, False))
    is_empty = True
    try:
        for row in rows:
            is_empty = False
            yield row
    except BaseException:
        # Only an iterator is spoilt by a failure before its first row.
        if is_empty and not isinstance(rows, Iterator):
            readings.pop()
        raise
    readings.pop()
    if not is_empty:
        readings.append((rows, True))
    elif earlier:
        raise TypeError(refusal)
