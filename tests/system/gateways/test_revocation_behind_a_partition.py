"""`revoke` and `apply` succeed only once no gateway can ignore them, though sources need no registry."""

import os
import signal
import time

import pytest
from harness import PORT, Proxy, eventually
from harness.faults import pass_packets, require_root
from harness.halves import Halves
from harness.hosts import FILES, SixHosts
from harness.steps import run

REVOKE, OF_S = "/v1/revocations", {"subject": "source:s"}


@pytest.mark.bug(300)
def test_revoke_fails_and_names_the_gateways_while_a_source_is_out_of_reach():
    require_root()
    with Halves() as cluster:
        cluster.add(4)
        cluster.part()
        # Through a proxy the command learns of no other gateway. It would try one, and print only that one's refusal.
        proxy = Proxy(PORT + 1000, cluster.url(1))

        def revoke():
            done = cluster.cli("revoke", "source:s", "--url", proxy.url)
            assert done.returncode != 0, "the other half still serves the tokens"
            return done.stderr if "is recorded" in done.stderr else None

        told = eventually(revoke)
        assert "`s`" in told
        assert "on 127.0.0.4" in told


@pytest.mark.bug(535)
def test_revoke_prints_each_refusal_and_not_only_the_last():
    require_root()
    with Halves() as cluster:
        cluster.add(4)
        cluster.part()
        eventually(lambda: "is recorded" in str(cluster.once("operator", "POST", REVOKE, OF_S, url=cluster.url(1))))
        done = cluster.cli("revoke", "source:s", "--url", f"{cluster.url(1)},{cluster.url(4)}")
        assert done.returncode == 1 and "is recorded" in done.stderr, done.stderr


@pytest.mark.bug(300)
def test_a_gateway_without_the_registry_serves_a_source_until_it_misses_a_revocation():
    with SixHosts() as cluster:
        cluster.add(4)
        registry = [node["pid"] for host in (1, 2, 3) for node in cluster.nodes("log", host=host)]

        def signal_registry(number):
            for pid in registry:
                os.kill(pid, number)

        signal_registry(signal.SIGSTOP)
        time.sleep(6)  # The gateway gives up waiting for cuts.
        cluster.add(4)
        assert cluster.ok("source:s", "GET", "/v1/sources/s/producers/p2", url=cluster.url(4))["position"] == 2
        signal_registry(signal.SIGCONT)

        (gateway,) = cluster.nodes("gateway", host=4)
        for pid in cluster.ups[4].pid, gateway["pid"]:
            os.kill(pid, signal.SIGSTOP)
        cluster.ok("operator", "POST", "/v1/revocations", {"subject": "source:s"}, url=cluster.url(1))
        signal_registry(signal.SIGSTOP)
        os.kill(gateway["pid"], signal.SIGCONT)
        for request in [
            ("POST", "transactions", {"clear": ["item"]}),
            ("GET", "transactions"),
            ("GET", "producers/p1"),
        ]:
            method, endpoint, *body = request
            status, answer = cluster.once("source:s", method, f"/v1/sources/s/{endpoint}", *body, url=cluster.url(4))
            assert status == 503, answer


@pytest.mark.bug(300)
def test_revoke_waits_only_for_the_sources_that_the_subject_can_use():
    with SixHosts() as cluster:
        for node in [node for host in (4, 5, 6) for node in cluster.nodes("log", host=host)]:
            os.kill(node["pid"], signal.SIGSTOP)
        for subject in "tenant:a", "source:other":
            run(cluster, "revoke", subject, "--url", cluster.url(1))
        assert "the logs of `s`" in cluster.cli("revoke", "operator", "--url", cluster.url(1)).stderr


@pytest.mark.bug(296)
@pytest.mark.parametrize("kept", ["", '[sources.x]\nschema = "s.dl"\n'], ids=["source", "relation"])
def test_a_removal_succeeds_only_once_the_log_has_confirmed_it(kept):
    require_root()
    cluster, base = Halves(), FILES["network.toml"]
    both = base + '[sources.x]\nschema = "both.dl"\n'
    cluster.define({"both.dl": ".decl item, other(key: number)", "network.toml": both, "new.toml": base + kept})
    with cluster:
        cluster.write("x", insert={"other": [[1]]})
        cluster.part()
        time.sleep(3)  # The other half's last reports grow old.
        words = "apply", cluster.folder / "new.toml", "--drop-facts", "--url", cluster.url(1)
        done = cluster.cli(*words, timeout=120)
        assert done.returncode == 1 and "run this again" in done.stderr, done.stderr
        text = {"network": base + kept, "files": {"s.dl": FILES["s.dl"]}}
        again = "operator", "POST", "/v1/revisions", text
        eventually(lambda: "the logs of `x` have not confirmed" in str(cluster.once(*again, url=cluster.url(1))))

        pass_packets()
        run(cluster, *words, timeout=120)
        write = {"producer": "p", "seq": 1, "insert": {"other": [[2]]}}
        answer = cluster.call("source:x", "POST", "/v1/sources/x/transactions", write, url=cluster.url(4))
        assert answer[0] == (400 if kept else 404), answer
