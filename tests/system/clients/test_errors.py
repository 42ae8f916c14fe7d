"""What each client says when something before the gateway refuses, and what comes through a proxy."""

import uuid

import cutwater
import pytest
from harness import Cluster, events, network, node
from harness.proxy import nginx

RULES = ".decl q(vm: symbol) .output q q(vm) :- vm(vm)."


@pytest.fixture
def cluster():
    with Cluster(network("vm(name: symbol)")) as cluster:
        yield cluster


def failure_in_node(call, url, token):
    script = f"""const client = new cutwater.Client(process.argv[2], process.argv[3]);
        console.log(JSON.stringify(await {call}.catch((error) => `${{error.name}}: ${{error.message}}`)));"""
    return node(script, url, token)


def test_a_watch_s_events_come_through_nginx_at_once(cluster):
    cluster.ok("operator", "PUT", "/v1/queries/q", RULES)
    with nginx(cluster) as url:
        # Without progress, no buffer of nginx fills within the timeout.
        watch = cluster.open("operator", "GET", "/v1/watch?queries=q&progress_ms=600000", url=url, timeout=20)
        kinds = (kind for kind, _, _ in events(watch) if kind != "comment")
        assert next(kinds) == "snapshot"
        cluster.write("db", insert={"vm": [["a"]]})
        assert next(kinds) == "diff"


def test_each_client_names_the_status_of_a_proxy_s_refusal(cluster):
    token, rows = cluster.token("source:db"), [[f"{number:01000}"] for number in range(1100)]
    with nginx(cluster) as url, cutwater.Client(url, token) as client:
        with pytest.raises(cutwater.Refused, match="answers 413"):
            client.producer("db").write(insert={"vm": rows})
        write = 'client.producer("db").write({ insert: { vm: Array(1100).fill(["x".repeat(1000)]) } })'
        assert "answers 413" in failure_in_node(write, url, token)
        cluster.define({"vm.csv": "".join(f"{name}\n" for (name,) in rows)})
        assert "answers 413" in cluster.cli("write", "db", "--file", cluster.folder / "vm.csv", "--url", url).stderr


def test_each_client_says_that_a_watch_has_too_many_names(cluster):
    names, token, advice = [str(uuid.uuid4()) for _ in range(2000)], cluster.token("tenant:t"), "divide a watch"
    with cutwater.Client(cluster.urls(), token) as client, pytest.raises(cutwater.Refused, match=advice):
        next(client.watch(*names))
    assert advice in failure_in_node(f"client.watch({names}).next()", cluster.urls()[0], token)
    assert advice in cluster.cli("watch", *names).stderr
