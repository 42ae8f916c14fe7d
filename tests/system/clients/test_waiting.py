"""A call waits for as long as its gateway holds it, and goes to another when that one hangs or dies."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import cutwater
import pytest
from harness import PORT, Cluster, network
from harness.faults import filter_packets, pass_packets

FILES = network("open(vm: symbol)")
RULES = ".decl a(vm: symbol) .output a a(vm) :- open(vm)."


@pytest.mark.bug(226)
def test_a_watch_waits_for_its_snapshot_as_long_as_a_read_does():
    """A gateway holds either for up to 30 s while a view is behind."""
    files = {
        "network.toml": """sources.db.schema = "db.dl"
            programs.p = { rules = "p.dl", inputs.open = "db.open" }
            views.open.from = "p.seen"
            """,
        "db.dl": ".decl open(vm: symbol)",
        "p.dl": ".decl open, seen(vm: symbol) .input open .output seen seen(vm) :- open(vm).",
    }
    with Cluster(files) as cluster, ThreadPoolExecutor() as threads:
        cluster.ok("operator", "PUT", "/v1/queries/q", RULES)
        cluster.write("db", insert={"open": [["first"]]})
        cluster.ok("operator", "GET", "/v1/queries/q/answer?at_least=db:1")
        copies = [node["name"] for node in cluster.nodes("program")]
        for name in copies:
            cluster.signal(name, signal.SIGSTOP)
        cluster.write("db", insert={"open": [["second"]]})
        time.sleep(1)
        # By this name a client learns of no other gateway, so no short stall makes it move and use up its attempts.
        cluster.urls = lambda: [f"http://localhost:{PORT}"]
        answer = threads.submit(cluster.cli, "answer", "q")
        watch = threads.submit(cluster.cli, "watch", "q", "--count", 1)
        client = cutwater.Client(cluster.urls(), cluster.token("operator"), timeout=1)
        library = threads.submit(next, client.watch("q"))
        time.sleep(18)
        for name in copies:
            cluster.signal(name, signal.SIGCONT)
        assert "second" in answer.result().stdout, answer.result().stderr
        assert library.result().kind == "snapshot"
        assert "second" in watch.result().stdout, watch.result().stderr


def by_command(cluster, url):
    done = cluster.cli("watch", "q", "--count", 1, "--at-least", "db:1", "--url", url)
    assert not done.returncode, done.stderr
    return done.stdout


def by_library(cluster, url):
    client = cutwater.Client(url, cluster.token("operator"), timeout=5)
    client.queries()
    return str(client.answer("q", at_least={"db": 1}).rows)


def write_at(cluster, gateway):
    write = {"producer": "p", "seq": 1, "insert": {"open": [["vm-1"]]}}
    cluster.ok("source:db", "POST", "/v1/sources/db/transactions", write, url=gateway["url"])


@pytest.mark.bug(230)
@pytest.mark.parametrize("call", [by_command, pytest.param(by_library, marks=pytest.mark.slow)])
def test_a_call_that_has_waited_for_longer_than_its_timeout_leaves_a_gateway_that_hangs(call):
    with Cluster(FILES) as cluster, ThreadPoolExecutor() as threads:
        cluster.ok("operator", "PUT", "/v1/queries/q", RULES)
        first, second = cluster.nodes("gateway")
        # Until the first hangs, no short stall may make the call move.
        filter_packets(f"tcp dport {second['port']} drop")
        answer = threads.submit(call, cluster, first["url"])
        time.sleep(10)
        cluster.signal(first["name"], signal.SIGSTOP)
        pass_packets()
        write_at(cluster, second)
        assert "vm-1" in answer.result()


@pytest.mark.slow
@pytest.mark.bug(230)
def test_a_call_that_has_waited_for_longer_than_its_timeout_outlasts_the_only_gateway_that_was_named():
    with Cluster(FILES) as cluster, ThreadPoolExecutor() as threads:
        cluster.ok("operator", "PUT", "/v1/queries/q", RULES)
        first, second = cluster.nodes("gateway")
        answer = threads.submit(by_library, cluster, first["url"])
        watch = threads.submit(cluster.cli, "watch", "q", "--count", 1, "--at-least", "db:1", "--url", first["url"])
        time.sleep(8)
        cluster.signal(first["name"])
        write_at(cluster, second)
        assert "vm-1" in answer.result()
        assert "vm-1" in watch.result().stdout and not watch.result().stderr
