"""A tenant whose long text a program joins with many rows waits alone, and comes back once that text is deleted.

Every process may take 2 GiB. A tenant writes 3,000 small rows of one group and the group's text of 1 MB, which is 4% of
its quota `facts`, and 3 GB in the program's output. That may be stored or not, and the rows may come after the text.
No node may end, another tenant is served, and `status` names the tenant, the output and the memory.
"""

import os
import signal

import pytest
from harness import BINARY, Cluster, events, eventually
from harness.faults import limit
from harness.steps import read, status

EARLIER = os.environ.get("EARLIER_BINARY", "")
SCHEMA = ".decl doc(t: symbol, g: number, text: symbol) .decl member(t: symbol, g: number, vm: number)"
NETWORK = """sources.s = { schema = "s.dl", tenant_column = "t" }
programs.p = { rules = ["s.dl", "p.dl"], inputs = "s.*", tenant_turn = "10m" }
views.applies = { from = "p.applies", tenant_column = "t" }"""
RULES = """.decl applies(t: symbol, g: number, vm: number, text: symbol) .input doc, member .output applies
applies(t, %s, vm, text) :- doc(t, g, text), member(t, g, vm)."""
QUERY = ".decl q(n: number) .output q q(n) :- n = count : { applies(_, _, _, _) }."


def cluster_with(group, kib, binary=BINARY):
    """With the `group` g, no two derivations give one row, so the program does not store its output."""
    return limit(Cluster({"s.dl": SCHEMA, "p.dl": RULES % group, "network.toml": NETWORK}), "-d", kib, binary)


def members(tenant, *bounds):
    return {"member": [[tenant, 1, vm] for vm in range(*bounds)]}


def count(cluster, tenant, position):
    code, answer = read(cluster, position, tenant=tenant)
    assert code == 200, answer
    return answer["rows"][0][0]


def waiting(cluster):
    return [it["tenant"] for it in status(cluster)["programs"][0].get("waiting_tenants", [])]


@pytest.mark.bug(1330)
@pytest.mark.parametrize("case", ["at once", "not stored", "by degrees", "one copy", "restart"])
def test_a_tenants_long_text_in_many_rows_kills_no_evaluator(case):
    with cluster_with("g" if case == "not stored" else "0", (1 if case == "by degrees" else 2) << 20) as cluster:
        for tenant in ("ann", "big"):
            cluster.register(tenant, "q", QUERY)
        cluster.write("s", insert={"doc": [["ann", 1, "short"]]} | members("ann", 20_000))
        cursor = read(cluster, cluster.write("s", insert=members("big", 1)), tenant="big")[1]["cursor"]
        text = {"doc": [["big", 1, "x" * 10**6]]}
        if case == "one copy":
            cluster.signal(cluster.nodes("program")[0]["name"], signal.SIGSTOP)
        if case == "by degrees":
            cluster.write("s", insert=text)
            for first in range(0, 3000, 20):
                cluster.write("s", insert=members("big", first, first + 20))
        else:
            cluster.write("s", insert=members("big", 3000))
            cluster.write("s", insert=text)
        if case == "restart":
            cluster.stop()
            cluster.start()

        assert count(cluster, "ann", cluster.write("s", insert=members("ann", -1, 0))) == 20_001
        eventually(lambda: waiting(cluster) == ["big"])
        [line] = [line for line in cluster.cli("status").stdout.splitlines() if "tenant big" in line]
        assert "applies" in line and "memory" in line, line

        position = cluster.write("s", delete=text, insert={"doc": [["big", 1, "short"]]})
        assert count(cluster, "big", position) == 3000
        with cluster.open("tenant:big", "GET", f"/v1/watch?queries=q&after={cursor}") as watch:
            assert watch.status == 200
        assert "a node has ended" not in cluster.log()


@pytest.mark.slow
@pytest.mark.bug(1440)
def test_an_evaluator_has_room_for_the_most_that_a_tenant_may_have():
    """The limit is 512 MiB, and no compression helps. The evaluators need over half of what the `ulimit` allows."""
    with cluster_with("0", 2 << 20) as cluster:
        cluster.register("big", "q", QUERY)
        cluster.write("s", insert=members("big", 530))
        text = {"doc": [["big", 1, os.urandom(500_000).hex()]]}
        assert count(cluster, "big", cluster.write("s", insert=text)) == 530
        assert count(cluster, "big", cluster.write("s", delete=text)) == 0
        assert "a node has ended" not in cluster.log()


@pytest.mark.bug(1330)
@pytest.mark.skipif(not EARLIER, reason="EARLIER_BINARY is not set")
def test_the_cuts_that_were_served_without_that_limit_keep_their_diffs():
    """Under a `ulimit` of 1 GiB the limit is 256 MiB, and 0.8.0 serves 300 MB."""
    with cluster_with("0", 1 << 20, binary=EARLIER) as cluster:
        cluster.register("big", "q", QUERY)
        cursor = read(cluster, cluster.write("s", insert={"doc": [["big", 1, "x" * 4000]]}), tenant="big")[1]["cursor"]
        for first in range(0, 90_000, 10_000):
            assert count(cluster, "big", cluster.write("s", insert=members("big", first, first + 10_000))) > first
        cluster.stop()
        limit(cluster, "-d", 1 << 20)
        cluster.start()
        with cluster.open("tenant:big", "GET", f"/v1/watch?queries=q&after={cursor}") as watch:
            diffs = (event["changes"]["q"]["insert"] for kind, _, event in events(watch) if kind == "diff")
            assert [next(diffs) for _ in range(9)] == [[[n]] for n in range(10_000, 100_000, 10_000)]

        cluster.write("s", insert=members("ann", 1))
        eventually(lambda: waiting(cluster) == ["big"])
        assert count(cluster, "big", cluster.write("s", delete=members("big", 50_000))) == 40_000
