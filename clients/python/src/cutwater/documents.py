"""What the cluster sends."""

from collections.abc import Mapping
from dataclasses import dataclass, field, fields
from datetime import datetime
from typing import Any, Literal

Row = tuple[str | int, ...]
"""Strings for symbols, and integers for numbers."""

Positions = Mapping[str, int]
"""How many transactions of each source are included."""


class Position(int):
    """A position that knows its `history`, so that any client can tell if a restore has undone it."""

    history: str

    @classmethod
    def of(cls, number: int, history: str) -> "Position":
        position = cls(number)
        position.history = history
        return position


@dataclass(frozen=True)
class Behind:
    """The cut at which a waiting tenant's rows stay."""

    cut: int
    positions: Positions


@dataclass(frozen=True)
class Stamp:
    """A cut, and what it stands for."""

    cursor: str
    """A watch that starts after it carries exactly the changes since."""
    cut: int
    revision: int
    """The revision of the network that is in force at the cut."""
    time: datetime
    positions: Positions
    history: str
    """To be stored with the positions, or handed to another process."""
    stale: frozenset[str] = field(default=frozenset(), kw_only=True)
    """Those of its sources that have been silent for longer than expected."""
    behind: Mapping[str, Behind] = field(default_factory=dict, kw_only=True)
    """With `partial`: the tenants that wait for a failed program, and whose rows are of an earlier cut."""


@dataclass(frozen=True)
class Answer(Stamp):
    """The whole answer of a query at one cut."""

    rows: frozenset[Row]


@dataclass(frozen=True)
class Page(Stamp):
    """Some rows of a query at one cut, in order."""

    rows: tuple[Row, ...]
    next: str | None
    """The `page` that has the following rows, if there are any."""


@dataclass(frozen=True)
class Change:
    """What one cut did to one answer. It inserts only absent rows, and deletes only present ones."""

    insert: frozenset[Row]
    delete: frozenset[Row]


@dataclass(frozen=True)
class Cause:
    """The transaction of which a diff is the whole effect."""

    source: str
    position: int
    meta: Mapping[str, Any] | None = field(default=None, hash=False)
    """Only the operator is told it."""


@dataclass(frozen=True)
class Head(Stamp):
    """All of an event but its rows."""

    kind: Literal["snapshot", "diff", "progress"]
    merged: bool
    """Whether it stands for several diffs that were too old to be kept apart."""
    cause: Cause | None = None
    """In a diff, the only transaction that is new in its cut, if that was `alone`."""
    added: tuple[str, ...] = ()
    """The queries that a subscription has from this cut on, whose whole answers are the inserts."""
    removed: tuple[str, ...] = ()
    """Those that it has no more. Forget their answers first, as another query of the same name may be added."""
    lease: int | None = None
    """The number of the reader's lease."""


@dataclass(frozen=True)
class Event(Head):
    """One cut of a watch. A snapshot has the whole answers as inserts, and progress has no rows."""

    changes: Mapping[str, Change] = field(kw_only=True)
    """For each watched query, whether it changed or not. A subscription's diff has those that changed or are added."""


@dataclass(frozen=True)
class Part:
    """Some of an event's rows. A query may have many parts."""

    query: str
    insert: list[Row]
    delete: list[Row]


@dataclass(frozen=True)
class Supposed(Stamp):
    """What some transactions would do at one cut. A query goes by its tenant, or `None`, and its name."""

    queries: Mapping[tuple[str | None, str], Change]
    """Those whose answers would change."""
    broken: Mapping[tuple[str | None, str], str]
    """Those that would be ended, each with the reason."""


@dataclass(frozen=True)
class Step:
    """One node of an explanation. Which of the optional fields it has depends on its kind."""

    kind: (
        Literal["rule", "view", "fact", "time", "absent", "aggregate", "truncated"]
        | Literal["no_other", "failed_rule", "missing", "failed_test", "blocked_by", "outranked"]
    )
    relation: str
    row: tuple[str | int | None, ...]
    """`None` stands for any value."""
    premises: tuple[int, ...] = ()
    """The indexes of the nodes that it rests on."""
    program: str | None = None
    """Whose relation it is, unless it is the query's or a source's."""
    file: str | None = None
    line: int | None = None
    text: str | None = None
    """A rule, a test or an aggregate, as it is written."""
    subsumed: bool = False
    """Whether a recursion derived it on the way to a better row."""
    source: str | None = None
    position: int | None = None
    """Of the transaction that wrote a `fact` or deleted a `missing` one, if that is still kept."""
    value: str | int | None = None
    """An aggregate's result, or the better value by which a row is `outranked`."""
    rows: tuple[Row, ...] = ()
    """The first few rows that a `count` or a `sum` is over."""
    cut: int | None = None
    """The cut at which a fact's transaction took effect, with its `time`, if that is within the retention."""
    time: datetime | None = None
    meta: Mapping[str, Any] | None = field(default=None, hash=False)
    """That transaction's."""
    values: tuple[str | int | None, ...] = ()
    """What a `failed_test` has compared."""
    absent: bool = False
    """Whether a `truncated` node is to be asked about as `absent`."""
    partial: bool = False
    """Whether it has further premises, which a higher `limit` would show."""


@dataclass(frozen=True)
class Explanation(Stamp):
    """Why a row holds at one cut, or why none does."""

    nodes: tuple[Step, ...]
    """The first is the row."""


@dataclass(frozen=True)
class Waiting:
    """The notice that a watch waits. Its next event ends the wait."""

    code: str
    detail: str
    since_cut: int
    """The first cut at which one of its queries has no answer, or whose diff is held."""
    cursor: str | None = None
    rows: int | None = None
    """With the code `held`: the cursor to release, and the size of its diff."""
    after: str | None = None
    """With the code `held`: the cursor after which that diff begins."""


@dataclass(frozen=True)
class Subscription:
    """A named set of queries, and how far its reader has come."""

    queries: list[str]
    all: bool
    """Whether it has all queries, at any time."""
    hold_above: int | None
    held: str | None
    """The cursor of the diff that is held for its size."""
    acked: str | None
    lag_ms: int
    lease: int | None
    """The number of the lease, while one lasts."""
    held_after: str | None = None
    """The cursor after which the held diff begins."""


@dataclass(frozen=True)
class LatestWrite:
    """The last transaction of a producer that its source has."""

    seq: int
    position: Position
    checkpoint: str | None
    continued: bool = False
    """Whether the producer has yet to end a transaction that it sends in parts."""


@dataclass(frozen=True)
class SourceRows:
    """Some rows of a source, as a write takes them."""

    columns: tuple[str, ...]
    rows: list[tuple[Any, ...]]
    position: Position


def read_answer(document: Any) -> Answer:
    rows = _rows(document["rows"])
    return Answer(document["cursor"], *_cut(document), rows, stale=_stale(document), behind=_behind(document))


def read_page(document: Any) -> Page:
    rows = tuple(tuple(row) for row in document["rows"])
    return Page(document["cursor"], *_cut(document), rows, document["next"], stale=_stale(document))


def read_supposed(document: Any) -> Supposed:
    queries = {(it["tenant"], it["query"]): _change(it) for it in document["queries"]}
    broken = {(it["tenant"], it["query"]): it["reason"] for it in document["broken"]}
    return Supposed(document["cursor"], *_cut(document), queries, broken, stale=_stale(document))


def read_explanation(document: Any) -> Explanation:
    def frozen(value: Any) -> Any:
        return tuple(map(frozen, value)) if isinstance(value, list) else value

    known = [each.name for each in fields(Step)]

    def step(node: Any) -> Step:
        node = node | {"time": _time(node["time"])} if "time" in node else node
        return Step(**{name: frozen(node[name]) for name in known if name in node})

    return Explanation(document["cursor"], *_cut(document), tuple(map(step, document["nodes"])), stale=_stale(document))


def read_head(kind: Any, cursor: str, document: Any) -> Head:
    added, removed = (tuple(document.get(key, ())) for key in ("added", "removed"))
    named = document.get("cause")
    cause = named and Cause(named["source"], named["position"], named.get("meta"))
    rest = document.get("merged", False), cause, added, removed, document.get("lease")
    return Head(cursor, *_cut(document), kind, *rest, stale=_stale(document), behind=_behind(document))


def read_parts(document: Any) -> list[Part]:
    return [
        Part(query, list(map(tuple, change.get("insert", ()))), list(map(tuple, change.get("delete", ()))))
        for query, change in document["changes"].items()
    ]


def _time(text: str) -> datetime:
    return datetime.fromisoformat(text.replace("Z", "+00:00"))


def read_waiting(document: Any) -> Waiting:
    cursor, rows, after = document.get("cursor"), document.get("rows"), document.get("after")
    return Waiting(document["code"], document["detail"], document["since_cut"], cursor, rows, after)


def read_subscription(document: Any) -> Subscription:
    return Subscription(*(document[field.name] for field in fields(Subscription)))


def _cut(document: Any) -> tuple[int, int, datetime, Positions, str]:
    time = _time(document["time"])
    history = document.get("history", "")
    positions = {source: Position.of(number, history) for source, number in document["positions"].items()}
    return document["cut"], document["revision"], time, positions, history


def _stale(document: Any) -> frozenset[str]:
    return frozenset(document.get("stale", ()))


def _behind(document: Any) -> dict[str, Behind]:
    return {tenant: Behind(at["cut"], at["positions"]) for tenant, at in document.get("behind", {}).items()}


def _change(sent: Any) -> Change:
    return Change(_rows(sent.get("insert", [])), _rows(sent.get("delete", [])))


def _rows(rows: Any) -> frozenset[Row]:
    # Unlike `map`, a generator lets other threads run.
    return frozenset(tuple(row) for row in rows)
