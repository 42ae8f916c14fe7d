"""A source's own log says which relations it takes writes of, whatever catalog its servers' hosts have."""

import os
import signal
import subprocess

import pytest
from harness import PORT, Cluster, eventually, wait_for
from harness.folders import do_without

NETWORK = '[sources.s]\nschema = "{0}.dl"\n[views.v]\nfrom = ["s.item"]\npublic = true\n'
FILES = {
    "network.toml": NETWORK.format("first"),
    "first.dl": ".decl item(n: number)\n",
    "next.toml": NETWORK.format("next"),
    "next.dl": ".decl item, more(n: number)\n",
    "other.toml": NETWORK.format("other"),
    "other.dl": ".decl item(n: number)\n.decl more(text: symbol)\n",
    "view.toml": NETWORK.format("first") + '[views.w]\nfrom = ["s.item"]\n',
}
GATEWAY = f"http://127.0.0.6:{PORT}"


@pytest.fixture
def cluster():
    """Hosts 1 to 3 have the cut log and the registry, and hosts 4 to 6 the source."""
    with Cluster(FILES, "--move-after", "5m", "--log-servers", 6, "--gateways", 6, "--shards", 1, hosts=6) as cluster:
        assert {node["host"][-1] for node in cluster.nodes("log") if node["sources"]} == {*"456"}
        cluster.urls = lambda: [GATEWAY]
        cluster.write("s")
        yield cluster


def takes_the_new_relation(cluster):
    write = {"insert": {"more": [[1]]}}
    return cluster.once("source:s", "POST", "/v1/sources/s/transactions", write, timeout=2)[0] == 200


def add_relation(cluster):
    assert cluster.cli("apply", cluster.folder / "next.toml").returncode == 0
    eventually(lambda: takes_the_new_relation(cluster))


def elections(cluster, host):
    return cluster.log(host).count("is elected leader")


def signal_host(cluster, host, number, with_supervisor=True):
    for pid in [*[cluster.ups[host].pid] * with_supervisor, *(node["pid"] for node in cluster.nodes(host=host))]:
        os.kill(pid, number)


def cut_links(pid):
    """Or what is sent to a frozen process would wait for it in its sockets."""
    sockets = subprocess.check_output(["ss", "-Htnp"], text=True).splitlines()
    ports = [[address.rpartition(":")[2] for address in it.split()[3:5]] for it in sockets if f"pid={pid}," in it]
    pairs = ", ".join(f"{near} . {far}, {far} . {near}" for near, far in ports)
    rule = f"type filter hook input priority 0; tcp sport . tcp dport {{ {pairs} }} drop;"
    subprocess.run(["nft", "-f", "-"], input=f"table inet cut {{ chain i {{ {rule} }}; }}", text=True, check=True)


def restart(cluster, role, host):
    node = cluster.nodes(role, host)[0]
    cluster.reboot(node["name"])
    eventually(lambda: cluster.node(node["name"]).get("pid") not in (None, node["pid"]))


@pytest.mark.bug(176)
def test_a_host_that_was_down_during_an_apply_leads_while_the_registry_is_down(cluster):
    cluster.crash(4)
    add_relation(cluster)
    cluster.crash(1, 2, 3)
    before = elections(cluster, 4)
    cluster.launch(4)
    eventually(lambda: elections(cluster, 4) > before)
    assert wait_for(lambda: takes_the_new_relation(cluster), 20), "once the host leads"
    cluster.crash(5)
    assert wait_for(lambda: takes_the_new_relation(cluster), 20), "while a mate is down"
    cluster.launch(5)
    assert wait_for(lambda: takes_the_new_relation(cluster), 20), "once the mate has returned"


@pytest.mark.bug(176)
@pytest.mark.parametrize("mates_restart", [False, True])
def test_a_host_that_was_cut_off_during_an_apply_leads_while_the_registry_is_down(cluster, mates_restart):
    signal_host(cluster, 4, signal.SIGSTOP)
    cut_links(cluster.nodes("log", 4)[0]["pid"])
    add_relation(cluster)
    cluster.crash(1, 2, 3)
    before = elections(cluster, 4)
    if mates_restart:
        restart(cluster, "log", 5)
        restart(cluster, "log", 6)
    signal_host(cluster, 4, signal.SIGCONT, with_supervisor=not mates_restart)
    if mates_restart:
        # Their volumes may have gone back, which only the cut log can tell. Host 4 still hears of no catalog.
        eventually(lambda: "waits to hear from" in cluster.log(5))
        assert not takes_the_new_relation(cluster)
        for host in 1, 2, 3:
            cluster.launch(host)
        do_without(cluster, [4], [1, 2, 3])
        eventually(lambda: takes_the_new_relation(cluster))
        cluster.crash(1, 2, 3)
    eventually(lambda: elections(cluster, 4) > before, 90)
    restart(cluster, "gateway", 6)
    assert wait_for(lambda: takes_the_new_relation(cluster), 15)


@pytest.mark.bug(201)
def test_a_relation_comes_into_force_only_once_its_log_has_declared_it(cluster):
    cluster.crash(4, 5)
    refused = cluster.cli("apply", cluster.folder / "next.toml", "--timeout", "8s")
    assert refused.returncode == 1
    assert "the log of `s` did not catch up" in refused.stderr
    assert cluster.cli("apply", cluster.folder / "view.toml").returncode == 0
    cluster.launch(4)
    cluster.launch(5)
    assert cluster.cli("apply", cluster.folder / "other.toml").returncode == 0
    cluster.write("s", insert={"more": [["a text"]]})
