"""`apply` says which host's `up` it waits for, and completes once that goes on."""

import signal
import subprocess

import pytest
from harness import Cluster, eventually, wait_for
from harness.faults import leader_first, url
from harness.operated import FILES
from harness.recovery import is_healthy


@pytest.mark.bug(526)
@pytest.mark.parametrize("rank", [0, 2], ids=["leader", "follower"])
def test_apply_names_a_paused_supervisor(rank):
    with Cluster(FILES, "--shards", 1, hosts=3) as cluster:
        eventually(lambda: is_healthy(cluster))
        hosts, said = leader_first(cluster, "cuts"), cluster.folder / "said"
        cluster.define({"next.toml": FILES["network.toml"] + 'views.item = { from = "s.item", public = true }'})
        cluster.ups[hosts[rank]].send_signal(signal.SIGSTOP)
        with said.open("w") as errors:
            command = [cluster.binary, "apply", cluster.folder / "next.toml", "--url", url(hosts[1])]
            applying = subprocess.Popen(command, stderr=errors, env=cluster.access())
        assert wait_for(lambda: f"the `up` of 127.0.0.{hosts[rank]}," in said.read_text(), 60), said.read_text()
        cluster.ups[hosts[rank]].send_signal(signal.SIGCONT)
        assert applying.wait(60) == 0, said.read_text()
