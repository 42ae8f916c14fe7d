"""Getting a batch into a source's log, and knowing whether it is there.

An attempt without an answer is *in doubt*: it may have been written, or may yet be. The refusal of a retry does not
settle that, as a revision may have removed a relation in between. The producer's latest `seq` shows whether it has been
written. If not, it is *fenced*: any other write with its first `seq`, if only an empty one, keeps it out for good.

Nothing is written on a log that has lost what was acknowledged, as by a restore. A batch that directly follows that is
`consecutive`. Before any other, the producer's latest `seq` is read.

A made-up name is *temporary*: a tenant's source may forget it, and then refuses it for good. With no attempt in doubt,
the producer goes on under another.
"""

import time
import uuid
from collections.abc import Collection, Iterator, Mapping, Sequence, Set, Sized
from dataclasses import dataclass, field
from http import HTTPStatus
from typing import Any

import httpx

from .documents import LatestWrite, Position, Positions, SourceRows
from .errors import Error, InDoubt, Refused, Unavailable
from .gateways import Doubt, Gateways, segment
from .parsing import canonical_number, dumps, parse

Rows = Mapping[str, Collection[Sequence[Any]]]
"""Rows by the name of their relation. A `json` column takes whatever `json.dumps` does, and a `Decimal`."""
Clears = Sequence[str | dict[str, Any]]
"""Names of relations, or such as `{"relation": "rule", "where": {"account": "acme"}}`."""
TRANSACTION_BYTES = 256
"""What a waiting transaction counts for, beyond its JSON."""


@dataclass(frozen=True)
class Origin:
    """Where a producer writes, and where it begins."""

    source: str
    name: str | None = None
    seq: int | None = None
    """The one before its first. Without it, a name continues after its latest write."""
    written: int = 0
    """A `seq` of that name which the log is known to have had."""
    history: str = ""
    """That of that write."""


@dataclass(slots=True, eq=False)
class Transaction:
    changes: bytes
    """The members that a transaction of a batch has, as JSON."""
    follows: Positions
    history: str
    """That of the positions that it follows."""
    checkpoint: str | None
    continued: bool
    if_positions: Positions = field(default_factory=dict)
    is_last_part: bool = False
    """Whether it ends a transaction in parts. Whatever shared its batch would appear with those."""
    stops_producer: bool = False
    """Whether its caller may have sent more before it hears of a refusal."""
    number: int = 0
    """Its place among those of its producer, from 1, once it is queued."""
    outcome: Position | Error | None = None

    @property
    def weight(self) -> int:
        return TRANSACTION_BYTES + len(self.changes)

    @property
    def terms(self) -> object:
        """What it must have in common with the rest of its batch."""
        return self if self.if_positions or self.is_last_part else (self.follows, self.history, self.continued)

    def __post_init__(self) -> None:
        """What is no JSON raises here, and not in the sender, which would take it for an outage."""
        _members(
            {
                "follows": self.follows,
                "if_positions": self.if_positions,
                "history": self.history,
                "checkpoint": self.checkpoint,
                "continued": self.continued,
            }
        )


@dataclass(eq=False)
class FirstAttempt:
    """One that is made ahead, in a pipeline."""

    batch: list[Transaction]
    unanswered: int
    """How many batches were in flight before it."""
    doubt: Doubt = field(default_factory=Doubt)
    outcome: httpx.Response | Exception | None = None


class Delivery:
    """Takes one producer's batches to its source, one at a time. Each request goes once to each gateway at most."""

    def __init__(self, gateways: Gateways, origin: Origin) -> None:
        self.name = origin.name or _temporary_name()
        self._is_only_writer = not origin.name
        """A name that its caller chose may have other writers, so its `seq` does not prove what was written."""
        self._gateways, self._source = gateways, origin.source
        self.offset = origin.seq if origin.name else origin.seq or 0
        """A transaction's `seq` less its number. `None` until the name's latest write has been read."""
        self._instance = uuid.uuid4().hex if self.offset is None else None
        """Another producer of that name may take the same `seq`. This keeps an equal write from passing for a retry."""
        self._batch: list[Transaction] = []
        """What the next attempt has, while the one before has left no outcome."""
        self._doubt, self._doubted = Doubt(), 0
        """The attempts that begin with its first `seq`, and how many transactions the largest in doubt has."""
        self._fence: tuple[Transaction, Refused] | None = None
        """One that has been sent, and the refusal that it will make final."""
        self._written = origin.written
        """The latest `seq` that it has seen written."""
        self._history = origin.history
        """That of that write. After a restore, a namesake may have come to the same `seq`."""
        self._pipeline = uuid.uuid4().hex
        self._is_pipelined = False
        """Whether the batch goes with that id. A fence does not, and so keeps out the batches behind it too."""
        self._first_outcome: httpx.Response | Exception | None = None
        self._is_renamed = False
        """Whether it has taken a new name for this batch."""

    def is_under_way(self) -> bool:
        return bool(self._batch)

    def directly_follows(self, transaction: Transaction) -> bool:
        """Whether it comes next after the latest that is written."""
        return self.offset is not None and 0 < self._written == self.offset + transaction.number - 1

    def attempt_ahead(self, attempt: FirstAttempt) -> httpx.Response | Exception:
        """It may be called on any thread."""
        members = {"consecutive": True, "pipeline": {"id": self._pipeline, "unanswered": attempt.unanswered}}
        try:
            return self._send(attempt.batch, (self.offset or 0) + attempt.batch[0].number, members, attempt.doubt)
        except Exception as error:
            return error

    def resume(self, attempt: FirstAttempt) -> None:
        """Has the next call of `attempt` go on from this one. Its failure may be due to those that were before it."""
        self._batch, self._doubt, self._is_pipelined = attempt.batch, attempt.doubt, True
        self._doubted = len(attempt.batch) if attempt.doubt.attempts else 0
        counts = not attempt.unanswered or isinstance(attempt.outcome, httpx.Response)
        self._first_outcome = attempt.outcome if counts else None

    def attempt(self, front: list[Transaction]) -> Sequence[Position | Error]:
        """The outcomes of some transactions from the front of the queue. If it raises, call it again."""
        self._batch = self._batch or front
        outcomes: Sequence[Position | Error] = []
        try:
            while not outcomes:
                outcomes = self._fence_off(*self._fence) if self._fence else self._attempt_batch()
                if outcomes and self._rename_after(outcomes[0]):
                    outcomes = []
        except Refused as refusal:
            outcomes = self._without_verdict(refusal)
        self._batch, self._doubt, self._doubted, self._fence = [], Doubt(), 0, None
        self._is_pipelined = self._is_renamed = False
        return outcomes

    def _rename_after(self, outcome: Position | Error) -> bool:
        """Takes a new name if the source has forgotten its own, and certainly lacks the batch."""
        is_forgotten = isinstance(outcome, Refused) and outcome.code == "producer_forgotten"
        if not is_forgotten or not self._is_only_writer or self._doubted or self._is_renamed:
            return False
        self.name, self._written, self._is_renamed = _temporary_name(), 0, True
        return True

    @property
    def _seq(self) -> int:
        """That of the batch's first transaction."""
        return (self.offset or 0) + self._batch[0].number

    def _give_up(self, why: str) -> list[InDoubt]:
        """The outcomes of the transactions that may have been written."""
        advice = f"by `latest_write` or in the log of `{self._source}`, look for the producer `{self.name}`"
        seqs = range(self._seq, self._seq + self._doubted)
        return [InDoubt(f"it may have been written, and {why}; {advice} with `seq` {seq}") for seq in seqs]

    def _attempt_batch(self) -> Sequence[Position | Error]:
        """Nothing, if something else is to be tried next."""
        batch = self._batch
        if self.offset is None and (refused := self._continue_after_latest()):
            return [refused] * len(batch)
        if not self._is_consecutive() and (rewound := self._rewound()):
            return [rewound] * len(batch)
        try:
            return _positions(len(batch), self._post(batch))
        except Refused as error:
            refusal = error
        if refusal.code == "seq_conflict" and (rewound := self._rewound()):
            return [rewound] * len(batch)
        if _is_passing(refusal):
            raise refusal
        latest = self._latest() if self._doubted else None
        if latest and latest.seq >= self._seq:
            return self._written_up_to(latest, refusal)
        if len(batch) > 1 and refusal.status in (HTTPStatus.BAD_REQUEST, HTTPStatus.REQUEST_ENTITY_TOO_LARGE):
            # Ever smaller batches write all that precedes the bad one, and single it out.
            self._batch = batch[: len(batch) // 2]
        elif latest:
            empty = Transaction(encode(None, None, ()), {}, "", latest.checkpoint, latest.continued)
            self._fence = empty, refusal
        else:
            return [refusal] * len(batch)
        return []

    def _continue_after_latest(self) -> Refused | None:
        """Numbers the batch after its name's latest write, or gives its refusal."""
        try:
            latest = self._latest()
        except Refused as refusal:
            if _is_passing(refusal):
                raise
            return refusal
        if latest.seq < self._written and (rewound := self._rewound()):
            return rewound
        if latest.continued and not self._batch[0].continued:
            return _conflict(
                f"`{self.name}` has left a transaction in parts unfinished, and this write would publish half of it; "
                "to end it, give the `seq` of `latest_write`"
            )
        self.offset, self._written = latest.seq + 1 - self._batch[0].number, latest.seq
        self._history = latest.position.history
        return None

    def _is_consecutive(self) -> bool:
        return self.directly_follows(self._batch[0])

    def _rewound(self) -> Refused | None:
        """The refusal of all further writes, if the log has lost some that were acknowledged."""
        try:
            if not self._written or self._latest().seq >= self._written:
                return None
        except Refused as refusal:
            if _is_passing(refusal):
                raise
            return refusal if not self._doubted else None
        return _conflict(
            f"`{self._source}` has been put back to before `seq` {self._written} of the producer `{self.name}`; "
            "make a new producer, and go on from what `latest_write` gives"
        )

    def _fence_off(self, fence: Transaction, refusal: Refused) -> Sequence[Position | Error]:
        """The refusal, unless an attempt that was in doubt has come first."""
        try:
            self._post([fence])
        except Refused as conflict:
            if conflict.code != "seq_conflict":
                raise
            return self._written_up_to(self._latest(), refusal)
        return [refusal]

    def _written_up_to(self, latest: LatestWrite, refusal: Refused) -> Sequence[Position | Error]:
        count = latest.seq + 1 - self._seq
        if self._is_only_writer and 0 < count <= self._doubted:
            self._written = latest.seq
            return _positions(count, latest.position)
        return self._give_up(f"its retry was refused: {refusal}")

    def _without_verdict(self, refusal: Refused) -> Sequence[Position | Error]:
        """For a refusal that says nothing of the batch. One of the token or of the moment may pass."""
        if refusal.status == HTTPStatus.UNAUTHORIZED or _is_passing(refusal):
            raise Unavailable(str(refusal)) from refusal
        return self._give_up(f"the cluster does not say: {refusal}")

    def _latest(self) -> LatestWrite:
        """The producer's latest write, but none that was sent behind the batch."""
        reaching = self._seq if self._is_pipelined else None
        latest = latest_write(self._gateways, self._source, self.name, reaching, patience=0)
        return latest or LatestWrite(0, Position.of(0, ""), None)

    def _post(self, batch: list[Transaction]) -> Position:
        members: dict[str, object] = {"consecutive": True} if self._is_consecutive() else {}
        if self._is_pipelined and not self._fence:
            members["pipeline"] = {"id": self._pipeline, "unanswered": 0}
        sent, self._first_outcome = self._first_outcome, None
        if isinstance(sent, Exception):
            raise sent
        try:
            sent = sent or self._send(batch, self._seq, members, self._doubt)
        finally:
            if self._doubt.attempts:
                self._doubted = max(self._doubted, len(batch))
        position, self._written = _read_position(self._gateways, sent.json()), self._seq + len(batch) - 1
        self._history = position.history
        return position

    def _send(self, batch: list[Transaction], seq: int, members: Mapping[str, object], doubt: Doubt) -> httpx.Response:
        first, last = batch[0], batch[-1]
        header = {"producer": self.name, "seq": seq, "follows": first.follows, "checkpoint": last.checkpoint, **members}
        if first.if_positions:
            header["if_positions"] = first.if_positions
        if first.history:
            header["history"] = first.history
        # After a change of name, only this shows a restore.
        if self._history and not (self._is_only_writer and self._written):
            header["previous"] = self._history
        if self._instance:
            header["instance"] = self._instance
        if last.continued:
            header["continued"] = True
        if first is last:
            endpoint, changes = "transactions", first.changes
        else:
            endpoint, changes = "batches", b'"transactions":[{%b}]' % b"},{".join(each.changes for each in batch)
        body, headers = b"{%b,%b}" % (_members(header), changes), {"Content-Type": "application/json"}
        path = f"sources/{segment(self._source)}/{endpoint}"
        with self._gateways.sightings.checking({**first.follows, **first.if_positions}):
            return self._gateways.send("POST", path, doubt=doubt, patience=0, content=body, headers=headers)


def latest_write(
    gateways: Gateways, source: str, producer: str, reaching: int | None = None, **options: Any
) -> LatestWrite | None:
    """With `reaching`, the `seq` and the position are those of the earliest write that is known to reach that `seq`."""
    try:
        latest = gateways.send("GET", f"sources/{segment(source)}/producers/{segment(producer)}", **options).json()
    except Refused as refusal:
        if refusal.code != "unknown_producer":
            raise
        return None
    if reaching:
        latest |= next((write for write in latest.get("earlier", ()) if write["seq"] >= reaching), {})
    position = _read_position(gateways, latest)
    return LatestWrite(latest["seq"], position, latest["checkpoint"], latest.get("continued", False))


def source_rows(gateways: Gateways, source: str, relation: str, where: Mapping[str, str | int]) -> SourceRows:
    path = f"sources/{segment(source)}/relations/{segment(relation)}"
    document = parse(gateways.send("GET", path, params=dict(where)).text, canonical_number)
    columns = tuple(column["name"] for column in document["columns"])
    return SourceRows(columns, [tuple(row) for row in document["rows"]], _read_position(gateways, document))


def encode(
    insert: Rows | None = None,
    delete: Rows | None = None,
    clear: Clears = (),
    meta: Mapping[str, Any] | None = None,
    alone: bool = False,
) -> bytes:
    def values(row: Sequence[Any]) -> list[Any]:
        if type(row) not in (tuple, list) and isinstance(row, str | bytes | Mapping | Set | Iterator):
            raise TypeError(f"a row is a list or a tuple of values, unlike {row!r}")
        return list(row)

    def listed(relation: str, rows: Collection[Sequence[Any]]) -> list[list[Any]]:
        """What can be read only once would be empty in a block that is repeated, and its `clear` would then stand."""
        if isinstance(rows, Sized) and not isinstance(rows, Iterator):
            count, read = len(rows), [values(row) for row in rows]
            if count == len(read) == len(rows):
                return read
        kind = type(rows).__name__
        raise TypeError(f"the rows of `{relation}` are a list or another collection, unlike this {kind}; use list(…)")

    def lists(rows: Rows | None) -> dict[str, list[list[Any]]]:
        return {relation: listed(relation, some) for relation, some in (rows or {}).items()}

    members = {
        "meta": meta,
        "alone": alone or None,
        "clear": clear or None,
        "delete": lists(delete),
        "insert": lists(insert),
    }
    return _members({name: value for name, value in members.items() if value is not None})


def _temporary_name() -> str:
    return f"python-{uuid.uuid4().hex}~made~{time.time_ns() // 1_000_000}"


def _is_passing(refusal: Refused) -> bool:
    """Whether it is of the token or of the moment, and says nothing of the batch."""
    is_crowded = refusal.status == HTTPStatus.TOO_MANY_REQUESTS and refusal.code != "too_many_facts"
    return refusal.code == "token_expired" or is_crowded


def _conflict(detail: str) -> Refused:
    return Refused({"code": "seq_conflict", "status": HTTPStatus.CONFLICT.value, "detail": detail})


def _read_position(gateways: Gateways, document: Any) -> Position:
    history = document.get("history", "")
    gateways.sightings.note(history)
    return Position.of(document["position"], history)


def _positions(count: int, last: Position) -> list[Position]:
    """Those of a batch, which stands or is undone as a whole."""
    return [Position.of(number, last.history) for number in range(last + 1 - count, last + 1)]


def _members(document: Mapping[str, object]) -> bytes:
    """An object as JSON, less its braces."""
    return dumps(document)[1:-1]
