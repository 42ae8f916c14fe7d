"""Bug 218. A feed that connects again goes on, though Postgres ends while it checks the password. A stand-in plays that one session."""
from feedkit import *

message = lambda kind, body: kind + (len(body) + 4).to_bytes(4, "big") + body


def end_during_scram(port):
    with socket.create_server(("127.0.0.1", port)) as listener, listener.accept()[0] as session:
        session.recv(4096)
        session.sendall(message(b"R", b"\0\0\0\x0aSCRAM-SHA-256\0\0"))
        session.recv(4096)
        session.sendall(message(b"E", b"SFATAL\0C57P01\0Mterminating connection due to unexpected postmaster exit\0\0"))


with Postgres() as postgres, Cluster(network("rule(id: number)")) as cluster:
    postgres.sql("CREATE TABLE rule (id int PRIMARY KEY)")
    postgres.url += "?sslmode=disable"
    with Feed(cluster, postgres, PGPASSWORD="any") as feed:
        feed.await_stream()
        postgres.stop()
        end_during_scram(postgres.port)
        postgres.start()
        postgres.sql("INSERT INTO rule VALUES (1)")
        wait_for(lambda: rows(cluster, "rule") or feed.has_stopped(), 60)
        if "postmaster exit" not in feed.log():
            unclear("the feed did not meet the stand-in: " + feed.log()[-500:])
        holds("it went on") if rows(cluster, "rule") else broken("the feed has stopped: " + feed.log().splitlines()[-1])
