"""Writing to a source: in order, exactly once, and in batches that form by themselves.

A producer has a few batches in flight, and the next is whatever has come up meanwhile. Its thread keeps trying through
any outage, for as long as something is queued. Whoever waits for it hears of an outage that has lasted the timeout.

Every call is a new transaction, and only that thread retries one. A caller who repeated a `write` would have it written
twice, so the producer takes no more while the outcome of one is unheard.
"""

import os
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from itertools import islice
from typing import Any

from .delivery import Clears, Delivery, Origin, Rows, Transaction, encode
from .documents import Position, Positions
from .errors import Aborted, Error, InDoubt, Refused, Unavailable, Unresolved
from .gateways import AFTER_FORK, Gateways, pause
from .pipeline import Pipeline

BATCH_BYTES = 4 << 20
"""A batch is no larger, unless it is one transaction."""
BATCH_TRANSACTIONS = 1 << 14
"""Nor has it more transactions, so that it fits `alone_backlog` with room to spare."""
BUFFER_BYTES = 32 << 20
"""By default, callers block while so much has yet to be acknowledged."""


@dataclass(frozen=True)
class _Outage:
    """Why the latest attempt has failed, when that began, and since when all have failed."""

    error: Exception
    attempted: float
    since: float

    def ends_wait(self, began: float, patience: float) -> bool:
        # Time does not mend a token, nor whatever its function has raised.
        is_urgent = not isinstance(self.error, Unavailable) or isinstance(self.error.__cause__, Refused)
        return self.attempted >= began and (is_urgent or time.monotonic() - max(began, self.since) >= patience)


class Receipt:
    """What has become of a transaction that was sent."""

    def __init__(self, producer: "Producer", transaction: Transaction) -> None:
        self._producer = producer
        self._transaction = transaction

    def done(self) -> bool:
        """Whether `result` would answer at once."""
        return self._transaction.outcome is not None

    def result(self) -> Position:
        """Waits for its position. Raises `Refused`, `Aborted`, `InDoubt`, or `Unavailable`, after which wait again."""
        return self._producer._position(self._transaction, time.monotonic())


class Producer:
    """Writes to one source. Threads may share it. As a context manager, it is flushed at the end.

    A transaction from `send` that is refused stops the producer: all before it are written, and none after it. So does
    any that ends `InDoubt`. `Unavailable` drops nothing: whatever is queued is tried until the client is closed.

    Once a restore has undone some of its writes, all further ones are refused. In a forked process it begins anew under
    another name, or is stopped if its name was given or it is between parts.
    """

    def __init__(self, gateways: Gateways, origin: Origin, room: int, unfinished: set["Producer"]) -> None:
        self._gateways, self._origin, self._buffer_bytes, self._unfinished = gateways, origin, room, unfinished
        self._begin(origin, None)

    def _begin(self, origin: Origin, failure: Error | None) -> None:
        self._delivery = Delivery(self._gateways, origin)
        self._count = 0
        """How many transactions it has queued."""
        self._condition = threading.Condition()
        self._pipeline = Pipeline(self._delivery, self._condition)
        self._queue: deque[Transaction] = deque()
        """All that have no outcome yet. Their numbers are consecutive."""
        self._room = self._buffer_bytes
        self._unresolved: list[Transaction] = []
        """Those whose `write` has ended without their outcome, until a caller has that."""
        self._is_between_parts = False
        self._is_sending = False
        self._outage: _Outage | None = None
        self._failure = failure
        """Why it has stopped for good."""
        self._process = os.getpid()

    @property
    def name(self) -> str:
        """The one that it was given, or else a temporary one. That changes once its source has forgotten it."""
        return self._delivery.name

    @property
    def seq(self) -> int:
        """That of the latest transaction that it was given. A name without a `seq` has it from its first write on."""
        return (self._delivery.offset or 0) + self._count

    @property
    def _changed(self) -> threading.Condition:
        """The lock. Every call begins by taking it, so a fork is noticed here. What was queued is the parent's."""
        if self._process != os.getpid():
            with AFTER_FORK:
                if self._process != os.getpid():
                    for transaction in self._queue:
                        transaction.outcome = InDoubt("only the process that sent it learns its outcome")
                    is_bound = self._origin.name or self._is_between_parts
                    forked = Error("it belongs to the process from which this one was forked; make another here")
                    self._unfinished.discard(self)
                    origin = Origin(self._origin.source, self._origin.name)
                    self._begin(origin, self._failure or (forked if is_bound else None))
        return self._condition

    @property
    def _unsent(self) -> int:
        """The weight of what is queued, and not in the pipeline."""
        return self._buffer_bytes - self._room - self._pipeline.weight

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
        clear: Clears = (),
        follows: Positions | None = None,
        history: str | None = None,
        checkpoint: str | None = None,
        continued: bool = False,
        meta: Mapping[str, Any] | None = None,
        alone: bool = False,
        if_positions: Positions | None = None,
    ) -> Receipt:
        """Queues a new transaction. It blocks only while the buffer is full, and if it raises, it has queued nothing.

        What `clear` names is emptied first, and then the deletes apply. No cut holds it without the positions
        that it `follows`, and it is refused if a restore has undone one: give the `history` of those that come from
        another process. The `checkpoint` of a producer's latest transaction is kept, for `Client.latest_write`.
        A part that is `continued` keeps itself and all after it out of every cut, until this producer sends the last.

        One that is `alone` gets a cut of its own, whose diffs name it as their cause. Its `meta` is logged with it.
        With `if_positions`, a position of this source, it is refused if a later transaction has changed the source.
        """
        changes = encode(insert, delete, clear, meta, alone)
        transaction = self._transaction(changes, (follows, if_positions), history, checkpoint, continued)
        transaction.stops_producer = True
        self._enqueue(transaction, time.monotonic())
        return Receipt(self, transaction)

    def write(
        self,
        *,
        insert: Rows | None = None,
        delete: Rows | None = None,
        clear: Clears = (),
        follows: Positions | None = None,
        history: str | None = None,
        checkpoint: str | None = None,
        continued: bool = False,
        meta: Mapping[str, Any] | None = None,
        alone: bool = False,
        if_positions: Positions | None = None,
    ) -> Position:
        """Sends a new transaction, and waits for its position. If it is refused, the producer goes on without it.

        After `Unavailable` it is still being tried: wait for the error's `receipt`, or `flush`. Until one of those has
        given its outcome, `write` and `send` raise `Unresolved`.
        """
        changes = encode(insert, delete, clear, meta, alone)
        transaction = self._transaction(changes, (follows, if_positions), history, checkpoint, continued)
        began = time.monotonic()
        with self._changed:
            try:
                self._enqueue(transaction, began)
                return self._position(transaction, began)
            except BaseException as error:
                if transaction.number and error is not transaction.outcome:
                    self._unresolved.append(transaction)
                    self._unfinished.add(self)
                    if isinstance(error, Unavailable):
                        error.receipt = Receipt(self, transaction)
                raise

    def flush(self) -> None:
        """Waits until all that was sent so far is written.

        Raises the failure that has stopped the producer, or the refusal of a `write` that ended without its outcome.
        """
        with self._changed:
            count, began = self._count, time.monotonic()
            self._wait(lambda: not self._queue or self._queue[0].number > count, began)
            if self._failure:
                self._unfinished.discard(self)
                raise self._failure
            for transaction in [each for each in self._unresolved if each.number <= count]:
                self._position(transaction, began)

    def _close(self) -> Exception | None:
        """Flushes it, or gives up what is left and says why."""
        with self._changed:
            try:
                if self in self._unfinished:
                    self.flush()
            except Exception as error:
                if not self._queue:
                    return error
                left = f"the last {len(self._queue)} transactions of `{self.name}`, up to `seq` {self.seq}"
                failure = Unavailable(f"closed, though {left}, may not be written; `latest_write` tells: {error}")
                # An attempt may be under way, and which transactions it has is not known here.
                self._settle([InDoubt(str(failure))] * len(self._queue))
                self._unfinished.discard(self)
                return failure
            return None

    def _transaction(
        self,
        changes: bytes,
        positions: Iterable[Positions | None],
        history: str | None,
        checkpoint: str | None,
        continued: bool,
    ) -> Transaction:
        follows, if_positions = (dict(each or {}) for each in positions)
        named = follows | if_positions
        history = (history or self._gateways.sightings.history_of(named)) if named else ""
        return Transaction(changes, follows, history, checkpoint, continued, if_positions)

    def _enqueue(self, transaction: Transaction, began: float) -> None:
        size = transaction.weight
        with self._changed:
            self._wait(lambda: size <= self._room or not self._queue or bool(self._unresolved), began)
            if self._failure:
                self._unfinished.discard(self)
                raise Aborted(self._failure)
            if self._gateways.is_closed():
                raise Error("the client is closed")
            if self._unresolved:
                raise Unresolved(Receipt(self, self._unresolved[0]))
            self._count = transaction.number = self._count + 1
            transaction.is_last_part = self._is_between_parts and not transaction.continued
            self._is_between_parts = transaction.continued
            if self._pipeline.attempts and (not self._unsent or self._unsent < BATCH_BYTES <= self._unsent + size):
                self._changed.notify_all()
            self._room -= size
            self._queue.append(transaction)
            self._unfinished.add(self)
            self._start()

    def _position(self, transaction: Transaction, began: float) -> Position:
        with self._changed:
            self._wait(lambda: transaction.outcome is not None, began)
            if transaction in self._unresolved:
                self._unresolved.remove(transaction)
            self._note_if_finished()
            if isinstance(transaction.outcome, Error):
                if self._failure and self._failure in (transaction.outcome, transaction.outcome.__cause__):
                    self._unfinished.discard(self)
                raise transaction.outcome
        assert transaction.outcome is not None
        return transaction.outcome

    def _wait(self, is_over: Callable[[], bool], began: float) -> None:
        """This and the three below need the lock."""
        while not is_over():
            if self._outage and self._outage.ends_wait(began, self._gateways.patience):
                error = self._outage.error
                # Each caller gets its own, which may be given a receipt.
                raise Unavailable(str(error)) if isinstance(error, Unavailable) else error from error.__cause__
            self._start()
            self._changed.wait()

    def _start(self) -> None:
        if not self._is_sending:
            threading.Thread(target=self._run, name=f"cutwater {self.name}").start()
            self._is_sending = True

    def _settle(self, outcomes: Iterable[Position | Error]) -> None:
        """Gives the transactions at the front of the queue their outcomes."""
        for outcome in outcomes:
            transaction = self._queue.popleft()
            transaction.outcome = outcome
            self._room += transaction.weight
            if isinstance(outcome, InDoubt) or (isinstance(outcome, Refused) and transaction.stops_producer):
                self._failure = self._failure or outcome
        # What was sent ahead can have been written only behind the transaction that has failed.
        ahead = self._pipeline.attempts
        doubted = ahead[-1].batch[-1].number if ahead and isinstance(self._failure, InDoubt) else 0
        while self._failure and self._queue:
            transaction = self._queue.popleft()
            if transaction.number <= doubted:
                transaction.outcome = InDoubt(f"it was sent behind a transaction that is in doubt: {self._failure}")
            else:
                transaction.outcome = Aborted(self._failure)
        self._note_if_finished()
        self._changed.notify_all()

    def _note_if_finished(self) -> None:
        if not self._queue and not self._failure and not self._unresolved:
            self._unfinished.discard(self)

    def _run(self) -> None:
        """The sender's thread. It ends when nothing is queued, or when an outage keeps the program from ending."""
        while batch := self._next_batch():
            attempted = time.monotonic()
            try:
                outcomes = self._delivery.attempt(batch)
            except Exception as error:
                self._note_outage(error, attempted)
                pause()
                continue
            with self._changed:
                self._outage = None
                self._settle(outcomes if self._queue else ())

    def _note_outage(self, error: Exception, attempted: float) -> None:
        with self._changed:
            self._outage = _Outage(error, attempted, self._outage.since if self._outage else attempted)
            self._changed.notify_all()
            if not threading.main_thread().is_alive() and self._outage.ends_wait(0, self._gateways.patience):
                self._is_sending = False
                raise Unavailable(
                    f"the program ends, and {len(self._queue)} transactions may not be written"
                ) from error

    def _next_batch(self) -> list[Transaction]:
        """The one at the front of the queue, once it is to be seen through. Meanwhile it sends others ahead."""
        with self._changed:
            ahead = self._pipeline.attempts
            while self._queue:
                if self._delivery.is_under_way() or (ahead and ahead[0].batch[0] is not self._queue[0]):
                    return self._batch(0, ahead[0].batch[0].number - self._queue[0].number if ahead else None)
                if attempt := self._pipeline.pop():
                    self._delivery.resume(attempt)
                    return attempt.batch
                delay = self._pipeline.delay(self._unsent >= BATCH_BYTES) if self._unsent else None
                if delay == 0:
                    batch = self._batch(sum(len(attempt.batch) for attempt in ahead), None)
                    # The producer goes on after the refusal of a `write`, so nothing can be sent behind one.
                    follows_on = ahead or self._delivery.directly_follows(batch[0])
                    if follows_on and all(each.stops_producer for each in batch) and self._pipeline.send(batch):
                        continue
                    if not ahead:
                        return batch
                self._changed.wait(delay or None)
            self._is_sending = False
            return []

    def _batch(self, start: int, stop: int | None) -> list[Transaction]:
        """As many as can go together, from the front of a slice of the queue."""
        batch: list[Transaction] = []
        size = 0
        for transaction in islice(self._queue, start, stop):
            size += len(transaction.changes)
            if batch and (
                size > BATCH_BYTES or len(batch) == BATCH_TRANSACTIONS or transaction.terms != batch[0].terms
            ):
                break
            batch.append(transaction)
        return batch
