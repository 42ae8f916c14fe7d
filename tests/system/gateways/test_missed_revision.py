"""A gateway that cannot get the present revision is not ready, and lets its clients go."""

import os
import signal
import subprocess
import time

import pytest
from harness import Cluster, wait_for
from harness.faults import url
from harness.steps import run

NETWORK = '[sources.s]\nschema = "s.dl"\n[views.hole]\nfrom = "s.hole"\npublic = true\n'
FILES = {
    "s.dl": ".decl hole(port: number)\n",
    "network.toml": NETWORK,
    "next.toml": NETWORK + "[quotas.other]\nqueries = 5\n",
}


@pytest.mark.bug(328)
def test_a_gateway_that_lacks_a_revision_lets_its_clients_go():
    with Cluster(FILES, "--shards", 1, hosts=3) as cluster:
        cluster.register("t", "q", ".decl q(port: number) .output q q(p) :- hole(p).")
        cursor = cluster.ok("tenant:t", "GET", "/v1/queries/q/answer")["cursor"]
        nodes = [node["pid"] for node in cluster.nodes(host=3)]
        for pid in [cluster.ups[3].pid, *nodes]:
            os.kill(pid, signal.SIGSTOP)
        run(cluster, "apply", cluster.folder / "next.toml", "--url", url(1))
        write = {"producer": "p", "seq": 1, "insert": {"hole": [[22]]}}
        cluster.ok("source:s", "POST", "/v1/sources/s/transactions", write, url=url(1))
        assert cluster.ok("tenant:t", "GET", "/v1/queries/q/answer?at_least=s:1", url=url(1))["rows"] == [[22]]
        for pid in nodes:
            os.kill(pid, signal.SIGCONT)
        time.sleep(8)  # A gateway counts as slow for some seconds after a pause.

        printed = cluster.folder / "printed"
        command = [cluster.binary, "watch", "q", "-t", "t", "--after", cursor, "--url", ",".join(map(url, (3, 1, 2)))]
        watch = subprocess.Popen(command, stdout=printed.open("w"), env=cluster.access())
        try:
            has_printed = bool(wait_for(lambda: "q(22)" in printed.read_text(), 45))
            answer = cluster.once("tenant:t", "GET", "/v1/queries/q/answer", url=url(3), timeout=5)[0]
            ready = cluster.once(None, "GET", "/readyz", url=url(3))[0]
            state = f"its gateway: /readyz {ready}, answer {answer}; the command's exit: {watch.poll()}"
            assert has_printed, f"a client must leave a gateway that cannot serve, but got no diff in 45 s; {state}"
            assert ready != 200 or answer == 200, "a gateway that serves no answer must not be ready"
        finally:
            watch.kill()
