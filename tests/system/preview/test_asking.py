"""`ask` evaluates a query once, and `suppose` gives the diffs that a write would cause."""

import json
import random

import cutwater
import pytest
from harness import Cluster, eventually, node

FILES = {
    "net.dl": """.decl link(t: symbol, a: symbol, b: symbol) .decl size(t: symbol, vm: symbol, n: number)
        .decl bad(vm: symbol)""",
    "reach.dl": """.input link .decl reach(t: symbol, a: symbol, b: symbol) .output reach
        reach(t, a, b) :- link(t, a, b). reach(t, a, c) :- reach(t, a, b), link(t, b, c).""",
    "load.dl": """.decl reach(t: symbol, a: symbol, b: symbol) .input reach, size, bad
        .decl load(t: symbol, vm: symbol, n: number) .output load
        load(t, a, s) :- size(t, a, _), !bad(a), s = sum n : { reach(t, a, b), size(t, b, n) }.""",
    "network.toml": """
        sources.net = { schema = "net.dl", keys.size = ["t", "vm"] }
        programs.reach = { rules = ["net.dl", "reach.dl"], inputs.link = "net.link", workers = 2 }
        [programs.load]
        rules = ["net.dl", "load.dl"]
        inputs = { reach = "reach.reach", size = "net.size", bad = "net.bad" }
        [views]
        near = { from = ["reach.reach", "net.link"], tenant_column = "t" }
        load = { from = "load.load", tenant_column = "t" }
        bad = { from = "net.bad", public = true }
        size.from = "net.size"
        """,
}
QUERIES = {
    "near": ".decl q(a: symbol, b: symbol) .output q q(a, b) :- near(_, a, b), !bad(b).",
    "load": ".decl q(vm: symbol, n: number) .output q q(vm, n) :- load(_, vm, n).",
}
OWNERS = [None, "t0", "t1", "t2"]


@pytest.fixture
def cluster():
    with Cluster(FILES) as cluster:
        cluster.clients = {
            it: cutwater.Client(cluster.urls(), cluster.token(f"tenant:{it}" if it else "operator")) for it in OWNERS
        }
        for client in cluster.clients.values():
            for name, rules in QUERIES.items():
                client.add_query(name, rules)
        yield cluster
        for client in cluster.clients.values():
            client.close()


def answers(cluster, position):
    return {
        (owner, name): client.answer(name, at_least={"net": position}).rows
        for owner, client in cluster.clients.items()
        for name in QUERIES
    }


def random_transaction(dice):
    tenants = [f"t{n}" for n in dice.choice([[0], [1], [0, 2], range(20)])]

    def some(row):
        return [row(tenant, vm) for tenant in tenants for vm in dice.sample("abcd", dice.randrange(3))]

    def rows(sizes):
        links, bad = some(lambda *it: [*it, dice.choice("abcd")]), [[dice.choice("abcd")]] * dice.choice([0, 0, 0, 2])
        return {"link": links, "size": some(lambda *it: [*it, dice.choice(sizes)]), "bad": bad}

    clear = [name for name in ("link", "size", "bad") if dice.random() < 0.1]
    return {"clear": clear, "delete": rows([1, 2, None]), "insert": rows([1, 2])}


def test_a_preview_is_the_diff_that_its_write_then_causes(cluster):
    dice, position, changed = random.Random(1), cluster.write("net"), 0
    before = answers(cluster, position)
    for _ in range(40):
        transaction = random_transaction(dice)
        supposed = cluster.clients[None].suppose({"net": transaction})
        assert supposed.positions == {"net": position} and not supposed.broken
        position = cluster.write("net", producer="p", seq=position, **transaction)
        assert position == supposed.positions["net"] + 1
        after = answers(cluster, position)
        differing = [query for query in after if after[query] != before[query]]
        assert supposed.queries == {
            it: cutwater.Change(after[it] - before[it], before[it] - after[it]) for it in differing
        }
        before, changed = after, changed + len(differing)
    assert changed > 80


def test_every_client_asks_and_previews(cluster, tmp_path):
    earlier = cluster.clients["t0"].answer("near").cursor
    answers(cluster, cluster.write("net", insert={"link": [["t0", "a", "b"], ["t0", "b", "c"], ["t1", "x", "y"]]}))
    assert cluster.clients["t0"].ask(QUERIES["near"]).rows == {("a", "b"), ("a", "c"), ("b", "c")}
    assert cluster.clients["t0"].ask(QUERIES["near"], cursor=earlier).rows == set()
    assert cluster.cli("ask", "--tenant", "t1", input=QUERIES["near"]).stdout.split() == ["x", "y"]

    (tmp_path / "link.csv").write_text("t,a,b\nt0,a,b\nt0,b,c\n")
    expected = "# the operator\n- near(x, y)\n# t1\n- near(x, y)\n"
    deletion = {"delete": {"link": [["t1", "x", "y"]]}}
    for words in ["-d", "link(t1, x, y)"], ["--replace", "--file", tmp_path / "link.csv"], []:
        done = cluster.cli("write", "net", "--preview", *words, input=json.dumps(deletion))
        assert done.stdout == expected, done.stderr
    assert "one transaction" in cluster.cli("write", "net", "--preview", input="{} {}").stderr

    script = """const [urls, token, rules, net] = process.argv.slice(2), client = new cutwater.Client(urls, token);
        const [{ queries }, { rows }] = [await client.suppose({ net: JSON.parse(net) }), await client.ask(rules)];
        await client.close();
        console.log(JSON.stringify([queries.at(-1), rows.length]));"""
    got = node(script, ",".join(cluster.urls()), cluster.token("operator"), QUERIES["near"], json.dumps(deletion))
    assert got == [{"tenant": "t1", "query": "near", "insert": [], "delete": [["x", "y"]]}, 4]


def test_a_question_that_is_wrong_or_too_large_is_refused_with_its_cause(cluster):
    def refusal(who, question):
        status, problem = cluster.call(who, "POST", "/v1/ask", question)
        return f"{status} {problem['code']} {problem['detail']}"

    def inserting(**rows):
        return {"suppose": {"net": {"insert": rows}}}

    assert refusal("tenant:t0", inserting()).startswith("403")
    assert refusal("source:net", {"rules": QUERIES["near"]}).startswith("403")
    assert refusal("tenant:t0", {"rules": ".decl q(n: number) .output q q(n) :- size(_, _, n)."}).startswith(
        "400 bad_q"
    )
    runaway = ".decl q(n: number) .output q q(n) :- n = range(0, 1000000000000)."
    assert refusal("tenant:t0", {"rules": runaway}).startswith("429 too_much_work")
    assert "either" in refusal("operator", {}) and "either" in refusal("operator", inserting() | {"rules": ""})
    assert "duplicate" in refusal("operator", b'{"suppose": {"net": {}, "net": {}}}')
    assert "no source `other`" in refusal("operator", {"suppose": {"other": {}}})
    assert "suppose.net" in refusal("operator", inserting(bad=[[1]]))
    sizes, links = [["t0", vm, 2**62] for vm in "ab"], [["t0", "a", "a"], ["t0", "a", "b"]]
    assert "the program `load` would fail" in refusal("operator", inserting(size=sizes, link=links))
    star = [row for n in range(720) for row in (["t0", f"a{n}", "hub"], ["t0", "hub", f"b{n}"])]
    assert "500000 rows" in refusal("operator", inserting(link=star))

    cluster.register("t0", "total", ".decl q(s: number) .output q q(s) :- s = sum n : { load(_, _, n) }.")
    cluster.clients["t0"].answer("total")
    links = [["t0", vm, vm] for vm in "ab"]
    supposed = cluster.clients[None].suppose({"net": {"insert": {"size": sizes, "link": links}}})
    assert list(supposed.broken) == [("t0", "total")]

    answers(cluster, cluster.write("net", insert={"size": sizes}))
    cluster.write("net", insert={"link": [["t0", "a", "a"], ["t0", "a", "b"]]})
    eventually(lambda: cluster.ok("operator", "GET", "/v1/relations/net/link")["rows"])
    assert refusal("operator", inserting(bad=[["z"]])).startswith("409 program_failed")
