"""A feed that is killed within a large transaction goes on, though the source's log has a `clear` with `where`.

In the control the whole relation is replaced.
"""

import pytest
from harness import Cluster, Feed, Postgres, eventually, network, rows, wait_for
from harness.steps import run

FILES = network("vm(id: number, note: symbol)", "rule(account: symbol, port: number)", unkeyed=["rule"])


@pytest.mark.bug(1077)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_feed_resumes_beside_a_clear_of_one_account(trigger):
    def is_open():
        return cluster.ok("operator", "GET", "/v1/sources/db/producers/feed").get("continued")

    with Cluster(FILES) as cluster, Postgres() as postgres:
        postgres.sql("CREATE TABLE vm (id int PRIMARY KEY, note text NOT NULL)")
        cluster.define({"rule.facts": "acme\t22\n"})
        with Feed(cluster, postgres, "--table", "vm=vm") as feed:
            feed.await_stream()
            postgres.sql("""INSERT INTO vm SELECT n, repeat('x', 400) FROM generate_series(1, 200000) n;
                DELETE FROM vm WHERE id > 1; UPDATE vm SET note = 'last'""")
            eventually(is_open, pause=0.005)
        assert is_open(), "the feed was killed too late"
        where = ["--where", "account=acme"] * trigger
        run(cluster, "write", "db", "--file", cluster.folder / "rule.facts", "--replace", *where)

        errors = []
        for flags in ([], ["--resnapshot"]):
            with Feed(cluster, postgres, "--table", "vm=vm", *flags) as feed:
                wait_for(lambda: rows(cluster, "vm") or feed.has_stopped())
                if not feed.has_stopped():
                    break
                errors.append(feed.error().strip())

        assert not errors, f"the feed cannot start, and its source is held: {errors}"
        assert (rows(cluster, "vm"), rows(cluster, "rule")) == ([(1, "last")], [("acme", 22)])
