"""Rows that can be read only once. The retry of a call that has used them up would be a transaction without them."""

from collections import OrderedDict
from collections.abc import Iterable, Iterator, Sequence, Set, ValuesView
from contextlib import contextmanager
from typing import TypeVar

from .delivery import Rows

REMEMBERED = 1024
"""So many iterables of calls that have failed are remembered."""

_Row = TypeVar("_Row")
_Reading = tuple[object, bool]
"""An iterable, and whether it was read to its end."""
_of_failed_calls: OrderedDict[int, _Reading] = OrderedDict()
"""By `id`. A retry may go through another producer, or another client."""


@contextmanager
def guarding(*changes: Rows | None) -> Iterator[list[Rows]]:
    """Around a call, which reads the rows that this gives. They raise `TypeError` if a failed call has used them up."""
    readings: list[_Reading] = []
    try:
        yield [{name: _guard(rows, readings) for name, rows in (some or {}).items()} for some in changes]
    except BaseException:
        _of_failed_calls.update((id(reading[0]), reading) for reading in readings)
        while len(_of_failed_calls) > REMEMBERED:
            _of_failed_calls.popitem(last=False)
        raise
    for rows, _ in readings:
        _of_failed_calls.pop(id(rows), None)


def _guard(rows: Iterable[_Row], readings: list[_Reading]) -> Iterable[_Row]:
    return rows if isinstance(rows, Sequence | Set | ValuesView) else _read(rows, readings)


def _read(rows: Iterable[_Row], readings: list[_Reading]) -> Iterator[_Row]:
    refusal = "an earlier call has used these rows up; wait for its receipt, or give the rows as a list"
    earlier = _of_failed_calls.get(id(rows))
    if earlier and not earlier[1] and isinstance(rows, Iterator):
        raise TypeError(refusal)
    readings.append((rows, False))
    is_empty = True
    for row in rows:
        is_empty = False
        yield row
    readings.pop()
    if not is_empty:
        readings.append((rows, True))
    elif earlier:
        raise TypeError(refusal)
