"""Getting an answer from one of several gateways.

Every request of the interface can be repeated. So one whose outcome is unknown goes to another gateway, until one
answers or the timeout is over. While such an attempt is *in doubt*, the refusal of another is not the outcome.
"""

import math
import os
import random
import ssl
import threading
import time
from collections.abc import Callable, Container, Iterator, Sequence
from contextlib import AbstractContextManager, closing, contextmanager
from dataclasses import dataclass
from functools import partial
from typing import Any
from urllib.parse import quote

import httpx

from .errors import Error, Refused, Unavailable
from .health import Gateway, Health
from .history import Sightings
from .parsing import dumps, parse

FIRST_CONNECT_WITHIN = 0.6
"""Nothing can end a connection before it is made, so the first attempts are short. Each has so much longer."""
CONNECT_WITHIN = 2.0
SLOWNESS_LASTS = 30.0
"""For so long, a connection that has timed out counts as an earlier attempt of every request."""
EXAMINED_WITHIN = 600.0
"""A question is evaluated from scratch, on one thread."""
ANSWER_WITHIN = 35.0
"""A gateway may wait 30 s for positions before it answers."""
LONGEST_PAUSE = 0.25
"""Pauses are random, so that the clients do not all come back at once after an outage."""
RENEWED_WITHIN = 5.0
"""For so long, a function for tokens is asked again if it gives one that has expired, as a cache may."""
STEADY_STREAM = 1.0
"""A stream that has lasted for this long is resumed at once. One that keeps breaking is given a pause."""
VERDICTS = {"cursor_gone", "query_conflict", "too_many_queries", "unknown_query", "unknown_subscription"}
"""The refusals that the registry itself gives, knowing of all attempts that have taken effect."""
TOO_LONG = {
    "code": "bad_request",
    "status": httpx.codes.REQUEST_URI_TOO_LONG.value,
    "detail": "a request's target may be 64 KiB; divide a watch of so many names among several",
}
"""As a gateway refuses it. httpx does not send so much."""
JSON_TYPES = "application/json", "application/problem+json"
AFTER_FORK = threading.Lock()
"""Held while a forked process makes its own of what it has inherited."""


@dataclass
class Doubt:
    """How many attempts at one request may have taken effect, or may yet."""

    attempts: int = 0


class Gateways:
    def __init__(
        self,
        urls: Sequence[str],
        token: str | Callable[[], str],
        timeout: float,
        tls: ssl.SSLContext | None,
        on_expired: Callable[[str], object] | None,
    ):
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise ValueError("give the gateways' addresses, such as http://127.0.0.1:7400")
        self._urls, self._count = urls, len(urls)
        self._was_served = False
        self._slow_connections: tuple[float, ...] = ()
        """When the last few have timed out. Some callers make one attempt at a time."""
        self._token = token if callable(token) else lambda: token
        self._on_expired, self._renewed_within = on_expired, min(RENEWED_WITHIN, timeout) if callable(token) else 0
        self.patience = timeout
        self.sightings = Sightings()
        self._tls = tls or httpx.create_ssl_context()
        self._connect(None)

    def _connect(self, parents: Health | None) -> None:
        limits = httpx.Limits(max_connections=None)
        self._http = httpx.Client(verify=self._tls, limits=limits)
        self._health = Health(self._urls, httpx.Client(verify=self._tls, limits=limits), self._token, parents)
        self._process = os.getpid()

    def _leave_parents_connections(self) -> None:
        """After a fork. On a socket that two processes share, each may get the other's response."""
        if self._process != os.getpid() and not self.is_closed():
            with AFTER_FORK:
                if self._process != os.getpid():
                    self._connect(self._health)

    def is_closed(self) -> bool:
        return self._http.is_closed

    def close(self) -> None:
        self._leave_parents_connections()
        self._http.close()
        self._health.close()

    def send(
        self, method: str, path: str, *, doubt: Doubt | None = None, patience: float | None = None, **parts: Any
    ) -> httpx.Response:
        """A good response, with all of its body."""
        patience = self.patience if patience is None else patience
        gateway, response = self._persist(method, path, False, ANSWER_WITHIN, parts, doubt or Doubt(), patience)
        self._health.release(gateway)
        return response

    def examine(self, path: str, question: object) -> Any:
        """The answer to a question that changes nothing, and may take minutes."""
        parts = {"content": dumps(question), "headers": {"Content-Type": "application/json"}}
        gateway, response = self._persist("POST", path, False, EXAMINED_WITHIN, parts, Doubt(), self.patience)
        self._health.release(gateway)
        return parse(response.text)

    def change(self, method: str, path: str, verdicts: Container[str] = VERDICTS, **parts: Any) -> httpx.Response:
        """Sends a request that changes the registry, and raises `Refused` only if no attempt has."""
        doubt = Doubt()
        try:
            return self.send(method, path, doubt=doubt, **parts)
        except Refused as refusal:
            if doubt.attempts and refusal.code not in verdicts:
                raise Unavailable(f"an attempt may have taken effect, and the next was refused: {refusal}") from refusal
            raise

    @contextmanager
    def stream(
        self, path: str, *, silence: float, waits: bool, resumes: bool, **parts: Any
    ) -> Iterator[tuple[httpx.Response, Callable[[], AbstractContextManager[None]]]]:
        """A good response whose body is yet to come. If that ends, the gateway has failed.

        With it comes a context for the times at which nobody waits for it.
        If the gateway `waits` for a cut, it may take as long to begin as for an answer.
        If it `resumes` one, a `429` passes: a gateway's streams all come at once, and a lost one counts for a while.
        """
        within, parts["headers"] = ANSWER_WITHIN if waits else silence, {"Accept": "text/event-stream; positions=moved"}
        gateway, response = self._persist("GET", path, True, within, parts, Doubt(), self.patience, resumes)
        response.request.extensions["timeout"]["read"] = silence
        opened = time.monotonic()
        try:
            with closing(response):
                yield response, partial(self._health.unread, gateway, response)
        finally:
            self._health.release(gateway)
        self._health.note_failure(gateway)
        if time.monotonic() - opened < STEADY_STREAM:
            pause()

    def note_event(self) -> None:
        self._health.note_arrival()

    def _persist(
        self,
        method: str,
        path: str,
        stream: bool,
        within: float,
        parts: dict[str, Any],
        doubt: Doubt,
        patience: float,
        resumes: bool = False,
    ) -> tuple[Gateway, httpx.Response]:
        """Makes at least as many attempts as gateways were named. The gateway that answers is yet to be released."""
        self._leave_parents_connections()
        began, attempts, untrusted, location = time.monotonic(), 0, 0, ""
        expired = math.inf
        while True:
            attempts += 1
            token = self._token()
            authorization = f"Bearer {token.strip()}"
            slow = sum(began - at < SLOWNESS_LASTS for at in self._slow_connections)
            connect_within = max(attempts, 1 + slow) * FIRST_CONNECT_WITHIN
            timeout = httpx.Timeout(within, connect=min(connect_within, CONNECT_WITHIN))
            gateway = self._health.acquire()
            doubt.attempts += 1
            try:
                url = location if location.startswith(f"{gateway.url}/") else f"{gateway.url}/v1/{path}"
                extensions, location = {"trace": partial(self._health.trace, gateway)}, ""
                request = self._http.build_request(method, url, timeout=timeout, extensions=extensions, **parts)
                request.headers["Authorization"] = authorization
                with self._health.sending(gateway, request):
                    response = self._http.send(request, stream=stream)
                location = response.headers.get("location", "") if response.is_redirect else ""
                _judge(response, resumes)
                self._health.note_success(authorization)
                self._was_served = True
                return gateway, response
            except BaseException as error:
                self._health.release(gateway)
                if location or isinstance(error, Refused | httpx.ConnectError | httpx.ConnectTimeout):
                    doubt.attempts -= 1
                if isinstance(error, Refused) and error.code == "token_expired":
                    expired = min(expired, time.monotonic())
                    if self._on_expired:
                        self._on_expired(token)
                    if time.monotonic() - expired < self._renewed_within:
                        attempts -= 1
                        pause()
                        continue
                if isinstance(error, httpx.InvalidURL) and "too long" in str(error):
                    raise Refused(TOO_LONG) from None
                if not isinstance(error, httpx.TransportError | Unavailable):
                    raise
                if isinstance(error, httpx.ConnectTimeout):
                    self._slow_connections = (*self._slow_connections[-2:], time.monotonic())
                untrusted += "CERTIFICATE_VERIFY_FAILED" in str(error)
                # Otherwise the fault is one gateway's, and not the caller's.
                if untrusted == attempts >= self._count and not self._was_served:
                    raise Error(f"{gateway.url}: {error}; say with `tls` whom to trust") from error
                has_left = self._health.has_left(gateway)
                is_redirected = self._health.follow(location)
                if not is_redirected:
                    self._health.note_failure(gateway)
                least = self._count + is_redirected
                if patience:
                    # The only one that was named may have used it up by a rightful wait.
                    least = max(least, self._count + has_left, 1 + self._health.has_left(gateway))
                if attempts >= least:
                    if time.monotonic() - began >= patience:
                        why = f"no gateway served the request ({gateway.url}: {error}); is the cluster up?"
                        raise Unavailable(why) from error
                    pause()


def segment(name: str) -> str:
    """A name as one step of a path, even if it is `.` or `..`."""
    return quote(name, safe="").replace(".", "%2E")


def pause() -> None:
    time.sleep(random.uniform(0, LONGEST_PAUSE))


def _gateways_problem(response: httpx.Response) -> dict[str, Any] | None:
    """A proxy may send a problem too, but without a gateway's members."""
    if response.headers.get("content-type") != "application/problem+json":
        return None
    try:
        problem = response.json()
    except ValueError:
        return None
    is_own = isinstance(problem, dict) and all(isinstance(problem.get(name), str) for name in ("code", "detail"))
    return problem if is_own else None


def _check_whole(response: httpx.Response) -> None:
    """A proxy that speaks HTTP/1.0 takes a gateway's death for a body's end. Only the JSON then shows it."""
    if response.headers.get("content-type", "").startswith(JSON_TYPES):
        try:
            parse(response.read().decode())
        except ValueError as error:
            raise Unavailable("its answer was cut off") from error


def _judge(response: httpx.Response, resumes: bool) -> None:
    _check_whole(response)
    if response.is_success:
        return
    response.read()
    if response.status_code == httpx.codes.TEMPORARY_REDIRECT:
        raise Unavailable("it is slow, or far from here")
    own = _gateways_problem(response)
    status = f"{response.status_code} {httpx.codes.get_reason_phrase(response.status_code)}"
    where = response.url.copy_with(query=None)
    other = {"code": "not_a_gateway", "detail": f"{where} answers {status}, as no gateway would, but a proxy may"}
    problem = own or other | {"status": response.status_code}
    # A proxy's `429` passes like its `503`.
    is_crowded = (resumes or not own) and response.status_code == httpx.codes.TOO_MANY_REQUESTS
    if response.is_server_error or response.status_code == httpx.codes.REQUEST_TIMEOUT or is_crowded:
        raise Unavailable(problem["detail"])
    raise Refused(problem)
