"""Tries every route that a gateway describes with every token that must not get in."""

import json
import re

from clients import Client, token

TENANT, SOURCE, MONITOR = "tenant:stranger", "source:east", "monitor"
# Whom a route lets in besides the operator. A route that is not here is the operator's alone.
ADMITTED = {
    r"/v1/(queries.*|subscriptions.*|watch|acks|views|ask)": [TENANT],
    r"/v1/gateways": [TENANT, SOURCE],
    r"/v1/status|/metrics": [MONITOR],
}
OPEN = ["/readyz", "/openapi.json"]
NAMES = {
    "source": "policy",
    "producer": "policy-0",
    "program": "closure",
    "node": "east",
    "relation": "link",
    "id": "0",
}


def check_access(run, rng, host, victim):
    """`victim` is a tenant, the name of one of its queries, and a cursor."""
    client = Client(run, "stranger", "operator", rng)
    tokens = {subject: token(run.secret, subject) for subject in (TENANT, SOURCE, MONITOR)}
    forged = {
        "none": "",
        "another secret's": token(b"another", "operator"),
        "unsigned": client.token.rpartition(".")[0] + ".",
    }
    for route, methods in json.loads(client.expect([200], "GET", "/openapi.json")[1])["paths"].items():
        admitted = [
            subject for pattern, subjects in ADMITTED.items() if re.fullmatch(pattern, route) for subject in subjects
        ]
        path = re.sub(r"\{(\w+)\}", lambda found: NAMES.get(found[1], host), route)
        for method in methods if route not in OPEN else []:
            for whose, client.token in (tokens | forged).items():
                if whose not in admitted:
                    client.expect(
                        [401 if whose in forged else 403], method.upper(), path, None if method == "get" else "{}"
                    )
                    client.counts["requests turned away"] += 1
                    client.hang_up()
    (tenant, name, cursor), client.token = victim, tokens[TENANT]

    def why(status, **more):
        return client.expect(
            [status], "POST", f"/v1/queries/{name}/why", json.dumps({"row": [1, 1], "cursor": cursor, **more})
        )

    why(404)
    why(403, tenant=tenant)
    inside = {"program": "closure", "relation": "path"}
    why(404, **inside)
    rules = ".decl a(x: number, y: number) .output a a(1, 1)."
    client.expect([200, 201], "PUT", "/v1/queries/own", rules, headers={"Content-Type": "text/plain"})
    client.expect([403], "POST", "/v1/queries/own/why", json.dumps({"row": [1, 1], **inside}))
    client.expect([204, 404], "DELETE", "/v1/queries/own")
    client.expect([403], "POST", "/v1/ask", json.dumps({"suppose": {"east": {}}}))
    client.expect([404], "GET", f"/v1/watch?queries={name}&after={cursor}", is_stream=True)
    client.hang_up()
    return client
