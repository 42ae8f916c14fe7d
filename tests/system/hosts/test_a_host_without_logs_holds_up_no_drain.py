"""A host with `--no-logs` must not make `drain` or `scale --log-servers` wait for ever.

Steps. Three hosts, and a fourth that joins with `--no-logs`. All are well. Host 3 is drained. The control has no
fourth host. Expected. The drain ends as in the control, where the server goes to host 1 or 2. Or it uses the fourth,
or it is refused, or it says that it waits. Got. The command never returns, and neither it nor `status` nor any
host's log gives a reason.
"""

import subprocess

import pytest
from harness import Cluster, eventually

FILES = {"network.toml": 'sources.s.schema = "s.dl"\n', "s.dl": ".decl n(x: number)"}


@pytest.mark.slow
@pytest.mark.parametrize(
    "trigger",
    [pytest.param(True, marks=pytest.mark.known_issue(1066, match="the drain does not end")), False],
    ids=["trigger", "control"],
)
def test_a_host_without_logs_holds_up_no_drain(trigger):
    with Cluster(FILES, "--move-after", "2s", "--shards", 1, hosts=3) as cluster:
        if trigger:
            cluster.launch(4, "--move-after", "2s", "--no-logs", join=True)

        def is_well():
            status = cluster.ok("operator", "GET", "/v1/status")
            are_healthy = all(it["health"] == "healthy" for it in status["nodes"] + status["hosts"])
            return are_healthy and len(status["hosts"]) == len(cluster.ups)

        eventually(is_well)
        try:
            cluster.cli("drain", cluster.address(3), timeout=50)
        except subprocess.TimeoutExpired:
            said = cluster.cli("status").stdout + "".join(map(cluster.log, cluster.ups))
            assert "waits for a host" in said, "the drain does not end, and nothing says why"
