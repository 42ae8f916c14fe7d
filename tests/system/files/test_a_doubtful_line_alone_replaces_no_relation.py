"""A file whose only line is in doubt does not replace a relation."""

import pytest
from harness import Cluster
from harness.steps import read

FILES = {
    "s.dl": ".decl waiver(vm: symbol) .decl mark(n: number)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.waiver = { from = "s.waiver", public = true }',
}
QUERY = ".decl a(x: symbol) .output a a(x) :- waiver(x)."


def rows(cluster):
    return sorted(read(cluster, cluster.write("s", insert={"mark": [[1]]}))[1]["rows"])


@pytest.mark.bug(313)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
@pytest.mark.parametrize("form", ["csv", "facts"])
def test_a_doubtful_line_alone_replaces_no_relation(form, trigger):
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", QUERY)
        cluster.write("s", insert={"waiver": [["a"], ["b"]]})
        file = cluster.folder / f"waiver.{form}"
        file.write_text({"csv": ("vm\n", "Hostname\n"), "facts": ("", "\n")}[form][trigger])
        done = cluster.cli("write", "s", "--file", file, "--replace")
        assert rows(cluster) == [["a"], ["b"]], f"it exited with {done.returncode} and said {done.stderr!r}"
