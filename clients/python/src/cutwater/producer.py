"""Writing to a source: in order, exactly once, and in batches that form by themselves.

A producer has one batch in flight, and the next is whatever has come up meanwhile. Its thread keeps trying through any
outage, for as long as something is queued. Whoever waits for it hears of an outage that has lasted the timeout.
"""

import os
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass

from .delivery import Delivery, Rows, Transaction, encode, latest_write
from .documents import Positions
from .errors import Aborted, Ambiguous, Error, InDoubt, Refused, Unavailable
from .gateways import AFTER_FORK, Gateways, pause
from .spent import guarding, note_failure
from .undoing import undoers

BATCH_BYTES = 4 << 20
"""A batch is no larger, unless it is one transaction."""
BUFFER_BYTES = 32 << 20
"""By default, callers block while so much has yet to be acknowledged."""
TRANSACTION_BYTES = 256
"""What a waiting transaction counts for, beyond its JSON."""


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

    def __init__(self, producer: "Producer", transaction: Transaction, repeated_after: int = 0) -> None:
        self._producer = producer
        self._transaction = transaction
        self._repeated_after = repeated_after
        """If this is for an equal `write` that has queued nothing: the producer's `seq` at that call."""

    def done(self) -> bool:
        """Whether `result` would answer at once."""
        return self._transaction.outcome is not None

    def result(self) -> int:
        """Waits for its position. Raises `Refused`, `Aborted`, `InDoubt`, or `Unavailable`, after which wait again.

        For a `write` that equalled an earlier one it raises `Ambiguous`, unless that still stood.
        """
        began = time.monotonic()
        if self._repeated_after:
            self._producer._confirm_repeat(self._transaction, self._repeated_after, began)
        return self._producer._position(self._transaction, began)


class Producer:
    """Writes to one source. Threads may share it. As a context manager, it is flushed at the end.

    A transaction from `send` that is refused stops the producer: all before it are written, and none after it. So does
    any that ends `InDoubt`. `Unavailable` drops nothing: whatever is queued is tried until the client is closed.

    Once a restore has undone some of its writes, all further ones are refused. In a forked process it begins anew under
    another name, or is stopped if its name was given or it is between parts.
    """

    def __init__(
        self, gateways: Gateways, source: str, name: str | None, seq: int, room: int, unfinished: set["Producer"]
    ) -> None:
        self._gateways, self._source, self._unfinished = gateways, source, unfinished
        self._given_name, self._buffer_bytes = name, room
        self._begin(seq, None)

    def _follow(self, written: int) -> None:
        """Has it write nothing on a log that lacks this `seq`."""
        self._delivery.written = written

    def _begin(self, seq: int, failure: Error | None) -> None:
        self._delivery = Delivery(self._gateways, self._source, self._given_name)
        self.name = self._delivery.name
        self.seq = seq
        """The number of the latest transaction that it was given."""
        self._condition = threading.Condition()
        self._queue: deque[Transaction] = deque()
        """All that have no outcome yet. Their `seq`s are consecutive."""
        self._room = self._buffer_bytes
        self._unheard: dict[int, Transaction] = {}
        """By `seq`, those whose `write` has ended without their outcome, until a caller has that."""
        self._repeats: dict[int, tuple[Transaction, int]] = {}
        """By `seq`, those that an equal `write` has repeated before anybody could tell whether they stand, and when."""
        self._confirmed = 0
        """The latest `seq` that a caller has been told is written."""
        self._last_part = 0
        """The `seq` of the latest that is `continued`."""
        self._is_sending = False
        self._outage: _Outage | None = None
        self._failure = failure
        """Why it has stopped for good."""
        self._process = os.getpid()

    @property
    def _changed(self) -> threading.Condition:
        """The lock. Every call begins by taking it, so a fork is noticed here. What was queued is the parent's."""
        if self._process != os.getpid():
            with AFTER_FORK:
                if self._process != os.getpid():
                    for transaction in self._queue:
                        transaction.outcome = InDoubt("only the process that sent it learns its outcome")
                    is_bound = self._given_name or self._is_between_parts()
                    forked = Error("it belongs to the process from which this one was forked; make another here")
                    self._unfinished.discard(self)
                    self._begin(0, self._failure or (forked if is_bound else None))
        return self._condition

    def _is_between_parts(self) -> bool:
        return 0 < self._last_part == self.seq

    def __enter__(self) -> "Producer":
        return self

    def __exit__(self, failure: object, *_: object) -> None:
        if failure is None:
            self.flush()
        else:
            note_failure()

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
        """Queues a new transaction. It blocks only while the buffer is full, and if it raises, it has queued nothing.

        The relations in `clear` are emptied first, and then the deletes apply. No cut holds it without the positions
        that it `follows`. The `checkpoint` of a producer's latest transaction is kept, for `Client.latest_write`.
        A part that is `continued` keeps itself and all after it out of every cut, until this producer sends the last.
        """
        with guarding(self._source, insert, delete, clear, self._is_between_parts()) as (insert, delete):
            changes = encode(insert, delete, clear)
            transaction = Transaction(changes, dict(follows or {}), checkpoint, continued, stops_producer=True)
            self._enqueue(transaction, time.monotonic())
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

        After `Unavailable` it is still being tried: wait for the error's `receipt`. An equal call in its place gives
        the first one's position, if nothing has undone that since. If this producer has, it is a new transaction, and
        if another may have, it raises `Ambiguous`. While the outage lasts, that is left to the receipt and to `flush`.
        """
        with guarding(self._source, insert, delete, clear, self._is_between_parts()) as (insert, delete):
            return self._write(Transaction(encode(insert, delete, clear), dict(follows or {}), checkpoint, continued))

    def _write(self, transaction: Transaction) -> int:
        began = time.monotonic()
        with self._changed:
            earlier = next((other for other in self._unheard.values() if other == transaction), None)
            if earlier:
                del self._unheard[earlier.seq]
                self._repeats.pop(earlier.seq, None)
            seq = self.seq
            is_yet_to_come = bool(self._queue) and self._queue[-1] is earlier and not self._delivery.is_in_doubt()
        try:
            if earlier and self._stands_for_its_equal(earlier, began):
                return self._position(earlier, began)
            earlier = None
            self._enqueue(transaction, began)
            return self._position(transaction, began)
        except BaseException as error:
            queued = earlier or transaction
            if queued.seq and error is not queued.outcome:
                is_undecided = earlier and not is_yet_to_come and not isinstance(error, Ambiguous)
                with self._changed:
                    self._unheard[queued.seq] = queued
                    if is_undecided:
                        self._repeats[queued.seq] = queued, seq
                    if is_undecided or self._unheard_refusal():
                        self._unfinished.add(self)
                if isinstance(error, Unavailable):
                    error.receipt = Receipt(self, queued, seq if is_undecided else 0)
            raise

    def flush(self) -> None:
        """Waits until all that was sent so far is written.

        Raises the failure that has stopped the producer, or the refusal of a `write` that ended without its outcome,
        or `Ambiguous` for one that has queued nothing.
        """
        with self._changed:
            last = self.seq
            self._wait_for_all(time.monotonic())
            if self._failure:
                self._unfinished.discard(self)
                raise self._failure
            if refused := self._unheard_refusal():
                self._position(refused, time.monotonic())
            if last not in self._unheard:
                self._confirmed = max(self._confirmed, last)
            repeats = list(self._repeats.values())
        for earlier, seq in repeats:
            self._confirm_repeat(earlier, seq, time.monotonic())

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

    def _stands_for_its_equal(self, earlier: Transaction, began: float) -> bool:
        """Whether an equal `write` has the outcome of this one, or is a new transaction."""
        with self._changed:
            if self._last_part > earlier.seq and not earlier.continued and not self._failure:
                return False
            self._wait_for_all(began)
        if isinstance(earlier.outcome, Error):
            return not isinstance(earlier.outcome, Refused)
        is_ambiguous = False
        for producer, seq in self._undoers(earlier):
            if producer == self.name and seq not in self._unheard:
                return False
            is_ambiguous = True
        if is_ambiguous:
            raise Ambiguous(Receipt(self, earlier))
        return True

    def _confirm_repeat(self, earlier: Transaction, last: int, began: float) -> None:
        """Raises `Ambiguous` if it may have been undone before an equal `write`, which came after the `seq` `last`."""
        with self._changed:
            self._wait(lambda: not self._queue or self._queue[0].seq > last, began)
        others = self._undoers(earlier) if isinstance(earlier.outcome, int) else ()
        is_undone = any(producer != self.name or (seq or 0) <= last for producer, seq in others)
        with self._changed:
            if self._repeats.get(earlier.seq) == (earlier, last):
                del self._repeats[earlier.seq]
            self._note_if_finished()
        if is_undone:
            note_failure()
            raise Ambiguous(Receipt(self, earlier))

    def _undoers(self, written: Transaction) -> Iterator[tuple[str | None, int | None]]:
        """As `undoers`. A restore counts as this producer's own doing, as does a new checkpoint if the rows stand."""
        try:
            latest = latest_write(self._gateways, self._source, self.name)
            if not latest or latest.seq < written.seq:
                yield self.name, None
                return
            do_rows_stand = True
            for undoer in undoers(self._gateways, self._source, written):
                do_rows_stand = False
                yield undoer
            is_replaced = written.checkpoint not in (None, latest.checkpoint)
            is_by_write = self._confirmed > written.seq or latest.seq in self._unheard
            if do_rows_stand and is_replaced and is_by_write:
                yield self.name, latest.seq
        except Refused:
            yield None, None

    def _enqueue(self, transaction: Transaction, began: float) -> None:
        size = TRANSACTION_BYTES + len(transaction.changes)
        with self._changed:
            self._wait(lambda: size <= self._room or not self._queue, began)
            if self._failure:
                self._unfinished.discard(self)
                raise Aborted(self._failure)
            if self._gateways.is_closed():
                raise Error("the client is closed")
            self.seq = transaction.seq = self.seq + 1
            if transaction.continued:
                self._last_part = self.seq
            self._room -= size
            self._queue.append(transaction)
            self._unfinished.add(self)
            self._start()

    def _position(self, transaction: Transaction, began: float) -> int:
        with self._changed:
            self._wait(lambda: transaction.outcome is not None, began)
            self._unheard.pop(transaction.seq, None)
            self._note_if_finished()
            if isinstance(transaction.outcome, Error):
                if self._failure and self._failure in (transaction.outcome, transaction.outcome.__cause__):
                    self._unfinished.discard(self)
                raise transaction.outcome
            self._confirmed = max(self._confirmed, transaction.seq)
        assert transaction.outcome is not None
        return transaction.outcome

    def _wait_for_all(self, began: float) -> None:
        """This and the five below need the lock."""
        seq = self.seq
        self._wait(lambda: not self._queue or self._queue[0].seq > seq, began)

    def _wait(self, is_over: Callable[[], bool], began: float) -> None:
        while not is_over():
            if self._outage and self._outage.ends_wait(began, self._gateways.patience):
                error = self._outage.error
                note_failure()
                # Each caller gets its own, which may be given a receipt.
                raise Unavailable(str(error)) if isinstance(error, Unavailable) else error from error.__cause__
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
            if isinstance(outcome, Error):
                note_failure()
            self._room += TRANSACTION_BYTES + len(transaction.changes)
            if isinstance(outcome, InDoubt) or (isinstance(outcome, Refused) and transaction.stops_producer):
                self._failure = self._failure or outcome
        while self._failure and self._queue:
            self._queue.popleft().outcome = Aborted(self._failure)
        self._note_if_finished()
        self._changed.notify_all()

    def _unheard_refusal(self) -> Transaction | None:
        return next((each for each in self._unheard.values() if isinstance(each.outcome, Refused)), None)

    def _note_if_finished(self) -> None:
        if not self._queue and not self._failure and not self._repeats and not self._unheard_refusal():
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
        with self._changed:
            self._is_sending = bool(self._queue)
            batch: list[Transaction] = []
            size = 0
            for transaction in self._queue:
                size += len(transaction.changes)
                terms = transaction.follows, transaction.continued
                if batch and (size > BATCH_BYTES or terms != (batch[0].follows, batch[0].continued)):
                    break
                batch.append(transaction)
            return batch
