"""Reading a watch over plain HTTP."""

import http.client
import json
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from typing import Any
from urllib.parse import parse_qsl, urlencode

Event = tuple[str, str | None, Any]


class Response(http.client.HTTPResponse):
    """One that can be asked for again."""

    target: str
    reopen: Callable[[str], "Response"]
    may_be_shed: Callable[[], bool]
    """Whether a gateway has begun to send its clients to the others, for being slow, since this was asked for."""
    is_within_event = False
    """Whether it has ended after part of an event."""


def events(response: http.client.HTTPResponse) -> Iterator[Event]:
    """Each (kind, cursor, document) of a watch, until it ends. A comment line gives ("comment", None, None).

    On a busy machine a gateway may send its clients away at any time, so it then resumes, with the same token, and at
    the same gateway if the request has named one. Any other end is the end.
    """
    latest: dict[str, str] = {}
    with ExitStack() as resumed:
        while True:
            kind = None
            for kind, cursor, document in _parsed(response):
                if cursor:
                    latest["after"] = cursor
                if cursor and kind != "progress":
                    latest["unchanged_since"] = cursor
                yield kind, cursor, document
            if kind == "error" or not (isinstance(response, Response) and response.may_be_shed()):
                return
            try:
                response = resumed.enter_context(response.reopen(_resuming(response, latest)))
            except ConnectionError:
                return
            if response.status != 200:
                return


def merged_diff(response: Response) -> Any:
    """The first diff of a watch if that is merged, or else None. Poll it to learn that a quota has trimmed the history.

    The quota may take the plain diff while that is being sent, which breaks the stream within the event.
    """
    with response:
        assert response.status == 200, response.read()
        for kind, _, document in _parsed(response):
            assert kind != "error", document
            if kind == "diff":
                return document if document.get("merged") else None
    assert response.is_within_event or response.may_be_shed(), "the stream has ended between events"
    return None


def _resuming(response: Response, latest: dict[str, str]) -> str:
    path, _, query = response.target.partition("?")
    parameters = parse_qsl(query)
    own = {"lease_number": number} if (number := response.getheader("Cutwater-Lease")) else {}
    replaced = {*own, *latest, *(("at_least", "history", "stale") if latest else ())}
    return f"{path}?{urlencode([*(pair for pair in parameters if pair[0] not in replaced), *(own | latest).items()])}"


def _parsed(response: http.client.HTTPResponse) -> Iterator[Event]:
    kind, cursor, data = None, None, []
    while line := response.readline().decode():
        field, _, value = line.rstrip("\n").partition(":")
        if line.startswith(":"):
            yield "comment", None, None
        elif field == "event":
            kind = value.strip()
        elif field == "id":
            cursor = value.strip()
        elif field == "data":
            data.append(value.removeprefix(" "))
        elif line == "\n" and kind:
            yield kind, cursor, json.loads("\n".join(data))
            kind, cursor, data = None, None, []
    if isinstance(response, Response):
        response.is_within_event = kind is not None
