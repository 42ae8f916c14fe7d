"""A view that no query reads plays no part in a verdict on `memory`, in a preview as at a write."""

import signal

import pytest
from harness import Cluster
from harness.steps import ended, preview, read, run

FILES = {
    "s.dl": ".decl mine(t: symbol, s: symbol)\n.decl all(s: symbol)",
    "network.toml": """sources.s.schema = "s.dl"
views.mine = { from = "s.mine", tenant_column = "t" }
views.all = { from = "s.all", public = true }
quotas.default.memory = "1MiB"
""",
}
TEXTS = ["x" * 500 + str(n) for n in range(3000)]
READER = '.decl r(n: number) .output r r(1) :- mine(_, "none").'


@pytest.mark.parametrize(
    "trigger",
    [pytest.param(True, marks=pytest.mark.bug(291)), False],
    ids=["trigger", "control"],
)
def test_a_preview_counts_the_texts_of_unread_views_as_a_write_does(trigger):
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", ".decl q(n: number) .output q q(strlen(s)) :- all(s).")
        if not trigger:
            cluster.register("t", "other", ".decl q(n: number) .output q q(1) :- mine(_, _).")
        cluster.write("s", insert={"mine": [["t", s] for s in TEXTS]})
        for n in range(5):
            assert not ended(cluster, cluster.write("s", insert={"all": [[str(n)]]}), "q")
        write = {"insert": {"all": [[s] for s in TEXTS]}}
        listed = [it["query"] for it in cluster.ok("operator", "POST", "/v1/ask", {"suppose": {"s": write}})["broken"]]
        found = ended(cluster, cluster.write("s", **write), "q")
        assert found == listed, f"the preview listed {listed}, and the write ended {found}"


@pytest.mark.parametrize("is_read", [pytest.param(False, marks=pytest.mark.bug(291)), True])
def test_so_does_the_preview_of_a_lower_quota(is_read):
    with Cluster(FILES | {"network.toml": FILES["network.toml"].replace("1MiB", "64MiB")}) as cluster:
        cluster.register("t", "q", ".decl q(n: number) .output q q(strlen(s)) :- all(s).")
        if is_read:
            cluster.register("t", "r", READER)
        rows = {"mine": [["t", s] for s in TEXTS], "all": [[s] for s in TEXTS]}
        assert not ended(cluster, cluster.write("s", insert=rows), "q")
        listed = [it["query"] for it in preview(cluster, FILES).get("broken", [])]
        assert listed == ([] if is_read else ["q"])
        run(cluster, "apply", cluster.folder / "network.toml", "--break-queries")
        assert ended(cluster, cluster.write("s", insert={"all": [["more"]]}), "q") == listed


@pytest.mark.bug(291)
@pytest.mark.parametrize("lost", ["reader", "rows"])
def test_texts_that_cease_to_be_free_end_a_query_once_it_grows(lost):
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", ".decl q(n: number) .output q q(strlen(s)) :- all(s).")
        cluster.register("t", "r", READER)
        mine = {"mine": [["t", s] for s in TEXTS]}
        assert not ended(cluster, cluster.write("s", insert=mine | {"all": [[s] for s in TEXTS]}), "q")
        if lost == "reader":
            cluster.ok("tenant:t", "DELETE", "/v1/queries/r")
        else:
            cluster.write("s", delete=mine)
        assert not ended(cluster, cluster.write("s", insert={"mine": [["t", "other"]]}), "q")
        write = {"insert": {"all": [["more"]]}}
        listed = [it["query"] for it in cluster.ok("operator", "POST", "/v1/ask", {"suppose": {"s": write}})["broken"]]
        assert ended(cluster, cluster.write("s", **write), "q") == listed == ["q"]


@pytest.mark.slow
@pytest.mark.bug(291)
def test_the_verdict_is_the_same_while_an_unread_view_is_late():
    """Writes are refused once the program has lagged for some seconds, so this depends on the load."""
    network = (
        FILES["network.toml"].replace('"s.mine', '"p.copy') + 'programs.p = { rules = "p.dl", inputs.mine = "s.mine" }'
    )
    rules = """.decl mine(t: symbol, s: symbol) .input mine
        .decl copy(t: symbol, s: symbol) .output copy copy(t, s) :- mine(t, s)."""
    with Cluster(FILES | {"network.toml": network, "p.dl": rules}) as cluster:
        cluster.register("t", "q", ".decl q(n: number) .output q q(strlen(s)) :- all(s).")
        assert not ended(cluster, cluster.write("s", insert={"all": [["first"]]}), "q")
        copies, write = [node["name"] for node in cluster.nodes("program")], {"insert": {"all": [[s] for s in TEXTS]}}
        for copy in copies:
            cluster.signal(copy, signal.SIGSTOP)
        cursor = read(cluster, cluster.write("s", insert={"mine": [["t", s] for s in TEXTS]}))[1]["cursor"]
        found = ended(cluster, cluster.write("s", **write), "q")
        for copy in copies:
            cluster.signal(copy, signal.SIGCONT)
        broken = cluster.ok("operator", "POST", "/v1/ask", {"suppose": {"s": write}, "cursor": cursor})["broken"]
        assert found == [it["query"] for it in broken], f"the write ended {found}, and the preview listed {broken}"
