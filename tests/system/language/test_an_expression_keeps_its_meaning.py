"""A generator or an aggregate means the same under a negation, in a `coalesce` and in the target of a `sum`.

Each rule is given to a program and to a query, which must both have the rows that docs/values.md states.
"""

import pytest
from harness import Cluster, wait_for
from harness.steps import read

SCHEMA = ".decl vm(id: symbol, doc: symbol) .decl disk(id: symbol, slot: number, bytes: number)\n"
ROWS = {
    "vm": [
        ["has", '{"Tags":{"Owner":"ann"},"Name":"web","Aliases":[],"Sizes":[8,8,100]}'],
        ["lacks", '{"Tags":{"app.io/name":"db"},"Aliases":["www"]}'],
        ["bare", "{}"],
        ["cut-off", '{"Tags":{"Owner":"ann"},"Na'],
        ["array", '{"Tags":[{"Key":"Owner"}]}'],
    ],
    "disk": [["lacks", 0, 2**62], ["lacks", 1, 2**62], ["bare", 1, 3]],
}
NAME = 'json_text(d, "/Name")'
SIZE = 'json_number(json_each(d, "/Sizes"), "")'
# The bug, a body that gives `v` for `vm(id, d)`, and the rows.
CASES = {
    "negated": (1023, 'v = "", "Owner" != json_keys(d, "/Tags")', {"lacks": "", "bare": ""}),
    "by-zero": (1023, 'v = "", disk(id, slot, _), slot = 0, !disk(id, range(0, 3) / slot, _)', {}),
    "pattern": (1023, 'v = "", !match("(", json_keys(d, ""))', {}),
    "least": (
        1024,
        f"v = coalesce({NAME}, min to_string(s) : {{ disk(id, s, _) }})",
        {"has": "web", "lacks": "0", "bare": "1"},
    ),
    "each": (1024, f'v = coalesce({NAME}, json_text(json_each(d, "/Aliases"), ""))', {"has": "web", "lacks": "www"}),
    "unused-sum": (1025, 'id = "has", v = coalesce(id, to_string(sum b : { disk(_, _, b) }))', {"has": "has"}),
    "unused-range": (
        1025,
        'id = "bare", v = to_string(sum coalesce(b, range(0, 3)) : { disk(id, _, b) })',
        {"bare": "3"},
    ),
    "total": (
        1026,
        "disk(id, 1, _), v = to_string(coalesce(sum b : { disk(id, _, b) }, -1))",
        {"lacks": "-1", "bare": "3"},
    ),
    "target": (
        1026,
        "disk(id, 1, _), v = to_string(coalesce(sum b * b : { disk(id, _, b) }, -1))",
        {"lacks": "-1", "bare": "9"},
    ),
    "equal": (1027, f'id = "has", v = to_string(sum {SIZE} : {{ vm(id, d) }})', {"has": "108"}),
    "key": (1028, 'v = json_text(d, cat("/Tags", json_pointer(json_keys(d, "/Tags"))))', {"has": "ann", "lacks": "db"}),
}


def network(rule):
    return {
        "network.toml": """sources.s.schema = "s.dl"
            programs.p = { rules = ["s.dl", "p.dl"], inputs = "s.*" }
            views.found = { from = "p.o", public = true }
            views.vm = { from = "s.vm", public = true }
            views.disk = { from = "s.disk", public = true }""",
        "s.dl": SCHEMA,
        "p.dl": ".input vm, disk " + rule,
    }


def rule_of(body):
    return f".decl o(id: symbol, v: symbol) .output o o(id, v) :- vm(id, d), {body}."


@pytest.mark.parametrize(
    ("body", "expected"), [pytest.param(*it, id=name, marks=pytest.mark.bug(bug)) for name, (bug, *it) in CASES.items()]
)
def test_an_expression_keeps_its_meaning(body, expected):
    with Cluster(network(rule_of(body))) as cluster:
        cluster.register("t", "program", ".decl a(id: symbol, v: symbol) .output a a(id, v) :- found(id, v).")
        cluster.register("t", "query", rule_of(body))
        position = cluster.write("s", insert=ROWS)
        for query in ("program", "query"):
            status, answer = read(cluster, position, query)
            assert (status, sorted(answer.get("rows", []))) == (200, sorted(map(list, expected.items()))), query


@pytest.mark.bug(1028)
def test_a_key_without_its_escapes_is_warned_of_and_counted():
    with Cluster(network(rule_of('k = json_keys(d, "/Tags"), v = json_text(d, cat("/Tags/", k))'))) as cluster:
        assert "json_pointer" in cluster.cli("check", cluster.folder / "network.toml").stderr
        cluster.write("s", insert={"vm": ROWS["vm"][:2]})
        assert wait_for(lambda: "MALFORMED" in cluster.cli("profile", "p").stdout)


@pytest.mark.bug(1140)
def test_a_constant_of_the_wrong_type_beside_the_time_is_refused():
    with Cluster(network(rule_of("v = d"))) as cluster:
        status, _ = cluster.call("tenant:t", "PUT", "/v1/queries/q", rule_of("v = d, now() - strlen(1) < 3"))
        assert status == 400 and "panicked" not in cluster.log()
