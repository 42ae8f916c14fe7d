"""A log server that has met damage before it had a log, and has since got its logs in full, counts as a sound replica.

A server of a new set finds its write-ahead log damaged, while a paused server of the cut log holds the move up.
The source then moves to that set. Later the power fails, and another server of the set loses its disk.
The two sound replicas refill the third.
"""

import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from harness import Cluster, eventually, wait_for

FILES = {"network.toml": 'sources.s.schema = "s.dl"', "s.dl": ".decl n(x: number)"}


@pytest.mark.bug(1064)
def test_a_log_server_that_was_damaged_without_logs_is_sound_later():
    with Cluster(FILES, "--shards", 1) as cluster:

        def are_healthy(*names):
            nodes = cluster.ok("operator", "GET", "/v1/status")["nodes"]
            return {it["name"] for it in nodes if it["health"] == "healthy"} >= {*names}

        cluster.write("s", insert={"n": [[1]]})
        cluster.signal("log-2", signal.SIGSTOP)
        scale = subprocess.Popen([cluster.binary, "scale", "--log-servers", "6"], env=cluster.access())
        eventually(lambda: are_healthy("log-3", "log-4", "log-5"))
        cluster.signal("log-4", signal.SIGSTOP)
        for file in Path(cluster.node("log-4")["dir"]).glob("all.*.ahead"):
            with file.open("r+b") as opened:
                opened.write(b"\xff" * 16)
        pid = cluster.node("log-4")["pid"]
        cluster.signal("log-4")
        eventually(lambda: cluster.node("log-4")["pid"] not in (pid, None))
        cluster.signal("log-2", signal.SIGCONT)
        assert scale.wait(90) == 0
        cluster.write("s", insert={"n": [[2]]})
        eventually(lambda: are_healthy(*(f"log-{n}" for n in range(6))))
        left = [it.name for it in Path(cluster.node("log-4")["dir"]).glob("refilling.*")]

        lost = cluster.node("log-3")["dir"]
        cluster.crash()
        shutil.rmtree(lost)
        cluster.launch()

        def write():
            return cluster.once("source:s", "POST", "/v1/sources/s/transactions", {})[0] == 200

        assert wait_for(write, 45), (
            f"one disk of three is lost, and the source stops; log-4 has {left}: {cluster.log()[-600:]}"
        )
