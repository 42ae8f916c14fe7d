"""A feed outlasts the end of its sessions with Postgres."""

import signal
import socket
import subprocess
import time
from contextlib import ExitStack, suppress

import pytest
from harness import PORT, Cluster, Feed, Postgres, Proxy, eventually, network, rows, wait_for

RULES = network("rule(id: number, vm: symbol)")
TABLE = "CREATE TABLE rule (id int PRIMARY KEY, vm text);"
FILL = "INSERT INTO rule SELECT n, repeat('x', 1000) FROM generate_series(1, {}) n"
WAITING = "SELECT 1 FROM pg_locks WHERE NOT granted"


def message(kind, body):
    return kind + (len(body) + 4).to_bytes(4, "big") + body


def end_during_scram(port):
    """Stands in for a Postgres that ends while it checks a password."""
    with socket.create_server(("127.0.0.1", port)) as listener, listener.accept()[0] as session:
        session.recv(4096)
        session.sendall(message(b"R", b"\0\0\0\x0aSCRAM-SHA-256\0\0"))
        session.recv(4096)
        session.sendall(message(b"E", b"SFATAL\0C57P01\0Mterminating connection due to unexpected postmaster exit\0\0"))


@pytest.mark.bug(267)
def test_a_feed_that_restarts_while_postgres_is_down_waits_for_it():
    with Postgres() as postgres, Cluster(network("rule(id: number)")) as cluster:
        postgres.sql("CREATE TABLE rule (id int PRIMARY KEY)")
        with Feed(cluster, postgres) as feed:
            feed.await_stream()
        postgres.stop()
        with Feed(cluster, postgres) as feed:
            wait_for(lambda: "cannot connect" in feed.log())
            postgres.start()
            postgres.sql("INSERT INTO rule VALUES (1)")
            feed.await_rows(cluster, "rule", [(1,)])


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


@pytest.mark.bug(145)
@pytest.mark.parametrize("count, sender_timeout", [(1, "60s"), (40_000, "0")], ids=["one_row", "full_queue"])
def test_postgres_shuts_down_while_the_cluster_is_away_and_nothing_is_lost(count, sender_timeout):
    with Postgres(f"wal_sender_timeout={sender_timeout}") as postgres, Cluster(RULES) as cluster:
        postgres.sql(TABLE)
        with Feed(cluster, postgres).await_stream():
            cluster.stop()
            postgres.sql(FILL.format(count))
            time.sleep(2)
            postgres.process.send_signal(signal.SIGINT)
            assert wait_for(lambda: postgres.process.poll() is not None, 75), "Postgres is still shutting down"
            postgres.start()
            cluster.start()
            assert wait_for(lambda: len(rows(cluster, "rule")) == count, 120)


def lose_in_silence(postgres):
    """Drops every packet of the feed's present connections. New ones work."""
    feeds = postgres.sql("SELECT client_port FROM pg_stat_activity WHERE application_name = 'cutwater'")
    ports = ",".join(str(port) for (port,) in feeds)
    rules = f"type filter hook input priority 0; tcp sport {{ {ports} }} drop; tcp dport {{ {ports} }} drop;"
    subprocess.run(["nft", "-f", "-"], input=f"table inet cut {{ chain in {{ {rules} }}; }}", text=True, check=True)


@pytest.mark.bug(154)
@pytest.mark.timeout(300)
def test_a_feed_takes_over_from_one_whose_machine_died_during_a_snapshot():
    with Postgres("wal_sender_timeout=5s") as postgres, Cluster(RULES) as cluster:
        postgres.sql(TABLE + FILL.format(60_000))
        with Feed(cluster, postgres) as first:
            state = ("operator", "GET", "/v1/sources/db/producers/feed")
            eventually(lambda: cluster.call(*state)[1].get("continued"), pause=0.005)
            first.process.send_signal(signal.SIGSTOP)
            lose_in_silence(postgres)
        with Feed(cluster, postgres) as second:
            assert wait_for(lambda: "following Postgres" in second.log(), 180)


@pytest.mark.bug(154)
def test_a_feed_takes_over_from_one_that_died_with_an_answer_on_its_way():
    with Postgres("wal_sender_timeout=5s") as postgres, Cluster(RULES) as cluster:
        postgres.sql(TABLE)
        # Postgres makes the slot, and answers, once this has ended.
        with postgres.open_transaction():
            with Feed(cluster, postgres) as first:
                eventually(lambda: postgres.sql(WAITING))
                first.process.send_signal(signal.SIGSTOP)
                lose_in_silence(postgres)
            time.sleep(2)
        with Feed(cluster, postgres) as second:
            assert wait_for(lambda: "following Postgres" in second.log(), 120)


@pytest.mark.bug(195)
def test_a_feed_goes_on_after_a_silent_loss_of_its_stream():
    with Postgres("wal_sender_timeout=10s") as postgres, Cluster(RULES) as cluster:
        postgres.sql(TABLE)
        with Feed(cluster, postgres).await_stream():
            lose_in_silence(postgres)
            postgres.sql(FILL.format(1))
            assert wait_for(lambda: rows(cluster, "rule"), 150, 1)


@pytest.mark.bug(195)
def test_a_feed_notices_a_silent_loss_during_its_snapshot():
    with Postgres("wal_sender_timeout=10s") as postgres, Cluster(RULES) as cluster, ExitStack() as other:
        postgres.sql(TABLE)
        other.enter_context(postgres.open_transaction())
        with Feed(cluster, postgres) as feed:
            eventually(lambda: postgres.sql(WAITING))
            time.sleep(1)
            lose_in_silence(postgres)
            other.close()
            assert wait_for(lambda: "connecting to Postgres again" in feed.log(), 90, 1)


class SlowProxy(Proxy):
    def pump(self, source, target, is_response):
        with suppress(OSError):
            while data := source.recv(16384):
                target.sendall(data)
                time.sleep(len(data) / 600_000)
        for end in source, target:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


@pytest.mark.bug(203)
def test_a_large_transaction_arrives_though_each_part_outlasts_wal_sender_timeout():
    with Postgres("wal_sender_timeout=5s") as postgres, Cluster(RULES) as cluster:
        postgres.sql(TABLE)
        proxy = SlowProxy(PORT + 80, cluster.urls()[0])
        proxy.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
        with Feed(cluster, postgres, CUTWATER_URL=proxy.url).await_stream():
            postgres.sql(FILL.format(30_000))
            assert wait_for(lambda: rows(cluster, "rule"), 150, 2)
