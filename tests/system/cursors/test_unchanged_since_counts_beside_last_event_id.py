"""`unchanged_since` lets an expired id of `progress` go on, also in `Last-Event-ID`. The control uses `after`."""

import http.client
from contextlib import closing
from urllib.parse import urlsplit

import pytest
from harness import Cluster, events, eventually

FILES = {
    "s.dl": ".decl r(n: number)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.r = { from = "s.r", public = true }',
}
WATCH = "/v1/watch?queries=q"


@pytest.mark.bug(353)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_unchanged_since_counts_beside_last_event_id(trigger):
    with Cluster(FILES, "--retention", "2s") as cluster:
        cluster.register("t", "q", ".decl q(n: number) .output q q(n) :- r(n).")
        with closing(cluster.open("tenant:t", "GET", WATCH)) as response:
            ids = (cursor for _, cursor, _ in events(response) if cursor)
            snapshot = next(ids)
            cluster.ok("tenant:t", "POST", "/v1/acks", {"queries": ["q"], "cursor": snapshot})
            progress = next(ids).partition("~")[0]  # As 0.7.0 has sent it.
        cluster.write("s", insert={"r": [[1]]})

        def has_expired():
            with closing(cluster.open("tenant:t", "GET", f"{WATCH}&after={progress}")) as response:
                return response.status == 410

        eventually(has_expired, 60)
        headers = {"Authorization": f"Bearer {cluster.token('tenant:t')}"} | (
            {"Last-Event-ID": progress} if trigger else {}
        )
        target = f"{WATCH}&unchanged_since={snapshot}" + ("" if trigger else f"&after={progress}")
        connection = http.client.HTTPConnection(urlsplit(cluster.urls()[0]).netloc, timeout=30)
        connection.request("GET", target, headers=headers)
        response = connection.getresponse()
        if response.status == 307:
            connection = http.client.HTTPConnection(urlsplit(response.getheader("Location")).netloc, timeout=30)
            connection.request("GET", target, headers=headers)
            response = connection.getresponse()
        assert response.status == 200, f"the stream does not fall back: {response.read()}"
        assert next(data for kind, _, data in events(response) if kind == "diff")["changes"]["q"]["insert"] == [[1]]


@pytest.mark.bug(353)
@pytest.mark.parametrize("has_after", [True, False], ids=["after", "header"])
def test_a_repeated_address_repeats_no_diff(has_after):
    """A client that reconnects by itself sends its latest id beside the `unchanged_since` of its first."""
    with Cluster(FILES, "--retention", "2s", "--replicas", 1) as cluster:

        def resume(target, last):
            connection = http.client.HTTPConnection(urlsplit(cluster.urls()[0]).netloc, timeout=30)
            headers = {"Authorization": f"Bearer {cluster.token('tenant:t')}", "Last-Event-ID": last}
            connection.request("GET", target, headers=headers)
            return response if (response := connection.getresponse()).status != 503 else None

        def is_gone(cursor):
            with closing(cluster.open("tenant:t", "GET", f"{WATCH}&after={cursor}")) as response:
                return response.status == 410

        def acknowledge():
            cursor = cluster.ok("tenant:t", "GET", "/v1/queries/q/answer")["cursor"]
            return (
                cluster.call("tenant:t", "POST", "/v1/acks", {"queries": ["q"], "cursor": cursor})[0] == 204 and cursor
            )

        cluster.register("t", "q", ".decl q(n: number) .output q q(n) :- r(n).")
        acked = eventually(acknowledge)
        progress = eventually(
            lambda: (it := cluster.ok("tenant:t", "GET", "/v1/queries/q/answer")["cursor"]) != acked and it
        )
        cluster.write("s", insert={"r": [[1]]})
        eventually(lambda: is_gone(progress), 60)

        address = f"{WATCH}&unchanged_since={acked}" + (f"&after={progress}" if has_after else "")
        with closing(eventually(lambda: resume(address, progress))) as response:
            assert response.status == 200
            last = next(id_ for kind, id_, event in events(response) if kind == "diff" and event["changes"])
        cluster.write("s", insert={"r": [[2]]})
        eventually(lambda: is_gone(last), 60)
        assert eventually(lambda: resume(address, last)).status == 410
