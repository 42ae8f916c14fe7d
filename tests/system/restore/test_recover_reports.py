"""What `cutwater recover` says of folders that only look whole, and of a network file that is out of date."""

from pathlib import Path

import pytest
from harness import Cluster
from harness.folders import copy_aside, swap, why_it_waits
from harness.recovery import findings, log_folders, recover

NETWORK = '[sources.s]\nschema = "s.dl"\n[views.item]\nfrom = "s.{}"\npublic = true\n'
FILES = {"s.dl": ".decl a(n: number)\n.decl b(n: number)\n", "network.toml": NETWORK.format("a")}


def replicas_left(recovered):
    return {finding["log"]: finding["replicas"] for finding in findings(recovered, "few_replicas")}


@pytest.mark.bug(259)
def test_copies_do_not_count_as_replicas_and_no_folder_counts_twice():
    with Cluster(FILES) as cluster:
        cluster.write("s", insert={"a": [[1]]})
        folders = [Path(folder) for folder in log_folders(cluster, "s")]
        cluster.stop()
        twice = recover(cluster, "network.toml", "--folder", folders[0], "--folder", folders[0])
        assert replicas_left(twice)["source-s"] < 2

        copies = copy_aside(folders, cluster.folder / "copies")
        cluster.start()
        cluster.write("s", insert={"a": [[2]]})
        cluster.stop()
        swap(copies)
        cluster.launch()
        why_it_waits(cluster)
        recovered = recover(cluster)
        assert recovered["sources"][0]["position"] == 1
        assert replicas_left(recovered) == {"registry": 0, "source-s": 0}


@pytest.mark.bug(260)
def test_an_earlier_network_does_not_show_a_relation_that_a_public_view_has_left():
    with Cluster(FILES | {"later.toml": NETWORK.format("b")}) as cluster:
        assert cluster.cli("apply", cluster.folder / "later.toml").returncode == 0
        cluster.write("s", insert={"a": [[1]]})
        refused = cluster.cli("recover", cluster.folder / "network.toml", cluster.folder / "recovered")
        assert refused.returncode == 1 and "show tenants more of the view `item`" in refused.stderr
        assert recover(cluster, "later.toml")["findings"] == []
