"""Rows that can be read only once. The retry of a call that has used them up would be a transaction without them.

A caller may repeat more than the call that failed, such as a whole block, and through another producer or client. So
every iterable that has been read is remembered, and is refused if it has no rows left. One that may have been filled
anew, such as a cursor, is refused only if some producer's call has failed since.
"""

import sys
import weakref
from collections.abc import Generator, Iterable, Iterator, Mapping, Sequence, Set, ValuesView
from contextlib import contextmanager
from dataclasses import dataclass
from typing import TypeVar

from .delivery import Rows

ONE_READING_MODULES = ("builtins", "itertools")
"""Their iterators, among them generators, cannot be filled anew."""

_Row = TypeVar("_Row")


@dataclass(slots=True)
class _Reading:
    reference: object
    """To the iterable: a weak one, if that is possible."""
    failures: int = 0
    """How many there had been when it was last read."""
    is_broken_off: bool = False


_watched: dict[int, _Reading] = {}
"""By the `id` of the iterable."""
_held: dict[int, _Reading] = {}
"""Likewise, those that take no weak reference, as most built-in iterators do not."""
_failures = _next_sweep = 0


@contextmanager
def guarding(*changes: Rows | None) -> Iterator[list[Rows]]:
    """Around a call, which reads the rows that this gives. They raise `TypeError` if another has used them up."""
    if len(_held) >= _next_sweep:
        _sweep()
    readers: list[Generator[object, None, None]] = []

    def guard(rows: Iterable[_Row]) -> Iterable[_Row]:
        if isinstance(rows, Sequence | Set | Mapping | ValuesView):
            return rows
        readers.append(reader := _read(rows))
        return reader

    try:
        yield [{name: guard(rows) for name, rows in (some or {}).items()} for some in changes]
    except BaseException:
        note_failure()
        for reader in readers:
            reader.close()
        raise


def note_failure() -> None:
    """A caller hears of a failure, and may give its rows again."""
    global _failures
    _failures += 1


def _read(rows: Iterable[_Row]) -> Generator[_Row, None, None]:
    refusal = "an earlier call has used these rows up; wait for its receipt, or give the rows as a list"
    earlier = _watched.get(id(rows)) or _held.get(id(rows))
    if earlier and earlier.is_broken_off:
        raise TypeError(refusal)
    failures, is_empty = _failures, True
    try:
        for row in rows:
            is_empty = False
            yield row
    except BaseException:
        # What is no iterator may begin anew, if it has failed before its first row.
        _remember(rows, failures, is_broken_off=not is_empty or isinstance(rows, Iterator))
        raise
    is_for_one_reading = isinstance(rows, Iterator) and type(rows).__module__ in ONE_READING_MODULES
    if not is_empty:
        _remember(rows, failures, is_broken_off=False)
    elif earlier and (is_for_one_reading or earlier.failures < failures):
        raise TypeError(refusal)


def _remember(rows: object, failures: int, *, is_broken_off: bool) -> None:
    key, forget = id(rows), _watched.pop
    try:
        _watched[key] = _Reading(weakref.ref(rows, lambda _: forget(key, None)), failures, is_broken_off)
    except TypeError:
        _held[key] = _Reading(rows, failures, is_broken_off)


def _sweep() -> None:
    """Lets go of those that have no other reference, and so cannot be given again."""
    global _next_sweep
    alone = _references(_Reading(object()))
    for key, reading in _held.copy().items():
        if _references(reading) <= alone:
            _held.pop(key, None)
    _next_sweep = 2 * len(_held)


def _references(reading: _Reading) -> int:
    return sys.getrefcount(reading.reference)
