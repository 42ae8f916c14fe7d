"""`cutwater init`, and what `up` does on an empty folder."""

import shutil
import subprocess

import pytest
from harness import Cluster, eventually, wait_for
from harness.hosts import FILES, Hosts

WAITS = "run `cutwater init --data DIR` once, on 127.0.0.1"


@pytest.fixture
def idle():
    """Three hosts that have neither been started nor had `init`."""
    cluster = Hosts()
    cluster.needs_init = False
    yield cluster
    cluster.__exit__()


def permits(cluster, host=1):
    return list(cluster.data(host).glob("permit-*"))


def is_untouched(cluster, *hosts):
    return not any(
        (cluster.data(host) / name).exists() for host in hosts for name in ("catalog", "cluster.json", "nodes")
    )


@pytest.mark.bug(167)
def test_empty_hosts_wait_until_init_which_works_once(idle):
    for host in 1, 2, 3:
        idle.launch(host)
    for host in 1, 2, 3:
        idle.await_warning(host, WAITS)
    assert is_untouched(idle, 1, 2, 3)
    idle.ups[2].terminate()
    assert idle.ups[2].wait() == 0
    idle.launch(2)

    assert idle.init().returncode == 0
    idle.add()
    eventually(lambda: not permits(idle))
    assert "founding a new cluster" in idle.log(1)
    for host in 1, 2:
        refused = idle.init(host)
        assert (refused.returncode, "has a cluster already" in refused.stderr) == (1, True)
        assert not permits(idle, host)


def test_a_permit_waits_for_every_log_host(idle):
    idle.init()
    idle.launch(1), idle.launch(2)
    idle.await_warning(1, "waits for 127.0.0.3")
    assert is_untouched(idle, 1, 2)
    idle.launch(3)
    idle.add()


def test_a_copied_permit_and_one_on_another_host_found_nothing(idle):
    idle.init(2)
    subprocess.run(["cp", "-a", idle.data(2), idle.data(1)], check=True)
    for host in 1, 2, 3:
        idle.launch(host)
    idle.await_warning(1, WAITS)
    assert is_untouched(idle, 1, 2, 3)
    idle.init()
    idle.add()
    eventually(lambda: not permits(idle, 1) and not permits(idle, 2))


def test_a_founder_that_crashes_half_way_goes_on_without_another_init(idle):
    idle.init()
    for host in 1, 2, 3:
        idle.launch(host)
    eventually((idle.data(1) / "catalog").exists, pause=0.001)
    idle.crash()
    for host in 1, 2, 3:
        idle.launch(host)
    idle.add()


@pytest.mark.bug(167)
def test_init_on_the_replacement_of_the_first_host_founds_nothing():
    with Hosts("--retention", "1h") as cluster:
        cluster.add()
        cluster.stop()
        cluster.empty(1)
        assert cluster.init().returncode == 0
        cluster.launch(1)
        cluster.await_warning(1, "waits for 127.0.0.2, 127.0.0.3")
        cluster.launch(2), cluster.launch(3)
        cluster.add(1)
        cluster.assert_serves_all(1)
        assert not permits(cluster)


def test_one_command_founds_a_local_cluster_and_says_so_but_not_over_lost_logs():
    with Cluster(FILES) as cluster:
        cluster.write("s", insert={"item": [[1]]})
        assert cluster.log().count("founding a new cluster") == 1
        folders = [node["dir"] for node in cluster.nodes("log")]
        cluster.stop(), cluster.start(), cluster.stop()
        assert cluster.log().count("founding a new cluster") == 1
        for folder in folders:
            shutil.rmtree(folder)
        cluster.launch()
        assert cluster.ups[1].wait(30) == 1
        assert "has lost all its logs" in cluster.log()


def test_a_backup_needs_no_init_and_begins_a_cluster_only_on_all_log_hosts():
    with Hosts() as cluster:
        cluster.add()
        assert cluster.cli("backup", cluster.folder / "backup").returncode == 0
        cluster.empty(1, 2, 3)
        for host in 1, 2:
            assert cluster.cli("restore", cluster.folder / "backup", "--data", cluster.data(host)).returncode == 0
        assert cluster.init().returncode == 1
        for host in 1, 2, 3:
            cluster.launch(host)
        cluster.await_warning(1, "127.0.0.3 cannot be part of it")
        cluster.stop(3)
        assert cluster.cli("restore", cluster.folder / "backup", "--data", cluster.data(3)).returncode == 0
        cluster.launch(3)
        cluster.add()
        cluster.assert_serves_all(1, 2, 3)


@pytest.mark.bug(197, 200, 214)
def test_an_empty_host_takes_the_catalog_from_the_cluster_whatever_its_file_and_its_defaults():
    with Hosts() as cluster:
        cluster.add()
        cluster.stop()
        cluster.empty(2)
        cluster.launch(1), cluster.launch(3)
        eventually(lambda: all("started" in cluster.log(host).rpartition("ready after")[2] for host in (1, 3)))
        # Other relations, in another order, and a layout with other ports.
        cluster.define(
            {"s.dl": ".decl first(n: number)\n" + FILES["s.dl"], "p.dl": ".decl o(n: number) .output o o(1)."}
        )
        cluster.define({"network.toml": FILES["network.toml"] + '[programs.p]\nrules = "p.dl"\n'})
        cluster.flags = []
        cluster.launch(2)
        cluster.add(2)
        cluster.assert_serves_all(2)
        assert "which is not this network" in cluster.log(2)
        # Nodes may be moving, and then one host saves each catalog before the other.
        assert wait_for(lambda: len({(cluster.data(host) / "catalog").read_bytes() for host in (1, 2)}) == 1)
        cluster.stop(2), cluster.launch(2)
        cluster.assert_serves_all(2)


@pytest.mark.bug(242)
def test_a_cluster_of_several_hosts_refuses_an_edited_setting_from_its_first_start_on():
    with Hosts() as cluster:
        cluster.stop(1)
        cluster.define({"network.toml": FILES["network.toml"] + "[quotas.default]\nqueries = 7\n"})
        cluster.launch(1)
        assert cluster.ups[1].wait(30) == 1
        assert "only `cutwater apply` changes the quotas" in cluster.log(1)
        cluster.ups.pop(1)
        assert cluster.cli("apply", cluster.folder / "network.toml").returncode == 0
        cluster.launch(1)
        cluster.add(1)
