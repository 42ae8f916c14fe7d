"""A program that outgrows its memory is named, and goes on once a later write lets it be evaluated."""

import re
import signal
import time
from pathlib import Path

import pytest
from harness import Cluster, eventually, wait_for
from harness.faults import limit
from harness.steps import await_failure, failure, is_served, read

pytestmark = pytest.mark.timeout(300)

RULES = """.decl bad, o, n(x: number) .input bad .output o
n(x) :- bad(b), x = range(0, 10000). n(x + 10000) :- n(x). o(x) :- n(x), x < 0."""
QUERY = ".decl a(x: number) .output a a(x) :- o(x)."


def files(settings="", is_public=True, rules=RULES):
    network = f"""sources.s.schema = "s.dl"
        views.o = {{ from = "p.o", public = {str(is_public).lower()} }}
        [programs.p]
        rules = "p.dl"
        inputs.bad = "s.bad"
        {settings}"""
    return {"network.toml": network, "s.dl": ".decl bad(x: number)", "p.dl": rules}


@pytest.mark.bug(171)
@pytest.mark.parametrize(
    ("mebibytes", "workers"), [(300, 1), (1100, 2), (128, 2)], ids=["spare capacity", "arena", "stacks"]
)
def test_under_a_ulimit_it_is_named_and_does_not_abort(mebibytes, workers):
    """A quarter of the limit counts as its `memory`. Each case is named for what could take the rest."""

    def aborts():
        return [line for line in cluster.log().splitlines() if line.startswith("memory allocation")]

    with limit(Cluster(files(f"workers = {workers}"), "--replicas", 1), "-d", mebibytes << 10) as cluster:
        cluster.register("t", "q", QUERY)
        cluster.write("s", insert={"bad": [[0]]})
        assert wait_for(lambda: failure(cluster) or aborts(), 200) and not aborts()
        assert is_served(cluster, cluster.write("s", delete={"bad": [[0]]}), patience=90, timeout=5), failure(cluster)


@pytest.mark.bug(80)
def test_it_goes_on_though_the_only_host_without_a_ulimit_has_died():
    """Only the operator reads its view."""

    def has(position, patience):
        target = f"/v1/queries/q/answer?at_least=s:{position}"
        return cluster.call("operator", "GET", target, patience=patience, timeout=5)[0] == 200

    with Cluster(files(is_public=False), hosts=3) as cluster:
        cluster.ok("operator", "PUT", "/v1/queries/q", QUERY)
        roomy = eventually(lambda: next((host for host in cluster.ups if cluster.nodes("program", host)), None), 30)
        limit(cluster, "-d", 700 << 10)
        for host in {1, 2, 3} - {roomy}:
            cluster.stop(host)
            cluster.launch(host)
            time.sleep(3)
        time.sleep(8)  # The limit is no news to the cluster any more.
        assert has(0, 20)
        cluster.crash(roomy)
        time.sleep(5)
        cluster.write("s", insert={"bad": [[0]]})
        await_failure(cluster)
        assert has(cluster.write("s", delete={"bad": [[0]]}), 60), failure(cluster)


@pytest.mark.bug(204)
@pytest.mark.parametrize("is_alone", [False, pytest.param(True, marks=pytest.mark.bug(370))], ids=["both", "alone"])
def test_its_process_takes_at_most_twice_its_memory(is_alone):
    """It has 200 MiB, is two thirds full, and meets one bad row. It gets 50 MiB of slack."""
    rules = """.decl bad, o(n: number) .input bad .output o .decl far(n: number, m: number)
        far(x, i) :- bad(x), i = range(0, x). o(x) :- bad(x), x = count : { far(x, m), far(x, m + 0) }."""

    def held():
        metrics = cluster.call("monitor", "GET", "/metrics")[1]
        return max(map(float, re.findall(r"^cutwater_program_memory_bytes\S* (\S+)", metrics, re.M)), default=0)

    def peak(node):
        return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) >> 10

    with Cluster(files('memory = "200MiB"', rules=rules)) as cluster:
        cluster.register("t", "q", QUERY)
        size = 200_000
        while held() < 130 << 20:
            size += 1
            read(cluster, cluster.write("s", insert={"bad": [[size]]}))
            time.sleep(2)  # Its report.
        if is_alone:
            cluster.signal("p-1", signal.SIGSTOP)
        cluster.write("s", insert={"bad": [[10**10]]})
        await_failure(cluster, seconds=120)
        time.sleep(10)  # Its trials.
        most = max(map(peak, cluster.nodes("program")))
        assert most <= 450, f"its process has taken {most} MiB"
