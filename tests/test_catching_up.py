"""A subscriber that acknowledges each event goes on, although the first are too old to be acknowledged."""

import json
import os
import subprocess
import sys
from contextlib import contextmanager

import httpx
from cluster import BINARY, ROOT
from test_doubt import serving

GONE = {"title": "Gone", "status": 410, "code": "cursor_gone", "detail": "the cursor is older than the retention"}
DELETED = {"code": "query_deleted", "detail": "the query `alarms` was deleted"}


def diff(cut):
    changes = {"alarms": {"insert": [["vm", cut]], "delete": []}}
    data = {"cut": cut, "revision": 1, "time": "2027-01-04T09:30:00.125Z", "positions": {}, "changes": changes}
    return f"event: diff\nid: c{cut}\ndata: {json.dumps(data)}\n\n"


@contextmanager
def gateway(refusals=()):
    """Its address, and the cursors that it is sent. Of its two diffs, only the second can be acknowledged.

    Its first requests get a `429` with the codes in `refusals`.
    """
    acks, refusals = [], list(refusals)

    def respond(_method, path, _headers, body):
        if refusals:
            quota = GONE | {"status": 429, "code": refusals.pop()}
            return httpx.Response(429, json=quota, headers={"content-type": "application/problem+json"})
        if path.startswith("/v1/watch") and not acks:
            stream = f"{diff(1)}{diff(2)}event: error\ndata: {json.dumps(DELETED)}\n\n"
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
