"""While a log server's disk is below its low watermark, `status` says why writes are refused."""

import subprocess

import pytest
from harness import eventually
from harness.faults import mount_disk
from harness.operated import Operated


@pytest.mark.bug(851)
def test_status_names_the_server_until_it_has_room_again():
    cluster = Operated("--shards", 1)
    mount_disk(cluster.data(3))

    def resize(size):
        subprocess.run(["mount", "-o", f"remount,size={size}", cluster.data(3)], check=True)

    def full():
        problems = cluster.ok("operator", "GET", "/v1/status")["problems"]
        return [it["text"].partition(". See")[0] for it in problems if "want of disk" in it["text"]]

    with cluster:
        cluster.write("s", insert={"item": [[1]]})
        resize("100m")
        assert eventually(full) == ["writes are refused for want of disk at log-2 on 127.0.0.3"]
        resize("8g")
        cluster.write("s", insert={"item": [[2]]})
        eventually(lambda: not full())
