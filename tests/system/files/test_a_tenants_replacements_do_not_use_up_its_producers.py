"""A tenant with no rows can replace some, however many others it has replaced before.

A tenant's poller runs `write --replace --where t=t --where vm=NAME` for each of its machines, which come and go. The
test runs it once, and stands in for 81,920 more runs by empty writes under names of the same form. To be quick it
makes those 1,260, with checkpoints that count as 64 more each. In the control these names are temporary. Then it
runs the command for a further machine.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

import pytest
from harness import Cluster

FILES = {
    "network.toml": "sources.s = { schema = 's.dl', tenant_column = 't' }\nquotas.default.facts = 1000",
    "s.dl": ".decl port(t: symbol, vm: symbol, port: number)",
}


@pytest.mark.bug(1173)
@pytest.mark.parametrize(
    ("trigger", "needs_lasting"),
    [(True, False), (False, True), pytest.param(True, True, marks=pytest.mark.known_issue(1173, match="too_many_facts"))],
    ids=["trigger", "control", "lasting"],
)
def test_a_tenants_replacements_do_not_use_up_its_producers(trigger, needs_lasting):
    def replace(vm):
        cluster.define({"port.facts": f"t\t{vm}\t22\n"})
        where = ["--where", "t=t", "--where", f"vm={vm}"]
        return cluster.cli("write", "s", "--tenant", "t", "--file", cluster.folder / "port.facts", "--replace", *where)

    def stand_in(number, size):
        name = f'replace:port where "t"\t{number:08x}' + ("" if trigger else f"~made~{time.time_ns() // 10**6}")
        body = {"producer": name, "seq": 1} | ({"checkpoint": "x" * size} if size else {})
        cluster.call("tenant:t", "POST", "/v1/sources/s/transactions", body)

    with Cluster(FILES) as cluster:
        assert (first := replace("vm-1")).returncode == 0, first.stderr
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(stand_in, range(1260), [4096] * 1260))
        for number in range(1260, 1280):
            stand_in(number, 0)
        assert (done := replace("vm-2")).returncode == 0, done.stderr
        if trigger:
            check_that_earlier_runs_are_fenced(cluster, lambda: replace("vm-2"))
        if needs_lasting:
            body = {"producer": "a new and lasting name", "seq": 1}
            status, answer = cluster.call("tenant:t", "POST", "/v1/sources/s/transactions", body)
            assert status == 200, answer["code"]


def check_that_earlier_runs_are_fenced(cluster, replace):
    """A run takes the name of its hour, and fences that of the hour before. The hour may end meanwhile."""

    def seq(name):
        path = f"/v1/sources/s/producers/{quote(name, safe='')}"
        return cluster.ok("tenant:t", "GET", path)["seq"]

    with cluster.open("operator", "GET", "/v1/sources/s/transactions?after=1200&limit=1000") as response:
        last = json.loads(response.read().splitlines()[-1])
    stem, made = last["producer"].split("/", 1)[1].split("~made~")
    names = [f"{stem}~made~{int(made) + hours * 3_600_000}" for hours in (-1, 0, 1)]
    for name in names[::2]:
        cluster.ok("tenant:t", "POST", "/v1/sources/s/transactions", {"producer": name, "seq": 1})
    before = [seq(name) for name in names]
    assert replace().returncode == 0
    assert [seq(name) > old for name, old in zip(names, before, strict=True)] in (
        [True, True, False],
        [False, True, True],
    )
