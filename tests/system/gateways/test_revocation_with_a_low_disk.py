"""`revoke` works while a log server's disk is below its low watermark."""

import subprocess

import pytest
from harness import eventually, wait_for
from harness.faults import mount_disk
from harness.operated import Operated


@pytest.mark.bug(490)
def test_revoke_works_below_the_low_watermark():
    cluster = Operated("--shards", 1)
    mount_disk(cluster.data(3))
    with cluster:
        cluster.write("s", insert={"item": [[1]]})
        subprocess.run(["mount", "-o", "remount,size=100m", cluster.data(3)], check=True)
        write = "source:s", "POST", "/v1/sources/s/transactions", {"insert": {"item": [[2]]}}
        eventually(lambda: "log_low_watermark" in str(cluster.once(*write)))
        read = "tenant:t", "GET", "/v1/queries/q/answer"
        assert cluster.call(*read)[0] == 200
        done = cluster.cli("revoke", "tenant:t")
        assert wait_for(lambda: cluster.once(*read)[0] == 401, 10), f"the token still reads: {done.stderr}"
