"""Events that outlive their connections, whole or in parts.

When a stream breaks, the next goes on after the last event that was whole. So none is repeated, and none is skipped.
"""

import time
from collections import defaultdict
from collections.abc import Callable, Generator, Iterator, Sequence
from contextlib import closing, suppress
from typing import Any, Final, NamedTuple

import httpx

from .acknowledger import Acknowledger
from .documents import Change, Event, Head, Part, Row, Waiting, read_head, read_parts, read_waiting
from .errors import Error, Interrupted, Refused
from .gateways import Gateways
from .sse import KINDS, Fragment, fragments
from .vector import Vector

ACKED: Final = "acked"
"""As `after`: the cursor that was last acknowledged for the queries."""

LONGEST_SILENCE = 7.0
"""A live stream carries something at least every 5 s."""
PASSING = {"unavailable", "token_expired"}
"""The codes of an `error` event after which another stream may do better."""


class Piece(NamedTuple):
    """Some rows of an event."""

    head: Head
    queries: Sequence[str]
    """Those that the whole event has, even without rows."""
    parts: list[Part]
    is_first: bool
    is_last: bool


Pieces = Generator[Piece | None, None, None]
"""`None` says that the event under way has been cut off."""
_Runs = dict[str, list[tuple[Row, ...]]]
"""Rows by query. The garbage collector passes over tuples of rows, but would scan one long list at each round."""


class Events(Generator[Event, None, None]):
    """The events of a watch or a subscription."""

    def __init__(self, pieces: Pieces) -> None:
        self._pieces, self._whole = pieces, _whole(pieces)

    def send(self, value: None) -> Event:
        return self._whole.send(value)

    def throw(self, *exception: Any) -> Event:
        return self._whole.throw(*exception)

    def close(self) -> None:
        self._whole.close()
        self._pieces.close()

    def in_parts(self) -> Generator[tuple[Head, Iterator[Part]], None, None]:
        """The same events in bounded memory: each one's head, and its rows as they come.

        The event is whole when its parts end. If they raise `Interrupted`, it never happened: undo what you have taken
        of it, and ask for the next. That may be another, or a snapshot.
        """
        current: Piece | None = None

        def parts(first: Piece) -> Iterator[Part]:
            piece: Piece | None = first
            while piece:
                yield from piece.parts
                if piece.is_last:
                    return
                if current is not first:
                    raise Error("read an event's parts before you ask for the next event")
                piece = next(self._pieces, None)
            raise Interrupted

        with closing(self._pieces):
            for piece in self._pieces:
                if piece and piece.is_first:
                    current = piece
                    yield piece.head, parts(piece)
                    current = None


def _whole(pieces: Pieces) -> Generator[Event, None, None]:
    def take(runs: _Runs, query: str) -> frozenset[Row]:
        # Unlike a list, a generator lets other threads run.
        return frozenset(row for run in runs.pop(query, ()) for row in run)

    with closing(pieces):
        for piece in filter(None, pieces):
            if piece.is_first:
                inserts: _Runs = defaultdict(list)
                deletes: _Runs = defaultdict(list)
            for part in piece.parts:
                inserts[part.query].append(tuple(part.insert))
                deletes[part.query].append(tuple(part.delete))
            if piece.is_last:
                names = dict.fromkeys([*piece.queries, *inserts])
                changes = {name: Change(take(inserts, name), take(deletes, name)) for name in names}
                yield Event(**vars(piece.head), changes=changes)


def follow(
    gateways: Gateways,
    path: str,
    fixed: dict[str, Any],
    start: dict[str, str],
    queries: Sequence[str],
    on_waiting: Callable[[Waiting], object] | None,
    acknowledger: Acknowledger | None = None,
) -> Pieces:
    """The events of one stream after another."""
    last_change, resumes = start.get("after", ""), False
    # The caller may have applied events that were never acknowledged.
    replay = {"replay": "true"} if last_change == ACKED else {}
    while True:
        parameters = fixed | start | replay | (acknowledger.parameters() if acknowledger else {})
        asked, head = time.monotonic(), None
        waits = "after" not in start and ("at_least" in start or "stale" not in start)
        with gateways.stream(path, params=parameters, silence=LONGEST_SILENCE, waits=waits, resumes=resumes) as opened:
            (stream, unread), resumes, vector = opened, True, Vector()
            if acknowledger:
                acknowledger.on_opened(stream, asked)
            for kind, cursor, document, is_last in _changes(stream, on_waiting):
                is_first = head is None
                if head is None:
                    gateways.note_event()
                    gateways.sightings.note(document.get("history", ""))
                    head = vector.complete(read_head(kind, cursor, document), document.get("moved", False))
                    names = [*queries, *document.get("queries", head.added)]
                with unread():
                    yield Piece(head, names, read_parts(document), is_first, is_last)
                if is_last:
                    head, start, replay = None, {"after": cursor}, {} if kind == "snapshot" else replay
                    if kind == "progress":
                        start["unchanged_since"] = last_change
                    else:
                        last_change = cursor
        if head:
            yield None


def _changes(stream: httpx.Response, on_waiting: Callable[[Waiting], object] | None) -> Iterator[Fragment]:
    """Ends where the stream can be resumed."""
    with suppress(httpx.TransportError):
        for fragment in fragments(stream.iter_bytes()):
            if fragment.kind in KINDS:
                yield fragment
            elif fragment.kind == "waiting" and on_waiting:
                on_waiting(read_waiting(fragment.document))
            elif fragment.kind == "error" and fragment.document["code"] not in PASSING:
                raise Refused(fragment.document)
