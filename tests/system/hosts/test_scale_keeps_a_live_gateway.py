"""Of two gateways, `scale` removes the one whose host has just died."""

import pytest
from harness import eventually
from harness.operated import Operated


@pytest.mark.bug(497)
@pytest.mark.parametrize("victim", [0, 1])
def test_scale_keeps_a_live_gateway(victim):
    with Operated("--shards", 1, "--gateways", 2) as cluster:
        urls = cluster.urls()
        host, live = int(urls[victim].split(":")[1].rsplit(".")[-1]), urls[1 - victim]
        cluster.await_probe(host, "/stoppable")
        cluster.crash(host)
        cluster.ok("operator", "PUT", "/v1/scale", {"gateways": 1}, url=live)

        def only_one_in_status():
            status, body = cluster.once("operator", "GET", "/v1/status", url=live)
            return status == 200 and sum(node["role"] == "gateway" for node in body["nodes"]) == 1

        eventually(lambda: live not in cluster.urls() or only_one_in_status())
        assert live in cluster.urls()
        assert [it["url"] for it in cluster.ok("operator", "GET", "/v1/gateways", url=live)] == [live]
