"""A drain takes nothing from the faults that a log outlasts."""

import json
import shutil
import signal
import time

import pytest
from harness import Cluster, HarnessError, eventually

FILES = {
    "network.toml": '[sources.a]\nschema = "s.dl"\n[sources.s]\nschema = "s.dl"\n'
    '[views.r]\nfrom = "s.r"\npublic = true\n',
    "s.dl": ".decl r(x: number)\n",
}
LOG = "/v1/sources/s/transactions"


def write_for(cluster, seconds):
    """The rows that were acknowledged within so long, by their positions."""
    acknowledged, deadline = {}, time.monotonic() + seconds
    for n in range(1, 200):
        status, reply = cluster.once("source:s", "POST", LOG, {"insert": {"r": [[n]]}}, timeout=1)
        if status == 200:
            acknowledged[reply["position"]] = n
        time.sleep(0.05)
        if time.monotonic() > deadline:
            break
    if not acknowledged:
        raise HarnessError("no write was acknowledged during the pause")
    return acknowledged


@pytest.mark.bug(6)
@pytest.mark.slow
@pytest.mark.parametrize(("servers", "hosts"), [(6, (4, 5, 6)), (3, (1, 2, 3))], ids=["source", "registry"])
def test_writes_outlive_a_pause_and_a_lost_disk_during_a_drain(servers, hosts):
    """One replica is drained, the second pauses just before that moves, and the third comes back empty."""
    wiped, drained, paused = hosts
    with Cluster(FILES, "--log-servers", servers, hosts=7) as cluster:
        folder, sleeper = cluster.nodes("log", host=wiped)[0]["dir"], cluster.nodes("log", host=paused)[0]["name"]
        cluster.write("s", insert={"r": [[0]]})
        time.sleep(2)
        cluster.ok("operator", "POST", f"/v1/hosts/127.0.0.{drained}/drain")
        eventually(lambda: len(cluster.nodes(host=drained)) == 1, 30, 0.02)
        time.sleep(2.2)  # The log server moves a little later than the other nodes.
        cluster.signal(sleeper, signal.SIGSTOP)
        acknowledged = write_for(cluster, 6)

        cluster.stop(wiped)
        shutil.rmtree(folder)
        cluster.launch(wiped)
        cluster.signal(sleeper, signal.SIGCONT)
        time.sleep(10)  # So long, the replicas that lack the writes may elect one of themselves.
        status, reply = cluster.call("source:s", "POST", LOG, {"insert": {"r": [[-1]]}}, timeout=5)
        assert status == 200, reply
        entries = map(json.loads, cluster.ok("source:s", "GET", LOG + "?after=0&limit=1000").splitlines())
        log = {entry["position"]: entry["insert"]["r"][0][0] for entry in entries}
        assert {position: log.get(position) for position in acknowledged} == acknowledged
