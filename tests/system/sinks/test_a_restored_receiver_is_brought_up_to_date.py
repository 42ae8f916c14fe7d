"""A webhook's receiver that has no cursor, or an older one, is brought up to date though no further diff comes."""

import shutil
import sys

import pytest
from harness import ROOT, Cluster, eventually, wait_for
from harness.command import Command, start

FILES = {
    "network.toml": "sources.s.schema = 's.dl'\nviews.e = { from = 's.e', public = true }",
    "s.dl": ".decl e(vm: symbol, port: number)",
}


@pytest.mark.bug(488)
@pytest.mark.parametrize("database", ["new", "older"])
def test_a_webhooks_new_receiver_gets_its_snapshot(database):
    with Cluster(FILES | {"key": "k" * 32}) as cluster:
        key, db, copy = (cluster.folder / name for name in ("key", "db", "copy"))
        key.chmod(0o600)

        def run():
            receiver = Command(
                sys.executable, ROOT / "examples/quarantine/firewall.py", db, "--key-file", key, environment={}
            )
            return receiver, start(
                cluster, "sink", "http", "sub", "-t", "t", "--to", "http://127.0.0.1:7500", "--key-file", key
            )

        def state():
            return cluster.ok("tenant:t", "GET", "/v1/subscriptions/sub")

        cluster.register("t", "alarms", ".decl q(vm: symbol, port: number) .output q q(v, p) :- e(v, p).")
        cluster.ok("tenant:t", "PUT", "/v1/subscriptions/sub", {"queries": ["alarms"]})
        receiver, sink = run()
        first = eventually(lambda: state()["unchanged_since"])
        shutil.copy(db, copy)
        cluster.write("s", insert={"e": [["vm-1", 22]]})
        eventually(lambda: "quarantine vm-1" in receiver.said())
        eventually(lambda: state()["unchanged_since"] != first)
        for command in (sink, receiver):
            command.process.terminate()
            command.process.wait()
        db.unlink() if database == "new" else shutil.copy(copy, db)

        receiver, sink = run()
        eventually(lambda: "this sink is active" in sink.said())
        assert wait_for(lambda: "quarantine vm-1" in receiver.said(), 40), "the receiver lacks the alarm"
