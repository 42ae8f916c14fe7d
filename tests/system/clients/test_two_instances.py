"""The recipes and the example act on each diff once, though several instances run."""

import os
import re
import sqlite3
import subprocess
import sys
from contextlib import ExitStack, closing

from harness import PORT, ROOT, Cluster, eventually, network

ALARMS = 20


def start(stack, cluster, *words, **environment):
    environment |= {"PYTHONPATH": str(ROOT / "clients/python/src")}
    command = [sys.executable, *words]
    process = subprocess.Popen(command, cwd=cluster.folder, env=os.environ | environment, stdout=subprocess.DEVNULL)
    stack.enter_context(process)
    stack.callback(process.kill)
    return process


def await_streams(cluster, count):
    def open_at(url):
        return int(re.search(r"(?m)^cutwater_open_streams (\d+)", cluster.ok("monitor", "GET", "/metrics", url=url))[1])

    eventually(lambda: sum(map(open_at, cluster.urls())) >= count)


def column(path, statement):
    with closing(sqlite3.connect(path, timeout=60)) as db:
        return [value for (value,) in db.execute(statement)]


def test_two_pagers_page_once_for_each_machine_while_two_programs_replace_their_query():
    recipes = (ROOT / "docs/recipes.md").read_text().replace("7400", str(PORT)).replace("7401", str(PORT + 1))
    files = dict(re.findall(r'(?ms)^```python title="(.+?)"\n(.*?)^```$', recipes))
    with Cluster(network("silent(team: symbol, name: symbol, tier: symbol)") | files) as cluster, ExitStack() as stack:
        cluster.ok(
            "operator",
            "PUT",
            "/v1/queries/down",
            ".decl down(name: symbol) .output down down(name) :- silent(_, name, _).",
        )
        token, machines = cluster.token("operator"), [f"vm-{number}" for number in range(ALARMS)]
        pagers = [start(stack, cluster, "pager.py", token) for _ in range(2)]
        await_streams(cluster, 2)

        def pages():
            return column(cluster.folder / "pager.db", "SELECT machine FROM pages ORDER BY id")

        for number, machine in enumerate(machines):
            if number == ALARMS // 4:
                replacing = [start(stack, cluster, "replace.py", token) for _ in range(2)]
            if number == ALARMS * 3 // 4:
                assert [process.wait() for process in replacing] == [0, 0]
            cluster.write("db", insert={"silent": [["shop", machine, "prod"]]})
            eventually(lambda machine=machine: machine in pages())
        assert (pages(), [pager.poll() for pager in pagers]) == (machines, [None, None])
        assert [query["name"] for query in cluster.ok("operator", "GET", "/v1/queries")] == ["down_in_prod"]


def test_two_agents_quarantine_and_release_each_port_once():
    with Cluster(network("open(vm: symbol, port: number)")) as cluster, ExitStack() as stack:
        cluster.ok(
            "operator",
            "PUT",
            "/v1/queries/alarms",
            ".decl a(vm: symbol, port: number) .output a a(vm, port) :- open(vm, port).",
        )
        cluster.write("db", insert={"open": [["vm", 0]]})
        words = ROOT / "examples/quarantine/agent.py", "agent.db", "--url", ",".join(cluster.urls())
        agents = [start(stack, cluster, *words, CUTWATER_TOKEN=cluster.token("operator")) for _ in range(2)]
        await_streams(cluster, 2)

        def actions():
            return column(cluster.folder / "agent.db", "SELECT action || ' ' || port FROM actions ORDER BY id")

        expected = ["quarantine 0"]
        for port in range(1, ALARMS):
            eventually(lambda last=expected[-1]: last in actions())
            cluster.append("db", delete={"open": [["vm", port - 1]]}, insert={"open": [["vm", port]]})
            expected += [f"release {port - 1}", f"quarantine {port}"]
        eventually(lambda: expected[-1] in actions())
        assert (actions(), [agent.poll() for agent in agents]) == (expected, [None, None])
