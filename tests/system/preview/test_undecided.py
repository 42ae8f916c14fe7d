"""A preview spends limited work on the queries that wait for a failed program, and does not guess at the rest."""

import json

import pytest
from harness import Cluster, eventually

NETWORK = """[sources.s]\nschema = 's.dl'\n[programs.p]\nrules = 'p.dl'\ninputs.e = 's.e'\nmemory = '8MiB'
[views.v]\nfrom = 'p.o'\npublic = true\n[views.e]\nfrom = 's.e'\npublic = true\n[quotas.t]\nwork = %d\n"""
PROGRAM = ".decl e, o, n(x: number) .input e .output o n(0) :- e(%d). n(x + 1) :- n(x). o(x) :- e(x), x >= 0, !n(-1)."
RUNAWAY = "v(x), v(y), v(z), v(w), x * y + z * w + x * w + y * z = -1 - x * z"


def cluster_with(work):
    return Cluster({"network.toml": NETWORK % work, "s.dl": ".decl e(x: number)", "p.dl": PROGRAM % -1})


def register(cluster, tenant, name, body):
    cluster.register(tenant, name, f".decl a(x: number) .output a a(x) :- {body}.")


def read(cluster, tenant, name, position):
    return cluster.call(f"tenant:{tenant}", "GET", f"/v1/queries/{name}/answer?at_least=s:{position}")[0]


def fail_program(cluster, numbers):
    position = cluster.write("s", insert={"e": [[x] for x in [-1, *numbers]]})
    eventually(lambda: cluster.ok("operator", "GET", "/v1/status")["programs"][0].get("failure"))
    return position


def preview_mend(cluster, position):
    # A preview is of the latest cut, which has to have every query.
    register(cluster, "witness", "q", "e(x)")
    assert read(cluster, "witness", "q", position) == 200
    cluster.define({"p.dl": PROGRAM % -2})
    done = cluster.cli("apply", cluster.folder / "network.toml", "--preview")
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout), done.stderr


def counts(preview):
    return [(it["tenant"], it["query"], it["inserts"], it["deletes"]) for it in preview["queries"]]


@pytest.mark.bug(164)
def test_a_runaway_that_was_registered_in_a_gap_is_undecided_with_those_after_it():
    with cluster_with(work=20_000_000) as cluster:
        register(cluster, "good", "q", "v(x)")
        assert read(cluster, "good", "q", cluster.write("s", insert={"e": [[x] for x in range(1000)]})) == 200
        position = fail_program(cluster, [1000])
        for name, body in [("before", "v(x), x < 3"), ("runaway", RUNAWAY), ("then", "v(x)"), ("worse", RUNAWAY)]:
            register(cluster, "t", name, body)
        preview, account = preview_mend(cluster, position)
        assert [it["query"] for it in preview["undecided"]] == ["runaway", "then", "worse"]
        assert counts(preview) == [("good", "q", 1, 0), ("t", "before", 3, 0)] and "broken" not in preview
        assert "cannot tell what would become of 3" in account and "it would break no query" not in account


@pytest.mark.bug(164)
def test_a_query_that_has_grown_dear_in_a_gap_is_not_called_broken():
    with cluster_with(work=100_000) as cluster:
        register(cluster, "t", "q", "v(x), v(y), x * y = x + y + 1")
        assert read(cluster, "t", "q", cluster.write("s", insert={"e": [[0]]})) == 200
        position = fail_program(cluster, range(1500))
        preview, _ = preview_mend(cluster, position)
        assert cluster.cli("apply", cluster.folder / "network.toml").returncode == 0
        assert read(cluster, "t", "q", position) == 200
        assert counts(preview) == [("t", "q", 2, 0)] and set(preview) == {"cut", "queries"}
