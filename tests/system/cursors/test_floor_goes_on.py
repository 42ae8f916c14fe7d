"""Neither restarts nor a program that is gone keep the floor down."""

import os
import signal
import time

import pytest
from harness import Cluster, eventually, wait_for
from harness.steps import apply, status

SOURCE = '[sources.s]\nschema = "s.dl"\n'
VIEW = "[views.%s]\nfrom = %s\npublic = true\n"


@pytest.mark.bug(50)
@pytest.mark.slow
def test_history_is_dropped_though_the_cluster_restarts_more_often_than_once_a_retention():
    files = {
        "s.dl": ".decl item(key: number, text: symbol)\n",
        "network.toml": SOURCE + 'keys.item = ["key"]\n' + VIEW % ("item", ["s.item"]),
    }
    with Cluster(files, "--retention", "10s", "--shards", 1) as cluster:
        for _ in range(8):
            restart = time.monotonic() + 7
            while time.monotonic() < restart:
                cluster.append("s", insert={"item": [[key, os.urandom(100).hex()] for key in range(1000)]})
                time.sleep(0.5)
            if cluster.call("source:s", "GET", "/v1/sources/s/transactions?after=0&limit=1")[0] == 410:
                return
            cluster.stop()
            cluster.start()
        pytest.fail("the first write is still there")


@pytest.mark.bug(46)
@pytest.mark.slow
def test_an_evaluator_does_not_wait_for_a_program_that_came_and_went_while_it_paused():
    plain = SOURCE + VIEW % ("item", ["s.item"])
    program = SOURCE + '[programs.p]\nrules = "p.dl"\ninputs.i = "s.item"\n' + VIEW % ("item", ["s.item", "p.o"])
    files = {
        "s.dl": ".decl item(n: number)\n",
        "p.dl": ".decl i, o(n: number) .input i .output o o(-n) :- i(n).",
        "network.toml": plain,
    }
    copy = "query-0-1"
    with Cluster(files, "--retention", "3s", "--shards", 1) as cluster:
        cluster.register("t", "q", ".decl a(n: number) .output a a(n) :- item(n).")
        cluster.write("s", insert={"item": [[1]]})
        time.sleep(1)
        cluster.signal(copy, signal.SIGSTOP)
        apply(cluster, {"network.toml": program})
        programs = [node["name"] for node in cluster.nodes("program")]
        for name in programs:
            cluster.signal(name, signal.SIGSTOP)
        cluster.signal(copy, signal.SIGCONT)
        time.sleep(1)  # It hears of the program, and cannot read it.
        cluster.signal(copy, signal.SIGSTOP)
        for name in programs:
            cluster.signal(name)
        apply(cluster, {"network.toml": plain})
        eventually(lambda: not cluster.nodes("program"))
        cluster.signal(copy, signal.SIGCONT)
        time.sleep(10)  # Only a copy that is heard from again holds the floor.

        floor = status(cluster)["floor"]
        cluster.define({"network.toml": plain + VIEW % ("more", ["s.item"])})
        applied = cluster.cli("apply", cluster.folder / "network.toml", "--timeout", "30s")
        assert applied.returncode == 0, applied.stderr
        assert wait_for(lambda: status(cluster)["floor"] > floor, 20)
