"""The metrics that nodes report only at times, and which tests/test_monitoring.py therefore does not see."""

import signal
import time

import pytest
from harness import Cluster, events, eventually, wait_for
from harness.faults import limit


@pytest.mark.bug(174)
@pytest.mark.timeout(300)
def test_a_process_limit_a_held_floor_and_a_final_failure_are_served():
    files = {
        "s.dl": ".decl r, bad(x: number)",
        "p.dl": ".decl bad, n(x: number) .input bad .output n n((x + 2) * 9223372036854775807) :- bad(x).",
        "large.dl": ".decl r, o(x: number) .input r .output o o(x) :- r(x).",
        "network.toml": """sources.s.schema = "s.dl"
            programs.p = { rules = "p.dl", inputs.bad = "s.bad", memory = "2MiB" }
            programs.large = { rules = "large.dl", inputs.r = "s.r", memory = "8GiB" }
            views.v = { from = "s.r", public = true }
            views.n = { from = "p.n", public = true }
            views.o = { from = "large.o", public = true }""",
    }

    def has(*names):
        status, text = cluster.once("operator", "GET", "/metrics")
        return status == 200 and all(
            f"# HELP cutwater_{it} " in text and f"\ncutwater_{it}{{node=" in text for it in names
        )

    def shows_a_hold():
        """Resumes from the acknowledged cursor, which has the floor held once that is below it."""
        cluster.write("s", insert={"r": [[time.time_ns()]]})
        with cluster.open("tenant:t", "GET", "/v1/watch?queries=q&after=acked") as response:
            if response.status == 200:
                next(events(response))
        return has("floor_held_cut", "floor_held_seconds")

    def shows_a_final_failure():
        """Has the program fail and mends it. The other copy is paused, so that the gap is some time in coming."""
        standby = [node["name"] for node in cluster.nodes("program") if node["name"].startswith("p-")][-1]
        cluster.signal(standby, signal.SIGSTOP)
        cluster.write("s", insert={"bad": [[0]]})
        is_seen = wait_for(lambda: has("program_failure_is_final"), 15, 0.02)
        cluster.signal(standby, signal.SIGCONT)
        cluster.write("s", delete={"bad": [[0]]})
        return is_seen

    # The gap waits for a cut, so at this pace the final failure lasts until it has been reported.
    with limit(Cluster(files, "--retention", "3s", "--pace", "1s"), "-d", 2 << 20) as cluster:
        cluster.register("t", "q", ".decl q(x: number) .output q q(x) :- v(x).")
        cursor = cluster.ok("tenant:t", "GET", "/v1/queries/q/answer")["cursor"]
        cluster.ok("tenant:t", "POST", "/v1/acks", {"queries": ["q"], "cursor": cursor})
        assert wait_for(lambda: has("program_process_limit_bytes"), 30)
        assert wait_for(shows_a_hold, pause=0.5)
        assert wait_for(shows_a_final_failure, pause=5)


@pytest.mark.bug(168)
def test_a_silent_log_server_counts_as_catching_up():
    """An operator replaces no second host of a log while that metric is above 0."""

    def value(name):
        lines = str(cluster.call("operator", "GET", "/metrics")[1]).splitlines()
        return [line.split()[-1] for line in lines if line.startswith(f'cutwater_{name}{{node="log-0"')]

    with Cluster({"s.dl": ".decl item(n: number)", "network.toml": 'sources.s.schema = "s.dl"'}) as cluster:
        eventually(lambda: value("logs_catching_up") == ["0"])
        cluster.signal("log-0", signal.SIGSTOP)
        eventually(lambda: value("node_up") == ["0"])
        assert wait_for(lambda: value("logs_catching_up") == ["1"], 10)
