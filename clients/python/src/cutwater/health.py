"""Which gateway a client uses.

A request may rightly take long, and a stream may rightly be quiet, so neither shows whether its gateway is slow or out
of reach. While one waits, a thread asks that gateway for `/readyz`. If the answer is late, it asks some other gateways
of each zone, all at once. The client moves only if one of those answers well before its own does, and what waited is
then sent again there. Each move doubles the lead that the next one needs, so the client cannot flap.
A stream waits only while its caller does. One that has yet to be read stays, as no other gateway may still have its
events. An upload, a request with a large body, may fill the link that the checks take too. So what waits for its
gateway stays until that has answered no check for as long as the upload had lasted before, which is what sending it
again would cost.

A client learns of the other gateways from its own, unless it reaches that by another name, as through a proxy.
It asks again when a check shows that a gateway has moved, and now and then while it is in use. An idle client checks
too, less often, or all the gateways that it knows might be gone before its next request.
"""

import math
import random
import socket
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from queue import Empty, SimpleQueue
from typing import Any
from weakref import WeakSet, ref

import httpx

CHECK_INTERVAL = 0.25
BUSY_CHECK_INTERVAL = 0.08
BUSY_WINDOW = 0.8
"""A client is busy while two answers or events have come within this time. Others would then soon be held up."""
IDLE_CHECK_INTERVAL = 2.0
MARGIN = 0.04
"""By how much an answer must be late, and another gateway's ahead of it."""
LARGEST_MARGIN = 64 * MARGIN
CALM = 30.0
"""The margin is back at its least after so long without a move."""
ROUND_TRIPS = 3
"""On a new connection, an answer takes up to so many."""
RIVALS_A_ZONE = 2
RIVALS_WITHIN = 1.0
UPLOAD_BYTES = 256 << 10
UPLOAD_PATIENCE = 10.0
"""The longest silence that an upload outlasts."""
CHECKS_A_CONNECTION = 16
"""A check shows no token, so its connection is closed after so many, before the gateway would close it."""
LIST_LASTS = 30.0
"""The list of gateways is asked for again after a request that goes well this much later."""
MOVES = "Cutwater-Gateway-Moves"
CLOSE = {"Connection": "close"}


@dataclass(eq=False)
class Gateway:
    url: str
    zone: str | None = None
    failed: float = -math.inf
    round_trip: float | None = None
    """The quickest answer to a check."""
    checks: int = 0
    heard: float = -math.inf
    """When it last answered one."""
    uploads: list[float] = field(default_factory=list)
    """When each that is under way began."""
    waiting: int = 0
    """How many requests and streams wait for it."""
    sockets: WeakSet[socket.socket] = field(default_factory=WeakSet)

    def may_be_taking_upload(self) -> bool:
        lasted = self.heard - min(self.uploads, default=math.inf)
        return time.monotonic() - self.heard < min(lasted, UPLOAD_PATIENCE)


class Health:
    """`http` is for the checks alone, so that they wait behind no request. After a fork it knows what `parents` did."""

    def __init__(
        self, urls: Sequence[str], http: httpx.Client, token: Callable[[], str] = str, parents: "Health | None" = None
    ) -> None:
        self._gateways: list[Gateway] = [Gateway(url.rstrip("/")) for url in urls]
        self._named: list[Gateway] = list(self._gateways)
        self._current: Gateway = self._gateways[0]
        self._http = http
        self._lock = threading.Lock()
        self._token = token
        self._used = time.monotonic()
        """When something last waited for a gateway, or an idle check was made."""
        self._arrivals = -math.inf, -math.inf
        """When the last two answers or events came, the earlier first."""
        self._is_direct: bool = False
        """Whether the cluster has ever listed a gateway by the name that the client reaches it under."""
        self._authorization: str | None = None
        """That of the latest request that went well, to learn of the others with."""
        self._has_succeeded, self._moves_told = False, 0
        """What has happened since the list was last asked for."""
        self._learned, self._moves_known = -math.inf, 0
        self._moved, self._margin = -math.inf, MARGIN
        if parents:
            own = {
                it: Gateway(it.url, it.zone, it.failed)
                for it in [*parents._gateways, *parents._named, parents._current]
            }
            self._gateways, self._named = list(own.values()), [own[it] for it in parents._named]
            self._current, self._is_direct = own[parents._current], parents._is_direct
        self._monitor = self._start_monitor()

    def close(self) -> None:
        self._http.close()

    def acquire(self) -> Gateway:
        """The current gateway, which is checked until it is released."""
        with self._lock:
            if not self._monitor.is_alive():
                self._monitor = self._start_monitor()
            self._current.waiting += 1
            return self._current

    def release(self, gateway: Gateway) -> None:
        with self._lock:
            gateway.waiting -= 1

    @contextmanager
    def unread(self, gateway: Gateway, stream: httpx.Response) -> Iterator[None]:
        """For as long as a stream's caller is busy with an event."""
        connection = stream.extensions["network_stream"].get_extra_info("socket")
        with self._lock:
            gateway.waiting -= 1
            gateway.sockets.discard(connection)
        try:
            yield
        finally:
            with self._lock:
                gateway.waiting += 1
                gateway.sockets.add(connection)

    @contextmanager
    def sending(self, gateway: Gateway, request: httpx.Request) -> Iterator[None]:
        """For as long as a request waits for its answer."""
        began, is_upload = time.monotonic(), int(request.headers.get("Content-Length", 0)) >= UPLOAD_BYTES
        if is_upload:
            with self._lock:
                gateway.uploads.append(began)
        try:
            yield
        finally:
            if is_upload:
                with self._lock:
                    gateway.uploads.remove(began)

    def trace(self, gateway: Gateway, event: str, details: dict[str, Any]) -> None:
        """For httpx's `trace`. Only through its socket can another thread's request be ended."""
        if event in ("connection.connect_tcp.complete", "connection.start_tls.complete"):
            with self._lock:
                gateway.sockets.add(details["return_value"].get_extra_info("socket"))

    def note_success(self, authorization: str) -> None:
        self._authorization, self._has_succeeded = authorization, True
        self.note_arrival()

    def note_arrival(self) -> None:
        self._arrivals = self._arrivals[1], time.monotonic()

    def note_failure(self, gateway: Gateway) -> None:
        """Turns from it to one in the zone where a failure is longest ago."""

        def rank(next_one: Gateway) -> tuple[bool, float, float, float]:
            in_zone = max(other.failed for other in self._gateways if other.zone == next_one.zone)
            return next_one is gateway, in_zone, next_one.failed, random.random()

        with self._lock:
            gateway.failed = time.monotonic()
            if self._current is gateway:
                self._current = min(self._gateways, key=rank)

    def has_left(self, gateway: Gateway) -> bool:
        return self._current is not gateway

    def follow(self, location: str) -> bool:
        """Turns to the gateway of a redirect, if it is a known one. No other may have the token."""
        known = next((gateway for gateway in self._gateways if location.startswith(f"{gateway.url}/")), None)
        self._current = known or self._current
        return known is not None

    def _start_monitor(self) -> threading.Thread:
        thread = threading.Thread(target=_monitor, args=(ref(self),), name="cutwater health", daemon=True)
        thread.start()
        return thread

    def _tick(self) -> bool:
        """Makes the checks that are due. Returns whether the client is still open."""
        for gateway in self._gateways:
            if gateway.waiting or (gateway is self._current and self._has_succeeded):
                self._used = time.monotonic()
                if len(self._gateways) > 1:
                    self._check(gateway)
        is_idle = time.monotonic() - self._used >= IDLE_CHECK_INTERVAL
        if is_idle:
            self._check_while_idle()
            self._used = time.monotonic()
        self._learn(is_idle)
        return not self._http.is_closed

    def _check_while_idle(self) -> None:
        """Goes from gateway to gateway until one is ready, and so has told of any moves."""
        ready: SimpleQueue[Gateway] = SimpleQueue()
        for _ in self._gateways:
            self._ask(own := self._current, ready, 0)
            if not ready.empty():
                return
            self.note_failure(own)

    def _check(self, own: Gateway) -> None:
        margin = self._margin if time.monotonic() - self._moved < CALM else MARGIN
        ready: SimpleQueue[Gateway] = SimpleQueue()

        def ask(gateways: Sequence[Gateway], timeout: float) -> Gateway | None:
            for gateway in gateways:
                threading.Thread(target=self._ask, args=(gateway, ready, 2 * margin), daemon=True).start()
            with suppress(Empty):
                return ready.get(timeout=timeout)
            return None

        first = ask([own], (own.round_trip or 0) * ROUND_TRIPS + margin) or ask(self._rivals(own), RIVALS_WITHIN)
        if first is None or first is own:
            return
        time.sleep(margin)
        if any(ready.get() is own for _ in range(ready.qsize())):
            return
        with self._lock:
            if self._current is own:
                self._current, self._moved, self._margin = first, time.monotonic(), min(2 * margin, LARGEST_MARGIN)
            if own.may_be_taking_upload():
                return
            for connection in own.sockets:
                # As a plain socket, since TLS's own `shutdown` would drop its session under the thread that reads.
                with suppress(OSError):
                    socket.socket.shutdown(connection, socket.SHUT_RDWR)

    def _rivals(self, suspect: Gateway) -> list[Gateway]:
        zones = defaultdict(list)
        for gateway in random.sample(self._gateways, len(self._gateways)):
            if gateway is not suspect:
                zones[gateway.zone].append(gateway)
        return [gateway for zone in zones.values() for gateway in zone[:RIVALS_A_ZONE]]

    def _ask(self, gateway: Gateway, ready: SimpleQueue[Gateway], margins: float) -> None:
        began, gateway.checks = time.monotonic(), (gateway.checks + 1) % CHECKS_A_CONNECTION
        headers = {} if gateway.checks else CLOSE
        within = margins + (UPLOAD_PATIENCE if gateway.uploads else RIVALS_WITHIN)
        # It is a RuntimeError if the client has been closed.
        with suppress(httpx.HTTPError, RuntimeError, ValueError):
            answer = self._http.get(f"{gateway.url}/readyz", headers=headers, timeout=within)
            answer.raise_for_status()
            if gateway is self._current:
                self._moves_told = int(answer.headers.get(MOVES, 0))
            gateway.heard = time.monotonic()
            gateway.round_trip = min(gateway.heard - began, gateway.round_trip or math.inf)
            ready.put(gateway)

    def _learn(self, is_idle: bool) -> None:
        """Asks for the list of gateways, if there is a reason to. One that has gone may be another's address now."""
        own = self._current
        is_old = self._has_succeeded and time.monotonic() - self._learned >= LIST_LASTS
        is_due = is_old or self._moves_told > self._moves_known or (is_idle and self._learned == -math.inf)
        self._has_succeeded, self._moves_told = False, 0
        if not is_due:
            return
        # The caller's function for tokens may raise anything.
        with suppress(Exception):
            headers = CLOSE | {"Authorization": self._authorization or f"Bearer {self._token().strip()}"}
            answer = self._http.get(f"{own.url}/v1/gateways", headers=headers, timeout=RIVALS_WITHIN)
            if answer.status_code == httpx.codes.UNAUTHORIZED:
                self._authorization = None
            zones = {listed["url"]: listed["zone"] for listed in answer.raise_for_status().json()}
            self._learned, self._moves_known = time.monotonic(), int(answer.headers.get(MOVES, 0))
            self._is_direct |= own.url in zones
            if self._is_direct:
                known = {gateway.url: gateway for gateway in self._gateways}
                for url, zone in zones.items():
                    known.setdefault(url, Gateway(url)).zone = zone
                self._gateways = [one for one in known.values() if one.url in zones or one in self._named]


def _monitor(weak: ref[Health]) -> None:
    """The thread that checks. It ends once its client is closed or forgotten."""
    while (health := weak()) and health._tick():
        is_busy = time.monotonic() - health._arrivals[0] < BUSY_WINDOW
        del health
        time.sleep(BUSY_CHECK_INTERVAL if is_busy else CHECK_INTERVAL)
