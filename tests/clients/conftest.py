"""Each scenario runs once for each client, on a small cluster. See README.md."""

import os

import pytest
from harness import Cluster
from harness.drivers import FOLDER, LANGUAGES, Driver
from harness.faulty_proxy import FaultyProxy

FILES = {
    "network.toml": """
        sources.s.schema = 's.dl'
        sources.quiet.schema = 'quiet.dl'
        views.e = { from = 's.e', public = true }
        views.pair = { from = 's.pair', public = true }
        views.never = { from = 'quiet.never', public = true }
        """,
    "s.dl": ".decl e(x: number) .decl pair(name: symbol, x: number)",
    "quiet.dl": ".decl never(x: number)",
}
QUERIES = {
    "all": ".decl a(x: number) .output a a(x) :- e(x), !never(x).",
    "odd": ".decl a(x: number) .output a a(x) :- e(x), x % 2 = 1.",
    "pairs": ".decl a(name: symbol, x: number) .output a a(name, x) :- pair(name, x).",
}


@pytest.fixture
def flags():
    """Those of `cutwater up`. A scenario may have its own."""
    return ()


@pytest.fixture
def cluster(flags):
    """The tenant `t` has the queries, and the subscription `s` to `all`."""
    with Cluster(FILES, *flags) as cluster:
        for name, rules in QUERIES.items():
            cluster.register("t", name, rules)
        cluster.ok("tenant:t", "PUT", "/v1/subscriptions/s", {"queries": ["all"]})
        yield cluster


@pytest.fixture
def proxy(cluster):
    return FaultyProxy(cluster)


@pytest.fixture(params=LANGUAGES)
def language(request):
    if request.param == "go" and "GO" not in os.environ and not (FOLDER / "go-driver").exists():
        pytest.skip("it needs Go: install micromamba, or set GO")
    return request.param


@pytest.fixture
def start(language, cluster, proxy):
    """Starts a driver, by default the tenant's, and behind the proxy."""

    def start(subject="tenant:t", urls=None, token=None, **more):
        return Driver(language, urls or [proxy.url], token or cluster.token(subject), **more)

    return start
