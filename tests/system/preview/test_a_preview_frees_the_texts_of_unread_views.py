"""Texts in a tenant's own views cost no `memory`, in a preview as at a write, even if no query reads those views."""

import signal

import pytest
from harness import Cluster
from harness.steps import ended, preview, read

FILES = {
    "s.dl": ".decl mine(t: symbol, s: symbol)\n.decl all(s: symbol)",
    "network.toml": """sources.s.schema = "s.dl"
views.mine = { from = "s.mine", tenant_column = "t" }
views.all = { from = "s.all", public = true }
quotas.default.memory = "1MiB"
""",
}
TEXTS = ["x" * 500 + str(n) for n in range(3000)]


@pytest.mark.parametrize(
    "trigger",
    [pytest.param(True, marks=pytest.mark.bug(291)), False],
    ids=["trigger", "control"],
)
def test_a_preview_frees_the_texts_of_unread_views(trigger):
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


@pytest.mark.bug(291)
def test_so_does_the_preview_of_a_lower_quota():
    with Cluster(FILES | {"network.toml": FILES["network.toml"].replace("1MiB", "64MiB")}) as cluster:
        cluster.register("t", "q", ".decl q(n: number) .output q q(strlen(s)) :- all(s).")
        rows = {"mine": [["t", s] for s in TEXTS], "all": [[s] for s in TEXTS]}
        assert not ended(cluster, cluster.write("s", insert=rows), "q")
        assert not preview(cluster, FILES).get("broken")


@pytest.mark.slow
@pytest.mark.known_issue(291, match="the write ended")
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
