"""While the cluster is out of reach, a feed with a standby still unpublishes a table without a replica identity."""

import subprocess
import time
from contextlib import ExitStack, suppress

import pytest
from harness import PORT, Cluster, Feed, Postgres, Proxy, eventually, network, wait_for


class Silent(Proxy):
    def pump(self, source, target, is_response):
        with suppress(OSError):
            while data := source.recv(65536):
                if self.mode == "pass":
                    target.sendall(data)


@pytest.mark.slow
@pytest.mark.timeout(240)
@pytest.mark.bug(436)
@pytest.mark.parametrize("has_standby", [True, False], ids=["trigger", "control"])
def test_two_feeds_protect_their_database_during_an_outage(has_standby):
    with Cluster(network("t(id: number, vm: symbol)")) as cluster, Postgres() as postgres, ExitStack() as feeds:
        postgres.sql("CREATE TABLE t (id int PRIMARY KEY, vm text); INSERT INTO t VALUES (1, 'a')")
        proxy = Silent(PORT + 80, cluster.urls()[0])
        feeds.enter_context(Feed(cluster, postgres, CUTWATER_URL=proxy.url)).await_stream()
        if has_standby:
            standby = feeds.enter_context(Feed(cluster, postgres, CUTWATER_URL=proxy.url))
            eventually(lambda: "standing by" in standby.log())
        proxy.mode = "silent"
        wait_for(lambda: postgres.sql("SELECT active FROM pg_replication_slots") == [("f",)], 60)
        time.sleep(3)

        postgres.sql("ALTER TABLE t DROP CONSTRAINT t_pkey")
        began, update = time.monotonic(), [postgres.bin / "psql", "-Xc", "UPDATE t SET vm = 'b'", postgres.url]
        wait_for(lambda: subprocess.run(update, capture_output=True).returncode == 0, 70)
        refused = time.monotonic() - began
        assert refused < 5, f"Postgres refused the application's updates for {refused:.1f} s"
