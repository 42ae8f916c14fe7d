"""A preview is answered, with the counts that subscribers would get, whatever runs away or has failed."""

import shutil
import time

import pytest
from harness import Cluster, eventually
from harness.steps import apply, is_served, numbers, preview, status

HEAD = ".decl edge, out(a: number, b: number) .input edge .output out\n"
HOPS = HEAD + "out(0, 0). out(b, n + 1) :- out(a, n), edge(a, b)%s."
ENDS = HEAD + "out(a, b) :- edge(a, b)%s."
NETWORK = """
sources.s.schema = "s.dl"
programs.p = { rules = "p.dl", inputs.e = "s.e" }
views.o = { from = "p.o", public = true }
"""


def cluster_of(programs, *flags):
    network = 'sources.s.schema = "s.dl"\n'
    for name in programs:
        network += f'programs.{name} = {{ rules = "{name}.dl", memory = "8MiB", inputs.edge = "s.edge" }}\n'
        network += f'views.{name} = {{ from = "{name}.out", public = true }}\n'
    files = {"s.dl": ".decl edge(a: number, b: number)", "hops.dl": HOPS % "", "ends.dl": ENDS % ""}
    return Cluster(files | {"network.toml": network}, *flags)


def fail_hops(cluster, views):
    """Leaves the query `hops` waiting with two rows."""
    for view in views:
        cluster.register("t", view, f".decl a(a: number, b: number) .output a a(a, b) :- {view}(a, b).")
    assert is_served(cluster, cluster.write("s", insert={"edge": [[0, 1]]}), "hops")
    cluster.write("s", insert={"edge": [[1, 0]]})
    eventually(lambda: any(program.get("failure") for program in status(cluster)["programs"]), 40)


def counts(report):
    return [(it["query"], it["inserts"], it["deletes"]) for it in report["queries"]]


@pytest.mark.bug(43)
def test_previews_that_were_given_up_do_not_block_the_examiner():
    """Their rule takes centuries, and no memory."""
    schema = ".decl e(low: number, high: number)\n"
    head = schema + ".input e .decl o(port: number) .output o\n"
    endless = {"s.dl": schema, "p.dl": head + "o(port) :- e(low, high), port = range(low, high), port band 1 = 2."}
    with Cluster({"network.toml": NETWORK, "s.dl": schema, "p.dl": head + "o(low) :- e(low, _)."}) as cluster:
        cluster.write("s", insert={"e": [[0, 2**63 - 1]]})
        eventually(lambda: cluster.ok("operator", "GET", "/v1/relations/s/e")["rows"], 30)
        for _ in range(4 * len(cluster.nodes("examiner"))):
            cluster.once("operator", "POST", "/v1/previews", {"network": NETWORK, "files": endless}, timeout=3)
        assert cluster.call("operator", "GET", "/v1/relations/s/e", timeout=60)[0] == 200


@pytest.mark.bug(164)
def test_a_query_that_is_about_to_be_ended_for_its_work_hangs_no_preview():
    program = ".decl e, o(x: number) .input e .output o o(x) :- e(x), x >= %d."
    runaway = "o(x), o(y), o(z), o(w), x * y + z * w + x * w + y * z = -1 - x * z"
    files = {"network.toml": NETWORK + "quotas.t.work = 100_000_000", "s.dl": ".decl e(x: number)", "p.dl": program % 0}
    with Cluster(files) as cluster:
        cluster.register("good", "q", ".decl a(x: number) .output a a(x) :- o(x).")
        assert is_served(cluster, cluster.write("s", insert={"e": numbers(1000)}), tenant="good")
        cluster.register("t", "q", f".decl a(x: number) .output a a(x) :- {runaway}.")
        time.sleep(0.2)  # A cut has it by then, and it is ended only seconds later.
        assert counts(preview(cluster, {"p.dl": program % 1}, timeout=100)) == [("q", 0, 1)]


@pytest.mark.bug(92)
def test_a_failed_program_hinders_no_preview_of_another_or_of_its_mend():
    with cluster_of(["hops", "ends"]) as cluster:
        fail_hops(cluster, ["hops", "ends"])
        assert counts(preview(cluster, {"ends.dl": ENDS % ", a < b"})) == [("ends", 0, 1)]
        assert counts(preview(cluster, {"ends.dl": ENDS % "", "hops.dl": HOPS % ", n < 5"})) == [("hops", 4, 0)]


@pytest.mark.bug(92)
def test_a_mend_after_more_than_the_retention_counts_only_what_the_subscriber_lacks():
    with cluster_of(["hops"], "--retention", "2s") as cluster:
        fail_hops(cluster, ["hops"])
        # The source compacts its stream, and a program that starts with an empty disk then has no earlier cut.
        churn = {"edge": [[n, n] for n in range(10, 100_000)]}
        for _ in range(8):
            cluster.write("s", insert=churn)
            cluster.write("s", delete=churn)
        cut = status(cluster)["cut"]
        eventually(lambda: status(cluster)["floor"] > cut, 40)
        time.sleep(3)
        folders = [cluster.node(f"hops-{copy}")["dir"] for copy in (0, 1)]
        cluster.stop()
        for folder in folders:
            shutil.rmtree(folder)
        cluster.start()
        assert counts(preview(cluster, {"hops.dl": HOPS % ", n < 5"})) == [("hops", 4, 0)]


@pytest.mark.bug(160)
def test_a_preview_takes_a_program_on_workers_that_apply_takes():
    """It counts the pairs of each group, in a small part of its memory."""
    rules = ".input e .decl o(x: number) .output o o(n) :- n = count : { e(a, group), e(c, group) }."
    network = NETWORK.replace('rules = "p.dl"', 'rules = ["s.dl", "p.dl"], memory = "8MiB", workers = 2')
    with Cluster({"network.toml": network, "s.dl": ".decl e(a: number, group: number)\n", "p.dl": rules}) as cluster:
        cluster.register("t", "q", ".decl a(x: number) .output a a(x) :- o(x).")
        assert is_served(cluster, cluster.write("s", insert={"e": [[i, i // 100] for i in range(20_000)]}))
        assert counts(preview(cluster, {"p.dl": rules + " o(-1)."})) == [("q", 1, 0)]
        apply(cluster)
