"""A sink whose diff is held goes on after the secret has been changed by the runbook."""

import os
import time

import pytest
from harness import eventually, wait_for
from harness.operated import QUERY, Operated
from harness.postgres import Postgres
from harness.sinks import select, start_sink, state, stop, subscribe


@pytest.mark.slow
@pytest.mark.timeout(200)
@pytest.mark.bug(324)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_sink_whose_diff_is_held_outlasts_a_change_of_the_secret(trigger):
    with Operated("--retention", "5s") as cluster, Postgres() as postgres:
        old, new = cluster.secret, os.urandom(32).hex().encode()

        def make_round(secret, accepted):
            (cluster.folder / "secret").write_bytes(secret)
            (cluster.folder / "accepted").write_bytes(accepted)
            for host in 1, 2, 3:
                cluster.await_probe(host, "/stoppable")
                cluster.stop(host)
                cluster.launch(host, "--accept-secret-file", cluster.folder / "accepted")
                cluster.await_probe(host, "/readyz")

        def release():
            cluster.ok("operator", "POST", "/v1/subscriptions/s/release", {"cursor": state(cluster)["held"]})

        def has(count):
            return len(select(postgres, "TABLE alarms") or []) == count

        subscribe(cluster, {"alarms": QUERY}, "--hold-above", 5)
        sink = start_sink(cluster, postgres)
        eventually(lambda: (it := state(cluster))["acked"] != it["unchanged_since"])
        cluster.write("s", insert={"item": [[n] for n in range(10)]})
        eventually(lambda: state(cluster)["held"])

        make_round(old, new)
        cluster.secret = new
        stop(sink)
        sink = start_sink(cluster, postgres)
        make_round(new, old)
        if not trigger:
            release()
        time.sleep(12)
        make_round(new, b"")
        if trigger:
            release()
        if not sink.has_ended():
            stop(sink)
        sink = start_sink(cluster, postgres)
        cluster.write("s", insert={"item": [[10]]})
        wait_for(lambda: has(11) or sink.has_ended(), 30)
        assert has(11), f"the sink does not go on: {sink.said()[-400:]}"
