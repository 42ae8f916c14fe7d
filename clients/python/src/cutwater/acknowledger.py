"""Acknowledging a subscription's events, and renewing its lease.

A thread does both. So a reader keeps its lease however long an event takes, and loses it when its process dies, is
paused or is cut off.
"""

import threading
import time
from contextlib import suppress

import httpx

from .errors import Refused
from .gateways import Gateways

INTERVAL = 1.0
"""How often events are acknowledged, unless the lease needs more."""
RENEWALS = 4
"""A lease is renewed at least so many times within its duration."""


class Acknowledger:
    """Runs within a `with` block, at whose end it acknowledges once more and gives the lease up."""

    def __init__(self, gateways: Gateways, path: str, lease: float | None, running: set["Acknowledger"]) -> None:
        self._gateways, self._path, self._lease, self._running = gateways, path, lease, running
        self._is_reading = True
        self.number: int | None = None
        """That of its lease."""
        self.applied: dict[str, str] = {}
        """The cursors of the latest event that has been applied."""
        self.given: dict[str, str] = {}
        """The cursor that the reader began after. Whoever stored it may have died before it acknowledged that."""
        self._sent, self._renewed = self.applied, time.monotonic()
        self._is_over = threading.Event()
        self._thread = threading.Thread(target=self._run, daemon=True)

    def __enter__(self) -> "Acknowledger":
        self._thread.start()
        self._running.add(self)
        return self

    def __exit__(self, *_: object) -> None:
        self._is_reading = False
        self.stop()
        self._running.discard(self)

    def stop(self) -> None:
        """Acknowledges once more. A reader may still be handling an event, and then its lease is left to run out."""
        self._is_over.set()
        self._thread.join(2 * INTERVAL)

    def parameters(self) -> dict[str, str]:
        """Those that ask for the lease."""
        own = {"lease_number": str(self.number)} if self.number else {}
        return {} if self._lease is None else {"lease": f"{self._lease * 1000:.0f}ms", "renew": "acks"} | own

    def on_opened(self, response: httpx.Response, asked: float) -> None:
        self.number, self._renewed = int(response.headers.get("cutwater-lease", 0)) or None, asked
        self.applied = self.applied or self.given

    def check_lease(self) -> None:
        """After a pause, the events that have been waiting may have gone to another reader."""
        if self._lease and time.monotonic() - self._renewed >= self._lease:
            self._acknowledge(None)

    def _run(self) -> None:
        """A failure needs no more than the next attempt. If the lease is lost, the stream ends."""
        is_last = False
        while not is_last and not self._gateways.is_closed():
            is_last = self._is_over.wait(min(INTERVAL, self._lease / RENEWALS) if self._lease else INTERVAL)
            # The caller's function for tokens may raise anything.
            with suppress(Exception):
                self._acknowledge(0)
                if is_last and self.number and not self._is_reading:
                    self._gateways.send("DELETE", f"{self._path}/leases/{self.number}", patience=0)

    def _acknowledge(self, patience: float | None) -> None:
        applied, began = self.applied, time.monotonic()
        body = {**({} if applied is self._sent else applied), **({"lease": self.number} if self.number else {})}
        if body:
            try:
                self._gateways.send("POST", f"{self._path}/acks", json=body, patience=patience)
            except Refused as refusal:
                # An event from beyond the retention cannot be acknowledged. Later ones can.
                if refusal.code != "cursor_gone":
                    raise
            self._sent, self._renewed = applied, max(self._renewed, began)
