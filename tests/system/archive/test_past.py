"""`ask`, `why` and `changes` answer from an archive as the cluster did, by the rules and queries of that time."""

import json
import time

from harness import Cluster, events
from harness.archives import Archive
from harness.recovery import await_more_cuts
from harness.steps import apply, await_floor

RULES = """
.decl link(tenant: symbol, a: symbol, b: symbol) .input link
.decl reach(tenant: symbol, a: symbol, b: symbol) .output reach
reach(t, a, b) :- link(t, a, b).
"""
TRANSITIVE = "reach(t, a, c) :- reach(t, a, b), link(t, b, c)."
FILES = {
    "s.dl": ".decl link(tenant: symbol, a: symbol, b: symbol) .decl lease(tenant: symbol, until: number)",
    "p.dl": RULES,
    "network.toml": """
        sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs.link = "s.link" }
        views.reach = { from = "p.reach", tenant_column = "tenant" }
        views.lease = { from = "s.lease", tenant_column = "tenant" }
    """,
}
EXPOSED = """
.decl exposed(b: symbol) .output exposed
exposed(b) :- reach(_, "net", b).
exposed("leased") :- lease(_, until), now() < until.
"""


def link(a, b, tenant="t"):
    return {"link": [[tenant, a, b]]}


def essence(diff):
    rows = {sign: sorted(rows) for sign, rows in diff["changes"]["exposed"].items()}
    return diff["cut"], diff["time"], diff["revision"], diff["positions"], rows


def test_a_short_hole_is_found_long_after_the_retention_with_no_cluster():
    with Cluster(FILES, "--retention", "1s") as cluster:
        archive = Archive(cluster)
        cluster.write("s", insert=link("web", "db"))
        archive.start()
        cluster.register("t", "exposed", EXPOSED)
        archive.catch_up()
        began = archive.catch_up()
        watch = events(cluster.open("tenant:t", "GET", "/v1/watch?queries=exposed"))
        next(watch)

        def diff():
            return next(data for kind, _, data in watch if kind == "diff")

        live = []
        for step in [
            lambda: cluster.write("s", insert={"link": [["t", "net", "web"], ["u", "net", "secret"]]}),
            lambda: apply(cluster, {"p.dl": RULES + TRANSITIVE}),
            lambda: cluster.write("s", delete=link("net", "web")),
            lambda: cluster.write("s", insert={"lease": [["t", int(time.time()) + 6]]}),
            lambda: None,
        ]:
            step()
            live.append(diff())
        await_floor(cluster)
        cluster.ok("tenant:t", "DELETE", "/v1/queries/exposed")
        await_more_cuts(cluster)
        ended = archive.catch_up()
        cluster.crash()

        changes = archive.run("changes", "exposed", "--tenant", "t", "--from", began, "--to", ended).splitlines()
        *diffs, removal = map(json.loads, changes)
        assert list(map(essence, diffs)) == list(map(essence, live)) and removal["removed"] == ["exposed"]
        assert [diff["changes"]["exposed"]["insert"] for diff in diffs] == [[["web"]], [["db"]], [], [["leased"]], []]

        (cluster.folder / "q.dl").write_text(EXPOSED)
        for diff, tenant, expected in [
            (live[0], ["--tenant", "t"], [["web"]]),
            (live[1], ["--tenant", "t"], [["db"], ["web"]]),
            (live[1], [], [["db"], ["secret"], ["web"]]),
            (live[3], ["--tenant", "t"], [["leased"]]),
        ]:
            asked = json.loads(archive.run("ask", cluster.folder / "q.dl", "--json", "--at", diff["time"], *tenant))
            assert (asked["rows"], asked["time"]) == (expected, diff["time"])

        why = ["why", "exposed", "db", "--tenant", "t", "--at"]
        nodes = json.loads(archive.run(*why, live[1]["time"], "--json"))["nodes"]
        facts = {tuple(node["row"]): node.get("cut") for node in nodes if node["kind"] == "fact"}
        assert facts == {("t", "net", "web"): live[0]["cut"], ("t", "web", "db"): None}
        assert "has no such row" in archive.cli(*why, live[0]["time"]).stderr

        # What the archive cannot know is no empty answer.
        for words, error in [
            (["changes", "exposed", "-t", "t", "--from", "2020-01-01T00:00:00Z"], "has nothing before"),
            (["changes", "exposed", "-t", "t", "--from", ended, "--to", "2100-01-01T00:00:00Z"], "has nothing after"),
            (["changes", "exposed", "-t", "u", "--from", began], "there was no query"),
            (["ask", cluster.folder / "q.dl", "--at", "2100-01-01T00:00:00Z"], "has nothing after"),
        ]:
            done = archive.cli(*words)
            assert (done.returncode, done.stdout) == (1, "") and error in done.stderr
