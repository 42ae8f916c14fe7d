"""An archiver, a sink and a feed that sign with the hosts' own secret file go on while the secret is changed.

The three rounds of operations.md restart only the hosts. At the end the file is taken away, which changes nothing.
"""

import os

import pytest
from harness import Cluster, Postgres, network, rows, wait_for
from harness.archives import Archive
from harness.command import Command
from harness.sinks import Receiver, subscribe
from harness.steps import status


@pytest.mark.bug(1354)
@pytest.mark.parametrize("kind", ["archiver", "sink", "feed"])
def test_a_command_outlasts_a_change_of_the_secret(kind):
    with Cluster(network("t(id: number)")) as cluster, Postgres() as postgres:
        archive, receiver = Archive(cluster), Receiver()
        secret, accepted = cluster.folder / "secret", cluster.folder / "accepted"
        accepted.touch(0o600)
        postgres.sql("CREATE TABLE t (id int PRIMARY KEY)")
        subscribe(cluster, {"all": ".decl a(id: number) .output a a(id) :- t(id)."})
        words = {
            "archiver": ["archive", "--to", archive.url],
            "sink": ["sink", "http", "s", "--to", receiver.url, "--lease", "2s"],
            "feed": ["feed", "postgres", "db", "--database", postgres.url],
        }
        access = ["--url", cluster.urls()[0], "--secret-file", secret]
        command = Command(cluster.binary, *words[kind], *access, environment={})

        def passes_on(id):
            if kind == "feed":
                postgres.sql(f"INSERT INTO t VALUES ({id})")
                return wait_for(lambda: (id,) in rows(cluster, "t"))
            cluster.write("db", insert={"t": [[id]]})
            if kind == "sink":
                return wait_for(
                    lambda: any([id] in it["changes"].get("all", {}).get("insert", []) for it in receiver.events)
                )
            cut = status(cluster)["cut"]
            return wait_for(lambda: archive.note().get("cut", 0) > cut)

        old, new = cluster.secret, os.urandom(32).hex().encode()
        assert passes_on(0)
        for round, (own, other) in enumerate([(old, new), (new, old), (new, b"")], 1):
            cluster.stop()
            secret.write_bytes(own + b"\n")
            accepted.write_bytes(other)
            cluster.secret = new
            cluster.launch(1, "--accept-secret-file", accepted)
            cluster.wait_until_ready()
            assert passes_on(round), command.said()
        secret.rename(cluster.folder / "moved")
        assert passes_on(4), command.said()
