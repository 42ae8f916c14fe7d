"""A `json` column takes any JSON value through every way in, and stores one form of it."""

import json

import cutwater
from harness import Cluster, Feed, Postgres, logged, network, node, rows

FILES = network("doc(id: number, body: json)")
BODY = {"b": [1, None, "é\n"], "a": {"c": 2.5}}
STORED = '{"a":{"c":2.5},"b":[1,null,"é\\n"]}'
WRITE = ("source:db", "POST", "/v1/sources/db/transactions")


def test_every_way_in_stores_the_canonical_form():
    with Cluster(FILES) as cluster, cutwater.Client(cluster.urls(), cluster.token("source:db")) as client:
        assert cluster.ok("source:db", "GET", "/v1/sources/db/relations")[0]["columns"][1]["type"] == "json"
        with client.producer("db") as producer:
            producer.write(insert={"doc": [(1, BODY)]})
        script = """const [urls, token, body] = process.argv.slice(2), client = new cutwater.Client(urls, token);
            console.log(await client.producer("db").write({ insert: { doc: [[2, JSON.parse(body)]] } }));
            await client.close();"""
        node(script, ",".join(cluster.urls()), cluster.token("source:db"), json.dumps(BODY))
        assert cluster.cli("write", "db", "-i", f"doc(3, {json.dumps(BODY)})").returncode == 0
        file = cluster.folder / "doc.facts"
        file.write_text(f"4\t{json.dumps(BODY)}\n5\t{{\n")
        assert "line 2" in cluster.cli("write", "db", "--file", file).stderr
        file.write_text(f"4\t{json.dumps(BODY)}\n")
        assert cluster.cli("write", "db", "--file", file).returncode == 0
        cluster.write("db")
        assert rows(cluster, "doc") == [(number, STORED) for number in range(1, 5)]


def test_the_log_gives_documents_back_as_a_write_takes_them():
    values = [BODY, None, "text", 10**20, ["long " * 900, {"a": '"'}]]
    with Cluster(FILES) as cluster:
        inserted = [list(row) for row in enumerate(values)]
        cluster.write("db", insert={"doc": inserted})
        cluster.write("db", delete={"doc": [[0, dict(reversed(BODY.items()))], [2, "other"], [3, None], inserted[4]]})
        assert rows(cluster, "doc") == [(1, "null"), (2, '"text"')]
        assert logged(cluster)[0]["insert"] == {"doc": inserted}
        status, problem = cluster.call(*WRITE, b'{"insert": {"doc": [[1, %s]]}}' % (b"[" * 10**5 + b"]" * 10**5))
        assert status == 400 and "in doc.body, a JSON value may nest 128 deep" in problem["detail"]
        cluster.define(network("doc(id: number, body: symbol)"))
        assert "other columns" in cluster.cli("apply", cluster.folder / "network.toml").stderr


def test_a_postgres_feed_fills_it_from_documents_and_arrays():
    files = network("doc(id: number, a: json, b: json, c: json, d: json)")
    row = r"""'{"z": 1, "z": 0.1234567890123456789012}', '[true]', ARRAY['a b', NULL, 'NULL', '"\'], '{{1,2},{3,4}}'"""
    stored = ('{"z":0.1234567890123456789012}', "[true]", r'["a b",null,"NULL","\"\\"]', "[[1,2],[3,4]]")
    with Cluster(files) as cluster, Postgres() as postgres:
        postgres.sql(
            "CREATE DOMAIN port AS int; CREATE TABLE doc (id int PRIMARY KEY, a json, b jsonb, c text[], d port[])"
        )
        postgres.sql(f"INSERT INTO doc VALUES (1, {row}), (2, {row})")
        with Feed(cluster, postgres) as feed:
            feed.await_stream()
            postgres.sql(
                f"INSERT INTO doc VALUES (3, {row}), (4, NULL, NULL, NULL, NULL); DELETE FROM doc WHERE id = 2"
            )
            feed.await_rows(cluster, "doc", [(1, *stored), (3, *stored), (4, *["null"] * 4)])
