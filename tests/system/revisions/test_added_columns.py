"""A source's relation and a view gain last columns, and old queries and old producers go on."""

import json
import signal
import subprocess
from itertools import islice
from pathlib import Path

import pytest
from harness import BINARY, Cluster, events
from harness.recovery import log_folders, recover, restore
from harness.steps import STEADY, apply, await_floor, preview, read, run, status

ADDED = [("zone", "symbol", '"none"'), ("rack", "number", "-1")]


def files(added):
    """`copy` hands every column of `open` on to a view. `old` never hears of any that is added."""
    columns = "t: symbol, vm: symbol, port: number" + "".join(f", {name}: {kind}" for name, kind, _ in ADDED[:added])
    row = ", ".join("tvpzr"[: 3 + added])
    defaults = [f"defaults.{it}.{name} = {value}" for it in ("open", "keyed") for name, _, value in ADDED[:added]]
    return {
        "network.toml": """programs.copy = { rules = "copy.dl", inputs.i = "s.open", workers = 2 }
            programs.old = { rules = "old.dl", inputs.i = "s.open" }
            views.v = { from = "copy.o", tenant_column = "t" }
            views.all = { from = "s.open", public = true }
            views.total = { from = "old.o", public = true }
            [sources.s]
            schema = "s.dl"
            keys.keyed = ["t", "vm"]\n"""
        + "\n".join(defaults),
        "s.dl": f".decl open, keyed({columns})",
        "copy.dl": f".decl i, o({columns}) .input i .output o o({row}) :- i({row}).",
        "old.dl": """.decl i(t: symbol, vm: symbol, port: number) .input i
            .decl o(n: number) .output o o(n) :- n = count : { i(_, _, _) }.""",
    }


# Its counts would rise if it saw rows that differ only in an added column.
OLD = """.decl q(vm: symbol, own: number, all: number, total: number) .output q
    q(vm, a, b, c) :- v(_, vm, _), a = count : { v(_, _, _) }, b = count : { all(_, _, _) }, total(c)."""
ZONES = ".decl q(vm: symbol, zone: symbol) .output q q(vm, zone) :- v(_, vm, _, zone), all(_, vm, _, zone)."
RACKS = ".decl q(zone: symbol, rack: number) .output q q(zone, rack) :- v(_, _, _, zone, rack)."


def row(vm, *added):
    return ["t", vm, 22, *added]


def answer(cluster, query):
    code, document = read(cluster, cluster.write("s"), query)
    assert code == 200, document
    return sorted(document["rows"])


def shown(cluster, relation):
    answer(cluster, "old")
    return cluster.ok("operator", "GET", f"/v1/relations/s/{relation}")["rows"]


def diffs(watch):
    return (document["changes"] for kind, _, document in events(watch) if kind in ("snapshot", "diff", "error"))


def test_a_query_keeps_its_columns_through_two_widenings_a_restart_resharding_a_restore_and_a_recovery():
    with Cluster(files(0), "--retention", "1s", *STEADY) as cluster:
        cluster.write("s", insert={"open": [row("a")]})
        cluster.register("t", "old", OLD)
        cluster.ok("operator", "PUT", "/v1/queries/old", OLD)
        with cluster.open("tenant:t", "GET", "/v1/watch?queries=old&at_least=s:1") as watch:
            changes = diffs(watch)
            assert next(changes)["old"]["insert"] == [["a", 1, 1, 1]]
            apply(cluster, files(1))
            cluster.register("t", "zones", ZONES)
            cluster.write("s", insert={"open": [row("a", "eu")]})
            apply(cluster, files(2))
            cluster.register("t", "racks", RACKS)
            cluster.write("s", delete={"open": [row("a")]}, insert={"open": [row("a", "eu", 7)]})
            cluster.write("s", insert={"open": [row("b")]})
            diff = next(changes)["old"]
            assert (diff["delete"], sorted(diff["insert"])) == ([["a", 1, 1, 1]], [["a", 2, 2, 2], ["b", 2, 2, 2]])

        def check():
            assert answer(cluster, "old") == [["a", 2, 2, 2], ["b", 2, 2, 2]]
            assert answer(cluster, "zones") == [["a", "eu"], ["b", "none"]]
            assert answer(cluster, "racks") == [["eu", -1], ["eu", 7], ["none", -1]]
            assert sorted(cluster.ok("operator", "GET", "/v1/queries/old/answer")["rows"]) == answer(cluster, "old")
            assert cluster.call("tenant:t", "PUT", "/v1/queries/old", OLD)[0] == 200

        check()
        await_floor(cluster)
        cluster.crash()
        cluster.start()
        check()
        run(cluster, "reshard", 2)
        check()
        run(cluster, "backup", cluster.folder / "backup")
        cluster.restore(cluster.folder / "backup")
        check()
        folders = [f"--folder={folder}" for folder in log_folders(cluster, "s")]
        cluster.stop()
        assert recover(cluster, "network.toml", *folders)["findings"] == []
        restore(cluster)
        check()
        cluster.write("s", delete={"open": [row("b", "none", -1), row("a", "eu")]})
        assert answer(cluster, "racks") == [["eu", 7]]


def test_a_row_that_lacks_a_column_is_the_row_with_its_default():
    with Cluster(files(0), *STEADY) as cluster:
        cluster.register("t", "old", OLD)
        rows = [row(vm) for vm in "abcd"]
        first = {"producer": "p", "seq": 1, "continued": True, "insert": {"open": rows, "keyed": rows}}
        assert cluster.write("s", **first) == 1
        apply(cluster, files(1))
        assert cluster.write("s", **first) == 1
        sent = [
            {"delete": {"open": [row("a", "none")], "keyed": [row("a", "eu"), ["t", "b", None, "none"]]}},
            {"insert": {"open": [row("b", "none"), row("c", "eu")], "keyed": [row("c", "eu"), row("d", "eu")]}},
            {"delete": {"open": [row("b"), row("c")], "keyed": [["t", "c", None], row("d")]}},
        ]
        cluster.ok("source:s", "POST", "/v1/sources/s/batches", {"producer": "p", "seq": 2, "transactions": sent})
        assert shown(cluster, "open") == [row("c", "eu"), row("d", "none")]
        assert shown(cluster, "keyed") == [row("a", "none"), row("d", "eu")]
        log = cluster.ok("operator", "GET", "/v1/sources/s/transactions?after=0&limit=4").splitlines()
        assert all(json.loads(line).items() >= it.items() for line, it in zip(log, [first, *sent], strict=True))
        for bad in ["t", "a"], row("a", 1), row("a", "eu", 1), row("a", None):
            assert cluster.call("source:s", "POST", "/v1/sources/s/transactions", {"insert": {"open": [bad]}})[0] == 400

        cluster.register("t", "zones", ZONES)
        with cluster.open("tenant:t", "GET", "/v1/watch?queries=zones") as watch:
            next(changes := diffs(watch))
            cluster.write("s", clear=["open"], insert={"open": [row("c", "eu"), row("d", "none")]})
            cluster.define({"open.csv": "vm,t,port\nd,t,22\n"})
            run(cluster, "write", "s", "--replace", "--file", cluster.folder / "open.csv")
            assert next(changes)["zones"] == {"insert": [], "delete": [["c", "eu"]]}

        assert "would lose the column `zone`" in cluster.cli("rollback").stderr
        cluster.define({"network.toml": files(1)["network.toml"].replace("none", "other")})
        assert 'must keep "none"' in cluster.cli("apply", cluster.folder / "network.toml").stderr
        assert status(cluster)["revision"] == 2


def test_questions_see_the_columns_that_each_reader_has():
    def why(who, query, row, **more):
        return cluster.ok(who, "POST", f"/v1/queries/{query}/why", {"row": row, **more})["nodes"]

    def suppose(**transaction):
        supposed = cluster.ok("operator", "POST", "/v1/ask", {"suppose": {"s": transaction}})["queries"]
        return {it["query"]: (it["delete"], it["insert"]) for it in supposed}

    with Cluster(files(0)) as cluster:
        cluster.register("t", "old", OLD)
        before = read(cluster, cluster.write("s", insert={"open": [row("a")]}), "old")[1]["cursor"]
        previewed = preview(cluster, files(1))
        assert previewed["queries"] == [] and not previewed.get("broken")
        picky = files(1)["copy.dl"].removesuffix(".") + ', z != "none".'
        assert [(it["inserts"], it["deletes"]) for it in preview(cluster, {"copy.dl": picky})["queries"]] == [(0, 1)]
        apply(cluster, files(1))
        cluster.register("t", "zones", ZONES)
        assert answer(cluster, "zones") == [["a", "none"]]
        facts = [it for it in why("operator", "zones", ["a", "none"], tenant="t") if it["kind"] == "fact"]
        assert [(it["row"], it["position"]) for it in facts] == [(row("a", "none"), 1)]

        assert suppose(insert={"open": [row("a"), row("a", "eu")]}) == {"zones": ([], [["a", "eu"]])}
        assert suppose(delete={"open": [row("a")]}) == {"old": ([["a", 1, 1, 1]], []), "zones": ([["a", "none"]], [])}
        position = cluster.write("s", delete={"open": [row("a")]}, insert={"open": [row("a", "eu"), row("a", "us")]})
        assert answer(cluster, "old") == [["a", 1, 1, 1]]
        for at in {}, {"cursor": before}:
            assert cluster.ok("tenant:t", "POST", "/v1/ask", {"rules": OLD, **at})["rows"] == [["a", 1, 1, 1]]
            assert ("v", row("a")) in [
                (it["relation"], it["row"]) for it in why("tenant:t", "old", ["a", 1, 1, 1], **at)
            ]
        facts = [it for it in why("operator", "old", ["a", 1, 1, 1], tenant="t") if it["kind"] == "fact"]
        assert facts and all(it["row"][3] in ("eu", "us") and it["position"] == position for it in facts)
        assert preview(cluster, files(2))["queries"] == []


def test_a_rollback_takes_a_column_from_a_view_and_breaks_only_the_queries_that_read_it():
    rules = files(0)["copy.dl"] + " .decl w(t: symbol, vm: symbol, port: number, n: number) .output w"
    narrow = files(0) | {"copy.dl": rules + " w(t, v, p, n) :- i(t, v, p), n = range(0, 2)."}
    with Cluster(narrow) as cluster:
        cluster.write("s", insert={"open": [row("a")]})
        apply(cluster, {"network.toml": narrow["network.toml"].replace("copy.o", "copy.w")})
        cluster.register("t", "old", OLD)
        cluster.register("t", "new", ".decl q(n: number) .output q q(n) :- v(_, _, _, n).")
        assert (answer(cluster, "old"), answer(cluster, "new")) == ([["a", 1, 1, 1]], [[0], [1]])
        refused = cluster.cli("rollback")
        assert refused.returncode == 1 and "new" in refused.stderr and "old" not in refused.stderr
        run(cluster, "rollback", "--break-queries")
        assert (answer(cluster, "old"), read(cluster, 1, "new")[0]) == ([["a", 1, 1, 1]], 409)


@pytest.mark.bug(286)
def test_an_evaluator_that_starts_before_such_a_rollback_replays_the_same_diffs():
    narrow = {
        "network.toml": """sources.s.schema = "s.dl"
            programs.p = { rules = ["s.dl", "p.dl"], inputs.e = "s.e" }
            views.v = { from = "p.e", tenant_column = "t" }""",
        "s.dl": ".decl e(t: symbol, x: number)",
        "p.dl": ".decl w(t: symbol, x: number, y: number) .input e .output e, w w(t, x, 0) :- e(t, x).",
    }
    with Cluster(narrow, *STEADY) as cluster:
        cluster.register("t", "q", ".decl q(x: number) .output q q(x) :- v(_, x).")
        apply(cluster, {"network.toml": narrow["network.toml"].replace("p.e", "p.w")})
        # The floor then stays within that revision.
        run(cluster, "backup", cluster.folder / "backup")
        cluster.restore(cluster.folder / "backup")
        cursor = read(cluster, cluster.write("s", insert={"e": [["t", 1]]}))[1]["cursor"]
        cluster.write("s", insert={"e": [["t", 2]]})
        apply(cluster, narrow)
        cluster.write("s", insert={"e": [["t", 3]]})
        for node in cluster.nodes("query"):
            cluster.signal(node["name"], signal.SIGSTOP)
            Path(node["dir"]).rename(cluster.folder / node["name"])
            cluster.signal(node["name"])
        with cluster.open("tenant:t", "GET", f"/v1/watch?queries=q&after={cursor}") as watch:
            assert list(islice(diffs(watch), 2)) == [{"q": {"insert": [[x]], "delete": []}} for x in (2, 3)]


def test_eval_reads_facts_of_any_width(tmp_path):
    for name, text in (files(2) | {"s.open.facts": "t\ta\t22\nt\ta\t22\tnone\nt\ta\t22\teu\t7\n"}).items():
        (tmp_path / name).write_text(text)
    subprocess.run([BINARY, "eval", tmp_path / "network.toml", "-F", tmp_path, "-D", tmp_path], check=True)
    assert (tmp_path / "v.csv").read_text() == "t\ta\t22\teu\t7\nt\ta\t22\tnone\t-1\n"
    assert (tmp_path / "total.csv").read_text() == "1\n"


def test_a_preview_names_the_columns_that_could_never_be_removed():
    with Cluster(files(0)) as cluster:
        cluster.define(files(1))
        command = [BINARY, "apply", cluster.folder / "network.toml", "--preview"]
        said = subprocess.run(command, env=cluster.access(), capture_output=True, text=True, check=True).stderr
        assert "source `s` has another schema" in said
        assert "s.open.zone" in said and "s.keyed.zone" in said and "s.open.port" not in said
