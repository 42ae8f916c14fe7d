"""A small `--replace --where` is refused between the parts of a large replacement, unless they share no row.

A proxy keeps back the large one's later parts. The small one is the source's or a tenant's. It starts only then, or has
started first and is slow on its way.
"""

import json
import threading

import pytest
from harness import Cluster, eventually, settled
from harness.command import start
from harness.faulty_proxy import FaultyProxy, forward

FILES = {
    "db.dl": ".decl rule(tenant: symbol, account: symbol, note: symbol)",
    "network.toml": """
        sources.db = { schema = "db.dl", tenant_column = "tenant" }
        views.rule = { from = "db.rule", tenant_column = "tenant" }
        """,
}
LARGE = [("acme", "one", f"{n:01000}") for n in range(10_000)]
TENANT = ["--where", "tenant=acme"]
ACCOUNT = [*TENANT, "--where", "account=one"]
by_each_writer = pytest.mark.parametrize("who", [[], ["--tenant", "acme"]], ids=["source", "tenant"])


class Delay(FaultyProxy):
    """It keeps the writes that are meant until `go`."""

    def __init__(self, cluster, is_meant):
        super().__init__(cluster)
        self.reached, self.go = threading.Event(), threading.Event()

        def fault(exchange):
            if is_meant(json.loads(exchange.body)):
                self.reached.set()
                self.go.wait()
            forward(exchange)

        self.otherwise["/transactions"] = fault


def replace(cluster, name, rows, *more):
    cluster.define({f"{name}.facts": "".join("\t".join(row) + "\n" for row in rows)})
    return ["write", "db", "--file", cluster.folder / f"{name}.facts", "--relation", "rule", "--replace", *more]


def begin_large(cluster, scope):
    """Has its first part written. Gives a function that sees it through."""
    later_parts = Delay(cluster, lambda write: write["insert"] and not write.get("clear"))
    large = start(cluster, *replace(cluster, "large", LARGE, *scope, "--url", later_parts.url))
    eventually(lambda: cluster.ok("operator", "GET", "/v1/sources/db/relations/rule")["rows"])

    def finish():
        later_parts.go.set()
        assert large.process.wait(60) == 0, large.said()

    return finish


@pytest.mark.bug(1112)
@by_each_writer
@pytest.mark.parametrize("starts_first", [True, False], ids=["slow", "late"])
@pytest.mark.parametrize("scope", [[], ACCOUNT], ids=["whole", "account"])
def test_a_small_replacement_does_not_land_between_the_parts_of_a_large_one(who, starts_first, scope):
    with Cluster(FILES) as cluster:
        rows, slow = [("acme", "one", "small")], Delay(cluster, lambda write: write["insert"])
        words = replace(cluster, "small", rows, *TENANT, *who, "--url", slow.url)
        if starts_first:
            small = start(cluster, *words)
            assert slow.reached.wait(60)
        finish = begin_large(cluster, scope)
        if not starts_first:
            small = start(cluster, *words)
        slow.go.set()
        code = small.process.wait(60)
        finish()

        found = settled(cluster, "rule")
        assert (code, len(found)) == (1, len(LARGE)) and found == LARGE
        assert ("the source is replacing" if who else "being replaced by the producer `replace:rule") in small.said()
        assert cluster.cli(*words).returncode == 0
        assert settled(cluster, "rule") == rows


@pytest.mark.bug(1112)
def test_a_plain_clear_is_kept_out_too_even_after_the_logs_have_restarted():
    with Cluster(FILES) as cluster:
        finish = begin_large(cluster, ACCOUNT)
        for log in "log-0", "log-1", "log-2":
            cluster.signal(log)
        write = {"clear": [{"relation": "rule", "where": {"tenant": "acme"}}]}
        for who in "source:db", "tenant:acme":
            status, problem = cluster.call(who, "POST", "/v1/sources/db/transactions", write)
            assert (status, problem.get("code")) == (409, "source_changed")
        finish()
        assert settled(cluster, "rule") == LARGE


@pytest.mark.bug(1079)
@by_each_writer
def test_accounts_of_one_tenant_are_replaced_side_by_side(who):
    with Cluster(FILES) as cluster:
        rows, finish = [("acme", "two", "small")], begin_large(cluster, ACCOUNT)
        small = cluster.cli(*replace(cluster, "small", rows, *TENANT, "--where", "account=two", *who))
        finish()
        assert small.returncode == 0, small.stderr
        assert settled(cluster, "rule") == LARGE + rows
