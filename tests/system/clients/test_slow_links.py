"""A large request or answer arrives over a slow link that never pauses."""

import json
import socket

import pytest
from harness import PORT, Cluster, logged, network, node
from harness.relay import SlowLink
from harness.steps import run

pytestmark = [pytest.mark.slow, pytest.mark.timeout(300)]

FILES = network("rule(id: number, vm: symbol)")


def kilobytes(count):
    return {"rule": [[id, "x" * 1000] for id in range(count)]}


@pytest.mark.bug(155)
def test_an_answer_of_12_megabytes_arrives():
    with Cluster(FILES) as cluster:
        cluster.write("db", insert=kilobytes(12_000))
        rules = ".decl o(id: number, vm: symbol) .output o o(id, vm) :- rule(id, vm)."
        cluster.ok("operator", "PUT", "/v1/queries/all", rules)
        link = SlowLink(PORT + 80, cluster.urls()[0], 250_000)
        assert run(cluster, "answer", "all", "--at-least", "db:1", "--url", link.url).count("x" * 1000) == 12_000


@pytest.mark.bug(155)
def test_a_transaction_of_20_megabytes_is_written():
    with Cluster(FILES) as cluster:
        link = SlowLink(PORT + 80, cluster.urls()[0], 250_000)
        run(cluster, "write", "db", "--url", link.url, input=json.dumps({"insert": kilobytes(20_000)}), timeout=300)
        assert len(logged(cluster)) == 1


@pytest.mark.bug(190)
def test_a_batch_of_4_megabytes_is_written_from_typescript():
    script = """
        const [gateway, token] = process.argv.slice(2);
        const producer = new cutwater.Client(gateway, token, { timeoutMs: 100_000 }).producer("db");
        const send = (_, id) => producer.send({ insert: { rule: [[id, "x".repeat(1000)]] } });
        await Promise.all(Array.from({ length: 4000 }, send));
        console.log(JSON.stringify(await producer.flush().then(() => "", String)));
        process.exit(0);"""
    with Cluster(FILES) as cluster:
        link = SlowLink(PORT + 80, cluster.urls()[0], 60_000)
        link.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
        assert node(script, link.url, cluster.token("source:db"), timeout=200) == ""
