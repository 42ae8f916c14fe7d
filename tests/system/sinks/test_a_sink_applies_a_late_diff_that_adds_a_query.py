"""A Postgres sink applies a diff that adds a query, also if that is older than the retention when its turn comes."""

import threading
from contextlib import suppress
from subprocess import CalledProcessError

import pytest
from harness import Cluster, Postgres, eventually, wait_for
from harness.command import start

S = "/v1/subscriptions/s"
FILES = {
    "network.toml": "sources.s.schema = 's.dl'\nviews.e = { from = 's.e', public = true }",
    "s.dl": ".decl e(x: number)",
}


@pytest.mark.bug(299)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_sink_applies_a_late_diff_that_adds_a_query(trigger):
    def select(statement):
        with suppress(CalledProcessError):
            return postgres.sql(statement)

    with Cluster(FILES, "--retention", "3s" if trigger else "10m") as cluster, Postgres() as postgres:
        cluster.write("s", insert={"e": [[n] for n in range(10)]})
        cluster.ok("operator", "PUT", "/v1/queries/few", ".decl q(x: number) .output q q(x) :- e(x), x < 1.")
        cluster.ok("operator", "PUT", "/v1/queries/many", ".decl q(x: number) .output q q(x) :- e(x).")
        brake = {"hold_above": 500}
        cluster.ok("operator", "PUT", S, {"queries": ["few"]} | brake)
        sink = start(cluster, "sink", "postgres", "s", "--database", postgres.url)
        eventually(lambda: select("TABLE few"))
        threading.Thread(target=select, args=["DO $$BEGIN LOCK few; PERFORM pg_sleep(15); END$$"]).start()
        eventually(lambda: select("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
        cluster.write("s", insert={"e": [[-1]]})
        cluster.ok("operator", "GET", "/v1/queries/few/answer?at_least=s:2")
        cluster.ok("operator", "PUT", S, {"queries": ["few", "many"]} | brake)
        wait_for(lambda: sink.has_ended() or select("SELECT 1 FROM many"), 30)
        assert select("SELECT 1 FROM many"), (
            f"the sink has the status {sink.process.poll()}, and says {sink.said()[-330:]!r}"
        )
