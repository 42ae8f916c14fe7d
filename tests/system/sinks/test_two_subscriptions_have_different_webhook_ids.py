"""Different diffs have different `webhook-id`s, so a receiver that follows Standard Webhooks loses none.

Two subscriptions, here of two tenants, each have a sink, and both post to one service. That takes each `webhook-id`
once, as the standard advises and webhook gateways do. One cut changes both answers. In the control two cuts do.
There is no fault.
"""

import json

import pytest
from harness import Cluster, eventually, wait_for
from harness.command import start
from harness.sinks import Receiver

FILES = {
    "network.toml": "sources.s.schema = 's.dl'\nviews.e = { from = 's.e', tenant_column = 't' }",
    "s.dl": ".decl e(t: symbol, vm: symbol)",
}
TENANTS = "acme", "zeta"


class Service(Receiver):
    def __init__(self):
        super().__init__()
        self.ids, self.exposed = [], set()

    def take(self, request):
        event = json.loads(request.rfile.read(int(request.headers["content-length"])))
        with self.lock:
            if request.headers["webhook-id"] not in self.ids:
                self.exposed |= {vm for (vm,) in event["changes"].get("alarms", {}).get("insert", ())}
            self.ids.append(request.headers["webhook-id"])
            self.events.append(event)
        request.send_response_only(200)
        request.send_header("content-length", "0")
        request.end_headers()


@pytest.mark.bug(1004)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_two_subscriptions_have_different_webhook_ids(trigger):
    with Cluster(FILES) as cluster:
        service = Service()
        for tenant in TENANTS:
            cluster.register(tenant, "alarms", ".decl a(vm: symbol) .output a a(vm) :- e(_, vm).")
            cluster.ok(f"tenant:{tenant}", "PUT", f"/v1/subscriptions/of-{tenant}", {"queries": ["alarms"]})
            token = cluster.token(f"tenant:{tenant}")
            start(cluster, "sink", "http", f"of-{tenant}", "--to", service.url, "--token", token)
        eventually(lambda: len({event["subscription"] for event in service.events}) == len(TENANTS))

        rows = [[tenant, f"vm-of-{tenant}"] for tenant in TENANTS]
        for some in [rows] if trigger else [rows[:1], rows[1:]]:
            cluster.write("s", insert={"e": some})

        assert wait_for(lambda: all(vm in str(service.events) for _, vm in rows))
        assert service.exposed == {vm for _, vm in rows}, (
            f"it has acted on {service.exposed}; the ids were {service.ids}"
        )
