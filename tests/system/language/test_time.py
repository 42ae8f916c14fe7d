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
