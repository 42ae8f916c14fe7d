"""Log folders from before there were seals do not go on beside a host that has seen later cuts."""

import pytest
from harness import eventually, wait_for
from harness.recovery import Snapshot, await_more_cuts, is_healthy, launch
from harness.stored import Stored


@pytest.mark.parametrize("name", ["format5-local", "format7-local", "format9-local", "format9-two-sets"])
def test_all_log_folders_are_put_back(name):
    def notes():
        return [file.read_bytes()[:4096] for file in cluster.data().glob("seen-by-gateway*")]

    cluster = Stored(name)
    old = Snapshot(cluster, cluster.folder.glob("data-*/nodes/log-*"))
    with cluster:
        eventually(lambda: is_healthy(cluster))
        await_more_cuts(cluster)
        for _ in range(2):
            before = notes()
            eventually(lambda before=before: notes() != before)
        cluster.crash()
        old.put_back()
        launch(cluster, *cluster.present)
        assert wait_for(lambda: "history has gone back" in cluster.log())
