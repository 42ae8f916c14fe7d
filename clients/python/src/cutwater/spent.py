"""Rows that can be read only once. The retry of a call that has used them up would be a transaction without them.

A caller may repeat more than the call that failed, such as a whole block, and through another producer or client. So
every iterable that has been read is remembered, and is refused if it has no rows left. One that may have been filled
anew, such as a cursor, is refused only if some client's call has failed since.

A new wrapper around spent rows, such as `islice(rows, 1000)`, looks like any empty iterable. So each relation is
remembered too: no such iterable replaces it with nothing, if a call has failed since one gave it rows.

A refusal between the parts of a transaction leaves the whole source held, so there only rows that were read before
are refused.
"""

import sys
import weakref
from collections.abc import Generator, Iterable, Iterator, Mapping, Sequence, Set, ValuesView
from contextlib import contextmanager
from dataclasses import dataclass
from typing import TypeVar

from .delivery import Rows

MOST_HELD = 8192
"""A sweep keeps no more that were read to their end, as one that is in a cycle of references would stay for good."""
HEAP_TYPE = 1 << 9
"""Among a type's flags. An extension's class has it, and may well say that its module is `builtins`."""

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
_filled: dict[tuple[str, str], int] = {}
"""By source and relation, how many failures there had been when an iterable that can be used up last gave it rows."""
_failures = _next_sweep = 0


@contextmanager
def guarding(
    source: str, insert: Rows | None, delete: Rows | None, clear: Sequence[str], is_later_part: bool
) -> Iterator[tuple[Rows, Rows]]:
    """Around a call, which reads the rows that this gives. They raise `TypeError` if they may be used up."""
    if len(_held) >= _next_sweep:
        _sweep()
    readers: list[Generator[object, None, object]] = []
    failures, cleared = _failures, clear or ()

    def fill(relation: str, rows: Iterable[_Row]) -> Generator[_Row, None, None]:
        key = source, relation
        try:
            is_empty = yield from _read(rows)
        except BaseException:
            _filled.setdefault(key, failures)
            raise
        if not is_empty:
            _filled[key] = failures
        elif relation in cleared:
            if _filled.get(key, failures) < failures and not is_later_part:
                raise TypeError(
                    f"the rows for `{relation}` are empty, and a call has failed since it was given some, so they may "
                    "be used up; give the rows as a list, which may be empty"
                )
            _filled.pop(key, None)

    def guard(rows: Iterable[_Row], reader: Generator[_Row, None, object]) -> Iterable[_Row]:
        if _is_collection(rows):
            return rows
        readers.append(reader)
        return reader

    try:
        yield (
            {name: guard(rows, fill(name, rows)) for name, rows in (insert or {}).items()},
            {name: guard(rows, _read(rows)) for name, rows in (delete or {}).items()},
        )
    except BaseException:
        note_failure()
        for reader in readers:
            reader.close()
        raise
    for relation in cleared:
        if _is_collection((insert or {}).get(relation, ())):
            _filled.pop((source, relation), None)


@contextmanager
def noting_failure() -> Iterator[None]:
    """Around a call that has no rows."""
    try:
        yield
    except Exception:
        note_failure()
        raise


def note_failure() -> None:
    """A caller hears of a failure, and may give its rows again."""
    global _failures
    _failures += 1


def _is_collection(rows: object) -> bool:
    return isinstance(rows, Sequence | Set | Mapping | ValuesView)


def _read(rows: Iterable[_Row]) -> Generator[_Row, None, bool]:
    """Ends with whether there were none."""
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
    if not is_empty:
        _remember(rows, failures, is_broken_off=False)
    elif earlier and (_is_for_one_reading(rows) or earlier.failures < failures):
        raise TypeError(refusal)
    return is_empty


def _is_for_one_reading(rows: object) -> bool:
    """Python's own iterators, among them generators, cannot be filled anew."""
    kind = type(rows)
    is_built_in = kind.__module__ == "builtins" and not kind.__flags__ & HEAP_TYPE
    return isinstance(rows, Iterator) and (is_built_in or kind.__module__ == "itertools")


def _remember(rows: object, failures: int, *, is_broken_off: bool) -> None:
    key, forget = id(rows), _watched.pop
    try:
        _watched[key] = _Reading(weakref.ref(rows, lambda _: forget(key, None)), failures, is_broken_off)
    except TypeError:
        _held[key] = _Reading(rows, failures, is_broken_off)


def _sweep() -> None:
    """Lets go of those that have no other reference, and so cannot be given again, and of the oldest of too many."""
    global _next_sweep
    alone = _references(_Reading(object()))
    for key, reading in _held.copy().items():
        if _references(reading) <= alone:
            _held.pop(key, None)
    for key in [key for key, reading in _held.copy().items() if not reading.is_broken_off][:-MOST_HELD]:
        _held.pop(key, None)
    _next_sweep = 2 * len(_held)


def _references(reading: _Reading) -> int:
    return sys.getrefcount(reading.reference)
