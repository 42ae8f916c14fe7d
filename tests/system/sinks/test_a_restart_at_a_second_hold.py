"""A sink outlasts a restart while a second diff is held, though the first was held for longer than the retention."""

import time

import pytest
from harness import Cluster, Postgres, eventually, wait_for
from harness.sinks import ALARMS, FILES, await_rows, select, start_sink, state, stop, subscribe
from harness.steps import await_floor


@pytest.mark.slow
@pytest.mark.bug(521)
@pytest.mark.parametrize("machines", ["ab", "abc"], ids=["second", "third"])
def test_a_sink_resumes_at_a_later_hold(machines):
    def release():
        if held := state(cluster)["held"]:
            cluster.ok("operator", "POST", "/v1/subscriptions/s/release", {"cursor": held})
        return held

    with Cluster(FILES, "--retention", "6s") as cluster, Postgres() as postgres:
        subscribe(cluster, {"alarms": ALARMS}, "--hold-above", 50)
        sink, diffs = start_sink(cluster, postgres), [[(vm, n) for n in range(100)] for vm in machines]
        every = [row for rows in diffs for row in rows]
        eventually(lambda: state(cluster)["acked"])
        for rows in diffs:
            cluster.write("s", insert={"e": rows}, alone=True)
        await_floor(cluster)
        time.sleep(3)  # The evaluators follow the floor.
        for released in range(1, len(diffs)):
            cursor = eventually(release)
            await_rows(sink, postgres, every[: 100 * released])
        eventually(lambda: state(cluster)["held"])
        wait_for(lambda: state(cluster)["acked"] == cursor, 3)
        stop(sink)
        sink = start_sink(cluster, postgres)
        wait_for(sink.has_ended, 2)
        wait_for(lambda: (not release() and select(postgres, "TABLE alarms") == every) or sink.has_ended(), 30)
        assert select(postgres, "TABLE alarms") == every, "the sink has lost its cursor"
