"""`now()` is the time of the cut, in programs and queries, through restarts, and in the tools."""

import time

import cutwater
import pytest
from harness import Cluster

FILES = {
    "db.dl": ".decl waiver(t: symbol, vm: number, until: number)",
    "p.dl": """.input waiver .decl waived(t: symbol, vm: number) .output waived
        waived(t, vm) :- waiver(t, vm, until), now() < until.""",
    "network.toml": """sources.db.schema = "db.dl"
        programs.p = { rules = ["db.dl", "p.dl"], inputs.waiver = "db.waiver" }
        views.waived = { from = "p.waived", tenant_column = "t" }
        views.waiver = { from = "db.waiver", tenant_column = "t" }""",
}
LARGE = FILES["network.toml"].replace('"db.waiver" }', '"db.waiver", workers = 2 }').replace(
    '"p.wai', '"p*.wai'
) + "".join(f'\nprograms.p{n} = {{ rules = ["db.dl", "p.dl"], inputs.waiver = "db.waiver" }}' for n in range(15))
QUERIES = {
    "waived": "waived(_, vm)",
    "soon": "waiver(_, vm, until), now() + 2 >= until, until > now()",
    "glitch": "waived(_, vm), waiver(_, vm, until), now() >= until",
}


def rules(name):
    return f".decl q(vm: number) .output q q(vm) :- {QUERIES[name]}."


@pytest.mark.parametrize("files", [FILES, FILES | {"network.toml": LARGE}], ids=["small", "with relays and workers"])
def test_each_waiver_expires_at_its_cut_and_a_replay_gives_the_same_diffs(files):
    def follow(events):
        """Holds each event to its time until all have expired, and gives the diffs."""
        answers, diffs = {name: set(change.insert) for name, change in first.changes.items()}, []
        for event in events:
            now = int(event.time.timestamp()) - start
            for name, change in event.changes.items():
                assert change.delete <= answers[name] and not change.insert & answers[name]
                answers[name] = answers[name] - change.delete | change.insert
            waived = {(vm,) for vm in range(13) if now < vm and event.positions["db"]}
            assert answers == {"waived": waived, "soon": {it for it in waived if it[0] <= now + 2}, "glitch": set()}
            diffs += [event] * (event.kind == "diff")
            if now >= 12 and event.positions["db"]:
                return diffs

    with Cluster(files) as cluster, cutwater.Client(cluster.urls(), cluster.token("tenant:t")) as client:
        for name in QUERIES:
            client.add_query(name, rules(name))
        events = client.watch(*QUERIES)
        first, start = next(events), int(time.time())
        cluster.write("db", insert={"waiver": [[t, vm, start + vm] for vm in range(13) for t in "tu"]})
        for node in cluster.nodes("program")[0], cluster.nodes("query")[0], cluster.nodes("log")[0]:
            cluster.signal(node["name"])
        diffs = follow(events)
        assert len(diffs) >= 2
        cluster.crash()
        cluster.start()
        assert follow(client.watch(*QUERIES, after=first.cursor)) == diffs

        assert client.ask(rules("soon"), cursor=diffs[0].cursor).rows == diffs[0].changes["soon"].insert
        why = cluster.cli("why", "waived", 12, "--tenant", "t", "--at", diffs[0].cursor)
        assert f"now() = {int(diffs[0].time.timestamp())}" in why.stdout, why.stderr


def test_eval_and_test_are_told_the_time(tmp_path):
    cluster = Cluster(FILES)
    (cluster.folder / "db.waiver.facts").write_text("t\t1\t100\nt\t2\t200\n")
    (cluster.folder / "waiver.facts").write_text("t\t1\t100\nt\t2\t200\n")
    (cluster.folder / "time.test").write_text(
        "+ db.waiver(t, 1, 100)\ncase it expires\nat 99\nexpect waived\n  waived(t, 1)\n"
        "at 1970-01-01T00:01:40Z\nexpect waived\n"
    )
    for files in ["network.toml"], ["db.dl", "p.dl"]:
        cluster.cli("eval", *files, "--now", 100, "-D", tmp_path / files[0], cwd=cluster.folder, check=True)
        assert (tmp_path / files[0] / "waived.csv").read_text() == "t\t2\n"
    done = cluster.cli("test", "network.toml", "time.test", cwd=cluster.folder)
    assert done.returncode == 0, done


@pytest.mark.bug(274)
def test_every_worker_has_the_deadlines_that_no_one_atom_gives():
    files = {
        "s.dl": ".decl g, e(t: number, a: number, b: number)",
        "p.dl": """.input e, g .decl o(t: number, a: number, b: number) .output o
            o(t, x, y) :- g(t, x, y), e(t, _, y), e(_, _, x), c = count : { g(t, _, y) }, now() < c.
            o(t, x, w) :- o(t, x, y), g(t, w, y).""",
        "network.toml": """sources.s.schema = "s.dl"
            programs.p = { rules = ["s.dl", "p.dl"], workers = 3, inputs = { e = "s.e", g = "s.g" } }
            views.o = { from = "p.o", public = true }""",
    }
    with Cluster(files) as cluster:
        cluster.register("t", "q", ".decl q(t: number) .output q q(t) :- o(t, _, _).")
        rows = [[t, 10 * t + a, 10 * t + b] for t in range(1, 4) for a in range(t + 1) for b in range(t + 1)]
        cluster.write("s", insert={"g": rows, "e": rows})
        assert cluster.ok("tenant:t", "GET", "/v1/queries/q/answer?at_least=s:1")["rows"] == []
