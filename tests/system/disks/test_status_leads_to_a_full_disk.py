"""When something else has taken the last byte of the log servers' disk, `status` leads the operator to that."""

import pytest
from harness import Cluster, eventually, network, wait_for
from harness.faults import fill_disk, mount_disk
from harness.steps import numbers


@pytest.mark.bug(527)
def test_status_points_to_the_log_that_names_a_full_disk():
    cluster = Cluster(network("item(id: number)"))
    mount_disk(cluster.data())

    def refusal():
        cluster.once("source:s", "POST", "/v1/sources/s/transactions", {"insert": {"item": numbers(9999)}}, timeout=5)
        said = cluster.cli("status").stderr
        return "does not answer" in said and said

    with cluster:
        fill_disk(cluster.data())
        assert "read its log first, as its disk may be full" in eventually(refusal, 120)
        assert wait_for(lambda: "No space left on device" in cluster.log(), 60)
