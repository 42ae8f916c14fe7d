"""A token that is issued after `revoke` has returned is good, though a clock is wrong, or once was."""

import time

import pytest
from harness import Cluster, network, wait_for
from harness.clocks import FAST_CLOCK
from harness.faults import library, url


@pytest.mark.bug(492)
@pytest.mark.parametrize("case", ["corrected", "one_of_three"])
def test_a_token_from_after_a_revocation_is_good(case, monkeypatch):
    hosts = 3 if case == "one_of_three" else 1
    cluster = Cluster(network("item(id: number)"), hosts=hosts)
    monkeypatch.setenv("LD_PRELOAD", library(cluster, FAST_CLOCK))
    launch = cluster.launch

    def launch_with_clock(host):
        with monkeypatch.context() as own:
            own.setenv("AHEAD", str(cluster.folder / f"ahead-{host}"))
            launch(host)

    cluster.launch = launch_with_clock
    with cluster:
        ahead = cluster.folder / f"ahead-{hosts}"
        ahead.write_bytes(bytes(72000 if hosts == 1 else 600))
        time.sleep(2)
        if hosts == 1:
            ahead.unlink()
        time.sleep(2)
        cluster.ok("operator", "POST", "/v1/revocations", {"subject": "operator"}, url=url(hosts))
        ahead.unlink(missing_ok=True)
        assert wait_for(lambda: cluster.cli("status").returncode == 0, 20, 1), cluster.cli("status").stderr
