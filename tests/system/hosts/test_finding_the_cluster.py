"""After log servers have moved, a first host finds its cluster, and follows no other."""

import os
import random
import shutil
import subprocess
import time

import pytest
from harness import PORT, Cluster, eventually
from harness.faults import require_root, url
from harness.hosts import FILES, Hosts
from harness.steps import run

pytestmark = pytest.mark.timeout(300)

FIRST, JOINED = (1, 2, 3), (4, 5, 6)


def join(cluster, *hosts):
    for host in hosts:
        cluster.launch(host, join=True)
    eventually(lambda: all((cluster.data(host) / "nodes.json").exists() for host in hosts))


@pytest.mark.bug(167)
def test_a_host_that_missed_every_move_rejoins():
    with Hosts() as cluster:
        cluster.add()
        cluster.join(*JOINED)
        cluster.outlast(*FIRST)
        cluster.launch(1)
        status, answer = cluster.call("tenant:t", "GET", "/v1/queries/q/answer", url=url(1), timeout=5, patience=40)
        assert status == 200 and [1] in answer["rows"], answer
        cluster.assert_serves_all(1)


class Named(Hosts):
    """Each host is a machine with a network of its own, on one bridge. Host N has the name hN."""

    def __init__(self):
        super().__init__()
        self.machines, self.addresses = {}, {}

    def sh(self, command):
        subprocess.run(command, shell=True, check=True)

    def url(self, host):
        return f"http://h{host}:{PORT}"

    def new_machine(self, host, n):
        pid = self.machines[host] = subprocess.Popen(["unshare", "--net", "sleep", "1000"]).pid
        eventually(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5, 0.01)
        self.addresses[host] = f"10.9.0.{n}"
        self.sh(f"ip link add v{n} type veth peer name eth9 netns {pid} && ip link set v{n} master sw0 up")
        for command in "link set lo up", f"addr add 10.9.0.{n}/24 dev eth9", "link set eth9 up":
            self.sh(f"nsenter -t {pid} -n ip {command}")

    def publish_names(self):
        with open(self.folder / "hosts", "r+") as file:
            file.write("".join(f"{address:16} h{host}\n" for host, address in self.addresses.items()))

    def launch(self, host, *flags, join=False):
        first = [self.folder / "network.toml", "--port", self.port, *self.flags, "--hosts", "h1,h2,h3"]
        command = ["nsenter", "-t", self.machines[host], "-n", self.binary, "up", "--host", f"h{host}", *flags]
        command += ["--join", ",".join(self.urls())] if join else first
        command += ["--data", self.data(host), "--secret-file", self.folder / "secret"]
        with open(self.folder / f"up-{host}.log", "a") as log:
            self.ups[host] = subprocess.Popen([*map(str, command)], stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def start(self):
        (self.folder / "hosts").touch()
        self.sh(f"mount --bind {self.folder}/hosts /etc/hosts")
        self.sh("ip link add name sw0 type bridge && ip addr add 10.9.0.254/24 dev sw0 && ip link set sw0 up")
        for host in FIRST + JOINED:
            self.new_machine(host, host)
        self.publish_names()
        self.init()
        super().start()


@pytest.mark.bug(167)
def test_replacements_whose_names_have_new_addresses_make_no_second_cluster():
    """Their names are registered as they start. The cluster is up, and can be reached throughout."""
    require_root()
    with Named() as cluster:
        cluster.add()
        cluster.join(*JOINED)
        cluster.outlast(*FIRST)
        time.sleep(3)
        for attempt in range(1, 5):
            cluster.empty(*FIRST)
            for host in FIRST:
                cluster.new_machine(host, 10 * attempt + host)
            time.sleep(random.random() * 2)
            cluster.publish_names()
            for host in FIRST:
                cluster.launch(host)
            status, answer = cluster.offer(100 + attempt, 1, patience=12)
            assert status != 200 or answer["position"] > len(cluster.keys), "a position is confirmed twice"


@pytest.mark.bug(167)
def test_a_restored_host_ignores_the_old_clusters_calls():
    """It was a host of the old cluster, gets no log server, and starts first, while the last old log host runs."""
    network = """sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs.a = "s.item" }
        views.v = { from = "p.out", public = true }"""
    rules = ".decl a, out(n: number) .input a .output out out(n + %d) :- a(n)."
    with Cluster(FILES | {"network.toml": network, "p.dl": rules % 0}, hosts=4) as cluster:
        cluster.write("s", insert={"item": [[1]]})
        join(cluster, 5, 6, 7)
        for host in FIRST:
            run(cluster, "drain", f"127.0.0.{host}")
        cluster.crash(*FIRST)
        run(cluster, "backup", cluster.folder / "backup")
        logs = [host for host in (4, 5, 6, 7) if cluster.nodes("log", host)]
        [kept] = {4, 5, 6, 7} - {*logs}
        cluster.crash(kept, *logs[:2])
        survivor = cluster.ups.pop(logs[2])
        cluster.hosts = 1  # So that `launch` leaves the placing to its caller.
        for host in kept, *FIRST:
            shutil.rmtree(cluster.data(host))
            run(cluster, "restore", cluster.folder / "backup", "--data", cluster.data(host))
            cluster.launch(
                host, "--hosts", ",".join(f"127.0.0.{n}" for n in (*FIRST, kept)), "--host", f"127.0.0.{host}"
            )
            time.sleep(2)
        eventually(cluster.urls)
        cluster.write("s", insert={"item": [[2]]})
        survivor.terminate()
        survivor.wait()
        time.sleep(5)
        cluster.define({"p.dl": rules % 1})
        run(cluster, "apply", cluster.folder / "network.toml", "--timeout", "15s")
        assert "has a new catalog" in cluster.log(kept).rpartition("ready after")[2]


@pytest.mark.bug(179)
def test_a_host_that_is_replaced_by_restoring_the_same_backup_rejoins_after_its_mates_have_moved():
    with Cluster(FILES, hosts=3) as cluster:
        backup = cluster.folder / "backup"
        cluster.register("t", "q", ".decl q(n: number) .output q q(n) :- item(n).")
        cluster.write("s", producer="p", seq=1, insert={"item": [[1]]})
        run(cluster, "backup", backup)
        cluster.restore(backup)
        cluster.write("s", producer="p", seq=2, insert={"item": [[2]]})
        for old, new in (2, 4), (3, 5):
            join(cluster, new)
            time.sleep(2)
            run(cluster, "drain", f"127.0.0.{old}")
            cluster.stop(old)
        cluster.crash(1)
        shutil.rmtree(cluster.data(1))
        run(cluster, "restore", backup, "--data", cluster.data(1))
        cluster.launch(1)
        time.sleep(15)  # It has the time to found a cluster of its own.
        gateway = (cluster.nodes("gateway", 1) or cluster.nodes("gateway"))[0]["url"]
        answer = cluster.ok("tenant:t", "GET", "/v1/queries/q/answer", url=gateway, patience=30, timeout=5)
        assert sorted(answer["rows"]) == [[1], [2]]
