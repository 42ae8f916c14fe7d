"""Writing, querying and watching."""

import ssl
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, TypeVar

import httpx

from .acknowledger import Acknowledger
from .delivery import Origin, encode, latest_write, source_rows
from .documents import (
    Answer,
    Explanation,
    LatestWrite,
    Page,
    Positions,
    SourceRows,
    Stamp,
    Subscription,
    Supposed,
    Waiting,
    read_answer,
    read_explanation,
    read_page,
    read_subscription,
    read_supposed,
)
from .errors import Error, Refused
from .events import ACKED, Events, Pieces, follow
from .gateways import VERDICTS, Gateways, pause, segment
from .parsing import parse, parse_at_once
from .producer import BUFFER_BYTES, Producer

_Stamped = TypeVar("_Stamped", bound=Stamp)
_ORDERED = "resnapshot"
"""As `after`, this stands for the snapshot that is ordered."""


class Client:
    """One subject's connection to one cluster. Threads may share it.

    `token` may be a function that gives a fresh one. A call is repeated for `timeout` seconds, which may be
    `math.inf`, before it raises `Unavailable`. `tls` says whom to trust, if not the usual authorities.
    If the function gives a token that has expired, `on_expired` gets that, and the function is asked again for 5 s.
    """

    def __init__(
        self,
        gateways: str | Sequence[str],
        token: str | Callable[[], str],
        *,
        timeout: float = 60.0,
        tls: ssl.SSLContext | None = None,
        on_expired: Callable[[str], object] | None = None,
    ) -> None:
        urls = gateways.split(",") if isinstance(gateways, str) else gateways
        self._gateways = Gateways(urls, token, timeout, tls, on_expired)
        self._unfinished: set[Producer] = set()
        """Those with something queued, or with a failure that nobody has heard of."""
        self._acknowledgers: set[Acknowledger] = set()
        self._latest_writes: dict[tuple[str, str | None], tuple[int, str]] = {}
        """The `seq` and history that `latest_write` has last given. Any other `seq` may never have been written."""

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, failure: object, *_: object) -> None:
        try:
            self.close()
        except Error:
            if failure is None:
                raise

    def close(self) -> None:
        """Waits until all that its producers were given is written, acknowledges what is due, and disconnects.

        If that takes an outage of `timeout`, it gives up and raises `Unavailable`. It also raises the failure that has
        stopped a producer, if no other call has.
        """
        errors = [error for producer in list(self._unfinished) if (error := producer._close())]
        for acknowledger in list(self._acknowledgers):
            acknowledger.stop()
        self._gateways.close()
        if errors:
            raise errors[0]

    def producer(
        self, source: str, name: str | None = None, *, seq: int | None = None, buffer_bytes: int = BUFFER_BYTES
    ) -> Producer:
        """A writer to a source, whose callers block while `buffer_bytes` are unacknowledged.

        With a `name`, it continues after that name's `latest_write`, or after `seq` if that is given. To be exact
        across its own crashes, a program reads `latest_write`, goes on from its `checkpoint`, and gives its `seq`.
        """
        written, history = self._latest_writes.get((source, name), (0, ""))
        if seq is not None and seq < written:
            written, history = seq, ""
        origin = Origin(source, name, seq, written, history)
        return Producer(self._gateways, origin, buffer_bytes, self._unfinished)

    def latest_write(self, source: str, producer: str) -> LatestWrite | None:
        """Where the producer of this name left off, if it has written."""
        latest = latest_write(self._gateways, source, producer)
        self._latest_writes[source, producer] = (latest.seq, latest.position.history) if latest else (0, "")
        return latest

    def source_rows(self, source: str, relation: str, where: Mapping[str, str | int] | None = None) -> SourceRows:
        """The present rows of a source's relation, or those that have these values in some leading columns."""
        return source_rows(self._gateways, source, relation, where or {})

    def heartbeat(self, source: str) -> None:
        """Tells a source that its writer is alive, by an empty transaction. It is then stale if it falls silent."""
        self._gateways.send("POST", f"sources/{segment(source)}/transactions", json={"heartbeat": True})

    def add_query(self, name: str, rules: str, *, replace: bool = False) -> list[str]:
        """Registers a query, and gives the warnings of its text. It is no error if the same one exists.

        With `replace`, it takes the place of one that has other rules or has failed, in its subscriptions too.
        """
        params = {"replace": "true"} if replace else None
        response = self._change("PUT", _query(name), params, content=rules, headers={"Content-Type": "text/plain"})
        return [warning["rendered"] for warning in response.json()["warnings"]] if response.content else []

    def queries(self) -> dict[str, str]:
        """The rules of each query, by its name."""
        return {query["name"]: query["text"] for query in self._gateways.send("GET", "queries").json()}

    def remove_query(self, name: str) -> None:
        """Deletes a query. It is no error if there is none, as an attempt whose answer was lost may have deleted it."""
        self._remove(_query(name))

    def answer(
        self,
        name: str,
        *,
        at_least: Positions | None = None,
        history: str | None = None,
        stale: bool = False,
        partial: bool = False,
    ) -> Answer:
        """A query's answer. It reflects every acknowledged write, or with `at_least` those positions.

        It is no older than any that was served before. With `stale`, it is the latest that is ready.
        A position that a restore has undone is refused. Give the `history` of those that come from another process.
        With `partial`, the operator's comes while single tenants wait for a failed program, and `behind` names them.
        """
        parameters = self._snapshot(at_least, history, stale) | _partial(partial)
        with self._gateways.sightings.checking(at_least or {}):
            response = self._gateways.send("GET", f"{_query(name)}/answer", params=parameters)
        return self._noted(read_answer(parse(response.text)))

    def read(
        self,
        name: str,
        args: Mapping[str, str | int] | None = None,
        *,
        order: Sequence[str] = (),
        limit: int | None = None,
        page: str | None = None,
        at_least: Positions | None = None,
        history: str | None = None,
        stale: bool = False,
    ) -> Page:
        """A query's rows for the `args` of its parameters, as fresh as an `answer`.

        `order` names columns, with `-` before one that descends. `page` is the `next` of the page before.
        """
        columns = [order] if isinstance(order, str) else list(order)
        body = {"args": dict(args or {}), "order": columns, "limit": limit, "page": page, "stale": stale}
        if at_least:
            body |= {"at_least": dict(at_least), "history": history or self._gateways.sightings.history_of(at_least)}
        given = {key: value for key, value in body.items() if value or key == "limit" and value is not None}
        with self._gateways.sightings.checking(at_least or {}):
            response = self._gateways.send("POST", f"{_query(name)}/read", json=given)
        return self._noted(read_page(parse(response.text)))

    def pages(
        self, name: str, args: Mapping[str, str | int] | None = None, *, limit: int = 1000, **options: Any
    ) -> Iterator[Page]:
        """Each page of a `read`, with its options. A row that stays throughout is in exactly one."""
        while True:
            yield (page := self.read(name, args, limit=limit, **options))
            if page.next is None:
                return
            options["page"] = page.next

    def ask(self, rules: str, *, cursor: str | None = None, stale: bool = False) -> Answer:
        """The answer of a query that is not registered: at a `cursor`, or else fresh unless it may be `stale`."""
        return self._noted(
            read_answer(self._gateways.examine("ask", {"rules": rules, "cursor": cursor, "stale": stale}))
        )

    def suppose(self, transactions: Mapping[str, Mapping[str, Any]], *, cursor: str | None = None) -> Supposed:
        """The diff that each query would get from a transaction for each of some sources. It is for the operator.

        A transaction has some of `insert`, `delete` and `clear`, as a producer's `write` does. Nothing is written.
        """
        encoded = {source: parse_at_once(b"{%b}" % encode(**changes)) for source, changes in transactions.items()}
        return self._noted(read_supposed(self._gateways.examine("ask", {"suppose": encoded, "cursor": cursor})))

    def why(
        self,
        name: str,
        row: Sequence[str | int | None],
        *,
        absent: bool = False,
        cursor: str | None = None,
        tenant: str | None = None,
        relation: str | None = None,
        program: str | None = None,
        limit: int | None = None,
    ) -> Explanation:
        """Why a row is in a query's answer, at a `cursor` or else at the latest cut.

        If it is `absent`, why no row matches: `None` then stands for any value, and the likeliest causes come first.
        A tenant's explanation ends at its views. The operator's reaches the sources, and may be of a `tenant`'s query.
        One of more than `limit` nodes is cut off: to go on, give a `truncated` node's row, `relation` and `program`.
        """
        given = {"cursor": cursor, "tenant": tenant, "relation": relation, "program": program, "limit": limit}
        given |= {"absent": absent or None}
        body = {"row": list(row)} | {key: value for key, value in given.items() if value is not None}
        return self._noted(read_explanation(parse(self._gateways.send("POST", f"{_query(name)}/why", json=body).text)))

    def watch(
        self,
        *queries: str,
        after: str | None = None,
        at_least: Positions | None = None,
        history: str | None = None,
        stale: bool = False,
        partial: bool = False,
        progress_ms: int = 1000,
        on_waiting: Callable[[Waiting], object] | None = None,
    ) -> Events:
        """Each event of some queries, once and in order, whatever becomes of the gateways.

        It begins with a snapshot, as `answer` would give it, or else with the diffs `after` a cursor or `ACKED`.
        After `ACKED`, a snapshot comes in place of a merged diff, and replaces all that you have.
        `on_waiting` is called when the queries wait for a failed program, and again if the watch reconnects meanwhile.
        With `partial`, the operator's go on while single tenants wait. Those are `behind`, and keep their rows.
        """
        if any("," in name for name in queries):
            raise ValueError('a name has no comma; give each by itself, as in watch("a", "b")')
        fixed = {"queries": ",".join(queries), "progress_ms": progress_ms, "notices": "true"} | _partial(partial)

        def pieces() -> Pieces:
            start = {"after": after} if after else self._snapshot(at_least, history, stale)
            with self._gateways.sightings.checking(at_least or {}):
                yield from follow(self._gateways, "watch", fixed, start, queries, on_waiting)

        return Events(pieces())

    def set_subscription(self, name: str, queries: str | Sequence[str], *, hold_above: int | None = None) -> int:
        """Makes or changes a subscription, and gives the first cut at which it has those queries, or with `"*"` all.

        A diff of more than `hold_above` rows is held until it is released.
        """
        named = [queries] if isinstance(queries, str) else list(queries)
        body = {"queries": "*" if queries == "*" else named, "hold_above": hold_above}
        return int(self._change("PUT", _subscription(name), json=body).json()["cut"])

    def subscription(self, name: str) -> Subscription:
        """A subscription's queries, cursor and lag."""
        return read_subscription(self._gateways.send("GET", _subscription(name)).json())

    def remove_subscription(self, name: str) -> None:
        """Deletes a subscription. It is no error if there is none."""
        self._remove(_subscription(name))

    def release(self, name: str, cursor: str, *, after: str | None = None) -> None:
        """Lets the held diff go that ends at a cursor, and begins `after` another if that is given."""
        self._gateways.change("POST", f"{_subscription(name)}/release", json={"cursor": cursor, "after": after})

    def resnapshot(self, name: str) -> None:
        """Has a subscription's reader skip to a snapshot of the present, once. That passes any diff held by now."""
        self._gateways.change("POST", f"{_subscription(name)}/resnapshot")

    def subscribe(
        self,
        name: str,
        *,
        after: str | None = ACKED,
        lease: float | None = None,
        acknowledge: bool = True,
        partial: bool = False,
        on_waiting: Callable[[Waiting], object] | None = None,
    ) -> Events:
        """Each event of a subscription. One is acknowledged once the next is asked for, unless `acknowledge` is off.

        It goes on `after` a cursor, by default the acknowledged one. If there is none, it begins with a snapshot.
        A snapshot can come at any time, and replaces all that you have.
        With a `lease` of so many seconds it waits until no other reader has one. If it loses that, it raises `Refused`.
        `partial` is as for `watch`.
        """
        return Events(self._subscribe(_subscription(name), _partial(partial), after, lease, acknowledge, on_waiting))

    def _subscribe(
        self,
        path: str,
        fixed: dict[str, Any],
        after: str | None,
        lease: float | None,
        acknowledge: bool,
        on_waiting: Callable[[Waiting], object] | None,
    ) -> Pieces:
        with Acknowledger(self._gateways, path, lease, self._acknowledgers) as acknowledger:
            start, last_change = after, None if after in (ACKED, _ORDERED) else after
            if last_change and acknowledge:
                acknowledger.given = {"cursor": last_change, "unchanged_since": last_change}
            while True:
                try:
                    where = {"after": start} if start else {}
                    for piece in follow(self._gateways, f"{path}/events", fixed, where, (), on_waiting, acknowledger):
                        acknowledger.check_lease()
                        yield piece
                        if piece and piece.is_last and acknowledge:
                            cursor = piece.head.cursor
                            last_change = last_change if piece.head.kind == "progress" else cursor
                            acknowledger.applied = {"cursor": cursor, "unchanged_since": last_change or cursor}
                except Refused as refusal:
                    if refusal.code == "not_acked":
                        start = None
                    elif refusal.code == "lease_conflict" and lease and not acknowledger.number:
                        start = after
                        pause()
                    else:
                        raise

    def acknowledge(self, *queries: str, cursor: str) -> None:
        """Has the cluster keep a cursor good for as long as the queries exist. Call it once the event is applied."""
        # A refusal for one of several queries says nothing of what an earlier attempt has done to the others.
        verdicts = VERDICTS if len(queries) == 1 else ()
        self._gateways.change("POST", "acks", verdicts, json={"queries": queries, "cursor": cursor})

    def _snapshot(self, at_least: Positions | None, history: str | None, stale: bool) -> dict[str, str]:
        parameters = {"stale": "ok"} if stale else {}
        if at_least:
            parameters["at_least"] = ",".join(f"{source}:{n}" for source, n in at_least.items())
            if history := history or self._gateways.sightings.history_of(at_least):
                parameters["history"] = history
        return parameters

    def _noted(self, document: _Stamped) -> _Stamped:
        self._gateways.sightings.note(document.history)
        return document

    def _remove(self, path: str) -> None:
        try:
            self._change("DELETE", path)
        except Refused as refusal:
            if refusal.code not in ("unknown_query", "unknown_subscription"):
                raise

    def _change(self, method: str, path: str, params: dict[str, str] | None = None, **parts: Any) -> httpx.Response:
        """All attempts carry the version that the name had before the first, so none can undo a later request."""
        while True:
            version = self._gateways.send("GET", f"{path}/version").json()["version"]
            try:
                return self._gateways.change(method, path, params={"version": version} | (params or {}), **parts)
            except Refused as refusal:
                if refusal.code != "version_conflict":
                    raise


def _partial(is_ok: bool) -> dict[str, Any]:
    return {"partial": "ok"} if is_ok else {}


def _query(name: str) -> str:
    return f"queries/{segment(name)}"


def _subscription(name: str) -> str:
    return f"subscriptions/{segment(name)}"
