"""Several batches of one producer in flight, for one that is far from the cluster or has much to write.

Only each batch's first attempt is made ahead, and their ends are taken in order. If one has failed, the producer goes
on with that batch as if it were the only one, as all before it have been answered, and sends nothing new meanwhile.
The log applies a batch only after its predecessor, so none behind one that is refused is ever written.
"""

import math
import threading
import time
from collections import deque

from .delivery import Delivery, FirstAttempt, Transaction

DEPTH = 8
"""The most batches in flight."""
ROUND_TRIP_A_BATCH = 0.008
"""Batches that are not full get a place for each such part of the quickest round trip. A nearby producer has one."""
CONGESTED = 1.0
"""While answers take longer, the link or the cluster has enough to do with one batch."""


class Pipeline:
    """Every call needs the lock of `changed`, which is notified when an attempt ends."""

    def __init__(self, delivery: Delivery, changed: threading.Condition) -> None:
        self._delivery, self._changed = delivery, changed
        self.attempts: deque[FirstAttempt] = deque()
        self.weight = 0
        """That of their transactions."""
        self._last_sent, self._quickest, self._latest = -math.inf, math.inf, 0.0

    def delay(self, is_full: bool) -> float | None:
        """For how long the next batch is to be held back; `None` for until an attempt ends."""
        if not self.attempts:
            return 0
        places = DEPTH if is_full else min(DEPTH, min(self._quickest, self._latest) // ROUND_TRIP_A_BATCH)
        has_failed = any(isinstance(attempt.outcome, Exception) for attempt in self.attempts)
        if len(self.attempts) >= places or has_failed or self._latest > CONGESTED:
            return None
        return max(0, self._last_sent + self._latest / places - time.monotonic())

    def send(self, batch: list[Transaction]) -> bool:
        """Begins a batch's first attempt, unless no thread can be started, as while the program ends."""
        attempt, self._last_sent = FirstAttempt(batch, len(self.attempts)), time.monotonic()
        try:
            threading.Thread(target=self._make, args=(attempt,), name="cutwater write", daemon=True).start()
        except RuntimeError:
            return False
        self.attempts.append(attempt)
        self.weight += sum(transaction.weight for transaction in batch)
        return True

    def pop(self) -> FirstAttempt | None:
        """The earliest attempt, if it has ended."""
        if not self.attempts or self.attempts[0].outcome is None:
            return None
        self.weight -= sum(transaction.weight for transaction in self.attempts[0].batch)
        return self.attempts.popleft()

    def _make(self, attempt: FirstAttempt) -> None:
        began = time.monotonic()
        outcome = self._delivery.attempt_ahead(attempt)
        took = time.monotonic() - began
        with self._changed:
            attempt.outcome = outcome
            if took > CONGESTED or not isinstance(outcome, Exception):
                self._quickest, self._latest = min(self._quickest, took), took
            self._changed.notify_all()
