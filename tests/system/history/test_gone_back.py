"""History never goes back within one cluster: it waits, says why, and goes on with the right folders."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from harness import Cluster, eventually, wait_for
from harness.folders import copy_aside, reseal, swap, why_it_waits

SCHEMA = {"s.dl": ".decl r(x: symbol)\n"}
NETWORK = '[sources.s]\nschema = "s.dl"\n[views.r]\nfrom = "s.r"\n'
FILES = SCHEMA | {"network.toml": NETWORK + "public = true\n"}
QUERY = ".decl q(x: symbol)\n.output q\nq(x) :- r(x)."


def write(cluster, text):
    return cluster.write("s", insert={"r": [[text]]})


def answer(cluster, position, tenant="t"):
    return cluster.ok(f"tenant:{tenant}", "GET", f"/v1/queries/q/answer?at_least=s:{position}")


def resume(cluster, cursor):
    """The status of a watch, once a gateway that is ready has answered."""
    watch = ("tenant:t", "GET", f"/v1/watch?queries=q&after={cursor}")
    return eventually(lambda: (status := cluster.open(*watch).status) != 503 and status)


def log_folders(cluster, is_wanted=lambda node: True):
    return [Path(node["dir"]) for node in cluster.nodes("log") if is_wanted(node)]


def copy_while_stopped(cluster, folders):
    cluster.stop()
    copies = copy_aside(folders, cluster.folder / "copies")
    cluster.start()
    return copies


def assert_refuses_all(cluster):
    write = ("source:s", "POST", "/v1/sources/s/transactions", {"insert": {"r": [["refused"]]}})
    for request in write, ("tenant:t", "GET", "/v1/queries/q/answer"), ("tenant:t", "PUT", "/v1/queries/p", QUERY):
        assert eventually(lambda request=request: cluster.once(*request)[0]) == 503


def test_three_folders_that_are_put_back_wait_for_the_latest():
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", QUERY)
        copies = copy_while_stopped(cluster, log_folders(cluster))
        position = write(cluster, "later")
        cluster.stop()
        swap(copies)
        cluster.launch()
        why = why_it_waits(cluster)
        assert all(words in why for words in ("log-0 on 127.0.0.1 is a copy", "cutwater reseal", "cutwater recover"))
        assert_refuses_all(cluster)
        status = cluster.cli("status")
        assert (status.returncode, status.stdout.strip()) == (1, why)
        assert why in cluster.log()

        cluster.stop()
        swap(copies)
        cluster.start()
        assert write(cluster, "last") == position + 1
        assert sorted(answer(cluster, position + 1)["rows"]) == [["last"], ["later"]]


def test_files_that_are_copied_over_a_folder_break_its_seal():
    with Cluster(FILES) as cluster:
        copies = copy_while_stopped(cluster, log_folders(cluster))
        write(cluster, "later")
        cluster.stop()
        for folder, copy in copies.items():
            subprocess.run(["cp", "-a", f"{copy}/.", folder], check=True)
        cluster.launch()
        assert "is a copy" in why_it_waits(cluster)


@pytest.mark.bug(11)
def test_folders_that_were_only_moved_go_on_once_they_are_resealed():
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", QUERY)
        cursor = answer(cluster, write(cluster, "first"))["cursor"]
        cluster.stop()
        swap(copy_aside([cluster.data()], cluster.folder / "new disk"))
        cluster.launch()
        why_it_waits(cluster)
        reseal(cluster, 1)
        assert write(cluster, "second") == 2
        assert resume(cluster, cursor) == 200


@pytest.mark.bug(432)
def test_reseal_succeeds_on_a_host_that_has_no_log_server_but_not_on_one_that_has_lost_its_folder():
    with Cluster(FILES, "--log-servers", 3, "--shards", 1, hosts=4) as cluster:
        [server], [] = cluster.nodes("log", 1), cluster.nodes("log", 4)
        cluster.stop()
        reseal(cluster, 1, 2, 3, 4)
        shutil.rmtree(server["dir"])
        assert cluster.cli("reseal", "--data", cluster.data(1)).returncode == 1


def test_reseal_refuses_a_folder_without_logs():
    with Cluster(FILES) as cluster:
        done = cluster.cli("reseal", "--data", cluster.folder / "nothing")
        assert done.returncode == 1 and not (cluster.folder / "nothing").exists()


def test_two_lost_disks_are_not_refilled_from_a_third_that_is_behind():
    with Cluster(FILES, hosts=3) as cluster:
        cluster.register("t", "q", QUERY)
        cluster.crash(3)
        position = write(cluster, "on two disks")
        cluster.crash()
        (empty := cluster.folder / "empty").mkdir()
        lost = {cluster.data(host): empty / str(host) for host in (1, 2)}
        for folder in lost.values():
            folder.mkdir()
        swap(lost)
        for host in 1, 2, 3:
            cluster.launch(host)
        assert "log-0 on 127.0.0.1 is empty" in why_it_waits(cluster)
        assert_refuses_all(cluster)

        cluster.stop(1)
        swap({cluster.data(1): lost[cluster.data(1)]})
        cluster.launch(1)
        assert answer(cluster, position)["rows"] == [["on two disks"]]


@pytest.mark.parametrize("is_resealed", [False, True], ids=["copies", "volumes"])
def test_a_registry_that_goes_back_makes_no_view_public_again(is_resealed):
    with Cluster(FILES, "--log-servers", 6) as cluster:
        cluster.register("acme", "q", QUERY)
        copies = copy_while_stopped(cluster, log_folders(cluster, lambda node: not node["sources"]))
        cluster.define({"private.toml": NETWORK + 'tenant_column = "x"\n'})
        assert cluster.cli("apply", cluster.folder / "private.toml", "--break-queries").returncode == 0
        position = write(cluster, "globex")
        cluster.stop()
        swap(copies)
        if is_resealed:
            reseal(cluster, 1)
        cluster.launch()
        assert ("history has gone back" if is_resealed else "is a copy") in why_it_waits(cluster)
        assert cluster.once("tenant:acme", "GET", "/v1/queries/q/answer")[0] == 503
        assert_refuses_all(cluster)

        cluster.stop()
        swap(copies)
        cluster.start()
        cluster.ok("tenant:globex", "PUT", "/v1/queries/q", QUERY)
        assert answer(cluster, position, "globex")["rows"] == [["globex"]]


@pytest.mark.bug(170)
def test_a_cursor_is_never_undone_by_the_folders_of_its_source():
    with Cluster(FILES, "--log-servers", 6) as cluster:
        cluster.register("t", "q", QUERY)
        servers = [node["name"] for node in cluster.nodes("log") if node["sources"]]
        copies = copy_while_stopped(cluster, log_folders(cluster, lambda node: node["sources"]))
        cursor = answer(cluster, write(cluster, "later"))["cursor"]

        # The rest of the cluster runs on, and the servers are started again only once their folders have gone back.
        os.kill(cluster.ups[1].pid, signal.SIGSTOP)
        for server in servers:
            cluster.signal(server)
        assert resume(cluster, cursor) == 200
        swap(copies)
        reseal(cluster, 1)
        os.kill(cluster.ups[1].pid, signal.SIGCONT)
        assert "entries of the source s, up to position 1" in why_it_waits(cluster)
        assert_refuses_all(cluster)

        cluster.stop()
        swap(copies)
        cluster.start()
        assert resume(cluster, cursor) == 200
        assert write(cluster, "last") == 2


def move_two_log_servers(cluster, joined):
    for host in joined:
        cluster.launch(host, join=True)
    eventually(lambda: all((cluster.data(host) / "nodes.json").exists() for host in joined))
    for host in 1, 2:
        assert cluster.cli("drain", f"127.0.0.{host}").returncode == 0


@pytest.mark.bug(213)
@pytest.mark.parametrize("third_is_lost", [False, True], ids=["restart", "lost disk"])
def test_the_later_hosts_of_an_undone_history_take_no_replica(third_is_lost):
    first, joined = (1, 2, 3), (4, 5)
    with Cluster(FILES, "--shards", 1, "--gateways", 3, hosts=3) as cluster:
        cluster.register("t", "q", QUERY)
        urls = cluster.urls()
        copies = copy_while_stopped(cluster, map(cluster.data, first))
        move_two_log_servers(cluster, joined)
        write(cluster, "undone")
        cluster.stop()
        swap(copies)
        reseal(cluster, *first)
        cluster.start()
        cluster.urls = lambda: urls
        assert write(cluster, "kept") == 1

        for host in joined:
            next(cluster.data(host).glob("nodes/log-*/tenures")).unlink()
            cluster.launch(host, join=True)
        eventually(lambda: "has another history" in cluster.log(3))
        assert not any(cluster.data(3).glob("nodes/log-*/moved-servers"))
        assert write(cluster, "beside them") == 2
        cluster.stop(*joined)
        folder = log_folders(cluster, lambda node: node["host"] == "127.0.0.3")[0]
        cluster.stop()
        if third_is_lost:
            shutil.rmtree(folder)
        cluster.start()
        assert sorted(answer(cluster, 2)["rows"]) == [["beside them"], ["kept"]]


@pytest.mark.bug(219)
def test_a_cut_log_from_before_two_moves_waits_and_says_why():
    joined = (7, 8)
    with Cluster(FILES, "--log-servers", 6, "--shards", 1, "--gateways", 3, hosts=6) as cluster:
        cluster.register("t", "q", QUERY)
        copies = copy_while_stopped(cluster, map(cluster.data, (1, 2, 3)))
        move_two_log_servers(cluster, joined)
        position = write(cluster, "later")
        urls = cluster.urls()
        places = ", ".join(f"{name} on {cluster.node(name)['host']}" for name in ("log-0", "log-1"))
        cluster.stop()
        swap(copies)
        for host in range(1, 7):
            cluster.launch(host)
        # No server can tell whether the later hosts are gone for good.
        why = lambda: str(cluster.once("operator", "GET", "/v1/status")[1]) if cluster.urls() else ""  # noqa: E731
        assert wait_for(lambda: places in why() and "cutwater recover" in why())
        assert_refuses_all(cluster)

        cluster.stop()
        swap(copies)
        for host in range(3, 7):
            cluster.launch(host)
        cluster.urls = lambda: urls
        for host in joined:
            cluster.launch(host, join=True)
        assert answer(cluster, position)["rows"] == [["later"]]
