"""A host that restarts without a reboot must go on beside a dead one, whichever of the two others that is.

Steps. The last log server of a set is restarted once, and all is well again. Then, while Cutwater is stopped on the
host of the first (SIGTERM, no reboot), that of the second or the third dies for good. The first starts again on its
own folder.
"""

import time

import pytest
from harness.hosts import Hosts, SixHosts
from harness.recovery import is_healthy, launch
from harness.waiting import eventually


def restart_beside(cluster, first, dead):
    cluster.add()
    eventually(lambda: is_healthy(cluster))
    cluster.signal(cluster.nodes("log", first + 2)[0]["name"])
    time.sleep(2)
    eventually(lambda: is_healthy(cluster))
    cluster.add()

    cluster.stop(first)
    cluster.crash(dead)
    launch(cluster, first)

    status, answer = cluster.offer(3, patience=60)
    assert status == 200, f"{answer}\n{cluster.cli('status').stderr}"
    assert answer["position"] == 3


@pytest.mark.bug(1061)
@pytest.mark.parametrize("dead", [2, 3])
def test_a_restart_goes_on_whichever_mate_dies(dead):
    with Hosts(hosts=4) as cluster:
        restart_beside(cluster, 1, dead)


@pytest.mark.bug(1061)
@pytest.mark.parametrize("dead", [5, 6])
def test_so_does_that_of_a_sources_server(dead):
    with SixHosts() as cluster:
        restart_beside(cluster, 4, dead)


@pytest.mark.slow
@pytest.mark.parametrize("dead", [pytest.param(2, marks=pytest.mark.known_issue(1061, match="503")), 3])
def test_so_does_one_without_a_fourth_host(dead):
    with Hosts() as cluster:
        restart_beside(cluster, 1, dead)
