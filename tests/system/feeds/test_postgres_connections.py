"""A feed connects where psql does with the same string and environment, and refuses what psql refuses."""

import os
import shutil
import socket
import subprocess
from contextlib import ExitStack

import pytest
from harness import PORT, Cluster, Feed, Postgres, eventually, network

RULES = network("rule(id: number)")
TABLE = "CREATE TABLE {0} (id int PRIMARY KEY); INSERT INTO {0} VALUES ({1});"
ROW = TABLE.format("rule", 1)
PASSWORD = "a b'c\\d@e/f"


def psql(postgres, database, environment):
    command = [postgres.bin / "psql", "-XqAtwc", "TABLE rule", database]
    return subprocess.run(command, env=os.environ | environment, capture_output=True, text=True)


def reads_as_psql(cluster, postgres, database, **environment):
    expected = [(int(psql(postgres, database, environment).stdout),)]
    with Feed(cluster, database, "--resnapshot", **environment) as feed:
        feed.await_stream().await_rows(cluster, "rule", expected)


def openssl(postgres, *commands):
    for words in commands:
        postgres.as_owner("openssl", *words.split())


@pytest.mark.bug(146)
def test_options_services_and_variables_choose_the_table():
    with Postgres() as postgres, Cluster(RULES) as cluster:
        postgres.sql(
            f"CREATE ROLE prod SUPERUSER REPLICATION; CREATE SCHEMA prod; {ROW} {TABLE.format('prod.rule', 2)}"
        )
        postgres.sql("CREATE DATABASE live")
        base = postgres.url.removesuffix("/postgres")
        reads_as_psql(cluster, postgres, f"{base}/postgres?options=-csearch_path%3Dprod")
        reads_as_psql(cluster, postgres, "", PGHOST="127.0.0.1", PGPORT=str(postgres.port), PGUSER="postgres")
        for options in "--search-path=prod", "-c SEARCH_PATH=prod", "-c role=prod":
            postgres.sql("DROP PUBLICATION cutwater_db")
            reads_as_psql(cluster, postgres, postgres.url, PGOPTIONS=options)
        postgres.sql("SELECT pg_terminate_backend(active_pid, 30000) FROM pg_replication_slots")
        postgres.sql("SELECT pg_drop_replication_slot('cutwater_db')")
        postgres.url = f"{base}/live"
        postgres.sql(TABLE.format("rule", 3))
        cluster.define({"services": "[live]\ndbname=live\n"})
        services = str(cluster.folder / "services")
        reads_as_psql(cluster, postgres, base, PGDATABASE="live")
        reads_as_psql(cluster, postgres, f"{base}?service=live", PGSERVICEFILE=services)
        reads_as_psql(cluster, postgres, base, PGSERVICE="live", PGSERVICEFILE=services)


def test_passwords_sockets_and_lists_of_hosts():
    postgres = Postgres()
    postgres.settings = (f"unix_socket_directories={postgres.folder}",)
    (postgres.folder / "data/pg_hba.conf").write_text(
        "host all feed all scram-sha-256\nhost all all all trust\nlocal all all trust\n"
    )
    with postgres, Cluster(RULES) as cluster, socket.create_server(("127.0.0.1", PORT + 92)):
        postgres.sql(f"{ROW} CREATE USER feed SUPERUSER PASSWORD $${PASSWORD}$$")
        place, passwords = f"host=127.0.0.1 port={postgres.port} dbname=postgres user=feed", cluster.folder / "pgpass"
        passwords.write_text("*:*:*:feed:" + PASSWORD.replace("\\", "\\\\"))
        passwords.chmod(0o600)
        hosts = ",".join(f"127.0.0.1:{port}" for port in (PORT + 91, PORT + 92, postgres.port))
        for database in [
            rf"{place} password='a b\'c\\d@e/f'",
            f"{place} passfile={passwords}",
            f"postgresql://feed:a%20b'c%5Cd%40e%2Ff@127.0.0.1:{postgres.port}/postgres",
            f"postgresql://postgres@/postgres?host={postgres.folder}&port={postgres.port}",
            # The first refuses, and the second never answers.
            f"postgres://postgres@{hosts}?connect_timeout=2",
        ]:
            reads_as_psql(cluster, postgres, database)
        with Feed(cluster, f"postgres://feed:SECRET@SECRET@127.0.0.1:{postgres.port}/postgres") as feed:
            assert "%40" in feed.error() and "SECRET" not in feed.log()


def test_a_client_certificate_is_presented():
    postgres = Postgres("ssl=on", "ssl_ca_file=feed.crt")
    for name in "server", "feed":
        openssl(
            postgres, f"req -x509 -newkey rsa:2048 -nodes -subj /CN={name} -keyout data/{name}.key -out data/{name}.crt"
        )
    (postgres.folder / "data/pg_hba.conf").write_text("host all postgres all trust\nhostssl all feed all cert\n")
    with postgres, Cluster(RULES) as cluster:
        postgres.sql(f"{ROW} CREATE USER feed SUPERUSER")
        files = [shutil.copy(postgres.folder / "data" / name, cluster.folder) for name in ("feed.crt", "feed.key")]
        database = postgres.url.replace("postgres@", "feed@") + "?sslmode=require&sslcert={}&sslkey={}"
        reads_as_psql(cluster, postgres, database.format(*files))


SELF_SIGNED = [
    "req -new -x509 -nodes -out data/server.crt -keyout data/server.key -subj /CN=localhost",
    "x509 -in data/server.crt -out root.crt",
]
SIGNED = [
    "req -new -x509 -nodes -out root.crt -keyout root.key -subj /CN=root",
    "req -new -nodes -out server.csr -keyout data/server.key -subj /CN=localhost",
    "x509 -req -in server.csr -CA root.crt -CAkey root.key -CAcreateserial -out data/server.crt",
]


@pytest.mark.bug(185)
@pytest.mark.parametrize("recipe", [SELF_SIGNED, SIGNED], ids=["self_signed", "signed"])
def test_the_certificates_of_postgress_manual_are_taken(recipe):
    postgres = Postgres("ssl=on")
    openssl(postgres, *recipe)
    with postgres, Cluster(RULES) as cluster:
        postgres.sql(ROW)
        database = postgres.url.replace("127.0.0.1", "localhost")
        for mode in "require", "verify-full":
            reads_as_psql(cluster, postgres, f"{database}?sslmode={mode}&sslrootcert={postgres.folder}/root.crt")
        # With no file of its own it goes by the system's authorities.
        system = {"SSL_CERT_FILE": f"{postgres.folder}/root.crt"}
        with Feed(cluster, f"{database}?sslmode=verify-full", **system) as feed:
            feed.await_stream()


@pytest.mark.bug(185)
def test_a_certificate_that_psql_refuses_is_refused():
    postgres = Postgres("ssl=on")
    folder = postgres.folder
    postgres.as_owner("mkdir", ".postgresql")
    postgres.as_owner("touch", "index")
    settings = "database=index default_md=sha256 default_crl_days=9 certificate=root.crt private_key=root.key"
    (folder / "ca.cnf").write_text("[ca]\ndefault_ca=it\n[it]\n" + settings.replace(" ", "\n"))
    other = "req -x509 -newkey rsa:2048 -nodes -subj /CN=other -keyout other.key -out .postgresql/root.crt"
    revoke = ["ca -config ca.cnf -revoke data/server.crt", "ca -config ca.cnf -gencrl -out revoked.crl"]
    openssl(postgres, *SIGNED, other, *revoke)
    with postgres, Cluster(RULES) as cluster:
        postgres.sql(ROW)
        for parameters, environment in [
            (f"sslmode=require&sslrootcert={folder}/.postgresql/root.crt", {}),
            ("sslmode=require", {"HOME": str(folder)}),
            (f"sslmode=verify-ca&sslrootcert={folder}/root.crt", {"PGSSLCRL": f"{folder}/revoked.crl"}),
        ]:
            database = f"{postgres.url}?{parameters}"
            assert "certificate verify failed" in psql(postgres, database, environment).stderr
            with Feed(cluster, database, **environment) as feed:
                assert "certificate verify failed" in feed.error()


@pytest.mark.bug(185)
def test_a_variable_that_protects_the_connection_is_heeded():
    with Postgres() as postgres, Cluster(RULES) as cluster:
        postgres.sql(ROW)
        for variable, value, reason in [
            ("PGSSLMODE", "require", "server does not support SSL"),
            ("PGSSLROOTCERT", "system", "server does not support SSL"),
            ("PGREQUIREAUTH", "scram-sha-256", "server did not complete authentication"),
            ("PGGSSENCMODE", "require", "gssencmode"),
        ]:
            with Feed(cluster, postgres, **{variable: value}) as feed:
                assert reason in feed.error()


def test_no_timeout_of_the_database_ends_a_snapshot(new_postgres):
    new_postgres.sql(ROW)
    with Cluster(RULES) as cluster, ExitStack() as other:
        # A snapshot waits for the transactions that are open.
        other.enter_context(new_postgres.open_transaction())
        names = ["transaction", "statement", "lock", "idle_session", "idle_in_transaction_session"]
        options = " ".join(f"-c {name}_timeout=1s" for name in names)
        with Feed(cluster, new_postgres, PGOPTIONS=options) as feed:
            waited = "SELECT 1 FROM pg_locks WHERE waitstart < now() - interval '2s'"
            eventually(lambda: new_postgres.sql(waited) or feed.has_stopped() or "again" in feed.log())
            other.close()
            feed.await_rows(cluster, "rule", [(1,)])
            assert "again" not in feed.log()
