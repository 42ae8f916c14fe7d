"""Server-sent events, as a gateway writes them, in bounded memory.

In a large event, a line that ends with `]` ends with a row. The text up to such a line is closed and parsed, and the
rest is opened again, so each *fragment* is JSON of its own. A `null` in place of a row marks the list that was divided.
"""

import json
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from .parsing import parse_at_once

KINDS = "snapshot", "diff", "progress"
"""Those that have `changes`."""
FRAGMENT_BYTES = 1 << 13
"""An event is divided once so much of it has come. Few rows then live long enough to meet the garbage collector."""


class Fragment(NamedTuple):
    """Only an event's first has more than `changes`. If its last does not come, the event never happened."""

    kind: str
    id: str
    document: Any
    is_last: bool


def fragments(chunks: Iterable[bytes]) -> Iterator[Fragment]:
    kind, cursor, text = "", "", bytearray()
    for line in _lines(chunks):
        if line.startswith(b"data:"):
            if len(text) >= FRAGMENT_BYTES and text.endswith(b"]") and kind in KINDS:
                document = parse_at_once(text + b",null]}}}")
                text = bytearray(b'{"changes":{%b:{%b:[null' % _unmark(document))
                yield Fragment(kind, cursor, document, False)
            text += line[len(b"data:") :]
        elif line.startswith(b"event:"):
            kind = line[len(b"event:") :].strip().decode()
        elif line.startswith(b"id:"):
            cursor = line[len(b"id:") :].strip().decode()
        elif not line and text:
            if kind in (*KINDS, "waiting", "error"):
                document = parse_at_once(text)
                _unmark(document)
                yield Fragment(kind, cursor, document, True)
            kind, cursor, text = "", "", bytearray()


def _unmark(document: Any) -> tuple[bytes, ...]:
    """Takes the marks out, and gives the query and the sign of the list that goes on, as JSON."""
    divided: tuple[bytes, ...] = ()
    for query, change in document.get("changes", {}).items():
        for sign, rows in change.items():
            if rows and rows[0] is None:
                del rows[0]
            if rows and rows[-1] is None:
                del rows[-1]
                divided = json.dumps(query).encode(), json.dumps(sign).encode()
    return divided


def _lines(chunks: Iterable[bytes]) -> Iterator[bytes]:
    unfinished: list[bytes] = []
    for chunk in chunks:
        *lines, rest = chunk.split(b"\n")
        if lines:
            lines[0], unfinished = b"".join([*unfinished, lines[0]]), []
        unfinished.append(rest)
        yield from lines
