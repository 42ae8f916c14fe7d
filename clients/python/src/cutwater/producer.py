"""Writing to a source: in order, exactly once, and in batches that form by themselves.

A producer has one batch in flight, and the next is whatever has come up meanwhile. A batch whose outcome is unknown is
only ever sent again unchanged, with the same `seq`, so the cluster can tell that it is a retry.
"""

import json
import threading
from collections import deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from http import HTTPStatus
from itertools import islice
from urllib.parse import quote

from .documents import Positions
from .errors import Aborted, Error, Refused, Unavailable
from .gateways import Gateways

BATCH_BYTES = 4 << 20
"""A batch is no larger, unless it is one transaction."""
BUFFER_BYTES = 32 << 20
"""By default, callers block while so much has yet to be acknowledged."""
TRANSACTION_BYTES = 256
"""What a waiting transaction counts for, beyond its JSON."""

Rows = Mapping[str, Iterable[Sequence[str | int]]]
"""Rows by the name of their relation."""


@dataclass(slots=True)
class _Transaction:
    """Two are equal if they say the same."""

    changes: bytes
    """The members `clear`, `delete` and `insert`, as JSON."""
    follows: Positions
    checkpoint: str | None
    continued: bool
    stops_producer: bool = field(compare=False)
    """Whether its caller may have sent more before it hears of a refusal."""
    seq: int = field(default=0, compare=False)
    outcome: int | Error | None = field(default=None, compare=False)


class Receipt:
    """What has become of a transaction that was sent."""

    def __init__(self, producer: "Producer", transaction: _Transaction) -> None:
        self._producer = producer
        self._transaction = transaction

    def done(self) -> bool:
        """Whether `result` would answer at once."""
        return self._transaction.outcome is not None

    def result(self) -> int:
        """Waits for its position. Raises `Refused`, `Aborted`, or `Unavailable`, after which it can be called again."""
        return self._producer._position(self._transaction)


class Producer:
    """Writes to one source. Threads may share it. As a context manager, it is flushed at the end.

    A transaction from `send` that is refused stops the producer: all before it are written, and none after it.
    `Unavailable` drops nothing: whatever waits is tried again at the next call.
    """

    def __init__(self, gateways: Gateways, source: str, name: str, seq: int, buffer_bytes: int) -> None:
        self.name = name
        self.seq = seq
        """The number of the latest transaction that it was given."""
        self._gateways = gateways
        self._path = f"sources/{quote(source, safe='')}"
        self._changed = threading.Condition()
        self._queue: deque[_Transaction] = deque()
        """All that have no outcome yet. Their `seq`s are consecutive."""
        self._room = buffer_bytes
        self._batch: list[_Transaction] = []
        """Those at the front of the queue that are in flight, or whose outcome is unknown."""
        self._most: int | None = None
        """How many a batch may have, while the cause of a refusal is sought."""
        self._is_sending = False
        self._outage: Exception | None = None
        """Why sending was last given up."""
        self._refusal: Refused | None = None
        """Why it has stopped for good."""
        self._caller = threading.local()

    def __enter__(self) -> "Producer":
        return self

    def __exit__(self, failure: object, *_: object) -> None:
        if failure is None:
            self.flush()

    def send(
        self,
        *,
        insert: Rows | None = None,
        delete: Rows | None = None,
        clear: Sequence[str] = (),
        follows: Positions | None = None,
        checkpoint: str | None = None,
        continued: bool = False,
    ) -> Receipt:
        """Queues a transaction. It blocks only while the buffer is full, and if it raises, it has queued nothing.

        The relations in `clear` are emptied first, and then the deletes apply. No cut holds it without the positions
        that it `follows`. The `checkpoint` of a producer's latest transaction is kept, for `Client.latest_write`.
        A part that is `continued` keeps itself and all after it out of every cut, until this producer sends the last.
        """
        changes = _encode(insert, delete, clear)
        transaction = _Transaction(changes, dict(follows or {}), checkpoint, continued, stops_producer=True)
        self._enqueue(transaction)
        return Receipt(self, transaction)

    def write(
        self,
        *,
        insert: Rows | None = None,
        delete: Rows | None = None,
        clear: Sequence[str] = (),
        follows: Positions | None = None,
        checkpoint: str | None = None,
        continued: bool = False,
    ) -> int:
        """Sends a transaction, and waits for its position. If it is refused, the producer goes on without it.

        After `Unavailable`, the same call made again by the same thread is the same transaction, and is applied once.
        """
        changes = _encode(insert, delete, clear)
        transaction = _Transaction(changes, dict(follows or {}), checkpoint, continued, stops_producer=False)
        if transaction != getattr(self._caller, "unsettled", None):
            self._enqueue(transaction)
            self._caller.unsettled = transaction
        transaction = self._caller.unsettled
        with self._changed:
            self._wait(lambda: transaction.outcome is not None)
        self._caller.unsettled = None
        return self._position(transaction)

    def flush(self) -> None:
        """Waits until all that was sent so far is written. Raises the refusal that has stopped the producer, if any."""
        with self._changed:
            seq = self.seq
            self._wait(lambda: not self._queue or self._queue[0].seq > seq)
            if self._refusal:
                raise self._refusal

    def _drain(self) -> None:
        with self._changed:
            self._changed.wait_for(lambda: not self._is_sending)

    def _enqueue(self, transaction: _Transaction) -> None:
        size = TRANSACTION_BYTES + len(transaction.changes)
        with self._changed:
            self._wait(lambda: size <= self._room or not self._queue)
            if self._refusal:
                raise Aborted(self._refusal)
            self.seq = transaction.seq = self.seq + 1
            self._room -= size
            self._queue.append(transaction)
            self._start()

    def _position(self, transaction: _Transaction) -> int:
        with self._changed:
            self._wait(lambda: transaction.outcome is not None)
        if isinstance(transaction.outcome, Error):
            raise transaction.outcome
        assert transaction.outcome is not None
        return transaction.outcome

    def _wait(self, is_over: Callable[[], bool]) -> None:
        """Waits for the sender, until it next gives up. This and the two below need the lock."""
        earlier = self._outage
        while not is_over():
            if self._outage and self._outage is not earlier:
                raise self._outage
            self._start()
            self._changed.wait()

    def _start(self) -> None:
        if not self._is_sending:
            threading.Thread(target=self._run, name=f"cutwater {self.name}").start()
            self._is_sending = True

    def _settle(self, outcomes: Iterable[int | Error]) -> None:
        """Gives the transactions at the front of the queue their outcomes."""
        for outcome in outcomes:
            transaction = self._queue.popleft()
            transaction.outcome = outcome
            self._room += TRANSACTION_BYTES + len(transaction.changes)
        self._batch = []
        self._changed.notify_all()

    def _run(self) -> None:
        """The sender's thread. It ends when nothing waits, or when the cluster is out of reach."""
        try:
            while batch := self._next_batch():
                try:
                    last = self._post(batch)
                except Refused as refusal:
                    self._handle_refusal(batch, refusal)
                else:
                    with self._changed:
                        self._settle(range(last + 1 - len(batch), last + 1))
        except Exception as error:
            with self._changed:
                self._outage, self._is_sending = error, False
                self._changed.notify_all()

    def _next_batch(self) -> list[_Transaction]:
        with self._changed:
            if not self._queue:
                self._is_sending, self._most = False, None
                self._changed.notify_all()
            elif not self._batch:
                size, terms = 0, (self._queue[0].follows, self._queue[0].continued)
                for transaction in islice(self._queue, self._most):
                    size += len(transaction.changes)
                    if self._batch and (size > BATCH_BYTES or (transaction.follows, transaction.continued) != terms):
                        break
                    self._batch.append(transaction)
            return self._batch

    def _post(self, batch: list[_Transaction]) -> int:
        first, last = batch[0], batch[-1]
        header = {"producer": self.name, "seq": first.seq, "follows": first.follows, "checkpoint": last.checkpoint}
        if last.continued:
            header["continued"] = True
        if first is last:
            path, changes = "transactions", first.changes
        else:
            path, changes = "batches", b'"transactions":[{%b}]' % b"},{".join(each.changes for each in batch)
        body, headers = b"{%b,%b}" % (_members(header), changes), {"Content-Type": "application/json"}
        written = self._gateways.send("POST", f"{self._path}/{path}", content=body, headers=headers)
        return int(written.json()["position"])

    def _handle_refusal(self, batch: list[_Transaction], refusal: Refused) -> None:
        if refusal.code == "token_expired" or refusal.status == HTTPStatus.TOO_MANY_REQUESTS:
            # That is no verdict on the batch, which an earlier attempt may have written.
            raise Unavailable(str(refusal)) from refusal
        with self._changed:
            if len(batch) > 1 and refusal.status in (HTTPStatus.BAD_REQUEST, HTTPStatus.REQUEST_ENTITY_TOO_LARGE):
                # Nothing was written. Ever smaller batches write all that precedes the bad one, and single it out.
                self._batch, self._most = [], len(batch) // 2
                return
            self._most = None
            self._settle([refusal] * len(batch))
            if any(transaction.stops_producer for transaction in batch):
                self._refusal = refusal
                self._settle([Aborted(refusal)] * len(self._queue))


def _encode(insert: Rows | None, delete: Rows | None, clear: Sequence[str]) -> bytes:
    def lists(rows: Rows | None) -> dict[str, list[Sequence[str | int]]]:
        return {relation: [list(row) for row in some] for relation, some in (rows or {}).items()}

    return _members(({"clear": clear} if clear else {}) | {"delete": lists(delete), "insert": lists(insert)})


def _members(document: Mapping[str, object]) -> bytes:
    """An object as JSON, less its braces."""
    return json.dumps(document, ensure_ascii=False, separators=(",", ":"))[1:-1].encode()
