"""A shard whose evaluators ran out of memory in a storm serves again once that is undone, and its cursors go on.

Every process may take 512 MiB. One row of the tenant `big` makes each of twelve programs derive 1.5 million rows of a
view. That fits each program and breaks no quota, but both copies of the evaluator abort. The row is then deleted, and
each tenant gets another. Both must then have fresh answers, and a merged diff that leads there from their cursors
before the storm.
"""

import pytest
from harness import Cluster, events, eventually, wait_for
from harness.faults import limit
from harness.steps import read, status

PROGRAMS = 12
RULES = """
.decl open(tenant: symbol, machines: number)
.input open
.decl reach(tenant: symbol, machine: number, port: number, program: number)
.output reach
reach(t, i / 1000, i % 1000, PROGRAM) :- open(t, n), i = range(0, n).
"""
PROGRAM = """
[programs.pN]
rules = "pN.dl"
inputs = "s.*"
tenant_turn = "10m"
[views.reachN]
from = ["pN.reach"]
tenant_column = "tenant"
"""
FILES = {
    "s.dl": ".decl open(tenant: symbol, machines: number)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n' + "".join(PROGRAM.replace("N", str(n)) for n in range(PROGRAMS)),
} | {f"p{n}.dl": RULES.replace("PROGRAM", str(n)) for n in range(PROGRAMS)}
QUERY = ".decl q(program: number, port: number)\n.output q\n" + "".join(
    f"q(p, port) :- reach{n}(_, 0, port, p), port < 2.\n" for n in range(PROGRAMS)
)


def answer(ports):
    return [[program, port] for program in range(PROGRAMS) for port in ports]


@pytest.mark.slow
@pytest.mark.bug(1040)
@pytest.mark.timeout(400)
@pytest.mark.parametrize("case", ["own rows", "public rows", "acknowledged"])
def test_a_shard_returns_once_a_storm_is_undone(case, monkeypatch):
    # To print one without memory can hang the thread.
    monkeypatch.setenv("RUST_BACKTRACE", "0")
    files, retention = dict(FILES), "5s" if case == "acknowledged" else "1h"
    if case == "public rows":
        files["network.toml"] = files["network.toml"].replace('tenant_column = "tenant"', "public = true")
    with limit(Cluster(files, "--shards", 1, "--retention", retention), "-d", 512 * 1024) as cluster:
        cursors = {}
        position = cluster.write("s", insert={"open": [["big", 1], ["small", 1]]})
        for tenant in ("big", "small"):
            cluster.register(tenant, "q", QUERY)
            cursors[tenant] = read(cluster, position, tenant=tenant)[1]["cursor"]
            if case == "acknowledged":
                cluster.ok(f"tenant:{tenant}", "POST", "/v1/acks", {"queries": ["q"], "cursor": cursors[tenant]})

        storm = {"open": [["big", 1_500_000]]}
        cluster.write("s", insert=storm)
        eventually(lambda: cluster.log().count("a node has ended") >= 4, 120)
        position = cluster.write("s", delete=storm, insert={"open": [["big", 2], ["small", 2]]})

        def is_fresh(tenant):
            code, body = read(cluster, position, tenant=tenant, patience=0, timeout=3)
            return code == 200 and sorted(body["rows"]) == answer([0, 1])

        assert wait_for(lambda: is_fresh("big") and is_fresh("small"), 120, 1), "the evaluators have not come back"
        if case == "acknowledged":
            cut = status(cluster)["cut"]
            assert wait_for(lambda: status(cluster)["floor"] > cut, 120), "the floor stands still"
        for tenant, cursor in cursors.items():
            with cluster.open(f"tenant:{tenant}", "GET", f"/v1/watch?queries=q&after={cursor}") as response:
                assert response.status == 200
                changes = next(event for kind, _, event in events(response) if kind == "diff")["changes"]["q"]
            assert (sorted(changes["insert"]), changes["delete"]) == (answer([1]), [])
