"""No client or command rounds a number of a `json` column. So a row that is deleted just as it was read is gone."""

import json
import subprocess
from decimal import Decimal

import cutwater
import pytest
from harness import ROOT, Cluster, network, settled
from harness.kafka import Kafka, KafkaFeed
from harness.steps import run

pytestmark = pytest.mark.bug(1032)
FILES = network("grant(terms: json, user: symbol)", unkeyed=["grant"])
TERMS = '{"a":1.11111111111111111116e+21,"b":[[0.33333333333333333333,12345678.123456789]],"c":1e-400,"d":0.25}'
ROWS = f'{{"grant": [[{TERMS}, "ann"]]}}'
SCRIPT = f"""
import {{ Client }} from {json.dumps(str(ROOT / "clients/typescript/dist/index.js"))};
const client = new Client(process.argv[1], process.argv[2]);
const {{ rows }} = await client.sourceRows("db", "grant");
await client.producer("db").write({{ delete: {{ grant: rows }}, meta: rows.find((row) => row[0])[0] }});
"""


@pytest.fixture
def cluster():
    with Cluster(FILES) as cluster:
        cluster.ok("source:db", "POST", "/v1/sources/db/transactions", f'{{"insert": {ROWS}}}'.encode())
        assert settled(cluster, "grant") == [(TERMS, "ann")]
        yield cluster


@pytest.mark.parametrize("padding", [0, 300_000], ids=["at-once", "in-steps"])
@pytest.mark.parametrize("language", ["python", "typescript"])
def test_a_client_deletes_the_rows_that_it_has_read(cluster, language, padding):
    cluster.write("db", insert={"grant": [[None, "x" * padding]]})
    url, token = cluster.urls()[0], cluster.token("source:db")
    if language == "python":
        client = cutwater.Client(url, token=token)
        client.producer("db").write(delete={"grant": client.source_rows("db", "grant").rows})
    else:
        subprocess.run(["node", "--input-type=module", "-e", SCRIPT, url, token], check=True, timeout=60)
        with cluster.open("operator", "GET", "/v1/sources/db/transactions?after=0&limit=100") as response:
            assert f'"meta":{TERMS}' in response.read().decode()
    assert settled(cluster, "grant") == []


def test_python_reads_a_float_wherever_that_is_the_same_number(cluster):
    client = cutwater.Client(cluster.urls(), token=cluster.token("operator"))
    [(terms, _)] = client.source_rows("db", "grant").rows
    assert [type(it) for it in (terms["a"], terms["c"], terms["d"])] == [int, Decimal, float]
    client.add_query("q", ".decl q(terms: symbol) .output q q(t) :- grant(t, _).")
    supposed = client.suppose({"db": {"delete": {"grant": [(terms, "ann")]}}})
    assert TERMS in str(supposed)


@pytest.mark.parametrize("way", ["row", "file", "clear", "where"])
def test_cutwater_write_deletes_a_row_with_long_numbers(cluster, way):
    clear = f'{{"clear": [{{"relation": "grant", "where": {{"terms": {TERMS}}}}}]}}'
    cluster.define({"file": f'{{"delete": {ROWS}}}', "clear": clear, "grant.facts": ""})
    words = {
        "row": ["--delete", f"grant({TERMS}, ann)"],
        "where": ["--file", cluster.folder / "grant.facts", "--replace", "--allow-empty", "--where", f"terms={TERMS}"],
    }
    run(cluster, "write", "db", *words.get(way, ["--file", cluster.folder / way]))
    assert settled(cluster, "grant") == []


@pytest.mark.parametrize("step", ["write db log.json", f"+ db.grant({TERMS}, ann)"], ids=["log", "row"])
def test_cutwater_test_has_the_row_that_the_cluster_has(cluster, step):
    with cluster.open("operator", "GET", "/v1/sources/db/transactions?after=0&limit=1") as response:
        log = response.read().decode()
    case = f"case the same row\n{step}\nexpect grant\n    grant({json.dumps(TERMS)}, ann)\n"
    cluster.define({"log.json": log, "log.test": case})
    done = cluster.cli("test", cluster.folder / "network.toml")
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.kafka
def test_a_feed_keeps_the_digits_of_a_default():
    files, kafka = network("item(id: number, terms: json)"), Kafka(1)
    files["network.toml"] = files["network.toml"].replace("keys.", f"defaults.item.terms = '{TERMS}'\nkeys.")
    kafka.send(None, {"id": 1})
    with Cluster(files) as cluster, KafkaFeed(cluster) as feed:
        feed.await_rows(cluster, "item", [(1, TERMS)])
