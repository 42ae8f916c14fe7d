"""A subscriber that acknowledges each event goes on, although the first are too old to be acknowledged."""

import json
import os
import sqlite3
import subprocess
import sys
from contextlib import contextmanager

import httpx
import pytest
from cluster import BINARY, ROOT
from cutwater import Client, Refused, Unavailable
from test_doubt import serving

GONE = {"title": "Gone", "status": 410, "code": "cursor_gone", "detail": "the cursor is older than the retention"}
DELETED = {"code": "query_deleted", "detail": "the query `alarms` was deleted"}


def diff(cut, kind="diff"):
    changes = {"alarms": {"insert": [["vm", cut]], "delete": []}} if kind == "diff" else {}
    data = {"cut": cut, "revision": 1, "time": "2027-01-04T09:30:00.125Z", "positions": {}, "changes": changes}
    return f"event: {kind}\nid: c{cut}\ndata: {json.dumps(data)}\n\n"


@contextmanager
def gateway(refusals=(), events=None, ack_refusals=()):
    """Its address, and the cursors that it is sent. Of its two diffs, only the second can be acknowledged.

    Its first requests get a `429` with the codes in `refusals`, and its first acknowledgements `ack_refusals`.
    """
    acks, refusals, ack_refusals = [], list(refusals), list(ack_refusals)

    def respond(_method, path, _headers, body):
        if codes := refusals or (path == "/v1/acks" and ack_refusals):
            quota = GONE | {"status": 429, "code": codes.pop()}
            return httpx.Response(429, json=quota, headers={"content-type": "application/problem+json"})
        if path.startswith("/v1/watch") and not acks:
            stream = f"{events or diff(1) + diff(2)}event: error\ndata: {json.dumps(DELETED)}\n\n"
            return httpx.Response(200, text=stream, headers={"content-type": "text/event-stream"})
        if path != "/v1/acks":
            return httpx.Response(404, json=GONE | {"status": 404, "code": "not_found"})
        acks.append(json.loads(body)["cursor"])
        problem = httpx.Response(410, json=GONE, headers={"content-type": "application/problem+json"})
        return problem if acks[-1] == "c1" else httpx.Response(204)

    with serving(respond) as url:
        yield url, acks


def run(url, *command):
    environment = os.environ | {"CUTWATER_TOKEN": "a.b.c"}
    return subprocess.run([*command, "--url", url], env=environment, capture_output=True, text=True)


def test_the_command_goes_on_and_fails_only_if_its_last_event_is_not_acknowledged():
    for count, cursors, status in [("2", ["c1", "c2"], 0), ("1", ["c1"], 1)]:
        with gateway() as (url, acks):
            ran = run(url, BINARY, "watch", "alarms", "--after", "acked", "--ack", "--count", count)
        assert (acks, ran.returncode) == (cursors, status), ran.stderr


def test_the_quarantine_agent_skips_no_event(tmp_path):
    with gateway() as (url, acks):
        ran = run(url, sys.executable, ROOT / "examples/quarantine/agent.py", tmp_path / "agent.db")
    assert (acks, ran.stdout) == (["c1", "c2"], "cut 1: quarantine vm 1\ncut 2: quarantine vm 2\n"), ran.stderr


def test_the_quarantine_agent_waits_out_a_quota(tmp_path):
    with gateway(["too_many_connections", "too_many_requests", "too_many_streams"]) as (url, acks):
        ran = run(url, sys.executable, ROOT / "examples/quarantine/agent.py", tmp_path / "agent.db")
    assert acks == ["c1", "c2"], ran.stderr


def test_the_command_waits_out_a_quota_to_acknowledge():
    with gateway(ack_refusals=["too_many_connections", "too_many_requests"]) as (url, acks):
        ran = run(url, BINARY, "watch", "alarms", "--after", "acked", "--ack", "--count", "2")
    assert (acks, ran.returncode) == (["c1", "c2"], 0), ran.stderr


def test_progress_is_acknowledged_in_place_of_a_diff_that_was_too_old(tmp_path):
    agent = [sys.executable, ROOT / "examples/quarantine/agent.py", tmp_path / "agent.db"]
    for command in (agent, [BINARY, "watch", "alarms", "--after", "acked", "--ack"]):
        with gateway(events=diff(1) + diff(2, "progress") + diff(3, "progress")) as (url, acks):
            ran = run(url, *command)
        assert acks == ["c1", "c2"], ran.stderr
    assert sqlite3.connect(tmp_path / "agent.db").execute("SELECT cursor FROM applied").fetchall() == [("c2",)]


@pytest.mark.parametrize("start", ["c0", "acked"])
def test_a_watch_that_resumes_after_progress_names_its_last_change_and_ends_if_that_is_refused(start):
    streams = {
        (start, None): diff(1, "progress"),
        ("c1", start): diff(2) + diff(3, "progress"),
        ("c3", "c2"): diff(4),
        ("c4", None): diff(5, "progress"),
    }

    def respond(_method, path, _headers, _body):
        parameters = httpx.URL(path).params
        if stream := streams.get((parameters.get("after"), parameters.get("unchanged_since"))):
            return httpx.Response(200, text=stream, headers={"content-type": "text/event-stream"})
        expired = GONE | {"limit": "retention"}
        return httpx.Response(410, json=expired, headers={"content-type": "application/problem+json"})

    seen = []
    with serving(respond) as url, Client(url, "a.b.c") as client:
        with pytest.raises(Refused):
            for event in client.watch("alarms", after=start):
                seen.append(event.cut)
        printed = run(url, BINARY, "watch", "alarms", "--after", start, "--progress", "--json").stdout
    assert seen == [json.loads(line)["cut"] for line in printed.splitlines()] == [1, 2, 3, 4, 5]


def test_the_refusal_of_a_retry_is_no_verdict_on_an_acknowledgement_of_several_queries():
    acks = []

    def respond(_method, path, _headers, body):
        """It hangs up on the first attempt of each of the three calls."""
        if path.startswith("/v1/watch"):
            return httpx.Response(200, text=diff(1), headers={"content-type": "text/event-stream"})
        if path == "/v1/acks":
            acks.append(body)
            if len(acks) in (1, 3, 5):
                return None
        unknown = GONE | {"status": 404, "code": "unknown_query"}
        return httpx.Response(404, json=unknown, headers={"content-type": "application/problem+json"})

    with serving(respond) as url, Client(url, "a.b.c") as client:
        pytest.raises(Refused, client.acknowledge, "alarms", cursor="c1")
        pytest.raises(Unavailable, client.acknowledge, "alarms", "other", cursor="c1")
        ran = run(url, BINARY, "watch", "alarms,other", "--after", "c0", "--ack", "--count", "1")
    assert len(acks) == 7 and "may have taken effect" in ran.stderr, ran.stderr


@pytest.mark.parametrize(("is_good", "starts"), [(True, [None, "c2", "c1"]), (False, [None, "c2", "c1", None])])
def test_the_agent_keeps_its_cursor_if_only_later_progress_was_undone(tmp_path, is_good, starts):
    seen, end = [], f"event: error\ndata: {json.dumps(DELETED)}\n\n"

    def respond(_method, path, _headers, _body):
        if path == "/v1/acks":
            return httpx.Response(204)
        if path.startswith("/v1/watch"):
            seen.append(after := httpx.URL(path).params.get("after"))
            if not after or (after == "c1" and is_good):
                stream = diff(1) + diff(2, "progress") if len(seen) == 1 else end
                return httpx.Response(200, text=stream, headers={"content-type": "text/event-stream"})
        return httpx.Response(410, json=GONE, headers={"content-type": "application/problem+json"})

    with serving(respond) as url:
        ran = run(url, sys.executable, ROOT / "examples/quarantine/agent.py", tmp_path / "agent.db")
    assert (seen, "may have been missed" in ran.stderr) == (starts, not is_good), ran.stderr
