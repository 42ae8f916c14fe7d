"""A feed or a sink outlasts a connection that breaks in its TLS handshake, though Postgres demands TLS."""

import socket
import threading
from contextlib import suppress

import pytest
from harness import PORT, Cluster, Postgres, eventually, network, rows, wait_for
from harness.command import start
from harness.sinks import select, subscribe

HBA = "host all postgres 127.0.0.0/8 trust\nhostssl all app 127.0.0.0/8 trust\n"
CERTIFICATE = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=db -keyout data/server.key -out data/server.crt"
CLIENT_HELLO = b"\x16\x03\x01"


class Relay:
    def __init__(self, port, target):
        self.listener, self.target = socket.create_server(("127.0.0.1", port)), target
        self.ends, self.breaks_handshake = [], False
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            ends = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.target))
            self.ends += ends
            for pair in (ends, ends[::-1]):
                threading.Thread(target=self.pump, args=pair, daemon=True).start()

    def pump(self, source, target):
        with suppress(OSError):
            while data := source.recv(65536):
                if self.breaks_handshake and data.startswith(CLIENT_HELLO):
                    self.breaks_handshake = False
                    break
                target.sendall(data)
        self.drop([source, target])

    def drop(self, ends):
        for end in list(ends):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


@pytest.mark.bug(412)
@pytest.mark.parametrize("kind", ["feed", "sink"])
@pytest.mark.parametrize("case", ["trigger", "control", "control-require"])
def test_one_broken_tls_handshake_ends_no_feed_or_sink(case, kind):
    postgres = Postgres("ssl=on")
    postgres.as_owner(*CERTIFICATE.split())
    (postgres.folder / "data/pg_hba.conf").write_text(HBA)
    with Cluster(network("t(id: number)")) as cluster, postgres:
        postgres.sql("CREATE ROLE app SUPERUSER LOGIN; CREATE TABLE t (id int PRIMARY KEY)")
        subscribe(cluster, {"ids": ".decl a(id: number) .output a a(id) :- t(id)."})
        relay = Relay(PORT + 93, postgres.port)
        url = f"postgres://app@127.0.0.1:{PORT + 93}/postgres" + "?sslmode=require" * (case == "control-require")
        process = start(cluster, kind, "postgres", "db" if kind == "feed" else "s", "--database", url)

        def insert(n):
            postgres.sql(f"INSERT INTO t VALUES ({n})") if kind == "feed" else cluster.write("db", insert={"t": [[n]]})

        def arrived():
            return rows(cluster, "t") if kind == "feed" else select(postgres, "TABLE ids")

        insert(1)
        eventually(arrived)

        relay.breaks_handshake = case != "control"
        relay.drop(relay.ends)
        insert(2)

        wait_for(lambda: arrived() == [(1,), (2,)] or process.has_ended())
        assert arrived() == [(1,), (2,)], process.said().splitlines()[-1]
        assert not relay.breaks_handshake
