"""A restore under a running writer leaves no cut with half of a transaction, and no checkpoint beyond what is there."""

import json
import subprocess
import sys
from contextlib import suppress

import cutwater
import pytest
from harness import BINARY, ROOT, Cluster, network, settled
from harness.steps import run

pytestmark = pytest.mark.bug(141)


@pytest.mark.parametrize(
    ("producer", "first", "second"),
    [("loader", 1, 2), ("loader", 0, 1), (".", 10, 20)],
    ids=["its own producer", "seq from 0", "a producer named dot"],
)
def test_the_command_exits_with_1(producer, first, second):
    def send(seq, **transaction):
        print(json.dumps({"producer": producer, "seq": seq} | transaction), file=writer.stdin, flush=True)

    with Cluster(network("route(id: number)")) as cluster:
        cluster.write("db", insert={"route": [[100]]})
        run(cluster, "backup", cluster.folder / "backup")
        pipe = subprocess.PIPE
        writer = subprocess.Popen([BINARY, "write", "db"], env=cluster.access(), stdin=pipe, stdout=pipe, text=True)
        send(first, clear=["route"], insert={"route": [[1]]}, continued=True)
        assert writer.stdout.readline(), "the first part was not written"
        cluster.restore(cluster.folder / "backup")
        send(second, insert={"route": [[2]]})
        writer.communicate(timeout=90)
        assert settled(cluster, "route") == [(100,)] and writer.returncode == 1


@pytest.mark.parametrize("is_resumed", [False, True], ids=["running", "resumed from its latest write"])
def test_a_python_producer_does_not_write_on_top_of_it(is_resumed):
    with Cluster(network("route(id: number)", "event(id: number)")) as cluster:
        client = cutwater.Client(cluster.urls(), cluster.token("source:db"))
        loader, agent = client.producer("db", "loader"), client.producer("db", "agent")
        loader.write(insert={"route": [[100]]})
        agent.write(insert={"event": [[1]]}, checkpoint="1")
        run(cluster, "backup", cluster.folder / "backup")
        agent.write(insert={"event": [[2]]}, checkpoint="2")
        loader.write(clear=["route"], insert={"route": [[1]]}, continued=True)
        if is_resumed:
            loader = client.producer("db", "loader", seq=client.latest_write("db", "loader").seq)
            agent = client.producer("db", "agent", seq=client.latest_write("db", "agent").seq)
        cluster.stop()
        receipts = [loader.send(insert={"route": [[2]]}), agent.send(insert={"event": [[3]]}, checkpoint="3")]
        cluster.restore(cluster.folder / "backup")
        for receipt in receipts:
            with suppress(cutwater.Error):
                receipt.result()
        assert settled(cluster, "route") in ([(100,)], [(1,), (2,)])
        assert len(settled(cluster, "event")) == int(client.latest_write("db", "agent").checkpoint)


PYTHON = """
import sys, cutwater
client, case = cutwater.Client(*sys.argv[1:3]), sys.argv[3]
producer = client.producer("db", "loader")
first = producer.write(insert={"route": [[1]]})
if case == "resumed":
    producer = client.producer("db", "loader", seq=client.latest_write("db", "loader").seq)
print(first, flush=True)
input()
for _ in range(2):
    try:
        print(producer.write(insert={"route": [[2]]}, follows={"db": 0} if case == "follows" else None))
    except cutwater.Refused as refusal:
        print(refusal.code)
"""
TYPESCRIPT = f"""
import {{ Client }} from "{ROOT}/clients/typescript/dist/index.js";
const [client, kind] = [new Client(...process.argv.slice(1, 3)), process.argv[3]];
let producer = client.producer("db", {{ name: "loader" }});
const follows = kind === "follows" ? {{ db: 0 }} : {{}};
const write = (id) => producer.write({{ insert: {{ route: [[id]] }}, follows }}).catch((refusal) => refusal.code);
const first = await write(1);
if (kind === "resumed") {{
  producer = client.producer("db", {{ name: "loader", seq: (await client.latestWrite("db", "loader")).seq }});
}}
console.log(first);
await new Promise((resolve) => process.stdin.once("data", resolve));
console.log(await write(2), await write(2));
process.exit();
"""
CASES = {
    "python": ["next", "follows", "resumed"],
    "typescript": ["next", "follows", "resumed"],
    "command": ["next", "follows", "gap"],
}


@pytest.mark.bug(284)
@pytest.mark.parametrize(("client", "case"), [(client, case) for client in CASES for case in CASES[client]])
def test_a_producer_does_not_end_the_parts_of_a_namesake_that_has_come_to_its_seq(client, case):
    with Cluster(network("route(id: number)")) as cluster:
        cluster.write("db", insert={"route": [[100]]})
        run(cluster, "backup", cluster.folder / "backup")
        access = cluster.urls()[0], cluster.token("source:db")
        command = {
            "python": [sys.executable, "-c", PYTHON, *access, case],
            "typescript": ["node", "--input-type=module", "--eval", TYPESCRIPT, *access, case],
            "command": [BINARY, "write", "db"],
        }[client]
        variables, pipe = cluster.access() | {"PYTHONPATH": ROOT / "clients/python/src"}, subprocess.PIPE
        writer = subprocess.Popen(command, env=variables, stdin=pipe, stdout=pipe, text=True)
        if client == "command":
            first = {"producer": "loader", "seq": 1, "insert": {"route": [[1]]}, "continued": True}
            print(json.dumps(first), file=writer.stdin, flush=True)
        assert writer.stdout.readline(), "the first write was not made"
        cluster.restore(cluster.folder / "backup")
        cluster.write("db", producer="loader", seq=1, clear=["route"], continued=True)
        late = {"producer": "loader", "seq": 20 if case == "gap" else 2, "insert": {"route": [[2]]}}
        late |= {"follows": {"db": 0}} if case == "follows" else {}
        said, _ = writer.communicate(json.dumps(late) + "\n", timeout=90)
        assert cluster.ok("source:db", "GET", "/v1/sources/db/producers/loader")["seq"] == 1
        assert (said.split(), writer.returncode) == (([], 1) if client == "command" else (["seq_conflict"] * 2, 0))
