"""What an earlier cluster has left on the same hosts, with the same secret, takes nothing from the present one."""

import json
import shutil
import subprocess
import time

import pytest
from harness import PORT, Cluster, wait_for
from harness.faults import leader_first, url
from harness.steps import apply, run

NETWORK = '[sources.s]\nschema = "names.dl"\n[views.item]\nfrom = ["s.item"]\npublic = true\n'
PAIRS = NETWORK.replace("names.dl", "pairs.dl") + '[sources.z]\nschema = "pairs.dl"\n'
FILES = {
    "names.dl": ".decl item(name: symbol)\n",
    "pairs.dl": ".decl item(a: number, b: number)\n",
    "network.toml": NETWORK,
}
QUERY = ".decl all(name: symbol) .output all all(name) :- item(name)."


def logged(cluster):
    """The first row of each transaction, or None if the log does not answer."""
    status, lines = cluster.call("operator", "GET", "/v1/sources/s/transactions", patience=20)
    return [json.loads(line)["insert"]["item"][0] for line in lines.splitlines()] if status == 200 else None


def write(cluster, rows):
    for row in rows:
        cluster.write("s", insert={"item": [row]})


@pytest.mark.bug(7)
@pytest.mark.slow
@pytest.mark.parametrize("is_same", [True, False], ids=["same network", "another network"])
def test_a_leaders_host_on_its_folder_of_an_earlier_cluster_overwrites_nothing(is_same):
    with Cluster(FILES, hosts=3) as cluster:
        cluster.register("t", "all", QUERY)
        write(cluster, [[f"old-{n}"] for n in range(5)])
        time.sleep(4)  # For the logs' checkpoints.
        earlier_leader = leader_first(cluster, "source-s")[0]
        cluster.stop()
        for host in 1, 2, 3:
            cluster.data(host).rename(cluster.folder / f"earlier-{host}")

        cluster.define({"network.toml": NETWORK if is_same else PAIRS})
        cluster.needs_init = True
        cluster.start()
        written = [[f"new-{n}"] if is_same else [n, n] for n in range(10)]
        if is_same:
            cluster.register("t", "all", QUERY)
        write(cluster, written)
        if not is_same:
            apply(cluster, {"network.toml": PAIRS + '[views.z]\nfrom = ["z.item"]\n'})
        time.sleep(4)

        host = earlier_leader if is_same else leader_first(cluster, "source-s")[0]
        cluster.stop(host)
        shutil.rmtree(cluster.data(host))
        (cluster.folder / f"earlier-{host}").rename(cluster.data(host))
        cluster.define({"network.toml": NETWORK})
        cluster.launch(host)
        assert not wait_for(lambda: logged(cluster) not in (None, written), 40, 2), logged(cluster)
        assert logged(cluster) == written


class Overlapping(Cluster):
    """Hosts 1 and 2 belong first to a trial with host 3, and then to the real cluster with host 4."""

    def urls(self):
        return [url(1), url(2)]

    def launch_real(self, *hosts):
        for host in hosts:
            command = [self.binary, "up", self.folder / "real.toml", "--port", str(PORT), "--host", f"127.0.0.{host}"]
            command += ["--hosts", "127.0.0.1,127.0.0.2,127.0.0.4", "--data", self.data(host)]
            command += ["--secret-file", self.folder / "secret"]
            with open(self.folder / f"up-{host}.log", "a") as log:
                self.ups[host] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


@pytest.mark.bug(8)
@pytest.mark.slow
def test_a_host_that_is_left_from_a_trial_passes_on_no_catalog_while_a_real_host_is_late():
    trial = NETWORK.replace("views.item", "views.trial")
    files = {"network.toml": trial, "next.toml": trial + "[quotas.default]\nqueries = 5\n", "real.toml": NETWORK}
    with Overlapping(FILES | files, hosts=3) as cluster:
        run(cluster, "apply", cluster.folder / "next.toml")
        write(cluster, [[f"trial {n}"] for n in range(20)])
        cluster.stop()
        cluster.start()
        cluster.stop()
        for host in 1, 2:
            shutil.rmtree(cluster.data(host))

        cluster.init()
        cluster.launch_real(1, 2, 4)
        cluster.register("t", "all", QUERY)
        written = [[f"real {n}"] for n in range(1, 6)]
        for seq, row in enumerate(written, 1):
            cluster.write("s", producer="p", seq=seq, insert={"item": [row]})
        cluster.stop()

        cluster.launch_real(1, 2)
        cluster.launch(3)
        time.sleep(12)
        cluster.launch_real(4)
        time.sleep(10)
        cluster.stop()
        cluster.launch_real(1, 2, 4)
        time.sleep(8)  # A catalog that they had taken would come into force by now.
        assert sorted(cluster.ok("tenant:t", "GET", "/v1/queries/all/answer?at_least=s:5")["rows"]) == written
        assert logged(cluster) == written
