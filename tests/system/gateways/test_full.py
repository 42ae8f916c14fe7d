"""A full gateway refuses new connections, and keeps those that it has."""

import http.client
import time
from urllib.parse import urlsplit

import pytest
from harness import Cluster, events, wait_for
from harness.faults import limit

FILES = {
    "s.dl": ".decl item(n: number)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.item = { from = "s.item", public = true }',
}


@pytest.mark.bug(63)
@pytest.mark.timeout(300)
def test_it_keeps_them_through_a_reshard_that_gives_it_more_evaluators_than_it_has_files_for():
    tenants = [f"t{n}" for n in range(150)]
    # With so much slack, no gateway finds itself slow on a busy machine, and sends its watches away.
    with limit(Cluster(FILES, "--round-trip", "250ms"), "-n", 700) as cluster:
        full, other = cluster.nodes("gateway")
        for tenant in tenants:
            cluster.register(tenant, "q", ".decl a(n: number) .output a a(n) :- item(n).")
        target = "/v1/watch?queries=q&progress_ms=60000"
        watches = [events(cluster.open(f"tenant:{it}", "GET", target, url=full["url"], timeout=20)) for it in tenants]
        for watch in watches:
            next(watch)
        connections = [http.client.HTTPConnection(urlsplit(full["url"]).netloc, timeout=5) for _ in range(700)]
        headers = {"Authorization": f"Bearer {cluster.token('tenant:other')}"}
        with pytest.raises((OSError, http.client.HTTPException)):
            for connection in connections:
                connection.request("GET", "/v1/queries", headers=headers)
                connection.getresponse().read()

        assert cluster.cli("reshard", 32, "--url", other["url"]).returncode == 0
        assert not wait_for(lambda: cluster.node(full["name"]).get("pid") != full["pid"], 15)
        cluster.ok("source:s", "POST", "/v1/sources/s/transactions", {"insert": {"item": [[1]]}}, url=other["url"])
        deadline = time.monotonic() + 20
        for watch in watches:
            assert next((kind for kind, _, _ in watch if kind == "diff" or time.monotonic() > deadline), None) == "diff"
