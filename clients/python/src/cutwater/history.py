"""Which history a position is of. After a restore, the same number stands for another transaction.

A writer and a reader have different tokens, and so different clients. So each position that a client hands out carries
its history along. For a plain number, a client goes by the history in which it has itself seen that number.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from .documents import Position, Positions
from .errors import Refused


@dataclass
class _Span:
    """The positions of a source that have been seen with one mark. One leader has written them all."""

    first: int
    last: int
    is_doubted: bool = False
    """Whether a caller has been told that it may be undone. It then yields to a later span with the same numbers."""


class Sightings:
    """The histories that one client has been given. It has no lock, which a fork could leave held."""

    def __init__(self) -> None:
        self._spans: dict[str, dict[str, _Span]] = {}
        """By source and mark, from the earliest seen."""
        self._epoch = ""
        """The latest that it has seen. A number that it has not seen is taken to be of that."""

    def note(self, history: str) -> None:
        self._epoch, *claims = history.split(",")
        for claim in claims:
            source, number, mark = claim.split(":")
            spans, position = self._spans.setdefault(source, {}), int(number)
            span = spans.get(mark) or spans.setdefault(mark, _Span(position, position))
            if position > span.last:
                span.last = position
            elif position < span.first:
                span.first = position

    def history_of(self, positions: Positions) -> str:
        """What is to be sent beside these positions."""
        items: dict[str, None] = {}
        for source, position in positions.items():
            if isinstance(position, Position):
                items[position.history] = None
                continue
            spans = self._spans_with(source, position)
            trusted = [mark for mark, span in spans.items() if not span.is_doubted]
            items[self._epoch] = None
            items.update(dict.fromkeys(f"{source}:{position}:{mark}" for mark in trusted or list(spans)[-1:]))
        return ",".join(filter(None, items))

    @contextmanager
    def checking(self, positions: Positions) -> Iterator[None]:
        """Around a request with these positions. A number that has meant two things is refused once."""
        try:
            yield
        except Refused as refusal:
            for source, position in positions.items() if refusal.code == "position_gone" else ():
                spans = list(self._spans_with(source, position).values())
                for span in spans[:-1] or spans:
                    span.is_doubted = True
            raise

    def _spans_with(self, source: str, position: int) -> dict[str, _Span]:
        spans = self._spans.get(source, {}).copy()
        return {mark: span for mark, span in spans.items() if span.first <= position <= span.last}
