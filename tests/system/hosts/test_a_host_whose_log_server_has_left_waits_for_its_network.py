"""A host whose log server has moved away waits to learn of a network that was applied while it was down."""

import pytest
from harness import Cluster, eventually
from harness.operated import FILES
from harness.recovery import is_healthy

LATER = FILES["network.toml"] + 'views.item = { from = "s.item", public = true }\n'


@pytest.mark.slow
@pytest.mark.bug(501)
def test_a_host_whose_log_server_has_left_waits():
    with Cluster(FILES, "--shards", 1, "--log-servers", 3, "--move-after", "2s", hosts=4) as cluster:
        down = max(host for host in range(1, 5) if cluster.nodes("log", host))
        others = sorted({1, 2, 3, 4} - {down})
        cluster.write("s", insert={"item": [[1]]})
        eventually(lambda: is_healthy(cluster))
        cluster.crash(down)
        eventually(lambda: all(cluster.nodes("log", host) for host in others) and is_healthy(cluster))
        cluster.define({"network.toml": LATER})
        cluster.cli("apply", cluster.folder / "network.toml", check=True)
        cluster.crash(*others)
        cluster.launch(down)
        eventually(lambda: "never had this network" in cluster.log(down) or cluster.ups[down].poll() is not None)
        if (code := cluster.ups[down].poll()) is not None:
            del cluster.ups[down]
        for host in others:
            cluster.launch(host)
        body = {"producer": "w", "seq": 1, "insert": {"item": [[2]]}}
        status, _ = cluster.call("source:s", "POST", "/v1/sources/s/transactions", body, patience=30, timeout=3)
        assert (code, status) == (None, 200), f"up exits with {code}, a write gets {status}"
