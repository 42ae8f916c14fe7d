"""A `clear` with `where` replaces one account's rows, and a source reads them back."""

from concurrent.futures import ThreadPoolExecutor

import cutwater
import pytest
from harness import Cluster, logged, node, rows

FILES = {
    "db.dl": ".decl rule(account: symbol, region: number, doc: json, note: symbol)",
    "network.toml": 'sources.db = { schema = "db.dl", defaults.rule.note = "" }\nviews.rule.from = "db.rule"',
}
WRITE = ("source:db", "POST", "/v1/sources/db/transactions")
ODD = 'a&b=c "é"/\n'


def clear(**where):
    return [{"relation": "rule", "where": where}]


def read(cluster, parameters="", who="source:db"):
    return sorted(cluster.ok(who, "GET", f"/v1/sources/db/relations/rule?{parameters}")["rows"], key=str)


def test_only_the_matching_rows_are_cleared_and_read():
    given = [[account, region, {"n": region}, ""] for account in ("a", "ab", ODD) for region in (1, 2)]
    with Cluster(FILES) as cluster, cutwater.Client(cluster.urls(), cluster.token("source:db")) as client:
        loaded = cluster.write("db", insert={"rule": given})
        assert (
            read(cluster, "account=a", "operator") == given[:2] and read(cluster, "region=2&account=ab") == given[3:4]
        )
        found = client.source_rows("db", "rule", {"account": ODD})
        assert (found.columns[0], found.position, sorted(found.rows)) == ("account", loaded, [*map(tuple, given[4:])])

        # An unchanged reload counts as no change.
        cluster.write("db", clear=clear(account="a"), insert={"rule": given[:2]})
        cluster.write("db", clear=clear(region=1, account="a", doc={"n": 1.0}), if_positions={"db": loaded})
        assert logged(cluster)[-1]["clear"] == clear(account="a", region=1, doc={"n": 1})
        with client.producer("db") as producer:
            producer.write(clear=clear(account="ab", region=1))
        script = """const [urls, token, account] = process.argv.slice(2), client = new cutwater.Client(urls, token);
            await client.producer("db").write({ clear: [{ relation: "rule", where: { account, region: 1 } }] });
            console.log(JSON.stringify((await client.sourceRows("db", "rule", { where: { account } })).rows));
            await client.close();"""
        assert node(script, ",".join(cluster.urls()), cluster.token("source:db"), ODD) == given[5:]
        assert read(cluster) == sorted(given[1::2], key=str)

        supposed = {"suppose": {"db": {"clear": clear(account="ab")}}}
        cluster.ok("operator", "PUT", "/v1/queries/q", ".decl q(a: symbol) .output q q(a) :- rule(a, _, _, _).")
        cluster.write("db")
        assert cluster.ok("operator", "POST", "/v1/ask", supposed)["queries"][0]["delete"] == [["ab"]]

        with_default = dict(zip(found.columns, given[1], strict=True))
        for where in ({}, {"region": 2}, {"account": 7}, {"account": None}, with_default):
            assert cluster.call(*WRITE, {"clear": clear(**where)})[0] == 400, where
        for parameters in ("region=2", "acount=a", "account=a&account=ab", "account=a&region=two"):
            assert cluster.call("source:db", "GET", f"/v1/sources/db/relations/rule?{parameters}")[0] == 400, parameters
        assert cluster.call("tenant:a", "GET", "/v1/sources/db/relations/rule?account=a")[0] == 403
        assert len(read(cluster)) == 3


@pytest.mark.parametrize("count", [3, 70_000], ids=["in one write", "in parts"])
def test_a_file_replaces_one_account(count):
    def replace(account, numbers):
        (cluster.folder / f"{account}.csv").write_text("".join(f"{account},{n},{n}\n" for n in numbers))
        words = ["--relation", "rule", "--file", cluster.folder / f"{account}.csv", "--replace", "--where"]
        return cluster.cli("write", "db", *words, f"account={account[0]}")

    with Cluster(FILES) as cluster:
        cluster.write("db", insert={"rule": [[account, -1, 0] for account in "abcd"]})
        with ThreadPoolExecutor() as pool:
            assert [done.stderr for done in pool.map(replace, "abc", [range(count), [1], [1]]) if done.returncode] == []
        assert "line 1: this row is not among those" in replace("dd", [1]).stderr
        cluster.write("db")
        assert read(cluster, "account=a") == sorted((["a", n, n, ""] for n in range(count)), key=str)
        assert rows(cluster, "rule")[count:] == [("b", 1, "1", ""), ("c", 1, "1", ""), ("d", -1, "0", "")]
        assert any(each.get("continued") and "clear" in each for each in logged(cluster)) == (count > 3)
