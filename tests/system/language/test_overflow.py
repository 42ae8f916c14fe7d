"""A number that does not fit in 64 bits is an error that names its rule, wherever the rule is evaluated."""

import json
import subprocess

import pytest
from harness import BINARY, Cluster, events, eventually

MAX = 2**63 - 1
RULE = "total(g, n) :- armed(g), n = sum x : { load(g, x) }, n > 1000."
SCHEMA = ".decl load(g: number, x: number) .decl armed(g: number)"
PROGRAM = f".input load, armed .decl total(g: number, n: number) .output total\n{RULE}"
SOURCE = """[sources.s]\nschema = 's.dl'
[views.load]\nfrom = 's.load'\npublic = true\n[views.armed]\nfrom = 's.armed'\npublic = true\n"""


def network(workers=1, rules=PROGRAM):
    program = f"""[programs.p]\nrules = ['s.dl', 'p.dl']\ninputs.load = 's.load'\ninputs.armed = 's.armed'
workers = {workers}\n[views.totals]\nfrom = 'p.total'\npublic = true\n"""
    return {"network.toml": SOURCE + program, "s.dl": SCHEMA, "p.dl": rules}


def answer(cluster, query, position):
    return cluster.call("tenant:t", "GET", f"/v1/queries/{query}/answer?at_least=s:{position}")


def failure(cluster):
    return cluster.ok("operator", "GET", "/v1/status")["programs"][0].get("failure")


def test_a_query_is_ended_and_its_alarm_is_not_taken_away():
    with Cluster({"network.toml": SOURCE, "s.dl": SCHEMA}) as cluster:
        cluster.register("t", "q", f".decl total(g: number, n: number) .output total {RULE}")
        position = cluster.write("s", insert={"armed": [[1]], "load": [[1, 5000], [2, MAX], [2, 1]]})
        assert answer(cluster, "q", position)[1]["rows"] == [[1, 5000]]
        stream = events(cluster.open("tenant:t", "GET", "/v1/watch?queries=q"))
        assert next(kind for kind, _, _ in stream if kind != "comment") == "snapshot"
        position = cluster.write("s", insert={"armed": [[2]]})
        kind, _, error = next(event for event in stream if event[0] in ("diff", "error"))
        assert kind == "error" and RULE in error["detail"]
        status, body = answer(cluster, "q", position)
        assert status == 409 and RULE in body["detail"]


@pytest.mark.parametrize("workers", [1, 3])
def test_a_program_has_a_gap_until_its_facts_are_corrected(workers):
    with Cluster(network(workers)) as cluster:
        cluster.register("t", "q", ".decl a(g: number, n: number) .output a a(g, n) :- totals(g, n).")
        position = cluster.write("s", insert={"armed": [[g] for g in range(9)], "load": [[1, 5000]]})
        assert answer(cluster, "q", position)[1]["rows"] == [[1, 5000]]
        stream = events(cluster.open("tenant:t", "GET", "/v1/watch?queries=q"))
        assert next(kind for kind, _, _ in stream if kind != "comment") == "snapshot"

        cluster.write("s", insert={"load": [[1, MAX], [2, 2000]]})
        failed = eventually(lambda: failure(cluster))
        assert failed["relation"] == "total" and RULE in failed["error"] and RULE in cluster.cli("status").stdout
        position = cluster.write("s", delete={"load": [[1, MAX]]})
        diff = next(document for kind, _, document in stream if kind in ("diff", "error"))
        assert diff["merged"] and diff["changes"] == {"q": {"insert": [[2, 2000]], "delete": []}}
        assert sorted(answer(cluster, "q", position)[1]["rows"]) == [[1, 5000], [2, 2000]]

        cluster.write("s", insert={"load": [[2, MAX]]})
        failed = eventually(lambda: (now := failure(cluster)) and now["cut"] > failed["cut"] and now)
        cluster.crash()
        cluster.start()
        # A status is of the cut that it names, and a new leader's first ones may be of cuts that it replays.
        eventually(lambda: cluster.ok("operator", "GET", "/v1/status")["cut"] >= failed["cut"])
        assert eventually(lambda: failure(cluster)) == failed
        position = cluster.write("s", delete={"armed": [[2]]})
        assert answer(cluster, "q", position)[1]["rows"] == [[1, 5000]]


@pytest.mark.parametrize("workers", [1, 2])
def test_previews_and_explanations_name_the_rule(workers):
    unused = ".decl unused(n: number) unused(n) :- n = sum x : { load(_, x) }."
    copying = (
        ".input load, armed .decl total(g: number, n: number) .output total total(g, x) :- load(g, x), %s. " + unused
    )
    with Cluster(network(workers, copying % "x < 9")) as cluster:
        rule = "a(n) :- n = sum x : { totals(_, x) }."
        cluster.register("t", "q", f".decl a(n: number) .output a {rule}")
        position = cluster.write("s", insert={"armed": [[1]], "load": [[1, 5], [1, MAX]]})
        assert answer(cluster, "q", position)[1]["rows"] == [[5]]
        preview = lambda: cluster.cli("apply", cluster.folder / "network.toml", "--preview")  # noqa: E731

        cluster.define(network(workers))
        assert (refused := preview()).returncode == 1 and RULE in refused.stderr
        assert (
            refused := cluster.cli("apply", cluster.folder / "network.toml")
        ).returncode == 1 and RULE in refused.stderr
        cluster.define(network(workers, copying % "x > 0"))
        [broken] = json.loads(preview().stdout)["broken"]
        assert rule in broken["reason"]
        status, body = cluster.call("operator", "GET", "/v1/relations/p/unused")
        assert status >= 400 and "unused(n) :- n = sum x" in body["detail"]


def test_an_expression_fails_its_program_and_ends_its_query():
    rule = "total(g, x * 8) :- armed(g), load(g, x)."
    with Cluster(network(rules=PROGRAM.replace(RULE, rule))) as cluster:
        cluster.register("t", "q", f".decl total(g: number, n: number) .output total {rule}")
        position = cluster.write("s", insert={"armed": [[1]], "load": [[1, 5], [2, MAX]]})
        assert answer(cluster, "q", position)[1]["rows"] == [[1, 40]]
        status, body = answer(cluster, "q", cluster.write("s", insert={"armed": [[2]]}))
        assert status == 409 and rule in body["detail"]
        assert rule in eventually(lambda: failure(cluster))["error"]


def test_eval_and_test_fail_and_name_the_rule(tmp_path):
    case = f"case large\n+ s.armed(1)\n+ s.load(1, 5)\n+ s.load(1, {MAX})\nexpect totals\n"
    facts = {f"{source}armed.facts": "1\n" for source in ("", "s.")}
    facts |= {f"{source}load.facts": f"1\t5\n1\t{MAX}\n" for source in ("", "s.")}
    for name, text in (network() | facts | {"a.test": case}).items():
        (tmp_path / name).write_text(text)
    for command in ("eval s.dl p.dl", "eval network.toml", "test network.toml"):
        done = subprocess.run([BINARY, *command.split()], cwd=tmp_path, capture_output=True, text=True)
        assert done.returncode == 1 and RULE in done.stdout + done.stderr, command
    assert not list(tmp_path.glob("*.csv"))
