"""A Python subscriber goes on acknowledging after its function for tokens has raised."""

import threading

import pytest
from cutwater import Client
from harness import Cluster, wait_for

FILES = {
    "network.toml": "sources.s.schema = 's.dl'\nviews.e = { from = 's.e', public = true }",
    "s.dl": ".decl e(x: number)",
}


@pytest.mark.bug(487)
def test_a_subscriber_outlasts_a_failure_of_its_function_for_tokens():
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", ".decl q(x: number) .output q q(x) :- e(x).")
        cluster.ok("tenant:t", "PUT", "/v1/subscriptions/sub", {"queries": ["q"]})
        reader, failures = threading.current_thread(), [FileNotFoundError()] * 2

        def token():
            if failures and threading.current_thread() is not reader:
                raise failures.pop()
            return cluster.token("tenant:t")

        with Client(cluster.urls(), token) as client:
            events = client.subscribe("sub")
            next(events)
            next(events)
            assert wait_for(lambda: cluster.ok("tenant:t", "GET", "/v1/subscriptions/sub")["acked"], 30)
            assert not failures
            events.close()
