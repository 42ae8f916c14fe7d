"""Rows that can be read only once. The retry of a call that has used them up would be a transaction without them.

A caller may repeat more than the call that failed, such as a whole block, and through another producer or client. So
every iterable that has been read is remembered, and is refused if it has no rows left and any call has failed since.
"""

import sys
import weakref
from collections.abc import Iterable, Iterator, Sequence, Set, ValuesView
from contextlib import contextmanager
from dataclasses import dataclass
from typing import TypeVar

from .delivery import Rows

FIRST_SWEEP = 1024
"""So many iterables are remembered before those that only this module refers to are forgotten."""

_Row = TypeVar("_Row")


@dataclass(slots=True)
class _Reading:
    reference: object
    """To the iterable: a weak one, if that is possible."""
    failures: int
    """How many there had been when it began."""
    is_broken_off: bool


_readings: dict[int, _Reading] = {}
"""The latest of each iterable, by its `id`."""
_failures, _next_sweep = 0, FIRST_SWEEP


@contextmanager
def guarding(*changes: Rows | None) -> Iterator[list[Rows]]:
    """Around a call, which reads the rows that this gives. They raise `TypeError` if another has used them up."""
    try:
        yield [{name: _guard(rows) for name, rows in (some or {}).items()} for some in changes]
    except BaseException:
        note_failure()
        raise


def note_failure() -> None:
    """A caller hears of a failure, and may give its rows again."""
    global _failures
    _failures += 1


def _guard(rows: Iterable[_Row]) -> Iterable[_Row]:
    return rows if isinstance(rows, Sequence | Set | ValuesView) else _read(rows)


def _read(rows: Iterable[_Row]) -> Iterator[_Row]:
    refusal = "an earlier call has used these rows up; wait for its receipt, or give the rows as a list"
    earlier = _readings.get(id(rows))
    if earlier and earlier.is_broken_off:
        raise TypeError(refusal)
    is_suspect = earlier is not None and earlier.failures < _failures
    reading = earlier or _remember(rows)
    # Another iterable may begin anew, if it fails before its first row.
    reading.is_broken_off, is_empty = isinstance(rows, Iterator), True
    for row in rows:
        reading.is_broken_off, is_empty = True, False
        yield row
    reading.is_broken_off = False
    if not is_empty:
        reading.failures = _failures
    elif is_suspect:
        raise TypeError(refusal)
    elif not earlier:
        _readings.pop(id(rows), None)


def _remember(rows: object) -> _Reading:
    if len(_readings) >= _next_sweep:
        _sweep()
    key, forget = id(rows), _readings.pop
    try:
        reference: object = weakref.ref(rows, lambda _: forget(key, None))
    except TypeError:
        reference = rows
    reading = _readings[key] = _Reading(reference, _failures, is_broken_off=False)
    return reading


def _sweep() -> None:
    """The built-in iterators take no weak reference. One that has no other reference cannot be given again."""
    global _next_sweep
    alone = _references(_Reading(object(), 0, is_broken_off=False))
    for key, reading in _readings.copy().items():
        if not isinstance(reading.reference, weakref.ref) and _references(reading) <= alone:
            _readings.pop(key, None)
    _next_sweep = max(FIRST_SWEEP, 2 * len(_readings))


def _references(reading: _Reading) -> int:
    return sys.getrefcount(reading.reference)
