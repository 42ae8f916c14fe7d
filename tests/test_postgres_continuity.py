"""A Postgres feed goes on only where it can show that the source continues the tables, and harms no database."""

import signal
import subprocess

import pytest
from cluster import BINARY, Cluster, wait_for
from postgres import Feed

RELATIONS = ["note", "route", "firewall"]
BOTH = ["--table", "route", "--table", "firewall"]
TABLES = """CREATE TABLE route (id int PRIMARY KEY, vm text); CREATE TABLE firewall (id int PRIMARY KEY, vm text);
            INSERT INTO route VALUES (1, 'A'); INSERT INTO firewall VALUES (1, 'A');"""


def network(relations):
    keys = "".join(f'keys.{name} = ["id"]\n' for name in relations)
    views = "".join(f'views.{name}.from = ["db.{name}"]\n' for name in relations)
    return {
        "db.dl": "".join(f".decl {name}(id: number, vm: symbol)\n" for name in relations),
        "network.toml": f'{views}[sources.db]\nschema = "db.dl"\n{keys}',
    }


@pytest.fixture
def cluster(tmp_path, port):
    with Cluster.of(network(RELATIONS), tmp_path, port) as cluster:
        cluster.operator = cluster.token("operator")
        yield cluster


def rows(cluster, relation):
    """Those at the latest cut, as Postgres would print them. `None` if the cluster cannot say now."""
    answer = cluster.request("GET", f"/v1/relations/db/{relation}", cluster.operator)
    return {(str(id), vm) for id, vm in answer.json()["rows"]} if answer.is_success else None


def await_tables(cluster, postgres, feed, names=("route", "firewall")):
    """Waits until the relations are the tables."""
    for name in names:
        table = set(postgres.sql(f"SELECT id, vm FROM {name}"))
        wait_for(lambda: feed.process.poll() is not None or rows(cluster, name) == table)  # noqa: B023
    assert feed.process.poll() is None


def back_up(cluster):
    cluster.run("backup", "saved", check=True)
    return "saved"


@pytest.mark.parametrize("later", ["INSERT INTO route VALUES (3, 'C')", "SELECT"], ids=["busy", "idle"])
def test_a_feed_that_runs_through_a_restore_writes_again_what_that_undid(cluster, postgres, later):
    postgres.sql(TABLES)
    with Feed(cluster, postgres, *BOTH) as feed:
        await_tables(cluster, postgres, feed)
        backup = back_up(cluster)
        postgres.sql("UPDATE route SET id = 2")
        await_tables(cluster, postgres, feed)
        cluster.restore(backup)
        postgres.sql(later)
        await_tables(cluster, postgres, feed)


def test_a_replacement_fails_if_a_restore_undoes_its_first_parts(cluster):
    (cluster.folder / "note.csv").write_text("".join(f"{id},{'x' * 1000}\n" for id in range(60_000)))
    backup, source = back_up(cluster), cluster.token("source:db")
    command = [BINARY, "write", "db", "--file", "note.csv", "--replace", "--data", cluster.data]
    with subprocess.Popen(command, cwd=cluster.folder, stderr=subprocess.PIPE, text=True) as write:
        try:
            wait_for(lambda: cluster.request("GET", "/v1/sources/db/transactions?after=2&limit=1", source).text)
            write.send_signal(signal.SIGSTOP)
            cluster.restore(backup)
        finally:
            write.send_signal(signal.SIGCONT)
        assert "the source has lost writes" in write.stderr.read()
    assert (write.returncode, rows(cluster, "note")) == (1, set())


def test_rows_go_to_their_own_relation_after_a_revision_has_removed_another(cluster, postgres):
    postgres.sql(TABLES)
    with Feed(cluster, postgres, "--table", "route") as feed:
        await_tables(cluster, postgres, feed, ["route"])
        for name, text in network(RELATIONS[1:]).items():
            (cluster.folder / name).write_text(text)
        cluster.run("apply", "network.toml", check=True)
        postgres.crash()
        postgres.sql("INSERT INTO route VALUES (2, 'B')")
        await_tables(cluster, postgres, feed, ["route"])
        assert rows(cluster, "firewall") == set()
