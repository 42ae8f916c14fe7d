"""A feed outlasts the end of its sessions with Postgres."""

import socket

import pytest
from harness import Cluster, Feed, Postgres, network, rows, wait_for


def message(kind, body):
    return kind + (len(body) + 4).to_bytes(4, "big") + body


def end_during_scram(port):
    """Stands in for a Postgres that ends while it checks a password."""
    with socket.create_server(("127.0.0.1", port)) as listener, listener.accept()[0] as session:
        session.recv(4096)
        session.sendall(message(b"R", b"\0\0\0\x0aSCRAM-SHA-256\0\0"))
        session.recv(4096)
        session.sendall(message(b"E", b"SFATAL\0C57P01\0Mterminating connection due to unexpected postmaster exit\0\0"))


@pytest.mark.bug(218)
def test_a_feed_goes_on_though_postgres_ends_while_it_checks_the_password():
    with Postgres() as postgres, Cluster(network("rule(id: number)")) as cluster:
        postgres.sql("CREATE TABLE rule (id int PRIMARY KEY)")
        postgres.url += "?sslmode=disable"
        with Feed(cluster, postgres, PGPASSWORD="any") as feed:
            feed.await_stream()
            postgres.stop()
            end_during_scram(postgres.port)
            postgres.start()
            postgres.sql("INSERT INTO rule VALUES (1)")
            wait_for(lambda: rows(cluster, "rule") or feed.has_stopped())
            assert "postmaster exit" in feed.log(), "the feed did not meet the stand-in"
            assert rows(cluster, "rule") == [(1,)]
