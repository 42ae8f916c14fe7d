"""A feed that takes over feeds the columns that the checkpoint has, whatever it fed before."""

import signal

import pytest
from harness import Cluster, Feed, Postgres, eventually, network


@pytest.mark.bug(407)
@pytest.mark.parametrize("has_fed", [True, False], ids=["trigger", "control"])
def test_a_standby_that_once_fed_takes_an_added_column(has_fed):
    with Cluster(network("t(id: number)")) as cluster, Postgres() as postgres:
        postgres.sql("CREATE TABLE t (id int PRIMARY KEY, rack int DEFAULT 7); INSERT INTO t VALUES (1)")
        with (
            Feed(cluster, postgres.url + "?application_name=one").await_stream() as one,
            Feed(cluster, postgres) as two,
        ):
            eventually(lambda: "standing by" in two.log())
            active, standby = one, two
            if has_fed:
                one.process.send_signal(signal.SIGSTOP)
                postgres.sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'one'")
                two.await_stream()
                one.process.send_signal(signal.SIGCONT)
                eventually(lambda: "standing by" in one.log())
                active, standby = two, one
            files = network("t(id: number, rack: number)")
            cluster.define(
                files | {"network.toml": files["network.toml"].replace("keys.", "defaults.t.rack = 0\nkeys.")}
            )
            cluster.cli("apply", cluster.folder / "network.toml", check=True)
            # The pause only settles which of the two gets the slot.
            standby.process.send_signal(signal.SIGSTOP)
            active.process.kill()
            with Feed(cluster, postgres, "--resnapshot") as restarted:
                restarted.await_stream().await_rows(cluster, "t", [(1, 7)])
                standby.process.send_signal(signal.SIGCONT)
            postgres.sql("INSERT INTO t VALUES (2)")
            try:
                standby.await_rows(cluster, "t", [(1, 7), (2, 7)])
            except AssertionError:
                pytest.fail(standby.log().splitlines()[-1])
