"""A log server that alone is silent moves to a spare host, also if that is in another replica's zone.

Steps. Four hosts in the zones a, b, c and a, so the fourth is a spare. The log server in zone c hangs for good
(SIGSTOP, as on a disk that hangs), while its host lives. In the control the whole host dies.
"""

import signal
import subprocess

import pytest
from harness import PORT, Cluster, eventually, wait_for

FILES = {"network.toml": 'sources.s.schema = "s.dl"\n', "s.dl": ".decl n(x: number)"}


class Zoned(Cluster):
    def launch(self, host=1, *flags, join=False):
        if self.needs_init and host == 1:
            self.init()
        hosts = ",".join(f"{self.address(number)}@{zone}" for number, zone in enumerate("abca", 1))
        command = [self.binary, "up", self.folder / "network.toml", "--port", PORT, *self.flags, "--hosts", hosts]
        command += ["--host", self.address(host), "--data", self.data(host), "--secret-file", self.folder / "secret"]
        with open(self.folder / f"up-{host}.log", "a") as log:
            self.ups[host] = subprocess.Popen(
                [*map(str, command)], stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )


@pytest.mark.slow
@pytest.mark.bug(1067)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_silent_log_server_leaves_the_only_host_of_its_zone(trigger):
    with Zoned(FILES, "--move-after", "2s", "--shards", 1, "--gateways", 4, hosts=4) as cluster:

        def nodes():
            return cluster.ok("operator", "GET", "/v1/status", url=f"http://127.0.0.1:{PORT}", timeout=5)["nodes"]

        cluster.write("s", insert={"n": [[1]]})
        eventually(lambda: all(it["health"] == "healthy" for it in nodes()))
        [server] = cluster.nodes("log", host=3)
        if trigger:
            cluster.signal(server["name"], signal.SIGSTOP)
        else:
            cluster.crash(3)

        def healthy():
            return [it for it in nodes() if it["role"] == "log" and it["health"] == "healthy"]

        eventually(lambda: len(healthy()) == 2)
        assert wait_for(lambda: len(healthy()) == 3, 45), cluster.cli("status").stdout
