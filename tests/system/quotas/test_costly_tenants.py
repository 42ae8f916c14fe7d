"""What a tenant's queries cost, within its quotas, holds up nobody else."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import pytest
from harness import Cluster, events, eventually
from harness.steps import await_floor, is_served

pytestmark = pytest.mark.timeout(300)

NETWORK = 'sources.s.schema = "s.dl"\nviews.n = { from = "s.n", tenant_column = "t" }\n'
FILES = {"s.dl": ".decl n(t: symbol, x: number)", "network.toml": NETWORK}
FLAGS = ("--retention", "1s", "--replicas", 1)
CHEAP = ".decl a(x: number) .output a a(x) :- n(_, x)."


def costly(steps):
    return f".decl a(x: number) .output a a(x) :- n(_, x), i = range(0, {steps}), (i * x) % 1000003 = 1000004."


def has(cluster, tenant, position):
    return is_served(cluster, position, tenant=tenant, patience=120, timeout=2)


def restart(cluster):
    cluster.stop()
    cluster.launch()
    eventually(cluster.urls)


def await_ready(cluster, seconds):
    eventually(lambda: cluster.once(None, "GET", "/readyz")[0] == 200, seconds)


@pytest.mark.bug(192)
def test_a_backlog_is_not_taken_in_one_task():
    """A tenant that is behind can skip only between two tasks, so it must finish some cuts soon."""

    def write(x):
        return cluster.write("s", insert={"n": [["t", x]]}, delete={"n": [["t", x - 1]]})

    with Cluster(FILES | {"network.toml": NETWORK + "quotas.default.work = 2_000_000_000"}, *FLAGS) as cluster:
        cluster.register("t", "costly", costly(12_000_000))
        cluster.register("t", "cheap", CHEAP)
        assert is_served(cluster, write(1), "cheap", timeout=5)
        began = time.monotonic()
        assert is_served(cluster, write(2), "cheap", timeout=5)
        cost = time.monotonic() - began

        watch = events(cluster.open("tenant:t", "GET", "/v1/watch?queries=cheap", timeout=300))
        next(event for event in watch if event[0] == "snapshot")
        for x in range(3, 43):
            last = write(x)
            time.sleep(0.05)
        times = [time.monotonic()]
        for document in (document for kind, _, document in watch if kind == "diff"):
            times.append(time.monotonic())
            if document["positions"]["s"] == last:
                break
        assert max(later - earlier for earlier, later in pairwise(times)) <= 8 * cost


@pytest.mark.slow
@pytest.mark.bug(193)
def test_one_tenants_rebuild_keeps_no_gateway_from_being_ready():
    with Cluster(FILES, *FLAGS, "--shards", 1) as cluster:
        cluster.register("bystander", "q", CHEAP)
        cluster.register("costly", "q", costly(20_000_000))
        for x in range(16):
            position = cluster.write("s", insert={"n": [["costly", x]]})
            assert has(cluster, "costly", position)
        await_floor(cluster)
        restart(cluster)
        assert has(cluster, "bystander", position)
        began = time.monotonic()
        await_ready(cluster, 200)
        ready = time.monotonic() - began
        assert has(cluster, "costly", position)
        assert ready <= (time.monotonic() - began) / 2


@pytest.mark.slow
@pytest.mark.bug(193)
def test_the_rebuilds_of_more_tenants_than_threads_keep_no_gateway_from_being_ready():
    tenants = [f"costly-{n}" for n in range(100)]
    with Cluster(FILES, *FLAGS, "--shards", 1) as cluster:
        for tenant in tenants:
            cluster.register(tenant, "q", costly(1_500_000))
        position = cluster.write("s", insert={"n": [[tenant, x] for tenant in tenants for x in range(4)]})
        assert all(has(cluster, tenant, position) for tenant in tenants)
        await_floor(cluster)
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
        restart(cluster)
        cluster.append("s")
        began = time.monotonic()
        await_ready(cluster, 100)
        ready = time.monotonic() - began
        assert all(has(cluster, tenant, position) for tenant in tenants)
        assert ready <= (time.monotonic() - began) / 2, "the gateways waited for the rebuilds"


@pytest.mark.slow
@pytest.mark.bug(234)
def test_a_public_view_that_grows_wakes_no_idle_tenant():
    """Thousands search it by two columns. Rows are written under keys that nobody reads, and none may be refused."""
    files = {
        "s.dl": ".decl n(t: symbol, x: number) .decl entry(list: number, value: number)",
        "network.toml": NETWORK + 'views.entry = { from = "s.entry", public = true }',
    }
    query = ".decl a(x: number) .output a a(x) :- n(_, x), !entry(1, x)."
    tenants, rate = [f"t{n}" for n in range(5000)], 200

    def write(number):
        time.sleep(max(0, began + number / rate - time.monotonic()))
        return cluster.once("source:s", "POST", "/v1/sources/s/transactions", {"insert": {"entry": [[100, number]]}})

    with Cluster(files) as cluster, ThreadPoolExecutor(8) as pool:
        cluster.write("s", insert={"entry": [[1, 0]], "n": [[tenant, x] for tenant in tenants for x in range(3)]})
        list(pool.map(lambda tenant: cluster.register(tenant, "q", query), tenants))
        began = time.monotonic() + 2
        assert not [answer for status, answer in pool.map(write, range(15 * rate)) if status != 200]
